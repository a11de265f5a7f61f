//! Related rows that a lens derives: what they cost, and that their stream is the one that the engine gives.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rand::prelude::*;
use sv_engine::LATEST;
use sv_model::{Position, Row};
use sv_ports::Tab;
use sv_query::{Link, Plan, Related, RowsPassed, Shape};
use sv_serve::{Config, Event, Feed, Operation, Serve, Subscription};
use tokio::time::{sleep, timeout};

use crate::predicate::{COLUMNS, DOMAIN, Predicate, TABLES, Window};
use crate::relations;
use crate::stories::{pass_time, put};
use crate::world::{Values, World, shape, values};

const ISSUES: u32 = 0;
const COMMENTS: u32 = 1;
const MEMBERS: u32 = 2;

/// Team 1 has the issues 0 to 99, with five comments each that it may see. User 1 is its member.
async fn tracker() -> (Arc<World>, Serve) {
    let world = World::new(&[
        ("issues", &["id", "team", "rank"]),
        ("comments", &["id", "issue", "team"]),
        ("members", &["id", "team", "member"]),
    ]);
    world.commit((0..100).map(|id| put(ISSUES, id, 1, id)).chain([put(MEMBERS, 1, 1, 1)]));
    world.commit((0..500).map(|id| put(COMMENTS, id, id / 5, 1)));
    let serve = world.serve(Config::default()).await;
    (world, serve)
}

/// User 1's first two issues, with the comments of that user's teams.
async fn list(serve: &Serve, of_comments: &str) -> Subscription {
    let mine = "team IN (SELECT team FROM members WHERE member = 1)";
    let on = vec![("id".into(), "issue".into())];
    let link = Link { name: "comments".into(), shape: "comments".into(), parent: 0, on, is_one: false };
    let relations = vec![Related { link, shape: shape("comments", &format!("{mine}{of_comments}")) }];
    let issues = shape("issues", &format!("{mine} NARROWED BY rank + 0 >= 0 ORDER BY rank LIMIT 2"));
    serve.subscribe(&Shape { relations, ..issues }).await.unwrap()
}

/// A feed that has been sent its first sync, and waits for changes.
async fn live(subscription: &Subscription) -> Feed {
    let mut feed = subscription.follow_to_send(subscription.first_sync(LATEST, None).await.unwrap().at);
    while !feed.next().await.unwrap().current {}
    feed
}

