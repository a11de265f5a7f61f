//! A user narrows a named shape, and must learn nothing of the rows and columns that it hides.

use futures::future::join_all;
use serde_json::json;

use super::{KEY, user, world_with};
use crate::program::run;
use crate::{World, ids};

/// User 1 is in teams 1 and 2. Issue 5 is not theirs, is large, and is the only one whose `points` are zero.
const TRACKER: &str = "
    CREATE TABLE members (person int, team int, PRIMARY KEY (person, team));
    CREATE TABLE issues (id int PRIMARY KEY, team int, label int, points int, body text, secret int);
    CREATE TABLE comments (id int PRIMARY KEY, issue int, body text);
    CREATE INDEX ON issues (team); CREATE INDEX ON issues (label); CREATE INDEX ON comments (issue);
    INSERT INTO members VALUES (1, 1), (1, 2), (2, 5);
    INSERT INTO issues SELECT n, n % 100, n % 1000, n - 5, 'x', n FROM generate_series(1, 5000) n;
    UPDATE issues SET body = repeat('x', 300000) WHERE id = 5;
    INSERT INTO comments SELECT n, n / 2, 'y' FROM generate_series(1, 5000) n; ANALYZE";

const SHAPES: &str = r#"
    limits = { source_bytes_per_user = "100KB" }

    [shapes.issues]
    table = "issues"
    where = "team IN (SELECT team FROM members WHERE person = $1)"
    columns = "id,team,label,points,body"
    params = [{ claim = "sub" }]

    [shapes.comments]
    table = "comments"
    where = "issue IN (SELECT id FROM issues WHERE team IN (SELECT team FROM members WHERE person = $1))"
    params = [{ claim = "sub" }]

    [shapes.of_colleague]
    table = "issues"
    where = "team = $1 AND team IN (SELECT team FROM members WHERE person = $2)"
    params = [{ claim = "sub" }, { request = "colleague" }]

    [shapes.first]
    table = "issues"
    order_by = "id"
    limit = 3
"#;

async fn tracker() -> (World, tempfile::NamedTempFile) {
    world_with(SHAPES, TRACKER, &["--jwt-secret", KEY]).await
}

#[tokio::test]
async fn a_filter_meets_no_hidden_row_or_column() {
    let (world, _file) = tracker().await;
    let me = user(&world, json!({}));
    let get = async |query: &str| me.get(&format!("/v1/shapes/issues?offset=-1&{query}")).await;
    for (query, expected) in [
        ("where=id%3C$1&params[1]=103", &[1, 2, 101, 102][..]),
        ("where=id=5+OR+id=2+OR+team=5", &[2]),
        ("where=id=5+AND+1/points=1", &[]),
        ("where=4/points=-1", &[1, 2]),
        ("where=team=5", &[]),
        ("where=team=2&order_by=points+DESC&limit=2", &[4802, 4902]),
    ] {
        let mut found = ids(&get(query).await.messages());
        found.sort_unstable();
        assert_eq!(found, expected, "{query}");
    }
    for query in
        ["where=true)+OR+(true", "where=id+IN+(SELECT+id+FROM+issues)", "where=id=$1", "limit=1", "where="]
    {
        assert_eq!(get(query).await.status, 400, "{query}");
    }
    for query in ["where=NAME=1", "where=issues.NAME=1", "order_by=NAME&limit=1"] {
        let (hidden, absent) =
            (get(&query.replace("NAME", "secret")).await, get(&query.replace("NAME", "absent")).await);
        assert_eq!((hidden.status, hidden.text().replace("secret", "absent")), (400, absent.text().into()));
    }
    assert_eq!(me.get("/v1/shapes/first?offset=-1&where=id=4").await.status, 400);
}

#[tokio::test]
async fn a_lookup_reads_one_row_and_costs_the_same_whether_or_not_that_exists() {
    let (world, _file) = tracker().await;
    let me = user(&world, json!({}));
    let filled = async || world.engine.metric("sharedview_store_filled_groups_total").await.unwrap();
    assert_eq!(ids(&me.get("/v1/shapes/comments?offset=-1&where=issue=1").await.messages()), [2, 3]);
    assert_eq!(filled().await, 3.0, "the memberships, the issue and its comments");
    assert!(ids(&me.get("/v1/shapes/comments?offset=-1&where=issue=7").await.messages()).is_empty());
    assert_eq!(filled().await, 4.0, "the hidden issue, and not its comments");
    assert_eq!(ids(&me.get("/v1/shapes/issues?offset=-1&where=team+IN+(2,7)").await.messages()).len(), 50);
    assert_eq!(filled().await, 5.0, "only the team that is both the user's and asked for");
    for id in [5, 5, 9999, 1] {
        assert_eq!(me.get(&format!("/v1/shapes/issues?offset=-1&where=id={id}")).await.status, 200);
    }
    let many = Vec::from_iter((10_000..10_200).map(|id| id.to_string())).join(",");
    assert_eq!(me.get(&format!("/v1/shapes/issues?offset=-1&where=id+IN+({many})")).await.status, 200);
    assert_eq!(me.get("/v1/shapes/issues?offset=-1&where=id=2").await.status, 429, "absent keys count too");
}

