//! Fills all the groups of a small arrangement, once filling them one by one has cost as much.
//!
//! Each new user needs a few rows of their own from small tables, such as their memberships. A fill costs about 2 ms however
//! few rows it has, since it waits for a marker to come through the log, and a further row costs about 3 µs. Nobody knows how
//! many more will be asked for. So the node pays for single fills until they add up to the price of all, which at worst doubles
//! the cost.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::{ArrangementId, Group, Key, ScannedKeys};
use sv_ports::{Priority, ShardSet, StoreError};

use super::directories::Means;
use super::fill_queue::Asker;
use super::session::StoreSession;

/// What a fill, and each group in it, cost as much as: so many bytes of rows.
const FILL_BYTES: u64 = 64 << 10;
const GROUP_BYTES: u64 = 256;
/// Fewer fills say too little about the size of a group, and about whether more will come.
const FEWEST_FILLS: u64 = 16;
/// A table with more rows takes Postgres too long to scan for keys.
const MOST_ROWS: u64 = 1 << 18;
/// The groups are asked for in growing parts, in case they are far larger than those that were seen.
const PARTS: std::ops::Range<u32> = 6..12;

#[derive(Default)]
pub struct ReadAhead(Mutex<BTreeMap<ArrangementId, Spent>>);

/// An arrangement's fills since it was last read ahead.
#[derive(Default)]
struct Spent {
    fills: u64,
    groups: u64,
    bytes: u64,
    /// Each doubles the fills that the next must wait for, since it has not put an end to them.
    attempts: u32,
}

fn cost_of(session: &StoreSession, groups: &[Group]) -> u64 {
    groups.iter().map(|it| GROUP_BYTES + session.replica.resident.get(it).map_or(0, |it| it.bytes)).sum()
}

/// Notes a fill of a plain arrangement from the source. Only a node that has all the shards reads ahead, so that the load on the
/// source does not grow with the cluster.
pub fn note_fill(session: &StoreSession, id: ArrangementId, groups: &[Group]) {
    let coverage = session.replica.coverage();
    let keys = || {
        let (arrangement, _) =
            coverage.catalog.arrangements.get(&id).filter(|it| !it.0.by.is_whole_table())?;
        let table = coverage.catalog.tables.get(&arrangement.table)?;
        let rows = table.columns.iter().filter_map(|column| column.distinct).max()?;
        let mut distinct = arrangement.by.0.iter().map(|(slot, _)| table.column(*slot)?.distinct);
        let keys = distinct.try_fold(1, |all: u64, own| Some(all.saturating_mul(own?)))?.min(rows);
        (rows <= MOST_ROWS && keys <= ScannedKeys::MOST_LISTED as u64).then_some(keys)
    };
    let Some(keys) = keys().filter(|_| coverage.kept() == ShardSet::ALL) else { return };
    let (bytes, all) = (cost_of(session, groups), &mut *session.read_ahead.0.lock());
    all.retain(|id, _| coverage.catalog.arrangements.contains_key(id));
    let spent = all.entry(id).or_default();
    (spent.fills, spent.groups, spent.bytes) =
        (spent.fills + 1, spent.groups + groups.len() as u64, spent.bytes + bytes);
    let price = spent.bytes / spent.groups * keys.saturating_sub(spent.groups);
    let is_due = spent.fills.unbounded_shr(spent.attempts) >= FEWEST_FILLS.max(price / FILL_BYTES);
    if is_due && price <= session.context.config.read_ahead_bytes && session.replica.resident.has_room() {
        *spent = Spent { attempts: spent.attempts + 1, ..Spent::default() };
        session.directory_wishes.add(Means::ScanAndFill, id);
    }
}

/// Fills the groups of these keys, until they have taken what is allowed.
pub async fn fill_all(
    session: &Arc<StoreSession>,
    arrangement: ArrangementId,
    mut keys: Vec<Key>,
) -> Result<(), StoreError> {
    keys.sort_unstable();
    keys.dedup();
    let groups = keys.into_iter().filter(|key| !key.has_null()).map(|key| Group { arrangement, key });
    let (mut groups, mut bytes) = (groups.filter(|group| !session.replica.resident.contains(group)), 0);
    for power in PARTS.chain(std::iter::repeat(PARTS.end)) {
        let part = Vec::from_iter(groups.by_ref().take(1 << power));
        if part.is_empty()
            || bytes > session.context.config.read_ahead_bytes
            || !session.replica.resident.has_room()
        {
            break;
        }
        metrics::counter!("sharedview_store_groups_read_ahead_total").increment(part.len() as u64);
        session.fills.fill(&part, Asker { priority: Priority::Scan, alone: true, tab: None }).await?;
        bytes += cost_of(session, &part);
    }
    Ok(())
}
