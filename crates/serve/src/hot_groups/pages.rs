//! Makes the page that the store would give, from groups that are in memory.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use smallvec::SmallVec;
use sv_model::{Cursor, Item, Key, OrderedRange, Page, Position, Row, Slot};
use sv_ports::Read;
use sv_query::Filter;

use super::image::{Image, hash, sort_key};
use super::register::Held;

/// Once a read's filter has taken this many steps, it rejects no more rows. The engine shares its time among users.
const MOST_STEPS: usize = 4 << 20;
const MOST_LISTS: usize = 3;

/// Applies a read's filter.
struct Sieve<'a> {
    filter: Option<&'a Filter>,
    /// Some columns, each with the hashes that a row can have there and pass.
    hashes: Vec<(Slot, [bool; 256])>,
    steps: Cell<usize>,
}

impl<'a> Sieve<'a> {
    fn of(read: &'a Read) -> Sieve<'a> {
        let lists = read.filter.iter().flat_map(|filter| filter.lists()).take(MOST_LISTS);
        let hashes = lists.map(|(slot, texts)| {
            let mut hashes = [false; 256];
            texts.for_each(|text| hashes[usize::from(hash(text))] = true);
            (slot, hashes)
        });
        Sieve { filter: read.filter.as_deref(), hashes: hashes.collect(), steps: Cell::new(0) }
    }

    fn passes(&self, row: &Row) -> bool {
        let filter = self.filter.filter(|_| self.steps.get() < MOST_STEPS);
        filter.is_none_or(|filter| !filter.rejects(row, &|more| self.steps.update(|steps| steps + more)))
    }

    /// Tells by its index whether a row of the image may pass.
    fn over(&self, image: &Image) -> impl Fn(usize) -> bool + use<'_> {
        let columns = self.hashes.iter().map(|(slot, hashes)| (image.hashed(*slot), hashes));
        let columns = SmallVec::<[_; MOST_LISTS]>::from_iter(columns);
        move |index| columns.iter().all(|(column, hashes)| hashes[usize::from(column.bytes[index])])
    }

    /// It does not note which groups lost rows, so none may be taken for empty.
    fn filtered_out(&self, groups: &[Held]) -> Vec<u32> {
        (0..groups.len() as u32).filter(|_| self.filter.is_some()).collect()
    }
}

/// Takes items until the page is full.
fn page_of(read: &Read, items: impl Iterator<Item = Item>, groups: &[Held]) -> Page {
    let (mut page, mut bytes) = (Page::default(), 0);
    for item in items {
        if bytes > read.limit_bytes {
            return with_more(page, read, groups);
        }
        bytes += item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
        page.items.push(item);
    }
    page
}

fn with_more(page: Page, read: &Read, groups: &[Held]) -> Page {
    let last = page.items.last().expect("a full page has an item");
    let group = read.groups[last.group as usize].clone();
    Page {
        more: Some(Cursor { position: last.position, group, primary_key: primary_key(last, groups) }),
        ..page
    }
}

fn primary_key(item: &Item, groups: &[Held]) -> Key {
    let row = item.new.as_ref().or(item.old.as_ref()).expect("an item has a row");
    groups[item.group as usize].table.primary_key_of(row)
}

fn follows_cursor(read: &Read, item: &Item, groups: &[Held]) -> bool {
    read.after.as_ref().is_none_or(|after| {
        let place = (item.position, &read.groups[item.group as usize]).cmp(&(after.position, &after.group));
        place.then_with(|| primary_key(item, groups).cmp(&after.primary_key)).is_gt()
    })
}

fn item_of(position: Position, group: usize, row: Row) -> Item {
    Item { position, group: group as u32, xid: 0, old: None, new: Some(row) }
}

