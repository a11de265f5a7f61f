//! Every migration ends in right answers or a refetch, and a harmless one disturbs nothing.

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, show, start, until};

on_each_version!(
    harmless_migrations_rewrite_nothing,
    a_new_primary_key_comes_with_the_unique_keys_of_its_time,
    migrations_that_change_values_name_the_columns,
    tables_that_cannot_be_followed_leave,
    partitions,
    changes_are_decoded_with_the_definition_of_their_time,
    what_the_triggers_miss_is_still_noticed,
    the_triggers_never_fail_a_command,
    the_triggers_read_their_own_strings_as_written,
);

/// The application's role has no rights on anything of ours.
const SCHEMA: &str = "CREATE ROLE app; CREATE SCHEMA s AUTHORIZATION app; SET ROLE app;
    CREATE TYPE s.mood AS ENUM ('sad', 'ok'); CREATE TYPE s.pair AS (x int, m s.mood);
    CREATE DOMAIN s.pairs AS s.pair[]; CREATE TYPE s.other AS ENUM ('a');
    CREATE TABLE s.t (id int PRIMARY KEY, a int, b varchar(5), m s.mood, p s.pairs, z timestamp, o s.other);
    INSERT INTO s.t VALUES (1, 1, 'b', 'sad', ARRAY[(1, 'ok')::s.pair], '2020-01-01', 'a'); ANALYZE s.t";

async fn migrate(postgres: &Postgres, follower: &mut Follower, sql: &str) -> Result<Vec<String>> {
    let client = postgres.connect().await?;
    client.batch_execute("SET ROLE app; SET search_path = s").await?;
    client.batch_execute(sql).await?;
    let mut news = follower.news().await?;
    news.retain(|news| news != "Columns([])");
    news.dedup();
    Ok(news)
}

/// Touches the table's one row: the stream must give it just as a read does.
async fn assert_in_step(postgres: &Postgres, follower: &mut Follower, sql: &str) -> Result<()> {
    let table = follower.catalog.tables.values().next().unwrap().name.clone();
    postgres.execute(&format!("UPDATE {table} SET id = id")).await?;
    assert_eq!(follower.news().await?.len(), 1, "{sql}");
    let streamed = show(follower.changes.pop().unwrap().1.new.as_ref().unwrap());
    assert_eq!(follower.scan(&format!("{}.{}", table.schema, table.name)).await?, [streamed], "{sql}");
    Ok(())
}

async fn harmless_migrations_rewrite_nothing(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("s.t").await?;
    for sql in [
        "CREATE INDEX ON t (a)",
        "CREATE INDEX CONCURRENTLY ON t (b)",
        "REINDEX TABLE CONCURRENTLY t",
        "ALTER TABLE t ADD c text",
        "ALTER TABLE t ADD d int, ALTER d SET DEFAULT 5",
        "ALTER TABLE t ALTER a SET DEFAULT 7, ALTER a SET NOT NULL, ADD CHECK (a > 0)",
        "ALTER TABLE t ALTER b TYPE varchar(50)",
        "ALTER TABLE t ALTER b TYPE text",
        "ALTER TYPE other ADD VALUE 'first' BEFORE 'a'",
        "ALTER TABLE t ALTER b SET STATISTICS 50",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t ALTER b SET DEFAULT 'x'; END",
        "VACUUM FULL t",
        "CLUSTER t USING t_pkey",
        "ANALYZE t",
        "GRANT SELECT ON t TO PUBLIC; COMMENT ON TABLE t IS 'x'; COMMENT ON TYPE pair IS 'x'",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE TABLE u (id int REFERENCES t); ALTER TABLE u ALTER id TYPE int8; DROP TABLE u",
        "BEGIN; ALTER TABLE t ALTER a TYPE int USING 9; ROLLBACK",
        "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; COMMIT",
        "ALTER TABLE t DROP z",
        "DROP TYPE other CASCADE",
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b",
        "ALTER TABLE t RENAME TO renamed",
        "RESET ROLE; ALTER SCHEMA s RENAME TO moved",
    ] {
        assert_eq!(migrate(&postgres, &mut follower, sql).await?, [""; 0], "{sql}");
        assert_in_step(&postgres, &mut follower, sql).await?;
        // The monitor must agree with what the triggers said.
        follower.rechecked(&postgres).await?;
        assert_eq!(follower.news().await?, [""; 0], "{sql}");
    }
    // This rewrites the catalogs too.
    postgres.execute("VACUUM FULL").await?;
    follower.rechecked(&postgres).await?;
    assert_eq!(follower.news().await?, [""; 0]);

    let table = follower.table("moved.renamed");
    let columns: Vec<_> = table.columns.iter().map(|column| (column.slot, &*column.name)).collect();
    assert_eq!(columns, [(0, "id"), (1, "b"), (2, "a"), (3, "m"), (4, "p"), (7, "c"), (8, "d")]);
    assert!(!table.columns[1].indexed, "only a revision changes hints");
    Ok(())
}

