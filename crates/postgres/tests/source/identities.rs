//! Postgres refuses to update a published table that has no replica identity. A deferrable key is not one, and a
//! child does not inherit its parent's.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, admit, name, refusal, url_as};

on_each_version!(
    the_doctors_sql_publishes_nothing_that_has_no_identity,
    without_event_triggers_a_table_whose_new_partition_has_no_identity_is_withdrawn,
    without_event_triggers_a_partitioned_table_with_a_deferrable_key_is_refused,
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

async fn open_without_event_triggers(options: PostgresOptions, schema: &str) -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start_with(options).await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {schema}")).await?;
    let follower = Follower::open(&url_as(&postgres, "app"), Catalog::default()).await?;
    Ok((postgres, follower))
}

fn rekey(timing: &str) -> String {
    format!("SET ROLE app; ALTER TABLE places DROP CONSTRAINT places_pkey, ADD PRIMARY KEY (id) {timing}")
}

async fn without_event_triggers_a_table_whose_new_partition_has_no_identity_is_withdrawn(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) =
        open_without_event_triggers(options, &PLACES.replace("DEFERRABLE", "")).await?;
    follower.join("places").await?;
    postgres.execute(&format!("{}; {NEW_PARTITION}", rekey("DEFERRABLE"))).await?;
    assert_eq!(follower.next_news().await?, ["left"]);
    eventually("an update", LIMIT, || postgres.execute("UPDATE places SET n = 1")).await?;
    postgres.execute(&rekey("NOT DEFERRABLE")).await?;
    assert_streams(&postgres, &mut follower).await
}

/// Nothing of the engine's would run between the partition's creation and its update.
async fn without_event_triggers_a_partitioned_table_with_a_deferrable_key_is_refused(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, follower) = open_without_event_triggers(options, PLACES).await?;
    assert!(refusal(follower.opened.session.join(name("places")).await).contains("NOT DEFERRABLE"));
    postgres.execute(&format!("SET ROLE app; {NEW_PARTITION}; UPDATE places SET n = 1")).await
}
