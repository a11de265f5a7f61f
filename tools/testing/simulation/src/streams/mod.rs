//! Old against new: every build must give the streams that a release gave.
//!
//! A stream is a pure function of its query and the log. So a [workload] fixes those two, and `streams.txt` has a digest
//! of what the release made of each. All else is left to chance: the cluster, its limits, its faults, and when each client
//! reads, leaves and resumes. A seed chooses that schedule, and its remainder the workload.

mod player;
mod reader;
mod record;
mod screenplay;
pub mod screens;
mod script;
pub(crate) mod workload;

use std::fmt::Debug;

use xxhash_rust::xxh3::xxh3_64;

use self::workload::Workload;
use crate::run::{Outcome, observe};
use crate::world::World;

/// How many workloads are recorded.
pub const WORKLOADS: u64 = 1000;

/// Every subscription's stream, as text.
pub fn transcript(seed: u64) -> Result<String, String> {
    let mut text = None;
    let outcome = observe(seed, |world| text = player::play(world, Workload::new(seed % WORKLOADS)));
    outcome.violation.map_or_else(|| Ok(text.expect("only a violation stops it")), Err)
}

/// The line of `streams.txt`, as this build would have it.
pub fn line(seed: u64) -> Result<String, String> {
    Ok(digests(&Workload::new(seed % WORKLOADS), &transcript(seed)?))
}

/// The first digest tells a changed workload from a changed engine.
fn digests(workload: &impl Debug, transcript: &str) -> String {
    let workload = xxh3_64(format!("{workload:?}").as_bytes());
    format!("{:04x} {:016x}", workload as u16, xxh3_64(transcript.as_bytes()))
}

/// `arguments` are those for `make`.
fn compare(world: &World, ours: &str, recorded: Option<&str>, arguments: &str) {
    match recorded {
        Some(recorded) if recorded == ours => {}
        Some(recorded) if recorded[..4] == ours[..4] => {
            world.violate(format!("StreamChanged: `make streams-diff {arguments}` shows how"))
        }
        _ => world.violate("WorkloadChanged: run `make streams-record`".into()),
    }
}

pub fn check(seed: u64) -> Outcome {
    let recorded = include_str!("../../streams.txt").lines().nth((seed % WORKLOADS) as usize);
    observe(seed, |world| {
        let Some(transcript) = player::play(world, Workload::new(seed % WORKLOADS)) else { return };
        let ours = digests(&Workload::new(seed % WORKLOADS), &transcript);
        compare(world, &ours, recorded, &format!("SEED={seed}"));
    })
}
