//! Lets changes for a few clients overtake one that is being written to thousands.
//!
//! Tasks run in the order in which they are woken. So a crowd's subscriptions are woken a few at a time, and that of the latest
//! transaction goes first. Only the wake-up waits: a client that looks sooner finds its events. See `journal/crowds.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::{Event, Map};
use sv_model::Position;
use tokio::sync::Notify;
use tokio::time::Instant;

/// So many subscriptions are woken at once. Their writes take about a millisecond.
const AT_ONCE: usize = 8;
/// No wake-up waits for longer than this and a turn of the other tasks, however busy they are.
const LONGEST_WAIT: Duration = Duration::from_millis(150);

/// How many deliveries of one update have ended with each transaction.
#[derive(Default)]
pub(super) struct Recipients(Map<Position, usize>);

impl Recipients {
    /// Counts a delivery, and returns its last transaction if that has a crowd: many other tails hold these events, or
    /// their last row, or other rows of that transaction.
    pub fn count(&mut self, events: &Arc<[Event]>) -> Option<Position> {
        let last = &events.last()?.candidate;
        let count = self.0.entry(last.position).or_default();
        *count += 1;
        (Arc::strong_count(events).max(Arc::strong_count(last)).max(*count) > AT_ONCE)
            .then_some(last.position)
    }
}

pub(super) struct Crowds<T> {
    /// Both the times and the positions ascend.
    waiting: Mutex<VecDeque<(Instant, Position, T)>>,
    has_work: Notify,
}

impl<T> Default for Crowds<T> {
    fn default() -> Self {
        Crowds { waiting: Mutex::default(), has_work: Notify::new() }
    }
}

impl<T> Crowds<T> {
    pub fn add(&self, member: T, transaction: Position, now: Instant) {
        let mut waiting = self.waiting.lock();
        let place = waiting.partition_point(|(_, other, _)| *other <= transaction);
        let since = waiting.get(place).map_or(now, |(since, ..)| *since);
        waiting.insert(place, (since, transaction, member));
        self.has_work.notify_one();
    }

    pub async fn run(self: Arc<Self>, wake: impl Fn(T)) {
        loop {
            let due = self.take_due(Instant::now());
            if due.is_empty() {
                self.has_work.notified().await;
            }
            due.into_iter().for_each(&wake);
            tokio::task::yield_now().await;
        }
    }

    fn take_due(&self, now: Instant) -> Vec<T> {
        let mut waiting = self.waiting.lock();
        let overdue = waiting.partition_point(|(since, ..)| now - *since >= LONGEST_WAIT);
        let due = if overdue > 0 { 0..overdue } else { waiting.len().saturating_sub(AT_ONCE)..waiting.len() };
        waiting.drain(due).map(|(.., member)| member).collect()
    }
}

#[cfg(test)]
mod tests {
    use sv_engine::{Candidate, Operation, Relation};
    use sv_model::{ArrangementId, Cursor, Group, Key};

    use super::*;

    #[test]
    fn a_later_crowd_goes_first_until_an_earlier_one_is_overdue() {
        let (crowds, start) = (Crowds::default(), Instant::now());
        let (middle, end) = (start + LONGEST_WAIT / 2, start + LONGEST_WAIT);
        (0..100).for_each(|_| crowds.add("early", Position(1), start));
        (0..2 * AT_ONCE).for_each(|_| crowds.add("late", Position(2), middle));
        crowds.add("rest of early", Position(1), middle);
        assert_eq!(crowds.take_due(middle), ["late"; AT_ONCE]);
        assert_eq!(crowds.take_due(end), ["early"; 100]);
        assert_eq!(crowds.take_due(end), ["late"; AT_ONCE]);
        assert_eq!(crowds.take_due(end), ["rest of early"]);
        assert!(crowds.take_due(end).is_empty());
    }

    #[test]
    fn a_transaction_has_a_crowd_though_no_two_are_sent_the_same_row() {
        let mut recipients = Recipients::default();
        let mut deliver = |position| {
            let group = Group { arrangement: ArrangementId(0), key: Key::default() };
            let at = Cursor { position: Position(position), group, primary_key: Key::default() };
            let candidate = Arc::new(Candidate::changed(at, 1, None, None));
            let event =
                Event { operation: Operation::Update, relation: Relation::OUTER, weight: 0, candidate };
            recipients.count(&[event].into())
        };
        assert!((0..AT_ONCE).all(|_| deliver(1).is_none()));
        assert_eq!([deliver(1), deliver(2)], [Some(Position(1)), None]);
    }
}
