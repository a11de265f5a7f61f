//! Partitions, children and names that come and go between two checks, and so leave no visible row in the catalog.

use anyhow::Result;
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions};
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT, publish_all_tables, source_config, start, until};
use crate::inferred::{Owner, WITNESS};
use crate::switched_off::{self, World};

on_each_version!(
    what_came_and_went_costs_its_table,
    a_partition_that_went_earlier_does_not_hide_one_that_comes_and_goes,
    a_table_that_was_unlogged_for_a_while_leaves,
    what_has_not_committed_or_was_seen_to_go_costs_nothing,
    rows_that_were_truncated_with_their_new_partition_are_not_passed_on,
    nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see,
    a_partition_that_the_triggers_saw_come_and_go_costs_only_its_table,
    a_partition_that_is_announced_in_a_rolled_back_savepoint_is_still_checked,
    a_table_that_is_unfit_for_a_moment_during_a_command_leaves,
    an_open_transaction_does_not_hide_what_came_and_went,
    a_partition_that_goes_during_the_check_is_noticed,
    a_partition_that_is_made_during_the_check_costs_nothing,
    a_poll_tells_a_dead_link_from_the_open_one_that_it_was,
    a_name_that_comes_back_during_the_check_is_noticed,
    a_dead_row_that_has_just_been_removed_does_not_hide_a_partition,
    a_dead_row_that_has_been_removed_does_not_hide_one_from_the_triggers,
    migrations_beside_dead_rows_cost_nothing_more,
    a_change_of_leader_beside_a_dead_row_costs_nothing,
    a_partition_whose_maker_is_slow_to_release_it_costs_nothing,
);

const ATTACH: &str = "ALTER TABLE parted ATTACH PARTITION loose DEFAULT";
const DETACH: &str = "ALTER TABLE parted DETACH PARTITION loose";
const NESTED: &str = "CREATE TABLE middle PARTITION OF parted DEFAULT PARTITION BY RANGE (id);
    CREATE TABLE inside PARTITION OF middle DEFAULT";
const SIBLING: &str = "CREATE TABLE sibling (id int PRIMARY KEY) PARTITION BY RANGE (id)";
const SEVERAL_TABLES: &str =
    "CREATE TABLE high PARTITION OF parted DEFAULT; CREATE TABLE rest PARTITION OF sibling DEFAULT";

async fn what_came_and_went_costs_its_table(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let load = "CREATE TABLE brief AS TABLE loose; ALTER TABLE brief ALTER id SET NOT NULL;
        ALTER TABLE parted ATTACH PARTITION brief DEFAULT";
    let inherit =
        "CREATE TABLE child (LIKE t); INSERT INTO child (id, a) VALUES (2, 2); ALTER TABLE child INHERIT t";
    for (sql, undo, tables) in [
        (ATTACH, DETACH, 1),
        (ATTACH, "ALTER TABLE parted DETACH PARTITION loose; DROP TABLE loose", 1),
        (load, "DROP TABLE brief", 1),
        (inherit, "ALTER TABLE child NO INHERIT t", 1),
        // This makes Postgres forget that the table has had a child.
        (inherit, "DROP TABLE child; ANALYZE t", 1),
        ("ALTER SCHEMA s RENAME TO old", "ALTER SCHEMA old RENAME TO s", 3),
        ("ALTER SCHEMA s RENAME TO old; CREATE SCHEMA s", "DROP SCHEMA s; ALTER SCHEMA old RENAME TO s", 3),
        (
            "ALTER SCHEMA s RENAME TO old",
            "ALTER SCHEMA old RENAME TO s; GRANT USAGE ON SCHEMA s TO PUBLIC",
            3,
        ),
    ] {
        owner.renew(&mut follower).await?;
        follower = owner.unattended(follower, &[sql, "SELECT pg_current_xact_id()", undo]).await?;
        assert_eq!(follower.news().await?, vec!["left"; tables], "{sql}; {undo}");
    }

    // The same below the root.
    owner.renew(&mut follower).await?;
    owner.run("CREATE TABLE middle PARTITION OF parted DEFAULT PARTITION BY RANGE (id)").await?;
    assert_eq!(follower.news().await?, [""; 0]);
    let [attach, detach] = [ATTACH, DETACH].map(|sql| sql.replace("parted", "middle"));
    follower = owner.unattended(follower, &[&attach, WITNESS, &detach]).await?;
    assert_eq!(follower.news().await?, ["left", "> 7"]);
    Ok(())
}

