//! Clients know a row by its primary key, so Postgres must really keep that unique.

use anyhow::{Context, Result};
use sv_model::Catalog;
use sv_postgres::{Config, uninstall};
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, admit, is_end_of_history, name, refusal, start, until, url_as};

on_each_version!(
    a_table_is_refused_while_its_primary_key_is_invalid,
    a_deferrable_key_never_gets_a_second_row,
    a_deferrable_key_never_gets_a_second_row_for_a_role_that_owns_nothing,
    a_deferrable_key_never_gets_a_second_row_without_event_triggers,
    an_unchecked_write_that_overlaps_a_join_is_found,
    an_open_unchecked_write_holds_up_no_other_table,
    a_join_gives_way_to_a_command_that_attaches_a_deferrable_key,
    the_test_for_a_new_index_reads_a_baseline_once,
    an_unchecked_write_waits_for_a_join_that_is_committing,
    a_command_from_an_old_snapshot_does_not_slip_past_a_join,
    a_slow_join_leaves_no_table_without_an_identity_published,
    a_scan_does_not_stand_for_writes_made_as_a_partition,
    a_scan_does_not_stand_for_a_writer_that_was_still_open,
    a_serializable_read_holds_up_no_join,
    a_table_that_an_earlier_build_joined_is_scanned,
    a_subscriber_goes_on_when_it_is_sent_a_second_row,
    a_new_index_costs_one_table_and_hides_no_disabled_trigger,
    the_scan_for_duplicates_sees_past_policies_and_lends_no_rights,
    a_key_whose_composite_loses_an_attribute_is_refused,
);

/// `ONLY` is the first step of giving a partitioned table a key without locking it for long.
async fn a_table_is_refused_while_its_primary_key_is_invalid(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let replace = "ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE ONLY t ADD PRIMARY KEY (id)";
    postgres.execute(replace).await?;
    postgres.execute("INSERT INTO t VALUES (1), (1)").await?;
    assert_eq!(follower.news().await?, ["left"]);
    let refusal = follower.join("t").await.expect_err("the table was joined").to_string();
    assert!(refusal.contains("ATTACH PARTITION"), "{refusal}");

    let finish =
        "DELETE FROM t; ALTER TABLE leaf ADD PRIMARY KEY (id); ALTER INDEX t_pkey ATTACH PARTITION leaf_pkey";
    postgres.execute(finish).await?;
    follower.join("t").await?;
    postgres.execute("INSERT INTO t VALUES (1)").await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    Ok(())
}

const UNCHECKED: &str = "SET LOCAL session_replication_role = replica";
/// The key of `leaf` is deferrable, although that of its table is not.
const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int); INSERT INTO t VALUES (1, 1);
    CREATE TABLE parts (id int PRIMARY KEY DEFERRABLE, n int) PARTITION BY LIST (id);
    CREATE TABLE mixed (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
    CREATE TABLE leaf (id int PRIMARY KEY DEFERRABLE, n int); INSERT INTO leaf VALUES (1, 1);
    ALTER TABLE mixed ATTACH PARTITION leaf DEFAULT";
const NEW_PARTITION: &str = "CREATE TABLE part PARTITION OF parts FOR VALUES IN (1)";

async fn follow_without_event_triggers(
    options: PostgresOptions,
    schema: &str,
) -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start_with(options).await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {schema}")).await?;
    let follower = Follower::open(&url_as(&postgres, "app"), Catalog::default()).await?;
    Ok((postgres, follower))
}

async fn assert_refused(follower: &mut Follower, table: &str, reason: &str) {
    let refusal = refusal(follower.opened.session.join(name(table)).await);
    assert!(refusal.contains(reason), "{refusal}");
}

/// `sql` writes a second row of one key, whose `n` is 9. The table must leave in that transaction, and stay away
/// until the row has gone.
async fn assert_leaves_for(
    postgres: &Postgres,
    follower: &mut Follower,
    table: &str,
    sql: &str,
) -> Result<()> {
    follower.history.clear();
    postgres.execute(sql).await?;
    let news = follower.news().await?;
    assert_eq!(news.last().map(String::as_str), Some("left"), "a second row of one key was passed on: {sql}");
    assert!(follower.history.iter().all(|(at, _)| Some(*at) == follower.left_at), "{sql}: {news:?}");
    assert_refused(follower, table, "two rows with one primary key").await;
    postgres.execute(&format!("DELETE FROM {table} WHERE n = 9")).await?;
    follower.join(table).await
}

