//! Fills wait here for a turn at the source. Those that are waiting for the same arrangement when a turn
//! comes are read together, so the busier the source is, the fewer queries it gets for each group.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use sv_model::{Arrangement, Key, KeySpec, Position, Row, Table};
use sv_ports::{Fill, FillPart, FillRequest, IngestError, Outage, Priority};
use tokio::sync::mpsc;

use crate::Config;
use crate::leadership::Leadership;

/// The size of the requests that may wait in one lane. Beyond it, fills are refused.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// Requests are added to a read until it has this many keys.
const KEYS_PER_READ: usize = 2048;
/// A reader that takes no rows for this long loses its fill, since it ties up a connection and delays the others
/// who share the read.
const READER_TIMEOUT: Duration = Duration::from_secs(10);

struct Waiting {
    request: FillRequest,
    parts: mpsc::Sender<Result<FillPart, IngestError>>,
}

impl Waiting {
    fn bytes(&self) -> usize {
        1024 + self.request.keys.iter().map(|key| size_of::<Key>() + key.encoded().len()).sum::<usize>()
    }

    async fn send(&self, part: Result<FillPart, IngestError>) -> bool {
        self.parts.send_timeout(part, READER_TIMEOUT).await.is_ok()
    }
}

#[derive(Default)]
struct Lane {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    free_turns: usize,
}

impl Lane {
    /// Takes the oldest request, and those that can share its read. If none is waiting, it gives the turn back.
    fn next_read(&mut self) -> Vec<Waiting> {
        let (mut together, mut keys) = (Vec::<Waiting>::new(), 0);
        for waiting in std::mem::take(&mut self.waiting) {
            let shares = |first: &Waiting| first.request.arrangement == waiting.request.arrangement;
            if waiting.parts.is_closed() {
                self.bytes -= waiting.bytes();
            } else if keys < KEYS_PER_READ && together.first().is_none_or(shares) {
                self.bytes -= waiting.bytes();
                keys += waiting.request.keys.len();
                together.push(waiting);
            } else {
                self.waiting.push_back(waiting);
            }
        }
        self.free_turns += usize::from(together.is_empty());
        together
    }
}

pub struct Fills {
    moves: Mutex<Lane>,
    first_syncs: Mutex<Lane>,
    scans: Mutex<Lane>,
}

impl Fills {
    pub fn new(config: &Config) -> Fills {
        let lane = |turns: usize| Mutex::new(Lane { free_turns: turns.max(1), ..Lane::default() });
        let [moves, first_syncs, scans] =
            [config.move_reads, config.first_sync_reads, config.scan_reads].map(lane);
        Fills { moves, first_syncs, scans }
    }

    fn lane(&self, priority: Priority) -> &Mutex<Lane> {
        match priority {
            Priority::Move => &self.moves,
            Priority::Resume | Priority::FirstSync => &self.first_syncs,
            Priority::Scan | Priority::Background => &self.scans,
        }
    }
}

pub fn fill(leadership: Arc<Leadership>, request: FillRequest) -> Result<Fill, IngestError> {
    if Some(request.history) != leadership.source_history() {
        return Err(Outage::Stale.into());
    }
    let priority = if request.arrangement.by.is_whole_table() { Priority::Scan } else { request.priority };
    let (parts, received) = mpsc::channel(2);
    let waiting = Waiting { request, parts };
    let mut lane = leadership.fills.lane(priority).lock();
    if lane.bytes > MAX_WAITING_BYTES {
        counter!("sharedview_ingest_fills_refused_total").increment(1);
        return Err(Outage::Overloaded.into());
    }
    counter!("sharedview_ingest_fills_total").increment(1);
    lane.bytes += waiting.bytes();
    lane.waiting.push_back(waiting);
    if lane.free_turns > 0 {
        lane.free_turns -= 1;
        tokio::spawn(take_turns(leadership.clone(), priority));
    }
    // The stream ends with its last part, or with an error if the sender gave up on this reader.
    let next = |received: Option<mpsc::Receiver<_>>| async {
        let mut received = received?;
        let cut_short = || Err(Outage::Abandoned.into());
        let part = received.recv().await.unwrap_or_else(cut_short);
        let more = matches!(part, Ok(FillPart::Rows(_)));
        Some((part, more.then_some(received)))
    };
    Ok(stream::unfold(Some(received), next).boxed())
}

