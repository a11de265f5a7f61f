//! The [evaluation](crate::evaluation) for a window. It decides only the rows that the window watches, in the window's
//! order, and only a bounded number of them in each transaction. The rest of such a transaction is a [`Cut`].
//! So is all that follows a row on which the filter fails, since that is an error only if the window needs the row.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use sv_model::{Order, Position, SortKey, Xid, planted};
use sv_query::{EvalError, Filter, Keys};

use crate::budget::{Budget, prefetch};
use crate::bundle::{Bundle, Cut};
use crate::evaluation::decide;
use crate::event::{Candidate, Event, Operation};
use crate::ids::Set;
use crate::plan::SharedPlan;
use crate::probe::{Memo, NOT_HYDRATED, Reader};
use crate::sorted_candidates::{Entry, SortedCandidates};
use crate::summaries::summarised_select;

/// A window with a rare filter passes over many rows, and mostly waits for memory. So it fetches this many together.
const FETCHED_AHEAD: usize = 16;

/// What one transaction did to the subscription's rows.
pub struct Transaction {
    pub xid: Xid,
    pub events: Vec<Event>,
    /// Nothing is known of the rows from this key on.
    pub cut: Option<SortKey>,
}

impl Transaction {
    fn cut_at(&mut self, key: &SortKey) {
        self.cut = self.cut.take().into_iter().chain([key.clone()]).min();
    }
}

pub struct Decisions {
    /// The window already has every transaction up to here.
    after: Position,
    most_events: usize,
    /// A transaction with this many watched rows in one bundle is cut at the first of them.
    storm_rows: Option<usize>,
    /// The bundles that are left, and the place that has been reached in the last.
    todo: Vec<Arc<Bundle>>,
    place: usize,
    /// The rank that has been reached, if that place is a tournament's.
    rank: usize,
    memo: Memo,
    /// How many candidates it has met, and once they are many, the conditions of the filter that need no view.
    met: usize,
    conditions: Option<Box<Filter>>,
    transactions: BTreeMap<Position, Transaction>,
}

impl Decisions {
    pub fn new(
        plan: &SharedPlan,
        after: Position,
        bundles: &[Arc<Bundle>],
        most_events: usize,
        memo: Memo,
    ) -> Decisions {
        let (mut todo, mut opened) = (Vec::new(), Set::default());
        for bundle in bundles {
            bundle.any_sorted_part(plan, &mut opened, &mut |part| {
                todo.push(part.clone());
                false
            });
        }
        let (place, rank, transactions) = Default::default();
        // Such windows share their pages, and take rows from those without asking the views about them.
        let shares_pages = summarised_select(plan).is_some()
            || plan.tests_only_rows && matches!(plan.outer().paths[0].keys, Keys::Values(_));
        let storm_rows =
            Some(plan.tuning.storm_rows.get()).filter(|rows| shares_pages && *rows < most_events);
        Decisions {
            after,
            most_events,
            storm_rows,
            todo,
            place,
            rank,
            memo,
            met: 0,
            conditions: None,
            transactions,
        }
    }

    /// Returns whether every watched candidate has been decided. `watched` must be the same in every call.
    pub fn run(
        &mut self,
        reader: Reader<'_>,
        watched: &Range<&SortKey>,
        budget: &mut Budget,
    ) -> Result<bool, EvalError> {
        while let Some(bundle) = self.todo.pop() {
            budget.charge(1);
            if let Bundle::Cuts(cuts) = &*bundle {
                let after = self.after;
                for Cut { position, xid, key } in cuts.iter().filter(|cut| cut.position > after) {
                    self.transaction(*position, *xid).cut_at(key);
                }
            } else if !self.run_sorted(
                reader,
                bundle.sorted(reader.plan).expect("it is a sorted part"),
                watched,
                budget,
            )? {
                self.todo.push(bundle);
                return Ok(false);
            }
            self.place = 0;
        }
        Ok(true)
    }

    fn run_sorted(
        &mut self,
        reader: Reader<'_>,
        sorted: &SortedCandidates,
        watched: &Range<&SortKey>,
        budget: &mut Budget,
    ) -> Result<bool, EvalError> {
        while let Some(place) = sorted.seek(self.place, watched) {
            if budget.is_spent() {
                return Ok(false);
            }
            budget.charge(1);
            if self.conditions.is_some() && self.met.is_multiple_of(FETCHED_AHEAD) {
                let ahead = || sorted.entries[place..].iter().take(FETCHED_AHEAD).map(|it| &it.candidate);
                prefetch(ahead().map(|it| it.position));
                prefetch(ahead().map(|it| it.after.as_ref().map(|row| row.encoded().first().copied())));
            }
            let entry @ Entry { key, candidate, .. } = &sorted.entries[place];
            let is_storm = candidate.position > self.after
                && self.storm_rows.is_some_and(|rows| sorted.has_run(place, rows, watched.end));
            if reader.plan.tuning.storm_rows.count(is_storm) {
                self.transaction(candidate.position, candidate.xid).cut_at(key);
            }
            let is_taken = !is_storm && self.take(reader, entry, budget)?;
            self.place = if is_taken { place + 1 } else { sorted.skip_transaction(place) };
        }
        // The places after the sorted entries are those of the tournaments, and then those of the costly entries.
        self.place = self.place.max(sorted.entries.len());
        while let Some(tournament) = sorted.tournaments.get(self.place - sorted.entries.len()) {
            let Poll::Ready(entry) = tournament.seek(&mut self.rank, watched, budget) else {
                return Ok(false);
            };
            match entry {
                Some(entry) if self.take(reader, entry, budget)? || !entry.is_sorted_apart() => {
                    self.rank += 1
                }
                _ => (self.place, self.rank) = (self.place + 1, 0),
            }
        }
        let first_costly = sorted.entries.len() + sorted.tournaments.len();
        while let Some(entry) = sorted.costly.get(self.place - first_costly) {
            if budget.is_spent() {
                return Ok(false);
            }
            budget.charge(1 + entry.key.count_work());
            if watched.contains(&&entry.key) {
                self.take(reader, entry, budget)?;
            }
            self.place += 1;
        }
        let after = self.after;
        for candidate in sorted.unsortable.iter().filter(|candidate| candidate.position > after) {
            self.decide(reader, candidate, budget)?;
        }
        Ok(true)
    }

