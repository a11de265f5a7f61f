//! The threads on which the engine's workers run side by side.

use std::sync::OnceLock;

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use sv_engine::{Share, Threads};

/// The caller's thread is one of them. The others start when they are first needed, so a small node never has them.
#[derive(Debug)]
pub(crate) struct Pool {
    others: usize,
    threads: OnceLock<ThreadPool>,
}

impl Pool {
    pub fn new(threads: usize) -> Pool {
        Pool { others: (threads - 1).max(1), threads: OnceLock::new() }
    }
}

impl Threads for Pool {
    fn run(&self, mut shares: Vec<Share<'_>>) {
        let Some(own) = shares.pop() else { return };
        if shares.is_empty() {
            return own();
        }
        let start = || {
            let builder = ThreadPoolBuilder::new().thread_name(|number| format!("engine-worker-{number}"));
            builder.num_threads(self.others).build().expect("the process can start a few more threads")
        };
        self.threads.get_or_init(start).in_place_scope(|scope| {
            shares.into_iter().for_each(|share| scope.spawn(|_| share()));
            own();
        });
    }
}
