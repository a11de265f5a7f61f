//! The engine's own threads. A busy driver moves to one of them, and its workers then run side by side on them all.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use sv_engine::{OneThread, Share, Threads};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// The threads start when they are first needed, so a small node never has them.
#[derive(Debug)]
pub struct Pool {
    count: usize,
    threads: OnceLock<ThreadPool>,
    planners: OnceLock<ThreadPool>,
}

/// Drops the future once its poll has ended, so that no timer is polled after the runtime has begun to shut down.
struct Cancel<T>(Arc<Mutex<Option<BoxFuture<'static, T>>>>);

impl<T> Drop for Cancel<T> {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

impl Pool {
    pub(crate) fn new(count: usize) -> Pool {
        Pool { count, threads: OnceLock::new(), planners: OnceLock::new() }
    }

    fn start(&self, name: &'static str) -> ThreadPool {
        let builder = ThreadPoolBuilder::new().thread_name(move |number| format!("{name}-{number}"));
        builder.num_threads(self.count).build().expect("the process can start a few more threads")
    }

    /// Runs a step of planning on one of as many threads again, in the order of arrival.
    pub(crate) async fn plan<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, outcome) = oneshot::channel();
        self.planners.get_or_init(|| self.start("planner")).spawn_fifo(move || drop(reply.send(work())));
        outcome.await.expect("a panic on one of the threads ends the process")
    }

    /// Runs a future on one of the threads, for as long as the caller waits for it. Each of its polls must be short.
    pub(crate) async fn host<T: Send + 'static>(&self, future: BoxFuture<'static, T>) -> T {
        let (future, runtime) = (Arc::new(Mutex::new(Some(future))), Handle::current());
        let (_cancel, (mut reply, outcome)) = (Cancel(future.clone()), oneshot::channel());
        let run =
            poll_fn(move |context| future.lock().as_mut().map_or(Poll::Pending, |it| it.poll_unpin(context)));
        self.threads.get_or_init(|| self.start("engine")).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = reply.closed() => {}
                    outcome = run => drop(reply.send(outcome)),
                }
            })
        });
        outcome.await.expect("a panic on one of the threads ends the process")
    }
}

impl Threads for Pool {
    /// A caller that is one of the threads takes back any share that no other has begun, so it does not wait for a thread
    /// that has no core. Any other caller does all the shares itself.
    fn run(&self, mut shares: Vec<Share<'_>>) {
        if shares.len() < 2 || rayon_core::current_thread_index().is_none() {
            return OneThread.run(shares);
        }
        let own = shares.remove(0);
        rayon_core::in_place_scope(|scope| {
            shares.into_iter().for_each(|share| scope.spawn(|_| share()));
            own();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A timer that is polled any later panics, and on these threads that aborts the process.
    #[test]
    fn a_future_that_is_in_a_poll_does_not_outlive_the_runtime() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (pool, alive, (began, has_begun)) = (Pool::new(1), Arc::new(()), oneshot::channel());
        let held = alive.clone();
        let busy = async move {
            let _held = held;
            began.send(()).unwrap();
            std::thread::sleep(Duration::from_millis(200));
            std::future::pending::<()>().await
        };
        runtime.spawn(async move { pool.host(busy.boxed()).await });
        runtime.block_on(has_begun).unwrap();
        drop(runtime);
        assert_eq!(Arc::strong_count(&alive), 1);
    }
}
