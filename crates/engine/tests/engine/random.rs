//! Random queries and data, with the engine's inputs in a random order. Every state of every client must be its
//! query at that position, and every client of a subscription must be given the same events in the same order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use rand::prelude::*;
use sv_engine::{
    Effect, Engine, Event, Fetch, FetchId, Fetched, Input, LATEST, Limits, Operation, Pace, Progress,
    ReadFailure, Reason, RequestId, SubscriptionId, TICK, Threshold, Tuning,
};
use sv_model::{Clock, Cursor, Position, Row, Want};
use sv_query::{Plan, Shape};

use crate::database::{Database, Values, Write, shape};
use crate::joined::clients_sql;
use crate::node::{LIMITS, Node};
use crate::predicate::{self, COLUMNS, Inner, Predicate, TABLES, Window};
use crate::relations::{self, Relation};
use crate::totals;
use sv_query::Joins;

type Rows = BTreeMap<i64, Values>;

struct Subscription {
    id: SubscriptionId,
    table: usize,
    predicate: usize,
    params: [i64; 3],
    window: Option<Window>,
    /// While it is live: the position after which it has every event, the position that they reach, and the events.
    tail: Option<(Position, Position, Vec<Event>)>,
    /// The first telling of each transaction.
    transcript: HashMap<Position, Vec<(Operation, i64)>>,
}

enum Client {
    Syncing {
        at: Position,
        after: Option<Cursor>,
        rows: Vec<Row>,
    },
    /// The rows are those at `progress.complete()`, and the events those of the transaction after it.
    Following {
        progress: Progress,
        rows: Rows,
        unfinished: Vec<Event>,
    },
}

struct Run {
    rng: StdRng,
    node: Node,
    /// A clone of the engine's, which counts the thresholds that it reaches.
    tuning: Tuning,
    domain: i64,
    predicates: Vec<(usize, Predicate)>,
    /// The order of each predicate, if the run is of windows.
    orders: Vec<Window>,
    /// The relations of each predicate, if the run has any.
    relations: Vec<Vec<Relation>>,
    states: BTreeMap<Position, (predicate::Database, i64)>,
    subscriptions: Vec<Subscription>,
    /// Each with its subscription, and whether it is waiting for an answer.
    clients: Vec<(usize, Client, bool)>,
    requests: HashMap<RequestId, usize>,
    /// Half of the reads meet this.
    frequent_failure: Option<ReadFailure>,
    /// Whether reads of rows are seldom answered, and clients all ask at once.
    has_slow_rows: bool,
    /// Whether the second half of each predicate, and a window's page, are a client's filter.
    is_narrowed: bool,
    /// Whether that filter's subqueries name shapes.
    has_joins: bool,
    /// How many times as many writes each transaction has.
    scale: usize,
    /// The caches' fetches that have had no answer, and the dice that decide when they get one.
    fetches: (Vec<(FetchId, Fetch)>, StdRng),
}

/// Subqueries inside one another that lead from key to key, so that a flip leads to views that are not loaded.
fn chain(rng: &mut StdRng, depth: u32) -> Predicate {
    let equals =
        |rng: &mut StdRng| Box::new(Predicate::Equals(rng.random_range(1..4), rng.random_range(0..3)));
    if depth == 0 {
        return *equals(rng);
    }
    let filter = chain(rng, depth - 1);
    let inner = Box::new(Predicate::In(Inner::random(rng, 1, filter)));
    match rng.random_range(0..12) {
        0 | 1 => Predicate::And(equals(rng), inner),
        2 => Predicate::Or(equals(rng), inner),
        3 => Predicate::And(inner, Box::new(Predicate::Above(rng.random_range(1..4), 0))),
        4 => Predicate::And(equals(rng), Box::new(Predicate::Not(inner))),
        5 => Predicate::And(Box::new(chain(rng, 1)), inner),
        _ => *inner,
    }
}

/// A row's integers.
fn values(row: &Row) -> Values {
    crate::database::values(&Row::new(row.cells().take(COLUMNS.len())))
}

impl Run {
    fn new(seed: u64, has_windows: bool) -> Run {
        Run::with_buffer(seed, has_windows, 11..24)
    }

    /// Every query has `NOT IN` with several columns.
    fn of_negated_rows(seed: u64) -> Run {
        let mut run = Run::new(seed, seed % 4 == 3);
        for (table, predicate) in &mut run.predicates {
            let rng = &mut run.rng;
            let (width, depth) = (rng.random_range(2..4), rng.random_range(0..2));
            let (filter, other) = (chain(rng, depth), Box::new(chain(rng, (seed / 4 % 2) as u32)));
            let negated = Box::new(Predicate::Not(Predicate::In(Inner::random(rng, width, filter)).into()));
            *predicate = match rng.random_range(0..4) {
                0 => Predicate::And(other, negated),
                1 => Predicate::Or(other, negated),
                2 => Predicate::Unknown(negated),
                _ => *negated,
            };
            run.node.arrange(TABLES[*table], &predicate.sql(TABLES[*table], &[0, 1, 2]));
        }
        run
    }

