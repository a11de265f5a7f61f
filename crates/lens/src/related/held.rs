//! The keys that a result's parents have, and the groups that its relations' subqueries have read.

use sv_model::{Group, Key, planted};
use sv_query::{Plan, RelationPlan};

use super::step::Sides;
use crate::source::GivesUp;

/// A lens that would hold more keys and groups gives up. The row cache answers a read of this many.
const MOST_HELD: usize = 4096;
/// The groups that no subquery may need any more are found out once they may be this many more than those that were needed.
const SPARE_GROUPS: usize = 16;

/// A relation is known by its index in the plan.
#[derive(Default)]
pub(super) struct Held {
    /// They ascend, and each has at least one parent.
    keys: Vec<Parents>,
    /// They ascend.
    asked: Vec<(u8, Group)>,
    /// How many of those there were when last they were all needed.
    needed: usize,
    /// Whether [`Held::groups`] may give others than when this was last taken.
    has_changed: bool,
}

struct Parents {
    relation: u8,
    key: Key,
    count: u32,
}

/// The keys that have gained their first parent, and those that have lost their last. Both ascend.
#[derive(Default)]
pub(super) struct Turnover {
    pub entered: Vec<Key>,
    pub left: Vec<Key>,
}

pub(super) fn group_of(relation: &RelationPlan, key: Key) -> Group {
    Group { arrangement: relation.plan.outer().paths[0].index.arrangement, key }
}

/// The key that a parent has lost, with -1, and the one that it has gained, with 1.
fn moves(relation: &RelationPlan, parent: Sides<'_>) -> impl Iterator<Item = (Key, i32)> + use<> {
    let keys = parent.map(|row| row.map(|row| relation.parent_key.key(row)).filter(|key| !key.has_null()));
    let keys = if keys[0] == keys[1] { [None, None] } else { keys };
    keys.into_iter().zip([-1, 1]).filter_map(|(key, gain)| Some((key?, gain)))
}

impl Held {
    fn search(&self, relation: u8, key: &Key) -> Result<usize, usize> {
        self.keys.binary_search_by(|it| (it.relation, &it.key).cmp(&(relation, key)))
    }

    pub fn has(&self, relation: u8, key: &Key) -> bool {
        self.search(relation, key).is_ok()
    }

    pub fn keys(&self, relation: u8) -> impl Iterator<Item = &Key> {
        self.keys.iter().filter(move |it| it.relation == relation).map(|it| &it.key)
    }

    /// All that the related rows depend on. One may come twice.
    pub fn groups(&self, plan: &Plan) -> impl Iterator<Item = Group> {
        let own =
            self.keys.iter().map(|it| group_of(&plan.relations[usize::from(it.relation)], it.key.clone()));
        own.chain(self.asked.iter().map(|(_, group)| group.clone()))
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Takes one transaction's changes to a relation's parents.
    pub fn count<'r>(
        &mut self,
        (index, relation): (u8, &RelationPlan),
        parents: impl Iterator<Item = Sides<'r>>,
    ) -> Result<Turnover, GivesUp> {
        let (mut all, mut turnover) =
            (Vec::from_iter(parents.flat_map(|it| moves(relation, it))), Turnover::default());
        let mut new = Vec::new();
        all.sort_unstable();
        for same in all.chunk_by(|one, other| one.0 == other.0) {
            let (key, gain) = (&same[0].0, same.iter().map(|(_, gain)| gain).sum());
            let known = self.search(index, key).ok().map(|place| &mut self.keys[place].count);
            let count =
                known.as_deref().map_or(0, |it| *it).checked_add_signed(gain).ok_or(GivesUp::Inconsistent)?;
            if let Some(known) = known {
                *known = count;
                turnover.left.extend((count == 0).then(|| key.clone()));
            } else if count > 0 {
                new.push(Parents { relation: index, key: key.clone(), count });
                turnover.entered.push(key.clone());
            }
        }
        if !(new.is_empty() && turnover.left.is_empty()) {
            self.has_changed = true;
            self.keys.retain(|it| it.count > 0);
            self.keys.reserve_exact(new.len());
            self.keys.append(&mut new);
            self.keys.sort_by(|one, other| (one.relation, &one.key).cmp(&(other.relation, &other.key)));
        }
        self.check_size().map(|()| turnover)
    }

    /// Takes any number of transactions' changes to the query's own rows, unless some key may enter or leave in one of them.
    pub fn recount<'r>(&mut self, plan: &Plan, own: impl Iterator<Item = Sides<'r>> + Clone) -> bool {
        let mut places = Vec::new();
        for (index, relation) in (0..).zip(&plan.relations).filter(|(_, it)| it.link.parent == 0) {
            for (key, gain) in own.clone().flat_map(|row| moves(relation, row)) {
                let Ok(place) = self.search(index, &key) else { return false };
                places.push((place, gain));
            }
        }
        places.sort_unstable();
        let stays = |same: &[(usize, i32)]| {
            same[0].1 > 0
                || same.len() < self.keys[same[0].0].count as usize
                || planted!("lens-related-row-stays")
        };
        let do_all_stay = places.chunk_by(|one, other| one == other).all(stays);
        for (place, gain) in places.into_iter().filter(|_| do_all_stay) {
            self.keys[place].count = self.keys[place].count.saturating_add_signed(gain);
        }
        do_all_stay
    }

    pub fn has_asked(&self, relation: u8, group: &Group) -> bool {
        self.asked.binary_search_by(|it| (it.0, &it.1).cmp(&(relation, group))).is_ok()
    }

    /// Whether all the rows had better be tested again, which finds out which groups their subqueries still need.
    pub fn has_spare_groups(&self) -> bool {
        self.asked.len() > 2 * self.needed + SPARE_GROUPS
    }

    /// Notes that the present groups are all needed.
    pub fn settle(&mut self) {
        self.needed = self.asked.len();
    }

    /// Notes what a relation's subqueries have read, and returns the groups that are new. If they have read `all` that they
    /// need, the others are forgotten.
    pub fn ask(&mut self, relation: u8, read: Vec<Group>, is_all: bool) -> Result<Vec<Group>, GivesUp> {
        let new = Vec::from_iter(read.iter().filter(|group| !self.has_asked(relation, group)).cloned());
        if new.is_empty() && !is_all {
            return Ok(new);
        }
        self.has_changed = true;
        self.asked.retain(|(own, group)| !is_all || *own != relation || read.binary_search(group).is_ok());
        self.asked.extend(new.iter().map(|group| (relation, group.clone())));
        self.asked.sort();
        self.check_size().map(|()| new)
    }

    fn check_size(&self) -> Result<(), GivesUp> {
        if self.keys.len() + self.asked.len() > MOST_HELD { Err(GivesUp::TooManyRows) } else { Ok(()) }
    }

    /// Gives back its spare room, and returns the bytes that it keeps.
    pub fn shrink(&mut self) -> usize {
        self.keys.shrink_to_fit();
        self.asked.shrink_to_fit();
        let keys = self.keys.iter().map(|it| &it.key).chain(self.asked.iter().map(|(_, group)| &group.key));
        let long_keys: usize = keys.map(|key| key.encoded().len()).filter(|bytes| *bytes > 16).sum();
        size_of_val(&self.keys[..]) + size_of_val(&self.asked[..]) + long_keys
    }
}
