//! A table is followed while `DETACH PARTITION CONCURRENTLY` waits, and nothing of that partition reaches its clients.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions, eventually};
use tokio_postgres::Client;

use crate::follower::{Follower, LIMIT, ROLES, Role, name, refusal, set_up, source_config, until};

on_each_version!(
    a_table_is_followed_while_a_concurrent_detach_waits,
    a_table_is_followed_until_an_interrupted_detach_is_finalized,
    a_join_waits_for_whoever_wrote_to_the_partition_before_its_detach,
    a_join_waits_for_a_write_to_the_partition_that_was_streamed_while_it_waited,
    a_join_that_a_detach_and_another_join_overtake_starts_again,
    a_join_does_not_wait_for_a_detach_that_waits_for_its_partition,
    a_table_joins_for_the_first_time_with_a_pending_partition,
    a_detach_behind_a_pending_link_costs_only_its_table,
    a_slot_whose_walsender_keeps_crashing_postgres_is_replaced,
    the_engines_walsender_does_not_crash_postgres_if_all_tables_are_published,
    no_join_makes_anothers_walsender_crash_at_a_pending_partition,
    listing_a_tables_writers_does_no_work_for_each_lock,
);

/// The constraints keep the detach from adding its own, which would make the walsender forget the partition.
const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
    CREATE TABLE kept PARTITION OF t FOR VALUES FROM (0) TO (10);
    CREATE TABLE old PARTITION OF t (CHECK (id >= 10 AND id < 20)) FOR VALUES FROM (10) TO (20);
    CREATE TABLE upper PARTITION OF t (CHECK (id >= 20 AND id < 30)) FOR VALUES FROM (20) TO (30) PARTITION BY RANGE (id);
    CREATE TABLE lower PARTITION OF upper FOR VALUES FROM (20) TO (30) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF lower FOR VALUES FROM (20) TO (30);
    INSERT INTO t VALUES (1, 0), (11, 0), (21, 0)";
const IS_PENDING: &str = "SELECT bool_or(inhdetachpending) FROM pg_inherits";

async fn start(options: &PostgresOptions, role: Role) -> Result<(Postgres, String)> {
    let postgres = Postgres::start_with(options.clone().set("autovacuum", "off")).await?;
    let url = set_up(&postgres, role, TABLES).await?;
    Ok((postgres, url))
}

/// Follows the table, and has the walsender send a change of each partition.
async fn follow(postgres: &Postgres, url: &str) -> Result<Follower> {
    let mut follower = Follower::open(url, Catalog::default()).await?;
    follower.join("t").await?;
    postgres.execute("UPDATE t SET n = 0").await?;
    assert_eq!(follower.news().await?.len(), 3);
    Ok(follower)
}

async fn begin(postgres: &Postgres, sql: &str) -> Result<Client> {
    let client = postgres.connect().await?;
    client.batch_execute(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}")).await?;
    Ok(client)
}

/// Leaves the link pending.
async fn interrupt_detach(postgres: &Postgres, parent: &str, child: &str) -> Result<()> {
    let reader = begin(postgres, &format!("SELECT FROM ONLY {parent}")).await?;
    let cancel = async {
        let waiting = "FROM pg_stat_activity WHERE wait_event = 'virtualxid'";
        until(postgres, &format!("SELECT count(pg_cancel_backend(pid)) = 1 {waiting}")).await
    };
    let detach = format!("ALTER TABLE {parent} DETACH PARTITION {child} CONCURRENTLY");
    let (detached, cancelled) = tokio::join!(postgres.execute(&detach), cancel);
    assert!(detached.is_err());
    reader.batch_execute("COMMIT").await?;
    cancelled
}

/// Takes the refetch with which a detach ends.
async fn rejoin(follower: &mut Follower, role: Role) -> Result<()> {
    if role == Role::Owner {
        assert_eq!(follower.news().await?, ["left"]);
        return follower.join("t").await;
    }
    assert_eq!(follower.news().await?, ["Everything"]);
    Ok(())
}

