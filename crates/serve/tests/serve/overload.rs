//! When a node says that it is overloaded, and when it must not.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use sv_serve::{Config, Feed, Overload, Refusal, Serve};
use tokio::time::{Instant, advance, sleep};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::unreadable::revise;
use crate::world::{World, shape};

/// Work takes no time on a paused clock. So this moves the clock between the driver's slices, as a slow processor
/// would, and returns the verdict after each.
pub async fn run_slowly(
    world: &World,
    serve: &Serve,
    slices: usize,
    each: Duration,
) -> Vec<Option<Overload>> {
    let mut verdicts = Vec::new();
    for _ in 0..slices {
        world.commit([]);
        advance(each).await;
        verdicts.push(serve.overload());
    }
    verdicts
}

pub async fn followers(filters: impl Iterator<Item = String>) -> (Arc<World>, Serve, Vec<Feed>) {
    let world = kestrel();
    world.commit((0..100).map(|user| put(MEMBERS, user, 1, user)));
    let serve = world.serve(Config::default()).await;
    let mut feeds = Vec::new();
    for filter in filters {
        feeds.push(live(&serve, &filter).await);
    }
    (world, serve, feeds)
}

/// Each of these subscriptions is sent every task of project 1, and no two share the work.
pub fn readers_of_project_1(count: i64) -> impl Iterator<Item = String> {
    (0..count).map(|n| format!("project = 1 AND assignee <> {}", n + 1))
}

const SHORT_SLICE: Duration = Duration::from_millis(40);

#[tokio::test(start_paused = true)]
async fn a_node_whose_deliveries_are_far_behind_says_so_until_it_has_caught_up() {
    let (world, serve, _feeds) = followers(readers_of_project_1(1000)).await;
    world.commit((0..10_000).map(|task| put(TASKS, task, 1, 0)));
    let verdicts = run_slowly(&world, &serve, 150, SHORT_SLICE).await;
    assert!(verdicts[..120].iter().all(Option::is_none), "it is too early to tell");
    assert!(matches!(verdicts[149], Some(Overload::DeliveriesLate { .. })), "{:?}", verdicts[149]);
    assert!(serve.health().is_ok(), "it hears the log, and refuses nobody");

    pass_time(&world, 1).await;
    assert_eq!(serve.overload(), None);
}

