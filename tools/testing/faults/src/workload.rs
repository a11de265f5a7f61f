//! The data, the subscriptions and the writes. Users are in teams, teams have projects, projects have tasks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Client, Crowd, Nodes, Query, Transport};
use sv_testbed::connect;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const TEAMS_OF_USER: &str = "SELECT team_id FROM team_members WHERE user_id = $1";
const WRITERS: u32 = 48;
const DEPENDENCY_EVERY: Duration = Duration::from_millis(250);
const STORM_EVERY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Workload {
    /// Subscriptions that are live from the start. A fifth as many arrive later, on data nobody has read.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(50..))]
    pub subscriptions: u32,
    /// Commits a second that a round must average. The writers aim higher, as Postgres is sometimes down.
    #[arg(long, default_value_t = 2000)]
    pub commits: u32,
}

impl Workload {
    fn users(self) -> u32 {
        self.subscriptions * 6 / 5
    }

    fn teams(self) -> u32 {
        self.users().div_ceil(4)
    }

    fn projects(self) -> u32 {
        self.teams() * 2
    }

    fn tasks(self) -> u32 {
        self.projects() * 20
    }

    /// Every other user is also in team 0. A storm gives that team project 0, or takes it away.
    pub async fn populate(self, url: &str) -> Result<()> {
        let (users, projects, tasks) = (self.users(), self.projects(), self.tasks());
        let sql = format!(
            "CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int, assignee_id int, label_id int,
                 title text NOT NULL, priority int);
             CREATE TABLE projects (id int PRIMARY KEY, org_id int, archived bool);
             CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
             CREATE TABLE team_members (team_id int, user_id int, PRIMARY KEY (team_id, user_id));
             INSERT INTO tasks SELECT n, n / 20, n * 7 % {users}, n % 500, 'task ' || n, nullif(n % 10, 0)
                 FROM generate_series(0, {tasks} - 1) n;
             INSERT INTO projects SELECT n, n % 2, n % 7 = 0 FROM generate_series(0, {projects} - 1) n;
             INSERT INTO team_projects SELECT n / 2 + 1, n FROM generate_series(0, {projects} - 1) n;
             INSERT INTO team_members SELECT n / 4 + 1, n FROM generate_series(0, {users} - 1) n;
             INSERT INTO team_members SELECT 0, n FROM generate_series(0, {users} - 1, 2) n;
             CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id);
             CREATE INDEX ON tasks (label_id); CREATE INDEX ON team_members (user_id); ANALYZE"
        );
        Ok(connect(url).await?.batch_execute(&sql).await?)
    }

    fn query(user: u32) -> Query {
        let visible = format!("(SELECT project_id FROM team_projects WHERE team_id IN ({TEAMS_OF_USER}))");
        let tasks = |predicate: &str| Query::new("tasks", predicate).param(user);
        match user % 19 {
            0..=8 => tasks(&format!("project_id IN {visible}")),
            9 => tasks(&format!("project_id IN {visible}")).columns(&["id", "title"]),
            10..=12 => tasks(
                "assignee_id = $1 AND project_id IN (SELECT id FROM projects WHERE org_id = 1 AND NOT archived)",
            ),
            13..=14 => tasks(&format!("assignee_id = $1 AND project_id IN {visible}")),
            15 => tasks(
                "label_id = $1 % 500 AND assignee_id IN (SELECT user_id FROM team_members WHERE team_id = 0)",
            ),
            16 => {
                Query { full_replica: true, ..tasks(&format!("assignee_id = $1 OR project_id IN {visible}")) }
            }
            17 => tasks(&format!("assignee_id = $1 AND project_id NOT IN {visible}")),
            _ if user.is_multiple_of(10) => tasks("priority > 8 AND id % 50 < $1 % 3 + 1"),
            _ => Query::new("team_members", &format!("team_id > 0 AND team_id IN ({TEAMS_OF_USER})"))
                .param(user),
        }
    }

    /// Whether the query's result changes several times a second, so that silence means trouble.
    pub fn is_busy(query: &Query) -> bool {
        query.predicate.as_ref().is_some_and(|predicate| predicate.starts_with("project_id IN"))
    }

    fn client(nodes: &Nodes, user: u32) -> Client {
        let transport = if user.is_multiple_of(3) { Transport::LongPoll } else { Transport::Sse };
        nodes.client(&Self::query(user), transport).accepting_gzip(user % 7 < 4)
    }

    /// Starts the clients. Latecomers arrive over `span`.
    pub fn subscribe(self, nodes: &Nodes, span: Duration) -> Crowd {
        let mut crowd = Crowd::default();
        for user in 0..self.users() {
            let lateness = (user + 1).saturating_sub(self.subscriptions);
            crowd.add_later(Self::client(nodes, user), span * lateness / (self.users() - self.subscriptions));
        }
        crowd
    }

    /// Adds clients that sync now, and then stay away for between 5 s and three minutes, or until the end.
    pub async fn add_sleepers(self, nodes: &Nodes, crowd: &mut Crowd) {
        let sync = |index: u32| async move {
            let mut sleeper = Self::client(nodes, rand::random_range(0..self.users()));
            let _ = timeout(Duration::from_secs(10), sleeper.catch_up(0)).await;
            (sleeper, Duration::from_secs(5 << (index % 6)))
        };
        for (sleeper, away) in futures::future::join_all((0..24).map(sync)).await {
            crowd.add_later(sleeper, away);
        }
    }

    fn task_write(self, random: &mut StdRng) -> String {
        let mut below = |limit: u32| random.random_range(0..limit);
        let (id, project, user) = (below(self.tasks()), below(self.projects()), below(self.users()));
        let (title, priority) = (below(u32::MAX), below(10));
        let upsert = |assignments: &str| {
            format!(
                "INSERT INTO tasks (id, project_id, assignee_id, label_id, title, priority)
                 VALUES ({id}, {project}, {user}, {id} % 500, 'task {title}', nullif({priority}, 0))
                 ON CONFLICT (id) DO UPDATE SET {assignments}"
            )
        };
        match below(200) {
            0 => format!("UPDATE tasks SET title = 'bulk {title}' WHERE project_id = {project}"),
            1..=2 => format!("UPDATE tasks SET id = {} WHERE id = {id}", below(self.tasks())),
            3..=8 => format!("DELETE FROM tasks WHERE id = {id}"),
            9..=20 => upsert("project_id = excluded.project_id"),
            21..=32 => upsert("assignee_id = excluded.assignee_id"),
            33..=60 => upsert("priority = excluded.priority"),
            _ => upsert("title = excluded.title"),
        }
    }

    fn dependency_write(self, random: &mut StdRng) -> String {
        let mut below = |limit: u32| random.random_range(0..limit);
        let (user, project) = (below(self.users()), below(self.projects()));
        let other_team = |home: u32| (home + self.teams() / 2) % self.teams() + 1;
        let sharing = toggle("team_projects", "project_id", other_team(project / 2), project);
        match below(5) {
            0 => toggle("team_members", "user_id", 0, user),
            1 => toggle("team_members", "user_id", other_team(user / 4), user),
            2 => format!("UPDATE projects SET archived = NOT archived WHERE id = {project}"),
            3 => sharing,
            _ => format!(
                "{sharing}; UPDATE tasks SET project_id = {project} WHERE id = {}",
                below(self.tasks())
            ),
        }
    }

    pub fn write(self, url: &str, seed: u64) -> Writers {
        let mut writers = Writers::default();
        let every = Duration::from_secs(1) * WRITERS / (self.commits * 23 / 20);
        let random = |number: u32| StdRng::seed_from_u64(seed << 8 | u64::from(number));
        for mut random in (0..WRITERS).map(random) {
            writers.add(url, every, move || self.task_write(&mut random));
        }
        let mut random = random(WRITERS);
        writers.add(url, DEPENDENCY_EVERY, move || self.dependency_write(&mut random));
        writers.add(url, STORM_EVERY, || toggle("team_projects", "project_id", 0, 0));
        writers
    }
}

