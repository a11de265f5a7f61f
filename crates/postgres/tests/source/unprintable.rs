//! A committed change that Postgres cannot print costs a refetch only to the clients of its transaction's tables.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use sv_model::{Catalog, Position};
use sv_ports::{IngestError, Source};
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions, Scratch, eventually};

use crate::follower::{Follower, LIMIT, admit, source_config, start, until};

on_each_version!(
    only_the_tables_whose_changes_are_missing_are_truncated,
    every_kind_of_write_is_found_in_the_wal,
    an_upsert_that_encloses_the_change_is_found_too,
    a_failure_that_is_read_during_a_check_is_skipped_too,
    the_slot_moves_past_it_and_the_stream_is_then_the_usual_one,
    the_slot_is_replaced_if_the_tables_are_not_certain,
    a_change_that_another_leader_could_print_is_not_skipped,
    the_deepest_paths_that_can_be_written_are_streamed,
    a_leader_that_gave_up_replaces_the_slot_though_a_standby_took_it_first,
    a_verdict_does_not_outlive_a_restore,
    a_verdict_in_postgres_counts_only_while_the_slot_is_before_its_commit,
);

const TABLES: [&str; 4] = ["bad", "a", "b", "parted"];
const SCHEMA: &str = "CREATE TABLE bad (id int PRIMARY KEY, v text); CREATE TABLE unsynced (id int);
    CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY);
    CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT";
const BAD: &str = r"INSERT INTO bad SELECT count(*), E'\x81' FROM bad";
const DEEP: &str = "('a' || repeat('&a', 32000))::ltxtquery";
/// Each skip opens connections and reads the WAL so far, so no machine does this many in five seconds.
const MANY: usize = 5000;

/// A database whose tables have joined, and whose slot is past that.
struct Database {
    postgres: Postgres,
    catalog: Catalog,
    start: Position,
}

impl Database {
    async fn new(options: PostgresOptions, encoding: &str) -> Result<Database> {
        let initdb_arguments = vec![format!("--encoding={encoding}"), "--locale=C".into()];
        let (postgres, mut follower) = start(PostgresOptions { initdb_arguments, ..options }, SCHEMA).await?;
        for table in TABLES {
            follower.join(table).await?;
        }
        let (catalog, start) = (follower.catalog.clone(), follower.position);
        follower.acknowledge(&postgres, start).await?;
        follower.stop(&postgres).await?;
        Ok(Database { postgres, catalog, start })
    }

    async fn with_backlog(commits: usize) -> Result<Database> {
        let database = Database::new(PostgresOptions::default(), "SQL_ASCII").await?;
        let writer = database.postgres.connect().await?;
        for _ in 0..commits {
            writer.batch_execute(BAD).await?;
        }
        Ok(database)
    }

    fn source(&self) -> Result<PostgresSource> {
        Ok(PostgresSource::new(source_config(self.postgres.url()))?)
    }

    /// Opens sessions until one reaches the end of the log, and returns it with its news.
    async fn follow(&self, source: &PostgresSource) -> Result<(Follower, Vec<String>)> {
        eventually("a stream that works", LIMIT, async || {
            let mut follower = Follower::take(source, self.catalog.clone()).await?;
            follower.news().await.map(|news| (follower, news))
        })
        .await
    }

    /// Opens sessions until one has no room for its copy of the slot.
    async fn fail_for_lack_of_room(&self, source: &PostgresSource) -> Result<()> {
        let has_no_room = async || {
            let reason = match source.open(false).await {
                Ok(opened) => Follower::of(opened, self.catalog.clone()).end().await?,
                Err(error) => error.to_string(),
            };
            ensure!(reason.contains("all replication slots are in use"), "{reason}");
            Ok(())
        };
        eventually("a copy that fails", LIMIT, has_no_room).await
    }

    fn names(&self, follower: &mut Follower) -> Vec<String> {
        follower.truncated.drain(..).map(|id| self.catalog.tables[&id].name.name.to_string()).collect()
    }
}

