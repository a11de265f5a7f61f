//! What an operator does to Postgres and NATS, and what clients, `/v1/health`, the log and `doctor` then say.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use sv_checker::{Capture, Query, Refetches, Transport, now};
use sv_testbed::{Cluster, ClusterOptions, Engine, Postgres, engine_binary, eventually};
use tokio::time::{sleep, timeout};

use crate::scene::{PATIENCE, Scene, TEAMS, visible_to};

/// Health must tell within 10 s. The rest is for a busy machine.
const NOTICE: Duration = Duration::from_secs(20);
const END_SESSIONS: &str =
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'sharedview'";

/// Waits until `/v1/health` has this status, and mentions `text`.
async fn reports(node: &Engine, status: u16, text: &str) -> Result<()> {
    let began = Instant::now();
    let says = async || {
        let answer = node.get("/v1/health").await?;
        ensure!(answer.0 == status && answer.1.contains(text), "{answer:?}");
        println!("after {:?}: {answer:?}", began.elapsed());
        Ok(())
    };
    eventually(&format!("health to answer {status} with {text:?}"), NOTICE, says).await
}

fn doctor(arguments: &[&str]) -> Result<(bool, String)> {
    let output = Command::new(engine_binary()?).arg("doctor").args(arguments).output()?;
    Ok((output.status.success(), String::from_utf8(output.stdout)?))
}

/// The engine runs as the role `kestrel_sync`.
async fn scene_with_own_role() -> Result<(Scene, String)> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS}; CREATE ROLE kestrel_sync LOGIN PASSWORD 'password'")).await?;
    let url = postgres.url().replace("//postgres:", "//kestrel_sync:");
    let (_, fixes) = doctor(&["--database-url", &url])?;
    let fixes: Vec<_> = fixes.lines().filter(|line| !line.starts_with("ALTER SYSTEM")).collect();
    postgres.execute(&fixes.join("\n")).await?;
    let (capture, engine) = (Capture::begin(&postgres.url()).await?, Engine::start(&url).await?);
    Ok((Scene::around(vec![engine.url()], engine, postgres, capture)?, url))
}

