//! An aggregate's sum over some groups. It does not depend on who asks, so a [`Source`] can keep it for the next user.

use sv_engine::filter_units;
use sv_limits::Weigh;
use sv_model::{Cursor, Key, Position, Row, Want, planted};
use sv_query::{Aggregate, Fold, Grouping, Plan};

use crate::fit::Lens;
use crate::opening::MOST_READS;
use crate::scan::{Reach, WORK_PER_STEP};
use crate::source::{GivesUp, Source};

/// A tally has this many times the values of each `min` and `max` that a client is sent, so that it outlasts the removal of some.
const DEPTH: usize = 8;
/// The work of reading one row and adding it.
const ROW_WORK: usize = 16;

#[derive(Clone)]
pub struct Tally {
    pub at: Position,
    pub fold: Fold,
    /// How many rows were read to make it, or would have been for the same work.
    pub rows: usize,
}

impl Weigh for Tally {
    fn heap_bytes(&self) -> usize {
        self.fold.bytes()
    }
}

impl Lens {
    /// Lenses with the same plans and the same of these constants have the same tallies.
    pub fn tallied_constants(&self) -> Vec<Box<[Key]>> {
        let subqueries = Vec::from_iter(Plan::OUTER + 1..self.plan.selects.len());
        let constants = self.plan.constants_outside(&self.params, &subqueries);
        if planted!("lens-tally-ignores-constants") { Vec::new() } else { constants }
    }

    pub fn aggregate(&self) -> &Aggregate {
        self.plan.aggregate.as_ref().expect("only an aggregate has a sum")
    }

    pub fn depth(&self) -> usize {
        DEPTH * self.aggregate().spare
    }

    /// The sum of all that it reaches, which is yet to be [settled](Fold::settle).
    pub(crate) async fn fold<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        most_reads: usize,
    ) -> Result<Fold, S::Error> {
        match reach.has_whole_groups {
            true => source.fold(self, reach).await,
            false => Ok(self
                .tally_after(source, reach, None, [usize::MAX, most_reads])
                .await?
                .ok_or(GivesUp::TooManyRows)?
                .fold),
        }
    }

    /// Reads the rows. It is `None` if there is another page after so many, or they are more than any lens may read.
    pub async fn tally<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        most_rows: usize,
    ) -> Result<Option<Tally>, S::Error> {
        self.tally_after(source, reach, None, [most_rows, MOST_READS]).await
    }

    pub(crate) async fn tally_after<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        mut after: Option<Cursor>,
        [most_rows, most_reads]: [usize; 2],
    ) -> Result<Option<Tally>, S::Error> {
        let mut tally = Tally { at: reach.at, fold: Fold::new(self.depth()), rows: 0 };
        for _ in 0..most_reads {
            let (read, more, work) = self.read_after(source, reach, after).await?;
            tally.rows += read.len().max(work / ROW_WORK);
            if tally.rows > most_rows && more.is_some() {
                break;
            }
            let found = self.sift(source, reach, read, usize::MAX).await?;
            self.add_all(source, &mut tally.fold, found.into_iter().map(|(_, row)| (row, 1))).await?;
            after = more;
            if after.is_none() {
                return Ok(Some(tally));
            }
        }
        Ok(None)
    }

    /// Takes a tally of the same groups to the position of the reach, forwards or back. It is `None` if it is better read afresh.
    pub async fn carry<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        former: &Tally,
    ) -> Result<Option<Tally>, S::Error> {
        let span = [former.at.min(reach.at), former.at.max(reach.at)];
        let Some(changes) = self.changes(source, reach, span, former.rows).await? else { return Ok(None) };
        let mut fold = former.fold.clone();
        let is_forwards = former.at <= reach.at || planted!("lens-tally-not-undone");
        fold.merge(self.aggregate(), &changes, if is_forwards { 1 } else { -1 });
        fold.settle(self.depth());
        let is_whole = !fold.has_fewer_values_than(self.aggregate().spare);
        Ok(is_whole.then_some(Tally { at: reach.at, fold, rows: former.rows }))
    }

    /// What the transactions between two positions add to the sum of whole groups. It is `None` if they changed too many rows.
    pub(crate) async fn changes<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        [after, through]: [Position; 2],
        most_rows: usize,
    ) -> Result<Option<Fold>, S::Error> {
        let (mut fold, mut cursor, mut count) = (Fold::new(Grouping::MAX_SPARE), None, 0);
        let by = &self.scope.outer().paths[0].index.by;
        while after < through && !reach.groups.is_empty() {
            let page = source.read(&reach.groups, Want::Changes { after, through }, cursor, None).await?;
            count += page.items.len();
            if count > most_rows {
                return Ok(None);
            }
            let mut versions = Vec::new();
            for item in page.items {
                let is_inside = |row: &Row| by.has_key(row, &reach.groups[item.group as usize].key);
                let sides = [item.old, item.new].into_iter().enumerate();
                versions.extend(sides.filter_map(|(side, row)| Some((side, row.filter(is_inside)?))));
            }
            let found = self.sift(source, reach, versions, usize::MAX).await?;
            self.add_all(source, &mut fold, found.into_iter().map(|(side, row)| (row, [-1, 1][side])))
                .await?;
            let Some(more) = page.more else { break };
            cursor = Some(more);
        }
        Ok(Some(fold))
    }

    /// Adds each row so many times.
    pub(crate) async fn add_all<S: Source>(
        &self,
        source: &S,
        fold: &mut Fold,
        rows: impl Iterator<Item = (Row, i64)> + Send,
    ) -> Result<(), S::Error> {
        let mut work = 0;
        for (row, weight) in rows {
            work += 4 + filter_units(fold.add_row(self.aggregate(), &row, weight).map_err(GivesUp::from)?);
            if fold.bytes() >= source.page_bytes() {
                return Err(GivesUp::TooManyRows.into());
            } else if work >= WORK_PER_STEP {
                source.fuel().spend(std::mem::take(&mut work)).await;
            }
        }
        source.fuel().spend(work).await;
        Ok(())
    }
}
