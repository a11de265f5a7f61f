//! The smaller side of a join, in memory and indexed by the join's key.
//!
//! In `assignee_id = $1 AND project_id IN (…)`, each subscription has a group of its own: one assignee's tasks. When a
//! project flips, few of its tasks belong to the assignees that this node serves. Once a plan has read many rows for
//! nobody, the writer loads its subscriptions' own groups, and a flip becomes a lookup.
//!
//! Each group is kept as a [view](crate::views::View) whose values are the projects, with the rows behind each. So it has
//! versions, and its family's reverse index leads from a project to the assignees who have tasks in it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_model::{ArrangementId, Group, Key, KeyedBatch, Page, Position, Priority, Row, planted};

use crate::budget::Budget;
use crate::ids::{FamilyId, PlanId, ViewId};
use crate::interface::{FetchId, ReadFailure, ReadRequest};
use crate::plans::Plans;
use crate::scan::Scan;
use crate::tuning::Tuning;
use crate::usage::{Part, Usage};
use crate::views::{Horizon, Supports, Views};

/// One plan's part.
struct Join {
    /// The arrangement of the subscriptions' own groups.
    own: ArrangementId,
    /// A family for each arrangement in which a subquery's values are looked up. Each has a view of every loaded key.
    families: Vec<(ArrangementId, FamilyId)>,
    /// The loaded views all answer from this position on.
    since: Position,
    /// Every key that a subscription has and that is not loaded, and perhaps some that none has any more.
    missing: BTreeSet<Key>,
    /// Those of them that are waiting to be loaded. The others are being loaded, or are too large.
    wanted: VecDeque<Key>,
    load: Option<Load>,
    /// How many ticks must pass before the next load.
    pause: u64,
}

struct Load {
    keys: Vec<Key>,
    scan: Scan,
    /// The fetch that is under way, with its groups.
    fetch: Option<(FetchId, Arc<[Group]>)>,
}

pub struct OwnRows {
    views: Views,
    joins: BTreeMap<PlanId, Join>,
    /// How many ticks must pass before another plan's rows are loaded, since some have not fitted.
    pause: u64,
    /// The frontier at each recent tick, oldest first.
    frontiers: VecDeque<Position>,
}

impl OwnRows {
    pub fn new(tuning: Arc<Tuning>) -> OwnRows {
        OwnRows { views: Views::new(tuning), joins: BTreeMap::new(), pause: 0, frontiers: VecDeque::new() }
    }

    pub fn bytes(&self) -> usize {
        self.views.bytes()
    }

