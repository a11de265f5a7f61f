//! Counts the moves that an edge makes, among nodes that are only a model.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use parking_lot::Mutex;

use super::super::conversation::Conversation;
use super::super::messages::{Down, Report, Signal};
use super::super::orders::{Order, Up};
use super::*;

/// Two nodes with these loads are late in turns, for 2 s each. Returns how many conversations are offered or told to leave.
async fn moves(loads: [u8; 2]) -> usize {
    let (mut placement, offers) = (Placement::default(), Arc::new(AtomicUsize::new(0)));
    let report = |node: usize, tick: u64| {
        let is_late = tick > 50 && (tick / 20) % 2 == node as u64;
        let frontier = Position(100 + if is_late { tick - tick % 20 - 1 } else { tick });
        let (condition, history, load) = (Condition::Fit, SourceHistory::default(), loads[node]);
        Report {
            condition,
            hears_log: true,
            takes_channels: true,
            takes_moves: true,
            is_failing: false,
            load,
            history,
            frontier,
        }
    };
    let links = [0, 1].map(|node| {
        let offers = offers.clone();
        Link::new(NodeId(node), move |up| {
            offers.fetch_add(usize::from(matches!(up, Up::Order(_, Order::Offer(Some(_))))), Relaxed);
        })
    });
    placement
        .nodes
        .extend((0..2).map(|it| (links[it].node, ServeNode::new(links[it].clone(), report(it, 0), true))));
    placement.has_standbys = true;
    placement.judge_nodes();
    let conversations = Vec::from_iter((0..100).map(|hash| {
        let home = placement.next_for(hash).unwrap().link.node.0 as usize;
        let [own, standby] = [home, 1 - home].map(|node| links[node].attach(hash));
        own.0.set_role(Role::Lasting(Some(standby.0.clone())));
        standby.0.set_role(Role::Standby { of: Arc::downgrade(&own.0), queries: 1, offer: None });
        (own, standby)
    }));
    for tick in 0..300 {
        for (number, node) in placement.nodes.values_mut().enumerate() {
            node.heard = Instant::now();
            node.take_report(report(number, tick));
        }
        placement.judge_nodes();
        placement.settle();
        tokio::time::sleep(TICK).await;
    }
    offers.load(Relaxed) + conversations.iter().filter(|(own, _)| !own.0.can_move()).count()
}

#[tokio::test(start_paused = true)]
async fn nobody_moves_between_nodes_that_are_all_full() {
    assert_eq!(moves([100, 90]).await, 0);
    assert!(moves([100, 40]).await > 0);
}

const CONVERSATIONS: usize = 1800;
const TICKS_PER_SECOND: u64 = 10;
/// A node answers so many offers in a tick, however late it is. So only the edge keeps the moves few.
const OFFERS_PER_TICK: usize = 30;

/// How a node is doing in one tick.
#[derive(Clone, Copy, Default)]
struct Doing {
    load: u8,
    ticks_behind: u64,
    is_silent: bool,
    /// Whether its reports are that old only because they have been waiting for the edge.
    is_unread: bool,
}

/// One edge, with three nodes in its zone and six in others.
struct Model {
    placement: Placement,
    /// Each is a conversation and its standby, and stands for a stream, a long poll or a channel alike.
    calls: Vec<(Conversation, Option<Conversation>)>,
    offers: Vec<Arc<Mutex<BTreeSet<u64>>>>,
    tick: u64,
    /// How many conversations and standbys each node has been given.
    moves: [usize; 9],
    standbys: [usize; 9],
}

