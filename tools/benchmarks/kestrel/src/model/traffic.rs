//! The writes, and when each is due. The schedule never waits for anything.

use std::collections::{BTreeSet, VecDeque};
use std::iter::Cycle;
use std::ops::Range;

use serde::Serialize;

use super::filters::Details;
use super::profile::{MEAN_REACH, Profile, SECOND};
use super::random::Random;
use super::state::{Change, Commit, Link, State};
use super::subscribers::{Subscribers, Subscription};
use super::task::Task;
use super::world::{GIANT_TEAM, LARGE_TEAM, World};

/// The exponent of Zipf's law for writes over projects.
pub const SKEW: f64 = 0.67;
/// Ordinary writes run for this long before the measured run, and its storms, begin.
pub const WARM_UP: i64 = 3 * SECOND;
/// Links are put back, and new tasks deleted, after this long, so that the data stays as described.
const UNDONE_AFTER: i64 = 5 * SECOND;
/// The share of commits that change a membership or a project, in the standard mix and with `dependencies`.
const LINK_SHARE: f64 = 0.01;
pub const ROUGH_LINK_SHARE: f64 = 0.1;
/// The most tasks that a transaction edits without being a storm.
const MOST_ORDINARY_EDITS: u32 = 50;

#[derive(Clone, Debug)]
pub enum Write {
    /// Gives these tasks a new title, status and priority.
    Edit(Range<u32>),
    Reassign {
        id: u32,
        assignee: u32,
    },
    Move {
        id: u32,
        project: u32,
    },
    Insert(Task),
    Delete(u32),
    Set(Link, bool),
    /// Gives one of the columns of the `filters` part, numbered from zero, the value that it has in `details`.
    Detail {
        id: u32,
        column: usize,
        details: Details,
    },
    /// Like [`Write::Edit`], for tasks that are not neighbours.
    EditMany(Vec<u32>),
    /// Gives projects to a team, or takes them away.
    ShareMany {
        team: u32,
        projects: Vec<u32>,
        given: bool,
    },
}

impl Write {
    /// Whether it takes Postgres long enough to hold up other writes on the same connection.
    pub fn is_large(&self) -> bool {
        matches!(self, Write::EditMany(_) | Write::ShareMany { .. })
    }

    /// The changes that this write makes to a state, for a source that is not Postgres. `due` becomes the
    /// tasks' `updated_at`.
    pub fn changes(&self, due: i64, state: &State) -> Vec<Change> {
        let task = |id: u32| state.task(id).map(|task| Task { updated_at: due, ..task }).into_iter();
        match *self {
            Write::Edit(ref ids) => ids.clone().flat_map(task).map(Change::Put).collect(),
            Write::Reassign { id, assignee } => {
                task(id).map(|t| Change::Put(Task { assignee, ..t })).collect()
            }
            Write::Move { id, project } => task(id).map(|t| Change::Put(Task { project, ..t })).collect(),
            Write::Insert(task) => vec![Change::Put(task)],
            Write::Delete(id) => task(id).map(|_| Change::Remove(id)).collect(),
            Write::Set(link, value) if state.holds(link) == value => vec![],
            Write::Set(link, value) => vec![Change::Set(link, value)],
            Write::Detail { id, column, details } => {
                let changed = |task: Task| task.details.map(|old| old.with_column(column, details));
                task(id).map(|task| Change::Put(Task { details: changed(task), ..task })).collect()
            }
            Write::EditMany(ref ids) => ids.iter().copied().flat_map(task).map(Change::Put).collect(),
            Write::ShareMany { team, ref projects, given } => (projects.iter())
                .flat_map(|&project| Write::Set(Link::Shared { team, project }, given).changes(due, state))
                .collect(),
        }
    }
}

/// A transaction that is timed by its last client, and not among the ordinary changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Storm {
    /// A user joins or leaves the giant team.
    Member(u32),
    /// The giant team gains or loses a project.
    Project(u32),
    /// The large team gains or loses the block of projects that begins with this one.
    Block(u32),
    /// Tasks from all over the table are edited.
    Batch,
}

