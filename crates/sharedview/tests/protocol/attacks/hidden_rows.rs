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
    [shapes.my_ids]
    table = "notes"
    columns = "id,task"
    where = "author = $1"
    params = [{ claim = "sub" }]
    [shapes.levelled_ids]
    table = "notes"
    columns = "id"
    where = "level <> ''"
    [shapes.due]
    table = "notes"
    where = "author = $1 OR level::date < '2020-01-01' OR jsonb_array_length(level::jsonb) = 1"
    params = [{ claim = "sub" }]
"#;
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, task int, author int, level text);
    CREATE INDEX ON notes (task); CREATE INDEX ON notes (author);
    INSERT INTO notes VALUES (11, 1, 1, 'mine'), (12, 1, 2, 'top'), (13, 1, 2, '1'), (14, 2, 2, 'top')";
const WITH_NOTES: &str = "tasks?include=%7B%22notes%22:%7B%7D%7D";
/// With a long lease, no page ends early for being slow.
const SMALL_PAGES: [&str; 6] = ["--jwt-secret", KEY, "--page-bytes", "4KiB", "--lease", "600s"];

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

#[tokio::test]
async fn an_odd_value_in_a_strangers_row_shows_or_hides_it_as_in_postgres() {
    let world = world(&[]).await;
    let cases = [
        ("notes", "0xff", false),
        ("notes", "1_000", false),
        ("notes", "1e5", false),
        ("notes", "0x2", true),
        ("due", "n/a", false),
        ("due", "0000-00-00", false),
        ("due", "{}", false),
        ("due", "2019-01-01", true),
    ];
    for (id, (shape, level, is_visible)) in (20..).zip(cases) {
        let before = get(&world, &format!("ids?where=id={id}"), "offset=-1").await;
        world.sql(&format!("INSERT INTO notes VALUES ({id}, 1, 2, '{level}')")).await;
        get(&world, &format!("ids?where=id={id}"), &format!("{}&live=true", before.place())).await;
        let page = get(&world, &format!("{shape}?where=id={id}"), "offset=-1").await;
        assert_eq!(page.status, 200, "{level}: {page:?}");
        assert_eq!(ids(&page.messages()), Vec::from_iter(is_visible.then_some(id)), "{level}");
        world.sql(&format!("DELETE FROM notes WHERE id = {id}")).await;
    }
}

/// Postgres can read this date and the engine cannot, so it does not know whether the row is hidden.
#[tokio::test]
#[should_panic(expected = "a 400 shows that a hidden row exists")]
async fn known_issue_a_hidden_row_that_only_postgres_can_test_gives_an_error() {
    let world = world(&[]).await;
    world.sql("UPDATE notes SET level = 'Jan 5 2024' WHERE id = 12").await;
    assert!(
        get(&world, "due?where=id=12", "offset=-1").await.status != 400,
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

/// The number of rows in each page, from a place until the client is up to date.
async fn page_sizes(world: &World, path: &str, mut place: String) -> Vec<usize> {
    let mut sizes = Vec::new();
    loop {
        let page = get(world, path, &place).await;
        assert_eq!(page.status, 200, "{page:?}");
        sizes.extend(Some(ids(&page.messages()).len()).filter(|rows| *rows > 0));
        if page.text().contains("up-to-date") {
            return sizes;
        }
        place = page.place();
    }
}

#[tokio::test]
async fn a_hidden_column_does_not_count_towards_a_page_of_a_first_sync() {
    let mut all = Vec::new();
    for length in [1, 100, 5000] {
        let notes = format!(
            "{NOTES}; INSERT INTO notes SELECT n, 1, 1, repeat('x', {length}) FROM generate_series(20, 119) n"
        );
        let mut sizes = Vec::new();
        let (world, _shapes) = world_with(SHAPES, &notes, &SMALL_PAGES).await;
        for path in [
            "ids?",
            "my_ids?",
            "my_ids?where=task=1",
            "ids?order_by=id&limit=90",
            "my_ids?order_by=id&limit=90",
        ] {
            sizes.push(page_sizes(&world, path, "offset=-1".into()).await);
        }
        all.push(sizes);
    }
    assert!(all[0].iter().all(|sizes| sizes.len() == 2) && all.iter().all(|it| *it == all[0]), "{all:?}");
}

/// The same for the inserts of notes whose hidden column is short and long, read from the store's history.
async fn sizes_of_missed_pages(path: &str) -> Vec<Vec<usize>> {
    let mut all = Vec::new();
    for length in [1, 500] {
        let (mut world, _shapes) = world_with(SHAPES, NOTES, &SMALL_PAGES).await;
        let (first, last) =
            (get(&world, path, "offset=-1").await, get(&world, "ids?where=id=119", "offset=-1").await);
        // A response has whole transactions.
        let insert = format!("INSERT INTO notes VALUES (n, 1, 1, repeat('x', {length})); COMMIT");
        world.sql(&format!("DO $$ BEGIN FOR n IN 20..119 LOOP {insert}; END LOOP; END $$")).await;
        let has_arrived = format!("{}&live=true", last.place());
        get(&world, "ids?where=id=119", &has_arrived).await;
        world.engine.stop().await.unwrap();
        world.engine.restart().await.unwrap();
        get(&world, "ids?where=id=119", &has_arrived).await;
        all.push(page_sizes(&world, path, first.place()).await);
    }
    assert!(all.iter().all(|sizes| sizes.iter().sum::<usize>() == 100), "{all:?}");
    all
}

#[tokio::test]
async fn a_column_that_is_neither_sent_nor_tested_does_not_count_towards_a_page_of_changes() {
    let sizes = sizes_of_missed_pages("ids?").await;
    assert_eq!(sizes[0], sizes[1]);
}

#[tokio::test]
#[should_panic(expected = "a page of changes shows a hidden column's length")]
async fn known_issue_a_hidden_column_that_the_filter_tests_counts_towards_a_page_of_changes() {
    let sizes = sizes_of_missed_pages("levelled_ids?").await;
    assert!(sizes[0] == sizes[1], "a page of changes shows a hidden column's length: {sizes:?}");
}
