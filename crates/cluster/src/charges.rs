//! Carries the charges on a read's [`Tab`] from a store node to the reader.
//!
//! They are replies to the read's call. Each is sent as it is made, before or after the answer. The call stays open
//! until the read's last fill has ended, and the reader's node listens to its end even if the read has been given up.
//! A call that does not reach its end may have lost some charges, so it forfeits the tab's deposit.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{maybe_done, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use sv_ports::Tab;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::wire::{NodeReply, NodeRequest};
use crate::{Replies, Unreachable};

/// A call that has been given up is closed after this long, in case its node is stuck.
const LISTENING_TIME: Duration = Duration::from_secs(3600);

/// Returns the answer to a request, with its charges if it is a read that has a tab.
pub(crate) fn with_answer<T: Send + 'static, Answer: Future<Output = T> + Send + 'static>(
    mut request: NodeRequest,
    answer: impl FnOnce(NodeRequest) -> Answer,
    encode: fn(NodeReply) -> T,
) -> BoxStream<'static, T> {
    let Some(tab) = request.tab() else { return answer(request).into_stream().boxed() };
    let mut charges;
    (*tab, charges) = Tab::open();
    let (mut answer, mut is_answered) = (Box::pin(maybe_done(in_a_task(answer(request)))), false);
    let replies = stream::poll_fn(move |context| {
        let is_ready = !is_answered && answer.as_mut().poll(context).is_ready();
        match charges.poll_next_unpin(context) {
            Poll::Ready(Some(bytes)) => Poll::Ready(Some(encode(NodeReply::Charge(bytes)))),
            _ if is_ready => {
                is_answered = true;
                Poll::Ready(answer.as_mut().take_output())
            }
            Poll::Ready(None) if is_answered => Poll::Ready(None),
            _ => Poll::Pending,
        }
    });
    replies.boxed()
}

/// The read must go on while a charge waits for the connection, since it may hold a turn. It ends if it is dropped.
async fn in_a_task<T: Send + 'static>(read: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = JoinSet::new();
    task.spawn(read);
    match task.join_next().await {
        Some(Ok(answer)) => answer,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        _ => std::future::pending().await,
    }
}

/// Takes the charges out of a call's replies.
pub(crate) fn collect(replies: Replies, tab: Tab) -> Replies {
    let unsettled = tab.clone();
    let others = replies.try_filter_map(move |reply| {
        let NodeReply::Charge(bytes) = reply else { return ready(Ok(Some(reply))) };
        tab.charge(bytes);
        ready(Ok(None))
    });
    HeardOut(Some(Unsettled { replies: others.boxed(), tab: Some(unsettled) }.boxed())).boxed()
}

/// Replies that forfeit their tab's deposit if they fail or are dropped before their end.
struct Unsettled {
    replies: Replies,
    tab: Option<Tab>,
}

impl Stream for Unsettled {
    type Item = Result<NodeReply, Unreachable>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let next = self.replies.poll_next_unpin(context);
        self.tab.take_if(|_| matches!(next, Poll::Ready(None)));
        next
    }
}

impl Drop for Unsettled {
    fn drop(&mut self) {
        self.tab.iter().for_each(Tab::forfeit);
    }
}

/// Replies that a task goes on reading once they have been dropped. They are `None` after their end, or an error.
struct HeardOut(Option<Replies>);

impl Stream for HeardOut {
    type Item = Result<NodeReply, Unreachable>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let next = self.0.as_mut().map_or(Poll::Ready(None), |replies| replies.poll_next_unpin(context));
        if matches!(next, Poll::Ready(None | Some(Err(_)))) {
            self.0 = None;
        }
        next
    }
}

impl Drop for HeardOut {
    fn drop(&mut self) {
        if let (Some(replies), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(async { timeout(LISTENING_TIME, replies.try_for_each(|_| ready(Ok(())))).await });
        }
    }
}
