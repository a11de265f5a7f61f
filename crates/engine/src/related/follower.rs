//! Follows the stream of a query's own rows, and adds the related rows to it.
//!
//! A follower first *opens*: it asks the engine for the query's rows at a position, and counts their references. A first
//! sync ends there. A catch-up or live delivery then takes one transaction at a time.

mod look_ahead;
mod private_steps;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sv_model::{Cursor, Group, Key, Position, Priority, Row, Xid, planted};

use super::asks::Asks;
use super::dependents::{Dependents, Suspect};
use super::events::Candidates;
use super::lookup::Trace;
use super::needs::{MOST_ROWS, Read};
use super::orders::{NO_ROOM, Pin, SortedGroups, UNSORTED};
use super::pages::{Page, cut};
use super::parties::{Cause, Due, Lack, Notice, Parties, Worked, sides};
use super::private::Private;
use super::references::{Causes, Outcome};
use super::shares::{Shares, Weight};
use super::watches::{WATCH_BYTES, Watch};
use crate::budget::{Budget, Turn};
use crate::event::{Candidate, Event};
use crate::ids::{FamilyId, RequestId, SubscriptionId, ViewId};
use crate::interface::{Effect, Input, ReadRequest, Reason};
use crate::plan::SharedPlan;
use crate::probe::Reader;
use crate::progress::{Progress, Span};
use crate::scan::grown;
use crate::tuning::Tuning;
use crate::usage::Part;
use crate::views::Views;

/// An opening takes the query's rows so many at a time. That decides the order of a first sync, so all nodes must agree.
pub const OPENING_ROWS: usize = 64;
/// Each level of relations and of their subqueries takes a load. With more, views are being trimmed as fast as they come.
const MOST_WAITS: usize = 512;
/// Other pages count their rows' bytes. A catch-up's count their events', which for short rows are about this many times more.
const EVENT_OVERHEAD: usize = 32;
/// A catch-up opens once for up to so many pages of its own rows' changes, since each may cover very few transactions.
const PAGES_PER_OPENING: u8 = 8;

/// What the followers of one worker share.
#[derive(Default)]
pub struct Common {
    pub parties: Parties,
    pub shares: Shares,
    pub sorted: SortedGroups,
    pub candidates: Candidates,
    pub last_events: Arc<[Event]>,
    /// What they ask of the engine, about the queries' own rows.
    pub inputs: Vec<Input>,
    pub asks: Asks,
    /// What the engine's driver is to be told.
    pub effects: Vec<Effect>,
}

pub enum Goal {
    Page(Box<Page>),
    /// The frontier is the node's when it was asked.
    CatchUp {
        from: Progress,
        earlier_pages: u32,
        frontier: Position,
    },
    Live,
}

#[derive(Default)]
struct Opening {
    rows: VecDeque<Row>,
    /// Their memory when the last of them came. Most share the allocation of a page, which lasts as long as any does.
    bytes: usize,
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
    /// The orders of a step that has paused in its sorting.
    pins: Vec<Pin>,
}

/// Views to hydrate from a position.
type Missing = (Vec<(FamilyId, Key)>, Position);

/// What a follower needs before it can go on.
pub enum Wait {
    Views(Missing),
    Page(Box<ReadRequest>),
}

pub struct Follower {
    pub id: RequestId,
    pub subscription: SubscriptionId,
    goal: Goal,
    /// The position at which it opens, and then that of the last transaction that it has taken.
    at: Position,
    opening: Option<Box<Opening>>,
    /// The events of the query's own rows that it has yet to take. It has been given all of them `through` a position.
    outer: VecDeque<Event>,
    through: Position,
    due: BTreeMap<Position, Due>,
    /// Whether it waits for the engine's answer to one of its inputs.
    is_asking: bool,
    /// How many pages of its own rows' changes it has had, with those that its client had before.
    pages: u32,
    /// How many more times it may ask for those after it has opened.
    further_pages: u8,
    owes_delivery: bool,
    events: Vec<Event>,
    wanted: Option<Box<Wanted>>,
    pub private: Option<Box<Private>>,
    /// Whether it has failed with the shared views, and has yet to become private.
    must_reopen: bool,
    /// Where a private one must next look for changes to its groups.
    next_read: Option<Position>,
}

