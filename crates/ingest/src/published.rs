//! What the leader's loop tells the requests that wait for it.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Batch, Catalog, Clock, Position};
use sv_ports::SavedLog;
use tokio::time::Instant;

/// How far the log has been broadcast.
pub struct Published {
    pub frontier: Position,
    pub catalog: Arc<Catalog>,
    /// The catalog has not changed since this position.
    pub catalog_at: Position,
    pub last_transaction: Position,
    /// As it is at the frontier, and when a commit would make it tick again.
    pub clock: Clock,
    pub tick_due: Option<Instant>,
    /// The clock after a transaction that has been broadcast only in part.
    coming_clock: Clock,
    /// The furthest that this leader or an earlier one is known to have broadcast.
    furthest: Position,
    /// When this leader last got further than that, and when it last published anything.
    pub advanced_at: Option<Instant>,
    pub published_at: Option<Instant>,
    /// Whether the last batch was kept from readers, because the leader could not confirm that it still leads.
    pub is_withheld: bool,
    /// Where the source's log ended when this leader began to lead.
    pub took_over_at: Position,
}

impl Published {
    pub fn new(saved: &SavedLog) -> Published {
        let frontier = saved.checkpoint.position;
        Published {
            frontier,
            catalog: saved.checkpoint.catalog.clone(),
            catalog_at: frontier,
            last_transaction: frontier,
            clock: saved.clock,
            tick_due: None,
            coming_clock: saved.clock,
            furthest: saved.broadcast,
            advanced_at: None,
            published_at: None,
            is_withheld: false,
            took_over_at: Position::default(),
        }
    }

    pub fn advance(&mut self, batch: &Batch, is_withheld: bool) {
        self.is_withheld = is_withheld;
        self.frontier = batch.to.frontier();
        self.published_at = Some(Instant::now());
        if self.frontier > self.furthest {
            (self.furthest, self.advanced_at) = (self.frontier, self.published_at);
        }
        for transaction in &batch.transactions {
            self.last_transaction = transaction.position;
            if let Some(catalog) = &transaction.catalog {
                (self.catalog, self.catalog_at) = (catalog.clone(), transaction.position);
            }
            let clock = self.coming_clock.after_logged(&self.catalog, transaction);
            self.coming_clock = clock;
            if clock != self.clock && transaction.position <= self.frontier {
                let rest = Clock::STEP_MICROS - transaction.committed_at.rem_euclid(Clock::STEP_MICROS);
                (self.clock, self.tick_due) =
                    (clock, Some(Instant::now() + Duration::from_micros(rest as u64)));
            }
        }
    }
}
