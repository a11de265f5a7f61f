//! Keeps one copy of a wide row, however many groups have it. A row that lists 5,000 members is in the group of each.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_limits::Charge;
use sv_model::{Row, WIDE_VALUE_BYTES};

/// What a copy takes besides its text, with its place in the map.
const COPY_BYTES: usize = 2 * size_of::<Kept>();
/// What each group's handle of it allocates.
pub(crate) const HANDLE_BYTES: usize = 24;

/// The copies, by the hashes of their texts.
#[derive(Clone, Default)]
pub(crate) struct WideRows(Arc<Mutex<BTreeMap<u64, Weak<Kept>>>>);

struct Kept {
    encoded: Box<[u8]>,
    hash: u64,
    all: WideRows,
    _charge: Charge,
}

struct Handle(Arc<Kept>);

impl AsRef<[u8]> for Handle {
    fn as_ref(&self) -> &[u8] {
        &self.0.encoded
    }
}

pub(crate) fn is_wide(row: &Row) -> bool {
    row.encoded().len() > WIDE_VALUE_BYTES
}

impl WideRows {
    /// The row as a [slab](crate::slab) takes it. If it is wide, it then keeps no page or change in memory, and stays charged
    /// for as long as any group or reader has it. It is `None` if there is no room for that.
    pub fn keep(&self, row: Row, reserve: impl FnOnce(usize) -> Option<Charge>) -> Option<Row> {
        if !is_wide(&row) {
            return Some(row);
        }
        let (encoded, hash) = (row.encoded(), FixedState::default().hash_one(row.encoded()));
        let known = self.0.lock().get(&hash).and_then(Weak::upgrade);
        let copy = known.filter(|copy| *copy.encoded == *encoded).or_else(|| {
            let _charge = reserve(COPY_BYTES + encoded.len())?;
            let copy = Arc::new(Kept { encoded: encoded.into(), hash, all: self.clone(), _charge });
            self.0.lock().insert(hash, Arc::downgrade(&copy));
            Some(copy)
        });
        Some(Row::from_encoded(Bytes::from_owner(Handle(copy?))))
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        if all.get(&self.hash).is_some_and(|copy| copy.strong_count() == 0) {
            all.remove(&self.hash);
        }
    }
}
