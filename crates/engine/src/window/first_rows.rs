//! A subscription's first rows at one position.
//!
//! The store orders the rows of many groups. They are tested here, and if too few pass the store is asked for more, in
//! the end with the window's own filter.
//! A view that is large, or that many subscriptions read, is asked for by itself, so that
//! they all [share its pages](crate::margins::pages). The streams are then merged.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Edge, Group, OrderedRange, Page, Position, SortKey, Want};
use sv_query::{EvalError, Filter, Keys, Plan};

use crate::budget::{Budget, Turn, filter_units};
use crate::empty_groups::EmptyGroups;
use crate::ids::SubscriptionId;
use crate::interface::{ReadRequest, Reason};
use crate::listing::Listing;
use crate::loads::Asker;
use crate::margins::margin::SortedRow;
use crate::margins::pages::{Groups, PageRequest, PageRow, SharedPage, SortedPage};
use crate::probe::{Memo, NOT_HYDRATED};
use crate::progress::Span;
use crate::requests::Request;
use crate::scan::grown;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::summaries::summarised_select;
use crate::views::Views;
use crate::worker::Worker;

/// A window's rows must fit in memory together.
const MAX_WINDOW_BYTES: usize = 64 << 20;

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
    /// The ranks of the rows that a margin may keep. The others borrow their page's memory, and must soon be dropped.
    kept: Range<usize>,
    /// The stretches of the order that are read.
    ranges: Vec<Arc<OrderedRange>>,
    /// The groups that are in no stream yet.
    others: Option<Listing>,
    /// Those that are not finished.
    streams: Vec<Stream>,
    /// Whether the filter is nothing but the choice of groups, apart from what it is for everybody.
    is_keyed: bool,
    /// Otherwise, all that it asks besides, if that needs nothing but a row.
    conditions: Option<Filter>,
    /// What is tested of the client's filter as the rows are read.
    narrowing: Option<Arc<Filter>>,
    memo: Memo,
    rows: Vec<Arc<SortedRow>>,
    bytes: usize,
    /// Whether it has stopped at a row beyond the window's end, on which the filter fails or which is too long.
    is_stopped: bool,
}

impl FirstRows {
    /// Starts the reads. The subscription's views must be hydrated at the position until the result is complete.
    pub fn start(
        shared: &Shared,
        worker: &mut Worker,
        (asker, subscription): (Asker, SubscriptionId),
        at: Position,
        [needed, wanted]: [usize; 2],
        budget: &mut Budget,
    ) -> Result<FirstRows, Reason> {
        let reader = worker.reader(shared, subscription).ok_or(Reason::Ended)?;
        let order = reader.plan.order().clone();
        let bounds = reader.plan.outer().bounds(&order, reader.params);
        let stretches = Edge::reserved_before(&order, &bounds).into_iter().chain([bounds]);
        let range = |edges| OrderedRange::new(order.clone(), edges, wanted);
        let ranges = Vec::from_iter(stretches.map(range).map(Arc::new));
        let (others, streams, rows, bytes, is_stopped) = Default::default();
        let memo = Memo::for_window(needed);
        let mut this = FirstRows {
            asker,
            subscription,
            at,
            needed,
            wanted,
            kept: 0..usize::MAX,
            ranges,
            others,
            streams,
            is_keyed: reader.plan.plan.selects.iter().all(|select| select.keyed),
            conditions: (reader.plan.tests_only_rows && !reader.plan.outer().keyed)
                .then(|| reader.plan.plan.permission(reader.params, &mut |_| None))
                .flatten(),
            narrowing: reader.narrowing_filter(at, budget),
            memo,
            rows,
            bytes,
            is_stopped,
        };
        for groups in this.divide_groups(shared, worker, budget).map_err(Reason::of_filter)? {
            this.open_streams(shared, worker, &groups, budget).map_err(Reason::of_filter)?;
        }
        this.list_others(shared, worker, budget).map_err(Reason::of_filter)?;
        Ok(this)
    }

    /// Spares it finding the shared copies of the other rows. In a collation those also share the work on their keys.
    pub fn keep_only(&mut self, ranks: Range<usize>) {
        if !self.ranges[0].order.may_have_reserved_keys() {
            self.kept = ranks;
        }
    }

    fn open_streams(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        groups: &Groups,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        for range in self.ranges.clone() {
            let request = PageRequest {
                plan: self.asker.task.plan,
                groups: groups.clone(),
                at: self.at,
                range,
                filter: self.narrowing.clone(),
            };
            let page = self.ask(shared, worker, &request, 0, budget)?;
            let stream = Stream { request, page, taken: 0, pages_read: 0 };
            let unread = stream.arrived().map(|page| page.unread.clone()).filter(|it| !it.is_empty());
            self.streams.push(stream);
            if let Some(groups) = unread {
                self.open_streams(shared, worker, &Groups::Listed(groups), budget)?;
            }
        }
        Ok(())
    }

