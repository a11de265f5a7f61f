//! The groups that a subscription's rows refer to, and what one transaction does to its related rows.
//!
//! A relation is a set: the union of its rows for each key that at least one parent has. So its rows change only if a key
//! gains its first parent or loses its last, if a group changes, or if a subquery of the relation's filter does. In each
//! case the rows are looked up before and after the transaction, and compared.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use sv_model::{Key, Position, Row, planted};
use sv_query::EvalError;

use super::groups::{Found, limit_of, row_of};
use super::lookup::{Lookup, Trace};
use super::orders::SortedGroups;
use super::visible::Visible;
use crate::ids::{Map, ViewId};
use crate::probe::Reader;
use crate::progress::Span;

/// A relation's index in its plan, and the view of one of its groups.
type Reference = (u8, ViewId);

/// How many parents each group has. No row is kept.
#[derive(Clone, Default, PartialEq)]
pub struct References {
    checksum: u64,
    parents: Map<Reference, u32>,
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
    /// Whether it may have changed the answer of a subquery.
    pub has_flips: bool,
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

/// The numbers of parents that differ from some references, and the number of rows.
#[derive(Default)]
pub struct Counts {
    parents: Vec<(Reference, u32)>,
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

    /// Takes on new counts, and returns the former ones if they differ. `note` is told of each view that has gained its
    /// first reference, or lost its last.
    pub fn apply(
        &mut self,
        counts: &Counts,
        relations: usize,
        mut note: impl FnMut(ViewId, bool),
    ) -> Option<Counts> {
        let mut former =
            Counts { parents: counts.parents.clone(), rows: std::mem::replace(&mut self.rows, counts.rows) };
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
        Some(former).filter(|former| !former.parents.is_empty() || former.rows != self.rows)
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
            if keys.is_empty() && !causes.has_flips && !causes.groups.iter().any(has_changed) {
                continue;
            }
            let lookups =
                [(causes.position.before(), false), (causes.position, true)].map(|(position, is_watched)| {
                    Lookup::new((reader, visible, trace), index, position, is_watched)
                });
            let found =
                self.look_up((index, &lookups), (causes, keys), sorted, &mut outcome.counts.parents)?;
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
        parents: &mut Vec<(Reference, u32)>,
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
                sorted.find(now, key, &mut found[1])?;
            } else if before > 0 && (after == 0 || gain < 0 && planted!("related-row-leaves-early")) {
                sorted.find(&lookups[0], key, &mut found[0])?;
                left.extend(view);
            }
            parents.extend(view.map(|view| ((index, view), after)));
        }
        left.sort_unstable();
        let has_flips = causes.has_flips && now.relation.plan.selects.len() > 1;
        let mut stayed = match has_flips {
            true => Vec::from_iter(self.parents.keys().filter(|it| it.0 == index).map(|it| it.1)),
            false => causes.groups.to_vec(),
        };
        stayed.retain(|id| self.parents.contains_key(&(index, *id)) && left.binary_search(id).is_err());
        stayed.sort_unstable();
        stayed.dedup();
        for view in stayed.into_iter().map(|id| now.group_by_id(id)) {
            for (lookup, found) in lookups.iter().zip(&mut found) {
                if has_flips || limit_of(now).is_some() || now.relation.link.is_one {
                    sorted.find(lookup, &view.key, found)?;
                } else if lookup.group(&view.key).is_some() {
                    let deltas = view.deltas_in(Span::of(causes.position));
                    let mut changed = Vec::from_iter(deltas.filter_map(|it| row_of(lookup, view, &it.value)));
                    changed.dedup_by_key(|(primary_key, _)| *primary_key);
                    for (primary_key, row) in changed {
                        found.extend(lookup.includes(row)?.then_some((primary_key, row)));
                    }
                }
            }
        }
        Ok(found)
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
