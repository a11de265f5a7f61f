//! Which groups the cache has, and how the log reaches them.
//!
//! The writer says how far a batch goes before it applies that batch. A group that is added meanwhile takes only later changes
//! from the log, and the earlier ones from the store. So the register's lock is held only between batches, and by a miss.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use dashmap::DashMap;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_model::{
    ArrangementId, Catalog, Change, Checkpoint, Group, Key, KeyedBatch, Mark, Position, SourceHistory, Table,
    TableId, Transaction, planted,
};
use sv_ports::{Read, hash_of_key};

use crate::group::{Arranged, Cached, ChangedRows, Logged, MOST_PENDING, Phase};
use crate::memory::{Demand, Memory};
use crate::traces::Traces;

const MAP_SHARDS: usize = 256;
/// What the writer may spend, in one batch, on applying changes to rows that are changed more often than they are read.
const WORK_PER_BATCH: usize = 8192;

pub(crate) struct Groups {
    pub memory: Memory,
    map: DashMap<Group, Arc<Cached>, FixedState>,
    pub register: Mutex<Register>,
}

pub(crate) struct Register {
    history: SourceHistory,
    catalog: Arc<Catalog>,
    /// The writer has applied the log up to here.
    pub frontier: Position,
    /// It has begun to apply it up to here.
    pub begun: Mark,
    /// A migration can change rows with no change in the log. So nothing is kept from before the last one of its table,
    /// or from before the node began to follow this history.
    migrated_at: BTreeMap<TableId, Position>,
    began_at: Position,
    arranged: BTreeMap<ArrangementId, Arc<Arranged>>,
    /// All the arrangements share them.
    traces: Weak<Traces>,
    /// All groups, in the order in which the sweep next visits them.
    pub to_sweep: VecDeque<Arc<Cached>>,
}

/// Whether the rows that were read under one definition are also those of the other.
fn has_same_rows(one: &Table, other: &Table) -> bool {
    (one.schema_version, &one.primary_key) == (other.schema_version, &other.primary_key)
        && one.has_same_columns(other)
}

impl Register {
    fn begin(&mut self, position: Position, catalog: &Arc<Catalog>) {
        std::mem::take(&mut self.arranged).values().for_each(|it| it.end());
        (self.began_at, self.history.incarnation) = (position, catalog.lineage.current());
        (self.catalog, self.migrated_at, self.traces) = (catalog.clone(), BTreeMap::new(), Weak::new());
    }

    fn migrate(&mut self, position: Position, catalog: &Arc<Catalog>) {
        if catalog.lineage.current() != self.history.incarnation {
            return self.begin(position, catalog);
        }
        let former = std::mem::replace(&mut self.catalog, catalog.clone());
        let is_same = |id| {
            former
                .tables
                .get(&id)
                .zip(catalog.tables.get(&id))
                .is_some_and(|(old, new)| has_same_rows(old, new))
                || planted!("cached-group-outlives-migration")
        };
        self.migrated_at.retain(|id, _| catalog.tables.contains_key(id));
        self.migrated_at.extend(catalog.tables.keys().filter(|id| !is_same(**id)).map(|id| (*id, position)));
        let has_ended = |id: &ArrangementId, it: &mut Arc<Arranged>| {
            !(catalog.arrangements.contains_key(id) && is_same(it.table.id))
        };
        self.arranged.extract_if(.., has_ended).for_each(|(_, it)| it.end());
    }

    /// Whether the read could be answered here, once its groups had been filled.
    pub fn suits(&self, read: &Read) -> bool {
        let (from, through) = read.want.span();
        let is_known = |groups: &[Group]| {
            let arrangement = self.catalog.arrangements.get(&groups[0].arrangement);
            arrangement.is_some_and(|(it, _)| self.migrated_at.get(&it.table).is_none_or(|at| *at <= from))
        };
        read.history == self.history
            && (self.began_at <= from && through <= self.frontier)
            && read.groups.chunk_by(|a, b| a.arrangement == b.arrangement).all(is_known)
    }
}

impl Groups {
    pub fn new(memory: Memory) -> Groups {
        let (history, catalog, frontier, migrated_at, arranged, traces, to_sweep) = Default::default();
        let (begun, began_at) = (Mark::whole(frontier), frontier);
        let register =
            Register { history, catalog, frontier, begun, migrated_at, began_at, arranged, traces, to_sweep };
        let map = DashMap::with_hasher_and_shard_amount(FixedState::default(), MAP_SHARDS);
        Groups { memory, map, register: Mutex::new(register) }
    }

    pub fn get(&self, group: &Group) -> Option<Arc<Cached>> {
        self.map.get(group).map(|it| it.clone())
    }

