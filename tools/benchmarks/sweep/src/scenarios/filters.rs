//! Filters that are not one equality should cost about what one equality does, for as many rows.

use anyhow::Result;
use kestrel::histogram::Histogram;
use kestrel::now;

use crate::data::Data;
use crate::options::{Options, Query, Scenario, name, or_default};
use crate::report::{Report, figure};
use crate::rig::Rig;
use crate::traffic::Traffic;

const WRITES_PER_SECOND: u32 = 25_000;
const TIMED_SYNCS: u32 = 21;
/// A filter may cost this many times what [`Query::Key`] does, and a first sync [`SYNC_SLACK_MS`] more.
const RATIO_LIMIT: f64 = 3.0;
const SYNC_SLACK_MS: f64 = 20.0;

/// A figure is infinite if the engine did not get that far in time.
#[derive(Clone, Copy)]
struct Costs {
    /// The median first sync of rows that nobody had read, and of the same rows again.
    cold_ms: f64,
    warm_ms: f64,
    p99_ms: f64,
    cores: f64,
}

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    for users in or_default(&options.subscriptions, &[if options.quick { 1_000 } else { 10_000 }]) {
        let key = measure(Query::Key, users, options, report).await?;
        for query in
            or_default(&options.query, &Query::FILTERS).into_iter().filter(|query| *query != Query::Key)
        {
            let Costs { cold_ms, warm_ms, p99_ms, cores } = measure(query, users, options, report).await?;
            let what = format!("filters, {}, {users} subscriptions", name(query));
            let (p99, cpu) = (p99_ms / key.p99_ms, cores / key.cores);
            let sentence = format!("{what}: {p99:.1}× the p99 and {cpu:.1}× the CPU of one key");
            report.target(sentence, p99 <= RATIO_LIMIT && cpu <= RATIO_LIMIT);
            let within =
                |time: f64, of_key: f64| time.is_finite() && time <= RATIO_LIMIT * of_key + SYNC_SLACK_MS;
            report.target(
                format!("{what}: a first sync takes {cold_ms:.0} ms cold and {warm_ms:.0} warm"),
                within(cold_ms, key.cold_ms) && within(warm_ms, key.warm_ms),
            );
        }
    }
    Ok(())
}

/// Users from all over the table sync one after another. Returns the median time.
async fn time_first_syncs(rig: &mut Rig, options: &Options) -> f64 {
    let mut times = Histogram::default();
    for index in 0..TIMED_SYNCS {
        let (subscription, began) = (rig.data.subscription(index * rig.data.users / TIMED_SYNCS), now());
        if !rig.subscribe([subscription], 1, options.patience()).await {
            return f64::INFINITY;
        }
        times.record(now() - began);
    }
    times.quantile(0.5).unwrap_or(f64::INFINITY)
}

async fn measure(query: Query, users: u32, options: &Options, report: &mut Report) -> Result<Costs> {
    let mut rig = Rig::start(Data::for_filters(query, users), options).await?;
    let cold_ms = time_first_syncs(&mut rig, options).await;
    let warm_ms = time_first_syncs(&mut rig, options).await;
    let mut costs = Costs { cold_ms, warm_ms, p99_ms: f64::INFINITY, cores: f64::INFINITY };
    let mut peak_mib = f64::NAN;
    if let Some(mut rig) = rig.subscribe_everybody(options, report).await? {
        let traffic = Traffic::default().with_edits(&rig.data, WRITES_PER_SECOND, 1.0, options.seconds());
        let start = rig.begin()?;
        traffic.start(&rig.postgres.url()).await?.await??;
        let measured = rig.measure(start).await?;
        if measured.behind == 0 && measured.refetches == 0 {
            costs.p99_ms = measured.latencies().quantile(0.99).unwrap_or(f64::INFINITY);
            costs.cores = measured.cpu_seconds / f64::from(options.seconds());
        }
        peak_mib = measured.peak_mib;
        rig.finish(report).await?;
    }
    report.row(
        Scenario::Filters,
        &[
            ("query", name(query).into()),
            ("subscriptions", users.into()),
            ("cold_sync_ms", figure(cold_ms)),
            ("warm_sync_ms", figure(warm_ms)),
            ("p99_ms", figure(costs.p99_ms)),
            ("cores", figure(costs.cores)),
            ("peak_mib", figure(peak_mib)),
        ],
    );
    Ok(costs)
}
