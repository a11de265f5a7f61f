//! The same for narrowed queries, aggregates, related rows, `now()` and channels, as clients see them. Their digests are in
//! `screens.txt`.

use super::screenplay::Screenplay;
use super::workload::Screens;
use super::{compare, digests};
use crate::run::{Outcome, observe};

/// How many workloads are recorded.
pub const WORKLOADS: u64 = 500;

/// What every query is sent for each transaction, as text.
pub fn transcript(seed: u64) -> Result<String, String> {
    let mut text = None;
    let outcome =
        observe(seed, |world| text = Screenplay::new(Screens::new(seed % WORKLOADS)).rehearse(world));
    outcome.violation.map_or_else(|| Ok(text.expect("only a violation stops it")), Err)
}

/// The line of `screens.txt`, as this build would have it.
pub fn line(seed: u64) -> Result<String, String> {
    Ok(digests(&Screens::new(seed % WORKLOADS), &transcript(seed)?))
}

pub fn check(seed: u64) -> Outcome {
    let recorded = include_str!("../../screens.txt").lines().nth((seed % WORKLOADS) as usize);
    let play = Screenplay::new(Screens::new(seed % WORKLOADS));
    let calm = observe(seed, |world| {
        let Some(transcript) = play.rehearse(world) else { return };
        let ours = digests(&Screens::new(seed % WORKLOADS), &transcript);
        compare(world, &ours, recorded, &format!("SCENARIO=screens SEED={seed}"));
    });
    if calm.violation.is_some() { calm } else { observe(seed, |world| play.perform(world)) }
}
