//! Stand-ins for parameters, so that a named shape can be planned before any user has asked for it.
//!
//! A parameter that is in [`Shape::origins`](crate::Shape::origins) and has no value gets an example of whatever type
//! it is used as. A NULL would not do, since the planner knows that it equals nothing.

use crate::QueryError;
use crate::value::Ty;

/// The text of such a parameter until it has a type. No real value has a zero byte.
pub(crate) const UNGIVEN: &str = "\0";
/// How the message begins if working out a constant fails.
pub(crate) const NO_VALUE: &str = "a constant in the filter has no value";

pub(crate) fn example(ty: &Ty) -> String {
    match ty {
        Ty::Uuid => "00000000-0000-0000-0000-000000000001".into(),
        // Policies often cast a claim's text, and this can be both a number and a `uuid`.
        Ty::Text => format!("{:032}", 1),
        Ty::Date | Ty::Timestamp | Ty::Timestamptz => "2000-01-01".into(),
        Ty::Time => "00:00:00".into(),
        Ty::Interval => "1 day".into(),
        Ty::Jsonb => r#"{"a": 1}"#.into(),
        Ty::Enum(it) => it.labels.first().cloned().unwrap_or_default(),
        Ty::Array(element) => {
            format!("{{\"{}\"}}", example(element).replace('\\', "\\\\").replace('"', "\\\""))
        }
        _ => "1".into(),
    }
}

impl QueryError {
    /// Whether real values might pass where examples have failed, as in `split_part($1, '|', 2)::int`.
    pub fn may_be_due_to_examples(&self) -> bool {
        self.message.contains(NO_VALUE) || self.message.contains(UNGIVEN)
    }
}
