//! A table that the engine gives up gets back the replica identity that it had.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, install_sql, uninstall};
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{
    Follower, LIMIT, ROLES, Role, refusal, remedy_for, set_up, source_config, start, until,
};

on_each_version!(
    a_table_gets_the_identity_that_its_other_publications_need,
    an_identity_that_nobody_needs_any_more_is_put_back,
    uninstalling_puts_each_identity_back,
    a_table_that_has_only_left_keeps_its_identity_at_no_cost_for_each_partition,
    an_identity_stays_while_another_engine_or_publication_needs_it,
    updates_work_again_once_the_lock_that_kept_the_trigger_out_has_gone,
    autovacuum_does_not_keep_the_trigger_out,
    the_search_for_what_the_trigger_missed_reads_no_column_of_other_tables,
    an_index_that_is_not_on_record_is_found_by_the_row_filter_that_needs_it,
);

const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, tenant int NOT NULL, note text); INSERT INTO t VALUES (1, 1)";
const BY_INDEX: &str = r#"CREATE UNIQUE INDEX "by %s é" ON t (tenant, id); ALTER TABLE t REPLICA IDENTITY USING INDEX "by %s é""#;

/// Waits until the tables have these identities, in the order of their names, and nothing is left of our records.
async fn until_identities(postgres: &Postgres, identities: &str) -> Result<()> {
    let query = format!(
        "SELECT string_agg(relreplident::text, '' ORDER BY relname) = '{identities}'
            AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'sharedview_replica_identity')
        FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p')"
    );
    until(postgres, &query).await
}