async fn assert_told_to_come_back(scene: &Scene, query: &Query) -> Result<()> {
    let response = scene.ask("GET", query, &[("offset", "-1")]).await?;
    let (status, body) = (response.status(), response.text().await?);
    assert!(status == 503 && !body.contains("kestrel_sync") && !body.contains("pg_hba"), "{status}: {body}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotated_password_is_the_operators_problem() -> Result<()> {
    let (mut scene, url) = scene_with_own_role().await?;
    scene.follow(&Query::new("tasks", "project_id = 1")).await?;
    let admin = scene.postgres.connect().await?;
    admin.batch_execute("ALTER ROLE kestrel_sync PASSWORD 'rotated'").await?;

    // More reads at once than the pool has connections for. Those that it has still work.
    let tables = ["tasks", "team_projects", "team_members"];
    let queries = tables.map(|table| Query::new(table, "true"));
    try_join_all(queries.iter().map(|query| scene.place(query))).await?;
    reports(&scene.engine, 200, "password authentication failed").await?;

    // The pool loses its connections, and the stream goes on.
    let pooled = "backend_type = 'client backend' AND query !~ 'pass\\(|fingerprints|recheck'";
    admin.batch_execute(&format!("{END_SESSIONS} AND {pooled}")).await?;
    let from = now();
    let unread = Query::new("tasks", "priority = 3");
    let (refused, reported) = tokio::join!(
        assert_told_to_come_back(&scene, &unread),
        reports(&scene.engine, 503, "current password in the database URL")
    );
    refused.and(reported)?;
    assert!(scene.engine.log().contains("password authentication failed for user"));
    let (is_ready, said) = doctor(&["--database-url", &url])?;
    assert!(!is_ready && said.contains("current password in the database URL"), "{said}");

    // No request is needed for the node to find that it is well again.
    admin.batch_execute("ALTER ROLE kestrel_sync PASSWORD 'password'").await?;
    reports(&scene.engine, 200, "").await?;
    scene.excuse(from, Refetches::None);
    scene.follow(&Query::new("tasks", "project_id IN (1, 2)")).await?;
    scene.commit_for_all("UPDATE tasks SET title = 'after'").await?;
    scene.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_grant_and_a_changed_pg_hba_conf_are_the_operators_problems() -> Result<()> {
    let (scene, url) = scene_with_own_role().await?;
    let query = Query::new("tasks", "project_id = 1");
    scene.place(&query).await?;
    scene.commit("REVOKE SELECT ON tasks FROM kestrel_sync").await?;
    let refused = async || {
        ensure!(scene.ask("GET", &query, &[("offset", "-1")]).await?.status() != 200);
        Ok(())
    };
    eventually("the table to leave", PATIENCE, refused).await?;
    assert_told_to_come_back(&scene, &query).await?;
    reports(&scene.engine, 200, "GRANT SELECT ON public.tasks TO kestrel_sync").await?;
    scene.commit("GRANT SELECT ON tasks TO kestrel_sync").await?;
    scene.place(&query).await?;

    let rules = scene.postgres.data_dir().join("pg_hba.conf");
    std::fs::write(
        &rules,
        format!("host all kestrel_sync all reject\n{}", std::fs::read_to_string(&rules)?),
    )?;
    scene.commit("SELECT pg_reload_conf(), pg_sleep(0.5)").await?;
    scene.commit(END_SESSIONS).await?;
    reports(&scene.engine, 503, "pg_hba.conf rejects").await?;
    eventually("the node to stop answering from what it has", PATIENCE, refused).await?;
    assert_told_to_come_back(&scene, &query).await?;
    assert!(doctor(&["--database-url", &url])?.1.contains("pg_hba.conf rejects"));
    Ok(())
}

/// Makes the walsender fail at one transaction, again and again, for as long as the result is kept. It needs this
/// catalog to decode a change to a table that is new to it, and it sends heartbeats up to there.
async fn make_the_stream_fail_repeatedly(postgres: &Postgres) -> Result<impl Sized + use<>> {
    postgres.execute("CREATE TABLE unsynced (id int)").await?;
    let locker = postgres.connect().await?;
    // Each new attempt starts where the slot is, which must be past every other change to a table.
    let created: String = locker.query_one("SELECT pg_current_wal_lsn()::text", &[]).await?.get(0);
    let is_past = format!("SELECT bool_and(confirmed_flush_lsn > '{created}') FROM pg_replication_slots");
    let passed = async || {
        locker.batch_execute("SELECT pg_logical_emit_message(true, 'test', '')").await?;
        ensure!(locker.query_one(&is_past, &[]).await?.get::<_, bool>(0));
        Ok(())
    };
    eventually("the slots to move on", PATIENCE, passed).await?;
    locker.batch_execute("BEGIN; LOCK pg_catalog.pg_publication_namespace").await?;
    postgres.execute("INSERT INTO unsynced VALUES (1)").await?;
    Ok(locker)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_role_says_why_when_the_stream_the_stores_or_nats_fail() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let options = ClusterOptions { nats_servers: 1, ingest: 1, store: 2, serve: 1, ..Default::default() };
    let mut cluster = Cluster::start(&postgres.url(), options).await?;
    let alone =
        sv_testbed::EngineOptions::default().flag("--database-url", postgres.url()).flag("--name", "alone");
    let alone = Engine::start_with(alone).await?;

    let cause = make_the_stream_fail_repeatedly(&postgres).await?;
    let nodes: [&Engine; 4] = [&cluster.ingest[0], &cluster.store[0], &cluster.serve[0], &alone];
    try_join_all(nodes.map(|node| reports(node, 503, "lock timeout"))).await?;
    // It does not flicker as the attempts come and go.
    for _ in 0..30 {
        for node in nodes {
            assert_eq!(node.get("/v1/health").await?.0, 503);
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert!(cluster.serve[0].log().contains("this node is not healthy"));
    assert!(doctor(&["--database-url", &postgres.url()])?.1.contains("pg_publication_namespace is locked"));
    drop(cause);
    try_join_all(nodes.map(|node| reports(node, 200, ""))).await?;

    cluster.store.iter_mut().for_each(|store| store.kill());
    reports(&cluster.serve[0], 503, "cannot reach").await?;
    cluster.store[0].respawn()?;
    reports(&cluster.serve[0], 200, "").await?;

    cluster.nats.options.configuration = "authorization { token: rotated }".into();
    cluster.nats.restart(0).await?;
    let nodes: [&Engine; 3] = [&cluster.ingest[0], &cluster.store[0], &cluster.serve[0]];
    try_join_all(nodes.map(|node| reports(node, 503, "authorization violation"))).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_process_keeps_its_clients_while_the_stream_is_held_up() -> Result<()> {
    let scene = Scene::start(TEAMS).await?;
    let query = visible_to(1);
    let (handle, offset) = scene.place(&query).await?;
    let live = [("handle", &*handle), ("offset", &offset), ("live", "true"), ("live_sse", "true")];
    let mut stream = scene.ask("GET", &query, &live).await?;
    // This silences the log as a huge transaction does, at less cost: Postgres answers, and no batch can be cut.
    let locker = scene.postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK sharedview.watched").await?;
    // A write to a catalog stops the stream for a check, which meets that lock.
    scene.postgres.execute("CREATE ROLE unused").await?;
    reports(&scene.engine, 503, "cut off from the log").await?;
    sleep(Duration::from_secs(2)).await;
    let health = scene.engine.get("/v1/health").await?.1;
    drop(locker);
    scene.commit("UPDATE tasks SET title = 'after the silence' WHERE id = 10").await?;
    while let Some(text) = stream.chunk().await? {
        if String::from_utf8_lossy(&text).contains("after the silence") {
            ensure!(health.contains("is locked"), "{health}");
            return Ok(());
        }
    }
    anyhow::bail!("the client was disconnected")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_serve_node_starts_after_the_log_has_been_purged() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let options = ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, ..Default::default() };
    let (capture, cluster) =
        (Capture::begin(&postgres.url()).await?, Cluster::start(&postgres.url(), options).await?);
    let mut scene = Scene::around(cluster.serve_urls(), cluster, postgres, capture)?;
    scene.follow(&visible_to(1)).await?;
    scene.commit_for_all("UPDATE tasks SET title = 'before'").await?;

    // While the leader is away, nobody can mend it, and the node says what it is waiting for.
    let from = now();
    scene.engine.ingest[0].pause();
    scene.engine.nats.purge("sharedview_log", 1).await?;
    scene.engine.serve[0].respawn()?;
    reports(&scene.engine.serve[0], 503, "lost its catalog").await?;
    let (_, said) = doctor(&["--database-url", &scene.postgres.url(), "--nats", &scene.engine.nats.url()])?;
    assert!(said.contains("lost its catalog"), "{said}");
    scene.engine.ingest[0].resume();
    reports(&scene.engine.serve[0], 200, "").await?;
    scene.commit_for_all("UPDATE tasks SET title = 'after'").await?;
    scene.excuse(from, Refetches::None);
    scene.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn locked_tables_do_not_delay_the_others() -> Result<()> {
    const LOCKED: usize = 40;
    let each =
        |sql: &str| (0..LOCKED).map(|n| sql.replace('#', &n.to_string())).collect::<Vec<_>>().join(";");
    let tables = each(
        "CREATE TABLE t# (id int PRIMARY KEY, project_id int); CREATE INDEX ON t# (project_id);
        INSERT INTO t# VALUES (1, 5); CREATE TABLE unjoined# (id int PRIMARY KEY)",
    );
    let mut scene =
        Scene::start(&format!("{TEAMS}; {tables}; CREATE TABLE late (id int PRIMARY KEY)")).await?;
    let of_team_2 = "project_id IN (SELECT project_id FROM team_projects WHERE team_id = 2)";
    for n in 0..LOCKED {
        let client = scene.synced(&Query::new(&format!("t{n}"), of_team_2), Transport::Sse).await?;
        scene.clients.add(client);
    }
    let mut bystander = scene.synced(&visible_to(1), Transport::LongPoll).await?;

    // Each locked table has a move or a join waiting for it.
    let (locker, from) = (scene.postgres.connect().await?, now());
    locker.batch_execute(&format!("BEGIN; {}", each("LOCK t#, unjoined#"))).await?;
    scene.commit("INSERT INTO team_projects VALUES (2, 5)").await?;
    let unjoined: Vec<_> = (0..LOCKED).map(|n| Query::new(&format!("unjoined{n}"), "true")).collect();
    let joins = unjoined.iter().map(|query| eventually("a join", PATIENCE, || scene.place(query)));
    let others = async {
        sleep(Duration::from_millis(300)).await;
        let (began, moved) = (Instant::now(), scene.commit("INSERT INTO team_projects VALUES (1, 6)").await?);
        bystander.catch_up(moved).await;
        println!("a move took {:?}", began.elapsed());
        scene.place(&Query::new("late", "true")).await?;
        println!("a move and a join took {:?}", began.elapsed());
        reports(&scene.engine, 200, "is locked by a long transaction").await?;
        Ok::<_, anyhow::Error>(locker.batch_execute("COMMIT").await?)
    };
    // Waiting in turn for each lock would take over 25 s. The forty joins that follow the commit take seconds of Postgres's CPU.
    let (began, others) = (Instant::now(), async { timeout(Duration::from_secs(10), others).await? });
    let others = async { others.await.map(|()| Instant::now()) };
    let (_, committed) = tokio::try_join!(try_join_all(joins), others)?;
    println!("all the joins took {:?}", began.elapsed());
    assert!(
        committed.elapsed() < Duration::from_secs(10),
        "the joins took {:?} after the commit",
        committed.elapsed()
    );
    bystander.leave();
    scene.excuse(from, Refetches::None);
    scene.judge().await.map(drop)
}
