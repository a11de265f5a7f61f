//! Chooses the access paths of a filter, as a database's planner chooses indexes.
//!
//! The choice never depends on a constant's value or on anything that can change, so every node makes the
//! same one for every subscriber.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Column, Key, KeySpec, Table, TypeKind};

use crate::expr::{Expr, Op};
use crate::{Keys, Origin, Select, SelectId};

/// An `OR` that would need more access paths than this is served by a scan.
const MAX_PATHS: usize = 16;
/// A column with at most this many distinct values counts as unselective.
const FEW_VALUES: u64 = 8;
/// Listing more of a subquery's values than this, as each page of a first sync does, would delay other
/// clients.
const MANY_VALUES: u64 = 100_000;

/// A candidate: some lookups that together reach every row that a condition accepts.
struct Candidate {
    lookups: Vec<(KeySpec, KeySource)>,
    /// The cost of the worst lookup.
    cost: Cost,
    /// Whether the lookups reach only rows that the condition accepts.
    is_exact: bool,
    origin: Origin,
}

impl Candidate {
    /// Lower is better. A claim comes before any cost: if the client chose the keys, it could make the source
    /// read other users' rows, and learn from the time that this takes what they hold.
    fn rank(&self) -> (bool, Cost) {
        (!self.origin.is_claim(), self.cost)
    }
}

/// Who decides the keys in each list of constants, and the values of each subquery.
#[derive(Default)]
pub struct Origins {
    pub constants: BTreeMap<usize, Origin>,
    pub selects: BTreeMap<SelectId, Origin>,
}

enum KeySource {
    Keys(Keys),
    /// The constant true or false, as the key of a boolean column.
    Truth(bool),
}

/// An estimate of how many rows a lookup reads. Lower is better, and the fields are compared in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    is_unselective: bool,
    is_unindexed: bool,
    /// A subquery may have any number of values, and is taken to have many.
    is_subquery: bool,
    distinct: Reverse<Option<u64>>,
}

pub struct AccessPathChooser<'a> {
    pub table: &'a Table,
    /// The selects that have been planned so far, which include this filter's own subqueries.
    pub selects: &'a [Select],
    /// The table of each of those selects.
    pub tables: &'a [Arc<Table>],
    /// The plan's lists of constants. An access path may add a list of its own.
    pub constants: &'a mut Vec<Vec<Key>>,
    /// Who chose each constant. If this is `None`, cost alone decides. A select whose path comes from a claim
    /// is added.
    pub origins: Option<&'a mut Origins>,
}

