//! A client can change between a lens and its query's own subscription after any page and any transaction.
//!
//! The named shapes here have rival keys, of which some find a row in several groups. The statistics are random, so a client's
//! filter can make another of them the best.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::prelude::*;
use sv_lens::Transcript;
use sv_model::{Change, Column, Position, Row, TableId, Type};
use sv_query::{Grouping, Origin, Shape};
use sv_serve::{Config, Event, Pace, Serve, Subscription, Tuning};

use crate::predicate::{COLUMNS, DOMAIN, TABLES};
use crate::relations;
use crate::world::{World, shape};

const QUERIES: usize = 6;
const TAGS: usize = COLUMNS.len();

/// A shape's conditions. Those of one list compete for the same indexes. `ONE` and `LIST` are claims, and `ASKED` is the request's.
const RIVALS: [&[&str]; 4] = [
    &["tags && '{0,1,4}'", "tags @> '{2}'", "tags && LIST", "ONE = ANY (tags)", "ASKED = ANY (tags)"],
    &[
        "(a IN (0, 1, 2) OR b IN (1, 2, 4))",
        "(a = ONE OR b = ONE)",
        "(a = ANY (LIST) OR b = ANY (LIST))",
        "(a IN (0, 2, 4) AND a = ANY (LIST) OR b IN (0, 1, 3) AND b = ANY (LIST))",
    ],
    &[
        "a IN (SELECT id FROM t1 WHERE b = ANY (LIST))",
        "a IN (SELECT id FROM t1 WHERE b <> ONE AND a IN (SELECT a FROM t2 WHERE b = ANY (LIST)))",
        "(b = ONE OR ONE = ANY (tags))",
        "tags && LIST",
    ],
    &[
        "a IN (SELECT a FROM t1 WHERE b = ANY (LIST))",
        "(b IN (0, 1) OR a IN (SELECT a FROM t1 WHERE b = ONE))",
        "(b = ANY (LIST) OR a IN (SELECT a FROM t1 WHERE b = ONE))",
        "a IN (0, 1, 2, 3)",
        "a = ANY (LIST)",
        "a = ASKED",
    ],
];
const FILTERS: [&str; 7] =
    ["", "c + 0 > 0", "c + 0 > 0", "a = 1", "a IN (0, 2, 3)", "b IN (1, 2)", "a IN (1, 4) AND c <> 2"];

struct Tables {
    world: Arc<World>,
    rows: BTreeMap<(u32, i64), Row>,
    /// How many ids the first table has.
    ids: i64,
}

impl Tables {
    /// Each table has an array `tags` after the usual columns.
    fn new(rng: &mut StdRng) -> Tables {
        let world = World::new(&TABLES.map(|name| (name, &COLUMNS[..])));
        for table in Arc::make_mut(&mut world.0.lock().database.catalog).tables.values_mut() {
            let columns = &mut Arc::make_mut(table).columns;
            let ty = Type { dimensions: 1, ..columns[1].ty.clone() };
            columns.push(Column { slot: TAGS as u16, name: "tags".into(), ty, ..columns[1].clone() });
            columns[TAGS].hints.operators = vec!["&&".into(), "@>".into()];
            columns[0].distinct = Some(1_000_000);
            for column in &mut columns[1..TAGS] {
                column.distinct = *[None, Some(5), Some(50), Some(50), Some(5000)].choose(rng).unwrap();
            }
        }
        Tables { world, rows: BTreeMap::new(), ids: *[20, 60, 200].choose(rng).unwrap() }
    }

    fn commit(&mut self, rng: &mut StdRng, writes: usize) -> Position {
        let mut written = BTreeMap::new();
        for _ in 0..writes {
            let table = *[0, 0, 0, 0, 1, 2].choose(rng).unwrap();
            let id = rng.random_range(0..if table == 0 { self.ids } else { 2 * DOMAIN });
            let mut value = || rng.random_ratio(14, 15).then(|| rng.random_range(0..DOMAIN).to_string());
            let tags = Vec::from_iter((0..3).filter_map(|_| value())).join(",");
            let cells = [Some(id.to_string()), value(), value(), value(), Some(format!("{{{tags}}}"))];
            let row = Row::new(cells.iter().map(|cell| cell.as_deref().map(str::as_bytes)));
            written.insert((table, id), rng.random_ratio(6, 7).then_some(row));
        }
        let changes = written.into_iter().filter_map(|(key, new)| {
            let old = self.rows.remove(&key);
            self.rows.extend(new.clone().map(|row| (key, row)));
            (old != new).then_some(Change { table: TableId(key.0), old, new })
        });
        let changes = changes.collect();
        self.world.0.lock().publish(|database| database.publish(changes, None, usize::MAX))
    }
}

