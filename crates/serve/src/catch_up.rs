//! A stretch of a subscription's stream, pulled from the store's history. Resuming, failing over and
//! recovering from being cut loose are all this.

use std::ops::ControlFlow;
use std::sync::Arc;

use sv_engine::{Cover, Reach, Reader, Set, Touch};
use sv_model::{Group, Position, Xid};
use sv_ports::{Cursor, Item, Page, Priority, StoreError, Want};

use crate::held::{Held, Stop, persist};
use crate::rolled::Rolled;
use crate::{Candidate, Event, Refusal, Subscription};

/// With more touches than this, one read of a subscription's own groups pays for itself.
const FEW_TOUCHES: usize = 2;
/// A page ends after this fraction of a lease. The next reads all the later changes again, so if a slow
/// store made pages short it would make them many.
const PAGE_SHARE: u32 = 2;

pub(crate) struct Caught {
    pub events: Arc<[Event]>,
    /// The last position that is complete.
    pub through: Position,
    /// Set if the events go on into the transaction just after it.
    pub within: Option<Within>,
}

/// A place inside a transaction that is larger than a page. Its changed rows come first, then its moved ones.
#[derive(Clone)]
pub(crate) struct Within {
    /// `None` among the changed rows.
    moved_by: Option<Xid>,
    /// Kept, since which group a row is sent for depends on the whole set.
    groups: Reach,
    after: Cursor,
}

struct CatchUp<'a> {
    subscription: &'a Subscription,
    held: Held<'a>,
    priority: Priority,
    events: Vec<Event>,
    bytes: usize,
}

impl Subscription {
    /// One page of the events after `from`, going no further than where the tail takes over.
    pub(crate) async fn catch_up(&self, from: Position, within: Option<&Within>) -> Result<Caught, Refusal> {
        persist(&self.node, from >= self.shared.began, || self.catch_up_page(from, within.cloned())).await
    }

    async fn catch_up_page(&self, from: Position, within: Option<Within>) -> Result<Caught, Stop> {
        let mut priority = self.node.state.read().priority(&self.shared, from);
        let queue = match priority {
            _ if self.shared.plan.is_scan() => &self.node.scan_catch_ups,
            Priority::Resume => &self.node.resumes,
            _ => &self.node.catch_ups,
        };
        let mut turn = None;
        let (held, cover, to) = loop {
            let (held, cover) = self.hold(from).await?;
            let to = match &within {
                Some(within) => within.after.position,
                None => self.shared.tail.lock().since.map_or(cover.upper, |since| since.min(cover.upper)),
            };
            if to <= from {
                return Ok(Caught { events: Arc::default(), through: from, within: None });
            }
            turn = turn.or_else(|| queue.try_acquire().ok());
            if turn.is_some() {
                break (held, cover, to);
            }
            // It has one place for each subscription, and no time limit: a client that was sent away would
            // only bring the same work to another node. Meanwhile the tail moves on, so `to` is found again.
            turn =
                Some(queue.acquire().await.map_err(|_| Refusal::unavailable("this node is shutting down"))?);
            // So many must not hold up the moves of those who are live.
            priority = Priority::Resume;
        };
        let mut page = CatchUp { subscription: self, held, priority, events: Vec::new(), bytes: 0 };
        let (groups, after) = match within {
            Some(Within { moved_by: Some(xid), groups, after }) => {
                let within = page.moved(to, xid, groups, Some(after)).await?;
                return Ok(page.finish(to, within));
            }
            Some(Within { groups, after, .. }) => (groups, Some(after)),
            None => (page.held.read(|reader| Ok(cover.reach(reader)))?, None),
        };
        let Page { items, more, .. } =
            page.read(&groups, Want::Changes { after: from, through: to }, after).await?;
        let through = more.as_ref().map_or(to, |more| more.position.before());
        if let Some(after) = more.filter(|_| through == from) {
            page.decide(&groups, &items, None).await?;
            return Ok(page.finish(after.position, Some(Within { moved_by: None, groups, after })));
        }
        let items = &items[..items.partition_point(|item| item.position <= through)];
        page.replay(&cover, &groups, items, through).await
    }
}

