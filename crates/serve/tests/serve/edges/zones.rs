//! Two zones, each with an edge and two serve nodes.

use super::takeover::{QUERIES, Screen, door_for_users};
use super::*;

struct Zone {
    relays: [Arc<Relay>; 4],
    own: u64,
    is_other_remote: bool,
}

impl Relays for Zone {
    fn nodes(&self) -> Vec<NodeId> {
        (0..4).map(NodeId).collect()
    }

    fn is_near(&self, node: NodeId) -> bool {
        node.0 / 2 == self.own
    }

    fn remote_nodes(&self) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| self.is_other_remote && !self.is_near(*node)).collect()
    }

    fn link(
        &self,
        node: NodeId,
        orders: BoxStream<'static, Bytes>,
    ) -> BoxStream<'static, Result<Bytes, Outage>> {
        self.relays[node.0 as usize].link(orders).map(Ok).boxed()
    }
}

async fn nodes(world: &Arc<World>) -> (Vec<Serve>, [Arc<Relay>; 4]) {
    let serves = futures::future::join_all((0..4).map(|_| world.serve(Config::default()))).await;
    let relays = [0, 1, 2, 3].map(|node| Relay::start(Workers::start(serves[node].clone(), &http_config())));
    (serves, relays)
}

/// Gives every user a client in so many zones, and returns how many copies of a subscription each zone then has.
async fn copies(zones: u64, is_other_remote: bool) -> [f64; 2] {
    let world = kestrel();
    world.commit((0..USERS).map(|user| put(MEMBERS, user, 1, user)).chain([put(TEAM_PROJECTS, 1, 1, 1)]));
    let (serves, relays) = nodes(&world).await;
    let mut clients = Vec::new();
    for own in 0..zones {
        let edge =
            Edge::start(Arc::new(Zone { relays: relays.clone(), own, is_other_remote }), world.clone(), true);
        pass_time(&world, 2).await;
        let door = Door::new(Upstream::Edge(edge), world.clone());
        for (user, protocol) in (0..USERS).zip(PROTOCOLS.iter().cycle()) {
            clients.push((Client::start(&door, &visible_to(user), *protocol).await, door.clone()));
        }
    }
    pass_time(&world, 5).await;
    let count = |zone: &[Serve]| zone.iter().map(|it| it.status().subscriptions).sum::<usize>();
    [&serves[..2], &serves[2..]].map(|zone| count(zone) as f64 / USERS as f64)
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_where_another_zone_would_serve_the_same_query() {
    assert_eq!([copies(1, false).await, copies(2, false).await], [[1.0, 1.0]; 2]);
}

#[tokio::test(start_paused = true)]
async fn no_standby_is_in_another_region_while_the_zone_has_a_second_node() {
    assert_eq!(copies(1, true).await, [2.0, 0.0]);
}

#[tokio::test(start_paused = true)]
async fn the_channels_of_a_team_share_a_node_and_a_standby_and_those_of_a_giant_team_do_not() {
    for (users, is_shared) in [(12, true), (100, false)] {
        let world = kestrel();
        let memberships = |user| [put(MEMBERS, user, 1, user), put(MEMBERS, 1000 + user, 100 + user, user)];
        world.commit((0..users).flat_map(memberships).chain([put(TEAM_PROJECTS, 1, 1, 1)]));
        let (serves, relays) = nodes(&world).await;
        let edge =
            Edge::start(Arc::new(Zone { relays, own: 0, is_other_remote: false }), world.clone(), true);
        pass_time(&world, 2).await;
        let door = door_for_users(&edge, &world);
        let screens = Vec::from_iter((0..users).map(|user| Screen::open(&door, user)));
        pass_time(&world, 5).await;
        assert!(screens.iter().all(|it| it.count("page") == QUERIES as usize));
        let counts = Vec::from_iter(serves.iter().map(|it| it.status().subscriptions as i64));
        let fewest = [&counts[..2], &counts[2..]].map(|zone| *zone.iter().min().unwrap());
        assert!(fewest.iter().all(|it| if is_shared { *it == 0 } else { *it > users / 5 }), "{counts:?}");
    }
}
