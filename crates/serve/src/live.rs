//! Live delivery: routing puts each batch in the inboxes of the subscriptions that it may concern, and
//! each of those then decides. A subscription with an empty inbox is at the frontier without being touched.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_engine::{Map, PlanId, Reader, SubscriptionId, Touch};
use sv_model::Position;
use sv_query::EvalError;
use tokio::time::Instant;

use crate::held::TURN;
use crate::moved::{Move, Moved, Moves};
use crate::state::{Entry, State};
use crate::subscription::Shared;
use crate::{Candidate, Event};

/// A subscription with more than this waiting is better served by the store, a page at a time.
const INBOX_LIMIT: usize = 8192;
const SHORT_INBOX: usize = 256;

pub(crate) struct Live {
    /// Everything up to here is decided, whatever is routed late.
    after: Position,
    /// In log order.
    inbox: Vec<Pending>,
    /// Whether it is queued, or waiting for a move that will queue it.
    scheduled: bool,
    /// It has much to decide or its last turn ran out of time, so it queues behind those that are cheap to decide.
    costly: bool,
}

#[derive(Clone)]
pub(crate) enum Pending {
    Changed(Arc<Candidate>),
    /// Changes of several transactions, with no touch after the first.
    Scanned(Arc<Vec<Arc<Candidate>>>),
    Touched(Arc<Touch>),
    Moved(Arc<Moved>),
}

impl Pending {
    fn position(&self) -> Position {
        match self {
            Pending::Changed(candidate) => candidate.position,
            Pending::Scanned(candidates) => candidates[0].position,
            Pending::Touched(touch) => touch.position,
            Pending::Moved(moved) => moved.of.position,
        }
    }

    fn changes(&self) -> &[Arc<Candidate>] {
        match self {
            Pending::Changed(candidate) => std::slice::from_ref(candidate),
            Pending::Scanned(candidates) => candidates,
            Pending::Touched(_) | Pending::Moved(_) => &[],
        }
    }

