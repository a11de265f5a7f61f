//! Which faults happen, drawn from a seed.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::Refetches;

use crate::everyday::{CATALOGUE, Operation};
use crate::losses::Casualty;
use crate::role::Role;
use crate::timetable::Machines;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Node {
    Ingest(usize),
    Store(usize),
    Serve(usize),
}

pub const NODES: [Node; 8] = {
    use Node::*;
    [Ingest(0), Ingest(1), Store(0), Store(1), Store(2), Serve(0), Serve(1), Serve(2)]
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wire {
    /// From a node to every NATS server.
    ToNats(Node),
    /// The calls that its peers make to a node.
    FromPeers(Node),
    /// Its connections to NATS, and the calls that its peers make to it.
    Around(Node),
    ToPostgres {
        ingest: usize,
    },
    /// The routes that other NATS servers opened to this one.
    BetweenNats(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    Cut,
    CutOutward,
    CutInward,
    Delay,
    Loss,
    /// Cut, and then every connection is closed, so what was on its way is lost.
    Reset,
}

/// What else happens when Postgres's disk is restored to the moment at which the fault began.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restored {
    /// Nothing: the engine runs on, and remembers what was undone.
    Alone,
    /// JetStream has no quorum from that moment, so what is undone was broadcast and never saved. Every node restarts,
    /// the ingesters with empty disks.
    Unsaved,
    /// The disks of the NATS servers and the nodes go back too, and all restart, so only clients remember.
    Everything,
}

/// What has become of the primary when its standby is promoted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promotion {
    /// It was shut down cleanly.
    Planned,
    Crashed,
    /// It answers nothing, and closes no connection.
    Frozen,
    /// It goes on accepting writes.
    SplitBrain,
    /// It crashed after streaming commits that the standby lacks, since it was not set to wait for the standby.
    Behind,
}

