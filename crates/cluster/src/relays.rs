//! Carries an edge's calls to the serve nodes.

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use sv_ports::{NodeId, Outage, Relays};

use crate::wire::{NodeReply, NodeRequest};
use crate::{Cluster, Unreachable};

impl Cluster {
    fn call_relay(&self, node: NodeId, request: NodeRequest) -> BoxStream<'static, Result<Bytes, Outage>> {
        let Some((member, _)) = self.roster.member(node) else {
            return stream::iter([Err(Outage::Peer("that node has gone".into()))]).boxed();
        };
        let replies = self.call(&member, request).map(move |reply| match reply {
            Ok(NodeReply::Relay(message)) => Ok(message),
            Ok(_) => Err(Outage::Peer(format!("{} did not answer as a serve node", member.address))),
            Err(Unreachable(reason)) => Err(Outage::Peer(reason)),
        });
        replies.boxed()
    }
}

#[async_trait]
impl Relays for Cluster {
    fn nodes(&self) -> Vec<NodeId> {
        self.roster.relays()
    }

    fn is_near(&self, node: NodeId) -> bool {
        self.roster.member(node).is_some_and(|(member, _)| self.roster.is_near(&member))
    }

    fn follow(&self, node: NodeId) -> BoxStream<'static, Result<Bytes, Outage>> {
        self.call_relay(node, NodeRequest::FollowRelay)
    }

    async fn send(&self, node: NodeId, message: Bytes) -> Result<Bytes, Outage> {
        let reply = self.call_relay(node, NodeRequest::ToRelay(message)).next().await;
        reply.unwrap_or_else(|| Err(Outage::Peer("a serve node gave no answer".into())))
    }
}
