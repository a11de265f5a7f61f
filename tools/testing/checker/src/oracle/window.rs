//! The first rows of a query's result.
//!
//! Postgres says which row versions pass the filter, as for any query, and then sorts all the versions that did.
//! What is left to do here is to keep the first few of those that were in the result together.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::Turnover;

/// Each version's place in one order.
pub(super) type Ranks = HashMap<usize, usize>;

#[derive(Default)]
pub(super) struct Window {
    /// The versions that passed the filter before the first of `pending`.
    passing: HashSet<usize>,
    /// Those of them that are in the window.
    pub shown: HashSet<usize>,
    /// What has happened to the filter's result since.
    pub pending: Vec<Turnover>,
}

impl Window {
    /// The versions that [`Self::settle`] needs ranks for.
    pub fn versions(&self) -> impl Iterator<Item = usize> {
        self.passing.iter().chain(self.pending.iter().flat_map(|turnover| &turnover.entered)).copied()
    }

    /// Turns what is pending into the window's own turnovers.
    pub fn settle(&mut self, ranks: &Ranks, limit: u32) -> Vec<Turnover> {
        let ranked = |number: &usize| (ranks[number], *number);
        let mut sorted: BTreeSet<_> = self.passing.iter().map(ranked).collect();
        let mut own = Vec::new();
        for turnover in self.pending.drain(..) {
            sorted.extend(turnover.entered.iter().map(ranked));
            for number in &turnover.left {
                sorted.remove(&ranked(number));
            }
            let shown = sorted.iter().take(limit as usize).map(|it| it.1).collect();
            own.push(Turnover::between(turnover.commit, &self.shown, &shown));
            self.shown = shown;
        }
        self.passing = sorted.into_iter().map(|(_, number)| number).collect();
        own
    }
}
