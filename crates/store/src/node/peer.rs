//! Nothing is copied from peers yet: a gained shard starts where it was gained.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use sv_log::Group;
use sv_ports::ShardSet;

use super::flights::Flight;
use super::session::Session;

pub async fn answer(_: Option<Arc<Session>>, _: &[u8]) -> Bytes {
    Bytes::new()
}

pub async fn fill(_: &Arc<Session>, _: &Flight, _: &mut Vec<Group>) {}

pub fn offer(_: &Arc<Session>, _: Vec<Group>) {}

pub async fn copy_shards(session: &Arc<Session>) -> Infallible {
    loop {
        session.replica.update_ranges(ShardSet::ALL, |_, range| range.complete = true);
        session.shards_changed.notified().await;
    }
}
