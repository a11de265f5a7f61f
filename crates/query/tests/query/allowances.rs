//! One filter may take only so much work and memory, to plan and to test on a row.

use std::cell::Cell;

use sv_model::{Catalog, Key, Row};
use sv_query::{EvalError, SelectId, Subqueries};

use crate::schema::{self, shape};

const TOO_MUCH: &str = "too much work or memory";

fn notes() -> Catalog {
    schema::catalog([schema::table(1, "notes", &["id int4", "body text", "members int4[]", "doc jsonb"])])
}

fn list(items: impl Iterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.map(|item| item.to_string())).join(",")
}

fn repeated(count: usize, term: &str, between: &str) -> String {
    vec![term; count].join(between)
}

/// Counts the steps that a filter reports.
#[derive(Default)]
pub struct Steps(Cell<usize>);

impl Subqueries for Steps {
    fn contains(&self, _: SelectId, _: &Key) -> Result<bool, EvalError> {
        unreachable!()
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        unreachable!()
    }

    fn charge(&self, steps: usize) {
        self.0.update(|all| all + steps);
    }
}

/// Tests a row that has this body, 40,000 members, and a document that lists them too.
fn test(filter: &str, params: &[&str], body: &str) -> (Result<bool, EvalError>, usize) {
    let (plan, params) = schema::plan(&notes(), &shape("notes", filter, params)).unwrap();
    let members = list(100_000..140_000);
    let cells = ["1", body, &format!("{{{members}}}"), &format!("{{\"members\": [{members}]}}")];
    let (row, steps) = (Row::new(cells.map(|cell| Some(cell.as_bytes()))), Steps::default());
    (plan.selects[0].matches(&row, &params, &steps), steps.0.get())
}

#[test]
fn a_filter_that_takes_too_much_on_one_row_fails_whichever_operators_it_uses() {
    let copies = |count| {
        format!("concat({})", repeated(count, &format!("concat({})", repeated(100, "body", ",")), ","))
    };
    let (ones, twos) =
        (format!("[{},2]", repeated(5000, "1", ",")), format!("[{}]", repeated(5000, "2", ",")));
    let floats = repeated(30_000, "1e400", ",");
    for (filter, params) in [
        (format!("length({}) = 1", copies(20)), vec![]),
        (format!("cardinality(string_to_array({}, NULL)) = 1", copies(1)), vec![]),
        (format!("{} LIKE '%{}c%'", copies(1), "ab".repeat(25)), vec![]),
        ("(left(body, 0) || $1)::jsonb @> $2".into(), vec![&*ones, &twos]),
        ("('[' || left(body, 0) || $1 || ']')::jsonb IS NULL".into(), vec![&*floats]),
        ("('{' || left(body, 0) || $1 || '}')::numeric[] IS NULL".into(), vec![&*floats]),
        (repeated(200, "members <> members", " OR "), vec![]),
        (repeated(200, "doc -> 'members' IS NULL", " OR "), vec![]),
        (repeated(200, "id > ANY (members)", " OR "), vec![]),
    ] {
        let (answer, _) = test(&filter, &params, &"ab".repeat(25_000));
        assert!(answer.is_err_and(|error| error.0.contains(TOO_MUCH)), "{answer:?} for {filter:.80}");
    }
}

#[test]
fn what_an_application_may_well_ask_of_a_large_row_is_answered() {
    let (groups, names) = (format!("{{{}}}", list(0..30_000)), format!("{{{}}}", list(0..5000)));
    let (megabyte, huge) = ("Ünïcödé text ".repeat(60_000), "a".repeat(32 << 20));
    for (filter, params, body) in [
        ("members && $1".into(), vec![&*groups], ""),
        ("members <@ $1".into(), vec![&*groups], ""),
        (repeated(10, "7 = ANY (members)", " OR "), vec![], ""),
        ("doc @> '{\"members\": [139990, 139991, 139992, 139993, 139994, 7]}'".into(), vec![], ""),
        ("doc ?| $1 OR doc -> 'members' ?| $1".into(), vec![&*names], ""),
        (repeated(5, "body ILIKE '%needle%'", " OR "), vec![], &*megabyte),
        (repeated(400, "body ILIKE '%needle%'", " OR "), vec![], &megabyte[..1700]),
        ("body ILIKE '%needle%' OR body IN ('a', 'b')".into(), vec![], &*huge),
    ] {
        let filter: String = filter;
        assert_eq!(test(&filter, &params, body).0, Ok(false), "{filter:.80}");
    }
}

