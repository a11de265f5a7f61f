//! Gives one reader the log without gaps or overlap.
//!
//! Nearly every batch comes from a broadcast. When the next one is missing, the follower asks the leader for it, or
//! else replays the saved log. If that no longer reaches back far enough, or is in another epoch, the reader is told
//! to start afresh from a checkpoint. Every batch passes the same checks, however it came: see [`Follower::advance`].

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::counter;
use sv_model::{Batch, Catalog, Checkpoint, Epoch, Lineage, Mark, planted};
use sv_ports::{Anchor, LogError, LogEvent, Outage, ResumePoint, watch};
use tokio::time::{sleep, timeout};

use crate::batch_log::LogContext;
use crate::format::{Assembler, Envelope, RepairReply, RepairRequest, seal, unseal};
use crate::heard::{Arrival, BroadcastLookup, RecentBroadcasts};
use crate::overrun::{self, Overrun};
use crate::repairer::ROUND;
use crate::repairs::Repairs;
use crate::replay::{self, Replay, ReplayedRun};
use crate::vetting::{lost_catalog, vet};
use crate::{Freshness, Network, holes};

/// After this long without a broadcast, the follower checks whether the saved log has moved on.
const SILENCE: Duration = Duration::from_secs(1);
/// The pause after a batch that cannot be decoded, or that contradicts what the reader has had.
const PAUSE_WHEN_STUCK: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(50);
/// The leader gets this long to answer before the saved log is read as well. A paused leader never answers.
const HEAD_START: Duration = Duration::from_millis(300);
const LEADER_PATIENCE: Duration = Duration::from_secs(1);

/// Why a follower needs more than the broadcasts.
#[derive(Clone, Copy, PartialEq)]
enum RepairReason {
    /// It has not yet confirmed that its epoch is the current one, or it has received a broadcast of another.
    Epoch,
    Gap,
    Silence,
}

enum NextBatches {
    Arrival(Arc<Arrival>),
    /// The leader sent these in reply to a request.
    Envelopes(Vec<Envelope>),
    Replayed(ReplayedRun),
    Start(Checkpoint),
    Nothing,
}

pub struct Follower {
    shared: Arc<LogContext>,
    heard: watch::Receiver<RecentBroadcasts>,
    seen: u64,
    /// A copy of `seen`, the number of broadcasts that this follower has passed. It tells [`RecentBroadcasts`] which
    /// to keep.
    reported: Arc<AtomicU64>,
    place: Option<(Epoch, Mark)>,
    lineage: Arc<Lineage>,
    /// The last catalog that the reader was given.
    catalog: Arc<Catalog>,
    /// It is set from when `lineage` changes without a catalog until the reader has been told.
    overrun: Option<Overrun>,
    /// The last transaction at or before the reader's mark, once that is known.
    last: Option<Anchor>,
    repaired: VecDeque<Envelope>,
    /// The sequence number at which the replay in progress continues.
    replaying: Option<u64>,
    must_check_epoch: bool,
    /// How many attempts at repair in a row have found nothing.
    failures: u32,
}

impl Follower {
    pub fn new(shared: Arc<LogContext>, from: Option<ResumePoint>) -> Follower {
        let reported = Arc::new(AtomicU64::new(u64::MAX));
        shared.heard.send_modify(|heard| heard.add_reader(&reported));
        let heard = shared.heard.subscribe();
        let repaired = VecDeque::new();
        let place = from.as_ref().map(|from| (from.epoch, from.mark));
        let (catalog, last) = from.map(|from| (from.catalog, from.last)).unwrap_or_default();
        Follower {
            shared,
            heard,
            seen: 0,
            reported,
            place,
            lineage: catalog.lineage.clone(),
            catalog,
            overrun: None,
            last,
            repaired,
            replaying: None,
            must_check_epoch: true,
            failures: 0,
        }
    }

