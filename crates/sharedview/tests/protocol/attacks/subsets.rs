//! Somebody who may ask for subsets of a shape wants to learn what is outside it, or to make others pay.

use futures::future::join_all;
use serde_json::json;

use super::{KEY, SECRET, user, world_with};
use crate::ids;
use crate::subsets::{CARDS, post};

const SHAPES: &str = r#"
    limits = { source_bytes_per_user = "20KiB" }

    [shapes.mine]
    table = "tasks"
    where = "owner IN (SELECT id FROM tasks WHERE id = $1) OR owner = -1"
    columns = "id,title"
    params = [{ claim = "sub" }]

    [shapes.searchable]
    table = "tasks"
    columns = "id"
    queryable_columns = "id,owner"

    [shapes.visible]
    table = "cards"
    where = "project IN (SELECT project FROM members WHERE person = $1)"
    params = [{ claim = "sub" }]

    [shapes.public]
    table = "cards"
"#;

#[tokio::test]
async fn a_subset_can_only_narrow_its_shape() {
    let (world, _) = world_with(SHAPES, "", &["--jwt-secret", KEY]).await;
    let proxied =
        format!("/v1/shape?secret={SECRET}&table=tasks&columns=id,title&where=owner%2B0=1&offset=-1");
    let me = user(&world, json!({}));
    for path in ["/v1/shapes/mine?offset=-1", &proxied] {
        let ask = async |filter: &str| post(&me, path, &json!({ "where": filter })).await;
        // The last two would fail on the other user's row.
        for filter in
            ["true OR true", "id = 2 OR id = 1", "1 / (id - 2) = -1", "length(title) / (2 - id) > 0"]
        {
            assert_eq!(ask(filter).await.column("title"), ["mine"], "{filter}");
        }
        for filter in ["true) OR (true", "id = $1", "EXISTS (SELECT FROM tasks)", "id = (SELECT 1 FROM nope)"]
        {
            assert_eq!(ask(filter).await.status, 400, "{filter}");
        }
        for subset in [r#"{"where":"NAME = 1"}"#, r#"{"where":"tasks.NAME = 'x'"}"#, r#"{"order_by":"NAME"}"#]
        {
            let refusal = async |name| {
                let page = me.request("POST", path, &subset.replace("NAME", name)).await;
                (page.status, page.text().replace(name, "NAME"))
            };
            let hidden = refusal("owner").await;
            assert_eq!((hidden.0, &hidden), (400, &refusal("absent").await));
        }
    }

    let by_owner = json!({ "where": "owner = 2" });
    assert_eq!(
        post(&me, "/v1/shapes/mine?offset=-1&queryable_columns=id,title,owner", &by_owner).await.status,
        400
    );
    let searchable =
        format!("/v1/shape?secret={SECRET}&table=tasks&columns=id&queryable_columns=id,owner&offset=-1");
    for path in ["/v1/shapes/searchable?offset=-1", &searchable] {
        assert_eq!(post(&me, path, &by_owner).await.subset()["data"][0]["value"], json!({ "id": "2" }));
        assert_eq!(post(&me, path, &json!({ "where": "title = 'mine'" })).await.status, 400);
    }
    for path in ["/v1/shapes/mine?offset=-1", "/v1/shape?table=tasks&offset=-1"] {
        assert_eq!(post(&world.client, path, &json!({})).await.status, 401);
    }
}

#[tokio::test]
async fn a_subset_makes_the_source_read_only_its_users_rows_or_what_the_budget_allows() {
    let (world, _) = world_with(SHAPES, CARDS, &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    let ask = async |shape: &str, filter: &str| {
        post(&me, &format!("/v1/shapes/{shape}?offset=-1"), &json!({ "where": filter })).await
    };
    let groups_read = async || world.engine.metric("sharedview_source_groups_read_total").await.unwrap();
    assert_eq!(ask("visible", "project = 3").await.column("id").len(), 30);
    assert_eq!(groups_read().await, 2.0, "the user's memberships, and one project");
    assert!(ask("visible", "project = 4").await.column("id").is_empty());
    assert_eq!(groups_read().await, 2.0, "somebody else's project");
    ask("visible", "rank = 1").await.subset();
    ask("visible", "rank = 2").await.subset();
    assert_eq!(groups_read().await, 101.0, "the user's own projects, whatever the rank");

    let mut statuses = Vec::new();
    for project in 0..30 {
        statuses.push(ask("public", &format!("project = {}", 3 * project + 1)).await.status);
    }
    assert_eq!((statuses[0], statuses[29]), (200, 429));
}

#[tokio::test]
async fn a_subset_cannot_make_the_source_read_another_users_row_by_its_primary_key() {
    let notes = "CREATE TABLE notes (id int PRIMARY KEY, owner int); CREATE INDEX ON notes (owner);
        INSERT INTO notes SELECT n, n % 2 FROM generate_series(1, 10000) n; ANALYZE";
    let shapes = "[shapes.notes]\ntable = 'notes'\nwhere = 'owner = $1'\nparams = [{ claim = 'sub' }]";
    let (world, _) = world_with(shapes, notes, &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    for id in 1..=4 {
        let page = post(&me, "/v1/shapes/notes?offset=-1", &json!({ "where": format!("id = {id}") })).await;
        assert_eq!(page.column("id").len(), id % 2);
    }
    assert_eq!(world.engine.metric("sharedview_source_groups_read_total").await.unwrap(), 1.0);
}

#[tokio::test]
async fn subsets_cannot_take_the_arrangements_that_shapes_need() {
    let wide = "CREATE TABLE points (id int PRIMARY KEY, x float8, y float8, z float8);
        CREATE INDEX ON points (x); CREATE INDEX ON points (y); CREATE INDEX ON points (z);
        INSERT INTO points SELECT n, n, n, n FROM generate_series(1, 3000) n; ANALYZE";
    let (world, _) = world_with(SHAPES, wide, &["--jwt-secret", KEY]).await;
    let path = format!("/v1/shape?secret={SECRET}&table=points&offset=-1");
    // Each width of a range needs an arrangement of its own.
    let ranges = ["x", "y", "z"].into_iter().flat_map(|column| (0..30).map(move |width| (column, width)));
    join_all(ranges.map(async |(column, width)| {
        let subset = json!({ "where": format!("{column} BETWEEN 0 AND {:e}", 8f64.powi(width - 15)) });
        assert_eq!(
            post(&world.client, &path, &subset).await.column("id").len(),
            8f64.powi(width - 15).min(3000.0) as usize
        );
    }))
    .await;
    assert_eq!(ids(&world.client.get(&format!("{path}&where=id=7")).await.messages()), [7]);
}

/// Label 0 has a third of the rows, and each other label has one. On average, a label is so the better key.
const SKEWED: &str = "
    CREATE TABLE notes (id int PRIMARY KEY, label int, folder int, body text);
    CREATE INDEX ON notes (label); CREATE INDEX ON notes (folder);
    INSERT INTO notes SELECT n, CASE WHEN n <= 10000 THEN 0 ELSE n END, n % 300, repeat('x', 100)
        FROM generate_series(1, 30000) n;
    ANALYZE notes";

#[tokio::test]
async fn a_group_that_is_too_large_refuses_no_request_that_another_key_can_serve() {
    let shapes = r#"
        [shapes.notes]
        table = "notes"
        where = "label = $1 AND folder = 7"
        params = [{ request = "label" }]

        [shapes.noted]
        table = "tasks"
        where = "id IN (SELECT id FROM notes WHERE label = $1 AND folder = 1)"
        params = [{ request = "label" }]
    "#;
    let (mut world, _file) =
        world_with(shapes, SKEWED, &["--jwt-secret", KEY, "--group-bytes", "200KiB"]).await;
    // A refused read uses up its user's budget, so each first sync has a user of its own.
    let [a, b] = ["a", "b"].map(|name| user(&world, json!({ "sub": name })));
    let subset = json!({ "where": "id < 700", "order_by": "id" });
    let page = post(&a, "/v1/shapes/notes?label=0&offset=-1", &subset).await;
    assert_eq!(page.status, 200, "{}", page.text());
    assert_eq!(page.column("id"), ["7", "307", "607"]);

    let first = b.get("/v1/shapes/noted?label=0&offset=-1").await;
    assert_eq!(ids(&first.messages()), [1]);
    world.sql("UPDATE tasks SET title = 'changed' WHERE id = 1").await;
    // The node forgets that budget, and that it has loaded this user's views.
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    let live = b.get(&format!("/v1/shapes/noted?label=0&{}&live=true", first.place())).await;
    assert_eq!(live.status, 200, "{}", live.text());
}

/// Its rows would be newer than those of the client's first sync and of its other subsets.
#[tokio::test]
async fn a_subset_of_a_full_log_is_not_diverted_to_a_key_that_is_newer_than_its_offset() {
    let shapes = "shapes.notes = { table = 'notes', where = 'label = 0 AND folder = 7' }";
    let (world, _file) = world_with(shapes, SKEWED, &["--jwt-secret", KEY, "--group-bytes", "200KiB"]).await;
    let client = user(&world, json!({ "sub": "a" }));
    let start = client.get("/v1/shapes/notes?offset=now").await;
    world.sql("DELETE FROM notes WHERE id = 307").await;
    let subset = json!({ "where": "id < 700", "order_by": "id" });
    let page = post(&client, &format!("/v1/shapes/notes?{}", start.place()), &subset).await;
    match page.status {
        200 => assert_eq!(page.column("id"), ["7", "307", "607"]),
        status => assert_eq!(status, 400, "{}", page.text()),
    }
}

/// It is read at the newest position in any case.
#[tokio::test]
async fn but_that_of_a_stale_client_is() {
    let shapes = "shapes.notes = { table = 'notes', where = 'label = 0 AND folder = 7' }";
    let (world, _file) = world_with(shapes, SKEWED, &["--jwt-secret", KEY, "--group-bytes", "200KiB"]).await;
    let client = user(&world, json!({ "sub": "a" }));
    let start = client.get("/v1/shapes/notes?offset=now").await;
    world.sql("ALTER TABLE notes ADD COLUMN extra int").await;
    let is_stale = async || {
        let status = client.get(&format!("/v1/shapes/notes?{}", start.place())).await.status;
        anyhow::ensure!(status == 409, "{status}");
        Ok(())
    };
    sv_testbed::eventually("the migration", std::time::Duration::from_secs(60), is_stale).await.unwrap();
    let subset = json!({ "where": "id < 700", "order_by": "id" });
    let page = post(&client, &format!("/v1/shapes/notes?{}", start.place()), &subset).await;
    assert_eq!(page.status, 200, "{}", page.text());
    assert_eq!(page.column("id"), ["7", "307", "607"]);
}
