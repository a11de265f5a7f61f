//! The rules for a filter that decides what a user may see. SQL lets a migration change such a filter's meaning without
//! an error, and so open other users' rows.
//!
//! The rules read only the query and the present catalog. So they hold on a node that starts after the migration.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::Table;

use crate::QueryError;
use crate::parse::{Checked, Node, SubquerySyntax};

/// The operators and functions that compare their first operand with the others.
const COMPARISONS: &str = "=,<>,<,<=,>,>=,IS DISTINCT FROM,BETWEEN,~~,~~*,!~~,!~~*,^@,@>,<@,&&,?,?|,?&,nullif(),starts_with(),jsonb_exists()";

/// Whether a shape is a permission, and who wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Permission {
    /// Anyone may sync anything, so its names mean whatever they would in Postgres.
    #[default]
    None,
    /// A proxy may have written it for one user.
    ByProxy,
    /// A named shape that depends on a claim, or says that it is public.
    Named,
    /// Any other named shape. Everybody who has a token gets the same rows.
    NamedWithoutClaim,
}

impl Permission {
    /// `tables` are all that the query names, the outer one first.
    pub(crate) fn check(self, filter: &Node, tables: &[Arc<Table>]) -> Result<(), QueryError> {
        if let (Permission::NamedWithoutClaim, Some(table)) = (self, tables.iter().find(|it| it.row_security))
        {
            return Err(QueryError::about("table")(format!(
                "{} has row-level security, but this shape uses no claim and would give every user the same rows: \
                 give it the policy as its `where`, or add `public = true` to it",
                table.name
            )));
        }
        let outer = Relation { name: &tables[0].name.name, table: &tables[0] };
        match self {
            Permission::None => Ok(()),
            _ => Names { tables, is_named: self != Permission::ByProxy, scopes: vec![vec![outer]] }
                .check(filter)
                .map(drop),
        }
        .map_err(QueryError::about("where"))
    }
}

#[derive(Clone, Copy)]
struct Relation<'a> {
    name: &'a str,
    table: &'a Table,
}

impl Relation<'_> {
    /// Whether it has a column of this name, which may be qualified.
    fn has(self, names: &[String]) -> bool {
        let Some((name, qualifiers)) = names.split_last() else { return false };
        qualifiers.last().is_none_or(|it| it == self.name) && self.table.column_named(name).is_some()
    }
}

/// A column's name, and the relation that it means now.
#[derive(Clone, Copy)]
struct Binding<'a> {
    names: &'a [String],
    /// An index of [`Names::scopes`].
    depth: usize,
    relation: &'a str,
}

/// The columns that each side of an `=` reads.
type Equality<'a> = [Vec<Binding<'a>>; 2];

/// Finds a name in a subquery that a new column could capture from the outer query, or may have captured.
struct Names<'a> {
    tables: &'a [Arc<Table>],
    is_named: bool,
    /// The relations of each enclosing select, the innermost last.
    scopes: Vec<Vec<Relation<'a>>>,
}

impl<'a> Names<'a> {
    /// Returns the columns of the enclosing selects that the node reads.
    fn check(&mut self, node: &'a Node) -> Checked<Vec<Binding<'a>>> {
        match node {
            Node::Column(names) => match self.bind(names) {
                Some(Binding { names: [name], depth, relation })
                    if self.is_named && depth + 1 < self.scopes.len() =>
                {
                    Err(format!(
                        "qualify \"{name}\" as \"{relation}\".\"{name}\": in a subquery, a new column of that name would change its meaning"
                    ))
                }
                binding => Ok(Vec::from_iter(binding)),
            },
            Node::Subquery(subquery) | Node::Scalar(subquery) => self.check_subquery(subquery),
            Node::Call(name, _) if !COMPARISONS.split(',').any(|it| it == name) => {
                self.check_all(operands(node))
            }
            Node::Call(..) | Node::InList(_) | Node::Quantified { .. } => {
                Ok(self.check_comparison(operands(node))?.concat())
            }
            Node::Case(case) if let Some(operand) = &case.operand => {
                let (tests, results): (Vec<_>, Vec<_>) =
                    case.arms.iter().map(|(when, then)| (when, then)).unzip();
                let compared = self.check_comparison([operand].into_iter().chain(tests))?.concat();
                Ok([compared, self.check_all(results.into_iter().chain([&case.otherwise]))?].concat())
            }
            _ => self.check_all(operands(node)),
        }
    }

    /// Returns the columns that each side reads. The first is compared with each of the others.
    ///
    /// Whoever writes `m.rank >= rank` or `rank >= rank` in a subquery means one to be the outer table's. So does whoever
    /// writes a column in both ways on one side, as in `m.rights & rights <> 0`.
    fn check_comparison(
        &mut self,
        sides: impl IntoIterator<Item = &'a Node>,
    ) -> Checked<Vec<Vec<Binding<'a>>>> {
        let sides = sides.into_iter().map(|side| self.check(side)).collect::<Checked<Vec<_>>>()?;
        let is_inner = |it: &&Binding<'a>| it.depth > 0 && it.depth + 1 == self.scopes.len();
        let inner = |sides: &[Vec<Binding<'a>>]| {
            BTreeSet::from_iter(sides.iter().flatten().filter(is_inner).map(|it| (it.relation, it.names)))
        };
        let (first, rest) = sides.split_at(sides.len().min(1));
        let (first, rest) = (inner(first), inner(rest));
        for (side, other) in [(&first, &rest), (&rest, &first)] {
            let qualified = BTreeSet::from_iter(other.iter().filter(|it| it.1.len() > 1).map(|it| it.0));
            let is_slip = |it: &&(&str, &[String])| {
                let is_its_other_name = |(relation, names): &(&str, &[String])| {
                    *relation == it.0 && names.len() > 1 && names.last() == it.1.last()
                };
                it.1.len() == 1
                    && (qualified.contains(it.0) || other.contains(*it) || side.iter().any(is_its_other_name))
            };
            if let Some((relation, [name])) = side.iter().find(is_slip) {
                return Err(format!(
                    "qualify \"{name}\" with its table. It means \"{relation}\".\"{name}\" here, and is compared with a \
                     column of that same table"
                ));
            }
        }
        Ok(sides)
    }

