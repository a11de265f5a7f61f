//! A database, an engine and recording clients, with a judgement at the end.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use sv_checker::{
    Capture, Client, Clients, Disturbance, Entry, Limits, Micros, Nodes, Position, Query, Record, Recorder,
    Refetches, Report, Transport, judge, now,
};
use sv_testbed::{Engine, EngineOptions, Postgres, Scratch};
use tokio::time::{sleep, timeout};

/// For what should take milliseconds, on a machine that may be overloaded.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// These tests do not measure speed. But an idle client is woken after 20 s, so a lost wake-up takes longer.
const LATENCY: Duration = Duration::from_secs(15);

/// User 1 is in team 1, which has projects 1 and 2. Each project has five tasks, numbered from ten times its id.
pub const TEAMS: &str = "
    CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int, title text, priority int);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (team_id int, user_id int, role text DEFAULT 'member', PRIMARY KEY (team_id, user_id));
    CREATE INDEX ON tasks (project_id);
    INSERT INTO tasks SELECT p * 10 + n, p, 'task', n FROM generate_series(1, 6) p, generate_series(0, 4) n;
    INSERT INTO team_projects VALUES (1, 1), (1, 2), (2, 3), (2, 4), (3, 5);
    INSERT INTO team_members VALUES (1, 1), (2, 2)";

pub const TOUCH: &str = "UPDATE tasks SET title = md5(random()::text)";

pub fn visible_to(user: u32) -> Query {
    let teams = "SELECT team_id FROM team_members WHERE user_id = $1";
    let predicate =
        format!("project_id IN (SELECT project_id FROM team_projects WHERE team_id IN ({teams}))");
    Query::new("tasks", &predicate).param(user)
}

pub fn tiny_pages() -> EngineOptions {
    EngineOptions::default().flag("--page-bytes", "60")
}

/// One process, or a cluster of them.
pub trait Processes {
    fn any_failed(&mut self) -> bool;
}

impl Processes for Engine {
    fn any_failed(&mut self) -> bool {
        self.exit_status().is_some()
    }
}

pub struct Scene<E = Engine> {
    pub clients: Clients,
    pub nodes: Nodes,
    pub engine: E,
    pub urls: Vec<String>,
    pub postgres: Postgres,
    pub folder: Scratch,
    recorder: Recorder,
    capture: Option<Capture>,
}

impl Scene {
    pub async fn start(schema: &str) -> Result<Self> {
        Self::start_with(schema, EngineOptions::default()).await
    }

    pub async fn start_with(schema: &str, options: EngineOptions) -> Result<Self> {
        let postgres = Postgres::start().await?;
        postgres.execute(schema).await?;
        let capture = Capture::begin(&postgres.url()).await?;
        let engine = Engine::start_with(options.flag("--database-url", postgres.url())).await?;
        Self::around(vec![engine.url()], engine, postgres, capture)
    }
}

impl<E: Processes> Scene<E> {
    pub fn around(urls: Vec<String>, engine: E, postgres: Postgres, capture: Capture) -> Result<Self> {
        let folder = Scratch::new("record")?;
        let recorder = Recorder::create(folder.path())?;
        let nodes = Nodes::new(urls.clone(), recorder.clone())?;
        Ok(Self {
            clients: Clients::default(),
            nodes,
            engine,
            urls,
            postgres,
            folder,
            recorder,
            capture: Some(capture),
        })
    }

    /// One transaction. Returns a position that is at or after its commit's, and that the engine can reach.
    pub async fn commit(&self, sql: &str) -> Result<Position> {
        let source = self.postgres.connect().await?;
        source.batch_execute(sql).await.with_context(|| sql.to_owned())?;
        let head = source.query_one("SELECT (pg_current_wal_lsn() - '0/0')::int8", &[]).await?;
        Ok(head.get::<_, i64>(0) as Position - 1)
    }

    /// Commits, and waits until every running client has heard. It must concern all of them.
    pub async fn commit_for_all(&self, sql: &str) -> Result<()> {
        let before = self.commit("").await?;
        self.commit(sql).await?;
        let heard = || async {
            ensure!(self.clients.share_at(before + 1, |_| true) == 1.0, "some have not");
            Ok(())
        };
        sv_testbed::eventually(&format!("clients to hear of {sql}"), PATIENCE, heard).await
    }

    /// An offset with its witness, at the position or later.
    pub async fn offset_from(&self, query: &Query, position: u64) -> Result<String> {
        let has_reached = || async {
            let offset = header(&self.ask("GET", query, &[("offset", "now")]).await?, "electric-offset")?;
            ensure!(offset.split('_').next().unwrap_or_default().parse::<u64>()? >= position, "not yet");
            Ok(offset)
        };
        sv_testbed::eventually("an offset", PATIENCE, has_reached).await
    }

    /// A handle of `visible_to(1)` is good for an offset after a new commit, and is given back unchanged.
    pub async fn assert_handle_stands(&self, handle: &str) -> Result<()> {
        let position = self.commit("UPDATE tasks SET title = title || '.'").await?;
        let offset = self.offset_from(&visible_to(1), position).await?;
        let answered = || async {
            let response =
                self.ask("GET", &visible_to(1), &[("handle", handle), ("offset", &offset)]).await?;
            ensure!(response.status() != 503, "not yet");
            Ok(response)
        };
        let response = sv_testbed::eventually("an answer", PATIENCE, answered).await?;
        assert_eq!((response.status().as_u16(), &*header(&response, "electric-handle")?), (200, handle));
        Ok(())
    }

