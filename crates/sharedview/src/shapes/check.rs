//! Checks a file of shapes against the database, by planning each shape as a node would.

use std::collections::BTreeSet;

use anyhow::Result;
use sv_http::ShapesFile;
use sv_model::{TableName, one_line};
use sv_query::{Params, Partitions, Plan, Query, QueryError, Shape};
use sv_serve::ScanPolicy;

use super::schema::{Database, Schema};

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
pub async fn check(
    file: &ShapesFile,
    rules: &Rules,
    schema: &mut Schema<impl Database>,
) -> Result<Vec<Finding>> {
    check_some(file, file.shapes.keys().collect(), rules, schema).await
}

/// Looks only at the tables of the shapes with these names.
pub async fn check_some(
    file: &ShapesFile,
    names: Vec<&String>,
    rules: &Rules,
    schema: &mut Schema<impl Database>,
) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    for name in names {
        let named = &file.shapes[name];
        if let Some(taken) = named.reserved_request() {
            let message = format!("`{taken}` is a parameter of the protocol: give the request another name");
            let message = one_line(&file.about(name, "params", &message));
            findings.push(Finding { verdict: Verdict::Refused, message });
            continue;
        }
        let mut said = BTreeSet::new();
        for shape in file.examples(name).into_iter().chain(named.narrowed_example()) {
            let Some((verdict, key, message)) = judge(&shape, rules, schema).await? else { continue };
            if said.insert(message.clone()) {
                let key = if shape.relations.is_empty() { key } else { "relations" };
                findings.push(Finding { verdict, message: one_line(&file.about(name, key, &message)) });
            }
            // A relation that is refused says nothing about the shape's other relations.
            if verdict == Verdict::Refused && shape.relations.is_empty() {
                break;
            }
        }
    }
    Ok(findings)
}

/// What is wrong with the shape, if anything, and the key that is to blame.
async fn judge(
    shape: &Shape,
    rules: &Rules,
    schema: &mut Schema<impl Database>,
) -> Result<Option<(Verdict, &'static str, String)>> {
    Ok(match plan(shape, rules, schema).await {
        Ok((plan, params)) => {
            let cost = match shape.relations.first() {
                None => cost(&plan, plan.tables_scanned_for(&params).collect(), &schema.partitions),
                Some(it) => cost(plan.of_relation(1), BTreeSet::new(), &schema.partitions)
                    .map(|cost| format!("{}: {cost}", it.link.name)),
            };
            cost.map(|cost| (Verdict::Costly, "where", cost))
        }
        Err(error) => Some(match error.downcast::<QueryError>()? {
            error if error.may_be_due_to_examples() => {
                let advice = "it cannot be checked without real values: give some to `sharedview explain`";
                (Verdict::Unchecked, error.parameter, advice.into())
            }
            error => (Verdict::Refused, error.parameter, error.message),
        }),
    })
}

async fn plan(shape: &Shape, rules: &Rules, schema: &mut Schema<impl Database>) -> Result<(Plan, Params)> {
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

fn cost(plan: &Plan, scanned: BTreeSet<&TableName>, partitions: &Partitions) -> Option<String> {
    let scanned = Vec::from_iter(scanned.into_iter().map(TableName::to_string)).join(" and ");
    let indexes = plan.missing_indexes(partitions).join(" ");
    match (&*scanned, &*indexes) {
        ("", "") => None,
        ("", _) => Some(format!("Postgres scans a table for each new key. Fix: {indexes}")),
        (_, "") => Some(format!("it scans all of {scanned}")),
        _ => Some(format!("it scans all of {scanned}. Fix: {indexes}")),
    }
}
