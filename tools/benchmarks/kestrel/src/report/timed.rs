//! The gates on how long clients wait. Each limit also bounds the load generator's own delay, at a fifth of itself.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Results;
use super::check::{Check, at_least, at_most, worst};
use super::storms::StormReport;
use crate::client::records::{Cause, Count, Wait};
use crate::client::timings::{LONG_WAIT, Times};
use crate::model::profile::{Mix, SECOND};

#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Raised,
    /// The project's first limits, which are the same for every mix.
    First,
}

/// In milliseconds.
struct Limits {
    p50: Option<f64>,
    p99: f64,
    broadcast: f64,
    storm: f64,
    first_sync: f64,
    failover: f64,
}

const FIRST: Limits =
    Limits { p50: None, p99: 250.0, broadcast: 250.0, storm: 2e3, first_sync: 1e3, failover: 5e3 };
const STANDARD: Limits =
    Limits { p50: Some(6.0), p99: 50.0, broadcast: 150.0, storm: 250.0, first_sync: 50.0, failover: 1e3 };
const ROUGH: Limits =
    Limits { p50: Some(15.0), p99: 100.0, broadcast: 250.0, storm: 1e3, first_sync: 250.0, failover: 2e3 };
pub const SLOWEST: f64 = 2e3;

fn raised(mix: Mix) -> &'static Limits {
    if mix == Mix::default() { &STANDARD } else { &ROUGH }
}

/// In microseconds.
pub fn failover_limit(mix: Mix) -> i64 {
    (raised(mix).failover * 1e3) as i64
}

pub struct Timed<'a> {
    results: &'a Results,
    target: Target,
    limits: &'static Limits,
    own_delays: Vec<Check>,
}

impl<'a> Timed<'a> {
    pub fn new(results: &'a Results, target: Target) -> Self {
        let limits = match target {
            Target::First => &FIRST,
            Target::Raised => raised(results.load.profile.mix),
        };
        Timed { results, target, limits, own_delays: Vec::new() }
    }

    /// The checks of the `generator` gate, for all the limits that have been judged.
    pub fn own_delays(self) -> Vec<Check> {
        self.own_delays
    }

    /// Checks the worst of some sets of times at a quantile.
    fn check(&mut self, what: &'static str, sets: &[Times], quantile: f64, limit: f64) -> Check {
        let own = sets.iter().filter_map(|times| times.own.quantile(quantile)).fold(0.0, f64::max);
        self.own_delays.push(at_most(what, Some(own), limit / 5.0));
        at_most(what, worst(sets.iter().map(|times| times.whole.quantile(quantile))), limit)
    }

    /// Every 10 s that begin at a whole second. One is left out if all of its deliveries are under other limits.
    fn periods(&self, times: impl Fn(Range<i64>) -> Times) -> Vec<Times> {
        let (first, seconds) = (self.results.judged_from(), self.results.samples.len() as i64 - 1);
        let period = |from: i64| {
            let times = times(from..from + 10);
            let has_others = || self.results.timings.during(from..from + 10).whole.count() > 0;
            (times.whole.count() > 0 || !has_others()).then_some(times)
        };
        (first..=(seconds - 10).max(first)).filter_map(period).collect()
    }

    pub fn latency(&mut self) -> Vec<Check> {
        let (timings, all) = (&self.results.timings, self.results.judged_from()..i64::MAX);
        let periods = self.periods(|seconds| match self.target {
            Target::Raised => timings.ordinary.among(seconds),
            Target::First => timings.outside_backfill(seconds),
        });
        let mut checks = vec![self.check("p99 of the worst 10 s, ms", &periods, 0.99, self.limits.p99)];
        if let Some(limit) = self.limits.p50 {
            checks.push(self.check("p50, ms", &[timings.ordinary.among(all.clone())], 0.5, limit));
        }
        checks.push(self.check("slowest delivery, ms", &[timings.during(all)], 1.0, SLOWEST));
        if self.results.load.profile.mix.maintenance {
            // A small profile's backfill can be over before anything is delivered.
            let behind =
                self.results.backfill().map(|_| timings.behind_bare_reader.quantile(1.0).unwrap_or(0.0));
            checks.push(at_most("behind the bare reader, ms", behind, 1e3));
        }
        checks
    }

    pub fn broadcast(&mut self) -> Vec<Check> {
        let periods = self.periods(|seconds| self.results.timings.broadcasts.among(seconds));
        vec![self.check("broadcasts' p99 of the worst 10 s, ms", &periods, 0.99, self.limits.broadcast)]
    }

    pub fn storm(&mut self, storms: &[StormReport]) -> Vec<Check> {
        let judged = storms.iter().filter(|storm| storm.second >= self.results.judged_from() as f64);
        let storms = Vec::from_iter(judged.map(|storm| storm.times.clone()));
        vec![self.check("last client of a storm, ms", &storms, 1.0, self.limits.storm)]
    }

