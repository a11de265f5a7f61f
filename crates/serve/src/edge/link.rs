//! An edge's session with one serve node.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use serde::de::DeserializeOwned;
use sv_engine::{Map, SubscriptionId};
use sv_model::{CommitTime, Position, format};
use sv_ports::{NodeId, Outage, Priority, Relays, Tab, watch};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Edge;
use super::awaiting::Awaiting;
use crate::lane::{Frontier, Lane};
use crate::outbox::{Key, Outline};
use crate::refusal::Refusal;
use crate::requests::Inbox;
use crate::shared::Shared;
use crate::wire::{Answer, Call, Condition, EventReader, Hello, Note, Place, Reply, Update};

/// The pause before a failed call or session is tried again.
pub(super) const RETRY: Duration = Duration::from_millis(100);
/// The connection notices a dead node much sooner. This is for one that answers pings, and nothing else.
const SILENCE: Duration = Duration::from_secs(30);
/// Each query makes several notes that no client waits for. They gather for this long, and share a call.
const NOTE_DELAY: Duration = Duration::from_millis(20);

/// A call got no answer, and can be made again.
pub(super) struct Unanswered;

/// The part that calls use.
pub(super) struct Link {
    pub node: NodeId,
    pub is_near: bool,
    session: u64,
    relays: Arc<dyn Relays>,
    notes: Inbox<(Key, Note)>,
    has_urgent_note: Notify,
    /// How many updates have been applied, and how far they have taken the node's log.
    applied: watch::Sender<(u64, Position)>,
    is_closed: watch::Sender<bool>,
}

/// The part that is under the edge's lock.
pub(super) struct Upstream {
    pub link: Arc<Link>,
    pub place: Place,
    /// The last that it has sent in this session.
    pub last_commit: Option<CommitTime>,
    pub trust: Trust,
    /// The log that follows `place`, while the edge has yet to get there.
    pub beyond_gap: Option<Outline>,
    pub condition: Condition,
    /// Whether the node fails its health check, and when that last changed.
    pub is_failing: bool,
    pub judged: Instant,
    pub opened: Instant,
    pub heard: Instant,
    /// When its place last changed.
    pub advanced: Instant,
    pub frontier: Arc<Frontier>,
    pub lanes: BTreeMap<u64, Arc<Lane>>,
    pub held_lanes: BTreeSet<u64>,
    /// Those that it is the source of, and those that it has the spare of. None is both.
    pub subscriptions: Map<Key, SubscriptionId>,
    pub awaiting: Awaiting,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trust {
    Unknown,
    /// The node confirmed the edge's history at this moment, and was further than the edge has come since.
    Confirmed(Instant),
    /// It gives the edge subscriptions and the log.
    Trusted,
}

impl Upstream {
    pub fn is_trusted(&self) -> bool {
        self.trust == Trust::Trusted
    }

    pub fn forget_unused_lanes(&mut self) {
        self.lanes.retain(|_, lane| Arc::strong_count(lane) > 1);
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        self.link.is_closed.send_replace(true);
    }
}

impl Link {
    pub fn note(&self, key: Key, note: Note) {
        self.notes.push((key, note));
        if let Note::Await(_) | Note::Promote(_) = note {
            self.has_urgent_note.notify_one();
        }
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed.get()
    }

    async fn closed(&self) {
        self.is_closed.until(|is_closed| is_closed.then_some(())).await;
    }