async fn a_partition_that_went_earlier_does_not_hide_one_that_comes_and_goes(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.run("DROP TABLE leaf").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("s.parted").await?;
    remove_dead_links(&owner.postgres, &mut follower).await?;
    // This is as if the monitor had not run since Postgres removed as many dead rows as the next steps leave.
    let recount = "UPDATE sharedview.followed SET dead_links = 1 WHERE member = 'parted'::regclass";
    follower = owner.unattended(follower, &[recount, ATTACH, WITNESS, DETACH]).await?;
    assert_eq!(follower.news().await?, ["left", "> 7"]);
    Ok(())
}

/// Postgres refuses this for a table that a publication names, but not for one that is published with all others.
async fn a_table_that_was_unlogged_for_a_while_leaves(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options.clone()).await?;
    let publish = publish_all_tables(options.version);
    owner.postgres.execute(&publish).await?;
    let mut follower = owner.follow().await?;
    let unlogged = "ALTER TABLE t SET UNLOGGED; UPDATE t SET a = 2; ALTER TABLE t SET LOGGED";
    owner.run(unlogged).await?;
    assert_eq!(follower.news().await?, ["left"]);

    let world = World::start(options).await?;
    world.postgres.execute(&publish).await?;
    let catalog = world.follow_and_stop().await?;
    world.postgres.execute(&world.switched_off(unlogged)).await?;
    world.postgres.execute("INSERT INTO s.witness DEFAULT VALUES").await?;
    world.assert_starts_over(world.resume(catalog).await?, unlogged).await
}

async fn what_has_not_committed_or_was_seen_to_go_costs_nothing(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options.clone()).await?;
    let mut follower = owner.follow().await?;
    owner.run("DROP TABLE leaf").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("s.parted").await?;
    let client = owner.postgres.connect().await?;
    client.batch_execute("SET ROLE app; SET search_path = s").await?;
    for sql in [
        &*format!("BEGIN; {ATTACH}"),
        "ROLLBACK",
        &format!("BEGIN; {NESTED}"),
        "ROLLBACK",
        &format!("BEGIN; {SIBLING}; {SEVERAL_TABLES}"),
        "ROLLBACK",
        &format!("BEGIN; {ATTACH}; CREATE TABLE low PARTITION OF parted FOR VALUES FROM (-9) TO (0)"),
        "ROLLBACK",
        "BEGIN; CREATE TABLE high PARTITION OF parted DEFAULT",
        "COMMIT",
    ] {
        client.batch_execute(sql).await?;
        owner.run("CREATE TEMP TABLE scratch ()").await?;
        assert_eq!(follower.news().await?, [""; 0], "{sql}");
    }

    // These fill pages, as the grants to the readers of many tables do.
    let grant = &*"GRANT USAGE ON SCHEMA s TO PUBLIC;".repeat(300);
    let owner = Owner::start(options).await?;
    let mut follower = owner.unattended(owner.follow().await?, &[grant, WITNESS, grant]).await?;
    assert_eq!(follower.news().await?, ["> 7"]);
    Ok(())
}

