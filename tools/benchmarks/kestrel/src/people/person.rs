//! One person's connection: what they do when, and what they waited for.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use super::credentials::token;
use super::crowd::{Crowd, NAVIGATES_EVERY, QUERIES};
use super::fetch::fetch;
use super::oracle::Account;
use super::query::{PLACES, Query};
use super::screen::{Event, Held, Opening, Screen, Synced};
use crate::client::http::{Connection, Piece, Response};
use crate::client::records::{Cause, Count, Wait};
use crate::client::timings::Receipt;
use crate::client::websocket::{Messages, handshake, text_message};
use crate::model::oracle::Owed;
use crate::model::phases::Phase;
use crate::model::profile::SECOND;
use crate::model::subscribers::{Kind, Subscription};

const MOST_QUERIES: usize = 100;
/// Three in four people see their teams' tasks. So many of those hold the most, which is 1% of all.
const HOARDERS: f64 = 0.013;
/// How long the real client gives each attempt to open a channel.
const ATTEMPT: Duration = Duration::from_secs(3);

pub struct Person {
    crowd: Rc<Crowd>,
    number: u32,
    /// The named shape that their queries narrow.
    home: Subscription,
    token: Rc<str>,
    screen: Screen,
    node: usize,
    /// Why the screen is not current, since when, and how much of that time was the load generator's own delay.
    behind: Option<(Cause, i64, i64)>,
    next_navigation: i64,
    /// When the last bytes reached the socket, and how long the client waits for more.
    heard: i64,
    patience: i64,
    /// Limits how many people arrive at once. It is released when the screen is current.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl Person {
    pub fn new(crowd: &Rc<Crowd>, home: Subscription) -> Person {
        let shared = &crowd.shared;
        let hoards = matches!(home, Subscription::Visible(_)) && shared.random.borrow_mut().chance(HOARDERS);
        let mut queries = Query::pinned(home);
        for index in queries.len()..if hoards { MOST_QUERIES } else { QUERIES } {
            let place = if index < PLACES.len() { index } else { crowd.some_place(home) };
            queries.push(crowd.draw(home, PLACES[place], |query| queries.contains(query)));
        }
        let number = shared.number_client();
        Person {
            crowd: crowd.clone(),
            number,
            home,
            token: token(shared.assignment.secret.as_deref().unwrap_or_default(), home, number).into(),
            screen: Screen::new(queries),
            node: 0,
            behind: None,
            next_navigation: 0,
            heard: 0,
            patience: ATTEMPT.as_micros() as i64,
            permit: None,
        }
    }

    /// Call this before [`Person::follow`], and [`Person::leave`] after dropping that future.
    pub fn arrive(&mut self) {
        let (shared, has_rows) = (&self.crowd.shared, self.screen.queries.iter().any(Held::is_member));
        shared.progress.borrow_mut().behind += 1;
        self.behind =
            Some((if has_rows { Cause::Resume } else { Cause::FirstSync { rows: 0 } }, shared.now(), 0));
        self.node = shared.random.borrow_mut().below(shared.assignment.nodes.len());
        self.next_navigation = shared.now() + self.pause();
    }

    /// Whatever the person was still waiting for counts with its whole wait. `is_last` says that the writes are over.
    pub fn leave(&mut self, is_last: bool) {
        let (shared, until) = (&self.crowd.shared, self.crowd.shared.now());
        let owed = self.is_owed_changes().then(|| {
            let (client, node, lost_node) = (self.number, self.node as u16, self.lost_node());
            shared.outcome.borrow_mut().owed.push(Owed {
                subscription: self.home,
                after: 0,
                until,
                client,
                kind: Kind::Screen,
                node,
                lost_node,
            }) as u32
        });
        for index in 0..self.screen.queries.len() {
            let opening = self.screen.queries[index].opening.take();
            opening.into_iter().for_each(|opening| self.note_opened(opening, 0, false));
            let held = &self.screen.queries[index];
            self.account(held.query, &held.synced, is_last, owed.filter(|_| held.is_member()));
        }
        if let Some((cause, began, own)) = self.behind {
            self.note_wait(Kind::Screen, cause, began, own, false);
        }
        let mut progress = shared.progress.borrow_mut();
        *if self.behind.is_some() { &mut progress.behind } else { &mut progress.current } -= 1;
    }

