//! Several workers in one node: who goes where, that none waits for another, and that the limits are the node's.

use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::FutureExt;
use sv_model::{Catalog, FileId, Incarnation, Position, ShapeName};
use sv_query::Shape;
use sv_serve::{Config, Feed, Refusal, Serve, ShapesJudge};
use tokio::sync::oneshot;

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::{World, shape};

/// Each of the first users has a worker to themselves.
fn eager(config: Config) -> Config {
    Config { workers: 4, worker_queries: 0, ..config }
}

/// Two workers on threads, each with a client of user 9's tasks. The second is frozen until the sender is dropped.
async fn one_frozen(world: &Arc<World>, buffer_bytes: usize) -> ([(Serve, Feed); 2], mpsc::Sender<()>) {
    let config = Config { buffer_bytes, silence: Duration::MAX, ..Config::default().with_workers(2) };
    let node = world.serve(eager(config)).await;
    let mut clients = Vec::new();
    for number in 0..2 {
        let worker = (0..).map(|user| node.place(user)).find(|it| it.worker() == number).unwrap();
        let feed = live(&worker, "assignee = 9").await;
        clients.push((worker, feed));
    }
    let ((thaw, frozen), (began, has_begun)) = (mpsc::channel(), oneshot::channel());
    clients[1].0.spawn(async move { began.send(()).map(|()| frozen.recv()) });
    has_begun.await.unwrap();
    clients[0].0.overtake_others(None).await.unwrap();
    (clients.try_into().ok().unwrap(), thaw)
}

/// The positions of its events, up to the last one.
async fn read_through(feed: &mut Feed, last: Position) -> Result<Vec<Position>, Refusal> {
    let mut seen = Vec::new();
    while seen.last() != Some(&last) {
        seen.extend(feed.next().await?.events.iter().map(|event| event.candidate.position));
    }
    Ok(seen)
}

/// Commits one at a time, and has the feed read each. Most rows of each commit concern nobody.
async fn commit_beside(world: &World, feed: &mut Feed, ids: std::ops::Range<i64>) -> Vec<Position> {
    let mut positions = Vec::new();
    for id in ids {
        let others = (0..100).map(|other| put(TASKS, -1 - other, id, 0));
        let position = *positions.push_mut(world.commit(others.chain([put(TASKS, id, 0, 9)])));
        assert_eq!(read_through(feed, position).await.unwrap(), [position]);
    }
    positions
}

#[tokio::test]
async fn a_frozen_worker_holds_up_no_other_and_then_gives_all_that_it_missed() {
    // The second buffer holds less of the log than the worker misses, so it must replay the rest.
    for (buffer_bytes, is_saved) in [(1 << 30, false), (256 << 10, true)] {
        let world = kestrel();
        world.0.lock().saved = is_saved.then(Vec::new);
        let ([(node, mut prompt), (_, mut late)], thaw) = one_frozen(&world, buffer_bytes).await;
        let (before, reads) = (node.status().frontier, world.0.lock().reads);
        let missed = commit_beside(&world, &mut prompt, 0..200).await;
        assert_eq!(node.status().frontier, before, "the node is as far as its slowest worker");

        drop(thaw);
        let meanwhile = commit_beside(&world, &mut prompt, 200..220).await;
        assert_eq!(read_through(&mut late, meanwhile[19]).await.unwrap(), [missed, meanwhile].concat());
        assert_eq!(world.0.lock().reads, reads, "it has stayed live");
    }
}

#[tokio::test]
async fn a_late_worker_can_wait_for_all_that_another_has_sent() {
    let world = kestrel();
    let ([(first, mut prompt), (second, _late)], thaw) = one_frozen(&world, 1 << 30).await;
    let sent = commit_beside(&world, &mut prompt, 0..3).await[2];
    assert_eq!(first.overtake_others(None).now_or_never(), Some(Ok(())));
    let mut overtaking = pin!(second.overtake_others(None));
    assert_eq!(overtaking.as_mut().now_or_never(), None);
    drop(thaw);
    overtaking.await.unwrap();
    assert!(second.frontier() >= sent);
}

#[tokio::test]
async fn a_worker_starts_afresh_if_what_it_missed_is_gone_or_may_be_of_another_history() {
    for is_saved in [false, true] {
        let world = kestrel();
        world.0.lock().saved = is_saved.then(Vec::new);
        let ([(node, mut prompt), (worker, mut late)], thaw) = one_frozen(&world, 256 << 10).await;
        let left_at = node.status().frontier;
        let mut missed = commit_beside(&world, &mut prompt, 0..200).await;
        if is_saved {
            world.0.lock().begin_incarnation(Incarnation(7));
            while prompt.next().await.is_ok() {}
        }

        drop(thaw);
        assert!(matches!(read_through(&mut late, missed[199]).await, Err(Refusal::Unavailable(_))));
        // Each commit waits for the worker, which would otherwise fall behind again if its thread were slow.
        loop {
            let position = world.commit([]);
            while worker.frontier() < position {
                tokio::task::yield_now().await;
            }
            if worker.health().is_ok() {
                break;
            }
        }
        let mut resumed = worker.subscribe(&shape("tasks", "assignee = 9")).await.unwrap().follow(left_at);
        missed.push(world.commit([put(TASKS, 1000, 0, 9)]));
        assert_eq!(read_through(&mut resumed, missed[200]).await.unwrap(), missed);
    }
}

