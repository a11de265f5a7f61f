//! A question to an authority that any number of clients may cause to be asked.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Callers share an answer, but only to a question that was asked after they called. So no answer is
/// stale, and the authority is asked at most once an interval.
pub struct SharedReading<T> {
    interval: Duration,
    rounds_begun: AtomicU64,
    /// When the next round may begin, and the last answer with its round.
    last: Mutex<(Instant, Option<(u64, T)>)>,
}

impl<T: Clone> SharedReading<T> {
    pub fn new(interval: Duration) -> SharedReading<T> {
        SharedReading { interval, rounds_begun: AtomicU64::new(0), last: Mutex::new((Instant::now(), None)) }
    }

    pub async fn get(&self, read: impl Future<Output = T>) -> T {
        let begun = self.rounds_begun.load(Ordering::SeqCst);
        let (next_at, last) = &mut *self.last.lock().await;
        if let Some((_, answer)) = last.as_ref().filter(|(round, _)| *round > begun) {
            return answer.clone();
        }
        sleep_until(*next_at).await;
        *next_at = Instant::now() + self.interval;
        let round = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
        last.insert((round, read.await)).1.clone()
    }
}
