//! The gates. A gate passes if all of its checks do, and a check that was not measured has not passed.

use serde::Serialize;

use super::level::{Cost, fifths};
use super::storms::{MEMBER, StormReport, group_reads};
use super::{Results, Sample, engine_bytes, engine_cores};
use crate::client::records::Count;
use crate::histogram::Histogram;
use crate::model::maintenance::BACKFILLED_TASKS;
use crate::model::oracle::Flaw;
use crate::model::profile::SECOND;
use crate::model::screens;
use crate::model::state::Change;
use crate::model::subscribers::Subscription;
use crate::model::traffic::{ROUGH_LINK_SHARE, Storm};
use crate::run::faults::Fault;

const GIB: f64 = (1u64 << 30) as f64;

#[derive(Serialize)]
pub struct Check {
    what: &'static str,
    value: Option<f64>,
    /// The limit, or `None` if this profile sets none.
    limit: Option<f64>,
    #[serde(skip)]
    sign: char,
    pass: bool,
}

/// A gate's value and limit are those of its first failing check, or of its first check if all pass.
#[derive(Serialize)]
pub struct Gate {
    name: &'static str,
    value: Option<f64>,
    limit: Option<f64>,
    pub pass: bool,
    checks: Vec<Check>,
}

fn at_most(what: &'static str, value: Option<f64>, limit: impl Into<Option<f64>>) -> Check {
    let limit = limit.into();
    let pass = value.is_some_and(|value| limit.is_none_or(|limit| value <= limit));
    Check { what, value, limit, sign: '≤', pass }
}

fn at_least(what: &'static str, value: Option<f64>, limit: f64) -> Check {
    Check { what, value, limit: Some(limit), sign: '≥', pass: value.is_some_and(|value| value >= limit) }
}

fn none(what: &'static str, count: u64) -> Check {
    at_most(what, Some(count as f64), 0.0)
}

/// The largest value. It is `None` if there are no values, or if any was not measured.
fn worst(values: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    values.into_iter().reduce(|worst, value| Some(worst?.max(value?)))?
}

