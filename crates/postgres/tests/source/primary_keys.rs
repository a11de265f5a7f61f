//! Clients know a row by its primary key, so Postgres must really keep that unique.

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::start;

on_each_version!(a_table_is_refused_while_its_primary_key_is_invalid);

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

/// Postgres checks a deferrable key in a trigger, and fires none under this setting.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a second row of one key was passed on")]
async fn known_issue_a_deferrable_key_can_get_a_second_row() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int); INSERT INTO t VALUES (1, 1)";
    let (postgres, mut follower) = start(PostgresOptions::default(), schema).await.unwrap();
    follower.join("t").await.unwrap();
    postgres
        .execute("SET LOCAL session_replication_role = replica; INSERT INTO t VALUES (1, 9)")
        .await
        .unwrap();
    assert_ne!(follower.news().await.unwrap(), ["> 1|9"], "a second row of one key was passed on");
}
