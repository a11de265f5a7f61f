//! Decides that the slot has reached a place that it can never get past. It is then replaced, and every client refetches.
//!
//! Each ingester counts its own failures, since another may not have them. But every one would have to work through a
//! backlog of skips, so the verdict on that is kept in Postgres.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::{Position, Priority};

use crate::client::Connection;
use crate::config::Target;
use crate::detours::Options;
use crate::error::{Error, Result, code};
use crate::session::{AcquiredSlot, SessionState};
use crate::skipping::unprintable_change;

/// How many sessions in a row must fail at one place, with an error that might have been a passing one.
const ATTEMPTS: u32 = 3;
/// The classes of SQLSTATE that describe the server or the session, and not the log: a lost connection, a transaction
/// that timed out, a deadlock, a lack of memory or disk, a lock or a slot that is in use, and a shutdown or a signal.
/// A new slot would not cure these, and the old one goes on once they have passed. The exception is what decoding a
/// transaction takes, which is as much at every attempt.
const NOT_THE_LOGS_FAULT: [&str; 6] = ["08", "25", "40", "53", "55", "57"];

/// Remembers, from one session to the next, where the stream has been failing.
#[derive(Clone, Default)]
pub struct Stuck {
    failures: Arc<Mutex<Failures>>,
    crashes: Arc<Mutex<Crashes>>,
    /// Those of the latest session.
    options: Arc<Mutex<Options>>,
}

#[derive(Default)]
struct Failures {
    /// When the server started, and where its slot last did. The failures say nothing of any other history.
    server_started_at: i64,
    slot_start: Position,
    /// The furthest that any of the failed sessions got.
    reached: Position,
    count: u32,
    /// The options that may be all that is wrong, by their presence or, for `skipping`, by their absence.
    blamed: Options,
    /// Whether streaming is blamed for a [doubt](crate::cut_blocks).
    is_in_doubt: bool,
}

/// A walsender that crashes Postgres leaves no error, and would crash it again in every session.
#[derive(Default)]
struct Crashes {
    /// The furthest that any session got.
    reached: Position,
    /// How often Postgres has recovered since.
    count: u32,
    last_recovery: Option<String>,
}

impl Crashes {
    fn reach(&mut self, position: Position) {
        if position > self.reached {
            (self.reached, self.count) = (position, 0);
        }
    }
}

impl Stuck {
    /// Takes [`Server::last_recovery`](crate::setup::Server::last_recovery) before each session.
    pub fn note_recovery(&self, last_recovery: Option<&str>) {
        let mut crashes = self.crashes.lock();
        if crashes.last_recovery.as_deref().zip(last_recovery).is_some_and(|(old, new)| old != new) {
            crashes.count += 1;
        }
        crashes.last_recovery = last_recovery.map(String::from);
    }

    /// Takes each sight of the slot. The failures are forgotten once it is past them, as when another ingester has replaced
    /// it, and at any sign of a restore, after which their positions may name other transactions.
    pub fn observe(&self, server_started_at: i64, slot_start: Position) {
        let mut failures = self.failures.lock();
        if server_started_at != failures.server_started_at
            || !(failures.slot_start..=failures.reached).contains(&slot_start)
        {
            *failures = Failures { server_started_at, ..Failures::default() };
        }
        failures.slot_start = slot_start;
        self.crashes.lock().reach(slot_start);
    }

    pub fn note(&self, streaming_error: &Error, server_started_at: i64, reached: Position) {
        self.crashes.lock().reach(reached);
        let context = match streaming_error {
            Error::Server { context, .. } => context,
            Error::CannotSkip(_) | Error::TooManySkips | Error::BlocksInDoubt(_) => "",
            _ => return,
        };
        let is_too_large = is_spill_without_room(streaming_error) || streaming_error.is(code::OUT_OF_MEMORY);
        if !is_too_large && NOT_THE_LOGS_FAULT.iter().any(|class| streaming_error.is(class)) {
            return;
        }
        let options = *self.options.lock();
        let mut failures = self.failures.lock();
        if server_started_at != failures.server_started_at {
            return;
        }
        if reached > failures.reached {
            (failures.reached, failures.count) = (reached, 0);
        }
        let is_doubt = matches!(streaming_error, Error::BlocksInDoubt(_));
        failures.is_in_doubt |= is_doubt;
        let is_of_blocks = is_doubt || context.contains("stream_") || is_unknown_file(streaming_error);
        // An open transaction may never commit. No language translates a callback's name.
        if options.streaming && is_of_blocks {
            return failures.blamed.streaming = true;
        } else if unprintable_change(streaming_error).is_some() {
            return failures.blamed.skipping = true;
        }
        // The first is a change from a time when the publication did not exist, which is an error before Postgres 18.
        let is_certain = streaming_error.is(code::UNDEFINED_OBJECT)
            || streaming_error.is_unprintable()
            || is_spill_without_room(streaming_error)
            || matches!(streaming_error, Error::TooManySkips);
        failures.count = if is_certain { ATTEMPTS } else { failures.count + 1 };
    }

