//! The slot: who holds it, where it starts, and what happens when it or the server is lost.

use std::cell::Cell;

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_ports::{IngestError, Source};
use sv_postgres::{Config, PostgresSource, SlotPolicy};
use sv_testbed::{Link, Postgres, PostgresOptions, Proxy};

use crate::follower::{Follower, LIMIT, name, refusal, source_config, start, until};
use crate::inferred::{Owner, WITNESS};

on_each_version!(
    the_slot_is_a_lock_that_can_be_broken,
    a_holder_that_has_stopped_reading_can_be_evicted,
    the_stream_resumes_exactly_after_what_was_acknowledged,
    a_slot_that_cannot_go_on_is_replaced,
    a_lost_slot_is_replaced_by_an_unbounded_one_only_if_that_is_allowed,
    a_slot_is_replaced_once_however_many_have_failed_on_it,
    a_slot_is_replaced_though_each_session_fails_before_it_reads_why,
    a_value_that_cannot_be_streamed_costs_the_slot_only_if_it_commits,
    a_table_whose_definition_cannot_be_streamed_is_refused,
    a_migration_to_such_a_definition_costs_only_its_table,
    even_without_event_triggers,
    a_name_that_cannot_be_streamed_takes_its_table_out_of_the_publication,
    a_slot_that_keeps_failing_at_one_place_is_replaced,
    a_restart_keeps_the_history_and_a_failover_without_the_slot_does_not,
    a_silent_connection_is_noticed,
    a_stalled_reader_keeps_the_stream_until_evicted,
    a_slot_that_sends_prepared_transactions_is_replaced,
    even_if_it_is_made_while_the_engine_connects,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, a text); CREATE TABLE other (a text)";

async fn the_slot_is_a_lock_that_can_be_broken(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let source = || PostgresSource::new(source_config(postgres.url())).unwrap();
    let sources = [source(), source(), source()];
    let outcomes = futures::future::join_all(sources.iter().map(|source| source.open(false))).await;
    let (mut leaders, others): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    let errors: Vec<_> = others.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors, [IngestError::NotLeader, IngestError::NotLeader]);

    let mut old = Follower::of(leaders.remove(0)?, Catalog::default());
    let slower = source();
    assert_eq!(slower.open(false).await.err(), Some(IngestError::NotLeader));
    let mut new = Follower::of(source().open(true).await?, Catalog::default());
    assert_eq!(slower.open(true).await.err(), Some(IngestError::NotLeader), "it judged the old holder");
    old.end().await?;
    assert!(old.opened.session.emit(None).await.is_err());
    assert_eq!(new.opened.identity, old.opened.identity);
    new.news().await?;

    // Another database of the same server has a slot of its own.
    postgres.execute("CREATE DATABASE second").await?;
    let second = Follower::open(&postgres.url_of("second"), Catalog::default()).await?;
    assert_ne!(second.opened.identity, new.opened.identity);

    drop(new.opened.events);
    Follower::open(&postgres.url(), Catalog::default()).await.map(drop)
}

async fn a_holder_that_has_stopped_reading_can_be_evicted(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    postgres.execute("INSERT INTO t SELECT generate_series(1, 600), repeat('x', 100000)").await?;
    let client = postgres.connect().await?;
    // It waits under the second name if it is sending a notice.
    let blocked = "SELECT FROM pg_stat_activity
        WHERE backend_type = 'walsender' AND wait_event ~* 'WalSenderWriteData|ClientWrite'";
    let full = || async { Ok(client.query_one(blocked, &[]).await.map(drop)?) };
    sv_testbed::eventually("a full socket", std::time::Duration::from_secs(60), full).await?;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    PostgresSource::new(source_config(postgres.url()))?.open(true).await?;
    Ok(())
}

