//! Finds the migrations that no event trigger announced, before anything that comes after them is passed on.
//!
//! `pgoutput` says nothing of a migration, so `sql/catalog_check.sql` must look for it. There are two ways to know when
//! to run that. [`catalog_notices`](crate::catalog_notices) hears from the walsender of each write to a catalog, which
//! costs the walsender a message for every commit, whatever the schema. [`catalog_poll`](crate::catalog_poll) asks before
//! every batch, which costs the walsender nothing, but takes longer the more relations are followed.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use sv_model::{Position, Xid};
use tokio::time::sleep;

use crate::client::{Connection, array};
use crate::config::Target;
use crate::error::{Error, Result, code};
use crate::inference::{InferredMigration, PartitionWrite};
use crate::lateness::{HeadReading, LONG_AGO};
use crate::session::{AcquiredSlot, SessionState};
use crate::visibility::Snapshot;

/// After looking and finding nothing, the engine waits this many times what that cost the source.
const REST_PER_COST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(100);
/// The pause before asking again whether a commit is visible, or a lock is free.
pub const RETRY: Duration = Duration::from_millis(1);

/// Why the stream is held up, as health reports it.
pub const COMMIT_INVISIBLE: &str = "a commit that may be a migration is in the WAL but is not visible yet: \
    check that the synchronous standbys are up";
const CATALOG_LOCKED: &str = "a system catalog, or a table of the engine's own, is locked: see pg_locks";
pub const CHECK_IS_LONG: &str = "Postgres is still checking the tables that a large migration has changed";

/// How a session learns that the catalog may have changed.
#[derive(Clone, Copy, PartialEq)]
pub enum Detection {
    Notices,
    /// The session polls while the schema is small, and ends once it is not, so that the next can use notices.
    PollingWhileSmall,
    /// The server sends no notices, or is of a version whose notices are not known.
    PollingAlways,
}

impl Detection {
    /// Chooses for a replication connection that has yet to start streaming, and sets that up.
    pub async fn choose(
        replication: &mut Connection,
        control: &mut Connection,
        target: &Target,
    ) -> Result<Detection> {
        let (is_possible, is_wanted): (bool, bool) =
            control.json(&target.sql("SELECT @name@.use_of_notices()"), &[]).await?;
        if !is_possible {
            return Ok(Detection::PollingAlways);
        }
        if target.polls_catalog && !is_wanted {
            return Ok(Detection::PollingWhileSmall);
        }
        // Postgres sends a notice of every replication command, unless a provider or a proxy has seen to it that it does not.
        let tried = async {
            replication.script("SET client_min_messages = debug2").await?;
            replication.send_command("IDENTIFY_SYSTEM").await?;
            let is_notice = replication.receive().await?.0 == b'N';
            replication.finish().await.map(|()| is_notice)
        };
        match tried.await {
            Ok(true) => {}
            Ok(false) | Err(Error::Server { .. }) => {
                tracing::warn!(
                    "the replication connection gives no notices, so the catalog is read before every batch"
                );
                return Ok(Detection::PollingAlways);
            }
            Err(error) => return Err(error),
        }
        // A walsender that is blocked in sending a notice does not hear us, so it must wait for as long as TCP does.
        replication.script("SET wal_sender_timeout = '60s'").await?;
        Ok(Detection::Notices)
    }
}

/// What a leader must know before it decodes anything.
#[derive(Deserialize)]
pub struct Beginning {
    /// The transaction that fetched this. It wrote to a catalog, so a notice must name it.
    pub probe: Xid,
    /// What earlier leaders found, and the slot has yet to pass.
    pub inferred: Vec<InferredMigration>,
    /// Whether the last check was on another timeline. Whatever the next one finds ends the history, so it should not
    /// wait until the stream comes to the probe.
    pub is_check_due: bool,
    /// A time on Postgres's clock before [`Passed::head`] was read.
    read_at: String,
    #[serde(flatten)]
    pub passed: Passed,
}

/// How far earlier leaders may have passed the stream on.
#[derive(Clone, Copy, Deserialize)]
pub struct Passed {
    /// It is known only if the last of them polled. Every commit up to here has been checked.
    pub cleared: Option<Position>,
    /// The end of the WAL when this leader began.
    pub head: Position,
}

pub async fn begin(session: &SessionState) -> Result<Beginning> {
    let beginning: Beginning = match session.acquired.detection {
        Detection::Notices => call(session, "SELECT @name@.begin_checks()", &[]).await?,
        _ => call(session, "SELECT @name@.begin_polling()", &[]).await?,
    };
    session
        .recent_heads
        .lock()
        .note(HeadReading { head: beginning.passed.head, read_at: beginning.read_at.clone() });
    Ok(beginning)
}