    /// Lists more of the groups that share a read, and starts that read once it has them all.
    fn list_others(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        let Some(listing) = &mut self.others else { return Ok(()) };
        let reader = worker.reader(shared, self.subscription).expect("it exists");
        let is_wanted = |group: &Group| !shared.empty.is_empty_from(group, self.at);
        if let Some(groups) = listing.run_for(reader, &mut self.memo, is_wanted, budget)? {
            self.others = None;
            self.open_streams(shared, worker, &Groups::Listed(groups.into()), budget)?;
        }
        Ok(())
    }

    /// The rows, and whether the subscription has no others.
    pub fn finish(self) -> (Vec<Arc<SortedRow>>, bool) {
        (self.rows, self.streams.is_empty() && !self.is_stopped)
    }

    /// Returns the views that are read by themselves, and begins to list all the subscription's other groups.
    fn divide_groups(
        &mut self,
        shared: &Shared,
        worker: &Worker,
        budget: &mut Budget,
    ) -> Result<Vec<Groups>, EvalError> {
        let (reader, router) = (
            worker.reader(shared, self.subscription).expect("it exists"),
            shared.router(self.asker.task.plan),
        );
        let plan = reader.plan;
        // Otherwise each window behind the guard would test all its team's rows, only to find none.
        if plan.outer().is_shut(reader.params, &reader.at(self.at, &mut self.memo)) {
            budget.charge(self.memo.take_steps());
            return Ok(Vec::new());
        }
        let (mut views, mut others) = (Vec::new(), Listing::new(self.at));
        for path in &plan.outer().paths {
            let arrangement = path.index.arrangement;
            match path.keys {
                // If a subquery's filter is only its key, a view has the same values for all who read it.
                Keys::Values(child) if plan.plan.selects[child].keyed && path.only.is_none() => {
                    reader.at(self.at, &mut self.memo).listing().any_view(child, &mut |view| {
                        let path = plan.paths_of(child).find(|path| plan.family(*path) == view.family);
                        let key = (path.expect("the view is one of the subquery's"), view.key.clone());
                        views.push((Reverse(view.bytes), key, arrangement));
                        Ok(false)
                    })?;
                }
                _ => others.add_path(reader, path, &mut self.memo)?,
            }
        }
        views.sort_unstable();
        let mut divided = Vec::new();
        for (Reverse(bytes), (path, key), arrangement) in views {
            let is_popular =
                || router.few_readers(&[(path, key.clone())], &plan.tuning.many_readers).is_none();
            if !plan.tuning.separate_views.is_reached_by(divided.len())
                && (plan.tuning.large_view_bytes.is_exceeded_by(bytes) || is_popular())
            {
                divided.push(Groups::OfView { family: plan.family(path), key, arrangement });
            } else {
                let view = reader.at(self.at, &mut self.memo).view(path, &key)?;
                others.add_view(reader.views, view, arrangement, plan.select_of(path));
            }
        }
        self.others = Some(others);
        Ok(divided)
    }

    /// A view's first page, if its summary has it. Otherwise it asks the writer to keep one.
    fn summarised_page(
        &self,
        shared: &Shared,
        worker: &mut Worker,
        groups: &Groups,
        budget: &mut Budget,
    ) -> Option<SortedPage> {
        let (Groups::OfView { family, key, .. }, [_]) = (groups, &self.ranges[..]) else { return None };
        let (plan, view) = (self.asker.task.plan, shared.views.id_of(*family, key)?);
        summarised_select(shared.plans.get(plan))?;
        let Some(summary) = shared.summaries.get(shared.router(plan), (plan, view), self.at) else {
            worker.requests.push(Request::Summarise(plan, view));
            return None;
        };
        let mut rest = summary.rows_at(self.at).map(|(key, row)| (key.clone(), row.clone()));
        let rows = Vec::from_iter(rest.by_ref().take(self.wanted));
        let has_more = rest.next().is_some() || !summary.has_all_rows();
        budget.charge(summary.work() + rows.len());
        let more = if has_more { Some(rows.last()?.1.clone()) } else { None };
        let mut page = SortedPage::new(rows, more, &worker.windows.meter);
        page.unread = summary.unread(Span { after: self.at, through: self.at }).collect();
        Some(page)
    }

