//! Reads from which nothing is heard.

use anyhow::{Result, ensure};
use futures::StreamExt;
use sv_model::{Arrangement, Catalog, KeySpec};
use sv_ports::{FillPart, Priority};
use sv_testbed::{Postgres, PostgresOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT, start};

on_each_version!(a_read_that_postgres_is_working_on_says_so, a_read_whose_connection_is_lost_fails);

const LOST_KEY: &str = "770077";

async fn a_read_that_postgres_is_working_on_says_so(options: PostgresOptions) -> Result<()> {
    let function = "FUNCTION slow() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS";
    let schema = format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE {function} 'BEGIN RETURN true; END'; CREATE INDEX ON t (id) WHERE slow()"
    );
    let (postgres, mut follower) = start(options, &schema).await?;
    follower.join("t").await?;
    // Planning the read calls the function, which waits for the lock to be free.
    let wait = "WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.05); END LOOP";
    let holder = postgres.connect().await?;
    let slow =
        format!("SELECT pg_advisory_lock(1); CREATE OR REPLACE {function} 'BEGIN {wait}; RETURN true; END'");
    holder.batch_execute(&slow).await?;
    let table = follower.table("t");
    let whole = Arrangement { table: table.id, by: KeySpec(Vec::new()) };
    let keys = Box::new(|| Ok(vec![Default::default()]));
    let mut fill = follower.opened.session.read(table, whole, keys, Priority::Move).await?;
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

/// Forwards a connection until it carries the lost key, and from then on nothing, not even its close.
async fn forward(mut client: TcpStream, port: u16) -> Result<()> {
    let mut server = TcpStream::connect(("127.0.0.1", port)).await?;
    let (mut up, mut down) = (vec![0; 64 << 10], vec![0; 64 << 10]);
    loop {
        tokio::select! {
            length = client.read(&mut up) => match &up[..length?] {
                [] => return Ok(()),
                bytes if String::from_utf8_lossy(bytes).contains(LOST_KEY) => std::future::pending().await,
                bytes => server.write_all(bytes).await?,
            },
            length = server.read(&mut down) => match &down[..length?] {
                [] => return Ok(()),
                bytes => client.write_all(bytes).await?,
            },
        }
    }
}

async fn a_read_whose_connection_is_lost_fails(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await?;
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").await?, postgres.port());
    let url = postgres.url().replace(&format!(":{port}/"), &format!(":{}/", listener.local_addr()?.port()));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward(client, port));
        }
    });
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    ensure!(timeout(LIMIT, follower.read("t", &[0], &[LOST_KEY])).await?.is_err());
    assert_eq!(follower.read("t", &[0], &["1"]).await?.shown(), ["1"]);
    Ok(())
}
