//! Row-level security: `shapes import-rls` writes a role's policies as named shapes, and `shapes check --against-rls`
//! compares the two.

mod catalog;
pub mod compare;
mod function;
mod reading;
mod session;
mod syntax;
mod translate;

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use sv_http::ShapesFile;
use sv_model::value::Ty;
use sv_model::{Clock, Policies, TableName, TablePolicies, one_line};
use sv_ports::IngestError;
use sv_query::{Lexeme, Query, QueryError, Shape};

use self::session::{Session, guards_a_cast};
use self::translate::{Bodies, Translator, tidied};
use super::arguments::{ImportArguments, RoleArguments};
use super::schema::Schema;
use super::sql::{Item, bare, parse, print};

pub const STALE: &str =
    "the policies that they were imported from have changed. Run `sharedview shapes import-rls` again";

pub fn warning_of_missing_hashes(file: &ShapesFile) -> Option<String> {
    let shapes = Some(file.shapes_without_hashes()).filter(|it| !it.is_empty())?.join(", ");
    Some(format!(
        "the shapes {shapes} were imported by an earlier release, so a change that their policies had before this one first \
        synced them goes unnoticed. Run `sharedview shapes import-rls` again"
    ))
}

pub async fn import(arguments: &ImportArguments) -> Result<()> {
    let role = &arguments.policies.role;
    let mut schema = Schema::open(&arguments.source.config()?, arguments.text_order.policy()).await?;
    // They are read first, so a policy that changes during the import gets its shapes refused.
    schema.catalog.policies = schema.database.policies().await?.into();
    let tables = catalog::restricted_tables(&mut schema.database).await?;
    let mut bodies = Bodies::new();
    let (mut names, count) = (Vec::new(), tables.len());
    for (table, written) in tables {
        let rights = catalog::rights(&mut schema.database, &table, role).await?;
        let mut name = if table.schema == "public" {
            table.name.clone()
        } else {
            format!("{}_{}", table.schema, table.name)
        }
        .replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        while names.contains(&name) {
            name.push('_');
        }
        match shape_of(&name, (&table, &written), (&rights, &mut bodies), arguments, &mut schema).await {
            Ok(shape) => {
                println!("{shape}");
                names.push(name);
            }
            Err(error) if matches!(error.downcast_ref(), Some(IngestError::Unavailable(_))) => {
                return Err(error);
            }
            Err(error) => println!("# {}\n", one_line(&format!("{table} is left out: {error:#}"))),
        }
    }
    ensure!(!names.is_empty(), "{count} tables have row-level security, and none gives {role} a shape");
    eprintln!("Wrote shapes for {} of the {count} tables that have row-level security.", names.len());
    Ok(())
}

/// The table's entry in a file of shapes, which has been planned.
async fn shape_of(
    name: &str,
    (table, written): (&TableName, &str),
    (rights, bodies): (&catalog::Rights, &mut Bodies),
    ImportArguments { policies: RoleArguments { role, setting }, role_claim, any_token, .. }: &ImportArguments,
    schema: &mut Schema,
) -> Result<String> {
    ensure!(rights.may_use_schema, "{role} may not use its schema");
    ensure!(rights.is_restricted, "its policies do not apply to {role}, which owns it or may bypass them");
    ensure!(rights.policies.iter().any(|it| it.is_permissive), "no policy lets {role} read it");
    let filter =
        Translator::new(&mut schema.database, bodies).filter(table, parse(written)?.remove(0), role).await?;
    let mut session = Session { settings: setting, claims: Vec::new() };
    let filter = filter.map(|it| session.bind(bare(&it))).transpose()?.map(|it| tidied(&it));
    ensure!(
        !filter.iter().any(|it| (1..=session.claims.len() as u32).any(|number| guards_a_cast(it, number))),
        "a CASE tests a claim before it is cast, and the engine would cast it first: use NULLIF"
    );

    let policies = Vec::from_iter(rights.policies.iter().map(|it| one_line(&it.name))).join(", ");
    let table_name = if table.schema == "public" { written.into() } else { table.to_string() };
    let mut lines = vec![
        format!("# Policies: {policies}"),
        format!("[shapes.{name}]"),
        format!("table = {}", json!(table_name)),
    ];
    lines.extend(rights.columns.iter().map(|columns| format!("columns = {}", json!(columns.join(",")))));
    lines.extend(filter.iter().map(|filter| format!("where = {}", json!(print(filter)))));
    let claims = Vec::from_iter(session.claims.iter().map(ToString::to_string));
    lines.push(if claims.is_empty() {
        "public = true".into()
    } else {
        format!("params = [{}]", claims.join(", "))
    });
    lines.extend((!any_token).then(|| format!("require = {{ {} = {} }}", json!(role_claim), json!(role))));
    let entry = lines.join("\n") + "\n";
    let file = match ShapesFile::parse(&entry) {
        Ok(file) => file,
        // The line and the name would mean nothing to the reader.
        Err(error) => bail!("{}", error.to_string().splitn(3, ": ").last().unwrap_or_default()),
    };
    let shape = file.get(name)?.example();
    let may_use_zone = match schema.plan(&shape).await {
        Ok((plan, _)) => plan.may_use_zone(),
        Err(error) if error.downcast_ref().is_some_and(QueryError::may_be_due_to_examples) => {
            // NULL can be cast to anything, so this finds what would be refused whatever the token.
            let filter = filter.as_deref().map(|it| print(&with_nulls(it)));
            schema.plan(&Shape { filter, origins: Default::default(), ..shape.clone() }).await?;
            // That plan says nothing about real values, so any mention of an instant counts.
            let tables = Query::parse(&shape)?.tables_with_clock();
            let mut columns =
                tables.iter().filter_map(|it| schema.catalog.table_named(it)).flat_map(|it| &it.columns);
            tables.contains(&Clock::name())
                || entry.contains("with time zone")
                || columns.any(|it| *Ty::of(&it.ty).element() == Ty::Timestamptz && entry.contains(&*it.name))
        }
        Err(error) => return Err(error),
    };
    let default = schema.catalog.zone.clone();
    if may_use_zone && let Some(zone) = catalog::other_zone(&mut schema.database, role, default).await? {
        bail!(
            "its policies count days or local times in {zone}, and the engine's are in UTC: write its shape by hand"
        );
    }
    Ok(entry + &hashes_line(&Query::parse(&shape)?.tables(), &schema.catalog.policies))
}

fn hashes_line(tables: &[TableName], policies: &Policies) -> String {
    let keys = BTreeSet::from_iter(tables.iter().map(TablePolicies::key));
    let pairs =
        keys.iter().filter_map(|key| Some(format!("{} = {}", json!(key), json!(policies.get(key)?.hash))));
    format!("policies = {{ {} }}\n", Vec::from_iter(pairs).join(", "))
}

fn with_nulls(filter: &[Item]) -> Vec<Item> {
    let replaced = |item: &Item| match item {
        Item::Token(token @ Lexeme::Param(_), _) => Item::Token(token.clone(), "NULL".into()),
        Item::Token(..) => item.clone(),
        Item::Parentheses(inner) => Item::Parentheses(with_nulls(inner)),
    };
    filter.iter().map(replaced).collect()
}
