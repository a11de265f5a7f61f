//! Commands that run with the event triggers on, and that must not be taken for a migration which bypassed them.

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::start;

on_each_version!(
    privileges_and_dropped_defaults_cost_nothing,
    a_type_that_changes_while_a_table_begins_to_use_it_costs_only_that_table,
    a_join_waits_for_an_open_change_to_a_composite_or_a_privilege,
    a_temporary_child_costs_only_its_parent,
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
