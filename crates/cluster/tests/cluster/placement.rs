//! Whole clusters of model nodes, on a paused clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sv_cluster::wire::{Announcement, NodeRequest, Secret};
use sv_cluster::{Cluster, ClusterNode, LocalIngester, PeerTransport, Replies, Roster, Unreachable};
use sv_model::Position;
use sv_ports::*;
use sv_ports::{Conflict, Outage};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::model::*;

pub const PATIENCE: Duration = Duration::from_secs(30);
pub const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Network {
    nodes: BTreeMap<u64, Arc<ClusterNode>>,
    rosters: Vec<Arc<Roster>>,
    /// They announce nothing, and a new call to one fails after a second, or three if it is bulk work.
    paused: Vec<u64>,
    cut_off: Option<u64>,
    /// Their answers take 80 ms.
    far: Vec<u64>,
    nats_is_down: bool,
    calls_fail: bool,
    member_list: (u64, Bytes),
    member_list_is_down: bool,
    tasks: Vec<AbortHandle>,
}

#[derive(Clone, Default)]
pub struct World {
    network: Arc<Mutex<Network>>,
    pub history: Arc<Mutex<History>>,
    /// What the nodes that it starts are given.
    zone: Option<String>,
    copies: Option<u8>,
}

impl PeerTransport for World {
    fn link(&self, _: &Announcement, _: futures::stream::BoxStream<'static, bytes::Bytes>) -> Replies {
        unreachable!("these tests have no edges")
    }

    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies {
        let network = self.network.lock();
        if network.calls_fail || network.paused.contains(&to.id.0) {
            let patience = if request.priority() >= Priority::FirstSync { 3 * SECOND } else { SECOND };
            return sleep(patience).map(|()| Err(Unreachable("paused".into()))).into_stream().boxed();
        }
        match network.nodes.get(&to.id.0) {
            Some(node) if network.cut_off == Some(to.id.0) => {
                node.clone().answer(request).take(1).map(|_| Err(Unreachable("cut off".into()))).boxed()
            }
            Some(node) if network.far.contains(&to.id.0) => node
                .clone()
                .answer(request)
                .then(|reply| sleep(80 * SECOND / 1000).map(|()| Ok(reply)))
                .boxed(),
            Some(node) => node.clone().answer(request).map(Ok).boxed(),
            None => futures::stream::iter([Err(Unreachable("down".into()))]).boxed(),
        }
    }
}

#[async_trait]
impl Register for World {
    async fn read(&self) -> Result<(u64, Bytes), LogError> {
        let network = self.network.lock();
        let is_up = !network.member_list_is_down && !network.nats_is_down;
        is_up.then(|| network.member_list.clone()).ok_or(LogError::Unavailable(Outage::Log("down".into())))
    }

    async fn swap(&self, revision: u64, value: Bytes) -> Result<(), LogError> {
        let member_list = &mut self.network.lock().member_list;
        (member_list.0 == revision)
            .then(|| *member_list = (revision + 1, value))
            .ok_or(LogError::Superseded(Conflict::LostRace))
    }
}

impl World {
    pub async fn with_stores(count: u64) -> (World, Vec<Arc<ModelCopy>>, Cluster) {
        let (world, mut random) = (World::default(), StdRng::seed_from_u64(count));
        (0..200).for_each(|_| drop(world.history.lock().commit(&mut random)));
        let (copies, cluster) = ((0..count).map(|id| world.store(id)).collect(), world.serve());
        sleep(PATIENCE + SECOND).await;
        (world, copies, cluster)
    }

    /// The same world, for starting nodes with these settings.
    pub fn with(&self, zone: Option<u64>, copies: Option<u8>) -> World {
        World { zone: zone.map(|zone| zone.to_string()), copies, ..self.clone() }
    }

    pub fn roster(&self) -> Arc<Roster> {
        let roster = Arc::new(Roster::new(PATIENCE).in_zone(self.zone.clone()));
        self.network.lock().rosters.push(roster.clone());
        roster
    }

