//! Who waits for a node that is late, and who is refused.

use futures::future::join_all;

use super::*;
use crate::overload::{followers, readers_of_project_1, run_slowly};

const SLICE: Duration = Duration::from_millis(40);

#[tokio::test(start_paused = true)]
async fn a_late_node_refuses_the_first_syncs_that_it_has_no_time_for_before_it_plans_them_and_no_resume() {
    let (world, serve, _feeds) = followers(readers_of_project_1(1000)).await;
    let door = Door::new(Upstream::Workers(Workers::start(serve.clone(), &http_config())), world.clone());
    let first_sync = async |project| {
        door.get(&format!("{}&offset=-1", url(&format!("project = {project}"))), "identity").await
    };
    let synced = first_sync(2).await;
    let [handle, offset] = ["handle", "offset"].map(|it| &synced.headers()[format!("electric-{it}")]);
    let resume = format!(
        "{}&handle={}&offset={}",
        url("project = 2"),
        handle.to_str().unwrap(),
        offset.to_str().unwrap()
    );
    world.commit((1..9000).map(|task| put(TASKS, task, 1, 0)));
    run_slowly(&world, &serve, 100, SLICE).await;

    let requests = async { tokio::join!(join_all((3..303).map(first_sync)), door.get(&resume, "identity")) };
    let ((synced, resumed), _) = tokio::join!(requests, run_slowly(&world, &serve, 200, SLICE));
    let is_refusal =
        |it: &&hyper::Response<_>| it.status() == 503 && it.headers().contains_key("retry-after");
    let refused = synced.iter().filter(is_refusal).count();
    // It begins one in each slice, which is 125 in the time that they wait.
    assert!((170..300).contains(&refused) && resumed.status() == 200, "{refused} were refused");
    assert_eq!(serve.status().subscriptions, 1001 + 300 - refused);

    pass_time(&world, 1).await;
    assert!(join_all((3..303).map(first_sync)).await.iter().all(|it| it.status() == 200));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_a_second_late_refuses_nobody() {
    let (world, serve, _feeds) = followers(readers_of_project_1(1000)).await;
    let door = Door::new(Upstream::Workers(Workers::start(serve.clone(), &http_config())), world.clone());
    let first_sync = async |project| {
        door.get(&format!("{}&offset=-1", url(&format!("project = {project}"))), "identity").await
    };
    first_sync(2).await;
    world.commit((1..9000).map(|task| put(TASKS, task, 1, 0)));
    let lag = || serve.delays_of(0)[0];
    for _ in 0..50 {
        if lag() < Duration::from_secs(1) {
            run_slowly(&world, &serve, 1, SLICE).await;
        }
    }
    assert_eq!(lag().as_secs(), 1);

    // The slices are shorter from here, so that it stays about that late. One first sync in each would still take too long.
    let requests = async { (join_all((3..303).map(first_sync)).await, lag()) };
    let ((synced, lag), _) = tokio::join!(requests, run_slowly(&world, &serve, 250, SLICE / 10));
    assert_eq!(synced.iter().filter(|it| it.status() != 200).count(), 0, "some were refused");
    assert_eq!(lag.as_secs(), 1, "it was {lag:?} late when the last was answered");
}

#[tokio::test(start_paused = true)]
async fn full_nodes_behind_an_edge_keep_their_clients_and_refuse_new_ones_of_the_same_query() {
    let rig = Rig::new().await;
    let clients = rig.clients(4, &PROTOCOLS).await;
    let fill = |serve: &sv_serve::Serve| {
        let mut rest = serve.account().open(sv_limits::Class::Work);
        rest.record(serve.account().limit());
        rest
    };
    let rest = rig.serves.each_ref().map(fill);
    let new_client = async || rig.door.get(&format!("{}&offset=-1", url(&visible_to(0))), "").await.status();
    assert_eq!(new_client().await, 503);
    for id in [1, 2] {
        rig.world.commit([put(TASKS, id, 1, 0)]);
        sleep(MOMENT).await;
    }
    for mut client in clients {
        assert_eq!(client.take(), [Task(1), Task(2)]);
    }
    drop(rest);
    assert_eq!(new_client().await, 200);
}
