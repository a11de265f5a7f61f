//! The latest broadcasts that a process has received. All its followers share them, so each batch is decoded at most
//! once.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use sv_model::{Batch, DecodeError, Epoch, Lineage, Mark, planted};
use tokio::time::Instant;

use crate::format::{Envelope, Tip};
use crate::repairs::Repairs;

/// This is about two seconds of broadcasts at full load.
const MAX_BYTES: usize = 32 << 20;
const MAX_ARRIVALS: usize = 4096;
/// The bounds are this many times higher while a follower has yet to read the oldest broadcast. That follower then
/// has only its original gap to repair. Otherwise it would have to chase the saved log, and a hundred followers that
/// do so at once never catch up.
const WHILE_UNREAD: usize = 16;
/// In a single process the higher bounds hold only while the oldest broadcast is younger than this. Wide values fill
/// the usual ones in 50 ms, and a follower that turned to the saved log after so short a stall might never catch up.
const UNREAD_MAX_AGE_ALONE: Duration = Duration::from_secs(1);
/// An empty batch shows that the source is alive, but only for this long.
const HEARTBEAT_MAX_AGE: Duration = Duration::from_secs(1);
/// A broadcast, or the last record, shows which history the log is in for this long, which is too short for a restore.
pub const VOUCHING_MAX_AGE: Duration = Duration::from_secs(5);

pub struct Arrival {
    pub envelope: Envelope,
    at: Instant,
    batch: OnceLock<Result<Arc<Batch>, DecodeError>>,
}

impl Arrival {
    /// `batch` is given in the publisher's own process, which need not decode it.
    pub fn new(envelope: Envelope, batch: Option<Arc<Batch>>) -> Arc<Arrival> {
        let batch = batch.map_or_else(OnceLock::new, |batch| Ok(batch).into());
        Arc::new(Arrival { envelope, at: Instant::now(), batch })
    }

    pub fn batch(&self) -> &Result<Arc<Batch>, DecodeError> {
        self.batch.get_or_init(|| self.envelope.decode().map(Arc::new))
    }

    fn bytes(&self) -> usize {
        self.envelope.bytes() + self.envelope.decoded_bytes as usize
    }
}

/// What a follower finds when it looks through the broadcasts.
pub enum BroadcastLookup {
    Next(Arc<Arrival>),
    /// The broadcasts continue after a batch that the follower lacks.
    Gap,
    /// Another epoch is being broadcast, either by a new leader or by an old one that has woken up.
    OtherEpoch,
    /// The source's log ends before the follower's mark, in an incarnation that the follower does not know. A restore
    /// has therefore undone something that the follower has had.
    Fork,
    Nothing,
}

#[derive(Default)]
pub struct RecentBroadcasts {
    arrivals: VecDeque<Arc<Arrival>>,
    /// How many arrivals have been dropped from the front.
    dropped: u64,
    bytes: usize,
    /// How many arrivals each follower has seen.
    readers: Vec<Weak<AtomicU64>>,
    /// Whether this is a single process, whose saved log is on its own disk.
    is_alone: bool,
    /// The furthest tip of each of the last few epochs, with the newest epoch last.
    tips: VecDeque<Tip>,
    /// The last epoch in which some reader found two different histories.
    pub forked: Option<Epoch>,
    /// The epoch whose broadcasts this ingester had received before it was restarted.
    pub remembered: Option<Epoch>,
    pub repairs: Repairs,
}

impl RecentBroadcasts {
    pub fn new(is_alone: bool) -> RecentBroadcasts {
        RecentBroadcasts { is_alone, ..RecentBroadcasts::default() }
    }

    pub fn add_reader(&mut self, seen: &Arc<AtomicU64>) {
        self.readers.retain(|reader| reader.strong_count() > 0);
        self.readers.push(Arc::downgrade(seen));
    }

