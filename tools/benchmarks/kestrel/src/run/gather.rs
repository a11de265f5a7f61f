//! After the run, reads the source's log, and uses it to time and to check what the clients recorded.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::Stage;
use super::conduct::Conducted;
use super::faults::{Fault, Injected};
use crate::client::records::{Outcome, Request};
use crate::client::timings::{Class, Committed, Failovers, Receipt, Timetable, Timings};
use crate::control::{Drift, Peer, ask_all};
use crate::model::oracle::{Claim, Owed, judge};
use crate::model::screens;
use crate::model::state::{Change, Commit, Link};
use crate::model::traffic::Storm;
use crate::people::oracle::{self as people, Account};
use crate::people::query::Query;
use crate::report::{Backfill, Late, Results, failover_limit};
use crate::source::{History, ProducerRequest};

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
            samples,
            injected,
            silences,
            mut history,
            last,
            counters,
            source_connections,
            real,
        } = conducted;
        let (edges, failovers) = (self.deployment.edge.len(), self.failovers(&injected, silences).await);
        let mut outcomes: Vec<Outcome> = ask_all(&mut self.workers, &Request::Finish).await?;
        let mut drifts = Vec::new();
        for worker in &mut self.workers {
            worker.send(&Request::Clock).await?;
            drifts.push(worker.measure_drift().await?);
        }
        let (serve_nodes, store_nodes) = (
            if edges > 0 { self.deployment.serve.len() } else { self.deployment.nodes.len() },
            self.deployment.store.len(),
        );
        let deaths = std::mem::take(&mut self.deployment).deaths;

        self.say("reading the source's log".into());
        let mut states: Vec<_> = outcomes.iter().flat_map(|outcome| outcome.samples.clone()).collect();
        let mut accounts =
            Vec::from_iter(outcomes.iter_mut().flat_map(|it| std::mem::take(&mut it.accounts)));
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
        let clock_error = self.workers.iter().chain(&self.producer).map(|peer| peer.clock_error).max();
        // The producer ends with its connection, which leaves its memory to the oracle.
        if let Some(mut producer) = self.producer.take() {
            history.reads = Some(producer.ask(&ProducerRequest::Reads).await?);
        }

        let mut claims: Vec<_> = outcomes.iter().flat_map(|outcome| outcome.claims.clone()).collect();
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
        let companions: Vec<_> = outcomes.iter().flat_map(|outcome| outcome.companions.clone()).collect();
        verdict.flaws.extend(screens::judge(&self.load.world, &history.commits, &companions));
        let in_vain =
            Vec::from_iter(verdict.never_delivered.iter().map(|it| Receipt::in_vain(it.0, &owed[it.1])));
        let (timings, late) =
            self.time_deliveries((&outcomes, &drifts), &in_vain, &history, start, &failovers).await?;
        Ok(Results {
            clock_error: clock_error.unwrap_or(0),
            clock_drift: drifts.iter().map(|drift| drift.micros.abs()).max().unwrap_or(0),
            waits: outcomes.iter().flat_map(|outcome| outcome.waits.clone()).collect(),
            deaths,
            refetched_at: outcomes.iter().flat_map(|outcome| outcome.refetched_at.clone()).collect(),
            options: self.options,
            cores: self.cores,
            load: self.load,
            idle_connection_bytes: None,
            gathered_seconds: 0.0,
            start,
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

    async fn time_deliveries(
        &mut self,
        (outcomes, drifts): (&[Outcome], &[Drift]),
        in_vain: &[Receipt],
        history: &History,
        start: i64,
        failovers: &Failovers,
    ) -> Result<(Timings, Late)> {
        let backfill = Backfill::of(&self.load.world, history);
        let mut reach = HashMap::<u64, u64>::default();
        let received = outcomes.iter().flat_map(|outcome| outcome.positions.iter().copied());
        for (position, clients) in received.chain(in_vain.iter().map(|receipt| (receipt.position, 1))) {
            *reach.entry(position).or_default() += u64::from(clients);
        }
        let broadcast_reach = self.load.profile.broadcast_reach();
        let entry = |commit: &Commit| {
            let is_broadcast = *reach.get(&commit.position)? > broadcast_reach;
            Some((commit.position, committed(history, backfill.as_ref(), commit, is_broadcast)))
        };
        let log: Vec<_> = history.commits.iter().filter_map(entry).collect();
        let ask = async |((worker, outcome), &drift): ((&mut Peer, &Outcome), &Drift)| {
            // The log and the positions are both sorted, so they are merged. A binary search for each of a
            // hundred million positions took a minute.
            let mut log = log.iter().peekable();
            let find = |(wanted, _): &(u64, u32)| {
                while log.next_if(|(position, _)| position < wanted).is_some() {}
                log.next_if(|(position, _)| position == wanted).copied()
            };
            let commits = outcome.positions.iter().filter_map(find).collect();
            let request = Request::Time(Timetable { start, drift, commits, failovers: failovers.clone() });
            anyhow::Ok((worker.host, worker.ask::<Timings>(&request).await?))
        };
        let mut answers =
            stream::iter(self.workers.iter_mut().zip(outcomes).zip(drifts)).map(ask).buffer_unordered(16);
        let (mut timings, mut late) = (Timings::default(), Late::default());
        while let Some((host, part)) = answers.try_next().await? {
            for ((second, node), deliveries) in &part.late {
                late.add(*second, usize::from(*node), host, deliveries);
            }
            timings.merge(&part);
        }
        drop(answers);
        let timetable =
            Timetable { start, drift: Drift::default(), commits: log, failovers: failovers.clone() };
        timings.merge(&Timings::new(in_vain, &timetable));
        Ok((timings, late))
    }
}

fn committed(
    history: &History,
    backfill: Option<&Backfill>,
    commit: &Commit,
    is_broadcast: bool,
) -> Committed {
    // The commit was sent between two samples of the walsender. The earlier is used, so that any doubt is
    // charged to the engine.
    let first_after = history.sent.partition_point(|(_, sent)| *sent <= commit.position);
    let sent_at =
        history.sent.get(first_after).map(|_| history.sent[first_after.saturating_sub(1)].0.max(commit.at));
    let bare_read_at = backfill.and_then(|backfill| backfill.read_at(commit));
    let class = match Storm::of(commit) {
        Some(_) => Class::Storm,
        None if is_broadcast => Class::Broadcast,
        None => Class::Ordinary,
    };
    let revokes =
        matches!(commit.changes[..], [Change::Set(Link::Member { .. } | Link::Shared { .. }, false), ..]);
    Committed { at: commit.at, sent_at, bare_read_at, class, revokes }
}
