//! Chooses where a subset's rows are looked for. The choice affects cost, and never the rows.
//!
//! - **In the shape's groups.** That costs the source nothing once they are resident, but a shape can be a whole table.
//! - **In the subset's own groups**, as if its filter were a shape. That costs what it finds, but the source is asked
//!   once for each key, and an arrangement may have to begin.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Edge, Group, Order, OrderedRange, Position, Priority, Want};
use sv_ports::{IngestError, Read};
use sv_query::{KeyChoice, Plan, Shape, SubsetPlan};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::client::Client;
use crate::node::Node;
use crate::refusal::Refusal;

/// Subsets may bring a table up to so many arrangements, first with any keys and then with keys of one column. Any
/// client can choose those keys, so most of a table's limit is left to shapes.
pub(crate) const MOST_ARRANGEMENTS: [(KeyChoice, usize); 2] =
    [(KeyChoice::Any, 16), (KeyChoice::OneColumn, 32)];
/// A shape with no more rows than this is worth filling for the sake of its subsets.
const FEW_ROWS: u64 = 2000;
/// A seek visits every group. A shape with more than this many is wide, whatever the statistics say of the average.
const FEW_GROUPS: usize = 256;
/// The store keeps about 100 bytes for each row and each order that is sought in. A larger shape gets no order that
/// only saves the source some small reads.
const MOST_SORTED_ROWS: u64 = 1_500_000;
/// Groups are taken not to be resident if the store does not say so in this time.
const RESIDENCY_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SubsetPaths {
    /// Held while an arrangement is begun, so that a burst of requests cannot pass the limit together.
    arranging: Mutex<()>,
}

impl SubsetPaths {
    pub async fn prefers_own(&self, node: &Node, shape: &Shape, client: &Client, plan: &SubsetPlan) -> bool {
        // A client that chose the keys could tell from the delay, or from its budget, what other users have under them.
        let is_scan = client.shared.plan.selects[Plan::OUTER].paths.iter().any(|path| path.is_scan());
        let may_choose = is_scan || !shape.has_claims();
        let Some(own_rows) = plan.rows_by_own_paths().filter(|_| may_choose) else { return false };
        let (rows, groups) = {
            let engine = &node.state.read().engine;
            (
                engine.expected_rows(client.shared.id).unwrap_or(0),
                engine.groups_of(client.shared.id, FEW_GROUPS + 1),
            )
        };
        if groups.as_ref().is_some_and(|groups| groups.len() > FEW_GROUPS) {
            return own_rows < rows.max(FEW_ROWS);
        } else if rows <= FEW_ROWS || rows <= own_rows {
            return false;
        }
        // A table without statistics is new, and so probably not that large.
        let may_sort = rows <= MOST_SORTED_ROWS || rows == u64::MAX || plan.seeks_in_its_own_order();
        match (plan.seek().filter(|seek| seek.is_bounded() && may_sort), groups) {
            (Some(seek), Some(groups)) => !are_resident(client, groups, seek.order.clone()).await,
            _ => true,
        }
    }

    /// Returns the position from which the subset's own arrangements have history. It is `None` if they have not begun,
    /// and the table would have more than `most` with them.
    pub async fn arrange(
        &self,
        node: &Node,
        client: &Client,
        plan: &SubsetPlan,
        most: usize,
    ) -> Result<Option<Position>, Refusal> {
        let wanted = plan.arrangements();
        let catalog = || -> Arc<Catalog> { node.state.read().engine.catalog().clone() };
        if catalog().start_of_all(&wanted).is_none() {
            let _turn = self.arranging.lock().await;
            if catalog().table_over(most, &wanted).is_some() {
                return Ok(None);
            }
            match node.ingest.arrange(wanted.clone()).await {
                Err(IngestError::Invalid(_)) => return Ok(None),
                begun => node.pass(client.shared.identity.epoch, begun?).await?,
            }
        }
        let start = catalog().start_of_all(&wanted);
        node.state.write().to_renew.extend(wanted);
        Ok(start)
    }
}

/// Asks for an empty stretch of the groups, which reads no rows and succeeds only if they are all resident.
async fn are_resident(client: &Client, mut groups: Vec<Group>, order: Order) -> bool {
    groups.sort_unstable();
    groups.dedup();
    let ([start, _], at) = (Edge::outermost(), client.head());
    let range = Arc::new(OrderedRange::new(order, [start.clone(), start], 1));
    let (history, want) = (client.history(), Want::Ordered { at, range });
    let read = Read {
        history,
        groups,
        want,
        heard: at,
        after: None,
        limit_bytes: 0,
        priority: Priority::FirstSync,
        tab: None,
        filter: None,
        columns: None,
    };
    timeout(RESIDENCY_PATIENCE, client.front.store.read_resident(read)).await.is_ok_and(|page| page.is_ok())
}