impl Storm {
    pub fn of(commit: &Commit) -> Option<Storm> {
        match commit.changes[..] {
            [Change::Set(Link::Member { team: GIANT_TEAM, user }, _)] => Some(Storm::Member(user)),
            [Change::Set(Link::Shared { team: GIANT_TEAM, project }, _)] => Some(Storm::Project(project)),
            [Change::Set(Link::Shared { team: LARGE_TEAM, .. }, _), _, ..] => {
                let project = |change: &Change| match change {
                    Change::Set(Link::Shared { project, .. }, _) => Some(*project),
                    _ => None,
                };
                commit.changes.iter().filter_map(project).min().map(Storm::Block)
            }
            [Change::Put(_), ..] if commit.changes.len() > MOST_ORDINARY_EDITS as usize => Some(Storm::Batch),
            _ => None,
        }
    }

    /// Which storm is due in a second of the measured run. Each gives a group that nobody has read, and the
    /// next of its kind takes that group back, so the second value says whether this one gives.
    pub fn due(second: u32, profile: &Profile, world: &World) -> Option<(Storm, bool)> {
        let turn = |count: usize, period: u32| (second / period / 2) as usize % count;
        let among = |range: &Range<u32>, period| range.start + turn(range.len(), period) as u32;
        let blocks = &world.projects.blocks;
        let (storm, period) = match (second % 10, second % 60) {
            (1, _) => (Storm::Member(among(&world.users.movers, 10)), 10),
            (4, _) => (Storm::Project(among(&world.projects.one_task, 10)), 10),
            (_, 7) => (Storm::Project(among(&world.projects.hundred_tasks, 60)), 60),
            (6, _) if profile.mix.dependencies => (Storm::Block(blocks[turn(blocks.len(), 10)].start), 10),
            (9, _) if profile.mix.batches => (Storm::Batch, 10),
            _ => return None,
        };
        Some((storm, (second / period).is_multiple_of(2)))
    }
}

/// An endless sequence of writes, each with the time at which it is due.
pub struct Traffic<'a> {
    profile: &'a Profile,
    world: &'a World,
    subscribers: &'a Subscribers,
    random: Random,
    start: i64,
    /// The whole seconds since `start`, and the writes so far in this one.
    second: i64,
    count: i64,
    next_id: u32,
    /// Deliveries that the profile has asked for so far, less those that the writes should have made.
    deliveries_owed: f64,
    appointments: VecDeque<(i64, Write)>,
    inserted: VecDeque<(i64, u32, u32)>,
    flipped: VecDeque<(i64, Link, bool)>,
    /// Like `flipped`, for the links of projects with no tasks.
    flipped_empty: VecDeque<(i64, Link, bool)>,
    /// The projects with no tasks are used in turn, so most values that enter a view are new to the engine.
    empty: Cycle<Range<u32>>,
    empty_in_organisation: Cycle<Range<u32>>,
}

impl<'a> Traffic<'a> {
    pub fn new(profile: &'a Profile, world: &'a World, subscribers: &'a Subscribers, start: i64) -> Self {
        Traffic {
            profile,
            world,
            subscribers,
            random: Random::new(world.seed, 4),
            start,
            second: 0,
            count: 0,
            next_id: world.task_count(),
            deliveries_owed: 0.0,
            appointments: VecDeque::new(),
            inserted: VecDeque::new(),
            flipped: VecDeque::new(),
            flipped_empty: VecDeque::new(),
            empty: world.projects.empty.clone().cycle(),
            empty_in_organisation: world.projects.empty_in_organisation.clone().cycle(),
        }
    }

    /// Plans a second's write to the giant team, and its storm if it has one.
    fn plan_second(&mut self, due: i64) {
        let world = self.world;
        let task = self.task_among(&world.projects.giant_team);
        self.deliveries_owed -= f64::from(self.subscribers.reach(world, &task));
        self.appointments.push_back((due + SECOND / 2, Write::Edit(task.id..task.id + 1)));

        let Ok(second) = u32::try_from((due - self.start - self.profile.lead_in()).div_euclid(SECOND)) else {
            return;
        };
        let Some((storm, gives)) = Storm::due(second, self.profile, world) else { return };
        let write = match storm {
            Storm::Member(user) => Write::Set(Link::Member { team: GIANT_TEAM, user }, gives),
            Storm::Project(project) => Write::Set(Link::Shared { team: GIANT_TEAM, project }, gives),
            Storm::Block(first) => {
                Write::ShareMany { team: LARGE_TEAM, projects: world.block(first).collect(), given: gives }
            }
            Storm::Batch => {
                // A small profile edits enough tasks for the batch to reach somebody.
                let (count, all) =
                    (self.profile.viewed(5_000).max(200) as usize, 0..world.active_task_count());
                let mut ids = BTreeSet::new();
                while ids.len() < count {
                    ids.insert(self.random.within(&all));
                }
                Write::EditMany(ids.into_iter().collect())
            }
        };
        self.appointments.push_back((due + SECOND * 3 / 4, write));
    }

