//! Carries out the [limits on scans](crate::scan_limit).

use std::collections::BTreeMap;

use sv_engine::{Input, Progress, Reason};
use sv_model::TableName;
use sv_query::Digest;

use super::State;
use crate::refusal::Refusal;
use crate::scan_limit::TOO_MANY_SCANS;
use crate::shared::Shared;

impl State {
    pub(super) fn has_enough_scans(&self, table: &TableName) -> bool {
        !self.scan_limits.allows(table, self.scans.count(table) + 1)
    }

    pub fn has_ended_scans(&self) -> bool {
        self.scan_limits.has_ended_any()
    }

    /// Fails if the shape was ended as one scan too many, and there is still no room for it.
    pub fn check_room_for(&self, name: Digest) -> Result<(), Refusal> {
        let is_full = self.scan_limits.table_of_ended(name).is_some_and(|table| self.has_enough_scans(table));
        if is_full && self.front.registry.read().named(name).is_empty() {
            Err(TOO_MANY_SCANS)
        } else {
            Ok(())
        }
    }

    /// Ends most of a table's scans if the engine is too busy with them to deliver in time. It is called at each tick.
    pub fn end_late_scans(&mut self) {
        let (frontier, has_work) = (self.engine.mark().frontier(), self.engine.has_work());
        let Some(due) = self.scan_limits.tick(frontier, has_work) else { return };
        let mut behind = BTreeMap::<TableName, Vec<_>>::new();
        for (&id, scanned_tables) in &self.scanned_tables {
            let table = &self.tails[id].plan.table.name;
            let position = scanned_tables.contains(table).then(|| self.engine.position_of(id)).flatten();
            if let Some(at) = position.filter(|at| *at < due.behind) {
                behind.entry(table.clone()).or_default().push((id, at < due.late));
            }
        }
        for (table, behind) in behind {
            for id in self.scan_limits.cut(&table, self.scans.count(&table), behind) {
                self.scan_limits.note_ended(self.tails.name_of(id), &table);
                self.tails[id].ended.get_or_init(|| Box::new(TOO_MANY_SCANS));
                self.step(Input::Unsubscribe(id));
            }
        }
    }

    /// Fails if the client is to refetch instead of catching up.
    pub(super) fn check_scan_resumes(&self, shared: &Shared, from: &Progress) -> Result<(), Refusal> {
        let (table, rows) = (&shared.plan.table, self.engine.expected_rows(shared.id).unwrap_or(u64::MAX));
        // Inside a transaction, the client's response has begun.
        if let (Progress::Through(from), Some(scanned)) = (from, self.scanned_tables.get(&shared.id))
            && scanned.contains(&table.name)
            && self.scan_limits.is_refetch_due(table, rows, *from)
        {
            return Err(Reason::TooFarBehind.into());
        }
        Ok(())
    }
}
