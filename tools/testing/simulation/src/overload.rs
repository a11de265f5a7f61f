//! An overload that ends. The lag must then return to zero, with no refetch.
//!
//! Users are in two teams, and follow the tasks of their teams' projects on one serve node. Tasks are updated, and users
//! change teams. It is a model of 4,000 users at a small scale: the users, the rates, the memory and the speed of every
//! core are all divided by [`SCALE`]. So each user sees the same load, and the simulation has far less to do.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::Position;
use sv_ports::NodeId;
use sv_query::Shape;
use sv_serve::{Refusal, Rejection};
use tokio::time::sleep;

use crate::client::{self, PATIENCE};
use crate::front::{Offset, Response, answer};
use crate::node::Machine;
use crate::process::{Running, call};
use crate::query::{Rows, Seen};
use crate::run::{DELIVERY, Outcome, RECOVERY, SECOND, observe};
use crate::streams::workload::{Change, Column, Row, Table};
use crate::world::{Place, TICK, World};

const SCALE: usize = 40;
const USERS: usize = 4000 / SCALE;
const TEAMS: usize = 300 / SCALE;
const PROJECTS_OF_TEAM: usize = 5;
const TASKS_OF_PROJECT: usize = 20;
const TASKS_OF_TEAM: usize = PROJECTS_OF_TEAM * TASKS_OF_PROJECT;
/// The base load, each second. The node can carry twice as much.
const UPDATES: f64 = 2700.0 / SCALE as f64;
const MOVES: f64 = 180.0 / SCALE as f64;

const SERVE: usize = 0;
const STORES: [usize; 2] = [1, 2];

#[derive(Clone, Copy, Debug)]
pub struct Overload {
    seconds: u64,
    /// A multiple of the base load.
    load: f64,
    /// The nodes that have only one part in `slowness` of their core.
    slow: &'static [usize],
    slowness: u32,
    /// Past these two bounds, the serve node leaves a late subscription to catch up from the store.
    bounds_memory: bool,
    bounds_time: bool,
    /// All the rows would fit in them, and a move would then never need a store.
    has_row_cache: bool,
}

impl Overload {
    /// As much as the node can carry, which is no overload.
    pub const STEADY: Overload = Overload {
        seconds: 60,
        load: 2.0,
        slow: &[],
        slowness: 1,
        bounds_memory: true,
        bounds_time: true,
        has_row_cache: false,
    };
    /// Even at the steady rate, its backlog would be gone in 60 s.
    pub const BURST: Overload = Overload { seconds: 20, load: 5.0, ..Overload::STEADY };
    pub const SLOW_SERVE: Overload =
        Overload { seconds: 40, load: 1.0, slow: &[SERVE], slowness: 10, ..Overload::STEADY };
    /// Moves wait for the stores for longer than a lease.
    pub const SLOW_STORES: Overload =
        Overload { slow: &STORES, slowness: 1000, bounds_memory: false, ..Overload::SLOW_SERVE };
    /// They wait for over three.
    pub const LONG_SLOW_STORES: Overload = Overload { seconds: 100, ..Overload::SLOW_STORES };

    /// The same on a serve node that gives up on nobody, and so takes its backlog in order.
    pub const fn unbounded(self) -> Overload {
        Overload { bounds_memory: false, bounds_time: false, ..self }
    }

    /// The same with the row cache, as a node has by default.
    pub const fn with_row_cache(self) -> Overload {
        Overload { has_row_cache: true, ..self }
    }

    pub fn run(self, seed: u64) -> Outcome {
        observe(seed, |world| _ = Rig::new(world, self.serve_config()).play(self))
    }

    fn serve_config(self) -> sv_serve::Config {
        let cached_row_bytes = if self.has_row_cache { (1 << 30) / SCALE } else { 0 };
        let mut config = sv_serve::Config { cached_row_bytes, ..Default::default() };
        config.page_bytes /= SCALE;
        config.buffer_bytes = if self.bounds_memory { config.buffer_bytes / SCALE } else { 1 << 40 };
        config.lease *= if self.bounds_time { 1 } else { 100 };
        config
    }
}

/// What a client has: its rows, and its position once its first sync is over.
#[derive(Default)]
struct Screen {
    rows: Rows,
    position: Option<Position>,
}

struct Rig {
    world: Arc<World>,
    random: StdRng,
    /// The nodes, and then the clients.
    running: Vec<Running>,
    screens: Vec<Arc<Mutex<Screen>>>,
    versions: Vec<usize>,
    /// User `u` has those at `2u` and `2u + 1`.
    memberships: Vec<usize>,
    commits: Vec<(Position, Duration)>,
}

