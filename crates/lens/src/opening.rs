//! A page of a lens's result at a position.

use sv_model::{Cursor, Edge, Group, Position, Row};

use crate::changes::Memory;
use crate::fit::{Lens, window_group};
use crate::scan::Reach;
use crate::source::{GivesUp, Source};
use crate::window::FirstRows;

/// A result that cannot be sent in pages gives up if it needs more than this many of the store's, which is as much as
/// the row cache has of one group.
pub(crate) const MOST_READS: usize = 256;

pub struct Opened {
    pub rows: Vec<Row>,
    pub more: Option<Cursor>,
}

impl Lens {
    /// The cursor is not trusted. A window leaves in `memory` what it needs to advance from the position.
    pub async fn open<S: Source>(
        &self,
        source: &S,
        place: (Position, Option<Cursor>),
        memory: &mut Memory,
    ) -> Result<Opened, S::Error> {
        match self.has_relations() {
            true => Box::pin(self.open_related(source, place, memory)).await,
            false => self.open_own(source, place, memory).await,
        }
    }

    /// The same without any related rows.
    pub(crate) async fn open_own<S: Source>(
        &self,
        source: &S,
        (at, after): (Position, Option<Cursor>),
        memory: &mut Memory,
    ) -> Result<Opened, S::Error> {
        if self.plan.window.is_some() {
            let first = self.window_at(source, at).await?;
            memory.remember(self, &mut self.draft_of(&first)?);
            let mut rows = first.rows;
            rows.truncate(self.limit());
            if let Some(after) = after {
                let last =
                    rows.iter().position(|row| self.plan.table.primary_key_of(row) == after.primary_key);
                rows.drain(..last.map_or(rows.len(), |last| last + 1));
            }
            return Ok(self.last_page(rows));
        }
        let reach = self.reach(source, at).await?;
        let mut fold = match (&self.plan.aggregate, after) {
            (None, after) if reach.is_in_order => return self.page(source, &reach, at, after).await,
            (Some(_), None) => self.fold(source, &reach, MOST_READS).await?,
            (Some(_), after) if reach.is_in_order => {
                self.tally_after(source, &reach, after, [usize::MAX, MOST_READS])
                    .await?
                    .ok_or(GivesUp::TooManyRows)?
                    .fold
            }
            // Only its own subscription knows which rows the earlier pages have added up.
            (Some(_), Some(_)) => return Err(GivesUp::OtherPaths.into()),
            (None, after) => {
                let mut rows = self.all_rows(source, &reach, MOST_READS).await?;
                rows.retain(|(place, _)| after.as_ref().is_none_or(|after| is_later(place, after)));
                return Ok(self.last_page(rows.into_iter().map(|(_, row)| row)));
            }
        };
        fold.settle(self.aggregate().spare);
        Ok(Opened { rows: fold.differences().map(|it| it.to_row()).collect(), more: None })
    }

    fn last_page(&self, rows: impl IntoIterator<Item = Row>) -> Opened {
        Opened { rows: rows.into_iter().map(|row| self.plan.sent_row(row)).collect(), more: None }
    }

    /// What a row counts for in a result that must be one page. The lens holds all of the row, and must also give up
    /// wherever the query's own subscription would end a page, so that the client cannot tell which has answered.
    pub(crate) fn held_bytes(&self, row: &Row) -> usize {
        row.encoded().len().max(self.plan.sent_bytes(row))
    }

    /// Only what is sent decides where a page ends, so that its end tells nothing of hidden rows or columns.
    async fn page<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        at: Position,
        mut after: Option<Cursor>,
    ) -> Result<Opened, S::Error> {
        let (mut rows, mut bytes, mut whole_bytes) = (Vec::new(), 0, 0);
        loop {
            let (found, more) = self.rows_after(source, reach, after).await?;
            for (group, row) in found {
                bytes += self.plan.sent_bytes(&row);
                whole_bytes += row.encoded().len();
                let more = (bytes >= source.page_bytes())
                    .then(|| self.cursor(at, reach.groups[group].clone(), &row));
                rows.push(self.plan.sent_row(row));
                if more.is_some() {
                    return Ok(Opened { rows, more });
                }
            }
            after = more;
            if after.is_none() {
                return Ok(Opened { rows, more: None });
            } else if whole_bytes / MOST_READS >= source.page_bytes() {
                // Long hidden columns could make one page take minutes. The engine ends a page that is late.
                return Err(GivesUp::TooManyRows.into());
            }
        }
    }

    pub(crate) async fn window_at<S: Source>(&self, source: &S, at: Position) -> Result<FirstRows, S::Error> {
        let reach = self.reach(source, at).await?;
        let has_many_groups = source.are_many(reach.groups.len());
        Ok(FirstRows {
            rows: self.first_in(source, &reach, self.room(has_many_groups)).await?,
            has_many_groups,
        })
    }

    /// A window's first so many rows in some groups.
    pub(crate) async fn first_in<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        count: usize,
    ) -> Result<Vec<Row>, S::Error> {
        let order = self.order();
        let bounds = self.plan.outer().bounds(order, &self.params);
        // The true place of a row with a reserved key is unknown, so finding one fails.
        if let Some(reserved) = Edge::reserved_before(order, &bounds) {
            self.first_rows(source, reach, reserved, 1).await?;
        }
        self.first_rows(source, reach, bounds, count).await
    }

    /// All the rows that pass the filter, in the order in which the query sends them, unless they are more than a page.
    pub(crate) async fn all_rows<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        most_reads: usize,
    ) -> Result<Vec<(Cursor, Row)>, S::Error> {
        let (mut rows, mut bytes, mut after) = (Vec::new(), 0, None);
        for _ in 0..most_reads {
            let (found, more) = self.rows_after(source, reach, after).await?;
            for (group, row) in found {
                let home = self.home_of(&row).unwrap_or_else(|| reach.groups[group].clone());
                bytes += self.held_bytes(&row);
                rows.push((self.cursor(Position::default(), home, &row), row));
            }
            after = more;
            if bytes >= source.page_bytes() {
                break;
            } else if after.is_none() {
                rows.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
                return Ok(rows);
            }
        }
        Err(GivesUp::TooManyRows.into())
    }

    pub(crate) fn cursor(&self, position: Position, group: Group, row: &Row) -> Cursor {
        Cursor { position, group, primary_key: self.plan.table.primary_key_of(row) }
    }

    pub(crate) fn window_cursor(&self, position: Position, row: &Row) -> Cursor {
        self.cursor(position, window_group(), row)
    }

    pub(crate) fn limit(&self) -> usize {
        self.limit as usize
    }
}

fn is_later(place: &Cursor, after: &Cursor) -> bool {
    (&place.group, &place.primary_key) > (&after.group, &after.primary_key)
}
