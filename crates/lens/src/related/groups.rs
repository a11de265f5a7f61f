//! The rows that a relation has for some keys at one position: those of each group that pass its filter, up to its limit.

use std::sync::Arc;

use sv_model::{Edge, Group, Order, OrderedRange, Page, Position, Row, Want};
use sv_query::{Params, RelationPlan};

use super::permission::Permission;
use crate::source::{GivesUp, Source};

pub(super) struct Reader<'a, S> {
    source: &'a S,
    relation: &'a RelationPlan,
    window: Option<(&'a Order, usize)>,
    at: Position,
    permission: Permission<'a>,
    /// It gives up once it has found more than this.
    room: usize,
}

/// The relation's order and limit, unless it has an order alone.
pub(super) fn window_of<'p>(relation: &'p RelationPlan, params: &Params) -> Option<(&'p Order, usize)> {
    relation.plan.window.as_ref().zip(relation.plan.limit(params).filter(|limit| *limit < u32::MAX as usize))
}

impl<'a, S: Source> Reader<'a, S> {
    pub fn new(
        source: &'a S,
        (relation, params): (&'a RelationPlan, &'a Params),
        at: Position,
        room: usize,
    ) -> Self {
        let (window, permission) = (window_of(relation, params), Permission::new(relation, params, at));
        Reader { source, relation, window, at, permission, room }
    }

    /// The groups that the subqueries have read, ascending.
    pub fn into_asked(self) -> Vec<Group> {
        self.permission.into_asked()
    }

    /// Those rows that pass the related shape's filter and then the client's.
    pub async fn sift<T: Send + Sync>(&mut self, rows: Vec<(T, Row)>) -> Result<Vec<(T, Row)>, S::Error> {
        self.permission.sift(self.source, rows).await
    }

    pub async fn find(&mut self, mut groups: Vec<Group>, found: &mut Vec<Row>) -> Result<(), S::Error> {
        groups.sort_unstable();
        groups.dedup();
        let mut counts = vec![0; groups.len()];
        let Some((order, limit)) = self.window.filter(|_| !groups.is_empty()) else {
            let (mut first, mut after) = (0, None);
            while first < groups.len() {
                let mut page =
                    self.source.read_unpaid(&groups[first..], Want::Rows { at: self.at }, after).await?;
                after = page.more.take();
                self.take(page, &mut counts[first..], found).await?;
                first = groups.partition_point(|group| after.as_ref().is_none_or(|it| *group < it.group));
            }
            return Ok(());
        };
        // One read of them all is enough for small groups, and has the cache fetch the others together.
        let range = OrderedRange::new(order.clone(), Edge::outermost(), 2 * limit * groups.len());
        let Some(rest) = self.take_ordered(&groups, range, &mut counts, found).await? else { return Ok(()) };
        for (group, count) in groups.chunks(1).zip(counts.chunks_mut(1)) {
            let mut range = Some(OrderedRange { rows: limit - count[0], ..rest.clone() });
            while let Some(next) = range.filter(|_| count[0] < limit) {
                range = self.take_ordered(group, next, count, found).await?;
            }
        }
        Ok(())
    }

    /// Returns the range that follows, if that may have rows.
    async fn take_ordered(
        &mut self,
        groups: &[Group],
        range: OrderedRange,
        counts: &mut [usize],
        found: &mut Vec<Row>,
    ) -> Result<Option<OrderedRange>, S::Error> {
        let range = Arc::new(range);
        let page = self
            .source
            .read_unpaid(groups, Want::Ordered { at: self.at, range: range.clone() }, None)
            .await?;
        let next = page.more.as_ref().map(|_| range.after(page.last_row().expect("it ends with a row")));
        self.take(page, counts, found).await.map(|()| next)
    }

    /// `counts` has the number of rows that have been found in each of the groups that were read.
    async fn take(&mut self, page: Page, counts: &mut [usize], found: &mut Vec<Row>) -> Result<(), S::Error> {
        let limit = self.window.map_or(usize::MAX, |(_, limit)| limit);
        let rows = page.items.into_iter().filter_map(|item| Some((item.group as usize, item.new?)));
        for (group, row) in self.sift(rows.collect()).await? {
            if counts[group] < limit {
                counts[group] += 1;
                self.room = self.room.checked_sub(row.encoded().len()).ok_or(GivesUp::TooManyRows)?;
                found.push(row);
            }
            if self.relation.link.is_one && counts[group] > 1 {
                return Err(GivesUp::RowFails.into());
            }
        }
        Ok(())
    }
}
