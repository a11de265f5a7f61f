//! Indexes and statistics change under clients, who move to better access paths and keep their rows.

use anyhow::{Result, ensure};
use sv_checker::{Query, Transport};
use sv_testbed::{EngineOptions, eventually};

use crate::scene::{PATIENCE, Scene, catch_up, header};

const ISSUES: &str = "CREATE TABLE issues (id int PRIMARY KEY, status text, assignee int, title text);
    CREATE INDEX ON issues (status)";
/// Ids fall as assignees rise, so that the rows are in one order by `status` and in another by `assignee`.
const FILL: &str = "INSERT INTO issues
    SELECT n, (ARRAY['open', 'closed'])[1 + n % 2], 100 - n / 20 FROM generate_series(0, 1999) n";
const TOUCH: &str = "UPDATE issues SET title = md5(random()::text) WHERE assignee = 1";
const REASSIGN: &str = "UPDATE issues SET assignee = 3 - assignee WHERE id IN (1960, 1990)";

fn options() -> EngineOptions {
    EngineOptions::default().flag("--statistics-interval", "1s").flag("--page-bytes", "100")
}

async fn first_page(scene: &Scene, query: &Query) -> Result<(String, String)> {
    let response = scene.ask("GET", query, &[("offset", "-1")]).await?;
    ensure!(response.status() == 200, "{}", response.text().await?);
    Ok((header(&response, "electric-handle")?, header(&response, "electric-offset")?))
}

