//! A page of all the rows that pass a subscription's filter, at one position.
//!
//! The order of the rows depends on the query alone, so any node can go on from a page that another gave. An
//! aggregate's page is the fold of its rows, so it can cover any number of them.

use std::time::Duration;

use sv_model::{Cursor, Group, Item, Position, Row};
use sv_query::EvalError;

use super::sum::Sum;
use super::{Place, ResultPage};
use crate::budget::Budget;
use crate::listing::Listing;
use crate::probe::{Memo, Reader};
use crate::reads::Answer;
use crate::scan::Scan;
use crate::shared::Shared;
use crate::tallies::counts;
use crate::worker::Worker;

/// A page that has used tallies must be the only one, or begin again without them. So it may take this many times as long.
const TALLIED_PAGES: u32 = 4;

/// It lists the subscription's groups, and then reads them.
#[derive(Default)]
pub struct RowsOpening {
    listing: Option<Listing>,
    reading: Option<Reading>,
    /// It takes the place of the rows if the plan is an aggregate's.
    sum: Option<Box<Sum>>,
    shuns_tallies: bool,
}

struct Reading {
    began: Duration,
    scan: Scan,
    memo: Memo,
    /// A page from the store, and how many of its items have been filtered.
    answer: Option<(Answer, usize)>,
    /// The work of filtering those.
    work: usize,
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

impl RowsOpening {
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        place: &Place,
        answer: Option<Answer>,
        budget: &mut Budget,
    ) -> Result<Option<ResultPage>, EvalError> {
        let page = self.read(shared, worker, place, answer, budget);
        let Some(sum) = &mut self.sum else { return page };
        let request = sum.take_request(worker.reader(shared, place.subscription).expect("it exists"), place);
        worker.requests.extend(request);
        match page {
            Ok(None) => Ok(None),
            Ok(Some((_, more))) if more.is_none() || !sum.has_tallies() => {
                Ok(self.sum.take().map(|sum| (sum.into_rows(), more)))
            }
            Err(error) if !sum.may_use_tallies() => Err(error),
            // An error may be that of a row which the subscription does not have.
            _ => {
                *self = RowsOpening { shuns_tallies: true, ..RowsOpening::default() };
                worker.scheduler.resume(place.asker.task);
                Ok(None)
            }
        }
    }

    fn read(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        place: &Place,
        answer: Option<Answer>,
        budget: &mut Budget,
    ) -> Result<Option<ResultPage>, EvalError> {
        let (task, at) = (place.asker.task, place.at);
        let reading = match &mut self.reading {
            Some(reading) => {
                reading.answer = reading.answer.take().or(answer.map(|answer| (answer, 0)));
                reading
            }
            None => {
                let Some(scan) = self.scan(shared, worker, place, budget)? else {
                    worker.scheduler.postpone(task);
                    return Ok(None);
                };
                self.reading.insert(Reading {
                    began: worker.now,
                    scan,
                    memo: Memo::default(),
                    answer: None,
                    work: 0,
                    rows: Vec::new(),
                    bytes: 0,
                })
            }
        };
        let reader = worker.reader(shared, place.subscription).expect("it was just seen");
        let (limits, has_tallies) =
            (&shared.tuning.limits, self.sum.as_ref().is_some_and(|it| it.has_tallies()));
        let (time, bytes) = match has_tallies {
            true => {
                (TALLIED_PAGES * limits.page_time(), TALLIED_PAGES as usize * shared.tuning.tally_bytes.get())
            }
            false => (limits.page_time(), limits.page_bytes),
        };
        let is_late = worker.now - reading.began > time;
        let is_costly = |work| shared.tuning.costly_page.is_exceeded_by(work);
        let more = match reading.filter(reader, self.sum.as_deref_mut(), at, bytes, budget)? {
            // Otherwise it could take minutes over one of the store's pages, perhaps for a client that has gone.
            Filtered::Part(Some(cursor)) if is_costly(reading.work) && is_late => Some(cursor),
            Filtered::Part(_) if is_costly(reading.work) => {
                worker.scheduler.postpone(task);
                return Ok(None);
            }
            Filtered::Part(_) => {
                worker.scheduler.resume(task);
                return Ok(None);
            }
            Filtered::Enough(cursor) => Some(cursor),
            Filtered::All if reading.scan.is_finished() => None,
            Filtered::All if is_late && let Some(cursor) = reading.scan.resume_point() => Some(cursor),
            Filtered::All => {
                let filter = reader.narrowing_filter(at, budget);
                worker.read_next_with(shared, place.asker, &reading.scan, filter);
                return Ok(None);
            }
        };
        Ok(Some((std::mem::take(&mut reading.rows), more)))
    }

