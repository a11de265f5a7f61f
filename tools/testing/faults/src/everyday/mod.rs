//! Everyday operations on Postgres: migrations, restores, settings and credentials. catalogue.sql lists them.

pub mod application;
mod catalogue;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::Rng;
use rand::seq::IteratorRandom;
use sv_checker::{Kind, NOTE, Query, Transport, now};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use self::catalogue::HOSTILE;
pub use self::catalogue::{CATALOGUE, Operation};
use crate::health::ALARM;
use crate::role::{ROLE, Role};
use crate::world::World;
use crate::{access, articles, cards};

/// How long the open write holds up a command that waits for it.
const OPEN_FOR: Duration = Duration::from_millis(250);

/// One line of an operation.
enum Step<'a> {
    Sql(&'a str),
    /// Ends the engine's sessions, so that it meets new settings and credentials.
    Reconnect,
    /// Ends only the sessions that have been idle for a while, as a firewall might.
    EndIdleSessions,
    /// Adds clients whose rows nobody has read, so that the engine must ask Postgres.
    NewClients,
    /// Inserts 100,000 rows that nobody sees beside a few changes that somebody does, and deletes them again.
    Backfill,
    /// A script for `pg_dump`, `pg_restore` and `psql`, which must print no error.
    Shell(&'a str),
    /// A script of the same kind, whose errors are ignored.
    Attempt(&'a str),
    /// Creates two unrelated tables in transactions that overlap.
    CreateTablesSerializably,
    /// Puts this method in `pg_hba.conf` for the engine's role.
    Hba(&'a str),
    /// Waits for as long as health may take to tell, and requires that no ingester calls itself healthy.
    ExpectAlarm,
    /// Restarts the ingesters with this password in their URL.
    RestartIngesters(&'a str),
    RestartServeNode,
    /// Purges all but the last few messages of the JetStream stream.
    PurgeLog,
}

impl<'a> Step<'a> {
    fn parse(line: &'a str) -> Result<Self> {
        let Some(command) = line.strip_prefix('\\') else { return Ok(Self::Sql(line)) };
        Ok(match command.split_once(' ').unwrap_or((command, "")) {
            ("reconnect", _) => Self::Reconnect,
            ("end_idle_sessions", _) => Self::EndIdleSessions,
            ("new_clients", _) => Self::NewClients,
            ("backfill", _) => Self::Backfill,
            ("shell", script) => Self::Shell(script),
            ("attempt", script) => Self::Attempt(script),
            ("create_tables_serializably", _) => Self::CreateTablesSerializably,
            ("hba", method) => Self::Hba(method),
            ("expect_alarm", _) => Self::ExpectAlarm,
            ("restart_ingesters", password) => Self::RestartIngesters(password),
            ("restart_serve_node", _) => Self::RestartServeNode,
            ("purge_log", _) => Self::PurgeLog,
            _ => bail!("the catalogue has an unknown command: {line}"),
        })
    }
}

/// Does the part of an operation that comes before its `\wait`.
pub async fn begin(world: &mut World, operation: &Operation) -> Result<()> {
    world.operation_number += 1;
    run_lines(world, &operation.before).await
}

pub async fn finish(world: &mut World, operation: &Operation) -> Result<()> {
    run_lines(world, &operation.after).await
}

/// Migrations follow each other with little or no pause, so that the engine meets several at one look at the catalog.
pub async fn storm(world: &mut World, duration: Duration) -> Result<()> {
    let (migrator, until) = (world.postgres.connect().await?, Instant::now() + duration);
    while Instant::now() < until {
        if world.random.random_ratio(1, 15) {
            let rewrites = [articles::rewrite(&mut world.random), cards::REWRITE.to_owned()];
            let index = world.random.random_range(0..rewrites.len());
            world.migrate(&rewrites[index]).await?;
        }
        let operations = if world.random.random() { &CATALOGUE } else { &HOSTILE };
        let is_possible =
            |it: &&Operation| it.is_migration() && (world.role != Role::Reader || !it.needs_superuser);
        let operation = operations.iter().filter(is_possible).choose(&mut world.random).context("none")?;
        world.operation_number += 1;
        let log = format!("{} at {}", operation.name, now());
        migrator.batch_execute(&format!("DO $$ BEGIN RAISE WARNING '{log}'; END $$")).await?;
        for line in operation.before.iter().chain(&operation.after) {
            let line = numbered(world, line);
            let outcome = match world.random.random_ratio(1, 5) {
                true => across_an_open_write(world, &line).await,
                false => command(&migrator, &line).await,
            };
            outcome.context(line)?;
            sleep(Duration::from_millis([0, 0, 10, 100, 300][world.random.random_range(0..5)])).await;
        }
    }
    Ok(())
}

fn numbered(world: &World, line: &str) -> String {
    line.replace("{n}", &(1000 + world.operation_number).to_string())
}

async fn run_lines(world: &mut World, lines: &[String]) -> Result<()> {
    for line in lines {
        let line = numbered(world, line);
        run(world, Step::parse(&line)?).await.with_context(|| line.clone())?;
    }
    Ok(())
}

async fn run(world: &mut World, step: Step<'_>) -> Result<()> {
    let sql = match step {
        Step::Sql(sql) => return across_an_open_write(world, sql).await,
        Step::Attempt(script) => return world.postgres.shell(script).await.map(drop),
        Step::Shell(script) => {
            let errors = world.postgres.shell(script).await?;
            errors.iter().for_each(|error| world.violations.add(Kind::Harm, format!("{script}: {error}")));
            return Ok(());
        }
        Step::Backfill => return backfill(world).await,
        Step::CreateTablesSerializably => return create_tables_serializably(world).await,
        Step::ExpectAlarm => return expect_alarm(world).await,
        Step::RestartIngesters(password) => return restart_ingesters(world, password),
        Step::RestartServeNode => return world.cluster.serve[0].respawn(),
        Step::PurgeLog => return world.cluster.nats.purge("sharedview_log", 3).await,
        Step::Reconnect => {
            format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{ROLE}'")
        }
        Step::EndIdleSessions => format!(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{ROLE}'
             AND backend_type = 'client backend' AND state = 'idle' AND state_change < now() - interval '1.5 s'"
        ),
        Step::NewClients => return add_new_clients(world),
        Step::Hba(method) => {
            let rules = format!(
                "host all,replication {ROLE} all {method}\nhost all,replication all all scram-sha-256\n"
            );
            std::fs::write(world.postgres.data_dir().join("pg_hba.conf"), rules)?;
            "SELECT pg_reload_conf(), pg_sleep(0.2)".to_owned()
        }
    };
    world.postgres.execute(&sql).await
}

/// The write commits after the command, unless the command waits for it.
async fn across_an_open_write(world: &mut World, sql: &str) -> Result<()> {
    let (writer, migrator) = (world.postgres.connect().await?, world.postgres.connect().await?);
    for _ in 0..5 {
        if writer.batch_execute(&application::open_transaction(&mut world.random)).await.is_ok() {
            break;
        }
        writer.batch_execute("ROLLBACK").await?;
    }
    let mut command = std::pin::pin!(command(&migrator, sql));
    let finished = timeout(OPEN_FOR, &mut command).await;
    let commit = async {
        // Without its note the write must not commit, and it does not: an error leaves COMMIT only to roll back.
        let _ = writer.batch_execute(NOTE).await;
        let _ = writer.batch_execute("COMMIT").await;
    };
    let outcome = async {
        match finished {
            Ok(outcome) => outcome,
            Err(_) => command.await,
        }
    };
    tokio::join!(commit, outcome).1
}

async fn command(migrator: &tokio_postgres::Client, sql: &str) -> Result<()> {
    // These cannot be in a transaction, and change no answer.
    let is_alone = sql.starts_with("VACUUM") || sql.contains("CONCURRENTLY");
    let statements = if is_alone { &[sql][..] } else { &["BEGIN", sql, NOTE, "COMMIT"] };
    'attempts: loop {
        for statement in statements {
            match migrator.batch_execute(statement).await {
                Err(error) if error.code() == Some(&SqlState::T_R_DEADLOCK_DETECTED) && !is_alone => {
                    migrator.batch_execute("ROLLBACK").await?;
                    continue 'attempts;
                }
                outcome => outcome?,
            }
        }
        return Ok(());
    }
}

async fn backfill(world: &mut World) -> Result<()> {
    let visible =
        format!("UPDATE tasks SET title = 'backfill {}' WHERE id = 25", world.random.random::<u32>());
    let insert = "INSERT INTO tasks (id, project_id, title)
                  SELECT 1000000000 + n, -1, repeat('x', 400) FROM generate_series(1, 100000) n";
    world.postgres.execute(&format!("{insert}; {visible}")).await?;
    world.postgres.execute("DELETE FROM tasks WHERE project_id = -1").await
}

async fn create_tables_serializably(world: &mut World) -> Result<()> {
    let sessions = [world.postgres.connect().await?, world.postgres.connect().await?];
    for statement in
        ["BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1", "CREATE TABLE attic.{name} (id int)", "COMMIT"]
    {
        for (index, session) in sessions.iter().enumerate() {
            let name = format!("model_{}_{index}", world.operation_number);
            if let Err(error) = session.batch_execute(&statement.replace("{name}", &name)).await {
                world.violations.add(Kind::Harm, format!("{statement}: {:?}", error.as_db_error()));
            }
        }
    }
    Ok(())
}

async fn expect_alarm(world: &mut World) -> Result<()> {
    sleep(ALARM).await;
    for ingester in &world.cluster.ingest {
        if let Ok(Ok((200, body))) = timeout(Duration::from_secs(1), ingester.get("/v1/health")).await {
            let detail = format!("an ingester that has been locked out for {ALARM:?} says {body}");
            world.violations.add(Kind::FalseHealth, detail);
        }
    }
    Ok(())
}

fn add_new_clients(world: &mut World) -> Result<()> {
    let nodes = access::nodes(world.cluster.serve_urls(), world.recorder.clone())?;
    for _ in 0..10 {
        let label = world.random.random_range(1000..1_000_000);
        let client = nodes.client(&Query::new("tasks", "label_id = $1").param(label), Transport::LongPoll);
        world.clients.add_later(client, Duration::from_millis(world.random.random_range(1..300)));
    }
    Ok(())
}

fn restart_ingesters(world: &mut World, password: &str) -> Result<()> {
    for ingester in &mut world.cluster.ingest {
        let url = ingester.options.arguments.iter_mut().find(|text| text.starts_with("postgres:"));
        let url = url.context("an ingester has a database URL")?;
        *url = format!("postgres://{ROLE}:{password}@{}", url.split_once('@').context("no host")?.1);
        ingester.respawn()?;
    }
    Ok(())
}
