//! A table of wide, TOASTed columns. One is selected from the start, and each of the others by no query until some
//! time into the round, so that the engine may have left it out of its log by then.

use rand::{Rng, rngs::StdRng};
use sv_checker::Query;

const ROWS: u32 = 300;
const SHELVES: u32 = 30;
/// The wide columns are `part_0` and so on.
pub const PARTS: u32 = 7;
/// 1,280 bytes that are new each time.
const TEXT: &str = "repeat(md5(random()::text), 40)";

pub fn schema() -> String {
    let each = |text: &str| (0..PARTS).map(|part| text.replace('#', &part.to_string())).collect::<String>();
    format!(
        "CREATE TABLE articles (id int PRIMARY KEY, shelf int, views int {});
         ALTER TABLE articles SET (toast_tuple_target = 128) {};
         INSERT INTO articles SELECT n, n % {SHELVES}, 0 {} FROM generate_series(0, {ROWS} - 1) n;
         CREATE INDEX ON articles (shelf)",
        each(", part_# text"),
        each(", ALTER part_# SET STORAGE EXTERNAL"),
        each(&format!(", {TEXT}")),
    )
}

fn shelves(number: u32) -> Query {
    let open = "shelf IN (SELECT open_board FROM card_access WHERE reader = $1)";
    Query::new("articles", if number.is_multiple_of(2) { open } else { "shelf = $1" }).param(number % 12)
}

pub fn narrow(number: u32) -> Query {
    shelves(number).columns(&["id", "shelf", "views"])
}

/// The ways in which a query can use a wide column.
pub fn using(part: u32, way: u32) -> Query {
    let (column, narrow) = (format!("part_{part}"), narrow(part + way));
    let selecting = narrow.clone().columns(&["id", "views", &column]);
    match (part + way) % 5 {
        0 => selecting,
        1 => Query { predicate: Some(format!("shelf < $1 + 5 AND {column} < '8'")), ..narrow },
        2 => selecting.first(3, &format!("{column} DESC")),
        3 => Query { full_replica: true, ..selecting },
        _ => Query { predicate: Some(format!("shelf = $1 AND {column} > '4'")), ..selecting },
    }
}

/// `count` is how many writes came before. Every 1,500 there is a burst that is enough for a column to be left out.
pub fn write(random: &mut StdRng, count: u32) -> String {
    let mut below = |limit: u32| random.random_range(0..limit);
    let (id, shelf, part) = (below(ROWS), below(SHELVES), below(PARTS));
    let set = |assignments: &str| format!("UPDATE articles SET {assignments} WHERE id = {id}");
    match below(20) {
        _ if (100..112).contains(&(count % 1500)) => "UPDATE articles SET views = views + 1".to_owned(),
        0 => format!("DELETE FROM articles WHERE id = {id}"),
        1..=3 => format!(
            "INSERT INTO articles SELECT {id}, {shelf}, 0 {} ON CONFLICT DO NOTHING",
            format!(", {TEXT}").repeat(PARTS as usize)
        ),
        4 => set(&format!("id = {}", below(ROWS))),
        5 => set(&format!("part_{part} = (ARRAY[NULL, 'short'])[{shelf} % 2 + 1]")),
        6..=9 => set(&format!("part_{part} = {TEXT}")),
        10..=12 => set(&format!("shelf = {shelf}")),
        13 => format!("{}; {}", set(&format!("part_{part} = {TEXT}")), set("views = views + 1")),
        _ => set("views = views + 1"),
    }
}

/// A transaction on rows of its own, which is often open while a column is left out of the log or restored to it.
pub fn long_transaction(random: &mut StdRng) -> String {
    let part = random.random_range(0..PARTS);
    format!(
        "INSERT INTO articles SELECT {ROWS} + n, n, 0 {} FROM generate_series(0, 14) n
         ON CONFLICT (id) DO UPDATE SET views = articles.views + 1, part_{part} = excluded.part_{part};
         SELECT pg_sleep(0.8)",
        format!(", {TEXT}").repeat(PARTS as usize)
    )
}

/// A migration that changes a wide column's values, whether or not any query uses it yet.
pub fn rewrite(random: &mut StdRng) -> String {
    let column = format!("part_{}", random.random_range(0..PARTS));
    format!(
        "ALTER TABLE articles ALTER {column} TYPE text USING reverse({column}), ALTER {column} SET STORAGE EXTERNAL"
    )
}
