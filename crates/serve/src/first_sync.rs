//! A subscription's rows at one position, a page at a time.

use std::ops::ControlFlow;

use sv_engine::Reader;
use sv_model::{Key, Position, Row};
use sv_ports::{Cursor, Item, Priority, Want};

use crate::held::{Stop, persist};
use crate::{Refusal, Subscription};

/// Groups are asked for this many at a time, so that a page does not wait for fills that it will not use.
const WINDOW: usize = 512;
/// A page ends after this fraction of a lease.
const PAGE_SHARE: u32 = 16;

pub struct SyncPage {
    pub rows: Vec<Row>,
    pub more: Option<Cursor>,
}

impl Subscription {
    /// One page of the rows at a position. The order depends on the query alone, so any node can go on
    /// from `after`, which it treats as untrusted. A page may be empty and still have `more`.
    pub async fn first_sync(&self, at: Position, after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        let after = after.map(|cursor| Cursor { position: at, ..cursor });
        let page = || self.sync_page(at, after.clone());
        Box::pin(self.node.hearing.unless_let_go(persist(&self.node, false, page))).await
    }

    async fn sync_page(&self, at: Position, mut after: Option<Cursor>) -> Result<SyncPage, Stop> {
        let (node, plan) = (&self.node, &self.shared.plan);
        let (mut held, _) = self.hold(at).await?;
        let _turn = held.queue_for(if plan.is_scan() { &node.scans } else { &node.first_syncs }).await?;
        let reach = held.read(|reader| reader.at(at).reach())?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        loop {
            let start =
                after.as_ref().map_or(0, |cursor| reach.partition_point(|group| *group < cursor.group));
            let end = reach.len().min(start + WINDOW);
            let (epoch, groups) = (self.shared.identity.epoch, &reach[start..end]);
            let page = node.read(epoch, groups, Want::Rows { at }, after, Priority::FirstSync).await?;
            self.shared.count_fills(&page);
            let take = |reader: Reader<'_>, item: &Item| {
                let group = start + item.group as usize;
                if let Some(row) = &item.new
                    && reader.at(at).includes(row)?
                    && reach.first_holds(plan, group as u32, [row])
                {
                    rows.push(row.clone());
                    bytes += row.encoded().len();
                    if bytes >= node.config.page_bytes {
                        let (group, primary_key) =
                            (reach[group].clone(), plan.plan.table.primary_key_of(row));
                        return Ok(ControlFlow::Break(Cursor { position: at, group, primary_key }));
                    }
                }
                Ok(ControlFlow::Continue(()))
            };
            if let Some(full) = held.read_each(&page.items, take).await? {
                return Ok(SyncPage { rows, more: Some(full) });
            }
            // The empty key comes before every primary key.
            let next_window = |group| Cursor { position: at, group, primary_key: Key::default() };
            after = page.more.or_else(|| reach.get(end).cloned().map(next_window));
            if after.is_none() || held.has_used(PAGE_SHARE) {
                return Ok(SyncPage { rows, more: after });
            }
        }
    }
}
