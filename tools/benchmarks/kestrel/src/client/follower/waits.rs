//! How a [`Follower`] accounts for its time: what it waited for, and how much of that was its own doing.

use std::ops::Range;

use super::Follower;
use crate::client::records::{Cause, Count, Wait};
use crate::client::timings::Receipt;
use crate::model::oracle::Owed;
use crate::model::subscribers::{Habit, Kind};

/// A client is not current.
#[derive(Clone, Copy)]
pub(super) struct Behind {
    pub cause: Cause,
    pub since: i64,
}

/// The load generator's own delay: the time during which a client had something to do, and had not yet done it.
/// Its times are by this machine's clock.
#[derive(Default)]
pub(super) struct OwnDelay {
    pub counted_to: i64,
    micros: i64,
}

impl OwnDelay {
    /// Counts the time from `since` to `now`, less what has been counted already.
    pub fn add(&mut self, since: i64, now: i64) {
        self.micros += (now - since.max(self.counted_to)).max(0);
        self.counted_to = now;
    }

    /// Returns all that was counted since the last call. A delay that goes on is counted again from its beginning,
    /// since it holds up the next delivery too.
    pub fn take(&mut self) -> i64 {
        std::mem::take(self).micros
    }
}

fn micros(duration: i64) -> u32 {
    duration.clamp(0, u32::MAX.into()) as u32
}

impl Follower {
    /// Counts the client as present. Call this before [`Follower::follow`], and call [`Follower::leave`] after
    /// dropping that future.
    pub fn arrive(&mut self) {
        self.shared.progress.borrow_mut().behind += 1;
        let cause = if self.tasks().shown().is_some() { Cause::Resume } else { Cause::FirstSync { rows: 0 } };
        (self.behind, self.own) = (Some(Behind { cause, since: self.shared.now() }), OwnDelay::default());
    }

    /// Whatever the client was still waiting for counts with its whole wait.
    pub fn leave(&mut self) {
        let at = self.shared.now();
        if self.is_owed_changes() {
            self.owed = self.owed_from_here();
        }
        self.settle(at, false);
        let mut progress = self.shared.progress.borrow_mut();
        *if self.behind.is_some() { &mut progress.behind } else { &mut progress.current } -= 1;
        self.ledger.drop_unkept();
    }

    fn kind(&self) -> Kind {
        if self.screen.is_some() { Kind::Channel } else { self.subscription.kind() }
    }

    pub(super) fn lost_node(&self) -> Option<u16> {
        if let Cause::CutOff { node } = self.behind?.cause { Some(node) } else { None }
    }

    /// Whether changes are timed. Until a client that arrives is current, its whole wait is timed instead.
    fn is_owed_changes(&self) -> bool {
        self.owed.is_none() && (self.behind.is_none() || self.lost_node().is_some())
    }

    fn owed_from_here(&self) -> Option<Owed> {
        Some(Owed {
            subscription: self.subscription,
            after: self.tasks().shown()?,
            until: 0,
            client: self.number,
            kind: self.kind(),
            node: self.node as u16,
            lost_node: self.lost_node(),
        })
    }

    /// The client must refetch, so it sees no more changes until it has.
    pub(super) fn lose_place(&mut self) {
        if self.is_owed_changes() {
            self.owed = self.owed_from_here();
        }
        self.fall_behind(Cause::Refetch);
    }

    pub(super) fn fall_behind(&mut self, cause: Cause) {
        if self.behind.is_none() {
            (self.behind, self.own) = (Some(Behind { cause, since: self.shared.now() }), OwnDelay::default());
            let mut progress = self.shared.progress.borrow_mut();
            progress.current -= 1;
            progress.behind += 1;
        }
    }

    /// Returns what notes that the client can show a transaction now, and the time.
    pub(super) fn receiver(&mut self) -> (impl Fn(u64) + use<>, i64) {
        let now = crate::now();
        self.own.add(self.arrived, now);
        let own = if self.behind.is_some() { self.own.micros } else { self.own.take() };
        let (shared, at, is_timed) =
            (self.shared.clone(), now + self.shared.clock_offset, self.is_owed_changes());
        let (client, kind, node, lost_node) = (self.number, self.kind(), self.node as u16, self.lost_node());
        let Range { start, end } = if self.behind.is_none() { self.late_request.clone() } else { 0..0 };
        let (asked_at, asked_late) = (end + self.shared.clock_offset, micros(end - start));
        let receive = move |position| {
            if is_timed {
                let own = micros(own);
                shared.receipts.borrow_mut().push(Receipt {
                    position,
                    at,
                    own,
                    asked_at,
                    asked_late,
                    client,
                    kind,
                    node,
                    lost_node,
                });
                shared.count(Count::Deliveries);
            }
        };
        (receive, at)
    }

    pub(super) fn catch_up(&mut self, at: i64) {
        self.settle(at, true);
        let Some(Behind { cause, .. }) = self.behind.take() else { return };
        self.permit = None;
        let mut progress = self.shared.progress.borrow_mut();
        progress.behind -= 1;
        progress.current += 1;
        progress.add(Count::Woke, (cause == Cause::Resume && self.habit == Habit::Sleeps).into());
    }

    fn settle(&mut self, ended: i64, was_served: bool) {
        let mut outcome = self.shared.outcome.borrow_mut();
        outcome.owed.extend(self.owed.take().map(|owed| Owed { until: ended, ..owed }));
        let Some(Behind { mut cause, since: began }) = self.behind else { return };
        if let Cause::FirstSync { rows } = &mut cause {
            *rows = self.tasks().claim((), false).map_or(0, |claim| claim.rows.count);
        }
        let (client, kind, own) = (self.number, self.kind(), self.own.take());
        outcome.waits.push(Wait { client, kind, cause, began, ended, was_served, own });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_delays_that_overlap_count_once() {
        let mut own = OwnDelay::default();
        [(10, 20), (15, 25), (100, 103)].into_iter().for_each(|(since, now)| own.add(since, now));
        assert_eq!(own.take(), 18);
        own.add(100, 104);
        assert_eq!(own.take(), 4);
    }
}
