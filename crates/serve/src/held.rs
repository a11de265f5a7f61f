//! A reader that is behind: it has a hold, and its subscription is covered from there.

use sv_log::Position;
use sv_query::EvalError;
use sv_views::{Cover, Hold, Reader, UNCOVERED};

use crate::state::State;
use crate::{Refusal, Subscription};

/// Rows are decided this many at a time, since the follower may be waiting for the lock.
pub(crate) const SLICE: usize = 256;

pub(crate) struct Held<'a> {
    subscription: &'a Subscription,
    hold: Hold,
}

pub(crate) enum Stop {
    /// The lease ran out. The views can be extended backwards again from the store.
    CutLoose,
    Refused(Refusal),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Stop {
        Stop::Refused(refusal)
    }
}

/// Runs a reader again if it is cut loose.
pub(crate) async fn persist<T, F: Future<Output = Result<T, Stop>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Refusal> {
    for _ in 0..3 {
        match attempt().await {
            Ok(done) => return Ok(done),
            Err(Stop::Refused(refusal)) => return Err(refusal),
            Err(Stop::CutLoose) => {}
        }
    }
    Err(Refusal::unavailable("the store is too slow"))
}

impl Subscription {
    /// Holds a position and loads every view that the subscription reaches from there on. In the same step
    /// that finds it covered it joins routing, so that nothing falls between pulling and being pushed to.
    pub(crate) async fn hold(&self, position: Position) -> Result<(Held<'_>, Cover), Stop> {
        let (node, shared) = (&self.node, &self.shared);
        if position < shared.identity.since {
            return Err(Refusal::Refetch("schema").into());
        }
        node.pass(shared.identity.epoch, position).await?;
        let held = Held { subscription: self, hold: node.state.write().views.hold(position) };
        loop {
            let loads = {
                let state = &mut *node.state.write();
                held.reader(state)?;
                if state.mid_transaction {
                    None
                } else {
                    match state.views.cover(&shared.plan, &shared.params, position) {
                        Ok(cover) => {
                            state.go_live(shared.id);
                            return Ok((held, cover));
                        }
                        Err(missing) => Some(state.load(node, position, missing)),
                    }
                }
            };
            match loads {
                Some(loads) => loads.await?,
                None => node.between_transactions().await?,
            }
        }
    }
}

impl Held<'_> {
    fn reader<'a>(&'a self, state: &'a State) -> Result<Reader<'a>, Stop> {
        let shared = &self.subscription.shared;
        if let Some(ended) = &shared.tail.lock().ended {
            return Err(Stop::Refused((**ended).clone()));
        }
        state.views.held(self.hold, &shared.plan, &shared.params).ok_or(Stop::CutLoose)
    }

    pub fn read<T>(&self, read: impl FnOnce(Reader<'_>) -> Result<T, EvalError>) -> Result<T, Stop> {
        read(self.reader(&self.subscription.node.state.read())?).map_err(|error| match error {
            UNCOVERED => Stop::CutLoose,
            error => Refusal::invalid("where", format!("the filter fails on a row: {error}")).into(),
        })
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.subscription.node.state.write().views.release(self.hold);
    }
}
