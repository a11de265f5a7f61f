//! Takes apart SQL in the form in which Postgres prints it.

use super::super::sql::Item;

/// The expression of a `SELECT` that has nothing else.
pub fn selected(select: &[Item]) -> Option<&[Item]> {
    let clauses = "from where union except intersect limit offset having fetch distinct group order";
    match select {
        _ if arguments(select).len() > 1 || select.iter().any(|it| it.is_any(clauses)) => None,
        [first, value @ .., alias, _] if first.is("select") && alias.is("as") => Some(value),
        [first, value @ ..] if first.is("select") => Some(value),
        _ => None,
    }
}

/// Splits at the commas that are not inside an array.
pub fn arguments(list: &[Item]) -> Vec<&[Item]> {
    let mut depth = 0;
    let arguments = list.split(|it| {
        depth += i32::from(it.is("[")) - i32::from(it.is("]"));
        it.is(",") && depth == 0
    });
    arguments.filter(|it| !it.is_empty()).collect()
}

/// Whether the test holds anywhere, at any depth. It is given an item and those that follow it.
pub fn has_any(items: &[Item], test: &dyn Fn(&[Item]) -> bool) -> bool {
    (0..items.len()).any(|at| {
        test(&items[at..]) || matches!(&items[at], Item::Parentheses(inner) if has_any(inner, test))
    })
}

/// The call in `SELECT * FROM f()`, which Postgres prints as `SELECT f.f FROM schema.f() f(f)`.
pub fn selected_from_call(select: &[Item]) -> Option<&[Item]> {
    let [first, table, _, _, from, call @ .., alias, Item::Parentheses(columns)] = select else {
        return None;
    };
    let is_plain =
        first.is("select") && from.is("from") && table.name() == alias.name() && columns.len() == 1;
    (is_plain && matches!(call, [_, _, _, Item::Parentheses(_)])).then_some(call)
}
