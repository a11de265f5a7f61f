//! Chooses how to find a filter's rows, and how to find the subscriptions that a changed row concerns.
//!
//! These are two questions. An *access path* finds rows. It becomes an arrangement in the store and a query to
//! Postgres, so it uses only what Postgres has an index for. A *route* finds subscriptions. It is a hash table in one
//! node's memory, so it can use every condition that has a key.
//!
//! Both affect cost and never content. They depend only on the query and the catalog, so every node chooses alike.
//!
//! A query with a client's filter and its scope make one choice among the shape's conditions, by the same rule. The filter
//! can then only [leave out some of its keys, or replace it](client_keys) with a list that has each row once.

pub mod client_keys;
pub mod rivals;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_expr::{Expr, Op};
use sv_model::{Column, Key, KeyForm, KeySpec, Slot, SortColumn, Table, TypeKind};

use crate::estimates::{expected_values, fewest_rows, rows, rows_per_key};
use crate::lookups::{self, Lookup};
use crate::recipe::{List, Recorder};
use crate::value::Allowance;
use crate::{Charge, Digest, Keys, Origin, Select, SelectId, narrowing};

/// An `OR` that would need more access paths than this is served by a scan.
const MAX_PATHS: usize = 16;
/// A column with no more values than this leaves most of the work to the rest of the filter.
const FEW_VALUES: u64 = 8;
/// Listing more of a subquery's values than this, as each page does, is long enough to delay others.
const MANY_VALUES: u64 = 100_000;
/// A key with no more rows than this gains nothing from more columns.
const FEW_ROWS: u64 = 16;
/// A subquery is wide if it is expected to admit more rows than this, or more than a twentieth of the table.
const MANY_ROWS: u64 = 10_000;
/// Lists are multiplied together into a composite key up to this many keys.
const MAX_COMBINATIONS: usize = 64;

/// One path: the columns of its key, and the keys.
pub type Way = (KeySpec, Keys);

pub struct Choice {
    /// Every row that matches is found by at least one of these.
    pub paths: Vec<Way>,
    /// Whether the paths leave nothing of the varying conditions to test.
    pub keyed: bool,
    /// The places of the varying conditions that are true of every row that the paths find.
    pub replaced: BTreeSet<usize>,
    /// Alternative sets of paths, each of which finds every row that matches. Only the outer query has any.
    pub routes: Vec<Vec<Way>>,
    pub charge: Charge,
    /// See [`Plan::found_by`](crate::Plan::found_by).
    pub found_by: Option<Digest>,
}

/// Who decides the keys in each list of constants, and the values of each subquery.
#[derive(Default)]
pub struct Origins {
    pub constants: BTreeMap<usize, Origin>,
    pub selects: BTreeMap<SelectId, Origin>,
}

/// Ways to find at least the rows that a condition accepts.
#[derive(Clone)]
struct Access {
    ways: Vec<(KeySpec, Source)>,
    /// That of its worst way.
    cost: Cost,
    /// The places of the conditions that accept every row that it finds.
    replaces: BTreeSet<usize>,
    origin: Origin,
    /// The conditions that give it keys. Each is a place, followed by a side and a place for each `OR` that it is in.
    conditions: Vec<Vec<usize>>,
}

impl Access {
    /// Lower is better. A claim comes before any cost: if the client chose the keys, it could make the source
    /// read other users' rows, and learn from the time that this takes what they hold. [`client_keys`] has the exceptions.
    fn rank(&self) -> (bool, Cost) {
        (!self.origin.is_claim(), self.cost)
    }

    /// See [`Plan::found_by`](crate::Plan::found_by). The places are those of the scope's filter, which lacks the client's at `narrowing`.
    fn digest(&self, narrowing: Option<usize>) -> Digest {
        let conditions = self.conditions.iter().map(|places| {
            (places[0] - usize::from(narrowing.is_some_and(|it| it < places[0])), &places[1..])
        });
        crate::digest(&(Vec::from_iter(conditions), Vec::from_iter(self.ways.iter().map(|(by, _)| by))))
    }

