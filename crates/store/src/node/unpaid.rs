//! A page says how much had to be filled for it, so that its reader can be charged. A read that fails or is cancelled
//! gives no page, but its fills go on. They are charged to the next read of those groups, which is usually its retry.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::Group;
use sv_ports::{Read, Want};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::replica::{Replica, long_key_bytes};

/// No more groups than this are remembered, and none whose key is long.
const MAX_GROUPS: usize = 65_536;
/// A bill lets other tasks have its thread after it has looked up this many groups.
const GROUPS_PER_STEP: usize = 16_384;
/// They are all forgotten after this long.
const MEMORY: Duration = Duration::from_secs(120);

/// The groups that nobody has been charged for, and when the first of them was added.
#[derive(Default)]
pub struct Unpaid(Mutex<Option<(BTreeSet<Group>, Instant)>>);

/// The groups that one read has asked to have filled. If it is dropped before it is settled, they are left unpaid.
pub struct Bill<'a> {
    unpaid: &'a Unpaid,
    pub groups: Vec<Group>,
}

impl Unpaid {
    pub fn open_bill(&self) -> Bill<'_> {
        Bill { unpaid: self, groups: Vec::new() }
    }
}

impl Bill<'_> {
    /// The bytes to charge for a read that has been answered.
    pub async fn settle(mut self, read: &Read, replica: &Replica) -> u64 {
        if read.after.is_none() && !matches!(read.want, Want::Changes { .. }) {
            let mut state = self.unpaid.0.lock();
            state.take_if(|(unpaid, since)| unpaid.is_empty() || since.elapsed() > MEMORY);
            if let Some((unpaid, _)) = &mut *state {
                self.groups.extend(read.groups.iter().filter_map(|group| unpaid.take(group)));
            }
        }
        let bytes = |group| replica.resident.get(group).map_or(0, |it| it.bytes) + long_key_bytes(group);
        self.groups.sort();
        self.groups.dedup();
        let mut sum = 0;
        for (number, part) in self.groups.chunks(GROUPS_PER_STEP).enumerate() {
            if number > 0 {
                yield_now().await;
            }
            sum += part.iter().map(bytes).sum::<u64>();
        }
        self.groups.clear();
        sum
    }
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        if !self.groups.is_empty() {
            let mut state = self.unpaid.0.lock();
            state.take_if(|(_, since)| since.elapsed() > MEMORY);
            let (unpaid, _) = state.get_or_insert_with(|| (BTreeSet::new(), Instant::now()));
            let room = MAX_GROUPS.saturating_sub(unpaid.len());
            unpaid.extend(self.groups.drain(..).filter(|group| long_key_bytes(group) == 0).take(room));
        }
    }
}