    /// Returns the page, which is read from the store unless a summary has it or another window has just asked for it.
    fn ask(
        &self,
        shared: &Shared,
        worker: &mut Worker,
        request: &PageRequest,
        pages_read: u32,
        budget: &mut Budget,
    ) -> Result<SharedPage, EvalError> {
        let Asker { task, priority, subscription: asker } = self.asker;
        if let Some(page) = worker.windows.pages.find(request, task) {
            return Ok(page);
        } else if pages_read == 0
            && let Some(page) = self.summarised_page(shared, worker, &request.groups, budget)
        {
            return Ok(worker.windows.pages.keep(request.clone(), page));
        }
        let mut listing = Listing::new(self.at);
        let groups = match &request.groups {
            Groups::Listed(groups) => Some(groups.clone()),
            Groups::OfView { family, key, arrangement } => {
                let Shared { views, empty, .. } = shared;
                listing.add_view(
                    views,
                    views.find(*family, key).ok_or(NOT_HYDRATED)?,
                    *arrangement,
                    Plan::OUTER,
                );
                present_groups(&mut listing, (views, empty), self.at, budget)?.map(Arc::from)
            }
        };
        if groups.as_ref().is_some_and(|groups| groups.is_empty()) {
            return Ok(Arc::new(Ok(SortedPage::default()).into()));
        }
        let want = Want::Ordered { at: self.at, range: request.range.clone() };
        let (limit_bytes, is_listed) =
            (grown(&shared.tuning, shared.tuning.limits.page_bytes, pages_read), groups.is_some());
        let read = ReadRequest {
            groups: groups.unwrap_or_default(),
            want,
            after: None,
            limit_bytes,
            priority,
            asker,
            filter: request.filter.clone(),
        };
        budget.charge(read.groups.len());
        worker.counters.window_reads += 1;
        let unasked = (!is_listed).then(|| (listing, read.clone()));
        let (page, task) = worker.windows.pages.start(request.clone(), task, unasked);
        if is_listed {
            worker.read(task, read)
        } else {
            worker.scheduler.wake(task)
        }
        Ok(page)
    }

    pub fn run(&mut self, shared: &Shared, worker: &mut Worker, budget: &mut Budget) -> Result<Turn, Reason> {
        worker.subscriptions.get(self.subscription).ok_or(Reason::Ended)?;
        while self.others.is_some() {
            if budget.is_spent() {
                return Ok(Turn::Paused);
            }
            self.list_others(shared, worker, budget).map_err(Reason::of_filter)?;
        }
        loop {
            self.streams.retain(|stream| !stream.is_finished());
            if self.has_enough() || self.is_stopped || self.streams.is_empty() {
                return Ok(Turn::Finished);
            } else if self.bytes > MAX_WINDOW_BYTES {
                return Err(Reason::WindowTooLarge);
            } else if budget.is_spent() {
                return Ok(Turn::Paused);
            }
            self.turn_pages(shared, worker, budget).map_err(Reason::of_filter)?;
            let pages = SmallVec::<[_; 4]>::from_iter(self.streams.iter().map(|it| it.page.clone()));
            if pages.iter().any(|page| page.get().is_none()) {
                return Ok(Turn::Waiting);
            }
            let pages = pages.iter().flat_map(|page| page.get()).map(|page| page.as_ref().map_err(|it| *it));
            let pages = pages.collect::<Result<SmallVec<[_; 4]>, _>>().map_err(Reason::FilterFailed)?;
            self.merge(shared, worker, &pages, budget).map_err(Reason::of_filter)?;
        }
    }

    fn has_enough(&self) -> bool {
        self.rows.len() >= if self.bytes > MAX_WINDOW_BYTES { self.needed } else { self.wanted }
    }

    /// Takes rows from the streams' pages in order, until one of those is used up or there is another reason to stop.
    fn merge(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        pages: &[&SortedPage],
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        loop {
            let heads = self.streams.iter().zip(pages).map(|(stream, page)| page.rows.get(stream.taken));
            let heads = heads.enumerate().filter_map(|(place, head)| Some((place, head?)));
            let Some((place, head)) = heads.min_by_key(|(_, head)| -> &SortKey { &head.key }) else {
                return Ok(());
            };
            budget.charge((pages.len() - 1) * head.key.comparison_work());
            self.streams[place].taken += 1;
            self.take_row(shared, worker, head, budget)?;
            let is_used_up = self.streams[place].taken == pages[place].rows.len();
            if is_used_up
                || self.has_enough()
                || self.is_stopped
                || self.bytes > MAX_WINDOW_BYTES
                || budget.is_spent()
            {
                return Ok(());
            }
        }
    }

