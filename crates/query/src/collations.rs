//! What binding needs to know about collations, beyond what the catalog says of each column.
//!
//! Finding out how the source sorts takes I/O. So binding uses what its caller already knows, and otherwise says
//! which collation it is [missing](Collations::into_missing). The caller finds that out, and binds again.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::Collation;
use sv_model::collation::CollationId;
use sv_model::value::TextOrder;

use crate::parse::Checked;

/// A collation that a query uses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CollationChoice {
    Source(CollationId),
    /// The engine's own order, which a query names as `sharedview.unicode`.
    Unicode,
}

#[derive(Clone, Debug)]
pub struct KnownCollation {
    pub collation: Collation,
    /// The order, or the reason why this node cannot sort in it.
    pub order: Result<TextOrder, String>,
}

pub type KnownCollations = Arc<BTreeMap<CollationChoice, KnownCollation>>;

/// The collations that are known for one attempt at binding, and a record of what that attempt lacked.
#[derive(Default)]
pub struct Collations {
    known: KnownCollations,
    missing: OnceCell<CollationChoice>,
    met_unproven_order: Cell<bool>,
    used_report: Cell<bool>,
}

impl Collations {
    pub fn new(known: KnownCollations) -> Collations {
        Collations { known, ..Collations::default() }
    }

    /// A collation that binding wanted and did not have. If there is one, its result must be discarded.
    pub fn into_missing(self) -> Option<CollationChoice> {
        self.missing.into_inner()
    }

    /// Whether binding wanted an order that this node cannot reproduce, although another node might.
    pub fn met_unproven_order(&self) -> bool {
        self.met_unproven_order.get()
    }

    /// Whether binding has relied on anything that the source reported.
    pub(crate) fn used_report(&self) -> bool {
        self.used_report.get()
    }

    /// Runs a part of binding that has something else to use if its order is refused.
    pub(crate) fn optionally<T>(&self, bind: impl FnOnce() -> Checked<T>) -> Option<T> {
        let before = self.met_unproven_order.get();
        bind().inspect_err(|_| self.met_unproven_order.set(before)).ok()
    }

    pub(crate) fn get(&self, choice: &CollationChoice) -> Checked<&KnownCollation> {
        self.used_report.set(self.used_report.get() || *choice != CollationChoice::Unicode);
        self.known.get(choice).ok_or_else(|| {
            self.missing.get_or_init(|| choice.clone());
            "the collation is not known".into()
        })
    }

    pub(crate) fn order(&self, choice: &CollationChoice) -> Checked<TextOrder> {
        let KnownCollation { collation, order } = self.get(choice)?;
        order.clone().map_err(|reason| {
            self.met_unproven_order.set(true);
            format!(
                "text cannot be ordered exactly as in the collation {}: {reason}. Or add COLLATE \"C\" to order by \
                code point, or COLLATE sharedview.unicode for the engine's own alphabetical order, which an \
                operator can make the default with --text-order unicode",
                collation.order
            )
        })
    }
}
