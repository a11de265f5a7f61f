//! Followers whose rows refer to the same groups form a *party*, which keeps their [needs](Needs) once.
//!
//! The members of a team have different subscriptions, but mostly the same list. What a transaction does to the related
//! rows depends only on the references, the relations' constants and the [cause](Cause). So the first member to take it
//! changes the needs in place and logs the step, and the others copy its events.
//!
//! A member that meets another cause than was logged, or none, leaves with all who are at the same place. They get a copy of
//! the needs with the later steps undone. Parties merge when they are equal again, but only once they have done as much
//! work as that copy takes. So lists that differ now and then never cost much more than if nothing were shared.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use slotmap::{SlotMap, new_key_type};
use smallvec::SmallVec;
use sv_model::{Key, Position, Row, Xid, planted};
use sv_query::Params;

use super::needs::{Difference, Needs};
use super::references::References;
use super::watches::{Watch, Watchers};
use crate::event::{Event, Operation};
use crate::ids::{FamilyId, Map, PlanId, RequestId, Set, ViewId};
use crate::views::Views;

new_key_type! {
    pub struct PartyId;
}

/// A plan, and the constants of its relations.
pub type Kind = (PlanId, Vec<Params>);
/// A transaction, and a watch that it has rung.
pub type Notice = ((Position, Xid), Watch);

/// Each follower lists up to this many of one transaction's flips. With more, it looks all its rows up again.
const MOST_FLIPS: usize = 1024;

/// The changes to views that a transaction has made.
#[derive(Clone, Default, PartialEq)]
pub struct Due {
    pub xid: Xid,
    pub groups: SmallVec<[ViewId; 2]>,
    /// The subqueries' watches that it has rung, in order.
    pub flips: SmallVec<[Watch; 1]>,
    pub has_unlisted_flips: bool,
}

impl Due {
    pub fn note(&mut self, watch: Watch) {
        if let Watch::Rows(view) = watch {
            self.groups.extend((self.groups.last() != Some(&view)).then_some(view));
        } else if self.flips.len() == MOST_FLIPS || self.has_unlisted_flips {
            (self.flips, self.has_unlisted_flips) = (SmallVec::new(), true);
        } else if let Err(place) = self.flips.binary_search(&watch) {
            self.flips.insert(place, watch);
        }
    }

    pub fn has_flips(&self) -> bool {
        self.has_unlisted_flips || !self.flips.is_empty()
    }
}

/// A transaction as one follower sees it.
#[derive(Clone)]
pub struct Cause<Events> {
    pub position: Position,
    pub outer: Events,
    pub due: Due,
}

pub fn sides(Event { operation, candidate, .. }: &Event) -> [Option<&Row>; 2] {
    [
        candidate.before.as_ref().filter(|_| *operation != Operation::Insert),
        candidate.after.as_ref().filter(|_| *operation != Operation::Delete),
    ]
}

impl Cause<&[Event]> {
    fn is(&self, other: &Cause<Vec<Event>>) -> bool {
        (self.position, &self.due) == (other.position, &other.due)
            && (planted!("related-any-step-copied") && self.outer.len() == other.outer.len()
                || self.outer.iter().map(sides).eq(other.outer.iter().map(sides)))
    }

    pub fn kept(&self) -> Cause<Vec<Event>> {
        Cause { position: self.position, outer: self.outer.to_vec(), due: self.due.clone() }
    }
}

/// What one member has worked out for the others.
pub struct Worked {
    pub cause: Cause<Vec<Event>>,
    pub events: Vec<Event>,
    /// The later transactions that the views already had, and that concern what the step read.
    pub later: Vec<Notice>,
}

/// A view that a member was found to lack from a position on.
pub struct Lack {
    pub cause: Cause<Vec<Event>>,
    pub view: (FamilyId, Key),
    pub from: Position,
}

struct Step {
    difference: Difference,
    /// There is none if the step broke a limit.
    worked: Option<Worked>,
    /// How many members have yet to pass it.
    behind: usize,
    has_seen_tick: bool,
}

#[derive(Default)]
struct Party {
    /// Only live followers have one. No other shares its needs, or is told of changes.
    kind: Option<Kind>,
    /// As they are after all the steps.
    needs: Needs,
    /// Each with the number of its next step. Any that is less than `first` means `first`.
    members: Map<RequestId, usize>,
    first: usize,
    steps: VecDeque<Step>,
    /// The watches that members still need who have yet to pass the step with this number.
    lingering: Map<Watch, usize>,
    lack: Option<Box<Lack>>,
    /// The hash under which others can find it.
    listed_as: Option<u64>,
    /// The work that it must do before it may merge.
    debt: usize,
}

impl Party {
    fn end(&self) -> usize {
        self.first + self.steps.len()
    }

    /// The index of the member's next step.
    fn place_of(&self, member: RequestId) -> usize {
        self.members[&member].saturating_sub(self.first)
    }
}

