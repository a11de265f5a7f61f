//! An edge in front of two serve nodes, over connections that can be held up or cut. Its clients speak each protocol.

mod clients;
mod outages;
mod pace;
mod queue;
mod takeover;
mod waits;
mod withdrawals;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use sv_http::{Edge, LocalChannel, Relay, Supply, Upstream, Workers};
use sv_model::{Batch, Incarnation};
use sv_ports::{NodeId, Outage, Relay as _, Relays, watch};
use sv_serve::{Config, Serve};
use tokio::time::{sleep, timeout};

use self::clients::News::{Interrupted, Refetch, Task};
use self::clients::{Client, Door, PROTOCOLS, Protocol, http_config, token, url};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::World;

const MOMENT: Duration = Duration::from_millis(50);
/// With so many, each node has some of each protocol.
const USERS: i64 = 40;

#[derive(Clone, Copy, Default, PartialEq)]
enum Wire {
    #[default]
    Open,
    /// Its messages wait, as behind a full socket. Orders go through.
    Held,
    /// Each message takes a [`MOMENT`].
    Slow,
    Cut,
}

/// How the second node's future differs from the first's.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fork {
    CommitAtAnotherTime,
    CommitMissing,
    Incarnation,
}

struct Nodes {
    relays: Mutex<[Arc<Relay>; 2]>,
    wires: [watch::Sender<Wire>; 2],
    sent_bytes: Arc<Mutex<[usize; 2]>>,
    received_bytes: Arc<Mutex<usize>>,
    links: Mutex<[usize; 2]>,
}

impl Relays for Nodes {
    fn nodes(&self) -> Vec<NodeId> {
        vec![NodeId(0), NodeId(1)]
    }

    fn link(
        &self,
        NodeId(node): NodeId,
        orders: BoxStream<'static, Bytes>,
    ) -> BoxStream<'static, Result<Bytes, Outage>> {
        self.links.lock()[node as usize] += 1;
        let sent = self.sent_bytes.clone();
        let orders = orders.inspect(move |message| sent.lock()[node as usize] += message.len()).boxed();
        let link = (self.relays.lock()[node as usize].link(orders), self.wires[node as usize].clone());
        let messages = stream::unfold(link, |(mut messages, wire)| async move {
            let message = tokio::select! {
                biased;
                () = wire.until(|it| (*it == Wire::Cut).then_some(())) => return None,
                message = messages.next() => message?,
            };
            let state = wire.until(|it| Some(*it).filter(|it| *it != Wire::Held)).await;
            if state == Wire::Slow {
                sleep(MOMENT).await;
            }
            (state != Wire::Cut).then_some((Ok(message), (messages, wire)))
        });
        let received = self.received_bytes.clone();
        messages.inspect(move |message| *received.lock() += message.as_ref().map_or(0, Bytes::len)).boxed()
    }
}

struct Rig {
    world: Arc<World>,
    serves: [Serve; 2],
    workers: [Arc<Workers>; 2],
    nodes: Arc<Nodes>,
    edge: Arc<Edge>,
    door: Arc<Door>,
}

impl Rig {
    /// All users are in team 1, which has project 1.
    async fn new() -> Rig {
        Rig::with_spares(true).await
    }

    async fn with_spares(has_spares: bool) -> Rig {
        Rig::with(has_spares, Config::default).await
    }

    async fn with(has_spares: bool, config: fn() -> Config) -> Rig {
        let world = kestrel();
        world.commit((0..USERS).map(|user| put(MEMBERS, user, 1, user)).chain([put(TEAM_PROJECTS, 1, 1, 1)]));
        let serves = [world.serve(config()).await, world.serve(config()).await];
        let workers = serves.clone().map(|serve| Workers::start(serve, &http_config()));
        let relays = Mutex::new(workers.clone().map(Relay::start));
        let (wires, sent_bytes, received_bytes, links) = Default::default();
        let nodes = Arc::new(Nodes { relays, wires, sent_bytes, received_bytes, links });
        let edge = Edge::start(nodes.clone(), world.clone(), has_spares);
        pass_time(&world, 2).await;
        let door = Door::new(Upstream::Edge(edge.clone()), world.clone());
        Rig { world, serves, workers, nodes, edge, door }
    }

