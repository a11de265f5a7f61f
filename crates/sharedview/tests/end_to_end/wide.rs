//! Updates of a small column, beside a wide one that only some clients use.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use sv_checker::{Query, Refetches, Transport, now};
use sv_testbed::eventually;

use crate::scene::{PATIENCE, Scene, catch_up};

const BODY_BYTES: f64 = 96_000.0;
const DOCUMENTS: &str = "
    CREATE FUNCTION noise() RETURNS text LANGUAGE sql AS 'SELECT string_agg(md5(random()::text), '''') FROM generate_series(1, 3000)';
    CREATE TABLE documents (id int PRIMARY KEY, folder int, n int, body text COLLATE \"C\");
    CREATE INDEX ON documents (folder); CREATE INDEX ON documents USING hash (body);
    INSERT INTO documents SELECT id, id % 2, 0, noise() FROM generate_series(1, 8) id";
const COUNT: &str = "UPDATE documents SET n = n + 1";
const EDIT: &str = "UPDATE documents SET n = n + 1, body = CASE (id + n) % 8 WHEN 0 THEN 'short' WHEN 1 THEN noise() WHEN 4 THEN noise() ELSE body END";

fn counters() -> Query {
    Query::new("documents", "folder = 1").columns(&["id", "n"])
}

/// Writes more of the wide column than it takes to have it omitted.
async fn count_often(scene: &Scene) -> Result<()> {
    for _ in 0..8 {
        scene.commit_for_all(COUNT).await?;
    }
    Ok(())
}

/// How many copies of the wide value an update puts in the log. The values compress to no less than half.
async fn copies_logged(scene: &Scene) -> Result<f64> {
    let logged = || scene.engine.metric("sharedview_log_published_bytes_total");
    let before = logged().await?;
    scene.commit_for_all(COUNT).await?;
    Ok((logged().await? - before) / 8.0 / BODY_BYTES)
}

async fn until_omitted(scene: &Scene) -> Result<()> {
    let is_omitted = async || {
        ensure!(copies_logged(scene).await? < 0.01, "it is still in the log");
        Ok(())
    };
    eventually("the column to be omitted", PATIENCE, is_omitted).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wide_column_is_left_out_until_somebody_needs_it() -> Result<()> {
    let filtering = Query::new("documents", "folder = 1 AND body LIKE '%abcd%'").columns(&["id", "n"]);
    let in_subquery = Query::new("documents", "n IN (SELECT n FROM documents WHERE body = 'short')");
    let keyed = Query::new("documents", "body = 'short'");
    let ordered = Query::new("documents", "folder = 1").first(2, "body");
    let [in_subquery, keyed] = [in_subquery, keyed].map(|query| query.columns(&["id", "n"]));
    let all = [Query::new("documents", "folder = 1"), filtering, in_subquery, keyed, ordered];
    try_join_all(all.map(is_left_out_until_needed_by)).await.map(drop)
}

async fn is_left_out_until_needed_by(needing: Query) -> Result<()> {
    let mut scene = Scene::start(DOCUMENTS).await?;
    scene.follow(&counters()).await?;
    let mut absent = scene.synced(&counters(), Transport::LongPoll).await?.untimed();
    count_often(&scene).await?;
    until_omitted(&scene).await?;
    // These rows are read from Postgres, and these values change, while the column is omitted.
    scene.follow(&Query::new("documents", "folder = 0").columns(&["id", "n"])).await?;
    scene.commit_for_all(EDIT).await?;
    let from = now();
    scene.engine.restart().await?;
    scene.excuse(from, Refetches::None);
    scene.commit_for_all("UPDATE documents SET folder = 1 - folder").await?;
    assert!(copies_logged(&scene).await? < 0.01);

    // Postgres streams this transaction while the column is omitted, and it commits once the column is back.
    let open = scene.postgres.connect().await?;
    open.batch_execute(&format!("BEGIN; {}", [EDIT; 8].join(";"))).await?;
    let mut late = scene.synced(&needing, Transport::LongPoll).await?.untimed();
    open.batch_execute("COMMIT").await?;
    for sql in [EDIT, "UPDATE documents SET folder = 1 - folder", EDIT] {
        scene.commit_for_all(sql).await?;
    }
    count_often(&scene).await?;
    let end = scene.commit(COUNT).await?;
    catch_up(&mut late, end).await?;
    catch_up(&mut absent, end).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wide_column_that_an_absent_client_uses_is_logged_once() -> Result<()> {
    let mut scene = Scene::start(DOCUMENTS).await?;
    let mut absent =
        scene.synced(&Query::new("documents", "folder = 0"), Transport::LongPoll).await?.untimed();
    scene.follow(&counters()).await?;
    count_often(&scene).await?;
    // The next leader has not heard of the absent client.
    let from = now();
    scene.engine.restart().await?;
    scene.excuse(from, Refetches::None);
    count_often(&scene).await?;
    let copies = copies_logged(&scene).await?;
    assert!((0.5..1.05).contains(&copies), "{copies}");
    scene.commit_for_all(EDIT).await?;
    catch_up(&mut absent, scene.commit("UPDATE documents SET folder = 1 - folder").await?).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}
