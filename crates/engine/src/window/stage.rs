//! Takes one window through a span of transactions.
//!
//! Each transaction's events are applied to the [margin](crate::margins::margin), and the fence is then moved until the window
//! has its limit again. Whatever crossed the fence is what the client is told. Nearly always that needs no read.
//!
//! The stage is given only the events for keys that the margin watches. A move or a transaction that is much larger
//! than the window is not listed at all beyond some key: it comes as a [`Cut`](crate::bundle::Cut). Both leave the margin right as far as it
//! goes, and if that is not far enough it is extended by reading the first rows.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Order, Position, Row, SortKey, Xid, planted};

use super::decisions::{Decisions, Transaction};
use super::first_rows::FirstRows;
use crate::budget::{Budget, Turn};
use crate::bundle::Bundle;
use crate::event::{Candidate, Event, Operation};
use crate::ids::{Set, SubscriptionId};
use crate::interface::Reason;
use crate::loads::Asker;
use crate::margins::margin::{Crossings, Inconsistent, Margin};
use crate::plan::SharedPlan;
use crate::probe::Memo;
use crate::progress::Span;
use crate::shared::Shared;
use crate::worker::Worker;

/// Each read in one span goes twice as far beyond the fence as the last, this many times over. A queue that is being
/// drained would otherwise be read once for every few rows. A cut begins the count again, since it drops those rows.
const MOST_DOUBLINGS: u32 = 8;

impl From<Inconsistent> for Reason {
    fn from(_: Inconsistent) -> Reason {
        Reason::InconsistentWindow
    }
}

enum Todo {
    /// The bundles have not been decided for the keys that the margin now watches.
    Undecided,
    Deciding(Decisions),
    Decided(BTreeMap<Position, Transaction>),
}

pub struct WindowStage {
    asker: Asker,
    subscription: SubscriptionId,
    margin: Box<Margin>,
    /// The transactions that have not been applied.
    span: Span,
    bundles: Vec<Arc<Bundle>>,
    todo: Todo,
    /// Set while the fence has yet to settle at `span.after`. A new margin has no transaction, and tells nobody.
    unsettled: Option<(Option<Xid>, Crossings)>,
    /// That transaction's events, while they are being applied, and how many steps of that have been taken.
    applying: Option<(Vec<Event>, usize)>,
    reading: Option<FirstRows>,
    reads: u32,
    doublings: u32,
    /// Set if the read may borrow all rows but so many inside the fence, and those beyond it.
    kept_inside: Option<usize>,
    /// The furthest that the margin reached before any cut.
    furthest: SortKey,
    /// The bundles may lack the rows from this key on.
    ceiling: Option<SortKey>,
    /// In lists that other windows may share.
    events: Vec<Arc<[Event]>>,
}

impl WindowStage {
    /// `margin` must be exact at the start of the span. If there is none, it is read there.
    pub fn new(
        shared: &Shared,
        worker: &Worker,
        (asker, subscription): (Asker, SubscriptionId),
        (mut span, margin): (Span, Option<Box<Margin>>),
        (bundles, ceiling): (Vec<Arc<Bundle>>, Option<SortKey>),
    ) -> Result<WindowStage, Reason> {
        // With no rows to decide, the window is read only to learn that it can be. At the end of the span that is
        // usually the same read as the one with which it goes live.
        if bundles.is_empty() && margin.is_none() && ceiling.is_none() {
            span.after = span.through;
        }
        let unsettled = margin.is_none().then(Default::default);
        let margin = match margin {
            Some(margin) => margin,
            None => {
                let reader = worker.reader(shared, subscription).ok_or(Reason::Ended)?;
                let order = reader.plan.order();
                let [from, to] = reader.plan.outer().bounds(order, reader.params).map(|edge| edge.key(order));
                let bounds = from.and_then(|from| Ok(from..to?)).map_err(Reason::FilterFailed)?;
                Box::new(Margin::new(span.after, reader.limit(), bounds))
            }
        };
        let (applying, reading, reads, furthest, events) = Default::default();
        Ok(WindowStage {
            asker,
            subscription,
            margin,
            span,
            bundles,
            todo: Todo::Undecided,
            unsettled,
            applying,
            reading,
            reads,
            doublings: 0,
            kept_inside: None,
            furthest,
            ceiling,
            events,
        })
    }

    /// Whether it has yet to read the rows that it starts from.
    pub fn is_opening(&self) -> bool {
        matches!(self.unsettled, Some((None, _)))
    }

    /// Only a read, its own or a [copied](WindowStage::copy) one, can make the margin watch more keys.
    pub fn has_read(&self) -> bool {
        self.reads > 0
    }

