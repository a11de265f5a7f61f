//! What a new query reads, and that nobody else waits for it.

use std::time::Duration;

use futures::FutureExt;
use sv_query::{Narrowing, Shape, Window};
use sv_serve::{Channel, Config, LATEST, Serve};
use tokio::time::{Instant, sleep};

use crate::channels::{checkpoint, synced, tasks};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::{World, shape};

/// Users 1 and 2 each have a team with ten projects, and each project has a task.
async fn two_users() -> (std::sync::Arc<World>, Serve) {
    two_users_with(Config::default()).await
}

async fn two_users_with(config: Config) -> (std::sync::Arc<World>, Serve) {
    let world = kestrel();
    world.commit((10..30).flat_map(|id| [put(TEAM_PROJECTS, id, id / 10, id), put(TASKS, id, id, 0)]));
    world.commit([1, 2].map(|user| put(MEMBERS, user, user, user)));
    let serve = world.serve(Config { cached_row_bytes: 0, ..config }).await;
    for user in [1, 2] {
        serve.subscribe(&shape("tasks", &visible_to(user))).await.unwrap().hydrate().await.unwrap();
    }
    (world, serve)
}

fn newest(user: i64) -> Shape {
    let window = Window::new(Some("id DESC".into()), Some("3")).unwrap();
    Shape { window, ..shape("tasks", &visible_to(user)) }
}

#[tokio::test(start_paused = true)]
async fn a_window_on_one_project_reads_that_group_once_and_has_nothing_to_catch_up_on() {
    assert_eq!(cost_of_one_project(false).await, (1, 1));
    // The scope's views have cost two, for another client.
    assert_eq!(cost_of_one_project(true).await, (1, 0));
}

/// The reads, and the bytes that are left for the next metered request.
async fn cost_of_one_project(derives_narrowed_queries: bool) -> (usize, u64) {
    let (world, serve) = two_users_with(Config { derives_narrowed_queries, ..Config::default() }).await;
    let narrowing = Narrowing { filter: Some("project = 12".into()), ..Narrowing::default() };
    let shape = Shape { narrowing: Some(narrowing.into()), ..newest(1) };
    let subscription = serve.subscribe(&shape).await.unwrap();
    let later = world.commit([put(TASKS, 99, 12, 0)]);
    pass_time(&world, 1).await;
    world.0.lock().reads = 0;

    let page = subscription.first_sync(LATEST, None).await.unwrap();
    assert!(page.at >= later && page.rows.len() == 2);
    assert!(subscription.follow(page.at).next().await.unwrap().events.is_empty());
    (world.0.lock().reads, subscription.take_source_bytes())
}

#[tokio::test(start_paused = true)]
async fn a_window_that_is_opening_neither_holds_back_its_plan_nor_advances_with_it() {
    let (world, serve) = two_users().await;
    let (old, new) = (serve.subscribe(&newest(1)).await.unwrap(), serve.subscribe(&newest(2)).await.unwrap());
    old.hydrate().await.unwrap();
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(3)));
    let start = new.head();
    assert!(new.hydrate().now_or_never().is_none());
    sleep(Duration::from_millis(10)).await;
    let position = world.commit([put(TASKS, 99, 20, 0)]);
    sleep(Duration::from_millis(10)).await;

    let reached = [&old, &new].map(|it| it.follow(start).now().now_or_never().unwrap().unwrap().through);
    assert_eq!(reached, [Some(position), Some(start)]);
    pass_time(&world, 4).await;
    let chunk = new.follow(start).now().now_or_never().expect("it has joined its lane").unwrap();
    assert_eq!((chunk.events.len(), chunk.through), (2, Some(new.head())));
}

#[tokio::test(start_paused = true)]
async fn a_channel_waits_only_a_moment_for_another_users_move() {
    let (world, serve) = two_users().await;
    world.commit([put(TASKS, 40, 40, 0)]);
    let mut channel = Channel::open(&serve).unwrap();
    for (id, filter) in [(0, "assignee = 1"), (1, &visible_to(1))] {
        channel.resume(id, tasks(&serve, filter), synced(&serve, filter).await);
    }
    checkpoint(&mut channel).await;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(3)));
    world.commit([put(TEAM_PROJECTS, 40, 2, 40)]);
    let (position, began) = (world.commit([put(TASKS, 99, 99, 1)]), Instant::now());
    assert_eq!(checkpoint(&mut channel).await.position, position);
    assert!(began.elapsed() < Duration::from_millis(50));
}

#[tokio::test(start_paused = true)]
async fn a_window_that_cannot_open_is_reported_though_lag_is_measured_on_a_sample() {
    let (world, serve) = two_users().await;
    let mut others = Vec::new();
    for user in 0..24_000 {
        others.push(serve.subscribe(&shape("tasks", &format!("assignee = {user}"))).await.unwrap());
    }
    let window = serve.subscribe(&newest(1)).await.unwrap();
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(3600)));
    assert!(window.first_sync(LATEST, None).now_or_never().is_none());
    pass_time(&world, 10).await;
    for _ in 0..9 {
        assert_eq!(serve.stall().map(|stall| stall.subscriptions), Some(1));
        pass_time(&world, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn many_new_streams_share_a_reading_of_the_source_and_a_lone_one_does_not_wait() {
    let (world, serve) = two_users().await;
    let (epoch, began, mut waits) = (serve.epoch().unwrap(), Instant::now(), tokio::task::JoinSet::new());
    for _ in 0..100 {
        serve.pass_source(epoch).await.unwrap();
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
    world.0.lock().head_readings = 0;
    for count in 0..1000 {
        let serve = serve.clone();
        waits.spawn(async move {
            let began = Instant::now();
            serve.pass_source(epoch).await.map(|()| began.elapsed())
        });
        if count % 4 == 3 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    let longest = waits.join_all().await.into_iter().map(Result::unwrap).max().unwrap();
    let readings = world.0.lock().head_readings;
    assert!(readings < 40 && longest < Duration::from_millis(10), "{readings} readings, {longest:?}");
}
