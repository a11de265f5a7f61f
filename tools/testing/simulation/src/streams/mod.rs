//! Old against new: every build must give the streams that a release gave.
//!
//! A stream is a pure function of its query and the log. So a [workload] fixes those two, and `streams.txt` has a digest
//! of what the release made of each. All else is left to chance: the cluster, its limits, its faults, and when each client
//! reads, leaves and resumes. A seed chooses that schedule, and its remainder the workload.

mod player;
mod reader;
mod script;
pub(crate) mod workload;

use xxhash_rust::xxh3::xxh3_64;

use self::workload::Workload;
use crate::run::{Outcome, observe};

/// How many workloads are recorded.
pub const WORKLOADS: u64 = 1000;

/// Every subscription's stream, as text.
pub fn transcript(seed: u64) -> Result<String, String> {
    let mut text = None;
    let outcome = observe(seed, |world| text = player::play(world, Workload::new(seed % WORKLOADS)));
    outcome.violation.map_or_else(|| Ok(text.expect("only a violation stops it")), Err)
}

/// The line of `streams.txt` for a transcript. The first digest tells a changed workload from a changed engine.
pub fn digests(seed: u64, transcript: &str) -> String {
    let workload = xxh3_64(format!("{:?}", Workload::new(seed % WORKLOADS)).as_bytes());
    format!("{:04x} {:016x}", workload as u16, xxh3_64(transcript.as_bytes()))
}

pub fn check(seed: u64) -> Outcome {
    let recorded = include_str!("../../streams.txt").lines().nth((seed % WORKLOADS) as usize);
    observe(seed, |world| {
        let Some(transcript) = player::play(world, Workload::new(seed % WORKLOADS)) else { return };
        let ours = digests(seed, &transcript);
        match recorded {
            Some(recorded) if recorded == ours => {}
            Some(recorded) if recorded[..4] == ours[..4] => {
                world.violate(format!("StreamChanged: `make streams-diff SEED={seed}` shows how"))
            }
            _ => world.violate("WorkloadChanged: run `make streams-record`".into()),
        }
    })
}
