//! From a client's shape to a subscription in the engine. Tables join and arrangements begin on the way.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Epoch};
use sv_query::{Digest, Params, Plan, Query, Shape};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::node::{Node, PATIENCE};
use crate::refusal::Refusal;
use crate::shared::Shared;

const SHORT_FILTER_BYTES: usize = 1024;
const CONCURRENT_LONG_FILTERS: usize = 2;
/// Planning starts again when it has changed the catalog, or when a migration has.
const ATTEMPTS: usize = 8;

pub(crate) struct Planner {
    node: Arc<Node>,
    long_filters: Semaphore,
}

impl Planner {
    pub fn new(node: Arc<Node>) -> Planner {
        Planner { node, long_filters: Semaphore::new(CONCURRENT_LONG_FILTERS) }
    }

    pub async fn subscribe(&self, name: Digest, shape: &Shape) -> Result<Arc<Shared>, Refusal> {
        let filter_bytes = shape.filter.iter().chain(shape.params.values()).map(String::len).sum();
        let shape = shape.clone();
        let query = self.compute(filter_bytes, move || Query::parse(&shape)).await??;
        for _ in 0..ATTEMPTS {
            let (epoch, catalog) = {
                let engine = &self.node.state.read().engine;
                (engine.epoch(), engine.catalog().clone())
            };
            let Some((plan, params)) = self.prepare(&query, filter_bytes, epoch, &catalog).await? else {
                continue;
            };
            let mut state = self.node.state.write();
            if Arc::ptr_eq(state.engine.catalog(), &catalog) {
                return state.subscribe(name, query.hash(), plan, params);
            }
        }
        Err(Refusal::unavailable("the catalog keeps changing"))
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
        let planned = self.compute(filter_bytes, move || to_plan.plan(&against)).await?;
        let (plan, params) =
            match planned.and_then(|it| self.node.config.scans.check(&it.0, &it.1).map(|()| it)) {
                Ok(planned) => planned,
                Err(_) if self.catalog_moves_on(catalog).await => return Ok(None),
                Err(error) => return Err(error.into()),
            };
        let arrangements = plan.arrangements();
        if arrangements.iter().any(|arrangement| !catalog.arrangements.contains_key(&arrangement.id())) {
            let begun = self.node.ingest.arrange(arrangements).await?;
            return self.node.pass(epoch, begun).await.map(|()| None);
        }
        Ok(Some((plan, params)))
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