    fn task_among(&mut self, projects: &Range<u32>) -> Task {
        let project = self.random.popular(projects, SKEW);
        self.world.task_in(project, self.random.within(&self.world.task_ids(project)))
    }

    /// Draws from each kind of subscription's data until a task's reach is acceptable.
    fn task_reaching(&mut self, acceptable: impl Fn(f64) -> bool, cold_percent: usize) -> Task {
        let projects = &self.world.projects;
        let mut attempts = 0;
        loop {
            let among = match self.random.below(100) {
                roll if roll < cold_percent => &projects.cold,
                roll => [&projects.viewers, &projects.large_team, &projects.organisation][roll % 3],
            };
            let task = self.task_among(among);
            attempts += 1;
            if acceptable(f64::from(self.subscribers.reach(self.world, &task))) || attempts == 500 {
                return task;
            }
        }
    }

    /// Draws a task to write. If it is to concern somebody, it has many readers or few, whichever brings the
    /// mean back to [`MEAN_REACH`].
    fn task(&mut self, concerned: bool) -> Task {
        match (concerned, self.deliveries_owed > 0.0) {
            (false, _) => self.task_reaching(|reach| reach == 0.0, 80),
            (true, true) => self.task_reaching(|reach| reach >= MEAN_REACH, 0),
            (true, false) => self.task_reaching(|reach| reach > 0.0 && reach < MEAN_REACH, 25),
        }
    }

    fn write_task(&mut self, due: i64, concerned: bool) -> Write {
        let roll = self.random.below(1_000);
        if roll < 30
            && let Some((_, id, reach)) = self.inserted.pop_front_if(|(undo_at, ..)| *undo_at <= due)
        {
            self.deliveries_owed -= f64::from(reach);
            return Write::Delete(id);
        }
        let task = self.task(concerned);
        let reach = self.subscribers.reach(self.world, &task);
        self.deliveries_owed -= f64::from(reach);
        match roll {
            30..60 => {
                self.next_id += 1;
                self.inserted.push_back((due + UNDONE_AFTER, self.next_id, reach));
                Write::Insert(Task { id: self.next_id, updated_at: due, ..task })
            }
            60..80 => {
                let neighbour = self.random.within(&self.world.task_ids(task.project));
                Write::Reassign {
                    id: task.id,
                    assignee: self.world.task_in(task.project, neighbour).assignee,
                }
            }
            80..100 => Write::Move { id: task.id, project: self.task(concerned).project },
            100..105 => {
                let count = self.random.within(&(10..MOST_ORDINARY_EDITS + 1));
                let end = (task.id + count).min(self.world.task_ids(task.project).end);
                Write::Edit(end - count..end)
            }
            105..155 if self.world.has_details => {
                let details = Details::draw(&mut self.random, self.world.active_task_count());
                Write::Detail { id: task.id, column: self.random.below(4), details }
            }
            _ => Write::Edit(task.id..task.id + 1),
        }
    }

    /// Puts a link back if one is due, and otherwise flips one that `draw` offers.
    fn write_link(&mut self, due: i64, draw: impl Fn(&mut Self) -> (Link, bool)) -> Write {
        if let Some((_, link, value)) = self.flipped.pop_front_if(|(undo_at, ..)| *undo_at <= due) {
            return Write::Set(link, value);
        }
        loop {
            let (link, holds) = draw(self);
            if !self.flipped.iter().any(|(_, other, _)| *other == link) {
                self.flipped.push_back((due + UNDONE_AFTER, link, holds));
                return Write::Set(link, !holds);
            }
        }
    }

    /// One of the commits that `dependencies` adds. Five in nine are on the two big views, which makes half of
    /// all the changes to links, and nine in ten are about a project with no tasks.
    fn write_dependency(&mut self, due: i64, concerned: bool) -> Write {
        let on_big_view = self.random.chance(5.0 / 9.0);
        match (self.random.chance(0.9), on_big_view) {
            (true, _) => self.write_empty_link(due, on_big_view, concerned),
            (false, true) => self.write_link(due, Self::link_on_big_view),
            (false, false) => self.write_link(due, |traffic| traffic.link(concerned)),
        }
    }

