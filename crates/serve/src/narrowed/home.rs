//! Reads the values from which a user's [home](crate::homes) is chosen.

use std::collections::BTreeSet;
use std::sync::Arc;

use sv_model::{ArrangementId, Group, Key, Priority, SourceHistory, Want};
use sv_ports::{Read, group_hash};
use sv_query::{Keys, Plan};

use super::Host;
use crate::kept_shape::KeptShape;
use crate::templates::Planned;

/// Only so many of a user's values are considered, from so many bytes of rows.
const MOST_VALUES: usize = 8;
const READ_BYTES: usize = 16 << 10;

/// The home of a user of the shape, who is to be on one of so many nodes.
pub(crate) async fn home_of(host: &Host, user: u64, shape: &KeptShape, nodes: usize) -> Option<u64> {
    if let Some(known) = host.node.homes.lock().recall(user) {
        return known;
    }
    let mut values = first_values(host, &shape.scope().unwrap_or_else(|| shape.clone())).await?;
    // Integers are then in their own order. Colleagues agree most often on the oldest of their teams.
    values.sort_unstable_by(|a, b| (a.encoded().len(), a).cmp(&(b.encoded().len(), b)));
    values.dedup();
    let hash = |key| group_hash(&Group { arrangement: ArrangementId(0), key });
    host.node.homes.lock().settle(user, values.into_iter().take(MOST_VALUES).map(hash), nodes)
}

/// The values of the innermost subquery by which the shape reaches its rows. If it has none, they are the shape's own keys.
async fn first_values(host: &Host, scope: &KeptShape) -> Option<Vec<Key>> {
    let (node, epoch) = (&host.node, host.node.epoch()?);
    let Planned { plan, params, catalog, .. } = host.planner.plan((&scope.shape(), scope), &[]).await.ok()?;
    let mut number = Plan::OUTER;
    let (select, path, key) = loop {
        let select = &plan.selects[number];
        let path = select.paths.iter().find(|path| !path.is_scan())?;
        match path.keys {
            Keys::Values(inner) => number = inner,
            Keys::Constant(constant) => break (select, path, params.keys(constant).first()?.clone()),
        }
    };
    if number == Plan::OUTER {
        return Some(vec![key]);
    }
    let at = node.frontier();
    let read = Read {
        history: SourceHistory { epoch, incarnation: catalog.lineage.current() },
        groups: vec![Group { arrangement: path.index.arrangement, key }],
        want: Want::Rows { at },
        heard: at,
        after: None,
        limit_bytes: READ_BYTES,
        priority: Priority::FirstSync,
        tab: None,
        filter: None,
        columns: Some(Arc::from_iter(BTreeSet::from_iter(select.output.0.iter().map(|(slot, _)| *slot)))),
    };
    let rows = node.store.read(read).await.ok()?.items.into_iter().filter_map(|item| item.new);
    Some(rows.flat_map(|row| select.output.keys(&row)).collect())
}
