//! One group's rows as one read sees them: at its position, and in its order.
//!
//! The group's lock is held to apply a few changes, or to take references. Sorting and undoing are done without it.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use sv_model::{Order, Position, Priority, planted};
use sv_ports::Read;
use tokio::time::Instant;

use crate::group::{Cached, Logged, MOST_PENDING};
use crate::memory::{Demand, Memory};
use crate::merge::{List, sort};
use crate::rows::{Base, Index, Need, Rows, hash};
use crate::sieve::{MOST_LISTS, Sieve};
use crate::slab::{RowId, Slab};
use crate::sorted::{By, Entry, Place, Sorted};
use crate::steps::Steps;
use crate::underway::{Doing, Underway};

/// The store answers a read that would take more changes than this from one group. So it does a move that would first
/// have to apply so many, or to sort so many rows.
pub(crate) const MOST_AT_ONCE: usize = 8192;
const WORK_UNDER_LOCK: usize = 1024;

/// What one read asks of each of its groups.
pub(crate) struct Question<'a> {
    pub read: &'a Read,
    pub demand: Demand,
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
    /// The hashes for each of the sieve's lists, where the group has them.
    hashes: SmallVec<[Option<Arc<Vec<u8>>>; MOST_LISTS]>,
    /// Those of the base's rows that are otherwise at the read's position, in ascending order.
    hidden: Vec<RowId>,
    /// The rows that are there in their place.
    others: Option<Box<(Slab, Sorted)>>,
}

/// What a reader is to do after a look at the group.
enum Next<'a> {
    /// With the changes between the rows and the read, the nearest to the read first, and whether they are to be undone.
    Read(View, Vec<Logged>, bool),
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
    pub async fn view(&self, cached: &Cached, steps: &mut Steps<'_>) -> Option<View> {
        let (mut view, changes, are_undone) = loop {
            match self.look(cached)? {
                Next::Read(view, changes, are_undone) => break (view, changes, are_undone),
                Next::Rest(work) => steps.spend(work).await,
                Next::Wait(work) => work.wait().await.then_some(())?,
                Next::Make(need, base, _doing) => {
                    Box::pin(self.make_index(cached, need, base, steps)).await?
                }
            }
        };
        let Base { slab, by_primary_key } = &*view.base;
        if let Some(keys) = self.sieve.keys(cached.arranged.table.id, slab.len()) {
            let found = Vec::from_iter(keys.iter().filter_map(|key| by_primary_key.find(slab, key)));
            view.sorted = Some(Arc::new(sort(self.by(cached), slab, found.into_iter(), steps).await?));
            steps.spend(2 * keys.len()).await;
        }
        if !changes.is_empty() {
            Box::pin(self.correct(cached, &mut view, (changes, are_undone), steps)).await?;
        }
        Some(view)
    }

    fn look(&self, cached: &Cached) -> Option<Next<'_>> {
        let state = &mut *cached.state.lock();
        cached.covers(state, self.read).then_some(())?;
        state.note_read(self.at(), self.now, self.demand, self.memory);
        let (count, is_move) = (state.count_through(self.at()), self.read.priority == Priority::Move);
        let pending = count.saturating_sub(state.applied);
        (pending <= MOST_AT_ONCE || !is_move).then_some(())?;
        // While another reader has the rows, a change costs a copy of their list of blocks, so several are left to share that.
        if (pending > MOST_PENDING || !state.rows.as_ref()?.is_being_read())
            && let work @ 1.. = state.apply(count, WORK_UNDER_LOCK)
        {
            return Some(Next::Rest(work));
        }
        let rows = state.rows.as_mut()?;
        let (mut sorted, mut hashes) = (None, SmallVec::new());
        if self.sieve.keys(cached.arranged.table.id, rows.len()).is_none() {
            let lists = self.sieve.lists.iter().map(|(slot, _)| Need::Hashes(*slot));
            for need in self.order.map(Need::Order).into_iter().chain(lists) {
                match rows.index(need, self.now) {
                    Some(Index::Order(found)) => sorted = Some(found.clone()),
                    Some(Index::Hashes(_, found)) => hashes.push(Some(found.clone())),
                    Some(Index::Unsortable(_)) => return None,
                    None => match (self.begin_index(need, rows, &mut state.indexing), need) {
                        (Some(next), _) => return Some(next),
                        (None, Need::Order(_)) => return None,
                        (None, Need::Hashes(_)) => hashes.push(None),
                    },
                }
            }
        }
        let view = View { base: rows.base.clone(), sorted, hashes, hidden: Vec::new(), others: None };
        let are_undone = count < state.applied;
        let between = state.changes.range(count.min(state.applied)..count.max(state.applied));
        (between.len() <= MOST_AT_ONCE).then_some(())?;
        let changes = if are_undone { between.cloned().collect() } else { between.rev().cloned().collect() };
        Some(Next::Read(view, changes, are_undone && !planted!("cached-group-not-undone")))
    }

    /// It is `None` if the read must do without the index.
    fn begin_index<'a>(&self, need: Need<'a>, rows: &mut Rows, indexing: &mut Underway) -> Option<Next<'a>> {
        let is_move = self.read.priority == Priority::Move;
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
            Need::Hashes(slot) => {
                let mut hashes = Vec::with_capacity(slab.end() as usize);
                for id in 0..slab.end() {
                    hashes.push(hash(slab.row(id).cell(slot)));
                    if steps.is_due(1) {
                        steps.rest().await;
                    }
                }
                Index::Hashes(slot, Arc::new(hashes))
            }
        };
        drop(scratch);
        let mut state = cached.state.lock();
        state.rows.as_mut().filter(|rows| Arc::ptr_eq(&rows.base, &base))?.add(index, Instant::now());
        state.reweigh();
        Some(())
    }

    /// Hides the rows that the changes touch, and adds them as they are at the read's position.
    async fn correct(
        &self,
        cached: &Cached,
        view: &mut View,
        (changes, are_undone): (Vec<Logged>, bool),
        steps: &mut Steps<'_>,
    ) -> Option<()> {
        let (mut seen, mut others) =
            (HashSet::with_capacity_and_hasher(changes.len(), FixedState::default()), Vec::new());
        let (Base { slab, by_primary_key }, mut filter_steps) = (&*view.base, 0);
        for Logged { rows, are_inside: [was_inside, is_inside], .. } in changes {
            let key = cached.arranged.table.primary_key_of(&rows.either());
            if seen.insert(key.clone()) {
                view.hidden.extend(by_primary_key.find(slab, &Place::of_primary_key(key)));
                let row = if are_undone {
                    rows.old().filter(|_| was_inside)
                } else {
                    rows.new_row().filter(|_| is_inside)
                };
                others.extend(row.filter(|row| self.sieve.passes(row, &mut filter_steps)));
            }
            steps.spend(8).await;
        }
        view.hidden.sort_unstable();
        let slab = Slab::borrowing(&others);
        let sorted = sort(self.by(cached), &slab, 0..slab.end(), steps).await?;
        view.others = Some(Box::new((slab, sorted)));
        Some(())
    }
}

