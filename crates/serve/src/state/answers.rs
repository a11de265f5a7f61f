//! Gives clients' requests to the engine, and its answers to the clients.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::{Input, Progress, Reason, RequestId, SubscriptionId};
use sv_model::Position;
use sv_ports::StoreError;
use tokio::time::Instant;

use super::{State, WRITE_COST};
use crate::refusal::Refusal;
use crate::requests::{CaughtUp, PageWanted, Reply, Request, SyncPage};
use crate::shared::Shared;

/// The later a node is, the more channels ask how far their shapes are. Answering them must leave it the time to catch up.
const AWAITS_PER_SLICE: usize = 64;

/// The [`Request::Await`]s that have had no answer, one for each subscription.
#[derive(Default)]
pub(super) struct Awaits {
    order: VecDeque<SubscriptionId>,
    wanted: BTreeMap<SubscriptionId, Position>,
}

impl Awaits {
    fn push(&mut self, id: SubscriptionId, wanted: Position) {
        let known = self.wanted.entry(id).or_insert_with(|| {
            self.order.push_back(id);
            wanted
        });
        *known = wanted.max(*known);
    }

    fn pop(&mut self) -> Option<(SubscriptionId, Position)> {
        self.wanted.remove_entry(&self.order.pop_front()?)
    }
}

pub(super) enum Asker {
    FirstSync(Reply<SyncPage>),
    /// All who want the page, with the place that it goes on from, unless it only hydrates.
    CatchUp(Vec<Reply<CaughtUp>>, Option<Progress>, Instant),
}

impl Asker {
    fn refuse(self, refusal: Refusal) {
        match self {
            Asker::FirstSync(reply) => _ = reply.send(Err(refusal)),
            Asker::CatchUp(replies, ..) => {
                replies.into_iter().for_each(|it| _ = it.send(Err(refusal.clone())))
            }
        }
    }
}

impl State {
    pub fn take_requests(&mut self) {
        for (shared, request) in self.inbox.take() {
            self.take_request(shared, request);
        }
        for _ in 0..AWAITS_PER_SLICE {
            let Some((id, wanted)) = self.awaits.pop() else { return };
            self.report_position(id, wanted);
        }
        self.inbox.has_work.notify_one();
    }

    fn take_request(&mut self, shared: Arc<Shared>, up: Request) {
        let (subscription, request) = (shared.id, RequestId(self.last_request + 1));
        let (frontier, mut is_allowed) = (self.engine.mark().frontier(), shared.is_open());
        let (asker, tab, input) = match up {
            Request::Await(wanted) => return self.awaits.push(subscription, wanted),
            Request::ForUser(user) => return self.step(Input::ForUser(subscription, user)),
            Request::NewPayer => return self.note_payer(&shared),
            Request::FirstSync(wanted, reply) => {
                let PageWanted { tab, user, at, after } = *wanted;
                self.step(Input::ForUser(subscription, user));
                (Asker::FirstSync(reply), tab, Input::FirstSync { request, subscription, at, after })
            }
            Request::CatchUp { from, earlier_pages, reply } => {
                // A channel's narrowed queries all ask for the same page of their scope.
                let same = self
                    .catch_ups
                    .get(&(subscription, from.clone()))
                    .and_then(|it| self.requests.get_mut(it));
                if let Some((theirs, Asker::CatchUp(replies, ..))) = same
                    && Arc::ptr_eq(theirs, &shared)
                {
                    if replies.len() == replies.capacity() {
                        replies.retain(|it| !it.is_closed());
                    }
                    return replies.push(reply);
                }
                is_allowed = is_allowed.and_then(|()| self.check_scan_resumes(&shared, &from));
                let asker = Asker::CatchUp(vec![reply], Some(from.clone()), Instant::now());
                let input = match earlier_pages {
                    0 => Input::CatchUp { request, subscription, from },
                    _ => Input::NextPage { request, subscription, from, earlier_pages },
                };
                (asker, None, input)
            }
            Request::Hydrate { reply, .. } if self.engine.position_of(subscription).is_some() => {
                _ = reply.send(is_allowed.map(|()| (Arc::default(), Progress::Through(frontier))));
                return;
            }
            Request::Hydrate { tab, reply } => {
                let asker = Asker::CatchUp(vec![reply], None, Instant::now());
                (asker, tab, Input::Hydrate { request, subscription })
            }
        };
        if let Err(refusal) = is_allowed {
            return asker.refuse(refusal);
        }
        self.last_request = request.0;
        if let Asker::CatchUp(_, Some(from), _) = &asker {
            self.catch_ups.insert((subscription, from.clone()), request);
        }
        self.requests.insert(request, (shared, asker));
        self.tabs.extend(tab.map(|tab| ((subscription, request), tab)));
        self.step(input);
    }

