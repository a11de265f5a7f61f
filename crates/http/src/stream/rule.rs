//! The part of a named shape's definition that its user is told, so that a client can guess what a write does to the result.
//!
//! The filter is a permission. So a condition is told only if each of its tokens is on a list of what the user may know: a
//! column that is returned, a value from their own token or request, or one of a few operators. No subquery, function,
//! comment or constant of the operator's is on that list. The text is written anew from the tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use sv_query::{Lexeme, Origin, Permission, Plan, Shape};

/// A rule goes in a header, so conditions that would take it over this size are left out.
const MAX_BYTES: usize = 768;
/// The terms of this many filters are remembered. Only the operator writes those.
const MOST_FILTERS: usize = 1024;
const OPERATORS: [&str; 18] = [
    "and", "or", "not", "is", "in", "any", "null", "true", "false", "(", ")", ",", "=", "<>", "<", "<=", ">",
    ">=",
];

/// The rule of a named shape and those of its relations, or nothing if none says anything.
pub fn rule(shape: &Shape, plan: &Plan) -> Option<Value> {
    if !matches!(shape.permission, Permission::Named | Permission::NamedWithoutClaim) {
        return None;
    }
    let room = MAX_BYTES / (1 + shape.relations.len());
    let mut rule = rule_of(shape, &known_terms(shape, plan), room);
    let pairs = shape.relations.iter().zip(&plan.relations);
    let relations = Vec::from_iter(
        pairs.map(|(related, it)| related_rule(&related.shape, &known_terms(&related.shape, &it.plan), room)),
    );
    if relations.iter().any(|it| !it.is_empty()) {
        rule.insert("relations".into(), relations.into());
    }
    (!rule.is_empty()).then(|| rule.into())
}

/// What may be told of one of the conditions that a filter joins by `AND`, whatever its values are.
struct Term {
    text: Option<String>,
    params: Vec<u32>,
    /// Whether it has a value from the request.
    is_requested: bool,
    fixed_column: Option<String>,
}

/// Lexing a filter would take longer than all else that admits a query.
fn known_terms(shape: &Shape, plan: &Plan) -> Arc<[Term]> {
    static KNOWN: Mutex<BTreeMap<Vec<u8>, Arc<[Term]>>> = Mutex::new(BTreeMap::new());
    // An aggregate's plan has only those of the shape's columns that it reads.
    let unlisted = if shape.columns.is_none() { &plan.table.columns[..] } else { &[] };
    let unlisted = Vec::from_iter(unlisted.iter().map(|column| &*column.name));
    let key = (&shape.filter, &shape.origins, &shape.columns, &unlisted);
    let key = postcard::to_extend(&key, Vec::with_capacity(1024)).expect("plain data encodes");
    if let Some(terms) = KNOWN.lock().get(&key) {
        return terms.clone();
    }
    let listed = tokens_of(shape.columns.as_deref().unwrap_or_default());
    let terms = terms_to_tell(shape, &listed.iter().filter_map(Lexeme::name).chain(unlisted).collect());
    let mut known = KNOWN.lock();
    if known.len() == MOST_FILTERS {
        known.clear();
    }
    known.insert(key, terms.clone());
    terms
}

fn terms_to_tell(shape: &Shape, returned: &BTreeSet<&str>) -> Arc<[Term]> {
    let term = |term: &[Lexeme]| {
        let params =
            term.iter().filter_map(|it| if let Lexeme::Param(number) = it { Some(*number) } else { None });
        Term {
            text: told(term, shape, returned),
            is_requested: params.clone().any(|number| shape.origins.get(&number) == Some(&Origin::Client)),
            params: params.collect(),
            fixed_column: fixed_column(term, returned).map(String::from),
        }
    };
    terms_of(&tokens_of(shape.filter.as_deref().unwrap_or_default())).into_iter().map(term).collect()
}

