//! What things cost and who waits for whom, which the random test cannot see.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use sv_model::TableId;
use sv_ports::{Ingest, Tab};
use sv_serve::{Config, Feed, Operation, Refusal, Serve};
use tokio::time::sleep;

use crate::world::{Values, World, shape, values};

pub const TASKS: u32 = 0;
pub const TEAM_PROJECTS: u32 = 1;
pub const MEMBERS: u32 = 2;

pub fn kestrel() -> Arc<World> {
    World::new(&[
        ("tasks", &["id", "project", "assignee"]),
        ("team_projects", &["id", "team", "project"]),
        ("members", &["id", "team", "member"]),
    ])
}

pub fn put(table: u32, id: i64, a: i64, b: i64) -> (u32, i64, Option<Values>) {
    (table, id, Some(vec![Some(a), Some(b)]))
}

pub fn visible_to(user: i64) -> String {
    let teams = format!("SELECT team FROM members WHERE member = {user}");
    format!("project IN (SELECT project FROM team_projects WHERE team IN ({teams}))")
}

pub async fn live(serve: &Serve, filter: &str) -> Feed {
    let subscription = serve.subscribe(&shape("tasks", filter)).await.unwrap();
    let mut feed = subscription.follow(subscription.head());
    while !feed.next().await.unwrap().current {}
    feed
}

/// What a client would be sent without waiting.
fn received(feed: &mut Feed) -> Vec<(Operation, i64)> {
    let Some(chunk) = tokio::task::unconstrained(feed.next()).now_or_never() else { return Vec::new() };
    let id = |row: &Option<sv_model::Row>| values(row.as_ref().unwrap())[0].unwrap();
    chunk.unwrap().events.iter().map(|event| (event.operation, id(&event.candidate.after))).collect()
}

pub async fn pass_time(world: &World, seconds: u64) {
    for _ in 0..seconds * 2 {
        world.commit([]);
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_storm_is_one_read_and_does_not_hold_up_a_bystander() {
    let world = kestrel();
    world.commit((0..500).map(|user| put(MEMBERS, user, 1, user)).chain([put(TASKS, 70, 7, 0)]));
    let serve = world.serve(Config::default()).await;
    let mut team = Vec::new();
    for user in 0..500 {
        team.push(live(&serve, &visible_to(user)).await);
    }
    let mut bystander = live(&serve, "assignee = 9").await;
    world.0.lock().reads = 0;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(1)));

    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit([put(TASKS, 71, 7, 9)]);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(received(&mut bystander), [(Operation::Insert, 71)]);
    assert_eq!(received(&mut team[0]), []);

    pass_time(&world, 2).await;
    assert!(team.iter_mut().all(|feed| received(feed) == [(Operation::Insert, 70), (Operation::Insert, 71)]));
    assert_eq!(world.0.lock().reads, 1);
}

#[tokio::test(start_paused = true)]
async fn a_flip_under_many_assignees_is_routed_by_its_rows_and_stays_in_order() {
    let world = kestrel();
    world.commit((0..100).map(|user| put(MEMBERS, user, 1, user)));
    world.commit([put(TEAM_PROJECTS, 0, 1, 6), put(TASKS, 70, 7, 42)]);
    let serve = world.serve(Config::default()).await;
    let mut feeds = Vec::new();
    for user in 0..100 {
        feeds.push(live(&serve, &format!("assignee = {user} AND {}", visible_to(user))).await);
    }
    world.0.lock().reads = 0;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(1)));

    let before_flip = world.0.lock().database.position;
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit([put(TASKS, 60, 6, 42)]);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(received(&mut feeds[42]), []);
    assert_eq!(feeds[0].now().await.unwrap().through, Some(before_flip));

    pass_time(&world, 2).await;
    assert_eq!(received(&mut feeds[42]), [(Operation::Insert, 70), (Operation::Insert, 60)]);
    assert!(feeds.iter_mut().all(|feed| received(feed).is_empty()));
    assert_eq!(world.0.lock().reads, 1);
}