async fn a_table_is_followed_while_a_concurrent_detach_waits(options: PostgresOptions) -> Result<()> {
    for role in ROLES {
        let (postgres, url) = start(&options, role).await?;
        let mut follower = follow(&postgres, &url).await?;
        let early = begin(&postgres, "SELECT FROM t").await?;
        let meanwhile = async {
            until(&postgres, IS_PENDING).await?;
            assert_eq!(follower.news().await?, ["left"]);
            follower.join("t").await?;
            assert_eq!(follower.scan("t").await?, ["1|0", "21|0"]);
            postgres.execute("INSERT INTO old VALUES (12, 0); UPDATE t SET n = 1 WHERE id = 1").await?;
            follower.rechecked(&postgres).await?;
            assert_eq!(follower.news().await?, ["1|0 > 1|1"]);
            // This snapshot still reaches the partition through the table. A second reader keeps the detach from ending.
            let moves = "UPDATE t SET id = 2 WHERE id = 11; UPDATE t SET id = 13 WHERE id = 21";
            let last = begin(&postgres, "SELECT FROM old").await?;
            early.batch_execute(&format!("{moves}; INSERT INTO t VALUES (14, 0); COMMIT")).await?;
            assert_eq!(follower.news().await?, ["> 2|0", "21|0 >"]);
            assert_eq!(follower.scan("t").await?, ["1|1", "2|0"]);
            anyhow::Ok(last.batch_execute("COMMIT").await?)
        };
        tokio::try_join!(postgres.execute("ALTER TABLE t DETACH PARTITION old CONCURRENTLY"), meanwhile)?;
        rejoin(&mut follower, role).await?;
        postgres.execute("UPDATE old SET n = 5; DELETE FROM t WHERE id = 2").await?;
        assert_eq!(follower.news().await?, ["2|0 >"]);
    }
    Ok(())
}

async fn a_table_is_followed_until_an_interrupted_detach_is_finalized(
    options: PostgresOptions,
) -> Result<()> {
    for role in ROLES {
        let (postgres, url) = start(&options, role).await?;
        let mut follower = follow(&postgres, &url).await?;
        for (child, bounds, others) in [("old", "(10) TO (20)", "21|0"), ("upper", "(20) TO (30)", "11|0")] {
            interrupt_detach(&postgres, "t", child).await?;
            assert_eq!(follower.news().await?, ["left"]);
            follower.join("t").await?;
            let writes = format!(
                "CREATE TEMP TABLE copy AS TABLE {child}; TRUNCATE {child}; INSERT INTO {child} TABLE copy"
            );
            for is_new_leader in [false, true] {
                if is_new_leader {
                    follower.acknowledge(&postgres, follower.position).await?;
                    let catalog = follower.catalog.clone();
                    let identity = follower.stop(&postgres).await?;
                    follower = Follower::open(&url, catalog).await?;
                    assert_eq!(follower.opened.identity, identity);
                }
                postgres.execute(&format!("UPDATE {child} SET n = 0; UPDATE kept SET n = 0")).await?;
                assert_eq!(follower.news().await?, ["1|0 > 1|0"]);
            }
            // Without event triggers, a partition's new file makes its table leave, pending or not.
            if role != Role::Owner {
                postgres.execute(&writes).await?;
            }
            follower.rechecked(&postgres).await?;
            assert_eq!(follower.news().await?, [""; 0]);
            assert_eq!(
                Vec::from_iter(follower.scan("t").await?.into_iter().filter(|it| it != "1|0")),
                [others]
            );

            postgres.execute(&format!("ALTER TABLE t DETACH PARTITION {child} FINALIZE")).await?;
            rejoin(&mut follower, role).await?;
            postgres
                .execute(&format!("ALTER TABLE t ATTACH PARTITION {child} FOR VALUES FROM {bounds}"))
                .await?;
            rejoin(&mut follower, role).await?;
            postgres.execute("UPDATE t SET n = 0").await?;
            assert_eq!(follower.news().await?.len(), 3);
        }
    }
    Ok(())
}

