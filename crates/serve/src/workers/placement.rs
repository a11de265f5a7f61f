//! Which worker serves each user.
//!
//! A user stays where they were put for as long as they have a client, and for a while longer, since their subscriptions
//! linger there. So the only way to even out the load is to choose well for those who are new.

use std::sync::Arc;
use std::time::Duration;

use sv_engine::Map;

/// Whoever has a clone keeps the user on the worker with this number.
pub(crate) type Seat = Arc<usize>;

/// A worker is full once it is busy for this share of its time, whatever its queries.
const BUSY: f64 = 0.5;
/// It must have had a core for this much of that time. Otherwise the process lacks cores, and another worker would only add work.
const RUNNING: f64 = 0.75;
/// All must have been that busy for some time before another is started, since it follows the log for ever after. A wave of
/// arrivals fills any number of workers, so the time triples with each, from the first of these to the second.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

/// How much a worker has to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// Its subscriptions, and what its narrowed queries and those that it may have to take over are worth in subscriptions.
    pub queries: usize,
    /// The share of its recent time for which its thread was at work.
    pub busy: f64,
    /// The part of that share for which it had a core.
    pub running: f64,
    pub view_bytes: usize,
    /// Whether it has lately refused a query because the node's views had no room.
    pub lacks_room: bool,
}

pub(super) struct Placement {
    /// [`crate::config::Config::worker_queries`].
    step: usize,
    /// Past this many, a user is not remembered, and may next be put elsewhere.
    most_seats: usize,
    /// Each has whether it has been in use since the last sweep.
    seats: Map<u64, (Seat, bool)>,
    /// By worker, its load and how many users it has been given since that was measured.
    loads: Vec<(Load, usize)>,
    /// For how much longer all have been full than not, since the last was started.
    full_for: Duration,
}

impl Placement {
    pub fn new(step: usize, most_seats: usize) -> Placement {
        Placement { step, most_seats, seats: Map::default(), loads: Vec::new(), full_for: Duration::ZERO }
    }

    /// `add_worker` is called if they are full on average, and says whether it has started another.
    pub fn place(&mut self, user: u64, add_worker: impl FnOnce() -> bool) -> Seat {
        if let Some((seat, is_in_use)) = self.seats.get_mut(&user)
            && !is_closed(&self.loads, **seat)
        {
            *is_in_use = true;
            return seat.clone();
        }
        let open = Vec::from_iter((0..self.loads.len()).filter(|it| !is_closed(&self.loads, *it)));
        let emptiest = open.iter().copied().min_by(|a, b| self.fullness(*a).total_cmp(&self.fullness(*b)));
        let mut worker = emptiest.expect("the worker with the largest views is open");
        // In a wave the newest worker cannot take everybody, so the others would grow for as long as it took to fill.
        let queries: usize = self.loads.iter().map(|(load, newcomers)| load.queries + newcomers).sum();
        let is_due = self.full_for >= self.patience() || queries >= self.loads.len() * self.most_queries();
        if open.len() == self.loads.len() && is_due && add_worker() {
            (worker, self.full_for) = (self.loads.len(), Duration::ZERO);
            self.measure(worker, Load::default());
        }
        self.loads[worker].1 += 1;
        let seat = Seat::new(worker);
        if self.seats.len() < self.most_seats || self.seats.contains_key(&user) {
            self.seats.insert(user, (seat.clone(), true));
        }
        seat
    }

    /// Each worker follows the log and keeps the large views, while a storm or a takeover lasts as long as one worker's share
    /// of it. So their number grows with the square root of the queries (journal/following-the-log.md).
    fn most_queries(&self) -> usize {
        (self.step * self.loads.len()).max(1)
    }

    fn patience(&self) -> Duration {
        PATIENCE[1].min(PATIENCE[0].saturating_mul(3u32.saturating_pow(self.loads.len() as u32 - 1)))
    }

    /// Call it after each measurement of all the workers.
    pub fn pass(&mut self, time: Duration) {
        let is_full = |worker: usize| {
            let Load { busy, running, .. } = self.loads[worker].0;
            self.has_most_queries(worker) || busy >= BUSY && running >= RUNNING * busy
        };
        self.full_for = match (0..self.loads.len()).all(is_full) {
            true => self.patience().min(self.full_for + time),
            false => self.full_for.saturating_sub(time),
        };
    }

