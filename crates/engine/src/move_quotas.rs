//! How much of a move is read for the windows of a plan.
//!
//! A team may gain a project with a million tasks, of which no window can show more than its limit. So the moved rows
//! are read in the plan's order, and only until there are more than any window has room for. The rest of the move
//! reaches its readers as a [`Cut`](crate::bundle::Cut) at the last key that was read. To nearly all of them that is
//! beyond the fence, or so near the front that the rows before it fill the window.
//!
//! That is not so if each subscription names a key of its own, such as one assignee. Each gets only its share of the
//! rows, and a cut would have them all read again. So the quota is multiplied by the number of such keys, up to a bound.
//!
//! Nor is it so if they have filters of their own, since a window that passes one row in forty reaches forty times as far.
//! Those plans read some thousand *spare* rows for each transaction before they cut any move.
//!
//! One project among 50,000 seldom has a row that any window shows. If the team has a [summary](crate::summaries), a live
//! move therefore reads one row first, and is cut there if that is beyond the summary's end.
//!
//! A page of catch-up can span hundreds of transactions, and their quotas together would cover every moved row. So it
//! first *skims*: each move gets the quota of only a few transactions. Where it stops is a ceiling for its readers, as the
//! end of a summary is. A window that reaches that tries the page again, with the whole quotas.

use sv_model::{Edge, Order, OrderedRange, SortKey};

use crate::margins::rows_outside;
use crate::routing::Router;

/// A read has the spare rows of at most this many transactions.
const MOST_SPARED: usize = 8;

pub struct MoveQuotas {
    /// The rows that are still wanted for each of the moves that share a read.
    rows: Vec<usize>,
    /// For each of them, a key from which no window is likely to want a row.
    ends: Vec<Option<SortKey>>,
    are_skimming: bool,
    spare: Spare,
}

/// What all the moves of a read may still take, whether or not they have had their quotas.
#[derive(Clone, Copy, Default)]
struct Spare {
    rows: usize,
    /// A row makes one for each transaction and each list of views that it moves for.
    most_candidates: usize,
}

impl MoveQuotas {
    /// `transactions` says for each move in how many transactions it happened.
    pub fn new(
        Router { plan, subscribers, .. }: Router<'_>,
        transactions: &[usize],
        may_skim: bool,
    ) -> MoveQuotas {
        let for_one = plan.greatest_limit + rows_outside(&plan.tuning, plan.greatest_limit);
        let most_keys = plan.tuning.local_rows.get() / for_one.max(1);
        let is_moved_whole = |path| plan.term_indexes().any(|index| *index == plan.path(path).index);
        let dividing = plan.constant_paths().filter(|path| !is_moved_whole(*path));
        let rows =
            for_one * dividing.map(|path| subscribers.keys(path).take(most_keys).count()).fold(1, usize::max);
        let skimmed =
            |count: &usize| if may_skim { plan.tuning.skimmed_transactions.cap(*count) } else { *count };
        let for_each = if plan.outer().keyed { 0 } else { plan.tuning.local_rows.get() };
        let spare = Spare {
            rows: for_each * transactions.iter().sum::<usize>().min(MOST_SPARED),
            most_candidates: for_each * MOST_SPARED,
        };
        MoveQuotas {
            spare,
            rows: transactions.iter().map(|count| skimmed(count).saturating_mul(rows)).collect(),
            ends: vec![None; transactions.len()],
            are_skimming: transactions.iter().any(|count| skimmed(count) < *count),
        }
    }

    pub fn are_skimming(&self) -> bool {
        self.are_skimming
    }

    /// Notes a page's rows, and how many candidates have been found in all.
    pub fn spend_spare(&mut self, rows: usize, candidates: usize, has_room: bool) {
        let may_go_on = has_room && candidates < self.spare.most_candidates;
        self.spare.rows = if may_go_on { self.spare.rows.saturating_sub(rows) } else { 0 };
    }

    /// The range of the first read.
    pub fn range(&self, order: &Order) -> OrderedRange {
        OrderedRange::new(order.clone(), Edge::outermost(), self.next_rows())
    }

    /// How many rows the next page should have.
    pub fn next_rows(&self) -> usize {
        let wanted =
            self.rows.iter().zip(&self.ends).map(|(rows, end)| if end.is_some() { 1 } else { *rows });
        wanted.sum::<usize>().max(self.spare.rows)
    }

    /// Whether so many rows of a page, which were found so many further times, may have met the quotas. A page has as many
    /// rows as all its moves want, which is far too many if they share their groups.
    pub fn may_be_met_by(&self) -> impl Fn(usize, usize) -> bool + use<> {
        let greatest = self.rows.iter().copied().max().unwrap_or(0);
        let all = self.rows.iter().copied().fold(0, usize::saturating_add);
        move |rows, repeats| rows >= greatest && rows + repeats >= all
    }

    /// Notes that a move is of one part in `parts` of a view, whose summary ends at the key.
    pub fn expect_none_before(&mut self, cause: usize, parts: usize, end: &SortKey) {
        self.ends[cause] = (self.rows[cause] <= parts).then(|| end.clone());
    }

    /// Notes that a page has had all the rows before a key.
    pub fn reach(&mut self, key: &SortKey) {
        for (rows, end) in self.rows.iter_mut().zip(&mut self.ends) {
            if end.take().is_some_and(|end| end <= *key) {
                *rows = 0;
            }
        }
    }

    /// Keeps the first moves, and returns the quotas of the others.
    pub fn split_off(&mut self, first_other: usize) -> MoveQuotas {
        MoveQuotas { rows: self.rows.split_off(first_other), ends: self.ends.split_off(first_other), ..*self }
    }

    pub fn count_row(&mut self, cause: usize) {
        self.rows[cause] = self.rows[cause].saturating_sub(1);
    }

    pub fn is_met(&self, cause: usize) -> bool {
        self.rows[cause] == 0 && self.spare.rows == 0
    }
}
