//! Which groups are in memory, and from which position. The log keeps them current.
//!
//! A group is taken in only while there is room, and leaves when nobody has read it for a while, or for many changes. So a working set
//! that is too large leaves some reads to the store, and does not make every read fetch whole groups.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_engine::{Map, Set, TICK};
use sv_model::{
    ArrangementId, Batch, Catalog, Group, Key, KeySpec, Mark, Page, Position, Priority, Row, SourceHistory,
    Table, TableId, Transaction, Want, Xid, planted,
};
use sv_ports::{LogEvent, Read, group_hash};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::image::{Charge, Edited, Image, Meter};
use crate::config::Config;

/// A read of more groups is left to the store, and so is one that lacks more than a fill may have.
const MOST_GROUPS: usize = 4096;
const MOST_FILLED: usize = 256;
/// The most that one fill asks for, and so the largest image.
const FILL_BYTES: usize = 1 << 20;
/// A group keeps up to so many fills' worth of changes. A read is answered from no more than that, since it cannot pause.
const FILLS_AT_HAND: usize = 4;
/// A group stays for this long after its last read, and so does each of its changes.
const LIFETIME: Duration = Duration::from_secs(20 * 60);
/// This is its lifetime if it has no image or memory is short, and how long it is left alone after a fill has failed.
const SHORT_LIFETIME: Duration = Duration::from_secs(90);
/// A group goes once the changes since its last read outweigh both this and its fill, even one that failed.
const LEAST_UNREAD_BYTES: usize = 32 << 10;
const TICKS_PER_SWEEP: u32 = 200;

/// One change to one group.
pub(super) struct Logged {
    pub position: Position,
    pub xid: Xid,
    pub primary_key: Key,
    /// The old row and the new, and whether each is in the group.
    pub rows: [Option<Row>; 2],
    are_inside: [bool; 2],
    charge: Charge,
}

/// What one read needs of a group.
pub(super) struct Held {
    pub serial: u64,
    pub table: Arc<Table>,
    image: Option<Arc<Image>>,
    /// Those that the read asks for, or else those between the image's position and the read's.
    pub changes: Vec<Arc<Logged>>,
}

impl Held {
    pub fn rows_at(&self, at: Position) -> Edited<'_> {
        let (image, mut rows) = (self.image.as_ref().expect("a read of rows is given one"), BTreeMap::new());
        for Logged { primary_key, rows: [old, new], are_inside, .. } in self.changes.iter().map(|it| &**it) {
            if at > image.at || planted!("hot-group-not-undone") {
                rows.insert(primary_key, new.as_ref().filter(|_| are_inside[1]));
            } else {
                rows.entry(primary_key).or_insert(old.as_ref().filter(|_| are_inside[0]));
            }
        }
        image.edited(&self.table, rows)
    }

    /// Makes an image at the read's position, if the changes since the last have become a burden.
    pub fn renew_image(&mut self, at: Position) -> Option<Arc<Image>> {
        self.image.as_ref().filter(|image| at > image.at && self.changes.len() > 2 + image.len() / 16)?;
        (self.image, self.changes) = (Some(self.rows_at(at).into_image(at)), Vec::new());
        self.image.clone()
    }
}

pub(super) enum Found {
    All(Vec<Held>),
    /// Others are fetching some of the groups. Each of these is closed when that has ended.
    Filling(Vec<Arc<Semaphore>>),
    Lacking(Fill),
    Nothing,
}

/// What one reader is to fetch. Each group comes with its [serial number](Entry::serial).
pub(super) struct Fill {
    /// The groups whose rows at `from` are wanted.
    pub rowless: Vec<(Group, u64)>,
    /// Those whose changes after `from` are wanted, as far as `through`.
    pub short: Vec<(Group, u64)>,
    pub from: Position,
    pub through: Position,
    pub limit_bytes: usize,
    pub meter: Meter,
    ended: Arc<Semaphore>,
}

impl Drop for Fill {
    fn drop(&mut self) {
        self.ended.close();
    }
}

