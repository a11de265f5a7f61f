//! Whether a client that has been away should start again instead of being sent all that it missed.
//!
//! Transactions are never merged or skipped, so one row that changes often gives a small result a history of any
//! size. The client is told to refetch only if all of these hold:
//!
//! - It has been behind for [`Config::resume_grace`], and this node could have served it throughout.
//! - The changes that it missed weigh more than [`Config::resume_bytes`] plus [`ROWS_FACTOR`] times its rows.
//! - Both weights were counted. An estimate only decides whether counting is worth the trouble.
//!
//! The counts are kept with the subscription, or a resume of many pages would count its history again for each.
//! Nothing is remembered about the client. A refetch gives it a new position, so it cannot cause another at once.
//!
//! A window or an aggregate on a channel is held to [a stricter rule](is_reopening_cheaper), since its result is small.
//!
//! [`Config::resume_grace`]: crate::config::Config::resume_grace
//! [`Config::resume_bytes`]: crate::config::Config::resume_bytes

use sv_model::Position;
use sv_query::{Charge, Plan};

use crate::client::Client;
use crate::feed::Feed;
use crate::shared::{ChangesWeight, RowsWeight};
use crate::tail::Chunk;
use crate::weighing::{ROWS_FACTOR, weigh_rows, weight_of};

/// What a window or an aggregate is sent in any case. It is about what a refetch adds to a first sync.
const REOPENING_BYTES: u64 = 1 << 10;

/// Whether a channel's shape, of which `first` is the first chunk, is a window or an aggregate that has been behind for
/// the grace period, and whose changes weigh half as much again as its result. A change has more headers than a row,
/// so that is up to twice the bytes. Any failure gives `false`.
pub(crate) async fn is_reopening_cheaper(client: &Client, after: Position, first: &Chunk) -> bool {
    let (plan, missed) = (client.plan(), weight_of(client.plan(), &first.events));
    let first_missed = first.events.first().map(|event| event.candidate.position).or(first.through);
    if first.current && missed <= REOPENING_BYTES
        || first_missed.is_none_or(|at| !client.front.recent.is_old(at))
    {
        return false;
    } else if let Some(aggregate) = &plan.aggregate {
        // Each chunk is sent as one fold, which is about as large as a first sync unless it lists values.
        return (!first.current || aggregate.lists_values()) && client.sums_quickly().await;
    } else if plan.window.is_none() || plan.charge == Charge::Bytes {
        return false;
    }
    let limit = if first.current { missed * 2 / 3 } else { u64::MAX };
    let Some(rows) = weigh_rows(client, client.head(), limit).await.filter(|rows| *rows < limit) else {
        return false;
    };
    let (through, at_most) = first.through.map_or((after, 0), |through| (through, missed));
    changes_outweigh(client, ChangesWeight { after, through, at_most }, REOPENING_BYTES.max(rows + rows / 2))
        .await
        == Some(true)
}

/// `page` is the next part of the client's stream. Any failure gives `false`, since resuming is always right.
pub(crate) async fn is_refetch_cheaper(client: &Client, page: &Chunk) -> bool {
    let (front, weights) = (&client.front, client.weights());
    let Some(first_missed) = page.events.first().map(|event| event.candidate.position) else { return false };
    if page.current || !front.recent.is_old(first_missed) {
        return false;
    }
    let (head, allowance) = (client.head(), front.config.resume_bytes as u64);
    let known = Some(*weights.rows.lock()).filter(|known| !front.recent.is_old(known.at));
    // The refetch is cheaper only if the rows weigh less than this.
    let break_even = estimate(client.plan(), page, head).saturating_sub(allowance) / ROWS_FACTOR;
    let rows_at_least = known.map_or(0, |known| known.at_least);
    if rows_at_least >= break_even {
        return false;
    }
    // An earlier count that covers this client need only be brought up to date.
    let counted = weights
        .changes
        .lock()
        .as_deref()
        .copied()
        .filter(|it| it.after < first_missed && first_missed <= it.through);
    if let Some(counted) = counted
        && changes_outweigh(client, counted, allowance + ROWS_FACTOR * rows_at_least).await != Some(true)
    {
        return false;
    }
    // Rows that cannot be read are taken to be too many, so that the later pages do not wait for them again.
    let rows = weigh_rows(client, head, break_even).await.unwrap_or(u64::MAX);
    *weights.rows.lock() = RowsWeight { at: head, at_least: rows };
    let after = first_missed.before();
    let (through, at_most) =
        page.through.map_or((after, 0), |through| (through, weight_of(client.plan(), &page.events)));
    rows < break_even
        && changes_outweigh(client, ChangesWeight { after, through, at_most }, allowance + ROWS_FACTOR * rows)
            .await
            == Some(true)
        && front.recent.is_old(first_missed)
}

/// The weight of the page and of all that follows it, if changes go on as densely as in the page's later half.
fn estimate(plan: &Plan, page: &Chunk, head: Position) -> u64 {
    let later = &page.events[page.events.len() / 2..];
    let [start, last] = [0, later.len() - 1].map(|index| later[index].candidate.position);
    let end = page.through.unwrap_or(last);
    let rest =
        weight_of(plan, later).saturating_mul(head.0.saturating_sub(end.0) + 1) / (end.0 - start.0 + 1);
    // A page that ends inside a transaction says nothing about the size of the rest of it.
    if page.through.is_none() && start == last {
        u64::MAX
    } else {
        rest.saturating_add(weight_of(plan, &page.events))
    }
}

/// Whether the changes that are counted, and all that follow them, weigh more than `limit`. It reads no further than
/// it must. A count that reaches the head of the log is kept.
async fn changes_outweigh(client: &Client, mut counted: ChangesWeight, limit: u64) -> Option<bool> {
    let (mut feed, mut is_current) =
        (Feed::new(client.clone(), counted.through), counted.through >= client.head());
    while counted.at_most <= limit {
        if is_current {
            *client.weights().changes.lock() = Some(counted.into());
            return Some(false);
        }
        let chunk = feed.next().await.ok()?;
        counted.at_most += weight_of(client.plan(), &chunk.events);
        counted.through = chunk.through.unwrap_or(counted.through);
        is_current = chunk.current;
    }
    Some(true)
}
