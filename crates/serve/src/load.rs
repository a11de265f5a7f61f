//! Loading views from the store and extending them backwards, once for all who ask.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use sv_engine::{Missing, ViewId};
use sv_model::{Epoch, Group, Position};
use sv_ports::{Item, Priority, Want};

use crate::held::Stop;
use crate::node::Node;
use crate::state::State;
use crate::subscription::Shared as Asker;
use crate::{Refusal, Subscription};

/// Rows are loaded this many at a time, since the follower may be waiting for the lock.
const SLICE: usize = 256;
/// Smaller pages double up to this. A load keeps no progress for a client that moves on, so it must be quick.
const GROWN_PAGE_BYTES: usize = 64 << 10;

pub(crate) type Loading = Shared<BoxFuture<'static, Result<(), Stop>>>;

/// Views that need the same read. Those of different families may be of the same group.
struct Load {
    node: Arc<Node>,
    /// The subscription that first needed them, which is charged for their fills.
    asker: Arc<Asker>,
    epoch: Epoch,
    priority: Priority,
    views: BTreeMap<Group, Vec<ViewId>>,
}

impl State {
    /// Starts the reads that are not under way already. The future ends when all of them have.
    pub fn load(
        &mut self,
        Subscription { node, shared }: &Subscription,
        from: Position,
        priority: Priority,
        missing: Vec<(Missing, Group, ViewId)>,
    ) -> impl Future<Output = Result<(), Stop>> + use<> {
        let mut waits = Vec::new();
        let mut loads = BTreeMap::<Missing, BTreeMap<Group, Vec<ViewId>>>::new();
        // One read serves all extensions, since a view ignores the changes that it already has.
        let newest = missing.iter().map(|(need, ..)| *need).max();
        for (need, group, view) in missing {
            if let Some(theirs) = self.loading.get(&view) {
                waits.push((theirs.clone(), false));
                continue;
            }
            let need = if let Missing::Changes { .. } = need { newest.unwrap_or(need) } else { need };
            let views = loads.entry(need).or_default().entry(group).or_default();
            if !views.contains(&view) {
                views.push(view);
            }
        }
        for (need, views) in loads {
            let ids: Vec<ViewId> = views.values().flatten().copied().collect();
            // A task of its own, so that it outlives the client that happened to ask first.
            let task = tokio::spawn(
                Load { node: node.clone(), asker: shared.clone(), epoch: self.epoch, priority, views }
                    .run(need, from),
            );
            let loading = task
                .map(|done| {
                    done.unwrap_or_else(|_| Err(Refusal::unavailable("this node is shutting down").into()))
                })
                .boxed()
                .shared();
            self.loading.extend(ids.into_iter().map(|id| (id, loading.clone())));
            waits.push((loading, true));
        }
        async move {
            for (loading, ours) in waits {
                match loading.await {
                    // Someone else's refusal may be about an older position, or a view that we do not need.
                    Err(Stop::Refused(_)) if !ours => {}
                    outcome => outcome?,
                }
            }
            Ok(())
        }
    }
}

impl Load {
    async fn run(self, need: Missing, from: Position) -> Result<(), Stop> {
        let _turn = match self.priority {
            Priority::Resume => self.node.resume_loads.acquire().await.ok(),
            _ => None,
        };
        let outcome = match need {
            Missing::Rows { at } => self.rows(at).await,
            Missing::Changes { through } => self.extend(from, through).await,
        };
        let mut state = self.node.state.write();
        for &id in self.views.values().flatten() {
            state.loading.remove(&id);
            match (need, &outcome) {
                (Missing::Rows { .. }, Ok(())) => state.views.loaded(id),
                (Missing::Rows { .. }, Err(_)) => state.views.abandon(id),
                (Missing::Changes { .. }, _) => {}
            }
        }
        outcome
    }

    async fn rows(&self, at: Position) -> Result<(), Stop> {
        let outcome = self
            .each_slice(Want::Rows { at }, |items| {
                let mut state = self.node.state.write();
                for (item, id) in items {
                    item.new.iter().for_each(|row| state.views.load(id, row));
                }
                match state.views.bytes() <= self.node.config.view_bytes {
                    true => Ok(()),
                    false => {
                        Err(Refusal::unavailable("this node has no room for the subquery's values").into())
                    }
                }
            })
            .await;
        // It is this node's frontier that the store has no history for, not the client's offset.
        outcome.map_err(|stop| match stop {
            Stop::Refused(Refusal::Refetch(_)) => {
                Refusal::unavailable("the store has moved past this node").into()
            }
            stop => stop,
        })
    }

    async fn extend(&self, after: Position, through: Position) -> Result<(), Stop> {
        metrics::counter!("sharedview_views_extended_total").increment(self.views.len() as u64);
        let mut deltas: BTreeMap<ViewId, Vec<_>> =
            self.views.values().flatten().map(|id| (*id, Vec::new())).collect();
        let mut bytes = 0;
        self.each_slice(Want::Changes { after, through }, |items| {
            let state = self.node.state.read();
            for (item, id) in items {
                for (support, delta) in state.views.deltas(id, item.old.as_ref(), item.new.as_ref()) {
                    bytes += support.bytes();
                    deltas.entry(id).or_default().push((item.position, item.xid, support, delta));
                }
            }
            // Starting afresh is cheaper than replaying this much.
            if bytes > self.node.config.view_bytes / 4 {
                Err(Refusal::Refetch("too_far_behind").into())
            } else {
                Ok(())
            }
        })
        .await?;
        let mut state = self.node.state.write();
        deltas.into_iter().for_each(|(id, deltas)| state.views.extend(id, (after, through), deltas));
        Ok(())
    }

    /// Reads all pages, pairing each item with the views of its group.
    async fn each_slice(
        &self,
        want: Want,
        mut take: impl FnMut(&mut dyn Iterator<Item = (&Item, ViewId)>) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let views: Vec<_> = self.views.values().collect();
        let groups: Vec<_> = self.views.keys().cloned().collect();
        // Rows are urgent, since a view holds up every subscription that reaches it, and is small beside theirs.
        let priority = if let Want::Rows { .. } = want { Priority::Move } else { self.priority };
        let (mut after, mut bytes) = (None, self.node.config.page_bytes);
        loop {
            let page = self.node.read_up_to(bytes, self.epoch, &groups, want, after, priority).await?;
            self.asker.count_fills(&page);
            for items in page.items.chunks(SLICE) {
                take(
                    &mut items
                        .iter()
                        .flat_map(|item| views[item.group as usize].iter().map(move |id| (item, *id))),
                )?;
            }
            let Some(more) = page.more else { return Ok(()) };
            (after, bytes) = (Some(more), bytes.max(GROWN_PAGE_BYTES.min(2 * bytes)));
        }
    }
}