    /// A client narrows every query: by the primary key, by the column that a subquery gives, or by any other.
    fn of_narrowings(seed: u64) -> Run {
        let mut run = Run { is_narrowed: true, ..Run::new(seed, seed % 3 == 2) };
        for (_, predicate) in &mut run.predicates {
            let rng = &mut run.rng;
            let depth = rng.random_range(0..3);
            let filter = chain(rng, depth);
            let mut inner = Inner::random(rng, 1, filter);
            if rng.random() {
                inner.output = vec![0];
            }
            let column = *[0, 1, inner.left[0], inner.left[0]].choose(rng).unwrap();
            let (listed, other) =
                (Predicate::Among(column, rng.random_range(2..4)), Predicate::random(rng, 0));
            let added = match rng.random_range(0..4) {
                0 => Predicate::And(listed.into(), other.into()),
                1 => Predicate::Or(listed.into(), other.into()),
                _ => listed,
            };
            let own = if rng.random_ratio(1, 4) { Predicate::random(rng, 2) } else { Predicate::In(inner) };
            *predicate = Predicate::And(own.into(), added.into());
        }
        for number in 0..run.predicates.len() {
            run.node.arrange(TABLES[run.predicates[number].0], &run.filter(number, &[0, 1, 2], None));
        }
        run
    }

    /// Every query includes related rows.
    fn of_relations(seed: u64) -> Run {
        let mut run = match seed % 8 {
            0 => Run::of_storms(seed),
            1 => Run::of_outages(seed / 8),
            _ => Run::new(seed, seed % 2 == 1),
        };
        run.relations = run.predicates.iter().map(|_| relations::random(&mut run.rng, 4)).collect();
        run
    }

    /// The subscriptions of a query differ only in their own rows, so they form parties whenever those are alike.
    fn of_parties(seed: u64) -> Run {
        let mut run = Run::of_relations(seed);
        run.relations.iter_mut().flatten().for_each(|relation| relation.params = Some([0, 1, 2]));
        run
    }

    /// Windows for which any delivery may count as a storm, and whose teams all have summaries.
    fn of_storms(seed: u64) -> Run {
        let run = Run::tuned(seed, true, 11..24, |tuning| {
            (tuning.storm_rows, tuning.small_delivery) = (Threshold::new(1), Threshold::new(0));
            (tuning.twin_rows, tuning.rows_to_read_quiet_views) = (Threshold::new(1), Threshold::new(1));
            if seed.is_multiple_of(3) {
                (tuning.quiet_values, tuning.twin_views) = (Threshold::new(1), Threshold::new(2));
            }
            (tuning.sorted_apart, tuning.many_readers) = (Threshold::new(1), Threshold::new(0));
        });
        run.with_teams()
    }

    /// Every query is an aggregate. In most seeds, nearly every view and group has a tally.
    fn of_aggregates(seed: u64) -> Run {
        Run::of_aggregates_with_large_teams_from(seed, 2)
    }

    fn of_aggregates_with_large_teams_from(seed: u64, values: usize) -> Run {
        let tuned = || {
            Run::tuned(seed, false, 11..24, |tuning| {
                (tuning.tallied_values, tuning.tallied_rows) = (Threshold::new(1), Threshold::new(2));
                tuning.values_tallied_for_one = Threshold::new(values);
                tuning.unused_tally = Threshold::new(Duration::from_secs(5));
            })
        };
        let mut run = match seed % 8 {
            0 => Run::of_narrowings(seed / 8 * 3),
            1 | 2 => tuned(),
            _ => tuned().with_teams(),
        };
        for (_, predicate) in run.predicates.iter_mut().filter(|_| seed % 8 >= 6) {
            let added = if seed % 16 < 8 {
                Predicate::Above(3, 1)
            } else {
                Predicate::Not(Predicate::Equals(2, 0).into())
            };
            *predicate =
                Predicate::And(std::mem::replace(predicate, Predicate::Among(0, 0)).into(), added.into());
            run.is_narrowed = seed % 8 == 7;
        }
        for (table, predicate) in run.predicates.iter_mut().filter(|_| seed % 8 == 5) {
            let Predicate::In(Inner { filter, .. }) = predicate else { unreachable!("it has teams") };
            let teams = std::mem::replace(&mut **filter, Predicate::Among(0, 0));
            **filter = Predicate::And(
                teams.into(),
                Predicate::Not(Predicate::Equals(3, seed as usize / 8 % 2).into()).into(),
            );
            run.node.arrange(TABLES[*table], &predicate.sql(TABLES[*table], &[0, 1, 2]));
        }
        run.node.grouping = Some(totals::grouping(1 + seed as usize % 3));
        run
    }

    /// Queries of every kind compare their rows with `now()`, and so do their subqueries and relations.
    fn of_times(seed: u64) -> Run {
        let kinds = [
            Run::of_relations,
            Run::of_storms,
            Run::of_aggregates,
            Run::of_joins,
            Run::of_narrowings,
            Run::of_negated_rows,
        ];
        let mut run = kinds
            .get(seed as usize % 9)
            .map_or_else(|| Run::new(seed, seed % 9 == 8), |begin| begin(seed / 9));
        let unit = 1_000_000 * [10, 10, 100, 8 * 3600][run.rng.random_range(0..4)];
        let database = Database::new(&TABLES.map(|name| (name, &COLUMNS[..]))).with_times(unit);
        let before = std::mem::replace(&mut run.node, Node::tuned(database, run.tuning.clone()));
        run.node.grouping = before.grouping;
        run.predicates.iter_mut().for_each(|(_, predicate)| predicate.add_times(&mut run.rng));
        run.relations.iter_mut().flatten().for_each(|relation| relation.filter.add_times(&mut run.rng));
        run
    }

