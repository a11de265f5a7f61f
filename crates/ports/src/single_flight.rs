//! Lets callers who want the same thing at the same time share one call, so that the load on the source and on the
//! saved log does not grow with the number of clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Outage, watch};

/// With this many calls under way, one for another key is refused.
const MAX_CALLS: usize = 256;
const OVERLAPPING_READINGS: u32 = 10;

/// The calls that are under way, by key.
pub struct SingleFlight<K, T>(Arc<Mutex<BTreeMap<K, watch::Sender<Option<T>>>>>);

impl<K, T> Default for SingleFlight<K, T> {
    fn default() -> Self {
        SingleFlight(Arc::default())
    }
}

impl<K: Ord + Clone + Send + 'static, T: Clone + Send + Sync + 'static> SingleFlight<K, T> {
    /// Runs `call`, unless a call with the same key is under way, in which case it shares that one's outcome. A call
    /// goes on even if all its callers give up.
    pub async fn share(&self, key: K, call: impl Future<Output = T> + Send + 'static) -> Result<T, Outage> {
        Ok(self.join(key, call)?.until(Option::clone).await)
    }

    /// The keys of the calls that are under way.
    pub fn keys(&self) -> Vec<K> {
        self.0.lock().keys().cloned().collect()
    }

    fn join(
        &self,
        key: K,
        call: impl Future<Output = T> + Send + 'static,
    ) -> Result<watch::Sender<Option<T>>, Outage> {
        let mut calls = self.0.lock();
        if let Some(outcome) = calls.get(&key) {
            return Ok(outcome.clone());
        }
        if calls.len() >= MAX_CALLS {
            return Err(Outage::Overloaded);
        }
        let outcome = watch::Sender::new(None);
        calls.insert(key.clone(), outcome.clone());
        let (calls, shared) = (self.0.clone(), outcome.clone());
        tokio::spawn(async move {
            let outcome = call.await;
            calls.lock().remove(&key);
            shared.send_replace(Some(outcome));
        });
        Ok(outcome)
    }
}

/// A value that changes, such as the end of the source's log. Callers share a reading of it only if that reading
/// began after they called, so none gets a stale value. It is read at most once in an interval.
pub struct SharedReading<T> {
    readings: SingleFlight<u64, T>,
    schedule: Arc<Schedule>,
}

struct Schedule {
    interval: Duration,
    /// Time without readings is saved up, to this much, and later readings take it in place of their pauses.
    saved: Duration,
    /// The whole interval follows a reading that this many callers shared, and less follows one that fewer did.
    crowd: u32,
    /// So many of a reading's callers do not count.
    free: u32,
    /// How many have called since the latest reading began.
    callers: AtomicU32,
    /// The number of the latest reading that has begun.
    begun: AtomicU64,
    /// When the next may begin, but for what is saved.
    next_at: tokio::sync::Mutex<Instant>,
    /// A permit for each reading that may be under way.
    at_once: tokio::sync::Semaphore,
}

