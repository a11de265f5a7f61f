//! The leader's answers to followers that have missed some batches.
//!
//! After an outage of the network, every follower has the same gap. Sending it to each in turn would take the leader
//! far longer than the outage did. So a range of batches that many followers ask for is broadcast again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::{Epoch, Mark};
use tokio::time::Instant;

use crate::Network;
use crate::backlog::Backlog;
use crate::format::{Broadcast, Fragment, RepairReply, RepairRequest, piece_bytes, seal, split, unseal};

/// A range is broadcast once this many followers have asked for it within one `ROUND`.
const ASKERS_TO_BROADCAST: usize = 8;
pub const ROUND: Duration = Duration::from_millis(500);
const STRETCHES_AT_ONCE: usize = 4;
const MAX_STRETCHES: usize = 256;

pub struct Repairer {
    backlog: Arc<Mutex<Backlog>>,
    network: Arc<dyn Network>,
    epoch: Epoch,
    /// The range that was last asked for, and its fragments. A follower asks for those one at a time.
    last: Option<(Mark, Mark, Vec<Fragment>)>,
    /// The ranges that have been asked for within the last round.
    sent: VecDeque<RequestedRange>,
}

struct RequestedRange {
    at: Instant,
    after: Mark,
    to: Mark,
    askers: usize,
    is_broadcast: bool,
}

impl Repairer {
    pub fn new(backlog: Arc<Mutex<Backlog>>, network: Arc<dyn Network>, epoch: Epoch) -> Repairer {
        Repairer { backlog, network, epoch, last: None, sent: VecDeque::new() }
    }

    pub fn answer(&mut self, question: &[u8]) -> RepairReply {
        let question = unseal::<RepairRequest>(question).ok().filter(|it| it.epoch == self.epoch);
        question.and_then(|it| self.find(it.after, it.index as usize)).unwrap_or(RepairReply::Lacking)
    }

    fn find(&mut self, after: Mark, index: usize) -> Option<RepairReply> {
        while self.sent.pop_front_if(|sent| sent.at.elapsed() >= ROUND).is_some() {}
        let Some(place) = self.covering(after).or_else(|| self.begin(after)) else {
            return self.part(after, index).map(RepairReply::Part);
        };
        // Followers that have been sent one range by broadcast will all want the next. So those who ask first are
        // told to wait for a broadcast of that too.
        let is_widely_wanted = self.sent.iter().any(|sent| sent.is_broadcast && sent.after <= after);
        let sent = &mut self.sent[place];
        sent.askers += 1;
        if !sent.is_broadcast
            && sent.askers >= if is_widely_wanted { ASKERS_TO_BROADCAST / 2 } else { ASKERS_TO_BROADCAST }
        {
            self.broadcast(place);
        } else if !is_widely_wanted {
            return self.part(after, index).map(RepairReply::Part);
        }
        Some(RepairReply::Broadcast)
    }

    /// Broadcasts the range and a few after it, so that the network is not idle while the next request travels.
    fn broadcast(&mut self, mut place: usize) -> Option<()> {
        for left in (0..STRETCHES_AT_ONCE).rev() {
            let RequestedRange { after, to, .. } = self.sent[place];
            let part = self.part(after, 0)?;
            metrics::counter!("sharedview_log_repeated_bytes_total").increment(part.piece.len() as u64);
            self.network.broadcast(seal(&Broadcast::Repair(part)));
            self.sent[place].is_broadcast = true;
            if left > 0 {
                place = self
                    .covering(to)
                    .or_else(|| self.begin(to))
                    .filter(|next| !self.sent[*next].is_broadcast)?;
            }
        }
        Some(())
    }

    /// Finds a range that contains the mark. Followers lose the log a few batches apart, so their gaps begin at
    /// different marks.
    fn covering(&self, mark: Mark) -> Option<usize> {
        self.sent.iter().position(|sent| sent.after <= mark && mark < sent.to)
    }

    /// Starts to count the requests for the range after a mark, if it fits in one broadcast.
    fn begin(&mut self, after: Mark) -> Option<usize> {
        let (to, _) = self.stretch(after).filter(|(_, parts)| parts.len() == 1)?;
        let place = Some(self.sent.len()).filter(|place| *place < MAX_STRETCHES)?;
        self.sent.push_back(RequestedRange { at: Instant::now(), after, to, askers: 0, is_broadcast: false });
        Some(place)
    }

    fn part(&mut self, after: Mark, index: usize) -> Option<Fragment> {
        self.stretch(after)?.1.get(index).cloned()
    }

    /// About one message's worth of envelopes after a mark, and the mark at which they end.
    fn stretch(&mut self, after: Mark) -> Option<(Mark, &[Fragment])> {
        if self.last.as_ref().is_none_or(|(answered, ..)| *answered != after) {
            let message_bytes = self.network.max_message_bytes();
            let found = self.backlog.lock().after(after, piece_bytes(message_bytes));
            let (envelopes, ..) = found.filter(|(envelopes, ..)| envelopes[0].continues(after))?;
            self.backlog.lock().want();
            self.last = Some((after, envelopes.last()?.tip.to, split(&envelopes, message_bytes)));
        }
        self.last.as_ref().map(|(_, to, parts)| (*to, &parts[..]))
    }
}
