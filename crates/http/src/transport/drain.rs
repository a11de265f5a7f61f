//! Draining a connection: its responses end between two transactions, and it then closes.
//!
//! Connections are dealt to a few groups in turn. A node that stops drains them all, and one that is behind the other
//! nodes drains one group after another.

use std::sync::Arc;

use tokio::sync::SetOnce;

pub const DRAIN_GROUPS: usize = 32;

/// Says when one group's connections must drain. The default never does.
#[derive(Clone, Debug, Default)]
pub struct Drain(Arc<SetOnce<()>>);

impl Drain {
    pub fn begin(&self) {
        _ = self.0.set(());
    }

    pub fn has_begun(&self) -> bool {
        self.0.initialized()
    }

    pub async fn begun(&self) {
        self.0.wait().await;
    }
}

#[derive(Default)]
pub struct DrainGroups {
    groups: [Drain; DRAIN_GROUPS],
    dealt: usize,
    drained: usize,
}

impl DrainGroups {
    pub fn deal(&mut self) -> Drain {
        self.dealt += 1;
        self.groups[self.dealt % DRAIN_GROUPS].clone()
    }

    /// Drains the groups that were drained least recently, passing over empty ones. Later connections get new
    /// groups in their places.
    pub fn drain(&mut self, count: usize) {
        let (mut left, end) = (count, self.drained + DRAIN_GROUPS);
        while left > 0 && self.drained < end {
            self.drained += 1;
            let group = std::mem::take(&mut self.groups[self.drained % DRAIN_GROUPS]);
            left -= usize::from(Arc::strong_count(&group.0) > 1);
            group.begin();
        }
    }
}

#[test]
fn groups_drain_in_equal_shares_and_spare_later_connections() {
    let mut groups = DrainGroups::default();
    let connections = Vec::from_iter((0..10 * DRAIN_GROUPS).map(|_| groups.deal()));
    for count in 1..=DRAIN_GROUPS {
        groups.drain(1);
        assert_eq!(connections.iter().filter(|drain| drain.has_begun()).count(), 10 * count);
    }
    assert!(!groups.deal().has_begun());
}