/// Postgres checks a deferrable key in a trigger, and there are several ways to keep that from firing.
async fn assert_keys_hold(postgres: Postgres, mut follower: Follower, new_partition: &str) -> Result<()> {
    let follower = &mut follower;
    for table in ["t", "parts", "mixed"] {
        follower.join(table).await?;
    }
    // Neither a new partition nor a checked write costs a refetch.
    let owner = "SELECT set_config('role', relowner::regrole::text, true) FROM pg_class WHERE relname = 't'";
    postgres.execute(&format!("{owner}; {new_partition}")).await?;
    assert!(!follower.news().await?.contains(&"left".into()));
    postgres.execute("INSERT INTO parts VALUES (1, 1); UPDATE t SET n = 2").await?;
    assert_eq!(follower.news().await?, ["> 1|1", "1|1 > 1|2"]);

    for (table, leaf) in [("t", "t"), ("parts", "part"), ("mixed", "leaf")] {
        let insert = format!("INSERT INTO {leaf} VALUES (1, 9)");
        let switch = |how: &str| {
            format!(
                "DO $$ BEGIN EXECUTE (SELECT format('ALTER TABLE {leaf} {how} TRIGGER %I', tgname)
                    FROM pg_trigger WHERE tgrelid = '{leaf}'::regclass AND tgisinternal); END $$"
            )
        };
        let ours = "TRIGGER sharedview_unchecked";
        for sql in [
            format!("{UNCHECKED}; {insert}"),
            format!(
                "BEGIN ISOLATION LEVEL SERIALIZABLE; {UNCHECKED}; SAVEPOINT s; {insert}; ROLLBACK TO s; {insert}; COMMIT"
            ),
            // The update cancels the check that the insert has left pending.
            format!(
                "CREATE INDEX ON {leaf} (n); SET CONSTRAINTS ALL DEFERRED; INSERT INTO {leaf} VALUES (1, 8);
                {UNCHECKED}; UPDATE {leaf} SET n = 9 WHERE n = 8"
            ),
            format!(
                "ALTER TABLE {leaf} DISABLE TRIGGER ALL; {insert}; ALTER TABLE {leaf} ENABLE TRIGGER ALL"
            ),
            format!("{}; {insert}; {}", switch("DISABLE"), switch("ENABLE")),
            format!(
                "ALTER TABLE {leaf} DISABLE {ours}; {UNCHECKED}; {insert}; ALTER TABLE {leaf} ENABLE REPLICA {ours}"
            ),
        ] {
            assert_leaves_for(&postgres, follower, table, &sql).await?;
        }
        postgres.execute(&switch("DISABLE")).await?;
        assert_eq!(follower.news().await?, ["left"]);
        assert_refused(follower, table, "is disabled").await;
        postgres.execute(&switch("ENABLE")).await?;
        follower.join(table).await?;
    }
    let attach = format!(
        "{UNCHECKED}; {owner}; CREATE TABLE late (id int PRIMARY KEY DEFERRABLE, n int);
        INSERT INTO late VALUES (2, 2), (2, 9); ALTER TABLE parts ATTACH PARTITION late DEFAULT"
    );
    assert_leaves_for(&postgres, follower, "parts", &attach).await?;

    // A key that its index enforces needs no trigger.
    postgres
        .execute("ALTER TABLE t ENABLE TRIGGER ALL, DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)")
        .await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await?;
    postgres.execute(&format!("{UNCHECKED}; INSERT INTO t VALUES (2, 2)")).await?;
    assert_eq!(follower.news().await?, ["> 2|2"]);
    Ok(())
}

async fn a_deferrable_key_never_gets_a_second_row(options: PostgresOptions) -> Result<()> {
    let (postgres, follower) = start(options, TABLES).await?;
    assert_keys_hold(postgres, follower, NEW_PARTITION).await
}