async fn a_table_gets_the_identity_that_its_other_publications_need(options: PostgresOptions) -> Result<()> {
    let filtered = &*format!("{BY_INDEX}; CREATE PUBLICATION theirs FOR TABLE t WHERE (tenant = 1)");
    let listed = "ALTER PUBLICATION theirs SET TABLE t (id, tenant) WHERE (tenant = 1)";
    let parent = "CREATE TABLE parent (LIKE t INCLUDING ALL) PARTITION BY RANGE (id);
        CREATE PUBLICATION theirs FOR TABLE parent (id, tenant) WITH (publish_via_partition_root)";
    let cases = [
        (15, filtered, listed),
        (15, filtered, &format!(r#"ALTER INDEX "by %s é" RENAME TO renamed; {listed}"#)),
        (15, parent, "ALTER TABLE parent ATTACH PARTITION t DEFAULT"),
        (15, "", "ALTER PUBLICATION sharedview DROP TABLE t; CREATE PUBLICATION theirs FOR TABLE t (id)"),
        (18, filtered, "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (tenant * 2) STORED"),
        (
            18,
            "",
            "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (tenant * 2); CREATE PUBLICATION theirs FOR TABLE t",
        ),
    ];
    let (postgres, mut follower) = start(options.clone(), "").await?;
    for (_, before, migration) in cases.iter().filter(|(since, ..)| options.version >= *since) {
        postgres.execute(&format!("{TABLE}; {before}")).await?;
        follower.join("t").await?;
        let is_refused = migration.contains("PUBLICATION theirs");
        let remedy = if is_refused { remedy_for(&postgres, migration).await? } else { String::new() };
        let (earlier, command) = migration.rsplit_once("; ").unwrap_or(("", migration));
        postgres.execute(&format!("{earlier}; {remedy} {command}; UPDATE t SET tenant = 1")).await?;
        assert_eq!(follower.news().await?, ["left"], "{migration}");
        postgres.execute("DROP PUBLICATION theirs; DROP TABLE IF EXISTS t, parent").await?;
    }
    Ok(())
}

async fn an_identity_that_nobody_needs_any_more_is_put_back(options: PostgresOptions) -> Result<()> {
    let parted = "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)";
    for role in [Role::Superuser, Role::Admitted] {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, &format!("{TABLE}; {BY_INDEX}; {parted}")).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        follower.join("p").await?;
        postgres
            .execute("CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); ALTER TABLE p DETACH PARTITION p2")
            .await?;
        until(&postgres, "SELECT relreplident = 'd' FROM pg_class WHERE relname = 'p2'").await?;
        follower.news().await?;
        postgres.execute("INSERT INTO p VALUES (1); DELETE FROM p").await?;
        assert_eq!(follower.news().await?, ["> 1", "1 >"]);
        postgres.execute("ALTER PUBLICATION sharedview DROP TABLE t, p").await?;
        until_identities(&postgres, "dddi").await?;
    }
    Ok(())
}

async fn uninstalling_puts_each_identity_back(options: PostgresOptions) -> Result<()> {
    let tables = format!(
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (LIKE a INCLUDING ALL);
        ALTER TABLE b REPLICA IDENTITY FULL; ALTER TABLE c REPLICA IDENTITY NOTHING; {TABLE}; {BY_INDEX}"
    );
    for role in ROLES {
        let postgres = Postgres::start_with(options.clone()).await?;
        let config = Config::new(set_up(&postgres, role, &tables).await?);
        let mut follower = Follower::open(&config.url, Catalog::default()).await?;
        for table in ["a", "b", "c", "t"] {
            follower.join(table).await?;
        }
        follower.stop(&postgres).await?;
        // The records outlast the schema.
        postgres.execute(&install_sql(&config).await?).await?;
        match uninstall(&config).await {
            outcome if role == Role::Superuser => outcome?,
            outcome => postgres.execute(refusal(outcome).split_once("as a superuser:").unwrap().1).await?,
        }
        until_identities(&postgres, "dfni").await?;
    }
    Ok(())
}

async fn an_identity_stays_while_another_engine_or_publication_needs_it(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut first) = start(options, TABLE).await?;
    let configs =
        [Config::new(postgres.url()), Config { name: "second".into(), ..source_config(postgres.url()) }];
    let source = sv_postgres::PostgresSource::new(configs[1].clone())?;
    let mut second = Follower::take(&source, Catalog::default()).await?;
    first.join("t").await?;
    second.join("t").await?;
    drop(first);
    until(&postgres, "SELECT count(*) = 1 FROM pg_replication_slots WHERE active").await?;
    uninstall(&configs[0]).await?;
    postgres.execute("UPDATE t SET tenant = 2").await?;
    assert_eq!(second.news().await?, ["1|1|~ > 1|2|~"]);
    second.stop(&postgres).await?;

    // This filter works only because whole rows are logged.
    postgres.execute("CREATE PUBLICATION theirs FOR TABLE t WHERE (tenant = 1)").await?;
    uninstall(&configs[1]).await?;
    postgres.execute("UPDATE t SET tenant = 1; DROP PUBLICATION theirs").await?;
    uninstall(&configs[1]).await?;
    until_identities(&postgres, "d").await
}

async fn a_table_that_has_only_left_keeps_its_identity_at_no_cost_for_each_partition(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); DO $$ BEGIN FOR n IN 1..20 LOOP
        EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%1$s)', n); END LOOP; END $$";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    postgres.execute("ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ADD PRIMARY KEY (id)").await?;
    assert_eq!(follower.news().await?, ["left"]);
    let client = postgres.connect().await?;
    client
        .batch_execute("BEGIN; SET LOCAL track_functions = pl; SELECT sharedview.put_back_identities()")
        .await?;
    let outcome =
        "SELECT calls, (SELECT count(*) FROM pg_class WHERE relname ~ '^t[0-9]*$' AND relreplident = 'f')
        FROM pg_stat_xact_user_functions WHERE funcname = 'why_unsupported'";
    let outcome = client.query_one(outcome, &[]).await?;
    assert_eq!((outcome.get::<_, i64>(0), outcome.get::<_, i64>(1)), (1, 21));
    Ok(())
}

const PARTED: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, note text) PARTITION BY LIST (id);
    CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t SELECT generate_series(1, 50000)";
/// The list is hidden from its own command's trigger, and the next command's finds it. Neither command locks the partition.
const LISTED: &str =
    "BEGIN; CREATE PUBLICATION theirs FOR TABLE t (id, n) WITH (publish_via_partition_root, publish = '');
    UPDATE pg_publication SET pubupdate = true WHERE pubname = 'theirs'; COMMIT; CREATE PUBLICATION unrelated";
