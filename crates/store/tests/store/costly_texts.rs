//! Ordered reads over a text that has too many runs to be ordered.

use sv_fixtures::ordered::{many_runs, slow_over_runs};
use sv_model::{Edge, Order, OrderedRange, SortColumn, SortType};
use sv_ports::Want;
use sv_store::Config;

use crate::database::*;
use crate::scenarios::alone;

#[tokio::test(start_paused = true)]
async fn such_a_row_comes_before_all_others_only_while_it_has_that_text() {
    let (cluster, _) = alone(Config::default()).await;
    let write = |id, a, text: &str| cluster.database.write([((TABLES[0], id), Some(row(id, a, None, text)))]);
    let [.., before, with, after] =
        [write(0, 1, "a"), write(1, 1, "c"), write(2, 2, "d"), write(3, 2, &many_runs()), write(3, 2, "e")];
    cluster.settle(0).await;
    let types =
        [(PAYLOAD, SortType::Collated { order: slow_over_runs(), is_padded: false }), (0, SortType::Bytes)];
    let columns =
        types.map(|(slot, ty)| SortColumn { slot, ty, descending: false, nulls_first: false }).into();
    let rest = OrderedRange::new(Order { columns }, Edge::outermost(), 1).after(&row(0, 1, None, "a"));
    let check = async |groups, at, range: OrderedRange| {
        cluster.check(0, &by_a(groups), Want::Ordered { at, range: range.into() }).await
    };
    assert_eq!(check(1..3, with, rest.clone()).await, Ok(2));
    assert_eq!(check(1..2, with, rest.clone()).await, Ok(1));
    assert_eq!(check(1..3, before, rest.clone()).await, Ok(2));
    assert_eq!(check(1..3, after, rest.clone()).await, Ok(3));
}
