//! The groups that are waiting to be filled, or are being filled. A group is filled once however many readers ask
//! for it, and groups that are waiting for the same turn are filled together. Only a reader who would otherwise wait
//! long for other people's rows has its groups read a second time.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_model::{ArrangementId, Catalog, Group, TableId};
use sv_ports::{Outage, Priority, StoreError, Tab, watch};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::bill::Payers;
use crate::replica::{Intake, RowsVersion};

const MAX_GROUPS_PER_FILL: usize = 65_536;
/// With more groups than this in the queue, readers are told to come back later.
const MAX_GROUPS: usize = 1_000_000;
/// It costs the source a long read to find that a group is too large, so that is remembered for a while.
const REFUSAL_MEMORY: Duration = Duration::from_secs(60);
/// A less urgent fill may have any number of other people's rows to read, or be queueing at the source. A reader that
/// has waited this long for one asks for its own groups at its own priority too.
const PATIENCE: Duration = Duration::from_millis(250);
/// A move does the same if it joined another move's fill that has this many times its groups, and has taken this many
/// bytes. The readers of one storm want the same groups, so they go on sharing one fill.
const LARGE_FILL_RATIO: usize = 8;
const LARGE_FILL_BYTES: u64 = 4 << 20;
/// Only a move does so if it wants this many of a fill's groups. Any other reader would read the same rows from their
/// start, on one more of the few connections that first syncs have.
pub const WIDE_FILL_GROUPS: usize = 1024;
/// A second read of nearly all of such a fill would end after the first. So a move asks for one only if the fill has had
/// no rows yet, or none for this long.
const STANDSTILL: Duration = Duration::from_secs(2);
/// For this long after a fill has met a lock, the source may let another queue for it, which can take seconds.
const LOCK_MEMORY: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct FillQueue {
    state: Mutex<QueueState>,
    added: Notify,
}

#[derive(Default)]
struct QueueState {
    /// The fill that each group is part of, whether or not that has started.
    fills: HashMap<Group, Arc<SharedFill>, FixedState>,
    /// The fills that [`FillQueue::next_added`] has yet to return.
    added: VecDeque<Arc<SharedFill>>,
    /// For each priority and arrangement, the fill that has not started and that any reader may add groups to.
    open: BTreeMap<(Priority, ArrangementId), Arc<SharedFill>>,
    refused: BTreeMap<Group, Refusal>,
    /// The tables whose last read at the source met a lock, with the error and its time.
    locked: BTreeMap<TableId, (StoreError, Instant)>,
}

struct Refusal {
    why: StoreError,
    at: Instant,
    /// That of the rows which were refused.
    version: RowsVersion,
}

/// A reader that wants some groups to be filled.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub priority: Priority,
    /// Whether the fills that it adds take no other reader's groups.
    pub alone: bool,
    /// It pays for the groups that were not on their way already.
    pub tab: Option<&'a Tab>,
}

/// One fill of some groups of an arrangement, for any number of readers.
pub struct SharedFill {
    pub priority: Priority,
    pub arrangement: ArrangementId,
    /// See [`Intake::accepted_bytes`].
    pub accepted_bytes: Arc<AtomicU64>,
    state: Mutex<FillState>,
    outcome: watch::Sender<Option<Result<(), StoreError>>>,
}

#[derive(Default)]
struct FillState {
    groups: Vec<Group>,
    has_started: bool,
    /// The groups that it means to read from the source, in ascending order.
    claimed: Vec<Group>,
    payers: Payers,
}

/// How much of a fill a reader wants. Of one that is not [wide](WIDE_FILL_GROUPS), it is always little.
#[derive(PartialEq)]
enum Overlap {
    Little,
    Much,
    NearlyAll,
}

impl SharedFill {
    /// Peers that want these groups will wait for this fill. A background fill never goes to the source.
    pub fn claim(&self, groups: Vec<Group>) {
        if self.priority != Priority::Background {
            self.state.lock().claimed = groups;
        }
    }

    /// The fill must have started.
    pub fn take_payers(&self) -> Payers {
        std::mem::take(&mut self.state.lock().payers)
    }