    pub fn mean_busy(&self) -> f64 {
        self.loads.iter().map(|(load, _)| load.busy).sum::<f64>() / self.loads.len() as f64
    }

    fn has_most_queries(&self, worker: usize) -> bool {
        let (load, newcomers) = self.loads[worker];
        load.queries + newcomers >= self.most_queries()
    }

    /// A newcomer is taken to cost as much as the others have, or a whole burst of them would go to one worker.
    fn fullness(&self, worker: usize) -> f64 {
        let (Load { queries, busy, .. }, newcomers) = self.loads[worker];
        let count = (queries + newcomers) as f64;
        count / self.most_queries() as f64 + busy * (count + 1.0) / (queries + 1) as f64
    }

    pub fn measure(&mut self, worker: usize, load: Load) {
        self.loads.resize(self.loads.len().max(worker + 1), Default::default());
        self.loads[worker] = (load, 0);
    }

    /// Forgets the users who have had no client since the last sweep.
    pub fn sweep(&mut self) {
        self.seats.retain(|_, (seat, was_in_use)| {
            let is_in_use = Arc::strong_count(seat) > 1;
            std::mem::replace(was_in_use, is_in_use) || is_in_use
        });
    }
}

/// Each worker has its own copy of a view, and the node may have room for only some copies of a large one. A worker that
/// has had no room, and has far less than another, sends its users' next requests to the rest.
fn is_closed(loads: &[(Load, usize)], worker: usize) -> bool {
    let own = loads[worker].0;
    own.lacks_room && loads.iter().any(|(other, _)| other.view_bytes > 2 * own.view_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_loads<const N: usize>(loads: [Load; N]) -> Placement {
        let mut placement = Placement::new(100, 1000);
        loads.into_iter().enumerate().for_each(|(worker, load)| placement.measure(worker, load));
        placement
    }

    #[test]
    fn another_worker_is_started_only_when_they_are_full_of_queries_or_all_have_long_been_full_of_work() {
        for (queries, [busy, running], seconds, expected) in [
            (199, [0.4; 2], 99, 0),
            (200, [0.0; 2], 0, 2),
            (1, [0.5; 2], 5, 1),
            (1, [0.5; 2], 6, 2),
            (1, [1.0, 0.6], 99, 0),
        ] {
            let full = Load { queries: 200, ..Load::default() };
            let mut placement = with_loads([full, Load { queries, busy, running, ..Load::default() }]);
            placement.pass(Duration::from_secs(seconds));
            assert_eq!(*placement.place(7, || true), expected);
        }
    }

    #[test]
    fn the_others_do_not_overflow_while_the_newest_is_too_busy_to_fill() {
        let (full, newest) =
            (Load { queries: 390, ..Load::default() }, Load { queries: 10, busy: 1.0, ..Load::default() });
        assert_eq!(*with_loads([full, newest]).place(7, || true), 2);
    }

    #[test]
    fn a_large_node_has_twice_the_workers_for_four_times_the_queries() {
        for (users, workers) in [(100, 1), (400, 2), (1600, 4), (6400, 8)] {
            let mut placement = with_loads([Load::default()]);
            (0..users).for_each(|user| drop(placement.place(user, || true)));
            assert_eq!(placement.loads.len(), workers);
        }
    }

    #[test]
    fn a_burst_of_users_is_shared_among_the_workers() {
        let mut placement = with_loads([Load { queries: 50, busy: 0.1, ..Load::default() }; 4]);
        let mut counts = [0; 4];
        (0..400).for_each(|user| counts[*placement.place(user, || false)] += 1);
        assert_eq!(counts, [100; 4]);
    }

    #[test]
    fn a_user_stays_while_they_have_a_client_and_for_one_whole_period_more() {
        let mut placement = with_loads([Load::default()]);
        let _client = placement.place(1, || false);
        placement.place(2, || false);
        placement.measure(0, Load { queries: 100, ..Load::default() });
        placement.sweep();
        assert_eq!(*placement.place(2, || true), 0);
        (0..2).for_each(|_| placement.sweep());
        assert_eq!([1, 2].map(|user| *placement.place(user, || true)), [0, 1]);
    }
}
