//! Charges for what a fill reads from the source. The reader who put a group into the fill pays for that group, whether
//! or not it is still waiting, and whether or not the rows are kept.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use sv_model::Group;
use sv_ports::Tab;

use crate::replica::long_key_bytes;

/// Who pays for each of a fill's groups.
#[derive(Default)]
pub struct Payers {
    tabs: Vec<Tab>,
    /// The index of each group's tab.
    of_group: HashMap<Group, usize, FixedState>,
}

impl Payers {
    pub fn add(&mut self, group: &Group, tab: &Tab) {
        if !self.tabs.last().is_some_and(|last| last.is(tab)) {
            self.tabs.push(tab.clone());
        }
        self.of_group.insert(group.clone(), self.tabs.len() - 1);
    }
}

/// One request to the source. It is charged when it is dropped, so it does not matter how the request ends.
pub struct Bill<'a> {
    pub payers: &'a Payers,
    pub groups: &'a [Group],
    /// For each of the groups.
    pub read_bytes: Arc<[AtomicU64]>,
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        let costs = self.groups.iter().zip(&*self.read_bytes).filter_map(|(group, read)| {
            let bytes = Some(read.load(Relaxed) + long_key_bytes(group)).filter(|bytes| *bytes > 0)?;
            Some((*self.payers.of_group.get(group)?, bytes))
        });
        let mut sums = vec![0; self.payers.tabs.len()];
        costs.for_each(|(payer, bytes)| sums[payer] += bytes);
        self.payers.tabs.iter().zip(sums).for_each(|(tab, sum)| tab.charge(sum));
    }
}
