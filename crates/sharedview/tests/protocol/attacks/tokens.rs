//! Somebody with a good token wants more from it than the operator meant to give.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use serde_json::json;
use sv_testbed::eventually;
use tokio::time::sleep;

use super::{KEY, SECRET, user, world_with};
use crate::client::PATIENCE;
use crate::ids;

#[tokio::test]
async fn a_claim_is_a_list_only_if_the_issuer_wrote_a_list() {
    let filters = [
        "title = ANY($1)",
        "title = ANY($1::text[])",
        "ARRAY[title] && $1",
        "ARRAY[title] <@ $1",
        "id IN (SELECT id FROM tasks WHERE NOT title <> ALL($1))",
        "title = $1",
    ];
    let define = |(number, filter)| {
        format!(
            "shapes.{number} = {{ table = 'tasks', where = '{filter}', params = [{{ claim = 'titles' }}] }}\n"
        )
    };
    let shapes: String = filters.iter().enumerate().map(define).collect();
    let (world, _) =
        world_with(&shapes, "UPDATE tasks SET title = '{\"b\"}' WHERE id = 2", &["--jwt-secret", KEY]).await;
    for (number, filter) in filters.iter().enumerate() {
        let (right, wrong) = match *filter {
            "title = $1" => (json!("mine"), json!(["b"])),
            _ => (json!(["mine"]), json!("{mine,b}")),
        };
        let path = format!("/v1/shapes/{number}?offset=-1");
        assert_eq!(
            ids(&user(&world, json!({ "titles": right })).get(&path).await.messages()),
            [1],
            "{filter}"
        );
        let page = user(&world, json!({ "titles": wrong })).get(&path).await;
        assert!(page.status == 400 && page.text().contains("claim"), "{filter}: {page:?}");
    }
}

/// User 1 is in one project with one task. Everybody else's 20,000 tasks have ten labels between them.
const TENANTS: &str = "
    CREATE TABLE members (person int, project int, PRIMARY KEY (person, project));
    CREATE TABLE cards (id int PRIMARY KEY, project int, label int, body text);
    CREATE INDEX ON cards (project); CREATE INDEX ON cards (label);
    INSERT INTO members VALUES (1, 0);
    INSERT INTO cards SELECT n, n, n % 10, repeat('x', 100) FROM generate_series(0, 20000) n; ANALYZE";

const LABELS: &str = r#"
    [shapes.labelled]
    table = "cards"
    where = "project IN (SELECT project FROM members WHERE person = $1) AND label = $2"
    params = [{ claim = "sub" }, { request = "label" }]
"#;

#[tokio::test]
async fn a_value_that_the_client_chose_does_not_pick_the_rows_that_are_read() {
    let (world, _) = world_with(LABELS, TENANTS, &["--jwt-secret", KEY]).await;
    for label in 0..10 {
        let page = user(&world, json!({})).get(&format!("/v1/shapes/labelled?offset=-1&label={label}")).await;
        assert_eq!(ids(&page.messages()), if label == 0 { &[0][..] } else { &[] });
    }
    let filled = world.engine.metric("sharedview_store_filled_groups_total").await.unwrap();
    assert_eq!(filled, 2.0, "only the user's memberships and their one project are read");
}

/// No claim can give these a path, or keep the client's value out of the subquery.
const UNAVOIDABLE: &str = r#"
    limits = { source_bytes_per_user = "100KB" }

    [shapes.direct]
    table = "cards"
    where = "project + 0 = $1 AND label = $2"
    params = [{ claim = "sub" }, { request = "label" }]

    [shapes.inner]
    table = "members"
    where = "person = $1 AND project IN (SELECT project FROM cards WHERE label = $2)"
    params = [{ claim = "sub" }, { request = "label" }]

    [shapes.unmetered]
    table = "cards"
"#;

#[tokio::test]
async fn a_user_can_make_the_source_read_only_so_much() {
    for (shape, from_now) in [("direct", false), ("inner", false), ("inner", true)] {
        let (world, _) = world_with(UNAVOIDABLE, TENANTS, &["--jwt-secret", KEY]).await;
        let (me, next) = (user(&world, json!({})), user(&world, json!({ "sub": "2" })));
        let sync = async |label| {
            let path = format!("/v1/shapes/{shape}?label={label}");
            if !from_now {
                return me.get(&format!("{path}&offset=-1")).await.status;
            }
            let now = me.get(&format!("{path}&offset=now")).await;
            me.get(&format!("{path}&{}", now.place())).await.status
        };
        // Each label is over twice the budget, and two reads can be under way before either is charged.
        let statuses = join_all((0..10).map(sync)).await;
        let count = |wanted| statuses.iter().filter(|status| **status == wanted).count();
        assert!((1..=2).contains(&count(200)) && count(429) >= 8, "{shape}: {statuses:?}");
        assert!(world.engine.metric("sharedview_store_filled_groups_total").await.unwrap() <= 3.0);
        assert_eq!(next.get(&format!("/v1/shapes/{shape}?label=9&offset=-1")).await.status, 200);
        assert_eq!(me.get("/v1/shapes/unmetered?offset=-1").await.status, 200);
    }
}

