//! An edge in front of two serve nodes, over connections that can be held up or cut.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_engine::Ending;
use sv_model::{Batch, Incarnation, TableId};
use sv_ports::{Ingest, NodeId, Outage, Priority, Relay as _, Relays, Tab, watch};
use sv_serve::{Channel, Config, Feed, Refusal, Relay, Serve};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use crate::channels::{checkpoint, idle_checkpoint, synced, tasks};
use crate::resumes::{resume_across_an_outage, short_resumes};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, live, pass_time, put, visible_to};
use crate::world::{World, shape};

const MOMENT: Duration = Duration::from_millis(50);
/// With so many, each node has some.
const USERS: i64 = 20;

#[derive(Clone, Copy, Default, PartialEq)]
enum Wire {
    #[default]
    Open,
    /// The updates wait, as behind a full socket. Calls go through.
    Held,
    /// Each update takes a [`MOMENT`].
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
    calls: Mutex<usize>,
    sessions: Mutex<[usize; 2]>,
}

#[async_trait]
impl Relays for Nodes {
    fn nodes(&self) -> Vec<NodeId> {
        vec![NodeId(0), NodeId(1)]
    }

    fn follow(&self, NodeId(node): NodeId) -> BoxStream<'static, Result<Bytes, Outage>> {
        self.sessions.lock()[node as usize] += 1;
        let session = (self.relays.lock()[node as usize].follow(), self.wires[node as usize].clone());
        let messages = stream::unfold(session, |(mut messages, wire)| async move {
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
        messages.boxed()
    }

    async fn request(
        &self,
        NodeId(node): NodeId,
        _: Priority,
        request: Bytes,
        tab: Option<Tab>,
    ) -> Result<Bytes, Outage> {
        *self.calls.lock() += 1;
        let relay = self.relays.lock()[node as usize].clone();
        Ok(relay.answer(request, tab).await)
    }
}

struct Rig {
    world: Arc<World>,
    serves: [Serve; 2],
    nodes: Arc<Nodes>,
    edge: Serve,
}

impl Rig {
    /// All users are in team 1, which has project 1.
    async fn new() -> Rig {
        Rig::with_edge(Config::default()).await
    }

    async fn with_edge(config: Config) -> Rig {
        Rig::with(Config::default(), config).await
    }

    async fn with(of_nodes: Config, config: Config) -> Rig {
        let world = kestrel();
        world.commit((0..USERS).map(|user| put(MEMBERS, user, 1, user)).chain([put(TEAM_PROJECTS, 1, 1, 1)]));
        let serves = [world.serve(of_nodes.clone()).await, world.serve(of_nodes).await];
        let relays = Mutex::new(serves.clone().map(|serve| Relay::start(serve, 0)));
        let (wires, calls, sessions) = Default::default();
        let nodes = Arc::new(Nodes { relays, wires, calls, sessions });
        let edge = Serve::start_edge(config, nodes.clone(), world.clone(), world.clone());
        pass_time(&world, 2).await;
        Rig { world, serves, nodes, edge }
    }