    /// Follows the screen for ever, on the connection that it leaves in `socket`. After a failure it tries another node.
    pub async fn follow(&mut self, socket: &mut Option<Connection>) {
        let (crowd, mut failures) = (self.crowd.clone(), 0);
        loop {
            let Err(error) = self.converse(socket).await;
            *socket = None;
            crowd.shared.complain(Count::Retries, format!("{error:#}"));
            if self.screen.queries.iter().any(Held::is_member) {
                crowd.shared.count(Count::LostChannels);
            }
            failures = if self.behind.is_some() { failures + 1 } else { 1 };
            self.fall_behind(Cause::CutOff { node: self.node as u16 });
            let (nodes, roll) =
                (crowd.shared.assignment.nodes.len(), crowd.shared.random.borrow_mut().unit());
            self.node = (self.node + 1 + crowd.shared.random.borrow_mut().below(nodes - 1)) % nodes;
            if failures > 2 {
                sleep(Duration::from_secs_f64(0.1 * f64::from(failures.min(10)) * roll)).await;
            }
        }
    }

    async fn upgrade(&mut self) -> Result<(Connection, Response, Vec<u8>)> {
        self.node = self.crowd.shared.route(self.node);
        let (crowd, began) = (&self.crowd, crate::now());
        if self.lost_node().is_some() {
            crowd.shared.take_turn().await;
        }
        let mut own = crate::now() - began;
        let attempt = async {
            let mut connection = crowd.connect(self.node).await?;
            let mut response =
                connection.request("/v1/channel", &handshake(crowd.shared.assignment.gzip)).await?;
            let first = connection.expect(&mut response, 101).await?;
            own += connection.own_delay;
            Ok((connection, response, first))
        };
        let outcome = timeout(ATTEMPT, attempt).await.context("no answer to a handshake");
        self.behind.iter_mut().for_each(|(.., earlier)| *earlier += own);
        outcome?
    }

    async fn converse(&mut self, socket: &mut Option<Connection>) -> Result<std::convert::Infallible> {
        let (connection, mut response, first) = Box::pin(self.upgrade()).await?;
        let (connection, crowd, token) = (socket.insert(connection), self.crowd.clone(), self.token.clone());
        let (shared, mut messages, mut fetches) =
            (&crowd.shared, Messages::default(), FuturesUnordered::new());
        let mut timer = pin!(sleep(Duration::ZERO));
        self.screen.open(&token);
        self.heard = shared.now();
        let mut read = messages.feed(&first, |frame| self.screen.take_frame(frame));
        loop {
            for (id, query) in self.note_events() {
                let fetching = fetch(&crowd, self.node, &token, query);
                fetches.push(Box::pin(async move { (id, fetching.await) }));
            }
            std::mem::replace(&mut read, Ok(()))?;
            if !self.screen.outbox.is_empty() {
                let frames = std::mem::take(&mut self.screen.outbox).into_iter().map(text_message);
                connection.write(&frames.collect::<Result<Vec<_>>>()?.concat()).await?;
            }
            let take = |piece: Piece, arrived| {
                let Piece::Body(bytes) = piece else { return Ok(()) };
                self.heard = arrived + shared.clock_offset;
                shared.progress.borrow_mut().add(Count::WireBytes, bytes.len() as u64);
                messages.feed(bytes, |frame| {
                    shared.progress.borrow_mut().add(Count::Bytes, frame.len() as u64);
                    self.screen.take_frame(frame)
                })
            };
            tokio::select! {
                biased;
                outcome = connection.read_timed(&mut response, take) => read = outcome.map(drop),
                Some((id, (synced, events, own))) = fetches.next(), if !fetches.is_empty() => {
                    self.screen.events.extend(events);
                    self.screen.take_fetched(id, synced, own);
                }
                () = &mut timer => {
                    let now = shared.now();
                    let state = if self.behind.is_some() { "before it was current" } else { "once it was current" };
                    ensure!(now < self.heard + self.patience, "a channel fell silent {state}");
                    while self.next_navigation <= now {
                        self.navigate(now);
                    }
                    let next = self.next_navigation.min(self.heard + self.patience);
                    timer.as_mut().reset(Instant::now() + Duration::from_micros((next - now) as u64));
                }
            }
        }
    }

    /// The time until the next navigation.
    fn pause(&self) -> i64 {
        let mean = NAVIGATES_EVERY / f64::from(self.crowd.pace);
        (-(1.0 - self.crowd.shared.random.borrow_mut().unit()).ln() * mean * SECOND as f64) as i64
    }

    /// Opens one query and closes another. It is timed from when it was due, even if there was no connection then.
    fn navigate(&mut self, now: i64) {
        let (crowd, since) = (&self.crowd, self.next_navigation);
        self.next_navigation += self.pause();
        if !crowd.is_active.get() || !crowd.shared.has(Phase::Openings) || crowd.drops_navigation() {
            return;
        }
        let place = crowd.some_place(self.home);
        let unread = crowd.open();
        let is_held = |query: &Query| self.screen.queries.iter().any(|held| held.query == *query);
        let query = crowd.draw(unread.unwrap_or(self.home), PLACES[place], is_held);
        let own = if self.behind.is_none() { now - since } else { 0 };
        let opening = Opening { since, kind: PLACES[place], is_unread: unread.is_some(), own };
        let closed = self.screen.navigate(place, query, opening);
        closed.opening.into_iter().for_each(|opening| self.note_opened(opening, 0, false));
        self.account(closed.query, &closed.synced, false, None);
    }