/// Each event of the next chunk, with its relation and its row's id.
async fn next(feed: &mut Feed) -> Vec<(Operation, u16, i64)> {
    let chunk = timeout(Duration::from_secs(60), feed.next()).await.expect("it is woken").unwrap();
    let id = |it: &Event| values(it.candidate.after.as_ref().or(it.candidate.before.as_ref()).unwrap())[0];
    chunk.events.iter().map(|it| (it.operation, it.relation.0, id(it).unwrap())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_list_hears_only_of_its_own_parents_comments() {
    let (world, serve) = tracker().await;
    let mut feed = live(&list(&serve, "").await).await;
    assert_eq!(serve.status().subscriptions, 1);

    struct Woken(std::sync::atomic::AtomicBool);
    impl std::task::Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, std::sync::atomic::Ordering::Relaxed);
        }
    }
    let woken = Arc::new(Woken(false.into()));
    let mut waiting = Box::pin(feed.next());
    assert!(waiting.poll_unpin(&mut std::task::Context::from_waker(&woken.clone().into())).is_pending());
    world.commit((1000..2000).map(|id| put(COMMENTS, id, 2 + id % 98, 1)));
    sleep(Duration::from_millis(100)).await;
    assert!(!woken.0.load(std::sync::atomic::Ordering::Relaxed));
    drop(waiting);

    world.0.lock().reads = 0;
    world.commit_in_parts([put(COMMENTS, 2000, 1, 1), put(COMMENTS, 2001, 1, 2), (COMMENTS, 0, None)], 1);
    assert_eq!(next(&mut feed).await, [(Operation::Delete, 1, 0), (Operation::Insert, 1, 2000)]);
    assert_eq!(world.0.lock().reads, 0, "the cache has all that it reads");

    world.commit([put(MEMBERS, 2, 2, 1)]);
    assert_eq!(next(&mut feed).await, [(Operation::Insert, 1, 2001)]);
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_parent_brings_its_first_comments_and_takes_them_away() {
    let (world, serve) = tracker().await;
    let mut feed = live(&list(&serve, " ORDER BY id DESC LIMIT 1").await).await;
    world.commit([put(ISSUES, 0, 1, 50)]);
    let (gone, come) = (Operation::Delete, Operation::Insert);
    assert_eq!(next(&mut feed).await, [(gone, 0, 0), (come, 0, 2), (gone, 1, 4), (come, 1, 14)]);
    world.commit([(COMMENTS, 14, None)]);
    assert_eq!(next(&mut feed).await, [(come, 1, 13), (gone, 1, 14)]);
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn hidden_comments_neither_make_a_lens_give_up_nor_count_against_its_user() {
    let (world, _) = tracker().await;
    world.commit((1000..6000).map(|id| put(COMMENTS, id, 0, 2)));
    let serve = world.serve(Config { page_bytes: 1 << 10, ..Config::default() }).await;
    let (tab, mut charges) = Tab::open();
    for of_comments in ["", " ORDER BY id DESC LIMIT 5", " NARROWED BY 1 / (team - 2) < 0"] {
        let mut subscription = list(&serve, of_comments).await;
        subscription.charge_to(tab.clone());
        assert_eq!(subscription.first_sync(LATEST, None).await.unwrap().rows.len(), 12);
    }
    // The store counts a byte for each group. The scope reads the user's teams, and the issues of one.
    assert_eq!(Tab::take_sum(&mut charges), 2);
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_has_just_been_left_is_resumed_without_working_out_what_was_missed() {
    let (world, _) = tracker().await;
    let serve = world.serve(Config { cached_row_bytes: 0, ..Config::default() }).await;
    let newest = || list(&serve, " ORDER BY id DESC LIMIT 1");
    let (feeds, left_at) =
        ([live(&newest().await).await, live(&newest().await).await], world.0.lock().database.position);
    for mut feed in feeds {
        feed.now().await.unwrap();
        serve.park(&mut feed);
    }
    world.commit([put(ISSUES, 0, 1, 50)]);
    pass_time(&world, 1).await;
    world.commit([(COMMENTS, 14, None)]);
    pass_time(&world, 1).await;
    let (gone, come) = (Operation::Delete, Operation::Insert);
    let missed = [(gone, 0, 0), (come, 0, 2), (gone, 1, 4), (come, 1, 14), (come, 1, 13), (gone, 1, 14)];
    let (mut reads, end) = (Vec::new(), world.0.lock().database.position);
    for (position, expected) in [(left_at, &missed[..]), (left_at, &missed), (end, &[])] {
        world.0.lock().reads = 0;
        assert_eq!(next(&mut newest().await.follow_to_send(position)).await, expected);
        reads.push(world.0.lock().reads);
    }
    // The second finds out again which groups it must watch, as does a third who has missed nothing and left nothing. It then
    // asks whether those have changed since the last of its events.
    assert_eq!(reads, [0, reads[2] + 1, reads[2]]);
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_client_stays_away_is_soon_followed_no_further_and_can_still_be_resumed() {
    let (world, _) = tracker().await;
    let serve = world.serve(Config { cached_row_bytes: 0, ..Config::default() }).await;
    let mut feed = live(&list(&serve, "").await).await;
    let left_at = feed.live_position().unwrap();
    serve.park(&mut feed);
    drop(feed);
    world.commit([put(COMMENTS, 2000, 1, 1)]);
    pass_time(&world, 21).await;
    world.0.lock().reads = 0;
    world.commit([put(COMMENTS, 2001, 1, 1)]);
    pass_time(&world, 1).await;
    assert_eq!(world.0.lock().reads, 0);
    let missed = next(&mut list(&serve, "").await.follow_to_send(left_at)).await;
    assert_eq!(missed, [(Operation::Insert, 1, 2000), (Operation::Insert, 1, 2001)]);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_has_only_been_synced_lingers_with_its_window_and_is_not_followed() {
    let (world, _) = tracker().await;
    let serve = world.serve(Config { cached_row_bytes: 0, ..Config::default() }).await;
    let sync = async || {
        let subscription = list(&serve, "").await;
        let at = subscription.first_sync(LATEST, None).await.unwrap().at;
        serve.park(&mut subscription.follow_to_send(at));
        world.0.lock().reads = 0;
        at
    };
    let at = sync().await;
    assert_eq!(next(&mut list(&serve, "").await.follow_to_send(at)).await, []);
    assert_eq!(world.0.lock().reads, 0);
    sync().await;
    world.commit([put(COMMENTS, 2000, 1, 1)]);
    pass_time(&world, 1).await;
    assert_eq!(world.0.lock().reads, 0);
}

fn sent(plan: &Plan, relation: usize, row: &Row) -> Values {
    values(&row.keep(&plan.of_relation(relation).columns))
}

/// The pages of a first sync that skips so many of the query's own rows.
async fn pages(subscription: &Subscription, at: Position, own: usize) -> Vec<(Vec<Row>, bool)> {
    let (mut pages, mut after) = (Vec::new(), (own > 0).then(|| RowsPassed { own, further: 0 }.cursor(at)));
    loop {
        let page = subscription.first_sync(at, after).await.unwrap();
        pages.push((page.rows, page.more.is_some()));
        let Some(more) = page.more else { return pages };
        after = Some(more);
    }
}

/// All that a client is sent in a span. It often gives up waiting, and sometimes resumes. With a node and its query, it also
/// leaves that node for a while.
async fn stream(
    (subscription, leaves): (Subscription, Option<(Serve, Shape)>),
    (mut position, end): (Position, Position),
    mut rng: StdRng,
) -> Vec<(Position, u16, Operation, Option<Values>, Values)> {
    let (mut feed, mut all, plan) = (subscription.follow_to_send(position), Vec::new(), subscription.plan());
    while position < end {
        let patience = Duration::from_millis(1 << rng.random_range(0..12));
        let chunk = match timeout(patience, feed.next()).await {
            Ok(chunk) => chunk.unwrap(),
            Err(_) if rng.random() => continue,
            Err(_) => feed.now().await.unwrap(),
        };
        for Event { operation, relation, candidate, .. } in chunk.events.iter() {
            let [before, after] = [&candidate.before, &candidate.after]
                .map(|row| row.as_ref().map(|row| sent(plan, relation.0.into(), row)));
            let (before, row) = match operation {
                Operation::Delete => (None, before.unwrap()[..1].to_vec()),
                _ => (before.filter(|_| *operation == Operation::Update), after.unwrap()),
            };
            all.extend((candidate.position <= end).then_some((
                candidate.position,
                relation.0,
                *operation,
                before,
                row,
            )));
        }
        position = chunk.through.unwrap_or(position);
        if let Some((serve, query)) =
            leaves.as_ref().filter(|_| chunk.through.is_some() && rng.random_ratio(1, 3))
        {
            serve.park(&mut feed);
            sleep(Duration::from_millis(rng.random_range(0..900))).await;
            feed = serve.subscribe(query).await.unwrap().follow_to_send(position);
        } else if chunk.through.is_some() && rng.random_ratio(1, 12) {
            sleep(Duration::from_millis(1 << rng.random_range(0..9))).await;
            feed = subscription.follow_to_send(position);
        }
    }
    all
}

fn random_query(rng: &mut StdRng) -> Shape {
    let (table, params) = (TABLES[rng.random_range(0..3)], [0; 3].map(|_| rng.random_range(0..DOMAIN)));
    let scope = ["a IN (0, 1, 2)", "b IN (SELECT a FROM t2 WHERE c = 1)"].choose(rng).unwrap();
    let mut text =
        format!("{scope} NARROWED BY ({}) OR id + 0 > 2", Predicate::random(rng, 0).sql(table, &params));
    if rng.random_ratio(2, 3) {
        let window = Window::random(rng, COLUMNS.len(), DOMAIN);
        text += &format!(" ORDER BY {} LIMIT {}", window.order_by(), rng.random_range(1..8));
    }
    Shape {
        relations: relations::included(&relations::random(rng, COLUMNS.len()), &params),
        ..shape(table, &text)
    }
}

/// Returns how many of its queries were derived to the end.
async fn compare(seed: u64, has_absences: bool) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let (world, rows) =
        (World::new(&TABLES.map(|name| (name, &COLUMNS[..]))), *[6, 12, 40, 200].choose(&mut rng).unwrap());
    let write = |rng: &mut StdRng| {
        let rest =
            Vec::from_iter((0..3).map(|_| rng.random_ratio(9, 10).then(|| rng.random_range(0..DOMAIN))));
        (rng.random_range(0..3), rng.random_range(0..rows), rng.random_ratio(4, 5).then_some(rest))
    };
    (0..3 * rows).for_each(|_| _ = world.commit([write(&mut rng)]));
    let mut timing = StdRng::from_rng(&mut rng);
    world.0.lock().delay = Some(Box::new(move || Duration::from_millis(timing.random_range(0..3u64).pow(3))));
    let config = Config { page_bytes: 1 << rng.random_range(8..16), ..Config::default() };
    let engine = world.serve(Config { derives_narrowed_queries: false, ..config.clone() }).await;
    let (lenses, mut pairs) = (world.serve(config).await, Vec::new());
    for query in Vec::from_iter((0..6).map(|_| random_query(&mut rng))) {
        pairs.push((
            [engine.subscribe(&query).await.unwrap(), lenses.subscribe(&query).await.unwrap()],
            query,
        ));
    }
    let (start, mut streams) = (world.commit([]), Vec::new());
    let span = (start, Position(start.0 + 60));
    for ([own, derived], query) in &pairs {
        assert_eq!(own.identity(), derived.identity());
        for skipped in [rng.random_range(1..70), 0] {
            assert_eq!(pages(own, start, skipped).await, pages(derived, start, skipped).await, "seed {seed}");
        }
        let leaving = (derived.clone(), Some((lenses.clone(), query.clone())));
        let others =
            if has_absences { vec![leaving; 1 + seed as usize % 3] } else { vec![(derived.clone(), None)] };
        let clients = [(own.clone(), None)].into_iter().chain(others);
        streams.push(Vec::from_iter(
            clients.map(|it| tokio::spawn(stream(it, span, StdRng::from_rng(&mut rng)))),
        ));
    }
    while !streams.iter().flatten().all(|it| it.is_finished()) {
        let count = if world.0.lock().database.position < span.1 {
            *[1, 1, 1, 2, 5, 30].choose(&mut rng).unwrap()
        } else {
            0
        };
        world.commit_in_parts(Vec::from_iter((0..count).map(|_| write(&mut rng))), rng.random_range(1..20));
        sleep(Duration::from_millis(rng.random_range(0..4u64).pow(if has_absences { 5 } else { 3 }))).await;
    }
    for clients in streams {
        let all = futures::future::try_join_all(clients).await.unwrap();
        all[1..].iter().for_each(|derived| assert_eq!(all[0], *derived, "seed {seed}"));
    }
    // Each query that has given up has a subscription, besides at most one scope.
    (2 * pairs.len()).saturating_sub(lenses.status().subscriptions).min(pairs.len())
}

/// `BUG=name` switches a planted bug on, and `SEEDS` says how many seeds are tried.
fn compare_all(has_absences: bool) {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let seeds = std::env::var("SEEDS").map_or(60, |count| count.parse().unwrap());
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    let derived: usize =
        (0..seeds).map(|seed| runtime().unwrap().block_on(compare(seed, has_absences))).sum();
    assert!(derived > 3 * seeds as usize, "only {derived} were derived");
}

#[test]
fn a_lens_gives_the_pages_and_the_events_that_the_engine_does() {
    compare_all(false);
}

#[test]
fn so_does_a_lens_whose_clients_leave_and_come_back() {
    compare_all(true);
}

#[tokio::test(start_paused = true)]
async fn one_users_derived_lists_take_only_a_share_of_the_account() {
    let (world, _) = tracker().await;
    let serve = world.serve(Config { view_bytes: 64 << 10, ..Config::default() }).await;
    let open = async |user, number| {
        let mut subscription = list(&serve, &format!(" NARROWED BY id + 0 > -{number}")).await;
        subscription.act_for(user);
        live(&subscription).await
    };
    let mut feeds = Vec::new();
    while serve.status().subscriptions <= 1 {
        assert!(feeds.len() < 100, "no lens has given up");
        feeds.push(open(7, feeds.len()).await);
    }
    assert!(feeds.len() > 3);
    let before = serve.status().subscriptions;
    let _other = open(8, 1000).await;
    assert_eq!(serve.status().subscriptions, before);
}
