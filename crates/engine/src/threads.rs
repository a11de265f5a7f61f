//! The engine has no threads of its own. Its driver lends it some.

/// One worker's share of a step.
pub type Share<'a> = Box<dyn FnOnce() + Send + 'a>;

pub trait Threads: std::fmt::Debug + Send + Sync {
    /// Returns once all the shares have run, in any order or at the same time.
    fn run(&self, shares: Vec<Share<'_>>);
}

/// Runs the shares one after another, on the caller's thread.
#[derive(Debug)]
pub struct OneThread;

impl Threads for OneThread {
    fn run(&self, shares: Vec<Share<'_>>) {
        shares.into_iter().for_each(|share| share());
    }
}

/// Makes a share of each item.
pub fn run_each<T: Send>(threads: &dyn Threads, items: impl IntoIterator<Item = T>, act: impl Fn(T) + Sync) {
    let act = &act;
    threads.run(items.into_iter().map(|item| Box::new(move || act(item)) as Share<'_>).collect());
}