/// Each page of a catch-up opens afresh, so they are larger than others.
fn catch_up_bytes(tuning @ Tuning { limits, .. }: &Tuning, earlier_pages: u32) -> usize {
    let first = limits.page_bytes.max(limits.buffer_bytes / 32);
    grown(tuning, first.div_ceil(EVENT_OVERHEAD), earlier_pages).saturating_mul(EVENT_OVERHEAD)
}

impl Follower {
    /// A catch-up must have asked for the events of the query's own rows.
    pub fn new(id: RequestId, subscription: SubscriptionId, goal: Goal, at: Position) -> Follower {
        let (outer, due, events, wanted) = Default::default();
        Follower {
            id,
            subscription,
            pages: if let Goal::CatchUp { earlier_pages, .. } = goal { earlier_pages } else { 0 },
            further_pages: 0,
            is_asking: matches!(goal, Goal::CatchUp { .. }),
            goal,
            at,
            opening: Some(Box::default()),
            outer,
            through: at,
            due,
            owes_delivery: false,
            events,
            wanted,
            private: None,
            must_reopen: false,
            next_read: None,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.goal, Goal::Live)
    }

    pub fn is_opening(&self) -> bool {
        self.opening.is_some()
    }

    pub fn is_sorting(&self) -> bool {
        self.wanted.as_ref().is_some_and(|wanted| !wanted.pins.is_empty())
    }

    pub fn weight(&self, parties: &Parties) -> Weight {
        let needs = parties.part_of(self.id) * WATCH_BYTES;
        let rows = self.opening.as_ref().map_or(0, |opening| opening.bytes);
        let private = self.private.as_ref().map_or(0, |private| private.visible.bytes);
        let answer = match &self.goal {
            Goal::Live => return Weight { all: needs + rows + private, passing: rows },
            Goal::Page(page) => page.bytes,
            Goal::CatchUp { .. } => (self.outer.len() + self.events.len()) * size_of::<Candidate>(),
        };
        Weight { all: needs + rows + answer + private, passing: needs + rows + answer }
    }

    /// Whether so many transactions and events wait for it that it had better catch up.
    pub fn has_long_backlog(&self) -> bool {
        self.outer.len() + self.due.len() > MOST_ROWS / 16
    }

    /// Has it open again as a private follower, if it can. One that is already delivering must fall behind instead.
    pub fn retry(&mut self) -> bool {
        self.must_reopen = self.private.is_none() && (self.is_opening() || !self.is_live());
        self.must_reopen
    }

    /// Opens where it is, with these groups in place of the shared views. It must not be asking for anything.
    pub fn reopen(&mut self, mut private: Box<Private>, parties: &mut Parties) {
        private.is_live = self.is_live();
        parties.make_private(self.id);
        (self.private, self.opening) = (Some(private), Some(Box::default()));
        (self.must_reopen, self.due, self.wanted) = Default::default();
        if let Goal::Page(page) = &mut self.goal {
            page.clear();
        }
    }

    /// The private groups that the next page of its first sync can use, and their position.
    pub fn into_leftover(self) -> Option<(Position, Box<Private>)> {
        let Goal::Page(page) = self.goal else { return None };
        page.end.map(|_| self.at).zip(self.private)
    }

    pub fn priority(&self) -> Priority {
        match self.goal {
            Goal::Live => Priority::Move,
            Goal::CatchUp { .. } => Priority::Resume,
            Goal::Page { .. } => Priority::FirstSync,
        }
    }

    /// The position through which it has given every event, unless it is as far as the query's own rows.
    pub fn held_at(&self) -> Option<Position> {
        let is_waiting = self.opening.is_some() || self.is_asking && !self.is_live();
        if is_waiting { Some(self.at) } else { self.next_after(self.at).map(Position::before) }
    }

