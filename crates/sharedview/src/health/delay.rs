//! How old the changes are that reach this node, counted from when Postgres had them.
//!
//! A node cannot see a delay upstream of itself, since the log arrives as steadily as ever. So the leader says with each
//! report of its health where Postgres's WAL ends, and the node times by its own clock how long it takes to get there.

use std::time::Duration;

use sv_http::Supply;
use sv_model::Position;
use sv_ports::{HeadAges, LeaderProgress};
use sv_serve::PROMISED_DELAY;
use tokio::time::Instant;

const LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Delay {
    until_broadcast: HeadAges,
    until_here: HeadAges,
    since_broadcast: HeadAges,
    pub behind_leader: Duration,
    of_leader: Duration,
    of_node: Duration,
    head: Position,
    /// Since when an edge has been late although one of its serve nodes is well.
    edge_late_since: Option<Instant>,
    /// Where the node has stood while the leader's stream has been held up, and since when.
    standstill: Option<(Position, Instant)>,
}

impl Delay {
    /// `frontier` is how far this node has applied the log, if it follows it.
    pub fn note(&mut self, progress: Option<LeaderProgress>, frontier: Option<Position>) {
        self.of_leader = Duration::ZERO;
        if let Some(LeaderProgress { head, broadcast }) = progress {
            self.head = head;
            self.until_broadcast.note(head);
            self.until_here.note(head);
            self.since_broadcast.note(broadcast);
            self.of_leader = self.until_broadcast.lag(broadcast, Instant::now());
        }
        self.of_node =
            frontier.map_or(self.of_leader, |frontier| self.until_here.lag(frontier, Instant::now()));
        self.behind_leader =
            frontier.map_or(Duration::ZERO, |frontier| self.since_broadcast.lag(frontier, Instant::now()));
        metrics::gauge!("sharedview_delay_seconds").set(self.of_node);
    }

    /// If the node is later than promised, the position that it must reach. A leader whose stream `is_held_up`, as by a large
    /// transaction, does not say where the WAL ends.
    pub fn awaited(&mut self, frontier: Position, is_held_up: bool) -> Option<Position> {
        let unmoved = self.standstill.filter(|(at, _)| *at == frontier);
        self.standstill = is_held_up.then(|| unmoved.unwrap_or((frontier, Instant::now())));
        let stood_for = self.standstill.map_or(Duration::ZERO, |(_, since)| since.elapsed());
        (self.of_node.max(stood_for) > PROMISED_DELAY).then(|| self.head.max(Position(frontier.0 + 1)))
    }

    pub fn note_supply(&mut self, supply: Option<Supply>) {
        let is_late = supply == Some(Supply::Sound) && self.behind_leader > LIMIT;
        self.edge_late_since = is_late.then(|| self.edge_late_since.unwrap_or_else(Instant::now));
    }

    /// An edge's own overload. If its serve nodes are the cause, they have had time to say so.
    pub fn of_edge(&self) -> Option<String> {
        self.edge_late_since.filter(|since| since.elapsed() > PROMISED_DELAY)?;
        Some(format!(
            "this edge is {} s behind the log, though a serve node is healthy",
            self.behind_leader.as_secs()
        ))
    }

    pub fn of_leader(&self) -> Option<String> {
        let seconds = self.of_leader.as_secs();
        (self.of_leader > LIMIT).then(|| format!("the ingest leader is {seconds} s behind Postgres"))
    }

    pub fn warning(&self) -> Option<String> {
        let seconds = self.of_node.as_secs();
        let own = || (self.of_node > LIMIT).then(|| format!("this node is {seconds} s behind Postgres"));
        self.of_leader().or_else(own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_edge_blames_itself_only_while_a_serve_node_is_healthy() {
        for supply in [Some(Supply::Sound), Some(Supply::Uncertain), None] {
            let mut delay = Delay::default();
            let mut fails_at = |head, frontier| {
                delay.note(Some(LeaderProgress { head, broadcast: head }), Some(frontier));
                delay.note_supply(supply);
                delay.of_edge().is_some()
            };
            for second in 1..=10 {
                assert!(!fails_at(Position(second), Position(0)));
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(fails_at(Position(11), Position(0)), supply == Some(Supply::Sound));
            assert!(!fails_at(Position(11), Position(11)));
        }
    }
}
