//! New users sync 10 rows each, one user after another, under a shared view that is already loaded.

use anyhow::Result;
use kestrel::histogram::Histogram;
use kestrel::now;

use crate::data::Data;
use crate::options::{Options, Query, Scenario, name, or_default};
use crate::report::{Report, figure};
use crate::rig::Rig;

const CPU_LIMIT_MS: f64 = 20.0;

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let syncs = if options.quick { 20 } else { 100 };
    for query in or_default(&options.query, &[Query::Owner, Query::Team]) {
        let mut rig = Rig::start(Data::new(query, 1_000, 10), options).await?;
        // The very first also loads the view, so it has a row of its own.
        for (view, users) in [("not loaded", 0..1), ("loaded", 1..1 + syncs)] {
            let (start, mut times, mut in_time) = (rig.begin()?, Histogram::default(), true);
            for user in users {
                let began = now();
                in_time = rig.subscribe([rig.data.subscription(user)], 1, options.patience()).await;
                times.record(now() - began);
                if !in_time {
                    break;
                }
            }
            let measured = rig.measure(start).await?;
            let cpu_ms = measured.cpu_seconds * 1e3 / times.count() as f64;
            report.row(
                Scenario::FirstSync,
                &[
                    ("query", name(query).into()),
                    ("view", view.into()),
                    ("syncs", times.count().into()),
                    ("p50_ms", times.quantile(0.5).map(figure).into()),
                    ("p99_ms", times.quantile(0.99).map(figure).into()),
                    ("cpu_ms", figure(cpu_ms)),
                    ("peak_mib", figure(measured.peak_mib)),
                    ("behind", measured.behind.into()),
                ],
            );
            if view == "loaded" {
                let sentence = format!("first-sync, {}: {cpu_ms:.1} ms of CPU", name(query));
                report.target(sentence, in_time && cpu_ms <= CPU_LIMIT_MS);
            }
        }
        rig.finish(report).await?;
    }
    Ok(())
}
