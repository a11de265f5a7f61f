//! The `filters` part of the rough mix: four more columns of `tasks`, and queries on them that are not one equality.

use serde::{Deserialize, Serialize};

use super::profile::SECOND;
use super::random::Random;
use super::task::{Task, parse_number, parse_time, print_time};

/// This organisation has half of all the tasks.
pub const LARGE_TENANT: u32 = 1;
/// About how many rows each of these queries has.
pub const ROWS: u32 = 100;
/// Ranges of due dates are [`ROWS`] seconds long and begin at multiples of this, so neighbours overlap.
pub const RANGE_STEP: u32 = 37;
/// A box spans this many steps of due dates and this many projects. Of 50,000 projects, that is [`ROWS`] rows.
const BOX_SIDES: [u32; 2] = [27, 5_000];
const FIRST_DUE: i64 = 1_800_000_000 * SECOND;

pub const TABLES: &str = "
    ALTER TABLE tasks ADD org_id int4 NOT NULL, ADD due_at timestamptz NOT NULL,
        ADD watcher_ids int4[] NOT NULL, ADD attributes jsonb NOT NULL;
    CREATE TABLE admins (user_id int4 PRIMARY KEY);
    INSERT INTO admins SELECT generate_series(2000000000, 2000000009)";
/// The rows of `admins`, as above.
pub const ADMINS: std::ops::Range<u32> = 2_000_000_000..2_000_000_010;

pub const INDEXES: [&str; 4] = [
    "CREATE INDEX ON tasks (org_id, assignee_id)",
    "CREATE INDEX ON tasks (due_at)",
    "CREATE INDEX ON tasks USING gin (watcher_ids)",
    "CREATE INDEX ON tasks USING gin (attributes)",
];

/// For the filters that only the sweep has.
pub const SWEEP_INDEXES: [&str; 2] =
    ["CREATE INDEX ON tasks ((attributes->>'customer'))", "CREATE INDEX ON tasks (due_at, project_id)"];

/// A task's `org_id`, `due_at`, `watcher_ids` and `attributes`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Details {
    pub tenant: u32,
    /// In seconds after the earliest possible date.
    pub due: u32,
    /// The first is even and the second odd, so a watcher's number says where in the array to look.
    pub watchers: [u32; 2],
    pub customer: u32,
}

impl Details {
    /// Draws values that are shared by about [`ROWS`] of so many tasks.
    pub fn draw(random: &mut Random, tasks: u32) -> Details {
        let values = 0..tasks.div_ceil(ROWS);
        Details {
            tenant: if random.chance(0.5) { LARGE_TENANT } else { random.within(&(2..1_000)) },
            due: random.within(&(0..tasks)),
            watchers: [0, 1].map(|parity| 2 * random.within(&values) + parity),
            customer: random.within(&values),
        }
    }

    /// Replaces one column, numbered from zero, with that of `other`.
    pub fn with_column(self, column: usize, other: Details) -> Details {
        match column {
            0 => Details { tenant: other.tenant, ..self },
            1 => Details { due: other.due, ..self },
            2 => Details { watchers: other.watchers, ..self },
            _ => Details { customer: other.customer, ..self },
        }
    }

