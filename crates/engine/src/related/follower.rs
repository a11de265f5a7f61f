//! Follows the stream of a query's own rows, and adds the related rows to it.
//!
//! A follower first *opens*: it asks the engine for the query's rows at a position, and counts their references. A first
//! sync ends there. A catch-up or live delivery then takes one transaction at a time.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Cursor, Key, Position, Priority, Row, Xid, planted};

use super::events::Candidates;
use super::groups::SortedGroups;
use super::lookup::Trace;
use super::pages::{Page, cut};
use super::references::{Causes, Outcome, References};
use super::watches::{Watch, Watchers};
use crate::budget::{Budget, Turn};
use crate::event::{Candidate, Event, Operation};
use crate::ids::{FamilyId, RequestId, Set, SubscriptionId, ViewId};
use crate::interface::{Effect, Input, Reason};
use crate::plan::SharedPlan;
use crate::probe::Reader;
use crate::progress::{Progress, Span};
use crate::tuning::Limits;
use crate::views::Views;

/// A result may have this many rows in all its relations together, which bounds what a follower counts.
const MOST_ROWS: usize = 100_000;
/// The subqueries of its relations' filters may read this many views and values.
const MOST_WATCHES: usize = 4 * MOST_ROWS;
/// An opening takes the query's rows so many at a time. That decides the order of a first sync, so all nodes must agree.
const OPENING_ROWS: usize = 64;
/// Each level of relations and of their subqueries takes a load. With more, views are being trimmed as fast as they come.
const MOST_WAITS: usize = 512;

/// What the followers of one worker share.
#[derive(Default)]
pub struct Common {
    pub watchers: Watchers,
    pub sorted: SortedGroups,
    pub candidates: Candidates,
    pub last_events: Arc<[Event]>,
    /// What they ask of the engine, about the queries' own rows.
    pub inputs: Vec<Input>,
    /// What the engine's driver is to be told.
    pub effects: Vec<Effect>,
}

pub enum Goal {
    Page(Box<Page>),
    CatchUp(Progress),
    Live,
}

/// The changes to views that a transaction has made.
#[derive(Default)]
struct Due {
    xid: Xid,
    groups: SmallVec<[ViewId; 2]>,
    has_flips: bool,
}

#[derive(Default)]
struct Opening {
    rows: VecDeque<Row>,
    /// How many rows have been taken from those.
    passed: usize,
    after: Option<Cursor>,
    has_all_rows: bool,
}

/// The views that a follower needs for its next transactions, which must be kept until it gets there.
#[derive(Default)]
struct Wanted {
    missing: Vec<(FamilyId, Key)>,
    views: Vec<ViewId>,
    waits: usize,
}

/// Views to hydrate from a position.
pub type Missing = (Vec<(FamilyId, Key)>, Position);

pub struct Follower {
    pub id: RequestId,
    pub subscription: SubscriptionId,
    goal: Goal,
    /// The position at which it opens, and then that of the last transaction that it has taken.
    at: Position,
    opening: Option<Box<Opening>>,
    references: References,
    /// About the size of the views that it refers to. Each is counted as it was when it came or went.
    view_bytes: usize,
    /// What its relations' subqueries have read. Some may be needed no longer.
    watches: Set<Watch>,
    /// How many there were when they were all needed.
    needed_watches: usize,
    /// The events of the query's own rows that it has yet to take. It has been given all of them `through` a position.
    outer: VecDeque<Event>,
    through: Position,
    due: BTreeMap<Position, Due>,
    /// Whether it waits for the engine's answer to one of its inputs.
    is_asking: bool,
    owes_delivery: bool,
    events: Vec<Event>,
    wanted: Option<Box<Wanted>>,
}

/// Each page of a catch-up opens afresh, so they are larger than others.
fn catch_up_bytes(limits: &Limits) -> usize {
    limits.page_bytes.max(limits.buffer_bytes / 32)
}

