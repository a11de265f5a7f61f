//! A value that can be waited on. It is tokio's `watch`, except that waiters wake in the order that they
//! came. Tokio's wakes them at random, which would keep a seeded simulation from repeating itself.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::sync::watch::{self, Ref, error::RecvError};
use tokio::task::coop::consume_budget;

/// Wakes the waiters when a sender goes, since it may have been the last.
#[derive(Clone, Default)]
struct WakeOnDrop(Arc<Notify>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

#[derive(Default)]
pub struct Sender<T> {
    // The fields are dropped in this order, so that those who wake find the channel closed.
    value: watch::Sender<T>,
    waiters: WakeOnDrop,
}

pub struct Receiver<T> {
    value: watch::Receiver<T>,
    waiters: Arc<Notify>,
}

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Sender<T> {
        Sender { value: watch::Sender::new(value), waiters: WakeOnDrop::default() }
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { value: self.value.subscribe(), waiters: self.waiters.0.clone() }
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.borrow().clone()
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.value.send_modify(modify);
        self.waiters.0.notify_waiters();
    }

    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|old| std::mem::swap(old, &mut value));
        value
    }

    /// Waits until `pick` finds something in the value. It cannot fail, since the caller has a sender.
    pub async fn until<R>(&self, pick: impl Fn(&T) -> Option<R>) -> R {
        loop {
            let woken = self.waiters.0.notified();
            if let Some(picked) = pick(&self.borrow()) {
                return picked;
            }
            woken.await;
        }
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.value.borrow_and_update()
    }

    pub fn has_changed(&self) -> Result<bool, RecvError> {
        self.value.has_changed()
    }

    /// Fails once every sender has gone and the last value has been seen.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            let woken = self.waiters.notified();
            if !matches!(self.value.has_changed(), Ok(false)) {
                return self.value.changed().await;
            }
            woken.await;
        }
    }

    pub async fn wait_for(&mut self, mut test: impl FnMut(&T) -> bool) -> Result<Ref<'_, T>, RecvError> {
        loop {
            let woken = self.waiters.notified();
            let open = self.value.has_changed();
            if let Some(value) = Some(self.value.borrow()).filter(|value| test(value)) {
                return Ok(value);
            }
            if let Err(closed) = open {
                // Otherwise a caller's loop might never yield, and its task could not be aborted.
                consume_budget().await;
                return Err(closed);
            }
            woken.await;
        }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Sender<T> {
        Sender { value: self.value.clone(), waiters: self.waiters.clone() }
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Receiver<T> {
        Receiver { value: self.value.clone(), waiters: self.waiters.clone() }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    #[tokio::test]
    async fn a_loop_that_waits_on_a_closed_channel_yields() {
        let (_, mut receiver) = super::channel(());
        let waits = async {
            for _ in 0..10_000 {
                assert!(receiver.wait_for(|()| false).await.is_err());
            }
        };
        assert_eq!(waits.now_or_never(), None);
    }
}
