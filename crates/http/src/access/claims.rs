//! The entries of a shape's `params`, and how each turns a token's claim into a value in SQL.

use serde::Deserialize;
use serde_json::Value;
use sv_model::value::{self, Allowance, Ty};
use sv_query::Origin;

/// From here on a float cannot hold every integer.
const ROUNDED: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Where a value comes from.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(try_from = "Written")]
pub enum Param {
    Claim(Claim),
    /// A parameter in the URL, whose value the client is free to choose.
    Request(String),
}

#[derive(Clone, PartialEq)]
pub struct Claim {
    pub name: String,
    /// Without one, it must be a string, an integer or a boolean, or a list of those.
    form: Option<Form>,
    /// Whether a token that lacks it gives NULL, and is not refused.
    is_optional: bool,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Form {
    /// What Postgres's `->>` gives of a `jsonb`.
    Text,
    /// The same of a `json`, which keeps a list or an object as PostgREST wrote it, with no spaces.
    Compact,
    /// What `->` gives.
    Json,
    /// What `jsonb_array_elements_text` gives, as an array.
    Elements,
    /// The same, or a string that is written as an array.
    Array,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    claim: Option<String>,
    request: Option<String>,
    #[serde(rename = "as")]
    form: Option<Form>,
    optional: Option<bool>,
}

impl TryFrom<Written> for Param {
    type Error = &'static str;

    fn try_from(Written { claim, request, form, optional }: Written) -> Result<Param, Self::Error> {
        match (claim, request) {
            (Some(name), None) => Ok(Param::Claim(Claim { name, form, is_optional: optional == Some(true) })),
            (None, Some(name)) if form.is_none() && optional.is_none() => Ok(Param::Request(name)),
            (None, Some(_)) => Err("`as` and `optional` are only for a `claim`"),
            _ => Err("give each of the `params` either a `claim` or a `request`"),
        }
    }
}

/// The token lacks the claim, or has it in a form that the shape cannot take.
pub struct Unusable;

impl Claim {
    /// The claim as a Postgres literal, which is `None` for NULL.
    pub fn read(&self, claims: &Value) -> Result<Option<(String, Origin)>, Unusable> {
        let literal = match (self.form, find(claims, &self.name)) {
            (_, None) | (None | Some(Form::Text | Form::Compact | Form::Array), Some(Value::Null)) => {
                return if self.is_optional { Ok(None) } else { Err(Unusable) };
            }
            (None, Some(Value::Array(items))) if !items.iter().all(is_plain) => return Err(Unusable),
            (None | Some(Form::Elements | Form::Array), Some(Value::Array(items))) => {
                (array(items)?, Origin::ClaimList)
            }
            (Some(Form::Array), Some(Value::String(text))) => (text.clone(), Origin::ClaimList),
            (None, Some(value)) if is_plain(value) => (text(value)?, Origin::Claim),
            (Some(Form::Text), Some(value)) => (text(value)?, Origin::Claim),
            (Some(Form::Compact), Some(value)) if !may_be_rounded(value) => {
                (value.as_str().map_or_else(|| value.to_string(), String::from), Origin::Claim)
            }
            (Some(Form::Json), Some(value)) => (json(value)?, Origin::Claim),
            _ => return Err(Unusable),
        };
        Ok(Some(literal))
    }

    /// The origin of a literal that an operator gives in place of a token.
    pub fn origin_of(&self, literal: &str) -> Origin {
        let is_list =
            literal.starts_with('{') && !matches!(self.form, Some(Form::Text | Form::Compact | Form::Json));
        if is_list { Origin::ClaimList } else { Origin::Claim }
    }
}

/// Finds a claim by its name, or by a JSON pointer. Names are often URLs, so a dot cannot be the separator.
pub fn find<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    if name.starts_with('/') { claims.pointer(name) } else { claims.get(name) }
}

/// The JSON pointer by which [`find`] finds the same claim.
pub fn pointer(name: &str) -> String {
    if name.starts_with('/') {
        name.into()
    } else {
        format!("/{}", name.replace('~', "~0").replace('/', "~1"))
    }
}

fn is_plain(value: &Value) -> bool {
    value.is_string() || value.is_boolean() || value.is_number() && !value.is_f64()
}

/// A large float may be an id that has been rounded to somebody else's.
fn may_be_rounded(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(may_be_rounded),
        Value::Object(fields) => fields.values().any(may_be_rounded),
        _ => value.is_f64() && value.as_f64().is_some_and(|it| it.abs() >= ROUNDED),
    }
}

/// The value as Postgres prints a `jsonb`.
fn json(claim: &Value) -> Result<String, Unusable> {
    let parsed = value::Value::input(&Ty::Jsonb, &claim.to_string(), &Allowance::unlimited());
    let parsed = parsed.ok().filter(|_| !may_be_rounded(claim)).ok_or(Unusable)?;
    parsed.print(&Ty::Jsonb).map(String::from).ok_or(Unusable)
}

fn text(claim: &Value) -> Result<String, Unusable> {
    match claim {
        Value::String(text) => Ok(text.clone()),
        _ if is_plain(claim) => Ok(claim.to_string()),
        _ => json(claim),
    }
}

fn array(items: &[Value]) -> Result<String, Unusable> {
    let quoted = |item: &Value| match item {
        Value::Null => Ok("NULL".into()),
        _ => Ok(format!("\"{}\"", text(item)?.replace('\\', "\\\\").replace('"', "\\\""))),
    };
    Ok(format!("{{{}}}", items.iter().map(quoted).collect::<Result<Vec<_>, Unusable>>()?.join(",")))
}
