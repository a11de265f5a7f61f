//! The workers' end of one link. Its conversations end when it is dropped.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use foldhash::fast::FixedState;
use futures::Stream;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::line::{Line, Outbox};
use super::messages::ConversationId;
use super::orders::{Order, Up};

/// Those that a conversation has yet to take. [`Order::join`] bounds them.
pub struct Orders(Line);

/// It never ends, since its task is aborted with its conversation.
impl Stream for Orders {
    type Item = Order;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Order>> {
        self.0.poll_order(context).map(Some)
    }
}

/// Starts a conversation's task on the worker that a hash picks.
pub type Attend = Box<dyn Fn(u64, Line, Orders) -> AbortOnDropHandle<()> + Send + Sync>;

pub struct Peer {
    pub outbox: Arc<Outbox>,
    attend: Attend,
    conversations: Arc<Conversations>,
}

type Conversations = Mutex<HashMap<ConversationId, Attended, FixedState>>;

/// A way to a peer's conversations that does not keep them from ending.
#[derive(Clone)]
pub struct Lines(Weak<Conversations>);

impl Lines {
    pub fn are_gone(&self) -> bool {
        self.0.strong_count() == 0
    }

    /// Those that pass the test, and whose tasks are running.
    pub fn find(&self, test: impl Fn(&Line) -> bool) -> Vec<Line> {
        let Some(all) = self.0.upgrade() else { return Vec::new() };
        let all = all.lock();
        all.values().filter(|it| test(&it.line) && !it.task.is_finished()).map(|it| it.line.clone()).collect()
    }
}

struct Attended {
    line: Line,
    task: AbortOnDropHandle<()>,
}

impl Peer {
    pub fn new(outbox: Arc<Outbox>, attend: Attend) -> Peer {
        Peer { outbox, attend, conversations: Arc::default() }
    }

    pub fn lines(&self) -> Lines {
        Lines(Arc::downgrade(&self.conversations))
    }

    pub fn receive(&self, up: Up) {
        let mut conversations = self.conversations.lock();
        match up {
            Up::Attach { id, hash } => {
                let line = Line::new(id, self.outbox.clone());
                let task = (self.attend)(hash, line.clone(), Orders(line.clone()));
                conversations.insert(id, Attended { line, task });
            }
            // A conversation that has ended takes no more orders.
            Up::Order(id, order) => {
                _ = conversations
                    .get(&id)
                    .filter(|it| !it.task.is_finished())
                    .map(|it| it.line.give_order(order))
            }
            Up::Credit { id, bytes, .. } => {
                conversations.get(&id).into_iter().for_each(|it| it.line.give_credit(bytes))
            }
            Up::Detach(id) => _ = conversations.remove(&id),
        }
    }

    pub fn conversations(&self) -> usize {
        self.conversations.lock().len()
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.outbox.close();
    }
}