    /// Begins to follow a group that [suits](Register::suits), in the place of any that has gone.
    pub fn add(&self, register: &mut Register, group: &Group, demand: Demand) -> Option<Arc<Cached>> {
        let Register { history, catalog, frontier, begun, arranged, traces, to_sweep, .. } = register;
        let shared = traces.upgrade().or_else(|| Traces::new(&self.memory).map(Arc::new))?;
        *traces = Arc::downgrade(&shared);
        let arranged = arranged.entry(group.arrangement).or_insert_with(|| {
            let (arrangement, _) = &catalog.arrangements[&group.arrangement];
            let table = catalog.tables[&arrangement.table].clone();
            Arc::new(Arranged::new(
                *history,
                table,
                arrangement.by.clone(),
                *frontier,
                (shared, begun.position),
            ))
        });
        let added_at = if planted!("cached-group-added-during-a-batch") { *frontier } else { begun.position };
        let since = if added_at == *frontier { arranged.quiet_since(group).min(added_at) } else { added_at };
        let cached =
            Arc::new(Cached::new(group.clone(), arranged.clone(), (since, added_at), demand, &self.memory)?);
        self.map.insert(group.clone(), cached.clone());
        to_sweep.push_back(cached.clone());
        Some(cached)
    }

    /// The indexes of a read's groups, less some that have no change in its span. It is `None` if none can be left out.
    pub fn changed(&self, read: &Read) -> Option<Vec<u32>> {
        let register = self.register.lock();
        register.suits(read).then_some(())?;
        let runs = read.groups.chunk_by(|a, b| a.arrangement == b.arrangement);
        let runs = Vec::from_iter(runs.map(|run| (run, register.arranged.get(&run[0].arrangement).cloned())));
        drop(register);
        let groups = runs.iter().flat_map(|(run, arranged)| run.iter().map(move |group| (group, arranged)));
        let changed = (0..).zip(groups).filter(|(_, (group, arranged))| {
            arranged.as_ref().is_none_or(|it| it.quiet_since(group) > read.want.span().0)
        });
        Some(Vec::from_iter(changed.map(|(index, _)| index))).filter(|it| it.len() < read.groups.len())
    }

    pub fn remove(&self, cached: &Arc<Cached>) {
        self.map.remove_if(&cached.group, |_, it| Arc::ptr_eq(it, cached));
    }

    pub fn start(&self, start: &Checkpoint) {
        let register = &mut *self.register.lock();
        register.history.epoch = start.epoch;
        (register.frontier, register.begun) = (start.position, Mark::whole(start.position));
        register.begin(start.position, &start.catalog);
    }

    /// A migration ends the groups that it affects, so they need none of the changes that came before it in the batch.
    pub fn follow(&self, batch: &KeyedBatch) {
        let (mut register, mut spare_work) = (self.register.lock(), WORK_PER_BATCH);
        register.begun = batch.to;
        batch.catalogs().for_each(|(of, catalog)| register.migrate(of.position, catalog));
        let all = Vec::from_iter(register.arranged.iter().map(|(id, it)| (*id, it.clone())));
        drop(register);
        for (id, arranged) in &all {
            let is_held = |key: &[u8]| arranged.traces.note(hash_of_key(*id, key), batch.to.position);
            for number in batch.changes_with(arranged.table.id, &arranged.by, is_held) {
                let (transaction, change) = batch.change(number);
                self.take((*id, arranged), transaction, change, &mut spare_work);
            }
        }
        drop(all);
        let register = &mut *self.register.lock();
        (register.frontier, register.begun) = (batch.to.frontier(), batch.to);
        register.arranged.retain(|_, it| Arc::strong_count(it) > 1);
        register.arranged.values().for_each(|it| it.advance(register.frontier));
    }

    /// Gives a change to those groups of one arrangement that have either of its rows.
    fn take(
        &self,
        (arrangement, arranged): (ArrangementId, &Arc<Arranged>),
        &Transaction { position, xid, .. }: &Transaction,
        change: &Change,
        spare_work: &mut usize,
    ) {
        let mut held = smallvec::SmallVec::<[Arc<Cached>; 2]>::new();
        change.each_key(&arranged.by, |key| {
            let cached = self.get(&Group { arrangement, key: Key::from_encoded(key) });
            held.extend(cached.filter(|it| Arc::ptr_eq(&it.arranged, arranged)));
        });
        if held.is_empty() {
            return;
        }
        held.sort_unstable_by(|a, b| a.group.key.cmp(&b.group.key));
        held.dedup_by(|a, b| Arc::ptr_eq(a, b));
        // A row may list thousands of members, so its keys are worked out once for all their groups.
        let sides = [&change.old, &change.new]
            .map(|row| row.as_ref().map(|row| arranged.by.keys(row)).unwrap_or_default());
        let rows = ChangedRows::new([&change.old, &change.new], &self.memory);
        for cached in &held {
            let mut state = cached.state.lock();
            if state.phase == Phase::Followed && state.since.max(cached.added_at) < position {
                let are_inside = sides.each_ref().map(|keys| keys.binary_search(&cached.group.key).is_ok());
                match rows.clone() {
                    Some(rows) => state.append(Logged { position, xid, rows, are_inside }, held.len()),
                    None => state.clear(Phase::Gone),
                }
                let count = state.changes.len().saturating_sub(MOST_PENDING);
                if *spare_work > 0 {
                    *spare_work = spare_work.saturating_sub(state.apply(
                        count,
                        (*spare_work).min(WORK_PER_BATCH / 8),
                        (arranged, &self.memory),
                    ));
                }
            }
            if state.phase == Phase::Gone {
                drop(state);
                self.remove(cached);
            }
        }
    }
}
