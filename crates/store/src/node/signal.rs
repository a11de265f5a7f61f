//! A value that can be waited on. Tokio's `watch` wakes its waiters in a random order, which would keep a
//! seeded simulation from repeating itself.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Signal<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T: Clone> Signal<T> {
    pub fn new(value: T) -> Signal<T> {
        Signal { value: Mutex::new(value), changed: Notify::new() }
    }

    pub fn get(&self) -> T {
        self.value.lock().clone()
    }

    pub fn set(&self, value: T) {
        self.update(|current| *current = value);
    }

    pub fn update(&self, update: impl FnOnce(&mut T)) {
        update(&mut self.value.lock());
        self.changed.notify_waiters();
    }

    /// Waits until `pick` finds something in the value.
    pub async fn until<R>(&self, pick: impl Fn(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(picked) = pick(&self.value.lock()) {
                return picked;
            }
            changed.await;
        }
    }
}