    fn has_only_constants(&self) -> bool {
        !self.ways.iter().any(|(_, source)| matches!(source, Source::Keys(Keys::Values(_))))
    }
}

#[derive(Clone)]
enum Source {
    Keys(Keys),
    /// Keys that are not yet among the subscription's constants.
    Computed(List),
}

/// The fields are in order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    is_unselective: bool,
    is_unindexed: bool,
    kind: Kind,
    distinct: Reverse<Option<u64>>,
}

/// From the kind that is expected to find the fewest rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Equality,
    Subquery,
    /// A range, an element or an expression. Nothing is known of how many rows it has, and it could be most.
    Derived,
    WideSubquery,
    BroadRange,
}

/// Which lookups may be used.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Access,
    /// The access path of an `EXISTS` with no correlation. Its view is shared by key alone, so it must have every
    /// equality in its key. Otherwise every user with any role would be routed the rows that only admins see.
    Guard,
    Routing,
}

pub struct AccessPathChooser<'a> {
    pub table: &'a Arc<Table>,
    /// Those planned so far, which include the filter's own subqueries.
    pub selects: &'a [Select],
    /// The table of each.
    pub tables: &'a [Arc<Table>],
    /// A path may add one.
    pub constants: &'a mut Vec<List>,
    /// Without them, cost alone decides. A select whose path comes from a claim is added.
    pub origins: Option<&'a mut Origins>,
    /// The columns of the outer table by which the operator lets a client look up anybody's rows.
    pub lookup_columns: &'a [Slot],
    /// Whether a client's unique key may find a row that the shape then rejects.
    pub may_look_up_hidden_rows: bool,
    /// If the select is a window, the first column of its order.
    pub leading: Option<&'a SortColumn>,
    /// If this is used up, the choice must be discarded.
    pub allowance: &'a Allowance,
    pub recorder: &'a Recorder,
}

/// Whether a side of an `OR` is a constant false or NULL, as query builders write for an empty list, and so adds no rows.
fn is_never_true(side: &Expr) -> bool {
    matches!(side.op, Op::Literal(..)) && *side != Expr::boolean(true)
}

