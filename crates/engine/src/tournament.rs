//! A sort that can pause, and goes only as far as somebody looks. It is for keys that a collation must compare, which
//! can take a thousand times as long as comparing their bytes.
//!
//! The entries play a knockout tournament, which finds the first of `n` in `n` comparisons. Each further one takes
//! `log n`, to replay the matches of the last winner without it. All the windows that look share that work.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use sv_model::SortKey;

use crate::budget::Budget;

const NOBODY: usize = usize::MAX;

/// It names the entries by their places. Each worker has its own copy, so the atomics are merely cells.
pub struct Tournament<T> {
    pub entries: Vec<T>,
    /// The winner at `i` is the first of those at `2i` and `2i + 1`. The second half has the entries themselves.
    winners: Vec<AtomicUsize>,
    /// The matches from 1 up to this one have yet to be played.
    unplayed: AtomicUsize,
    /// The entries in order, of which so many are known.
    ranking: Vec<AtomicUsize>,
    ranked: AtomicUsize,
}

impl<T: AsRef<SortKey>> Tournament<T> {
    pub fn new(entries: Vec<T>) -> Tournament<T> {
        let count = entries.len();
        let nobody = std::iter::repeat_n(NOBODY, count);
        Tournament {
            entries,
            winners: nobody.clone().chain(0..count).map(AtomicUsize::new).collect(),
            unplayed: count.saturating_sub(1).into(),
            ranking: nobody.map(AtomicUsize::new).collect(),
            ranked: 0.into(),
        }
    }

    /// Moves `rank` on to the first entry whose key is watched. If the budget runs out, the next call goes on from there.
    pub fn seek(&self, rank: &mut usize, watched: &Range<&SortKey>, budget: &mut Budget) -> Poll<Option<&T>> {
        let entry = |place: &AtomicUsize| &self.entries[place.load(Relaxed)];
        while *rank < self.entries.len() {
            if budget.is_spent() {
                return Poll::Pending;
            }
            let [next, later @ ..] = &self.ranking[*rank..self.ranked.load(Relaxed)] else {
                self.advance(budget);
                continue;
            };
            if !is_before(entry(next).as_ref(), watched.end, budget) {
                break;
            } else if !is_before(entry(next).as_ref(), watched.start, budget) {
                return Poll::Ready(Some(entry(next)));
            }
            *rank += 1 + later.partition_point(|it| is_before(entry(it).as_ref(), watched.start, budget));
        }
        Poll::Ready(None)
    }

    /// Plays one of the first matches, or else ranks one more entry.
    fn advance(&self, budget: &mut Budget) {
        if self.unplayed.load(Relaxed) > 0 {
            return self.play(self.unplayed.fetch_sub(1, Relaxed), budget);
        }
        let rank = self.ranked.fetch_add(1, Relaxed);
        if let Some(last) = self.ranking[..rank].last() {
            let mut at = self.entries.len() + last.load(Relaxed);
            self.winners[at].store(NOBODY, Relaxed);
            while at > 1 {
                at /= 2;
                self.play(at, budget);
            }
        }
        self.ranking[rank].store(self.winners[1].load(Relaxed), Relaxed);
    }

    fn play(&self, at: usize, budget: &mut Budget) {
        let [a, b] = [2 * at, 2 * at + 1].map(|at| self.winners[at].load(Relaxed));
        let key = |place: usize| self.entries[place].as_ref();
        let b_wins = a == NOBODY || b != NOBODY && is_before(key(b), key(a), budget);
        self.winners[at].store(if b_wins { b } else { a }, Relaxed);
    }
}

fn is_before(a: &SortKey, b: &SortKey, budget: &mut Budget) -> bool {
    budget.charge(1 + (a.comparison_work() + b.comparison_work()) / 2);
    a < b
}
