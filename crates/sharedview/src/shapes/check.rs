//! Checks a file of shapes against the database, by planning each shape as a node would.

use std::collections::BTreeSet;

use anyhow::Result;
use sv_http::ShapesFile;
use sv_model::{TableName, one_line};
use sv_query::{Params, Plan, Query, QueryError, Shape};
use sv_serve::ScanPolicy;

use super::schema::Schema;

/// The flags of a node that can get a shape refused.
pub struct Rules {
    pub tables: Option<BTreeSet<TableName>>,
    pub scans: ScanPolicy,
    pub max_window_rows: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// Every request for the shape would fail.
    Refused,
    /// It works, but reads more than it need.
    Costly,
    Unchecked,
}

pub struct Finding {
    pub verdict: Verdict,
    /// It names the line and the shape.
    pub message: String,
}

/// It fails only if the database cannot be asked.
pub async fn check(file: &ShapesFile, rules: &Rules, schema: &mut Schema) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    for (name, named) in &file.shapes {
        let shape = named.example();
        let (verdict, key, message) = match plan(&shape, rules, schema).await {
            Ok((plan, params)) => match cost(&plan, &params) {
                Some(cost) => (Verdict::Costly, "where", cost),
                None => continue,
            },
            Err(error) => match error.downcast::<QueryError>()? {
                error if error.may_be_due_to_examples() && !shape.origins.is_empty() => {
                    let advice =
                        "it cannot be checked without real values: give some to `sharedview explain`";
                    (Verdict::Unchecked, error.parameter, advice.into())
                }
                error => (Verdict::Refused, error.parameter, error.message),
            },
        };
        findings.push(Finding { verdict, message: one_line(&file.about(name, key, &message)) });
    }
    // Otherwise each relation would repeat the mistakes of its shapes.
    if findings.iter().all(|it| it.verdict != Verdict::Refused) {
        findings.extend(check_relations(file, schema).await?);
    }
    Ok(findings)
}

async fn check_relations(file: &ShapesFile, schema: &mut Schema) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    for (shape, named) in &file.shapes {
        for (name, relation) in named.relations() {
            let (verdict, message) = match schema.plan(&relation.example(name, named, &file.shapes)).await {
                Ok((plan, _)) => match &*plan.of_relation(1).missing_indexes().join(" ") {
                    "" => continue,
                    fix => (
                        Verdict::Costly,
                        format!("{name}: Postgres scans a table for each new key. Fix: {fix}"),
                    ),
                },
                Err(error) => match error.downcast::<QueryError>()? {
                    error if error.may_be_due_to_examples() => continue,
                    error => (Verdict::Refused, error.message),
                },
            };
            findings.push(Finding { verdict, message: one_line(&file.about(shape, "relations", &message)) });
        }
    }
    Ok(findings)
}

async fn plan(shape: &Shape, rules: &Rules, schema: &mut Schema) -> Result<(Plan, Params)> {
    let refuse = |parameter, message| Err(QueryError { parameter, message }.into());
    let is_forbidden =
        |table: &&TableName| rules.tables.as_ref().is_some_and(|allowed| !allowed.contains(table));
    if let Some(table) = Query::parse(shape)?.tables().iter().find(is_forbidden) {
        return refuse("table", format!("{table} is not in --allow-table"));
    }
    if shape.window.as_ref().is_some_and(|window| window.limit.get() > rules.max_window_rows) {
        return refuse("limit", format!("its limit is over {} (--max-window-rows)", rules.max_window_rows));
    }
    let (plan, params) = schema.plan(shape).await?;
    rules.scans.check(&plan, &params)?;
    Ok((plan, params))
}

fn cost(plan: &Plan, params: &Params) -> Option<String> {
    let scanned = BTreeSet::from_iter(plan.tables_scanned_for(params).map(TableName::to_string));
    let (scanned, indexes) = (Vec::from_iter(scanned).join(" and "), plan.missing_indexes().join(" "));
    match (&*scanned, &*indexes) {
        ("", "") => None,
        ("", _) => Some(format!("Postgres scans a table for each new key. Fix: {indexes}")),
        (_, "") => Some(format!("it scans all of {scanned}")),
        _ => Some(format!("it scans all of {scanned}. Fix: {indexes}")),
    }
}
