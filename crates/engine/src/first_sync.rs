//! A page of a subscription's rows at one position.
//!
//! The order of the rows depends on the query alone, so any node can go on from a page that another gave.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Cursor, Group, Item, Position, Priority, Row, Want};
use sv_query::EvalError;

use crate::budget::Budget;
use crate::ids::{RequestId, SubscriptionId};
use crate::interface::{Effect, Reason};
use crate::listing::Listing;
use crate::loads::Asker;
use crate::margins::margin::SortedRow;
use crate::pipelines::Pipelines;
use crate::probe::{Memo, Reader};
use crate::progress::Span;
use crate::reach::Reach;
use crate::reads::Answer;
use crate::scan::Scan;
use crate::scheduler::Task;
use crate::shared::Shared;
use crate::subset::{SubsetRead, cursor_after};
use crate::window::first_rows::{FirstRows, Turn};
use crate::window_sync;
use crate::worker::{ATTEMPTS, Worker};

/// The first read asks for this many groups, so that a page does not wait for fills that it will not use.
const FIRST_WINDOW: usize = 512;
/// A page ends after this fraction of a lease, so that it keeps its progress instead of losing its holds.
const PAGE_SHARE: u32 = 16;
/// An ordinary filter takes far less work than this on one of the store's pages.
const COSTLY_PAGE: usize = 1 << 19;

pub struct FirstSync {
    request: RequestId,
    asker: Asker,
    subscription: SubscriptionId,
    /// From the position of the rows to the frontier when they were asked for.
    span: Span,
    after: Option<Cursor>,
    subset: Option<SubsetRead>,
    attempts: usize,
    /// The subscription's views once they are hydrated, and the tick at which they were last held.
    held: Option<(Reach, u64)>,
    /// A window has `first_rows` in place of the next two. All are `None` while no views are held.
    listing: Option<Listing>,
    reading: Option<Reading>,
    first_rows: Option<FirstRows>,
}

struct Reading {
    began: Duration,
    scan: Scan,
    memo: Memo,
    /// A page from the store, and how many of its items have been filtered.
    answer: Option<(Answer, usize)>,
    /// The work of filtering those.
    work: usize,
    /// In a seek, the place after the last row of the last page that was filtered.
    sought: Option<Cursor>,
    rows: Vec<Row>,
    bytes: usize,
}

enum Filtered {
    /// The budget ran out, after this row if any has been filtered.
    Part(Option<Cursor>),
    All,
    /// The client's page is full at this row.
    Enough(Cursor),
}

impl FirstSync {
    pub fn new(
        task: Task,
        request: RequestId,
        subscription: SubscriptionId,
        span: Span,
        after: Option<Cursor>,
        subset: Option<SubsetRead>,
    ) -> FirstSync {
        let asker = Asker { task, priority: Priority::FirstSync, subscription: Some(subscription) };
        FirstSync {
            request,
            asker,
            subscription,
            span,
            after,
            subset,
            attempts: 0,
            held: None,
            listing: None,
            reading: None,
            first_rows: None,
        }
    }

    pub fn task(&self) -> Task {
        self.asker.task
    }

