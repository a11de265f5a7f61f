//! A superuser changes the catalog with no trigger seeing it, writes, and changes it back.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, ROLES, Role, is_end_of_history, name, set_up, start};

on_each_version!(
    no_duplicate_is_passed_on_while_a_primary_keys_index_is_off,
    a_first_mark_for_cluster_hides_no_load_with_the_index_off,
    a_check_searches_the_indexes_once_for_all_the_tables_that_were_clustered,
    a_large_catalog_tells_a_rebuild_from_a_load_with_the_index_off,
    an_output_function_that_is_put_back_is_noticed,
    an_index_that_is_replaced_while_the_stream_is_behind_hides_no_load_with_it_off,
);

fn switch(table: &str, is_on: bool) -> String {
    format!("UPDATE pg_index SET indisready = {is_on} WHERE indrelid = '{table}'::regclass")
}

fn undone_load(table: &str) -> String {
    let (off, on) = (switch(table, false), switch(table, true));
    format!("{off}; INSERT INTO {table} VALUES (1, 2); DELETE FROM {table} WHERE n + 0 = 2; {on}")
}

async fn no_duplicate_is_passed_on_while_a_primary_keys_index_is_off(options: PostgresOptions) -> Result<()> {
    futures::future::try_join_all(ROLES.map(|role| load_in_bulk(options.clone(), role))).await.map(drop)
}

async fn load_in_bulk(options: PostgresOptions, role: Role) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let tables = "SET ROLE app; CREATE TABLE t (id int PRIMARY KEY, n int);
        CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p DEFAULT;
        INSERT INTO t VALUES (1, 1); INSERT INTO p VALUES (1, 1)";
    let mut follower = Follower::open(&set_up(&postgres, role, tables).await?, Catalog::default()).await?;
    for (table, leaf) in [("t", "t"), ("p", "p1")] {
        follower.join(table).await?;
        for harmless in ["REINDEX TABLE #", "REINDEX TABLE CONCURRENTLY #", "CREATE INDEX ON # (n)"] {
            postgres.execute(&harmless.replace('#', leaf)).await?;
            assert_eq!(follower.news().await?, [""; 0], "{harmless}");
        }
        let (off, on) = (switch(leaf, false), switch(leaf, true));
        let (load, clean) =
            (format!("INSERT INTO {leaf} VALUES (1, 2)"), format!("DELETE FROM {leaf} WHERE n + 0 = 2"));
        postgres.execute(&format!("{off}; {load}; {clean}; {on}")).await?;
        assert_eq!(follower.news().await?.first().map(String::as_str), Some("left"));

        follower.join(table).await?;
        postgres.execute(&format!("{off}; {load}")).await?;
        for (problem, remedy) in [("switched off", &on), ("two rows with one primary key", &clean)] {
            follower.news().await?;
            assert!(follower.catalog.table_named(&name(table)).is_none());
            let error = follower.opened.session.join(name(table)).await.unwrap_err().to_string();
            assert!(error.contains(problem), "{error}");
            postgres.execute(remedy).await?;
        }
        follower.join(table).await?;
    }
    Ok(())
}

async fn a_first_mark_for_cluster_hides_no_load_with_the_index_off(options: PostgresOptions) -> Result<()> {
    futures::future::try_join_all(ROLES.map(|role| load_and_cluster(options.clone(), role))).await.map(drop)
}

