//! A stream ends when its token expires, and not before.

use super::stream::{Verdict, require};
use super::timing::calm_time;
use super::{Case, Events, Kind, Reading, Violation};
use crate::{Event, Micros};

/// A node may take a second over an answer after the token's end, and its timers may be a little late.
const GRACE: Micros = 1_500_000;

/// When the client first showed each of its tokens, and when that expires.
pub(super) fn tokens_of(events: &Events) -> Vec<(Micros, Micros)> {
    let token = |(at, event): &&(Micros, Event)| match event {
        Event::Token { expires_at } => Some((*at, *expires_at)),
        _ => None,
    };
    events.iter().filter_map(token).collect()
}

impl Case<'_> {
    /// Those of its tokens that the client had shown by then.
    fn tokens_at(&self, at: Micros) -> &[(Micros, Micros)] {
        &self.tokens[..self.tokens.partition_point(|(shown_at, _)| *shown_at <= at)]
    }

    /// Whether some node may have read a token by a wrong clock between those times.
    fn had_wrong_clock(&self, from: Micros, until: Micros) -> bool {
        self.disturbances.iter().any(|it| it.moves_a_clock && it.from <= until && from <= it.until)
    }

    /// The client's first 401 for a token that was still good.
    pub(super) fn needless_expiry(&self, events: &Events) -> Option<Violation> {
        let mut excuses: Vec<_> = self.disturbances.iter().map(|it| (it.from, it.until)).collect();
        excuses.sort_unstable();
        let is_needless = |(at, event): &&(Micros, Event)| match (event, self.tokens_at(*at)) {
            (Event::Response(exchange), _) if exchange.status != 401 => false,
            (Event::Response(_), [earlier @ .., (shown_at, expires_at)]) => {
                // A channel may not have had the new token by the time that the one before expired.
                let was_late = earlier.last().is_some_and(|(_, ended_at)| {
                    let notice = calm_time(*shown_at, *ended_at, &excuses);
                    self.in_channel && ended_at <= at && notice <= self.limits.latency.as_micros() as Micros
                });
                let first_shown_at = earlier.last().map_or(*shown_at, |(shown_at, _)| *shown_at);
                at < expires_at && !was_late && !self.had_wrong_clock(first_shown_at, *at)
            }
            (event, _) => matches!(event, Event::Response(_)),
        };
        let index = events.iter().position(is_needless)?;
        self.violation(
            Err((Kind::Refused, "a 401 for a token that had not expired".into())),
            &events[..=index],
        )
    }

    /// No client may be sent what was committed after its last token had expired.
    pub(super) fn judge_expiry(&self, reading: &Reading) -> Verdict {
        for (at, step) in &reading.received {
            let Some((shown_at, expires_at)) = self.tokens_at(*at).last() else { continue };
            let is_allowed = step.committed_at <= expires_at + GRACE || self.had_wrong_clock(*shown_at, *at);
            require!(
                is_allowed,
                Leak,
                "it got {}, which is from after its token expired at {expires_at}",
                step.position
            );
        }
        Ok(())
    }
}
