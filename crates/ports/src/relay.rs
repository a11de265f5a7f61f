//! Between an edge and the serve nodes behind it. Only the serve role understands the messages.

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{NodeId, Outage, Priority, Tab};

/// A serve node, as edges see it.
#[async_trait]
pub trait Relay: Send + Sync + 'static {
    /// Opens a session, which lasts as long as the stream. A message is made only when the stream is polled, so a slow
    /// edge has no queue.
    fn follow(&self) -> BoxStream<'static, Bytes>;

    /// The tab is charged for what the source reads for the request.
    async fn answer(&self, request: Bytes, tab: Option<Tab>) -> Bytes;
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

    /// No call waits behind one of a lower priority, and nor does [`Relays::follow`].
    async fn request(
        &self,
        node: NodeId,
        priority: Priority,
        request: Bytes,
        tab: Option<Tab>,
    ) -> Result<Bytes, Outage>;
}
