//! The parts that a read keeps while it waits for a slow store node.

use std::sync::Arc;

use futures::future::{join, join_all};
use sv_model::{Change, Position, Row, Transaction};
use sv_ports::{Read, Store};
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
async fn filled_and_charged(gives_up: bool) -> (u64, u64) {
    let (world, copies, cluster) = World::with_stores(3).await;
    add_huge_row(&world, &copies, &cluster).await;
    // They refuse hedged reads, whose pages would be dropped for another reason.
    copies.iter().for_each(|copy| copy.state.lock().cold = true);
    let before = copies[0].state.lock().reads;
    copies[0].state.lock().filled_bytes = 1;
    let reads = || join_all((0..30).map(|_| cluster.read(world.everything())));
    if gives_up {
        timeout(SECOND, reads()).await.unwrap_err();
    }
    let charged = reads().await.into_iter().map(|page| page.unwrap().filled_bytes).sum();
    let filled = copies[0].state.lock().reads - before;
    (filled as u64, charged)
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_dropped_is_charged_for() {
    assert_eq!(filled_and_charged(false).await, (30 + 22, 30 + 22));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "nobody was charged")]
async fn known_issue_a_read_that_is_given_up_after_a_node_has_answered_is_not() {
    let (filled, charged) = filled_and_charged(true).await;
    assert!(charged == filled, "nobody was charged for {} of {filled}", filled - charged);
}
