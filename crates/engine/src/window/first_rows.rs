//! A subscription's first rows at one position.
//!
//! The store orders the rows of many groups, but it knows no filters. So the rows are tested here, and if too few pass
//! the store is asked for more. A view that is large, or that many subscriptions read, is asked for by itself, so that
//! they all [share its pages](crate::margins::pages). The streams are then merged.

use std::cmp::Reverse;
use std::sync::Arc;

use sv_model::{ArrangementId, Edge, Group, OrderedRange, Position, Want};
use sv_query::{EvalError, Keys};

use crate::budget::Budget;
use crate::context::Context;
use crate::ids::SubscriptionId;
use crate::interface::{ReadRequest, Reason};
use crate::loads::Asker;
use crate::margins::margin::SortedRow;
use crate::margins::pages::{Groups, PageRequest, SharedPage, SortedPage};
use crate::probe::{Memo, NOT_HYDRATED};
use crate::progress::Span;
use crate::scan::grown;
use crate::views::View;

/// A view is read by itself if it has more readers than this, or takes more memory than this.
const MANY_READERS: usize = 16;
const LARGE_VIEW_BYTES: usize = 64 << 10;
/// At most this many are, the largest first. All the subscription's other groups share one more read.
const MOST_SEPARATE_VIEWS: usize = 7;
/// A window's rows must fit in memory together.
const MAX_WINDOW_BYTES: usize = 64 << 20;

/// How far a piece of work has come in one turn.
#[derive(PartialEq)]
pub enum Turn {
    Finished,
    /// The budget ran out.
    Paused,
    /// Its task will be woken when the store has answered.
    Waiting,
}

/// The rows of some groups, in order.
struct Stream {
    request: PageRequest,
    page: SharedPage,
    /// How many of the page's rows have been taken.
    taken: usize,
    pages_read: u32,
}

pub struct FirstRows {
    asker: Asker,
    subscription: SubscriptionId,
    at: Position,
    /// It finds `needed` rows, and goes on to `wanted` unless they are very large.
    needed: usize,
    wanted: usize,
    /// Those that are not finished.
    streams: Vec<Stream>,
    memo: Memo,
    rows: Vec<Arc<SortedRow>>,
    bytes: usize,
    /// Whether it has stopped at a row beyond the window's end, on which the filter fails.
    is_stopped: bool,
}

impl FirstRows {
    /// Starts the reads. The subscription's views must be hydrated at the position until the result is complete.
    pub fn start(
        context: &mut Context,
        (asker, subscription): (Asker, SubscriptionId),
        at: Position,
        [needed, wanted]: [usize; 2],
        budget: &mut Budget,
    ) -> Result<FirstRows, Reason> {
        let reader = context.reader(subscription).ok_or(Reason::Ended)?;
        let order = reader.plan.plan.window.clone().expect("the plan is a window's");
        let bounds = reader.plan.outer().bounds(&order, reader.params);
        let stretches = Edge::reserved_before(&order, &bounds).into_iter().chain([bounds]);
        let range = |[from, to]: [Edge; 2]| OrderedRange { order: order.clone(), from, to, rows: wanted };
        let ranges = Vec::from_iter(stretches.map(range).map(Arc::new));
        let (streams, memo, rows, bytes, is_stopped) = Default::default();
        let mut this =
            FirstRows { asker, subscription, at, needed, wanted, streams, memo, rows, bytes, is_stopped };
        for groups in this.divide_groups(context, budget).map_err(Reason::of_filter)? {
            for range in ranges.iter().cloned() {
                let request = PageRequest { plan: asker.task.plan, groups: groups.clone(), at, range };
                let page = this.ask(context, &request, 0, budget);
                this.streams.push(Stream { request, page, taken: 0, pages_read: 0 });
            }
        }
        Ok(this)
    }

    /// The rows, and whether the subscription has no others.
    pub fn finish(self) -> (Vec<Arc<SortedRow>>, bool) {
        (self.rows, self.streams.is_empty() && !self.is_stopped)
    }

