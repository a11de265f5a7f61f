//! A client that has been served is not stopped for good by something that a new client would not meet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{ColumnStatistics, Position, TableId};
use sv_ports::Ingest;
use sv_serve::{Config, Handle, Received, Refusal, Resumption, ScanPolicy, Serve, Subscription, admit};
use tokio::time::sleep;

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, put, visible_to};
use crate::world::{World, shape};

/// Follows the filter from a position, and returns why that fails.
async fn refusal(serve: &Serve, filter: &str, from: Position) -> Refusal {
    let mut feed = serve.subscribe(&shape("tasks", filter)).await.unwrap().follow(from);
    loop {
        match feed.next().await {
            Ok(chunk) => assert!(!chunk.current),
            Err(refusal) => return refusal,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_it_has_left_and_that_has_grown_too_large_makes_it_refetch() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let from = world.commit([put(MEMBERS, 0, 1, 7), put(TEAM_PROJECTS, 0, 1, 6), put(TASKS, 0, 6, 0)]);
    world.commit([(TEAM_PROJECTS, 0, None)]);
    world.commit((1..20).map(|id| put(TASKS, id, 6, 0)));
    world.0.lock().most_group_rows = Some(10);
    assert_eq!(refusal(&serve, &visible_to(7), from).await, Refusal::Refetch("unreadable"));
}

#[tokio::test(start_paused = true)]
async fn so_does_a_row_that_failed_the_filter_and_has_gone() {
    let (world, filter) = (kestrel(), "project = 6 AND 10 / assignee > 1");
    let serve = world.serve(Config::default()).await;
    let mut feed = live(&serve, filter).await;
    world.commit([put(TASKS, 0, 6, 0)]);
    world.commit([(TASKS, 0, None)]);
    assert_eq!(feed.next().await.unwrap_err(), Refusal::Refetch("unreadable"));
}

#[tokio::test(start_paused = true)]
async fn but_it_is_refused_if_starting_again_would_only_lead_to_another_refetch() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let from = world.commit((0..20).map(|id| put(TEAM_PROJECTS, id, 1, id)).chain([put(MEMBERS, 0, 1, 7)]));
    world.0.lock().most_group_rows = Some(10);
    assert!(matches!(refusal(&serve, &visible_to(7), from).await, Refusal::Invalid(_)));
}

/// Each has a subquery that fails on a project of team 0, but the query asks it only about project 6, or not at all.
fn guarded() -> [String; 4] {
    let projects = "SELECT project FROM team_projects WHERE 10 / team > 1";
    let unless_assigned = |test| format!("project = 6 AND CASE WHEN assignee > 0 THEN true ELSE {test} END");
    [
        format!("project IN (SELECT team FROM members WHERE member = 7 AND team IN ({projects}))"),
        format!("project = 6 AND project + 0 IN ({projects})"),
        unless_assigned(format!("project IN ({projects})")),
        unless_assigned(format!("project NOT IN ({projects} AND project > 6)")),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_row_that_its_query_never_reaches_does_not_even_make_it_refetch() {
    for filter in guarded() {
        let world = kestrel();
        let serve = world.serve(Config::default()).await;
        let from = world.commit([put(MEMBERS, 0, 6, 7), put(TEAM_PROJECTS, 0, 1, 6)]);
        let following = live(&serve, &filter).await;
        world.commit([put(TEAM_PROJECTS, 1, 0, 9)]);
        world.commit([put(TASKS, 0, 6, 1)]);
        let end = world.commit([(TEAM_PROJECTS, 1, None), put(TASKS, 1, 6, 1)]);
        let other = world.serve(Config::default()).await;
        let resuming = other.subscribe(&shape("tasks", &filter)).await.unwrap().follow(from);
        for mut feed in [following, resuming] {
            let (mut events, mut through) = (0, None);
            while through < Some(end) {
                let chunk = feed.next().await.unwrap_or_else(|refusal| panic!("{filter}: {refusal:?}"));
                (events, through) = (events + chunk.events.len(), chunk.through);
            }
            assert_eq!(events, 2, "{filter}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_same_row_does_if_the_query_reaches_it() {
    for filter in &guarded()[..3] {
        let world = kestrel();
        let serve = world.serve(Config::default()).await;
        world.commit([put(MEMBERS, 0, 6, 7), put(TEAM_PROJECTS, 0, 1, 6), put(TASKS, 0, 6, 0)]);
        let mut feed = live(&serve, filter).await;
        world.commit([put(TEAM_PROJECTS, 0, 0, 6)]);
        world.commit([(TEAM_PROJECTS, 0, None)]);
        assert_eq!(feed.next().await.unwrap_err(), Refusal::Refetch("unreadable"), "{filter}");
    }
}

pub async fn revise(world: &World, slot: usize, change: impl FnOnce(&mut ColumnStatistics)) {
    {
        let database = &mut world.0.lock().database;
        let table = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(TASKS)).unwrap();
        let column = &mut Arc::make_mut(table).columns[slot];
        let mut statistics = ColumnStatistics::of(column);
        change(&mut statistics);
        statistics.revise(column, Position(database.position.0 + 1));
    }
    world.arrange(Vec::new()).await.unwrap();
    sleep(Duration::from_millis(10)).await;
}

/// One long poll, which ends once the client is current. Returns its new place, and how many events it got.
async fn poll(serve: &Serve, filter: &str, place: Option<(Handle, Position)>) -> ((Handle, Position), usize) {
    let received = place.map_or(Received::Nothing, |(_, at)| Received::Through(at));
    let client = Resumption { received, handle: place.map(|(handle, _)| handle), expired_handle: None };
    let respond = |subscription: Subscription, handle| async move {
        let (mut feed, mut events) =
            (subscription.follow(received.position().unwrap_or(subscription.head())), 0);
        loop {
            let chunk = feed.next().await?;
            events += chunk.events.len();
            if chunk.current {
                return Ok(((handle, chunk.through.unwrap()), events));
            }
        }
    };
    admit(serve, &shape("tasks", filter), &client, respond).await.unwrap()
}

/// Each poll after a revision must bring the one change that was made before it.
async fn goes_on(world: &World, serve: &Serve, filter: &str, mut place: (Handle, Position)) {
    for round in 0..4 {
        world.commit([if round % 2 == 0 { put(TASKS, 1000, 7, 0) } else { (TASKS, 1000, None) }]);
        sleep(Duration::from_millis(10)).await;
        let events;
        (place, events) = poll(serve, filter, Some(place)).await;
        assert_eq!(events, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_not_moved_to_paths_whose_group_is_too_large() {
    let (world, filter) = (kestrel(), "project = 7 AND assignee = 0 ORDER BY id LIMIT 3");
    let serve = world.serve(Config::default()).await;
    world.commit((0..20).map(|id| put(TASKS, id, id, 0)));
    world.0.lock().most_group_rows = Some(10);
    revise(&world, 1, |it| it.distinct = Some(10_000)).await;
    revise(&world, 2, |it| it.distinct = Some(2)).await;
    let (place, _) = poll(&serve, filter, None).await;
    revise(&world, 2, |it| it.distinct = Some(100_000_000)).await;
    goes_on(&world, &serve, filter, place).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_client_is_served_on_other_paths_and_any_node_goes_on_with_it() {
    let (world, filter) = (kestrel(), "project = 7 AND assignee = 0 ORDER BY id LIMIT 3");
    let serve = world.serve(Config::default()).await;
    world.commit((0..20).map(|id| put(TASKS, id, id, 0)));
    world.0.lock().most_group_rows = Some(10);
    revise(&world, 1, |it| it.distinct = Some(10_000)).await;
    revise(&world, 2, |it| it.distinct = Some(100_000_000)).await;
    let (place, _) = poll(&serve, filter, None).await;
    goes_on(&world, &world.serve(Config::default()).await, filter, place).await;
}

#[tokio::test(start_paused = true)]
async fn it_stays_there_on_a_node_that_once_found_the_best_paths_usable() {
    let (world, filter) = (kestrel(), "project = 7 AND assignee = 0 ORDER BY id LIMIT 3");
    let serve = world.serve(Config::default()).await;
    revise(&world, 1, |it| it.distinct = Some(10_000)).await;
    revise(&world, 2, |it| it.distinct = Some(2)).await;
    let (early, _) = poll(&serve, filter, None).await;
    revise(&world, 2, |it| it.distinct = Some(100_000_000)).await;
    let nodes = [world.serve(Config::default()).await, world.serve(Config::default()).await];
    for node in &nodes {
        let (caught_up, _) = poll(node, filter, Some(early)).await;
        assert_ne!(poll(node, filter, Some(caught_up)).await.0.0.paths, early.0.paths);
    }
    // The window is read again when its rows leave, and its group is too large by then.
    world.commit((0..1000).map(|id| put(TASKS, id, if id < 900 { 7 } else { id }, 0)));
    world.0.lock().most_group_rows = Some(10);
    world.commit((0..900).map(|id| (TASKS, id, None)));
    sleep(Duration::from_millis(10)).await;
    let (place, _) = poll(&nodes[0], filter, None).await;
    // The first has been refused a read on the best paths by now, and the second has not.
    for node in &nodes {
        assert_eq!(poll(node, filter, Some(place)).await.0.0, place.0);
    }
    goes_on(&world, &nodes[1], filter, place).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_group_grows_too_large_refetches_once_if_other_paths_can_be_read() {
    let (world, filter) = (kestrel(), "project = 7 AND assignee = 0 ORDER BY id LIMIT 3");
    let (serve, shape) = (world.serve(Config::default()).await, shape("tasks", filter));
    revise(&world, 1, |it| it.distinct = Some(10_000)).await;
    revise(&world, 2, |it| it.distinct = Some(100_000_000)).await;
    let (place, _) = poll(&serve, filter, None).await;
    world.commit((0..20).map(|id| put(TASKS, id, id, 0)));
    world.0.lock().most_group_rows = Some(10);
    world.0.lock().new_arrangements_lack_history = true;
    let rejection = async |(handle, at)| {
        let client =
            Resumption { received: Received::Through(at), handle: Some(handle), expired_handle: None };
        let respond = |it: Subscription, _| async move { it.follow(at).next().await.map(drop) };
        admit(&world.serve(Config::default()).await, &shape, &client, respond).await.unwrap_err()
    };
    let refetch = rejection(place).await;
    assert_eq!(refetch.refusal, Refusal::Refetch("unreadable"));

    // It asks only for changes, so its first request reads nothing. No node has met the large group before.
    let client = Resumption {
        received: Received::Nothing,
        handle: refetch.next_handle,
        expired_handle: Some(place.0),
    };
    let from_now = |it: Subscription, handle| async move { Ok((handle, it.head())) };
    let place = admit(&world.serve(Config::default()).await, &shape, &client, from_now).await.unwrap();
    goes_on(&world, &world.serve(Config::default()).await, filter, place).await;

    world.commit((0..20).map(|id| put(TASKS, id, 7, 0)));
    let refusal = rejection(place).await.refusal;
    assert!(refusal.to_string().contains("the group is too large"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn it_is_refused_only_if_every_key_has_such_a_group() {
    let (world, shape) = (kestrel(), shape("tasks", "project = 7 AND assignee = 0"));
    let serve = world.serve(Config::default()).await;
    world.0.lock().most_group_rows = Some(10);
    let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
    let first_page =
        |it: Subscription, _| async move { Ok(it.first_sync(it.head(), None).await?.rows.len()) };
    for (project, assignee) in [(8, 0), (7, 1)] {
        world.commit((0..20).map(|id| put(TASKS, id, project, assignee)).chain([put(TASKS, 20, 7, 0)]));
        sleep(Duration::from_millis(10)).await;
        assert_eq!(admit(&serve, &shape, &client, first_page).await, Ok(1));
    }
    world.commit((0..20).map(|id| put(TASKS, id, 7, 0)));
    sleep(Duration::from_millis(10)).await;
    let refusal = admit(&serve, &shape, &client, first_page).await.unwrap_err().refusal;
    assert!(refusal.to_string().contains("the group is too large"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn nor_to_a_scan_that_the_engine_refuses() {
    let (world, filter) = (kestrel(), "project >= 7");
    let serve = world.serve(Config { scans: ScanPolicy::Only(BTreeSet::new()), ..Config::default() }).await;
    let (place, _) = poll(&serve, filter, None).await;
    revise(&world, 1, |it| (it.indexed, it.hints.operators) = (false, Vec::new())).await;
    goes_on(&world, &serve, filter, place).await;
}

/// The store would make the directory by scanning the table.
#[tokio::test(start_paused = true)]
async fn empty_groups_lead_to_no_directory_of_a_table_that_may_not_be_scanned() {
    for (scans, is_asked) in [(ScanPolicy::AllowAll, true), (ScanPolicy::Only(BTreeSet::new()), false)] {
        let world = kestrel();
        let serve = world.serve(Config { scans, ..Config::default() }).await;
        let mut feed = live(&serve, &visible_to(7)).await;
        let projects = (0..600).map(|id| put(TEAM_PROJECTS, id, 1, id));
        world.commit(projects.chain([put(MEMBERS, 0, 1, 7), put(TASKS, 0, 6, 0)]));
        feed.next().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(world.0.lock().directory_reads > 0, is_asked);
    }
}

/// The first node has the window in memory, so it never finds out, and keeps moving the client to the best paths.
#[tokio::test(start_paused = true)]
async fn it_does_not_refetch_again_and_again_between_nodes_that_disagree_about_the_best_paths() {
    let (world, filter) = (kestrel(), "project = 7 AND assignee = 0 ORDER BY id LIMIT 3");
    let unaware = world.serve(Config::default()).await;
    revise(&world, 1, |it| it.distinct = Some(10_000)).await;
    revise(&world, 2, |it| it.distinct = Some(2)).await;
    let (mut place, _) = poll(&unaware, filter, None).await;
    revise(&world, 2, |it| it.distinct = Some(100_000_000)).await;
    for _ in 0..2 {
        (place, _) = poll(&unaware, filter, Some(place)).await;
    }
    world.commit((0..20).map(|id| put(TASKS, id, 100 + id, 0)));
    world.0.lock().most_group_rows = Some(10);
    let (aware, best) = (world.serve(Config::default()).await, place.0.paths);
    for round in 0..6 {
        let is_aware = round % 2 == 0;
        world.commit([if is_aware { put(TASKS, 1000, 7, 0) } else { (TASKS, 1000, None) }]);
        sleep(Duration::from_millis(10)).await;
        let events;
        (place, events) = poll(if is_aware { &aware } else { &unaware }, filter, Some(place)).await;
        assert_eq!((events, place.0.paths != best), (1, is_aware));
    }
}
