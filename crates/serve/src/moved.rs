//! The rows of live moves. They are read once for all the subscriptions that a storm concerns, each of which
//! waits at its own position while the others go on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use sv_engine::{Map, PathId, PlanId, Reach, Reader, SharedPlan, SubscriptionId, Touch, Views};
use sv_model::{Epoch, Key, Position, Xid};
use sv_ports::{Priority, StoreError, Want};
use sv_query::{AccessPath, EvalError, Keys, Plan};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::live::Pending;
use crate::node::{LONGEST_PAUSE, Node};
use crate::state::State;
use crate::subscription::Shared;
use crate::{Candidate, Event};

/// A touch that reaches more subscriptions than this is routed by its rows, if it can be.
const CROWD: usize = 16;
const SPREAD_LIMIT: usize = 1024;
/// Enough for all that come while the store is away. Past it each subscription finds its moves one by one,
/// and waits for each read before it asks for the next.
const DEFERRED_LIMIT: usize = 4096;
/// A subscription looks at this many of its plan's deferred touches, and takes the next to concern it.
const LOOK_AHEAD: usize = 64;
/// Reads beyond this wait their turn here, in log order, and not at a store that is trying to catch up.
pub(crate) const CONCURRENT_READS: usize = 128;

/// The groups whose rows one transaction may have moved, for one plan.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Move {
    pub plan: PlanId,
    pub position: Position,
    pub xid: Xid,
    pub groups: Reach,
}

pub(crate) struct Moved {
    pub of: Move,
    /// By their key in the plan's first path.
    rows: BTreeMap<Key, Vec<Arc<Candidate>>>,
    _memory: OwnedSemaphorePermit,
}

enum Flight {
    Reading(Vec<SubscriptionId>),
    /// The inboxes of those who need it keep it alive.
    Read(Weak<Moved>),
}

/// A touch that has been routed to nobody yet, because its rows will say whom it concerns. Archiving one of
/// 50,000 projects then costs a hundred assignees, not everyone who can see the project.
struct Deferred {
    touch: Arc<Touch>,
    of: Move,
    /// Where the touch happened, to find everyone after all if the rows cannot be had.
    at: (PathId, Key),
}

#[derive(Default)]
pub(crate) struct Moves {
    flights: Map<Move, Flight>,
    /// In log order.
    deferred: Map<PlanId, Vec<Deferred>>,
    /// For the follower to start, in log order, each with when it was first wanted.
    pub to_read: VecDeque<(Move, Instant)>,
}

impl Moves {
    /// The rows, or else the subscription is queued again when they arrive.
    pub fn look_up(&mut self, of: Move, id: SubscriptionId) -> Option<Arc<Moved>> {
        if let Some(Flight::Read(moved)) = self.flights.get(&of)
            && let Some(moved) = moved.upgrade()
        {
            return Some(moved);
        }
        self.wait_for(&of, id);
        None
    }

    pub fn wait_for(&mut self, of: &Move, id: SubscriptionId) {
        self.reading(of).push(id);
    }

    fn reading(&mut self, of: &Move) -> &mut Vec<SubscriptionId> {
        let flight = self.flights.entry(of.clone()).or_insert(Flight::Read(Weak::new()));
        if let Flight::Read(_) = flight {
            *flight = Flight::Reading(Vec::new());
            let at = self.to_read.partition_point(|(other, _)| other.position <= of.position);
            self.to_read.insert(at, (of.clone(), Instant::now()));
        }
        let Flight::Reading(waiting) = flight else { unreachable!("just set") };
        waiting
    }

    /// The first deferred move after `after` that the subscription cannot pass, as its value may have flipped for it.
    pub fn barrier(&self, views: &Views, plan: PlanId, shared: &Shared, after: Position) -> Option<&Move> {
        let blocks = |touch: &Touch| {
            let reader = views.recent(touch.position.before(), &shared.plan, &shared.params);
            reader.is_none_or(|reader| reader.flipped(touch) != Ok(false))
        };
        let deferred = self.deferred.get(&plan)?;
        let later = &deferred[deferred.partition_point(|d| d.touch.position <= after)..];
        later.iter().take(LOOK_AHEAD).find(|d| blocks(&d.touch)).or(later.get(LOOK_AHEAD)).map(|d| &d.of)
    }

    pub fn forget_finished(&mut self) {
        self.flights.retain(|_, flight| !matches!(flight, Flight::Read(moved) if moved.strong_count() == 0));
        self.deferred.retain(|_, deferred| !deferred.is_empty());
    }
}

impl State {
    /// Returns whether the touch will be routed by its rows.
    pub fn defer(&mut self, plan: PlanId, path: PathId, key: &Key, touch: &Arc<Touch>) -> bool {
        let Some(shared_plan) = self.routing.plan(plan).filter(|plan| plan.has_own_groups()) else {
            return false;
        };
        if self.moves.deferred.get(&plan).is_some_and(|deferred| deferred.len() >= DEFERRED_LIMIT)
            || self.routing.route_key(&self.views, plan, path, key, CROWD + 1).len() <= CROWD
        {
            return false;
        }
        let Some(groups) = self.views.spread(shared_plan, touch, SPREAD_LIMIT) else { return false };
        let of = Move { plan, position: touch.position, xid: touch.xid, groups };
        self.moves.reading(&of);
        let deferred = Deferred { touch: touch.clone(), of, at: (path, key.clone()) };
        self.moves.deferred.entry(plan).or_default().push(deferred);
        metrics::counter!("sharedview_moves_deferred_total").increment(1);
        true
    }

