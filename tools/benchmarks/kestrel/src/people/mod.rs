//! `--mix screens`: people who each hold a dozen queries on one channel, move about, and come and go.
//!
//! The writes, the engine's deployment and the timing are those of the other mixes.

pub mod credentials;
pub mod crowd;
mod fetch;
pub mod oracle;
mod person;
pub mod query;
pub mod screen;
pub mod totals;

/// What every report of this mix says that it lacks.
pub const LEFT_OUT: &[&str] = &[
    "The related rows are projects, whose columns never change.",
    "All clients are in one zone. No machine or zone goes silent, and there is no rolling deployment.",
    "Nobody has been away for longer than the run.",
    "Counts and related rows are checked only at the first and the last checkpoint of each value that they show.",
    "The engine has `--max-subscriptions 4000000`, which is not its default.",
    "Postgres's cores include those of the writes, so the engine's reads are not judged.",
];