    /// Decides a candidate whose key is watched. Returns false if its transaction is left out from that key on.
    fn take(&mut self, reader: Reader<'_>, entry: &Entry, budget: &mut Budget) -> Result<bool, EvalError> {
        let Entry { key, candidate, .. } = entry;
        if candidate.position > self.after && self.rejects(reader, candidate, budget) {
            return Ok(true);
        }
        match self.transactions.get_mut(&candidate.position) {
            Some(full) if reader.plan.tuning.events_per_row.count(full.events.len() >= self.most_events) => {
                if !planted!("window-large-transaction-uncut") {
                    full.cut_at(key);
                }
                return Ok(false);
            }
            _ if candidate.position <= self.after => return Ok(false),
            _ => {}
        }
        match self.decide(reader, candidate, budget) {
            // If the candidate has another key that is watched, it comes under that one too.
            Err(error) if error != NOT_HYDRATED => {
                self.transaction(candidate.position, candidate.xid).cut_at(key)
            }
            outcome => outcome?,
        }
        Ok(true)
    }

    /// Whether the row plainly fails the filter before and after its transaction. A window with a rare filter watches many such rows.
    fn rejects(&mut self, reader: Reader<'_>, candidate: &Candidate, budget: &mut Budget) -> bool {
        self.met += 1;
        if self.met == reader.plan.tuning.few_steps.get() + 1 && !reader.plan.outer().keyed {
            self.conditions = reader.plan.outer().store_filter(reader.params).map(Box::new);
        }
        let (Some(conditions), mut steps) =
            (self.conditions.as_ref().filter(|_| candidate.spread.is_none()), 0)
        else {
            return false;
        };
        let mut rows = candidate.before.iter().chain(&candidate.after);
        let is_rejected = rows.all(|row| conditions.verdict(row.encoded(), &mut steps) == Some(false));
        budget.charge(steps / 32);
        is_rejected
    }

    fn decide(
        &mut self,
        reader: Reader<'_>,
        candidate: &Arc<Candidate>,
        budget: &mut Budget,
    ) -> Result<(), EvalError> {
        let operation = decide(reader, &mut self.memo, candidate);
        budget.charge(reader.plan.cost(1, candidate.row_bytes()) + self.memo.take_steps() / 2);
        let Some(operation) = operation? else { return Ok(()) };
        let order = reader.plan.order();
        let transaction = self.transaction(candidate.position, candidate.xid);
        // A margin is not charged for preparing keys, so that must not be left to it.
        match candidate.sort_keys(order) {
            Ok(keys) => keys.iter().flatten().for_each(|key| {
                budget.charge(key.count_work());
                key.prepare()
            }),
            Err(_) if is_read_instead(order, operation, candidate) => {
                transaction.cut_at(&SortKey::all().start);
                return Ok(());
            }
            Err(_) => {}
        }
        transaction.events.push(Event::of_row(operation, candidate));
        Ok(())
    }

    fn transaction(&mut self, position: Position, xid: Xid) -> &mut Transaction {
        self.transactions.entry(position).or_insert(Transaction { xid, events: Vec::new(), cut: None })
    }

    /// The transactions by position, with each event once.
    pub fn finish(&mut self) -> BTreeMap<Position, Transaction> {
        assert!(self.todo.is_empty(), "the decisions have not run to their end");
        for Transaction { events, .. } in self.transactions.values_mut().filter(|it| it.events.len() > 1) {
            let mut seen = Set::with_capacity_and_hasher(events.len(), Default::default());
            events.retain(|event| seen.insert(event.candidate.primary_key.clone()));
        }
        std::mem::take(&mut self.transactions)
    }
}

/// Whether the window is read, in place of an event one of whose rows has no key. Only the store can place a row that is
/// too long, and a costly key of the other row would be made anew.
fn is_read_instead(order: &Order, operation: Operation, candidate: &Candidate) -> bool {
    let before = candidate.before.iter().filter(|_| operation != Operation::Insert);
    let mut needed = before.chain(candidate.after.iter().filter(|_| operation != Operation::Delete));
    let is_costly = |row| operation != Operation::Update && order.key(row).is_ok_and(|key| key.is_costly());
    needed.any(|row| order.is_too_long(row) || is_costly(row))
}
