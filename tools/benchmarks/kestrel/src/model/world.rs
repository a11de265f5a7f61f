//! The database before the first write. Teams and projects are kept in memory. There are too many tasks for
//! that, so each is computed from its id.

use std::ops::Range;

use super::filters::Details;
use super::lists::Lists;
use super::maintenance::{BACKFILLED_TASKS, TASKS_PER_PROJECT, out_of_reach};
use super::profile::{Profile, SECOND};
use super::random::Random;
use super::task::Task;

pub const GIANT_TEAM: u32 = 0;
pub const LARGE_TEAM: u32 = 1;
/// A team with no members, which owns the projects of [`ORGANISATION`].
const ORGANISATION_TEAM: u32 = 2;
/// A team with no members, which owns the projects that storms move, so nobody has read them before.
const RESERVE_TEAM: u32 = 3;
pub const ORGANISATION: u32 = 1;
/// How many storms of each kind can happen on groups that nobody has read.
const RESERVED: u32 = 32;
const GIANT_TEAM_PROJECTS: [u32; 4] = [110, 50, 25, 15];
const MEDIAN_ROWS: f64 = 1_000.0;
const CREATED_BEFORE: i64 = 1_767_225_600 * SECOND;

#[derive(Default)]
pub struct Users {
    /// The users who join and leave the giant team in storms.
    pub movers: Range<u32>,
    pub organisation: Range<u32>,
    pub large_team: Range<u32>,
    /// The users who subscribe to every task in their teams' projects.
    pub viewers: Range<u32>,
    /// Users like `viewers` who have no subscription at the start. Most of the data is theirs.
    pub cold: Range<u32>,
    /// The last of `cold`, who are not in the giant team. No subscription finds tasks by these assignees.
    pub unwatched: Range<u32>,
}

#[derive(Default)]
pub struct Projects {
    pub giant_team: Range<u32>,
    pub large_team: Range<u32>,
    pub organisation: Range<u32>,
    pub one_task: Range<u32>,
    pub hundred_tasks: Range<u32>,
    /// One project for each of [`Users::movers`]. Its tasks are assigned to that user, and carry most of the
    /// subscribed labels.
    pub movers: Range<u32>,
    pub viewers: Range<u32>,
    pub cold: Range<u32>,
    /// The blocks of projects that the large team is given in one transaction. Few in a block have tasks.
    /// This and the two below are empty unless the mix has `dependencies`.
    pub blocks: Vec<Range<u32>>,
    /// Projects with no tasks, which teams are given for a few seconds.
    pub empty: Range<u32>,
    /// Archived projects of [`ORGANISATION`] with no tasks, which are opened for a few seconds.
    pub empty_in_organisation: Range<u32>,
}

#[derive(Default)]
pub struct World {
    pub seed: u64,
    pub users: Users,
    pub projects: Projects,
    pub labels: u32,
    /// Whether tasks have the columns of the `filters` part, which `windows` needs too.
    pub has_details: bool,
    /// The ids of the tasks that only the `maintenance` part writes. They come last, and there are none without it.
    pub backfilled: Range<u32>,
    pub subscribed_labels: Vec<u32>,
    pub members_of_team: Lists,
    pub teams_of_user: Lists,
    pub projects_of_team: Lists,
    pub teams_of_project: Lists,
    /// The id of each project's first task, and then the number of tasks. A project's tasks have consecutive
    /// ids.
    first_task: Vec<u32>,
    owners: Vec<u32>,
}

/// An ordinary team, before its share of the rows is known.
struct Team {
    members: Vec<u32>,
    weight: f64,
}

impl World {
    /// A database with no rows, for a benchmark that gives the oracle all of its data as commits.
    pub fn empty() -> World {
        World { first_task: vec![0], ..World::default() }
    }

    pub fn new(profile: &Profile, seed: u64) -> World {
        let mut world =
            World { seed, has_details: profile.mix.filters || profile.mix.windows, ..World::empty() };
        let mut random = Random::new(seed, 1);
        let pool = profile.viewed(100_000).max(profile.subscribed(100_000));
        let mut users = 0..0;
        let mut next_users = |count: u32| {
            users = users.end..users.end + count;
            users.clone()
        };
        world.users.movers = next_users(RESERVED);
        world.users.organisation = next_users(pool);
        world.users.large_team = next_users(pool);
        world.users.viewers = next_users(profile.viewers());
        world.users.cold = next_users(0);
        let subscribed_labels = profile.subscribed(5_000);
        world.labels = ((profile.rows / 1_000) as u32).max(subscribed_labels);
        world.subscribed_labels = spread(0..world.labels, subscribed_labels).collect();

        world.add_special_projects(profile, &mut random);
        let members = world.add_teams(profile, &mut random);
        // These come last, so that the rest of the world is the same in every mix.
        if profile.mix.dependencies {
            world.add_projects_for_dependencies(profile, &mut random);
        }
        let first = world.task_count();
        if profile.mix.maintenance {
            let count = profile.viewed(BACKFILLED_TASKS / TASKS_PER_PROJECT) as usize;
            world.add_projects(RESERVE_TEAM, std::iter::repeat_n(TASKS_PER_PROJECT, count));
        }
        world.backfilled = first..world.task_count();
        let teams = members.len() as u32;
        let memberships =
            || (0..).zip(&members).flat_map(|(team, users)| users.iter().map(move |u| (team, *u)));
        world.members_of_team = Lists::new(teams, memberships);
        world.teams_of_user = Lists::new(world.users.cold.end, || memberships().map(|(t, user)| (user, t)));
        world.projects_of_team = Lists::new(teams, || world.owners.iter().copied().zip(0..));
        world.teams_of_project =
            Lists::new(world.project_count(), || (0..).zip(world.owners.iter().copied()));
        world
    }

