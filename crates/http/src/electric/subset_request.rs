//! Parses a request for a subset. A GET gives its parts as `subset__where` and so on, and a POST as JSON.

use std::collections::BTreeMap;

use hyper::header::HeaderValue;
use serde_json::Value;
use serde_json::value::RawValue;
use sv_query::Subset;
use sv_serve::Handle;

use crate::access::misspellings;
use crate::electric::start::Step;
use crate::transport::problem::Problem;

/// The client also sends `where_expr` and `order_by_expr`, which say the same as trees.
const PARTS: [&str; 5] = ["where", "params", "order_by", "limit", "offset"];

type Fields<'a> = BTreeMap<String, &'a RawValue>;

pub struct SubsetRequest {
    pub subset: Subset,
    /// The client's handle and offset, as it wrote them. They need not be ours.
    pub handle: Option<HeaderValue>,
    pub offset: HeaderValue,
    /// What to do if the client wants only changes, and has no offset yet.
    pub step: Step,
    /// The client's `expired_handle`, whatever its note.
    pub expired: Option<Handle>,
}

/// The parts of a subset that a request has given.
#[derive(Debug, Default)]
pub struct SubsetParts(Option<BTreeMap<&'static str, Value>>);

pub fn invalid(part: &str, message: &str) -> Problem {
    Problem::invalid("subset", format!("{part}: {message}"))
}

impl SubsetParts {
    /// A part that is given twice is refused, so that a body cannot override what a proxy has put in the URL.
    pub fn add(&mut self, name: &str, value: Value) -> Result<(), Problem> {
        let parts = self.0.get_or_insert_default();
        let Some(name) = PARTS.into_iter().find(|part| *part == name) else {
            let refuse = |meant| Err(invalid(meant, &misspellings::advice(name, meant)));
            return misspellings::meant(name, &PARTS).map_or(Ok(()), refuse);
        };
        if value.is_null() {
            return Ok(());
        }
        parts.insert(name, value).map_or(Ok(()), |_| Err(invalid(name, "it is given twice: send it once")))
    }

    /// An empty body asks for nothing, and `{}` for every row. As in Electric, the parts may be under `subset`.
    pub fn add_body(&mut self, body: &[u8]) -> Result<(), Problem> {
        if body.is_empty() {
            return Ok(());
        }
        let malformed = |_| invalid("body", "it must be a JSON object");
        let mut object: Fields = serde_json::from_slice(body).map_err(malformed)?;
        if let Some(inner) = object.remove("subset").filter(|inner| inner.get().starts_with('{')) {
            object = serde_json::from_str(inner.get()).map_err(malformed)?;
        }
        self.0.get_or_insert_default();
        object.into_iter().try_for_each(|(name, json)| {
            // Parameters stay text, as in a URL, since a `Value` rounds numbers.
            let value = if name == "params" && json.get().starts_with(['{', '[']) {
                json.get().into()
            } else {
                serde_json::from_str(json.get()).map_err(malformed)?
            };
            self.add(&name, value)
        })
    }

    /// Returns `None` if the request is not for a subset.
    pub fn into_subset(self, queryable_columns: Option<String>) -> Result<Option<Subset>, Problem> {
        let Some(mut parts) = self.0 else { return Ok(None) };
        let mut text = |name| match parts.remove(name) {
            None => Ok(None),
            Some(Value::String(text)) => Ok(Some(text).filter(|text| !text.trim_ascii().is_empty())),
            Some(_) => Err(invalid(name, "it must be a string")),
        };
        let (filter, order_by) = (text("where")?, text("order_by")?);
        let mut count = |name| {
            let count = parts.remove(name).map(|value| scalar(value)?.parse::<u64>().ok());
            count.map(|count| count.ok_or_else(|| invalid(name, "it must be a whole number"))).transpose()
        };
        let (limit, offset) = (count("limit")?, count("offset")?.unwrap_or(0));
        if order_by.is_none() && (limit.is_some() || offset > 0) {
            return Err(invalid("order_by", "a limit or an offset needs one, to say which rows come first"));
        }
        let advice = || invalid("params", r#"write them as JSON, such as {"1":"7","2":"open"}"#);
        let params = parts.remove("params").map_or(Some(BTreeMap::new()), params).ok_or_else(advice)?;
        Ok(Some(Subset { filter, params, order_by, limit, offset, queryable_columns }))
    }
}

/// Reads the text of an object whose names are numbers, or of a list.
fn params(value: Value) -> Option<BTreeMap<u32, String>> {
    let text = value.as_str()?;
    if let Ok(listed) = serde_json::from_str::<Vec<&RawValue>>(text) {
        return (1..).zip(listed).map(|(number, it)| Some((number, param(it)?))).collect();
    }
    let named: Fields = serde_json::from_str(text).ok()?;
    named.into_iter().map(|(name, it)| name.parse().ok().zip(param(it))).collect()
}

/// A number is taken as it was written.
fn param(json: &RawValue) -> Option<String> {
    let text = json.get();
    if text.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
        return Some(text.to_owned());
    }
    scalar(serde_json::from_str(text).ok()?)
}

fn scalar(value: Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text),
        Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
        Value::Null | Value::Array(_) | Value::Object(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_keeps_every_digit() {
        let (large, fine) = ("123456789012345678901", "0.12345678901234567890");
        for body in [
            format!(r#"{{"params": {{"1": {large}, "2": {fine}, "3": "\u0061", "4": true}}}}"#),
            format!(r#"{{"subset": {{"params": [ {large} , {fine}, "a", true]}}}}"#),
            format!(r#"{{"params": "[{large}, {fine}, \"a\", true]"}}"#),
        ] {
            let mut parts = SubsetParts::default();
            parts.add_body(body.as_bytes()).unwrap();
            let params = parts.into_subset(None).unwrap().unwrap().params;
            assert_eq!(params.values().collect::<Vec<_>>(), [large, fine, "a", "true"], "{body}");
        }
    }
}
