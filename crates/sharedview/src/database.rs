//! The commands that need the database and no running node: `doctor` and `uninstall`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest;
use sv_model::one_line;
use sv_ports::{LogEnd, LogWriter};
use sv_postgres::{Config, Finding, Severity, SlotPolicy};

use crate::arguments::{DoctorArguments, SourceArguments};
use crate::cluster::NatsArguments;

impl SourceArguments {
    pub fn config(&self) -> Result<Config> {
        let url =
            self.database_url.as_ref().context("give --database-url, such as postgres://user@host/db")?;
        let read_connections = usize::from(self.read_connections);
        Ok(Config {
            name: self.name.clone(),
            read_connections,
            move_connections: read_connections * 3 / 8,
            scan_connections: (read_connections / 4).max(1),
            polls_catalog: self.poll_catalog,
            slot: match (self.temporary_slot, self.unbounded_slot) {
                (true, _) => SlotPolicy::Temporary,
                (false, true) => SlotPolicy::Unbounded,
                (false, false) => SlotPolicy::Bounded,
            },
            shapes: Some(crate::shapes::reader()),
            ..Config::new(url)
        })
    }
}

/// Prints each problem as an SQL comment followed by its fix, so that the output can be run.
pub fn print_findings(findings: &[Finding]) {
    for Finding { severity, problem, fix } in findings {
        println!("-- {severity:?}: {}\n{fix}\n", one_line(problem));
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn doctor(
    DoctorArguments { source, nats, install_sql, installer }: &DoctorArguments,
) -> Result<()> {
    if *install_sql {
        println!("{}", sv_postgres::install_sql(&source.config()?).await?);
        return Ok(());
    }
    let mut findings = sv_postgres::doctor(&source.config()?).await?;
    if nats.nats.is_some() {
        findings.extend(examine_log(nats, &source.name).await);
    }
    if let Some(path) = installer {
        findings.iter_mut().try_for_each(|finding| set_installer_apart(finding, path))?;
    }
    print_findings(&findings);
    ensure!(findings.iter().all(|finding| finding.severity != Severity::Error), "this database is not ready");
    match findings.iter().any(|finding| finding.severity == Severity::Warning) {
        true => println!("-- The engine can start on this database, but read the warnings above."),
        false => println!("-- This database is ready."),
    }
    Ok(())
}

/// The installer has thousands of lines, among which an administrator would not find what concerns their own tables.
fn set_installer_apart(finding: &mut Finding, path: &Path) -> Result<()> {
    let Some(grants) = sv_postgres::grants_of_installer(&finding.fix) else { return Ok(()) };
    let grants = String::from_iter(
        grants.split(['\n', '\r']).filter(|it| !it.is_empty()).map(|it| format!("--   {it}\n")),
    );
    let script = format!("{}\n", finding.fix);
    std::fs::write(path, &script).with_context(|| format!("{} cannot be written", path.display()))?;
    let hash = digest::digest(&digest::SHA256, script.as_bytes());
    let hash = String::from_iter(hash.as_ref().iter().map(|byte| format!("{byte:02x}")));
    let path = std::path::absolute(path)?.display().to_string();
    let path = path.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n");
    finding.fix = format!(
        "-- This file sets up the engine's own schema. Its SHA-256 is {hash}, and it ends with:\n{grants}\\include '{path}'"
    );
    Ok(())
}

async fn examine_log(nats: &NatsArguments, name: &str) -> Option<Finding> {
    let tail = async { anyhow::Ok(nats.connect(name, false).await?.log(Default::default()).tail().await?) };
    let (severity, problem, fix) = match tail.await {
        Ok(LogEnd { revision: 1.., saved: None, .. }) => (
            Severity::Warning,
            "the saved log has lost its catalog or its last record, so no node can start from it".to_owned(),
            "-- an ingester that is still leading mends it. One that starts now begins an epoch, and clients refetch",
        ),
        Ok(_) => return None,
        Err(error) => {
            (Severity::Error, error.to_string(), "-- check --nats, and that JetStream has a leader")
        }
    };
    Some(Finding { severity, problem, fix: fix.into() })
}

#[tokio::main(flavor = "current_thread")]
pub async fn uninstall(source: &SourceArguments) -> Result<()> {
    sv_postgres::uninstall(&source.config()?).await?;
    eprintln!("The engine is uninstalled from the database.");
    Ok(())
}
