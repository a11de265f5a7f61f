//! The times of transactions that the source has applied from another database, as a logical subscriber does.
//!
//! A commit's time is what tells two histories apart, in the proof of continuity and in a client's witness. But a
//! replicated transaction keeps its publisher's time, and has it again when it is applied after a restore. So the log gives
//! it a time whose lowest bits are a hash of all the commits from the source's last own one on. Every leader computes the
//! same, since the slot stays behind that commit.
//!
//! The backlog of an outage has no such commit, so the leader stores one of its times in the source now and then, and the
//! slot may move up to that transaction. The time is stored later in the same history, so a restore that undoes any of the
//! commits in its hash takes it away too.

use std::time::Duration;

use sv_model::Position;
use sv_ports::{Anchor, ReplicatedTime};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

/// A time is put back by fewer microseconds than this, which only the metrics of delay show.
const HASH_RANGE: i64 = 1 << 18;
/// The next leader reads a run of replicated transactions again, so a commit of the leader's ends one after this long.
const LONGEST_RUN: Duration = Duration::from_secs(1);
/// A time is stored if such a commit does not end the run soon, and in any case after this much of the source's log.
const KEEPING_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Local,
    /// It has the time of the source's last own commit, if the stream has had one.
    Replicated(Option<i64>),
}

#[derive(Default)]
pub struct ReplicatedTimes {
    is_next_replicated: bool,
    /// The times of the last local transaction, and of the last of all. They are unknown before one of `kept`, or if an
    /// earlier release left the slot among replicated transactions, which it logged with their publisher's times.
    latest: Option<(i64, i64)>,
    /// The times that earlier leaders have stored.
    pub kept: Vec<ReplicatedTime>,
    run_began: Option<Instant>,
    /// Whether the leader has made a commit to end this run, and the stream has yet to come to it.
    is_ending: bool,
    is_keeping_due: bool,
    /// The last transaction that was local, or whose time was due to be stored.
    marked: Position,
}

impl ReplicatedTimes {
    /// Notes that the next transaction is replicated. Returns whether the leader should now commit one of its own.
    pub fn announce(&mut self) -> bool {
        self.is_next_replicated = true;
        let is_due = self.run_began.take_if(|began| began.elapsed() >= LONGEST_RUN).is_some();
        self.run_began.get_or_insert_with(Instant::now);
        self.is_keeping_due = is_due && std::mem::replace(&mut self.is_ending, true);
        is_due
    }

    /// The time of the transaction that was just taken, if the leader should store it.
    pub fn due_to_keep(&mut self, sent: Anchor) -> Option<ReplicatedTime> {
        let is_due = self.is_keeping_due || sent.position.0 >= self.marked.0 + KEEPING_BYTES;
        let (last_local, logged) = self.latest.filter(|_| is_due)?;
        self.marked = sent.position;
        Some(ReplicatedTime { sent, logged, last_local })
    }

    /// Takes the stream's next transaction, and returns it as the log has it.
    pub fn next(&mut self, mut anchor: Anchor) -> (Anchor, Origin) {
        let Anchor { position, xid, committed_at } = anchor;
        if !std::mem::take(&mut self.is_next_replicated) {
            (self.latest, self.run_began) = (Some((committed_at, committed_at)), None);
            (self.is_ending, self.marked) = (false, position);
            return (anchor, Origin::Local);
        }
        if self.latest.is_none() {
            if let Some(kept) = self.kept.iter().find(|kept| kept.sent == anchor) {
                (self.latest, anchor.committed_at) = (Some((kept.last_local, kept.logged)), kept.logged);
            }
        } else if let Some((_, previous)) = &mut self.latest {
            let own =
                xxh3_64([position.0, xid.into(), committed_at as u64].map(u64::to_le_bytes).as_flattened());
            // With a sum, two histories that differ never come to agree through transactions that they share.
            let hash = previous.wrapping_add(own as i64);
            *previous = committed_at.wrapping_sub(committed_at.wrapping_sub(hash).rem_euclid(HASH_RANGE));
            anchor.committed_at = *previous;
        }
        (anchor, Origin::Replicated(self.latest.map(|(local, _)| local)))
    }
}
