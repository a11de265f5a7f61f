//! A table that is filtered by everything other than one equality: ranges, prefixes, arrays, jsonb and expressions.

use rand::{Rng, rngs::StdRng};
use sv_checker::Query;

const ROWS: u32 = 2000;
/// Each of the filters' values is shared by about ten rows.
const VALUES: u32 = 200;
/// The members of this team see every document.
pub const ADMINISTRATORS: u32 = 999_999;

pub fn schema() -> String {
    format!(
        "CREATE TABLE documents (id int PRIMARY KEY, tenant int, author int, due int, x float8, y float8,
             path text, tags int[], meta jsonb, project int);
         INSERT INTO documents SELECT n, n % 2, n % {VALUES}, n, n % 50, n / 40, 'Dir' || n % {VALUES} || '/' || n,
             ARRAY[n % {VALUES}, n * 7 % {VALUES}], jsonb_build_object('author', n % {VALUES}), n % 100
             FROM generate_series(0, {ROWS} - 1) n;
         CREATE INDEX documents_author ON documents (tenant, author); CREATE INDEX documents_due ON documents (due);
         CREATE INDEX ON documents (x, y); CREATE INDEX ON documents (path); CREATE INDEX ON documents (project);
         CREATE INDEX documents_tags ON documents USING gin (tags); CREATE INDEX ON documents USING gin (meta);
         CREATE INDEX ON documents ((meta->>'author')); CREATE INDEX ON documents (lower(path))"
    )
}

/// Neighbouring numbers give ranges that overlap.
pub fn query(number: u32) -> Query {
    let (value, from) = (number % VALUES, number * 3 % ROWS);
    let filter = |predicate: &str| Query::new("documents", predicate);
    let visible = "(SELECT project_id FROM team_projects WHERE team_id IN \
                   (SELECT team_id FROM team_members WHERE user_id = $1))";
    match number % 13 {
        0 => filter("tenant = $1 AND author = $2").param(value % 2).param(value),
        1 => filter("due BETWEEN $1 AND $2").param(from).param(from + 60),
        2 => filter("tenant = 1 AND due > $1").param(ROWS - value),
        3 => filter("x >= $1 AND x < $2 AND y BETWEEN 10 AND 30").param(value % 40).param(value % 40 + 3),
        4 => filter("path LIKE $1").param(format!("Dir{value}/%")),
        5 => filter("lower(path) = $1").param(format!("dir{value}/{value}")),
        6 => filter("$1 = ANY (tags)").param(value),
        7 => filter("tags && $1").param(format!("{{{value},{}}}", value * 7 % VALUES)),
        8 => filter("meta @> $1").param(format!(r#"{{"author": {value}}}"#)),
        9 => filter("meta->>'author' = $1").param(value),
        10 => filter(&format!("due < $2 AND project IN {visible}")).param(value).param(ROWS / 2 + from),
        11 => filter("author = $1 OR $1 = ANY (tags) OR due BETWEEN $1 AND $2").param(value).param(value + 30),
        _ => filter(&format!(
            "author = $1 OR EXISTS (SELECT 1 FROM team_members WHERE team_id = {ADMINISTRATORS} AND user_id = $1)"
        ))
        .param(value),
    }
}

/// Makes a fifth of the users administrators, and takes that away from all others.
pub fn change_administrators(random: &mut StdRng) -> String {
    format!(
        "DELETE FROM team_members WHERE team_id = {ADMINISTRATORS};
         INSERT INTO team_members SELECT {ADMINISTRATORS}, generate_series({}, {VALUES}, 5)",
        random.random_range(0..5)
    )
}

pub fn write(random: &mut StdRng) -> String {
    let mut below = |limit: u32| random.random_range(0..limit);
    let (id, value, other) = (below(ROWS), below(VALUES), below(VALUES));
    let assignments = match below(40) {
        0 => return format!("DELETE FROM documents WHERE id = {id}"),
        1 => "due = NULL, tags = '{NULL}', meta = '[]', x = 'NaN'".to_owned(),
        2..=9 => format!("due = {}, x = {value} % 50 + 0.5", below(ROWS)),
        10..=17 => format!("tags = '{{{value},{other},{value}}}'"),
        18..=25 => format!("meta = '{{\"author\": {value}, \"reviewer\": {other}}}', author = {value}"),
        26..=33 => format!("path = 'Dir{value}/{value}', project = {other} % 100"),
        _ => format!("y = {value} / 4.0, tenant = {other} % 2"),
    };
    format!(
        "INSERT INTO documents (id) VALUES ({id}) ON CONFLICT DO NOTHING;
         UPDATE documents SET {assignments} WHERE id = {id}"
    )
}
