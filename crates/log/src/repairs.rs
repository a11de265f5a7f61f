//! Links that the leader has broadcast again, kept until a slow follower has had time to reach them.

use std::collections::BTreeMap;
use std::time::Duration;

use sv_model::{Epoch, Mark};
use tokio::time::Instant;

use crate::format::Link;

/// About twenty seconds at full load. Beyond it the earliest go, and a slower follower fetches its own.
const MAX_BYTES: usize = 64 << 20;
const LINGER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Repairs {
    /// All of one epoch, by where they end.
    links: BTreeMap<Mark, Link>,
    bytes: usize,
    added: Option<Instant>,
}

impl Repairs {
    pub fn add(&mut self, links: &[Link]) {
        for link in links {
            if self.links.first_key_value().is_some_and(|(_, other)| other.tip.epoch != link.tip.epoch) {
                *self = Repairs::default();
            }
            self.bytes += link.bytes();
            self.bytes -= self.links.insert(link.tip.to, link.clone()).map_or(0, |same| same.bytes());
        }
        while self.bytes > MAX_BYTES
            && let Some((_, earliest)) = self.links.pop_first()
        {
            self.bytes -= earliest.bytes();
        }
        self.added = Some(Instant::now());
    }

    pub fn after(&self, (epoch, mark): (Epoch, Mark)) -> Option<Link> {
        let (_, link) = self.links.range(mark..).find(|(to, _)| **to > mark)?;
        (link.tip.epoch == epoch && link.continues(mark)).then(|| link.clone())
    }

    pub fn expire(&mut self) {
        if self.added.is_some_and(|added| added.elapsed() > LINGER) {
            *self = Repairs::default();
        }
    }
}
