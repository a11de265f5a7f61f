//! Carries an edge's links to the serve nodes.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use sv_ports::{NodeId, Outage, Relays};

use crate::wire::NodeReply;
use crate::{Cluster, Unreachable};

impl Relays for Cluster {
    fn nodes(&self) -> Vec<NodeId> {
        self.roster.relays()
    }

    fn is_near(&self, node: NodeId) -> bool {
        self.roster.member(node).is_some_and(|(member, _)| self.roster.is_near(&member))
    }

    fn remote_nodes(&self) -> Vec<NodeId> {
        self.roster.remote_nodes()
    }

    fn link(
        &self,
        node: NodeId,
        orders: BoxStream<'static, Bytes>,
    ) -> BoxStream<'static, Result<Bytes, Outage>> {
        let Some((member, _)) = self.roster.member(node) else {
            return stream::iter([Err(Outage::Peer("that node has gone".into()))]).boxed();
        };
        let messages =
            self.counted(node, self.transport.link(&member, orders)).map(move |reply| match reply {
                Ok(NodeReply::Relay(message)) => Ok(message),
                Ok(_) => Err(Outage::Peer(format!("{} did not answer as a serve node", member.address))),
                Err(Unreachable(reason)) => Err(Outage::Peer(reason)),
            });
        messages.boxed()
    }
}
