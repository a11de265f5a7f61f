//! The parts that a read keeps while it waits for a slow store node.

use std::sync::Arc;

use futures::future::{join, join_all};
use sv_model::{Change, Position, Row, Transaction};
use sv_ports::{Read, Store};
use tokio::time::sleep;

use crate::model::*;
use crate::placement::{SECOND, World};

#[tokio::test(start_paused = true)]
async fn few_reads_keep_a_huge_part_while_other_nodes_are_slow_and_all_are_answered() {
    let (world, copies, cluster) = World::with_stores(3).await;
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

    let count = Arc::new(());
    copies[0].state.lock().large_rows = Some(count.clone());
    copies[1..].iter().for_each(|copy| copy.state.lock().delay = 10 * SECOND);
    let reads = (0..30).map(|_| History::check(&world.history, &cluster, world.everything()));
    let meanwhile = async {
        sleep(SECOND).await;
        assert_eq!(Arc::strong_count(&count) - 2, 8, "the copies of the row that are kept");
        let began = tokio::time::Instant::now();
        cluster.read(read_of_group(of_first_node[0])).await.unwrap();
        assert!(began.elapsed() < SECOND, "a read of one part needs no seat");
    };
    join(join_all(reads), meanwhile).await;
}
