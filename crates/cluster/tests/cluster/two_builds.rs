//! Ordered reads from store nodes of which some give a text with many runs its true place.

use sv_fixtures::ordered::{many_runs, slow_over_runs};
use sv_model::{Change, Edge, Order, OrderedRange, Position, Row, SortColumn, SortType, Transaction};
use sv_ports::{Outage, Store, Want};

use crate::model::*;
use crate::placement::World;

#[tokio::test(start_paused = true)]
async fn an_earlier_builds_page_is_marked_and_is_not_taken_if_it_has_or_follows_a_disputed_row() {
    let (world, copies, cluster) = World::with_stores(3).await;
    let (row, at) = (Row::new(["1000", "0", &many_runs()].map(|it| Some(it.as_bytes()))), Position(2010));
    let changes = [Change { table: TABLE, old: None, new: Some(row.clone()) }].into_iter().collect();
    world.history.lock().0.push(Transaction {
        position: at,
        xid: 1,
        committed_at: 0,
        catalog: None,
        changes,
    });
    let types =
        [(2, SortType::Collated { order: slow_over_runs(true), is_padded: false }), (0, SortType::Integer)];
    let columns =
        types.map(|(slot, ty)| SortColumn { slot, ty, descending: false, nulls_first: false }).into();
    let all = OrderedRange::new(Order { columns }, Edge::outermost(), 1000);
    let read = |at, range: &OrderedRange| {
        cluster.read(read_of(groups(0..GROUPS), Want::Ordered { at, range: range.clone().into() }))
    };
    let ranges = [all.clone(), all.after(&row)];
    let mut expected = Vec::new();
    for range in &ranges {
        expected.push(read(at, range).await.unwrap());
    }
    assert!(expected.iter().all(|page| !page.is_from_earlier_build));

    for copy in &copies {
        copies.iter().for_each(|it| it.state.lock().is_earlier_build = std::sync::Arc::ptr_eq(it, copy));
        assert!(read(Position(2000), &all).await.unwrap().is_from_earlier_build);
        for (range, expected) in ranges.iter().zip(&expected) {
            assert_eq!(read(at, range).await.unwrap().items, expected.items, "another copy answers");
        }
    }

    copies.iter().for_each(|copy| copy.state.lock().is_earlier_build = true);
    assert!(read(Position(2000), &all).await.is_ok());
    for range in &ranges {
        assert_eq!(read(at, range).await.err(), Some(Outage::disputed_order().into()));
    }
}
