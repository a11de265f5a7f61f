//! Who subscribes to what.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::filters::{Filter, ROWS};
use super::profile::Profile;
use super::random::Random;
use super::task::Task;
use super::windows::{LIMIT, Order, Window};
use super::world::{GIANT_TEAM, LARGE_TEAM, ORGANISATION, World, spread};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subscription {
    /// The tasks in the projects of a user's teams.
    Visible(u32),
    /// A user's tasks in the organisation's open projects.
    InOrganisation(u32),
    /// A user's tasks in the projects of their teams.
    Assigned(u32),
    /// The giant team's members' tasks with a label.
    Labelled(u32),
    /// One of the queries of the `filters` part.
    Filtered(Filter),
    /// The same, in the projects of the large team. Only the sweep has these.
    FilteredInTeam(Filter),
    /// The first rows of `Visible`.
    Window(Window),
}

/// The kinds of query for which the report gives percentiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Visible,
    InOrganisation,
    Assigned,
    Labelled,
    InTenant,
    Due,
    Watcher,
    Customer,
    AssigneeOrAdmin,
    NewestWindow,
    DueWindow,
    /// `Visible`, on a channel with three more shapes.
    Channel,
    /// All of a person's queries in the `screens` mix, and then each kind of those.
    Screen,
    List,
    Related,
    Count,
    Plain,
    /// One that only the sweep has.
    Other,
}

impl Subscription {
    pub fn kind(self) -> Kind {
        match self {
            Subscription::Visible(_) => Kind::Visible,
            Subscription::InOrganisation(_) => Kind::InOrganisation,
            Subscription::Assigned(_) => Kind::Assigned,
            Subscription::Labelled(_) => Kind::Labelled,
            Subscription::Filtered(Filter::InTenant(_)) => Kind::InTenant,
            Subscription::Filtered(Filter::Due(_)) => Kind::Due,
            Subscription::Filtered(Filter::Watcher(_)) => Kind::Watcher,
            Subscription::Filtered(Filter::Customer(_)) => Kind::Customer,
            Subscription::Filtered(Filter::AssigneeOrAdmin(_)) => Kind::AssigneeOrAdmin,
            Subscription::Window(Window { order: Order::Newest, .. }) => Kind::NewestWindow,
            Subscription::Window(Window { order: Order::DueFirst, .. }) => Kind::DueWindow,
            Subscription::Filtered(_) | Subscription::FilteredInTeam(_) => Kind::Other,
        }
    }

    /// The where clause and its parameters.
    pub fn query(self) -> (String, Vec<String>) {
        const VISIBLE: &str = "project_id IN (SELECT project_id FROM team_projects WHERE team_id IN \
            (SELECT team_id FROM team_members WHERE user_id = $1))";
        let (clause, numbers) = match self {
            Subscription::Visible(user) | Subscription::Window(Window { user, .. }) => {
                (VISIBLE.into(), vec![user])
            }
            Subscription::InOrganisation(user) => {
                let open = format!("SELECT id FROM projects WHERE org_id = {ORGANISATION} AND NOT archived");
                (format!("assignee_id = $1 AND project_id IN ({open})"), vec![user])
            }
            Subscription::Assigned(user) => (format!("assignee_id = $1 AND {VISIBLE}"), vec![user]),
            Subscription::Labelled(label) => {
                let members = "SELECT user_id FROM team_members WHERE team_id = $1";
                (format!("label_id = $2 AND assignee_id IN ({members})"), vec![GIANT_TEAM, label])
            }
            Subscription::Filtered(filter) => {
                let (clause, parameters) = filter.query();
                return (clause.into(), parameters);
            }
            Subscription::FilteredInTeam(filter) => {
                let (clause, parameters) = filter.query();
                let projects = format!("SELECT project_id FROM team_projects WHERE team_id = {LARGE_TEAM}");
                return (format!("({clause}) AND project_id IN ({projects})"), parameters);
            }
        };
        (clause, numbers.iter().map(u32::to_string).collect())
    }

    /// The where clause, with its parameters in their places.
    pub fn bound_clause(self) -> String {
        let (clause, parameters) = self.query();
        (1..).zip(parameters).fold(clause, |clause, (number, value)| {
            clause.replace(&format!("${number}"), &format!("'{value}'"))
        })
    }

    /// A window's `order_by` and `limit`.
    pub fn window(self) -> Option<(&'static str, usize)> {
        let Subscription::Window(window) = self else { return None };
        Some((window.order.text(), LIMIT))
    }

