//! Plays a workload on a cluster, with only such faults as excuse no refetch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::Position;
use sv_ports::NodeId;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::reader::Reader;
use super::script::STRIDE;
use super::workload::{Act, Step, Workload};
use crate::client::Readers;
use crate::node::Machine;
use crate::process::Running;
use crate::run::RECOVERY;
use crate::world::{Place, World};

/// Faults begin once every shard has two copies.
const FIRST_FAULT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(600);

/// The chances of a fault in each tick.
pub const FAULTS: [f64; 3] = [0.0, 0.002, 0.008];

/// Returns the transcript, or `None` after a violation.
pub fn play(world: &Arc<World>, workload: Workload) -> Option<String> {
    workload.tables.iter().for_each(|table| drop(world.database.lock().define(table)));
    let layouts: [&[&str]; 3] = [&["ist"], &["ist", "st"], &["is", "s", "st", "t"]];
    stage(world, &layouts, &FAULTS, |all| conduct(world.clone(), all, workload))
}

/// Runs the clients beside one of the clusters, whose nodes ingest, store, serve (`t`) or are edges, with one of the rates
/// of faults. Returns `None` after a violation.
pub fn stage<T: Send + 'static, Clients: Future<Output = Result<T, String>> + Send + 'static>(
    world: &Arc<World>,
    layouts: &[&[&str]],
    faults: &[f64],
    clients: impl FnOnce(Arc<Readers>) -> Clients,
) -> Option<T> {
    let mut random = world.dice();
    // New statistics change access paths, and with them the order of a stream, at a position that is a race.
    *world.revisions_left.lock() = 0;
    world.records.medium().max_message_bytes = 1 << random.random_range(11..18);
    let mut machines = Vec::new();
    for (number, roles) in layouts.choose(&mut random)?.iter().enumerate() {
        let (id, disk) = (NodeId(random.random()), roles.contains('s').then(MemoryDisk::default));
        let (ingests, serves) = (roles.contains('i'), roles.contains('t'));
        machines.push(Machine { number, id, ingests, disk, serves, retention: None, serve_config: None });
    }
    let has_edges = machines.iter().any(Machine::is_edge);
    let balancer = machines.iter().filter(|it| if has_edges { it.is_edge() } else { it.serves });
    let balancer = balancer.map(|it| Place::Node(it.number)).collect();
    let all = Arc::new(Readers { balancer, last_served: Default::default() });
    let mut running = Vec::from_iter(machines.iter().map(|machine| machine.boot(world)));
    running.push(Running::start(world, Place::Clients));
    let conductor = running.last()?.process.handle.spawn(clients(all.clone()));
    let (faults, mut order) = (*faults.choose(&mut random)?, Vec::from_iter(0..running.len()));
    while !conductor.is_finished() && world.violation.lock().is_none() {
        world.tick();
        order.shuffle(&mut random);
        order.iter().for_each(|process| running[*process].step(world.now()));
        if world.now() > PATIENCE.min(*all.last_served.lock() + RECOVERY) {
            world.violate("NoRecovery: the clients never came to the end of the log".into());
        } else if world.now() > FIRST_FAULT && random.random_bool(faults) {
            let [node, other] = [(); 2].map(|()| random.random_range(0..machines.len()));
            let (link, delay) = (
                (Place::Node(node), Place::Node(other)),
                Duration::from_millis(20 << random.random_range(0..5)),
            );
            match random.random_range(0..8) {
                0 => {
                    drop(running.remove(node));
                    running.insert(node, machines[node].boot(world));
                }
                1..3 => world.links.lock().cuts.push(link),
                3..5 => world.links.lock().slow.push((link.0, delay)),
                5 => world.links.lock().lossy.push(link.0),
                _ => world.database.lock().read_delay = delay,
            }
        } else if random.random_ratio(1, 80) {
            (*world.links.lock(), world.database.lock().read_delay) = Default::default();
        }
    }
    conductor.now_or_never()?.ok()?.map_err(|violation| world.violate(violation)).ok()
}

async fn conduct(world: Arc<World>, all: Arc<Readers>, workload: Workload) -> Result<String, String> {
    let Workload { tables, queries, acts } = workload;
    let (mut random, mut readers) = (world.dice(), BTreeMap::<usize, Reader>::new());
    let mut last = world.database.lock().apply(&[]);
    // At the slowest pace nearly every commit has a batch to itself, and at the fastest none has.
    let pace = *[8, 30, 120].choose(&mut random).expect("there are three");
    for Act { migration, steps } in acts {
        if let Some((migration, table)) = migration {
            last = world.database.lock().apply_migration(migration, &table);
        }
        let commits = steps.iter().filter(|step| matches!(step, Step::Commit(_))).count();
        let end = Position(last.0 + commits as u64 * STRIDE);
        let mut following = start(std::mem::take(&mut readers), last, end).await?;
        for step in steps {
            match step {
                Step::Commit(changes) => last = world.database.lock().apply(&changes),
                Step::Open(numbers) => {
                    let reader =
                        |it: usize| (it, Reader::new(&world, &all, &queries[it], &tables[queries[it].table]));
                    following.extend(start(numbers.into_iter().map(reader).collect(), last, end).await?);
                }
            }
            if random.random() {
                sleep(Duration::from_millis(random.random_range(0..2 * pace))).await;
            }
        }
        for (number, task) in following {
            readers.insert(number, task.await.map_err(|error| format!("Crash: {error}"))??);
        }
    }
    let lines = readers
        .iter()
        .flat_map(|(number, it)| it.lines.iter().map(move |line| format!("{number}: {line}\n")));
    Ok(lines.collect())
}

type Following = BTreeMap<usize, JoinHandle<Result<Reader, String>>>;

/// Waits until the readers have begun, and leaves them to read to the end of the act.
async fn start(readers: BTreeMap<usize, Reader>, last: Position, end: Position) -> Result<Following, String> {
    let start = |(number, mut reader): (usize, Reader)| async move {
        let task = match reader.begin(last).await? {
            Some(copy) => tokio::spawn(reader.follow_with(copy, end, 1)),
            None => tokio::spawn(reader.follow(end, 1)),
        };
        Ok((number, task))
    };
    try_join_all(readers.into_iter().map(start)).await.map(BTreeMap::from_iter)
}
