//! The first rows that a relation with a limit has for one key, which are kept so that a change visits no others.
//!
//! They are only a shortcut. Without them, or if a transaction is hard to merge into them, the group is looked up afresh.

use std::sync::Arc;

use sv_model::{Key, Order};
use sv_query::EvalError;

use super::groups::{Found, Rows, row_of};
use super::lookup::Lookup;
use super::orders::{Place, SortedGroups};
use crate::meter::Charge;

pub struct FirstRows {
    /// The primary keys of all rows that pass the filter, up to the last of them, in order. There may be a few more than
    /// the limit: those that were pushed out, and that come back if the newer ones leave again.
    keys: Vec<Key>,
    /// Whether no later row passes. Otherwise there are at least as many as the limit.
    has_all: bool,
    _charge: Charge,
}

impl PartialEq for FirstRows {
    fn eq(&self, other: &FirstRows) -> bool {
        (&self.keys, self.has_all) == (&other.keys, other.has_all)
    }
}

/// The first rows after a transaction.
struct Merged<'k> {
    /// Each with its former index, unless it is a suspect or is new.
    keys: Vec<(&'k Key, Option<usize>)>,
    /// The last place that they cover, unless they cover all.
    end: Option<Place>,
}

/// It is `None` if the row has no sort key, or if the step has compared all that it may without a pause.
fn place_of<'a>(lookup: &Lookup<'a>, (_, view): Rows<'a>, order: &Order, primary_key: &Key) -> Option<Place> {
    let (_, row) = row_of(lookup, view, primary_key)?;
    let key = order.key(row).ok()?;
    let comparisons = 2 * (view.values.len() + 1).ilog2() as usize;
    let work = 4 + row.encoded().len() / 256 + key.count_work();
    let work = work + comparisons * (key.comparison_work() + key.count_work());
    lookup.spend_on_merging(work).then(|| (key, primary_key.clone()))
}

impl FirstRows {
    /// It is `None` if there is no room.
    pub fn keep(lookup: &Lookup<'_>, keys: Vec<Key>, has_all: bool) -> Option<Arc<FirstRows>> {
        let bytes = keys.iter().map(|key| size_of::<Key>() + key.encoded().len()).sum::<usize>();
        let _charge = lookup.views.charge_for_shortcut(2 * size_of::<FirstRows>() + bytes)?;
        Some(FirstRows { keys, has_all, _charge }.into())
    }

    /// Adds the relation's rows. The lookup must be at the position at which they were the first.
    pub fn find<'a>(&self, lookup: &Lookup<'a>, (_, view): Rows<'a>, limit: usize, found: &mut Found<'a>) {
        lookup.spend(self.keys.len());
        found.extend(self.keys.iter().take(limit).filter_map(|key| row_of(lookup, view, key)));
    }

    /// Takes a transaction that can have changed only the suspects, which ascend. It adds the rows that may have entered,
    /// left or changed, and returns the new keys with whether they are all. `None` means that it has done nothing.
    pub fn change<'a>(
        &self,
        (lookups @ [before, now], group @ (_, view)): (&[Lookup<'a>; 2], Rows<'a>),
        (order, limit): (&Order, usize),
        (suspects, sorted): (&[&Key], &mut SortedGroups),
        found: &mut [Found<'a>; 2],
    ) -> Result<Option<(Vec<Key>, bool)>, EvalError> {
        let Some(Merged { mut keys, end }) = self.merge(lookups, group, order, suspects) else {
            return Ok(None);
        };
        let most = limit + now.views.tuning.sorted_group_rows.get();
        let mut has_all = end.is_none() && keys.len() <= most;
        keys.truncate(most);
        if end.is_some() && keys.len() < limit {
            let mut next = Found::new();
            sorted.find_after(now, group, (order, limit - keys.len(), end.as_ref()), &mut next)?;
            keys.extend(next.into_iter().map(|(key, _)| (key, None)));
            has_all = keys.len() < limit;
        }
        let mut has_stayed = vec![false; limit.min(self.keys.len())];
        for (key, former) in keys.iter().take(limit) {
            match former.and_then(|index| has_stayed.get_mut(index)) {
                Some(has_stayed) => *has_stayed = true,
                None => found[1].extend(row_of(now, view, key)),
            }
        }
        let others = self.keys.iter().zip(has_stayed).filter(|(_, has_stayed)| !has_stayed);
        found[0].extend(others.filter_map(|(key, _)| row_of(before, view, key)));
        Ok(Some((keys.into_iter().map(|(key, _)| key.clone()).collect(), has_all)))
    }

    /// A failure makes it `None`, since only a lookup from the start can tell whether that is beyond the limit.
    fn merge<'k, 'a: 'k>(
        &'k self,
        [before, now]: &[Lookup<'a>; 2],
        group @ (_, view): Rows<'a>,
        order: &Order,
        suspects: &[&Key],
    ) -> Option<Merged<'k>> {
        let end = if self.has_all { None } else { Some(place_of(before, group, order, self.keys.last()?)?) };
        let mut entering = Vec::new();
        for row @ (key, _) in suspects.iter().filter_map(|key| row_of(now, view, key)) {
            let place = place_of(now, group, order, key)?;
            if end.as_ref().is_none_or(|end| place <= *end) && now.admits(group, row).ok()? {
                entering.push((place, key));
            }
        }
        entering.sort_unstable();
        now.spend(self.keys.len() / 4);
        let others = self.keys.iter().enumerate().filter(|(_, key)| suspects.binary_search(key).is_err());
        let others = Vec::from_iter(others.map(|(index, key)| (key, Some(index))));
        let (mut keys, mut rest, mut has_places) = (Vec::new(), &others[..], true);
        for (place, key) in entering {
            let earlier = rest.partition_point(|(other, _)| {
                let other = has_places.then(|| place_of(now, group, order, other)).flatten();
                has_places = other.is_some();
                other.is_some_and(|other| other < place)
            });
            keys.extend(rest[..earlier].iter().copied().chain([(key, None)]));
            rest = &rest[earlier..];
        }
        keys.extend(rest);
        has_places.then_some(Merged { keys, end })
    }
}
