//! The engine's side of a worker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use sv_engine::{TICK, Usage};
use sv_model::{Catalog, ColumnId, Epoch};
use sv_rows::RowCache;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::column_leases::LEASES_PER_RETENTION;
use crate::front::Front;
use crate::lag::Lag;
use crate::reads::Gateway;
use crate::refusal::Refusal;
use crate::requests::Inbox;
use crate::shared::Requests;
use crate::state::State;

/// Something that the driver is to do between two slices of work.
type Errand = Box<dyn FnOnce(&mut State) + Send>;

pub(crate) struct Node {
    pub number: usize,
    pub front: Arc<Front>,
    /// Only the driver changes it, so others do that through [`Node::with_state`].
    pub state: RwLock<State>,
    /// What clients have asked for, which the driver has yet to give the engine.
    pub requests: Arc<Requests>,
    pub errands: Inbox<Errand>,
    /// Whether some shapes have lately been ended as [one scan too many](crate::scan_limit).
    pub has_ended_scans: AtomicBool,
    /// The last measurement, and when it was made. It has a lock of its own, since it is needed while the engine's is held.
    pub lag: Mutex<(Instant, Lag)>,
    /// The CPU time of its thread at its last tick, if it has one of its own.
    pub cpu_time: Mutex<Duration>,
    /// Every read of rows goes through it, and then through the row cache.
    pub gateway: Arc<Gateway>,
}

impl std::ops::Deref for Node {
    type Target = Front;

    fn deref(&self) -> &Front {
        &self.front
    }
}

impl Node {
    pub fn new(number: usize, front: Arc<Front>, rows: RowCache) -> Node {
        let requests = Arc::<Requests>::default();
        Node {
            gateway: Gateway::new(rows, front.config.lease, front.large_rows.clone()),
            state: RwLock::new(State::new(front.clone(), requests.clone())),
            number,
            front,
            requests,
            errands: Inbox::default(),
            has_ended_scans: AtomicBool::new(false),
            cpu_time: Mutex::default(),
            lag: Mutex::new((Instant::now(), Lag::default())),
        }
    }

    /// Has the driver run a short function, and then do whatever that leads to.
    pub async fn with_state<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut State) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (reply, outcome) = oneshot::channel();
        self.errands.push(Box::new(|state| drop(reply.send(act(state)))));
        outcome.await.unwrap_or(Err(Refusal::unavailable("this node is shutting down")))
    }

    pub fn usage(&self) -> Usage {
        *self.usages[self.number].lock()
    }

    pub fn usage_of_others(&self) -> Usage {
        self.usages
            .iter()
            .enumerate()
            .filter(|(number, _)| *number != self.number)
            .map(|(_, it)| *it.lock())
            .sum()
    }

    pub fn lag(&self) -> Lag {
        let (measured, lag) = &*self.lag.lock();
        lag.overdue_by(measured.elapsed().saturating_sub(2 * TICK))
    }

    /// Takes or renews leases on the columns. Any of them that was omitted has been restored by the time this returns.
    pub async fn lease_columns(
        &self,
        epoch: Epoch,
        catalog: &Catalog,
        columns: BTreeSet<ColumnId>,
    ) -> Result<(), Refusal> {
        let (asked, position) = self.column_leases.confirm(self.ingest.clone(), epoch, &columns).await?;
        self.pass(epoch, position).await?;
        let expires = asked + self.config.retention / LEASES_PER_RETENTION;
        self.column_leases.grant((epoch, catalog), columns, position, expires);
        Ok(())
    }
}
