//! Bounds how many scans of a table catch up on a long history at once.
//!
//! Each is tested against every change that it has missed, so a wave of them can take minutes. Once they are late, most
//! are ended, and are refused until one of the others has finished. So those who have to wait are told so, and may
//! try another node.

use std::collections::BTreeMap;
use std::time::Duration;

use sv_engine::SubscriptionId;
use sv_model::TableName;
use tokio::time::Instant;

/// A client loses its turn once it has asked for no page for this long.
const BETWEEN_PAGES: Duration = Duration::from_millis(300);

struct Turn {
    /// When it began, or last outlasted a cut.
    since: Instant,
    asked_at: Instant,
}

#[derive(Default)]
struct Table {
    turns: BTreeMap<SubscriptionId, Turn>,
    limit: Option<usize>,
}

#[derive(Default)]
pub(crate) struct ScanResumes(BTreeMap<TableName, Table>);

impl ScanResumes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a scan may ask for a page. If it `must`, it is only counted.
    pub fn admit(&mut self, table: &TableName, id: SubscriptionId, must: bool) -> bool {
        let (Table { turns, limit }, now) = (self.0.entry(table.clone()).or_default(), Instant::now());
        let has_turn = must || turns.contains_key(&id) || limit.is_none_or(|limit| turns.len() < limit);
        if has_turn {
            turns.entry(id).or_insert(Turn { since: now, asked_at: now }).asked_at = now;
        }
        has_turn
    }

    /// Ends the turns of those who have finished or gone.
    pub fn tick(&mut self, is_waiting: impl Fn(SubscriptionId) -> bool) {
        let now = Instant::now();
        self.0.retain(|_, Table { turns, limit }| {
            turns.retain(|id, turn| {
                turn.asked_at = if is_waiting(*id) { now } else { turn.asked_at };
                now - turn.asked_at < BETWEEN_PAGES
            });
            limit.is_some() || !turns.is_empty()
        });
    }

    /// Doubles the limits, and forgets those that reach `most`.
    pub fn raise(&mut self, most: usize) {
        for Table { limit, .. } in self.0.values_mut() {
            *limit = limit.map(|limit| 2 * limit).filter(|limit| *limit < most);
        }
    }

    pub fn limited_tables(&self) -> impl Iterator<Item = &TableName> {
        self.0.iter().filter(|(_, it)| it.limit.is_some()).map(|(table, _)| table)
    }

    /// Wherever more than `fewest` have been catching up for as long as `late`, it keeps the first so many, or else one
    /// in `share`. Returns the subscriptions to end.
    pub fn cut(&mut self, late: Duration, fewest: usize, share: usize) -> Vec<SubscriptionId> {
        let (now, mut ended) = (Instant::now(), Vec::new());
        for (table, Table { turns, limit }) in &mut self.0 {
            if turns.values().filter(|turn| now - turn.since >= late).count() > fewest {
                let kept = fewest.max(turns.len() / share);
                let mut in_order = Vec::from_iter(turns.iter().map(|(id, turn)| (turn.since, *id)));
                in_order.sort_unstable();
                tracing::warn!(%table, kept, ended = turns.len() - kept, "too many shapes that scan a table are catching up");
                ended.extend(in_order[kept..].iter().filter_map(|(_, id)| Some(turns.remove_entry(id)?.0)));
                turns.values_mut().for_each(|turn| turn.since = now);
                *limit = Some(kept);
            }
        }
        ended
    }
}
