//! `IN (SELECT …)`, `EXISTS` and inner joins all become one thing: a key that is looked for among the
//! values of a select on a single table.
//!
//! A correlation `inner.a = outer.x` adds `a` to the output and `x` to the left side. A joined table only
//! decides which rows of its neighbour count, so it becomes a subquery in that neighbour's filter.

use std::collections::BTreeSet;
use std::ops::Range;

use sv_expr::{Comparison, Expr, Op, Subquery};
use sv_model::{KeyForm, KeySpec, Slot, Table};

use super::collation::Derivation;
use super::compare::operand_type;
use super::{Binder, Relation, Typed};
use crate::parse::{self, Checked, Node};
use crate::value::Ty;

/// Limits the width of a subquery's values, since one is made for each row and stored in the view.
const MAX_COLUMNS: usize = 16;

/// The conditions of a select that no table has taken yet.
#[derive(Default)]
struct Conditions {
    /// Equalities between two tables.
    links: Vec<[Typed; 2]>,
    others: Vec<Expr>,
    tables: BTreeSet<usize>,
}

fn relations(expr: &Expr) -> BTreeSet<usize> {
    expr.columns().into_iter().map(|(relation, _)| relation).collect()
}

impl Conditions {
    /// Removes and returns the equalities of which one side reads only `relation`, and the other only
    /// relations that pass `is_other`. That other side comes first in each pair.
    fn take_links(&mut self, relation: usize, is_other: impl Fn(usize) -> bool) -> Vec<[Typed; 2]> {
        let joins = |a: &Typed, b: &Typed| {
            relations(&b.expr) == [relation].into() && relations(&a.expr).into_iter().all(&is_other)
        };
        let taken = self.links.extract_if(.., |[a, b]| joins(a, b) || joins(b, a));
        taken.map(|[a, b]| if joins(&a, &b) { [a, b] } else { [b, a] }).collect()
    }
}

/// What is asked of a subquery's rows.
pub enum Use<'t> {
    /// Whether one of them has these values. With no values, whether there is a row.
    In(Vec<Typed>),
    /// The same for a branch of a `UNION`. The types that it selects are added to the list.
    InBranch(Vec<Typed>, &'t mut Vec<Vec<Ty>>),
    /// Whether the first column of one of them passes this test.
    Exists(&'t dyn Fn(&Binder<'_>, Typed) -> Checked<Expr>),
}

impl<'a> Binder<'a> {
    pub fn subquery(&mut self, syntax: &'a parse::SubquerySyntax) -> Checked<Expr> {
        let left = self.bind_all(&syntax.left)?;
        self.subquery_as(syntax, Use::In(left))
    }

    /// Postgres first gives the branches' columns one type, which must not change what a value equals.
    pub fn union(&mut self, branches: &'a [Node]) -> Checked<Expr> {
        let (mut terms, mut types, mut is_padded) = (Vec::new(), Vec::new(), false);
        for branch in branches {
            let Node::Subquery(syntax) = branch else {
                unreachable!("the parser makes each branch a subquery")
            };
            let siblings = std::mem::take(&mut self.origin);
            let left = self.bind_all(&syntax.left)?;
            // A `char(n)` ignores the trailing spaces of a `varchar`, and not those of a `text`.
            is_padded = left.iter().any(|it| it.ty == Ty::Char);
            terms.push(self.subquery_as(syntax, Use::InBranch(left, &mut types))?);
            self.origin = self.origin.max(siblings);
        }
        let is_alike = |(a, b): (&Ty, &Ty)| {
            a == b
                || a.is_exact() && b.is_exact()
                || !is_padded && [a, b].iter().all(|it| matches!(it, Ty::Text | Ty::Varchar))
        };
        match types.iter().flat_map(|branch| types[0].iter().zip(branch)).find(|pair| !is_alike(*pair)) {
            Some((a, b)) => {
                Err(format!("a UNION of {a} and {b} is not supported: write it as IN (…) OR IN (…)"))
            }
            None => Ok(Expr::any(terms)),
        }
    }

