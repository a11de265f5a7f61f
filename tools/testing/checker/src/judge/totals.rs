//! Adds up an aggregate's messages, and compares the totals with those of the oracle's rows.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Kind;
use super::stream::{Verdict, require};
use crate::oracle::{Row, Step};
use crate::{Position, Query};

/// What a message adds to each of the aggregates that [`Query::grouped`] asks for.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Added {
    count: i64,
    sum: Option<Sum>,
    min: Option<Least>,
}

#[derive(Debug, Deserialize)]
struct Sum {
    sum: String,
    counts: BTreeMap<String, i64>,
}

#[derive(Debug, Deserialize)]
struct Least {
    count: i64,
    values: Vec<(String, String, i64)>,
    end: Option<String>,
}

#[derive(Debug, Default)]
struct Group {
    /// The rows, the values as each of the three functions counts them, and their sum.
    numbers: [i64; 5],
    /// By sort key and value.
    values: BTreeMap<(String, i64), i64>,
    end: Option<String>,
}

#[derive(Default)]
pub(super) struct Totals<'a> {
    groups: BTreeMap<Option<String>, Group>,
    expected: BTreeMap<&'a str, Option<&'a Row>>,
    has_changed: bool,
}

fn number(text: &str) -> Result<i64, (Kind, String)> {
    text.parse().map_err(|_| (Kind::Protocol, format!("{text} is not an integer")))
}

impl<'a> Totals<'a> {
    pub fn add(&mut self, group: Option<String>, rows: i64, Added { count, sum, min }: &Added) -> Verdict {
        self.has_changed = true;
        let Group { numbers, values, end } = self.groups.entry(group).or_default();
        (numbers[0], numbers[1]) = (numbers[0] + rows, numbers[1] + count);
        if let Some(Sum { sum, counts }) = sum {
            (numbers[2], numbers[4]) =
                (numbers[2] + counts.get("0").unwrap_or(&0), numbers[4] + number(sum)?);
        }
        if let Some(least) = min {
            (numbers[3], *end) =
                (numbers[3] + least.count, end.take().into_iter().chain(least.end.clone()).min());
            for (key, text, count) in &least.values {
                *values.entry((key.clone(), number(text)?)).or_default() += count;
            }
            values.retain(|(key, _), count| *count != 0 && end.as_ref().is_none_or(|end| key < end));
        }
        Ok(())
    }

    /// Takes the oracle's rows through some more steps, to a position at which the client is up to date.
    pub fn compare(&mut self, query: &Query, steps: &'a [Step], position: Position) -> Verdict {
        if !std::mem::take(&mut self.has_changed) && steps.is_empty() {
            return Ok(());
        }
        let (by, of) = query.grouped.as_ref().expect("it is an aggregate");
        self.expected
            .extend(steps.iter().flat_map(|it| &it.changes).map(|(key, row)| (&key[..], row.as_deref())));
        let mut expected =
            BTreeMap::from_iter(self.groups.keys().map(|group| (group.clone(), (0, Vec::new()))));
        for row in self.expected.values().flatten() {
            let cell =
                |wanted| row.returned_by(query).find(|(name, _)| *name == wanted).and_then(|it| it.1.clone());
            let (rows, values) = expected.entry(cell(by)).or_default();
            *rows += 1;
            values.extend(cell(of).as_deref().map(number).transpose()?);
        }
        for (name, (rows, mut values)) in expected {
            values.sort_unstable();
            let (group, count) = (self.groups.entry(name.clone()).or_default(), values.len() as i64);
            let listed = group.values.iter().map(|((_, value), count)| (*value, *count));
            let known = if group.end.is_some() { group.values.len() } else { usize::MAX };
            let least = values.chunk_by(i64::eq).map(|same| (same[0], same.len() as i64)).take(known);
            require!(
                group.numbers == [rows, count, count, count, values.iter().sum()] && listed.eq(least),
                WrongState,
                "at {position}, {name:?} is {group:?}, and should have {rows} rows with {values:?}"
            );
        }
        Ok(())
    }
}
