//! Windows in one process: what is refused, paging, and migrations. `cluster/windows.rs` judges them under writes.

use anyhow::Result;
use serde_json::Value;
use sv_checker::Query;
use sv_testbed::EngineOptions;

use crate::scene::{Scene, TEAMS, header};

#[tokio::test]
async fn a_bad_window_is_told_what_to_do() -> Result<()> {
    let scene = Scene::start_with(TEAMS, EngineOptions::default().flag("--max-window-rows", 20)).await?;
    let start = ("offset", "-1");
    for (parameters, words) in [
        (vec![start, ("limit", "5")], "`limit` needs an `order_by`"),
        (vec![start, ("order_by", "id")], "`order_by` needs a `limit`"),
        (
            vec![start, ("order_by", "id"), ("limit", "21")],
            "at most 20 (--max-window-rows). For a further page",
        ),
        (vec![start, ("order_by", "id"), ("limit", "0")], "at least 1"),
        (vec![start, ("order_by", "id"), ("limit", "5 OFFSET 5")], "For a further page"),
        (
            vec![start, ("order_by", "id OFFSET 5"), ("limit", "5")],
            "OFFSET is not supported. For a further page",
        ),
        (vec![("offset", "5"), ("order_by", "id"), ("limit", "5")], "For a further page"),
        (vec![start, ("where", "true LIMIT 5")], "send `order_by` and `limit`"),
        (vec![start, ("order_by", "absent"), ("limit", "5")], "does not exist"),
        (vec![start, ("order_by", "priority + 1"), ("limit", "5")], "store it in a column"),
        (
            vec![start, ("order_by", "priority"), ("limit", "5"), ("columns", "id")],
            "the columns of its order",
        ),
        (
            vec![start, ("order_by", "priority"), ("limit", "5"), ("queryable_columns", "id")],
            "the columns of its order",
        ),
        (vec![start, ("order_by", "id"), ("order_by", "title"), ("limit", "5")], "given twice"),
        (
            vec![start, ("order_by", "id"), ("limit", "5"), ("subset__where", "id = 60")],
            "a window has no subsets",
        ),
    ] {
        let response = scene.ask("GET", &Query::all("tasks"), &parameters).await?;
        let (status, body) = (response.status(), response.text().await?);
        assert!(status == 400 && body.contains(words), "{parameters:?} gave {status} {body}");
    }
    Ok(())
}

/// The values of a first sync that takes one page, in the order in which they were sent.
async fn first_sync(scene: &Scene, query: &Query) -> Result<Vec<Value>> {
    let body = scene.ask("GET", query, &[("offset", "-1")]).await?.error_for_status()?.text().await?;
    let messages: Vec<Value> = serde_json::from_str(&body)?;
    Ok(messages.into_iter().filter_map(|message| message.get("value").cloned()).collect())
}

#[tokio::test]
async fn pages_by_key_range_give_every_row_once_in_order_from_one_fill() -> Result<()> {
    let scene = Scene::start(
        "CREATE TABLE posts (id text PRIMARY KEY, at timestamptz NOT NULL);
         INSERT INTO posts SELECT md5(n::text), '2027-01-01'::timestamptz + n / 7 * interval '1 s' FROM generate_series(1, 5000) n;
         CREATE INDEX ON posts (at, id);
         ANALYZE",
    )
    .await?;
    let (mut query, mut found) = (Query::all("posts"), Vec::new());
    for page in 0.. {
        let rows = first_sync(&scene, &query.first(100, "at DESC, id DESC")).await?;
        let Some(last) = rows.last() else { break };
        let cell = |row: &Value, name: &str| row[name].as_str().expect("it is text").to_owned();
        query = Query::new("posts", "(at, id) < ($1, $2)").param(cell(last, "at")).param(cell(last, "id"));
        found.extend(rows.iter().map(|row| cell(row, "id")));
        if page == 40 {
            assert_eq!(scene.engine.metric("sharedview_store_sorts_total").await?, 1.0);
        }
    }
    let expected =
        scene.postgres.connect().await?.query("SELECT id FROM posts ORDER BY at DESC, id DESC", &[]).await?;
    assert_eq!(found, Vec::from_iter(expected.iter().map(|row| row.get::<_, String>(0))));
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "a label that moved no other made the window refetch")]
async fn known_issue_a_label_at_the_end_of_the_enum_that_orders_a_window_is_a_refetch() {
    let schema =
        "CREATE TYPE urgency AS ENUM ('low'); CREATE TABLE alerts (id int PRIMARY KEY, urgency urgency)";
    let scene = Scene::start(schema).await.unwrap();
    let query = Query::all("alerts").first(2, "urgency");
    let (handle, _) = scene.place(&query).await.unwrap();
    scene.commit("ALTER TYPE urgency ADD VALUE 'high'").await.unwrap();
    let offset = format!("{}_0", scene.commit("INSERT INTO alerts VALUES (1, 'low')").await.unwrap());
    let response = scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset)]).await.unwrap();
    assert!(response.status() != 409, "a label that moved no other made the window refetch");
}

#[tokio::test]
async fn a_new_label_of_the_enum_that_orders_a_window_is_a_refetch() -> Result<()> {
    let scene = Scene::start(
        "CREATE TYPE urgency AS ENUM ('low', 'high');
         CREATE TABLE alerts (id int PRIMARY KEY, urgency urgency);
         INSERT INTO alerts VALUES (1, 'low'), (2, 'high'), (3, 'low')",
    )
    .await?;
    let query = Query::all("alerts").first(2, "urgency DESC");
    let (handle, _) = scene.place(&query).await?;
    scene.commit("ALTER TYPE urgency ADD VALUE 'medium' BEFORE 'high'").await?;
    let offset = format!("{}_0", scene.commit("INSERT INTO alerts VALUES (4, 'medium')").await?);
    let response = scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset)]).await?;
    assert!(response.status() == 409 && header(&response, "electric-handle")? != handle);
    let ids = first_sync(&scene, &query).await?.into_iter().map(|row| row["id"].clone());
    assert_eq!(Vec::from_iter(ids), ["2", "4"]);
    Ok(())
}
