//! Tells whether a shape that `import-rls` wrote still says what its tables' policies do.

use std::collections::BTreeMap;

use sv_model::{Policies, TablePolicies};
use sv_query::{Query, Shape};

/// `import-rls` writes a comment that begins so on the line before each shape.
pub(crate) const IMPORTED_MARK: &str = "# Policies: ";

pub struct Imported {
    /// The [keys](TablePolicies::key) of the tables that the shape reads.
    tables: Vec<String>,
    /// Those of the tables that had row-level security. Earlier releases wrote none.
    pub hashes: Option<BTreeMap<String, String>>,
}

impl Imported {
    pub fn new(shape: &Shape, hashes: Option<BTreeMap<String, String>>) -> Imported {
        let tables = Query::parse(shape).map(|query| query.tables()).unwrap_or_default();
        Imported { tables: tables.iter().map(TablePolicies::key).collect(), hashes }
    }

    /// Whether any of its tables has other policies now. With none in the whole database, no row is forbidden.
    pub fn is_stale(&self, policies: &Policies) -> bool {
        let has_changed = |table: &String| match (&self.hashes, policies.get(table)) {
            (Some(hashes), now) => hashes.get(table) != now.map(|it| &it.hash),
            (None, now) => {
                now.is_some_and(|it| it.first_hash.as_ref().is_some_and(|first| *first != it.hash))
            }
        };
        !policies.is_empty() && self.tables.iter().any(has_changed)
    }
}
