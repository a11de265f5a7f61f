//! What subscriptions have worked out from a row never changes another's answer.

use sv_model::{Key, Row};
use sv_query::{EvalError, RowMemo, SelectId, Subqueries};

use crate::schema::{self, shape};

struct Sharing(Option<RowMemo>);

impl Subqueries for Sharing {
    fn contains(&self, _: SelectId, _: &Key) -> Result<bool, EvalError> {
        unreachable!()
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        unreachable!()
    }

    fn row_memo(&self, _: &Row) -> Option<&RowMemo> {
        self.0.as_ref()
    }
}

/// Several of each type's values are equal in another spelling.
const TYPES: [(&str, [&str; 6]); 6] = [
    ("int4", ["1", "-1", "0", "10", "9", "2"]),
    ("numeric", ["1.0", "1.00", "-1", "NaN", "0.0", "0"]),
    ("float8", ["0", "-0", "NaN", "Infinity", "1.5", "-1.5"]),
    ("text", ["a", "B", "b", "é", "A", "aa"]),
    ("bpchar", ["a", "a ", "b", "b  ", "A", "aa"]),
    ("interval", ["1 day", "24:00:00", "1 mon", "30 days", "00:00:00", "-1 days"]),
];

const TESTS: [&str; 22] = [
    "'#' < ANY (items)",
    "'#' <= ALL (items)",
    "'#' > ALL (items)",
    "'#' >= ANY (items)",
    "'#' > ANY (items) AND '%' < ALL (items)",
    "one <= ANY (items) AND one <> '#'",
    "one >= ALL (items) OR one = '#'",
    "one = ALL (items) OR one = '#'",
    "'#' = ANY (items || items)",
    r##"items <@ '{"#","%",NULL,"%"}'"##,
    "'#' = ANY (items)",
    "'#' <> ALL (items)",
    "'#' = ALL (items)",
    "'#' <> ANY (items)",
    "one = ANY (items) AND one <> '#'",
    "one <> ALL (items) OR one = '#'",
    r##"items @> '{"#","%"}'"##,
    r##"items @> '{{"#"},{NULL}}'"##,
    r##"items <@ '{"#","%"}'"##,
    r##"items && '{"#",NULL,"%"}'"##,
    r##"'{{"#"},{"%"}}' && items"##,
    "items[2] = '#' OR items[1][2] = '%'",
];

/// Long arrays of one to three of the values: with a NULL and without, in one dimension, in two, and from another subscript.
fn arrays(values: &[&str]) -> Vec<String> {
    let mut arrays = Vec::new();
    let few = (1..=3).flat_map(|count| values.windows(count));
    for (few, null) in few.flat_map(|few| [(few, ""), (few, "NULL,")]) {
        let items = Vec::from_iter(few.iter().cycle().take(90).map(|it| format!("\"{it}\""))).join(",");
        let list = format!("{{{null}{items}}}");
        let last = 89 + usize::from(!null.is_empty());
        arrays.extend([format!("{{{list},{list}}}"), format!("[0:{last}]={list}"), list]);
    }
    arrays
}

#[test]
fn a_long_array_gives_the_same_answers_with_a_memo_as_without() {
    for (ty, values) in TYPES {
        let columns = ["id int4", &format!("one {ty}"), &format!("items {ty}[]")];
        let catalog = schema::catalog([schema::table(1, "notes", &columns)]);
        for test in TESTS.iter().flat_map(|test| [format!("({test}) IS TRUE"), format!("({test}) IS NULL")]) {
            let plan = |[a, b]: &[&str; 2]| {
                let filter = test.replace('#', a).replace('%', b);
                schema::plan(&catalog, &shape("notes", &filter, &[])).expect(&filter)
            };
            let plans = Vec::from_iter(values.array_windows().map(plan));
            let shared = &plans[0].0;
            for (array, one) in arrays(&values).iter().zip([Some(values[1]), None].into_iter().cycle()) {
                let row = Row::new([Some("1"), one, Some(array)].map(|cell| cell.map(str::as_bytes)));
                let sharing = Sharing(Some(RowMemo::default()));
                for (own, params) in plans.iter().chain(&plans) {
                    assert!(own.is_same_as(shared), "{test}");
                    let alone = own.selects[0].matches(&row, params, &Sharing(None));
                    assert!(alone.is_ok(), "{test} on {array:.60}: {alone:?}");
                    assert_eq!(
                        shared.selects[0].matches(&row, params, &sharing),
                        alone,
                        "{test} on {array:.60}"
                    );
                }
            }
        }
    }
}