    /// The scan of the subscription's groups, less those that are known to be empty. It is `None` if listing them has
    /// paused.
    fn scan(
        &mut self,
        shared: &Shared,
        worker: &Worker,
        place: &Place,
        budget: &mut Budget,
    ) -> Result<Option<Scan>, EvalError> {
        let (at, memo) = (place.at, &mut Memo::default());
        let reader = worker.reader(shared, place.subscription).expect("the subscription exists");
        let mut listing = match self.listing.take() {
            Some(listing) => listing,
            None => match Sum::new(reader, place.after.is_none() && !self.shuns_tallies) {
                Some(sum) => self.sum.insert(sum).list(shared, (reader, place), memo, budget)?,
                None => Listing::of(reader, at, memo)?,
            },
        };
        let is_wanted = |group: &Group| {
            !shared.empty.is_empty_from(group, at)
                && self.sum.as_ref().is_none_or(|sum| sum.may_read(reader, &group.key, at))
        };
        let Some(groups) = listing.run_for(reader, memo, is_wanted, budget)? else {
            self.listing = Some(listing);
            return Ok(None);
        };
        let groups = match &mut self.sum {
            Some(sum) => sum.choose(shared, (reader, place), groups, budget)?,
            None => groups,
        };
        let window = shared.tuning.first_groups.cap(groups.len());
        Ok(Some(Scan::new(groups, at, place.after.clone(), window)))
    }
}

impl Reading {
    fn filter(
        &mut self,
        reader: Reader<'_>,
        mut sum: Option<&mut Sum>,
        at: Position,
        limit: usize,
        budget: &mut Budget,
    ) -> Result<Filtered, EvalError> {
        let Some((Answer { asked, page }, done)) = &mut self.answer else { return Ok(Filtered::All) };
        let cursor = |item: &Item| {
            let (group, row) = (&asked[item.group as usize], item.new.as_ref().expect("it is a row"));
            let primary_key = reader.plan.plan.table.primary_key_of(row);
            Cursor { position: at, group: group.clone(), primary_key }
        };
        for item in &page.items[*done..] {
            if budget.is_spent() {
                return Ok(Filtered::Part(page.items[..*done].last().map(cursor)));
            }
            *done += 1;
            let (group, row) =
                (&asked[item.group as usize], item.new.as_ref().expect("a page of rows has only rows"));
            let probe = reader.at(at, &mut self.memo);
            let is_sent = match sum.as_ref().is_some_and(|it| it.has_tallies()) {
                true => counts(reader.plan, reader.params, row, budget),
                false => probe.includes(row).and_then(|is_in| Ok(is_in && probe.sends_under(group, row)?)),
            };
            let work = reader.plan.cost(1, row.encoded().len()) + self.memo.take_steps() / 2;
            budget.charge(work);
            self.work += work;
            sum.iter_mut().for_each(|sum| sum.note(reader, &group.key));
            if is_sent? {
                if let Some(sum) = &mut sum {
                    let work = sum.add(reader, &group.key, row)?;
                    budget.charge(work);
                    (self.work, self.bytes) = (self.work + work, sum.bytes());
                } else {
                    self.rows.push(reader.plan.plan.sent_row(row.clone()));
                    self.bytes += reader.plan.plan.sent_bytes(row);
                }
                if self.bytes >= limit {
                    return Ok(Filtered::Enough(cursor(item)));
                }
            }
        }
        self.scan.advance(asked, page, &reader.plan.tuning);
        (self.answer, self.work) = (None, 0);
        Ok(Filtered::All)
    }
}
