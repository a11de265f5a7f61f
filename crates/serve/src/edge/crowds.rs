//! Lets changes for a few clients overtake one that is being written to thousands.
//!
//! Tasks run in the order in which they are woken. So a crowd's subscriptions are woken a few at a time, and the latest
//! crowd goes first. Only the wake-up waits: a client that looks sooner finds its events. See `journal/crowds.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::Event;
use tokio::sync::Notify;
use tokio::time::Instant;

/// So many subscriptions are woken at once. Their writes take about a millisecond.
const AT_ONCE: usize = 8;
/// No wake-up waits for longer than this and a turn of the other tasks, however busy they are.
const LONGEST_WAIT: Duration = Duration::from_millis(150);

/// Whether many other tails hold these events, or windows hold their last row.
pub(super) fn have_a_crowd(events: &Arc<[Event]>) -> bool {
    let lists = events.last().map_or(0, |event| Arc::strong_count(&event.candidate));
    Arc::strong_count(events).max(lists) > AT_ONCE
}

pub(super) struct Crowds<T> {
    waiting: Mutex<VecDeque<(Instant, T)>>,
    has_work: Notify,
}

impl<T> Default for Crowds<T> {
    fn default() -> Self {
        Crowds { waiting: Mutex::default(), has_work: Notify::new() }
    }
}

impl<T> Crowds<T> {
    pub fn add(&self, member: T, now: Instant) {
        self.waiting.lock().push_back((now, member));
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
        let overdue = waiting.partition_point(|(since, _)| now - *since >= LONGEST_WAIT);
        let due = if overdue > 0 { 0..overdue } else { waiting.len().saturating_sub(AT_ONCE)..waiting.len() };
        waiting.drain(due).map(|(_, member)| member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_crowd_goes_first_until_an_earlier_one_is_overdue() {
        let (crowds, start) = (Crowds::default(), Instant::now());
        let (middle, end) = (start + LONGEST_WAIT / 2, start + LONGEST_WAIT);
        (0..100).for_each(|_| crowds.add("early", start));
        (0..2 * AT_ONCE).for_each(|_| crowds.add("late", middle));
        assert_eq!(crowds.take_due(middle), ["late"; AT_ONCE]);
        assert_eq!(crowds.take_due(end), ["early"; 100]);
        assert_eq!(crowds.take_due(end), ["late"; AT_ONCE]);
        assert!(crowds.take_due(end).is_empty());
    }
}
