//! What an outage of the log or the store leaves to do, and whom it sends away.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sv_serve::{Config, Feed, Refusal, Serve};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::{World, shape};

const SECOND: Duration = Duration::from_secs(1);

/// The store takes one read at a time.
fn limit_store(world: &World, reads_per_second: u32, latency: Duration) {
    let mut free_at = Instant::now();
    world.0.lock().delay = Some(Box::new(move || {
        free_at = free_at.max(Instant::now()) + SECOND / reads_per_second;
        free_at - Instant::now() + latency
    }));
}

/// Follows until it has so many events, and says when that was.
pub fn expect(mut feed: Feed, mut events: usize) -> JoinHandle<Result<Instant, Refusal>> {
    tokio::spawn(async move {
        while events > 0 {
            events -= feed.next().await?.events.len();
        }
        Ok(Instant::now())
    })
}

pub async fn last_of(clients: Vec<JoinHandle<Result<Instant, Refusal>>>) -> Instant {
    assert!(clients.iter().all(JoinHandle::is_finished), "some clients are still behind");
    join_all(clients)
        .await
        .into_iter()
        .map(|done| done.unwrap().expect("a client was sent away"))
        .max()
        .unwrap()
}

/// A hundred assignees in one team, each with a task in every hundredth of so many projects that it lacks.
async fn assignees(projects: i64) -> (Arc<World>, Serve, Vec<Feed>) {
    let world = kestrel();
    world.commit((0..100).map(|user| put(MEMBERS, user, 1, user)));
    world.commit((0..projects).map(|project| put(TASKS, project, project, project % 100)));
    let serve = world.serve(Config::default()).await;
    let mut feeds = Vec::new();
    for user in 0..100 {
        feeds.push(live(&serve, &format!("assignee = {user} AND {}", visible_to(user))).await);
    }
    (world, serve, feeds)
}

