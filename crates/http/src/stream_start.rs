//! Keeps a signed stream from beginning before its client had access.
//!
//! Access by a claim or a proxy is granted outside the log, at some time before the request. A node is behind Postgres,
//! so its own position may be from before that, and still have rows that were deleted before the client was let in.

use parking_lot::Mutex;
use sv_model::{Position, SourceHistory};
use sv_serve::{Refusal, Serve, Subscription};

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
