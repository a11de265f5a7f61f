//! Callers who want the same thing at the same time share one call to the source.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::Position;
use sv_ports::{IngestError, Outage, watch};

const MAX_FLIGHTS: usize = 256;

type Outcome = Result<Position, IngestError>;

pub struct Flights<K>(Arc<Mutex<BTreeMap<K, watch::Receiver<Option<Outcome>>>>>);

impl<K: Ord + Clone + Send + 'static> Flights<K> {
    pub fn new() -> Flights<K> {
        Flights(Arc::default())
    }

    /// Runs `work`, unless a call with the same key is under way, in which case it shares that outcome. The work
    /// goes on even if its callers give up.
    pub async fn share(&self, key: K, work: impl Future<Output = Outcome> + Send + 'static) -> Outcome {
        let mut outcome = self.board(key, work)?;
        let landed = outcome.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        landed.unwrap_or(Err(IngestError::NotLeader))
    }

    fn board(
        &self,
        key: K,
        work: impl Future<Output = Outcome> + Send + 'static,
    ) -> Result<watch::Receiver<Option<Outcome>>, IngestError> {
        let mut flights = self.0.lock();
        if let Some(outcome) = flights.get(&key) {
            return Ok(outcome.clone());
        }
        if flights.len() >= MAX_FLIGHTS {
            return Err(Outage::Overloaded.into());
        }
        let (land, outcome) = watch::channel(None);
        flights.insert(key.clone(), outcome.clone());
        let flights = self.0.clone();
        tokio::spawn(async move {
            let outcome = work.await;
            flights.lock().remove(&key);
            land.send_replace(Some(outcome));
        });
        Ok(outcome)
    }
}
