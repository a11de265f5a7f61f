//! Finds the commits whose times cannot be trusted, with which a node could misjudge [a lapse of access](sv_model::Skews).
//!
//! The monitor measures the source's clock each second, but only while a session runs. The walsender dates what it sends, and
//! sends something several times a second. So the clock has been watched for as long as those times follow each other closely.

use std::time::Duration;

use sv_model::{Position, UnwatchedCommits};
use sv_ports::{Finding, SourceEvent};
use tokio::time::Instant;

use crate::catalog_check::call;
use crate::error::Result;
use crate::session::{SessionState, seconds_since_1970};

/// A lapse is found only to within this.
const LONGEST_STEP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Unwatched {
    /// How far the stream has been passed on.
    passed: Position,
    /// The last time that the walsender gave. There is none at the start of a session.
    time: Option<i64>,
    /// When the last jump was found, and how far the stream had been passed on then.
    last: Option<(Instant, Position)>,
}

impl Unwatched {
    /// Takes the events that are about to be passed on.
    pub async fn find(&mut self, session: &SessionState, events: &[SourceEvent]) -> Result<Option<Finding>> {
        let (passed, mut has_jumped) = (self.passed, false);
        for event in events {
            match *event {
                SourceEvent::Clock(time) => {
                    let step = self.time.replace(time).map(|last| Duration::from_micros(time.abs_diff(last)));
                    has_jumped |= step.is_none_or(|step| step > LONGEST_STEP);
                }
                SourceEvent::Begin(anchor) => self.passed = anchor.position,
                SourceEvent::Progress(position) => self.passed = position,
                _ => {}
            }
        }
        if !has_jumped {
            return Ok(None);
        }
        // The monitor may have missed what the clock said between two jumps.
        let recent =
            self.last.replace((Instant::now(), passed)).filter(|(at, _)| at.elapsed() < LONGEST_STEP);
        // With no table there is no stream, and so no lapse.
        if session.catalog.borrow().as_ref().is_none_or(|it| it.tables.is_empty()) {
            return Ok(None);
        }
        let (_, saved) = session.first_catalog.get().expect("something has been decoded");
        let after = recent.map_or(passed, |(_, start)| start).max(*saved);
        let through = call(session, "SELECT to_json(@name@.wal_end())", &[]).await?;
        let until = seconds_since_1970().ceil() as u32;
        Ok(Some(Finding::Unwatched(UnwatchedCommits { after, through, until })))
    }
}
