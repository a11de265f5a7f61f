//! What explains the gates: where the time and the CPU went, and what each fault did.

use serde_json::{Map, Value, json};

use super::costs::Cost;
use super::level::fifths;
use super::spent::{self, SHARES, Spent};
use super::storms::{StormReport, group_reads};
use super::timed::{failovers, first_syncs, waits};
use super::{Results, Sample, engine_cores, engine_total};
use crate::client::records::{Cause, Count};
use crate::client::stages::STAGES;
use crate::client::timings::Times;
use crate::meter::{GENERATOR, OUTSIDE_ENGINE};
use crate::model::profile::SECOND;
use crate::model::subscribers::Kind;
use crate::people::{JUDGED_APART, LEFT_OUT};
use crate::run::faults::{Fault, Injected};

const MIB: f64 = (1 << 20) as f64;

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

pub fn details(results: &Results, storms: &[StormReport], costs: &[Cost], threads: &[Spent]) -> Value {
    let (options, last, reads) = (&results.options, &results.last, &results.history.reads);
    let faults = results.injected.iter().filter(|_| !options.faults().is_empty());
    let flaws = results.verdict.flaws.iter().take(10).map(|(flaw, text)| format!("{flaw:?}: {text}"));
    let timings = &results.timings;
    let kind = |(kind, deliveries): (&_, &Times)| {
        let syncs = first_syncs(results, |wait| wait.kind == *kind).whole;
        let mut row = deliveries.whole.summary();
        (row["kind"], row["first_syncs"], row["first_sync_p99_ms"]) =
            (json!(kind), json!(syncs.count()), json!(syncs.quantile(0.99)));
        row
    };
    let has_screens = results.load.profile.mix.screens;
    let first_rows = |kind: Kind| timed(&format!("{kind:?}"), &waits(results, |wait| wait.kind == kind));
    json!({
        "setting": {
            "source": if options.has_postgres() { "postgres" } else { "log producer" },
            "mix": results.load.profile.mix,
            "folder": std::env::temp_dir(),
            "tls": options.postgres.tls,
            "postgres_settings": options.postgres.postgres_setting,
            "edges": results.edges,
            "serve_nodes": results.serve_nodes,
            "store_nodes": results.store_nodes,
            "balancer_prefers_a_node": !options.no_affinity && !has_screens,
            "clients_accept_gzip": !options.no_gzip,
            "clients_beside_nodes": options.hosts.clients_beside_nodes,
            "clock_error_ms": results.clock_error as f64 / 1e3,
            "clock_drift_ms": results.clock_drift as f64 / 1e3,
            "seconds_to_sync_half_and_90%": results.gathering.shares_current.map(|it| it.map(round)),
            "seconds_to_sync_all": round(results.gathering.seconds),
            "overload": results.load.profile.overload,
            "cores": { "all": results.cores.all.len(), "engine": results.cores.engine.len(), "clients": results.cores.clients.len() },
            "proxy": results.samples.iter().any(|sample| sample.usage.contains_key("proxy")),
            "cold_start": options.cold_start,
            "retention_seconds": results.load.profile.retention,
        },
        "checked": {
            "clients": results.clients_checked,
            "states": results.states_checked,
            "states_of_real_clients": results.real.claims.len(),
            "checkpoints": last.get(Count::Checkpoints),
            "queries_left_to_http": last.get(Count::Fetched),
            "rows": last.get(Count::Rows),
            "bytes_per_row": last.get(Count::Bytes) / last.get(Count::Rows).max(1),
            "wire_bytes_per_row": last.get(Count::WireBytes) / last.get(Count::Rows).max(1),
            "arrivals_on_unread_data": last.get(Count::ArrivedOnUnread),
        },
        "times": [
            timed("ordinary changes", &timings.ordinary.among(0..i64::MAX)),
            timed("broadcasts", &timings.broadcasts.among(0..i64::MAX)),
            timed("commit to receipt", &timings.during(0..i64::MAX)),
            named("of which in the walsender", timings.in_source.summary()),
            named("of which after it", timings.in_engine.summary()),
            named("write due to confirmed", results.history.lateness.summary()),
            timed("first sync", &first_syncs(results, |_| true)),
            timed("larger first sync", &waits(results, |wait| matches!(wait.cause, Cause::FirstSync { rows: 2_001.. }))),
            timed("new query", &waits(results, |wait| wait.cause == Cause::Open { is_unread: false })),
            timed("new query on unread data", &waits(results, |wait| wait.cause == Cause::Open { is_unread: true })),
            timed("resume", &waits(results, |wait| wait.cause == Cause::Resume)),
            timed("failover", &failovers(results)),
            timed("other lost connection", &waits(results, |it| it.lost_node().is_some() && !results.is_failover(it))),
        ],
        "kinds": timings.kinds.0.iter().map(kind).collect::<Vec<_>>(),
        "first_rows": has_screens.then(|| [Kind::List, Kind::Related, Kind::Count, Kind::Plain].map(first_rows)),
        "judged_by_other_runs": has_screens.then_some(JUDGED_APART),
        "left_out": has_screens.then_some(LEFT_OUT),
        "counted_with_their_whole_wait": {
            "deliveries_never_made": results.verdict.never_delivered.len(),
            "clients_never_current": results.waits.iter().filter(|wait| !wait.was_served).count(),
        },
        "source": {
            "connections": results.source_connections,
            "queries": reads.as_ref().map(Vec::len),
            "groups_read": reads.as_ref().map(|reads| group_reads(reads).count()),
            "groups_read_again": reads.as_ref().map(|reads| group_reads(reads).filter(|read| read.1 > 1).count()),
        },
        "disk": disk(results),
        "roles": roles(results),
        "engine_cores_per_100000_clients": [cores_per_client(results).map(|cores| cores * 1e5)],
        "cpu_us_for_each": costs.iter().map(cost).collect::<Vec<_>>(),
        "threads": spent::kinds(threads, costs),
        "time_of_working_threads_%": spent::roles(threads).iter().map(shares).collect::<Vec<_>>(),
        "hosts": spent::hosts(results.measured()).collect::<Vec<_>>(),
        "stages_ms": stages(results).into_iter().map(stage_row).collect::<Vec<_>>(),
        "lost_workers": results.lost_workers,
        "fifths": fifths(results),
        "storms": storms,
        "backfill": results.backfill().map(|it| it.details(results.start, &results.timings)),
        "faults": faults.map(|injected| fault(results, injected)).collect::<Vec<_>>(),
        "deaths": results.deaths,
        "complaints": last.complaints,
        "flaws": flaws.collect::<Vec<_>>(),
    })
}

