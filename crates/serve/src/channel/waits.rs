//! How a channel waits for the shapes that hold back its next checkpoint.
//!
//! On a busy node, one of a dozen lanes is nearly always a moment behind. The channel then waits for the slowest lane,
//! which costs nobody else anything. Only if that takes long does it ask the engine about each of its own subscriptions.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use sv_model::Position;
use tokio::task::unconstrained;
use tokio::time::{Instant, Sleep, sleep};

use crate::feed::Feed;
use crate::lane::{Frontier, Lane};
use crate::listeners::Wakeup;

/// A lane may be waiting for somebody else's locked table.
const LANE_PATIENCE: Duration = Duration::from_millis(40);
/// The wait doubles each time that a channel has asked, since a node that is late must not be asked more for that.
const MOST_DOUBLINGS: u32 = 4;

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.set();
    }
}

#[derive(Default)]
pub(super) struct Waits {
    /// The position that the shapes are to reach. It stays until they have, or one slow shape would have all the others
    /// asked again at every batch.
    pub goal: Position,
    /// When it next asks, and how often it has for this goal.
    patience: Option<Pin<Box<Sleep>>>,
    times_asked: u32,
    /// The frontiers that will wake the channel when they leave these positions.
    awaited: Vec<(Weak<Frontier>, Position)>,
}

impl Waits {
    pub fn aim_for(&mut self, goal: Position) {
        (self.goal, self.patience, self.times_asked) = (goal, None, 0);
    }

    /// Has the channel woken when it may be able to go on. Each feed that is short of the goal comes with whether it is
    /// among the slowest. A lane that is short of `long_ago` is asked about at once.
    pub fn watch<'a>(
        &mut self,
        feeds: impl Iterator<Item = (&'a Feed, bool)> + Clone,
        long_ago: Position,
        wakeup: &Arc<Wakeup>,
    ) {
        if feeds.clone().next().is_none() {
            return;
        }
        self.awaited.retain(|(it, position)| it.upgrade().is_some_and(|it| it.get() == *position));
        let (waker, mut is_new) = (Waker::from(wakeup.clone()), false);
        let is_stuck =
            |(feed, _): (&Feed, _)| feed.idle_lane().is_some_and(|lane| lane.frontier() < long_ago);
        let patience = self.patience.get_or_insert_with(|| Box::pin(sleep(LANE_PATIENCE)));
        let asks =
            patience.deadline() <= Instant::now() || self.times_asked == 0 && feeds.clone().any(is_stuck);
        if asks {
            self.times_asked += 1;
            patience
                .as_mut()
                .reset(Instant::now() + LANE_PATIENCE * (1 << self.times_asked.min(MOST_DOUBLINGS)));
        }
        if unconstrained(patience).poll_unpin(&mut Context::from_waker(&waker)).is_ready() {
            wakeup.set();
        }
        for (feed, is_slowest) in feeds {
            let Some((frontier, at, is_held)) = feed.idle_lane().map(Lane::limit) else {
                is_new |= feed.client().shared.await_position(self.goal);
                continue;
            };
            is_new |= asks && is_held && feed.client().shared.await_position(self.goal);
            let is_same = |it: &(Weak<_>, _)| (it.0.as_ptr(), it.1) == (Arc::as_ptr(frontier), at);
            // A lane that is at zero may stay there. Its tails change when they leave it.
            if at > feed.progress().complete() {
                wakeup.set();
            } else if is_slowest && at.0 > 0 && !self.awaited.iter().any(is_same) {
                frontier.wake_after(at, waker.clone());
                self.awaited.push((Arc::downgrade(frontier), at));
                is_new = true;
            }
        }
        if is_new {
            metrics::counter!("sharedview_channel_waits_total").increment(1);
        }
    }
}
