//! The log on real NATS servers that are killed, paused and wiped.

#[allow(dead_code)]
#[path = "../../log/tests/log/script.rs"]
mod script;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use async_nats::Client;
use async_nats::jetstream::stream::Info;
use script::{Reader, Writer};
use sv_jetstream::{Nats, Options};
use sv_log::{BatchLog, Config};
use sv_model::{Epoch, Mark};
use sv_ports::{Log, LogError, LogEvent, LogWriter};
use sv_testbed::{NatsOptions, eventually, free_port};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);

async fn process(urls: String) -> Result<Arc<BatchLog>> {
    Ok(Nats::connect(Options::new(urls)).await?.log(Config { max_bytes: 64 << 20, ..Config::default() }))
}

async fn take_over(log: &BatchLog) -> Result<Writer> {
    eventually("the log", PATIENCE, || async { Ok(Writer::take_over(log).await?) }).await
}

async fn replicas(urls: String) -> Result<usize> {
    let context = async_nats::jetstream::new(Nats::connect(Options::new(urls)).await?.client());
    Ok(context.get_stream("sharedview_log").await?.cached_info().config.num_replicas)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_larger_than_a_message_pass_and_a_reader_that_missed_too_much_starts_afresh() -> Result<()> {
    let servers = sv_testbed::Nats::start(1).await?;
    let mut writer = take_over(&*process(servers.url()).await?).await?;
    let (start, mut live) = (writer.place(), Reader::new(&*process(servers.url()).await?, writer.place()));
    writer.row_bytes = 5 << 20;
    writer.save(3).await;
    live.reach(4).await;
    // As when a dead node's clients arrive. Asking for each would be gigabytes.
    let log = process(servers.url()).await?;
    let epochs = futures::future::try_join_all((0..15_000).map(|_| log.current_epoch())).await?;
    assert!(epochs.iter().all(|epoch| *epoch == Some(writer.epoch)));
    drop(writer);
    Reader::new(&*process(servers.url()).await?, start).reach(4).await;

    let mut writer = take_over(&*process(servers.url()).await?).await?;
    writer.row_bytes = 5 << 20;
    writer.save(12).await;
    drop(writer);
    assert_eq!(Reader::new(&*process(servers.url()).await?, start).start().await.position.0, 16);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_released_while_the_server_is_down_and_a_wipe_starts_an_epoch() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(1).await?;
    let log = process(servers.url()).await?;
    let mut writer = take_over(&log).await?;
    let mut reader = Reader::new(&*process(servers.url()).await?, writer.place());
    writer.save(5).await;
    servers.kill(0);
    let (latecomer, place) = (process(servers.url()).await?, writer.place());
    (0..10).for_each(|_| writer.publish(1));
    assert!(timeout(Duration::from_secs(1), writer.saved()).await.is_err());
    servers.restart(0).await?;
    writer.saved().await?;
    reader.reach(16).await;
    Reader::new(&*latecomer, place).reach(16).await;

    servers.wipe(0)?;
    servers.restart(0).await?;
    let stopped = async { while writer.publisher.released().await.is_ok() {} };
    timeout(PATIENCE, stopped).await?;
    assert!(matches!(writer.saved().await, Err(LogError::Superseded(_))));
    let successor = take_over(&log).await?;
    assert_eq!((reader.start().await.epoch, successor.epoch.number), (successor.epoch, 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_flows_without_a_quorum_and_survives_every_server_dying_at_once() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let log = process(servers.url()).await?;
    let mut writer = take_over(&log).await?;
    let (start, epoch) = (writer.place(), writer.epoch);
    writer.row_bytes = 700_000;
    writer.save(5).await;
    assert_eq!(replicas(servers.url()).await?, 3);

    // With the stream's leader and another gone, nothing can be saved, however fast an election is.
    let leader = servers.stream_leader().await?;
    let survivor = (leader + 2) % 3;
    servers.kill(leader);
    servers.wipe((leader + 1) % 3)?;
    writer.row_bytes = 1000;
    (0..20).for_each(|_| writer.publish(1));
    let mut reader = Reader::new(&*process(servers.url_of(survivor)).await?, start);
    let heartbeats = async {
        loop {
            writer.publish(0);
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { () = reader.reach(26) => {}, () = heartbeats => {} }

    servers.restart(leader).await?;
    servers.restart((leader + 1) % 3).await?;
    writer.saved().await?;
    servers.wait_until_ready().await?;
    drop(writer);
    (0..3).for_each(|index| servers.kill(index));
    for index in 0..3 {
        servers.restart(index).await?;
    }
    let writer = take_over(&*process(servers.url()).await?).await?;
    assert_eq!((writer.epoch, writer.position), (epoch, 26));
    Reader::new(&*process(servers.url()).await?, start).reach(26).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_leave_a_paused_server() -> Result<()> {
    let servers = sv_testbed::Nats::start(3).await?;
    let nats = Nats::connect(Options::new(servers.url())).await?;
    let mut writer = take_over(&*process(servers.url()).await?).await?;
    let mut reader = Reader::new(&*nats.log(Config::default()), writer.place());
    writer.save(3).await;
    let paused = (0..3).find(|index| servers.port(*index) == nats.client().server_info().port).unwrap();
    servers.process(paused).unwrap().pause();
    (0..20).for_each(|_| writer.publish(1));
    let (saved, ()) = tokio::join!(writer.saved(), reader.reach(24));
    Ok(saved?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_was_created_with_a_server_down_gets_its_third_replica() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    servers.kill(2);
    let mut writer = take_over(&*process(servers.url()).await?).await?;
    servers.restart(2).await?;
    let grown = eventually("three replicas", PATIENCE, || async {
        ensure!(replicas(servers.url()).await? == 3);
        Ok(())
    });
    let write = async {
        loop {
            writer.save(1).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { grown = grown => grown, never = write => never }
}

/// Two servers go back to copies of their disks that are older than the third's. They elect a leader without it, and
/// save other records in the place of those that it has committed. Returns where the log began, too.
async fn fork(servers: &mut sv_testbed::Nats, row_bytes: usize) -> Result<(Writer, Option<(Epoch, Mark)>)> {
    let mut writer = take_over(&*process(servers.url()).await?).await?;
    let (start, epoch) = (writer.place(), writer.epoch);
    writer.save(5).await;
    until_equal(servers).await?;
    (0..2).try_for_each(|index| servers.back_up(index))?;
    writer.save(20).await;
    drop(writer);
    until_equal(servers).await?;
    servers.kill(2);
    (0..2).try_for_each(|index| servers.restore(index))?;
    for index in 0..2 {
        servers.restart(index).await?;
    }
    let mut writer = take_over(&*process(servers.url()).await?).await?;
    assert_eq!((writer.epoch, writer.position), (epoch, 6));
    writer.row_bytes = row_bytes;
    // These batches end elsewhere than the ones that were lost.
    for _ in 0..30 {
        writer.publish(3);
        writer.saved().await?;
    }
    servers.restart(2).await?;
    Ok((writer, start))
}

async fn until_equal(servers: &sv_testbed::Nats) -> Result<()> {
    eventually("the replicas to be equal", PATIENCE, || async {
        let sizes = servers.replica_sizes("sharedview_log").await?;
        ensure!(sizes.iter().all(|size| *size == sizes[0]), "they have {sizes:?}");
        Ok(())
    })
    .await
}

/// A reader may be told to start afresh, but each of its batches is checked.
async fn read_through(urls: String, start: Option<(Epoch, Mark)>, position: u64) -> Result<()> {
    let mut reader = Reader::new(&*process(urls).await?, start);
    while reader.place.is_some_and(|(_, mark)| mark.position.0 < position) {
        reader.next().await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_records_which_the_others_lost_is_made_anew() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let (mut writer, start) = fork(&mut servers, 100).await?;
    let epoch = writer.epoch;
    let write = async {
        loop {
            writer.save(1).await;
            sleep(Duration::from_millis(200)).await;
        }
    };
    let repaired = async {
        Reader::new(&*process(servers.url_of(2)).await?, start).reach(96).await;
        until_equal(&servers).await?;
        servers.wait_until_ready().await
    };
    tokio::select! { repaired = repaired => repaired?, never = write => never }

    // Nothing that was saved is lost, even with only the new replica and one other.
    writer.saved().await?;
    let position = writer.position;
    drop(writer);
    until_equal(&servers).await?;
    servers.kill(0);
    let writer = take_over(&*process(servers.url_of(2)).await?).await?;
    assert_eq!((writer.epoch, writer.position), (epoch, position));
    Reader::new(&*process(servers.url_of(2)).await?, start).reach(position).await;
    Ok(())
}

async fn stream_report(client: &Client) -> Result<Info> {
    let context = async_nats::jetstream::new(client.clone());
    let report = || async { Ok(context.get_stream("sharedview_log").await?.cached_info().clone()) };
    eventually("the stream", PATIENCE, report).await
}

fn has_replica(info: &Info, server: usize) -> bool {
    let cluster = info.cluster.clone().unwrap_or_default();
    cluster
        .replicas
        .into_iter()
        .map(|peer| peer.name)
        .chain(cluster.leader)
        .any(|it| it == format!("n{server}"))
}

/// Forks the log, and shuts the good follower down. NATS ranks a server that has said goodbye below any other, and
/// would drop it once the stuck one seemed current. Returns that server, and a client of the stuck one.
async fn fork_and_lose_the_good_follower(servers: &mut sv_testbed::Nats) -> Result<(usize, Client)> {
    drop(fork(servers, 100).await?);
    let client = Nats::connect(Options::new(servers.url_of(2))).await?.client();
    stream_report(&client).await?;
    let good = 1 - eventually("a leader", PATIENCE, || servers.stream_leader()).await?;
    servers.process(good).expect("it runs").terminate();
    eventually("the follower to have left", PATIENCE, || async {
        let followers = stream_report(&client).await?.cluster.unwrap_or_default().replicas;
        ensure!(followers.iter().any(|peer| peer.offline && peer.name == format!("n{good}")));
        Ok(())
    })
    .await?;
    Ok((good, client))
}

/// Sends the first request of a repair, like an ingester that dies before the second.
async fn begin_repair(client: &Client) -> Result<()> {
    let context = async_nats::jetstream::new(client.clone());
    let mut config = stream_report(client).await?.config;
    config.num_replicas = 2;
    eventually("the update", PATIENCE, || async { Ok(context.update_stream(&config).await?) }).await?;
    sleep(Duration::from_secs(2)).await;
    Ok(())
}

/// Restarts the leader after the good follower, with no ingester to look on. Each saves a snapshot as it shuts down.
/// Returns the stream once NATS has done what it was asked.
async fn after_a_rolling_restart(
    servers: &mut sv_testbed::Nats,
    good: usize,
    client: &Client,
) -> Result<Info> {
    for index in [good, 1 - good] {
        servers.stop(index).await?;
        servers.restart(index).await?;
    }
    eventually("the replicas to settle", PATIENCE, || async {
        let info = stream_report(client).await?;
        let followers = info.cluster.clone().unwrap_or_default().replicas;
        ensure!(followers.len() + 1 == info.config.num_replicas && followers.iter().all(|peer| peer.current));
        Ok(info)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repair_keeps_the_good_replica_although_its_server_has_just_been_shut_down() -> Result<()> {
    tokio::try_join!(repair_without_the_good_follower(false), repair_without_the_good_follower(true))
        .map(drop)
}

async fn repair_without_the_good_follower(nats_chooses_first: bool) -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let (good, client) = fork_and_lose_the_good_follower(&mut servers).await?;
    // The server may have led NATS's list of streams, and no request is answered until another does.
    let context = async_nats::jetstream::new(client.clone());
    let config = stream_report(&client).await?.config;
    eventually("an update", PATIENCE, || async { Ok(context.update_stream(&config).await?) }).await?;
    if nats_chooses_first {
        begin_repair(&client).await?;
    }
    let outcome = sv_jetstream::drop_replica(&client, config, "n2").await;
    sleep(Duration::from_secs(2)).await;
    let info = after_a_rolling_restart(&mut servers, good, &client).await?;
    ensure!(has_replica(&info, good), "the good replica was dropped: {outcome:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the good replica was dropped")]
async fn known_issue_a_repair_that_is_cut_short_as_the_good_follower_leaves_can_cost_its_replica() {
    let mut servers = sv_testbed::Nats::start(3).await.unwrap();
    let (good, client) = fork_and_lose_the_good_follower(&mut servers).await.unwrap();
    begin_repair(&client).await.unwrap();
    let info = after_a_rolling_restart(&mut servers, good, &client).await.unwrap();
    assert!(has_replica(&info, good), "the good replica was dropped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repair_is_called_off_if_the_good_follower_was_away_when_it_began() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let (good, client) = fork_and_lose_the_good_follower(&mut servers).await?;
    begin_repair(&client).await?;
    servers.restart(good).await?;

    let mut writer = take_over(&*process(servers.url()).await?).await?;
    for _ in 0..500 {
        writer.save(1).await;
        let info = stream_report(&client).await?;
        ensure!(has_replica(&info, good), "the good replica was dropped");
        if info.config.num_replicas == 3 {
            return Ok(());
        }
        sleep(Duration::from_millis(500)).await;
    }
    bail!("the stream never got its third replica back")
}

/// After 8 MiB the leader has a snapshot. The third server takes that, and asks only for the records after its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_passes_over_the_lost_records_that_a_replica_keeps_when_it_is_given_a_snapshot() {
    let mut servers = sv_testbed::Nats::start(3).await.unwrap();
    let (writer, start) = fork(&mut servers, 200_000).await.unwrap();
    let position = writer.position;
    drop(writer);
    let sizes = eventually("the third replica to reach the end", PATIENCE, || async {
        let sizes = servers.replica_sizes("sharedview_log").await?;
        ensure!(sizes.iter().all(|(last, _)| *last == sizes[0].0), "they have {sizes:?}");
        Ok(sizes)
    });
    let sizes = sizes.await.unwrap();
    servers.wait_until_ready().await.unwrap();
    assert_ne!(sizes[2], sizes[0], "the replica has not kept the lost records");
    read_through(servers.url_of(2), start, position).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_gets_from_another_replica_what_the_leader_lacks() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    let (_, start) = fork(&mut servers, 200_000).await?;
    let client = Nats::connect(Options::new(servers.url_of(2))).await?.client();
    eventually("the third server to lead", PATIENCE, || async {
        if servers.stream_leader().await? != 2 {
            let request = r#"{"placement":{"preferred":"n2"}}"#;
            client.request("$JS.API.STREAM.LEADER.STEPDOWN.sharedview_log", request.into()).await?;
            sleep(Duration::from_secs(1)).await;
            bail!("another server leads");
        }
        Ok(())
    })
    .await?;
    // Without direct reads only the leader answers, so the reader cannot come upon a good replica by chance.
    let mut config = stream_report(&client).await?.config;
    config.allow_direct = false;
    let context = async_nats::jetstream::new(client);
    eventually("the update", PATIENCE, || async { Ok(context.update_stream(&config).await?) }).await?;
    // The records that the third server has kept end at 26.
    Reader::new(&*process(servers.url()).await?, start).reach(30).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credentials_and_tls_are_checked() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (certificate, key) = (directory.path().join("certificate.pem"), directory.path().join("key.pem"));
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_string()])?;
    std::fs::write(&certificate, generated.cert.pem())?;
    std::fs::write(&key, generated.signing_key.serialize_pem())?;
    let configuration = format!(
        "tls {{ cert_file: {certificate:?}, key_file: {key:?} }}\nauthorization {{ user: me, password: \"p@ss\" }}"
    );
    let servers =
        sv_testbed::Nats::start_with(1, NatsOptions { configuration, ..Default::default() }).await?;
    let connect = |password: &str, trusted: bool| {
        let options = Options::new(format!("tls://me:{password}@127.0.0.1:{}", servers.port(0)));
        Nats::connect(Options { root_certificates: trusted.then(|| certificate.clone()), ..options })
    };
    for (password, trusted) in [("wrong-secret", true), ("p%40ss", false)] {
        let error = connect(password, trusted).await.err().expect("it connected").to_string();
        assert!(!error.contains(password), "{error}");
    }
    let log = connect("p%40ss", true).await?.log(Config { max_bytes: 64 << 20, ..Config::default() });
    take_over(&log).await?.save(1).await;
    assert!(matches!(Reader::new(&*log, None).next().await, LogEvent::Start(_)));
    assert!(log.tail().await?.saved.is_some());
    Ok(())
}

/// As when the stream is declared in Terraform, or edited with the `nats` command.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settings_under_which_the_log_cannot_be_saved_are_put_right() -> Result<()> {
    use async_nats::jetstream::stream::{Config, DiscardPolicy, RetentionPolicy};

    let servers = sv_testbed::Nats::start(1).await?;
    let context = async_nats::jetstream::new(Nats::connect(Options::new(servers.url())).await?.client());
    take_over(&*process(servers.url()).await?).await?.save(3).await;
    let edits: [fn(&mut Config); 5] = [
        |config| (config.discard, config.max_messages) = (DiscardPolicy::New, 3),
        |config| config.max_message_size = 100,
        |config| config.no_ack = true,
        |config| config.subjects = vec!["elsewhere".into()],
        |config| config.retention = RetentionPolicy::Interest,
    ];
    let sound = context.get_stream("sharedview_log").await?.cached_info().config.clone();
    for edit in edits {
        let mut config = sound.clone();
        edit(&mut config);
        context.update_stream(&config).await?;
        let log = process(servers.url()).await?;
        let saves = async || {
            let mut writer = Writer::take_over(&*log).await?;
            writer.publish(1);
            timeout(Duration::from_secs(5), writer.saved()).await??;
            ensure!(log.tail().await?.saved.is_some());
            Ok(())
        };
        eventually(&format!("a save under {config:?}"), PATIENCE / 4, saves).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_finds_the_one_server_that_is_up() -> Result<()> {
    let (server, [one, other]) = (sv_testbed::Nats::start(1).await?, [free_port()?, free_port()?]);
    let urls = format!("nats://127.0.0.1:{one},nats://127.0.0.1:{other},{}", server.url());
    for _ in 0..10 {
        Nats::connect(Options { patient: false, ..Options::new(&urls) }).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_leaves_a_server_that_answers_only_for_one_that_reaches_the_log() -> Result<()> {
    let mut servers = sv_testbed::Nats::start(3).await?;
    take_over(&*process(servers.url()).await?).await?.save(1).await;
    let nats = Nats::connect(Options::new(servers.url())).await?;
    let client = nats.client();
    let first = client.server_info().port;
    let has_moved = || async {
        nats.change_server().await;
        sleep(Duration::from_secs(2)).await;
        ensure!(client.server_info().port != first);
        Ok(())
    };
    eventually("another server", PATIENCE, has_moved).await?;

    let others = Vec::from_iter((0..3).filter(|index| servers.port(*index) != client.server_info().port));
    others.into_iter().for_each(|index| servers.kill(index));
    let connection = client.server_info().client_id;
    nats.change_server().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.server_info().client_id, connection, "it left the only server that is up");
    Ok(())
}

#[tokio::test]
async fn a_credentials_file_is_read_as_people_save_it() -> Result<()> {
    let block = |name, text| format!("-----BEGIN {name}-----\n{text}\n------END {name}------\n");
    let seed = "SUAAOBYHA4DQOBYHA4DQOBYHA4DQOBYHA4DQOBYHA4DQOBYHA4DQOBZ5FE";
    let text = block("NATS USER JWT", "eyJhIjoxfQ.eyJiIjoyfQ.c2ln") + &block("USER NKEY SEED", seed);
    for (start, line_end) in [("", "\n"), ("", "  \n"), ("\u{feff}", "\t\r\n"), ("  ", "\n  ")] {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("{start}{}", text.replace('\n', line_end).trim_end()))?;
        let options = Options::new(format!("nats://127.0.0.1:{}", free_port()?));
        Nats::connect(Options { credentials: Some(file.path().into()), ..options }).await?;
    }
    Ok(())
}
