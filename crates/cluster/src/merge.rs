//! Splits a read by its groups, and merges the pages of the parts into one.

use sv_ports::{Outage, Page, Read, StoreError};

/// The answer for some of a read's groups.
pub(crate) struct PartialPage {
    /// The indexes of those groups in the whole read, in ascending order. The page's items refer to positions in this
    /// list.
    pub groups: Vec<u32>,
    pub page: Page,
}

/// Each part is allowed at least one in this many of the page's bytes, because a single group may be most of the
/// answer.
const LEAST_SHARE: usize = 4;

/// The same read for only some of its groups, with a matching share of the page.
pub(crate) fn narrow(read: &Read, groups: &[u32]) -> Read {
    // The share is doubled, so that an answer which fits in one page is seldom cut short by an uneven split.
    let share = (read.limit_bytes / read.groups.len().max(1)).saturating_mul(2 * groups.len());
    Read {
        groups: groups.iter().map(|index| read.groups[*index as usize].clone()).collect(),
        after: read.after.clone(),
        limit_bytes: share.clamp(read.limit_bytes.div_ceil(LEAST_SHARE), read.limit_bytes),
        ..*read
    }
}

/// The merged page ends at the earliest point where some part was cut short. The other parts' items beyond that are
/// dropped, because that part's would be missing among them.
pub(crate) fn merge(read: &Read, parts: Vec<PartialPage>) -> Result<Page, StoreError> {
    let misfit = || StoreError::Unavailable(Outage::Peer("a store node's page does not fit the read".into()));
    let more = parts.iter().filter_map(|part| part.page.more.as_ref()).min().cloned();
    let filled_bytes = parts.iter().fold(0, |sum, part| part.page.filled_bytes.saturating_add(sum));
    let mut items = Vec::with_capacity(parts.iter().map(|part| part.page.items.len()).sum());
    for PartialPage { groups, page } in parts {
        let end = more.as_ref().filter(|_| page.more != more).map(|end| (end.position, &end.group));
        for mut item in page.items {
            item.group = *groups.get(item.group as usize).ok_or_else(misfit)?;
            // Each group is in only one part, so position and group are enough to order the items of two parts.
            match end.map(|end| (item.position, &read.groups[item.group as usize]).cmp(&end)) {
                None | Some(std::cmp::Ordering::Less) => items.push(item),
                Some(std::cmp::Ordering::Equal) => return Err(misfit()),
                Some(std::cmp::Ordering::Greater) => break,
            }
        }
    }
    items.sort_by_key(|item| (item.position, item.group));
    Ok(Page { items, more, filled_bytes })
}
