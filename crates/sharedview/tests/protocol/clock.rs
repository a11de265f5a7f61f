//! The engine's catalog has a table for `now()`, which Postgres has not.

use anyhow::ensure;
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};

use crate::client::{Client, PATIENCE};
use crate::{TASKS, World, ids, options};

const SHARES: &str =
    "CREATE TABLE shares (id int PRIMARY KEY, ends timestamptz); CREATE TABLE unsynced (id int)";
const UNEXPIRED: &str = "table=shares&where=ends%3Enow()";

/// Checks that a client of `now()` gets the change that follows these commands, and does not refetch.
async fn goes_on_after(sql: &str) {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let postgres =
        Postgres::start_with(PostgresOptions { initdb_arguments, ..Default::default() }).await.unwrap();
    postgres.execute(&format!("{TASKS}; {SHARES}")).await.unwrap();
    let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
    let world = World { client: Client::new(engine.port()), engine, postgres };
    world.shape("table=tasks&offset=-1").await;
    let first = world.shape(&format!("{UNEXPIRED}&offset=-1")).await;
    world.sql(sql).await;
    world.sql("INSERT INTO shares VALUES (7, 'infinity')").await;
    let went_on = async || {
        let page = world.poll(UNEXPIRED, &first).await;
        assert_ne!(page.status, 409);
        ensure!(page.status == 200 && ids(&page.messages()) == [7], "{page:?}");
        Ok(())
    };
    eventually("the change", PATIENCE, went_on).await.unwrap();
}

#[tokio::test]
async fn the_clock_does_not_keep_a_value_that_cannot_be_streamed_from_being_skipped() {
    goes_on_after(r"INSERT INTO tasks VALUES (3, 1, E'\x81'); INSERT INTO unsynced VALUES (1)").await;
}
