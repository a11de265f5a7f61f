//! Which streamed commits a snapshot can see.
//!
//! A commit is streamed once it is flushed, but becomes visible later: much later, if it waits for a synchronous
//! standby. So each streamed commit is pending until some snapshot has seen it. The slot is never acknowledged past
//! a pending commit, so the next leader learns of each by streaming it again.

use serde::Deserialize;
use sv_model::{Position, Xid};
use sv_ports::SourceSnapshot;

#[derive(Clone)]
pub struct PendingCommits {
    /// Everything up to here has been decoded.
    streamed: Position,
    /// The streamed commits that no snapshot is known to have seen, in log order.
    commits: Vec<(Position, Xid)>,
}

impl PendingCommits {
    pub fn new(start: Position) -> PendingCommits {
        PendingCommits { streamed: start, commits: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.commits.len()
    }

    pub fn advance(&mut self, streamed: Position, commits: impl Iterator<Item = (Position, Xid)>) {
        self.streamed = streamed;
        self.commits.extend(commits);
    }

    /// Every snapshot from now on sees every commit up to here.
    pub fn visible_through(&self) -> Position {
        self.commits.first().map_or(self.streamed, |(position, _)| position.before())
    }

    /// Removes the commits that the snapshot sees. A commit that one snapshot sees, all later ones see.
    pub fn remove_visible(&mut self, snapshot: &Snapshot) {
        self.commits.retain(|(_, xid)| !snapshot.sees(*xid));
    }
}

/// A `pg_snapshot`, cut down to the 32 bits that the stream's ids have.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Snapshot {
    next: Xid,
    wraparounds: u32,
    /// The transactions in progress, sorted.
    running: Vec<Xid>,
}

impl Snapshot {
    pub fn ending_at(self, position: Position) -> SourceSnapshot {
        let wraparounds = Some(self.wraparounds).filter(|it| *it > 0);
        SourceSnapshot { next: self.next, wraparounds, running: self.running, position }
    }

    /// Whether it sees a transaction that has committed. The slot keeps streamed ids within 2³¹ of now.
    pub fn sees(&self, xid: Xid) -> bool {
        self.next.wrapping_sub(xid) as i32 > 0 && self.running.binary_search(&xid).is_err()
    }
}

impl TryFrom<String> for Snapshot {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Snapshot, Self::Error> {
        let mut ids = text.split([':', ',']).skip(1);
        let narrow = |id: &str| id.parse::<u64>().map(|id| id as Xid);
        let next: u64 = ids.next().unwrap_or_default().parse()?;
        let mut running = ids.filter(|id| !id.is_empty()).map(narrow).collect::<Result<Vec<_>, _>>()?;
        running.sort_unstable();
        Ok(Snapshot { next: next as Xid, wraparounds: (next >> 32) as u32, running })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubts_are_settled_across_the_wraparound_of_ids() {
        let wrap = 3u64 << 32;
        let snapshot = |next: u64, running: &str| Snapshot::try_from(format!("1:{next}:{running}")).unwrap();
        let mut pending_commits = PendingCommits::new(Position(5));
        let commits = [(10, u32::MAX - 1), (20, u32::MAX), (30, 4), (40, 5)];
        pending_commits
            .advance(Position(50), commits.into_iter().map(|(position, xid)| (Position(position), xid)));
        assert_eq!(pending_commits.visible_through(), Position(9));
        pending_commits.remove_visible(&snapshot(wrap + 5, &format!("{},{}", wrap - 1, wrap + 3)));
        assert_eq!(pending_commits.visible_through(), Position(19));
        pending_commits.remove_visible(&snapshot(wrap + 5, ""));
        assert_eq!(pending_commits.visible_through(), Position(39));
        pending_commits.remove_visible(&snapshot(wrap + 6, ""));
        assert_eq!(pending_commits.visible_through(), Position(50));
    }
}
