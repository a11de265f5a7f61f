//! The changes that a span of the log has made to the groups that a lens depends on.

use std::collections::BTreeMap;

use sv_engine::Event;
use sv_model::{Group, Position, Row, Want, Xid};

use crate::source::Source;

/// A row before and after, of which at least one is in the group.
pub(super) type Change = (Group, [Option<Row>; 2]);

pub(super) struct Transaction {
    pub position: Position,
    pub xid: Xid,
    /// It is `None` if they are too many, and any group may have changed. One may come twice.
    pub changes: Option<Vec<Change>>,
}

pub(super) struct Written {
    transactions: BTreeMap<Position, Transaction>,
    /// The span's end. It is brought forward if the span has more than a page of changes.
    pub through: Position,
}

impl Written {
    pub fn new(through: Position) -> Written {
        Written { transactions: BTreeMap::new(), through }
    }

    /// Adds the changes to some groups after a position.
    pub async fn read<S: Source>(
        &mut self,
        source: &S,
        mut groups: Vec<Group>,
        after: Position,
    ) -> Result<(), S::Error> {
        if groups.is_empty() || after >= self.through {
            return Ok(());
        }
        groups.sort_unstable();
        groups.dedup();
        let want = Want::Changes { after, through: self.through };
        let mut page = source.read_unpaid(&groups, want.clone(), None).await?;
        while page.items.is_empty() && page.more.is_some() {
            page = source.read_unpaid(&groups, want.clone(), page.more).await?;
        }
        let cut = page.more.and(page.items.last().map(|item| item.position));
        source.fuel().spend(4 * page.items.len()).await;
        for item in page.items {
            let new = Transaction { position: item.position, xid: item.xid, changes: Some(Vec::new()) };
            let Transaction { changes, .. } = self.transactions.entry(item.position).or_insert(new);
            changes.take_if(|_| cut == Some(item.position));
            changes.iter_mut().zip([[item.old, item.new]]).for_each(|(changes, rows)| {
                changes.push((groups[item.group as usize].clone(), rows));
            });
        }
        self.through = cut.unwrap_or(self.through);
        Ok(())
    }

    /// The next transaction of the span that has such changes, or else has the next of the query's own events.
    pub fn next(&mut self, own: Option<&Event>) -> Option<Transaction> {
        let own = own.map(|event| (event.candidate.position, event.candidate.xid));
        let first = self.transactions.first_entry().filter(|it| own.is_none_or(|(own, _)| *it.key() <= own));
        let of_own = || own.map(|(position, xid)| Transaction { position, xid, changes: Some(Vec::new()) });
        first.map(|it| it.remove()).or_else(of_own).filter(|it| it.position <= self.through)
    }
}
