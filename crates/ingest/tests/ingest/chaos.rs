//! Every fault at once, by seed. `SEEDS=10000 cargo test -p sv-ingest chaos` runs more.

use rand::prelude::*;
use sv_ingest::Config;
use tokio::time::sleep;

use crate::netting::{Rows, difference, random_writes};
use crate::world::*;

#[test]
fn no_fault_of_an_ingester_or_the_network_costs_an_epoch_or_a_change() {
    for seed in 0..std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(run(seed));
    }
}

async fn run(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let (world, first, reader) = World::running(Config { seed, ..tiny() }).await;
    world.memory.medium().max_message_bytes = 2048;
    let mut readers = vec![reader];
    let mut ingesters = [(1, first), (3, world.ingester()), (4, world.ingester())];
    let (mut rows, mut expected) = (Rows::new(), Vec::new());
    for _ in 0..300 {
        let (before, count) = (rows.clone(), *[1, 1, 1, 5, 300].choose(&mut random).unwrap());
        let position = world.database.commit(random_writes(&mut random, &mut rows, 200, count));
        expected.push((position, difference(&before, &rows)));
        let victim = random.random_range(0..ingesters.len());
        match random.random_range(0..40) {
            0..3 => {
                let (batch_bytes, backlog_bytes) =
                    (random.random_range(200..9000), random.random_range(0..90_000));
                let ingester = world.ingester_with(Config { batch_bytes, backlog_bytes, ..tiny() });
                ingesters[victim] = (world.last_process(), ingester);
            }
            3 => world.pause(ingesters[victim].0),
            4 => world.memory.medium().cut_off.push(random.random_range(1..=world.last_process())),
            5..8 => (1..=world.last_process()).for_each(|process| world.resume(process)),
            8..11 => world.memory.medium().electing = random.random_bool(0.4),
            11 => world.memory.medium().loss = *[0.0, 0.1, 0.5].choose(&mut random).unwrap(),
            12 => world.memory.medium().replica_lag = random.random_range(0..20),
            13 => world.database.set(|state| state.holder = None),
            14 => world.database.set(|state| state.stream_delay = millis(random.random_range(0..3))),
            15 => readers.push(world.reader()),
            _ => {}
        }
        sleep(millis(*[0, 1, 5, 30, 300, 1500].choose(&mut random).unwrap())).await;
    }
    (1..=world.last_process()).for_each(|process| world.resume(process));
    world.memory.medium().electing = false;

    let end = world.database.commit([]);
    for reader in &readers {
        reader.reach(end).await;
        let seen = reader.seen();
        assert_eq!((seen.starts.len(), seen.starts[0].epoch.number), (1, 1));
        assert_eq!(seen.catalog, readers[0].seen().catalog);
        let got = seen.transactions.iter().filter(|it| !it.changes.is_empty());
        let wanted =
            expected.iter().filter(|(at, changes)| *at > seen.starts[0].position && !changes.is_empty());
        assert!(
            got.map(|it| (it.position, &it.changes[..])).eq(wanted.map(|(at, changes)| (*at, &changes[..])))
        );
    }
}
