//! One view's summary: which of the view's groups it follows, which of those it has yet to read, and their first rows.
//!
//! A group is followed if its value is in the view at any position from `since` on. The log is then sifted for it, so
//! every change to it comes here. Whether it counts at a position is asked of the view, so a move changes no version.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use sv_model::{Cursor, Edge, Group, Key, Mark, OrderedRange, Page, Position, Priority, Row, SortKey, Want};
use sv_model::{Xid, planted};
use sv_query::Plan;

use super::list::{List, Version};
use crate::budget::Budget;
use crate::empty_groups::EmptyGroups;
use crate::event::Candidate;
use crate::ids::Map;
use crate::interface::{FetchId, ReadRequest};
use crate::listing::Listing;
use crate::margins::rows_outside;
use crate::plan::SharedPlan;
use crate::progress::Span;
use crate::views::{View, Views};

const GROUP_BYTES: usize = 2 * size_of::<Group>();

pub struct Summary {
    /// It answers for every position from here to the frontier. The view must keep its history from here.
    pub(super) since: Position,
    list: List,
    /// How many rows it tries to have at each of those positions.
    depth: usize,
    /// How many it had after its first read. It is `None` until then, and all its groups are unread.
    loaded: Option<usize>,
    /// The groups that have entered the view, and may have rows that the log has not shown.
    unread: BTreeSet<Key>,
    listing: Option<Box<Listing>>,
    /// The place at which a read was last cut short. The list ends there or earlier, so no later read need go further.
    last_read: Option<Edge>,
    /// The read that is under way, with its position and groups.
    pub(super) fetch: Option<(FetchId, Position, Arc<[Group]>)>,
}

/// A summary that has had its first read, with what it needs in order to answer.
#[derive(Clone, Copy)]
pub struct Summarised<'s> {
    pub(super) summary: &'s Summary,
    pub(super) plan: &'s SharedPlan,
    pub(super) view: &'s View,
}

/// The rows that any window of the plan may want, with its margin.
fn wanted_rows(plan: &SharedPlan) -> usize {
    plan.greatest_limit + rows_outside(&plan.tuning, plan.greatest_limit)
}

fn is_present(view: &View, group: &Key, span: Span) -> bool {
    view.values.get(group.encoded()).is_some_and(|it| it.total().present_during(span))
}

fn only(at: Position) -> Span {
    Span { after: at, through: at }
}

fn group_of(plan: &SharedPlan, key: &Key) -> Group {
    Group { arrangement: plan.outer().paths[0].index.arrangement, key: key.clone() }
}

/// Which of its group's flips moved a version. One that wrote the row did not, since the change is its candidate.
fn moves_of(flips: &[(Position, Xid)], version: &Version, replaced: Position) -> Range<usize> {
    let first = flips.partition_point(|(at, _)| *at <= version.written);
    first..first + flips[first..].partition_point(|(at, _)| *at < replaced)
}

impl Summary {
    /// It follows the log from the views' frontier, which must be between transactions.
    pub(super) fn new(views: &Views, plan: &SharedPlan, view: &View) -> Summary {
        let (since, depth) = (views.frontier(), 2 * wanted_rows(plan));
        let mut listing = Box::new(Listing::new(since));
        listing.add_view(views, view, plan.outer().paths[0].index.arrangement, Plan::OUTER);
        let (loaded, unread, fetch) = Default::default();
        Summary {
            since,
            list: List::new(),
            depth,
            loaded,
            unread,
            listing: Some(listing),
            last_read: None,
            fetch,
        }
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.loaded.is_some()
    }

    pub(super) fn bytes(&self) -> usize {
        let groups = self.unread.len() + self.fetch.as_ref().map_or(0, |it| it.2.len());
        size_of::<Summary>() + self.list.bytes() + GROUP_BYTES * groups
    }

    pub(super) fn changes(&self) -> usize {
        self.list.changes.len()
    }

    /// Notes the groups that enter the view between two marks. It is `None` if the summary cannot go on.
    pub(super) fn follow_view(
        &mut self,
        (plan, view): (&SharedPlan, &View),
        marks: [Mark; 2],
        empty: &EmptyGroups,
    ) -> Option<()> {
        // The first parts of a transaction were sifted without the values that its later parts add.
        if marks.iter().any(|mark| !mark.is_whole() && view.changed_in(Span::of(mark.position))) {
            return None;
        }
        let [after, through] = marks.map(|mark| mark.frontier());
        for delta in view.deltas_in(Span { after, through }).filter(|delta| !delta.value.has_null()) {
            if !is_present(view, &delta.value, Span { after: self.since, through: after })
                && !empty.is_empty_from(&group_of(plan, &delta.value), delta.position)
                && !planted!("summary-ignores-new-groups")
            {
                self.unread.insert(delta.value.clone());
            }
        }
        Some(())
    }

