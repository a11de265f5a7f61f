//! A request, answered by the same calls and rules as in `crates/http/src/shapes.rs`.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use sv_model::{Incarnation, Position};
use sv_ports::Cursor;
use sv_query::Shape;
use sv_serve::{Event, Feed, Identity, Refusal, Serve, Subscription, SyncPage};
use tokio::time::{Instant, timeout_at};

const HEARTBEAT: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Offset {
    pub handle: Identity,
    pub incarnation: Incarnation,
    pub position: Position,
    /// Set within a first sync.
    pub after: Option<Cursor>,
}

pub enum Response {
    Rows(Identity, Position, SyncPage),
    /// Whole transactions, through a position.
    Changes(Vec<Event>, Position),
}

/// A long poll has one response, and server-sent events have several.
pub fn answer(
    serve: Serve,
    shape: Arc<Shape>,
    offset: Option<Offset>,
    responses: usize,
) -> BoxStream<'static, Result<(Incarnation, Response), Refusal>> {
    let start = async move {
        let subscription = admit(&serve, &shape, offset.as_ref()).await?;
        let incarnation = subscription.incarnation();
        let (incarnation, at, after) = match offset {
            Some(Offset { position, after: None, .. }) => {
                let next =
                    move |mut feed| async move { Ok(Some(((incarnation, news(&mut feed).await?), feed))) };
                return Ok(stream::try_unfold(subscription.follow(position), next).take(responses).boxed());
            }
            Some(Offset { incarnation, position, after, .. }) => (incarnation, position, after),
            None => (incarnation, subscription.head(), None),
        };
        let page = subscription.first_sync(at, after).await?;
        Ok::<_, Refusal>(
            stream::iter([Ok((incarnation, Response::Rows(subscription.identity(), at, page)))]).boxed(),
        )
    };
    start.boxed().try_flatten_stream().into_stream().boxed()
}

async fn admit(serve: &Serve, shape: &Shape, offset: Option<&Offset>) -> Result<Subscription, Refusal> {
    let Some(Offset { handle, incarnation, position, .. }) = offset else {
        return serve.subscribe(shape).await;
    };
    serve.retrace(handle.epoch, *incarnation, handle.since.max(*position)).await?;
    let subscription = serve.subscribe(shape).await?;
    match subscription.identity() == *handle && *position >= handle.since {
        true if !subscription.continues(*incarnation, *position) => Err(Refusal::Refetch("restored")),
        true => Ok(subscription),
        false => Err(Refusal::Refetch("shape_changed")),
    }
}

async fn news(feed: &mut Feed) -> Result<Response, Refusal> {
    let (deadline, mut events) = (Instant::now() + HEARTBEAT, Vec::new());
    loop {
        // Giving up on `next` at any moment is part of what is tested.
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
