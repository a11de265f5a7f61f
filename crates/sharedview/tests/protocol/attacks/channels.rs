//! A channel gives a caller exactly what HTTP would, and a bad frame costs only its sender.

use futures::{SinkExt, StreamExt};
use jsonwebtoken::get_current_timestamp;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use super::{KEY, MINE, SECRET, bearer, signed, status, user, world, world_with};
use crate::World;
use crate::channel::{Channel, Transport, entry, upgrade};
use crate::client::PATIENCE;

fn token(changes: Value) -> String {
    signed(KEY.as_bytes(), changes)
}

async fn add_task(world: &World, id: u32, owner: u32) {
    world.sql(&format!("INSERT INTO tasks VALUES ({id}, {owner}, 'new')")).await;
}

async fn channel_of(world: &World, token: &str, urls: &[&str]) -> Channel {
    Channel::of(&world.client, Transport::WebSocket, Some(token), urls).await
}

#[tokio::test]
async fn a_shape_gets_the_status_that_its_request_would() {
    let world = world(&["--jwt-secret", KEY, "--allow-table", "tasks"]).await;
    let page = user(&world, json!({})).get(&format!("{MINE}&offset=-1")).await;
    let (with_secret, hidden) = (
        format!("/v1/shape?table=tasks&secret={SECRET}"),
        format!("/v1/shape?table=salaries&secret={SECRET}"),
    );
    let (good, other) = (token(json!({})), token(json!({ "sub": "2" })));
    let (expired, forged) = (token(json!({ "exp": 1 })), signed(&[7; 32], json!({})));
    let attempts = [
        (MINE, &other, 409),
        (MINE, &expired, 401),
        (MINE, &forged, 401),
        ("/v1/shapes/mine?columns=id", &good, 400),
        ("/v1/shapes/all?", &good, 403),
        ("/v1/shapes/absent?", &good, 404),
        ("/v1/shapes/mine/../../shape?table=tasks", &good, 404),
        ("/v1/shape?table=tasks", &good, 401),
        ("/v1/shape?table=tasks&secret=wrong", &good, 401),
        ("/v1/channel/shape?table=tasks", &good, 404),
        (&with_secret, &good, 409),
        (&hidden, &good, 403),
    ];
    for transport in [Transport::WebSocket, Transport::Post] {
        let mut shapes = vec![entry(100, MINE, &page)];
        for (id, (url, token, _)) in (0..).zip(&attempts) {
            shapes.push(entry(id, url, &page));
            shapes.last_mut().unwrap()["token"] = token.as_str().into();
        }
        shapes.push(entry(101, &format!("http://host{MINE}"), &page));
        let open = json!({ "type": "open", "token": good, "shapes": shapes });
        let mut channel = Channel::open(&world.client, transport, &[open]).await;
        assert_eq!(channel.end_of(101).await["status"], 400);
        for (id, (url, token, status)) in (0..).zip(&attempts) {
            let ended = channel.end_of(id).await;
            let by_http = bearer(&world, token).get(&format!("{url}&{}&live=true", page.place())).await;
            assert_eq!((&ended["status"], by_http.status), (&json!(status), *status), "{url}: {ended}");
            assert_eq!(ended["body"], serde_json::from_slice::<Value>(&by_http.body).unwrap());
        }
        channel.until(|channel, _| channel.members.contains(&100).then_some(())).await;
    }
}

