//! A transaction far larger than the engine's memory should be.

use anyhow::{Result, ensure};
use sv_checker::{Query, Refetches, now};
use sv_testbed::{EngineOptions, eventually};

use crate::scene::{PATIENCE, Scene, header};

const ROWS: usize = 1_000_000;
/// Less than the transaction's 430 MB.
const MEMORY: u64 = 400 << 20;

/// Reads a body of any size, and counts its inserts.
async fn count_inserts(mut response: reqwest::Response) -> Result<usize> {
    let (mut count, mut window) = (0, String::new());
    while let Some(chunk) = response.chunk().await? {
        window.push_str(std::str::from_utf8(&chunk)?);
        count += window.matches("\"insert\"").count();
        window.drain(..window.len().saturating_sub("\"insert".len()));
    }
    Ok(count)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_million_rows_pass_in_bounded_memory_and_nobody_sees_half() -> Result<()> {
    let mut scene = Scene::start("CREATE TABLE small (id int PRIMARY KEY)").await?;
    // Made after the checker began, which therefore does not hold a million rows itself.
    scene.commit("CREATE TABLE wide (id int PRIMARY KEY, bucket int, body text)").await?;
    scene.follow(&Query::all("small")).await?;
    let mut readers = Vec::new();
    for (query, rows) in [(Query::new("wide", "bucket = 7"), ROWS / 1000), (Query::all("wide"), ROWS)] {
        readers.push((scene.place(&query).await?, query, rows));
    }
    let from = now();
    let rows = format!("SELECT n, n % 1000, repeat(md5(n::text), 13) FROM generate_series(1, {ROWS}) n");
    scene
        .commit(&format!(
            "INSERT INTO small VALUES (1); INSERT INTO wide {rows}; INSERT INTO small VALUES (2)"
        ))
        .await?;
    for ((handle, mut offset), query, rows) in readers {
        let mut seen = 0;
        while seen == 0 {
            ensure!(now() < from + 400_000_000, "the transaction never arrived");
            let response = scene
                .ask("GET", &query, &[("handle", &handle), ("offset", &offset), ("live", "true")])
                .await?;
            if response.status() != 503 {
                ensure!(response.status() == 200, "{}", response.text().await?);
                offset = header(&response, "electric-offset")?;
                seen = count_inserts(response).await?;
            }
        }
        assert_eq!(seen, rows);
    }
    scene.commit_for_all("INSERT INTO small VALUES (3)").await?;
    scene.excuse(from, Refetches::None);
    let peak = if cfg!(target_os = "linux") { scene.engine.peak_memory_bytes()? } else { 0 };
    println!("peak memory {} MiB, {} s", peak >> 20, (now() - from) / 1_000_000);
    scene.judge().await?;
    ensure!(peak < MEMORY, "the engine's memory reached {} MiB", peak >> 20);
    Ok(())
}

#[tokio::test]
async fn a_node_takes_new_queries_again_after_a_transaction_that_has_filled_its_memory() -> Result<()> {
    let scene = Scene::start_with(
        "CREATE TABLE small (id int PRIMARY KEY)",
        EngineOptions::default().flag("--memory", "64MiB"),
    )
    .await?;
    let rows = "SELECT n, n % 200, repeat(md5(n::text), 19) FROM generate_series(1, 200000) n";
    let table =
        "CREATE TABLE wide (id int PRIMARY KEY, bucket int, body text); CREATE INDEX ON wide (bucket)";
    scene.commit(&format!("{table}; INSERT INTO wide {rows}; ANALYZE")).await?;
    let bucket = |bucket| Query::new("wide", &format!("bucket = {bucket}"));
    for number in 0..200 {
        scene.place(&bucket(number)).await?;
    }
    let position = scene.commit("UPDATE wide SET body = 'x' || body").await?;
    scene.offset_from(&bucket(0), position).await?;
    let new = Query::new("wide", "id = 1");
    eventually("a new query's first sync", PATIENCE, || scene.place(&new)).await.map(drop)
}
