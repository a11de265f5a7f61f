//! `SERIALIZABLE` transactions that overlap. One reads what the other writes, so any dependency that the triggers added in
//! the other direction would make Postgres cancel one.

use anyhow::{Context, Result};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::start;
use crate::switched_off::{WITNESS, World};

on_each_version!(
    overlapping_migrations_both_commit,
    so_do_those_that_begin_before_the_engine_has_seen_a_table_leave,
    a_migration_that_may_not_look_does_not_hide_an_unannounced_one,
    dropping_a_partition_that_the_snapshot_lacks_costs_only_its_table,
    a_grant_since_the_snapshot_costs_nothing,
    a_table_that_has_begun_to_use_what_the_command_changes_leaves,
    so_does_one_that_has_been_made_of_the_type,
    so_does_one_whose_enum_has_moved_to_the_schema,
);

const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";
const SCHEMA: &str = "CREATE TABLE unsynced (n int); INSERT INTO unsynced VALUES (0);
    CREATE TYPE kind_0 AS ENUM ('a'); CREATE TABLE t0 (id int PRIMARY KEY, a int, k kind_0);
    CREATE TYPE kind_1 AS ENUM ('a'); CREATE TABLE t1 (id int PRIMARY KEY, a int, k kind_1);
    CREATE TABLE bystander (id serial PRIMARY KEY)";

/// Runs the two commands in turn, once for each direction of the dependency and each order of the steps. A command has its
/// transaction's number for `#`, and a number that is new each time for `@`.
async fn overlap(
    postgres: &Postgres,
    commands: [&str; 2],
    round: &mut u32,
    mut prepare: impl AsyncFnMut() -> Result<()>,
) -> Result<()> {
    let clients = [postgres.connect().await?, postgres.connect().await?];
    for reader in 0..2 {
        for order in [[0, 1, 0, 1], [0, 1, 1, 0], [0, 0, 1, 1]] {
            prepare().await?;
            *round += 1;
            clients[reader].batch_execute(&format!("{BEGIN}; TABLE unsynced")).await?;
            clients[1 - reader].batch_execute(&format!("{BEGIN}; UPDATE unsynced SET n = n + 1")).await?;
            let mut steps = commands.map(|command| [command, "COMMIT"].into_iter());
            for turn in order {
                let sql = steps[turn].next().unwrap().replace('#', &turn.to_string());
                let outcome = clients[turn].batch_execute(&sql.replace('@', &round.to_string())).await;
                outcome.with_context(|| format!("{commands:?}, {reader}, {order:?}"))?;
            }
        }
    }
    Ok(())
}

async fn overlapping_migrations_both_commit(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("bystander").await?;
    let (add, mut round) = ("ALTER TABLE t# ADD c@ int DEFAULT 1", 0);
    for commands in [
        [add, add],
        [add, "ALTER TABLE t# ALTER a TYPE int USING @"],
        [add, "ALTER TYPE kind_# ADD VALUE 'v@'"],
        [add, "GRANT SELECT (a) ON t# TO PUBLIC"],
        [add, "ALTER TABLE t# REPLICA IDENTITY NOTHING"],
        [add, "CREATE TEMP TABLE scratch_@ ()"],
        ["CREATE TABLE new_@ (); ALTER TABLE new_@ ADD a int", add],
    ] {
        overlap(&postgres, commands, &mut round, async || {
            follower.news().await?;
            follower.join("t0").await?;
            follower.join("t1").await?;
            // The monitor's next round then writes nothing that a snapshot could miss.
            follower.rechecked(&postgres).await?;
            follower.news().await.map(drop)
        })
        .await?;
    }
    postgres.execute("INSERT INTO bystander DEFAULT VALUES").await?;
    assert_eq!(follower.news().await?.last().unwrap(), "> 1");
    follower.table("bystander");
    Ok(())
}

async fn so_do_those_that_begin_before_the_engine_has_seen_a_table_leave(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    for table in ["t0", "t1", "bystander"] {
        follower.join(table).await?;
    }
    follower.stop(&postgres).await?;
    let add = "ALTER TABLE t# ADD c@ int";
    overlap(&postgres, [add, add], &mut 0, async || Ok(())).await
}

