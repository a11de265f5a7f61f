//! A standby of Postgres is promoted. These tests run on 18, or on `SV_POSTGRES_VERSION=17`.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use sv_checker::{Capture, Micros, Query, Refetches, Transport, now};
use sv_testbed::{
    Cluster, ClusterOptions, Engine, Link, Postgres, PostgresOptions, Proxy, engine_binary, eventually,
    free_port,
};
use tokio::time::sleep;

use crate::mirror::Mirror;
use crate::scene::{PATIENCE, Processes, Scene, TEAMS, TOUCH, answers, logs, under_writes, visible_to};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'one')";

async fn primary(options: PostgresOptions) -> Result<(Postgres, Capture)> {
    let postgres = Postgres::start_with(options.set("max_prepared_transactions", 2)).await?;
    postgres.execute(&format!("{TEAMS}; {NOTES}")).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    Ok((postgres, capture))
}

async fn standby_of(primary: &Postgres) -> Result<Postgres> {
    primary.standby(free_port()?, &[Capture::SLOT]).await
}

/// Two clients follow all along, and one comes back at the end.
async fn add_clients<E: Processes>(scene: &mut Scene<E>) -> Result<()> {
    scene.follow(&visible_to(1)).await?;
    let absent = scene.synced(&visible_to(1), Transport::LongPoll).await?;
    scene.clients.add_later(absent, Duration::from_secs(3600));
    scene.commit_for_all(TOUCH).await
}

/// One process, whose URL lists `N` standbys before the primary. The stream does not wait for them yet.
async fn with_standbys<const N: usize>(options: PostgresOptions) -> Result<(Scene, [Postgres; N])> {
    let ((postgres, capture), mut standbys) = (primary(options).await?, Vec::new());
    for _ in 0..N {
        standbys.push(standby_of(&postgres).await?);
    }
    let ports: Vec<_> = standbys.iter().chain([&postgres]).map(Postgres::port).collect();
    let engine = Engine::start(&Postgres::url_of_ports(&ports)).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    add_clients(&mut scene).await?;
    for standby in standbys.iter().filter(|standby| standby.has_failover_slots()) {
        scene.postgres.wait_for_slot_copy(standby).await?;
    }
    Ok((scene, standbys.try_into().ok().expect("there are N")))
}

async fn reports(engine: &Engine, metric: &str, wanted: f64) -> Result<()> {
    let says = async || {
        ensure!(engine.metric(metric).await? == wanted, "it is not");
        Ok(())
    };
    eventually(&format!("{metric} to be {wanted}"), PATIENCE, says).await
}

async fn make_free(scene: &Scene, standbys: &[&Postgres]) -> Result<()> {
    scene.postgres.synchronize_with(standbys).await?;
    reports(&scene.engine, "sharedview_promotion_is_free", 1.0).await
}

/// Promotes `standby`, and swaps it with the scene's primary. Returns once the clients have heard from it.
async fn promote<E: Processes>(scene: &mut Scene<E>, standby: &mut Postgres, since: Micros) -> Result<()> {
    standby.promote().await?;
    std::mem::swap(&mut scene.postgres, standby);
    scene.excuse(since, Refetches::None);
    scene.commit_for_all(TOUCH).await
}

/// Writes for a moment, and then goes on writing until the connection ends.
async fn keep_writing(postgres: &Postgres) -> Result<()> {
    let source = postgres.connect().await?;
    tokio::spawn(async move {
        while source.batch_execute(TOUCH).await.is_ok() {
            sleep(Duration::from_millis(5)).await
        }
    });
    under_writes(postgres, sleep(Duration::from_millis(200)).map(Ok)).await
}

async fn until(postgres: &Postgres, query: &str) -> Result<()> {
    let is_so = async || {
        ensure!(!postgres.connect().await?.query(query, &[]).await?.is_empty(), "no row");
        Ok(())
    };
    eventually(query, PATIENCE, is_so).await
}

async fn disconnect(standby: &Postgres) -> Result<()> {
    standby.alter_system("primary_conninfo", "").await?;
    until(standby, "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver)").await
}

