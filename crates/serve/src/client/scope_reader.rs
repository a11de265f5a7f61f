//! A lens's way to its scope's views and to the store.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::{Engine, ReadFailure, Reason, SubscriptionId, TICK, Unanswered};
use sv_lens::{Lens, Reach, Source, Watch};
use sv_limits::Fuel;
use sv_model::{Cursor, Group, Key, Page, Position, Priority, Row, Want};
use sv_ports::{Read, StoreError};
use sv_query::{Filter, Fold};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::narrowed::{Narrowed, Stop};
use crate::refusal::Refusal;

/// Views that have been loaded are held for a lease, so they are seldom missing a second time.
const HYDRATIONS: usize = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct ScopeReader<'a> {
    client: &'a Client,
    narrowed: &'a Narrowed,
    fuel: Fuel,
    /// Whether its client is current, and so is kept through a longer outage of the store.
    pub is_live: bool,
}

impl<'a> ScopeReader<'a> {
    pub fn new(client: &'a Client, narrowed: &'a Narrowed, priority: Priority) -> ScopeReader<'a> {
        ScopeReader {
            client,
            narrowed,
            fuel: client.front.scheduler.fuel(client.payer(), priority),
            is_live: false,
        }
    }

    async fn ask<T>(
        &self,
        at: Position,
        question: impl Fn(&Engine, SubscriptionId) -> Result<T, Unanswered>,
    ) -> Result<T, Stop> {
        let Narrowed { host, .. } = self.narrowed;
        self.client.reach(at).await?;
        for _ in 0..HYDRATIONS {
            self.client.front.hearing.keeps_clients()?;
            // The driver is on this thread, and holds the lock only while it runs.
            let answer = {
                let (scope, state) = (&self.client.shared, host.node.state.read());
                scope.is_open().map(|()| question(&state.engine, scope.id))
            };
            match answer? {
                Ok(answer) => return Ok(answer),
                Err(Unanswered::NotHydrated) => drop(Box::pin(self.client.hold_views(at)).await?),
                Err(Unanswered::FilterFailed(_)) => return Err(Stop::GivesUp("scope_failed")),
                Err(Unanswered::Ended) => return Err(Refusal::from(Reason::Ended).into()),
            }
        }
        Err(Refusal::from(Reason::TooSlow).into())
    }

    async fn read_for(
        &self,
        payer: Option<&Client>,
        groups: &[Group],
        (want, after): (Want, Option<Cursor>),
        filter: Option<Arc<Filter>>,
    ) -> Result<Page, Stop> {
        let (front, shared, began) = (&self.client.front, payer.map(|it| &*it.shared), Instant::now());
        loop {
            let read = Read {
                history: self.client.history(),
                groups: groups.to_vec(),
                want: want.clone(),
                heard: front.frontier(),
                after: after.clone(),
                limit_bytes: front.config.page_bytes,
                priority: self.fuel.priority(),
                tab: payer.and_then(|it| it.tab.clone()),
                filter: filter.clone(),
                columns: None,
            };
            // The node has ended every query that a migration up to `heard` has made wrong.
            self.client.is_open()?;
            let read =
                async { Ok(self.narrowed.host.node.gateway.read_for_client(read, &self.fuel, shared).await) };
            match front.hearing.unless_let_go(pin!(read)).await? {
                Ok(page) => {
                    shared.inspect(|it| _ = it.source_bytes.fetch_add(page.filled_bytes, Relaxed));
                    return Ok(page);
                }
                Err(StoreError::TooOld | StoreError::Invalid(_)) => {
                    return Err(Stop::GivesUp("scope_failed"));
                }
                Err(error) => {
                    front.note_failed_read();
                    let failure = self.narrowed.host.node.gateway.classify(&error, began).await;
                    if began.elapsed() >= self.patience(failure) {
                        return Err(Refusal::from(error).into());
                    }
                    sleep(began.elapsed().clamp(TICK, LONGEST_PAUSE)).await;
                }
            }
        }
    }

    /// The engine deals with them all before it pauses.
    fn most_groups(&self) -> usize {
        self.client.front.config.tuning.groups_per_turn.get()
    }

    /// How long it waits out an outage of the store, as a subscription would. A client that is sent away must bring the same
    /// work to another node, which helps only if that one can reach the store.
    fn patience(&self, failure: ReadFailure) -> Duration {
        let config = &self.client.front.config;
        match failure {
            _ if !self.is_live => config.tuning.short_outage.get(),
            ReadFailure::Unreachable => config.lease,
            _ => 3 * config.lease,
        }
    }
}

