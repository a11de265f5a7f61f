//! One wait, for a client or for a node, stops nothing else.

use std::io::Write;

use http_body_util::BodyExt;
use tokio::time::Instant;

use super::*;

fn send(channel: &LocalChannel, frame: Value) {
    channel.to_node.unbounded_send(frame.to_string()).unwrap();
}

fn count_messages(frames: &[Value]) -> usize {
    frames.iter().filter_map(|it| it["messages"].as_array()).map(Vec::len).sum()
}

/// The windows lose rows, and are reading more when another query's change fills the socket.
#[tokio::test(start_paused = true)]
async fn a_client_that_does_not_read_keeps_no_turn_and_misses_nothing() {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let rig = Rig::with(false, || Config { cached_row_bytes: 0, ..Config::default() }).await;
    let file = "shapes.mine = { table = 'tasks', where = 'project = $1', params = [{ claim = 'sub' }] }";
    let door = Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), file);
    rig.world.commit((0..200).map(|id| put(TASKS, id, 1, 0)));
    let mut channel = door.channels.open().unwrap();
    let url = |id: usize| format!("/v1/shapes/mine?order_by=id&limit={id}");
    let shape = |id, url| json!({ "id": id, "url": url, "offset": "-1" });
    let shapes = Vec::from_iter((1..9).map(|id| shape(id, url(id))));
    send(&channel, json!({ "type": "open", "token": token(1), "shapes": shapes }));
    assert_eq!(count_messages(&frames_during(&mut channel, &rig.world, 1).await), 36);

    rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(1)));
    rig.world.commit((0..100).map(|id| put(TASKS, id, 2, 0)));
    frames(&mut channel).await;
    assert!(rig.serves.iter().any(|serve| serve.turns_taken() > 0));
    // Most of these are refused, since too many are opening. The refusals fill the socket.
    (100..600)
        .for_each(|id| send(&channel, json!({ "type": "add", "id": id, "url": url(1), "offset": "-1" })));
    channel.from_node.next().await;
    pass_time(&rig.world, 8).await;
    assert_eq!(rig.serves.each_ref().map(Serve::turns_taken), [0, 0]);

    let mut all = frames_during(&mut channel, &rig.world, 5).await;
    all.retain(|it| it["type"] == "changes");
    assert_eq!(count_messages(&all), 2 * 36);
}

/// A user who is at the limit on requests waits a while for one to close, as a token with a new key waits for its issuer.
#[tokio::test(start_paused = true)]
async fn changes_go_on_while_a_shape_is_being_authorised() {
    let rig = Rig::new().await;
    let file = "limits.requests_per_user = 1\nshapes.all.table = 'tasks'";
    let door = Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), file);
    let entry = |id| json!({ "type": "add", "id": id, "url": "/v1/shapes/all", "offset": "-1" });
    let mut channel = door.channels.open().unwrap();
    send(&channel, json!({ "type": "open", "token": token(1), "shapes": [entry(0)] }));
    frames_during(&mut channel, &rig.world, 1).await;
    send(&channel, entry(1));
    // This frame must wait for the other.
    send(&channel, json!({ "type": "remove", "id": 0 }));
    assert!(frames(&mut channel).await.is_empty());
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    assert_eq!(count_messages(&frames(&mut channel).await), 1);
    let all = frames_during(&mut channel, &rig.world, 2).await;
    assert!(all.iter().any(|it| it["id"] == 1 && it["status"] == 429), "{all:?}");
}