impl CatchUp<'_> {
    /// `position` is the last transaction that the events are of, and `within` says if it is unfinished.
    fn finish(self, position: Position, within: Option<Within>) -> Caught {
        let through = if within.is_some() { position.before() } else { position };
        Caught { events: self.events.into(), through, within }
    }

    /// Interleaves the changes with the moves that the touches caused.
    async fn replay(
        mut self,
        cover: &Cover,
        groups: &Reach,
        all: &[Item],
        through: Position,
    ) -> Result<Caught, Stop> {
        let plan = &self.subscription.shared.plan;
        let are_many =
            self.held.read(|reader| Ok(cover.touches(reader, through).nth(FEW_TOUCHES).is_some()))?;
        let relevant = if are_many { self.relevant(groups, all, through).await? } else { None };
        let is_relevant = |group: &Group| relevant.as_ref().is_none_or(|relevant| relevant.contains(group));
        let may_matter = |touch: &Touch| plan.group_behind(touch).is_none_or(|group| is_relevant(&group));
        let mut touches: Vec<Touch> =
            self.held.read(|reader| Ok(cover.touches(reader, through).filter(may_matter).collect()))?;
        touches.sort_unstable();
        // A page that goes on inside a transaction has only some of its changes, but then it has no other.
        let is_several = touches.first().map(|it| it.position) != touches.last().map(|it| it.position);
        let mut rolled = is_several.then(|| Rolled::new(plan, groups));
        let mut items = all;
        for touches in touches.chunk_by(|a, b| a.position == b.position) {
            let Touch { position, xid, .. } = touches[0];
            let moved = self.held.read(|reader| reader.moves(position, touches))?;
            let moved = Reach::new(moved.iter().filter(|group| is_relevant(group)).cloned().collect());
            if moved.is_empty() {
                continue;
            }
            let (changed, later) = items.split_at(items.partition_point(|item| item.position <= position));
            self.decide(groups, changed, None).await?;
            // A few rows of its own can be rolled forwards, where the store would roll each moved group back.
            let among = if relevant.is_some() { groups } else { &moved };
            let within = match self.roll(&mut rolled, changed, among, position).await? {
                Some(rows) => self.decide(among, &rows, Some(xid)).await.map(|()| None)?,
                None => self.moved(position, xid, moved, None).await?,
            };
            items = later;
            if within.is_some()
                || self.held.has_used(PAGE_SHARE)
                || self.bytes >= self.subscription.node.config.page_bytes
            {
                return Ok(self.finish(position, within));
            }
        }
        self.decide(groups, items, None).await?;
        Ok(self.finish(through, None))
    }

    /// The untouched rows of the groups that moved at the end of `changed`. Once they cannot be had this
    /// way, the rest of the page does without.
    async fn roll(
        &self,
        rolling: &mut Option<Rolled<'_>>,
        changed: &[Item],
        moved: &Reach,
        at: Position,
    ) -> Result<Option<Vec<Item>>, Stop> {
        let has_room = |rolled: &Rolled<'_>| rolled.bytes < self.subscription.node.config.page_bytes;
        let Some(mut rolled) = rolling.take().filter(has_room) else { return Ok(None) };
        let Some(lacking) = rolled.lacks(moved) else { return Ok(None) };
        let Page { items, more: None, .. } = self.read(&lacking, Want::Rows { at }, None).await? else {
            return Ok(None);
        };
        rolled.add(&lacking, items);
        rolled.apply(changed);
        Ok(Some(rolling.insert(rolled).untouched(moved, at)))
    }

    /// For a subscription with a few rows of its own under a large view: every group that any of those rows
    /// was in. Most flips are then passed over without a read.
    async fn relevant(
        &self,
        own: &Reach,
        changes: &[Item],
        at: Position,
    ) -> Result<Option<Set<Group>>, Stop> {
        let plan = &self.subscription.shared.plan;
        if !plan.has_own_groups() {
            return Ok(None);
        }
        let Page { items, more: None, .. } = self.read(own, Want::Rows { at }, None).await? else {
            return Ok(None);
        };
        let rows = items.iter().chain(changes).flat_map(|item| item.old.iter().chain(&item.new));
        Ok(Some(rows.flat_map(|row| plan.groups_of(row)).collect()))
    }

    /// Adds a page of the rows that a transaction moved, and says where to go on if there are more.
    async fn moved(
        &mut self,
        at: Position,
        xid: Xid,
        groups: Reach,
        after: Option<Cursor>,
    ) -> Result<Option<Within>, Stop> {
        let Page { items, more, .. } = self.read(&groups, Want::Untouched { at }, after).await?;
        self.decide(&groups, &items, Some(xid)).await?;
        Ok(more.map(|after| Within { moved_by: Some(xid), groups, after }))
    }

    async fn decide(&mut self, groups: &Reach, items: &[Item], moved_by: Option<Xid>) -> Result<(), Stop> {
        let plan = &self.subscription.shared.plan;
        let decide = |reader: Reader<'_>, Item { position, group, xid, old, new }: &Item| {
            let old = if moved_by.is_some() { new } else { old };
            if let Some(operation) = reader.decide(*position, old.as_ref(), new.as_ref())?
                && groups.first_holds(plan, *group, old.iter().chain(new))
            {
                let candidate = Candidate::new(*position, moved_by.unwrap_or(*xid), old.clone(), new.clone());
                self.bytes += candidate.row_bytes();
                self.events.push(Event { operation, candidate });
            }
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.held.read_each(items, decide).await.map(drop)
    }

    async fn read(&self, groups: &Reach, want: Want, after: Option<Cursor>) -> Result<Page, StoreError> {
        let Subscription { node, shared } = self.subscription;
        node.read(shared.identity.epoch, groups, want, after, self.priority).await
    }
}
