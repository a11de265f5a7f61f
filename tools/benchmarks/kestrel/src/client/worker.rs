//! A process of up to 15,000 clients on one thread.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, LocalSet, spawn_local};

use super::follower::{Follower, Shared};
use super::records::{Assignment, Count, Outcome, Reach, Request};
use super::timings::Timings;
use crate::control::{Part, Peer};
use crate::model::phases::Phase;
use crate::model::subscribers::{Habit, Subscription};
use crate::people::crowd::{Crowd, People};

pub const MOST_SOCKETS: usize = 15_000;
/// The share of new clients that ask for data which nobody has read.
const UNREAD_SHARE: f64 = 0.25;

struct Running {
    stop: oneshot::Sender<()>,
    task: JoinHandle<Follower>,
}

impl Running {
    fn start(mut follower: Follower) -> Running {
        let (stop, stopped) = oneshot::channel();
        follower.arrive();
        let task = spawn_local(async move {
            tokio::select! { biased; _ = stopped => {}, () = follower.follow() => {} }
            follower.leave();
            follower
        });
        Running { stop, task }
    }

    async fn stop(self) -> Follower {
        drop(self.stop);
        self.task.await.expect("clients do not panic")
    }
}

#[derive(Default)]
struct Clients {
    ordinary: Vec<Running>,
    stalling: Vec<Running>,
    sleepy: Vec<Running>,
    /// Each is listed with the time at which it left.
    away: Vec<(Instant, Follower)>,
    asleep: Vec<Follower>,
}

pub async fn run(coordinator: &str) -> Result<()> {
    let mut peer = Peer::join(coordinator, Part::Worker).await?;
    let assignment: Assignment = peer.receive().await?;
    let shared = Shared::new(assignment, peer.clock_offset);
    let tasks = LocalSet::new();
    if let Some(setting) = &shared.assignment.screens {
        let gather = People::gather(Crowd::new(shared.clone(), setting)?);
        return tasks.run_until(obey(peer, &shared, gather, People::churn, People::finish)).await;
    }
    let churn = |clients, ended| churn(shared.clone(), clients, ended);
    tasks.run_until(obey(peer, &shared, gather(shared.clone()), churn, finish)).await
}

/// Answers the coordinator's requests. Each phase of the run is a task that owns the clients, and returns them
/// for the next phase.
async fn obey<All: 'static, Churn: Future<Output = All> + 'static>(
    mut peer: Peer,
    shared: &Shared,
    gather: impl Future<Output = All> + 'static,
    churn: impl Fn(All, oneshot::Receiver<()>) -> Churn,
    finish: impl AsyncFn(All),
) -> Result<()> {
    let mut phase = spawn_local(gather);
    let mut end_churn = None;
    loop {
        match peer.receive().await? {
            Request::Progress => {}
            Request::Phase(phase) => shared.phase.set(phase),
            Request::Surge(is_on) => shared.is_surging.set(is_on),
            Request::Silent(nodes) => {
                let address = |node| shared.assignment.nodes[usize::from(node)];
                super::silent_nodes::give_up(nodes.into_iter().map(address).collect())?
            }
            Request::Unhealthy(nodes) => *shared.unhealthy.borrow_mut() = nodes,
            Request::Begin => {
                let (end, ended) = oneshot::channel::<()>();
                (phase, end_churn) = (spawn_local(churn(phase.await?, ended)), Some(end));
            }
            Request::End => drop(end_churn.take()),
            Request::Finish => {
                finish((&mut phase).await?).await;
                peer.send(&outcome(shared)).await?;
                continue;
            }
            Request::Clock => {
                peer.tell_time().await?;
                continue;
            }
            Request::Time(timetable) => {
                let timings = Timings::new(shared.receipts.borrow().iter(), &timetable);
                return peer.send(&timings).await;
            }
        }
        let progress = shared.progress.borrow().clone();
        shared.progress.borrow_mut().lag = Default::default();
        shared.progress.borrow_mut().own = Default::default();
        peer.send(&progress).await?;
    }
}

