//! What a transaction did to a lens's rows, where its scope has only a [gap](Event::is_gap).
//!
//! The lens reads the groups that differ, just before the transaction and at it. A window needs only their first rows, and an
//! aggregate only their sum. So a grant of half a million rows costs about as much as opening the query does.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_engine::{Candidate, Event, Relation};
use sv_model::{Cursor, Group, Key, Position, Row, Want, planted};
use sv_query::{Aggregate, Fold, Grouping};

use crate::fit::{Lens, window_group};
use crate::opening::MOST_READS;
use crate::scan::Reach;
use crate::source::{GivesUp, Source};

/// If any of its rows may have moved, a lens reads only so many pages on each side. The engine would read just the moved ones.
const MOST_BLIND_READS: usize = 8;

impl Lens {
    /// Events that can stand for the scope's. They have every row that enters the result or leaves it, and no hidden one.
    pub(crate) async fn cross<S: Source>(&self, source: &S, gap: &Candidate) -> Result<Vec<Event>, S::Error> {
        let (mut sides, common) = self.sides(source, gap.position).await?;
        let written = written_among(source, common, gap.position).await?;
        let mut rows = BTreeMap::<Key, [Option<(Group, Row)>; 2]>::new();
        for (side, reach) in sides.iter_mut().enumerate() {
            reach.groups.extend_from_slice(&written);
            reach.groups.sort_unstable();
            let found = match self.plan.window {
                // One row more than fits shows that the window is full.
                Some(_) => (self.first_in(source, reach, self.room(true) + 1).await?.into_iter())
                    .map(|row| (self.window_cursor(gap.position, &row), row))
                    .collect(),
                None => self.all_rows(source, reach, most_reads(reach)).await?,
            };
            for (Cursor { group, primary_key, .. }, row) in found {
                rows.entry(primary_key).or_default()[side] = Some((group, row));
            }
        }
        source.fuel().spend(8 * rows.len()).await;
        let events = rows.into_iter().filter_map(|(primary_key, [before, after])| {
            let group = after.as_ref().or(before.as_ref())?.0.clone();
            let [before, after] = [before, after].map(|side| side.map(|(_, row)| row));
            let operation = self.operation(before.as_ref(), after.as_ref())?;
            let at = Cursor { position: gap.position, group, primary_key };
            Some(Event::of_row(operation, &Arc::new(Candidate::changed(at, gap.xid, before, after))))
        });
        Ok(events.collect())
    }

    /// An aggregate's own events.
    pub(crate) async fn cross_by_sums<S: Source>(
        &self,
        source: &S,
        aggregate: &Aggregate,
        gap: &Candidate,
    ) -> Result<Vec<Event>, S::Error> {
        let (sides, common) = self.sides(source, gap.position).await?;
        let mut sum = Fold::new(Grouping::MAX_SPARE);
        for (reach, sign) in sides.iter().zip([-1, 1]) {
            let mut fold = self.fold(source, reach, most_reads(reach)).await?;
            fold.settle(self.depth());
            sum.merge(aggregate, &fold, sign);
        }
        let (common, span) = (sides[1].of(common), [gap.position.before(), gap.position]);
        sum.merge(
            aggregate,
            &self.changes(source, &common, span, usize::MAX).await?.ok_or(GivesUp::TooManyRows)?,
            1,
        );
        let differences = sum.differences().filter(|it| it.rows != 0 || it.parts.iter().any(Option::is_some));
        let events = differences.map(|difference| {
            let row = Some(difference.to_row());
            let at = Cursor { position: gap.position, group: window_group(), primary_key: difference.group };
            let event = Event::of_row(
                sv_engine::Operation::Insert,
                &Arc::new(Candidate::changed(at, gap.xid, None, row)),
            );
            Event { relation: Relation::TOTALS, ..event }
        });
        Ok(events.collect())
    }

    /// What it reaches before a transaction and at it, apart from the groups in which only a written row can differ. Those
    /// come last.
    async fn sides<S: Source>(&self, source: &S, at: Position) -> Result<([Reach; 2], Vec<Group>), S::Error> {
        let (mut before, mut after) = (self.reach(source, at.before()).await?, self.reach(source, at).await?);
        let mut common = Vec::new();
        if before.has_whole_groups && after.has_whole_groups && before.permission == after.permission {
            common.extend(before.groups.extract_if(.., |group| after.groups.binary_search(group).is_ok()));
            after.groups.retain(|group| common.binary_search(group).is_err());
        }
        Ok(([before, after], common))
    }
}

fn most_reads(reach: &Reach) -> usize {
    if reach.has_whole_groups { MOST_READS } else { MOST_BLIND_READS }
}

/// Those of the groups in which a transaction may have written a row.
async fn written_among<S: Source>(
    source: &S,
    groups: Vec<Group>,
    at: Position,
) -> Result<Vec<Group>, S::Error> {
    if groups.is_empty() || planted!("gap-forgets-written-rows") {
        return Ok(Vec::new());
    }
    let page = source.read(&groups, Want::Changes { after: at.before(), through: at }, None, None).await?;
    let mut written = Vec::from_iter(page.items.iter().map(|item| item.group as usize));
    written.extend(
        page.more.into_iter().flat_map(|more| groups.partition_point(|it| *it < more.group)..groups.len()),
    );
    written.dedup();
    Ok(written.into_iter().map(|index| groups[index].clone()).collect())
}
