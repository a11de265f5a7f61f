//! A node empties and deletes files in its `--data-dir`, so it takes only a directory that is empty or its own.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use sv_testbed::{Engine, EngineOptions, Postgres, Scratch, eventually};

use crate::client::PATIENCE;
use crate::options;

#[tokio::test]
async fn a_directory_that_holds_other_files_is_refused_and_left_as_it_is() -> Result<()> {
    let files = "lock log/20261231.log store/rows/orders.csv store/format node-id addresses rival README";
    for file in files.split(' ') {
        let scratch = Scratch::new("project")?;
        let path = scratch.join("project").join(file);
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(&path, "the application's")?;
        let flags = options(&["--database-url", "postgres://127.0.0.1:1/none"]);
        let engine = Engine::spawn(EngineOptions { data_dir: Some(scratch.join("project")), ..flags })?;
        let outcome = async || {
            let is_decided = |log: &String| log.contains("give an empty") || log.contains("listening");
            Some(engine.log()).filter(is_decided).context("it is starting")
        };
        let log = eventually("a start or a refusal", PATIENCE, outcome).await?;
        assert!(!log.contains("listening"), "{file}: {log}");
        assert_eq!(fs::read_to_string(&path)?, "the application's");
        assert_eq!(fs::read_dir(scratch.join("project"))?.count(), 1);
    }
    Ok(())
}

#[tokio::test]
async fn a_fresh_mount_is_taken_and_so_is_a_directory_of_an_earlier_build() -> Result<()> {
    let (postgres, scratch) = (Postgres::start().await?, Scratch::new("mount")?);
    let mount = scratch.join("mount");
    fs::create_dir_all(mount.join("lost+found"))?;
    let flags = options(&["--database-url", &postgres.url()]);
    let mut engine = Engine::start_with(EngineOptions { data_dir: Some(mount.clone()), ..flags }).await?;
    engine.stop().await?;
    // Earlier builds left no mark.
    fs::remove_file(mount.join("sharedview-data-dir"))?;
    fs::write(mount.join("shapes.toml"), "")?;
    engine.restart().await
}

/// An ingester of a cluster writes these again if its directory is emptied while it runs.
#[tokio::test]
async fn a_directory_that_was_emptied_under_a_running_node_is_taken() -> Result<()> {
    let (postgres, scratch) = (Postgres::start().await?, Scratch::new("emptied")?);
    let directory = scratch.join("data");
    fs::create_dir(&directory)?;
    fs::write(directory.join("addresses"), "14695981039346656037\n1099511628211\n")?;
    fs::write(directory.join("rival"), "server 1798849298143937")?;
    let flags = options(&["--database-url", &postgres.url()]);
    Engine::start_with(EngineOptions { data_dir: Some(directory), ..flags }).await.map(drop)
}

/// The doctor runs first there, and the engine would refuse a volume that held its output.
#[test]
fn the_compose_file_gives_the_engine_a_volume_of_its_own() {
    let (_, services) = include_str!("../../../../compose.yaml").split_once("\nservices:").unwrap();
    for service in services.split("\n\n") {
        let is_engine = service.starts_with("  sharedview:");
        assert_eq!(service.contains(r#""sharedview:/"#), is_engine, "{service}");
    }
}

#[tokio::test]
async fn a_process_whose_log_is_deleted_under_it_exits_and_can_start_again() -> Result<()> {
    let postgres = Postgres::start().await?;
    let mut engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await?;
    fs::rename(engine.data_dir().join("log"), engine.data_dir().join("gone"))?;
    let complaint = async || engine.log().find("was emptied while in use").context("it is still running");
    eventually("the process to give up", PATIENCE, complaint).await?;
    engine.restart().await
}

#[tokio::test]
async fn no_other_user_can_read_a_new_directory_or_one_that_was_left_open() -> Result<()> {
    let postgres = Postgres::start().await?;
    let mut engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await?;
    let directory = engine.data_dir().to_owned();
    let open_files = || {
        let found = Command::new("find").arg(&directory).args(["-perm", "/077"]).output().unwrap();
        String::from_utf8(found.stdout).unwrap()
    };
    assert_eq!(open_files(), "");
    engine.stop().await?;
    assert!(Command::new("chmod").args(["-R", "go+rX"]).arg(&directory).status()?.success());
    assert!(open_files().contains("/log/"));
    engine.restart().await?;
    assert_eq!(open_files(), "");
    Ok(())
}
