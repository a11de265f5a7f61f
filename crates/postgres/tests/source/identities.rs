//! Postgres refuses to update a published table that has no replica identity. A deferrable key is not one, and a
//! child does not inherit its parent's.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, Role, admit, name, refusal, set_up, until};

on_each_version!(
    the_doctors_sql_publishes_nothing_that_has_no_identity,
    without_event_triggers_a_table_whose_new_partitions_would_have_no_identity_is_not_published,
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

async fn without_event_triggers_a_table_whose_new_partitions_would_have_no_identity_is_not_published(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let url = set_up(&postgres, Role::Owner, PLACES).await?;
    // As an earlier release left it.
    let published =
        "SET ROLE app; ALTER TABLE places REPLICA IDENTITY FULL; ALTER TABLE places_1 REPLICA IDENTITY FULL;
        CREATE PUBLICATION sharedview FOR TABLE places WITH (publish_via_partition_root)";
    postgres.execute(published).await?;
    let follower = Follower::open(&url, Catalog::default()).await?;
    until(&postgres, "SELECT count(*) = 0 FROM pg_publication_tables WHERE tablename ~ 'places'").await?;
    assert!(refusal(follower.opened.session.join(name("places")).await).contains("NOT DEFERRABLE"));
    postgres.execute(&format!("SET ROLE app; {NEW_PARTITION}; UPDATE places SET n = 1")).await
}

/// Postgres lets a partition's share of a key be deferrable though its table's is not, so no refusal can foresee this.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "does not have a replica identity")]
async fn known_issue_without_event_triggers_a_partition_that_brings_no_identity_cannot_be_updated_at_once() {
    let postgres = Postgres::start().await.unwrap();
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id)";
    let url = set_up(&postgres, Role::Owner, table).await.unwrap();
    let mut follower = Follower::open(&url, Catalog::default()).await.unwrap();
    follower.join("t").await.unwrap();
    let attach = "SET ROLE app; CREATE TABLE part (id int PRIMARY KEY DEFERRABLE, n int);
        ALTER TABLE t ATTACH PARTITION part DEFAULT; UPDATE part SET n = 1";
    postgres.execute(attach).await.unwrap();
}
