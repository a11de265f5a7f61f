//! Particular stories that random ones may miss.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;
use sv_checker::{Query, Transport};
use sv_testbed::eventually;

use crate::scene::{PATIENCE, Scene, TEAMS, catch_up, header, tiny_pages, visible_to};

#[tokio::test]
async fn rows_move_with_their_dependencies() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    scene.follow(&visible_to(1)).await?;
    let negated = visible_to(1).condition().replacen(" IN ", " NOT IN ", 1);
    scene.follow(&Query::new("tasks", &negated)).await?;
    let stories = [
        // A row and its dependency move together: it stays, it leaves as its project enters, it never shows.
        "UPDATE tasks SET project_id = 3 WHERE id = 10; INSERT INTO team_members VALUES (2, 1)",
        "UPDATE tasks SET project_id = 6 WHERE id = 50; INSERT INTO team_projects VALUES (1, 5)",
        "UPDATE tasks SET project_id = 5 WHERE id = 60; DELETE FROM team_projects WHERE (team_id, project_id) = (1, 5)",
        // Two paths to project 1: it leaves with the last.
        "INSERT INTO team_projects VALUES (2, 1); UPDATE tasks SET title = 'two paths'",
        "DELETE FROM team_members WHERE team_id = 1",
        "DELETE FROM team_members WHERE team_id = 2; INSERT INTO team_members VALUES (1, 1)",
        "UPDATE tasks SET id = id + 100 WHERE priority = 1",
        // An empty view admits even NULL to NOT IN.
        "UPDATE tasks SET project_id = NULL WHERE priority = 2",
        "DELETE FROM team_members",
        "INSERT INTO team_members VALUES (3, 1)",
    ];
    for story in stories {
        scene.commit_for_all(story).await?;
    }
    assert_eq!(scene.judge().await?.transactions, stories.len());
    Ok(())
}