async fn only_the_tables_whose_changes_are_missing_are_truncated(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "SQL_ASCII").await?;
    let (postgres, writer) = (&database.postgres, database.postgres.connect().await?);
    postgres.execute("INSERT INTO a VALUES (1, 0)").await?;
    writer.batch_execute(&format!("BEGIN; INSERT INTO a VALUES (2, 0); {BAD}")).await?;
    postgres.execute("INSERT INTO a VALUES (3, 0)").await?;
    writer.batch_execute("INSERT INTO b VALUES (1); SELECT FROM a FOR SHARE; COMMIT").await?;
    postgres.execute("INSERT INTO a VALUES (4, 0)").await?;
    postgres.execute("DELETE FROM bad").await?;
    postgres.execute("INSERT INTO bad VALUES (0, 'good')").await?;

    // Each leader must make the same log.
    let mut histories = Vec::new();
    for _ in 0..2 {
        let (mut follower, news) = database.follow(&database.source()?).await?;
        assert_eq!(follower.opened.start, database.start, "the slot was replaced");
        let (before, after) = (["> 1|0", "> 3|0", "> 2|0"], ["> 4|0", "truncated", "> 0|good"]);
        assert_eq!(news, [&before[..], &["truncated"; 2], &after].concat());
        assert_eq!(database.names(&mut follower), ["bad", "b", "bad"]);
        histories.push(follower.history.clone());
    }
    assert_eq!(histories[0], histories[1]);
    Ok(())
}

async fn every_kind_of_write_is_found_in_the_wal(options: PostgresOptions) -> Result<()> {
    let options = options.set("wal_compression", "pglz").set("max_prepared_transactions", "1");
    let database = Database::new(options, "WIN1252").await?;
    let writer = database.postgres.connect().await?;
    writer.batch_execute(BAD).await?;
    let (mut follower, _) = database.follow(&database.source()?).await?;
    database.names(&mut follower);
    let savepoints = "SAVEPOINT s; INSERT INTO b SELECT count(*) FROM b; RELEASE s;".repeat(3000);
    for (rest, tables) in [
        ("SELECT", &["bad"][..]),
        ("INSERT INTO a VALUES (1, 0) ON CONFLICT DO NOTHING", &["bad", "a"]),
        ("CHECKPOINT; UPDATE a SET n = 1", &["bad", "a"]),
        ("SELECT pg_switch_wal(); UPDATE a SET id = 2", &["bad", "a"]),
        ("DELETE FROM a", &["bad", "a"]),
        ("COPY a (id) FROM PROGRAM 'seq 1000'", &["bad", "a"]),
        ("SAVEPOINT s; DELETE FROM a; ROLLBACK TO s; INSERT INTO b VALUES (-1)", &["bad", "b"]),
        (&savepoints, &["bad", "b"]),
        ("INSERT INTO parted VALUES (1)", &["bad", "parted"]),
        ("CREATE TEMP TABLE scratch (id int PRIMARY KEY); SELECT lo_create(0); DROP TABLE scratch", &["bad"]),
        ("SAVEPOINT s; DELETE FROM b; PREPARE TRANSACTION 'p'", &["bad", "b"]),
    ] {
        writer.batch_execute(&format!("BEGIN; {BAD}; {rest}")).await?;
        writer.batch_execute(if rest.contains("PREPARE") { "COMMIT PREPARED 'p'" } else { "COMMIT" }).await?;
        follower.news().await?;
        assert_eq!(database.names(&mut follower), tables, "{rest:.80}");
    }
    for first in [
        format!("{BAD} ON CONFLICT DO NOTHING"),
        format!("SAVEPOINT s; {BAD}"),
        "UPDATE bad SET v = ''".into(),
    ] {
        writer.batch_execute(&format!("BEGIN; {first}; COMMIT")).await?;
        follower.news().await?;
        assert_eq!(database.names(&mut follower), ["bad"], "{first}");
    }
    Ok(())
}

/// Postgres sends an upsert's row only once it is confirmed, and its indexes' functions run in between.
async fn an_upsert_that_encloses_the_change_is_found_too(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "SQL_ASCII").await?;
    let index = format!(
        "CREATE FUNCTION spoil() RETURNS int AS $$ {BAD} RETURNING id $$ LANGUAGE sql;
        CREATE FUNCTION key(int) RETURNS int AS 'BEGIN RETURN spoil(); END' IMMUTABLE LANGUAGE plpgsql;
        CREATE INDEX ON b (key(id))"
    );
    database.postgres.execute(&index).await?;
    database.postgres.execute("INSERT INTO b VALUES (1) ON CONFLICT DO NOTHING").await?;
    let (mut follower, _) = database.follow(&database.source()?).await?;
    assert_eq!(database.names(&mut follower), ["bad", "b"]);
    Ok(())
}

