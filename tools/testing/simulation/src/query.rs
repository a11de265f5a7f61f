//! The clients' queries, and their correct results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::prelude::*;
use sv_model::{Row, Slot, Xid};
use sv_query::{Narrowing, Plan, ReplicaMode, Shape};

use crate::database::{State, TIME_UNIT, Upheaval};
use crate::predicate::{COLUMNS, DOMAIN, Inner, Predicate, TABLES, Window};
use crate::relations::{self, Relation};

/// A row as a client sees it, with NULL for the columns that were not asked for.
pub type Seen = [Option<i64>; 4];
pub type Rows = BTreeMap<i64, Seen>;

pub struct Query {
    table: usize,
    predicate: Arc<Predicate>,
    params: [i64; 3],
    /// How many of the first columns the query lists. Without a list it returns them all.
    listed: Option<usize>,
    window: Option<Window>,
    relations: Arc<[Relation]>,
    answers: Mutex<BTreeMap<Xid, Arc<Rows>>>,
}

/// A query for each client. Some share a plan, and in a run with many clients they share a subquery too.
pub fn queries(random: &mut StdRng, has_revisions: bool, has_times: bool) -> Vec<Arc<Query>> {
    let mut families: Vec<_> = (0..4).map(|_| (Predicate::random(random, 4), 2)).collect();
    let nested =
        (0..3).fold(Predicate::Equals(1, 1), |filter, _| Predicate::In(Inner::random(random, 1, filter)));
    families.push((nested, 2));
    if random.random_ratio(1, 3) {
        let shared = Predicate::In(Inner::random(random, 1, Predicate::Equals(3, 0)));
        families.push((Predicate::And(Predicate::Equals(1, 1).into(), shared.into()), 24));
    }
    if has_revisions {
        // Either column can be the access path, and the rows are in a different order by each.
        families.push((Predicate::And(Predicate::Among(1, 3).into(), Predicate::Among(2, 3).into()), 4));
    }
    let mut queries = Vec::new();
    for (mut predicate, clients) in families {
        if has_times && clients != 4 {
            predicate.add_times(random);
        }
        let (predicate, table) = (Arc::new(predicate), random.random_range(0..3));
        let listed = random.random_ratio(1, 3).then(|| random.random_range(1..=4));
        // The queries that have their access paths revised are there for their first syncs' many pages.
        let has_windows = random.random_ratio(1, 3) && clients != 4;
        let order = has_windows.then(|| Window::random(random, listed.unwrap_or(4), DOMAIN));
        let query = |_| {
            let params = [0, random.random_range(0..DOMAIN), random.random_range(0..DOMAIN)];
            let (predicate, window) =
                (predicate.clone(), order.as_ref().map(|it| it.variant(random, DOMAIN)));
            let (relations, answers) = Default::default();
            Arc::new(Query { table, predicate, params, listed, window, relations, answers })
        };
        let variants: Vec<_> = (0..clients.min(5)).map(query).collect();
        queries.extend(variants.iter().cycle().take(clients).cloned());
    }
    queries
}

/// Some of the queries again, with related rows. Each has two clients, whose constants differ.
pub fn with_relations(random: &mut StdRng, queries: &[Arc<Query>]) -> Vec<Arc<Query>> {
    let mut all = Vec::new();
    for own in Vec::from_iter(queries.choose_multiple(random, 2)) {
        let relations = Arc::<[_]>::from(relations::random(random, own.listed.unwrap_or(4)));
        for params in [own.params, [0, own.params[2], own.params[1]]] {
            let (predicate, window, relations) =
                (own.predicate.clone(), own.window.clone(), relations.clone());
            all.push(Arc::new(Query {
                predicate,
                params,
                window,
                relations,
                answers: Mutex::default(),
                ..**own
            }));
        }
    }
    all
}

/// For each user, the row of `t0` with the least `c` among those of their teams. In `t1`, `a` is a team and `b` a user.
pub fn first_tasks(users: Range<i64>) -> Vec<Arc<Query>> {
    let teams = Inner { left: vec![1], table: 1, output: vec![1], filter: Predicate::Equals(2, 1).into() };
    let predicate = Arc::new(Predicate::In(teams));
    let query = |user| {
        let (predicate, window) = (predicate.clone(), Some(Window::first_by(3)));
        Arc::new(Query {
            table: 0,
            predicate,
            params: [0, user, 0],
            listed: None,
            window,
            relations: Arc::default(),
            answers: Mutex::default(),
        })
    };
    users.map(query).collect()
}

/// The rows of some users' teams' projects, of which some users have only a part, and those of some single keys.
pub fn counted(random: &mut StdRng) -> Vec<Arc<Query>> {
    let mut teams =
        || (0..2).fold(Predicate::Equals(1, 1), |filter, _| Predicate::In(Inner::random(random, 1, filter)));
    let predicates =
        [teams(), Predicate::And(Predicate::Above(3, 0).into(), teams().into()), Predicate::Equals(2, 1)];
    let query = |predicate: &Arc<Predicate>, user| {
        let (predicate, params) = (predicate.clone(), [0, user, 0]);
        Arc::new(Query {
            table: 0,
            predicate,
            params,
            listed: None,
            window: None,
            relations: Arc::default(),
            answers: Mutex::default(),
        })
    };
    predicates.map(Arc::new).iter().flat_map(|predicate| [0, 1].map(|user| query(predicate, user))).collect()
}

impl Query {
    pub fn new(
        (table, predicate, params): (usize, Predicate, [i64; 3]),
        listed: Option<usize>,
        window: Option<Window>,
        relations: Arc<[Relation]>,
    ) -> Query {
        let (predicate, answers) = (predicate.into(), Mutex::default());
        Query { table, predicate, params, listed, window, relations, answers }
    }

