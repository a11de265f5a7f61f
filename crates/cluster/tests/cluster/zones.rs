//! Copies are in different zones, and are read in the reader's own.

use std::collections::BTreeSet;
use std::sync::Arc;

use sv_ports::{NodeId, Shard, ShardSet, Store, StoreCopy, StoreError};
use tokio::time::sleep;

use crate::model::{History, ModelCopy};
use crate::placement::{PATIENCE, SECOND, World, copies_of_each_shard};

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

#[tokio::test(start_paused = true)]
async fn a_lost_zone_is_waited_for_while_two_others_have_copies() {
    let (world, stores) = start(&[0, 0, 1, 1, 2, 2], 3).await;
    for lost in [&[0][..], &[0, 1]] {
        let kept = || Vec::from_iter(stores.iter().skip(lost.len()).map(|store| store.status().kept));
        let before = kept();
        world.pause(lost);
        for _ in 0..8 {
            sleep(PATIENCE).await;
            assert_eq!(kept(), before);
        }
        // This node has never heard of those that are away.
        let newcomer = world.serve();
        sleep(2 * SECOND).await;
        stores.iter().for_each(|store| store.state.lock().lost = ShardSet::ALL);
        assert_eq!(newcomer.read(world.everything()).await, Err(StoreError::TooOld));
        sleep(3 * PATIENCE).await;
        assert_eq!(copies_of_each_shard(&stores[lost.len()..]), [3]);
        world.pause(&[]);
        sleep(10 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_zone_makes_up_the_copies_unless_it_has_lost_the_log_too() {
    let (world, stores) = start(&[0, 0, 1, 1, 2, 2], 3).await;
    stores.iter().for_each(|store| store.state.lock().silent = true);
    world.pause(&[2, 3, 4, 5]);
    sleep(2 * PATIENCE).await;
    assert_eq!(copies_of_each_shard(&stores[..2]), [1]);
    stores.iter().for_each(|store| store.state.lock().silent = false);
    sleep(6 * SECOND).await;
    assert_eq!(copies_of_each_shard(&stores[..2]), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_is_asked_before_one_that_is_catching_up() {
    let (world, stores) = start(&[0, 1], 2).await;
    let roster = world.with(Some(0), None).roster();
    stores[0].state.lock().complete = ShardSet::default();
    stores[0].state.lock().copying = true;
    sleep(2 * SECOND).await;
    roster.suspect(NodeId(1));
    assert!(Shard::all().all(|shard| roster.placement().of(shard).holders[0].id == NodeId(1)));
}