    /// The options for the next session: those `wanted`, less any that the stream has failed on.
    pub fn choose(&self, wanted: Options) -> Options {
        let Options { streaming, skipping } = self.failures.lock().blamed;
        let chosen = Options { streaming: wanted.streaming && !streaming && !skipping, skipping };
        *self.options.lock() = chosen;
        chosen
    }

    /// Whether the next session does without streaming for a doubt, and has nothing to skip.
    pub fn is_only_in_doubt(&self) -> bool {
        let failures = self.failures.lock();
        failures.is_in_doubt && !failures.blamed.skipping
    }

    /// Whether to replace the slot that was last observed.
    pub fn is_stuck(&self) -> bool {
        self.failures.lock().count >= ATTEMPTS || self.crashes.lock().count >= ATTEMPTS
    }

    pub fn forget(&self) {
        *self.crashes.lock() = Crashes::default();
        let mut failures = self.failures.lock();
        *failures = Failures { server_started_at: failures.server_started_at, ..Failures::default() };
    }
}

/// Whether Postgres's disk filled up with a transaction that it was decoding. The files stay until the slot is dropped or
/// used again, and another attempt would fill the disk again, which the application needs. Every language's message
/// has the word, or the file's name does.
fn is_spill_without_room(error: &Error) -> bool {
    error.is(code::DISK_FULL)
        && matches!(error, Error::Server { message, .. } if message.to_lowercase().contains("xid"))
}

/// A walsender that has [cut a block short](crate::cut_blocks) does not know the files that were made meanwhile. No language
/// translates this message.
fn is_unknown_file(error: &Error) -> bool {
    matches!(error, Error::Server { message, .. } if message.starts_with("could not map file"))
}

/// Tells every ingester to replace the slot, unless it is past this commit. The session must still hold the slot.
pub async fn give_up(session: &SessionState, commit: Position) -> Result<()> {
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    let sql = "SELECT NULL FROM @name@.give_up_slot($1, $2, $3)";
    session.call(Priority::Move, sql, &[slot, walsender, &commit.to_string()]).await
}

/// Drops the slot if a leader has given it up, and returns whether it did.
pub async fn drop_given_up_slot(connection: &mut Connection, slot: &str, target: &Target) -> Result<bool> {
    connection.json(&target.sql("SELECT to_json(@name@.drop_given_up_slot($1))"), &[slot]).await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a verdict on the slot of server 1, which went from 10 to 20, outlasts these sights of servers and slots.
    fn lasts(sights: &[(i64, u64)]) -> bool {
        let stuck = Stuck::default();
        stuck.observe(1, Position(10));
        stuck.note(&Error::TooManySkips, 1, Position(20));
        sights.iter().for_each(|(server, start)| stuck.observe(*server, Position(*start)));
        stuck.is_stuck()
    }

    #[test]
    fn a_verdict_lasts_until_the_slot_passes_it_or_goes_back_or_the_server_starts_again() {
        assert!(lasts(&[(1, 10), (1, 15), (1, 20)]));
        for sights in [&[(1, 21), (1, 15)][..], &[(1, 9)], &[(1, 15), (1, 14)], &[(2, 15)]] {
            assert!(!lasts(sights), "{sights:?}");
        }
    }

    /// How many sessions fail at one place with this error before the slot is replaced.
    fn attempts(code: &str, message: &str) -> Option<u32> {
        let error = Error::Server { code: code.into(), message: message.into(), context: String::new() };
        let stuck = Stuck::default();
        (1..10).find(|_| {
            stuck.observe(1, Position(10));
            stuck.note(&error, 1, Position(20));
            stuck.is_stuck()
        })
    }

    #[test]
    fn only_a_shortage_that_decoding_causes_costs_the_slot() {
        assert_eq!(attempts(code::DISK_FULL, "could not write to data file for XID 7"), Some(1));
        assert_eq!(attempts(code::OUT_OF_MEMORY, "out of memory"), Some(ATTEMPTS));
        assert_eq!(attempts(code::DISK_FULL, "could not write to file \"pg_replslot/s/state.tmp\""), None);
        assert_eq!(attempts(code::TOO_MANY_CONNECTIONS, "too many clients already"), None);
    }

    #[test]
    fn a_late_failure_on_one_server_does_not_count_against_the_next() {
        let stuck = Stuck::default();
        stuck.observe(2, Position(10));
        stuck.note(&Error::TooManySkips, 1, Position(20));
        assert!(!stuck.is_stuck());
    }
}
