//! What a narrowed query costs, and when it gets a subscription of its own. The simulation's `screens` checks its answers.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use sv_engine::LATEST;
use sv_fixtures::Metric;
use sv_model::{Position, Row};
use sv_serve::{Channel, Config, Feed, Operation, Refusal, Serve, Subscription, Update};

use crate::channels::{synced, tasks};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::{shape, values};

fn with_lenses() -> Config {
    Config { derives_narrowed_queries: true, ..Config::default() }
}

/// One of a user's screens: the tasks that they may see, narrowed by the text.
pub async fn screen(serve: &Serve, user: i64, text: &str) -> Subscription {
    serve.subscribe(&shape("tasks", &format!("{} NARROWED BY {text}", visible_to(user)))).await.unwrap()
}

fn id(row: &Row) -> i64 {
    values(row)[0].unwrap()
}

/// The ids in a first sync, and the feed that follows it.
pub async fn open(subscription: &Subscription) -> (Vec<i64>, Feed) {
    let mut page = subscription.first_sync(LATEST, None).await.unwrap();
    let mut ids = Vec::from_iter(page.rows.iter().map(id));
    while let Some(more) = page.more {
        page = subscription.first_sync(page.at, Some(more)).await.unwrap();
        ids.extend(page.rows.iter().map(id));
    }
    (ids, subscription.follow_to_send(page.at))
}