    async fn users(&self) -> Vec<Feed> {
        let mut feeds = Vec::new();
        for user in 0..USERS {
            feeds.push(live(&self.edge, &visible_to(user)).await);
        }
        assert!(self.counts().iter().all(|count| *count > 0));
        feeds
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
        let common = self.edge.status().frontier;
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

/// The ids of the next so many tasks, which must come in the time that is promised.
async fn next_tasks(feed: &mut Feed, count: usize) -> Vec<i64> {
    let mut ids = Vec::new();
    while ids.len() < count {
        let chunk = timeout(Duration::from_secs(2), feed.next()).await.expect("a change is late").unwrap();
        ids.extend(
            chunk
                .events
                .iter()
                .map(|it| crate::world::values(it.candidate.after.as_ref().unwrap())[0].unwrap()),
        );
    }
    ids
}

#[tokio::test(start_paused = true)]
async fn a_subscription_is_taken_once_and_a_row_is_held_once_for_each_node() {
    let rig = Rig::new().await;
    let (mut feeds, _more_clients) = (rig.users().await, rig.users().await);
    assert_eq!(rig.counts().iter().sum::<usize>(), USERS as usize);
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    let mut rows = Vec::new();
    for feed in &mut feeds {
        rows.push(feed.next().await.unwrap().events[0].candidate.clone());
    }
    assert_eq!(std::collections::BTreeSet::from_iter(rows.iter().map(Arc::as_ptr)).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn feeds_get_each_change_once_while_a_node_dies_or_goes_silent_and_returns() {
    for fault in [Wire::Cut, Wire::Held] {
        let rig = Rig::new().await;
        let mut feeds = rig.users().await;
        for (id, wires) in [(1, [fault, Wire::Open]), (2, [Wire::Open; 2]), (3, [Wire::Open, fault])] {
            rig.set(wires);
            rig.world.commit([put(TASKS, id, 1, 0)]);
            for feed in &mut feeds {
                assert_eq!(next_tasks(feed, 1).await, [id]);
            }
            pass_time(&rig.world, 5).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_channel_waits_for_the_node_that_is_behind() {
    let rig = Rig::new().await;
    let (_feeds, mut channel) = (rig.users().await, Channel::open(&rig.edge).unwrap());
    for user in 0..USERS {
        channel.resume(
            user as u32,
            tasks(&rig.edge, &visible_to(user)),
            synced(&rig.edge, &visible_to(user)).await,
        );
    }
    checkpoint(&mut channel).await;
    rig.set([Wire::Held, Wire::Open]);
    let position = rig.world.commit([put(TASKS, 1, 1, 0)]);
    assert!(timeout(10 * MOMENT, channel.next()).await.is_err());
    rig.set([Wire::Open; 2]);
    assert_eq!(checkpoint(&mut channel).await.position, position);
}

#[tokio::test(start_paused = true)]
async fn a_channel_is_behind_while_its_node_delivers_nothing_for_it() {
    let (rig, filter) = (Rig::new().await, visible_to(0));
    rig.world.commit([put(TASKS, 1, 7, 0)]);
    let mut channel = Channel::open(&rig.edge).unwrap();
    channel.resume(0, tasks(&rig.edge, &filter), synced(&rig.edge, &filter).await);
    checkpoint(&mut channel).await;
    for is_stalled in [true, false] {
        rig.world.0.lock().store_is_away = is_stalled;
        rig.world.commit([put(TEAM_PROJECTS, 2, 1, 7)]);
        pass_time(&rig.world, 4).await;
        assert_eq!(idle_checkpoint(&mut channel).await.is_behind, is_stalled);
    }
}

#[tokio::test(start_paused = true)]
async fn no_client_starts_from_a_tail_that_is_behind_the_edge() {
    let rig = Rig::new().await;
    let (_feeds, before) = (rig.users().await, rig.edge.status().frontier);
    rig.set([Wire::Held, Wire::Open]);
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    sleep(MOMENT).await;
    for user in 0..USERS {
        let subscription = rig.edge.subscribe(&shape("tasks", &visible_to(user))).await.unwrap();
        assert_eq!(subscription.follow(before).next().await.unwrap().events.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_from_a_subscription_whose_end_its_node_has_yet_to_report() {
    let rig = Rig::new().await;
    let _feeds = rig.users().await;
    rig.set([Wire::Held, Wire::Open]);
    let deleted = rig.world.delete_shape(TableId(TASKS), None).await.unwrap();
    sleep(MOMENT).await;
    for user in 0..USERS {
        assert_eq!(
            rig.edge.subscribe(&shape("tasks", &visible_to(user))).await.unwrap().identity().since,
            deleted
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_edge_is_cut_loose_and_its_clients_miss_nothing() {
    let rig = Rig::new().await;
    let (mut feeds, mut direct) = (rig.users().await, live(&rig.serves[0], "project = 1").await);
    // The edge keeps its clients only while it takes the silence to be everybody's.
    rig.world.0.lock().log_is_silent = true;
    rig.set([Wire::Held; 2]);
    for id in 0..12 {
        rig.world.commit([put(TASKS, id, 1, 0)]);
        assert_eq!(next_tasks(&mut direct, 1).await, [id]);
        pass_time(&rig.world, 10).await;
    }
    assert_eq!(rig.counts(), [1, 0]);
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 2).await;
    for feed in &mut feeds {
        assert_eq!(next_tasks(feed, 12).await, Vec::from_iter(0..12));
    }
}

#[tokio::test(start_paused = true)]
async fn what_the_source_reads_is_charged_on_the_edge() {
    let rig = Rig::new().await;
    let mut charged = Vec::new();
    for serve in [&rig.edge, &rig.world.serve(Config::default()).await] {
        let (mut subscription, (tab, mut charges)) =
            (serve.subscribe(&shape("tasks", &visible_to(1))).await.unwrap(), Tab::open());
        subscription.charge_to(tab);
        subscription.first_sync(subscription.head(), None).await.unwrap();
        charged.push(Tab::take_sum(&mut charges));
    }
    assert!(charged[0] > 0 && charged[0] == charged[1], "{charged:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_only_the_edge_remembers_sends_its_clients_away() {
    for is_restored in [false, true] {
        let rig = Rig::new().await;
        let mut feeds = rig.users().await;
        rig.set([Wire::Cut; 2]);
        sleep(MOMENT).await;
        // The other future has commits at the same positions, but at other times.
        rig.world.0.lock().commits.0.iter_mut().for_each(|commit| commit.micros += i64::from(is_restored));
        for node in 0..2 {
            let relay = Relay::start(rig.world.serve(Config::default()).await, 1000);
            rig.nodes.relays.lock()[node] = relay;
        }
        rig.set([Wire::Open; 2]);
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        pass_time(&rig.world, 2).await;
        let outcome = feeds[0].next().await.map(|chunk| chunk.events.len());
        assert_eq!(outcome, if is_restored { Err(Refusal::from(Ending::Restarted)) } else { Ok(1) });
    }
}

#[tokio::test(start_paused = true)]
async fn clients_from_another_edge_find_their_tails_live_even_while_a_move_holds_the_lane() {
    let rig = Rig::new().await;
    rig.world.commit([put(TEAM_PROJECTS, 2, 2, 2), put(TASKS, 2, 2, 0)]);
    let mut elsewhere = Vec::new();
    for serve in &rig.serves {
        elsewhere.extend([live(serve, &visible_to(0)).await, live(serve, &visible_to(1)).await]);
    }
    let offset = rig.world.commit([]);
    sleep(MOMENT).await;
    rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(1)));
    rig.world.commit([put(MEMBERS, 100, 2, 0)]);
    sleep(MOMENT).await;
    let mut feed = rig.edge.subscribe(&shape("tasks", &visible_to(1))).await.unwrap().follow(offset);
    let catch_up = async { while !feed.next().await.unwrap().current {} };
    timeout(MOMENT, catch_up).await.expect("it has waited for the store");
}

#[tokio::test(start_paused = true)]
async fn no_feed_goes_on_from_one_future_into_another() {
    for fork in [Fork::CommitAtAnotherTime, Fork::Incarnation, Fork::CommitMissing] {
        let rig = Rig::new().await;
        let (feeds, common) = (rig.users().await, rig.edge.status().frontier);
        rig.fork(fork).await;
        rig.set([Wire::Cut, Wire::Open]);
        for _ in 0..10 {
            rig.world.commit([]);
            let batches = rig.world.0.lock().held_back.replace(Vec::new()).unwrap();
            batches.into_iter().for_each(|batch| rig.world.0.lock().send_to(1, batch));
            sleep(MOMENT).await;
        }
        let ending = if fork == Fork::Incarnation { Ending::NewIncarnation } else { Ending::Restarted };
        for (user, mut feed) in (0..).zip(feeds) {
            assert_eq!(feed.now().await.err(), Some(ending.into()), "{fork:?}");
            let anew = rig.edge.subscribe(&shape("tasks", &visible_to(user))).await.unwrap();
            assert_eq!(anew.follow(common).next().await.unwrap().events.len(), 0, "{fork:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_change_comes_from_a_node_whose_commits_the_edge_has_skipped() {
    let rig = Rig::new().await;
    let mut feeds = rig.users().await;
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 1).await;
    let [undone, next] = rig.futures(Fork::CommitAtAnotherTime);
    let ahead = next.to.frontier();
    rig.world.0.lock().send_to(1, next);
    sleep(MOMENT).await;
    rig.set([Wire::Open; 2]);
    let skip = async {
        while rig.edge.status().frontier < ahead {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(5), skip).await.unwrap();
    rig.world.0.lock().send_to(0, undone);
    let chunk = timeout(MOMENT, feeds[0].next()).await;
    assert!(!matches!(&chunk, Ok(Ok(chunk)) if !chunk.events.is_empty()), "{chunk:?}");
}

#[tokio::test(start_paused = true)]
async fn no_rows_come_from_a_future_that_the_edge_has_yet_to_hear_of() {
    let rig = Rig::new().await;
    rig.set([Wire::Cut, Wire::Open]);
    sleep(MOMENT).await;
    let subscription = rig.edge.subscribe(&shape("tasks", &visible_to(1))).await.unwrap();
    rig.set([Wire::Open; 2]);
    pass_time(&rig.world, 1).await;
    rig.set([Wire::Open, Wire::Held]);
    rig.fork(Fork::CommitAtAnotherTime).await;
    let (page, ()) = tokio::join!(subscription.first_sync(subscription.head(), None), async {
        sleep(MOMENT).await;
        rig.set([Wire::Cut, Wire::Open]);
    });
    assert_eq!(page.err(), Some(Ending::Restarted.into()));
}

#[tokio::test(start_paused = true)]
async fn a_client_behind_a_moved_tail_advances_while_the_new_nodes_lane_is_held() {
    let rig = Rig::new().await;
    rig.world.commit([put(TEAM_PROJECTS, 2, 2, 2), put(TASKS, 2, 2, 0)]);
    rig.set([Wire::Open, Wire::Cut]);
    let _direct = [live(&rig.serves[1], &visible_to(0)).await, live(&rig.serves[1], &visible_to(1)).await];
    rig.world.0.lock().delay = Some(Box::new(|| Duration::from_secs(5)));
    rig.world.commit([put(MEMBERS, 100, 2, 0)]);
    sleep(MOMENT).await;
    rig.world.0.lock().delay = None;
    let offset = rig.world.commit([]);
    rig.world.commit([]);
    sleep(MOMENT).await;
    let _feed = live(&rig.edge, &visible_to(1)).await;
    rig.set([Wire::Cut, Wire::Open]);
    pass_time(&rig.world, 1).await;
    let mut feed = rig.edge.subscribe(&shape("tasks", &visible_to(1))).await.unwrap().follow(offset);
    assert!(timeout(MOMENT, feed.next()).await.unwrap().unwrap().current);
}

#[tokio::test(start_paused = true)]
async fn with_spares_a_failover_reads_nothing_even_after_a_promotion() {
    for (spares, is_promoted) in [(false, false), (true, false), (true, true)] {
        let rig = Rig::with_edge(Config { spares, ..Config::default() }).await;
        let mut feeds = rig.users().await;
        pass_time(&rig.world, 1).await;
        if is_promoted {
            rig.world.0.lock().begin_incarnation(Incarnation(1));
            pass_time(&rig.world, 1).await;
            feeds = rig.users().await;
        }
        pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
        (rig.world.0.lock().reads, *rig.nodes.calls.lock()) = (0, 0);
        rig.set([Wire::Cut, Wire::Open]);
        rig.world.commit([put(TASKS, 1, 1, 0)]);
        for feed in &mut feeds {
            assert_eq!(next_tasks(feed, 1).await, [1]);
        }
        assert_eq!(rig.world.0.lock().reads == 0, spares, "promoted: {is_promoted}");
        assert_eq!(*rig.nodes.calls.lock() == 1, spares, "one call moves them all");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_returns_gets_its_share_and_costs_a_slower_one_no_session() {
    let rig = Rig::with_edge(Config { spares: false, ..Config::default() }).await;
    let mut feeds = rig.users().await;
    let shares = rig.counts();
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    assert_eq!(rig.counts(), [USERS as usize, 0]);
    let sessions = rig.nodes.sessions.lock()[0];
    for step in 0..500 {
        rig.set([Wire::Slow, if step < 50 { Wire::Cut } else { Wire::Open }]);
        rig.world.commit([]);
        sleep(MOMENT / 5).await;
    }
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    assert_eq!((rig.counts(), rig.nodes.sessions.lock()[0]), (shares, sessions));
    rig.world.commit([put(TASKS, 1, 1, 0)]);
    for feed in &mut feeds {
        assert_eq!(next_tasks(feed, 1).await, [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_is_behind_or_ahead_of_the_edge_gives_each_change_once() {
    for (lost_has, spare_has) in [(3, 1), (1, 3)] {
        let rig = Rig::new().await;
        let mut feeds = rig.users().await;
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
        for feed in &mut feeds {
            assert_eq!(next_tasks(feed, 4).await, [0, 1, 2, 3]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_cannot_be_made_is_tried_less_and_less_often() {
    let rig = Rig::new().await;
    let _feed = live(&rig.edge, &visible_to(1)).await;
    rig.world.0.lock().most_group_rows = Some(0);
    rig.world.0.lock().reads = 0;
    pass_time(&rig.world, 100).await;
    let reads = rig.world.0.lock().reads;
    assert!((1..10).contains(&reads), "{reads} reads");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stopping_is_not_kept_waiting_by_its_spares() {
    let rig = Rig::new().await;
    let _feeds = rig.users().await;
    pass_time(&rig.world, 4).await;
    let relay = rig.nodes.relays.lock()[0].clone();
    timeout(10 * MOMENT, relay.leave()).await.expect("the edge has kept some subscriptions");
}

/// Both nodes take the log 8 s late, and one takes none of it for 2 s, as when its buffer is full.
#[tokio::test(start_paused = true)]
async fn a_node_that_holds_the_log_is_not_emptied_into_another_that_is_overloaded() {
    let rig = Rig::with_edge(Config { spares: false, ..Config::default() }).await;
    let (_feeds, shares, mut sent) = (rig.users().await, rig.counts(), [0; 2]);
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
async fn a_node_that_is_added_beside_an_overloaded_one_takes_over_without_ending_its_session() {
    let rig = Rig::new().await;
    let _feeds = rig.users().await;
    rig.set([Wire::Open, Wire::Cut]);
    pass_time(&rig.world, 2 * Config::default().linger.as_secs()).await;
    let sessions = rig.nodes.sessions.lock()[0];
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
    assert_eq!((rig.counts()[1], rig.nodes.sessions.lock()[0]), (USERS as usize, sessions));
}

/// The first node goes on sending heartbeats. With `late_steps`, both were overloaded until now, and it says that it is busy.
async fn leave_slow_node(users: i64, late_steps: usize, steps_per_batch: usize) {
    let (rig, mut feeds, mut sent) = (Rig::new().await, Vec::new(), [0; 2]);
    rig.world.commit((USERS..users).map(|user| put(MEMBERS, user, 1, user)));
    for user in 0..users {
        feeds.push(live(&rig.edge, &visible_to(user)).await);
    }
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
    for feed in &mut feeds {
        late += usize::from(unconstrained(next_tasks(feed, 1)).now_or_never() != Some(vec![1]));
    }
    assert_eq!(late, 0, "feeds are over 5 s late");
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
    let rig = Rig::with_edge(Config { spares: false, ..Config::default() }).await;
    let _feeds = rig.users().await;
    let before = rig.counts();
    for is_healthy in [false, true] {
        for serve in &rig.serves {
            serve.note_verdict(is_healthy);
            pass_time(&rig.world, 1).await;
        }
        pass_time(&rig.world, 3).await;
        let supply = if is_healthy { sv_serve::Supply::Sound } else { sv_serve::Supply::Failed };
        assert_eq!((rig.counts(), rig.edge.supply()), (before, Some(supply)));
    }
    rig.serves[0].note_verdict(false);
    pass_time(&rig.world, 3).await;
    assert_eq!((rig.counts()[1], rig.edge.supply()), (USERS as usize, Some(sv_serve::Supply::Sound)));
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_store_does_not_count_as_an_absence() {
    let Rig { world, edge, .. } = &Rig::with(short_resumes(), short_resumes()).await;
    let left_at = world.commit((0..10).map(|id| put(TASKS, id, 0, 1)));
    (1..=2000).for_each(|version| _ = world.commit([put(TASKS, 0, version, 1)]));
    pass_time(world, 1).await;
    resume_across_an_outage(world, edge, left_at).await;
}
