//! One large transaction at a time, at every size from 1 to 100,000 rows or values.
//!
//! A small transaction follows each at once, so that there is a delivery to time even when the large one has
//! none. A bystander on another table is sent 100 changes a second throughout.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use kestrel::model::traffic::Write;
use kestrel::now;

use crate::data::{Data, share};
use crate::options::{Kind, Options, Query, Scenario, name, or_default};
use crate::report::{Report, figure};
use crate::rig::{Delivery, Measurement, Rig};

const SIZES: [u32; 18] =
    [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1_024, 2_048, 4_096, 8_192, 16_384, 30_000, 60_000, 100_000];
const QUICK_SIZES: [u32; 9] = [1, 16, 128, 256, 512, 2_048, 4_096, 30_000, 100_000];
/// How many users the small transaction reaches.
const SAMPLED_USERS: u32 = 50;
/// The most that doubling the size may multiply the time or the CPU by.
const GROWTH_LIMIT: f64 = 3.0;
/// Up to this size, the bystander may wait at most [`BYSTANDER_LIMIT_MS`] longer than the bare reader.
const BYSTANDER_SIZE: u32 = 30_000;
const BYSTANDER_LIMIT_MS: f64 = 100.0;

/// What one transaction cost. All times are in milliseconds.
struct Trial {
    /// From its commit until the last client had both it and the small transaction.
    time: f64,
    cpu: f64,
    /// The bystander's longest wait from a commit, and the bare reader's longest for the same commits.
    bystander: f64,
    bare_reader: f64,
    /// The longest that the bystander waited for a commit after the bare reader had it.
    excess: f64,
    peak_mib: f64,
    refetches: u64,
    behind: usize,
}

impl Trial {
    fn of(measured: &Measurement) -> Trial {
        let longest = |wait: fn(&Delivery) -> i64| {
            measured.bystanders_deliveries.iter().map(wait).max().unwrap_or(0) as f64 / 1e3
        };
        Trial {
            time: (measured.finished_at() - measured.commits[0].at) as f64 / 1e3,
            cpu: measured.cpu_seconds * 1e3,
            bystander: longest(|one| one.received_at - one.committed_at),
            bare_reader: longest(|one| one.read_at - one.committed_at),
            excess: longest(|one| one.received_at - one.read_at),
            peak_mib: measured.peak_mib,
            refetches: measured.refetches,
            behind: measured.behind,
        }
    }
}

/// The trials of one kind of transaction, by size.
type Series = BTreeMap<u32, Vec<Trial>>;

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let sizes = or_default(&options.sizes, if options.quick { &QUICK_SIZES } else { &SIZES });
    for query in or_default(&options.query, &[Query::Owner, Query::Team]) {
        for &kind in &options.kind {
            // With the subquery alone every user is sent every row, so 10 users make a million deliveries.
            let to_everybody = query == Query::Team && matches!(kind, Kind::SeenRows | Kind::FullProjects);
            for users in or_default(&options.subscriptions, &[if to_everybody { 10 } else { 1_000 }]) {
                sweep(Data::new(query, users, 10), kind, &sizes, options, report).await?;
            }
        }
    }
    Ok(())
}

/// The transactions of one round at one size, each with the name of its series.
fn transactions(data: &mut Data, kind: Kind, tasks: &Range<u32>, size: u32) -> Vec<(&'static str, Write)> {
    let give_and_take = |projects: Range<u32>| {
        vec![("given", share(projects.clone(), true)), ("taken", share(projects, false))]
    };
    let tasks = tasks.clone().take(size as usize);
    match kind {
        Kind::UnseenRows => vec![("edited", Write::EditMany(tasks.chain([data.visible.start]).collect()))],
        Kind::SeenRows => vec![("edited", Write::EditMany(tasks.collect()))],
        Kind::EmptyProjects => give_and_take(data.empty_projects(size)),
        Kind::FullProjects => give_and_take(data.add_projects_with_tasks(size, 1)),
    }
}

