//! A file of named shapes, the queries by which some users narrow them, and a log with a clock.

use std::fmt::Write;

use super::tables::{AT, COLUMNS, Tables};
use super::{Change, Dice, Migration, Table};

#[derive(Debug)]
pub struct Screens {
    pub tables: Vec<Table>,
    /// The file of named shapes.
    pub shapes: String,
    /// Each user's claims `sub` and `org`.
    pub users: Vec<[usize; 2]>,
    pub requests: Vec<Request>,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub user: usize,
    /// A request that names no shape comes through a proxy, which adds the secret.
    pub shape: Option<String>,
    pub parameters: Vec<(&'static str, String)>,
    /// If the next request is the same window with a greater limit, this is the present one's.
    pub grows_from: Option<u32>,
}

/// One transaction of the log.
#[derive(Debug)]
pub enum Entry {
    /// It commits at so many seconds after 1970, which is what `now()` then is.
    Commit(u64, Vec<Change>),
    Migration(Migration, Table),
}

/// In these filters `t0` has tasks, `t2` a team's projects and `t1` a team's members. `$1` is the user.
const OF_TASKS: [&str; 12] = [
    "a IN (SELECT a FROM t1 WHERE b = $1)",
    "a IN (SELECT a FROM t1 WHERE b = $1)",
    "a IN (SELECT c FROM t2 WHERE a IN (SELECT a FROM t1 WHERE b = $1))",
    "a IN (SELECT c FROM t2 WHERE a IN (SELECT a FROM t1 WHERE b = $1))",
    "b <> $2 AND a IN (SELECT c FROM t2 WHERE a IN (SELECT a FROM t1 WHERE b = $1))",
    "b = $1 OR a IN (SELECT a FROM t1 WHERE b = $1 AND NOT done)",
    "NOT done AND EXISTS (SELECT 1 FROM t2 p JOIN t1 m ON m.a = p.a WHERE p.c = t0.a AND m.b = $1)",
    "a IN (SELECT a FROM t1 WHERE b = $1) AND NOT EXISTS (SELECT 1 FROM t2 WHERE t2.c = t0.c AND b = $1)",
    "a IN (SELECT a FROM t1 WHERE b = $1) AND id NOT IN (SELECT id FROM t2 WHERE b = $2)",
    "a IN (SELECT a FROM t1 WHERE b = $1 AND at > now())",
    "(at < now() OR b = $1) AND a IN (SELECT a FROM t1 WHERE b = $1)",
    "b = $1",
];
const OF_MEMBERS: [&str; 4] =
    ["a IN (SELECT a FROM t1 WHERE b = $1)", "b = $1 OR NOT done", "c = $1 OR c = $2", "id >= 0"];
const OF_PROJECTS: [&str; 4] = [
    "a IN (SELECT a FROM t1 WHERE b = $1)",
    "a IN (SELECT a FROM t1 WHERE b = $1) OR done",
    "a NOT IN (SELECT a FROM t1 WHERE b = $1 AND a IS NOT NULL)",
    "at > now() - interval '30 seconds' AND b <> $1",
];

const OTHER_SHAPES: &str = r#"[shapes.labelled]
table = "t0"
where = "c = $2 AND a IN (SELECT a FROM t1 WHERE b = $1)"
params = [{ claim = "sub" }, { request = "label" }]
[shapes.latest]
table = "t0"
where = "a IN (SELECT a FROM t1 WHERE b = $1)"
params = [{ claim = "sub" }]
order_by = "n DESC"
limit = 4
[shapes.guarded]
table = "t0"
where = "c <> $2 AND a IN (SELECT a FROM t1 WHERE b = $1)"
params = [{ claim = "sub" }, { claim = "org" }]
lookup_columns = "b"
"#;

/// A client's conditions. `#` stands for an integer column, and `$1` and `$2` for its own values.
const CONDITIONS: [&str; 24] = [
    "# = $1",
    "# = $1",
    "# = $2",
    "a = $1",
    "id = $1",
    "id = ANY (ARRAY[$1, $2, 7, 11]::int8[])",
    "# IN ($1, $2)",
    "# NOT IN ($1, $2)",
    "# > $1",
    "# IS NULL",
    "(b, id) > ($1, $2)",
    "n BETWEEN $1 * 10 AND 140.5",
    "s LIKE 'k%'",
    "lower(s) >= 'k1'",
    "$1 = ANY (tags)",
    "doc ->> 'o' <> '1'",
    "done",
    "NOT done",
    "NOT done",
    "at > now()",
    "at < now() + interval '20 seconds'",
    "at BETWEEN now() - interval '1 minute' AND now()",
    "coalesce(at, 'infinity') >= now()",
    "(now() AT TIME ZONE 'UTC')::date = '1970-01-01'",
];

/// Each fails on some rows. Those of the first are often hidden, and those of the second have a guard.
const FAILING: [&str; 4] = [
    "10 / (CASE WHEN done THEN 0 ELSE 1 END) > 0",
    "10 / b > 3 OR b = 0",
    "100 / (n - 77) < 1",
    "100 / (id * 7 + b - $1 - 20) <> 1",
];

const ORDERS: [&str; 10] = ["id", "a", "b", "c", "n", "n", "s", "s COLLATE sharedview.unicode", "done", "at"];
const GROUPS: [&str; 7] = ["a", "b", "done", "s", "part, b", "b % 2 AS odd", "round(n / 50) AS band"];
const MEASURES: [&str; 12] = [
    "count(*)",
    "count(*)",
    "count(c)",
    "count(*) FILTER (WHERE done)",
    "sum(b)",
    "sum(n)",
    "avg(n)",
    "min(b)",
    "max(id)",
    "min(s)",
    "max(at)",
    "max(c) FILTER (WHERE NOT done)",
];
const RELATIONS: usize = 3;

struct Shape {
    filter: String,
    /// The names of the columns that it returns, and of those that a client's filter may have.
    returned: Vec<&'static str>,
    queryable: Vec<&'static str>,
    /// The shape that each relation leads to.
    related: Vec<usize>,
}

fn all_columns() -> impl Iterator<Item = &'static str> {
    COLUMNS.iter().chain([&AT]).map(|(name, _)| *name)
}

