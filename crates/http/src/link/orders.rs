//! What the side with the socket sends to a worker.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sv_model::{Position, SourceHistory, Witness, format};
use sv_serve::{Handle, KeptShape, ShapeId};

use super::messages::{ConversationId, Key, Mark};
use crate::access::cipher::Cipher;
use crate::access::term::Consent;
use crate::access::warrant::{Deadline, Warrant};
use crate::electric::reply::Preferences;
use crate::electric::request::Continuation;
use crate::stream::handle;
use crate::stream::offset::Offset;

#[derive(Serialize, Deserialize)]
pub enum Up {
    /// Begins a conversation, on the worker that the hash picks.
    Attach {
        id: ConversationId,
        hash: u64,
    },
    Order(ConversationId, Order),
    /// So many more bytes have gone to the socket.
    Credit {
        id: ConversationId,
        bytes: u32,
        /// Whether they end inside a page or a transaction, whose rest may be waiting for this.
        is_awaited: bool,
    },
    Detach(ConversationId),
}

impl Up {
    /// The conversation whose client may be waiting for it. If there is none, it can go with the next that has one.
    pub fn awaited_by(&self) -> Option<ConversationId> {
        match self {
            Up::Attach { .. }
            | Up::Detach(_)
            | Up::Order(_, Order::Keep(..) | Order::Forget(_) | Order::Expect(_) | Order::Remove(_)) => None,
            Up::Order(id, _) | Up::Credit { id, .. } => Some(*id),
        }
    }
}

/// A conversation is a [standby](super::standby) until it has had `Locate`, `Answer` or `Open`.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Has a standby keep a shape live.
    Keep(Key, KeptShape),
    Forget(Key),
    /// Tells a standby how many queries it stands by for.
    Expect(usize),
    /// Asks a standby to say when it can take over. `None` withdraws that.
    Offer(Option<Offer>),
    /// Asks for a user's [home](sv_serve::Serve::home_of), by one of their shapes and the number of nodes to choose from.
    Locate(u64, KeptShape, usize),
    /// Begins a request of Electric's protocol.
    Answer(Box<Question>),
    /// Has the response end at the next boundary between transactions.
    Drain,
    /// Begins a channel.
    Open(Box<ChannelStart>),
    Add(#[serde(with = "format::packed")] Box<Entry>),
    Remove(ShapeId),
    /// The shape has been authorised with another token.
    Renew(ShapeId, Box<Warrant<KeptShape>>),
    /// Removes the shape, and then sends this frame.
    End(ShapeId, Bytes),
}

impl Order {
    /// Joins the orders that a conversation has yet to take, and drops those that it undoes. However long a worker is stalled,
    /// that leaves a few for each shape that the worker or the client has.
    pub fn join(self, queue: &mut VecDeque<Order>) {
        let (mut index, mut is_undone) = (queue.len(), false);
        while index > 0 && !is_undone {
            index -= 1;
            match (&queue[index], &self) {
                // That has the shapes of all earlier orders, and an earlier shape may have had the same id.
                (Order::Open(_), _) => break,
                (Order::Add(entry), Order::Renew(id, _)) if entry.id == *id => break,
                (Order::Add(entry), Order::Remove(id)) if entry.id == *id => is_undone = true,
                (Order::Keep(key, _), Order::Forget(other)) if key == other => is_undone = true,
                (Order::Renew(id, _), Order::Renew(other, _) | Order::Remove(other))
                | (Order::End(id, _), Order::Remove(other))
                    if id == other => {}
                (Order::Offer(_), Order::Offer(_)) => {}
                _ => continue,
            }
            queue.remove(index);
        }
        queue.extend((!is_undone).then_some(self));
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub queries: usize,
    pub cause: Cause,
    /// The client's position, if its node is lost or late. Zero says that it lacks something already.
    pub stuck_at: Option<Position>,
}

/// Why a conversation is to move. Unless its node is lost, the next one takes it only while that is on time.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    Loss,
    /// Its node is late, or is stopping.
    Relief,
    /// Its node is on time, but another is a better place for it.
    Balance,
}

/// An authorised request of Electric's protocol.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub warrant: Warrant,
    pub continuation: Continuation,
    pub preferences: Preferences,
    pub settings: Settings,
    /// When a live request gets a 503 if it has had no other answer, whatever it is waiting for. A move does not change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Deadline>,
    /// It is set if the request goes on with an event stream that another worker began.
    pub mark: Option<Mark>,
    /// How far an edge had come with any client, if the request is not live. Its `up-to-date` must be no earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reached: Option<(SourceHistory, Position)>,
}

/// The settings that a response depends on. They are the edge's, since a serve node may have been given no flag about
/// clients, and another secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub cipher: Cipher,
    pub consent: Consent,
    pub heartbeat: Duration,
    pub page_timeout: Duration,
    pub cache_max_age: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct ChannelStart {
    #[serde(with = "format::packed")]
    pub entries: Vec<Entry>,
    pub encoding: Encoding,
    /// The last one of the channel so far.
    pub mark: Mark,
    /// The client's last checkpoint, before which no shape may join, with a handle that names its history.
    pub cursor: Position,
    #[serde(with = "handle::as_text")]
    pub cursor_handle: Option<Handle>,
    /// The longest that the channel may be silent.
    pub heartbeat: Duration,
    pub consent: Consent,
}

/// How a channel's frames are written.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Encoding {
    WebSocket {
        deflates: bool,
    },
    /// Server-sent events, which are compressed if the [`Mark`] says so.
    Events,
}

/// An authorised shape of a channel.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub id: ShapeId,
    pub key: Key,
    pub warrant: Warrant<KeptShape>,
    pub start: Start,
}

/// Where the client of one of a channel's shapes is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub offset: Offset,
    pub witness: Option<Witness>,
    #[serde(with = "handle::as_text")]
    pub handle: Option<Handle>,
    /// It is rare, and an edge keeps a start for every shape.
    #[serde(with = "handle::as_text")]
    pub expired_handle: Option<Box<Handle>>,
    /// Whether it was a member at the client's last checkpoint, so that no checkpoint may pass it by.
    pub is_member: bool,
    /// Whether the client would rather refetch a window than be sent many more changes than it has rows.
    pub refetches_window: bool,
}

#[test]
fn a_stalled_worker_is_left_only_the_orders_that_still_matter() {
    let shape = KeptShape::new(sv_query::Shape::default());
    let warrant = || Warrant { shape: shape.clone(), holder: None, bearer: None };
    let add = |id| {
        let (witness, handle, expired_handle, is_member, refetches_window) = Default::default();
        let start =
            Start { offset: Offset::Start, witness, handle, expired_handle, is_member, refetches_window };
        Order::Add(Box::new(Entry { id, key: 0, warrant: warrant(), start }))
    };
    let renew = |id| Order::Renew(id, Box::new(warrant()));
    let mut queue = VecDeque::new();
    // The worker has the shapes 0 and 1.
    [Order::Remove(1), add(1)].into_iter().for_each(|order| order.join(&mut queue));
    for id in 2..100 {
        let brief = [add(id), renew(id), Order::End(id, Bytes::new()), Order::Remove(id)];
        let others = [renew(0), Order::Keep(id, shape.clone()), Order::Remove(1), add(1), Order::Forget(id)];
        brief.into_iter().chain(others).chain([renew(1)]).for_each(|order| order.join(&mut queue));
    }
    let is_expected = matches!(
        queue.make_contiguous(),
        [Order::Remove(1), Order::Renew(0, _), Order::Add(_), Order::Renew(1, _)]
    );
    assert!(is_expected, "{} orders are left", queue.len());
}
