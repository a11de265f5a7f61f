//! Charges a replica's caches to the process's account, and has the large ones shrink while that is short.
//!
//! The others keep their size, and so must have small bounds: the volume's, the history's, the directories, and the tables of
//! resident groups.

use super::Replica;

/// However full the account is, the keys and the rows may each have one part in this many of it. With no keys at all, each
/// ordered read would sort its whole group.
const LEAST_SHARE: usize = 32;
/// About what the tables of resident groups take for each.
const GROUP_BYTES: usize = 200;

impl Replica {
    /// Records what the caches hold now, and sets the most that they may hold until the next call.
    pub(super) fn settle_memory(&self) {
        let (config, rows, keys) = (&self.config, &self.resident.cache, &self.sorted_keys);
        let groups = self.resident.totals().weight as usize * GROUP_BYTES;
        let fixed = groups
            + self.volume.cached_bytes()
            + self.history.cached_bytes()
            + self.directories.bytes_without(None);
        let record = || self.charge.lock().record(fixed + rows.bytes() + keys.bytes());
        let allowance = |bytes| config.account.allowance(bytes).max(config.account.limit() / LEAST_SHARE);
        record();
        rows.set_max_bytes(allowance(rows.bytes()).min(config.cached_row_bytes));
        keys.set_max_bytes(allowance(keys.bytes()).min(config.sorted_key_bytes));
        record();
    }
}