/// Such a write is streamed as the table's, and makes the walsender take the partition's later writes for the table's too.
async fn a_join_waits_for_whoever_wrote_to_the_partition_before_its_detach(
    options: PostgresOptions,
) -> Result<()> {
    for role in [Role::Superuser, Role::Owner] {
        let (postgres, url) = start(&options, role).await?;
        let mut follower = follow(&postgres, &url).await?;
        let writer = begin(&postgres, "INSERT INTO leaf VALUES (22, 0)").await?;
        interrupt_detach(&postgres, "t", "upper").await?;
        assert_eq!(follower.news().await?, ["left"]);
        let session = follower.opened.session.clone();
        let commit = async {
            let asks =
                "SELECT bool_or(query LIKE 'SELECT to_json(sharedview.writers%') FROM pg_stat_activity";
            until(&postgres, asks).await?;
            anyhow::Ok(writer.batch_execute("COMMIT").await?)
        };
        tokio::try_join!(async { Ok(session.join(name("t")).await?) }, commit)?;
        postgres.execute("UPDATE leaf SET n = 1").await?;
        assert_eq!(follower.news().await?, ["joined"]);
    }
    Ok(())
}

/// The walsender sends a large transaction before it commits, under the table that it remembers then.
async fn a_join_waits_for_a_write_to_the_partition_that_was_streamed_while_it_waited(
    options: PostgresOptions,
) -> Result<()> {
    for role in ROLES {
        let (postgres, url) = start(&options.clone().set("logical_decoding_work_mem", "64kB"), role).await?;
        let mut follower = follow(&postgres, &url).await?;
        interrupt_detach(&postgres, "t", "old").await?;
        assert_eq!(follower.news().await?, ["left"]);
        let listed = begin(&postgres, "UPDATE kept SET n = 1").await?;
        let session = follower.opened.session.clone();
        let meanwhile = async {
            let has_listed = "query LIKE 'SELECT to_json(sharedview.writers%' AND state = 'idle'";
            until(&postgres, &format!("SELECT bool_or({has_listed}) FROM pg_stat_activity")).await?;
            let updates = "DO 'BEGIN FOR i IN 1..1000 LOOP UPDATE old SET n = i; END LOOP; END'";
            let large = begin(&postgres, updates).await?;
            follower.news().await?;
            let grant = "SELECT xmin::text FROM pg_namespace WHERE nspname = 'sharedview'";
            let before: String = listed.query_one(grant, &[]).await?.get(0);
            listed.batch_execute("COMMIT").await?;
            until(&postgres, &format!("SELECT ({grant}) <> '{before}'")).await?;
            anyhow::Ok(large.batch_execute("COMMIT").await?)
        };
        tokio::try_join!(async { Ok(session.join(name("t")).await?) }, meanwhile)?;
        let news = follower.news().await?;
        assert!(news == ["joined"], "{} pieces of news, and the last is {:?}", news.len(), news.last());
    }
    Ok(())
}

/// It has listed the table's writers too early.
async fn a_join_that_a_detach_and_another_join_overtake_starts_again(options: PostgresOptions) -> Result<()> {
    let (postgres, url) = start(&options, Role::Superuser).await?;
    let (_follower, client) = (follow(&postgres, &url).await?, postgres.connect().await?);
    let versions = "SELECT sharedview.overtaking_versions('t'::regclass)";
    let versions: String = client.query_one(versions, &[]).await?.get(0);
    interrupt_detach(&postgres, "t", "old").await?;
    postgres.execute("SELECT sharedview.publish('public', 't')").await?;
    let announce = "SELECT sharedview.announce_join('t'::regclass, $1)";
    let announced = || async { Ok(client.query_one(announce, &[&versions]).await?.get::<_, bool>(0)) };
    assert!(!eventually("an answer", LIMIT, announced).await?);
    Ok(())
}

