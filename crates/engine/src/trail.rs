//! Traces a row back to the transactions that may have moved it, where its group does not say which those are.

use smallvec::SmallVec;
use sv_model::{Key, Position, Row, Xid};
use sv_query::SelectId;

use crate::ids::{Map, ViewId};
use crate::progress::Span;
use crate::reach::ViewKey;
use crate::routing::Router;
use crate::ticks::{Crossings, ticks};
use crate::views::Delta;

/// When each value flipped in some views that share their flips, and perhaps more. It is a copy, since the view that
/// stands for them all is dropped if its readers go away while the rows are being read.
#[derive(Default)]
pub struct Trail {
    select: SelectId,
    flips: Map<Key, SmallVec<[(Position, Xid); 1]>>,
    /// It takes the place of those if the view is the clock's.
    crossings: Option<Crossings>,
    /// The view to look in, in place of a copy.
    view: Option<(ViewId, Span)>,
}

impl Trail {
    /// It must be made in the step that located the move.
    pub fn of(router: Router<'_>, (path, key): &ViewKey, span: Span) -> Trail {
        let view = router.views.find(router.plan.family(*path), key).expect("the view was just located");
        let mut trail = Trail { select: router.plan.select_of(*path), ..Trail::default() };
        if router.plan.timed_by(*path).is_some() {
            return Trail {
                crossings: Some(Crossings::of(router.plan.outer(), view, ticks(view, span))),
                ..trail
            };
        }
        for Delta { position, xid, value, .. } in view.deltas_in(span).filter(|delta| view.is_flip(delta)) {
            let flips = trail.flips.entry(value.clone()).or_default();
            if flips.last() != Some(&(*position, *xid)) {
                flips.push((*position, *xid));
            }
        }
        trail
    }

    /// One that costs nothing to make, and only [traces](Trail::trace). The view must stand for no other, and be held.
    /// Each of its values must have one kind of row.
    pub fn in_place(router: Router<'_>, (path, key): &ViewKey, span: Span) -> Trail {
        let view = router.views.id_of(router.plan.family(*path), key).expect("the view was just located");
        Trail { select: router.plan.select_of(*path), view: Some((view, span)), ..Trail::default() }
    }

    /// The transactions that flipped any value, some perhaps more than once.
    pub fn transactions(&self) -> impl Iterator<Item = (Position, Xid)> {
        self.flips.values().flatten().copied().chain(self.crossings.iter().flat_map(Crossings::ticks))
    }

    pub fn is_of_ticks(&self) -> bool {
        self.crossings.is_some()
    }

    /// The transactions that may have moved the row.
    pub fn trace(&self, router: Router<'_>, row: &Row) -> Vec<(Position, Xid)> {
        if let Some(crossings) = &self.crossings {
            return crossings.of_row(row).collect();
        }
        let values = values_leading_to(router, self.select, row);
        if let Some((view, span)) = self.view.and_then(|(id, span)| Some((router.views.get(id)?, span))) {
            let held = values.iter().filter_map(|value| view.values.get(value.encoded()));
            let flips = held.flat_map(|supports| supports.total().flips(span));
            return flips.filter_map(|at| Some((at, view.deltas_in(Span::of(at)).next()?.xid))).collect();
        }
        values.iter().filter_map(|value| self.flips.get(value)).flatten().copied().collect()
    }
}

/// The values of `select` that lead to the row.
fn values_leading_to(router: Router<'_>, select: SelectId, row: &Row) -> Vec<Key> {
    let Some(path) = router.plan.path_through(select) else {
        return router.plan.term(select).index.iter().map(|index| index.by.key(row)).collect();
    };
    let outer = values_leading_to(router, router.plan.select_of(path), row);
    let mut keys = Vec::from_iter(
        outer.iter().flat_map(|value| router.holders(path, value)).map(|(_, view)| view.key.clone()),
    );
    keys.sort_unstable();
    keys.dedup();
    keys
}
