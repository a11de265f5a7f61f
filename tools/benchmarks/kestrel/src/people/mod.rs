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
    "All clients are in one zone.",
    "Nobody has been away for longer than the run.",
    "Counts and related rows are checked only at the first and the last checkpoint of each value that they show.",
    "A change that alters only counts is checked but not timed, since their messages have no positions.",
    "The engine has `--max-subscriptions 4000000`, which is not its default.",
];

/// The gates of this mix that the usual run does not judge, and the runs that do.
pub const JUDGED_APART: &[&str] = &[
    "A rolling deployment, a silent machine and a silent zone: `--faults lose-machine,lose-zone,rolling-deployment`.",
    "The kill of a store, of NATS or of the ingester: `--faults all`.",
    "Everybody connects to an empty cluster at the same moment: `--cold-start`.",
    "Postgres's cores for the engine's reads: any run without the log producer.",
    "Growth: compare `engine_cores_per_100000_clients` of a quarter of the fleet with that of all of it.",
];
