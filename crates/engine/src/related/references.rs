//! The groups that a subscription's rows refer to, and what one transaction does to its related rows.
//!
//! A relation is a set: the union of its rows for each key that at least one parent has. So its rows change only if a key
//! gains its first parent or loses its last, if a group changes, or if a subquery of the relation's filter does. In each
//! case the rows that it concerns are looked up before and after the transaction, and compared.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use sv_model::{Key, Position, Row, planted};
use sv_query::EvalError;

use super::dependents::Suspect;
use super::first_rows::FirstRows;
use super::groups::{Found, Rows, row_of, window_of};
use super::lookup::{Lookup, Trace};
use super::orders::SortedGroups;
use super::visible::Visible;
use crate::ids::{Map, ViewId};
use crate::probe::Reader;
use crate::progress::Span;

/// A relation's index in its plan, and the view of one of its groups.
pub type Reference = (u8, ViewId);

/// How many parents each group has. No row is kept.
#[derive(Clone, Default)]
pub struct References {
    checksum: u64,
    parents: Map<Reference, u32>,
    /// For some of the large groups that have a limit.
    first_rows: Map<Reference, Arc<FirstRows>>,
    /// How many rows the result has, in all its relations.
    pub rows: usize,
}

/// What a transaction has done, as far as one subscription is concerned.
pub struct Causes<'a> {
    pub position: Position,
    /// Each of the query's own rows before and after, or `None` where it is not in the result.
    pub outer: Vec<[Option<&'a Row>; 2]>,
    /// The groups that it has changed.
    pub groups: &'a [ViewId],
    /// The rows for which it may have changed a subquery's answer, in order. `None` means any row.
    pub suspects: Option<Vec<Suspect>>,
}

pub struct Change<'a> {
    pub index: u8,
    pub primary_key: &'a Key,
    pub rows: [Option<&'a Arc<Row>>; 2],
}

#[derive(Default)]
pub struct Outcome<'a> {
    /// By relation, and then by primary key.
    pub changes: Vec<Change<'a>>,
    pub counts: Counts,
}

/// The numbers of parents and the first rows that differ from some references, and the number of rows.
#[derive(Default)]
pub struct Counts {
    parents: Vec<(Reference, u32)>,
    first_rows: Vec<(Reference, Option<Arc<FirstRows>>)>,
    rows: usize,
}

impl References {
    pub fn views(&self) -> impl ExactSizeIterator<Item = ViewId> {
        self.parents.keys().map(|(_, view)| *view)
    }

    pub fn has(&self, index: u8, view: ViewId) -> bool {
        self.parents.contains_key(&(index, view))
    }

    /// Equal references have the same.
    pub fn checksum(&self) -> (u64, usize) {
        (self.checksum, self.rows)
    }

    pub fn has_same_rows(&self, other: &References) -> bool {
        (self.rows, &self.parents) == (other.rows, &other.parents)
    }

    /// Followers with the same references may be at different positions, at which their groups had different rows.
    pub fn keep_common_first_rows(&mut self, other: &References) {
        self.first_rows.retain(|reference, own| other.first_rows.get(reference) == Some(own));
    }

    /// Takes on new counts, and returns the former ones if they differ. `note` is told of each view that has gained its
    /// first reference, or lost its last.
    pub fn apply(
        &mut self,
        counts: &Counts,
        relations: usize,
        mut note: impl FnMut(ViewId, bool),
    ) -> Option<Counts> {
        let rows = std::mem::replace(&mut self.rows, counts.rows);
        let mut former =
            Counts { parents: counts.parents.clone(), first_rows: counts.first_rows.clone(), rows };
        for (reference, first_rows) in &mut former.first_rows {
            *first_rows = match first_rows.take() {
                Some(new) => self.first_rows.insert(*reference, new),
                None => self.first_rows.remove(reference),
            };
        }
        for (reference, count) in &mut former.parents {
            let (reference @ (index, view), after) = (*reference, *count);
            let before = match after {
                0 => self.parents.remove(&reference),
                _ => self.parents.insert(reference, after),
            };
            *count = before.unwrap_or(0);
            let hash = |count: u32| foldhash::quality::FixedState::default().hash_one((reference, count));
            self.checksum ^= hash(*count) ^ hash(after);
            let mut others = (0..relations as u8).filter(|other| *other != index);
            if before.is_some() != (after > 0) && !others.any(|it| self.parents.contains_key(&(it, view))) {
                note(view, after > 0);
            }
        }
        Some(former).filter(|former| {
            !former.parents.is_empty() || !former.first_rows.is_empty() || former.rows != self.rows
        })
    }

