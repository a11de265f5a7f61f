//! Changes that touch no key: DDL, TRUNCATE, and `DELETE /v1/shape`.

use anyhow::{Context, Result};
use sv_checker::{Capture, Query, Refetches, migrate, now};
use sv_testbed::{Engine, EngineOptions, Postgres};

use crate::scene::{Scene, TEAMS, header, visible_to};

/// Concerns every client in these tests.
const TOUCH: &str =
    "UPDATE tasks SET title = md5(random()::text); UPDATE team_members SET role = md5(random()::text)";
const REFILL: &str = "INSERT INTO tasks (id, project_id) VALUES (1, 1) ON CONFLICT DO NOTHING;
    INSERT INTO team_projects VALUES (1, 1) ON CONFLICT DO NOTHING; INSERT INTO team_members VALUES (1, 1) ON CONFLICT DO NOTHING";

#[tokio::test]
async fn a_migration_that_changes_nothing_a_query_reads_or_returns_keeps_its_handle() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    scene.follow(&visible_to(1).columns(&["id", "title"])).await?;
    let source = scene.postgres.connect().await?;
    let harmless = [
        "CREATE INDEX by_title ON tasks (title)",
        "ALTER TABLE tasks ADD unread int DEFAULT 5",
        "ALTER TABLE tasks RENAME unread TO still_unread",
        "ALTER TABLE tasks DROP priority",
        "ALTER TABLE tasks ALTER still_unread TYPE text USING 'rewritten'",
        "ALTER TABLE tasks ALTER title SET DEFAULT 'new', ADD CHECK (id > 0)",
        "ALTER TABLE team_members ADD joined date",
        "COMMENT ON TABLE tasks IS 'work'",
        "CREATE TABLE other (id int PRIMARY KEY); DROP TABLE other",
    ];
    for (team, sql) in (10..).zip(harmless) {
        migrate(&source, sql).await?;
        let join = format!(
            "INSERT INTO team_members VALUES ({team}, 1); INSERT INTO team_projects VALUES ({team}, {team} % 7)"
        );
        scene.commit_for_all(&format!("{join}; {TOUCH}")).await.context(sql)?;
    }
    scene.commit("VACUUM FULL tasks").await?;
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test]
async fn a_write_before_a_rewrite_in_one_transaction_reaches_the_shapes_that_list_other_columns() -> Result<()>
{
    let mut scene = Scene::start(TEAMS).await?;
    scene.follow(&visible_to(1).columns(&["id", "title"])).await?;
    let source = scene.postgres.connect().await?;
    for (team, sql) in [
        (2, "ALTER TABLE tasks ADD unread int DEFAULT 5"),
        (3, "ALTER TABLE tasks ALTER priority TYPE text USING 'rewritten'"),
    ] {
        let before = "UPDATE tasks SET title = title || '.'; INSERT INTO tasks VALUES (1, 1, 'passing', 1)";
        source
            .batch_execute(&format!("BEGIN; {before}; INSERT INTO team_members VALUES ({team}, 1)"))
            .await?;
        migrate(&source, sql).await?;
        let after = "UPDATE tasks SET title = title || '!' WHERE id % 2 = 0; DELETE FROM tasks WHERE id = 1";
        source.batch_execute(&format!("{after}; COMMIT")).await?;
        scene.commit_for_all(TOUCH).await?;
    }
    scene.follow(&visible_to(1)).await?;
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// The two queries share a plan until the new column takes over the name that one of them left unqualified.
#[tokio::test]
async fn a_new_column_that_captures_an_outer_name_refetches_only_the_queries_that_use_it() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    for outer in ["team_members.user_id", "user_id"] {
        let filter =
            format!("role = 'admin' OR EXISTS (SELECT 1 FROM team_projects WHERE team_id = {outer})");
        scene.follow(&Query::new("team_members", &filter)).await?;
    }
    let (source, from) = (scene.postgres.connect().await?, now());
    migrate(&source, "ALTER TABLE team_projects ADD user_id int").await?;
    scene.commit_for_all("INSERT INTO team_members VALUES (7, 7, 'admin')").await?;
    scene.excuse(from, Refetches::Reading("team_projects".to_owned()));
    assert_eq!(scene.judge().await?.refetches, 2);
    Ok(())
}

/// Each of these must end in right rows, by changes or by a refetch, and leave other tables' clients alone.
async fn disturb(changes: &[(&str, &str)]) -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    let source = scene.postgres.connect().await?;
    for query in [visible_to(1), Query::all("tasks"), Query::all("team_members")] {
        scene.follow(&query).await?;
    }
    let absent = scene.synced(&visible_to(1), sv_checker::Transport::LongPoll).await?;
    let start = now();
    for &(table, sql) in changes {
        let from = now();
        source.batch_execute("BEGIN").await?;
        for statement in sql.split("; ") {
            if statement.starts_with("ALTER") {
                migrate(&source, statement).await?;
            } else {
                source.batch_execute(statement).await?;
            }
        }
        source.batch_execute("COMMIT").await?;
        scene.commit_for_all(&format!("{REFILL}; {TOUCH}")).await.with_context(|| sql.to_owned())?;
        scene.excuse(from, Refetches::Reading(table.to_owned()));
    }
    scene.excuse(start, Refetches::None);
    scene.clients.add(absent);
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn a_migration_that_changes_rows_silently_is_noticed() -> Result<()> {
    disturb(&[
        ("tasks", "ALTER TABLE tasks ALTER priority TYPE int USING priority + 1"),
        ("tasks", "ALTER TABLE tasks ADD state text DEFAULT 'open'"),
        (
            "tasks",
            "UPDATE tasks SET priority = 0; ALTER TABLE tasks DROP state; UPDATE tasks SET priority = 1",
        ),
        ("tasks", "ALTER TABLE tasks RENAME priority TO rank"),
        ("tasks", "ALTER TABLE tasks DROP rank, ADD rank int DEFAULT 9"),
        ("team_projects", "ALTER TABLE team_projects ALTER project_id TYPE int USING project_id + 2"),
        ("tasks", "ALTER TABLE tasks ALTER project_id TYPE int8"),
    ])
    .await
}

