//! The members of a large team get subscriptions of their own, which share a transaction's work, and lenses keep no copies of rows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sv_engine::{LATEST, Threshold, Tuning};
use sv_fixtures::Metric;
use sv_limits::Account;
use sv_model::Position;
use sv_query::{Grouping, ReplicaMode, Shape};
use sv_serve::{Channel, Config, Feed, Operation, Refusal, Serve, Update};
use tokio::time::{Instant, sleep, timeout};

use crate::channels::{Tasks, checkpoint, idle_checkpoint, synced, tasks};
use crate::narrowed::{changes_through, open, screen};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::{Values, World, shape, values};

const ROWS: i64 = 1000;
const WINDOW: &str = "assignee + 0 >= 0 ORDER BY id LIMIT 2";

/// A team of `ROWS` tasks is large once it has five members online.
fn config() -> Config {
    let mut config = Config::default();
    config.tuning.repeated_rows = Threshold::new(3 * ROWS as usize);
    config
}

/// Team 1 has ten projects with so many tasks in all. The statistics know nothing of them.
fn team_with(rows: i64) -> Arc<World> {
    let world = kestrel();
    world.commit((0..10).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    world.commit((0..rows).map(|task| put(TASKS, task, task % 10, 0)));
    world
}

fn join(user: i64) -> (u32, i64, Option<Values>) {
    put(MEMBERS, user, 1, user)
}

async fn channel_of(world: &World, serve: &Serve, filter: &str) -> Channel<Tasks> {
    world.commit([]);
    let mut channel = Channel::open(serve).unwrap();
    channel.resume(0, tasks(serve, filter), synced(serve, filter).await);
    checkpoint(&mut channel).await;
    channel
}

/// Opens the window as a client does: a first sync, and then a channel.
async fn online(world: &World, serve: &Serve, permission: &str) -> Channel<Tasks> {
    let filter = format!("{permission} NARROWED BY {WINDOW}");
    open(&serve.subscribe(&shape("tasks", &filter)).await.unwrap()).await;
    channel_of(world, serve, &filter).await
}

fn derived(channels: &[Channel<Tasks>]) -> usize {
    channels.iter().filter(|it| it.is_derived(0)).count()
}

async fn heartbeats(world: &World, channels: &mut [Channel<Tasks>], count: usize) {
    for _ in 0..count {
        pass_time(world, 1).await;
        for channel in &mut *channels {
            channel.advance_path_changes();
            idle_checkpoint(channel).await;
        }
    }
}

/// The changes that a channel is sent through a position, or why its query ends.
async fn sent_through(channel: &mut Channel<Tasks>, end: Position) -> Result<Vec<(Operation, i64)>, Refusal> {
    let mut all = Vec::new();
    loop {
        let Ok(update) = timeout(Duration::from_secs(1), channel.next()).await else {
            channel.request_checkpoint();
            continue;
        };
        let (changes, checkpoint) = match update.unwrap() {
            Update::Changes(changes, checkpoint) => (changes, checkpoint),
            Update::Ended(_, rejection) => return Err(rejection.refusal),
        };
        for event in changes.iter().flat_map(|it| it.events()) {
            let row = event.candidate.after.as_ref().or(event.candidate.before.as_ref());
            all.push((event.operation, values(row.unwrap())[0].unwrap()));
        }
        if checkpoint.is_some_and(|it| it.position >= end) {
            return Ok(all);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_member_of_a_large_team_keeps_a_lens_or_a_scope_whatever_the_permission() {
    let permissions: [fn(i64) -> String; 5] = [
        visible_to,
        |user| format!("({} OR assignee = {})", visible_to(user), user + 1),
        // Each user has a view of the projects, or all have the same view, the same keys, or the same scope.
        |user| format!("project IN (SELECT team FROM members WHERE member = {})", 100 + user),
        |user| {
            format!("project IN (SELECT project FROM team_projects WHERE team = 1) AND id + 0 <> -1 - {user}")
        },
        |_| "project IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)".to_owned(),
    ];
    for permission in permissions {
        let world = team_with(ROWS);
        world.commit((0..12).map(join));
        world.commit((0..120).map(|it| put(MEMBERS, 100 + it, it % 10, 100 + it / 10)));
        let (serve, mut channels) = (world.serve(config()).await, Vec::new());
        for user in 0..12 {
            channels.push(online(&world, &serve, &permission(user)).await);
            assert!(user != 3 || derived(&channels) == 4, "{}", permission(user));
        }
        assert!(!channels[11].is_derived(0), "{}", permission(11));
        heartbeats(&world, &mut channels, 25).await;
        assert_eq!(derived(&channels), 0, "{}", permission(0));
        let distinct = if permission(0) == permission(1) { 1 } else { 12 };
        assert_eq!(serve.status().subscriptions, distinct, "{}", permission(0));

        let end = world.commit([(TASKS, 0, None)]);
        for channel in &mut channels {
            assert_eq!(
                sent_through(channel, end).await,
                Ok(vec![(Operation::Delete, 0), (Operation::Insert, 2)])
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_team_of_few_rows_keeps_its_lenses_until_it_gains_more() {
    let world = team_with(ROWS / 10);
    world.commit((0..12).map(join));
    let (serve, mut channels) = (world.serve(config()).await, Vec::new());
    for user in 0..12 {
        channels.push(online(&world, &serve, &visible_to(user)).await);
    }
    heartbeats(&world, &mut channels, 25).await;
    assert_eq!(derived(&channels), 12);
    world.commit((ROWS / 10..ROWS).map(|task| put(TASKS, task, task % 10, 0)));
    heartbeats(&world, &mut channels, 25).await;
    assert_eq!(derived(&channels), 0);
}

#[tokio::test(start_paused = true)]
async fn members_who_resume_on_another_node_are_weighed_too() {
    let world = team_with(ROWS);
    world.commit((0..12).map(join));
    let (serve, mut channels) = (world.serve(config()).await, vec![]);
    channels.push(online(&world, &serve, &visible_to(0)).await);
    for user in 1..12 {
        channels
            .push(channel_of(&world, &serve, &format!("{} NARROWED BY {WINDOW}", visible_to(user))).await);
    }
    assert_eq!(derived(&channels), 4);
}

/// The feeds of users who have no rows yet.
async fn outsiders(serve: &Serve, users: i64, text: &str) -> Vec<Feed> {
    let mut feeds = Vec::new();
    for user in 0..users {
        let (_, mut feed) = open(&screen(serve, user, text).await).await;
        assert!(feed.next().await.unwrap().current);
        feeds.push(feed);
    }
    feeds
}

/// How many different copies of the first row the feeds are given. None is read further meanwhile, like a slow client's.
async fn copies_given(feeds: &mut [Feed]) -> usize {
    let first = async |feed: &mut Feed| loop {
        let events = feed.next().await.unwrap().events;
        if !events.is_empty() {
            break events;
        }
    };
    let chunks = join_all(feeds.iter_mut().map(first)).await;
    let mut addresses = Vec::from_iter(chunks.iter().map(|it| Arc::as_ptr(&it[0].candidate)));
    addresses.sort_unstable();
    addresses.dedup();
    addresses.len()
}

#[tokio::test(start_paused = true)]
async fn many_who_join_at_once_share_the_teams_rows() {
    let world = team_with(ROWS);
    let serve = world.serve(config()).await;
    let mut feeds = outsiders(&serve, 200, "assignee + 0 >= 0").await;
    world.commit((0..200).map(join));
    let copies = copies_given(&mut feeds).await;
    assert!(copies <= 2 * Tuning::default().crossings.get(), "{copies}");
}

#[tokio::test(start_paused = true)]
async fn what_lenses_keep_for_slow_clients_after_a_gap_is_charged_and_has_a_bound() {
    let (world, account) = (team_with(ROWS), Account::new(8 << 30));
    let mut tuning = Tuning::default();
    tuning.crossings = Threshold::new(1);
    let config =
        Config { account: account.clone(), page_bytes: 256 << 10, buffer_bytes: 4 << 20, tuning, ..config() };
    let serve = world.serve(config).await;
    let mut feeds = outsiders(&serve, 100, "assignee + 0 >= 0").await;
    world.commit((0..100).map(join));
    let before = account.used();
    let copies = copies_given(&mut feeds).await;
    assert!((2..30).contains(&copies), "{copies}");
    let held = account.used();
    assert!(held > before + (2 << 20), "{before} {held}");
    for feed in &mut feeds {
        feed.now().await.unwrap();
    }
    assert!(account.used() < held - (2 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_hot_row_that_a_query_lacks_causes_no_refetch() {
    for text in ["id + 0 = 1", WINDOW] {
        let world = team_with(ROWS);
        world.commit([join(0)]);
        let serve = world.serve(Config::default()).await;
        let mut channel = channel_of(&world, &serve, &format!("{} NARROWED BY {text}", visible_to(0))).await;
        for tenth in 0..50 {
            world.commit_each((0..300).map(|version| put(TASKS, 500, 0, 300 * tenth + version)));
            sleep(Duration::from_millis(100)).await;
        }
        let end = world.commit([put(TASKS, 1, 1, 5)]);
        assert_eq!(sent_through(&mut channel, end).await, Ok(vec![(Operation::Update, 1)]));
        assert!(!channel.is_derived(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_derived_query_that_loses_ground_to_its_own_hot_row_refetches_within_seconds() {
    let world = team_with(ROWS);
    world.commit([join(0)]);
    let serve = world.serve(Config { page_bytes: 4 << 10, cached_row_bytes: 0, ..Config::default() }).await;
    let mut channel = channel_of(&world, &serve, &format!("{} NARROWED BY id < 7", visible_to(0))).await;
    world.0.lock().resume_delay = Duration::from_secs(1);
    let heat = tokio::spawn(async move {
        for tenth in 0..200 {
            world.commit_each((0..300).map(|version| put(TASKS, 0, 0, 300 * tenth + version)));
            sleep(Duration::from_millis(100)).await;
        }
    });
    sleep(Duration::from_secs(3)).await;
    let began = Instant::now();
    assert_eq!(sent_through(&mut channel, Position(u64::MAX)).await, Err(Refusal::Refetch("too_far_behind")));
    assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
    heat.abort();
}

#[tokio::test(start_paused = true)]
async fn a_window_over_many_groups_keeps_only_the_keys_of_its_last_rows() {
    for replica in [ReplicaMode::Default, ReplicaMode::Full] {
        let (world, account) = (kestrel(), Account::new(8 << 30));
        world.commit((0..100).map(|project| put(TEAM_PROJECTS, project, 1, project)).chain([join(0)]));
        world.commit((0..2000).map(|task| put(TASKS, task, task % 100, 1_000_000_000_000_000 + task)));
        let serve = world.serve(Config { account: account.clone(), ..Config::default() }).await;
        let filter = format!("{} NARROWED BY id + 0 > -9 ORDER BY id LIMIT 1000", visible_to(0));
        let window = Shape { replica, ..shape("tasks", &filter) };
        let (_, mut first) = open(&serve.subscribe(&window).await.unwrap()).await;
        let before = account.used();
        let (_, _second) = open(&serve.subscribe(&window).await.unwrap()).await;
        // A row's assignee alone takes sixteen bytes.
        assert!(account.used() - before < 16 * 1000, "{}", account.used() - before);

        world.0.lock().reads = 0;
        let end = world.commit([put(TASKS, -1, 0, 0)]);
        let chunk = loop {
            let chunk = first.next().await.unwrap();
            if !chunk.events.is_empty() {
                break chunk;
            }
        };
        let deleted = values(chunk.events[1].candidate.before.as_ref().unwrap());
        assert_eq!(deleted.get(2).is_some_and(Option::is_some), replica == ReplicaMode::Full);
        assert_eq!((chunk.through, deleted[0], world.0.lock().reads), (Some(end), Some(999), 0));
        let end = world.commit([(TASKS, -1, None)]);
        assert_eq!(
            changes_through(&mut first, end).await,
            Ok(vec![(Operation::Delete, -1), (Operation::Insert, 999)])
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "each member decides each row")]
async fn known_issue_an_import_costs_each_member_of_a_team_who_counts_it() {
    let mut costs = Vec::new();
    for members in [8, 32] {
        let (world, work) = (team_with(ROWS), Metric::named("sharedview_engine_work_total"));
        let _recorder = metrics::set_default_local_recorder(&work);
        world.commit((0..members).map(join));
        let (serve, mut feeds) = (world.serve(config()).await, Vec::new());
        for user in 0..members {
            let grouping = Grouping::new(None, Some("count(*)"), None).unwrap();
            let filter = format!("{} NARROWED BY assignee + 0 >= 0", visible_to(user));
            let count = serve.subscribe(&Shape { grouping, ..shape("tasks", &filter) }).await.unwrap();
            feeds.push(count.follow_to_send(count.first_sync(LATEST, None).await.unwrap().at));
            while !feeds.last_mut().unwrap().next().await.unwrap().current {}
        }
        let before = work.count();
        let end = world.commit((ROWS..20 * ROWS).map(|task| put(TASKS, task, task % 10, 0)));
        for feed in &mut feeds {
            while feed.next().await.unwrap().through < Some(end) {}
        }
        costs.push(work.count() - before);
    }
    assert!(costs[1] < 2 * costs[0], "each member decides each row: {costs:?}");
}
