//! How large a share of the conversations a serve node gets.
//!
//! All nodes have the same until one has been nearly full for seconds while another has had room. So nobody moves for a
//! difference that costs no time, for a swing of the loads, or when all are overloaded. Edges hear the same loads, and so come
//! to nearly the same weights without conferring.

use std::time::Duration;

use tokio::time::Instant;

/// The mean load follows a change within about this long.
const SMOOTHING: Duration = Duration::from_secs(3);
/// These are percentages of a node's time. It is full from the first on, and until it is below the second.
pub const FULL: u8 = 80;
const ROOM: f64 = 70.0;
/// A full node sheds if another is this much below it.
const MARGIN: f64 = 25.0;
/// A node takes back only as much as would have left it below this.
const EASY: f64 = 60.0;
/// Its mean load must have been that high for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// It sheds again only once the last moves show in its load, and takes back only after much longer.
const SHEDDING_PERIOD: Duration = Duration::from_secs(4);
const REGAINING_PERIOD: Duration = Duration::from_secs(20);
/// Each step is a factor. A node sheds a third of its weight at a time, and at most triples it.
const STEP: f64 = 0.9;
const STEPS_DOWN: u8 = 4;
const STEPS_UP: f64 = 10.0;
const MOST_STEPS: u8 = 24;

pub struct Weight {
    /// How many steps it is below the full weight.
    steps: u8,
    load: f64,
    is_full: bool,
    high_for: Duration,
    /// When the steps were last reviewed, and the highest mean load since then.
    reviewed: Instant,
    peak: f64,
}

impl Weight {
    pub fn new(load: u8) -> Weight {
        let (steps, high_for, peak) = Default::default();
        Weight { steps, load: load.into(), is_full: load >= FULL, high_for, reviewed: Instant::now(), peak }
    }

    /// The node has had this load for so long.
    pub fn note(&mut self, load: u8, time: Duration) {
        self.load += (f64::from(load) - self.load) * time.div_duration_f64(SMOOTHING).min(1.0);
        self.peak = self.peak.max(self.load);
        self.high_for = if self.load >= FULL.into() { self.high_for + time } else { Duration::ZERO };
        self.is_full = self.load >= if self.is_full { ROOM } else { FULL.into() };
    }

    pub fn load(&self) -> f64 {
        self.load
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether it has lost weight, and is still full.
    pub fn is_shedding(&self) -> bool {
        self.steps > 0 && self.is_full
    }

    pub fn steps(&self) -> u8 {
        self.steps
    }

    /// `least` is the load of the emptiest node that would get what this one sheds.
    pub fn revise(&mut self, least: f64, now: Instant) {
        let must_shed = self.high_for >= PATIENCE && least < ROOM.min(self.load - MARGIN);
        self.steps = if must_shed && (self.steps == 0 || now - self.reviewed >= SHEDDING_PERIOD) {
            MOST_STEPS.min(self.steps + STEPS_DOWN)
        } else if now - self.reviewed >= REGAINING_PERIOD {
            self.steps.saturating_sub((self.peak.max(1.0) / EASY).log(STEP).min(STEPS_UP) as u8)
        } else {
            return;
        };
        (self.reviewed, self.peak) = (now, 0.0);
    }
}

/// Weighted rendezvous hashing: a node has the highest result for a share of the hashes that is in proportion to its weight,
/// and a change of one weight moves conversations only to or from that node. Among equal weights the scores alone decide.
pub fn weigh(score: u64, steps: u8) -> u64 {
    // The bits of positive numbers are in their order.
    (STEP.powi(steps.into()) / (u64::MAX as f64 / score as f64).ln()).to_bits()
}

#[cfg(test)]
mod tests {
    use sv_ports::NodeId;

    use super::*;

    /// Each node's load in each second, when all the conversations would give it so many percent.
    async fn loads(weights: &mut [Weight; 3], costs: [usize; 3], seconds: usize) -> Vec<[u8; 3]> {
        let (mut all, second) = (Vec::new(), Duration::from_secs(1));
        for _ in 0..seconds {
            let owner = |hash| {
                (0..3).max_by_key(|node| weigh(NodeId(*node as u64).score(hash), weights[*node].steps))
            };
            let share = |node| (0..3000).filter(|hash| owner(*hash) == Some(node)).count();
            let loads = [0, 1, 2].map(|node| (costs[node] * share(node) / 3000).min(100) as u8);
            tokio::time::advance(second).await;
            weights.iter_mut().zip(loads).for_each(|(weight, load)| weight.note(load, second));
            let least = weights.iter().map(Weight::load).fold(f64::MAX, f64::min);
            weights.iter_mut().for_each(|weight| weight.revise(least, Instant::now()));
            all.push(loads);
        }
        all
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_with_a_third_of_its_cpu_sheds_what_it_cannot_carry_and_takes_it_back_later() {
        let mut weights = [40; 3].map(Weight::new);
        let slow = loads(&mut weights, [360, 120, 120], 60).await;
        assert!(slow[8..].iter().all(|it| *it == slow[8] && it.iter().all(|load| *load < FULL)), "{slow:?}");
        loads(&mut weights, [120; 3], 60).await;
        assert!(weights.iter().all(|it| it.steps == 0));
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_moves_if_all_have_room_or_none_has() {
        for costs in [[200, 30, 30], [400, 270, 300]] {
            let all = loads(&mut [90; 3].map(Weight::new), costs, 20).await;
            assert!(all.iter().all(|it| *it == all[0]), "{all:?}");
        }
    }
}
