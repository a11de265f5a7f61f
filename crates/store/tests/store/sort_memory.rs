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
    Want::Ordered { at, range: Arc::new(OrderedRange::new(order, [from, to], rows)) }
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
async fn keys_and_rows_are_charged_and_make_way_for_other_work() {
    let account = sv_limits::Account::new(4 << 20);
    let (cluster, _) = alone(Config { account: account.clone(), ..Config::default() }).await;
    let at = (0..100).map(|a| cluster.database.put(a * 200..(a + 1) * 200, a)).max().unwrap();
    let read_all = async || {
        for groups in (0..5).flat_map(|_| 0..100).map(|a| by_a(a..a + 1)) {
            let (read, want) = (cluster.request(&groups, by_payload(at, 10), 1 << 20), by_payload(at, 10));
            let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
            assert!(page.items == cluster.database.state.lock().answer(&groups, &want)[..10]);
        }
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
        account.cached()
    };
    let before = read_all().await;
    let mut work = account.open(sv_limits::Class::Work);
    work.record(account.limit());
    let (during, _) = (read_all().await, drop(work));
    let after = read_all().await;
    assert!(during <= account.limit() / 8 && 2 * during < before.min(after), "{before}, {during}, {after}");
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

/// Windows that catch up over a busy team ask for all the rows of the projects that have come and gone.
#[tokio::test(start_paused = true)]
async fn groups_are_scanned_only_if_many_of_their_rows_are_wanted() {
    let (cluster, disk) = alone(crate::cluster::only_on_disk()).await;
    let groups = by_a(0..20);
    let at = (0..20).map(|a| cluster.database.put(a * 200..(a + 1) * 200, a)).max().unwrap();
    cluster.database.put(100..300, 7);
    let cost = async |rows| {
        let (before, want) = ((disk.scans(), disk.bytes_read()), by_payload(at, rows));
        let read = cluster.request(&groups, want.clone(), 1 << 20);
        let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
        assert!(page.items == cluster.database.state.lock().answer(&groups, &want)[..rows]);
        (disk.scans() - before.0, disk.bytes_read() - before.1)
    };
    cost(4000).await;
    let ((searches, all_bytes), (_, few_bytes)) = (cost(4000).await, cost(200).await);
    assert!(searches < 400, "{searches} searches for 4,000 rows");
    assert!(
        few_bytes < all_bytes / 2,
        "{few_bytes} bytes for a twentieth of the rows, and {all_bytes} for all"
    );
}
