//! Runs the rounds of a worker's [`Scheduler`], which shares out the work that is done outside the engine.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sv_engine::TICK;
use sv_limits::Scheduler;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

/// About how long one of the scheduler's turns takes.
const TURN_TIME: Duration = Duration::from_micros(250);
/// Turns get one part in this many of a busy worker. With none, a storm's lenses would wait for as long as the load lasts.
const SHARE: u32 = 4;

/// A round begins at each tick, and whenever all the other tasks have had their turn and somebody still waits. The longer
/// those took, the more turns it has. An idle worker therefore gives one turn after another, and a change waits for only one.
pub(super) async fn run(scheduler: Arc<Scheduler>) -> Infallible {
    loop {
        _ = timeout(TICK, scheduler.is_wanted()).await;
        let mut turns = 1;
        loop {
            let began = Instant::now();
            if scheduler.next_round(turns) == 0 {
                break;
            }
            yield_now().await;
            // A process that was paused owes nobody that time.
            turns = 1 + began.elapsed().min(TICK).div_duration_f64(SHARE * TURN_TIME) as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::FutureExt;
    use sv_model::Priority;

    use super::*;

    /// The first poll moves the clock, and the rest would only yield.
    fn work(time: Duration) {
        tokio::time::advance(time).now_or_never();
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_queue_get_a_quarter_of_a_busy_worker_and_all_of_an_idle_one() {
        for (slice_ms, shares) in [(0, 0.99..1.01), (2, 0.2..0.35), (20, 0.2..0.3)] {
            let (scheduler, done) = (Scheduler::new(0, 1), Arc::new(AtomicU32::new(0)));
            let (mut tasks, began) = (tokio::task::JoinSet::new(), Instant::now());
            tasks.spawn(run(scheduler.clone()));
            for user in 0..100 {
                let (fuel, done) = (scheduler.fuel(user, Priority::Move), done.clone());
                tasks.spawn(async move {
                    loop {
                        fuel.spend(1).await;
                        work(TURN_TIME);
                        done.fetch_add(1, Relaxed);
                    }
                });
            }
            while began.elapsed() < Duration::from_secs(2) {
                work(Duration::from_millis(slice_ms));
                yield_now().await;
            }
            let share = (done.load(Relaxed) * TURN_TIME).div_duration_f64(began.elapsed());
            assert!(shares.contains(&share), "{share} beside slices of {slice_ms} ms");
        }
    }
}