/// What is killed all at once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Down {
    Nats,
    Stores,
    StoresAndNats,
    /// Both ingesters, which also lose their disks, so that neither remembers the last leader's broadcasts.
    Ingesters,
    /// Postgres, NATS and every node.
    Site,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill(Node),
    Pause(Node),
    Restart(Node),
    KillNats(usize),
    PauseNats(usize),
    WipeNats(usize),
    KillEverything,
    Outage(Down),
    CrashPostgres,
    PausePostgres,
    RestartPostgres,
    Network(Wire, Trouble),
    OldDisk(Node),
    EmptyDisk(Node),
    CorruptDisk(Node),
    FullDisk(Node),
    /// A fourth store node joins, and dies for good when the fault heals.
    PassingStore,
    DropSlot,
    Failover,
    Promote(Promotion),
    Restore(Restored),
    HarmlessMigration,
    RewritingMigration(&'static str),
    /// The same, with the event triggers off.
    UnannouncedMigration(&'static str),
    /// Seconds of migrations of the application's tables, one upon another.
    MigrationStorm,
    ClockJump(Node, i64),
    StallClients,
    ReconnectWave,
    Everyday(&'static Operation),
    /// The file of shapes is changed, and one serve node is told. It is added to episodes, and not drawn.
    Reshape,
    /// This and the following are never drawn. See [`crate::timetable`].
    PowerCut(Machines),
    /// Every node is stopped and started in turn, three times over.
    RollingRestarts,
    /// Tens of thousands of commits, as fast as Postgres makes them.
    Backlog,
    /// The leading ingester loses NATS, and keeps its clients.
    CutOffLeader,
    Lose(Casualty),
    /// The leading ingester's link to Postgres carries less than the stream needs.
    SlowLeader,
    /// The node gets about a hundredth of its CPU.
    Starve(Node),
    /// The one link between two nodes is cut. Here `Ingest(0)` is the leader, and `Ingest(1)` the standby.
    CutLink(Node, Node),
    /// The one route between two NATS servers is cut.
    CutRoute([usize; 2]),
}

impl Fault {
    /// One of each kind, and more of the kinds that have many targets.
    /// Kinds that were added later draw from generators of their own, so that the others stay as each seed had them.
    fn deck([random, later, last, promotions, storms]: &mut [StdRng; 5]) -> Vec<Self> {
        use {Fault::*, Trouble::*};
        let mut deck =
            vec![KillEverything, CrashPostgres, PausePostgres, RestartPostgres, PassingStore, DropSlot];
        deck.extend([Failover, HarmlessMigration, StallClients, ReconnectWave]);
        deck.push(RewritingMigration(["tasks", "projects"][random.random_range(0..2)]));
        let mut pick = |count| random.random_range(0..count);
        for on_node in [Kill, Pause, Restart] {
            deck.extend([Node::Ingest(pick(2)), Node::Store(pick(3)), Node::Serve(pick(3))].map(on_node));
        }
        deck.extend([KillNats, PauseNats, WipeNats].map(|on_server| on_server(pick(3))));
        deck.extend([OldDisk, EmptyDisk, CorruptDisk, FullDisk].map(|on_disk| on_disk(Node::Store(pick(3)))));
        deck.push(EmptyDisk(Node::Ingest(pick(2))));
        deck.extend([1, -1].map(|sign| ClockJump(NODES[pick(8)], sign * [30, 3600, 30 * 86_400][pick(3)])));
        for trouble in [Cut, Cut, CutOutward, CutOutward, CutInward, CutInward, Delay, Loss, Reset, Reset] {
            let (any, called) = (NODES[pick(8)], NODES[pick(5)]);
            let (to_postgres, routes) = (Wire::ToPostgres { ingest: pick(2) }, Wire::BetweenNats(pick(3)));
            let wires = [Wire::ToNats(any), Wire::FromPeers(called), Wire::Around(any), to_postgres, routes];
            deck.push(Network(wires[pick(5)], trouble));
        }
        deck.shuffle(random);
        let restores = [Restored::Alone, Restored::Unsaved, Restored::Everything].map(Restore);
        let migration = UnannouncedMigration(["tasks", "projects"][later.random_range(0..2)]);
        let outages = [Down::Nats, Down::Stores, Down::Site].map(Outage);
        for fault in restores.into_iter().chain([migration]).chain(outages) {
            deck.insert(later.random_range(0..=deck.len()), fault);
        }
        for down in [Down::StoresAndNats, Down::Ingesters] {
            deck.insert(last.random_range(0..=deck.len()), Outage(down));
        }
        use Promotion::*;
        for promotion in [Planned, Crashed, Frozen, SplitBrain, Behind] {
            deck.insert(promotions.random_range(0..=deck.len()), Promote(promotion));
        }
        deck.insert(storms.random_range(0..=deck.len()), MigrationStorm);
        deck
    }

    pub fn is_possible(self, role: Role, postgres_version: u32) -> bool {
        match self {
            Self::Everyday(operation) => {
                postgres_version >= operation.since_version
                    && (role != Role::Reader || !operation.needs_superuser)
            }
            // The setting `event_triggers` is new in 17, and so are failover slots.
            Self::UnannouncedMigration(_) | Self::Promote(_) => postgres_version >= 17,
            _ => true,
        }
    }

    pub fn kind(self) -> String {
        let text = format!("{self:?}");
        let words: Vec<_> =
            text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
        match self {
            Self::Everyday(operation) => format!("Everyday {}", operation.name),
            Self::Network(_, trouble) => format!("Network {trouble:?}"),
            Self::Kill(_)
            | Self::Pause(_)
            | Self::Restart(_)
            | Self::Restore(_)
            | Self::Outage(_)
            | Self::PowerCut(_)
            | Self::Promote(_) => words.join(" "),
            _ => words[0].to_owned(),
        }
    }

    /// The process or link that the fault acts on. Two faults cannot act on the same one at once.
    fn target(self) -> String {
        use Fault::*;
        match self {
            Kill(node) | Pause(node) | Restart(node) | OldDisk(node) | EmptyDisk(node)
            | CorruptDisk(node) | FullDisk(node) => format!("{node:?}"),
            KillNats(server) | PauseNats(server) | WipeNats(server) => format!("NATS {server}"),
            CrashPostgres
            | PausePostgres
            | RestartPostgres
            | DropSlot
            | Failover
            | Promote(_)
            | Restore(_)
            | Outage(Down::Site)
            | Everyday(_)
            | HarmlessMigration
            | MigrationStorm
            | UnannouncedMigration(_)
            | RewritingMigration(_) => "Postgres".to_owned(),
            Network(wire, _) => format!("{wire:?}"),
            _ => self.kind(),
        }
    }

    fn can_overlap(self, other: Self) -> bool {
        use Fault::*;
        let takes_every_process = |fault| matches!(fault, Restore(Restored::Unsaved | Restored::Everything));
        let takes_none = |fault| matches!(fault, Network(..) | ClockJump(..) | StallClients | ReconnectWave);
        // A purge needs NATS to answer.
        let is_alone = |fault: Self| fault.kind().contains("purge");
        let clash = |one, other| is_alone(one) || (takes_every_process(one) && !takes_none(other));
        self.target() != other.target() && !clash(self, other) && !clash(other, self)
    }

    /// How much later than usual a change may arrive if this is the only thing wrong. It is `None` where
    /// docs/guarantees.md gives no time.
    fn allowance(self, has_edges: bool) -> Option<Duration> {
        use {Fault::*, Node::*, Trouble::*};
        let seconds = match self {
            _ if has_edges && self.is_hidden_by_edges() => 3,
            Everyday(operation) => return operation.delay,
            ClockJump(..) | HarmlessMigration | RewritingMigration(_) | StallClients | ReconnectWave => 0,
            MigrationStorm | RollingRestarts | Reshape => 0,
            // Stopping a node with SIGTERM pauses nothing, and a standby or another NATS server takes over at once.
            Restart(_) | Kill(Ingest(_)) | EmptyDisk(Ingest(_)) | KillNats(_) | WipeNats(_) => 0,
            // The time until the standby accepts writes is excused separately.
            Promote(promotion) if promotion != Promotion::Behind => 0,
            // Calls to a store node that is dead or paused fail within a second.
            Kill(Store(_)) | Pause(Store(_)) | Network(Wire::FromPeers(Store(_)), _) | PassingStore => 1,
            Network(Wire::Around(Store(_)), Cut | Reset) => 1,
            OldDisk(_) | EmptyDisk(_) | CorruptDisk(_) | FullDisk(_) => 1,
            // Its clients wait for up to 400 ms before they ask another, which may not have their views yet.
            Kill(Serve(_)) => 1,
            // A standby ends the leader's walsender after about 3 s.
            Pause(Ingest(_)) | Network(Wire::ToNats(Ingest(_)) | Wire::Around(Ingest(_)), Cut | Reset) => 3,
            // A channel is current elsewhere within 10 s of its node's silent death. Other clients wait for 45 s.
            Pause(Serve(_)) | Lose(Casualty { is_zone: true, is_silent: true }) => 8,
            // These cost no more than the dearest of their parts would alone.
            Lose(Casualty { is_silent: true, .. }) => 3,
            Lose(Casualty { is_zone, .. }) => is_zone.into(),
            SlowLeader => 10,
            CutLink(..) => 3,
            CutRoute(_) => 18,
            _ => return None,
        };
        Some(Duration::from_secs(seconds))
    }

    /// Whether it stalls a serve node, and not the edge that takes the place of the third.
    fn is_hidden_by_edges(self) -> bool {
        use {Fault::*, Node::Serve};
        matches!(self, Pause(Serve(0 | 1)) | Starve(Serve(0 | 1)) | Lose(Casualty { is_silent: true, .. }))
    }

    /// Whether it takes nothing away from the cluster, so that it cannot make another fault dearer.
    fn is_free(self) -> bool {
        use Fault::*;
        match self {
            Everyday(operation) => operation.delay == Some(Duration::ZERO),
            HarmlessMigration | RewritingMigration(_) | MigrationStorm | Reshape => true,
            _ => matches!(self, ClockJump(..) | StallClients | ReconnectWave),
        }
    }

    /// How many store nodes it may put out of a serve node's reach.
    fn stores_taken(self) -> usize {
        use {Down::*, Fault::*, Node::Store, Wire::*};
        match self {
            KillEverything | Outage(Stores | StoresAndNats | Site) => 3,
            Restore(Restored::Unsaved | Restored::Everything) => 3,
            PowerCut(Machines::Stores | Machines::Everything) => 3,
            Kill(Store(_)) | Pause(Store(_)) | Restart(Store(_)) | Lose(_) => 1,
            Network(ToNats(Store(_)) | FromPeers(Store(_)) | Around(Store(_)), _) => 1,
            _ => self.loses_a_copy().into(),
        }
    }

    fn loses_a_copy(self) -> bool {
        use Fault::*;
        matches!(self, OldDisk(_) | EmptyDisk(Node::Store(_)) | CorruptDisk(_) | FullDisk(_) | PassingStore)
    }
}

/// Faults that overlap, and are healed together.
#[derive(Debug)]
pub struct Episode {
    pub faults: Vec<Fault>,
    pub duration: Duration,
}

impl Episode {
    pub fn promotion(&self) -> Option<Promotion> {
        self.faults.iter().find_map(|fault| if let Fault::Promote(it) = fault { Some(*it) } else { None })
    }

    /// How much later than usual a change may arrive. The documents give no time for two failures at once.
    pub fn allowance(&self, has_edges: bool) -> Option<Duration> {
        match self.faults.iter().filter(|fault| !fault.is_free()).collect::<Vec<_>>()[..] {
            [] => Some(Duration::ZERO),
            [only] => only.allowance(has_edges),
            _ => None,
        }
    }

    /// Whether nothing fails in it.
    pub fn is_routine(&self) -> bool {
        self.faults.iter().all(|fault| fault.is_free())
    }

    pub fn times_only_channels(&self, has_edges: bool) -> bool {
        self.faults.iter().filter(|fault| !(has_edges && fault.is_hidden_by_edges())).any(|fault| {
            matches!(
                fault,
                Fault::Pause(Node::Serve(_)) | Fault::Lose(Casualty { is_zone: true, is_silent: true })
            )
        })
    }

    /// Whether some shard may have no copy within reach.
    pub fn lacks_stores(&self) -> bool {
        self.faults.iter().map(|fault| fault.stores_taken()).sum::<usize>() > 1
    }

    /// While only store nodes and NATS servers are down, no serve node would do better than another.
    pub fn keeps_streams(&self) -> bool {
        use {Down::*, Fault::*};
        self.faults
            .iter()
            .all(|fault| matches!(fault, Kill(Node::Store(_)) | Outage(Nats | Stores | StoresAndNats)))
    }

    /// Who may refetch, and how often for one reason, if that is known. Only the loss of history excuses a refetch: the
    /// source's, a table's, or both copies in the store once the saved log has moved on. It keeps more than a round,
    /// unless the nodes inherit a tighter bound.
    pub fn refetches(&self, role: Role) -> Vec<(Refetches, Option<usize>)> {
        use {Fault::*, Restored::*};
        let readers = |tables: &[&str], most| {
            tables.iter().map(|&table| (Refetches::Reading(table.to_owned()), most)).collect::<Vec<_>>()
        };
        // Each other failure may cut a new epoch short.
        let epochs = Some(self.faults.iter().filter(|fault| !fault.is_free()).count());
        let of_fault = |fault: &Fault| match *fault {
            DropSlot | Failover | Promote(Promotion::Behind) | Restore(Alone | Unsaved) => {
                vec![(Refetches::Epoch, epochs)]
            }
            Reshape => vec![(Refetches::Revised, Some(1))],
            Restore(Everything) => vec![(Refetches::Served, epochs)],
            // docs/postgres.md says that every client refetches, unless the engine has no event triggers to rely on.
            UnannouncedMigration(_) if role != Role::Owner => vec![(Refetches::Epoch, epochs)],
            RewritingMigration(table) | UnannouncedMigration(table) => readers(&[table], Some(1)),
            MigrationStorm => readers(
                &["app.tickets", "app.members", "app.events", "app.boards", "articles", "cards"],
                None,
            ),
            // Without event triggers, any migration of a table may make all of its shapes refetch.
            HarmlessMigration if role == Role::Owner => {
                readers(&["projects", "team_projects", "tasks"], Some(1))
            }
            Everyday(operation) => {
                let tables = if role == Role::Owner { operation.tables() } else { Vec::new() };
                let most = operation.most_refetches();
                [readers(&tables, most), vec![(operation.refetches.clone(), most)]].concat()
            }
            _ => Vec::new(),
        };
        let mut all: Vec<_> = self.faults.iter().flat_map(of_fault).collect();
        let is_trimmed = std::env::vars().any(|(name, _)| name.starts_with("SHAREDVIEW_REPLAY_"));
        let copies_lost = self.faults.iter().filter(|fault| fault.loses_a_copy()).count();
        all.extend((is_trimmed && copies_lost > 1).then_some((Refetches::Retention, Some(1))));
        all
    }
}

/// `count` faults that are `wanted`, `overlap` at a time at most. One in three is an everyday operation. Every other
/// episode also has a change of shapes.
pub fn draw(seed: u64, count: usize, overlap: usize, wanted: impl Fn(Fault) -> bool) -> Vec<Episode> {
    let mut randoms = [seed, !seed, !seed.rotate_left(32), !seed.rotate_left(48), !seed.rotate_left(8)]
        .map(StdRng::seed_from_u64);
    let decks = (0..count).flat_map(|_| Fault::deck(&mut randoms));
    let mut others = decks.filter(|&fault| wanted(fault));
    let mut operations: Vec<_> = CATALOGUE.iter().map(Fault::Everyday).filter(|&it| wanted(it)).collect();
    operations.shuffle(&mut StdRng::seed_from_u64(seed.rotate_left(16)));
    let mut operations = operations.into_iter().cycle();
    let next = |index| match index % 3 {
        2 => operations.next().or_else(|| others.next()),
        _ => others.next().or_else(|| operations.next()),
    };
    let mut faults: Vec<_> = (0..count).map_while(next).collect();
    let ([random, ..], mut episodes) = (&mut randoms, Vec::new());
    while !faults.is_empty() {
        let (size, mut chosen) = (random.random_range(1..=overlap), Vec::<Fault>::new());
        faults.retain(|&fault| {
            let fits = chosen.len() < size && chosen.iter().all(|other| other.can_overlap(fault));
            chosen.extend(fits.then_some(fault));
            !fits
        });
        let milliseconds = [300, 1000, 2000, 3000, 5000, 12_000].choose(random).copied().unwrap_or_default();
        episodes.push(Episode { faults: chosen, duration: Duration::from_millis(milliseconds) });
    }
    if wanted(Fault::Reshape) {
        if episodes.is_empty() {
            episodes.resize_with(count, || Episode { faults: Vec::new(), duration: Duration::from_secs(1) });
        }
        let mut random = StdRng::seed_from_u64(seed.rotate_left(24));
        for (index, Episode { faults, .. }) in episodes.iter_mut().enumerate() {
            if faults.is_empty() || index % 2 == 0 {
                faults.insert(random.random_range(0..=faults.len()), Fault::Reshape);
            }
        }
    }
    episodes
}

#[test]
fn what_is_no_failure_excuses_no_delay_and_no_refusal() {
    use Fault::*;
    let operation = |name| Everyday(CATALOGUE.iter().find(|it| it.name == name).unwrap());
    let episode = |faults: &[Fault]| Episode { faults: faults.to_vec(), duration: Duration::ZERO };
    let routine = [
        &[operation("backfill")][..],
        &[MigrationStorm],
        &[RewritingMigration("tasks"), ReconnectWave],
        &[operation("rails_add_column"), ReconnectWave],
    ];
    for episode in routine.map(episode) {
        assert_eq!(
            (episode.allowance(false), episode.is_routine()),
            (Some(Duration::ZERO), true),
            "{episode:?}"
        );
    }
    let with_a_failure = episode(&[MigrationStorm, Kill(Node::Store(0))]);
    assert_eq!(
        (with_a_failure.allowance(false), with_a_failure.is_routine()),
        (Some(Duration::from_secs(1)), false)
    );
    assert_eq!(episode(&[operation("role_timeouts")]).allowance(false), Some(Duration::from_secs(1)));
}

#[test]
fn a_migration_excuses_everybody_only_where_the_manual_says_so() {
    let refetches = |fault, role| Episode { faults: vec![fault], duration: Duration::ZERO }.refetches(role);
    let readers = [(Refetches::Reading("tasks".to_owned()), Some(1))];
    assert_eq!(refetches(Fault::RewritingMigration("tasks"), Role::Superuser), readers);
    assert_eq!(refetches(Fault::UnannouncedMigration("tasks"), Role::Owner), readers);
    assert_eq!(
        refetches(Fault::UnannouncedMigration("tasks"), Role::Superuser),
        [(Refetches::Epoch, Some(1))]
    );
    assert_eq!(refetches(Fault::HarmlessMigration, Role::Superuser), []);
}
