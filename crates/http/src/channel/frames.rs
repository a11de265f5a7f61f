//! The frames of a channel. Each is one JSON object, and is the same on both transports.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use sv_model::{Position, Witness};
use sv_query::{Plan, Shape};
use sv_serve::{Checkpoint, Handle, Refusal, ShapeId};

use crate::link::orders::Start;
use crate::stream::handle;
use crate::stream::layout::Layout;
use crate::stream::offset::{self, Offset};
use crate::stream::schema::{schema, with_rule};
use crate::stream::spare;
use crate::transport::body::Body;
use crate::transport::problem::Problem;

/// The limit on a client's frame. It has room for the longest URL that an HTTP request can have.
pub const MAX_FRAME_BYTES: usize = 72 << 10;

/// Unknown fields are ignored, so that clients can be newer than the node.
#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum ClientFrame {
    Open {
        /// A secret name that the client gives all its channels. Each ends the one before.
        client: Option<String>,
        /// The token of the shapes that have none of their own.
        token: Option<String>,
        /// The position of the client's last checkpoint.
        cursor: Option<String>,
        /// The handle of one of that checkpoint's members, which names the history that the position is in.
        cursor_handle: Option<String>,
        /// That checkpoint's `check`, if it had one.
        cursor_check: Option<u64>,
        #[serde(default)]
        shapes: Vec<ShapeEntry>,
        /// Whether another `open` follows, with shapes that did not fit in this one.
        #[serde(default)]
        more: bool,
        /// Whether the client would rather refetch a window than be sent many more changes than it has rows.
        #[serde(default)]
        refetch_windows: bool,
    },
    Add(ShapeEntry),
    Remove {
        id: ShapeId,
    },
    Token {
        token: String,
        ids: Option<Vec<ShapeId>>,
    },
}

/// A live request for one shape.
#[derive(Debug, Deserialize)]
pub struct ShapeEntry {
    pub id: ShapeId,
    /// The path and query string that define the shape. Without them, the token must be a ticket.
    pub url: Option<String>,
    pub token: Option<String>,
    #[serde(default)]
    pub handle: String,
    /// It is left out for a member of the last checkpoint, and is -1 for a shape whose client has no rows yet.
    pub offset: Option<String>,
    pub expired_handle: Option<String>,
}

impl ShapeEntry {
    /// `cursor` is the position of a shape that has no offset, and `check` is its witness.
    pub fn start(
        &self,
        (cursor, check): (Option<&str>, Option<Witness>),
        refetches_window: bool,
    ) -> Result<Start, Problem> {
        let offset = match &self.offset {
            Some(offset) => Offset::parse(offset),
            None => cursor.and_then(|cursor| cursor.parse().ok()).map(|at| Offset::Through(Position(at))),
        };
        let advice = "send the last `electric-offset` as it was received, or a `cursor` with `open`";
        let offset = offset.ok_or_else(|| Problem::invalid("offset", advice))?;
        let (witness, is_member) =
            (self.offset.as_deref().map_or(check, offset::witness), self.offset.is_none());
        let start =
            Start { offset, witness, handle: None, expired_handle: None, is_member, refetches_window };
        if start.offset == Offset::Start && self.handle.is_empty() {
            return Ok(start);
        } else if matches!(start.offset, Offset::Start | Offset::Now | Offset::Within(..)) {
            return Err(Problem::invalid("live", "sync until `up-to-date` before going live"));
        } else if self.handle.is_empty() {
            return Err(Problem::invalid("handle", "send the `electric-handle` that came with the offset"));
        }
        let handle =
            handle::parse(&self.handle).filter(|_| !self.offset.as_deref().is_some_and(offset::is_of_subset));
        // A channel's positions are the true ones, so those of a lifted shape would go back.
        if handle::lift(&self.handle) != 0 {
            return Err(Problem::Refetch(
                "restored",
                handle.map(|handle| handle.after([Some(handle)]).into()),
            ));
        }
        let expired_handle = self.expired_handle.as_deref().and_then(handle::parse).map(Box::new);
        Ok(Start { handle, expired_handle, ..start })
    }
}

impl ClientFrame {
    pub fn parse(text: &[u8]) -> Result<ClientFrame, Close> {
        serde_json::from_slice(text).map_err(|error| {
            // The parser's message may quote any amount of the frame.
            Close::Malformed(format!("a frame is malformed: {:.200}", error.to_string()).into())
        })
    }
}