    /// Asks for the next page of each stream whose rows have all been taken.
    fn turn_pages(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        for place in 0..self.streams.len() {
            // The page that follows may be at hand already.
            while let Some(range) = self.streams[place].next_range() {
                let Stream { request, pages_read, .. } = &self.streams[place];
                let reader = worker.reader(shared, self.subscription).expect("it exists");
                let is_rare = shared.tuning.unfiltered_pages.is_reached_by(*pages_read as usize + 1);
                let filter =
                    is_rare.then(|| reader.plan.outer().store_filter(reader.params)).flatten().map(Arc::new);
                let filter = self.narrowing.clone().or(filter);
                let (request, pages_read) =
                    (PageRequest { range: range.into(), filter, ..request.clone() }, pages_read + 1);
                let page = self.ask(shared, worker, &request, pages_read, budget)?;
                self.streams[place] = Stream { request, page, taken: 0, pages_read };
            }
        }
        Ok(())
    }

    fn take_row(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        PageRow { key, row, for_margins }: &PageRow,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        let reader = worker.reader(shared, self.subscription).expect("it was just seen");
        // A row that is in several of the groups comes once for each.
        let is_new = self.rows.last().is_none_or(|last| last.key != *key);
        let mut steps = 0;
        let is_included = match self.is_keyed || !is_new {
            true => Ok(is_new && (for_margins.get().is_some() || reader.plan.outer().admits(row))),
            false => match self.conditions.as_ref().and_then(|it| it.verdict(row.encoded(), &mut steps)) {
                Some(verdict) => Ok(verdict),
                None => reader.at(self.at, &mut self.memo).includes(row),
            },
        };
        let work = self.memo.take_steps() / 2 + filter_units(steps) + key.count_work();
        budget.charge(reader.plan.cost(1, row.encoded().len()) + work);
        let fails = match is_included {
            Ok(is_included) => is_included && self.ranges[0].order.is_too_long(row),
            Err(error) => error != NOT_HYDRATED,
        };
        if fails && self.rows.len() >= reader.limit() {
            self.is_stopped = true;
        } else if is_included? {
            if for_margins.get().is_none() && !self.kept.contains(&self.rows.len()) {
                let primary_key = reader.plan.plan.table.primary_key_of(row);
                self.rows.push(
                    SortedRow { key: key.clone(), primary_key, row: row.clone(), _charge: None }.into(),
                );
            } else if for_margins.get().is_none() {
                self.ranges[0].order.check(row)?;
                // A margin compares its keys without a pause.
                key.prepare();
                let (id, plan) = (self.asker.task.plan, &shared.plans.get(self.asker.task.plan).plan);
                let primary_key = plan.table.primary_key_of(row);
                for_margins.get_or_init(|| worker.windows.share_row((id, plan), key, &primary_key, row));
            }
            self.rows.extend(for_margins.get().cloned());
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
        self.arrived().is_some_and(|page| self.taken == page.rows.len() && page.more.is_none())
    }

    fn next_range(&self) -> Option<OrderedRange> {
        let page = self.arrived().filter(|page| self.taken == page.rows.len())?;
        Some(self.request.range.after(page.more.as_ref()?))
    }
}

/// Lists more of the groups of a page for windows, and asks the store for the page once it has them all.
pub fn list_page(
    shared: &Shared,
    worker: &mut Worker,
    task: Task,
    budget: &mut Budget,
) -> Result<(), Reason> {
    let Job::Page(id) = task.job else { panic!("it is not the task of a page") };
    let (Shared { views, empty, .. }, windows) = (shared, &mut worker.windows);
    let Some(read) = windows.pages.get_mut(id) else { return Ok(()) };
    let Some((listing, _)) = &mut read.unasked else { return Ok(()) };
    // A page holds no views. Its view loses the position only if the holds of all who wait for it have expired.
    let listed = present_groups(listing, (views, empty), read.request.at, budget).or(Err(Reason::TooSlow))?;
    match listed.map(|groups| (groups, read.unasked.take().expect("it was just seen").1)) {
        None => worker.scheduler.wake(task),
        Some((groups, _)) if groups.is_empty() => {
            worker.end_page(task, Some(Page::default())).into_iter().for_each(|it| worker.scheduler.wake(it))
        }
        Some((groups, request)) => worker.read(task, ReadRequest { groups: groups.into(), ..request }),
    }
    Ok(())
}

/// Goes on with the listing of a view that has the same values for all who read it.
fn present_groups(
    listing: &mut Listing,
    (views, empty): (&Views, &EmptyGroups),
    at: Position,
    budget: &mut Budget,
) -> Result<Option<Vec<Group>>, EvalError> {
    let is_wanted = |group: &Group| !empty.is_empty_from(group, at);
    listing.run(views, |_, rows| Ok(rows.total().present_at(at)), is_wanted, budget)
}
