//! The allow-list of tables.

use std::collections::{BTreeSet, HashSet};

use hyper::StatusCode;
use parking_lot::RwLock;
use sv_model::TableName;
use sv_query::{Query, Shape};

use crate::transport::problem::Problem;

/// The size of the cache of queries that have passed. When it is full it is emptied, and fills again.
const MAX_REMEMBERED: usize = 1 << 16;

pub struct AllowedTables {
    tables: BTreeSet<TableName>,
    /// Hashes of the SQL that has passed, so that a long poll is not parsed each time it comes back.
    passed: RwLock<HashSet<blake3::Hash>>,
}

impl AllowedTables {
    pub fn new(tables: BTreeSet<TableName>) -> AllowedTables {
        AllowedTables { tables, passed: RwLock::default() }
    }

    pub fn check(&self, shape: &Shape) -> Result<(), Problem> {
        shape.relations.iter().try_for_each(|related| self.check(&related.shape))?;
        shape.joined().try_for_each(|(_, joined)| self.check(&joined.shape))?;
        let sql = blake3::Hasher::new()
            .update(&shape.table.len().to_le_bytes())
            .update(shape.table.as_bytes())
            .update(shape.filter.as_deref().unwrap_or_default().as_bytes())
            .finalize();
        if self.passed.read().contains(&sql) {
            return Ok(());
        }
        if let Some(table) = Query::parse(shape)?.tables().iter().find(|table| !self.tables.contains(table)) {
            return Err(Problem::other(StatusCode::FORBIDDEN, format!("{table} is not in --allow-table")));
        }
        let mut passed = self.passed.write();
        if passed.len() >= MAX_REMEMBERED {
            passed.clear();
        }
        passed.insert(sql);
        Ok(())
    }
}