    /// Returns true once the page has been given.
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        pipelines: &mut Pipelines,
        budget: &mut Budget,
    ) -> Result<bool, Reason> {
        let (task, at) = (self.asker.task, self.span.after);
        if worker.reader(shared, self.subscription).ok_or(Reason::Ended)?.plan.plan.window.is_some() {
            let Some(window) = self.read_window(shared, worker, pipelines, budget)? else { return Ok(false) };
            let (rows, more) = window_sync::page(&window, at, self.after.as_ref(), shared.limits.page_bytes);
            worker.effects.push(Effect::Synced { request: self.request, rows, more });
            return Ok(true);
        }
        if worker.reads.is_reading(task) {
            return Ok(false);
        }
        let answer = worker.reads.take(task);
        if !self.hold_views(shared, worker, pipelines, budget)? {
            return Ok(false);
        }
        let reading = match &mut self.reading {
            Some(reading) => {
                reading.answer = reading.answer.take().or(answer.map(|answer| (answer, 0)));
                reading
            }
            None => {
                let Some(scan) = self.scan(shared, worker, budget).map_err(Reason::of_filter)? else {
                    worker.scheduler.postpone(task);
                    return Ok(false);
                };
                self.reading.insert(Reading {
                    began: worker.now,
                    scan,
                    memo: Memo::default(),
                    answer: None,
                    work: 0,
                    sought: None,
                    rows: Vec::new(),
                    bytes: 0,
                })
            }
        };
        let reader = worker.reader(shared, self.subscription).expect("it was just seen");
        let is_late = worker.now - reading.began > shared.limits.lease / PAGE_SHARE;
        let more = match reading
            .filter(reader, self.subset.as_ref(), at, shared.limits.page_bytes, budget)
            .map_err(Reason::of_filter)?
        {
            // Otherwise it could take minutes over one of the store's pages, perhaps for a client that has gone.
            Filtered::Part(Some(cursor)) if reading.work > COSTLY_PAGE && is_late => Some(cursor),
            Filtered::Part(_) if reading.work > COSTLY_PAGE => {
                worker.scheduler.postpone(task);
                return Ok(false);
            }
            Filtered::Part(_) => {
                worker.scheduler.resume(task);
                return Ok(false);
            }
            Filtered::Enough(cursor) => Some(cursor),
            Filtered::All if reading.scan.is_finished() => None,
            Filtered::All if is_late && let Some(cursor) = reading.resume_point() => Some(cursor),
            Filtered::All => {
                worker.read_next(shared, self.asker, &reading.scan);
                return Ok(false);
            }
        };
        let rows = std::mem::take(&mut reading.rows);
        worker.effects.push(Effect::Synced { request: self.request, rows, more });
        Ok(true)
    }

    /// Returns false while the subscription's views are being hydrated. What has been read is forgotten if they have
    /// lost history that it needs.
    fn hold_views(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        pipelines: &mut Pipelines,
        budget: &mut Budget,
    ) -> Result<bool, Reason> {
        if self.held.take_if(|(reach, held_at)| !worker.renew(shared, reach, held_at)).is_some() {
            self.attempts += 1;
            (self.listing, self.reading, self.first_rows) = (None, None, None);
        }
        if self.attempts == ATTEMPTS {
            return Err(Reason::TooSlow);
        } else if self.held.is_none() {
            let reach =
                pipelines.hydrate(shared, worker, (self.asker, self.span), &[self.subscription], budget);
            self.held = reach.map(|reach| (reach, shared.tick));
        }
        Ok(self.held.is_some())
    }

    /// Returns all of a window's rows, once it has them.
    fn read_window(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        pipelines: &mut Pipelines,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Arc<SortedRow>>>, Reason> {
        let (id, at) = (self.subscription, self.span.after);
        let limit = worker.reader(shared, id).expect("it was just seen").limit();
        if let Some(rows) = window_sync::cached_rows(shared, worker, pipelines, id, at) {
            return Ok(Some(rows));
        }
        if !self.hold_views(shared, worker, pipelines, budget)? {
            return Ok(None);
        }
        let first_rows = match &mut self.first_rows {
            Some(first_rows) => first_rows,
            None => {
                // It asks for the margin too, so that a subscription which is going live can share the read.
                let counts = [limit, limit + worker.windows.depth_outside(limit)];
                self.first_rows.insert(FirstRows::start(
                    shared,
                    worker,
                    (self.asker, id),
                    at,
                    counts,
                    budget,
                )?)
            }
        };
        match first_rows.run(shared, worker, budget)? {
            Turn::Paused => worker.scheduler.resume(self.asker.task),
            Turn::Waiting => {}
            Turn::Finished => {
                let (mut rows, _) = self.first_rows.take().expect("it has just finished").finish();
                rows.truncate(limit);
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// The scan of the subscription's groups, less those that are known to be empty. It is `None` if listing them has
    /// paused.
    fn scan(
        &mut self,
        shared: &Shared,
        worker: &Worker,
        budget: &mut Budget,
    ) -> Result<Option<Scan>, EvalError> {
        let (at, subset, memo) = (self.span.after, self.subset.as_ref(), &mut Memo::default());
        let reader = worker.reader(shared, self.subscription).expect("the subscription exists");
        let mut listing = match (self.listing.take(), subset.filter(|it| it.plan.uses_own_paths())) {
            (Some(listing), _) => listing,
            (None, None) => Listing::of(reader, at, memo)?,
            (None, Some(subset)) => {
                let mut listing = Listing::new(at);
                subset.plan.own_groups().for_each(|group| listing.add(group));
                listing
            }
        };
        let is_wanted = |group: &Group| {
            !shared.empty.is_empty_from(group, at) && subset.is_none_or(|it| it.may_match(reader, group))
        };
        let Some(groups) = listing.run_for(reader, memo, is_wanted, budget)? else {
            self.listing = Some(listing);
            return Ok(None);
        };
        Ok(Some(match subset.and_then(|subset| Some((subset, subset.plan.seek()?))) {
            Some((subset, seek)) => subset.ordered_scan(seek, groups, (at, self.after.as_ref()))?,
            None => Scan::new(groups, at, self.after.clone(), FIRST_WINDOW),
        }))
    }
}

impl Reading {
    /// Where another page could take over. A seek can say that only once it has found a row.
    fn resume_point(&self) -> Option<Cursor> {
        match self.scan.want() {
            Want::Ordered { .. } => self.sought.clone(),
            _ => self.scan.resume_point(),
        }
    }

    fn filter(
        &mut self,
        reader: Reader<'_>,
        subset: Option<&SubsetRead>,
        at: Position,
        limit: usize,
        budget: &mut Budget,
    ) -> Result<Filtered, EvalError> {
        let Some((Answer { asked, page }, done)) = &mut self.answer else { return Ok(Filtered::All) };
        let seek = subset.and_then(|subset| subset.plan.seek());
        let cursor = |item: &Item| {
            let (group, row) = (&asked[item.group as usize], item.new.as_ref().expect("it is a row"));
            let primary_key = reader.plan.plan.table.primary_key_of(row);
            seek.map_or_else(
                || Cursor { position: at, group: group.clone(), primary_key },
                |seek| cursor_after(seek, at, group, row),
            )
        };
        for item in &page.items[*done..] {
            if budget.is_spent() {
                return Ok(Filtered::Part(page.items[..*done].last().map(cursor)));
            }
            let previous = page.items[..*done].last().and_then(|item| item.new.as_ref());
            *done += 1;
            let (group, row) =
                (&asked[item.group as usize], item.new.as_ref().expect("a page of rows has only rows"));
            let probe = reader.at(at, &mut self.memo);
            let is_sent = match subset {
                Some(subset) => subset.sends(probe, (group, row), (&reader.plan.plan.table, previous)),
                None => probe.includes(row).and_then(|is_in| Ok(is_in && probe.sends_under(group, row)?)),
            };
            let work = reader.plan.cost(1, row.encoded().len())
                + subset.map_or(0, |subset| subset.cost(row))
                + self.memo.take_steps() / 2;
            budget.charge(work);
            self.work += work;
            if is_sent? {
                self.rows.push(row.clone());
                self.bytes += row.encoded().len();
                if self.bytes >= limit || subset.is_some_and(|subset| self.rows.len() as u64 >= subset.wanted)
                {
                    return Ok(Filtered::Enough(cursor(item)));
                }
            }
        }
        if seek.is_some()
            && let Some(last) = page.items.last()
        {
            self.sought = Some(cursor(last));
        }
        self.scan.advance(asked, page);
        (self.answer, self.work) = (None, 0);
        Ok(Filtered::All)
    }
}
