//! How a channel, and each query that it opens, waits in its worker's [queue](sv_serve::Arrivals).

use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sv_serve::{Need, Serve, Ticket};
use tokio::time::timeout;

use super::encoding::encode;
use super::frames::NodeFrame;
use crate::link::line::Line;
use crate::link::messages::Write;
use crate::link::orders::ChannelStart;
use crate::pages::NO_MEMORY;
use crate::stream::offset::Offset;
use crate::transport::problem::Problem;

/// Sends heartbeats meanwhile, since a client that gave up would only join the queue again. A channel that the worker has asked
/// for has its ticket already. One whose queries are all new needs none, as each of those gets its own.
pub async fn take_turn(
    serve: &Serve,
    (start, ticket): (&mut ChannelStart, Option<Box<Ticket>>),
    line: &Line,
) -> Option<Box<Ticket>> {
    let resuming = start.entries.iter().filter(|it| it.start.offset != Offset::Start).count();
    let mut ticket =
        ticket.or_else(|| (resuming > 0).then(|| serve.arrivals().queue(Need::Resume, resuming).into()))?;
    // The client has had some silence before, and will have more before its first checkpoint.
    while timeout(start.heartbeat / 2, ticket.await_step()).await.is_err() {
        let bytes = encode(&[NodeFrame::heartbeat()], start.encoding, &mut start.mark.gzip);
        line.write_now(Write { bytes, mark: start.mark, notes: Vec::new() });
    }
    Some(ticket)
}

/// A query is not refused for the node's load, since its client would ask again over HTTP, on a new connection.
pub async fn open_in_turn<T, F>(serve: &Serve, open: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let opening = async {
        loop {
            let mut ticket = serve.arrivals().enter(Need::Opening, 1).await;
            match ticket.run(pin!(open())).await {
                Err(problem) if problem == NO_MEMORY.into() => {}
                outcome => return outcome,
            }
        }
    };
    // Each poll takes a step of the queue. This has a waker of its own, so the channel's other news does not poll it.
    FuturesUnordered::from_iter([opening]).next().await.expect("it has one")
}
