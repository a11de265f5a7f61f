//! `sharedview dev`, and `sharedview status` of one process.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use sv_testbed::{Postgres, PostgresOptions, Process, Scratch, eventually, free_port};

use crate::channel::upgrade;
use crate::client::{Client, PATIENCE};
use crate::mistakes::{KEY, as_user_1};
use crate::program::run;
use crate::{TASKS, World, ids};

/// Runs a command that is, or leads to, `sharedview dev`, until it says that it is ready. Its log is `dev.log`.
pub async fn start(
    command: &mut Command,
    postgres: &Postgres,
    folder: &Scratch,
) -> Result<(Process, Client)> {
    let (port, log) = (free_port()?, folder.join("dev.log"));
    fs::write(&log, "")?;
    // The default port is the only thing that tests cannot share.
    command.env("DATABASE_URL", postgres.url()).env("SHAREDVIEW_LISTEN", format!("127.0.0.1:{port}"));
    let process = Process::spawn(command.current_dir(folder.path()), &log)?;
    let is_ready = async || {
        let said = fs::read_to_string(&log)?;
        ensure!(said.contains(&format!("ready at http://127.0.0.1:{port}")), "{said}");
        Ok(())
    };
    eventually("dev to be ready", PATIENCE, is_ready).await?;
    Ok((process, Client::new(port)))
}

#[tokio::test]
async fn dev_serves_with_no_flag_but_not_to_pages_of_other_sites() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("dev")?);
    postgres.execute(TASKS).await?;
    let (_dev, client) =
        start(Command::new(env!("CARGO_BIN_EXE_sharedview")).arg("dev"), &postgres, &folder).await?;
    let path = "/v1/shape?table=tasks&offset=-1";
    assert_eq!(ids(&client.get(path).await.messages()), [1, 2]);
    assert_eq!(fs::read_to_string(folder.join("sharedview-data/.gitignore"))?, "*\n");

    for (header, value, status) in [
        ("origin", "http://localhost:5173", 200),
        ("origin", "https://app.localhost", 200),
        ("origin", "http://[::1]:8080", 200),
        ("host", "127.0.0.1:3000", 200),
        ("origin", "https://example.com", 403),
        ("origin", "http://localhost.example.com", 403),
        ("origin", "http://127.0.0.1.example.com", 403),
        ("origin", "null", 403),
        ("host", "rebound.example.com:3000", 403),
    ] {
        assert_eq!(client.with(header, value).get(path).await.status, status, "{header}: {value}");
    }
    // A page can have the browser ask with no `Origin`, and would then read the response from the browser's cache.
    assert!(client.get(path).await.header("cache-control").contains("no-store"));
    for (site, status) in [("cross-site", 403), ("same-site", 200)] {
        let unreadable = client.with("sec-fetch-mode", "no-cors").with("sec-fetch-site", site);
        assert_eq!(unreadable.get(path).await.status, status);
    }
    assert!(upgrade(&client.with("origin", "http://localhost:5173")).await.is_ok());
    assert_eq!(upgrade(&client.with("origin", "https://example.com")).await.err(), Some(403));
    Ok(())
}

