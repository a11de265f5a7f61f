//! Choosing how to reach a filter's rows. The choice never depends on a constant's value or on anything
//! that can change, so that every node makes the same one for every subscriber.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Column, Key, KeySpec, Table, TypeKind};

use crate::expr::{Expr, Op};
use crate::{Keys, Origin, Select, SelectId};

/// An OR that needs more is a scan.
const MAX_PATHS: usize = 16;
/// A column with no more values than this leaves most of the work to the rest of the filter.
const FEW_VALUES: u64 = 8;
/// Listing more of a subquery's values than this, as each page does, is long enough to delay others.
const MANY_VALUES: u64 = 100_000;

/// Ways to reach at least the rows that a condition accepts.
struct Access {
    ways: Vec<(KeySpec, Source)>,
    /// That of its worst way.
    cost: Cost,
    /// Whether it reaches no other rows.
    is_exact: bool,
    origin: Origin,
}

impl Access {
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

enum Source {
    Keys(Keys),
    /// The one key of a boolean column.
    Truth(bool),
}

/// The fields are in order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    is_unselective: bool,
    is_unindexed: bool,
    /// A subquery may have any number of values, and is taken to have many.
    is_subquery: bool,
    distinct: Reverse<Option<u64>>,
}

pub struct Chooser<'a> {
    pub table: &'a Table,
    /// Those planned so far, which include the filter's own subqueries.
    pub selects: &'a [Select],
    /// The table of each.
    pub tables: &'a [Arc<Table>],
    /// A path may add one.
    pub constants: &'a mut Vec<Vec<Key>>,
    /// Without them, cost alone decides. A select whose path comes from a claim is added.
    pub origins: Option<&'a mut Origins>,
}