async fn a_join_does_not_wait_for_a_detach_that_waits_for_its_partition(
    options: PostgresOptions,
) -> Result<()> {
    for role in [Role::Superuser, Role::Owner] {
        // The first waits for the partition's lock, and the second has it and waits for an old snapshot.
        for (ending, read) in [("CONCURRENTLY", "SELECT FROM old"), ("FINALIZE", "SELECT 1")] {
            let (postgres, url) = start(&options, role).await?;
            let mut follower = follow(&postgres, &url).await?;
            let reader = begin(&postgres, read).await?;
            if ending == "FINALIZE" {
                interrupt_detach(&postgres, "t", "old").await?;
            }
            let meanwhile = async {
                until(&postgres, "SELECT bool_or(NOT granted) FROM pg_locks").await?;
                assert_eq!(follower.news().await?, ["left"]);
                follower.join("t").await?;
                postgres.execute("UPDATE t SET n = 1 WHERE id = 1").await?;
                assert_eq!(follower.news().await?, ["1|0 > 1|1"]);
                assert_eq!(follower.scan("t").await?, ["1|1", "21|0"]);
                anyhow::Ok(reader.batch_execute("COMMIT").await?)
            };
            let detach = format!("ALTER TABLE t DETACH PARTITION old {ending}");
            tokio::try_join!(postgres.execute(&detach), meanwhile)?;
            rejoin(&mut follower, role).await?;
        }
    }
    Ok(())
}

/// Postgres refuses to alter that partition, so it cannot be prepared.
async fn a_table_joins_for_the_first_time_with_a_pending_partition(options: PostgresOptions) -> Result<()> {
    for role in ROLES {
        let (postgres, url) = start(&options, role).await?;
        interrupt_detach(&postgres, "t", "old").await?;
        interrupt_detach(&postgres, "upper", "lower").await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        postgres.execute("UPDATE old SET n = 1; UPDATE leaf SET n = 1; UPDATE t SET n = 2").await?;
        follower.rechecked(&postgres).await?;
        assert_eq!(follower.news().await?, ["1|0 > 1|2"]);
        assert_eq!(follower.scan("t").await?, ["1|2"]);
    }
    Ok(())
}

async fn a_detach_behind_a_pending_link_costs_only_its_table(options: PostgresOptions) -> Result<()> {
    let (postgres, url) = start(&options, Role::Superuser).await?;
    let mut follower = follow(&postgres, &url).await?;
    for (parent, child) in [("t", "upper"), ("lower", "leaf")] {
        interrupt_detach(&postgres, parent, child).await?;
        assert_eq!(follower.news().await?, ["left"]);
        follower.join("t").await?;
    }
    Ok(())
}

const THROUGH_ROOTS: &str = "ALTER PUBLICATION sharedview SET (publish_via_partition_root)";

/// Has the engine decode a write to a pending partition, which under that option crashes Postgres before 19, by a bug of its
/// own. `meanwhile` runs once the engine has stopped. Returns whether a session of the application has outlived the write.
async fn stream_past_a_pending_partition(options: PostgresOptions, meanwhile: &str) -> Result<bool> {
    let (postgres, url) = start(&options, Role::Superuser).await?;
    postgres.execute(&format!("CREATE PUBLICATION sharedview FOR ALL TABLES; {THROUGH_ROOTS}")).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    match options.version {
        19.. => follower.join("t").await?,
        _ => assert!(refusal(follower.opened.session.join(name("t")).await).contains("could crash Postgres")),
    }
    follower.news().await?;
    follower.stop(&postgres).await?;
    postgres.execute(meanwhile).await?;
    interrupt_detach(&postgres, "t", "old").await?;
    let application = postgres.connect().await?;
    // The first command makes the walsender forget the partition.
    application.batch_execute("ANALYZE old; INSERT INTO old VALUES (12, 0)").await?;
    let source = PostgresSource::new(source_config(url))?;
    let streams = async || Follower::take(&source, Catalog::default()).await?.news().await;
    eventually("a stream that works", LIMIT, streams).await?;
    Ok(application.batch_execute("SELECT").await.is_ok())
}

/// The walsender decodes each write with the options that the publication had then.
async fn a_slot_whose_walsender_keeps_crashing_postgres_is_replaced(options: PostgresOptions) -> Result<()> {
    stream_past_a_pending_partition(options, THROUGH_ROOTS).await.map(drop)
}

async fn the_engines_walsender_does_not_crash_postgres_if_all_tables_are_published(
    options: PostgresOptions,
) -> Result<()> {
    assert!(stream_past_a_pending_partition(options, "").await?, "Postgres has crashed");
    Ok(())
}

