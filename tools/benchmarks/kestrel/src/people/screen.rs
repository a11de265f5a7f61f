//! One person's queries, and the state of the channel that carries them (`docs/protocol.md`). It has no I/O.
//!
//! Every checkpoint is an up-to-date for each member's [`Ledger`], which proves that they all were at that position.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail};
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::query::{Form, PLACES, Query};
use super::totals::Totals;
use crate::client::ledger::Ledger;
use crate::client::message::{Message, split_array};
use crate::model::subscribers::Kind;

/// A node lets only so many queries of a channel wait for their first rows.
const MOST_OPENING: usize = 32;

#[derive(Default)]
pub struct Screen {
    /// Those in [`PLACES`], and then those of earlier screens, the oldest first.
    pub queries: Vec<Held>,
    next_id: u32,
    /// The position and the check of the last checkpoint.
    cursor: Option<(u64, Option<u64>)>,
    /// The frames to send.
    pub outbox: Vec<String>,
    /// What the screen's owner has yet to act on.
    pub events: Vec<Event>,
}

pub struct Held {
    pub query: Query,
    pub synced: Synced,
    /// It is set from when the person asks for the query until they can see its rows.
    pub opening: Option<Opening>,
    id: u32,
    url: Box<str>,
    standing: Standing,
}

/// What a client has of a query, and where it goes on from until the query has joined.
#[derive(Default)]
pub struct Synced {
    pub ledger: Ledger,
    pub totals: Totals,
    pub handle: String,
    pub offset: String,
}

#[derive(Clone, Copy)]
pub struct Opening {
    pub since: i64,
    pub kind: Kind,
    pub is_unread: bool,
    /// How late the load generator was in asking, and in reading rows over HTTP.
    pub own: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unasked,
    Asked,
    /// Its rows are being read over HTTP.
    Fetching,
    Joining,
    Member,
}

pub enum Event {
    /// The node sends something at least once in so many milliseconds.
    Heartbeat(i64),
    Rows(u64),
    /// The write of an update was due at this time.
    Due(i64),
    /// The transaction at this position can be shown.
    Delivered(u64),
    Opened(Opening),
    /// It says whether every query, but for those that are being opened, is a member and has caught up.
    Checkpoint(bool),
    /// The query with this id must be synced over HTTP, and then given to [`Screen::take_fetched`].
    Fetch(u32, Query),
    /// The node has ended a query with a 409, and this is what it had been sent.
    Refetch(Query, Box<Synced>),
    /// A related row says that a project is in an organisation.
    Project(u32, u32),
    Broken(&'static str),
}

/// A frame, less its messages.
#[derive(Deserialize)]
struct Head<'a> {
    r#type: &'a str,
    id: Option<u32>,
    heartbeat: Option<i64>,
    handle: Option<String>,
    offset: Option<String>,
    position: Option<&'a str>,
    check: Option<u64>,
    joined: Option<Vec<Joined>>,
    behind: Option<bool>,
    status: Option<u16>,
}

#[derive(Deserialize)]
struct Joined {
    id: u32,
    handle: String,
}

/// An `add` frame, or one of the shapes in an [`Open`].
#[derive(Serialize)]
struct Entry<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    handle: Option<&'a str>,
    id: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    offset: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    r#type: Option<&'a str>,
    url: &'a str,
}

#[derive(Serialize)]
struct Open<'a> {
    cursor: Option<String>,
    cursor_check: Option<u64>,
    cursor_handle: Option<&'a str>,
    refetch_windows: bool,
    shapes: Vec<Entry<'a>>,
    token: &'a str,
    r#type: &'a str,
}

impl Held {
    pub fn is_member(&self) -> bool {
        self.standing == Standing::Member
    }