    async fn users(&self) -> Vec<Client> {
        let clients = self.clients(USERS, &PROTOCOLS).await;
        assert!(self.counts().iter().all(|count| *count > 0));
        clients
    }

    async fn clients(&self, users: i64, protocols: &[Protocol]) -> Vec<Client> {
        let mut clients = Vec::new();
        for (user, protocol) in (0..users).zip(protocols.iter().cycle()) {
            clients.push(Client::start(&self.door, &visible_to(user), *protocol).await);
        }
        sleep(MOMENT).await;
        clients
    }

    fn counts(&self) -> [usize; 2] {
        self.serves.each_ref().map(|serve| serve.status().subscriptions)
    }

    /// Gives the first node a task. The second then goes further, in a future without it, which is also the store's.
    async fn fork(&self, fork: Fork) {
        for (node, batch) in self.futures(fork).into_iter().enumerate() {
            self.world.0.lock().send_to(node, batch);
            sleep(MOMENT).await;
        }
    }

    /// The batch that [`Rig::fork`] gives each node.
    fn futures(&self, fork: Fork) -> [Batch; 2] {
        let common = self.edge.frontier();
        self.world.0.lock().held_back = Some(Vec::new());
        self.world.0.lock().database.forgetful = true;
        self.world.commit([put(TASKS, 1, 1, 0)]);
        match fork {
            Fork::Incarnation => self.world.0.lock().begin_incarnation_after(common, Incarnation(1)),
            _ => _ = self.world.commit([]),
        }
        let batches = self.world.0.lock().held_back.replace(Vec::new()).unwrap();
        let [undone, mut next] = <[Batch; 2]>::try_from(batches).unwrap();
        next.from = undone.from;
        if fork != Fork::CommitMissing {
            next.transactions.insert(0, undone.transactions[0].clone());
            next.transactions[0].changes = Default::default();
            next.transactions[0].committed_at += i64::from(fork == Fork::CommitAtAnotherTime);
        }
        [undone, next]
    }

