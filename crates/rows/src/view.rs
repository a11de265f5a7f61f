//! One group's rows as one read sees them: at its position, and in its order.
//!
//! The group's lock is held to apply a few changes, or to take references. Sorting and undoing are done without it.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use sv_model::{Key, Order, Position, Row, Table, Want, planted};
use sv_ports::Read;
use tokio::time::Instant;

use crate::group::{Cached, Logged, MOST_PENDING};
use crate::memory::{Demand, Memory};
use crate::merge::{List, Merge, sort};
use crate::rows::{Base, Index, Need, Rows};
use crate::sieve::{MOST_LISTS, STEPS_PER_UNIT, Sieve};
use crate::slab::{RowId, Slab};
use crate::sorted::{By, Entry, LEAF_ROWS, Place, Sorted};
use crate::steps::Steps;
use crate::underway::{Doing, PATIENCE, Underway};

/// The store answers a read that would take more changes than this from one group. So it does a shared move that would
/// first have to apply so many, or to sort so many rows.
pub(crate) const MOST_AT_ONCE: usize = 8192;
pub(crate) const WORK_UNDER_LOCK: usize = 1024;
/// Passing over rows stops once their filter has taken this many steps.
const STEPS_AT_ONCE: usize = 1 << 16;
/// Sorting so many rows for one read is cheaper than keeping an order for them.
const FEW_ROWS: usize = 32;
/// A filter that has [proved rare](Rarity::Rare) is expected to pass fewer than this many times the rows that are wanted.
const RARE_PAGES: usize = 32;

/// How many rows the filter of an ordered read passes. Rows are tested several times faster as they lie in memory than in an
/// order, but then they must all be tested.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rarity {
    Common,
    Unknown,
    Rare,
}

/// What one read asks of each of its groups.
pub(crate) struct Question<'a> {
    pub read: &'a Read,
    pub demand: Demand,
    /// Whether it is one of the engine's moves, for which any number of live clients may be waiting. A lens holds up only its own.
    pub is_shared_move: bool,
    pub memory: &'a Memory,
    pub now: Instant,
    /// Without one, rows are in the order of their primary keys.
    pub order: Option<&'a Order>,
    pub sieve: Sieve<'a>,
    /// A copy of the order, which is made only if something must be sorted.
    pub by: OnceLock<Arc<By>>,
}

pub(crate) struct View {
    base: Arc<Base>,
    /// Without one, the base's own order is the wanted one.
    sorted: Option<Arc<Sorted>>,
    /// The hashes that the group has for the sieve's lists, each with the index of its list.
    hashes: SmallVec<[(Arc<Vec<u8>>, usize); MOST_LISTS]>,
    correction: Option<Box<Correction>>,
}

/// How the rows at the read's position differ from the base.
struct Correction {
    table: Arc<Table>,
    /// The primary keys of the rows that differ.
    hidden: HashSet<Key, FixedState>,
    /// Those of them that are there at that position.
    slab: Slab,
    sorted: Sorted,
}

/// What a reader is to do after a look at the group.
enum Next<'a> {
    /// With the changes between the rows and the read, the nearest to the read first, and whether they are to be undone.
    Read(View, Vec<Logged>, bool),
    /// The group lacks the order, and may have so few rows that pass the filter that only those need be sorted.
    Sift(View, Vec<Logged>, bool),
    Rest(usize),
    Wait(Underway),
    Make(Need<'a>, Arc<Base>, Doing),
}

