//! A table with no primary key is followed by a unique index, for just as long as that keeps its rows apart.

use std::collections::BTreeSet;

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, POLLS_CATALOG, ROLES, Role, name, refusal, set_up, start};

on_each_version!(
    only_an_index_that_rules_out_duplicates_is_a_key,
    no_change_of_the_index_lets_a_duplicate_through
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
    // A session that polls and has no event triggers ends the history at any migration.
    let roles = ROLES.into_iter().filter(|role| *role != Role::Owner || !POLLS_CATALOG.get());
    futures::future::try_join_all(roles.map(|role| try_each_change(options.clone(), role))).await.map(drop)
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
