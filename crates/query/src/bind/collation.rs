//! Works out which collation applies to text, and refuses what we cannot do exactly as that collation does.

use sv_model::{Collation, Column, TypeKind};

use super::{Binder, Typed};
use crate::parse::Checked;
use crate::value::Ty;
use crate::value::text::{self, Casing};

/// The collations that Postgres might derive for an expression. No candidates means the database's default.
/// An operation is accepted only if every candidate gives the same answer, so we never need to know which
/// would win.
#[derive(Clone, Default)]
pub struct Derivation {
    candidates: Vec<Collation>,
    is_explicit: bool,
}

impl Derivation {
    pub fn of(collation: &Collation) -> Derivation {
        Derivation { candidates: vec![collation.clone()], is_explicit: false }
    }

    /// The derivation of an expression with `COLLATE "C"`, which overrides any other.
    pub fn explicit() -> Derivation {
        let c = Collation { provider: 'c', order: "C".into(), case: "C".into(), deterministic: true };
        Derivation { candidates: vec![c], is_explicit: true }
    }

    pub fn among<'a>(operands: impl IntoIterator<Item = &'a Typed>) -> Derivation {
        let mut merged = Derivation::default();
        for operand in operands {
            if operand.collation.is_explicit {
                return operand.collation.clone();
            }
            for candidate in &operand.collation.candidates {
                if !merged.candidates.contains(candidate) {
                    merged.candidates.push(candidate.clone());
                }
            }
        }
        merged
    }

    /// Refuses a nondeterministic collation, in which different bytes can be equal. A database's default is
    /// never one.
    pub fn check_deterministic(&self) -> Checked<()> {
        match self.candidates.iter().find(|collation| !collation.deterministic) {
            Some(collation) => Err(format!(
                "comparing text in the nondeterministic collation {} is not supported: add COLLATE \"C\"",
                collation.order
            )),
            None => Ok(()),
        }
    }
}

impl Binder<'_> {
    fn candidates(&self, derivation: &Derivation) -> Checked<Vec<Collation>> {
        if !derivation.candidates.is_empty() {
            return Ok(derivation.candidates.clone());
        }
        // The catalog gives the default to every column whose type has no collation.
        let has_none = |column: &&Column| {
            let ty = Ty::of(&column.ty);
            !ty.element().is_text() && column.ty.kind != TypeKind::Other && column.ty.name != "name"
        };
        let default = self.columns().find(has_none).map(|column| vec![column.collation.clone()]);
        default.ok_or_else(|| {
            "the collation of text that comes from no column is not known: add COLLATE \"C\"".into()
        })
    }

    /// Refuses the operation `what` unless the database's encoding is UTF-8, or one for which `agrees` says
    /// that the answer is the same. The engine always sees text as UTF-8.
    pub fn check_encoding(&self, what: &str, agrees: impl Fn(&str) -> bool) -> Checked<()> {
        match self.columns().next().map(|column| column.collation.case_and_encoding().1) {
            Some(encoding) if encoding != "UTF8" && !agrees(encoding) => {
                Err(format!("{what} is not supported in the encoding {encoding}: use a UTF8 database"))
            }
            _ => Ok(()),
        }
    }

    /// Refuses an operation that counts characters in `SQL_ASCII`, where Postgres counts bytes.
    pub fn check_counting(&self, what: &str) -> Checked<()> {
        self.check_encoding(what, |encoding| encoding != "SQL_ASCII")
    }

    pub fn check_order(&self, derivation: &Derivation) -> Checked<()> {
        self.check_encoding("ordering text", |encoding| matches!(encoding, "LATIN1" | "SQL_ASCII"))?;
        match self.candidates(derivation)?.iter().find(|collation| !text::orders_by_bytes(collation)) {
            Some(collation) => Err(format!(
                "ordering text in the collation {} is not supported: add COLLATE \"C\"",
                collation.order
            )),
            None => Ok(()),
        }
    }

    pub fn casing(&self, derivation: &Derivation) -> Checked<Casing> {
        let candidates = self.candidates(derivation)?;
        let casing = Casing::of(&candidates[0]);
        casing.filter(|_| candidates.iter().all(|other| Casing::of(other) == casing)).ok_or_else(|| {
            let locales: Vec<&str> = candidates.iter().map(|collation| &*collation.case).collect();
            format!("upper and lower case in {} are not supported: add COLLATE \"C\"", locales.join(" with "))
        })
    }
}
