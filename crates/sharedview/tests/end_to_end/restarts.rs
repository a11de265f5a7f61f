//! The engine or the source dies, or comes back with less than it had.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use sv_checker::{Refetches, Transport, now};
use sv_testbed::{EngineOptions, Scratch};
use tokio::time::sleep;

use crate::scene::{Scene, TEAMS, header, visible_to};

const TOUCH: &str = "UPDATE tasks SET title = md5(random()::text)";
const JOIN: &str = "INSERT INTO team_members VALUES (2, 1)";
const LEAVE: &str = "DELETE FROM team_members WHERE (team_id, user_id) = (2, 1)";

fn copy(from: &Path, to: &Path) -> Result<()> {
    let _ = std::fs::remove_dir_all(to);
    ensure!(Command::new("cp").arg("-pR").arg(from).arg(to).status()?.success());
    Ok(())
}

/// Folders as they were at one moment.
struct Backup(Vec<(PathBuf, Scratch)>);

impl Backup {
    fn of(folders: &[&Path]) -> Result<Backup> {
        let save = |folder: &&Path| {
            let saved = Scratch::new("backup")?;
            copy(folder, &saved.join("data")).map(|()| (folder.to_path_buf(), saved))
        };
        folders.iter().map(save).collect::<Result<_>>().map(Backup)
    }

    fn restore(&self) -> Result<()> {
        self.0.iter().try_for_each(|(folder, saved)| copy(&saved.join("data"), folder))
    }

    /// Kills everything, and restores a database whose log then grows past the positions that clients saw.
    async fn fork_history(&self, scene: &mut Scene) -> Result<()> {
        scene.finish_history().await?;
        scene.engine.kill();
        scene.postgres.crash();
        self.restore()?;
        scene.postgres.restart().await?;
        scene.commit("SELECT pg_drop_replication_slot('checker')").await?;
        scene.begin_history().await?;
        scene
            .commit("INSERT INTO tasks SELECT n, 6, 'filler' FROM generate_series(100, 5000) n")
            .await
            .map(drop)
    }
}

/// Two clients that follow all along, and one that synced at the start and comes back at the end.
async fn scene(options: EngineOptions) -> Result<Scene> {
    let mut scene = Scene::start_with(TEAMS, options).await?;
    scene.follow(&visible_to(1)).await?;
    let absent = scene.synced(&visible_to(1), Transport::LongPoll).await?;
    scene.clients.add_later(absent, Duration::from_secs(3600));
    scene.commit_for_all(TOUCH).await?;
    Ok(scene)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_resume_after_kills_under_writes_with_no_refetch() -> Result<()> {
    let mut scene = scene(EngineOptions::default()).await?;
    let (source, from) = (scene.postgres.connect().await?, now());
    let writing = async {
        for sql in [JOIN, TOUCH, LEAVE, "UPDATE tasks SET project_id = project_id % 6 + 1"].iter().cycle() {
            source.batch_execute(sql).await?;
            sleep(Duration::from_millis(10)).await;
        }
        anyhow::Ok(())
    };
    let killing = async {
        for (user, lifetime) in (2..).zip([700, 0, 30, 1500, 100, 400]) {
            scene.clients.add(scene.nodes.client(&visible_to(user), Transport::Sse));
            sleep(Duration::from_millis(lifetime)).await;
            scene.engine.restart().await?;
        }
        anyhow::Ok(())
    };
    tokio::select! { outcome = writing => outcome?, outcome = killing => outcome? }
    scene.excuse(from, Refetches::None);
    // The writer's last statement may still be on its way.
    source.batch_execute("").await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// Its first sync read no project and no task, yet its resume needs their history.
#[tokio::test]
async fn a_client_whose_view_was_empty_resumes_into_tables_it_never_read() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    let absent = scene.synced(&visible_to(7), Transport::LongPoll).await?;
    scene.engine.kill();
    let history = [
        "INSERT INTO team_members VALUES (3, 7)",
        TOUCH,
        "UPDATE team_projects SET project_id = 6 WHERE team_id = 3",
        TOUCH,
    ];
    for sql in history {
        scene.commit(sql).await?;
    }
    scene.engine.restart().await?;
    scene.clients.add(absent);
    assert_eq!(scene.judge().await?.changes, 25);
    Ok(())
}

#[tokio::test]
async fn an_emptied_data_directory_refuses_old_offsets() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    scene.engine.wipe()?;
    scene.commit(JOIN).await?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);
    assert_eq!(scene.judge().await?.refetches, 3);
    Ok(())
}