    fn write_empty_link(&mut self, due: i64, on_big_view: bool, concerned: bool) -> Write {
        // Only every other write may put a link back, so that new values arrive at a steady rate.
        if self.random.chance(0.5)
            && let Some((_, link, value)) = self.flipped_empty.pop_front_if(|(undo_at, ..)| *undo_at <= due)
        {
            return Write::Set(link, value);
        }
        let next = |projects: &mut Cycle<Range<u32>>| projects.next().expect("the mix has empty projects");
        let projects = &self.world.projects;
        let (link, holds) = if !on_big_view {
            let owned = self.random.within(if concerned { &projects.viewers } else { &projects.cold });
            (Link::Shared { team: self.world.owner(owned), project: next(&mut self.empty) }, false)
        } else if self.random.chance(0.5) {
            (Link::Shared { team: LARGE_TEAM, project: next(&mut self.empty) }, false)
        } else {
            (Link::Archived { project: next(&mut self.empty_in_organisation) }, true)
        };
        self.flipped_empty.push_back((due + UNDONE_AFTER, link, holds));
        Write::Set(link, !holds)
    }

    /// A link that puts a project with tasks in one of the two big views, and whether it held at the start.
    fn link_on_big_view(&mut self) -> (Link, bool) {
        let projects = &self.world.projects;
        if self.random.chance(0.5) {
            return (
                Link::Shared { team: LARGE_TEAM, project: self.random.within(&projects.large_team) },
                true,
            );
        }
        let project = self.random.within(&projects.organisation);
        (Link::Archived { project }, self.world.archived(project))
    }

    /// Draws a link to change, and says whether it held at the start.
    fn link(&mut self, concerned: bool) -> (Link, bool) {
        let (world, random) = (self.world, &mut self.random);
        let (users, projects, archivable) = if concerned {
            (&world.users.viewers, &world.projects.viewers, &world.projects.organisation)
        } else {
            (&world.users.cold, &world.projects.cold, &world.projects.cold)
        };
        let team = world.owner(random.within(projects));
        let member =
            |team, user| (Link::Member { team, user }, world.teams_of_user.get(user).contains(&team));
        let shared = |team, project| (Link::Shared { team, project }, world.owner(project) == team);
        let subscription = self.subscribers.subscriptions[random.below(self.subscribers.subscriptions.len())];
        match (random.below(10), subscription) {
            (0..2, Subscription::Assigned(user)) if concerned => member(LARGE_TEAM, user),
            (2, _) if concerned => shared(LARGE_TEAM, random.within(&world.projects.large_team)),
            (0..5, _) => member(team, random.within(users)),
            (5..8, _) => shared(team, random.within(projects)),
            _ => {
                let project = random.within(archivable);
                (Link::Archived { project }, world.archived(project))
            }
        }
    }
}

impl Iterator for Traffic<'_> {
    type Item = (i64, Write);

    fn next(&mut self) -> Option<(i64, Write)> {
        let profile = self.profile;
        let (phase, measured) =
            (profile.phase_at(self.second as u32), u32::try_from(self.second - profile.lead_in() / SECOND));
        let usual =
            (measured.map_or(profile.commits_per_second, |it| profile.commits_in(it)), profile.concerned);
        let (rate, share) = phase.map_or(usual, |phase| phase.writes(profile));
        if rate == 0 && phase.is_none() {
            self.second += 1;
            return self.next();
        }
        let rate = i64::from(rate);
        let due = self.start + self.second * SECOND + self.count * SECOND / rate;
        if self.count == 0 && phase.is_none() {
            self.plan_second(due);
        }
        self.count = (self.count + 1) % rate;
        self.second += i64::from(self.count == 0);
        self.deliveries_owed += share * MEAN_REACH;
        if let Some((_, write)) = self.appointments.pop_front_if(|(at, _)| *at <= due) {
            return Some((due, write));
        }
        let concerned = self.random.chance(share);
        let write = match self.random.unit() {
            _ if phase.is_some() => self.write_task(due, concerned),
            ..LINK_SHARE => self.write_link(due, |traffic| traffic.link(concerned)),
            ..ROUGH_LINK_SHARE if self.profile.mix.dependencies => self.write_dependency(due, concerned),
            _ => self.write_task(due, concerned),
        };
        Some((due, write))
    }
}