    /// Whether it is one of the queries that are there to have their access paths revised.
    pub fn has_two_keys(&self) -> bool {
        let is_list = |predicate: &Predicate| matches!(predicate, Predicate::Among(_, 3));
        matches!(&*self.predicate, Predicate::And(a, b) if is_list(a) && is_list(b))
    }

    /// Clients with different comments have subscriptions of their own.
    pub fn shape(&self, comment: usize) -> Shape {
        let table = TABLES[self.table];
        let filter = self.predicate.sql(table, &self.params);
        let filter = self.window.as_ref().map_or(filter.clone(), |window| window.filter(&filter));
        let columns = self.listed.map(|count| COLUMNS[..count].join(","));
        let window = self.window.as_ref().map(|window| sv_query::Window {
            order_by: window.order_by(),
            limit: (window.limit as u32).try_into().expect("it is not zero"),
        });
        let filter = Some(format!("{filter} /* {comment} */"));
        let relations = relations::included(&self.relations, &self.params);
        Shape {
            table: table.into(),
            filter,
            columns,
            window,
            relations,
            replica: ReplicaMode::Full,
            ..Shape::default()
        }
    }

    /// The same query, in which a client has added the window, its page, and a first conjunct that has no subquery. One that
    /// reads `at` would be refused whenever the invented statistics gave that no index.
    pub fn narrowed_shape(&self, comment: usize) -> Shape {
        let sql = |predicate: &Predicate| predicate.sql(TABLES[self.table], &self.params);
        let (added, own) = match &*self.predicate {
            Predicate::And(added, own) if !["SELECT", "at"].iter().any(|word| sql(added).contains(word)) => {
                (sql(added), sql(own))
            }
            own => ("true".into(), sql(own)),
        };
        let filter = Some(self.window.as_ref().map_or(added.clone(), |window| window.filter(&added)));
        let narrowing =
            Narrowing { filter, queryable_columns: Some(COLUMNS.join(",")), ..Narrowing::default() };
        Shape {
            filter: Some(format!("{own} /* {comment} */")),
            narrowing: Some(narrowing.into()),
            ..self.shape(comment)
        }
    }

    pub fn is_window(&self) -> bool {
        self.window.is_some()
    }

    fn listed(&self, relation: usize) -> usize {
        relation.checked_sub(1).map_or(self.listed.unwrap_or(4), |index| self.relations[index].listed)
    }

    fn project(&self, relation: usize, cell: impl Fn(usize) -> Option<i64>) -> (i64, Seen) {
        let seen = std::array::from_fn(|column| cell(column).filter(|_| column < self.listed(relation)));
        (relations::name(relation, seen[0].expect("a row has its key")), seen)
    }

    /// Reads a row of a first sync.
    pub fn read_synced(&self, row: &Row) -> (i64, Seen) {
        let (relation, row) =
            if self.relations.is_empty() { (0, row.clone()) } else { Plan::unwrap_row(row) };
        self.read(relation, &row)
    }

    pub fn read(&self, relation: usize, row: &Row) -> (i64, Seen) {
        self.project(relation, |column| str::from_utf8(row.cell(column as Slot)?).ok()?.parse().ok())
    }

    pub fn answer(&self, state: &State) -> Arc<Rows> {
        let evaluate = || {
            let params = &[&self.params[..], &[state.now.unwrap_or(0), TIME_UNIT]].concat();
            let mut rows = self.predicate.select(self.table, &state.rows, params);
            if let Some(window) = &self.window {
                rows = window.select(rows);
            }
            let all = relations::select(&self.relations, rows, &state.rows, params);
            Arc::new(
                all.iter().map(|(relation, row)| self.project(*relation, |column| row[column])).collect(),
            )
        };
        self.answers.lock().entry(state.serial).or_insert_with(evaluate).clone()
    }

    pub fn can_see(&self, upheaval: Upheaval) -> bool {
        let mut used: Vec<_> = (0..self.listed.unwrap_or(4)).map(|column| (self.table, column)).collect();
        columns_used(&self.predicate, self.table, &mut used);
        for it in &*self.relations {
            used.extend((0..it.listed).map(|column| (it.table, column)));
            it.of_client
                .iter()
                .chain([&it.filter])
                .for_each(|filter| columns_used(filter, it.table, &mut used));
        }
        match upheaval {
            Upheaval::Table(table) => used.iter().any(|used| used.0 == table),
            Upheaval::Column(table, column) => used.contains(&(table, column)),
            Upheaval::NewColumn(table) => table == self.table && self.listed.is_none(),
        }
    }
}

fn columns_used(predicate: &Predicate, table: usize, used: &mut Vec<(usize, usize)>) {
    match predicate {
        Predicate::Among(_, 0) => {}
        Predicate::Timed(_) => used.push((table, 3)),
        Predicate::Equals(column, _) | Predicate::Above(column, _) | Predicate::Among(column, _) => {
            used.push((table, *column));
        }
        Predicate::In(inner) | Predicate::Exists(inner) => {
            used.extend(inner.left.iter().map(|column| (table, *column)));
            used.extend(inner.output.iter().chain(&[0]).map(|column| (inner.table, *column)));
            columns_used(&inner.filter, inner.table, used);
        }
        Predicate::Not(part) | Predicate::Unknown(part) => columns_used(part, table, used),
        Predicate::And(a, b) | Predicate::Or(a, b) => {
            [a, b].iter().for_each(|it| columns_used(it, table, used))
        }
    }
}