    /// A plan's rows at a position, unless it has none here or the position is too old.
    pub fn at(&self, plan: PlanId, position: Position) -> Option<PlanRows<'_>> {
        let join = self.joins.get(&plan).filter(|it| it.since <= position)?;
        Some(PlanRows { views: &self.views, join, position })
    }

    pub fn restart(&mut self, frontier: Position) {
        Vec::from_iter(self.joins.keys().copied()).into_iter().for_each(|plan| self.forget(plan));
        self.views.restart(frontier);
        self.frontiers.clear();
    }

    pub fn apply(&mut self, batch: &KeyedBatch) {
        self.views.apply(batch);
    }

    /// It must be told of the own keys of each new subscription.
    pub fn add(&mut self, plan: PlanId, keys: &[Key]) {
        let Some(join) = self.joins.get_mut(&plan) else { return };
        for key in keys.iter().filter(|_| !planted!("own-rows-miss-a-newcomer")) {
            let is_kept = join.families.iter().all(|(_, family)| self.views.find(*family, key).is_some());
            if !is_kept && join.missing.insert(key.clone()) {
                // An earlier subscription's views are dropped one at a time.
                join.each_view(&mut self.views, key, Views::drop_view);
                join.wanted.push_back(key.clone());
            }
        }
    }

    /// Stops keeping a plan's rows. They are freed over the next ticks.
    pub fn forget(&mut self, plan: PlanId) {
        let families = self.joins.remove(&plan).into_iter().flat_map(|join| join.families);
        families.for_each(|(_, family)| self.views.drop_family(family));
    }

    /// Begins on the plans that have read too much for nobody, and frees what is old or unused. `spare_bytes` is what the
    /// subqueries' views have left of their bound.
    pub fn tick(&mut self, plans: &Plans, spare_bytes: usize, others: &Usage) {
        let tuning = self.views.tuning.clone();
        self.pause = self.pause.saturating_sub(1);
        let room = |limit| others.leaves(Part::OwnRows, limit);
        while self.bytes() > room(spare_bytes)
            || tuning.own_row_bytes.count(self.bytes() > room(tuning.own_row_bytes.get()))
        {
            // A part of a plan's rows saves little, so the plan that lacks the most gives up all.
            let plan = self.joins.iter().max_by_key(|(_, join)| join.missing.len()).map(|(plan, _)| *plan);
            self.forget(plan.expect("one has bytes"));
            self.pause = tuning.cache_rest.ticks();
        }
        for (id, plan) in plans.iter().filter(|(_, plan)| plan.own_path().is_some()) {
            if self.pause == 0
                && !self.joins.contains_key(&id)
                && tuning.unwanted_rows.is_reached_by(plan.unwanted_rows.load(Relaxed))
                && !tuning.plans_with_own_rows.is_reached_by(self.joins.len())
            {
                self.begin(plans, id);
            }
            let is_loaded = |join: &Join| join.missing.len() <= tuning.missing_own_groups.get();
            plan.has_own_rows.store(self.joins.get(&id).is_some_and(is_loaded), Relaxed);
        }
        self.frontiers.push_back(self.views.frontier());
        let history = &tuning.own_row_history;
        let is_due = history.count(self.frontiers.len() as u64 > history.ticks());
        let position = self.frontiers.pop_front_if(|_| is_due).unwrap_or_default();
        for join in self.joins.values_mut() {
            (join.since, join.pause) = (join.since.max(position), join.pause.saturating_sub(1));
        }
        self.views.compact(Horizon { position, tick: 0 }, &mut Budget::new(tuning.compaction.get()));
        self.drop_unused(plans, &tuning);
    }

    fn drop_unused(&mut self, plans: &Plans, tuning: &Tuning) {
        let OwnRows { views, joins, .. } = self;
        views.drop_unused(views.count().div_ceil(tuning.sweep.ticks() as usize), |_, view| {
            let mut owners = joins.iter().filter(|(_, it)| it.families.iter().any(|it| it.1 == view.family));
            !view.is_loaded || owners.any(|(plan, _)| plans.has_own_key(*plan, &view.key))
        });
        for (plan, join) in joins.iter_mut().filter(|(_, it)| it.wanted.is_empty() && it.load.is_none()) {
            join.missing.retain(|key| plans.has_own_key(*plan, key));
        }
    }

    fn begin(&mut self, plans: &Plans, id: PlanId) {
        let plan = plans.get(id);
        let own = plan.only_index().expect("it has an own path").arrangement;
        let indexes = BTreeMap::from_iter(plan.term_indexes().map(|index| (index.arrangement, &index.by)));
        let others = indexes.into_iter().filter(|(arrangement, _)| *arrangement != own);
        let families = Vec::from_iter(others.map(|(it, by)| (it, self.views.attach_rows(&plan.plan, by))));
        plan.unwanted_rows.store(0, Relaxed);
        if !families.is_empty() {
            let missing = BTreeSet::from_iter(plans.own_keys(id).cloned());
            let (wanted, since) = (missing.iter().cloned().collect(), self.views.frontier());
            self.joins.insert(id, Join { own, families, since, missing, wanted, load: None, pause: 0 });
        }
    }

    /// Each plan has one fetch at a time.
    pub fn next_fetch(&mut self, id: FetchId, plans: &Plans) -> Option<ReadRequest> {
        let OwnRows { views, joins, .. } = self;
        joins.iter_mut().filter(|(_, join)| join.pause == 0).find_map(|(plan, join)| {
            while join.load.is_none() && !join.wanted.is_empty() {
                join.begin_load(views, |key| plans.has_own_key(*plan, key));
            }
            let load = join.load.as_mut().filter(|load| load.fetch.is_none())?;
            let (groups, after) = load.scan.next_read().expect("a load ends with its scan");
            load.fetch = Some((id, groups.clone()));
            let (want, limit_bytes) = (load.scan.want(), views.tuning.fetch_bytes.get());
            Some(ReadRequest {
                groups,
                want,
                after,
                limit_bytes,
                priority: Priority::Resume,
                asker: None,
                filter: None,
            })
        })
    }

    pub fn take(&mut self, id: FetchId, answer: Result<Page, ReadFailure>) {
        let OwnRows { views, joins, .. } = self;
        let is_its = |load: &mut Load| load.fetch.as_ref().is_some_and(|(own, _)| *own == id);
        let asker = joins.values_mut().find_map(|join| Some((join.load.take_if(is_its)?, join)));
        let Some((load, join)) = asker else { return };
        match answer {
            Ok(page) => join.take_page(views, load, &page),
            Err(failure) => {
                load.keys.iter().for_each(|key| join.each_view(views, key, Views::drop_view));
                join.wanted.extend(load.keys.into_iter().filter(|_| failure != ReadFailure::Invalid));
                join.pause = views.tuning.fetch_pause.ticks();
            }
        }
    }
}

