//! Migrations with the triggers off whose signs are gone, or nearly, before the gate looks. While there is no
//! leader nobody looks at all, so nothing here is a race.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::PostgresOptions;
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT, name, publish_all_tables, until};
use crate::switched_off::{WITNESS, World};

on_each_version!(
    undoing_it_does_not_hide_it,
    a_command_that_it_overlaps_does_not_hide_it,
    a_command_that_mends_the_trigger_does_not_hide_a_truncation,
    a_partition_that_was_not_prepared_gives_no_change,
    what_is_harmless_is_not_taken_for_either,
    a_harmless_change_or_a_privilege_does_not_hide_an_undoing,
    a_command_that_it_overlaps_does_not_hide_a_removal,
    a_command_that_writes_the_same_rows_does_not_hide_it,
    a_command_that_mends_the_trigger_of_a_key_does_not_hide_a_duplicate,
    an_announced_command_before_it_does_not_hide_a_new_column,
    a_schema_that_is_renamed_and_renamed_back_costs_its_tables,
    announced_renames_of_a_schema_raise_no_doubt,
    an_announced_command_does_not_hide_renames_of_a_schema,
    a_table_or_a_partition_that_was_unlogged_for_a_while_leaves,
    every_leader_makes_a_table_in_doubt_leave_at_the_same_position,
    a_doubt_ends_the_history_if_it_is_not_known_what_was_passed_on,
    nothing_that_comes_later_removes_a_doubt,
    a_table_that_was_in_doubt_comes_back,
    an_announced_command_does_not_hide_renames_of_a_new_enum,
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

    /// No change may be passed on before either the table leaves or the history ends.
    pub async fn assert_gives_up(&self, catalog: Catalog, table: &str) -> Result<()> {
        let mut follower = self.resume(catalog).await?;
        while follower.catalog.table_named(&name(table)).is_some() {
            assert_eq!(follower.changes, []);
            if timeout(LIMIT, follower.step()).await?.is_err() {
                return self.assert_starts_over(follower, table).await;
            }
        }
        assert_eq!(follower.history[0].1, "left", "{:?}", follower.history);
        Ok(())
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
    let mut follower = world.resume(catalog).await?;
    let news = follower.news().await?;
    assert!(news.contains(&"left".into()) && follower.changes.is_empty(), "{sql}: {news:?}");
    Ok(())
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

async fn a_command_that_writes_the_same_rows_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    let statistics = "ALTER TABLE s.t ALTER a SET STATISTICS 7, ALTER z SET STATISTICS 7";
    for (sql, command) in [
        (SWAP, statistics),
        (SWAP, &*format!("DO $$ BEGIN {statistics}; END $$")),
        (SWAP, "DROP TABLE s.t"),
        ("ALTER TABLE t ADD b int DEFAULT 1", "ALTER TABLE s.t DROP b"),
        ("ALTER TABLE t RENAME TO old", "ALTER TABLE s.old ADD b int"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TYPE s.mood RENAME VALUE 'fine' TO 'ok'"),
    ] {
        let catalog = world.follow_and_stop().await?;
        world.overlap(command, &[&world.switched_off(sql), WITNESS]).await?;
        world.assert_gives_up(catalog, "s.t").await?;
    }
    Ok(())
}

async fn a_command_that_mends_the_trigger_of_a_key_does_not_hide_a_duplicate(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    world.postgres.execute("CREATE TABLE keyed (id int PRIMARY KEY DEFERRABLE)").await?;
    let mut follower = world.follow().await?;
    follower.join("keyed").await?;
    follower.acknowledge(&world.postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    follower.stop(&world.postgres).await?;
    let disable = world.switched_off("ALTER TABLE public.keyed DISABLE TRIGGER ALL");
    world
        .overlap("ALTER TABLE keyed ENABLE TRIGGER ALL", &[&disable, "INSERT INTO keyed VALUES (1), (1)"])
        .await?;
    world.assert_gives_up(catalog, "keyed").await
}

async fn an_announced_command_before_it_does_not_hide_a_new_column(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(PAUSE).await?;
    for (announced, command) in [
        ("ALTER TABLE s.t SET (fillfactor = 90)", "ALTER TABLE s.t DROP b"),
        ("ALTER TABLE s.t ADD c int", "ALTER TABLE s.t ALTER b SET STATISTICS 7, ADD d int"),
    ] {
        let catalog = world.follow_and_stop().await?;
        let hidden = world.switched_off("ALTER TABLE t ADD b int DEFAULT 1");
        world.overlap(command, &[announced, &hidden, WITNESS]).await?;
        let news = world.resume(catalog).await?.news().await?;
        let mut before = news.iter().take_while(|it| *it != "> 1");
        assert!(before.any(|it| it == "left"), "{command}: {news:?}");
    }
    Ok(())
}

async fn a_schema_that_is_renamed_and_renamed_back_costs_its_tables(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for (away, back) in [
        ("ALTER SCHEMA s RENAME TO old", "ALTER SCHEMA old RENAME TO s"),
        ("ALTER SCHEMA s RENAME TO old; CREATE SCHEMA s", "DROP SCHEMA s; ALTER SCHEMA old RENAME TO s"),
    ] {
        for later in ["", "GRANT USAGE ON SCHEMA s TO PUBLIC"] {
            let catalog = world.follow_and_stop().await?;
            let witness = "INSERT INTO old.witness DEFAULT VALUES";
            for step in [&world.switched_off(away), witness, &world.switched_off(back), later] {
                world.postgres.execute(step).await?;
            }
            world.assert_gives_up(catalog, "s.witness").await?;
        }
    }
    Ok(())
}

const KINDS: &str = "CREATE SCHEMA kinds; CREATE TYPE kinds.size AS ENUM ('small')";
const USE_KINDS: &str = "ALTER TABLE s.t ADD size kinds.size";
const RENAME_KINDS: &str = "ALTER SCHEMA kinds RENAME TO old; ALTER SCHEMA old RENAME TO kinds";
const GRANT_KINDS: &str = "GRANT USAGE ON SCHEMA kinds TO PUBLIC";

/// The slot keeps the dead rows of the renames throughout. Each order is tried with a check after each step, and with none.
async fn announced_renames_of_a_schema_raise_no_doubt(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for steps in [[USE_KINDS, RENAME_KINDS, GRANT_KINDS], [RENAME_KINDS, USE_KINDS, RENAME_KINDS]] {
        let catalog = world.follow_and_stop().await?;
        let kinds = &format!("DROP SCHEMA IF EXISTS kinds CASCADE; {KINDS}");
        for step in [kinds.as_str()].iter().chain(&steps) {
            world.postgres.execute(step).await?;
        }
        let mut follower = world.resume(catalog).await?;
        let mut news = follower.news().await?;
        for step in [kinds.as_str()].iter().chain(&steps) {
            world.postgres.execute(step).await?;
            news.extend(follower.news().await?);
        }
        assert!(!news.contains(&"left".into()), "{steps:?}: {news:?}");
    }
    Ok(())
}

/// No check has seen that the table uses the schema, so it is not watched.
async fn an_announced_command_does_not_hide_renames_of_a_schema(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(&format!("{PAUSE}; {KINDS}")).await?;
    let hidden = &world.switched_off(RENAME_KINDS);
    for (command, overlaps) in [(GRANT_KINDS, false), (RENAME_KINDS, false), (GRANT_KINDS, true)] {
        let catalog = world.follow_and_stop().await?;
        world.postgres.execute(USE_KINDS).await?;
        if overlaps {
            world.overlap(command, &[hidden, WITNESS]).await?;
        } else {
            for step in [hidden, WITNESS, command] {
                world.postgres.execute(step).await?;
            }
        }
        world.assert_gives_up(catalog, "s.t").await?;
    }
    Ok(())
}

/// No check has seen that the table uses the enum, so it is not watched. Its new owner hides the renames from the baseline.
async fn an_announced_command_does_not_hide_renames_of_a_new_enum(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute(&format!("CREATE ROLE other; {KINDS}")).await?;
    let catalog = world.follow_and_stop().await?;
    let away = &world.switched_off("ALTER TYPE kinds.size RENAME TO old");
    let back =
        &world.switched_off("ALTER TYPE kinds.old RENAME TO size; ALTER TYPE kinds.size OWNER TO other");
    for step in [USE_KINDS, away, WITNESS, back, "ALTER TABLE s.t ADD b int"] {
        world.postgres.execute(step).await?;
    }
    world.assert_gives_up(catalog, "s.t").await
}

fn unlogged(table: &str) -> String {
    format!("ALTER TABLE {table} SET UNLOGGED; UPDATE {table} SET a = 2; ALTER TABLE {table} SET LOGGED")
}

/// No publication names a partition, so it needs none `FOR ALL TABLES`.
async fn a_table_or_a_partition_that_was_unlogged_for_a_while_leaves(options: PostgresOptions) -> Result<()> {
    let all = publish_all_tables(options.version);
    for (publish, relation, table) in [(&*all, "narrow", "s.narrow"), ("", "leaf", "s.parted")] {
        let world = World::start(options.clone()).await?;
        world.postgres.execute(publish).await?;
        let catalog = world.follow_and_stop().await?;
        let truncate = &format!("TRUNCATE s.{relation}");
        for step in [truncate, truncate, &format!("VACUUM FULL s.{relation}")] {
            world.postgres.execute(step).await?;
        }
        assert_eq!(world.resume(catalog).await?.news().await?, ["truncated"; 2], "{relation}");

        let catalog = world.follow_and_stop().await?;
        for step in [&world.switched_off(&unlogged(relation)), WITNESS] {
            world.postgres.execute(step).await?;
        }
        let mut follower = world.resume(catalog).await?;
        assert_eq!(follower.news().await?[..2], ["left", "> 1"], "{relation}");
        assert!(follower.catalog.table_named(&name(table)).is_none(), "{relation}");
    }
    Ok(())
}

async fn every_leader_makes_a_table_in_doubt_leave_at_the_same_position(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let mut follower = world.follow().await?;
    let catalog = follower.catalog.clone();
    follower.acknowledge(&world.postgres, follower.position).await?;
    follower.history.clear();
    world.postgres.execute(WITNESS).await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    let mut history = follower.history.clone();
    follower.stop(&world.postgres).await?;
    for step in [&world.switched_off(&unlogged("leaf")), WITNESS] {
        world.postgres.execute(step).await?;
    }
    // The first of these finds it before it has caught up with its predecessor, and the second is told of it. Before
    // Postgres 17 the other tables leave afterwards, since the triggers have been altered.
    for _ in 0..2 {
        let mut follower = world.resume(catalog.clone()).await?;
        assert_eq!(follower.news().await?[..3], ["> 1", "left", "> 2"]);
        assert!(follower.history.starts_with(&history), "{:?}", follower.history);
        history = follower.history.clone();
        follower.stop(&world.postgres).await?;
    }
    Ok(())
}

async fn a_doubt_ends_the_history_if_it_is_not_known_what_was_passed_on(
    options: PostgresOptions,
) -> Result<()> {
    let mut world = World::start(options).await?;
    let catalog = world.follow_and_stop().await?;
    for step in [&world.switched_off(&unlogged("leaf")), WITNESS] {
        world.postgres.execute(step).await?;
    }
    world.postgres.crash();
    world.postgres.restart().await?;
    let mut follower = world.resume(catalog).await?;
    if crate::follower::POLLS_CATALOG.get() {
        return world.assert_starts_over(follower, "a crash").await;
    }
    // With notices it is known: no leader has passed a write to the catalog that it had not checked.
    let mut news = follower.news().await?;
    // The crash may have taken the slot back before the joins.
    news.retain(|it| it != "joined");
    assert_eq!(news[..2], ["left", "> 1"]);
    assert!(follower.catalog.table_named(&name("s.parted")).is_none());
    Ok(())
}

async fn nothing_that_comes_later_removes_a_doubt(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    world.postgres.execute("CREATE ROLE other").await?;
    let client = world.postgres.connect().await?;
    let passing =
        ["ALTER TABLE parted ATTACH PARTITION loose DEFAULT", "ALTER TABLE parted DETACH PARTITION loose"];
    let renamed = ["ALTER TABLE parted RENAME TO old", "ALTER TABLE old RENAME TO parted"];
    for ([away, back], later) in [
        (passing, "DROP TABLE s.parted"),
        (passing, "BEGIN; ALTER TABLE s.parted ALTER a SET STATISTICS 7"),
        (["ALTER TABLE leaf SET UNLOGGED", "ALTER TABLE leaf SET LOGGED"], "DROP TABLE s.parted"),
        (renamed, "GRANT USAGE ON TYPE s.parted TO other"),
        (
            [renamed[0], &format!("{}; ALTER TABLE parted OWNER TO other", renamed[1])],
            "ALTER TABLE s.parted ADD b int",
        ),
    ] {
        let catalog = world.follow_and_stop().await?;
        for step in [&world.switched_off(away), WITNESS, &world.switched_off(back)] {
            world.postgres.execute(step).await?;
        }
        client.batch_execute(later).await?;
        world.assert_gives_up(catalog, "s.parted").await?;
        client.batch_execute("ROLLBACK").await?;
    }
    Ok(())
}

/// The dead rows from before the table first joined may put it in doubt, but not at every join.
pub async fn join_until_it_stays(follower: &mut Follower, table: &str) -> Result<()> {
    for _ in 0..20 {
        follower.news().await?;
        follower.opened.session.join(name(table)).await?;
        follower.news().await?;
        follower.news().await?;
        if follower.catalog.table_named(&name(table)).is_some() {
            return Ok(());
        }
    }
    panic!("{table} leaves whenever it joins")
}

/// The slot keeps the dead rows throughout, as it does behind a long transaction.
async fn a_table_that_was_in_doubt_comes_back(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    let mut follower = world.follow().await?;
    let tables = "CREATE TYPE e AS ENUM ('a'); CREATE TABLE p (id int PRIMARY KEY, n int, big text, k e) PARTITION BY RANGE (id);
        CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (0) TO (10);
        CREATE TABLE q (id int PRIMARY KEY); ALTER TABLE q ADD n int DEFAULT 1; GRANT USAGE ON TYPE q TO PUBLIC";
    let vacuum = "VACUUM FULL p0";
    let renames = "ALTER TABLE q RENAME TO r; ALTER TABLE r RENAME TO q";
    for step in [tables, vacuum, vacuum, renames, renames] {
        world.postgres.execute(step).await?;
    }
    follower.join("p").await?;
    world.postgres.execute(vacuum).await?;
    for table in ["p", "q"] {
        join_until_it_stays(&mut follower, table).await?;
    }
    Ok(())
}
