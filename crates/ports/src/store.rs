//! The store answers one kind of question: the rows of some groups at a position, or their changes between two
//! positions.

use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use sv_expr::Filter;
use sv_model::{
    CommitTimes, Cursor, Directory, DirectoryRead, Group, Item, Lineage, Page, Position, Priority, Slot,
    SourceHistory, Want,
};

use crate::{Health, IngestError, Outage, Tab};

/// See [`Read::in_windows`].
const FIRST_WINDOW: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The reader's. After a restore, the reader and the store may be in different ones for a moment.
    pub history: SourceHistory,
    /// They are ascending and distinct, and no key has a NULL. There may be a hundred thousand or more.
    #[serde(with = "sv_model::format::packed")]
    pub groups: Vec<Group>,
    pub want: Want,
    /// How far the reader has followed the log. The store makes old rows by rolling back new ones, so a column that
    /// has been migrated since is wrong in them. It therefore refuses a reader that has not yet seen the migration.
    pub heard: Position,
    /// Asks only for the items after this cursor, whose group need not be among `groups`.
    pub after: Option<Cursor>,
    /// The page ends once its rows pass this size.
    pub limit_bytes: usize,
    pub priority: Priority,
    /// It is charged for the fills that the read begins, however the read ends. Without one, the page says what they cost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tab: Option<Tab>,
    /// The store may leave out a row that it rejects, and a change if it rejects both rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Arc<Filter>>,
    /// In ascending order. The cells of other columns may come as NULL, so an ordered read must name those of its order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns: Option<Arc<[Slot]>>,
}

impl Read {
    /// Whether everything that the reader has seen, and everything that it asks for, is part of this lineage.
    pub fn is_within(&self, lineage: &Lineage) -> bool {
        lineage.includes(self.history.incarnation, self.heard.max(self.want.span().1))
    }

    /// The same question about other groups.
    pub fn of_groups(&self, groups: Vec<Group>, limit_bytes: usize) -> Read {
        let (want, after, tab) = (self.want.clone(), self.after.clone(), self.tab.clone());
        Read {
            groups,
            want,
            after,
            limit_bytes,
            tab,
            filter: self.filter.clone(),
            columns: self.columns.clone(),
            ..*self
        }
    }

    /// The priority whose turns it takes, which is lower than the reader's if it wants a whole table's rows.
    pub fn turn_priority(&self) -> Priority {
        match self.want {
            Want::Rows { .. } => self.groups.iter().fold(self.priority, Priority::for_rows_of),
            _ => self.priority,
        }
    }

    /// The groups that can have items after the cursor, and the index of the first of them.
    pub fn remaining_groups(&self) -> (usize, &[Group]) {
        let last = self.want.span().1;
        let is_done =
            |group: &Group| self.after.as_ref().is_some_and(|at| (last, group) < (at.position, &at.group));
        let first = self.groups.partition_point(is_done);
        (first, &self.groups[first..])
    }

    /// Gets a page through `read_page`, for which every group has a cost, as it has over a network.
    ///
    /// Once the cursor is at the read's last position, the items come in the order of their groups. The groups
    /// are then asked for in growing windows until the page is full, or paging would take quadratic time. A first
    /// page asks for them all, so that they are filled together.
    pub async fn in_windows<E, Answer>(&self, read_page: impl Fn(Read) -> Answer) -> Result<Page, E>
    where
        Answer: Future<Output = Result<Page, E>>,
    {
        let is_by_group = self.after.as_ref().is_some_and(|at| at.position >= self.want.span().1);
        let ((mut first, mut rest), mut page) = (self.remaining_groups(), Page::default());
        let (mut window, mut limit_bytes) =
            (if is_by_group { FIRST_WINDOW } else { usize::MAX }, self.limit_bytes);
        while !rest.is_empty() && page.more.is_none() {
            let groups = rest.split_off(..window.min(rest.len())).expect("it is no longer than the rest");
            let part = read_page(self.of_groups(groups.to_vec(), limit_bytes)).await?;
            let rows = part.items.iter().flat_map(|item| item.old.iter().chain(&item.new));
            limit_bytes = limit_bytes.saturating_sub(rows.map(|row| row.encoded().len()).sum());
            let renumbered = |item: Item| Item { group: item.group.saturating_add(first as u32), ..item };
            page.items.extend(part.items.into_iter().map(renumbered));
            page.filtered_out
                .extend(part.filtered_out.iter().map(|group| group.saturating_add(first as u32)));
            page.last_seen = part.last_seen;
            (page.more, page.filled_bytes) = (part.more, page.filled_bytes.saturating_add(part.filled_bytes));
            (first, window) = (first + groups.len(), window.saturating_mul(4));
        }
        Ok(page)
    }
}

