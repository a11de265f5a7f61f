//! Fetches the groups that a read lacks, once for the process.
//!
//! A fill is a task of its own, which goes on if its reader leaves. That reader waits for the first page, as it would have for
//! the store's own answer. So does any other that would have asked the store for the same. They wait for the rest too if the
//! store would have to sort or sift all of it. Otherwise a reader waits only [for a while](crate::underway), and a move not at all.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_model::{Group, Item, Page, Position, Priority, Want, planted};
use sv_ports::{Outage, Read, Store, StoreError, group_hash};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use crate::group::{Cached, ChangedRows, Logged, Phase};
use crate::memory::Demand;
use crate::register::Groups;
use crate::rows::Builder;
use crate::sweep::SHORT_LIFETIME;
use crate::underway::{Doing, Underway};

/// Fills outlive their readers, and so the readers' turns do not bound them. Fewer may go on past their first page.
const MOST_FILLS: usize = 256;
const MOST_LONG_FILLS: usize = 8;
/// Ordered reads may begin so many more. The store would otherwise sort all of such a read's groups, cached or not, and again for
/// the next reader. That would happen only while it is slow, and make it slower.
const MOST_FILLS_FOR_ORDERS: usize = 2048;
/// A read that has been lost does not keep its groups from being filled for longer than this.
const PAGE_TIME: Duration = Duration::from_secs(60);
/// A move does not wait for so long.
const MOVE_PAGE_TIME: Duration = Duration::from_secs(5);
const PAGES_OF_CHANGES: usize = 4;
const MOST_SEEN: usize = 1 << 19;

pub(crate) struct Fills {
    pub store: Arc<dyn Store>,
    pub groups: Groups,
    runtime: Handle,
    turns: Arc<Semaphore>,
    turns_for_orders: Arc<Semaphore>,
    long_turns: Semaphore,
    /// The hashes of the groups that a plain first sync has read since a time, and in the period before it.
    seen: Mutex<(Instant, [HashSet<u64, FixedState>; 2])>,
}

/// What the source had to read for a fill's first page.
type FirstPage = Result<u64, StoreError>;

/// The fills that a read needs.
pub(crate) struct Filling {
    begun: Option<oneshot::Receiver<FirstPage>>,
    /// Each comes with whether the read lacks the rows of all its groups, and is no more urgent.
    all: Vec<(Underway, bool)>,
}

