//! The text of a fill's statement.
//!
//! The query for the rows is a string inside the statement, because it is planned and run by a function that has
//! the rights of the table's reader. Keys are still bound as parameters, and Postgres quotes them into that string.
//! `$1` is the table's name, `$2` is the slot's, and the keys are in arrays from `$3` on.

use sv_model::{Column, JsonStep, Key, KeyForm, Table, TypeKind};

use crate::client::{array, quote};
use crate::decoder::available;

const FIRST_KEY_PARAMETER: usize = 3;

/// Stands in the query for the text that an expression of the statement gives. No name in Postgres can contain a zero
/// byte.
fn computed(expression: &str) -> String {
    format!("\0{expression}\0")
}

/// Stands in the query for one of the statement's parameters.
fn parameter(number: usize) -> String {
    computed(&format!("quote_literal(${number}::text)"))
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The SQL expression whose value is the query, with its computed parts filled in.
fn as_string(query: &str) -> String {
    let piece =
        |(index, piece): (usize, &str)| if index % 2 == 0 { literal(piece) } else { piece.to_owned() };
    query.split('\0').enumerate().map(piece).collect::<Vec<_>>().join(" || ")
}

fn is_plain(column: &Column) -> bool {
    column.ty.kind == TypeKind::Builtin && column.ty.dimensions == 0
}

/// One part of an arrangement's key.
pub struct KeyPart {
    pub column: Column,
    pub form: KeyForm,
    /// The column's type without modifiers, which would round or cut a key until it matched.
    pub type_name: String,
}

impl KeyPart {
    fn operand(&self) -> String {
        let column = format!("t.{}", quote(&self.column.name));
        match self.form {
            _ if is_plain(&self.column) => column,
            // A table's reader may have no right to the schema in which `citext` has its name.
            KeyForm::Lower(_) | KeyForm::Upper(_) => format!("{column}::text"),
            // The cast is free, and lets a domain over an enum be compared.
            _ => format!("{column}::{}", self.type_name),
        }
    }

    /// A test that is true of every row that has some key, spelled so that an index can serve it. It is a template
    /// for Postgres's `format`, with a `%L` for each of the key's [constants](KeyPart::constants).
    fn template(&self) -> String {
        let (column, type_name) = (self.operand().replace('%', "%%"), self.type_name.replace('%', "%%"));
        match &self.form {
            KeyForm::Verbatim | KeyForm::Numeric | KeyForm::Float | KeyForm::Padded => {
                format!("{column} = %L::{type_name}")
            }
            KeyForm::Elements(_) => format!("{column} @> ARRAY[%L]::{type_name}"),
            KeyForm::JsonLeaves => format!("{column} @> %L::jsonb"),
            KeyForm::JsonNames => format!("{column} ? %L"),
            KeyForm::JsonText(steps) => format!("{} = %L", JsonStep::spell(&column, steps, |_| "%L".into())),
            KeyForm::Lower(_) => format!("lower({column}) = %L"),
            KeyForm::Upper(_) => format!("upper({column}) = %L"),
            KeyForm::Prefix(_) => format!("{column} LIKE %L"),
            KeyForm::Bucket(grid) => format!("{column} BETWEEN %L::{0} AND %L::{0}", grid.axis.bound_type()),
        }
    }

    fn constants(&self, key: String) -> Vec<String> {
        match &self.form {
            KeyForm::JsonText(steps) => steps.iter().filter_map(JsonStep::constant).chain([key]).collect(),
            KeyForm::Prefix(_) => {
                vec![key.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_") + "%"]
            }
            // A key that is no number is no bucket's, and the rows that are read for it are dropped.
            KeyForm::Bucket(grid) => grid.bounds(key.parse().unwrap_or(0)).into(),
            _ => vec![key],
        }
    }
}

/// The condition that selects the rows of the keys and perhaps a few more, and the arrays that it needs as parameters.
pub fn condition(parts: &[KeyPart], keys: &[&Key]) -> (String, Vec<String>) {
    let text = |key: &Key, index| {
        String::from_utf8_lossy(key.cells().nth(index).flatten().unwrap_or_default()).into_owned()
    };
    if parts.is_empty() || keys.is_empty() {
        return ((!keys.is_empty()).to_string(), Vec::new());
    } else if parts.iter().all(|part| part.form.is_plain()) {
        let arrays = (0..parts.len()).map(|index| array(keys.iter().map(|key| text(key, index))));
        return (among_keys(parts), arrays.collect());
    }
    // Postgres has no operator that looks up a list of ranges or prefixes, so each key gets a test of its own.
    let template = Vec::from_iter(parts.iter().map(KeyPart::template)).join(" AND ");
    let constants = Vec::from_iter(keys.iter().map(|key| {
        Vec::from_iter(parts.iter().enumerate().flat_map(|(index, part)| part.constants(text(key, index))))
    }));
    let arrays =
        Vec::from_iter((0..constants[0].len()).map(|index| array(constants.iter().map(|it| &it[index]))));
    let names = list((0..arrays.len()).map(|index| format!("k{index}")));
    let parameters = list((0..arrays.len()).map(|index| format!("${}::text[]", FIRST_KEY_PARAMETER + index)));
    let tests = format!(
        "(SELECT string_agg(format({}, VARIADIC ARRAY[{names}]), ' OR ') FROM unnest({parameters}) k({names}))",
        literal(&template)
    );
    (computed(&tests), arrays)
}

/// Selects the rows whose values are among plain keys.
fn among_keys(parts: &[KeyPart]) -> String {
    let (left, types) =
        (list(parts.iter().map(KeyPart::operand)), Vec::from_iter(parts.iter().map(|part| &part.type_name)));
    let keys = |index| parameter(FIRST_KEY_PARAMETER + index);
    match parts {
        [part] if part.column.ty.dimensions == 0 => format!("{left} = ANY ({}::{}[])", keys(0), types[0]),
        _ => {
            let right = list(types.iter().enumerate().map(|(index, name)| format!("k{index}::{name}")));
            // A typed array is checked as the query is parsed, so an invalid key fails the read before any row is
            // sent. Postgres has no arrays of arrays, so keys that are arrays stay text.
            let element =
                |index: usize| if parts[index].column.ty.dimensions == 0 { types[index] } else { "text" };
            let arrays = list((0..types.len()).map(|index| format!("{}::{}[]", keys(index), element(index))));
            let names = list((0..types.len()).map(|index| format!("k{index}")));
            format!("({left}) IN (SELECT {right} FROM unnest({arrays}) k({names}))")
        }
    }
}

/// The statement gives the table's available columns after one that is NULL, except in a last row, where it holds
/// the receipt. `reader` is the call that `open_reader` returned. With `only`, the other columns are NULL, and the rows
/// are distinct.
pub fn statement(
    schema: &str,
    table: &Table,
    only: Option<&[Column]>,
    condition: &str,
    reader: &str,
) -> String {
    let is_left_out = |column: &Column| only.map_or(column.is_omitted, |only| !only.contains(column));
    let head = if only.is_some() { "DISTINCT NULL::jsonb" } else { "NULL" };
    // The statement itself has the engine's rights, so it names none of the owner's types. The reader prints those.
    let value = |column: &Column| match is_plain(column) {
        _ if is_left_out(column) => "NULL::text".into(),
        true => quote(&column.name),
        false => format!("CASE num_nulls({0}) WHEN 0 THEN concat({0}) END", quote(&column.name)),
    };
    let definition = |column: &Column| match is_plain(column) && !is_left_out(column) {
        true => format!("c{} {}", column.slot, quote(&column.ty.name)),
        false => format!("c{} text", column.slot),
    };
    let values = list(available(table).map(value));
    let definitions = list(available(table).map(definition));
    let outputs = list(available(table).map(|column| format!("c{}", column.slot)));
    let numbers = list(available(table).map(|column| (column.slot + 1).to_string()));
    let nulls = list(available(table).map(|_| "NULL".into()));
    let (name, name_parameter, oid) = (&table.name, parameter(1), table.id.0);
    let query = as_string(&format!(
        "SELECT {head}, {values} FROM {name} t WHERE {condition} \
        UNION ALL SELECT jsonb_build_object('snapshot', pg_current_snapshot()::text, \
            'table', {name_parameter}::regclass::oid::int8, \
            'columns', ARRAY(SELECT attname FROM pg_attribute \
                WHERE attrelid = {name_parameter}::regclass AND attnum IN ({numbers}) ORDER BY attnum)), {nulls}"
    ));
    // This is a loop. Postgres makes each row of `calls` only once the rows of the previous call have been sent.
    format!(
        "WITH RECURSIVE calls(query) AS (VALUES ({schema}.begin_read({oid}, $1, {query})) \
            UNION ALL SELECT NULL FROM calls WHERE {schema}.continue_read()) \
        SELECT {schema}.end_read(receipt, $2), {outputs} FROM calls, {reader} AS part(receipt jsonb, {definitions})"
    )
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}