/// Asks for the commits that a position's [witness](sv_model::Witness) is made of, and for those of its neighbours.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitsRead {
    pub history: SourceHistory,
    /// The answer has the last commit at or before this position, unless that is optional.
    pub at: Position,
    /// The reader has followed the log this far. It is in the same block as `at`, and not before it.
    pub through: Position,
    /// A node that has the history at `at` without its times, as after an upgrade, then answers with the later ones.
    /// Otherwise only all nodes together can say that they are gone, which waits for any that is down or copying.
    pub is_optional: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// The history is gone for good, so the reader's clients must refetch. This is never returned while any node
    /// might have it.
    #[error("the history does not reach back that far")]
    TooOld,
    /// The query is at fault, as when a group is beyond the size limit. The message is for the client.
    #[error("{0}")]
    Invalid(String),
    /// The reader should try again. This is also the answer for another epoch, and for a position that did not arrive
    /// in time.
    #[error(transparent)]
    Unavailable(#[from] Outage),
    /// The copies that answered lack the history, and a node that is down may have it. That node may be waited for
    /// over many seconds, so the reader must not hold a turn that others need while it waits.
    #[error("a store node that may have that history is away")]
    Awaited,
}

impl From<IngestError> for StoreError {
    fn from(error: IngestError) -> StoreError {
        match error {
            IngestError::Invalid(reason) => StoreError::Invalid(reason),
            IngestError::Unavailable(outage) => outage.into(),
            IngestError::NotLeader => Outage::NoLeader.into(),
        }
    }
}

#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// Waits for a position that the store has not reached yet. It never answers for a different position than the
    /// one asked for.
    async fn read(&self, read: Read) -> Result<Page, StoreError>;

    /// A read that never goes to the source. It gives `Unavailable` if it needs a group that is not resident.
    async fn read_resident(&self, _: Read) -> Result<Page, StoreError> {
        Err(Outage::NotResident.into())
    }

    /// Every commit from some commit on, up to [`CommitsRead::through`]. They begin with the last one before its block,
    /// unless the store's times begin later.
    async fn commit_times(&self, _: CommitsRead) -> Result<CommitTimes, StoreError> {
        Err(StoreError::TooOld)
    }

    /// The first call begins a scan of the source, and calls give `Unavailable` until that has ended. `Invalid`
    /// means that there will be no directory for a long while.
    async fn directory(&self, _: DirectoryRead) -> Result<Directory, StoreError> {
        Err(StoreError::Invalid("this store keeps no directories".into()))
    }

    /// Whether any store node is following the log and answers.
    async fn health(&self) -> Health {
        Health::default()
    }

    /// Whether the log seems to have stopped for everybody, so that a client would gain nothing from another serve
    /// node. That is so if no store node is receiving it, and most store nodes or all ingesters confirm this.
    async fn is_log_silent(&self) -> bool {
        false
    }

    /// Whether store nodes announce that they are up, but none of them answers this node. Another serve node may
    /// reach them.
    async fn is_out_of_reach(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use sv_model::{ArrangementId, Key, Row};

    use super::*;

    const AT: Position = Position(5);

    /// A store in which every third group has one row of two bytes.
    fn answer(read: Read) -> Page {
        let (mut page, (first, groups)) = (Page::default(), read.remaining_groups());
        let is_new = |group: &Group| read.after.as_ref().is_none_or(|after| after.group < *group);
        for (index, group) in
            (first as u32..).zip(groups).filter(|(_, it)| it.arrangement.0 % 3 == 0 && is_new(it))
        {
            page.items.push(Item {
                position: AT,
                group: index,
                xid: 0,
                old: None,
                new: Some(Row::new([None; 2])),
            });
            if 2 * page.items.len() > read.limit_bytes {
                page.more = Some(Cursor { position: AT, group: group.clone(), primary_key: Key::default() });
                break;
            }
        }
        page
    }

    #[test]
    fn paging_in_windows_gives_every_row_once_and_sends_each_group_only_a_few_times() {
        const GROUPS: u32 = 90_000;
        let group = |id: u32| Group { arrangement: ArrangementId(id.into()), key: Key::default() };
        for limit_bytes in [500, 682, 5000, 1 << 20] {
            let (history, want, groups) =
                (SourceHistory::default(), Want::Rows { at: AT }, (0..GROUPS).map(group).collect());
            let mut read = Read {
                history,
                groups,
                want,
                heard: AT,
                after: None,
                limit_bytes,
                priority: Priority::Move,
                tab: None,
                filter: None,
                columns: None,
            };
            let (sent, mut found) = (Cell::new(0), Vec::new());
            let read_page = |window: Read| {
                sent.set(sent.get() + window.groups.len());
                std::future::ready(Ok::<_, ()>(answer(window)))
            };
            loop {
                let page = read.in_windows(read_page).now_or_never().unwrap().unwrap();
                assert!(2 * page.items.len() <= limit_bytes + 2);
                found.extend(page.items.iter().map(|item| item.group));
                read.after = page.more;
                if read.after.is_none() {
                    break;
                }
            }
            assert!(found.into_iter().eq((0..GROUPS).step_by(3)));
            assert!(sent.get() < 6 * GROUPS as usize, "{} groups were sent", sent.get());
        }
    }
}