/// The first write to a partition is checked, and the stream reads ahead meanwhile.
async fn a_failure_that_is_read_during_a_check_is_skipped_too(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "SQL_ASCII").await?;
    let (postgres, locker) = (&database.postgres, database.postgres.connect().await?);
    postgres.execute(BAD).await?;
    let (mut follower, _) = database.follow(&database.source()?).await?;
    locker.batch_execute("BEGIN; LOCK sharedview.inferred").await?;
    postgres.execute("INSERT INTO parted VALUES (1)").await?;
    let is_checking =
        "SELECT bool_or(query LIKE '%check_partitions%' AND wait_event_type = 'Lock') FROM pg_stat_activity";
    until(postgres, is_checking).await?;
    postgres.execute(BAD).await?;
    until(postgres, "SELECT count(*) = 1 FROM pg_replication_slots").await?;
    locker.batch_execute("COMMIT").await?;
    assert_eq!(follower.news().await?, ["> 1", "truncated"]);
    Ok(())
}

async fn the_slot_moves_past_it_and_the_stream_is_then_the_usual_one(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "SQL_ASCII").await?;
    database.postgres.execute(BAD).await?;
    let source = database.source()?;
    let (mut follower, _) = database.follow(&source).await?;
    let go_on = async {
        loop {
            follower.opened.session.acknowledge(follower.position);
            if let Err(error) = follower.step().await {
                return error.to_string();
            }
        }
    };
    let reason = tokio::time::timeout(LIMIT, go_on).await?;
    assert!(reason.contains("usual options"), "{reason}");
    database.postgres.execute("INSERT INTO b VALUES (1)").await?;
    let (_follower, news) = database.follow(&source).await?;
    assert_eq!(news, ["> 1"]);
    until(&database.postgres, "SELECT count(*) = 1 FROM pg_replication_slots").await
}

/// Whether the transaction, and what follows it, made the source replace its slot.
async fn is_slot_replaced(options: PostgresOptions, rest: &str, afterwards: &str) -> Result<bool> {
    let database = Database::new(options, "SQL_ASCII").await?;
    database.postgres.execute(&format!("{BAD}; {rest}")).await?;
    database.postgres.execute(afterwards).await?;
    Ok(database.follow(&database.source()?).await?.0.opened.start > database.start)
}

async fn the_slot_is_replaced_if_the_tables_are_not_certain(options: PostgresOptions) -> Result<()> {
    for (rest, afterwards) in [("ALTER TABLE a ADD m int", ""), ("INSERT INTO b VALUES (1)", "VACUUM FULL b")]
    {
        ensure!(is_slot_replaced(options.clone(), rest, afterwards).await?, "{rest}");
    }
    Ok(())
}

/// A node may have heard the first leader's version of the transaction, and the saved log get the second's.
async fn a_change_that_another_leader_could_print_is_not_skipped(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "UTF8").await?;
    let postgres = &database.postgres;
    postgres.execute("ALTER TABLE b ADD path jsonpath").await?;
    // The walsender takes a few times this, which is still under Postgres's default.
    postgres.execute("ALTER DATABASE postgres SET max_stack_depth = '500kB'").await?;
    let deep = "('$' || repeat('.a', 18000))::jsonpath";
    postgres.execute(&format!("SET LOCAL max_stack_depth = '6MB'; INSERT INTO b VALUES (1, {deep})")).await?;
    let (mut first, _) = database.follow(&database.source()?).await?;
    if first.opened.start == database.start {
        let truncated = database.names(&mut first);
        drop(first);
        postgres.execute("ALTER DATABASE postgres SET max_stack_depth = '6MB'").await?;
        let (mut second, _) = database.follow(&database.source()?).await?;
        ensure!(database.names(&mut second) == truncated, "only the first leader truncated {truncated:?}");
    }
    Ok(())
}