    pub fn first_sync(&mut self) -> Vec<Check> {
        let syncs = [first_syncs(self.results, |_| true)];
        vec![self.check("first syncs' p99, to 2,000 rows, ms", &syncs, 0.99, self.limits.first_sync)]
    }

    pub fn revocation(&mut self) -> Vec<Check> {
        let times = std::slice::from_ref(&self.results.timings.revocations);
        vec![self.check("slowest loss of access, ms", times, 1.0, 1e3)]
    }

    pub fn first_rows(&mut self) -> Vec<Check> {
        let [warm, unread] =
            [false, true].map(|is_unread| [waits(self.results, |it| it.cause == Cause::Open { is_unread })]);
        vec![
            self.check("new queries' p99, ms", &warm, 0.99, 200.0),
            self.check("the same on unread data, ms", &unread, 0.99, 1e3),
        ]
    }

    pub fn waking(&mut self) -> Vec<Check> {
        let times = [waits(self.results, |wait| wait.cause == Cause::Resume)];
        vec![self.check("waking screens' p99, ms", &times, 0.99, 500.0)]
    }

    pub fn failover(&mut self) -> Vec<Check> {
        let results = self.results;
        if results.edges == 0 {
            return self.reconnections();
        }
        let times = std::slice::from_ref(&results.timings.handed_over);
        let until = results.cut_off().map_or(i64::MAX, |kill| kill.at);
        let cut_off = results.failovers.handover.as_ref().map(|handover| {
            let is_after_kill = |wait: &&Wait| (handover.start..until).contains(&wait.began);
            results.waits.iter().filter(is_after_kill).filter(|wait| wait.lost_node().is_some()).count()
                as f64
        });
        vec![
            self.check("slowest delivery at the kill, ms", times, 1.0, self.limits.failover),
            at_most("clients that lost their connection", cut_off, 0.0),
        ]
    }

    pub fn edge_failover(&mut self) -> Vec<Check> {
        if self.results.edges == 0 {
            return vec![at_most("last client current elsewhere, ms", None, self.limits.failover)];
        }
        self.reconnections()
    }

    fn reconnections(&mut self) -> Vec<Check> {
        let (results, times) = (self.results, [failovers(self.results)]);
        let happened = |count: u64| (times[0].whole.count() > 0).then_some(count as f64);
        let never = results.waits.iter().filter(|wait| !wait.was_served && results.is_failover(wait));
        // One that chose to leave in the meantime has counted with its wait until then.
        let never =
            never.filter(|wait| results.samples.last().is_none_or(|last| wait.ended > last.at + SECOND));
        vec![
            self.check("last client current elsewhere, ms", &times, 1.0, self.limits.failover),
            at_most("clients never current again", happened(never.count() as u64), 0.0),
            at_most("refetches", happened(results.last.get(Count::FailoverRefetches)), 0.0),
        ]
    }

    /// The waits that a killed node causes have their own limit, which is longer in the rough mix.
    pub fn patience(&self) -> Vec<Check> {
        let (results, from) = (self.results, self.results.judged_from());
        let is_long = |wait: &&Wait| {
            wait.ended - wait.began.max(results.start + from * SECOND) >= LONG_WAIT
                && !results.is_failover(wait)
        };
        let mut clients = BTreeSet::from_iter(results.waits.iter().filter(is_long).map(|wait| wait.client));
        clients.extend(results.timings.kept_waiting.iter().filter(|it| *it.1 >= from).map(|it| it.0));
        let all = results.load.subscribers.clients.len() as u64 + results.last.get(Count::Arrived);
        let share = 100.0 * (1.0 - clients.len() as f64 / all as f64);
        vec![at_least("clients that never waited 1 s, %", Some(share), 99.9)]
    }
}

/// The times of some of the waits that lasted into the judged part of the run.
pub fn waits(results: &Results, is_wanted: impl Fn(&Wait) -> bool) -> Times {
    let (mut times, from) = (Times::default(), results.start + results.judged_from() * SECOND);
    let wanted = results.waits.iter().filter(|wait| wait.ended >= from && is_wanted(wait));
    wanted.for_each(|wait| times.record(wait.took(), wait.own));
    times
}

/// Some of the first syncs that the gate covers, which are those of up to 2,000 rows, and those that never ended.
pub fn first_syncs(results: &Results, is_wanted: impl Fn(&Wait) -> bool) -> Times {
    waits(results, |wait| matches!(wait.cause, Cause::FirstSync { rows: ..=2_000 }) && is_wanted(wait))
}

/// How long the clients of killed nodes took to be current again, from the kill if the run made it.
pub fn failovers(results: &Results) -> Times {
    let kill = results.cut_off().map(|it| it.at);
    let mut times = Times::default();
    for wait in results.waits.iter().filter(|wait| results.is_failover(wait)) {
        times.record(wait.ended - kill.unwrap_or(wait.began), wait.own);
    }
    times
}
