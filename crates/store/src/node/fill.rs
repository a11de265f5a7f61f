//! Carries out fills: from a peer where the groups are resident there, and otherwise from the source.
//!
//! A fill that fails is not tried again here. Its readers get the error, and decide whether to ask again.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use sv_model::{Group, Mark, Row};
use sv_ports::{FillPart, FillRequest, Outage, Priority, StoreError, Turns};
use tokio::time::timeout;

use super::bill::Bill;
use super::directories::Means;
use super::fill_queue::SharedFill;
use super::peer_fill::{fill_from_peers, or_from_far_peers};
use super::session::StoreSession;
use crate::replica::Intake;

/// How long a fill waits for its next part, and for the log to reach its watermark.
pub const SOURCE_TIMEOUT: Duration = Duration::from_secs(120);
/// How many requests one fill may have at the source, if it needs several.
const REQUESTS_AT_ONCE: usize = 4;
const FEW_ROWS_BYTES: usize = 64 << 10;
const FEW_ROWS_WAIT: Duration = Duration::from_millis(50);

pub async fn run(session: &Arc<StoreSession>) -> Infallible {
    // Groups that wait for a turn are filled together, whatever their sizes. Only the ingester can tell those apart, so first
    // syncs have enough turns to wait there instead.
    let turns = &Turns::new(|priority| match priority {
        Priority::Resume | Priority::FirstSync => 32,
        Priority::Move => 8,
        Priority::Scan => 4,
        Priority::Background => 2,
    });
    let added = stream::repeat(()).then(|()| session.fills.next_added());
    added.for_each_concurrent(None, |fill| take_turn(session, turns, fill)).await;
    unreachable!("the stream of fills has no end")
}

async fn take_turn(session: &Arc<StoreSession>, turns: &Turns, fill: Arc<SharedFill>) {
    let _turn = turns.take(fill.priority).await;
    let outcome = carry_out(session, &fill, session.fills.start(&fill)).await;
    if let Err(error) = &outcome {
        tracing::debug!(%error, priority = ?fill.priority, "a fill failed");
    }
    session.fills.finish(&fill, outcome);
}

async fn carry_out(
    session: &Arc<StoreSession>,
    fill: &SharedFill,
    mut groups: Vec<Group>,
) -> Result<(), StoreError> {
    let payers = &fill.take_payers();
    groups.retain(|group| !session.replica.resident.contains(group));
    let frontier = session.replica.coverage().mark.frontier();
    let empty = session.replica.directories.take_empty(fill.arrangement, &mut groups, frontier);
    if !empty.is_empty() {
        metrics::counter!("sharedview_store_filled_groups_total", "from" => "directory")
            .increment(empty.len() as u64);
        session
            .finish_intake(
                Intake::begin(&session.replica, (fill.arrangement, fill.priority), empty)?,
                frontier,
            )
            .await?;
    }
    let groups = fill_from_peers(session, fill, groups).await;
    if groups.is_empty() || fill.priority == Priority::Background {
        return Ok(());
    }
    fill.claim(groups.clone());
    let is_plain = session
        .replica
        .coverage()
        .catalog
        .arrangements
        .get(&fill.arrangement)
        .is_some_and(|(it, _)| it.by.is_plain());
    if is_plain {
        session.directory_wishes.add(Means::Peers, fill.arrangement);
    }
    let (count, most) = (groups.len(), if is_plain { groups.len() } else { FillRequest::MOST_DERIVED_KEYS });
    let parts = Vec::from_iter((0..count).step_by(most).map(|first| first..count.min(first + most)));
    let request = |part: Range<usize>| async {
        let groups = &groups[part];
        let mut intake = Intake::begin(&session.replica, (fill.arrangement, fill.priority), groups.to_vec())?;
        let bill = Bill::new(payers, groups, intake.read_bytes.clone());
        intake.accepted_bytes = fill.accepted_bytes.clone();
        let table = intake.arrangement.table;
        let outcome = bill.run(fill_from_source(session, fill.priority, intake)).await;
        outcome.inspect_err(|error| session.fills.note_answer(table, Some(error)))
    };
    let from_source = stream::iter(parts).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, request);
    or_from_far_peers(session, fill, &groups, from_source).await?;
    if is_plain && fill.priority != Priority::Scan {
        super::read_ahead::note_fill(session, fill.arrangement, &groups);
    }
    Ok(())
}

async fn fill_from_source(
    session: &Arc<StoreSession>,
    priority: Priority,
    mut intake: Intake,
) -> Result<(), StoreError> {
    metrics::counter!("sharedview_store_filled_groups_total", "from" => "source")
        .increment(intake.groups.len() as u64);
    let history = session.replica.source_history();
    let request = FillRequest {
        history,
        arrangement: intake.arrangement.clone(),
        keys: intake.groups.iter().map(|group| group.key.clone()).collect(),
        priority,
    };
    let silent = |_| Outage::Source("the database did not answer".into());
    let mut parts = timeout(SOURCE_TIMEOUT, session.context.ingest.fill(request)).await.map_err(silent)??;
    // A few first rows wait briefly for the end, so that they take no trip of their own to another thread.
    let (mut few, mut is_first) = (Vec::new(), true);
    loop {
        let next =
            match timeout(if few.is_empty() { SOURCE_TIMEOUT } else { FEW_ROWS_WAIT }, parts.next()).await {
                Err(elapsed) if few.is_empty() => return Err(silent(elapsed).into()),
                next => next.unwrap_or(Some(Ok(FillPart::Rows(Vec::new())))),
            };
        if !few.is_empty() && !matches!(next, Some(Ok(FillPart::End { .. }))) {
            intake = session.take_rows(intake, std::mem::take(&mut few)).await?;
        }
        let Some(part) = next.transpose()? else { break };
        session.fills.note_answer(intake.arrangement.table, None);
        let are_few =
            |rows: &[Row]| rows.iter().map(|row| row.encoded().len()).sum::<usize>() < FEW_ROWS_BYTES;
        match part {
            FillPart::Rows(rows) if std::mem::take(&mut is_first) && are_few(&rows) => few = rows,
            FillPart::Rows(rows) => intake = session.take_rows(intake, rows).await?,
            FillPart::End { visible_through, watermark } => {
                drop(parts);
                let is_reached = session.wait_for(Mark::whole(watermark), SOURCE_TIMEOUT).await;
                if let Err(error) = is_reached.and_then(|()| session.replica.check_source_history(history)) {
                    // The rows are charged as they are taken.
                    return session.take_rows(intake, few).await.and(Err(error));
                }
                return session.finish_intake_with(intake, few, visible_through).await;
            }
        }
        if intake.is_refused() {
            session.fills.refuse(&intake);
            return Ok(());
        }
    }
    Err(Outage::Source("the read from the database was cut short".into()).into())
}
