//! How fast single-row commits get from Postgres to the source's events, and at what cost to each side.
//!
//! `cargo bench -p sv-postgres`. Each argument after `--` is added to the URL for a run of its own, as in
//! `-- sslmode=disable sslmode=require`. CPU times need Linux.
//!
//! `TABLES` is how many tables are followed, `PARTITIONS` how many one more of them has,
//! `RATE` the live commits a second, `LIVE` the seconds that they
//! last, and `ROUNDS` the runs of each. With `POLL` set, the source polls the catalog.
//! `DATABASE_URL` names an empty database on this machine to use,
//! such as one in another network namespace.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::StreamExt;
use sv_model::{Catalog, TableName};
use sv_ports::{CatalogEvent, OpenedSource, Source, SourceEvent};
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions, connect, eventually};

const BACKLOG: u32 = 400_000;
const WRITERS: u32 = 8;

/// Each writer keeps to a schedule of its own, inside the server.
const SCHEMA: &str = "
    CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int8, assignee_id int8, label_id int8, title text,
        status text, priority int, updated_at timestamptz) WITH (fillfactor = 70, autovacuum_enabled = off);
    INSERT INTO tasks SELECT g, g / 100, g % 977, g % 13, repeat(md5(g::text), 3), 'open', 0, now()
        FROM generate_series(0, 99999) g;
    CREATE PROCEDURE write(writer int, commits int, rate float8) LANGUAGE plpgsql AS $$
    DECLARE started timestamptz := clock_timestamp(); ahead float8;
    BEGIN
        FOR step IN 1..commits LOOP
            UPDATE tasks SET priority = step, updated_at = now() WHERE id = writer * 10000 + step * 37 % 10000;
            COMMIT;
            ahead := step / rate - date_part('epoch', clock_timestamp() - started);
            IF ahead > 0 THEN PERFORM pg_sleep(ahead); END IF;
        END LOOP;
    END $$";

/// One thread, so that its CPU time is the engine's.
#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut variants: Vec<String> = std::env::args().filter(|argument| argument.contains('=')).collect();
    if variants.is_empty() {
        variants = vec!["sslmode=disable".into(), "sslmode=require".into()];
    }
    let options = PostgresOptions { tls: true, ..Default::default() }.set("max_wal_size", "10GB");
    let (url, _own) = match std::env::var("DATABASE_URL") {
        Ok(url) => (url, None),
        Err(_) => Postgres::start_with(options).await.map(|own| (own.url(), Some(own)))?,
    };
    execute(&url, SCHEMA).await?;
    let count = |name, default| std::env::var(name).map_or(Ok(default), |count| count.parse());
    let catalog = join(&url, count("TABLES", 1)?, count("PARTITIONS", 0)?).await?;

    let rate: u32 = std::env::var("RATE").map_or(Ok(25_000), |rate| rate.parse())?;
    let seconds: u32 = std::env::var("LIVE").map_or(Ok(8), |seconds| seconds.parse())?;
    let rounds: usize = std::env::var("ROUNDS").map_or(Ok(3), |rounds| rounds.parse())?;

    write(&url, BACKLOG, u32::MAX).await?;
    for variant in variants.iter().cycle().take(rounds * variants.len()) {
        let mut opened = open(&url, variant, &catalog).await?;
        println!("drain {variant}: {}", consume(&url, &mut opened, BACKLOG).await?.0);
    }
    for variant in variants.iter().cycle().take(rounds * variants.len()) {
        eventually("the slot", Duration::from_secs(10), || {
            execute(&url, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        })
        .await?;
        let mut opened = open(&url, variant, &catalog).await?;
        let commits = rate * seconds;
        let ((), (costs, mut lags)) =
            tokio::try_join!(write(&url, commits, rate), consume(&url, &mut opened, commits))?;
        lags.sort_unstable();
        let [p50, p99, most] =
            [50, 99, 100].map(|percent| lags[(lags.len() - 1) * percent / 100] as f64 / 1e3);
        println!("live {variant}: {costs}, lag p50 {p50:.1} ms, p99 {p99:.1} ms, most {most:.0} ms");
    }
    Ok(())
}

async fn open(url: &str, variant: &str, catalog: &Arc<Catalog>) -> Result<OpenedSource> {
    let polls_catalog = std::env::var_os("POLL").is_some();
    let source = PostgresSource::new(Config { polls_catalog, ..Config::new(format!("{url}?{variant}")) })?;
    let opened = source.open(true).await?;
    opened.session.follow(catalog.clone());
    opened.session.record_broadcast_limit().await?;
    Ok(opened)
}

