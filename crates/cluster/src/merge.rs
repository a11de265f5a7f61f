//! Splits a read by its groups, and merges the pages of the parts into one.

use std::collections::BTreeMap;

use sv_model::{OrderedRange, planted};
use sv_ports::{Item, Outage, Page, Read, StoreError, Want};
use tokio::task::spawn_blocking;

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
    let groups = groups.iter().map(|index| read.groups[*index as usize].clone()).collect();
    read.of_groups(groups, share.clamp(read.limit_bytes.div_ceil(LEAST_SHARE), read.limit_bytes))
}

fn misfit() -> StoreError {
    Outage::Peer("a store node's page does not fit the read".into()).into()
}

/// Merges the pages, on another thread if comparing their rows could hold up this one.
pub(crate) async fn merge(read: Read, parts: Vec<PartialPage>) -> Result<Page, StoreError> {
    let mut rows = parts.iter().flat_map(|part| &part.page.items).flat_map(|item| &item.new);
    if matches!(&read.want, Want::Ordered { range, .. } if rows.any(|row| range.order.is_too_long(row))) {
        return spawn_blocking(move || merge_now(&read, parts)).await.map_err(|_| misfit())?;
    }
    merge_now(&read, parts)
}

/// The merged page ends at the earliest point where some part was cut short. The other parts' items beyond that are
/// dropped, because that part's would be missing among them.
fn merge_now(read: &Read, parts: Vec<PartialPage>) -> Result<Page, StoreError> {
    let more = parts.iter().filter_map(|part| part.page.more.as_ref()).min().cloned();
    let filled_bytes = parts.iter().fold(0, |sum, part| part.page.filled_bytes.saturating_add(sum));
    let renumbered = parts
        .iter()
        .flat_map(|part| part.page.filtered_out.iter().map(|it| part.groups.get(*it as usize).copied()));
    let filtered_out = renumbered.collect::<Option<_>>().ok_or_else(misfit)?;
    if let Want::Ordered { range, .. } = &read.want {
        return Ok(Page { filled_bytes, filtered_out, ..merge_ordered(range, parts).ok_or_else(misfit)? });
    }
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
    Ok(Page { items, more, filled_bytes, filtered_out, ..Page::default() })
}

/// The same for pages that are in the order of their rows' keys. Every part was asked for all the rows, since any one
/// of them may have the first. The result may therefore have more than were asked for.
fn merge_ordered(range: &OrderedRange, parts: Vec<PartialPage>) -> Option<Page> {
    let (mut items, mut ends) = (BTreeMap::new(), BTreeMap::new());
    for PartialPage { groups, page } in parts {
        let key = |item: &Item| range.order.key_or_reserved(item.new.as_ref()?).ok();
        if let Some(more) = page.more.clone() {
            ends.insert(range.order.key_or_reserved(page.last_row()?).ok()?, (more, page.last_seen));
        }
        for item in page.items {
            let group = *groups.get(item.group as usize)?;
            items.insert((key(&item)?, group), Item { group, ..item });
        }
    }
    let (end, more) = ends.pop_first().unzip();
    let (more, last_seen) = more.unzip();
    let end = end.filter(|_| !planted!("ordered-parts-overrun"));
    let items = items.into_iter().take_while(|((key, _), _)| end.as_ref().is_none_or(|end| key <= end));
    Some(Page {
        items: items.map(|(_, item)| item).collect(),
        more,
        last_seen: last_seen.flatten(),
        ..Page::default()
    })
}
