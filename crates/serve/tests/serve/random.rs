//! Random data, predicates and timing. Every state of every client must be its query at that position.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::prelude::*;
use sv_model::Position;
use sv_serve::{Config, Event, Operation, Serve, Subscription};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::predicate::{COLUMNS, DOMAIN, Database, Predicate, TABLES};
use crate::world::{Values, World, shape, values};

type Rows = BTreeMap<i64, Values>;

struct Run {
    nodes: Vec<Serve>,
    states: Mutex<BTreeMap<Position, Database>>,
    last: Mutex<Option<Position>>,
}

struct Client {
    run: Arc<Run>,
    rng: StdRng,
    table: usize,
    predicate: Arc<Predicate>,
    params: [i64; 3],
}

impl Client {
    fn expected(&self, at: Position) -> Rows {
        let states = self.run.states.lock();
        let rows =
            self.predicate.select(self.table, states.range(..=at).next_back().unwrap().1, &self.params);
        rows.into_iter().map(|row| (row[0].unwrap(), row.clone())).collect()
    }

    async fn subscribe(&mut self) -> Subscription {
        let node = self.run.nodes.choose(&mut self.rng).unwrap();
        // The comment makes each its own subscription, so that crowds form.
        let filter = format!(
            "{} /* {} */",
            self.predicate.sql(TABLES[self.table], &self.params),
            self.rng.random_range(0..2)
        );
        node.subscribe(&shape(TABLES[self.table], &filter)).await.unwrap()
    }

    /// Each page comes from any node.
    async fn first_sync(&mut self) -> (Position, Rows) {
        let (at, mut rows, mut after) = (self.subscribe().await.head(), Rows::new(), None);
        loop {
            let page = self.subscribe().await.first_sync(at, after).await.unwrap();
            for row in page.rows.iter().map(values) {
                assert!(rows.insert(row[0].unwrap(), row).is_none(), "a row came twice");
            }
            let Some(more) = page.more else { return (at, rows) };
            after = Some(more);
        }
    }

    /// Checks the state after every transaction in `(from, through]`, whether or not it had events.
    fn check(&self, rows: &mut Rows, from: Position, through: Position, events: Vec<Event>) {
        let mut events = events.iter().peekable();
        let positions: Vec<_> = self.run.states.lock().range(..=through).map(|(at, _)| *at).collect();
        for at in positions.into_iter().filter(|at| *at > from) {
            while let Some(Event { operation, candidate, .. }) =
                events.next_if(|event| event.candidate.position == at)
            {
                assert_eq!(u64::from(candidate.xid), at.0);
                let before =
                    candidate.before.as_ref().filter(|_| *operation != Operation::Insert).map(values);
                let after = candidate.after.as_ref().filter(|_| *operation != Operation::Delete).map(values);
                assert_ne!(before, after);
                let id = after.as_ref().or(before.as_ref()).unwrap()[0].unwrap();
                assert_eq!(rows.remove(&id), before, "{operation:?} at {at}");
                rows.extend(after.map(|row| (id, row)));
            }
            assert_eq!(
                *rows,
                self.expected(at),
                "{} at {at}",
                self.predicate.sql(TABLES[self.table], &self.params)
            );
        }
        assert!(events.next().is_none(), "an event was out of order");
    }

    async fn run(mut self) {
        sleep(Duration::from_millis(self.rng.random_range(0..300))).await;
        let (first, mut rows) = self.first_sync().await;
        assert_eq!(rows, self.expected(first), "{}", self.predicate.sql(TABLES[self.table], &self.params));
        let (mut position, mut events) = (first, Vec::new());
        let mut feed = self.subscribe().await.follow(position);
        while self.run.last.lock().is_none_or(|last| position < last) {
            let chunk = match timeout(Duration::from_millis(500), feed.next()).await {
                Ok(chunk) => chunk.unwrap(),
                Err(_) => feed.now().await.unwrap(),
            };
            events.extend_from_slice(&chunk.events);
            let Some(through) = chunk.through else { continue };
            assert!(through >= position);
            self.check(&mut rows, position, through, std::mem::take(&mut events));
            position = through;
            if self.rng.random_ratio(1, 15) {
                if self.rng.random_ratio(1, 4) {
                    position = Position(self.rng.random_range(first.0..=position.0));
                    rows = self.expected(position);
                }
                drop(feed);
                sleep(Duration::from_millis(1 << self.rng.random_range(0..13))).await;
                feed = self.subscribe().await.follow(position);
            }
        }
    }
}

