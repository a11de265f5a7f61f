//! Finds which records a segment has already.
//!
//! A node is often given history that it has: a shard comes back to it, a copy starts again, or the peer has a
//! change twice itself. If it stored those again, it would hand all of them on, and every handover would multiply them.

use sv_model::Catalog;

use super::files::SegmentFiles;
use super::record::{ChangeRecord, IndexedRecord, RecordOrder};
use super::segment::{Block, Segment};
use crate::disk::DiskError;

/// Looks for records in ascending order, so that it reads only the blocks that could have them, and those once.
pub struct RecordFinder<'a> {
    files: &'a SegmentFiles,
    segment: &'a Segment,
    catalog: &'a Catalog,
    /// The records of the block before `next`, or none if it has been passed.
    block: Vec<(RecordOrder, ChangeRecord)>,
    next: u32,
}

impl<'a> RecordFinder<'a> {
    pub fn new(files: &'a SegmentFiles, segment: &'a Segment, catalog: &'a Catalog) -> RecordFinder<'a> {
        RecordFinder { files, segment, catalog, block: Vec::new(), next: 0 }
    }

    /// It may miss a record from before its table's primary key changed, but it never finds one that is not there.
    pub fn has(&mut self, wanted: &IndexedRecord) -> Result<bool, DiskError> {
        if self.block.last().is_none_or(|(last, _)| *last < wanted.order) {
            self.seek(&wanted.order)?;
        }
        let place = self.block.binary_search_by(|(order, _)| order.cmp(&wanted.order));
        Ok(place.is_ok_and(|place| self.block[place].1.change == wanted.record.change))
    }

    /// Reads the first block that reaches as far as the order. That is usually the next one, but a large transaction
    /// has many, so after that it bisects.
    fn seek(&mut self, order: &RecordOrder) -> Result<(), DiskError> {
        let blocks = self.segment.blocks_at(self.files, order.0)?;
        let (mut low, mut high) = (blocks.start.max(self.next), blocks.end);
        let mut probe = low;
        self.block.clear();
        while low < high {
            let records = self.segment.read(self.files, &Block::Shared(probe))?;
            if records.last().is_some_and(|last| last.order(self.catalog) < *order) {
                low = probe + 1;
            } else {
                self.block = records.into_iter().map(|record| (record.order(self.catalog), record)).collect();
                high = probe;
            }
            probe = low.midpoint(high);
        }
        self.next = low + u32::from(!self.block.is_empty());
        Ok(())
    }
}
