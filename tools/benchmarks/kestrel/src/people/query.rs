//! The queries of a screen. Each narrows one of the rough mix's subscriptions, which is a named shape here.

use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};

use crate::client::http::escape;
use crate::model::filters::Filter;
use crate::model::random::Random;
use crate::model::subscribers::{Kind, Subscription};
use crate::model::task::{STATUSES, Task, status_and_priority};
use crate::model::windows::{LIMIT, Order, Window};
use crate::model::world::World;

/// What a screen shows. Its client also keeps some queries of earlier screens.
pub const PLACES: [Kind; 8] =
    [Kind::List, Kind::Plain, Kind::Plain, Kind::List, Kind::List, Kind::Related, Kind::Count, Kind::Count];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Query {
    pub shape: Subscription,
    pub key: Option<Key>,
    /// An index of [`STATUSES`].
    pub status: Option<u8>,
    pub least_priority: Option<u8>,
    pub form: Form,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    Id(u32),
    Project(u32),
    Assignee(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Form {
    Rows,
    Window(Order),
    /// A window, with the project of each task.
    Related(Order),
    /// The number of tasks with each status.
    Counts,
}

impl Form {
    pub fn order(self) -> Option<Order> {
        if let Form::Window(order) | Form::Related(order) = self { Some(order) } else { None }
    }

    /// How many tasks it shows at most.
    pub fn limit(self) -> usize {
        match self {
            Form::Rows => usize::MAX,
            Form::Window(_) | Form::Related(_) => LIMIT,
            Form::Counts => 0,
        }
    }

    pub fn has_totals(self) -> bool {
        matches!(self, Form::Related(_) | Form::Counts)
    }
}

impl Query {
    pub fn whole(shape: Subscription) -> Query {
        let form = if let Subscription::Window(it) = shape { Form::Window(it.order) } else { Form::Rows };
        Query { shape, key: None, status: None, least_priority: None, form }
    }

    /// The queries in the first [`PLACES`], which a person never closes. The newest tasks change with every write that
    /// the person can see, so the traffic reaches as many clients as it does in the other mixes.
    pub fn pinned(home: Subscription) -> Vec<Query> {
        let newest = Query { form: Form::Window(Order::Newest), ..Query::whole(home) };
        match home {
            Subscription::Visible(_) => vec![newest],
            Subscription::Window(_) => vec![Query::whole(home)],
            _ => vec![newest, Query::whole(home)],
        }
    }

    /// A query that a person might open next, with values from a task that they could see at the start.
    pub fn draw(home: Subscription, kind: Kind, world: &World, random: &mut Random) -> Query {
        let (shape, task) = match home {
            Subscription::Visible(user) => (home, Some(visible_task(user, world, random))),
            Subscription::Window(Window { user, .. }) => (Subscription::Assigned(user), None),
            _ => (home, None),
        };
        let [id, project, assignee] = match task {
            Some(it) => [Key::Id(it.id), Key::Project(it.project), Key::Assignee(it.assignee)].map(Some),
            None => [None; 3],
        };
        let (all, status) = (Query::whole(shape), Some(random.below(STATUSES.len()) as u8));
        let least_priority = random.chance(0.25).then(|| 1 + random.below(3) as u8);
        let window = if kind == Kind::Related { Form::Related } else { Form::Window };
        match (kind, random.below(4)) {
            (Kind::Plain, 0 | 1) if id.is_some() => Query { key: id, ..all },
            (Kind::Plain, 2) if id.is_some() => Query { key: project, least_priority, ..all },
            (Kind::Plain, _) => Query { key: assignee, status, least_priority, ..all },
            (Kind::Count, roll) => Query {
                key: [None, project, project, assignee][roll],
                least_priority,
                form: Form::Counts,
                ..all
            },
            (_, roll) => Query {
                shape,
                key: [None, project, project, assignee][roll],
                status: status.filter(|_| random.chance(0.5)),
                least_priority,
                form: window([Order::Newest, Order::DueFirst][random.below(2)]),
            },
        }
    }

    /// Whether a row of the shape passes the client's filter.
    pub fn admits(&self, task: &Task) -> bool {
        let (status, priority) = status_and_priority(task.updated_at);
        let has_key = |key| match key {
            Key::Id(id) => task.id == id,
            Key::Project(project) => task.project == project,
            Key::Assignee(user) => task.assignee == user,
        };
        self.key.is_none_or(has_key)
            && self.status.is_none_or(|wanted| status == wanted)
            && self.least_priority.is_none_or(|least| priority >= least)
    }

    /// The client's conditions, each as the text before its value, and that value.
    fn conditions(&self) -> impl Iterator<Item = (&'static str, String)> {
        let key = self.key.map(|key| match key {
            Key::Id(id) => ("id =", id.to_string()),
            Key::Project(project) => ("project_id =", project.to_string()),
            Key::Assignee(user) => ("assignee_id =", user.to_string()),
        });
        let status = self.status.map(|status| ("status =", STATUSES[usize::from(status)].into()));
        let priority = self.least_priority.map(|least| ("priority >=", least.to_string()));
        [key, status, priority].into_iter().flatten()
    }

    /// The path and query string. It ends in `?` or `&`.
    pub fn url(&self) -> String {
        let (mut url, mut filter) = (format!("/v1/shapes/{:?}?", shape_name(self.shape)), Vec::new());
        if claimed_user(self.shape).is_none() {
            for (number, value) in (1..).zip(self.shape.query().1) {
                url += &format!("p{number}={}&", escape(&value));
            }
        }
        for (number, (test, value)) in (1..).zip(self.conditions()) {
            filter.push(format!("{test} ${number}"));
            url += &format!("params%5B{number}%5D={value}&");
        }
        if !filter.is_empty() {
            url += &format!("where={}&", escape(&filter.join(" AND ")));
        }
        if let Some(order) = self.form.order() {
            url += &format!("order_by={}&limit={LIMIT}&", escape(order.text()));
        }
        match self.form {
            Form::Related(_) => url + &format!("include={}&", escape(r#"{"project":{}}"#)),
            Form::Counts => url + &format!("group_by=status&select={}&", escape("count(*) AS n")),
            _ => url,
        }
    }

    /// What follows `WHERE` in the same query to Postgres.
    pub fn sql(&self) -> String {
        let mut sql = format!("({})", self.shape.bound_clause());
        sql.extend(self.conditions().map(|(test, value)| format!(" AND {test} '{value}'")));
        if let Some(order) = self.form.order() {
            sql += &format!(" ORDER BY {}, id LIMIT {LIMIT}", order.text());
        }
        sql
    }
}

fn visible_task(user: u32, world: &World, random: &mut Random) -> Task {
    let teams = world.teams_of_user.get(user);
    let projects = world.projects_of_team.get(teams[random.below(teams.len())]);
    let project = projects[random.zipf(projects.len(), 0.5)];
    world.task_in(project, random.within(&world.task_ids(project)))
}

fn shape_name(shape: Subscription) -> Kind {
    if let Subscription::Window(_) = shape { Kind::Visible } else { shape.kind() }
}

/// The shape's one parameter, if it comes from the token. The other shapes take theirs from the request.
fn claimed_user(shape: Subscription) -> Option<u32> {
    match shape {
        Subscription::Visible(user) | Subscription::InOrganisation(user) | Subscription::Assigned(user) => {
            Some(user)
        }
        Subscription::Window(window) => Some(window.user),
        _ => None,
    }
}

/// The `sub` of a person's token.
pub fn subject(home: Subscription) -> String {
    let other = || foldhash::quality::FixedState::default().hash_one(home);
    claimed_user(home).map_or_else(other, u64::from).to_string()
}

/// The text of the engine's `--shapes`.
pub fn shapes_file() -> String {
    const RELATION: &str =
        r#"relations.project = { shape = "Projects", on = { project_id = "id" }, one = true }"#;
    const PROJECTS: &str = "[shapes.Projects]\ntable = \"projects\"\ncolumns = \"id, org_id\"\n";
    let filters = [Filter::InTenant, Filter::Due, Filter::Watcher, Filter::Customer, Filter::AssigneeOrAdmin];
    let shapes =
        [Subscription::Visible, Subscription::InOrganisation, Subscription::Assigned, Subscription::Labelled];
    let section = |shape: Subscription| {
        let (clause, values) = shape.query();
        let requested = (1..=values.len()).map(|number| format!("{{ request = \"p{number}\" }}"));
        let params = match claimed_user(shape) {
            Some(_) => "{ claim = \"sub\" }".into(),
            None => Vec::from_iter(requested).join(", "),
        };
        format!(
            "[shapes.{:?}]\ntable = \"tasks\"\nwhere = {clause:?}\nparams = [{params}]\n{RELATION}\n\n",
            shape.kind()
        )
    };
    let filters = filters.map(|filter| Subscription::Filtered(filter(0)));
    shapes.map(|shape| shape(0)).into_iter().chain(filters).map(section).chain([PROJECTS.into()]).collect()
}
