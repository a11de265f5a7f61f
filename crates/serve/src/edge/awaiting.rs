//! Subscriptions whose clients wait for them to advance, as a channel's do when another of its shapes has a change.
//!
//! A busy node's lanes are nearly always a batch or two behind it. Waiting for the lane costs nothing, so the node is
//! asked for a subscription's own position only if its lane has been left further behind than that.

use std::collections::VecDeque;
use std::time::Duration;

use sv_engine::SubscriptionId;
use sv_model::Position;
use sv_ports::NodeId;
use tokio::time::Instant;

use super::{Source, State};
use crate::wire::Note;

const LANE_PATIENCE: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct Awaiting {
    /// Each with the position that its clients know it to have.
    subscriptions: Vec<(SubscriptionId, Position)>,
    /// The node's frontiers of the last [`LANE_PATIENCE`].
    frontiers: VecDeque<(Instant, Position)>,
}

impl Awaiting {
    pub fn note_frontier(&mut self, now: Instant, frontier: Position) {
        self.frontiers.push_back((now, frontier));
    }

    fn oldest_recent_frontier(&mut self, now: Instant) -> Option<Position> {
        while self.frontiers.pop_front_if(|(then, _)| now - *then > LANE_PATIENCE).is_some() {}
        self.frontiers.front().map(|(_, frontier)| *frontier)
    }
}

impl State {
    pub(super) fn await_position(&mut self, id: SubscriptionId, wanted: Position) {
        self.await_until(id, Instant::now(), |position| position >= wanted);
    }

    pub(super) fn review_awaiting(&mut self, node: NodeId, now: Instant) {
        let Some(upstream) = self.upstreams.get_mut(&node) else { return };
        upstream.awaiting.oldest_recent_frontier(now);
        for (id, known) in std::mem::take(&mut upstream.awaiting.subscriptions) {
            self.await_until(id, now, |position| position > known);
        }
    }

    fn await_until(&mut self, id: SubscriptionId, now: Instant, is_news: impl Fn(Position) -> bool) {
        // In all these cases the next update that mentions the subscription has its clients ask again.
        let Some(Source { link, key, is_followed: true }) =
            self.subscriptions.get(id).and_then(|it| it.source.as_ref())
        else {
            return;
        };
        let Some(position) = self.tails[id].tail.lock().position() else { return };
        let upstream = self.upstreams.get_mut(&link.node).expect("a source's link is open");
        let frontier = upstream.frontier.get();
        if is_news(position) {
            self.tails.prompt(id);
        } else if position < upstream.awaiting.oldest_recent_frontier(now).unwrap_or(frontier) {
            link.note(*key, Note::Await(frontier));
        } else {
            upstream.awaiting.subscriptions.push((id, position));
        }
    }
}
