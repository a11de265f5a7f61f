//! Reads the rows that pass a lens's filter at a position, one page of the store at a time.

use std::cell::Cell;
use std::sync::Arc;

use sv_model::{Cursor, Edge, Group, OrderedRange, Position, Row, Want, planted};
use sv_query::{Filter, Params, Plan};

use crate::fit::{Home, Lens, only_index};
use crate::source::{GivesUp, Source};

/// Fuel is spent whenever this much work has been done.
pub(crate) const WORK_PER_STEP: usize = 512;
/// A row that a client looks up is searched for in its scope's groups if they are expected to have at most this many rows.
/// The user's other queries keep those in memory, where each new key of its own would be a read of Postgres.
const SEARCHED_ROWS: u64 = 16_384;

/// The groups that a lens reads, and what remains to be tested of their rows.
pub struct Reach {
    /// Ascending and distinct.
    pub groups: Vec<Group>,
    pub(crate) at: Position,
    /// Whether the scope's views must be asked about each row.
    needs_views: bool,
    /// Whether a row may come from several of the groups, so that the views must also say under which the scope sends it.
    has_copies: bool,
    /// What the scope asks of a row besides its group, if the row alone can answer that. It is `None` if its plan asks nothing.
    pub permission: Option<Arc<Filter>>,
    /// Whether each row is in one group, and is in the result or not whenever, for all who reach it with this permission.
    pub(crate) has_whole_groups: bool,
    /// It comes with whether a row that passes it needs no other test.
    filter: Option<(Arc<Filter>, bool)>,
    /// Whether the rows of the groups come in the order in which the query's own subscription reads them.
    pub(crate) is_in_order: bool,
}

impl Reach {
    /// The same for some of its groups.
    pub fn of(&self, groups: Vec<Group>) -> Reach {
        Reach { groups, filter: self.filter.clone(), permission: self.permission.clone(), ..*self }
    }

    fn filter(&self) -> Option<Arc<Filter>> {
        self.filter.as_ref().map(|(filter, _)| filter.clone())
    }
}

impl Lens {
    pub(crate) async fn reach<S: Source>(&self, source: &S, at: Position) -> Result<Reach, S::Error> {
        let (own, theirs) = (only_index(&self.plan), only_index(&self.scope));
        let has_same_index = own.is_some() && own == theirs;
        let (permission, is_permission_known) = self.permission(source, at).await?;
        let (wanted, is_whole) = self.plan.everyday_narrowing(&self.params);
        let has_list = wanted.as_ref().is_some_and(|it| it.lists().next().is_some());
        let filter = match &permission {
            Some(permission) => permission.then(wanted),
            None => wanted.filter(|_| is_permission_known),
        };
        let groups = match self.listed_groups() {
            _ if permission.as_ref().is_some_and(|it| it.truth() == Some(false)) => Vec::new(),
            Some(listed) if has_same_index => source.groups_among(at, listed).await?,
            // A list that only restricts a subquery's values may name groups which the client has no right to have read.
            Some(groups) if self.plan.has_clients_keys() => {
                let is_sieved = theirs.is_some() && is_permission_known && has_list;
                let searched = match self.scope.expected_group_rows().filter(|_| is_sieved) {
                    Some(rows) => source.groups(at, (SEARCHED_ROWS / rows.max(1)) as usize).await?,
                    None => None,
                };
                let Some(searched) = searched else {
                    let filter =
                        self.plan.outer().narrowing_filter(&self.params).map(|it| (it.into(), false));
                    return Ok(Reach {
                        groups,
                        at,
                        needs_views: true,
                        has_copies: false,
                        permission: None,
                        has_whole_groups: false,
                        filter,
                        is_in_order: true,
                    });
                };
                searched
            }
            _ => source.groups(at, usize::MAX).await?.ok_or(GivesUp::TooManyGroups)?,
        };
        let is_local =
            is_permission_known || self.scope.outer().keyed || self.scope.asks_only_for_keys(Plan::OUTER);
        // These are the scope's groups. A window needs no views to drop a row's copies, which are neighbours in its order.
        let is_missed = self.home == Home::OwnKey && planted!("lens-reads-row-twice");
        let has_copies = theirs.is_none() && self.home != Home::Window && !is_missed;
        let needs_views = has_copies || !is_local;
        Ok(Reach {
            groups,
            at,
            needs_views,
            has_copies,
            permission: permission.map(Arc::new),
            has_whole_groups: !needs_views && theirs.is_some(),
            filter: filter.map(|it| (it.into(), is_whole)),
            is_in_order: has_same_index || self.plan.has_paths_of(&self.scope),
        })
    }

    /// [`Reach::permission`], and whether there is nothing else to ask of a row.
    async fn permission<S: Source>(
        &self,
        source: &S,
        at: Position,
    ) -> Result<(Option<Filter>, bool), S::Error> {
        let permission = match self.scope.outer().keyed {
            _ if self.scope.admits_whole_groups() => return Ok((None, true)),
            true => self.scope.permission(&Params::new(Vec::new()), &mut |_| None),
            false => source.permission(at).await?,
        };
        let is_known = permission.is_some();
        Ok((permission, is_known))
    }

