//! What a run found: the load that it achieved, its gates, and its plots.

mod achieved;
mod backfill;
mod check;
mod costs;
mod details;
mod gates;
mod late;
mod level;
mod outside_faults;
mod overload;
mod plot;
mod spent;
mod storms;
mod summary;
mod timed;

use std::sync::Arc;

use anyhow::Result;
use serde_json::json;

pub use self::backfill::Backfill;
pub use self::late::Late;
pub use self::summary::Verdict;
use self::timed::Target;
pub use self::timed::failover_limit;
use crate::client::real::RealOutcome;
use crate::client::records::{Progress, Wait};
use crate::client::timings::{Failovers, Timings};
use crate::meter::{self, Host, OUTSIDE_ENGINE, Reading, Usage};
use crate::model::oracle;
use crate::model::profile::SECOND;
use crate::run::Load;
use crate::run::cores::Cores;
use crate::run::faults::{Fault, Injected};
use crate::run::options::Options;
use crate::source::History;

/// The engine's own counters, by Prometheus series.
pub type Counters = std::collections::BTreeMap<String, f64>;

/// What was measured at the start of one second of the run.
pub struct Sample {
    pub at: i64,
    /// The coordinator's, and then each meter's.
    pub hosts: Vec<Host>,
    /// The sum of those.
    pub usage: Reading,
    pub progress: Progress,
}

/// How the clients connected, before the run.
#[derive(Default)]
pub struct Gathering {
    /// Until all were current.
    pub seconds: f64,
    /// The seconds until half were, and nine in ten.
    pub shares_current: [Option<f64>; 2],
    /// At its start and at its end.
    pub samples: Vec<Sample>,
}

impl Sample {
    pub fn new(at: i64, hosts: Vec<Host>, progress: Progress) -> Sample {
        let mut usage = Reading::new();
        hosts
            .iter()
            .flat_map(|host| &host.roles)
            .for_each(|(role, more)| meter::add(&mut usage, role, *more));
        Sample { at, hosts, usage, progress }
    }

    fn cores_since(&self, earlier: &Sample, role: &str) -> f64 {
        let seconds = |it: &Sample| it.usage.get(role).map_or(0.0, Usage::seconds);
        (seconds(self) - seconds(earlier)) * 1e6 / (self.at - earlier.at) as f64
    }
}

pub struct Results {
    pub options: Options,
    pub cores: Cores,
    pub load: Arc<Load>,
    /// When the measured run began.
    pub start: i64,
    /// A sample for each second of the phases, if there were any, and one at their end.
    pub phases: Vec<Sample>,
    pub samples: Vec<Sample>,
    pub injected: Vec<Injected>,
    pub failovers: Failovers,
    pub history: History,
    /// The clients' totals once the last delivery had arrived.
    pub last: Progress,
    pub timings: Timings,
    pub late: Late,
    pub verdict: oracle::Verdict,
    pub real: RealOutcome,
    pub waits: Vec<Wait>,
    /// The engine's processes that ended by themselves.
    pub deaths: Vec<String>,
    pub refetched_at: Vec<i64>,
    /// Summed over the nodes.
    pub counters: Counters,
    /// What a serve node that has come back sends to the edges, over the mean of all.
    pub new_nodes_share: Option<f64>,
    pub source_connections: Option<i64>,
    pub idle_connection_bytes: Option<f64>,
    pub gathering: Gathering,
    pub lost_workers: Vec<String>,
    pub clock_error: i64,
    /// The most by which a worker's clock drifted during the run. Latencies have been corrected for it.
    pub clock_drift: i64,
    /// How many subscriptions had a reading client at the end.
    pub subscriptions: usize,
    /// How many queries the people of `screens` held then, distinct or not.
    pub queries: usize,
    pub clients_checked: usize,
    pub states_checked: usize,
    pub edges: usize,
    pub serve_nodes: usize,
    pub store_nodes: usize,
}

