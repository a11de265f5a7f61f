//! What it costs to open the queries of a screen, and to come back to them.

use sv_model::Position;
use sv_query::{Narrowing, Shape, Window};
use sv_serve::{Admitted, Config, Received, Refusal, Resumption, Serve, admit};

use crate::stories::{TASKS, TEAM_PROJECTS, kestrel, pass_time, put};
use crate::world::{shape, values};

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
    // So many changes have the image made anew, and they must then be undone.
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
    for (assignee, changes, needs_store) in [(0, 1, true), (1, 100, false), (2, 100, false), (3, 200, true)] {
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
    let serve = world.serve(Config { hot_group_bytes: 8 << 20, ..Config::default() }).await;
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
        (world.serve(Config { hot_group_bytes: 0, ..Config::default() }).await, Vec::new());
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
