//! How many subscriptions a node can keep on time, as it finds by failing to.
//!
//! Keeping new queries waiting stops an overload from growing, and holding the log gets a node through one that ends. Neither helps
//! a node that already has more than it can serve. It must give some up, or all would be ever later.

use std::time::Duration;

use sv_model::Position;
use tokio::time::Instant;

use crate::lag::Lag;
use crate::refusal::Refusal;

pub(crate) const OVER_CAPACITY: Refusal =
    Refusal::Unavailable("this node has more queries than it can keep up with");

const PERIOD: Duration = Duration::from_secs(10);
const ON_TIME: Duration = Duration::from_secs(1);
/// A node that gains this much in a period is catching up.
const GAIN: Duration = Duration::from_secs(1);
/// How many more periods must have gone badly than well. A node that has a ceiling knows that this is no burst.
const STRIKES: u32 = 6;
const STRIKES_UNDER_A_CEILING: u32 = 2;
/// So few subscriptions are not what makes a node late.
const LOWEST_CEILING: usize = 64;

#[derive(Default)]
pub(crate) struct Capacity {
    ceiling: Option<usize>,
    /// When this period began, with the lag and the frontier then.
    period: Option<(Instant, Duration, Position)>,
    /// How many ticks it has had, and at how many of them the engine was idle.
    ticks: (u32, u32),
    strikes: u32,
}

impl Capacity {
    pub fn allows(&self, count: usize) -> bool {
        self.ceiling.is_none_or(|ceiling| count <= ceiling)
    }

    /// Returns how many of the node's `count` subscriptions to end. That is no more than are late.
    pub fn tick(&mut self, lateness: &Lag, frontier: Position, count: usize) -> usize {
        let lag = lateness.of_node();
        let next = (Instant::now(), lag, frontier);
        let (began, former_lag, former_frontier) = *self.period.get_or_insert(next);
        self.ticks = (self.ticks.0 + 1, self.ticks.1 + u32::from(lateness.busy_for.is_zero()));
        if began.elapsed() < PERIOD {
            return 0;
        }
        self.period = Some(next);
        let (ticks, idle_ticks) = std::mem::take(&mut self.ticks);
        if lag < ON_TIME {
            let raise =
                |ceiling| if 4 * idle_ticks > 3 * ticks { 3 * ceiling } else { ceiling + ceiling / 8 };
            self.strikes = 0;
            self.ceiling = self.ceiling.map(raise).filter(|ceiling| count > ceiling / 4);
        } else if lateness.overload().is_none() || lag + GAIN < former_lag {
            self.strikes = self.strikes.saturating_sub(1);
        } else {
            // A standstill is one large transaction, which will end.
            self.strikes += u32::from(frontier != former_frontier);
        }
        if self.strikes < if self.ceiling.is_some() { STRIKES_UNDER_A_CEILING } else { STRIKES } {
            return 0;
        }
        self.strikes = STRIKES_UNDER_A_CEILING - 1;
        let excess = (count as f64 * lateness.late_share().min(0.25)) as usize;
        count.saturating_sub(*self.ceiling.insert((count - excess).max(LOWEST_CEILING)))
    }
}