    /// Takes in a changed row. It is `None` if the summary cannot go on.
    pub(super) fn follow_row(
        &mut self,
        (plan, view): (&SharedPlan, &View),
        (change, frontier): (&Arc<Candidate>, Position),
        budget: &mut Budget,
    ) -> Option<()> {
        match is_present(view, &change.group.key, Span { after: self.since, through: frontier }) {
            true => self.list.apply(plan, change, budget),
            false => Some(()),
        }
    }

    pub(super) fn wants_to_read(&self) -> bool {
        self.fetch.is_none() && (self.listing.is_some() || !self.unread.is_empty())
    }

    /// The read of its unread groups. Listing those of a large view takes several calls.
    pub(super) fn next_read(
        &mut self,
        id: FetchId,
        plan: &SharedPlan,
        (views, empty): (&Views, &EmptyGroups),
    ) -> Option<ReadRequest> {
        let (at, groups): (_, Arc<[Group]>) = match &mut self.listing {
            None => (views.frontier(), self.unread.iter().map(|key| group_of(plan, key)).collect()),
            Some(listing) => {
                let (at, budget) = (self.since, &mut Budget::unlimited());
                let is_wanted = |group: &Group| !empty.is_empty_from(group, at);
                let listed = listing.run(views, |_, rows| Ok(rows.total().present_at(at)), is_wanted, budget);
                (at, listed.ok()??.into())
            }
        };
        self.listing = None;
        if groups.is_empty() {
            self.loaded = Some(0);
            return None;
        }
        self.fetch = Some((id, at, groups.clone()));
        let [first, last] = Edge::outermost();
        let edges = [first, self.last_read.clone().unwrap_or(last)];
        let range = OrderedRange::new(plan.order().clone(), edges, self.depth.max(1)).into();
        let (want, limit_bytes) = (Want::Ordered { at, range }, plan.tuning.fetch_bytes.get());
        Some(ReadRequest {
            groups,
            want,
            after: None,
            limit_bytes,
            priority: Priority::Resume,
            asker: None,
            filter: None,
        })
    }

    /// Takes in the answer to its read. It is `None` if a row cannot be ordered cheaply.
    pub(super) fn take_page(&mut self, plan: &SharedPlan, page: &Page, budget: &mut Budget) -> Option<()> {
        let (_, at, groups) = self.fetch.take()?;
        let (mut last, mut count) = (SortKey::all().start, 0);
        for item in &page.items {
            let row = item.new.as_ref().expect("a page of rows has only rows");
            let key = plan.order().key(row).ok().filter(|key| !key.is_costly())?;
            budget.spend(key.comparison_work() * 2 * page.items.len().ilog2() as usize)?;
            last = key.clone().just_after();
            if plan.outer().admits(row) {
                self.list.load(at, key, &groups[item.group as usize].key, row);
                count += 1;
            }
        }
        if page.more.is_some() {
            self.list.end_at(last);
            let (columns, slots) = (plan.order().columns.len(), plan.order().slots());
            self.last_read =
                page.last_row().map(|row| Edge { row: row.keep(&slots), columns, is_after: true });
        }
        // The first read has only groups that were there from the start.
        groups.iter().take_while(|_| self.loaded.is_some()).for_each(|it| _ = self.unread.remove(&it.key));
        self.loaded.get_or_insert(if page.more.is_some() { count } else { self.depth });
        Some(())
    }

    /// Forgets the history up to a position, and the rows that are too far down to matter at any later one.
    pub(super) fn trim(&mut self, view: &View, span: Span) {
        // A group might be forgotten, and enter again, before the read had ended.
        (self.since, self.fetch) = (span.after, None);
        let is_followed = |group: &Key| is_present(view, group, span);
        self.unread.retain(is_followed);
        let stays = |group: &Key| {
            view.values.get(group.encoded()).is_some_and(|it| it.total().present_throughout(span))
        };
        self.list.key_after(self.depth, span.after, stays).into_iter().for_each(|key| self.list.end_at(key));
        self.list.trim(span.after, is_followed);
    }
}

