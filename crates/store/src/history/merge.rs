//! Merges the changes of many groups, from many segments, into cursor order.
//!
//! The work is divided into steps: searching an index, reading a block, and yielding a change. All steps wait in one
//! heap, ordered by the earliest cursor that each could produce. A page therefore reads only the blocks that it
//! needs, and none that lie beyond its end.
//!
//! Searching the index costs something for each group, however soon the page is full. So a query of many groups first
//! *sweeps* each segment: it reads the blocks in their order, for as long as enough of their records are wanted.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use sv_model::{Arrangement, Catalog, Group, Key, Position, Row};
use sv_ports::{Cursor, Item, group_hash};

use super::files::SegmentFiles;
use super::record::ChangeRecord;
use super::segment::{BLOCK_BYTES, Block, BlockAt, Segment};
use crate::disk::DiskError;

/// A group's clustered block spans much of its segment, so every page that ends in that segment reads it again. For
/// more groups than this, that costs more than reading the shared blocks, many of whose records are then wanted.
const MAX_CLUSTERED_GROUPS: usize = 4096;
/// A change of this size to a row that can be in many groups is not copied out of its block before its turn, since every
/// one of those groups would hold a copy meanwhile.
const LARGE_CHANGE_BYTES: usize = 1024;
/// A sweep pays for as long as one record in this many is wanted. The index would lead to most blocks anyway.
const RECORDS_PER_MATCH: usize = 32;
/// A transaction's changes are yielded by group, so a sweep holds them all first. It gives up on one that has more
/// blocks than this. A block with a large row counts as several.
const MOST_SWEPT_BLOCKS: u32 = 64;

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
    /// Read a segment's next block for all the groups.
    Sweep(usize, Sweep),
    /// Changes in reverse order, of which the last is in the step's place.
    Yield(Vec<(Item, Key)>),
}

struct Sweep {
    /// It is `None` until the first block has been found.
    block: Option<u32>,
    /// How many more unwanted records it may read.
    credit: usize,
}

