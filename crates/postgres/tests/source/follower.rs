//! The least that ingest does: it follows a session, and keeps its catalog.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use sv_model::{
    Arrangement, Catalog, Change, Key, KeyForm, KeySpec, Position, Row, Table, TableId, TableName,
};
use sv_ports::{
    Anchor, CatalogEvent, FillPart, IngestError, OpenedSource, Outage, Priority, Source, SourceEvent,
};
use sv_postgres::{Config, PostgresSource, doctor};
use sv_testbed::{Postgres, PostgresOptions, eventually};

/// For what must happen, on a machine that may be very busy.
pub const LIMIT: Duration = Duration::from_secs(60);

pub fn versions() -> Vec<u32> {
    let versions = std::env::var("SV_POSTGRES_VERSIONS").unwrap_or("15,19".into());
    versions.split(',').map(|version| version.parse().unwrap()).collect()
}

/// The version of each run of a module's tests, and whether it polls the catalog. Every version has the default. The tests of
/// the catalog's check run again with polling on the last version, and with `SV_POLL_CATALOG` set all tests do on every version.
pub fn runs(module: &str) -> Vec<(u32, bool)> {
    const OF_THE_CHECK: [&str; 9] = [
        "covered_up",
        "ordinary_commands",
        "passing",
        "switched_off",
        "truncations",
        "unchecked",
        "undone_edits",
        "unique_keys",
        "vacuums",
    ];
    let (versions, is_of_the_check) =
        (versions(), module.split("::").any(|name| OF_THE_CHECK.contains(&name)));
    let polls = |version: &&u32| {
        std::env::var_os("SV_POLL_CATALOG").is_some() || is_of_the_check && versions.last() == Some(*version)
    };
    let polling = versions.iter().filter(polls).map(|version| (*version, true));
    versions.iter().map(|version| (*version, false)).chain(polling).collect()
}

thread_local! {
    /// The running test's [`Config::polls_catalog`].
    pub static POLLS_CATALOG: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

pub fn source_config(url: impl Into<String>) -> Config {
    Config { polls_catalog: POLLS_CATALOG.get(), ..Config::new(url) }
}

/// For a test that needs `pg_dump`, of which the testbed has none that is newer than 18.
pub fn dumpable(options: PostgresOptions) -> PostgresOptions {
    PostgresOptions { version: options.version.min(18), ..options }
}

pub fn name(table: &str) -> TableName {
    let (schema, name) = table.split_once('.').unwrap_or(("public", table));
    TableName { schema: schema.into(), name: name.into() }
}

pub fn url_as(postgres: &Postgres, role: &str) -> String {
    postgres.url().replace("//postgres:", &format!("//{role}:"))
}

/// Makes the documented role that owns nothing, runs the doctor's SQL for it, and returns its URL.
pub async fn admit(postgres: &Postgres) -> Result<String> {
    postgres.execute("CREATE ROLE engine LOGIN PASSWORD 'password'").await?;
    let url = url_as(postgres, "engine");
    obey_doctor(postgres, &url).await?;
    Ok(url)
}

/// Runs the doctor's SQL for the URL's role, as an administrator.
pub async fn obey_doctor(postgres: &Postgres, url: &str) -> Result<()> {
    for finding in doctor(&Config::new(url)).await? {
        if !finding.fix.starts_with("ALTER SYSTEM") {
            postgres.execute(&finding.fix).await?;
        }
    }
    Ok(())
}

/// What the engine connects as.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Superuser,
    /// It cannot make event triggers.
    Owner,
    /// It owns nothing.
    Admitted,
}

pub const ROLES: [Role; 3] = [Role::Superuser, Role::Owner, Role::Admitted];

/// Has the role `app` make the tables, and returns the engine's URL.
pub async fn set_up(postgres: &Postgres, role: Role, tables: &str) -> Result<String> {
    println!("as {role:?}");
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {tables}")).await?;
    match role {
        Role::Superuser => Ok(postgres.url()),
        Role::Owner => Ok(url_as(postgres, "app")),
        Role::Admitted => admit(postgres).await,
    }
}

