//! A user filters a named shape by its related rows, and must learn nothing of those that the other shape hides.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::{Value, json};

use super::{KEY, user, world_with};
use crate::client::{Client, Page};
use crate::{World, ids};

/// User 1 of organization 1 is in teams 1 and 2. Issue `n` is in team `n % 4`, and has the note `n`, which is private if `n` is
/// odd. Only private notes have no points, and only those of other teams have a level that is no number.
const TRACKER: &str = "
    CREATE TABLE members (person int, team int, PRIMARY KEY (person, team));
    CREATE TABLE issues (id int PRIMARY KEY, team int, owner int, rank int);
    CREATE TABLE notes (id int PRIMARY KEY, issue int, author int, is_private bool, points int, level text, secret int);
    CREATE TABLE labels (id int PRIMARY KEY, issue int, name int);
    CREATE TABLE people (id int PRIMARY KEY, org int, age int);
    CREATE INDEX ON issues (team); CREATE INDEX ON notes (issue); CREATE INDEX ON labels (name); CREATE INDEX ON people (org);
    INSERT INTO members VALUES (1, 1), (1, 2), (2, 3);
    INSERT INTO issues SELECT n, n % 4, nullif(n % 7, 0), n FROM generate_series(1, 24) n;
    INSERT INTO notes SELECT n, n, n % 5, n % 2 = 1, (n + 1) % 2, CASE WHEN n % 4 = 0 THEN 'top' ELSE '1' END, n FROM generate_series(1, 24) n;
    INSERT INTO labels SELECT n, n / 2, n % 3 FROM generate_series(1, 40) n;
    INSERT INTO people SELECT n, n % 2, n FROM generate_series(0, 6) n; ANALYZE";

const SHAPES: &str = r#"
    [subqueries.my_teams]
    sql = "SELECT team FROM members WHERE person = $1"
    params = [{ claim = "sub" }]

    [shapes.tickets]
    table = "issues"
    where = "team IN my_teams()"
    relations.notes = { shape = "notes", on = { id = "issue" } }
    relations.levelled = { shape = "levelled", on = { id = "issue" } }
    relations.labels = { shape = "labels", on = { id = "issue" } }
    relations.other_labels = { shape = "other_labels", on = { id = "issue" } }
    relations.owner = { shape = "people", on = { owner = "id" }, one = true }

    [shapes.notes]
    table = "notes"
    columns = "id,issue,author,points"
    where = "NOT is_private AND issue IN (SELECT id FROM issues WHERE team IN my_teams())"
    relations.author = { shape = "people", on = { author = "id" }, one = true }

    [shapes.levelled]
    table = "notes"
    where = "level::int < 3 AND author < 3"

    [shapes.labels]
    table = "labels"
    where = "issue IN (SELECT id FROM issues WHERE team IN my_teams())"
    lookup_columns = "name"

    [shapes.other_labels]
    table = "labels"
    where = "issue IN (SELECT id FROM issues WHERE team IN my_teams() AND rank > 9)"
    lookup_columns = "name"

    [shapes.people]
    table = "people"
    where = "org = $1"
    params = [{ claim = "org" }]

    [shapes.members]
    table = "members"
"#;

/// The same shapes for user 1, as Postgres is to read them.
const VIEWS: &str = "WITH tickets AS MATERIALIZED (SELECT * FROM issues WHERE team IN (SELECT team FROM members WHERE person = 1)),
    notes AS (SELECT id, issue, author, points FROM notes WHERE NOT is_private AND issue IN (SELECT id FROM tickets)),
    other_labels AS (SELECT * FROM labels WHERE issue IN (SELECT id FROM tickets WHERE rank > 9)),
    labels AS (SELECT * FROM labels WHERE issue IN (SELECT id FROM tickets)),
    people AS (SELECT * FROM people WHERE org = 1)";

async fn tracker() -> (World, Client) {
    let world = world_with(SHAPES, TRACKER, &["--jwt-secret", KEY]).await.0;
    let me = user(&world, json!({ "org": 1 }));
    (world, me)
}

async fn get(client: &Client, filter: &str, rest: &str) -> Page {
    let filter = String::from_iter(filter.bytes().map(|byte| format!("%{byte:02X}")));
    client.get(&format!("/v1/shapes/tickets?where={filter}&{rest}")).await
}

