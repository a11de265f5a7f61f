//! How wrong the database's clock has been. A lapse of access is found by the times of commits, so it must allow for an error
//! that has since been corrected, even if the leader that saw it has gone, and for commits whose times nobody could check.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Position;

/// A smaller difference between two clocks may be the time that it took to compare them.
pub const LEAST_SKEW_SECONDS: u32 = 2;
/// Beyond this many, the two oldest runs of unwatched commits become one.
const MOST_UNWATCHED: usize = 64;

/// Commits that may have any time, since the clock jumped or no leader was reading it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnwatchedCommits {
    pub after: Position,
    pub through: Position,
    /// They were all made by this time, in seconds since 1970 on the leader's clock.
    pub until: u32,
}

/// A skew is the database's time less the leader's, in seconds. It is rounded up to a power of two, so there are few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Skews {
    present: i64,
    /// When each former one was last in force, in seconds since 1970.
    ended: BTreeMap<i64, u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unwatched: Vec<UnwatchedCommits>,
}

impl Skews {
    pub fn is_empty(&self) -> bool {
        *self == Skews::default()
    }

    /// The skew to [`set`](Skews::set) for a measurement, unless the present one covers that closely enough.
    pub fn news(&self, measured: i64) -> Option<i64> {
        let rounded = match measured.unsigned_abs() {
            size if size < LEAST_SKEW_SECONDS.into() => 0,
            size => size.next_power_of_two() as i64 * measured.signum(),
        };
        (rounded != self.present && 2 * rounded != self.present).then_some(rounded)
    }

    pub fn set(&mut self, skew: i64, now: u32) {
        self.ended.insert(std::mem::replace(&mut self.present, skew), now);
    }

    pub fn note_unwatched(&mut self, commits: UnwatchedCommits) {
        self.unwatched.push(commits);
        if self.unwatched.len() > MOST_UNWATCHED {
            let (oldest, next) = (self.unwatched.remove(0), &mut self.unwatched[0]);
            next.after = next.after.min(oldest.after);
            next.through = next.through.max(oldest.through);
            next.until = next.until.max(oldest.until);
        }
    }

    /// The time by which a commit had been made, if its own cannot be trusted.
    pub fn unwatched_until(&self, commit: Position) -> Option<u32> {
        let runs = self.unwatched.iter().filter(|it| it.after < commit && commit <= it.through);
        runs.map(|it| it.until).max()
    }

    /// The most that the clock has been behind, and ahead, since that time.
    pub fn since(&self, time: u32) -> [u32; 2] {
        let former = self.ended.iter().filter(|(_, end)| **end >= time).map(|(skew, _)| *skew);
        let all = former.chain([self.present]);
        [-1, 1]
            .map(|sign| all.clone().map(|it| (it * sign).clamp(0, u32::MAX.into())).fold(0, i64::max) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skew_counts_until_it_is_corrected_and_does_not_follow_each_wobble() {
        let (mut skews, mut changes) = (Skews::default(), Vec::new());
        for (now, measured) in (0..).zip([1, 32, 33, 32, 33, -3, 0, -1]) {
            changes.extend(skews.news(measured).inspect(|skew| skews.set(*skew, now)));
        }
        assert_eq!(changes, [32, 64, -4, 0]);
        assert_eq!([5, 6, 7].map(|time| skews.since(time)), [[4, 64], [4, 0], [0, 0]]);
    }

    #[test]
    fn no_unwatched_commit_is_forgotten_though_their_list_is_bounded() {
        let mut skews = Skews::default();
        for until in 0..MOST_UNWATCHED as u32 + 1 {
            let [after, through] = [0, 5].map(|it| Position(u64::from(10 * until + it)));
            skews.note_unwatched(UnwatchedCommits { after, through, until });
        }
        let found = [0, 1, 7, 15, 20, 25].map(|it| skews.unwatched_until(Position(it)));
        assert_eq!(found, [None, Some(1), Some(1), Some(1), None, Some(2)]);
        assert_eq!(skews.unwatched.len(), MOST_UNWATCHED);
    }
}