fn sides(Event { operation, candidate, .. }: &Event) -> [Option<&Row>; 2] {
    [
        candidate.before.as_ref().filter(|_| *operation != Operation::Insert),
        candidate.after.as_ref().filter(|_| *operation != Operation::Delete),
    ]
}

impl Follower {
    /// A catch-up must have asked for the events of the query's own rows.
    pub fn new(id: RequestId, subscription: SubscriptionId, goal: Goal, at: Position) -> Follower {
        let (references, watches, needed_watches, outer, due, events, wanted) = Default::default();
        Follower {
            id,
            subscription,
            is_asking: matches!(goal, Goal::CatchUp(_)),
            goal,
            at,
            opening: Some(Box::default()),
            references,
            view_bytes: 0,
            watches,
            needed_watches,
            outer,
            through: at,
            due,
            owes_delivery: false,
            events,
            wanted,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.goal, Goal::Live)
    }

    pub fn priority(&self) -> Priority {
        match self.goal {
            Goal::Live => Priority::Move,
            Goal::CatchUp(_) => Priority::Resume,
            Goal::Page { .. } => Priority::FirstSync,
        }
    }

    /// The position through which it has given every event, unless it is as far as the query's own rows.
    pub fn held_at(&self) -> Option<Position> {
        if self.opening.is_some() { Some(self.at) } else { self.next_after(self.at).map(Position::before) }
    }

    fn next_after(&self, position: Position) -> Option<Position> {
        let outer = self.outer.get(self.outer.partition_point(|it| it.candidate.position <= position));
        let due = self.due.range(Position(position.0 + 1)..).next();
        outer.map(|it| it.candidate.position).into_iter().chain(due.map(|(at, _)| *at)).min()
    }

    pub fn take_rows(&mut self, rows: Vec<Row>, more: Option<Cursor>) {
        let opening = self.opening.as_mut().expect("it asks for rows only while it opens");
        opening.rows.extend(rows);
        (opening.has_all_rows, opening.after, self.is_asking) = (more.is_none(), more, false);
    }

    /// A related row can depend on any of a transaction's events, so it asks for more until it has a whole one.
    pub fn take_page(&mut self, events: &[Event], reached: Progress, common: &mut Common) {
        self.outer.extend(events.iter().cloned());
        match (reached, &self.goal) {
            (Progress::Through(through), Goal::CatchUp(from)) if through >= from.begun() => {
                (self.through, self.is_asking) = (through, false);
                self.opening.take_if(|_| through == self.at);
            }
            (from, _) => {
                common.inputs.push(Input::CatchUp { request: self.id, subscription: self.subscription, from })
            }
        }
    }

    pub fn take_delivery(&mut self, events: &[Event], through: Position) {
        self.outer.extend(events.iter().cloned());
        self.is_asking &= self.opening.is_some();
        self.owes_delivery = true;
        self.pass(through);
    }

    /// Whether a transaction of which it has a part is already certain to break the limit.
    pub fn is_swamped(&self) -> bool {
        self.is_asking && self.outer.len() > 3 * MOST_ROWS
    }

    /// The query's own rows have no further events through the position.
    pub fn pass(&mut self, through: Position) {
        self.through = self.through.max(through);
    }

    /// Notes that a transaction has changed one of its groups, or else what a subquery has read.
    pub fn note_change(&mut self, (position, xid): (Position, Xid), group: Option<ViewId>) {
        note(&mut self.due, (position, xid), group);
    }