pub(super) fn changes(read: &Read, groups: &[Held]) -> Page {
    let all = (0..).zip(groups).flat_map(|(group, held)| held.changes.iter().map(move |it| (group, &**it)));
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|&(group, change)| (change.position, group, &change.primary_key));
    let items = all.into_iter().map(|(group, it)| {
        let [old, new] = it.rows.clone();
        Item { position: it.position, group, xid: it.xid, old, new }
    });
    page_of(read, items.skip_while(|item| !follows_cursor(read, item, groups)), groups)
}

pub(super) fn rows(read: &Read, at: Position, groups: &[Held]) -> Page {
    let ((first, _), sieve) = (read.remaining_groups(), Sieve::of(read));
    let edited = Vec::from_iter(groups[first..].iter().map(|held| held.rows_at(at)));
    let items = (first..)
        .zip(&edited)
        .flat_map(|(group, it)| it.rows(sieve.over(it.image)).map(move |row| item_of(at, group, row)));
    let items = items.skip_while(|item| !follows_cursor(read, item, groups));
    let items = items.filter(|item| item.new.iter().all(|row| sieve.passes(row)));
    Page { filtered_out: sieve.filtered_out(groups), ..page_of(read, items, groups) }
}

/// It is `None` if a row or an edge has no place in the order, or if there is no room to sort. The store then answers.
pub(super) fn ordered(read: &Read, (at, range): (Position, &OrderedRange), groups: &[Held]) -> Option<Page> {
    let keys = range.keys().ok()?;
    let (from, to, sieve) = (keys.start.to_bytes()?, keys.end.to_bytes()?, Sieve::of(read));
    let edited = Vec::from_iter(groups.iter().map(|held| held.rows_at(at)));
    let sorted = edited.iter().map(|it| it.image.sorted(&range.order)).collect::<Option<Vec<_>>>()?;
    let (may_pass, mut added) = (Vec::from_iter(edited.iter().map(|it| sieve.over(it.image))), Vec::new());
    for (group, it) in edited.iter().enumerate() {
        for &(_, row) in it.added.iter().filter(|(_, row)| sieve.passes(row)) {
            added.push((sort_key(&range.order, row)?, group, row));
        }
    }
    added.retain(|(key, ..)| (&from..&to).contains(&key));
    added.sort_unstable_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));

    // Each image is one sorted list, and all the added rows are one more.
    let (mut ranks, mut heads) = (vec![0; groups.len() + 1], vec![Row::default(); groups.len() + 1]);
    let mut advance = |list: usize, head: &mut Row| loop {
        let rank = ranks[list];
        ranks[list] += 1;
        let Some(sorted) = sorted.get(list) else {
            let (key, group, row) = added.get(rank)?;
            *head = (*row).clone();
            return Some(Reverse((&key[..], *group, list)));
        };
        let index = *sorted.indexes.get(rank)? as usize;
        if may_pass[list](index)
            && let key = Some(sorted.key(rank)).filter(|key| **key < *to)?
            && *key >= *from
            && let Some(row) = edited[list].kept_row(index).filter(|row| sieve.passes(row))
        {
            *head = row;
            return Some(Reverse((key, list, list)));
        }
    };
    let mut heap =
        BinaryHeap::from_iter(heads.iter_mut().enumerate().filter_map(|(list, it)| advance(list, it)));
    let filtered_out = sieve.filtered_out(groups);
    let (mut page, mut bytes, mut last_key) = (Page { filtered_out, ..Page::default() }, 0, None);
    while let Some(Reverse((key, group, list))) = heap.pop() {
        // A row that is in several of the groups has all its items in one page.
        let is_full = page.items.len() >= range.rows || bytes > read.limit_bytes;
        if last_key.replace(key).is_some_and(|last| is_full && last != key) {
            return Some(with_more(page, read, groups));
        }
        bytes += heads[list].encoded().len();
        page.items.push(item_of(at, group, std::mem::take(&mut heads[list])));
        heap.extend(advance(list, &mut heads[list]));
    }
    Some(page)
}
