//! Any role can write a logical message, of any size and with any bytes, so the engine does not ask Postgres for them.

use anyhow::{Context, Result};
use futures::StreamExt;
use sv_model::Catalog;
use sv_ports::SourceEvent;
use sv_testbed::{Postgres, PostgresOptions, connect};

use crate::follower::{Follower, start};

on_each_version!(
    a_message_that_has_no_utf8_form_does_not_end_the_stream,
    a_transaction_of_messages_is_streamed_only_in_a_history_that_an_earlier_build_began,
);

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY)";
/// An upgrade would begin a new history if the catalog had never been checked.
const AS_OF_AN_EARLIER_BUILD: &str = "BEGIN; UPDATE sharedview.judged
        SET snapshot = pg_current_snapshot(), written_by = pg_current_xact_id()::xid WHERE snapshot IS NULL; COMMIT;
    ALTER TABLE sharedview.settings DROP ignores_messages;
    COMMENT ON SCHEMA sharedview IS 'version 26, checksum 0'";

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

/// Whether the stream has a transaction that runs this and changes no table.
async fn is_streamed(postgres: &Postgres, follower: &mut Follower, sql: &str) -> Result<bool> {
    let client = postgres.connect().await?;
    client.batch_execute(&format!("BEGIN; {sql}")).await?;
    let xid: i64 = client.query_one("SELECT pg_current_xact_id()::xid::text::int8", &[]).await?.get(0);
    client.batch_execute("COMMIT").await?;
    client.batch_execute("INSERT INTO t DEFAULT VALUES").await?;
    let mut is_streamed = false;
    loop {
        for event in follower.opened.events.next().await.context("the stream ended")?? {
            match event {
                SourceEvent::Begin(anchor) => is_streamed |= i64::from(anchor.xid) == xid,
                SourceEvent::Change(..) => return Ok(is_streamed),
                _ => {}
            }
        }
    }
}

/// An earlier build may have made such a transaction its anchor, which the next leader must stream again.
async fn a_transaction_of_messages_is_streamed_only_in_a_history_that_an_earlier_build_began(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    let small = "SELECT pg_logical_emit_message(true, 'sharedview', '')";
    let large = "SAVEPOINT s; SELECT pg_logical_emit_message(true, 'x', repeat('x', 6000000))";
    for sql in [small, large] {
        assert!(!is_streamed(&postgres, &mut follower, sql).await?, "{sql}");
    }
    follower.stop(&postgres).await?;

    postgres.execute(AS_OF_AN_EARLIER_BUILD).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    assert!(is_streamed(&postgres, &mut follower, small).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a message ended the stream")]
async fn known_issue_a_message_can_end_the_stream_of_a_history_that_an_earlier_build_began() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute("CREATE DATABASE old ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0").await.unwrap();
    let (url, client) = (postgres.url_of("old"), connect(&postgres.url_of("old")).await.unwrap());
    Follower::open(&url, Catalog::default()).await.unwrap().stop(&postgres).await.unwrap();
    client.batch_execute(AS_OF_AN_EARLIER_BUILD).await.unwrap();
    let mut follower = Follower::open(&url, Catalog::default()).await.unwrap();
    client.batch_execute("SELECT pg_logical_emit_message(true, chr(129), '')").await.unwrap();
    follower.news().await.expect("a message ended the stream");
}
