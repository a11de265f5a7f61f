//! A few instances of `@electric-sql/client`, checked by the same oracle as Kestrel's own clients.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use sv_testbed::{Process, Scratch, eventually, install};

use crate::model::oracle::Claim;
use crate::model::subscribers::Subscription;
use crate::model::task::{COLUMNS, Cells, Digest};

const VERSION: &str = "1.5.28";

pub struct RealClients {
    process: Process,
    subscriptions: Vec<Subscription>,
    scratch: Scratch,
}

#[derive(Default)]
pub struct RealOutcome {
    pub claims: Vec<Claim>,
    pub refetches: u64,
    /// How many never became current.
    pub lost: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Line {
    index: usize,
    refetch: bool,
    last: bool,
    position: String,
    rows: Vec<Vec<String>>,
}

impl Line {
    fn position(&self) -> Result<u64> {
        // On an event stream, white space follows the digits.
        self.position
            .trim_end()
            .parse()
            .with_context(|| format!("a real client's position, {:?}", self.position))
    }
}

impl RealClients {
    pub fn start(
        node: SocketAddr,
        secret: Option<&str>,
        columns: Option<String>,
        subscriptions: Vec<Subscription>,
    ) -> Result<Self> {
        let packages = install::cached(&format!("electric-client-{VERSION}"), |folder| {
            let package = format!("@electric-sql/client@{VERSION}");
            let output = Command::new("npm")
                .args(["install", "--prefix", ".", &package])
                .current_dir(folder)
                .output()?;
            ensure!(output.status.success(), "npm: {}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        })?;
        let scratch = Scratch::new("real-clients")?;
        std::os::unix::fs::symlink(packages.join("node_modules"), scratch.join("node_modules"))?;
        fs::write(scratch.join("real.mjs"), include_str!("real.mjs"))?;
        let shape = |subscription: &Subscription| {
            let (clause, parameters) = subscription.query();
            let mut shape = json!({ "table": "tasks", "where": clause, "params": parameters });
            if let Some((order_by, limit)) = subscription.window() {
                (shape["order_by"], shape["limit"]) = (order_by.into(), limit.to_string().into());
            }
            columns.iter().for_each(|columns| shape["columns"] = columns.split(',').collect());
            shape
        };
        let url =
            format!("http://{node}/v1/shape{}", secret.map(|s| format!("?secret={s}")).unwrap_or_default());
        let shapes: Vec<_> = subscriptions.iter().map(shape).collect();
        let mut node = Command::new("node");
        node.arg(scratch.join("real.mjs"))
            .arg(json!({ "url": url, "columns": COLUMNS, "shapes": shapes }).to_string());
        Ok(RealClients { process: Process::spawn(&mut node, &scratch.join("log"))?, subscriptions, scratch })
    }

    pub async fn finish(mut self) -> Result<RealOutcome> {
        self.process.terminate();
        let ended = || std::future::ready(self.process.exit_status().context("it still runs"));
        eventually("the real clients", Duration::from_secs(120), ended).await?;
        let mut outcome = RealOutcome { lost: self.subscriptions.len() as u64, ..RealOutcome::default() };
        for text in fs::read_to_string(self.scratch.join("log"))?.lines() {
            let Ok(line) = serde_json::from_str::<Line>(text) else {
                eprintln!("real client: {text}");
                continue;
            };
            if line.refetch {
                outcome.refetches += 1;
                continue;
            }
            let cells = |row: &Vec<String>| {
                let mut cells = Cells::default();
                row.iter().enumerate().for_each(|(column, text)| cells.set(column, text.as_bytes()));
                cells
            };
            let rows = Digest::of_rows(line.rows.iter().map(cells));
            let state = Claim::state(self.subscriptions[line.index], line.position()?, rows);
            outcome.claims.push(Claim { complete: line.last, ..state });
            outcome.lost -= u64::from(line.last);
        }
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_from_an_event_stream_is_read_without_its_witness() {
        let line: Line = serde_json::from_str(r#"{"position":"13 \t\t "}"#).unwrap();
        assert_eq!(line.position().unwrap(), 13);
    }
}
