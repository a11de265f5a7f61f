//! What one transaction does to the related rows.
//!
//! A relation is a set: the union of its rows for each key that has a parent. So a row can change only if its key gains its
//! first parent or loses its last, if its group changes, or if a group that a subquery has read does.

use std::collections::BTreeMap;

use sv_model::{Group, Key, Position, Row, Slot, planted};
use sv_query::{Plan, RelationPlan};

use super::groups::{Reader, window_of};
use super::held::{Held, Turnover, group_of};
use super::permission::has_subqueries;
use super::written::Change;
use crate::fit::Lens;
use crate::source::{GivesUp, Source};

/// A lens gives up if the visible rows of one transaction, or of a first sync, fill more pages than this.
const MOST_PAGES: usize = 4;

/// A row before and after a transaction, if it is in the result.
pub(super) type Sides<'r> = [Option<&'r Row>; 2];
/// The same for those of a relation's rows that have changed, in the order of their primary keys.
pub(super) type Rows = Vec<(Key, [Option<Row>; 2])>;

pub(super) struct Stage<'a, S> {
    lens: &'a Lens,
    source: &'a S,
    held: &'a mut Held,
    position: Position,
    /// The groups that the result has begun to depend on.
    pub gained: Vec<Group>,
    /// The size of the visible rows that it has read.
    pub bytes: usize,
}

