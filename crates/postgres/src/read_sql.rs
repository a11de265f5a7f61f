//! The text of a fill's statement.
//!
//! The query for the rows is a string inside the statement, because it is planned and run by a function that has
//! the rights of the table's reader. Keys are still bound as parameters, and Postgres quotes them into that string.
//! `$1` is the table's name, `$2` is the slot's, and from `$3` on there is an array of keys for each key column.

use sv_model::{Column, Table, TypeKind};

use crate::client::quote;
use crate::decoder::available;

const FIRST_KEY_PARAMETER: usize = 3;

/// Stands in the query for one of the statement's parameters. No name in Postgres can contain a zero byte.
fn parameter(number: usize) -> String {
    format!("\0${number}\0")
}

/// The SQL expression whose value is the query, with its parameters filled in.
fn as_string(query: &str) -> String {
    let piece = |(index, piece): (usize, &str)| match index % 2 {
        0 => format!("'{}'", piece.replace('\'', "''")),
        _ => format!("quote_literal({piece}::text)"),
    };
    query.split('\0').enumerate().map(piece).collect::<Vec<_>>().join(" || ")
}

fn is_plain(column: &Column) -> bool {
    column.ty.kind == TypeKind::Builtin && column.ty.dimensions == 0
}

/// Selects the rows whose values in `columns`, of which there is at least one, are among the keys.
pub fn condition(columns: &[Column], types: &[String]) -> String {
    // The cast is free, and lets a domain over an enum be compared.
    let left = |(column, name): (&Column, &String)| match is_plain(column) {
        true => format!("t.{}", quote(&column.name)),
        false => format!("t.{}::{name}", quote(&column.name)),
    };
    let left = list(columns.iter().zip(types).map(left));
    let keys = |index| parameter(FIRST_KEY_PARAMETER + index);
    match columns {
        [column] if column.ty.dimensions == 0 => format!("{left} = ANY ({}::{}[])", keys(0), types[0]),
        _ => {
            let right = list(types.iter().enumerate().map(|(index, name)| format!("k{index}::{name}")));
            // A typed array is checked as the query is parsed, so an invalid key fails the read before any row is
            // sent. Postgres has no arrays of arrays, so keys that are arrays stay text.
            let element =
                |index: usize| if columns[index].ty.dimensions == 0 { &*types[index] } else { "text" };
            let arrays = list((0..types.len()).map(|index| format!("{}::{}[]", keys(index), element(index))));
            let names = list((0..types.len()).map(|index| format!("k{index}")));
            format!("({left}) IN (SELECT {right} FROM unnest({arrays}) k({names}))")
        }
    }
}

/// The statement gives the table's available columns after one that is NULL, except in a last row, where it holds
/// the receipt. `reader` is the call that `open_reader` returned.
pub fn statement(schema: &str, table: &Table, condition: &str, reader: &str) -> String {
    // The statement itself has the engine's rights, so it names none of the owner's types. The reader prints those.
    let value = |column: &Column| match is_plain(column) {
        true => quote(&column.name),
        false => format!("CASE num_nulls({0}) WHEN 0 THEN concat({0}) END", quote(&column.name)),
    };
    let definition = |column: &Column| match is_plain(column) {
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
        "SELECT NULL, {values} FROM {name} t WHERE {condition} \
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