    fn add_projects(&mut self, team: u32, sizes: impl IntoIterator<Item = u32>) -> Range<u32> {
        let first = self.project_count();
        for size in sizes {
            self.first_task.push(self.task_count() + size);
            self.owners.push(team);
        }
        first..self.project_count()
    }

    fn add_special_projects(&mut self, profile: &Profile, random: &mut Random) {
        let mut sizes = |count| (0..profile.viewed(count)).map(|_| project_size(random)).collect::<Vec<_>>();
        let reserved = |size| [size; RESERVED as usize];
        self.projects.giant_team = self.add_projects(GIANT_TEAM, GIANT_TEAM_PROJECTS);
        self.projects.one_task = self.add_projects(RESERVE_TEAM, reserved(1));
        self.projects.hundred_tasks = self.add_projects(RESERVE_TEAM, reserved(100));
        self.projects.movers = self.add_projects(RESERVE_TEAM, reserved(profile.subscribed(3_200)));
        self.projects.large_team = self.add_projects(LARGE_TEAM, sizes(50_000));
        // One in eleven is archived, which leaves 50,000 in the view.
        self.projects.organisation = self.add_projects(ORGANISATION_TEAM, sizes(55_000));
    }

    /// Adds the projects that the `dependencies` part uses. There are enough that a run of three minutes uses
    /// none twice.
    fn add_projects_for_dependencies(&mut self, profile: &Profile, random: &mut Random) {
        // A small profile keeps a few with tasks, so that every such storm reaches somebody.
        let (count, with_tasks) = (profile.viewed(2_000).max(4), profile.viewed(20).max(4));
        for _ in 0..RESERVED {
            let size = |index| if index % (count / with_tasks) == 0 { project_size(random) } else { 0 };
            let block = self.add_projects(RESERVE_TEAM, (0..count).map(size));
            self.projects.blocks.push(block);
        }
        let empty = |count| std::iter::repeat_n(0, profile.viewed(count) as usize);
        self.projects.empty = self.add_projects(RESERVE_TEAM, empty(160_000));
        self.projects.empty_in_organisation = self.add_projects(RESERVE_TEAM, empty(60_000));
    }

    /// Returns every team's members.
    fn add_teams(&mut self, profile: &Profile, random: &mut Random) -> Vec<Vec<u32>> {
        let viewers = self.users.viewers.clone();
        let giant_viewers = viewers.start..viewers.start + profile.subscribed(40_000);
        let giant_others = profile.viewed(40_000).saturating_sub(giant_viewers.len() as u32);
        let giant = giant_viewers.clone().chain(viewers.end..viewers.end + giant_others);
        let mut members = vec![giant.collect(), self.users.large_team.clone().collect(), vec![], vec![]];

        let teams = draw_teams(viewers.clone(), random);
        let rows_per_weight = rows_per_weight(&teams, &viewers, &giant_viewers);
        let mut add = |world: &mut World, teams: Vec<Team>, random: &mut Random| {
            for team in teams {
                let mut left = (team.weight * rows_per_weight).ceil() as u32;
                let sizes = std::iter::from_fn(|| {
                    let size = project_size(random).min(left);
                    left -= size;
                    (size > 0).then_some(size)
                });
                world.add_projects(members.len() as u32, sizes);
                members.push(team.members);
            }
        };
        add(self, teams, random);
        self.projects.viewers = self.projects.organisation.end..self.project_count();

        let block = profile.viewed(2_000).max(100);
        let mut memberships = 0;
        while self.users.cold.len() < (giant_others + block) as usize || self.rows(memberships) < profile.rows
        {
            let teams = draw_teams(self.users.cold.end..self.users.cold.end + block, random);
            memberships += teams.iter().map(|team| team.members.len()).sum::<usize>();
            self.users.cold.end += block;
            add(self, teams, random);
        }
        self.projects.cold = self.projects.viewers.end..self.project_count();
        self.users.unwatched = self.users.cold.start + giant_others..self.users.cold.end;
        members
    }

    fn rows(&self, memberships: usize) -> u64 {
        u64::from(self.task_count()) + 2 * u64::from(self.project_count()) + memberships as u64
    }

    /// The number of rows in all four tables together.
    pub fn row_count(&self) -> u64 {
        self.rows(self.members_of_team.pairs().count())
    }

    pub fn project_count(&self) -> u32 {
        self.owners.len() as u32
    }

