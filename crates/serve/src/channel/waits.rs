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
use tokio::time::{Sleep, sleep};

use crate::feed::Feed;
use crate::lane::Frontier;
use crate::shared::Wakeup;

/// A lane may be waiting for somebody else's locked table.
const LANE_PATIENCE: Duration = Duration::from_millis(40);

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
    patience: Option<Pin<Box<Sleep>>>,
    /// The frontiers that will wake the channel when they leave these positions.
    awaited: Vec<(Weak<Frontier>, Position)>,
}

impl Waits {
    pub fn aim_for(&mut self, goal: Position) {
        (self.goal, self.patience) = (goal, None);
    }

    /// Has the channel woken when it may be able to go on. Each feed that is short of the goal comes with whether it is
    /// among the slowest. A lane that is short of `long_ago` is not waited for.
    pub fn watch<'a>(
        &mut self,
        feeds: impl Iterator<Item = (&'a Feed, bool)>,
        long_ago: Position,
        wakeup: &Arc<Wakeup>,
    ) {
        let mut feeds = feeds.peekable();
        if feeds.peek().is_none() {
            return;
        }
        self.awaited.retain(|(it, position)| it.upgrade().is_some_and(|it| it.get() == *position));
        let (waker, mut is_new) = (Waker::from(wakeup.clone()), false);
        let patience = self.patience.get_or_insert_with(|| Box::pin(sleep(LANE_PATIENCE)));
        let is_patient = patience.poll_unpin(&mut Context::from_waker(&waker)).is_pending();
        for (feed, is_slowest) in feeds {
            let limit = feed.idle_lane().map(|lane| lane.limit());
            // An edge's tail that no node is filling has a writer that stays at zero.
            match limit.filter(|&(_, at, is_held)| at.0 > 0 && (!is_held || is_patient && at >= long_ago)) {
                None => is_new |= feed.client().shared.await_position(self.goal),
                Some((_, at, _)) if at > feed.progress().complete() => wakeup.set(),
                Some((frontier, at, _)) => {
                    let is_same = |it: &(Weak<_>, _)| (it.0.as_ptr(), it.1) == (Arc::as_ptr(frontier), at);
                    if is_slowest && !self.awaited.iter().any(is_same) {
                        frontier.wake_after(at, waker.clone());
                        self.awaited.push((Arc::downgrade(frontier), at));
                        is_new = true;
                    }
                }
            }
        }
        if is_new {
            metrics::counter!("sharedview_channel_waits_total").increment(1);
        }
    }
}
