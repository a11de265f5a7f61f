//! A window's first sync. Its rows come in the window's order, and nearly always in one page.

use std::sync::Arc;

use sv_model::{Cursor, Position, Row, planted};

use crate::ids::SubscriptionId;
use crate::margins::cursor;
use crate::margins::margin::SortedRow;
use crate::pipelines::Pipelines;
use crate::shared::Shared;
use crate::worker::Worker;

/// The window's rows, if the subscription is live and its margin has them all as they were at the position.
pub fn cached_rows(
    shared: &Shared,
    worker: &Worker,
    pipelines: &Pipelines,
    id: SubscriptionId,
    at: Position,
) -> Option<Vec<Arc<SortedRow>>> {
    let margin = worker.windows.margin(id)?;
    let is_exact = (margin.since <= at || planted!("window-synced-from-later-rows"))
        && at <= pipelines.position_of(shared, worker, id)?;
    Some(margin.window().filter(|_| is_exact)?.cloned().collect())
}

/// The page of the window's rows that follows a cursor, and the cursor for the next. One that names none of the rows
/// was not made by a node, and is given nothing.
pub fn page(
    window: &[Arc<SortedRow>],
    at: Position,
    after: Option<&Cursor>,
    page_bytes: usize,
) -> (Vec<Row>, Option<Cursor>) {
    let mut rest = window.iter();
    if let Some(after) = after {
        rest.find(|row| row.primary_key == after.primary_key);
    }
    let (mut rows, mut bytes) = (Vec::new(), 0);
    while let Some(SortedRow { row, primary_key, .. }) = rest.next().map(|row| &**row) {
        rows.push(row.clone());
        bytes += row.encoded().len();
        if bytes >= page_bytes && rest.len() > 0 {
            return (rows, Some(cursor(at, primary_key.clone())));
        }
    }
    (rows, None)
}