    /// Queries of every kind get a client's filter by related rows.
    fn of_related_filters(seed: u64) -> Run {
        let kinds = [Run::of_relations, Run::of_storms, Run::of_aggregates, Run::of_joins];
        let mut run = kinds
            .get(seed as usize % 6)
            .map_or_else(|| Run::new(seed, seed % 6 == 5), |begin| begin(seed / 6));
        let is_usable = |added: &Predicate| {
            let mut joins = Joins::default();
            clients_sql(added, "own", &[0; 3], &mut joins).is_some() && (1..5).contains(&joins.shapes.len())
        };
        for (_, predicate) in &mut run.predicates {
            let added =
                std::iter::repeat_with(|| Predicate::random(&mut run.rng, 3)).find(is_usable).unwrap();
            *predicate =
                Predicate::And(std::mem::replace(predicate, Predicate::Among(0, 0)).into(), added.into());
        }
        Run { is_narrowed: true, has_joins: true, ..run }
    }

    /// Gives every query the form of a user's teams' projects, so that users have overlapping needs.
    fn with_teams(mut self) -> Run {
        for (table, predicate) in &mut self.predicates {
            let teams = Predicate::In(Inner::random(&mut self.rng, 1, Predicate::Equals(1, 2)));
            *predicate = Predicate::In(Inner::random(&mut self.rng, 1, teams));
            self.node.arrange(TABLES[*table], &predicate.sql(TABLES[*table], &[0, 1, 2]));
        }
        self
    }

    /// Every query has groups of its own beside its subqueries, and the caches are filled as soon as they can be.
    fn of_joins(seed: u64) -> Run {
        let mut run = Run::tuned(seed, seed % 3 == 2, 11..24, |tuning| {
            (tuning.unwanted_rows, tuning.empty_reads) = (Threshold::new(0), Threshold::new(1));
        });
        for (table, predicate) in &mut run.predicates {
            let (column, depth) = (run.rng.random_range(1..4), run.rng.random_range(1..3));
            *predicate =
                Predicate::And(Predicate::Equals(column, 2).into(), chain(&mut run.rng, depth).into());
            run.node.arrange(TABLES[*table], &predicate.sql(TABLES[*table], &[0, 1, 2]));
        }
        run
    }

    /// The store is away for half of the reads, and there is little room for those who wait for it.
    fn of_outages(seed: u64) -> Run {
        let run = Run::tuned(seed, seed % 2 == 1, 9..14, |tuning| {
            (tuning.busy_pages, tuning.outage_pages) = (Threshold::new(0), Threshold::new(1));
            tuning.attempts = Threshold::new(1);
        });
        Run { frequent_failure: Some(ReadFailure::Unavailable), ..run }
    }

    /// The store is quick with changes and slow with rows, so that cohorts are divided by what their members need.
    fn of_slow_rows(seed: u64) -> Run {
        let run = Run::tuned(seed, false, 9..14, |tuning| {
            let Tuning { cohort_members, concurrent_pages, divided_pages, .. } = Tuning::default();
            (tuning.cohort_members, tuning.concurrent_pages) = (cohort_members, concurrent_pages);
            tuning.divided_pages = divided_pages;
            tuning.cohort_parts = Threshold::new(1 + seed as usize / 8 % 2);
        });
        Run { has_slow_rows: true, ..run.with_teams() }
    }

    fn with_buffer(seed: u64, has_windows: bool, buffer_bits: Range<i32>) -> Run {
        Run::tuned(seed, has_windows, buffer_bits, |_| {})
    }

    fn tuned(seed: u64, has_windows: bool, buffer_bits: Range<i32>, adjust: impl FnOnce(&mut Tuning)) -> Run {
        let mut rng = StdRng::seed_from_u64(seed);
        let limits = Limits {
            page_bytes: 1 << rng.random_range(3..12),
            buffer_bytes: 1 << rng.random_range(buffer_bits),
            lease: Duration::from_secs(1 << rng.random_range(0..7)),
            window_bytes: if has_windows { 1 << rng.random_range(10..19) } else { 0 },
            ..LIMITS
        };
        let mut dice = StdRng::seed_from_u64(!seed);
        let mut tuning = Tuning::shrunk(Pace::Any, |bound| dice.random_range(0..bound)).with_limits(limits);
        adjust(&mut tuning);
        let mut node = Node::tuned(Database::new(&TABLES.map(|name| (name, &COLUMNS[..]))), tuning.clone());
        let predicates: Vec<_> = (0..rng.random_range(1..4))
            .map(|_| match rng.random_range(0..6) {
                depth @ 1..5 => (rng.random_range(0..3), chain(&mut rng, depth)),
                _ => (rng.random_range(0..3), Predicate::random(&mut rng, 4)),
            })
            .collect();
        for (table, predicate) in &predicates {
            node.arrange(TABLES[*table], &predicate.sql(TABLES[*table], &[0, 1, 2]));
        }
        let (subscriptions, clients, requests) = Default::default();
        let (domain, states) = (rng.random_range(2..24), [(Position(0), Default::default())].into());
        let orders =
            predicates.iter().filter(|_| has_windows).map(|_| Window::random(&mut rng, 4, domain)).collect();
        Run {
            rng,
            node,
            tuning,
            domain,
            predicates,
            orders,
            relations: Vec::new(),
            states,
            subscriptions,
            clients,
            requests,
            frequent_failure: None,
            has_slow_rows: false,
            is_narrowed: false,
            has_joins: false,
            scale: 1,
            fetches: (Vec::new(), dice),
        }
    }

