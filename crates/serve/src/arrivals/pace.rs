//! How fast a worker takes on clients that another node is still serving.
//!
//! Each such move loads views or catches up, and so costs the worker and the stores more than leaving the client where it is. If
//! moves went on while those are late, they would make them later, and cause more moves. So only a *window* of them may be under
//! way. It closes when the worker is late, shrinks while the moves are slow, and takes seconds to open again.

use std::time::Duration;

use tokio::time::Instant;

use super::{EASY_LAG, Queue};

/// Work that lasts even longer, as for a client that does not read, gives up its places and no longer counts as slow.
const LONGEST: Duration = Duration::from_secs(5);
/// The window is halved at each tick at which slow work has over one part in this many of the widest.
const SLOW_SHARE: usize = 8;
/// Otherwise it grows by one part in the first of these, and one part in the second of the widest.
const GROWTH: [usize; 2] = [8, 128];
/// Moves that nobody waits for may fill the window this often in a tick. So few begin before the stores are known to be late.
const FILLS_PER_TICK: usize = 2;

/// The sizes are in places.
#[derive(Default)]
pub(super) struct Pace {
    widest: usize,
    window: usize,
}

impl Pace {
    pub fn new(widest: usize) -> Pace {
        Pace { widest, window: widest }
    }

    pub fn is_open(&self) -> bool {
        self.window > 0
    }

    /// The last of the queues is for the moves that nobody waits for.
    pub fn tick(&mut self, is_late: bool, queues: &mut [Queue]) {
        let now = Instant::now();
        queues.iter_mut().for_each(|queue| queue.take_back_places(now, LONGEST));
        let under_way = queues.iter().flat_map(|queue| queue.under_way.values());
        let slow: usize =
            under_way.filter(|(began, _)| now - *began > EASY_LAG).map(|(_, places)| places).sum();
        self.window = match slow > self.widest / SLOW_SHARE {
            _ if is_late => 0,
            true => self.window / 2,
            false => self.widest.min(self.window + self.window / GROWTH[0] + self.widest.div_ceil(GROWTH[1])),
        };
        queues.iter_mut().for_each(|queue| queue.places = self.window);
        queues.last_mut().into_iter().for_each(|queue| queue.allowance = Some(FILLS_PER_TICK * self.window));
    }
}
