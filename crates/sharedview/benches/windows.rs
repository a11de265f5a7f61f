//! Windows over a million tasks, on a real Postgres and the real binary: first in one process, and then in a cluster.
//! `journal/results/performance.md` explains the figures. Every window that is timed is also compared with Postgres's answer.
//!
//! `cargo bench -p sharedview --bench windows -- [process | cluster] [FLAG=VALUE …]`. The flags go to the engine.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use sv_checker::Query;
use sv_testbed::{Cluster, ClusterOptions, Engine, EngineOptions, Postgres, PostgresOptions, cpu_seconds};

const USERS: usize = 38_000;
const ORDER: &str = "at DESC, id DESC";
/// The most that the first 50 rows may take, once they are resident.
const TARGET: Duration = Duration::from_millis(50);

/// Each of 50,000 projects has 20 tasks, and project 50,000 has 100,000 newer ones. Every user is in a team of 38
/// members and 20 projects. The first 4,000 also share team 1, with 100 projects, and the next 4,000 team 2, with all
/// 50,000. Team 2 has 200 more members, who are in no other.
const DATA: &str = "
    CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int, at timestamptz NOT NULL, title text);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    INSERT INTO tasks SELECT n, n % 50000, '2026-01-01'::timestamptz + n::int8 * 7919 % 1000003 * interval '1 s',
        repeat(md5(n::text), 4) FROM generate_series(0, 999999) n;
    INSERT INTO tasks SELECT n, 50000, '2026-06-01'::timestamptz + n * interval '1 ms', repeat(md5(n::text), 4)
        FROM generate_series(1000000, 1099999) n;
    CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (at, id);
    INSERT INTO team_projects SELECT 1, p FROM generate_series(40000, 40099) p;
    INSERT INTO team_projects SELECT 2, p FROM generate_series(0, 49999) p;
    INSERT INTO team_projects SELECT 10 + p / 20, p FROM generate_series(0, 19999) p;
    INSERT INTO team_members SELECT u, 10 + u % 1000 FROM generate_series(0, 37999) u;
    INSERT INTO team_members SELECT u, 1 + u / 4000 FROM generate_series(0, 7999) u;
    INSERT INTO team_members SELECT u, 2 FROM generate_series(38000, 38199) u;
    ANALYZE";

fn visible_to(user: usize) -> Query {
    let teams = "SELECT team_id FROM team_members WHERE user_id = $1";
    let filter = format!("project_id IN (SELECT project_id FROM team_projects WHERE team_id IN ({teams}))");
    Query::new("tasks", &filter).param(user).first(50, ORDER)
}

struct Bench<'a> {
    source: tokio_postgres::Client,
    /// The node that serves, and those that store.
    serve: &'a Engine,
    stores: Vec<&'a Engine>,
    http: reqwest::Client,
}

struct Client {
    query: Query,
    place: Option<[String; 2]>,
    ids: BTreeSet<i64>,
}

