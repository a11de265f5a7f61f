//! Divides a long read into steps, between which its thread does other work.

use sv_limits::Fuel;

use crate::underway::Doing;

/// The work of one step, in units of about a hash lookup.
const STEP: usize = 4096;

pub(crate) struct Steps<'a> {
    fuel: Option<&'a Fuel>,
    unpaid: usize,
    /// All its work so far.
    pub work: usize,
    /// The work that others may be waiting for. Each step advances it.
    pub doing: Option<Doing>,
}

impl Steps<'_> {
    pub fn new(fuel: Option<&Fuel>) -> Steps<'_> {
        Steps { fuel, unpaid: 0, work: 0, doing: None }
    }

    /// Counts some work, and returns whether it is time to [rest](Steps::rest).
    #[must_use]
    pub fn is_due(&mut self, work: usize) -> bool {
        self.unpaid += work;
        self.work += work;
        self.unpaid >= STEP
    }

    pub async fn rest(&mut self) {
        let work = std::mem::take(&mut self.unpaid);
        match self.fuel {
            Some(fuel) => fuel.spend(work).await,
            None => tokio::task::yield_now().await,
        }
        self.doing.iter().for_each(Doing::advance);
    }

    pub async fn spend(&mut self, work: usize) {
        if self.is_due(work) {
            self.rest().await;
        }
    }
}