    fn commit(&mut self, count: usize) {
        let (rng, domain) = (&mut self.rng, self.domain);
        let mut write = |_| -> Write {
            let rest = [(); 3].map(|()| rng.random_ratio(19, 20).then(|| rng.random_range(0..domain)));
            (
                rng.random_range(0..3),
                rng.random_range(0..2 * domain),
                rng.random_ratio(4, 5).then(|| rest.into()),
            )
        };
        let mut writes: Vec<_> = (0..count).map(&mut write).collect();
        let mut now = self.states.last_key_value().map_or(0, |(_, (_, now))| *now);
        if let Some(unit) = self.node.database.time_unit.filter(|_| self.rng.random()) {
            // The engine does not rely on time going forwards, so a run can cross each value many times.
            now = (now + unit / 2 * self.rng.random_range(1..4)) % (unit * (domain + 2));
            writes.truncate(if self.rng.random() { count } else { 0 });
            writes.push((Clock::TABLE.0, 1, Some(vec![Some(now)])));
        }
        let batches = self.node.database.commit(writes, self.rng.random_range(2..20));
        self.node.log.extend(batches);
        let mut state = predicate::Database::default();
        self.node
            .database
            .rows
            .iter()
            .filter(|((table, _), _)| *table != Clock::TABLE)
            .for_each(|((table, _), row)| state[table.0 as usize].push(values(row)));
        self.states.insert(self.node.database.position, (state, now));
    }

    fn expected(&self, subscription: usize, at: Position) -> Rows {
        let Subscription { table, predicate, params, window, .. } = &self.subscriptions[subscription];
        let (state, now) = self.states.range(..=at).next_back().unwrap().1;
        let params = &[&params[..], &[*now, self.node.database.time_unit.unwrap_or(0)]].concat();
        let mut rows = self.predicates[*predicate].1.select(*table, state, params);
        if let Some(window) = window {
            rows = window.select(rows);
        }
        let all = relations::select(self.relations_of(*predicate), rows, state, params);
        all.into_iter().map(|(relation, row)| self.seen(subscription, relation, row.clone())).collect()
    }

    fn relations_of(&self, predicate: usize) -> &[Relation] {
        self.relations.get(predicate).map_or(&[], Vec::as_slice)
    }

    /// A row's name among those of all the query's relations, and the columns that are sent.
    fn seen(&self, subscription: usize, relation: usize, mut row: Values) -> (i64, Values) {
        if let Some(index) = relation.checked_sub(1) {
            row.resize(self.relations[self.subscriptions[subscription].predicate][index].listed, None);
        }
        (relations::name(relation, row[0].unwrap()), row)
    }

    fn sql(&self, subscription: usize) -> String {
        let Subscription { table, predicate, params, window, .. } = &self.subscriptions[subscription];
        format!("{} WHERE {}", TABLES[*table], self.filter(*predicate, params, window.as_ref()))
    }

    fn filter(&self, predicate: usize, params: &[i64], window: Option<&Window>) -> String {
        let (table, predicate) = &self.predicates[predicate];
        let sql = |predicate: &Predicate| predicate.sql(TABLES[*table], params);
        let (start, filter) = match predicate {
            Predicate::And(own, added) if self.is_narrowed => (sql(own) + " NARROWED BY ", sql(added)),
            _ => (String::new(), sql(predicate)),
        };
        let windowed =
            |it: &Window| format!("{} ORDER BY {} LIMIT {}", it.filter(&filter), it.order_by(), it.limit);
        start + &window.map_or(filter.clone(), windowed)
    }

