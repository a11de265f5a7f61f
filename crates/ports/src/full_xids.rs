//! The log has only the low 32 bits of a transaction's id, which Postgres uses again. The full id is the nearest to a
//! recent one that ends in those bits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sv_model::Xid;

use crate::SourceSnapshot;

/// A recent full id, or zero while none is known. Its clones share it, and only one of them may change it.
#[derive(Clone, Default)]
pub struct FullXids(Arc<AtomicU64>);

impl FullXids {
    pub fn of(&self, xid: Xid) -> Option<u64> {
        let recent = Some(self.0.load(Relaxed)).filter(|recent| *recent != 0)?;
        recent.checked_add_signed((xid.wrapping_sub(recent as Xid) as i32).into())
    }

    pub fn learn(&self, snapshot: &SourceSnapshot) {
        self.0.store(u64::from(snapshot.wraparounds.unwrap_or(0)) << 32 | u64::from(snapshot.next), Relaxed);
    }

    /// Keeps up with the log between snapshots.
    pub fn note(&self, xid: Xid) {
        if let Some(full) = self.of(xid) {
            self.0.store(full, Relaxed);
        }
    }

    pub fn forget(&self) {
        self.0.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use sv_model::Position;

    use super::*;

    #[test]
    fn the_log_alone_carries_the_full_ids_through_wraparounds() {
        let xids = FullXids::default();
        xids.note(7);
        assert_eq!(xids.of(7), None);
        let (running, position) = (Vec::new(), Position(1));
        xids.learn(&SourceSnapshot { next: 9, wraparounds: Some(2), running, position });
        for full in ((2 << 32) + 9..5 << 32).step_by(1 << 30) {
            xids.note(full as Xid);
            for near in [full - 20, full, full + 20] {
                assert_eq!(xids.of(near as Xid), Some(near));
            }
        }
        xids.forget();
        assert_eq!(xids.of(7), None);
    }
}
