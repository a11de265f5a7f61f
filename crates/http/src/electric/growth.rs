//! Lets a window grow without sending its rows again.
//!
//! At one position, a window's rows are the first rows of every larger one. So a client that has the smaller window at
//! some position is sent the larger one's first sync at that position, less its start. No node remembers anything for it.

use std::num::NonZeroU32;
use std::time::Duration;

use sv_model::Position;
use sv_query::{Shape, Window};
use sv_serve::{Handle, Refusal, Serve, Subscription, admit};
use tokio::time::timeout;

use super::request::{Continuation, Mode};
use crate::access::crossing::LAPSED;
use crate::access::holder::Holder;
use crate::access::warrant::Grant;
use crate::admission::{Admission, confirm};
use crate::stream::framer::Dialect;
use crate::stream::offset::Offset;
use crate::transport::problem::Problem;

/// A refetch is likely to be quicker than reading for longer, to see whether a window changed within a lapse.
const LAPSE_PATIENCE: Duration = Duration::from_secs(1);

/// A window that a client has been shown to hold.
pub struct SmallerWindow {
    pub limit: NonZeroU32,
    pub at: Position,
    handle: Handle,
}

impl SmallerWindow {
    /// The request's handle and offset must be good for the shape with that limit, by all the rules of a resume. So the
    /// larger window begins no earlier than the client's own stream did.
    pub async fn admit(
        admission: &Admission,
        (shape, limit): (&Shape, NonZeroU32),
        continuation: &Continuation,
        grant: Option<&Grant>,
    ) -> Result<SmallerWindow, Problem> {
        let is_plain = continuation.dialect() == Dialect::default();
        let (Some(window), &Offset::Through(at), Mode::CatchUp, true) = (
            shape.window.clone().filter(|it| it.limit > limit),
            &continuation.offset,
            continuation.mode,
            is_plain,
        ) else {
            let advice =
                "send it with a larger `limit`, the smaller window's `handle` and `offset`, and no `live`";
            return Err(Problem::invalid("grows_from", advice));
        };
        // The limit of a named shape or a proxy is a permission, which the client may not have had at its offset.
        if continuation.holder.is_some() && shape.narrowing.is_none() {
            return Err(Refusal::Refetch("other_query").into());
        }
        let smaller = Shape { window: Some(Window { limit, ..window }), ..shape.clone() };
        let check = |subscription: Subscription, handle| async move {
            let access = (continuation.holder.as_ref(), grant);
            let handle =
                admission.check_offset(&subscription, (handle, &continuation.offset), access).await?;
            confirm(&subscription, at, continuation.witness).await.map(|()| handle)
        };
        let handle = admit(&admission.serve, &smaller, &continuation.resumption(), check).await?;
        Ok(SmallerWindow { limit, at, handle })
    }

    /// Orders a refetch unless the larger window is of the same history and schema, and can be read at the position.
    pub async fn larger(
        &self,
        serve: &Serve,
        (shape, holder): (&Shape, Option<&Holder>),
        (best, handle): (Subscription, Handle),
    ) -> Result<(Subscription, Handle), Refusal> {
        let larger = self.handle.grow_into(serve, (shape, best), self.at).await?;
        // The smaller window's changes do not say what the larger one held during a lapse of access.
        if let Some(seal) = self.handle.seal.filter(|seal| self.at < seal.lapse_end) {
            timeout(LAPSE_PATIENCE, check_unchanged(&larger, self.at, seal.lapse_end))
                .await
                .map_err(|_| LAPSED)??;
        }
        let handle = Handle { paths: larger.paths(), seal: None, ..handle };
        Ok((larger, holder.map_or(handle, |holder| holder.seal_grown(handle, self.at, self.handle))))
    }
}

async fn check_unchanged(window: &Subscription, from: Position, through: Position) -> Result<(), Refusal> {
    let mut feed = window.follow(from);
    loop {
        let chunk = feed.next().await?;
        if chunk.events.first().is_some_and(|event| event.candidate.position <= through) {
            return Err(LAPSED);
        } else if !chunk.events.is_empty() || chunk.through >= Some(through) {
            return Ok(());
        }
    }
}
