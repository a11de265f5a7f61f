//! Reads a follower's groups a page at a time, and keeps only [the rows that it may see](super::visible).
//!
//! A shared view has all the rows of a key, so any failure to use one may be due to rows that are hidden from the user. No
//! client is told of such a failure. Its follower opens again as a *private* one, which alone decides whether to refuse.
//!
//! Before each step, the follower brings its groups to that step's position. It reads their changes from the store, and reads
//! all their rows again if a subquery's answer may have changed, since a row that it has dropped may then be visible.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Cursor, Group, Item, Page, Position, Priority, Want, Xid};
use sv_query::Plan;

use super::lookup::{Lookup, Trace};
use super::orders::SortedGroups;
use super::references::References;
use super::visible::Visible;
use super::watches::Watch;
use crate::budget::{Budget, Turn};
use crate::ids::{Set, ViewId};
use crate::interface::{ReadRequest, Reason};
use crate::meter::Charge;
use crate::probe::Reader;
use crate::scan::grown;
use crate::tuning::Tuning;
use crate::usage::Part;
use crate::views::Support;

/// What is left of one answer of the store.
struct Reading {
    groups: Arc<[Group]>,
    want: Want,
    items: VecDeque<Item>,
    after: Option<Cursor>,
    pages: u32,
}

/// The rows that an item gives to views or takes from them, as [`Visible::set`] takes them.
type Verdicts = SmallVec<[(ViewId, Support, Option<bool>); 2]>;

