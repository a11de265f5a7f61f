//! Adds up an aggregate's differences. How a node divides them into messages may vary, and only their sum may not.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::copy::Rows;

/// No workload's numbers have more digits after the point.
const SCALE: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Totals(BTreeMap<String, Group>);

#[derive(Clone, Debug, Default)]
struct Group {
    value: Value,
    sort_key: Value,
    rows: i64,
    measures: BTreeMap<String, Measure>,
}

/// Each function uses only some of the fields.
#[derive(Clone, Debug, Default)]
struct Measure {
    count: i64,
    /// In units of the last of [`SCALE`] digits.
    sum: i128,
    /// How many values have each scale.
    scales: BTreeMap<String, i64>,
    /// How often each sort key and text comes, if this is a `min` or a `max`.
    values: Option<BTreeMap<(String, String), i64>>,
    end: Option<String>,
}

impl Totals {
    /// Returns `None` if the message is malformed.
    pub fn add(&mut self, message: &Value) -> Option<()> {
        let group = self.0.entry(message["key"].as_str()?.into()).or_default();
        (group.value, group.sort_key) = (message["value"].clone(), message["headers"]["sort_key"].clone());
        group.rows += message["rows"].as_i64()?;
        let mut parts = message["add"].as_object()?.iter();
        parts.try_for_each(|(name, part)| group.measures.entry(name.clone()).or_default().add(part))
    }

    /// Each group's `value` has its `rows` too, and leaves out the aggregates that have no input. Returns `None` if a
    /// `min` or a `max` is not known.
    pub fn rows(&mut self) -> Option<Rows> {
        self.0.values_mut().for_each(|group| group.measures.retain(|_, measure| !measure.is_empty()));
        self.0.retain(|_, group| group.rows != 0 || !group.measures.is_empty());
        let row = |(key, group): (&String, &Group)| {
            let mut value = group.value.clone();
            for (name, measure) in &group.measures {
                value[name] = measure.result()?;
            }
            Some((
                (0, key.clone()),
                json!({ "value": value, "rows": group.rows, "sort_key": group.sort_key }),
            ))
        };
        self.0.iter().map(row).collect()
    }
}

impl Measure {
    fn add(&mut self, part: &Value) -> Option<()> {
        if let Some(sum) = part["sum"].as_str() {
            let (whole, fraction) = sum.split_once('.').unwrap_or((sum, ""));
            self.sum += format!("{whole}{fraction:0<SCALE$}").parse::<i128>().ok()?;
            for (scale, count) in part["counts"].as_object()? {
                *self.scales.entry(scale.clone()).or_default() += count.as_i64()?;
            }
            self.scales.retain(|_, count| *count != 0);
        } else if let Some(values) = part["values"].as_array() {
            self.count += part["count"].as_i64()?;
            let ours = self.values.get_or_insert_default();
            for it in values {
                *ours.entry((it[0].as_str()?.into(), it[1].as_str()?.into())).or_default() +=
                    it[2].as_i64()?;
            }
            self.end = self.end.take().into_iter().chain(part["end"].as_str().map(String::from)).min();
        } else {
            self.count += part.as_i64()?;
        }
        Some(())
    }

    fn is_empty(&self) -> bool {
        self.count == 0 && self.sum == 0 && self.scales.is_empty()
    }

    fn result(&self) -> Option<Value> {
        let Some(values) = &self.values else {
            let sum = json!({ "sum": self.sum as f64 / 10f64.powi(SCALE as i32), "counts": self.scales });
            return Some(if self.sum == 0 && self.scales.is_empty() { self.count.into() } else { sum });
        };
        let ((key, text), _) = values.iter().find(|(_, count)| **count != 0)?;
        self.end.as_ref().is_none_or(|end| key < end).then(|| json!({ "count": self.count, "first": text }))
    }
}