    /// Those of hot rows whose feeds have all given up. No other feed can join them afterwards.
    pub(super) fn abandoned_catch_ups(&mut self) -> Vec<RequestId> {
        let abandoned = self.requests.iter_mut().filter_map(|(request, (shared, asker))| {
            let Asker::CatchUp(replies, from, _) = asker else { return None };
            (replies.iter().all(Reply::is_closed) && shared.heat.last() > Position::default()).then(|| {
                from.take().into_iter().for_each(|from| _ = self.catch_ups.remove(&(shared.id, from)));
                *request
            })
        });
        abandoned.collect()
    }

    /// Most subscriptions that are asked about wait only for their lane.
    fn report_position(&mut self, id: SubscriptionId, wanted: Position) {
        match self.engine.position_of(id) {
            None => {}
            Some(position) if position >= wanted => self.tails.deliver(id, position, Arc::default()),
            Some(position) => {
                self.tails.report(id, position);
                self.step(Input::Await(id));
            }
        }
    }

    pub(super) fn send_rows(&mut self, request: RequestId, page: SyncPage) {
        let (shared, Asker::FirstSync(reply)) = self.take_asker(request) else {
            unreachable!("it asked for rows")
        };
        self.woken += page.rows.len();
        _ = reply.send(shared.is_open().map(|()| page));
    }

    pub(super) fn send_events(&mut self, request: RequestId, page: CaughtUp) {
        let (shared, Asker::CatchUp(replies, from, _)) = self.take_asker(request) else {
            unreachable!("it asked for events")
        };
        // On a late node the page would push unread changes out of other tails, whose clients would then need pages too.
        if let Some(from) = from.filter(|_| shared.is_open().is_ok() && !self.is_late) {
            self.tails.keep_page(shared.id, &from, &page);
        }
        self.woken += (WRITE_COST + page.0.len()) * replies.iter().filter(|it| !it.is_closed()).count();
        replies.into_iter().for_each(|reply| _ = reply.send(shared.is_open().map(|()| page.clone())));
    }

    /// `error` is that of the read whose failure is the reason.
    pub(super) fn refuse(&mut self, request: RequestId, reason: Reason, error: Option<&StoreError>) {
        let (shared, asker) = self.take_asker(request);
        if reason == Reason::NoRoomForViews {
            *self.front.lacked_room.lock() = Some(Instant::now());
        }
        if matches!(error, Some(StoreError::Invalid(_))) {
            shared.has_unreadable_group.store(true, Relaxed);
        }
        asker.refuse(match (shared.is_open(), error) {
            (Err(ended), _) => ended,
            (Ok(()), Some(error)) if reason == Reason::ReadFailed => error.clone().into(),
            (Ok(()), _) => reason.into(),
        });
    }

    fn take_asker(&mut self, request: RequestId) -> (Arc<Shared>, Asker) {
        let (shared, asker) = self.requests.remove(&request).expect("a request is answered once");
        self.tabs.remove(&(shared.id, request));
        if let Asker::CatchUp(_, Some(from), _) = &asker {
            self.catch_ups.remove(&(shared.id, from.clone()));
        }
        (shared, asker)
    }
}
