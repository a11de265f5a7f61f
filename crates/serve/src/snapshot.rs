//! Which transactions a first sync includes, for clients that wait to see their own write.
//!
//! The log names only transactions that committed and changed a followed table. An id that it has skipped may still be
//! running, and only a snapshot from the source can say that it is not. So a transaction is claimed only if the log has
//! named it, or it had ended in a snapshot whose position the node has passed. Nothing is guessed.

use sv_model::{Position, Xid};
use sv_ports::SourceSnapshot;

/// Every first sync lists the skipped ids. A commit that would skip more is not claimed until a snapshot has shown it.
const MAX_SKIPPED: usize = 512;
/// A new snapshot is wanted when the log has skipped this many more ids.
const SKIPPED_PER_SNAPSHOT: usize = 64;

/// Every transaction below `next` is included, except those that may be `running`.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    pub next: Xid,
    pub running: Vec<Xid>,
}

/// Ids wrap around, and compare by their distance.
fn distance(from: Xid, to: Xid) -> i32 {
    to.wrapping_sub(from) as i32
}

impl Snapshot {
    fn includes(&self, xid: Xid) -> bool {
        distance(self.next, xid) < 0 && !self.running.contains(&xid)
    }

    /// Clients compare ids as plain numbers, so those from before a wraparound are left out.
    pub(crate) fn for_clients(&self) -> Snapshot {
        Snapshot {
            next: self.next,
            running: self.running.iter().copied().filter(|xid| *xid < self.next).collect(),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Committed {
    /// It is `None` until the source has given a snapshot.
    known: Option<Snapshot>,
    /// No transaction that it claims committed after this.
    pub newest: Position,
    /// The last commit that was not claimed, because it would have skipped too many ids.
    pub unclaimed: Option<Position>,
    /// The position just before the first such commit, and what that includes.
    pub before_unclaimed: Option<(Position, Snapshot)>,
    skipped_since_snapshot: usize,
}

impl Committed {
    pub fn note(&mut self, xid: Xid, position: Position) {
        let Some(Snapshot { next, running }) = &mut self.known else { return };
        self.newest = self.newest.max(position);
        // Commits are noted again after a snapshot, so it may have claimed this one already.
        if let Some((_, earlier)) = self.before_unclaimed.as_mut().filter(|(_, it)| it.includes(xid)) {
            earlier.running.push(xid);
        }
        let Ok(gap) = usize::try_from(distance(*next, xid)) else {
            return running.retain(|skipped| *skipped != xid);
        };
        self.skipped_since_snapshot = self.skipped_since_snapshot.saturating_add(gap);
        if gap == 0 || running.len() + gap <= MAX_SKIPPED {
            running.extend((0..gap as Xid).map(|step| next.wrapping_add(step)));
            *next = xid.wrapping_add(1);
        } else {
            self.unclaimed = Some(position);
            self.before_unclaimed.get_or_insert_with(|| {
                (position.before(), Snapshot { next: *next, running: running.clone() })
            });
        }
    }

    /// Adds what the source's snapshot shows. The node must have passed its position.
    pub fn learn(&mut self, SourceSnapshot { next, running, position, .. }: SourceSnapshot) {
        let new = Snapshot { next, running };
        let old = self.known.take().unwrap_or_else(|| new.clone());
        let (mut later, earlier) = if distance(old.next, new.next) > 0 { (new, old) } else { (old, new) };
        later.running.retain(|xid| !earlier.includes(*xid));
        *self = Committed { known: Some(later), newest: self.newest.max(position), ..Committed::default() };
    }

    pub fn wants_snapshot(&self) -> bool {
        self.known.is_none() || self.skipped_since_snapshot > SKIPPED_PER_SNAPSHOT
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.known.as_ref().map(Snapshot::for_clients)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(next: Xid, running: &[Xid]) -> SourceSnapshot {
        SourceSnapshot { next, wraparounds: None, running: running.to_vec(), position: Position(1) }
    }

    fn after(next: Xid, xids: &[Xid]) -> Committed {
        let mut committed = Committed::default();
        committed.learn(source(next, &[]));
        (2..).zip(xids).for_each(|(position, xid)| committed.note(*xid, Position(position)));
        committed
    }

    #[test]
    fn a_skipped_id_runs_until_it_commits_or_the_source_says_that_it_has_ended() {
        let is = |committed: &Committed, next, running: &[Xid]| {
            assert_eq!(committed.snapshot(), Some(Snapshot { next, running: running.to_vec() }));
        };
        is(&after(700, &[700, 703]), 704, &[701, 702]);
        is(&after(700, &[700, 703, 701]), 704, &[702]);
        is(&after(Xid::MAX - 1, &[Xid::MAX - 1, 2]), 3, &[0, 1]);

        let mut committed = after(700, &[700, 702, 9000]);
        is(&committed, 703, &[701]);
        assert!(committed.wants_snapshot());
        // The log can name a commit before the source shows it.
        committed.learn(source(9001, &[701, 702, 8000]));
        is(&committed, 9001, &[701, 8000]);
        committed.learn(source(8500, &[8000]));
        is(&committed, 9001, &[8000]);
    }

    #[test]
    fn the_position_before_an_unclaimed_commit_claims_none_that_came_after_it() {
        let mut committed = after(700, &[702, 9000, 701]);
        committed.learn(source(703, &[700]));
        (2..).zip([702, 9000, 701]).for_each(|(position, xid)| committed.note(xid, Position(position)));
        let earlier = Snapshot { next: 703, running: vec![700, 701] };
        assert_eq!(committed.before_unclaimed, Some((Position(2), earlier)));
    }
}