    fn add_client(&mut self) {
        if self.subscriptions.is_empty() || self.rng.random_ratio(2, 3) {
            let predicate = self.rng.random_range(0..self.predicates.len());
            let (table, params) = (
                self.predicates[predicate].0,
                [0, 1, 2].map(|n| self.rng.random_range(0..=n * self.domain / 3)),
            );
            let window = self.orders.get(predicate).map(|order| order.variant(&mut self.rng, self.domain));
            let mut own = shape(TABLES[table], &self.filter(predicate, &params, window.as_ref()));
            if let (true, Predicate::And(_, added), Some(narrowing)) =
                (self.has_joins, &self.predicates[predicate].1, &mut own.narrowing)
            {
                let mut joins = Joins { own_name: "own".into(), ..Joins::default() };
                let sql = clients_sql(added, "own", &params, &mut joins).expect("a client may ask it");
                narrowing.filter = narrowing
                    .filter
                    .as_ref()
                    .map(|it| it.replacen(&added.sql(TABLES[table], &params), &sql, 1));
                narrowing.joins = Some(joins.into());
            }
            let relations = relations::included(self.relations_of(predicate), &params);
            let id = self.node.subscribe_to(&Shape { relations, ..own });
            self.subscriptions.push(Subscription {
                id,
                table,
                predicate,
                params,
                window,
                tail: None,
                transcript: HashMap::new(),
            });
        }
        let (subscription, frontier) =
            (self.rng.random_range(0..self.subscriptions.len()), self.node.engine.mark().frontier());
        let at = if self.rng.random() { frontier } else { Position(self.rng.random_range(1..=frontier.0)) };
        let client = match self.rng.random() {
            true => Client::Syncing {
                at: if at == frontier && at.0 % 2 == 0 { LATEST } else { at },
                after: None,
                rows: Vec::new(),
            },
            false => Client::Following {
                progress: Progress::Through(at),
                rows: self.expected(subscription, at),
                unfinished: Vec::new(),
            },
        };
        self.clients.push((subscription, client, false));
    }

    /// The client reads its subscription's tail if it can, as a feed does, and otherwise asks the engine.
    fn poll(&mut self, number: usize) {
        let (subscription, client, false) = &self.clients[number] else { return };
        let Subscription { id, tail, .. } = &self.subscriptions[*subscription];
        let (request, position) = (self.node.new_request(), self.node.engine.position_of(*id));
        assert_eq!(tail.is_some(), position.is_some());
        let input = match (client, tail.as_ref().zip(position)) {
            (Client::Syncing { at, after, .. }, _) => {
                Input::FirstSync { request, subscription: *id, at: *at, after: after.clone() }
            }
            (Client::Following { progress, .. }, Some(((since, _, events), position)))
                if *since <= progress.complete() =>
            {
                if progress.begun() <= position {
                    let events: Vec<_> =
                        events.iter().filter(|event| !event.is_within(progress)).cloned().collect();
                    self.receive(number, &events, Progress::Through(position));
                }
                return;
            }
            (Client::Following { progress, .. }, _) => {
                Input::CatchUp { request, subscription: *id, from: progress.clone() }
            }
        };
        self.clients[number].2 = true;
        self.requests.insert(request, number);
        self.node.step(input);
    }

    /// Checks the state after every transaction that is now complete, whether or not it had events.
    fn receive(&mut self, number: usize, events: &[Event], reached: Progress) {
        let (subscription, Client::Following { progress, rows, unfinished }, _) = &mut self.clients[number]
        else {
            unreachable!()
        };
        assert!(
            reached >= *progress && events.iter().all(|it| !it.is_within(progress) && it.is_within(&reached))
        );
        let (subscription, after, mut rows) = (*subscription, progress.complete(), std::mem::take(rows));
        let mut events = std::mem::take(unfinished).into_iter().chain(events.iter().cloned()).peekable();
        let positions = Vec::from_iter(
            self.states.range(..=reached.complete()).map(|(at, _)| *at).filter(|at| *at > after),
        );
        for at in positions {
            let mut told = Vec::new();
            while let Some(Event { operation, relation, weight, candidate }) =
                events.next_if(|event| event.candidate.position == at)
            {
                let seen = |row| self.seen(subscription, relation.0.into(), values(row)).1;
                let before = candidate.before.as_ref().filter(|_| operation != Operation::Insert).map(seen);
                let after = candidate.after.as_ref().filter(|_| operation != Operation::Delete).map(seen);
                let id = relations::name(
                    relation.0.into(),
                    after.as_ref().or(before.as_ref()).unwrap()[0].unwrap(),
                );
                assert_eq!(weight, i32::from(after.is_some()) - i32::from(before.is_some()));
                assert!(before != after && u64::from(candidate.xid) == at.0);
                assert_eq!(rows.remove(&id), before, "{operation:?} at {at} in {}", self.sql(subscription));
                rows.extend(after.map(|row| (id, row)));
                told.push((operation, id));
            }
            assert_eq!(rows, self.expected(subscription, at), "at {at} in {}", self.sql(subscription));
            assert_eq!(
                *self.subscriptions[subscription].transcript.entry(at).or_insert(told.clone()),
                told,
                "at {at}"
            );
        }
        let unfinished: Vec<_> = events.collect();
        assert!(
            unfinished.iter().all(|event| event.candidate.position > reached.complete()),
            "an event is out of order"
        );
        self.clients[number].1 = Client::Following { progress: reached, rows, unfinished };
    }

