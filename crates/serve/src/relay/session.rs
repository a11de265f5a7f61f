//! One edge's subscriptions, and how much of their tails it has been sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_engine::{Ending, Map};
use sv_model::{Position, planted};
use tokio::time::Instant;

use crate::client::Client;
use crate::front::Front;
use crate::lane::Lane;
use crate::outbox::{Key, Outbox, Unsent};
use crate::refusal::Refusal;
use crate::shared::Relayed;
use crate::wire::{Condition, EventWriter, Frontiers, Note, SentRefusal, TailChange, Update};

/// An update is sent this often even if there is no news.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// News that concerns no tail waits for this long after the last update. A batch is worked on in several slices, and the
/// edge would otherwise be woken for each.
const QUIET_PAUSE: Duration = Duration::from_millis(5);
/// The same for an edge that has taken nothing, as those of other zones have.
const IDLE_PAUSE: Duration = Duration::from_millis(40);
/// An update takes no further tail once it has this many bytes.
const UPDATE_BYTES: usize = 256 << 10;
/// An edge that has taken no update for this long is cut loose.
const STALL: Duration = Duration::from_secs(10);
/// A key that the edge has not mentioned within this time never reached it.
const UNCLAIMED: Duration = Duration::from_secs(30);

/// What the edge has said of a key.
#[derive(Clone, Copy, PartialEq)]
enum Claim {
    None,
    Kept,
    Followed,
}

struct Taken {
    client: Client,
    claim: Claim,
    /// The edge's tail has every event through here.
    sent: Option<Position>,
    /// Whether the edge has been told that the subscription is live.
    is_live: bool,
}

pub(super) struct Closed;

pub(super) struct Session {
    front: Arc<Front>,
    outbox: Arc<Outbox>,
    taken: Map<Key, Taken>,
    last_key: Key,
    recent_keys: VecDeque<(Instant, Key)>,
    lanes: BTreeMap<u64, Weak<Lane>>,
    events: EventWriter,
    /// Some frontiers, and the tails that must be sent before them.
    round: Option<(Frontiers, Vec<Key>)>,
    sent_frontiers: Frontiers,
    updates: u64,
    owes_update: bool,
    /// The node's count of them, as of the last update.
    failed_reads: u64,
    last_update: Instant,
}

impl Session {
    pub fn new(front: Arc<Front>, outbox: Arc<Outbox>) -> Session {
        let (taken, last_key, recent_keys, lanes, events, round, sent_frontiers, updates) =
            Default::default();
        let (owes_update, last_update) = (true, Instant::now());
        let failed_reads = front.failed_reads.load(SeqCst);
        Session {
            front,
            outbox,
            taken,
            last_key,
            recent_keys,
            lanes,
            events,
            round,
            sent_frontiers,
            updates,
            owes_update,
            failed_reads,
            last_update,
        }
    }

    pub fn len(&self) -> usize {
        self.taken.len()
    }

    pub fn take(&mut self, client: Client, tail_end: Option<Position>) -> Key {
        self.last_key += 1;
        self.taken
            .insert(self.last_key, Taken { client, claim: Claim::None, sent: tail_end, is_live: false });
        self.recent_keys.push_back((Instant::now(), self.last_key));
        self.last_key
    }

    /// What a call's key names.
    pub fn find(&mut self, key: Key) -> Option<Client> {
        self.note(key, Note::Follow);
        self.taken.get(&key).map(|it| it.client.clone())
    }

    pub fn note(&mut self, key: Key, note: Note) {
        let Some(Taken { client: Client { shared, .. }, claim, sent, .. }) = self.taken.get_mut(&key) else {
            return;
        };
        let must_report = match note {
            Note::Follow if std::mem::replace(claim, Claim::Followed) == Claim::Followed => false,
            Note::Follow => {
                shared.relay_to(&self.outbox, key, Relayed::Changes);
                true
            }
            Note::Keep if *claim == Claim::Followed => false,
            Note::Keep => {
                *claim = Claim::Kept;
                shared.relay_to(&self.outbox, key, Relayed::End);
                shared.tail.lock().position().is_none()
            }
            // A call that names the key can overtake this. The edge's clients then catch up on what lies between.
            Note::Promote(tail_end) => {
                *sent = sent.or(tail_end);
                false
            }
            Note::Await(wanted) => {
                let is_short = shared.tail.lock().position().is_some_and(|position| position < wanted);
                if is_short {
                    shared.await_position(wanted);
                }
                !is_short
            }
            Note::Release => {
                shared.stop_relaying_to(&self.outbox, key);
                self.taken.remove(&key);
                false
            }
        };
        if must_report {
            self.outbox.changed.lock().insert(key);
            self.outbox.has_news.notify_one();
        }
    }

    /// Returns the number of an update that will have the log and the tails as far as the node has come by now.
    pub fn promise_update(&mut self) -> u64 {
        let has_sent_log = matches!(*self.outbox.log.lock(), Unsent { outline: None, is_broken: false });
        if has_sent_log && !self.is_urgent() {
            return self.updates;
        }
        self.owes_update = true;
        self.outbox.has_news.notify_one();
        self.updates + 1
    }

    fn is_urgent(&self) -> bool {
        self.owes_update || self.round.is_some() || !self.outbox.changed.lock().is_empty()
    }

