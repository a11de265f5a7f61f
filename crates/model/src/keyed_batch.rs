//! A part of the log as a serve node's workers read it: with the keys of its changes made already.
//!
//! Each worker looks up each change in many indexes, and nearly always finds nothing. Making a key costs ten times as much
//! as that lookup, so the node makes the keys once, in flat lists. A worker then reads no row that does not concern it.

use std::ops::Range;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use crate::{Arrangement, Batch, Catalog, Change, Epoch, KeySpec, Mark, TableId, Transaction};

/// A batch's keys may take this many times its own size. Those of any further arrangement are made by whoever asks for them.
const GROWTH: usize = 4;

/// The arrangements whose keys are made ahead, in order.
#[derive(Clone, Default)]
pub struct KeyMaker(Arc<[Arrangement]>);

/// Which change of a [`KeyedBatch`] a key belongs to. Their order is the log's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeNumber {
    part: u32,
    transaction: u32,
    change: u32,
}

/// One key of one change.
#[derive(Clone, Copy)]
pub struct ChangedKey<'a> {
    pub encoded: &'a [u8],
    pub of: ChangeNumber,
    /// It is false if the row had the key before the change, and may be true even then.
    pub may_be_new: bool,
}

/// One batch, or several that follow one another. Its clones share everything.
#[derive(Clone)]
pub struct KeyedBatch {
    pub epoch: Epoch,
    pub from: Mark,
    pub to: Mark,
    parts: SmallVec<[Arc<Part>; 1]>,
    bytes: usize,
    has_catalog: bool,
}

struct Part {
    batch: Arc<Batch>,
    /// Those that it changes, in order.
    tables: SmallVec<[TableId; 8]>,
    maker: KeyMaker,
    /// The places in `keys` of each list, by the number of its arrangement. Only changed tables have any.
    lists: Vec<(usize, Range<usize>)>,
    keys: Keys,
}

/// A lookup that finds nothing reads only the first two.
#[derive(Default)]
struct Keys {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    owners: Vec<Owner>,
}

/// The numbers of a transaction and of one of its changes, and [`ChangedKey::may_be_new`].
type Owner = (u32, u32, bool);

impl Keys {
    fn size(&self) -> usize {
        self.bytes.len() + self.ends.len() * (size_of::<usize>() + size_of::<Owner>())
    }
}

fn make_keys(batch: &Batch, table: TableId, by: &KeySpec, mut visit: impl FnMut(&[u8], Owner)) {
    for (transaction, Transaction { changes, .. }) in (0..).zip(&batch.transactions) {
        for (number, Change { old, new, .. }) in (0..).zip(changes).filter(|(_, it)| it.table == table) {
            let has_stayed = old.as_ref().zip(new.as_ref()).is_some_and(|(old, new)| by.is_same_in(old, new));
            if let Some(old) = old.as_ref().filter(|_| !has_stayed) {
                by.each_key(old, |key| visit(key, (transaction, number, false)));
            }
            if let Some(new) = new {
                by.each_key(new, |key| visit(key, (transaction, number, !has_stayed)));
            }
        }
    }
}

impl KeyMaker {
    pub fn new(catalog: &Catalog) -> KeyMaker {
        let mut all = Vec::from_iter(catalog.arrangements.values().map(|(it, _)| it.clone()));
        all.sort_unstable();
        KeyMaker(all.into())
    }