fn write(rng: &mut StdRng, rows: i64) -> (u32, i64, Option<Values>) {
    let mut value = || rng.random_ratio(9, 10).then(|| rng.random_range(0..DOMAIN));
    let rest = vec![value(), value(), value()];
    (rng.random_range(0..3), rng.random_range(0..rows), rng.random_ratio(3, 4).then_some(rest))
}

async fn run(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let world = World::new(&TABLES.map(|name| (name, &COLUMNS[..])));
    let mut timing = StdRng::from_rng(&mut rng);
    world.0.lock().delay = Some(Box::new(move || Duration::from_millis(timing.random_range(0..4u64).pow(3))));
    let mut nodes = Vec::new();
    for _ in 0..2 {
        let (page_bytes, buffer_bytes) = (1 << rng.random_range(3..12), 1 << rng.random_range(12..26));
        let (linger, lease) = (Duration::ZERO, Duration::from_millis(1000 << rng.random_range(0..3)));
        nodes
            .push(world.serve(Config { page_bytes, buffer_bytes, linger, lease, ..Config::default() }).await);
    }
    let states = Mutex::new([(Position(0), Database::default())].into());
    let run = Arc::new(Run { nodes, states, last: Mutex::new(None) });
    let mut clients = JoinSet::new();
    for crowd in [2, 2, 2, 2, 2, 60] {
        let (table, predicate) = (rng.random_range(0..3), Arc::new(Predicate::random(&mut rng, 4)));
        for _ in 0..crowd {
            let params = [0, rng.random_range(0..DOMAIN), rng.random_range(0..DOMAIN)];
            let (run, rng, predicate) = (run.clone(), StdRng::from_rng(&mut rng), predicate.clone());
            clients.spawn(Client { run, rng, table, predicate, params }.run());
        }
    }
    let rows = rng.random_range(2..30);
    for step in 0..120 {
        let count = if step == 0 { 3 * rows } else { *[1, 1, 1, 2, 3, 12].choose(&mut rng).unwrap() };
        let writes: Vec<_> = (0..count).map(|_| write(&mut rng, rows)).collect();
        let position = world.commit_in_parts(writes, rng.random_range(4..40));
        let mut database = Database::default();
        world
            .0
            .lock()
            .database
            .rows
            .iter()
            .for_each(|((table, _), row)| database[table.0 as usize].push(values(row)));
        run.states.lock().insert(position, database);
        if rng.random_ratio(2, 3) {
            sleep(Duration::from_millis(rng.random_range(0..6u64).pow(3))).await;
        }
    }
    *run.last.lock() = Some(world.commit([]));
    for _ in 0..3000 {
        match timeout(Duration::from_millis(400), clients.join_next()).await {
            Ok(None) => return,
            Ok(Some(outcome)) => outcome.unwrap_or_else(|error| panic!("seed {seed}: {error}")),
            Err(_) => drop(world.commit([])),
        }
    }
    panic!("seed {seed}: a client never caught up");
}

#[test]
fn every_state_is_the_query_at_its_position() {
    let seeds: u64 = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for thread in 0..8 {
            scope.spawn(move || {
                for seed in (thread..seeds).step_by(8) {
                    let mut runtime = tokio::runtime::Builder::new_current_thread();
                    runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed));
                }
            });
        }
    });
}
