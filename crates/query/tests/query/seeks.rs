//! Seeking in an order that ends in a primary key which the engine cannot order as Postgres does.

use sv_model::{Catalog, Edge, Order, Row};
use sv_query::{Shape, Window};

use crate::schema::{self, altered, libc, shape};

/// The primary key is `(shop, code)`, and there is no library for the collation of `code`.
fn prices(ty: &str) -> Catalog {
    let table = schema::table(1, "prices", &["shop int4", &format!("code {ty}")]);
    altered(&schema::catalog([table]), 1, |prices| {
        (prices.primary_key, prices.columns[0].indexed) = (vec![0, 1], true);
        prices.columns[1].collation = libc("xx_YY.UTF-8");
    })
}

fn window(filter: &str) -> Shape {
    Shape { window: Window::new(Some("shop".into()), Some("9")).unwrap(), ..shape("prices", filter, &[]) }
}

fn is_within(order: &Order, [from, to]: &[Edge; 2], row: &Row) -> bool {
    (from.key(order).unwrap()..to.key(order).unwrap()).contains(&order.key(row).unwrap())
}

#[test]
fn a_seek_finds_a_row_whose_key_is_spelled_or_ordered_otherwise_than_its_bytes() {
    for (ty, code, condition) in [
        ("int4[]", "{1,2}", "code = '{1,2}'"),
        ("int4[]", "{2}", "code < '{10}'"),
        ("int4[]", "{10}", "code > '{2}'"),
        ("numeric[]", "{1.0}", "code = '{1}'"),
        ("bpchar", "ab  ", "code = 'ab'"),
        ("bpchar", "ab  ", "code IN ('ab', 'a')"),
        ("bpchar", "ab  ", "code COLLATE \"C\" <= 'ab'"),
        ("jsonb", "1.0", "code = '1'"),
        ("interval", "1 day", "code = '24 hours'"),
        ("numeric", "1.0", "code = 1"),
        ("float8", "-0", "code = 0"),
    ] {
        let (catalog, filter) = (prices(ty), format!("shop = 1 AND {condition}"));
        let row = Row::new(["1", code].map(|cell| Some(cell.as_bytes())));
        let (plan, params) = schema::plan(&catalog, &window(&filter)).unwrap();
        let order = plan.window.as_ref().unwrap();
        assert!(is_within(order, &plan.selects[0].bounds(order, &params), &row), "the window {filter}");
    }
}

/// The numbers are those of the builds that sought by such a key.
#[test]
fn a_window_that_an_earlier_build_may_have_left_incomplete_must_refetch() {
    let version =
        |filter| u128::from_be_bytes(schema::plan(&prices("int4[]"), &window(filter)).unwrap().0.version);
    assert_eq!(version("shop = 1"), 0x1e02d835260caad57e9c2f4681e4d157);
    assert_ne!(version("shop = 1 AND code = '{1}'"), 0x4cd41896e7c78346599d01304fc0ea56);
}
