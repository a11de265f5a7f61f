//! Rows on disk live in numbered spaces, one for each fill of a group. A number is never used again, so
//! a space is dropped at once by forgetting it, and emptied later.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use sv_model::Key;
use sv_ports::StoreError;

use crate::disk::{DiskError, MAX_KEY_BYTES, Visit, Volume, Writes};

pub type Space = u64;

const ROWS: &[u8] = b"r";
const PREFIX_BYTES: usize = 9;
const SWEEP_KEYS: usize = 2048;
const SWEEP_RANGES: usize = 256;

fn first_key(space: Space) -> Vec<u8> {
    [ROWS, &space.to_be_bytes()].concat()
}

pub fn row_key(space: Space, primary_key: &Key) -> Result<Vec<u8>, StoreError> {
    let key = [ROWS, &space.to_be_bytes(), primary_key.encoded()].concat();
    if key.len() + size_of::<u64>() > MAX_KEY_BYTES {
        return Err(StoreError::Invalid(format!("a row's primary key is over {MAX_KEY_BYTES} bytes")));
    }
    Ok(key)
}

/// Visits the space from the primary key `from`, giving keys without the space's prefix.
pub fn scan(volume: &dyn Volume, space: Space, from: &Key, visit: Visit<'_>) -> Result<(), DiskError> {
    let mut start = [&first_key(space), from.encoded()].concat();
    start.truncate(MAX_KEY_BYTES);
    volume.scan(&start[..]..&first_key(space + 1), &mut |key, value| visit(&key[PREFIX_BYTES..], value))
}

pub struct Spaces {
    next: AtomicU64,
    garbage: Mutex<VecDeque<Range<Vec<u8>>>>,
}

/// Spaces that become garbage when this is dropped, as when a fill fails.
pub struct Lease {
    pub spaces: Range<Space>,
    owner: Arc<Spaces>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.owner.discard(self.spaces.clone());
    }
}

impl Spaces {
    /// Every space below `first` that is not among `used` (ascending) is left over from a crash.
    pub fn new(first: Space, used: impl Iterator<Item = Space>) -> Arc<Spaces> {
        let spaces = Spaces { next: AtomicU64::new(first), garbage: Mutex::default() };
        let mut gap = 0;
        for space in used.chain([first]) {
            spaces.discard(gap..space);
            gap = space + 1;
        }
        Arc::new(spaces)
    }

    pub fn lease(self: &Arc<Spaces>, count: usize) -> Lease {
        let first = self.next.fetch_add(count as u64, Relaxed);
        Lease { spaces: first..first + count as u64, owner: self.clone() }
    }

    pub fn discard(&self, spaces: Range<Space>) {
        if !spaces.is_empty() {
            self.garbage.lock().push_back(first_key(spaces.start)..first_key(spaces.end));
        }
    }

    /// Removes a little of the garbage, and says whether there is more.
    pub fn sweep(&self, volume: &dyn Volume) -> Result<bool, DiskError> {
        let mut writes = Writes::new();
        for _ in 0..SWEEP_RANGES {
            let Some(keys) = self.garbage.lock().pop_front() else { break };
            let mut rest = None;
            volume.scan(&keys.start[..]..&keys.end, &mut |key, _| {
                if writes.len() == SWEEP_KEYS {
                    rest = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                writes.insert(key.to_vec(), None);
                ControlFlow::Continue(())
            })?;
            if let Some(rest) = rest {
                self.garbage.lock().push_front(rest..keys.end);
                break;
            }
        }
        if !writes.is_empty() {
            volume.write(writes)?;
        }
        Ok(!self.garbage.lock().is_empty())
    }
}
