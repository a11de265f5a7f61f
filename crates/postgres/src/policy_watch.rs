//! Looks at the stored policies before the stream passes a write to the catalog, since no event trigger may have announced it.
//!
//! It takes no lock on a table, and asks nothing of a database that has no row-level security. A table that gains that is
//! doubted by its definition.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use sv_model::PolicyStamps;
use sv_ports::{CatalogEvent, Finding, SourceEvent};
use tokio::time::sleep;

use crate::catalog_check::{COMMIT_INVISIBLE, Detection, RETRY, call};
use crate::client::array;
use crate::error::{Error, Result};
use crate::policies;
use crate::session::SessionState;
use crate::visibility::Snapshot;

/// A snapshot, and a digest that changes whenever a stamp of the tables `$1` may have. It is far cheaper than the stamps.
const DIGEST: &str = "SELECT json_build_array(pg_current_snapshot()::text, concat_ws(' ',
    (SELECT (count(*), sum(hash_array_extended(ARRAY[xmin], oid::int8))) FROM pg_policy),
    (SELECT (count(*), sum(hash_array_extended(ARRAY[xmin], oid::int8))) FROM pg_proc WHERE oid >= 16384),
    (SELECT (count(*), sum(hash_array_extended(ARRAY[xmin], oid::int8))) FROM pg_class WHERE oid = ANY ($1::text::oid[]))))";

#[derive(Default)]
pub struct PolicyWatch {
    /// What was last found, with the digest that was read just before.
    last: Option<(String, Arc<PolicyStamps>)>,
}

impl PolicyWatch {
    /// Takes the events that are about to be passed on.
    pub async fn find(&mut self, session: &SessionState, events: &[SourceEvent]) -> Result<Option<Finding>> {
        let (first_catalog, _) = session.first_catalog.get().expect("something has been decoded");
        let has_hashes =
            events.iter().any(|it| matches!(it, SourceEvent::CatalogEvent(CatalogEvent::PoliciesChanged(_))));
        // With neither notices nor triggers, nothing says when a policy may have changed.
        let is_blind = session.acquired.detection != Detection::Notices
            && session.acquired.installation.watchers.is_none();
        let may_have_changed = session.may_policies_have_changed.swap(false, SeqCst) || is_blind;
        let is_due = match &self.last {
            Some((_, stamps)) => may_have_changed && !stamps.is_empty(),
            None => !first_catalog.policies.is_empty(),
        };
        if !is_due && !has_hashes {
            return Ok(None);
        }
        let digest = self.digest(session, if is_blind { events } else { &[] }).await?;
        if !has_hashes && self.last.as_ref().is_some_and(|(last, _)| *last == digest) {
            return Ok(None);
        }
        let stamps = match policies::stamps(session).await {
            // No table's owner may stop the engine, so all policies are in doubt then.
            Err(Error::Server { .. }) => Arc::default(),
            stamps => Arc::new(stamps?),
        };
        let former = self.last.replace((digest, stamps.clone()));
        if former.is_some_and(|(_, former)| former == stamps) {
            return Ok(None);
        }
        session.has_catalog_changed.store(true, SeqCst);
        Ok(Some(Finding::Policies(stamps)))
    }

    /// Waits until the events' commits are visible.
    async fn digest(&self, session: &SessionState, events: &[SourceEvent]) -> Result<String> {
        let tables = self.last.iter().flat_map(|(_, stamps)| stamps.values());
        let tables = array(tables.map(|(id, _)| id.to_string()));
        loop {
            let (snapshot, digest): (Snapshot, String) = call(session, DIGEST, &[&tables]).await?;
            let is_unseen = |it: &SourceEvent| matches!(it, SourceEvent::Begin(it) if !snapshot.sees(it.xid));
            if !events.iter().any(is_unseen) {
                return Ok(digest);
            }
            session.symptoms.lock().catalog_check = Some(COMMIT_INVISIBLE);
            sleep(10 * RETRY).await;
        }
    }
}
