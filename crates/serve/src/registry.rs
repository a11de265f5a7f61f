//! The catalog and the subscriptions, as clients find them without the engine's lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use sv_engine::Map;
use sv_model::{Catalog, Epoch, Position, SourceHistory};
use sv_query::Digest;

use crate::shared::Shared;

/// The access paths on which a subscription is wanted.
#[derive(Clone)]
pub(crate) enum Paths {
    Best,
    Except(Vec<u64>),
    Exactly(u64),
}

#[derive(Default)]
pub(crate) struct Registry {
    pub epoch: Epoch,
    pub catalog: Arc<Catalog>,
    /// The position of the transaction that brought the catalog.
    pub catalog_since: Position,
    /// A shape has several subscriptions while its clients move to new access paths.
    by_name: Map<Digest, SmallVec<[Arc<Shared>; 1]>>,
}

impl Registry {
    pub fn history(&self) -> SourceHistory {
        SourceHistory { epoch: self.epoch, incarnation: self.catalog.lineage.current() }
    }

    pub fn named(&self, name: Digest) -> &[Arc<Shared>] {
        self.by_name.get(&name).map_or(&[], |all| all)
    }

    pub fn find(&self, name: Digest, is_wanted: impl Fn(&Shared) -> bool) -> Option<Arc<Shared>> {
        self.named(name).iter().find(|it| !it.is_unproved.load(Relaxed) && is_wanted(it)).cloned()
    }

    /// The subscription that planning would give, if that is known without planning.
    pub fn find_on(&self, name: Digest, paths: &Paths) -> Option<Arc<Shared>> {
        self.find(name, |shared| match paths {
            Paths::Best => !shared.is_outdated(&self.catalog),
            Paths::Exactly(paths) => shared.paths == *paths,
            Paths::Except(_) => false,
        })
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Shared>> {
        self.by_name.values().flatten()
    }

    pub fn add(&mut self, name: Digest, shared: Arc<Shared>) {
        self.by_name.entry(name).or_default().push(shared);
    }

    pub fn remove(&mut self, name: Digest, shared: &Arc<Shared>) {
        let mut others = self.by_name.remove(&name).expect("it has a name");
        others.retain(|other| !Arc::ptr_eq(other, shared));
        self.by_name.extend((!others.is_empty()).then_some((name, others)));
    }
}
