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

#[tokio::test]
async fn the_local_time_is_refused_unless_its_zone_is_named() {
    let postgres = Postgres::start().await.unwrap();
    let expired = "SET timezone = 'Asia/Tokyo';
        CREATE TABLE passes (id int PRIMARY KEY, at timestamptz, ends timestamp, day date);
        INSERT INTO passes SELECT n, at, at, at FROM generate_series(1, 2) n,
          LATERAL (SELECT now() + (2 * n - 3) * interval '1 hour' AS at) it";
    postgres.execute(expired).await.unwrap();
    let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
    let world = World { client: Client::new(engine.port()), engine, postgres };
    let get = async |filter: &str| {
        let filter = String::from_iter(filter.bytes().map(|it| format!("%{it:02X}")));
        world.shape(&format!("table=passes&offset=-1&where={filter}")).await
    };
    for filter in [
        "ends > now()",
        "now() - ends < interval '1 hour'",
        "coalesce(at, ends) > now()",
        "ends > localtimestamp",
        "ends > now()::timestamp",
        "day >= now()",
        "day >= current_date",
        "at::date = date(now())",
        "at > date_trunc('day', now())",
        "now() < date '2100-01-01'",
    ] {
        let page = get(filter).await;
        assert!(page.status == 400 && page.text().contains("name the zone"), "{filter}: {page:?}");
    }
    for filter in ["at > now()", "ends > now() AT TIME ZONE 'UTC' + interval '9 hours'"] {
        assert_eq!(ids(&get(filter).await.messages()), [2], "{filter}");
    }
}
