//! From the values that a transaction touched to the groups whose rows it may have moved.

use sv_model::{ArrangementId, Group, Key, Position};
use sv_query::{EvalError, Plan, SelectId, Subqueries};

use crate::{Reach, Reader, SharedPlan, Touch, Views};

/// Beyond this many values, a subscription that has groups of its own reads those instead: one user's
/// tasks are fewer than those of a team's 50,000 projects, and are already held.
const FEW_VALUES: usize = 8;

impl Reader<'_> {
    /// The groups of every row that the transaction moved without changing it. `touches` are all of one
    /// transaction.
    pub fn moves(self, position: Position, touches: &[Touch]) -> Result<Reach, EvalError> {
        let mut groups = Vec::new();
        for child in self.plan.children(Plan::OUTER) {
            let limit = if self.plan.has_own_groups() { FEW_VALUES } else { usize::MAX };
            match (self.flips(child, position, touches, limit)?, &self.plan.term(child).index) {
                (Some(values), _) if values.is_empty() => {}
                (Some(values), Some(index)) => {
                    groups
                        .extend(values.into_iter().map(|key| Group { arrangement: index.arrangement, key }));
                }
                _ => return Ok(self.at(position.before()).reach()?.union(self.at(position).reach()?)),
            }
        }
        Ok(Reach::new(groups))
    }

    /// Whether the touched value entered or left its subquery, for this subscription.
    pub fn flipped(self, touch: &Touch) -> Result<bool, EvalError> {
        self.differs(touch.position, |probe| probe.contains(touch.select, &touch.value))
    }

    fn differs(
        self,
        position: Position,
        test: impl Fn(crate::Probe<'_>) -> Result<bool, EvalError>,
    ) -> Result<bool, EvalError> {
        Ok(test(self.at(position.before()))? != test(self.at(position))?)
    }

    /// The left sides for which the term of `select` may have changed. `None` means any at all, or more
    /// than `limit`.
    fn flips(
        self,
        select: SelectId,
        position: Position,
        touches: &[Touch],
        limit: usize,
    ) -> Result<Option<Vec<Key>>, EvalError> {
        let Some(mut suspects) = self.suspects(select, position, touches, limit)? else { return Ok(None) };
        suspects.sort_unstable();
        suspects.dedup();
        let mut flips = Vec::new();
        for value in suspects {
            if self.differs(position, |probe| probe.contains(select, &value))? {
                flips.push(value);
            }
        }
        if self.plan.term(select).positive {
            flips.retain(|value| !value.has_null());
        } else if !flips.is_empty() {
            // Where unknown differs from false, a value matters beyond its own group: if it is NULL, if it
            // is the only one (`NULL NOT IN` nothing is true), or if it has several columns, since
            // `(1, NULL)` is unknown against `(1, 5)`.
            let several_columns = self.plan.plan.selects[select].output.0.len() > 1;
            if several_columns
                || flips.iter().any(Key::has_null)
                || self.differs(position, |probe| probe.any(select, &mut |_| true))?
            {
                return Ok(None);
            }
        }
        Ok(Some(flips))
    }

    /// The values that may have flipped: those touched, and those behind a flip further in.
    fn suspects(
        self,
        select: SelectId,
        position: Position,
        touches: &[Touch],
        limit: usize,
    ) -> Result<Option<Vec<Key>>, EvalError> {
        let mut suspects: Vec<Key> =
            touches.iter().filter(|touch| touch.select == select).map(|touch| touch.value.clone()).collect();
        for child in self.plan.children(select) {
            match (self.flips(child, position, touches, usize::MAX)?, self.plan.path_through(child)) {
                (Some(keys), _) if keys.is_empty() => {}
                (Some(keys), Some(path)) => {
                    for key in &keys {
                        let values = self.view(path, key, position.before())?.values_since(position.before());
                        suspects.extend(values.take(limit.saturating_add(1)).cloned());
                    }
                }
                _ => {
                    for at in [position.before(), position] {
                        self.at(at).any(select, &mut |value| {
                            suspects.push(value.clone());
                            suspects.len() > limit
                        })?;
                    }
                }
            }
        }
        Ok((suspects.len() <= limit).then_some(suspects))
    }
}

impl SharedPlan {
    /// The one group whose rows the touch can move, if the plan alone says which.
    pub fn group_behind(&self, touch: &Touch) -> Option<Group> {
        Some(Group { arrangement: self.moved_by(touch.select)?, key: touch.value.clone() })
    }

    /// The arrangement whose groups enter and leave with this select's values, and no other rows do.
    fn moved_by(&self, select: SelectId) -> Option<ArrangementId> {
        let term = Some(self.term(select)).filter(|term| term.parent == Plan::OUTER && term.positive)?;
        Some(term.index.as_ref()?.arrangement)
    }
}

impl Views {
    /// The groups that a touch could move for *any* subscription of the plan, if they are at most `limit`.
    /// Routing their rows then finds the few subscriptions that the touch concerns.
    pub fn spread(&self, plan: &SharedPlan, touch: &Touch, limit: usize) -> Option<Reach> {
        let (mut select, mut values) = (touch.select, vec![touch.value.clone()]);
        values.retain(|value| !value.has_null());
        while let Some(path) = plan.path_through(select) {
            let mut next = Vec::new();
            for key in &values {
                let view = self.view(plan.family(path), key)?;
                next.extend(view.keys_since(touch.position.before()).take(limit + 1).cloned());
                if next.len() > limit {
                    return None;
                }
            }
            (select, values) = (path.select, next);
        }
        let arrangement = plan.moved_by(select)?;
        Some(Reach::new(values.into_iter().map(|key| Group { arrangement, key }).collect()))
    }
}