async fn rows_that_were_truncated_with_their_new_partition_are_not_passed_on(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let load = "CREATE TABLE high PARTITION OF parted DEFAULT; ALTER TABLE high REPLICA IDENTITY FULL;
        INSERT INTO parted VALUES (20); TRUNCATE high";
    owner.run(load).await?;
    assert!(follower.news().await.is_err());
    assert_eq!(follower.changes, []);
    Ok(())
}

async fn nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    // This partition is not written to, and has rows of its own.
    for after in ["", "DROP TABLE s.leaf"] {
        let catalog = world.follow_and_stop().await?;
        let witness = "INSERT INTO s.witness DEFAULT VALUES";
        for step in [&world.switched_off(ATTACH), witness, &world.switched_off(DETACH), after] {
            world.postgres.execute(step).await?;
        }
        world.assert_gives_up(catalog, "s.parted").await?;
    }

    let write = format!("{ATTACH}; INSERT INTO parted VALUES (11); {DETACH}");
    let whole = "ALTER TABLE loose REPLICA IDENTITY FULL";
    // In the second the partition has been a member before, and in the third it becomes one afterwards.
    for (before, after) in [(whole, ""), (&*format!("{ATTACH}; {DETACH}"), ""), (whole, ATTACH)] {
        let catalog = world.follow_and_stop().await?;
        for step in [before, &world.switched_off(&write), after] {
            world.postgres.execute(&format!("SET search_path = s; {step}")).await?;
        }
        world.assert_gives_up(catalog, "s.parted").await?;
    }
    Ok(())
}

async fn a_partition_that_the_triggers_saw_come_and_go_costs_only_its_table(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let write = "INSERT INTO parted VALUES (11)";
    let again = "ALTER TABLE parted ATTACH PARTITION middle DEFAULT";
    for steps in [
        &[ATTACH, write, DETACH][..],
        &[ATTACH, write, "DROP TABLE loose"],
        &[&format!("{ATTACH}; {write}; {DETACH}")],
        &[ATTACH, write, DETACH, ATTACH, "UPDATE parted SET a = 1", DETACH, ATTACH],
        &[ATTACH, write, "DROP TABLE parted"],
        &[NESTED, write, "ALTER TABLE parted DETACH PARTITION middle"],
        &[NESTED, write, "DROP TABLE middle"],
        &[NESTED, write, "DROP TABLE inside", "ALTER TABLE parted DETACH PARTITION middle", again],
    ] {
        let catalog = world.follow_and_stop().await?;
        for step in steps {
            world.postgres.execute(&format!("SET search_path = s; {step}")).await?;
        }
        let news = world.resume(catalog).await?.news().await?;
        if steps.contains(&again) && !crate::follower::POLLS_CATALOG.get() {
            // The check at the first command already sees the last, so the table leaves before the write.
            assert_eq!(news, ["left"]);
        } else {
            assert!(news.contains(&"> 11|~".into()), "{steps:?}: {news:?}");
        }
    }
    Ok(())
}

/// Postgres spills a savepoint while it is in the middle of a wide value. It then sends no abort for it, and so goes on
/// thinking that the partition has been announced.
async fn a_partition_that_is_announced_in_a_rolled_back_savepoint_is_still_checked(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options.set("logical_decoding_work_mem", "64kB")).await?;
    let follower = owner.follow().await?;
    let (postgres, catalog) = (&owner.postgres, follower.catalog.clone());
    follower.stop(postgres).await?;
    let source = PostgresSource::new(source_config(&owner.url))?;
    let mut follower = Follower::take(&source, catalog.clone()).await?;
    owner
        .run("CREATE TABLE unsynced (wide text); ALTER TABLE unsynced ALTER wide SET STORAGE EXTERNAL")
        .await?;
    follower.news().await?;

    // This lock keeps the check waiting until the partition is as it was.
    let (holder, writer) = (postgres.connect().await?, postgres.connect().await?);
    holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
    owner.run("ALTER TABLE leaf REPLICA IDENTITY DEFAULT").await?;
    let begin = "SET search_path = s; BEGIN; SAVEPOINT s; INSERT INTO parted VALUES (2);
        INSERT INTO unsynced VALUES (repeat('x', 10000000))";
    writer.batch_execute(begin).await?;
    owner.run("SELECT pg_logical_emit_message(true, 'flush', '')").await?;
    until(postgres, "SELECT sent_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication").await?;
    writer.batch_execute("ROLLBACK TO s; DELETE FROM parted; COMMIT").await?;
    owner.run("ALTER TABLE leaf REPLICA IDENTITY FULL").await?;
    holder.batch_execute("COMMIT").await?;

    let news = match follower.news().await {
        Ok(news) => news,
        Err(_) => {
            drop(follower);
            Follower::take(&source, catalog).await?.news().await?
        }
    };
    assert_eq!(news, ["left"]);
    Ok(())
}