fn cores_per_client(results: &Results) -> Option<f64> {
    let [first, .., last] = results.measured() else { return None };
    Some(engine_cores(first, last)? / f64::from(results.load.profile.clients))
}

fn cost(cost: &Cost) -> Value {
    let mut row = json!({ "unit": cost.unit, "a_second": cost.per_second, "all_of_engine": cost.engine, "generator": cost.generator });
    cost.roles.iter().for_each(|(role, micros)| row[format!("in_{role}")] = json!(micros));
    row
}

fn shares(role: &spent::Role) -> Value {
    let mut row = json!({ "role": role.name, "threads": role.threads, "busiest_ran": role.busiest });
    SHARES.iter().zip(role.shares).for_each(|(name, share)| row[name] = json!(share));
    row
}

/// The mean time in each stage of the middle tenth of the deliveries, and of the slowest 1%.
pub fn stages(results: &Results) -> Vec<(&'static str, [f64; STAGES.len()])> {
    let ([ordinary, broadcasts], typical, slowest) = (&results.timings.stages, 0.45..0.55, 0.99..1.0);
    let rows = [
        ("typical change", ordinary.between(typical.clone())),
        ("slowest 1%", ordinary.between(slowest.clone())),
        ("typical broadcast", broadcasts.between(typical)),
        ("its slowest 1%", broadcasts.between(slowest)),
    ];
    rows.into_iter().filter_map(|(name, means)| Some((name, means?))).collect()
}