    pub async fn next(&mut self) -> LogEvent {
        loop {
            let found = match self.repaired.pop_front() {
                Some(envelope) => NextBatches::Arrival(Arrival::new(envelope, None)),
                None => self.find().await,
            };
            match found {
                NextBatches::Arrival(arrival) => match self.advance(&arrival).await {
                    Ok(Some(batch)) => return LogEvent::Batch(batch),
                    Ok(None) => {}
                    Err(reason) => {
                        tracing::error!(reason, "cannot follow the log");
                        self.shared.report_outage(Outage::Log(format!("cannot follow the log: {reason}")));
                        self.repaired.clear();
                        self.shared.heard.send_modify(|heard| heard.repairs = Repairs::default());
                        sleep(PAUSE_WHEN_STUCK).await;
                    }
                },
                NextBatches::Start(checkpoint) => return self.start(checkpoint),
                NextBatches::Envelopes(envelopes) => {
                    counter!("sharedview_log_repairs_total", "from" => "leader").increment(1);
                    self.repaired = envelopes.into();
                }
                NextBatches::Replayed(stretch) => {
                    counter!("sharedview_log_repairs_total", "from" => "replay").increment(1);
                    (self.repaired, self.replaying) = (stretch.envelopes.into(), Some(stretch.resume));
                }
                NextBatches::Nothing => {}
            }
        }
    }

    fn start(&mut self, checkpoint: Checkpoint) -> LogEvent {
        if self.place.is_some_and(|(epoch, _)| epoch == checkpoint.epoch) {
            tracing::warn!(position = %checkpoint.position, "missed more than the log keeps: starting afresh");
        }
        counter!("sharedview_log_starts_total").increment(1);
        self.place = Some((checkpoint.epoch, Mark::whole(checkpoint.position)));
        (self.seen, self.failures, self.last) = (0, 0, None);
        (self.lineage, self.catalog, self.overrun) =
            (checkpoint.catalog.lineage.clone(), checkpoint.catalog.clone(), None);
        LogEvent::Start(checkpoint)
    }

    /// Checks that a batch continues the reader's history, and returns the part of it that the reader has not had.
    async fn advance(&mut self, arrival: &Arrival) -> Result<Option<Arc<Batch>>, String> {
        let envelope = &arrival.envelope;
        let fits = |(epoch, mark): &(Epoch, Mark)| {
            envelope.tip.epoch == *epoch && (envelope.from == *mark || envelope.continues(*mark))
        };
        let Some((epoch, mark)) = self.place.filter(fits) else { return Ok(None) };
        let batch = arrival.batch().as_ref().map_err(|error| error.to_string())?;
        // A new leader verifies the source against every broadcast that it knows of. But this reader may have
        // received more from the old leader, and a restore may have undone that. So the reader's last transaction
        // must also be the last one before its mark in the new leader's stream.
        let previous = envelope.last_at(batch, mark);
        let agrees = self.last.zip(previous).map(|(last, previous)| last == previous);
        self.lineage = match (self.lineage_after(mark, envelope, batch), agrees) {
            (Some(lineage), None | Some(true)) => lineage,
            (None, _)
                if (agrees == Some(true) || planted!("overrun-unproven"))
                    && !self.lineage.knows(envelope.incarnation) =>
            {
                let Some(lineage) = overrun::lineage_of(envelope, batch, &*self.shared.records).await else {
                    sleep(RETRY).await;
                    return Ok(None);
                };
                counter!("sharedview_log_overruns_total").increment(1);
                self.overrun.get_or_insert(Overrun { delivered: mark });
                lineage
            }
            _ => {
                self.report_fork();
                return Err("the source's history has changed, so the epoch must end".into());
            }
        };
        self.last = batch.transactions.last().map(Anchor::of).or(previous).or(self.last);
        (self.place, self.failures) = (Some((epoch, batch.to)), 0);
        *self.shared.followed.lock() = envelope.server.map(|server| (epoch, server));
        let batch = if batch.from == mark { batch.clone() } else { Arc::new(batch.after(mark)) };
        let batch = match self.overrun.take() {
            None => batch,
            Some(overrun) => {
                let catalog = Catalog { lineage: self.lineage.clone(), ..Catalog::clone(&self.catalog) };
                let (batch, overrun) = overrun.announce(Batch::clone(&batch), catalog);
                self.overrun = overrun;
                if batch.from == batch.to {
                    return Ok(None);
                }
                Arc::new(batch)
            }
        };
        if let Some(catalog) = batch.transactions.iter().rev().find_map(|it| it.catalog.as_ref()) {
            self.catalog = catalog.clone();
        }
        Ok(Some(batch))
    }