async fn the_stream_resumes_exactly_after_what_was_acknowledged(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    postgres.execute("BEGIN; INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2)").await?;
    follower.news().await?;
    let first = follower.changes[0].0.position;
    for (acknowledged, again) in [(first.before(), &["> 1|~", "> 2|~"][..]), (first, &["> 2|~"])] {
        follower.acknowledge(&postgres, acknowledged).await?;
        let catalog = follower.catalog.clone();
        drop(follower);
        follower = Follower::open(&postgres.url(), catalog).await?;
        assert_eq!(follower.opened.start, acknowledged);
        assert_eq!(follower.news().await?, again);
    }

    // Nothing is streamed for this, yet the slot must be able to move past it.
    postgres.execute("INSERT INTO other VALUES ('a')").await?;
    let head = follower.opened.session.head().await?;
    follower.reach(head).await?;
    follower.acknowledge(&postgres, head).await
}

async fn a_slot_that_cannot_go_on_is_replaced(options: PostgresOptions) -> Result<()> {
    let options = options.set("max_slot_wal_keep_size", "1MB");
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    follower.join("t").await?;
    for sql in [
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
        "SELECT pg_switch_wal(); INSERT INTO other VALUES ('a'); SELECT pg_switch_wal(); CHECKPOINT",
        "DROP PUBLICATION sharedview",
        "DROP SCHEMA sharedview CASCADE",
        "BEGIN; DROP PUBLICATION sharedview; END; BEGIN; INSERT INTO t VALUES (0); END; CREATE PUBLICATION sharedview",
    ] {
        let (position, identity) = (follower.position, follower.opened.identity.clone());
        let catalog = follower.catalog.clone();
        drop(follower);
        until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        postgres.execute(sql).await?;

        // Ingest must see a gap or another history, unless the log itself says that the table left.
        follower = Follower::take(&source, catalog.clone()).await?;
        if follower.news().await.is_err() {
            follower = Follower::take(&source, catalog).await?;
        }
        let is_break = follower.opened.start > position || follower.opened.identity != identity;
        assert!(is_break || sql.contains("CREATE") && follower.catalog.tables.is_empty(), "{sql}");
        drop(follower);
        follower = Follower::take(&source, Catalog::default()).await?;
        follower.join("t").await?;
        postgres.execute("INSERT INTO t VALUES (1); DELETE FROM t WHERE id = 1").await?;
        assert_eq!(follower.news().await?, ["> 1|~", "1|~ >"], "{sql}");
    }
    postgres.execute("DROP SCHEMA sharedview CASCADE").await?;
    follower.end().await.map(drop)
}

/// A database that takes values which it cannot stream, and has no room for the copy of the slot that would skip them.
fn unable_to_skip(options: PostgresOptions) -> PostgresOptions {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    PostgresOptions { initdb_arguments, ..options }.set("max_replication_slots", "1")
}

async fn a_slot_is_replaced_once_however_many_have_failed_on_it(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(unable_to_skip(options), SCHEMA).await?;
    follower.join("t").await?;
    postgres.execute(r"INSERT INTO t VALUES (1, E'\x81')").await?;
    follower.end().await?;
    let source = || PostgresSource::new(source_config(postgres.url()));
    let (first, second) = (source()?, source()?);
    for source in [&first, &second] {
        until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        let reason = match source.open(false).await {
            Ok(opened) => Follower::of(opened, Catalog::default()).end().await?,
            Err(error) => error.to_string(),
        };
        assert!(reason.contains("22021"), "{reason}");
    }
    let replaced = Follower::take(&first, Catalog::default()).await?.opened.start;
    let mut follower = Follower::take(&second, Catalog::default()).await?;
    assert_eq!(follower.opened.start, replaced);
    follower.news().await.map(drop)
}

async fn a_slot_is_replaced_though_each_session_fails_before_it_reads_why(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(unable_to_skip(options), SCHEMA).await?;
    follower.join("t").await?;
    follower.stop(&postgres).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let start = Follower::take(&source, Catalog::default()).await?.opened.start;
    // The other rows keep each walsender alive until its session has opened.
    postgres
        .execute(r"INSERT INTO other SELECT generate_series(1, 300000); INSERT INTO t VALUES (1, E'\x81')")
        .await?;
    let sessions = Cell::new(0);
    let attempt = async || {
        let opened = source.open(false).await?;
        if opened.start > start {
            return Ok(());
        }
        until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        sessions.set(sessions.get() + 1);
        let begun = opened.session.begin_incarnation(Default::default(), start).await;
        ensure!(sessions.get() > 10, "the slot is the old one, and beginning an incarnation gave {begun:?}");
        Ok(())
    };
    sv_testbed::eventually("a new slot", LIMIT, attempt).await?;
    assert!(sessions.get() <= 10, "the slot was not replaced");
    Ok(())
}