impl<'s> Summarised<'s> {
    /// Nothing is known of the rows from this key on.
    pub fn end(self) -> &'s SortKey {
        self.summary.list.end()
    }

    pub fn has_all_rows(self) -> bool {
        *self.end() == SortKey::all().end
    }

    /// The work of any of the calls below, at most.
    pub fn work(self) -> usize {
        self.summary.list.all().len() / 8 + self.summary.unread.len()
    }

    /// The view's rows before the end at a position, in order. Those of [unread](Summarised::unread) groups may be missing.
    pub fn rows_at(self, at: Position) -> impl Iterator<Item = (&'s SortKey, &'s Row)> {
        let present =
            self.summary.list.at(at).filter(move |(_, it)| is_present(self.view, &it.group, only(at)));
        present.map(|(key, version)| (key, &version.row))
    }

    /// The groups that a reader must get from the store for a span, in order.
    pub fn unread(self, span: Span) -> impl Iterator<Item = Group> {
        let present = self.summary.unread.iter().filter(move |key| is_present(self.view, key, span));
        present.map(move |key| group_of(self.plan, key))
    }

    /// For each group, the span's transactions in which it may have entered or left the view, in order.
    fn flips(self, span: Span) -> Map<&'s Key, Vec<(Position, Xid)>> {
        let mut flips = Map::<&Key, Vec<_>>::default();
        for delta in self.view.deltas_in(span) {
            flips.entry(&delta.value).or_default().push((delta.position, delta.xid));
        }
        flips.values_mut().for_each(Vec::dedup);
        flips
    }

    fn changes(self, span: Span) -> impl Iterator<Item = &'s Arc<Candidate>> {
        self.summary.list.changes.iter().filter(move |it| span.contains(it.position))
    }

    /// The memory that a span's [candidates](Summarised::candidates) would take, in parts that are each of one transaction.
    pub fn sizes(self, span: Span) -> Vec<(Position, usize)> {
        let mut sizes = Vec::from_iter(self.changes(span).map(|it| (it.position, it.bytes())));
        // How much more each flip moves than the one before it in its group.
        let (flips, mut growth) = (self.flips(span), Map::<(&Key, usize), isize>::default());
        for (_, version, replaced) in self.summary.list.all() {
            let Some(own) = flips.get(&version.group) else { continue };
            let (moves, bytes) = (moves_of(own, version, replaced), self.candidate(version, own[0]).bytes());
            *growth.entry((&version.group, moves.start)).or_default() += bytes as isize;
            *growth.entry((&version.group, moves.end)).or_default() -= bytes as isize;
        }
        for (group, own) in &flips {
            let mut bytes = 0;
            for (place, (position, _)) in own.iter().enumerate() {
                bytes += growth.get(&(*group, place)).unwrap_or(&0);
                sizes.push((*position, bytes as usize));
            }
        }
        sizes
    }

    /// All that a span did to the rows before the end, apart from those of unread groups.
    pub fn candidates(self, span: Span) -> Vec<Arc<Candidate>> {
        let (flips, changed) = (self.flips(span), self.changes(span));
        // Live delivery counts the holders of its own candidates.
        let changed = changed
            .map(|it| Candidate::changed(it.cursor(), it.xid, it.before.clone(), it.after.clone()).into());
        changed.chain(self.moved(|group| flips.get(group).map_or(&[], Vec::as_slice))).collect()
    }

    /// The rows before the end that a transaction gives to, or takes from, those who gain or lose the whole view.
    pub fn moved_whole(self, by: (Position, Xid)) -> Vec<Arc<Candidate>> {
        let only = [by];
        self.moved(|group| if is_present(self.view, group, Span::of(by.0)) { &only } else { &[] })
    }

    fn moved<'t>(self, flips: impl Fn(&Key) -> &'t [(Position, Xid)]) -> Vec<Arc<Candidate>> {
        let mut moved = Vec::new();
        for (_, version, replaced) in self.summary.list.all() {
            let flips = flips(&version.group);
            let moves = flips[moves_of(flips, version, replaced)].iter();
            moved.extend(moves.map(|by| Arc::new(self.candidate(version, *by))));
        }
        moved
    }

    fn candidate(self, version: &Version, (position, xid): (Position, Xid)) -> Candidate {
        let primary_key = self.plan.plan.table.primary_key_of(&version.row);
        let at = Cursor { position, group: group_of(self.plan, &version.group), primary_key };
        Candidate::moved(at, xid, &version.row)
    }

    /// Whether a new summary would serve windows that this one cannot.
    pub(super) fn has_run_out(self, frontier: Position) -> bool {
        let (Summary { depth, loaded, unread, .. }, wanted) = (self.summary, wanted_rows(self.plan));
        let fewest = wanted.min(loaded.unwrap_or(0) / 2);
        !self.has_all_rows()
            && (*depth < wanted || unread.is_empty() && self.rows_at(frontier).take(fewest).count() < fewest)
    }
}
