//! Lets the readers of a group wait for a fill or a sort that another has begun.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// The work may have other groups that are slow to come, or be for a user whose turn is far off. So once it has taken this
/// long, readers go to the store.
const PATIENCE: Duration = Duration::from_millis(250);
/// A reader who needs just the same work waits longer for its first part, but that may have been lost.
const FIRST_PART_PATIENCE: Duration = Duration::from_secs(5);

/// Each semaphore is closed when its part has ended.
struct Work {
    first_part: Semaphore,
    whole: Semaphore,
    began: Instant,
}

/// The work is under way until this is dropped.
pub(crate) struct Doing(Arc<Work>);

impl Doing {
    pub fn begin() -> Doing {
        let [first_part, whole] = [0; 2].map(Semaphore::new);
        Doing(Arc::new(Work { first_part, whole, began: Instant::now() }))
    }

    pub fn watch(&self) -> Underway {
        Underway(Arc::downgrade(&self.0))
    }

    pub fn end_first_part(&self) {
        self.0.first_part.close();
    }
}

impl Drop for Doing {
    fn drop(&mut self) {
        self.0.whole.close();
        self.end_first_part();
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

    pub async fn wait_for_first_part(&self) {
        if let Some(work) = self.0.upgrade() {
            _ = timeout_at(work.began + FIRST_PART_PATIENCE, work.first_part.acquire()).await;
        }
    }

    /// Returns whether the work has ended in time.
    pub async fn wait(&self) -> bool {
        let Some(work) = self.0.upgrade() else { return true };
        let deadline = work.began + PATIENCE;
        Instant::now() < deadline && timeout_at(deadline, work.whole.acquire()).await.is_ok()
    }
}