#[tokio::test]
async fn a_token_is_renewed_in_place_and_its_expiry_ends_delivery() {
    let world = world(&["--jwt-secret", KEY]).await;
    // The table joins first, which takes a while on a busy machine.
    let mut switching = channel_of(&world, &token(json!({ "sub": "2" })), &[MINE]).await;
    let brief = token(json!({ "exp": get_current_timestamp() + 5 }));
    let mut lapsing = channel_of(&world, &brief, &[MINE]).await;
    // With these the user is at the limit of three requests, which must not keep them from renewing.
    let mut renewing = channel_of(&world, &brief, &[MINE, MINE]).await;
    renewing.send(json!({ "type": "token", "token": token(json!({})) })).await;
    assert_eq!(lapsing.end_of(0).await["status"], 401);
    add_task(&world, 3, 1).await;
    assert_eq!(renewing.changes().await.rows(), [(0, vec![3]), (1, vec![3])]);
    renewing.send(json!({ "type": "token", "token": "forged", "ids": [1] })).await;
    assert_eq!(renewing.end_of(1).await["status"], 401);

    // Other claims make another shape, whose changes do not apply to the client's rows.
    switching.send(json!({ "type": "token", "token": token(json!({ "sub": "3" })) })).await;
    assert_eq!(switching.end_of(0).await["headers"]["sharedview-refetch-reason"], "other_query");

    add_task(&world, 4, 1).await;
    assert_eq!(renewing.changes().await.rows(), [(0, vec![4])]);
    lapsing.send(json!({ "type": "open" })).await;
    while let frame = lapsing.frame().await
        && frame["type"] != "closed"
    {
        assert_eq!(frame["type"], "heartbeat");
    }
}

#[tokio::test]
async fn each_shape_counts_as_a_request_until_it_leaves() {
    let world = world(&["--jwt-secret", KEY]).await;
    let mut channel = channel_of(&world, &token(json!({})), &[MINE; 4]).await;
    assert_eq!((channel.members.len(), &channel.end_of(3).await["status"]), (3, &json!(429)));
    assert_eq!(status(&user(&world, json!({}))).await, 429);
    channel.send(json!({ "type": "remove", "id": 0 })).await;
    let has_room = async { while status(&user(&world, json!({}))).await != 200 {} };
    timeout(PATIENCE, has_room).await.unwrap();
}

#[tokio::test]
async fn a_clients_next_channel_frees_the_requests_of_its_former_one() {
    let world = world(&["--jwt-secret", KEY]).await;
    let page = user(&world, json!({})).get(&format!("{MINE}&offset=-1")).await;
    let open = async |transport, name: &str| {
        let shapes = [0, 1, 2].map(|id| entry(id, MINE, &page));
        let open = json!({ "type": "open", "client": name, "token": token(json!({})), "shapes": shapes });
        let mut channel = Channel::open(&world.client, transport, &[open]).await;
        while channel.members.len() + channel.ended.len() < 3 {
            channel.step().await;
        }
        channel
    };
    let mut former = open(Transport::WebSocket, "phone").await;
    for transport in [Transport::Post, Transport::WebSocket, Transport::WebSocket] {
        let next = open(transport, "phone").await;
        assert_eq!(next.members.len(), 3, "{:?}", next.ended);
        assert_eq!(former.close_code().await, 1000);
        former = next;
    }
    assert_eq!(open(Transport::WebSocket, "laptop").await.ended[&0]["status"], 429);
    add_task(&world, 3, 1).await;
    assert_eq!(former.changes().await.rows().len(), 3);
    let long = json!({ "type": "open", "client": "x".repeat(65) });
    assert_eq!(Channel::open(&world.client, Transport::WebSocket, &[long]).await.close_code().await, 1002);
}

/// The rows of topic 3 spend a user's budget.
async fn world_of_topics() -> (World, tempfile::NamedTempFile) {
    let shapes = "limits = { source_bytes_per_user = '10KB' }
        shapes.topic = { table = 'posts', where = 'topic = $1', params = [{ request = 'topic' }] }";
    let posts =
        "CREATE TABLE posts (id int PRIMARY KEY, topic int, body text); CREATE INDEX ON posts (topic);
        INSERT INTO posts VALUES (1, 1, ''), (2, 2, ''), (3, 3, repeat('x', 300000))";
    world_with(shapes, posts, &["--jwt-secret", KEY]).await
}

