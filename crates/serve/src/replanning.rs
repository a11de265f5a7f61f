//! Answers a request again if a migration overtook it, so that its client need not be told to ask again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_engine::TICK;
use sv_model::Catalog;
use tokio::time::{Instant, sleep};

use crate::refusal::Refusal;
use crate::serve::Serve;

/// A node that migrations overtake more often than this is too far behind, and the client should try another.
const ATTEMPTS: usize = 16;
/// The ingester or a store may have refused a request because of a migration that is still on its way to this node.
const CATALOG_WAIT: Duration = Duration::from_secs(2);

impl Serve {
    /// Repeats `answer` if it fails with [`Refusal::overtaken`], once this node has another catalog than it began with.
    /// Each attempt must start from what the client sent, and send nothing. It is then just what the client's own retry
    /// would have been.
    pub async fn replanning<T, Error, Answer>(&self, answer: impl Fn() -> Answer) -> Result<T, Error>
    where
        Error: From<Refusal> + PartialEq,
        Answer: Future<Output = Result<T, Error>>,
    {
        for _ in 0..ATTEMPTS {
            // An idle long poll must not keep a former catalog in memory.
            let catalog = Arc::downgrade(&self.catalog());
            match answer().await {
                Err(error) if error == Refusal::overtaken().into() => {}
                outcome => return outcome,
            }
            if !Box::pin(self.moves_on_from(&catalog)).await {
                break;
            }
        }
        Err(Refusal::overtaken().into())
    }

    async fn moves_on_from(&self, catalog: &Weak<Catalog>) -> bool {
        let deadline = Instant::now() + CATALOG_WAIT;
        while catalog.as_ptr() == Arc::as_ptr(&self.catalog()) {
            if deadline <= Instant::now() {
                return false;
            }
            sleep(TICK).await;
        }
        true
    }
}
