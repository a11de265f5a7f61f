//! A channel's wait for its turn on a worker.

use std::pin::pin;

use sv_serve::Serve;
use tokio::time::timeout;

use super::encoding::encode;
use super::frames::NodeFrame;
use crate::link::line::Line;
use crate::link::messages::Write;
use crate::link::orders::ChannelStart;

/// Sends heartbeats meanwhile, since a client that gave up would only join the queue again.
pub async fn take_turn(serve: &Serve, start: &mut ChannelStart, line: &Line) {
    let mut turn = pin!(serve.arrivals().take_turn(start.entries.len()));
    // The client has had some silence before, and will have more before its first checkpoint.
    while timeout(start.heartbeat / 2, &mut turn).await.is_err() {
        let bytes = encode(&[NodeFrame::heartbeat()], start.encoding, &mut start.mark.gzip);
        line.write_now(Write { bytes, mark: start.mark, notes: Vec::new() });
    }
}
