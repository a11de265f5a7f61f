//! Work that must go on while its caller is not polled. Most of it never has to wait, and then needs no task.

use std::future::ready;

use futures::{FutureExt, TryFutureExt};
use sv_serve::Refusal;
use sv_serve::ledger::carried;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

const SHUTTING_DOWN: Refusal = Refusal::Unavailable("this node is shutting down");

pub enum Detached<T> {
    Done(T),
    Running(JoinHandle<T>),
}

/// Does the work here until it first waits, and gives the rest to a task of its own.
pub fn detach<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Detached<T> {
    let mut work = Box::pin(work);
    (&mut work).now_or_never().map_or_else(|| Detached::Running(tokio::spawn(carried(work))), Detached::Done)
}

impl<T> Detached<T> {
    /// The work goes on even if this is dropped.
    pub async fn outcome(self) -> Result<T, Refusal> {
        match self {
            Detached::Done(outcome) => Ok(outcome),
            Detached::Running(task) => task.await.map_err(|_| SHUTTING_DOWN),
        }
    }

    /// The work ends if this is dropped.
    pub fn unless_dropped(self) -> impl Future<Output = Result<T, Refusal>> {
        match self {
            Detached::Done(outcome) => ready(Ok(outcome)).left_future(),
            Detached::Running(task) => AbortOnDropHandle::new(task).map_err(|_| SHUTTING_DOWN).right_future(),
        }
    }
}