    fn check_all(&mut self, nodes: impl IntoIterator<Item = &'a Node>) -> Checked<Vec<Binding<'a>>> {
        Ok(nodes.into_iter().map(|node| self.check(node)).collect::<Checked<Vec<_>>>()?.concat())
    }

    fn check_subquery(&mut self, subquery: &'a SubquerySyntax) -> Checked<Vec<Binding<'a>>> {
        let (mut read, mut equalities) = (self.check_all(&subquery.left)?, Vec::new());
        let relations = Vec::from_iter(subquery.from.iter().map(|(place, alias)| {
            let table = &*self.tables[*place];
            Relation { name: alias.as_deref().unwrap_or(&table.name.name), table }
        }));
        let depth = self.scopes.len();
        self.scopes.push(relations.clone());
        read.extend(self.check_all(&subquery.output)?);
        for (visible, condition) in &subquery.conditions {
            self.scopes[depth] = relations[visible.clone()].to_vec();
            for term in terms(condition) {
                match term {
                    Node::Call(operator, sides) if let ("=", [a, b]) = (&**operator, &sides[..]) => {
                        let sides = self.check_comparison([a, b])?;
                        read.extend(sides.iter().flatten());
                        equalities.extend(Equality::try_from(sides));
                    }
                    _ => read.extend(self.check(term)?),
                }
            }
        }
        self.scopes.pop();
        self.check_equalities(&equalities)?;
        read.retain(|binding| binding.depth < depth);
        Ok(read)
    }

    /// A subquery can use outer columns only as one side of an equality with a column of its own, and its tables must be
    /// joined without that. So a capture leaves an equality within one table, or a second one between two. The outer
    /// table may have lost the column too, so it does not matter whether it has one of that name.
    fn check_equalities(&self, equalities: &[Equality<'a>]) -> Checked<()> {
        let depth = self.scopes.len();
        let relation = |side: &[Binding<'a>]| {
            let first = side.first()?.relation;
            side.iter().all(|it| (it.depth, it.relation) == (depth, first)).then_some(first)
        };
        let pair = |[a, b]: &Equality<'a>| relation(a).zip(relation(b)).map(|(a, b)| (a.min(b), a.max(b)));
        let mut counts = BTreeMap::new();
        equalities.iter().filter_map(pair).for_each(|pair| *counts.entry(pair).or_insert(0) += 1);
        let is_spare = |it: &&Equality<'a>| pair(it).is_some_and(|(a, b)| a == b || counts[&(a, b)] > 1);
        for [a, b] in equalities.iter().filter(is_spare) {
            for (side, other) in [(a, b), (b, a)] {
                if other.len() == 1 && side.iter().all(|it| it.names.len() == 1) {
                    let (name, inner) = (&side[0].names[0], side[0].relation);
                    return Err(format!(
                        "qualify \"{name}\" with its table, on both sides of the `=`. It now means \"{inner}\".\"{name}\", \
                         but before a migration it may have meant a column of the outer table"
                    ));
                }
            }
        }
        Ok(())
    }

    /// The innermost relation that has the column.
    fn bind(&self, names: &'a [String]) -> Option<Binding<'a>> {
        self.scopes.iter().enumerate().rev().find_map(|(depth, relations)| {
            Some(Binding { names, depth, relation: relations.iter().find(|it| it.has(names))?.name })
        })
    }
}

/// The parts of a condition that are under nothing but `AND`.
fn terms(condition: &Node) -> Vec<&Node> {
    match condition {
        Node::And(all) => all.iter().flat_map(terms).collect(),
        _ => vec![condition],
    }
}

/// The nodes just under this one, other than those of a subquery.
pub(crate) fn operands(node: &Node) -> Vec<&Node> {
    match node {
        Node::And(all) | Node::Or(all) | Node::Call(_, all) | Node::InList(all) | Node::Row(all) => {
            all.iter().collect()
        }
        Node::Cast(operand, _) | Node::Collate(operand, _) => vec![operand],
        Node::Quantified { operands, .. } => operands.iter().collect(),
        Node::Case(case) => {
            let arms = case.arms.iter().flat_map(|(when, then)| [when, then]);
            case.operand.iter().chain(arms).chain([&case.otherwise]).collect()
        }
        Node::Column(_)
        | Node::Number(_)
        | Node::Untyped(_)
        | Node::Param(..)
        | Node::Bool(_)
        | Node::Subquery(_)
        | Node::Scalar(_) => Vec::new(),
    }
}