/// Has somebody else's walsender decode a write to a pending partition, before and after another table's first use.
async fn no_join_makes_anothers_walsender_crash_at_a_pending_partition(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, url) = start(&options, Role::Superuser).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.news().await?;
    let is_fixed = options.version >= 19;
    // Postgres looks for a partition's root even if it publishes no action, so the database can subscribe to itself.
    let options = "connect = false, slot_name = theirs";
    for command in [
        "CREATE TABLE other (id int PRIMARY KEY)",
        "CREATE PUBLICATION theirs FOR ALL TABLES WITH (publish = '', publish_via_partition_root)",
        "SELECT pg_create_logical_replication_slot('theirs', 'pgoutput')",
        &format!("CREATE SUBSCRIPTION theirs CONNECTION '{url}' PUBLICATION theirs WITH ({options})"),
        "ALTER SUBSCRIPTION theirs ENABLE",
    ] {
        postgres.execute(command).await?;
    }
    let application = postgres.connect().await?;
    let outlives_write = async || {
        application.batch_execute("UPDATE old SET n = n + 1").await?;
        let written: String =
            application.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await?.get(0);
        let is_sent = format!(
            "SELECT FROM pg_stat_replication WHERE application_name = 'theirs' AND sent_lsn >= '{written}'"
        );
        eventually("their walsender", LIMIT, async || match application.query(&is_sent, &[]).await {
            Ok(rows) if rows.is_empty() => anyhow::bail!("it is behind"),
            outcome => Ok(outcome.is_ok()),
        })
        .await
    };
    ensure!(outlives_write().await?);
    interrupt_detach(&postgres, "t", "old").await?;
    ensure!(outlives_write().await?, "their walsender had forgotten the partition by itself");
    let joined = follower.opened.session.join(name("other")).await;
    assert!(is_fixed && joined.is_ok() || format!("{joined:?}").contains("could then crash"), "{joined:?}");
    ensure!(outlives_write().await?, "Postgres has crashed");

    postgres.execute("ALTER TABLE t DETACH PARTITION old FINALIZE").await?;
    follower.join("other").await?;
    let joined = follower.opened.session.join(name("t")).await;
    assert!(is_fixed && joined.is_ok() || refusal(joined).contains("the publication theirs"));
    Ok(())
}

/// A join waits for every open writer of its table, and so does the detach.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the table is refused: Unavailable(TableLocked")]
async fn known_issue_a_table_is_refused_while_a_concurrent_detach_waits_for_a_writer() {
    let (postgres, url) = start(&PostgresOptions::default(), Role::Superuser).await.unwrap();
    let mut follower = follow(&postgres, &url).await.unwrap();
    let _writer = begin(&postgres, "INSERT INTO t VALUES (12, 0)").await.unwrap();
    interrupt_detach(&postgres, "t", "old").await.unwrap();
    follower.news().await.unwrap();
    follower.opened.session.join(name("t")).await.expect("the table is refused");
}

/// Each savepoint that has written holds a lock. Postgres counts the calls that the list makes.
async fn listing_a_tables_writers_does_no_work_for_each_lock(options: PostgresOptions) -> Result<()> {
    let (postgres, _follower) = crate::follower::start(options, TABLES).await?;
    let (writer, lister) = (postgres.connect().await?, postgres.connect().await?);
    let savepoints = "SAVEPOINT s; UPDATE kept SET n = n + 1;".repeat(100);
    writer.batch_execute(&format!("BEGIN; {savepoints}")).await?;
    lister.batch_execute("BEGIN; SET LOCAL track_functions = pl").await?;
    let writers = lister.query_one("SELECT cardinality(sharedview.writers('t'::regclass))", &[]).await?;
    assert_eq!(writers.get::<_, i32>(0), 101);
    let calls = lister.query_one("SELECT sum(calls)::int FROM pg_stat_xact_user_functions", &[]).await?;
    assert!(calls.get::<_, i32>(0) < 10, "{} calls", calls.get::<_, i32>(0));
    Ok(())
}