impl AccessPathChooser<'_> {
    /// The paths and routes for a filter whose conjuncts are these.
    pub fn choose(&mut self, select: SelectId, fixed: &[Expr], varying: &[Expr]) -> Choice {
        let mut conditions = Vec::from_iter(varying.iter().chain(fixed));
        let is_outer = self.selects[select].term.is_none();
        let is_guard = !is_outer && self.selects[select].output.is_whole_table();
        let access = self.best(&conditions, if is_guard { Purpose::Guard } else { Purpose::Access });
        if let Some((origins, access)) =
            self.origins.as_mut().zip(access.as_ref().filter(|it| it.origin.is_claim()))
        {
            origins.selects.insert(select, access.origin);
        }
        let (of_shape, of_client) = (conditions.len(), narrowing::among(varying).map(narrowing::conjuncts));
        conditions.extend(of_client.into_iter().flatten().filter(|it| client_keys::is_plain_list(it)));
        let (access, charge, is_shapes) = self.allowing_client_keys(select, access, (&conditions, of_shape));
        let found_by = (access.as_ref().filter(|_| is_outer && is_shapes))
            .map(|access| access.digest(varying.iter().position(|it| it.op == Op::Narrowing)));
        let keyed =
            (0..varying.len()).all(|place| access.as_ref().is_some_and(|it| it.replaces.contains(&place)));
        let is_false = fixed.iter().any(|term| matches!(term.op, Op::Literal(..)));
        let paths = match &access {
            Some(access) => self.ways(access),
            None => vec![(
                KeySpec::default(),
                self.constant(List::fixed(if is_false { Vec::new() } else { vec![Key::default()] })),
            )],
        };
        let routes = match is_outer {
            true if !keyed && !is_false => self.routes(&conditions, access.as_ref(), &paths),
            true => vec![paths.clone()],
            false => Vec::new(),
        };
        let replaced = access.map(|it| it.replaces).unwrap_or_default();
        Choice { paths, keyed, replaced, routes, charge, found_by }
    }

    /// A route by constants, if there are any with a key, and one through subqueries. Which is the more selective
    /// depends on the row and on who has subscribed, so the engine tries both.
    fn routes(&mut self, conditions: &[&Expr], access: Option<&Access>, paths: &[Way]) -> Vec<Vec<Way>> {
        let (by_constants, by_subqueries): (Vec<_>, Vec<_>) =
            self.alternatives(conditions, Purpose::Routing).into_iter().partition(Access::has_only_constants);
        let mut best = [by_constants, by_subqueries].map(|all| all.into_iter().min_by_key(|it| it.cost));
        if let [constants, Some(_)] = &mut best {
            // The first route sifts the log, which is of no use if most rows pass.
            constants.take_if(|it| it.cost.is_unselective);
        }
        let route = |route: Access| match access {
            Some(access) if self.have_same_ways(access, &route) => paths.to_vec(),
            _ => self.ways(&route),
        };
        let routes: Vec<_> = best.into_iter().flatten().map(route).collect();
        if routes.is_empty() { vec![paths.to_vec()] } else { routes }
    }

    fn have_same_ways(
        &self,
        Access { ways: ours, .. }: &Access,
        Access { ways: theirs, .. }: &Access,
    ) -> bool {
        ours.iter().map(|(by, _)| by).eq(theirs.iter().map(|(by, _)| by))
            && ours.iter().zip(theirs).all(|((_, ours), (_, theirs))| match (ours, theirs) {
                (Source::Keys(ours), Source::Keys(theirs)) => ours == theirs,
                (Source::Computed(ours), Source::Computed(theirs)) => {
                    self.recorder.decide(&[ours, theirs], |lists| lists[0] == lists[1])
                }
                _ => false,
            })
    }

    /// Ways with the same columns and constant keys become one.
    fn ways(&mut self, access: &Access) -> Vec<Way> {
        let (mut by_values, mut by_constants) = (Vec::new(), Vec::<(&KeySpec, Vec<&Source>)>::new());
        for (by, source) in &access.ways {
            match (source, by_constants.iter_mut().find(|(other, _)| *other == by)) {
                (Source::Keys(keys @ Keys::Values(_)), _) => by_values.push((by.clone(), *keys)),
                (source, Some((_, sources))) => sources.push(source),
                (source, None) => by_constants.push((by, vec![source])),
            }
        }
        by_constants
            .into_iter()
            .map(|(by, sources)| (by.clone(), self.merge(&sources)))
            .chain(by_values)
            .collect()
    }

    fn merge(&mut self, sources: &[&Source]) -> Keys {
        if let [Source::Keys(keys)] = sources {
            return *keys;
        }
        let lists = sources.iter().map(|source| match source {
            Source::Keys(Keys::Constant(constant)) => &self.constants[*constant],
            Source::Keys(Keys::Values(_)) => unreachable!("a subquery's values are not merged"),
            Source::Computed(keys) => keys,
        });
        let keys = self.recorder.concatenate(&Vec::from_iter(lists));
        self.constant(keys)
    }

    fn constant(&mut self, keys: List) -> Keys {
        self.constants.push(keys);
        Keys::Constant(self.constants.len() - 1)
    }

    fn best(&self, conditions: &[&Expr], purpose: Purpose) -> Option<Access> {
        self.alternatives(conditions, purpose).into_iter().min_by_key(Access::rank)
    }

    /// All the lookups of a conjunction as one key, and each of its other conditions that has a path of its own.
    fn alternatives(&self, conditions: &[&Expr], purpose: Purpose) -> Vec<Access> {
        let lookups = lookups::all(conditions, self.constants, (self.table, self.leading), self.recorder);
        let others = conditions.iter().enumerate().filter_map(|(place, it)| self.access(place, it, purpose));
        self.composite(lookups, conditions, purpose).into_iter().chain(others).collect()
    }

    fn access(&self, place: usize, condition: &Expr, purpose: Purpose) -> Option<Access> {
        let truth = |column: &Expr, text: &[u8]| {
            Some((
                KeySpec(vec![column.key_column()?]),
                Source::Computed(List::fixed(vec![Key::new([Some(text)])])),
                Kind::Equality,
            ))
        };
        let (by, source, kind) = match &condition.op {
            Op::Column { .. } => truth(condition, b"t")?,
            Op::Not => truth(&condition.arguments[0], b"f")?,
            Op::In { select, .. } if !self.is_vast(*select) => {
                let by = self.selects[*select].term.as_ref()?.index.as_ref()?.by.clone();
                let kind = if self.is_wide(*select, &by) { Kind::WideSubquery } else { Kind::Subquery };
                (by, Source::Keys(Keys::Values(*select)), kind)
            }
            Op::Or => return self.union(place, &condition.arguments, purpose),
            _ => return None,
        };
        let columns = || by.0.iter().filter_map(|(slot, _)| self.table.column(*slot));
        let cost = Cost {
            is_unselective: columns()
                .all(|column| distinct(self.table, column).is_some_and(|count| count <= FEW_VALUES)),
            is_unindexed: purpose != Purpose::Routing && !columns().any(|column| column.indexed),
            kind,
            distinct: Reverse(columns().filter_map(|column| distinct(self.table, column)).max()),
        };
        let origin = self.origin_of(condition);
        Some(Access {
            ways: vec![(by, source)],
            cost,
            replaces: [place].into(),
            origin,
            conditions: vec![vec![place]],
        })
    }

    /// Who chose the constants of a condition, or the values of its subquery.
    fn origin_of(&self, condition: &Expr) -> Origin {
        let Some(origins) = &self.origins else { return Origin::Author };
        let own = match &condition.op {
            Op::In { select, .. } => return origins.selects.get(select).copied().unwrap_or_default(),
            Op::Constant(_, constant) | Op::Member(_, constant) => origins.constants.get(constant).copied(),
            _ => None,
        };
        condition
            .arguments
            .iter()
            .map(|argument| self.origin_of(argument))
            .chain(own)
            .max()
            .unwrap_or_default()
    }

    /// The best of the lookups, together with the others that make it more selective.
    fn composite(&self, lookups: Vec<Lookup>, conditions: &[&Expr], purpose: Purpose) -> Option<Access> {
        let column = |lookup: &Lookup| self.table.column(lookup.slot).expect("the filter reads it");
        let mut parts: Vec<_> =
            lookups.into_iter().map(|it| (self.alone(&it, column(&it), conditions, purpose), it)).collect();
        parts.sort_by_key(
            |(access, _)| if purpose == Purpose::Routing { (false, access.cost) } else { access.rank() },
        );
        // A derived key with no index would cost Postgres a scan for each key, where the engine can share one scan.
        let first = parts.iter().position(|(access, it)| it.form.is_plain() || !access.cost.is_unindexed)?;
        let (mut whole, first) = parts.remove(first);
        let rows_per_key = rows(self.table).zip(whole.cost.distinct.0).map(|(rows, keys)| rows / keys.max(1));
        let is_unique = whole.cost.distinct.0 == Some(u64::MAX);
        let is_enough =
            purpose == Purpose::Access && (is_unique || rows_per_key.is_some_and(|rows| rows <= FEW_ROWS));
        let mut chosen = vec![first];
        for (access, lookup) in parts.into_iter().filter(|_| !is_enough) {
            let is_cheap = match purpose {
                Purpose::Routing => true,
                _ if whole.origin.is_claim() && access.origin == Origin::Client
                    || access.cost.kind == Kind::BroadRange =>
                {
                    false
                }
                Purpose::Guard if lookup.form.is_plain() => true,
                _ => lookup.form.is_in_index(column(&lookup)),
            };
            let count = |test: fn(&KeyForm) -> bool| {
                chosen.iter().chain([&lookup]).filter(|it| test(&it.form)).count()
            };
            let parts = || chosen.iter().chain([&lookup]);
            if is_cheap
                && count(|form| matches!(form, KeyForm::Bucket(_))) <= 2
                && !chosen.iter().any(|it| (it.slot, &it.form) == (lookup.slot, &lookup.form))
                && match count(KeyForm::is_multivalued) {
                    0 => true,
                    count => count == 1 && parts().all(|it| it.can_be_repeated(self.recorder)),
                }
                && self.recorder.decide(&Vec::from_iter(parts().map(|it| &it.keys)), has_few_combinations)
            {
                whole.cost = whole.cost.together_with(access.cost);
                whole.replaces.extend(access.replaces);
                whole.conditions.extend(access.conditions);
                chosen.push(lookup);
            }
        }
        if chosen.len() > 1 {
            // The order of the conditions in the query must not make another arrangement.
            chosen.sort_by(|a, b| (a.slot, &a.form).cmp(&(b.slot, &b.form)));
            let keys = self.recorder.try_derive(
                &Vec::from_iter(chosen.iter().map(|it| &it.keys)),
                self.allowance,
                combinations,
            )?;
            whole.ways = vec![(
                KeySpec(chosen.into_iter().map(|it| (it.slot, it.form)).collect()),
                Source::Computed(keys),
            )];
        }
        Some(whole)
    }

    fn alone(&self, lookup: &Lookup, column: &Column, conditions: &[&Expr], purpose: Purpose) -> Access {
        let kind = match &lookup.form {
            _ if lookup.is_broad => Kind::BroadRange,
            form if form.is_plain() => Kind::Equality,
            _ => Kind::Derived,
        };
        let distinct = distinct(self.table, column).filter(|_| kind == Kind::Equality);
        let cost = Cost {
            is_unselective: kind == Kind::BroadRange || distinct.is_some_and(|count| count <= FEW_VALUES),
            is_unindexed: purpose != Purpose::Routing && !lookup.form.is_indexed(column),
            kind,
            distinct: Reverse(distinct),
        };
        let source = lookup
            .constant
            .map_or_else(|| Source::Computed(lookup.keys.clone()), |it| Source::Keys(Keys::Constant(it)));
        let by = KeySpec(vec![(lookup.slot, lookup.form.clone())]);
        let origin =
            lookup.places.iter().map(|place| self.origin_of(conditions[*place])).max().unwrap_or_default();
        let conditions = lookup.places.iter().map(|place| vec![*place]).collect();
        Access {
            ways: vec![(by, source)],
            cost,
            replaces: lookup.replaces.into_iter().collect(),
            origin,
            conditions,
        }
    }

    fn union(&self, place: usize, sides: &[Expr], purpose: Purpose) -> Option<Access> {
        let (mut ways, mut worst, mut origin, mut is_exact) = (Vec::new(), None, Origin::default(), true);
        let mut used = Vec::new();
        for (number, side) in sides.iter().filter(|side| !is_never_true(side)).enumerate() {
            let conditions = if side.op == Op::And { side.arguments.iter().collect() } else { vec![side] };
            if let Some(access) = self.best(&conditions, purpose) {
                is_exact &= access.replaces.len() == conditions.len();
                (worst, origin) = (worst.max(Some(access.cost)), origin.max(access.origin));
                ways.extend(access.ways);
                used.extend(access.conditions.iter().map(|inner| [&[place, number], &inner[..]].concat()));
                continue;
            }
            // An `EXISTS` with no correlation has one value while it is true, the empty key, and that names the whole
            // table. It costs nothing for those to whom it is false.
            let guard = conditions.iter().find_map(|condition| match condition.op {
                Op::In { select, .. } if condition.arguments.is_empty() => Some(select),
                _ => None,
            });
            ways.push((KeySpec::default(), Source::Keys(Keys::Values(guard?))));
            used.push(vec![place, number]);
            is_exact &= conditions.len() == 1;
        }
        let path = |(by, source): &(KeySpec, Source)| match source {
            Source::Keys(Keys::Values(select)) => (by.clone(), Some(*select)),
            _ => (by.clone(), None),
        };
        let (paths, replaces) = (BTreeSet::from_iter(ways.iter().map(path)).len(), is_exact.then_some(place));
        (paths <= MAX_PATHS).then_some(Access {
            ways,
            cost: worst?,
            replaces: replaces.into_iter().collect(),
            origin,
            conditions: used,
        })
    }

    /// Whether a subquery reads the whole of a table with so many values that it is less work to scan this
    /// one, and look each row up in the view.
    fn is_vast(&self, select: SelectId) -> bool {
        let (Select { paths, output, .. }, inner) = (&self.selects[select], &self.tables[select]);
        let values = output.0.iter().filter_map(|(slot, _)| inner.column(*slot)?.distinct).max().unwrap_or(0);
        let is_whole = paths.iter().any(|path| path.is_scan());
        is_whole && values > MANY_VALUES && values >= rows(self.table).unwrap_or(1) / 2
    }

    fn is_wide(&self, select: SelectId, by: &KeySpec) -> bool {
        let admitted =
            expected_values(self.selects, self.tables, select).saturating_mul(rows_per_key(self.table, by));
        admitted > MANY_ROWS
            || fewest_rows(self.table).is_some_and(|rows| admitted > FEW_ROWS && admitted > rows / 20)
    }
}

