//! Any role can write a logical message, of any size and with any bytes, so the engine does not ask Postgres for them.

use anyhow::{Context, Result};
use futures::StreamExt;
use sv_model::Catalog;
use sv_ports::SourceEvent;
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions, connect, eventually};

use crate::follower::{Follower, LIMIT, start, until};

on_each_version!(
    a_message_that_has_no_utf8_form_does_not_end_the_stream,
    a_transaction_of_messages_is_streamed_only_if_an_earlier_build_may_have_broadcast_it,
    a_message_just_after_an_upgrade_does_not_cost_the_slot,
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

/// An earlier build may have made such a transaction its anchor, which the next leader must stream again.
async fn a_transaction_of_messages_is_streamed_only_if_an_earlier_build_may_have_broadcast_it(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    let small = "SELECT pg_logical_emit_message(true, 'sharedview', '')";
    let large = "SAVEPOINT s; SELECT pg_logical_emit_message(true, 'x', repeat('x', 6000000))";
    // An earlier build has installed the schema, or has led since, as after a rollback.
    for earlier in ["", AS_OF_AN_EARLIER_BUILD, "SELECT sharedview.begin_checks()", ""] {
        let identity = follower.stop(&postgres).await?;
        postgres.execute(earlier).await?;
        let anchor = commit(&postgres, small).await?;
        follower = Follower::open(&postgres.url(), Catalog::default()).await?;
        assert_eq!(follower.opened.identity, identity);
        assert_eq!(is_streamed(&mut follower, anchor).await?, !earlier.is_empty(), "{earlier}");
        for sql in [small, large] {
            assert!(!is_streamed(&mut follower, commit(&postgres, sql).await?).await?, "{earlier}: {sql}");
        }
        follower.acknowledge(&postgres, follower.position).await?;
        until(&postgres, "SELECT ignores_messages IS TRUE FROM sharedview.settings").await?;
    }
    Ok(())
}

async fn a_message_just_after_an_upgrade_does_not_cost_the_slot(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE DATABASE old ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0").await?;
    let (url, client) = (postgres.url_of("old"), connect(&postgres.url_of("old")).await?);
    let follower = Follower::open(&url, Catalog::default()).await?;
    let before = (follower.opened.start, follower.stop(&postgres).await?);
    client.batch_execute(AS_OF_AN_EARLIER_BUILD).await?;
    client.batch_execute("SELECT pg_logical_emit_message(true, chr(129), '')").await?;
    let source = PostgresSource::new(Config::new(url))?;
    let after = eventually("a stream that works", LIMIT, async || {
        let mut follower = Follower::take(&source, Catalog::default()).await?;
        follower.news().await?;
        Ok((follower.opened.start, follower.opened.identity))
    });
    assert_eq!(after.await?, before);
    Ok(())
}