const BOUNDED: &str = r#"
    limits = { max_offset_age = "8s" }
    [shapes.cards]
    table = "cards"
    where = "project IN (SELECT project FROM members WHERE person = $1)"
    params = [{ claim = "sub" }]"#;

#[tokio::test]
async fn a_revoked_user_cannot_read_further_back_than_the_operator_allows() {
    let (mut world, _file) = world_with(BOUNDED, TENANTS, &["--jwt-secret", KEY, "--heartbeat", "1s"]).await;
    let (me, path) = (user(&world, json!({})), "/v1/shapes/cards?replica=full");
    let before = me.get(&format!("{path}&offset=-1")).await;
    let by_secret = format!("table=cards&secret={SECRET}");
    let trusted = world.shape(&format!("{by_secret}&offset=now")).await;
    world.sql("UPDATE cards SET body = 'never synced' WHERE id = 0").await;
    world.sql("DELETE FROM members").await;

    // Within the bound a client resumes, even across a restart.
    sleep(Duration::from_millis(600)).await;
    world.engine.restart().await.unwrap();
    let old = format!("{path}&{}", before.place());
    assert!(me.get(&old).await.text().contains("never synced"));

    let staying = std::cell::RefCell::new(me.get(&format!("{path}&offset=-1")).await.place());
    let refused = async || {
        let place = staying.borrow().clone();
        let polled = me.get(&format!("{path}&{place}&live=true")).await;
        assert_eq!(polled.status, 200, "a client that stays connected was told to refetch");
        staying.replace(polled.place());
        let page = me.get(&old).await;
        ensure!(page.status == 409 && page.header("sharedview-refetch-reason") == "offset_age");
        Ok(())
    };
    eventually("a refetch", PATIENCE, refused).await.unwrap();
    assert_eq!(world.shape(&format!("{by_secret}&{}", trusted.place())).await.status, 200);
}

#[tokio::test]
async fn nor_after_the_node_has_been_down_for_longer_than_that() {
    let (mut world, _file) = world_with(BOUNDED, TENANTS, &["--jwt-secret", KEY, "--heartbeat", "1s"]).await;
    let (me, path) = (user(&world, json!({})), "/v1/shapes/cards?replica=full");
    let before = me.get(&format!("{path}&offset=-1")).await;
    world.engine.stop().await.unwrap();
    let stopped = world.postgres.end_of_log().await.unwrap();
    world.sql("UPDATE cards SET body = 'never synced' WHERE id = 0").await;
    world.sql("DELETE FROM members").await;
    sleep(Duration::from_secs(8)).await;
    world.engine.restart().await.unwrap();

    let page =
        me.get(&format!("{path}&handle={}&offset={stopped}_0", before.header("electric-handle"))).await;
    assert!(page.status == 409 && page.header("sharedview-refetch-reason") == "offset_age", "{page:?}");
}

#[tokio::test]
async fn a_first_sync_may_outlast_that_age_for_as_long_as_it_gets_further() {
    let shapes = "limits = { max_offset_age = '8s' }\nshapes.all = { table = 'tasks' }";
    let flags = ["--jwt-secret", KEY, "--page-bytes", "1", "--heartbeat", "1s"];
    let (world, _file) = world_with(shapes, &crate::many_tasks(3..=32), &flags).await;
    let me = user(&world, json!({}));
    let get = async |place: &str| me.get(&format!("/v1/shapes/all?{place}")).await;
    let mut page = get("offset=-1").await;
    let (first_place, first_offset) = (page.place(), page.header("electric-offset").to_owned());
    while !page.text().contains(r#""update""#) {
        world.sql("UPDATE tasks SET owner = owner + 1 WHERE id = 1").await;
        sleep(Duration::from_millis(300)).await;
        page = get(&page.place()).await;
        assert_eq!(page.status, 200, "{page:?}");
    }
    for place in [first_place, format!("handle={}&offset={first_offset}", page.header("electric-handle"))] {
        assert_eq!(get(&place).await.header("sharedview-refetch-reason"), "offset_age");
    }
}

