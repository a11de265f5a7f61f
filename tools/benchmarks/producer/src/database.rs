//! A database that is computed instead of stored: the world, the writes since, and a log of them.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel::model::profile::SECOND;
use kestrel::model::state::{Change, Commit, Index, State};
use kestrel::model::traffic::Traffic;
use kestrel::run::Load;
use kestrel::source::{Deadline, History, SourceRead};
use parking_lot::Mutex;
use sv_model::Position;
use sv_ports::{Anchor, CatalogEvent, SourceEvent};
use tokio::sync::Notify;

use crate::lookup::Lookup;
use crate::tables::Record;

/// Positions are as far apart as Postgres's would be, so that they take as many digits.
const STRIDE: u64 = 600;
pub const TRANSACTIONS_AT_A_TIME: usize = 1_000;

#[derive(Clone)]
enum Content {
    /// Old and new rows.
    Changes(Vec<[Option<Record>; 2]>),
    CatalogEvent(Box<CatalogEvent>),
    Nothing,
}

struct Inner {
    state: State<'static>,
    /// The transactions that have not been acknowledged, each with its commit time.
    log: VecDeque<(i64, Content)>,
    /// How many transactions came before those.
    dropped: usize,
    history: History,
    reads: Vec<SourceRead>,
}

pub struct Database {
    pub load: &'static Load,
    /// Every time is by the coordinator's clock.
    clock_offset: i64,
    inner: Mutex<Inner>,
    pub grown: Notify,
}

impl Inner {
    fn head(&self) -> Position {
        Position((self.dropped + self.log.len()) as u64 * STRIDE)
    }
}

impl Database {
    /// Builds the database, which is never freed.
    pub fn new(load: Load, clock_offset: i64) -> &'static Database {
        let load: &Load = Box::leak(Box::new(load));
        let state = State::new(&load.world, Box::leak(Box::new(Index::new(&load.world))));
        let (log, history, reads) = Default::default();
        let inner = Mutex::new(Inner { state, log, dropped: 1, history, reads });
        Box::leak(Box::new(Database { load, clock_offset, inner, grown: Notify::new() }))
    }

    fn now(&self) -> i64 {
        kestrel::now() + self.clock_offset
    }

    pub fn head(&self) -> Position {
        self.inner.lock().head()
    }

    pub fn acknowledge(&self, position: Position) {
        let inner = &mut *self.inner.lock();
        let count = ((position.0 / STRIDE) as usize).saturating_sub(inner.dropped);
        inner.log.drain(..count);
        inner.dropped += count;
    }

    pub fn acknowledged(&self) -> Position {
        Position(self.inner.lock().dropped as u64 * STRIDE)
    }

    pub fn emit(&self, catalog_event: Option<CatalogEvent>) {
        self.inner.lock().log.push_back((
            self.now(),
            catalog_event.map(Box::new).map_or(Content::Nothing, Content::CatalogEvent),
        ));
        self.grown.notify_one();
    }

    /// Commits each write when it is due. It blocks until the last.
    pub fn write(&self, from: i64, until: &Deadline) {
        let Load { profile, world, subscribers } = self.load;
        let seconds = 0..((until.at() - from) / SECOND) as u32;
        let writes: u64 = seconds.map(|second| u64::from(profile.commits_in(second))).sum();
        self.inner.lock().state.expect_writes(writes as usize);
        for (due, write) in
            Traffic::new(profile, world, subscribers, from).take_while(|(due, _)| *due < until.at())
        {
            if due > self.now() {
                self.grown.notify_one();
            }
            while due > self.now() {
                std::thread::sleep(Duration::from_micros((due - self.now()).max(1_000) as u64));
            }
            let inner = &mut *self.inner.lock();
            let changes = write.changes(due, &inner.state);
            let task = |id| inner.state.task(id).map(Record::Task);
            let rows = |change: &Change| match *change {
                Change::Put(new) => [task(new.id), Some(Record::Task(new))],
                Change::Remove(id) => [task(id), None],
                Change::Set(link, holds) => [Record::of(link, !holds), Record::of(link, holds)],
            };
            let at = self.now();
            inner.log.push_back((at, Content::Changes(changes.iter().map(rows).collect())));
            changes.iter().for_each(|change| inner.state.apply(*change));
            inner.history.commits.push(Commit { position: inner.head().0, at, changes });
            inner.history.lateness.record(at - due);
        }
        self.grown.notify_one();
    }

    /// What has been committed since the last call.
    pub fn take_history(&self) -> History {
        std::mem::take(&mut self.inner.lock().history)
    }

    /// Counts the read, and returns its rows with the position of a watermark at which they are exact.
    pub fn read(&self, lookup: Lookup) -> (Vec<Record>, Position) {
        let inner = &mut *self.inner.lock();
        let records = lookup.records(&inner.state);
        inner.reads.push(SourceRead { at: self.now(), ..lookup.read });
        inner.log.push_back((self.now(), Content::Nothing));
        self.grown.notify_one();
        (records, inner.head())
    }

    /// One task of each project that has any. Writes go on meanwhile.
    pub fn scan_projects_of_tasks(&self) -> [sv_ports::FillPart; 2] {
        let (world, visible_through) = (&self.load.world, self.inner.lock().head());
        let task_of = |project| self.inner.lock().state.a_task_of(project);
        let rows = (0..world.project_count())
            .filter_map(task_of)
            .map(|task| Record::Task(task).row(world))
            .collect();
        let (inner, column) = (&mut *self.inner.lock(), format!("{}project_id", kestrel::source::DISTINCT));
        inner.reads.push(SourceRead { at: self.now(), table: "tasks".into(), column, keys: Vec::new() });
        inner.log.push_back((self.now(), Content::Nothing));
        self.grown.notify_one();
        [sv_ports::FillPart::Rows(rows), sv_ports::FillPart::End { visible_through, watermark: inner.head() }]
    }

    pub fn reads(&self) -> Vec<SourceRead> {
        self.inner.lock().reads.clone()
    }

    /// The next transactions after a position, which is moved past them.
    pub fn stream(&self, after: &mut Position) -> Vec<SourceEvent> {
        let first = (after.0 / STRIDE) as usize;
        let transactions: Vec<_> = {
            let inner = &mut *self.inner.lock();
            let transactions = inner.log.range(first - inner.dropped..).take(TRANSACTIONS_AT_A_TIME);
            after.0 = after.0.max((first + transactions.len()) as u64 * STRIDE);
            // The report takes a commit to have been sent at the last sample that is not past it.
            inner.history.sent.extend([first as u64 * STRIDE, after.0].map(|it| (self.now(), it + 1)));
            transactions.cloned().collect()
        };
        let mut events = Vec::new();
        for (number, (committed_at, content)) in (first as u64 + 1..).zip(transactions) {
            events.push(SourceEvent::Begin(Anchor {
                position: Position(number * STRIDE),
                xid: number as u32,
                committed_at,
            }));
            match content {
                Content::Changes(changes) => {
                    events.extend(changes.into_iter().filter_map(|records| self.change(records)))
                }
                Content::CatalogEvent(catalog_event) => {
                    events.push(SourceEvent::CatalogEvent(*catalog_event))
                }
                Content::Nothing => {}
            }
            events.push(SourceEvent::Commit);
        }
        events
    }

    fn change(&self, records: [Option<Record>; 2]) -> Option<SourceEvent> {
        let [old, new] = records.map(|record| Some(record?.row(&self.load.world)));
        let change = sv_model::Change { table: records[0].or(records[1])?.table(), old, new };
        Some(SourceEvent::Change(change, Position::MAX))
    }
}
