//! Finds who pays for what the source reads.

use std::sync::atomic::Ordering::Relaxed;

use sv_engine::{Input, ReadId, RequestId, SubscriptionId};
use sv_model::Page;
use sv_ports::Tab;

use super::State;

impl State {
    /// Who pays for a read. One that loads a view may be for several of a subscription's requests, and the first pays.
    pub(super) fn tab_for(&self, read: ReadId, asker: SubscriptionId) -> Option<Tab> {
        let own = self.engine.first_sync_of(read);
        let (first, last) = own.map_or((RequestId(0), RequestId(u64::MAX)), |own| (own, own));
        self.tabs.range((asker, first)..=(asker, last)).next().map(|(_, tab)| tab.clone())
    }

    /// The page of a read that had no tab says what it cost, and that is left for the subscription's next metered request.
    pub fn take_page(&mut self, read: ReadId, asker: Option<SubscriptionId>, page: Page) {
        if let Some(shared) = asker.and_then(|id| self.shared(id)) {
            shared.source_bytes.fetch_add(page.filled_bytes, Relaxed);
        }
        self.step(Input::Page { read, page });
    }
}