impl Model {
    async fn new() -> Model {
        let (placement, calls, offers, tick, moves, standbys) = Default::default();
        let mut model = Model { placement, calls, offers, tick, moves, standbys };
        model.placement.has_standbys = true;
        for node in 0..9 {
            model.offers.push(Arc::default());
            let offers = model.offers[node].clone();
            let link = Link::new(
                NodeId(NodeId(7).score(node as u64) >> 4 | (node as u64) << 60),
                move |up| match up {
                    Up::Order(id, Order::Offer(Some(_))) => _ = offers.lock().insert(id),
                    Up::Order(id, Order::Offer(None)) | Up::Detach(id) => _ = offers.lock().remove(&id),
                    _ => {}
                },
            );
            let report = model.report(Doing::default());
            model.placement.nodes.insert(link.node, ServeNode::new(link, report, node < 3));
        }
        model.placement.judge_nodes();
        for hash in (0..CONVERSATIONS as u64).map(|it| it << 32) {
            let conversation = model.placement.next_for(hash).unwrap().link.attach(hash);
            conversation.0.set_role(Role::Lasting(None));
            model.placement.watch(&conversation.0);
            model.calls.push((conversation, None));
        }
        model.run(10, |_, _| Doing { load: 50, ..Doing::default() }).await;
        assert_eq!(model.take_counts(), [0, CONVERSATIONS]);
        model
    }

    fn report(&self, Doing { load, ticks_behind, is_unread, .. }: Doing) -> Report {
        Report {
            condition: if ticks_behind > 50 && !is_unread { Condition::Busy } else { Condition::Fit },
            hears_log: true,
            takes_channels: true,
            takes_moves: true,
            is_failing: false,
            load,
            history: SourceHistory::default(),
            frontier: Position(1000 + self.tick - ticks_behind),
        }
    }

    /// `doing` is given a node's number, and the ticks since the call.
    async fn run(&mut self, seconds: u64, doing: impl Fn(usize, u64) -> Doing) {
        for tick in 0..seconds * TICKS_PER_SECOND {
            self.tick += 1;
            self.placement.judge_nodes();
            for number in 0..9 {
                let doing = doing(number, tick);
                let (report, node) =
                    (self.report(doing), self.placement.nodes.values_mut().nth(number).unwrap());
                if !doing.is_silent {
                    node.note_message(doing.is_unread);
                    node.take_report(report);
                    let ids =
                        std::iter::from_fn(|| self.offers[number].lock().pop_first()).take(OFFERS_PER_TICK);
                    let mut answers =
                        Vec::from_iter(ids.map(|id| (id, Down::Signal(Signal::Ready)))).into_iter();
                    node.link.deliver(&mut answers, OFFERS_PER_TICK);
                }
                self.placement.judge_nodes();
            }
            self.placement.settle();
            (0..CONVERSATIONS).for_each(|index| self.obey(index));
            tokio::time::sleep(TICK).await;
        }
    }

    /// Does what a [`Call`](crate::link::call::Call) does.
    fn obey(&mut self, index: usize) {
        let ((current, standby), number) =
            (&mut self.calls[index], |link: &Link| (link.node.0 >> 60) as usize);
        let hash = current.0.hash;
        match current.next(None).now_or_never() {
            Some(Heard::Standby(link)) => {
                link.iter().for_each(|link| self.standbys[number(link)] += 1);
                *standby = link.map(|link| link.attach(hash));
                let role = || Role::Standby { of: Arc::downgrade(&current.0), queries: 1, offer: None };
                standby.iter().for_each(|it| it.0.set_role(role()));
            }
            Some(Heard::Leave { .. }) => {
                let ready = standby.take().filter(|it| self.placement.is_usable(&it.0.link));
                *current = ready.unwrap_or_else(|| self.placement.next_for(hash).unwrap().link.attach(hash));
                self.moves[number(&current.0.link)] += 1;
                self.placement.watch(&current.0);
            }
            _ => return,
        }
        current.0.set_role(Role::Lasting(standby.as_ref().map(|it| it.0.clone())));
    }

    /// The moves and the new standbys since the last call.
    fn take_counts(&mut self) -> [usize; 2] {
        [&mut self.moves, &mut self.standbys].map(|counts| std::mem::take(counts).iter().sum())
    }

