//! A second single process on the same database stands by, and takes over.

use std::time::Duration;

use anyhow::Result;
use sv_checker::{Capture, Refetches, Transport, now};
use sv_testbed::{Engine, EngineOptions, Postgres};
use tokio::time::sleep;

use crate::scene::{Scene, TEAMS, TOUCH, answers, logs, under_writes, visible_to};

/// This is twice as long as a standby waits before it evicts a silent leader.
const EVICTION: Duration = Duration::from_secs(6);

#[derive(PartialEq)]
enum Directory {
    Shared,
    Separate,
}

/// An engine and its standby. Clients ask either: two follow all along, and one comes back at the end.
async fn pair(directory: Directory) -> Result<(Scene, Engine)> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let first = Engine::start(&postgres.url()).await?;
    let data_dir = (directory == Directory::Shared).then(|| first.data_dir());
    let second = Engine::spawn(EngineOptions { data_dir, ..first.options.clone() })?;
    stands_by(&second).await?;
    let mut scene = Scene::around(vec![first.url(), second.url()], first, postgres, capture)?;
    scene.follow(&visible_to(1)).await?;
    let absent = scene.synced(&visible_to(1), Transport::LongPoll).await?;
    scene.clients.add_later(absent, Duration::from_secs(3600));
    scene.commit_for_all(TOUCH).await?;
    Ok((scene, second))
}

async fn stands_by(engine: &Engine) -> Result<()> {
    answers(engine, 202, r#""standby""#).await?;
    logs(engine, "standing by").await?;
    assert_eq!(engine.metric("sharedview_standby").await?, 1.0);
    assert_eq!(engine.get("/v1/shape?table=tasks&offset=-1").await?.0, 503);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn processes_that_share_a_directory_replace_each_other_with_no_refetch() -> Result<()> {
    let ((mut scene, mut second), from) = (pair(Directory::Shared).await?, now());
    let first = &mut scene.engine;
    under_writes(&scene.postgres, async {
        assert!(first.stop().await?.success());
        let ended = now();
        second.wait_until_healthy().await?;
        println!("took over {} ms after a stop", (now() - ended) / 1000);

        first.respawn()?;
        stands_by(first).await?;
        let ended = now();
        second.kill();
        first.wait_until_healthy().await?;
        println!("took over {} ms after a kill", (now() - ended) / 1000);

        // A paused process could write to the directory again, so it keeps it.
        second.respawn()?;
        stands_by(&second).await?;
        first.pause();
        sleep(EVICTION).await;
        stands_by(&second).await?;
        first.resume();
        first.wait_until_healthy().await?;
        assert!(second.stop().await?.success());
        Ok(())
    })
    .await?;
    scene.excuse(from, Refetches::None);
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_command_again_waits_for_the_port_too() -> Result<()> {
    let (mut scene, from) = (Scene::start(TEAMS).await?, now());
    scene.follow(&visible_to(1)).await?;
    let mut second = scene.engine.twin()?;
    logs(&second, "standing by").await?;
    under_writes(&scene.postgres, async {
        scene.engine.kill();
        second.wait_until_healthy().await
    })
    .await?;
    scene.excuse(from, Refetches::None);
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test]
async fn a_process_that_could_not_take_over_does_not_claim_to_stand_by() -> Result<()> {
    let scene = Scene::start(TEAMS).await?;
    let options = EngineOptions { data_dir: Some(scene.engine.data_dir()), ..EngineOptions::default() };
    let url = scene.postgres.url().replace("//postgres:", "//nobody:");
    answers(&Engine::spawn(options.flag("--database-url", url))?, 503, "password authentication failed").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_process_is_replaced_and_does_not_take_the_slot_back() -> Result<()> {
    let ((mut scene, mut second), from) = (pair(Directory::Separate).await?, now());
    let first = &mut scene.engine;
    under_writes(&scene.postgres, async {
        // Postgres ends the paused process's walsender after `wal_sender_timeout`.
        first.pause();
        second.wait_until_healthy().await?;
        first.resume();
        stands_by(first).await
    })
    .await?;
    // The clients that were connected to the first process must leave it to hear of this.
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);

    under_writes(&scene.postgres, async {
        sleep(EVICTION).await;
        Ok(())
    })
    .await?;
    assert_eq!(scene.engine.metric("sharedview_ingest_evictions_total").await?, 0.0);
    assert_eq!(second.metric("sharedview_ingest_epochs_total").await?, 1.0);
    stands_by(&scene.engine).await?;

    // The first process's log has a hole now, which it must not pass off as no changes.
    let from = now();
    second.kill();
    scene.engine.wait_until_healthy().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);
    assert_eq!(scene.judge().await?.refetches, 5);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_process_whose_walsender_sends_notices_is_replaced_as_soon() -> Result<()> {
    let postgres = Postgres::start().await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(owner).await?;
    let first = Engine::start(&postgres.url().replace("//postgres:", "//app:")).await?;
    let mut second = Engine::spawn(EngineOptions { data_dir: None, ..first.options.clone() })?;
    stands_by(&second).await?;
    first.pause();
    // Postgres would end that walsender only after a minute.
    logs(&second, "ending the walsender that holds the slot").await?;
    second.wait_until_healthy().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_with_a_mistake_in_a_flag_exits_instead_of_standing_by() -> Result<()> {
    let postgres = Postgres::start().await?;
    let first = Engine::start(&postgres.url()).await?;
    let mut options = EngineOptions { data_dir: Some(first.data_dir()), ..first.options.clone() };
    options.environment.push(("SHAREDVIEW_REFUSE_SCANS".into(), "true".into()));
    let second = Engine::spawn(options.flag("--allow-scan", "app.public.countries"))?;
    logs(&second, "app.public.countries").await?;
    assert!(!second.log().contains("standing by"));
    Ok(())
}