/// A name, what was achieved, and what was asked for.
pub type Achieved = (&'static str, f64, f64);

pub fn achieved(results: &Results, storms: &[StormReport]) -> Vec<Achieved> {
    let (profile, samples) = (&results.load.profile, results.measured());
    let seconds = f64::from(profile.seconds);
    let during = results.start..results.start + i64::from(profile.seconds) * SECOND;
    let commits = results.history.commits.iter().filter(|commit| during.contains(&commit.at));
    let links = commits.clone().filter(|commit| matches!(commit.changes[..], [Change::Set(..)])).count();
    let commits = commits.count();
    let connected = |sample: &Sample| sample.progress.current + sample.progress.get(Count::Stalled);
    let clients = samples[1..].iter().map(connected).sum::<u64>() as f64 / (samples.len() - 1) as f64;
    let end = &samples[samples.len() - 1].progress;
    let arrived = end.get(Count::Arrived) + end.get(Count::Resumed);
    let deliveries = results.timings.during(0..profile.seconds.into()).count();
    let member_storms = storms.iter().filter(|storm| storm.kind == MEMBER);
    let moved = member_storms.map(|storm| storm.subscriptions).min().unwrap_or(0);
    let storms_due =
        (0..profile.seconds).filter_map(|second| Storm::due(second, profile, &results.load.world));
    let mut load = vec![
        ("seconds", (samples.len() - 1) as f64, seconds),
        ("rows", results.load.world.row_count() as f64, profile.rows as f64),
        ("subscriptions", results.subscriptions as f64, profile.subscriptions.into()),
        ("clients", clients, profile.clients.into()),
        ("stalled_clients", end.get(Count::Stalled) as f64, f64::from(profile.clients) / 100.0),
        ("commits_per_second", commits as f64 / seconds, profile.commits_per_second.into()),
        ("deliveries_per_second", deliveries as f64 / seconds, profile.deliveries_per_second()),
        ("departures_per_second", end.get(Count::Left) as f64 / seconds, profile.churn_per_second()),
        ("arrivals_per_second", arrived as f64 / seconds, profile.churn_per_second()),
        (
            "storms",
            storms.iter().filter(|storm| storm.second < seconds).count() as f64,
            storms_due.count() as f64,
        ),
        ("subscriptions_per_member_storm", moved as f64, profile.subscribed(3_000).into()),
    ];
    if profile.mix.dependencies {
        let asked = f64::from(profile.commits_per_second) * ROUGH_LINK_SHARE;
        load.push(("dependency_commits_per_second", links as f64 / seconds, asked));
    }
    if profile.mix.maintenance {
        // A backfill that commits after the run has not been tested.
        let backfilled = results
            .backfill()
            .filter(|it| during.contains(&it.commit.at))
            .map_or(0, |backfill| backfill.commit.changes.len());
        load.push(("backfilled_tasks", backfilled as f64, profile.viewed(BACKFILLED_TASKS).into()));
    }
    if profile.mix.channels {
        let clients = results.load.subscribers.clients.iter();
        let viewers = clients.filter(|client| matches!(client.0, Subscription::Visible(_))).count();
        let screens = samples[0].progress.get(Count::Screens);
        load.push(("channels", screens as f64, viewers as f64 / f64::from(screens::ONE_IN)));
    }
    load
}

pub fn gates(results: &Results, storms: &[StormReport], load: &[Achieved]) -> Vec<Gate> {
    let inside = results.options.inside.as_ref().and_then(|path| std::fs::read_to_string(path).ok());
    let inside: Option<serde_json::Value> =
        inside.and_then(|text| serde_json::from_str(text.lines().last()?).ok());
    let inside = |name: &str| inside.as_ref()?[name].as_f64();
    let unsubscribe = inside("unsubscribe_ns_50").zip(inside("unsubscribe_ns_50000"));
    let samples = results.measured();
    let profile = &results.load.profile;
    let least_share = load.iter().filter(|row| row.2 > 0.0).map(|row| row.1 / row.2).reduce(f64::min);
    let gates = [
        ("exact", exact(results)),
        ("latency", latency(results)),
        (
            "storm",
            vec![at_most(
                "slowest last client, ms",
                worst(storms.iter().map(|storm| storm.last_client_ms)),
                2e3,
            )],
        ),
        ("source", source(results, storms)),
        ("first_sync", vec![at_most("p99 up to 2,000 rows, ms", first_syncs(results).quantile(0.99), 1e3)]),
        ("failover", failover(results)),
        (
            "memory",
            vec![
                at_most(
                    "engine's peak, GiB",
                    worst(results.samples.iter().map(engine_bytes)).map(|bytes| bytes / GIB),
                    profile.engine_gib,
                ),
                at_most("a further subscription, bytes", inside("subscription_bytes"), 2048.0),
                at_most("an idle connection, bytes", results.idle_connection_bytes, 20_480.0),
            ],
        ),
        ("stalled", stalled(results)),
        ("resume", resume(results)),
        (
            "unsubscribe",
            vec![at_most(
                "ratio of 50 and 50,000 values",
                unsubscribe.map(|(a, b)| a.max(b) / a.min(b)),
                2.0,
            )],
        ),
        (
            "cores",
            vec![at_most(
                "all roles and NATS",
                engine_cores(&samples[0], &samples[samples.len() - 1]),
                profile.engine_cores,
            )],
        ),
        (
            "load",
            vec![
                at_least("least share of what was asked", least_share, 0.95),
                at_most("writers behind schedule, ms", results.history.lateness.quantile(1.0), 1e3),
            ],
        ),
    ];
    let gate = |(name, checks): (_, Vec<Check>)| {
        let &Check { value, limit, pass, .. } = checks.iter().find(|check| !check.pass).unwrap_or(&checks[0]);
        Gate { name, value, limit, pass, checks }
    };
    let level = profile.retention.map(|_| ("level", level(fifths(results))));
    gates.into_iter().chain(level).map(gate).collect()
}

fn exact(results: &Results) -> Vec<Check> {
    let flaws =
        |kinds: &[Flaw]| results.verdict.flaws.iter().filter(|(flaw, _)| kinds.contains(flaw)).count() as u64;
    let (last, real) = (&results.last, &results.real);
    vec![
        none("wrong states or changes", flaws(&[Flaw::WrongState, Flaw::WrongChange])),
        none("gaps", flaws(&[Flaw::Gap])),
        none("duplicates", flaws(&[Flaw::Duplicate])),
        none("missing deliveries", flaws(&[Flaw::MissingDelivery])),
        none("broken rules of the protocol", last.get(Count::Violations)),
        none("clients not current at the end", last.behind + real.lost),
        none("refetches", last.get(Count::Refetches) + last.get(Count::FailoverRefetches) + real.refetches),
    ]
}

fn latency(results: &Results) -> Vec<Check> {
    let (seconds, timings) = (results.samples.len() as i64 - 1, &results.timings);
    let windows = (0..=(seconds - 10).max(0)).filter_map(|from| {
        let p99 = timings.outside_backfill(from..from + 10).quantile(0.99);
        let is_all_beside_backfill = p99.is_none() && timings.during(from..from + 10).count() > 0;
        (!is_all_beside_backfill).then_some(p99)
    });
    let mut checks = vec![
        at_most("p99 of the worst 10 s, ms", worst(windows), 250.0),
        at_most("slowest, ms", timings.during(0..i64::MAX).quantile(1.0), 2e3),
    ];
    if results.load.profile.mix.maintenance {
        // A small profile's backfill can be over before anything is delivered.
        let behind = results.backfill().map(|_| timings.behind_bare_reader.quantile(1.0).unwrap_or(0.0));
        checks.push(at_most("behind the bare reader, ms", behind, 1e3));
    }
    checks
}

fn source(results: &Results, storms: &[StormReport]) -> Vec<Check> {
    let queries = |resident| {
        worst(
            storms
                .iter()
                .filter(|storm| storm.resident == resident)
                .map(|storm| Some(storm.source_queries? as f64)),
        )
    };
    let most =
        results.history.reads.as_ref().and_then(|reads| group_reads(reads).map(|(_, count)| count).max());
    vec![
        at_most("queries, storm on unread groups", queries(false), 10.0),
        at_most("queries, storm on resident groups", queries(true), 0.0),
        at_most("reads of one group", most.map(f64::from), 2.0),
    ]
}

/// The durations of the first syncs that the gate covers: those of up to 2,000 rows, made during the measured
/// run.
pub fn first_syncs(results: &Results) -> Histogram {
    let mut histogram = Histogram::default();
    let counted = results.first_syncs.iter().filter(|sync| sync.began >= results.start && sync.rows <= 2_000);
    counted.for_each(|sync| histogram.record(sync.took));
    histogram
}

/// How long the clients of killed serve nodes took to be current again, from the kill if the run made it.
pub fn failovers(results: &Results) -> Histogram {
    let kill = results
        .injected
        .iter()
        .find(|injected| injected.fault == Fault::KillServe)
        .map(|injected| injected.at);
    let mut histogram = Histogram::default();
    for recovery in results.recoveries.iter().filter(|recovery| results.killed_nodes.contains(&recovery.node))
    {
        match kill {
            Some(at) if recovery.current_at < at || recovery.lost_at > at + 12 * SECOND => {}
            _ => histogram.record(recovery.current_at - kill.unwrap_or(recovery.lost_at)),
        }
    }
    histogram
}

fn failover(results: &Results) -> Vec<Check> {
    let slowest = failovers(results).quantile(1.0).filter(|_| results.last.behind == 0);
    let refetches = slowest.map(|_| results.last.get(Count::FailoverRefetches) as f64);
    vec![at_most("last client current elsewhere, ms", slowest, 5e3), at_most("refetches", refetches, 0.0)]
}

fn stalled(results: &Results) -> Vec<Check> {
    let samples = results.measured();
    let third = samples.len() / 3;
    let total = |from: usize| samples[from..from + third].iter().map(engine_bytes).sum::<Option<f64>>();
    let (middle, last) = (total(third), total(samples.len() - third));
    let evicted = results.counters.get(r#"sharedview_evictions_total{reason="stalled"}"#).copied();
    let evicted = evicted.or((!results.counters.is_empty()).then_some(0.0));
    vec![
        at_most("memory, middle to last third, %", percent_apart(middle, last), 10.0),
        at_least("readers disconnected", evicted, 1.0),
    ]
}

fn percent_apart(earlier: Option<f64>, later: Option<f64>) -> Option<f64> {
    Some((later? / earlier? - 1.0).abs() * 100.0)
}

fn level([.., middle, _, last]: [Cost; 5]) -> Vec<Check> {
    vec![
        at_most("cores, middle to last fifth, %", percent_apart(middle.cores, last.cores), 10.0),
        at_most("memory, %", percent_apart(middle.memory_mib, last.memory_mib), 10.0),
        at_most("disk, %", percent_apart(middle.disk_mib, last.disk_mib), 10.0),
        at_most("p99, %", percent_apart(middle.p99_ms, last.p99_ms), 10.0),
    ]
}

fn resume(results: &Results) -> Vec<Check> {
    let (slept, woke) = (results.last.get(Count::Slept), results.last.get(Count::Woke));
    vec![
        none("refetches", results.last.get(Count::SleeperRefetches)),
        at_least("clients that resumed", Some(woke as f64), slept.max(1) as f64),
    ]
}

pub fn figure(value: Option<f64>) -> String {
    match value {
        None => "not measured".into(),
        Some(value) if value.fract() == 0.0 || value.abs() >= 100.0 => format!("{:.0}", value + 0.0),
        Some(value) => format!("{value:.2}"),
    }
}

pub fn print(gates: &[Gate]) {
    println!("\n{:<47}{:>14}{:>12}", "gate", "value", "limit");
    for gate in gates {
        for (index, check) in gate.checks.iter().enumerate() {
            let name = if index == 0 { gate.name } else { "" };
            let limit =
                check.limit.map_or("any".into(), |limit| format!("{} {}", check.sign, figure(Some(limit))));
            let verdict = if check.pass { "pass" } else { "FAIL" };
            println!("{name:<13}{:<34}{:>14}{limit:>12}  {verdict}", check.what, figure(check.value));
        }
    }
    println!("{} of {} gates passed", gates.iter().filter(|gate| gate.pass).count(), gates.len());
}