    /// Records what the screen has met with, and returns the queries to fetch.
    fn note_events(&mut self) -> Vec<(u32, Query)> {
        let (shared, mut fetches) = (self.crowd.shared.clone(), Vec::new());
        let (at, mut events) = (shared.now(), std::mem::take(&mut self.screen.events));
        let own = (at - self.heard).clamp(0, u32::MAX.into());
        for event in events.drain(..) {
            match event {
                Event::Heartbeat(millis) => self.patience = millis * 1_500,
                Event::Rows(rows) => shared.progress.borrow_mut().add(Count::Rows, rows),
                Event::Due(due) if self.behind.is_none() => {
                    shared.progress.borrow_mut().note_change(due, self.heard, at)
                }
                Event::Delivered(position) if self.is_owed_changes() => {
                    shared.count(Count::Deliveries);
                    shared.receipts.borrow_mut().push(Receipt {
                        position,
                        at,
                        own: own as u32,
                        asked_at: 0,
                        asked_late: 0,
                        client: self.number,
                        kind: Kind::Screen,
                        node: self.node as u16,
                        lost_node: self.lost_node(),
                    });
                }
                Event::Due(_) | Event::Delivered(_) => {}
                Event::Opened(opening) => self.note_opened(opening, own, true),
                Event::Checkpoint(is_current) => {
                    shared.count(Count::Checkpoints);
                    if let Some((cause, began, earlier)) = self.behind.take_if(|_| is_current) {
                        self.note_wait(Kind::Screen, cause, began, earlier + own, true);
                        let mut progress = shared.progress.borrow_mut();
                        (progress.behind, progress.current) = (progress.behind - 1, progress.current + 1);
                        self.permit = None;
                    }
                }
                Event::Fetch(id, query) => fetches.push((id, query)),
                Event::Refetch(query, synced) => {
                    let count = match self.behind {
                        Some((Cause::Resume, ..)) => Count::SleeperRefetches,
                        Some((Cause::CutOff { .. }, ..)) => Count::FailoverRefetches,
                        _ => Count::Refetches,
                    };
                    shared.complain(count, format!("must refetch: {count:?}"));
                    shared
                        .outcome
                        .borrow_mut()
                        .refetched_at
                        .extend((count != Count::SleeperRefetches).then_some(at));
                    self.account(query, &synced, false, None);
                    self.fall_behind(Cause::Refetch);
                }
                Event::Project(id, organisation) if self.crowd.world.organisation(id) == organisation => {}
                Event::Project(..) => shared.complain(Count::Violations, "a wrong related row".into()),
                Event::Broken(rule) => shared.complain(Count::Violations, rule.into()),
            }
        }
        events.shrink_to(8);
        self.screen.events = events;
        fetches
    }

    fn lost_node(&self) -> Option<u16> {
        if let (Cause::CutOff { node }, ..) = self.behind? { Some(node) } else { None }
    }

    /// Until a person who arrives is current, their whole wait is timed, and not their changes.
    fn is_owed_changes(&self) -> bool {
        !matches!(self.behind, Some((Cause::Resume | Cause::FirstSync { .. }, ..)))
    }

    fn fall_behind(&mut self, cause: Cause) {
        if self.behind.is_none() {
            self.behind = Some((cause, self.crowd.shared.now(), 0));
            let mut progress = self.crowd.shared.progress.borrow_mut();
            (progress.behind, progress.current) = (progress.behind + 1, progress.current - 1);
        }
    }

    fn account(
        &self,
        query: Query,
        Synced { ledger, totals, .. }: &Synced,
        complete: bool,
        owed: Option<u32>,
    ) {
        let account =
            ledger.claim(query, complete).map(|claim| Account { claim, spells: totals.spells.clone(), owed });
        self.crowd.shared.outcome.borrow_mut().accounts.extend(account);
    }

    fn note_opened(&self, opening: Opening, own: i64, was_served: bool) {
        self.crowd.shared.count(Count::Settled);
        let cause = Cause::Open { is_unread: opening.is_unread };
        self.note_wait(opening.kind, cause, opening.since, opening.own + own, was_served);
    }

    fn note_wait(&self, kind: Kind, cause: Cause, began: i64, own: i64, was_served: bool) {
        let (shared, client) = (&self.crowd.shared, self.number);
        let wait = Wait { client, kind, cause, began, ended: shared.now(), was_served, own };
        shared.outcome.borrow_mut().waits.push(wait);
    }
}