    pub fn finish_move(&mut self, of: Move, moved: Option<Moved>) {
        let deferred: Vec<Deferred> = self
            .moves
            .deferred
            .entry(of.plan)
            .or_default()
            .extract_if(.., |deferred| deferred.of == of)
            .collect();
        let Some(Flight::Reading(waiting)) = self.moves.flights.remove(&of) else { return };
        let Some(moved) = moved.map(Arc::new) else {
            let everyone: Vec<_> = self.in_need(&of, &deferred, &waiting).collect();
            return everyone.into_iter().for_each(|id| self.cut_loose(id, "move_not_read"));
        };
        let rows = Pending::Moved(moved.clone());
        for id in if deferred.is_empty() { Vec::new() } else { self.route_rows(&moved) } {
            deferred.iter().for_each(|deferred| self.post(id, &Pending::Touched(deferred.touch.clone())));
            self.post(id, &rows);
        }
        for id in waiting {
            self.post(id, &rows);
            self.resume(id);
        }
        self.moves.flights.insert(of, Flight::Read(Arc::downgrade(&moved)));
    }

    /// Whether reading it is still of use. When one move fails, those who waited for it pull past all that
    /// are queued behind it.
    pub fn is_needed(&self, of: &Move) -> bool {
        let Some(Flight::Reading(waiting)) = self.moves.flights.get(of) else { return false };
        let deferred = self.moves.deferred.get(&of.plan).map_or(&[][..], Vec::as_slice);
        self.in_need(of, deferred, waiting).next().is_some()
    }

    fn in_need(
        &self,
        of: &Move,
        deferred: &[Deferred],
        waiting: &[SubscriptionId],
    ) -> impl Iterator<Item = SubscriptionId> {
        let route = |d: &Deferred| self.routing.route_key(&self.views, of.plan, d.at.0, &d.at.1, usize::MAX);
        let reached = deferred.iter().filter(move |deferred| deferred.of == *of).flat_map(route);
        waiting.iter().copied().chain(reached).filter(|id| self.is_live_before(*id, of.position))
    }

    fn route_rows(&self, moved: &Moved) -> Vec<SubscriptionId> {
        let rows = moved.rows.values().flatten().filter_map(|candidate| candidate.after.as_ref());
        self.routing.route_rows(&self.views, moved.of.plan, rows)
    }
}

impl Moved {
    /// `None` if the store refuses, or the rows do not fit in `memory`.
    pub async fn read(
        node: &Node,
        epoch: Epoch,
        plan: &SharedPlan,
        of: Move,
        memory: Arc<Semaphore>,
    ) -> Option<Moved> {
        let outer = &plan.plan.selects[Plan::OUTER];
        let mut taken = memory.clone().try_acquire_many_owned(0).ok()?;
        let mut rows = BTreeMap::<Key, Vec<_>>::new();
        let want = Want::Untouched { at: of.position };
        let (mut after, mut bytes_read) = (None, 0);
        loop {
            let page = match node.read(epoch, &of.groups, want, after.clone(), Priority::Move).await {
                // Giving up would turn this one read into several for each subscription, just when the
                // store is struggling.
                Err(StoreError::Unavailable(_)) if node.epoch() == Some(epoch) => continue,
                Err(StoreError::Awaited) => {
                    tokio::time::sleep(LONGEST_PAUSE).await;
                    continue;
                }
                outcome => outcome.ok()?,
            };
            let mut bytes = 0;
            for (group, row) in page.items.into_iter().filter_map(|item| Some((item.group, item.new?))) {
                bytes_read += row.encoded().len();
                if outer.admits(&row) && of.groups.first_holds(plan, group, [&row]) {
                    let key = outer.paths[0].index.by.key(&row);
                    let candidate = Candidate::new(of.position, of.xid, Some(row.clone()), Some(row));
                    bytes += candidate.bytes();
                    rows.entry(key).or_default().push(candidate);
                }
            }
            taken.merge(memory.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?);
            match page.more {
                None => return Some(Moved { of, rows, _memory: taken }),
                Some(_) if bytes_read > node.config.buffer_bytes / 16 => return None,
                more => after = more,
            }
        }
    }

    pub fn decide(
        &self,
        shared: &Shared,
        reader: Reader<'_>,
        events: &mut Vec<Event>,
    ) -> Result<(), EvalError> {
        let outer = &shared.plan.plan.selects[Plan::OUTER];
        let mut decide = |rows: &Vec<Arc<Candidate>>| {
            if outer.keyed && outer.paths.len() == 1 {
                // The key is all that matters, so one row speaks for its group.
                if let Some(Event { operation, .. }) = rows[0].decide(reader)? {
                    events.extend(rows.iter().map(|row| Event { operation, candidate: row.clone() }));
                }
                return Ok(());
            }
            rows.iter().try_for_each(|row| row.decide(reader).map(|event| events.extend(event)))
        };
        match outer.paths[..] {
            [AccessPath { keys: Keys::Constant(own), .. }] => {
                shared.params.keys(own).iter().filter_map(|key| self.rows.get(key)).try_for_each(&mut decide)
            }
            _ => self.rows.values().try_for_each(&mut decide),
        }
    }
}