    /// Returns the query's rows.
    fn check_first_sync(&self, subscription: usize, at: Position, pages: &[Row]) -> Rows {
        let (expected, sql, mut rows) =
            (self.expected(subscription, at), self.sql(subscription), Rows::new());
        if self.node.grouping.is_some() {
            assert_eq!(
                totals::check(pages, expected.values().map(Vec::as_slice)),
                Ok(()),
                "at {at} of {sql}"
            );
            return expected;
        }
        let unwrapped = |row: Row| if self.relations.is_empty() { (0, row) } else { Plan::unwrap_row(&row) };
        for (relation, row) in pages.iter().cloned().map(unwrapped) {
            let name = relations::name(relation, values(&row)[0].unwrap());
            assert!(rows.insert(name, values(&row)).is_none(), "a row came twice");
        }
        assert_eq!(rows, expected, "first sync at {at} of {sql}");
        rows
    }

    /// Tallies serve only first syncs, and only of recent positions.
    fn sync_again(&mut self) {
        let frontier = self.node.engine.mark().frontier().0;
        if let Some((_, client, false)) = self.clients.choose_mut(&mut self.rng) {
            let at = Position(frontier.saturating_sub(self.rng.random_range(0..3u64).pow(2)).max(1));
            *client = Client::Syncing { at, after: None, rows: Vec::new() };
        }
    }

    fn answered(&mut self, request: RequestId) -> usize {
        let number = self.requests.remove(&request).expect("a request is answered once");
        self.clients[number].2 = false;
        number
    }

    fn tail_of(&mut self, id: SubscriptionId) -> &mut Option<(Position, Position, Vec<Event>)> {
        &mut self.subscriptions.iter_mut().find(|it| it.id == id).unwrap().tail
    }

    fn take_effects(&mut self) {
        for effect in std::mem::take(&mut self.node.effects) {
            match effect {
                Effect::Live { subscription, since } => {
                    *self.tail_of(subscription) = Some((since, since, Vec::new()))
                }
                Effect::FellBehind { subscription, cause } => {
                    // A window that has too many groups to list is read afresh, and stays live.
                    let lists_few = cause == "too_many_groups"
                        && (self.tuning.values_per_step.get() <= 64
                            || self.node.grouping.is_some()
                                && self.tuning.values_tallied_for_one.get() <= 64)
                        && self.orders.is_empty();
                    assert!(
                        lists_few || ["out_of_memory", "too_slow", "read_failed"].contains(&cause),
                        "{cause}"
                    );
                    *self.tail_of(subscription) = None;
                }
                Effect::Deliver { subscription, through, events } => {
                    let (_, reached, tail) = self.tail_of(subscription).as_mut().expect("it is live");
                    assert!(
                        events
                            .iter()
                            .all(|it| (*reached..=through).contains(&it.candidate.position.before()))
                    );
                    *reached = through;
                    tail.extend_from_slice(&events);
                }
                Effect::Synced { request, at: chosen, rows: page, more } => {
                    let number = self.answered(request);
                    let (subscription, Client::Syncing { at, after, rows }, _) = &mut self.clients[number]
                    else {
                        unreachable!()
                    };
                    assert!([chosen, LATEST].contains(at));
                    rows.extend(page);
                    (*at, *after) = (chosen, more);
                    if after.is_none() {
                        let (subscription, at, rows) = (*subscription, *at, std::mem::take(rows));
                        let rows = self.check_first_sync(subscription, at, &rows);
                        self.clients[number].1 = Client::Following {
                            progress: Progress::Through(at),
                            rows,
                            unfinished: Vec::new(),
                        };
                    }
                }
                Effect::CaughtUp { request, events, reached } => {
                    let number = self.answered(request);
                    self.receive(number, &events, reached);
                }
                Effect::Refused { request, reason } => {
                    assert!([Reason::ReadFailed, Reason::TooSlow].contains(&reason), "{reason:?}");
                    self.answered(request);
                }
                Effect::Read { .. } | Effect::CancelRead(_) => {}
                Effect::Subscribed { .. } | Effect::Ended { .. } => unreachable!(),
            }
        }
    }

    /// Now and then begins a fetch, or ends one. A directory begins anywhere, even beyond the engine's frontier.
    fn fetch(&mut self) {
        let (node, (fetches, dice)) = (&mut self.node, &mut self.fetches);
        if dice.random_ratio(1, 8) {
            fetches.extend(node.engine.next_fetch());
        } else if !fetches.is_empty() && dice.random_ratio(1, 8) {
            let failure =
                if dice.random_ratio(1, 8) { ReadFailure::Invalid } else { ReadFailure::Unavailable };
            match (fetches.swap_remove(dice.random_range(0..fetches.len())), dice.random_range(0..16)) {
                ((id, Fetch::Rows(_)), 0) => node.step(Input::Fetched(id, Fetched::Rows(Err(failure)))),
                ((id, _), 0) => node.step(Input::Fetched(id, Fetched::Directory(Err(failure)))),
                (slow @ (_, Fetch::Directory { .. }), 4..) => fetches.push(slow),
                (fetch, _) => {
                    node.answer_fetch(fetch, Position(dice.random_range(1..=node.database.position.0)))
                }
            }
        }
    }

