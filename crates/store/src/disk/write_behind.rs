//! A queue in front of the LSM tree. The tree accepts no writes while it syncs or switches journals, and every live
//! move waits for the log's writes. So writes wait in memory, where readers can see them, and a thread passes them to
//! the tree in order.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex};

use super::{DiskError, Visit, Volume, WriteBatch};

/// This is some seconds of a busy node's writes. Beyond it writers wait, which slows a large fill to the speed of the
/// disk.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 96;

pub struct WriteBehind {
    shared: Arc<WriteBehindState>,
    thread: Option<JoinHandle<()>>,
}

struct WriteBehindState {
    volume: Box<dyn Volume>,
    queue: Mutex<WriteQueue>,
    added: Condvar,
    written: Condvar,
}

#[derive(Default)]
struct WriteQueue {
    /// A batch stays here until the volume has taken it.
    waiting: VecDeque<Arc<WriteBatch>>,
    bytes: usize,
    written: usize,
    /// After a failure nothing more is passed on, or the volume would have later writes without an earlier one.
    failure: Option<DiskError>,
    closed: bool,
}

fn bytes(writes: &WriteBatch) -> usize {
    writes.iter().map(|(key, value)| ENTRY_BYTES + key.len() + value.as_ref().map_or(0, |it| it.len())).sum()
}

impl WriteBehind {
    pub fn wrap(volume: impl Volume) -> Result<WriteBehind, DiskError> {
        let (queue, added, written) = Default::default();
        let shared = Arc::new(WriteBehindState { volume: Box::new(volume), queue, added, written });
        let theirs = shared.clone();
        let thread =
            std::thread::Builder::new().name("write-behind".into()).spawn(move || theirs.hand_on())?;
        Ok(WriteBehind { shared, thread: Some(thread) })
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        self.shared.queue.lock().closed = true;
        self.shared.added.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

impl WriteBehindState {
    fn hand_on(&self) {
        let mut queue = self.queue.lock();
        while queue.failure.is_none() {
            self.added.wait_while(&mut queue, |queue| queue.waiting.is_empty() && !queue.closed);
            let Some(writes) = queue.waiting.front().cloned() else { return };
            let write = || self.volume.write((*writes).clone()).map(|()| bytes(&writes));
            match parking_lot::MutexGuard::unlocked(&mut queue, write) {
                Ok(bytes) => {
                    queue.waiting.pop_front();
                    queue.bytes -= bytes;
                    queue.written += 1;
                }
                Err(error) => queue.failure = Some(error),
            }
            self.written.notify_all();
        }
    }
}

impl Volume for WriteBehind {
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError> {
        // The queue is read before the volume, so that a write which moves from one to the other meanwhile is not
        // missed.
        let waiting = self.shared.queue.lock().waiting.clone();
        let range = (Bound::Included(keys.start), Bound::Excluded(keys.end));
        let mut newer = BTreeMap::new();
        for writes in &waiting {
            newer.extend(writes.range::<[u8], _>(range).map(|(key, value)| (&key[..], value.as_deref())));
        }
        let mut newer = newer.into_iter().peekable();
        let mut visit = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut merge = |key: &[u8], value: &[u8]| {
            while let Some((key, value)) = newer.next_if(|(other, _)| *other < key) {
                visit(key, value)?;
            }
            visit(key, newer.next_if(|(other, _)| *other == key).map_or(Some(value), |(_, value)| value))
        };
        let mut stopped = false;
        self.shared.volume.scan(keys, &mut |key, value| {
            let flow = merge(key, value);
            stopped = flow.is_break();
            flow
        })?;
        if !stopped {
            let _ = newer.try_for_each(|(key, value)| visit(key, value));
        }
        Ok(())
    }

    fn write(&self, writes: WriteBatch) -> Result<(), DiskError> {
        let bytes = bytes(&writes);
        let mut queue = self.shared.queue.lock();
        self.shared
            .written
            .wait_while(&mut queue, |queue| queue.bytes > MAX_BYTES && queue.failure.is_none());
        queue.failure.clone().map_or(Ok(()), Err)?;
        queue.bytes += bytes;
        queue.waiting.push_back(Arc::new(writes));
        self.shared.added.notify_one();
        Ok(())
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mut queue = self.shared.queue.lock();
        let all = queue.written + queue.waiting.len();
        self.shared.written.wait_while(&mut queue, |queue| queue.written < all && queue.failure.is_none());
        queue.failure.clone().map_or(Ok(()), Err)?;
        drop(queue);
        self.shared.volume.sync()
    }

    fn cached_bytes(&self) -> usize {
        self.shared.volume.cached_bytes() + self.shared.queue.lock().bytes
    }

    fn nonce(&self) -> u64 {
        self.shared.volume.nonce()
    }

    fn files(&self) -> Result<Vec<u64>, DiskError> {
        self.shared.volume.files()
    }

    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.shared.volume.write_file(file, offset, bytes)
    }

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.shared.volume.read_file(file, range)
    }

