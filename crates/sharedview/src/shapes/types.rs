//! `sharedview types`: the TypeScript types of the rows that our client gives for each named shape.
//! `clients/typescript/src/values.ts` parses the values, and `shapes.ts` there reads these declarations.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use sv_http::NamedShape;
use sv_model::{Column, Type, TypeKind};
use sv_query::{Plan, QueryError, Shape};

use super::arguments::assignment;
use super::schema::Schema;
use crate::arguments::{SourceArguments, TextOrderArgument};

const HEADER: &str = r#"// Printed by `sharedview types`. Print it again after a migration, or a change to the shapes.

import type * as sharedview from "@sharedview/client"

export type Value = sharedview.Value

declare module "@sharedview/client" {
  interface Shapes {"#;

#[derive(Args)]
pub struct TypesArguments {
    /// The TOML file of named shapes.
    #[arg(long, env = "SHAREDVIEW_SHAPES", value_name = "FILE")]
    shapes: PathBuf,
    /// What one of the client's `parsers` returns, such as timestamptz=Date. Give it again for each of the others.
    #[arg(long, value_name = "NAME=TYPE", value_parser = assignment)]
    parser: Vec<(String, String)>,
    #[command(flatten)]
    text_order: TextOrderArgument,
    #[command(flatten)]
    source: SourceArguments,
}

/// It prints nothing unless every shape can be described.
#[tokio::main(flavor = "current_thread")]
pub async fn print(arguments: &TypesArguments) -> Result<()> {
    let file = super::read(&arguments.shapes)?;
    let mut schema = Schema::open(&arguments.source.config()?, arguments.text_order.policy()).await?;
    let mut types = Types { parsers: arguments.parser.iter().cloned().collect(), used: BTreeSet::new() };
    let mut lines = Vec::new();
    for (name, named) in &file.shapes {
        // The filter changes no type, and some cannot be planned without a user's values.
        let Shape { table, columns, .. } = named.example();
        let planned = schema.plan(&Shape { table, columns, ..Shape::default() }).await;
        let (plan, _) = planned
            .map_err(|error| match error.downcast::<QueryError>() {
                Ok(error) => anyhow!(file.about(name, error.parameter, &error.message)),
                Err(outage) => outage,
            })
            .with_context(|| format!("cannot describe the shapes in {}", arguments.shapes.display()))?;
        lines.extend(block(name, types.of_shape(named, &plan)));
    }
    if let Some(name) = types.parsers.keys().find(|name| !types.used.contains(*name)) {
        bail!(
            "no column has the type {name} (--parser). Theirs are {}",
            Vec::from_iter(types.used).join(", ")
        );
    }
    println!("{HEADER}\n{}  }}\n}}", String::from_iter(lines.iter().map(|line| format!("    {line}\n"))));
    Ok(())
}

struct Types {
    /// TypeScript's types, by the names of Postgres's.
    parsers: BTreeMap<String, String>,
    used: BTreeSet<String>,
}

impl Types {
    fn of_shape(&mut self, named: &NamedShape, plan: &Plan) -> Vec<String> {
        let columns = || plan.table.columns.iter().filter(|column| plan.columns.contains(&column.slot));
        let fields = columns().map(|it| format!("readonly {}: {}", property(&it.name), self.of_column(it)));
        let mut lines = block("row", fields.collect());
        let key = columns().filter(|it| plan.table.primary_key.contains(&it.slot)).map(|it| quoted(&it.name));
        lines.push(format!("key: {}", union(key)));
        let params = BTreeSet::from_iter(named.requested().map(|name| format!("{}: Value", property(name))));
        lines.extend(block("params", params.into_iter().collect()));
        let relations = named.relations().iter().map(|(name, relation)| {
            format!("{}: {{ shape: {}; one: {} }}", property(name), quoted(&relation.shape), relation.one)
        });
        lines.extend(block("relations", relations.collect()));
        if !self.parsers.is_empty() {
            lines.extend(self.of_aggregates(&Vec::from_iter(columns())));
        }
        lines
    }

    /// An aggregate is parsed by its own type, which need not be its column's.
    fn of_aggregates(&mut self, columns: &[&Column]) -> Vec<String> {
        let mut lines = vec![format!("count: {}", self.of_builtin("int8"))];
        for function in ["sum", "avg", "extreme"] {
            let plain = columns.iter().filter(|it| it.ty.kind == TypeKind::Builtin && it.ty.dimensions == 0);
            let results = plain.filter_map(|column| {
                let result = match (function, &*column.ty.name) {
                    ("extreme", "varchar") => "text",
                    ("sum", "int2" | "int4") => "int8",
                    ("sum" | "avg", "int2" | "int4" | "int8" | "numeric") => "numeric",
                    ("sum" | "avg", "interval") => "interval",
                    _ => return None,
                };
                Some(format!("{}: {}", property(&column.name), self.of_builtin(result)))
            });
            lines.extend(block(function, results.collect()));
        }
        lines
    }

    fn of_column(&mut self, Column { ty, not_null, .. }: &Column) -> String {
        let nullable = |text: String| if text == "unknown" { text } else { format!("{text} | null") };
        // These arrays are described as plain types, since their items are not separated by commas.
        let is_odd_array =
            ["_box", "_geometry", "_geography"].contains(&&*ty.name) && !self.parsers.contains_key(&ty.name);
        let mut text = self.of_item(ty, &ty.name[usize::from(is_odd_array)..]);
        for depth in 0..ty.dimensions + u8::from(is_odd_array) {
            text = format!("readonly ({})[]", if depth == 0 { nullable(text) } else { text });
        }
        if *not_null { text } else { nullable(text) }
    }

    fn of_item(&mut self, ty: &Type, name: &str) -> String {
        if ty.kind == TypeKind::Builtin {
            return self.of_builtin(name);
        }
        let name = if parsed_by_default(name).is_some() { format!("user.{name}") } else { name.to_owned() };
        self.given(name).unwrap_or_else(|| match &ty.kind {
            TypeKind::Enum(labels) => union(labels.iter().map(|label| quoted(label))),
            _ => "string".to_owned(),
        })
    }

    fn of_builtin(&mut self, name: &str) -> String {
        self.given(name.to_owned()).unwrap_or_else(|| parsed_by_default(name).unwrap_or("string").to_owned())
    }

    fn given(&mut self, name: String) -> Option<String> {
        let given = self.parsers.get(&name).cloned();
        self.used.insert(name);
        given
    }
}

fn parsed_by_default(name: &str) -> Option<&'static str> {
    match name {
        "bool" => Some("boolean"),
        "int2" | "int4" | "oid" | "float4" | "float8" => Some("number"),
        "int8" => Some("bigint"),
        "json" | "jsonb" => Some("unknown"),
        _ => None,
    }
}

/// A property whose type has these members. With none it is left out.
fn block(name: &str, members: Vec<String>) -> Vec<String> {
    if members.is_empty() {
        return members;
    }
    let members = members.iter().map(|member| format!("  {member}"));
    [format!("{}: {{", property(name))].into_iter().chain(members).chain(["}".to_owned()]).collect()
}

fn union(members: impl Iterator<Item = String>) -> String {
    members.reduce(|all, member| format!("{all} | {member}")).unwrap_or_else(|| "never".to_owned())
}

fn property(name: &str) -> String {
    let is_word = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    if is_word && name.starts_with(|first: char| !first.is_ascii_digit()) {
        name.to_owned()
    } else {
        quoted(name)
    }
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}
