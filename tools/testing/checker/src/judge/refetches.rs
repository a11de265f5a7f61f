//! A refetch needs a disturbance that concerns the client, that can give the 409's reason, and that has not been used up.

use std::collections::HashMap;

use super::stream::Verdict;
use super::{Case, Events, Kind, Reading};
use crate::{Disturbance, Event, Micros, Refetches};

/// The reasons are those of docs/protocol.md.
const OF_A_MIGRATION: [&str; 3] = ["schema", "shape_changed", "deleted"];
const OF_A_REVISION: [&str; 3] = ["shape_changed", "other_query", "unknown_handle"];
const OF_A_RESTORE: [&str; 2] = ["epoch", "restored"];

/// How often each disturbance, by its index, has excused one client's refetch for each reason.
#[derive(Default)]
pub(super) struct Spent<'e>(HashMap<(usize, Option<&'e str>), usize>);

/// What is known of the place that a client was told to give up.
pub(super) struct Place {
    /// It was given to the client no earlier than this.
    pub since: Micros,
    /// When the client last heard from its stream.
    pub heard_at: Micros,
}

impl Place {
    pub fn of(session: &Events, reading: &Reading, is_slow: bool) -> Self {
        let last = |test: &dyn Fn(&str) -> bool| {
            let is_wanted = |event: &Event| matches!(event, Event::Messages(json) if test(json));
            session.iter().rfind(|(_, event)| is_wanted(event)).map(|(at, _)| *at)
        };
        let heard_at = last(&|_| true);
        let last_commit = reading.received.last().map(|(_, step)| step.committed_at);
        let since = match reason_of(session) {
            _ if is_slow => last_commit,
            // One that is catching up page by page still needs the history from as far as it has come.
            Some("retention") => last(&|json| json.contains(r#""control":"up-to-date""#)).max(last_commit),
            _ => heard_at,
        };
        Self { since: since.unwrap_or(session[0].0), heard_at: heard_at.unwrap_or(session[0].0) }
    }
}

/// A record that was made through a client library has none.
pub(super) fn reason_of<'e>(session: &Events<'e>) -> Option<&'e str> {
    let [.., (_, Event::Response(refusal)), (_, Event::Refetch)] = session else { return None };
    Some(refusal.headers.get("sharedview-refetch-reason").map_or("", String::as_str))
}

impl Case<'_> {
    /// Judges the refetch that ends the session.
    pub(super) fn excuse_refetch<'e>(
        &self,
        session: &Events<'e>,
        place: Place,
        spent: &mut Spent<'e>,
    ) -> Verdict {
        let (at, reason) = (session[session.len() - 1].0, reason_of(session));
        let mut causes: Vec<_> = (self.disturbances.iter().enumerate())
            .filter(|(_, it)| it.from <= at && place.since <= it.until && self.is_concerned(it, &place))
            .collect();
        let needless = |detail: String| Err((Kind::NeedlessRefetch, detail));
        if causes.is_empty() {
            return needless(format!("nothing had lost its history, and the reason is {reason:?}"));
        }
        causes.retain(|(_, it)| reason.is_none_or(|reason| can_give(&it.refetches, reason)));
        if causes.is_empty() {
            return needless(format!("nothing that had happened can give the reason {reason:?}"));
        }
        causes.sort_by_key(|(_, it)| it.until);
        for (index, cause) in causes {
            let count = spent.0.entry((index, reason)).or_default();
            // On an overloaded machine a leader can lose its lease, and leave its work to be done again.
            let slack = usize::from(self.limits.allows_refusals);
            if cause.most_refetches.is_none_or(|most| *count < most + slack) {
                *count += 1;
                return Ok(());
            }
        }
        needless(format!("it has refetched for the reason {reason:?} more often than it had cause"))
    }

    fn is_concerned(&self, disturbance: &Disturbance, place: &Place) -> bool {
        match &disturbance.refetches {
            Refetches::None => false,
            Refetches::Reading(table) => self.query.reads(table),
            Refetches::Using(columns) => columns.iter().any(|(table, column)| self.query.uses(table, column)),
            Refetches::Revised => self.query.is_revised(),
            Refetches::Served => disturbance.from <= place.heard_at,
            Refetches::Epoch | Refetches::Retention | Refetches::BareOffset | Refetches::All => true,
        }
    }
}

fn can_give(refetches: &Refetches, reason: &str) -> bool {
    match refetches {
        Refetches::None => false,
        Refetches::Reading(_) | Refetches::Using(_) => OF_A_MIGRATION.contains(&reason),
        Refetches::Served | Refetches::Epoch => OF_A_RESTORE.contains(&reason),
        Refetches::Revised => OF_A_REVISION.contains(&reason),
        Refetches::BareOffset => reason == "bare_offset",
        Refetches::Retention => reason == "retention",
        Refetches::All => true,
    }
}
