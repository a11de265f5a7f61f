//! Applies a batch to the views, and puts its changes in the inboxes of those whom they may concern.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_engine::{PathId, PlanId, Touch, ViewChange};
use sv_model::{Batch, Change, Key, Mark, Row, Transaction};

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
        for transactions in batch.by_catalog() {
            if let Some(catalog) = &transactions[0].catalog {
                self.migrate(catalog.clone());
            }
            // Views first, so that a row is routed through a value that enters with it.
            let (mut touches, mut changes) = (Vec::new(), Vec::with_capacity(transactions.len()));
            for transaction in transactions {
                let mut touched = Vec::new();
                for change in &transaction.changes {
                    self.views.apply(transaction.position, transaction.xid, change, &mut touched);
                }
                let is_split_at = |mark: Mark| !mark.is_whole() && mark.position == transaction.position;
                if is_split_at(batch.from) || is_split_at(batch.to) || touched.len() > TOUCH_LIMIT {
                    self.cut_loose_from(transaction, &touched);
                } else {
                    touches.extend(touched.into_iter().map(|touch| (transaction, touch)));
                    changes.extend(transaction.changes.iter().map(|change| (transaction, change)));
                }
                if !is_split_at(batch.to) {
                    self.committed.note(transaction.xid, transaction.position);
                }
            }
            self.route(&touches, &changes);
        }
        self.delays.arrived(batch);
        self.views.advance(batch.to.frontier());
        self.mid_transaction = !batch.to.is_whole();
    }

    /// Posts in log order, each transaction's touches before its changes.
    fn route(&mut self, touches: &[(&Transaction, ViewChange)], changes: &[(&Transaction, &Change)]) {
        let (mut touches, mut scanned) = (touches.iter().peekable(), Scanned::new());
        for (number, plan) in self.routing.sift(&self.views, changes.iter().map(|(_, change)| *change)) {
            let (transaction, change) = changes[number];
            while let Some((of, touch)) = touches.next_if(|(of, _)| of.position <= transaction.position) {
                self.route_touch(of, touch, &mut scanned);
            }
            self.route_change(transaction, change, plan, &mut scanned);
        }
        touches.for_each(|(of, touch)| self.route_touch(of, touch, &mut scanned));
        scanned.into_iter().for_each(|(plan, changes)| self.post_scanned(plan, changes));
    }

    fn route_change(&mut self, of: &Transaction, change: &Change, plan: PlanId, scanned: &mut Scanned) {
        let candidate = || {
            let [old, new] = [&change.old, &change.new].map(|row| row.as_ref().map(Row::detached));
            Candidate::new(of.position, of.xid, old, new)
        };
        if self.routing.plan(plan).is_some_and(|plan| plan.is_scan()) {
            return scanned.entry(plan).or_default().push(candidate());
        }
        let found = self.routing.route_change(&self.views, plan, change);
        if !found.is_empty() {
            let pending = Pending::Changed(candidate());
            found.into_iter().for_each(|id| self.post(id, &pending));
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