#[tokio::test(start_paused = true)]
async fn clients_that_fail_over_together_share_the_work() {
    let world = kestrel();
    let left_at = world.commit([put(MEMBERS, 0, 1, 0), put(TASKS, 70, 7, 0)]);
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    let serve = world.serve(Config::default()).await;
    let subscription = serve.subscribe(&shape("tasks", &visible_to(0))).await.unwrap();
    world.0.lock().delay = Some(Box::new(|| Duration::from_millis(5)));

    let resume = async |_| subscription.follow(left_at).next().await.unwrap();
    let chunks = futures::future::join_all((0..1000).map(resume)).await;
    assert!(chunks.iter().all(|chunk| chunk.current && chunk.events.len() == 1));
    // Two views are each loaded and extended, and then come the changes and the move.
    assert_eq!(world.0.lock().reads, 6);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_readers_hold_expires_so_that_history_levels_off() {
    let world = kestrel();
    world.commit([put(MEMBERS, 0, 1, 0), put(TEAM_PROJECTS, 0, 1, 6), put(TASKS, 60, 6, 0)]);
    let serve = world.serve(Config { lease: Duration::from_secs(5), ..Config::default() }).await;
    let _loaded = live(&serve, &visible_to(0)).await;
    let subscription = serve.subscribe(&shape("tasks", &visible_to(0))).await.unwrap();
    let mut stall = Some(Duration::from_secs(60));
    world.0.lock().delay = Some(Box::new(move || stall.take().unwrap_or_default()));
    let at = subscription.head();
    let stalled = tokio::spawn(async move { subscription.first_sync(at, None).await });

    let mut sizes = Vec::new();
    for second in 0..59 {
        pass_time(&world, 1).await;
        world.commit((1..100).map(|id| put(TEAM_PROJECTS, id, 1, 1000 + second * 100 + id)));
        sizes.push(serve.status().view_bytes);
    }
    assert!(sizes[58] < sizes[10] * 5 / 4, "{sizes:?}");
    pass_time(&world, 2).await;
    assert_eq!(stalled.await.unwrap().unwrap().rows.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_subscription_lingers_and_then_its_views_are_freed() {
    let world = kestrel();
    world.commit((0..1000).map(|id| put(TEAM_PROJECTS, id, 1, id)).chain([put(MEMBERS, 0, 1, 0)]));
    let serve = world.serve(Config::default()).await;
    let _other = live(&serve, &visible_to(5)).await;
    let before = serve.status().view_bytes;
    drop(live(&serve, &visible_to(0)).await);
    pass_time(&world, 50).await;
    assert_eq!(serve.status().subscriptions, 2);
    pass_time(&world, 70).await;
    assert_eq!((serve.status().subscriptions, serve.status().view_bytes), (1, before));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_hears_nothing_lets_its_clients_go() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let mut feed = live(&serve, "assignee = 1").await;
    assert!(matches!(feed.next().await, Err(Refusal::Unavailable(_))));
    assert!(serve.health().is_err());
    pass_time(&world, 1).await;
    assert!(serve.health().is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_new_schema_version_of_an_inner_table_ends_only_those_who_read_it() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let (mut nested, mut plain) = (live(&serve, &visible_to(0)).await, live(&serve, "assignee = 1").await);
    world.delete_shape(TableId(MEMBERS), None).await.unwrap();
    assert_eq!(nested.next().await.unwrap_err(), Refusal::Refetch("schema"));
    assert!(plain.now().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn long_lists_are_refused_once_they_fill_their_memory_and_let_in_when_it_is_free() {
    let world = kestrel();
    let serve = world.serve(Config { view_bytes: 100_000, ..Config::default() }).await;
    let list = |first: i64| {
        let items: Vec<_> = (first..first + 200).map(|item| item.to_string()).collect();
        shape("tasks", &format!("assignee IN ({})", items.join(",")))
    };
    let admitted = [serve.subscribe(&list(0)).await.unwrap(), serve.subscribe(&list(1)).await.unwrap()];
    assert!(matches!(serve.subscribe(&list(2)).await, Err(Refusal::Unavailable(_))));
    drop(admitted);
    pass_time(&world, 2).await;
    assert!(serve.subscribe(&list(2)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn subscriptions_that_are_hydrated_at_once_each_pay_for_their_own_views() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    world.commit([put(MEMBERS, 1, 10, 1), put(MEMBERS, 2, 20, 2), put(MEMBERS, 3, 30, 2)]);
    let mut subscriptions = Vec::new();
    for user in 1..=3 {
        subscriptions.push(serve.subscribe(&shape("tasks", &visible_to(user))).await.unwrap());
    }
    futures::future::try_join_all(subscriptions.iter().map(|it| it.hydrate())).await.unwrap();
    // Each reads the user's memberships, and then the projects of each team.
    assert_eq!(Vec::from_iter(subscriptions.iter().map(|it| it.take_source_bytes())), [2, 3, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_request_with_a_tab_pays_for_its_views_and_rows_and_not_for_those_of_another_client() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    world.commit([put(MEMBERS, 1, 10, 1), put(TEAM_PROJECTS, 1, 10, 100)]);
    let free = serve.subscribe(&shape("tasks", &visible_to(1))).await.unwrap();
    let (mut metered, (tab, mut charges)) = (free.clone(), Tab::open());
    metered.charge_to(tab);
    metered.hydrate().await.unwrap();
    assert_eq!([Tab::take_sum(&mut charges), free.take_source_bytes()], [2, 0]);
    tokio::try_join!(metered.first_sync(free.head(), None), free.first_sync(free.head(), None)).unwrap();
    assert_eq!([Tab::take_sum(&mut charges), free.take_source_bytes()], [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_join_is_undone_gets_the_outcome_of_another() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    world.0.lock().undoes_next_join = true;
    let refusal = serve.subscribe(&shape("dropped", "id = 1")).await.err();
    assert!(matches!(refusal, Some(Refusal::Invalid(_))), "{refusal:?}");
    assert!(!world.0.lock().undoes_next_join);
}
