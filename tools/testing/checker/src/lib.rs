//! Records what clients receive, and afterwards judges it against Postgres's own answers.
//!
//! A run writes a [`Record`]: what each [`Client`] sent and received, the source's [`History`] as decoded
//! from a slot of the checker's own, and each [`Disturbance`]. Its parts can be written on different machines
//! and gathered in one folder. [`judge()`] replays the history on a copy of the database, has Postgres evaluate
//! every query there, and compares every state of every client with that. For tables that are migrated in ways that
//! a replay cannot follow, the source writes its own answers into the log: see [`Notes`].
//!
//! It is written from the documents alone, and shares no code with the engine.

mod body;
mod channel;
mod client;
mod clients;
mod history;
mod judge;
mod notes;
mod oracle;
mod pgoutput;
mod query;
mod record;
mod tokens;

pub use channel::{Carrier, Channel};
pub use client::{Client, Habit, Nodes, Transport};
pub use clients::Clients;
pub use history::{Capture, History, migrate};
pub use judge::{Kind, Limits, Report, Violation, judge};
pub use notes::{NOTE, Notes, prepare_notes};
pub use query::{Named, Query, Related};
pub use record::{Disturbance, Entry, Event, Micros, Record, Recorder, Refetches, now};
pub use tokens::Tokens;

/// A commit LSN.
pub type Position = u64;