#[tokio::test]
async fn a_subquery_sees_only_the_rows_and_columns_of_its_shape() {
    let (_world, me) = tracker().await;
    for (filter, expected) in [
        ("id IN (SELECT issue FROM notes)", &[2, 6, 10, 14, 18, 22][..]),
        ("id IN (SELECT issue FROM notes WHERE points = 0)", &[]),
        ("id IN (SELECT issue FROM notes WHERE 1 / points = 1) AND id < 9", &[2, 6]),
        ("id IN (SELECT issue FROM notes WHERE id = 1)", &[]),
        ("NOT EXISTS (SELECT 1 FROM notes n WHERE n.issue = tickets.id) AND id < 9", &[1, 5]),
        ("id NOT IN (SELECT issue FROM levelled) AND id < 15", &[9, 13, 14]),
        ("id IN (SELECT issue FROM labels WHERE name = 0)", &[1, 6, 9, 10, 13, 18]),
        ("id IN (SELECT issue FROM other_labels WHERE name = 0)", &[10, 13, 18]),
        ("owner IN (SELECT id FROM people WHERE age > 1) OR id = 1", &[1, 5, 10, 17]),
        ("id IN (SELECT issue FROM notes JOIN people p ON p.id = author)", &[6, 18]),
    ] {
        let page = get(&me, filter, "offset=-1").await;
        assert_eq!((page.status, &ids(&page.messages())[..]), (200, expected), "{filter}");
    }
    let named = async |name: &str, filter: &str| {
        let page = get(&me, &filter.replace("NAME", name), "offset=-1").await;
        (page.status, page.text().replace(name, "NAME"))
    };
    for (hidden, filter) in [
        ("secret", "id IN (SELECT issue FROM notes WHERE NAME = 2)"),
        ("secret", "id IN (SELECT NAME FROM notes)"),
        ("members", "team IN (SELECT team FROM NAME)"),
        ("issues", "id IN (SELECT id FROM NAME)"),
    ] {
        assert_eq!(named(hidden, filter).await, (400, named("absent", filter).await.1), "{filter}");
    }
}

#[tokio::test]
async fn any_other_subquery_is_refused_with_what_to_change() {
    let (world, me) = tracker().await;
    for (filter, advice) in [
        ("rank IN (SELECT issue FROM notes)", "as in notes.issue = tickets.id"),
        ("id + 0 IN (SELECT issue FROM notes)", "as in notes.issue = tickets.id"),
        ("EXISTS (SELECT 1 FROM notes WHERE points = 1)", "as in notes.issue = tickets.id"),
        ("(id, rank) IN (SELECT issue, points FROM notes)", "and no others"),
        ("(id, id) IN (SELECT issue, issue FROM notes)", "once each"),
        ("id IN (SELECT issue FROM notes n WHERE n.issue = tickets.id)", "once each"),
        ("id IN (SELECT issue FROM labels WHERE name IN (SELECT id FROM people))", "has no relation to"),
        ("id IN (SELECT issue FROM public.notes)", "name a shape"),
        ("1 = (SELECT age FROM people WHERE people.id = tickets.owner)", "write it with IN or EXISTS"),
        ("id IN (SELECT issue FROM notes WHERE now() > '2020-01-01T00:00:00Z')", "cannot use now()"),
    ] {
        let page = get(&me, filter, "offset=-1").await;
        assert!(page.status == 400 && page.text().contains(advice), "{filter}: {page:?}");
    }
    let filter = "owner IN (SELECT id FROM people)";
    assert_eq!(get(&user(&world, json!({})), filter, "offset=-1").await.status, 403);
    let place = get(&me, filter, "offset=-1").await.place();
    assert_eq!(get(&user(&world, json!({ "org": 0 })), filter, &place).await.status, 409);
}

fn random_filter(rng: &mut StdRng, shape: &str, depth: u32) -> String {
    let (columns, relations): (&[&str], &[[&str; 3]]) = match shape {
        "tickets" => (
            &["owner", "team"],
            &[
                ["id", "notes", "issue"],
                ["id", "labels", "issue"],
                ["id", "other_labels", "issue"],
                ["owner", "people", "id"],
            ],
        ),
        "notes" => (&["points", "author"], &[["author", "people", "id"]]),
        "people" => (&["age"], &[]),
        _ => (&["name"], &[]),
    };
    let mut part = |shape| random_filter(&mut StdRng::from_rng(rng), shape, depth.saturating_sub(1));
    let (first, second) = if depth > 0 { (part(shape), part(shape)) } else { Default::default() };
    match (rng.random_range(0..8), relations.choose(rng).filter(|_| depth > 0)) {
        (0, Some(_)) => format!("({first}) AND ({second})"),
        (1, Some(_)) => format!("({first}) OR NOT ({second})"),
        (form, Some([left, related, right])) => {
            let (inner, not) = (random_filter(rng, related, depth - 1), ["", "NOT"][form % 2]);
            match form < 5 {
                true => format!("{left} {not} IN (SELECT {right} FROM {related} WHERE {inner})"),
                false => format!(
                    "{not} EXISTS (SELECT 1 FROM {related} WHERE {related}.{right} = {shape}.{left} AND ({inner}))"
                ),
            }
        }
        (form, None) => {
            format!("{} {} {}", columns.choose(rng).unwrap(), ["=", "=", ">"][form % 3], form / 3)
        }
    }
}