#[tokio::test(start_paused = true)]
async fn only_a_late_node_gives_up_the_subscriptions_of_clients_that_have_just_left() {
    for (tasks, kept) in [(1, 1000), (30_000, 800)] {
        let (world, serve, mut feeds) = followers(readers_of_project_1(1000)).await;
        feeds.truncate(800);
        world.commit((0..tasks).map(|task| put(TASKS, task, 1, 0)));
        run_slowly(&world, &serve, 300, SHORT_SLICE).await;
        assert_eq!(serve.status().subscriptions, kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_no_time_to_read_the_log_says_so() {
    let (world, serve, _feeds) = followers(readers_of_project_1(1000)).await;
    world.commit((0..2_000).map(|task| put(TASKS, task, 1, 0)));
    let verdicts = run_slowly(&world, &serve, 4, Duration::from_secs(6)).await;
    assert!(matches!(verdicts[3], Some(Overload::LogUnread(6..))), "{verdicts:?}");
    pass_time(&world, 1).await;
    assert_eq!(serve.overload(), None);
}

#[tokio::test(start_paused = true)]
async fn a_few_slow_subscriptions_do_not_make_the_node_unhealthy() {
    let idle = (0..5000).map(|n| format!("project = {}", n + 2));
    let (world, serve, mut feeds) = followers(readers_of_project_1(250).chain(idle)).await;
    world.commit((0..20_000).map(|task| put(TASKS, task, 1, 0)));
    let verdicts = run_slowly(&world, &serve, 150, SHORT_SLICE).await;
    assert!(verdicts.iter().all(Option::is_none), "{verdicts:?}");
    let is_waiting = |feed: &mut Feed| feed.next().now_or_never().is_none();
    assert!(feeds[..250].iter_mut().map(is_waiting).filter(|it| *it).count() > 50, "the engine was not busy");
}

#[tokio::test(start_paused = true)]
async fn neither_a_read_that_hangs_nor_a_silent_log_is_overload() {
    let (world, serve, _feeds) = followers((0..100).map(visible_to)).await;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(3600)));
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    for _ in 0..20 {
        pass_time(&world, 1).await;
        assert_eq!(serve.overload(), None);
    }
    assert!(serve.lag().of_most() > Some(Duration::from_secs(15)), "another node may do better");
    sleep(Duration::from_secs(20)).await;
    assert_eq!(serve.overload(), None);
}

/// The changes that wait behind a move fill the buffer, and no amount of holding the log would deliver them.
#[tokio::test(start_paused = true)]
async fn a_backlog_that_cannot_be_delivered_makes_no_bystander_late() {
    for stuck in [2, 100] {
        let world = kestrel();
        world.commit((0..stuck).map(|user| put(MEMBERS, user, 1, user)));
        let serve = world.serve(Config { buffer_bytes: 1 << 20, ..Config::default() }).await;
        let _stuck = join_all((0..stuck).map(async |user| live(&serve, &visible_to(user)).await)).await;
        let mut bystander = live(&serve, "project = 2").await;
        world.0.lock().delay = Some(Box::new(|| Duration::from_secs(3600)));
        world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
        let mut longest = Duration::ZERO;
        for round in 1..50 {
            let committed = Instant::now();
            world.commit((1..100).map(|task| put(TASKS, task, 7, round)).chain([put(TASKS, 0, 2, round)]));
            assert_eq!(bystander.next().await.unwrap().events.len(), 1);
            longest = longest.max(committed.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        assert!(!longest.is_zero(), "the log was never held");
        assert!(longest < Duration::from_secs(if stuck == 2 { 1 } else { 2 }), "{longest:?}");
    }
}

fn scan(number: i64) -> String {
    format!("project + assignee <> {number}")
}

#[tokio::test(start_paused = true)]
async fn scans_that_cannot_be_served_in_time_are_refused_until_there_is_time_for_them() {
    let (world, serve, mut feeds) = followers((1..=1000).map(scan).chain(["id = 0".into()])).await;
    world.commit((0..10_000).map(|task| put(TASKS, task, 0, 0)));
    run_slowly(&world, &serve, 50, SHORT_SLICE).await;
    let is_refusal = |refusal| matches!(refusal, Refusal::Unavailable(why) if why.contains("scan"));
    assert!(serve.subscribe(&shape("tasks", &scan(0))).await.err().is_some_and(is_refusal));
    assert!(serve.subscribe(&shape("tasks", "id = 1")).await.is_ok());

    let mut refused = Vec::new();
    for feed in &mut feeds {
        refused.push(feed.next().await.err().is_some_and(is_refusal));
    }
    assert!(refused.iter().filter(|it| **it).count() > 500);
    assert!(!refused[..8].contains(&true) && !refused[1000]);

    pass_time(&world, 10).await;
    for number in 1..=1000 {
        live(&serve, &scan(number)).await;
    }
}

/// Each slice has ten times as many changes as the node can test, and one that concerns every scan.
#[tokio::test(start_paused = true)]
async fn each_scan_is_given_a_change_or_refused_within_two_seconds() {
    const SLICE: Duration = Duration::from_millis(50);
    let filters = (0..1000).map(|number| format!("project + assignee > {number}"));
    let (world, _serve, feeds) = followers(filters).await;
    let mut clients = Vec::from_iter(feeds.into_iter().map(|feed| (feed, 0)));
    for slice in 1..=60 {
        world.commit((1..2000).map(|task| put(TASKS, task, -slice, 0)).chain([put(TASKS, 0, 1000, slice)]));
        advance(SLICE).await;
        clients.retain_mut(|(feed, received)| {
            while let Some(chunk) = tokio::task::unconstrained(feed.next()).now_or_never() {
                let Ok(chunk) = chunk else { return false };
                *received += chunk.events.len() as i64;
            }
            assert!(
                SLICE * (slice - *received) as u32 <= Duration::from_millis(1900),
                "{received} of {slice} changes have come"
            );
            true
        });
    }
    assert!(clients.len() >= 8);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_was_refused_refetches_if_it_has_missed_far_more_changes_than_the_table_has_rows() {
    for (rows, refetches) in [(4000, true), (40_000, false)] {
        let world = kestrel();
        let serve = world.serve(Config::default()).await;
        revise(&world, 0, |it| it.distinct = Some(rows)).await;
        let mut feeds = Vec::new();
        for number in 1..=1000 {
            feeds.push(live(&serve, &scan(number)).await);
        }
        let left_at = world.commit([]);
        (0..5).for_each(|round| _ = world.commit((0..4000).map(|task| put(TASKS, task, round, 5000))));
        let later = world.commit([]);
        run_slowly(&world, &serve, 100, SHORT_SLICE).await;
        assert!(feeds[999].next().await.is_err());
        pass_time(&world, 30).await;
        let subscription = serve.subscribe(&shape("tasks", &scan(1000))).await.unwrap();
        let outcome = subscription.follow(left_at).next().await;
        assert_eq!(matches!(outcome, Err(Refusal::Refetch("too_far_behind"))), refetches);
        assert!(subscription.follow(later).next().await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn scans_that_wait_for_the_store_are_not_refused() {
    let filters = (0..100).map(|user| format!("{} OR {}", scan(user), visible_to(user)));
    let (world, _serve, mut feeds) = followers(filters).await;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(5)));
    world.commit([put(TASKS, 1, 7, 1000), put(TEAM_PROJECTS, 1, 1, 7)]);
    pass_time(&world, 6).await;
    for feed in &mut feeds {
        assert_eq!(feed.next().await.unwrap().events.len(), 1);
    }
}

/// Each plan is charged for the rows that it has in hand, so a backlog can take many times its own size.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_the_log_is_delivered_live_though_all_of_it_would_not_fit_in_the_buffer() {
    let world = kestrel();
    let serve = world.serve(Config { buffer_bytes: 1 << 20, ..Config::default() }).await;
    let mut feeds = Vec::new();
    for filter in ["project = 1", "assignee = 1", "project = 1 AND assignee = 1"] {
        feeds.push(live(&serve, filter).await);
    }
    let reads = world.0.lock().reads;
    let readers = join_all(feeds.iter_mut().map(async |feed| {
        let mut events = 0;
        while events < 4000 {
            events += feed.next().await.unwrap().events.len();
        }
    }));
    (0..200).for_each(|part| _ = world.commit((part * 20..part * 20 + 20).map(|id| put(TASKS, id, 1, 1))));
    readers.await;
    assert_eq!(world.0.lock().reads, reads, "somebody had to catch up from the store");
}

/// The rows and the buffer are a 16th of the largest transaction that is promised in time, and of the default.
#[tokio::test(start_paused = true)]
async fn the_largest_transaction_stays_in_the_tails_until_its_clients_have_read_it() {
    const ROWS: usize = 250_000 / 16;
    let world = kestrel();
    let serve = world.serve(Config { buffer_bytes: 8 << 20, ..Config::default() }).await;
    let mut feeds = Vec::new();
    for filter in ["project = 1", "assignee = 1", "project = 1 AND assignee = 1"] {
        feeds.push(live(&serve, filter).await);
    }
    let reads = world.0.lock().reads;
    world.commit_in_parts((0..ROWS as i64).map(|id| put(TASKS, id, 1, 1)), 1000);
    pass_time(&world, 2).await;
    for feed in &mut feeds {
        let mut events = 0;
        while events < ROWS {
            events += feed.next().await.unwrap().events.len();
        }
    }
    assert_eq!(world.0.lock().reads, reads, "somebody had to catch up from the store");
}

/// Like [`run_slowly`] for so many seconds, with so many changes in each commit.
async fn run_under_load(world: &World, changes: i64, seconds: i64) {
    for round in 0..4 * seconds {
        world.commit((0..changes).map(|task| put(TASKS, task, 1, -round - 1)));
        advance(Duration::from_millis(250)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_more_than_it_can_serve_gives_some_up_and_catches_up_with_the_rest() {
    for (changes, seconds) in [(20, 80), (40, 50)] {
        let (world, serve, _feeds) = followers(readers_of_project_1(400)).await;
        run_under_load(&world, changes, seconds).await;
        assert_eq!(
            (serve.overload().is_some(), serve.status().subscriptions),
            (true, 400),
            "it may be a burst"
        );

        let began = Instant::now();
        while serve.overload().is_some() {
            assert!(began.elapsed() < Duration::from_secs(180), "{changes}: {:?}", serve.overload());
            run_under_load(&world, changes, 10).await;
        }
        assert!((100..400).contains(&serve.status().subscriptions), "{:?}", serve.status());
        let newcomers = || {
            join_all(
                (2..402).map(async |n| serve.subscribe(&shape("tasks", &format!("project = {n}"))).await),
            )
        };
        assert!(newcomers().await.iter().any(|it| matches!(it, Err(Refusal::Unavailable(_)))));

        pass_time(&world, 30).await;
        assert!(newcomers().await.iter().all(Result::is_ok));
    }
}
