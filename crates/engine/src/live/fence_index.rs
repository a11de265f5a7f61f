//! Keeps a change from visiting the windows whose fences it is beyond.
//!
//! Routing ends with a step from one key to all the subscriptions that read it, such as from a team to its members. For
//! windows that step goes through an index instead. The key's windows are sorted by the ranges that they watch and cut
//! into blocks, and a block is skipped whole unless a row is within its range. An old row of a team of 40,000 thus
//! costs 200 comparisons.
//!
//! A window that is behind may yet move its fence further out, and would then need the rows that it was spared. So
//! those are remembered for a tick, and a window looks for them when it has something else to decide.

use std::ops::Range;
use std::sync::Arc;

use sv_model::{Key, Position, SortKey};
use sv_query::Keys;

use super::barriers::reached_among;
use crate::budget::Budget;
use crate::bundle::Bundle;
use crate::ids::{Map, PathId, PlanId, SubscriptionId};
use crate::meter::{Charge, Meter};
use crate::probe::Reader;
use crate::progress::Span;
use crate::reach::ViewKey;
use crate::routing::Posts;
use crate::shared::Shared;
use crate::tuning::Tuning;
use crate::worker::Worker;

type ByKey<T> = Map<PathId, Map<Key, T>>;
/// A bundle that some of a key's windows were not given, with the transactions that its rows are from.
pub type Skipped = (Span, Arc<Bundle>);

struct Block {
    /// It includes all the keys that its windows watched when it was made.
    watched: Range<SortKey>,
    windows: Vec<SubscriptionId>,
}

/// The live windows that read one key, and perhaps some that no longer do.
struct Readers {
    blocks: Vec<Block>,
    /// Those that have since begun to read the key, or to watch more. They are given every row.
    unsorted: Vec<SubscriptionId>,
    /// So are those that the sort has yet to reach. In a collation it may take several changes to sort them all.
    waiting: Vec<SubscriptionId>,
    block_size: usize,
    made_at: u64,
    _charge: Charge,
}

impl Readers {
    fn new(shared: &Shared, worker: &Worker, mut waiting: Vec<SubscriptionId>, meter: &Meter) -> Readers {
        waiting.retain(|id| worker.subscriptions.get(*id).is_some_and(|it| it.delivered.is_some()));
        let block_size = waiting.len().isqrt().max(1);
        let bytes = size_of::<(Key, Readers)>()
            + size_of::<Block>() * waiting.len().div_ceil(block_size)
            + size_of_val(&waiting[..]);
        let (blocks, unsorted) = Default::default();
        Readers { blocks, unsorted, waiting, block_size, made_at: shared.tick, _charge: meter.charge(bytes) }
    }

    /// Makes blocks of as many of the waiting windows as the budget lets it sort.
    fn sort_more(&mut self, worker: &Worker, budget: &mut Budget) {
        let (all, mut windows) = (SortKey::all(), Vec::new());
        for &id in &self.waiting {
            if budget.is_spent() {
                break;
            }
            // A window has no margin while its stage is running.
            let watched = worker.windows.margin(id).map_or(&all.start..&all.end, |margin| margin.watched());
            let comparisons = 2 + (windows.len() + 1).ilog2() as usize;
            budget.charge(comparisons * (watched.start.comparison_work() + watched.end.comparison_work()));
            windows.push((watched, id));
        }
        self.waiting = self.waiting[windows.len()..].to_vec();
        windows.sort_by_key(|(watched, _)| (watched.start, watched.end));
        let block = |same: &[(Range<&SortKey>, SubscriptionId)]| {
            let end = same.iter().map(|(watched, _)| watched.end).max().expect("a chunk is not empty");
            Block {
                watched: same[0].0.start.clone()..end.clone(),
                windows: same.iter().map(|it| it.1).collect(),
            }
        };
        self.blocks.extend(windows.chunks(self.block_size).map(block));
    }
}

#[derive(Default)]
pub struct FenceIndex {
    readers: ByKey<Readers>,
    meter: Meter,
    /// Those of this tick, and those of the tick before.
    skipped: [ByKey<Vec<Skipped>>; 2],
}

impl FenceIndex {
    pub fn is_empty(&self) -> bool {
        self.readers.is_empty() && self.skipped.iter().all(Map::is_empty)
    }

