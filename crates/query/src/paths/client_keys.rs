//! When a key that a client chose may find a named shape's rows.
//!
//! A client that could have any group read would learn, from the time or from its budget, what other users have there.
//! So its key is used only if the shape's own keys include it, if it is unique, or if the operator has listed its column.

use serde::{Deserialize, Serialize};
use sv_expr::{Expr, Op};
use sv_model::{KeySpec, Slot};

use super::{Access, AccessPathChooser, Cost, Purpose, Source, combinations};
use crate::lookups::{self, Lookup};
use crate::{Keys, Origin, Plan, SelectId};

/// A client may have this many rows looked up by a unique key in one query. More are found among the shape's rows.
pub const MAX_UNIQUE_KEYS: usize = 1024;

/// What a first sync costs its user's budget for reading the source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Charge {
    /// It reads only what the user's shape would.
    #[default]
    Nothing,
    /// At most so many rows are looked up by a unique key. Their bytes must not count, since they may be hidden. It is
    /// rounded up, so that most queries still share a plan.
    Lookups(u32),
    /// The bytes that are read.
    Bytes,
}

/// Whether a condition lists the values of a column. Looking a row up by that is cheap, and cannot fail.
pub fn is_plain_list(condition: &Expr) -> bool {
    matches!(condition.op, Op::Member(..) | Op::List(..)) && condition.arguments[0].key_column().is_some()
}

/// Copies a client's `issue_id = 7` into `issue_id IN (SELECT id FROM issues …)`, if that selects a primary key. The
/// subquery is then one unique lookup, and not all the issues that the user sees.
pub fn push_into_subqueries(shape: &mut [Expr], narrowing: &[Expr]) {
    let requested = shape.iter().filter(|it| matches!(it.op, Op::List(_, _, Origin::Client)));
    // A recipe derives no longer list, so this needs no recorder.
    let is_short = |it: &&Expr| matches!(&it.op, Op::List(_, parts, _) if parts.iter().map(|it| it.keys.len()).sum::<usize>() <= MAX_UNIQUE_KEYS);
    let lists =
        Vec::from_iter(requested.chain(narrowing).filter(|it| is_plain_list(it)).filter(is_short).cloned());
    for Expr { op, arguments, .. } in shape {
        let (Op::Subquery(subquery), [left @ Expr { op: Op::Column { ty, .. }, .. }]) = (op, &arguments[..])
        else {
            continue;
        };
        let [(slot, _)] = subquery.output.0[..] else { continue };
        let is_alike = subquery.table.column(slot).is_some_and(|it| crate::value::Ty::of(&it.ty) == *ty);
        if let Some(Op::List(of, keys, _)) = lists.iter().find(|it| it.arguments[0] == *left).map(|it| &it.op)
            && is_alike
            && subquery.table.primary_key == [slot]
            && !subquery.needs_two_rows
        {
            let column = Expr::new(Op::Column { relation: 0, slot, ty: ty.clone() }, []);
            let list = Expr::new(Op::List(of.clone(), keys.clone(), Origin::Client), [column]);
            subquery.filter = Expr::all([list, subquery.filter.clone()]);
        }
    }
}

