//! Queries that have one text, and whose constants give them different plans. And rows that are in very many groups.

use rand::{Rng, rngs::StdRng};
use sv_checker::Query;

const FOLDERS: u32 = 600;
const READERS: u32 = 200;
/// The first few folders list this many readers.
const CROWD: u32 = 3000;
const CROWDED_FOLDERS: u32 = 4;
const KINDS: &str = "(ARRAY['public', 'team', 'secret'])";
const ROOTS: &str = "(ARRAY['/hr/', '/it/', '/finance/', '/support/'])";

pub fn schema() -> String {
    format!(
        "CREATE TABLE folders (id int PRIMARY KEY, readers int[], kind text);
         CREATE TABLE pages (id int PRIMARY KEY, folder int, route text, caption text);
         INSERT INTO folders SELECT n, ARRAY[n % {READERS}], {KINDS}[n % 3 + 1] FROM generate_series(0, {FOLDERS} - 1) n;
         UPDATE folders SET readers = ARRAY(SELECT generate_series(id, {CROWD})) WHERE id < {CROWDED_FOLDERS};
         INSERT INTO pages SELECT n, n, {ROOTS}[n % 4 + 1] || n, 'plan ' || n FROM generate_series(0, {FOLDERS} - 1) n;
         CREATE INDEX ON folders USING gin (readers); CREATE INDEX ON pages (folder);
         CREATE INDEX ON pages (route text_pattern_ops)"
    )
}

pub fn queries() -> Vec<Query> {
    let with =
        |table, predicate, params: &[&str]| params.iter().fold(Query::new(table, predicate), Query::param);
    let list =
        |count: u32| format!("{{{}}}", Vec::from_iter((10..10 + count).map(|it| it.to_string())).join(","));
    let mut queries = Vec::new();
    let shared = "folder IN (SELECT id FROM folders WHERE $1 = ANY (readers) \
        OR ($2 = ANY (readers) AND kind = 'public') OR (readers && $3 AND kind IN ('public', 'team')))";
    for (user, groups) in [("1", 2), ("4", 40), ("5", 0), ("6", 1)] {
        queries.push(with("pages", shared, &[user, "150", &list(groups)]));
        queries.push(with("folders", "readers @> $1", &[&list(groups % 3 + 1)]).columns(&["id", "kind"]));
    }
    let search = "(route LIKE $1 OR route LIKE $2 OR caption LIKE $3) AND (route LIKE $4 OR route LIKE $5)";
    let open = "(route LIKE $1 OR route LIKE $2) \
        AND (route LIKE $3 OR route LIKE $4 OR folder IN (SELECT id FROM folders WHERE $5 = ANY (readers)))";
    queries.extend([
        with("pages", search, &["/finance%", "/h%", "plan%", "/hr/%", "/it/%"]),
        with("pages", search, &["/x%", "/y%", "plan%", "/hr/%", "/finance/%"]),
        with("pages", search, &["%1", "/it/1_", "%", "/%", "/hr/%"]),
        with("pages", open, &["/hr/%", "/it/%", "/support/%", "/h%", "1"]),
        with("pages", open, &["/hr/%", "/finance/%", "/h%", "/f%", "2"]),
    ]);
    for reader in (0..CROWD).step_by(150).map(|reader| reader.to_string()) {
        queries.push(with("folders", "$1 = ANY (readers)", &[&reader]).columns(&["id", "kind"]));
    }
    queries.push(with("folders", "$1 = ANY (readers) AND kind <> 'secret'", &["2500"]));
    queries.push(with("folders", "readers && $1", &[&list(40)]).first(5, "kind DESC"));
    queries
}

pub fn write(random: &mut StdRng) -> String {
    let mut below = |limit: u32| random.random_range(0..limit);
    let (id, crowded, number) = (below(FOLDERS), below(CROWDED_FOLDERS), below(12_000));
    let (kind, root) = (format!("{KINDS}[{number} % 3 + 1]"), format!("{ROOTS}[{number} % 4 + 1]"));
    match below(20) {
        0 => format!("UPDATE folders SET kind = {kind} WHERE id = {crowded}"),
        1 => format!(
            "UPDATE folders SET readers = ARRAY(SELECT generate_series({number} % 200, {CROWD})) WHERE id = {crowded}"
        ),
        2 => format!(
            "UPDATE folders SET readers = ARRAY[{number} % 50], kind = {kind} WHERE id = {id} + {CROWDED_FOLDERS}"
        ),
        3..=4 => format!("DELETE FROM pages WHERE id = {id}"),
        _ => format!(
            "INSERT INTO pages VALUES ({id}, {number} % {FOLDERS}, {root} || {number}, 'plan {number}') ON CONFLICT (id)
             DO UPDATE SET folder = excluded.folder, route = excluded.route, caption = excluded.caption"
        ),
    }
}