#[tokio::test]
async fn without_event_triggers_no_client_sees_a_state_with_the_old_values() -> Result<()> {
    let postgres = Postgres::start().await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {TEAMS}")).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let url = postgres.url().replace("//postgres:", "//app:");
    let engine = Engine::start_with(EngineOptions::default().flag("--database-url", url)).await?;
    rewrite_unannounced(Scene::around(vec![engine.url()], engine, postgres, capture)?, "").await
}

#[tokio::test]
async fn with_the_event_triggers_switched_off_no_client_sees_a_state_with_the_old_values() -> Result<()> {
    rewrite_unannounced(Scene::start(TEAMS).await?, "SET event_triggers = off").await
}

async fn rewrite_unannounced(mut scene: Scene, setting: &str) -> Result<()> {
    scene.follow(&visible_to(1)).await?;
    let (source, from) = (scene.postgres.connect().await?, now());
    source.batch_execute(setting).await?;
    for _ in 0..3 {
        migrate(&source, "ALTER TABLE tasks ALTER priority TYPE int USING priority + 1").await?;
        scene.commit_for_all("UPDATE tasks SET title = md5(random()::text) WHERE id = 10").await?;
    }
    scene.excuse(from, Refetches::All);
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn truncating_an_outer_or_an_inner_table_is_noticed() -> Result<()> {
    disturb(&[
        ("team_projects", "TRUNCATE team_projects; INSERT INTO team_projects VALUES (1, 4)"),
        ("team_members", "TRUNCATE team_members"),
        ("tasks", "TRUNCATE tasks; INSERT INTO tasks VALUES (7, 4)"),
    ])
    .await
}

#[tokio::test]
async fn a_table_that_is_dropped_and_made_again_is_another_table() -> Result<()> {
    let scene = Scene::start(TEAMS).await?;
    let query = Query::all("tasks");
    let (handle, offset) = scene.place(&query).await?;
    let again = "CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int, title text, priority int)";
    scene.commit(&format!("DROP TABLE tasks; {again}; INSERT INTO tasks VALUES (1, 1, 'reborn')")).await?;
    let refusal =
        scene.ask("GET", &query, &[("handle", &handle), ("offset", &offset), ("live", "true")]).await?;
    assert_eq!(refusal.status(), 409);
    let handle = header(&refusal, "electric-handle")?;
    let rows = scene.ask("GET", &query, &[("handle", &handle), ("offset", "-1")]).await?.text().await?;
    assert!(rows.contains("reborn") && rows.matches("insert").count() == 1, "{rows}");
    Ok(())
}

#[tokio::test]
async fn deleting_a_shape_refetches_its_readers_alone_and_only_where_allowed() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    let members = Query::all("team_members");
    scene.follow(&members).await?;
    scene.follow(&Query::all("tasks")).await?;
    assert!(scene.ask("DELETE", &members, &[]).await?.status().is_client_error());

    scene.engine.options =
        std::mem::take::<EngineOptions>(&mut scene.engine.options).switch("--allow-shape-deletion");
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    let from = now();
    assert!(scene.ask("DELETE", &members, &[]).await?.status().is_success());
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::Reading("team_members".to_owned()));
    assert_eq!(scene.judge().await?.refetches, 2);
    Ok(())
}

/// Each attempt gives the long poll more time to arrive before the migration does.
#[tokio::test]
async fn a_migration_refuses_no_request_that_is_waiting() {
    let schema = "CREATE TYPE status_0 AS ENUM ('open', 'done');
        CREATE TABLE tickets (id int PRIMARY KEY, status status_0); INSERT INTO tickets VALUES (1, 'open')";
    let (scene, query) = (Scene::start(schema).await.unwrap(), Query::new("tickets", "status = 'open'"));
    for attempt in 0..4 {
        let (handle, offset) = scene.place(&query).await.unwrap();
        let live = [("handle", &*handle), ("offset", &offset), ("live", "true")];
        let rename = async {
            tokio::time::sleep(std::time::Duration::from_millis(300 + 500 * attempt)).await;
            let next = attempt + 1;
            let insert = format!("INSERT INTO tickets VALUES ({next} + 1, 'open')");
            scene.commit(&format!("ALTER TYPE status_{attempt} RENAME TO status_{next}; {insert}")).await
        };
        let (response, _) = tokio::try_join!(scene.ask("GET", &query, &live), rename).unwrap();
        assert!(matches!(response.status().as_u16(), 200 | 409), "{:?}", response.text().await);
    }
}
