//! A window's first sync. Its rows come in the window's order, and nearly always in one page.

use std::sync::Arc;

use sv_model::{Position, planted};

use super::{Place, ResultPage};
use crate::budget::{Budget, Turn};
use crate::interface::Reason;
use crate::margins::cursor;
use crate::margins::margin::SortedRow;
use crate::shared::Shared;
use crate::window::first_rows::FirstRows;
use crate::worker::Worker;

#[derive(Default)]
pub struct WindowOpening(Option<FirstRows>);

impl WindowOpening {
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        place: &Place,
        budget: &mut Budget,
    ) -> Result<Option<ResultPage>, Reason> {
        let limit = worker.reader(shared, place.subscription).ok_or(Reason::Ended)?.limit();
        let first_rows = match &mut self.0 {
            Some(first_rows) => first_rows,
            None => {
                // It asks for the margin too, so that a subscription which is going live can share the read.
                let counts = [limit, limit + worker.windows.depths(limit, false)[1]];
                let asker = (place.asker, place.subscription);
                let first_rows =
                    self.0.insert(FirstRows::start(shared, worker, asker, place.at, counts, budget)?);
                first_rows.keep_only(0..0);
                first_rows
            }
        };
        match first_rows.run(shared, worker, budget)? {
            Turn::Paused => worker.scheduler.resume(place.asker.task),
            Turn::Waiting => {}
            Turn::Finished => {
                let (rows, _) = self.0.take().expect("it has just finished").finish();
                return Ok(Some(page(rows.iter().take(limit), place, shared)));
            }
        }
        Ok(None)
    }
}

/// The page, if the subscription is live and its margin has all the window's rows as they were at the position.
pub fn cached(
    shared: &Shared,
    worker: &Worker,
    place: &Place,
    delivered: impl FnOnce() -> Option<Position>,
) -> Option<ResultPage> {
    let margin = worker.windows.margin(place.subscription)?;
    let is_exact =
        (margin.since <= place.at || planted!("window-synced-from-later-rows")) && place.at <= delivered()?;
    Some(page(margin.window().filter(|_| is_exact)?, place, shared))
}

/// The page of the window's rows that follows a cursor, and the cursor for the next. One that names none of the rows
/// was not made by a node, and is given nothing.
fn page<'r>(
    mut rest: impl ExactSizeIterator<Item = &'r Arc<SortedRow>>,
    place: &Place,
    shared: &Shared,
) -> ResultPage {
    let (plan, page_bytes) = (&shared.plans.get(place.asker.task.plan).plan, shared.tuning.limits.page_bytes);
    if let Some(after) = &place.after {
        rest.find(|row| row.primary_key == after.primary_key);
    }
    let (mut rows, mut bytes) = (Vec::new(), 0);
    while let Some(SortedRow { row, primary_key, .. }) = rest.next().map(|row| &**row) {
        rows.push(plan.sent_row(row.clone()));
        bytes += plan.sent_bytes(row);
        if bytes >= page_bytes && rest.len() > 0 {
            return (rows, Some(cursor(place.at, primary_key.clone())));
        }
    }
    (rows, None)
}