impl View {
    pub fn is_empty(&self) -> bool {
        self.base.slab.len() == 0 && self.hidden.is_empty() && self.others.is_none()
    }

    /// Its rows from a place on, apart from some that the sieve rejects.
    pub fn lists<'a>(
        &'a self,
        group: u32,
        from: Option<&Place>,
        sieve: &Sieve<'_>,
    ) -> impl Iterator<Item = List<'a>> + use<'a> {
        let sorted = self.sorted.as_deref().unwrap_or(&self.base.by_primary_key);
        let main = List::new(group, (&self.base.slab, sorted), from, true);
        let main = main.and_then(|mut list| list.skip(0, self.may_pass(sieve, true)).map(|_| list));
        main.into_iter().chain(
            self.others.as_deref().and_then(|(slab, sorted)| List::new(group, (slab, sorted), from, false)),
        )
    }

    /// Tells by its number whether a row of one of its lists may pass the sieve.
    #[inline]
    pub fn may_pass<'a>(&'a self, sieve: &'a Sieve<'_>, is_main: bool) -> impl Fn(RowId) -> bool + 'a {
        let mut known = self.hashes.iter().zip(&sieve.lists).filter(|_| is_main);
        let tests: [_; MOST_LISTS] =
            std::array::from_fn(|_| known.find_map(|(hashes, list)| Some((&hashes.as_ref()?[..], &*list.1))));
        move |id| {
            tests
                .iter()
                .all(|test| test.is_none_or(|(hashes, passes)| passes[usize::from(hashes[id as usize])]))
        }
    }

    /// Whether the list's first row is not there at the read's position.
    pub fn hides(&self, list: &List<'_>) -> bool {
        list.is_main && self.hidden.binary_search(&list.first().id).is_ok()
    }
}
