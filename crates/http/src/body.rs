//! Response bodies. A large one is made a piece at a time, as fast as its client reads it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hyper::body::{Frame, SizeHint};
use sv_serve::Refusal;

use crate::framer::PIECE_BYTES;
use crate::gzip::{Gzip, WORTH_COMPRESSING_BYTES};

/// An error aborts the response, so that the client cannot take what it has for the whole.
pub type Pieces = BoxStream<'static, Result<Bytes, Refusal>>;

pub enum Body {
    Whole(Bytes),
    Pieces(Pieces),
}

impl Body {
    /// All pieces but the last must be full, so that a short first one is known to be the only one.
    pub async fn from_pieces(mut pieces: Pieces) -> Result<Body, Refusal> {
        let first = pieces.try_next().await?.unwrap_or_default();
        if first.len() < PIECE_BYTES {
            return Ok(Body::Whole(first));
        }
        Ok(Body::Pieces(stream::iter([Ok(first)]).chain(pieces).boxed()))
    }

    /// Compresses the body if it is worth it, and says whether it was.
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
                        Some(text) => Some(text.map(|text| open.piece(&text).into())),
                        None => gzip.take().map(|gzip| Ok(gzip.end().into())),
                    })
                }));
            }
            _ => return false,
        }
        true
    }

    /// Keeps `guard` until the body has been made or abandoned.
    pub fn holding(self, guard: impl Send + 'static) -> Body {
        self.map_pieces(|pieces| pieces.inspect(move |_| _ = &guard).boxed())
    }

    pub fn map_pieces(self, map: impl FnOnce(Pieces) -> Pieces) -> Body {
        match self {
            Body::Whole(_) => self,
            Body::Pieces(pieces) => Body::Pieces(map(pieces)),
        }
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
