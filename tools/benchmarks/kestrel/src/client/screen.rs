//! A client of the `channels` part: a user's tasks and three more shapes, on one channel (`docs/protocol.md`).
//!
//! Every checkpoint is given to each member's [`Ledger`] as an up-to-date. A ledger allows only changes at or before
//! that position to precede it, and only later ones to follow. The oracle checks that those are all the changes, each
//! at its true position. Together that proves that all four shapes equalled their queries at every checkpoint.

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::http::escape;
use super::ledger::Ledger;
use super::message::{Message, Splitter};
use super::records::Assignment;
use crate::model::oracle::Claim;
use crate::model::screens::{Companion, Table};
use crate::model::subscribers::Subscription;
use crate::model::task::Operation;

/// The protocol's state, with no I/O. A shape's id is its index, and the tasks come first.
pub struct Screen {
    user: u32,
    shapes: [Shape; 4],
    /// What the last checkpoint gave to resume from. Both are opaque.
    cursor: Option<String>,
    check: Value,
    /// The rules that the node has broken, until the caller takes them.
    pub broken: Vec<&'static str>,
}

struct Shape {
    /// It is `None` for the tasks.
    table: Option<Table>,
    ledger: Ledger,
    standing: Standing,
    handle: Option<String>,
    /// Where its first sync has come to.
    offset: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Syncing,
    Joining,
    Member,
}

/// What a frame means to the screen's owner.
pub enum Event {
    Changes {
        rows: u64,
    },
    Checkpoint {
        /// The positions of the transactions that it has shown.
        transactions: Vec<u64>,
        /// Whether all shapes are members, and have caught up.
        is_current: bool,
    },
    MustRefetch {
        id: usize,
        handle: Option<String>,
    },
    Nothing,
}

#[derive(Deserialize)]
struct Frame<'a> {
    r#type: &'a str,
    #[serde(default)]
    id: usize,
    #[serde(borrow)]
    messages: Option<&'a RawValue>,
    position: Option<&'a str>,
    #[serde(default)]
    check: Value,
    #[serde(default)]
    joined: Vec<Joined>,
    #[serde(default)]
    behind: bool,
    status: Option<u16>,
    headers: Option<Value>,
}

#[derive(Deserialize)]
struct Joined {
    id: usize,
    handle: String,
}

impl Screen {
    pub fn new(user: u32, keeps_rows: bool) -> Screen {
        let [projects, teams, memberships] = Table::ALL.map(Some);
        let shapes = [None, projects, teams, memberships].map(|table| Shape::new(table, None, keeps_rows));
        Screen { user, shapes, cursor: None, check: Value::Null, broken: Vec::new() }
    }

    fn url(&self, shape: &Shape, assignment: &Assignment) -> String {
        let tasks = || ("tasks", Subscription::Visible(self.user).query().0);
        let (table, clause) = shape.table.map_or_else(tasks, |table| (table.name(), table.clause()));
        let mut url =
            format!("/v1/shape?table={table}&log=full&where={}&params%5B1%5D={}", escape(&clause), self.user);
        let columns = assignment.columns.as_ref().filter(|_| shape.table.is_none());
        for (name, value) in [("secret", assignment.secret.as_ref()), ("columns", columns)] {
            url.extend(value.map(|value| format!("&{name}={}", escape(value))));
        }
        url
    }

    /// The id and the next request of a shape whose first sync is not complete.
    pub fn next_request(&self, assignment: &Assignment) -> Option<(usize, String)> {
        let id = self.shapes.iter().position(|shape| shape.standing == Standing::Syncing)?;
        let shape @ Shape { handle, offset, .. } = &self.shapes[id];
        let handle = handle.as_ref().map(|handle| format!("&handle={}", escape(handle))).unwrap_or_default();
        Some((id, format!("{}&offset={}{handle}", self.url(shape, assignment), escape(offset))))
    }

    /// Takes a whole response to [`Screen::next_request`], and returns how many rows it had.
    pub fn take_page(&mut self, id: usize, body: &[u8], handle: String, offset: String) -> Result<u64> {
        let shape = &mut self.shapes[id];
        let (rows, is_up_to_date) = shape.receive(body, &mut self.broken)?;
        self.broken.extend(shape.ledger.keep(is_up_to_date, drop).err());
        (shape.handle, shape.offset) = (Some(handle), offset);
        if is_up_to_date {
            shape.standing = Standing::Joining;
        }
        Ok(rows)
    }

    /// The first frame of a connection. What an earlier one brought after its last checkpoint is forgotten.
    pub fn open(&mut self, assignment: &Assignment) -> String {
        self.shapes.iter_mut().for_each(|shape| shape.ledger.drop_unkept());
        let entry = |(id, shape): (usize, &Shape)| {
            let offset = (shape.standing != Standing::Member).then_some(&shape.offset);
            json!({ "id": id, "url": self.url(shape, assignment), "handle": shape.handle, "offset": offset })
        };
        let shapes: Value = self.shapes.iter().enumerate().map(entry).collect();
        json!({ "type": "open", "cursor": self.cursor, "cursor_check": self.check, "shapes": shapes })
            .to_string()
    }

