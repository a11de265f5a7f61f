//! What a role reports about itself, for `/v1/health` and the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_model::Position;

use crate::Outage;

/// The state at one moment. It is for whoever asks to decide how long an outage must last before it matters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Why the role is not doing its work, if it is not.
    pub outage: Option<Outage>,
    /// Problems that affect only some requests, or none yet.
    pub warnings: Vec<Outage>,
    /// How long the outage has already lasted, if the role knows that.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub lasted: Duration,
    /// Only the leading ingester reports it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub progress: Option<LeaderProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderProgress {
    /// See [`SourceHealth::head`].
    pub head: Position,
    pub broadcast: Position,
}

impl From<Outage> for Health {
    fn from(outage: Outage) -> Health {
        Health { outage: Some(outage), ..Health::default() }
    }
}

#[derive(Clone, Debug, Default)]
pub struct SourceHealth {
    /// `None` if the stream has reached the end of the source's log. Otherwise this is what it is waiting for,
    /// which is a problem only if the position stands still: a busy source is never at the end for long.
    pub delay: Option<Outage>,
    /// If the source is keeping its stream back for a standby, the longest that it can have been doing so.
    pub held_back_for: Duration,
    /// Where the source's log was last seen to end.
    pub head: Option<Position>,
    /// Whether rows can be read.
    pub reads: Health,
    /// Why clients might have to refetch if a standby were promoted now. It is empty if none would, and `None`
    /// unless a session is open.
    pub promotion_obstacles: Option<Vec<String>>,
}