#[tokio::test]
async fn setting_that_age_makes_no_recent_client_refetch() {
    let shapes = "shapes.all = { table = 'tasks' }";
    let (world, file) = world_with(shapes, "", &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    me.get("/v1/shapes/all?offset=-1").await;
    // The node notes its position every two seconds.
    sleep(Duration::from_secs(3)).await;
    let place = format!("/v1/shapes/all?{}", me.get("/v1/shapes/all?offset=-1").await.place());
    world.sql("UPDATE tasks SET title = 'new'").await;
    let bounded =
        format!("revision = 1\n{shapes}\nshapes.added = {{ table = 'tasks' }}\nlimits.max_offset_age = '1h'");
    crate::shape_changes::change(&world.engine, &file, &bounded).unwrap();
    let is_in_force = async || {
        ensure!(me.get("/v1/shapes/added?offset=-1").await.status == 200);
        Ok(())
    };
    eventually("the new file", PATIENCE, is_in_force).await.unwrap();
    assert_eq!(me.get(&place).await.status, 200);
}

#[tokio::test]
#[should_panic(expected = "offset_age")]
async fn known_issue_nor_does_a_restart_that_sets_it() {
    let shapes = "shapes.all = { table = 'tasks' }";
    let (mut world, file) = world_with(shapes, "", &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    let place = format!("/v1/shapes/all?{}", me.get("/v1/shapes/all?offset=-1").await.place());
    world.sql("UPDATE tasks SET title = 'new'").await;
    assert!(me.get(&format!("{place}&live=true")).await.text().contains("new"));
    world.engine.stop().await.unwrap();
    std::fs::write(&file, format!("revision = 1\n{shapes}\nlimits.max_offset_age = '1h'")).unwrap();
    world.engine.restart().await.unwrap();
    let answered = async || {
        let page = me.get(&place).await;
        ensure!(page.status != 503);
        Ok(page)
    };
    let page = eventually("an answer", PATIENCE, answered).await.unwrap();
    assert_eq!(page.status, 200, "{page:?}");
}

const NEWEST: &str = r#"
    [shapes.newest]
    table = "tasks"
    where = "owner = $1 AND id < $2"
    order_by = "id DESC"
    limit = 2
    params = [{ claim = "sub" }, { request = "before" }]
"#;

#[tokio::test]
async fn a_client_pages_through_a_named_window_but_cannot_change_its_order_or_its_limit() {
    let (world, _) = world_with(NEWEST, &crate::many_tasks(3..=9), &["--jwt-secret", KEY]).await;
    let client = user(&world, json!({}));
    let get = async |more: &str| client.get(&format!("/v1/shapes/newest?offset=-1&{more}")).await;
    assert_eq!(ids(&get("before=100").await.messages()), [8, 9]);
    assert_eq!(ids(&get("before=4").await.messages()), [1, 3]);
    for more in ["before=4&limit=100", "before=4&order_by=title"] {
        let page = get(more).await;
        assert!(page.status == 400 && page.text().contains("a named shape has its own"), "{page:?}");
    }
}

#[tokio::test]
async fn a_filter_that_fails_on_a_row_costs_its_user_only_what_was_read() {
    let shapes = "shapes.cards = { table = 'cards', require = { sub = '1' } }";
    let (world, _) = world_with(shapes, TENANTS, &["--jwt-secret", KEY]).await;
    let me = user(&world, json!({}));
    let status = async |filter: &str| {
        let filter = filter.replace(' ', "+").replace('=', "%3D");
        me.get(&format!("/v1/shapes/cards?offset=-1&where={filter}")).await.status
    };
    assert_eq!(status("project = 10 AND id / label = 1").await, 400);
    assert_eq!(status("project = 11 AND id / label = 1").await, 200);
}

#[tokio::test]
async fn a_shape_is_served_whatever_its_name() {
    let shapes = "shapes.'tasks:mine'.table = 'tasks'\nshapes.'tâches'.table = 'tasks'";
    let (world, _) = world_with(shapes, "", &["--jwt-secret", KEY]).await;
    for (name, status) in
        [("tasks:mine", 200), ("tasks%3Amine", 200), ("t%C3%A2ches", 200), ("t%C3ches", 404)]
    {
        let page = user(&world, json!({})).get(&format!("/v1/shapes/{name}?offset=-1")).await;
        assert_eq!(page.status, status, "{name}");
    }
}

#[tokio::test]
async fn a_long_text_leaves_room_for_a_dozen_searches_of_it() {
    let sql = r#"CREATE TABLE tickets (id int PRIMARY KEY, body text COLLATE "en-x-icu");
        INSERT INTO tickets SELECT n, 'It’s long. ' || repeat('And then it happened. ', n) FROM unnest('{140, 5000}'::int[]) n"#;
    let (world, _) = world_with("shapes.tickets.table = 'tickets'", sql, &["--jwt-secret", KEY]).await;
    let searches = Vec::from_iter((0..12).map(|n| format!("body ILIKE '%topic {n}%'")));
    let counts = searches.iter().enumerate().map(|(n, it)| format!("count(*) FILTER (WHERE {it}) AS c{n}"));
    for asked in [("where", searches.join(" OR ")), ("select", Vec::from_iter(counts).join(", "))] {
        let query = format!("{}={}", asked.0, asked.1.replace('%', "%25").replace(' ', "+"));
        let page = user(&world, json!({})).get(&format!("/v1/shapes/tickets?offset=-1&{query}")).await;
        assert_eq!(page.status, 200, "{}", asked.0);
    }
}