    pub fn position(&self, own: Position) -> Position {
        self.held_at().into_iter().fold(own.max(self.through), Position::min)
    }

    fn next_after(&self, position: Position) -> Option<Position> {
        let outer = self.outer.get(self.outer.partition_point(|it| it.candidate.position <= position));
        let due = self.due.range(Position(position.0 + 1)..).next();
        outer
            .map(|it| it.candidate.position)
            .into_iter()
            .chain(due.map(|(at, _)| *at))
            .chain(self.next_read)
            .min()
    }

    pub fn take_rows(&mut self, at: Position, rows: Vec<Row>, more: Option<Cursor>) {
        if self.at == crate::interface::LATEST {
            (self.at, self.through) = (at, at);
        }
        let opening = self.opening.as_mut().expect("it asks for rows only while it opens");
        opening.rows.extend(rows);
        opening.bytes = opening.rows.iter().map(|row| size_of::<Row>() + row.encoded().len()).sum();
        (opening.has_all_rows, opening.after, self.is_asking) = (more.is_none(), more, false);
    }

    /// A related row can depend on any of a transaction's events, so it asks for more until it has a whole one.
    pub fn take_page(&mut self, events: &[Event], reached: Progress, views: &Views, common: &mut Common) {
        self.outer.extend(events.iter().cloned());
        match (reached, &self.goal) {
            (Progress::Through(through), Goal::CatchUp { frontier, .. }) if self.opening.is_none() => {
                // Its earlier steps may not have seen a subquery's flips beyond that frontier.
                self.go_on(Span { after: self.through, through: through.min(*frontier) }, views, common)
            }
            (Progress::Through(through), Goal::CatchUp { from, .. }) if through >= from.begun() => {
                (self.through, self.is_asking) = (through, false);
                self.opening.take_if(|_| through == self.at);
                self.further_pages = if self.opening.is_some() { PAGES_PER_OPENING - 1 } else { 0 };
            }
            (from, _) => self.ask_for_page(from, common),
        }
    }

    fn ask_for_page(&mut self, from: Progress, common: &mut Common) {
        (self.pages, self.is_asking) = (self.pages.saturating_add(1), true);
        let (request, subscription, earlier_pages) = (self.id, self.subscription, self.pages);
        common.inputs.push(Input::NextPage { request, subscription, from, earlier_pages })
    }

    /// Whether a catch-up that has taken all that it was given, and still has room, waits for more.
    fn asks_for_more(&mut self, common: &mut Common) -> bool {
        let Goal::CatchUp { frontier, .. } = self.goal else { return false };
        if !self.is_asking && self.further_pages > 0 && self.through < frontier {
            (self.at, self.further_pages) = (self.through, self.further_pages - 1);
            self.ask_for_page(Progress::Through(self.through), common);
        }
        self.is_asking
    }

    /// Lets a catch-up take a further span, unless a group's history has been trimmed while it waited.
    fn go_on(&mut self, span: Span, views: &Views, common: &Common) {
        let watches = Vec::from_iter(common.parties.needs(self.id).watches());
        let has_history = |id| views.get(id).is_some_and(|view| view.is_hydrated_at(span.after));
        if common.parties.needs(self.id).shared_groups().all(has_history) {
            changes_to(&watches, views, span).for_each(|notice| note(&mut self.due, notice));
            self.through = span.through;
        } else {
            self.further_pages = 0;
        }
        self.is_asking = false;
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
    pub fn note_change(&mut self, transaction: (Position, Xid), watch: Watch) {
        note(&mut self.due, (transaction, watch));
    }

    /// The same for a private follower's group.
    pub fn note_private_change(&mut self, transaction: (Position, Xid), group: &Group) {
        if self.private.as_mut().is_some_and(|private| private.expect(group, transaction.0)) {
            due_at(&mut self.due, transaction);
        }
    }

    /// The views that must keep their history for it, though the index of watchers may not have them.
    pub fn pinned<'a>(&'a self, views: &'a Views, parties: &'a Parties) -> impl Iterator<Item = ViewId> {
        let wanted = self.wanted.iter().flat_map(|wanted| {
            let begun = wanted.missing.iter().filter_map(|(family, key)| views.id_of(*family, key));
            begun.chain(wanted.views.iter().copied())
        });
        let watches = (!self.is_live()).then(|| parties.needs(self.id).watches()).into_iter().flatten();
        wanted.chain(watches.filter_map(|watch| match watch {
            Watch::Rows(view) | Watch::Values(view) | Watch::Use(view) => Some(view),
            Watch::Value(..) | Watch::Group(_) | Watch::Table(_) => None,
        }))
    }