impl<'a, S: Source> Stage<'a, S> {
    pub fn new(lens: &'a Lens, source: &'a S, held: &'a mut Held, position: Position) -> Stage<'a, S> {
        Stage { lens, source, held, position, gained: Vec::new(), bytes: 0 }
    }

    /// The rows that each relation gains when these enter the result.
    pub async fn enter(&mut self, own: &[Row]) -> Result<Vec<Rows>, S::Error> {
        self.open(own, true).await
    }

    /// The same for a caller that has no use for the rows.
    pub async fn pass(&mut self, own: &[Row]) -> Result<(), S::Error> {
        self.open(own, false).await.map(drop)
    }

    async fn open(&mut self, own: &[Row], wants_rows: bool) -> Result<Vec<Rows>, S::Error> {
        let own = Vec::from_iter(own.iter().map(|row| [None, Some(row)]));
        let rows = self.take_each(&own, (Some(&[]), false), wants_rows).await?;
        self.held.settle();
        Ok(rows)
    }

    /// Takes what the transaction has done to the query's own rows, and to [the watched groups](super::written::Transaction).
    pub async fn take(
        &mut self,
        own: &[Sides<'_>],
        changes: Option<&[Change]>,
    ) -> Result<Vec<Rows>, S::Error> {
        let has_spare_groups = self.held.has_spare_groups();
        let rows = self.take_each(own, (changes, has_spare_groups), true).await?;
        if has_spare_groups {
            self.held.settle();
        }
        Ok(rows)
    }

    async fn take_each(
        &mut self,
        own: &[Sides<'_>],
        (changes, asks_again): (Option<&[Change]>, bool),
        wants_rows: bool,
    ) -> Result<Vec<Rows>, S::Error> {
        let (relations, mut all) = (&self.lens.plan.relations, Vec::<Rows>::new());
        self.source.fuel().spend(relations.len() * (8 + 2 * own.len() + changes.map_or(0, <[_]>::len))).await;
        for (index, relation) in (0..).zip(relations) {
            let turnover = match relation.link.parent.checked_sub(1) {
                None => self.held.count((index, relation), own.iter().copied())?,
                Some(parent) => {
                    let parents = all[parent].iter().map(|(_, rows)| rows.each_ref().map(Option::as_ref));
                    self.held.count((index, relation), parents)?
                }
            };
            self.gained.extend(turnover.entered.iter().map(|key| group_of(relation, key.clone())));
            let is_parent = relations.iter().any(|it| it.link.parent == usize::from(index) + 1);
            let may_have_flipped = |changes: &&[Change]| {
                has_subqueries(relation) && (asks_again || self.has_flipped((index, relation), changes))
            };
            let changes = changes.filter(|changes| !may_have_flipped(changes));
            all.push(match wants_rows || is_parent || has_subqueries(relation) {
                true => self.compare((index, relation), turnover, changes).await?,
                false => Rows::new(),
            });
        }
        Ok(all)
    }

    /// Whether a change may alter the answer of one of the relation's subqueries.
    fn has_flipped(&self, (index, relation): (u8, &RelationPlan), changes: &[Change]) -> bool {
        let asked = changes.iter().filter(|(group, _)| self.held.has_asked(index, group));
        let mut asked = asked.filter(|_| !planted!("lens-permission-flip-missed"));
        asked.any(|(group, rows)| {
            let paths = relation
                .used_slots()
                .filter(|it| it.0 != Plan::OUTER && it.1.arrangement == group.arrangement);
            paths.into_iter().any(|(.., slots)| !is_harmless(rows, &slots))
        })
    }

    /// With no `changes`, any row may have changed.
    async fn compare(
        &mut self,
        (index, relation): (u8, &'a RelationPlan),
        Turnover { entered, left }: Turnover,
        changes: Option<&[Change]>,
    ) -> Result<Rows, S::Error> {
        let (params, by) =
            (self.lens.params.of_relation(index.into()), &relation.plan.outer().paths[0].index);
        let has_stayed = |key: &Key| self.held.has(index, key) && entered.binary_search(key).is_err();
        let written = changes.unwrap_or_default().iter();
        let written = Vec::from_iter(
            written.filter(|(group, _)| group.arrangement == by.arrangement && has_stayed(&group.key)),
        );
        let mut reread =
            Vec::from_iter(self.held.keys(index).filter(|key| changes.is_none() && has_stayed(key)).cloned());
        if entered.is_empty() && left.is_empty() && written.is_empty() && reread.is_empty() {
            return Ok(Rows::new());
        }
        let most_bytes = (MOST_PAGES * self.source.page_bytes()).saturating_sub(self.bytes);
        let mut readers = [self.position.before(), self.position]
            .map(|at| Reader::new(self.source, (relation, params), at, most_bytes));
        // Only the rest of its group can tell whether a row is within the limit, or is the only one.
        let needs_group = window_of(relation, params).is_some() || relation.link.is_one;
        let mut found = [Vec::new(), Vec::new()];
        for (side, (reader, found)) in readers.iter_mut().zip(&mut found).enumerate() {
            let rows = written.iter().filter_map(|(group, rows)| Some((&group.key, rows[side].clone()?)));
            let visible = reader.sift(rows.filter(|(key, row)| by.by.has_key(row, key)).collect()).await?;
            match needs_group {
                true => reread.extend(visible.into_iter().map(|(key, _)| key.clone())),
                false => found.extend(visible.into_iter().map(|(_, row)| row)),
            }
        }
        for ((reader, found), keys) in readers.iter_mut().zip(&mut found).zip([left, entered]) {
            let groups = keys.into_iter().chain(reread.iter().cloned()).map(|key| group_of(relation, key));
            reader.find(groups.collect(), found).await?;
        }
        if let Some(order) = &relation.plan.window {
            found[1].iter().try_for_each(|row| order.check(row)).map_err(GivesUp::from)?;
        }
        self.bytes += found.iter().flatten().map(|row| row.encoded().len()).sum::<usize>();
        let [_, now] = readers;
        self.gained.extend(self.held.ask(index, now.into_asked(), changes.is_none())?);
        Ok(difference(relation, found))
    }
}

fn is_harmless(rows: &[Option<Row>; 2], slots: &[Slot]) -> bool {
    matches!(rows, [Some(old), Some(new)] if old.agrees_with(new, slots.iter().copied()))
}

/// A row that has passed from one group to another is an update, and one whose sent columns are the same is nothing.
fn difference(RelationPlan { plan, .. }: &RelationPlan, found: [Vec<Row>; 2]) -> Rows {
    let mut all = BTreeMap::<Key, [Option<Row>; 2]>::new();
    for (side, row) in
        found.into_iter().enumerate().flat_map(|(side, rows)| rows.into_iter().map(move |it| (side, it)))
    {
        let primary_key = plan.outer().output.key(&row);
        all.entry(primary_key).or_default()[side] = Some(row);
    }
    all.into_iter().filter(|(_, rows)| !is_harmless(rows, &plan.columns)).collect()
}
