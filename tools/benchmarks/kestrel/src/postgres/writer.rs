//! Open-loop writers: each write is one prepared statement and one transaction, sent when it is due.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures::channel::mpsc;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Mutex;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};

use crate::histogram::Histogram;
use crate::model::state::Link;
use crate::model::task::{COLUMNS, content};
use crate::model::traffic::{Traffic, Write};
use crate::now;
use crate::run::Load;
use crate::source::Deadline;

/// Consecutive writes share a connection, so that its backend wakes once for all of them.
const RUN: usize = 4;
const PIPELINE: usize = 256;
pub const PROMOTION_TIMEOUT: Duration = Duration::from_secs(120);

const STATEMENTS: [&str; 14] = [
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4 WHERE id = $5",
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4 WHERE id >= $5 AND id < $6",
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4, assignee_id = $6 WHERE id = $5",
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4, project_id = $6 WHERE id = $5",
    "INSERT INTO tasks VALUES ($5, $6, $7, $8, $2, $3, $4, $1)",
    "DELETE FROM tasks WHERE id = $1",
    "INSERT INTO team_members VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "DELETE FROM team_members WHERE team_id = $1 AND user_id = $2",
    "INSERT INTO team_projects VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "DELETE FROM team_projects WHERE team_id = $1 AND project_id = $2",
    "UPDATE projects SET archived = $2 WHERE id = $1",
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4 WHERE id = ANY($5::int4[])",
    "INSERT INTO team_projects SELECT $1, unnest($2::int4[]) ON CONFLICT DO NOTHING",
    "DELETE FROM team_projects WHERE team_id = $1 AND project_id = ANY($2::int4[])",
];

/// These follow [`STATEMENTS`] if `tasks` has the columns of the `filters` part. A NULL leaves a column as it is.
const WITH_DETAILS: [&str; 2] = [
    "INSERT INTO tasks VALUES ($5, $6, $7, $8, $2, $3, $4, $1, \
        $9::text::int4, $10::text::timestamptz, $11::text::int4[], $12::text::jsonb)",
    "UPDATE tasks SET updated_at = $1, title = $2, status = $3, priority = $4, \
        org_id = coalesce($6::text::int4, org_id), due_at = coalesce($7::text::timestamptz, due_at), \
        watcher_ids = coalesce($8::text::int4[], watcher_ids), attributes = coalesce($9::text::jsonb, attributes) \
        WHERE id = $5",
];

/// Returns how long after it was due each write was confirmed. The first writer is kept for large transactions.
pub async fn write(
    writers: Vec<Arc<Writer>>,
    load: Arc<Load>,
    from: i64,
    until: Deadline,
) -> Result<Histogram> {
    let (lanes, tasks): (Vec<_>, Vec<_>) = (writers.into_iter())
        .map(|writer| {
            let (lane, writes) = mpsc::unbounded();
            (lane, tokio::spawn(writer.run(writes)))
        })
        .unzip();
    std::thread::spawn(move || {
        let traffic = Traffic::new(&load.profile, &load.world, &load.subscribers, from);
        for (count, (due, write)) in traffic.take_while(|(due, _)| *due < until.at()).enumerate() {
            while due > now() {
                std::thread::sleep(Duration::from_millis(1));
            }
            let lane = if write.is_large() { 0 } else { 1 + count / RUN % (lanes.len() - 1) };
            if lanes[lane].unbounded_send((due, write)).is_err() {
                return;
            }
        }
    });
    let parts: Result<Vec<_>> = try_join_all(tasks).await?.into_iter().collect();
    Ok(Histogram::merged(&parts?))
}

struct Connection {
    client: Client,
    statements: Vec<Statement>,
}

impl Connection {
    async fn open(url: &str) -> Result<Arc<Connection>> {
        let client = sv_testbed::connect(url).await?;
        // Rows are then locked in the order of their ids, so writers cannot deadlock.
        let settings = "SET enable_bitmapscan = off; SET enable_seqscan = off; SET jit = off";
        client.batch_execute(&format!("{settings}; SET plan_cache_mode = force_generic_plan")).await?;
        let has_details = client.prepare("SELECT * FROM tasks").await?.columns().len() >= COLUMNS.len();
        let all = STATEMENTS.iter().chain(WITH_DETAILS.iter().filter(|_| has_details));
        let statements = try_join_all(all.map(|sql| client.prepare(sql))).await?;
        Ok(Arc::new(Connection { client, statements }))
    }
}