    fn entry(&self) -> Entry<'_> {
        let (id, url, Synced { handle, offset, .. }) = (self.id, &*self.url, &self.synced);
        let (r#type, handle) = (Some("add"), Some(handle.as_str()));
        match self.standing {
            Standing::Member => Entry { handle, id, offset: None, r#type: None, url },
            Standing::Joining => Entry { handle, id, offset: Some(offset), r#type, url },
            _ => Entry { handle: None, id, offset: Some("-1"), r#type, url },
        }
    }
}

fn text(frame: impl Serialize) -> String {
    serde_json::to_string(&frame).expect("a frame has only text for keys")
}

impl Synced {
    /// Takes an array of messages, and returns whether the last was an up-to-date.
    pub fn receive(&mut self, form: Form, array: &[u8], events: &mut Vec<Event>) -> bool {
        let tasks = form.has_totals().then(|| self.totals.receive(form, array, events));
        let (mut rows, mut due, mut is_up_to_date) = (0, None, false);
        split_array(tasks.as_deref().unwrap_or(array), |message| {
            events.extend(self.ledger.receive(&message).err().map(Event::Broken));
            rows += u64::from(message.operation.is_some());
            (due, is_up_to_date) = (due.or(message.due), message.up_to_date);
        });
        events.extend([Event::Rows(rows)].into_iter().chain(due.map(Event::Due)));
        is_up_to_date
    }
}

impl Screen {
    pub fn new(queries: Vec<Query>) -> Screen {
        let mut screen = Screen::default();
        screen.queries = queries.into_iter().map(|query| screen.hold(query, None)).collect();
        screen
    }

    fn hold(&mut self, query: Query, opening: Option<Opening>) -> Held {
        self.next_id += 1;
        Held {
            query,
            synced: Synced::default(),
            opening,
            id: self.next_id,
            url: query.url().into(),
            standing: Standing::Unasked,
        }
    }

    /// Shows another query in a place. The one that was there is kept, and the oldest that was kept is returned.
    pub fn navigate(&mut self, place: usize, query: Query, opening: Opening) -> Held {
        let mut closed = self.hold(query, Some(opening));
        std::mem::swap(&mut closed, &mut self.queries[place]);
        std::mem::swap(&mut closed, &mut self.queries[PLACES.len()]);
        self.queries[PLACES.len()..].rotate_left(1);
        self.outbox.push(json!({ "type": "remove", "id": closed.id }).to_string());
        self.ask();
        closed
    }

    /// Begins a connection. What an earlier one brought after its last checkpoint is forgotten.
    pub fn open(&mut self, token: &str) {
        for held in &mut self.queries {
            held.synced.ledger.drop_unkept();
            held.synced.totals.drop_unkept();
            if matches!(held.standing, Standing::Asked | Standing::Fetching) {
                held.standing = Standing::Unasked;
            }
        }
        let resumed = self.queries.iter().filter(|held| held.standing != Standing::Unasked);
        self.outbox = vec![text(Open {
            cursor: self.cursor.map(|(position, _)| position.to_string()),
            cursor_check: self.cursor.and_then(|(_, check)| check),
            cursor_handle: self.queries.iter().find(|held| held.is_member()).map(|held| &*held.synced.handle),
            refetch_windows: true,
            shapes: resumed.map(Held::entry).collect(),
            token,
            r#type: "open",
        })];
        self.ask();
    }

    fn ask(&mut self) {
        let room = MOST_OPENING - self.queries.iter().filter(|held| held.standing == Standing::Asked).count();
        for held in self.queries.iter_mut().filter(|held| held.standing == Standing::Unasked).take(room) {
            held.standing = Standing::Asked;
            self.outbox.push(text(held.entry()));
        }
    }

    pub fn take_fetched(&mut self, id: u32, synced: Synced, own_delay: i64) {
        if let Some(held) = self.queries.iter_mut().find(|held| held.id == id) {
            self.next_id += 1;
            held.opening.iter_mut().for_each(|opening| opening.own += own_delay);
            (held.id, held.synced, held.standing) = (self.next_id, synced, Standing::Joining);
            self.outbox.push(text(held.entry()));
        }
    }

    /// An error ends the connection.
    pub fn take_frame(&mut self, text: &[u8]) -> Result<()> {
        // The messages come last, and are nearly all of the text. They are scanned only once.
        const MESSAGES: &[u8] = br#","messages":"#;
        static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(MESSAGES));
        let (head, messages) = match FINDER.find(text) {
            Some(at) => (&[&text[..at], b"}"].concat()[..], &text[at + MESSAGES.len()..]),
            None => (text, &[][..]),
        };
        let head: Head = serde_json::from_slice(head)?;
        // Frames may still come for a query that has been closed.
        let index = self.queries.iter().position(|held| Some(held.id) == head.id);
        match (head.r#type, index) {
            ("changes", Some(index)) => {
                let Held { query, synced, .. } = &mut self.queries[index];
                synced.receive(query.form, messages, &mut self.events);
            }
            ("checkpoint", _) => self.take_checkpoint(head)?,
            ("page", Some(index)) => {
                let Held { query, synced, standing, .. } = &mut self.queries[index];
                (synced.handle, synced.offset) =
                    head.handle.zip(head.offset).context("a page with no place")?;
                synced.receive(query.form, messages, &mut self.events);
                synced.totals.keep(None);
                self.events.extend(synced.ledger.keep(false, drop).err().map(Event::Broken));
                *standing = Standing::Joining;
                self.ask();
            }
            ("ended", Some(index)) if self.queries[index].standing == Standing::Asked => {
                let held = &mut self.queries[index];
                held.standing = Standing::Fetching;
                self.events.push(Event::Fetch(held.id, held.query));
            }
            ("ended", Some(index)) if head.status == Some(409) => {
                let again = self.hold(self.queries[index].query, self.queries[index].opening);
                let Held { query, synced, .. } = std::mem::replace(&mut self.queries[index], again);
                self.events.push(Event::Refetch(query, Box::new(synced)));
                self.ask();
            }
            ("ended", Some(_)) | ("closed", _) => bail!("{}", String::from_utf8_lossy(text)),
            _ => self.events.extend(head.heartbeat.map(Event::Heartbeat)),
        }
        Ok(())
    }

    fn take_checkpoint(&mut self, head: Head) -> Result<()> {
        let position = head.position.context("no position")?.parse()?;
        let up_to_date = Message { up_to_date: true, position: Some(position), ..Message::default() };
        let (mut joined, mut transactions) = (head.joined.unwrap_or_default(), Vec::new());
        let mut is_current = head.behind != Some(true);
        self.cursor = Some((position, head.check));
        for held in &mut self.queries {
            let was_member = held.is_member();
            if let Some(Joined { handle, .. }) = joined.iter_mut().find(|joined| joined.id == held.id) {
                (held.standing, held.synced.handle) = (Standing::Member, std::mem::take(handle));
                self.events.extend(held.opening.take().map(Event::Opened));
            } else if !was_member {
                is_current &= held.opening.is_some();
                continue;
            }
            held.synced.totals.keep(held.query.form.has_totals().then_some(position));
            let ledger = &mut held.synced.ledger;
            let received = ledger.receive(&up_to_date);
            // Until a query has joined, its whole wait is timed, and not its changes.
            let kept = ledger.keep(true, |position| transactions.extend(was_member.then_some(position)));
            self.events.extend(received.and(kept).err().map(Event::Broken));
        }
        transactions.sort_unstable();
        transactions.dedup();
        self.events
            .extend(transactions.into_iter().map(Event::Delivered).chain([Event::Checkpoint(is_current)]));
        Ok(())
    }
}
