//! The log that the oracle replays. It comes from Kestrel's own replication slot, which is read after the run,
//! so that it costs nothing during it. A long run reads it as it goes, since half an hour is 40 GB of WAL.

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use futures::TryStreamExt;
use tokio_postgres::Client;

use crate::model::filters::Details;
use crate::model::profile::SECOND;
use crate::model::state::{Change, Commit, Link};
use crate::model::task::{COLUMNS, DETAILS, Task, UPDATED_AT, parse_number, parse_time};
use crate::source::Deadline;
use crate::{now, sleep_until};

/// The name of the slot, and of its publication.
pub const SLOT: &str = "kestrel";
/// Postgres counts microseconds from the year 2000.
const YEAR_2000: i64 = 946_684_800_000_000;

pub async fn start_recording(client: &Client) -> Result<()> {
    client
        .batch_execute("CREATE PUBLICATION kestrel FOR TABLE tasks, projects, team_projects, team_members")
        .await?;
    Ok(client.batch_execute("SELECT pg_create_logical_replication_slot('kestrel', 'pgoutput')").await?)
}

/// Reads all that is left, once the writes have ended.
pub async fn read_recording(client: &Client) -> Result<Vec<Commit>> {
    let mut decoder = Decoder::default();
    while read_more(client, &mut decoder).await? {}
    Ok(decoder.finish())
}

/// Reads what there is every half minute until a time, so that Postgres can recycle its WAL.
pub async fn follow_recording(client: Client, until: Deadline) -> Result<Vec<Commit>> {
    let mut decoder = Decoder::default();
    for at in (now()..).step_by(30 * SECOND as usize).take_while(|at| *at < until.at()) {
        sleep_until(at).await;
        read_more(&client, &mut decoder).await?;
    }
    Ok(decoder.finish())
}

/// Consumes whole transactions from the slot, and returns whether there were any.
async fn read_more(client: &Client, decoder: &mut Decoder) -> Result<bool> {
    client.batch_execute("SET work_mem = '1GB'").await?;
    let changes = "SELECT data FROM pg_logical_slot_get_binary_changes('kestrel', NULL, 4000000, \
        'proto_version', '1', 'publication_names', 'kestrel')";
    let before = decoder.commits.len();
    let mut rows = std::pin::pin!(client.query_raw(changes, [0; 0]).await?);
    while let Some(row) = rows.try_next().await? {
        decoder.message(row.get(0)).context("decoding the source's log")?;
    }
    Ok(decoder.commits.len() > before)
}

/// Turns the messages of pgoutput, version 1, into commits.
#[derive(Default)]
pub struct Decoder {
    tables: HashMap<u32, String>,
    /// The last one is unfinished until its commit message has been decoded.
    pub commits: Vec<Commit>,
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    Ok(bytes.split_off(..N).context("a short message")?.try_into()?)
}

fn tuple<'a>(bytes: &mut &'a [u8]) -> Result<Vec<&'a [u8]>> {
    let [_kind] = take(bytes)?;
    let count = u16::from_be_bytes(take(bytes)?);
    let cell = |_| match take(bytes)? {
        [b't'] => {
            let length = u32::from_be_bytes(take(bytes)?) as usize;
            bytes.split_off(..length).context("a short cell")
        }
        _ => Ok(&[][..]),
    };
    (0..count).map(cell).collect()
}

impl Decoder {
    fn finish(mut self) -> Vec<Commit> {
        self.commits.retain(|commit| !commit.changes.is_empty());
        self.commits
    }

    pub fn message(&mut self, mut bytes: &[u8]) -> Result<()> {
        let bytes = &mut bytes;
        match take(bytes)? {
            [b'B'] => {
                let position = u64::from_be_bytes(take(bytes)?);
                let at = i64::from_be_bytes(take(bytes)?) + YEAR_2000;
                self.commits.push(Commit { position, at, changes: Vec::with_capacity(1) });
            }
            [b'R'] => {
                let table = u32::from_be_bytes(take(bytes)?);
                let name = bytes.split(|byte| *byte == 0).nth(1).unwrap_or_default();
                self.tables.insert(table, String::from_utf8_lossy(name).into_owned());
            }
            [kind @ (b'I' | b'U' | b'D')] => {
                let table = self.tables.get(&u32::from_be_bytes(take(bytes)?)).context("an unknown table")?;
                let mut row = tuple(bytes)?;
                if !bytes.is_empty() {
                    row = tuple(bytes)?;
                }
                let change = change(table, &row, kind != b'D')?;
                self.commits.last_mut().context("no transaction")?.changes.push(change);
            }
            _ => {}
        }
        Ok(())
    }
}

fn change(table: &str, row: &[&[u8]], present: bool) -> Result<Change> {
    let number =
        |column: usize| parse_number(row[column]).map(|number| number as u32).context("not a number");
    Ok(match table {
        "tasks" if !present => Change::Remove(number(0)?),
        "tasks" => Change::Put(Task {
            id: number(0)?,
            project: number(1)?,
            assignee: number(2)?,
            label: number(3)?,
            updated_at: parse_time(row[UPDATED_AT]).context("not a time")?,
            details: (row.len() >= COLUMNS.len())
                .then(|| Details::parse(&row[DETAILS..]).context("bad details"))
                .transpose()?,
        }),
        "projects" => Change::Set(Link::Archived { project: number(0)? }, row[2] == b"t"),
        "team_projects" => Change::Set(Link::Shared { team: number(0)?, project: number(1)? }, present),
        "team_members" => Change::Set(Link::Member { team: number(0)?, user: number(1)? }, present),
        _ => bail!("a change to {table}"),
    })
}
