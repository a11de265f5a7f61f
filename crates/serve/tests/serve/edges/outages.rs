//! What channels notice of an outage of Postgres, and of its restart.

use super::*;

/// The edge's door, and that of a node with no edge.
fn doors(rig: &Rig) -> [Arc<Door>; 2] {
    [rig.door.clone(), Door::new(Upstream::Workers(rig.workers[0].clone()), rig.world.clone())]
}

#[tokio::test(start_paused = true)]
async fn a_channel_resumes_as_behind_while_no_node_hears_the_log_and_its_new_queries_wait() {
    for is_shared in [true, false] {
        let (rig, url) = (Rig::new().await, url(&visible_to(0)));
        let start = rig.door.get(&format!("{url}&offset=now"), "identity").await;
        let [handle, offset] =
            ["electric-handle", "electric-offset"].map(|it| start.headers()[it].to_str().unwrap());
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        rig.world.0.lock().log_is_silent = is_shared;
        sleep(Duration::from_secs(30)).await;
        let mut channels = Vec::new();
        for door in doors(&rig) {
            assert_eq!(
                door.get(&format!("{url}&handle={handle}&offset={offset}"), "identity").await.status(),
                503
            );
            channels.extend(door.channels.open());
        }
        assert_eq!(channels.len(), if is_shared { 2 } else { 0 });
        for channel in &mut channels {
            let shape = json!({ "id": 0, "url": url, "handle": handle, "offset": offset });
            channel.to_node.unbounded_send(json!({ "type": "open", "shapes": [shape] }).to_string()).unwrap();
            let all = frames(channel).await;
            assert_eq!(all.iter().filter(|it| it["type"] == "changes").count(), 1, "{all:?}");
            assert!(
                all.iter().filter(|it| it["type"] == "checkpoint").all(|it| it["behind"] == true),
                "{all:?}"
            );
            assert_eq!(all.last().unwrap()["type"], "checkpoint");
            add(channel, 1, &visible_to(0));
            assert!(frames(channel).await.is_empty(), "a new query waits");
        }

        rig.world.0.lock().log_is_silent = false;
        rig.world.commit([put(TASKS, 2, 1, 0)]);
        for channel in &mut channels {
            let all = frames_during(channel, &rig.world, 5).await;
            let count = |kind: &str| all.iter().filter(|it| it["type"] == kind).count();
            assert_eq!(["changes", "page", "ended"].map(count), [1, 1, 0], "{all:?}");
            assert!(
                all.last().is_some_and(|it| it["type"] == "checkpoint" && it["behind"] != true),
                "{all:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_that_lost_nothing_closes_no_channel_and_renews_every_handle_before_any_later_change() {
    let rig = Rig::new().await;
    let screens = takeover::screens(&rig, 100).await;
    screens.iter().for_each(|it| it.frames.lock().clear());
    let last = rig.world.commit([]);
    rig.world.0.lock().begin_incarnation(Incarnation(1));
    rig.world.commit((0..100).map(|user| put(TASKS, user, 100 + user, 3)));
    pass_time(&rig.world, 1).await;
    for screen in &screens {
        assert_eq!(["changes", "ended", "closed"].map(|kind| screen.count(kind)), [1, 0, 0]);
        let mut renewed = 0;
        for checkpoint in screen.frames.lock().iter().filter(|it| it["type"] == "checkpoint") {
            renewed += checkpoint["joined"].as_array().map_or(0, Vec::len);
            assert!(
                renewed == 12 || checkpoint["position"].as_str().unwrap().parse::<u64>().unwrap() <= last.0
            );
        }
        assert_eq!(renewed, 12);
    }

    // The edge has the new handles too.
    rig.set([Wire::Cut, Wire::Open]);
    rig.world.commit((0..100).map(|user| put(TASKS, 1000 + user, 100 + user, 3)));
    pass_time(&rig.world, 1).await;
    assert!(screens.iter().all(|it| ["changes", "ended", "closed"].map(|kind| it.count(kind)) == [2, 0, 0]));
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_close_one_whose_new_query_has_waited_for_it() {
    let rig = Rig::new().await;
    let screens = takeover::screens(&rig, 100).await;
    rig.world.0.lock().log_is_silent = true;
    sleep(Duration::from_secs(30)).await;
    screens.iter().for_each(|it| it.frames.lock().clear());
    screens.iter().for_each(|it| it.narrow(takeover::QUERIES));
    sleep(Duration::from_secs(1)).await;
    assert!(screens.iter().all(|it| it.count("page") == 0), "they wait");

    rig.world.0.lock().log_is_silent = false;
    rig.world.0.lock().begin_incarnation(Incarnation(1));
    rig.world.commit((0..100).map(|user| put(TASKS, user, 100 + user, 3)));
    pass_time(&rig.world, 5).await;
    for screen in &screens {
        let counts = ["changes", "page", "ended", "closed"].map(|kind| screen.count(kind));
        assert_eq!(counts, [1, 1, 0, 0], "{:?}", screen.frames.lock());
    }
}

/// No node can go on with such a stream, since its client must be given another handle.
#[tokio::test(start_paused = true)]
async fn an_event_stream_ends_if_the_database_has_restarted_while_it_had_no_node() {
    let rig = Rig::new().await;
    let mut clients = rig.clients(USERS, &[Protocol::Events, Protocol::GzippedEvents]).await;
    pass_time(&rig.world, 2).await;
    rig.set([Wire::Cut; 2]);
    sleep(MOMENT).await;
    rig.world.0.lock().begin_incarnation(Incarnation(1));
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    pass_time(&rig.world, 1).await;
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 45).await;
    clients.iter_mut().for_each(|client| assert_eq!(client.take(), [Interrupted, Task(1)]));
}
