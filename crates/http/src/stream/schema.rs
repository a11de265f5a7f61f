//! The `electric-schema` header, which tells a client how to parse each column.

use serde_json::{Map, Value, json};
use sv_model::{Column, Type, TypeKind};
use sv_query::{Aggregate, AggregateFunction, Link, Plan, RelationPlan, Shape};

use crate::stream::layout::sent_columns;
use crate::stream::rule::rule;

/// Clients throw an error on a null in a `not_null` column, even inside an array, so arrays never get that
/// flag. A client that is not `at_head` may still be sent rows from before the constraint was added, so it gets
/// the flag only on the primary key.
pub fn schema(plan: &Plan, at_head: bool) -> String {
    if let Some(aggregate) = &plan.aggregate {
        return schema_of_aggregate(aggregate);
    }
    let mut columns = Map::new();
    for column in sent_columns(plan) {
        let mut attributes = json!({ "type": name_of(&column.ty.name, column.ty.kind == TypeKind::Builtin) });
        if column.ty.dimensions > 0 {
            attributes["dims"] = column.ty.dimensions.into();
        }
        let key_index = plan.table.primary_key.iter().position(|slot| *slot == column.slot);
        if column.not_null && column.ty.dimensions == 0 && (at_head || key_index.is_some()) {
            attributes["not_null"] = true.into();
        }
        if let Some(index) = key_index {
            attributes["pk_index"] = index.into();
        }
        if column.ty.kind == TypeKind::Builtin && column.ty.modifier >= 0 {
            describe_modifier(&column.ty, &mut attributes);
        }
        if matches!(column.ty.kind, TypeKind::Enum(_)) {
            attributes["enum"] = true.into();
        }
        if let Some(collation) = collation_of(column, plan) {
            attributes["collation"] = collation.into();
        }
        columns.insert(column.name.clone(), attributes);
    }
    ascii(&Value::Object(columns).to_string())
}

/// Adds a named shape's [`rule`] to the last column of its schema. Electric's client takes any other key for a column.
pub fn with_rule(schema: &str, shape: &Shape, plan: &Plan) -> String {
    match rule(shape, plan).zip(schema.strip_suffix("}}")) {
        Some((rule, open)) => format!(r#"{open},"rule":{}}}}}"#, ascii(&rule.to_string())),
        None => schema.into(),
    }
}

/// Tells a client how far it may order text by itself. Headers are limited in size, so the commonest defaults, English
/// and byte order, are named only if the query sorts by the column. Otherwise a client assumes what those two agree on.
fn collation_of<'a>(column: &'a Column, plan: &Plan) -> Option<&'a str> {
    if !matches!(&*column.ty.name, "text" | "varchar") {
        return None;
    }
    let collation = &column.collation;
    let is_sorted = plan.window.iter().flat_map(|order| &order.columns).any(|it| it.slot == column.slot);
    let common = match collation.order.split('.').next()? {
        _ if collation.is_bytewise() => (collation.case_and_encoding().1 == "UTF8").then_some("C"),
        "und" | "en" | "en_US" | "en-US" | "en_GB" | "en-GB" => Some("en"),
        // Not every libc sorts `C.UTF-8` by code point.
        "C" => None,
        _ => return Some(&collation.order),
    };
    common.filter(|_| is_sorted || !collation.is_default())
}

fn schema_of_aggregate(aggregate: &Aggregate) -> String {
    let columns = aggregate.columns.iter().enumerate().map(|(place, column)| {
        let function = column.function.map_or("group", AggregateFunction::name);
        let mut attributes = json!({ "type": name_of(&column.ty, !column.is_enum), "aggregate": function });
        if column.function.is_none() {
            attributes["pk_index"] = place.into();
        }
        if column.is_enum && column.function.is_none() {
            attributes["enum"] = true.into();
        }
        (column.name.clone(), attributes)
    });
    ascii(&Value::Object(columns.collect()).to_string())
}

/// A JSON array that describes each of the plan's relations.
pub fn relations(plan: &Plan) -> String {
    let describe =
        |RelationPlan { link: Link { name, shape, parent, on, is_one }, plan, .. }: &RelationPlan| {
            let on = Value::from_iter(on.iter().cloned());
            let (name, shape, schema) = (json!(name), json!(shape), schema(plan, false));
            format!(
                r#"{{"name":{name},"shape":{shape},"parent":{parent},"one":{is_one},"on":{on},"schema":{schema}}}"#
            )
        };
    format!("[{}]", Vec::from_iter(plan.relations.iter().map(describe)).join(","))
}

/// Clients choose a parser by this name, so an application's own type must not pass for one that they parse.
fn name_of(name: &str, is_builtin: bool) -> String {
    let parsed = ["bool", "int2", "int4", "int8", "oid", "float4", "float8", "json", "jsonb"];
    let is_namesake = !is_builtin && parsed.contains(&name);
    format!("{}{name}", if is_namesake { "user." } else { "" })
}

fn describe_modifier(ty: &Type, attributes: &mut Value) {
    // The modifiers of types of varying length count the four bytes of the length itself.
    let (modifier, size) = (ty.modifier, ty.modifier - 4);
    match &*ty.name {
        "varchar" => attributes["max_length"] = size.into(),
        "bpchar" => attributes["length"] = size.into(),
        "bit" | "varbit" => attributes["length"] = modifier.into(),
        "time" | "timetz" | "timestamp" | "timestamptz" => attributes["precision"] = modifier.into(),
        "numeric" => {
            attributes["precision"] = (size >> 16).into();
            attributes["scale"] = (((size & 0x7ff) ^ 0x400) - 0x400).into();
        }
        "interval" => {
            if modifier & 0xffff != 0xffff {
                attributes["precision"] = (modifier & 0xffff).into();
            }
            if let Some(fields) = interval_fields(modifier >> 16) {
                attributes["fields"] = fields.into();
            }
        }
        _ => {}
    }
}

fn interval_fields(mask: i32) -> Option<String> {
    const BITS: [(i32, &str); 6] =
        [(2, "YEAR"), (1, "MONTH"), (3, "DAY"), (10, "HOUR"), (11, "MINUTE"), (12, "SECOND")];
    let mut fields =
        BITS.iter().filter(|(bit, _)| mask != 0x7fff && mask >> bit & 1 == 1).map(|field| field.1);
    let first = fields.next()?;
    Some(fields.next_back().map_or(first.to_owned(), |last| format!("{first} TO {last}")))
}

/// Clients read headers as Latin-1, so anything else in a column's name is escaped.
fn ascii(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => escaped.push(byte.into()),
            _ => escaped.push_str(&format!("\\u{unit:04x}")),
        }
    }
    escaped
}
