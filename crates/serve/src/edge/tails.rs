//! Applies a node's updates to the edge's tails.

use std::sync::Arc;
use std::time::Duration;

use sv_engine::{Ending, SubscriptionId};
use sv_model::{Position, planted};
use sv_ports::NodeId;
use tokio::time::Instant;

use super::crowds::Recipients;
use super::link::Link;
use super::{Source, State};
use crate::outbox::Key;
use crate::refusal::Refusal;
use crate::wire::{Condition, EventReader, Frontiers, Note, TailChange, Update};

/// A large transaction raises the bound on the tails by this factor and for this long, as it does on a serve node.
const BURST: usize = 8;
const BURST_TIME: Duration = Duration::from_secs(10);

impl State {
    /// It fails if the link must be dropped.
    pub(super) fn apply(&mut self, node: NodeId, update: Update, events: &EventReader) -> Result<(), String> {
        let (now, former_bytes) = (Instant::now(), self.tails.bytes());
        if let Some(upstream) = self.upstreams.get_mut(&node) {
            upstream.heard = now;
            if std::mem::replace(&mut upstream.is_failing, update.is_failing) != update.is_failing {
                upstream.judged = now;
            }
            // Spares are the first work that an overloaded node can do without, and one that is leaving waits for them to go.
            if std::mem::replace(&mut upstream.condition, update.condition) != update.condition
                && matches!(update.condition, Condition::Busy | Condition::Leaving)
            {
                self.drop_spares_on(node);
            }
        }
        if update.has_failed_read {
            self.front.note_failed_read();
        }
        self.follow_log(node, update.log)?;
        for (key, refusal) in update.ended {
            let Some(&id) = self.upstreams[&node].subscriptions.get(&key) else { continue };
            // The edge hears of these from the log, if they concern more than that node.
            match Refusal::from(refusal) {
                _ if self.subscriptions[id].spare_node() == Some(node) => self.drop_spare(id),
                own if [Ending::Restarted, Ending::NewIncarnation].map(Refusal::from).contains(&own) => {
                    self.detach(id)
                }
                refusal => self.end(id, refusal),
            }
        }
        let upstream = self.upstreams.get_mut(&node).expect("its log was just followed");
        let (mut recipients, mut crowd) = (Recipients::default(), None);
        for (key, change) in update.tails {
            let Some(&id) = upstream.subscriptions.get(&key) else { continue };
            self.subscriptions[id].source.as_mut().expect("it has a key").is_followed = true;
            match change {
                TailChange::NotLive => self.tails.fall_behind(id),
                // Its lane is further than this, so it joins that only after its events.
                TailChange::Live(since) => self.tails.go_live(id, self.no_lane.clone(), since),
                TailChange::Events(through, list) => {
                    let events = events.list(list).map_err(|error| error.to_string())?;
                    crowd = recipients.count(&events);
                    self.tails.deliver(id, through, events)
                }
                TailChange::Reached(position, number) => {
                    let lane = upstream.lanes.entry(number).or_insert_with(|| {
                        upstream.held_lanes.insert(number);
                        self.front.new_held_lane(&upstream.frontier)
                    });
                    self.tails.reach(id, position, lane);
                    if let Some(transaction) = crowd.take() {
                        self.crowds.add(self.tails.take_last_changed(), transaction, now);
                    }
                }
            }
        }
        if let Some(Frontiers { node: frontier, held }) = update.frontiers {
            let former =
                std::mem::replace(&mut upstream.held_lanes, held.iter().map(|(lane, _)| *lane).collect());
            for (number, position) in held {
                upstream.lanes.get(&number).into_iter().for_each(|lane| lane.hold_at(position));
            }
            let released =
                former.difference(&upstream.held_lanes).filter_map(|number| upstream.lanes.get(number));
            released.for_each(|lane| lane.release());
            if frontier > upstream.frontier.get() {
                upstream.frontier.set(frontier);
                upstream.awaiting.note_frontier(now, frontier);
            }
            self.review_awaiting(node, now);
        }
        if self.tails.bytes() - former_bytes > self.front.config.buffer_bytes / BURST {
            self.last_burst = Some(now);
        }
        self.trim_tails();
        Ok(())
    }

    pub(super) fn trim_tails(&mut self) {
        let factor = if self.last_burst.is_some_and(|at| at.elapsed() < BURST_TIME) { BURST } else { 1 };
        self.tails.trim(self.front.config.buffer_bytes.saturating_mul(factor));
    }

    /// The link must be open.
    pub(super) fn attach(&mut self, id: SubscriptionId, link: &Arc<Link>, key: Key) {
        if self.subscriptions[id].source.is_some() {
            self.detach(id);
        }
        self.upstreams.get_mut(&link.node).expect("the link is open").subscriptions.insert(key, id);
        self.subscriptions[id].source = Some(Source { link: link.clone(), key, is_followed: false });
        link.note(key, Note::Follow);
        self.tails.prompt(id);
    }

    /// The tail stays where it is, until another node continues it.
    pub(super) fn detach(&mut self, id: SubscriptionId) {
        self.subscriptions[id].checked_through = self.checked_through(id);
        self.placement.note_orphan();
        self.release(id);
        let position =
            self.tails[id].tail.lock().position().filter(|_| !planted!("moved-tail-keeps-its-lane"));
        position.into_iter().for_each(|position| self.tails.go_live(id, self.no_lane.clone(), position));
    }

    fn release(&mut self, id: SubscriptionId) {
        if let Some(Source { link, key, .. }) = self.subscriptions[id].source.take() {
            self.give_back(&link, key);
        }
    }

    pub(super) fn give_back(&mut self, link: &Link, key: Key) {
        self.upstreams.get_mut(&link.node).expect("a key's link is open").subscriptions.remove(&key);
        link.note(key, Note::Release);
    }

    pub(super) fn end(&mut self, id: SubscriptionId, refusal: Refusal) {
        self.release(id);
        self.drop_spare(id);
        self.subscriptions.remove(id);
        self.tails.end(id, refusal);
    }

    pub(super) fn drop_link(&mut self, node: NodeId) {
        self.drop_spares_on(node);
        let Some(upstream) = self.upstreams.get(&node) else { return };
        Vec::from_iter(upstream.subscriptions.values().copied()).into_iter().for_each(|id| self.detach(id));
        self.upstreams.remove(&node);
        self.judge_nodes();
    }

    /// The position through which no catalog has ended the subscription. The edge may have a later one from another node.
    pub(super) fn checked_through(&self, id: SubscriptionId) -> Position {
        let entry = &self.subscriptions[id];
        let followed = entry.source.as_ref().filter(|source| source.is_followed);
        followed
            .map_or(Position::default(), |it| self.upstreams[&it.link.node].frontier.get())
            .max(entry.checked_through)
    }
}