    pub fn serve(&self) -> Cluster {
        let roster = self.roster();
        self.take_member_list(Arc::new(ClusterNode::new(
            NodeId(999),
            "serve".into(),
            None,
            None,
            roster.clone(),
        )));
        Cluster::new(NodeId(999), roster, Arc::new(self.clone()))
    }

    /// A paused node keeps away from the member list too.
    fn take_member_list(&self, node: Arc<ClusterNode>) {
        let (id, network) = (node.announcement().id.0, self.network.clone());
        let mut member_list = Box::pin(node.take_member_list(Arc::new(self.clone()), Secret::new("")));
        let unless_paused = std::future::poll_fn(move |context| {
            let paused = network.lock().paused.contains(&id);
            if paused { Poll::Pending } else { member_list.as_mut().poll(context) }
        });
        self.network.lock().tasks.push(tokio::spawn(unless_paused).abort_handle());
    }

    /// Only the member list is left.
    fn cut_power(&self) {
        let network = &mut *self.network.lock();
        network.tasks.iter().for_each(AbortHandle::abort);
        *network = Network { member_list: network.member_list.clone(), ..Network::default() };
    }

    pub fn store(&self, id: u64) -> Arc<ModelCopy> {
        let copy = ModelCopy::new(&self.history);
        self.start(id, None, Some(copy.clone()));
        copy
    }

    /// Nodes 1 and 101 have the same address.
    fn start(&self, id: u64, ingester: Option<LocalIngester>, store: Option<Arc<dyn StoreCopy>>) {
        let node = Arc::new(
            ClusterNode::new(NodeId(id), (id % 100).to_string(), ingester, store, self.roster())
                .with_copies(self.copies),
        );
        self.take_member_list(node.clone());
        self.network.lock().nodes.insert(id, node.clone());
        let network = self.network.clone();
        let announce = move |announcement: &Announcement| {
            let network = network.lock();
            if !network.nats_is_down && !network.paused.contains(&id) {
                network.rosters.iter().for_each(|roster| roster.hear(announcement.clone()));
            }
        };
        let running = tokio::spawn(async move { node.run(announce).await });
        self.network.lock().tasks.push(running.abort_handle());
    }

    pub fn pause(&self, ids: &[u64]) {
        self.network.lock().paused = ids.to_vec();
    }

    pub fn cut_off(&self, id: u64) {
        self.network.lock().cut_off = Some(id);
    }

    pub fn everything(&self) -> Read {
        read_of(groups(0..GROUPS), Want::Rows { at: self.history.lock().head() })
    }

    /// How long a checked read of everything takes.
    async fn time(&self, cluster: &Cluster) -> Duration {
        let began = Instant::now();
        History::check(&self.history, cluster, self.everything()).await;
        began.elapsed()
    }
}

pub fn copies_of_each_shard(copies: &[Arc<ModelCopy>]) -> Vec<usize> {
    let count = |shard| copies.iter().filter(|copy| copy.status().complete.contains(shard)).count();
    let mut counts: Vec<_> = Shard::all().map(count).collect();
    counts.sort();
    counts.dedup();
    counts
}

