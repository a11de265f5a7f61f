//! Writes a random predicate as a client's filter whose subqueries name shapes, with the same meaning.

use sv_query::{Joined, Joins, Shape};

use crate::predicate::{COLUMNS, Inner, Predicate, TABLES};

/// It is `None` if a client could not ask that. The first half of a subquery's `AND` becomes its shape's own filter. The rows
/// are those of the shape `name`.
pub fn clients_sql(predicate: &Predicate, name: &str, params: &[i64], joins: &mut Joins) -> Option<String> {
    let mut of = |part: &Predicate| clients_sql(part, name, params, joins);
    Some(match predicate {
        Predicate::Not(inner) => format!("NOT ({})", of(inner)?),
        Predicate::Unknown(inner) => format!("({}) IS NULL", of(inner)?),
        Predicate::And(a, b) => format!("({}) AND ({})", of(a)?, of(b)?),
        Predicate::Or(a, b) => format!("({}) OR ({})", of(a)?, of(b)?),
        Predicate::In(inner) => {
            let (_, from) = subquery(inner, name, params, joins)?;
            let names = |columns: &[usize]| Vec::from_iter(columns.iter().map(|it| COLUMNS[*it])).join(", ");
            format!("({}) IN (SELECT {} {from})", names(&inner.left), names(&inner.output))
        }
        Predicate::Exists(inner) => {
            let (own, from) = subquery(inner, name, params, joins)?;
            let link = |(left, output): (&usize, &usize)| {
                format!(" AND {own}.{} = {name}.{}", COLUMNS[*output], COLUMNS[*left])
            };
            format!(
                "EXISTS (SELECT 1 {from}{})",
                String::from_iter(inner.left.iter().zip(&inner.output).map(link))
            )
        }
        plain => plain.sql(name, params),
    })
}

/// Declares a shape and a relation to it. Returns the shape's name, and the subquery's text from `FROM` on.
fn subquery(inner: &Inner, parent: &str, params: &[i64], joins: &mut Joins) -> Option<(String, String)> {
    let (table, name) = (TABLES[inner.table], format!("s{}", joins.shapes.len()));
    let (permission, wanted) = match &*inner.filter {
        Predicate::And(permission, wanted) => (Some(permission.sql(table, params)), &**wanted),
        wanted => (None, wanted),
    };
    let shape = Shape {
        table: table.into(),
        filter: permission,
        lookup_columns: Some("a".into()),
        ..Shape::default()
    };
    let on = inner
        .left
        .iter()
        .zip(&inner.output)
        .map(|(left, output)| (COLUMNS[*left].into(), COLUMNS[*output].into()));
    let relations = vec![(parent.into(), Some(Vec::from_iter(on)).filter(|on| !on.is_empty())?)];
    joins.shapes.insert(name.clone(), Joined { shape, queryable_columns: None, relations });
    let from = format!("FROM {name} WHERE ({})", clients_sql(wanted, &name, params, joins)?);
    Some((name, from))
}
