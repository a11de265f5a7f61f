//! The proof that a source still has the history that was broadcast.
//!
//! A restored database can keep its identity and its slot, and reuse positions for other transactions.
//! So the slot is always kept behind the newest transaction, the anchor. A source that streams it again,
//! with the same id and commit time, has everything before it too.

use sv_model::{Position, planted};
use sv_ports::{Anchor, SavedLog};

/// Why the source does not continue the log.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Discontinuity {
    #[error("the saved log is empty or cannot be continued")]
    NoSavedLog,
    #[error("the source is another database")]
    OtherDatabase,
    #[error("the slot has moved past the end of the log")]
    SlotAhead,
    #[error("the source is behind what was broadcast")]
    SourceBehind,
    #[error("the source has a transaction where readers were told that there is none")]
    ExtraTransaction,
    #[error("the source lacks a transaction that was broadcast")]
    MissingTransaction,
}

pub struct Proof {
    /// The transaction that the stream must repeat. It is `None` once the stream has done so.
    anchor: Option<Anchor>,
    /// Readers were told that nothing committed between the anchor and this position.
    broadcast: Position,
}

impl Proof {
    /// Checks what can be known without reading the stream, which holds everything after `start`.
    pub fn begin(
        saved: &SavedLog,
        identity: &str,
        start: Position,
        head: Position,
    ) -> Result<Proof, Discontinuity> {
        if identity != saved.source {
            return Err(Discontinuity::OtherDatabase);
        }
        if start > saved.checkpoint.position || start >= saved.anchor.position {
            return Err(Discontinuity::SlotAhead);
        }
        if planted!("restored-source-continued") && head >= start {
            return Ok(Proof { anchor: None, broadcast: Position::default() });
        }
        if head < saved.broadcast.max(saved.anchor.position) {
            return Err(Discontinuity::SourceBehind);
        }
        Ok(Proof { anchor: Some(saved.anchor), broadcast: saved.broadcast })
    }

    pub fn awaits(&self, transaction: Anchor) -> bool {
        self.anchor == Some(transaction)
    }

    /// Checks the next transaction of the stream, and returns whether the proof is now complete.
    pub fn transaction(&mut self, transaction: Anchor) -> Result<bool, Discontinuity> {
        if self.anchor.is_none() && transaction.position <= self.broadcast {
            return Err(Discontinuity::ExtraTransaction);
        }
        self.anchor.take_if(|anchor| *anchor == transaction);
        self.progress(transaction.position)
    }

    /// Returns whether the proof is complete, given that the stream has reached this position.
    pub fn progress(&self, position: Position) -> Result<bool, Discontinuity> {
        match self.anchor {
            Some(anchor) if position >= anchor.position => Err(Discontinuity::MissingTransaction),
            Some(_) => Ok(false),
            None => Ok(position >= self.broadcast),
        }
    }
}