async fn a_check_searches_the_indexes_once_for_all_the_tables_that_were_clustered(
    options: PostgresOptions,
) -> Result<()> {
    let tables = ["a", "b", "loaded", "d"];
    let schema = tables.map(|table| format!("CREATE TABLE {table} (id int PRIMARY KEY);")).concat();
    let (postgres, mut follower) = start(options.set("autovacuum", "off"), &schema).await?;
    follower.join_all(&postgres, &tables).await?;
    follower.rechecked(&postgres).await?;
    follower.stop(&postgres).await?;
    let check = "SELECT string_agg(root::regclass::text, ' ') FROM sharedview.find_unenforced_keys(ARRAY(SELECT member FROM sharedview.followed)) root";
    postgres.execute(check).await?;
    for is_ready in [false, true] {
        postgres
            .execute(&format!(
                "UPDATE pg_index SET indisready = {is_ready} WHERE indrelid = 'loaded'::regclass"
            ))
            .await?;
    }
    for table in tables {
        postgres.execute(&format!("ALTER TABLE {table} CLUSTER ON {table}_pkey")).await?;
    }
    let checker = postgres.connect().await?;
    checker.batch_execute("BEGIN; SET LOCAL track_functions = 'all'").await?;
    assert_eq!(checker.query_one(check, &[]).await?.get::<_, Option<&str>>(0), Some("loaded"));
    let searches = "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'all_pages'";
    assert_eq!(checker.query_one(searches, &[]).await?.get::<_, i64>(0), 1);
    Ok(())
}

async fn load_and_cluster(options: PostgresOptions, role: Role) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    // A concurrent rebuild leaves older versions of the index's row, which are no sign of a load.
    let cases = [
        ("loaded", "CREATE INDEX ON # (n)", true),
        ("rebuilt", "REINDEX TABLE CONCURRENTLY #", false),
        ("rebuilt_and_loaded", "REINDEX TABLE CONCURRENTLY #", true),
    ];
    let create = "CREATE TABLE # (id int PRIMARY KEY, n int); INSERT INTO # VALUES (1, 1);";
    let tables = cases.map(|(table, ..)| create.replace('#', table)).concat();
    let mut follower = Follower::open(&set_up(&postgres, role, &tables).await?, Catalog::default()).await?;
    for (table, command, is_loaded) in cases {
        follower.join(table).await?;
        postgres.execute(&command.replace('#', table)).await?;
        follower.news().await?;
        let load = if is_loaded { undone_load(table) } else { String::new() };
        postgres.execute(&format!("{load}; CLUSTER {table} USING {table}_pkey")).await?;
        let news = follower.news().await?;
        assert_eq!(news.first().map(String::as_str), is_loaded.then_some("left"), "{role:?}, {table}");
    }
    Ok(())
}

async fn a_large_catalog_tells_a_rebuild_from_a_load_with_the_index_off(
    options: PostgresOptions,
) -> Result<()> {
    let tables = ["rebuilt", "clustered", "loaded", "loaded_elsewhere"];
    let create = "CREATE TABLE # (id int PRIMARY KEY, n int); INSERT INTO # VALUES (1, 1);";
    let schema = tables.map(|table| create.replace('#', table)).concat();
    let postgres = Postgres::start_with(options.set("autovacuum", "off")).await?;
    postgres.execute(&format!("{schema} CREATE TABLE ballast (id int PRIMARY KEY)")).await?;
    let fill = |pages: u32| {
        format!(
            "DO $$ DECLARE size int8 := pg_relation_size('pg_index') + {pages} * 8192; BEGIN
              WHILE pg_relation_size('pg_index') < size LOOP
                UPDATE pg_index SET indisready = true WHERE indrelid = 'ballast'::regclass;
              END LOOP; END $$"
        )
    };
    // Postgres sets this flag if it builds an index while a row has an older version.
    postgres.execute("UPDATE pg_index SET indcheckxmin = true WHERE indrelid = 'rebuilt'::regclass").await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join_all(&postgres, &tables).await?;
    follower.rechecked(&postgres).await?;
    follower.stop(&postgres).await?;
    let check = "SELECT string_agg(root::regclass::text, ' ' ORDER BY root)
        FROM sharedview.find_unenforced_keys(ARRAY(SELECT member FROM sharedview.followed)) root";
    postgres.execute(check).await?;
    let cluster = |table| format!("CLUSTER {table} USING {table}_pkey");
    // The last fill makes a row leave the page that has the versions from its load.
    for sql in [
        fill(129),
        "REINDEX TABLE rebuilt".into(),
        cluster("clustered"),
        undone_load("loaded"),
        cluster("loaded"),
        undone_load("loaded_elsewhere"),
        fill(2),
        cluster("loaded_elsewhere"),
    ] {
        postgres.execute(&sql).await?;
    }
    let doubted = postgres.connect().await?.query_one(check, &[]).await?;
    assert_eq!(doubted.get::<_, &str>(0), "loaded loaded_elsewhere");
    Ok(())
}

