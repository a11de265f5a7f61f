//! Keeps a user who was let in after a promotion from beginning a stream on the old primary, which still has the rows
//! that were deleted before they joined.
//!
//! Only a new connection shows that the database's address has moved. The leader need not make one for a token that was issued
//! before it last did, since that user was let in while this primary was the true one.

use std::sync::atomic::{AtomicU32, Ordering};

use sv_model::Epoch;
use sv_serve::{Refusal, Serve};

use super::term::seconds_since_1970;
use super::tokens::Claims;

/// The issuer's clock may be this far behind the node's.
const SKEW_SECONDS: u32 = 5;

/// The latest time at which the token can have been issued, in seconds since 1970 by this node's clock.
pub fn issued_at(claims: &Claims) -> Option<u32> {
    let claimed = claims["iat"].as_f64().map(|it| (it as u32).saturating_add(SKEW_SECONDS));
    claimed.into_iter().chain([claims.first_seen]).min()
}

/// When this node last had the primary confirmed, in seconds since 1970.
#[derive(Default)]
pub struct PrimaryConfirmed(AtomicU32);

impl PrimaryConfirmed {
    /// [`Serve::pass_source`] for a user who was let in by that time, or perhaps just now.
    pub async fn pass_source(
        &self,
        serve: &Serve,
        epoch: Epoch,
        let_in_at: Option<u32>,
    ) -> Result<(), Refusal> {
        let (now, confirmed) = (seconds_since_1970(), self.0.load(Ordering::Relaxed));
        if let_in_at.is_some_and(|it| it < confirmed.min(now)) {
            return serve.pass_source(epoch).await;
        }
        serve.pass_primary(epoch).await.inspect(|()| self.0.store(now, Ordering::Relaxed))
    }
}