    /// The four columns, as Postgres prints them.
    pub fn print(&self) -> [String; 4] {
        let Details { tenant, due, watchers: [first, second], customer } = *self;
        let attributes = format!(r#"{{"tier": {}, "customer": {customer}}}"#, customer % 3);
        [tenant.to_string(), print_due(due), format!("{{{first},{second}}}"), attributes]
    }

    /// The inverse of [`Details::print`].
    pub fn parse(cells: &[&[u8]]) -> Option<Details> {
        let numbers = |column: usize| {
            let words = cells[column].split(|byte| !byte.is_ascii_digit());
            words.filter_map(parse_number).map(|number| number as u32)
        };
        Some(Details {
            tenant: numbers(0).next()?,
            due: ((parse_time(cells[1])? - FIRST_DUE) / SECOND) as u32,
            watchers: [numbers(2).next()?, numbers(2).nth(1)?],
            customer: numbers(3).nth(1)?,
        })
    }
}

/// The multiple of [`RANGE_STEP`] that a time falls in, or the first if it is before all due dates.
pub fn step_of(time: &[u8]) -> Option<u32> {
    Some(((parse_time(time)? - FIRST_DUE) / SECOND / i64::from(RANGE_STEP)).clamp(0, u32::MAX.into()) as u32)
}

pub fn print_due(due: u32) -> String {
    let mut text = Vec::new();
    print_time(FIRST_DUE + i64::from(due) * SECOND, &mut text);
    String::from_utf8_lossy(&text).into_owned()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// A user's tasks, by one equality. The load has none of these: they are what the others are compared with.
    Assignee(u32),
    /// A user's tasks in [`LARGE_TENANT`].
    InTenant(u32),
    /// The tasks that are due in the range that begins at this multiple of [`RANGE_STEP`].
    Due(u32),
    Watcher(u32),
    Customer(u32),
    /// A user's tasks, or all tasks if the user is an admin. No subscriber is.
    AssigneeOrAdmin(u32),
    /// The rows of [`Filter::Watcher`], by an overlap of arrays. Only the sweep has this and the next two.
    WatcherAmong(u32),
    /// The rows of [`Filter::Customer`], by a field of the jsonb.
    CustomerField(u32),
    /// A range of due dates and a range of projects, each numbered in multiples of its side.
    Box(u16, u16),
}

impl Filter {
    /// The where clause and its parameters.
    pub fn query(self) -> (&'static str, Vec<String>) {
        const OR_ADMIN: &str = "assignee_id = $1 OR EXISTS (SELECT 1 FROM admins WHERE user_id = $1)";
        match self {
            Filter::Assignee(user) => ("assignee_id = $1", vec![user.to_string()]),
            Filter::InTenant(user) => {
                ("org_id = $1 AND assignee_id = $2", vec![LARGE_TENANT.to_string(), user.to_string()])
            }
            Filter::Due(step) => {
                let bounds = [step * RANGE_STEP, step * RANGE_STEP + ROWS].map(print_due);
                ("due_at >= $1 AND due_at < $2", bounds.into())
            }
            Filter::Watcher(watcher) => ("$1 = ANY(watcher_ids)", vec![watcher.to_string()]),
            Filter::Customer(customer) => {
                ("attributes @> $1", vec![format!(r#"{{"customer": {customer}}}"#)])
            }
            Filter::AssigneeOrAdmin(user) => (OR_ADMIN, vec![user.to_string()]),
            Filter::WatcherAmong(watcher) => ("watcher_ids && $1", vec![format!("{{{watcher}}}")]),
            Filter::CustomerField(customer) => ("attributes->>'customer' = $1", vec![customer.to_string()]),
            Filter::Box(due, projects) => {
                let (steps, first) = (Filter::steps_of_box(due), u32::from(projects) * BOX_SIDES[1]);
                let dues = [steps.start, steps.end].map(|step| print_due(step * RANGE_STEP));
                let projects = [first, first + BOX_SIDES[1]].map(|project| project.to_string());
                (
                    "due_at >= $1 AND due_at < $2 AND project_id >= $3 AND project_id < $4",
                    [dues, projects].concat(),
                )
            }
        }
    }

    pub fn admits(self, task: &Task) -> bool {
        task.details.is_some_and(|details| match self {
            Filter::Assignee(user) | Filter::AssigneeOrAdmin(user) => task.assignee == user,
            Filter::InTenant(user) => task.assignee == user && details.tenant == LARGE_TENANT,
            Filter::Due(step) => (step * RANGE_STEP..step * RANGE_STEP + ROWS).contains(&details.due),
            Filter::Watcher(watcher) | Filter::WatcherAmong(watcher) => details.watchers.contains(&watcher),
            Filter::Customer(customer) | Filter::CustomerField(customer) => details.customer == customer,
            Filter::Box(..) => self == Filter::box_around(details.due, task.project),
        })
    }

    /// Every filter that might admit a task.
    pub fn candidates(task: &Task) -> impl Iterator<Item = Filter> + use<> {
        let (user, project) = (task.assignee, task.project);
        task.details.into_iter().flat_map(move |Details { due, watchers, customer, .. }| {
            let by_user = [Filter::Assignee(user), Filter::InTenant(user), Filter::AssigneeOrAdmin(user)];
            let ranges = (due.saturating_sub(ROWS) / RANGE_STEP..=due / RANGE_STEP).map(Filter::Due);
            by_user
                .into_iter()
                .chain(ranges)
                .chain(watchers.map(Filter::Watcher))
                .chain(watchers.map(Filter::WatcherAmong))
                .chain([
                    Filter::Customer(customer),
                    Filter::CustomerField(customer),
                    Filter::box_around(due, project),
                ])
        })
    }

    /// The multiples of [`RANGE_STEP`] that the range beginning at `step` covers.
    pub fn steps(step: u32) -> std::ops::Range<u32> {
        step..step + ROWS.div_ceil(RANGE_STEP)
    }

    pub fn box_around(due: u32, project: u32) -> Filter {
        Filter::Box((due / RANGE_STEP / BOX_SIDES[0]) as u16, (project / BOX_SIDES[1]) as u16)
    }

    /// The multiples of [`RANGE_STEP`] that a box covers.
    pub fn steps_of_box(due: u16) -> std::ops::Range<u32> {
        u32::from(due) * BOX_SIDES[0]..(u32::from(due) + 1) * BOX_SIDES[0]
    }

    /// The `index`th of `count` filters on each of the new columns, evenly spread over so many tasks.
    pub fn on_columns(index: u32, count: u32, tasks: u32) -> [Filter; 3] {
        let among = |values: u32| (u64::from(index) * u64::from(values) / u64::from(count)) as u32;
        let steps = (tasks - ROWS) / RANGE_STEP;
        [
            Filter::Due(among(steps)),
            Filter::Watcher(among(tasks / ROWS * 2)),
            Filter::Customer(among(tasks / ROWS)),
        ]
    }
}
