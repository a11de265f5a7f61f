//! The data, the writes and the true answers, which are the same for both engines.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::channel::mpsc;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use sv_testbed::{Postgres, PostgresOptions};
use tokio_postgres::{Client, SimpleQueryMessage, Statement};

use crate::replica::{COLUMNS, Edit, Row, digest, hash};

pub const USERS: u32 = 5_000;
pub const USERS_PER_TEAM: u32 = 5;
pub const TASKS_PER_TEAM: u32 = 500;
pub const TASKS_PER_PROJECT: u32 = 100;
pub const TAGGINGS_PER_TASK: usize = 2;
/// Projects from this one on are in teams without members, until a storm moves them.
pub const FIRST_SPARE_PROJECT: u32 = 5_000;
pub const SPARE_PROJECTS: u32 = 20;

pub const FILTER: &str = "project_id IN (SELECT id FROM projects \
    WHERE team_id IN (SELECT team_id FROM memberships WHERE user_id = $1))";

/// A window's order and limit. `zero/queries.mjs` has the same.
pub const ORDER_BY: &str = "updated_at DESC";
pub const LIMIT: usize = 50;

/// What each user subscribes to.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Query {
    /// All the tasks of their teams' projects.
    #[default]
    All,
    /// The 50 of those that were edited last.
    Window,
    /// That window with each task's assignee and labels, and the number of all their tasks in each status.
    Screen,
}

impl Query {
    pub fn has_window(self) -> bool {
        self != Query::All
    }
}

/// Each index ends in the primary key, because Zero reads in that order and copies these indexes.
const DATA: &str = "
    CREATE TABLE tasks AS SELECT id, id / 100 AS project_id, id % 5000 AS assignee_id,
        md5(id::text) || md5((-id)::text) AS title, 'status ' || id % 3 AS status, id % 4 AS priority,
        0 AS version, 1700000000000000 + id AS updated_at FROM generate_series(0, 501999) id;
    CREATE TABLE projects AS SELECT id, id / 5 + 1 AS team_id FROM generate_series(0, 5019) id;
    CREATE TABLE memberships AS SELECT user_id, unnest(ARRAY[0, user_id / 5 + 1]) AS team_id
        FROM generate_series(0, 4999) user_id;
    ALTER TABLE tasks ADD PRIMARY KEY (id);
    ALTER TABLE projects ADD PRIMARY KEY (id);
    ALTER TABLE memberships ADD PRIMARY KEY (user_id, team_id);
    CREATE INDEX ON tasks (project_id, id);
    CREATE INDEX ON projects (team_id, id);
    CREATE INDEX ON memberships (team_id, user_id)";

/// Zero can read a window from either end of its join, and needs an index for each.
const WINDOW_INDEXES: &str = "
    CREATE INDEX ON tasks (updated_at DESC, id);
    CREATE INDEX ON tasks (project_id, updated_at DESC, id)";

/// Zero reads the rows of a count in the order of its groups.
const SCREEN_DATA: &str = "
    CREATE TABLE users AS SELECT id, left(md5(id::text), 16) AS name FROM generate_series(0, 4999) id;
    CREATE TABLE labels AS SELECT id, left(md5(id::text), 8) AS name FROM generate_series(0, 39) id;
    CREATE TABLE taggings AS SELECT id, id / 2 AS task_id, id % 2 * 20 + abs(hashint4(id) % 20) AS label_id
        FROM generate_series(0, 1003999) id;
    ALTER TABLE users ADD PRIMARY KEY (id);
    ALTER TABLE labels ADD PRIMARY KEY (id);
    ALTER TABLE taggings ADD PRIMARY KEY (id);
    CREATE INDEX ON taggings (task_id, id);
    CREATE INDEX ON taggings (label_id, id);
    CREATE INDEX ON tasks (assignee_id, id);
    CREATE INDEX ON tasks (project_id, status, id)";

/// Latency counts from this time, which is just before the commit.
const NOW: &str = "(date_part('epoch', clock_timestamp()) * 1e6)::bigint";

/// Each connection waits for the disk at every commit, so a higher rate needs more of them.
const COMMITS_PER_WRITER: u32 = 100;
const MAX_WRITERS: u32 = 256;
/// Consecutive writes share a connection, so that its backend wakes once for all of them.
const RUN: usize = 4;
const PIPELINE: usize = 256;
/// A prime, so writes visit every task in turn. Its remainders are large, so they are spread over the teams.
const STRIDE: u64 = 2_654_435_761;

pub async fn load(query: Query) -> Result<Postgres> {
    let options = PostgresOptions::default()
        .set("fsync", "on")
        .set("full_page_writes", "off")
        .set("max_connections", MAX_WRITERS + 100)
        .set("shared_buffers", "4GB")
        .set("max_wal_size", "16GB")
        .set("checkpoint_timeout", "30min");
    let postgres = Postgres::start_with(options).await?;
    let indexes = if query.has_window() { WINDOW_INDEXES } else { "" };
    let related = if query == Query::Screen { SCREEN_DATA } else { "" };
    for statements in [DATA, indexes, related, "VACUUM ANALYZE", "CHECKPOINT"] {
        postgres.execute(statements).await?;
    }
    Ok(postgres)
}