    /// Its catalog need not be the batch's, which affects only speed.
    pub fn key(&self, batch: Arc<Batch>) -> KeyedBatch {
        let mut tables = SmallVec::<[TableId; 8]>::new();
        for Change { table, .. } in batch.transactions.iter().flat_map(|it| &it.changes) {
            tables.binary_search(table).err().into_iter().for_each(|place| tables.insert(place, *table));
        }
        let (bytes, mut keys, mut lists) = (batch.bytes(), Keys::default(), Vec::new());
        for &table in &tables {
            let first = self.0.partition_point(|it| it.table < table);
            for (number, it) in (first..).zip(&self.0[first..]).take_while(|(_, it)| it.table == table) {
                let (start, mut fits) = (keys.ends.len(), true);
                make_keys(&batch, table, &it.by, |key, owner| {
                    fits = keys.size() < GROWTH * bytes;
                    if fits {
                        keys.bytes.extend_from_slice(key);
                        keys.ends.push(keys.bytes.len());
                        keys.owners.push(owner);
                    }
                });
                lists.extend(fits.then_some((number, start..keys.ends.len())));
            }
        }
        KeyedBatch {
            epoch: batch.epoch,
            from: batch.from,
            to: batch.to,
            bytes: bytes + keys.size(),
            has_catalog: batch.transactions.iter().any(|it| it.catalog.is_some()),
            parts: smallvec![Arc::new(Part { batch, tables, maker: self.clone(), lists, keys })],
        }
    }
}

/// Its keys are made whenever they are asked for.
impl From<Arc<Batch>> for KeyedBatch {
    fn from(batch: Arc<Batch>) -> KeyedBatch {
        KeyMaker::default().key(batch)
    }
}

impl std::fmt::Debug for KeyedBatch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.batches()).finish()
    }
}

impl KeyedBatch {
    /// Whether the two can be applied as one. A catalog, or a part of a transaction, comes only at an end.
    pub fn can_take(&self, next: &KeyedBatch) -> bool {
        (self.epoch, self.to) == (next.epoch, next.from)
            && self.to.is_whole()
            && !(self.has_catalog || next.has_catalog)
    }

