use std::path::PathBuf;
use std::time::Duration;

use sv_ports::IngestError;

use crate::client::{Address, Connection};
use crate::error::{Error, Result};
use crate::hosts::Hosts;
use crate::named_shapes::ShapesReader;
use crate::restarts::Searched;
use crate::silence::Patience;

/// How to reach the source. It does not implement `Debug`, since the URL holds a password.
#[derive(Clone)]
pub struct Config {
    /// `postgres://user:password@host:port/database?sslmode=…&sslrootcert=…`. It may list the standbys too, as
    /// `host:port,host:port`.
    pub url: String,
    /// Names the schema, publication and triggers, so that several engines can share one database.
    /// It is prefixed with `sharedview_` unless it already starts with `sharedview`.
    pub name: String,
    /// The most connections that reads may use.
    pub read_connections: usize,
    /// How many of the read connections are reserved for moves.
    pub move_connections: usize,
    /// How many of the read connections may scan a table at once.
    pub scan_connections: usize,
    /// How long Postgres may at first work on a read by an index and send nothing, before the read is made again.
    pub read_patience: Duration,
    /// The time between batches at full load. It is far shorter at a lighter load.
    pub batch_interval: Duration,
    /// Whether to poll the catalog before each batch while the schema is small, in place of using the walsender's notices.
    /// That spares the walsender a message for each commit, and the stream a check for each temporary table. It is off
    /// because a poll adds about 5 ms to every change. Turn it on if either of those is the limit. See `journal/waits.md`.
    pub polls_catalog: bool,
    /// Where large transactions wait for their commits. It must exist.
    pub spool_directory: PathBuf,
    /// The most that they may take together. Beyond it, Postgres keeps them instead, until they have ended.
    pub spool_bytes: u64,
    /// How long streaming stays off after a streamed transaction was in doubt. The reconnect that turns it on can put the
    /// next one in doubt, so it must be rare.
    pub linger_after_doubt: Duration,
    pub slot: SlotPolicy,
    /// How long a reader role outlives its table. A dump that has the table names that role, and needs it to be restored.
    pub reader_retention: Duration,
    /// See [`sv_ports::Source::deployment`].
    pub deployment: Option<u64>,
    pub shapes: Option<ShapesReader>,
}

/// What keeps the replication slot from filling the database's disk while no engine reads it.
#[derive(Clone, Copy, PartialEq)]
pub enum SlotPolicy {
    /// The engine makes a slot only if `max_slot_wal_keep_size` limits it. One that exists goes on.
    Bounded,
    /// The operator watches it.
    Unbounded,
    /// Postgres drops a slot that the engine makes when its connection ends, however that happens. Clients then refetch.
    /// A permanent one that exists goes on, since it may be another process's.
    Temporary,
}

impl Config {
    pub fn new(url: impl Into<String>) -> Config {
        Config {
            url: url.into(),
            name: "sharedview".into(),
            read_connections: 8,
            move_connections: 3,
            scan_connections: 2,
            read_patience: Duration::from_secs(60),
            batch_interval: Duration::from_millis(25),
            polls_catalog: false,
            spool_directory: std::env::temp_dir(),
            spool_bytes: 16 << 30,
            linger_after_doubt: Duration::from_secs(600),
            slot: SlotPolicy::Bounded,
            reader_retention: Duration::from_secs(24 * 3600),
            deployment: None,
            shapes: None,
        }
    }

    /// The hosts that the URL leads to. One that starts with `/` is the folder of a Unix socket.
    pub fn hosts(&self) -> Result<Vec<String>, IngestError> {
        Ok(Address::parse(&self.url)?.into_iter().map(|address| address.host).collect())
    }

    /// The name of the engine's schema, which is safe to write into SQL without quoting.
    pub fn schema(&self) -> Result<String, IngestError> {
        Ok(self.validate()?.name)
    }

    pub(crate) fn validate(&self) -> Result<Target> {
        let prefix = if self.name.starts_with("sharedview") { "" } else { "sharedview_" };
        let name = format!("{prefix}{}", self.name);
        let plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
        if !plain || !(1..=48).contains(&name.len()) {
            return Err(Error::Misconfigured(format!("the name {name:?} must be 1 to 48 of a-z, 0-9 and _")));
        }
        if name.ends_with("_facts") {
            let problem = "must not end in _facts, as the second publication of another engine does";
            return Err(Error::Misconfigured(format!("the name {name:?} {problem}")));
        }
        if self.scan_connections == 0 || self.move_connections >= self.read_connections {
            return Err(Error::Misconfigured(
                "the read pool needs a connection for scans, and more connections than it keeps for moves"
                    .into(),
            ));
        }
        let hosts = Hosts::new(Address::parse(&self.url)?, &name);
        Ok(Target {
            hosts,
            name,
            slot: self.slot,
            reader_retention: self.reader_retention,
            deployment: self.deployment,
            shapes: self.shapes.clone(),
            batch_interval: self.batch_interval,
            polls_catalog: self.polls_catalog,
            patience: Patience::new(self.read_patience),
            searched: Searched::default(),
        })
    }
}

/// A validated [`Config`]. `name` is safe to write into SQL without quoting.
pub struct Target {
    pub hosts: Hosts,
    pub name: String,
    pub slot: SlotPolicy,
    pub reader_retention: Duration,
    pub deployment: Option<u64>,
    pub shapes: Option<ShapesReader>,
    pub batch_interval: Duration,
    pub polls_catalog: bool,
    pub patience: Patience,
    pub searched: Searched,
}

impl Target {
    /// Connects to whichever host is the primary now.
    pub async fn connect(&self) -> Result<Connection> {
        Connection::open(&*self.hosts.primary().await?).await
    }

    /// Fills in `@name@`, which our SQL uses for the name of the schema and of the publication.
    pub fn sql(&self, template: &str) -> String {
        template.replace("@name@", &self.name)
    }
}
