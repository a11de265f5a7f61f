//! Ordered reads by a reader that may take other pages from a build which orders some rows differently.

use sv_fixtures::ordered::{many_runs, slow_over_runs};
use sv_model::{Edge, Order, OrderedRange, SortColumn, SortType};
use sv_ports::{Outage, Want};
use sv_store::Config;

use crate::database::*;
use crate::scenarios::alone;

#[tokio::test(start_paused = true)]
async fn a_cautious_read_is_refused_only_while_one_of_its_groups_has_a_disputed_row() {
    let (cluster, _) = alone(Config::default()).await;
    let write = |id, a, text: &str| cluster.database.write([((TABLES[0], id), Some(row(id, a, None, text)))]);
    let [.., before, with, after] =
        [write(0, 1, "a"), write(1, 1, "c"), write(2, 2, "d"), write(3, 2, &many_runs()), write(3, 2, "e")];
    cluster.settle(0).await;
    let types = [
        (PAYLOAD, SortType::Collated { order: slow_over_runs(true), is_padded: false }),
        (0, SortType::Bytes),
    ];
    let columns =
        types.map(|(slot, ty)| SortColumn { slot, ty, descending: false, nulls_first: false }).into();
    let rest = OrderedRange::new(Order { columns }, Edge::outermost(), 1).after(&row(0, 1, None, "a"));
    let check = async |groups, at, range: OrderedRange| {
        cluster.check(0, &by_a(groups), Want::Ordered { at, range: range.into() }).await
    };
    for groups in [1..3, 2..3] {
        assert_eq!(check(groups, with, rest.cautious()).await, Err(Outage::disputed_order().into()));
    }
    assert_eq!(check(1..3, with, rest.clone()).await, Ok(2));
    assert_eq!(check(1..2, with, rest.cautious()).await, Ok(1));
    assert_eq!(check(1..3, before, rest.cautious()).await, Ok(2));
    assert_eq!(check(1..3, after, rest.cautious()).await, Ok(3));
}
