//! What the catalog knows of row-level security. The engine applies no policy, but it refuses a named shape that was
//! imported from policies which have changed since.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, TableName};

/// The `first_hash` of a table that was synced before it had row-level security.
const NO_HASH: &str = "none";

/// It has each table with row-level security, under its [key](TablePolicies::key).
pub type Policies = BTreeMap<String, TablePolicies>;

/// The oid and the [stamp](TablePolicies::stamp) that each such table has in the database.
pub type PolicyStamps = BTreeMap<TableName, (u32, String)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TablePolicies {
    /// A hash of the text of the table's policies for reading, and of the functions that they call. Every database with the
    /// same schema has the same. It is empty from a change until the leader has read the policies again.
    pub hash: String,
    /// The oids of the table and of those functions.
    pub objects: Vec<u32>,
    /// A hash of how this database stores those. It takes no lock to read, and shows when `hash` must be computed again.
    pub stamp: String,
    /// What `hash` was when the table was first synced. Shapes that were imported without hashes go by it.
    pub first_hash: Option<String>,
}

impl TablePolicies {
    /// Has the table's imported shapes refused until its policies have been read again.
    pub fn doubt(&mut self) {
        (self.hash, self.stamp) = Default::default();
    }

    /// The table's name as a file of shapes has it under `policies`.
    pub fn key(TableName { schema, name }: &TableName) -> String {
        format!("{schema}.{name}")
    }
}

impl Catalog {
    /// Doubts the policies of every table whose stamp is not among these.
    pub fn doubt_policies_unlike(&mut self, stamps: &PolicyStamps) {
        let mut all = Policies::clone(&self.policies);
        all.values_mut().for_each(TablePolicies::doubt);
        for (table, (id, stamp)) in stamps {
            let key = TablePolicies::key(table);
            let known = self.policies.get(&key).cloned().unwrap_or_else(|| self.unread_policies(table, *id));
            if known.stamp == *stamp || !all.contains_key(&key) {
                all.insert(key, known);
            }
        }
        self.policies = Arc::new(all);
    }

    /// What is known of a table's policies before the leader has read them.
    pub fn unread_policies(&self, table: &TableName, id: u32) -> TablePolicies {
        let first_hash = self.first_policies_hash(table).map(String::from);
        TablePolicies { objects: vec![id], first_hash, ..TablePolicies::default() }
    }

    /// The table's [`TablePolicies::first_hash`], if it has one, or is synced without row-level security.
    pub fn first_policies_hash(&self, table: &TableName) -> Option<&str> {
        let known = self.policies.get(&TablePolicies::key(table)).and_then(|it| it.first_hash.as_deref());
        known.or(self.table_named(table).filter(|it| !it.row_security).map(|_| NO_HASH))
    }
}