    /// A client that has finished its first sync, and makes no request until it is told to.
    pub async fn synced(&self, query: &Query, transport: Transport) -> Result<Client> {
        let mut client = self.nodes.client(query, transport);
        catch_up(&mut client, 0).await.with_context(|| format!("{query:?}"))?;
        Ok(client)
    }

    /// Adds a client of each transport to the running ones, once they have synced.
    pub async fn follow(&mut self, query: &Query) -> Result<()> {
        for transport in [Transport::LongPoll, Transport::Sse] {
            let client = self.synced(query, transport).await?;
            self.clients.add(client);
        }
        Ok(())
    }

    /// Excuses delays from `from` until now, and these refetches.
    pub fn excuse(&self, from: Micros, refetches: Refetches) {
        let disturbance = Disturbance {
            what: "the test".to_owned(),
            from,
            until: now(),
            refetches,
            ..Disturbance::default()
        };
        self.recorder.write(&Entry::Disturbance(disturbance));
    }

    /// Records the history so far, and returns its last position.
    pub async fn finish_history(&mut self) -> Result<Position> {
        let history = self.capture.take().context("no history")?.finish(&self.postgres.url()).await?;
        let end = history.end();
        self.recorder.write(&Entry::History(history));
        Ok(end)
    }

    /// Records the history so far, and goes on with that of a standby which has only its beginning.
    pub async fn fork_history(&mut self) -> Result<()> {
        let fork = self.capture.as_ref().context("no history")?.fork();
        self.finish_history().await?;
        self.capture = Some(fork);
        Ok(())
    }

    pub async fn begin_history(&mut self) -> Result<()> {
        self.capture = Some(Capture::begin(&self.postgres.url()).await?);
        Ok(())
    }

    /// Brings the running clients to the end of the history, and fails if any client ever saw anything wrong.
    pub async fn judge(mut self) -> Result<Report> {
        if self.capture.is_some() {
            let end = self.finish_history().await?;
            self.clients.finish(end, PATIENCE).await?;
        }
        self.recorder.flush()?;
        let record = Record::read(self.folder.path())?;
        let limits = Limits { latency: LATENCY, first_sync: None, allows_refusals: true };
        let report = judge(&record, &self.postgres.url(), limits).await?.into_result()?;
        ensure!(!self.engine.any_failed(), "the engine ended");
        println!("{report}");
        Ok(report)
    }

    /// A request outside the record: the query's parameters, then `more`.
    pub async fn ask(&self, method: &str, query: &Query, more: &[(&str, &str)]) -> Result<reqwest::Response> {
        let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
        let request = http.request(method.parse()?, format!("{}/v1/shape", self.urls[0]));
        Ok(request.query(&query.url_parameters()).query(more).send().await?)
    }

    /// The handle and offset at the end of a first sync, outside the record.
    pub async fn place(&self, query: &Query) -> Result<(String, String)> {
        let mut response = self.ask("GET", query, &[("offset", "-1")]).await?;
        loop {
            ensure!(response.status() == 200, "{}", response.text().await?);
            let (handle, offset) =
                (header(&response, "electric-handle")?, header(&response, "electric-offset")?);
            if response.headers().contains_key("electric-up-to-date") {
                return Ok((handle, offset));
            }
            response = self.ask("GET", query, &[("handle", &handle), ("offset", &offset)]).await?;
        }
    }
}

/// Runs the seeds in `SV_SEEDS`, such as `100..200`, or else the usual ones, so many at a time.
pub async fn each_seed(
    usual: Range<u64>,
    at_once: usize,
    run: impl AsyncFn(u64) -> Result<()>,
) -> Result<()> {
    let seeds = match std::env::var("SV_SEEDS") {
        Ok(text) => {
            let (first, end) = text.split_once("..").context("SV_SEEDS is a range")?;
            first.parse()?..end.parse()?
        }
        Err(_) => usual,
    };
    let run = async |seed| run(seed).await.with_context(|| format!("seed {seed}"));
    stream::iter(seeds).map(Ok).try_for_each_concurrent(at_once, run).await
}

pub async fn catch_up(client: &mut Client, position: Position) -> Result<()> {
    timeout(PATIENCE, client.catch_up(position)).await.context("a client did not catch up")
}

pub fn header(response: &reqwest::Response, name: &str) -> Result<String> {
    Ok(response.headers().get(name).with_context(|| format!("no {name}"))?.to_str()?.to_owned())
}

pub async fn answers(engine: &Engine, status: u16, text: &str) -> Result<()> {
    let says = async || {
        let answer = engine.get("/v1/health").await?;
        ensure!(answer.0 == status && answer.1.contains(text), "{answer:?}");
        Ok(())
    };
    sv_testbed::eventually(&format!("health to answer {status} with {text:?}"), PATIENCE, says).await
}

pub async fn logs(engine: &Engine, text: &str) -> Result<()> {
    let says = async || {
        ensure!(engine.log().contains(text), "it does not");
        Ok(())
    };
    sv_testbed::eventually(&format!("the log to say {text:?}"), PATIENCE, says).await
}

/// Runs `work` while rows change, and move in and out of the clients' shape.
pub async fn under_writes(postgres: &Postgres, work: impl Future<Output = Result<()>>) -> Result<()> {
    let source = postgres.connect().await?;
    let (join, leave) = (
        "INSERT INTO team_members VALUES (2, 1)",
        "DELETE FROM team_members WHERE (team_id, user_id) = (2, 1)",
    );
    let writing = async {
        for sql in [leave, TOUCH, join, "UPDATE tasks SET project_id = project_id % 6 + 1"].iter().cycle() {
            source.batch_execute(sql).await?;
            sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    tokio::select! { outcome = writing => outcome?, outcome = work => outcome? }
    // The writer's last statement may still be on its way.
    Ok(source.batch_execute("").await?)
}
