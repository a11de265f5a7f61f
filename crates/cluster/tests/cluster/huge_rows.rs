//! The parts that a read keeps while it waits for a slow store node.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use sv_model::{Change, Position, Row, Transaction};
use sv_ports::{Read, ShardSet, Store, Tab};
use tokio::time::{sleep, timeout};

use crate::model::*;
use crate::placement::{SECOND, World};

/// Gives the first node a huge row, makes the others slow, and returns the row's group.
async fn add_huge_row(world: &World, copies: &[Arc<ModelCopy>], cluster: &impl Store) -> u32 {
    let read_of_group = |group| Read { groups: groups([group]), ..world.everything() };
    let mut of_first_node = Vec::new();
    for group in 0..GROUPS {
        let before = copies[0].state.lock().reads;
        cluster.read(read_of_group(group)).await.unwrap();
        of_first_node.extend((copies[0].state.lock().reads > before).then_some(group));
    }
    let (group, wide) = (of_first_node[0].to_string(), vec![b'x'; 5 << 20]);
    let new = Some(Row::new([&b"1000"[..], group.as_bytes(), &wide].map(Some)));
    let changes = [Change { table: TABLE, old: None, new }].into_iter().collect();
    let position = Position(world.history.lock().head().0 + 10);
    world.history.lock().0.push(Transaction { position, xid: 1, committed_at: 0, catalog: None, changes });
    copies[1..].iter().for_each(|copy| copy.state.lock().delay = 10 * SECOND);
    of_first_node[0]
}

#[tokio::test(start_paused = true)]
async fn few_reads_keep_a_huge_part_while_other_nodes_are_slow_and_all_are_answered() {
    let (world, copies, cluster) = World::with_stores(3).await;
    let (group, count) = (add_huge_row(&world, &copies, &cluster).await, Arc::new(()));
    copies[0].state.lock().large_rows = Some(count.clone());
    let reads = (0..30).map(|_| History::check(&world.history, &cluster, world.everything()));
    let meanwhile = async {
        sleep(SECOND).await;
        assert_eq!(Arc::strong_count(&count) - 2, 8, "the copies of the row that are kept");
        let began = tokio::time::Instant::now();
        cluster.read(Read { groups: groups([group]), ..world.everything() }).await.unwrap();
        assert!(began.elapsed() < SECOND, "a read of one part needs no seat");
    };
    join(join_all(reads), meanwhile).await;
}

/// Makes 30 such reads, and first 30 that are given up if `gives_up`. Returns how much the first node said that it had
/// filled, and how much the readers were told.
async fn filled_and_charged(gives_up: bool, has_tab: bool) -> (u64, u64) {
    let (world, copies, cluster) = World::with_stores(3).await;
    add_huge_row(&world, &copies, &cluster).await;
    // They refuse hedged reads, whose pages would be dropped for another reason.
    copies.iter().for_each(|copy| copy.state.lock().cold = true);
    let before = copies[0].state.lock().reads;
    copies[0].state.lock().filled_bytes = 1;
    let (tab, mut charges) = Tab::open();
    let read = Read { tab: has_tab.then_some(tab), ..world.everything() };
    let reads = || join_all((0..30).map(|_| cluster.read(read.clone())));
    if gives_up {
        timeout(SECOND, reads()).await.unwrap_err();
    }
    let charged: u64 = reads().await.into_iter().map(|page| page.unwrap().filled_bytes).sum();
    let filled = copies[0].state.lock().reads - before;
    (filled as u64, charged + Tab::take_sum(&mut charges))
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_dropped_is_charged_for() {
    assert_eq!(filled_and_charged(false, false).await, (30 + 22, 30 + 22));
    assert_eq!(filled_and_charged(false, true).await, (30 + 22, 30 + 22));
}

#[tokio::test(start_paused = true)]
async fn so_is_a_read_that_is_given_up_after_a_node_has_answered() {
    let (filled, charged) = filled_and_charged(true, true).await;
    assert!(charged == filled, "nobody was charged for {} of {filled}", filled - charged);
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_is_given_up_before_or_loses_to_its_hedge_or_fails_elsewhere() {
    for (patience, is_hedged, fails) in
        [(SECOND, false, false), (9 * SECOND, true, false), (9 * SECOND, false, true)]
    {
        let (world, copies, cluster) = World::with_stores(3).await;
        for (number, copy) in copies.iter().enumerate() {
            let state = &mut *copy.state.lock();
            (state.filled_bytes, state.cold) = (u64::from(number == 0), !is_hedged);
            state.delay = if number == 0 { 5 * SECOND } else { Duration::ZERO };
            state.lost = if fails && number > 0 { ShardSet::ALL } else { ShardSet::default() };
        }
        let (before, (tab, charges)) = (copies[0].state.lock().reads, Tab::open());
        let outcome = timeout(patience, cluster.read(Read { tab: Some(tab), ..world.everything() })).await;
        assert_eq!(outcome.is_ok_and(|page| page.is_ok()), is_hedged);
        let charged: u64 = charges.collect::<Vec<_>>().await.iter().sum();
        let filled = copies[0].state.lock().reads - before;
        assert!(filled > 0 && charged == filled as u64, "{charged} of {filled} were charged");
    }
}

#[tokio::test(start_paused = true)]
async fn a_charge_reaches_the_reader_while_the_store_node_is_still_reading() {
    let (world, copies, cluster) = World::with_stores(1).await;
    copies[0].state.lock().tabs = Some(Vec::new());
    copies[0].state.lock().delay = 5 * SECOND;
    let (tab, mut charges) = Tab::open();
    timeout(SECOND, cluster.read(Read { tab: Some(tab), ..world.everything() })).await.unwrap_err();
    assert_eq!(Tab::take_sum(&mut charges), 1, "it would be lost if the node crashed now");
}

#[tokio::test(start_paused = true)]
async fn a_read_forfeits_its_deposit_only_if_a_store_node_is_cut_off_before_it_can_report() {
    for is_cut_off in [false, true] {
        let (world, copies, cluster) = World::with_stores(3).await;
        copies[0].state.lock().filled_bytes = 1;
        if is_cut_off {
            world.cut_off(0);
        }
        let (before, (sum, charges)) = (copies[0].state.lock().reads, Tab::open());
        let tab = Some(Tab::with_deposit(1000, move |bytes| sum.charge(bytes)));
        cluster.read(Read { tab, ..world.everything() }).await.unwrap();
        let charged: u64 = charges.collect::<Vec<_>>().await.iter().sum();
        let filled = (copies[0].state.lock().reads - before) as u64;
        assert!(filled > 0);
        assert_eq!(charged, if is_cut_off { 1000 } else { filled });
    }
}
