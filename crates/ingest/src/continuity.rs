//! The proof that a source still has the history that was broadcast.
//!
//! A restored database can keep its identity and its slot, and reuse positions for other transactions.
//! So the slot is always kept behind the newest transaction, the anchor. A source that streams it again,
//! with the same id and commit time, has everything before it too.

use sv_model::Position;
use sv_ports::{Anchor, Saved};

/// Why the source does not continue the log.
pub type Break = &'static str;

pub struct Proof {
    /// Until it has been seen.
    anchor: Option<Anchor>,
    broadcast: Position,
}

impl Proof {
    /// Checks what can be known without reading the stream, which holds everything after `start`.
    pub fn begin(saved: &Saved, identity: &str, start: Position, head: Position) -> Result<Proof, Break> {
        if identity != saved.source {
            return Err("the source is another database");
        }
        if start > saved.checkpoint.position || start >= saved.anchor.position {
            return Err("the slot has moved past the end of the log");
        }
        if head < saved.broadcast.max(saved.anchor.position) {
            return Err("the source is behind what was broadcast");
        }
        Ok(Proof { anchor: Some(saved.anchor), broadcast: saved.broadcast })
    }

    /// Whether the proof is complete now that this transaction has begun.
    pub fn transaction(&mut self, transaction: Anchor) -> Result<bool, Break> {
        if self.anchor.is_none() && transaction.position <= self.broadcast {
            return Err("the source has a transaction where readers were told that there is none");
        }
        self.anchor.take_if(|anchor| *anchor == transaction);
        self.progress(transaction.position)
    }

    /// Whether the proof is complete now that the stream has reached this position.
    pub fn progress(&self, position: Position) -> Result<bool, Break> {
        match self.anchor {
            Some(anchor) if position >= anchor.position => {
                Err("the source lacks a transaction that was broadcast")
            }
            Some(_) => Ok(false),
            None => Ok(position >= self.broadcast),
        }
    }
}
