//! Commands that run with the event triggers on, and that must not be taken for a migration which bypassed them.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, name, refusal, start};

on_each_version!(
    privileges_and_dropped_defaults_cost_nothing,
    a_type_that_changes_while_a_table_begins_to_use_it_costs_only_that_table,
    a_join_waits_for_an_open_change_to_a_composite_or_a_privilege,
    a_temporary_child_costs_only_its_parent,
    a_new_table_may_take_the_name_of_one_with_column_privileges,
    a_default_that_goes_with_another_tables_column_costs_nothing,
    a_default_that_goes_with_a_temporary_sequence_costs_nothing,
    a_grant_inside_a_new_schema_costs_nothing,
    partitions_that_were_rolled_back_cost_nothing,
    a_detach_that_has_not_committed_costs_nothing,
    a_partition_that_a_long_transaction_rolled_back_costs_at_most_its_table,
    a_partition_that_a_long_transaction_rolled_back_costs_no_more_in_a_session_that_polls,
    a_table_that_would_lose_something_with_a_session_is_refused,
);

const SCHEMA: &str = "CREATE ROLE editor; CREATE TYPE status AS ENUM ('open'); CREATE TYPE size AS (width int);
    CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TABLE task (id int PRIMARY KEY, n int DEFAULT one()); CREATE TABLE picture (id int PRIMARY KEY, size size)";

async fn privileges_and_dropped_defaults_cost_nothing(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("task").await?;
    for sql in [
        "GRANT UPDATE (id) ON task TO editor; TRUNCATE task",
        "GRANT UPDATE (id) ON task TO editor",
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC; CLUSTER task USING task_pkey",
        "DROP FUNCTION one CASCADE",
        "DROP OWNED BY editor",
    ] {
        postgres.execute(sql).await?;
        assert!(!follower.news().await?.contains(&"left".into()), "{sql}");
    }
    Ok(())
}

async fn a_type_that_changes_while_a_table_begins_to_use_it_costs_only_that_table(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    let client = postgres.connect().await?;
    for (open, meanwhile) in [
        ("ALTER TYPE status ADD VALUE 'done'", "ALTER TABLE task ADD status status"),
        ("ALTER TABLE task ADD status status", "ALTER TYPE status ADD VALUE 'late'"),
    ] {
        follower.join("task").await?;
        client.batch_execute(&format!("BEGIN; {open}")).await?;
        postgres.execute(meanwhile).await?;
        client.batch_execute("COMMIT").await?;
        assert_eq!(follower.news().await?.last().unwrap(), "left", "{open}");
        postgres.execute("ALTER TABLE task DROP status").await?;
    }
    Ok(())
}

async fn a_join_waits_for_an_open_change_to_a_composite_or_a_privilege(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    let client = postgres.connect().await?;
    for sql in ["ALTER TYPE size ADD ATTRIBUTE height int", "GRANT SELECT (id) ON picture TO editor"] {
        client.batch_execute(&format!("BEGIN; {sql}")).await?;
        let blocked = postgres.execute("SELECT sharedview.block_migrations('picture'::regclass)").await;
        assert!(blocked.is_err(), "{sql}");
        client.batch_execute("COMMIT").await?;
    }
    follower.join("picture").await
}

async fn a_temporary_child_costs_only_its_parent(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    let client = postgres.connect().await?;
    for sql in [
        "CREATE TEMP TABLE scratch () INHERITS (task)",
        "CREATE TEMP TABLE scratch (LIKE task); ALTER TABLE scratch INHERIT task",
    ] {
        follower.join("task").await?;
        client.batch_execute(sql).await?;
        assert_eq!(follower.news().await?, ["left"], "{sql}");
        client.batch_execute("DROP TABLE scratch").await?;
    }
    Ok(())
}

/// The engine then takes the old table from the reader of that name.
async fn a_new_table_may_take_the_name_of_one_with_column_privileges(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, &format!("{SCHEMA}; GRANT UPDATE (n) ON task TO editor")).await?;
    follower.join("task").await?;
    postgres.execute("ALTER TABLE task RENAME TO old; CREATE TABLE task (id int PRIMARY KEY)").await?;
    follower.news().await?;
    follower.join("old").await?;
    follower.join("task").await?;
    postgres.execute("INSERT INTO task VALUES (1)").await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    Ok(())
}

async fn costs_nothing(options: PostgresOptions, before: &str, sql: &str) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    let client = postgres.connect().await?;
    client.batch_execute(before).await?;
    follower.join("task").await?;
    client.batch_execute(sql).await?;
    assert!(!follower.news().await?.contains(&"left".into()));
    Ok(())
}

async fn a_default_that_goes_with_another_tables_column_costs_nothing(
    options: PostgresOptions,
) -> Result<()> {
    let before = "CREATE TABLE other (n serial); ALTER TABLE task ALTER n SET DEFAULT nextval('other_n_seq')";
    costs_nothing(options, before, "ALTER TABLE other DROP n CASCADE").await
}

async fn a_default_that_goes_with_a_temporary_sequence_costs_nothing(options: PostgresOptions) -> Result<()> {
    let before = "CREATE TEMP SEQUENCE brief; ALTER TABLE task ALTER n SET DEFAULT nextval('brief')";
    costs_nothing(options, before, "DISCARD TEMP").await
}

async fn a_grant_inside_a_new_schema_costs_nothing(options: PostgresOptions) -> Result<()> {
    costs_nothing(options, "", "CREATE SCHEMA more GRANT UPDATE (n) ON public.task TO editor").await
}

