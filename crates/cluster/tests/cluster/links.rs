//! What nodes conclude from comparing their links, on a paused clock. Node 0 leads, and node 1 stands by.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_cluster::wire::{Announcement, NodeRequest};
use sv_cluster::{Bus, ClusterNode, Links, PeerTransport, Replies, Roster, Unreachable};
use sv_ports::{Majority, NodeId};
use tokio::time::sleep;

use crate::model::ModelIngest;
use crate::placement::{PATIENCE, SECOND};

const NODES: usize = 5;

#[derive(Default)]
struct Network {
    nodes: Vec<(Arc<ClusterNode>, Arc<Roster>, Arc<Links>)>,
    /// Callers, each with a node that it cannot call.
    cut: Vec<(usize, usize)>,
    /// Each node's NATS server, and the one that leads the saved log.
    servers: [usize; NODES],
    log_leader: usize,
    broken_routes: Vec<[usize; 2]>,
    moves: [usize; NODES],
    /// They know none of the questions that compare links.
    older_builds: Vec<usize>,
    /// They take no calls, and so do not announce themselves.
    callers_only: Vec<usize>,
    /// They have yet to hear of the others.
    newcomers: Vec<usize>,
}

impl Network {
    fn has_route(&self, one: usize, other: usize) -> bool {
        !self.broken_routes.contains(&[one.min(other), one.max(other)])
    }

    fn those(&self, holds: impl Fn(&Links) -> bool) -> Vec<usize> {
        (0..NODES).filter(|node| holds(&self.nodes[*node].2)).collect()
    }
}

#[derive(Clone)]
struct Port(usize, Arc<Mutex<Network>>);

impl PeerTransport for Port {
    fn link(&self, _: &Announcement, _: futures::stream::BoxStream<'static, bytes::Bytes>) -> Replies {
        unreachable!("these tests have no edges")
    }

    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies {
        let (network, to) = (self.1.lock(), to.id.0 as usize);
        let is_unknown = network.older_builds.contains(&to) && !matches!(request, NodeRequest::Silence);
        if network.cut.contains(&(self.0, to)) || is_unknown {
            return sleep(SECOND * 3 / 5).map(|()| Err(Unreachable("cut".into()))).into_stream().boxed();
        }
        network.nodes[to].0.clone().answer(request).map(Ok).boxed()
    }
}

#[async_trait]
impl Bus for Port {
    async fn reaches_log(&self) -> Option<bool> {
        let network = self.1.lock();
        Some(network.has_route(network.servers[self.0], network.log_leader))
    }

    async fn change_server(&self) {
        let network = &mut *self.1.lock();
        network.servers[self.0] = (network.servers[self.0] + 1) % 3;
        network.moves[self.0] += 1;
    }
}

