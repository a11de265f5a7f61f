//! Compares the rows that the shapes give a user with those that the policies do. Postgres evaluates both, in one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use serde_json::Value;
use sv_http::ShapesFile;
use sv_model::value::Ty;
use sv_model::{Table, TableName};
use sv_ports::IngestError;
use sv_postgres::Describer;
use sv_query::{Plan, Query, QueryError, Shape};

use super::super::arguments::{CheckArguments, RoleArguments};
use super::super::schema::Schema;
use super::super::sql::{self, literal, print, quoted};
use super::{catalog, reading};

type Keys = BTreeSet<String>;

/// What a user gets from one shape, or why the engine would refuse them.
type Offer<'a> = (&'a str, Result<(Shape, Plan), String>);

/// Returns the differences. A shape may be narrower than the policies, as long as its table's shapes together are not.
pub async fn differences(
    file: &ShapesFile,
    arguments: &CheckArguments,
    mut schema: Schema,
) -> Result<Vec<String>> {
    // They are listed by user and by table.
    let mut offers: BTreeMap<(usize, TableName), Vec<Offer>> = BTreeMap::new();
    for (name, named) in &file.shapes {
        let (table, mut is_served) = (Query::parse(&named.example())?.tables().remove(0), false);
        for (user, claims) in arguments.claims.iter().enumerate() {
            let offer = match file.for_user(named, claims, &arguments.request, Shape::default()) {
                Ok(shape) => match schema.plan(&shape).await {
                    Ok((plan, _)) => Ok((shape, plan)),
                    Err(error) => Err(error.downcast::<QueryError>()?.message),
                },
                Err(error) => Err(error.to_string()),
            };
            is_served |= offer.is_ok();
            offers.entry((user, table.clone())).or_default().push((name, offer));
        }
        if !is_served {
            let advice = "none of the users can ask for it, so give more --claims or --request";
            println!("warning: {}", file.about(name, "params", advice));
        }
    }
    let tables = std::mem::take(&mut schema.catalog);
    drop(schema);
    let (mut database, role) =
        (Describer::read_only(&arguments.source.config()?).await?, &arguments.policies.role);
    let mut columns = tables.tables.values().flat_map(|table| &table.columns);
    if columns.any(|it| matches!(Ty::of(&it.ty), Ty::Opaque(name) if name == "citext")) {
        reading::check_citext_is_usable(&mut database).await?;
    }
    for (table, _) in catalog::restricted_tables(&mut database).await? {
        let policies = catalog::rights(&mut database, &table, role).await?.policies;
        if !policies.is_empty() && !offers.contains_key(&(0, table.clone())) {
            println!("warning: {table} has policies for {role} but no shape, and is not compared");
        }
    }
    let path = catalog::search_paths(&mut database, role).await?.remove(0);
    let default = database.default_zone().await?;
    let zone = catalog::other_zone(&mut database, role, default).await?.unwrap_or("UTC".into());
    let mut found = Vec::new();
    for (user, claims) in arguments.claims.iter().enumerate() {
        // A setting that one user had would be empty for the next, and not NULL, so each gets a new connection.
        database = Describer::read_only(&arguments.source.config()?).await?;
        let session = &session_of(claims, [("TimeZone", &zone), ("search_path", &path)], &arguments.policies);
        database.json_after::<()>(session, "SELECT NULL", &[]).await.context("cannot act as --role")?;
        for ((_, table), offers) in offers.iter().filter(|((of, _), _)| *of == user) {
            let table = tables.table_named(table).with_context(|| format!("{table} cannot be synced"))?;
            let comparison = Comparison { database: &mut database, session, claims, table };
            found.extend(comparison.differences(file, offers).await?);
        }
    }
    Ok(found)
}

/// One table, as one user sees it.
struct Comparison<'a> {
    database: &'a mut Describer,
    session: &'a [String],
    claims: &'a Value,
    table: &'a Table,
}