async fn a_leader_that_gave_up_replaces_the_slot_though_a_standby_took_it_first(
    options: PostgresOptions,
) -> Result<()> {
    const IS_FREE: &str = "SELECT NOT bool_or(active) FROM pg_replication_slots";
    let database = Database::new(options.set("max_replication_slots", "2"), "SQL_ASCII").await?;
    let (postgres, leader, standby) = (&database.postgres, database.source()?, database.source()?);
    postgres.execute(BAD).await?;
    // The leader gives up after three attempts without room for a copy. The standby will have room, and keep the slot.
    postgres.execute("SELECT pg_create_physical_replication_slot('spare')").await?;
    for source in [&standby, &leader, &leader, &leader] {
        database.fail_for_lack_of_room(source).await?;
    }
    postgres.execute("SELECT pg_drop_replication_slot('spare')").await?;

    // The leader reads this table after it has found the slot free, and before it drops it. If one of its own timeouts
    // ends the attempt there, nothing has changed.
    let lose_the_race = async || {
        until(postgres, IS_FREE).await?;
        let locker = postgres.connect().await?;
        locker.batch_execute("BEGIN; LOCK sharedview.settings").await?;
        let is_waiting =
            "SELECT bool_or(query LIKE '%remedy%' AND wait_event_type = 'Lock') FROM pg_stat_activity";
        let mut opening = leader.open(false);
        tokio::select! {
            opened = &mut opening => bail!("it did not wait: {:?}", opened.err()),
            waiting = until(postgres, is_waiting) => waiting?,
        }
        locker.batch_execute("COMMIT").await?;
        let holder = Follower::take(&standby, database.catalog.clone()).await?;
        let error = opening.await.err();
        ensure!(error == Some(IngestError::NotLeader), "{error:?}");
        Ok(holder.opened.start)
    };
    assert_eq!(eventually("a drop that fails", LIMIT, lose_the_race).await?, database.start);
    assert!(postgres.log().contains("is active for PID"));

    until(postgres, IS_FREE).await?;
    let follower = Follower::take(&leader, database.catalog.clone()).await?;
    assert!(follower.opened.start > database.start, "the leader began on the old slot again");
    Ok(())
}

async fn a_verdict_does_not_outlive_a_restore(options: PostgresOptions) -> Result<()> {
    let mut database = Database::new(options.set("max_replication_slots", "1"), "SQL_ASCII").await?;
    let (source, scratch) = (database.source()?, Scratch::new("backup")?);
    let (data, backup) = (database.postgres.data_dir().to_owned(), scratch.join("data"));
    let replace = |from: &Path, to: &Path| {
        let script = r#"rm -rf "$1" && cp -pR "$0" "$1""#;
        ensure!(Command::new("sh").args(["-c", script]).args([from, to]).status()?.success());
        Ok(())
    };
    database.postgres.stop().await;
    replace(&data, &backup)?;
    database.postgres.restart().await?;
    database.postgres.execute(BAD).await?;
    for _ in 0..3 {
        database.fail_for_lack_of_room(&source).await?;
    }

    database.postgres.stop().await;
    replace(&backup, &data)?;
    database.postgres.restart().await?;
    let (follower, _) = database.follow(&source).await?;
    assert!(follower.opened.start <= database.start, "the slot was replaced for a commit that is gone");
    Ok(())
}

async fn a_verdict_in_postgres_counts_only_while_the_slot_is_before_its_commit(
    options: PostgresOptions,
) -> Result<()> {
    let database = Database::new(options, "UTF8").await?;
    let start = database.start.0;
    // The second is what a dump of an older server may bring.
    for (commit, is_replaced) in [(start, false), (start + (1 << 40), false), (start + 1, true)] {
        database.postgres.execute(&format!("SELECT setval('sharedview.given_up', {commit})")).await?;
        let (follower, _) = database.follow(&database.source()?).await?;
        assert_eq!(follower.opened.start > database.start, is_replaced, "at {commit}");
        follower.stop(&database.postgres).await?;
        until(&database.postgres, "SELECT NOT is_called FROM sharedview.given_up").await?;
    }
    Ok(())
}

/// Skipping takes a spare slot and walsender, and the right to read the WAL.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "one table's value cost every client a refetch")]
async fn known_issue_a_value_that_cannot_be_streamed_or_skipped_replaces_the_slot() {
    let options = PostgresOptions::default().set("max_replication_slots", "1");
    let is_replaced = is_slot_replaced(options, "", "").await.unwrap();
    assert!(!is_replaced, "one table's value cost every client a refetch");
}

