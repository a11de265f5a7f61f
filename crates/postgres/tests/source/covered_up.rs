//! Migrations with the triggers off whose signs are gone, or nearly, before the gate looks. While there is no
//! leader nobody looks at all, so nothing here is a race.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::PostgresOptions;

use crate::follower::{Follower, until};
use crate::switched_off::{WITNESS, World};

on_each_version!(
    undoing_it_does_not_hide_it,
    a_command_that_it_overlaps_does_not_hide_it,
    a_command_that_mends_the_trigger_does_not_hide_a_truncation,
    a_partition_that_was_not_prepared_gives_no_change,
    what_is_harmless_is_not_taken_for_either,
    a_harmless_change_or_a_privilege_does_not_hide_an_undoing,
    a_command_that_it_overlaps_does_not_hide_a_removal,
);

const SWAP: &str = "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME z TO a; ALTER TABLE t RENAME x TO z";
const DISARM: &str = "ALTER TABLE leaf DISABLE TRIGGER ALL; TRUNCATE leaf";
const REARM: &str = "ALTER TABLE s.leaf ENABLE ALWAYS TRIGGER sharedview_truncated";
/// Triggers fire in order of name, so this holds a command just after ours has looked.
const PAUSE: &str = "CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_query() ~ 'paused' THEN PERFORM pg_advisory_xact_lock(1); END IF; END $$;
    CREATE EVENT TRIGGER z ON ddl_command_start EXECUTE FUNCTION pause()";

impl World {
    pub async fn follow_and_stop(&self) -> Result<Catalog> {
        let mut follower = self.follow().await?;
        follower.news().await?;
        follower.acknowledge(&self.postgres, follower.position).await?;
        let catalog = std::mem::take(&mut follower.catalog);
        drop(follower);
        until(&self.postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        Ok(catalog)
    }

    pub async fn resume(&self, catalog: Catalog) -> Result<Follower> {
        Follower::open(&self.postgres.url(), catalog).await
    }

    /// `meanwhile` commits while `command` is under way.
    async fn overlap(&self, command: &str, meanwhile: &[&str]) -> Result<()> {
        let holder = self.postgres.connect().await?;
        holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
        let race = async {
            until(&self.postgres, "SELECT bool_or(wait_event = 'advisory') FROM pg_stat_activity").await?;
            for sql in meanwhile {
                self.postgres.execute(sql).await?;
            }
            Ok(holder.batch_execute("SELECT pg_advisory_unlock(1)").await?)
        };
        let command = format!("{command} -- paused");
        tokio::try_join!(self.postgres.execute(&command), race).map(drop)
    }
}

async fn undoing_it_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for (sql, undo) in [
        (SWAP, SWAP),
        ("ALTER TABLE t RENAME TO old", "ALTER TABLE old RENAME TO t"),
        ("ALTER TABLE t SET SCHEMA public", "ALTER TABLE public.t SET SCHEMA s"),
        ("ALTER TABLE t ALTER a DROP NOT NULL", "ALTER TABLE t ALTER a SET NOT NULL"),
        (
            "SET timezone = UTC; ALTER TABLE t ALTER z TYPE timestamptz",
            "SET timezone = UTC; ALTER TABLE t ALTER z TYPE timestamp",
        ),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TYPE mood RENAME VALUE 'fine' TO 'ok'"),
        (
            "ALTER TABLE parted DETACH PARTITION leaf",
            "ALTER TABLE parted ATTACH PARTITION leaf FOR VALUES FROM (0) TO (10)",
        ),
    ] {
        let catalog = world.follow_and_stop().await?;
        for step in [&world.switched_off(sql), WITNESS, &world.switched_off(undo)] {
            world.postgres.execute(step).await?;
        }
        world.assert_starts_over(world.resume(catalog).await?, sql).await?;
    }
    Ok(())
}

async fn a_command_that_it_overlaps_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    for (sql, table) in [
        ("ALTER TYPE pair ADD ATTRIBUTE y int", "t"),
        (&*format!("{DISARM}; {REARM}"), "parted"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "t"),
        ("ALTER TABLE t RENAME z TO y", "t"),
        ("ALTER TABLE t ADD b int DEFAULT 1", "t"),
        ("ALTER TABLE t ALTER a DROP NOT NULL", "t"),
        ("ALTER TABLE parted ATTACH PARTITION loose DEFAULT", "parted"),
    ] {
        let catalog = world.follow_and_stop().await?;
        let command = format!("ALTER TABLE s.{table} ALTER id SET STATISTICS 7");
        world.overlap(&command, &[&world.switched_off(sql), WITNESS]).await?;
        world.assert_starts_over(world.resume(catalog).await?, sql).await?;
    }
    Ok(())
}

async fn a_command_that_mends_the_trigger_does_not_hide_a_truncation(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    let catalog = world.follow_and_stop().await?;
    world.overlap(REARM, &[&world.switched_off(DISARM)]).await?;
    assert!(world.resume(catalog).await?.news().await?.contains(&"left".into()));
    Ok(())
}

async fn a_partition_that_was_not_prepared_gives_no_change(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    let sql = "ALTER TABLE leaf REPLICA IDENTITY DEFAULT; DELETE FROM parted; ALTER TABLE leaf REPLICA IDENTITY FULL";
    let catalog = world.follow_and_stop().await?;
    world.postgres.execute(&world.switched_off(sql)).await?;
    let mut follower = world.resume(catalog).await?;
    let news = follower.news().await?;
    assert!(news.contains(&"left".into()) && follower.changes.is_empty(), "{sql}: {news:?}");
    drop(follower);

    // The catalog shows that this one came and went, but not that it did so in one transaction.
    let sql =
        "CREATE TABLE brief PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (20); DROP TABLE brief";
    let catalog = world.follow_and_stop().await?;
    world.postgres.execute(&world.switched_off(sql)).await?;
    world.assert_starts_over(world.resume(catalog).await?, sql).await
}