#[tokio::test(start_paused = true)]
async fn a_channel_has_heartbeats_while_its_edge_has_no_node() {
    for is_new in [false, true] {
        let rig = Rig::new().await;
        let mut channel = open_channel(&rig, 0).await;
        if is_new {
            channel = rig.door.channels.open().unwrap();
            send(&channel, json!({ "type": "open" }));
        }
        rig.set([Wire::Cut; 2]);
        sleep(MOMENT).await;
        add(&channel, 1, "project = 7");
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(7) {
            let frame = timeout(http_config().channel_heartbeat, channel.from_node.next()).await;
            assert!(!frame.expect("it is silent").unwrap().contains("closed"));
        }
        rig.set([Wire::Open; 2]);
        let all = frames_during(&mut channel, &rig.world, 2).await;
        assert!(all.iter().any(|it| it["type"] == "page" && it["id"] == 1), "{all:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_is_answered_within_a_heartbeat_however_often_it_moves() {
    let rig = Rig::new().await;
    let url = url(&visible_to(0));
    let synced = rig.door.get(&format!("{url}&offset=now"), "identity").await;
    let [handle, offset] = ["handle", "offset"].map(|it| &synced.headers()[format!("electric-{it}")]);
    let url =
        format!("{url}&live=true&handle={}&offset={}", handle.to_str().unwrap(), offset.to_str().unwrap());
    // The edge asks a worker at once if it does not expect the client.
    pass_time(&rig.world, 3).await;
    let move_about = async {
        for node in [0, 1].into_iter().cycle() {
            rig.workers[node].note_verdict(false);
            rig.workers[1 - node].note_verdict(true);
            pass_time(&rig.world, 6).await;
        }
    };
    let poll = timeout(http_config().heartbeat + 4 * MOMENT, rig.door.get(&url, "identity"));
    tokio::select! {
        response = poll => assert_eq!(response.expect("it is silent").status(), 200),
        () = move_about => {}
    }
}

/// A move waits for the store. The streams are also moved meanwhile, and at last have no node for a while.
#[tokio::test(start_paused = true)]
async fn no_live_request_is_silent_while_its_changes_are_held_up() {
    for (is_stream, coding) in [(false, "identity"), (true, "identity"), (true, "gzip")] {
        let rig = Rig::with_spares(false).await;
        let url = url(&visible_to(0));
        let synced = rig.door.get(&format!("{url}&offset=now"), "identity").await;
        let [handle, offset] = ["handle", "offset"].map(|it| &synced.headers()[format!("electric-{it}")]);
        let (handle, offset) = (handle.to_str().unwrap(), offset.to_str().unwrap());
        let url = format!("{url}&live=true&live_sse={is_stream}&handle={handle}&offset={offset}");
        let longest = http_config().heartbeat + Duration::from_secs(5) + MOMENT;
        let mut text = flate2::write::GzDecoder::new(Vec::new());
        let listen = async {
            loop {
                let mut body = timeout(longest, rig.door.get(&url, coding)).await.unwrap().into_body();
                while let Some(frame) = timeout(longest, body.frame()).await.expect("it is silent") {
                    let bytes = frame.unwrap().into_data().unwrap();
                    (coding == "gzip").then(|| text.write_all(&bytes).unwrap());
                }
                if is_stream {
                    return;
                }
            }
        };
        let harm = async {
            pass_time(&rig.world, 1).await;
            rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(600)));
            rig.world.commit([put(TEAM_PROJECTS, 2, 1, 7)]);
            let (open, cut) = (Wire::Open, Wire::Cut);
            for (wires, seconds) in [([open; 2], 70), ([cut; 2], 8), ([open; 2], 70), ([cut; 2], 8)] {
                rig.set(wires);
                pass_time(&rig.world, seconds).await;
            }
        };
        let began = Instant::now();
        tokio::select! {
            () = listen => assert!(began.elapsed() > Duration::from_secs(140), "the stream has ended early"),
            () = harm => assert!(!is_stream, "a stream ends with the second node that has not served it"),
        }
        if coding == "gzip" {
            text.finish().expect("the checksum covers the comments of the edge and of the workers");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_stream_that_resumes_is_told_at_once_how_far_it_has_come() {
    let rig = Rig::with(false, || Config { page_bytes: 100, ..Config::default() }).await;
    let url = url("project = 1 AND assignee = 1");
    let synced = rig.door.get(&format!("{url}&offset=now"), "identity").await;
    let [handle, offset] = ["handle", "offset"].map(|it| &synced.headers()[format!("electric-{it}")]);
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    let commits =
        (0..100).map(|id| rig.world.commit([put(TASKS, 2 * id, 1, 0), put(TASKS, 2 * id + 1, 0, 1)]));
    let last = commits.max().unwrap();
    sleep(MOMENT).await;
    let (handle, offset) = (handle.to_str().unwrap(), offset.to_str().unwrap());
    let url = format!("{url}&live=true&live_sse=true&handle={handle}&offset={offset}");
    let body = rig.door.get(&url, "identity").await.into_body().into_data_stream();
    let pieces: Vec<_> = body.take_until(sleep(10 * MOMENT)).map(Result::unwrap).collect().await;
    let text = String::from_utf8(pieces.concat()).unwrap();
    assert!(text.contains(&format!("\"{last}_")), "{text}");
}

/// The node that is lost never hears of the second token.
#[tokio::test(start_paused = true)]
async fn a_shape_with_no_rows_yet_is_not_opened_for_the_next_user_after_a_handover() {
    for (user, expected) in [(1, "page"), (2, "ended 409")] {
        let rig = Rig::with_spares(false).await;
        let file = "shapes.mine = { table = 'tasks', where = 'project = $1', params = [{ claim = 'sub' }] }";
        let door = Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), file);
        rig.set([Wire::Open, Wire::Cut]);
        pass_time(&rig.world, 1).await;
        rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(60)));
        let mut channel = door.channels.open().unwrap();
        let shape = json!({ "id": 0, "url": "/v1/shapes/mine", "offset": "-1" });
        send(&channel, json!({ "type": "open", "token": token(1), "shapes": [shape] }));
        frames_during(&mut channel, &rig.world, 3).await;
        rig.set([Wire::Held, Wire::Cut]);
        send(&channel, json!({ "type": "token", "token": token(user) }));
        frames(&mut channel).await;
        rig.world.0.lock().delay = None;
        rig.set([Wire::Cut, Wire::Open]);
        let all = frames_during(&mut channel, &rig.world, 3).await;
        let told = all.iter().filter(|it| it["id"] == 0).map(|it| match it["status"].as_u64() {
            Some(status) => format!("ended {status}"),
            None => it["type"].as_str().unwrap().into(),
        });
        assert_eq!(Vec::from_iter(told), [expected]);
    }
}

/// The store is slow, so no node gets as far as to serve a query that it is given.
#[tokio::test(start_paused = true)]
async fn clients_are_not_carried_on_from_a_second_node_that_dies_before_it_has_served_them() {
    for is_served in [true, false] {
        let rig = Rig::with_spares(false).await;
        rig.set([Wire::Open, Wire::Cut]);
        pass_time(&rig.world, 1).await;
        let mut clients = rig.clients(3, &PROTOCOLS).await;
        rig.set([Wire::Open; 2]);
        sleep(4 * MOMENT).await;
        rig.world.0.lock().delay =
            Some(Box::new(move || if is_served { Duration::ZERO } else { 60 * MOMENT }));
        for wires in [[Wire::Cut, Wire::Open], [Wire::Open; 2], [Wire::Open, Wire::Cut]] {
            rig.set(wires);
            rig.world.commit([]);
            sleep(8 * MOMENT).await;
        }
        rig.world.0.lock().delay = None;
        pass_time(&rig.world, 4).await;
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        sleep(MOMENT).await;
        for client in &mut clients {
            let expected = Vec::from_iter((!is_served).then_some(Interrupted).into_iter().chain([Task(1)]));
            assert_eq!(client.take(), expected, "{:?}", client.protocol);
        }
    }
}
