//! The hunt for the [deliberate bugs](sv_model::planted), which shows that the simulation can fail.

use std::ops::Range;

use crate::round::Round;
use crate::run::{Outcome, run};
use crate::streams;

pub struct Bug {
    pub name: &'static str,
    /// The scenario that catches it soonest.
    pub scenario: fn(u64) -> Outcome,
    /// About one seed in this many does. Which seeds do changes with every commit, and this hardly does.
    pub rarity: u64,
}

/// Those of the scenarios `engine`, `rows` and `serve` are left out. Those crates' own tests catch them, with `BUG=name`.
pub fn bugs() -> impl Iterator<Item = Bug> {
    let is_simulated = |line: &&str| !matches!(line.split('\t').nth(1), Some("engine" | "rows" | "serve"));
    include_str!("../planted.tsv").lines().skip(1).filter(is_simulated).map(|line| {
        let (name, scenario, rarity): (_, fn(u64) -> Outcome, _) = match Vec::from_iter(line.split('\t'))[..]
        {
            [name, "faults", rarity, _] => (name, run, rarity),
            [name, "times", rarity, _] => (name, crate::run_with_times, rarity),
            [name, "users", rarity, _] => (name, crate::run_with_users, rarity),
            [name, "streams", rarity, _] => (name, streams::check, rarity),
            [name, "screens", rarity, _] => (name, streams::screens::check, rarity),
            _ => panic!("planted.tsv has a malformed line: {line}"),
        };
        Bug { name, scenario, rarity: rarity.parse().expect("a rarity is a number") }
    })
}

impl Bug {
    /// The seeds that fail with the bug and pass without it, each with its violation. The bug is meanwhile on for the
    /// whole process.
    pub fn hunt(
        &self,
        seeds: Range<u64>,
        round: impl Fn(Range<u64>) -> Round,
    ) -> impl Iterator<Item = (u64, String)> {
        switch_on(Some(self.name));
        let failures = round(seeds).violations.into_iter();
        switch_on(None);
        failures.filter(move |(seed, _)| round(*seed..seed + 1).violations.is_empty())
    }
}

#[cfg(debug_assertions)]
pub use sv_model::planted::switch_on;

#[cfg(not(debug_assertions))]
pub fn switch_on(_: Option<&str>) {
    panic!("a release build has no planted bugs");
}
