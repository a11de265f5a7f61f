//! Between an edge and the serve nodes behind it. Only the HTTP layer understands the messages.

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{NodeId, Outage};

/// A serve node, as edges see it.
#[async_trait]
pub trait Relay: Send + Sync + 'static {
    /// Opens a link, which lasts as long as the stream. A message is made only when the stream is polled.
    fn follow(&self) -> BoxStream<'static, Bytes>;

    /// Takes a message that goes the other way. Returns nothing, or else why it has been refused.
    async fn receive(&self, message: Bytes) -> Bytes;
}

/// An edge's way to all the [`Relay`]s.
#[async_trait]
pub trait Relays: Send + Sync + 'static {
    /// Some of them may be down.
    fn nodes(&self) -> Vec<NodeId>;

    /// Whether the node is in this edge's zone.
    fn is_near(&self, _: NodeId) -> bool {
        false
    }

    /// It fails soon if the node is dead, paused or cut off.
    fn follow(&self, node: NodeId) -> BoxStream<'static, Result<Bytes, Outage>>;

    /// Carries a message to [`Relay::receive`].
    async fn send(&self, node: NodeId, message: Bytes) -> Result<Bytes, Outage>;
}
