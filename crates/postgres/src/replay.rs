//! The commit of a transaction that Postgres streamed while it was in progress.
//!
//! Its [outline](crate::spool) goes through the decoder in order, just as the whole transaction would have. That
//! gives its catalog events, and says which changes count and how each is to be decoded. It takes a step for each run of
//! changes, and none for each row. The changes are decoded on another thread, as ingest reads them in sorted order.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use futures::StreamExt;
use futures::stream::BoxStream;
use sv_model::{Change, Position, TableId};
use sv_ports::{Anchor, SortedChanges, SourceEvent};
use sv_sort::{Merge, Sorted, Sorter};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::client::Reader;
use crate::decoder::{Decoder, Layout};
use crate::error::{Error, Result};
use crate::inference::PartitionWrite;
use crate::pgoutput::Output;
use crate::savepoints::Savepoints;
use crate::spool::{ChangeRun, Content, MEMORY_BYTES, Record, SpooledChange};

/// The outline is read about this much at a time, and the commit log is asked once about each such part.
const OUTLINE_PART_BYTES: usize = 1 << 20;
/// The changes are handed to ingest in parts of about this size, and this many parts may wait for it.
const PART_BYTES: usize = 256 << 10;
const QUEUED_PARTS: usize = 8;

/// Reads a transaction's outline.
pub struct Outline(Option<Merge>);

impl Outline {
    pub fn of(spooled: &Sorted) -> Result<Outline> {
        Ok(Outline(Some(spooled.merge().map_err(Error::Spool)?)))
    }

    pub fn next_part(&mut self) -> Result<Option<Vec<Record>>> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some(merge) = self.0.as_mut().filter(|_| bytes < OUTLINE_PART_BYTES) {
            let entry = merge.next_entry().map_err(Error::Spool)?;
            bytes += size_of::<Record>() + entry.map_or(0, |entry| entry.value.len());
            match entry.and_then(Record::of) {
                Some(record) => records.push(record),
                None => self.0 = None,
            }
        }
        Ok(Some(records).filter(|records| !records.is_empty()))
    }
}

/// The partitions that were announced for changes which were then rolled back.
#[derive(Default)]
pub struct RolledBackWrites {
    pub writes: BTreeMap<TableId, PartitionWrite>,
    /// Whether any of them lacked `REPLICA IDENTITY FULL`.
    pub has_unprepared: bool,
}

/// A transaction's changes, and what its outline has shown about them.
pub struct Replay {
    anchor: Anchor,
    is_replicated: bool,
    spooled: Sorted,
    /// A bit for each change, which is set if it was rolled back or its table is not followed. It ends at the last
    /// such change.
    dropped: Vec<u64>,
    /// The layouts that each table has had, each with the number of the first change that is decoded with it.
    layouts: BTreeMap<TableId, Vec<(u64, Arc<Layout>)>>,
    first_writes: BTreeMap<TableId, Position>,
    rolled_back: RolledBackWrites,
    /// Whether any change that counts was sorted by other columns than its primary key.
    is_missorted: bool,
    /// Where the changes are then sorted again.
    directory: PathBuf,
    /// Only one transaction at a time may wait for ingest, since the bounds of the spools no longer count it.
    _turn: OwnedSemaphorePermit,
}

impl Replay {
    pub fn new(
        anchor: Anchor,
        is_replicated: bool,
        spooled: Sorted,
        directory: PathBuf,
        turn: OwnedSemaphorePermit,
    ) -> Replay {
        let (dropped, layouts, first_writes, rolled_back) = Default::default();
        Replay {
            anchor,
            is_replicated,
            spooled,
            dropped,
            layouts,
            first_writes,
            rolled_back,
            is_missorted: false,
            directory,
            _turn: turn,
        }
    }

    /// Takes the next record of the outline through the decoder, and returns the table that it announced, if any.
    pub fn take(
        &mut self,
        Record { origin, content }: Record,
        savepoints: &Savepoints,
        decoder: &mut Decoder,
        events: &mut Vec<SourceEvent>,
    ) -> Result<Option<TableId>> {
        // Postgres thinks that we have an announcement, even if the savepoint that it came in was rolled back.
        if let Content::Message(message) = &content
            && let Output::Relation(announcement) = Output::parse(Reader(message))?
        {
            let table = announcement.table;
            return decoder.decode(Output::Relation(announcement), origin.lsn, events).map(|()| Some(table));
        }
        let is_rolled_back = origin.writer != self.anchor.xid && savepoints.is_rolled_back(origin.writer);
        if is_rolled_back {
            self.note_rolled_back(&content, decoder)?;
            decoder.skip_change();
        } else if decoder.transaction().is_none() {
            decoder.begin(self.anchor, self.is_replicated, events);
        }
        match content {
            Content::Message(_) if is_rolled_back => {}
            Content::Message(message) => {
                decoder.decode(Output::parse(Reader(&message))?, origin.lsn, events)?
            }
            Content::Changes(run) if is_rolled_back => self.drop_run(run),
            Content::Changes(run) => match decoder.layout_for(run.table, run.bytes, events) {
                Some(layout) => self.keep_run(run, origin.lsn, layout),
                None => self.drop_run(run),
            },
        }
        Ok(None)
    }

