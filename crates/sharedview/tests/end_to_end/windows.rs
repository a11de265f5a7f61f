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
            "subsets are not supported",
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
    // By default the serve node keeps so small a table. The store keeps its keys from the fourth sort on.
    let from_store = EngineOptions::default().flag("--memory", "64KiB");
    tokio::try_join!(page_by_key_range(from_store, 4.0), page_by_key_range(EngineOptions::default(), 0.0))
        .map(drop)
}

async fn page_by_key_range(options: EngineOptions, store_sorts: f64) -> Result<()> {
    let scene = Scene::start_with(
        "CREATE TABLE posts (id text PRIMARY KEY, at timestamptz NOT NULL);
         INSERT INTO posts SELECT md5(n::text), '2027-01-01'::timestamptz + n / 7 * interval '1 s' FROM generate_series(1, 5000) n;
         CREATE INDEX ON posts (at, id);
         ANALYZE",
        options,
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
            assert_eq!(scene.engine.metric("sharedview_store_sorts_total").await?, store_sorts);
        }
    }
    let expected =
        scene.postgres.connect().await?.query("SELECT id FROM posts ORDER BY at DESC, id DESC", &[]).await?;
    assert_eq!(found, Vec::from_iter(expected.iter().map(|row| row.get::<_, String>(0))));
    Ok(())
}

#[tokio::test]
async fn a_label_at_the_end_of_the_enum_that_orders_a_window_is_no_refetch() -> Result<()> {
    let schema =
        "CREATE TYPE urgency AS ENUM ('low'); CREATE TABLE alerts (id int PRIMARY KEY, urgency urgency)";
    let scene = Scene::start(schema).await?;
    let query = Query::all("alerts").first(2, "urgency");
    let (handle, _) = scene.place(&query).await?;
    scene.commit("ALTER TYPE urgency ADD VALUE 'high'").await?;
    let offset =
        scene.offset_from(&query, scene.commit("INSERT INTO alerts VALUES (1, 'low')").await?).await?;
    let response = scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset)]).await?;
    assert!(response.status() == 200, "a label that moved no other made the window refetch");
    Ok(())
}

/// What a client that resumes is sent, once the node has come to the position.
async fn changes_through(
    scene: &Scene,
    query: &Query,
    (handle, offset): (&str, &str),
    position: u64,
) -> Result<Vec<String>> {
    let ask = async |offset| scene.ask("GET", query, &[("handle", handle), ("offset", offset)]).await;
    scene.offset_from(query, position).await?;
    let messages: Vec<Value> = serde_json::from_str(&ask(offset).await?.error_for_status()?.text().await?)?;
    let show = |it: &Value| {
        Some(format!("{} {}", it["headers"]["operation"].as_str()?, it["value"]["id"].as_str()?))
    };
    let mut changes = Vec::from_iter(messages.iter().filter_map(show));
    changes.sort();
    Ok(changes)
}

#[tokio::test]
async fn a_window_keeps_its_rows_when_its_enum_gains_a_label_but_not_when_labels_are_swapped() -> Result<()> {
    let scene = Scene::start(
        "CREATE TYPE urgency AS ENUM ('low', 'high');
         CREATE TABLE alerts (id int PRIMARY KEY, urgency urgency);
         INSERT INTO alerts VALUES (1, 'low'), (2, 'high'), (3, 'low')",
    )
    .await?;
    let query = Query::all("alerts").first(2, "urgency DESC");
    let (handle, offset) = scene.place(&query).await?;
    let between =
        Query::new("alerts", "urgency > 'low' AND id IN (SELECT id FROM alerts WHERE urgency < 'high')");
    let (its_handle, its_offset) = scene.place(&between).await?;
    let waiting = [("handle", &*handle), ("offset", &offset), ("live", "true")];
    let migrate = async {
        scene.commit("ALTER TYPE urgency ADD VALUE 'medium' BEFORE 'high'").await?;
        scene.commit("INSERT INTO alerts VALUES (4, 'medium')").await
    };
    let (heard, position) = tokio::try_join!(scene.ask("GET", &query, &waiting), migrate)?;
    assert_eq!(heard.status(), 200);
    let changes = changes_through(&scene, &query, (&handle, &offset), position).await?;
    assert_eq!(changes, ["delete 1", "insert 4"]);
    let changes = changes_through(&scene, &between, (&its_handle, &its_offset), position).await?;
    assert_eq!(changes, ["insert 4"]);
    let ids = first_sync(&scene, &query).await?.into_iter().map(|row| row["id"].clone());
    assert_eq!(Vec::from_iter(ids), ["2", "4"]);

    let swap = [("low", "spare"), ("high", "low"), ("spare", "high")]
        .map(|(old, new)| format!("ALTER TYPE urgency RENAME VALUE '{old}' TO '{new}'"));
    let offset = format!("{}_0", scene.commit(&swap.join("; ")).await?);
    let response = scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset)]).await?;
    assert!(response.status() == 409 && header(&response, "electric-handle")? != handle);
    assert_ne!(header(&response, "sharedview-refetch-reason")?, "bare_offset");
    Ok(())
}

/// The checker allows no refetch. Its copy of the schema lacks the new labels, so no row has one.
#[tokio::test]
async fn live_clients_that_order_an_enum_go_on_through_new_labels() -> Result<()> {
    let mut scene = Scene::start(
        "CREATE TYPE urgency AS ENUM ('low', 'high');
         CREATE TABLE alerts (id int PRIMARY KEY, urgency urgency);
         INSERT INTO alerts VALUES (1, 'low'), (2, 'high'), (3, 'low')",
    )
    .await?;
    let above = Query::new("alerts", "urgency > 'low'");
    let beside = Query::new("alerts", "id IN (SELECT id FROM alerts WHERE urgency < 'high')");
    for query in
        [Query::all("alerts").first(2, "urgency DESC"), above.clone().first(1, "urgency"), above, beside]
    {
        scene.follow(&query).await?;
    }
    for (id, label, place) in [(1, "top", ""), (2, "medium", "BEFORE 'high'"), (3, "none", "BEFORE 'low'")] {
        scene.commit(&format!("ALTER TYPE urgency ADD VALUE '{label}' {place}")).await?;
        let flip = "urgency = CASE urgency WHEN 'low' THEN 'high'::urgency ELSE 'low' END";
        scene.commit(&format!("UPDATE alerts SET {flip} WHERE id = {id}")).await?;
    }
    scene.judge().await.map(drop)
}
