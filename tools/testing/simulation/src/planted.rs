//! The hunt for the [deliberate bugs](sv_model::planted), which shows that the simulation can fail.

use std::ops::Range;

use crate::round::Round;

pub struct Bug {
    pub name: &'static str,
    /// About one seed in this many catches it. Which seeds do changes with every commit, and this hardly does.
    pub rarity: u64,
}

pub fn bugs() -> impl Iterator<Item = Bug> {
    include_str!("../planted.tsv").lines().skip(1).map(|line| {
        let mut fields = line.split('\t');
        let (name, rarity) = (fields.next(), fields.next().and_then(|it| it.parse().ok()));
        name.zip(rarity).map(|(name, rarity)| Bug { name, rarity }).expect("a line has a name and a number")
    })
}

impl Bug {
    /// The seeds that fail with the bug and pass without it, each with its violation. The bug is meanwhile on for the
    /// whole process.
    pub fn hunt(&self, seeds: Range<u64>, round: impl Fn(Range<u64>) -> Round) -> Vec<(u64, String)> {
        switch_on(Some(self.name));
        let failures = round(seeds).violations.into_iter();
        switch_on(None);
        failures.filter(|(seed, _)| round(*seed..seed + 1).violations.is_empty()).collect()
    }
}

#[cfg(debug_assertions)]
pub use sv_model::planted::switch_on;

#[cfg(not(debug_assertions))]
pub fn switch_on(_: Option<&str>) {
    panic!("a release build has no planted bugs");
}