    fn act(&mut self, weights: &[u32; 8]) {
        self.fetch();
        if self.node.grouping.is_some() && self.rng.random_ratio(1, 16) {
            self.sync_again();
        }
        let choice =
            *[0, 1, 2, 3, 4, 5, 6, 7].choose_weighted(&mut self.rng, |it: &usize| weights[*it]).unwrap();
        let read = (!self.node.reads.is_empty()).then(|| self.rng.random_range(0..self.node.reads.len()));
        match (choice, read) {
            (0, _) if self.node.log.len() < 8 => {
                let count = *[1, 1, 1, 2, 3, 8, 30].choose(&mut self.rng).unwrap();
                self.commit(count * self.scale);
            }
            (1, _) => self.node.follow(self.rng.random_range(1..5)),
            (2, Some(read))
                if let Some(failure) = self.frequent_failure
                    && self.rng.random() =>
            {
                let (read, _) = self.node.reads.remove(read);
                self.node.step(Input::ReadFailed { read, failure });
            }
            (2, Some(read)) if self.has_slow_rows => {
                let changes =
                    self.node.reads.iter().position(|(_, it)| matches!(it.want, Want::Changes { .. }));
                changes
                    .or(self.rng.random_ratio(1, 4).then_some(read))
                    .into_iter()
                    .for_each(|it| self.node.answer(it));
            }
            (2, Some(read)) => self.node.answer(read),
            (4, _) if self.has_slow_rows => (0..self.clients.len()).for_each(|number| self.poll(number)),
            (3, _) => self.node.step(Input::Work),
            (4, _) if !self.clients.is_empty() => {
                let number = self.rng.random_range(0..self.clients.len());
                self.poll(number);
            }
            (5, _) if self.clients.len() < 40 => self.add_client(),
            (6, _) => {
                self.node.now += Duration::from_millis(50 << self.rng.random_range(0..4));
                self.node.step(Input::Tick);
            }
            (7, Some(read)) if self.rng.random_ratio(1, 4) => {
                let failure = *[ReadFailure::Unavailable, ReadFailure::HistoryAway, ReadFailure::Invalid]
                    .choose(&mut self.rng)
                    .unwrap();
                let (read, _) = self.node.reads.remove(read);
                self.node.step(Input::ReadFailed { read, failure });
            }
            _ => {}
        }
        self.take_effects();
    }

    fn run(mut self) {
        self.commit(5 * self.domain as usize);
        self.node.follow_all();
        for _ in 0..4 {
            // Each phase has its own pace, so that sometimes the store lags, and sometimes the engine or the clients.
            let weights = [8, 12, 30, 60, 30, 2, 3, 1].map(|most| self.rng.random_range(most / 8..=most));
            (0..600).for_each(|_| self.act(&weights));
        }
        self.node.follow_all();
        let end = Progress::Through(self.node.database.position);
        let is_current =
            |client: &Client| matches!(client, Client::Following { progress, .. } if *progress == end);
        for _ in 0..10_000 {
            // Only a cohort that is far behind waits for time to pass. Ticks could hide any other task that nobody wakes.
            if self.tuning.short_lag.get() <= 64 && self.node.engine.statistics().catching_up > 0 {
                self.node.now += TICK;
                self.node.step(Input::Tick);
            }
            self.node.settle();
            self.take_effects();
            if self.clients.iter().all(|(_, client, _)| is_current(client)) {
                self.node.step(Input::Tick);
                let statistics = self.node.engine.statistics();
                return assert_eq!((statistics.buffered_bytes, statistics.catching_up), (0, 0));
            }
            (0..self.clients.len()).for_each(|number| self.poll(number));
        }
        panic!("a client never caught up");
    }
}

#[test]
fn every_state_is_the_query_at_its_position_in_any_order_of_inputs() {
    run_seeds(|seed| Run::new(seed, false));
}

#[test]
fn every_state_of_a_window_is_the_first_rows_at_its_position() {
    run_seeds(|seed| Run::new(seed, true));
}

#[test]
fn a_window_is_right_if_pages_end_among_the_copies_of_a_row() {
    run_seeds(|seed| {
        let mut run = Run::new(seed, true);
        run.node.database.cuts_copies = true;
        run
    });
}

#[test]
fn every_state_is_right_if_reads_meet_locked_tables() {
    run_seeds(|seed| Run { frequent_failure: Some(ReadFailure::Locked), ..Run::new(seed, seed % 2 == 1) });
}

/// With few clients, all of a plan's subscriptions often fall behind in one transaction.
#[test]
fn every_state_is_right_if_most_transactions_overflow_the_buffer() {
    run_seeds(|seed| Run { scale: 8, ..Run::with_buffer(seed, seed % 2 == 1, 9..14) });
}

#[test]
fn every_state_of_a_narrowed_shape_is_right() {
    run_seeds(Run::of_narrowings);
}

#[test]
fn every_state_is_right_under_not_in_with_several_columns() {
    run_seeds(Run::of_negated_rows);
}

#[test]
fn every_state_is_right_under_a_clients_subqueries() {
    run_seeds(Run::of_related_filters);
}

#[test]
fn every_window_is_right_if_its_teams_have_summaries() {
    run_seeds(Run::of_storms);
}

#[test]
fn every_state_is_right_if_moves_are_answered_from_the_caches() {
    let reached = run_seeds(Run::of_joins);
    let is_reached = |name| reached[name] > 0 || !cfg!(debug_assertions) || std::env::var("SEEDS").is_ok();
    assert!(OF_OWN_ROWS.into_iter().all(is_reached), "{reached:?}");
}