    fn set(&self, wires: [Wire; 2]) {
        self.nodes.wires.iter().zip(wires).for_each(|(wire, state)| _ = wire.send_replace(state));
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_crosses_once_for_each_node_and_encoding() {
    let rig = Rig::new().await;
    let mut bytes = Vec::new();
    for (round, users) in [(1, USERS / 2), (2, USERS)] {
        let mut clients = rig.clients(users, &PROTOCOLS).await;
        let (ids, before) = (round * 1000..round * 1000 + 100, *rig.nodes.received_bytes.lock());
        rig.world.commit(ids.clone().map(|id| put(TASKS, id, 1, 0)));
        for client in &mut clients {
            assert_eq!(client.next(100).await, Vec::from_iter(ids.clone().map(Task)));
        }
        bytes.push(*rig.nodes.received_bytes.lock() - before);
    }
    assert!(bytes[1] < bytes[0] * 3 / 2, "{bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn clients_get_each_change_once_while_a_node_dies_or_goes_silent_and_returns() {
    for fault in [Wire::Cut, Wire::Held] {
        let rig = Rig::new().await;
        let mut clients = rig.users().await;
        for (id, wires) in [(1, [fault, Wire::Open]), (2, [Wire::Open; 2]), (3, [Wire::Open, fault])] {
            rig.set(wires);
            rig.world.commit([put(TASKS, id, 1, 0)]);
            for client in &mut clients {
                assert_eq!(client.next(1).await, [id].map(Task));
            }
            pass_time(&rig.world, 5).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_client_does_not_wait_for_a_node_that_has_just_gone_silent() {
    let rig = Rig::new().await;
    rig.set([Wire::Held, Wire::Open]);
    let mut clients = timeout(Duration::from_secs(2), rig.users()).await.unwrap();
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    for client in &mut clients {
        assert_eq!(client.next(1).await, [Task(1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_not_live_gets_all_that_the_edge_has_sent() {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let rig = Rig::new().await;
    let (mut clients, mut urls) = (rig.clients(USERS, &[Protocol::Events]).await, Vec::new());
    for url in (0..USERS).map(|user| url(&visible_to(user))) {
        let synced = rig.door.get(&format!("{url}&offset=-1"), "identity").await;
        let [handle, offset] = ["handle", "offset"].map(|it| &synced.headers()[format!("electric-{it}")]);
        urls.push(format!("{url}&handle={}&offset={}", handle.to_str().unwrap(), offset.to_str().unwrap()));
    }
    rig.world.0.lock().held_back = Some(Vec::new());
    let position = rig.world.commit([put(TASKS, 1, 1, 0)]);
    let batch = rig.world.0.lock().held_back.as_mut().unwrap().remove(0);
    rig.world.0.lock().send_to(0, batch.clone());
    sleep(MOMENT).await;
    assert!(clients.iter_mut().any(|client| client.take() == [Task(1)]));

    let requests = futures::future::join_all(urls.iter().map(|url| rig.door.get(url, "identity")));
    let catch_up = async {
        sleep(MOMENT).await;
        rig.world.0.lock().send_to(1, batch);
    };
    for response in tokio::join!(requests, catch_up).0 {
        let offset = response.headers()["electric-offset"].to_str().unwrap();
        assert!(offset.starts_with(&format!("{position}_")), "{offset} is not at {position}");
    }
}

/// The frames that have come within a moment.
async fn frames(channel: &mut LocalChannel) -> Vec<Value> {
    let frames = channel.from_node.by_ref().take_until(sleep(MOMENT));
    frames.map(|text| serde_json::from_str(&text).unwrap()).collect().await
}

fn add(channel: &LocalChannel, id: u32, filter: &str) {
    let frame = json!({ "type": "add", "id": id, "url": url(filter), "offset": "-1" });
    channel.to_node.unbounded_send(frame.to_string()).unwrap();
}

async fn open_channel(rig: &Rig, user: i64) -> LocalChannel {
    let mut channel = rig.door.channels.open().unwrap();
    channel.to_node.unbounded_send(json!({ "type": "open" }).to_string()).unwrap();
    add(&channel, 0, &visible_to(user));
    assert_eq!(frames(&mut channel).await.last().unwrap()["joined"][0]["id"], 0);
    channel
}

/// Polls the channel meanwhile, as its connection would.
async fn frames_during(channel: &mut LocalChannel, world: &World, seconds: u64) -> Vec<Value> {
    let mut all = Vec::new();
    for _ in 0..seconds * 20 {
        world.commit([]);
        all.extend(frames(channel).await);
    }
    all
}

#[tokio::test(start_paused = true)]
async fn frames_that_a_lost_node_never_answered_are_carried_out_by_the_next() {
    for (lost, has_spares) in [(0, false), (1, false), (0, true), (1, true)] {
        let rig = Rig::with_spares(has_spares).await;
        rig.world.commit([put(TASKS, 1, 7, 0)]);
        let mut channel = open_channel(&rig, 0).await;
        add(&channel, 1, "project = 8");
        frames_during(&mut channel, &rig.world, 3).await;
        rig.set([0, 1].map(|node| if node == lost { Wire::Held } else { Wire::Open }));
        add(&channel, 2, "project = 7");
        channel.to_node.unbounded_send(json!({ "type": "remove", "id": 1 }).to_string()).unwrap();
        let mut all = frames_during(&mut channel, &rig.world, 2).await;
        rig.world.commit([put(TASKS, 2, 1, 0), put(TASKS, 3, 7, 0), put(TASKS, 4, 8, 0)]);
        all.extend(frames(&mut channel).await);
        let told = all.iter().filter(|it| it["type"] != "checkpoint");
        let told = told
            .map(|it| format!("{} {} {}", it["type"], it["id"], it["messages"].as_array().unwrap().len()));
        assert_eq!(Vec::from_iter(told), [r#""page" 2 1"#, r#""changes" 0 1"#, r#""changes" 2 1"#]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_a_part_of_a_transaction_resumes_by_itself() {
    let rig = Rig::new().await;
    let mut clients = rig.clients(USERS, &PROTOCOLS[..3]).await;
    pass_time(&rig.world, 3).await;
    rig.set([Wire::Slow, Wire::Open]);
    rig.world.commit((0..2000).map(|id| put(TASKS, id, 1, 0)));
    sleep(4 * MOMENT).await;
    rig.set([Wire::Cut, Wire::Open]);
    pass_time(&rig.world, 2).await;
    let mut interrupted = 0;
    for client in &mut clients {
        let news = client.take();
        let tasks = news.strip_prefix(&[Interrupted]).inspect(|_| interrupted += 1).unwrap_or(&news);
        assert!(tasks == Vec::from_iter((0..2000).map(Task)), "{:?}: {} items", client.protocol, tasks.len());
    }
    assert!((1..USERS).contains(&interrupted), "{interrupted}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_does_not_read_is_sent_little_and_misses_nothing() {
    let rig = Rig::new().await;
    let mut channel = open_channel(&rig, 0).await;
    let before = *rig.nodes.received_bytes.lock();
    for round in 0..200 {
        rig.world.commit((0..100).map(|id| put(TASKS, round * 100 + id, 1, 0)));
        sleep(MOMENT / 10).await;
    }
    let bytes = *rig.nodes.received_bytes.lock() - before;
    assert!(bytes < 128 << 10, "{bytes}");
    let all = frames_during(&mut channel, &rig.world, 2).await;
    assert_eq!(all.iter().filter_map(|it| it["messages"].as_array()).map(Vec::len).sum::<usize>(), 20_000);
}

#[tokio::test(start_paused = true)]
async fn a_channel_is_behind_while_its_node_delivers_nothing_for_it() {
    let rig = Rig::with_spares(false).await;
    rig.world.commit([put(TASKS, 1, 7, 0)]);
    let mut channel = open_channel(&rig, 0).await;
    for is_stalled in [true, false] {
        rig.world.0.lock().store_is_away = is_stalled;
        rig.world.commit([put(TEAM_PROJECTS, 2, 1, 7)]);
        let all = frames_during(&mut channel, &rig.world, 5).await;
        assert_eq!(all.iter().rfind(|it| it["type"] == "checkpoint").unwrap()["behind"] == true, is_stalled);
    }
}

#[tokio::test(start_paused = true)]
async fn a_channel_has_heartbeats_while_every_node_is_silent_and_needs_none_otherwise() {
    let rig = Rig::new().await;
    let mut channel = open_channel(&rig, 0).await;
    assert!(frames_during(&mut channel, &rig.world, 20).await.iter().all(|it| it["type"] == "checkpoint"));
    rig.set([Wire::Held; 2]);
    for _ in 0..4 {
        let frame = timeout(http_config().channel_heartbeat * 3 / 2, channel.from_node.next()).await;
        assert_eq!(frame.unwrap().unwrap(), r#"{"type":"heartbeat"}"#);
    }
}

#[tokio::test(start_paused = true)]
async fn an_edges_clients_keep_their_connections_while_the_store_is_away() {
    let rig = Rig::new().await;
    rig.world.commit([put(TASKS, 1, 7, 0)]);
    let mut clients = rig.users().await;
    pass_time(&rig.world, 4).await;
    rig.world.0.lock().store_is_away = true;
    rig.world.commit([put(TEAM_PROJECTS, 2, 1, 7)]);
    pass_time(&rig.world, 88).await;
    rig.world.0.lock().store_is_away = false;
    pass_time(&rig.world, 3).await;
    for client in &mut clients {
        // A long poll that cannot be told that it is up to date is answered with a 503, and asks again.
        let may_ask_again = client.protocol == Protocol::LongPolls;
        let news = client.take().into_iter().filter(|it| !(may_ask_again && *it == Interrupted));
        assert_eq!(Vec::from_iter(news), [Task(1)], "{:?}", client.protocol);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_edge_is_cut_loose_and_its_clients_miss_nothing() {
    let rig = Rig::new().await;
    let own_door = Door::new(Upstream::Workers(rig.workers[0].clone()), rig.world.clone());
    let (mut clients, mut direct) =
        (rig.users().await, Client::start(&own_door, "project = 1", Protocol::Channel).await);
    rig.set([Wire::Held; 2]);
    for id in 0..12 {
        rig.world.commit([put(TASKS, id, 1, 0)]);
        assert_eq!(direct.next(1).await, [Task(id)]);
        pass_time(&rig.world, 10).await;
    }
    assert_eq!(rig.counts(), [1, 0]);
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 2).await;
    for client in &mut clients {
        assert_eq!(
            Vec::from_iter(client.take().into_iter().filter(|it| *it != Interrupted)),
            Vec::from_iter((0..12).map(Task))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_only_the_edge_remembers_sends_its_clients_away() {
    for is_restored in [false, true] {
        let rig = Rig::new().await;
        let mut clients = rig.users().await;
        rig.set([Wire::Cut; 2]);
        sleep(MOMENT).await;
        // The other future has commits at the same positions, but at other times.
        rig.world.0.lock().commits.0.iter_mut().for_each(|commit| commit.micros += i64::from(is_restored));
        for node in 0..2 {
            let workers = Workers::start(rig.world.serve(Config::default()).await, &http_config());
            rig.nodes.relays.lock()[node] = Relay::start(workers);
        }
        rig.set([Wire::Open; 2]);
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        pass_time(&rig.world, 2).await;
        for client in &mut clients {
            let news = client.take();
            match is_restored {
                true => assert_eq!(
                    news.strip_prefix(&[Interrupted]).unwrap_or(&news),
                    [Refetch("restored".into())]
                ),
                false => assert_eq!(news, [Task(1)]),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_client_goes_on_from_one_future_into_another() {
    for fork in [Fork::CommitAtAnotherTime, Fork::Incarnation, Fork::CommitMissing] {
        let rig = Rig::new().await;
        let mut clients = rig.users().await;
        pass_time(&rig.world, 3).await;
        rig.fork(fork).await;
        rig.set([Wire::Cut, Wire::Open]);
        for _ in 0..40 {
            rig.world.commit([]);
            let batches = rig.world.0.lock().held_back.replace(Vec::new()).unwrap();
            batches.into_iter().for_each(|batch| rig.world.0.lock().send_to(1, batch));
            sleep(MOMENT).await;
        }
        let mut misled = 0;
        for client in &mut clients {
            let news = Vec::from_iter(client.take().into_iter().filter(|it| *it != Interrupted));
            assert!(news.is_empty() || news == [Task(1), Refetch("restored".into())], "{fork:?}: {news:?}");
            misled += news.len();
        }
        assert!(misled > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn with_spares_a_failover_reads_nothing_even_after_a_promotion() {
    for (spares, is_promoted) in [(false, false), (true, false), (true, true)] {
        let rig = Rig::with_spares(spares).await;
        let mut clients = rig.users().await;
        pass_time(&rig.world, 1).await;
        if is_promoted {
            rig.world.0.lock().begin_incarnation(Incarnation(1));
        }
        pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
        clients.iter_mut().for_each(|client| assert!(client.take().is_empty() || is_promoted));
        rig.world.0.lock().reads = 0;
        rig.set([Wire::Cut, Wire::Open]);
        sleep(MOMENT).await;
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        for client in &mut clients {
            assert_eq!(client.next(1).await, [Task(1)]);
        }
        assert_eq!(rig.world.0.lock().reads == 0, spares, "promoted: {is_promoted}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_returns_gets_its_share_and_costs_a_slower_one_no_link() {
    let rig = Rig::with_spares(false).await;
    let mut clients = rig.users().await;
    let shares = rig.counts();
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    assert_eq!(rig.counts(), [USERS as usize, 0]);
    let links = rig.nodes.links.lock()[0];
    for step in 0..500 {
        rig.set([Wire::Slow, if step < 50 { Wire::Cut } else { Wire::Open }]);
        rig.world.commit([]);
        sleep(MOMENT / 5).await;
    }
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    assert_eq!((rig.counts(), rig.nodes.links.lock()[0]), (shares, links));
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    for client in &mut clients {
        assert_eq!(client.next(1).await, [1].map(Task));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_is_behind_or_ahead_of_the_edge_gives_each_change_once() {
    for (lost_has, spare_has) in [(3, 1), (1, 3)] {
        let rig = Rig::new().await;
        let mut clients = rig.users().await;
        pass_time(&rig.world, 4).await;
        rig.world.0.lock().held_back = Some(Vec::new());
        (0..4).for_each(|id| _ = rig.world.commit([put(TASKS, id, 1, 0)]));
        let batches = rig.world.0.lock().held_back.take().unwrap();
        let send =
            |node, some: &[Batch]| some.iter().for_each(|it| rig.world.0.lock().send_to(node, it.clone()));
        send(0, &batches[..lost_has]);
        send(1, &batches[..spare_has]);
        sleep(MOMENT).await;
        rig.set([Wire::Cut, Wire::Open]);
        sleep(MOMENT).await;
        send(1, &batches[spare_has..]);
        for client in &mut clients {
            assert_eq!(client.next(4).await, [0, 1, 2, 3].map(Task));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_cannot_be_made_is_tried_less_and_less_often() {
    let rig = Rig::new().await;
    let _client = rig.clients(1, &PROTOCOLS).await;
    rig.world.0.lock().most_group_rows = Some(0);
    rig.world.0.lock().reads = 0;
    pass_time(&rig.world, 100).await;
    let reads = rig.world.0.lock().reads;
    assert!((1..10).contains(&reads), "{reads} reads");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stopping_is_not_kept_waiting_by_its_spares() {
    let rig = Rig::new().await;
    let _clients = rig.users().await;
    pass_time(&rig.world, 4).await;
    let relay = rig.nodes.relays.lock()[0].clone();
    timeout(10 * MOMENT, relay.leave()).await.expect("the edge has kept some conversations");
}

/// Both nodes take the log 8 s late, and one takes none of it for 2 s, as when its buffer is full.
#[tokio::test(start_paused = true)]
async fn a_node_that_holds_the_log_is_not_emptied_into_another_that_is_overloaded() {
    let rig = Rig::with_spares(false).await;
    let (_clients, shares, mut sent) = (rig.users().await, rig.counts(), [0; 2]);
    rig.world.0.lock().held_back = Some(Vec::new());
    for step in 0..400 {
        (0..2).for_each(|_| _ = rig.world.commit([]));
        for (node, sent) in sent.iter_mut().enumerate().skip(usize::from(step >= 360)) {
            let world = rig.world.0.lock();
            world.send_to(node, world.held_back.as_ref().unwrap()[*sent].clone());
            *sent += 1;
        }
        sleep(MOMENT).await;
    }
    assert!(rig.serves[1].overload().is_some());
    assert_eq!(rig.counts(), shares);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_added_beside_an_overloaded_one_takes_over_without_ending_its_link() {
    let rig = Rig::new().await;
    let _clients = rig.users().await;
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    let links = rig.nodes.links.lock()[0];
    rig.world.0.lock().held_back = Some(Vec::new());
    for step in 0..800 {
        rig.set([Wire::Open, if step < 300 { Wire::Cut } else { Wire::Open }]);
        (0..2).for_each(|_| _ = rig.world.commit([]));
        for (node, number) in [(0, step), (1, 2 * step), (1, 2 * step + 1)] {
            let world = rig.world.0.lock();
            world.send_to(node, world.held_back.as_ref().unwrap()[number].clone());
        }
        sleep(MOMENT).await;
    }
    assert_eq!((rig.counts()[1], rig.nodes.links.lock()[0]), (USERS as usize, links));
}

/// The first node goes on sending heartbeats. With `late_steps`, both were overloaded until now, and it says that it is busy.
async fn leave_slow_node(users: i64, late_steps: usize, steps_per_batch: usize) {
    let (rig, mut sent) = (Rig::new().await, [0; 2]);
    rig.world.commit((USERS..users).map(|user| put(MEMBERS, user, 1, user)));
    let mut clients = rig.clients(users, &PROTOCOLS).await;
    pass_time(&rig.world, 4).await;
    rig.world.0.lock().held_back = Some(Vec::new());
    let mut step = async |most: [usize; 2]| {
        (0..2).for_each(|_| _ = rig.world.commit([]));
        for (node, sent) in sent.iter_mut().enumerate() {
            let world = rig.world.0.lock();
            let unsent = &world.held_back.as_ref().unwrap()[*sent..];
            world.send_to(node, Batch { to: unsent[0].from, transactions: Vec::new(), ..unsent[0] });
            for batch in unsent.iter().take(most[node]) {
                world.send_to(node, batch.clone());
                *sent += 1;
            }
        }
        sleep(MOMENT).await;
    };
    for _ in 0..late_steps {
        step([1, 1]).await;
    }
    for number in 1..110 {
        // By now the node has a backlog that it would take over 5 s to pass.
        if number == 10 {
            rig.world.commit([put(TASKS, 1, 1, 0)]);
        }
        step([usize::from(number % steps_per_batch == 0), usize::MAX]).await;
        assert!(late_steps == 0 || rig.serves[0].overload().is_some());
    }
    let mut late = 0;
    for client in &mut clients {
        late += usize::from(client.take() != [Task(1)]);
    }
    assert_eq!(late, 0, "clients are over 5 s late");
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_log_stops_or_crawls_is_left_within_five_seconds() {
    for (late_steps, steps_per_batch) in [(0, 1000), (0, 10), (320, 1000), (320, 10)] {
        leave_slow_node(USERS, late_steps, steps_per_batch).await;
    }
}

#[tokio::test(start_paused = true)]
async fn thousands_of_queries_leave_a_slow_node_within_five_seconds() {
    leave_slow_node(5000, 0, 10).await;
}

#[tokio::test(start_paused = true)]
async fn an_edge_leaves_a_node_that_fails_its_health_check_unless_all_do() {
    let rig = Rig::with_spares(false).await;
    let _clients = rig.users().await;
    let before = rig.counts();
    for is_healthy in [false, true] {
        for workers in &rig.workers {
            workers.note_verdict(is_healthy);
            pass_time(&rig.world, 1).await;
        }
        pass_time(&rig.world, 3).await;
        let supply = if is_healthy { Supply::Sound } else { Supply::Failed };
        assert_eq!((rig.counts(), rig.edge.supply()), (before, supply));
    }
    rig.workers[0].note_verdict(false);
    pass_time(&rig.world, 3).await;
    assert_eq!((rig.counts()[1], rig.edge.supply()), (USERS as usize, Supply::Sound));
}
