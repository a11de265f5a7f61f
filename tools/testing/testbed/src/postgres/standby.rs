//! Standbys that are made while their primary runs, are set up as `docs/postgres.md` says, and can be promoted.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{Postgres, PostgresOptions, give_to_postgres};
use crate::eventually;
use crate::process::Scratch;

const LIMIT: Duration = Duration::from_secs(120);

impl Postgres {
    /// Starts a standby from a base backup. It inherits the logical slots in `kept_slots` with the WAL that they need,
    /// so that they can be read after its promotion. Nobody may advance them.
    pub async fn standby(&self, port: u16, kept_slots: &[&str]) -> Result<Postgres> {
        let scratch = Scratch::new("standby")?;
        give_to_postgres(scratch.path())?;
        let mut options = PostgresOptions { tls: false, ..self.options.clone() };
        // A server that took over in a failover has an empty one on its command line, which would win over the file's.
        options.settings.retain(|(name, _)| name != "primary_conninfo");
        let (programs, data_dir) = (self.programs.clone(), scratch.join("data"));
        let mut standby = Postgres { process: None, options, programs, data_dir, port, scratch };
        self.create_slot_for(&standby).await?;

        let backup = self.connect().await?;
        let start = "SELECT pg_walfile_name(pg_backup_start('standby', fast => true))";
        let first_wal_file: String = backup.query_one(start, &[]).await?.get(0);
        let (from, to) = (self.data_dir.clone(), standby.data_dir.clone());
        let slots: Vec<_> = kept_slots.iter().map(|slot| Path::new("pg_replslot").join(slot)).collect();
        let copying = tokio::task::spawn_blocking(move || {
            copy(&from, &to)?;
            slots.iter().try_for_each(|slot| copy(&from.join(slot), &to.join(slot)))?;
            link_older_wal(&from.join("pg_wal"), &to.join("pg_wal"), &first_wal_file)
        });
        copying.await??;
        let label: String =
            backup.query_one("SELECT labelfile FROM pg_backup_stop(false)", &[]).await?.get(0);
        fs::write(standby.data_dir.join("backup_label"), label)?;
        give_to_postgres(&standby.data_dir.join("backup_label"))?;
        standby.follow(self).await?;
        Ok(standby)
    }

    /// Restarts this server as a standby of `primary`. It must have no WAL that `primary` lacks.
    pub async fn follow(&mut self, primary: &Postgres) -> Result<()> {
        self.stop().await;
        primary.create_slot_for(self).await?;
        let mut settings =
            fs::File::options().append(true).open(self.data_dir.join("postgresql.auto.conf"))?;
        writeln!(
            settings,
            "primary_conninfo = '{}'\nprimary_slot_name = {}",
            primary.url(),
            self.slot_name()
        )?;
        // A file of WAL may be a link to another server's, so it must never be used again.
        writeln!(settings, "hot_standby_feedback = on\nwal_recycle = off")?;
        if self.has_failover_slots() {
            writeln!(settings, "sync_replication_slots = on\nsynchronized_standby_slots = ''")?;
        }
        fs::write(self.data_dir.join("standby.signal"), "")?;
        self.restart().await
    }

    pub fn has_failover_slots(&self) -> bool {
        self.options.version >= 17
    }

    /// The name of the physical slot through which this server replicates when it is a standby.
    pub fn slot_name(&self) -> String {
        format!("standby_{}", self.port)
    }

    async fn create_slot_for(&self, standby: &Postgres) -> Result<()> {
        let name = standby.slot_name();
        let missing = format!("NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{name}')");
        self.execute(&format!("SELECT pg_create_physical_replication_slot('{name}', true) WHERE {missing}"))
            .await
    }

    /// Changes a setting that needs no restart. Sessions take it up a moment later.
    pub async fn alter_system(&self, name: &str, value: &str) -> Result<()> {
        self.execute(&format!("ALTER SYSTEM SET {name} = '{value}'")).await?;
        self.execute("SELECT pg_reload_conf()").await
    }

    /// Makes this primary stream to the engine only what these standbys have received.
    pub async fn synchronize_with(&self, standbys: &[&Postgres]) -> Result<()> {
        let slots: Vec<_> = standbys.iter().map(|standby| standby.slot_name()).collect();
        self.alter_system("synchronized_standby_slots", &slots.join(", ")).await
    }

    /// Waits until `standby` has a lasting copy of the running engine's slot. That needs the slot to move, which
    /// Postgres would otherwise allow only every 15 s.
    pub async fn wait_for_slot_copy(&self, standby: &Postgres) -> Result<()> {
        let (primary, standby) = (self.connect().await?, standby.connect().await?);
        let is_copied = async || {
            primary.batch_execute("SELECT pg_logical_emit_message(true, 'testbed', '')").await?;
            // Inside the message's transaction, this would not move the slot's `catalog_xmin`.
            primary.batch_execute("SELECT pg_log_standby_snapshot()").await?;
            let copies =
                standby.query("SELECT FROM pg_replication_slots WHERE synced AND NOT temporary", &[]).await?;
            ensure!(!copies.is_empty(), "there is none");
            Ok(())
        };
        eventually("a copy of the slot", LIMIT, is_copied).await
    }

    /// Returns within a few milliseconds of when this standby begins to accept writes.
    pub async fn promote(&self) -> Result<()> {
        let wait = "WHILE pg_is_in_recovery() LOOP PERFORM pg_sleep(0.002); END LOOP";
        self.execute("SELECT pg_promote(wait => false)").await?;
        // The rest of the replay may cancel the statement.
        eventually("promotion", LIMIT, async || self.execute(&format!("DO $$ BEGIN {wait}; END $$")).await)
            .await
    }

    /// The URL of several servers, which have one user and password.
    pub fn url_of_ports(ports: &[u16]) -> String {
        let hosts: Vec<_> = ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        format!("postgres://postgres:{}@{}/postgres", super::PASSWORD, hosts.join(","))
    }
}

/// Copies what a base backup has. The server is running, so files may vanish meanwhile.
fn copy(from: &Path, to: &Path) -> Result<()> {
    let name = from.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    if name.starts_with("postmaster.") || name.starts_with("pgsql_tmp") {
        return Ok(());
    }
    if from.is_dir() {
        fs::create_dir(to)?;
        fs::set_permissions(to, from.metadata()?.permissions())?;
        for entry in fs::read_dir(from)?.filter(|_| !["pg_wal", "pg_replslot"].contains(&name)) {
            let name = entry?.file_name();
            copy(&from.join(&name), &to.join(&name))?;
        }
    } else {
        match fs::copy(from, to) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            copied => drop(copied?),
        }
    }
    give_to_postgres(to)
}

/// Links the timelines' histories, and the WAL from before the backup. The standby streams the rest.
fn link_older_wal(from: &Path, to: &Path, first_streamed: &str) -> Result<()> {
    // The name of a file of WAL is its timeline in 8 digits, and then its place in 16.
    let is_older = |name: &str| name.len() == 24 && name[8..] < first_streamed[8..];
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.ends_with(".history") || is_older(name)) {
            match fs::hard_link(from.join(&name), to.join(&name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                linked => linked?,
            }
        }
    }
    Ok(())
}