impl<T: Clone + Send + Sync + 'static> SharedReading<T> {
    pub fn new(interval: Duration) -> SharedReading<T> {
        SharedReading::for_crowd(interval, 1)
    }

    /// The pause after a reading is in proportion to the callers that shared it, and reaches the interval with `crowd`
    /// of them. A lone caller so hardly waits.
    pub fn for_crowd(interval: Duration, crowd: u32) -> SharedReading<T> {
        SharedReading::with(interval, (crowd, 0), Duration::ZERO)
    }

    /// The same with no pause after a reading that nobody has shared, so that a caller who asks again and again never waits.
    pub fn once_shared(interval: Duration, crowd: u32) -> SharedReading<T> {
        SharedReading::with(interval, (crowd - 1, 1), Duration::ZERO)
    }

    /// It keeps to the interval on average. After a quiet time, so many readings follow each other without a pause.
    pub fn with_bursts(interval: Duration, readings: u32) -> SharedReading<T> {
        SharedReading::with(interval, (1, 0), interval * readings)
    }

    fn with(interval: Duration, (crowd, free): (u32, u32), saved: Duration) -> SharedReading<T> {
        let (callers, begun) = Default::default();
        let (next_at, at_once) = (Instant::now().into(), tokio::sync::Semaphore::new(1));
        let schedule = Schedule { interval, saved, crowd, free, callers, begun, next_at, at_once };
        SharedReading { readings: SingleFlight::default(), schedule: Arc::new(schedule) }
    }

    /// For a reading that waits for another shared one, which has this interval. Several may be under way, or a caller would
    /// wait for two of those.
    pub fn in_front_of(interval: Duration) -> SharedReading<T> {
        let reading = SharedReading::new(interval / OVERLAPPING_READINGS);
        reading.schedule.at_once.add_permits(OVERLAPPING_READINGS as usize);
        reading
    }

    pub async fn get(&self, read: impl Future<Output = T> + Send + 'static) -> T {
        let (number, schedule) = (self.schedule.begun.load(Ordering::SeqCst) + 1, self.schedule.clone());
        schedule.callers.fetch_add(1, Ordering::Relaxed);
        let reading = async move {
            let _permit = schedule.at_once.acquire().await;
            let mut next_at = schedule.next_at.lock().await;
            // A timer that is already due can still take a millisecond to fire.
            if *next_at > Instant::now() + schedule.saved {
                sleep_until(*next_at - schedule.saved).await;
            }
            let callers =
                (schedule.callers.swap(0, Ordering::Relaxed).max(1) - schedule.free).min(schedule.crowd);
            *next_at = Instant::now().max(*next_at) + schedule.interval * callers / schedule.crowd;
            schedule.begun.fetch_max(number, Ordering::SeqCst);
            drop(next_at);
            read.await
        };
        self.readings.share(number, reading).await.expect("readings take turns, so few are under way")
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Takes a second, and returns how many calls began before it.
    fn call(count: &Arc<AtomicU64>) -> impl Future<Output = u64> + use<> {
        let count = count.clone();
        async move {
            let earlier = count.fetch_add(1, Ordering::SeqCst);
            sleep(SECOND).await;
            earlier
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_shared_by_key_outlives_its_caller_and_is_then_forgotten() {
        let (calls, count) = (SingleFlight::default(), Arc::default());
        assert!(timeout(SECOND / 2, calls.share('a', call(&count))).await.is_err());
        assert_eq!(
            join_all(['a', 'b', 'b'].map(|key| calls.share(key, call(&count)))).await,
            [0, 1, 1].map(Ok)
        );
        assert_eq!(calls.share('a', call(&count)).await, Ok(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_never_gets_a_reading_that_began_before_it_called() {
        let (reading, count) = (SharedReading::new(Duration::ZERO), Arc::default());
        let read_after = async |tenths: u32| {
            sleep(SECOND / 10 * tenths).await;
            reading.get(call(&count)).await
        };
        assert_eq!(join_all([0, 1, 9, 11].map(read_after)).await, [0, 1, 1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_on_several_nodes_wait_for_about_one_interval_of_a_reading_that_the_nodes_share() {
        let (shared, nodes) =
            (Arc::new(SharedReading::new(SECOND)), [0; 2].map(|_| SharedReading::in_front_of(SECOND)));
        let wait = async |number: u32| {
            sleep(SECOND / 27 * number).await;
            let (began, shared) = (Instant::now(), shared.clone());
            let read = async move { shared.get(async { Instant::now() }).await };
            nodes[number as usize % 2].get(read).await.checked_duration_since(began).expect("it is not stale")
        };
        let longest = join_all((0..200).map(wait)).await.into_iter().max().unwrap();
        assert!(longest < SECOND * 12 / 10, "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_for_nothing_and_the_average_keeps_to_the_interval() {
        let reading = SharedReading::with_bursts(SECOND, 5);
        for _ in 0..2 {
            let (began, mut seconds) = (Instant::now(), Vec::new());
            for _ in 0..9 {
                seconds.push(reading.get(async move { began.elapsed().as_secs() }).await);
            }
            assert_eq!(seconds, [0, 0, 0, 0, 0, 0, 1, 2, 3]);
            sleep(100 * SECOND).await;
        }
    }
}
