//! Bounds the memory of pages that are far larger than was asked for.
//!
//! A page has at least one row, and a row can have a gigabyte, so a page's size is known only once it has been read.
//! To wait for memory then would be to wait while holding it. A page that does not fit is therefore dropped, and read
//! again once its size has been reserved.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Some of a [`Room`]'s bytes, which are given back when it is dropped. It is `None` if none were needed.
pub type Reserved = Option<OwnedSemaphorePermit>;

pub struct Room {
    /// A permit is a byte.
    free: Arc<Semaphore>,
    total: usize,
}

impl Room {
    /// Anything that is larger than `total` bytes takes them all.
    pub fn new(total: usize) -> Room {
        let total = total.min(u32::MAX as usize);
        Room { free: Arc::new(Semaphore::new(total)), total }
    }

    /// Returns what `read` gives, with room for its `size`. It may read more than once. What does not fit is given to
    /// `discard`. Each wait for room is given to `wait`, which may give up.
    pub async fn fit<T, E, Read, Wait>(
        &self,
        read: impl Fn() -> Read,
        size: impl Fn(&T) -> usize,
        discard: impl Fn(T),
        wait: impl Fn(Reserving) -> Wait,
    ) -> Result<(T, Reserved), E>
    where
        Read: Future<Output = Result<T, E>>,
        Wait: Future<Output = Result<Reserved, E>>,
    {
        let mut reserved: Reserved = None;
        loop {
            let value = read().await?;
            let bytes = size(&value).min(self.total);
            if bytes <= reserved.as_ref().map_or(0, |it| it.num_permits()) {
                return Ok((value, reserved));
            }
            drop(reserved);
            if let Ok(permits) = self.free.clone().try_acquire_many_owned(bytes as u32) {
                return Ok((value, Some(permits)));
            }
            discard(value);
            let permits = self.free.clone().acquire_many_owned(bytes as u32);
            reserved = wait(Box::pin(async { permits.await.ok() })).await?;
        }
    }
}

pub type Reserving = futures::future::BoxFuture<'static, Reserved>;

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn what_does_not_fit_is_not_held_while_it_waits_and_holds_up_nothing_that_needs_no_room() {
        let (room, copies) = (Room::new(10), Arc::new(()));
        let fit = |bytes: usize| {
            let read = || async { Ok::<_, Infallible>(copies.clone()) };
            room.fit(read, move |_| bytes, drop, |reserving| reserving.map(Ok))
        };
        let larger_than_all = fit(25).await;
        let mut waiting = pin!(fit(6));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(fit(0).now_or_never().is_some());
        assert_eq!(Arc::strong_count(&copies), 2);
        drop(larger_than_all);
        let _held = waiting.await;
        assert!(fit(4).now_or_never().is_some() && fit(5).now_or_never().is_none());
    }
}
