//! Copies are in different zones, and are read in the reader's own.

use std::collections::BTreeSet;
use std::sync::Arc;

use sv_ports::{Shard, StoreCopy};
use tokio::time::sleep;

use crate::model::{History, ModelCopy};
use crate::placement::{SECOND, World, copies_of_each_shard};

/// Node `n` is in `zones[n]`.
async fn start(zones: &[u64], copies: u8) -> (World, Vec<Arc<ModelCopy>>) {
    let (world, ..) = World::with_stores(0).await;
    let stores = (0..).zip(zones).map(|(id, zone)| world.with(Some(*zone), Some(copies)).store(id)).collect();
    sleep(10 * SECOND).await;
    (world, stores)
}

fn zones_of(shard: Shard, zones: &[u64], stores: &[Arc<ModelCopy>]) -> usize {
    let holders = zones.iter().zip(stores).filter(|(_, store)| store.status().complete.contains(shard));
    BTreeSet::from_iter(holders.map(|(zone, _)| zone)).len()
}

#[tokio::test(start_paused = true)]
async fn each_shard_is_in_as_many_zones_as_it_can_be() {
    for zones in [&[0, 1, 2, 0, 1, 2][..], &[0, 0, 0, 0, 1], &[0, 0, 0], &[0, 1, 2, 3, 3]] {
        for copies in 1..=3 {
            let (_world, stores) = start(zones, copies).await;
            assert_eq!(copies_of_each_shard(&stores), [usize::from(copies)]);
            let most = BTreeSet::from_iter(zones).len().min(copies.into());
            assert!(
                Shard::all().all(|shard| zones_of(shard, zones, &stores) == most),
                "{copies} in {zones:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_stay_in_their_zone_while_it_has_a_copy_that_answers() {
    let (world, stores) = start(&[0, 1, 2, 0, 1, 2], 3).await;
    let reader = world.with(Some(1), None).serve();
    sleep(2 * SECOND).await;
    let asked = async || {
        History::check(&world.history, &reader, world.everything()).await;
        Vec::from_iter((0..6).filter(|id| std::mem::take(&mut stores[*id].state.lock().reads) > 0))
    };
    assert_eq!(asked().await, [1, 4]);
    world.pause(&[1, 4]);
    assert_eq!(asked().await, [0, 2, 3, 5]);
}

#[tokio::test(start_paused = true)]
async fn the_shards_of_a_lost_zone_are_copied_to_both_of_the_others() {
    let zones = [0, 0, 1, 1, 2, 2];
    let (world, stores) = start(&zones, 2).await;
    world.pause(&[0, 1]);
    sleep(10 * SECOND).await;
    assert!(Shard::all().all(|shard| zones_of(shard, &zones[2..], &stores[2..]) == 2));
}

#[tokio::test(start_paused = true)]
async fn the_first_node_with_a_zone_takes_only_its_share_and_its_number_of_copies_holds_for_all() {
    let (world, mut stores, _) = World::with_stores(5).await;
    stores.push(world.with(Some(0), Some(3)).store(5));
    sleep(10 * SECOND).await;
    assert_eq!(copies_of_each_shard(&stores), [3]);
    assert!(stores[5].status().kept.len() < 170);
}