pub async fn changes_through(feed: &mut Feed, end: Position) -> Result<Vec<(Operation, i64)>, Refusal> {
    let mut changes = Vec::new();
    loop {
        let chunk = feed.next().await?;
        for event in chunk.events.iter() {
            let row = event.candidate.after.as_ref().or(event.candidate.before.as_ref());
            changes.push((event.operation, id(row.unwrap())));
        }
        if chunk.through.is_some_and(|through| through >= end) {
            return Ok(changes);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn all_of_a_users_screens_share_one_subscription_and_a_change_inside_a_window_reads_nothing() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit((10..20).map(|task| put(TASKS, task, 7, task)));
    let serve = world.serve(with_lenses()).await;
    let mut feeds = Vec::new();
    for least in 10..15 {
        let text = format!("assignee + 0 >= {least} ORDER BY id LIMIT 2");
        let (ids, feed) = open(&screen(&serve, 1, &text).await).await;
        assert_eq!(ids, [least, least + 1]);
        feeds.push(feed);
    }
    assert_eq!(serve.status().subscriptions, 1);

    world.0.lock().reads = 0;
    let end = world.commit([put(TASKS, 1, 7, 50)]);
    for (feed, last) in feeds.iter_mut().zip(11..) {
        let changes = changes_through(feed, end).await.unwrap();
        assert_eq!(changes, [(Operation::Insert, 1), (Operation::Delete, last)]);
    }
    assert_eq!(world.0.lock().reads, 0);
}

#[tokio::test(start_paused = true)]
async fn a_window_is_refilled_from_the_position_of_the_change_that_emptied_it() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit((10..20).map(|task| put(TASKS, task, 7, 1)));
    let serve = world.serve(with_lenses()).await;
    let (_, mut feed) = open(&screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 2").await).await;
    world.commit([put(TASKS, 10, 7, 2)]);
    let end = world.commit([(TASKS, 12, None)]);
    let (gone, come) = (Operation::Delete, Operation::Insert);
    assert_eq!(
        changes_through(&mut feed, end).await.unwrap(),
        [(gone, 10), (come, 12), (gone, 12), (come, 13)]
    );
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_live_window_waits_out_the_store_for_as_long_as_a_subscription_does() {
    for (seconds, expected) in
        [(88, Some(vec![(Operation::Delete, 10), (Operation::Insert, 12)])), (93, None)]
    {
        let world = kestrel();
        world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
        world.commit((10..20).map(|task| put(TASKS, task, 7, 1)));
        let serve = world.serve(Config { cached_row_bytes: 0, ..with_lenses() }).await;
        let (_, mut feed) = open(&screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 2").await).await;
        assert!(feed.next().await.unwrap().current);
        world.0.lock().store_is_away = true;
        let end = world.commit([put(TASKS, 10, 7, 2)]);
        let client = tokio::spawn(async move { changes_through(&mut feed, end).await });
        pass_time(&world, seconds).await;
        world.0.lock().store_is_away = false;
        pass_time(&world, 2).await;
        assert_eq!(client.await.unwrap().ok(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_grant_gives_a_window_only_the_rows_that_enter_it() {
    let world = kestrel();
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit((0..20_000).map(|task| put(TASKS, task, 7, 1)));
    let config = Config { page_bytes: 4 << 10, buffer_bytes: 16 << 10, ..with_lenses() };
    let serve = world.serve(config).await;
    let (ids, mut feed) = open(&screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 2").await).await;
    assert!(ids.is_empty());
    world.0.lock().reads = 0;
    let end = world.commit([put(MEMBERS, 1, 1, 1)]);
    let changes = changes_through(&mut feed, end).await.unwrap();
    assert_eq!(changes, [(Operation::Insert, 0), (Operation::Insert, 1)]);
    // The grant's rows are over a hundred pages.
    assert!(world.0.lock().reads < 20, "{} reads", world.0.lock().reads);
}

#[tokio::test(start_paused = true)]
async fn a_filter_that_fails_on_a_row_ends_that_screen_alone() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7), put(TASKS, 10, 7, 1)]);
    let serve = world.serve(with_lenses()).await;
    let (_, mut dividing) = open(&screen(&serve, 1, "10 / assignee > 0").await).await;
    let (_, mut other) = open(&screen(&serve, 1, "assignee + 0 < 5").await).await;
    let end = world.commit([put(TASKS, 11, 7, 0)]);
    assert!(changes_through(&mut dividing, end).await.is_err());
    assert_eq!(changes_through(&mut other, end).await.unwrap(), [(Operation::Insert, 11)]);
}

#[tokio::test(start_paused = true)]
async fn a_screen_goes_on_with_its_own_subscription_when_its_user_may_see_too_many_groups() {
    let world = kestrel();
    world.commit((0..20_000).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    world.commit([put(MEMBERS, 1, 1, 1), put(TASKS, 10, 4321, 1)]);
    let serve = world.serve(with_lenses()).await;
    let subscription = screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 2").await;
    assert_eq!(serve.status().subscriptions, 1);
    let (ids, mut feed) = open(&subscription).await;
    assert_eq!((ids, serve.status().subscriptions), (vec![10], 2));
    let end = world.commit([put(TASKS, 9, 17, 1)]);
    assert_eq!(changes_through(&mut feed, end).await.unwrap(), [(Operation::Insert, 9)]);
}

#[tokio::test(start_paused = true)]
async fn a_query_that_many_clients_of_a_crowded_shape_open_gets_one_subscription() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    let serve = world.serve(with_lenses()).await;
    let mut clients = Vec::new();
    for assignee in 0..300 {
        clients.push(screen(&serve, 1, &format!("assignee + 0 = {assignee}")).await);
    }
    assert_eq!(serve.status().subscriptions, 1);
    for _ in 0..50 {
        clients.push(screen(&serve, 1, "assignee + 0 < 0").await);
    }
    assert_eq!(serve.status().subscriptions, 2);
}

#[tokio::test(start_paused = true)]
async fn a_list_of_the_newest_rows_reads_once_however_many_enter_it() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit((0..50).map(|task| put(TASKS, task, 7, 1)));
    let serve = world.serve(Config { cached_row_bytes: 0, ..with_lenses() }).await;
    let (_, mut feed) = open(&screen(&serve, 1, "assignee + 0 = 1 ORDER BY id DESC LIMIT 50").await).await;
    world.0.lock().reads = 0;
    for task in 50..300 {
        let changes = changes_through(&mut feed, world.commit([put(TASKS, task, 7, 1)])).await.unwrap();
        assert_eq!(changes, [(Operation::Delete, task - 50), (Operation::Insert, task)]);
    }
    assert_eq!(world.0.lock().reads, 1);
}

#[tokio::test(start_paused = true)]
async fn a_list_of_the_newest_rows_that_has_been_resumed_reads_once_too() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    let start = world.commit((0..100).map(|task| put(TASKS, task, 7, 1)));
    let serve = world.serve(with_lenses()).await;
    let mut feed =
        screen(&serve, 1, "assignee + 0 = 1 ORDER BY id DESC LIMIT 50").await.follow_to_send(start);
    let refills = Metric::named("sharedview_window_refills_total");
    let _recording = metrics::set_default_local_recorder(&refills);
    for task in 100..200 {
        let changes = changes_through(&mut feed, world.commit([put(TASKS, task, 7, 1)])).await.unwrap();
        assert_eq!(changes, [(Operation::Delete, task - 50), (Operation::Insert, task)]);
    }
    assert_eq!(refills.count(), 1);
}

/// Without the row cache it reads twice to find that out, and then keeps its margin whole.
#[tokio::test(start_paused = true)]
async fn a_window_does_not_read_again_for_rows_that_leave_and_come_back() {
    for (cached_row_bytes, expected) in [(64 << 20, 0), (0, 2)] {
        let refills = Metric::named("sharedview_window_refills_total");
        let _recording = metrics::set_default_local_recorder(&refills);
        let world = kestrel();
        world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
        world.commit((0..100).map(|task| put(TASKS, task, 7, 1)));
        let serve = world.serve(Config { cached_row_bytes, ..with_lenses() }).await;
        let (_, mut feed) = open(&screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 50").await).await;
        let (gone, come) = (Operation::Delete, Operation::Insert);
        for task in 0..50 {
            for (assignee, [own, other]) in [(2, [gone, come]), (1, [come, gone])] {
                let end = world.commit([put(TASKS, task, 7, assignee)]);
                assert_eq!(changes_through(&mut feed, end).await.unwrap(), [(own, task), (other, 50)]);
            }
        }
        assert_eq!(refills.count(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn queries_that_rest_in_a_channel_hear_of_a_row_that_comes_or_goes_and_share_its_message() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    let serve = world.serve(with_lenses()).await;
    let mut channel = Channel::open(&serve).unwrap();
    let filters = (0..100).map(|assignee| format!("assignee = {assignee}"));
    for (id, filter) in (0..).zip(["true".into()].into_iter().chain(filters)) {
        let text = format!("{} NARROWED BY {filter} ORDER BY id LIMIT 5", visible_to(1));
        channel.resume(id, tasks(&serve, &text), synced(&serve, &text).await);
    }
    channel.next().await.unwrap();
    assert!((0..=100).all(|id| channel.is_derived(id)));
    for assignee in 0..100 {
        assert!(channel.next().now_or_never().is_none());
        let position = world.commit([put(TASKS, 1, 7, assignee.into())]);
        let Ok(Update::Changes(changes, Some(checkpoint))) = channel.next().await else { panic!() };
        let heard = Vec::from_iter(changes.iter().map(|it| (it.id, it.events()[0].operation)));
        let expected = match assignee {
            0 => vec![(0, Operation::Insert), (1, Operation::Insert)],
            _ => {
                vec![(0, Operation::Update), (assignee, Operation::Delete), (assignee + 1, Operation::Insert)]
            }
        };
        assert_eq!((heard, checkpoint.position), (expected, position));
        assert!(Arc::ptr_eq(&changes[0].events()[0].candidate, &changes[1].events()[0].candidate));
    }
}

/// Its scope's tail forgets those changes meanwhile, and the last two are delivered before the channel is polled.
#[tokio::test(start_paused = true)]
async fn a_channel_is_not_woken_for_changes_that_pass_none_of_its_guards_and_has_nothing_to_catch_up_on() {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    let serve = world.serve(Config { cached_row_bytes: 0, ..with_lenses() }).await;
    let mut channel = Channel::open(&serve).unwrap();
    let text = format!("{} NARROWED BY assignee = 1", visible_to(1));
    let _other = screen(&serve, 1, "true ORDER BY id LIMIT 5").await;
    channel.resume(0, tasks(&serve, &text), synced(&serve, &text).await);
    channel.next().await.unwrap();
    assert!(channel.is_derived(0));
    let wakes = Arc::new(Wakes::default());
    let waker = Waker::from(wakes.clone());
    assert!(pin!(channel.next()).poll(&mut Context::from_waker(&waker)).is_pending());
    let former = wakes.0.load(Relaxed);
    for task in 0..40 {
        world.commit([put(TASKS, task, 7, 2)]);
        pass_time(&world, 1).await;
    }
    assert_eq!(wakes.0.load(Relaxed), former);
    for (task, assignee) in [(40, 1), (41, 2)] {
        world.commit([put(TASKS, task, 7, assignee)]);
        pass_time(&world, 1).await;
    }
    assert_eq!(wakes.0.load(Relaxed), former + 1);
    world.0.lock().reads = 0;
    let Ok(Update::Changes(changes, Some(_))) = channel.next().await else { panic!() };
    let rows = changes[0].events().iter().map(|event| id(event.candidate.after.as_ref().unwrap()));
    assert_eq!(Vec::from_iter(rows), [40]);
    assert_eq!(world.0.lock().reads, 0);
}

#[derive(Default)]
struct Wakes(AtomicUsize);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_client_comes_back_is_read_again_only_if_the_client_lacks_what_it_was_sent() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit((10..20).map(|task| put(TASKS, task, 7, 1)));
    let serve = world.serve(Config { cached_row_bytes: 0, ..with_lenses() }).await;
    let list = || screen(&serve, 1, "assignee + 0 = 1 ORDER BY id LIMIT 2");
    let (_, mut feed) = open(&list().await).await;
    let (gone, come) = (Operation::Delete, Operation::Insert);
    let first = world.commit([put(TASKS, 9, 7, 1)]);
    changes_through(&mut feed, first).await.unwrap();
    let second = world.commit([put(TASKS, 8, 7, 1)]);
    for reads in [0, 1] {
        serve.park(&mut feed);
        feed = list().await.follow_to_send(first);
        world.0.lock().reads = 0;
        assert_eq!(changes_through(&mut feed, second).await.unwrap(), [(come, 8), (gone, 10)]);
        assert_eq!(world.0.lock().reads, reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_of_one_project_does_not_wait_for_the_rows_of_another_that_its_user_gains() {
    let world = kestrel();
    world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7), put(TASKS, 10, 8, 1)]);
    let serve = world.serve(with_lenses()).await;
    let (_, mut one) = open(&screen(&serve, 1, "project = 7").await).await;
    let (_, mut all) = open(&screen(&serve, 1, "assignee + 0 = 1").await).await;
    assert!(one.next().await.unwrap().current && all.next().await.unwrap().current);
    world.0.lock().rows_are_away = Some(Duration::from_secs(5));
    world.commit([put(TEAM_PROJECTS, 2, 1, 8)]);
    let end = world.commit([put(TASKS, 11, 7, 1)]);
    let [one, all] =
        [one, all].map(|mut feed| tokio::spawn(async move { changes_through(&mut feed, end).await }));
    pass_time(&world, 2).await;
    assert_eq!((one.is_finished(), all.is_finished()), (true, false));
    assert_eq!(one.await.unwrap().unwrap(), [(Operation::Insert, 11)]);

    world.0.lock().rows_are_away = None;
    pass_time(&world, 10).await;
    assert_eq!(all.await.unwrap().unwrap(), [(Operation::Insert, 10), (Operation::Insert, 11)]);
    assert_eq!(serve.status().subscriptions, 1);
}
