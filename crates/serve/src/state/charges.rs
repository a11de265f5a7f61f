//! Finds who pays for what the source reads.

use std::sync::atomic::Ordering::Relaxed;

use sv_engine::{Input, ReadId, RequestId, SubscriptionId};
use sv_model::Page;
use sv_ports::Tab;

use super::State;
use crate::shared::Shared;

impl State {
    /// Who pays for a read. One that loads a view may be for several of a subscription's requests, and the first pays.
    pub(super) fn tab_for(&self, read: ReadId, asker: SubscriptionId) -> Option<Tab> {
        let own = self.engine.first_sync_of(read);
        let (first, last) = own.map_or((RequestId(0), RequestId(u64::MAX)), |own| (own, own));
        self.tabs.range((asker, first)..=(asker, last)).next().map(|(_, tab)| tab.clone())
    }

    pub(super) fn note_payer(&mut self, shared: &Shared) {
        if shared.is_open().is_ok() {
            for (_, time) in shared.plan.clients_times() {
                self.payers.entry(time).or_default().insert(shared.id);
            }
        }
    }

    pub(super) fn forget_payer(&mut self, id: SubscriptionId) {
        for (_, time) in self.shared(id).map(|it| it.plan.clients_times()).unwrap_or_default() {
            if self.payers.get_mut(&time).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.payers.remove(&time);
            }
        }
    }

    /// Divides a read of the rows near some time among all who compare that time, since one fill serves them all. Returns
    /// false if it is no such read.
    fn charge_payers(&self, read: ReadId, bytes: u64) -> bool {
        let times = self.engine.clients_times_of(read);
        let ids = times.iter().filter_map(|time| self.payers.get(time)).flatten();
        let tabs = ids.filter_map(|id| self.shared(*id)?.payer.lock().clone());
        let tabs = Vec::from_iter(tabs);
        tabs.iter().for_each(|tab| tab.charge(bytes.div_ceil(tabs.len() as u64)));
        !tabs.is_empty()
    }

    /// The page of a read that had no tab says what it cost. Unless the read was for ticks, that is left for the
    /// subscription's next metered request.
    pub fn take_page(&mut self, read: ReadId, asker: Option<SubscriptionId>, page: Page) {
        if page.filled_bytes > 0
            && !self.charge_payers(read, page.filled_bytes)
            && let Some(shared) = asker.and_then(|id| self.shared(id))
        {
            shared.source_bytes.fetch_add(page.filled_bytes, Relaxed);
        }
        self.step(Input::Page { read, page });
    }
}