async fn gather(shared: Rc<Shared>) -> Clients {
    let permits = Arc::new(Semaphore::new(shared.assignment.arrivals_at_once));
    let mut clients = Clients::default();
    for &(subscription, habit) in &shared.assignment.clients {
        let permit = permits.clone().acquire_owned().await.ok();
        let mut follower = Follower::new(&shared, subscription, habit);
        follower.permit = permit;
        match habit {
            Habit::Ordinary => &mut clients.ordinary,
            Habit::Stalls => &mut clients.stalling,
            Habit::Sleeps => &mut clients.sleepy,
        }
        .push(Running::start(follower));
    }
    clients
}

async fn churn(shared: Rc<Shared>, mut clients: Clients, mut ended: oneshot::Receiver<()>) -> Clients {
    let began = Instant::now();
    for running in std::mem::take(&mut clients.stalling) {
        spawn_local(stall(shared.clone(), running.stop().await));
    }
    let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / shared.assignment.churn_per_second));
    let mut unread = shared.assignment.unread.iter().copied();
    loop {
        tokio::select! { _ = ticks.tick() => {}, _ = &mut ended => break }
        if !shared.has(Phase::Reconnections) {
            continue;
        }
        let resumes = shared.progress.borrow().get(Count::Left) % 2 == 1;
        if began.elapsed() >= shared.assignment.sleepers_leave_after {
            for running in std::mem::take(&mut clients.sleepy) {
                clients.asleep.push(running.stop().await);
                shared.count(Count::Slept);
            }
        }
        let pick = |count| shared.random.borrow_mut().below(count);
        let leaving = clients.ordinary.swap_remove(pick(clients.ordinary.len()));
        let arriving = if resumes {
            shared.count(Count::Resumed);
            returning(&shared, &mut clients.away)
        } else {
            shared.count(Count::Arrived);
            Follower::new(&shared, newcomer(&shared, &mut unread), Habit::Ordinary)
        };
        clients.ordinary.push(Running::start(arriving));
        clients.away.push((Instant::now(), leaving.stop().await));
        shared.count(Count::Left);
    }
    clients.sleepy = clients.asleep.drain(..).map(Running::start).collect();
    clients
}

/// Draws one of the clients that have not been away for too long.
fn returning(shared: &Shared, away: &mut Vec<(Instant, Follower)>) -> Follower {
    loop {
        let (left_at, follower) = away.swap_remove(shared.random.borrow_mut().below(away.len()));
        if left_at.elapsed() <= shared.assignment.longest_absence || away.is_empty() {
            return follower;
        }
        follower.claim(false);
    }
}

fn newcomer(shared: &Shared, unread: &mut impl Iterator<Item = Subscription>) -> Subscription {
    let mut random = shared.random.borrow_mut();
    let known = &shared.assignment.clients;
    let fresh = random.chance(UNREAD_SHARE).then(|| unread.next()).flatten();
    fresh.inspect(|_| shared.count(Count::ArrivedOnUnread)).unwrap_or(known[random.below(known.len())].0)
}

async fn stall(shared: Rc<Shared>, mut follower: Follower) {
    follower.claim(false);
    if let Ok(_held) = follower.open_and_stall().await {
        shared.count(Count::Stalled);
        std::future::pending().await
    }
}

async fn finish(clients: Clients) {
    for running in clients.ordinary.into_iter().chain(clients.sleepy) {
        running.stop().await.claim(true);
    }
    clients.away.iter().for_each(|(_, follower)| follower.claim(false));
}

fn outcome(shared: &Shared) -> Outcome {
    let mut positions = BTreeMap::new();
    for receipt in shared.receipts.borrow().iter() {
        positions
            .entry(receipt.position)
            .or_insert(Reach::NOBODY)
            .add(1, receipt.at - i64::from(receipt.own));
    }
    Outcome { positions: positions.into_iter().collect(), ..shared.outcome.take() }
}
