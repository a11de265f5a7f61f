//! The cache as its writer and its readers see it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use sv_limits::{Account, Fuel};
use sv_model::{Checkpoint, KeyedBatch, Page, Priority, Want};
use sv_ports::{Read, Store, StoreError};
use tokio::time::Instant;

use crate::fill::Fills;
use crate::group::Cached;
use crate::memory::{Demand, Memory};
use crate::moves::Moves;
use crate::pages;
use crate::register::Groups;
use crate::sieve::Sieve;
use crate::steps::Steps;
use crate::sweep::Sweep;
use crate::view::Question;

/// A read of more groups is left to the store.
const MOST_GROUPS: usize = 16_384;

pub struct Config {
    /// The process's.
    pub account: Account,
    /// A bound of the cache's own, besides the account's.
    pub limit_bytes: usize,
    /// How long the store keeps history. The cache keeps less.
    pub retention: Duration,
}

/// Its clones are the same cache. It answers [`Store::read`] from memory if it can, and otherwise asks the store. Of the
/// store's other questions it passes on only [`Store::is_out_of_reach`].
#[derive(Clone)]
pub struct RowCache {
    shared: Arc<Shared>,
    fuel: Option<Fuel>,
}

struct Shared {
    fills: Arc<Fills>,
    moves: Moves,
    /// Only the writer takes it.
    sweep: Mutex<Sweep>,
    /// The reads that were answered here, and the others.
    reads: [metrics::Counter; 2],
}

impl RowCache {
    /// Its fills run on the runtime on which this is called.
    pub fn new(store: Arc<dyn Store>, config: &Config) -> RowCache {
        let fills = Fills::new(store, Groups::new(Memory::new(&config.account, config.limit_bytes)));
        let reads =
            ["memory", "store"].map(|from| metrics::counter!("sharedview_group_reads_total", "from" => from));
        let shared = Shared {
            fills: Arc::new(fills),
            moves: Moves::default(),
            sweep: Mutex::new(Sweep::new(config.retention)),
            reads,
        };
        RowCache { shared: Arc::new(shared), fuel: None }
    }

    /// The same cache, for one user's narrowed queries. Their first read fills their groups, which may then take all the
    /// room that there is. A long read spends the fuel between its steps, where another only yields.
    pub fn for_narrowed_queries(&self, fuel: Fuel) -> RowCache {
        RowCache { shared: self.shared.clone(), fuel: Some(fuel) }
    }

    /// One writer must call this and [`RowCache::follow`] with each event of the log, in order. A read that is ahead of the
    /// writer goes to the store.
    pub fn start(&self, checkpoint: &Checkpoint) {
        let _writer = self.shared.sweep.lock();
        self.groups().start(checkpoint);
    }

    pub fn follow(&self, batch: &KeyedBatch) {
        let mut sweep = self.shared.sweep.lock();
        self.groups().follow(batch);
        sweep.run_if_due(self.groups());
        self.shared.moves.expire();
    }

    /// What it has charged to the account.
    pub fn bytes(&self) -> usize {
        self.groups().memory.bytes()
    }

    pub(crate) fn groups(&self) -> &Groups {
        &self.shared.fills.groups
    }

    /// Answers a read that needs no fill. A reader who must queue for the store need not queue for this.
    pub async fn hit(&self, read: &Read) -> Option<Page> {
        let groups = is_cacheable(read).then(|| self.find(read))??;
        self.page(read, &groups).await.inspect(|_| self.shared.reads[0].increment(1))
    }

    fn demand(&self, read: &Read) -> Demand {
        let is_narrowed =
            self.fuel.is_some() || read.filter.is_some() && read.priority == Priority::FirstSync;
        if is_narrowed { Demand::Constant } else { Demand::Occasional }
    }

    /// The read's remaining groups, if they all have what it needs.
    fn find(&self, read: &Read) -> Option<Vec<Arc<Cached>>> {
        let groups = read.remaining_groups().1;
        let mut found = Vec::with_capacity(groups.len());
        for group in groups {
            found.push(self.groups().get(group).filter(|it| it.covers(&it.state.lock(), read))?);
        }
        Some(found)
    }

