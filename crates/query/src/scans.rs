//! Which tables a plan reads whole, because no condition gives it an access path into them.

use sv_model::TableName;

use crate::{AccessPath, Keys, Params, Plan};

impl Plan {
    /// The tables that are scanned for at least some constants, outermost first.
    pub fn scanned_tables(&self) -> impl Iterator<Item = &TableName> {
        self.scans().map(|(table, _)| table)
    }

    /// The tables that are scanned for these constants. Constants that make a filter false scan nothing.
    pub fn tables_scanned_for<'p>(&'p self, params: &'p Params) -> impl Iterator<Item = &'p TableName> {
        let related = self.relations.iter().enumerate();
        let related = related.flat_map(|(index, it)| it.plan.own_scans_for(params.of_relation(index)));
        self.own_scans_for(params).chain(related)
    }

    /// The table that the source scans from time to time for the rows that come due, since no B-tree has their times.
    pub fn table_scanned_by_time(&self) -> Option<&TableName> {
        self.selects[Plan::OUTER].time_columns().any(|it| !it.is_indexed).then_some(&self.table.name)
    }

    fn own_scans_for<'p>(&'p self, params: &'p Params) -> impl Iterator<Item = &'p TableName> {
        let has_key =
            |path: &AccessPath| matches!(path.keys, Keys::Constant(list) if !params.keys(list).is_empty());
        self.scans().filter(move |(_, path)| has_key(path)).map(|(table, _)| table)
    }

    fn scans(&self) -> impl Iterator<Item = (&TableName, &AccessPath)> {
        let selects = self.selects.iter().zip(&self.tables);
        selects.filter_map(|(select, table)| {
            Some((&table.name, select.paths.iter().find(|path| path.is_scan())?))
        })
    }
}
