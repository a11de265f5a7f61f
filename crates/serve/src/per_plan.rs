//! Something that is worked out from a plan, and would otherwise be for each of its subscriptions.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_query::Plan;

/// Each worker has its own copy of a plan. With more than this, all are forgotten.
const MOST_PLANS: usize = 16_384;

/// By the plan's address, which no other can have while it is referred to here.
pub struct PerPlan<T>(Mutex<BTreeMap<usize, (Weak<Plan>, T)>>, fn(&Plan) -> T);

impl<T: Clone> PerPlan<T> {
    pub const fn new(make: fn(&Plan) -> T) -> PerPlan<T> {
        PerPlan(Mutex::new(BTreeMap::new()), make)
    }

    pub fn get(&self, plan: &Arc<Plan>) -> T {
        let address = Arc::as_ptr(plan).addr();
        if let Some((_, known)) = self.0.lock().get(&address) {
            return known.clone();
        }
        let (made, mut all) = (self.1(plan), self.0.lock());
        if all.len() == MOST_PLANS {
            all.clear();
        }
        all.insert(address, (Arc::downgrade(plan), made.clone()));
        made
    }
}
