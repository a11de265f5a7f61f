//! The pages of ordered reads, which windows share.
//!
//! When a row leaves a team, thousands of windows may run out of margin at the same position. Each asks for the first
//! rows of the team's groups there. The first to ask starts the read, and the others are given the same page.

use std::sync::{Arc, OnceLock};

use slotmap::SlotMap;
use sv_model::{ArrangementId, EvalError, Group, Key, OrderedRange, Page, Position, Row, SortKey};
use sv_query::Filter;

use super::margin::SortedRow;
use crate::ids::{FamilyId, Map, PageId, PlanId};
use crate::interface::ReadRequest;
use crate::listing::Listing;
use crate::meter::{Charge, Meter};
use crate::scheduler::{Job, Task};

/// Some of the groups that a subscription reads.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Groups {
    /// Those that one view's values name. They are listed only by the window that starts the read.
    OfView { family: FamilyId, key: Key, arrangement: ArrangementId },
    /// Ascending and distinct.
    Listed(Arc<[Group]>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct PageRequest {
    pub plan: PlanId,
    pub groups: Groups,
    pub at: Position,
    pub range: Arc<OrderedRange>,
    pub filter: Option<Arc<Filter>>,
}

#[derive(Default)]
pub struct SortedPage {
    pub rows: Vec<PageRow>,
    /// The row after which the next page begins, if there is one. A filter may have left it out of this page.
    pub more: Option<Row>,
    /// The groups of the view whose rows a page from its summary may lack.
    pub unread: Arc<[Group]>,
    _charge: Option<Charge>,
}

impl SortedPage {
    pub fn new(rows: Vec<(SortKey, Row)>, more: Option<Row>, meter: &Meter) -> SortedPage {
        let bytes = rows.iter().map(|(key, row)| key.bytes() + size_of::<Row>() + row.encoded().len()).sum();
        let rows =
            rows.into_iter().map(|(key, row)| PageRow { key, row, for_margins: OnceLock::new() }).collect();
        SortedPage { rows, more, unread: Arc::default(), _charge: Some(meter.charge(bytes)) }
    }
}

pub struct PageRow {
    pub key: SortKey,
    pub row: Row,
    /// The first window that includes the row sets it.
    pub for_margins: OnceLock<Arc<SortedRow>>,
}

/// It is set when the store has answered.
pub type SharedPage = Arc<OnceLock<Result<SortedPage, EvalError>>>;

/// A read that is under way.
pub struct PageRead {
    pub request: PageRequest,
    page: SharedPage,
    /// While the groups of a large view are being listed, the read that still lacks them.
    pub unasked: Option<(Listing, ReadRequest)>,
    /// The first is the task that started it.
    pub waiters: Vec<Task>,
}

#[derive(Default)]
pub struct Pages {
    reads: SlotMap<PageId, PageRead>,
    under_way: Map<PageRequest, PageId>,
    /// The pages that were asked for or arrived in this tick, and those of the tick before.
    recent: [Map<PageRequest, SharedPage>; 2],
}

impl Pages {
    /// Returns the page if somebody has asked for it lately. If it has not arrived, the task is woken when it does.
    pub fn find(&mut self, request: &PageRequest, waiter: Task) -> Option<SharedPage> {
        if let Some(read) = self.under_way.get(request).map(|id| &mut self.reads[*id]) {
            read.waiters.extend((read.waiters.last() != Some(&waiter)).then_some(waiter));
            return Some(read.page.clone());
        }
        if let Some((request, page)) = self.recent[1].remove_entry(request) {
            self.recent[0].insert(request, page);
        }
        self.recent[0].get(request).cloned()
    }

    /// Returns the page to come, and the task under which the caller must read it.
    pub fn start(
        &mut self,
        request: PageRequest,
        waiter: Task,
        unasked: Option<(Listing, ReadRequest)>,
    ) -> (SharedPage, Task) {
        let (page, plan) = (SharedPage::default(), request.plan);
        let id = self.reads.insert(PageRead {
            request: request.clone(),
            page: page.clone(),
            unasked,
            waiters: vec![waiter],
        });
        self.under_way.insert(request, id);
        (page, Task { plan, job: Job::Page(id) })
    }

    /// Keeps a page that needed no read, for others who ask for it.
    pub fn keep(&mut self, request: PageRequest, page: SortedPage) -> SharedPage {
        let page = Arc::new(OnceLock::from(Ok(page)));
        self.recent[0].insert(request, page.clone());
        page
    }

    pub fn get_mut(&mut self, id: PageId) -> Option<&mut PageRead> {
        self.reads.get_mut(id)
    }

    /// Ends a read, and returns the tasks that were waiting for it. With no answer they must be failed.
    pub fn end(&mut self, id: PageId, answer: Option<Page>, meter: &Meter) -> Vec<Task> {
        let Some(PageRead { request, page, waiters, .. }) = self.reads.remove(id) else { return Vec::new() };
        self.under_way.remove(&request);
        if let Some(answer) = answer {
            let more =
                answer.more.as_ref().map(|_| answer.last_row().expect("the page ends with a row").clone());
            let rows = answer.items.into_iter().map(|item| item.new.expect("a page of rows has only rows"));
            let rows = rows
                .map(|row| {
                    // A row that is too long to compare is taken as soon as those before it in the page have been.
                    let order = &request.range.order;
                    let key = if order.is_too_long(&row) {
                        SortKey::all().start
                    } else {
                        order.key_or_reserved(&row)?
                    };
                    Ok((key, row))
                })
                .collect::<Result<Vec<_>, _>>();
            page.get_or_init(|| Ok(SortedPage::new(rows?, more, meter)));
            self.recent[0].insert(request, page);
        }
        waiters
    }

    pub fn reads_of(&self, plan: PlanId) -> Vec<Task> {
        let reads = self.reads.iter().filter(|(_, read)| read.request.plan == plan);
        reads.map(|(id, _)| Task { plan, job: Job::Page(id) }).collect()
    }

    /// Forgets the pages that nobody has asked for since the last call.
    pub fn age(&mut self) {
        self.recent = [Map::default(), std::mem::take(&mut self.recent[0])];
    }
}
