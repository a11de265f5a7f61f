//! The overloads from which the engine must recover.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Overload {
    /// For 20 s there are three times the commits.
    Commits,
    /// For 10 s the engine has 2 cores.
    Cores,
    /// For 20 s there are three times the commits, openings and reconnections. It needs `--mix screens`.
    Surge,
    /// One serve node is left a third of its part of the engine's cores, for good.
    SlowNode,
    /// One serve node is down from the start, and then comes back. It needs edges.
    NewNode,
    /// The same for an edge.
    NewEdge,
    /// Postgres is down for 60 s, and nothing is written. It needs `--mix screens`, and cannot use the log producer.
    Outage,
}

impl Overload {
    pub const FEW_CORES: usize = 2;
    /// How many times its usual load a surge is.
    pub const TIMES: u32 = 3;
    const JUDGED_SECONDS: u32 = 20;

    /// The cores that the engine is held to, unless the run says otherwise.
    pub fn usual_cores(self) -> Option<usize> {
        matches!(self, Overload::Commits | Overload::Cores).then_some(7)
    }

    /// The seconds of the run for which it lasts.
    pub fn seconds(self) -> Range<u32> {
        match self {
            Overload::Commits | Overload::Surge => 10..30,
            Overload::Cores => 10..20,
            Overload::SlowNode => 10..u32::MAX,
            Overload::NewNode | Overload::NewEdge => 0..10,
            // The writes end a second before Postgres does, and begin a second after it.
            Overload::Outage => 10..72,
        }
    }

    /// The second from which the engine must be within its gates again.
    pub fn recovered_by(self) -> u32 {
        let Range { start, end } = self.seconds();
        match self {
            Overload::Commits | Overload::Cores => end + 30,
            Overload::Surge => end + 10,
            Overload::SlowNode => start + 15,
            Overload::NewNode | Overload::NewEdge => end + 60,
            Overload::Outage => end - 1 + 15,
        }
    }

    pub fn run_seconds(self) -> u32 {
        self.recovered_by() + Self::JUDGED_SECONDS
    }
}