    /// A reader joins a less urgent fill only if that is already under way, and will not give up on the source.
    fn can_serve(&self, priority: Priority) -> bool {
        self.priority <= priority || self.priority != Priority::Background && self.state.lock().has_started
    }

    /// Whether the reader would get a more urgent fill by asking again. That of a whole table is a scan whoever asks.
    fn is_less_urgent_than(&self, priority: Priority) -> bool {
        self.state.lock().groups.first().is_some_and(|group| self.priority > priority.for_rows_of(group))
    }

    /// Whether a reader who is joining now may come to wait for rows that it does not need. `wanted` is its groups, in
    /// ascending order.
    fn may_hold_up(&self, priority: Priority, wanted: &[Group]) -> bool {
        let is_wider =
            |state: &FillState| state.has_started && state.groups.len() >= LARGE_FILL_RATIO * wanted.len();
        match priority {
            Priority::Move => self.is_less_urgent_than(priority) || is_wider(&self.state.lock()),
            _ => self.is_less_urgent_than(priority) && self.overlap(wanted) == Overlap::Little,
        }
    }

    fn overlap(&self, wanted: &[Group]) -> Overlap {
        let groups = &self.state.lock().groups;
        let others = groups.iter().filter(|group| wanted.binary_search(group).is_err()).count();
        if groups.len() >= WIDE_FILL_GROUPS && LARGE_FILL_RATIO * others < groups.len() {
            Overlap::NearlyAll
        } else if groups.len() - others >= WIDE_FILL_GROUPS {
            Overlap::Much
        } else {
            Overlap::Little
        }
    }

    fn has_room_for(&self, group: &Group) -> bool {
        self.arrangement == group.arrangement && self.state.lock().groups.len() < MAX_GROUPS_PER_FILL
    }

    /// `wanted` is the caller's groups, in ascending order.
    async fn wait(&self, wanted: &[Group]) -> Result<(), StoreError> {
        let is_shared = || self.state.lock().groups.iter().any(|group| wanted.binary_search(group).is_err());
        match self.outcome.until(Option::clone).await {
            // The source may have objected to another reader's key, so this reader is to ask again alone.
            Err(StoreError::Invalid(_)) if is_shared() => Ok(()),
            outcome => outcome,
        }
    }
}

async fn wait_for_all(fills: &[Arc<SharedFill>], wanted: &[Group]) -> Result<(), StoreError> {
    for fill in fills {
        fill.wait(wanted).await?;
    }
    Ok(())
}

impl FillQueue {
    /// Waits until the groups, which must be in ascending order, are worth looking for again. Their fills go on even
    /// if the caller gives up.
    pub async fn fill(&self, groups: &[Group], asker: Asker<'_>) -> Result<(), StoreError> {
        let (joined, priority) = (self.add(groups, asker, &[]).await?, asker.priority);
        let doubtful = Vec::from_iter(joined.iter().filter(|fill| fill.may_hold_up(priority, groups)));
        let overtake = async {
            let (mut shunned, mut progress) = (Vec::new(), vec![(0, Instant::now(), None); doubtful.len()]);
            while shunned.is_empty() {
                sleep(PATIENCE).await;
                for (&fill, (bytes, since, wants_all)) in doubtful.iter().zip(&mut progress) {
                    if std::mem::replace(bytes, fill.accepted_bytes.load(Relaxed)) != *bytes {
                        *since = Instant::now();
                    }
                    let is_flowing = *bytes > 0 && since.elapsed() < STANDSTILL;
                    // A fill that has rows has all its groups, and comparing 50,000 of them takes milliseconds.
                    let compare = || fill.overlap(groups) == Overlap::NearlyAll;
                    if (fill.is_less_urgent_than(priority) || *bytes > LARGE_FILL_BYTES)
                        && !(is_flowing && *wants_all.get_or_insert_with(compare))
                    {
                        shunned.push(fill.clone());
                    }
                }
            }
            let is_unfinished = |group: &&Group| self.state.lock().fills.contains_key(*group);
            let left = Vec::from_iter(groups.iter().filter(is_unfinished).cloned());
            wait_for_all(&self.add(&left, asker, &shunned).await?, groups).await
        };
        tokio::select! {
            biased;
            outcome = wait_for_all(&joined, groups) => outcome,
            outcome = overtake, if !doubtful.is_empty() => outcome,
        }
    }

