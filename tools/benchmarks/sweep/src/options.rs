//! The command line. A list that is left out takes the default of the scenario that uses it.

use std::path::PathBuf;

use clap::ValueEnum;
use kestrel::model::profile::SECOND;

/// Sweeps one engine process over transaction sizes and subscriber counts, and checks every answer.
///
/// It exits with 0 if every target is met, 2 if one is missed, and 1 if an answer was wrong or it could not run.
#[derive(Clone, clap::Parser)]
pub struct Options {
    /// The default is the `sharedview` beside this program.
    #[arg(long, value_name = "PATH")]
    pub engine: Option<PathBuf>,
    /// One more argument for the engine.
    #[arg(long, allow_hyphen_values = true)]
    pub engine_argument: Vec<String>,
    /// Runs each role in a process of its own, with one NATS server. CPU and memory are then the serve role's alone.
    #[arg(long)]
    pub cluster: bool,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Scenario::value_variants().to_vec())]
    pub scenario: Vec<Scenario>,
    /// A few seconds for each point, fewer sizes, and a stall of 5 s.
    #[arg(long)]
    pub quick: bool,
    #[arg(long, value_delimiter = ',')]
    pub subscriptions: Vec<u32>,
    /// The rows or values in a transaction. For `wide`, the bytes in the value, for `schema`, the tables, and for `tenants`, the largest's rows.
    #[arg(long, value_delimiter = ',')]
    pub sizes: Vec<u32>,
    #[arg(long, value_enum, value_delimiter = ',')]
    pub query: Vec<Query>,
    /// For `filters` and `resume`: whether the filter is ANDed with a subquery.
    #[arg(long, value_delimiter = ',', default_values_t = [false, true])]
    subquery: Vec<bool>,
    /// For `churn`: which values enter the view.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Values::value_variants().to_vec())]
    pub values: Vec<Values>,
    /// For `sizes`: what the large transaction holds.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Kind::value_variants().to_vec())]
    pub kind: Vec<Kind>,
    /// For `recovery` and `behind`: who stalls.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Stall::value_variants().to_vec())]
    pub stall: Vec<Stall>,
    /// For `schema`: whom the engine connects as.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Role::value_variants().to_vec())]
    pub role: Vec<Role>,
    /// For `resume`: how many seconds of edits the clients miss.
    #[arg(long, value_delimiter = ',')]
    pub absences: Vec<u32>,
    /// How long each point of `churn`, `trickle`, `wide`, `schema` and `filters` lasts. The default is 20, or 3 with --quick.
    #[arg(long)]
    seconds: Option<u32>,
    /// How often `sizes` and `backfill` try each size. The default is 3, or 1 with --quick.
    #[arg(long)]
    rounds: Option<u32>,
    /// How many seconds clients have to become current after the last write. The default is 30, or 10 with --quick.
    #[arg(long)]
    patience: Option<u32>,
    /// How many seconds all the first syncs before a scenario may take.
    #[arg(long, default_value_t = 120)]
    pub sync_patience: u32,
    /// Where to write every row and target.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// For `tenants`: what --json wrote for another build, with which the targets compare this one.
    #[arg(long, value_name = "FILE")]
    pub baseline: Option<PathBuf>,
    /// For `tenants`: where `perf record` is to write a profile of the engine for each row.
    #[arg(long, value_name = "FOLDER")]
    pub profiles: Option<PathBuf>,
    /// Where to write the measurements of `sizes`, for `plots.mjs` to draw.
    #[arg(long, value_name = "FILE")]
    pub points: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Scenario {
    /// 20,000 values a second enter or leave the shared view, and no row has any of them.
    Churn,
    /// The same, with only two transactions a second.
    Trickle,
    /// One transaction of 1 to 100,000 rows or values, beside a bystander on another table.
    Sizes,
    /// One transaction updates a million rows that nobody subscribes to, or writes 10 million that nobody syncs.
    Backfill,
    /// 2,000 updates a second leave a value of 100 KB alone, beside a bystander on another table.
    Wide,
    /// 1,000 tables and 4,000 partitions join, and a light load is timed before and after.
    Schema,
    /// The CPU for a first sync of 10 rows under the shared view.
    FirstSync,
    /// Subscriptions miss a large change to the shared view, and must catch up.
    Behind,
    /// The engine or its clients stall for 30 s at full load, and must catch up while the load goes on.
    Recovery,
    /// Filters that are not one equality, alone and with a subquery, beside one that is: first syncs, and 25,000 writes a second.
    Filters,
    /// The same filters: a resume after each of several absences, beside a first sync.
    Resume,
    /// A support desk with tenants of 100 to 500,000 rows: the CPU for a first screen, a query, a delivery, a resume and a grant.
    Tenants,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Query {
    /// `assignee_id = $1 AND` the nested subquery: each user sees their own tasks in the team's projects.
    Owner,
    /// The nested subquery alone: every user sees every task in the team's projects.
    Team,
    /// This and the rest are for `filters` and `resume`. This one is `assignee_id = $1`, which the others are compared with.
    Key,
    /// `org_id = $1 AND assignee_id = $2`, where one organisation has half the rows.
    Tenant,
    /// `due_at >= $1 AND due_at < $2`
    Range,
    /// `$1 = ANY(watcher_ids)`
    Array,
    /// `attributes @> $1`
    Jsonb,
    /// `assignee_id = $1 OR EXISTS (SELECT 1 FROM admins WHERE user_id = $1)`
    Guard,
    /// `watcher_ids && $1`
    Overlap,
    /// `attributes->>'customer' = $1`
    Field,
    /// `due_at >= $1 AND due_at < $2 AND project_id >= $3 AND project_id < $4`
    Box,
}

impl Query {
    pub const FILTERS: [Query; 9] = [
        Query::Key,
        Query::Tenant,
        Query::Range,
        Query::Array,
        Query::Jsonb,
        Query::Guard,
        Query::Overlap,
        Query::Field,
        Query::Box,
    ];
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Values {
    /// The same values enter and leave again and again.
    Recurring,
    /// The engine has never seen a value before it enters.
    New,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Kind {
    /// Edits of tasks that nobody sees, and of one that somebody does.
    UnseenRows,
    /// Edits of tasks that somebody sees.
    SeenRows,
    /// The team gains projects with no tasks, and then loses them.
    EmptyProjects,
    /// The team gains projects with one task each, and then loses them.
    FullProjects,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Stall {
    /// The engine's process is paused with SIGSTOP.
    Engine,
    /// Every client disconnects, and later resumes from its offset.
    Clients,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Role {
    Superuser,
    /// It has the rights of the tables' owner, and cannot make event triggers.
    Owner,
}

/// How a choice is spelt on the command line.
pub fn name(choice: impl ValueEnum) -> String {
    choice.to_possible_value().expect("no choice is hidden").get_name().to_owned()
}

/// The list that was given, or the scenario's default if none was.
pub fn or_default<T: Clone>(given: &[T], default: &[T]) -> Vec<T> {
    if given.is_empty() { default } else { given }.to_vec()
}

impl Options {
    pub fn with_engine_argument(&self, argument: &str) -> Options {
        let mut options = self.clone();
        options.engine_argument.push(argument.into());
        options
    }

    /// The queries of `filters` and `resume`, each with whether it has the subquery.
    pub fn filters(&self) -> Vec<(Query, bool)> {
        let with_forms = |query| self.subquery.iter().map(move |has_subquery| (query, *has_subquery));
        or_default(&self.query, &Query::FILTERS).into_iter().flat_map(with_forms).collect()
    }

    pub fn seconds(&self) -> u32 {
        self.seconds.unwrap_or(if self.quick { 3 } else { 20 })
    }

    pub fn rounds(&self) -> u32 {
        self.rounds.unwrap_or(if self.quick { 1 } else { 3 })
    }

    /// In microseconds, like every other time.
    pub fn patience(&self) -> i64 {
        i64::from(self.patience.unwrap_or(if self.quick { 10 } else { 30 })) * SECOND
    }
}
