//! One client's place in a subscription's stream. It reads the subscription's tail if that reaches back far
//! enough, and otherwise asks the engine for a page of catch-up. Both give the same events in the same order, so
//! it can change from one to the other anywhere, even inside a transaction.

mod backlog;
mod narrowed;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::{Event, Progress};
use sv_lens::Memory;
use sv_limits::Charge;
use sv_model::{Position, Witness};
use sv_query::Plan;
use tokio::time::{Instant, timeout, timeout_at};

use self::backlog::Backlog;
use crate::client::Client;
use crate::lane::Lane;
use crate::listeners::Wakeup;
use crate::narrowed::Missed;
use crate::refusal::Refusal;
use crate::requests::{Answer, CaughtUp, Request};
use crate::shared::Listener;
use crate::tail::{Chunk, Found, Tail};
use crate::witnesses::Purpose;

/// [`Feed::top_up`] adds pages until a chunk has this many bytes of rows, or for this long.
const TOP_UP_BYTES: usize = 64 << 10;
const TOP_UP_TIME: Duration = Duration::from_millis(100);
/// An aggregate on a channel refetches, if that is quick, once it has caught up on this much of one transaction.
const LONG_TRANSACTION_ROWS: usize = 10_000;
/// After pages of this size in all it refetches anyway, however few events they had. A shape that is loading holds up no other.
const LONG_TRANSACTION_BYTES: usize = 4 << 20;
/// How long a heartbeat waits to hear whether its subscription is further than its lane.
const REPORT_PATIENCE: Duration = Duration::from_millis(100);

const TOO_FAR_BEHIND: Refusal = Refusal::Refetch("too_far_behind");

pub struct Feed {
    client: Client,
    progress: Progress,
    /// The node's frontier when the feed began, or last fell behind. No chunk short of it is `current`.
    head: Position,
    is_current: bool,
    /// The subscription's count of changes when [`Feed::take_live`] last found the end of its tail, and its lane then.
    drained_at: Option<(u64, Arc<Lane>)>,
    /// How many pages of catch-up it has asked for since it was last current.
    pages_asked: u32,
    /// How many pages of catch-up have ended inside the transaction that it is in.
    pages_inside: u32,
    /// A catch-up goes on even while nobody polls the feed, since other clients may be sharing it.
    catching_up: Option<Answer<CaughtUp>>,
    /// What its lens remembers at `progress`. It is set exactly if the query is [narrowed](crate::narrowed).
    memory: Option<Memory>,
    /// What its lens has worked out while its client was away. Its first chunk begins with that.
    missed: Option<Box<Missed>>,
    /// It has had no event after this position.
    quiet_since: Position,
    backlog: Backlog,
    /// How many ticks it may fall behind [hot rows](crate::heat) before it is weighed. It is zero while it is current.
    patience: u16,
    /// Whether its tail is a scope's. How far behind that it is says nothing of what its client lacks.
    reads_scope: bool,
    /// How many of its scope's transactions its lens has taken since it was last current.
    lacked: u32,
    /// For the rows of its last chunk, if its lens has read those across a gap. A client takes no chunk until it has sent the last.
    crossed: Option<Box<Charge>>,
}

/// Some events that follow a feed's place, and where they lead.
#[derive(Clone)]
struct Step {
    events: Arc<[Event]>,
    reached: Progress,
    is_newest: bool,
}

/// What a caller is prepared to wait for.
#[derive(Clone, Copy, PartialEq)]
enum Until {
    /// The next change.
    News,
    /// Some progress towards the head.
    Progress,
    /// Only a catch-up.
    Nothing,
}

/// The outcome of some work, unless it is interrupted first.
async fn unless<T>(interruption: Option<impl Future>, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        Some(_) = futures::future::OptionFuture::from(interruption) => None,
    }
}

impl Feed {
    pub(crate) fn new(client: Client, after: Position) -> Feed {
        Feed::at(client, Progress::Through(after))
    }

    pub(crate) fn at(client: Client, progress: Progress) -> Feed {
        let (head, (is_current, drained_at, pages_asked, catching_up)) = (client.head(), Default::default());
        let memory = client.narrowed.as_ref().map(|_| client.memory(true));
        Feed {
            reads_scope: memory.is_some(),
            lacked: 0,
            crossed: None,
            client,
            quiet_since: progress.begun(),
            progress,
            head,
            is_current,
            drained_at,
            pages_asked,
            pages_inside: 0,
            backlog: Backlog::default(),
            patience: 0,
            catching_up,
            memory,
            missed: None,
        }
    }

