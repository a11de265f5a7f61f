//! Fills: their keys, their bounds, and where they stand in the log.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use sv_model::{Arrangement, Catalog, Key, KeyForm, KeySpec};
use sv_ports::Priority;
use sv_testbed::{Postgres, PostgresOptions, connect};

use crate::follower::{Follower, admit, show, start, until};

on_each_version!(
    keys_of_every_kind,
    a_scan_of_keys_gives_each_once_and_no_other_column,
    a_scan_of_keys_gives_way_to_a_migration,
    a_tables_reader_keeps_its_rights_and_gains_no_others,
    a_fill_is_one_statement_on_an_index,
    a_fill_waits_for_its_turn_to_write_the_watermark,
    a_fill_is_whole_though_the_database_lets_an_index_drop_rows,
    scans_come_in_parts_and_leave_room_for_moves,
    a_read_by_stale_names_fails,
    a_streamed_commit_may_be_invisible,
    fills_under_writes_lie_between_their_positions,
);

async fn a_scan_of_keys_gives_each_once_and_no_other_column(options: PostgresOptions) -> Result<()> {
    let schema =
        "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TABLE t (id int PRIMARY KEY, j json, k int, m mood);
        INSERT INTO t SELECT n, '{}', n % 2500, 'ok' FROM generate_series(1, 10000) n";
    let (_postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let (table, by) = (follower.table("t"), KeySpec(vec![(2, KeyForm::Verbatim), (3, KeyForm::Verbatim)]));
    let arrangement = Arrangement { table: table.id, by: by.clone() };
    let scan = follower.opened.session.scan_keys(table, arrangement).await?;
    let rows = follower.read_to_end(scan).await?.rows;
    assert!(rows.iter().all(|row| row.cell(0).is_none() && row.cell(1).is_none()));
    let mut found = Vec::from_iter(rows.iter().map(|row| by.key(row)));
    let mut keys = Vec::from_iter((0..2500).map(|k| Key::new([Some(k.to_string().as_bytes()), Some(b"ok")])));
    found.sort();
    keys.sort();
    assert!(found == keys, "{} keys were found", found.len());
    Ok(())
}

/// Planning evaluates the index's predicate, whose sleep stands for the scan of a very large table.
async fn a_scan_of_keys_gives_way_to_a_migration(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION slow() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
          BEGIN PERFORM pg_sleep(600) WHERE current_user ^@ 'sharedview_reader'; RETURN 0; END $$;
        CREATE INDEX ON t (id) WHERE id > slow()";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let table = follower.table("t");
    let arrangement = Arrangement { table: table.id, by: KeySpec(vec![(0, KeyForm::Verbatim)]) };
    let scan = follower.opened.session.scan_keys(table, arrangement).await?;
    until(&postgres, "SELECT bool_or(wait_event = 'PgSleep') FROM pg_stat_activity").await?;
    let (migrated, scanned) =
        tokio::join!(postgres.execute("ALTER TABLE t ADD note text"), follower.read_to_end(scan));
    let error = scanned.map(drop).unwrap_err().to_string();
    assert!(error.contains("gave way"), "{error}");
    migrated
}

async fn keys_of_every_kind(options: PostgresOptions) -> Result<()> {
    let schema = r#"CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('sad', 'ok'); CREATE DOMAIN feeling AS s.mood;
        CREATE TABLE t (id int2 PRIMARY KEY, v varchar(3), u uuid, d date, m feeling, a int[], b bool,
            n numeric(4, 1), c char(3), f float4);
        INSERT INTO t VALUES (1, 'a"\', '00000000-0000-0000-0000-000000000001', '2020-01-02', 'ok', '{1,2}',
            true, 2, 'a', '-0');
        INSERT INTO t (id, v) VALUES (2, 'abc'), (3, NULL)"#;
    let (_postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    for (by, keys, ids) in [
        (&[0][..], &["1", "3", "4"][..], "13"),
        (&[0], &["2", "99999", "1.5", "x", "", "03"], "2"),
        (&[0], &["x"], ""),
        (&[0], &[], ""),
        (&[1], &["a\"\\", "abcd", "NULL", "a\0", "'); DROP TABLE t; --"], "1"),
        (&[2], &["00000000-0000-0000-0000-000000000001", "1"], "1"),
        (&[3], &["2020-01-02", "2020-02-30", "99999999-01-01"], "1"),
        (&[4], &["ok", "angry"], "1"),
        (&[5], &["{1,2}", "{1", "{3}"], "1"),
        (&[6], &["t", "maybe"], "1"),
        (&[0, 1], &["2|abc", "1|abc", "x|abc"], "2"),
        (&[4, 0], &["ok|1", "ok|x", "x|1"], "1"),
    ] {
        let rows = follower.read("t", by, keys).await?.shown();
        assert_eq!(rows.iter().map(|row| &row[..1]).collect::<String>(), ids, "{keys:?}");
    }
    for (slot, form, key) in [(7, KeyForm::Numeric, "2"), (8, KeyForm::Padded, "a"), (9, KeyForm::Float, "0")]
    {
        let keys =
            [Some(key.as_bytes()), Some(b"1e999999"), Some(b"\xff"), None].map(|cell| Key::new([cell]));
        let filled =
            follower.read_keys(follower.table("t"), KeySpec(vec![(slot, form.clone())]), keys.into()).await?;
        assert_eq!(filled.rows.len(), 1, "{form:?}");
    }
    Ok(())
}

async fn a_tables_reader_keeps_its_rights_and_gains_no_others(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    // The engine's role gets no right to the schema of the type.
    let schema = "CREATE SCHEMA s; CREATE SCHEMA types; CREATE TYPE types.mood AS ENUM ('ok');
        CREATE TABLE s.t (id int PRIMARY KEY, m types.mood); INSERT INTO s.t SELECT generate_series(1, 2999), 'ok'";
    postgres.execute(schema).await?;
    let url = admit(&postgres).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    let for_reader = |sql: &str| {
        format!(
            "DO $$ BEGIN EXECUTE (SELECT format('{sql}', rolname) FROM pg_roles WHERE rolname ~ '_reader_'); END $$"
        )
    };
    for sql in [
        "",
        &for_reader("REVOKE ALL ON s.t FROM %I"),
        &for_reader("REVOKE ALL ON SCHEMA s, types FROM %I"),
        &for_reader("DROP OWNED BY %1$I; DROP ROLE %1$I"),
        "ALTER TABLE s.t ENABLE ROW LEVEL SECURITY; ALTER ROLE engine BYPASSRLS",
        "ALTER TABLE s.t RENAME TO old; CREATE TABLE s.t (LIKE s.old INCLUDING ALL); INSERT INTO s.t TABLE s.old;
            GRANT SELECT ON s.t TO engine; ALTER PUBLICATION sharedview ADD TABLE s.t",
    ] {
        postgres.execute(sql).await?;
        follower.join("s.t").await?;
        assert_eq!(follower.read("s.t", &[1], &["ok", "angry"]).await?.rows.len(), 2999, "{sql}");
    }
    let reads_old = "SELECT NOT bool_or(has_table_privilege(oid, 's.old', 'SELECT')) FROM pg_roles WHERE rolname ~ '_reader_'";
    until(&postgres, reads_old).await?;
    let borrow = "SELECT sharedview.isolate_reads('pg_authid'::regclass)";
    assert!(connect(&url).await?.batch_execute(borrow).await.is_err());
    Ok(())
}

async fn a_fill_is_one_statement_on_an_index(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TYPE mood AS ENUM ('sad', 'ok');
        CREATE TABLE big (id int8 PRIMARY KEY, a int, v varchar(9), m mood);
        INSERT INTO big SELECT g, g % 100, g, 'sad' FROM generate_series(1, 20000) g;
        CREATE INDEX ON big (v); CREATE INDEX ON big (m); ANALYZE big";
    let options = options.set("log_statement", "all").set("session_preload_libraries", "auto_explain");
    let (postgres, mut follower) = start(
        options.set("auto_explain.log_min_duration", 0).set("auto_explain.log_nested_statements", true),
        schema,
    )
    .await?;
    follower.join("big").await?;
    // A connection's first read of a table also makes the function that it reads through.
    follower.read("big", &[0], &["3"]).await?;
    let before = postgres.log().len();
    assert_eq!(follower.read("big", &[0], &["1", "2"]).await?.rows.len(), 2);
    let log = postgres.log().split_off(before);
    let statements = log.lines().filter(|line| line.contains("execute <") || line.contains("statement:"));
    // Other connections check the catalog meanwhile, and on a busy machine ask what a silent backend is doing.
    let read = statements.clone().find(|line| line.contains("begin_read")).expect("the read is logged");
    let backend = read.split_whitespace().find(|word| word.starts_with('[')).expect("a process id");
    let statements = Vec::from_iter(statements.filter(|line| line.contains(backend)));
    assert_eq!(statements, [read]);
    follower.read("big", &[2], &["1", "2"]).await?;
    follower.read("big", &[3], &["ok"]).await?;
    follower.read("big", &[0, 1], &["1|1", "2|2"]).await?;
    let log = postgres.log().split_off(before);
    let plans: Vec<&str> = log.lines().filter(|line| line.contains(" on big t")).collect();
    assert!(plans.len() == 4 && !plans.concat().contains("Seq Scan"), "{plans:?}");
    Ok(())
}

/// The lock stands for the one that a session takes to extend the table. It is held until the read has waited for 10 ms.
async fn a_fill_waits_for_its_turn_to_write_the_watermark(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await?;
    follower.join("t").await?;
    let holder = postgres.connect().await?;
    holder.batch_execute("BEGIN; LOCK sharedview.facts IN SHARE MODE").await?;
    let release = "DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE waitstart < clock_timestamp() - interval '10ms' AND query LIKE '%end_read%') LOOP
          PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
        END LOOP; END $$; COMMIT";
    let (rows, ()) =
        tokio::try_join!(follower.scan("t"), async { Ok(holder.batch_execute(release).await?) })?;
    assert_eq!(rows, ["1"]);
    Ok(())
}

async fn a_fill_is_whole_though_the_database_lets_an_index_drop_rows(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE EXTENSION btree_gin; CREATE TABLE t (id int PRIMARY KEY, a int);
        INSERT INTO t SELECT g, g % 1000 FROM generate_series(1, 100000) g; CREATE INDEX ON t USING gin (a); ANALYZE t";
    let (_postgres, mut follower) = start(options.set("gin_fuzzy_search_limit", 10), schema).await?;
    follower.join("t").await?;
    assert_eq!(follower.read("t", &[1], &["5"]).await?.rows.len(), 100);
    Ok(())
}

async fn scans_come_in_parts_and_leave_room_for_moves(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int, b text); CREATE INDEX ON t (a);
        INSERT INTO t SELECT g, 1, repeat('x', 10000) FROM generate_series(1, 1000) g";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let (session, table) = (follower.opened.session.clone(), follower.table("t"));
    let read = |slots: &[u16]| {
        let by = KeySpec(slots.iter().map(|slot| (*slot, KeyForm::Verbatim)).collect());
        let key = Key::new(slots.iter().map(|_| Some(&b"1"[..])));
        session.read(
            table.clone(),
            Arrangement { table: table.id, by },
            Box::new(|| Ok(vec![key])),
            Priority::FirstSync,
        )
    };
    // Nobody polls these, so each keeps its connection: it may not just buffer the table.
    let mut stalled = Vec::new();
    for (slots, room) in [(&[][..], 2), (&[1], 3)] {
        for _ in 0..room {
            stalled.push(read(slots).await?);
        }
        assert!(tokio::time::timeout(Duration::from_millis(300), read(slots)).await.is_err());
    }
    assert_eq!(follower.read("t", &[0], &["7"]).await?.rows.len(), 1);
    let filled = follower.read("t", &[1], &["1"]).await?;
    assert_eq!((filled.rows.len(), filled.parts), (1000, 10));

    drop(stalled);
    assert!(read(&[]).await?.next().await.unwrap().is_ok());
    // Connections that die while idle are not handed out. Only those that have read are ended, and not the monitor's.
    let ours = "FROM pg_stat_activity WHERE query ^@ 'WITH RECURSIVE calls'";
    postgres.execute(&format!("SELECT pg_terminate_backend(pid) {ours}")).await?;
    until(&postgres, &format!("SELECT count(*) = 0 {ours}")).await?;
    follower.read("t", &[0], &["7"]).await.map(drop)
}

async fn a_read_by_stale_names_fails(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY, a int, b int)").await?;
    follower.join("t").await?;
    for sql in [
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old)",
    ] {
        let stale = follower.table("t");
        postgres.execute(sql).await?;
        let outcome = follower.read_keys(stale, KeySpec::default(), vec![Key::default()]).await;
        assert_eq!(
            outcome.err().unwrap().downcast_ref::<sv_ports::IngestError>(),
            Some(&sv_ports::Outage::Stale.into())
        );
        follower.news().await?;
    }
    Ok(())
}