/// Waits until a new client is given another handle than this one, and returns that.
async fn revised(scene: &Scene, query: &Query, old: &str) -> Result<String> {
    let differs = || async {
        let (handle, _) = first_page(scene, query).await?;
        ensure!(handle != old, "the paths are as before");
        Ok(handle)
    };
    eventually("new access paths", PATIENCE, differs).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_joined_empty_gets_better_paths_and_nobody_refetches() -> Result<()> {
    let mut scene = Scene::start_with(ISSUES, options()).await?;
    let query = Query::new("issues", "status = 'open' AND assignee IN (1, 2)");
    let bystander = Query::new("issues", "assignee = 1");
    let absent = scene.synced(&query, Transport::LongPoll).await?;
    let streaming = scene.synced(&query, Transport::Sse).await?;
    scene.follow(&query).await?;
    scene.commit_for_all(FILL).await?;
    let (old, page) = first_page(&scene, &query).await?;
    let (unaffected, _) = first_page(&scene, &bystander).await?;
    let mut paging = scene.nodes.client(&query, Transport::LongPoll);
    paging.request().await;
    assert!(page.contains("_p") && paging.handle() == Some(&old), "the first sync has several pages");
    scene.commit_for_all(REASSIGN).await?;

    scene.commit("CREATE INDEX ON issues (assignee); ANALYZE issues").await?;
    let new = revised(&scene, &query, &old).await?;
    scene.commit_for_all(REASSIGN).await?;
    assert_eq!(first_page(&scene, &bystander).await?.0, unaffected);
    let mixed = scene.ask("GET", &query, &[("handle", &new), ("offset", &page)]).await?;
    assert_eq!(mixed.status(), 400, "a page's cursor is of no use on other paths");

    // After a restart the old paths can only come from the catalog.
    let from = sv_checker::now();
    scene.engine.restart().await?;
    scene.excuse(from, sv_checker::Refetches::None);
    scene.commit_for_all(TOUCH).await?;
    paging.request().await;
    assert_eq!(paging.handle(), Some(&*old));
    for mut client in [paging, absent.untimed(), streaming.untimed()] {
        catch_up(&mut client, scene.commit(TOUCH).await?).await?;
        catch_up(&mut client, scene.commit(TOUCH).await?).await?;
        assert_eq!(client.handle(), Some(&*new));
        scene.clients.add(client);
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_event_stream_moves_to_better_paths_without_ending() -> Result<()> {
    let options = options().flag("--heartbeat", "300ms").flag("--linger", "1s");
    let mut scene = Scene::start_with(ISSUES, options).await?;
    let query = Query::new("issues", "status = 'open' AND assignee IN (1, 2)");
    let streaming = scene.synced(&query, Transport::Sse).await?;
    scene.clients.add(streaming);
    scene.commit_for_all(FILL).await?;
    scene.commit("CREATE INDEX ON issues (assignee); ANALYZE issues").await?;
    let has_moved = || async {
        scene.commit(REASSIGN).await?;
        let moved = scene.engine.metric("sharedview_revised_path_requests_total").await?;
        ensure!(moved > 0.0 && scene.engine.metric("sharedview_subscriptions").await? == 1.0, "not yet");
        Ok(())
    };
    eventually("the old subscription to end", PATIENCE, has_moved).await?;
    // The judge compares the order of this transaction with that of a client that never had the old paths.
    scene.follow(&query).await?;
    scene.commit_for_all("UPDATE issues SET title = 'moved'").await?;
    assert_eq!(scene.clients.streams_ended(), 0);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shape_keeps_its_paths_if_the_table_has_no_room_for_better_ones() -> Result<()> {
    let columns = Vec::from_iter((1..64).map(|number| format!("ADD c{number} int")));
    let scene =
        Scene::start_with(&format!("{ISSUES}; ALTER TABLE issues {}", columns.join(", ")), options()).await?;
    let query = Query::new("issues", "status = 'open' AND assignee = 1");
    let (old, _) = first_page(&scene, &query).await?;
    for number in 1..64 {
        first_page(&scene, &Query::new("issues", &format!("c{number} = 1"))).await?;
    }
    scene.commit(&format!("{FILL}; CREATE INDEX ON issues (assignee); ANALYZE issues")).await?;
    let is_revised = || async {
        ensure!(scene.engine.metric("sharedview_statistics_revisions_total").await? > 0.0, "not yet");
        Ok(())
    };
    eventually("a revision", PATIENCE, is_revised).await?;
    let offset = scene.offset_from(&query, scene.commit(TOUCH).await?).await?;
    let response = scene.ask("GET", &query, &[("handle", &old), ("offset", &offset)]).await?;
    assert_eq!((response.status().as_u16(), header(&response, "electric-handle")?), (200, old.clone()));
    assert_eq!(first_page(&scene, &query).await?.0, old);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subquery_is_one_value_for_as_long_as_its_key_is_unique() -> Result<()> {
    let users = "CREATE TABLE users (id int PRIMARY KEY, org int, name text, email text, UNIQUE (org, name) INCLUDE (id));
        CREATE UNIQUE INDEX ON users (email) WHERE org = 1;
        INSERT INTO users VALUES (1, 1, 'ann', 'a'), (2, 1, 'bo', 'b')";
    let mut scene = Scene::start_with(&format!("{ISSUES}; {FILL}; {users}"), options()).await?;
    let query = |key: &str| Query::new("issues", &format!("assignee = (SELECT id FROM users WHERE {key})"));
    scene.follow(&query("org = 1 AND name = 'ann'")).await?;
    for names in ["id = 1 THEN 'cy' ELSE 'di'", "id = 2 THEN 'ann' ELSE 'cy'"] {
        scene.commit_for_all(&format!("UPDATE users SET name = CASE WHEN {names} END")).await?;
    }
    for (change, status) in
        [("", 400), ("CREATE UNIQUE INDEX emails ON users (email)", 200), ("DROP INDEX emails", 400)]
    {
        scene.commit(change).await?;
        let has_status = async |key, status: u16| {
            ensure!(
                scene.ask("GET", &query(key), &[("offset", "-1")]).await?.status() == status,
                "not {status}"
            );
            Ok(())
        };
        eventually(change, PATIENCE, || has_status("email = 'a'", status)).await?;
        has_status("org = 1", 400).await?;
    }
    scene.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_window_grows_from_before_a_revision() -> Result<()> {
    let options = EngineOptions::default().flag("--statistics-interval", "1s");
    let scene = Scene::start_with(&format!("{ISSUES}; {FILL}"), options).await?;
    // The revision gives the first better paths, and leaves the second on its own.
    let queries =
        ["status = 'open' AND assignee IN (1, 2)", "assignee = 1"].map(|filter| Query::new("issues", filter));
    let mut places = Vec::new();
    for query in &queries {
        let small = scene.ask("GET", query, &[("order_by", "id"), ("limit", "3"), ("offset", "-1")]).await?;
        places.push((header(&small, "electric-handle")?, header(&small, "electric-offset")?));
    }
    let (old, _) = first_page(&scene, &queries[0]).await?;
    scene.commit("CREATE INDEX ON issues (assignee); ANALYZE issues").await?;
    revised(&scene, &queries[0], &old).await?;
    scene.commit("DELETE FROM issues WHERE assignee IN (1, 2)").await?;
    for (query, (handle, offset)) in queries.iter().zip(&places) {
        let window = [("order_by", "id"), ("limit", "5")];
        let place = [("grows_from", "3"), ("handle", handle), ("offset", offset)];
        let grown = scene.ask("GET", query, &[&window[..], &place].concat()).await?;
        assert_eq!(grown.status(), 200);
        let (handle, offset) = (header(&grown, "electric-handle")?, header(&grown, "electric-offset")?);
        assert_eq!(grown.text().await?.matches(r#""operation":"insert""#).count(), 2);
        let place = [("handle", &*handle), ("offset", &offset), ("live", "true")];
        let changes = scene.ask("GET", query, &[&window[..], &place].concat()).await?;
        assert_eq!(changes.text().await?.matches(r#""operation":"delete""#).count(), 5);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_needs_a_new_unique_index_is_served_at_once() -> Result<()> {
    let options = EngineOptions::default().flag("--statistics-interval", "1h");
    let scene =
        Scene::start_with(&format!("{ISSUES}; CREATE TABLE users (id int PRIMARY KEY, name text)"), options)
            .await?;
    let query = Query::new("issues", "assignee = (SELECT id FROM users WHERE name = 'Ann')");
    assert_eq!(scene.ask("GET", &query, &[("offset", "-1")]).await?.status(), 400);
    scene.commit("CREATE UNIQUE INDEX ON users (name)").await?;
    first_page(&scene, &query).await.map(drop)
}
