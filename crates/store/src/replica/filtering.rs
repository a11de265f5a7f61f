//! Leaves out of a page the rows and the columns that its reader has no use for.

use std::cell::Cell;
use std::collections::BTreeMap;

use sv_expr::Filter;
use sv_model::{OrderedRange, Row};
use sv_ports::{Item, Page, Read, Want};

use super::read::{MAX_PAGE_BYTES, PageBuilder, QUICK_CHUNKS, ReadOutcome};
use super::resident::stored_bytes;
use super::{Replica, ReplicaError};

/// Once a read's filter has taken this many steps, it rejects no more rows. The serve node shares its time among users,
/// so costly filters are left to it.
const MOST_STEPS: usize = 128 << 20;
/// An ordered read scans its groups if no more than one row in this many has passed,
const SPARSE: usize = 8;
/// and if they are at most this many times the size of the page. Pages grow, so the pages before cost less than the scan.
const SCANNED_PAGES: u64 = 256;
const SAMPLED_ROWS: usize = 512;

struct Sieve<'a> {
    filter: &'a Filter,
    steps: Cell<usize>,
}

impl Sieve<'_> {
    fn sift(&self, Page { items, filtered_out, .. }: &mut Page) {
        let charge = |steps| self.steps.set(self.steps.get() + steps);
        let is_rejected = |item: &mut Item| {
            self.steps.get() < MOST_STEPS
                && item.old.iter().chain(&item.new).all(|row| self.filter.rejects(row, &charge))
        };
        filtered_out.extend(items.extract_if(.., is_rejected).map(|item| item.group));
        filtered_out.sort_unstable();
        filtered_out.dedup();
    }

    /// The whole answer to an ordered read, if it fits in a page.
    fn scan(
        &self,
        replica: &Replica,
        read: &Read,
        range: &OrderedRange,
    ) -> Result<Option<Page>, ReplicaError> {
        let (want, limit_bytes) = (Want::Rows { at: read.want.span().0 }, replica.config.chunk_bytes);
        let mut scan = Read { want, after: None, limit_bytes, ..read.clone() };
        let (Ok(keys), mut found, mut bytes) = (range.keys(), BTreeMap::new(), 0) else { return Ok(None) };
        while let ReadOutcome::Page(mut page) = PageBuilder::new(replica, &scan, false).run()? {
            self.sift(&mut page);
            for item in page.items {
                let Some(Ok(key)) = item.new.as_ref().map(|row| range.order.key_or_reserved(row)) else {
                    return Ok(None);
                };
                if keys.contains(&key) {
                    bytes += stored_bytes(item.new.as_ref()) as usize;
                    found.insert(
                        (key, item.group),
                        Item { new: item.new.as_ref().map(Row::detached), ..item },
                    );
                }
                if bytes > read.limit_bytes.min(MAX_PAGE_BYTES) {
                    return Ok(None);
                }
            }
            scan.after = page.more;
            if scan.after.is_none() {
                let (items, filtered_out) =
                    (found.into_values().collect(), (0..read.groups.len() as u32).collect());
                return Ok(Some(Page { items, filtered_out, ..Page::default() }));
            }
        }
        Ok(None)
    }
}

/// A shorter read that shows whether a long one with a filter would scan its groups, and then has the whole answer.
pub fn sample(read: &Read) -> Option<Read> {
    let (Want::Ordered { at, range }, Some(_)) = (&read.want, &read.filter) else { return None };
    (range.rows > SPARSE * SAMPLED_ROWS).then(|| {
        let range = OrderedRange { rows: SAMPLED_ROWS, ..OrderedRange::clone(range) }.into();
        Read { want: Want::Ordered { at: *at, range }, ..read.clone() }
    })
}

pub fn apply(
    replica: &Replica,
    read: &Read,
    mut page: Page,
    may_be_slow: bool,
) -> Result<ReadOutcome, ReplicaError> {
    match (read.filter.as_deref().map(|filter| Sieve { filter, steps: Cell::new(0) }), &read.want) {
        (Some(sieve), Want::Ordered { range, .. }) if page.more.is_some() => {
            let (seen, seen_bytes) =
                (page.items.len(), page.items.iter().map(|it| stored_bytes(it.new.as_ref())).sum::<u64>());
            page.last_seen = page.last_row().map(|row| row.keep(&range.order.slots()));
            sieve.sift(&mut page);
            if page.items.len() <= seen / SPARSE {
                let bytes: u64 =
                    read.groups.iter().filter_map(|it| replica.resident.get(it)).map(|it| it.bytes).sum();
                let may_fit = bytes / seen as u64 * page.items.len() as u64 <= read.limit_bytes as u64;
                if may_fit && bytes <= SCANNED_PAGES * seen_bytes {
                    if !may_be_slow && bytes as usize > QUICK_CHUNKS * replica.config.chunk_bytes {
                        return Ok(ReadOutcome::Slow);
                    }
                    page = sieve.scan(replica, read, range)?.unwrap_or(page);
                }
            }
        }
        (Some(sieve), _) => sieve.sift(&mut page),
        (None, _) => {}
    }
    if !is_narrowed_at_once(read) {
        page.items.iter_mut().for_each(|item| narrow(read, item));
    }
    Ok(ReadOutcome::Page(page))
}

/// Whether its columns are left out as the page is filled, so that they take no room in it. A filter may need them.
pub fn is_narrowed_at_once(read: &Read) -> bool {
    matches!((&read.want, &read.filter), (Want::Changes { .. }, None))
}

pub fn narrow(read: &Read, Item { old, new, .. }: &mut Item) {
    if let Some(columns) = &read.columns {
        old.iter_mut().chain(new).for_each(|row| *row = row.keep(columns));
    }
}