    /// No row from this key on has made any difference to its events or its margin.
    pub fn furthest(&self) -> &SortKey {
        self.margin.watched().end.max(&self.furthest)
    }

    /// Whether it is likely to deal with so many rows: it watches them in its bundles, or a cut may have it read them.
    pub fn has_rows(&self, plan: &SharedPlan, count: usize) -> bool {
        let (watched, mut opened, mut found) = (self.margin.watched(), Set::default(), 0);
        let budget = &mut Budget::new(plan.tuning.sparing_work.get());
        let mut reaches_count = |part: &Arc<Bundle>| {
            found += match part.sorted(plan) {
                None => self.margin.limit() * usize::from(part.is_watched(plan, watched.clone(), budget)),
                Some(sorted) => {
                    let next = |place: &usize| sorted.seek(place + 1, &watched);
                    std::iter::successors(sorted.seek(0, &watched), next).take(count).count()
                        + sorted.tournaments.iter().map(|it| it.entries.len()).sum::<usize>()
                        + sorted.costly.len()
                }
            };
            found >= count
        };
        self.margin.limit() >= count
            && self.bundles.iter().any(|bundle| bundle.any_sorted_part(plan, &mut opened, &mut reaches_count))
    }

    pub fn bundles(&self) -> &[Arc<Bundle>] {
        &self.bundles
    }

    /// Takes the outcome of a window that has the same rows for the whole span, as far as it has looked. The stage must not have run.
    pub fn copy(&mut self, events: &Arc<[Event]>, margin: &Margin) {
        self.reads += u32::from(margin.watched().end > self.margin.watched().end);
        let since = margin.since.max(self.margin.since);
        *self.margin = margin.clone();
        (self.margin.since, self.events, self.todo) =
            (since, vec![events.clone()], Todo::Decided(BTreeMap::new()));
    }

    /// The events, and the margin at the end of the span. The events are shared with `previous` if they are the same.
    pub fn finish(self, previous: &mut Arc<[Event]>) -> (Arc<[Event]>, Box<Margin>) {
        let events = match &self.events[..] {
            [only] => Event::share(only.clone(), previous),
            several => Event::share(several.concat(), previous),
        };
        (events, self.margin)
    }

    pub fn run(&mut self, shared: &Shared, worker: &mut Worker, budget: &mut Budget) -> Result<Turn, Reason> {
        loop {
            let reader = worker.reader(shared, self.subscription).ok_or(Reason::Ended)?;
            if let Some(reading) = &mut self.reading {
                match reading.run(shared, worker, budget)? {
                    Turn::Finished => self.take_first_rows()?,
                    turn => return Ok(turn),
                }
            } else if self.applying.is_some() {
                if !self.apply_events(shared, worker, budget)? {
                    return Ok(Turn::Paused);
                }
            } else if self.unsettled.is_some() {
                self.settle(shared, worker, budget)?;
            } else {
                match &mut self.todo {
                    Todo::Undecided => {
                        let ceiling =
                            self.ceiling.as_ref().filter(|_| !planted!("window-passes-its-ceiling"));
                        if ceiling.is_some_and(|key| !self.margin.end_at(key)) {
                            return Err(Reason::TooSlow);
                        }
                        let limit = self.margin.limit();
                        let most_events = shared.tuning.events_per_row.get()
                            * (limit + worker.windows.depth_outside(limit));
                        self.todo = Todo::Deciding(Decisions::new(
                            reader.plan,
                            self.span.after,
                            &self.bundles,
                            most_events,
                            Memo::for_window(limit),
                        ));
                    }
                    Todo::Deciding(decisions) => {
                        if !decisions
                            .run(reader, &self.margin.watched(), budget)
                            .map_err(Reason::of_filter)?
                        {
                            return Ok(Turn::Paused);
                        }
                        self.todo = Todo::Decided(decisions.finish());
                    }
                    Todo::Decided(transactions) if budget.is_spent() && !transactions.is_empty() => {
                        return Ok(Turn::Paused);
                    }
                    Todo::Decided(transactions) => match transactions.pop_first() {
                        Some(next) if next.0 <= self.span.through => {
                            self.apply(shared, worker, next, budget)?
                        }
                        // A page of catch-up may end before the rows that it has from summaries do.
                        _ => return Ok(Turn::Finished),
                    },
                }
            }
        }
    }