async fn a_migration_that_may_not_look_does_not_hide_an_unannounced_one(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let writer = world.postgres.connect().await?;
    let add = "ALTER TABLE s.t ADD b int";
    for (command, later) in [
        (add, ""),
        (add, "SELECT sharedview.recheck('s.t'::regclass)"),
        (add, "ALTER TABLE s.t ADD c int"),
        ("ALTER TABLE s.t REPLICA IDENTITY NOTHING", ""),
        ("DROP TABLE s.t", ""),
    ] {
        let catalog = world.follow_and_stop().await?;
        writer.batch_execute(&format!("{BEGIN}; ALTER TABLE s.narrow ADD b int")).await?;
        let hidden = &world.switched_off("ALTER TABLE t ALTER a TYPE int USING 5");
        for step in [hidden, WITNESS, &format!("{BEGIN}; {command}; COMMIT")] {
            world.postgres.execute(step).await?;
        }
        writer.batch_execute(&format!("ROLLBACK; {later}")).await?;
        world.assert_gives_up(catalog, "s.t").await?;
    }
    Ok(())
}

async fn dropping_a_partition_that_the_snapshot_lacks_costs_only_its_table(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let mut follower = world.follow().await?;
    let (writer, dropper) = (world.postgres.connect().await?, world.postgres.connect().await?);
    follower.rechecked(&world.postgres).await?;
    follower.news().await?;
    writer.batch_execute(&format!("{BEGIN}; ALTER TABLE s.narrow ADD b int")).await?;
    dropper.batch_execute(&format!("{BEGIN}; SELECT 1")).await?;
    world.postgres.execute("CREATE TABLE s.high PARTITION OF s.parted DEFAULT").await?;
    follower.news().await?;
    dropper.batch_execute(&format!("DROP TABLE s.high; {WITNESS}; COMMIT")).await?;
    writer.batch_execute("ROLLBACK").await?;
    assert_eq!(follower.news().await?, ["left", "> 1"]);
    Ok(())
}

/// What is passed on of a command with no access, whose snapshot is older than `meanwhile`.
async fn news_from_old_snapshot(world: &World, meanwhile: &str, command: &str) -> Result<Vec<String>> {
    let mut follower = world.follow().await?;
    follower.rechecked(&world.postgres).await?;
    follower.news().await?;
    let client = world.postgres.connect().await?;
    client.batch_execute(&format!("{BEGIN}; SET LOCAL sharedview.access = none; SELECT 1")).await?;
    world.postgres.execute(meanwhile).await?;
    follower.news().await?;
    follower.join("s.narrow").await?;
    client.batch_execute(&format!("{command}; {WITNESS}; COMMIT")).await?;
    let news = follower.news().await?;
    follower.stop(&world.postgres).await?;
    Ok(news)
}

async fn a_grant_since_the_snapshot_costs_nothing(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute("CREATE TABLE own ()").await?;
    let grant = "GRANT SELECT ON ALL TABLES IN SCHEMA s TO PUBLIC";
    assert_eq!(news_from_old_snapshot(&world, grant, "ALTER TABLE own ADD a int").await?, ["> 1"]);
    Ok(())
}

async fn a_table_that_has_begun_to_use_what_the_command_changes_leaves(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute("CREATE TYPE kind AS ENUM ('a', 'b', 'c')").await?;
    for (meanwhile, command) in [
        ("ALTER TABLE s.narrow ADD k kind", "ALTER TYPE kind RENAME VALUE 'a' TO 'x'"),
        (
            "ALTER TABLE s.narrow ADD j int, ADD k kind; ALTER TABLE s.narrow DROP j",
            "ALTER TYPE kind RENAME VALUE 'b' TO 'y'",
        ),
        (
            "ALTER TABLE s.narrow ALTER a DROP DEFAULT, ALTER a TYPE kind USING NULL",
            "ALTER TYPE kind RENAME VALUE 'c' TO 'z'",
        ),
    ] {
        assert_eq!(news_from_old_snapshot(&world, meanwhile, command).await?, ["left", "> 1"], "{meanwhile}");
    }
    Ok(())
}

/// That writes only the table's row in `pg_class`, as a grant does.
async fn so_does_one_that_has_been_made_of_the_type(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute("CREATE TYPE form AS (id int, a int)").await?;
    let command = "ALTER TYPE form RENAME ATTRIBUTE a TO b CASCADE";
    let news = news_from_old_snapshot(&world, "ALTER TABLE s.narrow OF form", command).await?;
    assert_eq!(news, ["left", "> 1"]);
    Ok(())
}

/// That writes only the enum's row in `pg_type`, as a grant does.
async fn so_does_one_whose_enum_has_moved_to_the_schema(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute("CREATE SCHEMA x").await?;
    let grant = "GRANT USAGE ON TYPE s.mood TO PUBLIC";
    assert_eq!(news_from_old_snapshot(&world, grant, "ALTER SCHEMA x RENAME TO y").await?, ["> 1"]);
    let moved = "ALTER TYPE s.mood SET SCHEMA y";
    assert_eq!(news_from_old_snapshot(&world, moved, "ALTER SCHEMA y RENAME TO z").await?, ["left", "> 1"]);
    Ok(())
}
