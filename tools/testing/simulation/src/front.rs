//! Stands in for Electric's protocol: a request is admitted by the real rules, and answered without encoding.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use sv_model::{Position, Witness};
use sv_ports::Cursor;
use sv_query::Shape;
use sv_serve::{
    Event, Feed, Handle, PathChange, Received, Refusal, Rejection, Resumption, Serve, Subscription, SyncPage,
    admit,
};
use tokio::time::{Instant, timeout_at};

use crate::cpu;

pub const HEARTBEAT: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Offset {
    pub handle: Handle,
    pub position: Position,
    pub witness: Option<Witness>,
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
    Rows(Position, Option<Witness>, SyncPage),
    /// The events of whole transactions, and the position that they reach.
    Changes(Vec<Event>, Position, Option<Witness>),
}

pub type Responses<E> = BoxStream<'static, Result<(Handle, Response), E>>;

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
        let respond = |subscription, handle| {
            respond(&serve, &shape, subscription, (handle, client.expired_handle), offset.clone())
        };
        Ok(admit(&serve, &shape, &client, respond).await?.take(responses).err_into())
    };
    start.boxed().try_flatten_stream().into_stream().boxed()
}

/// The first page of the first sync that gave the offset, for which a client has the handle and the position.
pub fn first_page_again(serve: Serve, shape: Arc<Shape>, offset: Offset) -> Responses<Rejection> {
    let Offset { handle, position: at, .. } = offset;
    let received = Received::Pages { at, order: handle.order() };
    let client = Resumption { received, handle: Some(handle), expired_handle: None };
    let respond = move |subscription: Subscription, handle| async move {
        Ok((handle, page(&subscription, at, None).await?))
    };
    async move { admit(&serve, &shape, &client, respond).await }.into_stream().boxed()
}

/// As over HTTP, the first response is ready before the request counts as answered.
async fn respond(
    serve: &Serve,
    shape: &Shape,
    subscription: Subscription,
    (handle, expired): (Handle, Option<Handle>),
    offset: Option<Offset>,
) -> Result<Responses<Refusal>, Refusal> {
    if let Some(offset) = &offset {
        subscription.confirm(offset.position, offset.witness).await?;
    }
    let (at, after) = match offset {
        Some(Offset { position, after: None, .. }) => {
            subscription.keep_shape(shape);
            let mut feed = subscription.follow(position);
            let first = (handle, news(&subscription, &mut feed).await?);
            let next = move |(serve, mut feed, mut handle, mut change): (Serve, Feed, Handle, PathChange)| {
                let subscription = subscription.clone();
                async move {
                    change.advance(&serve, &mut feed, &mut handle, expired);
                    Ok(Some(((handle, news(&subscription, &mut feed).await?), (serve, feed, handle, change))))
                }
            };
            let rest = stream::try_unfold((serve.clone(), feed, handle, PathChange::default()), next);
            return Ok(stream::iter([Ok(first)]).chain(rest).boxed());
        }
        Some(Offset { position, after, .. }) => (position, after),
        None => {
            serve.between_transactions().await?;
            (subscription.head(), None)
        }
    };
    Ok(stream::iter([Ok((handle, page(&subscription, at, after).await?))]).boxed())
}

async fn page(subscription: &Subscription, at: Position, after: Option<Cursor>) -> Result<Response, Refusal> {
    let page = subscription.first_sync(at, after).await?;
    cpu::charge_write(page.rows.len());
    Ok(Response::Rows(at, subscription.witness(at).await?, page))
}

async fn news(subscription: &Subscription, feed: &mut Feed) -> Result<Response, Refusal> {
    let (deadline, mut events) = (Instant::now() + HEARTBEAT, Vec::new());
    loop {
        // This cancels `next` at arbitrary moments on purpose, since that must lose nothing.
        let chunk = match timeout_at(deadline, feed.next()).await {
            Ok(chunk) => chunk?,
            Err(_) => feed.now().await?,
        };
        events.extend_from_slice(&chunk.events);
        if let Some(through) = chunk.through.filter(|_| !events.is_empty() || Instant::now() >= deadline) {
            cpu::charge_write(events.len());
            return Ok(Response::Changes(events, through, subscription.witness(through).await?));
        }
    }
}