impl Question<'_> {
    fn at(&self) -> Position {
        self.read.want.span().0
    }

    fn by(&self, cached: &Cached) -> Arc<By> {
        let Some(order) = self.order else { return cached.arranged.by_primary_key.clone() };
        self.by.get_or_init(|| Arc::new(By::Order(order.clone()))).clone()
    }

    /// It is `None` if the store must be asked.
    pub async fn view(&self, cached: &Cached, mut rarity: Rarity, steps: &mut Steps<'_>) -> Option<View> {
        let (mut view, changes, are_undone) = loop {
            match self.look(cached, rarity)? {
                Next::Read(view, changes, are_undone) => break (view, changes, are_undone),
                Next::Sift(mut view, changes, are_undone) => {
                    if let Some(few) = self.few_rows(&view, rarity, steps).await {
                        let sorted = sort(self.by(cached), &view.base.slab, few.into_iter(), steps).await?;
                        view.sorted = Some(Arc::new(sorted));
                        break (view, changes, are_undone);
                    }
                    rarity = Rarity::Common;
                }
                Next::Rest(work) => steps.spend(work).await,
                Next::Wait(work) => work.wait_while_it_advances(PATIENCE).await.then_some(())?,
                Next::Make(need, base, doing) => {
                    steps.doing = Some(doing);
                    let made = Box::pin(self.make_index(cached, need, base, steps)).await;
                    steps.doing = None;
                    made?
                }
            }
        };
        let Base { slab, by_primary_key } = &*view.base;
        if let Some(keys) = self.sieve.keys(cached.arranged.table.id, slab.len()) {
            let mut found = Vec::new();
            for some in keys.chunks(LEAF_ROWS) {
                found.extend(some.iter().filter_map(|key| by_primary_key.find(slab, key)));
                steps.spend(8 * some.len()).await;
            }
            view.sorted = Some(Arc::new(sort(self.by(cached), slab, found.into_iter(), steps).await?));
        }
        if !changes.is_empty() {
            view.correction = Some(Box::pin(self.correction(cached, changes, are_undone, steps)).await?);
        }
        Some(view)
    }

    /// The rows that may pass the filter, unless they are more than this group's share of those that are wanted. If they are
    /// not, a read in order would have to test the whole group too.
    async fn few_rows(&self, view: &View, rarity: Rarity, steps: &mut Steps<'_>) -> Option<Vec<RowId>> {
        let Want::Ordered { range, .. } = &self.read.want else { return None };
        let (most, end, mut few) = (
            range.rows.max(FEW_ROWS).saturating_mul(if rarity == Rarity::Rare { RARE_PAGES } else { 1 })
                / self.read.groups.len(),
            view.base.slab.end(),
            Vec::new(),
        );
        for first in (0..end).step_by(LEAF_ROWS) {
            let (ids, mut taken) = (first..end.min(first + LEAF_ROWS as RowId), 0);
            let passing = ids.filter(|id| view.may_pass(*id, &self.sieve, &mut taken));
            few.extend(
                passing
                    .filter(|id| !view.base.slab.row(*id).encoded().is_empty())
                    .take(most.saturating_add(1)),
            );
            steps
                .spend(1 + (end - first).min(LEAF_ROWS as RowId) as usize / 32 + taken / STEPS_PER_UNIT)
                .await;
            (few.len() <= most).then_some(())?;
        }
        Some(few)
    }

    fn look(&self, cached: &Cached, rarity: Rarity) -> Option<Next<'_>> {
        let state = &mut *cached.state.lock();
        cached.covers(state, self.read).then_some(())?;
        // Work that has ended is not charged, and this frees it.
        _ = (state.fill.has_ended(), state.indexing.has_ended());
        state.note_read(self.at(), self.now, self.demand, self.memory);
        let (count, is_move) = (state.count_through(self.at()), self.is_shared_move);
        let pending = count.saturating_sub(state.applied);
        (pending <= MOST_AT_ONCE || !is_move).then_some(())?;
        // While another reader has the rows, a change costs a copy of their list of blocks, so several are left to share that.
        if (pending > MOST_PENDING || !state.rows.as_ref()?.is_being_read())
            && let work @ 1.. = state.apply(count, WORK_UNDER_LOCK, (&cached.arranged, self.memory))
        {
            return Some(Next::Rest(work));
        }
        let rows = state.rows.as_mut()?;
        let (mut sorted, mut hashes, mut must_sift) = (None, SmallVec::new(), false);
        if self.sieve.keys(cached.arranged.table.id, rows.len()).is_none() {
            let lists = self.sieve.lists.iter().map(|(hashed, _)| Need::Hashes(hashed)).enumerate();
            for (list, need) in self.order.map(|order| (0, Need::Order(order))).into_iter().chain(lists) {
                match rows.index(need, self.now) {
                    Some(Index::Order(_)) if rarity == Rarity::Rare => must_sift = true,
                    Some(Index::Order(found)) => sorted = Some(found.clone()),
                    Some(Index::Hashes(_, found)) => hashes.push((found.clone(), list)),
                    Some(Index::Unsortable(_)) => return None,
                    None if rarity != Rarity::Common && matches!(need, Need::Order(_)) => must_sift = true,
                    None => match (self.begin_index(need, rows, &mut state.indexing), need) {
                        (Some(next), _) => return Some(next),
                        (None, Need::Order(_)) => return None,
                        (None, Need::Hashes(_)) => {}
                    },
                }
            }
        }
        let view = View { base: rows.base.clone(), sorted, hashes, correction: None };
        let are_undone = count < state.applied;
        let between = state.changes.range(count.min(state.applied)..count.max(state.applied));
        (between.len() <= MOST_AT_ONCE).then_some(())?;
        let changes = if are_undone { between.cloned().collect() } else { between.rev().cloned().collect() };
        let next = if must_sift { Next::Sift } else { Next::Read };
        Some(next(view, changes, are_undone && !planted!("cached-group-not-undone")))
    }

    /// It is `None` if the read must do without the index.
    fn begin_index<'a>(&self, need: Need<'a>, rows: &mut Rows, indexing: &mut Underway) -> Option<Next<'a>> {
        let is_move = self.is_shared_move;
        if !indexing.has_ended() {
            return (!is_move && matches!(need, Need::Order(_))).then(|| Next::Wait(indexing.clone()));
        }
        let is_affordable =
            self.memory.to_evict(self.demand) == 0 && (!is_move || rows.len() <= MOST_AT_ONCE);
        (is_affordable && rows.make_way(self.now)).then(|| {
            let doing = Doing::begin();
            *indexing = doing.watch();
            Next::Make(need, rows.base.clone(), doing)
        })
    }

    async fn make_index(
        &self,
        cached: &Cached,
        need: Need<'_>,
        base: Arc<Base>,
        steps: &mut Steps<'_>,
    ) -> Option<()> {
        let slab = &base.slab;
        let scratch = self.memory.reserve(self.demand, 2 * size_of::<Entry>() * slab.len())?;
        let index = match need {
            Need::Order(_) => match sort(self.by(cached), slab, 0..slab.end(), steps).await {
                Some(sorted) => Index::Order(Arc::new(sorted)),
                None => Index::Unsortable(self.by(cached)),
            },
            Need::Hashes(hashed) => {
                let mut hashes = Vec::with_capacity(slab.end() as usize);
                for id in 0..slab.end() {
                    hashes.push(hashed.of(&slab.row(id)));
                    if steps.is_due(1) {
                        steps.rest().await;
                    }
                }
                Index::Hashes(hashed.clone(), Arc::new(hashes))
            }
        };
        drop(scratch);
        let mut state = cached.state.lock();
        state.rows.as_mut().filter(|rows| Arc::ptr_eq(&rows.base, &base))?.add(index, Instant::now());
        state.reweigh();
        Some(())
    }

    async fn correction(
        &self,
        cached: &Cached,
        changes: Vec<Logged>,
        are_undone: bool,
        steps: &mut Steps<'_>,
    ) -> Option<Box<Correction>> {
        let mut hidden = HashSet::with_capacity_and_hasher(changes.len(), FixedState::default());
        let (table, mut rows, mut filter_steps) = (cached.arranged.table.clone(), Vec::new(), 0);
        for Logged { rows: changed, are_inside, .. } in changes {
            // Both rows of a change have its primary key.
            let row = are_undone.then(|| changed.old()).flatten().unwrap_or_else(|| changed.either());
            if hidden.insert(table.primary_key_of(&row))
                && are_inside[usize::from(!are_undone)]
                && self.sieve.passes(&row, &mut filter_steps)
            {
                rows.push(row);
            }
            steps.spend(4).await;
        }
        let slab = Slab::borrowing(rows);
        let sorted = sort(self.by(cached), &slab, 0..slab.end(), steps).await?;
        Some(Box::new(Correction { table, hidden, slab, sorted }))
    }
}

