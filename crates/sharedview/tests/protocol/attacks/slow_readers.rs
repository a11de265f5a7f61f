//! Users who are within their quotas read their first syncs as slowly as they can.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use jsonwebtoken::get_current_timestamp;
use serde_json::{Value, json};
use sv_testbed::eventually;
use tokio::time::timeout;

use super::{KEY, SECRET, signed, user, world_with};
use crate::channel::entry;
use crate::client::{Client, PATIENCE};
use crate::{World, ids, many_tasks};

const PATH: &str = "/v1/shapes/all?offset=-1";

/// A page is 4 MiB of rows, which no socket's buffers can take, and there is memory for four. The lease is long,
/// as it is in effect for a client that reads a byte now and then.
async fn world(flags: &[&str]) -> World {
    let limits =
        ["--jwt-secret", KEY, "--page-bytes", "4MiB", "--first-sync-bytes", "16MiB", "--lease", "1h"];
    let shapes = "shapes.all = { table = 'tasks' }";
    world_with(shapes, &many_tasks(3..=40_000), &[&limits, flags].concat()).await.0
}

/// The body of a response, of which nothing is read.
async fn stall(client: &Client, path: &str) -> Incoming {
    let response = client.open("GET", path, "").await;
    assert_eq!(response.status(), 200);
    response.into_body()
}

