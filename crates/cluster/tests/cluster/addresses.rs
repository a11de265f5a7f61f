//! Two nodes at one address, and one id at two addresses.

use std::future::ready;

use futures::{StreamExt, stream};
use sv_cluster::wire::{Announcement, ShardStatus};
use sv_cluster::{Roster, until_displaced};
use sv_ports::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::placement::{PATIENCE, SECOND};

fn node(id: u64, address: &str, is_store: bool) -> Announcement {
    let (shards, leading) = (is_store.then(ShardStatus::default), (!is_store).then_some(false));
    Announcement {
        relays: false,
        id: NodeId(id),
        address: address.into(),
        shards,
        leading,
        leaving: false,
        zone: None,
        copies: None,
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

#[tokio::test(start_paused = true)]
async fn of_two_nodes_with_one_id_the_newer_gives_way_or_else_that_with_the_greater_address() {
    // The other node announces itself twice a second, in these half seconds since this one started.
    for (id, address, ticks, gives_way) in [
        (1, "a", 0..4, true),
        (1, "c", 0..8, true),
        // Its own former process, twins that have given way, and nodes that are no twins.
        (1, "a", 0..2, false),
        (1, "c", 0..4, false),
        (1, "a", 20..28, false),
        (1, "b", 0..40, false),
        (2, "a", 0..40, false),
        (1, "a", 20..40, true),
        (1, "c", 20..40, false),
    ] {
        let heard = stream::iter(0..40).then(|tick| async move {
            sleep(SECOND / 2).await;
            tick
        });
        let heard = heard.filter(|tick| ready(ticks.contains(tick))).map(|_| node(id, address, true));
        let displaced = until_displaced(NodeId(1), "b", Box::pin(heard), |_| ready(true));
        let outcome = timeout(60 * SECOND, displaced).await;
        assert_eq!(outcome.ok().as_deref(), gives_way.then_some(address), "{id} at {address} in {ticks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_gives_way_to_no_late_announcements_but_to_a_twin_that_it_reaches_in_the_end() {
    for (reachable_after, gives_way) in [(600 * SECOND, false), (20 * SECOND, true)] {
        let heard = stream::repeat(node(1, "a", true)).then(|announcement| async {
            sleep(SECOND / 2).await;
            announcement
        });
        let started = Instant::now();
        let is_there = |address| ready(address == "a" && started.elapsed() >= reachable_after);
        let outcome = timeout(60 * SECOND, until_displaced(NodeId(1), "b", Box::pin(heard), is_there)).await;
        assert_eq!(outcome.is_ok(), gives_way);
    }
}
