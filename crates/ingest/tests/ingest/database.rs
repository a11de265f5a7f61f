//! A source with a log, a slot and no opinions: it streams whatever a test commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use sv_model::*;
use sv_ports::Outage;
use sv_ports::*;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub const TASKS: TableId = TableId(1);
/// Events are streamed this many at a time, whatever the transactions.
const EVENTS_AT_ONCE: usize = 50;
/// Long enough for every other standby to lose its patience too.
pub const EVICTION_TIME: Duration = Duration::from_millis(600);

pub fn name(name: &str) -> TableName {
    TableName { schema: "public".into(), name: name.into() }
}

pub fn column(slot: Slot) -> Column {
    Column {
        slot,
        name: format!("c{slot}"),
        ty: Type {
            name: "text".into(),
            qualifier: None,
            oid: 25,
            kind: TypeKind::Builtin,
            dimensions: 0,
            modifier: -1,
        },
        not_null: false,
        collation: Collation::libc("C"),
        schema_version: Position(0),
        altered_at: Position::default(),
        appended_labels: 0,
        ranks: None,
        hints: Default::default(),
        revisions: Vec::new(),
        unavailable: None,
        is_omitted: false,
        indexed: false,
        distinct: None,
        unknown: Default::default(),
    }
}

pub fn tasks() -> Table {
    Table {
        id: TASKS,
        name: name("tasks"),
        schema_version: Position(0),
        columns: (0..3).map(column).collect(),
        primary_key: vec![0],
        deleted_shapes: Default::default(),
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    }
}

pub fn by(slots: &[Slot]) -> Arrangement {
    Arrangement { table: TASKS, by: KeySpec(slots.iter().map(|slot| (*slot, KeyForm::Verbatim)).collect()) }
}

/// Cells are separated by spaces.
pub fn row(cells: &str) -> Row {
    Row::new(cells.split(' ').map(|cell| Some(cell.as_bytes())))
}

/// An empty string is no row.
pub fn change(old: &str, new: &str) -> Change {
    let [old, new] = [old, new].map(|cells| (!cells.is_empty()).then(|| row(cells)));
    Change { table: TASKS, old, new }
}

/// A change that is written after every earlier transaction has committed.
pub fn write(old: &str, new: &str) -> SourceEvent {
    SourceEvent::Change(change(old, new), Position::MAX)
}

#[derive(Clone, Default)]
pub struct State {
    pub identity: String,
    pub server: SourceServer,
    /// How it is related to every other server, if it is not at their address.
    pub kinship: Option<Kinship>,
    pub addresses: Vec<u64>,
    pub deployment: Option<u64>,
    /// Each event with its transaction's position.
    pub log: Vec<(Position, SourceEvent)>,
    pub head: Position,
    pub slot: Position,
    pub starts: Vec<(Epoch, IncarnationStart)>,
    pub kept_times: Vec<ReplicatedTime>,
    /// How far the streams of leaders in office have come, and which of the openings the last one was.
    pub broadcast_limit: Position,
    pub recorder: Option<(u64, usize)>,
    /// It stands still unless a test moves it.
    pub clock: Duration,
    /// If this is set, the time since then is added to the clock.
    pub clock_runs_from: Option<Instant>,
    pub refuses_commits: bool,
    /// Commits happen, but their callers get an error.
    pub loses_replies: bool,
    /// The process that has the slot, and which of all the openings that was.
    pub holder: Option<(u64, usize)>,
    /// The holder whose session was last ended on purpose.
    pub reconnected: Option<(u64, usize)>,
    /// Processes whose calls hang.
    pub paused: BTreeSet<u64>,
    /// How long it takes to say that the slot is held.
    pub refusal_delay: Duration,
    pub evicts_at_once: bool,
    /// How long a stream takes to start, and then each time that it has events.
    pub start_delay: Duration,
    pub stream_delay: Duration,
    /// The same for the streams of some processes, through no fault of the database.
    pub slow_links: std::collections::BTreeMap<u64, Duration>,
    pub read_delay: Duration,
    /// What every read returns, less the rows of other groups.
    pub rows: Vec<Row>,
    pub calls: Vec<&'static str>,
}