    fn are_all_at_home(&self) -> bool {
        let is_home = |it: &Inbox| self.placement.next_for(it.hash).unwrap().link.node == it.link.node;
        self.calls.iter().all(|(current, standby)| is_home(&current.0) && standby.is_some())
    }
}

/// A load from 25 to 90, which is another in each second.
fn noisy(node: usize, tick: u64) -> Doing {
    Doing { load: 25 + (NodeId(node as u64).score(tick / TICKS_PER_SECOND) % 66) as u8, ..Doing::default() }
}

#[tokio::test(start_paused = true)]
async fn nobody_moves_for_loads_that_swing_or_for_a_node_that_is_late_for_a_moment() {
    let mut model = Model::new().await;
    model.run(120, noisy).await;
    let swings = model.take_counts();
    let is_late = |node: usize, tick: u64| tick / 10 % 27 == 3 * node as u64;
    let late_in_turns = |node, tick| Doing {
        load: 50,
        ticks_behind: 20 * u64::from(is_late(node, tick)),
        ..Doing::default()
    };
    model.run(60, late_in_turns).await;
    assert_eq!([swings, model.take_counts()], [[0, 0]; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_is_starved_does_not_blame_the_nodes_that_it_uses() {
    let mut model = Model::new().await;
    let unread = |node, tick: u64| Doing {
        load: 50,
        ticks_behind: tick / 3 * u64::from(node < 3),
        is_unread: node < 3,
        is_silent: false,
    };
    model.run(15, unread).await;
    model.run(15, noisy).await;
    let backlog = model.take_counts();
    tokio::time::sleep(2 * LAG).await;
    model.run(15, |node, tick| Doing { is_silent: node < 3 && tick < 2, ..noisy(node, tick) }).await;
    assert_eq!([backlog, model.take_counts()], [[0, 0]; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_zone_that_was_silent_gets_nobody_until_it_has_caught_up_and_then_each_of_its_own_once() {
    let mut model = Model::new().await;
    // The others are nearly full meanwhile, and are late in turns.
    let strained = |node: usize, tick: u64| Doing {
        load: 68 + noisy(node, tick).load / 3,
        ticks_behind: 20 * u64::from(tick / 20 % 6 == node as u64 - 3),
        ..Doing::default()
    };
    let silent = Doing { is_silent: true, ..Doing::default() };
    model.run(5, |node, tick| if node < 3 { silent } else { noisy(node, tick) }).await;
    let lost = model.take_counts()[0];
    model.run(40, |node, tick| if node < 3 { silent } else { strained(node, tick) }).await;
    let away = model.take_counts()[0];
    let catching_up = |tick| Doing { load: 100, ticks_behind: 450 - tick, ..Doing::default() };
    model.run(30, |node, tick| if node < 3 { catching_up(tick) } else { strained(node, tick) }).await;
    let are_avoided = (0..100).all(|hash| !model.placement.next_for(hash << 32).unwrap().is_near);
    let behind = model.take_counts()[0];
    let is_relieved = |node, tick| node < 3 || tick > 150;
    model
        .run(60, |node, tick| if is_relieved(node, tick) { noisy(node, tick) } else { strained(node, tick) })
        .await;
    assert_eq!([lost, away, behind, model.take_counts()[0]], [CONVERSATIONS, 0, 0, CONVERSATIONS]);
    assert!(are_avoided && model.are_all_at_home());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_late_again_and_again_is_not_filled_again_each_time() {
    let mut model = Model::new().await;
    let is_late = |node, tick: u64| node == 0 && tick % 150 < 40;
    let doing = |node, tick| Doing {
        load: 40,
        ticks_behind: 20 * u64::from(is_late(node, tick)),
        ..Doing::default()
    };
    model.run(150, doing).await;
    let moves = model.take_counts()[0];
    // Its third of them leave, come back once, and leave again.
    assert!((CONVERSATIONS / 4..CONVERSATIONS * 5 / 4).contains(&moves), "{moves}");
    model.run(60, |_, _| Doing { load: 40, ..Doing::default() }).await;
    assert!(model.are_all_at_home());
}
