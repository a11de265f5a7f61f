//! When each name in a table last changed its meaning.
//!
//! A client that reconnects is sent what it missed under today's plan for its query. That is right only if the
//! query meant the same at every position in between. Comparing two definitions cannot show this, because a
//! migration can be undone: two columns can swap names and swap back. So the table keeps the positions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Column, Position, Table, TypeKind};

/// The changes since the table's schema version began. A name that is absent has not changed since then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameChanges {
    /// Where a column last gained or lost each name, by being added, dropped or renamed.
    pub columns: BTreeMap<String, Position>,
    /// Where the enum type of a column last gained or lost each name, or moved to another schema.
    pub enums: BTreeMap<String, Position>,
}

impl NameChanges {
    /// The changes that `before` remembers, and those of the migration at `at` that made it into `after`.
    pub fn after(before: &Table, after: &Table, at: Position) -> NameChanges {
        let NameChanges { mut columns, mut enums } = before.name_changes.clone();
        let [old, new] = [before, after].map(|table| {
            table.columns.iter().map(|column| (column.slot, &column.name)).collect::<BTreeSet<_>>()
        });
        columns.extend(old.symmetric_difference(&new).map(|(_, name)| (String::clone(name), at)));

        for Column { slot, ty: new, .. } in &after.columns {
            if let Some(Column { ty: old, .. }) = before.column(*slot)
                && matches!(new.kind, TypeKind::Enum(_))
                && old.oid == new.oid
                && (&old.qualifier, &old.name) != (&new.qualifier, &new.name)
            {
                enums.extend([(old.name.clone(), at), (new.name.clone(), at)]);
            }
        }
        NameChanges { columns, enums }
    }

    pub fn count(&self) -> usize {
        self.columns.len() + self.enums.len()
    }
}
