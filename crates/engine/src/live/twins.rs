//! Lets the windows of a storm that have the same rows share one stage.
//!
//! The members of a team have different constants, but their subqueries may lead to the very same views. Their queries
//! then have the same result, and a window's events depend on nothing else. So one of them works the events out, and its
//! *twins* are given a copy of those and of its margin.
//!
//! Most users are in other teams too. If [the storm leaves those alone](super::quiet_views), and their rows all come later
//! than the stage has had to look, they make no difference.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_model::{Key, Position, SortKey};
use sv_query::{Keys, Plan};

use super::quiet_views::FirstQuietRow;
use crate::budget::Budget;
use crate::event::Event;
use crate::ids::{FamilyId, Map, SubscriptionId};
use crate::margins::margin::Margin;
use crate::probe::{Memo, Reader};
use crate::progress::Span;
use crate::scheduler::Task;
use crate::shared::Shared;
use crate::window::stage::WindowStage;
use crate::worker::Worker;

/// It stands for the rows of a query at every position from `after` to `through`.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Likeness {
    after: Position,
    through: Position,
    /// For each subquery whose result is all the values of some views, those views.
    views: Vec<Vec<(FamilyId, Key)>>,
    /// The constants of the rest of the query.
    constants: Vec<Box<[Key]>>,
}

impl Likeness {
    /// It is `None` if the window does not read the same views for the whole span.
    fn of(reader: Reader<'_>, span: Span) -> Option<Likeness> {
        let Reader { plan, params, .. } = reader;
        if plan.tuning.twin_constant_bytes.is_exceeded_by(params.bytes()) {
            return None;
        }
        let is_of_views = |select: &usize| {
            plan.plan.selects[*select].keyed
                && plan.paths_of(*select).any(|path| matches!(plan.path(path).keys, Keys::Values(_)))
        };
        let subqueries = Vec::from_iter(plan.children(Plan::OUTER).filter(is_of_views));
        let (mut memo, mut views, mut count) = (Memo::default(), Vec::new(), 0);
        let probe = reader.at(span.after, &mut memo);
        for &select in &subqueries {
            // Which views it reads depends on nothing but the views of the subqueries inside it.
            let mut inner = Vec::from_iter(plan.children(select));
            while let Some(next) = inner.pop() {
                inner.extend(plan.children(next));
                let may_differ = probe.any_view(next, &mut |view| {
                    count += 1;
                    Ok(plan.tuning.twin_views.is_exceeded_by(count) || view.changed_in(span))
                });
                may_differ.ok().filter(|may_differ| !may_differ)?;
            }
            let mut own = Vec::new();
            let has_too_many = probe.any_view(select, &mut |view| {
                own.push((view.family, view.key.clone()));
                Ok(plan.tuning.twin_views.is_exceeded_by(own.len()))
            });
            has_too_many.ok().filter(|has_too_many| !has_too_many)?;
            own.sort_unstable();
            views.push(own);
        }
        let constants = plan.plan.constants_outside(params, &subqueries);
        Some(Likeness { after: span.after, through: span.through, views, constants })
    }
}

/// One window's search for a twin.
pub struct Search {
    likeness: Likeness,
    /// While `likeness` leaves out the window's quiet views: their first row, and the likeness that has them.
    quiet: Option<(FirstQuietRow, Likeness)>,
    /// The tick at which it stops waiting for that row, once it has begun to.
    deadline: Option<u64>,
}

impl Search {
    /// The stage is for the span, and must not have run. It is `None` if the window can have no twin.
    pub fn new(
        shared: &Shared,
        worker: &mut Worker,
        (task, id): (Task, SubscriptionId),
        (span, stage): (Span, &WindowStage),
        budget: &mut Budget,
    ) -> Option<Box<Search>> {
        let exact = Likeness::of(worker.reader(shared, id)?, span)?;
        let mut likeness = exact.clone();
        let first = match &mut likeness.views[..] {
            [views] => FirstQuietRow::read(shared, worker, (task, span), views, stage, budget),
            _ => None,
        };
        Some(Box::new(Search { likeness, quiet: first.map(|first| (first, exact)), deadline: None }))
    }