impl State {
    fn check_reconnect(&self, holder: Option<(u64, usize)>) -> Result<(), IngestError> {
        if self.reconnected == holder {
            Err(Outage::Reconnecting("as planned".into()).into())
        } else {
            Ok(())
        }
    }

    fn time(&self) -> i64 {
        (self.clock + self.clock_runs_from.map(|from| from.elapsed()).unwrap_or_default()).as_micros() as i64
    }
}

#[derive(Clone, Default)]
pub struct Database(watch::Sender<State>);

impl Database {
    pub fn state(&self) -> watch::Ref<'_, State> {
        self.0.borrow()
    }

    pub fn set(&self, change: impl FnOnce(&mut State)) {
        self.0.send_modify(change);
    }

    pub fn calls(&self, name: &str) -> usize {
        self.state().calls.iter().filter(|call| **call == name).count()
    }

    pub fn commit(&self, events: impl IntoIterator<Item = SourceEvent>) -> Position {
        let position = Position(self.state().head.0 + 10);
        self.set(|state| {
            state.calls.push("commit");
            let committed_at = state.time() + state.calls.len() as i64;
            let anchor = Anchor { position, xid: position.0 as u32, committed_at };
            let events = [SourceEvent::Begin(anchor)].into_iter().chain(events).chain([SourceEvent::Commit]);
            state.log.extend(events.map(|event| (position, event)));
            state.head = Position(position.0 + 5);
        });
        position
    }

    /// Commits a transaction of a publisher's, which keeps its time.
    pub fn apply(&self, time: Duration, events: impl IntoIterator<Item = SourceEvent>) -> Position {
        let position = Position(self.state().head.0 + 10);
        let anchor = Anchor { position, xid: position.0 as u32, committed_at: time.as_micros() as i64 };
        let events = [SourceEvent::Replicated, SourceEvent::Begin(anchor)].into_iter().chain(events);
        self.set(|state| {
            state.log.extend(events.chain([SourceEvent::Commit]).map(|event| (position, event)));
            state.head = Position(position.0 + 5);
        });
        position
    }

    /// Goes back to an earlier state, slot and all, and ends every stream.
    pub fn restore(&self, backup: State) {
        self.set(|state| *state = State { calls: std::mem::take(&mut state.calls), holder: None, ..backup });
    }

    /// Returns the last position of the incarnation that this ends.
    pub fn restart(&self) -> Position {
        let last = self.state().head;
        self.set(|state| {
            (state.broadcast_limit, state.recorder) = (last, None);
            (state.head, state.holder) = (Position(last.0 + 5), None);
        });
        last
    }

    pub fn connection(&self, process: u64) -> Arc<dyn Source> {
        Arc::new(Connection { database: self.clone(), process, judged: Arc::default() })
    }
}

#[derive(Clone)]
struct Connection {
    database: Database,
    process: u64,
    /// The holder that its last poll found, which is the only one that it may evict.
    judged: Arc<std::sync::Mutex<Option<(u64, usize)>>>,
}

impl Connection {
    async fn awake(&self) {
        _ = self.database.0.subscribe().wait_for(|state| !state.paused.contains(&self.process)).await;
    }

    async fn call(&self, name: &'static str) {
        sleep(Duration::from_millis(1)).await;
        self.awake().await;
        self.database.set(|state| state.calls.push(name));
    }
}

