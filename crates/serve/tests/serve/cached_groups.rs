//! What it costs to open the queries of a screen, and to come back to them.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Change, Position, Row, TableId};
use sv_query::{Narrowing, Shape, Window};
use sv_serve::{Admitted, Config, Received, Refusal, Resumption, Serve, admit};
use tokio::time::sleep;

use crate::stories::{TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put};
use crate::world::{World, shape, values};

/// The last three tasks of two projects that pass a client's filter.
fn newest(filter: &str) -> Shape {
    Shape {
        window: Window::new(Some("id DESC".into()), Some("3")).unwrap(),
        narrowing: Some(Box::new(Narrowing { filter: Some(filter.into()), ..Narrowing::default() })),
        ..shape("tasks", "project IN (1, 2)")
    }
}

async fn ids(serve: &Serve, shape: Shape, at: Position) -> Vec<i64> {
    let page = serve.subscribe(&shape).await.unwrap().first_sync(at, None).await.unwrap();
    page.rows.iter().map(|row| values(row)[0].unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn other_queries_of_the_same_groups_need_no_store_at_any_later_position() {
    let world = kestrel();
    world.commit((0..40).map(|id| put(TASKS, id, 1 + id % 2, id % 10)));
    let serve = world.serve(Config::default()).await;
    let first = serve.subscribe(&newest("assignee = 0")).await.unwrap().head();
    assert_eq!(ids(&serve, newest("assignee = 0"), first).await, [30, 20, 10]);
    let second = world.commit([put(TASKS, 31, 3, 1), put(TASKS, 32, 1, 1), (TASKS, 22, None)]);
    pass_time(&world, 1).await;
    world.0.lock().reads = 0;

    assert_eq!(ids(&serve, newest("assignee = 1"), second).await, [32, 21, 11]);
    assert_eq!(ids(&serve, newest("assignee = 2"), second).await, [12, 2]);
    // The cached rows are given these changes, which must then be undone.
    let last = (0..100).map(|version| world.commit([put(TASKS, 39, 2, 100 + version)])).max().unwrap();
    assert_eq!(ids(&serve, newest("assignee > 198"), last).await, [39]);
    assert_eq!(ids(&serve, newest("assignee IN (1, 9)"), first).await, [39, 31, 29]);
    assert_eq!(ids(&serve, Shape { window: None, ..newest("assignee = 2") }, first).await.len(), 4);
    let mut feed = serve.subscribe(&newest("assignee IN (2, 77)")).await.unwrap().follow(first);
    assert_eq!(feed.next().await.unwrap().events.len(), 3);
    assert_eq!(world.0.lock().reads, 0);
}

#[tokio::test(start_paused = true)]
async fn a_window_is_refetched_only_if_it_missed_many_changes_long_ago() {
    for (changes, seconds, is_refetched) in [(6, 40, false), (7, 5, false), (7, 40, true)] {
        let (world, shape) = (kestrel(), &newest("assignee >= 0"));
        world.commit([put(TASKS, 1, 1, 0)]);
        let serve = world.serve(Config { page_bytes: 32, ..Config::default() }).await;
        let offset = serve.subscribe(shape).await.unwrap().head();
        (1..=changes).for_each(|version| _ = world.commit([put(TASKS, 1, 1, version)]));
        pass_time(&world, seconds).await;
        let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
        let resume = |subscription, handle| async move {
            let admitted = Admitted::new(subscription, shape, handle, offset).await?;
            Ok(matches!(admitted.unless_missed(6).await, Err(Refusal::Refetch(_))))
        };
        assert_eq!(admit(&serve, shape, &client, resume).await.unwrap(), is_refetched);
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_group_is_followed_only_while_it_is_read() {
    let world = kestrel();
    world.commit((0..40).map(|id| put(TASKS, id, 1 + id % 2, id % 10)));
    let serve = world.serve(Config::default()).await;
    serve.subscribe(&newest("assignee = 0")).await.unwrap();
    for (assignee, changes, needs_store) in [(0, 1, true), (1, 200, false), (2, 200, false), (3, 400, true)] {
        let at = (0..changes).map(|version| world.commit([put(TASKS, 39, 2, 10 + version)])).max().unwrap();
        pass_time(&world, 1).await;
        world.0.lock().reads = 0;
        let rows = ids(&serve, newest(&format!("assignee = {assignee}")), at).await;
        assert_eq!(rows, [30, 20, 10].map(|id| id + assignee));
        assert_eq!(world.0.lock().reads > 0, needs_store, "after {changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_changes_do_not_have_a_group_that_is_too_large_fetched_again() {
    let world = kestrel();
    world.commit((0..20_000).map(|id| put(TASKS, id, 1, id % 10)));
    let serve = world.serve(Config { cached_row_bytes: 8 << 20, ..Config::default() }).await;
    serve.subscribe(&newest("assignee < 10")).await.unwrap();
    let mut reads = Vec::new();
    for round in 10..13 {
        let at = world.commit((0..200).map(|id| put(TASKS, id, 1, round)));
        pass_time(&world, 1).await;
        world.0.lock().reads = 0;
        assert_eq!(ids(&serve, newest(&format!("assignee < {round}")), at).await, [19_999, 19_998, 19_997]);
        reads.push(world.0.lock().reads);
    }
    assert!(reads[1].max(reads[2]) < reads[0], "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_project_that_moves_does_not_have_every_assignees_window_read_again() {
    let world = kestrel();
    world.commit((0..400).map(|id| put(TASKS, id, 7, id % 40)));
    let (serve, mut feeds) =
        (world.serve(Config { cached_row_bytes: 0, ..Config::default() }).await, Vec::new());
    for user in 0..40 {
        let filter =
            format!("assignee = {user} AND project IN (SELECT project FROM team_projects WHERE team = 1)");
        let window = Window::new(Some("id DESC".into()), Some("20")).unwrap();
        let subscription = serve.subscribe(&Shape { window, ..shape("tasks", &filter) }).await.unwrap();
        subscription.hydrate().await.unwrap();
        feeds.push(subscription.follow(subscription.head()));
    }
    pass_time(&world, 1).await;
    world.0.lock().reads = 0;
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    pass_time(&world, 1).await;
    for feed in &mut feeds {
        assert_eq!(feed.next().await.unwrap().events.len(), 10);
    }
    let reads = world.0.lock().reads;
    assert!(reads < 10, "{reads} reads");
}

/// Changes the members of a chat. Each list is a range of users.
fn change_chat(world: &World, id: u32, old: Option<[u32; 2]>, new: [u32; 2]) -> Position {
    let row = |[first, end]: [u32; 2]| {
        let members = Vec::from_iter((first..end).map(|user| user.to_string())).join(",");
        Row::new([&id.to_string(), &format!("{{{members}}}")].map(|cell| Some(cell.as_bytes())))
    };
    let change = Change { table: TableId(0), old: old.map(row), new: Some(row(new)) };
    world.0.lock().publish(|database| database.publish(vec![change], None, usize::MAX))
}

#[tokio::test(start_paused = true)]
async fn a_change_to_a_row_with_many_members_is_kept_once_for_all_of_them() {
    let world = World::new(&[("chats", &["id", "members"])]);
    for table in Arc::make_mut(&mut world.0.lock().database.catalog).tables.values_mut() {
        let members = &mut Arc::make_mut(table).columns[1];
        (members.ty.dimensions, members.hints.operators) = (1, vec!["@>".into()]);
    }
    change_chat(&world, 1, None, [1000, 1700]);
    change_chat(&world, 2, None, [1, 3]);
    // A copy of the change for each member would not fit.
    let serve = world.serve(Config { cached_row_bytes: 8 << 20, ..Config::default() }).await;
    // Each limit makes another subscription, which must read the user's group.
    let chats = async |user: u32, limit: u32| {
        let filter = format!("'{user}' = ANY (members) ORDER BY id LIMIT {limit}");
        let subscription = serve.subscribe(&shape("chats", &filter)).await.unwrap();
        assert!(world.0.lock().database.catalog.arrangements.values().all(|(it, _)| it.by.is_multivalued()));
        subscription.first_sync(subscription.head(), None).await.unwrap().rows.len()
    };
    for user in (1..4).chain(1000..1700) {
        chats(user, 5).await;
    }
    change_chat(&world, 1, Some([1000, 1700]), [1000, 1701]);
    change_chat(&world, 2, Some([1, 3]), [2, 4]);
    pass_time(&world, 1).await;
    world.0.lock().reads = 0;
    for (user, count) in [(1, 0), (2, 1), (3, 1), (1000, 1), (1699, 1)] {
        assert_eq!(chats(user, 4).await, count, "user {user}");
    }
    assert_eq!(world.0.lock().reads, 0, "a change was not kept");
}

#[tokio::test(start_paused = true)]
async fn a_lens_fills_its_groups_at_its_first_read_even_without_a_filter_that_the_cache_can_test() {
    let world = kestrel();
    world.commit((0..40).map(|id| put(TASKS, id, 1 + id % 2, id % 10)));
    let serve = world.serve(Config { derives_narrowed_queries: true, ..Config::default() }).await;
    let mut reads = Vec::new();
    for assignee in [1, 2] {
        let shape = Shape { window: None, ..newest(&format!("assignee + 0 = {assignee}")) };
        let at = serve.subscribe(&shape).await.unwrap().head();
        world.0.lock().reads = 0;
        assert_eq!(ids(&serve, shape, at).await.len(), 4);
        reads.push(world.0.lock().reads);
    }
    assert!(reads[0] > 0 && reads[1] == 0, "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn recent_changes_make_way_for_queries() {
    let (world, account) = (kestrel(), sv_limits::Account::new(2 << 20));
    let config = Config { account: account.clone(), cached_row_bytes: 0, ..Config::default() };
    let serve = world.serve(config).await;
    let _live = live(&serve, "project = 0").await;
    for id in 0..20_000 {
        world.commit([put(TASKS, id, 0, 1)]);
        sleep(Duration::from_millis(1)).await;
    }
    assert!(account.cached() > account.limit() / 2 && !account.is_full(), "{account:?}");
    let mut held = Vec::new();
    while let Ok(subscription) =
        serve.subscribe(&shape("tasks", &format!("project = {}", held.len() + 1))).await
    {
        held.push(subscription);
        assert!(held.len() < 5000, "subscriptions are not charged");
        world.commit([]);
        sleep(Duration::from_millis(5)).await;
    }
    assert!(held.len() > 500 && account.cached() < account.limit() / 8, "{} and {account:?}", held.len());
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_memory_is_full_keeps_its_queries_and_refuses_new_ones_until_there_is_room() {
    let (world, config) = (kestrel(), Config::default());
    let serve = world.serve(config.clone()).await;
    let _held = serve.subscribe(&shape("tasks", "project = 1")).await.unwrap();
    let mut rest = config.account.open(sv_limits::Class::Work);
    rest.record(config.account.limit());
    assert!(serve.subscribe(&shape("tasks", "project = 1")).await.is_ok());
    assert!(matches!(serve.subscribe(&shape("tasks", "project = 2")).await, Err(Refusal::Unavailable(_))));
    drop(rest);
    assert!(serve.subscribe(&shape("tasks", "project = 2")).await.is_ok());
}
