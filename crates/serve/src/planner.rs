//! From a client's shape to a subscription in the engine. Tables join and arrangements begin on the way.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_model::{Catalog, Epoch, Position};
use sv_ports::IngestError;
use sv_query::{Digest, KeyChoice, Params, Plan, Query, Shape};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::node::{Node, PATIENCE};
use crate::refusal::Refusal;
use crate::shared::Shared;

const SHORT_FILTER_BYTES: usize = 1024;
const CONCURRENT_LONG_FILTERS: usize = 2;
/// Planning starts again when it has changed the catalog, or when a migration has.
const ATTEMPTS: usize = 8;
/// Bounds the planning that a forged handle can cause.
const MAX_EARLIER_PLANS: usize = 32;
/// A table with this many arrangements gets no more with composite or derived keys. The rest of its limit is kept for
/// keys of one column, so that shapes that combine filters in many ways are slower, and not refused.
const MOST_ARRANGEMENTS_FOR_ANY_KEY: usize = 32;
const KEEPS_CHANGING: Refusal = Refusal::Unavailable("the catalog keeps changing");

pub(crate) struct Planner {
    node: Arc<Node>,
    long_filters: Semaphore,
}

impl Planner {
    pub fn new(node: Arc<Node>) -> Planner {
        Planner { node, long_filters: Semaphore::new(CONCURRENT_LONG_FILTERS) }
    }

    pub async fn subscribe(&self, name: Digest, shape: &Shape) -> Result<Arc<Shared>, Refusal> {
        let (query, filter_bytes) = self.parse(shape).await?;
        for _ in 0..ATTEMPTS {
            let (epoch, catalog) = {
                let engine = &self.node.state.read().engine;
                (engine.epoch(), engine.catalog().clone())
            };
            let Some((plan, params)) = self.prepare(&query, filter_bytes, epoch, &catalog).await? else {
                continue;
            };
            // A first sync must not start before the revision, or a node that lacks it could get the next page.
            let revised_at = plan.revised_at(&catalog);
            self.node.pass(epoch, revised_at).await?;
            let mut state = self.node.state.write();
            if Arc::ptr_eq(state.engine.catalog(), &catalog) {
                let shared = state.subscribe(name, query.hash(), plan, params)?;
                shared.chosen_at.store(revised_at.0, Relaxed);
                return Ok(shared);
            }
        }
        Err(KEEPS_CHANGING)
    }

    /// Subscribes on the access paths with this hash, if earlier statistics chose them and they are still usable.
    pub async fn subscribe_on(
        &self,
        paths: u64,
        name: Digest,
        shape: &Shape,
    ) -> Result<Option<Arc<Shared>>, Refusal> {
        let (query, filter_bytes) = self.parse(shape).await?;
        for _ in 0..ATTEMPTS {
            let catalog = self.node.state.read().engine.catalog().clone();
            let found = self.usable_plan(&query, filter_bytes, &catalog, Some(paths)).await?;
            let Some((plan, params)) = found else { return Ok(None) };
            let mut state = self.node.state.write();
            if Arc::ptr_eq(state.engine.catalog(), &catalog) {
                return state.subscribe(name, query.hash(), plan, params).map(Some);
            }
        }
        Err(KEEPS_CHANGING)
    }

    /// Returns the query and the size of its filter in bytes.
    async fn parse(&self, shape: &Shape) -> Result<(Query, usize), Refusal> {
        let filter_bytes = shape.filter.iter().chain(shape.params.values()).map(String::len).sum();
        let shape = shape.clone();
        Ok((self.compute(filter_bytes, move || Query::parse(&shape)).await??, filter_bytes))
    }

    /// Plans the query under the present statistics and then under each earlier set, until a plan has all its
    /// arrangements, is no scan that the operator refuses, and has the wanted paths if any are given.
    async fn usable_plan(
        &self,
        query: &Query,
        filter_bytes: usize,
        catalog: &Arc<Catalog>,
        paths: Option<u64>,
    ) -> Result<Option<(Plan, Params)>, Refusal> {
        let mut before = Position(u64::MAX);
        for _ in 0..=MAX_EARLIER_PLANS {
            let mut revision = None;
            for keys in [KeyChoice::Any, KeyChoice::OneColumn] {
                let (query, against) = (query.clone(), catalog.clone());
                let planned =
                    self.compute(filter_bytes, move || query.plan_before(before, keys, &against)).await?;
                let Ok((plan, params)) = planned else { return Ok(None) };
                if is_arranged(&plan, catalog)
                    && self.node.config.scans.check(&plan, &params).is_ok()
                    && paths.is_none_or(|paths| paths == plan.paths_hash(&params))
                {
                    return Ok(Some((plan, params)));
                }
                revision = plan.revisions(catalog).filter(|at| *at < before).max();
            }
            let Some(revision) = revision else { break };
            before = revision;
        }
        Ok(None)
    }

