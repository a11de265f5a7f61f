//! A number at which the engine changes its ways. A debug build counts how often it does.

#[cfg(debug_assertions)]
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// Its clones share the count, so a test can keep one and give another to the engine.
#[derive(Clone, Debug)]
pub struct Threshold<T = usize> {
    pub(super) value: T,
    #[cfg(debug_assertions)]
    times_reached: Arc<AtomicU64>,
}

impl<T: Copy + Ord> Threshold<T> {
    pub fn new(value: T) -> Threshold<T> {
        Threshold {
            value,
            #[cfg(debug_assertions)]
            times_reached: Arc::default(),
        }
    }

    /// The bare value. The caller should [`count`](Threshold::count) the times when it makes a difference.
    pub fn get(&self) -> T {
        self.value
    }

    pub fn is_reached_by(&self, amount: T) -> bool {
        self.count(amount >= self.value)
    }

    pub fn is_exceeded_by(&self, amount: T) -> bool {
        self.count(amount > self.value)
    }

    /// The amount, or the threshold if that is less.
    pub fn cap(&self, amount: T) -> T {
        if self.is_exceeded_by(amount) { self.value } else { amount }
    }

    /// The amount, or the threshold if that is more.
    pub fn floor(&self, amount: T) -> T {
        if self.is_exceeded_by(amount) { amount } else { self.value }
    }

    pub(super) fn times_reached(&self) -> u64 {
        #[cfg(debug_assertions)]
        return self.times_reached.load(Relaxed);
        #[cfg(not(debug_assertions))]
        0
    }

    /// Returns its argument.
    pub fn count(&self, is_reached: bool) -> bool {
        #[cfg(debug_assertions)]
        if is_reached {
            self.times_reached.fetch_add(1, Relaxed);
        }
        is_reached
    }
}