async fn give_projects(world: &World, projects: std::ops::Range<i64>) {
    for project in projects {
        world.commit([put(TEAM_PROJECTS, project, 1, project)]);
        sleep(SECOND / 50).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_moves_that_pile_up_while_the_store_is_away_are_read_together() {
    let (world, _serve, feeds) = assignees(500).await;
    let clients = feeds.into_iter().map(|feed| expect(feed, 5)).collect();
    world.0.lock().store_is_away = true;
    give_projects(&world, 0..500).await;

    let (back, refused) = (Instant::now(), std::mem::take(&mut world.0.lock().reads));
    world.0.lock().store_is_away = false;
    limit_store(&world, 500, SECOND / 10);
    pass_time(&world, 60).await;
    let (took, reads) = (last_of(clients).await - back, world.0.lock().reads);
    assert!(
        took < 2 * SECOND && reads <= 130 && refused < 6000,
        "{took:?}, {reads} reads, {refused} refused"
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_request_is_not_up_to_date_while_its_subscription_waits_for_a_move() {
    let (world, serve, _feeds) = assignees(1).await;
    let before = world.commit([put(TASKS, 9, 9, 9)]);
    world.0.lock().store_is_away = true;
    let moved = world.commit([put(TEAM_PROJECTS, 0, 1, 0)]);
    sleep(SECOND).await;

    let query = shape("tasks", &format!("assignee = 0 AND {}", visible_to(0)));
    let mut feed = serve.subscribe(&query).await.unwrap().follow(before);
    while let Ok(chunk) = tokio::time::timeout(SECOND, feed.next()).await {
        assert!(!chunk.unwrap().current, "it was told that it is up to date before the move");
    }
    world.0.lock().store_is_away = false;
    let chunk = feed.next().await.unwrap();
    assert!(chunk.current && chunk.events.len() == 1 && chunk.through >= Some(moved));
}

#[tokio::test(start_paused = true)]
async fn a_move_that_cannot_be_read_delays_nobody_who_has_passed_it() {
    let (world, _serve, feeds) = assignees(100).await;
    let clients = feeds.into_iter().map(|feed| expect(feed, 2)).collect();
    limit_store(&world, 1, 3600 * SECOND);
    give_projects(&world, 0..100).await;
    world.0.lock().delay = None;
    world.0.lock().reads = 0;
    pass_time(&world, 40).await;
    world.commit((0..100).map(|user| put(TASKS, 1000 + user, 0, user)));
    pass_time(&world, 1).await;
    last_of(clients).await;
    // Each reads its changes, its own rows, and its one move.
    let reads = world.0.lock().reads;
    assert!(reads <= 400, "{reads}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_is_not_asked_for_what_a_catch_up_has_passed_nor_for_the_same_changes_again() {
    let (world, _serve, feeds) = assignees(1600).await;
    let clients = feeds.into_iter().map(|feed| expect(feed, 16)).collect();
    world.0.lock().store_is_away = true;
    give_projects(&world, 0..1490).await;
    pass_time(&world, 1).await;
    world.0.lock().store_is_away = false;
    world.0.lock().reads = 0;
    limit_store(&world, 1000, 3 * SECOND / 2);
    give_projects(&world, 1490..1600).await;
    pass_time(&world, 100).await;
    // Each move is read once, and each subscription takes up to three pages, with two reads apart from its moves.
    let reads = world.0.lock().reads;
    last_of(clients).await;
    assert!(reads < 1600 + 600 + 2 * 128, "{reads}");
}

#[tokio::test(start_paused = true)]
async fn live_clients_wait_out_the_store_unless_only_this_node_cannot_reach_it() {
    for out_of_reach in [false, true] {
        let (world, _serve, feeds) = assignees(100).await;
        let clients: Vec<_> = feeds.into_iter().map(|feed| expect(feed, 1)).collect();
        world.0.lock().store_is_away = true;
        world.0.lock().store_is_out_of_reach = out_of_reach;
        give_projects(&world, 0..100).await;
        pass_time(&world, 35).await;
        assert!(clients.iter().all(|client| client.is_finished() == out_of_reach));
        if !out_of_reach {
            pass_time(&world, 35).await;
            world.0.lock().store_is_away = false;
            pass_time(&world, 1).await;
            last_of(clients).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_resume_together_wait_for_as_long_as_the_queue_moves() {
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit((0..2000).map(|user| put(TASKS, user, 7, user)));
    let serve = world.serve(Config::default()).await;
    limit_store(&world, 100, Duration::ZERO);
    let mut clients = Vec::new();
    for user in 0..2000 {
        let subscription = serve.subscribe(&shape("tasks", &format!("assignee = {user}"))).await.unwrap();
        clients.push(expect(subscription.follow(left_at), 1));
    }
    pass_time(&world, 21).await;
    last_of(clients).await;
    // They are of one plan, so they read in cohorts of about a thousand.
    let reads = world.0.lock().reads;
    assert!(reads <= 3, "{reads}");
}

#[tokio::test(start_paused = true)]
async fn so_do_clients_who_share_no_plan() {
    let world = kestrel();
    let left_at = world.commit([]);
    world.commit((0..2000).map(|user| put(TASKS, user, 7, user)));
    let serve = world.serve(Config::default()).await;
    limit_store(&world, 100, Duration::ZERO);
    let mut clients = Vec::new();
    for user in 0..2000 {
        // The bits of the number choose the operators, which makes each filter a plan of its own.
        let terms = (0..11).map(|bit| format!(" AND project {} 0", [">", ">="][user >> bit & 1]));
        let filter = format!("assignee = {user}{}", String::from_iter(terms));
        clients.push(expect(serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(left_at), 1));
    }
    pass_time(&world, 21).await;
    last_of(clients).await;
    assert_eq!(world.0.lock().reads, 2000);
}

#[tokio::test(start_paused = true)]
async fn clients_share_a_catch_up_of_many_pages() {
    let world = kestrel();
    let offsets: Vec<_> = (0..100).map(|task| world.commit([put(TASKS, task, 7, 1)])).collect();
    let serve = world.serve(Config { page_bytes: 100, ..Config::default() }).await;
    let subscription = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap();
    limit_store(&world, 100, Duration::ZERO);
    let clients = (0..1000).map(|client| expect(subscription.follow(offsets[client % 10]), 99 - client % 10));
    let clients = clients.collect();
    pass_time(&world, 2).await;
    let reads = world.0.lock().reads;
    last_of(clients).await;
    assert!(reads < 30, "{reads}");
}

/// The reads that a client takes to catch up on 2,000 rows, and the rows in its first page.
async fn catch_up_with_small_pages(transactions: i64) -> (usize, usize) {
    let (world, rows) = (kestrel(), 2000 / transactions);
    let left_at = world.commit([]);
    for first in (0..2000).step_by(rows as usize) {
        world.commit((first..first + rows).map(|task| put(TASKS, task, 7, 1)));
    }
    let serve = world.serve(Config { page_bytes: 100, ..Config::default() }).await;
    let mut feed = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap().follow(left_at);
    let mut sizes = Vec::new();
    while sizes.iter().sum::<usize>() < 2000 {
        sizes.push(feed.next().await.unwrap().events.len());
    }
    assert_eq!(sizes.iter().sum::<usize>(), 2000);
    (world.0.lock().reads, sizes[0])
}

#[tokio::test(start_paused = true)]
async fn small_pages_grow_while_a_client_stays_behind() {
    for transactions in [1, 2000] {
        let (reads, first_rows) = catch_up_with_small_pages(transactions).await;
        assert!(reads < 20 && first_rows < 20, "{reads} reads, and {first_rows} rows in the first page");
    }
}

/// Each row fills a page, and takes a second to read, although the rows take little of the log. Huge values that
/// compress well are like that. The clients ask for the same page, a fifth of a second apart.
async fn reads_of_slow_pages(clients: u32) -> usize {
    let world = kestrel();
    let left_at = world.commit([]);
    (0..3).for_each(|task| _ = world.commit([put(TASKS, task, 7, 1)]));
    let serve = world.serve(Config { page_bytes: 1, ..Config::default() }).await;
    let subscription = serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap();
    limit_store(&world, 100, SECOND);
    let mut following = Vec::new();
    for _ in 0..clients {
        following.push(expect(subscription.follow(left_at), 3));
        sleep(SECOND / 5).await;
    }
    pass_time(&world, 10).await;
    last_of(following).await;
    world.0.lock().reads
}

#[tokio::test(start_paused = true)]
async fn clients_at_one_offset_share_their_slow_pages() {
    let (one, four) = (reads_of_slow_pages(1).await, reads_of_slow_pages(4).await);
    assert!(four <= 2 * one, "each reads the same rows: {four} reads for four clients, and {one} for one");
}

#[tokio::test(start_paused = true)]
async fn small_pages_do_not_make_a_view_slow_to_load() {
    let world = kestrel();
    world.commit([put(MEMBERS, 0, 1, 0)]);
    world.commit((0..1000).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    let serve = world.serve(Config { page_bytes: 32, ..Config::default() }).await;
    live(&serve, &format!("assignee = 0 AND {}", visible_to(0))).await;
    let reads = world.0.lock().reads;
    assert!(reads < 20, "{reads}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_alone_is_cut_off_lets_go_at_once_of_those_who_wait_for_its_peers() {
    let world = kestrel();
    let left_at = world.commit([]);
    let serve = world.serve(Config::default()).await;
    let (subscription, heard) =
        (serve.subscribe(&shape("tasks", "assignee = 1")).await.unwrap(), Instant::now());
    limit_store(&world, 1, 3600 * SECOND);
    let when = async |refusal: Option<Refusal>| (refusal, heard.elapsed().as_millis() / 250);
    let (syncing, resuming, ahead) = tokio::join!(
        async { when(subscription.first_sync(subscription.head(), None).await.err()).await },
        async { when(subscription.follow(left_at).next().await.err()).await },
        async {
            sleep(11 * SECOND / 2).await;
            when(serve.reach(subscription.identity().epoch, sv_model::Position(1000)).await.err()).await
        },
    );
    let let_go = (Some(Refusal::Unavailable("cut off from the log")), 24);
    assert_eq!([syncing, resuming, ahead], [(); 3].map(|()| let_go.clone()));
}

#[tokio::test(start_paused = true)]
async fn clients_stay_while_nobody_hears_the_log_and_for_a_while_after_others_do() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let mut idle = live(&serve, "assignee = 1").await;
    let client = expect(live(&serve, "assignee = 1").await, 1);
    world.0.lock().log_is_silent = true;
    sleep(100 * SECOND).await;
    assert!(serve.health().is_err() && idle.is_waiting_for_log() && idle.now().await.is_err());

    world.0.lock().log_is_silent = false;
    sleep(4 * SECOND).await;
    world.commit([put(TASKS, 70, 7, 1)]);
    pass_time(&world, 1).await;
    last_of(vec![client]).await;

    idle.next().await.unwrap();
    world.0.lock().log_is_silent = true;
    sleep(100 * SECOND).await;
    world.0.lock().log_is_silent = false;
    let others_hear = Instant::now();
    assert!(idle.next().await.is_err() && others_hear.elapsed() < 7 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_itself_stopped_keeps_its_clients_while_it_finds_the_log_again() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let client = expect(live(&serve, "assignee = 1").await, 1);
    // No task runs meanwhile, as in a process that has been stopped.
    tokio::time::advance(30 * SECOND).await;
    sleep(2 * SECOND).await;
    world.commit([put(TASKS, 70, 7, 1)]);
    pass_time(&world, 1).await;
    last_of(vec![client]).await;
}

#[tokio::test(start_paused = true)]
async fn work_for_an_epoch_that_has_ended_holds_up_neither_its_clients_nor_those_of_the_next() {
    let (world, serve, feeds) = assignees(200).await;
    let mut old: Vec<_> = feeds.into_iter().map(|feed| expect(feed, 1)).collect();
    let left_at = world.0.lock().database.position;
    world.0.lock().store_is_away = true;
    give_projects(&world, 0..200).await;
    for user in 100..1100 {
        let filter = if user % 2 == 0 { visible_to(user) } else { format!("assignee = {user}") };
        old.push(expect(serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(left_at), 1));
    }
    sleep(SECOND).await;

    world.0.lock().store_is_away = false;
    world.0.lock().begin_epoch();
    let left_at = world.commit([]);
    world.commit([put(TASKS, 1000, 0, 0), put(TASKS, 1001, 1000, 0)]);
    pass_time(&world, 1).await;
    assert!(old.iter().all(JoinHandle::is_finished), "some clients are still waiting");
    for client in old {
        assert!(matches!(client.await.unwrap(), Err(Refusal::Unavailable(_))));
    }

    // A resume, and then a move.
    let subscription = serve.subscribe(&shape("tasks", &visible_to(0))).await.unwrap();
    let client = expect(subscription.follow(left_at), 2);
    pass_time(&world, 1).await;
    give_projects(&world, 1000..1001).await;
    pass_time(&world, 1).await;
    last_of(vec![client]).await;
}

#[tokio::test(start_paused = true)]
async fn clients_whose_history_is_away_hold_up_nobody_who_needs_less_of_their_view() {
    let world = kestrel();
    let long_ago = world.commit([put(TASKS, 70, 7, 0), put(TASKS, 80, 8, 0)]);
    let lately = world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit([put(TEAM_PROJECTS, 2, 1, 8)]);
    let serve = world.serve(Config::default()).await;
    world.0.lock().history_is_away_through = lately;
    limit_store(&world, 1000, Duration::ZERO);
    let resume = async |user, from| {
        let filter =
            format!("assignee <> {user} AND project IN (SELECT project FROM team_projects WHERE team = 1)");
        serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(from)
    };
    let (refused, bystander) = (expect(resume(1, long_ago).await, 1), expect(resume(2, lately).await, 1));
    pass_time(&world, 1).await;
    last_of(vec![bystander]).await;
    pass_time(&world, 3).await;
    assert!(matches!(refused.await.unwrap(), Err(Refusal::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_when_they_are_many_or_their_subscription_has_stayed_live() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let filter = |user| {
        format!("assignee <> {user} AND project IN (SELECT project FROM team_projects WHERE team = 1)")
    };
    let _stayed = live(&serve, &filter(1)).await;
    let long_ago = world.commit([put(TASKS, 70, 7, 0), put(TASKS, 80, 8, 0)]);
    let lately = world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    world.commit([put(TEAM_PROJECTS, 2, 1, 8)]);
    pass_time(&world, 40).await;
    world.0.lock().history_is_away_through = lately;
    limit_store(&world, 1000, Duration::ZERO);
    let feed =
        async |filter: String, from| serve.subscribe(&shape("tasks", &filter)).await.unwrap().follow(from);
    let mut refused = vec![expect(feed(filter(1), long_ago).await, 1)];
    for user in 100..200 {
        refused.push(expect(feed(visible_to(user), long_ago).await, 1));
    }
    let bystanders = vec![expect(feed(filter(1), lately).await, 1), expect(feed(filter(2), lately).await, 1)];
    pass_time(&world, 1).await;
    last_of(bystanders).await;
    assert!(join_all(refused).await.iter().all(|client| matches!(client, Ok(Err(Refusal::Unavailable(_))))));
}

#[tokio::test(start_paused = true)]
async fn a_first_sync_is_not_refused_if_its_history_is_away_for_a_moment() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let subscription = serve.subscribe(&shape("tasks", "project = 1")).await.unwrap();
    world.0.lock().history_is_away_through = sv_model::Position(u64::MAX);
    let comes_back = async {
        sleep(SECOND / 100).await;
        world.0.lock().history_is_away_through = sv_model::Position::default();
    };
    let (page, ()) = tokio::join!(subscription.first_sync(subscription.head(), None), comes_back);
    assert!(page.is_ok(), "it was refused");

    world.0.lock().history_is_away_through = sv_model::Position(u64::MAX);
    let (other, began) = (serve.subscribe(&shape("tasks", "project = 2")).await.unwrap(), Instant::now());
    assert!(matches!(other.first_sync(other.head(), None).await, Err(Refusal::Unavailable(_))));
    assert!(began.elapsed() < SECOND, "it kept its turn while a store node was away");
}

/// The store is away for 88 s, and the log goes on. User 0 needs a project's tasks, and user 1 a team's projects as well.
async fn outage_under_load(config: Config) -> (Arc<World>, Serve, Vec<JoinHandle<Result<Instant, Refusal>>>) {
    let world = kestrel();
    world.commit([
        put(MEMBERS, 0, 1, 0),
        put(TEAM_PROJECTS, 0, 2, 8),
        put(TASKS, 70, 7, 0),
        put(TASKS, 80, 8, 0),
    ]);
    let serve = world.serve(config).await;
    let mut clients = Vec::new();
    for (user, events) in [(0, 101), (1, 1)] {
        clients.push(expect(live(&serve, &visible_to(user)).await, events));
    }
    pass_time(&world, 40).await;
    world.0.lock().store_is_away = true;
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    pass_time(&world, 1).await;
    world.commit([put(MEMBERS, 1, 2, 1)]);
    // Live delivery must keep these rows until the move has been read.
    world.commit((1000..1100).map(|task| put(TASKS, task, 7, 0)));
    pass_time(&world, 87).await;
    assert!(!clients.iter().any(JoinHandle::is_finished), "a client was sent away within 88 s");
    (world, serve, clients)
}

#[tokio::test(start_paused = true)]
async fn live_clients_wait_out_the_store_for_three_leases_however_they_fell_behind() {
    for buffer_bytes in [Config::default().buffer_bytes, 1000] {
        let (world, _serve, clients) = outage_under_load(Config { buffer_bytes, ..Config::default() }).await;
        world.0.lock().store_is_away = false;
        pass_time(&world, 1).await;
        last_of(clients).await;

        let (world, _serve, clients) = outage_under_load(Config { buffer_bytes, ..Config::default() }).await;
        pass_time(&world, 5).await;
        assert!(clients.iter().all(JoinHandle::is_finished), "a client still waits after 93 s");
    }
}

#[tokio::test(start_paused = true)]
async fn those_who_wait_out_the_store_hold_up_no_resume() {
    let world = kestrel();
    let left_at = world.commit([put(MEMBERS, 0, 1, 0)]);
    world.commit([put(TASKS, 70, 7, 0)]);
    let serve = world.serve(Config::default()).await;
    let mut clients = Vec::new();
    for plan in 0..200 {
        let terms = (0..8).map(|bit| format!(" AND project {} 0", [">", ">="][plan >> bit & 1]));
        clients.push(expect(live(&serve, &(visible_to(0) + &String::from_iter(terms))).await, 1));
    }
    pass_time(&world, 1).await;
    world.0.lock().store_is_away = true;
    world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    pass_time(&world, 40).await;
    let resume = expect(serve.subscribe(&shape("tasks", "assignee = 0")).await.unwrap().follow(left_at), 1);
    pass_time(&world, 4).await;
    assert!(resume.is_finished(), "it has not been told to try again");
    world.0.lock().store_is_away = false;
    pass_time(&world, 1).await;
    last_of(clients).await;
}
