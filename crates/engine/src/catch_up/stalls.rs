//! Keeps a slow read of rows from holding up those of a cohort who need nothing from it.
//!
//! A read that queues in Postgres for a locked table takes seconds to fail, and until then it may look like any other
//! slow one. The store may also just be busy, so dividing must not add much to its work. Those who need the same rows
//! therefore stay together, and there are many parts only while the node has few reads under way.

use std::time::Duration;

use sv_model::Want;

use super::CatchUps;
use crate::ids::{CohortId, LoadId, Map};
use crate::page_size::pages_for;
use crate::reads::Read;
use crate::requests::{Leaving, Request};
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::worker::Worker;

impl CatchUps {
    /// It is called at each tick.
    pub(super) fn look_for_stalls(&mut self, shared: &Shared, worker: &mut Worker) {
        let (now, before) = (worker.now, std::mem::replace(&mut self.last_tick, worker.now));
        if self.running.is_empty() {
            return;
        }
        let patience = shared.tuning.slow_read.get();
        let spells = |until: Duration, began| until.saturating_sub(began).as_micros() / patience.as_micros();
        let is_of_changes = |read: &Read| matches!(read.request.want, Want::Changes { .. });
        let reads = || worker.reads.iter();
        let slow_changes = reads().filter(|read| is_of_changes(read) && now - read.began >= patience / 2);
        self.slow_plans.extend(slow_changes.map(|read| (read.task.plan, now)));
        self.slow_plans.retain(|_, seen| now - *seen < patience);
        let slow = reads().filter(|read| {
            !is_of_changes(read)
                && shared.tuning.slow_read.count(spells(now, read.began) > spells(before, read.began))
        });
        let is_busy = shared.tuning.busy_reads.is_reached_by(reads().count());
        let mut cohorts = std::mem::take(&mut self.awaiting_slow_loads);
        cohorts.retain(|id| self.running.get(*id).is_some_and(|(_, it)| it.reading_since().is_none()));
        for (task, began) in Vec::from_iter(slow.map(|read| (read.task, read.began))) {
            match task.job {
                // By the next tick the store may have answered some of its parts, unless it is slow with all that the plan reads.
                Job::Load(id) if !self.slow_plans.contains_key(&task.plan) => {
                    let waiting = self.divide_slow_load(shared, worker, id, is_busy);
                    self.awaiting_slow_loads.extend(waiting);
                }
                // If its changes were slow to come too, then nobody would gain by reading them again.
                Job::CatchUp(id)
                    if let Some(since) = self.running.get(id).and_then(|(_, it)| it.reading_since())
                        && now - began >= 2 * (began - since) =>
                {
                    cohorts.insert(id);
                }
                _ => {}
            }
        }
        // Each finds out which of the loads' parts it needs.
        for waiter in self.awaiting_slow_loads.iter().map(|id| self.running[*id].1.task()) {
            worker.leave_loads(waiter, Leaving::ToAskAgain);
        }
        let mut added_pages = 0;
        cohorts.into_iter().for_each(|id| self.divide_by_need(shared, worker, id, &mut added_pages));
    }

    /// Divides the load if several wait for it. Returns the cohorts that do.
    fn divide_slow_load(
        &self,
        shared: &Shared,
        worker: &mut Worker,
        id: LoadId,
        is_busy: bool,
    ) -> Vec<CohortId> {
        let Some(load) = shared.loads.get(id) else { return Vec::new() };
        let cohort = |waiter: &Task| if let Job::CatchUp(id) = waiter.job { Some(id) } else { None };
        let cohorts = load.waiters.iter().filter_map(cohort).filter(|id| self.running.contains_key(*id));
        let cohorts = Vec::from_iter(cohorts);
        let is_shared =
            cohorts.iter().any(|id| load.waiters.len() > 1 || self.running[*id].1.subscriptions() > 1);
        worker.requests.extend((is_shared && !is_busy).then_some(Request::Divide(id)));
        cohorts
    }

    /// `added_pages` counts those of the parts that have yet to start.
    fn divide_by_need(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        id: CohortId,
        added_pages: &mut usize,
    ) {
        let (class, cohort) = &self.running[id];
        if class.needs_lock || cohort.subscriptions() == 1 {
            return;
        }
        let divided_pages = &shared.tuning.divided_pages;
        let pages = self.queues[&class.queue()].pages - cohort.pages() + *added_pages;
        let room = divided_pages.get().saturating_sub(pages);
        let most =
            if divided_pages.count(cohort.count() > room) { room / cohort.pages() } else { usize::MAX };
        let parts = cohort.parts_by_need(shared, worker, most);
        if parts.len() < 2 {
            return;
        }
        let part_of =
            Map::from_iter((0..).zip(&parts).flat_map(|(at, ids)| ids.iter().map(move |id| (*id, at))));
        self.end(worker, id, |_, members| {
            let mut cohorts = Vec::from_iter(parts.iter().map(|_| Vec::new()));
            for member in members {
                cohorts[part_of.get(&member.subscription).copied().unwrap_or(0_usize)].push(member);
            }
            *added_pages += cohorts.iter().map(|members| pages_for(members)).sum::<usize>();
            cohorts
        });
    }
}
