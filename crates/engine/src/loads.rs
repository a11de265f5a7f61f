//! Hydrating views: loading their rows from the store, and extending their history backwards.
//!
//! A load is shared by all the tasks that need any of its views, and goes on even if they all go away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Cursor, Group, Item, Key, Position, Priority, TableId, Want};

use crate::ids::{FamilyId, LoadId, Map, Set, SubscriptionId, ViewId};
use crate::interface::{ReadRequest, Reason};
use crate::progress::Span;
use crate::reads::Answer;
use crate::scan::grown;
use crate::scheduler::{Job, Task};
use crate::tuning::{Limits, Tuning};
use crate::views::{EarlierChange, Views};

/// The task that needs some views, and how their reads are to be made.
#[derive(Clone, Copy)]
pub struct Asker {
    pub task: Task,
    pub priority: Priority,
    pub subscription: Option<SubscriptionId>,
}

impl Asker {
    /// Whether live subscriptions wait for its views.
    fn is_live(&self) -> bool {
        matches!(self.task.job, Job::Locate | Job::Related(_, Priority::Move))
    }
}

/// What a view lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Rows { at: Position },
    History(Span),
}

pub struct Load {
    /// The first task to need it.
    pub asker: Asker,
    pub waiters: BTreeSet<Task>,
    lack: Lack,
    groups: Arc<[Group]>,
    /// For each group, its views. Views of different families can be of the same group.
    views: Vec<Vec<ViewId>>,
    page_bytes: usize,
    /// Whether live delivery has needed it.
    is_for_move: bool,
    has_page: bool,
    has_met_lock: bool,
    /// Whether it was divided from a load that met a lock.
    is_part: bool,
    /// History is added to the views only when all of it has been read.
    history: Map<ViewId, Vec<EarlierChange>>,
    history_bytes: usize,
    /// What its rows have added to a follower's groups.
    related_bytes: usize,
}

impl Load {
    fn new(
        asker: Asker,
        lack: Lack,
        (groups, views): (Arc<[Group]>, Vec<Vec<ViewId>>),
        page_bytes: usize,
    ) -> Load {
        let (waiters, has_page, has_met_lock, history, history_bytes) = Default::default();
        Load {
            asker,
            is_for_move: asker.is_live(),
            waiters,
            lack,
            groups,
            views,
            page_bytes,
            has_page,
            has_met_lock,
            is_part: false,
            history,
            history_bytes,
            related_bytes: 0,
        }
    }

    pub fn task(&self, id: LoadId) -> Task {
        Task { plan: self.asker.task.plan, job: Job::Load(id) }
    }

    pub fn is_of_rows(&self) -> bool {
        matches!(self.lack, Lack::Rows { .. })
    }

    /// Whether the task may be waiting for a lock only because of views that it does not need.
    pub fn may_hold_up(&self, task: Task) -> bool {
        self.can_be_divided() && self.asker.task != task
    }

    fn can_be_divided(&self) -> bool {
        self.is_of_rows() && !self.has_page && self.groups.len() > 1
    }

    /// Leaves a view to another load. Its own read goes on as it is.
    fn give_up(&mut self, group: &Group, view: ViewId) {
        let place = self.groups.binary_search(group).expect("it is loading the view");
        self.views[place].retain(|other| *other != view);
    }

    pub fn views(&self) -> impl Iterator<Item = ViewId> {
        self.views.iter().flatten().copied()
    }

    pub fn request(&self, after: Option<Cursor>) -> ReadRequest {
        let (want, priority) = match self.lack {
            Lack::Rows { at } if self.is_for_move => (Want::Rows { at }, Priority::Move),
            // A view holds up every subscription that reaches it, so it goes ahead of first syncs' rows. But it can be
            // of any size, and must not take the turns that are kept for live clients.
            Lack::Rows { at } => (Want::Rows { at }, Priority::Resume),
            Lack::History(Span { after, through }) => (Want::Changes { after, through }, self.asker.priority),
        };
        let (groups, asker) = (self.groups.clone(), self.asker.subscription);
        ReadRequest { groups, want, after, limit_bytes: self.page_bytes, priority, asker, filter: None }
    }

