//! The rules for a filter that decides what a user may see. SQL lets a migration change such a filter's meaning without
//! an error, and so open other users' rows.
//!
//! The rules read only the query and the present catalog. So they hold on a node that starts after the migration.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::Table;

use crate::QueryError;
use crate::parse::{Checked, Node, SubquerySyntax};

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
                .check(filter),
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

/// Finds a name in a subquery that a new column could capture from the outer query, or may have captured.
struct Names<'a> {
    tables: &'a [Arc<Table>],
    is_named: bool,
    /// The relations of each enclosing select, the innermost last.
    scopes: Vec<Vec<Relation<'a>>>,
}

impl<'a> Names<'a> {
    fn check(&mut self, node: &'a Node) -> Checked<()> {
        match node {
            Node::Column(names) if self.is_named && self.inner(names).is_none() => {
                let Some(outer) = self.outer(names).filter(|outer| outer.has(names)) else { return Ok(()) };
                let name = &names[0];
                return Err(format!(
                    "qualify \"{name}\" as \"{}\".\"{name}\": in a subquery, a new column of that name would change its meaning",
                    outer.name
                ));
            }
            Node::Call(operator, sides) if let ("=", [a, b]) = (&**operator, &sides[..]) => {
                self.check_equality(a, b).and(self.check_equality(b, a))?
            }
            Node::Subquery(subquery) | Node::Scalar(subquery) => return self.check_subquery(subquery),
            _ => {}
        }
        operands(node).into_iter().try_for_each(|operand| self.check(operand))
    }

    fn check_subquery(&mut self, subquery: &'a SubquerySyntax) -> Checked<()> {
        subquery.left.iter().try_for_each(|node| self.check(node))?;
        let relations = Vec::from_iter(subquery.from.iter().map(|(place, alias)| {
            let table = &*self.tables[*place];
            Relation { name: alias.as_deref().unwrap_or(&table.name.name), table }
        }));
        let output = subquery.output.iter().map(|node| (0..relations.len(), node));
        for (visible, node) in
            output.chain(subquery.conditions.iter().map(|(range, node)| (range.clone(), node)))
        {
            self.scopes.push(relations[visible].to_vec());
            self.check(node)?;
            self.scopes.pop();
        }
        Ok(())
    }

    /// A subquery can use an outer column only in an equality with one of its own. If that name is captured, the
    /// equality compares two columns of one row. Between two joined tables it would close a cycle, which is refused.
    fn check_equality(&self, side: &Node, other: &Node) -> Checked<()> {
        let [side, other] = [side, other].map(columns);
        let (Some(names), false) = (side.first(), other.is_empty()) else { return Ok(()) };
        let (Some(inner), Some(outer)) = (self.inner(names), self.outer(names)) else { return Ok(()) };
        let is_inner = |names: &&[String]| self.inner(names).is_some_and(|it| it.name == inner.name);
        if side.iter().all(|names| self.outer(names).is_some()) && side.iter().chain(&other).all(is_inner) {
            let (name, outer, inner) = (&names[0], outer.name, inner.name);
            return Err(format!(
                "qualify \"{name}\" as \"{outer}\".\"{name}\" or \"{inner}\".\"{name}\": both tables have or had such a column, \
                 and a migration may have changed which is meant"
            ));
        }
        Ok(())
    }

    /// The relation of the innermost select that has the column.
    fn inner(&self, names: &[String]) -> Option<Relation<'a>> {
        self.scopes.last()?.iter().copied().find(|relation| relation.has(names))
    }

    /// The relation of an enclosing select that has the column, if its name is not qualified. One that has lost it counts
    /// too, since a migration can move a column from the outer table to the inner.
    fn outer(&self, names: &[String]) -> Option<Relation<'a>> {
        let mut enclosing = self.scopes.iter().rev().skip(1).flatten().copied();
        let has_lost = |relation: &Relation| relation.table.name_changes.columns.contains_key(&names[0]);
        enclosing.find(|relation| names.len() == 1 && (relation.has(names) || has_lost(relation)))
    }
}

/// The names of the columns that an expression reads outside any subquery.
fn columns(node: &Node) -> Vec<&[String]> {
    match node {
        Node::Column(names) => vec![names],
        _ => operands(node).into_iter().flat_map(columns).collect(),
    }
}

/// The nodes just under this one, other than those of a subquery.
fn operands(node: &Node) -> Vec<&Node> {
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
