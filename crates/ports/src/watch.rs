//! A value that can be waited on. It is tokio's `watch`, except that waiters wake in the order that they
//! came. Tokio's wakes them at random, which would keep a seeded simulation from repeating itself.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::sync::watch::{self, Ref, error::RecvError};

#[derive(Clone, Default)]
struct Waiters(Arc<Notify>);

/// Wakes them when a sender goes, since it may have been the last.
#[derive(Clone, Default)]
struct Farewell(Waiters);

impl Drop for Farewell {
    fn drop(&mut self) {
        self.0.0.notify_waiters();
    }
}

// The fields are dropped in this order, so that those who wake find the channel closed.
#[derive(Default)]
pub struct Sender<T>(watch::Sender<T>, Farewell);

pub struct Receiver<T>(watch::Receiver<T>, Waiters);

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Sender<T> {
        Sender(watch::Sender::new(value), Farewell::default())
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver(self.0.subscribe(), self.1.0.clone())
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.0.borrow()
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.0.send_modify(modify);
        self.1.0.0.notify_waiters();
    }

    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|old| std::mem::swap(old, &mut value));
        value
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.0.borrow()
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.0.borrow_and_update()
    }

    pub fn has_changed(&self) -> Result<bool, RecvError> {
        self.0.has_changed()
    }

    /// Fails once every sender has gone and the last value has been seen.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            let woken = self.1.0.notified();
            if !matches!(self.0.has_changed(), Ok(false)) {
                return self.0.changed().await;
            }
            woken.await;
        }
    }

    pub async fn wait_for(&mut self, mut test: impl FnMut(&T) -> bool) -> Result<Ref<'_, T>, RecvError> {
        loop {
            let woken = self.1.0.notified();
            let open = self.0.has_changed();
            if let Some(value) = Some(self.0.borrow()).filter(|value| test(value)) {
                return Ok(value);
            }
            open?;
            woken.await;
        }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Sender<T> {
        Sender(self.0.clone(), self.1.clone())
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Receiver<T> {
        Receiver(self.0.clone(), self.1.clone())
    }
}