#[derive(Default)]
pub struct Parties {
    all: SlotMap<PartyId, Box<Party>>,
    of_member: Map<RequestId, PartyId>,
    listed: Map<u64, PartyId>,
    /// Those that may have steps.
    unsettled: Set<PartyId>,
    watchers: Watchers,
}

impl Parties {
    pub fn index(&self) -> &Watchers {
        &self.watchers
    }

    pub fn of(&self, watch: Watch) -> impl Iterator<Item = RequestId> {
        self.watchers.of(watch).flat_map(|id| self.all[id].members.keys().copied())
    }

    /// The followers that have the watch, and whose subqueries read the view.
    pub fn of_value(&self, watch: Watch, view: ViewId) -> impl Iterator<Item = RequestId> {
        let (parties, used) = (self.watchers.of(watch).map(|id| &self.all[id]), Watch::Use(view));
        let readers = parties.filter(move |it| it.needs.has_read(used) || it.lingering.contains_key(&used));
        readers.flat_map(|party| party.members.keys().copied())
    }

    pub fn add(&mut self, member: RequestId, kind: Option<Kind>) {
        self.found(Party { kind, members: Map::from_iter([(member, 0)]), ..Party::default() });
    }

    /// Leaves the member alone, with the needs of a private follower that has yet to open.
    pub fn make_private(&mut self, member: RequestId) {
        let (kind, members) = (self.all[self.of_member[&member]].kind.clone(), Map::from_iter([(member, 0)]));
        self.remove(member);
        self.found(Party { kind, members, needs: Needs::private(), ..Party::default() });
    }

    fn found(&mut self, party: Party) {
        let id = self.all.insert(party.into());
        let Party { kind, needs, members, .. } = &*self.all[id];
        self.of_member.extend(members.keys().map(|member| (*member, id)));
        kind.iter().flat_map(|_| needs.watches()).for_each(|watch| self.watchers.add(watch, id));
    }

    pub fn remove(&mut self, member: RequestId) {
        let id = self.of_member.remove(&member).expect("every follower is in a party");
        let party = &mut self.all[id];
        let place = party.place_of(member);
        party.steps.range_mut(place..).for_each(|step| step.behind -= 1);
        party.members.remove(&member);
        self.tidy(id);
    }

    fn tidy(&mut self, id: PartyId) {
        self.trim(id);
        if self.all[id].members.is_empty() {
            self.dissolve(id);
        }
    }

    /// It must have no steps.
    fn dissolve(&mut self, id: PartyId) -> Party {
        self.unlist(id);
        self.unsettled.remove(&id);
        let party = *self.all.remove(id).expect("it exists");
        party
            .kind
            .iter()
            .flat_map(|_| party.needs.watches())
            .for_each(|watch| self.watchers.remove(watch, id));
        party
    }

    fn unlist(&mut self, id: PartyId) {
        self.all[id].listed_as.take().map(|hash| self.listed.remove(&hash));
    }

    /// They are the member's own if it is alone, or has just found no step to [copy](Parties::copy).
    pub fn needs(&self, member: RequestId) -> &Needs {
        &self.all[self.of_member[&member]].needs
    }

    /// The member's equal part of the [size](Needs::size) of its party's needs.
    pub fn part_of(&self, member: RequestId) -> usize {
        let Party { needs, members, .. } = &*self.all[self.of_member[&member]];
        needs.size().div_ceil(members.len())
    }

    /// The same references, for a member that will leave them as they were.
    pub fn references_to_try(&mut self, member: RequestId) -> &mut References {
        &mut self.all[self.of_member[&member]].needs.references
    }

    /// Takes the member past the step that another has worked out for this cause, if there is one.
    pub fn copy<T>(
        &mut self,
        member: RequestId,
        cause: &Cause<&[Event]>,
        take: impl FnOnce(&Worked) -> T,
    ) -> Option<T> {
        let id = self.of_member[&member];
        let party = &mut *self.all[id];
        let (mut place, mut found) = (party.place_of(member), None);
        for step in party.steps.range_mut(place..) {
            found = step.worked.as_ref().filter(|worked| cause.is(&worked.cause));
            if found.is_none() && !step.difference.is_empty() {
                break;
            }
            (place, step.behind) = (place + 1, step.behind - 1);
            if found.is_some() {
                break;
            }
        }
        let taken = found.map(take);
        party.members.insert(member, party.first + place);
        party.debt = party.debt.saturating_sub(1);
        if taken.is_none() && place < party.steps.len() {
            self.split(id, place);
        }
        self.tidy(id);
        taken
    }