    /// See `Subscription::follow_to_send`.
    pub(crate) fn only_to_send(mut self) -> Feed {
        if let Some(narrowed) = &self.client.narrowed {
            let mut missed = narrowed.left.claim(self.quiet_since);
            let quiet = missed.take_if(|it| it.events.is_empty());
            quiet.iter().for_each(|it| self.progress = Progress::Through(it.through));
            self.memory = Some(quiet.map_or_else(|| self.client.memory(false), |it| it.memory));
            self.missed = missed.map(Box::new);
        }
        self
    }

    /// Goes on from another subscription of the same query.
    pub(crate) fn move_to(&mut self, client: Client, after: Position) {
        let memory = self.memory.as_ref().map(Memory::blank);
        *self = Feed::new(client, after);
        self.memory = self.memory.take().map(|own| memory.unwrap_or(own));
    }

    /// Returns as soon as it has made any progress, until it has returned a chunk that is `current`. After that it
    /// waits for changes. It is cancel-safe. An error ends the feed.
    pub async fn next(&mut self) -> Result<Chunk, Refusal> {
        self.advance(if self.is_current { Until::News } else { Until::Progress }).await
    }

    /// For a live client's heartbeat. An idle feed gives an empty chunk that goes as far as its subscription has
    /// come, which is short of the frontier while a move's rows are being read. It fails if the node is cut off
    /// from the log.
    pub async fn now(&mut self) -> Result<Chunk, Refusal> {
        self.client.front.health()?;
        if self.is_held_by_lane() {
            Box::pin(async {
                let changed = self.client.shared.changed.notified();
                if self.await_frontier() {
                    _ = timeout(REPORT_PATIENCE, changed).await;
                }
            })
            .await;
        }
        self.advance(Until::Nothing).await
    }

    /// Whether its subscription is known only to be where the node was some time ago. Its lane may be waiting for
    /// somebody else's move.
    pub(crate) fn is_held_by_lane(&self) -> bool {
        let position = self.client.shared.tail.lock().position();
        position.is_some_and(|position| position < self.client.front.earlier_frontier())
    }

    /// See [`Shared::await_position`](crate::shared::Shared::await_position).
    pub(crate) fn await_frontier(&self) -> bool {
        self.client.shared.await_position(self.client.front.frontier().max(self.head))
    }

    /// Adds further pages of catch-up to the feed's last chunk, if that is small. A client that pays a round trip for
    /// each chunk could otherwise lose ground to the log.
    pub async fn top_up(&mut self, mut chunk: Chunk) -> Result<Chunk, Refusal> {
        let deadline = Instant::now() + TOP_UP_TIME;
        let is_small = |chunk: &Chunk| {
            chunk.events.iter().map(|event| event.candidate.row_bytes()).sum::<usize>() < TOP_UP_BYTES
        };
        while !chunk.current && self.is_behind_tail() && is_small(&chunk) {
            let Ok(next) = timeout_at(deadline, self.next()).await else { break };
            let next = next?;
            chunk = Chunk { events: chunk.events.iter().chain(&*next.events).cloned().collect(), ..next };
        }
        Ok(chunk)
    }

    fn is_behind_tail(&self) -> bool {
        !self.client.shared.tail.lock().reaches_back_to(&self.progress)
    }

    /// Whether no node hears the log. The client should stay, though it cannot be told that it is up to date.
    pub fn is_waiting_for_log(&self) -> bool {
        let hearing = &self.client.front.hearing;
        hearing.hears().is_err() && hearing.keeps_clients().is_ok()
    }

    /// Whether it has all that its subscription has, and that is old, as while a move waits for a locked table. Its client
    /// must not be told that it is up to date. An idle feed's position is old anyway, so call [`Feed::now`] first.
    pub fn is_stalled(&self) -> bool {
        self.is_current && self.client.front.is_late(self.progress.complete())
    }

    /// A pause between the slices of a long response, during which other clients' changes go first.
    pub async fn give_way(&self) {
        self.client.front.give_way().await;
    }

