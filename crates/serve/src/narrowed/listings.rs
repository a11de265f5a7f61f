//! The groups of the scopes that were listed last. All the queries of a screen ask for the same, when it is opened and on each side
//! of a large move.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_model::{Group, Position};

use crate::shared::Shared;

/// Together these bound the memory, which is not charged, to about a megabyte.
const MOST_LISTINGS: usize = 32;
const MOST_GROUPS: usize = 1 << 15;

/// A position, and the most groups that may be listed there.
type Question = (Position, usize);

struct Listing {
    scope: Weak<Shared>,
    question: Question,
    groups: Option<Vec<Group>>,
}

/// The newest is last. They come with the number of all their groups.
#[derive(Default)]
pub(crate) struct Listings(Mutex<(VecDeque<Listing>, usize)>);

impl Listings {
    /// An earlier answer of [`sv_engine::Engine::groups_at`].
    pub fn find(&self, scope: &Arc<Shared>, question: Question) -> Option<Option<Vec<Group>>> {
        let is_same = |it: &&Listing| it.question == question && it.scope.as_ptr() == Arc::as_ptr(scope);
        self.0.lock().0.iter().rfind(is_same).map(|it| it.groups.clone())
    }

    pub fn keep(&self, scope: &Arc<Shared>, question: Question, groups: Option<Vec<Group>>) {
        let ((all, count), len) =
            (&mut *self.0.lock(), |groups: &Option<Vec<Group>>| groups.as_ref().map_or(0, Vec::len));
        *count += len(&groups);
        all.push_back(Listing { scope: Arc::downgrade(scope), question, groups });
        while all.len() > MOST_LISTINGS || *count > MOST_GROUPS {
            *count -= all.pop_front().map_or(0, |oldest| len(&oldest.groups));
        }
    }
}