async fn a_deferrable_key_never_gets_a_second_row_for_a_role_that_owns_nothing(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(TABLES).await?;
    let follower = Follower::open(&admit(&postgres).await?, Catalog::default()).await?;
    assert_keys_hold(postgres, follower, NEW_PARTITION).await
}

async fn a_deferrable_key_never_gets_a_second_row_without_event_triggers(
    options: PostgresOptions,
) -> Result<()> {
    // Without them a partitioned table's own key must not be deferrable, but its partitions' can be.
    let tables = TABLES.replace("parts (id int PRIMARY KEY DEFERRABLE", "parts (id int PRIMARY KEY");
    let attach = "CREATE TABLE part (id int PRIMARY KEY DEFERRABLE, n int);
        ALTER TABLE parts ATTACH PARTITION part FOR VALUES IN (1)";
    let (postgres, follower) = follow_without_event_triggers(options, &tables).await?;
    assert_keys_hold(postgres, follower, attach).await
}

/// The last step of a join is taken by hand, with the versions that it would have read before its scan.
async fn an_unchecked_write_that_overlaps_a_join_is_found(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    let (joiner, writer) = (postgres.connect().await?, postgres.connect().await?);
    let versions = joiner.query_one("SELECT sharedview.overtaking_versions('t'::regclass)", &[]).await?;
    let announce =
        format!("SELECT sharedview.announce_join('t'::regclass, '{}')", versions.get::<_, &str>(0));

    for sql in ["ALTER TABLE t DISABLE TRIGGER ALL", &format!("{UNCHECKED}; INSERT INTO t VALUES (1, 9)")] {
        writer.batch_execute(&format!("ROLLBACK; BEGIN; {sql}")).await?;
        let error =
            joiner.query_one(&announce, &[]).await.err().context("it joined beside an open writer")?;
        assert_eq!(error.code().map(|code| code.code()), Some("55P03"));
    }
    writer.batch_execute("COMMIT").await?;
    assert_eq!(follower.news().await?, ["> 1|9", "left"]);
    let is_announced = eventually("an answer", LIMIT, async || {
        Ok(joiner.query_one(&announce, &[]).await?.get::<_, bool>(0))
    });
    assert!(!is_announced.await?);

    for _ in 0..3 {
        postgres.execute(&format!("{UNCHECKED}; UPDATE t SET n = n")).await?;
    }
    until(&postgres, "SELECT count(*) = 1 FROM sharedview.unchecked_writes").await
}

async fn an_open_unchecked_write_holds_up_no_other_table(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("mixed").await?;
    let writer = postgres.connect().await?;
    let open = "INSERT INTO leaf VALUES (2, 2); ALTER TABLE leaf DISABLE TRIGGER ALL";
    writer.batch_execute(&format!("BEGIN; {UNCHECKED}; {open}")).await?;
    follower.join("t").await
}

/// The join cannot see that the table is about to have a deferrable key.
async fn a_join_gives_way_to_a_command_that_attaches_a_deferrable_key(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)").await?;
    follower.join("t").await?;
    let (joiner, writer) = (postgres.connect().await?, postgres.connect().await?);
    for (level, leaf) in [("READ COMMITTED", "seen"), ("REPEATABLE READ", "unseen")] {
        writer.batch_execute(&format!("ROLLBACK; BEGIN ISOLATION LEVEL {level}; SELECT")).await?;
        postgres.execute(&format!("CREATE TABLE {leaf} (id int PRIMARY KEY DEFERRABLE)")).await?;
        writer.batch_execute(&format!("ALTER TABLE t ATTACH PARTITION {leaf} DEFAULT")).await?;
        let block = "SELECT sharedview.block_unchecked_writes('t'::regclass)";
        let error =
            joiner.batch_execute(block).await.err().with_context(|| format!("it joined at {level}"))?;
        assert_eq!(error.code().map(|code| code.code()), Some("55P03"));
    }
    Ok(())
}

