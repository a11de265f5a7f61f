//! How a channel, and each query that it opens, waits for its turn on a worker.

use std::pin::pin;
use std::time::Duration;

use sv_serve::{Serve, TOO_BUSY};
use tokio::time::{sleep, timeout};

use super::encoding::encode;
use super::frames::NodeFrame;
use crate::link::line::Line;
use crate::link::messages::Write;
use crate::link::orders::ChannelStart;
use crate::pages::NO_MEMORY;
use crate::transport::problem::Problem;

const BUSY_PAUSE: Duration = Duration::from_secs(1);

/// Sends heartbeats meanwhile, since a client that gave up would only join the queue again.
pub async fn take_turn(serve: &Serve, start: &mut ChannelStart, line: &Line) {
    let mut turn = pin!(serve.arrivals().take_turn(start.entries.len()));
    // The client has had some silence before, and will have more before its first checkpoint.
    while timeout(start.heartbeat / 2, &mut turn).await.is_err() {
        let bytes = encode(&[NodeFrame::heartbeat()], start.encoding, &mut start.mark.gzip);
        line.write_now(Write { bytes, mark: start.mark, notes: Vec::new() });
    }
}

/// A query is not refused for the node's load, since its client would ask again over HTTP, on a new connection.
pub async fn open_in_turn<T, F>(serve: &Serve, open: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    loop {
        serve.arrivals().take_turn_to_open().await;
        match open().await {
            Err(problem) if [TOO_BUSY, NO_MEMORY].map(Problem::from).contains(&problem) => {
                sleep(BUSY_PAUSE).await
            }
            outcome => return outcome,
        }
    }
}