async fn a_table_that_is_unfit_for_a_moment_during_a_command_leaves(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, "CREATE TABLE t (id int PRIMARY KEY)").await?;
    follower.join("t").await?;
    // This stands for another transaction that mends the table just after the trigger's first look.
    let unfit_once =
        "CREATE OR REPLACE FUNCTION sharedview.why_unsupported(root oid) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE problem text := nullif(current_setting('test.problem', true), '');
        BEGIN PERFORM set_config('test.problem', '', false); RETURN problem; END $$";
    postgres.execute(unfit_once).await?;
    postgres.execute("SET test.problem = 'unfit'; ALTER TABLE t ADD a int").await?;
    assert_eq!(follower.news().await?, ["left"]);
    Ok(())
}

async fn an_open_transaction_does_not_hide_what_came_and_went(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let (holder, other) = (owner.postgres.connect().await?, owner.postgres.connect().await?);
    other.batch_execute("SET ROLE app; SET search_path = s").await?;
    for sql in [
        NESTED,
        SEVERAL_TABLES,
        // The dead link is this table's own.
        "ALTER TABLE parted ADD b int; ALTER TABLE loose ADD b int",
        "ANALYZE parted; DROP TABLE loose",
    ] {
        owner.renew(&mut follower).await?;
        owner.run(SIBLING).await?;
        follower.news().await?;
        // This lock keeps the check waiting until the other transaction is open.
        holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
        for step in [ATTACH, WITNESS, DETACH] {
            owner.run(step).await?;
        }
        other.batch_execute(&format!("BEGIN; {sql}")).await?;
        holder.batch_execute("COMMIT").await?;
        assert_eq!(follower.news().await?, ["left", "> 7"], "{sql}");
        other.batch_execute("ROLLBACK").await?;
    }
    Ok(())
}

/// Lets the slot pass the removal of every link so far, and waits until Postgres has forgotten those of `parted`.
async fn remove_dead_links(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    let client = postgres.connect().await?;
    let are_gone = "SELECT sharedview.count_dead_links(ARRAY['s.parted'::regclass::oid]) = 0";
    let removal = async {
        while !client.query_one(are_gone, &[]).await?.get::<_, bool>(0) {
            postgres.execute("CHECKPOINT").await?;
            assert_eq!(follower.news().await?, [""; 0]);
            follower.acknowledge(postgres, follower.position).await?;
        }
        Ok(())
    };
    timeout(LIMIT, removal).await?
}

/// This keeps the monitor from lowering the count, as if all that follows came within its second.
const NO_RECOUNT: &str =
    "CREATE OR REPLACE FUNCTION sharedview.lower_dead_links() RETURNS bool LANGUAGE sql AS 'SELECT false'";