async fn execute(url: &str, sql: &str) -> Result<()> {
    Ok(connect(url).await?.batch_execute(sql).await?)
}

async fn join(url: &str, tables: usize, partitions: usize) -> Result<Arc<Catalog>> {
    let client = connect(url).await?;
    let mut names = vec!["tasks".to_owned()];
    for index in 1..tables {
        client.batch_execute(&format!("CREATE TABLE idle_{index} (LIKE tasks INCLUDING ALL)")).await?;
        names.push(format!("idle_{index}"));
    }
    if partitions > 0 {
        client.batch_execute("CREATE TABLE parted (LIKE tasks INCLUDING ALL) PARTITION BY LIST (id)").await?;
        names.push("parted".into());
    }
    for index in 0..partitions {
        client
            .batch_execute(&format!("CREATE TABLE part_{index} PARTITION OF parted FOR VALUES IN ({index})"))
            .await?;
    }
    let mut opened = open(url, "", &Arc::default()).await?;
    let (mut catalog, started) = (Catalog::default(), Instant::now());
    for name in names {
        let name = TableName { schema: "public".into(), name };
        eventually("a join", Duration::from_secs(600), async || {
            Ok(opened.session.join(name.clone()).await?)
        })
        .await?;
        let before = catalog.tables.len();
        while catalog.tables.len() == before {
            for event in opened.events.next().await.context("the stream ended")?? {
                if let SourceEvent::CatalogEvent(CatalogEvent::Joined(table)) = event {
                    catalog.tables.insert(table.id, Arc::new(table));
                }
            }
        }
        if catalog.tables.len() >= tables {
            println!(
                "joined {} tables, one after another, in {:.1?}",
                catalog.tables.len(),
                started.elapsed()
            );
        }
    }
    Ok(Arc::new(catalog))
}

async fn write(url: &str, commits: u32, rate: u32) -> Result<()> {
    let writer = async |writer| {
        execute(url, &format!("CALL write({writer}, {}, {})", commits / WRITERS, rate / WRITERS)).await
    };
    futures::future::try_join_all((0..WRITERS).map(writer)).await.map(drop)
}

/// Returns the rate and costs, and the microseconds from each commit to when ingest would cut its batch.
async fn consume(url: &str, opened: &mut OpenedSource, commits: u32) -> Result<(String, Vec<i64>)> {
    let client = connect(url).await?;
    let walsender: i32 = client.query_one("SELECT active_pid FROM pg_replication_slots", &[]).await?.get(0);
    let packets_before = packets_received()?;
    let (started, engine_before) = (Instant::now(), cpu_micros("thread-self")?);
    let (mut lags, mut committed_at) = (Vec::new(), 0);
    while lags.len() < commits as usize {
        let events = opened.events.next().await.context("the stream ended")??;
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64;
        for event in events {
            match event {
                SourceEvent::Begin(anchor) => committed_at = anchor.committed_at,
                SourceEvent::Change(..) => lags.push(now - committed_at),
                _ => {}
            }
        }
    }
    let commits = f64::from(commits);
    let rate = commits / started.elapsed().as_secs_f64();
    let engine = (cpu_micros("thread-self")? - engine_before) / commits;
    let walsender = cpu_micros(&walsender.to_string())? / commits;
    let packets = (packets_received()? - packets_before) / commits;
    let looker = "SELECT pid FROM pg_stat_activity WHERE query LIKE '%.look()%' AND pid <> pg_backend_pid()";
    let looker = client.query(looker, &[]).await?.pop().map(|row| row.get::<_, i32>(0).to_string());
    let looks = looker.map_or(Ok(0.0), |pid| cpu_micros(&pid))? / commits;
    let cpu = format!("µs of CPU each: walsender {walsender:.1}, looks {looks:.1}, engine {engine:.2}");
    Ok((format!("{rate:.0} commits/s, {packets:.2} packets each, {cpu}"), lags))
}

/// By all of this network namespace.
fn packets_received() -> Result<f64> {
    let devices = std::fs::read_to_string("/proc/thread-self/net/dev")?;
    Ok(devices
        .lines()
        .filter_map(|line| line.split_once(':')?.1.split_whitespace().nth(1)?.parse::<f64>().ok())
        .sum())
}

fn cpu_micros(process: &str) -> Result<f64> {
    let statistics = std::fs::read_to_string(format!("/proc/{process}/schedstat"))?;
    Ok(statistics.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e3)
}