impl AccessPathChooser<'_> {
    /// The better of the shape's `own` access and one by a key of the client's, with what that costs the user, and whether
    /// it is the shape's. The first `of_shape` conditions are the shape's.
    pub(super) fn allowing_client_keys(
        &self,
        select: SelectId,
        own: Option<Access>,
        (conditions, of_shape): (&[&Expr], usize),
    ) -> (Option<Access>, Charge, bool) {
        let is_clients = own.as_ref().is_some_and(|own| own.origin == Origin::Client);
        let own_charge = if is_clients { Charge::Bytes } else { Charge::Nothing };
        // The views that a deeper subquery's values name are loaded before its filter is tested.
        let is_deep = self.selects[select].term.as_ref().is_some_and(|term| term.parent != Plan::OUTER);
        if self.origins.is_none() || is_deep {
            return (own, own_charge, true);
        }
        let lookups =
            Vec::from_iter(lookups::plain(conditions, self.constants).into_iter().filter_map(|it| {
                Some((self.alone(&it, self.table.column(it.slot)?, conditions, Purpose::Access), it))
            }));
        let of_client = || lookups.iter().filter(|(access, _)| access.origin == Origin::Client);
        let hides_rows = |access: &Access| {
            (0..of_shape)
                .any(|place| conditions[place].op != Op::Narrowing && !access.replaces.contains(&place))
        };
        let is_better = |it: &Access| {
            own.as_ref().is_none_or(|own| it.cost < own.cost || is_clients && it.cost == own.cost)
        };
        if let Some((access, rounded)) = self.unique(&lookups)
            && is_better(&access)
            && (self.may_look_up_hidden_rows || !hides_rows(&access))
        {
            let charge = if hides_rows(&access) { Charge::Lookups(rounded) } else { Charge::Bytes };
            return (Some(access), charge, false);
        }
        let allowed = of_client().filter(|(access, lookup)| {
            select == Plan::OUTER
                && (self.lookup_columns.contains(&lookup.slot)
                    || !hides_rows(access) && !access.cost.is_unindexed)
        });
        let cheapest = allowed.map(|(access, _)| access).min_by_key(|it| it.cost);
        if let Some(access) = cheapest.filter(|it| own.as_ref().is_none_or(|own| it.cost < own.cost)) {
            return (Some(access.clone()), Charge::Bytes, false);
        }
        (own.map(|own| of_client().fold(own, |own, (_, lookup)| self.within(own, lookup))), own_charge, true)
    }

    /// A lookup by all the columns of a unique key, of which the client chose at least one, and its number of keys,
    /// rounded up.
    fn unique(&self, lookups: &[(Access, Lookup)]) -> Option<(Access, u32)> {
        [&self.table.primary_key].into_iter().chain(self.table.unique_keys()).find_map(|slots| {
            let shortest = |slot: &Slot| {
                let all = Vec::from_iter(lookups.iter().filter(|it| it.1.slot == *slot));
                let lists = Vec::from_iter(all.iter().map(|it| &it.1.keys));
                let place = match all.len() {
                    0 | 1 => 0,
                    _ => self
                        .recorder
                        .decide(&lists, |lists| (0..lists.len()).min_by_key(|it| lists[*it].len()))?,
                };
                all.get(place).copied()
            };
            let mut parts = slots.iter().map(shortest).collect::<Option<Vec<_>>>()?;
            if parts.iter().all(|it| it.0.origin != Origin::Client) {
                return None;
            }
            let distinct = std::cmp::Reverse(Some(u64::MAX));
            let cost = Cost { is_unselective: false, distinct, ..parts[0].0.cost };
            parts.sort_by_key(|it| it.1.slot);
            let lists = Vec::from_iter(parts.iter().map(|it| &it.1.keys));
            let rounded = self.recorder.decide(&lists, |lists| {
                let count = lists.iter().map(|keys| keys.len().max(1)).fold(1, usize::saturating_mul);
                (count <= MAX_UNIQUE_KEYS).then(|| 1 << count.next_power_of_two().ilog2().next_multiple_of(2))
            })?;
            let by = KeySpec(parts.iter().map(|it| (it.1.slot, it.1.form.clone())).collect());
            let ways = match parts[..] {
                [only] => only.0.ways.clone(),
                _ => vec![(
                    by,
                    Source::Computed(self.recorder.try_derive(&lists, self.allowance, combinations)?),
                )],
            };
            let replaces = parts.iter().filter_map(|it| it.1.replaces).collect();
            let conditions = parts.iter().flat_map(|it| it.0.conditions.clone()).collect();
            Some((Access { ways, cost, replaces, origin: Origin::Client, conditions }, rounded))
        })
    }

    /// Leaves out the constant keys that the client has not asked for.
    fn within(&self, mut access: Access, wanted: &Lookup) -> Access {
        for (_, source) in
            access.ways.iter_mut().filter(|(by, _)| by.0 == [(wanted.slot, wanted.form.clone())])
        {
            let keys = match &*source {
                Source::Keys(Keys::Constant(list)) if Some(*list) != wanted.constant => {
                    &self.constants[*list]
                }
                Source::Computed(keys) => keys,
                Source::Keys(_) => continue,
            };
            *source = Source::Computed(self.recorder.derive(&[keys, &wanted.keys], |lists| {
                let wanted = std::collections::BTreeSet::from_iter(lists[1]);
                lists[0].iter().filter(|key| wanted.contains(key)).cloned().collect()
            }));
        }
        access
    }
}
