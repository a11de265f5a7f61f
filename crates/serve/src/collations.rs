//! The orders of text that this node can use. Each is found out when a query first needs it: the source reports how it
//! sorts, and the node looks for a library that sorts alike.
//!
//! Postgres changes its libraries only by restarting, which begins an incarnation. So a report is kept for one
//! incarnation, and never has to be checked again. A subscription that used one is given no client in the next, unless
//! the new reports lead to the very same plan and constants. A plan's version includes its orders, so if the next
//! incarnation sorts differently, exactly the clients that order text refetch.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{Collation, SourceHistory};
use sv_ports::{Ingest, IngestError, Outage, SingleFlight};
use sv_query::{CollationChoice, KnownCollation, KnownCollations};

use crate::refusal::Refusal;

/// How text is ordered in a collation that needs a library.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum TextOrderPolicy {
    /// As the source orders it, or not at all.
    #[default]
    Source,
    /// In the engine's own Unicode order, whatever the source does.
    Unicode,
}

impl TextOrderPolicy {
    /// It reads files, and takes tens of milliseconds.
    pub fn apply(self, report: CollationReport) -> KnownCollation {
        let mut order = sv_collation::reproduce(&report).map_err(|mismatch| mismatch.to_string());
        if self == TextOrderPolicy::Unicode && !order.as_ref().is_ok_and(|order| order.is_bytewise()) {
            order = Ok(sv_collation::unicode_order());
        }
        KnownCollation { collation: report.collation, order }
    }
}

/// The one collation that needs no report from the source.
pub fn unicode_collation() -> KnownCollations {
    let collation = Collation { provider: 'i', ..Collation::libc("und") };
    let known = KnownCollation { collation, order: Ok(sv_collation::unicode_order()) };
    Arc::new([(CollationChoice::Unicode, known)].into())
}

pub(crate) struct CollationCache {
    ingest: Arc<dyn Ingest>,
    policy: TextOrderPolicy,
    /// It has at most two entries for each row of `pg_collation`: one by oid, and one by name.
    known: Mutex<(SourceHistory, KnownCollations)>,
    lookups: SingleFlight<CollationId, Result<(SourceHistory, KnownCollation), Refusal>>,
}

impl CollationCache {
    pub fn new(ingest: Arc<dyn Ingest>, policy: TextOrderPolicy) -> Arc<CollationCache> {
        let known = Mutex::new((SourceHistory::default(), unicode_collation()));
        Arc::new(CollationCache { ingest, policy, known, lookups: SingleFlight::default() })
    }

    pub fn known(&self, history: SourceHistory) -> KnownCollations {
        let mut known = self.known.lock();
        if known.0 != history {
            *known = (history, unicode_collation());
        }
        known.1.clone()
    }

    /// Asks the source about a collation and looks for a library, once for all who are waiting.
    pub async fn look_up(
        self: &Arc<Self>,
        history: SourceHistory,
        id: CollationId,
    ) -> Result<KnownCollation, Refusal> {
        let (cache, key) = (self.clone(), id.clone());
        let lookup = async move {
            let (report, policy) = (cache.ingest.collation(history, id.clone()).await, cache.policy);
            let report = report.map_err(|error| match error {
                IngestError::Invalid(message) => Refusal::invalid("where", message),
                other => other.into(),
            })?;
            let found = tokio::task::spawn_blocking(move || policy.apply(report)).await;
            let found = found.map_err(|_| Refusal::unavailable("this node is shutting down"))?;
            if let Err(reason) = &found.order {
                tracing::warn!(
                    collation = found.collation.order,
                    reason,
                    "cannot order text as the source does"
                );
            }
            let mut known = cache.known.lock();
            if known.0 == history {
                Arc::make_mut(&mut known.1).insert(CollationChoice::Source(id), found.clone());
            }
            Ok((history, found))
        };
        let (found_in, found) = self.lookups.share(key, lookup).await??;
        if found_in == history { Ok(found) } else { Err(Outage::Stale.into()) }
    }
}
