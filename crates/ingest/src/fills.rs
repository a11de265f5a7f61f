//! Fills wait here while the source has no connection for them. Those that are waiting for the same arrangement
//! when it has one are read together, so the busier the source is, the fewer queries it gets for each group.
//!
//! Nobody knows a group's size before it is read, and large ones can keep all the connections of first syncs for minutes. So a
//! short request that is kept waiting [overtakes](overtake) them on a connection of scans, unless it turns out to be large too.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use metrics::counter;
use sv_model::{
    Arrangement, Catalog, Clock, Key, KeyFilter, KeyScan, KeySpec, Position, Row, ScannedKeys, Table,
};
use sv_ports::{Fill, FillPart, FillRequest, IngestError, Outage, Priority};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::leadership::Leadership;

/// The size of the requests that may wait at one priority. Beyond it, fills are refused.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// Requests are added to a read until it has this many keys, if they are plain values.
const KEYS_PER_READ: usize = 2048;
/// A directory has room for this many more keys, so that a small table is not scanned each time that it doubles.
const SPARE_KEYS: usize = 16_384;
/// A reader that takes no rows for this long loses its fill, since it ties up a connection and delays the others
/// who share the read.
const READER_TIMEOUT: Duration = Duration::from_secs(10);
/// A request of up to so many keys may overtake once it has waited this long, if its rows take no more than so many bytes.
const OVERTAKING_KEYS: usize = 64;
const OVERTAKING_PATIENCE: Duration = Duration::from_millis(100);
const OVERTAKING_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    OvertakesAt(Instant),
    Stays,
    /// It shares a read with nobody.
    IsLarge,
}

struct Waiting {
    request: FillRequest,
    standing: Standing,
    parts: mpsc::Sender<Result<FillPart, IngestError>>,
}

impl Waiting {
    fn bytes(&self) -> usize {
        1024 + self.request.keys.iter().map(|key| size_of::<Key>() + key.encoded().len()).sum::<usize>()
    }

    fn overtakes_at(&self) -> Option<Instant> {
        if let Standing::OvertakesAt(time) = self.standing { Some(time) } else { None }
    }

    async fn send(&self, part: Result<FillPart, IngestError>) -> bool {
        self.parts.send_timeout(part, READER_TIMEOUT).await.is_ok()
    }
}

/// The requests of one priority for one arrangement can share a read.
type QueueKey = (Priority, Arrangement);

/// For each queue, one task is waiting for a connection.
#[derive(Default)]
pub struct Fills {
    queues: BTreeMap<QueueKey, VecDeque<Waiting>>,
    /// The size of the requests, by priority.
    bytes: [usize; Priority::ALL.len()],
}

