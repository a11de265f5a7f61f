//! Real clusters under writes. Every request of every client, Electric's own included, goes to a serve node
//! chosen at random, and the checker allows no refetch that a test has not excused.

mod channels;
mod demo;
mod ecosystem;
mod edges;
mod large;
mod links;
mod log;
mod long_keys;
mod machines;
mod peers;
mod serve;
mod store;
mod upgrade;
mod windows;

use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Capture, Query, Report, Transport};
use sv_testbed::{Cluster, ClusterOptions, EngineOptions, Node, Postgres, Process};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::electric_client;
use crate::scene::{PATIENCE, Processes, Scene, TEAMS, visible_to};

/// A hundred more projects in twenty teams, so that every store node has a share of every client's history.
/// Users 1 to 6 stay in team 1, and user 9 sees everything.
const MORE_TEAMS: &str = "
    INSERT INTO team_projects SELECT p / 5, p FROM generate_series(100, 199) p;
    INSERT INTO tasks SELECT n, n / 10, 'task' FROM generate_series(1000, 1999, 4) n;
    INSERT INTO team_members SELECT 1, u FROM generate_series(2, 6) u;
    INSERT INTO team_members SELECT t, u FROM generate_series(20, 39) t, generate_series(1, 6) u WHERE (t + u) % 2 = 0;
    INSERT INTO team_members SELECT DISTINCT team_id, 9 FROM team_projects";

/// A transaction that changes several tasks must begin with this, or it can deadlock with the stage's writer.
const TAKE_TURN: &str = "SELECT pg_advisory_xact_lock(0)";

/// One NATS server starts faster than three. Subscriptions hardly linger, so a resume must read the store.
fn small() -> ClusterOptions {
    let engine =
        EngineOptions::default().flag("--page-bytes", "2000").flag("--linger", "1s").flag("--threads", 2);
    ClusterOptions { nats_servers: 1, ingest: 1, serve: 2, engine, ..Default::default() }
}

impl Processes for Cluster {
    fn any_failed(&mut self) -> bool {
        self.nodes().any(|node| node.exit_status().is_some_and(|status| !status.success()))
    }
}

struct Stage {
    scene: Scene<Cluster>,
    electric: Vec<Process>,
    stop_writing: oneshot::Sender<()>,
    writer: JoinHandle<Result<()>>,
}

impl Stage {
    async fn start(options: ClusterOptions) -> Result<Stage> {
        let (postgres, stores) = (Postgres::start().await?, options.store);
        postgres.execute(&format!("{TEAMS};{MORE_TEAMS}")).await?;
        let capture = Capture::begin(&postgres.url()).await?;
        let cluster = Cluster::start(&postgres.url(), options).await?;
        cluster.wait_until_placed(stores).await?;
        Stage::around(Scene::around(cluster.serve_urls(), cluster, postgres, capture)?).await
    }

    /// Electric's clients follow user 1, and the checker's own users 2 to 4. User 5 syncs now, and resumes
    /// only at the end, from whatever history is left.
    async fn around(mut scene: Scene<Cluster>) -> Result<Stage> {
        scene.synced(&visible_to(9), Transport::LongPoll).await?.leave();
        let electric = electric_client::start_clients(&scene).await?;
        for user in 2..=4 {
            scene.follow(&visible_to(user)).await?;
        }
        let absent = scene.synced(&visible_to(5), Transport::LongPoll).await?;
        scene.clients.add_later(absent, Duration::from_secs(3600));
        let (stop_writing, stopped) = oneshot::channel();
        let writer = tokio::spawn(write(scene.postgres.url(), stopped));
        Ok(Stage { scene, electric, stop_writing, writer })
    }

    fn cluster(&mut self) -> &mut Cluster {
        &mut self.scene.engine
    }

    /// Waits until a change, a move and a first sync have all got through.
    async fn flows(&self) -> Result<()> {
        let everyone_gains = "INSERT INTO team_projects SELECT 1, p FROM generate_series(100, 119) p";
        self.scene.commit_for_all(everyone_gains).await?;
        self.scene
            .commit_for_all("DELETE FROM team_projects WHERE team_id = 1 AND project_id >= 100")
            .await?;
        self.scene.synced(&visible_to(9), Transport::LongPoll).await?.leave();
        Ok(())
    }

    /// A stream from the first serve node, outside the record. It has said that it is up to date.
    async fn stream(&self, query: &Query) -> Result<Events> {
        let (handle, offset) = self.scene.place(query).await?;
        let live = [("handle", &*handle), ("offset", &offset), ("live", "true"), ("live_sse", "true")];
        let mut events = Events(self.scene.ask("GET", query, &live).await?);
        events.until("up-to-date").await?;
        Ok(events)
    }

    async fn judge(mut self) -> Result<Report> {
        drop(self.stop_writing);
        self.writer.await??;
        let end = electric_client::finish(&mut self.scene, self.electric).await?;
        std::mem::take(&mut self.scene.clients).finish(end, PATIENCE).await?;
        self.scene.judge().await
    }
}

struct Events(reqwest::Response);

impl Events {
    async fn until(&mut self, wanted: &str) -> Result<()> {
        loop {
            let text = self.0.chunk().await?.context("the stream ended")?;
            if String::from_utf8_lossy(&text).contains(wanted) {
                return Ok(());
            }
        }
    }
}

async fn write(url: String, mut stopped: oneshot::Receiver<()>) -> Result<()> {
    let (source, mut random) = (sv_testbed::connect(&url).await?, StdRng::seed_from_u64(3));
    while stopped.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
        let (team, user) = (random.random_range(20..40), random.random_range(1..=6));
        let (task, project) = (random.random_range(250..500) * 4, random.random_range(100..200));
        let statements = [
            format!("DELETE FROM team_members WHERE (team_id, user_id) = ({team}, {user})"),
            format!("INSERT INTO team_members VALUES ({team}, {user}) ON CONFLICT DO NOTHING"),
            format!("UPDATE tasks SET project_id = {project} WHERE id = {task}"),
            format!("UPDATE tasks SET title = md5(random()::text) WHERE project_id = {project}"),
        ];
        let transaction: Vec<_> = statements.into_iter().filter(|_| random.random_bool(0.4)).collect();
        source.batch_execute(&format!("{TAKE_TURN};{}", transaction.join(";"))).await?;
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// A metric, summed over nodes that are all running.
async fn total(nodes: &[Node], metric: &str) -> Result<f64> {
    let mut total = 0.0;
    for node in nodes {
        total += node.metric(metric).await?;
    }
    Ok(total)
}
