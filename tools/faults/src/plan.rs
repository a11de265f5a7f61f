//! Which faults happen, drawn from a seed.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::Refetches;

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
    /// Both of those.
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

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill(Node),
    Pause(Node),
    Restart(Node),
    KillNats(usize),
    PauseNats(usize),
    WipeNats(usize),
    KillEverything,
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
    HarmlessMigration,
    RewritingMigration(&'static str),
    ClockJump(Node, i64),
    StallClients,
    ReconnectWave,
}

impl Fault {
    /// One of each kind, and more of the kinds that have many targets.
    fn deck(random: &mut StdRng) -> Vec<Self> {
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
        deck
    }

    pub fn kind(self) -> String {
        let text = format!("{self:?}");
        let words: Vec<_> =
            text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
        match self {
            Self::Network(_, trouble) => format!("Network {trouble:?}"),
            Self::Kill(_) | Self::Pause(_) | Self::Restart(_) => words.join(" "),
            _ => words[0].to_owned(),
        }
    }

    /// What it takes hold of. Two faults cannot hold the same thing at once.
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
            | HarmlessMigration
            | RewritingMigration(_) => "Postgres".to_owned(),
            Network(wire, _) => format!("{wire:?}"),
            _ => self.kind(),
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
    /// Only the loss of history excuses a refetch: the source's, a table's, or both copies in the store.
    pub fn refetches(&self) -> Refetches {
        let breaks_history =
            self.faults.iter().any(|fault| matches!(fault, Fault::DropSlot | Fault::Failover));
        if breaks_history || self.faults.iter().filter(|fault| fault.loses_a_copy()).count() > 1 {
            return Refetches::All;
        }
        let rewritten = self.faults.iter().find_map(|fault| match fault {
            Fault::RewritingMigration(table) => Some(Refetches::Reading((*table).to_owned())),
            _ => None,
        });
        rewritten.unwrap_or_default()
    }
}

/// `count` faults whose kind contains one of `only`, if that is not empty, `overlap` at a time at most.
pub fn draw(seed: u64, count: usize, overlap: usize, only: &[String]) -> Vec<Episode> {
    let random = &mut StdRng::seed_from_u64(seed);
    let wanted = |fault: &Fault| only.is_empty() || only.iter().any(|word| fault.kind().contains(word));
    let decks = (0..count).flat_map(|_| Fault::deck(random));
    let mut faults: Vec<_> = decks.filter(wanted).take(count).collect();
    let mut episodes = Vec::new();
    while !faults.is_empty() {
        let (size, mut chosen) = (random.random_range(1..=overlap), Vec::<Fault>::new());
        faults.retain(|&fault| {
            let fits = chosen.len() < size && chosen.iter().all(|other| other.target() != fault.target());
            chosen.extend(fits.then_some(fault));
            !fits
        });
        let milliseconds = [300, 1000, 2000, 3000, 5000, 12_000].choose(random).copied().unwrap_or_default();
        episodes.push(Episode { faults: chosen, duration: Duration::from_millis(milliseconds) });
    }
    episodes
}
