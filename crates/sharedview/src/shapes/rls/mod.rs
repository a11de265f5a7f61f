//! Row-level security: `shapes import-rls` writes a role's policies as named shapes, and `shapes check --against-rls`
//! compares the two.

mod canonical;
mod catalog;
pub mod compare;
mod function;
mod names;
mod reading;
mod session;
mod syntax;
mod translate;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use sv_http::ShapesFile;
use sv_model::value::Ty;
use sv_model::{Check, Clock, Policies, Premise, TableName, one_line};
use sv_ports::IngestError;
use sv_postgres::Describer;
use sv_query::{Lexeme, Query, QueryError, Shape};

pub use self::canonical::canonical;
use self::session::{Session, guards_a_cast};
use self::syntax::has_any;
use self::translate::{Bodies, Translator, tidied};
use super::arguments::{ImportArguments, RoleArguments};
use super::schema::Schema;
use super::sql::{Item, bare, parse, print};

pub const STALE: &str = "the policies or rights that they were imported from have changed, or were not recorded. Run `sharedview shapes import-rls` again";

pub fn warning_of_missing_rights(file: &ShapesFile) -> Option<String> {
    let shapes = Some(file.shapes_without_rights()).filter(|it| !it.is_empty())?.join(", ");
    Some(format!(
        "the shapes {shapes} were imported by an earlier release, so a membership that their role lost before this one first \
        ran goes unnoticed. Run `sharedview shapes import-rls` again"
    ))
}

/// The shapes that a node would refuse, each with the reason. Only a node knows what it has first seen.
pub async fn stale_shapes(file: &ShapesFile, database: &mut Describer) -> Result<BTreeMap<String, String>> {
    let mut policies = database.policies(&Vec::from_iter(file.premises().flatten()), canonical).await?;
    policies.values_mut().for_each(|it| it.first_hash = Some(it.hash.clone()));
    Ok(file.stale_shapes(&policies))
}

/// A table's entry in a file of shapes, without its `policies`.
struct Entry {
    text: String,
    premises: BTreeSet<Premise>,
}

pub async fn import(arguments: &ImportArguments) -> Result<()> {
    let mut schema = Schema::open(&arguments.source.config()?, arguments.text_order.policy()).await?;
    // Only a translation finds the premises. The one that counts comes after their hashes, so that a policy which changes
    // during the import gets its shapes refused.
    let draft = entries(arguments, &mut schema).await?;
    let premises = BTreeSet::from_iter(draft.iter().flat_map(|(_, entry)| entry).flat_map(|it| &it.premises));
    let policies = schema.database.policies(&Vec::from_iter(premises), canonical).await?;
    let (mut written, entries) = (0, entries(arguments, &mut schema).await?);
    let mut file = String::new();
    for (table, entry) in &entries {
        written += usize::from(entry.is_ok());
        file += &match entry {
            Ok(Entry { text, premises }) => format!("{text}{}\n", premises_key(premises, &policies)?),
            Err(error) => format!("# {}\n\n", one_line(&format!("{table} is left out: {error:#}"))),
        };
    }
    print!("{file}");
    let (count, role) = (entries.len(), &arguments.policies.role);
    ensure!(written > 0, "{count} tables have row-level security, and none gives {role} a shape");
    eprintln!("Wrote shapes for {written} of the {count} tables that have row-level security.");
    Ok(())
}

/// For each table with row-level security, its entry or why it is left out.
async fn entries(
    arguments: &ImportArguments,
    schema: &mut Schema,
) -> Result<Vec<(TableName, Result<Entry>)>> {
    let role = &arguments.policies.role;
    let tables = catalog::restricted_tables(&mut schema.database).await?;
    let mut bodies = Bodies::new();
    let (mut names, mut entries) = (Vec::new(), Vec::new());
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
        match shape_of(&name, (&table, &written), (&rights, &mut bodies), arguments, schema).await {
            Err(error) if matches!(error.downcast_ref(), Some(IngestError::Unavailable(_))) => {
                return Err(error);
            }
            entry => {
                names.extend(entry.is_ok().then_some(name));
                entries.push((table, entry));
            }
        }
    }
    Ok(entries)
}

/// The table's entry, which has been planned.
async fn shape_of(
    name: &str,
    (table, written): (&TableName, &str),
    (rights, bodies): (&catalog::Rights, &mut Bodies),
    ImportArguments { policies: RoleArguments { role, setting }, role_claim, any_token, .. }: &ImportArguments,
    schema: &mut Schema,
) -> Result<Entry> {
    ensure!(rights.may_use_schema, "{role} may not use its schema");
    ensure!(rights.is_restricted, "its policies do not apply to {role}, which owns it or may bypass them");
    ensure!(rights.policies.iter().any(|it| it.is_permissive), "no policy lets {role} read it");
    let (filter, mut premises) =
        Translator::new(&mut schema.database, bodies).filter(table, parse(written)?.remove(0), role).await?;
    let setting_of_role =
        |name: &str| Premise { role: Some(role.clone()), ..Premise::new(Check::Setting, &[name]) };
    // A role's own value takes the place of a claim that the token lacks.
    let is_read = |name: &str| {
        filter
            .iter()
            .any(|it| has_any(it, &|it| it[0].text().is_some_and(|it| it.eq_ignore_ascii_case(name))))
    };
    premises.extend(setting.iter().filter(|(name, _)| is_read(name)).map(|(name, _)| setting_of_role(name)));
    premises.insert(setting_of_role("row_security"));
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
    premises.extend(may_use_zone.then(|| setting_of_role("TimeZone")));
    Ok(Entry { text: entry, premises })
}

/// The shape's `policies`, in one line that is easy to delete.
fn premises_key(premises: &BTreeSet<Premise>, policies: &Policies) -> Result<String> {
    let mut all = Vec::new();
    for premise in premises {
        let now =
            policies.get(&premise.key()).context("the policies changed during the import: run it again")?;
        let hash = Some(now.hash.clone()).filter(|it| it != Premise::PLAIN);
        let fields = json!(Premise { hash, ..premise.clone() });
        let field = |key: &&str| Some(format!("{key} = {}", fields.get(key)?));
        let fields =
            ["check", "of", "columns", "search_path", "role", "owner_of", "hash"].iter().filter_map(field);
        all.push(format!("{{ {} }}", Vec::from_iter(fields).join(", ")));
    }
    Ok(format!("policies = [{}]\n", all.join(", ")))
}

fn with_nulls(filter: &[Item]) -> Vec<Item> {
    let replaced = |item: &Item| match item {
        Item::Token(token @ Lexeme::Param(_), _) => Item::Token(token.clone(), "NULL".into()),
        Item::Token(..) => item.clone(),
        Item::Parentheses(inner) => Item::Parentheses(with_nulls(inner)),
    };
    filter.iter().map(replaced).collect()
}
