//! A worker's index from groups to the lenses whose related rows depend on them.
//!
//! It keeps no change, and knows a group only by a short hash. It tells a lens how far its groups may have changed, and roughly
//! which. The lens then reads the changes, so a false alarm costs only that read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use sv_engine::SubscriptionId;
use sv_model::{ArrangementId, Group, Key, KeySpec, KeyedBatch, Position, Slot, TableId, planted};
use sv_ports::group_hash;
use sv_query::Plan;

/// An entry of the tree, whose nodes are about two thirds full, and the watch's own copy of the hash.
const ENTRY_BYTES: usize = 18;

/// Its clones are the same index.
#[derive(Clone, Default)]
pub(crate) struct Watches(Arc<Mutex<All>>);

#[derive(Default)]
struct All {
    /// The last transaction of which it has heard anything, and whether more of that is to come.
    heard: Position,
    is_inside: bool,
    arrangements: BTreeMap<ArrangementId, Arranged>,
    /// The hash of a group, and the number of a watch.
    entries: BTreeSet<(u32, u32)>,
    watches: Vec<Option<Arc<Alarm>>>,
    free_numbers: Vec<u32>,
    /// The scopes to wake once the transaction that is being heard is whole.
    to_wake: Vec<SubscriptionId>,
}

struct Arranged {
    table: TableId,
    by: KeySpec,
    /// An update that leaves these columns alone concerns no watch.
    slots: BTreeSet<Slot>,
    users: usize,
}

struct Alarm {
    scope: SubscriptionId,
    /// The last position at which one of the groups may have changed.
    through: AtomicU64,
    /// Has the [`bit`] of each group that may have changed since its lens last had all the changes.
    groups: AtomicU64,
}

/// One lens's place in the index, until it is dropped.
pub(crate) struct Watch {
    all: Watches,
    number: u32,
    alarm: Arc<Alarm>,
    plan: Arc<Plan>,
    /// They ascend.
    hashes: Box<[u32]>,
}

fn hash(group: &Group) -> u32 {
    group_hash(group) as u32
}

fn bit(hash: u32) -> u64 {
    1 << (hash % u64::BITS)
}

impl Alarm {
    fn ring(&self, hash: u32, position: Position) {
        self.groups.fetch_or(bit(hash), SeqCst);
        self.through.fetch_max(position.0, SeqCst);
    }
}

impl Watches {
    /// The worker starts afresh from the log, and all its lenses have ended.
    pub fn start(&self, position: Position) {
        let all = &mut *self.0.lock();
        (all.heard, all.is_inside) = (position, false);
    }

    /// Call it before any scope gets as far as the batch. Returns the scopes whose clients must be woken once they may have.
    pub fn hear(&self, batch: &KeyedBatch) -> Vec<SubscriptionId> {
        let (all, mut changed) = (&mut *self.0.lock(), BTreeMap::new());
        (all.heard, all.is_inside) = (batch.to.position, !batch.to.is_whole());
        for (id, Arranged { table, by, slots, .. }) in &all.arrangements {
            batch.each_key(*table, by, |key| {
                let hash = hash(&Group { arrangement: *id, key: Key::from_encoded(key.encoded) });
                let mut watches = all.entries.range((hash, 0)..=(hash, u32::MAX)).peekable();
                let Some((transaction, change)) = watches.peek().map(|_| batch.change(key.of)) else {
                    return;
                };
                let sides = change.old.as_ref().zip(change.new.as_ref());
                if !sides.is_some_and(|(old, new)| old.agrees_with(new, slots.iter().copied())) {
                    let last: &mut Position = changed.entry(hash).or_default();
                    *last = transaction.position.max(*last);
                }
            });
        }
        for (hash, position) in changed {
            for (_, number) in all.entries.range((hash, 0)..=(hash, u32::MAX)) {
                let alarm = all.watches[*number as usize].as_ref().expect("it has an entry");
                alarm.ring(hash, position);
                all.to_wake.push(alarm.scope);
            }
        }
        all.to_wake.sort_unstable();
        all.to_wake.dedup();
        if all.is_inside { all.to_wake.clone() } else { std::mem::take(&mut all.to_wake) }
    }

    /// A watch that has no groups yet.
    pub fn begin(&self, plan: &Arc<Plan>, scope: SubscriptionId) -> Watch {
        let all = &mut *self.0.lock();
        for relation in &plan.relations {
            for (select, index, used) in relation.used_slots() {
                let table = relation.plan.selects[select].table;
                let new = || Arranged { table, by: index.by.clone(), slots: BTreeSet::new(), users: 0 };
                let Arranged { slots, users, .. } =
                    all.arrangements.entry(index.arrangement).or_insert_with(new);
                slots.extend(used);
                *users += 1;
            }
        }
        let alarm = Arc::new(Alarm { scope, through: 0.into(), groups: 0.into() });
        let number = all.free_numbers.pop().unwrap_or_else(|| {
            all.watches.push(None);
            all.watches.len() as u32 - 1
        });
        all.watches[number as usize] = Some(alarm.clone());
        Watch { all: self.clone(), number, alarm, plan: plan.clone(), hashes: Box::default() }
    }
}

impl sv_lens::Watch for Watch {
    fn changed_through(&self) -> Position {
        Position(self.alarm.through.load(SeqCst))
    }

    fn may_have_changed(&self, group: &Group) -> bool {
        self.alarm.groups.load(SeqCst) & bit(hash(group)) != 0
    }

    fn pass(&mut self, after: Position) {
        let _no_alarm_meanwhile = self.all.0.lock();
        if self.changed_through() <= after {
            self.alarm.groups.store(0, SeqCst);
        }
    }

    fn set(&mut self, groups: &mut dyn Iterator<Item = Group>, after: Position) {
        let mut hashes = Vec::from_iter(groups.map(|group| hash(&group)));
        hashes.sort_unstable();
        let all = &mut *self.all.0.lock();
        for lost in self.hashes.iter().filter(|it| hashes.binary_search(it).is_err()) {
            all.entries.remove(&(*lost, self.number));
        }
        for gained in hashes.iter().filter(|it| self.hashes.binary_search(it).is_err()) {
            all.entries.insert((*gained, self.number));
            if all.heard > after && !planted!("lens-watches-too-late") {
                self.alarm.ring(*gained, all.heard);
            }
        }
        all.to_wake.extend(all.is_inside.then_some(self.alarm.scope));
        self.hashes = hashes.into();
    }

    fn bytes(&self) -> usize {
        2 * size_of::<Alarm>() + ENTRY_BYTES * self.hashes.len()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let all = &mut *self.all.0.lock();
        self.hashes.iter().for_each(|hash| _ = all.entries.remove(&(*hash, self.number)));
        all.watches[self.number as usize] = None;
        all.free_numbers.push(self.number);
        let selects = self.plan.relations.iter().flat_map(|relation| &relation.plan.selects);
        for path in selects.flat_map(|select| &select.paths) {
            all.arrangements.get_mut(&path.index.arrangement).expect("it has a user").users -= 1;
        }
        all.arrangements.retain(|_, arranged| arranged.users > 0);
    }
}