/// Every check and every command may ask this, and all clients wait for a check.
async fn the_test_for_a_new_index_reads_a_baseline_once(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE) PARTITION BY LIST (id); DO $$ BEGIN FOR n IN 1..30 LOOP
        EXECUTE format('CREATE TABLE t_%s PARTITION OF t FOR VALUES IN (%1$s)', n); END LOOP; END $$";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let client = postgres.connect().await?;
    // This moves the baseline out of its row, so that each reading of it is counted.
    let store_apart = "BEGIN; UPDATE sharedview.followed SET premises = premises
        || ARRAY(SELECT md5(n::text) FROM generate_series(1, 1000) n) WHERE premises IS NOT NULL";
    client.batch_execute(store_apart).await?;
    let count = "SELECT pg_stat_get_xact_numscans(indexrelid) FROM pg_class c JOIN pg_index ON indrelid = reltoastrelid
        WHERE c.oid = 'sharedview.followed'::regclass";
    let before: i64 = client.query_one(count, &[]).await?.get(0);
    client.batch_execute("SELECT sharedview.has_reindexed_key('t'::regclass)").await?;
    assert_eq!(client.query_one(count, &[]).await?.get::<_, i64>(0) - before, 1);
    Ok(())
}

/// Takes the last step of a join of `t`, and leaves its transaction open.
pub async fn begin_announcing(postgres: &Postgres, is_scanned: bool) -> Result<tokio_postgres::Client> {
    let joiner = postgres.connect().await?;
    // After a comma, `ASSERT` would take `skip_check` for its message, and never call it.
    let announce = format!(
        "ROLLBACK; BEGIN; DO $$ BEGIN ASSERT sharedview.announce_join(t, sharedview.overtaking_versions(t){})
            FROM CAST('t' AS regclass) t CROSS JOIN sharedview.skip_check(t); END $$",
        if is_scanned { ", true" } else { "" }
    );
    eventually("the last step", LIMIT, async || Ok(joiner.batch_execute(&announce).await?)).await?;
    Ok(joiner)
}

async fn an_unchecked_write_waits_for_a_join_that_is_committing(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    let joiner = begin_announcing(&postgres, true).await?;
    let write = format!("{UNCHECKED}; INSERT INTO t VALUES (1, 9)");
    tokio::try_join!(postgres.execute(&write), async {
        let waits = "SELECT bool_or(wait_event = 'relation' AND query ~ 'INSERT') FROM pg_stat_activity";
        until(&postgres, waits).await?;
        Ok(joiner.batch_execute("COMMIT").await?)
    })?;
    assert_eq!(follower.news().await?, ["joined", "> 1|9", "left"]);
    Ok(())
}

/// The command cannot see the table, and its trigger does not wait long for the join.
async fn a_command_from_an_old_snapshot_does_not_slip_past_a_join(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    let writer = postgres.connect().await?;
    writer.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await?;
    postgres.execute(TABLES).await?;
    follower.join("t").await?;
    postgres.execute(&format!("{UNCHECKED}; UPDATE t SET n = n")).await?;
    assert_eq!(follower.news().await?, ["1|1 > 1|1", "left"]);

    let theirs = "SELECT quote_ident(tgname) FROM pg_trigger WHERE tgrelid = 't'::regclass AND tgisinternal";
    let theirs: String = postgres.connect().await?.query_one(theirs, &[]).await?.get(0);
    let joiner = begin_announcing(&postgres, true).await?;
    let write = format!(
        "ALTER TABLE t DISABLE TRIGGER {theirs}; INSERT INTO t VALUES (1, 9); ALTER TABLE t ENABLE TRIGGER {theirs}"
    );
    writer.batch_execute(&format!("{write}; COMMIT")).await?;
    // While the join is still open, one check finds the command and the next deals with its departure.
    for _ in 0..2 {
        postgres.execute("SELECT sharedview.request_check()").await?;
        follower.news().await?;
    }
    joiner.batch_execute("COMMIT").await?;
    // A read begins after the join has been passed on, and is used once the stream has reached a mark like the second.
    let news = [follower.news().await?, follower.news().await?];
    assert!(follower.catalog.tables.is_empty(), "{news:?}");
    assert_refused(&mut follower, "t", "two rows with one primary key").await;
    Ok(())
}

