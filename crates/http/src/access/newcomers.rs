//! Keeps a user who was let in after a promotion from beginning a stream on the old primary, which still has the rows
//! that were deleted before they joined.
//!
//! Only a new connection shows that the database's address has moved. The leader need not make one for a token that was issued
//! before it last did, since that user was let in while this primary was the true one.

use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use sv_model::{Epoch, Incarnation, Position};
use sv_serve::{Refusal, Serve};
use tokio::time::Instant;

use super::term::seconds_since_1970;
use super::tokens::Claims;

/// A token may be this much younger than it says. Some issuers put `iat` five minutes back, for readers whose clocks are slow.
const BACKDATING_SECONDS: u32 = 360;

/// The latest time at which the token can have been issued, in seconds since 1970 by this node's clock.
pub fn issued_at(claims: &Claims) -> Option<u32> {
    let claimed = claims["iat"].as_f64().map(|it| (it as u32).saturating_add(BACKDATING_SECONDS));
    claimed.into_iter().chain([claims.first_seen]).min()
}

/// A wait for the source that has ended, and where it left a worker.
#[derive(Clone, Copy)]
struct Pass {
    began: Instant,
    epoch: Epoch,
    incarnation: Incarnation,
    position: Position,
}

/// When a new stream was asked for, and the wait for the source that it has had since, if any.
#[derive(Clone, Copy)]
pub struct Asking(Instant, Option<Pass>);

impl Asking {
    pub fn since(asked: Instant) -> Asking {
        Asking(asked, None)
    }
}

#[derive(Default)]
pub struct PrimaryConfirmed {
    /// When this node last had the primary confirmed, in seconds since 1970.
    at: AtomicU32,
    /// The latest pass of any kind, and the latest that confirmed the primary.
    passes: Mutex<[Option<Pass>; 2]>,
}

impl PrimaryConfirmed {
    /// [`Serve::pass_source`] for a user who was let in by that time, or perhaps just now.
    ///
    /// Any pass will do that began after the request was `asked`. A user's requests take turns, and each would otherwise wait
    /// for a reading of its own.
    pub async fn pass_source(
        &self,
        serve: &Serve,
        epoch: Epoch,
        (let_in_at, Asking(asked, own)): (Option<u32>, Asking),
    ) -> Result<Asking, Refusal> {
        let (now, began, incarnation) =
            (seconds_since_1970(), Instant::now(), || serve.catalog().lineage.current());
        let is_new = let_in_at.is_none_or(|it| it >= self.at.load(Ordering::Relaxed).min(now));
        let earlier = own.or_else(|| self.passes.lock()[usize::from(is_new)].filter(|it| asked < it.began));
        if let Some(pass) = earlier.filter(|it| it.epoch == epoch)
            && pass.incarnation == incarnation()
            && serve.reach(epoch, pass.position).await.is_ok()
            && pass.incarnation == incarnation()
        {
            return Ok(Asking(asked, Some(pass)));
        }
        let before = incarnation();
        if is_new {
            serve.pass_primary(epoch).await?;
            self.at.store(now, Ordering::Relaxed);
        } else {
            serve.pass_source(epoch).await?;
        }
        let pass = Pass { began, epoch, incarnation: before, position: serve.frontier() };
        let pass = ((serve.epoch(), incarnation()) == (Some(epoch), before)).then_some(pass);
        if pass.is_some() {
            self.passes.lock()[..=usize::from(is_new)].fill(pass);
        }
        Ok(Asking(asked, pass))
    }
}
