//! The transactions that a first sync says that it includes, on which `awaitTxId` relies.

use anyhow::ensure;
use serde_json::json;
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::client::{PATIENCE, Page};
use crate::{TASKS, World, ids};

fn claims(page: &Page, xid: &str) -> bool {
    let number = |text: &str| text.parse::<u64>().unwrap();
    page.messages().iter().map(|message| &message["headers"]).any(|it| {
        it["control"] == "snapshot-end"
            && number(xid) < number(it["xmax"].as_str().unwrap())
            && !it["xip_list"].as_array().unwrap().contains(&xid.into())
    })
}

async fn insert(world: &World, id: u32) -> String {
    let sql = format!("INSERT INTO tasks VALUES ({id}) RETURNING pg_current_xact_id()::text");
    world.postgres.connect().await.unwrap().query_one(&sql, &[]).await.unwrap().get(0)
}

/// Every first sync on the way is checked too.
async fn await_claim(world: &World, committed: &str, open: &str) {
    let is_claimed = || async {
        let page = world.shape("table=tasks&offset=-1").await;
        assert!(!claims(&page, open));
        ensure!(claims(&page, committed));
        Ok(())
    };
    eventually("the claim", PATIENCE, is_claimed).await.unwrap();
}

#[tokio::test]
async fn an_open_transaction_is_never_claimed() {
    let world = World::new(TASKS, &[]).await;
    let writer = world.postgres.connect().await.unwrap();
    writer.batch_execute("BEGIN").await.unwrap();
    let open: String = writer.query_one("SELECT pg_current_xact_id()::text", &[]).await.unwrap().get(0);
    // The table joins after both have their ids.
    let before_join = insert(&world, 3).await;
    await_claim(&world, &before_join, &open).await;

    writer.batch_execute("INSERT INTO tasks VALUES (4)").await.unwrap();
    world
        .sql("DO $$ BEGIN FOR i IN 1..2000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$")
        .await;
    await_claim(&world, &insert(&world, 5).await, &open).await;
}

#[tokio::test]
async fn a_write_from_before_the_node_started_is_claimed() {
    let mut world = World::new(TASKS, &[]).await;
    world.shape("table=tasks&offset=-1").await;
    let xid = insert(&world, 3).await;
    let never = u32::MAX.to_string();
    await_claim(&world, &xid, &never).await;
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    await_claim(&world, &insert(&world, 4).await, &never).await;
    let page = world.shape("table=tasks&offset=-1").await;
    assert!(ids(&page.messages()).contains(&3) && claims(&page, &xid));
}

/// A page keeps every id and every claim, so it can safely wait only for a number that never comes again.
#[tokio::test]
async fn after_a_wraparound_a_change_has_its_full_id_too() {
    let options = PostgresOptions { version: 18, ..PostgresOptions::default() };
    let mut postgres = Postgres::start_with(options).await.unwrap();
    postgres.set_wraparounds(3).await.unwrap();
    let mut world = World::on_server(postgres, TASKS, &[]).await;
    let page = world.shape("table=tasks&offset=-1").await;
    let xid = insert(&world, 3).await;
    let full: u64 = xid.parse().unwrap();
    assert_eq!(full >> 32, 3);
    let has_both = async |world: &World| {
        let changes = world.poll("table=tasks", &page).await;
        ensure!(changes.status == 200);
        ensure!(changes.messages()[0]["headers"]["txids"] == json!([full as u32, full]));
        Ok(())
    };
    has_both(&world).await.unwrap();

    // This node is asked for no first sync.
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    eventually("the full id", PATIENCE, || has_both(&world)).await.unwrap();
}
