//! Copies the world into Postgres.

use std::fmt::Write;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use sv_testbed::connect;

use crate::model::filters;
use crate::model::profile::Mix;
use crate::model::task::Task;
use crate::model::world::World;

pub const TABLES: &str = "
    CREATE TABLE tasks (id int8 NOT NULL, project_id int4 NOT NULL, assignee_id int4 NOT NULL,
        label_id int4 NOT NULL, title text NOT NULL, status text NOT NULL, priority int2 NOT NULL,
        updated_at timestamptz NOT NULL) WITH (fillfactor = 90);
    CREATE TABLE projects (id int4 PRIMARY KEY, org_id int4 NOT NULL, archived bool NOT NULL);
    CREATE TABLE team_projects (team_id int4, project_id int4, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (team_id int4, user_id int4, PRIMARY KEY (team_id, user_id))";

const INDEXES: [&str; 7] = [
    "CREATE UNIQUE INDEX tasks_pkey ON tasks (id)",
    "CREATE INDEX ON tasks (project_id)",
    "CREATE INDEX ON tasks (assignee_id)",
    "CREATE INDEX ON tasks (label_id)",
    "CREATE INDEX ON projects (org_id)",
    "CREATE INDEX ON team_projects (project_id)",
    "CREATE INDEX ON team_members (user_id)",
];

const COPIES: usize = 12;
const PROJECTS_AT_A_TIME: u32 = 200;

/// A value that differs between any two databases that [`load`] makes. It samples the rows, so it also changes with the
/// code that generates them.
pub fn contents(world: &World, mix: Mix) -> impl std::hash::Hash + use<> {
    let schema = (TABLES, INDEXES, filters::TABLES, mix.filters.then_some(filters::INDEXES));
    let ids = (0..world.task_count()).rev().step_by(world.task_count() as usize / 10_000 + 1);
    let project = |id| (world.task_ids(id), world.owner(id), world.organisation(id), world.archived(id));
    let projects = Vec::from_iter((0..world.project_count()).map(project));
    let members = Vec::from_iter(world.members_of_team.pairs());
    (schema, world.seed, print_tasks(ids.filter_map(|id| world.task(id))), projects, members)
}

pub async fn load(url: &str, world: &Arc<World>, mix: Mix) -> Result<()> {
    let client = connect(url).await?;
    client.batch_execute(TABLES).await?;
    if world.has_details {
        client.batch_execute(filters::TABLES).await?;
    }
    let tasks = (0..COPIES).map(|share| {
        let firsts =
            (0..world.project_count()).step_by(PROJECTS_AT_A_TIME as usize).skip(share).step_by(COPIES);
        let world = world.clone();
        let parts = firsts.map(move |first| {
            let world = world.clone();
            move || print_tasks(world.tasks_in(first..first + PROJECTS_AT_A_TIME))
        });
        copy(url, "tasks", parts)
    });
    let mut projects = String::new();
    for project in 0..world.project_count() {
        writeln!(projects, "{project}\t{}\t{}", world.organisation(project), world.archived(project))?;
    }
    let pairs = |(team, other)| format!("{team}\t{other}\n");
    let small = [
        ("projects", projects),
        ("team_projects", world.projects_of_team.pairs().map(pairs).collect()),
        ("team_members", world.members_of_team.pairs().map(pairs).collect()),
    ];
    let small = small.map(|(table, text)| copy(url, table, std::iter::once(|| text.into_bytes())));
    tokio::try_join!(try_join_all(tasks), try_join_all(small))?;

    client.batch_execute("VACUUM (FREEZE, ANALYZE)").await?;
    create_indexes(url, if mix.filters { &filters::INDEXES } else { &[] }).await
}

/// Builds the usual ones and some more, all at once, and gives `tasks` its primary key.
pub async fn create_indexes(url: &str, more: &[&str]) -> Result<()> {
    let indexes = INDEXES.iter().chain(more);
    try_join_all(indexes.map(async |index| {
        let settings = "SET maintenance_work_mem = '1GB'; SET max_parallel_maintenance_workers = 4";
        anyhow::Ok(connect(url).await?.batch_execute(&format!("{settings}; {index}")).await?)
    }))
    .await?;
    Ok(connect(url).await?.batch_execute("ALTER TABLE tasks ADD PRIMARY KEY USING INDEX tasks_pkey").await?)
}

/// Runs one `COPY`. Each part is a function that prints some rows, and runs on a thread of its own.
pub async fn copy<F>(url: &str, table: &str, parts: impl Iterator<Item = F>) -> Result<()>
where
    F: FnOnce() -> Vec<u8> + Send + 'static,
{
    let client = connect(url).await?;
    let mut sink = std::pin::pin!(client.copy_in::<_, Bytes>(&format!("COPY {table} FROM STDIN")).await?);
    let mut parts = futures::stream::iter(parts).map(tokio::task::spawn_blocking).buffered(2);
    while let Some(part) = parts.next().await {
        sink.send(part?.into()).await?;
    }
    sink.finish().await?;
    Ok(())
}

/// Prints tasks in the text format of `COPY`.
pub fn print_tasks(tasks: impl IntoIterator<Item = Task>) -> Vec<u8> {
    let mut text = Vec::new();
    for task in tasks {
        task.print(|_, cell| {
            text.extend(cell);
            text.push(b'\t');
        });
        text.pop();
        text.push(b'\n');
    }
    text
}