/// Makes the engine's publication `FOR ALL TABLES`, with the options that the engine would give it.
pub fn publish_all_tables(version: u32) -> String {
    let generated = if version >= 18 { ", publish_generated_columns = stored" } else { "" };
    format!(
        "CREATE PUBLICATION sharedview FOR ALL TABLES WITH (publish_via_partition_root = {}{generated})",
        version >= 19
    )
}

/// Cells joined by `|`, with `~` for NULL.
pub fn show(row: &Row) -> String {
    row.cells().map(|cell| cell.map_or("~".into(), String::from_utf8_lossy)).collect::<Vec<_>>().join("|")
}

pub fn show_change(change: &Change) -> String {
    let [old, new] = [&change.old, &change.new].map(|row| row.as_ref().map(show).unwrap_or_default());
    format!("{old} > {new}").trim().into()
}

pub fn refusal<T>(outcome: Result<T, IngestError>) -> String {
    match outcome {
        Err(IngestError::Invalid(message) | IngestError::Unavailable(Outage::Misconfigured(message))) => {
            message
        }
        other => panic!("expected a refusal, and got {:?}", other.map(drop)),
    }
}

/// Runs a command on a publication that the triggers must refuse, and returns the SQL that they say to run before it.
pub async fn remedy_for(postgres: &Postgres, command: &str) -> Result<String> {
    let error =
        postgres.connect().await?.batch_execute(command).await.err().context(format!("{command} passed"))?;
    let hint = error.as_db_error().and_then(|error| error.hint()?.split_once("in the same transaction: "));
    Ok(hint.with_context(|| format!("{command}: {error:?}"))?.1.into())
}

/// The monitor gives the second reason, if it sees the new secret before the check has answered.
pub fn is_end_of_history(reason: &str) -> bool {
    reason.contains("every client must refetch") || reason.contains("setup in the database has changed")
}

pub async fn start(options: PostgresOptions, schema: &str) -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(schema).await?;
    let follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    Ok((postgres, follower))
}

/// Waits until the query, which gives one boolean, gives true.
pub async fn until(postgres: &Postgres, query: &str) -> Result<()> {
    let client = postgres.connect().await?;
    eventually(query, LIMIT, async || {
        ensure!(client.query_one(query, &[]).await?.try_get::<_, bool>(0)?);
        Ok(())
    })
    .await
}

pub struct Filled {
    pub rows: Vec<Row>,
    pub parts: usize,
    pub visible_through: Position,
    pub watermark: Position,
}

impl Filled {
    pub fn shown(&self) -> Vec<String> {
        let mut rows: Vec<String> = self.rows.iter().map(show).collect();
        rows.sort();
        rows
    }
}

pub struct Follower {
    pub opened: OpenedSource,
    pub catalog: Catalog,
    pub position: Position,
    /// Every change so far, and its transaction.
    pub changes: Vec<(Anchor, Change)>,
    /// Every change and catalog event so far, as text, and its position.
    pub history: Vec<(Position, String)>,
    /// Where a table last left.
    pub left_at: Option<Position>,
    /// The tables of the changes that came while their table was followed. Ingest drops any other.
    pub changed: Vec<TableId>,
    pub truncated: Vec<TableId>,
    begun: Option<Anchor>,
    /// The changes and catalog events since they were last taken, as text.
    news: Vec<String>,
}

impl Follower {
    /// Waits for the slot to be free.
    pub async fn open(url: &str, catalog: Catalog) -> Result<Follower> {
        Follower::take(&PostgresSource::new(source_config(url))?, catalog).await
    }

    /// Before Postgres 18, a walsender fails at a change from a time when the publication did not exist. That can be just after
    /// the session has opened. Like ingest, this then opens the next, until one has reached the present.
    pub async fn open_after_lost_publication(url: &str) -> Result<Follower> {
        let source = PostgresSource::new(source_config(url))?;
        eventually("a session that reaches the present", LIMIT, async || {
            let mut follower = Follower::take(&source, Catalog::default()).await?;
            follower.news().await.map(|_| follower)
        })
        .await
    }

