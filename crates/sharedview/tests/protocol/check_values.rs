//! After a restore with RAM, a client's handle and offset can be those of a client of the restored history. Only its check
//! value differs. No test can restore a machine's memory, so these change the value.

use std::time::Duration;

use serde_json::{Value, json};

use crate::channel::{Channel, Transport};
use crate::client::Page;
use crate::{TASKS, World, ids, many_tasks, up_to_date};

const SHAPE: &str = "table=tasks";
/// The lowest bit of the check value in a cursor.
const CHECK_BIT: u64 = 1 << 48;

/// Returns the long poll that brought the second of two commits, which are far enough apart for a node to keep it.
async fn polled(world: &World) -> Page {
    let mut page = world.shape(&format!("{SHAPE}&offset=-1")).await;
    for id in [3, 4] {
        tokio::time::sleep(Duration::from_millis(200)).await;
        world.sql(&many_tasks(id..=id)).await;
        page = world.poll(SHAPE, &page).await;
        assert_eq!(ids(&page.messages()), [id]);
    }
    page
}

fn cursor(page: &Page) -> u64 {
    page.header("electric-cursor").parse::<i64>().unwrap() as u64
}

#[tokio::test]
async fn a_long_poll_from_another_history_with_the_same_positions_is_told_to_refetch() {
    let world = World::new(TASKS, &[]).await;
    let page = polled(&world).await;
    let other = cursor(&page) ^ CHECK_BIT;
    world.sql(&many_tasks(5..=5)).await;
    let next = world.shape(&format!("{SHAPE}&{}&live=true&cursor={}", page.place(), cursor(&page))).await;
    assert_eq!(ids(&next.messages()), [5]);
    for mode in ["&live=true", ""] {
        let refused = world.shape(&format!("{SHAPE}&{}{mode}&cursor={other}", page.place())).await;
        assert_eq!(refused.status, 409);
        assert_eq!(refused.header("sharedview-refetch-reason"), "restored");
        // A client that keeps its cursor is not refused again.
        let again =
            format!("handle={}&offset={}", refused.header("electric-handle"), page.header("electric-offset"));
        assert_eq!(world.shape(&format!("{SHAPE}&{again}&cursor={other}")).await.status, 200);
    }
    // Nor is one whose offset has moved on without its cursor, as after a subset.
    assert_eq!(world.shape(&format!("{SHAPE}&{}&cursor={other}", next.place())).await.status, 200);
}

/// Its client comes back with the last position that it saw, and the cursor from when the stream opened.
#[tokio::test]
async fn an_event_stream_that_opened_in_another_history_is_told_to_refetch() {
    let world = World::new(TASKS, &[]).await;
    let page = polled(&world).await;
    let path = format!("/v1/shape?{SHAPE}");
    let events = world.client.events(&path, &page).await;
    let cursor: u128 = events.headers["electric-cursor"].to_str().unwrap().parse().unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    world.sql(&many_tasks(5..=5)).await;
    let later = world.poll(SHAPE, &page).await;
    let resume = async |place: &str, cursor: u128| {
        let path = format!("{path}&{place}&live=true&live_sse=true&cursor={cursor}");
        world.client.open("GET", &path, "").await
    };
    let other = cursor ^ u128::from(CHECK_BIT);
    for place in [page.place(), later.place()] {
        assert_eq!(resume(&place, cursor).await.status(), 200);
        let refused = resume(&place, other).await;
        assert_eq!(refused.status(), 409);
        assert_eq!(refused.headers()["sharedview-refetch-reason"], "restored");
        // A client that keeps its cursor is not refused again.
        let handle = refused.headers()["electric-handle"].to_str().unwrap();
        let again = format!("handle={handle}&offset={}", later.header("electric-offset"));
        assert_eq!(resume(&again, other).await.status(), 200);
    }
}

#[tokio::test]
async fn a_channel_from_another_history_with_the_same_positions_is_told_to_refetch() {
    let world = World::new(TASKS, &["--insecure"]).await;
    let page = polled(&world).await;
    let shape =
        json!({ "id": 0, "url": format!("/v1/shape?{SHAPE}"), "handle": page.header("electric-handle") });
    let answer = async |cursor: &Value, check: Value| {
        let open = json!({ "type": "open", "cursor": cursor, "cursor_check": check, "shapes": [shape] });
        Channel::open(&world.client, Transport::WebSocket, &[open]).await.frame().await
    };
    let last = answer(&json!(up_to_date(&page.messages()).unwrap().to_string()), Value::Null).await;
    let check = last["check"].as_u64().expect("a checkpoint has a check value");
    assert_eq!(answer(&last["position"], json!(check)).await["type"], "checkpoint");
    let refused = answer(&last["position"], json!(check ^ 1)).await;
    assert_eq!((&refused["type"], &refused["status"]), (&json!("ended"), &json!(409)));
    assert_eq!(refused["headers"]["sharedview-refetch-reason"], "restored");
}