#[tokio::test]
async fn an_old_data_directory_does_not_pass_missing_history_off_as_no_changes() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    scene.engine.kill();
    let backup = Backup::of(&[&scene.engine.data_dir()])?;
    scene.engine.restart().await?;
    scene.commit_for_all(JOIN).await?;
    // Time for the slot to be acknowledged past it.
    sleep(Duration::from_secs(3)).await;
    scene.engine.kill();
    backup.restore()?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn an_offset_past_retention_is_refused_without_disturbing_other_clients() -> Result<()> {
    let scene = scene(EngineOptions::default().flag("--retention", "2s")).await?;
    for sql in [JOIN, LEAVE].iter().cycle().take(40) {
        scene.commit_for_all(sql).await?;
        sleep(Duration::from_millis(200)).await;
    }
    // The absent client returns within `judge`, so only a refetch from now on is excused.
    scene.excuse(now(), Refetches::All);
    assert!(scene.judge().await?.refetches <= 1);
    Ok(())
}

#[tokio::test]
async fn a_crash_of_the_source_costs_no_refetch() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    for sql in [JOIN, LEAVE] {
        scene.commit(sql).await?;
        scene.postgres.crash();
        scene.postgres.restart().await?;
        scene.commit_for_all(TOUCH).await?;
    }
    scene.excuse(from, Refetches::None);
    scene.judge().await.map(drop)
}

#[tokio::test]
async fn a_dropped_slot_starts_a_new_epoch() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    scene.engine.kill();
    scene.commit(JOIN).await?;
    let drop =
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name <> 'checker'";
    sv_testbed::eventually("the slot", crate::scene::PATIENCE, || scene.commit(drop)).await?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);
    assert_eq!(scene.judge().await?.refetches, 3);
    Ok(())
}

/// The restored database has the same system id, timeline and slot, and writes past the old positions.
#[tokio::test]
async fn a_restored_database_is_not_mistaken_for_the_one_that_clients_saw() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    scene.postgres.stop().await;
    let backup = Backup::of(&[scene.postgres.data_dir()])?;
    scene.postgres.restart().await?;
    scene.commit_for_all(JOIN).await?;
    backup.fork_history(&mut scene).await?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::All);
    assert_eq!(scene.judge().await?.refetches, 3);
    Ok(())
}

async fn refetch_reason(scene: &Scene, (handle, offset): &(String, String)) -> Result<String> {
    let response = scene.ask("GET", &visible_to(1), &[("handle", handle), ("offset", offset)]).await?;
    ensure!(response.status() == 409, "{}", response.status());
    header(&response, "sharedview-refetch-reason")
}

