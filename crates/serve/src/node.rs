//! The engine's side of a serve node, which an edge does not have.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use sv_model::{Catalog, ColumnId, Epoch};
use sv_ports::Log;

use crate::column_leases::{ColumnLeases, LEASES_PER_RETENTION};
use crate::front::Front;
use crate::overload::OverloadWatch;
use crate::refusal::Refusal;
use crate::shared::Requests;
use crate::stalls::StallWatch;
use crate::state::State;

pub(crate) struct Node {
    pub front: Arc<Front>,
    pub log: Arc<dyn Log>,
    /// It is never held across an await, and only for a few milliseconds at a time. No feed or channel takes it.
    pub state: RwLock<State>,
    /// What clients have asked for, which the driver has yet to give the engine.
    pub requests: Arc<Requests>,
    pub overload: OverloadWatch,
    pub stalls: Mutex<StallWatch>,
    pub column_leases: ColumnLeases,
}

impl std::ops::Deref for Node {
    type Target = Front;

    fn deref(&self) -> &Front {
        &self.front
    }
}

impl Node {
    pub fn new(front: Arc<Front>, log: Arc<dyn Log>) -> Node {
        let requests = Arc::<Requests>::default();
        Node {
            state: RwLock::new(State::new(front.clone(), requests.clone())),
            front,
            log,
            requests,
            overload: OverloadWatch::new(),
            stalls: Mutex::default(),
            column_leases: ColumnLeases::default(),
        }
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
        self.column_leases.grant(epoch, catalog, columns, expires);
        Ok(())
    }
}
