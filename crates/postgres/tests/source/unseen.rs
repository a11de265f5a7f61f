//! Migrations that the triggers see from an old snapshot, or while another is under way.

use anyhow::Result;
use sv_model::{Catalog, Clock};
use sv_ports::CatalogEvent;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, name, start, until};

on_each_version!(
    a_migration_from_an_old_snapshot_is_noticed_in_its_own_transaction,
    a_migration_from_an_old_snapshot_does_not_stop_the_clock,
    a_migration_from_before_the_installation_is_noticed,
    a_join_cannot_slip_inside_a_concurrent_detach,
    a_type_and_its_table_that_migrate_at_once_do_not_hide_each_other,
);

async fn a_migration_from_an_old_snapshot_is_noticed_in_its_own_transaction(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, "CREATE TABLE witness (id serial PRIMARY KEY)").await?;
    follower.join("witness").await?;
    let client = postgres.connect().await?;
    let schema = "CREATE SCHEMA s; SET search_path = s; CREATE TYPE mood AS ENUM ('ok');
        CREATE TABLE t (id int PRIMARY KEY, a int, m mood) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)";
    let high = "CREATE TABLE s.high PARTITION OF s.t FOR VALUES FROM (10) TO (20)";
    // What happens after the snapshot: the join, or else another migration.
    for (meanwhile, sql) in [
        (None, "ALTER TABLE t ADD b int DEFAULT 1"),
        (None, "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'"),
        (None, "ALTER TABLE t DETACH PARTITION low"),
        (None, "DROP TABLE t"),
        (Some("ALTER TYPE s.mood RENAME VALUE 'ok' TO 'fine'"), "ALTER TABLE t ALTER a SET DEFAULT 1"),
        (Some(high), "DROP TABLE high"),
    ] {
        client.batch_execute(schema).await?;
        if meanwhile.is_some() {
            follower.join("s.t").await?;
        }
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
        match meanwhile {
            Some(sql) => postgres.execute(sql).await?,
            None => follower.join("s.t").await?,
        }
        follower.news().await?;
        client.batch_execute(&format!("{sql}; INSERT INTO public.witness DEFAULT VALUES; COMMIT")).await?;
        let news = follower.news().await?;
        assert!(news.len() == 2 && news[0] == "left", "{sql}: {news:?}");
        client.batch_execute("DROP SCHEMA s CASCADE").await?;
    }
    Ok(())
}

async fn a_migration_from_an_old_snapshot_does_not_stop_the_clock(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW report AS TABLE t").await?;
    follower.opened.session.emit(Some(CatalogEvent::Joined(Clock::table()))).await?;
    assert_eq!(follower.news().await?, ["joined"]);
    for level in ["REPEATABLE READ", "SERIALIZABLE"] {
        for sql in ["REFRESH MATERIALIZED VIEW report", "ALTER TABLE t ALTER id SET DEFAULT 1"] {
            postgres.execute(&format!("BEGIN ISOLATION LEVEL {level}; {sql}; COMMIT")).await?;
            assert_eq!(follower.news().await?, [""; 0], "{sql} at {level}");
        }
    }
    Ok(())
}

async fn a_migration_from_before_the_installation_is_noticed(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE TABLE t (id int PRIMARY KEY)").await?;
    let client = postgres.connect().await?;
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    client.batch_execute(begin).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    client.batch_execute("ALTER TABLE t ADD a int DEFAULT 1; COMMIT").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await?;
    Ok(())
}

async fn a_join_cannot_slip_inside_a_concurrent_detach(options: PostgresOptions) -> Result<()> {
    // Triggers fire in order of name, so these hold the detach just after each of ours: before the command on
    // lock 1, and at the commit that hides the partition on lock 2.
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1);
        CREATE TABLE witness (id int PRIMARY KEY);
        CREATE FUNCTION pause_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_advisory_xact_lock(2); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER z AFTER INSERT ON witness INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pause_commit();
        CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_query() ~ '^ALTER TABLE t DETACH' THEN PERFORM pg_advisory_xact_lock(1); INSERT INTO witness VALUES (1); END IF;
        END $$;
        CREATE EVENT TRIGGER z ON ddl_command_start EXECUTE FUNCTION pause()";
    let (postgres, mut follower) = start(options, schema).await?;
    let (holder, session) = (postgres.connect().await?, follower.opened.session.clone());
    follower.join("witness").await?;
    holder.batch_execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await?;
    let waits_for = |lock| format!("SELECT bool_or(objid = {lock} AND NOT granted) FROM pg_locks");
    let race = async {
        until(&postgres, &waits_for(1)).await?;
        follower.join("t").await?;
        holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
        until(&postgres, &waits_for(2)).await?;
        _ = tokio::time::timeout(std::time::Duration::from_secs(3), session.join(name("t"))).await;
        assert_eq!(follower.news().await?, [""; 0]);
        holder.batch_execute("SELECT pg_advisory_unlock(2)").await?;
        // The table that joined meanwhile leaves in the very transaction that hides the partition.
        while follower.catalog.table_named(&name("t")).is_some() {
            follower.step().await?;
        }
        assert_eq!(follower.left_at, Some(follower.changes[0].0.position));
        Ok(())
    };
    tokio::try_join!(postgres.execute("ALTER TABLE t DETACH PARTITION low CONCURRENTLY"), race)?;
    follower.join("t").await
}

async fn a_type_and_its_table_that_migrate_at_once_do_not_hide_each_other(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int PRIMARY KEY, m mood)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let client = postgres.connect().await?;
    client.batch_execute("BEGIN; ALTER TYPE mood ADD VALUE 'new'").await?;
    // The open transaction has described the table without this.
    postgres.execute("ALTER TABLE t ADD a int DEFAULT 1").await?;
    client.batch_execute("COMMIT").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await
}