    /// `about` is the subscription that the call names, and whoever pays for it.
    pub async fn call(
        &self,
        priority: Priority,
        call: Call,
        about: Option<(&Shared, Option<Tab>)>,
    ) -> Result<Result<Answer, Refusal>, Unanswered> {
        let rows_at = if let Call::FirstSync { at, .. } = call { Some(at) } else { None };
        let (request, (shared, tab)) = (format::encode(&(self.session, call)).into(), about.unzip());
        let answer = async {
            let reply = self.relays.request(self.node, priority, request, tab.flatten()).await.ok()?;
            let reply =
                format::decode(&reply).inspect_err(|error| tracing::warn!(%error, "cannot read an answer"));
            let Reply::Answer { after_updates, outcome, has_unreadable_group, source_bytes } = reply.ok()?
            else {
                return None;
            };
            if let Some(shared) = shared {
                shared.has_unreadable_group.fetch_or(has_unreadable_group, Relaxed);
                shared.source_bytes.fetch_add(source_bytes, Relaxed);
            }
            // Rows go out with the edge's witness, so the node's commits must have been compared that far.
            let rows_at = match outcome {
                Ok(Answer::LaterRows(at, ..)) => at,
                _ => rows_at.filter(|_| outcome.is_ok()).unwrap_or_default(),
            };
            self.applied
                .until(|&(count, through)| (count >= after_updates && through >= rows_at).then_some(()))
                .await;
            Some(outcome.map_err(Refusal::from))
        };
        tokio::select! {
            biased;
            () = self.closed() => Err(Unanswered),
            answer = answer => answer.ok_or(Unanswered),
        }
    }

    /// Returns if a call fails, since nobody can tell which of its notes the node has taken.
    async fn send_notes(&self) {
        loop {
            self.notes.has_work.notified().await;
            _ = timeout(NOTE_DELAY, self.has_urgent_note.notified()).await;
            let notes = self.notes.take();
            if !notes.is_empty() && self.call(Priority::Move, Call::Notes(notes), None).await.is_err() {
                return;
            }
        }
    }
}

type Messages = BoxStream<'static, Result<Bytes, Outage>>;

async fn next<T: DeserializeOwned>(messages: &mut Messages) -> Result<T, String> {
    let message = timeout(SILENCE, messages.next()).await.map_err(|_| "it has gone silent")?;
    let message = message.ok_or("it has ended the session")?.map_err(|outage| outage.to_string())?;
    format::decode(&message).map_err(|error| error.to_string())
}

impl Edge {
    /// Runs one session with the node.
    pub(super) async fn follow(self: Arc<Edge>, node: NodeId) {
        let mut messages = self.relays.follow(node);
        let Ok(Hello { session, place }) = next(&mut messages).await else { return sleep(RETRY).await };
        let applied = watch::Sender::new((0, place.mark.frontier()));
        let (notes, is_closed, frontier, lanes, held_lanes, subscriptions, awaiting) = Default::default();
        let (is_near, relays) = (self.relays.is_near(node), self.relays.clone());
        let link = Arc::new(Link {
            node,
            is_near,
            session,
            relays,
            notes,
            has_urgent_note: Notify::new(),
            applied,
            is_closed,
        });
        let (trust, condition, heard) = (Trust::Unknown, Condition::Stuck, Instant::now());
        let upstream = Upstream {
            link: link.clone(),
            place,
            last_commit: None,
            trust,
            beyond_gap: None,
            condition,
            is_failing: false,
            judged: heard,
            opened: heard,
            heard,
            advanced: heard,
            frontier,
            lanes,
            held_lanes,
            subscriptions,
            awaiting,
        };
        self.state.lock().upstreams.insert(node, upstream);
        let reason = tokio::select! {
            biased;
            () = link.closed() => "the edge has started afresh".to_owned(),
            Err(reason) = self.apply_updates(&link, messages) => reason,
            () = self.confirm_history(&link).then(|()| link.send_notes()) => "a call has failed".to_owned(),
        };
        tracing::warn!(node = %format_args!("{:016x}", node.0), reason, "lost a serve node");
        metrics::counter!("sharedview_edge_links_lost_total").increment(1);
        self.change(|state| state.drop_link(node));
        self.requests.has_work.notify_one();
    }

    async fn apply_updates(&self, link: &Link, mut messages: Messages) -> Result<Infallible, String> {
        let mut events = EventReader::default();
        loop {
            let mut update: Update = next(&mut messages).await?;
            events.add(std::mem::take(&mut update.events)).map_err(|error| error.to_string())?;
            let reached = update.log.as_ref().map(|log| log.to.frontier());
            self.change(|state| state.apply(link.node, update, &events))?;
            link.applied.send_modify(|(count, through)| {
                (*count, *through) = (*count + 1, reached.unwrap_or(*through))
            });
        }
    }
}
