//! Keeps the members of large teams from having lenses.
//!
//! Every lens tests each row that its user may see, and crosses each gap alone. So a transaction costs its rows times the members
//! who hear of them. Subscriptions of their own share that work, but it is too late to change to those when the transaction
//! comes, since they would have to catch up across it. A scope is therefore weighed beforehand: when it is first used, when its
//! clients have doubled, at each gap, and every so often. `journal/large-teams.md` has the measurements.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_engine::{Input, Span, TICK};
use sv_query::Digest;
use tokio::time::sleep;

use super::Host;
use crate::shared::Shared;

/// The reason for which a lens of a crowded scope gives up.
pub(crate) const LARGE_TEAM: &str = "large_team";
/// Queries that are not on channels are taken to be so many to a user.
const QUERIES_PER_USER: usize = 16;

#[derive(Default)]
pub(crate) struct Teams {
    /// The scopes in the order in which they are next weighed, with their names.
    to_weigh: Mutex<VecDeque<(Weak<Shared>, Digest)>>,
    /// The scopes that end as soon as they have no client, since they would go on hearing of every row while they lingered.
    unwanted: Mutex<Vec<Weak<Shared>>>,
}

impl Teams {
    pub fn end_when_unused(&self, scope: &Arc<Shared>) {
        self.unwanted.lock().push(Arc::downgrade(scope));
    }
}

fn users_of(scope: &Shared) -> usize {
    scope.channels.lock().len().max(scope.clients.load(Relaxed) / QUERIES_PER_USER).max(1)
}

impl Host {
    /// Whether a scope is of a large team. It is weighed only if it is new, or its users have doubled.
    pub fn is_large_team(&self, scope: &Arc<Shared>, name: Digest) -> bool {
        match users_of(scope) >= 2 * scope.team.weighed_with.load(Relaxed) as usize {
            true => self.weigh(scope, name, None),
            false => scope.team.is_large(),
        }
    }

    /// The same by its rows during a span, or now.
    pub fn weigh(&self, scope: &Arc<Shared>, name: Digest, span: Option<Span>) -> bool {
        if scope.team.is_large() {
            return true;
        }
        let users = users_of(scope);
        let Some(is_large) = self.repeats_many_rows(scope, users, span) else { return false };
        if scope.team.weighed_with.swap(users.try_into().unwrap_or(u32::MAX), Relaxed) == 0 {
            self.teams.to_weigh.lock().push_back((Arc::downgrade(scope), name));
        }
        if self.node.config.tuning.repeated_rows.count(is_large) {
            scope.team.is_large.store(true, Relaxed);
            self.audiences.note_large(name, LARGE_TEAM);
            self.teams.end_when_unused(scope);
        }
        is_large
    }

    /// It counts how often the scope's rows would be tested for a second user or a later one, if all were written.
    fn repeats_many_rows(&self, scope: &Shared, users: usize, span: Option<Span>) -> Option<bool> {
        let (cache, state) = (self.node.gateway.rows(), self.node.state.read());
        scope.is_open().ok()?;
        let (now, mean) = (state.engine.mark().frontier(), scope.plan.expected_group_rows().unwrap_or(1));
        let of_group = |group, readers: usize| match readers.saturating_mul(users) - 1 {
            0 => 0,
            others => others.saturating_mul(cache.size_of(&group).unwrap_or(mean as usize)),
        };
        let span = span.unwrap_or(Span { after: now, through: now });
        state.engine.audience_exceeds(scope.id, (span, self.node.config.tuning.repeated_rows.get()), of_group)
    }

    fn weigh_next(&self) {
        let count = self.teams.to_weigh.lock().len().div_ceil(self.node.config.tuning.sweep.ticks() as usize);
        for _ in 0..count {
            let Some((scope, name)) = self.teams.to_weigh.lock().pop_front() else { return };
            if scope.upgrade().is_some_and(|it| it.is_open().is_ok() && !self.weigh(&it, name, None)) {
                self.teams.to_weigh.lock().push_back((scope, name));
            }
        }
    }

    fn end_unused(&self) {
        let mut unwanted = self.teams.unwanted.lock();
        unwanted.retain(|scope| scope.upgrade().is_some_and(|it| it.is_open().is_ok()));
        let is_unused = |scope: &Arc<Shared>| scope.clients.load(Relaxed) == 0;
        for scope in unwanted.iter().filter_map(Weak::upgrade).filter(is_unused) {
            self.node.errands.push(Box::new(move |state| {
                if scope.is_open().is_ok() && is_unused(&scope) {
                    state.step(Input::Unsubscribe(scope.id));
                }
            }));
        }
    }
}

/// Teams gain members and rows while their queries are open.
pub(crate) async fn watch_teams(host: Weak<Host>) -> Infallible {
    loop {
        sleep(TICK).await;
        if let Some(host) = host.upgrade() {
            host.weigh_next();
            host.end_unused();
        }
    }
}
