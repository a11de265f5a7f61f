//! What the feeds' side asks of the engine.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_engine::{Event, Progress};
use sv_model::{Cursor, Position, Row};
use sv_ports::Tab;
use tokio::sync::{Notify, oneshot};

use crate::refusal::Refusal;

pub struct SyncPage {
    pub at: Position,
    pub rows: Vec<Row>,
    pub more: Option<Cursor>,
}

/// A page of catch-up, and where it leads.
pub(crate) type CaughtUp = (Arc<[Event]>, Progress);
/// Where the answer to a request goes. The client may have gone by then.
pub(crate) type Reply<T> = oneshot::Sender<Result<T, Refusal>>;
pub(crate) type Answer<T> = oneshot::Receiver<Result<T, Refusal>>;

/// Each is about one subscription. A tab is charged for what the source reads for the request.
pub(crate) enum Request {
    FirstSync(Box<PageWanted>, Reply<SyncPage>),
    CatchUp {
        from: Progress,
        earlier_pages: u32,
        reply: Reply<CaughtUp>,
    },
    /// Makes the subscription live, and answers with an empty page.
    Hydrate {
        tab: Option<Tab>,
        reply: Reply<CaughtUp>,
    },
    /// The subscription may be further than its lane. This asks for its own position, and for a wake when that advances.
    Await(Position),
    /// This user answers for the memory of the subscription's views and related rows.
    ForUser(u32),
    /// The subscription has a new payer for its ticks.
    NewPayer,
}

pub(crate) struct PageWanted {
    pub tab: Option<Tab>,
    /// Whose share of the engine it takes, or zero.
    pub user: u32,
    pub at: Position,
    pub after: Option<Cursor>,
}

/// A queue that one task takes whole. It is bounded by the clients, each of which waits for its answer.
pub(crate) struct Inbox<T> {
    queue: Mutex<Vec<T>>,
    /// Anybody else who gives the task work may use it too.
    pub has_work: Notify,
}

impl<T> Default for Inbox<T> {
    fn default() -> Inbox<T> {
        Inbox { queue: Mutex::default(), has_work: Notify::new() }
    }
}

impl<T> Inbox<T> {
    pub fn push(&self, item: T) {
        let mut queue = self.queue.lock();
        queue.push(item);
        if queue.len() == 1 {
            drop(queue);
            self.has_work.notify_one();
        }
    }

    /// Takes the oldest items, and leaves word that there is work if any remain.
    pub fn take_some(&self, most: usize) -> Vec<T> {
        let mut queue = self.queue.lock();
        if queue.len() <= most {
            return std::mem::take(&mut queue);
        }
        self.has_work.notify_one();
        queue.drain(..most).collect()
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.queue.lock())
    }
}