async fn a_new_primary_key_comes_with_the_unique_keys_of_its_time(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("s.t").await?;
    let sql = "ALTER TABLE t ADD UNIQUE (id), DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id)";
    assert_eq!(migrate(&postgres, &mut follower, sql).await?, ["Everything"]);
    assert_eq!(follower.table("s.t").columns[0].hints.unique_keys, [[0]]);
    Ok(())
}

async fn migrations_that_change_values_name_the_columns(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("s.t").await?;
    let nested = "DO $$ BEGIN ALTER TABLE t ALTER b TYPE text USING 'q'; EXCEPTION WHEN OTHERS THEN END $$";
    let replica =
        "RESET ROLE; SET session_replication_role = replica; ALTER TABLE t ALTER c TYPE int USING 2";
    for (sql, news) in [
        ("ALTER TABLE t ALTER a TYPE int USING a + 1", "Columns([1])"),
        ("ALTER TABLE t ADD c int DEFAULT 5; ANALYZE t", "Columns([7])"),
        // This transaction also writes the catalog rows of b and c.
        ("ALTER TABLE t ALTER b SET DEFAULT 'x'; ALTER TABLE t ALTER a TYPE int8", "Columns([1])"),
        ("ALTER TABLE t ADD d float8 DEFAULT random()", "Columns([8])"),
        ("ALTER TABLE t ADD e int DEFAULT 5, ALTER e SET DEFAULT NULL; ANALYZE t", "Columns([9])"),
        ("ALTER TABLE t ADD f serial", "Columns([10])"),
        ("ALTER TABLE t ALTER z TYPE timestamptz", "Columns([5])"),
        ("ALTER TYPE other RENAME VALUE 'a' TO 'b'", "Columns([6])"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "Columns([3, 4])"),
        ("ALTER TYPE pair ADD ATTRIBUTE y int", "Columns([4])"),
        ("ALTER TYPE pair DROP ATTRIBUTE x", "Columns([4])"),
        (nested, "Columns([2])"),
        (r#"ANALYZE t; ALTER TABLE t ALTER U&"\0061" TYPE int USING 3"#, "Columns([1])"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t ALTER c TYPE int USING 0; END", "Columns([7])"),
        ("SET sharedview.quiet = on; ALTER TABLE t ALTER c TYPE int USING 1", "Columns([7])"),
        (replica, "Columns([7])"),
        ("ALTER TABLE t ALTER id TYPE int USING id + 1", "Columns([0])"),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id)", "Everything"),
    ] {
        assert_eq!(migrate(&postgres, &mut follower, sql).await?, [news], "{sql}");
        assert_in_step(&postgres, &mut follower, sql).await?;
    }
    assert_eq!(follower.table("s.t").primary_key, [1, 0]);
    Ok(())
}

