//! Faults of whole machines and zones: those that are lost together with both leaders, and those that are only slow.

use anyhow::{Context, Result};
use sv_testbed::{Link, Throttle};

use crate::plan::Node;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Casualty {
    /// A machine has the leading ingester, JetStream's leader and a store node. A zone has a serve node too.
    pub is_zone: bool,
    /// Its processes are paused and not killed, so that they close no connection.
    pub is_silent: bool,
}

/// What the faults of this module have done, and must undo.
#[derive(Default)]
pub struct Harmed {
    nodes: Vec<Node>,
    nats_server: usize,
    throttle: Option<Throttle>,
}

/// The stream of the workload takes about twice this for each commit.
const SLOW_BYTES_PER_COMMIT: u32 = 400;

impl World {
    pub async fn lose(&mut self, Casualty { is_zone, is_silent }: Casualty) -> Result<()> {
        let (leader, server) = (self.cluster.leader().await?, self.cluster.nats.stream_leader().await?);
        let mut nodes = vec![Node::Ingest(leader), Node::Store(leader)];
        nodes.extend(is_zone.then_some(Node::Serve(leader)));
        self.cluster.nats.process(server).iter().for_each(|server| server.pause());
        nodes.iter().for_each(|node| self.node(*node).pause());
        if !is_silent {
            self.cluster.nats.kill(server);
            nodes.iter().for_each(|node| self.node(*node).kill());
        }
        (self.harmed.nodes, self.harmed.nats_server) = (nodes, server);
        Ok(())
    }

    pub async fn bring_back(&mut self) -> Result<()> {
        self.cluster.nats.restart(self.harmed.nats_server).await?;
        std::mem::take(&mut self.harmed.nodes).into_iter().try_for_each(|node| self.node(node).respawn())
    }

    pub async fn slow_leader(&mut self) -> Result<()> {
        let link = Link {
            bytes_per_second: Some(SLOW_BYTES_PER_COMMIT * self.commits_per_second),
            ..Link::default()
        };
        self.postgres_proxies[self.cluster.leader().await?].set(link);
        Ok(())
    }

    pub async fn cut_link(&mut self, ends: [Node; 2]) -> Result<()> {
        let leader = self.cluster.leader().await?;
        let place = |end| if let Node::Ingest(rank) = end { Node::Ingest((leader + rank) % 2) } else { end };
        self.harmed.nodes = ends.map(place).into();
        self.set_link_cut(true)
    }

    pub fn set_link_cut(&self, is_cut: bool) -> Result<()> {
        let [one, other] = [0, 1].map(|end| match self.harmed.nodes[end] {
            Node::Ingest(index) => &self.cluster.ingest[index],
            Node::Store(index) => &self.cluster.store[index],
            Node::Serve(index) => &self.cluster.serve[index],
        });
        one.set_cut_from(other, is_cut)
    }

    pub fn starve(&mut self, node: Node) -> Result<()> {
        self.harmed.throttle =
            Some(Throttle::start(self.node(node).pid().context("the node is not running")?));
        Ok(())
    }

    pub fn restore_speed(&mut self) {
        self.postgres_proxies.iter().for_each(|proxy| proxy.set(Link::default()));
        self.harmed.throttle = None;
    }
}
