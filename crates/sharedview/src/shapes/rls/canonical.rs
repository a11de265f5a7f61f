//! Gives one text to the ways in which Postgres prints one definition.
//!
//! A dump has the printed text, and what Postgres makes of that can print differently again. Versions of Postgres differ too.
//! Each rule here keeps the meaning, so different policies never get one text. Files of shapes have hashes of the result,
//! so a rule must not change.

use sv_query::Lexeme;

use super::super::sql::{Item, bare, parse, print, quoted};
use super::syntax::arguments;

/// SQL that cannot be split into tokens stays as it is.
pub fn canonical(sql: &str) -> String {
    parse(sql).map_or_else(|_| sql.into(), |items| print(&rewritten(&items)))
}

fn rewritten(items: &[Item]) -> Vec<Item> {
    let each = |item: &Item| match item {
        Item::Parentheses(inner) => Item::Parentheses(rewritten(inner)),
        Item::Token(Lexeme::Word(word), _) => Item::Token(Lexeme::Word(word.clone()), word.clone()),
        Item::Token(Lexeme::QuotedName(name), _) => {
            Item::Token(Lexeme::QuotedName(name.clone()), quoted(name))
        }
        token => token.clone(),
    };
    let mut items = Vec::from_iter(items.iter().map(each));
    items.pop_if(|it| it.is(";"));
    without_first_alias(flattened(with_casts_inside_arrays(&items)))
}

/// `(ARRAY[a, b])::text[]` is parsed as `ARRAY[(a)::text, (b)::text]`.
fn with_casts_inside_arrays(mut rest: &[Item]) -> Vec<Item> {
    let mut done: Vec<Item> = Vec::new();
    while let [first, after @ ..] = rest {
        if let (Item::Parentheses(inner), [cast, ty @ ..]) = (first, after)
            && cast.is("::")
            && let [array, open, elements @ .., close] = &inner[..]
            && array.is("array")
            && is_one_list(&inner[1..])
            && let Some(end) = ty.iter().position(|it| it.name().is_none() && !it.is("."))
            && matches!(&ty[end..], [open, close, ..] if open.is("[") && close.is("]"))
            && !ty[..end].iter().any(|it| it.is_any("and or then else when as"))
            && done.last().is_none_or(|it| it.name().is_none() || it.is_any("select then else return"))
        {
            let casts =
                arguments(elements).into_iter().map(|it| format!("({})::{}", print(it), print(&ty[..end])));
            let casts = parse(&Vec::from_iter(casts).join(", ")).expect("they were tokens");
            done.extend([array.clone(), open.clone()].into_iter().chain(casts).chain([close.clone()]));
            rest = &ty[end + 2..];
        } else {
            done.push(first.clone());
            rest = after;
        }
    }
    done
}

/// Whether it is some elements in one pair of brackets.
fn is_one_list(items: &[Item]) -> bool {
    matches!(items, [open, elements @ .., close]
        if open.is("[") && close.is("]") && !elements.is_empty() && !elements.iter().any(|it| it.is_any("[ ]")))
}

/// `(a AND b) AND c`, as from a `BETWEEN`, is parsed as `a AND b AND c`.
fn flattened(items: Vec<Item>) -> Vec<Item> {
    let is_only = |items: &[Item], junction: &str| {
        items.iter().any(|it| it.is(junction))
            && !items.iter().any(|it| it.is_any("and or between select case ,") && !it.is(junction))
    };
    match items.split_first() {
        Some((first @ Item::Parentheses(_), rest @ [next, ..]))
            if ["and", "or"]
                .iter()
                .any(|it| next.is(it) && is_only(bare(std::slice::from_ref(first)), it)) =>
        {
            [bare(std::slice::from_ref(first)), rest].concat()
        }
        _ => items,
    }
}

/// The name of a subquery's one column means nothing unless a clause can refer to it, and Postgres invents some.
fn without_first_alias(mut items: Vec<Item>) -> Vec<Item> {
    let end = items.iter().position(|it| it.is_any("from where")).unwrap_or(items.len());
    if matches!(&items[..end], [select, .., keyword, _] if select.is("select") && keyword.is("as"))
        && !items.iter().any(|it| it.is_any("order group distinct ;"))
    {
        items.drain(end - 2..end);
    }
    items
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_means_the_same_gets_one_text() {
        for (one, other, is_same) in [
            (
                "x = ANY ((ARRAY['a'::character varying])::text[])",
                "x = ANY (ARRAY[('a'::character varying)::text])",
                true,
            ),
            ("(((a >= 1) AND (a <= 2)) AND b)", "((a >= 1) AND (a <= 2) AND b)", true),
            ("select  Me() ; -- who", "SELECT me()", true),
            ("EXISTS (SELECT 1 AS \"?column?\" FROM t)", "EXISTS (SELECT 1 FROM t)", true),
            ("((a OR b) AND c)", "(a OR b AND c)", false),
            ("((a OR b AND c) AND d)", "(a OR b AND c AND d)", false),
            ("f(ARRAY[1])::text[]", "f ARRAY[(1)::text]", false),
            ("SELECT a AS b FROM t ORDER BY b", "SELECT a FROM t ORDER BY b", false),
            ("x = 'A b'", "x = 'a  b'", false),
            ("\"A\"", "a", false),
        ] {
            assert_eq!(canonical(one) == canonical(other), is_same, "{one}");
        }
    }
}