async fn sweep(
    mut data: Data,
    kind: Kind,
    sizes: &[u32],
    options: &Options,
    report: &mut Report,
) -> Result<()> {
    let largest = sizes.iter().copied().max().unwrap_or(0);
    let tasks = match kind {
        Kind::UnseenRows => data.add_unseen_tasks(largest),
        Kind::SeenRows => data.add_visible_tasks(largest),
        Kind::EmptyProjects | Kind::FullProjects => 0..0,
    };
    let of_size = |size: &u32| -> Vec<_> {
        (0..options.rounds()).flat_map(|_| transactions(&mut data, kind, &tasks, *size)).collect()
    };
    let plan: Vec<_> = sizes.iter().map(of_size).collect();
    let Some(mut rig) = Rig::start_subscribed(data, options, report).await? else { return Ok(()) };
    rig.keep_bystander_busy();

    let mut all = BTreeMap::<&str, Series>::new();
    for (&size, writes) in sizes.iter().zip(plan) {
        let mut finished = true;
        for (series, write) in writes {
            let start = rig.begin()?;
            rig.writer.commit(now(), write).await?;
            rig.writer.commit(now(), rig.data.write_reaching(SAMPLED_USERS)).await?;
            let trial = Trial::of(&rig.measure(start).await?);
            finished = trial.behind == 0;
            all.entry(series).or_default().entry(size).or_default().push(trial);
            if !finished {
                break;
            }
        }
        for (series, trials) in all.iter().filter_map(|(series, by_size)| Some((series, by_size.get(&size)?)))
        {
            report_size(&rig.data, kind, series, size, trials, report);
        }
        if !finished {
            break;
        }
    }
    for (series, by_size) in &all {
        let what = format!("sizes, {}, {} {series}", name(rig.data.query), name(kind));
        report_targets(&what, by_size, sizes, report);
    }
    rig.finish(report).await
}

fn median(trials: &[Trial], of: fn(&Trial) -> f64) -> f64 {
    let mut values: Vec<_> = trials.iter().map(of).collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn report_size(data: &Data, kind: Kind, series: &str, size: u32, trials: &[Trial], report: &mut Report) {
    let last = &trials[trials.len() - 1];
    report.row(
        Scenario::Sizes,
        &[
            ("query", name(data.query).into()),
            ("subscriptions", data.users.into()),
            ("kind", name(kind).into()),
            ("series", series.into()),
            ("size", size.into()),
            ("time_ms", figure(median(trials, |trial| trial.time))),
            ("cpu_ms", figure(median(trials, |trial| trial.cpu))),
            ("bystander_ms", figure(median(trials, |trial| trial.bystander))),
            ("bare_reader_ms", figure(median(trials, |trial| trial.bare_reader))),
            ("excess_ms", figure(median(trials, |trial| trial.excess))),
            ("peak_mib", figure(last.peak_mib)),
            ("refetches", trials.iter().map(|trial| trial.refetches).sum::<u64>().into()),
            ("behind", last.behind.into()),
        ],
    );
    let line = format!("{} {series}", name(kind).replace('-', " "));
    for trial in trials {
        report.point(&format!("time-{}", name(data.query)), &line, size, trial.time);
        report.point(&format!("cpu-{}", name(data.query)), &line, size, trial.cpu);
    }
}

/// A target is missed if the engine did not finish a size that it covers, or made a client refetch.
fn report_targets(what: &str, series: &Series, sizes: &[u32], report: &mut Report) {
    let is_clean = |trial: &Trial| trial.behind == 0 && trial.refetches == 0;
    let finished = |size: &&u32| series.get(size).is_some_and(|trials| trials.iter().all(is_clean));
    let unfinished = sizes.iter().find(|size| !finished(size)).copied();
    let note = unfinished.map_or(String::new(), |size| format!("; {size} was not finished"));
    let worst = |values: Vec<(f64, u32)>| values.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));

    let growth = |of: fn(&Trial) -> f64| {
        let steps = series.iter().zip(series.iter().skip(1)).map(|((small, before), (large, after))| {
            let doublings = (f64::from(*large) / f64::from(*small)).log2();
            ((median(after, of) / median(before, of)).powf(1.0 / doublings), *large)
        });
        worst(steps.collect())
    };
    if let Some(((time, time_at), (cpu, cpu_at))) = growth(|trial| trial.time).zip(growth(|trial| trial.cpu))
    {
        report.target(
            format!("{what}: a doubling costs {time:.1}× the time (at {time_at}), {cpu:.1}× the CPU (at {cpu_at}){note}"),
            time.max(cpu) <= GROWTH_LIMIT && unfinished.is_none(),
        );
    }
    let waits =
        series.range(..=BYSTANDER_SIZE).map(|(size, trials)| (median(trials, |trial| trial.excess), *size));
    if let Some((excess, at)) = worst(waits.collect()) {
        report.target(
            format!("{what}: the bystander is {excess:.0} ms behind the bare reader (at {at}){note}"),
            excess <= BYSTANDER_LIMIT_MS && unfinished.is_none_or(|size| size > BYSTANDER_SIZE),
        );
    }
}
