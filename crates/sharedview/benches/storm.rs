//! One change that concerns 30,000 subscriptions, on a real Postgres and the real roles. There are no sockets,
//! since one process may not have that many. Postgres's own statement log counts the source's queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use sv_ingest::Ingester;
use sv_log::BatchLog;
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
/// For teams 1 and 2, how many tasks each project that they are given has. No two of its tasks have one assignee.
const TASKS: [[usize; 5]; 2] = [[1, 3, 10, 30, 100], [1, 10, 100, 1_000, 10_000]];

fn project(team: usize, tasks: usize) -> usize {
    10 * tasks + team
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("log_statement", "all")).await?;
    postgres
        .execute(&format!(
            "CREATE TABLE tasks (id serial PRIMARY KEY, project_id int, assignee_id int, title text);
             CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
             CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
             CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id);
             INSERT INTO team_members SELECT n, 1 + n / {USERS} FROM generate_series(0, 2 * {USERS} - 1) n"
        ))
        .await?;
    for (team, tasks) in (1..).zip(TASKS).flat_map(|(team, sizes)| sizes.map(|tasks| (team, tasks))) {
        let columns = format!("{}, {USERS} + n - 1, repeat('x', 200)", project(team, tasks));
        let insert = "INSERT INTO tasks (project_id, assignee_id, title)";
        postgres.execute(&format!("{insert} SELECT {columns} FROM generate_series(1, {tasks}) n")).await?;
    }
    let data = tempfile::tempdir()?;
    let log = BatchLog::on_disk(data.path().join("log"), Default::default())?;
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
    let mut rows = subscribe(&serve, (0..USERS).map(visible)).await?;
    for tasks in TASKS[0] {
        storms(&postgres, "everyone gets every row", (1, tasks), &mut rows, USERS * tasks).await?;
    }
    let assigned = (USERS..2 * USERS).map(|user| format!("assignee_id = {user} AND {}", visible(user)));
    let mut rows = subscribe(&serve, assigned).await?;
    for tasks in TASKS[1] {
        storms(&postgres, "only assignees get a row", (2, tasks), &mut rows, tasks).await?;
    }
    Ok(())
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

/// Gives a team a project and takes it away, twice. Each storm is a point for `make plots`, with its details after.
async fn storms(
    postgres: &Postgres,
    series: &str,
    (team, tasks): (usize, usize),
    rows: &mut mpsc::UnboundedReceiver<usize>,
    expected: usize,
) -> Result<()> {
    let client = postgres.connect().await?;
    let give = format!("INSERT INTO team_projects VALUES ({team}, {})", project(team, tasks));
    let take = format!("DELETE FROM team_projects WHERE team_id = {team}");
    let reads = || postgres.log().lines().filter(|line| line.contains("FROM \"public\".")).count();
    for (group, sql) in [("unread", &give), ("held", &take), ("held", &give), ("held", &take)] {
        let (before, cpu_before, started) = (reads(), cpu(), Instant::now());
        client.batch_execute(sql).await?;
        let mut received = 0;
        while received < expected {
            received += tokio::time::timeout(Duration::from_secs(30), rows.recv()).await?.unwrap_or_default();
        }
        let took = started.elapsed().as_secs_f64() * 1e3;
        tokio::time::sleep(Duration::from_millis(500)).await;
        ensure!(received == expected && rows.is_empty(), "too many rows were delivered");
        let (cpu, reads) = (cpu() - cpu_before, reads() - before);
        println!(
            "storm\t{series}\t{expected}\t{took:.1}\tms, {cpu:.0?} of CPU, {group}, {reads} source queries"
        );
    }
    Ok(())
}

fn cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