    /// What its client must be given with the position, and bring back.
    pub async fn witness(&self, position: Position) -> Result<Option<Witness>, Refusal> {
        self.client.find_witness(position, Purpose::Give).await
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    /// Another feed at the same place.
    pub fn fork(&self) -> Feed {
        let (client, progress) = (self.client.clone(), self.progress.clone());
        let memory = self.memory.as_ref().map(Memory::blank);
        Feed {
            client,
            progress,
            catching_up: None,
            drained_at: None,
            memory,
            missed: None,
            crossed: None,
            ..*self
        }
    }

    /// Goes on after a position, through which its client has been sent every event by way of a [fork](Feed::fork).
    pub fn skip_to(&mut self, position: Position) {
        self.progress = self.progress.clone().max(Progress::Through(position));
        self.quiet_since = self.progress.begun();
        (self.memory, self.missed) = (self.memory.as_ref().map(Memory::blank), None);
    }

    /// Two feeds that exist at once have the same number if they read the same tail.
    pub fn tail_id(&self) -> usize {
        Arc::as_ptr(&self.client.shared).addr()
    }

    /// Whether any other feed or request has the same stream from its tail.
    pub fn has_company(&self) -> bool {
        self.client.narrowed.is_none() && self.client.shared.clients.load(Relaxed) > 1
    }

    /// Its position, if it is between transactions and is not catching up.
    pub fn live_position(&self) -> Option<Position> {
        (self.is_current && self.catching_up.is_none() && !self.is_inside_transaction())
            .then(|| self.progress.complete())
    }

    pub(crate) fn plan(&self) -> &Arc<Plan> {
        self.client.plan()
    }

    pub(crate) fn progress(&self) -> &Progress {
        &self.progress
    }

    pub(crate) fn is_narrowed(&self) -> bool {
        self.memory.is_some()
    }

    pub(crate) fn is_current(&self) -> bool {
        self.is_current
    }

    pub(crate) fn is_open(&self) -> bool {
        // An ending counts as a change.
        self.memory.is_none() && self.idle_lane().is_some() || self.client.is_open().is_ok()
    }

    /// Its lane, if its tail has not changed since [`Feed::take_live`] last found the end of it.
    pub(crate) fn idle_lane(&self) -> Option<&Lane> {
        self.drained_at
            .as_ref()
            .filter(|(changes, _)| *changes == self.client.shared.changes())
            .map(|it| &*it.1)
    }

    pub(crate) fn listen(&self, wakeup: &Arc<Wakeup>) -> Listener {
        self.client.shared.listen(wakeup)
    }

    /// Goes as far as live delivery has come, without waiting. Returns any events and whether they are the newest, or
    /// `None` if the feed must catch up first.
    pub(crate) fn take_live(&mut self) -> Option<(Arc<[Event]>, bool)> {
        // That would repeat these events, if it were still waiting for a first chunk.
        (self.missed, self.crossed) = (None, None);
        let shared = &self.client.shared;
        // The lane is read first, since it passes no event until that is in the tail.
        let idle = self.drained_at.as_ref().map(|(changes, lane)| (lane.frontier(), *changes));
        let (events, reached, is_newest) = match idle {
            Some((position, changes)) if changes == shared.changes() => {
                (None, Progress::Through(position.max(self.progress.complete())), true)
            }
            _ => {
                let (former, tail) = (self.drained_at.take(), shared.tail.lock());
                let Found::Events(events, reached, is_newest) = self.to_frontier(&tail) else { return None };
                if let (true, Progress::Through(_), Some(lane)) = (is_newest, &reached, tail.lane()) {
                    // All of a plan's clients would otherwise write to the count of one `Arc`.
                    let same = former.map(|(_, former)| former).filter(|former| Arc::ptr_eq(former, lane));
                    self.drained_at = Some((shared.changes(), same.unwrap_or_else(|| lane.clone())));
                }
                (Some(events), reached, is_newest)
            }
        };
        let step = Step { events: events.unwrap_or_default(), reached, is_newest };
        self.look_for_hot_rows(&step.events);
        let is_outrun = !step.events.is_empty() && self.is_outrun();
        let step = if is_outrun { None } else { self.narrow_now(step) };
        if step.as_ref().is_none_or(|step| !step.is_newest) {
            self.drained_at = None;
        }
        let Step { events, reached, is_newest } = step?;
        self.note_events(&events);
        (self.is_current, self.progress) = (is_newest && reached.complete() >= self.head, reached);
        Some((events, is_newest))
    }

    /// Whether [`Feed::take_live`] has stopped only for its lens to read or to wait for a turn.
    pub(crate) fn is_narrowing_live_changes(&self) -> bool {
        self.memory.is_some() && self.is_current && !self.is_behind_tail()
    }

    /// A page of catch-up, with the feed that goes on after it in place of this one.
    pub(crate) fn next_page(&mut self) -> impl Future<Output = (Feed, Result<Chunk, Refusal>)> + use<> {
        let mut feed = Feed { memory: self.memory.take(), ..self.fork() };
        async move {
            while !feed.gives_up().await {
                let page = unless(feed.outrun(), pin!(feed.page())).await;
                match page {
                    Some(Ok(page)) if feed.is_in_long_transaction(&page).await => break,
                    Some(page) => return (feed, page),
                    None => {}
                }
            }
            (feed, Err(TOO_FAR_BEHIND))
        }
    }

    /// [`Feed::next`] for a shape that is being admitted to a channel.
    pub(crate) async fn first(&mut self) -> Result<Chunk, Refusal> {
        loop {
            if let Some(chunk) = unless(self.outrun(), pin!(self.next())).await {
                return chunk;
            } else if Box::pin(self.gives_up()).await {
                return Err(TOO_FAR_BEHIND);
            }
        }
    }

    /// It is cancel-safe, so it must wait for nothing once the feed has moved.
    async fn page(&mut self) -> Result<Chunk, Refusal> {
        // One that has stopped only to be weighed may still be within its tail.
        if self.memory.is_some()
            || self.client.shared.heat.last() > self.progress.complete() && !self.is_behind_tail()
        {
            let chunk = self.advance(Until::Nothing).await;
            self.is_current &= self.progress.complete() >= self.head;
            return chunk;
        }
        // The rest of a transaction could be a whole team's rows, and the channel's other shapes are waiting.
        if self.is_deep_in_transaction() && self.client.may_sum_again()
            || self.progress.is_before_large_move() && Box::pin(self.client.sums_quickly()).await
        {
            return Err(TOO_FAR_BEHIND);
        }
        self.catch_up().await.map(|step| self.pass(step))
    }

    /// Whether an aggregate that has just had this page had better start again.
    async fn is_in_long_transaction(&self, page: &Chunk) -> bool {
        self.is_inside_transaction()
            && self.pages_asked.is_power_of_two()
            && page.events.len() * self.pages_asked as usize > LONG_TRANSACTION_ROWS
            && Box::pin(self.client.sums_quickly()).await
    }

    async fn advance(&mut self, until: Until) -> Result<Chunk, Refusal> {
        self.crossed = None;
        match self.missed.take() {
            Some(missed) => Box::pin(self.begin_with(*missed)).await,
            None => self.go_on(until).await,
        }
    }

    async fn go_on(&mut self, mut until: Until) -> Result<Chunk, Refusal> {
        loop {
            let step = self.find(until).await;
            let Some(narrowed) = self.client.narrowed.clone() else { return Ok(self.pass(step?)) };
            // A resume has had no first sync, at which its scope would have been weighed.
            let stays = self.is_current || narrowed.avoid_large_team(&self.client.shared).is_ok();
            let empty = step.as_ref().ok().filter(|step| stays && step.events.is_empty()).cloned();
            let step = match empty.and_then(|step| self.narrow_now(step)) {
                None => Box::pin(self.narrow(narrowed, step)).await?,
                done => done,
            };
            match step.map(|step| self.pass(step)) {
                Some(chunk) if until == Until::News && chunk.current && chunk.events.is_empty() => {}
                Some(chunk) => return Ok(chunk),
                None if until == Until::News => until = Until::Progress,
                None => {}
            }
        }
    }

    /// The next part of the stream in its tail, which is its scope's if the query is narrowed. The feed stays where it is.
    async fn find(&mut self, until: Until) -> Result<Step, Refusal> {
        let Client { front, shared, .. } = &self.client;
        while self.catching_up.is_none() {
            let changed = shared.changed.notified();
            front.hearing.keeps_clients()?;
            self.client.is_open()?;
            let position = || shared.tail.lock().position().unwrap_or_default();
            let found =
                if until == Until::News && !(self.due().is_some() && self.has_related_work(position())) {
                    shared.tail.lock().after(&self.progress)
                } else {
                    self.to_frontier(&shared.tail.lock())
                };
            match found {
                Found::Events(events, reached, is_newest) => {
                    let is_current =
                        is_newest && (until != Until::Progress || reached.complete() >= self.head);
                    if is_current || reached > self.progress {
                        return Ok(Step { events, reached, is_newest: is_current });
                    }
                    self.await_frontier();
                    changed.await;
                }
                Found::Nothing => changed.await,
                Found::Behind => break,
            }
        }
        // It is boxed because an idle client keeps this future in memory.
        Box::pin(self.catch_up()).await
    }

    /// What the tail has, and beyond that the stretch in which the subscription is known to have had no events.
    fn to_frontier(&self, tail: &Tail) -> Found {
        let Some(position) = tail.position() else { return Found::Behind };
        let found = tail.after(&self.progress);
        let position = Progress::Through(position);
        match found {
            Found::Events(events, reached, true) => Found::Events(events, reached.max(position), true),
            // A catch-up has taken the client into a transaction that live delivery has yet to finish.
            Found::Nothing if position < self.progress && self.is_inside_transaction() => Found::Behind,
            Found::Nothing => Found::Events(Arc::default(), position.max(self.progress.clone()), true),
            other => other,
        }
    }

    fn is_inside_transaction(&self) -> bool {
        matches!(self.progress, Progress::Within(_))
    }

    fn is_deep_in_transaction(&self) -> bool {
        let bytes = self.client.front.config.page_bytes.saturating_mul(self.pages_inside as usize);
        self.is_inside_transaction() && bytes >= LONG_TRANSACTION_BYTES
    }

    async fn catch_up(&mut self) -> Result<Step, Refusal> {
        let answer = match &mut self.catching_up {
            Some(answer) => answer,
            None => {
                self.client.reach(self.progress.complete()).await?;
                let earlier_pages = if self.is_current { 0 } else { self.pages_asked };
                (self.head, self.is_current) = (self.client.head(), false);
                self.pages_asked = earlier_pages.saturating_add(1);
                // The wait for its first page is part of its trying.
                self.note_backlog(&[]);
                let from = self.progress.clone();
                self.catching_up.insert(self.client.ask(|reply| Request::CatchUp {
                    from,
                    earlier_pages,
                    reply,
                }))
            }
        };
        let outcome = self.client.answer(answer).await;
        self.catching_up = None;
        let page = match outcome {
            // What failed may be only in the history, or in the groups that a move reads. The client has been served, and
            // a 400 would stop it for good with the rows that it has.
            Err(Refusal::Invalid(error)) if self.memory.is_none() => {
                tracing::debug!(%error, "a client's changes cannot be worked out");
                self.client.try_start().await?;
                return Err(Refusal::Refetch("unreadable"));
            }
            outcome => outcome?,
        };
        let (events, reached) = self.client.front.held_pages.hand_over(page);
        self.note_backlog(&events);
        self.look_for_hot_rows(&events);
        let earlier_pages = if reached.begun() == self.progress.begun() { self.pages_inside } else { 0 };
        self.pages_inside = earlier_pages.saturating_add(1);
        let is_current = matches!(reached, Progress::Through(position) if position >= self.head);
        Ok(Step { events, reached, is_newest: is_current })
    }

    fn note_events(&mut self, events: &[Event]) {
        if self.is_current {
            (self.backlog, self.patience, self.lacked) = (Backlog::Recent, 0, 0);
        }
        if self.client.is_audited() {
            self.client.audit_events(self.quiet_since, events);
        }
        self.quiet_since = events.last().map_or(self.quiet_since, |last| last.candidate.position);
    }

    fn pass(&mut self, Step { events, reached, is_newest: current }: Step) -> Chunk {
        assert!(reached >= self.progress, "a feed never goes back");
        (self.progress, self.is_current) = (reached, current);
        self.note_events(&events);
        Chunk { events, through: (!self.is_inside_transaction()).then(|| self.progress.complete()), current }
    }
}
