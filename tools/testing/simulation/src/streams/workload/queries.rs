//! Families of queries. Those of a family differ only in their constants, so they share a plan.

use super::Dice;
use super::tables::COLUMNS;

#[derive(Clone, Debug)]
pub struct Query {
    pub table: usize,
    pub filter: Option<String>,
    /// The places of the columns that it lists. Without a list it returns them all.
    pub columns: Option<Vec<usize>>,
    /// An `ORDER BY` and a `LIMIT`.
    pub window: Option<(String, u32)>,
}

/// The filters of an application in which `t0` has tasks, `t2` a team's projects and `t1` a team's members. Random
/// filters seldom have many users who share a view, which is what most of the engine's shortcuts are for.
const COMMON: [&str; 7] = [
    "a IN (SELECT a FROM t1 WHERE b = $1)",
    "a IN (SELECT c FROM t2 WHERE a IN (SELECT a FROM t1 WHERE b = $1))",
    "b = $1 AND a IN (SELECT c FROM t2 WHERE a IN (SELECT a FROM t1 WHERE b = $2))",
    "b = $1 OR a IN (SELECT a FROM t1 WHERE b = $1 AND NOT done)",
    "NOT done AND EXISTS (SELECT 1 FROM t2 p JOIN t1 m ON m.a = p.a WHERE p.c = t0.a AND m.b = $1)",
    "a IN (SELECT a FROM t1 WHERE b = $1) AND NOT EXISTS (SELECT 1 FROM t2 WHERE c = t0.c AND b = $1)",
    "a = (SELECT a FROM t1 WHERE id = $1)",
];

/// `@` stands for an integer column, and `$` for a constant.
const CONDITIONS: [&str; 19] = [
    "@ = $",
    "@ = $",
    "@ = $",
    "@ = $",
    "@ IN ($, $, 0)",
    "@ > $",
    "@ <> $",
    "@ IS NULL",
    "@ BETWEEN $ AND $ + 2",
    "n BETWEEN $ * 10 AND $ * 10 + 40.5",
    "s LIKE 'k$%'",
    "lower(s) = 'k$'",
    "$ = ANY (tags)",
    "tags && '{$,$}'",
    "doc ->> 'o' = '$'",
    "doc @> '{\"o\": $}'",
    "doc ? 'k$'",
    "done",
    "(@ + @) % 3 = $",
];

pub fn draw(dice: &mut Dice, domain: usize) -> Vec<Query> {
    let mut queries = Vec::new();
    for family in 0..6 {
        let (table, filter, users, has_window) = if family < 2 {
            (0, Some(dice.pick(&COMMON).to_owned()), dice.pick(&[2, 4, 8]), dice.one_in(2))
        } else {
            let table = dice.below(3);
            let filter = (!dice.one_in(20)).then(|| filter(dice, &format!("t{table}"), 4));
            (table, filter, dice.pick(&[1, 2, 3]), dice.one_in(3))
        };
        let columns: Option<Vec<_>> =
            dice.one_in(3).then(|| (0..COLUMNS.len()).filter(|place| *place < 2 || dice.one_in(2)).collect());
        let (order, limit) = (order(dice, columns.as_deref()), dice.pick(&[1, 2, 3, 5, 12, 40]));
        for _ in 0..users {
            let [x, y] = [(); 2].map(|()| dice.below(domain).to_string());
            let filter = filter.as_ref().map(|filter| filter.replace("$1", &x).replace("$2", &y));
            let window = has_window.then(|| (order.clone(), limit + u32::from(dice.one_in(4))));
            queries.push(Query { table, filter, columns: columns.clone(), window });
        }
    }
    queries
}

/// The first tasks of each user's team.
pub fn crowd(dice: &mut Dice) -> Vec<Query> {
    let query = |user| {
        let filter = Some(format!("a IN (SELECT a FROM t1 WHERE id = {user})"));
        Query { table: 0, filter, columns: None, window: Some(("n".into(), dice.pick(&[1, 1, 2, 5]))) }
    };
    (0..16).map(query).collect()
}

fn order(dice: &mut Dice, listed: Option<&[usize]>) -> String {
    let is_listed = |place: &usize| listed.is_none_or(|listed| listed.contains(place));
    let mut sortable = Vec::from_iter([0, 2, 3, 4, 5, 5, 5, 6, 9].into_iter().filter(is_listed));
    let mut items = Vec::new();
    while !sortable.is_empty() && (items.is_empty() || dice.one_in(3)) {
        let place = dice.pick(&sortable);
        sortable.retain(|other| *other != place);
        let (direction, nulls) = (dice.pick(&["", " DESC"]), dice.pick(&["", " NULLS FIRST", " NULLS LAST"]));
        items.push(format!("{}{direction}{nulls}", COLUMNS[place].0));
    }
    items.join(", ")
}

fn integer(dice: &mut Dice) -> &'static str {
    dice.pick(&["a", "a", "b", "b", "c", "c", "id"])
}

/// `scope` is the name that the table being filtered goes by.
fn filter(dice: &mut Dice, scope: &str, depth: usize) -> String {
    let kind = if depth == 0 { 0 } else { dice.below(24) };
    let (alias, table) = (format!("{scope}x"), dice.below(3));
    let part = |dice: &mut Dice| filter(dice, scope, depth - 1);
    let from = |dice: &mut Dice| format!("FROM t{table} {alias} WHERE ({})", filter(dice, &alias, depth - 1));
    match kind {
        0..4 => {
            let fill_in = |(character, dice): (char, &mut Dice)| match character {
                '@' => integer(dice).to_owned(),
                '$' => dice.pick(&["$1", "$2"]).to_owned(),
                other => other.into(),
            };
            let condition = dice.pick(&CONDITIONS).replace("@>", "\0");
            String::from_iter(condition.chars().map(|it| fill_in((it, dice)))).replace('\0', "@>")
        }
        4..7 => format!("NOT ({})", part(dice)),
        7 => format!("({}) IS NULL", part(dice)),
        8..12 => {
            format!("({}) AND ({})", filter(dice, scope, if kind == 8 { depth - 1 } else { 0 }), part(dice))
        }
        12..14 => format!("({}) OR ({})", part(dice), part(dice)),
        14 => format!("EXISTS (SELECT 1 {})", from(dice)),
        15..17 => {
            format!("EXISTS (SELECT 1 {} AND {} = {scope}.{})", from(dice), integer(dice), integer(dice))
        }
        17 => format!("({}, b) IN (SELECT a, {} {})", integer(dice), integer(dice), from(dice)),
        18 => format!("s IN (SELECT s {})", from(dice)),
        _ => format!("{} IN (SELECT {} {})", integer(dice), integer(dice), from(dice)),
    }
}
