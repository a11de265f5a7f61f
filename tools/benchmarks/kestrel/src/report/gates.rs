//! The gates, under the raised limits or the first ones.

use super::achieved::Achieved;
use super::check::{Check, Gate, at_least, at_most, none, worst};
use super::level::{Cost, fifths};
use super::overload::meanwhile;
use super::storms::{StormReport, group_reads};
use super::timed::{Target, Timed};
use super::{Results, engine_bytes, engine_cores};
use crate::client::records::Count;
use crate::meter::READS;
use crate::model::oracle::Flaw;

const GIB: f64 = (1u64 << 30) as f64;
/// The gate that makes a run void if it fails.
pub const GENERATOR: &str = "generator";

pub fn gates(results: &Results, storms: &[StormReport], load: &[Achieved], target: Target) -> Vec<Gate> {
    let profile = &results.load.profile;
    let mut timed = Timed::new(results, target);
    let mut gates = vec![("exact", exact(results))];
    if let Some(overload) = profile.overload {
        let mut checks = vec![none("refetches", results.refetched_at.len() as u64 + results.real.refetches)];
        checks.extend(
            [meanwhile(results, overload), timed.latency(), timed.storm(storms)].into_iter().flatten(),
        );
        if profile.mix.screens {
            checks.extend([timed.first_rows(), timed.waking()].into_iter().flatten());
        } else {
            checks.extend(timed.first_sync());
        }
        if target == Target::Raised {
            checks.extend([timed.broadcast(), timed.patience()].into_iter().flatten());
        }
        checks.extend(cores(results, target));
        gates.push(("overload", checks));
    } else if profile.mix.screens {
        gates.extend(screens(results, storms, &mut timed));
    } else {
        gates.extend([
            ("latency", timed.latency()),
            ("storm", timed.storm(storms)),
            ("source", source(results, storms)),
            ("first_sync", timed.first_sync()),
            ("failover", timed.failover()),
        ]);
        if target == Target::Raised {
            gates.extend([
                ("edge_failover", timed.edge_failover()),
                ("broadcast", timed.broadcast()),
                ("patience", timed.patience()),
            ]);
        }
        gates.extend([
            ("memory", memory(results)),
            ("stalled", stalled(results)),
            ("resume", resume(results)),
            ("unsubscribe", unsubscribe(results)),
            ("cores", cores(results, target)),
        ]);
    }
    gates.extend(profile.retention.map(|_| ("level", level(fifths(results)))));
    let mut generator = timed.own_delays();
    generator.push(none("workers lost", results.lost_workers.len() as u64));
    gates.extend([("load", offered(results, load)), (GENERATOR, generator)]);
    gates.into_iter().map(|(name, checks)| Gate::new(name, checks)).collect()
}

fn screens(results: &Results, storms: &[StormReport], timed: &mut Timed) -> Vec<(&'static str, Vec<Check>)> {
    let mut gates = vec![
        ("latency", timed.latency()),
        ("broadcast", timed.broadcast()),
        ("storm", timed.storm(storms)),
        ("revocation", timed.revocation()),
        ("first_rows", timed.first_rows()),
        ("waking", timed.waking()),
        ("failover", timed.failover()),
        ("edge_failover", timed.edge_failover()),
        ("patience", timed.patience()),
        ("gathering", vec![at_most("until everybody is current, s", Some(results.gathering.seconds), 300.0)]),
        ("memory", vec![peak_memory(results)]),
        ("cores", cores(results, Target::Raised)),
    ];
    if let ([first, .., last], true) = (results.measured(), results.options.has_postgres()) {
        let cores = last.usage.contains_key(READS).then(|| last.cores_since(first, READS));
        gates.push(("source", vec![at_most("Postgres's cores for the engine's reads", cores, 4.0)]));
    }
    gates
}

/// A figure from the serve role's own benchmark.
fn inside(results: &Results, name: &str) -> Option<f64> {
    let text = std::fs::read_to_string(results.options.inside.as_ref()?).ok()?;
    serde_json::from_str::<serde_json::Value>(text.lines().last()?).ok()?[name].as_f64()
}

fn peak_memory(results: &Results) -> Check {
    let peak = worst(results.samples.iter().map(engine_bytes)).map(|bytes| bytes / GIB);
    at_most("engine's peak, GiB", peak, results.load.profile.engine_gib)
}

fn memory(results: &Results) -> Vec<Check> {
    vec![
        peak_memory(results),
        at_most("a further subscription, bytes", inside(results, "subscription_bytes"), 2048.0),
        at_most("an idle connection, bytes", results.idle_connection_bytes, 20_480.0),
    ]
}

fn unsubscribe(results: &Results) -> Vec<Check> {
    let times = inside(results, "unsubscribe_ns_50").zip(inside(results, "unsubscribe_ns_50000"));
    vec![at_most("ratio of 50 and 50,000 values", times.map(|(a, b)| a.max(b) / a.min(b)), 2.0)]
}

fn cores(results: &Results, target: Target) -> Vec<Check> {
    let (samples, profile) = (results.measured(), &results.load.profile);
    let used =
        samples.get(results.judged_from() as usize).and_then(|first| engine_cores(first, samples.last()?));
    let limit = if target == Target::Raised { profile.raised_engine_cores() } else { profile.engine_cores };
    vec![at_most("cores of all roles and NATS", used, limit)]
}

fn offered(results: &Results, load: &[Achieved]) -> Vec<Check> {
    let least_share = load.iter().filter(|row| row.2 > 0.0).map(|row| row.1 / row.2).reduce(f64::min);
    vec![
        at_least("least share of what was asked", least_share, 0.95),
        at_most("writers behind schedule, ms", results.history.lateness.quantile(1.0), 1e3),
    ]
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
        none("clients not current at the end", last.behind + last.opening() + real.lost),
        none("refetches", last.get(Count::Refetches) + last.get(Count::FailoverRefetches) + real.refetches),
        none("engine processes that died", results.deaths.len() as u64),
    ]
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
    let scans = results.history.reads.as_ref().map(|reads| {
        let scans = Vec::from_iter(reads.iter().filter(|read| read.is_scan_of_keys()).cloned());
        group_reads(&scans).map(|(_, count)| count).max().unwrap_or(0)
    });
    vec![
        at_most("queries, storm on unread groups", queries(false), 10.0),
        at_most("queries, storm on resident groups", queries(true), 0.0),
        at_most("reads of one group", most.map(f64::from), 2.0),
        at_most("scans of one arrangement's keys", scans.map(f64::from), 1.0),
    ]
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