async fn tables_that_cannot_be_followed_leave(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("s.t").await?;
    let attach = "CREATE TABLE p (LIKE t) PARTITION BY RANGE (id); ALTER TABLE p ATTACH PARTITION t DEFAULT";
    let publication = |change: &str| format!("RESET ROLE; ALTER PUBLICATION sharedview {change}");
    let create = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    for (sql, undo) in [
        ("ALTER TABLE t REPLICA IDENTITY DEFAULT", ""),
        ("ALTER TABLE t REPLICA IDENTITY NOTHING; UPDATE t SET a = 2", ""),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey", "ALTER TABLE t ADD PRIMARY KEY (id)"),
        ("CREATE TABLE child () INHERITS (t)", "DROP TABLE child"),
        (attach, "ALTER TABLE p DETACH PARTITION t"),
        (&publication("DROP TABLE t; ALTER TABLE t SET UNLOGGED"), "ALTER TABLE t SET LOGGED"),
        (&publication("SET TABLE t WHERE (id > 5)"), ""),
        (&publication("SET TABLE t (id, a)"), ""),
        (&publication("SET (publish = 'insert')"), ""),
        ("DROP TABLE t", create),
        ("DROP SCHEMA s CASCADE", &format!("RESET ROLE; CREATE SCHEMA s; {create}")),
    ] {
        assert_eq!(migrate(&postgres, &mut follower, sql).await?, ["left"], "{sql}");
        migrate(&postgres, &mut follower, undo).await?;
        follower.join("s.t").await?;
        assert_in_step(&postgres, &mut follower, sql).await?;
    }
    Ok(())
}

async fn partitions(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE ROLE app; CREATE SCHEMA s AUTHORIZATION app; SET ROLE app; SET search_path = s;
        CREATE TABLE t (id int PRIMARY KEY, a text) PARTITION BY RANGE (id);
        CREATE TABLE backwards (a text, id int NOT NULL); INSERT INTO backwards VALUES ('a', 1);
        ALTER TABLE t ATTACH PARTITION backwards FOR VALUES FROM (0) TO (10);
        CREATE TABLE middle PARTITION OF t FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id);
        CREATE TABLE empty (LIKE t); CREATE TABLE loose (LIKE t); INSERT INTO loose VALUES (35, 'loose')";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("s.t").await?;
    assert!(follower.join("s.backwards").await.unwrap_err().to_string().contains("sync s.t"));
    for (sql, news) in [
        ("UPDATE t SET id = 2", &["1|a > 2|a"][..]),
        ("CREATE TABLE leaf PARTITION OF middle DEFAULT", &[]),
        ("UPDATE t SET id = 12; UPDATE leaf SET id = 13", &["2|a >", "> 12|a", "12|a > 13|a"]),
        ("ALTER TABLE t ATTACH PARTITION empty FOR VALUES FROM (50) TO (60)", &[]),
        ("ALTER TABLE t ADD b int DEFAULT 1", &["Columns([2])"]),
        ("ALTER TABLE t DROP b", &[]),
        ("ALTER TABLE t ALTER a TYPE text USING 'z'", &["Columns([1])"]),
        ("TRUNCATE leaf", &["truncated"]),
        ("ALTER TABLE t ATTACH PARTITION loose FOR VALUES FROM (30) TO (40)", &["Everything"]),
        ("UPDATE t SET id = 36", &["35|loose > 36|loose"]),
        ("ALTER TABLE t DETACH PARTITION loose", &["Everything"]),
        ("UPDATE loose SET id = 37; TRUNCATE loose", &[]),
        ("DROP TABLE leaf", &["Everything"]),
        ("ALTER TABLE backwards REPLICA IDENTITY DEFAULT", &["left"]),
        ("ALTER TABLE backwards DISABLE TRIGGER ALL", &["left"]),
        ("DROP TRIGGER sharedview_truncated ON backwards", &["left"]),
        ("ALTER TABLE backwards SET UNLOGGED", &["left"]),
    ] {
        if follower.catalog.tables.is_empty() {
            follower.join("s.t").await?;
        }
        assert_eq!(migrate(&postgres, &mut follower, sql).await?, news, "{sql}");
    }
    postgres.execute("ALTER TABLE s.backwards SET LOGGED").await?;
    follower.join("s.t").await?;

    // This reader keeps the detach half done, with the partition already hidden from new reads.
    let (reader, detacher) = (postgres.connect().await?, postgres.connect().await?);
    reader.batch_execute("BEGIN; SELECT FROM s.t").await?;
    let detach = detacher.batch_execute("ALTER TABLE s.t DETACH PARTITION s.empty CONCURRENTLY");
    let meanwhile = async {
        until(&postgres, "SELECT bool_or(inhdetachpending) FROM pg_inherits").await?;
        assert_eq!(follower.news().await?, ["left"]);
        follower.join("s.t").await?;
        anyhow::Ok(reader.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(async { Ok(detach.await?) }, meanwhile)?;
    follower.join("s.t").await
}

async fn changes_are_decoded_with_the_definition_of_their_time(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY, a text, b text)").await?;
    follower.join("t").await?;
    let (joined, early) = (follower.position, follower.catalog.clone());
    follower.acknowledge(&postgres, joined).await?;
    let migration = "INSERT INTO t VALUES (1, 'a', 'b'); ALTER TABLE t DROP a; INSERT INTO t VALUES (2, 'b');
        ALTER TABLE t ADD a text; INSERT INTO t VALUES (3, 'b', 'a')";
    postgres.execute(migration).await?;
    let news = ["> 1|a|b", "Columns([])", "Columns([])", "> 2|~|b", "Columns([])", "> 3|~|b|a"];
    assert_eq!(follower.news().await?, news);
    let (late, changes) = (follower.catalog.clone(), std::mem::take(&mut follower.changes));
    drop(follower);

    let mut follower = Follower::open(&postgres.url(), early).await?;
    assert_eq!(follower.news().await?, news);
    assert_eq!(follower.changes, changes);
    drop(follower);

    // A catalog from after the stream's start spoils only what ingest has already published.
    let mut follower = Follower::open(&postgres.url(), late).await?;
    postgres.execute("INSERT INTO t VALUES (4, 'b', 'a')").await?;
    assert_eq!(follower.news().await?.last().unwrap(), "> 4|~|b|a");
    Ok(())
}