/// One of the texts, which mostly has only these columns.
fn pick_within(dice: &mut Dice, texts: &[&'static str], columns: &[&str]) -> &'static str {
    loop {
        let text = dice.pick(texts);
        let is_hidden = |word: &str| all_columns().any(|it| it == word) && !columns.contains(&word);
        if !text.split(|it: char| !it.is_alphanumeric()).any(is_hidden) || dice.one_in(40) {
            return text;
        }
    }
}

impl Screens {
    pub fn new(seed: u64) -> Screens {
        let dice = &mut Dice(!seed);
        let mut tables = Tables::new(dice, false);
        // The engine files times by spans of 18 minutes, and some workloads cross many.
        let unit = dice.pick(&[1, 1, 1, 400]);
        tables.add_times(dice, unit);
        for column in tables.all.iter_mut().flat_map(|table| &mut table.columns) {
            column.is_indexed |= !dice.one_in(8);
        }
        let (first_tables, domain) = (tables.all.clone(), tables.domain);
        let (shapes, file) = shapes(dice);
        let users = Vec::from_iter((0..dice.pick(&[2, 3, 3])).map(|user| [user, dice.below(domain)]));
        let mut requests = Vec::new();
        for _ in 0..10 {
            let shape = dice.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3, 4]);
            let (parameters, mut values) = (narrowing(dice, &shapes, shape), [0; 2]);
            for user in 0..users.len() {
                // Users with equal values have equal queries, but for the claims.
                if user == 0 || dice.one_in(2) {
                    values = values.map(|_| dice.below(domain));
                }
                let request = request(user, shape, &parameters, values);
                let limit = parameters.iter().position(|(name, _)| *name == "limit");
                match limit.filter(|_| dice.one_in(2)) {
                    Some(place) => {
                        let (mut larger, limit) = (request.clone(), parameters[place].1.parse().ok());
                        larger.parameters[place].1 =
                            (limit.unwrap_or(0) + dice.pick(&[1, 4, 30])).to_string();
                        requests.extend([Request { grows_from: limit, ..request }, larger]);
                    }
                    None => requests.push(request),
                }
            }
        }
        for (user, [sub, org]) in users.iter().enumerate() {
            requests.extend(others(dice, &shapes[0], (user, *sub), domain));
            requests.push(prying(dice, user, *org));
        }
        let (mut entries, mut seconds, has_migrations) = (Vec::new(), 0, dice.one_in(3));
        for _ in 0..30 + dice.below(40) {
            if has_migrations && dice.one_in(20) {
                let (migration, table) = tables.migrate(dice);
                entries.push(Entry::Migration(migration, table));
            }
            seconds += unit as u64 * dice.pick(&[0, 0, 0, 0, 1, 1, 3, 12]);
            let changes = if dice.one_in(12) { Vec::new() } else { tables.transaction(dice) };
            entries.push(Entry::Commit(seconds, changes));
        }
        Screens { tables: first_tables, shapes: file, users, requests, entries }
    }
}