    /// Takes in a page, and returns where the next one begins.
    pub fn take_page(
        &mut self,
        views: &mut Views,
        answer: Answer,
        tuning: &Tuning,
    ) -> Result<Option<Cursor>, Reason> {
        let is_related = matches!(self.asker.task.job, Job::Related(..));
        for Item { position, group, xid, old, new } in answer.page.items {
            for &id in &self.views[group as usize] {
                if self.is_of_rows() {
                    let before = is_related.then(|| views.related_bytes(id));
                    views.load(id, new.as_ref().expect("a page of rows has only rows"));
                    self.related_bytes +=
                        before.map_or(0, |before| views.related_bytes(id).saturating_sub(before));
                    continue;
                }
                for (support, difference) in views.differences(id, old.as_ref(), new.as_ref()) {
                    self.history_bytes += support.bytes();
                    self.history.entry(id).or_default().push(EarlierChange {
                        position,
                        xid,
                        support,
                        difference,
                    });
                }
            }
        }
        if self.related_bytes > tuning.limits.related_bytes() {
            return Err(Reason::RelatedRowsTooLarge);
        } else if self.is_of_rows() && views.bytes() > views.room() {
            return Err(Reason::NoRoomForViews);
        } else if self.history_bytes > tuning.limits.history_bytes() {
            return Err(Reason::TooFarBehind);
        }
        (self.page_bytes, self.has_page) = (grown(tuning, self.page_bytes, 1), true);
        Ok(answer.page.more)
    }
}

#[derive(Default)]
pub struct Loads {
    loads: SlotMap<LoadId, Load>,
    /// The loads that are under way for each view, by the view and whether they are of its rows.
    by_view: Map<(ViewId, bool), LoadId>,
    /// How many loads each task is waiting for.
    awaited: Map<Task, usize>,
    /// The tasks that will next take their views away from loads that have met a lock.
    apart: Set<Task>,
}

impl Loads {
    pub fn get(&self, id: LoadId) -> Option<&Load> {
        self.loads.get(id)
    }

    pub fn get_mut(&mut self, id: LoadId) -> Option<&mut Load> {
        self.loads.get_mut(id)
    }

    pub fn waiters(&self) -> BTreeSet<Task> {
        self.awaited.keys().copied().collect()
    }

    pub fn ids(&self) -> Vec<LoadId> {
        self.loads.keys().collect()
    }

    /// Makes the asker wait until the missing views are hydrated from a position. Returns the first read of each
    /// load that this starts, and the loads under way that have now become as urgent as a move.
    pub fn start(
        &mut self,
        views: &mut Views,
        missing: Vec<(FamilyId, Key)>,
        (asker, from): (Asker, Position),
        limits: &Limits,
    ) -> (Vec<(Task, ReadRequest)>, Vec<Task>) {
        let missing: Vec<_> = missing.into_iter().map(|(family, key)| views.begin(family, key)).collect();
        let missing = missing.into_iter().map(|id| (id, views.get(id).expect("the view has begun")));
        // One read extends all the views, since each ignores the changes that it already has.
        let history =
            Span { after: from, through: missing.clone().map(|(_, view)| view.since).max().unwrap_or(from) };
        // No load has the rows of two tables, or a lock on one would hold up those who wait for the other.
        let mut wanted = BTreeMap::<(Lack, Option<TableId>), BTreeMap<Group, BTreeSet<ViewId>>>::new();
        let (mut hastened, is_apart) = (Vec::new(), self.apart.remove(&asker.task));
        for (id, view) in missing {
            let rows = (!view.is_loaded).then_some(Lack::Rows { at: view.began });
            for lack in rows.into_iter().chain((view.since > from).then_some(Lack::History(history))) {
                let is_of_rows = matches!(lack, Lack::Rows { .. });
                // A live client must not wait for a day of history that a resuming client is reading.
                // Nor is it worth waiting for history that does not go back far enough.
                let will_do = |id: &LoadId| match self.loads[*id].lack {
                    Lack::Rows { .. } => true,
                    Lack::History(span) => {
                        span.after <= from && self.loads[*id].asker.priority <= asker.priority
                    }
                };
                let mut shared = self.by_view.get(&(id, is_of_rows)).copied().filter(will_do);
                let is_stuck = |load: &Load| load.has_met_lock && load.can_be_divided();
                if let Some(load) = shared.take_if(|load| is_apart && is_stuck(&self.loads[*load])) {
                    self.loads[load].give_up(&views.group_of(view), id);
                }
                match shared {
                    Some(id) => {
                        self.wait_for(id, asker.task);
                        let load = &mut self.loads[id];
                        if is_of_rows && asker.is_live() && !load.is_for_move {
                            load.is_for_move = true;
                            hastened.push(load.task(id));
                        }
                    }
                    None => {
                        _ = wanted
                            .entry((lack, is_of_rows.then(|| views.table_of(view))))
                            .or_default()
                            .entry(views.group_of(view))
                            .or_default()
                            .insert(id)
                    }
                }
            }
        }
        let begin = |((lack, _), groups): (_, BTreeMap<Group, BTreeSet<ViewId>>)| {
            let (groups, views): (Vec<_>, Vec<_>) =
                groups.into_iter().map(|(group, ids)| (group, Vec::from_iter(ids))).unzip();
            self.begin(Load::new(asker, lack, (groups.into(), views), limits.page_bytes), [asker.task])
        };
        (wanted.into_iter().map(begin).collect(), hastened)
    }