#[tokio::test]
async fn a_spent_budget_stops_only_a_resume_that_needs_rows_to_be_read() {
    let (world, _file) = world_of_topics().await;
    let (me, url) = (user(&world, json!({})), |topic| format!("/v1/shapes/topic?topic={topic}"));
    // The node knows as little of this user's queries as when their last request was over a minute ago.
    let mut entries = Vec::new();
    for topic in [1, 2] {
        entries.push(entry(topic, &url(topic), &me.get(&format!("{}&offset=now", url(topic))).await));
    }
    let _following = channel_of(&world, &token(json!({ "sub": "2" })), &[&url(1)]).await;
    assert_eq!(me.get(&format!("{}&offset=-1", url(3))).await.status, 200);
    let is_spent = async { while me.get(&format!("{}&offset=-1", url(4))).await.status != 429 {} };
    timeout(PATIENCE, is_spent).await.unwrap();

    let open = json!({ "type": "open", "token": token(json!({})), "shapes": entries });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    while channel.members.len() + channel.ended.len() < 2 {
        channel.step().await;
    }
    assert_eq!((Vec::from_iter(&channel.members), &channel.ended[&2]["status"]), (vec![&1], &json!(429)));
    world.sql("UPDATE posts SET body = 'new' WHERE id = 1").await;
    assert_eq!(channel.changes().await.rows(), [(1, vec![1])]);
}

#[tokio::test]
#[should_panic(expected = "\"status\":429")]
async fn known_issue_nor_does_it_stop_one_whose_rows_only_the_store_has() {
    let (mut world, _file) = world_of_topics().await;
    let url = |topic, offset| format!("/v1/shapes/topic?topic={topic}&offset={offset}");
    let synced = user(&world, json!({})).get(&url(1, "-1")).await;
    // As after a minute away, the node has no subscription, and has forgotten the user's request.
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    let me = user(&world, json!({}));
    assert_eq!(me.get(&url(3, "-1")).await.status, 200);
    let is_spent = async { while me.get(&url(4, "-1")).await.status != 429 {} };
    timeout(PATIENCE, is_spent).await.unwrap();

    let shapes = [entry(1, "/v1/shapes/topic?topic=1", &synced)];
    let open = json!({ "type": "open", "token": token(json!({})), "shapes": shapes });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    while channel.members.is_empty() {
        channel.step().await;
        assert!(channel.ended.is_empty(), "{}", channel.ended[&1]);
    }
}

#[tokio::test]
async fn a_ticket_opens_the_shape_that_a_proxy_chose_and_nothing_else() {
    let world = world(&["--jwt-secret", KEY, "--ticket-lifetime", "4s"]).await;
    let proxy = async |owner| {
        let shape = format!("table=tasks&where=owner=$1&params[1]={owner}&secret={SECRET}");
        world.shape(&format!("{shape}&ticket_for={owner}&offset=-1")).await
    };
    proxy(1).await;
    let page = proxy(1).await;
    let ticket = page.header("sharedview-ticket");
    assert_eq!(page.header("cache-control"), "private, no-store");
    let named = user(&world, json!({ "sub": "2" })).get(&format!("{MINE}&offset=-1&ticket_for=1")).await;
    assert!(named.status == 200 && !named.headers.contains_key("sharedview-ticket"));
    assert_eq!(bearer(&world, ticket).get("/v1/shape?table=tasks&offset=-1").await.status, 401);

    let shape = |id, ticket: &str| {
        let mut shape = entry(id, "", &page);
        (shape["url"], shape["token"]) = (Value::Null, ticket.into());
        shape
    };
    let damaged = format!("4000.AAAA{}", &ticket[9..]);
    let shapes = [shape(0, ticket), shape(1, ticket), shape(2, ticket), shape(3, ticket), shape(4, &damaged)];
    let open = json!({ "type": "open", "shapes": shapes });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    assert_eq!(
        (channel.end_of(3).await["status"].clone(), channel.end_of(4).await["status"].clone()),
        (429.into(), 401.into())
    );
    while !channel.ended.contains_key(&1) || !channel.ended.contains_key(&2) {
        let renewed = proxy(1).await.header("sharedview-ticket").to_owned();
        channel.send(json!({ "type": "token", "token": renewed, "ids": [0] })).await;
        _ = timeout(std::time::Duration::from_millis(300), channel.step()).await;
    }
    world.sql("INSERT INTO tasks VALUES (3, 1, 'mine'), (4, 2, 'theirs')").await;
    assert_eq!(channel.changes().await.rows(), [(0, vec![3])]);
    channel.send(shape(5, ticket)).await;
    assert_eq!(channel.end_of(5).await["body"]["message"], "the ticket has expired");
}