fn request(user: usize, shape: usize, template: &[(&'static str, String)], values: [usize; 2]) -> Request {
    let mut parameters = template.to_vec();
    let filter = template.iter().find(|(name, _)| *name == "where").map_or("", |(_, filter)| filter);
    for ((mark, name), value) in [("$1", "params[1]"), ("$2", "params[2]")].into_iter().zip(values) {
        parameters.extend(filter.contains(mark).then(|| (name, value.to_string())));
    }
    Request { user, shape: Some(format!("s{shape}")), parameters, grows_from: None }
}

/// Queries that share a channel with the narrowed ones: one with a value from its request, one of a shape that has its own
/// limit, and one through a proxy.
fn others(dice: &mut Dice, tasks: &Shape, (user, sub): (usize, usize), domain: usize) -> [Request; 3] {
    let (mut labelled, mut latest) = (vec![("label", dice.below(domain).to_string())], Vec::new());
    labelled.extend(dice.one_in(2).then(|| ("where", "NOT done".into())));
    latest.extend(dice.one_in(6).then(|| ("where", "NOT done".into())));
    let filter = tasks.filter.replace("$1", &sub.to_string()).replace("$2", "1");
    let proxied = vec![("table", "t0".into()), ("where", filter)];
    [(Some("labelled"), labelled), (Some("latest"), latest), (None, proxied)].map(|(shape, parameters)| {
        Request { user, shape: shape.map(String::from), parameters, grows_from: None }
    })
}

/// A query whose filter fails on rows that its shape hides, and on no others.
fn prying(dice: &mut Dice, user: usize, org: usize) -> Request {
    let key = dice.pick(&["", "", " AND id IN (1, 2, 3, 5)", " AND b = 1"]);
    let forms: [&[_]; 3] = [&[], &[("order_by", "n"), ("limit", "3")], &[("select", "count(*), max(id)")]];
    let mut parameters =
        vec![("where", format!("100 / (c - $1) <> 1000{key}")), ("params[1]", org.to_string())];
    parameters.extend(dice.pick(&forms).iter().map(|(name, value)| (*name, value.to_string())));
    Request { user, shape: Some("guarded".into()), parameters, grows_from: None }
}

/// Makes `$1` of `$2` where that is the only one.
fn numbered(filter: String) -> String {
    if filter.contains("$1") { filter } else { filter.replace("$2", "$1") }
}

/// Two shapes of tasks, one each of members and projects, and one that is often related to the first, and repeats its filter.
fn shapes(dice: &mut Dice) -> (Vec<Shape>, String) {
    let (mut shapes, mut file) = (Vec::<Shape>::new(), String::from(OTHER_SHAPES));
    for number in 0..5 {
        let (table, filter) = match number {
            1 if dice.one_in(2) => (0, numbered(permission(dice, "t0", 3))),
            0 | 1 => (0, dice.pick(&OF_TASKS).into()),
            2 => (1, dice.pick(&OF_MEMBERS).into()),
            3 => (2, dice.pick(&OF_PROJECTS).into()),
            _ if dice.one_in(4) => (1, numbered(permission(dice, "t1", 3))),
            _ => (2, format!("c IN (SELECT id FROM t0 WHERE {})", shapes[0].filter)),
        };
        _ = writeln!(file, "[shapes.s{number}]\ntable = \"t{table}\"\nwhere = \"{filter}\"");
        let claims = [("$1", "{ claim = \"sub\" }"), ("$2", "{ claim = \"org\" }")];
        let claims = Vec::from_iter(claims.iter().filter(|it| filter.contains(it.0)).map(|it| it.1));
        _ = writeln!(file, "params = [{}]", claims.join(", "));
        let (mut returned, mut queryable) = (Vec::from_iter(all_columns()), Vec::from_iter(all_columns()));
        if dice.one_in(2) {
            // The first five are keys, or link the relations.
            returned =
                all_columns().enumerate().filter(|it| it.0 < 5 || dice.one_in(2)).map(|it| it.1).collect();
            _ = writeln!(file, "columns = \"{}\"", returned.join(","));
            queryable.retain(|name| returned.contains(name) || !dice.one_in(3));
            if dice.one_in(4) {
                queryable = returned.clone();
            } else {
                _ = writeln!(file, "queryable_columns = \"{}\"", queryable.join(","));
            }
        }
        if dice.one_in(4) {
            _ = writeln!(file, "lookup_columns = \"{}\"", dice.pick(&["b", "c"]));
        }
        let mut related = Vec::new();
        for relation in 0..RELATIONS {
            let (shape, on, is_one) = match (number, relation) {
                (0 | 1, 0) => (4, "id = \"c\"", false),
                (_, 1) => (dice.pick(&[0, 1, 2, 2]), dice.pick(&["b = \"id\"", "c = \"id\""]), true),
                _ => {
                    let on = ["a = \"a\"", "a = \"c\"", "id = \"b\"", "a = \"a\", b = \"b\""];
                    (dice.below(5), dice.pick(&on), false)
                }
            };
            _ = writeln!(
                file,
                "relations.r{relation} = {{ shape = \"s{shape}\", on = {{ {on} }}, one = {is_one} }}"
            );
            related.push(shape);
        }
        shapes.push(Shape { filter, returned, queryable, related });
    }
    (shapes, file)
}

/// A random filter for a named shape, on the table that goes by the name `scope`.
fn permission(dice: &mut Dice, scope: &str, depth: usize) -> String {
    let (alias, table) = (format!("{scope}x"), dice.below(3));
    let [ours, theirs] = [scope, &alias].map(|name| format!("{name}.{}", dice.pick(&["a", "a", "b", "c"])));
    let part = |dice: &mut Dice| permission(dice, scope, depth - 1);
    let from =
        |dice: &mut Dice| format!("FROM t{table} {alias} WHERE ({})", permission(dice, &alias, depth - 1));
    match if depth == 0 { dice.below(3) } else { 2 + dice.below(11) } {
        0 => format!("{ours} {} $2", dice.pick(&["=", ">", "<>"])),
        1 if dice.one_in(3) => format!("{scope}.at > now()"),
        1 | 2 => format!("{ours} = $1"),
        3..5 => format!("({}) AND ({})", permission(dice, scope, 0), part(dice)),
        5..8 => format!("({}) OR ({})", part(dice), part(dice)),
        8 => format!("{ours} NOT IN (SELECT {theirs} {})", from(dice)),
        9 => format!("NOT EXISTS (SELECT 1 {} AND {theirs} = {ours})", from(dice)),
        _ => format!("{ours} IN (SELECT {theirs} {})", from(dice)),
    }
}

fn condition(dice: &mut Dice, shape: &Shape) -> String {
    let one = |dice: &mut Dice| {
        pick_within(dice, &CONDITIONS, &shape.queryable).replace('#', dice.pick(&["a", "b", "b", "c"]))
    };
    numbered(match dice.below(6) {
        0 => format!("{} AND {}", one(dice), one(dice)),
        1 => format!("{} OR {}", one(dice), one(dice)),
        2 => format!("NOT ({})", one(dice)),
        _ => one(dice),
    })
}

fn order(dice: &mut Dice, shape: &Shape) -> String {
    let mut items = Vec::<String>::new();
    for _ in 0..dice.pick(&[1, 1, 2]) {
        let column = pick_within(dice, &ORDERS, &shape.returned);
        let (direction, nulls) = (dice.pick(&["", " DESC"]), dice.pick(&["", " NULLS FIRST", " NULLS LAST"]));
        if items.iter().all(|item| item[..1] != column[..1]) {
            items.push(format!("{column}{direction}{nulls}"));
        }
    }
    items.join(", ")
}

/// The parameters of a query, without its values.
fn narrowing(dice: &mut Dice, shapes: &[Shape], number: usize) -> Vec<(&'static str, String)> {
    let (shape, form, mut parameters) = (&shapes[number], dice.below(12), Vec::new());
    if form == 0 {
        parameters.push(("where", pick_within(dice, &FAILING, &shape.queryable).into()));
    } else if form < 3 || dice.one_in(2) {
        parameters.push(("where", condition(dice, shape)));
    }
    if matches!(form, 3..6 | 9) {
        let limit = dice.pick(&[1, 2, 3, 5, 12, 70]);
        parameters.extend([("order_by", order(dice, shape)), ("limit", limit.to_string())]);
    }
    if matches!(form, 6..9) {
        let is_grouped = !dice.one_in(3);
        parameters
            .extend(is_grouped.then(|| ("group_by", pick_within(dice, &GROUPS, &shape.returned).into())));
        let count = dice.below(4) + usize::from(!is_grouped);
        let measure = |it| format!("{} AS m{it}", pick_within(dice, &MEASURES, &shape.returned));
        parameters
            .extend((count > 0).then_some(("select", Vec::from_iter((0..count).map(measure)).join(", "))));
        parameters.extend((count > 0 && dice.one_in(3)).then(|| ("spare_values", "2".into())));
    } else if dice.one_in(3) {
        parameters.push(("replica", "full".into()));
    }
    if matches!(form, 9..11) {
        parameters.push(("include", include(dice, shapes, number, 2)));
    }
    parameters
}

fn include(dice: &mut Dice, shapes: &[Shape], parent: usize, depth: usize) -> String {
    let (first, mut relations) = (dice.below(RELATIONS), Vec::new());
    for relation in 0..RELATIONS {
        if relation != first && !dice.one_in(4) {
            continue;
        }
        let (number, mut fields) = (shapes[parent].related[relation], Vec::new());
        if dice.one_in(3) {
            let filter = condition(dice, &shapes[number]);
            let values = ["$1", "$2"].into_iter().filter(|mark| filter.contains(mark));
            let values = Vec::from_iter(values.map(|_| dice.below(3).to_string()));
            fields.push(format!("\"where\":\"{filter}\",\"params\":{values:?}"));
        }
        if relation != 1 && dice.one_in(2) {
            let (order, limit) = (order(dice, &shapes[number]), dice.pick(&[1, 2, 4]));
            fields.push(format!("\"order_by\":\"{order}\",\"limit\":{limit}"));
        }
        if depth > 0 && dice.one_in(3) {
            fields.push(format!("\"include\":{}", include(dice, shapes, number, depth - 1)));
        }
        relations.push(format!("\"r{relation}\":{{{}}}", fields.join(",")));
    }
    format!("{{{}}}", relations.join(","))
}
