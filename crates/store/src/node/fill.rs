//! Filling groups: from a peer that holds them, or else from the source.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_all;
use sv_model::{Group, Mark, Position, Row};
use sv_ports::{FillPart, FillRequest, IngestError, Outage, Priority, StoreError};
use tokio::time::{sleep, timeout};

use super::borrow::{borrow, offer};
use super::flights::Flight;
use super::session::{Lane, Session};
use crate::replica::Intake;

/// How long a fill waits for its next part, and for its watermark.
const PATIENCE: Duration = Duration::from_secs(120);
/// A read that a migration or a new shard has outrun is made again after each of these.
const REDO_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(500)];

pub async fn run(session: &Arc<Session>) -> Infallible {
    let lanes = Lane::ALL.into_iter().flat_map(|lane| std::iter::repeat_n(lane, lane.width()));
    select_all(lanes.map(|lane| Box::pin(run_lane(session, lane)))).await.0
}

async fn run_lane(session: &Arc<Session>, lane: Lane) -> Infallible {
    loop {
        let (flight, mut groups) = session.flights.depart(lane).await;
        let outcome = fly(session, &flight, &mut groups).await;
        if let Err(error) = &outcome {
            tracing::debug!(%error, ?lane, "a fill failed");
        }
        let from_source = outcome.is_ok() && lane != Lane::Copy;
        session.flights.land(&flight, outcome);
        if from_source {
            offer(session, lane, &groups).await;
        }
    }
}

/// Leaves in `groups` those that it reads from the source.
async fn fly(session: &Arc<Session>, flight: &Flight, groups: &mut Vec<Group>) -> Result<(), StoreError> {
    groups.retain(|group| !session.replica.holds(group));
    borrow(session, flight, groups).await;
    if groups.is_empty() || flight.lane == Lane::Copy {
        return Ok(());
    }
    flight.claim(groups.clone());
    let mut delays = REDO_DELAYS.into_iter();
    loop {
        let intake = session.replica.begin_intake(flight.arrangement, groups.clone())?;
        let Some((intake, visible_through)) = read_source(session, flight.lane, intake).await? else {
            return Ok(());
        };
        match (finish(session, intake, visible_through).await, delays.next()) {
            (Ok(()), _) => return Ok(()),
            (Err(_), Some(delay)) => sleep(delay).await,
            (Err(error), None) => return Err(error),
        }
    }
}

/// Returns once the watermark is here, or with `None` if every group was refused.
async fn read_source(
    session: &Arc<Session>,
    lane: Lane,
    mut intake: Intake,
) -> Result<Option<(Intake, Position)>, StoreError> {
    metrics::counter!("sharedview_store_filled_groups_total", "from" => "source")
        .increment(intake.groups.len() as u64);
    let incarnation = session.replica.incarnation();
    let request = FillRequest {
        epoch: session.replica.epoch,
        incarnation,
        arrangement: intake.arrangement.clone(),
        keys: intake.groups.iter().map(|group| group.key.clone()).collect(),
        priority: if lane == Lane::Move { Priority::Move } else { Priority::FirstSync },
    };
    let silent = |_| StoreError::Unavailable(Outage::Source("the database did not answer".into()));
    let mut parts =
        timeout(PATIENCE, session.context.ingest.fill(request)).await.map_err(silent)?.map_err(failed)?;
    while let Some(part) = timeout(PATIENCE, parts.next()).await.map_err(silent)? {
        match part.map_err(failed)? {
            FillPart::Rows(rows) => intake = take(session, intake, rows).await?,
            FillPart::End { visible_through, watermark } => {
                drop(parts);
                session.reach(Mark::whole(watermark), PATIENCE).await?;
                session.replica.check_incarnation(incarnation)?;
                return Ok(Some((intake, visible_through)));
            }
        }
        if intake.is_refused() {
            session.flights.refuse(intake.refusals());
            return Ok(None);
        }
    }
    Err(Outage::Source("the read from the database was cut short".into()).into())
}

fn failed(error: IngestError) -> StoreError {
    match error {
        IngestError::Invalid(reason) => StoreError::Invalid(reason),
        IngestError::Unavailable(outage) => outage.into(),
        IngestError::NotLeader => Outage::NoLeader.into(),
    }
}

pub async fn take(session: &Arc<Session>, mut intake: Intake, rows: Vec<Row>) -> Result<Intake, StoreError> {
    session.work(move |replica| replica.take_rows(&mut intake, &rows).map(|()| intake)).await
}

pub async fn finish(
    session: &Arc<Session>,
    mut intake: Intake,
    visible_through: Position,
) -> Result<(), StoreError> {
    let finished =
        session.work(move |replica| replica.finish_intake(&mut intake, visible_through).map(|()| intake));
    let intake = finished.await?;
    session.flights.refuse(intake.refusals());
    Ok(())
}
