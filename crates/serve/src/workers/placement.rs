//! Which worker serves each user.
//!
//! A user stays where they were put for as long as they have a client, and for a while longer, since their subscriptions
//! linger there. So the only way to even out the load is to choose well for those who are new.

use std::sync::Arc;

use sv_engine::Map;

/// Whoever has a clone keeps the user on the worker with this number.
pub(crate) type Seat = Arc<usize>;

/// A worker that is busy for more than this share of its time is given nobody, if another can be started.
const BUSY: f64 = 0.5;

/// How much a worker has to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub subscriptions: usize,
    /// The share of its recent time for which its thread was at work.
    pub busy: f64,
}

#[derive(Default)]
pub(super) struct Placement {
    /// Each has whether it has been in use since the last sweep.
    seats: Map<u64, (Seat, bool)>,
    /// By worker, how many users it has been given since its load was last measured.
    newcomers: Vec<usize>,
    loads: Vec<Load>,
}

impl Placement {
    pub fn find(&mut self, user: u64) -> Option<Seat> {
        let (seat, is_in_use) = self.seats.get_mut(&user)?;
        *is_in_use = true;
        Some(seat.clone())
    }

    /// The worker that has the most room, and whether it has none. It is full with so many subscriptions.
    pub fn emptiest(&self, most_subscriptions: usize) -> (usize, bool) {
        let fullness = |(load, newcomers): (&Load, &usize)| {
            let by_count = (load.subscriptions + newcomers) as f64 / most_subscriptions as f64;
            // A newcomer is taken to add as much as the others did, or a whole burst would go to one worker.
            let by_time = load.busy / BUSY * (1.0 + *newcomers as f64 / load.subscriptions.max(1) as f64);
            by_count.max(by_time)
        };
        let all = self.loads.iter().zip(&self.newcomers).map(fullness).enumerate();
        let (worker, fullness) = all.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a worker");
        let load = self.loads[worker];
        (
            worker,
            fullness >= 1.0
                && (load.busy >= BUSY || load.subscriptions + self.newcomers[worker] >= most_subscriptions),
        )
    }

    pub fn add_worker(&mut self) {
        self.loads.push(Load::default());
        self.newcomers.push(0);
    }

    /// Past `most_seats` a user is not remembered, and may next be put elsewhere.
    pub fn seat(&mut self, user: u64, worker: usize, most_seats: usize) -> Seat {
        let seat = Arc::new(worker);
        self.newcomers[worker] += 1;
        if self.seats.len() < most_seats {
            self.seats.insert(user, (seat.clone(), true));
        }
        seat
    }

    pub fn measure(&mut self, worker: usize, load: Load) {
        (self.loads[worker], self.newcomers[worker]) = (load, 0);
    }

    /// Forgets the users who have had no client since the last sweep.
    pub fn sweep(&mut self) {
        self.seats.retain(|_, (seat, was_in_use)| {
            let is_in_use = Arc::strong_count(seat) > 1;
            std::mem::replace(was_in_use, is_in_use) || is_in_use
        });
    }
}
