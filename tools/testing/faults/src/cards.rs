//! A table that is read in order, through windows, and written by transactions that Postgres streams.
//!
//! Its sort keys have many ties, NULLs, and text that C, libc and ICU each order differently.

use rand::{Rng, rngs::StdRng};
use sv_checker::Query;

use crate::documents::ADMINISTRATORS;

const ROWS: u32 = 3000;
const BOARDS: u32 = 60;
const MEMBERS: u32 = 12;
const WORDS: &str = "(ARRAY['apple', 'Apple', 'Äpfel', 'éclair', 'Eclair', 'Zebra', '_under', 'a b', 'ab', '10', '9', \
                     '', 'ß', 'ss', '日本', '😀', NULL])";
const ORDERS: [&str; 9] = [
    "touched DESC",
    "stars",
    "stars DESC NULLS LAST, word",
    "word DESC",
    "badge NULLS FIRST, id DESC",
    "board, weight DESC",
    "word COLLATE \"C\", touched",
    "weight NULLS FIRST",
    "board DESC, badge DESC",
];
/// A migration that changes the values by which windows are ordered.
pub const REWRITE: &str = "ALTER TABLE cards ALTER weight TYPE float8 USING -weight";
const LIMITS: [u32; 5] = [1, 5, 20, 50, 300];

pub fn schema() -> String {
    format!(
        "CREATE COLLATION english (provider = libc, locale = 'en_US.UTF-8');
         CREATE COLLATION natural_numbers (provider = icu, locale = 'en-u-kn-true');
         CREATE TABLE cards (id int PRIMARY KEY, board int, stars int, word text COLLATE english,
             badge text COLLATE natural_numbers, weight float8, touched timestamptz, remark text);
         CREATE TABLE card_access (reader int, open_board int, PRIMARY KEY (reader, open_board));
         INSERT INTO cards SELECT n, n % {BOARDS}, nullif(n % 7, 0), {WORDS}[n % 17 + 1], 'item ' || n % 23,
             n % 11, now() - n / 3 * interval '1 s' FROM generate_series(0, {ROWS} - 1) n;
         INSERT INTO card_access SELECT n % {MEMBERS}, n FROM generate_series(0, {BOARDS} - 1) n;
         CREATE INDEX ON cards (board); CREATE INDEX ON cards (stars); CREATE INDEX ON cards (touched)"
    )
}

/// A filter, to put a window on.
pub fn shape(number: u32) -> Query {
    let open = "(SELECT open_board FROM card_access WHERE reader = $1)";
    let filter = |predicate: &str| Query::new("cards", predicate).param(number / 7 % MEMBERS);
    match number % 7 {
        0 | 1 => filter(&format!("board IN {open}")),
        2 => filter("board = $1"),
        3 => filter(&format!("stars = 3 OR board IN {open}")),
        4 => filter(&format!("word >= 'b' AND stars < 3 AND board NOT IN {open}")),
        5 => filter(&format!(
            "board = $1 OR stars = 6 AND EXISTS \
             (SELECT 1 FROM team_members WHERE team_id = {ADMINISTRATORS} AND user_id = $1)"
        )),
        _ => Query::new(
            "cards",
            "board IN (SELECT id FROM projects WHERE org_id = 1 AND NOT archived) AND stars = $1",
        )
        .param(number / 7 % 6 + 1),
    }
}

pub fn window(number: u32) -> Query {
    let shape = if number % 8 == 7 { Query::all("cards") } else { shape(number) };
    let window = shape.first(LIMITS[number as usize % LIMITS.len()], ORDERS[number as usize % ORDERS.len()]);
    match number % 4 {
        1 => window.columns(&["id", "board", "stars", "word", "badge", "weight", "touched"]),
        2 => Query { full_replica: true, ..window },
        _ => window,
    }
}

pub fn aggregate(number: u32) -> Query {
    let (by, of) = [("word", "stars"), ("stars", "id"), ("board", "stars")][number as usize % 3];
    shape(number).grouped(by, of)
}

