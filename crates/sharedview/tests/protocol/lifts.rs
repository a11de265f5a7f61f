//! `pglite-sync` applies nothing below the last `lsn` that it saved, even after a refetch.

use serde_json::{Value, json};

use crate::channel::{Channel, Transport, entry};
use crate::client::Page;
use crate::{TASKS, World, ids, many_tasks, up_to_date};

const SHAPE: &str = "table=tasks&log=full";

fn lsn(change: &Value) -> u64 {
    change["headers"]["lsn"].as_str().unwrap().parse().unwrap()
}

/// The client comes from another server, whose log was a megabyte or two further on.
#[tokio::test]
async fn its_positions_do_not_go_back_and_become_the_true_ones_again() {
    let world = World::new(TASKS, &[]).await;
    let seen = up_to_date(&world.shape("table=tasks&offset=-1").await.messages()).unwrap() + 2_000_000;
    let refetch = world.shape(&format!("{SHAPE}&handle=old&offset={seen}_0")).await;
    assert_eq!(refetch.status, 409);
    let again = format!("{SHAPE}&offset=-1&expired_handle=old&handle={}", refetch.header("electric-handle"));
    let (first, newer) = (world.shape(&again).await, world.shape(&format!("{again}&cache-buster=1")).await);
    let start = up_to_date(&first.messages()).unwrap();
    assert!(start >= seen);
    assert!(up_to_date(&newer.messages()).unwrap() <= world.postgres.end_of_log().await.unwrap());

    world.sql(&many_tasks(3..=3)).await;
    let page = world.poll(SHAPE, &first).await;
    let changes = page.messages();
    assert!(
        ids(&changes) == [3] && lsn(&changes[0]) > start && up_to_date(&changes) >= Some(lsn(&changes[0]))
    );
    let streamed = world.client.events(&format!("/v1/shape?{SHAPE}"), &first).await.changes().await;
    assert_eq!(streamed[0], changes[0]);
    // A client of server-sent events writes its own offset.
    assert_eq!(page.synced_through().unwrap(), up_to_date(&changes).unwrap());

    world
        .sql(&format!(
            "SELECT pg_switch_wal(); CREATE TABLE other (); SELECT pg_switch_wal(); {}",
            many_tasks(4..=4)
        ))
        .await;
    let later = world.poll(SHAPE, &page).await;
    let change = &later.messages()[0];
    assert!(ids(&later.messages()) == [4] && lsn(change) > lsn(&changes[0]));
    assert!(lsn(change) <= world.postgres.end_of_log().await.unwrap());
    let last = world.shape(&format!("{SHAPE}&{}", later.place())).await;
    assert_eq!(last.header("electric-handle"), newer.header("electric-handle"));
}

/// `syncShapesToTables` commits only as far as its lowest shape, so one that refetches alone must keep the others' lift.
#[tokio::test]
async fn a_later_refetch_keeps_the_lift() {
    let world = World::new(TASKS, &[]).await;
    let lift = |page: &Page| page.header("electric-handle").split_once(".lift").unwrap().1.to_owned();
    let head = up_to_date(&world.shape("table=tasks&offset=-1").await.messages()).unwrap();
    // Whether rounding hides a new lift depends on the distance.
    for distance in (20..30).map(|bits| (1 << bits) - 1) {
        let refetch = world.shape(&format!("{SHAPE}&handle=old&offset={}_0", head + distance)).await;
        let handle = refetch.header("electric-handle");
        let first = world.shape(&format!("{SHAPE}&offset=-1&expired_handle=old&handle={handle}")).await;
        world.sql("TRUNCATE tasks").await;
        let again = world.poll(SHAPE, &first).await;
        assert_eq!((again.status, lift(&again)), (409, lift(&first)));
    }
}

/// Adds the shape to a new channel, and returns the handle of the 409 that ends it.
async fn refetch_on_a_channel(world: &World, entry: Value) -> String {
    let open = json!({ "type": "open", "shapes": [entry] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    while channel.ended.is_empty() {
        channel.step().await;
        assert!(channel.members.is_empty(), "the shape has joined");
    }
    let ended = channel.end_of(0).await;
    assert_eq!(ended["status"], 409);
    ended["headers"]["electric-handle"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn a_channels_own_client_is_not_taken_for_pglite() {
    let world = World::new(TASKS, &["--insecure"]).await;
    let seen = up_to_date(&world.shape("table=tasks&offset=-1").await.messages()).unwrap() + (1 << 30);
    let old =
        json!({ "id": 0, "url": "/v1/shape?table=tasks", "handle": "old", "offset": format!("{seen}_0") });
    let handle = refetch_on_a_channel(&world, old).await;
    let again = world.shape(&format!("table=tasks&offset=-1&expired_handle=old&handle={handle}")).await;
    assert!(up_to_date(&again.messages()).unwrap() <= world.postgres.end_of_log().await.unwrap());
}

/// A checkpoint is at a true position, which is before what the shape has been shown.
#[tokio::test]
async fn a_lifted_shape_refetches_before_it_joins_a_channel() {
    let world = World::new(TASKS, &["--insecure"]).await;
    let seen = up_to_date(&world.shape("table=tasks&offset=-1").await.messages()).unwrap() + (1 << 30);
    let refetch = world.shape(&format!("{SHAPE}&handle=old&offset={seen}_0")).await;
    let start = async |handle: &str, expired: &str| {
        world.shape(&format!("{SHAPE}&offset=-1&expired_handle={expired}&handle={handle}")).await
    };
    let (lifted, url) = (start(refetch.header("electric-handle"), "old").await, format!("/v1/shape?{SHAPE}"));
    let handle = refetch_on_a_channel(&world, entry(0, &url, &lifted)).await;

    let plain = start(&handle, lifted.header("electric-handle")).await;
    let open = json!({ "type": "open", "shapes": [entry(0, &url, &plain)] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    world.sql(&many_tasks(3..=3)).await;
    let joined =
        channel.until(|channel, checkpoint| checkpoint.filter(|_| channel.members.contains(&0))).await;
    assert!(joined.position >= up_to_date(&plain.messages()).unwrap());
}