    pub fn subquery_as(&mut self, syntax: &'a parse::SubquerySyntax, usage: Use<'_>) -> Checked<Expr> {
        let first = self.relations.len();
        for (table, alias) in &syntax.from {
            let relation = Relation { table: &self.tables[*table], alias: alias.as_deref() };
            if self.relations[first..].iter().any(|other| other.name() == relation.name()) {
                return Err(format!("\"{}\" is named twice in one FROM: give it an alias", relation.name()));
            }
            self.relations.push(relation);
        }
        let scope = first..self.relations.len();
        self.scopes.push(scope.clone());
        let output = self.bind_all(&syntax.output)?;
        self.scopes.pop();
        let mut conditions = Conditions { tables: scope.clone().collect(), ..Conditions::default() };
        for (visible, node) in &syntax.conditions {
            self.scopes.push(first + visible.start..first + visible.end);
            self.gather(node, &mut conditions)?;
            self.scopes.pop();
        }
        let pairs = match usage {
            Use::In(left) => left.into_iter().zip(output).map(<[_; 2]>::from).collect(),
            Use::InBranch(left, types) => {
                types.push(output.iter().map(|it| it.ty.clone()).collect());
                left.into_iter().zip(output).map(<[_; 2]>::from).collect()
            }
            Use::Exists(test) => {
                conditions.others.push(test(self, output[0].clone().resolved()?)?);
                Vec::new()
            }
        };
        self.join(scope, pairs, conditions)
    }

    /// Makes one subquery of the relations in `scope`. `pairs` are the left side of `IN` and the selected columns.
    fn join(
        &self,
        scope: Range<usize>,
        mut pairs: Vec<[Typed; 2]>,
        mut conditions: Conditions,
    ) -> Checked<Expr> {
        let (first, listed) = (scope.start, pairs.len());
        for relation in scope.clone() {
            pairs.extend(conditions.take_links(relation, |other| other < first));
        }
        let root = Vec::from_iter(
            pairs.iter().flat_map(|[_, output]| relations(&output.expr)).collect::<BTreeSet<_>>(),
        );
        let expr = match root[..] {
            [] => self.select(first, pairs, listed, &mut conditions)?,
            [root] if scope.contains(&root) => self.select(root, pairs, listed, &mut conditions)?,
            _ => {
                return Err(
                    "the columns that a subquery selects or correlates must all be of one of its tables"
                        .into(),
                );
            }
        };
        if !conditions.links.is_empty() || !conditions.others.is_empty() {
            return Err(
                "a condition on two tables must be one equality between them, under nothing but AND, \
                        and joins must not form a cycle"
                    .into(),
            );
        }
        match conditions.tables.first() {
            Some(table) => {
                Err(format!("join \"{}\" to the other tables by an equality", self.relations[*table].name()))
            }
            None => Ok(expr),
        }
    }

    /// Splits a condition at each `AND`, and sorts the parts into equalities between tables and the rest.
    fn gather(&mut self, node: &'a Node, conditions: &mut Conditions) -> Checked<()> {
        match node {
            Node::And(terms) => return terms.iter().try_for_each(|term| self.gather(term, conditions)),
            Node::Call(name, sides)
                if name == "="
                    && !sides.iter().any(|side| matches!(side, Node::Row(_) | Node::Scalar(_))) =>
            {
                let (left, right) = (self.bind(&sides[0])?, self.bind(&sides[1])?);
                let (a, b) = (relations(&left.expr), relations(&right.expr));
                if !a.is_empty() && !b.is_empty() && a != b {
                    conditions.links.push([left, right]);
                } else {
                    conditions.others.push(self.compare(Comparison::Equal, left, right)?);
                }
            }
            _ => conditions.others.extend(self.filter(node)?.split(&Op::And)),
        }
        Ok(())
    }

