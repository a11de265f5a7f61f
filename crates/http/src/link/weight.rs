//! How large a share of the conversations a serve node gets.
//!
//! All nodes have the same until one is nearly full while another has room. So nobody moves for a difference that costs no
//! time, nor when all are overloaded. Edges hear the same loads, and so come to nearly the same weights without conferring.

use std::time::Duration;

/// It is long enough for the last revision's moves to show in the loads.
pub const PERIOD: Duration = Duration::from_secs(2);
/// These three are percentages of a node's time. It sheds above the first, if another is the second below it.
pub const FULL: u8 = 80;
const MARGIN: u8 = 25;
/// Below this it takes back what it has shed.
const EASY: u8 = 50;
/// Each step is a factor. A node sheds a third of its weight at a time, and regains a tenth.
const STEP: f64 = 0.9;
const STEPS_DOWN: u8 = 4;
const MOST_STEPS: u8 = 24;

/// How many steps it is below the full weight.
#[derive(Clone, Copy, Default)]
pub struct Weight(u8);

impl Weight {
    /// `least` is the load of the emptiest node. Returns whether the weight has changed.
    pub fn revise(&mut self, load: u8, least: u8) -> bool {
        let steps = match load {
            FULL.. if least <= load - MARGIN => MOST_STEPS.min(self.0 + STEPS_DOWN),
            ..EASY => self.0.saturating_sub(1),
            _ => self.0,
        };
        std::mem::replace(&mut self.0, steps) != steps
    }

    pub fn is_reduced(self) -> bool {
        self.0 > 0
    }

    /// Weighted rendezvous hashing: a node has the highest result for a share of the hashes that is in proportion to its
    /// weight, and a change of one weight moves conversations only to or from that node.
    pub fn apply(self, score: u64) -> u64 {
        // The bits of positive numbers are in their order.
        (STEP.powi(self.0.into()) / (u64::MAX as f64 / score as f64).ln()).to_bits()
    }
}

#[cfg(test)]
mod tests {
    use sv_ports::NodeId;

    use super::*;

    /// Each node's load after each period, when all the conversations would give it so many percent.
    fn loads(weights: &mut [Weight; 3], costs: [usize; 3], periods: usize) -> Vec<[u8; 3]> {
        let period = |_| {
            let owner =
                |hash| (0..3).max_by_key(|node| weights[*node].apply(NodeId(*node as u64).score(hash)));
            let share = |node| (0..3000).filter(|hash| owner(*hash) == Some(node)).count();
            let loads = [0, 1, 2].map(|node| (costs[node] * share(node) / 3000).min(100) as u8);
            let least = *loads.iter().min().unwrap();
            weights.iter_mut().zip(loads).for_each(|(weight, load)| _ = weight.revise(load, least));
            loads
        };
        (0..periods).map(period).collect()
    }

    #[test]
    fn a_node_with_a_third_of_its_cpu_sheds_what_it_cannot_carry_and_takes_it_back_later() {
        let mut weights = Default::default();
        let slow = loads(&mut weights, [360, 120, 120], 30);
        assert!(slow[3..].iter().all(|it| *it == slow[3] && it.iter().all(|load| *load < FULL)), "{slow:?}");
        loads(&mut weights, [120; 3], 30);
        assert!(weights.iter().all(|it| it.0 == 0));
    }

    #[test]
    fn nobody_moves_if_all_have_room_or_none_has() {
        for costs in [[200, 30, 30], [400, 270, 300]] {
            let all = loads(&mut Default::default(), costs, 10);
            assert!(all.iter().all(|it| *it == all[0]), "{all:?}");
        }
    }
}