/// Otherwise a row would fail a shape only on a node that happened to test it.
#[test]
fn a_condition_that_rejects_a_row_does_so_however_much_the_others_take() {
    let costly = format!("({})", repeated(200, "members <> members || 1", " AND "));
    for filter in [
        format!("{costly} AND id = 2"),
        format!("NOT ({costly} OR id = 1)"),
        format!("{costly} AND lower(body) = 'b'"),
    ] {
        assert_eq!(test(&filter, &[], "a").0, Ok(false));
    }
}

#[test]
fn the_work_on_a_row_is_reported_so_that_others_get_their_turn() {
    let long = format!("{{{}}}", list(0..30_000));
    let [short, long] = ["{1}", &long].map(|list| test("ARRAY[id] && $1", &[list], "").1);
    assert!(short < 1000 && long > 30_000, "{short} and {long}");
}

#[test]
fn planning_that_takes_too_much_is_refused_before_it_is_done() {
    let (ones, text) = (format!("{{{}}}", repeated(5000, "1", ",")), "x".repeat(60_000));
    let (twos, last) =
        (format!("[{}]", repeated(5000, "2", ",")), format!("[{},2]", repeated(5000, "1", ",")));
    let letters = format!(
        "cardinality(string_to_array(concat({}), NULL)) = id",
        repeated(100, "replace($1, 'x', $2)", ",")
    );
    for (filter, params) in [
        ("id = ANY ($1) AND body = $2", [&*ones, &text]),
        ("$1::jsonb @> $2 AND id = 1", [&last, &twos]),
        (&letters, [&text[..100], &text[..150]]),
    ] {
        let error = schema::plan(&notes(), &shape("notes", filter, &params)).map(drop).unwrap_err();
        assert!(error.message.contains(TOO_MUCH), "{error} for {filter:.80}");
    }
}

#[test]
fn the_longest_lists_are_still_planned() {
    let (numbers, digits) = (list(100_000..135_000), repeated(130_000, "1", ","));
    for (filter, param) in [
        (format!("id IN ({numbers}) AND body = 'a'"), String::new()),
        ("id = ANY ($1) AND body = 'a'".into(), format!("{{{numbers}}}")),
        ("id::numeric = ANY ($1)".into(), format!("{{{numbers}}}")),
        ("id = ANY ($1)".into(), format!("{{{digits}}}")),
        ("doc @> $1".into(), format!("[{digits}]")),
    ] {
        let planned = schema::plan(&notes(), &shape("notes", &filter, &[&param]));
        assert_eq!(planned.map(drop), Ok(()), "{filter:.80}");
    }
}

/// Views are kept up with [`sv_query::Select::admits`], which has no allowance.
#[test]
fn a_filter_with_no_constants_cannot_escape_its_allowance() {
    let filter = repeated(500, "members IS DISTINCT FROM members", " OR ");
    let (plan, _) = schema::plan(&notes(), &shape("notes", &filter, &[])).unwrap();
    let row = Row::new(["1", "", "{1}", "1"].map(|cell| Some(cell.as_bytes())));
    assert!(plan.selects[0].admits(&row) && !plan.selects[0].keyed, "it is tested without an allowance");
    assert!(test(&filter, &[], "").0.is_err_and(|error| error.0.contains(TOO_MUCH)));
}