pub struct Writer {
    connection: Mutex<Arc<Connection>>,
    /// Where to go on if the primary is lost. The URL must reach the standby only once that has been promoted.
    pub standby_url: Option<String>,
}

impl Writer {
    pub async fn connect(url: &str) -> Result<Writer> {
        Ok(Writer { connection: Mutex::new(Connection::open(url).await?), standby_url: None })
    }

    /// A write that is lost with the primary is sent again, as an application would do.
    async fn execute(&self, statement: usize, values: &[&(dyn ToSql + Sync)]) -> Result<()> {
        let first = self.connection.lock().await.clone();
        let Err(error) = first.client.execute(&first.statements[statement], values).await else {
            return Ok(());
        };
        let Some(url) = self.standby_url.as_ref().filter(|_| error.as_db_error().is_none()) else {
            return Err(error.into());
        };
        let mut connection = self.connection.lock().await;
        if Arc::ptr_eq(&connection, &first) {
            *connection =
                sv_testbed::eventually("a promotion", PROMOTION_TIMEOUT, || Connection::open(url)).await?;
        }
        let second = connection.clone();
        drop(connection);
        match second.client.execute(&second.statements[statement], values).await {
            // The first attempt had committed.
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    async fn run(self: Arc<Self>, writes: mpsc::UnboundedReceiver<(i64, Write)>) -> Result<Histogram> {
        let mut lateness = Histogram::default();
        let mut confirmed = writes.map(|(due, write)| self.commit(due, write)).buffer_unordered(PIPELINE);
        while let Some(due) = confirmed.try_next().await? {
            lateness.record(now() - due);
        }
        Ok(lateness)
    }

    /// Commits one write, with `due` as the `updated_at` of the tasks that it edits, and returns `due`.
    pub async fn commit(&self, due: i64, write: Write) -> Result<i64> {
        type Value = Box<dyn ToSql + Send + Sync>;
        let int4 = |number: u32| Box::new(number as i32) as Value;
        let int8 = |number: u32| Box::new(i64::from(number)) as Value;
        let array = |ids: Vec<u32>| Box::new(Vec::from_iter(ids.into_iter().map(|id| id as i32))) as Value;
        let stamped = |rest: Vec<Value>| {
            let (title, status, priority) = content(due);
            let time = UNIX_EPOCH + Duration::from_micros(due as u64);
            let stamp: [Value; 4] = [Box::new(time), Box::new(title), Box::new(status), Box::new(priority)];
            stamp.into_iter().chain(rest).collect()
        };
        let (statement, values): (usize, Vec<Value>) = match write {
            Write::Edit(ids) if ids.len() == 1 => (0, stamped(vec![int8(ids.start)])),
            Write::Edit(ids) => (1, stamped(vec![int8(ids.start), int8(ids.end)])),
            Write::Reassign { id, assignee } => (2, stamped(vec![int8(id), int4(assignee)])),
            Write::Move { id, project } => (3, stamped(vec![int8(id), int4(project)])),
            Write::Insert(task) => {
                let mut values =
                    vec![int8(task.id), int4(task.project), int4(task.assignee), int4(task.label)];
                values.extend(
                    task.details
                        .iter()
                        .flat_map(|details| details.print())
                        .map(|text| Box::new(text) as Value),
                );
                (if task.details.is_some() { 14 } else { 4 }, stamped(values))
            }
            Write::Detail { id, column, details } => {
                let text = |(index, text)| Box::new((index == column).then_some(text)) as Value;
                (
                    15,
                    stamped(
                        [int8(id)]
                            .into_iter()
                            .chain(details.print().into_iter().enumerate().map(text))
                            .collect(),
                    ),
                )
            }
            Write::Delete(id) => (5, vec![int8(id)]),
            Write::Set(Link::Member { team, user }, set) => {
                (if set { 6 } else { 7 }, vec![int4(team), int4(user)])
            }
            Write::Set(Link::Shared { team, project }, set) => {
                (if set { 8 } else { 9 }, vec![int4(team), int4(project)])
            }
            Write::Set(Link::Archived { project }, set) => (10, vec![int4(project), Box::new(set)]),
            Write::EditMany(ids) => (11, stamped(vec![array(ids)])),
            Write::ShareMany { team, projects, given } => {
                (if given { 12 } else { 13 }, vec![int4(team), array(projects)])
            }
        };
        self.execute(statement, &Vec::from_iter(values.iter().map(|value| &**value as _))).await?;
        Ok(due)
    }
}
