//! Lets the windows of a storm that have the same rows share one stage.
//!
//! The members of a team have different constants, but their subqueries may lead to the very same views. Their queries
//! then have the same result, and a window's events depend on nothing else. So one of them works the events out, and its
//! *twins* are given a copy of those and of its margin.

use std::sync::Arc;

use sv_model::{Key, Position};
use sv_query::{Keys, Plan};

use crate::context::Context;
use crate::event::Event;
use crate::ids::{FamilyId, Map, SubscriptionId};
use crate::margins::margin::Margin;
use crate::probe::{Memo, Reader};
use crate::progress::Span;
use crate::scheduler::Task;

/// A window that reads more views than this, or has more bytes of constants, is not worth comparing.
const MOST_VIEWS: usize = 64;
const MOST_CONSTANT_BYTES: usize = 4096;

/// Windows of one plan with the same likeness have the same rows at every position from `after` to `through`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Likeness {
    after: Position,
    through: Position,
    /// For each subquery whose result is all the values of some views, those views.
    views: Vec<Vec<(FamilyId, Key)>>,
    /// The constants of the rest of the query.
    constants: Vec<Box<[Key]>>,
}

impl Likeness {
    /// It is `None` if the window does not read the same views for the whole span.
    pub fn of(reader: Reader<'_>, span: Span) -> Option<Box<Likeness>> {
        let Reader { plan, params, .. } = reader;
        if params.bytes() > MOST_CONSTANT_BYTES {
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
                    Ok(count > MOST_VIEWS || view.changed_in(span))
                });
                may_differ.ok().filter(|may_differ| !may_differ)?;
            }
            let mut own = Vec::new();
            let has_too_many = probe.any_view(select, &mut |view| {
                own.push((view.family, view.key.clone()));
                Ok(own.len() > MOST_VIEWS)
            });
            has_too_many.ok().filter(|has_too_many| !has_too_many)?;
            own.sort_unstable();
            views.push(own);
        }
        let constants = plan.plan.constants_outside(params, &subqueries);
        Some(Box::new(Likeness { after: span.after, through: span.through, views, constants }))
    }
}

pub enum Stage {
    Running { by: SubscriptionId, waiters: Vec<Task> },
    Finished { events: Arc<[Event]>, margin: Margin },
}

#[derive(Default)]
pub struct Twins(Map<Likeness, Stage>);

impl Twins {
    /// Returns the stage of the window's twin, and has the task woken when that ends. If the result is `None`, the
    /// window must run its own, and then call [`Twins::end`].
    pub fn find(&mut self, likeness: &Likeness, id: SubscriptionId, task: Task) -> Option<&Stage> {
        if !self.0.contains_key(likeness) {
            self.0.insert(likeness.clone(), Stage::Running { by: id, waiters: Vec::new() });
        }
        let stage = self.0.get_mut(likeness)?;
        match stage {
            Stage::Running { by, .. } if *by == id => return None,
            Stage::Running { waiters, .. } => waiters.push(task),
            Stage::Finished { .. } => {}
        }
        Some(stage)
    }

    /// A window's stage has ended. If it has no events, having been given up, one of its twins takes over.
    pub fn end(
        &mut self,
        context: &mut Context,
        (likeness, id): (Likeness, SubscriptionId),
        events: Option<&Arc<[Event]>>,
    ) {
        let Some(Stage::Running { by, waiters }) = self.0.get_mut(&likeness) else { return };
        if *by != id {
            return;
        }
        waiters.drain(..).for_each(|task| context.scheduler.wake(task));
        match events.cloned().zip(context.windows.margin(id).cloned()) {
            Some((events, margin)) => self.0.insert(likeness, Stage::Finished { events, margin }),
            None => self.0.remove(&likeness),
        };
    }

    pub fn forget_finished(&mut self) {
        self.0.retain(|_, stage| matches!(stage, Stage::Running { .. }));
    }
}
