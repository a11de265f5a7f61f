//! Keeps a signed stream from beginning before its client had access.
//!
//! Access by a claim or a proxy is granted outside the log, at some time before the request. A node is behind Postgres,
//! so its own position may be from before that, and still have rows that were deleted before the client was let in.

use parking_lot::Mutex;
use sv_model::{Position, SourceHistory};
use sv_serve::{Operation, Refusal, Serve, Subscription};

/// A position that Postgres had not passed when a user's latest token was issued.
#[derive(Default)]
pub struct TokenStart(Mutex<Option<(ClaimsId, SourceHistory, Position)>>);

/// A keyed hash of all of a token's claims.
#[derive(Clone, Copy, PartialEq)]
pub struct ClaimsId(pub u64);

/// Waits until the subscription's head has all that Postgres had committed when the client was given access. A token was
/// issued before it was first seen, so only its first stream asks Postgres. A proxy decides anew for each request.
pub async fn await_access(
    serve: &Serve,
    subscription: &Subscription,
    token: Option<(&TokenStart, ClaimsId)>,
) -> Result<(), Refusal> {
    let history = subscription.history();
    if let Some((start, claims)) = token
        && let Some((known_claims, known_history, position)) = { *start.0.lock() }
        && (known_claims, known_history) == (claims, history)
        && position <= subscription.head()
    {
        return Ok(());
    }
    Box::pin(serve.pass_source(history.epoch)).await?;
    if let Some((start, claims)) = token {
        *start.0.lock() = Some((claims, history, subscription.head()));
    }
    Ok(())
}

/// Orders a refetch unless the shape has only gained rows since the offset. Its past then has nothing that a first sync
/// would not give, so it may be read without proof of access at the time.
pub async fn require_only_inserts(
    serve: &Serve,
    subscription: &Subscription,
    offset: Position,
) -> Result<(), Refusal> {
    await_access(serve, subscription, None).await?;
    let mut feed = subscription.follow(offset);
    loop {
        let chunk = feed.next().await?;
        if chunk.events.iter().any(|event| event.operation != Operation::Insert) {
            return Err(Refusal::Refetch("unknown_handle"));
        } else if chunk.current {
            return Ok(());
        }
    }
}
