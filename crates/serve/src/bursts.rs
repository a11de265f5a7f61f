//! Tells the links when the workers have made the writes for a batch of the log, so that each sends them as one message.
//!
//! A link that sent at its first write would send that one alone, and the rest would wait out its pause. See
//! `journal/one-message-for-a-batch.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Nobody waits for longer for a worker that is busy with something else.
const PATIENCE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Bursts {
    /// Those who wait for the burst that is under way, if there is one.
    waiting: Mutex<Option<Vec<Arc<Notify>>>>,
    has_begun: Notify,
}

/// The burst ends when this is dropped.
pub struct Burst(Arc<Bursts>);

impl Bursts {
    pub fn begin(self: &Arc<Bursts>) -> Burst {
        self.waiting.lock().get_or_insert_default();
        self.has_begun.notify_one();
        Burst(self.clone())
    }

    /// Has somebody notified at the end of the burst that is under way. Returns false if there is none.
    pub fn notify_at_end(&self, waiter: &Arc<Notify>) -> bool {
        self.waiting.lock().as_mut().map(|all| all.push(waiter.clone())).is_some()
    }

    fn end(&self) {
        let waiting = self.waiting.lock().take();
        waiting.iter().flatten().for_each(|it| it.notify_one());
    }

    /// Ends the bursts that last too long.
    pub async fn watch(self: Arc<Bursts>) -> Infallible {
        loop {
            self.has_begun.notified().await;
            sleep(PATIENCE).await;
            self.end();
        }
    }
}

impl Drop for Burst {
    fn drop(&mut self) {
        self.0.end();
    }
}