#[async_trait]
impl Source for Connection {
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError> {
        self.call(if evict { "evict" } else { "open" }).await;
        let holder = self.database.state().holder;
        let evicted = std::mem::replace(&mut *self.judged.lock().unwrap(), holder).filter(|_| evict);
        if evict && !self.database.state().evicts_at_once {
            sleep(EVICTION_TIME).await;
        }
        if self.database.state().holder.is_some_and(|holder| Some(holder) != evicted) {
            let delay = self.database.state().refusal_delay;
            sleep(delay).await;
            return Err(IngestError::NotLeader);
        }
        self.database.set(|state| {
            state.calls.push("hold");
            state.holder = Some((self.process, state.calls.len()));
        });
        let state = self.database.state();
        let next = state.log.partition_point(|(position, _)| *position <= state.slot);
        let sender =
            Sender { connection: self.clone(), holder: state.holder, next, delay: state.start_delay };
        let events = stream::unfold(sender, |mut sender| async { Some((sender.events().await, sender)) });
        let turns = Turns::new(|priority| if priority == Priority::Scan { 2 } else { 3 });
        let session = Arc::new(Session { connection: self.clone(), holder: state.holder, turns });
        Ok(OpenedSource {
            server: state.server,
            identity: state.identity.clone(),
            start: state.slot,
            events: events.boxed(),
            session,
        })
    }

    fn is_held_slot_own(&self) -> bool {
        self.database.state().holder.is_some_and(|(process, _)| process == self.process)
    }

    fn held_stream(&self) -> Option<HeldStream> {
        let state = self.database.state();
        Some(HeldStream {
            walsender: state.holder?.1 as u64,
            head: state.head,
            is_idle: state.stream_delay.is_zero(),
        })
    }

    fn kinship(&self, _: SourceServer) -> Kinship {
        self.database.state().kinship.unwrap_or(Kinship::SameAddress)
    }

    fn deployment(&self) -> Option<u64> {
        self.database.state().deployment
    }

    fn addresses(&self) -> Vec<u64> {
        self.database.state().addresses.clone()
    }
}

struct Sender {
    connection: Connection,
    holder: Option<(u64, usize)>,
    next: usize,
    delay: Duration,
}

impl Sender {
    async fn events(&mut self) -> Result<Vec<SourceEvent>, IngestError> {
        let mut database = self.connection.database.0.subscribe();
        let news = |state: &State| state.log.len() > self.next || state.holder != self.holder;
        _ = timeout(Duration::from_millis(250), database.wait_for(news)).await;
        if !self.delay.is_zero() {
            sleep(self.delay).await;
        }
        self.connection.awake().await;
        self.connection.database.0.send_if_modified(|state| {
            if state.holder == self.holder && state.recorder == self.holder {
                state.broadcast_limit = state.head;
            }
            false
        });
        let state = database.borrow();
        state.check_reconnect(self.holder)?;
        if state.holder != self.holder {
            return Err(Outage::Source("the stream was ended".into()).into());
        }
        let events = state.log[self.next..].iter().take(EVENTS_AT_ONCE);
        let events: Vec<_> = events.map(|(_, event)| event.clone()).collect();
        (self.next, self.delay) = (self.next + events.len(), state.stream_delay);
        self.delay += state.slow_links.get(&self.connection.process).copied().unwrap_or_default();
        let events = if events.is_empty() { vec![SourceEvent::Progress(state.head)] } else { events };
        let is_between =
            matches!(events[0], SourceEvent::Replicated | SourceEvent::Begin(_) | SourceEvent::Progress(_));
        Ok(is_between.then(|| SourceEvent::Clock(state.time())).into_iter().chain(events).collect())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.connection.database.set(|state| _ = state.holder.take_if(|it| Some(*it) == self.holder));
    }
}

struct Session {
    connection: Connection,
    holder: Option<(u64, usize)>,
    turns: Turns,
}

impl Session {
    fn while_holding(&self, change: impl FnOnce(&mut State)) -> Result<(), IngestError> {
        let holds = self.connection.database.state().holder == self.holder;
        holds.then(|| self.connection.database.set(change)).ok_or(IngestError::NotLeader)
    }
}

#[async_trait]
impl SourceSession for Session {
    fn follow(&self, _: Arc<Catalog>) {}

    fn acknowledge(&self, position: Position) {
        _ = self.while_holding(|state| state.slot = state.slot.max(position));
    }

