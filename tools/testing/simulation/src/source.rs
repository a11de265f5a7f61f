//! The database as one ingester sees it: a slot, a stream and some queries, over a link that can fail.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use sv_model::{
    Arrangement, Catalog, Column, Epoch, Incarnation, Position, Row, Table, TableId, TableName, Xid,
};
use sv_ports::Outage;
use sv_ports::*;
use tokio::time::{Instant, sleep, timeout};

use crate::database::Database;
use crate::network::Port;
use crate::predicate::TABLES;
use crate::world::{Place, TICK};

const PATIENCE: Duration = Duration::from_secs(4);
const KEEPALIVE: Duration = Duration::from_millis(250);

fn lost<T>(_: T) -> IngestError {
    Outage::Source("the connection to the database was lost".into()).into()
}

impl Port {
    /// A call to the database, which may fail before or after it has had its effect.
    async fn query<T>(&self, query: impl FnOnce(&mut Database) -> T) -> Result<T, IngestError> {
        let exchange = async {
            sleep(Duration::from_millis(1)).await;
            self.world.travel(self.place, Place::Source).await;
            let result = query(&mut self.world.database.lock());
            self.world.travel(Place::Source, self.place).await;
            result
        };
        timeout(PATIENCE, exchange).await.map_err(lost)
    }
}

#[async_trait]
impl Source for Port {
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError> {
        let open = |database: &mut Database| {
            let database = database.primary_for(self.place);
            // The database learns that the connection is closed when its next keepalive is reset.
            if let Some((number, _)) = database.orphan.take_if(|it| self.world.connected(it.1, Place::Source))
            {
                database.holder.take_if(|holder| *holder == number);
            }
            if database.holder.is_some() && !evict {
                return Err(IngestError::NotLeader);
            }
            let (number, start) = (database.fresh(), database.slot);
            database.holder = Some(number);
            let session = Arc::new(Session {
                port: self.clone(),
                timeline: database.server.timeline,
                number,
                decoded: Arc::new(Mutex::new(Some(start))),
                records_limit: false.into(),
                turns: Turns::new(|_| 3),
            });
            let batch_interval = Duration::from_millis(1 << self.world.random().random_range(0..=6));
            let sender =
                Walsender { session: session.clone(), sent: start, unsent: VecDeque::new(), batch_interval };
            let events = stream::unfold(sender, |mut sender| async { Some((sender.next().await, sender)) });
            Ok(OpenedSource {
                server: database.server,
                identity: database.identity.to_string(),
                start,
                events: events.boxed(),
                session,
            })
        };
        self.query(open).await?
    }

    fn held_stream(&self) -> Option<sv_ports::HeldStream> {
        let mut database = self.world.database.lock();
        let database = database.primary_for(self.place);
        let (head, is_idle) = (database.timeline().head, database.stream_delay.is_zero());
        Some(sv_ports::HeldStream { walsender: database.holder?.into(), head, is_idle })
    }

    fn has_several_servers(&self) -> bool {
        self.world.database.lock().lists_servers
    }
}

struct Walsender {
    session: Arc<Session>,
    /// Commits after this position are not yet in `unsent`.
    sent: Position,
    unsent: VecDeque<SourceEvent>,
    /// How long it lets commits gather.
    batch_interval: Duration,
}

impl Walsender {
    async fn next(&mut self) -> Result<Vec<SourceEvent>, IngestError> {
        let (Port { world, place }, since) = (self.session.port.clone(), Instant::now());
        if self.unsent.is_empty() {
            sleep(self.batch_interval).await;
        }
        while self.unsent.is_empty() {
            let delay = self.decode(since.elapsed() >= KEEPALIVE)?;
            if self.unsent.is_empty() || !delay.is_zero() {
                sleep(delay.max(TICK)).await;
            }
        }
        // What is already on its way arrives even if the stream has been ended since.
        timeout(PATIENCE, world.travel(Place::Source, place)).await.map_err(lost)?;
        let mut most = if world.random().random_bool(0.5) { 40 } else { 400 };
        if world.links.lock().narrow.iter().any(|(narrow, until)| *narrow == place && world.now() < *until) {
            sleep(KEEPALIVE).await;
            most = 5;
        }
        let count = world.random().random_range(1..most).min(self.unsent.len());
        if count == self.unsent.len() {
            *self.session.decoded.lock() = Some(self.sent);
        }
        Ok(self.unsent.drain(..count).collect())
    }

