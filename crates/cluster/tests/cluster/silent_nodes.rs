//! Reads that are under way at a store node when it goes silent.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use sv_ports::{Priority, Read, ShardSet, Store, Tab};
use tokio::time::{Instant, sleep};

use crate::model::*;
use crate::placement::{SECOND, World};

async fn time(world: &World, cluster: &dyn Store, read: Read) -> Duration {
    let began = Instant::now();
    History::check(&world.history, cluster, Read { priority: Priority::FirstSync, ..read }).await;
    began.elapsed()
}

/// The other copy refuses the hedge, since it does not have the rows.
#[tokio::test(start_paused = true)]
async fn a_first_sync_of_unread_rows_does_not_wait_for_the_pings_of_a_paused_node() {
    for paused in 0..3 {
        let (world, copies, cluster) = World::with_stores(3).await;
        copies.iter().for_each(|copy| copy.state.lock().cold = true);
        world.pause(&[paused]);
        let took = time(&world, &cluster, world.everything()).await;
        assert!(took <= SECOND * 3 / 2, "it took {took:?}");
        assert_eq!(copies.iter().map(|copy| copy.state.lock().fills).sum::<usize>(), GROUPS as usize);
    }
}

/// Reads an unread group from a node that takes `delay` over it, and is silent for two seconds in every four. Returns the
/// time, and how often that node and the other were asked. `other` sets the other up, and is told the second.
async fn read_from_a_fitful_node(
    delay: Duration,
    other: impl Fn(&mut CopyState, u32),
) -> (Duration, [usize; 2]) {
    let (world, copies, cluster) = World::with_stores(2).await;
    let read = Read { groups: groups([0]), ..world.everything() };
    cluster.read(read.clone()).await.unwrap();
    let first = copies.iter().position(|copy| copy.state.lock().reads == 1).unwrap();
    let in_order: [&Arc<ModelCopy>; 2] = [&copies[first], &copies[1 - first]];
    for copy in in_order {
        let state = &mut *copy.state.lock();
        (state.cold, state.reads) = (true, 0);
    }
    copies[first].state.lock().delay = delay;
    let fits = async {
        for second in 0..30 {
            other(&mut in_order[1].state.lock(), second);
            sleep(SECOND).await;
            world.pause(&[first as u64][..usize::from(second % 4 < 2)]);
        }
    };
    let (took, ()) = join(time(&world, &cluster, read), fits).await;
    (took, in_order.map(|copy| copy.state.lock().reads))
}

#[tokio::test(start_paused = true)]
async fn a_long_read_goes_on_at_a_node_that_is_only_silent_and_is_sent_to_the_other_once() {
    let slower = read_from_a_fitful_node(15 * SECOND, |other, _| other.delay = 60 * SECOND).await;
    let lacking = read_from_a_fitful_node(15 * SECOND, |other, _| other.lost = ShardSet::ALL).await;
    assert_eq!([slower, lacking], [(15 * SECOND, [1, 1]); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_failed_when_the_first_went_silent_is_asked_again_once_that_is_stuck() {
    let lacking_at_first = |other: &mut CopyState, second| {
        other.lost = if second < 10 { ShardSet::ALL } else { ShardSet::default() };
    };
    let (took, reads) = read_from_a_fitful_node(100 * SECOND, lacking_at_first).await;
    assert_eq!((took.as_secs(), reads), (20, [1, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_read_with_a_tab_ends_at_the_store_when_its_reader_leaves() {
    let (world, copies, cluster) = World::with_stores(1).await;
    copies[0].state.lock().delay = 2 * SECOND;
    copies[0].state.lock().filled_bytes = 1;
    let (tab, mut charges) = Tab::open();
    let read = || cluster.read(Read { tab: Some(tab.clone()), ..world.everything() });
    let (left, stayed) = join(tokio::time::timeout(SECOND, read()), read()).await;
    sleep(SECOND).await;
    assert!(left.is_err() && stayed.is_ok());
    assert_eq!((copies[0].state.lock().answers, Tab::take_sum(&mut charges)), (1, 2));
}
