//! The writes, and when each is due. The schedule never waits for anything.

use std::collections::VecDeque;
use std::ops::Range;

use serde::Serialize;

use super::crowd::{Crowd, Subscription};
use super::profile::{MEAN_REACH, Profile, SECOND};
use super::random::Random;
use super::state::{Change, Commit, Link, State};
use super::task::Task;
use super::world::{GIANT_TEAM, LARGE_TEAM, World};

/// The exponent of Zipf's law for writes over projects.
pub const SKEW: f64 = 0.67;
/// Ordinary writes run for this long before the measured run, and its storms, begin.
pub const WARM_UP: i64 = 3 * SECOND;
/// Links are put back, and new tasks deleted, after this long, so that the data stays as described.
const UNDONE_AFTER: i64 = 5 * SECOND;

#[derive(Clone, Debug)]
pub enum Write {
    /// A new title, status and priority.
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
    /// What it does to a state, for a source that is not Postgres. `due` becomes `updated_at`.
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
            Write::EditMany(ref ids) => ids.iter().copied().flat_map(task).map(Change::Put).collect(),
            Write::ShareMany { team, ref projects, given } => (projects.iter())
                .flat_map(|&project| Write::Set(Link::Shared { team, project }, given).changes(due, state))
                .collect(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Storm {
    Member(u32),
    Project(u32),
}

impl Storm {
    pub fn of(commit: &Commit) -> Option<Storm> {
        match commit.changes[..] {
            [Change::Set(Link::Member { team: GIANT_TEAM, user }, _)] => Some(Storm::Member(user)),
            [Change::Set(Link::Shared { team: GIANT_TEAM, project }, _)] => Some(Storm::Project(project)),
            _ => None,
        }
    }
}

/// An endless sequence of writes, each with the time at which it is due.
pub struct Traffic<'a> {
    profile: &'a Profile,
    world: &'a World,
    crowd: &'a Crowd,
    random: Random,
    start: i64,
    count: i64,
    next_id: u32,
    /// Deliveries that the profile has asked for so far, less those that the writes should have made.
    deliveries_owed: f64,
    appointments: VecDeque<(i64, Write)>,
    inserted: VecDeque<(i64, u32, u32)>,
    flipped: VecDeque<(i64, Link, bool)>,
}

impl<'a> Traffic<'a> {
    pub fn new(profile: &'a Profile, world: &'a World, crowd: &'a Crowd, start: i64) -> Self {
        Traffic {
            profile,
            world,
            crowd,
            random: Random::new(world.seed, 4),
            start,
            count: 0,
            next_id: world.task_count(),
            deliveries_owed: 0.0,
            appointments: VecDeque::new(),
            inserted: VecDeque::new(),
            flipped: VecDeque::new(),
        }
    }

    /// Plans a second's write to the giant team, and its storm if it has one.
    fn plan_second(&mut self, due: i64) {
        let world = self.world;
        let task = self.task_among(&world.projects.giant_team);
        self.deliveries_owed -= f64::from(self.crowd.reach(world, &task));
        self.appointments.push_back((due + SECOND / 2, Write::Edit(task.id..task.id + 1)));

        let Ok(second) = u32::try_from((due - self.start - WARM_UP).div_euclid(SECOND)) else { return };
        // Each is given, and next time taken away: so half of the storms are on unread groups.
        let turn = |among: &Range<u32>, period: u32| {
            (among.start + second / period / 2 % among.len() as u32, (second / period).is_multiple_of(2))
        };
        let share = |(project, given)| Write::Set(Link::Shared { team: GIANT_TEAM, project }, given);
        let storm = match (second % 10, second % 60) {
            (1, _) => {
                let (user, joins) = turn(&world.users.movers, 10);
                Write::Set(Link::Member { team: GIANT_TEAM, user }, joins)
            }
            (4, _) => share(turn(&world.projects.one_task, 10)),
            (_, 7) => share(turn(&world.projects.hundred_tasks, 60)),
            _ => return,
        };
        self.appointments.push_back((due + SECOND * 3 / 4, storm));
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
            if acceptable(f64::from(self.crowd.reach(self.world, &task))) || attempts == 500 {
                return task;
            }
        }
    }

    /// A task that concerns somebody has a wide audience or a narrow one, whichever keeps the mean.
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
        let reach = self.crowd.reach(self.world, &task);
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
                let count = self.random.within(&(10..51));
                let end = (task.id + count).min(self.world.task_ids(task.project).end);
                Write::Edit(end - count..end)
            }
            _ => Write::Edit(task.id..task.id + 1),
        }
    }

    fn write_link(&mut self, due: i64, concerned: bool) -> Write {
        if let Some((_, link, value)) = self.flipped.pop_front_if(|(undo_at, ..)| *undo_at <= due) {
            return Write::Set(link, value);
        }
        loop {
            let (link, holds) = self.link(concerned);
            if !self.flipped.iter().any(|(_, other, _)| *other == link) {
                self.flipped.push_back((due + UNDONE_AFTER, link, holds));
                return Write::Set(link, !holds);
            }
        }
    }

    /// A link, and whether it held at the start.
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
        let subscription = self.crowd.subscriptions[random.below(self.crowd.subscriptions.len())];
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
        let rate = i64::from(self.profile.commits_per_second);
        let due = self.start + self.count * SECOND / rate;
        if self.count % rate == 0 {
            self.plan_second(due);
        }
        self.count += 1;
        self.deliveries_owed += self.profile.concerned * MEAN_REACH;
        if let Some((_, write)) = self.appointments.pop_front_if(|(at, _)| *at <= due) {
            return Some((due, write));
        }
        let concerned = self.random.chance(self.profile.concerned);
        let is_link = self.random.chance(0.01);
        Some((due, if is_link { self.write_link(due, concerned) } else { self.write_task(due, concerned) }))
    }
}
