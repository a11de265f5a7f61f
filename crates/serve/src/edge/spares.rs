//! Keeps each subscription live on the node that would get it next, so that a failover reads nothing from the store.

use std::sync::Arc;

use sv_engine::SubscriptionId;

use super::link::Link;
use super::{Edge, State};
use crate::outbox::Key;
use crate::wire::{Note, Paths};

/// So many are made in a tick at most.
const NEW_SPARES: usize = 128;

pub(super) struct Spare(Arc<Link>, Key);

impl Drop for Spare {
    fn drop(&mut self) {
        self.0.note(self.1, Note::Release);
    }
}

impl State {
    pub(super) fn take_spareless(&mut self) -> Vec<(SubscriptionId, Arc<Link>)> {
        let mut spareless = Vec::new();
        for (id, entry) in
            self.subscriptions.iter_mut().filter(|(_, it)| !it.is_warming && it.source.is_some())
        {
            let Some(second) = self.placement.second_for(entry.hash).map(|node| &self.upstreams[&node].link)
            else {
                break;
            };
            if entry.spare.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.0, second))
                && spareless.len() < NEW_SPARES
            {
                entry.is_warming = true;
                spareless.push((id, second.clone()));
            }
        }
        spareless
    }
}

impl Edge {
    pub(super) async fn make_spare(self: Arc<Edge>, id: SubscriptionId, link: Arc<Link>) {
        let Some(shared) = self.state.lock().tails.get(id).cloned() else { return };
        let (shape, paths) =
            (shared.shape.get().expect("an edge keeps it").shape(), Paths::Exactly(shared.paths));
        let offer = self.ask_node(link.clone(), &shape, paths, Some(self.front.frontier())).await;
        let spare = offer.ok().and_then(Result::ok).flatten().map(|offer| Spare(link, offer.keep()));
        if let Some(entry) = self.state.lock().subscriptions.get_mut(id) {
            (entry.spare, entry.is_warming) = (spare, false);
        }
    }
}
