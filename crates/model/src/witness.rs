//! Tells apart two futures of one snapshot of Postgres.
//!
//! After a restore that includes RAM, Postgres uses the same positions and transaction ids again, and no server need
//! remember the commits that were undone. Only their times differ. So a client is given a [`Witness`] with each position,
//! and may go on from there only if this history has the same one.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::packed;
use crate::{Position, Transaction};

/// A hash of the last commit at or before a position. It depends only on Postgres's log, so every node has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Witness(u64);

impl Witness {
    /// A JSON number is exact up to this many bits.
    pub const BITS: u32 = 53;
    /// Smaller numbers are the zero of a bare offset, and the sampled check values that clients may have saved.
    const LEAST: u64 = 1 << 16;

    /// What a client has brought, unless the number is one that stands for no witness.
    pub fn from_number(number: u64) -> Option<Witness> {
        (number >= Witness::LEAST).then_some(Witness(number))
    }

    pub fn number(self) -> u64 {
        self.0
    }
}

impl fmt::Display for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitTime {
    pub position: Position,
    /// See [`Transaction::committed_at`].
    pub micros: i64,
}

impl CommitTime {
    pub fn of(transaction: &Transaction) -> CommitTime {
        CommitTime { position: transaction.position, micros: transaction.committed_at }
    }

    /// The witness of every position from this commit until the next. Clients save it, so the hash can never change.
    pub fn witness(self) -> Witness {
        let hash = xxh3_64([self.position.0.to_le_bytes(), self.micros.to_le_bytes()].as_flattened());
        Witness((hash >> (u64::BITS - Witness::BITS)).max(Witness::LEAST))
    }
}

/// Commits in the order of their positions. Each is encoded as its distance from the one before, in three or four bytes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommitTimes(pub Vec<CommitTime>);

impl CommitTimes {
    /// They are stored, read and cached by *blocks* of the log, each of this many positions. That is at most some ten
    /// thousand commits. Disks depend on it.
    const BLOCK: u64 = 1 << 20;

    pub fn block_start(position: Position) -> Position {
        Position(position.0 & !(CommitTimes::BLOCK - 1))
    }

    pub fn block_end(position: Position) -> Position {
        Position(position.0 | (CommitTimes::BLOCK - 1))
    }

    pub fn last_through(&self, position: Position) -> Option<CommitTime> {
        self.0[..self.0.partition_point(|commit| commit.position <= position)].last().copied()
    }

    /// Adds those of the commits that it lacks.
    pub fn merge(&mut self, commits: impl IntoIterator<Item = CommitTime>) {
        self.0.extend(commits);
        self.0.sort_by_key(|commit| commit.position);
        self.0.dedup_by_key(|commit| commit.position);
    }
}

impl Serialize for CommitTimes {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let mut last = CommitTime::default();
        let step = |next: &CommitTime| {
            let last = std::mem::replace(&mut last, *next);
            (next.position.0.wrapping_sub(last.position.0), next.micros.wrapping_sub(last.micros))
        };
        packed::serialize(&Vec::from_iter(self.0.iter().map(step)), output)
    }
}

impl<'de> Deserialize<'de> for CommitTimes {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<CommitTimes, D::Error> {
        let (steps, mut last): (Vec<(u64, i64)>, _) = (packed::deserialize(input)?, CommitTime::default());
        let commit = |(positions, micros)| {
            let position = Position(last.position.0.saturating_add(positions));
            last = CommitTime { position, micros: last.micros.wrapping_add(micros) };
            last
        };
        Ok(CommitTimes(steps.into_iter().map(commit).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format;

    fn commit(position: u64, micros: i64) -> CommitTime {
        CommitTime { position: Position(position), micros }
    }

    #[test]
    fn a_witness_that_a_client_has_saved_stays_good() {
        assert_eq!(commit(29_176_415, 1_800_000_000_000_000).witness().number(), 2_003_207_557_267_458);
    }

    #[test]
    fn times_that_jump_or_go_back_survive_the_encoding() {
        let times = [(0, 5), (8, i64::MAX), (9, i64::MIN), (u64::MAX, -1)];
        let commits = CommitTimes(times.map(|(position, micros)| commit(position, micros)).into());
        assert_eq!(format::decode::<CommitTimes>(&format::encode(&commits)), Ok(commits));
    }
}
