//! Reads that carry a filter, or name their columns.

use std::sync::Arc;

use sv_expr::{Comparison, Expr, Filter, Op, Params};
use sv_model::value::Ty;
use sv_model::{Key, format};
use sv_ports::{Read, Store, Want};
use sv_store::Config;

use crate::database::*;
use crate::migrated_orders::by_payload;
use crate::scenarios::alone;

/// `id < bound` as text, under so many `NOT`s.
fn id_below(bound: &str, negations: usize) -> Option<Filter> {
    let operands = [Op::Column { relation: 0, slot: 0, ty: Ty::Text }, Op::Constant(Ty::Text, 0)];
    let test =
        Expr::new(Op::Compare(Comparison::Less, Default::default()), operands.map(|op| Expr::new(op, [])));
    let test = (0..negations).fold(test, |test, _| Expr::new(Op::Not, [test]));
    Filter::of([test], &[0], &Params::new(vec![vec![Key::new([Some(bound.as_bytes())])]]))
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_read_gives_just_the_rows_that_pass_however_few_they_are() {
    let ((cluster, _), groups) = (alone(Config::default()).await, by_a(0..4));
    let at = (0..3).map(|a| cluster.database.put(a * 1000..(a + 1) * 1000, a)).max().unwrap();
    cluster.database.put(5..15, 1);
    for want in [Want::Rows { at }, Want::Changes { after: START, through: at }, by_payload(at)] {
        for bound in ["", "1003", "11", "2", "a"] {
            let (filter, columns) = (id_below(bound, 0).map(Arc::new), Some([0, PAYLOAD].into()));
            let read = Read { filter, columns, ..cluster.request(&groups, want.clone(), 4096) };
            let read: Read = format::decode(&format::encode(&read)).unwrap();
            let mut expected = cluster.database.state.lock().answer(&groups, &want);
            expected.retain_mut(|item| {
                item.new = item.new.as_ref().map(|row| row.keep(&[0, PAYLOAD]));
                item.new.as_ref().unwrap().cell(0) < Some(bound.as_bytes())
            });
            assert!(cluster.read(&[0], read.clone()).await.unwrap() == expected, "{bound} {want:?}");
            if bound.is_empty() {
                let page = cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
                assert!(page.filtered_out.contains(&0));
                assert_eq!(page.more.is_none(), matches!(want, Want::Ordered { .. }), "only that one scans");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_page_that_will_be_scanned_is_not_first_looked_up_row_by_row() {
    let ((cluster, disk), groups) = (alone(crate::cluster::only_on_disk()).await, by_a(0..1));
    let at = cluster.database.put(0..30_000, 0);
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(30_000));
    let (want, scans) = (crate::sort_memory::by_payload(at, 5000), disk.scans());
    let read = Read { filter: id_below("10", 0).map(Arc::new), ..cluster.request(&groups, want, 1 << 20) };
    assert_eq!(cluster.read(&[0], read).await.unwrap().len(), 2);
    assert!(disk.scans() - scans < 1000, "{} lookups", disk.scans() - scans);
}

#[test]
fn a_filter_of_any_depth_is_either_not_made_or_can_be_decoded_inside_a_call() {
    let made = Vec::from_iter((0..40).filter_map(|negations| id_below("5", negations)));
    assert_eq!(made.len(), 6);
    let call = [[[made]]];
    assert_eq!(format::decode(&format::encode(&call)), Ok(call));
}

#[test]
fn a_damaged_filter_is_refused_or_can_be_evaluated() {
    let (bytes, mut refused) = (format::encode(&id_below("5", 1).unwrap()), 0);
    for (place, byte) in (0..bytes.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
        let mut damaged = bytes.clone();
        damaged[place] = byte;
        match format::decode::<Filter>(&damaged) {
            Ok(filter) => _ = filter.rejects(&row(1, 2, None, "x"), &|_| {}),
            Err(error) => refused += usize::from(error.to_string().contains("cannot be evaluated")),
        }
    }
    assert!(refused > 0);
}

#[tokio::test(start_paused = true)]
async fn columns_that_are_left_out_of_changes_take_no_room_in_a_page() {
    let ((cluster, _), groups) = (alone(Config::default()).await, by_a(0..1));
    let want = Want::Changes { after: START, through: cluster.database.put(0..1000, 0) };
    let whole = cluster.request(&groups, want.clone(), 4096);
    let narrow = Read { columns: Some([0].into()), ..whole.clone() };
    let mut expected = cluster.database.state.lock().answer(&groups, &want);
    expected.iter_mut().for_each(|item| item.new = item.new.as_ref().map(|row| row.keep(&[0])));
    assert!(cluster.read(&[0], narrow.clone()).await.unwrap() == expected);
    let first_page = async |read| cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
    assert!(first_page(narrow).await.items.len() > first_page(whole).await.items.len());
}
