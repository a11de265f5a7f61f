//! A table with no primary key is followed by a unique index, for just as long as that keeps its rows apart.

use std::collections::BTreeSet;

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::Describer;
use sv_testbed::{Postgres, PostgresOptions};

use crate::covered_up::join_until_it_stays;
use crate::follower::{
    Follower, POLLS_CATALOG, ROLES, Role, dumpable, is_end_of_history, name, obey_doctor, refusal, set_up,
    source_config, start, until,
};

on_each_version!(
    only_an_index_that_rules_out_duplicates_is_a_key,
    no_change_of_the_index_lets_a_duplicate_through,
    a_harmless_command_on_a_column_of_the_key_costs_no_refetch,
    nor_does_one_before_a_crash,
    nor_does_the_upgrade_from_versions_with_columns,
    the_key_stays_when_its_index_is_rebuilt_just_after_the_upgrade,
    the_key_stays_when_a_primary_key_becomes_a_unique_constraint,
    nulls_that_come_and_go_in_one_transaction_are_noticed,
    the_key_stays_when_its_index_is_rebuilt,
    the_key_stays_when_the_rows_move_after_the_schema
);

async fn only_an_index_that_rules_out_duplicates_is_a_key(options: PostgresOptions) -> Result<()> {
    let has_unchecked_nulls = options.version >= 18;
    let (postgres, mut follower) = start(options, "").await?;
    for sql in [
        "(a int UNIQUE)",
        "(a int NOT NULL, b int, UNIQUE (a, b))",
        "(a int NOT NULL UNIQUE DEFERRABLE)",
        "(a int NOT NULL UNIQUE) PARTITION BY LIST (a)",
        "(a int NOT NULL); CREATE INDEX ON t (a)",
        "(a int NOT NULL); CREATE UNIQUE INDEX ON t (a) WHERE a > 0",
        "(a int NOT NULL, b int NOT NULL); CREATE UNIQUE INDEX ON t (a, nullif(b, 0))",
        "(a int NOT NULL UNIQUE); UPDATE pg_index SET indisvalid = false WHERE indrelid = 't'::regclass",
        if has_unchecked_nulls {
            "(a int UNIQUE); ALTER TABLE t ADD NOT NULL a NOT VALID"
        } else {
            "(a int)"
        },
    ] {
        postgres.execute(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t {sql}")).await?;
        assert!(refusal(follower.opened.session.join(name("t")).await).contains("no primary key"), "{sql}");
    }
    postgres
        .execute("CREATE TABLE u (a int NOT NULL, b int NOT NULL, c int UNIQUE, UNIQUE (b, a) INCLUDE (c))")
        .await?;
    follower.join("u").await?;
    assert_eq!(follower.table("u").primary_key, [1, 0]);
    for sql in [
        "CREATE UNIQUE INDEX other ON u (a)",
        "DROP INDEX other",
        "REINDEX TABLE u",
        "INSERT INTO u VALUES (1, 2, 3)",
    ] {
        postgres.execute(sql).await?;
    }
    assert_eq!(follower.news().await?, ["> 1|2|3"]);
    Ok(())
}

const TABLE: &str =
    "SET ROLE app; CREATE TABLE # (a int NOT NULL, b int NOT NULL, n serial, CONSTRAINT #_c UNIQUE (a, b));
    INSERT INTO # VALUES (1, 1)";
const BY_INDEX: &str = "ALTER TABLE # DROP CONSTRAINT #_c; CREATE UNIQUE INDEX #_i ON # (a, b)";
const WITH_SPARE: &str =
    "ALTER TABLE # DROP CONSTRAINT #_c; CREATE UNIQUE INDEX #_i ON # (a, b); CREATE UNIQUE INDEX ON # (n)";
const DUPLICATE: &str = "INSERT INTO # VALUES (1, 1)";
const DELETE: &str = "DELETE FROM # WHERE n > 1";
const OTHER_ROW: &str = "INSERT INTO # VALUES (2, 2)";

/// What is done before the table joins, and the transactions after that. None of their changes may be passed on.
const CHANGES: &[(&str, &[&str])] = &[
    ("", &["ALTER TABLE # DROP CONSTRAINT #_c", DUPLICATE]),
    (BY_INDEX, &["DROP INDEX #_i", DUPLICATE]),
    (BY_INDEX, &["DROP INDEX CONCURRENTLY #_i", DUPLICATE]),
    (BY_INDEX, &["DROP INDEX #_i", DUPLICATE, DELETE, "CREATE UNIQUE INDEX #_i ON # (a, b)"]),
    (BY_INDEX, &["DROP INDEX #_i", DUPLICATE, "DROP TABLE #"]),
    (BY_INDEX, &["DROP INDEX #_i", DUPLICATE, DELETE, "ALTER TABLE # ADD PRIMARY KEY (a, b)"]),
    (WITH_SPARE, &["DROP INDEX #_i", DUPLICATE, "ALTER TABLE # ADD c int"]),
    (BY_INDEX, &["ALTER TABLE # DROP b", "INSERT INTO # VALUES (1)"]),
    (
        "",
        &[
            "ALTER TABLE # ALTER b DROP NOT NULL",
            "INSERT INTO # VALUES (1), (1)",
            DELETE,
            "ALTER TABLE # ALTER b SET NOT NULL",
        ],
    ),
    // This is what a concurrent drop leaves if it is cancelled.
    (
        BY_INDEX,
        &[
            "UPDATE pg_index SET indisvalid = false, indisready = false WHERE indrelid = '#'::regclass",
            DUPLICATE,
            DELETE,
            "REINDEX INDEX #_i",
        ],
    ),
    (BY_INDEX, &["REINDEX INDEX CONCURRENTLY #_i", OTHER_ROW]),
    (BY_INDEX, &["ALTER TABLE # ADD PRIMARY KEY USING INDEX #_i", OTHER_ROW]),
    ("", &["ALTER TABLE # ALTER b TYPE int8", OTHER_ROW]),
    (
        "ALTER TABLE # ADD PRIMARY KEY (n)",
        &["ALTER TABLE # DROP CONSTRAINT #_pkey", "INSERT INTO # VALUES (2, 2, 1)"],
    ),
];

async fn no_change_of_the_index_lets_a_duplicate_through(options: PostgresOptions) -> Result<()> {
    futures::future::try_join_all(roles().map(|role| try_each_change(options.clone(), role))).await.map(drop)
}

async fn try_each_change(options: PostgresOptions, role: Role) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let cases =
        |prefix: &'static str| CHANGES.iter().zip(0..).map(move |(case, n)| (format!("{prefix}{n}"), case));
    let tables = cases("live")
        .chain(cases("away"))
        .map(|(table, (more, _))| format!("{TABLE}; {more};").replace('#', &table));
    let url =
        set_up(&postgres, role, &(String::from_iter(tables) + "CREATE TABLE witness (id serial UNIQUE)"))
            .await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("witness").await?;
    let identity = follower.opened.identity.clone();
    for prefix in ["live", "away"] {
        for (table, _) in cases(prefix) {
            follower.join(&table).await?;
        }
        follower.acknowledge(&postgres, follower.position).await?;
        let catalog = follower.catalog.clone();
        let live =
            if prefix == "live" { Some(follower) } else { follower.stop(&postgres).await.map(|_| None)? };
        for (table, (_, steps)) in cases(prefix) {
            for sql in *steps {
                postgres.execute(&sql.replace('#', &table)).await?;
            }
        }
        postgres.execute("INSERT INTO witness DEFAULT VALUES").await?;
        follower = match live {
            Some(follower) => follower,
            None => Follower::open(&url, catalog).await?,
        };
        let news = follower.news().await?;
        let (changed, witness) =
            (BTreeSet::from_iter(follower.changed.drain(..)), follower.table("witness").id);
        assert!(
            changed == [witness].into() && follower.catalog.tables.len() == 1,
            "{role:?}, {prefix}: {news:?}"
        );
        assert_eq!(
            (&follower.opened.identity, &follower.table("witness").primary_key),
            (&identity, &vec![0])
        );
    }
    // A check can find the new index once more, which undoes the join. Ingest then has its client ask again.
    follower.opened.session.join(name("away3")).await?;
    if follower.news().await?.is_empty() {
        follower.join("away3").await?;
    }
    assert_eq!(follower.table("away3").primary_key, [0, 1]);
    postgres.execute("ANALYZE away3; INSERT INTO away3 VALUES (3, 3, 3)").await?;
    assert_eq!(follower.news().await?, ["> 3|3|3"], "{role:?}");
    Ok(())
}

