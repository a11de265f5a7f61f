//! The data, the subscriptions and the writes. Users are in teams, teams have projects, projects have tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use sv_checker::{Client, Clients, Habit, Nodes, Query, Transport};
use sv_testbed::connect;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::access::library;
use crate::documents::{self, ADMINISTRATORS};
use crate::everyday::application;
use crate::{articles, cards, lookalikes, screens};

const TEAMS_OF_USER: &str = "SELECT team_id FROM team_members WHERE user_id = $1";
const WRITERS: u32 = 48;
const DEPENDENCY_EVERY: Duration = Duration::from_millis(250);
const STORM_EVERY: Duration = Duration::from_secs(4);
const LARGE_CHANGE_EVERY: Duration = Duration::from_millis(1500);
/// Every 16th user is in this team, which is given thousands of projects at a time. Those have ids from here on.
const LARGE: u32 = 1_000_000;
const DOCUMENT_EVERY: Duration = Duration::from_millis(10);
const CARD_EVERY: Duration = Duration::from_millis(15);
const ACCESS_EVERY: Duration = Duration::from_millis(700);
const STREAMED_EVERY: Duration = Duration::from_secs(5);
const ARTICLE_EVERY: Duration = Duration::from_millis(50);
const LIBRARY_EVERY: Duration = Duration::from_millis(120);
pub const APPLICATION_WRITERS: u32 = 4;
const APPLICATION_WRITE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Workload {
    /// Subscriptions that are live from the start. A fifth as many arrive later, on data nobody has read.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(50..))]
    pub subscriptions: u32,
    /// Commits a second that a round must average. The writers aim higher, as Postgres is sometimes down.
    #[arg(long, default_value_t = 2000)]
    pub commits: u32,
    /// Clients connect to two edges. One takes the place of the third serve node, and so suffers that node's faults.
    #[arg(long)]
    pub edges: bool,
    /// Adds the requests behind past bugs: queries that look alike, and rows in many groups.
    #[arg(skip)]
    pub is_awkward: bool,
    /// Whether the nodes have the campaign's secret, key and file of shapes.
    #[arg(skip)]
    pub has_named_shapes: bool,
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
             INSERT INTO team_members SELECT {LARGE}, n FROM generate_series(1, {users} - 1, 16) n;
             CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id);
             CREATE INDEX ON tasks (label_id); CREATE INDEX ON team_members (user_id)"
        );
        let source = connect(url).await?;
        source.batch_execute(&sql).await?;
        for schema in [documents::schema(), cards::schema(), articles::schema(), library::schema()] {
            source.batch_execute(&schema).await?;
        }
        if self.is_awkward {
            source.batch_execute(&lookalikes::schema()).await?;
        }
        application::populate(&source).await?;
        Ok(source.batch_execute("ANALYZE").await?)
    }

    pub fn query(user: u32) -> Query {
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

    /// Negations, disjunctions and deeper nesting, over views that are shared, large or hold nulls.
    pub fn intricate_query(number: u32) -> Query {
        let visible = format!("(SELECT project_id FROM team_projects WHERE team_id IN ({TEAMS_OF_USER}))");
        let active = "(SELECT id FROM projects WHERE org_id = 1 AND NOT archived)";
        let predicate = match number % 7 {
            0 => format!("assignee_id = $1 AND project_id NOT IN {active}"),
            1 => format!("assignee_id = $1 AND (project_id IN {active} OR project_id IN {visible})"),
            2 => format!("assignee_id = $1 AND NOT (project_id IN {active} OR priority > 5)"),
            3 => format!("(project_id IN (SELECT id FROM projects WHERE NOT archived AND id IN {visible}))"),
            4 => format!(
                "assignee_id = $1 AND priority NOT IN (SELECT org_id FROM projects WHERE id IN {visible})"
            ),
            5 => format!("(project_id IN {visible}) AND project_id NOT IN {active}"),
            _ => format!(
                "assignee_id IN (SELECT user_id FROM team_members WHERE team_id > 0 AND team_id < {ADMINISTRATORS} \
                 AND team_id IN ({TEAMS_OF_USER})) AND (priority IS NULL OR project_id IN {active})"
            ),
        };
        // Half of these users are in the large team.
        Query::new("tasks", &predicate).param(number * 8 + 1)
    }

    /// Whether the query's result changes several times a second, so that silence means trouble.
    pub fn is_busy(query: &Query) -> bool {
        query.window.is_none()
            && query.predicate.as_ref().is_some_and(|predicate| predicate.starts_with("project_id IN"))
    }

    pub fn client(nodes: &Nodes, query: &Query, user: u32) -> Client {
        let transport = if user.is_multiple_of(3) { Transport::LongPoll } else { Transport::Sse };
        let client = nodes.client(query, transport).accepting_gzip(user % 7 < 4);
        if user % 4 == 3 { client.signed() } else { client }
    }

    /// Starts the clients. Latecomers arrive over `span`.
    pub fn subscribe(self, nodes: &Nodes, span: Duration) -> Clients {
        let mut clients = Clients::default();
        for user in 0..self.users() {
            let lateness = (user + 1).saturating_sub(self.subscriptions);
            clients.add_later(
                Self::client(nodes, &Self::query(user), user),
                span * lateness / (self.users() - self.subscriptions),
            );
        }
        let count = self.subscriptions / 25;
        let ordinary = (0..count).map(|number| Self::query(number * 12 + 1));
        let intricate = (0..count).map(Self::intricate_query).chain((0..count.max(13)).map(documents::query));
        let queries = ordinary.chain(intricate).chain(application::queries());
        for (number, query) in (0..).zip(queries) {
            Self::add_with_every_habit(&mut clients, nodes, &query, number);
        }
        screens::subscribe(&mut clients, nodes, self.subscriptions / 50, span);
        if self.has_named_shapes {
            library::subscribe(&mut clients, nodes, self);
        }
        if self.is_awkward {
            for (number, query) in (0..).zip(lookalikes::queries()) {
                Self::add_with_every_habit(&mut clients, nodes, &query, number);
            }
            for number in 1..=30 {
                let query = Query { full_replica: number % 2 == 0, ..Query::all("pages") };
                let client = Self::client(nodes, &query, number);
                clients.add_later(client, span * number / 30);
            }
        }
        clients
    }

    /// So the query's changes are both sent live and caught up with.
    pub fn add_with_every_habit(clients: &mut Clients, nodes: &Nodes, query: &Query, number: u32) {
        clients.add(Self::client(nodes, query, number));
        for (habit, shift) in [(Habit::Slow, 1), (Habit::Resuming, 2)] {
            // With a delay, recovery does not wait for it.
            let client = Self::client(nodes, query, number + shift).with_habit(habit);
            clients.add_later(client, Duration::from_millis(1));
        }
    }

    /// Adds clients that sync now, and then stay away for between 5 s and three minutes, or until the end.
    pub async fn add_sleepers(self, nodes: &Nodes, clients: &mut Clients) {
        let sync = |(index, query): (u32, Query)| async move {
            let mut sleeper = Self::client(nodes, &query, rand::random());
            let _ = timeout(Duration::from_secs(10), sleeper.catch_up(0)).await;
            (sleeper, Duration::from_secs(5 << (index % 6)))
        };
        let mut queries: Vec<_> = (0..24).map(|_| Self::query(rand::random_range(0..self.users()))).collect();
        queries.extend((0..6).map(|_| documents::query(rand::random_range(0..1000))));
        queries.extend((0..6).map(|_| cards::window(rand::random_range(0..40))));
        queries.extend((0..3).map(|_| screens::task_window(rand::random_range(0..20))));
        queries.extend([articles::narrow(0), articles::using(0, 0)]);
        queries.extend(application::queries());
        queries.extend(library::sleepers_queries().into_iter().filter(|_| self.has_named_shapes));
        queries.shuffle(&mut rand::rng());
        let mut syncing: FuturesUnordered<_> = (0..).zip(queries).map(sync).collect();
        while let Some((sleeper, away)) = syncing.next().await {
            clients.add_later(sleeper, away);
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

    /// A transaction that changes hundreds or thousands of rows, of a view's values, or of both.
    fn large_write(self, random: &mut StdRng) -> String {
        let (block, part) = (random.random_range(0..3), random.random_range(0..10));
        // Three blocks of projects that have no tasks, each with one that has.
        let first = LARGE + block * 10_000;
        let empty =
            format!("SELECT generate_series({first}, {first} + {})", [260, 600, 3000][block as usize]);
        let projects = format!("({empty} UNION ALL SELECT {block} + 1)");
        let team = format!(
            "WITH gone AS (DELETE FROM team_projects WHERE team_id = {LARGE} AND project_id IN {projects} RETURNING 1)
             INSERT INTO team_projects (team_id, project_id)
             SELECT {LARGE}, * FROM {projects} given WHERE NOT EXISTS (SELECT FROM gone)"
        );
        let (share, title) = ([4, 8, 40][block as usize], random.random::<u32>());
        let tasks = format!(
            "UPDATE tasks SET title = 'large {title}' WHERE id % {share} = {part} % {share} AND id < {LARGE}"
        );
        match random.random_range(0..8) {
            0..=2 => team,
            3 => tasks,
            4 => format!("{team}; {tasks}"),
            5 => format!(
                "WITH gone AS (DELETE FROM projects WHERE id IN ({empty}) RETURNING 1)
                 INSERT INTO projects (id, org_id, archived)
                 SELECT *, 1, false FROM ({empty}) made WHERE NOT EXISTS (SELECT FROM gone)"
            ),
            6 => format!("UPDATE projects SET archived = NOT archived WHERE id % 3 = {block}"),
            _ => format!(
                "UPDATE projects SET org_id = CASE WHEN id % 10 <> {part} THEN id % 2 END
                 WHERE id % 10 = {part} OR org_id IS NULL"
            ),
        }
    }

    pub fn write(self, url: &str, seed: u64) -> Writers {
        let mut writers = Writers::default();
        writers.redirect(url);
        let every = Duration::from_secs(1) * WRITERS / (self.commits * 23 / 20);
        let random = |number: u32| StdRng::seed_from_u64(seed << 8 | u64::from(number));
        for mut random in (0..WRITERS).map(random) {
            writers.add_counted(every, writers.task_commits.clone(), move || self.task_write(&mut random));
        }
        let [mut small, mut large] = [WRITERS, WRITERS + 1].map(random);
        writers.add(DEPENDENCY_EVERY, move || self.dependency_write(&mut small));
        writers.add(LARGE_CHANGE_EVERY, move || self.large_write(&mut large));
        let [mut rows, mut administrators] = [WRITERS + 20, WRITERS + 21].map(random);
        writers.add(DOCUMENT_EVERY, move || documents::write(&mut rows));
        writers.add(STORM_EVERY, move || documents::change_administrators(&mut administrators));
        for mut random in (0..APPLICATION_WRITERS).map(|number| random(WRITERS + 2 + number)) {
            writers.add(APPLICATION_WRITE_EVERY, move || application::transaction(&mut random));
        }
        let [mut rows, mut access, mut streamed, mut wide] = [22, 23, 24, 25].map(|it| random(WRITERS + it));
        writers.add(CARD_EVERY, move || cards::write(&mut rows));
        writers.add(ACCESS_EVERY, move || cards::change_access(&mut access));
        writers.add(STREAMED_EVERY, move || cards::streamed_transaction(&mut streamed));
        let mut long = random(WRITERS + 26);
        writers.add(LARGE_CHANGE_EVERY, move || articles::long_transaction(&mut long));
        let mut counts = 0..;
        writers.add(ARTICLE_EVERY, move || articles::write(&mut wide, counts.next().unwrap_or_default()));
        writers.add(STORM_EVERY, || toggle("team_projects", "project_id", 0, 0));
        let mut lending = random(WRITERS + 28);
        writers.add(LIBRARY_EVERY, move || library::write(&mut lending));
        if self.is_awkward {
            let mut random = random(WRITERS + 27);
            writers.add(ARTICLE_EVERY, move || lookalikes::write(&mut random));
        }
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
    url: watch::Sender<String>,
    gate: Arc<RwLock<()>>,
    /// The commits of the writers that change one task at a time.
    pub task_commits: Arc<AtomicU64>,
}

impl Writers {
    fn add(&mut self, every: Duration, next: impl FnMut() -> String + Send + 'static) {
        self.add_counted(every, Arc::default(), next);
    }

    fn add_counted(
        &mut self,
        every: Duration,
        commits: Arc<AtomicU64>,
        mut next: impl FnMut() -> String + Send + 'static,
    ) {
        let (mut urls, gate) = (self.url.subscribe(), self.gate.clone());
        self.tasks.spawn(async move {
            let mut due = Instant::now();
            loop {
                let url = urls.borrow_and_update().clone();
                let write = async {
                    while let Ok(source) = connect(&url).await {
                        while !source.is_closed() {
                            // After an outage it makes up for two seconds at most.
                            due = (due + every).max(Instant::now() - Duration::from_secs(2));
                            sleep_until(due).await;
                            let _open = gate.read().await;
                            // What committed is read from the log afterwards, so a conflict or an outage needs no note.
                            let sql = next();
                            match source.batch_execute(&sql).await {
                                Ok(()) => drop(commits.fetch_add(1, Relaxed)),
                                Err(_) if sql.starts_with("BEGIN") => {
                                    drop(source.batch_execute("ROLLBACK").await)
                                }
                                Err(_) => {}
                            }
                        }
                    }
                    sleep(Duration::from_millis(50)).await;
                };
                tokio::select! { () = write => {}, Ok(()) = urls.changed() => {} }
            }
        });
    }

    /// Every writer gives up its connection, and goes on at this URL.
    pub fn redirect(&self, url: &str) {
        self.url.send_replace(url.to_owned());
    }

    /// Waits for the writes in flight. There are no more while the guard lives.
    pub async fn pause(&self) -> OwnedRwLockWriteGuard<()> {
        self.gate.clone().write_owned().await
    }
}