impl Filling {
    /// Returns whether the fills have all ended. What the read has cost the source is added to `filled_bytes`.
    pub async fn wait(self, read: &Read, is_lens: bool, filled_bytes: &mut u64) -> Result<bool, StoreError> {
        if let Some(first_page) = self.begun {
            *filled_bytes += first_page.await.unwrap_or(Ok(0))?;
        }
        let is_move = read.priority == Priority::Move;
        let page_time = if is_move { MOVE_PAGE_TIME } else { PAGE_TIME };
        let needs_all =
            (matches!(read.want, Want::Ordered { .. }) || read.filter.is_some()) && (is_lens || !is_move);
        for (mut fill, is_alike) in self.all {
            if is_alike && needs_all {
                fill.wait_while_it_advances(page_time).await;
            } else if is_alike {
                fill.wait_for_first_part(page_time).await;
            }
            if !(fill.has_ended() || !is_move && fill.wait().await) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn has_begun_one(&self) -> bool {
        self.begun.is_some()
    }
}

struct Fill {
    fills: Arc<Fills>,
    /// The read that began it, without its groups.
    read: Read,
    demand: Demand,
    /// The groups whose rows are wanted, at the first position of the read.
    rowless: Vec<Arc<Cached>>,
    /// Those whose changes are wanted, from there as far as `through`.
    short: Vec<Arc<Cached>>,
    through: Position,
    doing: Doing,
    _turn: OwnedSemaphorePermit,
}

impl Fills {
    pub fn new(store: Arc<dyn Store>, groups: Groups) -> Fills {
        let (turns, long_turns) = (Arc::new(Semaphore::new(MOST_FILLS)), Semaphore::new(MOST_LONG_FILLS));
        let seen = Mutex::new((Instant::now(), Default::default()));
        let turns_for_orders = Arc::new(Semaphore::new(MOST_FILLS_FOR_ORDERS));
        Fills { store, groups, runtime: Handle::current(), turns, turns_for_orders, long_turns, seen }
    }

    /// It is `None` if the read should go to the store.
    pub fn begin(self: &Arc<Self>, read: &Read, demand: Demand, may_fill: bool) -> Option<Filling> {
        let (mut lacking, from) = (Vec::new(), read.want.span().0);
        // Each fill, with its priority, and how many of its groups the read has not named so far.
        let mut others = Vec::<(Underway, (Priority, u16))>::new();
        let register = &mut *self.groups.register.lock();
        register.suits(read).then_some(())?;
        for group in &read.groups {
            let Some(cached) = self.groups.get(group).filter(|it| !it.arranged.has_ended()) else {
                lacking.push((group, None));
                continue;
            };
            let mut state = cached.state.lock();
            let is_being_filled = !state.fill.has_ended();
            match state.phase {
                _ if cached.covers(&state, read) => {}
                Phase::TooLarge => return None,
                Phase::Gone => lacking.push((group, None)),
                Phase::Followed if is_being_filled => {
                    let known = others.iter().rposition(|(fill, _)| fill.is(&state.fill));
                    others.extend(known.is_none().then(|| (state.fill.clone(), state.fill_size)));
                    let index = known.unwrap_or(others.len() - 1);
                    others[index].1.1 -= 1;
                }
                Phase::Followed if state.since > from && state.too_early >= Some(from) => return None,
                Phase::Followed => lacking.push((group, Some(cached.clone()))),
            }
        }
        let wants_rows = !matches!(read.want, Want::Changes { .. });
        let is_alike = |(priority, unnamed)| wants_rows && priority <= read.priority && unnamed == 0;
        let mut all = Vec::from_iter(others.into_iter().map(|(fill, size)| (fill, is_alike(size))));
        if read.priority == Priority::Move && all.iter().any(|(_, is_alike)| !is_alike) {
            return None;
        } else if lacking.is_empty() {
            return Some(Filling { begun: None, all });
        }
        let new = Vec::from_iter(lacking.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        (may_fill
            && register.begun.is_whole()
            && self.groups.memory.has_room(demand)
            && self.is_wanted(read, demand, &new))
        .then_some(())?;
        let turns = [&self.turns]
            .into_iter()
            .chain(matches!(read.want, Want::Ordered { .. }).then_some(&self.turns_for_orders));
        let (turn, doing) = (turns.flat_map(|it| it.clone().try_acquire_owned()).next()?, Doing::begin());
        let (mut rowless, mut short, mut through) = (Vec::new(), Vec::new(), from);
        let size = (read.priority, lacking.len() as u16);
        for (group, cached) in lacking {
            let cached = cached.or_else(|| self.groups.add(register, group, demand))?;
            let mut state = cached.state.lock();
            (state.fill, state.fill_size, through) = (doing.watch(), size, through.max(state.since));
            rowless.extend((state.rows.is_none() && wants_rows).then(|| cached.clone()));
            short.extend((state.since > from).then(|| cached.clone()));
        }
        let read = Read {
            filter: None,
            columns: None,
            ..read.of_groups(Vec::new(), self.groups.memory.page_bytes())
        };
        all.push((doing.watch(), true));
        let fill = Fill { fills: self.clone(), read, demand, rowless, short, through, doing, _turn: turn };
        let (sender, first_page) = oneshot::channel();
        self.runtime.spawn(fill.run(sender));
        Some(Filling { begun: Some(first_page), all })
    }

    /// Whether the read's groups are likely to be read again. The cache has nothing of the `new` ones.
    fn is_wanted(&self, read: &Read, demand: Demand, new: &[&Group]) -> bool {
        let has_most = 2 * new.len() < read.groups.len();
        match read.want {
            Want::Changes { .. } => has_most,
            // The engine shares a move's read among its subscriptions, and seldom repeats it. A lens does neither.
            _ if read.priority == Priority::Move && demand == Demand::Occasional => has_most,
            // A window's groups are read again whenever its margin runs out.
            Want::Ordered { .. } => true,
            Want::Rows { .. } if demand == Demand::Constant => true,
            // A plain shape is often read only once. Other reads of rows are for views, which keep what they need.
            Want::Rows { .. } => read.priority == Priority::FirstSync && self.have_been_seen(new),
        }
    }

    /// Notes a read of the groups, and returns whether each has had another lately. The log is not followed for them.
    fn have_been_seen(&self, groups: &[&Group]) -> bool {
        let (since, [newer, older]) = &mut *self.seen.lock();
        if since.elapsed() > SHORT_LIFETIME || newer.len() > MOST_SEEN.min(self.groups.memory.page_bytes()) {
            (*since, *older) = (Instant::now(), std::mem::take(newer));
        }
        let hashes = groups.iter().map(|group| group_hash(group));
        hashes.filter(|hash| newer.insert(*hash) && !older.contains(hash)).count() == 0
    }
}

impl Fill {
    fn from(&self) -> Position {
        self.read.want.span().0
    }

    fn read_of(&self, groups: &[Arc<Cached>], want: Want) -> Read {
        let groups = groups.iter().map(|it| it.group.clone()).collect();
        Read { heard: self.read.heard.max(want.span().1), want, groups, ..self.read.clone() }
    }

    async fn ask(&self, read: &Read) -> Result<Page, StoreError> {
        if read.groups.is_empty() {
            return Ok(Page::default());
        }
        timeout(PAGE_TIME, self.fills.store.read(read.clone()))
            .await
            .unwrap_or(Err(Outage::Overloaded.into()))
    }

    async fn run(self, reader: oneshot::Sender<FirstPage>) {
        let read = self.read_of(&self.rowless, Want::Rows { at: self.from() });
        let (first, has_changes) = futures::join!(self.ask(&read), self.fetch_changes());
        let mut reply =
            Some((reader, first.as_ref().map(|page| page.filled_bytes).map_err(StoreError::clone)));
        let mut answer = || reply.take().map(|(reader, outcome)| reader.send(outcome));
        if let (Ok(first), Some(())) = (first, has_changes) {
            self.take_rows(read, first, || drop(answer())).await;
        }
        let groups = [&self.rowless[..], &self.short].concat();
        drop(self);
        // A group that is never read again would keep the ended work's memory.
        groups.iter().for_each(|cached| _ = cached.state.lock().fill.has_ended());
        answer();
    }

    async fn fetch_changes(&self) -> Option<()> {
        let mut read = self.read_of(&self.short, Want::Changes { after: self.from(), through: self.through });
        let mut items = Vec::new();
        for _ in 0..PAGES_OF_CHANGES {
            let mut page = self.ask(&read).await.ok()?;
            items.append(&mut page.items);
            read.after = page.more;
            if read.after.is_none() {
                items.sort_by_key(|item| item.group);
                let mut rest = &items[..];
                return (0..).zip(&self.short).try_for_each(|(index, cached)| {
                    self.prepend(cached, rest.split_off(..rest.partition_point(|item| item.group == index))?)
                });
            }
        }
        self.short.iter().for_each(|cached| cached.state.lock().too_early = Some(self.from()));
        None
    }

    /// Puts the store's changes to a group before those that it has from the log.
    fn prepend(&self, cached: &Cached, items: &[Item]) -> Option<()> {
        let (since, mut earlier) = (cached.state.lock().since, Vec::new());
        for item in items.iter().filter(|item| item.position <= since && !planted!("cached-group-backdated"))
        {
            let sides = [&item.old, &item.new];
            let are_inside = sides.map(|row| {
                row.as_ref().is_some_and(|row| cached.arranged.by.has_key(row, &cached.group.key))
            });
            let rows = ChangedRows::new(sides, &self.fills.groups.memory)?;
            earlier.push(Logged { position: item.position, xid: item.xid, rows, are_inside });
        }
        let mut state = cached.state.lock();
        (state.phase == Phase::Followed && state.since == since && since <= self.through).then_some(())?;
        (state.since, state.earliest_read) = (self.from(), Some(self.from()));
        state.applied += earlier.len();
        earlier.into_iter().rev().for_each(|change| state.changes.push_front(change));
        state.reweigh();
        Some(())
    }

    /// Gives each group its rows as soon as they have all come. `on_slow` is called before a further page is asked for.
    async fn take_rows(&self, mut read: Read, mut page: Page, mut on_slow: impl FnMut()) -> Option<()> {
        let memory = &self.fills.groups.memory;
        let builder =
            |done: usize| self.rowless.get(done).map(|it| Builder::new(it.arranged.by_primary_key.clone()));
        let (mut done, mut current, mut charge) = (0, builder(0)?, memory.reserve(self.demand, 0)?);
        let (mut earlier_bytes, mut own_bytes, mut turn) = (0, 0, None);
        loop {
            let mut items = page.items.into_iter().peekable();
            loop {
                while let Some(row) =
                    items.next_if(|item| item.group as usize == done).and_then(|item| item.new)
                {
                    own_bytes += row.encoded().len();
                    current.push(self.rowless[done].arranged.keep(row, self.demand, memory)?);
                }
                if page.more.as_ref().is_some_and(|more| more.group <= self.rowless[done].group) {
                    break;
                }
                charge.record(0);
                self.install(&self.rowless[done], current);
                (done, earlier_bytes, own_bytes) = (done + 1, earlier_bytes + own_bytes, 0);
                current = builder(done)?;
            }
            let has_room = charge.resize(current.bytes()).is_ok() && memory.has_room(self.demand);
            if earlier_bytes + own_bytes > memory.fill_bytes(self.demand)
                || !has_room && own_bytes > memory.page_bytes()
            {
                self.rowless[done].state.lock().clear(Phase::TooLarge);
                return None;
            }
            has_room.then_some(())?;
            turn = Some(turn.or_else(|| self.fills.long_turns.try_acquire().ok())?);
            on_slow();
            self.doing.advance();
            // The rest must not take the turns of small moves.
            (read.after, read.priority) = (page.more, read.priority.max(Priority::Resume));
            page = self.ask(&read).await.ok()?;
        }
    }

    fn install(&self, cached: &Cached, rows: Builder) {
        let (rows, state) = (rows.finish(), &mut *cached.state.lock());
        if state.phase == Phase::Followed && state.since <= self.from() {
            (state.rows, state.applied) = (Some(rows), state.count_through(self.from()));
            state.note_read(self.from(), Instant::now(), self.demand, &self.fills.groups.memory);
            state.reweigh();
        }
    }
}
