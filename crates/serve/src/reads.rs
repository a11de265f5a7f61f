//! Runs the engine's reads of the store. The engine decides whether and when a failed read is tried again.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use sv_engine::{Engine, Map, ReadFailure, ReadId, ReadRequest, SubscriptionId};
use sv_limits::Fuel;
use sv_model::{Page, Priority, Row, SourceHistory, Want};
use sv_ports::{Outage, Read, Reserved, Room, SharedReading, Store, StoreError, Tab, Turn, Turns};
use sv_rows::RowCache;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::ledger::charged;
use crate::shared::Shared;
use crate::tag::{StoreRead, Tag};

/// How long a first sync's read waits for its turn before the client is told to try again.
const QUEUE_TIME: Duration = Duration::from_secs(10);
/// A read that has been failing for this long asks whether only this node cannot reach the store.
const ASK_AFTER: Duration = Duration::from_secs(2);
/// A row is large if it has more than this, and more than its page was to have.
const LARGE_ROW_BYTES: usize = 4 << 20;

/// A user may have this many later pages at the store at once. A store works on four to eight reads of each priority.
const LATER_PAGES_PER_USER: usize = 2;
/// Users are divided into so many classes for that, by their numbers.
const USER_CLASSES: usize = 251;

/// What the engine has asked for.
pub(crate) enum Order {
    Start { read: ReadId, request: ReadRequest, delay: Duration, tab: Option<Tab> },
    Cancel(ReadId),
}

pub(crate) struct Finished {
    pub read: ReadId,
    pub asker: Option<SubscriptionId>,
    pub outcome: Result<Page, (ReadFailure, StoreError)>,
    /// The room for the page's large rows, unless they carry it themselves.
    _room: Reserved,
}

/// The store, with a bound on the reads of each priority that it is asked at once. Reads wait their turn here,
/// and not at a store that is trying to catch up.
pub(crate) struct Gateway {
    /// It passes on to the store what it cannot answer.
    rows: RowCache,
    lease: Duration,
    /// The second are for resumed windows' first rows. Those come one for each window, and any other read may be for a thousand
    /// subscriptions, which must not wait behind them all.
    turns: [Turns; 2],
    /// By the class of their user. The first page of a read is short, or waits for Postgres. The store's time goes to later ones.
    later_pages: Vec<Semaphore>,
    large_rows: Arc<Room>,
    is_out_of_reach: SharedReading<bool>,
}

pub(crate) struct Reads {
    gateway: Arc<Gateway>,
    tasks: JoinSet<Finished>,
    /// Each read's task, and the time and the tab of its first attempt.
    running: Map<ReadId, (AbortHandle, Instant, Option<Tab>)>,
}

impl Reads {
    pub fn new(gateway: Arc<Gateway>) -> Reads {
        Reads { gateway, tasks: JoinSet::new(), running: Map::default() }
    }

