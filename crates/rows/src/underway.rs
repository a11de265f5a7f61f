//! Lets the readers of a group wait for a fill or a sort that another has begun.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// The work may have other groups that are slow to come, or be for a user whose turn is far off. So a reader goes to the store
/// after this long, unless the store would have to do the same work.
pub(crate) const PATIENCE: Duration = Duration::from_millis(250);
/// A user can make their own sort crawl, and must not hold up others with it.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Each semaphore is closed when its part has ended.
struct Work {
    first_part: Semaphore,
    whole: Semaphore,
    began: Instant,
    advanced_at: Mutex<Instant>,
}

/// The work is under way until this is dropped.
pub(crate) struct Doing(Arc<Work>);

impl Doing {
    pub fn begin() -> Doing {
        let [first_part, whole] = [0; 2].map(Semaphore::new);
        let began = Instant::now();
        Doing(Arc::new(Work { first_part, whole, began, advanced_at: began.into() }))
    }

    pub fn watch(&self) -> Underway {
        Underway(Arc::downgrade(&self.0))
    }

    /// Ends one part of the work.
    pub fn advance(&self) {
        *self.0.advanced_at.lock() = Instant::now();
        self.0.first_part.close();
    }
}

impl Drop for Doing {
    fn drop(&mut self) {
        self.0.whole.close();
        self.0.first_part.close();
    }
}

/// By default the work has ended.
#[derive(Clone, Default)]
pub(crate) struct Underway(Weak<Work>);

impl Underway {
    pub fn is(&self, other: &Underway) -> bool {
        self.0.ptr_eq(&other.0)
    }

    /// It lets go of the work's memory once that is so.
    pub fn has_ended(&mut self) -> bool {
        let has_ended = self.0.upgrade().is_none_or(|work| work.whole.is_closed());
        if has_ended {
            *self = Underway::default();
        }
        has_ended
    }

    pub async fn wait_for_first_part(&self, patience: Duration) {
        if let Some(work) = self.0.upgrade() {
            _ = timeout_at(work.began + patience, work.first_part.acquire()).await;
        }
    }

    /// Returns whether the work has ended without standing still for so long.
    pub async fn wait_while_it_advances(&self, patience: Duration) -> bool {
        let Some(work) = self.0.upgrade() else { return true };
        let deadline = || (*work.advanced_at.lock() + patience).min(work.began + patience.max(LONGEST_WAIT));
        while Instant::now() < deadline() && timeout_at(deadline(), work.whole.acquire()).await.is_err() {}
        work.whole.is_closed()
    }

    /// Returns whether the work has ended in time.
    pub async fn wait(&self) -> bool {
        let Some(work) = self.0.upgrade() else { return true };
        let deadline = work.began + PATIENCE;
        Instant::now() < deadline && timeout_at(deadline, work.whole.acquire()).await.is_ok()
    }
}
