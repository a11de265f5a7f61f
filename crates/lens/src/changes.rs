//! Turns a scope's events into a lens's.
//!
//! Nearly every transaction needs no read, so [`Lens::advance_now`] is an ordinary call. [`Lens::advance`] is the same
//! code, and makes the reads that it asks for.

use std::sync::Arc;

use sv_engine::{Candidate, Event, Operation};
use sv_limits::{Account, Charged, Class};
use sv_model::{Edge, Group, Row, SortKey, planted};
use sv_query::ReplicaMode;

use crate::fit::{Home, Lens, groups_in};
use crate::related::Related;
use crate::scan::WORK_PER_STEP;
use crate::source::{Commons, GivesUp, Source};
use crate::window::{FirstRows, Packed, Step, Window, Written};

/// The work of moving one row in a window and making its event, in the engine's units.
const WINDOW_ROW_WORK: usize = 32;

/// What one reader of a window remembers from a transaction to the next. It may be forgotten at any time, and is then read
/// again when a row next passes the filter.
pub struct Memory {
    commons: Arc<dyn Commons>,
    needs_deleted_rows: bool,
    /// Whether entering rows have ever pushed out all that it remembered of its window.
    is_moving: bool,
    window: Option<Arc<Charged<Packed>>>,
    /// A lens with relations must read this again before it goes on at all. See [`Lens::due`].
    pub(crate) related: Option<Box<Related>>,
}

impl Memory {
    /// Unless the reader `needs_deleted_rows`, a delete's row may have only the columns that its message needs.
    pub fn new(commons: Arc<dyn Commons>, needs_deleted_rows: bool) -> Memory {
        Memory { commons, needs_deleted_rows, is_moving: false, window: None, related: None }
    }

    /// Another for the same reader, which has been forgotten.
    pub fn blank(&self) -> Memory {
        Memory { is_moving: self.is_moving, ..Memory::new(self.commons.clone(), self.needs_deleted_rows) }
    }

    /// Takes what it remembers, and leaves it forgotten.
    pub fn take(&mut self) -> Memory {
        Memory { window: self.window.take(), related: self.related.take(), ..self.blank() }
    }

    pub(crate) fn account(&self) -> &Account {
        self.commons.account()
    }

    pub(crate) fn forget_window(&mut self) {
        self.window = None;
    }

    pub(crate) fn keep(&mut self, window: Window<'_>, lens: &Lens) {
        self.replace(self.pack(&window, lens));
    }

    fn pack(&self, window: &Window<'_>, lens: &Lens) -> Packed {
        let is_whole = self.needs_deleted_rows || lens.plan.replica == ReplicaMode::Full;
        window.pack((lens.limit(), self.is_moving), (!is_whole).then(|| lens.slots_of_deletes()).as_deref())
    }

    fn replace(&mut self, packed: Packed) {
        self.window = None;
        self.window = Charged::new(self.account(), Class::Work, packed).ok().map(Arc::new);
    }
}

/// How far a lens has come.
pub struct Advanced {
    /// How many of the scope's events it has taken, in whole transactions.
    pub events: usize,
    pub work: usize,
}

/// One of the scope's events, with each version of its row that passes the client's filter.
struct Passed<'e> {
    of_scope: &'e Event,
    operation: Operation,
    rows: [Option<&'e Row>; 2],
}

/// What a transaction cannot be taken without.
enum Need {
    Window,
    NextRows(Edge, usize),
    /// The group under which the scope had the old row of the event at this index.
    Home(usize),
}

/// What has been read for a transaction.
#[derive(Default)]
struct Supplies {
    /// All of the window's rows before it.
    rows: Option<FirstRows>,
    next_rows: Option<Vec<Row>>,
    homes: Vec<(usize, Group)>,
}

impl Lens {
    /// Takes whole transactions until one needs a read, or until it has done about `most` work. `memory` must be that of the
    /// position before the first, and becomes that of the last which is taken.
    /// Nothing may be [due](Lens::due).
    pub fn advance_now(
        &self,
        memory: &mut Memory,
        events: (&[Event], usize),
        out: &mut Vec<Event>,
    ) -> Result<Advanced, GivesUp> {
        let (former, first) = (self.has_relations().then(|| memory.window.clone()), out.len());
        let mut done = self.advance_own_now(memory, events, out)?;
        if let Some(former) = former.filter(|_| !self.relate_now(memory, &out[first..])) {
            (memory.window, done.events) = (former, 0);
            out.truncate(first);
        }
        Ok(done)
    }