/// Makes the tasks of a storm's project the newest of all, so that it will replace every window.
pub async fn refresh(postgres: &Postgres, number: u32) -> Result<()> {
    let project = FIRST_SPARE_PROJECT + number;
    postgres.execute(&format!("UPDATE tasks SET updated_at = {NOW} WHERE project_id = {project}")).await
}

/// Gives a project to the team that everyone is in, and returns when.
pub async fn storm(postgres: &Postgres, number: u32) -> Result<i64> {
    let project = FIRST_SPARE_PROJECT + number;
    let update = format!("UPDATE projects SET team_id = 0 WHERE id = {project} RETURNING {NOW}");
    Ok(postgres.connect().await?.query_one(&update, &[]).await?.get(0))
}

/// The digest of what Postgres itself answers to a user's query.
pub async fn answer(client: &Client, query: Query, user: u32) -> Result<u64> {
    let (columns, rows) = (COLUMNS.join(","), format!("SELECT * FROM tasks WHERE {FILTER}"));
    // The `OFFSET` keeps Postgres from scanning the whole table in order.
    let window =
        format!("SELECT {columns} FROM ({rows} OFFSET 0) tasks ORDER BY {ORDER_BY}, id LIMIT {LIMIT}");
    let query = match query {
        Query::All => format!("SELECT {columns} FROM ({rows}) tasks"),
        Query::Window => window,
        Query::Screen => format!(
            "{window};
            WITH list AS ({window}), tagged AS (SELECT * FROM taggings WHERE task_id IN (SELECT id FROM list))
            SELECT 'taggings', id, NULL, task_id, label_id FROM tagged
            UNION ALL SELECT 'users', id, name, NULL, NULL FROM users WHERE id IN (SELECT assignee_id FROM list)
            UNION ALL SELECT 'labels', id, name, NULL, NULL FROM labels WHERE id IN (SELECT label_id FROM tagged);
            SELECT status, count(*) FROM ({rows}) tasks GROUP BY status"
        ),
    };
    let messages = client.simple_query(&query.replace("$1", &user.to_string())).await?;
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(std::array::from_fn(|column| row.try_get(column).ok().flatten().map_or(0, hash)))
        }
        _ => None::<Row>,
    });
    Ok(digest(rows))
}

/// Commits single-row edits over the first `tasks`, each sent when it is due whatever became of the others.
pub async fn write(url: &str, tasks: u32, rate: u32, seconds: u32) -> Result<Vec<Edit>> {
    let connections = (rate / COMMITS_PER_WRITER).clamp(4, MAX_WRITERS);
    let writers = try_join_all((0..connections).map(|_| connect_writer(url))).await?;
    let (lanes, writing): (Vec<_>, Vec<_>) = (writers.into_iter())
        .map(|(client, statement)| {
            let (lane, ids) = mpsc::unbounded();
            (lane, tokio::spawn(edit_each(client, statement, ids)))
        })
        .unzip();
    std::thread::spawn(move || {
        let started = Instant::now();
        for count in 0..rate * seconds {
            while started.elapsed() < Duration::from_secs(count.into()) / rate {
                std::thread::sleep(Duration::from_millis(1));
            }
            if lanes[count as usize / RUN % lanes.len()].unbounded_send(nth_task(count, tasks)).is_err() {
                return;
            }
        }
    });
    Ok(try_join_all(writing).await?.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

fn nth_task(count: u32, tasks: u32) -> i32 {
    (u64::from(count) * STRIDE % u64::from(tasks)) as i32
}

async fn connect_writer(url: &str) -> Result<(Client, Statement)> {
    let client = sv_testbed::connect(url).await?;
    let update = format!(
        "UPDATE tasks SET title = reverse(title), version = version + 1, updated_at = {NOW}, \
        status = CASE WHEN random() < 0.25 THEN 'status ' || (right(status, 1)::int + 1) % 3 ELSE status END \
        WHERE id = $1 RETURNING version, updated_at"
    );
    let statement = client.prepare(&update).await?;
    Ok((client, statement))
}

async fn edit_each(
    client: Client,
    update: Statement,
    ids: mpsc::UnboundedReceiver<i32>,
) -> Result<Vec<Edit>> {
    let (client, update) = (&client, &update);
    let edit = |id: i32| async move {
        let row = client.query_one(update, &[&id]).await?;
        Ok(Edit { task: id as u32, version: row.get::<_, i32>(0) as u32, at: row.get(1) })
    };
    ids.map(edit).buffer_unordered(PIPELINE).try_collect().await
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Writes that bunch in one team share their trips to its sockets, which flatters an engine.
    #[test]
    fn neighbouring_writes_reach_different_teams() {
        for teams in [40, 200, 1_000] {
            let team_of = |count| nth_task(count, teams * TASKS_PER_TEAM) as u32 / TASKS_PER_TEAM;
            let reached: BTreeSet<_> = (0..teams / 4).map(team_of).collect();
            assert!(reached.len() as u32 >= teams / 5, "{} of {teams}", reached.len());
        }
    }
}
