//! Makes the page that the store would give. Each function gives `None` if the store must be asked after all.

use std::sync::Arc;

use sv_model::{Cursor, Item, Key, OrderedRange, Page, Position, Row, Want};
use sv_ports::Read;

use crate::group::Cached;
use crate::merge::Merge;
use crate::sieve::{STEPS_PER_UNIT, Sieve};
use crate::sorted::Place;
use crate::steps::Steps;
use crate::view::{MOST_AT_ONCE, Question, Rarity, View};

/// An ordered read takes its filter for rare once it has done this much work for each group, and a unit for so many of their rows.
const WORK_PER_GROUP: usize = 512;
const ROWS_PER_WORK: usize = 8;

/// A page that is being filled.
struct Filling<'a> {
    read: &'a Read,
    /// The read's [remaining groups](Read::remaining_groups), and the index of the first.
    groups: &'a [Arc<Cached>],
    first: u32,
    page: Page,
    bytes: usize,
}

impl Filling<'_> {
    fn primary_key(&self, group: u32, row: &Row) -> Key {
        self.groups[(group - self.first) as usize].arranged.table.primary_key_of(row)
    }

    fn is_full(&self) -> bool {
        self.bytes > self.read.limit_bytes
    }

    #[inline]
    fn push(&mut self, item: Item) {
        let bytes = |row: &Option<Row>| row.as_ref().map_or(0, |row| row.encoded().len());
        self.bytes += bytes(&item.old) + bytes(&item.new);
        self.page.items.push(item);
    }

    fn last_cursor(&self) -> Option<Cursor> {
        let last = self.page.items.last()?;
        let primary_key = self.primary_key(last.group, last.new.as_ref().or(last.old.as_ref())?);
        Some(Cursor {
            position: last.position,
            group: self.read.groups[last.group as usize].clone(),
            primary_key,
        })
    }

    fn with_more(self) -> Page {
        Page { more: self.last_cursor(), ..self.page }
    }
}

/// Goes through the rows of some views together, in their order.
struct Scan<'a> {
    views: &'a [View],
    /// The index of the first view's group.
    first: u32,
    sieve: &'a Sieve<'a>,
    merge: Merge<'a>,
    end: Option<Place>,
    filter_steps: usize,
}

enum Found {
    Row(u32, Row),
    /// The step has ended first.
    Later,
    Nothing,
}

impl Scan<'_> {
    fn add(&mut self, group: u32, from: Option<&Place>) -> usize {
        self.views[(group - self.first) as usize].add_to(&mut self.merge, group, from, self.sieve)
    }

    #[inline]
    fn next(&mut self, steps: &mut Steps<'_>) -> Found {
        while let Some(list) =
            self.merge.first().filter(|it| self.end.as_ref().is_none_or(|end| it.compare_to(end).is_lt()))
        {
            if steps.is_due(0) {
                return Found::Later;
            }
            let (group, view, before) =
                (list.group, &self.views[(list.group - self.first) as usize], self.filter_steps);
            let row = list.row();
            let is_found =
                !(list.is_main && view.hides(&row)) && self.sieve.passes(&row, &mut self.filter_steps);
            let mut taken = 0;
            let passed = self.merge.advance(|list| view.skip(list, 1, (self.sieve, &mut taken)));
            _ = steps.is_due(2 + passed / 32 + (taken + self.filter_steps - before) / STEPS_PER_UNIT);
            if is_found {
                return Found::Row(group, row);
            }
        }
        Found::Nothing
    }
}

pub(crate) async fn answer(
    question: &Question<'_>,
    (first, groups): (u32, &[Arc<Cached>]),
    steps: &mut Steps<'_>,
) -> Option<Page> {
    let read = question.read;
    let mut rarity = if question.sieve.is_empty() { Rarity::Common } else { Rarity::Unknown };
    loop {
        let mut filling = Filling { read, groups, first, page: Page::default(), bytes: 0 };
        if let Want::Changes { after, through } = read.want {
            return changes(question, filling, (after, through), steps).await;
        }
        let mut views = Vec::with_capacity(groups.len());
        for cached in groups {
            views.push(question.view(cached, rarity, steps).await?);
            steps.spend(4).await;
        }
        // It does not note which groups lose rows, so none that has any may be taken for empty.
        if read.filter.is_some() {
            filling.page.filtered_out =
                (first..).zip(&views).filter(|it| !it.1.is_empty()).map(|it| it.0).collect();
        }
        let scan = Scan {
            views: &views,
            first,
            sieve: &question.sieve,
            merge: Merge::default(),
            end: None,
            filter_steps: 0,
        };
        let Want::Ordered { at, range } = &read.want else {
            return Some(rows(filling, scan, read.want.span().0, steps).await);
        };
        let most_work = match rarity {
            Rarity::Unknown => views.iter().map(|view| WORK_PER_GROUP + view.len() / ROWS_PER_WORK).sum(),
            _ => usize::MAX,
        };
        match ordered(filling, scan, (*at, range), most_work, steps).await? {
            Some(page) => return Some(page),
            None => rarity = Rarity::Rare,
        }
    }
}

