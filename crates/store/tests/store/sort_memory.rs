//! Ordered reads whose keys are large, or for whose keys the cache has no room.

use std::sync::Arc;

use sv_model::{Edge, Order, OrderedRange, Position, SortColumn, SortType};
use sv_ports::{Store, Want};
use sv_store::Config;

use crate::database::*;
use crate::scenarios::alone;

pub fn by_payload(at: Position, rows: usize) -> Want {
    let column = |slot| SortColumn { slot, ty: SortType::Bytes, descending: false, nulls_first: false };
    let (order, [from, to]) = (Order { columns: vec![column(PAYLOAD), column(0)] }, Edge::outermost());
    Want::Ordered { at, range: Arc::new(OrderedRange { order, from, to, rows }) }
}

#[tokio::test(start_paused = true)]
async fn a_page_ends_when_its_keys_do_not_fit_however_many_rows_are_asked_for() {
    // A page has room for 64 KiB of keys. That is less than one key of the last kind.
    for (groups, rows, key_bytes) in [(1, 400, 1 << 10), (40, 400, 1 << 10), (3, 10, 100 << 10)] {
        let (cluster, _) = alone(Config { chunk_bytes: 4 << 10, ..Config::default() }).await;
        let payload = |id| format!("{}{}", "x".repeat(key_bytes), id * 37 % rows);
        let row = |id| row(id, id % groups, None, &payload(id));
        let at = cluster.database.write((0..rows).map(|id| ((TABLES[0], id), Some(row(id)))));
        let (groups, want) = (by_a(0..groups), by_payload(at, 1 << 16));
        let read = cluster.request(&groups, want.clone(), 16 << 20);
        let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
        assert!((1..=64).contains(&page.items.len()) && page.more.is_some(), "{} rows", page.items.len());
        let whole = cluster.read(&[0], read).await.unwrap();
        assert!(whole == cluster.database.state.lock().answer(&groups, &want));
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_scans_its_group_once_even_if_the_cache_has_no_room() {
    let (cluster, disk) = alone(Config { sorted_key_bytes: 4 << 10, ..Config::default() }).await;
    let (groups, at) = (by_a(0..1), cluster.database.put(0..2000, 0));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(2000));
    let (scans, want) = (disk.scans(), by_payload(at, 1000));
    let read = cluster.request(&groups, want.clone(), 16 << 20);
    let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
    assert!(page.items == cluster.database.state.lock().answer(&groups, &want)[..1000]);
    // Each row that is fetched is a search too.
    assert!(disk.scans() - scans <= 1000 + 2, "{} scans", disk.scans() - scans);
}