impl Cost {
    /// The cost of a key that has the parts of both. `self` is the better of the two.
    fn together_with(self, other: Cost) -> Cost {
        let distinct = match (self.distinct.0, other.distinct.0) {
            (Some(a), Some(b)) => Some(a.saturating_mul(b)),
            (a, b) => a.or(b).filter(|count| *count > FEW_VALUES),
        };
        let is_unselective =
            self.is_unselective && other.is_unselective && distinct.is_none_or(|count| count <= FEW_VALUES);
        let kind = if self.is_unselective && !other.is_unselective { other.kind } else { self.kind };
        Cost { is_unselective, kind, distinct: Reverse(distinct), ..self }
    }
}

/// Whether the last list may be multiplied into the others.
fn has_few_combinations(lists: &[&[Key]]) -> bool {
    let longest = lists[..lists.len() - 1].iter().map(|keys| keys.len()).max().unwrap_or(0);
    lists.iter().map(|keys| keys.len()).fold(1, usize::saturating_mul) <= MAX_COMBINATIONS.max(longest)
}

/// Every key that has one part from each list. It is `None` if that is too much work.
fn combinations(lists: &[&[Key]], allowance: &Allowance) -> Option<Vec<Key>> {
    let bytes = |keys: &[Key]| keys.iter().map(|key| Allowance::ITEM + key.encoded().len()).sum::<usize>();
    lists.iter().try_fold(vec![Key::default()], |keys, parts| {
        allowance.spend(bytes(&keys) * parts.len() + bytes(parts) * keys.len()).ok()?;
        let pairs = keys.iter().flat_map(|key| parts.iter().map(move |part| (key, part)));
        Some(pairs.map(|(key, part)| Key::new(key.cells().chain(part.cells()))).collect())
    })
}

fn distinct(table: &Table, column: &Column) -> Option<u64> {
    match column.ty.kind {
        _ if table.primary_key == [column.slot] => Some(u64::MAX),
        // Not the number of labels, which can change.
        TypeKind::Enum(_) => column.distinct.or(Some(FEW_VALUES)),
        TypeKind::Builtin if column.ty.name == "bool" => Some(2),
        _ => column.distinct,
    }
}
