//! Changes by group and position: each is written once for every group that it touches.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_log::{Catalog, Change, Group, Key, Position, Xid};
use sv_ports::{Cursor, Item, group_hash};

use crate::Config;
use crate::disk::{DiskError, Volume, Writes};

const TOUCHED_SLOTS: usize = 1 << 22;

pub struct Record {
    pub position: Position,
    pub xid: Xid,
    pub change: Change,
    pub primary_key: Key,
    /// The hashes of the groups under which it is to be found.
    pub groups: SmallVec<[u64; 8]>,
}

pub struct Query<'a> {
    pub catalog: &'a Catalog,
    pub groups: &'a [Group],
    pub after: Position,
    pub through: Position,
    pub cursor: Option<&'a Cursor>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    floor: Position,
    /// When each stretch began, its last position and its bytes.
    stretches: VecDeque<(Duration, Position, u64)>,
}

pub struct History {
    volume: Arc<dyn Volume>,
    config: Config,
    manifest: Mutex<Manifest>,
    opened_at: Position,
    touched: Vec<AtomicU64>,
}

fn key(hash: u64, position: u64, primary_key: &[u8]) -> Vec<u8> {
    [b"c", &hash.to_be_bytes()[..], &position.to_be_bytes(), primary_key].concat()
}

impl History {
    pub fn open(
        volume: Arc<dyn Volume>,
        config: &Config,
        mut manifest: Manifest,
        _: &Catalog,
    ) -> Result<History, DiskError> {
        let opened_at = manifest.stretches.back().map_or(manifest.floor, |last| last.1);
        if manifest.stretches.is_empty() {
            manifest.stretches.push_back((Duration::ZERO, opened_at, 0));
        }
        let touched = (0..TOUCHED_SLOTS).map(|_| AtomicU64::new(0)).collect();
        Ok(History { volume, config: config.clone(), manifest: Mutex::new(manifest), opened_at, touched })
    }

    pub fn append(&self, records: Vec<Record>) -> Result<(), DiskError> {
        let Some(last) = records.last().map(|record| record.position) else { return Ok(()) };
        let (mut writes, mut bytes) = (Writes::new(), 0);
        for record in records {
            let value = bytes::Bytes::from(postcard::to_stdvec(&(record.xid, &record.change))?);
            for hash in record.groups {
                self.touched[hash as usize % TOUCHED_SLOTS].store(record.position.0, SeqCst);
                bytes += value.len() as u64;
                writes
                    .insert(key(hash, record.position.0, record.primary_key.encoded()), Some(value.clone()));
            }
        }
        if let Some(stretch) = self.manifest.lock().stretches.back_mut() {
            (stretch.1, stretch.2) = (last, stretch.2 + bytes);
        }
        self.volume.write(writes)
    }

    /// True only if none of the groups has changed since the position. It does not touch the disk.
    pub fn is_quiet(&self, groups: &[Group], after: Position) -> bool {
        let touched = |group| self.touched[group_hash(group) as usize % TOUCHED_SLOTS].load(SeqCst);
        after >= self.opened_at && groups.iter().all(|group| touched(group) <= after.0)
    }

