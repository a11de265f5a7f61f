//! Whether a silent store node is still waited for when another node appears at its address.

use sv_cluster::Roster;
use sv_cluster::wire::{Announcement, ShardStatus};
use sv_ports::NodeId;
use tokio::time::sleep;

use crate::placement::{PATIENCE, SECOND};

fn node(id: u64, address: &str, is_store: bool) -> Announcement {
    let (shards, leading) = (is_store.then(ShardStatus::default), (!is_store).then_some(false));
    Announcement {
        id: NodeId(id),
        address: address.into(),
        shards,
        leading,
        leaving: false,
        unknown: Default::default(),
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_new_store_at_its_address_shows_that_a_node_has_lost_its_disk() {
    for (id, is_store, is_awaited) in [(2, true, true), (3, false, true), (3, true, false)] {
        let roster = Roster::new(PATIENCE);
        roster.hear(node(1, "first", true));
        roster.hear(node(2, "second", true));
        for _ in 0..20 {
            sleep(SECOND / 4).await;
            roster.hear(node(id, "first", is_store));
        }
        assert_eq!(roster.member(NodeId(1)).is_some(), is_awaited, "node {id}, a store: {is_store}");
    }
}