async fn a_streamed_commit_may_be_invisible(options: PostgresOptions) -> Result<()> {
    let options = options.set("synchronous_standby_names", "absent").set("synchronous_commit", "local");
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u ()").await?;
    follower.join("t").await?;
    // Our own commits must not wait for the standby, whatever the default.
    postgres.execute("ALTER ROLE postgres SET synchronous_commit = on").await?;
    let (client, bystander) = (postgres.connect().await?, postgres.connect().await?);
    bystander.batch_execute("BEGIN; INSERT INTO u DEFAULT VALUES").await?;
    let waiting = tokio::spawn(async move { client.batch_execute("INSERT INTO t VALUES (1)").await });
    assert_eq!(follower.next_news().await?, ["> 1"]);
    let commit = follower.changes[0].0.position;

    for _leader in 0..2 {
        let filled = follower.read("t", &[0], &["1"]).await?;
        assert_eq!((filled.rows.len(), filled.visible_through), (0, commit.before()));
        assert!(filled.watermark > commit);
        // The next leader must have the same doubt, though ingest has acknowledged everything.
        follower.opened.session.acknowledge(follower.position);
        follower.acknowledge(&postgres, commit.before()).await?;
        let catalog = follower.catalog.clone();
        drop(follower);
        follower = Follower::open(&postgres.url(), catalog).await?;
        assert_eq!(follower.news().await?, ["> 1"]);
    }

    until(&postgres, "SELECT pg_cancel_backend(max(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        .await?;
    waiting.await??;
    // A transaction that is merely open holds nothing back.
    let streamed = follower.position;
    let filled = follower.read("t", &[0], &["1"]).await?;
    assert!(filled.rows.len() == 1 && filled.visible_through >= streamed);
    Ok(())
}

/// Most commits are asynchronous, so they are visible before they can be streamed.
async fn fills_under_writes_lie_between_their_positions(options: PostgresOptions) -> Result<()> {
    let options = options.set("synchronous_commit", "off").set("wal_writer_delay", "10s");
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY, version int8)").await?;
    follower.join("t").await?;
    postgres.execute("INSERT INTO t SELECT g, 0 FROM generate_series(0, 199) g").await?;
    assert_eq!(follower.scan("t").await?.len(), 200, "the watermark must not wait for the WAL writer");
    let mut writers = tokio::task::JoinSet::new();
    for (writer, setting) in ["", "", "SET synchronous_commit = on"].into_iter().enumerate() {
        let client = postgres.connect().await?;
        client.batch_execute(setting).await?;
        writers.spawn(async move {
            for step in writer * 70..100_000 {
                let sql = format!("UPDATE t SET version = version + 1 WHERE id = {}", step % 200);
                client.batch_execute(&sql).await.unwrap();
            }
        });
    }
    let mut fills = Vec::new();
    while fills.len() < 200 || follower.changes.len() < 1000 {
        fills.push(follower.read("t", &[], &[""]).await?);
    }
    writers.shutdown().await;
    follower.news().await?;

    let mut lifetimes = BTreeMap::new();
    for (anchor, change) in &follower.changes {
        lifetimes.insert(show(change.new.as_ref().unwrap()), (anchor.position, None));
        change.old.iter().for_each(|old| lifetimes.get_mut(&show(old)).unwrap().1 = Some(anchor.position));
    }
    for filled in &fills {
        assert_eq!(filled.rows.len(), 200);
        for row in &filled.rows {
            let (written, replaced) = lifetimes[&show(row)];
            assert!(written <= filled.watermark && replaced.is_none_or(|at| at > filled.visible_through));
        }
    }
    assert!(fills[199].visible_through > fills[0].watermark);
    Ok(())
}
