//! Turns a scope's events into a lens's.
//!
//! Nearly every transaction needs no read, so [`Lens::advance_now`] is an ordinary call. [`Lens::advance`] is the same
//! code, and makes the reads that it asks for.

use std::sync::Arc;

use smallvec::SmallVec;
use sv_engine::{Event, Operation};
use sv_limits::{Charged, Class};
use sv_model::{Edge, Group, Key, Row, SortKey, planted};
use sv_query::ReplicaMode;

use crate::fit::{Home, Lens, groups_in};
use crate::related::Related;
use crate::scan::WORK_PER_STEP;
use crate::source::{Commons, GivesUp, LookUp, Source};
use crate::window::{Draft, FirstRows, Lack, Step, Window, Written};

/// The work of moving one row in a window and making its event, in the engine's units.
const WINDOW_ROW_WORK: usize = 32;
/// A window keeps whole rows once the row cache has lacked so many in a row.
const MOST_MISSES: u8 = 2;

/// What one reader of a window remembers from a transaction to the next. It may be forgotten at any time, and is then read
/// again when a row next passes the filter.
pub struct Memory {
    commons: Arc<dyn Commons>,
    needs_deleted_rows: bool,
    /// Whether entering rows have ever pushed out all that it remembered of its window, or look likely to.
    is_moving: bool,
    /// How many rows it has failed to look up since it last found one.
    misses: u8,
    window: Option<Box<Charged<Window>>>,
    /// A lens with relations must read this again before it goes on at all. See [`Lens::due`].
    pub(crate) related: Option<Box<Related>>,
}

impl Memory {
    /// Unless the reader `needs_deleted_rows`, a delete's row may have only the columns that its message needs.
    pub fn new(commons: Arc<dyn Commons>, needs_deleted_rows: bool) -> Memory {
        Memory { commons, needs_deleted_rows, is_moving: false, misses: 0, window: None, related: None }
    }

    /// Another for the same reader, which has been forgotten.
    pub fn blank(&self) -> Memory {
        Memory { commons: self.commons.clone(), window: None, related: None, ..*self }
    }

    /// Takes what it remembers, and leaves it forgotten.
    pub fn take(&mut self) -> Memory {
        Memory { window: self.window.take(), related: self.related.take(), ..self.blank() }
    }

    /// Reads a little of its window, for [`sv_engine::prefetch`].
    pub fn glance(&self) -> impl Sized + use<> {
        self.window.as_ref().map(|window| (window.bytes(), window.has_whole_rows, window.fence.is_some()))
    }

    /// The same for the rows that most changes move.
    pub fn glance_at_rows(&self) -> impl Sized + use<> {
        self.window.as_ref().map(|window| window.glance())
    }

    pub(crate) fn forget_window(&mut self) {
        self.window = None;
    }

    /// Keeps a window that has been made of rows which were read.
    pub(crate) fn remember(&mut self, lens: &Lens, draft: &mut Draft<'_>) {
        self.window = None;
        let (whole, keys) = (self.commons.whole_rows(), self.commons.account());
        let ways = (self.misses >= MOST_MISSES).then_some((true, whole)).into_iter().chain([(false, keys)]);
        for (has_whole_rows, account) in ways {
            let mut window = Window::default();
            window.has_whole_rows = has_whole_rows;
            window.sends_deleted_rows = self.needs_deleted_rows || lens.plan.replica == ReplicaMode::Full;
            let fence = draft.fence.clone();
            let kept = window.set(lens, draft, self.is_moving);
            if let Some(Ok(window)) = kept.map(|()| Charged::new(account, Class::Work, window)) {
                return self.window = Some(Box::new(window));
            }
            draft.fence = fence;
        }
    }