    /// Divides the subscription's groups among the streams.
    fn divide_groups(&mut self, context: &Context, budget: &mut Budget) -> Result<Vec<Groups>, EvalError> {
        let (reader, router) =
            (context.reader(self.subscription).expect("it exists"), context.router(self.asker.task.plan));
        let (plan, probe) = (reader.plan, reader.at(self.at, &mut self.memo));
        // Otherwise each window behind the guard would test all its team's rows, only to find none.
        if plan.outer().is_shut(reader.params, &probe) {
            budget.charge(self.memo.take_steps());
            return Ok(Vec::new());
        }
        let (mut views, mut others) = (Vec::new(), Vec::new());
        for path in &plan.outer().paths {
            let arrangement = path.index.arrangement;
            match path.keys {
                // If a subquery's filter is only its key, a view has the same values for all who read it.
                Keys::Values(child) if plan.plan.selects[child].keyed => {
                    probe.any_view(child, &mut |view| {
                        let path = plan.paths_of(child).find(|path| plan.family(*path) == view.family);
                        let key = (path.expect("the view is one of the subquery's"), view.key.clone());
                        views.push((Reverse(view.bytes), key, arrangement));
                        Ok(false)
                    })?;
                }
                keys => probe.each_key(keys, |key| others.push(Group { arrangement, key: key.clone() }))?,
            }
        }
        views.sort_unstable();
        let mut divided = Vec::new();
        for (Reverse(bytes), (path, key), arrangement) in views {
            let is_popular =
                || router.readers(&[(path, key.clone())], 1, &mut Budget::new(MANY_READERS)).is_none();
            if divided.len() < MOST_SEPARATE_VIEWS && (bytes > LARGE_VIEW_BYTES || is_popular()) {
                divided.push(Groups::OfView { family: plan.family(path), key, arrangement });
            } else {
                others.extend(groups_of(probe.view(path, &key)?, arrangement, self.at));
            }
        }
        budget.charge(self.memo.take_steps() + others.len());
        divided.push(Groups::Listed(to_read(context, others, self.at)));
        Ok(divided)
    }

    /// Returns the page, which is read from the store unless another window has just asked for it.
    fn ask(
        &self,
        context: &mut Context,
        request: &PageRequest,
        pages_read: u32,
        budget: &mut Budget,
    ) -> SharedPage {
        let Asker { task, priority, subscription: asker } = self.asker;
        if let Some(page) = context.windows.pages.find(request, task) {
            return page;
        }
        let groups = match &request.groups {
            Groups::Listed(groups) => groups.clone(),
            Groups::OfView { family, key, arrangement } => {
                let view = context.views.find(*family, key).expect("the subscription reads the view");
                to_read(context, groups_of(view, *arrangement, self.at).collect(), self.at)
            }
        };
        budget.charge(groups.len());
        if groups.is_empty() {
            return Arc::new(Ok(SortedPage::default()).into());
        }
        let (page, task) = context.windows.pages.start(request.clone(), task);
        let want = Want::Ordered { at: self.at, range: request.range.clone() };
        let limit_bytes = grown(context.limits.page_bytes, pages_read);
        context.counters.window_reads += 1;
        context.read(task, ReadRequest { groups, want, after: None, limit_bytes, priority, asker });
        page
    }