impl Reading {
    /// The groups must ascend.
    fn of<'g>(groups: impl Iterator<Item = &'g Group>, want: Want) -> Option<Reading> {
        let mut groups = Vec::from_iter(groups.cloned());
        groups.dedup();
        let (items, after, pages) = Default::default();
        (!groups.is_empty()).then(|| Reading { groups: groups.into(), want, items, after, pages })
    }

    fn is_finished(&self) -> bool {
        self.items.is_empty() && self.pages > 0 && self.after.is_none()
    }

    fn test(&self, item: &Item, visible: &Visible, lookups: &[Lookup<'_>]) -> Verdicts {
        let mut verdicts = Verdicts::new();
        for (index, id) in visible.views_of(&self.groups[item.group as usize]) {
            let lookup = &lookups[usize::from(index)];
            lookup.spend(4);
            let rows = (item.old.as_ref(), item.new.as_ref());
            for (support, difference) in lookup.views.differences_to(visible.get(id), rows) {
                let row = support.rest.as_ref().expect("the view keeps rows");
                let passes = if difference < 0 { Some(false) } else { lookup.includes(row).ok() };
                verdicts.push((id, support, passes));
            }
        }
        verdicts
    }

    /// Takes the items of a position, until the budget is spent or the trace has missing views.
    fn sift(
        &mut self,
        visible: &mut Visible,
        (reader, position): (Reader<'_>, Position),
        trace: &RefCell<Trace>,
        budget: &mut Budget,
    ) {
        let indexes = 0..reader.plan.plan.relations.len() as u8;
        let lookups =
            Vec::from_iter(indexes.map(|it| Lookup::new((reader, None, trace), it, position, true)));
        // One row of each turn may have to list a large subquery's views, which must not be most of the work.
        let (mut total, mut costliest) = (0, 0);
        while let Some(item) = self.items.front().filter(|item| item.position <= position)
            && (!budget.is_spent() || total <= 2 * costliest)
        {
            let verdicts = self.test(item, visible, &lookups);
            if !trace.borrow().missing.is_empty() {
                // The same load can bring the views that the next rows need.
                let next = self.items.iter().take(8 * reader.plan.tuning.related_lookahead.get());
                return next.for_each(|item| _ = self.test(item, visible, &lookups));
            }
            verdicts.into_iter().for_each(|(id, support, passes)| visible.set(id, support, position, passes));
            self.items.pop_front();
            let work = 1 + trace.borrow_mut().take_work();
            budget.charge(work);
            (total, costliest) = (total + work, costliest.max(work));
        }
    }
}

#[derive(Default)]
pub struct Private {
    pub is_live: bool,
    pub visible: Visible,
    pub sorted: SortedGroups,
    /// The groups that the present step has needed, and that it has yet to begin.
    pub lacking: Vec<(Group, u8)>,
    /// It can go on over many steps, and comes before the rows in each.
    changes: Option<Reading>,
    rows: Option<Reading>,
    /// The groups that may have changes which it has not read, each with a position that those are not beyond.
    unread: BTreeMap<Group, Position>,
    /// It has taken all its groups' changes up to here.
    read_through: Position,
    /// The position of the step that it has last begun.
    begun: Option<Position>,
    /// And that at which it last read all the rows again.
    pub reread_at: Option<Position>,
    /// It is set whenever it takes a row or a change.
    pub has_advanced: bool,
    /// Whether it watches the whole tables of subqueries, because it has asked those about too many values.
    pub watches_tables: bool,
    /// The size of its groups before the present step.
    settled_bytes: usize,
    charge: Option<Charge>,
}

impl Private {
    /// Returns false if it has begun the step at this position already.
    pub fn begin_step(&mut self, at: Position) -> bool {
        let is_new = self.begun.replace(at) != Some(at);
        if is_new {
            self.settled_bytes = self.visible.bytes;
        }
        is_new
    }

    /// Notes that a group may change up to a position. Returns false if it does not have the group.
    pub fn expect(&mut self, group: &Group, through: Position) -> bool {
        let is_own = self.visible.views_of(group).next().is_some();
        self.unread.extend(is_own.then(|| (group.clone(), through)));
        is_own
    }

    /// Begins to read the groups that were lacking at a position. Their watches, which it returns, must tell it of their
    /// changes after `watched_from`.
    pub fn add_lacking(&mut self, reader: Reader<'_>, at: Position, watched_from: Position) -> Vec<Watch> {
        let mut lacking = std::mem::take(&mut self.lacking);
        lacking.sort_unstable();
        for (group, index) in &lacking {
            let family = reader.plan.related_families[usize::from(*index)][Plan::OUTER][0];
            self.visible.begin((group.clone(), *index), family, at);
            self.expect(group, watched_from);
        }
        let groups = lacking.iter().map(|(group, _)| group);
        if let Some(rows) = Reading::of(groups.clone(), Want::Rows { at }) {
            (self.rows, self.changes, self.read_through) = (Some(rows), None, at);
        }
        groups.map(Watch::of_group).collect()
    }

    /// Begins to read every group again, and returns the groups' watches.
    pub fn reread(&mut self, at: Position) -> Vec<Watch> {
        (self.rows, self.watches_tables) = (Reading::of(self.visible.groups(), Want::Rows { at }), false);
        self.reread_at = Some(at);
        self.visible.groups().map(Watch::of_group).collect()
    }

    /// Brings the groups towards a position. It waits for the trace's missing views, or else for [a read](Private::request).
    pub fn advance(
        &mut self,
        reader: Reader<'_>,
        (position, through): (Position, Position),
        trace: &RefCell<Trace>,
        budget: &mut Budget,
    ) -> Result<Turn, Reason> {
        if self.changes.is_none() && self.read_through < position {
            self.changes =
                Reading::of(self.unread.keys(), Want::Changes { after: position.before(), through });
        }
        let mut turn = Turn::Finished;
        for slot in [&mut self.changes, &mut self.rows] {
            let Some(reading) = slot.as_mut().filter(|_| turn == Turn::Finished) else { continue };
            let items = reading.items.len();
            reading.sift(&mut self.visible, (reader, position), trace, budget);
            self.has_advanced |= reading.items.len() < items;
            turn = match reading.items.front() {
                Some(item) if item.position > position => Turn::Finished,
                Some(_) if trace.borrow().missing.is_empty() => Turn::Paused,
                _ => Turn::Waiting,
            };
            if let Some(Reading { want, .. }) = slot.take_if(|it| it.is_finished()) {
                (self.read_through, turn) = (self.read_through.max(want.span().1), Turn::Finished);
            }
        }
        self.check_size(reader, self.visible.bytes - self.settled_bytes).map(|()| turn)
    }

    fn awaited(&mut self) -> Option<&mut Reading> {
        self.changes.iter_mut().chain(&mut self.rows).find(|reading| reading.items.is_empty())
    }

    pub fn request(&mut self, tuning: &Tuning, priority: Priority) -> ReadRequest {
        let Reading { groups, want, after, pages, .. } = self.awaited().expect("it is waiting");
        let (groups, want, after) = (groups.clone(), want.clone(), after.clone());
        let limit_bytes = grown(tuning, tuning.limits.page_bytes, *pages);
        // Nobody is charged, since a user's budget would tell them how much was read.
        ReadRequest { groups, want, after, limit_bytes, priority, asker: None, filter: None }
    }

    pub fn take_page(&mut self, page: Page) {
        let reading = self.awaited().expect("it has asked for a page");
        (reading.items, reading.after, reading.pages) = (page.items.into(), page.more, reading.pages + 1);
    }

    /// The first transaction of which it has read a change that it has yet to take.
    pub fn next_change(&self) -> Option<(Position, Xid)> {
        self.changes.as_ref()?.items.front().map(|item| (item.position, item.xid))
    }

    /// Keeps only what the result needs after a transaction. Returns where it must next look for changes, unless it will
    /// be told of any.
    pub fn finish_step(
        &mut self,
        reader: Reader<'_>,
        at: Position,
        references: &References,
    ) -> Result<Option<Position>, Reason> {
        self.visible.trim(at);
        if self.visible.count() > references.views().len() {
            self.visible.retain(|index, id| references.has(index, id));
            let used = Set::from_iter(references.views());
            self.sorted.retain(|id| used.contains(&id));
        }
        self.check_size(reader, self.visible.bytes)?;
        self.read_through = self.read_through.max(at);
        Ok(self.next_change().map(|(position, _)| position).or_else(|| {
            self.unread.retain(|_, through| *through > self.read_through);
            (!self.unread.is_empty()).then(|| Position(self.read_through.0 + 1))
        }))
    }

    /// The query's limit applies both to what it keeps after a step, and to what one step adds.
    fn check_size(&mut self, Reader { views, .. }: Reader<'_>, bytes: usize) -> Result<(), Reason> {
        self.charge = None;
        self.charge = Some(views.private.charge(self.visible.bytes));
        // A live follower opens beside its first sync. If only one fits, the request must be the one that is refused.
        let reserve = if self.is_live { views.tuning.limits.related_bytes() } else { 0 };
        if bytes > views.tuning.limits.related_bytes() {
            Err(Reason::RelatedRowsTooLarge)
        } else if views.private.bytes()
            > views.others.leaves(Part::PrivateViews, views.tuning.limits.private_bytes()) + reserve
        {
            Err(Reason::NoRoomForViews)
        } else {
            Ok(())
        }
    }
}
