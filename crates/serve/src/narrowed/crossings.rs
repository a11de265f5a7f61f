//! Bounds the memory of the lenses that are crossing gaps. Each reads and keeps rows of its own, and one commit can send any number
//! of them across at once. A lens for which there is no room gives up, since subscriptions share those rows.

use sv_engine::{Event, Threshold};
use sv_limits::{Account, Charge, Class};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::Stop;
use crate::config::Config;

/// A lens has a page of rows from each side of the gap, and copies of those that it keeps.
const PAGES: usize = 4;
const NO_ROOM: Stop = Stop::GivesUp("crowded_gap");

pub(crate) struct Crossings {
    turns: Semaphore,
    all_turns: usize,
    wait: Threshold<std::time::Duration>,
    account: Account,
    bytes_each: usize,
}

pub(crate) struct Crossing<'a> {
    _turn: SemaphorePermit<'a>,
    charge: Charge,
}

impl Crossings {
    pub fn new(config: &Config) -> Crossings {
        let (turns, bytes_each) = (config.tuning.crossings.get(), PAGES * config.page_bytes);
        Crossings {
            turns: Semaphore::new(turns),
            all_turns: turns,
            wait: config.tuning.crossing_wait.clone(),
            account: config.account.child(config.buffer_bytes.max(turns * bytes_each)),
            bytes_each,
        }
    }

    pub fn turns_taken(&self) -> usize {
        self.all_turns - self.turns.available_permits()
    }

    pub async fn begin(&self) -> Result<Crossing<'_>, Stop> {
        let turn = timeout(self.wait.get(), self.turns.acquire()).await;
        self.wait.count(turn.is_err());
        let turn = turn.map_err(|_| NO_ROOM)?.expect("it is never closed");
        let charge = self.account.reserve(Class::Work, self.bytes_each).map_err(|_| NO_ROOM)?;
        Ok(Crossing { _turn: turn, charge })
    }
}

impl Crossing<'_> {
    /// The charge for the events that it has made, which must be kept until they have been sent.
    pub fn finish(mut self, events: &[Event]) -> Result<Charge, Stop> {
        self.charge.resize(events.iter().map(Event::charge).sum()).map_err(|_| NO_ROOM)?;
        Ok(self.charge)
    }
}