fn row(values: &[usize]) -> Row {
    values.iter().map(|value| Some(value.to_string())).collect()
}

fn task(id: usize, version: usize) -> Row {
    [row(&[id, id / TASKS_OF_PROJECT, version]), vec![Some(format!("{id:096}"))]].concat()
}

fn seen(id: i64, version: i64) -> (i64, Seen) {
    (id, [Some(id), None, Some(version), None])
}

fn table(number: usize, names: &[&str], rows: impl Iterator<Item = Row>) -> Table {
    let column = |name: &&str| {
        let ty = if *name == "title" { "text" } else { "int4" };
        Column { name: name.to_string(), ty, is_indexed: true, distinct: 1000 }
    };
    Table {
        number,
        columns: names.iter().map(column).collect(),
        primary_key: vec![0],
        rows: rows.enumerate().collect(),
    }
}

impl Rig {
    fn new(world: &Arc<World>, serve: sv_serve::Config) -> Rig {
        let mut random = world.dice();
        *world.revisions_left.lock() = 0;
        world.records.medium().max_message_bytes = 1 << 20;
        let teams_of = |user: usize| [user % TEAMS, (user + 1 + user / TEAMS % (TEAMS - 1)) % TEAMS];
        let memberships = Vec::from_iter((0..USERS).flat_map(teams_of));
        let projects = 0..TEAMS * PROJECTS_OF_TEAM;
        for table in [
            table(
                0,
                &["id", "project", "version", "title"],
                (0..TEAMS * TASKS_OF_TEAM).map(|id| task(id, 0)),
            ),
            table(
                1,
                &["id", "usr", "team"],
                (0..).zip(&memberships).map(|(id, team)| row(&[id, id / 2, *team])),
            ),
            table(2, &["id", "team"], projects.map(|id| row(&[id, id / PROJECTS_OF_TEAM]))),
        ] {
            world.database.lock().define(&table);
        }
        let boot = |number| {
            let (id, disk) = (NodeId(random.random()), STORES.contains(&number).then(MemoryDisk::default));
            let machine = Machine {
                number,
                id,
                ingests: number == 3,
                disk,
                serves: number == SERVE,
                retention: None,
                serve_config: Some(serve.clone()),
            };
            let mut running = machine.boot(world);
            running.core.slowness = SCALE as u32;
            running
        };
        let mut running = Vec::from_iter((0..4).map(boot));
        let (clients, screens) =
            (Running::start(world, Place::Clients), Vec::from_iter((0..USERS).map(|_| Arc::default())));
        for (user, screen) in screens.iter().enumerate() {
            clients.process.handle.spawn(follow(world.clone(), user, Arc::clone(screen)));
        }
        running.push(clients);
        let versions = vec![0; TEAMS * TASKS_OF_TEAM];
        Rig { world: world.clone(), random, running, screens, versions, memberships, commits: Vec::new() }
    }

    fn play(mut self, Overload { seconds, load, slow, slowness, .. }: Overload) -> Option<()> {
        self.settle(0.0, RECOVERY, "SetUp")?;
        self.settle(1.0, DELIVERY, "SetUp")?;
        self.world.trace(format_args!("the overload begins"));
        slow.iter().for_each(|node| self.running[*node].slow_down(slowness, Duration::from_secs(seconds)));
        let lags = (0..seconds).try_fold(Vec::new(), |_, _| self.second(load))?;
        if !slow.is_empty() && lags[USERS / 2] <= DELIVERY {
            self.world.violate("SetUp: the slow nodes have not made most clients late".into());
        }
        self.world.trace(format_args!("the overload ends"));
        self.settle(1.0, RECOVERY, "NoRecovery")?;
        self.settle(0.0, DELIVERY, "Late")?;
        for (user, screen) in self.screens.iter().enumerate() {
            let tasks = self.memberships[2 * user..][..2]
                .iter()
                .flat_map(|team| team * TASKS_OF_TEAM..(team + 1) * TASKS_OF_TEAM);
            if screen.lock().rows != tasks.map(|id| seen(id as i64, self.versions[id] as i64)).collect() {
                self.world.violate(format!("WrongState: user {user} ends with other rows than the database"));
            }
        }
        Some(())
    }

    /// Runs until nobody has been late for five seconds, which must begin within the limit.
    fn settle(&mut self, load: f64, limit: Duration, violation: &str) -> Option<()> {
        let (deadline, mut calm) = (self.world.now() + limit, 0);
        while calm < 5 {
            let lags = self.second(load)?;
            let late = lags.iter().filter(|lag| **lag > DELIVERY).count();
            calm = if late == 0 { calm + 1 } else { 0 };
            if late > 0 && self.world.now() > deadline {
                let median = lags[USERS / 2];
                self.world.violate(format!(
                    "{violation}: {late} of {USERS} clients are late, and the median lag is {median:?}"
                ));
            }
        }
        Some(())
    }

