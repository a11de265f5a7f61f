//! Looks at the premises of imported shapes before the stream passes a write to the catalog. No event trigger could do that,
//! since none fires for a change to a role.
//!
//! It takes no lock on a table, and asks nothing while no shape is imported.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use sv_model::{Policies, PolicyStamps, Premise};
use sv_ports::{CatalogEvent, Finding, SourceEvent};
use tokio::time::sleep;

use crate::catalog_check::{COMMIT_INVISIBLE, Detection, RETRY, call};
use crate::error::{Error, Result};
use crate::policies;
use crate::session::{SessionState, in_ascii};
use crate::visibility::Snapshot;

/// A snapshot, and a digest that changes whenever the stamp of a premise about the names `$1` may have. It is far cheaper than
/// the stamps.
const DIGEST: &str = "WITH named AS (SELECT oid, xmin FROM pg_class
    WHERE relname = ANY (ARRAY(SELECT json_array_elements_text($1::text::json))::name[]) AND relpersistence <> 't')
  SELECT json_build_array(pg_current_snapshot()::text, concat_ws(' ',
    (SELECT (count(*), sum(hash_array_extended(ARRAY[xmin], id::int8))) FROM (
      SELECT oid, xmin FROM named
      UNION ALL SELECT attnum::oid, xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM named)) AND attnum > 0
      UNION ALL SELECT oid, xmin FROM pg_policy
      UNION ALL SELECT oid, xmin FROM pg_proc WHERE oid >= 16384
      UNION ALL SELECT oid, xmin FROM pg_operator WHERE oid >= 16384
      UNION ALL SELECT oid, xmin FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0
      UNION ALL SELECT oid, xmin FROM pg_namespace
      UNION ALL SELECT oid, xmin FROM pg_enum
      UNION ALL SELECT datdba, xmin FROM pg_database
      UNION ALL SELECT member, xmin FROM pg_auth_members
      UNION ALL SELECT setrole, xmin FROM pg_db_role_setting) it (id, xmin)),
    (SELECT sum(hashtextextended(concat(rolname, rolsuper, rolinherit, rolbypassrls), oid::int8)) FROM pg_roles)))";

#[derive(Default)]
pub struct PolicyWatch {
    /// Those that the catalog has had in this session.
    premises: BTreeSet<Premise>,
    has_begun: bool,
    /// What was last found, with the digest that was read just before.
    last: Option<(String, Arc<PolicyStamps>)>,
}

impl PolicyWatch {
    /// Takes the events that are about to be passed on.
    pub async fn find(&mut self, session: &SessionState, events: &[SourceEvent]) -> Result<Option<Finding>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.watch(&session.first_catalog.get().expect("something has been decoded").0.policies);
        }
        let mut has_hashes = false;
        for event in events {
            if let SourceEvent::CatalogEvent(CatalogEvent::PoliciesChanged(policies)) = event {
                has_hashes = true;
                self.watch(policies);
            }
        }
        // Without notices, nothing says when a premise may have changed.
        let is_blind = session.acquired.detection != Detection::Notices;
        let may_have_changed = session.may_policies_have_changed.swap(false, SeqCst) || is_blind;
        if self.premises.is_empty() || !(may_have_changed || has_hashes || self.last.is_none()) {
            return Ok(None);
        }
        let digest = self.digest(session, if is_blind { events } else { &[] }).await?;
        if !has_hashes && self.last.as_ref().is_some_and(|(last, _)| *last == digest) {
            return Ok(None);
        }
        let stamps = match policies::stamps(session, &Vec::from_iter(&self.premises)).await {
            // No table's owner may stop the engine, so all premises are in doubt then.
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

    /// Earlier releases had other keys, which no node asks for now.
    fn watch(&mut self, policies: &Policies) {
        self.premises.extend(policies.keys().filter_map(|key| serde_json::from_str::<Premise>(key).ok()));
    }

    /// Waits until the events' commits are visible.
    async fn digest(&self, session: &SessionState, events: &[SourceEvent]) -> Result<String> {
        let names =
            in_ascii(&serde_json::json!(BTreeSet::from_iter(self.premises.iter().flat_map(|it| &it.of))));
        loop {
            let (snapshot, digest): (Snapshot, String) = call(session, DIGEST, &[&names]).await?;
            let is_unseen = |it: &SourceEvent| matches!(it, SourceEvent::Begin(it) if !snapshot.sees(it.xid));
            if !events.iter().any(is_unseen) {
                return Ok(digest);
            }
            session.symptoms.lock().catalog_check = Some(COMMIT_INVISIBLE);
            sleep(10 * RETRY).await;
        }
    }
}