async fn an_output_function_that_is_put_back_is_noticed(options: PostgresOptions) -> Result<()> {
    let output = |code| {
        format!(
            "CREATE OR REPLACE FUNCTION word_out(word) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS '{code}'"
        )
    };
    let [plain, hex] = ["textout", "byteaout"].map(output);
    let schema = format!(
        "CREATE TYPE word; CREATE FUNCTION word_in(cstring) RETURNS word LANGUAGE internal IMMUTABLE STRICT AS 'textin';
        {plain}; CREATE TYPE word (INPUT = word_in, OUTPUT = word_out, LIKE = text); CREATE TABLE t (id int PRIMARY KEY, w word)"
    );
    // The setting came with Postgres 17.
    let by_hand = |code| format!("UPDATE pg_proc SET prosrc = '{code}' WHERE proname = 'word_out'");
    let [edit, undo] = match options.version >= 17 {
        true => [format!("SET LOCAL event_triggers = off; {hex}"), plain.clone()],
        false => ["byteaout", "textout"].map(by_hand),
    };
    let (postgres, mut follower) = start(options, &schema).await?;
    for announced in [&plain, "ALTER FUNCTION word_out IMMUTABLE", "ALTER FUNCTION word_out COST 2"] {
        follower.join("t").await?;
        postgres.execute(announced).await?;
        follower.news().await?;
    }
    follower.join("t").await?;
    postgres.execute(&format!("{edit}; INSERT INTO t VALUES (1, 'a'); {undo}")).await?;
    let reason = follower.news().await.expect_err("the edit went unnoticed").to_string();
    assert!(is_end_of_history(&reason) && follower.changes.is_empty(), "{reason}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "its clients refetch")]
async fn known_issue_a_mark_for_cluster_that_is_taken_back_costs_no_refetch() {
    let (postgres, mut follower) =
        start(PostgresOptions::default(), "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    follower.join("t").await.unwrap();
    postgres.execute("CREATE INDEX ON t (id)").await.unwrap();
    follower.news().await.unwrap();
    postgres.execute("CLUSTER t USING t_pkey; ALTER TABLE t SET WITHOUT CLUSTER").await.unwrap();
    assert_eq!(follower.news().await.unwrap(), [""; 0], "its clients refetch");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_that_is_replaced_during_an_outage_hides_no_load_with_it_off() -> Result<()> {
    futures::future::try_join_all(ROLES.map(load_and_rebuild)).await.map(drop)
}

async fn load_and_rebuild(role: Role) -> Result<()> {
    let postgres = Postgres::start().await?;
    let tables = "SET ROLE app; CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE kept (id int PRIMARY KEY);
        CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p DEFAULT;
        INSERT INTO t VALUES (1, 1); INSERT INTO p VALUES (1, 1)";
    let url = set_up(&postgres, role, tables).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("kept").await?;
    postgres.execute("REINDEX TABLE CONCURRENTLY kept").await?;
    for (table, leaf) in [("t", "t"), ("p", "p1")] {
        follower.join(table).await?;
        follower.news().await?;
        follower.acknowledge(&postgres, follower.position).await?;
        let catalog = follower.catalog.clone();
        follower.stop(&postgres).await?;
        postgres.execute(&undone_load(leaf)).await?;
        postgres.execute(&format!("REINDEX TABLE CONCURRENTLY {leaf}")).await?;
        follower = Follower::open(&url, catalog).await?;
        assert_eq!(follower.news().await?[0], "left", "{role:?}, {table}: the duplicate was passed on");
        assert!(follower.catalog.table_named(&name("kept")).is_some());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_duplicate_that_is_left_by_a_load_between_two_checks_is_found() -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)";
    let (postgres, mut follower) = start(PostgresOptions::default(), schema).await?;
    follower.join("t").await?;
    follower.news().await?;
    postgres
        .execute(&format!("{}; INSERT INTO t VALUES (1, 2); {}", switch("t", false), switch("t", true)))
        .await?;
    assert_eq!(follower.news().await?[0], "left");
    let refusal = follower.opened.session.join(name("t")).await.expect_err("the duplicate is served");
    assert!(refusal.to_string().contains("two rows with one primary key"), "{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_that_is_replaced_while_the_check_is_held_up_hides_no_load_with_it_off() {
    let news = async {
        let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)";
        let (postgres, mut follower) = start(PostgresOptions::default(), schema).await?;
        follower.join("t").await?;
        follower.news().await?;
        let obstacle = postgres.connect().await?;
        obstacle.batch_execute("BEGIN; LOCK sharedview.judged IN EXCLUSIVE MODE").await?;
        postgres.execute(&undone_load("t")).await?;
        postgres.execute("REINDEX TABLE CONCURRENTLY t").await?;
        obstacle.batch_execute("COMMIT").await?;
        follower.news().await
    };
    assert_eq!(news.await.unwrap()[0], "left", "the duplicate was passed on");
}

/// The walsender is stopped, so no check begins until the rebuild is over, and none waits for anything.
async fn an_index_that_is_replaced_while_the_stream_is_behind_hides_no_load_with_it_off(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE kept (id int PRIMARY KEY)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join_all(&postgres, &["t", "kept"]).await?;
    follower.rechecked(&postgres).await?;
    follower.news().await?;
    let walsender = "SELECT active_pid::text FROM pg_replication_slots WHERE NOT temporary";
    let walsender: String = postgres.connect().await?.query_one(walsender, &[]).await?.get(0);
    let signal = |name: &str| std::process::Command::new("kill").args([name, &walsender]).status();
    assert!(signal("-STOP")?.success());
    let edits = async {
        postgres.execute(&undone_load("t")).await?;
        postgres.execute("REINDEX TABLE CONCURRENTLY t").await?;
        postgres.execute("ALTER TABLE kept ALTER id SET STATISTICS 10; SELECT pg_sleep(3.1)").await
    };
    let edited = edits.await;
    assert!(signal("-CONT")?.success());
    edited?;
    assert_eq!(follower.news().await?[0], "left", "the duplicate was passed on");
    assert!(follower.catalog.table_named(&name("kept")).is_some());

    // That the last check was long ago does not make the next one late.
    let rebuild = async {
        postgres.execute("SELECT pg_sleep(3.1)").await?;
        postgres.execute("REINDEX TABLE CONCURRENTLY kept").await
    };
    let mut rebuild = std::pin::pin!(rebuild);
    // The stream is read meanwhile, as ingest reads it. Otherwise it would really be behind.
    loop {
        tokio::select! {
            rebuilt = &mut rebuild => break rebuilt?,
            stepped = follower.step() => stepped?,
        }
    }
    assert_eq!(follower.news().await?, [""; 0]);
    Ok(())
}

/// The catalog is then just as after a load with the old index off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the table's clients refetch")]
async fn known_issue_a_key_that_is_rebuilt_concurrently_during_an_outage_costs_no_refetch() {
    let news = async {
        let (postgres, mut follower) =
            start(PostgresOptions::default(), "CREATE TABLE t (id int PRIMARY KEY)").await?;
        follower.join("t").await?;
        follower.news().await?;
        follower.acknowledge(&postgres, follower.position).await?;
        let catalog = follower.catalog.clone();
        follower.stop(&postgres).await?;
        postgres.execute("REINDEX TABLE CONCURRENTLY t").await?;
        Follower::open(&postgres.url(), catalog).await?.news().await
    };
    assert!(!news.await.unwrap().contains(&"left".into()), "the table's clients refetch");
}
