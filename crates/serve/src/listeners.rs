//! The channels that a subscription wakes. They stay listed, since waiting anew for each of many shapes would be costly.
//!
//! A scope hears of every row that its user may see, and may be shared by a whole organization. So a channel whose queries all
//! rest can *sleep*: it leaves their [guards](Guard) here, and the writer of the tail takes it past the changes that pass none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::task::Context;

use futures::task::AtomicWaker;
use smallvec::SmallVec;
use sv_engine::Event;
use sv_lens::{Guard, Version};
use sv_model::{Position, planted};

/// A delivery wakes a channel if it would take more tests of guards than this, which take about as long as waking it does.
const MOST_TESTS: usize = 1024;

/// Most subscriptions have one channel at most, and a tree's first node takes 300 bytes.
#[derive(Default)]
pub(crate) struct Listeners {
    first: Option<Listening>,
    others: BTreeMap<u64, Listening>,
}

struct Listening {
    wakeup: Arc<Wakeup>,
    /// How many of the channel's shapes read the subscription.
    shapes: u32,
    sleep: Option<Box<Sleep>>,
}

struct Sleep {
    /// The subscription's count of changes, as of which it has nothing for the channel. A live one has had at least one.
    changes: u64,
    /// No event up to here has passed a guard.
    through: Position,
    guards: SmallVec<[Guard; 12]>,
}

impl Listeners {
    fn find(&mut self, channel: u64) -> Option<&mut Listening> {
        let first = self.first.as_mut().filter(|first| first.wakeup.channel == channel);
        first.or_else(|| self.others.get_mut(&channel))
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.len()
    }

    pub fn add(&mut self, wakeup: &Arc<Wakeup>) {
        let new = || Listening { wakeup: wakeup.clone(), shapes: 1, sleep: None };
        if let Some(known) = self.find(wakeup.channel) {
            known.shapes += 1;
            known.sleep.iter_mut().for_each(|sleep| sleep.changes = 0);
        } else if self.first.is_none() {
            self.first = Some(new());
        } else {
            self.others.insert(wakeup.channel, new());
        }
    }

    pub fn remove(&mut self, channel: u64) {
        let known = self.find(channel).expect("it is listed");
        known.shapes -= 1;
        if known.shapes == 0 && self.others.remove(&channel).is_none() {
            self.first = None;
        }
    }

    /// Wakes all but the channels that have been taken past so many changes.
    pub fn wake(&self, changes: Option<u64>) {
        let is_past = |it: &&Listening| it.sleep.as_ref().is_some_and(|sleep| Some(sleep.changes) == changes);
        self.first
            .iter()
            .chain(self.others.values())
            .filter(|it| !is_past(it))
            .for_each(|it| it.wakeup.set());
    }

    /// The channel has taken so many changes, which lead to the position. It does not sleep unless each of its shapes has a guard.
    pub fn put_to_sleep(
        &mut self,
        channel: u64,
        (changes, through): (u64, Position),
        guards: impl ExactSizeIterator<Item = Guard>,
    ) -> bool {
        let listening = self.find(channel).filter(|it| it.shapes as usize == guards.len());
        listening
            .map(|it| it.sleep = Some(Box::new(Sleep { changes, through, guards: guards.collect() })))
            .is_some()
    }

    /// Ends a channel's sleep, and returns how far it has been taken.
    pub fn rouse(&mut self, channel: u64) -> Option<Position> {
        self.find(channel)?.sleep.take().map(|sleep| sleep.through)
    }

    /// Takes the sleeping channels past a delivery that passes none of their guards. That is the change with this number.
    pub fn pass(&mut self, change: u64, through: Position, events: &[Event]) {
        let mut rows = None;
        for sleep in self.first.iter_mut().chain(self.others.values_mut()).filter_map(|it| it.sleep.as_mut())
        {
            let is_next = sleep.changes + 1 == change || planted!("sleeping-channel-skips-a-change");
            if is_next && events.len() * sleep.guards.len() <= MOST_TESTS {
                let Some(rows) = rows.get_or_insert_with(|| Version::all_in(events)) else { return };
                if !sleep.guards.iter().any(|guard| guard.may_pass_any(rows)) {
                    (sleep.changes, sleep.through) = (change, through);
                }
            }
        }
    }
}

/// A flag that wakes one channel's task when it is set.
pub(crate) struct Wakeup {
    /// No other channel of the worker has this number.
    pub channel: u64,
    is_set: AtomicBool,
    task: AtomicWaker,
}

impl Wakeup {
    pub fn new(channel: u64) -> Arc<Wakeup> {
        Arc::new(Wakeup { channel, is_set: AtomicBool::new(false), task: AtomicWaker::new() })
    }

    pub fn set(&self) {
        self.is_set.store(true, Release);
        self.task.wake();
    }

    /// Clears the flag, and returns whether it was set. The task is woken when it is next set.
    pub fn take(&self, context: &mut Context<'_>) -> bool {
        self.task.register(context.waker());
        self.is_set.swap(false, AcqRel)
    }
}
