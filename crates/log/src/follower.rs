//! One reader's unbroken stream, made from broadcasts where it can be and repaired where it cannot.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::counter;
use sv_model::{Batch, Catalog, Checkpoint, Epoch, Lineage, Mark};
use sv_ports::{Anchor, LogError, LogEvent, Outage, ResumePoint, watch};
use tokio::time::{sleep, timeout};

use crate::batch_log::LogContext;
use crate::format::{Assembler, Envelope, RepairReply, RepairRequest, seal, unseal};
use crate::heard::{Arrival, BroadcastLookup, RecentBroadcasts};
use crate::overrun::{self, Overrun};
use crate::repairer::ROUND;
use crate::repairs::Repairs;
use crate::replay::{self, Replay, ReplayedRun};
use crate::{Freshness, Network};

/// After this much silence, look whether the saved log has moved on.
const SILENCE: Duration = Duration::from_secs(1);
/// The pause after a batch that cannot be used.
const PAUSE_WHEN_STUCK: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(50);
/// The leader is asked this long before the saved log, since a paused one never answers.
const HEAD_START: Duration = Duration::from_millis(300);
const LEADER_PATIENCE: Duration = Duration::from_secs(1);

/// Why a follower turns from the broadcasts to the slower ways of reading.
#[derive(Clone, Copy, PartialEq)]
enum RepairReason {
    /// It has not asked yet, or has met another epoch.
    Epoch,
    Gap,
    Silence,
}

enum Continuation {
    Arrival(Arc<Arrival>),
    /// From the leader.
    Envelopes(Vec<Envelope>),
    Replayed(ReplayedRun),
    Start(Checkpoint),
    Nothing,
}

pub struct Follower {
    shared: Arc<LogContext>,
    heard: watch::Receiver<RecentBroadcasts>,
    seen: u64,
    /// Tells [`RecentBroadcasts`] what to keep.
    reported: Arc<AtomicU64>,
    place: Option<(Epoch, Mark)>,
    lineage: Arc<Lineage>,
    /// The last one that the reader was given.
    catalog: Arc<Catalog>,
    /// Set while the reader has yet to be told of `lineage`.
    overrun: Option<Overrun>,
    /// The last transaction at or before the place, once it is known.
    last: Option<Anchor>,
    repaired: VecDeque<Envelope>,
    /// Where the replay in progress goes on.
    replaying: Option<u64>,
    must_check_epoch: bool,
    /// Repairs in a row that came to nothing.
    failures: u32,
}

