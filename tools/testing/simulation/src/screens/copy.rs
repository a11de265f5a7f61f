//! What a client holds of one query, and what each message does to that.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::{Value, json};

use super::totals::Totals;

/// By the number of the relation, and the key. Each has a `value`, and perhaps a `sort_key`.
pub type Rows = BTreeMap<(u64, String), Value>;

#[derive(Clone, Debug, Default)]
pub struct Copy {
    pub query: usize,
    pub handle: String,
    pub offset: String,
    pub position: u64,
    pub schema: Arc<Value>,
    pub rows: Arc<Rows>,
    /// An aggregate's rows are made from these.
    totals: Option<Totals>,
}

/// The position that an offset begins with.
pub fn position_of(offset: &str) -> Result<u64, String> {
    let digits = offset.split('_').next().and_then(|digits| digits.parse().ok());
    digits.ok_or_else(|| format!("Protocol: `{offset}` is no offset"))
}

impl Copy {
    pub fn empty(query: usize, schema: Value) -> Copy {
        let mut columns = schema.as_object().into_iter().flat_map(|columns| columns.values());
        let totals = columns.any(|column| column["aggregate"].is_string()).then(Totals::default);
        Copy { query, schema: schema.into(), totals, ..Copy::default() }
    }

    pub fn is_aggregate(&self) -> bool {
        self.totals.is_some()
    }

    pub fn at(self, handle: &str, offset: String) -> Result<Copy, String> {
        Ok(Copy { handle: handle.into(), position: position_of(&offset)?, offset, ..self })
    }

    /// Returns `None` if an aggregate has run out of the values of a `min` or a `max`, and so must be synced again.
    pub fn with(mut self, messages: &[Value]) -> Result<Option<Copy>, String> {
        let changes = messages.iter().filter(|message| message["headers"]["control"] != "relations");
        for message in changes {
            let applied = match &mut self.totals {
                Some(totals) => totals.add(message),
                None => apply(Arc::make_mut(&mut self.rows), message),
            };
            applied.ok_or_else(|| format!("Protocol: {message} does not fit the rows at {}", self.offset))?;
        }
        if let Some(totals) = self.totals.as_mut().filter(|_| !messages.is_empty()) {
            let Some(rows) = totals.rows() else { return Ok(None) };
            self.rows = rows.into();
        }
        Ok(Some(self))
    }
}

fn apply(rows: &mut Rows, message: &Value) -> Option<()> {
    let (headers, value) = (&message["headers"], message["value"].as_object()?);
    let key = (headers["related"].as_u64().unwrap_or(0), message["key"].as_str()?.to_owned());
    let row = match (headers["operation"].as_str()?, rows.contains_key(&key)) {
        ("insert", false) => rows.entry(key).or_insert(json!({ "value": {} })),
        ("update", true) => rows.get_mut(&key)?,
        ("delete", true) => return rows.remove(&key).map(drop),
        _ => return None,
    };
    row["value"].as_object_mut()?.extend(value.clone());
    if let Some(sort_key) = headers.get("sort_key") {
        row["sort_key"] = sort_key.clone();
    }
    Some(())
}
