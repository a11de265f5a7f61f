//! Compares the rows that the shapes give a user with those that the policies do. Postgres evaluates both, in one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde_json::Value;
use sv_http::ShapesFile;
use sv_model::Table;
use sv_ports::IngestError;
use sv_postgres::Describer;
use sv_query::Shape;

use super::super::arguments::{CheckArguments, RoleArguments};
use super::super::schema::Schema;
use super::super::sql::{self, literal, quoted};

type Keys = BTreeSet<String>;

/// Returns the differences. A shape may be narrower than the policies, as long as its table's shapes together are not.
pub async fn differences(
    file: &ShapesFile,
    arguments: &CheckArguments,
    mut schema: Schema,
) -> Result<Vec<String>> {
    let mut plans = BTreeMap::new();
    for (name, named) in &file.shapes {
        let real = arguments
            .claims
            .iter()
            .find_map(|it| file.for_user(named, it, &arguments.request, Shape::default()).ok());
        if real.is_none() {
            println!(
                "warning: {}",
                file.about(
                    name,
                    "params",
                    "none of the users can ask for it, so give more --claims or --request"
                )
            );
        }
        let (plan, _) = schema.plan(&real.unwrap_or(named.example())).await.with_context(|| name.clone())?;
        plans.insert(name, plan);
    }
    drop(schema);
    let (mut database, mut found) = (Describer::read_only(&arguments.source.config()?).await?, Vec::new());
    let path = super::catalog::search_paths(&mut database, &arguments.policies.role).await?.remove(0);
    for claims in &arguments.claims {
        let (session, mut tables) = (session_of(claims, &path, &arguments.policies), BTreeMap::new());
        database.json_after::<()>(&session, "SELECT NULL", &[]).await.context("cannot act as --role")?;
        for (name, plan) in &plans {
            let table = &plan.table;
            let given: Keys =
                match file.for_user(file.get(name)?, claims, &arguments.request, Shape::default()) {
                    Ok(shape) => {
                        let unfiltered = ["SET LOCAL row_security = off".into()];
                        database.json_after(&unfiltered, &keys(table, &sql::condition(&shape)?), &[]).await?
                    }
                    Err(_) => Keys::new(),
                };
            // Naming the shape's columns has Postgres check the role's privileges on them.
            let columns = file.get(name)?.example().columns.unwrap_or("*".into());
            let may_read = format!("NOT EXISTS (SELECT {columns} FROM {} WHERE false)", table.name);
            let allowed: Keys = match database.json_after(&session, &keys(table, &may_read), &[]).await {
                Err(IngestError::Invalid(_)) if given.is_empty() => continue,
                Err(IngestError::Invalid(error)) => {
                    found.push(file.about(
                        name,
                        "table",
                        &format!("it gives {claims} rows, but Postgres says: {error}"),
                    ));
                    continue;
                }
                allowed => allowed?,
            };
            if let Some(rows) = describe(&given - &allowed) {
                found.push(file.about(
                    name,
                    "where",
                    &format!("it gives {claims} what the policies hide: {rows}"),
                ));
            }
            let (_, lacking) = tables.entry(&table.name).or_insert((name, allowed));
            *lacking = &*lacking - &given;
        }
        for (name, rows) in
            tables.into_values().filter_map(|(name, lacking)| Some((name, describe(lacking)?)))
        {
            found.push(file.about(
                name,
                "where",
                &format!("the policies give {claims} what no shape of its table does: {rows}"),
            ));
        }
    }
    Ok(found)
}

/// The commands with which PostgREST would begin a request of the user's.
fn session_of(
    claims: &Value,
    search_path: &str,
    RoleArguments { role, setting }: &RoleArguments,
) -> Vec<String> {
    let single = claims
        .as_object()
        .into_iter()
        .flatten()
        .filter(|(name, _)| name.chars().all(|it| it.is_ascii_alphabetic() || it == '_'));
    let single = single.map(|(name, value)| (format!("request.jwt.claim.{name}"), value));
    let own = setting
        .iter()
        .filter_map(|(setting, claim)| Some((setting.clone(), claims.get(claim).or(claims.pointer(claim))?)));
    let set = |(name, value): (String, &Value)| {
        let text = value.as_str().map_or_else(|| value.to_string(), String::from);
        format!("SELECT set_config({}, {}, true)", literal(&name), literal(&text))
    };
    let search_path = Value::from(search_path);
    let general = [("request.jwt.claims".into(), claims), ("search_path".into(), &search_path)];
    let settings = single.chain(own).chain(general).map(set);
    settings
        .chain(["SET LOCAL row_security = on".into(), format!("SET LOCAL ROLE {}", quoted(role))])
        .collect()
}

fn keys(table: &Table, condition: &str) -> String {
    let key =
        Vec::from_iter(table.primary_key.iter().filter_map(|slot| Some(quoted(&table.column(*slot)?.name))));
    format!(
        "SELECT to_json(ARRAY(SELECT ROW({})::text FROM {} WHERE {condition}))",
        key.join(", "),
        table.name
    )
}

fn describe(keys: Keys) -> Option<String> {
    Some(format!("the row with the key {}, and {} more", keys.first()?, keys.len() - 1))
}