    /// Makes a new party of the members whose needs are as they were before the step at this index.
    fn split(&mut self, id: PartyId, place: usize) {
        let Party { kind, needs, members, first, steps, .. } = &mut *self.all[id];
        let earliest = place - steps.range(..place).rev().take_while(|it| it.difference.is_empty()).count();
        let mut new = Party { kind: kind.clone(), needs: needs.clone(), ..Party::default() };
        let mut leaving = vec![0; steps.len()];
        for (member, next) in
            members.extract_if(|_, next| (earliest..=place).contains(&next.saturating_sub(*first)))
        {
            leaving[next.saturating_sub(*first)] += 1;
            new.members.insert(member, 0);
        }
        // Every member is visited whenever one of the party's views changes.
        members.shrink_to(2 * members.len());
        let mut left = 0;
        for (step, count) in steps.iter_mut().zip(leaving) {
            left += count;
            step.behind -= left;
        }
        let undone = steps.range(place..).rev().filter(|_| !planted!("related-split-undoes-nothing"));
        undone.for_each(|step| new.needs.undo(&step.difference));
        new.debt = new.needs.size() + new.members.len() + members.len();
        self.all[id].debt = new.debt;
        self.found(new);
    }

    /// Forgets the steps that every member has passed.
    fn trim(&mut self, id: PartyId) {
        let Party { first, steps, lingering, .. } = &mut *self.all[id];
        while steps.front().is_some_and(|step| step.behind == 0) {
            for watch in steps.pop_front().expect("it was just seen").difference.lost {
                if lingering.get(&watch) == Some(first) {
                    lingering.remove(&watch);
                    self.watchers.remove(watch, id);
                }
            }
            *first += 1;
        }
    }

    /// Lets a member change [its needs](Parties::needs). `change` is told whether others may want to copy the step.
    pub fn step(
        &mut self,
        member: RequestId,
        work: usize,
        change: impl FnOnce(&mut Needs, bool) -> (Difference, Option<Worked>),
    ) {
        let id = self.of_member[&member];
        self.unlist(id);
        let party = &mut *self.all[id];
        let (number, behind) = (party.end(), party.members.len() - 1);
        assert_eq!(party.place_of(member), party.steps.len(), "the needs are not the member's");
        let (difference, worked) = change(&mut party.needs, behind > 0);
        (party.lack, party.debt) = (None, party.debt.saturating_sub(work));
        if party.kind.is_none() {
            return;
        }
        for watch in difference.gained.iter().filter(|watch| party.lingering.remove(watch).is_none()) {
            self.watchers.add(*watch, id);
        }
        if behind == 0 {
            return difference.lost.into_iter().for_each(|watch| self.watchers.remove(watch, id));
        }
        party.lingering.extend(difference.lost.iter().map(|watch| (*watch, number)));
        party.steps.push_back(Step { difference, worked, behind, has_seen_tick: false });
        party.members.insert(member, number + 1);
        self.unsettled.insert(id);
    }

    /// What another member lacked for the same step.
    pub fn lack(&self, member: RequestId, cause: &Cause<&[Event]>) -> Option<&Lack> {
        self.all[self.of_member[&member]].lack.as_deref().filter(|lack| cause.is(&lack.cause))
    }

    pub fn note_lack(&mut self, member: RequestId, lack: impl FnOnce() -> Lack) {
        let party = &mut self.all[self.of_member[&member]];
        party.lack = (party.members.len() > 1).then(|| lack().into());
    }

    /// Merges the member's party with an equal one, or else lets such a one find it. The member must have opened.
    pub fn seek_equal(&mut self, member: RequestId, views: &Views) {
        let id = self.of_member[&member];
        let party = &self.all[id];
        let Some((plan, constants)) = party.kind.as_ref().filter(|_| party.listed_as.is_none()) else {
            return;
        };
        let hasher = foldhash::quality::FixedState::default();
        let of_references = hasher.hash_one((plan, party.needs.references.checksum()));
        let hash = constants.iter().fold(of_references, |hash, it| hasher.hash_one((hash, it.all())));
        let other_id = *self.listed.entry(hash).or_insert(id);
        let other = &self.all[other_id];
        if other_id == id {
            self.all[id].listed_as = Some(hash);
        } else if party.steps.is_empty()
            && !views.tuning.party_debt.is_exceeded_by(party.debt)
            && party.kind == other.kind
            && party.needs.references.has_same_rows(&other.needs.references)
        {
            let Party { needs, members, .. } = self.dissolve(id);
            let other = &mut *self.all[other_id];
            for watch in
                other.needs.absorb(needs, views).into_iter().filter(|it| other.lingering.remove(it).is_none())
            {
                self.watchers.add(watch, other_id);
            }
            let end = other.end();
            other.members.extend(members.keys().map(|member| (*member, end)));
            self.of_member.extend(members.keys().map(|member| (*member, other_id)));
        }
    }

    /// Parts with the members that have let a whole tick pass without taking a step. Most of them will never have its cause.
    pub fn tick(&mut self) {
        for id in std::mem::take(&mut self.unsettled) {
            while let Some(step) = self.all[id].steps.front_mut().filter(|step| step.has_seen_tick) {
                if step.difference.is_empty() {
                    step.behind = 0;
                } else {
                    self.split(id, 0);
                }
                self.trim(id);
            }
            let Party { steps, lingering, .. } = &mut *self.all[id];
            steps.iter_mut().for_each(|step| step.has_seen_tick = true);
            if steps.is_empty() {
                (*steps, *lingering) = Default::default();
            } else {
                self.unsettled.insert(id);
            }
            self.tidy(id);
        }
    }
}
