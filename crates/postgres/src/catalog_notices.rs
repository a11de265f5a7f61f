//! Checks the catalog only where the walsender says that it has changed.
//!
//! A walsender must know which transactions wrote to a catalog, even by hand. With `client_min_messages = debug2` it names
//! each in a notice, just before the place of its commit, and the stream stops there until the catalog has been checked.
//! So while nobody writes to a catalog nothing is checked, and a migration has a position although no trigger saw it.

use std::time::Duration;

use sv_model::{Position, Xid};
use tokio::time::{Instant, sleep, sleep_until};

use crate::catalog_check::{COMMIT_INVISIBLE, Detection, RETRY, Throttle, check};
use crate::error::{Error, Result};
use crate::inference::InferredMigration;
use crate::session::SessionState;
use crate::visibility::Snapshot;

/// A snapshot compares ids of 32 bits, so it must not be used once they could have wrapped around.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(60);

/// A transaction that wrote to a catalog of any database, and then those of its subtransactions that did.
#[derive(Debug, PartialEq)]
pub struct CatalogWriter(Vec<Xid>);

/// Picks the catalog writers out of the notices, which Postgres never translates.
#[derive(Default)]
struct Parser {
    subtransactions: Vec<Xid>,
}

impl Parser {
    fn read(&mut self, message: &[u8]) -> Option<CatalogWriter> {
        let number_after = |prefix: &[u8], place: usize| {
            let mut numbers = message.strip_prefix(prefix)?.split(|byte| !byte.is_ascii_digit());
            str::from_utf8(numbers.nth(place)?).ok()?.parse::<Xid>().ok()
        };
        self.subtransactions.extend(number_after(b"found subtransaction ", 1));
        let is_forced = message.ends_with(b"due to one of its subtransactions");
        let xid = number_after(
            if is_forced { b"forced transaction " } else { b"found top level transaction " },
            0,
        )?;
        Some(CatalogWriter([xid].into_iter().chain(self.subtransactions.drain(..)).collect()))
    }
}

pub struct CatalogNotices<'a> {
    session: &'a SessionState,
    parser: Parser,
    /// A transaction that is known to have written to a catalog, until a notice has named it.
    probe: Option<Xid>,
    /// The last check's snapshot, and when it was received.
    checked: Option<(Snapshot, Instant)>,
    /// Temporary tables can call for a check at every commit.
    throttle: Throttle,
    rested: Instant,
}

impl<'a> CatalogNotices<'a> {
    pub fn new(session: &'a SessionState, probe: Xid) -> CatalogNotices<'a> {
        let (parser, throttle) = Default::default();
        let probe = (session.acquired.detection == Detection::Notices).then_some(probe);
        CatalogNotices { session, parser, probe, checked: None, throttle, rested: Instant::now() }
    }

    /// Reads a notice's message, and returns the writer if the stream must stop for it.
    pub fn read(&mut self, message: &[u8]) -> Option<CatalogWriter> {
        let writer = self.parser.read(message)?;
        self.probe.take_if(|probe| *probe == writer.0[0]);
        Some(writer).filter(|writer| !self.has_checked(writer))
    }

    /// Fails if these commits include the probe, although no notice has named it.
    pub fn verify(&self, mut commits: impl Iterator<Item = Xid>) -> Result<()> {
        if self.probe.is_some_and(|probe| commits.any(|xid| xid == probe)) {
            let problem = "this Postgres does not report writes to its catalog in the words that the engine knows, \
                so migrations could be missed. Fix: upgrade the engine";
            return Err(Error::Misconfigured(problem.into()));
        }
        Ok(())
    }

    /// Checks the catalog before the stream, which is at `position`, has come to any writer.
    pub async fn check_first(&mut self, position: Position) -> Result<Vec<InferredMigration>> {
        let Some(probe) = self.probe else { return Ok(Vec::new()) };
        self.check(&CatalogWriter(vec![probe]), position).await
    }

    fn has_checked(&self, writer: &CatalogWriter) -> bool {
        let recent = self.checked.as_ref().filter(|(_, at)| at.elapsed() < SNAPSHOT_LIFETIME);
        recent.is_some_and(|(snapshot, _)| snapshot.sees(writer.0[0]))
    }

    /// Returns once the stream, which has come to `position`, may go past the writer.
    pub async fn check(
        &mut self,
        writer: &CatalogWriter,
        position: Position,
    ) -> Result<Vec<InferredMigration>> {
        if self.rested > Instant::now() {
            sleep_until(self.rested).await;
        }
        loop {
            let outcome = check(self.session, &writer.0, position).await?;
            self.checked = outcome.snapshot.map(|snapshot| (snapshot, Instant::now()));
            let is_done = outcome.is_harmless || self.has_checked(writer);
            self.session.symptoms.lock().catalog_check = (!is_done).then_some(COMMIT_INVISIBLE);
            if is_done {
                self.rested = Instant::now() + self.throttle.after(outcome.routine_seconds).1;
                return Ok(outcome.inferred);
            }
            sleep(RETRY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_reported_with_its_subtransactions() {
        let messages = [
            "UpdateDecodingStats: updating stats 0x1 0 0 0 0 0 0 1 132",
            "found subtransaction 7:9 with catalog changes",
            "found top level transaction 7, with catalog changes",
            "forced transaction 8 to do timetravel",
            "found subtransaction 10:11 with catalog changes",
            "forced transaction 10 to do timetravel due to one of its subtransactions",
        ];
        let mut parser = Parser::default();
        let found: Vec<_> = messages.iter().filter_map(|message| parser.read(message.as_bytes())).collect();
        assert_eq!(found, [CatalogWriter(vec![7, 9]), CatalogWriter(vec![10, 11])]);
    }
}
