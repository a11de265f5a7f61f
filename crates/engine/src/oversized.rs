//! Remembers the groups of related rows that were too large to share, so that each follower does not load them to find out.
//!
//! It may be out of date. That only makes a follower private, which changes no answer.

use sv_model::Key;

use crate::ids::{FamilyId, Map, Set, ViewId};
use crate::tuning::Tuning;
use crate::views::Views;

#[derive(Default)]
pub struct Oversized {
    /// How large each group had grown when its load was given up.
    sizes: Map<(FamilyId, Key), usize>,
    bytes: usize,
    /// The ticks since it was last empty.
    age: u64,
}

impl Oversized {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note(&mut self, views: &Views, ids: impl Iterator<Item = ViewId>) {
        if self.bytes > views.tuning.limits.empty_group_bytes() {
            *self = Oversized::default();
        }
        for view in ids.filter(|id| views.related_bytes(*id) > 0).filter_map(|id| views.get(id)) {
            let size = self.sizes.entry((view.family, view.key.clone())).or_insert_with(|| {
                self.bytes += 2 * size_of::<((FamilyId, Key), usize)>() + view.key.encoded().len();
                0
            });
            *size = view.bytes.max(*size);
        }
    }

    /// Whether a load of these views would be given up too.
    pub fn rules_out(&self, missing: &[(FamilyId, Key)], tuning: &Tuning) -> bool {
        let known = Set::from_iter(missing.iter().filter_map(|name| self.sizes.get_key_value(name)));
        known.into_iter().map(|(_, size)| size).sum::<usize>() > tuning.limits.related_bytes()
    }

    /// Groups can shrink, so it begins afresh now and then.
    pub fn tick(&mut self, tuning: &Tuning) {
        self.age += u64::from(!self.sizes.is_empty());
        if self.age > tuning.cache_rest.ticks() {
            *self = Oversized::default();
        }
    }
}