#[derive(Deserialize)]
pub struct Outcome {
    secret: String,
    /// Every transaction that this sees has been checked. It is `None` if there has been no check yet.
    pub snapshot: Option<Snapshot>,
    pub inferred: Vec<InferredMigration>,
    /// Whether the writer was the engine itself, preparing or joining a table, so that the stream may pass it.
    pub is_harmless: bool,
    /// What the check cost the source, or zero if a followed table had changed.
    pub routine_seconds: f64,
}

/// Checks the catalog, unless `writer` is not visible yet, or has been checked. It is the transaction at which the stream
/// has stopped and then its subtransactions, or is empty if that is not known. It is an error if the history has ended.
pub async fn check(session: &SessionState, writer: &[Xid], position: Position) -> Result<Outcome> {
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    let (writer, after) = (array(writer.iter().map(Xid::to_string)), position.to_string());
    let since = session.recent_heads.lock().time_before(position);
    let sql = "SELECT @name@.short_outcome(@name@.check_catalog($1, $2, $3, $4, true, $5))";
    // A check that has been given up at a lock is late, however soon that lock is free.
    let [first, again] = [&*since, LONG_AGO].map(|since| [slot, walsender, &*writer, &*after, since]);
    let outcome: Outcome = match call_with_retries(session, sql, &first, &again).await? {
        Some(outcome) => outcome,
        None => call(session, "SELECT @name@.take_outcome()", &[]).await?,
    };
    session.has_catalog_changed.store(true, Ordering::SeqCst);
    session.may_policies_have_changed.store(true, Ordering::SeqCst);
    session.lock_budget.note_catalog_check();
    if session.acquired.installation.watchers.is_none() && outcome.routine_seconds == 0.0 {
        session.table_changed.notify_one();
    }
    match outcome.secret == session.acquired.installation.secret {
        true => Ok(outcome),
        false => Err(Error::UnannouncedMigration),
    }
}

/// It is an error, and the history has ended, if one of the writes was to a partition that the engine did not know.
pub async fn check_partitions(session: &SessionState, writes: &[PartitionWrite]) -> Result<()> {
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    let writes = serde_json::to_string(writes).expect("they are only numbers");
    let sql = "SELECT coalesce(to_json(@name@.check_partitions($1, $2, $3)), 'null')";
    loop {
        let are_known: Option<bool> = call(session, sql, &[slot, walsender, &writes]).await?;
        session.symptoms.lock().catalog_check = are_known.is_none().then_some(COMMIT_INVISIBLE);
        match are_known {
            Some(true) => return Ok(()),
            Some(false) => return Err(Error::UnannouncedMigration),
            None => sleep(RETRY).await,
        }
    }
}

/// Whether the writes would certainly pass [`check_partitions`]. It changes nothing.
pub async fn are_known(session: &SessionState, writes: &[PartitionWrite]) -> Result<bool> {
    if writes.is_empty() {
        return Ok(true);
    }
    let writes = serde_json::to_string(writes).expect("they are only numbers");
    call(session, "SELECT to_json(@name@.are_known_writes($1) IS TRUE)", &[&writes]).await
}

/// Waits out any lock, such as that of a `VACUUM FULL` of the catalog.
pub async fn call<T: DeserializeOwned>(session: &SessionState, sql: &str, parameters: &[&str]) -> Result<T> {
    call_with_retries(session, sql, parameters, parameters).await
}

/// `again` are the parameters of every attempt but the first.
async fn call_with_retries<T: DeserializeOwned>(
    session: &SessionState,
    sql: &str,
    first: &[&str],
    again: &[&str],
) -> Result<T> {
    let mut parameters = first;
    loop {
        match session.call_for_stream(sql, std::mem::replace(&mut parameters, again)).await {
            Err(error) if error.is_contention() => {
                session.symptoms.lock().catalog_check = Some(CATALOG_LOCKED)
            }
            Err(error) if error.is(code::OBJECT_IN_USE) => return Err(session.lost_slot(Error::StreamEnded)),
            outcome => {
                let is_over = |symptom: &mut &str| [CATALOG_LOCKED, CHECK_IS_LONG].contains(symptom);
                session.symptoms.lock().catalog_check.take_if(is_over);
                return outcome;
            }
        }
        sleep(RETRY).await;
    }
}

/// Keeps looks at the catalog that find nothing to a quarter of one of the source's cores.
#[derive(Default)]
pub struct Throttle {
    last_cost: Duration,
}

impl Throttle {
    /// What a look that took this long is taken to have cost, and the rest that must follow it.
    pub fn after(&mut self, seconds: f64) -> (Duration, Duration) {
        let cost = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        // One slow look only shows that it had to wait for a core.
        let cost = cost.min(std::mem::replace(&mut self.last_cost, cost));
        (cost, (cost * REST_PER_COST).min(LONGEST_REST))
    }
}
