//! About how many bytes a client would be sent for some changes, or for a query's whole result.

use std::time::Duration;

use sv_engine::Event;
use sv_model::{Position, Row};
use sv_query::Plan;
use tokio::time::timeout;

use crate::client::Client;
use crate::tail::MESSAGE_BYTES;

/// A client is sent up to this many times its rows in changes, on top of the fixed allowance.
pub(crate) const ROWS_FACTOR: u64 = 8;
/// Rows may have to come from Postgres, which a resume does not otherwise need. It waits only this long for a page.
const PAGE_PATIENCE: Duration = Duration::from_secs(1);

fn weight_of_row(plan: &Plan, row: &Row) -> u64 {
    MESSAGE_BYTES + plan.sent_bytes(row) as u64
}

pub(crate) fn weight_of(plan: &Plan, events: &[Event]) -> u64 {
    let rows = events.iter().filter_map(|it| it.candidate.after.as_ref().or(it.candidate.before.as_ref()));
    rows.map(|row| weight_of_row(plan, row)).sum()
}

/// Stops counting at `limit`.
pub(crate) async fn weigh_rows(client: &Client, at: Position, limit: u64) -> Option<u64> {
    let (mut weight, mut after) = (0, None);
    loop {
        let page = timeout(PAGE_PATIENCE, client.first_sync(at, after)).await.ok()?.ok()?;
        weight += page.rows.iter().map(|row| weight_of_row(client.plan(), row)).sum::<u64>();
        after = page.more;
        if after.is_none() || weight >= limit {
            return Some(weight);
        }
    }
}