#[tokio::test]
async fn rows_with_nulls_move_under_not_in_with_several_columns() -> Result<()> {
    let schema =
        "CREATE TABLE items (id serial PRIMARY KEY, a int2, b text, c numeric); CREATE INDEX ON items (a);
        INSERT INTO items (a, b, c) SELECT * FROM unnest('{1,2,NULL}'::int[]) a,
            unnest('{\"\",=,\"NULL\",%L,NULL}'::text[]) b, unnest('{1.0,1.00,NULL}'::numeric[]) c;
        CREATE TABLE hidden (id int PRIMARY KEY, a int8, b text, c numeric)";
    let mut scene = Scene::start(schema).await?;
    for filter in [
        "(a, b) NOT IN (SELECT a, b FROM hidden)",
        "(a, b, c) NOT IN (SELECT a, b, c FROM hidden)",
        "a = 1 AND (a, c) NOT IN (SELECT a, c FROM hidden)",
        "b NOT IN (SELECT b FROM hidden h WHERE h.a = items.a)",
    ] {
        scene.follow(&Query::new("items", filter)).await?;
    }
    let stories = [
        // The first value is too large for the items' column.
        "INSERT INTO hidden VALUES (1, 100000, '', 1), (2, 1, '=', 2)",
        "INSERT INTO hidden VALUES (3, 2, 'NULL', 1.000)",
        "UPDATE items SET b = NULL WHERE b = '='; UPDATE hidden SET b = '%L' WHERE id = 3",
        "UPDATE hidden SET a = 1 WHERE id = 1",
        "UPDATE hidden SET b = NULL WHERE id = 2",
        "DELETE FROM hidden WHERE id = 2",
        "DELETE FROM hidden",
    ];
    for story in stories {
        scene.commit(story).await?;
    }
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test]
async fn a_first_sync_keeps_its_position_through_writes_and_restarts_between_pages() -> Result<()> {
    let mut scene = Scene::start_with(TEAMS, tiny_pages()).await?;
    let reached_twice = format!("priority = 1 OR {}", visible_to(1).condition());
    let mut client = scene.nodes.client(&Query::new("tasks", &reached_twice), Transport::LongPoll);
    for page in 0..4 {
        client.request().await;
        assert_eq!(client.position(), 0, "the pages are too large for this test");
        let membership =
            ["INSERT INTO team_members VALUES (2, 1)", "DELETE FROM team_members WHERE team_id = 2"];
        scene
            .commit(&format!(
                "UPDATE tasks SET id = -id, priority = (priority + 1) % 5; {}",
                membership[page % 2]
            ))
            .await?;
        scene.engine.restart().await?;
    }
    scene.clients.add(client);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// While the tables are locked the engine cannot read them, so whatever it serves is from what it holds.
#[tokio::test]
async fn held_rows_move_and_resume_without_the_source() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    scene.follow(&visible_to(1)).await?;
    scene.synced(&visible_to(2), Transport::LongPoll).await?.leave();
    let mut between_polls = scene.synced(&visible_to(1), Transport::LongPoll).await?;
    let locker = scene.postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK tasks, team_projects").await?;
    scene.commit_for_all("INSERT INTO team_members VALUES (2, 1)").await?;
    let mut newcomer = scene.synced(&visible_to(1), Transport::Sse).await?;
    catch_up(&mut between_polls, newcomer.position()).await?;
    catch_up(&mut newcomer, between_polls.position()).await?;
    locker.batch_execute("COMMIT").await?;
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn idle_clients_and_the_slot_keep_up_with_a_log_that_does_not_concern_them() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    scene.follow(&visible_to(1)).await?;
    let position = scene.commit("CREATE TABLE unwatched AS SELECT generate_series(1, 10000)").await?;
    let source = scene.postgres.connect().await?;
    let kept_up = || async {
        let slots = "SELECT (min(confirmed_flush_lsn) - '0/0')::int8 FROM pg_replication_slots WHERE active";
        ensure!(
            source.query_one(slots, &[]).await?.try_get::<_, i64>(0)? as u64 >= position,
            "the slot lags"
        );
        ensure!(scene.clients.share_at(position, |_| true) == 1.0, "the clients lag");
        Ok(())
    };
    eventually("the frontier", Duration::from_secs(50), kept_up).await?;
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn now_and_changes_only_skip_the_rows_and_nothing_after_them() -> Result<()> {
    let scene = Scene::start(TEAMS).await?;
    let query = visible_to(1);
    for (task, start) in
        [(10, [("offset", "now"), ("log", "full")]), (11, [("offset", "-1"), ("log", "changes_only")])]
    {
        let response = scene.ask("GET", &query, &start).await?;
        let (handle, offset) = (header(&response, "electric-handle")?, header(&response, "electric-offset")?);
        assert!(!response.text().await?.contains("operation"));
        scene.commit(&format!("UPDATE tasks SET title = 'after' WHERE id = {task}")).await?;
        let changed = || async {
            let response =
                scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset), start[1]]).await?;
            let messages: Vec<Value> = serde_json::from_str(&response.text().await?)?;
            let values: Vec<_> = messages.iter().filter_map(|message| message.get("value")).collect();
            ensure!(
                values == [&serde_json::json!({"id": task.to_string(), "title": "after"})],
                "{messages:?}"
            );
            Ok(())
        };
        eventually("the one change", PATIENCE, changed).await?;
    }
    Ok(())
}

#[tokio::test]
async fn columns_of_any_type_arrive_as_postgres_prints_them() -> Result<()> {
    let schema = "CREATE TYPE mood AS ENUM ('sad', 'fine');
        CREATE TABLE things (name text PRIMARY KEY, mood mood, id uuid, at timestamptz, day date, span interval,
            ratio float8, small float4, blob bytea, document jsonb, grid int[][], place point, during int4range, code char(4));
        ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE postgres SET DateStyle = 'German';
        ALTER DATABASE postgres SET bytea_output = escape; ALTER DATABASE postgres SET extra_float_digits = -3";
    let insert = |name: &str| {
        format!(
            r#"INSERT INTO things VALUES ('{name}', 'fine', gen_random_uuid(), now(), '0044-03-15 BC', '1 year -2 days 3.5 s',
               0.1::float8 + 0.2, '-Infinity', '\x00ff', '{{"a": ["\n", null]}}', '{{{{1,2}},{{3,NULL}}}}', '(1,2)', '[1,5)', 'a')"#
        )
    };
    let mut scene = Scene::start(&format!("{schema}; {}", insert("read/from the table"))).await?;
    scene.follow(&Query::all("things")).await?;
    scene
        .follow(&Query::new("things", "mood > 'sad' AND at > '2020-01-01 00:00+09' AND ratio > 0.3"))
        .await?;
    scene.commit_for_all(&insert("from the log 😀")).await?;
    scene
        .commit_for_all("UPDATE things SET ratio = 'NaN', day = 'infinity', blob = '', document = NULL")
        .await?;
    scene.judge().await.map(drop)
}