    pub fn tidy(&mut self) {
        while let Some((_, key)) = self.recent_keys.pop_front_if(|(taken, _)| taken.elapsed() > UNCLAIMED) {
            if self.taken.get(&key).is_some_and(|it| it.claim == Claim::None) {
                self.taken.remove(&key);
            }
        }
        if self.last_update.elapsed() > STALL {
            if !std::mem::replace(&mut self.outbox.log.lock().is_broken, true) {
                metrics::counter!("sharedview_evictions_total", "reason" => "edge").increment(1);
            }
            self.release_all();
        }
    }

    fn release_all(&mut self) {
        self.events = EventWriter::default();
        for (key, taken) in std::mem::take(&mut self.taken) {
            taken.client.shared.stop_relaying_to(&self.outbox, key);
        }
    }

    /// When there may be an update although nothing new has happened.
    pub fn next_look(&self, last_look: Instant) -> Instant {
        let is_soon = last_look - self.last_update < self.quiet_pause();
        self.outbox.looks_soon.store(is_soon, SeqCst);
        self.last_update + if is_soon { self.quiet_pause() } else { HEARTBEAT }
    }

    fn quiet_pause(&self) -> Duration {
        if self.taken.is_empty() { IDLE_PAUSE } else { QUIET_PAUSE }
    }

    /// It reads the frontiers, then the tails, and then the log, since each is written after the next.
    pub fn next_update(
        &mut self,
        condition: Condition,
        is_failing: bool,
        now: Instant,
    ) -> Result<Option<Update>, Closed> {
        self.outbox.looks_soon.store(false, SeqCst);
        if !self.is_urgent() && now - self.last_update < self.quiet_pause() {
            return Ok(None);
        }
        let (mut frontiers, mut keys) = self.round.take().unwrap_or_else(|| self.begin_round());
        let (mut tails, mut ended) = (Vec::new(), Vec::new());
        let limit_bytes = UPDATE_BYTES.min(self.front.config.page_bytes);
        while self.events.unsent_bytes + 16 * tails.len() <= limit_bytes
            && let Some(key) = keys.pop()
        {
            ended.extend(
                self.read_tail(key, &mut tails, &mut frontiers, now).err().map(|refusal| (key, refusal)),
            );
        }
        let log = match &mut *self.outbox.log.lock() {
            unsent if unsent.is_broken => return Err(Closed),
            unsent => unsent.outline.take(),
        };
        let has_news =
            log.is_some() || !tails.is_empty() || !ended.is_empty() || frontiers != self.sent_frontiers;
        if !has_news && !self.owes_update && now - self.last_update < HEARTBEAT {
            return Ok(None);
        }
        let is_complete = keys.is_empty() || planted!("relayed-frontier-passes-a-tail");
        self.round = (!keys.is_empty()).then(|| (frontiers.clone(), keys));
        if is_complete {
            self.sent_frontiers = frontiers.clone();
        }
        (self.updates, self.owes_update, self.last_update) = (self.updates + 1, false, now);
        let events = self.events.take(self.front.config.buffer_bytes, now);
        let failed_reads = self.front.failed_reads.load(SeqCst);
        Ok(Some(Update {
            log,
            ended,
            events,
            tails,
            frontiers: is_complete.then_some(frontiers),
            condition,
            is_failing,
            has_failed_read: std::mem::replace(&mut self.failed_reads, failed_reads) != failed_reads,
        }))
    }

    fn begin_round(&mut self) -> (Frontiers, Vec<Key>) {
        let mut frontiers = Frontiers { node: self.front.outboxes.published.get(), held: Vec::new() };
        self.lanes.retain(|_, lane| lane.upgrade().inspect(|lane| note_lane(&mut frontiers, lane)).is_some());
        (frontiers, Vec::from_iter(std::mem::take(&mut *self.outbox.changed.lock())))
    }

    fn read_tail(
        &mut self,
        key: Key,
        changes: &mut Vec<(Key, TailChange)>,
        frontiers: &mut Frontiers,
        now: Instant,
    ) -> Result<(), SentRefusal> {
        let Some(taken) = self.taken.get_mut(&key) else { return Ok(()) };
        // Nobody would have it catch up. The edge makes another spare, or takes it anew if it has just promoted this one.
        if taken.claim == Claim::Kept {
            self.note(key, Note::Release);
            return Err(Refusal::from(Ending::Restarted).into());
        }
        let tail = taken.client.shared.tail.lock();
        let (Some(position), Some(lane)) = (tail.position(), tail.lane()) else {
            taken.client.shared.is_open()?;
            if std::mem::take(&mut taken.is_live) {
                taken.sent = None;
            }
            changes.push((key, TailChange::NotLive));
            return Ok(());
        };
        self.lanes.entry(lane.number).or_insert_with(|| {
            note_lane(frontiers, lane);
            Arc::downgrade(lane)
        });
        let (lane, (since, deliveries)) =
            (lane.number, tail.deliveries_after(taken.sent.unwrap_or(position)));
        drop(tail);
        if !taken.is_live || taken.sent != Some(since) && !planted!("relayed-gap-unnoticed") {
            changes.push((key, TailChange::Live(since)));
        }
        for (through, events) in &deliveries {
            changes.push((key, TailChange::Events(*through, self.events.add(events, now))));
        }
        changes.push((key, TailChange::Reached(position, lane)));
        (taken.sent, taken.is_live) = (Some(position.max(since)), true);
        Ok(())
    }
}

fn note_lane(frontiers: &mut Frontiers, lane: &Lane) {
    frontiers.held.extend(Some((lane.number, lane.frontier())).filter(|(_, at)| *at < frontiers.node));
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release_all();
    }
}
