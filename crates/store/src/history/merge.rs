//! Merges the changes of many groups, from many segments, into cursor order.
//!
//! The work is divided into steps: searching an index, reading a block, and yielding a change. All steps wait in one
//! heap, ordered by the earliest cursor that each could produce. A page therefore reads only the blocks that it
//! needs, and none that lie beyond its end.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use sv_model::{Catalog, Group, Key, Position, Row};
use sv_ports::{Cursor, Item, group_hash};

use super::files::SegmentFiles;
use super::segment::{Block, BlockAt, Segment};
use crate::disk::DiskError;

/// A group's clustered block spans much of its segment, so every page that ends in that segment reads it again. For
/// more groups than this, that costs more than reading the shared blocks, many of whose records are then wanted.
const MAX_CLUSTERED_GROUPS: usize = 4096;
/// A change of this size to a row that can be in many groups is not copied out of its block before its turn, since every
/// one of those groups would hold a copy meanwhile.
const LARGE_CHANGE_BYTES: usize = 1024;

#[derive(Clone, Copy)]
pub struct HistoryQuery<'a> {
    /// The catalog must have the groups' arrangements, and none of them may start later than `after`.
    pub catalog: &'a Catalog,
    pub groups: &'a [Group],
    pub after: Position,
    pub through: Position,
    pub cursor: Option<&'a Cursor>,
}

/// A [`Cursor`] in which the group is an index into the query's groups.
type MergeKey = (Position, usize, Key);

enum MergeStep {
    /// Look these groups up in a segment's index.
    Search(usize, Range<usize>),
    /// Read the next of a group's blocks in a segment. They are listed in reverse, so the next is the last.
    Read(usize, Vec<BlockAt>),
    Yield(Item),
}

struct QueuedStep(MergeKey, MergeStep);

impl Ord for QueuedStep {
    fn cmp(&self, other: &QueuedStep) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for QueuedStep {
    fn partial_cmp(&self, other: &QueuedStep) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for QueuedStep {
    fn eq(&self, other: &QueuedStep) -> bool {
        self.0 == other.0
    }
}

impl Eq for QueuedStep {}

/// Yields each change with its primary key.
pub struct MergedChanges<'a> {
    files: &'a SegmentFiles,
    query: HistoryQuery<'a>,
    segments: Vec<Arc<Segment>>,
    hashes: Vec<u64>,
    heap: BinaryHeap<Reverse<QueuedStep>>,
    yielded: Option<MergeKey>,
}

impl<'a> MergedChanges<'a> {
    pub(super) fn new(
        files: &'a SegmentFiles,
        segments: Vec<Arc<Segment>>,
        query: HistoryQuery<'a>,
    ) -> MergedChanges<'a> {
        let hashes = query.groups.iter().map(group_hash).collect();
        let heap = BinaryHeap::new();
        let mut changes = MergedChanges { files, query, segments, hashes, heap, yielded: None };
        let (resume, split) = query.cursor.map_or((Position(0), 0), |cursor| {
            (cursor.position, query.groups.partition_point(|group| *group < cursor.group))
        });
        for segment in 0..changes.segments.len() {
            let extent = changes.segments[segment].extent().clone();
            // Groups that sort before the cursor's have nothing left at the cursor's position.
            for (groups, from) in [(0..split, next(resume)), (split..query.groups.len(), resume)] {
                let from = from.max(extent.first).max(next(query.after));
                if from <= extent.last && !groups.is_empty() {
                    changes.wait((from, groups.start, Key::default()), MergeStep::Search(segment, groups));
                }
            }
        }
        changes
    }

    fn wait(&mut self, place: MergeKey, step: MergeStep) {
        if place.0 <= self.query.through {
            self.heap.push(Reverse(QueuedStep(place, step)));
        }
    }

    fn search(&mut self, segment: usize, from: Position, groups: Range<usize>) -> Result<(), DiskError> {
        let Some(skipped) = self.segments[segment].first_candidate(&self.hashes[groups.clone()], from) else {
            return Ok(());
        };
        let group = groups.start + skipped;
        let prefer_clustered = self.hashes.len() <= MAX_CLUSTERED_GROUPS;
        let mut blocks =
            self.segments[segment].blocks(self.files, self.hashes[group], from, prefer_clustered)?;
        if let Some(cursor) = self.query.cursor.filter(|cursor| cursor.group == self.query.groups[group]) {
            blocks.drain(..self.blocks_before(cursor, segment, &blocks)?);
        }
        blocks.reverse();
        self.read_later(segment, blocks, (from, group, Key::default()));
        if group + 1 < groups.end {
            self.wait((from, group + 1, Key::default()), MergeStep::Search(segment, group + 1..groups.end));
        }
        Ok(())
    }

    /// How many of the blocks certainly have nothing after the cursor. It bisects, since a large transaction has
    /// many.
    fn blocks_before(&self, cursor: &Cursor, segment: usize, blocks: &[BlockAt]) -> Result<usize, DiskError> {
        let table = self.query.catalog.arrangements[&cursor.group.arrangement].0.table;
        let order = (cursor.position, table, cursor.primary_key.clone());
        let (mut low, mut high) = (0, blocks.partition_point(|(_, first)| *first <= cursor.position));
        while low + 1 < high {
            let middle = low.midpoint(high);
            let records = self.segments[segment].read(self.files, &blocks[middle].0)?;
            let starts_before = records.first().is_some_and(|first| first.order(self.query.catalog) <= order);
            (low, high) = if starts_before { (middle, high) } else { (low, middle) };
        }
        Ok(low)
    }