    /// Returns the load's first read.
    fn begin(&mut self, load: Load, waiters: impl IntoIterator<Item = Task>) -> (Task, ReadRequest) {
        let id = self.loads.insert(load);
        waiters.into_iter().for_each(|task| self.wait_for(id, task));
        let load = &self.loads[id];
        self.by_view.extend(load.views.iter().flatten().map(|view| ((*view, load.is_of_rows()), id)));
        (load.task(id), load.request(None))
    }

    /// Divides a load of live delivery or catch-up that has met a locked table, since the store may have the rows
    /// of some of its views. Returns the reads that take the place of its own.
    pub fn meet_lock(&mut self, id: LoadId, tuning: &Tuning) -> Option<Vec<(Task, ReadRequest)>> {
        self.loads[id].has_met_lock = true;
        self.divide(id, tuning)
    }

    /// The same for one that may only be slow.
    pub fn divide(&mut self, id: LoadId, tuning: &Tuning) -> Option<Vec<(Task, ReadRequest)>> {
        let parts = self.loads.values().filter(|load| load.is_part).count();
        let load = self.loads.get_mut(id)?;
        let is_shared = load.waiters.iter().any(|task| matches!(task.job, Job::Locate | Job::CatchUp(_)));
        if !is_shared || !load.can_be_divided() || tuning.concurrent_parts.is_reached_by(parts) {
            return None;
        }
        let (share, mut others) =
            (load.groups.len().div_ceil(tuning.parts_at_a_lock.cap(load.groups.len())), Vec::new());
        for groups in load.groups[share..].rchunks(share) {
            let views = load.views.split_off(load.views.len() - groups.len());
            let part = Load::new(load.asker, load.lack, (groups.into(), views), load.page_bytes);
            others.push(Load { is_for_move: load.is_for_move, is_part: true, ..part });
        }
        load.groups = load.groups[..share].into();
        let (mut reads, waiters) = (vec![(load.task(id), load.request(None))], load.waiters.clone());
        reads.extend(others.into_iter().map(|part| self.begin(part, waiters.iter().copied())));
        Some(reads)
    }

    /// Has a task that waits for no load read its own views next time, if those who are reading them have met a lock.
    pub fn set_apart(&mut self, task: Task) {
        self.apart.insert(task);
    }

    /// Makes a task wait for no load. Returns the loads that are then trying a locked table for nobody.
    pub fn leave(&mut self, task: Task) -> Vec<LoadId> {
        self.apart.remove(&task);
        if self.awaited.remove(&task).is_none() {
            return Vec::new();
        }
        let orphan = |(id, load): (LoadId, &mut Load)| {
            (load.waiters.remove(&task) && load.waiters.is_empty() && load.has_met_lock).then_some(id)
        };
        self.loads.iter_mut().filter_map(orphan).collect()
    }

    fn wait_for(&mut self, load: LoadId, task: Task) {
        if self.loads[load].waiters.insert(task) {
            *self.awaited.entry(task).or_default() += 1;
        }
    }

    /// Returns whether the task now waits for no load at all.
    pub fn stop_waiting(&mut self, load: LoadId, task: Task) -> bool {
        let was_waiting = self.loads[load].waiters.remove(&task);
        let count = self.awaited.get_mut(&task).filter(|_| was_waiting).expect("the task waits for the load");
        *count -= 1;
        *count == 0 && self.awaited.remove(&task).is_some()
    }

    /// Ends a load, and returns the tasks that wait for no other. Views whose rows did not all arrive are dropped.
    pub fn end(&mut self, views: &mut Views, id: LoadId, is_complete: bool) -> Vec<Task> {
        let waiters = Vec::from_iter(self.loads[id].waiters.iter().copied());
        let ready = waiters.into_iter().filter(|task| self.stop_waiting(id, *task)).collect();
        let mut load = self.loads.remove(id).expect("the load was just seen");
        for &view in load.views.iter().flatten() {
            if self.by_view.get(&(view, load.is_of_rows())) == Some(&id) {
                self.by_view.remove(&(view, load.is_of_rows()));
            }
            match (load.lack, is_complete) {
                (Lack::Rows { .. }, true) => views.finish_loading(view),
                (Lack::Rows { .. }, false) => views.drop_view(view),
                (Lack::History(span), true) => {
                    views.extend(view, span, load.history.remove(&view).unwrap_or_default())
                }
                (Lack::History(_), false) => {}
            }
        }
        ready
    }
}
