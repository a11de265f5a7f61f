//! Any role can write a logical message, of any size and with any bytes, so the engine does not ask Postgres for them.

use anyhow::{Context, Result};
use futures::StreamExt;
use sv_model::Catalog;
use sv_ports::SourceEvent;
use sv_testbed::{Postgres, PostgresOptions, connect};

use crate::follower::{Follower, start};

on_each_version!(
    a_message_that_has_no_utf8_form_does_not_end_the_stream,
    a_transaction_of_messages_is_not_streamed,
);

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY)";

async fn a_message_that_has_no_utf8_form_does_not_end_the_stream(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE DATABASE old ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0").await?;
    let (url, client) = (postgres.url_of("old"), connect(&postgres.url_of("old")).await?);
    client.batch_execute(TABLE).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    client
        .batch_execute("SELECT pg_logical_emit_message(true, chr(129), ''); INSERT INTO t VALUES (1)")
        .await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    assert_eq!(follower.scan("t").await?, ["1"]);
    Ok(())
}

/// Runs this in a transaction that changes no table, and returns its id.
async fn commit(postgres: &Postgres, sql: &str) -> Result<i64> {
    let client = postgres.connect().await?;
    client.batch_execute(&format!("BEGIN; {sql}")).await?;
    let xid = client.query_one("SELECT pg_current_xact_id()::xid::text::int8", &[]).await?.get(0);
    client.batch_execute("COMMIT").await?;
    Ok(xid)
}

async fn is_streamed(follower: &mut Follower, xid: i64) -> Result<bool> {
    follower.opened.session.emit(None).await?;
    let (head, mut is_streamed) = (follower.opened.session.head().await?, false);
    while follower.position < head {
        for event in follower.opened.events.next().await.context("the stream ended")?? {
            match event {
                SourceEvent::Begin(anchor) => is_streamed |= i64::from(anchor.xid) == xid,
                SourceEvent::Progress(position) => follower.position = position,
                _ => {}
            }
        }
    }
    Ok(is_streamed)
}

async fn a_transaction_of_messages_is_not_streamed(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    let small = "SELECT pg_logical_emit_message(true, 'sharedview', '')";
    let large = "SAVEPOINT s; SELECT pg_logical_emit_message(true, 'x', repeat('x', 6000000))";
    for sql in [small, large] {
        assert!(!is_streamed(&mut follower, commit(&postgres, sql).await?).await?, "{sql}");
    }
    Ok(())
}
