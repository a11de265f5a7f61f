//! Converts a `SELECT … FROM … WHERE …` inside a filter.

use std::mem::take;

use sqlparser::ast::{
    Distinct, Expr, JoinConstraint, JoinOperator, Query, SelectItem, SetExpr, SetOperator, SetQuantifier,
    TableFactor, TableWithJoins, Value,
};

use super::{
    Checked, Converter, MAX_TABLE_MENTIONS, Node, SubquerySyntax, qualified, refusals, table_name,
    too_many_tables, unsupported,
};

/// Where a subquery stands.
#[derive(Clone)]
pub enum Usage {
    /// After this left side and `IN`.
    In(Box<Expr>),
    Exists,
    Value,
}

impl Converter<'_> {
    pub fn subquery(&mut self, usage: Usage, mut query: Query) -> Checked<Node> {
        let (is_exists, is_value) = (matches!(usage, Usage::Exists), matches!(usage, Usage::Value));
        // `LIMIT 1` changes neither whether there is a row, nor a result that has at most one.
        if query
            .limit_clause
            .take()
            .is_some_and(|it| !(is_exists || is_value) || it.to_string().trim() != "LIMIT 1")
        {
            return Err(refusals::of_word("LIMIT"));
        }
        if let SetExpr::SetOperation { .. } = *query.body {
            return if is_exists || is_value {
                Err(refusals::of_word("UNION"))
            } else {
                self.union(usage, query)
            };
        }
        let SetExpr::Select(select) = &mut *query.body else {
            return Err("a subquery must be one SELECT, in one pair of parentheses".into());
        };
        let (projection, from, filter) =
            (take(&mut select.projection), take(&mut select.from), select.selection.take());
        // A plain `DISTINCT` or `ALL` does not change which values there are, so it is dropped.
        select.distinct.take_if(|distinct| !matches!(distinct, Distinct::On(_)));
        // What we support has been taken out. Any clause that is left shows when the query is printed, even
        // one that the library learns later.
        let rest = query.to_string();
        if rest != "SELECT" {
            return Err(unsupported(&rest.replacen("SELECT", "", 1).trim()));
        }
        let left = match usage {
            Usage::In(left) => match self.node(*left)? {
                Node::Row(items) => items,
                left => vec![left],
            },
            Usage::Exists | Usage::Value => Vec::new(),
        };
        let mut subquery =
            SubquerySyntax { left, output: Vec::new(), from: Vec::new(), conditions: Vec::new() };
        for item in projection {
            match item {
                SelectItem::Wildcard(_) if is_exists => {}
                SelectItem::UnnamedExpr(Expr::Value(one))
                    if is_exists && !matches!(one.value, Value::Placeholder(_)) => {}
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    subquery.output.push(self.node(expr)?)
                }
                other => return Err(format!("a subquery must name its columns, instead of `{other}`")),
            }
        }
        if !is_exists && !is_value && subquery.output.len() != subquery.left.len() {
            return Err("a subquery must select as many columns as there are before IN".into());
        }
        for tables in from {
            self.join(tables, &mut subquery)?;
        }
        if let Some(filter) = filter {
            subquery.conditions.push((0..subquery.from.len(), self.node(filter)?));
        }
        if subquery.from.is_empty() {
            return Err("a subquery must have a FROM".into());
        }
        Ok(if is_value { Node::Scalar } else { Node::Subquery }(Box::new(subquery)))
    }

    /// Asks each branch by itself. The binder joins the answers with `OR`, which treats NULLs as the union would.
    fn union(&mut self, usage: Usage, query: Query) -> Checked<Node> {
        let (mut left, mut branches) = (vec![SetExpr::Query(Box::new(query.clone()))], Vec::new());
        while let Some(body) = left.pop() {
            match body {
                SetExpr::Query(inner) if inner.to_string() == inner.body.to_string() => {
                    left.push(*inner.body)
                }
                SetExpr::SetOperation {
                    op: SetOperator::Union,
                    set_quantifier: SetQuantifier::None | SetQuantifier::All | SetQuantifier::Distinct,
                    left: first,
                    right: second,
                } => left.extend([*second, *first]),
                SetExpr::Select(_) => branches
                    .push(self.subquery(usage.clone(), Query { body: Box::new(body), ..query.clone() })?),
                other => return Err(unsupported(&other)),
            }
        }
        Ok(Node::Call("UNION".into(), branches))
    }

    fn join(&mut self, tables: TableWithJoins, subquery: &mut SubquerySyntax) -> Checked<()> {
        let first = subquery.from.len();
        subquery.from.push(self.relation(&tables.relation)?);
        for join in tables.joins {
            subquery.from.push(self.relation(&join.relation)?);
            match join.join_operator {
                JoinOperator::Join(JoinConstraint::On(on)) | JoinOperator::Inner(JoinConstraint::On(on)) => {
                    subquery.conditions.push((first..subquery.from.len(), self.node(on)?));
                }
                _ => return Err("the only join that is supported is [INNER] JOIN … ON".into()),
            }
        }
        Ok(())
    }

    fn relation(&mut self, factor: &TableFactor) -> Checked<(usize, Option<String>)> {
        let TableFactor::Table { name, alias, .. } = factor else {
            return Err("FROM can name only tables: move a subquery into WHERE, with IN or EXISTS".into());
        };
        let plain = alias.as_ref().map_or(name.to_string(), |alias| format!("{name} {alias}"));
        if factor.to_string() != plain
            || alias.as_ref().is_some_and(|it| !it.columns.is_empty() || it.at.is_some())
        {
            return Err(unsupported(factor));
        }
        // Postgres truncates a longer alias, and it might then be the same as another.
        if alias.as_ref().is_some_and(|alias| alias.name.value.len() > 63) {
            return Err("an alias must have at most 63 bytes".into());
        }
        self.mentions += 1;
        if self.mentions > MAX_TABLE_MENTIONS {
            return Err(too_many_tables());
        }
        let table = table_name(qualified(name)?)?;
        let place = self.tables.iter().position(|other| *other == table).unwrap_or_else(|| {
            self.tables.push(table);
            self.tables.len() - 1
        });
        Ok((place, alias.as_ref().map(|alias| refusals::unreserved(&alias.name)).transpose()?))
    }
}