    fn count_quiet_views(&mut self) {
        self.quiet.take().into_iter().for_each(|(_, exact)| self.likeness = exact);
    }

    /// Whether the window has just the rows of its likeness before the key.
    fn holds_before(&self, key: &SortKey) -> bool {
        self.quiet.as_ref().is_none_or(|(first, _)| first.is_from(key))
    }
}

pub struct Outcome {
    pub events: Arc<[Event]>,
    pub margin: Margin,
}

enum Stage {
    Running {
        by: SubscriptionId,
        waiters: Vec<Task>,
    },
    /// There is no outcome if rows of the window's own quiet views came before the `furthest` key that it looked at.
    Finished {
        furthest: SortKey,
        outcome: Option<Outcome>,
    },
}

pub enum Twin<'a> {
    /// The window must run its own stage, and then call [`Twins::end`].
    None,
    /// Its task will be woken to look again.
    Awaited,
    Finished(&'a Outcome),
}

#[derive(Default)]
pub struct Twins {
    stages: Map<Likeness, Stage>,
    /// The windows that have had to wait for a read, with their deadlines, in the order of those.
    deadlines: VecDeque<(u64, Task)>,
}

impl Twins {
    pub fn find(&mut self, search: &mut Search, id: SubscriptionId, task: Task, shared: &Shared) -> Twin<'_> {
        let (tick, wait) = (shared.tick, &shared.tuning.quiet_wait);
        if search.quiet.as_ref().is_some_and(|(first, _)| !first.is_known()) {
            let deadline = *search.deadline.get_or_insert_with(|| {
                self.deadlines.push_back((tick + wait.ticks(), task));
                tick + wait.ticks()
            });
            if !wait.count(tick >= deadline) {
                return Twin::Awaited;
            }
            search.count_quiet_views();
        }
        if let Some(Stage::Finished { furthest, .. }) = self.stages.get(&search.likeness)
            && !search.holds_before(furthest)
        {
            search.count_quiet_views();
        }
        if let None | Some(Stage::Finished { outcome: None, .. }) = self.stages.get(&search.likeness) {
            self.stages.insert(search.likeness.clone(), Stage::Running { by: id, waiters: Vec::new() });
        }
        match self.stages.get_mut(&search.likeness) {
            Some(Stage::Running { by, waiters }) if *by != id => {
                waiters.push(task);
                Twin::Awaited
            }
            Some(Stage::Finished { outcome: Some(outcome), .. }) => Twin::Finished(outcome),
            _ => Twin::None,
        }
    }

    /// A window's stage has ended, with its events and the furthest key that it looked at. If it has none, having been
    /// given up, one of its twins takes over.
    pub fn end(
        &mut self,
        worker: &mut Worker,
        (search, id): (Search, SubscriptionId),
        finished: Option<(&Arc<[Event]>, SortKey)>,
    ) {
        let Some(Stage::Running { by, waiters }) = self.stages.get_mut(&search.likeness) else { return };
        if *by != id {
            return;
        }
        waiters.drain(..).for_each(|task| worker.scheduler.wake(task));
        let Some(((events, furthest), margin)) = finished.zip(worker.windows.margin(id)) else {
            return drop(self.stages.remove(&search.likeness));
        };
        let outcome = || Outcome { events: events.clone(), margin: margin.clone() };
        let own = search.holds_before(&furthest).then(outcome);
        self.stages.insert(search.likeness, Stage::Finished { furthest: furthest.clone(), outcome: own });
        // Those who have the very same views can use it in any case.
        if let Some((_, exact)) = search.quiet {
            self.stages
                .entry(exact)
                .or_insert_with(|| Stage::Finished { furthest, outcome: Some(outcome()) });
        }
    }

    /// Forgets the stages that have finished, and wakes the windows that have waited too long.
    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        while let Some((_, task)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= shared.tick) {
            worker.scheduler.wake(task);
        }
        self.stages.retain(|_, stage| matches!(stage, Stage::Running { .. }));
    }
}
