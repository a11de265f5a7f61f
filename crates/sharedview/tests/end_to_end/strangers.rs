//! Nodes that are given the wrong database, and addresses that come to lead to another server.

use anyhow::{Result, ensure};
use sv_checker::Query;
use sv_testbed::{Cluster, ClusterOptions, Engine, EngineOptions, Postgres, Proxy, eventually, free_port};
use tokio::time::{Duration, sleep};

use crate::mirror::Mirror;
use crate::scene::{PATIENCE, answers, logs};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'one')";
const REFUSAL: &str = "the engine of another database is using this log";

async fn primary() -> Result<Postgres> {
    let postgres = Postgres::start().await?;
    postgres.execute(NOTES).await.map(|()| postgres)
}

async fn cluster_on(postgres: &Postgres) -> Result<Cluster> {
    let options = ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, ..Default::default() };
    Cluster::start(&postgres.url(), options).await
}

fn restart_on(node: &mut Engine, postgres: &Postgres) -> Result<()> {
    node.kill();
    let urls = node.options.arguments.iter_mut().filter(|it| it.starts_with("postgres:"));
    urls.for_each(|url| *url = postgres.url());
    node.respawn()
}

/// Waits until the client has a row that is written now, and only on this server.
async fn follows(notes: &mut Mirror, postgres: &Postgres, engine: &Engine) -> Result<()> {
    postgres.execute(&format!("UPDATE notes SET body = 'on {} ' || random()", postgres.port())).await?;
    notes.check(postgres, engine).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_database_is_refused_the_log() -> Result<()> {
    let production = primary().await?;
    let staging = production.standby(free_port()?, &[]).await?;
    staging.promote().await?;
    let cluster = cluster_on(&production).await?;
    let mut notes = Mirror::synced(&Query::all("notes"), &production, &cluster.serve[0]).await?;
    let options = EngineOptions::default().flag("--nats", cluster.nats.url()).flag("--roles", "ingest");
    let options = options.flag("--peer-listen", format!("127.0.0.1:{}", free_port()?));
    let intruder = Engine::spawn(options.flag("--database-url", staging.url()))?;
    logs(&intruder, REFUSAL).await?;
    follows(&mut notes, &production, &cluster.serve[0]).await?;
    assert_eq!(notes.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_of_another_cluster_evicts_nobody_and_takes_over_only_a_free_slot() -> Result<()> {
    let (production, staging) = tokio::try_join!(primary(), primary())?;
    let (url, query) = (production.url(), Query::all("notes"));
    let (mut engine, mut cluster) = tokio::try_join!(Engine::start(&url), cluster_on(&staging))?;
    let mut notes = Mirror::synced(&query, &production, &engine).await?;
    restart_on(&mut cluster.ingest[0], &production)?;
    cluster.ingest[0].wait_until_healthy().await?;
    // This is twice as long as a standby waits before it evicts a silent leader.
    sleep(Duration::from_secs(6)).await;
    follows(&mut notes, &production, &engine).await?;
    assert!(notes.refetches == 0 && !cluster.ingest[0].log().contains("evicting"));

    engine.kill();
    logs(&cluster.ingest[0], "the source is another database").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_that_could_not_lead_does_not_say_that_it_stands_by() -> Result<()> {
    let postgres = primary().await?;
    let _leader = Engine::start(&postgres.url()).await?;
    postgres.execute("CREATE ROLE plain LOGIN PASSWORD 'password'").await?;
    let url = postgres.url().replace("//postgres:", "//plain:");
    let second = Engine::spawn(EngineOptions::default().flag("--database-url", url))?;
    answers(&second, 503, "REPLICATION").await?;
    assert!(!second.log().contains("standing by"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_primary_that_goes_on_streaming_is_left_when_its_address_has_moved() -> Result<()> {
    let old = primary().await?;
    let (new, address) = (old.standby(free_port()?, &[]).await?, Proxy::start(old.port())?);
    let engine = Engine::start(&Postgres::url_of_ports(&[address.port()])).await?;
    let mut notes = Mirror::synced(&Query::all("notes"), &old, &engine).await?;
    new.promote().await?;
    address.redirect(new.port());
    leads_again(&engine).await?;
    follows(&mut notes, &new, &engine).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_takes_the_name_of_a_standby_that_is_still_running_is_seen() -> Result<()> {
    let old = primary().await?;
    let (standby, restored) = (old.standby(free_port()?, &[]).await?, old.standby(free_port()?, &[]).await?);
    let name = Proxy::start(standby.port())?;
    let engine = Engine::start(&Postgres::url_of_ports(&[old.port(), name.port()])).await?;
    let mut notes = Mirror::synced(&Query::all("notes"), &old, &engine).await?;
    name.redirect(restored.port());
    restored.promote().await?;
    leads_again(&engine).await?;
    follows(&mut notes, &restored, &engine).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_primaries_on_one_timeline_the_first_in_the_url_is_followed() -> Result<()> {
    let mut old = primary().await?;
    let (first, second) = (old.standby(free_port()?, &[]).await?, old.standby(free_port()?, &[]).await?);
    old.stop().await;
    second.promote().await?;
    let engine = Engine::start(&Postgres::url_of_ports(&[first.port(), second.port()])).await?;
    let mut notes = Mirror::synced(&Query::all("notes"), &second, &engine).await?;
    first.promote().await?;
    leads_again(&engine).await?;
    follows(&mut notes, &first, &engine).await
}

async fn leads_again(engine: &Engine) -> Result<()> {
    let has_led = async || {
        ensure!(engine.log().matches("leading epoch").count() >= 2, "it has not");
        Ok(())
    };
    eventually("the engine to lead on the other server", PATIENCE, has_led).await
}
