//! Clients that come back after a long time must cost those who stayed nothing.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::poll;
use sv_model::Position;
use sv_serve::{Config, Feed, Serve};
use tokio::time::{sleep, timeout};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::{World, shape};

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

#[tokio::test(start_paused = true)]
async fn clients_that_keep_their_pages_of_catch_up_hold_a_bounded_sum() {
    const ROWS: i64 = 5000;
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit((0..ROWS / 2).map(|id| put(TASKS, id, 0, 1)));
    for first in (ROWS / 2..ROWS).step_by(100) {
        world.commit((first..first + 100).map(|id| put(TASKS, id, 0, 1)));
    }
    let serve = world.serve(Config { buffer_bytes: 1 << 20, ..Config::default() }).await;
    let mut stalled = Vec::new();
    for client in 0..10 {
        let filter = format!("assignee = 1 AND id <> {}", ROWS + client);
        let mut feed = serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(left_at);
        stalled.push((feed.next().await.unwrap(), feed));
    }
    let held = Vec::from_iter(stalled.iter().map(|(chunk, _)| chunk.events.len()));
    assert!(held[0] > 2000 && held[5..].iter().all(|events| *events <= 1024), "{held:?}");
    let (chunk, mut feed) = stalled.pop().unwrap();
    assert_eq!(chunk.events.len() + events_until_current(&mut feed).await, ROWS as usize);
}

const HOT: &str = "assignee = 1";

/// A client with `rows` rows leaves, and then one of them changes `changes` times. Returns the client's offset.
async fn hot_row(rows: i64, changes: i64) -> (Arc<World>, Serve, Position) {
    let world = kestrel();
    let left_at = world.commit((0..rows).map(|id| put(TASKS, id, 0, 1)));
    let serve = world.serve(short_resumes()).await;
    (1..=changes).for_each(|version| _ = world.commit([put(TASKS, 0, version, 1)]));
    (world, serve, left_at)
}

pub fn short_resumes() -> Config {
    Config { page_bytes: 4 << 10, resume_bytes: 64 << 10, ..Config::default() }
}