async fn what_is_harmless_is_not_taken_for_either(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(&format!("{PAUSE}; CREATE ROLE other")).await?;
    let catalog = world.follow_and_stop().await?;
    let grant =
        "REVOKE ALL ON s.t FROM PUBLIC; GRANT SELECT (a) ON s.t TO PUBLIC; GRANT USAGE ON SCHEMA s TO PUBLIC";
    for sql in [
        grant,
        grant,
        "ALTER TABLE s.t ADD b int DEFAULT 1; ALTER TABLE s.t OWNER TO other; CREATE TYPE s.more AS ENUM ('x')",
        "ALTER TABLE s.t ADD c s.more",
        "ALTER TABLE s.t RENAME z TO y; ALTER TABLE s.t RENAME y TO z",
        "GRANT SELECT (z) ON s.t TO PUBLIC",
        "REVOKE SELECT (z) ON s.t FROM PUBLIC",
    ] {
        world.postgres.execute(sql).await?;
    }
    let meanwhile = [
        "VACUUM FULL s.t",
        "REINDEX TABLE s.t",
        "REASSIGN OWNED BY other TO postgres",
        grant,
        "ALTER TYPE s.mood ADD VALUE 'new'",
        "ALTER TABLE s.t ADD d int",
    ];
    world.overlap("ALTER TABLE s.t ALTER id SET STATISTICS 7", &meanwhile).await?;
    assert!(!world.resume(catalog).await?.news().await?.contains(&"left".into()));
    Ok(())
}

async fn a_harmless_change_or_a_privilege_does_not_hide_an_undoing(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    let defaults = format!("{SWAP}; ALTER TABLE t ALTER a SET DEFAULT 1, ALTER z SET DEFAULT now()");
    for (before, undo) in [("", &*defaults), ("GRANT SELECT (a, z) ON s.t TO PUBLIC", SWAP)] {
        let catalog = world.follow_and_stop().await?;
        for step in [before, &world.switched_off(SWAP), WITNESS, &world.switched_off(undo)] {
            world.postgres.execute(step).await?;
        }
        world.assert_starts_over(world.resume(catalog).await?, undo).await?;
    }
    Ok(())
}

async fn a_command_that_it_overlaps_does_not_hide_a_removal(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    for sql in ["DROP TABLE leaf", "ALTER PUBLICATION sharedview DROP TABLE parted; UPDATE parted SET a = 2"]
    {
        let catalog = world.follow_and_stop().await?;
        let command = "ALTER TABLE s.parted ALTER id SET STATISTICS 7";
        world.overlap(command, &[&world.switched_off(sql), WITNESS]).await?;
        world.assert_starts_over(world.resume(catalog).await?, sql).await?;
    }
    Ok(())
}

/// Whether any change is passed on before every client is made to refetch.
async fn passes_a_change_on(world: &World, catalog: Catalog) -> bool {
    let mut follower = world.resume(catalog).await.unwrap();
    _ = follower.news().await;
    !follower.changes.is_empty()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a state with swapped columns was passed on")]
async fn known_issue_a_command_that_writes_the_same_rows_hides_it() {
    let world = World::start(PostgresOptions::default()).await.unwrap();
    world.postgres.execute(PAUSE).await.unwrap();
    let catalog = world.follow_and_stop().await.unwrap();
    let command = "ALTER TABLE s.t ALTER a SET STATISTICS 7, ALTER z SET STATISTICS 7";
    world.overlap(command, &[&world.switched_off(SWAP), WITNESS]).await.unwrap();
    assert!(!passes_a_change_on(&world, catalog).await, "a state with swapped columns was passed on");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a state with another schema was passed on")]
async fn known_issue_a_schema_that_is_renamed_and_renamed_back_is_missed() {
    let world = World::start(PostgresOptions::default()).await.unwrap();
    let catalog = world.follow_and_stop().await.unwrap();
    let [away, back] =
        ["ALTER SCHEMA s RENAME TO old", "ALTER SCHEMA old RENAME TO s"].map(|sql| world.switched_off(sql));
    for step in [&away, "INSERT INTO old.witness DEFAULT VALUES", &back] {
        world.postgres.execute(step).await.unwrap();
    }
    assert!(!passes_a_change_on(&world, catalog).await, "a state with another schema was passed on");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a state without the unlogged write was passed on")]
async fn known_issue_a_narrow_table_that_was_unlogged_is_missed() {
    let world = World::start(PostgresOptions { version: 15, ..Default::default() }).await.unwrap();
    let publish = "CREATE PUBLICATION sharedview FOR ALL TABLES WITH (publish_via_partition_root)";
    world.postgres.execute(publish).await.unwrap();
    let catalog = world.follow_and_stop().await.unwrap();
    let sql = "ALTER TABLE narrow SET UNLOGGED; UPDATE narrow SET a = 2; ALTER TABLE narrow SET LOGGED";
    for step in [&world.switched_off(sql), WITNESS] {
        world.postgres.execute(step).await.unwrap();
    }
    assert!(!passes_a_change_on(&world, catalog).await, "a state without the unlogged write was passed on");
}
