//! A command whose trigger gives up waiting for a join of its own table commits before that join does.

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

use crate::covered_up::join_until_it_stays;
use crate::follower::{Follower, name, start};
use crate::primary_keys::begin_announcing;
use crate::switched_off::World;

on_each_version!(
    a_table_that_is_withdrawn_during_a_slow_join_does_not_stay_followed,
    nor_does_an_ordinary_table_that_is_withdrawn,
    nor_does_one_in_a_large_schema,
    nor_does_one_whose_departure_another_join_has_locked,
    a_table_in_doubt_comes_back_whatever_its_kind
);

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE rest PARTITION OF t FOR VALUES IN (1); CREATE TABLE leaf (id int PRIMARY KEY DEFERRABLE)";
/// The new partition has no identity, so the trigger takes the table out of the publication.
const ATTACH: &str = "ALTER TABLE t ATTACH PARTITION leaf FOR VALUES IN (9)";
const ORDINARY: &str = "CREATE TABLE t (id int PRIMARY KEY)";
const WITHDRAW: &str = "ALTER PUBLICATION sharedview DROP TABLE t";

async fn check_twice(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    for _ in 0..2 {
        postgres.execute("SELECT sharedview.request_check()").await?;
        follower.news().await?;
    }
    Ok(())
}

async fn overtake_a_join(postgres: &Postgres, follower: &mut Follower, command: &str) -> Result<()> {
    let joiner = begin_announcing(postgres, true).await?;
    postgres.execute(command).await?;
    check_twice(postgres, follower).await?;
    joiner.batch_execute("COMMIT").await?;
    expect_to_have_left(postgres, follower).await
}

async fn expect_to_have_left(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    postgres.execute("INSERT INTO t VALUES (1)").await?;
    let news = [follower.news().await?, follower.news().await?];
    assert!(follower.catalog.table_named(&name("t")).is_none(), "the insert was lost: {news:?}");
    Ok(())
}

/// The table has its baseline already, so the join has nothing to change in its row.
async fn a_table_that_is_withdrawn_during_a_slow_join_does_not_stay_followed(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    overtake_a_join(&postgres, &mut follower, ATTACH).await
}

async fn nor_does_an_ordinary_table_that_is_withdrawn(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, ORDINARY).await?;
    follower.join("t").await?;
    overtake_a_join(&postgres, &mut follower, WITHDRAW).await
}

/// There a join is followed only by a check of its own table.
async fn nor_does_one_in_a_large_schema(options: PostgresOptions) -> Result<()> {
    let world = World::start_large(options).await?;
    world.postgres.execute(ORDINARY).await?;
    let mut follower = world.follow().await?;
    follower.join("t").await?;
    overtake_a_join(&world.postgres, &mut follower, WITHDRAW).await
}

/// Every join calls `forget_departed`, and keeps its locks until it commits.
async fn nor_does_one_whose_departure_another_join_has_locked(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, ORDINARY).await?;
    follower.join("t").await?;
    let (joiner, other) = (begin_announcing(&postgres, true).await?, postgres.connect().await?);
    postgres.execute(WITHDRAW).await?;
    check_twice(&postgres, &mut follower).await?;
    other.batch_execute("BEGIN; SELECT sharedview.forget_departed()").await?;
    joiner.batch_execute("COMMIT").await?;
    expect_to_have_left(&postgres, &mut follower).await
}

/// The checks forget the trigger's failure before they can see the baseline that it excuses.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the history has ended")]
async fn known_issue_a_command_that_overtakes_a_slow_first_join_ends_the_history() {
    let (postgres, mut follower) = start(PostgresOptions::default(), TABLES).await.unwrap();
    follower.join("t").await.unwrap();
    postgres.execute("SELECT sharedview.make_leave('t'::regclass)").await.unwrap();
    check_twice(&postgres, &mut follower).await.unwrap();
    postgres.execute("SELECT sharedview.publish('public', 't')").await.unwrap();
    let client = postgres.connect().await.unwrap();
    let secret = async || -> String {
        client.query_one("SELECT secret FROM sharedview.settings", &[]).await.unwrap().get(0)
    };
    let earlier = secret().await;
    let outcome = overtake_a_join(&postgres, &mut follower, ATTACH).await;
    // The error will not do, since the monitor gives another if it is the first to see the new secret.
    assert!(secret().await == earlier, "the history has ended: {outcome:?}");
    outcome.unwrap();
}

/// The join writes the table's row, which is one of those whose change makes a check look at dead rows again.
async fn a_table_in_doubt_comes_back_whatever_its_kind(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    for (table, definition) in
        [("p", "(id int PRIMARY KEY) PARTITION BY LIST (id)"), ("d", "(id int PRIMARY KEY DEFERRABLE)")]
    {
        let create = format!(
            "CREATE TABLE {table} {definition}; ALTER TABLE {table} ADD n int DEFAULT 1; GRANT USAGE ON TYPE {table} TO PUBLIC"
        );
        let renames = format!("ALTER TABLE {table} RENAME TO r; ALTER TABLE r RENAME TO {table}");
        for step in [&create, &renames, &renames] {
            postgres.execute(step).await?;
        }
        join_until_it_stays(&mut follower, table).await?;
    }
    Ok(())
}

/// The open transaction stands for a slow monitor, which has found the same doubt as the check.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it left twice")]
async fn known_issue_a_doubt_that_the_monitor_finds_too_makes_a_table_leave_twice() {
    reindex_beside_a_slow_monitor("CREATE TABLE t (id int PRIMARY KEY DEFERRABLE)").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it left twice")]
async fn known_issue_so_does_one_about_a_unique_index_that_is_the_key() {
    reindex_beside_a_slow_monitor("CREATE TABLE t (id int NOT NULL UNIQUE)").await;
}

async fn reindex_beside_a_slow_monitor(schema: &str) {
    let (postgres, mut follower) = start(PostgresOptions::default(), schema).await.unwrap();
    follower.join("t").await.unwrap();
    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await.unwrap();
    follower.stop(&postgres).await.unwrap();
    postgres.execute("REINDEX TABLE CONCURRENTLY t").await.unwrap();
    let monitor = postgres.connect().await.unwrap();
    monitor.batch_execute("BEGIN; SELECT sharedview.record_doubts(ARRAY['t'::regclass::oid])").await.unwrap();
    let mut follower = Follower::open(&postgres.url(), catalog).await.unwrap();
    join_until_it_stays(&mut follower, "t").await.unwrap();
    monitor.batch_execute("COMMIT").await.unwrap();
    check_twice(&postgres, &mut follower).await.unwrap();
    assert!(follower.catalog.table_named(&name("t")).is_some(), "it left twice");
}
