//! A random file of named shapes, the queries by which users narrow them, and their correct results.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use rand::prelude::*;
use serde_json::{Map, Value, json};
use sv_query::Related;

use crate::predicate::{COLUMNS, DOMAIN, Inner, Predicate, TABLES, TIMED, Window};
use crate::query::{Query, Rows};
use crate::relations;

/// Each user's constants. The second is the claim `sub`, and the third `org`.
pub const USERS: [[i64; 3]; 2] = [[0, 1, 2], [0, 3, 2]];
/// Constants that mark where a shape's filter has those claims.
const MARKS: [i64; 3] = [0, 7001, 7002];
const SHAPES: usize = 2;
const QUERIES: usize = 6;
const SELECT: &str = "count(*) FILTER (WHERE c > 1) AS n, sum(b) AS total, min(c) AS least, max(id) AS most";

pub struct Narrowed {
    pub url: String,
    /// For an aggregate, it gives the rows that are added up.
    pub query: Arc<Query>,
    /// It is set for an aggregate, and is empty if that has only one group.
    pub group_by: Option<&'static [usize]>,
    /// If the next query is the same window with a greater limit, this is the present one's.
    pub grows_from: Option<u32>,
    /// The number that [`relations::select`] gives each relation, by the number that it has in messages.
    pub relations: Vec<usize>,
}

/// A named shape. Its filter is drawn again for each query, from the seed.
struct Shape {
    table: usize,
    seed: u64,
    listed: Option<usize>,
    /// The lines that declare its relations.
    relations: String,
}

fn permission(seed: u64, has_times: bool) -> Predicate {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut filter = match random.random_range(0..5) {
        0 => Predicate::random(random, 3),
        // A constant and a claim compete for the same indexes, and each finds some rows twice.
        4 => {
            let either = |constant| {
                let [a, b] = [1, 2].map(|column| Box::new(Predicate::Equals(column, constant)));
                Box::new(Predicate::Or(a, b))
            };
            let mine = Predicate::Or(either(1), either(2));
            Predicate::And(either(0), mine.into())
        }
        depth => (0..depth.min(2))
            .fold(Predicate::Equals(1, 1), |it, _| Predicate::In(Inner::random(random, 1, it))),
    };
    if has_times {
        filter.add_times(random);
    }
    filter
}

fn narrowing(seed: u64, has_times: bool) -> Predicate {
    let random = &mut StdRng::seed_from_u64(seed);
    let [one, other] = [(); 2].map(|()| Box::new(Predicate::random(random, 0)));
    match random.random_range(0..6) {
        0 | 1 if has_times => {
            Predicate::Or(Predicate::Timed(random.random_range(0..TIMED.len() - 1)).into(), one)
        }
        0 => Predicate::Or(one, other),
        1 | 2 => Predicate::Not(one),
        3 => *one,
        _ => Predicate::Not(Predicate::Among(1, 0).into()),
    }
}

fn define(file: &mut String, name: &str, (table, filter): (&str, &str), columns: Option<&str>) {
    let (mut filter, mut params) = (filter.to_owned(), Vec::new());
    for (mark, claim) in [(MARKS[1], "sub"), (MARKS[2], "org")] {
        if filter.contains(&mark.to_string()) {
            params.push(format!("{{ claim = \"{claim}\" }}"));
            filter = filter.replace(&mark.to_string(), &format!("${}", params.len()));
        }
    }
    _ = writeln!(
        file,
        "[shapes.{name}]\ntable = \"{table}\"\nwhere = \"{filter}\"\nparams = [{}]",
        params.join(", ")
    );
    if let Some(columns) = columns {
        _ = writeln!(file, "columns = \"{columns}\"\nqueryable_columns = \"{}\"", COLUMNS.join(","));
    }
}

/// The lines that declare the relations of the row with this number. Each leads to a shape of its own.
fn links(query: usize, all: &[Related], parent: usize) -> String {
    let line = |(index, Related { link, .. }): (usize, &Related)| {
        let on = Vec::from_iter(link.on.iter().map(|(ours, theirs)| format!("{ours} = \"{theirs}\"")));
        format!(
            "relations.q{query}r{index} = {{ shape = \"q{query}r{index}\", on = {{ {} }} }}\n",
            on.join(", ")
        )
    };
    all.iter().enumerate().filter(|(_, it)| it.link.parent == parent).map(line).collect()
}

/// The `include` for those relations. It adds their numbers to `order` as the node will list them.
fn include(query: usize, all: &[Related], parent: usize, order: &mut Vec<usize>) -> Value {
    let mut included = Map::new();
    for (index, Related { shape, .. }) in all.iter().enumerate().filter(|(_, it)| it.link.parent == parent) {
        order.push(index + 1);
        let fields = json!({
            "where": shape.narrowing.as_ref().and_then(|it| it.filter.clone()),
            "order_by": shape.window.as_ref().map(|it| &it.order_by),
            "limit": shape.window.as_ref().map(|it| it.limit),
            "include": include(query, all, index + 1, order),
        });
        included.insert(format!("q{query}r{index}"), fields);
    }
    included.into()
}