    /// Takes all that is new in the log, and returns how long that takes.
    fn decode(&mut self, keepalive: bool) -> Result<Duration, IngestError> {
        let mut primary = self.session.port.world.database.lock();
        let is_old_primary = primary.server.timeline != self.session.timeline;
        let database = self.session.server(&mut primary).filter(|it| it.holder == Some(self.session.number));
        let database = database.ok_or(()).map_err(lost)?;
        let timeline = database.timeline();
        let end = database.stream_limit.unwrap_or(timeline.head).max(self.sent);
        for commit in &timeline.commits[timeline.count_through(self.sent)..timeline.count_through(end)] {
            self.unsent.push_back(SourceEvent::Begin(commit.anchor));
            self.unsent.extend(commit.events.iter().cloned().chain([SourceEvent::Commit]));
            self.sent = commit.anchor.position;
            metrics::counter!("simulation_old_primary_commits").increment(is_old_primary.into());
        }
        if keepalive {
            self.sent = end;
            self.unsent.push_back(SourceEvent::Progress(end));
        }
        database.streamed = database.streamed.max(self.sent);
        if !self.unsent.is_empty() && self.session.records_limit.load(Ordering::Relaxed) {
            database.broadcast_limit.through = Some(self.sent).max(database.broadcast_limit.through);
        }
        Ok(database.stream_delay)
    }
}

impl Drop for Walsender {
    /// If the database cannot hear that the connection has closed, the slot stays taken.
    fn drop(&mut self) {
        let Session { port, number, decoded, .. } = &*self.session;
        *decoded.lock() = None;
        let mut primary = port.world.database.lock();
        let Some(database) = self.session.server(&mut primary) else { return };
        if port.world.passes(port.place, Place::Source) {
            database.holder.take_if(|holder| holder == number);
        } else if database.holder == Some(*number) {
            database.orphan = Some((*number, port.place));
        }
    }
}

struct Session {
    port: Port,
    /// It names the server that the session is connected to.
    timeline: u32,
    number: Xid,
    /// How far the session's stream has come, for as long as it is open.
    decoded: Arc<Mutex<Option<Position>>>,
    records_limit: AtomicBool,
    turns: Turns,
}

impl Session {
    fn server<'a>(&self, primary: &'a mut Database) -> Option<&'a mut Database> {
        Some(primary.primary_for(self.port.place)).filter(|it| it.server.timeline == self.timeline)
    }

    async fn query<T>(&self, query: impl FnOnce(&mut Database) -> T) -> Result<T, IngestError> {
        self.port.query(|primary| self.server(primary).map(query)).await?.ok_or(()).map_err(lost)
    }

    async fn while_holding<T>(&self, work: impl FnOnce(&mut Database) -> T) -> Result<T, IngestError> {
        let query = |database: &mut Database| (database.holder == Some(self.number)).then(|| work(database));
        self.query(query).await?.ok_or(IngestError::NotLeader)
    }
}

#[async_trait]
impl SourceSession for Session {
    fn follow(&self, _: Arc<Catalog>) {}

    fn acknowledge(&self, position: Position) {
        let Port { world, place } = &self.port;
        if let Some(database) = self.server(&mut world.database.lock())
            && database.holder == Some(self.number)
            && world.passes(*place, Place::Source)
        {
            database.slot = database.slot.max(position);
            database.acknowledged = database.acknowledged.max(position);
        }
    }

    async fn join(&self, name: TableName) -> Result<(), IngestError> {
        let table = TABLES.iter().position(|table| *table == name.name).expect("clients name real tables");
        let join = |database: &mut Database| {
            database.emit(Some(CatalogEvent::Joined(database.definition(TableId(table as u32)))));
        };
        self.query(join).await
    }