fn place_of((item, key): &(Item, Key)) -> MergeKey {
    (item.position, item.group as usize, key.clone())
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
    /// Each with the indexes of its groups.
    arrangements: Vec<(&'a Arrangement, Range<usize>)>,
    heap: BinaryHeap<Reverse<QueuedStep>>,
    yielded: Option<MergeKey>,
    /// The position that the sweeps are at, and how many blocks they have read there.
    swept: (Position, u32),
}

impl<'a> MergedChanges<'a> {
    pub(super) fn new(
        files: &'a SegmentFiles,
        segments: Vec<Arc<Segment>>,
        query: HistoryQuery<'a>,
        has_many_groups: bool,
    ) -> MergedChanges<'a> {
        let hashes = query.groups.iter().map(group_hash).collect();
        let runs = query.groups.chunk_by(|one, next| one.arrangement == next.arrangement);
        let mut arrangements = Vec::<(&Arrangement, Range<usize>)>::new();
        for run in runs {
            let first = arrangements.last().map_or(0, |(_, groups)| groups.end);
            arrangements.push((&query.catalog.arrangements[&run[0].arrangement].0, first..first + run.len()));
        }
        // A sweep would hold a row once for each of its groups.
        let sweeps = has_many_groups
            && query.groups.is_sorted()
            && !arrangements.iter().any(|(it, _)| it.by.is_multivalued());
        let heap = BinaryHeap::new();
        let (yielded, swept) = Default::default();
        let mut changes =
            MergedChanges { files, query, segments, hashes, arrangements, heap, yielded, swept };
        let resume = query.cursor.map_or(Position(0), |cursor| cursor.position);
        for segment in 0..changes.segments.len() {
            let from = resume.max(changes.segments[segment].extent().first).max(next(query.after));
            if sweeps {
                let sweep = Sweep { block: None, credit: query.groups.len() / 4 };
                changes.wait((from, 0, Key::default()), MergeStep::Sweep(segment, sweep));
            } else {
                changes.search_later(segment, from);
            }
        }
        changes
    }

    /// Has all the groups looked up in a segment's index, from a position on.
    fn search_later(&mut self, segment: usize, from: Position) {
        let (HistoryQuery { groups, cursor, .. }, last) = (self.query, self.segments[segment].extent().last);
        let (resume, split) = cursor.map_or((Position(0), 0), |cursor| {
            (cursor.position, groups.partition_point(|group| *group < cursor.group))
        });
        // Groups that sort before the cursor's have nothing left at the cursor's position.
        for (groups, from) in [(0..split, from.max(next(resume))), (split..groups.len(), from)] {
            if from <= last && !groups.is_empty() {
                self.wait((from, groups.start, Key::default()), MergeStep::Search(segment, groups));
            }
        }
    }

    /// Reads one block. The segment's earlier blocks have nothing left from `from` on.
    fn sweep(&mut self, segment: usize, from: Position, sweep: Sweep) -> Result<(), DiskError> {
        let HistoryQuery { catalog, groups, .. } = self.query;
        self.swept = (from, if self.swept.0 == from { self.swept.1 + 1 } else { 0 });
        if self.swept.1 > MOST_SWEPT_BLOCKS {
            self.search_later(segment, from);
            return Ok(());
        }
        let block = match sweep.block {
            Some(block) => block,
            None => self.segments[segment].blocks_at(self.files, from)?.start,
        };
        let records = self.segments[segment].read(self.files, &Block::Shared(block))?;
        let Some(reached) = records.last().map(|last| last.position.max(from)) else { return Ok(()) };
        let rows = records.iter().flat_map(|record| record.change.rows());
        let size = rows.map(|row| row.encoded().len()).sum::<usize>() / BLOCK_BYTES;
        self.swept.1 = self.swept.1.saturating_add(size.saturating_sub(1) as u32);
        let mut found = Vec::new();
        for record in records.iter().filter(|record| record.position >= from) {
            for (arrangement, own) in self.arrangements.iter().filter(|it| it.0.table == record.change.table)
            {
                record.change.each_key(&arrangement.by, |key| {
                    if let Ok(index) = groups[own.clone()].binary_search_by(|it| it.key.encoded().cmp(key)) {
                        found.push((item_of(record, own.start + index), record.order(catalog).2));
                    }
                });
            }
        }
        let credit = (sweep.credit + RECORDS_PER_MATCH * found.len()).checked_sub(records.len().max(size));
        found.retain(|(item, key)| self.is_after_cursor(item.position, item.group as usize, key));
        found.sort_by(|(a, first), (b, second)| {
            (a.position, a.group, first).cmp(&(b.position, b.group, second))
        });
        self.yield_later(found);
        match credit {
            Some(credit) => {
                let sweep = Sweep { block: Some(block + 1), credit: credit.min(groups.len()) };
                self.wait((reached, 0, Key::default()), MergeStep::Sweep(segment, sweep));
            }
            None => self.search_later(segment, reached),
        }
        Ok(())
    }

    fn is_after_cursor(&self, position: Position, group: usize, key: &Key) -> bool {
        let HistoryQuery { groups, cursor, .. } = self.query;
        cursor.is_none_or(|at| (position, &groups[group], key) > (at.position, &at.group, &at.primary_key))
    }

    /// The changes must be in order.
    fn yield_later(&mut self, mut changes: Vec<(Item, Key)>) {
        changes.reverse();
        if let Some(place) = changes.last().map(place_of) {
            self.wait(place, MergeStep::Yield(changes));
        }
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
        let (HistoryQuery { catalog, groups, .. }, index) = (self.query, reached.1);
        let (group, (arrangement, _)) = (&groups[index], &catalog.arrangements[&groups[index].arrangement]);
        let records = match block {
            Block::Shared(number) => self.segments[segment]
                .read_indexed(self.files, number, (group.arrangement, arrangement))?
                .candidates(&group.key)?,
            Block::Clustered(_) => self.segments[segment].read(self.files, &block)?,
        };
        // A key can be dear to compute, as from a jsonb, and a group's rows often have the same text for it.
        let (mut member, turn, mut found): (Option<&Row>, _, _) = (None, reached.0, Vec::new());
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
            if self.is_after_cursor(position, index, &key) {
                found.push((item_of(record, index), key));
            }
        }
        self.yield_later(found);
        self.read_later(segment, blocks, reached);
        Ok(())
    }
}

impl Iterator for MergedChanges<'_> {
    type Item = Result<(Item, Key), DiskError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let mut first = self.heap.peek_mut()?;
            if let QueuedStep(place, MergeStep::Yield(changes)) = &mut first.0 {
                let change = changes.pop().expect("the step has a change");
                let place = match changes.last().map(place_of).filter(|it| it.0 <= self.query.through) {
                    Some(following) => std::mem::replace(place, following),
                    None => PeekMut::pop(first).0.0,
                };
                // A change can be there twice: once from the log, and once as a copy.
                if self.yielded.as_ref() != Some(&place) {
                    self.yielded = Some(place);
                    return Some(Ok(change));
                }
                continue;
            }
            let Reverse(QueuedStep(place, step)) = PeekMut::pop(first);
            let done = match step {
                MergeStep::Search(segment, groups) => self.search(segment, place.0, groups),
                MergeStep::Read(segment, blocks) => self.read(segment, blocks, place),
                MergeStep::Sweep(segment, sweep) => self.sweep(segment, place.0, sweep),
                MergeStep::Yield(_) => unreachable!("it stays in the heap until it is empty"),
            };
            if let Err(error) = done {
                return Some(Err(error));
            }
        }
    }
}

fn item_of(record: &ChangeRecord, group: usize) -> Item {
    let [old, new] = [&record.change.old, &record.change.new].map(|row| row.as_ref().map(Row::detached));
    Item { position: record.position, group: group as u32, xid: record.xid, old, new }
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
        history.append(RecordOrigin::Log, ShardSet::ALL, &Vec::from_iter(records)).unwrap();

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
