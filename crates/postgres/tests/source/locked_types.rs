//! To print a composite, the walsender locks the relation that describes it.

use anyhow::Result;
use sv_postgres::{Config, doctor};
use sv_testbed::PostgresOptions;

use crate::follower::start;

on_each_version!(the_doctor_names_a_locked_row_type_of_a_synced_column);

async fn the_doctor_names_a_locked_row_type_of_a_synced_column(options: PostgresOptions) -> Result<()> {
    let schema =
        "CREATE TABLE other (id int); CREATE TABLE street (name text); CREATE DOMAIN streets AS street[];
        CREATE TABLE address (s streets); CREATE TABLE t (id int PRIMARY KEY, a address)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let locker = postgres.connect().await?;
    for (table, is_named) in [("address", true), ("street", true), ("other", false)] {
        locker.batch_execute(&format!("BEGIN; LOCK {table}")).await?;
        let findings = doctor(&Config::new(postgres.url())).await?;
        let names = |problem: &str| {
            problem.contains(&format!("{table} is locked")) && problem.contains("replication may stop")
        };
        assert_eq!(findings.iter().any(|finding| names(&finding.problem)), is_named, "{table}");
        locker.batch_execute("COMMIT").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "lock timeout")]
async fn known_issue_a_lock_on_a_row_type_stops_every_table() {
    let schema = "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE address (number int);
        CREATE TABLE t (id int PRIMARY KEY, n int, a address); INSERT INTO t VALUES (1, 1, ROW(1))";
    let (postgres, mut follower) = start(PostgresOptions::default(), schema).await.unwrap();
    follower.join("other").await.unwrap();
    follower.join("t").await.unwrap();
    let (writer, locker) = (postgres.connect().await.unwrap(), postgres.connect().await.unwrap());
    // The writer has the type in its cache from here on, and needs no lock on it.
    writer.batch_execute("SELECT * FROM t").await.unwrap();
    locker.batch_execute("BEGIN; LOCK address").await.unwrap();
    writer.batch_execute("UPDATE t SET n = 2").await.unwrap();
    writer.batch_execute("INSERT INTO other VALUES (1)").await.unwrap();
    assert!(follower.news().await.unwrap().contains(&"> 1".into()));
}