/// Postgres takes less stack to read such a value than to print it, so any role can write one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_value_that_is_too_deep_for_its_writer_to_print_is_streamed() -> Result<()> {
    let database = Database::new(PostgresOptions::default(), "UTF8").await?;
    let postgres = &database.postgres;
    postgres.execute("CREATE EXTENSION ltree; ALTER TABLE b ADD query ltxtquery").await?;
    postgres.execute(&format!("INSERT INTO b VALUES (1, {DEEP})")).await?;
    let (follower, _) = database.follow(&database.source()?).await?;
    assert!(follower.opened.start == database.start, "one table's deep value cost every client a refetch");
    Ok(())
}

/// They come first from the slot, and then from a copy of it.
async fn the_deepest_paths_that_can_be_written_are_streamed(options: PostgresOptions) -> Result<()> {
    let database = Database::new(options, "SQL_ASCII").await?;
    let postgres = &database.postgres;
    let columns = "CREATE EXTENSION ltree; ALTER TABLE a ADD path jsonpath, ADD words ltxtquery";
    postgres.execute(columns).await?;
    let mut deepest = Vec::new();
    for (column, value) in [
        ("path", "('$' || repeat('.a', n))::jsonpath"),
        ("path", "('1' || repeat('+$', n))::jsonpath"),
        ("words", "('a' || repeat('&a', n))::ltxtquery"),
    ] {
        let mut depth = 0;
        for step in (7..16).rev().map(|bit| 1 << bit) {
            let attempt = format!("SELECT {value} IS NULL FROM (SELECT {depth} + {step}) depth(n)");
            depth += if postgres.execute(&attempt).await.is_ok() { step } else { 0 };
        }
        let row = format!("SELECT (SELECT count(*) FROM a), {value} FROM (SELECT {depth} - 64) depth(n)");
        deepest.push(format!("INSERT INTO a (id, {column}) {row}"));
    }
    for first in ["SELECT", BAD] {
        postgres.execute(first).await?;
        for insert in &deepest {
            postgres.execute(insert).await?;
        }
        let (follower, _) = database.follow(&database.source()?).await?;
        assert_eq!(follower.opened.start, database.start, "the slot was replaced");
        assert_eq!(follower.changes.len(), deepest.len() * if first == BAD { 2 } else { 1 });
    }
    Ok(())
}

