//! Tells apart two histories that have the same positions, as after a restore that nothing on the servers remembers.
//!
//! A position's check value is a hash of the place and the time of a commit shortly before it. A client is given the
//! value with its offset, and brings it back. The value depends only on the log, so every node that has one has the
//! same, however the log was cut into batches. A node that does not remember that far back has none, and checks nothing.

use std::collections::VecDeque;

use sv_model::{Batch, Epoch, Position};

/// A commit is kept if its time is in another period of this many microseconds than that of the commit before it.
const PERIOD: i64 = 100_000;
/// That is a megabyte, and over an hour of a busy log.
const MOST_KEPT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct CheckValues {
    /// The epoch, and how far it has been seen.
    reached: Option<(Epoch, Position)>,
    /// The position and the period of the last commit that changed a row.
    last: Option<(Position, i64)>,
    kept: VecDeque<(Position, u16)>,
}

impl CheckValues {
    /// The batches must follow one another without a gap.
    pub fn note(&mut self, batch: &Batch) {
        for transaction in batch.transactions.iter().filter(|it| !it.changes.is_empty()) {
            let (position, period) = (transaction.position, transaction.committed_at.div_euclid(PERIOD));
            // Nothing says whether other nodes have kept the first commit that this one sees.
            if self.last.replace((position, period)).is_some_and(|last| last.0 < position && last.1 != period)
            {
                if self.kept.len() == MOST_KEPT {
                    self.kept.pop_front();
                }
                let commit = [position.0.to_le_bytes(), transaction.committed_at.to_le_bytes()];
                let hash = blake3::hash(commit.as_flattened());
                self.kept.push_back((position, u16::from_le_bytes([0, 1].map(|at| hash.as_bytes()[at]))));
            }
        }
        self.reached = Some((batch.epoch, batch.to.frontier()));
    }

    pub fn at(&self, epoch: Epoch, position: Position) -> Option<u16> {
        self.reached.filter(|reached| reached.0 == epoch && reached.1 >= position)?;
        let later = self.kept.partition_point(|(commit, _)| *commit <= position);
        Some(self.kept[later.checked_sub(1)?].1)
    }
}

#[cfg(test)]
mod tests {
    use sv_model::{Change, Mark, Row, TableId, Transaction};

    use super::*;

    /// A commit is a position, and a time in milliseconds. With `in_parts`, a batch ends inside each of them.
    fn following(commits: &[(u64, i64)], in_parts: bool) -> CheckValues {
        let mut values = CheckValues::default();
        for &(position, time) in commits {
            let (position, epoch) = (Position(position), Epoch::default());
            let mut note = |changes, to| {
                let change = Change { table: TableId(1), old: None, new: Some(Row::new([None])) };
                let changes = vec![change; changes].into();
                let part =
                    Transaction { position, xid: 1, committed_at: time * 1000, catalog: None, changes };
                values.note(&Batch { epoch, from: to, to, transactions: vec![part] });
            };
            if in_parts {
                (0..3).for_each(|changes| note(changes, Mark { position, changes: changes as u32 }));
            }
            note(if in_parts { 0 } else { 3 }, Mark::whole(position));
        }
        values
    }

    fn at(values: &CheckValues, position: u64) -> Option<u16> {
        values.at(Epoch::default(), Position(position))
    }

    #[test]
    fn two_futures_of_one_snapshot_differ_even_if_their_commits_have_the_same_positions() {
        let [undone, restored] = [[(30, 2000), (40, 3000)], [(30, 2001), (40, 3000)]]
            .map(|future| following(&[[(10, 0), (20, 1000)], future].concat(), false));
        assert!(at(&undone, 29).is_some() && at(&undone, 29) == at(&restored, 29));
        assert!(at(&restored, 35).is_some() && at(&undone, 35) != at(&restored, 35));
    }

    #[test]
    fn nodes_of_one_history_agree_wherever_they_began_and_however_it_was_cut() {
        let times = [0, 10, 150, 90, 160, 160, 5000, 5010, 3000, 3001, 5020, 9000];
        let commits = Vec::from_iter((10..).step_by(10).zip(times));
        let oldest = following(&commits, false);
        for (first, last) in (0..12).flat_map(|first| (first..12).map(move |last| (first, last))) {
            let other = following(&commits[first..=last], true);
            for position in 0..130 {
                assert!(at(&other, position).is_none_or(|it| Some(it) == at(&oldest, position)));
            }
            assert_eq!(at(&other, 120).is_some(), first < 11 && last == 11);
        }
    }
}