impl View {
    /// The rows of its base.
    pub fn len(&self) -> usize {
        self.base.slab.len()
    }

    pub fn is_empty(&self) -> bool {
        self.base.slab.len() == 0 && self.correction.is_none()
    }

    /// Adds its rows from a place on, apart from some that the sieve rejects. Returns the work that this took.
    pub fn add_to<'a>(
        &'a self,
        merge: &mut Merge<'a>,
        group: u32,
        from: Option<&Place>,
        sieve: &Sieve<'_>,
    ) -> usize {
        let (sorted, mut steps) = (self.sorted.as_deref().unwrap_or(&self.base.by_primary_key), 0);
        if let Some(mut list) = List::new(group, (&self.base.slab, sorted), from, true)
            && self.skip(&mut list, 0, (sieve, &mut steps)).is_some()
        {
            merge.add(list);
        }
        let others =
            self.correction.as_ref().and_then(|it| List::new(group, (&it.slab, &it.sorted), from, false));
        others.into_iter().for_each(|list| merge.add(list));
        steps / STEPS_PER_UNIT
    }

    /// [Passes over](List::skip) so many rows of one of its lists, and then over some that the sieve rejects.
    #[inline]
    pub fn skip(
        &self,
        list: &mut List<'_>,
        rows: usize,
        (sieve, steps): (&Sieve<'_>, &mut usize),
    ) -> Option<usize> {
        match list.is_main && !sieve.is_empty() {
            true => list.skip(rows, |id| self.may_pass(id, sieve, steps)),
            false => list.skip(rows, |_| true),
        }
    }

    /// It is false only if the sieve rejects a row of the base. It tests no more rows once they have taken many `steps`.
    #[inline]
    fn may_pass(&self, id: RowId, sieve: &Sieve<'_>, steps: &mut usize) -> bool {
        self.hashes.iter().all(|(hashes, list)| sieve.lists[*list].1[usize::from(hashes[id as usize])])
            && (*steps > STEPS_AT_ONCE || sieve.may_pass(self.base.slab.narrow_row(id), steps))
    }

    /// Whether a row of the base is otherwise at the read's position.
    #[inline]
    pub fn hides(&self, row: &Row) -> bool {
        self.correction.as_ref().is_some_and(|it| it.hidden.contains(&it.table.primary_key_of(row)))
    }
}