impl Follower {
    pub fn new(shared: Arc<LogContext>, from: Option<ResumePoint>) -> Follower {
        let reported = Arc::new(AtomicU64::new(u64::MAX));
        // A single process replays from its own disk, which is cheaper than keeping a huge transaction in memory.
        if shared.network.is_some() {
            shared.heard.send_modify(|heard| heard.add_reader(&reported));
        }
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
                Some(envelope) => Continuation::Arrival(Arrival::new(envelope, None)),
                None => self.find().await,
            };
            match found {
                Continuation::Arrival(arrival) => match self.advance(&arrival).await {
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
                Continuation::Start(checkpoint) => return self.start(checkpoint),
                Continuation::Envelopes(envelopes) => {
                    counter!("sharedview_log_repairs_total", "from" => "leader").increment(1);
                    self.repaired = envelopes.into();
                }
                Continuation::Replayed(stretch) => {
                    counter!("sharedview_log_repairs_total", "from" => "replay").increment(1);
                    (self.repaired, self.replaying) = (stretch.envelopes.into(), Some(stretch.resume));
                }
                Continuation::Nothing => {}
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

    /// Drops overlap. These are the checks that every batch passes, however it came.
    async fn advance(&mut self, arrival: &Arrival) -> Result<Option<Arc<Batch>>, String> {
        let envelope = &arrival.envelope;
        let fits = |(epoch, mark): &(Epoch, Mark)| {
            envelope.tip.epoch == *epoch && (envelope.from == *mark || envelope.continues(*mark))
        };
        let Some((epoch, mark)) = self.place.filter(fits) else { return Ok(None) };
        let batch = arrival.batch().as_ref().map_err(|error| error.to_string())?;
        // A leader proves the source against all that it knows was broadcast. This reader may have heard
        // more from the last one, which a restored source no longer has.
        let behind = batch.transactions.iter().take_while(|it| it.position <= mark.position).last();
        let previous = behind.map(Anchor::of).or(envelope.previous);
        let agrees = self.last.zip(previous).map(|(last, previous)| last == previous);
        self.lineage = match (self.lineage_after(mark, envelope, batch), agrees) {
            (Some(lineage), None | Some(true)) => lineage,
            (None, Some(true)) if !self.lineage.knows(envelope.incarnation) => {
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

    /// `None` if the envelope and this reader are on two branches. It needs no memory of the last transaction,
    /// which a reader lacks when it starts from its disk.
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

    /// While this epoch is being broadcast there is no need to ask about it. A newer one will be heard again.
    fn note_lookup(&mut self, lookup: &BroadcastLookup) {
        match lookup {
            BroadcastLookup::Next(_) => self.must_check_epoch = false,
            BroadcastLookup::OtherEpoch => self.must_check_epoch = true,
            BroadcastLookup::Fork => self.report_fork(),
            BroadcastLookup::Gap | BroadcastLookup::Nothing => {}
        }
    }

    /// The next broadcast that fits, or else whatever a repair finds.
    async fn find(&mut self) -> Continuation {
        let lookup = self.heard.borrow_and_update().lookup(&mut self.seen, self.place, &self.lineage);
        self.reported.store(self.seen, Ordering::Relaxed);
        self.note_lookup(&lookup);
        let reason = match lookup {
            BroadcastLookup::Next(arrival) => {
                self.replaying = None;
                return Continuation::Arrival(arrival);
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
        // The saved log may be slow to answer, and must not hold up a broadcast that fits.
        let repair = tokio::select! {
            biased;
            lookup = next_broadcast(&mut self.heard, &mut self.seen, self.place, &self.lineage, reason), if reason != RepairReason::Gap => {
                self.note_lookup(&lookup);
                self.failures = 0;
                return if let BroadcastLookup::Next(arrival) = lookup { Continuation::Arrival(arrival) } else { Continuation::Nothing };
            }
            envelope = self.shared.heard.until(repeated), if reason == RepairReason::Gap => {
                return Continuation::Arrival(Arrival::new(envelope, None));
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
            Continuation::Nothing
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

/// One try at finding what comes next. It changes nothing, so it can be abandoned.
struct RepairAttempt<'a> {
    shared: &'a LogContext,
    place: Option<(Epoch, Mark)>,
    replaying: Option<u64>,
    failures: u32,
}

impl RepairAttempt<'_> {
    async fn run(&self, reason: RepairReason) -> Result<Continuation, LogError> {
        let records = &*self.shared.records;
        if let (Some(sequence), Some(place)) = (self.replaying, self.place)
            && let Some(stretch) = replay::read_on(records, sequence, place, Freshness::Any).await?
        {
            return Ok(Continuation::Replayed(stretch));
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
        // One that keeps missing the broadcast turns to the saved log.
        let is_of_use = |found: &Continuation| self.failures < 2 || !matches!(found, Continuation::Nothing);
        let mut leader = pin!(async { ask_leader(network, place).await.filter(is_of_use) });
        match timeout(HEAD_START, &mut leader).await {
            Ok(Some(found)) => return Ok(found),
            Ok(None) => return self.replay(place, reason).await,
            Err(_) => {}
        }
        // On a crowded envelope the answer may still come, and the saved log may have no leader to read it from.
        let mut replay = pin!(self.replay(place, reason));
        tokio::select! {
            biased;
            found = &mut leader => match found {
                Some(found) => Ok(found),
                None => replay.await,
            },
            replayed = &mut replay => match replayed {
                Ok(Continuation::Nothing) | Err(_) => leader.await.map_or(replayed, Ok),
                found => found,
            },
        }
    }

    async fn replay(&self, place: (Epoch, Mark), reason: RepairReason) -> Result<Continuation, LogError> {
        let records = &*self.shared.records;
        // A replica can supply envelopes, but only the authority can say that they are gone. Ask it now and
        // then anyway, in case the replica is stuck.
        if reason != RepairReason::Epoch && self.failures % 4 != 3 {
            match replay::after(records, place, Freshness::Any).await? {
                Replay::Found(stretch) => return Ok(Continuation::Replayed(stretch)),
                Replay::NotYet => return Ok(Continuation::Nothing),
                Replay::Lost => {}
            }
        }
        match replay::after(records, place, Freshness::Latest).await? {
            Replay::Found(stretch) => Ok(Continuation::Replayed(stretch)),
            Replay::NotYet => Ok(Continuation::Nothing),
            Replay::Lost => self.start().await,
        }
    }

    async fn start(&self) -> Result<Continuation, LogError> {
        let records = &*self.shared.records;
        let (last, Some(mut summary)) = replay::end(records, Freshness::Latest).await? else {
            return Ok(Continuation::Nothing);
        };
        // A store node that was away when the epoch changed still owes its shards a copy of the history.
        if self.place.is_some_and(|(epoch, _)| epoch != summary.tip.epoch) {
            summary = replay::opening(records, summary.tip.epoch, last).await?.unwrap_or(summary);
        }
        // In the middle of a transaction that outgrew the log there is nowhere better to start yet.
        let start = Mark::whole(summary.tip.to.frontier());
        if self.place.is_some_and(|(epoch, mark)| epoch == summary.tip.epoch && start <= mark) {
            return Ok(Continuation::Nothing);
        }
        let lost =
            || Outage::Log("the saved log has lost its catalog, which the leader will write again".into());
        Ok(Continuation::Start(replay::checkpoint(records, &summary).await?.ok_or_else(lost)?))
    }
}

async fn ask_leader(network: &dyn Network, (epoch, after): (Epoch, Mark)) -> Option<Continuation> {
    let mut assembler = Assembler::default();
    for index in 0..u32::MAX {
        let asked = network.ask(seal(&RepairRequest { epoch, after, index }));
        let part = match unseal(&timeout(LEADER_PATIENCE, asked).await.ok()??).ok()? {
            RepairReply::Part(part) => part,
            RepairReply::Lacking => return None,
            RepairReply::Broadcast => {
                // The broadcast ends this wait, unless it is lost.
                sleep(ROUND).await;
                return Some(Continuation::Nothing);
            }
        };
        let envelopes = assembler.push(&part).ok()?;
        if part.last {
            return envelopes.map(Continuation::Envelopes);
        }
    }
    None
}
