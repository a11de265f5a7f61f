//! Finds a key that a user's colleagues share, so that edges can put them on one node, which then caches their rows for all.
//!
//! A user's *home* is the least value from which their shape reaches its rows: their tenant, or their oldest team. A value
//! that too many users have is passed over, so that no node gets a giant team. Homes decide only where a user is served.
//! See `journal/placing-colleagues.md`.

use std::time::Duration;

use sv_engine::Map;
use tokio::time::Instant;

/// All are forgotten after this long, since users change teams, or once there are this many.
const LIFETIME: Duration = Duration::from_secs(3600);
const MOST_USERS: usize = 1 << 20;
/// A home may have one part in this many of a node's share of the users, and in any case the second number of them.
const PARTS_OF_A_NODE: usize = 8;
const SMALL_HOME: u32 = 16;

/// Those of the users whom edges ask this node about, who are a fair sample of all.
#[derive(Default)]
pub(crate) struct Homes {
    since: Option<Instant>,
    of_users: Map<u64, Option<u64>>,
    /// How many of those users have had each value considered.
    counts: Map<u64, u32>,
}

impl Homes {
    /// It is `None` once for each user, and their home must then be looked for. So a user cannot cause many reads this way.
    pub fn recall(&mut self, user: u64) -> Option<Option<u64>> {
        if self.since.is_none_or(|since| since.elapsed() > LIFETIME)
            || self.counts.len().max(self.of_users.len()) > MOST_USERS
        {
            *self = Homes { since: Some(Instant::now()), ..Homes::default() };
        }
        self.of_users.get(&user).copied().or_else(|| self.of_users.insert(user, None))
    }

    /// The values must be in order.
    pub fn settle(&mut self, user: u64, mut values: impl Iterator<Item = u64>, nodes: usize) -> Option<u64> {
        let most = SMALL_HOME.max((self.of_users.len() / (PARTS_OF_A_NODE * nodes.max(1))) as u32);
        let home = values
            .find(|value| *self.counts.entry(*value).and_modify(|count| *count += 1).or_insert(1) <= most);
        self.of_users.insert(user, home);
        home
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_giant_team_is_home_to_few_and_its_other_members_go_by_their_next_team() {
        let mut homes = Homes::default();
        let mut home_of = |user| {
            assert_eq!(homes.recall(user), None);
            let home = homes.settle(user, [0, 1 + user / 10].into_iter(), 3);
            assert_eq!(homes.recall(user), Some(home));
            home
        };
        assert!((0..16).all(|user| home_of(user) == Some(0)));
        assert!((16..10_000).all(|user| home_of(user) == Some(1 + user / 10)));
    }
}