async fn take_turns(leadership: Arc<Leadership>, priority: Priority) {
    loop {
        let readers = leadership.fills.lane(priority).lock().next_read();
        let Some(first) = readers.first() else { return };
        let (arrangement, priority) = (first.request.arrangement.clone(), first.request.priority);
        let mut readers = Readers::new(readers);
        let read = leadership.while_leading(read(&leadership, arrangement, priority, &mut readers)).await;
        // The wait for the log needs no connection, so the next read does not wait for it.
        let leadership = leadership.clone();
        tokio::spawn(async move {
            let last = async { await_watermark(&leadership, read?, priority).await }.await;
            join_all(readers.waiting.iter().flatten().map(|reader| reader.send(last.clone()))).await;
        });
    }
}

/// A read whose rows have all been handed out.
struct FinishedRead {
    table: Arc<Table>,
    visible_through: Position,
    watermark: Position,
}

async fn read(
    leadership: &Leadership,
    arrangement: Arrangement,
    priority: Priority,
    readers: &mut Readers,
) -> Result<FinishedRead, IngestError> {
    let table = leadership.catalog().tables.get(&arrangement.table).cloned().ok_or(Outage::Stale)?;
    let keys: Vec<_> = readers.by_key.keys().cloned().collect();
    let mut parts = leadership.session.read(table.clone(), arrangement.clone(), keys, priority).await?;
    while let Some(part) = parts.next().await {
        match part? {
            FillPart::Rows(rows) => readers.hand_out(&arrangement.by, rows).await?,
            FillPart::End { visible_through, watermark } => {
                return Ok(FinishedRead { table, visible_through, watermark });
            }
        }
    }
    Err(Outage::Source("the source ended a read early".into()).into())
}

/// Waits until this leader has broadcast the read's watermark. The rows are valid only then, and only if the
/// table's definition has not changed.
async fn await_watermark(
    leadership: &Leadership,
    read: FinishedRead,
    priority: Priority,
) -> Result<FillPart, IngestError> {
    let FinishedRead { table, visible_through, watermark } = read;
    // A first sync can wait for the next batch, and there are too many to wake every node for each.
    if priority == Priority::Move {
        leadership.request_flush(watermark);
    }
    leadership.until(|published| published.frontier >= watermark).await?;
    match leadership.catalog().tables.get(&table.id) {
        Some(now) if (now.schema_version, &now.columns) == (table.schema_version, &table.columns) => {
            Ok(FillPart::End { visible_through, watermark })
        }
        _ => Err(Outage::Stale.into()),
    }
}

/// The requests that share one read.
struct Readers {
    /// An entry becomes `None` when its reader has gone, or was too slow.
    waiting: Vec<Option<Waiting>>,
    by_key: BTreeMap<Key, BTreeSet<usize>>,
}

impl Readers {
    fn new(waiting: Vec<Waiting>) -> Readers {
        let mut by_key = BTreeMap::<Key, BTreeSet<usize>>::new();
        for (index, reader) in waiting.iter().enumerate() {
            for key in &reader.request.keys {
                by_key.entry(key.clone()).or_default().insert(index);
            }
        }
        Readers { waiting: waiting.into_iter().map(Some).collect(), by_key }
    }

    async fn hand_out(&mut self, by: &KeySpec, rows: Vec<Row>) -> Result<(), IngestError> {
        let mut shares = vec![Vec::new(); self.waiting.len()];
        if shares.len() == 1 || by.is_whole_table() {
            shares.fill(rows);
        } else {
            for row in rows {
                let readers = by.keys(&row).into_iter().filter_map(|key| self.by_key.get(&key)).flatten();
                BTreeSet::from_iter(readers).into_iter().for_each(|index| shares[*index].push(row.clone()));
            }
        }
        join_all(self.waiting.iter_mut().zip(shares).map(send_share)).await;
        match self.waiting.iter().any(Option::is_some) {
            true => Ok(()),
            false => Err(Outage::Abandoned.into()),
        }
    }
}

async fn send_share((reader, rows): (&mut Option<Waiting>, Vec<Row>)) {
    if let Some(waiting) = reader.as_ref().filter(|_| !rows.is_empty())
        && !waiting.send(Ok(FillPart::Rows(rows))).await
    {
        *reader = None;
    }
}
