//! Everybody falls behind at once, because the engine is paused or because the clients are away.
//!
//! In `behind` they miss a large change to the shared view, and then the writes stop. In `recovery` they miss
//! 30 s of the full load, which goes on while they catch up.

use anyhow::Result;
use kestrel::model::profile::SECOND;
use kestrel::{now, sleep_until};

use super::churn::VALUES_PER_SECOND;
use crate::data::{Data, share};
use crate::options::{Options, Query, Scenario, Stall, Values, name, or_default};
use crate::report::{Report, figure};
use crate::rig::{Measurement, Rig};
use crate::traffic::{Churn, Traffic};

const LIMIT_SECONDS: f64 = 10.0;
/// A client that is sent a change later than this after its commit has not caught up yet.
const LATE: i64 = SECOND;
/// As in Kestrel's `machine` profile, one write in ten concerns somebody.
const COMMITS_PER_SECOND: u32 = 25_000;
const CONCERNED: f64 = 0.1;

pub async fn run(scenario: Scenario, options: &Options, report: &mut Report) -> Result<()> {
    let queries: &[_] =
        if scenario == Scenario::Behind { &[Query::Owner, Query::Team] } else { &[Query::Owner] };
    for query in or_default(&options.query, queries) {
        for users in or_default(&options.subscriptions, &[if query == Query::Owner { 5_000 } else { 1_000 }])
        {
            for &stall in &options.stall {
                let data = Data::new(query, users, 10);
                match scenario {
                    Scenario::Behind => miss_a_large_change(data, stall, options, report).await?,
                    _ => miss_the_full_load(data, stall, options, report).await?,
                }
            }
        }
    }
    Ok(())
}

async fn begin_stall(rig: &mut Rig, stall: Stall) {
    match stall {
        Stall::Engine => rig.engine.pause(),
        Stall::Clients => rig.clients.disconnect().await,
    }
}

/// Returns the time at which the stall ended.
fn end_stall(rig: &mut Rig, stall: Stall) -> i64 {
    let ended_at = now();
    match stall {
        Stall::Engine => rig.engine.resume(),
        Stall::Clients => rig.clients.reconnect(),
    }
    ended_at
}

/// The view doubles and then shrinks again. Twenty of the projects that come and go have a task.
async fn miss_a_large_change(
    mut data: Data,
    stall: Stall,
    options: &Options,
    report: &mut Report,
) -> Result<()> {
    let size = options.sizes.first().copied().unwrap_or(50_000);
    let projects = data.add_projects_with_tasks(size, size.div_ceil(20));
    let Some(mut rig) = Rig::start_subscribed(data, options, report).await? else { return Ok(()) };
    let (start, everybody) = (rig.begin()?, rig.data.write_reaching(rig.data.users));
    begin_stall(&mut rig, stall).await;
    for write in [share(projects.clone(), true), everybody.clone(), share(projects, false), everybody] {
        rig.writer.commit(now(), write).await?;
    }
    let ended_at = end_stall(&mut rig, stall);
    let (query, users) = (rig.data.query, rig.data.users);
    let measured = rig.measure(start).await?;
    let outcome =
        Outcome { scenario: Scenario::Behind, query, users, stall, took: measured.finished_at() - ended_at };
    outcome.report(&measured, report);
    rig.finish(report).await
}

async fn miss_the_full_load(data: Data, stall: Stall, options: &Options, report: &mut Report) -> Result<()> {
    let Some(mut rig) = Rig::start_subscribed(data, options, report).await? else { return Ok(()) };
    let (query, users) = (rig.data.query, rig.data.users);
    let [before, stalled, after] = if options.quick { [1, 5, 5] } else { [3, 30, 15] };
    let seconds = before + stalled + after;
    let size = options.sizes.first().copied().unwrap_or(200);
    let churn = Churn { size, per_second: VALUES_PER_SECOND.div_ceil(size), values: Values::New };
    // With the subquery alone each such write reaches every user, so fewer are made, for as many deliveries.
    let concerned = if query == Query::Owner { CONCERNED } else { CONCERNED / f64::from(users) };
    let traffic = Traffic::default().with_churn(&mut rig.data, churn, seconds);
    let traffic = traffic.with_edits(&rig.data, COMMITS_PER_SECOND, concerned, seconds);

    let start = rig.begin()?;
    let writing = traffic.start(&rig.postgres.url()).await?;
    sleep_until(now() + i64::from(before) * SECOND).await;
    begin_stall(&mut rig, stall).await;
    sleep_until(now() + i64::from(stalled) * SECOND).await;
    let ended_at = end_stall(&mut rig, stall);
    writing.await??;
    let measured = rig.measure(start).await?;

    let late = measured.deliveries.iter().filter(|one| one.received_at - one.committed_at > LATE);
    let current_at = late.map(|one| one.received_at).fold(measured.caught_up_at, i64::max);
    Outcome { scenario: Scenario::Recovery, query, users, stall, took: current_at - ended_at }
        .report(&measured, report);
    let took = (measured.commits[measured.commits.len() - 1].at - measured.commits[0].at) as f64 / 1e6;
    let share = (f64::from(seconds) / took).min(1.0);
    report.target(format!("recovery: the writers made {:.0}% of the load", share * 100.0), share >= 0.95);
    rig.finish(report).await
}

struct Outcome {
    scenario: Scenario,
    query: Query,
    users: u32,
    stall: Stall,
    /// From the end of the stall until everybody was current.
    took: i64,
}

impl Outcome {
    fn report(self, measured: &Measurement, report: &mut Report) {
        let seconds = self.took as f64 / 1e6;
        report.row(
            self.scenario,
            &[
                ("query", name(self.query).into()),
                ("subscriptions", self.users.into()),
                ("stall", name(self.stall).into()),
                ("current_after_s", figure(seconds)),
                ("cpu_s", figure(measured.cpu_seconds)),
                ("peak_mib", figure(measured.peak_mib)),
                ("refetches", measured.refetches.into()),
                ("behind", measured.behind.into()),
            ],
        );
        let what = [name(self.scenario), name(self.query), name(self.stall)].join(", ");
        let bound = if measured.behind == 0 { "" } else { "more than " };
        report.target(
            format!("{what}: {} subscriptions are current after {bound}{seconds:.1} s", self.users),
            seconds <= LIMIT_SECONDS && measured.behind == 0 && measured.refetches == 0,
        );
    }
}
