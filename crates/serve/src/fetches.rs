//! Runs the calls to the store that fill the engine's caches. There are few at a time, and no client waits for them.

use std::sync::Arc;

use sv_engine::{Engine, Fetch, Fetched, Input, ReadFailure, ReadRequest};
use sv_model::{DirectoryRead, SourceHistory};
use sv_ports::{Read, Store, StoreError};
use tokio::task::JoinSet;

use crate::scans::ScanPolicy;

pub(crate) struct Fetches {
    store: Arc<dyn Store>,
    scans: ScanPolicy,
    tasks: JoinSet<Input>,
}

impl Fetches {
    pub fn new(store: Arc<dyn Store>, scans: ScanPolicy) -> Fetches {
        Fetches { store, scans, tasks: JoinSet::new() }
    }

    /// Starts all that the engine wants.
    pub fn start(&mut self, engine: &mut Engine) {
        while let Some((id, fetch)) = engine.next_fetch() {
            // The store makes a directory by scanning the table.
            if let Fetch::Directory { arrangement, .. } = &fetch
                && let Some((arrangement, _)) = engine.catalog().arrangements.get(arrangement)
                && let Some(table) = engine.catalog().tables.get(&arrangement.table)
                && !self.scans.allows(&table.name)
            {
                self.tasks
                    .spawn(async move { Input::Fetched(id, Fetched::Directory(Err(ReadFailure::Invalid))) });
                continue;
            }
            let (epoch, incarnation) = (engine.epoch(), engine.catalog().lineage.current());
            let (history, heard) = (SourceHistory { epoch, incarnation }, engine.mark().frontier());
            let store = self.store.clone();
            self.tasks.spawn(async move {
                let fetched = match fetch {
                    Fetch::Directory { arrangement, through, limit_bytes } => {
                        let read = DirectoryRead { history, arrangement, through, limit_bytes };
                        Fetched::Directory(store.directory(read).await.map_err(classify))
                    }
                    Fetch::Rows(ReadRequest { groups, want, after, limit_bytes, priority, .. }) => {
                        let (groups, tab) = (groups.to_vec(), None);
                        let read = Read {
                            history,
                            groups,
                            want,
                            heard,
                            after,
                            limit_bytes,
                            priority,
                            tab,
                            filter: None,
                            columns: None,
                        };
                        Fetched::Rows(store.read(read).await.map_err(classify))
                    }
                };
                Input::Fetched(id, fetched)
            });
        }
    }

    /// Waits for a fetch to finish. It is cancel-safe.
    pub async fn next(&mut self) -> Input {
        match self.tasks.join_next().await {
            Some(Ok(input)) => input,
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => std::future::pending().await,
        }
    }
}

fn classify(error: StoreError) -> ReadFailure {
    if matches!(error, StoreError::Invalid(_)) { ReadFailure::Invalid } else { ReadFailure::Unavailable }
}
