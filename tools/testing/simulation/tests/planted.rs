//! `make planted` hunts the rare bugs too. A bug is on for the whole process, so this file has only one test.

use sv_simulation::planted::{Bug, bugs};
use sv_simulation::round;

/// The rarest bug that is hunted here. It has thirty times the seeds that it needs.
const RARITY: u64 = 10;
const SEEDS: u64 = 300;

#[test]
fn the_common_planted_bugs_are_caught() {
    // One thread, so that no seed begins after the first catch. A bug can keep a node busy for a whole seed, which is slow.
    let is_caught = |bug: &Bug| bug.hunt(0..SEEDS, |seeds| round(bug.scenario, seeds, 1, 1)).next().is_some();
    let survivors = bugs().filter(|bug| bug.rarity <= RARITY && !is_caught(bug));
    assert_eq!(Vec::from_iter(survivors.map(|bug| bug.name)), [""; 0]);
}