/// A session that polls and has no event triggers ends the history at any migration.
fn roles() -> impl Iterator<Item = Role> {
    ROLES.into_iter().filter(|role| *role != Role::Owner || !POLLS_CATALOG.get())
}

async fn a_harmless_command_on_a_column_of_the_key_costs_no_refetch(options: PostgresOptions) -> Result<()> {
    let run = async |role| {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, &TABLE.replace('#', "t")).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        for sql in [
            "ALTER TABLE t ALTER a SET DEFAULT 1",
            "GRANT SELECT (a) ON t TO PUBLIC",
            "ALTER TABLE t ALTER b SET STATISTICS 500",
            "ALTER TABLE t RENAME b TO c",
        ] {
            postgres.execute(sql).await?;
            assert_eq!(follower.news().await?, ["Columns([])"], "{role:?}: {sql}");
            follower.rechecked(&postgres).await?;
            assert_eq!(follower.news().await?, [""; 0], "{role:?}: {sql}");
        }
        Ok(())
    };
    futures::future::try_join_all(roles().map(run)).await.map(drop)
}

async fn nor_does_one_before_a_crash(options: PostgresOptions) -> Result<()> {
    let (mut postgres, mut follower) = start(options, "CREATE TABLE t (a int NOT NULL UNIQUE)").await?;
    follower.join("t").await?;
    follower.acknowledge(&postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    let identity = follower.stop(&postgres).await?;
    postgres.execute("ALTER TABLE t ALTER a SET DEFAULT 1; INSERT INTO t DEFAULT VALUES").await?;
    postgres.crash();
    postgres.restart().await?;
    let mut follower = Follower::open(&postgres.url(), catalog).await?;
    let news = follower.news().await?;
    assert!(news.ends_with(&["Columns([])".into(), "> 1".into()]) && follower.left_at.is_none(), "{news:?}");
    assert_eq!(follower.opened.identity, identity);
    Ok(())
}

/// With event triggers every table joins again at an upgrade.
async fn nor_does_the_upgrade_from_versions_with_columns(options: PostgresOptions) -> Result<()> {
    let as_released = "COMMENT ON SCHEMA sharedview IS 'Installed by sharedview: version 35, checksum 0';
        UPDATE sharedview.followed SET key_index = old,
            row_versions = jsonb_set(row_versions, '{table,2}', to_jsonb(replace(row_versions #>> '{table,2}', key_index, old)))
        FROM (SELECT concat_ws(' ', indexrelid, xmin, ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = indrelid AND attnum IN (1, 2)))
            FROM pg_index WHERE indrelid = 't'::regclass) it(old)";
    let postgres = Postgres::start_with(options).await?;
    let url = set_up(&postgres, Role::Owner, &TABLE.replace('#', "t")).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    follower.acknowledge(&postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    let identity = follower.stop(&postgres).await?;
    postgres.execute(as_released).await?;
    let mut follower = Follower::open(&url, catalog).await?;
    postgres.execute(&OTHER_ROW.replace('#', "t")).await?;
    assert_eq!(follower.news().await?, ["> 2|2|2"]);
    assert_eq!(follower.opened.identity, identity);
    Ok(())
}

/// The key of a table that the last release followed by `id`, after these commands before and after its SQL is upgraded.
async fn key_after_upgrade(options: PostgresOptions, before: &str, after: &str) -> Result<String> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE TABLE t (id int NOT NULL UNIQUE, token text NOT NULL UNIQUE)";
    let url = set_up(&postgres, Role::Admitted, schema).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    follower.stop(&postgres).await?;
    let as_released = "COMMENT ON SCHEMA sharedview IS 'Installed by sharedview: version 35, checksum 0';
        DELETE FROM sharedview.key_choices";
    for sql in [as_released, before] {
        postgres.execute(sql).await?;
    }
    obey_doctor(&postgres, &url).await?;
    postgres.execute(after).await?;
    let table = Describer::open(&source_config(postgres.url())).await?.table(&name("t")).await?;
    Ok(["id", "token"][table.primary_key[0] as usize].into())
}

const REBUILD: &str = "REINDEX INDEX CONCURRENTLY t_id_key";

async fn the_key_stays_when_its_index_is_rebuilt_just_after_the_upgrade(
    options: PostgresOptions,
) -> Result<()> {
    assert_eq!(key_after_upgrade(options, "", REBUILD).await?, "id");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the key has moved")]
async fn known_issue_the_key_stays_when_its_index_is_rebuilt_just_before_the_upgrade() {
    assert_eq!(
        key_after_upgrade(PostgresOptions::default(), REBUILD, "").await.unwrap(),
        "id",
        "the key has moved"
    );
}

async fn the_key_stays_when_a_primary_key_becomes_a_unique_constraint(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    // The other index is there at the join, or comes later, or was the key before.
    for (table, at_join, later) in [
        ("a", "ADD PRIMARY KEY (id), ADD UNIQUE (token)", "ADD CHECK (true)"),
        ("b", "ADD PRIMARY KEY (id)", "ADD UNIQUE (token)"),
        ("c", "ADD UNIQUE (token)", "ADD PRIMARY KEY (id)"),
    ] {
        let alter = async |sql: &str| postgres.execute(&format!("ALTER TABLE {table} {sql}")).await;
        postgres.execute(&format!("CREATE TABLE {table} (token text NOT NULL, id int NOT NULL)")).await?;
        alter(at_join).await?;
        follower.join(table).await?;
        follower.rechecked(&postgres).await?;
        let is_noted = format!(
            "SELECT count(*) > 0 FROM sharedview.key_choices WHERE table_name = '{table}' AND key_names = '{{id}}'"
        );
        for sql in [later, &format!("ADD UNIQUE (id), DROP CONSTRAINT {table}_pkey")] {
            alter(sql).await?;
            follower.news().await?;
            join_until_it_stays(&mut follower, table).await?;
            until(&postgres, &is_noted).await?;
        }
        assert_eq!(follower.table(table).primary_key, [1], "{table}");
    }
    Ok(())
}

/// Each is alone in its database, since a migration that no trigger sees may end the history.
async fn nulls_that_come_and_go_in_one_transaction_are_noticed(options: PostgresOptions) -> Result<()> {
    let announced =
        "ALTER TABLE t ALTER b DROP NOT NULL; INSERT INTO t VALUES (1), (1); DELETE FROM t WHERE n = 2;
        UPDATE t SET b = n; ALTER TABLE t ALTER b SET NOT NULL, ALTER b SET DEFAULT 5";
    let by_hand =
        "UPDATE pg_attribute SET attnotnull = false WHERE attrelid = 't'::regclass AND attname = 'b';
        INSERT INTO t VALUES (1), (1); DELETE FROM t WHERE n = 2; UPDATE t SET b = n;
        UPDATE pg_attribute SET attnotnull = true WHERE attrelid = 't'::regclass AND attname = 'b'";
    let run = async |(role, sql)| {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, &TABLE.replace('#', "t")).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        postgres.execute(sql).await?;
        match follower.news().await {
            // Ingest starts the whole table again if a column of its key is rewritten.
            Ok(news) => {
                assert!(news.iter().any(|it| it == "left" || it == "Columns([1])"), "{role:?}: {news:?}")
            }
            Err(error) => assert!(is_end_of_history(&error.to_string()), "{error}"),
        }
        Ok(())
    };
    let cases =
        [Role::Superuser, Role::Owner].into_iter().flat_map(|role| [(role, announced), (role, by_hand)]);
    futures::future::try_join_all(cases.map(run)).await.map(drop)
}

async fn the_key_stays_when_its_index_is_rebuilt(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (gone int, token text NOT NULL, id int NOT NULL); CREATE UNIQUE INDEX by_id ON t (id)";
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(schema).await?;
    let described_key = async || -> Result<_> {
        Ok(Describer::open(&source_config(postgres.url())).await?.table(&name("t")).await?.primary_key)
    };
    assert_eq!(described_key().await?, [2], "the engine is not installed yet");
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    // The last is how a dump's restore makes a table, with other numbers for its columns.
    let restore = "DROP TABLE t; CREATE TABLE t (token text NOT NULL UNIQUE, code int NOT NULL UNIQUE)";
    for (sql, key) in [
        ("CREATE UNIQUE INDEX ON t (token)", "id"),
        ("REINDEX INDEX CONCURRENTLY by_id", "id"),
        ("ALTER TABLE t RENAME id TO code", "code"),
        ("DROP INDEX by_id", "token"),
        ("CREATE UNIQUE INDEX ON t (code)", "code"),
        (restore, "code"),
    ] {
        postgres.execute(sql).await?;
        follower.news().await?;
        join_until_it_stays(&mut follower, "t").await?;
        let table = follower.table("t");
        assert_eq!(table.primary_key, [table.column_named(key).unwrap().slot], "{sql}");
        assert_eq!(described_key().await?, table.primary_key, "{sql}");
    }
    Ok(())
}

/// A dump makes indexes in the order of their names.
async fn the_key_stays_when_the_rows_move_after_the_schema(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int NOT NULL UNIQUE, api_token text NOT NULL UNIQUE)";
    let ((old, mut follower), new) =
        tokio::try_join!(start(dumpable(options.clone()), schema), Postgres::start_with(options))?;
    follower.join("t").await?;
    follower.stop(&old).await?;
    let copy = async |part| {
        let script = format!("pg_dump --no-privileges --no-owner --{part}-only | psql -p {}", new.port());
        assert_eq!(old.shell(&script).await.unwrap(), [""; 0]);
    };
    let key = async || -> Result<_> {
        Ok(Describer::open(&source_config(new.url())).await?.table(&name("t")).await?.primary_key)
    };
    copy("schema").await;
    assert_eq!(key().await?, [1]);
    copy("data").await;
    assert_eq!(key().await?, [0], "after a dump");

    new.execute("TRUNCATE sharedview.key_choices").await?;
    old.execute("CREATE PUBLICATION everything FOR ALL TABLES").await?;
    new.execute(&format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION everything", old.url())).await?;
    until(&new, "SELECT srsubstate IN ('s', 'r') FROM pg_subscription_rel WHERE srrelid = 'sharedview.key_choices'::regclass").await?;
    assert_eq!(key().await?, [0], "on a subscriber");

    new.execute("DELETE FROM sharedview.key_choices; SELECT sharedview.remember_key_choice('t'::regclass)")
        .await?;
    new.execute("UPDATE sharedview.key_choices SET rank = 9").await?;
    copy("data").await;
    assert_eq!(key().await?, [1], "it had made a choice of its own");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the history has ended")]
async fn known_issue_while_polling_a_rebuilt_index_before_a_crash_costs_only_its_table() {
    POLLS_CATALOG.set(true);
    let (mut postgres, mut follower) =
        start(PostgresOptions::default(), "CREATE TABLE t (a int NOT NULL UNIQUE)").await.unwrap();
    follower.join("t").await.unwrap();
    let catalog = follower.catalog.clone();
    follower.stop(&postgres).await.unwrap();
    postgres.execute("REINDEX TABLE CONCURRENTLY t").await.unwrap();
    postgres.crash();
    postgres.restart().await.unwrap();
    let client = postgres.connect().await.unwrap();
    let secret = async || -> String {
        client.query_one("SELECT secret FROM sharedview.settings", &[]).await.unwrap().get(0)
    };
    let earlier = secret().await;
    let outcome = async { Follower::open(&postgres.url(), catalog).await?.news().await }.await;
    assert!(secret().await == earlier, "the history has ended: {outcome:?}");
    outcome.unwrap();
}