    pub async fn take(source: &PostgresSource, catalog: Catalog) -> Result<Follower> {
        let opened = eventually("the slot", LIMIT, async || match source.open(false).await {
            Err(
                error @ (IngestError::NotLeader
                | IngestError::Unavailable(Outage::Source(_) | Outage::Reconnecting(_))),
            ) => Err(error.into()),
            settled => Ok(settled),
        });
        Ok(Follower::of(opened.await??, catalog))
    }

    pub fn of(opened: OpenedSource, catalog: Catalog) -> Follower {
        opened.session.follow(Arc::new(catalog.clone()));
        Follower {
            position: opened.start,
            opened,
            catalog,
            changes: Vec::new(),
            history: Vec::new(),
            left_at: None,
            changed: Vec::new(),
            truncated: Vec::new(),
            begun: None,
            news: Vec::new(),
        }
    }

    pub fn table(&self, table: &str) -> Arc<Table> {
        self.catalog.table_named(&name(table)).unwrap_or_else(|| panic!("{table} is not followed")).clone()
    }

    pub async fn join(&mut self, table: &str) -> Result<()> {
        self.opened.session.join(name(table)).await?;
        let news = self.news().await?;
        ensure!(news.last().is_some_and(|last| last.starts_with("joined")), "{news:?}");
        Ok(())
    }

    /// Joins the tables, apart from a partitioned one under a publication that rules those out.
    pub async fn join_all(&mut self, postgres: &Postgres, tables: &[&str]) -> Result<()> {
        let is_ruled_out = "SELECT FROM pg_class WHERE oid = to_regclass($1) AND relkind = 'p' AND sharedview.crashing_publication() IS NOT NULL";
        let client = postgres.connect().await?;
        for table in tables {
            if client.query(is_ruled_out, &[table]).await?.is_empty() {
                self.join(table).await?;
            }
        }
        Ok(())
    }

    /// Everything that has been committed since the last call.
    pub async fn news(&mut self) -> Result<Vec<String>> {
        self.opened.session.emit(None).await?;
        self.reach(self.opened.session.head().await?).await?;
        Ok(std::mem::take(&mut self.news))
    }

    /// Waits until there is some.
    pub async fn next_news(&mut self) -> Result<Vec<String>> {
        let wait = async {
            while self.news.is_empty() {
                self.step().await?;
            }
            self.news().await
        };
        tokio::time::timeout(LIMIT, wait).await.context("nothing happened")?
    }

    /// Does now what the monitor does within a second of any change.
    pub async fn rechecked(&self, postgres: &Postgres) -> Result<()> {
        for table in self.catalog.tables.keys() {
            let sql = format!("SELECT sharedview.recheck({})", table.0);
            eventually("a recheck", LIMIT, || postgres.execute(&sql)).await?;
        }
        Ok(())
    }

    /// Waits until Postgres has heard.
    pub async fn acknowledge(&self, postgres: &Postgres, position: Position) -> Result<()> {
        self.opened.session.acknowledge(position);
        let slot = "pg_replication_slots WHERE slot_type = 'logical'";
        until(postgres, &format!("SELECT confirmed_flush_lsn - '0/0' > {position} FROM {slot}")).await
    }

    pub async fn reach(&mut self, position: Position) -> Result<()> {
        while self.position < position {
            self.step().await?;
        }
        Ok(())
    }

    /// Ends the session, waits until the slot is free, and returns the source's identity.
    pub async fn stop(self, postgres: &Postgres) -> Result<String> {
        let identity = self.opened.identity.clone();
        drop(self);
        until(postgres, "SELECT NOT active FROM pg_replication_slots").await?;
        Ok(identity)
    }

    /// Waits for the session to fail.
    pub async fn end(&mut self) -> Result<String> {
        let wait = async {
            loop {
                if let Err(error) = self.step().await {
                    return error.to_string();
                }
            }
        };
        tokio::time::timeout(LIMIT, wait).await.context("the session went on")
    }