    /// Routing may find a subscription twice.
    fn repeats(&self, other: &Pending) -> bool {
        match (self, other) {
            (Pending::Changed(a), Pending::Changed(b)) => Arc::ptr_eq(a, b),
            (Pending::Touched(a), Pending::Touched(b)) => a == b,
            (Pending::Moved(a), Pending::Moved(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }
}

/// Subscriptions with something to decide. Moves and costly filters queue apart, so that they do not
/// delay bystanders.
#[derive(Default)]
pub(crate) struct Queues {
    ordinary: VecDeque<SubscriptionId>,
    /// Plans take turns, so that one with thousands of costly subscriptions holds up only itself.
    slow: Map<PlanId, VecDeque<SubscriptionId>>,
    turns: VecDeque<PlanId>,
}

impl Queues {
    fn push_slow(&mut self, plan: PlanId, id: SubscriptionId) {
        let queue = self.slow.entry(plan).or_default();
        if queue.is_empty() {
            self.turns.push_back(plan);
        }
        queue.push_back(id);
    }

    fn pop_slow(&mut self) -> Option<SubscriptionId> {
        let plan = self.turns.pop_front()?;
        let queue = self.slow.get_mut(&plan)?;
        let id = queue.pop_front();
        if queue.is_empty() {
            self.slow.remove(&plan);
        } else {
            self.turns.push_back(plan);
        }
        id
    }
}

impl State {
    /// Joins routing at the frontier. The subscription must be covered, and the log between transactions.
    pub fn go_live(&mut self, id: SubscriptionId) {
        let Entry { live: live @ None, shared, .. } = &mut self.subscriptions[id] else { return };
        let after = self.views.upper();
        *live = Some(Live { after, inbox: Vec::new(), scheduled: false, costly: false });
        shared.tail.lock().restart(Some(after));
    }

    /// Takes a subscription off the short cut. Its clients pull what they lack, which puts it back.
    pub fn cut_loose(&mut self, id: SubscriptionId, reason: &'static str) {
        if let Some(entry) = self.subscriptions.get_mut(id)
            && entry.live.take().is_some()
        {
            entry.shared.tail.lock().restart(None);
            entry.shared.changed.notify_waiters();
            metrics::counter!("sharedview_pulls_forced_total", "reason" => reason).increment(1);
        }
    }

    pub fn is_live_before(&self, id: SubscriptionId, position: Position) -> bool {
        self.subscriptions
            .get(id)
            .and_then(|entry| entry.live.as_ref())
            .is_some_and(|live| live.after < position)
    }

    pub fn post(&mut self, id: SubscriptionId, pending: &Pending) {
        let Some(Entry { live: Some(live), plan, .. }) = self.subscriptions.get_mut(id) else { return };
        let position = pending.position();
        let at = live.inbox.iter().rposition(|other| other.position() <= position).map_or(0, |last| last + 1);
        if position <= live.after || live.inbox[..at].last().is_some_and(|last| last.repeats(pending)) {
            return;
        }
        let weight = if let Pending::Scanned(_) = pending { 16 } else { 1 };
        if live.inbox.len() * weight >= INBOX_LIMIT {
            return self.cut_loose(id, "inbox_full");
        }
        live.inbox.insert(at, pending.clone());
        live.costly |= live.inbox.len() > SHORT_INBOX;
        if !std::mem::replace(&mut live.scheduled, true) {
            match pending {
                Pending::Changed(_) => self.queues.ordinary.push_back(id),
                _ => self.queues.push_slow(*plan, id),
            }
        }
    }

    /// Queues a subscription behind the cheap ones, as when its wait is over.
    pub fn resume(&mut self, id: SubscriptionId) {
        if let Some(entry) = self.subscriptions.get(id) {
            self.queues.push_slow(entry.plan, id);
        }
    }

    /// The position up to which a live subscription's tail is complete.
    pub fn position_of(&self, id: SubscriptionId) -> Option<Position> {
        let Entry { live: Some(live), plan, shared, .. } = self.subscriptions.get(id)? else { return None };
        let routed =
            self.moves.barrier(&self.views, *plan, shared, live.after).map(|of| of.position.before());
        let decided = live.inbox.first().map(|first| first.position().before());
        [routed, decided, Some(self.views.upper())].into_iter().flatten().min()
    }

    /// Decides for queued subscriptions until about `fuel` rows have been handed to clients. Returns
    /// whether more are queued.
    pub fn deliver(&mut self, mut fuel: usize) -> bool {
        let mut slow_until = None;
        while fuel > 0 {
            let id = match self.queues.ordinary.pop_front() {
                Some(id) if self.is_costly(id) => {
                    self.resume(id);
                    continue;
                }
                Some(id) => id,
                None if self.queues.slow.is_empty() => return false,
                None if Instant::now() > *slow_until.get_or_insert_with(|| Instant::now() + 4 * TURN) => {
                    break;
                }
                None => self.queues.pop_slow().expect("not empty"),
            };
            let work = self.advance(id).unwrap_or_else(|_| {
                // If it is the query's fault, the pull will meet the same error and report it.
                self.cut_loose(id, "undecided");
                0
            });
            fuel = fuel.saturating_sub(4 + work);
        }
        true
    }

    fn is_costly(&self, id: SubscriptionId) -> bool {
        self.subscriptions.get(id).and_then(|entry| entry.live.as_ref()).is_some_and(|live| live.costly)
    }

    /// Takes one subscription as far as it can go without waiting, and returns the work that this made.
    fn advance(&mut self, id: SubscriptionId) -> Result<usize, EvalError> {
        let Some(Entry { live: Some(live), plan, shared, .. }) = self.subscriptions.get_mut(id) else {
            return Ok(0);
        };
        let Some(first) = live.inbox.first().map(Pending::position) else {
            live.scheduled = false;
            return Ok(0);
        };
        let reader =
            self.views.recent(first.before(), &shared.plan, &shared.params).ok_or(sv_engine::UNCOVERED)?;
        let barrier = self.moves.barrier(&self.views, *plan, shared, live.after).cloned();
        let mut through = barrier.as_ref().map_or(self.views.upper(), |of| of.position.before());
        let (mut events, mut done, started) = (Vec::new(), 0, Instant::now());
        for transaction in live.inbox.chunk_by(|a, b| a.position() == b.position()) {
            let position = transaction[0].position();
            if let Some(of) = barrier.as_ref().filter(|_| position > through) {
                self.moves.wait_for(of, id);
                break;
            }
            if done > 0 && started.elapsed() > TURN {
                self.queues.push_slow(*plan, id);
                through = position.before();
                break;
            }
            if !decide(transaction, *plan, shared, reader, &mut self.moves, &mut events)? {
                through = position.before();
                break;
            }
            done += transaction.len();
        }
        live.costly = started.elapsed() > TURN;
        live.inbox = live.inbox.split_off(done);
        live.scheduled = !live.inbox.is_empty();
        live.after = live.after.max(through);
        if events.is_empty() {
            return Ok(0);
        }
        let events: Arc<[Event]> = events.into();
        self.tails.note(id, &events);
        self.delays.handed_over(events[0].candidate.position);
        // A write to a socket costs about as much as encoding sixteen rows.
        let work = (Arc::strong_count(shared) - 1) * (16 + events.len());
        shared.tail.lock().push(through, events);
        shared.changed.notify_waiters();
        Ok(work)
    }
}

/// Adds one transaction's events, or returns false if it must wait for the rows of a move.
fn decide(
    transaction: &[Pending],
    plan: PlanId,
    shared: &Shared,
    reader: Reader<'_>,
    moves: &mut Moves,
    events: &mut Vec<Event>,
) -> Result<bool, EvalError> {
    let touches: Vec<Touch> = transaction
        .iter()
        .filter_map(
            |pending| if let Pending::Touched(touch) = pending { Some((**touch).clone()) } else { None },
        )
        .collect();
    if let Some(&Touch { position, xid, .. }) = touches.first() {
        let groups = reader.moves(position, &touches)?;
        if !groups.is_empty() {
            let Some(moved) = moves.look_up(Move { plan, position, xid, groups }, shared.id) else {
                return Ok(false);
            };
            moved.decide(shared, reader, events)?;
        }
    }
    for candidate in transaction.iter().flat_map(Pending::changes) {
        events.extend(candidate.decide(reader)?);
    }
    Ok(true)
}