fn engine_total(sample: &Sample, amount: impl Fn(&Usage) -> f64) -> Option<f64> {
    let roles = sample.usage.iter().filter(|(role, _)| !OUTSIDE_ENGINE.contains(&role.as_str()));
    roles.map(|(_, usage)| amount(usage)).reduce(|sum, amount| sum + amount)
}

pub fn engine_bytes(sample: &Sample) -> Option<f64> {
    engine_total(sample, |usage| usage.resident_bytes as f64)
}

pub fn engine_cores(first: &Sample, last: &Sample) -> Option<f64> {
    let seconds = |sample| engine_total(sample, Usage::seconds);
    Some((seconds(last)? - seconds(first)?) * 1e6 / (last.at - first.at) as f64)
}

impl Results {
    /// The samples of the measured run, which ends before a serve node is killed.
    fn measured(&self) -> &[Sample] {
        &self.samples[..self.samples.len().min(self.load.profile.seconds as usize + 1)]
    }

    /// The first second that the gates on time and cores cover.
    fn judged_from(&self) -> i64 {
        self.load.profile.overload.map_or(0, |overload| overload.recovered_by().into())
    }

    /// The kill of a node that had clients.
    fn cut_off(&self) -> Option<&Injected> {
        self.injected.iter().find(|it| it.fault == Fault::cutting_clients_off(self.edges))
    }

    /// Whether a client waited because its node was killed.
    fn is_failover(&self, wait: &Wait) -> bool {
        let kill = self.cut_off();
        wait.lost_node().is_some_and(|node| self.failovers.killed_nodes.contains(&node))
            && kill.is_none_or(|kill| wait.ended >= kill.at && wait.began <= kill.at + 12 * SECOND)
    }

    fn backfill(&self) -> Option<Backfill<'_>> {
        Backfill::of(&self.load.world, &self.history)
    }

    /// Prints and writes everything, the gates last, and returns the verdict under the raised ones.
    pub fn report(&self) -> Result<Verdict> {
        let storms = storms::storms(self);
        let load = achieved::achieved(self, &storms);
        let [gates, first] = [Target::Raised, Target::First].map(|it| gates::gates(self, &storms, &load, it));
        let (costs, threads) = (costs::costs(self), spent::Spent::during(self.measured()));
        let details = details::details(self, &storms, &costs, &threads);
        details::print(&details);
        println!("\n{:<34}{:>14}{:>14}", "load", "achieved", "asked");
        for (name, achieved, asked) in &load {
            println!("{name:<34}{:>14}{:>14}", check::figure(Some(*achieved)), check::figure(Some(*asked)));
        }
        if self.options.is_experiment() {
            println!("\nAN EXPERIMENT: this is not the load of the {:?} profile.", self.options.profile);
        }
        check::print("first gates", &first);
        check::print("raised gates", &gates);
        print!("\n{}", summary::summary(self, [&gates, &first], &costs, &threads));

        if let Some(path) = &self.options.json {
            let column = |pick: fn(&achieved::Achieved) -> f64| -> serde_json::Map<_, _> {
                load.iter().map(|row| (row.0.to_owned(), json!(pick(row)))).collect()
            };
            let json = json!({
                "profile": self.options.profile,
                "mix": self.load.profile.mix,
                "seed": self.load.world.seed,
                "experiment": self.options.is_experiment(),
                "achieved": column(|row| row.1),
                "asked": column(|row| row.2),
                "verdict": Verdict::of(&gates),
                "gates": gates,
                "first_verdict": Verdict::of(&first),
                "first_gates": first,
                "details": details,
                "costs": costs,
                "threads": threads,
                "counters": self.counters,
                "start": self.start,
                "seconds": details::seconds(self),
            });
            std::fs::write(path, format!("{json:#}\n"))?;
        }
        let beside_json = self.options.json.as_ref().map(|path| path.with_extension("svg"));
        if let Some(path) = self.options.svg.clone().or(beside_json) {
            std::fs::write(path, plot::plot(self, &storms))?;
        }
        Ok(Verdict::of(&gates))
    }
}
