//! Gives up the work that the node cannot get through: subscriptions beyond its [capacity](crate::capacity), and backlogs of
//! [hot rows](crate::heat).

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::Input;

use super::State;
use crate::capacity::OVER_CAPACITY;
use crate::heat::LATE_TICKS;
use crate::lag::Lag;
use crate::tail::MESSAGE_BYTES;

impl State {
    /// It is called at each tick. A client that starts again then finds its subscription at the head.
    pub fn give_up_outrun(&mut self) {
        let span = [self.front.recent.ticks_ago(LATE_TICKS), self.engine.mark().frontier()];
        if self.is_outrun {
            let abandoned = self.abandoned_catch_ups();
            self.is_outrun = !self.requests.is_empty();
            self.step(Input::Abandoned(abandoned));
        }
        for (id, [changes, row_bytes]) in self.engine.outrun(span[0]) {
            self.is_outrun = true;
            self.tails[id].heat.note(&self.front.recent, span, [changes, MESSAGE_BYTES as usize + row_bytes]);
            self.step(Input::GiveUp(id));
        }
    }

    /// It is called at each tick. Those with no client go first, then those furthest behind, and then the newest.
    pub fn end_excess(&mut self, lag: &Lag) {
        let excess = self.capacity.tick(lag, self.engine.mark().frontier(), self.subscriptions.len());
        if excess == 0 {
            return;
        }
        tracing::warn!(
            queries = excess,
            "this node is not catching up, and is giving up queries: add serve nodes"
        );
        let mut all = Vec::from_iter(self.subscriptions.keys());
        all.sort_by_cached_key(|&id| {
            let has_client = self.tails[id].clients.load(Relaxed) > 0;
            (has_client, self.engine.position_of(id), Reverse(self.subscriptions[id].made))
        });
        for id in all.into_iter().take(excess) {
            self.tails[id].ended.get_or_init(|| Box::new(OVER_CAPACITY));
            self.step(Input::Unsubscribe(id));
        }
    }
}