    /// Makes the subquery over one relation, with the conditions and joined tables that belong to it. Each
    /// pair is a part of the left side and the column of `relation` that it must equal.
    fn select(
        &self,
        relation: usize,
        pairs: Vec<[Typed; 2]>,
        listed: usize,
        conditions: &mut Conditions,
    ) -> Checked<Expr> {
        if pairs.len() > MAX_COLUMNS {
            return Err(format!("a subquery can select or correlate at most {MAX_COLUMNS} columns"));
        }
        conditions.tables.remove(&relation);
        let is_own = |condition: &mut Expr| relations(condition).iter().all(|other| *other == relation);
        let mut filter: Vec<Expr> = conditions.others.extract_if(.., is_own).collect();
        for joined in conditions.tables.clone() {
            if conditions.tables.contains(&joined) {
                let links = conditions.take_links(joined, |other| other == relation);
                if !links.is_empty() {
                    filter.push(self.select(joined, links, 0, conditions)?);
                }
            }
        }
        let table = self.relations[relation].table.clone();
        let (output, left) = (KeySpec::default(), (!pairs.is_empty()).then(KeySpec::default));
        let mut subquery = Subquery {
            table,
            filter: Expr::all(filter),
            output,
            left,
            types: Vec::new(),
            listed,
            needs_two_rows: false,
            origin: self.origin,
        };
        let arguments =
            pairs.into_iter().map(|pair| add_column(&mut subquery, pair)).collect::<Checked<Vec<_>>>()?;
        Ok(Expr::new(Op::Subquery(Box::new(subquery)), arguments))
    }
}

/// Whether a column of a subquery's output is compared as its own type, and so as its indexes and the source compare it.
/// A `varchar` that is matched against a `char(n)` is not: several of its values can then have one key, and none need be that key.
pub fn has_own_form(table: &Table, (slot, form): &(Slot, KeyForm)) -> bool {
    table.column(*slot).is_some_and(|column| Ty::of(&column.ty).key_form().as_ref() == Some(form))
}

/// Adds one pair to the subquery's output. Returns the left side in a form whose key equals the output's key
/// exactly when the two values are equal in SQL.
fn add_column(subquery: &mut Subquery, [left, output]: [Typed; 2]) -> Checked<Expr> {
    Derivation::among([&left, &output]).check_deterministic()?;
    let (Op::Column { ty: stored, .. }, Some(mut column)) = (&output.expr.op, output.expr.key_column())
    else {
        return Err(match output.expr.op {
            Op::Column { .. } => {
                format!("matching a subquery on a column of type {} is not supported", output.ty)
            }
            _ => "a subquery must select, correlate and join on plain columns of its own".into(),
        });
    };
    let ty = operand_type(&left.ty, &output.ty)?;
    [&left, &output].iter().for_each(|side| side.note_conversion(&ty));
    if ty == Ty::Char {
        // Against a `char(n)`, Postgres ignores the trailing spaces of a `varchar` too.
        column.1 = KeyForm::Padded;
    }
    let is_plain = left.expr.key_column().is_some();
    // The source is asked for groups by value, so each value must be input that the left column accepts.
    let is_lookup = match (&left.ty, stored) {
        (a, b) if a == b || (a.is_exact() && b.is_integer()) => true,
        (Ty::Text | Ty::Varchar, b) => b.is_text() && ty != Ty::Char,
        (Ty::Char, _) => ty == Ty::Char,
        _ => false,
    };
    let left = match (&left.ty, stored) {
        (a, b) if a == b && (is_plain || b.prints_exactly()) => left,
        (a, b) if a.is_exact() && b.is_exact() => left,
        (Ty::Unknown, b) if b.prints_exactly() => left.cast(&ty)?,
        (_, b) if b.is_text() => left.cast(&ty)?,
        // A date is printed as a timestamp, and is not converted, since it may not fit in one.
        (_, Ty::Timestamp | Ty::Timestamptz) => Typed { ty: stored.clone(), ..left.computed() },
        (a, b) => {
            return Err(format!(
                "matching {a} against a subquery of {b} is not supported: compare columns of one type"
            ));
        }
    };
    subquery.output.0.push(column);
    subquery.types.push(left.ty);
    match (&mut subquery.left, left.expr.key_column()) {
        (Some(spec), Some(column)) if is_lookup => spec.0.push(column),
        (spec, _) => *spec = None,
    }
    Ok(left.expr)
}
