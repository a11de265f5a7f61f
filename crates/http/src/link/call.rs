//! A client's conversation as its connection sees it, which can go on with another node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_model::{Position, ShapeName};
use sv_serve::{KeptShape, Refusal};
use tokio::time::timeout;

use super::conversation::{Conversation, Heard, Link, Role};
use super::edge::Edge;
use super::messages::{Mark, Note};
use super::orders::{Cause, Offer, Order};
use crate::transport::outlet::Outlet;
use crate::upstream::Upstream;

pub struct Call {
    /// A call to the workers of the same process has none, and never moves.
    edge: Option<Arc<Edge>>,
    current: Conversation,
    standby: Option<Conversation>,
    /// Whether the worker has yet to take up an offer.
    is_offered: bool,
    /// Whether it has come from a lost node, and no worker has served it since.
    is_suspect: bool,
    /// [`Link::delivered`] of the node that it has left. An idle client's mark is seconds older.
    delivered: Position,
}

/// The user's first page would have to wait for the same read.
const LOCATING_TIME: Duration = Duration::from_secs(2);

/// Puts the upper half of a user's home in their hash, so that they get their colleagues' node and still a worker of their
/// own. The node that the hash chose at first finds the home, and remembers it.
pub async fn with_home(edge: &Edge, hash: u64, shape: KeptShape) -> Option<u64> {
    let nodes = edge.placement.lock().nodes_for_homes()?;
    let question = edge.link_for(hash).await.ok()?.attach(hash);
    question.send(Order::Locate(hash, shape, nodes));
    let answer = async {
        loop {
            match question.next(None).await {
                Heard::Home(home) => return Some(home >> 32 << 32 | hash & u64::from(u32::MAX)),
                Heard::Review => {}
                _ => return None,
            }
        }
    };
    timeout(LOCATING_TIME, answer).await.ok()?
}

impl Call {
    pub async fn place(upstream: &Upstream, hash: u64) -> Result<Call, Refusal> {
        let (edge, current) = match upstream {
            Upstream::Workers(workers) => (None, workers.attach(hash)),
            Upstream::Edge(edge) => (Some(edge.clone()), edge.link_for(hash).await?.attach(hash)),
        };
        // The shapes in force may have changed since the client was authorised.
        if let Some(edge) = &edge {
            current.0.tell(Heard::Review);
            edge.has_arrival.store(true, Relaxed);
        }
        Ok(Call {
            edge,
            current,
            standby: None,
            is_offered: false,
            is_suspect: false,
            delivered: Position::default(),
        })
    }

    pub fn send(&self, order: Order) {
        self.current.send(order);
    }

    pub fn standby(&self) -> Option<&Conversation> {
        self.standby.as_ref()
    }

    /// [`Conversation::next`].
    pub async fn next(&self, outlet: Option<&Outlet>) -> Heard {
        self.current.next(outlet).await
    }

    /// [`Conversation::defer_notes`].
    pub fn defer_notes(&self) {
        self.current.defer_notes();
    }

    pub fn take_notes(&self) -> Vec<Note> {
        self.current.take_notes()
    }

    pub fn has_write(&self) -> bool {
        self.current.has_write()
    }

    pub fn mark(&self) -> Mark {
        self.current.0.mark()
    }

    pub fn set_patience(&self, patience: Duration, heartbeat: Option<&'static [u8]>) {
        self.current.set_patience(patience, heartbeat);
    }

    pub fn set_mark(&self, mark: Mark) {
        self.current.set_mark(mark);
    }

    /// Whether the edge has withdrawn the shape. The workers of the same process see to that themselves.
    pub fn has_withdrawn(&self, name: &Option<Arc<ShapeName>>) -> bool {
        self.edge.iter().zip(name).any(|(edge, name)| !edge.serves(name))
    }

    /// Has [`Heard::Review`] come before anything that the worker sends from now on.
    pub fn review(&self) {
        self.edge.iter().for_each(|_| self.current.0.tell(Heard::Review));
    }

    /// Says that the call will last, so that it is worth a standby, and worth moving to a better node.
    pub fn stay(&self) {
        if let Some(edge) = self.edge.as_ref().filter(|_| matches!(self.current.0.role(), Role::Brief)) {
            self.current.0.set_role(Role::Lasting(None));
            edge.placement.lock().watch(&self.current.0);
        }
    }

    /// Replaces the standby with an empty one, or with none.
    pub fn stand_by_on(&mut self, link: Option<Arc<Link>>, queries: usize) {
        self.standby = link.map(|link| link.attach(self.current.0.hash));
        let role = || Role::Standby { of: Arc::downgrade(&self.current.0), queries, offer: None };
        self.standby.iter().for_each(|it| it.0.set_role(role()));
        self.standby.iter().filter(|_| queries > 1).for_each(|it| it.send(Order::Expect(queries)));
        self.current.0.set_role(Role::Lasting(self.standby.as_ref().map(|it| it.0.clone())));
    }

    /// Finds the conversation to [go on with](Call::go_on_with), and waits while there is no node. Do not call [`Call::next`]
    /// meanwhile.
    pub fn find_successor(&mut self) -> impl Future<Output = Result<Conversation, Refusal>> + use<> {
        let edge = self.edge.clone().expect("only an edge's calls are told to leave");
        let standby = self.standby.take().filter(|it| edge.placement.lock().is_usable(&it.0.link));
        let hash = self.current.0.hash;
        async move {
            match standby {
                Some(standby) => Ok(standby),
                None => Ok(edge.link_for(hash).await?.attach(hash)),
            }
        }
    }

    /// Ends the conversation, of which nothing more reaches the client, and begins the next from its mark. The caller must
    /// then send the order that it begins with, or make an [offer](Call::offer).
    pub fn go_on_with(&mut self, next: Conversation) {
        next.0.set_role(Role::Brief);
        // A standby is told nothing, so its link may have ended just now.
        if next.0.link.is_closed() {
            next.0.tell(Heard::Leave { is_lost: true });
        }
        next.0.tell(Heard::Review);
        next.succeed(&self.current);
        let was_lasting = matches!(self.current.0.role(), Role::Lasting(_));
        self.delivered = Position(self.current.0.link.delivered.load(Relaxed));
        (self.current, self.is_offered) = (next, false);
        if was_lasting {
            self.stay();
        }
        metrics::counter!("sharedview_edge_resumes_total").increment(1);
    }

    /// All of a lost node's calls come to the next at once. So each waits for [`Heard::Ready`], and begins only then. It
    /// waits longer if its client `is_idle`, and lacks nothing unless there has been a change since its mark.
    pub fn offer(&mut self, queries: usize, is_idle: bool) {
        let stuck_at =
            Some(if is_idle { self.mark().position.max(self.delivered) } else { Position::default() });
        self.send(Order::Offer(Some(Offer { queries, cause: Cause::Loss, stuck_at })));
        (self.is_offered, self.is_suspect) = (true, true);
    }

    /// Whether the node that has just been lost is the second in a row to die with this call's queries, and without serving
    /// them. One of them may be the cause, so the call must end, and not be carried to every other node.
    pub fn may_be_fatal(&self) -> bool {
        self.is_suspect && !self.is_offered
    }

    /// Says that its worker has admitted all its queries.
    pub fn note_served(&mut self) {
        self.is_suspect = false;
    }

    pub fn is_offered(&self) -> bool {
        self.is_offered
    }

    /// Whether [`Heard::Ready`] calls for the order to begin. It may answer an offer that a handover has overtaken.
    pub fn take_offer(&mut self) -> bool {
        std::mem::take(&mut self.is_offered)
    }
}
