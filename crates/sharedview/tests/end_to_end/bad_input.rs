//! What is wrong gets a refusal that says what to change, and disturbs nobody else.

use std::process::Command;

use anyhow::{Result, ensure};
use sv_checker::Query;
use sv_testbed::{Engine, EngineOptions, Postgres, PostgresOptions, engine_binary, eventually};

use crate::scene::{PATIENCE, Scene, TEAMS, visible_to};

/// Each query, and a word that its refusal must contain.
fn bad_queries() -> Vec<(Query, &'static str)> {
    let tasks = |predicate: &str| Query::new("tasks", predicate);
    let nested =
        (0..200).fold("true".to_owned(), |inner, _| format!("id IN (SELECT id FROM tasks WHERE {inner})"));
    vec![
        (Query::all("missing"), "missing"),
        (Query::all(""), "table"),
        (Query::all("tasks; DROP TABLE team_members"), "table"),
        (Query::all("\"tasks\0\""), ""),
        (Query::all("pg_catalog.pg_authid"), "pg_"),
        (Query::all("pg_authid"), "pg_authid"),
        (Query::all("information_schema.sql_features"), "information_schema"),
        (Query::all("keyless"), "primary key"),
        (Query::all("a_view"), "a_view"),
        (Query::all("unlogged"), "unlogged"),
        (Query::all("tasks").columns(&["id", "absent"]), "absent"),
        (Query::all("tasks").columns(&["title"]), "primary key"),
        (tasks("absent = 1"), "absent"),
        (tasks("id = "), ""),
        (tasks("id = 1; DROP TABLE team_members"), ""),
        (tasks("true) UNION SELECT 1, 1, rolpassword, 1 FROM pg_authid --"), ""),
        (tasks("true ORDER BY 1"), ""),
        (tasks("title IN (SELECT rolpassword FROM pg_authid)"), "pg_authid"),
        (tasks("title IN (SELECT rolpassword FROM pg_catalog.pg_authid)"), "pg_"),
        (tasks("pg_sleep(100) IS NULL"), "pg_sleep"),
        (tasks("title = now()::text"), "now"),
        (tasks("id IN (SELECT id FROM missing)"), "missing"),
        (tasks("id IN (SELECT id FROM tasks LIMIT 1)"), "limit"),
        (tasks("id IN (SELECT team_id FROM team_members WHERE user_id < tasks.id)"), ""),
        (tasks("id IN (SELECT team_id, user_id FROM team_members)"), "column"),
        (tasks("id"), "boolean"),
        (tasks("id = 'seven'"), "seven"),
        (tasks("title = 7"), "text"),
        (tasks("id = $1"), "1"),
        (tasks("id = $1").param("1 OR true"), "1 or true"),
        (tasks("title = $1").param("a\0b"), ""),
        (tasks(&nested), ""),
        (tasks(&format!("{}true{}", "(".repeat(5000), ")".repeat(5000))), ""),
        (tasks(&format!("{}true", "NOT ".repeat(8000))), ""),
        (tasks(&format!("id = 1{}", "-1".repeat(15_000))), ""),
    ]
}

async fn refused(response: reqwest::Response, word: &str) -> Result<()> {
    let (status, body) = (response.status(), response.text().await?);
    let explains = body.len() > 20 && body.to_lowercase().contains(word);
    ensure!(
        status.is_client_error() && explains,
        "wanted a 4xx that mentions {word:?}, got {status}: {body:.300}"
    );
    Ok(())
}

