//! Between an edge and the serve nodes behind it. Only the HTTP layer understands the messages.

use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{NodeId, Outage};

/// A serve node, as edges see it.
pub trait Relay: Send + Sync + 'static {
    /// Opens a link, which lasts as long as the result. A message is made only when that is polled.
    fn link(&self, orders: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes>;
}

/// An edge's way to all the [`Relay`]s.
pub trait Relays: Send + Sync + 'static {
    /// Some of them may be down.
    fn nodes(&self) -> Vec<NodeId>;

    /// Whether the node is in this edge's zone.
    fn is_near(&self, _: NodeId) -> bool {
        false
    }

    /// Those that are known to be in another region.
    fn remote_nodes(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// Carries the messages of [`Relay::link`], in order. It fails soon if the node is dead, paused or cut off.
    fn link(
        &self,
        node: NodeId,
        orders: BoxStream<'static, Bytes>,
    ) -> BoxStream<'static, Result<Bytes, Outage>>;
}
