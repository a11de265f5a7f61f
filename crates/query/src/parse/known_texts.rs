//! Parses each text of a filter once. An application has few, and asks for them with ever new values.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use sqlparser::ast::Expr;

use super::{Checked, expression_of, tokens};

/// Copying a tree recurses as deep as the tree is, so only small ones are kept.
const MOST_TOKENS: usize = 128;
const MOST_BYTES: usize = 1024;
/// With this many, all are forgotten.
const MOST_TEXTS: usize = 256;

static KNOWN: RwLock<BTreeMap<Box<str>, Box<Expr>>> = RwLock::new(BTreeMap::new());

pub fn syntax(text: &str) -> Checked<Expr> {
    if let Some(known) = KNOWN.read().unwrap_or_else(PoisonError::into_inner).get(text) {
        return Ok(Expr::clone(known));
    }
    let tokens = tokens::screened(tokens::split(text)?)?;
    let is_small = tokens.len() <= MOST_TOKENS && text.len() <= MOST_BYTES;
    let syntax = expression_of(tokens)?;
    if is_small {
        let mut known = KNOWN.write().unwrap_or_else(PoisonError::into_inner);
        if known.len() == MOST_TEXTS {
            known.clear();
        }
        known.insert(text.into(), Box::new(syntax.clone()));
    }
    Ok(syntax)
}
