//! Carries [what the source has found outside its log](Finding) into the catalog.
//!
//! A new leader repeats what its predecessor broadcast and did not save. Readers who have had that skip it, with any catalog
//! that only this leader gave it. So the first transaction beyond always has the catalog.

use std::sync::Arc;

use sv_model::{Catalog, PolicyStamps, Position};
use sv_ports::{CatalogEvent, Finding, SavedLog};

use crate::netting::Netting;

pub struct Findings {
    /// How far earlier leaders had broadcast.
    broadcast: Position,
    /// Those that no transaction beyond that has carried.
    waiting: Vec<Finding>,
    /// Whether the open transaction is the first such.
    is_carried: bool,
    policies: Option<Arc<PolicyStamps>>,
}

impl Findings {
    pub fn new(saved: &SavedLog) -> Findings {
        let broadcast = saved.broadcast.max(saved.anchor.position);
        Findings { broadcast, waiting: Vec::new(), is_carried: false, policies: None }
    }

    pub fn push(&mut self, finding: Finding) {
        if let Finding::Policies(stamps) = &finding {
            self.policies = Some(stamps.clone());
        }
        self.waiting.push(finding);
    }

    /// Whether the frontier must wait for a transaction. A first sync would otherwise pass a change of policy.
    pub fn hold_progress(&self) -> bool {
        self.waiting.iter().any(|it| matches!(it, Finding::Policies(_)))
    }

    /// Call it as a transaction begins that the saved log lacks.
    pub fn begin(&mut self, position: Position, netting: &mut Netting) {
        self.is_carried = !self.waiting.is_empty() && position > self.broadcast;
        if self.is_carried {
            self.waiting.drain(..).for_each(|finding| netting.note_finding(&finding));
        } else if self.hold_progress() {
            self.doubt_policies(netting);
        }
    }

    /// The hashes that an event brings may have been read just before a change that committed first.
    pub fn catalog_event(&self, event: CatalogEvent, netting: &mut Netting) {
        let has_hashes = matches!(event, CatalogEvent::PoliciesChanged(_));
        netting.catalog_event(event);
        if has_hashes {
            self.doubt_policies(netting);
        }
    }

    fn doubt_policies(&self, netting: &mut Netting) {
        self.policies.iter().for_each(|stamps| netting.note_finding(&Finding::Policies(stamps.clone())));
    }

    /// The catalog that the open transaction must have, even if it has not changed it.
    pub fn owed_catalog(&self, netting: &Netting) -> Option<Arc<Catalog>> {
        self.is_carried.then(|| Arc::new(netting.catalog().clone()))
    }
}