fn rule_of(shape: &Shape, terms: &[Term], mut room: usize) -> Map<String, Value> {
    let (mut conditions, mut params, mut fixed) = (Vec::new(), Map::new(), BTreeSet::new());
    let mut tells_request = terms.iter().any(|term| term.is_requested);
    for term in terms {
        let values = term.params.iter().filter_map(|number| Some((number, shape.params.get(number)?)));
        let value_bytes: usize = values.clone().map(|(_, value)| value.len()).sum();
        match term.text.as_ref().filter(|text| text.len() + value_bytes <= room) {
            Some(text) => {
                room -= text.len() + value_bytes;
                conditions.push(format!("({text})"));
                params.extend(values.map(|(number, value)| (number.to_string(), json!(value))));
            }
            None => {
                tells_request &= !term.is_requested;
                fixed.extend(&term.fixed_column);
            }
        }
    }
    // A window that the client has added is its own.
    let window = shape.window.as_ref().filter(|_| shape.narrowing.is_none());
    let parts = [
        ("where", (!conditions.is_empty()).then(|| json!(conditions.join(" and ")))),
        ("params", (!params.is_empty()).then(|| params.into())),
        ("fixed", (!fixed.is_empty()).then(|| json!(fixed))),
        ("has_request", tells_request.then_some(json!(true))),
        ("order_by", window.and_then(|it| order_of(&it.order_by)).map(Value::from)),
        ("limit", window.map(|it| json!(it.limit))),
    ];
    parts.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
}

/// A client must know whether a relation's rows depend on the request, or it would lend them to queries with other values.
fn related_rule(shape: &Shape, terms: &[Term], room: usize) -> Map<String, Value> {
    let mut rule = rule_of(shape, terms, room);
    if terms.iter().any(|term| term.is_requested) {
        rule.entry("has_request").or_insert(json!(false));
    }
    rule
}

/// It drops the table's name before a column's. Outside a subquery, that can only be the shape's own table.
fn tokens_of(sql: &str) -> Vec<Lexeme> {
    let mut tokens = Vec::new();
    for (_, token) in Lexeme::split(sql).unwrap_or_default() {
        if token.is(".") {
            tokens.pop();
        } else {
            tokens.push(token);
        }
    }
    tokens
}

/// The conditions that the filter joins by `AND`, each of which holds for every row of the shape.
fn terms_of(tokens: &[Lexeme]) -> Vec<&[Lexeme]> {
    let (mut depth, mut is_between) = (0, false);
    let (mut ands, mut outermost) = (Vec::new(), 0);
    for (at, token) in tokens.iter().enumerate() {
        depth -= i32::from([")", "]", "end"].iter().any(|it| token.is(it)));
        if depth == 0 {
            outermost += 1;
            if token.is("or") || token.is("select") {
                return vec![tokens];
            }
            ands.extend((token.is("and") && !is_between).then_some(at));
            is_between = token.is("between") || is_between && !token.is("and");
        }
        depth += i32::from(["(", "[", "case"].iter().any(|it| token.is(it)));
    }
    match tokens {
        [] => Vec::new(),
        [open, inner @ .., close] if outermost == 2 && open.is("(") && close.is(")") => terms_of(inner),
        _ if ands.is_empty() => vec![tokens],
        _ => {
            let starts = [0].into_iter().chain(ands.iter().map(|at| at + 1));
            let ends = ands.iter().copied().chain([tokens.len()]);
            starts.zip(ends).flat_map(|(start, end)| terms_of(&tokens[start..end])).collect()
        }
    }
}

/// The text of a condition, if the user may know all of it.
fn told(term: &[Lexeme], shape: &Shape, returned: &BTreeSet<&str>) -> Option<String> {
    let mut words = Vec::new();
    for (at, token) in term.iter().enumerate() {
        let is_type = matches!(&term[..at], [.., Lexeme::Param(_), cast] if cast.is("::"));
        words.push(match token {
            Lexeme::Param(number) if *shape.origins.get(number)? != Origin::Author => format!("${number}"),
            Lexeme::Word(word) if word == "select" => return None,
            Lexeme::Word(name) if is_type => name.clone(),
            Lexeme::Other(text) if ["::", "[", "]"].contains(&&**text) => text.clone(),
            Lexeme::Word(text) | Lexeme::Other(text) if OPERATORS.contains(&&**text) => text.clone(),
            _ => quoted(token.name().filter(|name| returned.contains(name))?),
        });
    }
    Some(words.join(" "))
}