    pub fn carry_out(
        &mut self,
        order: Order,
        engine: &Engine,
        shared: impl Fn(SubscriptionId) -> Option<Weak<Shared>>,
    ) {
        let (id, request, delay, tab) = match order {
            Order::Start { read, request, delay, tab } => (read, request, delay, tab),
            Order::Cancel(read) => {
                return self.running.remove(&read).into_iter().for_each(|(task, ..)| task.abort());
            }
        };
        let ReadRequest { groups, want, after, limit_bytes, priority, asker, filter } = request;
        // The engine has ended every subscription that a migration up to here has made wrong.
        let (epoch, heard, incarnation) =
            (engine.epoch(), engine.mark().frontier(), engine.catalog().lineage.current());
        let (began, first_tab) =
            self.running.remove(&id).map_or((Instant::now(), None), |(_, at, tab)| (at, tab));
        let (gateway, tab) = (self.gateway.clone(), first_tab.or(tab));
        let kept_tab = tab.clone();
        let (is_filtered_later, columns) = (engine.first_sync_of(id).is_some(), engine.columns_for(id));
        let user = asker.map_or(0, |asker| engine.user_of(asker));
        let payer = asker.and_then(shared).unwrap_or_default();
        let task = self.tasks.spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let read = Read {
                history: SourceHistory { epoch, incarnation },
                groups: groups.to_vec(),
                want,
                heard,
                after,
                limit_bytes,
                priority,
                tab,
                filter,
                columns,
            };
            let charge = |dropped: Page| {
                if let Some(payer) = payer.upgrade() {
                    payer.source_bytes.fetch_add(dropped.filled_bytes, Relaxed);
                }
            };
            let shared = payer.upgrade();
            let (rows, tag) = (&gateway.rows, shared.as_ref().map(|it| &it.tag));
            let subject = || tag.map(Tag::subject);
            let page =
                charged(subject, pin!(gateway.read_within_room(rows, (read, user, tag), charge))).await;
            let (outcome, room) = match page {
                Ok((page, Some(room))) if is_filtered_later => {
                    (Ok(carrying(page, limit_bytes, Some(room))), None)
                }
                Ok((page, room)) => (Ok(page), room),
                Err(error) => (Err((gateway.classify(&error, began).await, error)), None),
            };
            Finished { read: id, asker, outcome, _room: room }
        });
        self.running.insert(id, (task, began, kept_tab));
    }

    /// Waits for a read to finish. It is cancel-safe.
    pub async fn next(&mut self) -> Finished {
        loop {
            match self.tasks.join_next().await {
                Some(Ok(finished)) => {
                    // After a failure the engine either retries the read or cancels it.
                    if finished.outcome.is_ok() {
                        self.running.remove(&finished.read);
                    }
                    return finished;
                }
                Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Some(Err(_cancelled)) => {}
                None => std::future::pending().await,
            }
        }
    }
}

