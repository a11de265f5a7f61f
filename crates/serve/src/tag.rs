//! What a subscription keeps so that `sharedview top` can say whose it is, and whether it waits for the store.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use sv_model::Page;
use sv_ports::StoreError;
use tokio::time::Instant;

use crate::kept_shape::{KeptShape, SharedText};
use crate::ledger::{self, Query, Subject};

const SEVERAL_USERS: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Tag {
    pub text: OnceLock<SharedText>,
    /// The only user who has asked for its first rows, or zero before the first.
    user: AtomicU32,
    reads_at_store: AtomicU32,
    has_failed_read: AtomicBool,
}

impl Tag {
    pub fn note_shape(&self, shape: &KeptShape) {
        self.text.get_or_init(|| shape.shared_text());
    }

    pub fn note_user(&self, user: u32) {
        let is_alone = user != 0 && [0, user].contains(&self.user.load(Relaxed));
        self.user.store(if is_alone { user } else { SEVERAL_USERS }, Relaxed);
    }

    pub fn subject(&self) -> Subject {
        let user = Some(self.user.load(Relaxed)).filter(|user| *user != SEVERAL_USERS).unwrap_or_default();
        Subject { user, query: self.text.get().map(|text| Query::Labelled(text.label())) }
    }

    pub fn is_reading(&self) -> bool {
        self.reads_at_store.load(Relaxed) > 0
    }

    /// Whether its last read of the store failed, so that it may be pausing before the next attempt.
    pub fn has_failed_read(&self) -> bool {
        self.has_failed_read.load(Relaxed)
    }
}

/// A read that the row cache could not answer.
pub(crate) struct StoreRead<'a>(Option<&'a Tag>);

impl<'a> StoreRead<'a> {
    pub fn begin(tag: Option<&'a Tag>) -> StoreRead<'a> {
        tag.inspect(|tag| _ = tag.reads_at_store.fetch_add(1, Relaxed));
        StoreRead(tag)
    }

    /// `sent` is when it had had its turn on this node.
    pub fn end(self, sent: Instant, outcome: &Result<Page, StoreError>) {
        self.0.inspect(|tag| tag.has_failed_read.store(outcome.is_err(), Relaxed));
        ledger::charge_read(sent, || outcome.as_ref().map_or(0, |page| page.bytes_of_rows_over(0)));
    }
}

impl Drop for StoreRead<'_> {
    fn drop(&mut self) {
        self.0.inspect(|tag| _ = tag.reads_at_store.fetch_sub(1, Relaxed));
    }
}
