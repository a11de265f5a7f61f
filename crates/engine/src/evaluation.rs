//! The exact decision: what each transaction did to one subscription's rows.
//!
//! Live delivery and catch-up both end here. Either may offer a subscription more candidates than concern it,
//! in any order and more than once. What comes out depends only on the query and the log.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Position, Row, Xid, planted};
use sv_query::{EvalError, Plan};

use crate::budget::Budget;
use crate::bundle::Bundle;
use crate::event::{Candidate, Event, Operation};
use crate::gaps;
use crate::ids::Set;
use crate::plan::SharedPlan;
use crate::probe::{Memo, Probe, Reader};
use crate::progress::Progress;

/// The old row is judged by the views just before the transaction, and the new row by the views at it. A row
/// and the membership that makes it visible can therefore change together.
pub fn decide(
    reader: Reader<'_>,
    memo: &mut Memo,
    candidate: &Candidate,
) -> Result<Option<Operation>, EvalError> {
    let now = reader.at(candidate.position, memo);
    let earlier = now.before();
    // A spread says under which group each row is sent, if it is in any of the subscription's, without reading the row.
    let firsts = match candidate.spread.as_ref().map(|spread| &spread.groups) {
        Some([old, new]) => Some([earlier.first_reached(old)?, now.first_reached(new)?]),
        None => None,
    };
    let outer = reader.plan.outer();
    if firsts.is_some_and(|firsts| !firsts.contains(&Some(&candidate.group))) {
        return Ok(None);
    }
    let includes = |probe: Probe<'_>, row: &Option<Row>, side: usize| match (row, &candidate.spread) {
        (None, _) => Ok(false),
        (Some(_), Some(_)) if firsts.is_some_and(|firsts| firsts[side].is_none()) => Ok(false),
        (Some(row), Some(spread)) => {
            let probe = probe.sharing(row, &spread.memos[side]);
            Ok(outer.keyed && outer.admits(row) || probe.matches(Plan::OUTER, row)?)
        }
        (Some(row), None) => probe.includes(row),
    };
    let earlier = if planted!("old-row-by-new-views") { now } else { earlier };
    let is = includes(now, &candidate.after, 1);
    // Most updates change nothing that the filter reads, and most transactions none of the values that it looks up.
    let reads_alike = |(old, new): (&Row, &Row)| old.agrees_with(new, outer.reads.iter().copied());
    let is_alike = firsts.is_none()
        && !now.saw_change()
        && candidate.before.as_ref().zip(candidate.after.as_ref()).is_some_and(reads_alike);
    let (was, is) = (if is_alike { is } else { includes(earlier, &candidate.before, 0) }?, is?);
    let Some((operation, sent)) = operation(&reader.plan.plan, candidate, was, is) else { return Ok(None) };
    let probe = if is { now } else { earlier };
    let is_sent = match firsts {
        Some(firsts) => firsts[usize::from(is)] == Some(&candidate.group),
        None => probe.sends_under(&candidate.group, sent)?,
    };
    Ok(is_sent.then_some(operation))
}

/// What a subscription is told, and of which row, given whether the row was in its result and whether it is.
fn operation<'c>(plan: &Plan, candidate: &'c Candidate, was: bool, is: bool) -> Option<(Operation, &'c Row)> {
    match (&candidate.before, &candidate.after) {
        (Some(old), Some(new)) if was && is && old.agrees_with(new, plan.columns.iter().copied()) => None,
        (_, Some(new)) if is => Some((if was { Operation::Update } else { Operation::Insert }, new)),
        (Some(old), _) if was => Some((Operation::Delete, old)),
        _ => None,
    }
}