impl Bench<'_> {
    async fn request(&self, client: &mut Client) -> Result<()> {
        let request =
            self.http.get(format!("{}/v1/shape", self.serve.url())).query(&client.query.url_parameters());
        let request = match &client.place {
            Some([handle, offset]) => request.query(&[("handle", handle), ("offset", offset)]),
            None => request.query(&[("offset", "-1")]),
        };
        let response = loop {
            let response = request.try_clone().context("it has no body")?.send().await?;
            if response.status() != 503 {
                break response.error_for_status()?;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        };
        let header = |name| response.headers()[name].to_str().map(String::from);
        client.place = Some([header("electric-handle")?, header("electric-offset")?]);
        for message in serde_json::from_slice::<Vec<Value>>(&response.bytes().await?)? {
            let Some(id) = message["value"]["id"].as_str().map(str::parse).transpose()? else { continue };
            _ = if message["headers"]["operation"] == "delete" {
                client.ids.remove(&id)
            } else {
                client.ids.insert(id)
            };
        }
        Ok(())
    }

    async fn sync(&self, query: Query) -> Result<(Client, Duration)> {
        let (mut client, began) = (Client { query, place: None, ids: BTreeSet::new() }, Instant::now());
        self.request(&mut client).await?;
        Ok((client, began.elapsed()))
    }

    /// Commits, and returns a position that the engine reaches only with that transaction.
    async fn commit(&self, sql: &str) -> Result<u64> {
        self.source.batch_execute(sql).await?;
        let marker = "SELECT (pg_logical_emit_message(true, 'bench', '') - '0/0')::int8";
        Ok(self.source.query_one(marker, &[]).await?.get::<_, i64>(0) as u64)
    }

    async fn catch_up(&self, client: &mut Client, position: u64) -> Result<()> {
        let reached = |client: &Client| {
            client.place.as_ref()?[1]
                .split_once('_')
                .filter(|it| !it.1.starts_with('p'))?
                .0
                .parse::<u64>()
                .ok()
        };
        while reached(client) < Some(position) {
            tokio::time::sleep(Duration::from_millis(2)).await;
            self.request(client).await?;
        }
        Ok(())
    }

    async fn check(&self, Client { query, ids, .. }: &Client) -> Result<()> {
        let sql = format!(
            "SELECT id FROM tasks WHERE {} {}",
            query.condition(),
            query.window_clause(&["id".into()])
        );
        let expected =
            BTreeSet::from_iter(self.source.query(&sql, &[]).await?.iter().map(|row| row.get::<_, i64>(0)));
        ensure!(*ids == expected, "{sql} has {expected:?}, and the client {ids:?}");
        Ok(())
    }

    /// Times the first of the queries, which fills its groups, and then the others. Each follows a write, and a pause
    /// that outlasts the pages that windows share, so that it is read afresh at a position of its own.
    async fn first_syncs(&self, name: &str, mut queries: impl Iterator<Item = Query>) -> Result<bool> {
        let (mut first, cold) = self.sync(queries.next().context("there is no query")?).await?;
        let (mut times, cpu) = (Vec::new(), self.cpu()?);
        for (number, query) in queries.enumerate() {
            let position = self
                .commit(&format!("UPDATE tasks SET at = at + interval '9 days' WHERE id = {number} * 9973"))
                .await?;
            self.catch_up(&mut first, position).await?;
            let (client, time) = self.sync(query).await?;
            times.push(time);
            self.check(&client).await?;
        }
        times.sort();
        let ([median, p90, worst], now) =
            ([50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]), self.cpu()?);
        let [serve, store] = [0, 1].map(|role| (now[role] - cpu[role]) * 1e3 / times.len() as f64);
        println!(
            "{name}: {cold:.1?} cold. Resident: median {median:.1?}, p90 {p90:.1?}, worst {worst:.1?}. \
             CPU for each: {serve:.1} ms in the serve process, {store:.1} ms in others"
        );
        Ok(p90 <= TARGET)
    }

    /// The store brings its sort keys up to date when it is asked, so this times a first sync after many writes.
    async fn first_sync_after_writes(&self, commits: usize, user: usize) -> Result<()> {
        let pause = "PERFORM pg_sleep_until(statement_timestamp() + n * interval '0.4 ms')";
        let edit = format!(
            "UPDATE tasks SET at = at + interval '1 s' WHERE id = (n::int8 + {user}) * 7919 % 1000000"
        );
        let position = self
            .commit(&format!(
                "DO $$ BEGIN FOR n IN 1..{commits} LOOP {edit}; COMMIT; {pause}; END LOOP; END $$"
            ))
            .await?;
        self.catch_up(&mut self.sync(Query::new("tasks", "id = 0")).await?.0, position).await?;
        let (client, time) = self.sync(visible_to(user)).await?;
        println!("the same after {commits} commits all over the groups, 2,500 a second: {time:.1?}");
        self.check(&client).await
    }

    /// The seconds of the process that serves, and of those that only store.
    fn cpu(&self) -> Result<[f64; 2]> {
        let seconds = |node: &Engine| cpu_seconds(node.pid().context("a node has ended")?);
        Ok([
            seconds(self.serve)?,
            self.stores.iter().try_fold(0.0, |sum, it| anyhow::Ok(sum + seconds(it)?))?,
        ])
    }

    /// Commits each statement, and waits until the clients have it. They are a sample of the windows that it concerns.
    async fn change(&self, name: &str, clients: &mut [Client], statements: &[String]) -> Result<()> {
        let reads = async || {
            tokio::time::sleep(Duration::from_millis(1200)).await;
            let counts = [
                "sharedview_window_reads_total",
                "sharedview_moves_read_total",
                "sharedview_pulls_forced_total",
            ];
            try_join_all(counts.map(|name| self.serve.metric(name))).await
        };
        let (before, cpu, mut worst) = (reads().await?, self.cpu()?, Duration::ZERO);
        for sql in statements {
            let (position, began) = (self.commit(sql).await?, Instant::now());
            try_join_all(clients.iter_mut().map(|client| self.catch_up(client, position))).await?;
            worst = worst.max(began.elapsed());
        }
        let (now, after) = (self.cpu()?, reads().await?);
        println!(
            "  {name}: at worst {worst:.0?}. In all {} reads for windows, {} for moves, {} fell behind, {:.0} ms of CPU",
            after[0] - before[0],
            after[1] - before[1],
            after[2] - before[2],
            (now[0] + now[1] - cpu[0] - cpu[1]) * 1e3
        );
        try_join_all(clients.iter().step_by(8).map(|client| self.check(client))).await.map(drop)
    }

    /// Syncs a window for each of the users, and says what that took.
    async fn gather(&self, users: Range<usize>, limit: u32) -> Result<Vec<Client>> {
        let (began, count) = (Instant::now(), users.len());
        let syncs =
            stream::iter(users).map(|user| self.sync(visible_to(user).first(limit, ORDER))).buffered(64);
        let clients = syncs.map_ok(|(client, _)| client).try_collect().await?;
        let took = began.elapsed();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let megabytes = self.serve.metric("sharedview_window_bytes").await? / 1e6;
        println!("{count} windows of {limit}: synced in {took:.1?}. All windows cache {megabytes:.0} MB");
        Ok(clients)
    }

    /// Makes every kind of change to one of a team's projects. `round` must be greater each time.
    async fn shared_changes(
        &self,
        members: Vec<Client>,
        (team, project): (u32, u32),
        round: i64,
    ) -> Result<()> {
        let mut sample = Vec::from_iter(members.into_iter().step_by(249));
        let mut absent = sample.pop().context("there are too few members")?;
        let ids = || (0..200).map(move |n| 2_000_000 * round + n);
        let newest =
            format!("'2026-{:02}-01'::timestamptz + (clock_timestamp() - statement_timestamp())", 2 + round);
        let insert = |id| {
            format!(
                "INSERT INTO tasks VALUES ({id}, {project}, '2026-{:02}-02'::timestamptz + {id} * interval '1 ms')",
                2 + round
            )
        };
        let delete = |id| format!("DELETE FROM tasks WHERE id = {id}");
        let paced = |count: u32, seconds: f64, write: &str| {
            vec![format!(
                "DO $$ BEGIN FOR n IN 1..{count} LOOP {write}; COMMIT; PERFORM pg_sleep({seconds}); END LOOP; END $$"
            )]
        };
        let old = format!("INSERT INTO tasks VALUES (-{round} * 10000 - n, {project}, '2020-01-01')");
        let edit = format!("UPDATE tasks SET at = {newest} WHERE id = 40000 + n % 100 + n / 100 * 50000");
        let give = format!("INSERT INTO team_projects VALUES ({team}, 50000)");
        let take = format!("DELETE FROM team_projects WHERE (team_id, project_id) = ({team}, 50000)");
        let touch = "UPDATE tasks SET at = at + interval '1 year' WHERE project_id = 50000";
        let reverse =
            "UPDATE tasks SET at = '2026-06-01'::timestamptz + ('2027-06-02' - at) WHERE project_id = 50000";
        let changes = [
            ("2,000 commits of a row beyond every fence", paced(2000, 0.001, &old)),
            ("200 commits, each of which brings a row to the top", paced(200, 0.025, &edit)),
            ("200 inserts, each of which evicts", ids().map(insert).collect()),
            ("200 deletes of the top row", ids().rev().map(delete).collect()),
            ("the team gains a project of 100,000 newer rows", vec![give]),
            ("one transaction makes them all newer still", vec![touch.to_owned()]),
            ("another reverses their order", vec![reverse.to_owned()]),
            ("the team loses that project", vec![take]),
        ];
        for (name, statements) in changes {
            self.change(name, &mut sample, &statements).await?;
        }
        let (position, began) = (self.commit("").await?, Instant::now());
        self.catch_up(&mut absent, position).await?;
        println!("  a resume over all of that: {:.0?}", began.elapsed());
        self.check(&absent).await
    }

    /// Returns whether the targets were met.
    async fn run(source: &Postgres, serve: &Engine, stores: Vec<&Engine>) -> Result<bool> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let bench = Bench { source: source.connect().await?, serve, stores, http };
        let page = |number: i64| {
            let at = format!("2026-01-{:02} {:02}:00+00", 3 + number % 10, number * 7 % 24);
            Query::new("tasks", "(at, id) < ($1, $2)").param(at).param(number).first(50, ORDER)
        };
        let pages = [Query::all("tasks").first(50, ORDER)].into_iter().chain((0..50).map(page));
        let wide =
            bench.first_syncs("the first 50 of 50,000 groups", (USERS..=USERS + 50).map(visible_to)).await?;
        for (commits, user) in [1000, 10_000, 50_000].into_iter().zip(USERS + 100..) {
            bench.first_sync_after_writes(commits, user).await?;
        }
        let met = [wide, bench.first_syncs("50 rows anywhere in the whole table", pages).await?];
        let mut clients = bench.gather(0..USERS, 50).await?;
        println!("4,000 of them share a team of 100 projects");
        bench.shared_changes(clients.drain(..4000).collect(), (1, 40_000), 1).await?;
        println!("4,000 of them share a team of 50,000 projects");
        bench.shared_changes(clients.drain(..4000).collect(), (2, 45_000), 2).await?;
        println!("That team's members get larger windows too");
        bench.shared_changes(bench.gather(4000..5000, 1000).await?, (2, 45_000), 3).await?;
        Ok(met == [true; 2])
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let flags = arguments.iter().filter_map(|argument| argument.split_once('='));
    let engine = flags
        .fold(EngineOptions::default().flag("--linger", "1h"), |all, (name, value)| all.flag(name, value));
    let mut is_met = true;
    for (layout, other) in [("process", "cluster"), ("cluster", "process")] {
        if arguments.iter().any(|argument| argument == other) {
            continue;
        }
        println!("--- one {layout}");
        let postgres =
            Postgres::start_with(PostgresOptions::default().set("shared_buffers", "512MB")).await?;
        postgres.execute(DATA).await?;
        is_met &= if layout == "process" {
            let engine = Engine::start_with(engine.clone().flag("--database-url", postgres.url())).await?;
            Bench::run(&postgres, &engine, Vec::new()).await?
        } else {
            let options = ClusterOptions {
                nats_servers: 1,
                ingest: 1,
                serve: 1,
                engine: engine.clone(),
                ..Default::default()
            };
            let cluster = Cluster::start(&postgres.url(), options).await?;
            cluster.wait_until_placed(cluster.store.len()).await?;
            Bench::run(&postgres, &cluster.serve[0], cluster.store.iter().map(|node| &**node).collect())
                .await?
        };
    }
    ensure!(is_met, "the first 50 rows took over {TARGET:?}");
    Ok(())
}
