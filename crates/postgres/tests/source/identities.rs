//! Postgres refuses to update a published table that has no replica identity. A deferrable key is not one, and a
//! child does not inherit its parent's.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, admit, url_as};

on_each_version!(
    the_doctors_sql_publishes_nothing_that_has_no_identity,
    without_event_triggers_a_table_whose_new_partition_has_no_identity_is_withdrawn,
);

const PLACES: &str = "CREATE TABLE places (id int PRIMARY KEY DEFERRABLE, n int) PARTITION BY LIST (id);
    CREATE TABLE places_1 PARTITION OF places FOR VALUES IN (1); INSERT INTO places VALUES (1, 0)";
const NEW_PARTITION: &str =
    "CREATE TABLE places_2 PARTITION OF places FOR VALUES IN (2); INSERT INTO places VALUES (2, 0)";

async fn assert_streams(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    follower.join("places").await?;
    postgres.execute("UPDATE places SET n = 2 WHERE id = 2").await?;
    assert_eq!(follower.news().await?, ["2|1 > 2|2"]);
    Ok(())
}

async fn the_doctors_sql_publishes_nothing_that_has_no_identity(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let events = "CREATE TABLE events (id int PRIMARY KEY, n int); CREATE TABLE child () INHERITS (events);
        INSERT INTO child VALUES (1, 0)";
    postgres.execute(&format!("{PLACES}; {events}")).await?;
    let url = admit(&postgres).await?;
    postgres.execute("UPDATE events SET n = 1; UPDATE places SET n = 1").await?;
    // The table is published, and not followed.
    postgres.execute(&format!("{NEW_PARTITION}; UPDATE places SET n = 1")).await?;
    assert_streams(&postgres, &mut Follower::open(&url, Catalog::default()).await?).await
}

async fn follow_without_event_triggers(options: PostgresOptions) -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start_with(options).await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {PLACES}")).await?;
    let mut follower = Follower::open(&url_as(&postgres, "app"), Catalog::default()).await?;
    follower.join("places").await?;
    Ok((postgres, follower))
}

async fn without_event_triggers_a_table_whose_new_partition_has_no_identity_is_withdrawn(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = follow_without_event_triggers(options).await?;
    postgres.execute(&format!("SET ROLE app; {NEW_PARTITION}")).await?;
    assert_eq!(follower.next_news().await?, ["left"]);
    eventually("an update", LIMIT, || postgres.execute("UPDATE places SET n = 1")).await?;
    assert_streams(&postgres, &mut follower).await
}

/// Nothing of the engine's runs in the application's transaction, so the table is withdrawn only after that has ended.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "does not have a replica identity")]
async fn known_issue_without_event_triggers_a_new_partition_cannot_be_updated_at_once() {
    let (postgres, _follower) = follow_without_event_triggers(PostgresOptions::default()).await.unwrap();
    postgres.execute(&format!("SET ROLE app; {NEW_PARTITION}; UPDATE places SET n = 1")).await.unwrap();
}
