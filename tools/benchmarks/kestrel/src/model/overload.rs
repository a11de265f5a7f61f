//! The two overloads from which the engine must recover.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Overload {
    /// For 20 s there are three times the commits.
    Commits,
    /// For 10 s the engine has 2 cores.
    Cores,
}

impl Overload {
    pub const USUAL_CORES: usize = 7;
    pub const FEW_CORES: usize = 2;
    const RECOVERY_SECONDS: u32 = 30;
    const JUDGED_SECONDS: u32 = 20;

    /// The seconds of the run for which it lasts.
    pub fn seconds(self) -> Range<u32> {
        match self {
            Overload::Commits => 10..30,
            Overload::Cores => 10..20,
        }
    }

    /// The second from which the engine must be within its gates again.
    pub fn recovered_by(self) -> u32 {
        self.seconds().end + Self::RECOVERY_SECONDS
    }

    pub fn run_seconds(self) -> u32 {
        self.recovered_by() + Self::JUDGED_SECONDS
    }
}
