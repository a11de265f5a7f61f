//! To print a composite, the walsender locks the relation that describes it.

use sv_testbed::PostgresOptions;

use crate::follower::start;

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