    /// The reader's lineage after this batch, or `None` if the batch is of a history that does not include the
    /// reader's. This check works without the last transaction, which a reader may not know when it starts from its
    /// disk.
    fn lineage_after(&self, mark: Mark, envelope: &Envelope, batch: &Batch) -> Option<Arc<Lineage>> {
        if self.lineage.includes(envelope.incarnation, envelope.tip.to.position) {
            return Some(self.lineage.clone());
        }
        let catalog = batch.transactions.iter().rev().find_map(|it| it.catalog.as_ref())?;
        catalog.lineage.includes(self.lineage.current(), mark.position).then(|| catalog.lineage.clone())
    }

    fn report_fork(&mut self) {
        self.place.into_iter().for_each(|(epoch, _)| self.shared.report_fork(epoch));
        self.must_check_epoch = true;
    }

    /// While the reader's epoch is being broadcast, there is no need to ask whether it is current. If a newer epoch
    /// has begun, its next broadcast will raise the question again.
    fn note_lookup(&mut self, lookup: &BroadcastLookup) {
        match lookup {
            BroadcastLookup::Next(_) => self.must_check_epoch = false,
            BroadcastLookup::OtherEpoch => self.must_check_epoch = true,
            BroadcastLookup::Fork => self.report_fork(),
            BroadcastLookup::Gap | BroadcastLookup::Nothing => {}
        }
    }

    /// Waits for the next broadcast that continues the reader's stream, or for an attempt at repair to end.
    async fn find(&mut self) -> NextBatches {
        let lookup = self.heard.borrow_and_update().lookup(&mut self.seen, self.place, &self.lineage);
        self.reported.store(self.seen, Ordering::Relaxed);
        self.note_lookup(&lookup);
        let reason = match lookup {
            BroadcastLookup::Next(arrival) => {
                self.replaying = None;
                return NextBatches::Arrival(arrival);
            }
            BroadcastLookup::Gap => RepairReason::Gap,
            _ if self.must_check_epoch => RepairReason::Epoch,
            _ => RepairReason::Silence,
        };
        let attempt = RepairAttempt {
            shared: &self.shared,
            place: self.place,
            replaying: self.replaying.take(),
            failures: self.failures,
        };
        let repeated = |heard: &RecentBroadcasts| heard.repairs.after(self.place?);
        // The saved log may be slow to answer, and must not delay a broadcast that the reader can use.
        let repair = tokio::select! {
            biased;
            lookup = next_broadcast(&mut self.heard, &mut self.seen, self.place, &self.lineage, reason), if reason != RepairReason::Gap => {
                self.note_lookup(&lookup);
                self.failures = 0;
                return if let BroadcastLookup::Next(arrival) = lookup { NextBatches::Arrival(arrival) } else { NextBatches::Nothing };
            }
            envelope = self.shared.heard.until(repeated), if reason == RepairReason::Gap => {
                return NextBatches::Arrival(Arrival::new(envelope, None));
            }
            repair = attempt.run(reason) => repair,
        };
        self.must_check_epoch &= repair.is_err() || reason == RepairReason::Gap || self.place.is_none();
        self.failures = self.failures.saturating_add(1);
        repair.unwrap_or_else(|error| {
            if self.failures % 32 == 8 {
                tracing::warn!(%error, "cannot replay the log");
            }
            self.shared.report_outage(Outage::Log(error.to_string()));
            NextBatches::Nothing
        })
    }
}

async fn next_broadcast(
    heard: &mut watch::Receiver<RecentBroadcasts>,
    seen: &mut u64,
    place: Option<(Epoch, Mark)>,
    lineage: &Lineage,
    reason: RepairReason,
) -> BroadcastLookup {
    loop {
        heard.changed().await.expect("the follower keeps the sender alive");
        match heard.borrow_and_update().lookup(seen, place, lineage) {
            BroadcastLookup::Nothing => {}
            BroadcastLookup::OtherEpoch if reason == RepairReason::Epoch => {}
            lookup => return lookup,
        }
    }
}

/// One attempt to find the next batches without a broadcast. It changes no state, so it can be abandoned at any
/// point.
struct RepairAttempt<'a> {
    shared: &'a LogContext,
    place: Option<(Epoch, Mark)>,
    replaying: Option<u64>,
    failures: u32,
}

