//! Finds out whether this node is the one that is cut off, by comparing what it hears and reaches with what its peers do.
//!
//! Announcements go by NATS and calls do not, so each of the two shows a fault in the other. A fault that every node has
//! makes no difference between them, and so changes nothing here.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sv_ports::{Majority, NodeId};
use tokio::time::{Instant, sleep};

use crate::roster::MemberInfo;
use crate::wire::{Announcement, NodeReply, NodeRequest};
use crate::{PeerTransport, Roster};

const ROUND: Duration = Duration::from_secs(1);
/// A finding holds for this long, unless it is made again.
const FRESH: Duration = Duration::from_millis(1500);
/// A standby asks the others about a leader that it has not reached for this long.
const LEADER_PATIENCE: Duration = Duration::from_secs(2);
const UNREACHED_TOLERANCE: Duration = Duration::from_secs(3);
/// JetStream has usually elected a leader within this long.
const ELECTION: Duration = Duration::from_secs(6);
/// A node tries this many NATS servers without a pause, and then waits for twice as long after each.
const QUICK_MOVES: u32 = 3;
const MOST_DOUBLINGS: u32 = 5;
const MOVE_MEMORY: Duration = Duration::from_secs(10);

/// This node's connection to one of the NATS servers.
#[async_trait]
pub trait Bus: Send + Sync {
    /// Whether the server that leads the saved log answers. It is `None` if the node's own server does not, or if the node
    /// is too busy to hear it.
    async fn reaches_log(&self) -> Option<bool>;

    async fn change_server(&self);
}

pub struct Links {
    id: NodeId,
    roster: Arc<Roster>,
    transport: Arc<dyn PeerTransport>,
    findings: Mutex<Findings>,
}

#[derive(Debug, Default)]
struct Findings {
    log_reached_at: Option<Instant>,
    leader_outreached_at: Option<Instant>,
    is_unreached: bool,
}

/// What a peer has of NATS, and this node lacks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Missed {
    SavedLog,
    Node(NodeId),
}

impl Links {
    pub fn new(id: NodeId, roster: Arc<Roster>, transport: Arc<dyn PeerTransport>) -> Links {
        Links { id, roster, transport, findings: Mutex::default() }
    }

    /// Runs until it is dropped.
    pub async fn watch(&self, bus: &dyn Bus) {
        tokio::join!(self.watch_nats(bus), self.watch_leader(), self.watch_own_address());
    }

    /// Whether this node takes calls, and none of the others has been able to call it for some time.
    pub fn is_unreached(&self) -> bool {
        self.findings.lock().is_unreached
    }

    /// The answer to [`NodeRequest::Hears`].
    pub(crate) fn heard(&self) -> Option<Vec<NodeId>> {
        self.findings.lock().log_reached_at.filter(|at| at.elapsed() < FRESH)?;
        Some(self.roster.awake().iter().map(|member| member.id).collect())
    }

    /// The answer to [`NodeRequest::Reaches`].
    pub(crate) async fn reaches(&self, id: NodeId) -> Option<bool> {
        Some(self.answers(&self.roster.member(id)?.0).await)
    }

    async fn ask(&self, member: &Announcement, request: NodeRequest) -> Option<NodeReply> {
        self.transport.call(member, request).next().await?.ok()
    }

    /// Every build answers this call, and at once.
    async fn answers(&self, member: &Announcement) -> bool {
        self.ask(member, NodeRequest::Silence).await.is_some()
    }

    async fn is_reached_by(&self, id: NodeId, member: &Announcement) -> Option<bool> {
        match self.ask(member, NodeRequest::Reaches(id)).await? {
            NodeReply::Reaches(reaches) => reaches,
            _ => None,
        }
    }

    fn stands_by(&self) -> bool {
        self.roster.member(self.id).is_some_and(|(own, _)| own.leading == Some(false))
    }

    fn others(&self, members: Vec<MemberInfo>) -> Vec<MemberInfo> {
        members.into_iter().filter(|member| member.id != self.id).collect()
    }