    /// Runs for a second at a multiple of the base load, and returns the clients' lags in order.
    fn second(&mut self, load: f64) -> Option<Vec<Duration>> {
        let mut order = Vec::from_iter(0..self.running.len());
        for _ in 0..SECOND.as_millis() / TICK.as_millis() {
            self.write(load * TICK.as_secs_f64());
            self.world.tick();
            order.shuffle(&mut self.random);
            order.iter().for_each(|process| self.running[*process].step(self.world.now()));
        }
        let lag = |screen: &Arc<Mutex<Screen>>| {
            let Some(position) = screen.lock().position else { return self.world.now().max(2 * DELIVERY) };
            let lacked = self.commits.get(self.commits.partition_point(|(commit, _)| *commit <= position));
            lacked.map_or(Duration::ZERO, |(_, committed)| self.world.now() - *committed)
        };
        let mut lags = Vec::from_iter(self.screens.iter().map(lag));
        lags.sort();
        tracing::info!(now = ?self.world.now(), least = ?lags[0], median = ?lags[USERS / 2], most = ?lags[USERS - 1], "lag");
        self.world.violation.lock().is_none().then_some(lags)
    }

    /// Commits what is due in so many seconds of the base load.
    fn write(&mut self, seconds: f64) {
        let mut count = |rate: f64| (rate * seconds + self.random.random::<f64>()) as usize;
        let (updates, moves, mut changes) = (count(UPDATES), count(MOVES), Vec::new());
        for _ in 0..updates {
            let id = self.random.random_range(0..self.versions.len());
            self.versions[id] += 1;
            let [old, new] = [1, 0].map(|age| Some(task(id, self.versions[id] - age)));
            changes.push(Change { table: 0, old, new });
        }
        for _ in 0..moves {
            let id = self.random.random_range(0..self.memberships.len());
            let others =
                (0..TEAMS).filter(|team| ![id, id ^ 1].iter().any(|it| self.memberships[*it] == *team));
            let team = others.choose(&mut self.random).expect("there are more than two");
            let [old, new] = [std::mem::replace(&mut self.memberships[id], team), team]
                .map(|it| Some(row(&[id, id / 2, it])));
            changes.push(Change { table: 1, old, new });
        }
        if !changes.is_empty() {
            self.commits.push((self.world.database.lock().apply(&changes), self.world.now()));
        }
    }
}

/// A client that keeps one response open for as long as it can, as with server-sent events.
async fn follow(world: Arc<World>, user: usize, screen: Arc<Mutex<Screen>>) {
    let filter =
        format!("project IN (SELECT id FROM t2 WHERE team IN (SELECT team FROM t1 WHERE usr = {user}))");
    let shape = Arc::new(Shape { table: "t0".into(), filter: Some(filter), ..Shape::default() });
    let (node, mut offset) = (world.process(Place::Node(SERVE)).expect("it has been booted"), None);
    let number = |row: &sv_model::Row, slot| str::from_utf8(row.cell(slot)?).ok()?.parse().ok();
    let read = |row: &sv_model::Row| seen(number(row, 0).unwrap_or(-1), number(row, 2).unwrap_or(-1));
    loop {
        let Some(serve) = node.roles().and_then(|roles| roles.serve.clone()) else {
            sleep(TICK).await;
            continue;
        };
        let (shape, from) = (shape.clone(), offset.clone());
        let work = stream::once(async move { answer(serve, shape, from, Default::default(), usize::MAX) });
        let mut responses = call(&world, (Place::Clients, node.clone()), PATIENCE, work.flatten());
        while let Some(Ok(response)) = responses.next().await {
            let reached = match response {
                Ok((handle, Response::Rows(position, witness, page))) => {
                    screen.lock().rows.extend(page.rows.iter().map(read));
                    Offset { handle, position, witness, after: page.more }
                }
                Ok((handle, Response::Changes(events, position, witness))) => {
                    for event in &events {
                        if let Err(violation) = client::Change::of(event, read).apply(&mut screen.lock().rows)
                        {
                            return world.violate(violation);
                        }
                    }
                    Offset { handle, position, witness, after: None }
                }
                Err(Rejection { refusal: Refusal::Unavailable(_), .. }) => {
                    sleep(SECOND / 2).await;
                    break;
                }
                Err(Rejection { refusal, .. }) => {
                    return world.violate(format!("NeedlessRefetch: {refusal}"));
                }
            };
            screen.lock().position = reached.after.is_none().then_some(reached.position);
            offset = Some(reached);
        }
    }
}
