//! The CPU that one unit of each part of the load takes, by role and by thread.

use std::collections::BTreeMap;

use serde::Serialize;

use super::spent::Spent;
use super::{Results, Sample};
use crate::client::records::Count;
use crate::meter::{GENERATOR, OUTSIDE_ENGINE};
use crate::model::phases::Phase;

/// All its times are microseconds of CPU for one unit.
#[derive(Serialize)]
pub struct Cost {
    pub unit: &'static str,
    pub per_second: f64,
    pub engine: f64,
    pub generator: f64,
    /// The engine's.
    pub roles: BTreeMap<String, f64>,
    /// The engine's, by [`Spent::kind`].
    pub threads: BTreeMap<String, f64>,
}

const UNITS: [&str; 6] = ["gathered_row", "idle_second", "commit", "delivery", "opening", "reconnection"];

/// The first is known in every run, and the others if it had phases.
pub fn costs(results: &Results) -> Vec<Cost> {
    let profile = &results.load.profile;
    let during = |wanted| {
        let first = profile.phases().iter().position(|phase| *phase == wanted)? * Phase::SECONDS as usize;
        results.phases.get(first + Phase::UNMEASURED as usize..=first + Phase::SECONDS as usize)
    };
    let rate = |samples: Option<&[Sample]>, count| {
        let [first, .., last] = samples? else { return None };
        Some(
            (last.progress.get(count) - first.progress.get(count)) as f64 * 1e6 / (last.at - first.at) as f64,
        )
    };
    let [idle, commits, deliveries, openings, reconnections] =
        [Phase::Idle, Phase::Commits, Phase::Deliveries, Phase::Openings, Phase::Reconnections].map(during);
    let gathering = Some(&results.gathering.samples[..]);
    let parts = [
        (gathering, None, rate(gathering, Count::Rows)),
        (idle, None, Some(1.0)),
        (commits, idle, Some(profile.commits_per_second.into())),
        (deliveries, commits, rate(deliveries, Count::Deliveries)),
        (openings, idle, rate(openings, Count::Opened)),
        (reconnections, idle, rate(reconnections, Count::Left)),
    ];
    let cost = |(unit, (busy, quiet, rate)): (_, (Option<_>, Option<_>, Option<f64>))| {
        Some(Cost::of(unit, busy?, quiet.unwrap_or_default(), rate.filter(|rate| *rate > 0.0)?))
    };
    UNITS.into_iter().zip(parts).filter_map(cost).collect()
}

impl Cost {
    fn of(unit: &'static str, busy: &[Sample], quiet: &[Sample], per_second: f64) -> Cost {
        let (mut roles, mut threads) = (BTreeMap::<String, f64>::new(), BTreeMap::<String, f64>::new());
        let is_engine = |role: &String| !OUTSIDE_ENGINE.contains(&role.as_str());
        for (samples, micros_each) in [(busy, 1e6 / per_second), (quiet, -1e6 / per_second)] {
            let [first, .., last] = samples else { continue };
            for role in last.usage.keys() {
                *roles.entry(role.clone()).or_default() += last.cores_since(first, role) * micros_each;
            }
            for thread in Spent::during(samples).iter().filter(|thread| is_engine(&thread.role)) {
                *threads.entry(thread.kind()).or_default() += thread.running() * micros_each;
            }
        }
        let generator = roles.get(GENERATOR).copied().unwrap_or(0.0);
        roles.retain(|role, _| is_engine(role));
        Cost { unit, per_second, engine: roles.values().sum(), generator, roles, threads }
    }
}
