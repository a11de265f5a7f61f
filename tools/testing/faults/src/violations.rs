//! The violations that are noticed while a round runs. The checker finds the others in the record afterwards.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_checker::{Kind, Violation, now};

#[derive(Clone, Default)]
pub struct Violations(Arc<Mutex<Vec<Violation>>>);

impl Violations {
    pub fn add(&self, kind: Kind, detail: String) {
        self.0.lock().push(Violation { kind, at: now(), detail });
    }

    pub fn take(&self) -> Vec<Violation> {
        std::mem::take(&mut self.0.lock())
    }
}