    /// It is `None` if the store must be asked.
    async fn answer(&self, read: &Read, filled_bytes: &mut u64) -> Result<Option<Page>, StoreError> {
        if !is_cacheable(read) {
            return Ok(None);
        }
        let is_move = read.priority == Priority::Move;
        let may_wait = read.after.is_none() && !(is_move && matches!(read.want, Want::Changes { .. }));
        let mut may_fill = true;
        // If another's fill fails, it has a second round for one of its own.
        for is_last in [false, false, true] {
            if let Some(groups) = self.find(read) {
                return Ok(self.page(read, &groups).await);
            }
            let begin = || self.shared.fills.begin(read, self.demand(read), may_fill);
            let Some(filling) = (may_wait && !is_last).then(begin).flatten() else { break };
            may_fill &= !filling.has_begun_one();
            if !filling.wait(read, self.fuel.is_some(), filled_bytes).await? {
                break;
            }
        }
        Ok(None)
    }

    /// Has the store answer a read. Returns whether it had to be asked.
    async fn pass_on(&self, read: Read) -> Result<(Page, bool), StoreError> {
        let store = &self.shared.fills.store;
        if matches!(read.want, Want::Changes { .. })
            && let Some(changed) = self.groups().changed(&read)
        {
            if changed.is_empty() {
                return Ok((Page::default(), false));
            }
            let groups = changed.iter().map(|index| read.groups[*index as usize].clone()).collect();
            let mut page = store.read(read.of_groups(groups, read.limit_bytes)).await?;
            for group in page.items.iter_mut().map(|item| &mut item.group).chain(&mut page.filtered_out) {
                *group = changed[*group as usize];
            }
            return Ok((page, true));
        }
        // Its table has then had no migration that one reader has heard of and another has not.
        let is_alike_for_all = || {
            let register = self.groups().register.lock();
            read.heard <= register.frontier && register.suits(&read)
        };
        if read.priority == Priority::Move && read.tab.is_none() && is_alike_for_all() {
            return self.shared.moves.read(store, read).await;
        }
        Ok((store.read(read).await?, true))
    }

    async fn page(&self, read: &Read, groups: &[Arc<Cached>]) -> Option<Page> {
        let filter = read.filter.as_deref().zip(groups.first());
        let question = Question {
            read,
            demand: self.demand(read),
            is_shared_move: read.priority == Priority::Move && self.fuel.is_none(),
            memory: &self.groups().memory,
            now: Instant::now(),
            order: if let Want::Ordered { range, .. } = &read.want { Some(&range.order) } else { None },
            sieve: filter
                .map(|(filter, first)| Sieve::new(filter, &first.arranged.table))
                .unwrap_or_default(),
            by: OnceLock::new(),
        };
        let first = (read.groups.len() - groups.len()) as u32;
        let steps = &mut Steps::new(self.fuel.as_ref());
        let page = pages::answer(&question, (first, groups), steps).await?;
        Some(Page { work: steps.work, ..page })
    }
}

fn is_cacheable(read: &Read) -> bool {
    let has_cursor_in_order = matches!(read.want, Want::Ordered { .. }) && read.after.is_some();
    (1..=MOST_GROUPS).contains(&read.groups.len()) && !has_cursor_in_order
}

#[async_trait::async_trait]
impl Store for RowCache {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let mut filled_bytes = 0;
        let answer = self.answer(&read, &mut filled_bytes).await?;
        let (mut page, was_asked) = match answer {
            Some(page) => (page, false),
            None => self.pass_on(read).await?,
        };
        self.shared.reads[usize::from(was_asked)].increment(1);
        page.filled_bytes = page.filled_bytes.saturating_add(filled_bytes);
        Ok(page)
    }

    async fn is_out_of_reach(&self) -> bool {
        self.shared.fills.store.is_out_of_reach().await
    }
}