    /// Plans the query, or else brings the catalog closer to what it needs and returns `None`.
    async fn prepare(
        &self,
        query: &Query,
        filter_bytes: usize,
        epoch: Epoch,
        catalog: &Arc<Catalog>,
    ) -> Result<Option<(Plan, Params)>, Refusal> {
        let absent: Vec<_> =
            query.tables().into_iter().filter(|name| catalog.table_named(name).is_none()).collect();
        if !absent.is_empty() {
            let joined =
                futures::future::try_join_all(absent.into_iter().map(|name| self.node.ingest.join(name)))
                    .await?;
            return self.node.pass(epoch, joined.into_iter().max().unwrap_or_default()).await.map(|()| None);
        }
        let (to_plan, against) = (query.clone(), catalog.clone());
        let mut planned = self.compute(filter_bytes, move || to_plan.plan(&against)).await?;
        if planned.as_ref().is_ok_and(|(plan, _)| is_short_of_room(plan, catalog)) {
            let (to_plan, against) = (query.clone(), catalog.clone());
            let simpler = move || to_plan.plan_before(Position(u64::MAX), KeyChoice::OneColumn, &against);
            planned = self.compute(filter_bytes, simpler).await?;
            let is_scan =
                |plan: &Plan| plan.selects.iter().flat_map(|it| &it.paths).any(|path| path.is_scan());
            if planned.as_ref().is_ok_and(|(plan, _)| is_scan(plan))
                && let Some(earlier) = self.usable_plan(query, filter_bytes, catalog, None).await?
            {
                return Ok(Some(earlier));
            }
        }
        let (plan, params) =
            match planned.and_then(|it| self.node.config.scans.check(&it.0, &it.1).map(|()| it)) {
                Ok(planned) => planned,
                Err(_) if self.catalog_moves_on(catalog).await => return Ok(None),
                Err(error) => return Err(error.into()),
            };
        if is_arranged(&plan, catalog) {
            return Ok(Some((plan, params)));
        }
        match self.node.ingest.arrange(plan.arrangements()).await {
            // The table has no room for another arrangement. A revision must not refuse a shape that was served.
            Err(IngestError::Invalid(_))
                if let Some(earlier) = self.usable_plan(query, filter_bytes, catalog, None).await? =>
            {
                Ok(Some(earlier))
            }
            begun => self.node.pass(epoch, begun?).await.map(|()| None),
        }
    }

    /// A long filter can take a tenth of a second to parse or plan, so it does that on another thread.
    async fn compute<T: Send + 'static>(
        &self,
        filter_bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        if filter_bytes <= SHORT_FILTER_BYTES {
            return Ok(work());
        }
        let turn = timeout(PATIENCE, self.long_filters.acquire()).await;
        let _turn = turn.map_err(|_| Refusal::unavailable("too many long filters are being planned"))?;
        tokio::task::spawn_blocking(work)
            .await
            .map_err(|_| Refusal::unavailable("this node is shutting down"))
    }

    /// A 400 stops a client for good, so it must not come from a migration that is still on its way here.
    async fn catalog_moves_on(&self, catalog: &Arc<Catalog>) -> bool {
        if let Ok(head) = self.node.ingest.head().await {
            let _ = self.node.wait(Duration::from_secs(1), |_, mark| mark.frontier() >= head.before()).await;
        }
        !Arc::ptr_eq(self.node.state.read().engine.catalog(), catalog)
    }
}

fn is_short_of_room(plan: &Plan, catalog: &Catalog) -> bool {
    let count = |table| catalog.arrangements.values().filter(|(other, _)| other.table == table).count();
    let mut new = plan.arrangements().into_iter().filter(|it| !catalog.arrangements.contains_key(&it.id()));
    new.any(|arrangement| count(arrangement.table) >= MOST_ARRANGEMENTS_FOR_ANY_KEY)
}

fn is_arranged(plan: &Plan, catalog: &Catalog) -> bool {
    plan.arrangements().iter().all(|arrangement| catalog.arrangements.contains_key(&arrangement.id()))
}