fn stage_row((name, means): (&str, [f64; STAGES.len()])) -> Value {
    let mut row = json!({ "name": name, "whole": means.iter().sum::<f64>() });
    (1..)
        .zip(STAGES)
        .zip(means)
        .for_each(|((number, stage), ms)| row[format!("{number}_{stage}")] = json!(ms));
    row
}

/// The run second by second, in which to look up faults that it did not make itself.
pub fn seconds(results: &Results) -> Vec<Value> {
    let mut cut_off = vec![(0, 0); results.samples.len()];
    for wait in results.waits.iter().filter(|wait| wait.lost_node().is_some() && wait.began >= results.start)
    {
        if let Some((clients, longest)) = cut_off.get_mut(((wait.began - results.start) / SECOND) as usize) {
            (*clients, *longest) = (*clients + 1, wait.took().max(*longest));
        }
    }
    let second = |((second, sample), (clients, longest)): ((i64, &Sample), (u64, i64))| {
        let Times { whole: deliveries, own } = results.timings.during(second..second + 1);
        json!({
            "second": second,
            "current": sample.progress.current,
            "behind": sample.progress.behind,
            "p50_ms": deliveries.quantile(0.5),
            "p99_ms": deliveries.quantile(0.99),
            "slowest_ms": deliveries.quantile(1.0),
            "own_p99_ms": own.quantile(0.99),
            "late": results.late.during(second),
            "clients_cut_off": clients,
            "longest_cut_off_ms": longest / 1_000,
        })
    };
    (0..).zip(&results.samples).zip(cut_off).map(second).collect()
}

/// Some times, and the load generator's own delay in them.
fn timed(name: &str, times: &Times) -> Value {
    let mut row = named(name, times.whole.summary());
    row["p90_ms"] = json!(times.whole.quantile(0.9));
    for (field, quantile) in [("own_p50_ms", 0.5), ("own_p99_ms", 0.99), ("own_max_ms", 1.0)] {
        row[field] = json!(times.own.quantile(quantile));
    }
    row
}

fn named(name: &str, fields: Value) -> Value {
    let fields = fields.as_object().cloned().unwrap_or_default();
    Value::Object([("name".to_owned(), json!(name))].into_iter().chain(fields).collect())
}

fn roles(results: &Results) -> Vec<Value> {
    let [first, .., last] = results.measured() else { return Vec::new() };
    let seconds = (last.at - first.at) as f64 / 1e6;
    let role = |(role, usage): (&String, &crate::meter::Usage)| {
        let before = first.usage.get(role).copied().unwrap_or_default();
        // Postgres's backends would each count its shared memory.
        let is_engine = !OUTSIDE_ENGINE.contains(&role.as_str());
        json!({
            "role": role,
            "is_engine": is_engine,
            "user_cores": round((usage.user_seconds - before.user_seconds) / seconds),
            "system_cores": round((usage.system_seconds - before.system_seconds) / seconds),
            "memory_mib": (is_engine || role == GENERATOR).then(|| (usage.resident_bytes as f64 / MIB).round()),
            "disk_mib": is_engine.then(|| (usage.disk_bytes as f64 / MIB).round()),
        })
    };
    last.usage.iter().map(role).collect()
}

/// How long a history the disks would hold, if they went on filling as they did and nothing were trimmed.
fn disk(results: &Results) -> Value {
    let [first, .., last] = results.measured() else { return Value::Null };
    let used = |sample| engine_total(sample, |usage| usage.disk_bytes as f64).unwrap_or(0.0);
    let growth = (used(last) - used(first)) * 1e6 / (last.at - first.at) as f64;
    let free = engine_total(last, |usage| usage.free_disk_bytes as f64).unwrap_or(0.0);
    json!({
        "growth_mib_per_second": round(growth / MIB),
        "free_gib": round(free / MIB / 1024.0),
        "resume_window_hours": (growth > 0.0).then(|| round(free / growth / 3_600.0)),
    })
}

