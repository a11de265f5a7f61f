//! Looks for cliffs: loads whose cost jumps when a transaction or the number of subscribers grows a little.
//!
//! It runs any `sharedview` binary as one process on a real Postgres, follows it with real HTTP clients, and
//! checks all that they receive with Kestrel's oracle. `README.md` describes the scenarios.

mod clients;
mod data;
mod desk;
mod options;
mod reader;
mod report;
mod rig;
mod scenarios;
mod source;
mod traffic;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;

use self::options::{Options, Query, Scenario, name};
use self::report::Report;

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build()?;
    let mut report = Report::default();
    for scenario in &options.scenario {
        let suits = |query| {
            Query::FILTERS.contains(query) == matches!(scenario, Scenario::Filters | Scenario::Resume)
        };
        ensure!(options.query.iter().all(suits), "--query does not suit the scenario {}", name(*scenario));
        runtime.block_on(scenarios::run(*scenario, &options, &mut report))?;
    }
    report.finish(&options)
}