    /// Whether two subscriptions differ only in their parameters.
    pub fn is_same_kind(&self, other: &Subscription) -> bool {
        self.query().0 == other.query().0 && self.window() == other.window()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Habit {
    /// The client stays connected, unless it is drawn as one of those that leave each second.
    Ordinary,
    /// The client stops reading from its socket when the run begins.
    Stalls,
    /// The client leaves when the run begins and resumes at its end. These are in addition to the profile's
    /// clients.
    Sleeps,
}

pub struct Subscribers {
    pub subscriptions: Vec<Subscription>,
    pub clients: Vec<(Subscription, Habit)>,
    /// Subscriptions to data that nobody has read, for some of the clients that arrive during the run.
    pub unread: Vec<Subscription>,
    readers: HashMap<Subscription, u32>,
    readers_of_team: HashMap<u32, u32>,
}

impl Subscribers {
    pub fn new(profile: &Profile, world: &World) -> Subscribers {
        let mut random = Random::new(world.seed, 2);
        let users = &world.users;
        let pool = profile.subscribed(100_000);
        let mut subscriptions: Vec<_> = (users.viewers.clone().map(Subscription::Visible))
            .chain(spread(users.organisation.clone(), pool).map(Subscription::InOrganisation))
            .chain(spread(users.large_team.clone(), pool).map(Subscription::Assigned))
            .chain(world.subscribed_labels.iter().copied().map(Subscription::Labelled))
            .collect();
        let all = 0..subscriptions.len() as u32;
        let popular = |random: &mut Random| subscriptions[random.popular(&all, 0.5) as usize];

        let mut added = if profile.mix.filters { filtered(profile, world) } else { Vec::new() };
        // Every screen has its user's newest tasks already.
        let is_added =
            |window: &Window| profile.mix.windows && !(profile.mix.screens && window.order == Order::Newest);
        added.extend(Window::all(profile, world).filter(is_added).map(Subscription::Window));
        // The people of `screens` have habits of their own, and include the clients that the rough mix adds.
        let one_percent = if profile.mix.screens { 0 } else { profile.clients.div_ceil(100) as usize };
        let others = if profile.mix.screens { added.len() } else { one_percent };
        let mut clients: Vec<_> = subscriptions.iter().map(|one| (*one, Habit::Ordinary)).collect();
        while clients.len() + others < profile.clients as usize {
            clients.push((popular(&mut random), Habit::Ordinary));
        }
        let (mut readers, mut readers_of_team) = (HashMap::default(), HashMap::default());
        for (subscription, _) in &clients {
            *readers.entry(*subscription).or_default() += 1;
            if let Subscription::Visible(user) = subscription {
                let teams = world.teams_of_user.get(*user);
                teams.iter().for_each(|team| *readers_of_team.entry(*team).or_default() += 1);
            }
        }
        let busiest = busiest(world);
        for index in 0..one_percent {
            let stalls =
                if index % 4 == 0 { busiest[index / 4 % busiest.len()] } else { popular(&mut random) };
            clients.extend([(stalls, Habit::Stalls), (popular(&mut random), Habit::Sleeps)]);
        }
        clients.extend(added.iter().map(|one| (*one, Habit::Ordinary)));
        subscriptions.extend(&added);
        (1..clients.len()).for_each(|index| clients.swap(index, random.below(index + 1)));

        let outside_giant_team = |user: &u32| !world.teams_of_user.get(*user).contains(&GIANT_TEAM);
        // Users with neighbouring ids share teams, and so data. Only every twentieth is taken.
        let cold = spread(users.cold.clone(), (users.cold.len() as u32).div_ceil(20));
        let unread = if profile.mix.screens {
            // A person's own teams have been read, so they look at a customer's tasks instead.
            let customers =
                (0..world.active_task_count() / ROWS).map(|it| Subscription::Filtered(Filter::Customer(it)));
            customers.filter(|customer| added.binary_search(customer).is_err()).collect()
        } else {
            cold.filter(outside_giant_team).map(Subscription::Visible).collect()
        };
        Subscribers { subscriptions, clients, unread, readers, readers_of_team }
    }

    /// About how many reading clients a write to this task reaches, going by the data at the start.
    pub fn reach(&self, world: &World, task: &Task) -> u32 {
        let readers = |subscription| self.readers.get(&subscription).copied().unwrap_or(0);
        let team = world.owner(task.project);
        let mut reach = self.readers_of_team.get(&team).copied().unwrap_or(0);
        if team == LARGE_TEAM {
            reach += readers(Subscription::Assigned(task.assignee));
        }
        if world.organisation(task.project) == ORGANISATION && !world.archived(task.project) {
            reach += readers(Subscription::InOrganisation(task.assignee));
        }
        if reach == 0 && world.teams_of_user.get(task.assignee).contains(&GIANT_TEAM) {
            reach += readers(Subscription::Labelled(task.label));
        }
        reach
    }
}

/// The subscriptions of the `filters` part: five kinds in equal numbers, one kind after another.
fn filtered(profile: &Profile, world: &World) -> Vec<Subscription> {
    let count = profile.subscribed(16_000);
    // A user's rank in one of the two pools decides how many tasks they have: about 200 at a hundredth of the
    // way down, half of which are in the large tenant, and about 100 at a twentieth.
    let user = |index: u32, share: u32| {
        let pool = [&world.users.organisation, &world.users.large_team][index as usize % 2];
        pool.start + pool.len() as u32 / share + index / 2
    };
    let of_each_kind = |index| {
        let by_user = [Filter::InTenant(user(index, 100)), Filter::AssigneeOrAdmin(user(index, 20))];
        by_user.into_iter().chain(Filter::on_columns(index, count, world.active_task_count()))
    };
    let mut all: Vec<_> = (0..count).flat_map(of_each_kind).map(Subscription::Filtered).collect();
    all.sort();
    all
}

/// The viewers of the projects that are written to most.
fn busiest(world: &World) -> Vec<Subscription> {
    let mut random = Random::new(world.seed, 3);
    let mut writes = HashMap::<u32, u32>::default();
    for _ in 0..100_000 {
        let project = random.popular(&world.projects.viewers, super::traffic::SKEW);
        *writes.entry(world.owner(project)).or_default() += 1;
    }
    let traffic =
        |user: &u32| world.teams_of_user.get(*user).iter().filter_map(|t| writes.get(t)).sum::<u32>();
    let mut viewers: Vec<u32> = world.users.viewers.clone().collect();
    viewers.sort_by_cached_key(|user| std::cmp::Reverse(traffic(user)));
    viewers.truncate(viewers.len().div_ceil(200));
    viewers.into_iter().map(Subscription::Visible).collect()
}
