//! Applies a batch to the views, and puts its changes in the inboxes of those whom they may concern.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_log::{Batch, Change, Key, Mark, Row, Transaction};
use sv_views::{PathId, PlanId, Touch, ViewChange};

use crate::Candidate;
use crate::live::Pending;
use crate::state::State;

/// A transaction that touches more values than this is pulled, since each touch may reach a whole team.
const TOUCH_LIMIT: usize = 256;

/// For each plan with no key, the batch's changes so far. Every one of its subscriptions must see them all,
/// so they are posted together.
type Scanned = BTreeMap<PlanId, Vec<Arc<Candidate>>>;

impl State {
    pub fn apply(&mut self, batch: &Batch) {
        let mut scanned = Scanned::new();
        for transaction in &batch.transactions {
            if let Some(catalog) = &transaction.catalog {
                self.migrate(catalog.clone());
            }
            // Views first, so that a row is routed through a value that enters with it.
            let mut touched = Vec::new();
            for change in &transaction.changes {
                self.views.apply(transaction.position, transaction.xid, change, &mut touched);
            }
            let is_split_at = |mark: Mark| !mark.is_whole() && mark.position == transaction.position;
            if is_split_at(batch.from) || is_split_at(batch.to) || touched.len() > TOUCH_LIMIT {
                self.cut_loose_from(transaction, &touched);
            } else {
                touched.iter().for_each(|change| self.route_touch(transaction, change, &mut scanned));
                transaction
                    .changes
                    .iter()
                    .for_each(|change| self.route_change(transaction, change, &mut scanned));
            }
            if !is_split_at(batch.to) {
                self.committed.note(transaction.xid, transaction.position);
            }
        }
        scanned.into_iter().for_each(|(plan, changes)| self.post_scanned(plan, changes));
        self.delays.arrived(batch);
        self.views.advance(batch.to.frontier());
        self.mid_transaction = !batch.to.is_whole();
    }

    fn route_change(&mut self, transaction: &Transaction, change: &Change, scanned: &mut Scanned) {
        let candidate = || {
            let [old, new] = [&change.old, &change.new].map(|row| row.as_ref().map(Row::detached));
            Candidate::new(transaction.position, transaction.xid, old, new)
        };
        for plan in self.routing.plans_for(change) {
            if self.routing.plan(plan).is_some_and(|plan| plan.is_scan()) {
                scanned.entry(plan).or_default().push(candidate());
                continue;
            }
            let found = self.routing.route_change(&self.views, plan, change);
            if !found.is_empty() {
                let pending = Pending::Changed(candidate());
                found.into_iter().for_each(|id| self.post(id, &pending));
            }
        }
    }

    fn post_scanned(&mut self, plan: PlanId, changes: Vec<Arc<Candidate>>) {
        let everyone =
            self.routing.route_rows(&self.views, plan, changes[0].before.iter().chain(&changes[0].after));
        let pending = Pending::Scanned(Arc::new(changes));
        everyone.into_iter().for_each(|id| self.post(id, &pending));
    }

    fn route_touch(&mut self, transaction: &Transaction, change: &ViewChange, scanned: &mut Scanned) {
        let &Transaction { position, xid, .. } = transaction;
        for (plan, path) in self.routing.paths_to(change).to_vec() {
            if let Some(earlier) = scanned.remove(&plan) {
                self.post_scanned(plan, earlier);
            }
            let touch = Arc::new(Touch { position, xid, select: path.select, value: change.value.clone() });
            let covered = self.views.still_covers(self.routing.plan(plan).expect("routing named it"), &touch);
            if covered && self.defer(plan, path, &change.key, &touch) {
                continue;
            }
            let pending = Pending::Touched(touch);
            for id in self.routing.route_key(&self.views, plan, path, &change.key, usize::MAX) {
                if covered { self.post(id, &pending) } else { self.cut_loose(id, "view_not_loaded") }
            }
        }
    }

    /// Whoever a large transaction concerns will pull it, so that its size never reaches an inbox.
    fn cut_loose_from(&mut self, transaction: &Transaction, touched: &[ViewChange]) {
        let mut keys = BTreeMap::<(PlanId, PathId), Vec<&Key>>::new();
        for change in touched {
            self.routing
                .paths_to(change)
                .iter()
                .for_each(|path| keys.entry(*path).or_default().push(&change.key));
        }
        let mut found = Vec::new();
        for ((plan, path), keys) in keys {
            found.extend(self.routing.route_keys(&self.views, plan, path, keys));
        }
        for (plan, shared) in self.routing.plans() {
            let changes = transaction.changes.iter().filter(|change| change.table == shared.plan.table.id);
            found.extend(self.routing.route_rows(&self.views, plan, changes.flat_map(Change::rows)));
        }
        found.into_iter().for_each(|id| self.cut_loose(id, "large_transaction"));
    }
}