    fn update(&mut self, lens: &Lens, draft: &mut Draft<'_>) {
        let change = |window: &mut Window| window.set(lens, draft, self.is_moving);
        if let Some((None, _) | (_, Err(_))) = self.window.as_mut().map(|window| window.change(change)) {
            self.window = None;
        }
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
    RelatedRows,
}

/// What has been read for a transaction.
#[derive(Default)]
struct Supplies {
    /// Whether the transaction can be taken only if it leaves the related rows as they are.
    must_relate: bool,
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
        (memory, look_up): (&mut Memory, LookUp<'_>),
        (events, most): (&[Event], usize),
        out: &mut Vec<Event>,
    ) -> Result<Advanced, GivesUp> {
        let mut done = Advanced { events: 0, work: 0 };
        let supplies = Supplies { must_relate: self.has_relations(), ..Supplies::default() };
        for transaction in events.chunk_by(is_same_transaction).take_while(|it| !it[0].is_gap()) {
            let mut passed = SmallVec::<[_; 4]>::new();
            for event in transaction {
                passed.extend(self.pass(event, &mut done.work)?);
                if done.work + passed.len() * WINDOW_ROW_WORK > most {
                    return Ok(done);
                }
            }
            done.work += passed.len() * WINDOW_ROW_WORK;
            if self.take((memory, look_up), &passed, &supplies, out)?.is_some() {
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
            let look_up = |group: &Group, key: &Key, at| source.look_up(group, key, at);
            loop {
                let Some(need) = self.take((memory, &look_up), &passed, &supplies, out)? else { break };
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
        (memory, look_up): (&mut Memory, LookUp<'_>),
        passed: &[Passed<'_>],
        supplies: &Supplies,
        out: &mut Vec<Event>,
    ) -> Result<Option<Need>, GivesUp> {
        let first = out.len();
        Ok(match self.home {
            _ if passed.is_empty() => None,
            Home::Window => self.move_window((memory, look_up), passed, supplies, out)?,
            Home::OwnKey | Home::AsInScope => (self.forward(&*memory.commons, passed, supplies, out))
                .or_else(|| self.relate_last(memory, supplies, (out, first))),
        })
    }

    /// Takes back the events from an index on, if they need related rows that have yet to be read.
    fn relate_last(
        &self,
        memory: &mut Memory,
        supplies: &Supplies,
        (out, first): (&mut Vec<Event>, usize),
    ) -> Option<Need> {
        (supplies.must_relate && !self.relate_now(memory, &out[first..])).then(|| {
            out.truncate(first);
            Need::RelatedRows
        })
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
        (memory, look_up): (&mut Memory, LookUp<'_>),
        passed: &[Passed<'_>],
        supplies: &Supplies,
        out: &mut Vec<Event>,
    ) -> Result<Option<Need>, GivesUp> {
        let (empty, mut written, mut draft, first) = (Window::default(), SmallVec::new(), None, out.len());
        let window = match (&supplies.rows, &memory.window) {
            (Some(rows), _) => {
                self.inside(draft.insert(self.draft_of(rows)?).fence.as_ref(), passed, &mut written)?;
                &empty
            }
            (None, Some(window)) => {
                self.inside(window.fence.as_ref(), passed, &mut written)?;
                window
            }
            (None, None) => return Ok(Some(Need::Window)),
        };
        if written.is_empty() {
            draft.iter_mut().for_each(|draft| memory.remember(self, draft));
            return Ok(None);
        }
        let mut draft = draft.unwrap_or_else(|| window.draft());
        let rows = (&written[..], supplies.next_rows.as_deref());
        let has_fence = match self.step((window, &mut draft), rows, (&*memory.commons, look_up), out)? {
            Step::NeedsRows(lack) => {
                match lack {
                    Lack::LastRows => memory.is_moving = true,
                    Lack::WholeRow => memory.misses = memory.misses.saturating_add(1),
                    Lack::Margin => {}
                }
                memory.window = None;
                return Ok(Some(Need::Window));
            }
            Step::NeedsNext(edge, count) => return Ok(Some(Need::NextRows(edge, count))),
            Step::Done { has_looked_up, has_fence } => {
                memory.misses = if has_looked_up { 0 } else { memory.misses };
                has_fence
            }
        };
        if let Some(need) = self.relate_last(memory, supplies, (out, first)) {
            return Ok(Some(need));
        } else if !has_fence {
            (memory.window, memory.is_moving) = (None, true);
        } else if supplies.rows.is_some() {
            memory.is_moving |= draft.has_new_head();
            memory.remember(self, &mut draft);
        } else {
            memory.update(self, &mut draft);
        }
        Ok(None)
    }

    /// Adds the rows of which some version is not beyond the fence.
    fn inside<'e>(
        &self,
        fence: Option<&SortKey>,
        passed: &[Passed<'e>],
        written: &mut SmallVec<[Written<'e>; 2]>,
    ) -> Result<(), GivesUp> {
        for Passed { rows, of_scope, .. } in passed {
            let mut sides = [None, None];
            for (side, row) in sides.iter_mut().zip(rows) {
                let Some(row) = *row else { continue };
                let key = self.order().key(row)?;
                *side = fence.is_none_or(|fence| key <= *fence).then_some((key, row));
            }
            if sides.iter().any(Option::is_some) {
                written.push(Written(sides, &of_scope.candidate));
            }
        }
        Ok(())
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
            Need::RelatedRows => unreachable!("a step that can read relates its events afterwards"),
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