    pub async fn step(&mut self) -> Result<()> {
        for event in self.opened.events.next().await.context("the stream ended")?? {
            match event {
                SourceEvent::Begin(anchor) => {
                    assert!(anchor.position > self.position, "a commit came at a position that was complete");
                    self.begun = Some(anchor);
                }
                SourceEvent::Commit => self.position = self.begun.take().unwrap().position,
                SourceEvent::Progress(position) => {
                    assert!(position >= self.position && self.begun.is_none());
                    self.position = position;
                }
                SourceEvent::Change(change, _) => self.note(change),
                SourceEvent::Sorted(changes) => {
                    changes.read().try_concat().await?.into_iter().for_each(|change| self.note(change))
                }
                SourceEvent::CatalogEvent(catalog_event) => self.apply(catalog_event),
                SourceEvent::Clock(_) | SourceEvent::Replicated | SourceEvent::Found(_) => {}
            }
        }
        Ok(())
    }

    fn note(&mut self, change: Change) {
        self.report(show_change(&change));
        self.changed.extend(self.catalog.tables.get(&change.table).map(|table| table.id));
        self.changes.push((self.begun.unwrap(), change));
    }

    fn report(&mut self, news: String) {
        self.history.push((self.begun.unwrap().position, news.clone()));
        self.news.push(news);
    }

    fn apply(&mut self, catalog_event: CatalogEvent) {
        let tables = &mut self.catalog.tables;
        let news = match catalog_event {
            CatalogEvent::Joined(table) => {
                tables.insert(table.id, Arc::new(table));
                Some("joined".into())
            }
            CatalogEvent::Altered(table, rewritten) => tables.get_mut(&table.id).map(|known| {
                *known = Arc::new(table);
                format!("{rewritten:?}")
            }),
            CatalogEvent::Truncated(id) => tables.get(&id).map(|_| {
                self.truncated.push(id);
                "truncated".into()
            }),
            CatalogEvent::Left(id) => tables.remove(&id).map(|_| {
                self.left_at = self.begun.map(|begun| begun.position);
                "left".into()
            }),
            CatalogEvent::PoliciesChanged(policies) => {
                self.catalog.policies = policies;
                None
            }
            CatalogEvent::ReplicatedChanged(tables) => {
                self.catalog.replicated = tables;
                None
            }
            other => Some(format!("{other:?}")),
        };
        news.into_iter().for_each(|news| self.report(news));
        self.opened.session.follow(Arc::new(self.catalog.clone()));
    }

    /// The cells of each key are joined by `|`.
    pub async fn read(&mut self, table: &str, by: &[u16], keys: &[&str]) -> Result<Filled> {
        let by = KeySpec(by.iter().map(|slot| (*slot, KeyForm::Verbatim)).collect());
        let key = |text: &&str| Key::new(text.split('|').take(by.0.len()).map(|cell| Some(cell.as_bytes())));
        let keys = keys.iter().map(key).collect();
        self.read_keys(self.table(table), by, keys).await
    }

    pub async fn scan(&mut self, table: &str) -> Result<Vec<String>> {
        Ok(self.read(table, &[], &[""]).await?.shown())
    }

    pub async fn read_keys(&mut self, table: Arc<Table>, by: KeySpec, keys: Vec<Key>) -> Result<Filled> {
        let arrangement = Arrangement { table: table.id, by };
        let fill =
            self.opened.session.read(table, arrangement, Box::new(|| Ok(keys)), Priority::Move).await?;
        self.read_to_end(fill).await
    }

    pub async fn read_to_end(&mut self, mut fill: sv_ports::Fill) -> Result<Filled> {
        let (mut rows, mut parts) = (Vec::new(), 0);
        loop {
            tokio::select! {
                stepped = self.step() => stepped?,
                part = fill.next() => match part.transpose()? {
                    Some(FillPart::Rows(part)) => {
                        parts += usize::from(!part.is_empty());
                        rows.extend(part);
                    }
                    Some(FillPart::End { visible_through, watermark }) => {
                        return Ok(Filled { rows, parts, visible_through, watermark });
                    }
                    None => bail!("the fill has no end"),
                },
            }
        }
    }
}
