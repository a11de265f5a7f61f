//! Migrations for which a superuser has switched the event triggers off.

use std::time::Duration;

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};
use tokio::time::{sleep, timeout};

use crate::follower::{Follower, LIMIT, name, until};

on_each_version!(
    nothing_after_a_change_of_values_is_passed_on,
    nothing_is_passed_on_in_a_large_schema_either,
    a_large_schema_is_not_read_for_each_batch,
    a_new_child_costs_only_its_parent,
    a_later_command_does_not_hide_it,
    a_command_in_its_own_transaction_does_not_hide_it,
    a_command_that_waited_behind_it_does_not_hide_it,
    its_own_changes_wait_until_it_is_visible,
    what_fires_no_trigger_or_fires_them_twice_is_not_taken_for_it,
    commands_and_joins_that_race_are_not_taken_for_it,
    tampering_with_the_publication_of_catalog_events_ends_the_history,
);

const TABLES: &str = "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
    CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE pair AS (x int);
    CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, m mood, p pair[], z timestamp); INSERT INTO t VALUES (1, 1);
    CREATE TABLE narrow (id int PRIMARY KEY, a int DEFAULT 0); INSERT INTO narrow VALUES (1);
    CREATE TABLE parted (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF parted FOR VALUES FROM (0) TO (10); INSERT INTO parted VALUES (1);
    CREATE TABLE loose (LIKE parted); INSERT INTO loose VALUES (10);
    CREATE TABLE witness (id serial PRIMARY KEY)";
pub const WITNESS: &str = "INSERT INTO s.witness DEFAULT VALUES";
const REWRITE: &str = "ALTER TABLE t ALTER a TYPE int USING 5";

pub struct World {
    pub postgres: Postgres,
    version: u32,
    /// Whether enough relations are followed for the engine to rely on notices, and on Postgres's invalidations.
    is_large: bool,
}

impl World {
    pub async fn start(options: PostgresOptions) -> Result<World> {
        Ok(World {
            version: options.version,
            is_large: false,
            postgres: Postgres::start_with(options).await?,
        })
    }

    pub async fn start_large(options: PostgresOptions) -> Result<World> {
        let world = World::start(options.set("track_functions", "pl").set("autovacuum", "off")).await?;
        let many = "CREATE TABLE many (id int PRIMARY KEY) PARTITION BY LIST (id); DO $$ BEGIN FOR n IN 1..40 LOOP
            EXECUTE format('CREATE TABLE many_%s PARTITION OF many FOR VALUES IN (%1$s)', n); END LOOP; END $$";
        world.postgres.execute(many).await?;
        Ok(World { is_large: true, ..world })
    }

    pub async fn follow(&self) -> Result<Follower> {
        let mut follower = Follower::open(&self.postgres.url(), Catalog::default()).await?;
        // A session that polls ends when the schema becomes large, and the next has notices.
        if self.is_large && follower.join("many").await.is_err() {
            drop(follower);
            follower = Follower::open(&self.postgres.url(), Catalog::default()).await?;
            follower.join("many").await?;
        }
        self.postgres.execute(TABLES).await?;
        follower.join_all(&self.postgres, &["s.t", "s.narrow", "s.parted", "s.witness"]).await?;
        if self.is_large {
            // The next check prepares the statements for the new relations.
            self.postgres.execute("ANALYZE s.witness").await?;
            follower.news().await?;
        }
        follower.opened.session.acknowledge(follower.position);
        Ok(follower)
    }

    pub fn switched_off(&self, sql: &str) -> String {
        let set = |state| {
            let each = "SELECT string_agg(format('ALTER EVENT TRIGGER %I %s', evtname, '@'), ';') FROM pg_event_trigger";
            format!("DO $$ BEGIN EXECUTE ({}); END $$", each.replace('@', state))
        };
        let (off, on) = match self.version {
            17.. => ("SET event_triggers = off".into(), "RESET event_triggers".into()),
            _ => (set("DISABLE"), set("ENABLE ALWAYS")),
        };
        format!("SET search_path = s; {off}; {sql}; {on}")
    }

    /// No change may come before the session ends, and the next must be another history.
    pub async fn assert_starts_over(&self, mut follower: Follower, what: &str) -> Result<()> {
        let identity = follower.opened.identity.clone();
        while follower.opened.identity == identity {
            while timeout(LIMIT, follower.step()).await?.is_ok() {
                assert_eq!(follower.changes, [], "{what}");
            }
            let catalog = follower.catalog.clone();
            drop(follower);
            follower = Follower::open(&self.postgres.url(), catalog).await?;
        }
        Ok(())
    }
}

async fn nothing_after_a_change_of_values_is_passed_on(options: PostgresOptions) -> Result<()> {
    each_change_of_values_ends_the_history(World::start(options).await?).await
}

async fn nothing_is_passed_on_in_a_large_schema_either(options: PostgresOptions) -> Result<()> {
    each_change_of_values_ends_the_history(World::start_large(options.clone()).await?).await?;
    invisible_migrations_are_waited_for(World::start_large(with_absent_standby(options)).await?).await
}

/// That is how an extension that is written in C adds one.
async fn a_new_child_costs_only_its_parent(options: PostgresOptions) -> Result<()> {
    for world in [World::start(options.clone()).await?, World::start_large(options).await?] {
        let mut follower = world.follow().await?;
        let [parent, witness] = ["s.narrow", "s.witness"].map(|table| follower.table(table).id);
        follower.acknowledge(&world.postgres, follower.position).await?;
        let catalog = follower.catalog.clone();
        let child =
            world.switched_off("CREATE TABLE child () INHERITS (narrow); INSERT INTO child VALUES (2)");
        world.postgres.execute(&format!("{child}; INSERT INTO narrow VALUES (3)")).await?;
        world.postgres.execute(&format!("INSERT INTO s.narrow VALUES (4); {WITNESS}")).await?;
        // Altering an event trigger ends the session at the monitor's next round. The next session goes on with the same history.
        if world.version < 17 {
            assert!(follower.end().await?.contains("setup in the database has changed"));
            assert!(!follower.changed.contains(&parent), "{:?}", follower.history);
            let identity = follower.stop(&world.postgres).await?;
            follower = world.resume(catalog).await?;
            assert_eq!(follower.opened.identity, identity);
        }
        let news = follower.news().await?;
        assert!(
            !follower.changed.contains(&parent) && !follower.catalog.tables.contains_key(&parent),
            "{news:?}"
        );
        // Before that version the triggers had to be disabled, for which every table leaves.
        assert!(
            world.version < 17
                || follower.changed == [witness] && follower.catalog.table_named(&name("s.t")).is_some(),
            "{news:?}"
        );
    }
    Ok(())
}

async fn a_large_schema_is_not_read_for_each_batch(options: PostgresOptions) -> Result<()> {
    let world = World::start_large(options).await?;
    let mut follower = world.follow().await?;
    for round in 0..200 {
        // ANALYZE writes to a catalog and invalidates plans, and changes nothing that matters.
        world
            .postgres
            .execute(&format!("{WITNESS}; {}", if round < 50 { "ANALYZE s.t" } else { "" }))
            .await?;
        assert_eq!(follower.news().await?.len(), 1);
    }
    follower.stop(&world.postgres).await?;
    // Only those 50 commits and the joins are checked. A check reads the relations of one bucket, and not of all 61.
    let calls = |name| format!("(SELECT calls FROM pg_stat_user_functions WHERE funcname = '{name}')");
    let (checks, readings) = (calls("changed_buckets"), calls("relations_digest"));
    until(
        &world.postgres,
        &format!("SELECT coalesce({checks} BETWEEN 50 AND 130 AND {readings} < 500, false)"),
    )
    .await
}

async fn each_change_of_values_ends_the_history(world: World) -> Result<()> {
    for sql in [
        REWRITE,
        "ALTER TABLE narrow ALTER a TYPE int USING 5",
        "ALTER TABLE parted ALTER a TYPE int USING 5",
        "SET timezone = UTC; ALTER TABLE t ALTER z TYPE timestamptz",
        "ALTER TABLE t ADD b int DEFAULT 1",
        "ALTER TABLE parted ADD b int DEFAULT 1",
        "ALTER TABLE t RENAME a TO b",
        "ALTER TABLE t ALTER a DROP NOT NULL",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'",
        "UPDATE pg_enum SET enumlabel = 'fine' WHERE enumtypid = 'mood'::regtype",
        "UPDATE pg_attribute SET attname = 'b' WHERE attrelid = 't'::regclass AND attname = 'a'",
        "UPDATE pg_trigger SET tgenabled = 'D' WHERE tgrelid = 'leaf'::regclass",
        "WITH gone AS (DELETE FROM pg_publication_rel WHERE prrelid = 't'::regclass RETURNING oid)
            DELETE FROM pg_depend WHERE objid IN (TABLE gone)",
        "ALTER TYPE pair ADD ATTRIBUTE y int",
        "ALTER SCHEMA s RENAME TO old; CREATE SCHEMA s; ALTER TABLE old.witness SET SCHEMA s",
        "DROP TABLE t",
        "ALTER TABLE parted ATTACH PARTITION loose DEFAULT",
        "ALTER TABLE parted DETACH PARTITION leaf",
        "ALTER TABLE leaf DISABLE TRIGGER ALL; TRUNCATE leaf; ALTER TABLE leaf ENABLE ALWAYS TRIGGER sharedview_truncated",
        "ALTER TABLE leaf REPLICA IDENTITY DEFAULT",
        "ALTER PUBLICATION sharedview DROP TABLE t; UPDATE t SET a = 2; ALTER PUBLICATION sharedview ADD TABLE t",
    ] {
        let follower = world.follow().await?;
        world.postgres.execute(&world.switched_off(sql)).await?;
        world.postgres.execute(WITNESS).await?;
        world.assert_starts_over(follower, sql).await?;
    }
    Ok(())
}

async fn a_later_command_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for (sql, later) in [
        (REWRITE, "ALTER TABLE s.t ALTER a SET DEFAULT 3"),
        (REWRITE, "ALTER SCHEMA s OWNER TO postgres"),
        (REWRITE, "DROP TABLE s.t"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TYPE s.mood ADD VALUE 'new'"),
        ("ALTER TABLE t ADD b int DEFAULT 1", "VACUUM FULL s.t"),
        ("ALTER TABLE t ADD b int DEFAULT 1", "SELECT sharedview.recheck('s.t'::regclass)"),
    ] {
        // With no leader, nobody looks in between.
        let catalog = world.follow().await?.catalog;
        until(&world.postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        let identity = Follower::open(&world.postgres.url(), catalog.clone()).await?.opened.identity;
        until(&world.postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        for step in [&world.switched_off(sql), WITNESS, later] {
            world.postgres.execute(step).await?;
        }
        let follower = Follower::open(&world.postgres.url(), catalog).await?;
        if follower.opened.identity == identity {
            world.assert_starts_over(follower, later).await?;
        }
    }
    Ok(())
}

async fn a_command_in_its_own_transaction_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for table in ["t", "narrow", "parted"] {
        for then in ["ALTER TABLE # ALTER a SET DEFAULT 3", "ALTER SCHEMA s OWNER TO postgres"] {
            let follower = world.follow().await?;
            let sql = format!("{}; {then}", world.switched_off("ALTER TABLE # ALTER a TYPE int USING 5"));
            world.postgres.execute(&sql.replace('#', table)).await?;
            world.postgres.execute(WITNESS).await?;
            world.assert_starts_over(follower, &sql.replace('#', table)).await?;
        }
    }
    Ok(())
}

async fn a_command_that_waited_behind_it_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options).await?;
    for later in ["ALTER TABLE s.t ALTER a SET DEFAULT 3", "ALTER TABLE s.t ADD b float8 DEFAULT random()"] {
        let catalog = world.follow().await?.catalog;
        until(&world.postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        let first = world.postgres.connect().await?;
        first.batch_execute(&format!("BEGIN; {}", world.switched_off(REWRITE))).await?;
        let commit = async {
            until(&world.postgres, "SELECT bool_or(NOT granted) FROM pg_locks").await?;
            Ok(first.batch_execute("COMMIT").await?)
        };
        tokio::try_join!(world.postgres.execute(later), commit)?;
        world.postgres.execute(WITNESS).await?;
        world.assert_starts_over(Follower::open(&world.postgres.url(), catalog).await?, later).await?;
    }
    Ok(())
}

pub fn with_absent_standby(options: PostgresOptions) -> PostgresOptions {
    options.set("synchronous_standby_names", "absent").set("synchronous_commit", "local")
}

async fn its_own_changes_wait_until_it_is_visible(options: PostgresOptions) -> Result<()> {
    invisible_migrations_are_waited_for(World::start(with_absent_standby(options)).await?).await
}

async fn invisible_migrations_are_waited_for(world: World) -> Result<()> {
    for (sql, is_parted) in [
        (REWRITE, false),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", false),
        ("ALTER TABLE parted ATTACH PARTITION loose DEFAULT", true),
    ] {
        let mut follower = world.follow().await?;
        if !is_parted {
            world.postgres.execute("DROP TABLE s.parted").await?;
            follower.news().await?;
        }
        let migration = format!("SET synchronous_commit = on; {}; {WITNESS}", world.switched_off(sql));
        let release = async {
            until(&world.postgres, "SELECT bool_or(wait_event = 'SyncRep') FROM pg_stat_activity").await?;
            sleep(Duration::from_millis(500)).await;
            let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
            world.postgres.execute(cancel).await
        };
        tokio::try_join!(
            world.postgres.execute(&migration),
            release,
            world.assert_starts_over(follower, sql)
        )?;
    }
    Ok(())
}

async fn what_fires_no_trigger_or_fires_them_twice_is_not_taken_for_it(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let mut follower = world.follow().await?;
    // Triggers fire in order of name, so this runs commands between another's work and our hearing of it.
    let nest = "CREATE FUNCTION s.nest() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            CREATE TEMP TABLE scratch (); DROP TABLE scratch; END $$;
        CREATE EVENT TRIGGER a ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION s.nest()";
    for sql in [
        "ALTER TABLE s.narrow ADD b int DEFAULT 1; ALTER TABLE s.parted ADD b int DEFAULT 1",
        "ALTER TABLE s.t ADD b int DEFAULT 1; ALTER TABLE s.t ALTER b DROP DEFAULT",
        "VACUUM FULL",
        "TRUNCATE s.narrow; ALTER TABLE s.narrow ALTER a SET DEFAULT 2",
        "GRANT SELECT (a) ON s.narrow TO PUBLIC",
        "REINDEX TABLE CONCURRENTLY s.narrow",
        "ALTER TABLE s.narrow ADD c text",
        "ALTER TABLE s.parted ALTER a TYPE int8",
        nest,
        "ALTER TABLE s.t RENAME a TO c; ALTER TABLE s.t ADD d text",
        "ALTER TABLE s.t ALTER c TYPE int USING 7",
        "CREATE TABLE s.high PARTITION OF s.parted DEFAULT",
    ] {
        world.postgres.execute(sql).await?;
        assert!(!follower.news().await?.contains(&"left".into()), "{sql}");
    }
    Ok(())
}

async fn commands_and_joins_that_race_are_not_taken_for_it(options: PostgresOptions) -> Result<()> {
    let world = World::start(options.set("deadlock_timeout", "50ms")).await?;
    let mut follower = world.follow().await?;
    let session = follower.opened.session.clone();
    let repeat = async |sql: &str| {
        let client = world.postgres.connect().await?;
        for round in 0..25 {
            for step in sql.replace('#', &(10 + round).to_string()).split('|') {
                let outcome = client.batch_execute(&format!("SET search_path = s; {step}")).await;
                // Deadlocks and serialization failures are the race's own.
                if let Err(error) = outcome {
                    assert!(error.code().unwrap().code().starts_with("4"), "{step}: {error:?}");
                    client.batch_execute("ROLLBACK").await?;
                }
                sleep(Duration::from_millis(5)).await;
            }
        }
        anyhow::Ok(())
    };
    let commands = futures::future::try_join_all(
        [
            "ALTER TABLE t ADD c# int DEFAULT 1 | ALTER TABLE t RENAME c# TO d# | ALTER TABLE t DROP d#",
            "ALTER TYPE mood ADD VALUE 'v#' | ALTER TYPE mood RENAME VALUE 'v#' TO 'w#'",
            "ALTER TABLE t ALTER a TYPE int USING # | TRUNCATE t",
            "CREATE TABLE p# PARTITION OF parted FOR VALUES FROM (#0) TO (#9) | DROP TABLE p#",
            "ALTER TABLE parted ALTER a TYPE int USING # | ALTER TABLE leaf ALTER a SET DEFAULT #",
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.02); ALTER TABLE narrow ADD c# int; END",
            "ALTER TABLE narrow REPLICA IDENTITY DEFAULT | INSERT INTO witness DEFAULT VALUES",
        ]
        .map(repeat),
    );
    let join = async {
        for table in ["s.t", "s.narrow", "s.parted", "s.witness"].into_iter().cycle() {
            _ = timeout(Duration::from_millis(200), session.join(name(table))).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        done = commands => drop(done?),
        () = join => {}
        reason = follower.end() => panic!("{reason:?}"),
    }
    follower.news().await.map(drop)
}

async fn tampering_with_the_publication_of_catalog_events_ends_the_history(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    for sql in [
        "ALTER PUBLICATION sharedview_facts SET (publish = '')",
        "ALTER PUBLICATION sharedview_facts SET TABLE sharedview.facts WHERE (false)",
        "ALTER PUBLICATION sharedview_facts DROP TABLE sharedview.facts",
        "DROP PUBLICATION sharedview_facts",
    ] {
        let follower = world.follow().await?;
        world.postgres.execute(&format!("SET search_path = s; {sql}; {REWRITE}; {WITNESS}")).await?;
        world.assert_starts_over(follower, sql).await?;
    }
    world.follow().await.map(drop)
}