async fn a_value_that_cannot_be_streamed_costs_the_slot_only_if_it_commits(
    options: PostgresOptions,
) -> Result<()> {
    let options = unable_to_skip(options).set("logical_decoding_work_mem", "64kB");
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    let (catalog, writer) = (follower.catalog.clone(), postgres.connect().await?);
    follower.stop(&postgres).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let working = async || {
        let mut follower = Follower::take(&source, catalog.clone()).await?;
        follower.news().await.map(|news| (follower, news))
    };
    let reopen = || sv_testbed::eventually("a stream that works", LIMIT, working);
    let mut follower = reopen().await?.0;
    for (id, end) in [(1, "ROLLBACK"), (2, "COMMIT")] {
        let large =
            r"BEGIN; INSERT INTO t VALUES (0, E'\x81'); INSERT INTO other SELECT generate_series(1, 5000)";
        writer.batch_execute(large).await?;
        // This flushes the WAL.
        postgres.execute(&format!("INSERT INTO t VALUES ({id})")).await?;
        follower.end().await?;
        // A new slot would wait for the writer.
        let news;
        (follower, news) = tokio::time::timeout(LIMIT, reopen()).await??;
        assert!(news.contains(&format!("> {id}|~")));
        writer.batch_execute(end).await?;
        // The session ends in either case, so that large transactions are streamed again.
        let go_on = async {
            while follower.step().await.is_ok() {
                follower.opened.session.acknowledge(follower.position);
            }
        };
        tokio::time::timeout(LIMIT, go_on).await?;
        let reached = follower.position;
        follower = reopen().await?.0;
        assert_eq!(follower.opened.start > reached, end == "COMMIT");
    }
    Ok(())
}

async fn a_table_whose_definition_cannot_be_streamed_is_refused(options: PostgresOptions) -> Result<()> {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let schema =
        r"CREATE TYPE drink AS ENUM ('tea', E'caf\351'); CREATE TABLE t (id int PRIMARY KEY, d drink)";
    let (postgres, mut follower) = start(PostgresOptions { initdb_arguments, ..options }, schema).await?;
    assert!(refusal(follower.opened.session.join(name("t")).await).contains("UTF-8"));
    postgres.execute(r"ALTER TYPE drink RENAME VALUE E'caf\351' TO 'café'").await?;
    follower.join("t").await
}

async fn a_migration_to_such_a_definition_costs_only_its_table(options: PostgresOptions) -> Result<()> {
    add_an_unprintable_label(options, true).await
}

async fn even_without_event_triggers(options: PostgresOptions) -> Result<()> {
    add_an_unprintable_label(options, false).await
}

async fn add_an_unprintable_label(options: PostgresOptions, is_superuser: bool) -> Result<()> {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let mut owner = Owner::start(PostgresOptions { initdb_arguments, ..options }).await?;
    if is_superuser {
        owner.url = owner.postgres.url();
    }
    let mut follower = owner.follow().await?;
    owner.run(r"ALTER TYPE mood ADD VALUE E'caf\351'").await?;
    owner.run(WITNESS).await?;
    assert_eq!(follower.news().await?, ["left", "> 7"]);
    assert!(refusal(follower.opened.session.join(name("s.t")).await).contains("UTF-8"));
    Ok(())
}

async fn a_name_that_cannot_be_streamed_takes_its_table_out_of_the_publication(
    options: PostgresOptions,
) -> Result<()> {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t DEFAULT;
        CREATE TABLE unused (id int PRIMARY KEY, a int)";
    let (postgres, mut follower) = start(PostgresOptions { initdb_arguments, ..options }, schema).await?;
    follower.join("t").await?;
    postgres.execute("ALTER PUBLICATION sharedview ADD TABLE unused").await?;
    for (rename, table) in [("t1 RENAME", "t"), ("unused RENAME a", "unused")] {
        let rename = format!(r"DO $$ BEGIN EXECUTE E'ALTER TABLE {rename} TO caf\351'; END $$");
        postgres.execute(&format!("{rename}; INSERT INTO {table} VALUES (1)")).await?;
        follower.news().await?;
        assert!(refusal(follower.opened.session.join(name(table)).await).contains("UTF-8"));
    }
    Ok(())
}

