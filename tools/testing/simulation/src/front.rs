//! Stands in for the HTTP layer: a request is admitted by the real rules, and answered without encoding.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use sv_model::Position;
use sv_ports::Cursor;
use sv_query::Shape;
use sv_serve::{
    Event, Feed, Handle, Received, Refusal, Rejection, Resumption, Serve, Subscription, SyncPage, admit,
};
use tokio::time::{Instant, timeout_at};

const HEARTBEAT: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Offset {
    pub handle: Handle,
    pub position: Position,
    /// Where the next page begins, while a first sync is unfinished.
    pub after: Option<Cursor>,
}

/// What a client remembers of its last refetch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refetched {
    pub expired_handle: Option<Handle>,
    pub next_handle: Option<Handle>,
}

pub enum Response {
    Rows(Position, SyncPage),
    /// The events of whole transactions, and the position that they reach.
    Changes(Vec<Event>, Position),
}

type Responses<E> = BoxStream<'static, Result<(Handle, Response), E>>;

/// A long poll has one response, and server-sent events have several.
pub fn answer(
    serve: Serve,
    shape: Arc<Shape>,
    offset: Option<Offset>,
    refetched: Refetched,
    responses: usize,
) -> Responses<Rejection> {
    let received = match &offset {
        None => Received::Nothing,
        Some(Offset { position, after: None, .. }) => Received::Through(*position),
        Some(Offset { position, handle, .. }) => Received::Pages { at: *position, order: handle.order() },
    };
    let handle = offset.as_ref().map(|offset| offset.handle).or(refetched.next_handle);
    let client = Resumption { received, handle, expired_handle: refetched.expired_handle };
    let start = async move {
        let respond = |subscription, handle| respond(&serve, subscription, handle, offset.clone());
        Ok(admit(&serve, &shape, &client, respond).await?.take(responses).err_into())
    };
    start.boxed().try_flatten_stream().into_stream().boxed()
}

/// As over HTTP, the first response is ready before the request counts as answered.
async fn respond(
    serve: &Serve,
    subscription: Subscription,
    handle: Handle,
    offset: Option<Offset>,
) -> Result<Responses<Refusal>, Refusal> {
    let (at, after) = match offset {
        Some(Offset { position, after: None, .. }) => {
            let mut feed = subscription.follow(position);
            let first = (handle, news(&mut feed).await?);
            let next = move |mut feed| async move { Ok(Some(((handle, news(&mut feed).await?), feed))) };
            return Ok(stream::iter([Ok(first)]).chain(stream::try_unfold(feed, next)).boxed());
        }
        Some(Offset { position, after, .. }) => (position, after),
        None => {
            serve.between_transactions().await?;
            (subscription.head(), None)
        }
    };
    let page = subscription.first_sync(at, after).await?;
    Ok(stream::iter([Ok((handle, Response::Rows(at, page)))]).boxed())
}

async fn news(feed: &mut Feed) -> Result<Response, Refusal> {
    let (deadline, mut events) = (Instant::now() + HEARTBEAT, Vec::new());
    loop {
        // This cancels `next` at arbitrary moments on purpose, since that must lose nothing.
        let chunk = match timeout_at(deadline, feed.next()).await {
            Ok(chunk) => chunk?,
            Err(_) => feed.now().await?,
        };
        events.extend_from_slice(&chunk.events);
        if let Some(through) = chunk.through.filter(|_| !events.is_empty() || Instant::now() >= deadline) {
            return Ok(Response::Changes(events, through));
        }
    }
}
