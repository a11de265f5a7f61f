//! Live moves whose rows are [in memory](crate::caches::OwnRows). They are routed at once, and nobody waits for them.

use std::sync::Arc;

use sv_model::{Group, Row, planted};

use crate::budget::Budget;
use crate::caches::PlanRows;
use crate::event::Candidate;
use crate::ids::{Map, PlanId};
use crate::meter::Meter;
use crate::moved_rows::{MovedRows, Writes};
use crate::moves::{Located, Locator, Need};
use crate::operator::Operator;
use crate::progress::Progress;
use crate::reach::ViewKey;
use crate::routing::Posts;
use crate::shared::Shared;

/// Takes out of `located` what can be found without the store, and returns who is to decide those rows. `changes` are
/// the span's changed rows.
pub fn route(
    shared: &Shared,
    (plan, locator): (PlanId, &Locator<'_>),
    located: &mut Vec<Located>,
    changes: &[Arc<Candidate>],
    meter: &Meter,
) -> Posts {
    let Locator { router, span, .. } = *locator;
    let Some(rows) = shared.own_rows.at(plan, span.through).filter(|_| !located.is_empty()) else {
        return Posts::new();
    };
    let (lacking, own) =
        (keys_without_rows(locator, rows), router.plan.only_index().map(|it| it.arrangement));
    let is_by_value = |need: &Need| Some(need.group.arrangement) != own;
    let (mut found, mut budget) =
        (Map::<Group, Vec<&Row>>::default(), Budget::new(shared.tuning.local_rows.get()));
    let mut is_found = |need: &Need| {
        let can_be_whole = !is_by_value(need) || lacking.is_some() && need.moved_by.is_some();
        let of_group = can_be_whole.then(|| rows.of(&need.group, &mut budget)).flatten();
        of_group.map(|rows| found.insert(need.group.clone(), rows)).is_some()
    };
    let local = Vec::from_iter(located.extract_if(.., |it| it.needs.iter().all(&mut is_found)));
    shared.tuning.local_rows.count(budget.is_spent());
    let ends = (Progress::Through(span.after), Progress::Through(span.through));
    let bound = (shared.tuning.limits.buffer_bytes, false);
    let mut moved = MovedRows::new(router, ends, local.clone(), (changes, Writes::of(changes)), bound);
    found.iter().for_each(|(group, rows)| rows.iter().for_each(|row| moved.take_row(router, group, row)));
    if *moved.end() != Progress::Through(span.through) {
        located.extend(local);
        return Posts::new();
    }
    // What is left of the moves holds back only the subscriptions whose own groups are not in memory.
    let lacking = lacking.filter(|keys| !keys.is_empty() && !planted!("own-rows-taken-for-whole"));
    let needs = Vec::from_iter(local.into_iter().flat_map(|it| it.needs).filter(is_by_value));
    located.extend(lacking.filter(|_| !needs.is_empty()).map(|keys| Located { views: vec![keys], needs }));
    moved.route(router, meter)
}

/// The own keys of the subscriptions that need the span, and whose rows are not in memory. It is `None` if the others
/// cannot go on without them.
fn keys_without_rows(locator: &Locator<'_>, rows: PlanRows<'_>) -> Option<Vec<ViewKey>> {
    let Locator { router, span, params, .. } = locator;
    let path = router.plan.own_path().expect("only such a plan has rows in memory");
    if router.plan.tuning.missing_own_groups.is_exceeded_by(rows.missing().len()) {
        return None;
    }
    let is_needed = |key: &_| router.any_reader((path, *key), |id| params(id, span.through).is_some());
    let keys = Vec::from_iter(rows.missing().filter(is_needed).map(|key| (path, key.clone())));
    // They need not read the views that changed. A window that was not held back has been spared rows that a cut needs.
    (keys.is_empty() || Operator::of(router.plan).order().is_none()).then_some(keys)
}