    pub fn task_count(&self) -> u32 {
        self.first_task[self.owners.len()]
    }

    /// The number of tasks that subscriptions and ordinary writes are spread over.
    pub fn active_task_count(&self) -> u32 {
        self.backfilled.start
    }

    /// The one of [`Projects::blocks`] that begins with a project.
    pub fn block(&self, first: u32) -> Range<u32> {
        first..first + self.projects.blocks[0].len() as u32
    }

    pub fn owner(&self, project: u32) -> u32 {
        self.owners[project as usize]
    }

    pub fn organisation(&self, project: u32) -> u32 {
        let Projects { organisation, empty_in_organisation, .. } = &self.projects;
        if organisation.contains(&project) || empty_in_organisation.contains(&project) {
            ORGANISATION
        } else {
            2 + self.owner(project) / 20
        }
    }

    pub fn archived(&self, project: u32) -> bool {
        project % 11 == 10 || self.projects.empty_in_organisation.contains(&project)
    }

    pub fn task_ids(&self, project: u32) -> Range<u32> {
        match self.first_task.get(project as usize..project as usize + 2) {
            Some(&[first, end]) => first..end,
            _ => 0..0,
        }
    }

    pub fn task(&self, id: u32) -> Option<Task> {
        let project = self.first_task.partition_point(|first| *first <= id) as u32 - 1;
        (id < self.task_count()).then(|| self.task_in(project, id))
    }

    pub fn tasks_in(&self, projects: Range<u32>) -> impl Iterator<Item = Task> {
        projects.flat_map(move |project| self.task_ids(project).map(move |id| self.task_in(project, id)))
    }

    pub fn task_in(&self, project: u32, id: u32) -> Task {
        let mut random = Random::new(self.seed, (1 << 32) + u64::from(id));
        // Squaring gives Zipf's law with an exponent of a half, at a tenth of the cost of `Random::zipf`.
        let mut skewed = |count: usize| (random.unit().powi(2) * count as f64) as usize;
        let mut label = skewed(self.labels as usize) as u32;
        let mut among = |users: &Range<u32>| users.start + skewed(users.len()) as u32;
        let assignee = match self.owner(project) {
            ORGANISATION_TEAM => among(&self.users.organisation),
            RESERVE_TEAM if self.projects.movers.contains(&project) => {
                label = self.subscribed_labels[id as usize % self.subscribed_labels.len()];
                self.users.movers.start + project - self.projects.movers.start
            }
            RESERVE_TEAM if self.backfilled.contains(&id) => among(&self.users.unwatched),
            // The only other later projects with tasks are those in the blocks.
            RESERVE_TEAM if project >= self.projects.cold.end => among(&self.users.large_team),
            RESERVE_TEAM => among(&self.users.cold),
            team => {
                let members = self.members_of_team.get(team);
                members[skewed(members.len())]
            }
        };
        let updated_at = CREATED_BEFORE - (random.bits() >> 19) as i64;
        let details = self.has_details.then(|| Details::draw(&mut random, self.active_task_count()));
        let details = details.map(|it| if self.backfilled.contains(&id) { out_of_reach(it, id) } else { it });
        Task { id, project, assignee, label, updated_at, details }
    }
}

/// Picks `count` evenly spaced members of a range, so that the sample has the same skew as the range.
pub fn spread(range: Range<u32>, count: u32) -> impl Iterator<Item = u32> {
    let stride = range.len() as u32 / count;
    (0..count).map(move |index| range.start + index * stride + stride / 2)
}

fn project_size(random: &mut Random) -> u32 {
    random.size(35.0, 2_000.0, 0.67) as u32
}

/// Divides users into teams. Everybody is in one team, 60% are in a second, and 30% in a third.
fn draw_teams(users: Range<u32>, random: &mut Random) -> Vec<Team> {
    let mut teams = Vec::new();
    for share in [1.0, 0.6, 0.3] {
        let mut users: Vec<u32> = users.clone().filter(|_| random.chance(share)).collect();
        while !users.is_empty() {
            let size = random.size(3.0, 500.0, 0.77) as usize;
            let members = users.split_off(users.len().saturating_sub(size));
            teams.push(Team { members, weight: random.size(1.0, 30.0, 0.5) });
        }
    }
    teams
}

/// How many rows a team needs for each unit of its weight, for the median viewer to see [`MEDIAN_ROWS`].
fn rows_per_weight(teams: &[Team], viewers: &Range<u32>, in_giant_team: &Range<u32>) -> f64 {
    let mut weights = vec![0.0; viewers.len()];
    for team in teams {
        team.members.iter().for_each(|user| weights[(user - viewers.start) as usize] += team.weight);
    }
    let giant_rows = f64::from(GIANT_TEAM_PROJECTS.iter().sum::<u32>());
    let needed = |(user, weight)| {
        (MEDIAN_ROWS - if in_giant_team.contains(&user) { giant_rows } else { 0.0 }) / weight
    };
    let mut scales: Vec<f64> = viewers.clone().zip(weights).map(needed).collect();
    scales.sort_by(f64::total_cmp);
    scales[scales.len() / 2]
}