fn random_query(rng: &mut StdRng) -> Shape {
    let (rivals, other) = (RIVALS.choose(rng).unwrap(), RIVALS.choose(rng).unwrap());
    let mut conditions = Vec::from_iter(rivals.choose_multiple(rng, 2).copied());
    conditions.extend(other.choose(rng).filter(|_| rng.random_ratio(1, 4)));
    conditions.shuffle(rng);
    let (mut text, mut params, mut origins) = (conditions.join(" AND "), BTreeMap::new(), BTreeMap::new());
    let [one, asked, first, second] = [(); 4].map(|()| rng.random_range(0..DOMAIN));
    for (mark, value, origin) in [
        ("ONE", one.to_string(), Origin::Claim),
        ("LIST", format!("{{{first},{second},3}}"), Origin::ClaimList),
        ("ASKED", asked.to_string(), Origin::Client),
    ] {
        if text.contains(mark) {
            let number = params.len() as u32 + 1;
            text = text.replace(mark, &format!("${number}"));
            params.insert(number, value);
            origins.insert(number, origin);
        }
    }
    let (form, filter) = (rng.random_range(0..8), *FILTERS.choose(rng).unwrap());
    let window = if form == 0 { " ORDER BY c DESC LIMIT 4" } else { "" };
    let mut query = Shape { params, origins, ..shape("t0", &format!("{text} NARROWED BY {filter}{window}")) };
    query.narrowing.iter_mut().for_each(|it| _ = it.filter.take_if(|filter| filter.is_empty()));
    match form {
        1 | 2 => query.grouping = Grouping::new(Some("b"), Some("count(*), sum(c), max(id)"), None).unwrap(),
        3 => query.relations = relations::included(&relations::random(rng, COLUMNS.len()), &[0, 1, 2]),
        _ => {}
    }
    query
}

/// Each page is asked of the next of the subscriptions.
async fn first_sync(subscriptions: &[&Subscription], at: Position) -> Transcript {
    let (mut transcript, mut after) = (Transcript::default(), None);
    for subscription in subscriptions.iter().cycle() {
        let page = subscription.first_sync(at, after).await.unwrap();
        transcript.add_page(subscription.plan(), &page.rows);
        let Some(more) = page.more else { break };
        after = Some(more);
    }
    transcript
}

/// Each stretch between two of the positions is asked of the next of the subscriptions.
async fn changes(subscriptions: &[&Subscription], positions: &[Position]) -> Transcript {
    let mut transcript = Transcript::default();
    for (span, subscription) in positions.windows(2).zip(subscriptions.iter().cycle()) {
        let (mut feed, mut through) = (subscription.follow_to_send(span[0]), None);
        while through.is_none_or(|through| through < span[1]) {
            let chunk = feed.now().await.unwrap();
            let is_due = |event: &Event| event.candidate.position <= span[1];
            transcript.add_events(subscription.plan(), &chunk.events[..chunk.events.partition_point(is_due)]);
            through = chunk.through;
            tokio::task::yield_now().await;
        }
    }
    transcript
}

async fn node(world: &Arc<World>, rng: &mut StdRng, derives_narrowed_queries: bool) -> Serve {
    let (page_bytes, buffer_bytes) = (1 << rng.random_range(5..13), 1 << rng.random_range(14..24));
    // Small thresholds make gaps of ordinary transactions.
    let tuning = if rng.random() {
        Tuning::shrunk(Pace::Gaining, |bound| rng.random_range(0..bound))
    } else {
        Tuning::default()
    };
    world
        .serve(Config { page_bytes, buffer_bytes, tuning, derives_narrowed_queries, ..Config::default() })
        .await
}

/// Returns how many of the queries have been given a subscription of their own, or fewer.
async fn compare(seed: u64) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut tables = Tables::new(rng);
    tables.commit(rng, 4 * tables.ids as usize);
    let (engine, lenses) = (node(&tables.world, rng, false).await, node(&tables.world, rng, true).await);
    let (mut pairs, mut others) = (Vec::new(), Vec::new());
    for query in Vec::from_iter((0..QUERIES).map(|_| random_query(rng))) {
        // A query with a key of its own is derived only beside another of its shape.
        others.push(lenses.subscribe(&query.scope().unwrap()).await.unwrap());
        pairs.push((engine.subscribe(&query).await.unwrap(), lenses.subscribe(&query).await.unwrap(), query));
    }
    let start = tables.commit(rng, 0);
    for (own, derived, query) in &pairs {
        assert_eq!((own.identity(), own.paths()), (derived.identity(), derived.paths()));
        let expected = first_sync(&[own], start).await;
        for ways in [&[derived][..], &[derived, own], &[own, derived]] {
            assert_eq!(first_sync(ways, start).await, expected, "seed {seed}: {query:?}");
        }
    }
    let mut positions = vec![start];
    for _ in 0..12 {
        let writes = *[1, 2, 5, 20, 100].choose(rng).unwrap();
        positions.push(tables.commit(rng, writes));
    }
    let whole = [start, positions[positions.len() - 1]];
    for (own, derived, query) in &pairs {
        let expected = changes(&[own], &whole).await;
        assert_eq!(changes(&[derived], &whole).await, expected, "seed {seed}: {query:?}");
        for ways in [[derived, own], [own, derived]] {
            assert_eq!(changes(&ways, &positions).await, expected, "seed {seed}: {query:?}");
        }
    }
    lenses.status().subscriptions.saturating_sub(QUERIES)
}

/// `BUG=name` switches a planted bug on, and `SEEDS` says how many seeds are tried.
#[test]
fn a_client_that_switches_is_sent_what_its_own_subscription_gives() {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let seeds = std::env::var("SEEDS").map_or(150, |count| count.parse().unwrap());
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    let own: usize = (0..seeds).map(|seed| runtime().unwrap().block_on(compare(seed))).sum();
    // Small pages and thresholds make about a third of the lenses give up.
    assert!(2 * own < QUERIES * seeds as usize, "{own} were not derived");
}