pub fn fill(leadership: Arc<Leadership>, request: FillRequest) -> Result<Fill, IngestError> {
    if Some(request.history) != leadership.source_history() {
        return Err(Outage::Stale.into());
    } else if request.arrangement.table == Clock::TABLE {
        return leadership.fill_clock(&request);
    }
    let (priority, Arrangement { table, by }) = (request.priority, &request.arrangement);
    let table = leadership.catalog().tables.get(table).cloned();
    let may_overtake = matches!(priority, Priority::Resume | Priority::FirstSync)
        && request.keys.len() <= OVERTAKING_KEYS
        && by.0.iter().any(|(slot, form)| {
            table.as_ref().and_then(|table| table.column(*slot)).is_some_and(|column| form.is_indexed(column))
        });
    let standing = if may_overtake {
        Standing::OvertakesAt(Instant::now() + OVERTAKING_PATIENCE)
    } else {
        Standing::Stays
    };
    if leadership.fills.lock().bytes[priority as usize] > MAX_WAITING_BYTES {
        counter!("sharedview_ingest_fills_refused_total").increment(1);
        return Err(Outage::Overloaded.into());
    }
    counter!("sharedview_ingest_fills_total").increment(1);
    let (parts, received) = mpsc::channel(2);
    enqueue(&leadership, Waiting { request, standing, parts }, VecDeque::push_back);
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

fn enqueue(leadership: &Arc<Leadership>, waiting: Waiting, push: fn(&mut VecDeque<Waiting>, Waiting)) {
    let (priority, arrangement) = (waiting.request.priority, waiting.request.arrangement.clone());
    let Fills { queues, bytes } = &mut *leadership.fills.lock();
    bytes[priority as usize] += waiting.bytes();
    let queue = queues.entry((priority, arrangement.clone()));
    if let Entry::Vacant(_) = queue {
        spawn_read(leadership.clone(), priority, arrangement);
    }
    push(queue.or_default(), waiting);
    leadership.has_fills.notify_one();
}

/// Starts the task that waits for a connection on behalf of a queue, and then carries out one read.
fn spawn_read(leadership: Arc<Leadership>, priority: Priority, arrangement: Arrangement) {
    tokio::spawn(async move {
        let (mut readers, take) = (None, || take_readers(&leadership, priority, &arrangement));
        let read = read(&leadership, &arrangement, (priority, take), &mut readers);
        let read = leadership.while_leading(read).await;
        // If the read failed before it had a connection, the requests that it would have served get the error.
        readers.unwrap_or_else(take).finish(&leadership, read, priority).await;
    });
}

/// Takes a queue's oldest requests, for one read. If any are left, it starts the next read.
fn take_readers(leadership: &Arc<Leadership>, priority: Priority, arrangement: &Arrangement) -> Readers {
    let Fills { queues, bytes } = &mut *leadership.fills.lock();
    let mut queue =
        queues.remove(&(priority, arrangement.clone())).expect("only its own task removes a queue");
    let (mut together, mut keys) = (Vec::<Waiting>::new(), 0);
    let enough = if arrangement.by.is_plain() { KEYS_PER_READ } else { FillRequest::MOST_DERIVED_KEYS };
    let may_share =
        |one: &Waiting, other: &Waiting| ![one.standing, other.standing].contains(&Standing::IsLarge);
    while let Some(waiting) =
        queue.pop_front_if(|next| keys < enough && together.first().is_none_or(|it| may_share(it, next)))
    {
        bytes[priority as usize] -= waiting.bytes();
        if !waiting.parts.is_closed() {
            keys += waiting.request.keys.len();
            together.push(waiting);
        }
    }
    if !queue.is_empty() {
        queues.insert((priority, arrangement.clone()), queue);
        spawn_read(leadership.clone(), priority, arrangement.clone());
    }
    Readers::new(together)
}

/// Reads the requests that may overtake, one at a time and the oldest first. It never returns.
pub async fn overtake(leadership: Arc<Leadership>) {
    loop {
        let first_of = |(key, queue): (&QueueKey, &VecDeque<Waiting>)| {
            Some((queue.iter().find_map(Waiting::overtakes_at)?, key.clone()))
        };
        let oldest = leadership.fills.lock().queues.iter().filter_map(first_of).min();
        match oldest {
            Some((time, key)) if time <= Instant::now() => overtake_in(&leadership, &key).await,
            Some((time, _)) => sleep_until(time).await,
            None => leadership.has_fills.notified().await,
        }
    }
}

async fn overtake_in(leadership: &Arc<Leadership>, key @ (priority, arrangement): &QueueKey) {
    let take = || {
        let (Fills { queues, bytes }, now) = (&mut *leadership.fills.lock(), Instant::now());
        let is_due = |it: &Waiting| it.overtakes_at().is_some_and(|time| time <= now);
        let first = queues.get_mut(key).and_then(|queue| queue.remove(queue.iter().position(is_due)?));
        bytes[*priority as usize] -= first.as_ref().map_or(0, Waiting::bytes);
        let first = first.filter(|it| !it.parts.is_closed());
        Readers { held_back: Some(Default::default()), ..Readers::new(Vec::from_iter(first)) }
    };
    let mut readers = None;
    let read = read(leadership, arrangement, (Priority::Scan, take), &mut readers).await;
    let (mut readers, leadership, priority) = (readers.unwrap_or_else(take), leadership.clone(), *priority);
    let (rows, bytes) = readers.held_back.take().unwrap_or_default();
    if read.is_ok() {
        _ = readers.hand_out(&arrangement.by, rows).await;
        tokio::spawn(async move { readers.finish(&leadership, read, priority).await });
    } else if let Some(waiting) = readers.waiting.pop().flatten() {
        let standing = if bytes > OVERTAKING_BYTES { Standing::IsLarge } else { Standing::Stays };
        enqueue(&leadership, Waiting { standing, ..waiting }, VecDeque::push_front);
    }
}

/// A read whose rows have all been handed out.
struct FinishedRead {
    table: Arc<Table>,
    visible_through: Position,
    watermark: Position,
}

/// It takes the `readers` once the source has a connection for them.
async fn read(
    leadership: &Arc<Leadership>,
    arrangement: &Arrangement,
    (priority, take): (Priority, impl FnOnce() -> Readers + Send),
    readers: &mut Option<Readers>,
) -> Result<FinishedRead, IngestError> {
    let table = leadership.catalog().tables.get(&arrangement.table).cloned().ok_or(Outage::Stale)?;
    let keys = Box::new(|| {
        let keys = readers.insert(take()).keys();
        // The table may have been altered during the wait for a connection, and the rows would then be thrown away.
        if is_current(&table, &leadership.catalog()) { keys } else { Err(Outage::Stale) }
    });
    let mut parts = leadership.session.read(table.clone(), arrangement.clone(), keys, priority).await?;
    let readers = readers.as_mut().expect("the source has asked for the keys");
    while let Some(part) = parts.next().await {
        if let Err(IngestError::Unavailable(Outage::Stale)) = part {
            await_migration(leadership, &table).await?;
        }
        match part? {
            FillPart::Rows(rows) => readers.hand_out(&arrangement.by, rows).await?,
            FillPart::End { visible_through, watermark } => {
                return Ok(FinishedRead { table, visible_through, watermark });
            }
        }
    }
    Err(Outage::Source("the source ended a read early".into()).into())
}

/// It waits in no queue, since nobody shares a scan of keys.
pub async fn scan_keys(leadership: &Leadership, scan: KeyScan) -> Result<ScannedKeys, IngestError> {
    let KeyScan { history, arrangement, most_keys } = scan;
    let table = leadership.catalog().tables.get(&arrangement.table).cloned();
    let table = table.filter(|_| Some(history) == leadership.source_history()).ok_or(Outage::Stale)?;
    let too_many = || IngestError::Invalid(format!("{} has over {most_keys} keys", table.name));
    let mut estimates = arrangement.by.0.iter().filter_map(|(slot, _)| table.column(*slot)?.distinct);
    if !arrangement.by.is_plain() || arrangement.by.is_whole_table() || table.id == Clock::TABLE {
        return Err(IngestError::Invalid("only the values of columns can be scanned".into()));
    } else if estimates.any(|distinct| distinct > most_keys as u64) {
        return Err(too_many());
    }
    let mut parts = leadership.session.scan_keys(table.clone(), arrangement.clone()).await?;
    let (mut hashes, mut listed, mut bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(part) = parts.next().await {
        match part? {
            FillPart::Rows(rows) if hashes.len() + rows.len() > most_keys => return Err(too_many()),
            FillPart::Rows(rows) => {
                for key in rows.iter().map(|row| arrangement.by.key(row)) {
                    hashes.push(KeyFilter::hash(key.encoded()));
                    bytes += key.encoded().len();
                    match hashes.len() <= ScannedKeys::MOST_LISTED && bytes <= ScannedKeys::MOST_LISTED_BYTES
                    {
                        true => listed.push(key),
                        false => listed.clear(),
                    }
                }
            }
            FillPart::End { visible_through, watermark } => {
                let read = FinishedRead { table, visible_through, watermark };
                await_watermark(leadership, read, Priority::Background).await?;
                let mut keys = KeyFilter::for_keys(hashes.len() + SPARE_KEYS.min(most_keys - hashes.len()));
                hashes.into_iter().for_each(|hash| keys.insert(hash));
                return Ok(ScannedKeys { keys, visible_through, watermark, listed });
            }
        }
    }
    Err(Outage::Source("the source ended a read early".into()).into())
}

/// The source has a newer definition of the table than the log. Readers are told only once the log has it too, since
/// until then each of their attempts would read the same rows and fail in the same way.
async fn await_migration(leadership: &Arc<Leadership>, table: &Table) -> Result<(), IngestError> {
    let head = leadership.clone().head().await?;
    leadership
        .until(|published| !is_current(table, &published.catalog) || published.frontier >= head)
        .await
        .map(drop)
}

fn is_current(table: &Table, catalog: &Catalog) -> bool {
    let now = catalog.tables.get(&table.id);
    now.is_some_and(|now| (now.schema_version, &now.columns) == (table.schema_version, &table.columns))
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
    if priority <= Priority::Resume {
        leadership.request_flush(watermark);
    }
    leadership.until(|published| published.frontier >= watermark).await?;
    match is_current(&table, &leadership.catalog()) {
        true => Ok(FillPart::End { visible_through, watermark }),
        false => Err(Outage::Stale.into()),
    }
}

/// The requests that share one read.
struct Readers {
    /// An entry becomes `None` when its reader has gone, or was too slow.
    waiting: Vec<Option<Waiting>>,
    by_key: BTreeMap<Key, BTreeSet<usize>>,
    /// The rows of one that is overtaking, and their size. It is sent none until all are known to fit.
    held_back: Option<(Vec<Row>, usize)>,
}

impl Readers {
    fn new(waiting: Vec<Waiting>) -> Readers {
        let mut by_key = BTreeMap::<Key, BTreeSet<usize>>::new();
        for (index, reader) in waiting.iter().enumerate() {
            for key in &reader.request.keys {
                by_key.entry(key.clone()).or_default().insert(index);
            }
        }
        Readers { waiting: waiting.into_iter().map(Some).collect(), by_key, held_back: None }
    }

    async fn finish(
        self,
        leadership: &Leadership,
        read: Result<FinishedRead, IngestError>,
        priority: Priority,
    ) {
        let last = async { await_watermark(leadership, read?, priority).await }.await;
        join_all(self.waiting.iter().flatten().map(|reader| reader.send(last.clone()))).await;
    }

    fn keys(&self) -> Result<Vec<Key>, Outage> {
        if self.waiting.is_empty() {
            Err(Outage::Abandoned)
        } else {
            Ok(self.by_key.keys().cloned().collect())
        }
    }

    async fn hand_out(&mut self, by: &KeySpec, rows: Vec<Row>) -> Result<(), IngestError> {
        if let Some((held, bytes)) = &mut self.held_back {
            *bytes += rows.iter().map(|row| row.encoded().len()).sum::<usize>();
            held.extend(rows);
            return if *bytes > OVERTAKING_BYTES { Err(Outage::Abandoned.into()) } else { Ok(()) };
        }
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

/// A reader that has no share is told that the read is advancing, unless it has yet to take an earlier part.
async fn send_share((reader, rows): (&mut Option<Waiting>, Vec<Row>)) {
    let Some(waiting) = reader.as_ref() else { return };
    if rows.is_empty() {
        _ = waiting.parts.try_send(Ok(FillPart::Rows(rows)));
    } else if !waiting.send(Ok(FillPart::Rows(rows))).await {
        *reader = None;
    }
}