    /// Visits the changes in cursor order, each with its primary key.
    pub fn changes<E: From<DiskError>>(
        &self,
        query: &Query<'_>,
        mut visit: impl FnMut(Item, Key) -> Result<ControlFlow<()>, E>,
    ) -> Result<(), E> {
        let mut buffers = vec![VecDeque::new(); query.groups.len()];
        let mut heap = BinaryHeap::new();
        for (index, group) in query.groups.iter().enumerate() {
            if query.catalog.arrangements.contains_key(&group.arrangement)
                && !self.is_quiet(std::slice::from_ref(group), query.after)
            {
                let hash = group_hash(group);
                let from = match query.cursor.filter(|cursor| cursor.position > query.after) {
                    None => key(hash, query.after.0 + 1, &[]),
                    Some(at) if *group == at.group => {
                        key(hash, at.position.0, &[at.primary_key.encoded(), &[0]].concat())
                    }
                    Some(at) => key(hash, at.position.0 + u64::from(*group < at.group), &[]),
                };
                buffers[index] = self.read(query, index, from)?;
                heap.extend(buffers[index].front().map(|(item, _)| Reverse((item.position, index))));
            }
        }
        while let Some(Reverse((position, index))) = heap.pop() {
            let Some((item, primary_key)) = buffers[index].pop_front() else { continue };
            if buffers[index].is_empty() {
                let next = [primary_key.encoded(), &[0]].concat();
                buffers[index] =
                    self.read(query, index, key(group_hash(&query.groups[index]), position.0, &next))?;
            }
            heap.extend(buffers[index].front().map(|(item, _)| Reverse((item.position, index))));
            if visit(item, primary_key)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    fn read(
        &self,
        query: &Query<'_>,
        group: usize,
        from: Vec<u8>,
    ) -> Result<VecDeque<(Item, Key)>, DiskError> {
        let to = key(group_hash(&query.groups[group]), query.through.0.saturating_add(1), &[]);
        let mut found = Vec::new();
        if from < to {
            self.volume.scan(&from[..]..&to, &mut |key, value| {
                found.push((position_of(key), Key::from_encoded(&key[17..]), postcard::from_bytes(value)));
                if found.len() < 64 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        let item = |(position, key, decoded): (_, _, postcard::Result<(Xid, Change)>)| {
            let (xid, Change { old, new, .. }) = decoded?;
            Ok((Item { position, group: group as u32, xid, old, new }, key))
        };
        found.into_iter().map(item).collect()
    }

    /// Changes at or before this position may be gone.
    pub fn floor(&self) -> Position {
        self.manifest.lock().floor
    }

    pub fn bytes(&self) -> u64 {
        self.manifest.lock().stretches.iter().map(|stretch| stretch.2).sum()
    }

    /// Raises the floor past what is too old or too much.
    pub fn trim(&self, now: Duration, _: &Catalog) -> Result<(), DiskError> {
        let mut bytes = self.bytes();
        let mut manifest = self.manifest.lock();
        let (began, last, size) = manifest.stretches.back().copied().unwrap_or_default();
        if now > began + self.config.retention / 8 || size > self.config.max_history_bytes / 8 {
            manifest.stretches.push_back((now, last, 0));
        }
        while manifest
            .stretches
            .get(1)
            .is_some_and(|next| now > next.0 + self.config.retention || bytes > self.config.max_history_bytes)
        {
            let (_, last, size) = manifest.stretches.pop_front().unwrap_or_default();
            (manifest.floor, bytes) = (last, bytes - size);
        }
        Ok(())
    }

    /// Describes all that has been appended. Nothing may be appended during the call.
    pub fn cut(&self) -> Result<Manifest, DiskError> {
        Ok(self.manifest.lock().clone())
    }

    /// Makes what the manifest describes durable.
    pub fn sync(&self, _: &Manifest) -> Result<(), DiskError> {
        Ok(())
    }

    /// Frees what the older manifest needed and the newer, which is durable, does not.
    pub fn release(&self, older: &Manifest, newer: &Manifest) -> Result<(), DiskError> {
        let mut from = (newer.floor > older.floor).then(|| b"c".to_vec());
        while let Some(start) = from.take() {
            let mut writes = Writes::new();
            self.volume.scan(&start[..]..b"d", &mut |key, _| {
                if position_of(key) <= newer.floor {
                    writes.insert(key.to_vec(), None);
                }
                from = (writes.len() >= 4096).then(|| key.to_vec());
                if from.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            self.volume.write(writes)?;
        }
        Ok(())
    }
}

fn position_of(key: &[u8]) -> Position {
    Position(u64::from_be_bytes(key[9..17].try_into().expect("eight bytes")))
}
