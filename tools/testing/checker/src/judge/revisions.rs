//! A named shape can be changed. A session lies wholly in one revision, and gets nothing that was committed after that one.

use super::stream::{Verdict, require};
use super::{Case, Events, Kind};
use crate::oracle::Step;
use crate::{Disturbance, Event, Micros, Refetches};

/// From when each change was asked for until every node had it, in order.
pub(super) fn changes(disturbances: &[Disturbance]) -> Vec<(Micros, Micros)> {
    let changes = disturbances.iter().filter(|it| it.refetches == Refetches::Revised);
    let mut changes: Vec<_> = changes.map(|it| (it.from, it.until)).collect();
    changes.sort_unstable();
    changes
}

impl Case<'_> {
    /// Those that may have been in force when the session began. A client's last session must have the last.
    pub(super) fn possible_revisions(&self, session: &Events, is_last: bool) -> Vec<usize> {
        let began = session.iter().find_map(|(at, event)| match event {
            Event::Response(exchange) if exchange.status == 200 => Some((exchange.sent_at?, *at)),
            _ => None,
        });
        let Some((sent_at, answered_at)) = began.filter(|_| !is_last) else {
            return vec![self.changes.len()];
        };
        let over = self.changes.iter().take_while(|(_, until)| *until < sent_at).count();
        (over..=self.changes.iter().take_while(|(from, _)| *from <= answered_at).count()).collect()
    }

    /// `last` is the latest transaction that the client has been sent under this revision.
    pub(super) fn judge_revision(&self, revision: usize, last: Option<&Step>) -> Verdict {
        let (Some((_, until)), Some(last)) = (self.changes.get(revision), last) else { return Ok(()) };
        require!(
            last.committed_at <= *until,
            Leak,
            "it got {} under a rule that had been replaced",
            last.position
        );
        Ok(())
    }
}
