//! Whatever answers the clients of a node: its own workers, or an edge's serve nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_model::{Catalog, Epoch, Position};
use sv_serve::{Refusal, Serve, ShapesJudge};

use crate::link::edge::Edge;
use crate::workers::Workers;

#[derive(Clone)]
pub enum Upstream {
    Workers(Arc<Workers>),
    Edge(Arc<Edge>),
}

impl Upstream {
    /// An edge has none.
    pub fn serve(&self) -> Option<&Serve> {
        if let Upstream::Workers(workers) = self { Some(workers.serve()) } else { None }
    }

    pub fn edge(&self) -> Option<&Edge> {
        if let Upstream::Edge(edge) = self { Some(edge) } else { None }
    }

    /// Fails with the reason while no new client can be served.
    pub fn health(&self) -> Result<(), Refusal> {
        match self {
            Upstream::Workers(workers) => workers.health(),
            Upstream::Edge(edge) => edge.health(),
        }
    }

    /// [`Upstream::health`], but for a channel, which may also resume while no node hears the log.
    pub fn takes_channels(&self) -> Result<(), Refusal> {
        match self {
            Upstream::Workers(workers) => workers.serve().takes_channels(),
            Upstream::Edge(edge) if edge.takes_channels() => Ok(()),
            Upstream::Edge(edge) => edge.health(),
        }
    }

    /// Whether there is time for clients that another node is still serving.
    pub fn takes_moves(&self) -> bool {
        match self {
            Upstream::Workers(workers) => workers.serve().takes_moves(),
            Upstream::Edge(edge) => edge.takes_moves(),
        }
    }

    /// Whether a client has asked for a query since the last call.
    pub fn take_arrival(&self) -> bool {
        match self {
            Upstream::Workers(workers) => workers.serve().take_arrival(),
            Upstream::Edge(edge) => edge.has_arrival.swap(false, Relaxed),
        }
    }

    /// How many channels and requests this node's own sockets have.
    pub fn conversations(&self) -> usize {
        match self {
            Upstream::Workers(workers) => workers.conversations(),
            Upstream::Edge(edge) => edge.conversations(),
        }
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Upstream::Workers(workers) => workers.serve().epoch(),
            Upstream::Edge(edge) => edge.epoch(),
        }
    }

    pub fn frontier(&self) -> Position {
        match self {
            Upstream::Workers(workers) => workers.frontier(),
            Upstream::Edge(edge) => edge.frontier(),
        }
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        match self {
            Upstream::Workers(workers) => workers.serve().newest_catalog(),
            Upstream::Edge(edge) => edge.catalog(),
        }
    }

    /// Call it once, before any named shape is served.
    pub fn judge_shapes_by(&self, judge: Arc<dyn ShapesJudge>) {
        match self {
            Upstream::Workers(workers) => workers.serve().judge_shapes_by(judge),
            Upstream::Edge(edge) => edge.judge_shapes_by(judge),
        }
    }

    /// Waits for a position that the source has given.
    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        match self {
            Upstream::Workers(workers) => workers.serve().reach(epoch, position).await,
            Upstream::Edge(edge) => edge.pass(epoch, position).await,
        }
    }

    /// Waits for all that the source had committed at the call.
    pub async fn pass_source(&self, epoch: Epoch) -> Result<(), Refusal> {
        match self {
            Upstream::Workers(workers) => workers.serve().pass_source(epoch).await,
            Upstream::Edge(edge) => edge.pass_source(epoch).await,
        }
    }
}
