//! How many locks a read of a table takes, and how to read it in slices that take fewer.
//!
//! Postgres locks each partition that it cannot skip, with all its indexes, until the statement ends. A *slice* is a range
//! of the first column of the partition key. That column is part of the primary key, so each row is in exactly one slice,
//! whatever becomes of the partitions, and the slices need not be read from one snapshot.

use std::collections::BTreeSet;

use serde::Deserialize;
use sv_model::{KeySpec, Slot, TableId};

use crate::client::{Connection, array, quote};
use crate::error::Result;
use crate::lock_budget::Room;
use crate::read_sql::literal;

/// The answer to `sql/lock_needs.sql`.
#[derive(Deserialize)]
struct Counts {
    table: String,
    room: Room,
    is_partitioned: bool,
    relations: u32,
    own_locks: u32,
    branches: Vec<Branch>,
    key: Option<PartitionKey>,
}

/// One of the table's own partitions, with any that it has in turn.
#[derive(Deserialize)]
struct Branch {
    locks: u32,
    /// As in `FOR VALUES FROM (1) TO (10)`. A child by plain inheritance has none.
    bound: Option<String>,
}

#[derive(Deserialize)]
struct PartitionKey {
    slot: Slot,
    type_name: String,
    collation: Option<String>,
    /// Whether the key has no other column.
    is_whole: bool,
    /// False for partitions by hash.
    is_ordered: bool,
}

#[derive(Clone, Default)]
pub struct Slice {
    /// The most locks that reading it takes.
    pub locks: u32,
    /// Its lowest value, and the next slice's, as SQL.
    from: Option<String>,
    to: Option<String>,
}

impl Slice {
    /// Narrows a condition on the table `t` to this slice of the column.
    pub fn narrow(&self, condition: &str, column: &str) -> String {
        let limits = [(">=", &self.from), ("<", &self.to)];
        let tests = limits.into_iter().filter_map(|(operator, value)| {
            Some(format!(" AND t.{} {operator} {}", quote(column), value.as_ref()?))
        });
        format!("({condition}){}", String::from_iter(tests))
    }
}

pub struct LockNeeds {
    pub table: String,
    pub room: Room,
    pub is_partitioned: bool,
    /// The table and its partitions, without their indexes.
    pub relations: u32,
    /// The locks of a read that skips no partition.
    pub whole: u32,
    /// Together they have every row, and there is at least one.
    pub slices: Vec<Slice>,
    own_locks: u32,
    largest_branch: u32,
    key: Option<PartitionKey>,
}

impl LockNeeds {
    pub async fn count(connection: &mut Connection, table: TableId) -> Result<LockNeeds> {
        let Counts { table, room, is_partitioned, relations, own_locks, branches, key } =
            connection.json(include_str!("../sql/lock_needs.sql"), &[&table.0.to_string()]).await?;
        let whole = own_locks + branches.iter().map(|branch| branch.locks).sum::<u32>();
        let largest_branch = branches.iter().map(|branch| branch.locks).max().unwrap_or(0);
        let mut slices = vec![Slice { locks: whole, ..Slice::default() }];
        if let Some(key) = key.as_ref().filter(|key| key.is_ordered && whole > room.for_a_slice()) {
            let values = sorted_values(connection, key, &branches).await?;
            // No slice skips the default partition. With more columns, a range can reach into the next slice.
            let default = branches.iter().find(|branch| branch.bound.as_deref() == Some("DEFAULT"));
            let shared =
                own_locks + default.map_or(0, |it| it.locks) + u32::from(!key.is_whole) * largest_branch;
            slices = cut(&values, &branches, shared, room.for_a_slice());
        }
        Ok(LockNeeds {
            table,
            room,
            is_partitioned,
            relations,
            whole,
            slices,
            own_locks,
            largest_branch,
            key,
        })
    }

    /// The column of which the slices are ranges.
    pub fn column(&self) -> Option<Slot> {
        self.key.as_ref().map(|key| key.slot)
    }

    /// The slices in which to look for this many keys.
    pub fn slices_for(&self, by: &KeySpec, values: usize) -> Vec<Slice> {
        let is_partition_key = |key: &PartitionKey| {
            key.is_whole && matches!(&by.0[..], [(slot, form)] if *slot == key.slot && form.is_plain())
        };
        if !self.key.as_ref().is_some_and(is_partition_key) {
            return self.slices.clone();
        }
        let locks =
            (self.own_locks as usize + self.largest_branch as usize * values).min(self.whole as usize) as u32;
        match locks <= self.room.for_a_slice() || self.slices.len() == 1 {
            true => vec![Slice { locks, ..Slice::default() }],
            false => self.slices.clone(),
        }
    }
}

