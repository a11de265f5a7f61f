//! Gets the stream past a committed change that Postgres cannot print, so that only the clients of that transaction's
//! tables refetch.
//!
//! A walsender that meets such a change fails and gives up its slot, which is the leader's lock. So in a session that
//! skips, the slot's own walsender is asked for no transaction, and only holds the slot and moves it. The stream comes from
//! a temporary copy of the slot. When that fails, [`unsent`](crate::unsent) finds what is missing of the transaction,
//! and another copy goes on after its commit.

use std::time::Duration;

use futures::FutureExt;
use sv_model::Position;
use tokio::time::Instant;

use crate::catalog_check::Detection;
use crate::client::{Connection, Reader, answered};
use crate::error::{Error, Result, code};
use crate::money::MoneyLocale;
use crate::session::AcquiredSlot;
use crate::source::{deepen_stack, first_row};

/// A walsender that starts here sends only keepalives.
pub const NEVER: &str = "FFFFFFFF/0";
/// Each copy decodes the slot's WAL again, while every client waits. After this many skips in a row of transactions that
/// were already waiting, a new slot is the lesser harm.
const MAX_SKIPS_BEHIND: u32 = 10;
/// They must have taken this long too. Some gather during every reconnection, and so would during that for a new slot.
const MAX_TIME_BEHIND: Duration = Duration::from_secs(5);

/// The connection that holds the slot.
pub struct Holder {
    connection: Connection,
    /// What the copies ask of `pgoutput`.
    options: String,
    /// How far it has read. Unlike a copy, it does not pass the standbys that the slot waits for.
    pub position: Position,
    /// Its position at the last skip, and how many skips in a row were of commits that it had read by the one before.
    at_last_skip: Position,
    skips_behind: u32,
    /// When the last skip that was not behind began.
    behind_since: Instant,
}

impl Holder {
    pub fn new(connection: Connection, options: String) -> Holder {
        Holder {
            connection,
            options,
            position: Position::default(),
            at_last_skip: Position::default(),
            skips_behind: 0,
            behind_since: Instant::now(),
        }
    }

    /// Counts the skip of this commit, and fails if such commits have been waiting for too long.
    pub fn count_skip(&mut self, commit: Position) -> Result<()> {
        if commit <= self.at_last_skip {
            self.skips_behind += 1;
        } else {
            (self.skips_behind, self.behind_since) = (0, Instant::now());
        }
        self.at_last_skip = self.position;
        let may_go_on = self.skips_behind < MAX_SKIPS_BEHIND || self.behind_since.elapsed() < MAX_TIME_BEHIND;
        if may_go_on { Ok(()) } else { Err(Error::TooManySkips) }
    }

    /// Starts a stream of the transactions after `position`. It takes a new connection, since `pgoutput` keeps a cache that
    /// an error leaves behind.
    pub async fn open_copy(&self, acquired: &AcquiredSlot, position: Position) -> Result<Connection> {
        let open = async {
            let mut copy = Connection::open_for_replication(&acquired.primary.address).await?;
            acquired.primary.verify(&mut copy).await?;
            if MoneyLocale::pin(&mut copy).await? != acquired.money {
                return Err(Error::MoneyLocaleChanged);
            }
            deepen_stack(&mut copy).await?;
            let (slot, start) = (&acquired.slot, position.0 + 1);
            let make = format!(
                "SELECT slot_name FROM pg_copy_logical_replication_slot('{slot}', \
                    left('{slot}', 46) || '_copy_' || pg_backend_pid(), true)"
            );
            let [name] = first_row(&mut copy, &make).await?;
            if acquired.detection == Detection::Notices {
                copy.script("SET client_min_messages = debug2; SET wal_sender_timeout = '60s'").await?;
            }
            let start = format!("{:X}/{:X}", start >> 32, start as u32);
            copy.send_command(&format!(
                "START_REPLICATION SLOT \"{name}\" LOGICAL {start} ({})",
                self.options
            ))
            .await?;
            copy.finish().await.map(|()| copy)
        };
        answered(open).await.map_err(obstacle)
    }

    /// Sends a status update, and takes the answers to the earlier ones.
    pub async fn send_status(&mut self, status: &[u8]) -> Result<()> {
        while let Some(heard) = self.hear().now_or_never() {
            heard?;
        }
        self.connection.send_copy_data(status).await
    }

    /// Waits for one message. It is safe to cancel.
    pub async fn hear(&mut self) -> Result<()> {
        match self.connection.receive().await? {
            (b'd', Reader([b'k', keepalive @ ..])) => {
                self.position = Position(Reader(keepalive).u64()?).before()
            }
            (b'E', body) => return Err(body.into_error()),
            (b'c' | b'C', _) => return Err(Error::StreamEnded),
            _ => {}
        }
        Ok(())
    }
}

/// Where the change is in the WAL, if the error is that Postgres cannot print one. No language translates the name of the
/// callback, and the position ends the context in all of them.
pub fn unprintable_change(error: &Error) -> Option<Position> {
    let Error::Server { context, .. } = error else { return None };
    let mut words = context.rsplit(|letter: char| !letter.is_ascii_hexdigit() && letter != '/');
    let (high, low) = words.find_map(|word| word.split_once('/'))?;
    let position = u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?;
    // Every leader must skip the same changes, and another's walsender may have more stack.
    let is_certain = error.is_unprintable() && !error.is(code::STACK_TOO_DEEP);
    (is_certain && context.contains("change")).then_some(Position(position))
}

/// Providers refuse in many ways, so every failure to skip counts against the slot, unless the session has ended anyway.
pub fn obstacle(error: Error) -> Error {
    match error {
        Error::CannotSkip(_) | Error::SessionEnded(_) | Error::MoneyLocaleChanged => error,
        other => Error::CannotSkip(other.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Skips commits that come in batches, each of which is waiting whole. Returns how many it skipped before it gave up.
    async fn skipped(batches: &[u64], millis_each: u64) -> u64 {
        let mut holder = Holder::new(Connection::to_nowhere(), String::new());
        let mut done = 0;
        for batch in batches {
            tokio::time::advance(Duration::from_secs(60)).await;
            holder.position = Position(done + batch);
            for _ in 0..*batch {
                if holder.count_skip(Position(done + 1)).is_err() {
                    return done;
                }
                tokio::time::advance(Duration::from_millis(millis_each)).await;
                done += 1;
            }
        }
        done
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_skipped_for_five_seconds_however_many_commits_it_has() {
        assert_eq!(skipped(&[250, 250, 250], 20).await, 750);
        assert_eq!(skipped(&[250, 251], 20).await, 500);
    }

    #[tokio::test(start_paused = true)]
    async fn ten_commits_of_a_backlog_are_skipped_however_long_they_take() {
        assert_eq!(skipped(&[10, 10, 10], 3000).await, 30);
        assert_eq!(skipped(&[10, 11], 3000).await, 20);
    }
}
