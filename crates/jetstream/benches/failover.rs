//! How long deliveries stop when an ingester is killed or paused, on a real Postgres at 5,000 commits a
//! second. Each ingester is a process of its own. `cargo bench -p sv-jetstream --bench failover`

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use sv_ingest::Ingester;
use sv_jetstream::{Nats, Options};
use sv_model::TableName;
use sv_ports::{Ingest, Log, LogEvent};
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, Process, Scratch};
use tokio::time::{Instant, sleep, sleep_until};

const WRITERS: u64 = 10;
const COMMITS_EACH: u64 = 500 * 20;
const FAULT_AFTER: Duration = Duration::from_secs(12);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    if let (Ok(database), Ok(nats)) = (std::env::var("DATABASE"), std::env::var("NATS")) {
        return ingest(database, nats).await;
    }
    let (killed, paused) = tokio::join!(run(false), run(true));
    killed.and(paused)
}

async fn ingest(database: String, nats: String) -> Result<()> {
    let source = Arc::new(PostgresSource::new(sv_postgres::Config::new(database))?);
    let log = Nats::connect(Options::new(nats)).await?.log(sv_log::Config::default());
    let ingester = Ingester::start(sv_ingest::Config::default(), source, log);
    loop {
        _ = ingester.join(TableName { schema: "public".into(), name: "tasks".into() }).await;
        sleep(Duration::from_millis(200)).await;
    }
}

async fn write(url: String) -> Result<()> {
    let (client, started) = (sv_testbed::connect(&url).await?, Instant::now());
    let insert = client.prepare("INSERT INTO tasks (title) VALUES (repeat(md5(random()::text), 6))").await?;
    for index in 0..COMMITS_EACH {
        sleep_until(started + Duration::from_millis(2 * index)).await;
        client.execute(&insert, &[]).await?;
    }
    Ok(())
}

async fn run(pause: bool) -> Result<()> {
    let (postgres, nats) = (Postgres::start().await?, sv_testbed::Nats::start(3).await?);
    postgres.execute("CREATE TABLE tasks (id bigserial PRIMARY KEY, title text)").await?;
    let (scratch, mut ingesters) = (Scratch::new("failover")?, Vec::new());
    for name in ["first", "second"] {
        let mut command = Command::new(std::env::current_exe()?);
        command.env("DATABASE", postgres.url()).env("NATS", nats.url());
        ingesters.push(Process::spawn(&mut command, &scratch.join(name))?);
        sleep(Duration::from_secs(5)).await;
    }
    let mut events = Nats::connect(Options::new(nats.url())).await?.log(Default::default()).follow(None);
    let Some(LogEvent::Start(start)) = events.next().await else { bail!("no start") };
    ensure!(!start.catalog.tables.is_empty(), "the table has not joined");

    let client = postgres.connect().await?;
    let walsenders = client.query("SELECT pid FROM pg_stat_replication", &[]).await?;
    let cpu = || -> Result<f64> {
        let seconds = |pid: i32| -> Result<f64> {
            let line = std::fs::read_to_string(format!("/proc/{pid}/schedstat"))?;
            Ok(line.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
        };
        walsenders.iter().map(|row| seconds(row.get(0))).sum()
    };
    let (before, started) = (cpu()?, Instant::now());
    let writers: Vec<_> = (0..WRITERS).map(|_| tokio::spawn(write(postgres.url()))).collect();
    let (mut rows, mut cores, mut worst) = (0, None, [0.0f64; 2]);
    while rows < WRITERS * COMMITS_EACH {
        let Some(LogEvent::Batch(batch)) = events.next().await else { bail!("the epoch ended") };
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        for transaction in &batch.transactions {
            rows += transaction.changes.len() as u64;
            let worst = &mut worst[usize::from(cores.is_some())];
            *worst = worst.max(now - transaction.committed_at as f64 / 1e6);
        }
        if cores.is_none() && started.elapsed() > FAULT_AFTER {
            cores = Some((cpu()? - before) / started.elapsed().as_secs_f64());
            if pause { ingesters[0].pause() } else { drop(ingesters.remove(0)) }
        }
    }
    let rate = rows as f64 / started.elapsed().as_secs_f64();
    futures::future::try_join_all(writers).await?.into_iter().collect::<Result<()>>()?;
    sleep(Duration::from_secs(1)).await;
    let held =
        "SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn)::float8 / 1e6 FROM pg_replication_slots";
    let held: f64 = client.query_one(held, &[]).await?.get(0);
    println!(
        "{}: {rate:.0} commits/s, worst delay {:.2} s before and {:.2} s after, {} walsenders at {:.2} core, \
         {held:.1} MB unconfirmed",
        if pause { "paused" } else { "killed" },
        worst[0],
        worst[1],
        walsenders.len(),
        cores.unwrap_or_default()
    );
    Ok(())
}
