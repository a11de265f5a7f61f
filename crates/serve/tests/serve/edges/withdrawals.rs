//! The edge alone knows which named shapes are in force, so nothing that a worker writes under a withdrawn one may pass it.

use sv_http::LoadedShapes;

use super::*;

fn file(revision: u32, filter: &str) -> String {
    let mine =
        format!("shapes.mine = {{ table = 'tasks', where = '{filter}', params = [{{ claim = 'sub' }}] }}");
    format!("revision = {revision}\n{mine}\nshapes.teams.table = 'members'")
}

/// The client reads nothing for a moment, so its frame is carried out before the edge looks at the channel's shapes.
#[tokio::test(start_paused = true)]
async fn a_client_that_drops_or_renews_a_shape_as_it_is_withdrawn_is_sent_no_later_row() {
    for frame in [json!({ "type": "remove", "id": 0 }), json!({ "type": "token", "token": token(1) })] {
        let (rig, files) = (Rig::new().await, [file(1, "project = $1"), file(2, "assignee = $1")]);
        let door = Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), &files[0]);
        let mut channel = door.channels.open().unwrap();
        let shapes = [(0, "mine"), (1, "teams")]
            .map(|(id, name)| json!({ "id": id, "url": format!("/v1/shapes/{name}"), "offset": "-1" }));
        let open = json!({ "type": "open", "token": token(1), "shapes": shapes });
        channel.to_node.unbounded_send(open.to_string()).unwrap();
        let opened = frames_during(&mut channel, &rig.world, 1).await;
        assert_eq!(opened.iter().filter(|it| it["type"] == "page").count(), 2);

        let [loose, tight] = files.map(|text| LoadedShapes::first(text).unwrap());
        rig.world.0.lock().publish(|database| {
            Arc::make_mut(&mut database.catalog).change_shapes(tight.replacing(&loose, 0));
            database.publish(Vec::new(), Some(database.catalog.clone()), 1)
        });
        rig.world.commit([put(TASKS, 1, 1, 7), put(MEMBERS, 100, 2, 100)]);
        sleep(MOMENT).await;
        channel.to_node.unbounded_send(frame.to_string()).unwrap();

        let all = frames_during(&mut channel, &rig.world, 1).await;
        let changed = all.iter().filter(|it| it["type"] == "changes").map(|it| &it["id"]);
        assert_eq!(Vec::from_iter(changed), [1], "{frame}");
    }
}

/// Its user is at the limit on requests, so its check waits until another channel has closed.
#[tokio::test(start_paused = true)]
async fn a_shape_that_is_withdrawn_while_it_is_being_authorised_is_sent_no_row() {
    let files = [file(1, "project = $1"), file(2, "assignee = $1")];
    let (rig, files) = (Rig::new().await, files.map(|it| format!("limits.requests_per_user = 2\n{it}")));
    let door = Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), &files[0]);
    rig.world.commit([put(TASKS, 1, 1, 7)]);
    let entry =
        |id, name| json!({ "type": "add", "id": id, "url": format!("/v1/shapes/{name}"), "offset": "-1" });
    let [mut channel, mut other] = [(); 2].map(|()| door.channels.open().unwrap());
    for channel in [&mut channel, &mut other] {
        let open = json!({ "type": "open", "token": token(1), "shapes": [entry(0, "teams")] });
        channel.to_node.unbounded_send(open.to_string()).unwrap();
        frames_during(channel, &rig.world, 1).await;
    }
    channel.to_node.unbounded_send(entry(1, "mine").to_string()).unwrap();
    frames(&mut channel).await;
    let former = rig.edge.catalog().named_shapes.clone();
    let [loose, tight] = files.map(|text| LoadedShapes::first(text).unwrap());
    rig.world.0.lock().publish(|database| {
        Arc::make_mut(&mut database.catalog).change_shapes(tight.replacing(&loose, 0));
        database.publish(Vec::new(), Some(database.catalog.clone()), 1)
    });
    while rig.edge.catalog().named_shapes == former {
        frames(&mut channel).await;
    }
    frames(&mut channel).await;
    drop(other);

    let all = frames_during(&mut channel, &rig.world, 1).await;
    let told = all.iter().filter(|it| it["id"] == 1).map(|it| format!("{} {}", it["type"], it["status"]));
    assert_eq!(Vec::from_iter(told), [r#""ended" 503"#]);
}

/// The token's time is counted from its request on the paused clock. If it has expired by the real one, that is a 401 too.
#[tokio::test(start_paused = true)]
async fn a_request_whose_token_expires_while_it_waits_for_a_node_is_sent_no_row() {
    let rig = Rig::new().await;
    let door =
        Door::with_shapes(Upstream::Edge(rig.edge.clone()), rig.world.clone(), &file(1, "project = $1"));
    rig.set([Wire::Cut; 2]);
    sleep(MOMENT).await;
    let ask = |seconds: u64| {
        let token = clients::token_until(1, jsonwebtoken::get_current_timestamp() + seconds);
        let request = hyper::Request::get("/v1/shapes/mine?offset=-1");
        door.send(request.header("authorization", format!("Bearer {token}")))
    };
    let come_back = async {
        pass_time(&rig.world, 5).await;
        rig.world.commit([put(TASKS, 1, 1, 7)]);
        rig.set([Wire::Open; 2]);
        pass_time(&rig.world, 2).await;
    };
    let (expired, valid, ()) = tokio::join!(ask(3), ask(3600), come_back);
    assert_eq!([expired.status(), valid.status()], [401, 200]);
}

/// An earlier epoch's catalog has the earlier policies, under which an imported shape would be served again.
#[tokio::test(start_paused = true)]
async fn an_edge_does_not_keep_the_epoch_of_a_node_that_has_missed_the_next() {
    let rig = Rig::new().await;
    let former = rig.edge.epoch();
    rig.set([Wire::Cut, Wire::Open]);
    let _cut_off = rig.world.0.lock().followers.remove(0);
    rig.world.0.lock().begin_epoch();
    pass_time(&rig.world, 30).await;
    let latest = rig.edge.epoch();
    assert_ne!(latest, former);
    for wire in [Wire::Open, Wire::Cut] {
        rig.set([wire, Wire::Open]);
        for _ in 0..40 {
            rig.world.commit([]);
            sleep(MOMENT).await;
            assert_eq!(rig.edge.epoch(), latest);
        }
    }
}
