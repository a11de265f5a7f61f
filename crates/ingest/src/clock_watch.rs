//! Remembers how the source's clock has been set, so that a node can tell when its commits were really made.
//!
//! A *setting* is the source's time less this process's monotonic time. It changes when that clock is stepped, or when
//! another server is promoted. The times that come with the stream will not do, since a backlog makes those look slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_ports::{IngestError, Outage, SharedReading};
use tokio::time::Instant;

use crate::leadership::Leadership;

/// How often the leader reads the clock by itself.
pub const INTERVAL: Duration = Duration::from_secs(1);
/// Callers share a reading for this long.
const SHARED_FOR: Duration = Duration::from_millis(100);
/// A slower reading says too little of when the source made it.
const SLOWEST_READING: Duration = Duration::from_secs(1);
const STEP_MICROS: i64 = 500_000;
const MOST_SETTINGS: usize = 4096;

pub struct ClockWatch {
    began: Instant,
    /// When each setting was last seen, by its number of steps.
    settings: Mutex<BTreeMap<i64, Instant>>,
    reading: SharedReading<Result<(), IngestError>>,
}

impl Default for ClockWatch {
    fn default() -> ClockWatch {
        ClockWatch {
            began: Instant::now(),
            settings: Mutex::default(),
            reading: SharedReading::new(SHARED_FOR),
        }
    }
}

impl ClockWatch {
    /// Notes the present setting.
    pub async fn read(self: Arc<Self>, leadership: Arc<Leadership>) -> Result<(), IngestError> {
        let this = self.clone();
        let read = async move {
            let asked = Instant::now();
            match leadership.while_leading(leadership.session.clock()).await? {
                Some(_) if asked.elapsed() > SLOWEST_READING => {
                    return Err(Outage::Source("it is slow to tell the time".into()).into());
                }
                Some(time) => this.note(time, asked + asked.elapsed() / 2),
                None => {}
            }
            Ok(())
        };
        self.reading.get(read).await
    }

    fn note(&self, time: i64, at: Instant) {
        let setting = time - (at - self.began).as_micros() as i64;
        let mut settings = self.settings.lock();
        settings.insert((setting + STEP_MICROS / 2).div_euclid(STEP_MICROS), at);
        if settings.len() > MOST_SETTINGS {
            let oldest = settings.values().min().copied();
            settings.retain(|_, seen| Some(*seen) != oldest);
        }
    }

    /// [`sv_ports::Ingest::clock_range`], as far as this process has seen.
    pub fn range(&self, age: Duration) -> Option<[i64; 2]> {
        let settings = self.settings.lock();
        let age = age.saturating_add(INTERVAL + SLOWEST_READING);
        let recent = settings.iter().filter(|(_, seen)| seen.elapsed() <= age).map(|(steps, _)| *steps);
        let ends = [recent.clone().min()?, recent.max()?];
        Some(ends.map(|steps| steps * STEP_MICROS + self.began.elapsed().as_micros() as i64))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_setting_that_has_been_corrected_counts_only_for_the_time_that_it_was_in_force() {
        let watch = ClockWatch::default();
        for (second, error) in [(0, 0), (100, -30), (200, 60), (300, 0)] {
            watch.note((second + error) * 1_000_000, Instant::now());
            sleep(Duration::from_secs(100)).await;
        }
        let errors = |age| watch.range(Duration::from_secs(age)).unwrap().map(|it| it / 1_000_000 - 400);
        assert_eq!([150, 250, 350].map(errors), [[0, 0], [0, 60], [-30, 60]]);
    }
}