pub fn write(random: &mut StdRng) -> String {
    let mut below = |limit: u32| random.random_range(0..limit);
    let (id, board, number) = (below(ROWS), below(BOARDS), below(1000));
    let set = |assignments: &str| format!("UPDATE cards SET {assignments} WHERE id = {id}");
    // These take the row from the head of an order, so that a window must read the next.
    let first = format!(
        "id = (SELECT id FROM cards WHERE board = {board} ORDER BY {}, id LIMIT 1)",
        ORDERS[number as usize % ORDERS.len()]
    );
    match below(20) {
        0 => format!("DELETE FROM cards WHERE {first}"),
        1 => format!("UPDATE cards SET stars = 4, word = 'm', badge = 'item 7', weight = 5 WHERE {first}"),
        2..=5 => format!(
            "INSERT INTO cards (id, board, stars, word, touched) VALUES ({id}, {board}, {number} % 7, 'new', now())
             ON CONFLICT (id) DO UPDATE SET touched = now()"
        ),
        6 => format!("UPDATE cards SET id = {} WHERE id = {id}", below(ROWS)),
        7 => format!("UPDATE cards SET touched = now(), stars = 6 - stars WHERE board = {board}"),
        8..=9 => set(&format!("board = {board}")),
        10..=11 => set(&format!("stars = nullif({number} % 7, 0)")),
        12..=14 => set(&format!("word = {WORDS}[{number} % 17 + 1], badge = 'item ' || nullif({number} % 23, 0)")),
        15..=16 => set(&format!("weight = (ARRAY['NaN', '-0', '0', '-Infinity', '1e-9', '5', NULL])[{number} % 7 + 1]::float8")),
        17 => set("touched = NULL"),
        _ => format!("UPDATE cards SET remark = 'remark {number}' WHERE id % 300 = {id} % 300"),
    }
}

/// Gives a member a board or takes one away, or replaces all of their boards, and so every row of their windows.
pub fn change_access(random: &mut StdRng) -> String {
    let (member, board) = (random.random_range(0..MEMBERS), random.random_range(0..BOARDS));
    let take = format!("DELETE FROM card_access WHERE reader = {member}");
    let give =
        |boards: &str| format!("INSERT INTO card_access SELECT {member}, {boards} ON CONFLICT DO NOTHING");
    let replace = format!("{take}; {}", give(&format!("generate_series({board} % 9, {BOARDS}, 9)")));
    match random.random_range(0..6) {
        0 => give(&board.to_string()),
        1 => format!("{take} AND open_board % 2 = {board} % 2"),
        2 => take,
        3 => replace,
        _ => format!("{replace}; {}", write(random)),
    }
}

/// A transaction that is too large for the walsender to keep. Most of it is rolled back, in rows that would come
/// first in many windows. One in four is then rolled back altogether.
pub fn streamed_transaction(random: &mut StdRng) -> String {
    let (part, number) = (random.random_range(0..5), random.random::<u16>());
    let flood = |from: u32, count: u32| {
        format!(
            "INSERT INTO cards SELECT {ROWS} + n, n % {BOARDS}, 1, '', '', 99, now(), repeat('undone ', 60)
             FROM generate_series({from}, {from} + {count}) n"
        )
    };
    let import = |text: &str| {
        format!("UPDATE cards SET remark = '{text} {number}', stars = (stars + 1) % 7 WHERE id % 5 = {part}")
    };
    let middle = match random.random_range(0..3) {
        0 => format!("SAVEPOINT a; {}; SELECT pg_sleep(0.2); ROLLBACK TO a", flood(0, 10_000)),
        1 => format!(
            "SAVEPOINT a; {}; SAVEPOINT b; {}; INSERT INTO card_access VALUES (0, -1); RELEASE b; ROLLBACK TO a",
            flood(0, 5000),
            flood(6000, 5000)
        ),
        _ => format!(
            "SAVEPOINT a; {}; SAVEPOINT b; {}; ROLLBACK TO b; DELETE FROM cards WHERE id > {ROWS}; RELEASE a",
            flood(1, 500),
            flood(6000, 10_000)
        ),
    };
    let ending = if random.random_ratio(1, 4) { "ROLLBACK" } else { "COMMIT" };
    format!(
        "BEGIN; INSERT INTO cards (id, board, remark) VALUES (-1 - {part}, {part}, 'before {number}')
           ON CONFLICT (id) DO UPDATE SET remark = excluded.remark;
         {middle}; {}; SAVEPOINT c; {}; ROLLBACK TO c; {ending}",
        import("kept"),
        import("undone")
    )
}
