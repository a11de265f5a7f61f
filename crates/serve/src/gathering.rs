//! Hands the log to a busy node's workers in fewer and larger batches.
//!
//! A batch wakes every worker, and takes each through the code and the indexes of all its plans, however little it holds. So
//! the more cores the workers keep busy, the longer the node waits between two. A node with time to spare never waits.
//!
//! A batch that comes too soon goes with the next, since a timer would beat against the source's own pace.

use std::time::Duration;

use sv_model::KeyedBatch;
use sv_ports::Pace;
use tokio::time::Instant;

const PAUSE_FOR_EACH_CORE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);
/// A batch of this size is worth its cost.
const ENOUGH_BYTES: usize = 1 << 20;

pub(crate) struct Gathering {
    due: Instant,
    /// It goes at that time if nothing follows it.
    held: Option<(KeyedBatch, Instant)>,
}

pub(crate) fn pause_for(busy_cores: f64) -> Duration {
    PAUSE_FOR_EACH_CORE.mul_f64(busy_cores).min(LONGEST_PAUSE)
}

impl Gathering {
    pub fn new() -> Gathering {
        Gathering { due: Instant::now(), held: None }
    }

    /// When [`Gathering::release`] must be called, unless a batch comes first.
    pub fn deadline(&self) -> Option<Instant> {
        self.held.as_ref().map(|(_, deadline)| *deadline)
    }

    pub fn release(&mut self) -> Option<KeyedBatch> {
        self.held.take().map(|(batch, _)| batch)
    }

    /// Returns what the workers are to be given now, in order.
    pub fn take(&mut self, batch: KeyedBatch, pause: Duration) -> impl Iterator<Item = KeyedBatch> + use<> {
        let (now, earlier) = (Instant::now(), self.held.take_if(|(held, _)| !held.can_take(&batch)));
        match &mut self.held {
            Some((held, _)) => held.take(batch),
            None => self.held = Some((batch, now + pause)),
        }
        let is_due = |(held, _): &mut (KeyedBatch, _)| now >= self.due || held.bytes() >= ENOUGH_BYTES;
        let latest = self.held.take_if(is_due);
        if latest.is_some() {
            self.due = Pace::end_of_pause(self.due, now, pause);
        }
        earlier.into_iter().chain(latest).map(|(batch, _)| batch)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sv_model::{Batch, Epoch, Mark, Position};

    use super::*;

    /// A hundred batches come so many milliseconds apart. Returns how many the workers are given.
    async fn run(apart_ms: u64, busy_cores: f64) -> usize {
        let (mut gathering, mut given) = (Gathering::new(), Vec::new());
        for number in 0..100 {
            let [from, to] = [number, number + 1].map(|it| Mark::whole(Position(it)));
            let batch = Arc::new(Batch { epoch: Epoch::default(), from, to, transactions: Vec::new() });
            given.extend(gathering.take(batch.into(), pause_for(busy_cores)));
            assert!(gathering.deadline() <= Some(Instant::now() + LONGEST_PAUSE));
            tokio::time::advance(Duration::from_millis(apart_ms)).await;
        }
        given.extend(gathering.release());
        assert!(given.is_sorted_by(|one, next| one.to == next.from));
        assert_eq!(given.iter().map(|it| it.batches().len()).sum::<usize>(), 100);
        given.len()
    }

    #[tokio::test(start_paused = true)]
    async fn batches_are_joined_only_while_the_workers_are_busy_and_the_log_is_too() {
        assert_eq!([run(4, 1.5).await, run(1, 0.0).await, run(20, 16.0).await], [100; 3]);
        assert!((48..=52).contains(&run(4, 4.0).await));
        assert!((33..=42).contains(&run(4, 16.0).await));
    }
}
