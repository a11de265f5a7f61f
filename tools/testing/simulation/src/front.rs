//! Stands in for the HTTP layer: a request is admitted by the real rules, and answered without encoding.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use sv_model::{Position, Witness};
use sv_ports::Cursor;
use sv_query::Shape;
use sv_serve::{
    Admitted, Channel, ChannelShape, Event, Feed, Handle, PathChange, Received, Refusal, Rejection,
    Resumption, Serve, ShapeId, Subscription, SyncPage, Update, admit,
};
use tokio::time::{Instant, sleep, timeout_at};

const HEARTBEAT: Duration = Duration::from_millis(1500);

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
            return Ok(Response::Changes(events, through, subscription.witness(through).await?));
        }
    }
}

/// A change to a channel's shapes.
pub enum Edit {
    /// A shape that was a member at the client's last checkpoint is at that position.
    Add {
        id: ShapeId,
        shape: Arc<Shape>,
        offset: Box<Offset>,
        expired_handle: Option<Handle>,
        is_member: bool,
    },
    Remove(ShapeId),
}

/// A shape, and the offset that it was added with.
struct Member(Serve, Arc<Shape>, Box<Offset>);

impl ChannelShape for Member {
    type Error = Rejection;

    fn admit(&self, client: Resumption) -> BoxFuture<'static, Result<Admitted, Rejection>> {
        let (serve, shape) = (self.0.clone(), self.1.clone());
        let offset = client.received.position().unwrap_or_default();
        let witness = self.2.witness.filter(|_| self.2.position == offset);
        Box::pin(async move {
            let shape = &*shape;
            let respond = |subscription: Subscription, handle| async move {
                subscription.confirm(offset, witness).await?;
                Admitted::new(subscription, shape, handle, offset).await
            };
            admit(&serve, shape, &client, respond).await
        })
    }
}

/// A channel that begins with some edits, and goes on until it fails or no more can come.
pub fn channel(
    serve: Option<Serve>,
    first: Vec<Edit>,
    edits: BoxStream<'static, Edit>,
) -> BoxStream<'static, Result<Update<Rejection>, Refusal>> {
    let opened = serve.ok_or(Refusal::Unavailable("starting")).and_then(|it| Ok((Channel::open(&it)?, it)));
    let (channel, serve) = match opened {
        Ok(opened) => opened,
        Err(refusal) => return stream::iter([Err(refusal)]).boxed(),
    };
    let next = |(mut channel, serve, mut edits): (Channel<Member>, Serve, BoxStream<'static, Edit>)| async {
        loop {
            tokio::select! {
                            biased;
                            edit = edits.next() => match edit {
                                None => return Ok(None),
                                Some(Edit::Remove(id)) => channel.remove(id),
                                Some(Edit::Add { id, shape, offset, expired_handle, is_member }) => {
                                    let (received, handle) = (Received::Through(offset.position), Some(offset.handle));
                                    let insert = if is_member { Channel::resume } else { Channel::add };
                                    let client = Resumption { received, handle, expired_handle };
                                    insert(&mut channel, id, Member(serve.clone(), shape, offset), client);
                                }
                            },
                            update = channel.next() => return Ok(Some((update?, (channel, serve, edits)))),
                            () = sleep(HEARTBEAT) => {
            channel.advance_path_changes();
            channel.request_checkpoint();
            }
                        }
        }
    };
    stream::try_unfold((channel, serve, stream::iter(first).chain(edits).boxed()), next).boxed()
}