    fn note_rolled_back(&mut self, content: &Content, decoder: &Decoder) -> Result<()> {
        let root = match content {
            Content::Changes(run) => run.table,
            Content::Message(message) => match Output::parse(Reader(message))? {
                Output::Change(table, _) => table,
                _ => return Ok(()),
            },
        };
        let announced = decoder.announced_partition(root).filter(|_| !decoder.is_in_catalog(self.anchor));
        if let Some((partition, is_unprepared)) = announced {
            let Anchor { position, xid: writer, .. } = self.anchor;
            self.rolled_back.has_unprepared |= is_unprepared;
            self.rolled_back.writes.insert(partition, PartitionWrite { root, partition, position, writer });
        }
        Ok(())
    }

    pub fn take_rolled_back_writes(&mut self) -> RolledBackWrites {
        std::mem::take(&mut self.rolled_back)
    }

    fn keep_run(&mut self, run: ChangeRun, written_at: Position, layout: &Arc<Layout>) {
        self.first_writes.entry(run.table).or_insert(written_at);
        self.is_missorted |= run.key_columns != layout.key_columns;
        let layouts = self.layouts.entry(run.table).or_default();
        if layouts.last().is_none_or(|(_, last)| last != layout) {
            layouts.push((run.numbers.start, layout.clone()));
        }
    }

    fn drop_run(&mut self, run: ChangeRun) {
        self.dropped.resize(run.numbers.end.div_ceil(64) as usize, 0);
        run.numbers.for_each(|number| self.dropped[number as usize / 64] |= 1 << (number % 64));
    }

    pub fn has_changes(&self) -> bool {
        !self.layouts.is_empty()
    }

    /// It is `None` if the change does not count.
    fn layout_of(&self, SpooledChange { table, number, .. }: &SpooledChange<'_>) -> Option<&Layout> {
        let is_dropped =
            self.dropped.get(*number as usize / 64).is_some_and(|bits| bits >> (number % 64) & 1 == 1);
        let layouts = self.layouts.get(table).filter(|_| !is_dropped)?;
        Some(&layouts[layouts.partition_point(|(first, _)| first <= number) - 1].1)
    }

    fn sort_again(&self) -> io::Result<Sorted> {
        metrics::counter!("sharedview_source_resorted_transactions_total").increment(1);
        let (mut merge, mut sorter) = (self.spooled.merge()?, Sorter::default());
        while let Some(entry) = merge.next_entry()? {
            if let Some(change) = SpooledChange::of(entry)
                && let Some(layout) = self.layout_of(&change)
            {
                change.sort(&layout.key_columns, &mut sorter);
            }
            if sorter.memory_bytes() > MEMORY_BYTES {
                sorter.spill(&self.directory)?;
            }
        }
        Ok(sorter.finish())
    }

    /// Decodes the changes in order, and stops early if nobody is receiving them.
    fn send_changes(&self, sender: &mpsc::Sender<Vec<Change>>) -> io::Result<()> {
        let mut merge = if self.is_missorted { self.sort_again()?.merge() } else { self.spooled.merge() }?;
        let (mut part, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = merge.next_entry()? {
            if let Some(change) = SpooledChange::of(entry)
                && let Some(layout) = self.layout_of(&change)
            {
                part.push(layout.change(change.table, &change.tuples));
            }
            bytes += entry.value.len();
            if bytes >= PART_BYTES {
                let next = Vec::with_capacity(part.len());
                if sender.blocking_send(std::mem::replace(&mut part, next)).is_err() {
                    return Ok(());
                }
                bytes = 0;
            }
        }
        let _ = sender.blocking_send(part);
        Ok(())
    }
}

impl SortedChanges for Replay {
    fn first_writes(&self) -> &BTreeMap<TableId, Position> {
        &self.first_writes
    }

    fn read(self: Arc<Self>) -> BoxStream<'static, io::Result<Vec<Change>>> {
        let (sender, mut parts) = mpsc::channel(QUEUED_PARTS);
        let sending = tokio::task::spawn_blocking(move || self.send_changes(&sender));
        // The parts are complete only if the thread ends well.
        let ending = async { sending.await.map_err(io::Error::other)?.map(|()| Vec::new()) };
        futures::stream::poll_fn(move |context| parts.poll_recv(context))
            .map(Ok)
            .chain(futures::stream::once(ending))
            .boxed()
    }
}

impl fmt::Debug for Replay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Replay").field("first_writes", &self.first_writes).finish_non_exhaustive()
    }
}
