//! One reader's unbroken stream, made from broadcasts where it can be and repaired where it cannot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use sv_log::{Batch, Checkpoint, Epoch, Mark};
use sv_ports::{LogError, LogEvent};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::chain::Shared;
use crate::format::{Assembler, Link, Part, Question, seal, unseal};
use crate::heard::{Arrival, Heard, News};
use crate::replay::{self, Replay, Stretch};
use crate::{Freshness, Network};

/// After this much silence, look whether the saved log has moved on.
const SILENCE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);
/// A paused leader never answers, and the saved log probably has what it would have said.
const LEADER_PATIENCE: Duration = Duration::from_millis(300);

/// Why a follower turns from the broadcasts to the slower ways of reading.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    /// It has not asked yet, or has met another epoch.
    Epoch,
    Gap,
    Silence,
}

enum Repair {
    Links(Vec<Link>),
    Replayed(Stretch),
    Start(Checkpoint),
    Nothing,
}

pub struct Follower {
    shared: Arc<Shared>,
    heard: watch::Receiver<Heard>,
    seen: u64,
    place: Option<(Epoch, Mark)>,
    repaired: VecDeque<Link>,
    /// Where the replay in progress goes on.
    replaying: Option<u64>,
    doubts_epoch: bool,
    /// Repairs in a row that came to nothing.
    failures: u32,
}

impl Follower {
    pub fn new(shared: Arc<Shared>, place: Option<(Epoch, Mark)>) -> Follower {
        let heard = shared.heard.subscribe();
        let repaired = VecDeque::new();
        Follower { shared, heard, seen: 0, place, repaired, replaying: None, doubts_epoch: true, failures: 0 }
    }

    pub async fn next(&mut self) -> LogEvent {
        loop {
            let arrival = match self.repaired.pop_front() {
                Some(link) => Arrival::new(link, None),
                None => match self.wait().await {
                    Ok(arrival) => arrival,
                    Err(Repair::Start(checkpoint)) => return self.start(checkpoint),
                    Err(Repair::Links(links)) => {
                        counter!("sharedview_log_repairs_total", "from" => "leader").increment(1);
                        self.repaired = links.into();
                        continue;
                    }
                    Err(Repair::Replayed(stretch)) => {
                        counter!("sharedview_log_repairs_total", "from" => "replay").increment(1);
                        (self.repaired, self.replaying) = (stretch.links.into(), Some(stretch.resume));
                        continue;
                    }
                    Err(Repair::Nothing) => continue,
                },
            };
            match arrival.batch() {
                Ok(batch) => {
                    if let Some(batch) = self.advance(batch) {
                        return LogEvent::Batch(batch);
                    }
                }
                Err(error) => {
                    tracing::error!(%error, "cannot read the log");
                    sleep(SILENCE).await;
                }
            }
        }
    }

    fn start(&mut self, checkpoint: Checkpoint) -> LogEvent {
        if self.place.is_some_and(|(epoch, _)| epoch == checkpoint.epoch) {
            tracing::warn!(position = %checkpoint.position, "missed more than the log keeps: starting afresh");
        }
        counter!("sharedview_log_starts_total").increment(1);
        self.place = Some((checkpoint.epoch, Mark::whole(checkpoint.position)));
        (self.seen, self.failures) = (0, 0);
        LogEvent::Start(checkpoint)
    }

    /// Drops overlap. This is the one check that every batch passes, however it came.
    fn advance(&mut self, batch: &Arc<Batch>) -> Option<Arc<Batch>> {
        let (epoch, mark) = self.place?;
        if batch.epoch != epoch || !(batch.from == mark || (batch.from < mark && mark < batch.to)) {
            return None;
        }
        self.place = Some((epoch, batch.to));
        self.failures = 0;
        Some(if batch.from == mark { batch.clone() } else { Arc::new(batch.after(mark)) })
    }