fn fault(results: &Results, injected: &Injected) -> Value {
    let from = injected.at - i64::from(Fault::STRIKES_AT) * SECOND;
    let seconds = i64::from(results.options.fault_seconds());
    let during = from..from + seconds * SECOND;
    let first_second = (from - results.start) / SECOND;
    let mut deliveries = results.timings.during(first_second..first_second + seconds);
    let commits = results.history.commits.iter().filter(|commit| during.contains(&commit.at));
    commits
        .filter_map(|commit| results.timings.storms.0.get(&commit.position))
        .for_each(|storm| deliveries.merge(storm));
    let deliveries = deliveries.whole;
    let recoveries =
        results.waits.iter().filter(|wait| wait.lost_node().is_some() && during.contains(&wait.began));
    let recovered_ms =
        recoveries.clone().map(|recovery| (recovery.ended - injected.at) as f64 / 1e3).reduce(f64::max);
    let refetches = results.refetched_at.iter().filter(|at| during.contains(at)).count();
    let read_again =
        |reads| group_reads(reads).filter(|(at, count)| *count > 1 && during.contains(at)).count();
    let groups_read_again = results.history.reads.as_deref().map(read_again);

    let judged_ms = if injected.fault == Fault::cutting_clients_off(results.edges) {
        recovered_ms
    } else {
        deliveries.quantile(1.0)
    };
    let in_time =
        judged_ms.is_some_and(|ms| injected.fault.limit().is_none_or(|seconds| ms <= seconds * 1e3));
    let hit_a_store = matches!(injected.fault, Fault::KillStore | Fault::PauseStore | Fault::WipeStore);
    let exact =
        results.verdict.flaws.is_empty() && results.last.get(Count::Violations) + results.last.behind == 0;
    let (own_columns, is_recovered) = match injected.fault.is_outside() {
        true => super::outside_faults::judge(results, injected, &during),
        false => (Value::Null, true),
    };
    let mut row = json!({
        "fault": injected.fault,
        "p99_ms": deliveries.quantile(0.99),
        "slowest_ms": deliveries.quantile(1.0),
        "clients_cut_off": recoveries.count(),
        "last_current_ms": recovered_ms,
        "refetches": refetches,
        "groups_read_again": groups_read_again,
        "limit_seconds": injected.fault.limit(),
        "pass": exact && in_time && is_recovered && refetches == 0 && (!hit_a_store || groups_read_again == Some(0)),
    });
    own_columns.as_object().into_iter().flatten().for_each(|(name, value)| row[name] = value.clone());
    row
}

/// Prints each section: a list of objects as a table, and anything else with a line for each field or element.
pub fn print(details: &Value) {
    let text = |value: &Value| match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        _ => value.as_f64().map_or_else(|| value.to_string(), |number| round(number).to_string()),
    };
    for (section, value) in details.as_object().into_iter().flatten() {
        let rows: Vec<&Map<_, _>> =
            value.as_array().into_iter().flatten().filter_map(Value::as_object).collect();
        let lines: Vec<String> = match (value, rows.first()) {
            (_, Some(first)) => {
                let mut names: Vec<_> = first.keys().collect();
                names.sort_by_key(|name| !first[*name].is_string());
                let width = |name: &String| {
                    rows.iter()
                        .map(|row| text(row.get(name).unwrap_or(&Value::Null)).len())
                        .fold(name.len(), usize::max)
                };
                let line = |cell: &dyn Fn(&String) -> String| {
                    names.iter().map(|name| format!("{:>1$}  ", cell(name), width(name))).collect::<String>()
                };
                let body = rows.iter().map(|row| line(&|name| text(row.get(name).unwrap_or(&Value::Null))));
                std::iter::once(line(&String::clone)).chain(body).collect()
            }
            (Value::Object(fields), _) => {
                fields.iter().map(|(name, value)| format!("{name}: {}", text(value))).collect()
            }
            (list, _) => list.as_array().into_iter().flatten().map(text).collect(),
        };
        if !lines.is_empty() {
            println!("\n{section}");
            lines.iter().for_each(|line| println!("  {}", line.trim_end()));
        }
    }
}