    /// Whether the higher bounds may hold. A single process replays a huge transaction from its disk, which is cheaper
    /// than keeping it in memory.
    fn waits_for_readers(&self, next: &Envelope) -> bool {
        let is_inside_transaction = next.from.position == next.tip.to.position && !next.tip.to.is_whole();
        let is_recent = |oldest: &Arc<Arrival>| oldest.at.elapsed() < UNREAD_MAX_AGE_ALONE;
        !self.is_alone || !is_inside_transaction && self.arrivals.front().is_some_and(is_recent)
    }

    fn has_room(&self, next: &Arrival) -> bool {
        let mut readers = self.readers.iter().filter_map(Weak::upgrade);
        let oldest_is_unread = readers.any(|seen| seen.load(Ordering::Relaxed) <= self.dropped);
        let times = if oldest_is_unread && self.waits_for_readers(&next.envelope) { WHILE_UNREAD } else { 1 };
        self.arrivals.len() < MAX_ARRIVALS * times && self.bytes + next.bytes() <= MAX_BYTES * times
    }

    pub fn push(&mut self, arrival: Arc<Arrival>) {
        self.note(arrival.envelope.tip);
        self.repairs.expire();
        while !self.has_room(&arrival) {
            let Some(oldest) = self.arrivals.pop_front() else { break };
            self.bytes -= oldest.bytes();
            self.dropped += 1;
        }
        self.bytes += arrival.bytes();
        self.arrivals.push_back(arrival);
    }

    pub fn note(&mut self, tip: Tip) {
        match self.tips.iter_mut().find(|known| known.epoch == tip.epoch) {
            Some(known) => *known = known.merge(tip),
            None => self.tips.push_back(tip),
        }
        if self.tips.len() > 8 {
            self.tips.pop_front();
        }
    }

    pub fn tip(&self, epoch: Epoch) -> Option<Tip> {
        self.tips.iter().find(|tip| tip.epoch == epoch).copied()
    }

    pub fn latest(&self) -> Option<Tip> {
        self.arrivals.back().map(|arrival| arrival.envelope.tip)
    }

    pub fn has_heard(&self, epoch: Epoch) -> bool {
        self.remembered == Some(epoch)
            || self.arrivals.iter().any(|arrival| arrival.envelope.tip.epoch == epoch)
    }

    /// Whether the envelope leads up to a broadcast that has just arrived, in the same incarnation.
    pub fn vouches_for(&self, envelope: &Envelope) -> bool {
        self.arrivals.back().filter(|latest| latest.at.elapsed() < VOUCHING_MAX_AGE).is_some_and(|latest| {
            let Envelope { tip, incarnation, .. } = latest.envelope;
            (tip.epoch, incarnation) == (envelope.tip.epoch, envelope.incarnation)
                && envelope.tip.to <= tip.to
        })
    }

    pub fn count(&self) -> u64 {
        self.dropped + self.arrivals.len() as u64
    }

    pub fn highest_epoch_number(&self) -> u32 {
        self.tips.iter().map(|tip| tip.epoch.number).max().unwrap_or(0)
    }

    /// Looks through the arrivals after the first `seen`, and advances `seen` past those that the follower will not
    /// need again.
    pub fn lookup(&self, seen: &mut u64, place: Option<(Epoch, Mark)>, lineage: &Lineage) -> BroadcastLookup {
        *seen = self.dropped.max(*seen);
        let mut lookup = BroadcastLookup::Nothing;
        for arrival in self.arrivals.range((*seen - self.dropped) as usize..) {
            let envelope = &arrival.envelope;
            let mark = place.filter(|(epoch, _)| *epoch == envelope.tip.epoch).map(|(_, mark)| mark);
            if mark.is_some_and(|mark| envelope.from > mark)
                && (!planted!("gap-accepted") || envelope.from == envelope.tip.to)
            {
                return BroadcastLookup::Gap;
            }
            *seen += 1;
            // An earlier leader may have broadcast this from beyond the end of its incarnation. The next leader sends
            // that range again.
            let is_superseded = lineage.knows(envelope.incarnation)
                && !lineage.includes(envelope.incarnation, envelope.tip.to.position);
            match mark {
                None => lookup = BroadcastLookup::OtherEpoch,
                Some(_) if is_superseded => {}
                Some(mark) if envelope.continues(mark) => return BroadcastLookup::Next(arrival.clone()),
                Some(mark) if envelope.from == mark && arrival.at.elapsed() < HEARTBEAT_MAX_AGE => {
                    return BroadcastLookup::Next(arrival.clone());
                }
                Some(mark)
                    if !lineage.knows(envelope.incarnation) && envelope.source_head < mark.position =>
                {
                    return BroadcastLookup::Fork;
                }
                Some(_) => {}
            }
        }
        lookup
    }
}

