//! Where the pages of a first sync and of a catch-up end. One row can have any number of related rows, so either can end
//! among those.

use sv_model::{Cursor, Position, Row};
use sv_query::{Plan, RowsPassed};

use crate::event::Event;
use crate::progress::Progress;

/// A page of a first sync.
pub struct Page {
    start: RowsPassed,
    pub rows: Vec<Row>,
    pub bytes: usize,
    /// It is set once the page is full, and another row has been found.
    pub end: Option<RowsPassed>,
}

impl Page {
    pub fn after(cursor: Option<&Cursor>) -> Page {
        Page { start: cursor.map(RowsPassed::of).unwrap_or_default(), rows: Vec::new(), bytes: 0, end: None }
    }

    pub fn clear(&mut self) {
        *self = Page { start: self.start, ..Page::after(None) };
    }

    /// How many more of the query's own rows come before the page, after so many.
    pub fn rows_to_skip(&self, own: usize) -> usize {
        self.start.own.saturating_sub(own)
    }

    /// Takes the part of the first sync that follows so many of the query's own rows. Each row has its relation.
    pub fn add<'r>(
        &mut self,
        plan: &Plan,
        own: usize,
        part: impl Iterator<Item = (usize, &'r Row)>,
        limit: usize,
    ) {
        if own < self.start.own {
            return;
        }
        let sent = if own == self.start.own { self.start.further } else { 0 };
        for (further, (relation, row)) in part.enumerate().skip(sent) {
            if self.bytes >= limit {
                return self.end = Some(RowsPassed { own, further });
            }
            let wrapped = Plan::wrap_row(relation, &row.keep(&plan.of_relation(relation).columns));
            self.bytes += wrapped.encoded().len();
            self.rows.push(wrapped);
        }
    }
}

/// Leaves the events that follow a place, up to about so many bytes, and returns where they lead.
pub fn cut(events: &mut Vec<Event>, (from, through): (&Progress, Position), limit: usize) -> Progress {
    events.retain(|event| !event.is_within(from));
    let mut bytes = 0;
    let is_last = |event: &Event| {
        bytes += event.candidate.bytes();
        bytes >= limit
    };
    let Some(last) = events.iter().position(is_last).filter(|last| last + 1 < events.len()) else {
        return Progress::Through(through);
    };
    let reached = from.cut_at(events[last].candidate.cursor());
    events.retain(|event| event.is_within(&reached));
    reached
}