async fn what_the_triggers_miss_is_still_noticed(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int); CREATE TABLE u (LIKE t INCLUDING ALL)";
    let (postgres, mut follower) = start(options, schema).await?;
    // These snapshots are older than the joins, so to the triggers the tables are not followed.
    let (rewriter, adder) = (postgres.connect().await?, postgres.connect().await?);
    for client in [&rewriter, &adder] {
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
    }
    follower.join("t").await?;
    follower.join("u").await?;
    rewriter.batch_execute("ALTER TABLE t ALTER a TYPE int USING 1; COMMIT").await?;
    assert_eq!(follower.news().await?, ["left", "left"]);
    follower.join("u").await?;
    adder.batch_execute("ALTER TABLE u ADD b int DEFAULT 1; COMMIT").await?;
    assert_eq!(follower.news().await?, ["left"]);
    Ok(())
}

async fn the_triggers_never_fail_a_command(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("s.t").await?;
    // They run as a superuser, so they must not use what the application put on its search path.
    let trap = "CREATE FUNCTION md5(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$;
        CREATE TEMP TABLE pg_attribute (); SET search_path = pg_temp, s, pg_catalog; ALTER TABLE t ADD c int";
    assert_eq!(migrate(&postgres, &mut follower, trap).await?, [""; 0]);

    let broken =
        "RESET ROLE; ALTER FUNCTION sharedview.describe_collation RENAME TO gone; ALTER TABLE t ADD d int";
    assert_eq!(migrate(&postgres, &mut follower, broken).await?, ["left"]);
    postgres.execute("DROP TABLE sharedview.settings, sharedview.followed").await?;
    postgres.execute("SET ROLE app; ALTER TABLE s.t ALTER a TYPE int8; DROP TABLE s.t").await
}

/// With the application's setting, their pattern for system schemas would take in this one.
async fn the_triggers_read_their_own_strings_as_written(options: PostgresOptions) -> Result<()> {
    // From 19, the setting cannot be turned off.
    let setting = if options.version < 19 { "off" } else { "on" };
    let schema = "CREATE SCHEMA pgjobs; CREATE TABLE pgjobs.t (id int PRIMARY KEY)";
    let (postgres, mut follower) = start(options.set("standard_conforming_strings", setting), schema).await?;
    follower.join("pgjobs.t").await?;
    postgres.execute("ALTER TABLE pgjobs.t ADD a int").await?;
    assert_eq!(follower.news().await?, ["Columns([])"]);
    Ok(())
}