    fn read_later(&mut self, segment: usize, blocks: Vec<BlockAt>, reached: MergeKey) {
        if let Some((_, first)) = blocks.last() {
            self.wait((*first, reached.1, Key::default()).max(reached), MergeStep::Read(segment, blocks));
        }
    }

    fn read(
        &mut self,
        segment: usize,
        mut blocks: Vec<BlockAt>,
        mut reached: MergeKey,
    ) -> Result<(), DiskError> {
        let Some((block, _)) = blocks.pop() else { return Ok(()) };
        let (HistoryQuery { catalog, groups, cursor, .. }, index) = (self.query, reached.1);
        let (group, (arrangement, _)) = (&groups[index], &catalog.arrangements[&groups[index].arrangement]);
        let records = match block {
            Block::Shared(number) => self.segments[segment]
                .read_indexed(self.files, number, (group.arrangement, arrangement))?
                .candidates(&group.key)?,
            Block::Clustered(_) => self.segments[segment].read(self.files, &block)?,
        };
        // A key can be dear to compute, as from a jsonb, and a group's rows often have the same text for it.
        let (mut member, turn): (Option<&Row>, _) = (None, reached.0);
        for record in records.iter().filter(|record| record.change.table == arrangement.table) {
            let is_member = |row: &&Row| {
                member.is_some_and(|member| arrangement.by.is_same_in(member, row))
                    || arrangement.by.has_key(row, &group.key)
            };
            if record.position < reached.0 {
                continue;
            }
            if record.position > turn
                && record.change.bytes() >= LARGE_CHANGE_BYTES
                && arrangement.by.is_multivalued()
            {
                blocks.push((block, record.position));
                break;
            }
            let Some(row) = record.change.rows().find(is_member) else { continue };
            member = Some(row);
            let (position, _, key) = record.order(catalog);
            // The last shared block and the first clustered one may have the same records.
            if (position, &key) < (reached.0, &reached.2) {
                continue;
            }
            reached = (position, index, key.clone());
            if cursor.is_none_or(|at| (position, group, &key) > (at.position, &at.group, &at.primary_key)) {
                let [old, new] =
                    [&record.change.old, &record.change.new].map(|row| row.as_ref().map(Row::detached));
                let item = Item { position, group: index as u32, xid: record.xid, old, new };
                self.wait((position, index, key), MergeStep::Yield(item));
            }
        }
        self.read_later(segment, blocks, reached);
        Ok(())
    }
}

impl Iterator for MergedChanges<'_> {
    type Item = Result<(Item, Key), DiskError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let Reverse(QueuedStep(place, step)) = self.heap.pop()?;
            let done = match step {
                MergeStep::Search(segment, groups) => self.search(segment, place.0, groups),
                MergeStep::Read(segment, blocks) => self.read(segment, blocks, place),
                // A change can be there twice: once from the log, and once as a copy.
                MergeStep::Yield(_) if self.yielded.as_ref() == Some(&place) => Ok(()),
                MergeStep::Yield(item) => return Some(Ok((item, self.yielded.insert(place).2.clone()))),
            };
            if let Err(error) = done {
                return Some(Err(error));
            }
        }
    }
}

pub(super) fn next(position: Position) -> Position {
    Position(position.0.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sv_model::{Arrangement, Change, KeyForm, KeySpec};
    use sv_ports::ShardSet;

    use super::*;
    use crate::history::{ChangeRecord, History, IndexedGroup, IndexedRecord, Manifest, RecordOrigin};
    use crate::memory_disk::MemoryDisk;
    use crate::{Config, Disk};

    #[test]
    fn a_large_row_is_copied_for_a_group_only_when_that_group_s_turn_comes() {
        let mut catalog = Catalog::clone(&sv_fixtures::sample::catalog());
        let table = *catalog.tables.keys().next().unwrap();
        let arrangement =
            Arrangement { table, by: KeySpec(vec![(1, KeyForm::Elements(KeyForm::Verbatim.into()))]) };
        catalog.arrangements.insert(arrangement.id(), (arrangement.clone(), Position(0)));
        let members = format!("{{{}}}", Vec::from_iter((0..500).map(|it| format!("{it:05}"))).join(","));
        let rows = ["{00000}", &members].map(|array| Row::new([Some(&b"1"[..]), Some(array.as_bytes())]));
        let groups_of = |row| {
            arrangement.by.keys(row).into_iter().map(|key| Group { arrangement: arrangement.id(), key })
        };
        // Both records are in one block, which every group therefore reaches at the position of the first.
        let records = (1..).map(Position).zip(&rows).map(|(position, row)| {
            let record = ChangeRecord {
                position,
                xid: 7,
                change: Change { table, old: None, new: Some(row.clone()) },
            };
            let groups =
                groups_of(row).map(|group| IndexedGroup { hash: group_hash(&group), is_resident: false });
            IndexedRecord { order: record.order(&catalog), record, groups: groups.collect() }
        });
        let volume = MemoryDisk::default().open().unwrap();
        let history =
            History::open(volume, &Config::default(), Manifest::default(), &catalog, Duration::ZERO).unwrap();
        history.append(RecordOrigin::Log, ShardSet::ALL, records.collect()).unwrap();

        let groups = &Vec::from_iter(groups_of(&rows[1]));
        let (after, through) = (Position(0), Position(2));
        let mut changes =
            history.changes(HistoryQuery { catalog: &catalog, groups, after, through, cursor: None });
        for _ in 0..=groups.len() {
            changes.next().unwrap().unwrap();
            let copies = changes.heap.iter().filter(|step| matches!(step.0.1, MergeStep::Yield(_))).count();
            assert!(copies <= 1, "{copies} copies are waiting");
        }
        assert!(changes.next().is_none());
    }
}
