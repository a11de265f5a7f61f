//! Reads from which nothing is heard.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use sv_model::{Arrangement, Catalog, Key, KeyForm, KeySpec};
use sv_ports::{Fill, FillPart, Priority};
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT, source_config, start, until};

on_each_version!(
    a_read_that_postgres_is_working_on_says_so,
    a_read_whose_connection_is_lost_fails,
    a_transaction_with_savepoints_does_not_wait_for_a_reads_connection,
    a_read_whose_many_keys_are_slow_to_arrive_is_not_lost
);

const LOST_KEY: &str = "770077";
const SLOW: &str = "FUNCTION slow() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS";

/// Planning a read of the table calls the function.
fn schema() -> String {
    format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE {SLOW} 'BEGIN RETURN true; END'; CREATE INDEX ON t (id) WHERE slow()"
    )
}

/// Makes reads work until this session has unlocked.
fn slow_down() -> String {
    let wait = "WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.05); END LOOP";
    format!("SELECT pg_advisory_lock(1); CREATE OR REPLACE {SLOW} 'BEGIN {wait}; RETURN true; END'")
}

async fn begin_read(follower: &mut Follower) -> Result<Fill> {
    let table = follower.table("t");
    let by_id = Arrangement { table: table.id, by: KeySpec(vec![(0, KeyForm::Verbatim)]) };
    let keys = Box::new(|| Ok(vec![Key::new([Some(&b"1"[..])])]));
    Ok(follower.opened.session.read(table, by_id, keys, Priority::Move).await?)
}

async fn a_read_that_postgres_is_working_on_says_so(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, &schema()).await?;
    follower.join("t").await?;
    let holder = postgres.connect().await?;
    holder.batch_execute(&slow_down()).await?;
    let mut fill = begin_read(&mut follower).await?;
    let first = timeout(LIMIT, fill.next()).await?;
    ensure!(matches!(&first, Some(Ok(FillPart::Rows(rows))) if rows.is_empty()), "{first:?}");
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    loop {
        match timeout(LIMIT, fill.next()).await? {
            Some(Ok(FillPart::Rows(rows))) if rows.is_empty() => {}
            part => break ensure!(matches!(&part, Some(Ok(FillPart::Rows(_)))), "{part:?}"),
        }
    }
    Ok(())
}

/// What lies between the engine and Postgres.
#[derive(Default)]
struct Link {
    /// How many of the pool's connections have been opened, and how many of the first of them have been lost.
    opened: AtomicUsize,
    lost: AtomicUsize,
    /// How many questions about a silent read have reached Postgres, and how many have been lost.
    questions: watch::Sender<usize>,
    lost_questions: AtomicUsize,
}

impl Link {
    /// Forwards a connection until it is lost or carries the lost key, and from then on nothing, not even its close.
    /// The end of a long statement arrives only after several questions.
    async fn forward(self: Arc<Link>, mut client: TcpStream, port: u16) -> Result<()> {
        let mut server = TcpStream::connect(("127.0.0.1", port)).await?;
        let (mut up, mut down, mut place, mut sent) = (vec![0; 64 << 10], vec![0; 64 << 10], usize::MAX, 0);
        loop {
            tokio::select! {
                length = client.read(&mut up) => {
                    let bytes = &up[..length?];
                    let has = |text| String::from_utf8_lossy(bytes).contains(text);
                    let is_question = usize::from(has("pg_stat_activity WHERE pid = $1::int"));
                    sent += bytes.len();
                    if bytes.is_empty() {
                        return Ok(());
                    } else if has(LOST_KEY) || place < self.lost.load(SeqCst) {
                        self.lost_questions.fetch_add(is_question, SeqCst);
                        return std::future::pending().await;
                    } else if has("to_json(pg_backend_pid())") {
                        place = self.opened.fetch_add(1, SeqCst);
                    } else if place < usize::MAX && sent > 256 << 10 {
                        self.questions.subscribe().wait_for(|count| *count > 4).await?;
                    }
                    self.questions.send_modify(|count| *count += is_question);
                    server.write_all(bytes).await?;
                }
                length = server.read(&mut down) => match &down[..length?] {
                    [] => return Ok(()),
                    bytes => client.write_all(bytes).await?,
                },
            }
        }
    }
}

async fn start_linked(options: PostgresOptions) -> Result<(Postgres, Arc<Link>, Follower)> {
    let (postgres, link) = (Postgres::start_with(options).await?, Arc::<Link>::default());
    postgres.execute(&schema()).await?;
    let (listener, port, own) = (TcpListener::bind("127.0.0.1:0").await?, postgres.port(), link.clone());
    let url = postgres.url().replace(&format!(":{port}/"), &format!(":{}/", listener.local_addr()?.port()));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(own.clone().forward(client, port));
        }
    });
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    Ok((postgres, link, follower))
}

