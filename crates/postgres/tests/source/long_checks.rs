//! Checks of the catalog that take long, or that could wait for something which does not concern them.

use std::time::{Duration, Instant};

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::{Follower, start, until};
use crate::inferred::{Owner, REWRITE, WITNESS};

on_each_version!(
    a_check_may_take_as_long_as_postgres_works_on_it,
    a_check_is_kept_although_its_leader_has_gone,
    tables_that_a_check_has_no_time_for_leave,
    a_label_is_compared_once_for_all_columns,
    a_check_does_not_wait_for_a_vacuum,
    looking_at_one_table_compares_no_other,
    the_monitor_gives_the_next_check_no_work
);

async fn a_check_may_take_as_long_as_postgres_works_on_it(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    // This stands for the work on thousands of tables, and lasts longer than a silent server is waited for.
    let slow = "CREATE OR REPLACE FUNCTION sharedview.adopt_partitions(parent oid) RETURNS void
        LANGUAGE sql AS 'SELECT pg_sleep(11)'";
    owner.run(&format!("{slow}; {REWRITE}; {WITNESS}")).await?;
    assert_eq!(follower.news().await?, ["Columns([5])", "> 7"]);
    Ok(())
}

/// Follows 50 more tables, each with 20 columns of an enum, and then one that has none.
async fn follow_many(owner: &Owner) -> Result<Follower> {
    let mut follower = owner.follow().await?;
    let columns = Vec::from_iter((0..20).map(|number| format!("c{number} mood"))).join(", ");
    let many = (0..50).map(|number| (format!("s.many_{number}"), format!("id int PRIMARY KEY, {columns}")));
    for (table, columns) in many.chain([("s.last".into(), "id int PRIMARY KEY".into())]) {
        owner.run(&format!("CREATE TABLE {table} ({columns})")).await?;
        follower.join(&table).await?;
    }
    Ok(follower)
}

/// The pause stands for the work on large tables. With it, the first 20 always use up the check's time.
async fn tables_that_a_check_has_no_time_for_leave(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = follow_many(&owner).await?;
    let slow = "CREATE OR REPLACE FUNCTION sharedview.adopt_partitions(parent oid) RETURNS void
        LANGUAGE sql AS 'SELECT pg_sleep(0.03)'";
    // The grant has the other tables examined too.
    let migration = "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; GRANT USAGE ON SCHEMA s TO PUBLIC";
    owner.run(&format!("{slow}; {migration}; {WITNESS}")).await?;
    let news = follower.news().await?;
    assert!(news[..20].iter().all(|it| it.starts_with("Columns([") && it != "Columns([])"), "{news:?}");
    assert_eq!(news[20..], [&["left"; 31][..], &["> 7"]].concat());

    follower.join("s.many_49").await?;
    owner.run("INSERT INTO last VALUES (1); ALTER TABLE many_49 ADD b int DEFAULT 1").await?;
    assert_eq!(follower.news().await?, ["Columns([21])", "> 1"]);
    Ok(())
}

async fn a_label_is_compared_once_for_all_columns(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.run("ALTER TABLE t ADD b mood, ADD c mood[]").await?;
    follower.news().await?;
    let labels = "SELECT count(*) FROM sharedview.catalog_parts('s.t'::regclass) WHERE kind = 'Label'";
    assert_eq!(owner.postgres.connect().await?.query_one(labels, &[]).await?.get::<_, i64>(0), 1);
    owner.run("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'").await?;
    assert_eq!(follower.news().await?, ["Columns([2, 6, 7])"]);
    Ok(())
}

/// The pause stands for the work on thousands of tables. A slower machine only makes the change later.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "another table's change waited")]
async fn known_issue_every_table_waits_for_the_check_of_a_harmless_command() {
    let owner = Owner::start(PostgresOptions::default()).await.unwrap();
    let mut follower = owner.follow().await.unwrap();
    let slow = "CREATE OR REPLACE FUNCTION sharedview.adopt_partitions(parent oid) RETURNS void
        LANGUAGE sql AS 'SELECT pg_sleep(3)'";
    let began = Instant::now();
    owner.run(&format!("{slow}; GRANT SELECT ON t TO PUBLIC; {WITNESS}")).await.unwrap();
    follower.news().await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "another table's change waited {:?}", began.elapsed());
}

/// A vacuum that waits to truncate a table has a transaction id, but no snapshot lists that as running.
async fn a_check_does_not_wait_for_a_vacuum(options: PostgresOptions) -> Result<()> {
    let (postgres, _follower) = start(options, "").await?;
    let vacuum = postgres.connect().await?;
    vacuum.batch_execute("BEGIN").await?;
    let next: i64 = vacuum.query_one("SELECT pg_current_xact_id()::text::int8 + 1", &[]).await?.get(0);
    postgres
        .execute(&format!(
            "SET statement_timeout = '30s'; SELECT sharedview.await_invalidations('{next}:{next}:')"
        ))
        .await
}

/// Postgres ends a session that cannot send, and a long answer is sent before the commit.
async fn a_check_is_kept_although_its_leader_has_gone(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let (postgres, follower) = (&owner.postgres, owner.follow().await?);
    let holder = postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    // The pause outlasts the interval at which the engine's other sessions look for their client.
    let held = "CREATE OR REPLACE FUNCTION sharedview.adopt_partitions(parent oid) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock(1); SELECT pg_sleep(1.5)'";
    let columns = Vec::from_iter((0..1000).map(|number| format!("ADD c{number} int"))).join(", ");
    owner.run(&format!("{held}; ALTER TABLE t {columns}")).await?;
    until(postgres, "SELECT bool_or(wait_event = 'advisory') FROM pg_stat_activity").await?;
    follower.stop(postgres).await?;
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    until(postgres, "SELECT EXISTS (TABLE sharedview.inferred)").await
}

/// The settings give the plan that Postgres chooses by itself for a hundred tables or so.
async fn looking_at_one_table_compares_no_other(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    owner.follow().await?.stop(&owner.postgres).await?;
    let client = owner.postgres.connect().await?;
    let look = "BEGIN; SET track_functions = pl; SET plan_cache_mode = force_generic_plan;
        SET enable_indexscan = off; SET enable_bitmapscan = off;
        SELECT sharedview.require_inferred(ARRAY['s.leaf'::regclass::oid])";
    client.batch_execute(look).await?;
    let calls = "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'catalog_parts'";
    assert_eq!(client.query_one(calls, &[]).await?.get::<_, i64>(0), 1);
    Ok(())
}

/// Otherwise the first write to a catalog would have every table examined that has joined since the last.
async fn the_monitor_gives_the_next_check_no_work(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let follower = owner.follow().await?;
    follower.rechecked(&owner.postgres).await?;
    let changed = "SELECT sharedview.changed_tables()::regclass[]::text";
    assert_eq!(owner.postgres.connect().await?.query_one(changed, &[]).await?.get::<_, &str>(0), "{}");
    Ok(())
}