async fn a_slot_that_keeps_failing_at_one_place_is_replaced(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TABLE t (id int PRIMARY KEY, m mood);
        INSERT INTO t VALUES (1, 'sad')";
    let (postgres, mut follower) = start(options, schema).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    follower.join("t").await?;
    let (start, catalog) = (follower.opened.start, follower.catalog.clone());

    // However often the walsender is ended at one place, the slot is sound.
    for _ in 0..5 {
        postgres.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots").await?;
        follower.end().await?;
        follower = Follower::take(&source, catalog.clone()).await?;
        assert_eq!(follower.opened.start, start);
    }
    drop(follower);
    let recovered = async || {
        let attempt = async || {
            let mut follower = Follower::of(source.open(false).await?, Catalog::default());
            follower.news().await.map(drop)
        };
        sv_testbed::eventually("a slot that works", LIMIT, attempt).await?;
        until(&postgres, "SELECT NOT active FROM pg_replication_slots").await
    };
    recovered().await?;

    // Postgres has no command to remove a label, and this is the recipe that goes round.
    postgres.execute("DELETE FROM pg_enum WHERE enumlabel = 'sad'").await?;
    postgres.execute("UPDATE t SET m = 'ok'").await?;
    recovered().await?;

    // Someone has freed a full disk by deleting WAL that the slot still needs.
    let client = postgres.connect().await?;
    let needed =
        client.query_one("SELECT pg_walfile_name(restart_lsn) FROM pg_replication_slots", &[]).await?;
    postgres.execute("SELECT pg_switch_wal(); CHECKPOINT").await?;
    std::fs::remove_file(postgres.data_dir().join("pg_wal").join(needed.get::<_, &str>(0)))?;
    recovered().await
}

async fn a_restart_keeps_the_history_and_a_failover_without_the_slot_does_not(
    options: PostgresOptions,
) -> Result<()> {
    let (mut postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    postgres.execute("INSERT INTO t VALUES (1)").await?;
    follower.news().await?;
    postgres.crash();
    follower.end().await?;
    postgres.restart().await?;
    let mut again = Follower::open(&postgres.url(), follower.catalog.clone()).await?;
    again.news().await?;
    assert_eq!((&again.changes, &again.opened.identity), (&follower.changes, &follower.opened.identity));

    // A clean shutdown waits for an acknowledgement that never comes, unless we hang up.
    let replica = postgres.replica().await?;
    again.end().await?;
    assert!(postgres.log().contains("checkpoint starting: shutdown"));
    postgres.fail_over_to(replica).await?;
    let promoted = Follower::open(&postgres.url(), Catalog::default()).await?;
    assert!(promoted.opened.start > follower.position);
    assert_eq!((follower.opened.server.timeline, promoted.opened.server.timeline), (1, 2));
    assert_eq!(promoted.opened.identity == follower.opened.identity, postgres.has_failover_slots());
    Ok(())
}

async fn a_silent_connection_is_noticed(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let proxy = Proxy::start(postgres.port())?;
    let url = postgres.url().replace(&postgres.port().to_string(), &proxy.port().to_string());
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.news().await?;
    proxy.set(Link::CUT);
    let session = follower.opened.session.clone();
    let (reason, head) = tokio::join!(follower.end(), session.head());
    assert!(reason?.contains("silent") && head.is_err());
    Ok(())
}

/// A walsender that is blocked in a notice hears nothing. See `a_stalled_reader_keeps_a_stream_with_notices` for that.
async fn a_stalled_reader_keeps_the_stream_until_evicted(options: PostgresOptions) -> Result<()> {
    crate::follower::POLLS_CATALOG.set(true);
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    // Each of these is too small to be sent before its commit, and so kept on the engine's disk.
    for first in 1..=5 {
        let rows = format!("SELECT g, repeat('x', 10000) FROM generate_series({first}, 10000, 5) g");
        postgres.execute(&format!("INSERT INTO t {rows}")).await?;
    }
    // It is Postgres that waits, rather than the engine that buffers, and it goes on hearing from us.
    let heard_while_waiting = "SELECT wait_event = 'WalSenderWriteData' AND reply_time > written + '1 s'
        FROM pg_stat_activity JOIN pg_stat_replication USING (pid), (SELECT a::timestamptz FROM other) o(written)";
    postgres.execute("INSERT INTO other VALUES (now())").await?;
    until(&postgres, heard_while_waiting).await?;
    assert_eq!(follower.news().await?.len(), 10_000);

    // A session that is never told what to follow reads nothing, like a paused leader. Its walsender has
    // more left to write than the socket can take, and must still be evicted.
    follower.acknowledge(&postgres, follower.position).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let _paused = source.open(true).await?;
    let huge = "INSERT INTO t VALUES (0, repeat('x', 30000000)); UPDATE other SET a = clock_timestamp()";
    postgres.execute(huge).await?;
    until(&postgres, heard_while_waiting).await?;
    source.open(true).await?;
    Ok(())
}

const REMAKE_WITH_TWO_PHASE: &str = "SELECT pg_create_logical_replication_slot(slot_name, 'pgoutput', twophase => true) \
    FROM pg_replication_slots, pg_drop_replication_slot(slot_name)";

/// Postgres sends such a slot's transactions as they are prepared, whatever it is asked for, and not again at their commit.
async fn a_slot_that_sends_prepared_transactions_is_replaced(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options.set("max_prepared_transactions", 1), SCHEMA).await?;
    follower.join("t").await?;
    let catalog = follower.catalog.clone();
    follower.stop(&postgres).await?;
    postgres.execute(REMAKE_WITH_TWO_PHASE).await?;
    let mut follower = Follower::open(&postgres.url(), catalog).await?;
    postgres.execute("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'first'").await?;
    assert_eq!(follower.news().await?, [""; 0]);
    postgres.execute("COMMIT PREPARED 'first'").await?;
    assert_eq!(follower.news().await?, ["> 1|~"]);
    Ok(())
}