/// Resumes a page at a time, as requests do. Returns how many changes came, or `None` for a refetch.
async fn resume(serve: &Serve, mut offset: Position) -> Option<usize> {
    let (subscription, mut events) = (serve.subscribe(&shape("tasks", HOT)).await.unwrap(), 0);
    loop {
        let mut feed = subscription.follow(offset);
        let mut chunk = feed.next().await.unwrap();
        if subscription.is_refetch_cheaper(&chunk).await {
            return None;
        }
        events += chunk.events.len();
        while chunk.through.is_none() {
            chunk = feed.next().await.unwrap();
            events += chunk.events.len();
        }
        offset = chunk.through.unwrap();
        if chunk.current {
            return Some(events);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refetch_needs_a_history_that_is_both_large_and_many_times_the_rows() {
    for (rows, changes, outcome) in
        [(10, 2000, None), (10, 300, Some(300)), (300, 2000, Some(2000)), (300, 4000, None)]
    {
        let (world, serve, left_at) = hot_row(rows, changes).await;
        pass_time(&world, 40).await;
        assert_eq!(resume(&serve, left_at).await, outcome, "{rows} rows and {changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_only_looks_like_the_start_of_a_long_history_is_sent() {
    let (world, serve, left_at) = hot_row(10, 300).await;
    (0..3000).for_each(|version| _ = world.commit([put(TASKS, 99, version, 2)]));
    pass_time(&world, 40).await;
    assert_eq!(resume(&serve, left_at).await, Some(300));
}

/// Many writes to other rows follow, so that every page looks like the start of a long history.
#[tokio::test(start_paused = true)]
async fn a_resume_counts_its_history_once_and_not_again_for_each_page() {
    let mut reads = Vec::new();
    for seconds_away in [0, 40] {
        let (world, serve, left_at) = hot_row(1000, 7000).await;
        (0..100_000).for_each(|_| _ = world.commit([]));
        pass_time(&world, seconds_away).await;
        world.0.lock().reads = 0;
        assert_eq!(resume(&serve, left_at).await, Some(7000));
        reads.push(world.0.lock().reads);
    }
    assert!(reads[1] < 3 * reads[0], "{reads:?} reads, without counting and with it");
}

#[tokio::test(start_paused = true)]
async fn a_history_that_has_grown_since_it_was_counted_is_not_sent() {
    let (world, serve, left_at) = hot_row(10, 300).await;
    (0..3000).for_each(|version| _ = world.commit([put(TASKS, 99, version, 2)]));
    pass_time(&world, 40).await;
    assert_eq!(resume(&serve, left_at).await, Some(300));
    (301..2000).for_each(|version| _ = world.commit([put(TASKS, 0, version, 1)]));
    pass_time(&world, 1).await;
    assert_eq!(resume(&serve, left_at).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_briefly_away_is_sent_a_history_of_any_size() {
    let (world, serve, left_at) = hot_row(10, 0).await;
    pass_time(&world, 60).await;
    (1..=2000).for_each(|version| _ = world.commit([put(TASKS, 0, version, 1)]));
    pass_time(&world, 25).await;
    assert_eq!(resume(&serve, left_at).await, Some(2000));
    pass_time(&world, 10).await;
    assert_eq!(resume(&serve, left_at).await, None);
}

#[tokio::test(start_paused = true)]
async fn an_outage_does_not_count_as_an_absence() {
    let (world, serve, left_at) = hot_row(10, 2000).await;
    resume_across_an_outage(&world, &serve, left_at).await;
}

pub async fn resume_across_an_outage(world: &Arc<World>, serve: &Serve, left_at: Position) {
    world.0.lock().store_is_away = true;
    let subscription = serve.subscribe(&shape("tasks", HOT)).await.unwrap();
    let kept_waiting = tokio::spawn(async move {
        while subscription.follow(left_at).next().await.is_err() {
            sleep(SECOND).await;
        }
    });
    pass_time(world, 40).await;
    world.0.lock().store_is_away = false;
    kept_waiting.abort();
    assert_eq!(resume(serve, left_at).await, Some(2000));
}

#[tokio::test(start_paused = true)]
async fn a_resume_waits_only_once_for_rows_that_do_not_come() {
    let (world, serve, left_at) = hot_row(10, 2000).await;
    pass_time(&world, 40).await;
    let mut delays = [Duration::ZERO, 60 * SECOND].into_iter();
    world.0.lock().delay = Some(Box::new(move || delays.next().unwrap_or_default()));
    assert_eq!(timeout(2 * SECOND, resume(&serve, left_at)).await, Ok(Some(2000)));
}

#[tokio::test(start_paused = true)]
async fn a_resume_does_not_wait_behind_the_reads_of_a_thousand_windows() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let mut windows = Vec::new();
    for project in 0..1000 {
        let filter = format!("project = {project} ORDER BY assignee LIMIT 5");
        windows.push(serve.subscribe(&shape("tasks", &filter)).await.unwrap());
    }
    let left_at = world.commit([]);
    world.commit([put(TASKS, 70, 7, 1)]);
    world.0.lock().resume_delay = SECOND / 10;
    for window in windows {
        tokio::spawn(async move { events_until_current(&mut window.follow(left_at)).await });
    }
    sleep(SECOND / 4).await;
    let mut plain = serve.subscribe(&shape("tasks", "project = 7")).await.unwrap().follow(left_at);
    assert_eq!(timeout(SECOND / 5, events_until_current(&mut plain)).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_node_with_memory_to_spare_resumes_a_client_from_more_than_one_buffer_of_events() {
    const ROWS: i64 = 3000;
    for (memory_bytes, reads_store) in [(1 << 30, false), (16 << 20, true)] {
        let (world, account) = (kestrel(), sv_limits::Account::new(memory_bytes));
        let config = Config { account, buffer_bytes: 1 << 20, cached_row_bytes: 0, ..Config::default() };
        let serve = world.serve(config.with_long_tails()).await;
        let _stayed = live(&serve, HOT).await;
        let left_at = world.commit([]);
        for id in 0..ROWS {
            world.commit([put(TASKS, id, 0, 1)]);
            sleep(Duration::from_millis(1)).await;
        }
        let reads = world.0.lock().reads;
        let mut feed = serve.subscribe(&shape("tasks", HOT)).await.unwrap().follow(left_at);
        assert_eq!(events_until_current(&mut feed).await, ROWS as usize);
        assert_eq!(world.0.lock().reads > reads, reads_store);
    }
}