#[cfg(test)]
mod tests {
    use sv_model::{Incarnation, Position};
    use sv_ports::Anchor;

    use super::*;

    #[test]
    fn a_broadcast_from_past_the_end_of_its_incarnation_is_passed_over() {
        let (epoch, old, new) = (Epoch::default(), Incarnation::default(), Incarnation(1));
        let [from, to] = [20, 30].map(|position| Mark::whole(Position(position)));
        let batch = Batch { epoch, from, to, transactions: Vec::new() };
        let anchor = Anchor { position: Position(15), xid: 1, committed_at: 0 };
        let mut heard = RecentBroadcasts::default();
        for incarnation in [old, new] {
            heard.push(Arrival::new(
                Envelope::new(&batch, Some(anchor), anchor, incarnation, to.position, Default::default()),
                None,
            ));
        }
        let lineage = Lineage::default().followed_by(Position(10), new);
        let lookup = heard.lookup(&mut 0, Some((epoch, from)), &lineage);
        assert!(matches!(lookup, BroadcastLookup::Next(next) if next.envelope.incarnation == new));
    }

    /// Broadcasts 100 batches of 8 MiB that end at these marks, past a reader that reads none. Returns the MiB kept.
    fn kept_mebibytes(heard: &mut RecentBroadcasts, end: impl Fn(u32) -> Mark) -> usize {
        let (epoch, anchor) = (Epoch::default(), Anchor { position: Position(1), xid: 1, committed_at: 0 });
        for number in 1..=100 {
            let batch = Batch { epoch, from: end(number), to: end(number + 1), transactions: Vec::new() };
            let envelope =
                Envelope::new(&batch, None, anchor, Incarnation::default(), Position(1), Default::default());
            let decoded_bytes = ((8 << 20) - envelope.bytes()) as u32;
            heard.push(Arrival::new(Envelope { decoded_bytes, ..envelope }, None));
        }
        heard.bytes >> 20
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_process_keeps_more_only_of_what_is_unread_recent_and_not_a_huge_transaction() {
        let whole = |number| Mark::whole(Position(u64::from(number)));
        let part = |changes| Mark { position: Position(500), changes };
        let (stalled, current) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(u64::MAX)));
        let with_reader = |is_alone, seen| {
            let mut heard = RecentBroadcasts::new(is_alone);
            heard.add_reader(seen);
            heard
        };
        assert_eq!(kept_mebibytes(&mut with_reader(true, &current), whole), 32);
        assert_eq!(kept_mebibytes(&mut with_reader(true, &stalled), part), 32);
        assert_eq!(kept_mebibytes(&mut with_reader(false, &stalled), part), 512);
        for (is_alone, kept_later) in [(true, 32), (false, 512)] {
            let mut heard = with_reader(is_alone, &stalled);
            assert_eq!(kept_mebibytes(&mut heard, whole), 512);
            tokio::time::advance(UNREAD_MAX_AGE_ALONE).await;
            let last = heard.arrivals.back().unwrap().envelope.clone();
            heard.push(Arrival::new(Envelope { decoded_bytes: 0, ..last }, None));
            assert_eq!((heard.bytes >> 20).next_multiple_of(32), kept_later);
        }
    }
}
