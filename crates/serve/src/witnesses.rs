//! Finds the [`Witness`] of a position.
//!
//! The node remembers the times of the latest commits, which covers nearly every request. For an older position it asks
//! the store for a whole block of the log, once for all the clients that are in it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use sv_model::{Batch, CommitTime, CommitTimes, Position, SourceHistory, Witness};
use sv_ports::{CommitsRead, SingleFlight, Store, StoreError};
use tokio::time::{sleep, timeout};

use crate::refusal::Refusal;

/// How long a client waits for a store that is away, before it is told to try again.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(100);
/// Besides its commits, a cached block takes about as much memory as this many more.
const BLOCK_OVERHEAD: usize = 8;

pub(crate) struct Witnesses {
    store: Arc<dyn Store>,
    /// How often the worker has started afresh from the log, and the commits since. Those before may be of another future.
    known: RwLock<(u64, KnownCommits)>,
    /// By the number of starts and [`CommitsRead::through`].
    reads: SingleFlight<(u64, Position, Purpose), Answer>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// It goes out with a position. History from before the times were kept is sent without.
    Give,
    /// A client has brought one, and must refetch if no store has it.
    Compare,
}

/// The position that a read was made for, and what the store answered.
type Answer = (Position, Result<Arc<CommitTimes>, StoreError>);

/// The commits of one history, which all the workers that are in it share.
#[derive(Clone, Default)]
pub(crate) struct KnownCommits(Arc<RwLock<Known>>);

#[derive(Default)]
struct Known {
    /// `recent` has every commit in `(after, reached]`, and at most `most_commits`.
    after: Position,
    reached: Position,
    recent: VecDeque<CommitTime>,
    most_commits: usize,
    /// What the store has answered, by [`CommitsRead::through`]. The oldest answers go first.
    blocks: BTreeMap<Position, Arc<CommitTimes>>,
    block_order: VecDeque<(Position, usize)>,
    block_commits: usize,
}

impl Known {
    /// The position whose witness the store must give, and the end of its block, if `recent` has no commit by then.
    fn to_read(&self, position: Position) -> (Position, Position) {
        let at = position.min(self.after);
        (at, CommitTimes::block_end(at).min(self.after))
    }

    fn last_through(&self, position: Position) -> Option<CommitTime> {
        if position > self.reached {
            return None;
        }
        // Most positions are after the newest commit.
        let newest = self.recent.back().filter(|newest| newest.position <= position);
        let recent = newest.or_else(|| {
            self.recent.get(self.recent.partition_point(|commit| commit.position <= position).checked_sub(1)?)
        });
        recent.copied().or_else(|| {
            let (at, through) = self.to_read(position);
            self.blocks.get(&through)?.last_through(at)
        })
    }

    fn keep(&mut self, through: Position, block: Arc<CommitTimes>) {
        let weight = block.0.len() + BLOCK_OVERHEAD;
        while self.block_commits + weight > self.most_commits / 2
            && let Some((oldest, weight)) = self.block_order.pop_front()
        {
            self.blocks.remove(&oldest);
            self.block_commits -= weight;
        }
        self.blocks.insert(through, block);
        self.block_order.push_back((through, weight));
        self.block_commits += weight;
    }
}

impl KnownCommits {
    pub fn after(after: Position, most_commits: usize) -> KnownCommits {
        KnownCommits(Arc::new(RwLock::new(Known { most_commits, after, reached: after, ..Known::default() })))
    }

    pub fn is(&self, other: &KnownCommits) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn note(&self, batch: &Batch) {
        let known = &mut *self.0.write();
        for commit in batch.transactions.iter().map(CommitTime::of) {
            // A large transaction comes in several parts.
            if commit.position <= known.reached {
                continue;
            }
            if known.recent.len() >= known.most_commits
                && let Some(oldest) = known.recent.pop_front()
            {
                known.after = oldest.position;
            }
            known.recent.push_back(commit);
        }
        known.reached = batch.to.position;
    }
}

impl Witnesses {
    pub fn new(store: Arc<dyn Store>) -> Witnesses {
        Witnesses { store, known: RwLock::default(), reads: SingleFlight::default() }
    }

    /// Forgets the commits that it had, since the batches that follow need not continue those before.
    pub fn start(&self, commits: KnownCommits) {
        let known = &mut *self.known.write();
        *known = (known.0 + 1, commits);
    }

    pub fn starts(&self) -> u64 {
        self.known.read().0
    }

    /// The witness, if finding it needs no read.
    pub fn in_memory(&self, position: Position) -> Option<Witness> {
        self.last_commit(position).map(CommitTime::witness)
    }

