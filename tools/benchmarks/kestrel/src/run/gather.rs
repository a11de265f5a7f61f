//! After the run, reads the source's log, and uses it to time and to check what the clients recorded.

use anyhow::Result;
use foldhash::HashSet;
use futures::future::try_join_all;

use super::Stage;
use super::conduct::Conducted;
use super::faults::{Fault, Injected};
use super::log::Log;
use super::workers::Workers;
use crate::client::records::{Outcome, Request};
use crate::client::timings::{Failovers, Receipt, Timings};
use crate::control::{Drift, Peer};
use crate::model::oracle::{Claim, Owed, judge};
use crate::model::screens;
use crate::people::oracle::{self as people, Account};
use crate::people::query::Query;
use crate::report::{Late, Results, failover_limit};
use crate::source::ProducerRequest;

/// How many subscriptions Postgres is asked about at the end, which checks the oracle itself.
const ASKED_OF_POSTGRES: usize = 100;
const ASKED_ON_A_CONNECTION: usize = 10;

impl Stage {
    async fn failovers(
        &self,
        injected: &[Injected],
        silences: Vec<(u16, std::ops::Range<i64>)>,
    ) -> Failovers {
        let mut killed_nodes =
            if self.options.has_outside_faults() { Vec::new() } else { self.deployment.dead_nodes().await };
        let edges = self.deployment.edge.len();
        let kills = |fault| injected.iter().filter(move |one| one.fault == fault);
        killed_nodes.extend(kills(Fault::cutting_clients_off(edges)).map(|one| one.victim as u16));
        // The faults that a run is asked for are each judged by all the deliveries around them.
        let is_handed_over = edges > 0 && self.options.faults().is_empty();
        let allowed = failover_limit(self.load.profile.mix);
        let handover =
            kills(Fault::KillServe).find(|_| is_handed_over).map(|kill| kill.at..kill.at + allowed);
        Failovers { killed_nodes, silences, handover }
    }

    pub(super) async fn gather_results(mut self, conducted: Conducted) -> Result<Results> {
        let Conducted {
            start,
            phases,
            samples,
            injected,
            silences,
            mut history,
            last,
            counters,
            source_connections,
            real,
            new_nodes_share,
        } = conducted;
        let (edges, failovers) = (self.deployment.edge.len(), self.failovers(&injected, silences).await);
        let (mut outcomes, drifts) = self.workers.finish().await;
        let (serve_nodes, store_nodes) = (
            if edges > 0 { self.deployment.serve.len() } else { self.deployment.nodes.len() },
            self.deployment.store.len(),
        );
        let deaths = std::mem::take(&mut self.deployment).deaths;

        self.say("reading the source's log".into());
        let mut states: Vec<_> = outcomes.iter_mut().flat_map(|outcome| outcome.samples.drain()).collect();
        let mut accounts = take_accounts(&mut outcomes);
        let held = accounts.iter().filter(|it| it.claim.complete).map(|it| it.claim.subscription);
        let (held, has_screens) = (Vec::from_iter(held), self.load.profile.mix.screens);
        if let Some(database) = &self.database {
            let asked: Vec<_> = if has_screens {
                held.iter().copied().step_by((held.len() / ASKED_OF_POSTGRES) | 1).collect()
            } else {
                self.some_subscriptions(ASKED_OF_POSTGRES).into_iter().map(Query::whole).collect()
            };
            let ask = |some| database.answers(&self.load.world, some);
            let answers = try_join_all(asked.chunks(ASKED_ON_A_CONNECTION).map(ask));
            let ((), answers) = tokio::try_join!(database.complete(&mut history), answers)?;
            let end = history.commits.last().map_or(0, |commit| commit.position);
            for (query, rows) in asked.into_iter().zip(answers.concat()) {
                if has_screens {
                    accounts.extend(Account::of_source(query, end, rows));
                } else {
                    states.push(Claim::state(query.shape, end, rows));
                }
            }
        }
        let peers = self.workers.all.iter().flat_map(|worker| &worker.peer).chain(&self.producer);
        let clock_error = peers.map(|peer| peer.clock_error).max();
        // The producer ends with its connection, which leaves its memory to the oracle.
        if let Some(mut producer) = self.producer.take() {
            history.reads = Some(producer.ask(&ProducerRequest::Reads).await?);
        }

        let mut log = Log::new(&self.load, &history, start, failovers.clone(), (&outcomes, &drifts));
        let (mut timings, late) = time_deliveries(&mut self.workers, &log, &outcomes, &drifts).await;
        self.say("the workers are no longer needed".into());

        let mut claims: Vec<_> = outcomes.iter_mut().flat_map(|outcome| outcome.claims.drain()).collect();
        let connected = claims.iter().filter(|claim| claim.complete).map(|claim| claim.subscription);
        let subscriptions = HashSet::from_iter(connected).len() + HashSet::from_iter(&held).len();
        let (clients_checked, states_checked) = (claims.len() + accounts.len(), states.len());
        self.say(format!("checking {clients_checked} clients and {states_checked} states"));
        claims.extend(states.into_iter().chain(real.claims.clone()));
        let corrected = |(outcome, drift): (&Outcome, &Drift)| {
            Vec::from_iter(outcome.owed.iter().map(|owed| Owed { until: drift.correct(owed.until), ..*owed }))
        };
        let owed: Vec<_> = outcomes.iter().zip(&drifts).flat_map(corrected).collect();
        let mut verdict = if has_screens {
            people::judge(&self.load.world, &history.commits, &accounts, &owed)
        } else {
            judge(&self.load.world, &history.commits, &claims, &owed)
        };
        let companions: Vec<_> = outcomes.iter_mut().flat_map(|outcome| outcome.companions.drain()).collect();
        verdict.flaws.extend(screens::judge(&self.load.world, &history.commits, &companions));
        let in_vain =
            Vec::from_iter(verdict.never_delivered.iter().map(|it| Receipt::in_vain(it.0, &owed[it.1])));
        timings.merge(&log.time_in_vain(&in_vain));
        self.say("checked".into());
        Ok(Results {
            clock_error: clock_error.unwrap_or(0),
            clock_drift: drifts.iter().map(|drift| drift.micros.abs()).max().unwrap_or(0),
            waits: outcomes.iter_mut().flat_map(|outcome| outcome.waits.drain()).collect(),
            deaths,
            new_nodes_share,
            refetched_at: outcomes.iter().flat_map(|outcome| outcome.refetched_at.clone()).collect(),
            options: self.options,
            cores: self.cores,
            load: self.load,
            idle_connection_bytes: None,
            gathering: Default::default(),
            lost_workers: self.workers.lost,
            start,
            phases,
            samples,
            injected,
            failovers,
            history,
            last,
            timings,
            late,
            verdict,
            real,
            counters,
            source_connections,
            subscriptions,
            queries: held.len(),
            clients_checked,
            states_checked,
            edges,
            serve_nodes,
            store_nodes,
        })
    }
}

