//! One client's place in a subscription's stream.

use std::sync::Arc;

use sv_model::Position;
use sv_ports::Priority;
use tokio_util::task::AbortOnDropHandle;

use crate::catch_up::{Caught, Within};
use crate::tail::Found;
use crate::{Chunk, Refusal, Subscription};

/// It pins a page at most while the client is not reading.
pub struct Feed {
    subscription: Subscription,
    /// The client has everything up to here.
    position: Position,
    /// How far it is through the next transaction, if that takes several chunks.
    within: Option<Box<Within>>,
    current: bool,
    /// A pull has turns that others wait for, so it must go on even if nobody polls the feed. It is made by
    /// a copy of the feed, which then takes this one's place.
    pulling: Option<AbortOnDropHandle<Result<(Chunk, Feed), Refusal>>>,
}

impl Feed {
    pub(crate) fn new(subscription: Subscription, position: Position) -> Feed {
        Feed { subscription, position, within: None, current: false, pulling: None }
    }

    /// Returns at once while there is anything to catch up on, and in any case until it has returned a
    /// chunk that is `current`. After that it waits for changes. It is cancel-safe. An error ends the feed.
    pub async fn next(&mut self) -> Result<Chunk, Refusal> {
        while self.current {
            let shared = &self.subscription.shared;
            let changed = shared.changed.notified();
            self.subscription.node.hearing.keeps_clients()?;
            let found = shared.tail.lock().after(self.position)?;
            match found {
                Found::Nothing => changed.await,
                Found::Events(chunk) => {
                    drop(changed);
                    return Ok(self.pass(chunk));
                }
                Found::Behind => break,
            }
        }
        self.catch_up().await
    }

    /// Like `next`, but never waits for changes: an idle feed gives an empty chunk at the node's frontier.
    /// It fails if the node is cut off from the log.
    pub async fn now(&mut self) -> Result<Chunk, Refusal> {
        self.subscription.node.health()?;
        self.catch_up().await
    }

    /// Whether no node hears the log. The client should stay, though it cannot be told that it is up to date.
    pub fn is_waiting_for_log(&self) -> bool {
        let hearing = &self.subscription.node.hearing;
        hearing.hears().is_err() && hearing.keeps_clients().is_ok()
    }

    async fn catch_up(&mut self) -> Result<Chunk, Refusal> {
        self.subscription.node.hearing.keeps_clients()?;
        if self.pulling.is_none() {
            if let Some(chunk) = self.in_tail()? {
                return Ok(self.pass(chunk));
            }
            self.begin_pull();
        }
        let pulled = self.pulling.as_mut().expect("just begun").await;
        self.pulling = None;
        let (chunk, feed) = pulled.map_err(|_| Refusal::unavailable("this node is shutting down"))??;
        *self = feed;
        Ok(self.pass(chunk))
    }

    fn begin_pull(&mut self) {
        let mut feed = Feed { within: self.within.clone(), ..self.subscription.follow(self.position) };
        let pull = async move {
            let node = feed.subscription.node.clone();
            let chunk = node.hearing.unless_let_go(feed.pull()).await?;
            Ok((chunk, feed))
        };
        (self.current, self.pulling) = (false, Some(AbortOnDropHandle::new(tokio::spawn(pull))));
    }

    /// See [`Subscription::give_way`].
    pub async fn give_way(&self) {
        self.subscription.give_way().await;
    }

    fn pass(&mut self, chunk: Chunk) -> Chunk {
        self.position = chunk.through.unwrap_or(self.position);
        self.current = chunk.current;
        chunk
    }

    /// Everything up to the subscription's own position, if the tail has it.
    fn in_tail(&self) -> Result<Option<Chunk>, Refusal> {
        if self.within.is_some() {
            return Ok(None);
        }
        // The lock keeps the follower from moving the position and the tail apart.
        let state = self.subscription.node.state.read();
        let mut chunk = match self.subscription.shared.tail.lock().after(self.position)? {
            Found::Events(chunk) => chunk,
            Found::Nothing => Chunk { events: Arc::default(), through: Some(self.position), current: true },
            Found::Behind => return Ok(None),
        };
        if chunk.current {
            chunk.through = chunk.through.max(state.position_of(self.subscription.shared.id));
        }
        Ok(Some(chunk))
    }

    async fn pull(&mut self) -> Result<Chunk, Refusal> {
        // Clients take turns, because the first will often leave what the others came for.
        let Subscription { node, shared } = &self.subscription;
        let priority = node.state.read().priority(shared, self.position);
        let crowd = if priority == Priority::Move { &shared.catching_up } else { &shared.resuming }.join();
        let mut pulled = crowd.lock().await;
        loop {
            if let Some(chunk) = self.in_tail()? {
                return Ok(chunk);
            }
            if let Some(chunk) = pulled.after(self.position).filter(|_| self.within.is_none()) {
                return Ok(chunk);
            }
            let Caught { events, through, within } =
                self.subscription.catch_up(self.position, self.within.as_deref()).await?;
            let whole = self.within.is_none() && within.is_none();
            let fitted = whole && self.subscription.keep(self.position, through, &events);
            if fitted && let Some(chunk) = self.in_tail()? {
                return Ok(chunk);
            }
            if whole && through == self.position {
                continue;
            }
            if whole {
                pulled.keep(self.position, through, &events, Arc::strong_count(&crowd) - 1);
            }
            (self.position, self.within) = (through, within.map(Box::new));
            return Ok(Chunk { events, through: self.within.is_none().then_some(through), current: false });
        }
    }
}
