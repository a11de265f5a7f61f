//! A whole cluster of the real roles on one thread, in a world that a seed replays exactly.
//!
//! Each process has a paused tokio runtime of its own, and [`run()`] steps them in turn. So a kill ends all of
//! a process's tasks at once, and a pause stops its timers too. Nothing but the world is simulated.
//!
//! ```text
//! run        one seed from start to end, and what must hold once faults have healed
//! world      the clock, the dice, the links between places, and the trace
//! process    runtimes, and calls from one to another
//! node       the real roles, wired as the binary wires them
//! short_log  the log, as store nodes see it
//! network    NATS and the peers' connections
//! database   the source's history, and its failures       source   the same, as ingest sees it
//! front      requests, in place of the HTTP layer         client   the checks
//! predicate  random queries, and the oracle for them      faults   what goes wrong
//! channel    a client with several shapes, and the checks of its checkpoints
//! session    the frames of a channel, and the real session that they go to
//! screens    clients with tokens, which narrow named shapes over the real HTTP layer
//! named      random named shapes, and their narrowed queries   users    the checks of what those are sent
//! cpu        what work costs                              overload  too much of it, for a while
//! crowd      many windows over a few keys, with which some seeds end
//! counting   aggregates, with which others end            totals   the check of their first syncs
//! transcripts  what each handle and offset gave, which must never vary
//! streams    other workloads, whose streams must be those that a release gave
//! planted    the deliberate bugs that all of this must catch
//! ```

mod channel;
mod client;
mod counters;
mod counting;
mod cpu;
mod crowd;
mod database;
mod faults;
mod front;
mod incarnations;
mod named;
mod network;
mod node;
pub mod overload;
pub mod planted;
mod predicate;
mod process;
mod promotions;
mod query;
mod relations;
mod round;
mod run;
mod screens;
mod session;
mod short_log;
mod source;
pub mod streams;
mod totals;
mod transcripts;
mod users;
mod world;
mod zones;

pub use round::{Round, round};
pub use run::{Outcome, run, run_with_times, run_with_users};