const UPDATE: &str = "UPDATE t SET n = 1 WHERE id = 1";

async fn updates_work_again_once_the_lock_that_kept_the_trigger_out_has_gone(
    options: PostgresOptions,
) -> Result<()> {
    for (role, has_left) in [(Role::Superuser, true), (Role::Admitted, false)] {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, PARTED).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        if has_left {
            postgres.execute("ALTER TABLE part DISABLE TRIGGER ALL").await?;
            assert_eq!(follower.news().await?, ["left"]);
        }
        let indexing = postgres.connect().await?;
        indexing.batch_execute("BEGIN; LOCK part IN SHARE UPDATE EXCLUSIVE MODE").await?;
        postgres.execute(LISTED).await?;
        indexing.batch_execute("COMMIT").await?;
        follower.news().await?;
        eventually("an update", LIMIT, || postgres.execute(UPDATE)).await?;
        follower.news().await?;
        assert!(follower.catalog.tables.is_empty());
    }
    Ok(())
}

async fn the_search_for_what_the_trigger_missed_reads_no_column_of_other_tables(
    options: PostgresOptions,
) -> Result<()> {
    let others = "DO $$ BEGIN FOR n IN 1..300 LOOP
        EXECUTE format('CREATE TABLE other%s (n int DEFAULT 1)', n); END LOOP; END $$; ANALYZE";
    let (postgres, mut follower) = start(options, &format!("{TABLE}; {others}")).await?;
    follower.join("t").await?;
    let client = postgres.connect().await?;
    let search = "SELECT sharedview.keep_missed_writable()";
    let reads = "SELECT sum(seq_tup_read + idx_tup_fetch)::int8 FROM pg_stat_xact_sys_tables
        WHERE relname IN ('pg_attribute', 'pg_attrdef')";
    // The first calls fill the session's caches.
    client.batch_execute(&format!("BEGIN; {search}; {reads}")).await?;
    let before: i64 = client.query_one(reads, &[]).await?.get(0);
    client.batch_execute(search).await?;
    let read = client.query_one(reads, &[]).await?.get::<_, i64>(0) - before;
    assert!(read < 100, "{read}");
    Ok(())
}

async fn autovacuum_does_not_keep_the_trigger_out(options: PostgresOptions) -> Result<()> {
    let schema = format!("{PARTED}; ALTER TABLE part SET (autovacuum_enabled = off)");
    let (postgres, mut follower) = start(options.set("autovacuum_naptime", 1), &schema).await?;
    follower.join("t").await?;
    let slow = "autovacuum_enabled, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1";
    postgres.execute(&format!("ALTER TABLE part SET ({slow})")).await?;
    until(&postgres, "SELECT count(*) = 1 FROM pg_stat_progress_vacuum WHERE relid = 'part'::regclass")
        .await?;
    postgres.execute(&format!("{LISTED}; {UPDATE}")).await
}

/// The last release kept no record, and a record can lose track of its index.
async fn an_index_that_is_not_on_record_is_found_by_the_row_filter_that_needs_it(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    for loss in [
        "DROP TRIGGER sharedview_replica_identity ON t",
        r#"CREATE UNIQUE INDEX ON t (id, tenant); DROP INDEX "by %s é""#,
    ] {
        let filtered = "CREATE PUBLICATION theirs FOR TABLE t WHERE (tenant = 1)";
        let unfit = "ALTER TABLE t ADD code serial UNIQUE; CREATE UNIQUE INDEX ON t (tenant, code)";
        postgres.execute(&format!("{TABLE}; {unfit}; {BY_INDEX}; {filtered}")).await?;
        follower.join("t").await?;
        postgres.execute(loss).await?;
        let listed = "ALTER PUBLICATION theirs SET TABLE t (id, tenant, note) WHERE (tenant = 1)";
        postgres.execute(&(remedy_for(&postgres, listed).await? + listed)).await?;
        postgres.execute("UPDATE t SET tenant = 1; DROP PUBLICATION theirs; DROP TABLE t").await?;
        assert_eq!(follower.news().await?.last().unwrap(), "left");
    }
    Ok(())
}