/// Whether a deep value makes a role that is no superuser replace the slot.
async fn does_a_deep_value_replace_the_slot(after_the_doctor: &str) -> Result<bool> {
    let postgres = Postgres::start().await?;
    postgres.execute("CREATE EXTENSION ltree; CREATE TABLE b (id int PRIMARY KEY, query ltxtquery)").await?;
    let source = PostgresSource::new(source_config(admit(&postgres).await?))?;
    postgres.execute(after_the_doctor).await?;
    let mut follower = Follower::take(&source, Catalog::default()).await?;
    follower.join("b").await?;
    let (catalog, start) = (follower.catalog.clone(), follower.position);
    follower.acknowledge(&postgres, start).await?;
    follower.stop(&postgres).await?;
    postgres.execute(&format!("INSERT INTO b VALUES (1, {DEEP})")).await?;
    Ok(Database { postgres, catalog, start }.follow(&source).await?.0.opened.start > start)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_role_that_the_doctor_has_set_up_streams_a_deep_value() -> Result<()> {
    assert!(!does_a_deep_value_replace_the_slot("").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "one table's deep value cost every client a refetch")]
async fn known_issue_a_deep_value_replaces_the_slot_of_a_role_that_may_not_take_more_stack() {
    let is_replaced =
        does_a_deep_value_replace_the_slot("REVOKE SET ON PARAMETER max_stack_depth FROM engine")
            .await
            .unwrap();
    assert!(!is_replaced, "one table's deep value cost every client a refetch");
}

/// Postgres reads a `tsquery` of any depth, and only in an array can a long one be stored.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "one table's deep value cost every client a refetch")]
async fn known_issue_a_value_that_is_too_deep_even_for_that_stack_replaces_the_slot() {
    // The walsender's stack is a multiple of this, and a value that overflows the usual one takes seconds to write.
    let options = PostgresOptions::default().set("max_stack_depth", "500kB");
    let database = Database::new(options, "UTF8").await.unwrap();
    database.postgres.execute("ALTER TABLE b ADD searches tsquery[]").await.unwrap();
    let insert = "INSERT INTO b VALUES (1, ARRAY[('a' || repeat('&a', 40000))::tsquery])";
    database.postgres.execute(insert).await.unwrap();
    let (follower, _) = database.follow(&database.source().unwrap()).await.unwrap();
    assert!(follower.opened.start == database.start, "one table's deep value cost every client a refetch");
}

/// Each copy of the slot starts at its `restart_lsn`, and no other commit passes meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_backlog_of_such_commits_replaces_the_slot_and_a_short_one_does_not() -> Result<()> {
    for (commits, is_replaced) in [(8, false), (MANY, true)] {
        let database = Database::with_backlog(commits).await?;
        let before = database.postgres.log().len();
        let (follower, _) = database.follow(&database.source()?).await?;
        let passes = database.postgres.log().split_off(before).matches("starting logical decoding").count();
        assert!(passes < MANY, "the WAL was decoded again for each skipped transaction");
        assert_eq!(follower.opened.start > database.start, is_replaced, "after {commits} commits");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the WAL was decoded again for each skipped transaction")]
async fn known_issue_a_few_values_that_cannot_be_streamed_hold_up_every_table() {
    const COMMITS: usize = 10;
    let database = Database::with_backlog(COMMITS).await.unwrap();
    let before = database.postgres.log().len();
    database.follow(&database.source().unwrap()).await.unwrap();
    let passes = database.postgres.log().split_off(before).matches("starting logical decoding").count();
    assert!(passes < COMMITS, "the WAL was decoded again for each skipped transaction: {passes} times");
}

/// The leader never asks for the slot again, as if it had died.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_replaces_the_slot_that_its_leader_gave_up() {
    let database = Database::with_backlog(MANY).await.unwrap();
    let leader = database.source().unwrap();
    let gives_up = async || {
        let reason = Follower::take(&leader, database.catalog.clone()).await?.end().await?;
        ensure!(reason.contains("too many transactions"), "{reason}");
        Ok(())
    };
    eventually("a leader that gives up", LIMIT, gives_up).await.unwrap();
    let standby = Follower::open(&database.postgres.url(), database.catalog.clone()).await.unwrap();
    assert!(standby.opened.start > database.start, "the next leader began on the backlog again");
}

/// The kernel lets a process's environment take a quarter of its stack, and Postgres does not count that part.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deep_value_does_not_crash_a_server_with_a_large_environment() -> Result<()> {
    const TOO_DEEP: &str = "stack depth limit exceeded";
    let environment = (0..15).map(|index| (format!("FILLER_{index}"), "x".repeat(120_000))).collect();
    let database = Database::new(PostgresOptions { environment, ..Default::default() }, "UTF8").await?;
    let postgres = &database.postgres;
    postgres.execute("ALTER TABLE b ADD searches tsquery[]").await?;
    postgres.execute("INSERT INTO b VALUES (1, ARRAY[('a' || repeat('&a', 130000))::tsquery])").await?;
    let source = database.source()?;
    // The walsender may fail before the session has opened. Another attempt would then replace the slot.
    let first_failure = async || match source.open(false).await {
        Ok(opened) => Ok(Follower::of(opened, database.catalog.clone()).end().await),
        Err(error) if error.to_string().contains(TOO_DEEP) => Ok(Ok(error.to_string())),
        Err(error) => Err(error.into()),
    };
    let error = eventually("the slot", LIMIT, first_failure).await?.with_context(|| postgres.log())?;
    let log = postgres.log();
    assert!(error.contains(TOO_DEEP) && !log.contains("terminated by signal"), "{error}: {log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_role_that_may_not_run_anonymous_code_still_streams() -> Result<()> {
    let postgres = Postgres::start().await?;
    let source = PostgresSource::new(source_config(admit(&postgres).await?))?;
    Follower::take(&source, Catalog::default()).await?.stop(&postgres).await?;
    postgres.execute("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC").await?;
    Follower::of(source.open(false).await?, Catalog::default()).news().await.map(drop)
}