/// Each worker numbers its own [`Owed`]s. The accounts that are returned refer to those of all the workers, in order.
fn take_accounts(outcomes: &mut [Outcome]) -> Vec<Account> {
    let (mut accounts, mut earlier) = (Vec::new(), 0);
    for outcome in outcomes {
        let renumbered = |it: Account| Account { owed: it.owed.map(|index| index + earlier), ..it };
        accounts.extend(outcome.accounts.drain().map(renumbered));
        earlier += outcome.owed.iter().count() as u32;
    }
    accounts
}

async fn time_deliveries(
    workers: &mut Workers,
    log: &Log<'_>,
    outcomes: &[Outcome],
    drifts: &[Drift],
) -> (Timings, Late) {
    // A timetable has tens of megabytes in the fleet.
    let (permits, all) = (tokio::sync::Semaphore::new(16), std::cell::RefCell::<(Timings, Late)>::default());
    let ask = async |index: usize, worker: &mut Peer| {
        let _permit = permits.acquire().await;
        let timetable = log.timetable(outcomes[index].positions.iter().map(|it| it.0), drifts[index]);
        let part: Timings = worker.ask(&Request::Time(timetable)).await?;
        let (timings, late) = &mut *all.borrow_mut();
        for ((second, node), deliveries) in &part.late {
            late.add(*second, usize::from(*node), worker.host, deliveries);
        }
        timings.merge(&part);
        Ok(())
    };
    workers.each(ask).await;
    all.into_inner()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::subscribers::{Kind, Subscription};

    #[test]
    fn an_account_keeps_its_own_clients_wait_among_several_workers() {
        let outcome = |client: u32| {
            let (subscription, mut outcome) = (Subscription::Visible(client), Outcome::default());
            let owed = Owed {
                subscription,
                after: 0,
                until: 0,
                client,
                kind: Kind::Screen,
                node: 0,
                lost_node: None,
            };
            let (claim, owed) =
                (Claim::state(Query::whole(subscription), 0, Default::default()), outcome.owed.push(owed));
            outcome.accounts.push(Account { claim, spells: Vec::new(), owed: Some(owed as u32) });
            outcome
        };
        let accounts = take_accounts(&mut [7, 8, 9].map(outcome));
        assert_eq!(Vec::from_iter(accounts.iter().map(|it| it.owed)), [0, 1, 2].map(Some));
    }
}