    async fn emit(&self, catalog_event: Option<CatalogEvent>) -> Result<(), IngestError> {
        self.query(|database| _ = database.emit(catalog_event)).await
    }

    /// Now and then it invents new ones, since no answer may depend on them.
    async fn statistics(&self, table: TableId) -> Result<Vec<Column>, IngestError> {
        let world = &self.port.world;
        if *world.revisions_left.lock() == 0 || !world.random().random_ratio(1, 5) {
            return Ok(Vec::new());
        }
        *world.revisions_left.lock() -= 1;
        let read = |database: &mut Database| database.definition(table);
        let (mut columns, mut random) = (self.query(read).await?.columns, world.dice());
        for column in &mut columns {
            (column.indexed, column.distinct) = (random.random(), Some(1 << random.random_range(0..20)));
            column.hints.operators =
                [">=", "="].into_iter().filter(|_| random.random()).map(String::from).collect();
            column.hints.bounds = Some([0, 1 << random.random_range(0..8)].map(|bound| bound.to_string()));
        }
        Ok(columns)
    }

    async fn head(&self) -> Result<Position, IngestError> {
        self.query(|database| database.timeline().head).await
    }

    async fn restart_record(&self, saved: &SavedLog) -> Result<RestartRecord, IngestError> {
        self.query(|database| database.restart_record(saved)).await
    }

    async fn begin_incarnation(&self, epoch: Epoch, after: Position) -> Result<Incarnation, IngestError> {
        self.while_holding(|database| database.begin_incarnation(epoch, after)).await
    }

    async fn record_broadcast_limit(&self) -> Result<(), IngestError> {
        self.records_limit.store(true, Ordering::Relaxed);
        // The real source waits here for a standby that has gone.
        let record = |it: &mut Database| it.stream_limit.is_none().then(|| it.record_broadcast_limit());
        self.while_holding(record).await?.ok_or(()).map_err(lost)
    }

    async fn scan_keys(&self, table: Arc<Table>, of: Arrangement) -> Result<Fill, IngestError> {
        let (whole, key) = (Arrangement { by: Default::default(), ..of }, Default::default());
        self.read(table, whole, Box::new(|| Ok(vec![key])), Priority::Scan).await
    }

    async fn read(
        &self,
        table: Arc<Table>,
        of: Arrangement,
        keys: KeysToRead<'_>,
        priority: Priority,
    ) -> Result<Fill, IngestError> {
        let (_turn, keys) = (self.turns.take(priority).await, keys()?);
        let wanted = |row: &Row| of.by.keys(row).iter().any(|key| keys.contains(key));
        let begin = |database: &mut Database| {
            let delay = database.read_delay.mul_f64(database.random.random());
            (database.snapshot(table.id), delay)
        };
        let ((mut rows, visible_through), delay) = self.query(begin).await?;
        rows.retain(wanted);
        let logged = Vec::from_iter(table.columns.iter().filter(|it| !it.is_omitted).map(|it| it.slot));
        rows.iter_mut().for_each(|row| *row = row.keep(&logged));
        sleep(delay).await;
        let end = |database: &mut Database| {
            let mut unseen =
                database.changes_after(visible_through).filter(|change| change.table == table.id);
            if unseen.any(|change| change.rows().any(wanted)) {
                metrics::counter!("simulation_fills_raced").increment(1);
            }
            drop(unseen);
            // The real source too makes sure that it read the server whose log it is following.
            (database.holder == Some(self.number)).then(|| database.emit(None))
        };
        let watermark = self.query(end).await?.ok_or(()).map_err(lost)?;
        let decoded = self.decoded.clone();
        let end = async move {
            while decoded.lock().ok_or(()).map_err(lost)? < watermark {
                sleep(TICK).await;
            }
            Ok(FillPart::End { visible_through, watermark })
        };
        let parts: Vec<_> = rows.chunks(5).map(|rows| Ok(FillPart::Rows(rows.to_vec()))).collect();
        Ok(stream::iter(parts).chain(stream::once(end)).boxed())
    }
}