impl RepairAttempt<'_> {
    async fn run(&self, reason: RepairReason) -> Result<NextBatches, LogError> {
        let records = &*self.shared.records;
        if let (Some(sequence), Some(place)) = (self.replaying, self.place)
            && let Some(stretch) = replay::read_on(records, sequence, place, Freshness::Any).await?
            && let Replay::Found(stretch) = vet(self.shared, Replay::Found(stretch)).await?
        {
            return Ok(NextBatches::Replayed(stretch));
        }
        if reason == RepairReason::Silence {
            sleep(SILENCE).await;
        } else if self.failures > 0 {
            sleep(RETRY * self.failures.min(4)).await;
        }
        let Some(place) = self.place else { return self.start().await };
        let Some(network) = self.shared.network.as_deref().filter(|_| reason == RepairReason::Gap) else {
            return self.replay(place, reason).await;
        };
        // If the leader keeps promising a broadcast that does not arrive, the follower turns to the saved log.
        let is_of_use = |found: &NextBatches| self.failures < 2 || !matches!(found, NextBatches::Nothing);
        let mut leader = pin!(async { ask_leader(network, place).await.filter(is_of_use) });
        match timeout(HEAD_START, &mut leader).await {
            Ok(Some(found)) => return Ok(found),
            Ok(None) => return self.replay(place, reason).await,
            Err(_) => {}
        }
        // Both are now awaited. On a congested network the leader's answer may still come, and during an election in
        // NATS the saved log may not answer at all.
        let mut replay = pin!(self.replay(place, reason));
        tokio::select! {
            biased;
            found = &mut leader => match found {
                Some(found) => Ok(found),
                None => replay.await,
            },
            replayed = &mut replay => match replayed {
                Ok(NextBatches::Nothing) | Err(_) => leader.await.map_or(replayed, Ok),
                found => found,
            },
        }
    }

    async fn replay(&self, place: (Epoch, Mark), reason: RepairReason) -> Result<NextBatches, LogError> {
        let records = &*self.shared.records;
        // Any replica can supply batches, but only the stream's leader can say that they are gone. Every fourth
        // attempt goes straight to it, in case the replica is stuck.
        if reason != RepairReason::Epoch && self.failures % 4 != 3 {
            match vet(self.shared, replay::after(records, place, Freshness::Any).await?).await? {
                Replay::Found(stretch) => return Ok(NextBatches::Replayed(stretch)),
                Replay::NotYet => return Ok(NextBatches::Nothing),
                Replay::Lost => {}
            }
        }
        match holes::search(self.shared, place).await? {
            Replay::Found(stretch) => Ok(NextBatches::Replayed(stretch)),
            Replay::NotYet => Ok(NextBatches::Nothing),
            Replay::Lost => self.start().await,
        }
    }

    async fn start(&self) -> Result<NextBatches, LogError> {
        let records = &*self.shared.records;
        let (last, Some(mut summary)) = replay::end(records, Freshness::Latest).await? else {
            return Ok(NextBatches::Nothing);
        };
        // A reader that was away when the epoch changed starts from the new epoch's beginning, because a store node
        // needs all of its history.
        if self.place.is_some_and(|(epoch, _)| epoch != summary.tip.epoch) {
            summary = replay::opening(records, summary.tip.epoch, last).await?.unwrap_or(summary);
        }
        // If the reader is inside a transaction that is larger than the saved log, there is no later checkpoint yet.
        let start = Mark::whole(summary.tip.to.frontier());
        if self.place.is_some_and(|(epoch, mark)| epoch == summary.tip.epoch && start <= mark) {
            return Ok(NextBatches::Nothing);
        }
        Ok(NextBatches::Start(replay::checkpoint(records, &summary).await?.ok_or_else(lost_catalog)?))
    }
}

async fn ask_leader(network: &dyn Network, (epoch, after): (Epoch, Mark)) -> Option<NextBatches> {
    let mut assembler = Assembler::default();
    for index in 0..u32::MAX {
        let asked = network.ask(seal(&RepairRequest { epoch, after, index }));
        let part = match unseal(&timeout(LEADER_PATIENCE, asked).await.ok()??).ok()? {
            RepairReply::Part(part) => part,
            RepairReply::Lacking => return None,
            RepairReply::Broadcast => {
                // The caller abandons this wait when the broadcast arrives. It runs out only if that is lost.
                sleep(ROUND).await;
                return Some(NextBatches::Nothing);
            }
        };
        let envelopes = assembler.push(&part).ok()?;
        if part.last {
            return envelopes.map(NextBatches::Envelopes);
        }
    }
    None
}