    /// Goes as far as it can. A first sync or a catch-up has been answered once it has finished.
    pub fn run(
        &mut self,
        reader: Reader<'_>,
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<(Turn, Option<Wait>), Reason> {
        if self.must_reopen && self.is_asking {
            return Ok((Turn::Waiting, None));
        } else if self.must_reopen {
            self.reopen(Box::default(), &mut common.parties);
        }
        let (request, subscription) = (self.id, self.subscription);
        let tuning = &reader.plan.tuning;
        let outcome = loop {
            if self.is_full(tuning) {
                self.through = self.at;
                break (Turn::Finished, None);
            } else if let Some(opening) = &mut self.opening {
                if !opening.has_all_rows && opening.rows.len() < OPENING_ROWS {
                    if !std::mem::replace(&mut self.is_asking, true) {
                        let (at, after) = (self.at, opening.after.take());
                        let table = (reader.plan.plan.table.id, tuning.concurrent_pages.get());
                        let (user, _) = common.shares.owner(request);
                        common.asks.add(
                            request,
                            (user, table),
                            Input::FirstSync { request, subscription, at, after },
                        );
                    }
                    return Ok((Turn::Waiting, None));
                }
                self.opening.take_if(|opening| opening.rows.is_empty());
            }
            let next = self.next_after(self.at).filter(|next| *next <= self.through);
            let Some(position) = self.opening.as_ref().map(|_| self.at).or(next) else {
                if self.asks_for_more(common) {
                    return Ok((Turn::Waiting, None));
                }
                break (Turn::Finished, None);
            };
            if budget.is_spent() {
                break (Turn::Paused, None);
            } else if let Some(missing) = self.step(reader, position, common, budget)? {
                break (Turn::Waiting, Some(missing));
            } else if self.is_sorting() {
                break (Turn::Paused, None);
            }
        };
        if self.opening.is_none() && self.private.is_none() {
            common.parties.seek_equal(self.id, reader.views);
        }
        self.report(outcome.0 == Turn::Finished, tuning, common);
        Ok(outcome)
    }

    /// Whether it has enough for a page. A catch-up's may have far more, and is then cut.
    fn is_full(&self, tuning: &Tuning) -> bool {
        match &self.goal {
            Goal::Page(page) => page.end.is_some(),
            Goal::CatchUp { earlier_pages, .. } => {
                self.events.len() * size_of::<Candidate>() > catch_up_bytes(tuning, *earlier_pages)
            }
            Goal::Live => false,
        }
    }

    fn report(&mut self, is_finished: bool, tuning: &Tuning, common: &mut Common) {
        let (request, subscription) = (self.id, self.subscription);
        // The views can be ahead of its own rows, so its next step may be beyond the last that it can take.
        let through = self.held_at().filter(|_| !is_finished).map_or(self.through, |it| it.min(self.through));
        let effect = match &mut self.goal {
            Goal::Live => {
                if is_finished {
                    (self.outer, self.wanted) = Default::default();
                    let has_later_steps = !self.due.is_empty() || self.next_read.is_some();
                    if has_later_steps && !std::mem::replace(&mut self.is_asking, true) {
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
            Goal::CatchUp { from, earlier_pages, .. } => {
                let reached = cut(&mut self.events, (from, through), catch_up_bytes(tuning, *earlier_pages));
                Effect::CaughtUp { request, events: std::mem::take(&mut self.events).into(), reached }
            }
            Goal::Page(page) => {
                let more = page.end.map(|end| end.cursor(self.at));
                Effect::Synced { request, at: self.at, rows: std::mem::take(&mut page.rows), more }
            }
        };
        common.effects.push(effect);
    }

    /// What the transaction at a position has done to its own rows. While it opens, the next so many enter the result.
    fn own_changes(&self, position: Position, rows: usize) -> Vec<[Option<&Row>; 2]> {
        if let Some(opening) = &self.opening {
            return opening.rows.iter().take(rows).map(|row| [None, Some(row)]).collect();
        }
        let first = self.outer.partition_point(|event| event.candidate.position < position);
        self.outer
            .range(first..)
            .take_while(|event| event.candidate.position == position)
            .map(sides)
            .collect()
    }

    /// Takes one transaction, or one part of its opening, unless views are missing.
    fn step(
        &mut self,
        reader: Reader<'_>,
        position: Position,
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<Option<Wait>, Reason> {
        self.outer.make_contiguous();
        if let Some(mut private) = self.private.take() {
            let outcome = self.step_privately(&mut private, (reader, position), common, budget);
            self.private = Some(private);
            return outcome;
        }
        if let Some(Due { groups, .. }) = self.due.get_mut(&position) {
            groups.sort_unstable();
            groups.dedup();
        }
        let cause = cause_at(position, &self.outer, &self.due);
        let copied = common.parties.copy(self.id, &cause, |Worked { events, later, .. }| {
            budget.charge(4 + events.len() / 4);
            self.events.extend(cause.outer.iter().chain(events).cloned());
            later.iter().for_each(|notice| note(&mut self.due, *notice));
        });
        let is_still_missing = |Lack { view: (family, key), from, .. }: &&Lack| {
            let view = reader.views.id_of(*family, key).and_then(|id| reader.views.get(id));
            !view.is_some_and(|view| view.is_hydrated_at(*from))
        };
        if copied.is_some() {
            self.finish_transaction(position);
            Ok(None)
        } else if let Some(Lack { view, from, .. }) =
            common.parties.lack(self.id, &cause).filter(is_still_missing)
        {
            // The other views are in the same load.
            budget.charge(4);
            self.wait_for((vec![view.clone()], *from), Vec::new())
        } else {
            self.work_out((reader, None), position, common, budget)
        }
    }

    fn finish_transaction(&mut self, position: Position) {
        self.outer.drain(..self.outer.partition_point(|event| event.candidate.position <= position));
        self.due.remove(&position);
        self.at = position;
    }

    /// `views` are those that it has read so far.
    fn wait_for(&mut self, (missing, from): Missing, views: Vec<ViewId>) -> Result<Option<Wait>, Reason> {
        let waits = self.wanted.as_ref().map_or(0, |wanted| wanted.waits) + usize::from(!self.is_live());
        self.wanted = Some(Wanted { missing: missing.clone(), views, waits, pins: Vec::new() }.into());
        if waits > MOST_WAITS { Err(Reason::TooSlow) } else { Ok(Some(Wait::Views((missing, from)))) }
    }

    /// A step that no other member of its party has taken.
    fn work_out(
        &mut self,
        (reader @ Reader { views, plan, .. }, private): (Reader<'_>, Option<&mut Private>),
        position: Position,
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<Option<Wait>, Reason> {
        let (needs, trace) = (common.parties.needs(self.id), RefCell::default());
        let to_skip = match (&self.goal, &self.opening) {
            (Goal::Page(page), Some(opening)) => page.rows_to_skip(opening.passed),
            _ => 0,
        };
        let outer =
            self.own_changes(position, if to_skip > 0 { to_skip.min(OPENING_ROWS) } else { OPENING_ROWS });
        let due = self.due.get(&position).filter(|_| self.opening.is_none());
        let (visible, sorted, to_read) = match private {
            Some(Private { visible, sorted, lacking, .. }) => (Some(&*visible), sorted, Some(lacking)),
            None => (None, &mut common.sorted, None),
        };
        let changed = visible.map(|visible| Vec::from_iter(visible.changed.iter().copied()));
        let suspects = match visible {
            // A flip shows as a change to a private group, unless the filter fails on the row, which then stays.
            Some(visible) => (!visible.has_failing_rows() || !due.is_some_and(Due::has_flips)).then(Vec::new),
            None if self.has_spare_watches(plan, &common.parties) => None,
            None => suspects(&[&needs.dependents], (due, position), (reader, &trace)),
        };
        let groups = changed.as_deref().or(due.map(|due| &due.groups[..])).unwrap_or_default();
        let (is_private, taken, tests_all) =
            (visible.is_some(), outer.len(), suspects.is_none() && visible.is_none());
        let causes = Causes { position, outer, groups, suspects };
        let outcome = needs.references.work_out((reader, visible), &causes, sorted, &trace);
        if !is_private && !trace.borrow().missing.is_empty() {
            self.look_ahead(reader, (position, outcome.as_ref().ok()), common, &trace);
        }
        let Trace {
            missing,
            missing_from,
            lacking,
            views: read,
            watches,
            mut edges,
            next_flips,
            work,
            pins,
            ..
        } = trace.take();
        budget.charge(8 + 4 * taken + work);
        self.wanted.iter_mut().for_each(|wanted| wanted.pins = Vec::new());
        let cause = cause_at(position, &self.outer, &self.due);
        if let Some(to_read) = to_read.filter(|_| !lacking.is_empty()) {
            *to_read = lacking;
            return Ok(None);
        } else if let Some(from) = missing_from {
            common.parties.note_lack(self.id, || Lack {
                cause: cause.kept(),
                view: missing[0].clone(),
                from,
            });
            return self.wait_for((missing, from), read);
        }
        let outcome = match outcome {
            Err(error) if error == UNSORTED => {
                let wanted = self.wanted.get_or_insert_default();
                (wanted.views, wanted.pins) = (read, pins);
                return Ok(None);
            }
            Err(error) if error == NO_ROOM => return Err(Reason::NoRoomForViews),
            outcome => outcome.map_err(Reason::FilterFailed)?,
        };
        let read = match (&self.opening, tests_all) {
            (Some(_), _) => Read::SoFar(watches),
            (None, false) => Read::More(watches),
            (None, true) => Read::All(watches),
        };
        let own_end = self.events.len() + cause.outer.len();
        if self.opening.is_none() {
            let transaction = (position, cause.outer.first().map_or(cause.due.xid, |it| it.candidate.xid));
            let related =
                outcome.changes.iter().map(|it| common.candidates.event(&plan.plan, transaction, it));
            self.events.extend(cause.outer.iter().cloned().chain(related));
        }
        if let Goal::Page(_) = self.goal {
            edges = Vec::new();
        }
        let (mut later, mut verdict) = (if is_private { first_of(next_flips) } else { next_flips }, Ok(()));
        later.sort_unstable();
        later.dedup();
        let span =
            Span { after: position, through: if self.is_live() { views.frontier() } else { self.through } };
        common.parties.step(self.id, taken + outcome.changes.len(), |needs, is_shared| {
            let difference = needs.apply(reader, (&outcome, work), (read, edges));
            later.extend(changes_to(&difference.gained, views, span));
            verdict = needs.check_limits(reader, (position, &cause.due.groups), &difference);
            let worked = || Worked {
                cause: cause.kept(),
                events: self.events[own_end..].to_vec(),
                later: later.clone(),
            };
            (difference, (is_shared && verdict.is_ok()).then(worked))
        });
        if let Err(reason) = verdict.and_then(|()| self.check_room(reader.views, common)) {
            // It may take the transaction again as a private follower.
            self.events.truncate(own_end - cause.outer.len());
            return Err(reason);
        }
        later.into_iter().for_each(|notice| note(&mut self.due, notice));
        self.wanted.iter_mut().for_each(|wanted| wanted.waits = 0);
        match self.opening {
            Some(_) => self.finish_part(plan, taken, &outcome),
            None => self.finish_transaction(position),
        }
        Ok(None)
    }

    /// Looking everything up again is what finds out which watches are still needed.
    fn has_spare_watches(&self, SharedPlan { tuning, .. }: &SharedPlan, parties: &Parties) -> bool {
        self.opening.is_none() && tuning.spare_watches.is_exceeded_by(parties.needs(self.id).spare_watches())
    }

    fn check_room(&self, views: &Views, Common { parties, shares, .. }: &Common) -> Result<(), Reason> {
        // A live follower's are counted already. It must fit whenever a request does, or clients would catch up for ever.
        let watches = if self.is_live() { 0 } else { parties.needs(self.id).size() };
        let passing = shares.passing_beside(self.id) / if self.is_live() { 2 } else { 1 };
        let limit_bytes =
            views.others.leaves(Part::Watches, views.tuning.limits.view_bytes).saturating_sub(passing);
        let has_room = match self.opening {
            Some(_) => parties.index().has_room_for(watches, limit_bytes),
            None => !parties.index().is_overfull(watches, limit_bytes),
        };
        if has_room { Ok(()) } else { Err(Reason::NoRoomForViews) }
    }

    /// Passes so many of the rows with which it opens, and their related ones.
    fn finish_part(
        &mut self,
        SharedPlan { plan, tuning, .. }: &SharedPlan,
        taken: usize,
        outcome: &Outcome<'_>,
    ) {
        let opening = self.opening.as_mut().expect("it is opening");
        if let Goal::Page(page) = &mut self.goal {
            let own = opening.rows.range(..taken).map(|row| (0, row));
            let related =
                outcome.changes.iter().filter_map(|it| Some((usize::from(it.index) + 1, &**it.rows[1]?)));
            page.add(plan, opening.passed, own.chain(related), tuning.limits.page_bytes);
        }
        opening.rows.drain(..taken);
        opening.passed += taken;
    }
}

/// The position must be the first that is still to be taken, and the events must be contiguous. It has none while opening.
fn cause_at<'a>(
    position: Position,
    outer: &'a VecDeque<Event>,
    due: &BTreeMap<Position, Due>,
) -> Cause<&'a [Event]> {
    let (events, _) = outer.as_slices();
    let count = events.partition_point(|event| event.candidate.position <= position);
    Cause { position, outer: &events[..count], due: due.get(&position).cloned().unwrap_or_default() }
}

/// The changes that the views already have to groups which have just begun to be watched.
fn changes_to<'a>(gained: &'a [Watch], views: &'a Views, span: Span) -> impl Iterator<Item = Notice> {
    let groups = gained.iter().filter_map(|watch| if let Watch::Rows(id) = watch { Some(*id) } else { None });
    groups.filter(|_| !planted!("related-later-change-missed")).flat_map(move |id| {
        let deltas = views.get(id).expect("it was just read").deltas_in(span);
        deltas.map(move |delta| ((delta.position, delta.xid), Watch::Rows(id)))
    })
}

fn due_at(due: &mut BTreeMap<Position, Due>, (position, xid): (Position, Xid)) -> &mut Due {
    due.entry(position).or_insert_with(|| Due { xid, ..Due::default() })
}

fn note(due: &mut BTreeMap<Position, Due>, (transaction, watch): Notice) {
    due_at(due, transaction).note(watch);
}

/// A private follower tests all its rows again at a flip, and so finds the next.
fn first_of(flips: Vec<Notice>) -> Vec<Notice> {
    Vec::from_iter(flips.into_iter().min())
}

/// The [suspects](Causes::suspects) of the transaction at a position.
fn suspects(
    dependents: &[&Dependents],
    (due, position): (Option<&Due>, Position),
    context: (Reader<'_>, &RefCell<Trace>),
) -> Option<Vec<Suspect>> {
    let mut suspects = Vec::new();
    if let Some(Due { flips, has_unlisted_flips, .. }) = due {
        (!has_unlisted_flips).then_some(())?;
        dependents.iter().try_for_each(|it| it.suspects((flips, position), context, &mut suspects))?;
    }
    suspects.sort_unstable();
    Some(suspects)
}