fn toggle(table: &str, column: &str, team: u32, member: u32) -> String {
    format!(
        "WITH gone AS (DELETE FROM {table} WHERE team_id = {team} AND {column} = {member} RETURNING 1)
         INSERT INTO {table} (team_id, {column}) SELECT {team}, {member} WHERE NOT EXISTS (SELECT FROM gone)"
    )
}

/// Connections that commit on a schedule, until this is dropped.
#[derive(Default)]
pub struct Writers {
    tasks: JoinSet<()>,
    gate: Arc<RwLock<()>>,
}

impl Writers {
    fn add(&mut self, url: &str, every: Duration, mut next: impl FnMut() -> String + Send + 'static) {
        let (url, gate) = (url.to_owned(), self.gate.clone());
        self.tasks.spawn(async move {
            let mut due = Instant::now();
            loop {
                while let Ok(source) = connect(&url).await {
                    while !source.is_closed() {
                        // After an outage it makes up for two seconds at most.
                        due = (due + every).max(Instant::now() - Duration::from_secs(2));
                        sleep_until(due).await;
                        let _open = gate.read().await;
                        // What committed is read from the log afterwards, so a conflict or an outage needs no note.
                        let _ = source.batch_execute(&next()).await;
                    }
                }
                sleep(Duration::from_millis(50)).await;
            }
        });
    }

    /// Waits for the writes in flight. There are no more while the guard incarnations.
    pub async fn pause(&self) -> OwnedRwLockWriteGuard<()> {
        self.gate.clone().write_owned().await
    }
}
