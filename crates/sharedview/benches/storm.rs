//! One change that concerns 30,000 subscriptions, on a real Postgres and the real roles. There are no sockets,
//! since one process may not have that many. Postgres's own statement log counts the source's queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use sv_chain::Chain;
use sv_ingest::Ingester;
use sv_ports::NoPeers;
use sv_postgres::PostgresSource;
use sv_query::Shape;
use sv_serve::Serve;
use sv_store::{DirectoryDisk, StoreNode};
use sv_testbed::{Postgres, PostgresOptions};
use tokio::sync::mpsc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: usize = 30_000;
/// Users 0 to 99 each have one of a project's tasks.
const TASKS: usize = 100;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("log_statement", "all")).await?;
    postgres
        .execute(&format!(
            "CREATE TABLE tasks (id int PRIMARY KEY, project_id int, assignee_id int, title text);
             CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
             CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
             CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id);
             INSERT INTO tasks SELECT n, n / {TASKS}, n % {TASKS}, repeat('x', 200) FROM generate_series(0, 999) n;
             INSERT INTO team_members SELECT n, 1 + n / {USERS} FROM generate_series(0, 2 * {USERS} - 1) n;
             UPDATE tasks SET assignee_id = assignee_id + {USERS}"
        ))
        .await?;
    let data = tempfile::tempdir()?;
    let log = Chain::on_disk(data.path().join("log"), Default::default())?;
    let source = Arc::new(PostgresSource::new(sv_postgres::Config::new(postgres.url()))?);
    let ingest = Ingester::start(Default::default(), source, log.clone());
    let disk = Arc::new(DirectoryDisk::new(data.path().join("store")));
    let store =
        StoreNode::start(Default::default(), disk, log.clone(), ingest.clone(), Arc::new(NoPeers)).await?;
    let serve = Serve::start(Default::default(), log, Arc::new(store), ingest);
    while serve.health().is_err() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    let visible = |user| {
        let teams = format!("SELECT team_id FROM team_members WHERE user_id = {user}");
        format!("project_id IN (SELECT project_id FROM team_projects WHERE team_id IN ({teams}))")
    };
    println!("every subscription gains or loses a project's {TASKS} tasks:");
    let rows = subscribe(&serve, (0..USERS).map(visible)).await?;
    storms(&postgres, 1, rows, USERS * TASKS).await?;
    println!("every subscription can see the project, and {TASKS} are assigned a task in it:");
    let assigned = (USERS..2 * USERS).map(|user| format!("assignee_id = {user} AND {}", visible(user)));
    storms(&postgres, 2, subscribe(&serve, assigned).await?, TASKS).await
}

/// Returns where each live client reports how many rows it has been sent.
async fn subscribe(
    serve: &Serve,
    filters: impl Iterator<Item = String>,
) -> Result<mpsc::UnboundedReceiver<usize>> {
    let (report, rows) = mpsc::unbounded_channel();
    let start = async |filter| {
        let shape = Shape { table: "tasks".into(), filter: Some(filter), ..Shape::default() };
        let subscription = serve.subscribe(&shape).await?;
        let (mut feed, report) = (subscription.follow(subscription.head()), report.clone());
        while !feed.next().await?.current {}
        tokio::spawn(async move {
            while let Ok(chunk) = feed.next().await {
                if !chunk.events.is_empty() {
                    let _ = report.send(chunk.events.len());
                }
            }
        });
        anyhow::Ok(())
    };
    stream::iter(filters).map(start).buffer_unordered(500).try_collect::<()>().await?;
    Ok(rows)
}

async fn storms(
    postgres: &Postgres,
    team: i32,
    mut rows: mpsc::UnboundedReceiver<usize>,
    expected: usize,
) -> Result<()> {
    let client = postgres.connect().await?;
    let give = format!("INSERT INTO team_projects VALUES ({team}, {team})");
    let take = format!("DELETE FROM team_projects WHERE team_id = {team}");
    let reads = || postgres.log().lines().filter(|line| line.contains("FROM \"public\".")).count();
    for (group, sql) in [("unread", &give), ("held", &take), ("held", &give), ("held", &take)] {
        let (before, cpu_before, started) = (reads(), cpu(), Instant::now());
        client.batch_execute(sql).await?;
        let mut received = 0;
        while received < expected {
            received += tokio::time::timeout(Duration::from_secs(30), rows.recv()).await?.unwrap_or_default();
        }
        let took = started.elapsed();
        tokio::time::sleep(Duration::from_millis(500)).await;
        ensure!(received == expected && rows.is_empty(), "too many rows were delivered");
        let (cpu, reads) = (cpu() - cpu_before, reads() - before);
        println!("  group {group}: last row after {took:.0?}, {cpu:.0?} of CPU, {reads} source queries");
    }
    Ok(())
}

fn cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