    fn advance_own_now(
        &self,
        memory: &mut Memory,
        (events, most): (&[Event], usize),
        out: &mut Vec<Event>,
    ) -> Result<Advanced, GivesUp> {
        let mut done = Advanced { events: 0, work: 0 };
        for transaction in events.chunk_by(is_same_transaction).take_while(|it| !it[0].is_gap()) {
            let mut passed = Vec::new();
            for event in transaction {
                passed.extend(self.pass(event, &mut done.work)?);
                if done.work + passed.len() * WINDOW_ROW_WORK > most {
                    return Ok(done);
                }
            }
            done.work += passed.len() * WINDOW_ROW_WORK;
            if self.take(memory, &passed, &Supplies::default(), out)?.is_some() {
                break;
            }
            done.events += transaction.len();
        }
        Ok(done)
    }

    /// Takes whole transactions until it has done about `most` work, and at least one. If it is cancelled or fails, `memory`
    /// is of no use. It gives only the query's own events, which must then be [related](Lens::relate).
    pub async fn advance<S: Source>(
        &self,
        source: &S,
        memory: &mut Memory,
        (events, most): (&[Event], usize),
        out: &mut Vec<Event>,
    ) -> Result<Advanced, S::Error> {
        let Some(gap) = events.first().filter(|it| it.is_gap()) else {
            let known = events.iter().position(Event::is_gap).unwrap_or(events.len());
            return self.take_all(source, memory, (&events[..known], most), out).await;
        };
        if let Some(aggregate) = &self.plan.aggregate {
            out.extend(Box::pin(self.cross_by_sums(source, aggregate, &gap.candidate)).await?);
        } else {
            let events = Box::pin(self.cross(source, &gap.candidate)).await?;
            Box::pin(self.take_all(source, memory, (&events, most), out)).await?;
        }
        Ok(Advanced { events: 1, work: most })
    }

    async fn take_all<S: Source>(
        &self,
        source: &S,
        memory: &mut Memory,
        (events, most): (&[Event], usize),
        out: &mut Vec<Event>,
    ) -> Result<Advanced, S::Error> {
        let (mut done, mut work) = (Advanced { events: 0, work: 0 }, 0);
        for transaction in events.chunk_by(is_same_transaction) {
            let (mut passed, mut supplies) = (Vec::new(), Supplies::default());
            for event in transaction {
                passed.extend(self.pass(event, &mut work)?.inspect(|_| work += WINDOW_ROW_WORK));
                if work >= WORK_PER_STEP {
                    done.work += work;
                    source.fuel().spend(std::mem::take(&mut work)).await;
                }
            }
            while let Some(need) = self.take(memory, &passed, &supplies, out)? {
                self.supply(source, (&passed, need), &mut supplies).await?;
            }
            done.events += transaction.len();
            if done.work + work > most {
                break;
            }
        }
        source.fuel().spend(work).await;
        Ok(Advanced { work: done.work + work, ..done })
    }