    /// Changes NATS server if one peer has, twice in a row, something that this node lacks. Only a peer that reaches the
    /// saved log counts, so nobody follows another to a server that is cut off from the rest.
    /// If no peer reaches it, the ingesters that do not lead try the other servers.
    async fn watch_nats(&self, bus: &dyn Bus) {
        let reaches_log = Mutex::new(None);
        let probe = async {
            loop {
                let note = async {
                    let reaches = bus.reaches_log().await;
                    self.findings.lock().log_reached_at = (reaches == Some(true)).then(Instant::now);
                    *reaches_log.lock() = reaches;
                };
                join(note, sleep(ROUND)).await;
            }
        };
        let compare = async {
            let (mut moves, mut rested_at, mut content_at) = (0u32, Instant::now(), Instant::now());
            for turn in 0..usize::MAX {
                sleep(ROUND).await;
                let mut peers = self.others(self.roster.members());
                let mut place = 0..;
                let due = turn % peers.len().max(1);
                peers.retain(|peer| place.next() == Some(due) || self.roster.is_silent(peer.id));
                let confirm = async |peer: MemberInfo| {
                    let first = self.missed(&peer, &reaches_log).await.filter(|it| !it.is_empty())?;
                    sleep(FRESH).await;
                    self.missed(&peer, &reaches_log).await?.into_iter().find(|it| first.contains(it))
                };
                let missed = join_all(peers.into_iter().map(confirm)).await.into_iter().flatten().next();
                if *reaches_log.lock() != Some(false) || !self.stands_by() {
                    content_at = Instant::now();
                }
                if let Some(missed) = missed.or((content_at.elapsed() > ELECTION).then_some(Missed::SavedLog))
                {
                    tracing::warn!(?missed, "this node's NATS server seems to lack a route: changing server");
                    bus.change_server().await;
                    moves = if rested_at.elapsed() < MOVE_MEMORY { moves + 1 } else { 1 };
                    let doublings = moves.checked_sub(QUICK_MOVES);
                    sleep(doublings.map_or(Duration::ZERO, |it| ROUND * (1 << it.min(MOST_DOUBLINGS)))).await;
                    (rested_at, content_at) = (Instant::now(), Instant::now());
                }
            }
        };
        join(probe, compare).await.0
    }

    async fn missed(&self, peer: &Announcement, reaches_log: &Mutex<Option<bool>>) -> Option<Vec<Missed>> {
        let NodeReply::Hears(theirs) = self.ask(peer, NodeRequest::Hears).await? else { return None };
        let (ours, reaches_log) = (self.roster.awake(), (*reaches_log.lock())?);
        let unheard = theirs?.into_iter().filter(|id| ours.iter().all(|member| member.id != *id));
        Some(unheard.map(Missed::Node).chain((!reaches_log).then_some(Missed::SavedLog)).collect())
    }

    /// A standby's watch for a leader that most of the other nodes cannot call, although they can call this one.
    async fn watch_leader(&self) {
        let mut unreached = None::<(NodeId, Instant)>;
        loop {
            sleep(ROUND / 2).await;
            let (leaders, voters): (Vec<_>, Vec<_>) =
                self.others(self.roster.awake()).into_iter().partition(|it| it.leading == Some(true));
            let asked = Instant::now();
            let leader = match &leaders[..] {
                [leader] if self.stands_by() && !self.answers(leader).await => leader.id,
                _ => {
                    (unreached, self.findings.lock().leader_outreached_at) = (None, None);
                    continue;
                }
            };
            unreached.take_if(|(id, _)| *id != leader);
            if unreached.get_or_insert((leader, asked)).1.elapsed() < LEADER_PATIENCE {
                continue;
            }
            let vote = async |voter: MemberInfo| {
                join(self.is_reached_by(self.id, &voter), self.is_reached_by(leader, &voter)).await
            };
            let votes = join_all(voters.into_iter().map(vote)).await;
            let ayes = votes.iter().filter(|vote| **vote == (Some(true), Some(false))).count();
            self.findings.lock().leader_outreached_at = (2 * ayes > votes.len()).then(Instant::now);
        }
    }

    /// It is false if some peer has failed to call this node, and none can. One that has yet to hear of it has no say.
    async fn may_be_reached(&self, turn: usize) -> bool {
        let verdict = async |peer: MemberInfo| match self.ask(&peer, NodeRequest::Reaches(self.id)).await {
            Some(NodeReply::Reaches(reaches)) => reaches,
            // A build that cannot read the question gives this node the benefit of the doubt.
            _ => Some(self.answers(&peer).await),
        };
        let peers = self.others(self.roster.awake());
        if peers.is_empty() || verdict(peers[turn % peers.len()].clone()).await == Some(true) {
            return true;
        }
        let (mut verdicts, mut has_failed) =
            (FuturesUnordered::from_iter(peers.into_iter().map(verdict)), false);
        while let Some(reaches) = verdicts.next().await {
            if reaches == Some(true) {
                return true;
            }
            has_failed |= reaches.is_some();
        }
        !has_failed
    }

    async fn watch_own_address(&self) {
        let mut failing_since = None;
        for turn in 0..usize::MAX {
            sleep(ROUND).await;
            let is_fine = self.roster.is_silent(self.id) || self.may_be_reached(turn).await;
            failing_since = (!is_fine).then(|| failing_since.unwrap_or_else(Instant::now));
            self.findings.lock().is_unreached =
                failing_since.is_some_and(|since| since.elapsed() >= UNREACHED_TOLERANCE);
        }
    }
}

impl std::fmt::Debug for Links {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.findings.lock().fmt(formatter)
    }
}

impl Majority for Links {
    fn is_heard(&self, since: Instant) -> bool {
        self.roster.is_heard(since)
    }

    fn reaches_only_standby(&self) -> bool {
        self.findings.lock().leader_outreached_at.is_some_and(|at| at.elapsed() < LEADER_PATIENCE)
    }
}
