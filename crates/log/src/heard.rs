//! The latest broadcasts, shared by a process's followers, so that each batch is decoded once at most.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use sv_model::{Batch, DecodeError, Epoch, Lineage, Mark};
use tokio::time::Instant;

use crate::format::{Envelope, Tip};
use crate::repairs::Repairs;

/// About two seconds at full load.
const MAX_BYTES: usize = 32 << 20;
const MAX_ARRIVALS: usize = 4096;
/// This many times as much is kept while a follower has yet to read it. It then repairs only its gap, where
/// otherwise it would chase the log, and a hundred followers that do so together never catch up.
const WHILE_UNREAD: usize = 16;
/// An older heartbeat no longer shows that the source is there.
const HEARTBEAT_MAX_AGE: Duration = Duration::from_secs(1);

pub struct Arrival {
    pub envelope: Envelope,
    at: Instant,
    batch: OnceLock<Result<Arc<Batch>, DecodeError>>,
}

impl Arrival {
    /// The publisher's own process has the batch already.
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

/// What the broadcasts hold for one follower.
pub enum BroadcastLookup {
    Next(Arc<Arrival>),
    /// The broadcasts have moved on past something that it lacks.
    Gap,
    /// Somebody is writing another epoch. It may be a new leader, or an old one that woke up.
    OtherEpoch,
    /// The source itself is behind it, and in an incarnation that it never saw. It holds what a restore has undone.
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
    /// The furthest tips of the last few epochs, newest last.
    tips: VecDeque<Tip>,
    /// The last epoch that some reader found to have two histories.
    pub forked: Option<Epoch>,
    /// The epoch that this ingester had heard before it was restarted.
    pub remembered: Option<Epoch>,
    pub repairs: Repairs,
}

impl RecentBroadcasts {
    pub fn add_reader(&mut self, seen: &Arc<AtomicU64>) {
        self.readers.retain(|reader| reader.strong_count() > 0);
        self.readers.push(Arc::downgrade(seen));
    }

    fn has_room(&self, bytes: usize) -> bool {
        let mut readers = self.readers.iter().filter_map(Weak::upgrade);
        let oldest_is_unread = readers.any(|seen| seen.load(Ordering::Relaxed) <= self.dropped);
        let times = if oldest_is_unread { WHILE_UNREAD } else { 1 };
        self.arrivals.len() < MAX_ARRIVALS * times && self.bytes + bytes <= MAX_BYTES * times
    }

    pub fn push(&mut self, arrival: Arc<Arrival>) {
        self.note(arrival.envelope.tip);
        self.repairs.expire();
        while !self.has_room(arrival.bytes()) {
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

    pub fn has_heard(&self, epoch: Epoch) -> bool {
        self.remembered == Some(epoch)
            || self.arrivals.iter().any(|arrival| arrival.envelope.tip.epoch == epoch)
    }

    pub fn highest_epoch_number(&self) -> u32 {
        self.tips.iter().map(|tip| tip.epoch.number).max().unwrap_or(0)
    }

    /// Looks through the arrivals after `seen`, and moves it past those that are of no more use.
    pub fn lookup(&self, seen: &mut u64, place: Option<(Epoch, Mark)>, lineage: &Lineage) -> BroadcastLookup {
        *seen = self.dropped.max(*seen);
        let mut lookup = BroadcastLookup::Nothing;
        for arrival in self.arrivals.range((*seen - self.dropped) as usize..) {
            let envelope = &arrival.envelope;
            let mark = place.filter(|(epoch, _)| *epoch == envelope.tip.epoch).map(|(_, mark)| mark);
            if mark.is_some_and(|mark| envelope.from > mark) {
                return BroadcastLookup::Gap;
            }
            *seen += 1;
            // An earlier leader's broadcast from past the end of its incarnation. The next leader sends that stretch again.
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
                Envelope::new(&batch, Some(anchor), anchor, incarnation, to.position),
                None,
            ));
        }
        let lineage = Lineage::default().followed_by(Position(10), new);
        let lookup = heard.lookup(&mut 0, Some((epoch, from)), &lineage);
        assert!(matches!(lookup, BroadcastLookup::Next(next) if next.envelope.incarnation == new));
    }
}
