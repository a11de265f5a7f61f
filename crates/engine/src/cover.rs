//! The forward walk: from a subscription's constants to every view that it reaches.
//!
//! A probe finds views by the values that they hold, so it cannot notice one that is not loaded. A
//! subscription is therefore *covered* from a position before it reads: every view that it reaches, then
//! or later, is loaded back to there. The walk ignores filters that have parameters, as routing does.

use sv_model::{Group, Key, Position};
use sv_query::{Keys, Params, Plan, SelectId};

use crate::view::View;
use crate::{PathId, Reach, Reader, SharedPlan, Touch, ViewId, Views};

/// What to read from the store before a view covers a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Missing {
    Rows { at: Position },
    Changes { through: Position },
}

/// The views that a subscription reaches, by select.
pub struct Cover {
    from: Position,
    /// It says nothing of values that enter later.
    pub upper: Position,
    views: Vec<Vec<ViewId>>,
}

impl Views {
    /// Begins the views that are missing, and lists those that need a read. Once they have had it the walk
    /// can go a level further. It must not be called in the middle of a transaction.
    pub fn cover(
        &mut self,
        plan: &SharedPlan,
        params: &Params,
        from: Position,
    ) -> Result<Cover, Vec<(Missing, Group, ViewId)>> {
        let mut cover = Cover { from, upper: self.upper, views: vec![Vec::new(); plan.plan.selects.len()] };
        let mut missing = Vec::new();
        for select in (1..cover.views.len()).rev() {
            for (id, path) in plan.paths(select) {
                for key in cover.keys(self, params, path.keys) {
                    let view_id = self.begin(plan, id, key);
                    let view = &self.views[view_id];
                    let need = match view.loaded {
                        false => Missing::Rows { at: view.began },
                        true if view.since > from => Missing::Changes { through: view.since },
                        true => {
                            cover.views[select].push(view_id);
                            continue;
                        }
                    };
                    missing.push((need, self.families[view.family].group(&view.key), view_id));
                }
            }
        }
        if missing.is_empty() { Ok(cover) } else { Err(missing) }
    }

    fn begin(&mut self, plan: &SharedPlan, path: PathId, key: Key) -> ViewId {
        let family = plan.family(path);
        *self.families[family].views.entry(key).or_insert_with_key(|key| {
            let view = View::new(family, key.clone(), self.upper);
            self.value_bytes += view.bytes;
            let id = self.views.insert(view);
            self.rota.push_back(id);
            id
        })
    }

    /// Whether those who reach a touched value are still covered.
    pub fn still_covers(&self, plan: &SharedPlan, touch: &Touch) -> bool {
        self.covers_behind(plan, touch.select, &touch.value, touch.position.before())
    }

    fn covers_behind(&self, plan: &SharedPlan, select: SelectId, value: &Key, from: Position) -> bool {
        let Some(path) = plan.path_through(select).filter(|_| !value.has_null()) else { return true };
        self.view(plan.family(path), value).is_some_and(|view| {
            view.covers(from)
                && (plan.path_through(path.select).is_none()
                    || view.keys_since(from).all(|value| self.covers_behind(plan, path.select, value, from)))
        })
    }
}

impl Cover {
    fn reached<'a>(&'a self, views: &'a Views, select: SelectId) -> impl Iterator<Item = &'a View> {
        self.views[select].iter().filter_map(|id| views.views.get(*id))
    }

    fn keys(&self, views: &Views, params: &Params, keys: Keys) -> Vec<Key> {
        match keys {
            Keys::Constant(constant) => params.keys(constant).to_vec(),
            Keys::Values(child) => {
                let mut keys: Vec<Key> =
                    self.reached(views, child).flat_map(|view| view.keys_since(self.from)).cloned().collect();
                keys.sort_unstable();
                keys.dedup();
                keys
            }
        }
    }

    /// Every group that may hold a row of the subscription's, at any covered position.
    pub fn reach(&self, reader: Reader<'_>) -> Reach {
        let groups = reader.plan.paths(Plan::OUTER).flat_map(|(_, path)| {
            let keys = self.keys(reader.views, reader.params, path.keys);
            keys.into_iter().map(|key| Group { arrangement: path.index.arrangement, key })
        });
        Reach::new(groups.collect())
    }

    /// What happened to the subscription's views up to `through`, a view at a time.
    pub fn touches<'a>(&'a self, reader: Reader<'a>, through: Position) -> impl Iterator<Item = Touch> + 'a {
        let of_view = move |select, view: &'a View| {
            let after = |position| view.touches.partition_point(|(at, ..)| *at <= position);
            let range = view.touches.range(after(self.from)..after(through.max(self.from)));
            range.cloned().map(move |(position, xid, value)| Touch { position, xid, select, value })
        };
        (1..self.views.len()).flat_map(move |select| {
            self.reached(reader.views, select).flat_map(move |view| of_view(select, view))
        })
    }
}