    fn sync_file(&self, file: u64) -> Result<(), DiskError> {
        self.shared.volume.sync_file(file)
    }

    fn remove_file(&self, file: u64) -> Result<(), DiskError> {
        self.shared.volume.remove_file(file)
    }

    fn write_scratch(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.shared.volume.write_scratch(offset, bytes)
    }

    fn read_scratch(&self, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.shared.volume.read_scratch(range)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::memory_disk::MemoryDisk;

    fn first(volume: &dyn Volume, keys: Range<u8>, limit: usize) -> Vec<(u8, u8)> {
        let mut found = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            found.push((key[0], value[0]));
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        volume.scan(&[keys.start][..]..&[keys.end], &mut visit).unwrap();
        found
    }

    /// With no thread, so that writes wait for as long as the test likes.
    fn stalled(disk: &MemoryDisk) -> WriteBehind {
        let (queue, added, written) = Default::default();
        WriteBehind {
            shared: Arc::new(WriteBehindState { volume: Box::new(disk.clone()), queue, added, written }),
            thread: None,
        }
    }

    #[test]
    fn readers_see_writes_that_the_volume_has_yet_to_take() {
        let random = &mut StdRng::seed_from_u64(1);
        let (disk, model) = (MemoryDisk::default(), MemoryDisk::default());
        let behind = stalled(&disk);
        for round in 0..=u8::MAX {
            let mut write =
                || (vec![random.random_range(0..24)], random.random_bool(0.6).then(|| vec![round].into()));
            let writes = WriteBatch::from([write(), write(), write()]);
            model.write(writes.clone()).unwrap();
            behind.write(writes).unwrap();
            if round % 8 == 0 {
                behind.shared.queue.lock().closed = true;
                behind.shared.hand_on();
            }
            let (start, limit) = (random.random_range(0..12), random.random_range(1..16));
            assert_eq!(first(&behind, start..start + 12, limit), first(&model, start..start + 12, limit));
        }
    }

    #[test]
    fn a_sync_saves_all_earlier_writes_or_reports_the_one_that_failed() {
        let disk = MemoryDisk::default();
        let behind = WriteBehind::wrap(disk.clone()).unwrap();
        let put = |key| behind.write(WriteBatch::from([(vec![key], Some(vec![key].into()))]));
        (0..100).try_for_each(put).and_then(|()| behind.sync()).unwrap();
        disk.lose_power(0);
        assert_eq!(first(&disk, 0..200, 200).len(), 100);

        disk.set_full(true);
        put(100).unwrap();
        assert_eq!(behind.sync(), Err(DiskError::Full));
        disk.set_full(false);
        assert_eq!(put(101), Err(DiskError::Full));
        assert_eq!(first(&disk, 0..200, 200).len(), 100);
    }
}