fn item(position: Position, group: u32, row: Row) -> Item {
    Item { position, group, xid: 0, old: None, new: Some(row) }
}

async fn rows(mut filling: Filling<'_>, mut scan: Scan<'_>, at: Position, steps: &mut Steps<'_>) -> Page {
    let (read, groups) = (filling.read, filling.groups);
    for (group, cached) in (filling.first..).zip(groups) {
        let after = read.after.as_ref().filter(|after| (after.position, &after.group) == (at, &cached.group));
        // No key lies between a key and itself with one more NULL.
        let from = after.map(|it| Place::of_primary_key(Key::new(it.primary_key.cells().chain([None]))));
        steps.spend(scan.add(group, from.as_ref())).await;
        loop {
            match scan.next(steps) {
                Found::Row(..) if filling.is_full() => return filling.with_more(),
                Found::Row(group, row) => filling.push(item(at, group, row)),
                Found::Later => steps.rest().await,
                Found::Nothing => break,
            }
        }
    }
    filling.page
}

/// The page is `None` if it has not been filled within so much work.
async fn ordered(
    mut filling: Filling<'_>,
    mut scan: Scan<'_>,
    (at, range): (Position, &OrderedRange),
    most_work: usize,
    steps: &mut Steps<'_>,
) -> Option<Option<Page>> {
    let deadline = steps.work.saturating_add(most_work).saturating_add(range.rows.saturating_mul(8));
    let keys = range.keys().ok()?;
    let from =
        Some(Place::of_sort_key(keys.start)?).filter(|_| range.from.columns > 0 || range.from.is_after);
    scan.end = Some(Place::of_sort_key(keys.end)?);
    for group in (filling.first..).take(scan.views.len()) {
        steps.spend(8 + scan.add(group, from.as_ref())).await;
    }
    filling.page.items.reserve(range.rows.min(64));
    loop {
        match scan.next(steps) {
            // A row that is in several of the groups has all its items in one page.
            Found::Row(group, row)
                if (filling.is_full() || filling.page.items.len() >= range.rows)
                    && filling
                        .last_cursor()
                        .is_some_and(|last| last.primary_key != filling.primary_key(group, &row)) =>
            {
                return Some(Some(filling.with_more()));
            }
            Found::Row(group, row) => filling.push(item(at, group, row)),
            Found::Later if steps.work > deadline => return Some(None),
            Found::Later => steps.rest().await,
            Found::Nothing => return Some(Some(filling.page)),
        }
    }
}

async fn changes(
    question: &Question<'_>,
    mut filling: Filling<'_>,
    (after, through): (Position, Position),
    steps: &mut Steps<'_>,
) -> Option<Page> {
    let (read, mut all) = (filling.read, Vec::new());
    let from = read.after.as_ref().map_or(after, |cursor| after.max(cursor.position.before())).min(through);
    for (group, cached) in (filling.first..).zip(filling.groups) {
        {
            let mut state = cached.state.lock();
            let span = state.count_through(from)..state.count_through(through);
            (cached.covers(&state, read) && all.len() + span.len() <= MOST_AT_ONCE).then_some(())?;
            state.note_read(after, question.now, question.demand, question.memory);
            all.extend(state.changes.range(span).map(|change| (group, change.clone())));
        }
        steps.spend(2).await;
    }
    steps.spend(4 * all.len()).await;
    all.sort_unstable_by_key(|(group, change)| (change.position, *group));
    for of_group in all.chunk_by_mut(|a, b| (a.0, a.1.position) == (b.0, b.1.position)) {
        of_group.sort_by_cached_key(|(group, change)| filling.primary_key(*group, &change.rows.either()));
    }
    let sent = read.after.as_ref().map_or(0, |cursor| {
        all.partition_point(|(group, change)| {
            let key = filling.primary_key(*group, &change.rows.either());
            (change.position, &read.groups[*group as usize], &key)
                <= (cursor.position, &cursor.group, &cursor.primary_key)
        })
    });
    for (group, change) in &all[sent..] {
        if filling.is_full() {
            return Some(filling.with_more());
        }
        // As in the store, the other columns take no room, so the page's end does not show their length.
        let narrow = |row: Row| read.columns.as_ref().map(|columns| row.keep(columns)).unwrap_or(row);
        let (old, new) = (change.rows.old().map(narrow), change.rows.new_row().map(narrow));
        filling.push(Item { position: change.position, group: *group, xid: change.xid, old, new });
    }
    Some(filling.page)
}