impl Comparison<'_> {
    async fn differences(mut self, file: &ShapesFile, offers: &[Offer<'_>]) -> Result<Vec<String>> {
        let (claims, table, mut found) = (self.claims, self.table, Vec::new());
        let allowed = self.allowed("true").await?;
        let (mut given, mut refusals) = (Vec::new(), String::new());
        for (name, offer) in offers {
            match offer {
                Ok((shape, plan)) => {
                    let rows = self.unfiltered(&sql::condition(shape)?).await?;
                    let rows = rows
                        .map_err(|error| anyhow!("Postgres cannot evaluate {name} for {claims}: {error}"))?;
                    let queryable = file.get(name)?.queryable_columns();
                    if let Some((key, leak)) = self.leak(shape, queryable.as_deref(), &rows, &allowed).await?
                    {
                        found.push(file.about(name, key, &format!("it gives {claims} {leak}")));
                    }
                    given.push((&plan.columns, self.within_limit(shape, rows).await?));
                }
                Err(refusal) => refusals += &format!(". For {name}, {refusal}"),
            }
        }
        let (Ok(allowed), name) = (allowed, offers[0].0) else { return Ok(found) };
        let lacking = |slot| {
            let with_column = given.iter().filter(|(columns, _)| columns.contains(&slot));
            describe(with_column.fold(allowed.clone(), |lacking, (_, rows)| &lacking - rows))
        };
        // Every shape returns the primary key.
        if let Some(rows) = lacking(table.primary_key[0]) {
            let message =
                format!("the policies give {claims} what no shape of its table does: {rows}{refusals}");
            found.push(file.about(name, "where", &message));
            return Ok(found);
        }
        for (column, rows) in
            table.columns.iter().filter_map(|it| Some((quoted(&it.name), lacking(it.slot)?)))
        {
            if self.refusal_of(&column).await?.is_none() {
                let message =
                    format!("{claims} may read {column}, but no shape of its table gives that for {rows}");
                found.push(file.about(name, "columns", &message));
            }
        }
        Ok(found)
    }

    /// What a shape that admits these rows reveals, and Postgres does not.
    async fn leak(
        &mut self,
        shape: &Shape,
        queryable: Option<&str>,
        rows: &Keys,
        allowed: &Result<Keys, String>,
    ) -> Result<Option<(&'static str, String)>> {
        match allowed {
            _ if rows.is_empty() => return Ok(None),
            Err(error) => return Ok(Some(("table", format!("rows, but Postgres says: {error}")))),
            Ok(allowed) if let Some(rows) = describe(rows - allowed) => {
                return Ok(Some(("where", format!("what the policies hide: {rows}"))));
            }
            Ok(_) => {}
        }
        // A client learns the values of any column by which it can filter.
        for (key, columns) in
            [("columns", shape.columns.as_deref().or(Some("*"))), ("queryable_columns", queryable)]
        {
            if let Some(columns) = columns
                && let Some(error) = self.refusal_of(columns).await?
            {
                return Ok(Some((key, format!("its `{key}`, but Postgres says: {error}"))));
            }
        }
        Ok(None)
    }

    async fn within_limit(&mut self, shape: &Shape, rows: Keys) -> Result<Keys> {
        let Some(window) = shape.window.as_ref().filter(|it| rows.len() > it.limit.get() as usize) else {
            return Ok(rows);
        };
        let (condition, order) = (sql::condition(shape)?, print(&sql::parse_for_postgres(&window.order_by)?));
        let first = format!("{condition} ORDER BY {order}, {} LIMIT {}", key(self.table), window.limit);
        // If Postgres does not have the order, then no row is known to be among the first.
        Ok(self.unfiltered(&first).await?.unwrap_or_default())
    }

    /// Naming the columns has Postgres check the role's privileges on them.
    async fn refusal_of(&mut self, columns: &str) -> Result<Option<String>> {
        // A shape can list a column such as `user` without quotes.
        let columns = Vec::from_iter(
            sql::parse(columns)?.iter().map(|it| it.name().map_or(it.clone(), sql::Item::named)),
        );
        let reads = format!("EXISTS (SELECT {} FROM {} WHERE false)", print(&columns), self.table.name);
        Ok(self.allowed(&reads).await?.err())
    }

    async fn allowed(&mut self, condition: &str) -> Result<Result<Keys, String>> {
        keys(self.database, self.session, self.table, condition).await
    }

    async fn unfiltered(&mut self, condition: &str) -> Result<Result<Keys, String>> {
        keys(self.database, &[], self.table, condition).await
    }
}

/// The commands with which PostgREST would begin a request of the user's.
fn session_of(
    claims: &Value,
    general: [(&str, &str); 2],
    RoleArguments { role, setting }: &RoleArguments,
) -> Vec<String> {
    let is_name = |name: &str| {
        !name.starts_with(|it: char| it.is_ascii_digit())
            && !name.is_empty()
            && name.chars().all(|it| it.is_alphanumeric() || it == '_')
    };
    let single = claims.as_object().into_iter().flatten().filter(|(name, _)| name.split('.').all(is_name));
    let single = single.map(|(name, value)| (format!("request.jwt.claim.{name}"), value));
    let own = setting
        .iter()
        .filter_map(|(setting, claim)| Some((setting.clone(), claims.get(claim).or(claims.pointer(claim))?)));
    let set = |(name, value): (String, &Value)| {
        format!(
            "SELECT set_config({}, {}::jsonb #>> '{{}}', true)",
            literal(&name),
            literal(&value.to_string())
        )
    };
    let general = general.map(|(name, value)| (name, Value::from(value)));
    let general = general.iter().map(|(name, value)| (name.to_string(), value));
    let compact = Value::from(claims.to_string());
    let settings = single.chain(own).chain([("request.jwt.claims".into(), &compact)]).chain(general);
    let role = ["SET LOCAL row_security = on".into(), format!("SET LOCAL ROLE {}", quoted(role))];
    settings.filter(|(_, value)| !value.is_null()).map(set).chain(role).collect()
}

fn key(table: &Table) -> String {
    Vec::from_iter(table.primary_key.iter().filter_map(|slot| Some(quoted(&table.column(*slot)?.name))))
        .join(", ")
}

/// The keys of the rows that meet the condition, or Postgres's error.
async fn keys(
    database: &mut Describer,
    session: &[String],
    table: &Table,
    condition: &str,
) -> Result<Result<Keys, String>> {
    // They are found in the session's zone, and then printed in UTC.
    let select = format!(
        "WITH found AS MATERIALIZED (SELECT ARRAY(SELECT ROW({}) FROM {} WHERE {condition}) AS keys)
        SELECT CASE WHEN set_config('TimeZone', 'UTC', true) <> '' THEN to_json(keys::text[]) END FROM found",
        key(table),
        table.name
    );
    match database.json_after(session, &select, &[]).await {
        Err(IngestError::Invalid(error)) => Ok(Err(error)),
        keys => Ok(Ok(keys?)),
    }
}

fn describe(keys: Keys) -> Option<String> {
    Some(format!("the row with the key {}, and {} more", keys.first()?, keys.len() - 1))
}