impl Join {
    fn each_view(&self, views: &mut Views, key: &Key, act: impl Fn(&mut Views, ViewId)) {
        for (_, family) in &self.families {
            views.id_of(*family, key).into_iter().for_each(|id| act(views, id));
        }
    }

    fn begin_load(&mut self, views: &mut Views, is_used: impl Fn(&Key) -> bool) {
        let count = views.tuning.first_groups.cap(self.wanted.len());
        let (keys, unused): (Vec<_>, Vec<_>) = self.wanted.drain(..count).partition(is_used);
        unused.iter().for_each(|key| _ = self.missing.remove(key));
        for (_, family) in &self.families {
            keys.iter().for_each(|key| _ = views.begin(*family, key.clone()));
        }
        let groups = keys.iter().map(|key| Group { arrangement: self.own, key: key.clone() }).collect();
        let scan = Scan::new(groups, views.frontier(), None, views.tuning.fewest_groups.get());
        self.load = (!keys.is_empty()).then_some(Load { keys, scan, fetch: None });
    }

    fn take_page(&mut self, views: &mut Views, mut load: Load, page: &Page) {
        let ((_, asked), tuning) = (load.fetch.take().expect("it has been answered"), views.tuning.clone());
        for item in &page.items {
            let row = item.new.as_ref().expect("a page of rows has only rows");
            self.each_view(views, &asked[item.group as usize].key, |views, id| views.load(id, row));
        }
        tuning.fetch_bytes.count(page.more.is_some());
        load.scan.advance(&asked, page, &tuning);
        for group in &*asked {
            let bytes = views.find(self.families[0].1, &group.key).map_or(0, |view| view.bytes);
            if tuning.own_group_bytes.is_exceeded_by(bytes) {
                self.each_view(views, &group.key, Views::drop_view);
                load.keys.retain(|key| *key != group.key);
                load.scan.retain(|other| other != group);
            }
        }
        if !load.scan.is_finished() {
            return self.load = Some(load);
        }
        self.since = self.since.max(load.scan.want().span().0);
        for key in &load.keys {
            self.each_view(views, key, Views::finish_loading);
            self.missing.remove(key);
        }
    }
}

/// The rows that one plan has here, at one position.
#[derive(Clone, Copy)]
pub struct PlanRows<'a> {
    views: &'a Views,
    join: &'a Join,
    position: Position,
}

impl<'a> PlanRows<'a> {
    /// The own keys whose rows are not here.
    pub fn missing(self) -> impl ExactSizeIterator<Item = &'a Key> {
        self.join.missing.iter()
    }

    /// All the rows of a subscription's own group. Of a group that a subquery's value names, it gives those whose own keys
    /// belong to a subscription and are not [missing](PlanRows::missing). It is `None` for any other group, or if the
    /// budget runs out. Rows that match for nobody are left out, and so are the cells that the plan does not use.
    pub fn of(self, group: &Group, budget: &mut Budget) -> Option<Vec<&'a Row>> {
        let (PlanRows { views, join, position }, mut rows) = (self, Vec::new());
        let mut take = |supports: &'a Supports| {
            budget.spend(supports.count())?;
            let present = supports.iter().filter(|(_, versions)| versions.present_at(position));
            rows.extend(present.filter_map(|(row, _)| row.as_deref()));
            Some(())
        };
        if group.arrangement == join.own {
            let view = views.find(join.families[0].1, &group.key).filter(|view| view.is_loaded)?;
            view.values.iter().try_for_each(|(_, supports)| take(supports))?;
        } else {
            let (_, family) =
                join.families.iter().find(|(arrangement, _)| *arrangement == group.arrangement)?;
            let holders = views.holders(*family).get(group.key.encoded()).filter_map(|id| views.get(id));
            let loaded = holders.filter(|view| view.is_loaded);
            loaded.filter_map(|view| view.values.get(group.key.encoded())).try_for_each(take)?;
        }
        Some(rows)
    }
}