#[tokio::test]
async fn slow_readers_delay_nobody_else_and_still_get_their_exact_page() {
    let world = world(&[]).await;
    let bystander = user(&world, json!({ "sub": "bystander" }));
    let expected = bystander.get(PATH).await;
    assert!(expected.header("electric-offset").contains("_p"), "the table is larger than a page");
    let mut slow = Vec::new();
    for (name, http2) in [("a", false), ("b", true), ("c", false)] {
        slow.push(stall(&Client { http2, ..user(&world, json!({ "sub": name })) }, PATH).await);
    }
    slow.push(stall(&world.client, &format!("/v1/shape?table=tasks&offset=-1&secret={SECRET}")).await);
    world
        .sql("DELETE FROM tasks WHERE id % 3 = 0; UPDATE tasks SET title = 'since then' WHERE id % 3 = 1")
        .await;

    // One user's many requests queue behind each other, and not ahead of everybody else's.
    let greedy = user(&world, json!({ "sub": "a" }));
    let queued = tokio::spawn(async move { join_all((0..60).map(|_| greedy.open("GET", PATH, ""))).await });
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(bystander.get(PATH).await.status, 200);
    queued.abort();
    assert!(world.engine.metric(r#"sharedview_evictions_total{reason="page"}"#).await.unwrap() > 0.0);

    let rows =
        |messages: Vec<Value>| Vec::from_iter(messages.into_iter().filter(|it| it["value"].is_object()));
    let expected = rows(expected.messages());
    for body in slow {
        let body = timeout(PATIENCE, body.collect()).await.unwrap().unwrap().to_bytes();
        let got = rows(serde_json::from_slice(&body).unwrap());
        // On a busy machine, either page may have ended early.
        let common = got.len().min(expected.len());
        assert!(common > 1000 && got[..common] == expected[..common], "{:?}", ids(&got));
    }
}

/// A page has at least one row, however far that is over `--page-bytes`.
#[tokio::test]
async fn first_syncs_of_a_huge_row_keep_to_their_memory_and_still_get_all_of_it() {
    let flags = ["--jwt-secret", KEY, "--page-bytes", "64KiB", "--first-sync-bytes", "1MiB", "--lease", "1h"];
    let huge = "UPDATE tasks SET title = repeat('0123456789', 1 << 21) WHERE id = 1";
    let (world, _file) = world_with("shapes.all = { table = 'tasks', where = 'id = 1' }", huge, &flags).await;
    let mut held = Vec::new();
    for name in ["a", "b", "c", "d"] {
        held.push(user(&world, json!({ "sub": name })).open("GET", PATH, "").await);
    }
    let evicted = world.engine.metric(r#"sharedview_evictions_total{reason="page"}"#).await.unwrap();
    let count = held.iter().filter(|response| response.status() == 200).count();
    assert!(count < 4 || evicted > 0.0, "four unread copies of 20 MiB are over their budget of 1 MiB");

    assert_eq!(
        ids(&world.shape(&format!("table=tasks&where=id=2&offset=-1&secret={SECRET}")).await.messages()),
        [2]
    );
    for response in held.into_iter().filter(|response| response.status() == 200) {
        let body = timeout(PATIENCE, response.into_body().collect()).await.unwrap().unwrap().to_bytes();
        let messages: Vec<Value> = serde_json::from_slice(&body).unwrap();
        assert!(messages[0]["value"]["title"] == "0123456789".repeat(1 << 21));
    }
}

async fn assert_cut_off(world: &World, bodies: Vec<Incoming>) {
    let timed_out = async || {
        let count = world.engine.metric(r#"sharedview_evictions_total{reason="deadline"}"#).await?;
        ensure!(count == bodies.len() as f64, "{count} deadlines");
        Ok(())
    };
    eventually("the deadlines", PATIENCE, timed_out).await.unwrap();
    for body in bodies {
        assert!(timeout(PATIENCE, body.collect()).await.unwrap().is_err(), "it ended as if it were whole");
    }
}

#[tokio::test]
async fn a_page_has_a_deadline() {
    let world = world(&["--page-timeout", "1s"]).await;
    let client = |http2| Client { http2, ..user(&world, json!({})) };
    assert_cut_off(&world, vec![stall(&client(false), PATH).await, stall(&client(true), PATH).await]).await;
}

#[tokio::test]
async fn no_response_goes_on_for_long_after_its_token_has_expired() {
    let world = world(&[]).await;
    let first = user(&world, json!({})).get("/v1/shapes/all?offset=now").await;
    world.sql("UPDATE tasks SET title = title || title").await;
    let changes = format!("/v1/shapes/all?{}&live=true", first.place());
    for warm in [PATH, &changes] {
        assert_eq!(user(&world, json!({})).get(warm).await.status, 200);
    }
    let mut bodies = Vec::new();
    for path in [PATH, &changes, &format!("{changes}&live_sse=true")] {
        bodies.push(stall(&user(&world, json!({ "exp": get_current_timestamp() + 5 })), path).await);
    }
    assert_cut_off(&world, bodies).await;
}

#[tokio::test]
async fn a_transaction_that_is_being_read_outlasts_its_token_and_brings_no_later_one() {
    let world = world(&[]).await;
    let first = user(&world, json!({})).get("/v1/shapes/all?offset=now").await;
    world.sql("UPDATE tasks SET title = repeat(title, 4)").await;
    let changes = format!("/v1/shapes/all?{}&live=true", first.place());
    assert_eq!(user(&world, json!({})).get(&changes).await.status, 200);
    let expiry = get_current_timestamp() + 5;
    let download = async |path: &str| {
        let (mut body, mut text) = (stall(&user(&world, json!({ "exp": expiry })), path).await, Vec::new());
        while let Some(frame) = timeout(PATIENCE, body.frame()).await.unwrap() {
            let bytes = frame.expect("the response was cut off").into_data().unwrap();
            text.extend_from_slice(&bytes);
            if get_current_timestamp() < expiry + 7 {
                tokio::time::sleep(Duration::from_micros(bytes.len() as u64)).await;
            }
        }
        String::from_utf8(text).unwrap()
    };
    let write_after_expiry = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        world.sql("UPDATE tasks SET title = 'too late' WHERE id = 1").await;
    };
    let events = format!("{changes}&live_sse=true");
    let (texts, ()) = tokio::join!(join_all([download(&changes), download(&events)]), write_after_expiry);
    for text in texts {
        assert_eq!(text.matches(r#""update""#).count(), 40_000);
        assert!(text[text.len() - 200..].contains("up-to-date") && !text.contains("too late"));
    }
}

/// Its token cannot be renewed, and the next request would begin the transaction again.
#[tokio::test]
async fn on_a_channel_by_post_a_transaction_outlasts_its_token_and_brings_no_later_one() {
    let world = world(&[]).await;
    let first = user(&world, json!({})).get("/v1/shapes/all?offset=now").await;
    world.sql("UPDATE tasks SET title = repeat(title, 4)").await;
    let changes = format!("/v1/shapes/all?{}&live=true", first.place());
    assert_eq!(user(&world, json!({})).get(&changes).await.status, 200);
    let token = signed(KEY.as_bytes(), json!({ "exp": get_current_timestamp() + 4 }));
    let open = json!({ "type": "open", "token": token, "shapes": [entry(0, "/v1/shapes/all", &first)] });
    let response = world.client.open("POST", "/v1/channel", &open.to_string()).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    world.sql("UPDATE tasks SET title = 'too late' WHERE id = 1").await;
    let body = timeout(PATIENCE, response.into_body().collect()).await.unwrap().unwrap().to_bytes();
    let text = String::from_utf8_lossy(&body);
    assert!(text.matches(r#""update""#).count() == 40_000, "the transaction was cut off with its token");
    let end = &text[text.rfind(r#""update""#).unwrap()..];
    assert!(
        end.contains(r#""joined""#) && end.contains(r#""status":401"#) && !text.contains("too late"),
        "{end}"
    );
}

#[tokio::test]
async fn a_huge_change_is_not_copied_for_each_client() {
    let world = World::new(crate::TASKS, &["--insecure", "--lease", "1h"]).await;
    let (client, url) = (&world.client, "/v1/shape?table=tasks");
    let first = client.get(&format!("{url}&offset=-1")).await;
    let live = format!("{url}&{}&live=true", first.place());
    let open = json!({ "type": "open", "shapes": [entry(0, url, &first)] }).to_string();
    assert_eq!(client.get(&format!("{url}&{}", first.place())).await.status, 200);
    world.sql("UPDATE tasks SET title = repeat('x', 16 << 20) WHERE id = 1").await;
    assert_eq!(client.get(&live).await.status, 200);

    let (before, mut stalled) = (world.engine.peak_memory_bytes().unwrap(), Vec::new());
    let ways =
        [("GET", &*live, ""), ("GET", &format!("{live}&live_sse=true"), ""), ("POST", "/v1/channel", &open)];
    for (method, path, body) in ways.iter().cycle().take(90) {
        let (mut body, mut read) = (client.open(method, path, body).await.into_body(), 0);
        while read < 10_000 {
            read +=
                timeout(PATIENCE, body.frame()).await.unwrap().unwrap().unwrap().into_data().unwrap().len();
        }
        stalled.push(body);
    }
    let grown = world.engine.peak_growth_bytes(before).unwrap();
    assert!(grown < 300 << 20, "90 clients of 16 MiB took {grown} bytes");
}
