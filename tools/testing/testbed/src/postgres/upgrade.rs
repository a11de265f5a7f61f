//! Moving a server to Postgres 18 with `pg_upgrade`.

use std::process::Command;

use anyhow::Result;

use super::{PASSWORD, Postgres, PostgresOptions};
use crate::process::run;
use crate::{free_port, install};

impl Postgres {
    /// Starts a server of an older version, for [`Postgres::upgrade`].
    pub async fn start_upgradable() -> Result<Postgres> {
        let prepare = || Postgres::prepare_from(install::upgradable_postgres()?, with_checksums());
        let mut postgres = tokio::task::spawn_blocking(prepare).await??;
        postgres.restart().await?;
        Ok(postgres)
    }

    /// Stops this server, and starts its successor on the same port.
    pub async fn upgrade(mut self) -> Result<Postgres> {
        self.stop().await;
        let upgrade = move || {
            let options = PostgresOptions { port: Some(self.port), ..with_checksums() };
            let new = Postgres::prepare_from(install::postgres_clients()?, options)?;
            let mut command: Command = new.command("pg_upgrade");
            command.arg("-b").arg(&self.programs).arg("-d").arg(&self.data_dir).env("PGPASSWORD", PASSWORD);
            let port = free_port()?.to_string();
            command.args(["-U", "postgres", "-p", &port, "-P", &port, "--no-sync"]);
            // From 17 it carries the slots over, and both servers must allow them.
            run(command.args(["-o", "-c wal_level=logical", "-O", "-c wal_level=logical"]))?;
            anyhow::Ok(new)
        };
        let mut new = tokio::task::spawn_blocking(upgrade).await??;
        new.restart().await?;
        Ok(new)
    }
}

/// Both servers must agree on these, and the default changed in 18.
fn with_checksums() -> PostgresOptions {
    PostgresOptions { initdb_arguments: vec!["--data-checksums".into()], ..PostgresOptions::default() }
}