    /// Adds one that it [can take](KeyedBatch::can_take). No change is copied.
    pub fn take(&mut self, next: KeyedBatch) {
        assert!(self.can_take(&next));
        (self.to, self.bytes) = (next.to, self.bytes + next.bytes);
        self.parts.extend(next.parts);
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn batches(&self) -> impl DoubleEndedIterator<Item = &Batch> + ExactSizeIterator + Clone {
        self.parts.iter().map(|part| &*part.batch)
    }

    pub fn transactions(&self) -> impl DoubleEndedIterator<Item = &Transaction> + Clone {
        self.batches().flat_map(|batch| &batch.transactions)
    }

    /// The new catalogs, each with its transaction.
    pub fn catalogs(&self) -> impl DoubleEndedIterator<Item = (&Transaction, &Arc<Catalog>)> {
        let transactions = self.has_catalog.then(|| self.transactions()).into_iter().flatten();
        transactions.filter_map(|it| Some((it, it.catalog.as_ref()?)))
    }

    /// The tables that it changes, in order.
    pub fn tables(&self) -> SmallVec<[TableId; 8]> {
        let mut tables = SmallVec::from_iter(self.parts.iter().flat_map(|part| part.tables.iter().copied()));
        tables.sort_unstable();
        tables.dedup();
        tables
    }

    pub fn change(&self, number: ChangeNumber) -> (&Transaction, &Change) {
        let transaction = &self.parts[number.part as usize].batch.transactions[number.transaction as usize];
        (transaction, &transaction.changes[number.change as usize])
    }

    /// Visits [the keys](Change::each_key) of each of a table's changes, in the order of the log.
    #[inline]
    pub fn each_key(&self, table: TableId, by: &KeySpec, mut visit: impl FnMut(ChangedKey<'_>)) {
        for (part, it) in (0..).zip(&self.parts).filter(|(_, it)| it.tables.contains(&table)) {
            let mut visit = |encoded: &[u8], (transaction, change, may_be_new): Owner| {
                visit(ChangedKey { encoded, of: ChangeNumber { part, transaction, change }, may_be_new })
            };
            let Some(list) = it.list(table, by) else {
                make_keys(&it.batch, table, by, visit);
                continue;
            };
            let Keys { bytes, ends, owners } = &it.keys;
            let mut start = list.start.checked_sub(1).map_or(0, |last| ends[last]);
            for (&end, owner) in ends[list.clone()].iter().zip(&owners[list]) {
                visit(&bytes[std::mem::replace(&mut start, end)..end], *owner);
            }
        }
    }

    /// The table's changes that have a key which passes the test, in order and each once.
    #[inline]
    pub fn changes_with(
        &self,
        table: TableId,
        by: &KeySpec,
        mut test: impl FnMut(&[u8]) -> bool,
    ) -> Vec<ChangeNumber> {
        let mut found = Vec::new();
        self.each_key(table, by, |key| {
            if test(key.encoded) && found.last() != Some(&key.of) {
                found.push(key.of);
            }
        });
        found
    }
}

impl Part {
    fn list(&self, table: TableId, by: &KeySpec) -> Option<Range<usize>> {
        let arrangement = |number: usize| (self.maker.0[number].table, &self.maker.0[number].by);
        let place = self.lists.binary_search_by(|(number, _)| arrangement(*number).cmp(&(table, by))).ok()?;
        Some(self.lists[place].1.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyForm, Position, Row};

    type Cells<'a> = Option<[&'a str; 2]>;

    fn batch(position: u64, changes: &[(u32, Cells, Cells)]) -> Arc<Batch> {
        let row = |cells: Cells| cells.map(|it| Row::new(it.map(|cell| Some(cell.as_bytes()))));
        let changes =
            changes.iter().map(|it| Change { table: TableId(it.0), old: row(it.1), new: row(it.2) });
        let [from, to] = [position - 1, position].map(|it| Mark::whole(Position(it)));
        let transaction = Transaction {
            position: to.position,
            xid: 1,
            committed_at: 0,
            catalog: None,
            changes: changes.collect(),
        };
        Arc::new(Batch { epoch: Epoch::default(), from, to, transactions: vec![transaction] })
    }

    fn keys(batch: &KeyedBatch, Arrangement { table, by }: &Arrangement) -> Vec<(u64, String, bool)> {
        let mut keys = Vec::new();
        batch.each_key(*table, by, |key| {
            let text = String::from_utf8_lossy(&key.encoded[1..]).into_owned();
            keys.push((batch.change(key.of).0.position.0, text, key.may_be_new));
        });
        keys
    }

    fn arrangements() -> [Arrangement; 2] {
        [(0, KeyForm::Verbatim), (1, KeyForm::Elements(KeyForm::Verbatim.into()))]
            .map(|part| Arrangement { table: TableId(1), by: KeySpec(vec![part]) })
    }

    #[test]
    fn joined_batches_have_the_same_keys_whether_or_not_they_were_made_ahead() {
        let [plain, tags] = arrangements();
        let first = batch(1, &[(2, None, Some(["x", "{x}"])), (1, Some(["a", "{1}"]), Some(["a", "{2,3}"]))]);
        let second = batch(2, &[(1, Some(["b", "{}"]), None)]);
        for maker in [KeyMaker::default(), KeyMaker(arrangements().into())] {
            let mut joined = maker.key(first.clone());
            joined.take(maker.key(second.clone()));
            assert_eq!(joined.parts[0].lists.len(), maker.0.len());
            assert_eq!(keys(&joined, &plain), [(1, "a".into(), false), (2, "b".into(), false)]);
            assert_eq!(
                keys(&joined, &tags),
                [(1, "1".into(), false), (1, "2".into(), true), (1, "3".into(), true)]
            );
            assert_eq!(joined.changes_with(tags.table, &tags.by, |_| true).len(), 1);
        }
    }

    #[test]
    fn keys_that_would_outgrow_their_batch_are_made_on_demand() {
        let tags = format!("{{{}}}", ["1"; 10_000].join(","));
        let batch = batch(1, &[(1, None, Some(["a", &tags]))]);
        let keyed = KeyMaker(arrangements().into()).key(batch.clone());
        assert!(keyed.bytes() < (GROWTH + 2) * batch.bytes());
        assert_eq!(arrangements().map(|it| keys(&keyed, &it).len()), [1, 10_000]);
    }
}
