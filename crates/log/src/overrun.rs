//! A reader that has read past the end of its incarnation, although nothing was undone.
//!
//! When Postgres will not say where it crashed, the new leader ends the incarnation at the last broadcast that it
//! knows of. A reader may have heard more than that. If the new leader's stream has the same last transaction at the
//! reader's mark, then both have one history, by the same proof that a leader asks of the source. The reader has only
//! missed the transaction whose catalog began the new incarnation, so the next one is given that catalog again.

use std::sync::Arc;

use sv_model::{Batch, Catalog, Lineage, Mark};

use crate::format::Envelope;
use crate::{Freshness, Records, replay};

/// Holds the reader back until there is a transaction to carry the new lineage. If it went further in the old
/// incarnation, it would accept clients' offsets from that incarnation which its proof does not cover.
pub struct Overrun {
    /// The end of the last batch that the reader was given.
    pub delivered: Mark,
}

impl Overrun {
    /// Returns what the reader may have of the next batch, and the overrun unless that ends it.
    pub fn announce(self, mut batch: Batch, catalog: Catalog) -> (Batch, Option<Overrun>) {
        batch.from = self.delivered;
        match batch.transactions.iter_mut().find(|next| next.position > self.delivered.position) {
            Some(next) => {
                next.catalog.get_or_insert(Arc::new(catalog));
                (batch, None)
            }
            None => {
                // The reader may finish a transaction that it is inside, since that is the one in the proof.
                batch.to = batch.to.min(Mark::whole(self.delivered.position));
                let delivered = batch.to;
                (batch, Some(Overrun { delivered }))
            }
        }
    }
}

/// The lineage at the end of an envelope, or `None` if the saved log cannot tell yet.
pub async fn lineage_of(envelope: &Envelope, batch: &Batch, records: &dyn Records) -> Option<Arc<Lineage>> {
    let catalog = match batch.transactions.iter().rev().find_map(|it| it.catalog.clone()) {
        Some(catalog) => catalog,
        None => {
            let (_, summary) = replay::end(records, Freshness::Latest).await.ok()?;
            replay::checkpoint(records, &summary?).await.ok()??.catalog
        }
    };
    catalog.lineage.during(envelope.incarnation).map(Arc::new)
}