/// The events of a [certain](Bundle::is_certain) bundle, which the first subscription works out for all. There are none if
/// a row has come from another group or gone to one, since only some may reach that.
fn decide_for_all<'b>(
    plan: &SharedPlan,
    bundle: &'b Bundle,
    budget: &mut Budget,
) -> Option<&'b Arc<[Event]>> {
    let (Bundle::Rows { decided, .. } | Bundle::Union { decided, .. }) = bundle else { return None };
    let decide = || {
        let mut events = Vec::new();
        match bundle {
            _ if plan.tuning.rows_decided_once.is_exceeded_by(bundle.rows()) => return None,
            Bundle::Rows { rows, .. } => {
                let by = &plan.only_index()?.by;
                for candidate in rows.iter() {
                    budget.charge(plan.cost(1, candidate.row_bytes()));
                    candidate.rows().all(|row| by.has_key(row, &candidate.group.key)).then_some(())?;
                    let [was, is] = [&candidate.before, &candidate.after]
                        .map(|row| row.as_ref().is_some_and(|row| plan.outer().admits(row)));
                    let told = operation(&plan.plan, candidate, was, is);
                    events.extend(told.map(|(operation, _)| Event::of_row(operation, candidate)));
                }
            }
            Bundle::Union { parts, .. } => {
                for part in parts {
                    events.extend_from_slice(decide_for_all(plan, part, budget)?);
                    // Parts that overlap are cheaper to open one by one.
                    (events.len() <= 2 * bundle.rows()).then_some(())?;
                }
                budget.charge(events.len());
            }
            Bundle::Cuts(_) => return None,
        }
        Event::put_in_order(&mut events);
        Some(events.into())
    };
    decided.get_or_init(decide).as_ref()
}

/// The work of a decision, apart from the steps that its probes count. The two rows are compared once, but the filter may
/// read its own columns many times. It usually reads none of a spread's row.
fn cost(reader: Reader<'_>, candidate: &Candidate) -> usize {
    let wide =
        candidate.rows().last().filter(|_| candidate.spread.is_none() && candidate.row_bytes() >= 1024);
    let Some(row) = wide else { return reader.plan.cost(1, 0) };
    let read = reader.plan.outer().reads.iter().filter_map(|slot| row.cell(*slot)).map(<[u8]>::len).sum();
    reader.plan.cost(1, read) + (row.encoded().len() - read) / 1024
}

/// A candidate, which equals another of the same row in the same place in the stream.
struct Offer(Arc<Candidate>);

impl PartialEq for Offer {
    fn eq(&self, Offer(other): &Offer) -> bool {
        Arc::ptr_eq(&self.0, other)
            || (self.0.order(), &self.0.before, &self.0.after) == (other.order(), &other.before, &other.after)
    }
}

impl Eq for Offer {}

impl Hash for Offer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0.position, &self.0.primary_key).hash(state);
    }
}

/// One subscription's decisions on some bundles. It can stop when its budget is spent, and go on later.
pub struct Evaluation {
    /// The subscription already has everything up to here.
    after: Progress,
    /// A stack of bundles, each with the number of its rows or parts that are done.
    todo: SmallVec<[(Arc<Bundle>, usize); 1]>,
    /// How many at the bottom of the stack were posted to the subscription, and have not been looked at.
    posted: usize,
    /// The addresses of the parts that have been opened. Nested subqueries can lead to one in many ways.
    opened: Set<usize>,
    /// The moved rows that have been decided, if there are several bundles. Each changed view can lead to the same ones.
    decided: Option<Set<Offer>>,
    memo: Memo,
    events: Vec<Event>,
    /// All the events instead, if they are just those of a bundle that was decided for everybody.
    shared: Option<Arc<[Event]>>,
    /// The transactions for which a scope gets a gap, and how many events make one.
    gaps: BTreeMap<Position, Xid>,
    most_events: usize,
}

impl Evaluation {
    pub fn new(after: Progress, bundles: impl Iterator<Item = Arc<Bundle>>) -> Evaluation {
        let mut todo: SmallVec<_> = bundles.map(|bundle| (bundle, 0)).collect();
        todo.reverse();
        let decided = (todo.len() > 1).then(Set::default);
        let (opened, memo, events, shared, gaps) = Default::default();
        Evaluation {
            after,
            posted: todo.len(),
            todo,
            opened,
            decided,
            memo,
            events,
            shared,
            gaps,
            most_events: usize::MAX,
        }
    }

