//! The batches that the leader has broadcast a second time. They are kept until a slow follower has had time to reach
//! them.

use std::collections::BTreeMap;
use std::time::Duration;

use sv_model::{Epoch, Mark};
use tokio::time::Instant;

use crate::format::Envelope;

/// This is about twenty seconds at full load. Beyond it the earliest are dropped, and a slower follower must ask for
/// itself.
const MAX_BYTES: usize = 64 << 20;
const LINGER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Repairs {
    /// They are all of one epoch, and are listed by the mark at which they end.
    envelopes: BTreeMap<Mark, Envelope>,
    bytes: usize,
    added: Option<Instant>,
}

impl Repairs {
    pub fn add(&mut self, envelopes: &[Envelope]) {
        for envelope in envelopes {
            if self
                .envelopes
                .first_key_value()
                .is_some_and(|(_, other)| other.tip.epoch != envelope.tip.epoch)
            {
                *self = Repairs::default();
            }
            self.bytes += envelope.bytes();
            self.bytes -=
                self.envelopes.insert(envelope.tip.to, envelope.clone()).map_or(0, |same| same.bytes());
        }
        while self.bytes > MAX_BYTES
            && let Some((_, earliest)) = self.envelopes.pop_first()
        {
            self.bytes -= earliest.bytes();
        }
        self.added = Some(Instant::now());
    }

    pub fn after(&self, (epoch, mark): (Epoch, Mark)) -> Option<Envelope> {
        let (_, envelope) = self.envelopes.range(mark..).find(|(to, _)| **to > mark)?;
        (envelope.tip.epoch == epoch && envelope.continues(mark)).then(|| envelope.clone())
    }

    pub fn expire(&mut self) {
        if self.added.is_some_and(|added| added.elapsed() > LINGER) {
            *self = Repairs::default();
        }
    }
}
