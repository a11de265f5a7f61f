//! Carries the feeds' requests to their subscriptions' nodes. One that a node fails to answer is made again on the next.

use std::sync::Arc;

use sv_engine::{LATEST, Progress};
use sv_model::Position;
use sv_ports::{Outage, Priority, Tab};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::link::RETRY;
use super::{Edge, NO_NODE, Source, State};
use crate::front::PATIENCE;
use crate::outbox::Key;
use crate::refusal::Refusal;
use crate::requests::{PageWanted, Request, SyncPage};
use crate::shared::Shared;
use crate::wire::{Answer, Call, EventReader};

pub(super) fn rows_of(answer: Answer, at: Position) -> Result<SyncPage, Refusal> {
    match answer {
        Answer::Rows(rows, more) => Ok(SyncPage { at, rows, more }),
        Answer::LaterRows(at, rows, more) => Ok(SyncPage { at, rows, more }),
        _ => Err(NO_NODE),
    }
}

impl Edge {
    pub(super) fn take_requests(self: &Arc<Edge>, state: &mut State, tasks: &mut JoinSet<()>) {
        for (shared, request) in self.requests.take() {
            match request {
                Request::Await(position) => state.await_position(shared.id, position),
                Request::FirstSync(wanted, reply) => {
                    let (edge, PageWanted { tab, user, at, after }) = (self.clone(), *wanted);
                    let (at, or_later) =
                        if at == LATEST { (self.front.frontier(), true) } else { (at, false) };
                    tasks.spawn(async move {
                        let call = |key| Call::FirstSync { key, user, at, or_later, after: after.clone() };
                        _ = reply.send(
                            edge.ask(&shared, Priority::FirstSync, tab, call)
                                .await
                                .and_then(|it| rows_of(it.1, at)),
                        );
                    });
                }
                Request::NewPayer => {
                    let (edge, tab) = (self.clone(), shared.payer.lock().clone());
                    tasks.spawn(async move {
                        _ = edge.ask(&shared, Priority::Resume, tab, Call::PayForTicks).await
                    });
                }
                Request::Hydrate { tab, reply } => {
                    let (edge, empty) =
                        (self.clone(), (Arc::default(), Progress::Through(self.front.frontier())));
                    tasks.spawn(async move {
                        _ = reply.send(
                            edge.ask(&shared, Priority::Resume, tab, Call::Hydrate).await.map(|_| empty),
                        );
                    });
                }
                Request::CatchUp { from, earlier_pages, reply } => {
                    let page = (shared.id, shared.lineage.current().0, from.clone());
                    let waiting = state.catch_ups.entry(page).or_default();
                    waiting.push(reply);
                    if waiting.len() == 1 {
                        tasks.spawn(self.clone().catch_up(shared, from, earlier_pages));
                    }
                }
            }
        }
    }

    async fn catch_up(self: Arc<Edge>, shared: Arc<Shared>, from: Progress, earlier_pages: u32) {
        let call = |key| Call::CatchUp { key, from: from.clone().into(), earlier_pages };
        let page = self.ask(&shared, Priority::Resume, None, call).await.and_then(|(_, answer)| {
            let Answer::Events(events, reached) = answer else { return Err(NO_NODE) };
            Ok((EventReader::alone(events).map_err(|error| Outage::Peer(error.to_string()))?, reached.into()))
        });
        self.change(|state| {
            let page = shared.is_open().and(page);
            page.iter().for_each(|page| state.tails.keep_page(shared.id, &from, page));
            let waiting = state.catch_ups.remove(&(shared.id, shared.lineage.current().0, from));
            waiting.into_iter().flatten().for_each(|reply| _ = reply.send(page.clone()));
        });
    }

    fn source_of(&self, shared: &Shared) -> Option<Source> {
        self.state.lock().subscriptions.get(shared.id)?.source.clone()
    }

    /// Returns once the subscription has ended, or has another source than this.
    async fn leaves(&self, shared: &Shared, source: Option<&Source>) {
        let name = |source: &Source| (Arc::as_ptr(&source.link).addr(), source.key);
        loop {
            let changed = shared.changed.notified();
            if shared.is_open().is_err() || self.source_of(shared).as_ref().map(name) != source.map(name) {
                return;
            }
            changed.await;
        }
    }

    /// Returns the answer, and who gave it.
    pub(super) async fn ask(
        &self,
        shared: &Shared,
        priority: Priority,
        tab: Option<Tab>,
        call: impl Fn(Key) -> Call,
    ) -> Result<(Source, Answer), Refusal> {
        let mut failing_since = None;
        loop {
            shared.is_open()?;
            let Some(source) = self.source_of(shared) else {
                self.leaves(shared, None).await;
                continue;
            };
            let outcome = tokio::select! {
                biased;
                () = self.leaves(shared, Some(&source)) => continue,
                outcome = source.link.call(priority, call(source.key), Some((shared, tab.clone()))) => outcome,
            };
            match outcome {
                Ok(answer) => return shared.is_open().and(answer).map(|answer| (source, answer)),
                Err(_) if failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE => {
                    return Err(NO_NODE);
                }
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}
