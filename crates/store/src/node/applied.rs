//! How far the log has been applied, and the reads that are waiting for it to go further.
//!
//! Each read is woken once, when its mark has been applied. A node that is catching up has thousands waiting. If
//! every batch woke them all, it would replay more slowly than the log grows.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::Mark;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// The second field is notified when a read begins to wait.
pub struct AppliedMark(Mutex<Waiters>, Notify);

struct Waiters {
    applied: Mark,
    heard: Instant,
    /// The waiting reads, by mark and then in the order in which they came, each with the time at which it came.
    waiting: BTreeMap<(Mark, u64), (oneshot::Sender<()>, Instant)>,
    tickets: u64,
}

/// Removes a read from the queue when it is dropped, as when the read times out.
struct Ticket<'a>(&'a AppliedMark, (Mark, u64));

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.0.lock().waiting.remove(&self.1);
    }
}

impl AppliedMark {
    pub fn new(applied: Mark) -> AppliedMark {
        AppliedMark(
            Mutex::new(Waiters { applied, heard: Instant::now(), waiting: BTreeMap::new(), tickets: 0 }),
            Notify::new(),
        )
    }

    pub fn advance(&self, applied: Mark) {
        let state = &mut *self.0.lock();
        (state.applied, state.heard) = (applied, Instant::now());
        while let Some(first) = state.waiting.first_entry().filter(|first| first.key().0 <= applied) {
            _ = first.remove().0.send(());
        }
    }

    /// The time since the log last delivered anything.
    pub fn silence(&self) -> Duration {
        self.0.lock().heard.elapsed()
    }

    pub fn longest_wait(&self) -> Duration {
        self.0
            .lock()
            .waiting
            .values()
            .map(|(_, since)| *since)
            .min()
            .map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Returns once some read is waiting.
    pub async fn until_awaited(&self) {
        while self.0.lock().waiting.is_empty() {
            self.1.notified().await;
        }
    }

    pub async fn wait_for(&self, mark: Mark) {
        let (_ticket, reached) = {
            let state = &mut *self.0.lock();
            if state.applied >= mark {
                return;
            }
            let (wake, reached) = oneshot::channel();
            state.tickets += 1;
            self.1.notify_one();
            state.waiting.insert((mark, state.tickets), (wake, Instant::now()));
            (Ticket(self, (mark, state.tickets)), reached)
        };
        reached.await.expect("only its ticket removes a reader unwoken");
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::{Context, Wake, Waker};

    use sv_model::Position;

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn a_reader_is_woken_only_by_its_mark_and_leaves_nothing_behind() {
        let at = |position| Mark::whole(Position(position));
        let (progress, wakes) = (AppliedMark::new(at(0)), Arc::new(Wakes::default()));
        let waker = Waker::from(wakes.clone());
        let (mut reader, mut context) = (pin!(progress.wait_for(at(100))), Context::from_waker(&waker));
        assert!(pin!(progress.wait_for(at(200))).poll(&mut context).is_pending());
        for position in 1..=100 {
            assert!(reader.as_mut().poll(&mut context).is_pending());
            progress.advance(at(position));
        }
        assert!(reader.poll(&mut context).is_ready());
        assert_eq!((wakes.0.load(Relaxed), progress.0.lock().waiting.len()), (1, 0));
    }
}
