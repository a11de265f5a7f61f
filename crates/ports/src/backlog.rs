//! Joins the batches that a reader of the log has waiting. Each batch has a cost of its own, so a reader that took its
//! backlog one batch at a time might never gain on the log.

use std::pin::Pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{BoxStream, Peekable};
use sv_model::Batch;

use crate::log::LogEvent;

/// At most this many batches are applied as one.
const MOST_BATCHES: usize = 256;

/// Adds the batches that are already waiting, up to about `limit_bytes`.
pub fn with_backlog(
    mut batch: Arc<Batch>,
    events: &mut Peekable<BoxStream<'static, LogEvent>>,
    limit_bytes: usize,
) -> Arc<Batch> {
    let is_plain = |batch: &Batch| batch.transactions.iter().all(|it| it.catalog.is_none());
    let (mut bytes, most) = (batch.bytes(), if is_plain(&batch) { MOST_BATCHES } else { 1 });
    for _ in 1..most {
        let continues = |event: &LogEvent| match event {
            LogEvent::Batch(next) => (next.epoch, next.from) == (batch.epoch, batch.to) && is_plain(next),
            LogEvent::Start(_) => false,
        };
        if !batch.to.is_whole() || bytes >= limit_bytes {
            break;
        }
        let Some(Some(event)) = Pin::new(&mut *events).next_if(continues).now_or_never() else { break };
        let LogEvent::Batch(next) = event else { unreachable!("only a batch continues another") };
        bytes += next.bytes();
        let joined = Arc::make_mut(&mut batch);
        joined.transactions.extend_from_slice(&next.transactions);
        joined.to = next.to;
    }
    batch
}