async fn a_read_whose_connection_is_lost_fails(options: PostgresOptions) -> Result<()> {
    let (_postgres, _, mut follower) = start_linked(options).await?;
    ensure!(timeout(LIMIT, follower.read("t", &[0], &[LOST_KEY])).await?.is_err());
    assert_eq!(follower.read("t", &[0], &["1"]).await?.shown(), ["1"]);
    Ok(())
}

async fn a_read_whose_many_keys_are_slow_to_arrive_is_not_lost(options: PostgresOptions) -> Result<()> {
    let (_postgres, _, mut follower) = start_linked(options).await?;
    let keys = Vec::from_iter((1..100_000).map(|id| id.to_string()));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    assert_eq!(timeout(LIMIT, follower.read("t", &[0], &keys)).await??.shown(), ["1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_that_were_lost_together_are_not_tried_in_turn() -> Result<()> {
    let (postgres, link, mut follower) = start_linked(PostgresOptions::default()).await?;
    let (holder, mut fills) = (postgres.connect().await?, Vec::new());
    holder.batch_execute(&slow_down()).await?;
    for _ in 0..3 {
        fills.push(begin_read(&mut follower).await?);
    }
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    for fill in fills {
        follower.read_to_end(fill).await?;
    }
    link.lost.store(link.opened.load(SeqCst), SeqCst);
    ensure!(timeout(LIMIT, follower.read("t", &[0], &["1"])).await?.is_err());
    let lost = link.lost_questions.load(SeqCst);
    ensure!(lost <= 1, "{lost} questions were asked on lost connections");
    assert_eq!(follower.read("t", &[0], &["1"]).await?.shown(), ["1"]);
    Ok(())
}

async fn start_impatient() -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start().await?;
    postgres.execute(&schema()).await?;
    let config = Config { read_patience: Duration::from_secs(3), ..source_config(postgres.url()) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("t").await?;
    Ok((postgres, follower))
}

/// Each empty part restarts the deadlines of the fill's readers, so only the read's failure makes them try another backend.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_whose_backend_hangs_is_given_up() -> Result<()> {
    let (postgres, mut follower) = start_impatient().await?;
    let client = postgres.connect().await?;
    client
        .batch_execute(&format!("CREATE OR REPLACE {SLOW} 'BEGIN PERFORM pg_sleep(600); RETURN true; END'"))
        .await?;
    let mut fill = begin_read(&mut follower).await?;
    let mut parts = 0;
    let hang = async {
        // It is frozen in its sleep, where it holds nothing that another backend needs.
        let sleeper =
            "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%begin_read%'";
        let find = async || Ok(client.query_one(sleeper, &[]).await?.get::<_, i32>(0));
        let backend = eventually("a sleeping read", LIMIT, find).await?;
        ensure!(Command::new("sh").args(["-c", &format!("kill -STOP {backend}")]).status()?.success());
        std::future::pending::<Result<()>>().await
    };
    let count = async {
        while parts < 5 && matches!(fill.next().await, Some(Ok(FillPart::Rows(_)))) {
            parts += 1;
        }
    };
    tokio::select! {
        failure = hang => failure?,
        () = count => {}
    }
    postgres.resume();
    assert!(parts < 5, "a frozen backend is said to be advancing");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_is_only_slow_ends_at_a_later_attempt() -> Result<()> {
    let (postgres, mut follower) = start_impatient().await?;
    let slow =
        format!("CREATE OR REPLACE {SLOW} 'BEGIN PERFORM pg_sleep_until(now() + ''7 s''); RETURN true; END'");
    postgres.execute(&slow).await?;
    let attempts = async {
        loop {
            if let Ok(filled) = follower.read("t", &[0], &["1"]).await {
                return filled.shown();
            }
        }
    };
    assert_eq!(timeout(LIMIT, attempts).await?, ["1"]);
    Ok(())
}

async fn a_transaction_with_savepoints_does_not_wait_for_a_reads_connection(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options.set("logical_decoding_work_mem", "64kB")).await?;
    postgres.execute(&format!("{}; CREATE TABLE other (id int PRIMARY KEY)", schema())).await?;
    let config = Config { read_connections: 1, move_connections: 0, ..source_config(postgres.url()) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("t").await?;
    follower.join("other").await?;
    let holder = postgres.connect().await?;
    holder.batch_execute(&slow_down()).await?;
    let _fill = begin_read(&mut follower).await?;
    until(&postgres, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").await?;
    postgres.execute("BEGIN; SAVEPOINT s; INSERT INTO other SELECT generate_series(1, 5000); COMMIT").await?;
    while follower.changes.len() < 5000 {
        timeout(LIMIT, follower.step()).await??;
    }
    Ok(())
}
