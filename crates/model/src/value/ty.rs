//! The types that a filter can compute with, and how Postgres picks one for two that differ.

use std::fmt;
use std::sync::Arc;

use crate::{KeyForm, Type, TypeKind};
use serde::{Deserialize, Serialize};

/// A type in a filter. The numeric types, and the date and timestamp types, are in the order in which
/// Postgres widens them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ty {
    /// A quoted constant or a parameter, which takes its type from where it is used.
    Unknown,
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Text,
    Varchar,
    Char,
    Uuid,
    Date,
    Timestamp,
    Timestamptz,
    Time,
    Interval,
    Jsonb,
    Enum(Arc<Enum>),
    Array(Box<Ty>),
    /// Any other type, by its name. Its values can only be tested for NULL.
    Opaque(String),
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Enum {
    pub oid: u32,
    /// The name and the labels are left out of digests, so that a new label invalidates only the plans that
    /// order by it.
    #[serde(skip)]
    pub name: String,
    #[serde(skip)]
    pub labels: Vec<String>,
}

/// Each type's name in the catalog, and its other names in SQL.
const NAMES: [(Ty, &[&str]); 17] = [
    (Ty::Bool, &["bool", "boolean"]),
    (Ty::Int2, &["int2", "smallint"]),
    (Ty::Int4, &["int4", "int", "integer"]),
    (Ty::Int8, &["int8", "bigint"]),
    (Ty::Numeric, &["numeric", "decimal"]),
    (Ty::Float4, &["float4", "real"]),
    (Ty::Float8, &["float8", "float", "double precision"]),
    (Ty::Text, &["text"]),
    (Ty::Varchar, &["varchar", "character varying"]),
    (Ty::Char, &["bpchar"]),
    (Ty::Uuid, &["uuid"]),
    (Ty::Date, &["date"]),
    (Ty::Timestamp, &["timestamp", "timestamp without time zone"]),
    (Ty::Timestamptz, &["timestamptz", "timestamp with time zone"]),
    (Ty::Time, &["time", "time without time zone"]),
    (Ty::Interval, &["interval"]),
    (Ty::Jsonb, &["jsonb"]),
];

impl Ty {
    pub fn builtin(name: &str) -> Option<Ty> {
        NAMES.iter().find(|(_, names)| names.contains(&name)).map(|(ty, _)| ty.clone())
    }

    pub fn of(ty: &Type) -> Ty {
        let element = match &ty.kind {
            TypeKind::Builtin => Ty::builtin(&ty.name),
            TypeKind::Enum(labels) => {
                Some(Ty::Enum(Arc::new(Enum { oid: ty.oid, name: ty.name.clone(), labels: labels.clone() })))
            }
            TypeKind::Other | TypeKind::Composite | TypeKind::Reference => None,
        };
        match (element, ty.dimensions) {
            (Some(element), 0) => element,
            (Some(element), _) => element.array(),
            (None, 0) => Ty::Opaque(ty.name.clone()),
            (None, _) => Ty::Opaque(format!("{}[]", ty.name)),
        }
    }

    pub fn array(self) -> Ty {
        Ty::Array(Box::new(self))
    }

    /// Returns the type of an array's elements, or the type itself if it is not an array.
    pub fn element(&self) -> &Ty {
        if let Ty::Array(element) = self { element } else { self }
    }

    pub fn is_array(&self) -> bool {
        matches!(self, Ty::Array(_))
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Ty::Int2 | Ty::Int4 | Ty::Int8)
    }

    pub fn is_exact(&self) -> bool {
        self.is_integer() || *self == Ty::Numeric
    }

    pub fn is_float(&self) -> bool {
        matches!(self, Ty::Float4 | Ty::Float8)
    }

    pub fn is_number(&self) -> bool {
        self.is_exact() || self.is_float()
    }

    pub fn is_text(&self) -> bool {
        matches!(self, Ty::Text | Ty::Varchar | Ty::Char)
    }

    pub fn is_instant(&self) -> bool {
        matches!(self, Ty::Date | Ty::Timestamp | Ty::Timestamptz)
    }

    /// Returns how values of this type become keys. It is `None` if equal values can print differently in
    /// ways that no [`KeyForm`] undoes.
    pub fn key_form(&self) -> Option<KeyForm> {
        match self {
            Ty::Numeric => Some(KeyForm::Numeric),
            Ty::Float4 | Ty::Float8 => Some(KeyForm::Float),
            Ty::Char => Some(KeyForm::Padded),
            Ty::Unknown | Ty::Interval | Ty::Jsonb | Ty::Array(_) | Ty::Opaque(_) => None,
            _ => Some(KeyForm::Verbatim),
        }
    }

    /// Whether we print its values exactly as Postgres does, and so can make their keys. Postgres's
    /// shortest floats differ from Rust's in rare last digits.
    pub fn prints_exactly(&self) -> bool {
        self.key_form().is_some() && !self.is_float()
    }

    /// The type of a list that holds both, as in `coalesce`, `ARRAY[…]` and `IN (…)`.
    pub fn common(&self, other: &Ty) -> Option<Ty> {
        match (self, other) {
            (Ty::Unknown, known) | (known, Ty::Unknown) => Some(known.clone()),
            (Ty::Array(a), Ty::Array(b)) => a.common(b).map(Ty::array),
            (a, b) if a == b || (a.is_text() && b.is_text()) => Some(a.clone()),
            (a, b) if (a.is_number() && b.is_number()) || (a.is_instant() && b.is_instant()) => {
                Some(a.max(b).clone())
            }
            _ => None,
        }
    }

    /// The type to which an operator converts operands of these two types.
    pub fn operand(&self, other: &Ty) -> Option<Ty> {
        match (self, other) {
            (Ty::Unknown, Ty::Unknown) => Some(Ty::Text),
            (Ty::Unknown, known) | (known, Ty::Unknown) => Some(known.clone()),
            (a, b) if a == b => Some(a.clone()),
            (Ty::Char, Ty::Varchar) | (Ty::Varchar, Ty::Char) => Some(Ty::Char),
            (a, b) if a.is_text() && b.is_text() => Some(Ty::Text),
            (Ty::Array(_), _) => None,
            (a, b) => a.common(b).map(|ty| if ty.is_float() { Ty::Float8 } else { ty }),
        }
    }
}

impl fmt::Display for Ty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Ty::Enum(ty) => f.write_str(&ty.name),
            Ty::Array(element) => write!(f, "{element}[]"),
            Ty::Opaque(name) => f.write_str(name),
            _ => {
                f.write_str(NAMES.iter().find(|(ty, _)| ty == self).map_or("unknown", |(_, names)| names[0]))
            }
        }
    }
}
