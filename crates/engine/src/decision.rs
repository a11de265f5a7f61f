//! The exact decision: what one transaction did to one row of one subscription.

use std::ops::Deref;
use std::sync::Arc;

use sv_model::{Group, Position, Row};
use sv_query::{EvalError, Index, Plan};

use crate::{Probe, Reader, SharedPlan};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert,
    Update,
    Delete,
}

impl Reader<'_> {
    /// The old row is judged by the views just before the transaction and the new row by the views at it,
    /// so a row and its dependency can move together. For a row that was only moved, the two are the same.
    pub fn decide(
        self,
        position: Position,
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> Result<Option<Operation>, EvalError> {
        let was = old.map_or(Ok(false), |row| self.at(position.before()).includes(row))?;
        let is = new.map_or(Ok(false), |row| self.at(position).includes(row))?;
        Ok(match (old.filter(|_| was), new.filter(|_| is)) {
            (None, None) => None,
            (None, Some(_)) => Some(Operation::Insert),
            (Some(_), None) => Some(Operation::Delete),
            (Some(old), Some(new)) => differ(&self.plan.plan, old, new).then_some(Operation::Update),
        })
    }
}

/// Whether a client could tell the rows apart.
fn differ(plan: &Plan, old: &Row, new: &Row) -> bool {
    !old.agrees_with(new, plan.columns.iter().copied())
}

impl Probe<'_> {
    pub fn includes(&self, row: &Row) -> Result<bool, EvalError> {
        self.matches(Plan::OUTER, row)
    }

    /// The groups that hold the subscription's rows. They depend on the query and the position alone.
    pub fn reach(&self) -> Result<Reach, EvalError> {
        let mut groups = Vec::new();
        for path in &self.reader.plan.plan.selects[Plan::OUTER].paths {
            self.any_key(path.keys, &mut |key| {
                groups.push(Group { arrangement: path.index.arrangement, key: key.clone() });
                Ok(false)
            })?;
        }
        Ok(Reach::new(groups))
    }
}

/// Groups of the outer table to read, in order. A row may be in several, and must be decided only once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reach(Arc<[Group]>);

impl Reach {
    pub fn new(mut groups: Vec<Group>) -> Reach {
        groups.sort_unstable();
        groups.dedup();
        Reach(groups.into())
    }

    pub(crate) fn union(self, other: Reach) -> Reach {
        Reach::new([&self[..], &other[..]].concat())
    }

    /// Whether the group at this index, which one of the rows is in, is the first here to hold any of them. Deciding a row
    /// only there needs no memory of what was sent, however many pages the groups take.
    pub fn first_holds<'r>(
        &self,
        plan: &SharedPlan,
        group: u32,
        rows: impl IntoIterator<Item = &'r Row>,
    ) -> bool {
        let earlier = &self[..group as usize];
        let holds = |row: &Row| plan.groups_of(row).any(|group| earlier.binary_search(&group).is_ok());
        earlier.is_empty() || !rows.into_iter().any(holds)
    }
}

impl Deref for Reach {
    type Target = [Group];

    fn deref(&self) -> &[Group] {
        &self.0
    }
}

impl SharedPlan {
    /// The row's group in each arrangement that the outer query may read, perhaps more than once.
    pub fn groups_of(&self, row: &Row) -> impl Iterator<Item = Group> {
        let paths = self.paths(Plan::OUTER).map(|(_, path)| &path.index);
        let terms = self.children(Plan::OUTER).filter_map(|child| self.term(child).index.as_ref());
        paths
            .chain(terms)
            .map(|Index { arrangement, by }| Group { arrangement: *arrangement, key: by.key(row) })
    }
}