const PARTED: &str = "CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE leaf PARTITION OF parted FOR VALUES IN (0); CREATE TABLE loose (LIKE parted); INSERT INTO loose VALUES (2)";

/// One command that makes them all.
fn partitions(count: u32) -> String {
    let make =
        |number| format!(" CREATE TABLE p{number} PARTITION OF public.parted FOR VALUES IN ({number})");
    format!("CREATE SCHEMA more {}", String::from_iter((1..=count).map(make)))
}

/// An index page that fills up merges their entries with those of the partitions that remain.
async fn partitions_that_were_rolled_back_cost_nothing(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, PARTED).await?;
    follower.join("parted").await?;
    let failed = format!("BEGIN; {}; ROLLBACK", partitions(220));
    for sql in [&failed, "ANALYZE loose", "CREATE TABLE high PARTITION OF parted DEFAULT"] {
        postgres.execute(sql).await?;
        assert!(!follower.news().await?.contains(&"left".into()), "{sql}");
    }
    Ok(())
}

async fn a_detach_that_has_not_committed_costs_nothing(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, PARTED).await?;
    follower.join("parted").await?;
    // This stands for the first step of a concurrent detach, which adds an index entry if the row's page is full.
    let client = postgres.connect().await?;
    let mark = "UPDATE pg_inherits SET inhseqno = 2 WHERE inhrelid = 'leaf'::regclass";
    client.batch_execute(&format!("BEGIN; {mark}")).await?;
    assert_eq!(follower.news().await?, [""; 0]);
    Ok(())
}

/// With so many savepoints, other sessions take the one that was rolled back to be still running.
async fn roll_a_partition_back(postgres: &Postgres, follower: &mut Follower) -> Result<Vec<String>> {
    let client = postgres.connect().await?;
    let savepoints = "SAVEPOINT s; INSERT INTO loose VALUES (2); RELEASE s;".repeat(70);
    let undone = "SAVEPOINT s; CREATE TABLE high PARTITION OF parted DEFAULT; ROLLBACK TO s";
    client.batch_execute(&format!("BEGIN; {savepoints} {undone}")).await?;
    postgres.execute("CREATE TEMP TABLE scratch (); INSERT INTO task VALUES (1)").await?;
    follower.news().await
}

async fn a_partition_that_a_long_transaction_rolled_back_costs_at_most_its_table(
    options: PostgresOptions,
) -> Result<()> {
    crate::follower::POLLS_CATALOG.set(true);
    let options = options.set("autovacuum", "off");
    let (postgres, mut follower) = start(options, &format!("{SCHEMA}; {PARTED}; {}", partitions(40))).await?;
    // A session that polls ends when the schema becomes large, and the next has notices.
    _ = follower.join("parted").await;
    follower.end().await?;
    follower.stop(&postgres).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    for table in ["parted", "task"] {
        follower.join(table).await?;
    }
    assert_eq!(roll_a_partition_back(&postgres, &mut follower).await?, ["left", "> 1|1"]);
    follower.join("parted").await?;
    postgres.execute("INSERT INTO parted VALUES (0)").await?;
    assert_eq!(follower.news().await?, ["> 0"]);
    Ok(())
}

async fn a_partition_that_a_long_transaction_rolled_back_costs_no_more_in_a_session_that_polls(
    options: PostgresOptions,
) -> Result<()> {
    crate::follower::POLLS_CATALOG.set(true);
    let (postgres, mut follower) =
        start(options.set("autovacuum", "off"), &format!("{SCHEMA}; {PARTED}")).await?;
    for table in ["parted", "task"] {
        follower.join(table).await?;
    }
    assert_eq!(roll_a_partition_back(&postgres, &mut follower).await?, ["left", "> 1|1"]);
    follower.join("parted").await?;
    postgres.execute("INSERT INTO parted VALUES (0)").await?;
    assert_eq!(follower.news().await?, ["> 0"]);
    Ok(())
}

async fn a_table_that_would_lose_something_with_a_session_is_refused(options: PostgresOptions) -> Result<()> {
    let more = "CREATE DOMAIN amount AS int; CREATE FUNCTION two() RETURNS int IMMUTABLE RETURN 2;
        ALTER TABLE picture ADD amount amount, ADD n int DEFAULT two()";
    let (postgres, mut follower) = start(options, &format!("{SCHEMA}; {more}")).await?;
    let client = postgres.connect().await?;
    let temporary = "CREATE TYPE pg_temp.brief AS ENUM ('a'); CREATE COLLATION pg_temp.brief FROM \"C\";
        CREATE FUNCTION pg_temp.brief() RETURNS int IMMUTABLE RETURN 1";
    follower.join("task").await?;
    for sql in [
        "ALTER TABLE picture ADD c pg_temp.brief[]",
        "ALTER TABLE picture ADD c text COLLATE pg_temp.brief",
        "ALTER TABLE picture ADD c int GENERATED ALWAYS AS (pg_temp.brief()) STORED",
        "ALTER TYPE size ADD ATTRIBUTE c pg_temp.brief",
        "ALTER DOMAIN amount SET DEFAULT pg_temp.brief()",
        "CREATE OR REPLACE FUNCTION two() RETURNS int IMMUTABLE RETURN pg_temp.brief()",
    ] {
        follower.join("picture").await?;
        client.batch_execute(&format!("{temporary}; {sql}")).await?;
        assert_eq!(follower.news().await?, ["left"], "{sql}");
        assert!(refusal(follower.opened.session.join(name("picture")).await).contains("temporary"), "{sql}");
        client.batch_execute("DISCARD TEMP").await?;
        assert_eq!(follower.news().await?, [""; 0], "{sql}");
    }
    Ok(())
}
