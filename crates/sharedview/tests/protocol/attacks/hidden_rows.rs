//! A user wants to learn from a response's status or size about what they may not see.

use serde_json::json;

use super::{KEY, SECRET, user, world_with};
use crate::client::Page;
use crate::{World, ids};

const SHAPES: &str = r#"
    [shapes.tasks]
    table = "tasks"
    where = "owner = $1"
    params = [{ claim = "sub" }]
    relations.notes = { shape = "notes", on = { id = "task" } }
    [shapes.notes]
    table = "notes"
    where = "author = $1 OR level::int <= 3"
    params = [{ claim = "sub" }]
    [shapes.by_task]
    table = "notes"
    where = "10 / level::int > 3 OR task IN (SELECT id FROM tasks WHERE owner = $1)"
    params = [{ claim = "sub" }]
    [shapes.unflagged]
    table = "tasks"
    where = "id NOT IN (SELECT task FROM notes WHERE level::int > 3)"
    [shapes.ids]
    table = "notes"
    columns = "id"
"#;
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, task int, author int, level text);
    CREATE INDEX ON notes (task); CREATE INDEX ON notes (author);
    INSERT INTO notes VALUES (11, 1, 1, 'mine'), (12, 1, 2, 'top'), (13, 1, 2, '1'), (14, 2, 2, 'top')";
const WITH_NOTES: &str = "tasks?include=%7B%22notes%22:%7B%7D%7D";

async fn world(flags: &[&str]) -> World {
    world_with(SHAPES, NOTES, &[&["--jwt-secret", KEY], flags].concat()).await.0
}

async fn get(world: &World, path: &str, place: &str) -> Page {
    user(world, json!({})).get(&format!("/v1/shapes/{path}&{place}")).await
}

#[tokio::test]
async fn a_row_on_which_a_named_shapes_filter_has_no_value_is_hidden() {
    let world = world(&[]).await;
    let mut streams = Vec::new();
    for (path, rows) in [
        (WITH_NOTES, &[1, 11, 13][..]),
        ("notes?", &[11, 13]),
        ("notes?where=id=12", &[]),
        ("notes?order_by=id&limit=9", &[11, 13]),
    ] {
        let page = get(&world, path, "offset=-1").await;
        assert_eq!(ids(&page.messages()), rows, "{path}");
        streams.push((path, page));
    }
    for (level, operation) in [("2", "insert"), ("99999999999", "delete")] {
        world.sql(&format!("UPDATE notes SET level = '{level}' WHERE id = 12")).await;
        for (path, page) in &mut streams {
            *page = get(&world, path, &format!("{}&live=true", page.place())).await;
            assert!(ids(&page.messages()) == [12] && page.text().contains(operation), "{path}: {page:?}");
        }
    }
    let proxied = format!("table=notes&where=author=1+OR+level::int%3C=3&offset=-1&secret={SECRET}");
    assert_eq!(world.shape(&proxied).await.status, 400);
    assert_eq!(get(&world, "notes?where=level::int=1", "offset=-1").await.status, 400);
}

#[tokio::test]
async fn a_subquery_still_moves_such_a_row_and_its_own_failure_admits_none() {
    let world = world(&[]).await;
    let first = get(&world, "by_task?", "offset=-1").await;
    assert_eq!(ids(&first.messages()), [11, 12, 13]);
    world.sql("UPDATE tasks SET owner = 3 - owner").await;
    assert_eq!(
        ids(&get(&world, "by_task?", &format!("{}&live=true", first.place())).await.messages()),
        [11, 12, 14]
    );
    assert_eq!(get(&world, "unflagged?", "offset=-1").await.status, 400);
}

/// Postgres can read this number and the engine cannot, so it does not know whether the row is hidden.
#[tokio::test]
#[should_panic(expected = "a 400 shows that a hidden row exists")]
async fn known_issue_a_hidden_row_that_only_postgres_can_test_gives_an_error() {
    let world = world(&[]).await;
    world.sql("UPDATE notes SET level = '0xff' WHERE id = 12").await;
    assert!(
        get(&world, "notes?where=id=12", "offset=-1").await.status != 400,
        "a 400 shows that a hidden row exists"
    );
}

#[tokio::test]
#[should_panic(expected = "a 400 shows that hidden rows are large")]
async fn known_issue_hidden_rows_count_towards_the_limit_on_a_group() {
    let world = world(&["--group-bytes", "1MiB"]).await;
    world
        .sql("INSERT INTO notes SELECT n, 1, 2, repeat(' ', 1000) || 9 FROM generate_series(20, 4000) n")
        .await;
    assert!(
        get(&world, WITH_NOTES, "offset=-1").await.status != 400,
        "a 400 shows that hidden rows are large"
    );
}

#[tokio::test]
#[should_panic(expected = "a page's size shows a hidden column's length")]
async fn known_issue_a_hidden_column_counts_towards_a_page() {
    let world = world(&["--page-bytes", "64KiB"]).await;
    world.sql("UPDATE notes SET level = repeat('x', 100000)").await;
    let rows = ids(&get(&world, "ids?", "offset=-1").await.messages());
    assert!(rows.len() == 4, "a page's size shows a hidden column's length");
}
