//! Decides that the slot has reached a place that it can never get past. It is then replaced, and every client refetches.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::Position;

use crate::detours::Options;
use crate::error::{Error, code};
use crate::skipping::unprintable_change;

/// How many sessions in a row must fail at one place, with an error that might have been a passing one.
const ATTEMPTS: u32 = 3;
/// The classes of SQLSTATE that describe the server or the session, and not the log: a lost connection, a transaction
/// that timed out, a deadlock, a lack of memory or disk, a lock or a slot that is in use, and a shutdown or a signal.
/// A new slot would not cure these, and the old one goes on once they have passed.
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
    /// The furthest that any of the failed sessions got.
    reached: Position,
    count: u32,
    /// The options that may be all that is wrong, by their presence or, for `skipping`, by their absence.
    blamed: Options,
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

    pub fn note(&self, streaming_error: &Error, reached: Position) {
        self.crashes.lock().reach(reached);
        let context = match streaming_error {
            Error::Server { context, .. } => context,
            Error::CannotSkip(_) | Error::TooManySkips => "",
            _ => return,
        };
        if NOT_THE_LOGS_FAULT.iter().any(|class| streaming_error.is(class)) {
            return;
        }
        let options = *self.options.lock();
        let mut failures = self.failures.lock();
        if reached > failures.reached {
            (failures.reached, failures.count) = (reached, 0);
        }
        // A message is not needed, and an open transaction may never commit. No language translates a callback's name.
        if options.messages && context.contains("message") {
            return failures.blamed.messages = true;
        } else if options.streaming && context.contains("stream_") {
            return failures.blamed.streaming = true;
        } else if unprintable_change(streaming_error).is_some() {
            return failures.blamed.skipping = true;
        }
        // The first is a change from a time when the publication did not exist, which is an error before Postgres 18.
        let is_certain = streaming_error.is(code::UNDEFINED_OBJECT)
            || streaming_error.is_unprintable()
            || matches!(streaming_error, Error::TooManySkips);
        failures.count = if is_certain { ATTEMPTS } else { failures.count + 1 };
    }

    /// The options for a session whose slot starts here: those `wanted`, less any that the stream has failed on since.
    pub fn choose(&self, wanted: Options, start: Position) -> Options {
        let mut failures = self.failures.lock();
        if start > failures.reached {
            failures.blamed = Options::default();
        }
        let Options { streaming, messages, skipping } = failures.blamed;
        let chosen = Options {
            streaming: wanted.streaming && !streaming && !skipping,
            messages: wanted.messages && !messages,
            skipping,
        };
        drop(failures);
        *self.options.lock() = chosen;
        chosen
    }

    /// Whether to replace a slot that starts here. One that starts further on has been replaced already, by
    /// another ingester.
    pub fn is_stuck(&self, start: Position) -> bool {
        let mut failures = self.failures.lock();
        if failures.count >= ATTEMPTS && start > failures.reached {
            *failures = Failures::default();
        }
        let mut crashes = self.crashes.lock();
        crashes.reach(start);
        failures.count.max(crashes.count) >= ATTEMPTS
    }

    pub fn forget(&self) {
        *self.failures.lock() = Failures::default();
        *self.crashes.lock() = Crashes::default();
    }
}