    /// The last commit up to the position, if finding it needs no read.
    pub fn last_commit(&self, position: Position) -> Option<CommitTime> {
        self.known.read().1.0.read().last_through(position)
    }

    /// It is `None` if the time of the commit is gone for good, or was never kept. The node must have reached the position.
    pub async fn find(
        &self,
        history: SourceHistory,
        position: Position,
        purpose: Purpose,
    ) -> Result<Option<Witness>, Refusal> {
        Ok(self.find_commit(history, position, purpose).await?.map(CommitTime::witness))
    }

    /// The last commit up to the position, which [`Witnesses::find`] makes the witness from.
    pub async fn find_commit(
        &self,
        history: SourceHistory,
        position: Position,
        purpose: Purpose,
    ) -> Result<Option<CommitTime>, Refusal> {
        let mut refusal = Refusal::unavailable("the store is unavailable");
        let retries = async {
            loop {
                match self.attempt(history, position, purpose).await {
                    Ok(commit) => return Some(commit),
                    Err(StoreError::TooOld) => return None,
                    Err(error) => refusal = error.into(),
                }
                sleep(RETRY).await;
            }
        };
        timeout(PATIENCE, retries).await.map_err(|_| refusal)
    }

    async fn attempt(
        &self,
        history: SourceHistory,
        position: Position,
        purpose: Purpose,
    ) -> Result<CommitTime, StoreError> {
        loop {
            let (starts, KnownCommits(known)) = self.known.read().clone();
            let (at, through) = {
                let known = known.read();
                match known.last_through(position) {
                    Some(commit) => return Ok(commit),
                    None if position > known.reached => return Err(sv_ports::Outage::Behind.into()),
                    None => known.to_read(position),
                }
            };
            let store = self.store.clone();
            let read = async move {
                metrics::counter!("sharedview_witness_reads_total").increment(1);
                let read = CommitsRead { history, at, through, is_optional: purpose == Purpose::Give };
                let block = store.commit_times(read).await.map(Arc::new);
                if let Ok(block) = &block {
                    known.write().keep(through, block.clone());
                }
                (at, block)
            };
            // The store's times may begin inside the block, between this position and the one that the read was for.
            match self.reads.share((starts, through, purpose), read).await? {
                (_, Ok(block)) if let Some(commit) = block.last_through(at) => return Ok(commit),
                (read_at, Ok(_)) if read_at == at => return Err(StoreError::TooOld),
                (read_at, Err(error)) if read_at >= at || error != StoreError::TooOld => return Err(error),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::time::Instant;

    use sv_model::{Mark, Page, Transaction};
    use sv_ports::Read;

    use super::*;

    struct NoStore;

    #[async_trait::async_trait]
    impl Store for NoStore {
        async fn read(&self, _: Read) -> Result<Page, StoreError> {
            unreachable!("every position is in memory")
        }
    }

    /// The least time of several rounds, in nanoseconds for each call.
    fn nanos(calls: u64, mut call: impl FnMut(u64)) -> f64 {
        let round = |_| {
            let began = Instant::now();
            (0..calls).for_each(&mut call);
            began.elapsed().as_nanos() as f64 / calls as f64
        };
        (0..50).map(round).fold(f64::MAX, f64::min)
    }

    #[test]
    #[ignore = "it is a measurement"]
    fn cost_of_witnesses() {
        let witnesses = Witnesses::new(Arc::new(NoStore));
        let commits = KnownCommits::after(Position(0), 1 << 20);
        witnesses.start(commits.clone());
        let (position, catalog, changes) = Default::default();
        let transactions = vec![Transaction { position, xid: 1, committed_at: 0, catalog, changes }; 250];
        let mut batch = Batch {
            epoch: Default::default(),
            from: Mark::whole(position),
            to: Mark::whole(position),
            transactions,
        };
        let noting = nanos(1000, |_| {
            for transaction in &mut batch.transactions {
                batch.to.position.0 += 500;
                transaction.position = batch.to.position;
            }
            commits.note(&batch);
        });
        println!("{:.1} ns to note a commit", noting / 250.0);
        for (age, commits) in
            [("the newest position", 1), ("the last 100 ms", 2500), ("the last 40 s", 1_000_000)]
        {
            let back = |call: u64| 500 * (call.wrapping_mul(0x9e37_79b9_7f4a_7c15) % commits);
            let find = |call| {
                _ = black_box(witnesses.in_memory(Position(batch.to.position.0 - back(call))).unwrap())
            };
            println!("{:.1} ns for a witness of {age}", nanos(50_000, find));
        }
    }
}