impl AccessPathChooser<'_> {
    /// Returns the access paths for a filter with these conjuncts, and whether they make testing `varying`
    /// needless.
    pub fn choose(
        &mut self,
        select: SelectId,
        fixed: &[Expr],
        varying: &[Expr],
    ) -> (Vec<(KeySpec, Keys)>, bool) {
        let is_false = |term: &Expr| matches!(term.op, Op::Literal(..));
        let candidate = varying
            .iter()
            .chain(fixed)
            .enumerate()
            .filter_map(|(place, term)| Some((place, self.candidate(term)?)));
        let Some((place, candidate)) = candidate.min_by_key(|(_, candidate)| candidate.rank()) else {
            let keys = if fixed.iter().any(is_false) { Vec::new() } else { vec![Key::default()] };
            return (vec![(KeySpec::default(), self.constant(keys))], varying.is_empty());
        };
        if let Some(origins) = self.origins.as_mut().filter(|_| candidate.origin.is_claim()) {
            origins.selects.insert(select, candidate.origin);
        }
        let keyed = varying.is_empty() || (varying.len() == 1 && place == 0 && candidate.is_exact);
        let mut paths: Vec<(KeySpec, Keys)> = Vec::new();
        let mut constants: Vec<(KeySpec, Vec<KeySource>)> = Vec::new();
        for (by, source) in candidate.lookups {
            match (source, constants.iter_mut().find(|(other, _)| *other == by)) {
                (KeySource::Keys(keys @ Keys::Values(_)), _) => paths.push((by, keys)),
                (source, Some((_, sources))) => sources.push(source),
                (source, None) => constants.push((by, vec![source])),
            }
        }
        let merged: Vec<_> = constants.into_iter().map(|(by, sources)| (by, self.merge(&sources))).collect();
        (merged.into_iter().chain(paths).collect(), keyed)
    }

    fn merge(&mut self, sources: &[KeySource]) -> Keys {
        if let [KeySource::Keys(keys)] = sources {
            return *keys;
        }
        let keys = sources.iter().flat_map(|source| match source {
            KeySource::Keys(Keys::Constant(constant)) => self.constants[*constant].clone(),
            KeySource::Keys(Keys::Values(_)) => Vec::new(),
            KeySource::Truth(truth) => vec![Key::new([Some(if *truth { &b"t"[..] } else { b"f" })])],
        });
        let keys = keys.collect();
        self.constant(keys)
    }

    fn constant(&mut self, keys: Vec<Key>) -> Keys {
        self.constants.push(keys);
        Keys::Constant(self.constants.len() - 1)
    }

    fn candidate(&self, condition: &Expr) -> Option<Candidate> {
        let column = |expr: &Expr| Some(KeySpec(vec![expr.key_column()?]));
        let (by, source) = match &condition.op {
            Op::Column { .. } => (column(condition)?, KeySource::Truth(true)),
            Op::Not => (column(&condition.arguments[0])?, KeySource::Truth(false)),
            Op::Member(_, constant) => {
                (column(&condition.arguments[0])?, KeySource::Keys(Keys::Constant(*constant)))
            }
            Op::In { select, .. } if !self.scans_a_large_table(*select) => {
                let index = self.selects[*select].term.as_ref()?.index.as_ref()?;
                (index.by.clone(), KeySource::Keys(Keys::Values(*select)))
            }
            Op::And => {
                let best = condition
                    .arguments
                    .iter()
                    .filter_map(|term| self.candidate(term))
                    .min_by_key(Candidate::rank)?;
                return Some(Candidate { is_exact: false, ..best });
            }
            Op::Or => return self.union(&condition.arguments),
            _ => return None,
        };
        let cost = self.cost(&by, matches!(source, KeySource::Keys(Keys::Values(_))));
        let origin = self.origins.as_ref().and_then(|origins| match &source {
            KeySource::Keys(Keys::Constant(constant)) => origins.constants.get(constant).copied(),
            KeySource::Keys(Keys::Values(select)) => origins.selects.get(select).copied(),
            KeySource::Truth(_) => None,
        });
        Some(Candidate {
            lookups: vec![(by, source)],
            cost,
            is_exact: true,
            origin: origin.unwrap_or_default(),
        })
    }

    /// Whether a subquery reads the whole of a large table. It is then less work to scan this table and look
    /// each row up in the subquery's view, than to look each of the subquery's values up in this table.
    fn scans_a_large_table(&self, select: SelectId) -> bool {
        let (Select { paths, output, .. }, inner) = (&self.selects[select], &self.tables[select]);
        let values = output.0.iter().filter_map(|(slot, _)| inner.column(*slot)?.distinct).max().unwrap_or(0);
        let key = self.table.primary_key.iter().filter_map(|slot| self.table.column(*slot)?.distinct);
        let rows = key.fold(1, u64::saturating_mul);
        paths.iter().any(|path| path.index.by.is_whole_table()) && values > MANY_VALUES && values >= rows / 2
    }

    /// Combines the sides of an `OR`. Every side needs a lookup of its own.
    fn union(&self, sides: &[Expr]) -> Option<Candidate> {
        // A side that is a constant false or NULL, as query builders write for an empty list, adds no rows.
        let sides =
            sides.iter().filter(|side| !matches!(side.op, Op::Literal(..)) || **side == Expr::boolean(true));
        let sides = sides.map(|side| self.candidate(side)).collect::<Option<Vec<_>>>()?;
        let (cost, is_exact) =
            (sides.iter().map(|side| side.cost).max()?, sides.iter().all(|side| side.is_exact));
        let origin = sides.iter().map(|side| side.origin).max()?;
        let lookups: Vec<_> = sides.into_iter().flat_map(|side| side.lookups).collect();
        let path = |(by, source): &(KeySpec, KeySource)| match source {
            KeySource::Keys(Keys::Values(select)) => (by.clone(), Some(*select)),
            _ => (by.clone(), None),
        };
        let paths = lookups.iter().map(path).collect::<std::collections::BTreeSet<_>>().len();
        (paths <= MAX_PATHS).then_some(Candidate { lookups, cost, is_exact, origin })
    }

    fn cost(&self, by: &KeySpec, is_subquery: bool) -> Cost {
        let columns = || by.0.iter().filter_map(|(slot, _)| self.table.column(*slot));
        let distinct = |column: &Column| match column.ty.kind {
            _ if self.table.primary_key == [column.slot] => Some(u64::MAX),
            // The number of labels would be a better guess, but it can change, and the plan must not.
            TypeKind::Enum(_) => column.distinct.or(Some(FEW_VALUES)),
            TypeKind::Builtin if column.ty.name == "bool" => Some(0),
            _ => column.distinct,
        };
        Cost {
            is_unselective: columns().all(|column| distinct(column).is_some_and(|count| count <= FEW_VALUES)),
            is_unindexed: !columns().any(|column| column.indexed),
            is_subquery,
            distinct: Reverse(columns().filter_map(distinct).max()),
        }
    }
}
