//! Work takes virtual time, so that a process can have more of it than it can do.
//!
//! Each process has one core. Its work is counted and never timed, so a seed still replays exactly. A charge moves the
//! process's clock on at once, and a process whose clock is ahead of the world's sits out its turns.
//!
//! The prices are roughly what a release build takes. Work that nothing counts is free, so a new kind needs a price here.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

const fn nanoseconds(count: u64) -> Duration {
    Duration::from_nanos(count)
}

/// What each increment of a metric costs.
pub const METRICS: [(&str, Duration); 3] = [
    ("sharedview_engine_work_total", nanoseconds(80)),
    ("sharedview_ingest_changes_total", nanoseconds(7_000)),
    ("sharedview_store_changes_total", nanoseconds(5_000)),
];
/// Decoding the log, and finding what it concerns.
pub const LOG_BYTE: Duration = nanoseconds(10);
/// Each end pays for a call between nodes, and for each group and row of a read.
pub const CALL: Duration = nanoseconds(25_000);
pub const GROUP_OR_ROW: Duration = nanoseconds(1_000);
/// A write to a client's socket, and each row in it.
const WRITE: Duration = nanoseconds(16_000);
const MESSAGE: Duration = nanoseconds(300);

/// Timers are no finer than this.
const RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
pub struct Core {
    /// How many times the price everything takes. With zero, work is free.
    pub slowness: u32,
    /// A further factor, which lasts until a moment. Work that is under way then goes on at the usual speed.
    pub slow_spell: Option<(u32, Instant)>,
    /// What has been charged, and is not yet on the clock.
    owed: Duration,
}

thread_local! {
    static RUNNING: Cell<Core> = Cell::default();
}

impl Core {
    /// Has this core pay for all that is charged during the turn.
    pub fn take_turn(&mut self, turn: impl FnOnce()) {
        RUNNING.set(*self);
        turn();
        *self = RUNNING.take();
    }
}

pub fn charge(price: Duration, count: usize) {
    let mut core = RUNNING.get();
    let time = price * core.slowness * count as u32;
    if let Some((factor, end)) = core.slow_spell {
        core.owed += (factor - 1) * time.min((end - (Instant::now() + core.owed)) / factor);
    }
    core.owed += time;
    if core.owed >= RESOLUTION {
        // The first poll moves the clock, and the rest would only yield.
        tokio::time::advance(std::mem::take(&mut core.owed)).now_or_never();
    }
    RUNNING.set(core);
}

pub fn charge_write(messages: usize) {
    charge(WRITE + MESSAGE * messages as u32, 1);
}