#[tokio::test]
async fn a_filter_that_fails_ends_only_its_own_query() {
    let (world, _file) = tracker().await;
    let (me, other) = (user(&world, json!({})), user(&world, json!({ "sub": "2" })));
    let path = "/v1/shapes/issues?where=100/(points%2B9)=20";
    let (mine, theirs) =
        (me.get(&format!("{path}&offset=-1")).await, other.get(&format!("{path}&offset=-1")).await);
    world.sql("UPDATE issues SET points = CASE id WHEN 105 THEN -9 ELSE -4 END WHERE id IN (2, 105)").await;
    assert_eq!(ids(&me.get(&format!("{path}&{}&live=true", mine.place())).await.messages()), [2]);
    assert_ne!(other.get(&format!("{path}&{}&live=true", theirs.place())).await.status, 200);
    assert_eq!(other.get(&format!("{path}&offset=-1")).await.status, 400);
    assert_eq!(other.get("/v1/shapes/issues?offset=-1&where=points=1").await.status, 200);
}

#[tokio::test]
async fn a_search_box_and_a_dozen_tabs_meet_no_limit() {
    let (world, _file) = tracker().await;
    let me = user(&world, json!({ "sub": "2" }));
    for tab in 0..12 {
        let search = |n| format!("/v1/shapes/issues?offset=-1&where=points=$1&params[1]={}", 50 * tab + n);
        let answers = join_all((1..=50).map(async |n| me.get(&search(n)).await.status)).await;
        assert_eq!(answers, [200; 50]);
    }
}

#[tokio::test]
async fn a_query_that_is_charged_by_bytes_looks_up_no_hidden_row() {
    let (world, _file) = tracker().await;
    let me = user(&world, json!({}));
    for (id, expected) in [(9999, &[][..]), (5, &[]), (1, &[1])] {
        let page = me.get(&format!("/v1/shapes/of_colleague?offset=-1&colleague=1&where=id={id}")).await;
        assert_eq!(page.status, 200, "a 429 would say that issue 5 exists, and is large");
        assert_eq!(ids(&page.messages()), expected);
    }
}

#[tokio::test]
async fn an_order_does_not_fail_on_a_hidden_row() {
    let (world, _file) = tracker().await;
    let me = user(&world, json!({}));
    let path = "/v1/shapes/issues?where=id+IN+(1,5,6)&order_by=body+DESC&limit=2";
    let first = me.get(&format!("{path}&offset=-1")).await;
    assert_eq!(ids(&first.messages()), [1]);
    world
        .sql("UPDATE issues SET body = repeat('z', CASE id WHEN 1 THEN 1 ELSE 300000 END) WHERE id IN (1, 6)")
        .await;
    assert_eq!(ids(&me.get(&format!("{path}&{}&live=true", first.place())).await.messages()), [1]);
}

#[tokio::test]
async fn explain_gives_the_plan_and_the_refusals_that_a_client_gets() {
    let (world, file) = tracker().await;
    let (url, file) = (world.postgres.url(), file.path().to_str().unwrap());
    let explain = |more: &str| {
        let command = ["explain", "--database-url", &url, "--shapes", file, "--shape"];
        run(&Vec::from_iter(command.into_iter().chain(more.split(' '))))
    };
    for (arguments, key, is_used) in [
        ("issues --shape-param 42", r#"("person") = 42"#, true),
        ("issues --shape-param 42 --where id=$1 --param 7", r#"("id") = 7"#, true),
        ("issues --shape-param 42 --where label=7 --order-by points --limit 5", r#"("label") = 7"#, false),
    ] {
        let (succeeded, said) = explain(arguments);
        assert!(succeeded && said.contains(&format!("\n  by {key}")) == is_used, "{arguments}: {said}");
    }
    for (arguments, advice) in [
        ("missing", "no shape has that name"),
        ("issues", "--shape-param"),
        ("issues --shape-param 42 --where secret=1", "does not exist"),
        ("first --where id=1", "cannot be narrowed"),
    ] {
        let (succeeded, said) = explain(arguments);
        assert!(!succeeded && said.contains(advice), "{arguments}: {said}");
    }
}

#[tokio::test]
async fn a_clients_time_filter_needs_an_index_that_finds_a_range() {
    let tables =
        "CREATE TABLE visits (id int PRIMARY KEY, owner int, sorted timestamptz, hashed timestamptz);
        CREATE INDEX ON visits (sorted); CREATE INDEX ON visits USING hash (sorted);
        CREATE INDEX ON visits (owner, hashed); CREATE INDEX ON visits USING hash (hashed)";
    let shapes =
        r#"shapes.visits = { table = "visits", where = "owner = $1", params = [{ claim = "sub" }] }"#;
    let (world, _file) = world_with(shapes, tables, &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    let get =
        async |column: &str| me.get(&format!("/v1/shapes/visits?offset=-1&where={column}%3Cnow()")).await;
    assert_eq!(get("sorted").await.status, 200);
    let refusal = get("hashed").await;
    assert!(refusal.status == 400 && format!("{refusal:?}").contains("B-tree"), "{refusal:?}");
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
    let page = a.get("/v1/shapes/notes?label=0&offset=-1&where=id%3C700").await;
    assert_eq!(page.status, 200, "{}", page.text());
    assert_eq!(ids(&page.messages()), [7, 307, 607]);

    let first = b.get("/v1/shapes/noted?label=0&offset=-1").await;
    assert_eq!(ids(&first.messages()), [1]);
    world.sql("UPDATE tasks SET title = 'changed' WHERE id = 1").await;
    // The node forgets that budget, and that it has loaded this user's views.
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    let live = b.get(&format!("/v1/shapes/noted?label=0&{}&live=true", first.place())).await;
    assert_eq!(live.status, 200, "{}", live.text());
}