    /// Returns the error of a lock, once a reader of these groups has waited too long for a table that is known to have
    /// one. The reader may stand for many clients, and must be told so that those who need nothing from it can go on.
    pub async fn until_locked(&self, groups: &[Group], catalog: &Catalog) -> StoreError {
        let arrangements = groups.chunk_by(|a, b| a.arrangement == b.arrangement);
        let table = |same: &[Group]| Some(catalog.arrangements.get(&same[0].arrangement)?.0.table);
        let tables = Vec::from_iter(arrangements.filter_map(table));
        loop {
            sleep(PATIENCE).await;
            let locked = &mut self.state.lock().locked;
            locked.retain(|_, (_, at)| at.elapsed() < LOCK_MEMORY);
            if let Some((error, _)) = tables.iter().find_map(|table| locked.get(table)) {
                return error.clone();
            }
        }
    }

    /// Notes what the source has just answered to a read of the table.
    pub fn note_answer(&self, table: TableId, error: Option<&StoreError>) {
        let locked = &mut self.state.lock().locked;
        match error {
            Some(error @ StoreError::Unavailable(Outage::TableLocked(_))) => {
                locked.insert(table, (error.clone(), Instant::now()))
            }
            _ => locked.remove(&table),
        };
    }

    /// Returns each fill that has some of the groups, and none is one of those that are `shunned`. Adding a million
    /// takes half a second, so it gives up the queue's lock and its thread after each fill's worth.
    async fn add(
        &self,
        groups: &[Group],
        asker: Asker<'_>,
        shunned: &[Arc<SharedFill>],
    ) -> Result<Vec<Arc<SharedFill>>, StoreError> {
        self.check(groups)?;
        let mut joined = Vec::new();
        for (number, part) in groups.chunks(MAX_GROUPS_PER_FILL).enumerate() {
            if number > 0 {
                yield_now().await;
            }
            joined.extend(self.add_part(part, asker, shunned));
        }
        Ok(joined)
    }

    fn check(&self, groups: &[Group]) -> Result<(), StoreError> {
        let queue = self.state.lock();
        if let Some(refusal) = groups.iter().find_map(|group| queue.refused.get(group)) {
            return Err(refusal.why.clone());
        }
        if queue.fills.len() > MAX_GROUPS { Err(Outage::Overloaded.into()) } else { Ok(()) }
    }

    fn add_part(
        &self,
        groups: &[Group],
        Asker { priority, alone, tab }: Asker<'_>,
        shunned: &[Arc<SharedFill>],
    ) -> Vec<Arc<SharedFill>> {
        let queue = &mut *self.state.lock();
        let is_shunned = |fill: &Arc<SharedFill>| shunned.iter().any(|other| Arc::ptr_eq(other, fill));
        let (mut joined, mut latest) = (Vec::new(), None::<Arc<SharedFill>>);
        for group in groups {
            let priority = priority.for_rows_of(group);
            let fill = queue
                .fills
                .get(group)
                .filter(|fill| fill.can_serve(priority) && !is_shunned(fill))
                .cloned()
                .unwrap_or_else(|| {
                    let fill = latest.take().filter(|fill| fill.has_room_for(group));
                    let fill = fill.unwrap_or_else(|| self.find_room(queue, group, priority, alone));
                    let mut state = fill.state.lock();
                    state.groups.push(group.clone());
                    tab.into_iter().for_each(|tab| state.payers.add(group, tab));
                    drop(state);
                    queue.fills.insert(group.clone(), fill.clone());
                    latest.insert(fill).clone()
                });
            if !joined.iter().rev().any(|other| Arc::ptr_eq(other, &fill)) {
                joined.push(fill);
            }
        }
        joined
    }

