//! The connection to NATS, as the watch on a node's links needs it.

use async_trait::async_trait;
use sv_cluster::Bus;
use sv_jetstream::Nats;

pub struct NatsBus(pub Nats);

#[async_trait]
impl Bus for NatsBus {
    async fn reaches_log(&self) -> Option<bool> {
        self.0.reaches_log().await
    }

    async fn change_server(&self) {
        self.0.change_server().await;
    }
}