impl Chooser<'_> {
    /// The paths for a filter whose conjuncts are these, and whether they leave nothing of `varying` to test.
    pub fn choose(
        &mut self,
        select: SelectId,
        fixed: &[Expr],
        varying: &[Expr],
    ) -> (Vec<(KeySpec, Keys)>, bool) {
        let is_false = |term: &Expr| matches!(term.op, Op::Literal(..));
        let access = varying
            .iter()
            .chain(fixed)
            .enumerate()
            .filter_map(|(place, term)| Some((place, self.access(term)?)));
        let Some((place, access)) = access.min_by_key(|(_, access)| access.rank()) else {
            let keys = if fixed.iter().any(is_false) { Vec::new() } else { vec![Key::default()] };
            return (vec![(KeySpec::default(), self.constant(keys))], varying.is_empty());
        };
        if let Some(origins) = self.origins.as_mut().filter(|_| access.origin.is_claim()) {
            origins.selects.insert(select, access.origin);
        }
        let keyed = varying.is_empty() || (varying.len() == 1 && place == 0 && access.is_exact);
        let mut paths: Vec<(KeySpec, Keys)> = Vec::new();
        let mut constants: Vec<(KeySpec, Vec<Source>)> = Vec::new();
        for (by, source) in access.ways {
            match (source, constants.iter_mut().find(|(other, _)| *other == by)) {
                (Source::Keys(keys @ Keys::Values(_)), _) => paths.push((by, keys)),
                (source, Some((_, sources))) => sources.push(source),
                (source, None) => constants.push((by, vec![source])),
            }
        }
        let merged: Vec<_> = constants.into_iter().map(|(by, sources)| (by, self.merge(&sources))).collect();
        (merged.into_iter().chain(paths).collect(), keyed)
    }

    fn merge(&mut self, sources: &[Source]) -> Keys {
        if let [Source::Keys(keys)] = sources {
            return *keys;
        }
        let keys = sources.iter().flat_map(|source| match source {
            Source::Keys(Keys::Constant(constant)) => self.constants[*constant].clone(),
            Source::Keys(Keys::Values(_)) => Vec::new(),
            Source::Truth(truth) => vec![Key::new([Some(if *truth { &b"t"[..] } else { b"f" })])],
        });
        let keys = keys.collect();
        self.constant(keys)
    }

    fn constant(&mut self, keys: Vec<Key>) -> Keys {
        self.constants.push(keys);
        Keys::Constant(self.constants.len() - 1)
    }

    fn access(&self, condition: &Expr) -> Option<Access> {
        let column = |expr: &Expr| Some(KeySpec(vec![expr.key_column()?]));
        let (by, source) = match &condition.op {
            Op::Column { .. } => (column(condition)?, Source::Truth(true)),
            Op::Not => (column(&condition.arguments[0])?, Source::Truth(false)),
            Op::Member(_, constant) => {
                (column(&condition.arguments[0])?, Source::Keys(Keys::Constant(*constant)))
            }
            Op::In { select, .. } if !self.is_vast(*select) => {
                let index = self.selects[*select].term.as_ref()?.index.as_ref()?;
                (index.by.clone(), Source::Keys(Keys::Values(*select)))
            }
            Op::And => {
                let best = condition
                    .arguments
                    .iter()
                    .filter_map(|term| self.access(term))
                    .min_by_key(Access::rank)?;
                return Some(Access { is_exact: false, ..best });
            }
            Op::Or => return self.union(&condition.arguments),
            _ => return None,
        };
        let cost = self.cost(&by, matches!(source, Source::Keys(Keys::Values(_))));
        let origin = self.origins.as_ref().and_then(|origins| match &source {
            Source::Keys(Keys::Constant(constant)) => origins.constants.get(constant).copied(),
            Source::Keys(Keys::Values(select)) => origins.selects.get(select).copied(),
            Source::Truth(_) => None,
        });
        Some(Access { ways: vec![(by, source)], cost, is_exact: true, origin: origin.unwrap_or_default() })
    }

    /// Whether a subquery reads the whole of a table with so many values that it is less work to scan this
    /// one, and look each row up in the view.
    fn is_vast(&self, select: SelectId) -> bool {
        let (Select { paths, output, .. }, inner) = (&self.selects[select], &self.tables[select]);
        let values = output.0.iter().filter_map(|(slot, _)| inner.column(*slot)?.distinct).max().unwrap_or(0);
        let key = self.table.primary_key.iter().filter_map(|slot| self.table.column(*slot)?.distinct);
        let rows = key.fold(1, u64::saturating_mul);
        paths.iter().any(|path| path.index.by.is_whole_table()) && values > MANY_VALUES && values >= rows / 2
    }

    fn union(&self, sides: &[Expr]) -> Option<Access> {
        // A side that is a constant false or NULL, as query builders write for an empty list, adds no rows.
        let sides =
            sides.iter().filter(|side| !matches!(side.op, Op::Literal(..)) || **side == Expr::boolean(true));
        let sides = sides.map(|side| self.access(side)).collect::<Option<Vec<_>>>()?;
        let (cost, is_exact) =
            (sides.iter().map(|side| side.cost).max()?, sides.iter().all(|side| side.is_exact));
        let origin = sides.iter().map(|side| side.origin).max()?;
        let ways: Vec<_> = sides.into_iter().flat_map(|side| side.ways).collect();
        let path = |(by, source): &(KeySpec, Source)| match source {
            Source::Keys(Keys::Values(select)) => (by.clone(), Some(*select)),
            _ => (by.clone(), None),
        };
        let paths = ways.iter().map(path).collect::<std::collections::BTreeSet<_>>().len();
        (paths <= MAX_PATHS).then_some(Access { ways, cost, is_exact, origin })
    }

    fn cost(&self, by: &KeySpec, is_subquery: bool) -> Cost {
        let columns = || by.0.iter().filter_map(|(slot, _)| self.table.column(*slot));
        let distinct = |column: &Column| match column.ty.kind {
            _ if self.table.primary_key == [column.slot] => Some(u64::MAX),
            // Not the number of labels, which can change.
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