/// Why a channel ends.
#[derive(Clone, Debug, PartialEq)]
pub enum Close {
    /// It has no shapes, or its client has said goodbye or has opened another.
    Done(&'static str),
    /// The client should resume from its last checkpoint, on any node.
    Unavailable(&'static str),
    Malformed(Cow<'static, str>),
    TooLarge,
    TooMany(&'static str),
}

impl Close {
    pub const fn malformed(reason: &'static str) -> Close {
        Close::Malformed(Cow::Borrowed(reason))
    }

    /// The status code of RFC 6455, section 7.4.
    pub fn code(&self) -> u16 {
        match self {
            Close::Done(_) => 1000,
            Close::Malformed(_) => 1002,
            Close::TooMany(_) => 1008,
            Close::TooLarge => 1009,
            Close::Unavailable(_) => 1013,
        }
    }

    pub fn reason(&self) -> &str {
        match self {
            Close::Done(reason) | Close::Unavailable(reason) | Close::TooMany(reason) => reason,
            Close::Malformed(reason) => reason,
            Close::TooLarge => "a frame may have at most 72 KiB",
        }
    }
}

impl From<Refusal> for Close {
    fn from(refusal: Refusal) -> Close {
        match refusal {
            Refusal::Unavailable(reason) => Close::Unavailable(reason),
            // Only a shape is refused for good, which its client learns when it resumes.
            _ => Close::Unavailable("the channel cannot go on from where it is"),
        }
    }
}

/// The frames of a POST are read before it is answered, so their faults can be HTTP statuses.
impl From<Close> for Problem {
    fn from(close: Close) -> Problem {
        match close {
            Close::Unavailable(reason) => Problem::Unavailable(reason),
            Close::Done(_) | Close::Malformed(_) => Problem::invalid("frame", close.reason()),
            Close::TooLarge => Problem::other(StatusCode::PAYLOAD_TOO_LARGE, close.reason()),
            Close::TooMany(reason) => Problem::other(StatusCode::TOO_MANY_REQUESTS, reason),
        }
    }
}

pub enum NodeFrame {
    /// Some of the text of a frame that has a long change.
    Part { text: Bytes, is_first: bool, is_last: bool },
    /// The whole text of any other frame.
    Text(Vec<u8>),
    /// The answer to a WebSocket's ping.
    Pong(Vec<u8>),
    /// The last frame.
    Closed(Close),
}

impl NodeFrame {
    fn json(frame: Value) -> NodeFrame {
        NodeFrame::Text(frame.to_string().into_bytes())
    }

    pub fn opened(heartbeat: std::time::Duration) -> NodeFrame {
        NodeFrame::json(json!({ "type": "opened", "heartbeat": heartbeat.as_millis(), "opens": true }))
    }

    /// A whole first sync, with what its response's headers would say.
    pub fn page(
        id: ShapeId,
        (handle, offset): (Handle, &str),
        (shape, plan): (&Shape, &Arc<Plan>),
        mut messages: Vec<u8>,
    ) -> NodeFrame {
        let (handle, schema) = (
            handle::text(handle),
            with_rule(Layout::of(plan).schema.get_or_init(|| schema(plan, true)), shape, plan),
        );
        let start = format!(
            r#"{{"type":"page","id":{id},"handle":"{handle}","offset":"{offset}","schema":{schema},"messages":"#
        );
        messages.splice(..0, start.into_bytes());
        messages.push(b'}');
        NodeFrame::Text(messages)
    }

    pub fn heartbeat() -> NodeFrame {
        NodeFrame::json(json!({ "type": "heartbeat" }))
    }

    /// It is written by hand, since there is one for nearly every delivery.
    pub fn checkpoint(Checkpoint { position, witness, joined, is_behind }: &Checkpoint) -> NodeFrame {
        let mut text = spare::take();
        text.extend_from_slice(br#"{"type":"checkpoint","position":""#);
        text.extend_from_slice(itoa::Buffer::new().format(position.0).as_bytes());
        text.push(b'"');
        if let Some(witness) = witness {
            text.extend_from_slice(br#","check":"#);
            text.extend_from_slice(itoa::Buffer::new().format(witness.number()).as_bytes());
        }
        if *is_behind {
            text.extend_from_slice(br#","behind":true"#);
        }
        for (place, (id, handle)) in joined.iter().enumerate() {
            let (start, handle) = (if place == 0 { r#","joined":["# } else { "," }, handle::text(*handle));
            write!(text, r#"{start}{{"id":{id},"handle":"{handle}"}}"#).expect("memory takes any write");
        }
        text.extend((!joined.is_empty()).then_some(b']'));
        text.push(b'}');
        NodeFrame::Text(text)
    }

    /// Carries the response that the shape's HTTP request would get.
    pub fn ended(id: ShapeId, problem: Problem) -> NodeFrame {
        NodeFrame::Text(NodeFrame::ended_text(id, problem))
    }

    pub fn ended_text(id: ShapeId, problem: Problem) -> Vec<u8> {
        let (response, body) = problem.into_response().into_parts();
        let Body::Whole(body) = body else { unreachable!("an error is short") };
        let body: Value = serde_json::from_slice(&body).expect("an error is JSON");
        let text = |value: &hyper::header::HeaderValue| value.to_str().ok().into();
        let headers: Map<_, _> =
            response.headers.iter().map(|(name, it)| (name.to_string(), text(it))).collect();
        let status = response.status.as_u16();
        json!({ "type": "ended", "id": id, "status": status, "headers": headers, "body": body })
            .to_string()
            .into()
    }

    /// Whether it begins a frame's text, and whether it ends one.
    pub fn edges(&self) -> (bool, bool) {
        if let NodeFrame::Part { is_first, is_last, .. } = self {
            (*is_first, *is_last)
        } else {
            (true, true)
        }
    }

    /// Roughly the length of its text.
    pub fn bytes(&self) -> usize {
        match self {
            NodeFrame::Part { text, .. } => text.len(),
            NodeFrame::Text(text) | NodeFrame::Pong(text) => text.len(),
            NodeFrame::Closed(close) => close.reason().len(),
        }
    }

    /// Gives `write` the frame's text, unless it is a pong.
    pub fn with_text(&self, write: impl FnOnce(&[&[u8]])) {
        match self {
            NodeFrame::Part { text, .. } => write(&[text]),
            NodeFrame::Text(text) => write(&[text]),
            NodeFrame::Pong(_) => {}
            NodeFrame::Closed(close) => {
                let frame = json!({ "type": "closed", "code": close.code(), "reason": close.reason() });
                write(&[frame.to_string().as_bytes()]);
            }
        }
    }
}

/// Gives `write` the text of a frame with a JSON array of messages. That is a part of its own, because many clients are sent the
/// same array, and can share its compressed form.
pub fn with_text_of_changes(id: ShapeId, messages: &[u8], write: impl FnOnce(&[&[u8]])) {
    let mut number = itoa::Buffer::new();
    write(&[br#"{"type":"changes","id":"#, number.format(id).as_bytes(), br#","messages":"#, messages, b"}"]);
}