#[test]
fn every_state_is_right_at_the_time_of_its_position() {
    run_seeds(Run::of_times);
}

/// In the next test nearly every team is large, so an aggregate may fall behind whenever its user joins one.
#[test]
fn an_aggregate_stays_live_and_right_while_its_teams_are_small() {
    run_seeds(|seed| Run::of_aggregates_with_large_teams_from(seed, 4096));
}

#[test]
fn every_aggregate_is_right_whichever_tallies_there_are() {
    let reached = run_seeds(Run::of_aggregates);
    let is_reached = |name| reached[name] > 0 || !cfg!(debug_assertions) || std::env::var("SEEDS").is_ok();
    assert!(reached.keys().filter(|name| is_of_tallies(name)).all(is_reached), "{reached:?}");
}

/// Whether only the test above must reach a threshold.
fn is_of_tallies(name: &str) -> bool {
    name.contains("tally") || name.contains("tallie")
}

/// The thresholds that only the test of the caches must reach.
const OF_OWN_ROWS: [&str; 6] = [
    "plans_with_own_rows",
    "own_row_bytes",
    "own_group_bytes",
    "fetch_bytes",
    "local_rows",
    "missing_own_groups",
];

#[test]
fn every_state_is_right_if_followers_keep_only_the_related_rows_that_they_see() {
    run_seeds(|seed| {
        let mut run = match seed % 3 {
            0 => Run::of_relations(seed / 3),
            1 => Run::of_parties(seed / 3),
            _ => Run::of_times(seed / 3 * 9),
        };
        run.tuning.shared_group_kib = Threshold::new([0, 0, 2, 8, 16][seed as usize % 5]);
        run.node.engine = Engine::new(run.tuning.clone());
        run.node.step(Input::Start(run.node.database.checkpoint()));
        run
    });
}

#[test]
fn every_state_of_a_query_with_related_rows_is_right() {
    let reached =
        run_seeds(|seed| if seed % 16 < 8 { Run::of_relations(seed) } else { Run::of_parties(seed) });
    let is_reached = |name| reached[name] > 0 || !cfg!(debug_assertions) || std::env::var("SEEDS").is_ok();
    assert!(OF_RELATIONS.into_iter().all(is_reached), "{reached:?}");
}

/// The thresholds that only the test above must reach.
const OF_RELATIONS: [&str; 5] =
    ["shared_group_kib", "party_debt", "sorted_group_rows", "related_lookahead", "spare_watches"];

/// Only the serve role reads these, and its tests of large teams reach them.
const OF_LENSES: [&str; 4] = ["repeated_rows", "crossings", "crossing_wait", "lens_backlog"];

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release does not count")]
fn every_state_is_right_on_both_sides_of_every_threshold() {
    let reached = run_seeds(|seed| match seed % 8 {
        0 => Run::of_negated_rows(seed / 8),
        1 if seed % 32 == 9 => {
            let run = Run::tuned(seed, false, 11..24, |tuning| tuning.concurrent_parts = Threshold::new(0));
            Run { frequent_failure: Some(ReadFailure::Locked), ..run.with_teams() }
        }
        1 => Run { frequent_failure: Some(ReadFailure::Locked), ..Run::new(seed, seed % 16 == 1) },
        2 => Run::of_outages(seed / 8),
        3 => Run::of_slow_rows(seed),
        4 | 5 => Run::of_storms(seed),
        _ => Run::new(seed, seed % 2 == 1),
    });
    println!("seeds that reached each threshold: {reached:?}");
    // The first needs a cohort of three parts with the same groups. The rest need arrays or a collation.
    let others = ["spare_groups", "long_row_bytes", "many_candidates", "sorting_work"];
    let others = [&others[..], &OF_OWN_ROWS, &OF_RELATIONS, &OF_LENSES].concat();
    let unreached = reached
        .into_iter()
        .filter(|(name, seeds)| *seeds == 0 && !others.contains(name) && !is_of_tallies(name));
    assert_eq!(Vec::from_iter(unreached), []);
}

/// Returns the number of seeds that reached each threshold.
fn run_seeds(begin: fn(u64) -> Run) -> BTreeMap<&'static str, usize> {
    let setting = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let seeds = setting("SEED", 0)..setting("SEED", 0) + setting("SEEDS", 400);
    #[cfg(debug_assertions)]
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let reached = Mutex::new(BTreeMap::new());
    let run_seed = |seed| {
        let run = begin(seed);
        let tuning = run.tuning.clone();
        run.run();
        let mut reached = reached.lock().unwrap();
        tuning
            .times_reached()
            .for_each(|(name, times)| *reached.entry(name).or_default() += usize::from(times > 0));
    };
    std::thread::scope(|scope| {
        for thread in 0..8 {
            let seeds = seeds.clone().skip(thread).step_by(8);
            scope.spawn(move || {
                for seed in seeds {
                    assert!(
                        std::panic::catch_unwind(|| run_seed(seed)).is_ok(),
                        "run again with SEED={seed} SEEDS=1"
                    );
                }
            });
        }
    });
    reached.into_inner().unwrap()
}