/// Makes the page's large rows keep their room for as long as they live. A first sync never waits for more while it has
/// such a row, since one fills the client's page.
fn carrying(mut page: Page, limit_bytes: usize, room: Reserved) -> Page {
    struct LargeRow(Row, #[expect(dead_code, reason = "it is only held")] Arc<Reserved>);
    impl AsRef<[u8]> for LargeRow {
        fn as_ref(&self) -> &[u8] {
            self.0.encoded()
        }
    }
    let (room, rows) = (Arc::new(room), page.items.iter_mut().filter_map(|item| item.new.as_mut()));
    for row in rows.filter(|row| row.encoded().len() > LARGE_ROW_BYTES.max(limit_bytes)) {
        *row = Row::from_encoded(Bytes::from_owner(LargeRow(row.clone(), room.clone())));
    }
    page
}

impl Gateway {
    pub fn new(rows: RowCache, lease: Duration, large_rows: Arc<Room>) -> Arc<Gateway> {
        let count = |priority| match priority {
            Priority::Move => 256,
            Priority::Resume | Priority::FirstSync => 128,
            Priority::Scan | Priority::Background => 16,
        };
        let turns = [Turns::new(count), Turns::new(count)];
        let is_out_of_reach = SharedReading::new(Duration::from_millis(250));
        let later_pages = (0..USER_CLASSES).map(|_| Semaphore::new(LATER_PAGES_PER_USER)).collect();
        Arc::new(Gateway { rows, lease, turns, later_pages, large_rows, is_out_of_reach })
    }

    pub fn rows(&self) -> &RowCache {
        &self.rows
    }

    pub fn turns_taken(&self) -> usize {
        let of_users = self.later_pages.iter().map(|it| LATER_PAGES_PER_USER - it.available_permits());
        of_users.chain(self.turns.iter().map(Turns::taken)).sum()
    }

    /// A read that a lens makes. The subscription is charged for any page that there was no room for.
    pub async fn read_for_client(
        &self,
        read: Read,
        fuel: &Fuel,
        payer: Option<&Shared>,
    ) -> Result<Page, StoreError> {
        let charge =
            |dropped: Page| _ = payer.map(|it| it.source_bytes.fetch_add(dropped.filled_bytes, Relaxed));
        let (rows, limit_bytes) = (self.rows.for_narrowed_queries(fuel.clone()), read.limit_bytes);
        Ok(match self.read_within_room(&rows, (read, fuel.user(), payer.map(|it| &it.tag)), charge).await? {
            (page, None) => page,
            (page, room) => carrying(page, limit_bytes, room),
        })
    }

    /// There can be any number of first syncs, each with its own copy of a row. Other readers share their reads.
    /// A page that there is no room for is given to `discard`.
    async fn read_within_room(
        &self,
        rows: &RowCache,
        (read, user, tag): (Read, u32, Option<&Tag>),
        discard: impl Fn(Page),
    ) -> Result<(Page, Reserved), StoreError> {
        if read.priority != Priority::FirstSync {
            return Ok((self.read(rows, &read, (user, tag)).await?, None));
        }
        let large_bytes = |page: &Page| page.bytes_of_rows_over(LARGE_ROW_BYTES.max(read.limit_bytes));
        let wait =
            |reserving| async { timeout(QUEUE_TIME, reserving).await.map_err(|_| Outage::Overloaded.into()) };
        self.large_rows.fit(|| self.read(rows, &read, (user, tag)), large_bytes, discard, wait).await
    }

    async fn read(
        &self,
        rows: &RowCache,
        read: &Read,
        (user, tag): (u32, Option<&Tag>),
    ) -> Result<Page, StoreError> {
        // A hit does not wait behind the store's slow reads, and holds no turn while it waits for fuel.
        if let Some(page) = rows.hit(read).await {
            return Ok(page);
        }
        let at_store = StoreRead::begin(tag);
        let _turns = (self.turn_of_user(read, user).await, self.turn(read).await?);
        let (sent, outcome) = (Instant::now(), self.ask_store(rows, read).await);
        at_store.end(sent, &outcome);
        outcome
    }

    async fn ask_store(&self, rows: &RowCache, read: &Read) -> Result<Page, StoreError> {
        if read.priority != Priority::Move {
            return rows.read(read.clone()).await;
        }
        // On a node that is late, live delivery outwaits its lease. So a read that may have been lost is asked again.
        let mut patience = self.lease;
        loop {
            match timeout(patience, rows.read(read.clone())).await {
                Ok(outcome) => return outcome,
                Err(_) => patience *= 2,
            }
        }
    }

    /// Everybody's reads queue together at the store, so a user with many long searches must bring them a few at a time.
    async fn turn_of_user(&self, read: &Read, user: u32) -> Option<SemaphorePermit<'_>> {
        let is_later =
            read.after.is_some() || matches!(&read.want, Want::Ordered { range, .. } if range.from.is_after);
        (is_later && user != 0 && read.priority != Priority::Move).then_some(())?;
        self.later_pages[user as usize % USER_CLASSES].acquire().await.ok()
    }

    async fn turn(&self, read: &Read) -> Result<Turn, Outage> {
        let is_of_window = matches!(read.want, Want::Ordered { .. }) && read.priority == Priority::Resume;
        let turn = self.turns[usize::from(is_of_window)].take(read.turn_priority());
        // Other clients wait for as long as the queue moves. Sent away, they would bring the same work to another node.
        match read.priority {
            Priority::FirstSync => timeout(QUEUE_TIME, turn).await.map_err(|_| Outage::Overloaded),
            _ => Ok(turn.await),
        }
    }

    pub async fn classify(&self, error: &StoreError, began: Instant) -> ReadFailure {
        let store = self.rows.clone();
        let is_out_of_reach = self.is_out_of_reach.get(async move { store.is_out_of_reach().await });
        match error {
            StoreError::TooOld => ReadFailure::TooOld,
            StoreError::Invalid(_) => ReadFailure::Invalid,
            StoreError::Awaited => ReadFailure::HistoryAway,
            StoreError::Unavailable(Outage::TableLocked(_)) => ReadFailure::Locked,
            StoreError::Unavailable(_) if began.elapsed() > ASK_AFTER && is_out_of_reach.await => {
                ReadFailure::Unreachable
            }
            StoreError::Unavailable(_) => ReadFailure::Unavailable,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use sv_model::{Item, Position};

    use super::*;
    use crate::common::LARGE_ROWS_BYTES;
    use crate::config::Config;

    struct HugeRow;

    #[async_trait::async_trait]
    impl Store for HugeRow {
        async fn read(&self, _: Read) -> Result<Page, StoreError> {
            let new = Some(Row::from_encoded(vec![0; LARGE_ROWS_BYTES / 2 + 1].into()));
            let item = Item { position: Position(1), group: 0, xid: 0, old: None, new };
            Ok(Page { items: vec![item], filled_bytes: 1, ..Page::default() })
        }
    }

    /// It takes a second for a page, and works on two more than one user may bring.
    struct Slow(Semaphore);

    #[async_trait::async_trait]
    impl Store for Slow {
        async fn read(&self, _: Read) -> Result<Page, StoreError> {
            let _turn = self.0.acquire().await;
            sleep(Duration::from_secs(1)).await;
            Ok(Page::default())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_users_many_long_reads_leave_the_store_free_for_others() {
        let rows = Config::default().row_cache(Arc::new(Slow(Semaphore::new(LATER_PAGES_PER_USER + 2))));
        let (gateway, began) =
            (Gateway::new(rows, QUEUE_TIME, Arc::new(Room::new(LARGE_ROWS_BYTES))), Instant::now());
        let group = sv_model::Group { arrangement: sv_model::ArrangementId(1), key: Default::default() };
        let read = Read {
            history: SourceHistory::default(),
            groups: Vec::new(),
            want: Want::Rows { at: Position(1) },
            heard: Position(1),
            after: Some(sv_model::Cursor { position: Position(1), group, primary_key: Default::default() }),
            limit_bytes: 0,
            priority: Priority::FirstSync,
            tab: None,
            filter: None,
            columns: None,
        };
        let users = [1; 16].into_iter().chain([2]);
        let reads = users.map(async |user| {
            gateway.read(&gateway.rows, &read, (user, None)).await.map(|_| began.elapsed())
        });
        let times = futures::future::try_join_all(reads).await.unwrap();
        assert_eq!([times[15], times[16]].map(|it| it.as_secs()), [8, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_sync_gets_no_huge_row_while_those_of_others_fill_the_room() {
        let rows = Config::default().row_cache(Arc::new(HugeRow));
        let gateway = Gateway::new(rows, QUEUE_TIME, Arc::new(Room::new(LARGE_ROWS_BYTES)));
        let charged = Cell::new(0);
        let read = |priority| {
            let read = Read {
                history: SourceHistory::default(),
                groups: Vec::new(),
                want: Want::Rows { at: Position(1) },
                heard: Position(1),
                after: None,
                limit_bytes: 0,
                priority,
                tab: None,
                filter: None,
                columns: None,
            };
            gateway.read_within_room(&gateway.rows, (read, 0, None), |dropped| {
                charged.set(charged.get() + dropped.filled_bytes)
            })
        };
        let (page, room) = read(Priority::FirstSync).await.unwrap();
        let row = carrying(page, 0, room).items.remove(0).new;
        assert_eq!(read(Priority::FirstSync).await.err(), Some(Outage::Overloaded.into()));
        assert_eq!(charged.get(), 1, "the page that was dropped");
        assert!(read(Priority::Move).await.is_ok());
        drop(row);
        assert!(read(Priority::FirstSync).await.is_ok());
    }
}
