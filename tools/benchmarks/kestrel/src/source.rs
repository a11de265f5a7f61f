//! What a run needs to know from its source, whether that is Postgres or the log producer.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::model::profile::Profile;
use crate::model::state::Commit;
use crate::postgres::maintenance::Maintenance;

/// The columns by which a group can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyKind {
    Project,
    User,
    Team,
    Label,
    Other,
}

impl KeyKind {
    pub fn of(table: &str, column: &str) -> KeyKind {
        match (table, column) {
            (_, "project_id") | ("projects", "id") => KeyKind::Project,
            (_, "assignee_id" | "user_id") => KeyKind::User,
            (_, "team_id") => KeyKind::Team,
            (_, "label_id") => KeyKind::Label,
            _ => KeyKind::Other,
        }
    }
}

/// One query that the engine put to the source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceRead {
    pub at: i64,
    pub table: String,
    /// The column by which it looked rows up. It is empty if the query scanned the table, unless that was for the
    /// distinct values of some columns. Then it is [`DISTINCT`] and their names.
    pub column: String,
    pub keys: Vec<u32>,
}

pub const DISTINCT: &str = "distinct ";

impl SourceRead {
    /// Whether it asked only which groups have rows.
    pub fn is_scan_of_keys(&self) -> bool {
        self.column.starts_with(DISTINCT)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// Everything that was committed, in order.
    pub commits: Vec<Commit>,
    /// How long after it was due each write was confirmed.
    pub lateness: Histogram,
    /// The engine's queries, or `None` if none were found in the source's statement log.
    pub reads: Option<Vec<SourceRead>>,
    /// Times, and how far the source had sent its log to the engine by then.
    pub sent: Vec<(i64, u64)>,
    pub maintenance: Option<Maintenance>,
}

impl History {
    /// Adds what was committed next.
    pub fn append(&mut self, later: History) {
        self.commits.extend(later.commits);
        self.lateness.merge(&later.lateness);
        self.sent.extend(later.sent);
    }
}

/// The time at which the writes end. Its clones share it, so that a run can be stopped early.
#[derive(Clone)]
pub struct Deadline(Arc<AtomicI64>);

impl Deadline {
    pub fn new(at: i64) -> Deadline {
        Deadline(Arc::new(at.into()))
    }

    pub fn at(&self) -> i64 {
        self.0.load(Relaxed)
    }

    pub fn bring_forward(&self, to: i64) {
        self.0.fetch_min(to, Relaxed);
    }
}

/// What the coordinator tells a log producer. Times are by the coordinator's clock.
#[derive(Serialize, Deserialize)]
pub enum ProducerRequest {
    /// Answered with `()`, once reads can be served.
    Load { profile: Profile, seed: u64 },
    /// Answered every second with `Some` of the [`History`] since, and with `None` after the last. The producer's
    /// memory counts as the engine's, so it does not keep them.
    Write { from: i64, until: i64 },
    /// Ends the writes early, if they are still going on. It has no answer.
    Stop,
    /// Answered with every [`SourceRead`].
    Reads,
}
