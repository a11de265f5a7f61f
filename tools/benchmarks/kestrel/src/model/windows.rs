//! The `windows` part of the rough mix: the first 50 of the tasks that a user can see, in an order.

use std::collections::BTreeMap;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::filters::RANGE_STEP;
use super::profile::Profile;
use super::state::{By, Change, Commit, Link, State};
use super::subscribers::Subscription;
use super::task::Task;
use super::world::{LARGE_TEAM, World, spread};

pub const LIMIT: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Order {
    /// Every write to a task brings it to the top.
    Newest,
    DueFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    pub order: Order,
    pub user: u32,
}

impl Order {
    pub fn text(self) -> &'static str {
        match self {
            Order::Newest => "updated_at DESC",
            Order::DueFirst => "due_at",
        }
    }

    /// The primary key breaks ties. They are common, since a transaction gives all its tasks the same time.
    pub fn rank(self, task: &Task) -> (i64, u32) {
        match self {
            Order::Newest => (-task.updated_at, task.id),
            Order::DueFirst => (task.details.expect("the part has due dates").due.into(), task.id),
        }
    }
}

impl Window {
    pub fn all(profile: &Profile, world: &World) -> impl Iterator<Item = Window> {
        let among = |users: &std::ops::Range<u32>, count, order| {
            spread(users.clone(), profile.subscribed(count)).map(move |user| Window { order, user })
        };
        among(&world.users.viewers, 38_000, Order::Newest).chain(among(
            &world.users.large_team,
            2_000,
            Order::DueFirst,
        ))
    }

    fn first(self, mut tasks: Vec<Task>) -> Vec<Task> {
        tasks.sort_unstable_by_key(|task| self.order.rank(task));
        tasks.truncate(LIMIT);
        tasks.shrink_to_fit();
        tasks
    }

    /// The window's rows in order, with no use of earlier answers.
    pub fn evaluate(self, state: &State) -> Vec<Task> {
        let visible = Subscription::Visible(self.user);
        if self.order == Order::Newest || !state.holds(Link::Member { team: LARGE_TEAM, user: self.user }) {
            return self.first(state.evaluate(visible));
        }
        // The large team has millions of tasks, so this scans the index of due dates instead.
        let (mut tasks, mut steps) = (Vec::new(), 0..=state.world.task_count() / RANGE_STEP);
        while tasks.len() < LIMIT
            && let Some(step) = steps.next()
        {
            tasks.extend(state.tasks(By::Due, step).into_iter().filter(|task| state.admits(visible, task)));
        }
        self.first(tasks)
    }
}

/// For each window that a transaction may change, the tasks that it wrote or moved. `None` stands for any task.
pub type Concerned = BTreeMap<Window, Option<Vec<u32>>>;

/// The rows of some windows, as the log is replayed.
#[derive(Default)]
pub struct Windows {
    rows: HashMap<Window, Vec<Task>>,
    /// The windows of the users who have ever been in each team.
    of_team: HashMap<u32, Vec<Window>>,
}

impl Windows {
    pub fn watch(&mut self, state: &State, window: Window) {
        self.rows.insert(window, window.evaluate(state));
        for team in state.teams_of_user.get(window.user) {
            self.of_team.entry(*team).or_default().push(window);
        }
    }

    /// `state` must be the one just before the commit.
    pub fn concerned(&mut self, state: &State, commit: &Commit) -> Concerned {
        let mut concerned = Concerned::new();
        for change in commit.changes.iter().filter(|_| !self.rows.is_empty()) {
            let teams_of = |tasks: [Option<Task>; 2]| {
                tasks
                    .iter()
                    .flatten()
                    .flat_map(|task| state.teams_of_project.get(task.project))
                    .copied()
                    .collect()
            };
            let (teams, ids): (Vec<u32>, Vec<u32>) = match *change {
                Change::Put(task) => (teams_of([state.task(task.id), Some(task)]), vec![task.id]),
                Change::Remove(id) => (teams_of([state.task(id), None]), vec![id]),
                Change::Set(Link::Shared { team, project }, _) => {
                    (vec![team], state.tasks(By::Project, project).iter().map(|task| task.id).collect())
                }
                Change::Set(Link::Member { team, user }, _) => {
                    let own = [Order::Newest, Order::DueFirst].map(|order| Window { order, user });
                    for window in own.into_iter().filter(|window| self.rows.contains_key(window)) {
                        self.of_team.entry(team).or_default().push(window);
                        concerned.insert(window, None);
                    }
                    continue;
                }
                Change::Set(Link::Archived { .. }, _) => continue,
            };
            let windows = teams.iter().filter_map(|team| self.of_team.get(team)).flatten();
            for window in windows.filter(|_| !ids.is_empty()) {
                concerned
                    .entry(*window)
                    .or_insert(Some(Vec::new()))
                    .iter_mut()
                    .for_each(|all| all.extend(&ids));
            }
        }
        concerned
    }

    /// Brings a window to `state`, and returns each task that differs, as the window had it and as it has it now.
    pub fn advance(
        &mut self,
        state: &State,
        window: Window,
        ids: Option<Vec<u32>>,
    ) -> Vec<(Option<Task>, Option<Task>)> {
        let old = self.rows.get_mut(&window).expect("the window is watched");
        let new =
            ids.and_then(|ids| patched(state, window, old, ids)).unwrap_or_else(|| window.evaluate(state));
        if new == *old {
            return Vec::new();
        }
        let old = std::mem::replace(old, new.clone());
        let mut both = BTreeMap::from_iter(old.into_iter().map(|task| (task.id, (Some(task), None))));
        new.into_iter().for_each(|task| both.entry(task.id).or_default().1 = Some(task));
        both.into_values().filter(|(old, new)| old != new).collect()
    }
}

/// A window's rows after a change to some tasks. It is `None` if they may include a row that was beyond the old ones.
fn patched(state: &State, window: Window, old: &[Task], mut ids: Vec<u32>) -> Option<Vec<Task>> {
    ids.sort_unstable();
    ids.dedup();
    let last = old.get(LIMIT - 1).map(|task| window.order.rank(task));
    let changed = ids.iter().filter_map(|id| state.task(*id)).filter(|task| {
        last.is_none_or(|last| window.order.rank(task) <= last)
            && state.admits(Subscription::Window(window), task)
    });
    let unchanged = old.iter().copied().filter(|task| ids.binary_search(&task.id).is_err());
    let rows = window.first(unchanged.chain(changed).collect());
    (last.is_none() || rows.len() == LIMIT).then_some(rows)
}
