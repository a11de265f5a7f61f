//! The subqueries of a client's filter. Each names a shape, and follows a relation that the operator has declared.
//!
//! The client's text is bound against only the columns that each shape lets it name. Each of its subqueries then becomes the
//! named shape's own filter, with the client's conditions under an [`Op::Narrowing`]. So those are tested only on rows that the
//! user could have synced, and only the shape's keys decide what is read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_expr::{Expr, Op, Subquery};
use sv_model::{Slot, Table, TableName, planted};

use crate::narrowing::conjuncts;
use crate::parse::{Checked, Node};
use crate::paths::client_keys::is_plain_list;
use crate::permission::operands;
use crate::{Lexeme, Origin, Shape};

/// A client's conditions are tested on hidden rows only if they have at most this many operators and operands.
const MOST_HARMLESS_NODES: usize = 32;

/// The shapes that a client's filter names in its subqueries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Joins {
    /// The name of the shape that the client narrows. In such a filter, that is what its table goes by.
    pub own_name: String,
    pub shapes: BTreeMap<String, Joined>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Joined {
    /// As the same user would get it, with no narrowing.
    pub shape: Shape,
    pub queryable_columns: Option<String>,
    /// The relations that lead to it: the name of each one's shape, and the columns of that and of this which must be equal.
    pub relations: Vec<(String, Vec<(String, String)>)>,
}

impl Joins {
    /// The names that follow `FROM` or `JOIN` in a client's filter, if it has a subquery. It is only lexed, so some may be columns.
    pub fn names_in(filter: &str) -> BTreeSet<String> {
        let has_select = filter.as_bytes().windows(6).any(|word| word.eq_ignore_ascii_case(b"select"));
        let tokens = has_select.then(|| Lexeme::split(filter).ok()).flatten().unwrap_or_default();
        let name = |[(_, first), (_, second), (_, name)]: &[(_, Lexeme); 3]| {
            let is_table = second.is("join") || second.is("from") && !first.is("distinct");
            name.name().filter(|_| is_table).map(String::from)
        };
        tokens.array_windows().filter_map(name).collect()
    }

    /// The shapes that a parsed filter names, in the order of its tables.
    pub(crate) fn of(
        joins: Option<&Joins>,
        filter: &Node,
        tables: &[TableName],
    ) -> Checked<Vec<(String, Joined)>> {
        if has_scalar(filter) {
            return Err("a client's subquery cannot be used as a value: write it with IN or EXISTS".into());
        }
        let find = |TableName { schema, name }: &TableName| {
            let joined = joins.and_then(|it| it.shapes.get(name)).filter(|_| schema == "public");
            joined.map(|it| (name.clone(), it.clone())).ok_or_else(|| {
                format!(
                    "a client's subquery cannot read \"{name}\". After FROM or JOIN, name a shape to which the enclosing one has \
                    a relation. The filter of an included relation cannot have a subquery"
                )
            })
        };
        tables.iter().map(find).collect()
    }
}

fn has_scalar(node: &Node) -> bool {
    match node {
        Node::Scalar(_) => true,
        Node::Subquery(it) => {
            it.left.iter().chain(&it.output).chain(it.conditions.iter().map(|it| &it.1)).any(has_scalar)
        }
        _ => operands(node).into_iter().any(has_scalar),
    }
}

/// The narrowed shape, or one that a subquery names.
pub(crate) struct Side<'a> {
    pub table: Arc<Table>,
    /// What the client's filter is bound against: the columns that it may name, under the shape's name.
    pub visible: Arc<Table>,
    pub permission: Expr,
    pub lookup_columns: Vec<Slot>,
    pub relations: &'a [(String, Vec<(String, String)>)],
}

/// The table as a client's filter with subqueries knows it.
pub(crate) fn renamed(table: Table, name: &str) -> Arc<Table> {
    Arc::new(Table { name: TableName { schema: "public".into(), name: name.into() }, ..table })
}

