//! Response bodies. A large body is produced a piece at a time, only as fast as its client reads it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use sv_serve::Refusal;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::stream::framer::PIECE_BYTES;
use crate::transport::gzip::{Gzip, WORTH_COMPRESSING_BYTES};

/// The pieces of a streamed body. An error aborts the response, so that the client cannot mistake a part for
/// the whole.
pub type Pieces = BoxStream<'static, Result<Bytes, Refusal>>;

pub enum Body {
    Whole(Bytes),
    Pieces(Pieces),
}

impl Body {
    /// Makes a whole body if there is only one piece, and otherwise a streamed one. Every piece but the last
    /// must be full, so a short first piece is known to be the only one.
    pub async fn from_pieces(mut pieces: Pieces) -> Result<Body, Refusal> {
        let first = pieces.try_next().await?.unwrap_or_default();
        if first.len() < PIECE_BYTES {
            return Ok(Body::Whole(first));
        }
        Ok(Body::Pieces(stream::iter([Ok(first)]).chain(pieces).boxed()))
    }

    pub fn between(self, before: Bytes, after: Bytes) -> Body {
        match self {
            Body::Whole(text) => Body::Whole([before, text, after].concat().into()),
            Body::Pieces(pieces) => Body::Pieces(
                stream::iter([Ok(before)]).chain(pieces).chain(stream::iter([Ok(after)])).boxed(),
            ),
        }
    }

    /// Compresses the body unless it is too small to gain from that. Returns whether it was compressed.
    pub fn gzip(&mut self) -> bool {
        let mut gzip = Gzip::default();
        match self {
            Body::Whole(text) if text.len() >= WORTH_COMPRESSING_BYTES => {
                *text = [gzip.piece(text), gzip.end()].concat().into();
            }
            Body::Pieces(pieces) => {
                let (mut plain, mut gzip) = (std::mem::replace(pieces, stream::empty().boxed()), Some(gzip));
                *pieces = Box::pin(stream::poll_fn(move |cx| {
                    let Some(open) = &mut gzip else { return Poll::Ready(None) };
                    Poll::Ready(match ready!(plain.poll_next_unpin(cx)) {
                        Some(text) => Some(text.map(|text| open.piece_of_body(&text).into())),
                        None => gzip.take().map(|gzip| Ok(gzip.end().into())),
                    })
                }));
            }
            _ => return false,
        }
        true
    }

    /// Keeps `guard` until the last byte has been written to the socket, or abandoned. HTTP/2 can queue a piece
    /// for long after the body itself is gone, so each piece has a share in the guard.
    pub fn holding(self, guard: impl Send + Sync + 'static) -> Body {
        match self {
            Body::Whole(bytes) => Body::Whole(Bytes::from_owner(Guarded { bytes, _guard: guard })),
            Body::Pieces(pieces) => {
                let guard = Arc::new(guard);
                let guarded = move |bytes| Bytes::from_owner(Guarded { bytes, _guard: guard.clone() });
                Body::Pieces(pieces.map_ok(guarded).boxed())
            }
        }
    }

    /// Aborts the body if it is not complete by the deadline.
    pub fn until(self, deadline: Instant) -> Body {
        self.until_idle(deadline, Duration::ZERO)
    }

    /// Aborts the body once the deadline has passed, and its client has taken no piece for `patience`. A body is not
    /// polled while its client does not read, so a task of its own keeps the time, and drops what the body holds.
    pub fn until_idle(self, deadline: Instant, patience: Duration) -> Body {
        self.map_pieces(|pieces| {
            let state = Arc::new(Mutex::new(Some((pieces, deadline))));
            let doomed = Arc::downgrade(&state);
            let mut timer = AbortOnDropHandle::new(tokio::spawn(async move {
                let deadline = || doomed.upgrade()?.lock().as_ref().map(|(_, deadline)| *deadline);
                while let Some(deadline) = deadline().filter(|deadline| *deadline > Instant::now()) {
                    sleep_until(deadline).await;
                }
                if doomed.upgrade().and_then(|state| state.lock().take()).is_some() {
                    metrics::counter!("sharedview_evictions_total", "reason" => "deadline").increment(1);
                }
            }));
            Box::pin(stream::poll_fn(move |cx| match &mut *state.lock() {
                Some((pieces, deadline)) if timer.poll_unpin(cx).is_pending() => {
                    let piece = ready!(pieces.poll_next_unpin(cx));
                    *deadline = (Instant::now() + patience).max(*deadline);
                    Poll::Ready(piece)
                }
                _ => Poll::Ready(Some(Err(Refusal::Unavailable("the response took too long")))),
            }))
        })
    }

    pub fn map_pieces(self, map: impl FnOnce(Pieces) -> Pieces) -> Body {
        match self {
            Body::Whole(_) => self,
            Body::Pieces(pieces) => Body::Pieces(map(pieces)),
        }
    }
}

struct Guarded<Guard> {
    bytes: Bytes,
    _guard: Guard,
}

impl<Guard> AsRef<[u8]> for Guarded<Guard> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Default for Body {
    fn default() -> Body {
        Body::Whole(Bytes::new())
    }
}

impl From<String> for Body {
    fn from(text: String) -> Body {
        Body::Whole(text.into())
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Refusal;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Refusal>>> {
        match self.get_mut() {
            Body::Whole(bytes) if bytes.is_empty() => Poll::Ready(None),
            Body::Whole(bytes) => Poll::Ready(Some(Ok(Frame::data(std::mem::take(bytes))))),
            Body::Pieces(pieces) => pieces.poll_next_unpin(cx).map_ok(Frame::data),
        }
    }

    fn is_end_stream(&self) -> bool {
        matches!(self, Body::Whole(bytes) if bytes.is_empty())
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Body::Whole(bytes) => SizeHint::with_exact(bytes.len() as u64),
            _ => SizeHint::default(),
        }
    }
}
