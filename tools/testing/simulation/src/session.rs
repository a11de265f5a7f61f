//! The client's side of `docs/protocol.md`, and the real session at the node's.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, future};
use serde_json::{Value, json};
use sv_http::{Access, Config, LocalChannel, LocalChannels, Upstream, handle_text, parse_handle};
use sv_model::{Position, Witness};
use sv_query::Shape;
use sv_serve::{Handle, Operation, Refusal, Rejection, ShapeId};

use crate::client::Change;
use crate::cpu;
use crate::front::{HEARTBEAT, Offset};
use crate::node::Roles;
use crate::predicate::COLUMNS;
use crate::query::Seen;

const PATIENCE: Duration = Duration::from_secs(10);

pub fn channels(upstream: Upstream) -> LocalChannels {
    LocalChannels::new(upstream, config(), Access::new(None))
}

pub fn config() -> Config {
    Config {
        heartbeat: HEARTBEAT,
        channel_heartbeat: HEARTBEAT,
        lease: PATIENCE,
        request_timeout: PATIENCE,
        page_timeout: PATIENCE,
        max_connections: 1000,
        anonymous_bytes: 1 << 20,
        account: sv_http::Account::new(8 << 30),
        first_sync_bytes: 64 << 20,
        page_bytes: 1 << 20,
        // A channel needs none of the rest.
        channel_origins: Vec::new(),
        ticket_lifetime: None,
        cache_max_age: Duration::ZERO,
        compress: false,
        allow_delete: false,
        named_shapes_only: false,
        local_sites_only: false,
        offset_ages_file: Default::default(),
    }
}

/// Runs a session on the node, until it ends or the client's frames do.
pub fn serve(
    roles: Option<Arc<Roles>>,
    from_client: BoxStream<'static, Value>,
) -> BoxStream<'static, String> {
    let Some(LocalChannel { to_node, from_node }) = roles.and_then(|it| it.channels.as_ref()?.open()) else {
        return stream::empty().boxed();
    };
    let receive =
        from_client.for_each(move |frame| future::ready(to_node.unbounded_send(frame.to_string())).map(drop));
    from_node
        .take_until(receive)
        .inspect(|frame| cpu::charge_write(frame.matches("\"key\":").count()))
        .boxed()
}

/// A shape, as `open` and `add` describe it. A member resumes from the cursor, and so has no offset.
pub fn entry(id: ShapeId, shape: &Shape, offset: &Offset, expired: Option<Handle>, is_member: bool) -> Value {
    let mut url = form_urlencoded::Serializer::for_suffix("/v1/shape?".to_owned(), "/v1/shape?".len());
    url.append_pair("table", &shape.table).append_pair("replica", "full");
    url.extend_pairs(shape.filter.iter().map(|filter| ("where", filter)));
    url.extend_pairs(shape.columns.iter().map(|columns| ("columns", columns)));
    if let Some(window) = &shape.window {
        url.append_pair("order_by", &window.order_by).append_pair("limit", &window.limit.to_string());
    }
    let text = format!("{}_{}", offset.position, offset.witness.map_or(0, Witness::number));
    json!({
        "type": "add",
        "id": id,
        "url": url.finish(),
        "handle": handle_text(offset.handle),
        "offset": (!is_member).then_some(text),
        "expired_handle": expired.map(handle_text),
    })
}

/// `cursor` is the last checkpoint, with the handle of one of its members.
pub fn open(shapes: Vec<Value>, cursor: Option<&Offset>) -> Value {
    json!({
        "type": "open",
        "shapes": shapes,
        "cursor": cursor.map(|it| it.position.to_string()),
        "cursor_handle": cursor.map(|it| handle_text(it.handle)),
        "cursor_check": cursor.and_then(|it| it.witness).map(Witness::number),
    })
}

pub enum Frame {
    Changes(ShapeId, Vec<Change>),
    Checkpoint {
        position: Position,
        witness: Option<Witness>,
        joined: Vec<(ShapeId, Handle)>,
    },
    Ended(ShapeId, Rejection),
    /// Any frame that a client need not act on.
    Other,
}

impl Frame {
    /// It is `None` for a frame that is malformed, or that says that one of the client's was.
    pub fn parse(text: &str) -> Option<Frame> {
        let frame: Value = serde_json::from_str(text).ok()?;
        let id = |of: &Value| of["id"].as_u64()?.try_into().ok();
        let handle = |text: &Value| parse_handle(text.as_str()?);
        Some(match frame["type"].as_str()? {
            "changes" => Frame::Changes(
                id(&frame)?,
                frame["messages"].as_array()?.iter().map(change).collect::<Option<_>>()?,
            ),
            "checkpoint" => {
                let joined = frame["joined"].as_array().into_iter().flatten();
                Frame::Checkpoint {
                    position: Position(number(&frame["position"])?),
                    witness: frame["check"].as_u64().and_then(Witness::from_number),
                    joined: joined.map(|it| id(it).zip(handle(&it["handle"]))).collect::<Option<_>>()?,
                }
            }
            "ended" => {
                let headers = &frame["headers"];
                let refusal = match frame["status"].as_u64()? {
                    409 => Refusal::Refetch(headers["sharedview-refetch-reason"].as_str()?.to_owned().leak()),
                    503 => Refusal::Unavailable("the shape has ended"),
                    _ => return None,
                };
                Frame::Ended(
                    id(&frame)?,
                    Rejection { refusal, next_handle: handle(&headers["electric-handle"]) },
                )
            }
            "closed" if ![1000, 1013].contains(&frame["code"].as_u64()?) => return None,
            _ => Frame::Other,
        })
    }
}

fn number<T: std::str::FromStr>(text: &Value) -> Option<T> {
    text.as_str()?.parse().ok()
}

pub fn change(message: &Value) -> Option<Change> {
    let (headers, value) = (&message["headers"], &message["value"]);
    // An update's `old_value` has only the columns that changed.
    let row = |over: &Value| {
        let seen: Seen = COLUMNS.map(|name| number(over.get(name).unwrap_or(&value[name])));
        seen[0].map(|id| (id, seen))
    };
    let (operation, before, after) = match headers["operation"].as_str()? {
        "insert" => (Operation::Insert, None, Some(row(value)?)),
        "update" => (Operation::Update, Some(row(&message["old_value"])?), Some(row(value)?)),
        "delete" => (Operation::Delete, Some(row(value)?), None),
        _ => return None,
    };
    let (position, xid) =
        (Position(number(&headers["lsn"])?), headers["txids"][0].as_u64()?.try_into().ok()?);
    Some(Change { position, xid, operation, before, after })
}
