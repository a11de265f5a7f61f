//! Keeps each subscription live on the node that would get it next, which sends none of its events.
//!
//! Moving a subscription to its spare takes one note, and no planning or reading. So that is how a lost node is replaced,
//! and how subscriptions are spread over a new one. `journal/spares.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use sv_engine::SubscriptionId;
use sv_ports::NodeId;
use tokio::time::sleep;

use super::link::Link;
use super::{Edge, State};
use crate::outbox::Key;
use crate::wire::{Condition, Note, Paths, Start};

/// A subscription gets a spare at the second sweep that finds it, so one that is soon closed costs none.
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
/// An attempt can load large views before it fails, so the pause between attempts doubles up to this.
const MOST_SWEEPS_PER_ATTEMPT: u32 = 64;
/// Each takes two of the node's updates. A node that has just started is filled no faster than it answers.
const CONCURRENT_SPARES: usize = 32;

pub(super) struct Spare {
    pub link: Arc<Link>,
    pub key: Key,
}

impl State {
    /// The node on which the subscription should have a spare, and has none.
    fn lacking_spare(&self, id: SubscriptionId) -> Option<Arc<Link>> {
        let entry = self.subscriptions.get(id)?;
        let node = self.placement.next_for(entry.hash, Some(entry.source.as_ref()?.link.node))?;
        let is_wanted = self.front.config.spares || Some(node) == self.placement.next_for(entry.hash, None);
        if !is_wanted || entry.spare.as_ref().is_some_and(|it| it.link.node == node) {
            return None;
        }
        let upstream = self.upstreams.get(&node).filter(|it| it.condition == Condition::Fit)?;
        let shared = &self.tails[id];
        (shared.clients.load(Relaxed) > 0 || shared.was_used.load(Relaxed)).then(|| upstream.link.clone())
    }

    fn sweep_for_spares(&mut self) -> Vec<SubscriptionId> {
        let mut ids = Vec::from_iter(self.subscriptions.keys());
        ids.retain(|id| {
            let lacks = self.lacking_spare(*id).is_some();
            let sweeps = &mut self.subscriptions[*id].sweeps_lacking;
            *sweeps = if lacks { *sweeps + 1 } else { 0 };
            *sweeps > 1 && (sweeps.is_power_of_two() || sweeps.is_multiple_of(MOST_SWEEPS_PER_ATTEMPT))
        });
        ids
    }

    pub(super) fn keep_spare(&mut self, id: SubscriptionId, spare: Spare) {
        self.drop_spare(id);
        self.upstreams
            .get_mut(&spare.link.node)
            .expect("the link is open")
            .subscriptions
            .insert(spare.key, id);
        spare.link.note(spare.key, Note::Keep);
        self.subscriptions[id].spare = Some(spare);
    }

    pub(super) fn drop_spare(&mut self, id: SubscriptionId) {
        if let Some(Spare { link, key }) = self.subscriptions[id].spare.take() {
            self.give_back(&link, key);
        }
    }

    pub(super) fn drop_spares_on(&mut self, node: NodeId) {
        let on_node = self.subscriptions.iter().filter(|(_, it)| it.spare_node() == Some(node));
        Vec::from_iter(on_node.map(|(id, _)| id)).into_iter().for_each(|id| self.drop_spare(id));
    }

    /// Has the spare continue the tail. If its own does not reach back that far, the clients catch up as any others do.
    pub(super) fn promote(&mut self, id: SubscriptionId) {
        let Spare { link, key } = self.subscriptions[id].spare.take().expect("it has a spare");
        link.note(key, Note::Promote(self.tails[id].tail.lock().position()));
        self.attach(id, &link, key);
        metrics::counter!("sharedview_edge_resumes_total").increment(1);
    }
}

impl Edge {
    pub(super) async fn keep_spares(self: Arc<Edge>) {
        loop {
            sleep(SWEEP_PAUSE).await;
            let ids = self.state.lock().sweep_for_spares();
            stream::iter(ids).for_each_concurrent(CONCURRENT_SPARES, |id| self.make_spare(id)).await;
        }
    }

    async fn make_spare(&self, id: SubscriptionId) {
        let found = self.change(|state| Some((state.lacking_spare(id)?, state.tails[id].clone())));
        let Some((link, shared)) = found else { return };
        let shape = shared.shape.get().expect("an edge keeps it").shape();
        if let Ok(Ok(Some(offer))) =
            self.ask_node(link, &shape, Paths::Exactly(shared.paths), Start::Now).await
        {
            self.change(|state| offer.keep_as_spare(state, id));
        }
    }
}
