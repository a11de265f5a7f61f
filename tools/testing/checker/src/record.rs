//! The record of a run: a folder of `.jsonl` files, one [`Entry`] to a line.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{History, Query};

/// Microseconds since 1970. Latencies are only as good as the agreement of the clients' clock with Postgres's.
pub type Micros = u64;

pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    Client { name: String, at: Micros, event: Event },
    History(History),
    Disturbance(Disturbance),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Start(Query),
    /// Starts with the rows and offset that another client had after its first `events` events.
    Resume {
        client: String,
        events: usize,
    },
    Response(Box<Exchange>),
    /// A JSON array of the messages that reached the application together.
    Messages(String),
    /// An event stream has said that its later messages are in the order of this handle.
    NewHandle(String),
    /// A channel takes the place of its live requests.
    InChannel {
        /// Whether the channel often reconnects by its own choice, and so may meet a silent node twice in a row.
        is_restless: bool,
    },
    /// The next response is a channel's `page`.
    OpensOnChannel,
    /// A checkpoint listed it as a member, under this handle.
    Joined(String),
    /// The rows that a client library showed, by key.
    Shown(BTreeMap<String, Values>),
    /// It was told to drop its rows and start again.
    Refetch,
    /// A request got no complete answer.
    Failure(String),
    /// A body arrived, and could not be decoded.
    Garbled(String),
    /// It chose not to read until then.
    Away {
        until: Micros,
    },
    /// It reads more slowly than changes come, so what it receives may have been sent long before.
    ReadsSlowly,
    /// Its stream is signed, though it has no token.
    Signed,
    /// From now on it shows a token that expires then.
    Token {
        expires_at: Micros,
    },
    /// It ends here, and need not have the source's last state.
    Left,
}

/// A row: each column's text.
pub type Values = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub node: String,
    #[serde(default)]
    pub sent_at: Option<Micros>,
    pub handle: Option<String>,
    pub offset: String,
    pub live: bool,
    pub sse: bool,
    /// Whether it asked for gzip.
    pub gzip: bool,
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    /// The body, unless the status is 200.
    pub refusal: String,
}

/// A time, from a fault to the recovery from it, in which changes may be late.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disturbance {
    pub what: String,
    pub from: Micros,
    pub until: Micros,
    pub refetches: Refetches,
    /// How often it may make one client refetch for one reason, if that is known.
    #[serde(default)]
    pub most_refetches: Option<usize>,
    /// How much longer than usual a change may take. Without this, any delay is excused.
    #[serde(default)]
    pub allowance: Option<Micros>,
    /// Whether the allowance holds only for channels that are not restless, and any delay of other clients is excused.
    #[serde(default)]
    pub only_channels_are_timed: bool,
    /// Whether nothing fails in it, as in a migration, so that it excuses no refusal.
    #[serde(default)]
    pub is_routine: bool,
    /// Whether a node's clock is wrong in it, so that the node takes a token to expire at another time.
    #[serde(default)]
    pub moves_a_clock: bool,
    /// The URL of each node whose process was started in it, with a time just before that.
    #[serde(default)]
    pub starts: Vec<(String, Micros)>,
    /// The URL of the process that it leaves as a standby, which answers 503 until the next disturbance.
    #[serde(default)]
    pub standby: Option<String>,
}

/// Who may be told to refetch because of a disturbance, unless they have been served since it ended. Each
/// kind allows only the reasons that docs/protocol.md gives for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Refetches {
    #[default]
    None,
    /// Those whose query reads this table.
    Reading(String),
    /// Those whose query returns or filters by one of these columns, each given with its table.
    Using(Vec<(String, String)>),
    /// Those that were served after it began, and so may have seen what it undid.
    Served,
    /// Those that an earlier release gave an offset with no witness.
    BareOffset,
    /// Those of the named shapes that have a [`Query::REVISION`]. In this disturbance that rose by one.
    Revised,
    /// Everybody, because the engine could not continue its log.
    Epoch,
    /// Those that need history of which every copy was lost.
    Retention,
    /// Everybody, for any reason.
    All,
}

/// Appends to a file of its own in the record's folder.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<BufWriter<File>>>);

impl Recorder {
    pub fn create(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let file = File::create_new(folder.join(format!("{:016x}.jsonl", rand::random::<u64>())))?;
        Ok(Self(Arc::new(Mutex::new(BufWriter::with_capacity(1 << 20, file)))))
    }

    /// Panics if it cannot be written, since a record with a hole would be judged wrongly.
    pub fn write(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("entries are plain data");
        line.push(b'\n');
        self.0.lock().write_all(&line).expect("writing the record");
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.0.lock().flush()?)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub clients: BTreeMap<String, Vec<(Micros, Event)>>,
    /// Oldest first. There is more than one if the source failed over or was restored.
    pub histories: Vec<History>,
    pub disturbances: Vec<Disturbance>,
}

impl Record {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut record = Self::default();
        for file in fs::read_dir(folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == "jsonl") {
                for line in BufReader::new(File::open(&path)?).lines() {
                    record.add(serde_json::from_str(&line?).with_context(|| path.display().to_string())?);
                }
            }
        }
        record.histories.sort_by_key(|history| history.began_at);
        Ok(record)
    }

    fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Client { name, at, event } => self.clients.entry(name).or_default().push((at, event)),
            Entry::History(history) => self.histories.push(history),
            Entry::Disturbance(disturbance) => self.disturbances.push(disturbance),
        }
    }

    /// A client's events, after those that it inherited by resuming.
    pub(crate) fn events_of(&self, name: &str) -> Result<Vec<&(Micros, Event)>> {
        let own = self.clients.get(name).with_context(|| format!("no record of client {name}"))?;
        let mut all = Vec::new();
        if let Some((_, Event::Resume { client, events })) = own.first() {
            all = self.events_of(client)?;
            all.truncate(*events);
        }
        all.extend(own);
        Ok(all)
    }
}