/// Returns the file, and the queries of each of the [`USERS`]. A client's own `now()` would be refused whenever invented
/// statistics gave `at` no index.
pub fn draw(random: &mut StdRng, has_times: bool, has_revisions: bool) -> (String, [Vec<Narrowed>; 2]) {
    let mut shapes = [(); SHAPES].map(|()| Shape {
        table: random.random_range(0..3),
        seed: random.random(),
        listed: random.random_ratio(1, 3).then(|| random.random_range(2..=4)),
        relations: String::new(),
    });
    let (mut file, mut all) = (String::new(), [Vec::new(), Vec::new()]);
    for number in 0..QUERIES {
        let (named, form) = (usize::from(random.random_ratio(1, 3)), random.random_range(0..6));
        let Shape { table, seed, listed, .. } = shapes[named];
        let (columns, own_seed) = (listed.unwrap_or(4), random.random());
        let own = || narrowing(own_seed, has_times && !has_revisions && listed.is_none());
        let window = matches!(form, 1..4).then(|| Window::random(random, columns, DOMAIN));
        let group_by = (form == 0 && columns == 4).then(|| [&[][..], &[1]][random.random_range(0..2)]);
        let mut related = if matches!(form, 3 | 4) { relations::random(random, columns) } else { Vec::new() };
        // A table of links has each column once.
        related.iter_mut().for_each(|it| it.on.dedup_by_key(|(ours, _)| *ours));
        let (marked, related) = (relations::included(&related, &MARKS), Arc::<[_]>::from(related));
        shapes[named].relations += &links(number, &marked, 0);
        for (index, Related { shape, .. }) in marked.iter().enumerate() {
            let filter = shape.filter.as_deref().expect("every relation has one");
            define(
                &mut file,
                &format!("q{number}r{index}"),
                (&shape.table, filter),
                shape.columns.as_deref(),
            );
            file += &links(number, &marked, index + 1);
        }
        let growths: &[usize] = if form == 1 { &[0, 3] } else { &[0] };
        for (params, queries) in USERS.into_iter().zip(&mut all) {
            for growth in growths {
                let mut window = window.clone();
                window.iter_mut().for_each(|window| window.limit += growth);
                let (filter, mut order) = (own().sql(TABLES[table], &params), vec![0]);
                let mut url = form_urlencoded::Serializer::new(String::new());
                url.append_pair("where", &window.as_ref().map_or(filter.clone(), |it| it.filter(&filter)));
                if let Some(window) = &window {
                    url.append_pair("order_by", &window.order_by())
                        .append_pair("limit", &window.limit.to_string());
                }
                match group_by {
                    Some(by) => url
                        .extend_pairs(by.iter().map(|it| ("group_by", COLUMNS[*it])))
                        .extend_pairs([("select", SELECT), ("spare_values", "2")]),
                    None => url.append_pair("replica", "full"),
                };
                if !related.is_empty() {
                    let included = include(number, &relations::included(&related, &params), 0, &mut order);
                    url.append_pair("include", &included.to_string());
                }
                let grows_from =
                    window.as_ref().filter(|_| form == 1 && *growth == 0).map(|it| it.limit as u32);
                let predicate = Predicate::And(own().into(), permission(seed, has_times).into());
                queries.push(Narrowed {
                    url: format!("/v1/shapes/s{named}?{}", url.finish()),
                    query: Query::new((table, predicate, params), listed, window, related.clone()).into(),
                    group_by,
                    grows_from,
                    relations: order,
                });
            }
        }
    }
    for (number, Shape { table, seed, listed, relations }) in shapes.into_iter().enumerate() {
        let (filter, columns) = (
            permission(seed, has_times).sql(TABLES[table], &MARKS),
            listed.map(|it| COLUMNS[..it].join(",")),
        );
        define(&mut file, &format!("s{number}"), (TABLES[table], &filter), columns.as_deref());
        file += &relations;
    }
    (file, all)
}

impl Narrowed {
    /// If it is an aggregate, each group's value and number of rows, by its key, as a client adds them up.
    pub fn totals(&self, rows: &Rows) -> Option<BTreeMap<String, (Value, Value)>> {
        let (by, mut groups) = (self.group_by?, BTreeMap::<_, Vec<_>>::new());
        for row in rows.values() {
            groups
                .entry(Vec::from_iter(by.iter().map(|it| row[*it].map(|it| it.to_string()))))
                .or_default()
                .push(row);
        }
        let totals = groups.into_iter().map(|(key, rows)| {
            let mut value =
                Map::from_iter(by.iter().zip(&key).map(|(it, text)| (COLUMNS[*it].into(), json!(text))));
            let [ids, b, c] =
                [0, 2, 3].map(|column| Vec::from_iter(rows.iter().filter_map(|row| row[column])));
            let extreme = |of: &[i64], first: Option<&i64>| {
                Some(json!({ "count": of.len(), "first": first?.to_string() }))
            };
            let sum = json!({ "sum": b.iter().sum::<i64>() as f64, "counts": { "0": b.len() } });
            let measures = [
                ("n", Some(c.iter().filter(|c| **c > 1).count()).filter(|count| *count > 0).map(Value::from)),
                ("total", (!b.is_empty()).then_some(sum)),
                ("least", extreme(&c, c.iter().min())),
                ("most", extreme(&ids, ids.iter().max())),
            ];
            value.extend(measures.into_iter().filter_map(|(name, it)| Some((name.into(), it?))));
            (json!(key).to_string(), (value.into(), rows.len().into()))
        });
        Some(totals.collect())
    }
}