/// The column of `column = constant`. Every row shows that constant, so a user who has no row need not be told it.
fn fixed_column<'t>(term: &'t [Lexeme], returned: &BTreeSet<&str>) -> Option<&'t str> {
    let is_constant = |tokens: &[Lexeme]| match tokens {
        [Lexeme::Text(_) | Lexeme::Param(_)] => true,
        [Lexeme::Text(_), cast, ty] => cast.is("::") && ty.name().is_some(),
        [Lexeme::Other(number)] => number.parse::<i64>().is_ok(),
        _ => false,
    };
    match term {
        [column, equals, rest @ ..] | [rest @ .., equals, column] if equals.is("=") && is_constant(rest) => {
            column.name().filter(|name| returned.contains(name))
        }
        _ => None,
    }
}

/// The planner has checked that an order has only returned columns.
fn order_of(sql: &str) -> Option<String> {
    let word = |token: Lexeme| match token {
        Lexeme::QuotedName(name) => Some(quoted(&name)),
        Lexeme::Word(word) => Some(word),
        other => other.is(",").then(|| ",".into()),
    };
    Some(tokens_of(sql).into_iter().map(word).collect::<Option<Vec<_>>>()?.join(" "))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `$1` is a claim, `$2` is from the request, and `$3` is neither.
    fn rule_for(filter: &str) -> Value {
        let shape = Shape {
            filter: Some(filter.into()),
            params: [(1, "ada".into()), (2, "7".into()), (3, "secret".into())].into(),
            origins: [(1, Origin::Claim), (2, Origin::Client)].into(),
            ..Shape::default()
        };
        rule_of(&shape, &terms_to_tell(&shape, &["id", "owner", "done", "stage"].into()), MAX_BYTES).into()
    }

    #[test]
    fn a_user_is_told_the_conditions_on_returned_columns_and_their_own_values() {
        assert_eq!(
            rule_for(
                r#"((NOT cards.done) AND (owner = $1 OR "stage" IS NULL)) /* secret */ AND id != $2::int"#
            ),
            json!({
                "where": r#"(not "done") and ("owner" = $1 or "stage" is null) and ("id" <> $2 :: int)"#,
                "params": { "1": "ada", "2": "7" },
                "has_request": true,
            })
        );
    }

    #[test]
    fn nothing_is_told_of_a_hidden_column_a_constant_a_function_or_a_subquery() {
        for filter in [
            "secret = $1",
            "secret = 'open'",
            "NOT secret",
            "owner <> 'secret'",
            "owner <> $$secret$$",
            "owner <> E'secret'",
            "owner <> $3",
            "stage < 100000",
            "stage < .5",
            "id NOT IN (7, 9)",
            "lower(owner) = $1",
            "stage::secret = $2",
            "id IN (SELECT id FROM owner WHERE done AND owner = $1)",
            "(SELECT done FROM owner WHERE id = $2 AND NOT done)",
            "EXISTS (SELECT FROM stage WHERE done) OR done AND owner = $1",
            "stage BETWEEN 1 AND id",
            "CASE WHEN secret THEN true AND done AND true ELSE true END",
            "NOT (secret AND done)",
            "(secret AND done) = (owner = $1)",
        ] {
            assert_eq!(rule_for(filter), json!({}), "{filter}");
        }
    }

    #[test]
    fn a_column_that_equals_a_constant_is_named_without_it() {
        assert_eq!(
            rule_for("stage = 3 AND 'secret'::text = owner AND id IN (SELECT $2) AND done"),
            json!({ "where": r#"("done")"#, "fixed": ["owner", "stage"] })
        );
    }

    #[test]
    fn a_relation_says_whether_it_takes_a_value_from_the_request() {
        for (filter, has_request) in
            [("secret = $1", None), ("secret = $2", Some(false)), ("id = $2", Some(true))]
        {
            let shape = Shape {
                filter: Some(filter.into()),
                origins: [(1, Origin::Claim), (2, Origin::Client)].into(),
                ..Shape::default()
            };
            let rule = related_rule(&shape, &terms_to_tell(&shape, &["id"].into()), MAX_BYTES);
            assert_eq!(rule.get("has_request").and_then(Value::as_bool), has_request, "{filter}");
        }
    }

    #[test]
    fn a_long_condition_is_left_out() {
        let long = format!("id IN ({})", ["$2"; MAX_BYTES].join(","));
        assert_eq!(rule_for(&format!("{long} AND done")), json!({ "where": r#"("done")"# }));
    }
}
