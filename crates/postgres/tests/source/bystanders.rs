//! What the engine installs must not fail or hold up the application's commands.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, uninstall};
use sv_testbed::{Postgres, PostgresOptions, connect};

use crate::follower::{Follower, dumpable, name, start, until};

on_each_version!(
    serializable_commands_do_not_conflict_in_the_triggers,
    commands_that_must_write_nothing_first_work_in_a_restored_copy,
    a_join_locks_one_partition_at_a_time,
    so_does_one_that_makes_the_schema_large,
    a_command_succeeds_while_the_engine_is_uninstalled,
);

async fn serializable_commands_do_not_conflict_in_the_triggers(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t0 (id int PRIMARY KEY, a int); CREATE TABLE t1 (LIKE t0 INCLUDING ALL);
        CREATE TABLE t2 (LIKE t0 INCLUDING ALL)";
    let (postgres, mut follower) = start(options, schema).await?;
    let clients = [postgres.connect().await?, postgres.connect().await?, postgres.connect().await?];
    // Three transactions overlap, and each runs the commands with its own number for `#`. They take turns
    // at each separator, so either all are open until the end, or each has committed before the next works.
    for (turn, first_leaves) in [('|', 0), ('\0', 1)] {
        for (commands, departures) in [
            ("CREATE TABLE new# (id int PRIMARY KEY)", 0),
            ("ALTER TABLE new# ADD a int; | ALTER TABLE new# ALTER a TYPE int8; | DROP TABLE new#", 0),
            ("CREATE TYPE e# AS ENUM (); | ALTER TYPE e# ADD VALUE 'a'; | DROP TYPE e#", 0),
            ("REVOKE ALL ON t# FROM PUBLIC", 0),
            // Only the first of several such migrations is described, and the other tables leave. So does the
            // first, if it has committed where the others' snapshots cannot see it.
            (
                "ALTER TABLE t# ADD b int DEFAULT 1; | ALTER TABLE t# ALTER b TYPE int8; | ALTER TABLE t# DROP b",
                2 + first_leaves,
            ),
        ] {
            for table in ["t0", "t1", "t2"] {
                follower.join(table).await?;
            }
            follower.rechecked(&postgres).await?;
            let commands = format!("{commands}; | COMMIT");
            for step in
                ["BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1"].into_iter().chain(commands.split(turn))
            {
                for (number, client) in clients.iter().enumerate() {
                    client.batch_execute(&step.replace('#', &number.to_string()).replace('|', "")).await?;
                }
            }
            follower.news().await?;
            assert_eq!(follower.catalog.tables.len(), 3 - departures, "{commands}");
        }
    }
    Ok(())
}

/// The copy has the triggers, and what they remember of another database's tables.
async fn commands_that_must_write_nothing_first_work_in_a_restored_copy(
    options: PostgresOptions,
) -> Result<()> {
    let options = dumpable(options);
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, a int); CREATE INDEX i ON t (a); CREATE INDEX j ON t (a)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    assert_eq!(postgres.shell("createdb copy && pg_dump | psql copy").await?, [""; 0]);
    let url = postgres.url_of("copy");
    let (first, second) = (connect(&url).await?, connect(&url).await?);
    for (client, sql) in [
        (&first, "DROP INDEX CONCURRENTLY i"),
        (&first, "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t ADD b int"),
        (&second, "BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE u (); ALTER TABLE u ADD b int"),
        (&first, "COMMIT"),
        (&second, "COMMIT"),
        (&first, "SET default_transaction_isolation = serializable"),
        (&first, "drop index /* spelled otherwise */ concurrently if exists j"),
        (&first, "CREATE INDEX CONCURRENTLY i ON t (a)"),
        (&first, "REINDEX TABLE CONCURRENTLY t"),
    ] {
        client.batch_execute(sql).await?;
    }
    Ok(())
}

/// A trigger holds the join at its last partition, where it would have had all the others' locks.
fn partitions_through(last: u32) -> String {
    format!("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        DO $$ BEGIN FOR n IN 0..{last} LOOP
            EXECUTE format('CREATE TABLE p%s PARTITION OF t FOR VALUES FROM (%1$s) TO (%1$s + 1)', n); END LOOP; END $$;
        CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
            PERFORM pg_advisory_xact_lock(1) FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'public.p{last}';
        END $$;
        CREATE EVENT TRIGGER z ON ddl_command_end EXECUTE FUNCTION pause()")
}

/// Writes to every partition before the last while the join is held there, and fails if that has to wait.
async fn write_during(postgres: &Postgres, last: u32, join: impl Future<Output = Result<()>>) -> Result<()> {
    let application = postgres.connect().await?;
    application.batch_execute("SELECT pg_advisory_lock(1); SET lock_timeout = '1ms'").await?;
    let write = async {
        until(postgres, "SELECT bool_or(wait_event = 'advisory') FROM pg_stat_activity").await?;
        application.batch_execute(&format!("INSERT INTO t SELECT generate_series(0, {last} - 1)")).await?;
        anyhow::Ok(application.batch_execute("SELECT pg_advisory_unlock(1)").await?)
    };
    tokio::try_join!(write, join).map(drop)
}

async fn a_join_locks_one_partition_at_a_time(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, &partitions_through(29)).await?;
    let session = follower.opened.session.clone();
    write_during(&postgres, 29, async { Ok(session.join(name("t")).await?) }).await?;
    postgres.execute("INSERT INTO t VALUES (29); TRUNCATE p0").await?;
    assert_eq!(follower.news().await?, ["joined", "> 29", "truncated"]);
    assert_eq!(follower.scan("t").await?.len(), 29);
    Ok(())
}

async fn so_does_one_that_makes_the_schema_large(options: PostgresOptions) -> Result<()> {
    let (postgres, mut first) = start(options, &partitions_through(49)).await?;
    let mut joined = None;
    let join = async {
        // A session that polls ends when the schema becomes large, and the next has notices.
        let _ = first.join("t").await;
        drop(first);
        joined.insert(Follower::open(&postgres.url(), Catalog::default()).await?).join("t").await
    };
    write_during(&postgres, 49, join).await?;
    let mut follower = joined.expect("it has joined");
    postgres.execute("INSERT INTO t VALUES (49); TRUNCATE p0").await?;
    assert_eq!(follower.news().await?, ["> 49", "truncated"]);
    assert_eq!(follower.scan("t").await?.len(), 49);
    Ok(())
}

async fn a_command_succeeds_while_the_engine_is_uninstalled(options: PostgresOptions) -> Result<()> {
    let (postgres, follower) = start(options, "CREATE TYPE mood AS ENUM ()").await?;
    follower.stop(&postgres).await?;
    let application = postgres.connect().await?;
    // This holds the uninstall once it has dropped the schema, until the command has ended or is waiting for it.
    let pause = "CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          WHILE NOT EXISTS (TABLE pg_enum) AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP
            PERFORM pg_sleep(0.01); END LOOP; END $$;
        CREATE EVENT TRIGGER z ON ddl_command_end WHEN TAG IN ('DROP SCHEMA') EXECUTE FUNCTION pause()";
    application.batch_execute(pause).await?;
    let migrate = async {
        until(&postgres, "SELECT bool_or(wait_event = 'PgSleep') FROM pg_stat_activity").await?;
        anyhow::Ok(application.batch_execute("ALTER TYPE mood ADD VALUE 'sad'").await?)
    };
    tokio::try_join!(migrate, async { Ok(uninstall(&Config::new(postgres.url())).await?) }).map(drop)
}
