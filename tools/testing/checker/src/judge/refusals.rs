//! While nothing has failed, a node may neither refuse a request nor keep a client from its first rows.

use super::stream::{Verdict, require};
use super::timing::calm_time;
use super::{Case, Events, Kind, Violation};
use crate::{Event, Micros};

impl Case<'_> {
    /// The client's first 429 or 5xx that no failure explains. Nothing explains a 500.
    pub(super) fn needless_refusal(&self, events: &Events) -> Option<Violation> {
        events.iter().enumerate().find_map(|(index, (at, event))| {
            let Event::Response(exchange) = event else { return None };
            if exchange.status == 500 {
                let detail = format!("a 500: {}", exchange.refusal);
                return self.violation(Err((Kind::Refused, detail)), &events[..=index]);
            }
            // A channel's frame answers no request.
            let sent_at =
                exchange.sent_at.unwrap_or(at.saturating_sub(self.limits.latency.as_micros() as u64));
            let mut failures = self.disturbances.iter().filter(|d| !d.is_routine);
            if !matches!(exchange.status, 429 | 500..)
                || self.limits.allows_refusals
                || failures.any(|d| d.from <= *at && sent_at <= d.until)
                || exchange.status == 503 && self.standby_at(*at) == Some(&exchange.node)
            {
                return None;
            }
            let detail = format!("a {} though nothing had failed: {}", exchange.status, exchange.refusal);
            self.violation(Err((Kind::Refused, detail)), &events[..=index])
        })
    }

    fn standby_at(&self, at: Micros) -> Option<&String> {
        self.disturbances.iter().filter(|d| d.from <= at).max_by_key(|d| d.from)?.standby.as_ref()
    }

    /// Times the session from `began_at` to its first up-to-date. `absences` are the client's.
    pub(super) fn judge_first_sync(
        &self,
        session: &Events,
        (began_at, live_since): (Micros, Option<Micros>),
        absences: &[(Micros, Micros)],
    ) -> Verdict {
        let Some(limit) = self.limits.first_sync else { return Ok(()) };
        let until = live_since.or(session.iter().map(|(at, _)| *at).max()).unwrap_or(began_at);
        let mut from = began_at;
        for (at, event) in session {
            match event {
                // The rule for statuses judges whether a migration had made the query invalid.
                Event::Response(exchange) if exchange.status == 400 && *at < until => from = *at,
                Event::Resume { .. } if *at <= until => return Ok(()),
                _ => {}
            }
        }
        let unlimited = self.disturbances.iter().filter(|d| self.allowance_of(d).is_none());
        let mut excuses: Vec<_> =
            unlimited.map(|d| (d.from, d.until)).chain(absences.iter().copied()).collect();
        excuses.sort_unstable();
        let met = self.disturbances.iter().filter(|d| d.from < until && from < d.until);
        let allowance = met.filter_map(|d| self.allowance_of(d)).max().unwrap_or(0);
        let calm = calm_time(from, until, &excuses);
        let is_in_time = calm <= limit.as_micros() as u64 + allowance;
        require!(is_in_time, Late, "the first sync from {from} took {} ms that are not excused", calm / 1000);
        Ok(())
    }
}
