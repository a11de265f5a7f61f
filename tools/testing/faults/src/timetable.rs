//! The rounds whose faults are written down, and not drawn: power cuts, and the combinations behind past bugs.

use std::time::Duration;

use crate::losses::Casualty;
use crate::plan::{Down, Episode, Fault, Node, Promotion, Trouble, Wire};

/// The machines that lose power together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Machines {
    OneStore,
    Stores,
    Nats,
    Ingesters,
    ServeNodes,
    Postgres,
    Everything,
}

impl Machines {
    pub fn include(self, node: Node) -> bool {
        match node {
            _ if self == Self::Everything => true,
            Node::Store(index) => self == Self::Stores || (self, index) == (Self::OneStore, 0),
            Node::Ingest(_) => self == Self::Ingesters,
            Node::Serve(_) => self == Self::ServeNodes,
        }
    }
}

#[derive(Default)]
pub struct Timetable {
    pub episodes: Vec<Episode>,
    /// The least time from the start of the round or of an episode to the next, or to the end.
    pub period: Duration,
    /// No delay is excused for longer than this after the faults have healed, even if the recovery is not over.
    pub excused_for: Option<Duration>,
}

impl Timetable {
    pub fn has(&self, test: impl Fn(&Fault) -> bool) -> bool {
        self.episodes.iter().flat_map(|episode| &episode.faults).any(test)
    }
}

fn episode(faults: &[Fault], seconds: u64) -> Episode {
    Episode { faults: faults.to_vec(), duration: Duration::from_secs(seconds) }
}

/// That of the first test of power cuts in journal/results/fleet.md, which wrote for 315 s.
pub fn power_cuts() -> Timetable {
    use Machines::*;
    let cut = |machines| episode(&[Fault::PowerCut(machines)], 3);
    let mut episodes = Vec::from([OneStore, Stores, Nats, Ingesters, ServeNodes, Postgres].map(cut));
    let one_of_each = [Node::Ingest(0), Node::Store(1), Node::Serve(2)].map(Wire::Around);
    let cut_off = one_of_each.map(|wire| Fault::Network(wire, Trouble::Cut));
    episodes.extend([episode(&[&cut_off[..], &[Fault::PauseNats(0)]].concat(), 10), cut(Everything)]);
    Timetable { episodes, period: Duration::from_secs(35), excused_for: Some(Duration::from_secs(15)) }
}

/// Each lasts for longer than its limit, so that no node passes by waiting for the end.
pub fn machines() -> Vec<(&'static str, Episode)> {
    let lose = |is_zone, is_silent| episode(&[Fault::Lose(Casualty { is_zone, is_silent })], 12);
    vec![
        ("machine killed", lose(false, false)),
        ("machine silent", lose(false, true)),
        ("machines of a zone killed", lose(true, false)),
        ("machines of a zone silent", lose(true, true)),
        ("machine of the leader slow", episode(&[Fault::SlowLeader], 40)),
        ("machine of a serve node silent", episode(&[Fault::Pause(Node::Serve(0))], 12)),
        ("machine of a serve node slow", episode(&[Fault::Starve(Node::Serve(1))], 12)),
        ("machine with clients slow", episode(&[Fault::Starve(Node::Serve(2))], 30)),
    ]
}

/// One link between each pair of roles that call each other. In a round with edges, the last serve node is an edge.
pub fn links() -> Vec<(&'static str, Episode)> {
    use Node::*;
    let cut = |one, other| episode(&[Fault::CutLink(one, other)], 12);
    let cut_route = |servers| episode(&[Fault::CutRoute(servers)], 30);
    vec![
        ("link between ingest nodes", cut(Ingest(0), Ingest(1))),
        ("link from a store node to the leader", cut(Store(0), Ingest(0))),
        ("link between store nodes", cut(Store(0), Store(1))),
        ("link from a serve node to the leader", cut(Serve(0), Ingest(0))),
        ("link from a serve node to a store node", cut(Serve(0), Store(2))),
        ("link from an edge to the leader", cut(Serve(2), Ingest(0))),
        ("link from an edge to a store node", cut(Serve(2), Store(1))),
        ("link from an edge to a serve node", cut(Serve(2), Serve(1))),
        ("link between NATS servers 0 and 1", cut_route([0, 1])),
        ("link between NATS servers 0 and 2", cut_route([0, 2])),
        ("link between NATS servers 1 and 2", cut_route([1, 2])),
    ]
}

/// Each with its name. The faults of an episode begin in this order.
pub fn awkward() -> Vec<(&'static str, Episode)> {
    use {Fault::*, Promotion::*};
    let (no_leader, hidden) = (Outage(Down::Ingesters), UnannouncedMigration("tasks"));
    vec![
        ("rolling restarts", episode(&[RollingRestarts], 0)),
        ("backlog at a restart", episode(&[KillEverything, Backlog], 2)),
        (
            "backlog for empty disks",
            episode(&[EmptyDisk(Node::Serve(0)), EmptyDisk(Node::Store(0)), Backlog], 2),
        ),
        ("backlog for a new leader", episode(&[no_leader, Kill(Node::Serve(1)), Backlog], 2)),
        ("cut-off leader in a promotion", episode(&[CutOffLeader, Promote(SplitBrain)], 12)),
        ("migrations in an outage", episode(&[KillEverything, MigrationStorm], 1)),
        ("hidden migration in an outage", episode(&[KillEverything, hidden], 2)),
        ("hidden migration before a promotion", episode(&[no_leader, hidden, Promote(Crashed)], 2)),
        ("hidden migration before a lossy promotion", episode(&[hidden, Promote(Behind)], 2)),
    ]
}
