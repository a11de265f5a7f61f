//! A migration that gives a shape's names to other columns or tables opens nothing until the operator confirms it.

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Postgres, eventually};
use tempfile::NamedTempFile;

use crate::TASKS;
use crate::client::PATIENCE;
use crate::shape_changes::{change, file_of, logs, rows, user, warns};
use crate::shape_deploys::{cluster, container, drop_slots, first_rows};

const SHAPES: &str = "
shapes.mine = { table = 'tasks', columns = 'id,title,body', where = 'owner = $1', params = [{ claim = 'sub' }] }
shapes.kept = { table = 'tasks', columns = 'id' }
";
const HIDDEN: &str = "ALTER TABLE tasks ADD notes text DEFAULT 'private', ADD body text, ADD reviewer int DEFAULT 1;
    CREATE TABLE drafts (LIKE tasks INCLUDING ALL); INSERT INTO drafts (id, owner, title) VALUES (1, 1, 'private')";

fn swap(one: &str, other: &str) -> String {
    [(one, "spare"), (other, one), ("spare", other)]
        .map(|(from, to)| format!("ALTER TABLE tasks RENAME {from} TO {to}"))
        .join(";")
}

async fn world() -> Result<(Postgres, NamedTempFile, Engine)> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TASKS}; {HIDDEN}")).await?;
    let (file, flags) = file_of(SHAPES)?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    Ok((postgres, file, engine))
}

/// Requires that no first sync succeeds before the refusal.
async fn is_refused(engine: &Engine) -> Result<()> {
    eventually("the refusal", PATIENCE, async || {
        engine.get("/v1/health").await?;
        let page = user(engine).get("/v1/shapes/mine?offset=-1").await;
        assert_ne!(page.status, 200, "{}", page.text());
        ensure!(page.text().contains("a migration has given a name"), "{}", page.text());
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_reused_name_is_refused_until_the_migration_is_undone() -> Result<()> {
    let tables = "ALTER TABLE tasks RENAME TO spare; ALTER TABLE drafts RENAME TO tasks; ALTER TABLE spare RENAME TO drafts";
    for migration in [&swap("title", "notes"), &swap("owner", "reviewer"), tables] {
        // The first time, no client has had the engine follow the table.
        let (postgres, _file, engine) = world().await?;
        for _ in 0..2 {
            postgres.execute(migration).await?;
            is_refused(&engine).await?;
            postgres.execute(migration).await?;
            assert_eq!(first_rows(&engine).await?, [1]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_hidden_column_stays_hidden_through_several_migrations() -> Result<()> {
    let (postgres, _file, engine) = world().await?;
    assert_eq!(first_rows(&engine).await?, [1]);
    for step in ["DROP title", "RENAME notes TO title"] {
        postgres.execute(&format!("ALTER TABLE tasks {step}")).await?;
    }
    warns(&engine, "is now the column that was `notes`").await?;
    postgres.execute(&swap("title", "body")).await?;
    is_refused(&engine).await?;
    assert_eq!(eventually("rows", PATIENCE, || rows(&engine, "kept")).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_name_may_pass_to_something_new_or_visible() -> Result<()> {
    let (postgres, _file, engine) = world().await?;
    for migration in [
        &swap("title", "body"),
        "ALTER TABLE tasks ADD new text; ALTER TABLE tasks DROP title; ALTER TABLE tasks RENAME new TO title",
        &swap("notes", "reviewer"),
        "CREATE TABLE new (LIKE tasks INCLUDING ALL); INSERT INTO new TABLE tasks; DROP TABLE tasks; ALTER TABLE new RENAME TO tasks",
    ] {
        postgres.execute(migration).await?;
        assert_eq!(first_rows(&engine).await?, [1], "{migration}");
    }
    Ok(())
}

#[tokio::test]
async fn a_swap_while_the_engine_is_down_outlasts_the_log_and_other_changes_of_the_file() -> Result<()> {
    let (postgres, file, mut engine) = world().await?;
    // A signal from before the migration confirms nothing, although each new log is given it again.
    change(&engine, &file, SHAPES)?;
    let (client, kept) =
        (postgres.connect().await?, "SELECT FROM sharedview.facts WHERE message ~ 'is_repeated'");
    eventually("the signal", PATIENCE, async || Ok(client.query_one(kept, &[]).await?)).await?;
    engine.stop().await?;
    postgres.execute(&swap("title", "notes")).await?;
    for keeps_log in [false, true, false] {
        if !keeps_log {
            engine.wipe()?;
            drop_slots(&postgres).await?;
        }
        engine.respawn()?;
        is_refused(&engine).await?;
        engine.wait_until_healthy().await?;
        engine.stop().await?;
    }
    engine.restart().await?;
    let longer = format!("{SHAPES}shapes.added.table = 'drafts'");
    change(&engine, &file, &longer)?;
    logs(&engine, "a new file of shapes is in force").await?;
    eventually("the new shape", PATIENCE, || rows(&engine, "added")).await?;
    is_refused(&engine).await?;
    change(&engine, &file, &longer)?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_node_that_starts_after_the_swap_serves_only_a_new_definition() -> Result<()> {
    let (postgres, cluster) = cluster().await?;
    postgres.execute(HIDDEN).await?;
    drop(container(&cluster, SHAPES).await?);
    postgres.execute(&swap("title", "notes")).await?;
    let (_file, same) = container(&cluster, &format!("revision = 1{SHAPES}")).await?;
    is_refused(&same).await?;
    let (_file, changed) =
        container(&cluster, &format!("revision = 2{}", SHAPES.replace(",body", ""))).await?;
    assert_eq!(first_rows(&changed).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_restore_renumbers_columns_and_neither_begins_nor_ends_a_refusal() -> Result<()> {
    for is_swapped in [false, true] {
        let (postgres, _file, mut engine) = world().await?;
        postgres.execute("ALTER TABLE tasks DROP title; ALTER TABLE tasks ADD title text").await?;
        assert_eq!(first_rows(&engine).await?, [1]);
        if is_swapped {
            postgres.execute(&swap("title", "notes")).await?;
            let (client, kept) =
                (postgres.connect().await?, "SELECT FROM sharedview.facts WHERE message ~ 'meant'");
            eventually("the record", PATIENCE, async || Ok(client.query_one(kept, &[]).await?)).await?;
        }
        engine.stop().await?;
        drop_slots(&postgres).await?;
        let copy = "pg_dump -f dump postgres && psql -d template1 -c 'DROP DATABASE postgres WITH (FORCE)' \
            -c 'CREATE DATABASE postgres' && psql -f dump";
        assert_eq!(postgres.shell(copy).await?, [""; 0]);
        engine.restart().await?;
        match is_swapped {
            true => is_refused(&engine).await?,
            false => assert_eq!(first_rows(&engine).await?, [1]),
        }
    }
    Ok(())
}