/// Every disk goes back to one moment, so only the clients remember what was undone. The one that has been
/// away since before that moment has lost nothing.
#[tokio::test]
async fn clients_refetch_what_a_restore_of_both_the_database_and_the_engine_undid() -> Result<()> {
    let (mut scene, from) = (Scene::start(TEAMS).await?, now());
    scene.follow(&visible_to(1)).await?;
    // Outside the record, since the checker judges a stream by one history.
    let (handle, offset) = scene.place(&visible_to(1)).await?;
    scene.engine.kill();
    scene.postgres.stop().await;
    let backup = Backup::of(&[scene.postgres.data_dir(), &scene.engine.data_dir()])?;
    scene.postgres.restart().await?;
    scene.engine.restart().await?;
    scene.commit_for_all(JOIN).await?;
    let undone = scene.place(&visible_to(1)).await?;
    backup.fork_history(&mut scene).await?;
    // The engine never meets the incarnation that reused the positions.
    scene.postgres.crash();
    scene.postgres.restart().await?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(refetch_reason(&scene, &undone).await?, "restored");
    let resumed = scene.ask("GET", &visible_to(1), &[("handle", &handle), ("offset", &offset)]).await?;
    assert_ne!(header(&resumed, "electric-handle")?, handle);
    assert_eq!(resumed.text().await?.matches(r#""operation":"update""#).count(), 10);
    scene.excuse(from, Refetches::All);
    assert_eq!(scene.judge().await?.refetches, 2);
    Ok(())
}

/// The same, but the database loses nothing. That is a power cut, in which the engine's disk lost all that it
/// had broadcast, and the slot was not acknowledged.
#[tokio::test]
async fn clients_that_are_ahead_of_the_saved_log_resume_if_the_database_lost_nothing() -> Result<()> {
    let (mut scene, from) = (scene(EngineOptions::default()).await?, now());
    scene.engine.kill();
    scene.postgres.crash();
    let backup = Backup::of(&[&scene.postgres.data_dir().join("pg_replslot"), &scene.engine.data_dir()])?;
    scene.postgres.restart().await?;
    scene.engine.restart().await?;
    scene.commit_for_all(JOIN).await?;
    scene.engine.kill();
    scene.postgres.crash();
    backup.restore()?;
    scene.postgres.restart().await?;
    scene.engine.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(from, Refetches::None);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// Postgres is put back with its memory, and the engine with its disk, to the moment of the kill. Nothing is left
/// of what that undid but a client with the old handle and a later offset, so the test has no need to run it.
#[tokio::test]
async fn a_client_refetches_what_a_snapshot_of_memory_undid() -> Result<()> {
    for restarts in [false, true] {
        let (mut scene, backup) = (Scene::start(TEAMS).await?, Scratch::new("backup")?);
        let (handle, offset) = scene.place(&visible_to(1)).await?;
        scene.engine.kill();
        copy(&scene.engine.data_dir(), &backup.join("data"))?;
        copy(&backup.join("data"), &scene.engine.data_dir())?;
        let reused = scene.commit(TOUCH).await?;
        if restarts {
            scene.postgres.stop().await;
            scene.postgres.restart().await?;
        }
        scene.engine.restart().await?;
        assert_eq!(refetch_reason(&scene, &(handle.clone(), format!("{reused}_0"))).await?, "restored");
        let place = [("handle", &*handle), ("offset", &offset)];
        let resumed = scene.ask("GET", &visible_to(1), &place).await?;
        assert_eq!(resumed.text().await?.matches(r#""operation":"update""#).count(), 10);
    }
    Ok(())
}

#[tokio::test]
async fn a_client_may_keep_its_first_handle_through_kills() -> Result<()> {
    let mut scene = Scene::start(TEAMS).await?;
    let (handle, _) = scene.place(&visible_to(1)).await?;
    for _ in 0..2 {
        scene.engine.restart().await?;
        scene.assert_handle_stands(&handle).await?;
    }
    Ok(())
}

/// A 400 stops a client for good, so it is kept for offsets that no restore explains.
#[tokio::test]
async fn an_offset_however_far_beyond_the_log_is_a_refetch_unless_no_log_has_it() -> Result<()> {
    let scene = Scene::start(TEAMS).await?;
    let ((handle, _), head) = (scene.place(&visible_to(1)).await?, scene.commit("").await?);
    let beyond = |bytes: u64| format!("{}_0", head + bytes);
    let place = [("handle", &*handle), ("offset", &beyond(1 << 63))];
    assert_eq!(scene.ask("GET", &visible_to(1), &place).await?.status(), 400);
    for undone in [512 << 20, 2 << 30, 1 << 50] {
        assert_eq!(refetch_reason(&scene, &(handle.clone(), beyond(undone))).await?, "restored");
    }
    Ok(())
}
