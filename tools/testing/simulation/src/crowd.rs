//! The last part of some seeds: several windows over one team's tasks, on one node.
//!
//! A node indexes the fences of a key's windows only if there are several, and spares them a change only if the key
//! has many more rows than they show. Random queries on a few rows hardly ever have both, so this part has a script.

use std::time::Duration;

use rand::prelude::*;

use crate::predicate::Values;
use crate::query::first_tasks;
use crate::run::Run;
use crate::world::Place;

const TASKS: usize = 0;
const MEMBERS: usize = 1;
/// Ids, teams and users begin here, where no random write reaches.
const FIRST: i64 = 100;
const USERS: i64 = 6;
const TASKS_OF_TEAM: i64 = 40;
/// The last user is in the small team, whose tasks all come before those of the large one.
const SMALL_TEAM: i64 = FIRST;
const LARGE_TEAM: i64 = FIRST + 1;

fn row(id: i64, team: i64, user: i64, rank: i64) -> Values {
    [FIRST + id, team, FIRST + user, rank].map(Some).into()
}

impl Run {
    pub fn crowd(&mut self) -> Option<()> {
        self.world.trace(format_args!("a crowd of windows arrives"));
        let (last_user, last_task) = (USERS - 1, 2 * TASKS_OF_TEAM - 1);
        let task = |id: i64, rank| row(id, SMALL_TEAM + id / TASKS_OF_TEAM, 0, rank);
        let member = |user| row(user, if user == last_user { SMALL_TEAM } else { LARGE_TEAM }, user, 0);
        self.put(TASKS, (0..=last_task).map(|id| task(id, id)), 0)?;
        self.put(MEMBERS, (0..USERS).map(member), 0)?;
        let node = *self.audience.lock().balancer.choose(&mut self.random)?;
        self.audience.lock().balancer = vec![node];
        first_tasks(FIRST..FIRST + USERS).into_iter().for_each(|query| self.add_client(query));
        self.recover()?;

        // The node indexes the large team's windows. One more user joins it, and a task of that team then comes first.
        self.put(TASKS, [task(last_task, last_task + 1)], 100)?;
        self.put(MEMBERS, [row(USERS, LARGE_TEAM, last_user, 0)], 300)?;
        self.put(TASKS, [task(TASKS_OF_TEAM, -1)], 200)?;

        // The windows lose all the rows that they know of. While they wait for the store, the next one changes.
        let stores: Vec<_> = self.running.keys().map(|other| (node, Place::Node(*other))).collect();
        self.world.links.lock().cuts.extend(&stores);
        self.put(TASKS, (TASKS_OF_TEAM..last_task).map(|id| task(id, FIRST + id)), 100)?;
        let wait = self.random.random_range(100..700);
        self.put(TASKS, [task(last_task, last_task + 2)], wait)?;
        self.world.links.lock().cuts.retain(|link| !stores.contains(link));
        self.recover()
    }

    /// Commits the rows, and lets some milliseconds pass.
    fn put(&mut self, table: usize, rows: impl IntoIterator<Item = Values>, wait: u64) -> Option<()> {
        self.world.database.lock().put(table, rows);
        let end = self.world.now() + Duration::from_millis(wait);
        while self.world.now() < end {
            self.step()?;
        }
        Some(())
    }
}