    pub fn run(&mut self, context: &mut Context, budget: &mut Budget) -> Result<Turn, Reason> {
        context.subscriptions.get(self.subscription).ok_or(Reason::Ended)?;
        loop {
            self.streams.retain(|stream| !stream.is_finished());
            let is_enough =
                self.rows.len() >= if self.bytes > MAX_WINDOW_BYTES { self.needed } else { self.wanted };
            if is_enough || self.is_stopped || self.streams.is_empty() {
                return Ok(Turn::Finished);
            } else if self.bytes > MAX_WINDOW_BYTES {
                return Err(Reason::WindowTooLarge);
            } else if budget.is_spent() {
                return Ok(Turn::Paused);
            }
            self.turn_pages(context, budget);
            let pages = self.streams.iter().map(|stream| stream.page.get());
            let Some(pages) = pages.collect::<Option<Vec<_>>>() else { return Ok(Turn::Waiting) };
            let mut next = None;
            for (place, (stream, page)) in self.streams.iter().zip(pages).enumerate() {
                let row = page.as_ref().map_err(|error| Reason::FilterFailed(*error))?.rows.get(stream.taken);
                next = next.into_iter().chain(row.map(|(key, _)| (key, place))).min();
            }
            if let Some((_, place)) = next {
                self.take_row(context, place, budget).map_err(Reason::of_filter)?;
            }
        }
    }

    /// Asks for the next page of each stream whose rows have all been taken.
    fn turn_pages(&mut self, context: &mut Context, budget: &mut Budget) {
        for place in 0..self.streams.len() {
            // The page that follows may be at hand already.
            while let Some(range) = self.streams[place].next_range() {
                let Stream { request, pages_read, .. } = &self.streams[place];
                let (request, pages_read) =
                    (PageRequest { range: range.into(), ..request.clone() }, pages_read + 1);
                let page = self.ask(context, &request, pages_read, budget);
                self.streams[place] = Stream { request, page, taken: 0, pages_read };
            }
        }
    }

    fn take_row(
        &mut self,
        context: &mut Context,
        place: usize,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        let stream = &mut self.streams[place];
        stream.taken += 1;
        let (key, row) = &stream.arrived().expect("the row was just seen").rows[stream.taken - 1];
        let reader = context.reader(self.subscription).expect("it was just seen");
        // A row that is in several of the groups comes once for each.
        let is_new = self.rows.last().is_none_or(|last| last.key != *key);
        let is_included = if is_new { reader.at(self.at, &mut self.memo).includes(row) } else { Ok(false) };
        budget.charge(reader.plan.cost(1, row.encoded().len()) + self.memo.take_steps() / 2);
        if is_included.is_err_and(|error| error != NOT_HYDRATED) && self.rows.len() >= reader.limit() {
            self.is_stopped = true;
        } else if is_included? {
            stream.request.range.order.check(row)?;
            let primary_key = reader.plan.plan.table.primary_key_of(row);
            self.rows.push(context.windows.share_row(self.asker.task.plan, key, &primary_key, row));
            self.bytes += row.encoded().len();
        }
        Ok(())
    }
}

impl Stream {
    fn arrived(&self) -> Option<&SortedPage> {
        self.page.get()?.as_ref().ok()
    }

    fn is_finished(&self) -> bool {
        self.arrived().is_some_and(|page| self.taken == page.rows.len() && !page.has_more)
    }

    fn next_range(&self) -> Option<OrderedRange> {
        let page = self.arrived().filter(|page| self.taken == page.rows.len() && page.has_more)?;
        Some(self.request.range.after(&page.rows.last().expect("a page that is cut short has a row").1))
    }
}

fn groups_of(view: &View, arrangement: ArrangementId, at: Position) -> impl Iterator<Item = Group> {
    view.keys_during(Span { after: at, through: at }).map(move |key| Group { arrangement, key: key.clone() })
}

/// Puts groups in the order that a read needs, and leaves out those that are known to be empty.
fn to_read(context: &Context, mut groups: Vec<Group>, at: Position) -> Arc<[Group]> {
    groups.retain(|group| !context.empty.is_empty_from(group, at));
    // Comparing numbers is several times faster than comparing keys, and leaves the second sort little to do.
    groups.sort_by_cached_key(|Group { key, .. }| {
        key.encoded().iter().chain(&[0; 8]).take(8).fold(0, |start, byte| start << 8 | u64::from(*byte))
    });
    groups.sort();
    groups.dedup();
    groups.into()
}
