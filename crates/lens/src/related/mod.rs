//! Related rows, as a stage after the rest of a lens.
//!
//! A relation's rows are a function of their parents' keys and of the groups that are read for them: each key's own, and
//! those of the subqueries in the related shape's filter. So a lens keeps no row. It counts the parents of each key,
//! [watches](Watch) the groups, and reads what a transaction concerns just before that transaction and at it:
//!
//! ```text
//! the query's own events ─► count each key's parents ─► read and sift, before and after ─► events
//!                                                          ▲
//!                    the log ─► watched groups ─► their changes
//! ```
//!
//! Whether a lens gives up does not depend on how many of a relation's rows are hidden. It only takes longer to pass them.

mod groups;
mod held;
mod permission;
mod step;
mod written;

use sv_engine::{Event, OPENING_ROWS, Operation, RelatedPage};
use sv_limits::{Charge, Class};
use sv_model::{Cursor, Position, Row, planted};

use self::held::Held;
use self::step::{Sides, Stage};
use self::written::{Transaction, Written};
use crate::changes::Memory;
use crate::fit::Lens;
use crate::opening::Opened;
use crate::source::{GivesUp, Source, Watch};

/// What a lens remembers of its relations from one transaction to the next.
pub(crate) struct Related {
    held: Held,
    watch: Box<dyn Watch>,
    charge: Charge,
}

/// A row of the query's own before and after an event, if it is in the result.
fn sides(Event { operation, candidate, .. }: &Event) -> Sides<'_> {
    [
        candidate.before.as_ref().filter(|_| *operation != Operation::Insert),
        candidate.after.as_ref().filter(|_| *operation != Operation::Delete),
    ]
}

impl Lens {
    pub fn has_relations(&self) -> bool {
        !self.plan.relations.is_empty()
    }

    /// If it is set, the lens may pass no position after `after` without [`Lens::relate`], whatever its scope's events. It says
    /// how far the scope must come for that, which is `after` itself if the lens has forgotten what it watches.
    pub fn due(&self, memory: &Memory, after: Position) -> Option<Position> {
        match &memory.related {
            Some(related) => Some(related.watch.changed_through()).filter(|changed| *changed > after),
            None => self.has_relations().then_some(after),
        }
    }

    /// Takes some of the query's own events, if it is certain that they bring no related row and take none away.
    pub(crate) fn relate_now(&self, memory: &mut Memory, own: &[Event]) -> bool {
        memory.related.as_mut().is_some_and(|it| it.held.recount(&self.plan, own.iter().map(sides)))
    }

    /// Adds the related rows' events to the query's own, which must be all those in `(after, through]`. It may stop early, and
    /// returns how far it has come. If it is cancelled or fails, `memory` is of no use.
    pub async fn relate<S: Source>(
        &self,
        source: &S,
        memory: &mut Memory,
        (after, through): (Position, Position),
        mut own: &[Event],
    ) -> Result<(Vec<Event>, Position), S::Error> {
        let mut related = memory.related.take().expect("it has been recalled");
        let (mut written, mut events, mut bytes) = (Written::new(through), Vec::new(), 0);
        if related.watch.changed_through() > after {
            let changed = related.held.groups(&self.plan).filter(|it| related.watch.may_have_changed(it));
            written.read(source, changed.collect(), after).await?;
        }
        while let Some(Transaction { position, xid, changes }) = written.next(own.first()) {
            let count = own.partition_point(|event| event.candidate.position == position);
            let own = own.split_off(..count).expect("there are so many");
            let mut stage = Stage::new(self, source, &mut related.held, position);
            let rows = stage.take(&Vec::from_iter(own.iter().map(sides)), changes.as_deref()).await?;
            events.extend_from_slice(own);
            for (index, rows) in (0..).zip(rows) {
                events.extend(rows.into_iter().map(|row| Event::of_related(index, (position, xid), row)));
            }
            bytes += stage.bytes;
            if bytes >= source.page_bytes() {
                written.through = position;
            } else if !planted!("lens-later-change-missed") {
                written.read(source, stage.gained, position).await?;
            }
        }
        if written.through < through {
            memory.forget_window();
        }
        memory.related = Some(self.watching(related, written.through)?);
        Ok((events, written.through))
    }

    /// Finds out what there is to watch at a position, if it has forgotten. It reads no related row on which nothing else depends.
    /// Call it before [`Lens::advance`], which can then use the window that it has read.
    pub async fn recall<S: Source>(
        &self,
        source: &S,
        memory: &mut Memory,
        at: Position,
    ) -> Result<(), S::Error> {
        if memory.related.is_some() || !self.has_relations() {
            return Ok(());
        }
        Box::pin(async {
            let (own, mut related) = (self.own_rows(source, at, memory).await?, self.unrelated(source));
            Stage::new(self, source, &mut related.held, at).pass(&own).await?;
            memory.related = Some(self.watching(related, at)?);
            Ok(())
        })
        .await
    }

    /// A first sync sends some of the query's own rows, then the related rows that those add, and so on.
    pub(crate) async fn open_related<S: Source>(
        &self,
        source: &S,
        (at, after): (Position, Option<Cursor>),
        memory: &mut Memory,
    ) -> Result<Opened, S::Error> {
        let (own, mut related) = (self.own_rows(source, at, memory).await?, self.unrelated(source));
        let (mut page, mut stage) =
            (RelatedPage::after(after.as_ref()), Stage::new(self, source, &mut related.held, at));
        let skipped = page.rows_to_skip(0).min(own.len());
        stage.pass(&own[..skipped]).await?;
        for (passed, part) in (skipped..).step_by(OPENING_ROWS).zip(own[skipped..].chunks(OPENING_ROWS)) {
            let added = stage.enter(part).await?;
            let added =
                (1..).zip(&added).flat_map(|(number, rows)| rows.iter().map(move |row| (number, row)));
            let added = added.filter_map(|(number, (_, [_, row]))| Some((number, row.as_ref()?)));
            page.add(&self.plan, passed, part.iter().map(|row| (0, row)).chain(added), source.page_bytes());
            if let Some(end) = page.end {
                return Ok(Opened { rows: page.rows, more: Some(end.cursor(at)) });
            }
        }
        memory.related = Some(self.watching(related, at)?);
        Ok(Opened { rows: page.rows, more: None })
    }

    async fn own_rows<S: Source>(
        &self,
        source: &S,
        at: Position,
        memory: &mut Memory,
    ) -> Result<Vec<Row>, S::Error> {
        match self.open_own(source, (at, None), memory).await? {
            Opened { rows, more: None } => Ok(rows),
            _ => Err(GivesUp::TooManyRows.into()),
        }
    }

    /// What it remembers of a result with no rows.
    fn unrelated(&self, source: &impl Source) -> Box<Related> {
        let charge = source.share().open(Class::Work);
        Box::new(Related { held: Held::default(), watch: source.watch(), charge })
    }

    /// Has it told of the changes after a position to the groups that it now depends on.
    fn watching(&self, mut related: Box<Related>, after: Position) -> Result<Box<Related>, GivesUp> {
        related.watch.pass(after);
        if related.held.take_change() {
            related.watch.set(&mut related.held.groups(&self.plan), after);
        }
        let bytes = size_of::<Related>() + related.held.shrink() + related.watch.bytes();
        related.charge.resize(bytes).map_err(|_| GivesUp::TooManyRows)?;
        Ok(related)
    }
}