    /// Works out a transaction, and changes nothing. The outcome is good only if the trace has no missing view.
    pub fn work_out<'a>(
        &self,
        (reader, visible): (Reader<'a>, Option<&'a Visible>),
        causes: &Causes<'_>,
        sorted: &mut SortedGroups,
        trace: &'a RefCell<Trace>,
    ) -> Result<Outcome<'a>, EvalError> {
        let mut outcome = Outcome::default();
        for (index, relation) in (0u8..).zip(&reader.plan.plan.relations) {
            let own = outcome.changes.iter().filter(|it| usize::from(it.index) + 1 == relation.link.parent);
            let outer = causes.outer.iter().copied().filter(|_| relation.link.parent == 0);
            let mut keys = Vec::new();
            for rows in outer.chain(own.map(|change| change.rows.map(|row| row.map(|it| &**it)))) {
                let sides = rows.into_iter().zip([-1, 1]);
                keys.extend(sides.filter_map(|(row, sign)| Some((relation.parent_key.key(row?), sign))));
            }
            keys.retain(|(key, _)| !key.has_null());
            let has_changed = |view: &ViewId| self.parents.contains_key(&(index, *view));
            let has_suspects =
                causes.suspects.as_ref().is_none_or(|all| all.iter().any(|it| it.0.0 == index));
            if keys.is_empty() && !has_suspects && !causes.groups.iter().any(has_changed) {
                continue;
            }
            let lookups = Lookup::around((reader, visible, trace), index, causes.position);
            let found = self.look_up((index, &lookups), (causes, keys), sorted, &mut outcome.counts)?;
            if let Some(order) = &relation.plan.window {
                found[1].iter().try_for_each(|(_, row)| order.check(row))?;
            }
            compare(index, found, &relation.plan.columns, &mut outcome.changes);
        }
        let sides = outcome.changes.iter().map(|it| it.rows.map(|row| row.is_some()));
        let sides = sides.chain(causes.outer.iter().map(|rows| rows.map(|row| row.is_some())));
        let gain: isize = sides.map(|[before, after]| isize::from(after) - isize::from(before)).sum();
        outcome.counts.rows = self.rows.saturating_add_signed(gain);
        Ok(outcome)
    }

    /// The relation's rows that may have changed, before and after. `keys` has each parent's key that came or went.
    fn look_up<'a>(
        &self,
        (index, lookups): (u8, &[Lookup<'a>; 2]),
        (causes, mut keys): (&Causes<'_>, Vec<(Key, i32)>),
        sorted: &mut SortedGroups,
        counts: &mut Counts,
    ) -> Result<[Found<'a>; 2], EvalError> {
        let (now, mut found, mut left) = (&lookups[1], [Found::new(), Found::new()], Vec::new());
        keys.sort_unstable();
        for same in keys.chunk_by(|a, b| a.0 == b.0) {
            let (key, gain) = (&same[0].0, same.iter().map(|(_, sign)| sign).sum());
            if gain == 0 {
                continue;
            }
            let view = now.id_of(key);
            let before = view.and_then(|view| self.parents.get(&(index, view))).copied().unwrap_or(0);
            let after = before.saturating_add_signed(gain);
            if before == 0 && after > 0 {
                if let Some(group) = now.group(key) {
                    self.find_now((index, now), group, sorted, (&mut found[1], counts))?;
                }
            } else if before > 0 && (after == 0 || gain < 0 && planted!("related-row-leaves-early")) {
                if let Some(group) = lookups[0].group(key) {
                    self.find_before((index, &lookups[0]), group, sorted, &mut found[0])?;
                }
                view.into_iter().for_each(|view| self.set_first_rows((index, view), None, counts));
                left.extend(view);
            }
            counts.parents.extend(view.map(|view| ((index, view), after)));
        }
        left.sort_unstable();
        let tests_all = causes.suspects.is_none() && now.relation.plan.selects.len() > 1;
        let suspects = causes.suspects.as_deref().unwrap_or_default();
        let mut stayed = match tests_all {
            true => Vec::from_iter(self.parents.keys().filter(|it| it.0 == index).map(|it| it.1)),
            false => suspects
                .iter()
                .filter(|it| it.0.0 == index)
                .map(|it| it.0.1)
                .chain(causes.groups.iter().copied())
                .collect(),
        };
        stayed.retain(|id| self.parents.contains_key(&(index, *id)) && left.binary_search(id).is_err());
        stayed.sort_unstable();
        stayed.dedup();
        for id in stayed {
            let view = now.group_by_id(id);
            if lookups.each_ref().map(|lookup| lookup.group(&view.key).is_none()).contains(&true) {
                continue;
            }
            let own = suspects[suspects.partition_point(|it| it.0 < (index, id))..].iter();
            let own = own.take_while(|it| it.0 == (index, id)).map(|(_, row)| row.as_ref());
            let changed = view.deltas_in(Span::of(causes.position)).map(|it| Some(&it.value));
            let rows = (!tests_all).then(|| own.chain(changed).collect()).flatten();
            self.compare_group((index, lookups), ((id, view), rows), sorted, (&mut found, counts))?;
        }
        Ok(found)
    }

    /// Adds the rows of a group that stays, before and after. If it is given primary keys, no other row has changed.
    fn compare_group<'a>(
        &self,
        (index, lookups @ [before, now]): (u8, &[Lookup<'a>; 2]),
        (group @ (id, view), mut rows): (Rows<'a>, Option<Vec<&Key>>),
        sorted: &mut SortedGroups,
        (found, counts): (&mut [Found<'a>; 2], &mut Counts),
    ) -> Result<(), EvalError> {
        if let Some(rows) = &mut rows {
            rows.sort_unstable();
            rows.dedup();
        }
        match (rows, window_of(now, view), self.first_rows.get(&(index, id))) {
            (Some(rows), None, _) if !now.relation.link.is_one => {
                for (lookup, found) in lookups.iter().zip(found) {
                    for row in rows.iter().filter_map(|key| row_of(lookup, view, key)) {
                        found.extend(lookup.admits(group, row)?.then_some(row));
                    }
                }
                self.set_first_rows((index, id), None, counts);
                return Ok(());
            }
            (Some(rows), Some(window), Some(first)) => {
                if let Some((keys, has_all)) =
                    first.change((lookups, group), window, (&rows, sorted), found)?
                {
                    self.set_first_rows((index, id), FirstRows::keep(now, keys, has_all), counts);
                    return Ok(());
                }
            }
            _ => {}
        }
        self.find_before((index, before), group, sorted, &mut found[0])?;
        self.find_now((index, now), group, sorted, (&mut found[1], counts))
    }

    /// Adds the rows that a group had before the transaction.
    fn find_before<'a>(
        &self,
        (index, before): (u8, &Lookup<'a>),
        group @ (id, view): Rows<'a>,
        sorted: &mut SortedGroups,
        found: &mut Found<'a>,
    ) -> Result<(), EvalError> {
        match self.first_rows.get(&(index, id)).zip(window_of(before, view)) {
            Some((first, (_, limit))) => first.find(before, group, limit, found),
            None => sorted.find(before, group, found)?,
        }
        Ok(())
    }

    /// Adds those that it has after the transaction, and keeps them if they are the first of many.
    fn find_now<'a>(
        &self,
        (index, now): (u8, &Lookup<'a>),
        group @ (id, view): Rows<'a>,
        sorted: &mut SortedGroups,
        (found, counts): (&mut Found<'a>, &mut Counts),
    ) -> Result<(), EvalError> {
        let start = found.len();
        sorted.find(now, group, found)?;
        let is_large = now.visible.is_none() && view.values.len() > now.views.tuning.sorted_group_rows.get();
        // Only a lookup of the whole group finds out that a relation is not `one`.
        let window =
            window_of(now, view).filter(|(_, limit)| is_large && (*limit == 1 || !now.relation.link.is_one));
        let first = window.and_then(|(_, limit)| {
            let keys = found[start..].iter().map(|(key, _)| (*key).clone());
            FirstRows::keep(now, keys.collect(), found.len() - start < limit)
        });
        self.set_first_rows((index, id), first, counts);
        Ok(())
    }

    fn set_first_rows(&self, reference: Reference, new: Option<Arc<FirstRows>>, counts: &mut Counts) {
        if self.first_rows.get(&reference) != new.as_ref() {
            counts.first_rows.push((reference, new));
        }
    }
}

/// A row that has passed from one group to another is an update, and one whose sent columns are the same is nothing.
fn compare<'a>(index: u8, found: [Found<'a>; 2], columns: &[u16], changes: &mut Vec<Change<'a>>) {
    let sides =
        found.into_iter().zip(0..).flat_map(|(rows, side)| rows.into_iter().map(move |it| (it, side)));
    let mut all = Vec::from_iter(sides);
    all.sort_unstable_by_key(|((primary_key, _), _)| *primary_key);
    for same in all.chunk_by(|a, b| a.0.0 == b.0.0) {
        let mut rows = [None, None];
        same.iter().for_each(|((_, row), side)| rows[*side] = Some(*row));
        if !matches!(rows, [Some(before), Some(after)] if before.agrees_with(after, columns.iter().copied()))
        {
            changes.push(Change { index, primary_key: same[0].0.0, rows });
        }
    }
}