#[tokio::test(start_paused = true)]
async fn workers_are_started_as_the_node_fills_and_nobody_is_moved() {
    let world = kestrel();
    let node = world.serve(Config { workers: 3, worker_queries: 2, ..Config::default() }).await;
    let mut clients = Vec::new();
    for user in 0..15 {
        let worker = node.place(user);
        clients.push((live(&worker, &format!("assignee = {user}")).await, worker));
        pass_time(&world, 1).await;
    }
    pass_time(&world, 600).await;
    let placed = Vec::from_iter((0..15).map(|user| node.place(user).worker()));
    assert_eq!(placed, [0, 0, 1, 1, 0, 1, 0, 1, 2, 2, 2, 2, 0, 1, 2]);
    assert_eq!(node.status().subscriptions, 15);

    let position = world.commit((0..15).map(|user| put(TASKS, user, 0, user)));
    for (feed, _) in &mut clients {
        assert_eq!(read_through(feed, position).await.unwrap(), [position]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_bound_on_subscriptions_is_for_all_workers_together() {
    let world = kestrel();
    let node = world.serve(eager(Config { max_subscriptions: 6, ..Config::default() })).await;
    let mut outcomes = Vec::new();
    for user in 0..8 {
        outcomes.push(node.place(user).subscribe(&shape("tasks", &format!("assignee = {user}"))).await);
        pass_time(&world, 1).await;
    }
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 6);
}

#[tokio::test(start_paused = true)]
async fn all_users_of_a_view_that_fits_only_once_end_up_on_one_worker() {
    let world = kestrel();
    let members = (0..8).map(|user| put(MEMBERS, user, 1, user));
    world.commit(members.chain((0..20_000).map(|project| put(TEAM_PROJECTS, project, 1, project))));
    let alone = world.serve(Config::default()).await;
    let _first = live(&alone, &visible_to(0)).await;
    let view_bytes = alone.status().view_bytes * 3 / 2;

    let node = world.serve(eager(Config { view_bytes, ..Config::default() })).await;
    let (mut clients, mut refusals) = (Vec::new(), 0);
    while clients.len() < 8 {
        let (user, worker) = (clients.len() as i64, node.place(clients.len() as u64));
        let subscription = worker.subscribe(&shape("tasks", &visible_to(user))).await.unwrap();
        match subscription.hydrate().await {
            Ok(()) => clients.push((worker, subscription)),
            Err(_) => refusals += 1,
        }
        pass_time(&world, 1).await;
        assert!(refusals <= 1 && node.status().view_bytes <= view_bytes);
    }
    assert!(refusals == 1 && clients.iter().all(|(worker, _)| worker.worker() == 0));
}

struct ServesAll;

impl ShapesJudge for ServesAll {
    fn take_catalog(&self, _: &Arc<Catalog>) {}

    fn serves(&self, _: &ShapeName) -> bool {
        true
    }
}

#[tokio::test]
async fn a_late_worker_serves_a_named_shape_only_from_where_the_judge_is() {
    let world = kestrel();
    let ([(node, mut prompt), (late, _)], thaw) = one_frozen(&world, 1 << 30).await;
    let position = commit_beside(&world, &mut prompt, 0..1).await[0];
    node.judge_shapes_by(Arc::new(ServesAll));
    let name = ShapeName { name: "mine".into(), file: FileId::of(""), is_relayed: false };
    let named = Shape { name: Some(Arc::new(name)), ..shape("tasks", "assignee = 9") };
    let mut subscribed = pin!(late.subscribe(&named));
    assert!(subscribed.as_mut().now_or_never().is_none());
    drop(thaw);
    assert!(subscribed.await.unwrap().head() >= position);
}

#[tokio::test]
async fn a_worker_has_not_passed_the_source_while_another_knows_of_a_later_incarnation() {
    let world = kestrel();
    let ([(node, mut prompt), (late, _)], _thaw) = one_frozen(&world, 1 << 30).await;
    let (epoch, head) = (node.epoch().unwrap(), late.frontier());
    world.0.lock().begin_incarnation(Incarnation(7));
    while prompt.next().await.is_ok() {}
    world.0.lock().database.position = head;
    assert_eq!(node.pass_source(epoch).await, Ok(()));
    assert!(late.pass_source(epoch).await.is_err());
}