/// The trigger gives up waiting for the join, and must still withdraw the table from the publication.
async fn a_slow_join_leaves_no_table_without_an_identity_published(options: PostgresOptions) -> Result<()> {
    let schema = format!("{TABLES}; CREATE TABLE plain (id int PRIMARY KEY); INSERT INTO plain VALUES (1)");
    let (postgres, mut follower) = start(options, &schema).await?;
    follower.join("t").await?;
    for level in ["REPEATABLE READ", "SERIALIZABLE"] {
        follower.join("plain").await?;
        let migration = format!(
            "BEGIN ISOLATION LEVEL {level}; ALTER TABLE plain REPLICA IDENTITY NOTHING; UPDATE plain SET id = 2; COMMIT"
        );
        let joiner = begin_announcing(&postgres, true).await?;
        postgres.execute(&migration).await?;
        joiner.batch_execute("ROLLBACK").await?;
        let news = follower.news().await?;
        assert!(news.iter().all(|news| news == "left") && follower.catalog.tables.len() == 1, "{news:?}");
    }
    Ok(())
}

async fn a_scan_does_not_stand_for_writes_made_as_a_partition(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    postgres.execute("ALTER TABLE parts ATTACH PARTITION t DEFAULT").await?;
    assert_eq!(follower.news().await?, ["left"]);
    postgres.execute(&format!("{UNCHECKED}; INSERT INTO parts VALUES (1, 9)")).await?;
    postgres.execute("ALTER TABLE parts DETACH PARTITION t").await?;
    follower.news().await?;
    assert_refused(&mut follower, "t", "two rows with one primary key").await;
    Ok(())
}

/// Postgres checks only the later of two rows. So the earlier one commits freely if the later one was unchecked.
async fn a_scan_does_not_stand_for_a_writer_that_was_still_open(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    let (awaited, writer) = (postgres.connect().await?, postgres.connect().await?);
    awaited.batch_execute("BEGIN; INSERT INTO t VALUES (2, 2)").await?;
    let session = &follower.opened.session;
    let has_listed =
        "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE state = 'idle' AND query ~ 'sharedview[.]writers'
        AND query_start > (SELECT xact_start FROM pg_stat_activity WHERE query ~ '^BEGIN; INSERT'))";
    let overlap = async {
        until(&postgres, has_listed).await?;
        writer.batch_execute("BEGIN; INSERT INTO t VALUES (3, 3)").await?;
        postgres.execute(&format!("{UNCHECKED}; INSERT INTO t VALUES (3, 9)")).await?;
        anyhow::Ok(awaited.batch_execute("COMMIT").await?)
    };
    let (joined, overlapped) = tokio::join!(session.join(name("t")), overlap);
    overlapped?;
    assert!(joined.is_err(), "it joined beside an open writer");
    writer.batch_execute("COMMIT").await?;
    assert_refused(&mut follower, "t", "two rows with one primary key").await;
    Ok(())
}

/// Such a read has a predicate lock, which `pg_locks` lists beside those of writers.
async fn a_serializable_read_holds_up_no_join(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT; CREATE TABLE other ()";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let reader = postgres.connect().await?;
    reader.batch_execute("BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE other ADD n int; TABLE t").await?;
    follower.join("t").await
}

/// An earlier build leads over this SQL during an upgrade, or after going back, and joins a table without a scan.
async fn a_table_that_an_earlier_build_joined_is_scanned(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    postgres.execute(&format!("{UNCHECKED}; INSERT INTO t VALUES (1, 9)")).await?;
    assert_eq!(follower.news().await?, ["> 1|9", "left"]);
    follower.acknowledge(&postgres, follower.position).await?;
    follower.stop(&postgres).await?;
    begin_announcing(&postgres, false).await?.batch_execute("COMMIT").await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    while follower.next_news().await?.last().is_some_and(|last| last != "left") {}
    assert_refused(&mut follower, "t", "two rows with one primary key").await;

    postgres.execute("DELETE FROM t WHERE n = 9").await?;
    follower.join("t").await?;
    until(&postgres, "SELECT NOT EXISTS (SELECT FROM sharedview.followed WHERE is_unscanned)").await
}

