//! The plans that an edge has been sent. It needs of them only what frames their rows.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sv_engine::Map;
use sv_model::Arrangement;
use sv_query::Plan;

use crate::refusal::Refusal;

const NO_LIBRARY: Refusal = Refusal::Unavailable("this node cannot order text as the database does");

#[derive(Clone)]
pub(super) struct EdgePlan {
    pub plan: Arc<Plan>,
    pub arrangements: Arc<Vec<Arrangement>>,
}

/// By their encodings.
#[derive(Default)]
pub(super) struct Plans(Mutex<Map<Bytes, EdgePlan>>);

impl Plans {
    pub async fn open(&self, encoded: &Bytes) -> Result<EdgePlan, Refusal> {
        if let Some(known) = self.0.lock().get(encoded) {
            return Ok(known.clone());
        }
        let (mut plan, arrangements) =
            Plan::from_outline(encoded).map_err(|error| sv_ports::Outage::Peer(error.to_string()))?;
        // A window's rows are sent with their sort keys, which the edge's own library makes.
        let mut orders = Vec::from_iter(plan.window.iter_mut().flat_map(|order| order.unopened()));
        orders.extend(plan.aggregate.iter_mut().flat_map(|it| it.unopened()));
        let related = plan.relations.iter_mut().map(|it| Arc::get_mut(&mut it.plan).expect("it is new"));
        orders.extend(related.flat_map(|plan| &mut plan.window).flat_map(|order| order.unopened()));
        for order in orders {
            let identity = order.identity().unwrap_or_default().to_owned();
            let opened = tokio::task::spawn_blocking(move || sv_collation::open(&identity)).await;
            *order = opened.map_err(|_| NO_LIBRARY)?.map_err(|mismatch| {
                tracing::warn!(%mismatch, "this edge cannot order text as the source does");
                NO_LIBRARY
            })?;
        }
        let mut plans = self.0.lock();
        if plans.len() == plans.capacity() {
            plans.retain(|_, it| Arc::strong_count(&it.plan) > 1);
        }
        let plan = EdgePlan { plan: Arc::new(plan), arrangements: Arc::new(arrangements) };
        Ok(plans.entry(encoded.clone()).or_insert(plan).clone())
    }
}
