//! The database at one position, and the four queries written out by hand.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::filters::{Filter, RANGE_STEP};
use super::lists::{Edited, Lists};
use super::subscribers::Subscription;
use super::task::Task;
use super::windows::Window;
use super::world::{GIANT_TEAM, LARGE_TEAM, ORGANISATION, World};

/// Something that a subquery depends on, and that either holds or does not: a row of `team_members` or of
/// `team_projects`, or a project's `archived` flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Link {
    Member { team: u32, user: u32 },
    Shared { team: u32, project: u32 },
    Archived { project: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Put(Task),
    Remove(u32),
    Set(Link, bool),
}

/// A transaction as the source's log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub position: u64,
    /// The source's own commit time, in microseconds since 1970.
    pub at: i64,
    pub changes: Vec<Change>,
}

/// A column by which tasks can be looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum By {
    Project,
    Assignee,
    Label,
    /// The due date, in multiples of [`RANGE_STEP`].
    Due,
    /// One place in the array of watchers.
    Watcher(u8),
    Customer,
}

impl By {
    const ALL: [By; 7] =
        [By::Project, By::Assignee, By::Label, By::Due, By::Watcher(0), By::Watcher(1), By::Customer];

    /// It is `None` if the task lacks the column.
    fn key(self, task: &Task) -> Option<u32> {
        Some(match self {
            By::Project => task.project,
            By::Assignee => task.assignee,
            By::Label => task.label,
            By::Due => task.details?.due / RANGE_STEP,
            By::Watcher(place) => task.details?.watchers[usize::from(place)],
            By::Customer => task.details?.customer,
        })
    }
}

/// Indexes of the initial tasks by every column but the project. Each range of projects has its own lists, so that
/// several threads can build them.
#[derive(Default)]
pub struct Index(HashMap<By, Vec<Lists>>);

impl Index {
    const STRETCHES: u32 = 4;

    pub fn new(world: &World) -> Index {
        let edge = |stretch: u32| {
            (world.project_count().div_ceil(Self::STRETCHES) * stretch).min(world.project_count())
        };
        let lists = |by: By, keys, stretch| {
            Lists::new(keys, || {
                world
                    .tasks_in(edge(stretch)..edge(stretch + 1))
                    .filter_map(|task| Some((by.key(&task)?, task.id)))
            })
        };
        let mut columns = vec![(By::Assignee, world.users.cold.end), (By::Label, world.labels)];
        if world.has_details {
            // No column has more values than there are steps of due dates.
            columns.extend(By::ALL[3..].iter().map(|by| (*by, world.task_count() / RANGE_STEP + 1)));
        }
        std::thread::scope(|scope| {
            let start = |(by, keys)| {
                (
                    by,
                    Vec::from_iter(
                        (0..Self::STRETCHES).map(|stretch| scope.spawn(move || lists(by, keys, stretch))),
                    ),
                )
            };
            let started: Vec<_> = columns.into_iter().map(start).collect();
            let join = |thread: std::thread::ScopedJoinHandle<Lists>| {
                thread.join().expect("indexing does not panic")
            };
            Index(
                started
                    .into_iter()
                    .map(|(by, threads)| (by, threads.into_iter().map(join).collect()))
                    .collect(),
            )
        })
    }
}

#[derive(Clone)]
pub struct State<'a> {
    pub world: &'a World,
    index: &'a Index,
    written: HashMap<u32, Option<Task>>,
    /// For each value of an indexed column, the tasks that writes have given that value. They may have lost it
    /// since.
    arrived: HashMap<(By, u32), Vec<u32>>,
    archived: HashMap<u32, bool>,
    pub members_of_team: Edited<'a>,
    pub teams_of_user: Edited<'a>,
    pub projects_of_team: Edited<'a>,
    pub teams_of_project: Edited<'a>,
}