    /// An error ends the connection.
    pub fn take_frame(&mut self, text: &[u8]) -> Result<Event> {
        let frame: Frame = serde_json::from_slice(text)?;
        match (frame.r#type, frame.status) {
            ("changes", _) => {
                let shape = self.shapes.get_mut(frame.id).context("an unknown id")?;
                let messages = frame.messages.context("no messages")?.get();
                Ok(Event::Changes { rows: shape.receive(messages.as_bytes(), &mut self.broken)?.0 })
            }
            ("checkpoint", _) => self.take_checkpoint(frame),
            ("ended", Some(409)) => {
                let handle = frame.headers.and_then(|it| Some(it["electric-handle"].as_str()?.to_owned()));
                Ok(Event::MustRefetch { id: frame.id, handle })
            }
            ("ended" | "closed", _) => bail!("{}", String::from_utf8_lossy(text)),
            _ => Ok(Event::Nothing),
        }
    }

    fn take_checkpoint(&mut self, frame: Frame) -> Result<Event> {
        let position = Some(frame.position.context("no position")?.parse()?);
        (self.cursor, self.check) = (frame.position.map(String::from), frame.check);
        for Joined { id, handle } in frame.joined {
            let shape = self.shapes.get_mut(id).context("an unknown id")?;
            (shape.standing, shape.handle) = (Standing::Member, Some(handle));
        }
        let up_to_date = Message { up_to_date: true, position, ..Message::default() };
        let (mut transactions, mut is_current) = (Vec::new(), !frame.behind);
        for Shape { ledger, standing, .. } in &mut self.shapes {
            if *standing == Standing::Member {
                self.broken.extend(ledger.receive(&up_to_date).err());
                self.broken.extend(ledger.keep(true, |position| transactions.push(position)).err());
            } else {
                is_current = false;
            }
        }
        transactions.sort_unstable();
        transactions.dedup();
        Ok(Event::Checkpoint { transactions, is_current })
    }

    pub fn refetch(&mut self, id: usize, handle: Option<String>) {
        let shape = &mut self.shapes[id];
        *shape = Shape::new(shape.table, handle, shape.ledger.keeps_rows());
    }

    /// The record of the tasks, which is checked like that of any other client.
    pub fn tasks(&self) -> &Ledger {
        &self.shapes[0].ledger
    }

    /// One claim for each of the other shapes.
    pub fn claims(
        &self,
        claim: impl Fn(&Ledger, Companion) -> Option<Claim<Companion>>,
    ) -> impl Iterator<Item = Claim<Companion>> {
        let user = self.user;
        self.shapes
            .iter()
            .filter_map(move |shape| claim(&shape.ledger, Companion { table: shape.table?, user }))
    }
}

impl Shape {
    fn new(table: Option<Table>, handle: Option<String>, keeps_rows: bool) -> Shape {
        Shape {
            table,
            ledger: Ledger::new(keeps_rows),
            standing: Standing::Syncing,
            handle,
            offset: "-1".into(),
        }
    }

    /// Takes an array of messages. Returns how many were rows, and whether the last was an up-to-date.
    fn receive(&mut self, array: &[u8], broken: &mut Vec<&'static str>) -> Result<(u64, bool)> {
        let (mut rows, mut is_up_to_date) = (0, false);
        let mut take = |message: Message| {
            broken.extend(self.ledger.receive(&message).err());
            (rows, is_up_to_date) = (rows + u64::from(message.operation.is_some()), message.up_to_date);
        };
        match self.table {
            None => Splitter::default().feed(array, take),
            Some(table) => {
                serde_json::from_slice::<Vec<Value>>(array)?.iter().for_each(|it| take(read(table, it)))
            }
        }
        Ok((rows, is_up_to_date))
    }
}

/// Reads a message of one of the small shapes.
fn read(table: Table, message: &Value) -> Message {
    let (headers, row, (key, others)) = (&message["headers"], &message["value"], table.columns());
    let operation = match headers["operation"].as_str() {
        Some("insert") => Some(Operation::Insert),
        Some("update") => Some(Operation::Update),
        Some("delete") => Some(Operation::Delete),
        _ => None,
    };
    let position = [&headers["lsn"], &headers["global_last_seen_lsn"]].into_iter().find_map(Value::as_str);
    let key_text: String = key.iter().map(|column| format!("/{}", row[column])).collect();
    let mut columns = row.as_object().into_iter().flat_map(|row| row.keys().map(String::as_str));
    let is_sound = message["key"] == format!(r#""public"."{}"{key_text}"#, table.name())
        && columns.all(|column| key.contains(&column) || others.contains(&column));
    Message {
        operation,
        cells: table.cells(|column| row[column].as_str().map(String::from)),
        position: position.and_then(|position| position.parse().ok()),
        up_to_date: headers["control"] == "up-to-date",
        malformed: operation.is_some() && !is_sound,
        ..Message::default()
    }
}