    /// A fill that has not started and can take the group. It is a new one if need be.
    fn find_room(
        &self,
        queue: &mut QueueState,
        group: &Group,
        priority: Priority,
        alone: bool,
    ) -> Arc<SharedFill> {
        let arrangement = group.arrangement;
        if let Some(fill) =
            queue.open.get(&(priority, arrangement)).filter(|fill| !alone && fill.has_room_for(group))
        {
            return fill.clone();
        }
        let (state, outcome) = (Mutex::default(), watch::Sender::new(None));
        let fill =
            Arc::new(SharedFill { priority, arrangement, accepted_bytes: Arc::default(), state, outcome });
        if !alone {
            queue.open.insert((priority, arrangement), fill.clone());
        }
        queue.added.push_back(fill.clone());
        self.added.notify_one();
        fill
    }

    /// Waits for a new fill. Groups can be added to it until it is started.
    pub async fn next_added(&self) -> Arc<SharedFill> {
        loop {
            if let Some(fill) = self.state.lock().added.pop_front() {
                return fill;
            }
            self.added.notified().await;
        }
    }

    /// Returns the fill's groups, in order.
    pub fn start(&self, fill: &Arc<SharedFill>) -> Vec<Group> {
        let (mut queue, key) = (self.state.lock(), (fill.priority, fill.arrangement));
        if queue.open.get(&key).is_some_and(|open| Arc::ptr_eq(open, fill)) {
            queue.open.remove(&key);
        }
        let mut state = fill.state.lock();
        state.has_started = true;
        // A more urgent reader may have moved some of the groups to another fill.
        state.groups.retain(|group| queue.fills.get(group).is_some_and(|its| Arc::ptr_eq(its, fill)));
        drop(queue);
        state.groups.sort();
        state.groups.dedup();
        state.groups.clone()
    }

    pub fn finish(&self, fill: &Arc<SharedFill>, outcome: Result<(), StoreError>) {
        let fills = &mut self.state.lock().fills;
        for group in &fill.state.lock().groups {
            if fills.get(group).is_some_and(|its| Arc::ptr_eq(its, fill)) {
                fills.remove(group);
            }
        }
        fill.outcome.send_replace(Some(outcome));
    }

    /// Remembers the groups that the intake has refused.
    pub fn refuse(&self, intake: &Intake) {
        let refusal = |why| Refusal { why, at: Instant::now(), version: intake.version.clone() };
        self.state.lock().refused.extend(intake.refusals().map(|(group, why)| (group, refusal(why))));
    }

    /// Forgets the refusals that are old, and those whose table has since been truncated or rewritten.
    pub fn forget_refusals(&self, catalog: &Catalog) {
        self.state.lock().refused.retain(|group, Refusal { at, version, .. }| {
            at.elapsed() < REFUSAL_MEMORY
                && RowsVersion::of(catalog, group.arrangement).as_ref() == Some(version)
        });
    }

    pub fn is_refused(&self, group: &Group) -> bool {
        self.state.lock().refused.contains_key(group)
    }

    pub fn is_claimed(&self, group: &Group) -> bool {
        let queue = self.state.lock();
        queue.fills.get(group).is_some_and(|fill| fill.state.lock().claimed.binary_search(group).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sv_model::Key;

    use super::*;

    #[tokio::test]
    async fn a_reader_of_very_many_groups_lets_others_run_while_it_adds_them() {
        let group = |number: usize| Group {
            arrangement: ArrangementId(1),
            key: Key::from_encoded(&number.to_be_bytes()),
        };
        let (queue, groups) = (FillQueue::default(), Vec::from_iter((0..3 * MAX_GROUPS_PER_FILL).map(group)));
        let asker = Asker { priority: Priority::FirstSync, alone: false, tab: None };
        let mut filled = std::pin::pin!(queue.fill(&groups, asker));
        for parts in 1..=3 {
            assert!(filled.as_mut().now_or_never().is_none());
            assert_eq!(queue.state.lock().fills.len(), parts * MAX_GROUPS_PER_FILL);
        }
    }
}