async fn a_dead_row_that_has_just_been_removed_does_not_hide_a_partition(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let holder = owner.postgres.connect().await?;
    owner.run(NO_RECOUNT).await?;
    // In the second round, the old link and the new one are of the same child.
    for earlier in ["DROP TABLE leaf", &format!("{ATTACH}; {DETACH}")] {
        owner.renew(&mut follower).await?;
        owner.run(earlier).await?;
        assert_eq!(follower.news().await?, ["left"]);
        follower.join("s.parted").await?;
        remove_dead_links(&owner.postgres, &mut follower).await?;
        holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
        for step in [ATTACH, WITNESS, DETACH] {
            owner.run(step).await?;
        }
        holder.batch_execute("COMMIT").await?;
        assert_eq!(follower.news().await?, ["left", "> 7"], "{earlier}");
    }
    Ok(())
}

async fn a_dead_row_that_has_been_removed_does_not_hide_one_from_the_triggers(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let mut follower = world.follow().await?;
    world.postgres.execute("DROP TABLE s.leaf").await?;
    follower.news().await?;
    remove_dead_links(&world.postgres, &mut follower).await?;
    let catalog = follower.catalog.clone();
    follower.stop(&world.postgres).await?;
    // This is as if the monitor had not run since the removal.
    let recount = "UPDATE sharedview.followed SET dead_links = 1 WHERE member = 's.parted'::regclass";
    for step in [recount, &world.switched_off(ATTACH), switched_off::WITNESS, &world.switched_off(DETACH)] {
        world.postgres.execute(step).await?;
    }
    assert_eq!(world.resume(catalog).await?.news().await?[..2], ["left", "> 1"]);
    Ok(())
}

async fn migrations_beside_dead_rows_cost_nothing_more(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    // The oids of `loose` and `witness` lie between those of the two partitions.
    let again = "ALTER TABLE parted ATTACH PARTITION leaf FOR VALUES FROM (0) TO (10)";
    let removals = "CREATE TABLE high PARTITION OF parted DEFAULT; DROP TABLE high;
        ALTER TABLE parted DETACH PARTITION leaf";
    owner.run(&format!("{removals}; {again}")).await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("s.parted").await?;
    for sql in ["ALTER TABLE witness ADD b int", "DROP TABLE loose", "ALTER TABLE parted ADD b int", NESTED] {
        owner.run(sql).await?;
        assert!(!follower.news().await?.contains(&"left".into()), "{sql}");
    }
    Ok(())
}

async fn a_change_of_leader_beside_a_dead_row_costs_nothing(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    // This snapshot keeps the dead rows.
    let reader = owner.postgres.connect().await?;
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
    owner.run("DROP TABLE leaf").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("s.parted").await?;
    for sql in [SIBLING, "CREATE TABLE rest PARTITION OF sibling DEFAULT", "DROP TABLE rest"] {
        follower.acknowledge(&owner.postgres, follower.position).await?;
        follower = owner.unattended(follower, &[sql]).await?;
        assert_eq!(follower.news().await?, [""; 0], "{sql}");
    }
    follower = owner.unattended(follower, &[ATTACH, WITNESS, DETACH]).await?;
    assert_eq!(follower.news().await?, ["left", "> 7"]);
    Ok(())
}

async fn a_partition_that_goes_during_the_check_is_noticed(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let holder = owner.postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    // This holds the check just before it compares the table.
    let held = "CREATE OR REPLACE FUNCTION sharedview.adopt_partitions(parent oid) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock(1)'";
    owner.run(&format!("{held}; {ATTACH}")).await?;
    until(&owner.postgres, "SELECT bool_or(wait_event = 'advisory') IS TRUE FROM pg_stat_activity").await?;
    for step in [WITNESS, DETACH] {
        owner.run(step).await?;
    }
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    assert_eq!(follower.news().await?, ["left", "> 7"]);
    Ok(())
}

