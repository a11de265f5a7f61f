//! What is known of a subscription's hot rows, which change far more often than a client can be sent their versions.
//!
//! Whoever meets such a backlog notes it here, so that the subscription's other feeds can give up without
//! reading any of it. See `journal/hot-rows.md`.

use parking_lot::Mutex;
use sv_engine::TICK;
use sv_model::Position;

use crate::lag::PROMISED_DELAY;
use crate::recent::RecentFrontiers;

/// Nothing is given up before it is so many ticks late.
pub(crate) const LATE_TICKS: usize = (PROMISED_DELAY.as_millis() / TICK.as_millis()) as usize;
/// Rows are not hot with fewer changes than this in a tick.
const FEWEST_CHANGES: usize = 10;
/// After so many quiet ticks, the heat before them is forgotten.
const QUIET_TICKS: usize = LATE_TICKS / 2;

/// It is boxed, since few subscriptions ever have any.
#[derive(Default)]
pub(crate) struct Heat(Mutex<Option<Box<Stretch>>>);

/// The latest part of the log in which the rows were hot.
struct Stretch {
    first: Position,
    last: Position,
    bytes_per_tick: u64,
}

impl Heat {
    /// So many changes of hot rows, whose messages have so many bytes each, have come between two positions.
    pub fn note(&self, recent: &RecentFrontiers, [first, last]: [Position; 2], [changes, bytes]: [usize; 2]) {
        let Some((from, to)) = recent.ticks_since(first).zip(recent.ticks_since(last)) else { return };
        let rate = changes / from.saturating_sub(to).max(1);
        if rate >= FEWEST_CHANGES {
            let (mut known, bytes_per_tick) = (self.0.lock(), rate as u64 * bytes as u64);
            let earlier = known
                .take()
                .filter(|it| recent.ticks_since(it.last).is_some_and(|it| it < from + QUIET_TICKS));
            let (first, last) = earlier.map_or((first, last), |it| (first.min(it.first), last.max(it.last)));
            *known = Some(Box::new(Stretch { first, last, bytes_per_tick }));
        }
    }

    /// The position of the last change that is known to be hot, or zero.
    pub fn last(&self) -> Position {
        self.0.lock().as_ref().map(|it| it.last).unwrap_or_default()
    }

    /// If a client at the position lacks hot changes, the age of the first in ticks, and about how many bytes are known.
    pub fn after(&self, recent: &RecentFrontiers, position: Position) -> Option<(usize, u64)> {
        let known = self.0.lock();
        let Stretch { first, last, bytes_per_tick } = known.as_deref().filter(|it| position < it.last)?;
        let lag = recent.ticks_since(Position(position.0 + 1).max(*first))?;
        Some((lag, bytes_per_tick * lag.saturating_sub(recent.ticks_since(*last)?).max(1) as u64))
    }
}