struct Entry {
    /// A group that is dropped and taken in again has another, so nothing that was read for the first reaches the second.
    serial: u64,
    /// It has every change after this position that the log has brought, and no other.
    since: Position,
    changes: VecDeque<(Instant, Arc<Logged>)>,
    change_bytes: usize,
    /// The size of the changes since it was last read.
    unread_bytes: usize,
    /// It is never from before `since`.
    image: Option<Arc<Image>>,
    filling: Weak<Semaphore>,
    read_at: Instant,
    is_too_large: bool,
    _charge: Charge,
}

impl Entry {
    fn changes_in(&self, after: Position, through: Position) -> impl Iterator<Item = &Arc<Logged>> {
        let [first, end] = [after, through].map(|at| self.changes.partition_point(|it| it.1.position <= at));
        self.changes.range(first..end).map(|(_, change)| change)
    }

    /// Forgets whole transactions, the oldest first, for as long as `is_due` says so of their time and all the bytes.
    fn trim(&mut self, is_due: impl Fn(Instant, usize) -> bool) {
        while let Some((_, oldest)) =
            self.changes.pop_front_if(|(at, it)| it.position == self.since || is_due(*at, self.change_bytes))
        {
            (self.since, self.change_bytes) = (oldest.position, self.change_bytes - oldest.charge.1);
            self.image.take_if(|image| image.at < oldest.position);
        }
    }
}

struct Arranged {
    table: Arc<Table>,
    by: KeySpec,
    groups: Map<Key, Box<Entry>>,
}

pub(super) struct Register {
    limit_bytes: usize,
    fill_bytes: usize,
    lifetime: Duration,
    meter: Meter,
    history: SourceHistory,
    mark: Mark,
    catalog: Arc<Catalog>,
    /// A migration can change rows with no change in the log. So nothing is kept from before the last one of its table,
    /// or from before the node began to follow this history.
    migrated_at: Map<TableId, Position>,
    began_at: Position,
    arrangements: Map<ArrangementId, Arranged>,
    last_serial: u64,
    /// All groups, and some that have gone, in the order in which the sweep next visits them.
    to_sweep: VecDeque<(Group, u64)>,
    swept_at: Instant,
    /// The hashes of groups that a plain shape has read since a time, and in the period before it.
    seen: (Instant, [Set<u64>; 2]),
}

impl Register {
    pub fn new(config: &Config) -> Register {
        let (history, catalog, migrated_at, began_at, arrangements, to_sweep) = Default::default();
        Register {
            limit_bytes: config.hot_group_bytes,
            fill_bytes: FILL_BYTES.min(config.hot_group_bytes / 64),
            lifetime: LIFETIME.min(config.retention / 2),
            meter: Meter::new(config.hot_group_bytes),
            history,
            mark: Mark::whole(began_at),
            catalog,
            migrated_at,
            began_at,
            arrangements,
            last_serial: 0,
            to_sweep,
            swept_at: Instant::now(),
            seen: (Instant::now(), Default::default()),
        }
    }

    pub fn hear(&mut self, event: &LogEvent) {
        match event {
            LogEvent::Start(start) => {
                (self.history.epoch, self.mark) = (start.epoch, Mark::whole(start.position));
                self.begin(start.position, &start.catalog);
            }
            LogEvent::Batch(batch) => self.follow(batch),
        }
    }

    fn begin(&mut self, position: Position, catalog: &Arc<Catalog>) {
        (self.arrangements, self.migrated_at, self.to_sweep) = Default::default();
        (self.began_at, self.history.incarnation) = (position, catalog.lineage.current());
        self.catalog = catalog.clone();
    }

    fn migrate(&mut self, position: Position, catalog: &Arc<Catalog>) {
        if catalog.lineage.current() != self.history.incarnation {
            return self.begin(position, catalog);
        }
        let former = std::mem::replace(&mut self.catalog, catalog.clone());
        let is_same = |id| {
            former.tables.get(&id) == catalog.tables.get(&id) || planted!("hot-group-outlives-migration")
        };
        self.migrated_at.retain(|id, _| catalog.tables.contains_key(id));
        self.migrated_at.extend(catalog.tables.keys().filter(|id| !is_same(**id)).map(|id| (*id, position)));
        self.arrangements.retain(|id, it| catalog.arrangements.contains_key(id) && is_same(it.table.id));
    }