async fn start(network: Network) -> Arc<Mutex<Network>> {
    let network = Arc::new(Mutex::new(network));
    for number in 0..NODES {
        let (id, roster) = (NodeId(number as u64), Arc::new(Roster::new(PATIENCE)));
        let port = Port(number, network.clone());
        let links = Arc::new(Links::new(id, roster.clone(), Arc::new(port.clone())));
        let ingest = Arc::new(ModelIngest { leads: Mutex::new(number == 0), ..Default::default() });
        let ingester = (number < 2).then(|| ingest.ingester());
        let node = ClusterNode::new(id, number.to_string(), ingester, None, roster.clone());
        let node = Arc::new(node.with_links(links.clone()));
        network.lock().nodes.push((node.clone(), roster, links.clone()));
        tokio::spawn(async move {
            let announce = |announcement: &Announcement| {
                let network = port.1.lock();
                for (hearer, ((_, roster, _), server)) in
                    network.nodes.iter().zip(network.servers).enumerate()
                {
                    if network.has_route(network.servers[number], server)
                        && !network.callers_only.contains(&number)
                        && (hearer == number || !network.newcomers.contains(&hearer))
                    {
                        roster.hear(announcement.clone());
                    }
                }
            };
            tokio::join!(node.run(announce), links.watch(&port))
        });
    }
    sleep(3 * SECOND).await;
    network
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_preferred_only_if_most_nodes_can_call_it_and_not_the_leader() {
    let all_to = |node| Vec::from_iter((0..NODES).map(|caller| (caller, node)));
    let isolated = |node| Vec::from_iter((0..NODES).flat_map(|other| [(node, other), (other, node)]));
    for (cut, preferred, unreached) in [
        (all_to(0), vec![1], vec![0]),
        (isolated(0), vec![1], vec![0]),
        (vec![(1, 0), (2, 0), (3, 0)], vec![1], vec![]),
        (vec![(1, 0), (2, 0)], vec![], vec![]),
        (isolated(1), vec![], vec![1]),
        ([all_to(0), all_to(1)].concat(), vec![], vec![0, 1]),
    ] {
        let network = start(Network::default()).await;
        let findings = || {
            let network = network.lock();
            [network.those(Links::reaches_only_standby), network.those(Links::is_unreached)]
        };
        network.lock().cut = cut.clone();
        sleep(4 * SECOND).await;
        assert_eq!(findings()[0], preferred, "{cut:?}");
        sleep(6 * SECOND).await;
        assert_eq!(findings(), [preferred, unreached], "{cut:?}");
        network.lock().cut.clear();
        sleep(5 * SECOND).await;
        assert!(findings().concat().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_heard_of_another_does_not_vouch_for_it() {
    let network = start(Network { newcomers: vec![1], ..Network::default() }).await;
    sleep(10 * SECOND).await;
    assert!(network.lock().those(Links::is_unreached).is_empty());
    network.lock().cut = Vec::from_iter((0..NODES).map(|caller| (caller, 0)));
    sleep(10 * SECOND).await;
    assert_eq!(network.lock().those(Links::is_unreached), [0]);
}

#[tokio::test(start_paused = true)]
async fn the_first_node_to_be_upgraded_finds_no_fault() {
    let network = start(Network { older_builds: vec![0, 2, 3, 4], ..Network::default() }).await;
    sleep(20 * SECOND).await;
    let network = network.lock();
    assert_eq!((network.those(Links::is_unreached).len(), network.moves), (0, [0; NODES]));
}

#[test]
fn nodes_go_round_a_broken_route_of_nats_wherever_they_and_the_logs_leader_are() {
    for case in 0..3usize.pow(NODES as u32 + 1) {
        let [log_leader, servers @ ..]: [usize; NODES + 1] =
            std::array::from_fn(|digit| case / 3usize.pow(digit as u32) % 3);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let network = start(Network { servers, log_leader, ..Network::default() }).await;
            network.lock().broken_routes = vec![[0, 1]];
            let has_witness = servers.iter().any(|server| network.lock().has_route(*server, log_leader));
            sleep(if has_witness { 12 } else { 18 } * SECOND).await;
            let network = network.lock();
            let used = [&network.servers[..], &[log_leader]].concat();
            assert!(!used.contains(&0) || !used.contains(&1), "{servers:?} became {used:?}");
        });
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_nodes_of_a_nats_server_that_is_cut_off_leave_it() {
    let network = start(Network { servers: [0, 1, 2, 0, 1], log_leader: 2, ..Network::default() }).await;
    network.lock().broken_routes = vec![[0, 1], [0, 2]];
    sleep(60 * SECOND).await;
    assert_eq!(network.lock().moves, [1, 0, 0, 1, 0]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the unreachable leader stays")]
async fn known_issue_a_standby_is_preferred_although_only_two_nodes_take_calls() {
    let network = start(Network { callers_only: vec![2, 3, 4], ..Network::default() }).await;
    network.lock().cut = Vec::from_iter((0..NODES).map(|caller| (caller, 0)));
    sleep(10 * SECOND).await;
    let network = network.lock();
    assert!(network.those(Links::is_unreached).contains(&0));
    assert_eq!(network.those(Links::reaches_only_standby), [1], "the unreachable leader stays");
}