    /// Returns whether every candidate has been decided.
    pub fn run(&mut self, reader: Reader<'_>, budget: &mut Budget) -> Result<bool, EvalError> {
        // If the filter is nothing but its key, a move treats all the rows of a group alike.
        let moves_whole_groups = reader.plan.outer().keyed && reader.plan.only_index().is_some();
        // Under one or two subqueries, deciding a row again is about as quick as finding that it has been decided.
        let may_repeat = reader.plan.plan.selects.len() > 3;
        if reader.plan.is_scope {
            self.most_events = gaps::most_events(reader.plan);
        }
        while let (depth, Some((bundle, done))) = (self.todo.len(), self.todo.last_mut()) {
            if depth == self.posted {
                if budget.is_spent() {
                    return Ok(false);
                }
                self.posted -= 1;
                if let Some(events) = decide_for_all(reader.plan, bundle, budget) {
                    let had = events.iter().take_while(|event| event.is_within(&self.after)).count();
                    if had == 0
                        && depth == 1
                        && self.events.is_empty()
                        && self.gaps.is_empty()
                        && events.len() <= self.most_events
                    {
                        self.shared = Some(events.clone());
                    } else {
                        budget.charge(1 + events.len());
                        self.events.extend_from_slice(&events[had..]);
                    }
                    self.todo.pop();
                    continue;
                }
            }
            let rows = match &**bundle {
                Bundle::Rows { rows, .. } => &rows[*done..],
                Bundle::Union { parts, .. } => {
                    let next = parts.get(*done).cloned();
                    *done += 1;
                    match next {
                        Some(part) if !self.opened.insert(Arc::as_ptr(&part).addr()) => {}
                        Some(part) => self.todo.push((part, 0)),
                        None => drop(self.todo.pop()),
                    }
                    continue;
                }
                Bundle::Cuts(cuts) => {
                    assert!(reader.plan.is_scope, "a client would be sent a gap");
                    let later = cuts.iter().filter(|cut| cut.position > self.after.complete());
                    self.gaps.extend(
                        later.filter(|_| !planted!("gap-not-announced")).map(|cut| (cut.position, cut.xid)),
                    );
                    &[]
                }
            };
            let mut last_move: Option<(Position, Option<Operation>)> = None;
            for candidate in rows {
                if budget.is_spent() {
                    return Ok(false);
                }
                *done += 1;
                budget.charge(1);
                let is_repeated = |decided: &mut Set<Offer>| {
                    candidate.is_moved && !decided.insert(Offer(candidate.clone()))
                };
                if self.after.includes(candidate.order())
                    || self.gaps.contains_key(&candidate.position)
                    || self.decided.as_mut().filter(|_| may_repeat).is_some_and(is_repeated)
                {
                    continue;
                }
                let operation = match last_move {
                    Some((position, same)) if candidate.is_moved && position == candidate.position => same,
                    _ => {
                        let operation = decide(reader, &mut self.memo, candidate);
                        budget.charge(cost(reader, candidate) + self.memo.take_steps() / 2);
                        operation?
                    }
                };
                last_move =
                    (moves_whole_groups && candidate.is_moved).then_some((candidate.position, operation));
                self.events.extend(operation.map(|operation| Event::of_row(operation, candidate)));
                // A bundle has its rows in order, so most large transactions are noticed here.
                let earlier = self.events.len().checked_sub(self.most_events.saturating_add(1));
                if earlier.is_some_and(|it| {
                    [it, it + self.most_events / 2]
                        .iter()
                        .all(|it| self.events[*it].candidate.position == candidate.position)
                }) {
                    self.gaps.insert(candidate.position, candidate.xid);
                }
            }
            self.todo.pop();
        }
        Ok(true)
    }

    /// The events, in the order of the stream and each once. They are [shared](Event::share) with `previous` if they
    /// can be.
    pub fn finish(mut self, previous: &mut Arc<[Event]>) -> Arc<[Event]> {
        assert!(self.todo.is_empty(), "the evaluation has not run to its end");
        if let Some(events) = self.shared {
            return events;
        } else if !Event::are_same(&self.events, previous) {
            Event::put_in_order(&mut self.events);
        }
        if self.events.len() > self.most_events || !self.gaps.is_empty() {
            let transactions = self.events.chunk_by(|a, b| a.candidate.position == b.candidate.position);
            let large = transactions.filter(|it| it.len() > self.most_events).map(|it| &it[0].candidate);
            self.gaps.extend(large.map(|it| (it.position, it.xid)));
            self.events.retain(|event| !self.gaps.contains_key(&event.candidate.position));
            self.events.extend(self.gaps.into_iter().map(|(position, xid)| Event::gap(position, xid)));
            self.events.sort_by_key(|event| event.candidate.position);
        }
        Event::share(self.events, previous)
    }
}