#[tokio::test(start_paused = true)]
async fn pages_from_many_nodes_merge_into_the_one_order() {
    for stores in [1, 2, 3, 7] {
        let (world, copies, cluster) = World::with_stores(stores).await;
        assert_eq!(copies_of_each_shard(&copies), [stores.min(2) as usize]);
        let mut random = StdRng::seed_from_u64(stores);
        for _ in 0..25 {
            let read = world.history.lock().random_read(&mut random, Position(0));
            History::check(&world.history, &cluster, read).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_node_costs_one_hedge_and_is_used_again_when_it_wakes() {
    let (world, copies, cluster) = World::with_stores(3).await;
    world.pause(&[1]);
    assert_eq!(world.time(&cluster).await, Duration::from_millis(100));
    for _ in 0..10 {
        assert_eq!(world.time(&cluster).await, Duration::ZERO);
        sleep(SECOND / 3).await;
    }
    world.pause(&[]);
    sleep(SECOND).await;
    world.time(&cluster).await;
    assert_eq!(copies[1].state.lock().reads, 1);
}

#[tokio::test(start_paused = true)]
async fn a_slow_fill_is_not_doubled_by_its_hedge() {
    let (world, copies, cluster) = World::with_stores(3).await;
    for copy in &copies {
        let mut state = copy.state.lock();
        (state.cold, state.delay) = (true, 5 * SECOND);
    }
    assert_eq!(world.time(&cluster).await, 5 * SECOND);
    assert_eq!(copies.iter().map(|copy| copy.state.lock().fills).sum::<usize>(), GROUPS as usize);
}

#[tokio::test(start_paused = true)]
async fn hedges_add_little_to_a_cluster_that_is_slow_everywhere() {
    let (_world, copies, cluster) = World::with_stores(2).await;
    copies.iter().for_each(|copy| copy.state.lock().delay = SECOND);
    for key in 0..2000 {
        cluster.read(read_of(groups([key]), Want::Rows { at: Position(0) })).await.unwrap();
    }
    let reads: usize = copies.iter().map(|copy| copy.state.lock().reads).sum();
    assert!((2200..2300).contains(&reads), "{reads}");
}

#[tokio::test(start_paused = true)]
async fn history_is_too_old_only_if_no_copy_of_some_shard_has_it() {
    let (world, copies, cluster) = World::with_stores(2).await;
    for (half, copy) in (0..).zip(&copies) {
        copy.state.lock().lost = Shard::all().filter(|shard| shard.0 % 2 == half).collect();
    }
    world.time(&cluster).await;
    copies[0].state.lock().lost = ShardSet::ALL;
    assert_eq!(cluster.read(world.everything()).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_down_is_waited_for_even_by_a_node_that_never_met_it() {
    let (world, copies, cluster) = World::with_stores(2).await;
    copies[0].state.lock().lost = ShardSet::ALL;
    world.pause(&[1]);
    sleep(2 * SECOND).await;
    let newcomer = world.serve();
    for _ in 0..10 {
        for cluster in [&cluster, &newcomer] {
            assert_eq!(cluster.read(world.everything()).await, Err(StoreError::Awaited));
        }
        sleep(SECOND).await;
    }
    sleep(PATIENCE / 3).await;
    for cluster in [&cluster, &newcomer] {
        assert_eq!(cluster.read(world.everything()).await, Err(StoreError::TooOld));
    }
}

#[tokio::test(start_paused = true)]
async fn after_everything_restarts_the_first_node_back_does_not_speak_for_the_rest() {
    for member_list_is_down in [false, true] {
        let (world, ..) = World::with_stores(2).await;
        world.cut_power();
        world.network.lock().member_list_is_down = member_list_is_down;
        let (wiped, cluster) = (world.store(100), world.serve());
        wiped.state.lock().lost = ShardSet::ALL;
        for _ in 0..100 {
            sleep(SECOND / 10).await;
            let read = cluster.read(world.everything()).await;
            assert!(matches!(read, Err(StoreError::Unavailable(_) | StoreError::Awaited)), "{read:?}");
        }
        world.store(1);
        sleep(if member_list_is_down { 6 } else { 2 } * SECOND).await;
        world.time(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_member_list_is_written_again_with_the_nodes_that_are_down() {
    let (world, ..) = World::with_stores(2).await;
    world.cut_power();
    let (wiped, cluster) = (world.store(100), world.serve());
    wiped.state.lock().lost = ShardSet::ALL;
    sleep(2 * SECOND).await;
    world.network.lock().member_list = Default::default();
    sleep(3 * SECOND).await;
    let newcomer = world.serve();
    sleep(PATIENCE / 2).await;
    for cluster in [&cluster, &newcomer] {
        assert_eq!(cluster.read(world.everything()).await, Err(StoreError::Awaited));
    }
    sleep(PATIENCE / 2 + SECOND).await;
    let latecomer = world.serve();
    sleep(SECOND).await;
    for cluster in [&cluster, &newcomer, &latecomer] {
        assert_eq!(cluster.read(world.everything()).await, Err(StoreError::TooOld));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_list_begun_by_a_node_that_knows_nobody_ends_no_wait() {
    let (world, ..) = World::with_stores(2).await;
    world.cut_power();
    let cluster = world.serve();
    sleep(SECOND / 2).await;
    world.network.lock().member_list = Default::default();
    world.store(100).state.lock().lost = ShardSet::ALL;
    sleep(PATIENCE / 2).await;
    assert_eq!(cluster.read(world.everything()).await, Err(StoreError::Awaited));
}

#[tokio::test(start_paused = true)]
async fn a_young_cluster_does_not_wait_for_nodes_that_do_not_exist() {
    let world = World::default();
    world.history.lock().commit(&mut StdRng::seed_from_u64(0));
    // A new cluster, and then one that comes back from a power cut with other disks.
    for ids in [[0, 1, 2], [100, 101, 102]] {
        let cluster = world.serve();
        ids.into_iter().for_each(|id| world.store(id).state.lock().lost = ShardSet::ALL);
        sleep(2 * SECOND).await;
        assert_eq!(cluster.read(world.everything()).await, Err(StoreError::TooOld));
        world.cut_power();
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_come_back_seconds_apart_take_only_their_own_shards() {
    let (world, before, _) = World::with_stores(4).await;
    world.cut_power();
    let mut copies = Vec::new();
    for id in 0..4 {
        copies.push(world.store(id));
        sleep(SECOND * 5 / 4).await;
        for (copy, before) in copies.iter().zip(&before) {
            assert_eq!(copy.status().kept, before.status().kept);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_nats_moves_no_shard_and_stops_no_read() {
    let (world, copies, cluster) = World::with_stores(4).await;
    world.network.lock().nats_is_down = true;
    sleep(10 * PATIENCE).await;
    assert_eq!(world.time(&cluster).await, Duration::ZERO);
    // One node reconnects two seconds before the others.
    world.pause(&[1, 2, 3]);
    world.network.lock().nats_is_down = false;
    for step in 0..80 {
        if step == 40 {
            world.pause(&[]);
        }
        assert_eq!(copies_of_each_shard(&copies), [2]);
        sleep(SECOND / 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_owners_keep_a_shard_until_the_new_one_has_copied_it() {
    let (world, mut copies, cluster) = World::with_stores(3).await;
    let before: Vec<_> = copies.iter().map(|copy| copy.status().kept).collect();
    copies.push(world.store(3));
    copies[3].state.lock().copying = true;
    sleep(PATIENCE).await;
    assert_eq!(copies[..3].iter().map(|copy| copy.status().kept).collect::<Vec<_>>(), before);
    assert_eq!(world.time(&cluster).await, Duration::ZERO);
    assert_eq!(copies[3].state.lock().reads, 0);

    copies[3].state.lock().copying = false;
    sleep(SECOND).await;
    assert_eq!(copies_of_each_shard(&copies), [2]);
    assert!((100..156).contains(&copies[3].status().kept.len()));
    for (copy, before) in copies.iter().zip(before) {
        assert!(copy.status().kept.iter().all(|shard| before.contains(shard)), "only the newcomer gains");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_shards_are_copied_again() {
    let (world, copies, _) = World::with_stores(4).await;
    world.pause(&[0]);
    sleep(6 * SECOND).await;
    assert_eq!(copies_of_each_shard(&copies[1..]), [2]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it left with the last copy")]
async fn known_issue_a_node_that_leaves_just_after_a_crash_counts_the_dead_copy() {
    let waits_after = async |gap| {
        let (world, copies, _) = World::with_stores(3).await;
        copies[2].state.lock().copying = true;
        let node = world.network.lock().nodes[&1].clone();
        world.pause(&[0]);
        sleep(gap).await;
        timeout(PATIENCE, node.leave()).await.is_err()
    };
    assert!(waits_after(6 * SECOND).await, "the control failed");
    assert!(waits_after(SECOND / 10).await, "it left with the last copy");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_leave_together_wait_to_hand_over_the_last_copy() {
    let (world, copies, _) = World::with_stores(3).await;
    copies[2].state.lock().copying = true;
    let nodes = world.network.lock().nodes.clone();
    let both = || futures::future::join(nodes[&0].leave(), nodes[&1].leave());
    assert!(timeout(PATIENCE, both()).await.is_err());
    copies[2].state.lock().copying = false;
    timeout(SECOND, both()).await.unwrap();
    assert_eq!(copies[2].status().complete, ShardSet::ALL);
    timeout(SECOND, nodes[&2].leave()).await.expect("there is nobody left to wait for");
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_waits_for_a_silent_node_only_if_no_other_is_complete() {
    let (world, _, cluster) = World::with_stores(2).await;
    let holders = || cluster.holders(Shard(0)).map(|holders| holders.len());
    world.pause(&[0]);
    sleep(2 * SECOND).await;
    assert_eq!(holders(), Some(1));
    world.pause(&[0, 1]);
    world.start(2, Some(Arc::new(ModelIngest::default()).ingester()), None);
    sleep(2 * SECOND).await;
    assert_eq!(holders(), Some(2));
    assert_eq!(world.serve().holders(Shard(0)), None, "it has not listened yet");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_holds_up_clients_stops_waiting_for_a_peer_once_that_is_silent() {
    let (world, _, cluster) = World::with_stores(2).await;
    world.pause(&[0]);
    let paused = Instant::now();
    for _ in 0..3 {
        assert!(cluster.ask(NodeId(0), Priority::Move, Bytes::new()).await.is_err());
    }
    assert!(paused.elapsed() <= SECOND * 3 / 2, "{:?}", paused.elapsed());
}

#[tokio::test(start_paused = true)]
async fn calls_follow_the_leader() {
    let world = World::default();
    let ingesters = [0, 1].map(|head| Arc::new(ModelIngest { head, ..Default::default() }));
    ingesters.iter().for_each(|ingest| world.start(ingest.head, Some(ingest.ingester()), None));
    let cluster = world.serve();
    assert!(matches!(cluster.head().await, Err(IngestError::Unavailable(_))));

    let elect = |index: usize| {
        sleep(2 * SECOND).map(move |()| index).map(|index| *ingesters[index].leads.lock() = true)
    };
    assert_eq!(tokio::join!(cluster.head(), elect(1)).0, Ok(Position(1)));
    // A paused leader still thinks that it leads.
    world.pause(&[1]);
    assert_eq!(tokio::join!(cluster.head(), elect(0)).0, Ok(Position(0)));
    let table = sv_model::TableName { schema: "public".into(), name: "missing".into() };
    assert!(matches!(cluster.join(table).await, Err(IngestError::Invalid(_))));
}

/// The read that needs the fill is retried, and it knows how long its clients will wait.
#[tokio::test(start_paused = true)]
async fn a_fill_does_not_wait_for_a_leader() {
    let (world, ingest) = (World::default(), Arc::new(ModelIngest::default()));
    world.start(0, Some(ingest.ingester()), None);
    let cluster = world.serve();
    sleep(SECOND).await;
    let arrangement = sv_model::Arrangement { table: sv_model::TableId(1), by: Default::default() };
    let request =
        FillRequest { history: Default::default(), arrangement, keys: Vec::new(), priority: Priority::Move };
    let unled = tokio::time::timeout(SECOND, cluster.fill(request.clone())).await.unwrap();
    assert_eq!(unled.err(), Some(Outage::NoLeader.into()));
    *ingest.leads.lock() = true;
    assert!(cluster.fill(request).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_log_is_silent_only_if_most_stores_say_so_and_none_hears_it() {
    let (world, copies, cluster) = World::with_stores(4).await;
    copies[1..].iter().for_each(|copy| copy.state.lock().silent = true);
    assert!(!cluster.is_log_silent().await);
    world.pause(&[0]);
    assert!(cluster.is_log_silent().await);
    // Those that are left may be on the wrong side of a partition, however long it has lasted.
    world.pause(&[0, 1]);
    sleep(10 * SECOND).await;
    assert!(!cluster.is_log_silent().await);
}

#[tokio::test(start_paused = true)]
async fn with_the_stores_away_too_the_log_is_silent_if_every_ingester_has_lost_nats() {
    let (world, _copies, cluster) = World::with_stores(2).await;
    [8, 9].into_iter().for_each(|id| world.start(id, Some(Arc::<ModelIngest>::default().ingester()), None));
    sleep(SECOND).await;
    world.pause(&[0, 1]);
    assert!(!cluster.is_log_silent().await);
    world.network.lock().nats_is_down = true;
    sleep(2 * SECOND).await;
    assert!(cluster.is_log_silent().await);
    // One that cannot be asked may be leading, and a store that hears the log settles it.
    for paused in [&[0, 1, 9][..], &[0]] {
        world.pause(paused);
        assert!(!cluster.is_log_silent().await);
    }
}

#[tokio::test(start_paused = true)]
async fn stores_are_out_of_reach_only_if_they_are_heard_and_do_not_answer() {
    let (world, _copies, cluster) = World::with_stores(2).await;
    world.start(
        9,
        Some(LocalIngester { ingest: Arc::new(ModelIngest::default()), leads: Box::new(|| true) }),
        None,
    );
    assert!(!cluster.is_out_of_reach().await);
    world.network.lock().calls_fail = true;
    assert!(cluster.is_out_of_reach().await);
    world.pause(&[0, 1]);
    sleep(3 * SECOND).await;
    assert!(!cluster.is_out_of_reach().await);
}

#[tokio::test(start_paused = true)]
async fn only_a_store_that_is_always_further_than_the_leader_is_beyond_the_source() {
    for (far, beyond) in [(vec![2], [false, true]), (vec![0, 1], [false, false])] {
        let (world, ingest) =
            (World::default(), Arc::new(ModelIngest { leads: true.into(), ..Default::default() }));
        world.start(0, Some(ingest.ingester()), None);
        let (_stores, cluster) = ([1, 2].map(|id| world.store(id)), world.serve());
        sleep(2 * SECOND).await;
        for slow in [far, vec![0, 1, 2]] {
            world.network.lock().far = slow;
            Ingest::health(&cluster).await;
            for id in [1, 2] {
                cluster.ask(NodeId(id), Priority::Background, Bytes::new()).await.unwrap();
            }
            assert_eq!([1, 2].map(|id| cluster.is_beyond_source(NodeId(id))), beyond);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_zone_is_remote_only_if_all_its_stores_are_far() {
    let world = World::default();
    let _stores = [0, 1, 2, 3].map(|id| world.with(Some(id / 2), None).store(id));
    let cluster = world.serve();
    sleep(2 * SECOND).await;
    world.network.lock().far = vec![1, 2, 3];
    for _ in 0..4 {
        Store::health(&cluster).await;
    }
    assert_eq!(sv_ports::Relays::remote_nodes(&cluster), [2, 3].map(NodeId));
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_no_copy_in_its_zone_learns_to_avoid_a_far_one() {
    let (world, stores, cluster) = World::with_stores(3).await;
    world.network.lock().far = vec![1];
    for _ in &stores {
        Store::health(&cluster).await;
    }
    History::check(&world.history, &cluster, world.everything()).await;
    assert_eq!([0, 1, 2].map(|id| stores[id].state.lock().reads > 0), [true, false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_lacking_only_if_no_holder_that_announces_itself_answers() {
    for copies in [1, 2] {
        let world = World::default().with(None, Some(copies));
        let (_stores, cluster) = ([0, 1, 2].map(|id| world.store(id)), world.serve());
        sleep(PATIENCE).await;
        world.cut_off(0);
        for _ in 0..3 {
            assert_eq!(Store::health(&cluster).await.outage, None);
        }
        assert_eq!(cluster.health_of_shards(false).await.outage.is_some(), copies == 1);
        world.pause(&[0]);
        sleep(2 * SECOND).await;
        assert_eq!(cluster.health_of_shards(true).await.outage, None);
    }
}
