//! Runs connections on as few threads as keep up with them. As tasks of the runtime, the clients that one batch
//! wakes would wake every thread, for a millisecond of work between them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_task::Runnable;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

/// A hand that has worked for this long, and still has connections waiting, calls for another.
const PATIENCE: Duration = Duration::from_millis(2);

pub struct Crew {
    runtime: Handle,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Runnable>,
    /// The runtime's tasks that are taking from it. There is one at least, unless it is empty.
    hands: usize,
}

impl Crew {
    pub fn new() -> Arc<Crew> {
        Arc::new(Crew { runtime: Handle::current(), queue: Mutex::default() })
    }

    pub fn spawn(self: &Arc<Crew>, connection: impl Future<Output = ()> + Send + 'static) {
        let crew = self.clone();
        let (runnable, task) = async_task::spawn(connection, move |runnable| crew.push(runnable));
        task.detach();
        runnable.schedule();
    }

    fn push(self: &Arc<Crew>, runnable: Runnable) {
        self.queue.lock().ready.push_back(runnable);
        self.hire(1);
    }

    fn hire(self: &Arc<Crew>, most: usize) {
        let mut queue = self.queue.lock();
        if queue.hands < most && !queue.ready.is_empty() {
            queue.hands += 1;
            drop(queue);
            self.runtime.spawn(self.clone().work());
        }
    }

    fn take(&self) -> Option<Runnable> {
        let mut queue = self.queue.lock();
        let next = queue.ready.pop_front();
        queue.hands -= usize::from(next.is_none());
        next
    }

    async fn work(self: Arc<Crew>) {
        let mut since = Instant::now();
        while let Some(runnable) = self.take() {
            runnable.run();
            if since.elapsed() > PATIENCE {
                self.hire(self.runtime.metrics().num_workers());
                since = Instant::now();
            }
            tokio::task::consume_budget().await;
        }
    }
}