/// A value of the column as SQL, or `None` for `MINVALUE`, and the branches that list it or begin at it.
type Value = (Option<String>, Vec<usize>);

async fn sorted_values(
    connection: &mut Connection,
    key: &PartitionKey,
    branches: &[Branch],
) -> Result<Vec<Value>> {
    let (mut texts, mut places, mut lowest) = (Vec::new(), Vec::new(), Vec::new());
    for (place, bound) in
        branches.iter().enumerate().filter_map(|(place, it)| Some((place, it.bound.as_ref()?)))
    {
        lowest.extend(bound.starts_with("FOR VALUES FROM (MINVALUE").then_some(place));
        for text in first_values(bound) {
            texts.push(text);
            places.push(place.to_string());
        }
    }
    let PartitionKey { type_name, collation, .. } = key;
    let collate = collation.as_ref().map_or(String::new(), |name| format!("COLLATE {name}"));
    let sql = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(min(text), array_agg(place)) \
        FROM unnest($1::text[], $2::int[]) it(text, place), LATERAL (SELECT text::{type_name} {collate}) typed(value) \
        GROUP BY value ORDER BY value))"
    );
    let sorted: Vec<(String, Vec<usize>)> = connection.json(&sql, &[&array(texts), &array(places)]).await?;
    let typed =
        sorted.into_iter().map(|(text, places)| (Some(format!("{}::{type_name}", literal(&text))), places));
    Ok([(None, lowest)].into_iter().chain(typed).collect())
}

/// The values of a list, or the first of a range's lower bound. It leaves out `NULL` and `MINVALUE`.
fn first_values(bound: &str) -> Vec<String> {
    let Some((kind, mut rest)) = bound.split_once('(') else { return Vec::new() };
    let mut values = Vec::new();
    loop {
        let mut is_quoted = false;
        let end = rest.find(|letter| {
            is_quoted ^= letter == '\'';
            !is_quoted && matches!(letter, ',' | ')')
        });
        let (value, after) = rest.split_at(end.unwrap_or(rest.len()));
        match value.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')) {
            Some(text) => values.push(text.replace("''", "'")),
            None if matches!(value, "NULL" | "MINVALUE") => {}
            None => values.push(value.into()),
        }
        match after.strip_prefix(", ") {
            Some(more) if kind == "FOR VALUES IN " => rest = more,
            _ => return values,
        }
    }
}

/// Fills each slice up to `most` locks, unless a single value needs more. Every slice takes the `shared` ones.
fn cut(values: &[Value], branches: &[Branch], shared: u32, most: u32) -> Vec<Slice> {
    let (mut slices, mut slice, mut inside) =
        (Vec::new(), Slice { locks: shared, ..Slice::default() }, BTreeSet::new());
    for (value, places) in values {
        let gain = |inside: &BTreeSet<usize>| -> u32 {
            places.iter().filter(|place| !inside.contains(place)).map(|place| branches[*place].locks).sum()
        };
        // Beside a large default partition, more slices would hardly be smaller.
        if gain(&inside) > 0
            && !inside.is_empty()
            && slice.locks + gain(&inside) > most.max(shared + most / 2)
        {
            let next = Slice { locks: shared, from: value.clone(), to: None };
            slices.push(Slice { to: value.clone(), ..std::mem::replace(&mut slice, next) });
            inside.clear();
        }
        slice.locks += gain(&inside);
        inside.extend(places);
    }
    slices.push(slice);
    slices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_values_of_a_bound_are_read_whatever_they_contain() {
        for (bound, values) in [
            ("FOR VALUES FROM ('-5', 1) TO (7, MAXVALUE)", &["-5"][..]),
            ("FOR VALUES FROM (MINVALUE) TO ('2023-01-01')", &[]),
            (
                "FOR VALUES IN (1.5, NULL, 'NULL', 'it''s, (not) over', '')",
                &["1.5", "NULL", "it's, (not) over", ""],
            ),
            ("DEFAULT", &[]),
        ] {
            assert_eq!(first_values(bound), values);
        }
    }
}