    /// The rows that the scope admits and the client's filter passes, each with the index of its group. It stops at `most`.
    pub(crate) async fn sift<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        mut rows: Vec<(usize, Row)>,
        most: usize,
    ) -> Result<Vec<(usize, Row)>, S::Error> {
        if reach.needs_views && !rows.is_empty() {
            let group = |index: usize| reach.has_copies.then(|| reach.groups[index].clone());
            let asked = rows.iter().map(|(index, row)| (row.clone(), group(*index))).collect();
            let mut verdicts = source.admits(reach.at, asked).await?.into_iter();
            rows.retain(|_| verdicts.next().expect("each row has a verdict"));
        }
        let (mut kept, mut work) = (Vec::with_capacity(rows.len().min(most)), 0);
        for (index, row) in rows {
            if kept.len() == most {
                break;
            }
            let mut steps = 0;
            let verdict = reach.filter.as_ref().and_then(|(filter, is_whole)| {
                filter.verdict(row.encoded(), &mut steps).filter(|passes| *is_whole || !passes)
            });
            let is_wanted = match reach.needs_views {
                _ if let Some(verdict) = verdict.filter(|_| !planted!("lens-skips-scopes-filter")) => verdict,
                true => self.passes(&row, &mut work)?,
                false
                    if let Some(permission) =
                        reach.permission.as_ref().filter(|_| !planted!("lens-skips-scopes-filter")) =>
                {
                    let taken = Cell::new(0);
                    let is_admitted = permission.passes(&row, &|more| taken.update(|all| all + more));
                    steps += taken.get();
                    is_admitted.map_err(GivesUp::from)? && self.passes(&row, &mut work)?
                }
                false if self.scope.outer().keyed || planted!("lens-skips-scopes-filter") => {
                    self.scope.outer().admits(&row) && self.passes(&row, &mut work)?
                }
                false => self.matches(&row, &mut work)?,
            };
            kept.extend(is_wanted.then_some((index, row)));
            work += 1 + steps / 16;
            if work >= WORK_PER_STEP {
                source.fuel().spend(std::mem::take(&mut work)).await;
            }
        }
        source.fuel().spend(work).await;
        Ok(kept)
    }

    /// The rows of one page that follows a cursor, each with the index of its group, and the cursor of the next page.
    pub(crate) async fn rows_after<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        after: Option<Cursor>,
    ) -> Result<(Vec<(usize, Row)>, Option<Cursor>), S::Error> {
        let (rows, more, _) = self.read_after(source, reach, after).await?;
        Ok((self.sift(source, reach, rows, usize::MAX).await?, more))
    }

    /// The same before they are [sifted](Lens::sift), and the [work](sv_model::Page::work) of the read.
    pub(crate) async fn read_after<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        after: Option<Cursor>,
    ) -> Result<(Vec<(usize, Row)>, Option<Cursor>, usize), S::Error> {
        let first = reach.groups.partition_point(|group| after.as_ref().is_some_and(|it| *group < it.group));
        if first == reach.groups.len() {
            return Ok((Vec::new(), None, 0));
        }
        let (want, after) =
            (Want::Rows { at: reach.at }, after.map(|it| Cursor { position: reach.at, ..it }));
        let page = source.read(&reach.groups[first..], want, after, reach.filter()).await?;
        let rows = page.items.into_iter().filter_map(|item| Some((first + item.group as usize, item.new?)));
        Ok((rows.collect(), page.more, page.work))
    }

    /// A window's first so many rows between two edges. There are fewer only if there are no more.
    pub(crate) async fn first_rows<S: Source>(
        &self,
        source: &S,
        reach: &Reach,
        edges: [Edge; 2],
        count: usize,
    ) -> Result<Vec<Row>, S::Error> {
        let order = self.plan.window.as_ref().expect("only a window has first rows");
        let (mut range, mut found, mut bytes) =
            (OrderedRange::new(order.clone(), edges, count), Vec::new(), 0);
        while found.len() < count && !reach.groups.is_empty() {
            let want = Want::Ordered { at: reach.at, range: Arc::new(range.clone()) };
            let page = source.read(&reach.groups, want, None, reach.filter()).await?;
            let next = page.more.as_ref().map(|_| range.after(page.last_row().expect("it ends with a row")));
            let mut rows = Vec::from_iter(page.items.into_iter().filter_map(|item| Some((0, item.new?))));
            // A row that is in several of the groups comes once for each. The copies may differ in a column that was added.
            let slots = order.slots();
            rows.dedup_by(|(_, one), (_, other)| one.agrees_with(other, slots.iter().copied()));
            for (_, row) in self.sift(source, reach, rows, count - found.len()).await? {
                order.check(&row).map_err(GivesUp::from)?;
                bytes += self.held_bytes(&row);
                found.push(row);
            }
            if bytes >= source.page_bytes() {
                return Err(GivesUp::TooManyRows.into());
            }
            let Some(next) = next else { break };
            range = next;
        }
        Ok(found)
    }
}