#[tokio::test]
async fn dev_leaves_no_slot_even_if_it_is_killed() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("max_slot_wal_keep_size", -1)).await?;
    let (folder, database) = (Scratch::new("dev")?, postgres.connect().await?);
    postgres.execute(TASKS).await?;
    for (before, rows) in [("", &[1, 2][..]), ("DELETE FROM tasks WHERE id = 2", &[1])] {
        postgres.execute(before).await?;
        let (dev, client) =
            start(Command::new(env!("CARGO_BIN_EXE_sharedview")).arg("dev"), &postgres, &folder).await?;
        assert_eq!(ids(&client.get("/v1/shape?table=tasks&offset=-1").await.messages()), rows);
        drop(dev);
        eventually("the slot to go", PATIENCE, async || {
            ensure!(database.query("SELECT FROM pg_replication_slots", &[]).await?.is_empty());
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn dev_neither_waits_for_the_slot_of_a_running_serve_nor_drops_that_of_a_stopped_one() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("dev")?);
    postgres.execute(TASKS).await?;
    let (url, database) = (postgres.url(), postgres.connect().await?);
    let until_slot = async |is_active: bool| {
        let slot = "SELECT FROM pg_replication_slots WHERE active = $1 AND NOT temporary";
        let is_so = async || {
            ensure!(database.query(slot, &[&is_active]).await?.len() == 1);
            Ok(())
        };
        eventually("the slot", PATIENCE, is_so).await
    };
    let (port, log) = (free_port()?, folder.join("serve.log"));
    let mut serve = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    serve.args(["serve", "--insecure", "--database-url", &url, "--listen", &format!("127.0.0.1:{port}")]);
    let serve = Process::spawn(serve.current_dir(folder.path()), &log)?;
    let is_ready = async || {
        ensure!(fs::read_to_string(&log)?.contains("listening"));
        ensure!(Client::new(port).get("/v1/health").await.status == 200);
        Ok(())
    };
    eventually("serve to be ready", PATIENCE, is_ready).await?;
    let mut dev = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    let refusal = start(dev.args(["dev", "--data-dir", "other"]), &postgres, &folder);
    let is_refused = async || {
        ensure!(fs::read_to_string(folder.join("dev.log"))?.contains("give `dev` another --name"));
        Ok(())
    };
    tokio::select! {
        refused = eventually("a refusal", PATIENCE, is_refused) => refused?,
        started = refusal => panic!("{:?}", started.map(drop)),
    }

    drop(serve);
    until_slot(false).await?;
    let (dev, client) =
        start(Command::new(env!("CARGO_BIN_EXE_sharedview")).arg("dev"), &postgres, &folder).await?;
    assert_eq!(ids(&client.get("/v1/shape?table=tasks&offset=-1").await.messages()), [1, 2]);
    drop(dev);
    until_slot(false).await
}

#[tokio::test]
async fn serve_makes_an_unbounded_slot_only_if_told_to_and_goes_on_with_one() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("max_slot_wal_keep_size", -1)).await?;
    let (folder, database) = (Scratch::new("serve")?, postgres.connect().await?);
    for (flags, status, slots) in [(&[][..], 503, 0), (&["--unbounded-slot"], 200, 1), (&[], 200, 1)] {
        let (port, log) = (free_port()?, folder.join("serve.log"));
        fs::write(&log, "")?;
        let mut serve = Command::new(env!("CARGO_BIN_EXE_sharedview"));
        serve.args(["serve", "--insecure", "--database-url", &postgres.url()]).args(flags);
        serve.args(["--listen", &format!("127.0.0.1:{port}")]).current_dir(folder.path());
        let _serve = Process::spawn(&mut serve, &log)?;
        eventually("its verdict", PATIENCE, async || {
            let said = fs::read_to_string(&log)?;
            ensure!(said.contains("listening") && said.contains("SET max_slot_wal_keep_size"), "{said}");
            ensure!(said.contains("--unbounded-slot") == (slots == 0), "{said}");
            ensure!(Client::new(port).get("/v1/health").await.status == status);
            Ok(())
        })
        .await?;
        assert_eq!(database.query("SELECT FROM pg_replication_slots", &[]).await?.len(), slots);
    }
    Ok(())
}

#[tokio::test]
async fn dev_checks_the_tokens_of_named_shapes_with_no_secret() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("dev")?);
    postgres.execute(TASKS).await?;
    let shapes = "shapes.mine = { table = 'tasks', where = 'owner = $1', params = [{ claim = 'sub' }] }";
    fs::write(folder.join("shapes.toml"), shapes)?;
    let mut dev = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    let (_dev, client) =
        start(dev.args(["dev", "--shapes", "shapes.toml", "--jwt-secret", KEY]), &postgres, &folder).await?;
    let path = "/v1/shapes/mine?offset=-1";
    assert_eq!(client.get(path).await.status, 401);
    assert_eq!(ids(&as_user_1(&client)?.get(path).await.messages()), [1]);
    Ok(())
}