fn doctor(url: &str) -> Result<String> {
    let output = Command::new(engine_binary()?).args(["doctor", "--database-url", url]).output()?;
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_switchover_and_a_failover_back_cost_no_refetch() -> Result<()> {
    let (mut scene, [mut other]) = with_standbys(PostgresOptions::default()).await?;
    make_free(&scene, &[&other]).await?;
    keep_writing(&scene.postgres).await?;
    let since = now();
    scene.postgres.stop().await;
    promote(&mut scene, &mut other, since).await?;
    reports(&scene.engine, "sharedview_promotion_is_free", 0.0).await?;

    // The former primary still has the slot that the engine made there. Postgres would try to copy the present one
    // again only after a minute.
    other.follow(&scene.postgres).await?;
    logs(&scene.engine, "dropped the slot that was left on a former primary").await?;
    other.restart().await?;
    scene.postgres.wait_for_slot_copy(&other).await?;
    make_free(&scene, &[&other]).await?;
    keep_writing(&scene.postgres).await?;
    // With no memory of what it broadcast, the engine has only the timeline's history to go by.
    let since = now();
    scene.engine.kill();
    std::fs::remove_file(scene.engine.data_dir().join("log/broadcast"))?;
    scene.postgres.crash();
    scene.engine.respawn()?;
    promote(&mut scene, &mut other, since).await?;
    assert_eq!(scene.engine.metric("sharedview_ingest_promotions_total").await?, 1.0);
    assert!(!scene.engine.log().contains("cannot see where Postgres crashed"));
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// The record of how far the catalog has been checked must survive too, and give later migrations a position again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_without_event_triggers() -> Result<()> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("autovacuum", "off")).await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password' IN ROLE postgres";
    postgres.execute(&format!("{owner}; {NOTES}")).await?;
    let standby = postgres.standby(free_port()?, &[]).await?;
    let url = Postgres::url_of_ports(&[postgres.port(), standby.port()]).replace("//postgres:", "//app:");
    let engine = Engine::start(&url).await?;
    let mut ids = Mirror::synced(&Query::all("notes").columns(&["id"]), &postgres, &engine).await?;
    let mut notes = Mirror::synced(&Query::all("notes"), &postgres, &engine).await?;
    postgres.wait_for_slot_copy(&standby).await?;
    postgres.synchronize_with(&[&standby]).await?;
    let mut migrate = async |primary: &Postgres, id: u32| {
        primary.execute(&format!("INSERT INTO notes VALUES ({id}, 'new')")).await?;
        ids.check(primary, &engine).await?;
        primary.execute(&format!("ALTER TABLE notes ALTER body TYPE text USING body || {id}")).await?;
        tokio::try_join!(ids.check(primary, &engine), notes.check(primary, &engine))
    };
    migrate(&postgres, 2).await?;
    standby.promote().await?;
    migrate(&standby, 3).await?;
    assert_eq!((ids.refetches, notes.refetches), (0, 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_in_the_middle_of_a_streamed_transaction_a_fill_and_a_join() -> Result<()> {
    let options = PostgresOptions::default().set("logical_decoding_work_mem", "64kB");
    let (mut scene, [mut standby]) = with_standbys(options).await?;
    make_free(&scene, &[&standby]).await?;
    let insert = |first| {
        format!("INSERT INTO tasks SELECT n, 1, 'large', 0 FROM generate_series({first}, {first} + 2999) n")
    };
    let [open, prepared, blocker] = [(); 3].map(|()| scene.postgres.connect());
    let (open, prepared, blocker) = tokio::try_join!(open, prepared, blocker)?;
    open.batch_execute(&format!("BEGIN; {}; SAVEPOINT s; {}", insert(10_000), insert(20_000))).await?;
    prepared.batch_execute(&format!("BEGIN; {}; PREPARE TRANSACTION 'kept'", insert(30_000))).await?;
    let is_spooled = async || {
        ensure!(scene.engine.metric("sharedview_source_spooled_bytes").await? > 0.0, "nothing is");
        Ok(())
    };
    eventually("a streamed transaction", PATIENCE, is_spooled).await?;

    // The join waits for this writer. The fill reads a commit that the standby never gets, and waits for its watermark.
    blocker.batch_execute("BEGIN; UPDATE notes SET body = 'lost'").await?;
    let since = now();
    let mut joining = scene.nodes.client(&Query::all("notes"), Transport::LongPoll);
    let joining = tokio::spawn(async move {
        joining.catch_up(0).await;
        joining
    });
    until(
        &scene.postgres,
        "SELECT FROM pg_stat_activity WHERE application_name = 'sharedview' AND wait_event = 'relation'",
    )
    .await?;
    disconnect(&standby).await?;
    scene.commit("UPDATE tasks SET title = 'lost' WHERE project_id = 3").await?;
    let reads = scene.engine.metric("sharedview_source_reads_total").await?;
    let mut filling = scene.nodes.client(&visible_to(2), Transport::Sse);
    let filling = tokio::spawn(async move {
        filling.catch_up(0).await;
        filling
    });
    let has_read = async || {
        ensure!(scene.engine.metric("sharedview_source_reads_total").await? > reads, "there is none");
        Ok(())
    };
    eventually("a fill", PATIENCE, has_read).await?;
    sleep(Duration::from_millis(300)).await;
    assert!(!joining.is_finished() && !filling.is_finished());

    scene.postgres.crash();
    promote(&mut scene, &mut standby, since).await?;
    scene.commit_for_all("COMMIT PREPARED 'kept'").await?;
    for client in [joining, filling] {
        scene.clients.add(tokio::time::timeout(PATIENCE, client).await??);
    }
    scene.commit_for_all(&format!("{TOUCH}; UPDATE notes SET body = 'two'")).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_do_two_in_quick_succession_whether_or_not_the_engine_sees_the_first() -> Result<()> {
    let run = async |sees_the_first: bool| {
        let (mut scene, [mut second, mut third]) = with_standbys(PostgresOptions::default()).await?;
        make_free(&scene, &[&second, &third]).await?;
        keep_writing(&scene.postgres).await?;
        let since = now();
        scene.postgres.stop().await;
        if !sees_the_first {
            scene.engine.pause();
        }
        third.follow(&second).await?;
        second.synchronize_with(&[&third]).await?;
        second.promote().await?;
        std::mem::swap(&mut scene.postgres, &mut second);
        if sees_the_first {
            scene.commit_for_all(TOUCH).await?;
        }
        let reached = scene.commit(TOUCH).await?;
        until(&third, &format!("SELECT WHERE pg_last_wal_replay_lsn() - '0/0' > {reached}")).await?;
        scene.postgres.crash();
        scene.engine.resume();
        promote(&mut scene, &mut third, since).await?;
        assert_eq!(scene.judge().await?.refetches, 0);
        anyhow::Ok(())
    };
    tokio::try_join!(run(true), run(false)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_lacks_what_a_client_saw_or_a_store_read_costs_a_refetch() -> Result<()> {
    let run = async |is_seen: bool| {
        let (mut scene, [mut standby]) = with_standbys(PostgresOptions::default()).await?;
        assert_eq!(scene.engine.metric("sharedview_promotion_is_free").await?, 0.0);
        disconnect(&standby).await?;
        let since = now();
        if is_seen {
            scene.commit_for_all("UPDATE tasks SET title = 'lost'").await?;
        } else {
            scene.commit("UPDATE tasks SET title = 'lost' WHERE project_id = 3").await?;
            scene.place(&visible_to(2)).await?;
        }
        let end = scene.commit("").await?;
        scene.fork_history().await?;
        // The new primary writes past the old one's end before the engine reaches it.
        scene.engine.pause();
        scene.postgres.crash();
        standby.promote().await?;
        std::mem::swap(&mut scene.postgres, &mut standby);
        while scene.commit("UPDATE tasks SET priority = priority + 1 WHERE project_id = 1").await? < end {}
        scene.engine.resume();
        scene.commit_for_all("UPDATE tasks SET priority = 0").await?;
        scene.follow(&visible_to(2)).await?;
        scene.excuse(since, Refetches::All);
        assert_eq!(scene.judge().await?.refetches, 3);
        anyhow::Ok(())
    };
    tokio::try_join!(run(true), run(false)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_any_promotion_before_postgres_17() -> Result<()> {
    let run = async |version| {
        let (mut scene, [mut standby]) =
            with_standbys(PostgresOptions { version, ..Default::default() }).await?;
        assert!(doctor(&scene.postgres.url())?.contains("before Postgres 17"));
        let since = now();
        scene.postgres.stop().await;
        promote(&mut scene, &mut standby, since).await?;
        scene.excuse(since, Refetches::All);
        assert_eq!(scene.judge().await?.refetches, 3);
        anyhow::Ok(())
    };
    tokio::try_join!(run(15), run(16)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_primary_that_goes_on_writing_is_left_and_not_followed_again() -> Result<()> {
    let (mut scene, [mut other]) = with_standbys(PostgresOptions::default()).await?;
    make_free(&scene, &[&other]).await?;
    keep_writing(&scene.postgres).await?;
    promote(&mut scene, &mut other, now()).await?;

    let since = now();
    other.synchronize_with(&[]).await?;
    scene.postgres.stop().await;
    scene.engine.respawn()?;
    answers(&scene.engine, 503, "was replaced by one on timeline 2").await?;
    scene.postgres.restart().await?;
    scene.commit_for_all(TOUCH).await?;
    scene.excuse(since, Refetches::None);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

/// Each ingester has one host in its URL, as after a change of DNS that only one of them has seen.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_on_the_old_primary_gives_way_to_one_on_the_new() -> Result<()> {
    let run = async |is_synchronized: bool| {
        let (postgres, capture) = primary(PostgresOptions::default()).await?;
        let mut standby = standby_of(&postgres).await?;
        let options = ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, ..Default::default() };
        let cluster = Cluster::start(&postgres.url(), options).await?;
        let mut scene = Scene::around(cluster.serve_urls(), cluster, postgres, capture)?;
        let mut second = scene.engine.spawn("ingest")?;
        // A node that had never been given the old address would be taken for a copy's.
        second.wait_until_healthy().await?;
        second
            .options
            .arguments
            .iter_mut()
            .filter(|it| it.starts_with("postgres:"))
            .for_each(|url| *url = standby.url());
        second.respawn()?;
        add_clients(&mut scene).await?;
        scene.postgres.wait_for_slot_copy(&standby).await?;
        if is_synchronized {
            scene.postgres.synchronize_with(&[&standby]).await?;
        }
        // The leader has been given no standby, so it cannot say that the promotion would be free.
        let status = scene.engine.status().await?;
        assert!(
            status.iter().any(|node| node["promotion_obstacles"].to_string().contains("lists no standby"))
        );
        let since = now();
        let old_writes = async {
            standby.promote().await?;
            logs(&scene.engine.ingest[0], "was replaced by one on timeline 2").await
        };
        under_writes(&scene.postgres, old_writes).await?;
        scene.postgres.synchronize_with(&[]).await?;
        scene.fork_history().await?;
        std::mem::swap(&mut scene.postgres, &mut standby);
        while scene.commit(TOUCH).await? < standby.end_of_log().await? {}
        scene.commit_for_all(TOUCH).await?;
        scene.excuse(since, if is_synchronized { Refetches::None } else { Refetches::All });
        scene.judge().await.map(drop)
    };
    tokio::try_join!(run(true), run(false)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_address_that_is_moved_to_the_new_primary_is_enough() -> Result<()> {
    let (postgres, capture) = primary(PostgresOptions::default()).await?;
    let (mut standby, address) = (standby_of(&postgres).await?, Proxy::start(postgres.port())?);
    // An earlier release made its slot without `failover`.
    let slot = "concat('sharedview_', oid), 'pgoutput') FROM pg_database WHERE datname = current_database()";
    postgres.execute(&format!("SELECT pg_create_logical_replication_slot({slot}")).await?;
    let engine = Engine::start(&Postgres::url_of_ports(&[address.port()])).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    add_clients(&mut scene).await?;
    scene.postgres.synchronize_with(&[&standby]).await?;
    scene.postgres.wait_for_slot_copy(&standby).await?;
    // The engine's connections to the old primary stay open.
    keep_writing(&scene.postgres).await?;
    address.redirect(standby.port());
    promote(&mut scene, &mut standby, now()).await?;
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_falls_silent_is_not_waited_for() -> Result<()> {
    let (postgres, capture) = primary(PostgresOptions::default()).await?;
    let (mut standby, link) = (standby_of(&postgres).await?, Proxy::start(postgres.port())?);
    let engine = Engine::start(&Postgres::url_of_ports(&[link.port(), standby.port()])).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    add_clients(&mut scene).await?;
    scene.postgres.wait_for_slot_copy(&standby).await?;
    make_free(&scene, &[&standby]).await?;
    let since = now();
    link.set(Link::CUT);
    promote(&mut scene, &mut standby, since).await?;
    assert!(scene.engine.log().contains("has become the primary"));
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_doctor_says_what_to_set_and_a_dead_standby_raises_the_alarm() -> Result<()> {
    let (scene, [mut standby]) = with_standbys(PostgresOptions::default()).await?;
    let url = Postgres::url_of_ports(&[standby.port(), scene.postgres.port()]);
    let setting = format!("synchronized_standby_slots = '{}'", standby.slot_name());
    assert!(doctor(&scene.postgres.url())?.contains(&setting));
    standby.alter_system("sync_replication_slots", "off").await?;
    until(&standby, "SELECT WHERE NOT current_setting('sync_replication_slots')::bool").await?;
    let advice = doctor(&url)?;
    assert!(advice.contains(&setting) && advice.contains("set sync_replication_slots = on"), "{advice}");
    standby.alter_system("sync_replication_slots", "on").await?;
    make_free(&scene, &[&standby]).await?;
    assert!(!doctor(&url)?.contains("promotion"));

    let (since, alarm) = (now(), format!("the slot {} in synchronized_standby_slots", standby.slot_name()));
    standby.pause();
    scene.commit(TOUCH).await?;
    logs(&scene.engine, "stuck or behind").await?;
    standby.crash();
    reports(&scene.engine, "sharedview_source_waits_for_standby", 1.0).await?;
    answers(&scene.engine, 503, &alarm).await?;
    assert!(doctor(&url)?.contains(&alarm));
    scene.postgres.synchronize_with(&[]).await?;
    scene.commit_for_all(TOUCH).await?;
    reports(&scene.engine, "sharedview_source_waits_for_standby", 0.0).await?;
    scene.excuse(since, Refetches::None);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}