    fn apply(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (position, Transaction { xid, events, cut }): (Position, Transaction),
        budget: &mut Budget,
    ) -> Result<(), Reason> {
        let mut crossings = Crossings::default();
        if let Some(key) = cut.filter(|_| !planted!("window-cut-ignored")) {
            // The client must be told which rows leave, so those that are not cached are read as they were.
            if !self.margin.can_cut(&key) {
                self.span.after = position.before();
                return self.read(shared, worker, budget);
            }
            if key < *self.margin.watched().end {
                worker.counters.window_cuts += 1;
                self.doublings = 0;
            }
            self.furthest = self.furthest().clone();
            self.margin.cut(&key, &mut crossings);
        }
        budget.charge(4 * events.len());
        (self.span.after, self.margin.since) = (position, position);
        (self.unsettled, self.applying) = (Some((Some(xid), crossings)), Some((events, 0)));
        Ok(())
    }

    /// Returns whether they have all been applied. It pauses only for comparisons in a collation.
    fn apply_events(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        budget: &mut Budget,
    ) -> Result<bool, Reason> {
        let (id, plan) = (self.asker.task.plan, shared.plans.get(self.asker.task.plan));
        let (events, steps) = self.applying.as_mut().expect("a transaction is being applied");
        let (_, crossings) = self.unsettled.as_mut().expect("the fence settles afterwards");
        // All removals come first, since one row may take the key that another has just given up.
        while *steps < 2 * events.len() {
            let (is_removal, Event { operation, candidate, .. }) =
                (*steps < events.len(), &events[*steps % events.len()]);
            *steps += 1;
            if *operation == if is_removal { Operation::Insert } else { Operation::Delete } {
                continue;
            }
            let (key, row) = side(candidate, plan.order(), usize::from(!is_removal))?;
            let mut shared_row =
                || worker.windows.share_row((id, &plan.plan), &key, &candidate.primary_key, row);
            if is_removal {
                self.margin.remove(&key, shared_row, crossings)?;
            } else if self.margin.watched().contains(&&*key) {
                self.margin.insert(shared_row(), crossings);
            }
            budget.charge(key.comparison_work() * self.margin.comparisons());
            if key.is_collated() && budget.is_spent() {
                return Ok(false);
            }
        }
        self.applying = None;
        Ok(true)
    }

    fn settle(&mut self, shared: &Shared, worker: &mut Worker, budget: &mut Budget) -> Result<(), Reason> {
        let (_, crossings) = self.unsettled.as_mut().expect("the fence has yet to settle");
        if !self.margin.settle(crossings) {
            return self.read(shared, worker, budget);
        }
        if let Some(inside) = self.kept_inside.take().filter(|inside| *inside < self.margin.limit()) {
            self.margin.trim(inside, u32::MAX as usize);
        }
        if let Some((Some(xid), crossings)) = self.unsettled.take() {
            let (plan, at) = (self.asker.task.plan, (self.span.after, xid));
            let columns = &shared.plans.get(plan).plan.columns;
            self.events.extend(worker.windows.share_events((plan, columns), at, crossings, budget));
        }
        Ok(())
    }

    /// Starts to read the first rows at `span.after`.
    fn read(&mut self, shared: &Shared, worker: &mut Worker, budget: &mut Budget) -> Result<(), Reason> {
        let limit = self.margin.limit();
        let needed = limit.max(self.margin.uncached() + 1);
        self.margin.has_run_out |= !self.is_opening();
        let only_opens = self.is_opening() && self.bundles.is_empty();
        let [inside, outside] = worker.windows.depths(limit, !only_opens);
        let wanted = needed.max(limit + (outside << self.doublings.min(MOST_DOUBLINGS)));
        let asker = (self.asker, self.subscription);
        let mut reading = FirstRows::start(shared, worker, asker, self.span.after, [needed, wanted], budget)?;
        if only_opens {
            reading.keep_only(limit.saturating_sub(inside)..usize::MAX);
            self.kept_inside = Some(inside);
        }
        self.reading = Some(reading);
        self.reads += 1;
        self.doublings += 1;
        worker.counters.window_refills += u64::from(!self.is_opening());
        Ok(())
    }

    fn take_first_rows(&mut self) -> Result<(), Inconsistent> {
        let (rows, are_all) = self.reading.take().expect("it has just finished").finish();
        self.todo = Todo::Undecided;
        self.margin.extend(rows, are_all)
    }
}

/// The old row (0) or the new one (1) of an event that has it, with its key. The other row may have no key. That is no
/// error here, since the filter may not admit it.
fn side<'e>(
    candidate: &'e Candidate,
    order: &Order,
    side: usize,
) -> Result<(Cow<'e, SortKey>, &'e Row), Reason> {
    let row = [&candidate.before, &candidate.after][side].as_ref().expect("the event has the row");
    let key = match candidate.sort_keys(order) {
        Ok(keys) => Cow::Borrowed(keys[side].as_ref().expect("the row has a key")),
        Err(_) => Cow::Owned(order.key(row).map_err(Reason::FilterFailed)?),
    };
    Ok((key, row))
}