    /// The views that must keep their history for it, though the index of watchers may not have them.
    pub fn pinned<'a>(&'a self, views: &'a Views) -> impl Iterator<Item = ViewId> {
        let wanted = self.wanted.iter().flat_map(|wanted| {
            let begun = wanted.missing.iter().filter_map(|(family, key)| views.id_of(*family, key));
            begun.chain(wanted.views.iter().copied())
        });
        let watched = self.watches.iter().filter_map(|watch| match watch {
            Watch::Rows(view) | Watch::Values(view) | Watch::Use(view) => Some(*view),
            Watch::Value(..) => None,
        });
        wanted.chain((!self.is_live()).then(|| self.references.views().chain(watched)).into_iter().flatten())
    }

    pub fn has(&self, watch: Watch) -> bool {
        self.watches.contains(&watch)
    }

    pub fn stop_watching(&self, watchers: &mut Watchers) {
        let all = Set::from_iter(self.references.views())
            .into_iter()
            .map(Watch::Rows)
            .chain(self.watches.iter().copied());
        all.for_each(|watch| watchers.remove(watch, self.id));
    }

    /// Goes as far as it can. A first sync or a catch-up has been answered once it has finished.
    pub fn run(
        &mut self,
        reader: Reader<'_>,
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<(Turn, Option<Missing>), Reason> {
        let (request, subscription) = (self.id, self.subscription);
        let limits = &reader.plan.tuning.limits;
        let outcome = loop {
            if self.is_full(limits) {
                self.through = self.at;
                break (Turn::Finished, None);
            } else if let Some(opening) = &mut self.opening {
                if !opening.has_all_rows && opening.rows.len() < OPENING_ROWS {
                    if !std::mem::replace(&mut self.is_asking, true) {
                        let (at, after) = (self.at, opening.after.take());
                        common.inputs.push(Input::FirstSync {
                            request,
                            subscription,
                            at,
                            after,
                            subset: None,
                        });
                    }
                    return Ok((Turn::Waiting, None));
                }
                self.opening.take_if(|opening| opening.rows.is_empty());
            }
            let next = self.next_after(self.at).filter(|next| *next <= self.through);
            let Some(position) = self.opening.as_ref().map(|_| self.at).or(next) else {
                break (Turn::Finished, None);
            };
            if budget.is_spent() {
                break (Turn::Paused, None);
            } else if let Some(missing) = self.step(reader, position, common, budget)? {
                break (Turn::Waiting, Some(missing));
            }
        };
        self.report(outcome.0 == Turn::Finished, limits, common);
        Ok(outcome)
    }

    /// Whether it has enough for a page. A catch-up's may have far more, and is then cut.
    fn is_full(&self, limits: &Limits) -> bool {
        match &self.goal {
            Goal::Page(page) => page.end.is_some(),
            Goal::CatchUp(_) => self.events.len() * size_of::<Candidate>() > catch_up_bytes(limits),
            Goal::Live => false,
        }
    }

    fn report(&mut self, is_finished: bool, limits: &Limits, common: &mut Common) {
        let (request, subscription) = (self.id, self.subscription);
        let through = self.held_at().filter(|_| !is_finished).unwrap_or(self.through);
        let effect = match &mut self.goal {
            Goal::Live => {
                if is_finished {
                    (self.outer, self.wanted) = Default::default();
                    if !self.due.is_empty() && !std::mem::replace(&mut self.is_asking, true) {
                        common.inputs.push(Input::Await(subscription));
                    }
                }
                let is_owed = is_finished && std::mem::take(&mut self.owes_delivery);
                if self.events.is_empty() && !is_owed {
                    return;
                }
                let events = Event::share(std::mem::take(&mut self.events), &mut common.last_events);
                Effect::Deliver { subscription, through, events }
            }
            _ if !is_finished => return,
            Goal::CatchUp(from) => {
                let reached = cut(&mut self.events, (from, through), catch_up_bytes(limits));
                Effect::CaughtUp { request, events: std::mem::take(&mut self.events).into(), reached }
            }
            Goal::Page(page) => {
                let more = page.end.map(|end| end.cursor(self.at));
                Effect::Synced { request, rows: std::mem::take(&mut page.rows), more }
            }
        };
        common.effects.push(effect);
    }

    /// What the transaction at a position has done. While it opens, that is the next so many rows entering the result.
    fn causes(&self, position: Position, rows: usize) -> Causes<'_> {
        if let Some(opening) = &self.opening {
            let outer = opening.rows.iter().take(rows).map(|row| [None, Some(row)]).collect();
            return Causes { position, outer, groups: &[], has_flips: false };
        }
        let first = self.outer.partition_point(|event| event.candidate.position < position);
        let events = self.outer.range(first..).take_while(|event| event.candidate.position == position);
        let due = self.due.get(&position);
        let (groups, has_flips) = due.map_or((&[][..], false), |due| (&due.groups, due.has_flips));
        Causes { position, outer: events.map(sides).collect(), groups, has_flips }
    }

    /// Takes one transaction, or one part of its opening, unless views are missing.
    fn step(
        &mut self,
        reader: Reader<'_>,
        position: Position,
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<Option<Missing>, Reason> {
        let (tuning, trace) = (&reader.plan.tuning, RefCell::default());
        let to_skip = match (&self.goal, &self.opening) {
            (Goal::Page(page), Some(opening)) => page.rows_to_skip(opening.passed),
            _ => 0,
        };
        let mut causes =
            self.causes(position, if to_skip > 0 { to_skip.min(OPENING_ROWS) } else { OPENING_ROWS });
        // Looking everything up again is what finds out which watches are still needed.
        let spare = self.watches.len().saturating_sub(2 * self.needed_watches);
        causes.has_flips |= self.opening.is_none() && tuning.spare_watches.is_exceeded_by(spare);
        let (taken, has_flips) = (causes.outer.len(), causes.has_flips);
        let outcome = self.references.work_out(reader, &causes, &mut common.sorted, &trace);
        if !trace.borrow().missing.is_empty() {
            self.look_ahead(reader, position, common, &trace);
        }
        let Trace { missing, missing_from, views, watches, next_flip, work, .. } = trace.take();
        budget.charge(8 + 4 * taken + work);
        if let Some(from) = missing_from {
            let waits = self.wanted.as_ref().map_or(0, |wanted| wanted.waits) + usize::from(!self.is_live());
            self.wanted = Some(Wanted { missing: missing.clone(), views, waits }.into());
            return if waits > MOST_WAITS { Err(Reason::TooSlow) } else { Ok(Some((missing, from))) };
        }
        let outcome = outcome.map_err(Reason::FilterFailed)?;
        self.count_references(reader, position, &outcome, &mut common.watchers);
        self.keep_watches(watches, has_flips, &mut common.watchers);
        self.check_limits(reader, &common.watchers)?;
        next_flip.into_iter().for_each(|flip| self.note_change(flip, None));
        self.wanted.iter_mut().for_each(|wanted| wanted.waits = 0);
        self.give(reader.plan, (position, taken), &outcome, &mut common.candidates);
        Ok(None)
    }

    fn check_limits(
        &mut self,
        Reader { views, plan, .. }: Reader<'_>,
        watchers: &Watchers,
    ) -> Result<(), Reason> {
        let most_bytes = plan.tuning.limits.related_bytes();
        if self.view_bytes > most_bytes {
            let distinct = Set::from_iter(self.references.views());
            self.view_bytes =
                distinct.into_iter().filter_map(|id| views.get(id)).map(|view| view.bytes).sum();
        }
        // A live follower's are counted already. It must fit whenever a request does, or clients would catch up for ever.
        let watches = if self.is_live() { 0 } else { self.references.views().len() + self.watches.len() };
        if self.references.rows > MOST_ROWS || self.needed_watches > MOST_WATCHES {
            Err(Reason::TooManyRelatedRows)
        } else if self.view_bytes > most_bytes {
            Err(Reason::RelatedRowsTooLarge)
        } else if self.opening.is_some() && !watchers.has_room_for(watches, &plan.tuning) {
            Err(Reason::NoRoomForViews)
        } else {
            Ok(())
        }
    }

    /// Notes the views that its later transactions are likely to miss, so that one read has them all. Otherwise it could
    /// take no more transactions in a second than it can make reads one after another.
    fn look_ahead(
        &self,
        reader: Reader<'_>,
        position: Position,
        common: &mut Common,
        trace: &RefCell<Trace>,
    ) {
        let most = &reader.plan.tuning.related_lookahead;
        let later = std::iter::successors(self.next_after(position), |at| self.next_after(*at));
        let positions = match self.opening {
            Some(_) => vec![position],
            None => Vec::from_iter(later.take_while(|at| *at <= self.through).take(most.get())),
        };
        most.count(positions.len() >= most.get());
        for position in positions {
            let causes = self.causes(position, OPENING_ROWS * most.get() / 8);
            _ = self.references.work_out(reader, &causes, &mut common.sorted, trace);
        }
    }

    fn count_references(
        &mut self,
        Reader { views, plan, .. }: Reader<'_>,
        position: Position,
        outcome: &Outcome<'_>,
        watchers: &mut Watchers,
    ) {
        let is_live = self.is_live();
        let later = Span { after: position, through: if is_live { views.frontier() } else { self.through } };
        self.references.apply(outcome, plan.plan.relations.len(), |id, is_new| {
            if is_new && !planted!("related-later-change-missed") {
                let deltas = views.get(id).expect("it was just read").deltas_in(later);
                deltas.for_each(|delta| note(&mut self.due, (delta.position, delta.xid), Some(id)));
            }
            let bytes = views.get(id).map_or(0, |view| view.bytes);
            self.view_bytes =
                if is_new { self.view_bytes + bytes } else { self.view_bytes.saturating_sub(bytes) };
            match (is_live, is_new) {
                (true, true) => watchers.add(Watch::Rows(id), self.id),
                (true, false) => watchers.remove(Watch::Rows(id), self.id),
                (false, _) => {}
            }
        });
    }

    /// Adds watches. If they are `all` that it needs, it drops the others.
    fn keep_watches(&mut self, watches: Vec<Watch>, are_all: bool, watchers: &mut Watchers) {
        let mut former = if are_all { std::mem::take(&mut self.watches) } else { Set::default() };
        for watch in watches {
            if self.watches.insert(watch) && !former.remove(&watch) && self.is_live() {
                watchers.add(watch, self.id);
            }
        }
        former.into_iter().filter(|_| self.is_live()).for_each(|watch| watchers.remove(watch, self.id));
        if are_all || self.opening.is_some() {
            self.needed_watches = self.watches.len();
        }
    }

    /// Passes on so many of the query's own rows or events, and then the related ones.
    fn give(
        &mut self,
        SharedPlan { plan, tuning, .. }: &SharedPlan,
        (position, taken): (Position, usize),
        Outcome { changes, .. }: &Outcome<'_>,
        candidates: &mut Candidates,
    ) {
        let Some(opening) = &mut self.opening else {
            let due = self.due.remove(&position).map(|due| due.xid);
            let xid = self.outer.front().filter(|_| taken > 0).map(|event| event.candidate.xid).or(due);
            let transaction = (position, xid.expect("something happened there"));
            self.events.extend(self.outer.drain(..taken));
            self.events.extend(changes.iter().map(|change| candidates.event(plan, transaction, change)));
            return self.at = position;
        };
        if let Goal::Page(page) = &mut self.goal {
            let own = opening.rows.range(..taken).map(|row| (0, row));
            let related = changes.iter().filter_map(|it| Some((usize::from(it.index) + 1, &**it.rows[1]?)));
            page.add(plan, opening.passed, own.chain(related), tuning.limits.page_bytes);
        }
        opening.rows.drain(..taken);
        opening.passed += taken;
    }
}

fn note(due: &mut BTreeMap<Position, Due>, (position, xid): (Position, Xid), group: Option<ViewId>) {
    let due = due.entry(position).or_insert_with(|| Due { xid, ..Due::default() });
    match group {
        Some(view) if due.groups.last() != Some(&view) => due.groups.push(view),
        Some(_) => {}
        None => due.has_flips = true,
    }
}