    /// The next broadcast that fits, or else whatever a repair finds.
    async fn wait(&mut self) -> Result<Arc<Arrival>, Repair> {
        let news = self.heard.borrow_and_update().news(&mut self.seen, self.place);
        self.doubts_epoch |= matches!(news, News::Stranger);
        let doubt = match news {
            News::Next(arrival) => {
                self.replaying = None;
                return Ok(arrival);
            }
            News::Gap => Doubt::Gap,
            _ if self.doubts_epoch => Doubt::Epoch,
            _ => Doubt::Silence,
        };
        let attempt = Attempt {
            shared: &self.shared,
            place: self.place,
            replaying: self.replaying.take(),
            failures: self.failures,
        };
        // The saved log may be slow to answer, and must not hold up a broadcast that fits.
        let repair = tokio::select! {
            biased;
            news = fresh_news(&mut self.heard, &mut self.seen, self.place, doubt), if doubt != Doubt::Gap => {
                self.doubts_epoch |= matches!(news, News::Stranger);
                self.failures = 0;
                return if let News::Next(arrival) = news { Ok(arrival) } else { Err(Repair::Nothing) };
            }
            repair = attempt.run(doubt) => repair,
        };
        self.doubts_epoch &= repair.is_err() || doubt == Doubt::Gap || self.place.is_none();
        self.failures = self.failures.saturating_add(1);
        Err(repair.unwrap_or_else(|error| {
            if self.failures % 32 == 8 {
                tracing::warn!(%error, "cannot replay the log");
            }
            Repair::Nothing
        }))
    }
}

async fn fresh_news(
    heard: &mut watch::Receiver<Heard>,
    seen: &mut u64,
    place: Option<(Epoch, Mark)>,
    doubt: Doubt,
) -> News {
    loop {
        heard.changed().await.expect("the follower keeps the sender alive");
        match heard.borrow_and_update().news(seen, place) {
            News::Nothing => {}
            News::Stranger if doubt == Doubt::Epoch => {}
            news => return news,
        }
    }
}

/// One try at finding what comes next. It changes nothing, so it can be abandoned.
struct Attempt<'a> {
    shared: &'a Shared,
    place: Option<(Epoch, Mark)>,
    replaying: Option<u64>,
    failures: u32,
}

impl Attempt<'_> {
    async fn run(&self, doubt: Doubt) -> Result<Repair, LogError> {
        let records = &*self.shared.records;
        if let (Some(sequence), Some(place)) = (self.replaying, self.place)
            && let Some(stretch) = replay::read_on(records, sequence, place, Freshness::Any).await?
        {
            return Ok(Repair::Replayed(stretch));
        }
        if doubt == Doubt::Silence {
            sleep(SILENCE).await;
        } else if self.failures > 0 {
            sleep(RETRY * self.failures.min(4)).await;
        }
        let Some(place) = self.place else { return self.start().await };
        if let Some(network) = self.shared.network.as_deref().filter(|_| doubt == Doubt::Gap)
            && let Some(links) = ask_leader(network, place).await
        {
            return Ok(Repair::Links(links));
        }
        // A replica can supply links, but only the authority can say that they are gone. Ask it now and
        // then anyway, in case the replica is stuck.
        if doubt != Doubt::Epoch && self.failures % 4 != 3 {
            match replay::after(records, place, Freshness::Any).await? {
                Replay::Found(stretch) => return Ok(Repair::Replayed(stretch)),
                Replay::NotYet => return Ok(Repair::Nothing),
                Replay::Lost => {}
            }
        }
        match replay::after(records, place, Freshness::Latest).await? {
            Replay::Found(stretch) => Ok(Repair::Replayed(stretch)),
            Replay::NotYet => Ok(Repair::Nothing),
            Replay::Lost => self.start().await,
        }
    }

    async fn start(&self) -> Result<Repair, LogError> {
        let records = &*self.shared.records;
        let (_, Some(summary)) = replay::end(records, Freshness::Latest).await? else {
            return Ok(Repair::Nothing);
        };
        // In the middle of a transaction that outgrew the log there is nowhere better to start yet.
        let start = Mark::whole(summary.tip.to.frontier());
        if self.place.is_some_and(|(epoch, mark)| epoch == summary.tip.epoch && start <= mark) {
            return Ok(Repair::Nothing);
        }
        Ok(replay::checkpoint(records, &summary).await?.map_or(Repair::Nothing, Repair::Start))
    }
}

async fn ask_leader(network: &dyn Network, (epoch, after): (Epoch, Mark)) -> Option<Vec<Link>> {
    let mut assembler = Assembler::default();
    for index in 0..u32::MAX {
        let asked = network.ask(seal(&Question { epoch, after, index }));
        let part = unseal::<Option<Part>>(&timeout(LEADER_PATIENCE, asked).await.ok()??).ok()??;
        let links = assembler.push(&part);
        if part.last {
            return links;
        }
    }
    None
}