async fn a_partition_that_is_made_during_the_check_costs_nothing(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let holder = owner.postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    // This holds the check between adopting the first partition and comparing the table.
    let held = "ALTER FUNCTION sharedview.adopt_partitions RENAME TO adopt;
        CREATE FUNCTION sharedview.adopt_partitions(oid) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS $$ SELECT sharedview.adopt($1);
        SELECT pg_advisory_xact_lock(1) FROM pg_class WHERE oid = $1 AND relname = 'parted' $$";
    owner.run(&format!("{held}; CREATE TABLE low PARTITION OF parted FOR VALUES FROM (-9) TO (0)")).await?;
    until(&owner.postgres, "SELECT bool_or(wait_event = 'advisory') IS TRUE FROM pg_stat_activity").await?;
    owner.run("CREATE TABLE high (LIKE parted); ALTER TABLE parted ATTACH PARTITION high DEFAULT").await?;
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    assert_eq!(follower.news().await?, [""; 0]);
    owner.run("INSERT INTO parted VALUES (20)").await?;
    assert_eq!(follower.news().await?, ["> 20|~"]);
    Ok(())
}

/// A transaction keeps its locks for a moment after it has ended. No SQL can hold it there, so an open one is said to have
/// ended, until the check has asked so often that a plain wait for the lock would have timed out.
async fn a_partition_whose_maker_is_slow_to_release_it_costs_nothing(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let (holder, maker) = (owner.postgres.connect().await?, owner.postgres.connect().await?);
    let ended = "CREATE SEQUENCE asked; CREATE OR REPLACE FUNCTION sharedview.transaction_status(writer xid)
        RETURNS text LANGUAGE sql STRICT SET lock_timeout = 0
        AS $$ SELECT pg_advisory_xact_lock(1) WHERE nextval('s.asked') > 100; SELECT 'committed' $$";
    holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
    owner.run(&format!("{ended}; CREATE TABLE high PARTITION OF parted DEFAULT")).await?;
    maker.batch_execute("BEGIN; LOCK s.high; SELECT pg_advisory_xact_lock(1)").await?;
    assert!(holder.query("TABLE sharedview.inferred", &[]).await?.is_empty());
    holder.batch_execute("COMMIT").await?;
    // A check that does not wait ends instead, and records the partition as a difference.
    let waits_or_ends =
        "SELECT bool_or(wait_event = 'advisory') OR EXISTS (TABLE sharedview.inferred) FROM pg_stat_activity";
    until(&owner.postgres, waits_or_ends).await?;
    maker.batch_execute("COMMIT").await?;
    assert_eq!(follower.news().await?, [""; 0]);
    Ok(())
}

async fn a_name_that_comes_back_during_the_check_is_noticed(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let holder = owner.postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    // This holds the check between counting the schema's dead rows and comparing its name.
    let held = "ALTER FUNCTION sharedview.find_passing_schema_names RENAME TO find;
        CREATE FUNCTION sharedview.find_passing_schema_names(oid, xid[]) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS 'SELECT sharedview.find($1, $2); SELECT pg_advisory_xact_lock(1)'";
    owner.run(&format!("{held}; ALTER SCHEMA s RENAME TO old")).await?;
    until(&owner.postgres, "SELECT bool_or(wait_event = 'advisory') IS TRUE FROM pg_stat_activity").await?;
    owner.run("ALTER SCHEMA old RENAME TO s").await?;
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    assert_eq!(follower.news().await?, ["left"; 3]);
    Ok(())
}

async fn a_poll_tells_a_dead_link_from_the_open_one_that_it_was(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    owner.follow().await?.stop(&owner.postgres).await?;
    let (poller, other) = (owner.postgres.connect().await?, owner.postgres.connect().await?);
    let poll = "SELECT sharedview.poll_catalog('', 0, false) ->> 'digest'";
    other.batch_execute(&format!("SET search_path = s; BEGIN; {ATTACH}")).await?;
    let before: String = poller.query_one(poll, &[]).await?.get(0);
    other.batch_execute(&format!("COMMIT; {DETACH}")).await?;
    assert_ne!(poller.query_one(poll, &[]).await?.get::<_, String>(0), before);
    Ok(())
}