impl<'a> State<'a> {
    pub fn new(world: &'a World, index: &'a Index) -> State<'a> {
        State {
            world,
            index,
            written: HashMap::default(),
            arrived: HashMap::default(),
            archived: HashMap::default(),
            members_of_team: Edited::new(&world.members_of_team),
            teams_of_user: Edited::new(&world.teams_of_user),
            projects_of_team: Edited::new(&world.projects_of_team),
            teams_of_project: Edited::new(&world.teams_of_project),
        }
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Put(task) => {
                let old = self.task(task.id);
                for by in By::ALL {
                    if let Some(key) =
                        by.key(&task).filter(|key| old.and_then(|old| by.key(&old)) != Some(*key))
                    {
                        self.arrived.entry((by, key)).or_default().push(task.id);
                    }
                }
                self.written.insert(task.id, Some(task));
            }
            Change::Remove(id) => _ = self.written.insert(id, None),
            Change::Set(link, holds) if self.holds(link) == holds => {}
            Change::Set(Link::Member { team, user }, present) => {
                self.members_of_team.set(team, user, present);
                self.teams_of_user.set(user, team, present);
            }
            Change::Set(Link::Shared { team, project }, present) => {
                self.projects_of_team.set(team, project, present);
                self.teams_of_project.set(project, team, present);
            }
            Change::Set(Link::Archived { project }, archived) => _ = self.archived.insert(project, archived),
        }
    }

    /// Reserves memory for so many writes. Growing a map of millions of tasks would stop the log producer for
    /// half a second.
    pub fn expect_writes(&mut self, count: usize) {
        self.written.reserve(count);
    }

    pub fn task(&self, id: u32) -> Option<Task> {
        self.written.get(&id).copied().unwrap_or_else(|| self.world.task(id))
    }

    pub fn tasks(&self, by: By, key: u32) -> Vec<Task> {
        let listed =
            |stretches: &[Lists]| stretches.iter().flat_map(|lists| lists.get(key)).copied().collect();
        let mut ids: Vec<u32> = match by {
            By::Project => self.world.task_ids(key).collect(),
            _ => self.index.0.get(&by).map(|stretches| listed(stretches)).unwrap_or_default(),
        };
        if let Some(arrived) = self.arrived.get(&(by, key)) {
            ids.extend(arrived);
            ids.sort_unstable();
            ids.dedup();
        }
        ids.into_iter().filter_map(|id| self.task(id)).filter(|task| by.key(task) == Some(key)).collect()
    }

    /// Any one of a project's tasks, without making the others.
    pub fn a_task_of(&self, project: u32) -> Option<Task> {
        let arrived = self.arrived.get(&(By::Project, project)).into_iter().flatten().copied();
        let ids = self.world.task_ids(project).chain(arrived);
        ids.filter_map(|id| self.task(id)).find(|task| task.project == project)
    }

    pub fn holds(&self, link: Link) -> bool {
        match link {
            Link::Member { team, user } => self.teams_of_user.get(user).contains(&team),
            Link::Shared { team, project } => self.teams_of_project.get(project).contains(&team),
            Link::Archived { project } => {
                self.archived.get(&project).copied().unwrap_or_else(|| self.world.archived(project))
            }
        }
    }

    /// Whether a task passes a subscription's filter.
    pub fn admits(&self, subscription: Subscription, task: &Task) -> bool {
        let project = task.project;
        let sees = |user| {
            self.teams_of_user.get(user).iter().any(|&team| self.holds(Link::Shared { team, project }))
        };
        match subscription {
            Subscription::Visible(user) | Subscription::Window(Window { user, .. }) => sees(user),
            Subscription::Assigned(user) => task.assignee == user && sees(user),
            Subscription::InOrganisation(user) => {
                task.assignee == user
                    && self.world.organisation(project) == ORGANISATION
                    && !self.holds(Link::Archived { project })
            }
            Subscription::Labelled(label) => {
                task.label == label && self.holds(Link::Member { team: GIANT_TEAM, user: task.assignee })
            }
            Subscription::Filtered(filter) => filter.admits(task),
            Subscription::FilteredInTeam(filter) => {
                filter.admits(task) && self.holds(Link::Shared { team: LARGE_TEAM, project })
            }
        }
    }

    /// Evaluates a subscription's query on the whole current state, with no use of earlier answers.
    pub fn evaluate(&self, subscription: Subscription) -> Vec<Task> {
        let mut tasks = match subscription {
            Subscription::Visible(user) => {
                let teams = self.teams_of_user.get(user).iter();
                let projects: HashSet<_> = teams.flat_map(|team| self.projects_of_team.get(*team)).collect();
                projects.into_iter().flat_map(|project| self.tasks(By::Project, *project)).collect()
            }
            Subscription::InOrganisation(user) | Subscription::Assigned(user) => {
                self.tasks(By::Assignee, user)
            }
            Subscription::Labelled(label) => self.tasks(By::Label, label),
            Subscription::Window(window) => window.evaluate(self),
            Subscription::Filtered(filter) | Subscription::FilteredInTeam(filter) => match filter {
                Filter::Assignee(user) | Filter::InTenant(user) | Filter::AssigneeOrAdmin(user) => {
                    self.tasks(By::Assignee, user)
                }
                Filter::Due(step) => Filter::steps(step).flat_map(|step| self.tasks(By::Due, step)).collect(),
                Filter::Box(due, _) => {
                    Filter::steps_of_box(due).flat_map(|step| self.tasks(By::Due, step)).collect()
                }
                Filter::Watcher(watcher) | Filter::WatcherAmong(watcher) => {
                    self.tasks(By::Watcher((watcher % 2) as u8), watcher)
                }
                Filter::Customer(customer) | Filter::CustomerField(customer) => {
                    self.tasks(By::Customer, customer)
                }
            },
        };
        tasks.retain(|task| self.admits(subscription, task));
        tasks
    }
}