/// An engine that has something to install waits for its turn, after it has looked at the slot.
async fn even_if_it_is_made_while_the_engine_connects(options: PostgresOptions) -> Result<()> {
    let (postgres, follower) = start(options.set("max_prepared_transactions", 1), SCHEMA).await?;
    follower.stop(&postgres).await?;
    let (holder, url) = (postgres.connect().await?, postgres.url());
    holder
        .batch_execute(
            "DROP EVENT TRIGGER sharedview_altered; SELECT pg_advisory_lock(hashtext('sharedview'))",
        )
        .await?;
    let remake = async {
        until(&postgres, "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
            .await?;
        postgres.execute(REMAKE_WITH_TWO_PHASE).await?;
        Ok(holder.batch_execute("SELECT pg_advisory_unlock_all()").await?)
    };
    let (mut follower, ()) = tokio::try_join!(Follower::open(&url, Catalog::default()), remake)?;
    follower.join("t").await?;
    postgres.execute("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'first'").await?;
    postgres.execute("COMMIT PREPARED 'first'").await?;
    assert_eq!(follower.news().await?, ["> 1|~"]);
    Ok(())
}

/// To lift the limit is the first thing that an operator tries after losing a slot to it.
async fn a_lost_slot_is_replaced_by_an_unbounded_one_only_if_that_is_allowed(
    options: PostgresOptions,
) -> Result<()> {
    let (mut postgres, follower) = start(options.set("max_slot_wal_keep_size", 0), "").await?;
    follower.stop(&postgres).await?;
    postgres.execute("SELECT pg_switch_wal(); SELECT lo_create(0), pg_switch_wal(); CHECKPOINT").await?;
    until(&postgres, "SELECT wal_status = 'lost' FROM pg_replication_slots").await?;
    postgres.set("max_slot_wal_keep_size", -1);
    postgres.restart().await?;
    let config = Config::new(postgres.url());
    assert!(refusal(PostgresSource::new(config.clone())?.open(false).await).contains("--unbounded-slot"));
    let allowed = PostgresSource::new(Config { slot: SlotPolicy::Unbounded, ..config })?;
    Follower::take(&allowed, Catalog::default()).await?.news().await.map(drop)
}
