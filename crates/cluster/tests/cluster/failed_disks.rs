//! A store node whose disk has failed still announces itself.

use sv_ports::{Store, StoreCopy, StoreError};
use tokio::time::sleep;

use crate::placement::{PATIENCE, SECOND, World, copies_of_each_shard};

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_has_failed_is_replaced_and_given_up_on_like_one_that_is_down() {
    let (world, copies, cluster) = World::with_stores(3).await;
    let own = copies[0].status().kept;
    copies[0].state.lock().has_failed = true;
    sleep(3 * SECOND).await;
    assert_eq!(copies_of_each_shard(&copies[1..]), [1, 2], "a short failure moves nothing");
    sleep(5 * SECOND).await;
    assert_eq!(copies_of_each_shard(&copies[1..]), [2]);

    copies[1..].iter().for_each(|copy| copy.state.lock().lost = own);
    assert_eq!(cluster.read(world.everything()).await, Err(StoreError::Awaited));
    sleep(PATIENCE).await;
    assert_eq!(cluster.read(world.everything()).await, Err(StoreError::TooOld));
    assert_eq!(copies[0].status().kept, own, "it must not be told to discard what it may still have");

    copies[0].state.lock().has_failed = false;
    sleep(3 * SECOND).await;
    assert_eq!((copies[0].status().complete, copies_of_each_shard(&copies)), (own, vec![2]));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_keeps_opening_and_filling_again_gives_up_its_shards_until_it_works() {
    let (_world, copies, _cluster) = World::with_stores(3).await;
    let (own, mut was_replaced) = (copies[0].status().kept, false);
    for _ in 0..100 {
        copies[0].state.lock().has_failed = true;
        sleep(3 * SECOND).await;
        was_replaced |= copies_of_each_shard(&copies[1..]) == [2];
        copies[0].state.lock().has_failed = false;
        sleep(SECOND).await;
    }
    assert!(was_replaced, "its shards were never copied");
    assert_eq!(copies_of_each_shard(&copies[1..]), [2], "it does not get them back while its disk is open");
    sleep(40 * SECOND).await;
    assert_eq!((copies[0].status().complete, copies_of_each_shard(&copies)), (own, vec![2]));
}
