//! Asks Postgres before each batch whether the catalog has changed, in a session that does not use
//! [notices](crate::catalog_notices).
//!
//! Such a session does not learn where in the log a migration is. But it is after all that any leader has passed on, and
//! Postgres keeps how far that is. So a table that is in doubt can leave there, and other tables are not affected.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::Deserialize;
use sv_model::{Position, Xid};
use sv_ports::{Anchor, CatalogEvent, SourceEvent};
use tokio::time::sleep;

use crate::catalog_check::{COMMIT_INVISIBLE, Detection, RETRY, Throttle, call, check};
use crate::client::array;
use crate::error::{Error, Result};
use crate::inference::InferredMigration;
use crate::session::{AcquiredSlot, SessionState};
use crate::visibility::Snapshot;

/// The state of the watched catalog rows.
#[derive(Deserialize)]
struct Reading {
    snapshot: Snapshot,
    digest: String,
    /// The transactions that have replaced a watched row, and that the snapshot does not see.
    changing: Vec<Xid>,
    /// A table can gain a partition or a child without any watched row being replaced.
    has_parents: bool,
    is_large: bool,
    seconds: f64,
}

impl Reading {
    /// Whether the transaction, or one of its subtransactions, which have later ids, may be changing a watched row.
    fn may_be_changed_by(&self, transaction: Xid) -> bool {
        self.has_parents || self.changing.iter().any(|xid| xid.wrapping_sub(transaction) as i32 >= 0)
    }
}

pub struct CatalogPoll<'a> {
    session: &'a SessionState,
    /// The digest that was read just before the last check.
    checked_digest: Option<String>,
    /// The end of the last batch, or of an earlier leader's if that is further. It is `None` while that is not known.
    cleared: Option<Position>,
    departures: Departures,
    throttle: Throttle,
}

impl<'a> CatalogPoll<'a> {
    pub fn new(session: &'a SessionState) -> CatalogPoll<'a> {
        let (checked_digest, cleared, departures, throttle) = Default::default();
        CatalogPoll { session, checked_digest, cleared, departures, throttle }
    }

    /// Returns once the events may be passed on, with the least time from the start of this poll to the next. It adds
    /// the departures of the tables that are in doubt.
    pub async fn poll(&mut self, events: &mut Vec<SourceEvent>) -> Result<Duration> {
        let before = self.session.passed_before.get().expect("something has been decoded");
        let start = self.session.acquired.start;
        let cleared = self.cleared.or(before.cleared.map(|cleared| cleared.max(start)));
        let end = events.iter().rev().find_map(|event| match event {
            SourceEvent::Begin(anchor) => Some(anchor.position),
            SourceEvent::Progress(position) => Some(*position),
            _ => None,
        });
        let through = cleared.max(end).filter(|end| cleared.is_some() || *end >= before.head);
        let commits = Vec::from_iter(events.iter().filter_map(|event| match event {
            SourceEvent::Begin(anchor) => Some(anchor.xid),
            _ => None,
        }));
        loop {
            let reading = self.read(&commits, through).await?;
            let has_changed = self.checked_digest.as_ref() != Some(&reading.digest);
            if has_changed {
                let found = check(self.session, &[], cleared.unwrap_or_default()).await?.inferred;
                self.departures.waiting.extend(found);
            }
            // A transaction that is neither visible nor streamed does not matter yet, since no other has seen its effects.
            let unseen = || commits.iter().filter(|xid| !reading.snapshot.sees(**xid));
            let must_wait = unseen().any(|xid| has_changed || reading.may_be_changed_by(*xid));
            self.checked_digest = Some(reading.digest.clone());
            self.session.symptoms.lock().catalog_check = must_wait.then_some(COMMIT_INVISIBLE);
            let (cost, rest) = self.throttle.after(reading.seconds);
            if !must_wait {
                if let Some(through) = through.filter(|_| has_changed || unseen().next().is_some()) {
                    self.note_cleared(through).await?;
                }
                self.cleared = through;
                let carried = self.departures.apply(events);
                self.session.carried.lock().extend(carried);
                return Ok(cost + rest);
            }
            sleep(rest.max(RETRY)).await;
        }
    }

    /// In the same round trip it raises the broadcast limit and, unless there is more to ask, notes the batch's end.
    async fn read(&self, commits: &[Xid], through: Option<Position>) -> Result<Reading> {
        let AcquiredSlot { slot, walsender, detection, .. } = &self.session.acquired;
        let raises_limit = self.session.records_limit.load(Ordering::SeqCst).to_string();
        let sql = "SELECT @name@.clear_batch(@name@.poll_catalog($1, $2, $3), $1, $2, $4, $5, $6)";
        let checked = self.checked_digest.as_deref().unwrap_or_default();
        let (commits, through) =
            (array(commits.iter().map(Xid::to_string)), through.unwrap_or_default().to_string());
        let reading: Reading =
            call(self.session, sql, &[slot, walsender, &raises_limit, checked, &commits, &through]).await?;
        if reading.is_large && *detection == Detection::PollingWhileSmall {
            return Err(Error::SchemaGrown);
        }
        Ok(reading)
    }

    async fn note_cleared(&self, through: Position) -> Result<()> {
        let AcquiredSlot { slot, walsender, .. } = &self.session.acquired;
        let sql = "SELECT to_json(true) FROM @name@.note_cleared($1, $2, $3)";
        call::<bool>(self.session, sql, &[slot, walsender, &through.to_string()]).await.map(drop)
    }
}

/// The tables that this session's checks have found to be in doubt. Their events have been decoded by then, so this does to
/// those what a later leader's [decoder](crate::decoder) will do. Ingest ignores the changes of a table that has left.
#[derive(Default)]
struct Departures {
    /// Those that no transaction has carried yet.
    waiting: Vec<InferredMigration>,
    /// Those that one has, while a join may still be older than what was found.
    carried: Vec<InferredMigration>,
}

impl Departures {
    /// Returns the spans from a departure to the transaction that carries it.
    fn apply(&mut self, events: &mut Vec<SourceEvent>) -> Vec<Range<Position>> {
        let mut spans = Vec::new();
        if self.waiting.is_empty() && self.carried.is_empty() {
            return spans;
        }
        let left = |id| SourceEvent::CatalogEvent(CatalogEvent::Left(id));
        for event in std::mem::take(events) {
            match event {
                SourceEvent::Begin(Anchor { position, .. }) => {
                    events.push(event);
                    for departure in self.waiting.extract_if(.., |it| it.after < position) {
                        events.push(left(departure.id));
                        spans.push(departure.after..position);
                        self.carried.push(departure);
                    }
                    self.carried.retain(|departure| position <= departure.noted);
                }
                SourceEvent::Progress(position) if self.waiting.iter().any(|it| it.after < position) => {}
                SourceEvent::CatalogEvent(CatalogEvent::Joined(table))
                    if self.carried.iter().any(|departure| departure.id == table.id) =>
                {
                    events.push(left(table.id))
                }
                event => events.push(event),
            }
        }
        spans
    }
}