#[tokio::test]
async fn a_page_of_another_origin_cannot_use_its_visitors_cookies() {
    let open = world(&["--jwt-secret", KEY]);
    let (open, listed) =
        tokio::join!(open, world(&["--jwt-secret", KEY, "--channel-origin", "https://app.example"]));
    let own = format!("http://127.0.0.1:{}", open.client.port);
    let refusal = async |world: &World, origin: &str, has_cookie| {
        let client = world.client.with("origin", origin);
        upgrade(&if has_cookie { client.with("cookie", "session=1") } else { client }).await.err()
    };
    assert_eq!(refusal(&open, "https://evil.example", false).await, None);
    assert_eq!(refusal(&open, "https://evil.example", true).await, Some(403));
    assert_eq!(refusal(&open, "null", true).await, Some(403));
    assert_eq!(refusal(&open, &own, true).await, None);
    assert_eq!(refusal(&listed, "https://app.example", true).await, None);
    assert_eq!(refusal(&listed, "https://app.example.evil", false).await, Some(403));
    let evil = listed.client.with("origin", "https://evil.example");
    assert_eq!(evil.request("POST", "/v1/channel", r#"{"type":"open"}"#).await.status, 403);
    // Tickets are off unless the operator has asked for them.
    assert_eq!(open.shape(&format!("table=tasks&secret={SECRET}&ticket_for=1&offset=-1")).await.status, 403);
}

#[tokio::test]
async fn a_bad_frame_gets_a_clear_close_and_disturbs_nobody() {
    let world = world(&["--jwt-secret", KEY, "--request-timeout", "3s"]).await;
    let mut bystander = channel_of(&world, &token(json!({})), &[MINE]).await;
    let (open, text) = (Message::text(r#"{"type":"open"}"#), |text: &str| Message::text(text));
    let url = format!("/v1/shape?table=tasks&secret={SECRET}");
    let page = world.client.get(&format!("{url}&offset=-1")).await;
    let add = |id| text(&entry(id, &url, &page).to_string());
    let after_open = |messages: Vec<Message>| [vec![open.clone()], messages].concat();
    let attempts = [
        (vec![text("{")], 1002),
        (vec![text(&"[".repeat(60_000))], 1002),
        (vec![text(r#"{"type":"remove","id":1}"#)], 1002),
        (vec![Message::binary(vec![1])], 1002),
        (after_open(vec![text(r#"{"type":"add","id":-1}"#)]), 1002),
        (after_open(vec![add(1), add(1)]), 1002),
        (vec![text(&" ".repeat(1 << 20))], 1009),
        (vec![Message::Pong(Default::default()); 10_000], 1008),
        (after_open((0..1001).map(add).collect()), 1008),
        (vec![], 1000),
    ];
    let attempts = attempts.map(async |(messages, code)| {
        let (mut output, input) = upgrade(&world.client).await.unwrap().split();
        let send = async { _ = output.send_all(&mut futures::stream::iter(messages).map(Ok)).await };
        let closes = input.filter_map(|message| {
            std::future::ready(if let Ok(Message::Close(it)) = message { it } else { None })
        });
        let ((), closes) =
            timeout(PATIENCE, futures::future::join(send, closes.collect::<Vec<_>>())).await.unwrap();
        assert!(
            closes.len() == 1 && u16::from(closes[0].code) == code && !closes[0].reason.is_empty(),
            "{closes:?}"
        );
    });
    futures::future::join_all(attempts).await;

    // A frame that says that it is huge is refused before any of it has come.
    let mut socket = upgrade(&world.client).await.unwrap();
    socket
        .get_mut()
        .write_all(&[[0x81, 0xff].as_slice(), &(1u64 << 62).to_be_bytes(), &[0; 4]].concat())
        .await
        .unwrap();
    assert!(socket.any(async |message| message.unwrap().to_text().unwrap().contains("1009")).await);

    for (body, status) in
        [("", 400), ("{", 400), (r#"{"type":"open","more":true}x"#, 400), (&" ".repeat(80_000), 413)]
    {
        assert_eq!(world.client.request("POST", "/v1/channel", body).await.status, status);
    }
    add_task(&world, 3, 1).await;
    assert_eq!(bystander.changes().await.rows(), [(0, vec![3])]);
}