impl Source for ScopeReader<'_> {
    type Error = Stop;

    async fn groups(&self, at: Position, most: usize) -> Result<Option<Vec<Group>>, Stop> {
        let most = most.min(self.most_groups());
        let (listings, shared) = (&self.narrowed.host.listings, &self.client.shared);
        let list = |engine: &Engine, scope| match listings.find(shared, (at, most)) {
            Some(known) => Ok(known),
            None => {
                engine.groups_at(scope, at, most).inspect(|it| listings.keep(shared, (at, most), it.clone()))
            }
        };
        let groups = self.ask(at, list).await?;
        self.fuel.spend(8 * groups.as_ref().map_or(0, Vec::len)).await;
        Ok(groups)
    }

    async fn groups_among(&self, at: Position, groups: Vec<Group>) -> Result<Vec<Group>, Stop> {
        let mut reached = Vec::new();
        for some in groups.chunks(self.most_groups().max(1)).map(Arc::<[Group]>::from) {
            self.fuel.spend(8 * some.len()).await;
            reached.extend(self.ask(at, move |engine, scope| engine.groups_among(scope, at, &some)).await?);
        }
        Ok(reached)
    }

    async fn permission(&self, at: Position) -> Result<Option<Filter>, Stop> {
        self.ask(at, move |engine, scope| engine.permission_at(scope, at)).await
    }

    async fn fold(&self, lens: &Lens, reach: &Reach) -> Result<Fold, Stop> {
        self.narrowed.host.tallies.fold(self, self.client.history(), lens, reach).await
    }

    async fn admits(&self, at: Position, rows: Vec<(Row, Option<Group>)>) -> Result<Vec<bool>, Stop> {
        let mut verdicts = Vec::new();
        while verdicts.len() < rows.len() {
            let done = verdicts.len();
            let question = |engine: &Engine, scope| {
                engine.admits(scope, at, rows[done..].iter().map(|(row, group)| (row, group.as_ref())))
            };
            verdicts.extend(self.ask(at, question).await?);
            self.fuel.spend(8 * (verdicts.len() - done)).await;
        }
        Ok(verdicts)
    }

    async fn read(
        &self,
        groups: &[Group],
        want: Want,
        after: Option<Cursor>,
        filter: Option<Arc<Filter>>,
    ) -> Result<Page, Stop> {
        self.read_for(Some(self.client), groups, (want, after), filter).await
    }

    async fn read_unpaid(&self, groups: &[Group], want: Want, after: Option<Cursor>) -> Result<Page, Stop> {
        self.read_for(None, groups, (want, after), None).await
    }

    fn look_up(&self, group: &Group, primary_key: &Key, at: Position) -> Option<Row> {
        self.narrowed.look_up((group, primary_key), (self.client.history(), at))
    }

    fn watch(&self) -> Box<dyn Watch> {
        Box::new(self.client.front.watches.begin(self.narrowed.lens.plan(), self.client.shared.id))
    }

    fn share(&self) -> sv_limits::Account {
        self.client.front.shares.of(self.client.user, &self.client.front.config)
    }

    fn are_many(&self, groups: usize) -> bool {
        self.client.front.config.tuning.fewest_groups.is_exceeded_by(groups)
    }

    fn page_bytes(&self) -> usize {
        self.client.front.config.page_bytes
    }

    fn fuel(&self) -> &Fuel {
        &self.fuel
    }

    fn note_refill(&self) {
        metrics::counter!("sharedview_window_refills_total").increment(1);
    }
}
