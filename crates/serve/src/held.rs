//! A reader that is behind: it has a hold, and its subscription is covered from there.

use std::ops::ControlFlow;
use std::time::Duration;

use sv_engine::{Cover, Hold, Reader, UNCOVERED};
use sv_model::Position;
use sv_ports::{Outage, StoreError};
use sv_query::EvalError;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::node::{Node, turn};
use crate::state::State;
use crate::{Refusal, Subscription};

/// How long one reader may keep the node's lock, or its thread. A filter can be arbitrarily costly.
pub(crate) const TURN: Duration = Duration::from_micros(500);

/// Each level of nesting takes two, to load and to extend, and a value that enters meanwhile takes more.
const LOAD_ROUNDS: usize = 64;

pub(crate) struct Held<'a> {
    subscription: &'a Subscription,
    hold: Hold,
    started: Instant,
}

#[derive(Clone)]
pub(crate) enum Stop {
    /// The lease ran out. The views can be extended backwards again from the store.
    CutLoose,
    StoreAway(Outage),
    Refused(Refusal),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Stop {
        Stop::Refused(refusal)
    }
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Stop {
        match error {
            StoreError::TooOld => Refusal::Refetch("retention").into(),
            StoreError::Invalid(message) => Refusal::invalid("where", message).into(),
            StoreError::Unavailable(reason) => Stop::StoreAway(reason),
            StoreError::Awaited => {
                Refusal::unavailable("a store node that may have that history is away").into()
            }
        }
    }
}

/// Runs a reader again if it is cut loose. For a client that has been live here it also waits for the store,
/// unless another node might reach it: the client would only take the same work there, and its views too.
pub(crate) async fn persist<T, F: Future<Output = Result<T, Stop>>>(
    node: &Node,
    was_live: bool,
    attempt: impl Fn() -> F,
) -> Result<T, Refusal> {
    let (began, mut leases) = (Instant::now(), 0);
    while leases < 3 {
        match attempt().await {
            Ok(done) => return Ok(done),
            Err(Stop::Refused(refusal)) => return Err(refusal),
            Err(Stop::CutLoose) => leases += 1,
            Err(Stop::StoreAway(reason)) => {
                let is_patient = was_live && began.elapsed() / 2 < node.config.lease;
                if !is_patient || node.out_of_reach.get(node.store.is_out_of_reach()).await {
                    return Err(reason.into());
                }
            }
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
        let mut held = self.take_hold(position);
        for _ in 0..LOAD_ROUNDS {
            let loads = {
                let state = &mut *node.state.write();
                held.reader(state)?;
                match (!state.mid_transaction)
                    .then(|| state.views.cover(&shared.plan, &shared.params, position))
                {
                    Some(Ok(cover)) => {
                        state.go_live(shared.id);
                        return Ok((held, cover));
                    }
                    Some(Err(missing)) => {
                        Some(state.load(self, position, state.priority(shared, position), missing))
                    }
                    None => None,
                }
            };
            match loads {
                Some(loads) => held.renewing_during(loads).await?,
                None => node.between_transactions().await?,
            }
            // Progress renews the lease.
            held = self.take_hold(position);
        }
        Err(Stop::CutLoose)
    }

    fn take_hold(&self, position: Position) -> Held<'_> {
        Held {
            subscription: self,
            hold: self.node.state.write().views.hold(position),
            started: Instant::now(),
        }
    }
}

impl Held<'_> {
    /// A load may outlast a lease. Losing the hold then would trim the views that were loaded before it, and
    /// the reader would go round for ever. Views that outgrow their bound still shorten the lease to nothing.
    async fn renewing_during<T>(&mut self, load: impl Future<Output = T>) -> T {
        let mut load = std::pin::pin!(load);
        loop {
            match timeout(self.subscription.node.config.lease / 4, &mut load).await {
                Ok(outcome) => return outcome,
                Err(_) => *self = self.subscription.take_hold(self.hold.position),
            }
        }
    }

    /// Time spent in the queue is not the page's, or a crowded node would make pages shorter and so more.
    pub async fn queue_for<'s>(&mut self, turns: &'s Semaphore) -> Result<SemaphorePermit<'s>, Refusal> {
        let permit = turn(turns).await?;
        self.started = Instant::now();
        Ok(permit)
    }

    /// A page that needs many reads ends early, so that it keeps its progress instead of losing its lease.
    pub fn has_used(&self, share_of_lease: u32) -> bool {
        self.started.elapsed() > self.subscription.node.config.lease / share_of_lease
    }

    fn reader<'a>(&'a self, state: &'a State) -> Result<Reader<'a>, Stop> {
        let shared = &self.subscription.shared;
        if let Some(ended) = &shared.tail.lock().ended {
            return Err(Stop::Refused((**ended).clone()));
        }
        state.views.held(self.hold, &shared.plan, &shared.params).ok_or(Stop::CutLoose)
    }

    /// Visits the items a turn at a time, until a visit breaks.
    pub async fn read_each<T, B>(
        &self,
        items: &[T],
        mut visit: impl FnMut(Reader<'_>, &T) -> Result<ControlFlow<B>, EvalError>,
    ) -> Result<Option<B>, Stop> {
        let mut runs = items.chunks(8);
        while runs.len() > 0 {
            let started = Instant::now();
            let broke = self.read(|reader| {
                for run in runs.by_ref() {
                    for item in run {
                        if let ControlFlow::Break(broke) = visit(reader, item)? {
                            return Ok(Some(broke));
                        }
                    }
                    if started.elapsed() > TURN {
                        break;
                    }
                }
                Ok(None)
            })?;
            if broke.is_some() {
                return Ok(broke);
            } else if runs.len() > 0 {
                self.subscription.give_way().await;
            }
        }
        Ok(None)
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
