//! `make planted` hunts the rare bugs too. A bug is on for the whole process, so this file has only one test.

use sv_simulation::planted::bugs;
use sv_simulation::{round, run};

/// The rarest bug that is hunted here.
const RARITY: u64 = 25;

#[test]
fn the_common_planted_bugs_are_caught() {
    let common = bugs().filter(|bug| bug.rarity <= RARITY);
    let survivors = common.filter(|bug| bug.hunt(0..20 * RARITY, |seeds| round(run, seeds, 4, 1)).is_empty());
    assert_eq!(Vec::from_iter(survivors.map(|bug| bug.name)), [""; 0]);
}
