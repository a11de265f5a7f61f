//! Values enter and leave the shared view all the time, and no row has any of them.
//!
//! Nothing need be delivered for them, so they should neither delay ordinary changes nor cost more when more
//! subscriptions share the view.

use anyhow::Result;
use kestrel::model::state::Change;

use crate::data::Data;
use crate::options::{Options, Query, Scenario, name, or_default};
use crate::report::{Report, figure};
use crate::rig::Rig;
use crate::traffic::{Churn, Traffic};

pub const VALUES_PER_SECOND: u32 = 20_000;
const P99_LIMIT_MS: f64 = 100.0;
/// How much more CPU the largest number of subscriptions may take than the smallest.
const CPU_RATIO_LIMIT: f64 = 1.5;

pub async fn run(scenario: Scenario, options: &Options, report: &mut Report) -> Result<()> {
    let (counts, sizes): (&[u32], &[u32]) = match scenario {
        Scenario::Trickle => (&[5_000], &[200, 300]),
        _ => (&[5_000, 50_000], &[2, 200, 2_000]),
    };
    let per_second = |size| if scenario == Scenario::Trickle { 2 } else { VALUES_PER_SECOND.div_ceil(size) };
    let loads: Vec<_> = (or_default(&options.sizes, sizes).into_iter())
        .flat_map(|size| options.values.iter().map(move |&values| (size, values)))
        .map(|(size, values)| Churn { size, per_second: per_second(size), values })
        .collect();
    let counts = or_default(&options.subscriptions, counts);
    for query in or_default(&options.query, &[Query::Owner]) {
        let mut cores = Vec::new();
        for &users in &counts {
            cores.push(run_loads(scenario, query, users, &loads, options, report).await?);
        }
        let ([fewest, .., most], [few, .., many]) = (&counts[..], &cores[..]) else { continue };
        for (load, (few, many)) in loads.iter().zip(few.iter().zip(many)) {
            let (what, ratio) = (describe(scenario, query, *load), many / few);
            let sentence = format!("{what}: {most} subscriptions take {ratio:.2} times the CPU of {fewest}");
            report.target(sentence, ratio <= CPU_RATIO_LIMIT);
        }
    }
    Ok(())
}

fn describe(scenario: Scenario, query: Query, load: Churn) -> String {
    format!("{}, {}, {} {} values", name(scenario), name(query), load.size, name(load.values))
}

/// Returns the cores that each load took, or NaN if the engine did not finish it.
async fn run_loads(
    scenario: Scenario,
    query: Query,
    users: u32,
    loads: &[Churn],
    options: &Options,
    report: &mut Report,
) -> Result<Vec<f64>> {
    let (mut cores, seconds) = (Vec::new(), options.seconds());
    // With the subquery alone, every edit reaches everybody.
    let edits_per_second = if query == Query::Owner { 200 } else { 2 };
    // An engine that falls too far behind on one load is replaced for the next.
    while cores.len() < loads.len() {
        let Some(mut rig) = Rig::start_subscribed(Data::new(query, users, 2), options, report).await? else {
            break;
        };
        for &load in &loads[cores.len()..] {
            let traffic = Traffic::default().with_churn(&mut rig.data, load, seconds);
            let traffic = traffic.with_edits(&rig.data, edits_per_second, 1.0, seconds);
            let start = rig.begin()?;
            traffic.start(&rig.postgres.url()).await?.await??;
            let measured = rig.measure(start).await?;

            let changes = measured.commits.iter().flat_map(|commit| &commit.changes);
            let values = changes.filter(|change| matches!(change, Change::Set(..))).count() as f64;
            let took = measured.commits[measured.commits.len() - 1].at - measured.commits[0].at;
            let achieved = values / f64::from(seconds).max(took as f64 / 1e6);
            let [p50, p99, max] =
                [0.5, 0.99, 1.0].map(|at| measured.latencies().quantile(at).unwrap_or(f64::NAN));
            let used = measured.cpu_seconds / f64::from(seconds);
            report.row(
                scenario,
                &[
                    ("query", name(query).into()),
                    ("subscriptions", users.into()),
                    ("size", load.size.into()),
                    ("values", name(load.values).into()),
                    ("values_per_s", figure(achieved)),
                    ("p50_ms", figure(p50)),
                    ("p99_ms", figure(p99)),
                    ("max_ms", figure(max)),
                    ("cores", figure(used)),
                    ("peak_mib", figure(measured.peak_mib)),
                    ("refetches", measured.refetches.into()),
                    ("behind", measured.behind.into()),
                ],
            );
            let share = achieved / f64::from(load.size * load.per_second);
            let what = describe(scenario, query, load);
            report.target(
                format!(
                    "{what}, {users} subscriptions: p99 {p99:.0} ms at {:.0}% of the load",
                    share * 100.0
                ),
                p99 <= P99_LIMIT_MS && share >= 0.95 && measured.behind == 0 && measured.refetches == 0,
            );
            cores.push(if measured.behind == 0 { used } else { f64::NAN });
            if measured.behind > 0 {
                break;
            }
        }
        rig.finish(report).await?;
    }
    cores.resize(loads.len(), f64::NAN);
    Ok(cores)
}
