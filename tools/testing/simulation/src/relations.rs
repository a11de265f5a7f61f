//! Random relations, and the slow, obvious way to find their rows. The engine's own tests include this file too.

use std::collections::BTreeSet;

use rand::prelude::*;
use sv_query::{Link, Narrowing, Related, Shape};

use crate::predicate::{COLUMNS, Database, Inner, Predicate, TABLES, Values, Window};

pub struct Relation {
    /// 0 is the query's own rows, and the relations count from 1.
    pub parent: usize,
    pub table: usize,
    /// A column of the parent, and one of this table.
    pub on: Vec<(usize, usize)>,
    pub filter: Predicate,
    /// It gives the filter again, or the last part of it.
    seed: u64,
    pub of_client: Option<Predicate>,
    window: Option<Window>,
    /// How many of the first columns it returns.
    pub listed: usize,
    /// The constants of its filters, if those are the same in every subscription.
    pub params: Option<[i64; 3]>,
}

/// Tells the rows of a query's relations apart.
pub fn name(relation: usize, id: i64) -> i64 {
    1_000_000 * relation as i64 + id
}

fn filter_of(seed: u64) -> Predicate {
    let rng = &mut StdRng::seed_from_u64(seed);
    match rng.random_range(0..6) {
        0 => Predicate::Not(Predicate::Among(1, 0).into()),
        1 | 2 => Predicate::Or(Predicate::random(rng, 3).into(), Predicate::random(rng, 2).into()),
        depth => (2..depth).fold(Predicate::random(rng, 0), |filter, _| {
            let inner = Inner::random(rng, 1, filter);
            Predicate::In(if rng.random() { Inner { output: vec![0], ..inner } } else { inner })
        }),
    }
}

/// Some relations of a query that returns so many of its first columns.
pub fn random(rng: &mut impl Rng, listed: usize) -> Vec<Relation> {
    let mut relations = Vec::<Relation>::new();
    for _ in 0..rng.random_range(1..4) {
        let parent = rng.random_range(0..=relations.len());
        let of_parent = parent.checked_sub(1).map_or(listed, |index| relations[index].listed);
        let listed = rng.random_range(3..=4);
        let mut on = vec![(rng.random_range(0..of_parent), rng.random_range(0..listed - 1))];
        on.extend(rng.random_ratio(1, 8).then(|| (rng.random_range(0..of_parent), listed - 1)));
        let seed = rng.random();
        let mut filter = filter_of(seed);
        // A row is often visible if its parent is. Sometimes the subquery differs from that in one respect.
        if let Some(parent) = parent.checked_sub(1).map(|index| &relations[index]).filter(|_| rng.random()) {
            let (output, left) = on.iter().copied().unzip();
            let mut inner =
                Inner { left, table: parent.table, output, filter: filter_of(parent.seed).into() };
            match rng.random_range(0..8) {
                0 => inner.left[0] = rng.random_range(0..4),
                1 => inner.output[0] = rng.random_range(0..4),
                2 => inner.table = rng.random_range(0..3),
                3 => inner.filter = Predicate::And(inner.filter, Predicate::random(rng, 0).into()).into(),
                _ => {}
            }
            filter = Predicate::And(Predicate::In(inner).into(), filter.into());
        } else if let Some(Predicate::In(inner)) =
            parent.checked_sub(1).map(|index| filter_of(relations[index].seed))
            && let [left] = inner.left[..]
        {
            // Or both ask the same subquery, mostly about the columns that link them.
            if left < of_parent && seed % 4 > 0 {
                on[0].0 = left;
            }
            let left = vec![if seed % 7 > 0 { on[0].1 } else { left }];
            filter = Predicate::And(Predicate::In(Inner { left, ..inner }).into(), filter.into());
        }
        let of_client = rng.random_ratio(1, 4).then(|| Predicate::random(rng, 0));
        let window = rng.random_ratio(1, 2).then(|| Window::first_few(rng, listed));
        relations.push(Relation {
            parent,
            table: rng.random_range(0..3),
            on,
            filter,
            seed,
            of_client,
            window,
            listed,
            params: None,
        });
    }
    relations
}

pub fn included(relations: &[Relation], params: &[i64]) -> Vec<Related> {
    let related = |(index, it): (usize, &Relation)| {
        let params = it.params.as_ref().map_or(params, |own| own);
        let sql = |predicate: &Predicate| predicate.sql(TABLES[it.table], params);
        let on =
            it.on.iter().map(|(ours, theirs)| (COLUMNS[*ours].into(), COLUMNS[*theirs].into())).collect();
        let window = it.window.as_ref().map(|window| sv_query::Window {
            order_by: window.order_by(),
            limit: (window.limit as u32).try_into().expect("it is not zero"),
        });
        let (filter, queryable_columns) = (it.of_client.as_ref().map(sql), Some(COLUMNS.join(",")));
        let shape = Shape {
            table: TABLES[it.table].into(),
            filter: Some(sql(&it.filter)),
            columns: Some(COLUMNS[..it.listed].join(",")),
            window,
            narrowing: Some(Narrowing { filter, queryable_columns, ..Narrowing::default() }.into()),
            ..Shape::default()
        };
        Related {
            link: Link {
                name: format!("r{index}"),
                shape: shape.table.clone(),
                parent: it.parent,
                on,
                is_one: false,
            },
            shape,
        }
    };
    relations.iter().enumerate().map(related).collect()
}

/// The query's own rows and all that are related to them, each with its relation.
pub fn select<'a>(
    relations: &[Relation],
    own: Vec<&'a Values>,
    database: &'a Database,
    params: &[i64],
) -> Vec<(usize, &'a Values)> {
    let mut all = Vec::from_iter(own.into_iter().map(|row| (0, row)));
    for (number, it) in (1..).zip(relations) {
        let params = it.params.as_ref().map_or(params, |own| own);
        let mut visible = it.filter.select(it.table, database, params);
        if let Some(wanted) = it.of_client.as_ref().map(|filter| filter.select(it.table, database, params)) {
            visible.retain(|row| wanted.contains(row));
        }
        let mut found = BTreeSet::new();
        for (_, parent) in all.iter().filter(|(relation, _)| *relation == it.parent) {
            let is_linked = |row: &&Values| {
                it.on.iter().all(|(ours, theirs)| parent[*ours].is_some() && parent[*ours] == row[*theirs])
            };
            let rows = Vec::from_iter(visible.iter().copied().filter(is_linked));
            found.extend(it.window.as_ref().map_or(rows.clone(), |window| window.select(rows)));
        }
        all.extend(found.into_iter().map(|row| (number, row)));
    }
    all
}
