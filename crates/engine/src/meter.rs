//! Counting memory. Many plans can hold the same changed row, and the node counts it once for as long as any does.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;

use crate::event::Candidate;

/// A [`Charge`] or some [`HeldRows`] count towards it for as long as they exist.
#[derive(Clone, Default)]
pub struct Meter(Arc<Counts>);

#[derive(Default)]
struct Counts {
    own: AtomicUsize,
    of_all_plans: Arc<AtomicUsize>,
}

impl Meter {
    /// What has been charged to it, as if nobody shared that.
    pub fn bytes(&self) -> usize {
        self.0.own.load(Relaxed)
    }

    /// A meter for one more of the node's plans.
    pub fn for_plan(&self) -> Meter {
        Meter(Arc::new(Counts { own: AtomicUsize::new(0), of_all_plans: self.0.of_all_plans.clone() }))
    }

    /// The memory of the rows that all those plans hold.
    pub fn bytes_of_all_plans(&self) -> usize {
        self.0.of_all_plans.load(Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.own.fetch_add(bytes, Relaxed);
        Charge(self.clone(), bytes)
    }

    pub fn hold(&self, rows: impl IntoIterator<Item = Arc<Candidate>>) -> HeldRows {
        let mut held = HeldRows { rows: SmallVec::new(), charge: Charge(self.clone(), 0) };
        held.extend(rows);
        held
    }
}

pub struct Charge(Meter, usize);

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        if bytes != self.1 {
            self.0.0.own.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.1, bytes)), Relaxed);
        }
    }
}

impl Clone for Charge {
    fn clone(&self) -> Charge {
        self.0.charge(self.1)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.own.fetch_sub(self.1, Relaxed);
    }
}

/// A list of candidates that live delivery has in hand.
pub struct HeldRows {
    rows: SmallVec<[Arc<Candidate>; 1]>,
    charge: Charge,
}

const PLACE_BYTES: usize = size_of::<Arc<Candidate>>();

impl HeldRows {
    /// Its share of [`Meter::bytes`].
    pub fn bytes(&self) -> usize {
        self.charge.1
    }

    pub fn extend(&mut self, rows: impl IntoIterator<Item = Arc<Candidate>>) {
        let (known, Charge(Meter(counts), charged)) = (self.rows.len(), &mut self.charge);
        self.rows.extend(rows);
        let (mut own, mut unheld) = (0, 0);
        for row in &self.rows[known..] {
            own += row.bytes();
            unheld += PLACE_BYTES + row.hold();
        }
        *charged += own;
        counts.own.fetch_add(own, Relaxed);
        counts.of_all_plans.fetch_add(unheld, Relaxed);
    }

    /// Returns the candidates, and leaves it empty.
    pub fn take(&mut self) -> Vec<Arc<Candidate>> {
        self.release();
        self.charge = Charge(self.charge.0.clone(), 0);
        std::mem::take(&mut self.rows).into_vec()
    }

    fn release(&self) {
        let unheld = self.rows.iter().map(|row| PLACE_BYTES + row.release());
        self.charge.0.0.of_all_plans.fetch_sub(unheld.sum(), Relaxed);
    }
}

impl Deref for HeldRows {
    type Target = [Arc<Candidate>];

    fn deref(&self) -> &[Arc<Candidate>] {
        &self.rows
    }
}

impl Drop for HeldRows {
    fn drop(&mut self) {
        self.release();
    }
}