    /// Posts each bundle to those of its key's windows that may watch one of its rows. Returns how many were spared.
    pub fn route(
        &mut self,
        shared: &Shared,
        worker: &Worker,
        (plan, span): (PlanId, Span),
        bundles: &[(ViewKey, Arc<Bundle>)],
        posts: &mut Posts,
    ) -> usize {
        let Tuning { sparing_work, sorting_work, fence_index_bytes, indexed_windows, .. } = &*shared.tuning;
        let (mut spared, budget, sorting) =
            (0, &mut Budget::new(sparing_work.get()), &mut Budget::new(sorting_work.get()));
        indexed_windows.count(true);
        for (view @ (path, key), bundle) in bundles {
            let mut post =
                |windows: &[SubscriptionId]| posts.extend(windows.iter().map(|id| (*id, bundle.clone())));
            if !self.readers.get(path).is_some_and(|of_path| of_path.contains_key(key)) {
                let windows = shared.router(plan).all_readers(std::slice::from_ref(view));
                if fence_index_bytes
                    .count(self.meter.bytes() > fence_index_bytes.get() * worker.subscriptions.count())
                {
                    post(&windows);
                    continue;
                }
                self.readers
                    .entry(*path)
                    .or_default()
                    .insert(key.clone(), Readers::new(shared, worker, windows, &self.meter));
            }
            let readers =
                self.readers.get_mut(path).and_then(|it| it.get_mut(key)).expect("it has been made");
            if !readers.waiting.is_empty() {
                readers.sort_more(worker, sorting);
                sorting_work.count(!readers.waiting.is_empty());
            }
            post(&readers.unsorted);
            post(&readers.waiting);
            let before = spared;
            for Block { watched, windows } in &readers.blocks {
                match bundle.is_watched(shared.plans.get(plan), &watched.start..&watched.end, budget) {
                    true => post(windows),
                    false => spared += windows.len(),
                }
            }
            if spared > before {
                let skipped = self.skipped[0].entry(*path).or_default().entry(key.clone()).or_default();
                skipped.push((span, bundle.clone()));
            }
        }
        spared
    }

    /// A window is going live, or has begun to watch more keys.
    pub fn widen(&mut self, id: SubscriptionId, reader: Reader<'_>) {
        for (path, of_path) in &mut self.readers {
            reached_among(reader, *path, of_path).iter().for_each(|key| add(of_path, key, id));
        }
    }

    /// The readers of a view that has changed may now read the keys that it has gained.
    pub fn follow(&mut self, shared: &Shared, (plan, span): (PlanId, Span), view @ (path, key): &ViewKey) {
        let (router, mut windows) = (shared.router(plan), None);
        let Some(changed) = shared.views.find(router.plan.family(*path), key) else { return };
        let leads_to =
            |other: PathId| router.plan.path(other).keys == Keys::Values(router.plan.select_of(*path));
        for (_, of_path) in self.readers.iter_mut().filter(|(other, _)| leads_to(**other)) {
            for delta in changed.deltas_in(span) {
                if of_path.contains_key(&delta.value) {
                    let windows =
                        windows.get_or_insert_with(|| router.all_readers(std::slice::from_ref(view)));
                    windows.iter().for_each(|id| add(of_path, &delta.value, *id));
                }
            }
        }
    }

    /// The bundles that a window may have been spared, if they have rows from after a position.
    pub fn skipped_after(&self, reader: Reader<'_>, position: Position) -> Vec<Skipped> {
        let mut found = Vec::new();
        for (path, of_path) in self.skipped.iter().flatten() {
            for key in reached_among(reader, *path, of_path) {
                found.extend(of_path[&key].iter().filter(|(span, _)| span.through > position).cloned());
            }
        }
        found
    }

    pub fn take_skipped(&mut self) -> Vec<(ViewKey, Vec<Skipped>)> {
        std::mem::take(&mut self.skipped).into_iter().flat_map(listed).collect()
    }

    /// Returns the bundles that were skipped before the last tick, which it no longer remembers.
    pub fn tick(&mut self, shared: &Shared) -> Vec<(ViewKey, Vec<Skipped>)> {
        let (tick, lifetime) = (shared.tick, &shared.tuning.fence_index_lifetime);
        if tick.is_multiple_of(lifetime.ticks().div_ceil(10)) {
            self.readers.retain(|_, of_path| {
                of_path.retain(|_, readers| !lifetime.count(tick >= readers.made_at + lifetime.ticks()));
                !of_path.is_empty()
            });
        }
        self.skipped.swap(0, 1);
        listed(std::mem::take(&mut self.skipped[0])).collect()
    }
}

fn listed<T>(all: ByKey<T>) -> impl Iterator<Item = (ViewKey, T)> {
    all.into_iter().flat_map(|(path, of_path)| of_path.into_iter().map(move |(key, it)| ((path, key), it)))
}

/// Once the unsorted windows cost as much to visit as the blocks do, they are all sorted again for the next row.
fn add(of_path: &mut Map<Key, Readers>, key: &Key, id: SubscriptionId) {
    match of_path.get_mut(key).filter(|readers| !readers.unsorted.contains(&id)) {
        Some(readers) if readers.unsorted.len() < readers.blocks.len().max(readers.block_size) => {
            readers.unsorted.push(id)
        }
        Some(_) => drop(of_path.remove(key)),
        None => {}
    }
}
