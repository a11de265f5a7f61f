//! Carries the charges on a read's [`Tab`] from a store node to the reader.
//!
//! They are replies to the read's call. Each is sent as it is made, before or after the answer. The call stays open
//! until the read's last fill has ended, and the reader's node listens to its end even if the read has been given up.
//! A call that does not reach its end may have lost some charges, so it forfeits the tab's deposit.
//!
//! So a reader cannot cancel such a read by closing its call. It *withdraws* the read in a second call instead.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{join, maybe_done, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sv_ports::{Outage, Page, Read, StoreError, Tab};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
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
    let (own, mut charges) = Tab::open();
    tab.call = std::mem::replace(tab, own).call;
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

/// The reads that a store node is answering and that can be withdrawn, by their calls.
#[derive(Default)]
pub(crate) struct OpenReads(Mutex<BTreeMap<u64, oneshot::Sender<()>>>);

impl OpenReads {
    pub async fn unless_withdrawn<Answer: Future<Output = Result<Page, StoreError>>>(
        &self,
        read: Read,
        answer: impl FnOnce(Read) -> Answer,
    ) -> Result<Page, StoreError> {
        struct Open<'a>(&'a OpenReads, u64);
        impl Drop for Open<'_> {
            fn drop(&mut self) {
                self.0.withdraw(self.1);
            }
        }
        let Some(call) = read.tab.as_ref().and_then(|tab| tab.call) else { return answer(read).await };
        let ((is_wanted, withdrawn), _open) = (oneshot::channel(), Open(self, call));
        self.0.lock().insert(call, is_wanted);
        tokio::select! {
            biased;
            _ = withdrawn => Err(Outage::Abandoned.into()),
            page = answer(read) => page,
        }
    }

    pub fn withdraw(&self, call: u64) {
        self.0.lock().remove(&call);
    }
}

/// Makes the call that withdraws a read.
type Withdraw = Box<dyn FnOnce() -> Replies + Send>;

/// Takes the charges out of a call's replies.
pub(crate) fn collect(replies: Replies, tab: Tab, withdraw: Withdraw) -> Replies {
    let unsettled = tab.clone();
    let others = replies.try_filter_map(move |reply| {
        let NodeReply::Charge(bytes) = reply else { return ready(Ok(Some(reply))) };
        tab.charge(bytes);
        ready(Ok(None))
    });
    HeardOut(Some(Unsettled { replies: others.boxed(), tab: Some(unsettled) }.boxed()), Some(withdraw))
        .boxed()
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
/// The second field is `None` once the read has been answered.
struct HeardOut(Option<Replies>, Option<Withdraw>);

impl Stream for HeardOut {
    type Item = Result<NodeReply, Unreachable>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let next = self.0.as_mut().map_or(Poll::Ready(None), |replies| replies.poll_next_unpin(context));
        if matches!(next, Poll::Ready(None | Some(Err(_)))) {
            self.0 = None;
        }
        self.1.take_if(|_| next.is_ready());
        next
    }
}

impl Drop for HeardOut {
    fn drop(&mut self) {
        if let (Some(replies), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            let withdrawal =
                self.1.take().map_or_else(|| stream::empty().boxed(), |withdraw| withdraw()).count();
            let charges = replies.try_for_each(|_| ready(Ok(())));
            runtime.spawn(async { timeout(LISTENING_TIME, join(charges, withdrawal)).await });
        }
    }
}
