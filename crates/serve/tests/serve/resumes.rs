//! Clients that come back after a long time must cost those who stayed nothing.

use std::pin::pin;
use std::time::Duration;

use futures::poll;
use sv_serve::{Config, Feed};
use tokio::time::{sleep, timeout};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::shape;

const SECOND: Duration = Duration::from_secs(1);

async fn events_until_current(feed: &mut Feed) -> usize {
    let mut events = 0;
    loop {
        let chunk = feed.next().await.unwrap();
        events += chunk.events.len();
        if chunk.current {
            return events;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_holds_up_neither_moves_nor_the_live_clients_of_its_subscription() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TASKS, 70, 7, 0), put(TASKS, 80, 8, 0)]);
    let serve = world.serve(Config::default()).await;
    let mut stayed = live(&serve, &visible_to(1)).await;
    let left_at = world.commit([]);
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    assert_eq!(events_until_current(&mut stayed).await, 1);
    pass_time(&world, 60).await;
    stayed.now().await.unwrap();

    world.0.lock().move_reads = 0;
    world.0.lock().resume_delay = 2 * SECOND;
    let mut sleeper = serve.subscribe(&shape("tasks", &visible_to(1))).await.unwrap().follow(left_at);
    let sleeper = tokio::spawn(async move { events_until_current(&mut sleeper).await });
    sleep(SECOND / 10).await;
    assert_eq!(world.0.lock().move_reads, 0);

    // The client that stayed now needs a view that is not loaded, and then the rows that it moves.
    world.commit([put(MEMBERS, 2, 2, 1), put(TEAM_PROJECTS, 2, 2, 8)]);
    assert_eq!(timeout(SECOND / 10, events_until_current(&mut stayed)).await, Ok(1));
    pass_time(&world, 20).await;
    assert_eq!(sleeper.await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stops_reading_in_a_catch_up_does_not_keep_its_turn() {
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit([put(TASKS, 70, 7, 1)]);
    let serve = world.serve(Config::default()).await;
    world.0.lock().resume_delay = SECOND;
    let subscription = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap();
    let (mut stalled, mut other) = (subscription.follow(left_at), subscription.follow(left_at));
    let mut unread = pin!(stalled.next());
    assert!(poll!(&mut unread).is_pending());
    assert_eq!(timeout(3 * SECOND, events_until_current(&mut other)).await, Ok(1));
    assert_eq!(unread.await.unwrap().events.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_that_is_interrupted_is_neither_begun_again_nor_sent_twice() {
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit_in_parts([put(TASKS, 70, 7, 1), put(TASKS, 80, 8, 1)], 1);
    let serve = world.serve(Config::default()).await;
    let mut feed = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap().follow(left_at);
    world.0.lock().delay = Some(Box::new(|| SECOND));
    world.0.lock().reads = 0;
    assert!(timeout(SECOND / 2, feed.next()).await.is_err());
    pass_time(&world, 2).await;
    assert_eq!(world.0.lock().reads, 1);
    assert_eq!(events_until_current(&mut feed).await, 2);
    assert!(feed.now().await.unwrap().events.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_resume_with_rows_of_its_own_reads_no_more_for_having_missed_many_moves() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1)]);
    let left_at = world.commit((0..100).map(|task| put(TASKS, task, task / 2, task % 2)));
    for project in 0..50 {
        world.commit([put(TEAM_PROJECTS, project, 1, project)]);
        world.commit([put(TASKS, 100 + project, project + 1, 1)]);
    }
    let serve = world.serve(Config::default()).await;
    let filter = format!("assignee = 1 AND {}", visible_to(1));
    let mut feed = serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(left_at);
    assert_eq!(events_until_current(&mut feed).await, 50 + 49);
    // Two views are each loaded and extended. Then come its changes, and its rows at the end.
    assert_eq!(world.0.lock().reads, 6);
}