    fn follow(&mut self, batch: &Batch) {
        let now = Instant::now();
        for Transaction { position, xid, catalog, changes, .. } in &batch.transactions {
            catalog.iter().for_each(|catalog| self.migrate(*position, catalog));
            for Arranged { table, by, groups } in self.arrangements.values_mut() {
                for change in changes.iter().filter(|change| change.table == table.id) {
                    let mut is_held = false;
                    change.each_key(by, |key| is_held |= groups.contains_key(key));
                    if !is_held {
                        continue;
                    }
                    // They would keep the whole batch in memory.
                    let rows = [&change.old, &change.new].map(|row| row.as_ref().map(Row::detached));
                    // A row may list thousands of members, so its keys are worked out once for all their groups.
                    let sides =
                        rows.each_ref().map(|row| row.as_ref().map(|row| by.keys(row)).unwrap_or_default());
                    let mut held = change.keys(by);
                    held.retain(|key| groups.contains_key(key));
                    let is_too_large = change.bytes() > self.fill_bytes / held.len().max(16);
                    for key in held {
                        let Some(entry) = groups.get_mut(&key).filter(|it| it.since < *position) else {
                            continue;
                        };
                        // Following it has now cost more than fetching it again would.
                        let wasted = if entry.is_too_large { self.fill_bytes } else { 0 };
                        let fetched_bytes = entry.image.as_ref().map_or(wasted, |image| image.charge.1);
                        let is_unread = entry.unread_bytes > fetched_bytes.max(LEAST_UNREAD_BYTES);
                        if is_unread || is_too_large || self.meter.bytes() > self.limit_bytes {
                            groups.remove(&key);
                            continue;
                        }
                        let are_inside = sides.each_ref().map(|keys| keys.binary_search(&key).is_ok());
                        let logged =
                            logged(table, (*position, *xid), (rows.clone(), are_inside), &self.meter);
                        entry.change_bytes += logged.charge.1;
                        entry.unread_bytes += logged.charge.1;
                        entry.changes.push_back((now, logged));
                        entry.trim(|_, bytes| bytes > FILLS_AT_HAND * self.fill_bytes);
                    }
                }
            }
        }
        self.mark = batch.to;
        if now - self.swept_at >= TICK {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Instant) {
        let share =
            (now - std::mem::replace(&mut self.swept_at, now)).div_duration_f64(TICK * TICKS_PER_SWEEP);
        let short = SHORT_LIFETIME.min(self.lifetime);
        let lifetime = if self.has_room() { self.lifetime } else { short };
        for _ in 0..(self.to_sweep.len() as f64 * share.min(1.0)).ceil() as usize {
            let (group, serial) = self.to_sweep.pop_front().expect("the share is no more than all");
            let Some(entry) = self.entry((&group, serial)) else { continue };
            entry.trim(|heard_at, _| now - heard_at > lifetime);
            entry.changes.shrink_to(2 * entry.changes.len());
            if now - entry.read_at <= if entry.image.is_some() { lifetime } else { short } {
                self.to_sweep.push_back((group, serial));
            } else {
                self.arrangements.entry(group.arrangement).and_modify(|it| _ = it.groups.remove(&group.key));
            }
        }
        self.arrangements.retain(|_, it| !it.groups.is_empty());
        metrics::gauge!("sharedview_hot_group_bytes").set(self.meter.bytes() as f64);
    }

    /// The rest is for the changes to the groups that it has.
    fn has_room(&self) -> bool {
        self.meter.bytes() < self.limit_bytes / 8 * 7
    }

    fn get(&mut self, group: &Group) -> Option<(&Arc<Table>, &mut Entry)> {
        let Arranged { table, groups, .. } = self.arrangements.get_mut(&group.arrangement)?;
        Some((table, groups.get_mut(&group.key)?))
    }

    fn entry(&mut self, (group, serial): (&Group, u64)) -> Option<&mut Entry> {
        self.get(group).map(|(_, entry)| entry).filter(|entry| entry.serial == serial)
    }

    /// Whether the read could be answered here, given its groups.
    fn suits(&self, read: &Read) -> bool {
        let (from, through) = read.want.span();
        let is_known = |groups: &[Group]| {
            let arrangement = self.catalog.arrangements.get(&groups[0].arrangement);
            arrangement.is_some_and(|(it, _)| self.migrated_at.get(&it.table).is_none_or(|at| *at <= from))
        };
        read.history == self.history
            && (self.began_at <= from && through <= self.mark.frontier())
            && read.groups.len() <= MOST_GROUPS
            && !matches!(&read.want, Want::Ordered { range, .. } if range.order.may_have_reserved_keys())
            && read.groups.chunk_by(|a, b| a.arrangement == b.arrangement).all(is_known)
    }

    pub fn find(&mut self, read: &Read, may_fill: bool) -> Found {
        if !self.suits(read) {
            return Found::Nothing;
        }
        let ((from, through), now) = (read.want.span(), Instant::now());
        let (needs_rows, most_bytes) =
            (!matches!(read.want, Want::Changes { .. }), FILLS_AT_HAND * self.fill_bytes);
        // Live delivery waits for nothing but its own rows.
        let may_fill = may_fill && read.after.is_none() && read.priority != Priority::Move;
        let (mut held, mut lacking, mut bytes) = (Vec::with_capacity(read.groups.len()), Vec::new(), 0);
        for group in &read.groups {
            match self.get(group).filter(|(_, it)| it.since <= from && (it.image.is_some() || !needs_rows)) {
                Some((table, entry)) => {
                    let image = entry.image.clone().filter(|_| needs_rows);
                    let other = image.as_ref().map_or(through, |image| image.at);
                    let changes = Vec::from_iter(entry.changes_in(from.min(other), from.max(other)).cloned());
                    bytes += image
                        .iter()
                        .map(|it| it.charge.1)
                        .chain(changes.iter().map(|it| it.charge.1))
                        .sum::<usize>();
                    entry.read_at = if entry.is_too_large { entry.read_at } else { now };
                    entry.unread_bytes = 0;
                    held.push(Held { serial: entry.serial, table: table.clone(), image, changes });
                }
                None => lacking.push(group),
            }
            if bytes > most_bytes || lacking.len() > if may_fill { MOST_FILLED } else { 0 } {
                return Found::Nothing;
            }
        }
        if lacking.is_empty() { Found::All(held) } else { self.plan_fill(read, lacking) }
    }

    fn plan_fill(&mut self, read: &Read, lacking: Vec<&Group>) -> Found {
        let (mut fills, mut new) = (Vec::<Arc<Semaphore>>::new(), Vec::new());
        for &group in &lacking {
            match self.get(group) {
                Some((_, entry)) if entry.is_too_large => return Found::Nothing,
                Some((_, entry)) => fills.extend(entry.filling.upgrade().filter(|fill| !fill.is_closed())),
                None => new.push(group),
            }
        }
        let is_wanted = match read.want {
            Want::Ordered { .. } => true,
            // Other reads of rows are for views, which keep what they need.
            Want::Rows { .. } => read.priority == Priority::FirstSync,
            Want::Changes { .. } => 2 * new.len() < read.groups.len(),
        };
        if !fills.is_empty() {
            return Found::Filling(fills);
        } else if !is_wanted || !self.has_room() || !self.mark.is_whole() {
            return Found::Nothing;
        }
        // A plain shape is often read only once. A window's groups are read again whenever its margin runs out.
        if matches!(read.want, Want::Rows { .. }) && !self.have_been_seen(&new) {
            return Found::Nothing;
        }
        new.iter().for_each(|group| self.add(group));
        let (from, through, ended) = (read.want.span().0, self.mark.frontier(), Arc::new(Semaphore::new(0)));
        let (mut rowless, mut short) = (Vec::new(), Vec::new());
        for group in lacking {
            let (_, entry) = self.get(group).expect("it has been added");
            entry.filling = Arc::downgrade(&ended);
            let needs_rows = entry.image.is_none() && !matches!(read.want, Want::Changes { .. });
            rowless.extend(needs_rows.then(|| (group.clone(), entry.serial)));
            short.extend((entry.since > from).then(|| (group.clone(), entry.serial)));
        }
        Found::Lacking(Fill {
            rowless,
            short,
            from,
            through,
            limit_bytes: self.fill_bytes,
            meter: self.meter.clone(),
            ended,
        })
    }

    /// Notes a read of the groups, and returns whether each has had another lately. The log is not followed for them.
    fn have_been_seen(&mut self, groups: &[&Group]) -> bool {
        let (since, [newer, older]) = &mut self.seen;
        if since.elapsed() > SHORT_LIFETIME || newer.len() * size_of::<Entry>() > self.limit_bytes / 8 {
            (*since, *older) = (Instant::now(), std::mem::take(newer));
        }
        let hashes = groups.iter().map(|group| group_hash(group));
        hashes.filter(|hash| newer.insert(*hash) && !older.contains(hash)).count() == 0
    }

    fn add(&mut self, group: &Group) {
        let (arrangement, _) = &self.catalog.arrangements[&group.arrangement];
        let arranged = self.arrangements.entry(group.arrangement).or_insert_with(|| Arranged {
            table: self.catalog.tables[&arrangement.table].clone(),
            by: arrangement.by.clone(),
            groups: Map::default(),
        });
        self.last_serial += 1;
        let entry = Entry {
            serial: self.last_serial,
            since: self.mark.frontier(),
            changes: VecDeque::new(),
            change_bytes: 0,
            unread_bytes: 0,
            image: None,
            filling: Weak::new(),
            read_at: Instant::now(),
            is_too_large: false,
            _charge: self.meter.charge(2 * (size_of::<Entry>() + group.key.encoded().len())),
        };
        arranged.groups.insert(group.key.clone(), entry.into());
        self.to_sweep.push_back((group.clone(), self.last_serial));
    }

    /// `images` are those of the fill's `rowless`. Either is `None` if it did not come whole.
    pub fn finish(&mut self, fill: &Fill, images: Vec<Option<Arc<Image>>>, changes: Option<Page>) {
        let (now, mut items) = (Instant::now(), changes.map(|page| page.items));
        items.iter_mut().for_each(|items| items.sort_by_key(|item| item.group));
        for (index, (group, serial)) in fill.short.iter().enumerate().rev() {
            let own = items
                .as_mut()
                .map(|all| all.split_off(all.partition_point(|it| (it.group as usize) < index)));
            let Some(Arranged { table, by, groups }) = self.arrangements.get_mut(&group.arrangement) else {
                continue;
            };
            let is_its = |it: &&mut Box<Entry>| {
                it.serial == *serial && fill.from < it.since && it.since <= fill.through
            };
            let Some(entry) = groups.get_mut(&group.key).filter(is_its) else { continue };
            let Some(mut own) = own else { continue };
            own.retain(|item| item.position <= entry.since && !planted!("hot-group-backdated"));
            for item in own.into_iter().rev() {
                let rows = [&item.old, &item.new].map(|row| row.as_ref().map(Row::detached));
                let are_inside =
                    rows.each_ref().map(|row| row.as_ref().is_some_and(|row| by.has_key(row, &group.key)));
                let logged = logged(table, (item.position, item.xid), (rows, are_inside), &self.meter);
                entry.change_bytes += logged.charge.1;
                entry.changes.push_front((now, logged));
            }
            entry.since = fill.from;
        }
        for (place, ((group, serial), image)) in fill.rowless.iter().zip(images).enumerate() {
            match (image, self.entry((group, *serial))) {
                (Some(image), _) => self.keep_image((group, *serial), image),
                (None, Some(entry)) => entry.is_too_large = place == 0,
                (None, None) => {}
            }
        }
    }

    pub fn keep_image(&mut self, group: (&Group, u64), image: Arc<Image>) {
        let is_too_large = image.charge.1 > 2 * self.fill_bytes;
        if let Some(entry) =
            self.entry(group).filter(|it| it.image.as_ref().map_or(it.since, |it| it.at) <= image.at)
        {
            (entry.image, entry.is_too_large) = ((!is_too_large).then_some(image), is_too_large);
        }
    }
}

fn logged(
    table: &Table,
    (position, xid): (Position, Xid),
    (rows, are_inside): ([Option<Row>; 2], [bool; 2]),
    meter: &Meter,
) -> Arc<Logged> {
    let primary_key = table.primary_key_of(rows.iter().flatten().next().expect("a change has a row"));
    let bytes = 2 * size_of::<Logged>() + rows.iter().flatten().map(|row| row.encoded().len()).sum::<usize>();
    Arc::new(Logged { position, xid, primary_key, rows, are_inside, charge: meter.charge(bytes) })
}