    async fn join(&self, table: TableName) -> Result<(), IngestError> {
        self.connection.call("join").await;
        if table != tasks().name {
            return Err(IngestError::Invalid(format!("there is no table {table}")));
        }
        self.connection.database.commit([SourceEvent::CatalogEvent(CatalogEvent::Joined(tasks()))]);
        Ok(())
    }

    async fn emit(&self, catalog_event: Option<CatalogEvent>) -> Result<(), IngestError> {
        self.connection.call(if catalog_event.is_some() { "catalog_event" } else { "anchor" }).await;
        if self.connection.database.state().refuses_commits {
            return Err(Outage::Source("the disk is full".into()).into());
        }
        self.connection.database.commit(catalog_event.map(SourceEvent::CatalogEvent));
        if self.connection.database.state().loses_replies {
            return Err(Outage::Source("the connection was reset".into()).into());
        }
        Ok(())
    }

    async fn keep_time(&self, time: ReplicatedTime) -> Result<bool, IngestError> {
        self.emit(None).await?;
        self.connection.database.set(|state| {
            state.kept_times.retain(|kept| kept.sent.position > state.slot);
            state.kept_times.push(time);
        });
        Ok(true)
    }

    async fn kept_times(&self) -> Result<Vec<ReplicatedTime>, IngestError> {
        Ok(self.connection.database.state().kept_times.clone())
    }

    async fn head(&self) -> Result<Position, IngestError> {
        let head = self.connection.database.state().head;
        self.connection.call("head").await;
        self.connection.database.state().check_reconnect(self.holder)?;
        Ok(head)
    }

    async fn clock(&self) -> Result<Option<i64>, IngestError> {
        let state = self.connection.database.state();
        Ok(state.clock_runs_from.map(|_| state.time()))
    }

    async fn restart_record(&self, saved: &SavedLog) -> Result<RestartRecord, IngestError> {
        let state = self.connection.database.state();
        let starts = state.starts.iter().filter(|(epoch, _)| *epoch == saved.checkpoint.epoch);
        let mut starts = Vec::from_iter(starts.map(|(_, start)| *start));
        starts.sort_by_key(|start| start.after);
        Ok(RestartRecord {
            starts,
            broadcast_limit: Some(state.broadcast_limit),
            is_same_run: state.recorder.is_some(),
        })
    }

    async fn begin_incarnation(&self, epoch: Epoch, after: Position) -> Result<Incarnation, IngestError> {
        let incarnation = Incarnation(self.connection.database.state().calls.len() as u64);
        self.while_holding(|state| state.starts.push((epoch, IncarnationStart { after, incarnation })))?;
        Ok(incarnation)
    }

    async fn record_broadcast_limit(&self) -> Result<(), IngestError> {
        self.while_holding(|state| (state.broadcast_limit, state.recorder) = (state.head, self.holder))
    }

    async fn read(
        &self,
        table: Arc<Table>,
        of: Arrangement,
        keys: KeysToRead<'_>,
        priority: Priority,
    ) -> Result<Fill, IngestError> {
        let _turn = self.turns.take(if of.by.is_whole_table() { Priority::Scan } else { priority }).await;
        let keys = keys()?;
        self.connection.call("read").await;
        let database = &self.connection.database;
        let latest = database.state().log.iter().rev().find_map(|(_, event)| match event {
            SourceEvent::CatalogEvent(CatalogEvent::Altered(altered, _)) => Some(altered.columns.len()),
            _ => None,
        });
        if latest.is_some_and(|columns| columns != table.columns.len()) {
            return Ok(stream::iter([Err(Outage::Stale.into())]).boxed());
        }
        let (rows, delay) = (database.state().rows.clone(), database.state().read_delay);
        sleep(delay).await;
        let rows = rows.into_iter().filter(|row| keys.contains(&of.by.key(row)));
        let watermark = database.commit([]);
        let end = FillPart::End { visible_through: watermark.before(), watermark };
        let parts: Vec<_> = rows.map(|row| FillPart::Rows(vec![row])).chain([end]).collect();
        Ok(stream::iter(parts).map(Ok).boxed())
    }
}
