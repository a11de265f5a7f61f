//! Implements the engine's source interface over the computed database.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use foldhash::HashSet;
use futures::{StreamExt, stream};
use sv_model::{Arrangement, Catalog, Epoch, Incarnation, Position, Table, TableName};
use sv_ports::{
    CatalogEvent, Fill, FillPart, IngestError, KeysToRead, OpenedSource, Pace, Priority, RestartRecord,
    SavedLog, Source, SourceEvent, SourceSession,
};
use tokio::time::{Instant, sleep_until};

use crate::database::{Database, TRANSACTIONS_AT_A_TIME};
use crate::lookup::Lookup;
use crate::tables::describe;

const IDLE: Duration = Duration::from_millis(200);
/// The engine's default.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);
const ROWS_PER_PART: usize = 8_000;

#[derive(Clone, Copy)]
pub struct Generated(pub &'static Database);

#[async_trait]
impl Source for Generated {
    /// Only the ingester in this process can ask, so the slot is always free.
    async fn open(&self, _evict: bool) -> Result<OpenedSource, IngestError> {
        let database = self.0;
        let start = database.acknowledged();
        let pace = Pace::of_commits(BATCH_INTERVAL, Instant::now());
        let events = stream::unfold((start, pace, 0), move |(mut after, mut pace, commits)| async move {
            // As with Postgres, a full batch is followed at once. Otherwise its size would limit the rate of the stream.
            if commits < TRANSACTIONS_AT_A_TIME && pace.due() > Instant::now() {
                sleep_until(pace.due()).await;
            }
            if database.head() <= after {
                let _ = tokio::time::timeout(IDLE, database.grown.notified()).await;
            }
            let mut events = database.stream(&mut after);
            if events.is_empty() {
                events.push(SourceEvent::Progress(after));
            }
            let commits = events.iter().filter(|event| matches!(event, SourceEvent::Commit)).count();
            pace.note_batch(Instant::now(), commits);
            Some((Ok(events), (after, pace, commits)))
        });
        let identity = format!("kestrel {} in process {}", database.load.world.seed, std::process::id());
        Ok(OpenedSource {
            identity,
            server: Default::default(),
            start,
            events: events.boxed(),
            session: Arc::new(*self),
        })
    }
}

#[async_trait]
impl SourceSession for Generated {
    fn follow(&self, _catalog: Arc<Catalog>) {}

    fn acknowledge(&self, position: Position) {
        self.0.acknowledge(position);
    }

    async fn join(&self, name: TableName) -> Result<(), IngestError> {
        let table =
            describe(self.0.load, &name).ok_or(IngestError::Invalid(format!("there is no {name}")))?;
        self.emit(Some(CatalogEvent::Joined(table))).await
    }

    async fn emit(&self, catalog_event: Option<CatalogEvent>) -> Result<(), IngestError> {
        self.0.emit(catalog_event);
        Ok(())
    }

    async fn head(&self) -> Result<Position, IngestError> {
        Ok(self.0.head())
    }

    /// The database ends with its only ingester, so no ingester ever has to recognise it after a restart.
    async fn restart_record(&self, _: &SavedLog) -> Result<RestartRecord, IngestError> {
        Ok(RestartRecord { is_same_run: true, ..RestartRecord::default() })
    }

    async fn begin_incarnation(&self, _: Epoch, after: Position) -> Result<Incarnation, IngestError> {
        Ok(Incarnation(after.0))
    }

    async fn record_broadcast_limit(&self) -> Result<(), IngestError> {
        Ok(())
    }

    async fn scan_keys(&self, table: Arc<Table>, arrangement: Arrangement) -> Result<Fill, IngestError> {
        let names = Vec::from_iter(
            arrangement.by.0.iter().filter_map(|(slot, _)| Some(table.column(*slot)?.name.as_str())),
        );
        if (table.name.name.as_str(), &names[..]) != ("tasks", &["project_id"]) {
            return Err(IngestError::Invalid("the producer scans only the projects of tasks".into()));
        }
        let database = self.0;
        let scan = tokio::task::spawn_blocking(move || database.scan_projects_of_tasks());
        Ok(stream::iter(scan.await.expect("it does not panic")).map(Ok).boxed())
    }

    async fn read(
        &self,
        table: Arc<Table>,
        arrangement: Arrangement,
        keys: KeysToRead<'_>,
        _: Priority,
    ) -> Result<Fill, IngestError> {
        let keys = keys()?;
        let lookup = Lookup::new(&table, &arrangement.by, &keys);
        let (records, watermark) =
            self.0.read(lookup.ok_or(IngestError::Invalid("the producer reads by index only".into()))?);

        let (world, keys) = (&self.0.load.world, keys.into_iter().collect::<HashSet<_>>());
        let parts = stream::iter(records).chunks(ROWS_PER_PART).map(move |records| {
            let rows = records.into_iter().map(|record| record.row(world));
            FillPart::Rows(
                rows.filter(|row| arrangement.by.keys(row).iter().any(|key| keys.contains(key))).collect(),
            )
        });
        Ok(parts
            .chain(stream::iter([FillPart::End { visible_through: watermark, watermark }]))
            .map(Ok)
            .boxed())
    }
}