/// A subscription applies its changes under `session_replication_role = replica`, and with an empty search path.
async fn a_subscriber_goes_on_when_it_is_sent_a_second_row(options: PostgresOptions) -> Result<()> {
    let publisher = Postgres::start_with(options.clone()).await?;
    publisher.execute("CREATE TABLE t (id int, n int); CREATE PUBLICATION p FOR TABLE t").await?;
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    postgres
        .execute(&format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p", publisher.url()))
        .await?;
    publisher.execute("INSERT INTO t VALUES (1, 9)").await?;
    assert_eq!(follower.next_news().await?, ["> 1|9", "left"]);
    assert_refused(&mut follower, "t", "two rows with one primary key").await;

    follower.stop(&postgres).await?;
    uninstall(&Config::new(postgres.url())).await?;
    publisher.execute("INSERT INTO t VALUES (2, 2)").await?;
    until(&postgres, "SELECT count(*) = 3 FROM t").await
}

/// `REINDEX CONCURRENTLY` writes the catalog row of Postgres's trigger, and is not announced.
async fn a_new_index_costs_one_table_and_hides_no_disabled_trigger(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("t").await?;
    // This keeps the monitor out. If it met the check, it could note the same doubt again.
    let holder = postgres.connect().await?;
    holder.batch_execute("BEGIN; LOCK sharedview.settings IN ROW EXCLUSIVE MODE").await?;
    postgres.execute("REINDEX TABLE CONCURRENTLY t").await?;
    assert_eq!(follower.news().await?, ["left"]);
    holder.batch_execute("COMMIT").await?;
    follower.join("t").await?;
    postgres.execute("UPDATE t SET n = 2").await?;
    assert_eq!(follower.news().await?, ["1|1 > 1|2"]);

    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await?;
    let identity = follower.stop(&postgres).await?;
    let switch = |to| {
        format!("UPDATE pg_trigger SET tgenabled = '{to}' WHERE tgrelid = 't'::regclass AND tgisinternal")
    };
    for sql in [&switch('D'), "INSERT INTO t VALUES (1, 9)", &switch('O'), "DELETE FROM t WHERE n = 9"] {
        postgres.execute(sql).await?;
    }
    postgres.execute("REINDEX TABLE CONCURRENTLY t").await?;
    let mut follower = Follower::open(&postgres.url(), catalog).await?;
    match follower.news().await {
        Ok(news) => assert_eq!(news.first().map(String::as_str), Some("left")),
        // From Postgres 17 an event trigger fires before the command, and finds the change itself.
        Err(error) => {
            assert!(is_end_of_history(&error.to_string()), "{error}");
            drop(follower);
            assert_ne!(Follower::open(&postgres.url(), Default::default()).await?.opened.identity, identity);
        }
    }
    Ok(())
}

/// Planning the scan runs the function in the index's predicate.
async fn the_scan_for_duplicates_sees_past_policies_and_lends_no_rights(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE FUNCTION planted() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
            BEGIN IF current_user = 'postgres' THEN RAISE 'it ran as a superuser'; END IF; RETURN 0; END $$;
        CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int); INSERT INTO t VALUES (1, 1);
        CREATE INDEX ON t (n) WHERE n > planted()";
    let (postgres, mut follower) = start(options, schema).await?;
    postgres.execute(&format!("{UNCHECKED}; SET ROLE app; INSERT INTO t VALUES (1, 9)")).await?;
    for how in ["DISABLE", "ENABLE", "FORCE"] {
        postgres.execute(&format!("ALTER TABLE t {how} ROW LEVEL SECURITY")).await?;
        assert_refused(&mut follower, "t", "two rows with one primary key").await;
    }
    postgres.execute("SET ROLE app; TRUNCATE t").await?;
    follower.join("t").await
}

async fn a_key_whose_composite_loses_an_attribute_is_refused(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TYPE pair AS (a int, b int); CREATE TABLE t (id pair PRIMARY KEY);
        INSERT INTO t VALUES ('(1,1)'), ('(1,2)')";
    let with_triggers = start(options.clone(), schema).await?;
    for (postgres, mut follower) in [with_triggers, follow_without_event_triggers(options, schema).await?] {
        follower.join("t").await?;
        postgres.execute("ALTER TYPE pair DROP ATTRIBUTE b").await?;
        assert_eq!(follower.news().await?, ["left"]);
        assert_refused(&mut follower, "t", "lost an attribute").await;
    }
    Ok(())
}
