//! Lets the readers of a group wait for a fill or a sort that another has begun.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// The work may have other groups that are slow to come, or be for a user whose turn is far off. So once it has taken this
/// long, readers go to the store.
const PATIENCE: Duration = Duration::from_millis(250);

struct Work {
    /// It is closed when the work has ended.
    ended: Semaphore,
    deadline: Instant,
}

/// The work is under way until this is dropped.
pub(crate) struct Doing(Arc<Work>);

impl Doing {
    pub fn begin() -> Doing {
        Doing(Arc::new(Work { ended: Semaphore::new(0), deadline: Instant::now() + PATIENCE }))
    }

    pub fn watch(&self) -> Underway {
        Underway(Arc::downgrade(&self.0))
    }
}

impl Drop for Doing {
    fn drop(&mut self) {
        self.0.ended.close();
    }
}

/// By default the work has ended.
#[derive(Clone, Default)]
pub(crate) struct Underway(Weak<Work>);

impl Underway {
    /// It lets go of the work's memory once that is so.
    pub fn has_ended(&mut self) -> bool {
        let has_ended = self.0.upgrade().is_none_or(|work| work.ended.is_closed());
        if has_ended {
            *self = Underway::default();
        }
        has_ended
    }

    /// Returns whether the work has ended in time.
    pub async fn wait(&self) -> bool {
        let Some(work) = self.0.upgrade() else { return true };
        Instant::now() < work.deadline && timeout_at(work.deadline, work.ended.acquire()).await.is_ok()
    }
}
