//! A serve node's side of its edges.
//!
//! To the rest of the node an edge is one more client of each subscription that it has taken. Its session reads their
//! tails whenever the connection has room, so the engine knows nothing of edges, and never waits for one.

mod calls;
mod session;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use sv_engine::TICK;
use sv_model::format;
use sv_ports::Tab;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::session::Session;
use crate::serve::Serve;
use crate::wire::{Call, Condition, Hello, Reply};

/// A node that is stopping waits this long at most for its edges to move their subscriptions, and stops waiting once
/// none has moved for [`HANDOVER_PAUSE`].
const HANDOVER_TIME: Duration = Duration::from_secs(30);
const HANDOVER_PAUSE: Duration = Duration::from_secs(2);

pub struct Relay {
    serve: Serve,
    sessions: Mutex<BTreeMap<u64, Weak<Mutex<Session>>>>,
    next_session: AtomicU64,
    is_leaving: Arc<AtomicBool>,
}

impl Relay {
    /// `nonce` must be new at each start of the process, so that no call finds the session of another edge.
    pub fn start(serve: Serve, nonce: u64) -> Arc<Relay> {
        let (sessions, is_leaving) = Default::default();
        let relay = Arc::new(Relay { serve, sessions, next_session: nonce.into(), is_leaving });
        let watched = Arc::downgrade(&relay);
        tokio::spawn(async move {
            while let Some(sessions) = watched.upgrade().map(|relay| relay.sessions()) {
                metrics::gauge!("sharedview_edges").set(sessions.len() as f64);
                sessions.into_iter().for_each(|session| session.lock().tidy());
                sleep(Duration::from_secs(1)).await;
            }
        });
        relay
    }

    fn sessions(&self) -> Vec<Arc<Mutex<Session>>> {
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, session| session.strong_count() > 0);
        sessions.values().filter_map(Weak::upgrade).collect()
    }

    /// Asks the edges to move to other nodes.
    pub fn give_notice(&self) {
        self.is_leaving.store(true, Relaxed);
    }

    /// The same, but returns only once they have moved, or seem to have nowhere to go.
    pub async fn leave(&self) {
        self.give_notice();
        let count = || self.sessions().iter().map(|session| session.lock().len()).sum::<usize>();
        let fewer_than = async |former| {
            while count() >= former {
                sleep(TICK).await;
            }
        };
        let handover =
            async { while count() > 0 && timeout(HANDOVER_PAUSE, fewer_than(count())).await.is_ok() {} };
        _ = timeout(HANDOVER_TIME, handover).await;
    }
}

#[async_trait]
impl sv_ports::Relay for Relay {
    fn follow(&self) -> BoxStream<'static, Bytes> {
        let Some((outbox, place)) = self.serve.front().open_outbox() else { return stream::empty().boxed() };
        let session = Arc::new(Mutex::new(Session::new(self.serve.front().clone(), outbox.clone())));
        let number = self.next_session.fetch_add(1, Relaxed);
        self.sessions.lock().insert(number, Arc::downgrade(&session));
        let state = (session, outbox, self.serve.clone(), self.is_leaving.clone());
        let updates = stream::unfold(state, |state| async move {
            let (session, outbox, serve, is_leaving) = &state;
            loop {
                let condition = match serve.overload() {
                    _ if is_leaving.load(Relaxed) => Condition::Leaving,
                    Some(_) => Condition::Busy,
                    None if serve.health().is_err() => Condition::Stuck,
                    None => Condition::Fit,
                };
                let now = Instant::now();
                let update = session
                    .lock()
                    .next_update(condition, serve.front().is_failing.load(Relaxed), now)
                    .ok()?;
                if let Some(update) = update {
                    return Some((format::encode(&update), state));
                }
                let next_look = session.lock().next_look(now);
                _ = timeout_at(next_look, outbox.has_news.notified()).await;
            }
        });
        let sent_bytes = metrics::counter!("sharedview_relayed_bytes_total");
        let messages = stream::iter([format::encode(&Hello { session: number, place })]).chain(updates);
        messages.inspect(move |message| sent_bytes.increment(message.len() as u64)).map(Bytes::from).boxed()
    }

    async fn answer(&self, request: Bytes, tab: Option<Tab>) -> Bytes {
        let call = format::decode::<(u64, Call)>(&request);
        let call = call.inspect_err(|error| tracing::warn!(%error, "cannot read an edge's call")).ok();
        let call =
            call.and_then(|(number, call)| Some((self.sessions.lock().get(&number)?.upgrade()?, call)));
        let reply = match call {
            Some((session, call)) => calls::reply(&self.serve, &session, call, tab).await,
            None => Reply::NoSession,
        };
        format::encode(&reply).into()
    }
}