/// Gives each subquery in a client's bound filter its shape's permission. The filter is on the rows of `sides[parent]`.
/// Returns how many operators and operands the client wrote inside subqueries.
pub(crate) fn permit(
    filter: &mut Expr,
    sides: &[Side<'_>],
    parent: usize,
    is_positive: bool,
) -> Checked<usize> {
    let stays_positive = is_positive && matches!(filter.op, Op::And | Op::Or);
    let inner = filter.arguments.iter_mut().map(|it| permit(it, sides, parent, stays_positive));
    let mut nodes = inner.sum::<Checked<usize>>()?;
    let Op::Subquery(subquery) = &mut filter.op else { return Ok(nodes) };
    let place = sides
        .iter()
        .position(|it| Arc::ptr_eq(&it.visible, &subquery.table))
        .expect("it was bound against these");
    let (own, parent) = (&sides[place], &sides[parent]);
    check_relation(subquery, own, parent)?;
    if subquery.filter.has(&|op| matches!(op, Op::Now(_))) {
        return Err("a client's subquery cannot use now(): pass the time as a value, or put the condition in the shape".into());
    }
    let may_test_hidden_rows = (is_positive || subquery.listed == 0) && is_harmless(&subquery.filter);
    nodes += subquery.filter.size() + permit(&mut subquery.filter, sides, place, true)?;

    let (mut wanted, mut permission) =
        (conjuncts(&subquery.filter).to_vec(), conjuncts(&own.permission).to_vec());
    let is_key = |it: &Expr| {
        is_plain_list(it) && it.columns().iter().all(|(_, slot)| own.lookup_columns.contains(slot))
    };
    // The operator lets this key be read. A row that is hidden only by its parent then changes no answer, since that parent is
    // hidden too. So the user's parents need not all be listed, each with a view of its own.
    if let Some(key) = wanted.iter().position(is_key).filter(|_| may_test_hidden_rows) {
        permission.retain(|condition| !is_implied(condition, subquery, parent));
        permission.push(wanted.remove(key));
        if let Some(Op::List(_, _, origin)) = permission.last_mut().map(|it| &mut it.op) {
            *origin = Origin::Client;
        }
    }
    permission.retain(|_| !planted!("subquery-sees-hidden-rows"));
    permission.push(Expr::new(Op::Narrowing, [Expr::all(wanted)]));
    (subquery.table, subquery.filter) = (own.table.clone(), Expr::new(Op::And, permission));
    Ok(nodes)
}

fn check_relation(subquery: &Subquery, own: &Side<'_>, parent: &Side<'_>) -> Checked<()> {
    let (ours, theirs) = (&parent.visible.name.name, &own.visible.name.name);
    let name =
        |side: &Side<'_>, slot: Slot| side.visible.column(slot).map(|it| it.name.clone()).unwrap_or_default();
    let pairs = subquery.left.iter().flat_map(|left| left.0.iter().zip(&subquery.output.0));
    let pairs = Vec::from_iter(pairs.map(|(left, output)| (name(parent, left.0), name(own, output.0))));
    // Each way to repeat a column would be another arrangement, and all users share the few that a table may have.
    let is_same = |on: &Vec<_>| on.len() == pairs.len() && on.iter().all(|pair| pairs.contains(pair));
    let mut declared = own.relations.iter().filter(|(from, _)| from == ours).map(|(_, on)| on);
    if !pairs.is_empty() && declared.clone().any(is_same) {
        return Ok(());
    }
    Err(match declared.next() {
        Some(on) => {
            let on =
                Vec::from_iter(on.iter().map(|(left, right)| format!("{theirs}.{right} = {ours}.{left}")));
            format!(
                "a subquery of \"{theirs}\" must be joined by a relation's columns, once each, and no others, as in {}",
                on.join(" AND ")
            )
        }
        None => format!(
            "the shape \"{ours}\" has no relation to \"{theirs}\": declare one to use it in a subquery"
        ),
    })
}

/// Whether a client's conditions cannot fail, and take little time on any row.
fn is_harmless(filter: &Expr) -> bool {
    use Op::{And, Column, Compare, IsNull, List, Literal, Not, Or};
    let is_risky = |op: &Op| match op {
        Compare(_, order) => !order.is_bytewise(),
        _ => !matches!(op, Column { .. } | Literal(..) | List(..) | And | Or | Not | IsNull),
    };
    filter.size() <= MOST_HARMLESS_NODES && !filter.has(&is_risky)
}

/// Whether a condition of the related shape only asks for a parent that the enclosing shape has admitted.
fn is_implied(condition: &Expr, link: &Subquery, parent: &Side<'_>) -> bool {
    let Op::Subquery(asked) = &condition.op else { return false };
    let known = Vec::from_iter(conjuncts(&parent.permission).iter().map(anonymous));
    let is_known = |it: &Expr| *it == Expr::boolean(true) || known.contains(&anonymous(it));
    (asked.table.id, asked.needs_two_rows) == (parent.table.id, false)
        && (Some(&asked.output), asked.left.as_ref()) == (link.left.as_ref(), Some(&link.output))
        && conjuncts(&asked.filter).iter().all(is_known)
}

/// A copy that does not say which mention of a table each column belongs to. Each select has only one.
fn anonymous(expr: &Expr) -> Expr {
    let op = match &expr.op {
        Op::Column { slot, ty, .. } => Op::Column { relation: 0, slot: *slot, ty: ty.clone() },
        Op::Subquery(it) => {
            Op::Subquery(Box::new(Subquery { filter: anonymous(&it.filter), ..Subquery::clone(it) }))
        }
        other => other.clone(),
    };
    Expr::new(op, expr.arguments.iter().map(anonymous))
}
