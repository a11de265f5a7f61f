//! The plans of the narrowed queries that have no subscription in the engine, and so are not ended by it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use sv_engine::plan_ending;
use sv_model::{Catalog, Position};
use sv_query::{Digest, Plan};

use crate::refusal::Refusal;

/// One such plan, which all of its queries share.
pub(crate) struct Form {
    pub plan: Arc<Plan>,
    /// Why its queries must be planned again, once they must.
    pub ended: OnceLock<Refusal>,
    /// The other copy of the plan that was last found to be the same, since a template is made anew with each catalog.
    copy: Mutex<Weak<Plan>>,
}

#[derive(Default)]
pub(crate) struct Forms(Mutex<BTreeMap<Digest, Weak<Form>>>);

impl Forms {
    /// The caller must then check that the catalog is still the one that the plan was made against.
    pub fn share(&self, plan: Arc<Plan>) -> Arc<Form> {
        let mut all = self.0.lock();
        let is_same = |form: &Arc<Form>| {
            let copy = &mut *form.copy.lock();
            let is_same = copy.as_ptr() == Arc::as_ptr(&plan) || form.plan.is_same_as(&plan);
            if is_same {
                *copy = Arc::downgrade(&plan);
            }
            is_same
        };
        let mut name = plan.digest;
        // Plans with one digest are nearly always the same. Any other takes the next free name.
        while let Some(form) = all.get(&name).and_then(Weak::upgrade) {
            if is_same(&form) {
                return form;
            }
            name = u128::from_le_bytes(name).wrapping_add(1).to_le_bytes();
        }
        if all.len().is_power_of_two() {
            all.retain(|_, form| form.strong_count() > 0);
        }
        let form = Arc::new(Form { plan, ended: OnceLock::new(), copy: Mutex::default() });
        all.insert(name, Arc::downgrade(&form));
        form
    }

    pub fn plans(&self) -> Vec<Arc<Plan>> {
        self.0.lock().values().filter_map(|form| Some(form.upgrade()?.plan.clone())).collect()
    }

    /// Ends those that a new catalog makes wrong, and returns whether there were any. Call it under the lock that publishes
    /// the catalog, and before any event from `since` on is delivered.
    pub fn end_changed(&self, [before, after]: [&Catalog; 2], since: Position) -> bool {
        let mut has_ended_any = false;
        self.0.lock().retain(|_, form| {
            let Some(form) = form.upgrade() else { return false };
            let [was, is] =
                [before, after].map(|it| it.tables.get(&form.plan.table.id).map(|it| &it.deleted_shapes));
            let ending = plan_ending(&form.plan, before, after, since.before()).map(Refusal::from);
            // Each query finds out for itself whether it is among the deleted shapes.
            let Some(refusal) = ending.or_else(|| (was != is).then(Refusal::overtaken)) else { return true };
            form.ended.get_or_init(|| refusal);
            has_ended_any = true;
            false
        });
        has_ended_any
    }
}
