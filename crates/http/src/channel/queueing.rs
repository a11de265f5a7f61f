//! How a channel, and each query that it opens, waits in its worker's [queue](sv_serve::Arrivals).

use std::pin::pin;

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

/// A new query takes as many places as this many that resume, since it also holds memory for its page.
pub const OPENING_PLACES: usize = 2;

/// Sends heartbeats meanwhile, since a client that gave up would only join the queue again. A channel whose queries are all
/// new needs no ticket, as each of those gets its own.
pub async fn take_turn(serve: &Serve, start: &mut ChannelStart, line: &Line) -> Option<Ticket> {
    let resuming = start.entries.iter().filter(|it| it.start.offset != Offset::Start).count();
    let mut turn = pin!(serve.arrivals().enter(Need::Resume, Some(resuming).filter(|it| *it > 0)?));
    loop {
        // The client has had some silence before, and will have more before its first checkpoint.
        if let Ok(ticket) = timeout(start.heartbeat / 2, &mut turn).await {
            return Some(ticket);
        }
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
        serve.hears_log()?;
        let mut ticket = serve.arrivals().enter(Need::Opening, OPENING_PLACES).await;
        match ticket.run(pin!(open())).await {
            Err(problem) if problem == NO_MEMORY.into() => {}
            outcome => return outcome,
        }
    }
}

/// Runs the work in the ticket's steps, if there is one.
pub async fn under<F: Future>(ticket: &mut Option<Box<Ticket>>, work: F) -> F::Output {
    match ticket {
        Some(ticket) => ticket.run(work).await,
        None => work.await,
    }
}