fn random_write(rng: &mut StdRng) -> String {
    let (id, small) = (rng.random_range(1..25), *["0", "1", "2", "3", "NULL"].choose(rng).unwrap());
    match rng.random_range(0..9) {
        0 => format!("DELETE FROM members WHERE person = 1 AND team = {id} % 4"),
        1 => format!("INSERT INTO members VALUES (1, {id} % 4) ON CONFLICT DO NOTHING"),
        2 => format!("UPDATE issues SET team = {small} WHERE id = {id}"),
        3 => format!("UPDATE issues SET owner = {small}, rank = 25 - rank WHERE id = {id}"),
        4 => {
            format!("UPDATE notes SET is_private = NOT is_private, author = {small} WHERE id % 8 = {id} % 8")
        }
        5 => format!("UPDATE notes SET issue = {small} WHERE id = {id}"),
        6 => format!("UPDATE labels SET name = {small} WHERE id % 12 = {id} % 12"),
        7 => format!("UPDATE labels SET issue = issue + {small} WHERE id = {id}"),
        _ => format!("UPDATE people SET org = 1 - org, age = {small} WHERE id = {id} % 7"),
    }
}

fn apply(rows: &mut BTreeSet<i32>, page: &Page) {
    assert_eq!(page.status, 200, "{page:?}");
    for message in page.messages() {
        let id = || message["value"]["id"].as_str().unwrap().parse().unwrap();
        match &message["headers"]["operation"] {
            Value::String(operation) if operation == "insert" => assert!(rows.insert(id())),
            Value::String(operation) if operation == "delete" => assert!(rows.remove(&id())),
            _ => {}
        }
    }
}

#[tokio::test]
async fn random_filters_give_postgress_answers_while_rows_move() {
    let ((world, me), mut rng, mut queries) = (tracker().await, StdRng::seed_from_u64(0), Vec::new());
    for number in 0..24 {
        let filter = random_filter(&mut rng, "tickets", 3);
        let (url, sql) =
            [("log=full", ""), ("order_by=rank&limit=3", "ORDER BY rank, id LIMIT 3")][number % 2];
        let (page, mut rows) = (get(&me, &filter, &format!("{url}&offset=-1")).await, BTreeSet::new());
        apply(&mut rows, &page);
        queries.push((
            format!("{VIEWS} SELECT id FROM tickets WHERE {filter} {sql}"),
            filter,
            url,
            page,
            rows,
        ));
    }
    let database = world.postgres.connect().await.unwrap();
    for _ in 0..30 {
        let end = Some(world.postgres.end_of_log().await.unwrap());
        for (sql, filter, url, page, rows) in &mut queries {
            let expected = database.query(&**sql, &[]).await.unwrap();
            let expected = BTreeSet::from_iter(expected.iter().map(|row| row.get::<_, i32>(0)));
            while *rows != expected {
                *page = get(&me, filter, &format!("{url}&{}&live=true", page.place())).await;
                let may_have_more = page.text().contains("operation") || page.synced_through() < end;
                assert!(may_have_more, "{filter} has {rows:?}, and not {expected:?}");
                apply(rows, page);
            }
        }
        world.sql(&Vec::from_iter((0..3).map(|_| random_write(&mut rng))).join(";")).await;
    }
}

#[tokio::test]
async fn one_users_filters_leave_room_for_the_views_of_others() {
    let tables = "CREATE TABLE issues (id int PRIMARY KEY, org int); CREATE INDEX ON issues (org);
        CREATE TABLE notes (id int PRIMARY KEY, org int, issue int, body text, a int, b int, c int, d int, e int, f int);
        CREATE INDEX ON notes (org); INSERT INTO issues SELECT n, 1 + n % 2 FROM generate_series(1, 50) n;
        INSERT INTO notes SELECT n, 1 + n % 2, n % 50, repeat(md5(n::text), 32), 0, 0, 0, 0, 0, 0 FROM generate_series(1, 4000) n;
        ANALYZE";
    let shapes = r#"
        [shapes.tickets]
        table = "issues"
        where = "org = $1"
        params = [{ claim = "sub" }]
        relations.notes = { shape = "notes", on = { id = "issue" } }
        [shapes.notes]
        table = "notes"
        where = "org = $1"
        params = [{ claim = "sub" }]"#;
    let world = world_with(shapes, tables, &["--jwt-secret", KEY, "--view-bytes", "64MiB"]).await.0;
    let (me, other) = (user(&world, json!({})), user(&world, json!({ "sub": "2" })));
    // Each choice of columns has a view of 2.5 MB.
    let filter = |choice: u32, body: &str| {
        let tested = "abcdef".chars().zip(0..).filter(|(_, place)| choice >> place & 1 == 1);
        let tests = String::from_iter(tested.map(|(column, _)| format!(" AND {column} >= 0")));
        format!("id IN (SELECT issue FROM notes WHERE body <> '{body}'{tests})")
    };
    let mut refusals = Vec::new();
    for choice in 0..40 {
        let page = get(&me, &filter(choice, "x"), "offset=-1").await;
        refusals.extend((page.status != 200).then(|| (choice, page.text().to_owned())));
    }
    assert!(
        refusals[0].0 >= 3 && refusals.iter().all(|(_, text)| text.contains("this user's")),
        "{refusals:?}"
    );
    assert_eq!(get(&me, &filter(0, "y"), "offset=-1").await.status, 200, "it needs no other view");
    assert_eq!(get(&other, &filter(0, "x"), "offset=-1").await.status, 200);
}
