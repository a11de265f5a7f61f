//! Which of a cohort's members need the rows that it is waiting for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sv_model::Group;

use super::{Cohort, Stage, router};
use crate::ids::SubscriptionId;
use crate::progress::Span;
use crate::reach::{Reach, ViewKey, roots};
use crate::routing::Subscribers;
use crate::shared::Shared;
use crate::tuning::Tuning;
use crate::worker::Worker;

/// Some of a cohort's subscriptions.
pub type Part = Vec<SubscriptionId>;

impl Cohort {
    pub fn subscriptions(&self) -> usize {
        self.members.len()
    }

    /// When it began to read the changes of its page, which its parts would have to read again.
    pub fn reading_since(&self) -> Option<Duration> {
        self.reading.as_ref().map(|reading| reading.began)
    }

    /// Divides the members by what they need of the rows that it is waiting for. Those who need none are one part.
    /// The others are up to `most` more, and those who need the same are in the same.
    pub fn parts_by_need(&self, shared: &Shared, worker: &Worker, most: usize) -> Vec<Part> {
        let needy = match (&self.reading, worker.reads.of(self.task)) {
            (None, _) => vec![self.readers_of_loading_views(shared, worker)],
            (Some(reading), Some(read)) if let Stage::MovedRows { moved, .. } = &reading.stage => {
                let router = router(shared, self.task, &reading.subscribers, &reading.reach);
                let mut by_groups = BTreeMap::<_, Vec<ViewKey>>::new();
                for (groups, views) in moved.moves_that_need(&read.request.groups) {
                    by_groups.entry(groups).or_default().extend(views);
                }
                let needs = by_groups.into_iter().map(|(groups, views)| (groups, router.all_readers(&views)));
                share_out(&shared.tuning, &Vec::from_iter(needs), most, read.request.groups.len())
            }
            _ => Vec::new(),
        };
        let mut rest = BTreeSet::from_iter(self.members.keys().copied());
        let mut parts = Vec::from_iter(
            needy.into_iter().map(|it| Part::from_iter(it.iter().filter_map(|id| rest.take(id)))),
        );
        parts.push(rest.into_iter().collect());
        parts.retain(|part| !part.is_empty());
        parts
    }

    fn readers_of_loading_views(&self, shared: &Shared, worker: &Worker) -> Part {
        let plan = shared.plans.get(self.task.plan);
        let (mut subscribers, mut all_roots) = (Subscribers::new(plan), Vec::new());
        for (id, it) in self.members.keys().filter_map(|id| Some((*id, worker.subscriptions.get(*id)?))) {
            subscribers.add(plan, id, &it.params);
            all_roots.extend(roots(plan, &it.params));
        }
        let span = Span { after: self.start.complete(), through: shared.frontier() };
        let mut reach = Reach::walk(&shared.views, plan, all_roots, span);
        let is_loading = |(path, key): &ViewKey| {
            shared.views.find(plan.family(*path), key).is_some_and(|it| !it.is_loaded)
        };
        reach.missing.retain(is_loading);
        router(shared, self.task, &subscribers, &reach).all_readers(&reach.missing)
    }
}

/// Is given lists of groups, each with those who need it. Makes up to `most` parts, or only one if they would read far
/// more groups in all than the whole has `asked` for.
fn share_out(tuning: &Tuning, needs: &[(Vec<&Group>, Part)], most: usize, asked: usize) -> Vec<Part> {
    let mut lists = BTreeMap::<SubscriptionId, Vec<usize>>::new();
    for (list, (_, readers)) in needs.iter().enumerate() {
        readers.iter().for_each(|id| lists.entry(*id).or_default().push(list));
    }
    let mut alike = BTreeMap::<_, Part>::new();
    lists.iter().for_each(|(id, lists)| alike.entry(lists).or_default().push(*id));
    let most = tuning.cohort_parts.cap(most.min(alike.len())).max(1);
    let mut parts = vec![(Part::new(), BTreeSet::<usize>::new()); most];
    for (number, (lists, ids)) in alike.into_iter().enumerate() {
        parts[number % most].0.extend(ids);
        parts[number % most].1.extend(lists);
    }
    let groups =
        |lists: &BTreeSet<usize>| BTreeSet::from_iter(lists.iter().flat_map(|it| &needs[*it].0)).len();
    let groups: usize = parts.iter().map(|(_, lists)| groups(lists)).sum();
    match tuning.spare_groups.is_exceeded_by(groups.saturating_sub(2 * asked)) {
        true => vec![lists.into_keys().collect()],
        false => parts.into_iter().map(|(ids, _)| ids).collect(),
    }
}