    fn pass<'e>(&self, of_scope: &'e Event, work: &mut usize) -> Result<Option<Passed<'e>>, GivesUp> {
        let Event { operation, candidate, .. } = of_scope;
        let mut passing = |row: &'e Option<Row>, is_in_scope: bool| match row {
            Some(row) if is_in_scope => Ok::<_, GivesUp>(self.passes(row, work)?.then_some(row)),
            _ => Ok(None),
        };
        let before = passing(
            &candidate.before,
            *operation != Operation::Insert || planted!("lens-sees-old-hidden-row"),
        )?;
        let rows = [before, passing(&candidate.after, *operation != Operation::Delete)?];
        Ok(self.operation(rows[0], rows[1]).map(|operation| Passed { of_scope, operation, rows }))
    }

    /// Adds a transaction's events, or else changes nothing and says what it needs.
    fn take(
        &self,
        memory: &mut Memory,
        passed: &[Passed<'_>],
        supplies: &Supplies,
        out: &mut Vec<Event>,
    ) -> Result<Option<Need>, GivesUp> {
        match self.home {
            _ if passed.is_empty() => Ok(None),
            Home::Window => self.move_window(memory, passed, supplies, out),
            Home::OwnKey | Home::AsInScope => Ok(self.forward(&*memory.commons, passed, supplies, out)),
        }
    }

    fn forward(
        &self,
        commons: &dyn Commons,
        passed: &[Passed<'_>],
        supplies: &Supplies,
        out: &mut Vec<Event>,
    ) -> Option<Need> {
        let first = out.len();
        for (index, &Passed { of_scope, operation, rows: [before, after] }) in passed.iter().enumerate() {
            let theirs = &of_scope.candidate;
            let supplied = || supplies.homes.binary_search_by_key(&index, |(index, _)| *index).ok();
            let group = match self.home_of(after.or(before).expect("one version has passed")) {
                Some(own) => own,
                // The scope's event is under the group of the new row, unless it is a delete too.
                None if operation != Operation::Delete || of_scope.operation == operation => {
                    theirs.group.clone()
                }
                None if let Some(place) = supplied() => supplies.homes[place].1.clone(),
                None => {
                    out.truncate(first);
                    return Some(Need::Home(index));
                }
            };
            let shares_encoding = self.plan.format == self.scope.format && self.plan.aggregate.is_none();
            out.push(match shares_encoding && group == theirs.group {
                true => Event::of_row(operation, theirs),
                false => Event::of_row(operation, &commons.copy(theirs, &self.plan, group)),
            });
        }
        out[first..].sort_by(|one, other| {
            let [one, other] = [one, other].map(|it| (&it.candidate.group, &it.candidate.primary_key));
            one.cmp(&other)
        });
        None
    }

    fn move_window(
        &self,
        memory: &mut Memory,
        passed: &[Passed<'_>],
        supplies: &Supplies,
        out: &mut Vec<Event>,
    ) -> Result<Option<Need>, GivesUp> {
        let read = supplies.rows.as_ref().map(|rows| self.window_of(rows)).transpose()?;
        let fence = match (&read, &memory.window) {
            (Some(window), _) => window.fence(),
            (None, Some(packed)) => packed.fence.as_ref(),
            (None, None) => return Ok(Some(Need::Window)),
        };
        let written = self.inside(fence, passed)?;
        if written.is_empty() {
            read.into_iter().for_each(|window| memory.keep(window, self));
            return Ok(None);
        }
        let mut window =
            read.or_else(|| memory.window.as_ref().map(|it| it.unpack())).expect("it has a fence");
        let Candidate { position, xid, .. } = *passed[0].of_scope.candidate;
        let (transaction, next) = (((position, xid), &written[..]), supplies.next_rows.as_deref());
        let packed = match self.step(&mut window, transaction, next, (&*memory.commons, out))? {
            Step::NeedsRows => {
                memory.is_moving = true;
                return Ok(Some(Need::Window));
            }
            Step::NeedsNext(edge, count) => return Ok(Some(Need::NextRows(edge, count))),
            Step::Done(has_fence) => has_fence.then(|| memory.pack(&window, self)),
        };
        drop(window);
        match packed {
            Some(packed) => memory.replace(packed),
            None => (memory.window, memory.is_moving) = (None, true),
        }
        Ok(None)
    }

    /// The rows of which some version is not beyond the fence.
    fn inside<'e>(
        &self,
        fence: Option<&SortKey>,
        passed: &[Passed<'e>],
    ) -> Result<Vec<Written<'e>>, GivesUp> {
        let mut written = Vec::new();
        for Passed { rows, of_scope, .. } in passed {
            let [before, after] =
                rows.map(|row| row.map(|row| Ok((self.order().key(row)?, row))).transpose());
            let sides = [before, after].map(|side: Result<_, GivesUp>| {
                side.map(|side| side.filter(|(key, _)| fence.is_none_or(|fence| key <= fence)))
            });
            let [before, after] = sides;
            let sides = [before?, after?];
            written.extend(sides.iter().any(Option::is_some).then_some(Written(sides, &of_scope.candidate)));
        }
        Ok(written)
    }

    async fn supply<S: Source>(
        &self,
        source: &S,
        (passed, need): (&[Passed<'_>], Need),
        supplies: &mut Supplies,
    ) -> Result<(), S::Error> {
        let position = passed[0].of_scope.candidate.position;
        if self.home == Home::Window {
            source.note_refill();
        }
        match need {
            Need::Window => supplies.rows = Some(self.window_at(source, position.before()).await?),
            Need::NextRows(from, count) => {
                let [_, to] = self.plan.outer().bounds(self.order(), &self.params);
                let reach = self.reach(source, position).await?;
                supplies.next_rows = Some(self.first_rows(source, &reach, [from, to], count).await?);
            }
            Need::Home(first) => {
                let leaving = passed.iter().enumerate().skip(first).filter(|(_, it)| it.rows[1].is_none());
                let mut places = Vec::new();
                for (index, row) in leaving.filter_map(|(index, it)| Some((index, it.rows[0]?))) {
                    let groups = self.scope.outer().paths.iter().flat_map(|path| groups_in(&path.index, row));
                    places.extend(groups.map(|group| (index, group, row)));
                }
                let asked =
                    places.iter().map(|(_, group, row)| ((*row).clone(), Some(group.clone()))).collect();
                let verdicts = source.admits(position.before(), asked).await?;
                let homes = places.into_iter().zip(verdicts).filter(|(_, is_home)| *is_home);
                supplies.homes = homes.map(|((index, group, _), _)| (index, group)).collect();
                if supplies.homes.first().is_none_or(|(index, _)| *index != first) {
                    return Err(GivesUp::Inconsistent.into());
                }
            }
        }
        Ok(())
    }
}

fn is_same_transaction(one: &Event, other: &Event) -> bool {
    one.candidate.position == other.candidate.position
}