#[tokio::test]
async fn dev_applies_a_file_that_was_saved_before_its_migration() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("dev")?);
    postgres.execute(TASKS).await?;
    fs::write(folder.join("shapes.toml"), "shapes.all = { table = 'tasks' }")?;
    let mut dev = Command::new(env!("CARGO_BIN_EXE_sharedview"));
    let (_dev, client) =
        start(dev.args(["dev", "--shapes", "shapes.toml", "--jwt-secret", KEY]), &postgres, &folder).await?;
    fs::write(folder.join("shapes.toml"), "shapes.all = { table = 'tasks', where = 'NOT is_hidden' }")?;
    let is_refused = async || {
        ensure!(fs::read_to_string(folder.join("dev.log"))?.contains("the shapes stay as they were"));
        Ok(())
    };
    eventually("the refusal", PATIENCE, is_refused).await?;
    postgres.execute("ALTER TABLE tasks ADD is_hidden bool; UPDATE tasks SET is_hidden = id = 2").await?;
    let is_applied = async || {
        let page = as_user_1(&client)?.get("/v1/shapes/all?offset=-1").await;
        ensure!(page.status == 200 && ids(&page.messages()) == [1]);
        Ok(())
    };
    eventually("the new shape", PATIENCE, is_applied).await
}

#[tokio::test]
async fn dev_keeps_to_this_machine_and_ends_with_the_fix_for_its_database() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("wal_level", "replica")).await?;
    let url = postgres.url();
    for (arguments, advice) in [
        (&["--database-url", &url][..], "ALTER SYSTEM SET wal_level = logical"),
        (&["--database-url", &url, "--listen", "0.0.0.0:3000"], "only on loopback"),
        (&["--database-url", &url, "--nats", "nats://127.0.0.1:1"], "one process"),
        (&["--database-url", "postgres://192.0.2.1/app"], "the one on 192.0.2.1"),
        (&["--database-url", "postgres://localhost,192.0.2.1/app"], "the one on 192.0.2.1"),
        (&["--database-url", "postgres://localhost/app?host=192.0.2.1"], "the one on 192.0.2.1"),
    ] {
        let (succeeded, said) = run(&[&["dev"], arguments].concat());
        assert!(!succeeded && said.contains(advice), "{arguments:?}: {said}");
    }
    Ok(())
}

#[tokio::test]
async fn status_shows_a_single_process_to_whoever_has_its_secret() -> Result<()> {
    let secret = "sixteen-bytes-long";
    let world = World::new(TASKS, &["--secret", secret]).await;
    assert_eq!(world.shape(&format!("table=tasks&offset=-1&secret={secret}")).await.status, 200);
    let url = world.engine.url();

    let (succeeded, table) = run(&["status", "--url", &url, "--secret", secret]);
    assert!(succeeded && table.contains("ingest*,store,serve") && table.contains("256/256"), "{table}");
    let address = url.trim_start_matches("http://");
    let (_, json) = run(&["status", "--listen", address, "--secret", secret, "--json"]);
    let nodes: serde_json::Value = serde_json::from_str(&json)?;
    assert!(nodes[0]["state"] == "active" && nodes[0]["address"] == address, "{json}");
    assert!(nodes[0]["position"].is_u64() && nodes[0]["subscriptions"].is_u64(), "{json}");

    for (arguments, advice) in
        [(["--url", &url], "give its --secret"), (["--listen", "127.0.0.1:1"], "--nats")]
    {
        let (succeeded, said) = run(&[&["status"], &arguments[..]].concat());
        assert!(!succeeded && said.contains(advice), "{said}");
    }
    Ok(())
}