#[tokio::test]
async fn bad_requests_are_refused_and_disturb_nobody() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    let unfit = "CREATE TABLE keyless (id int); CREATE VIEW a_view AS SELECT 1 AS id;
        CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY)";
    scene.commit(unfit).await?;
    let good = visible_to(1);
    scene.follow(&good).await?;
    let mut failures = Vec::new();
    for (query, word) in bad_queries() {
        let outcome = refused(scene.ask("GET", &query, &[("offset", "-1")]).await?, word).await;
        failures.extend(outcome.err().map(|error| format!("{:.200}: {error}", format!("{query:?}"))));
    }
    let ((handle, offset), (foreign, _)) = (scene.place(&good).await?, scene.place(&visible_to(2)).await?);
    let bad_parameters: [(&[(&str, &str)], &str); 11] = [
        (&[], "offset"),
        (&[("offset", &offset)], "handle"),
        (&[("offset", "soon"), ("handle", &handle)], "offset"),
        (&[("offset", "-2"), ("handle", &handle)], "offset"),
        (&[("offset", "99999999999999999999999_0"), ("handle", &handle)], "offset"),
        (&[("offset", "9000000000000000_0"), ("handle", &handle)], ""),
        (&[("offset", "1_0"), ("handle", &handle)], "must-refetch"),
        (&[("offset", &offset), ("handle", &foreign)], ""),
        (&[("offset", &offset), ("handle", "é-nonsense")], ""),
        (&[("offset", "-1"), ("replica", "some")], "replica"),
        (&[("offset", "-1"), ("subset__limit", "1")], "subset"),
    ];
    for (parameters, word) in bad_parameters {
        let outcome = refused(scene.ask("GET", &good, parameters).await?, word).await;
        failures.extend(outcome.err().map(|error| format!("{parameters:?}: {error}")));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));

    // Text that would be SQL if it were pasted into a statement is only a value.
    let hostile = "x'); DROP TABLE team_members; --\\";
    scene.follow(&Query::new("tasks", "title = $1").param(hostile)).await?;
    scene.commit_for_all(&format!("UPDATE tasks SET title = $${hostile}$$ WHERE id = 10")).await?;
    // The engine must not have made the application's own writes to the refused table fail.
    scene.commit("INSERT INTO keyless VALUES (1); UPDATE keyless SET id = 2").await?;
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn it_needs_a_secret_or_to_be_told_that_it_has_none() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, sv_testbed::Scratch::new("secret")?);
    let mut command = Command::new(engine_binary()?);
    command.args(["serve", "--listen", "127.0.0.1:0", "--database-url", &postgres.url(), "--data-dir"]);
    let mut process = sv_testbed::Process::spawn(command.arg(folder.join("data")), &folder.join("log"))?;
    let ended = || std::future::ready(process.exit_status().ok_or(anyhow::anyhow!("it runs")));
    assert!(!eventually("a refusal to start", PATIENCE, ended).await?.success());
    assert!(std::fs::read_to_string(folder.join("log"))?.contains("--insecure"));

    postgres.execute(TEAMS).await?;
    let options = EngineOptions::default()
        .flag("--database-url", postgres.url())
        .flag("--secret", "hunter2-sixteen-bytes");
    let engine = Engine::start_with(options).await?;
    for (secret, status) in [("", 401), ("&secret=hunter", 401), ("&secret=hunter2-sixteen-bytes", 200)] {
        assert_eq!(engine.get(&format!("/v1/shape?table=tasks&offset=-1{secret}")).await?.0, status);
    }
    assert!(!engine.log().contains("hunter2") && !engine.log().contains(":password@"));
    Ok(())
}

/// Whether it exits or waits for the fix, it must name it, and must not call itself healthy.
async fn names_the_fix(url: &str, fix: &str) -> Result<()> {
    let engine = Engine::spawn(EngineOptions::default().flag("--database-url", url))?;
    let named = || async {
        ensure!(engine.log().to_lowercase().contains(fix), "{}", engine.log());
        Ok(())
    };
    eventually(fix, PATIENCE, named).await?;
    ensure!(!matches!(engine.get("/v1/health").await, Ok((200, _))), "it calls itself healthy");
    Ok(())
}

#[tokio::test]
async fn a_misconfigured_database_gets_a_message_with_the_fix() -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions::default().set("wal_level", "replica")).await?;
    names_the_fix(&postgres.url(), "wal_level = logical").await?;
    postgres.set("wal_level", "logical");
    postgres.restart().await?;
    postgres.execute("CREATE ROLE plain LOGIN PASSWORD 'password'").await?;
    names_the_fix(&postgres.url().replacen("postgres:password", "plain:password", 1), "alter role").await
}
