//! One node's view of which nodes there are, and of where each shard belongs.
//!
//! The nodes need not agree on this. Two nodes with different rosters may send a read to different copies, which can
//! cost time but changes no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_ports::{Majority, NodeId, Shard, ShardSet};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::wire::{ANNOUNCE_EVERY, Announcement, ShardStatus};

const DEFAULT_COPIES: u8 = 2;
/// A node that has been silent this long is asked last.
const QUIET: Duration = Duration::from_millis(1200);
/// When a node has been silent this long, its shards are copied elsewhere.
pub(crate) const ABSENT: Duration = Duration::from_secs(5);
/// A shard that still has owners in two zones waits this many times the roster's patience for its others to come back. The
/// nodes that are left have the reads of those that are away, and no capacity for copying.
const PATIENCES_WITH_TWO_COPIES: u32 = 10;
/// After a call to a node fails or is slow, the node is asked last for this long, and then until its next
/// announcement.
const PENALTY: Duration = Duration::from_secs(1);
/// Within this long, every node that is up has announced itself.
const SETTLED: Duration = Duration::from_millis(700);
/// Round trips within a region differ by less than this.
const ANOTHER_REGION: Duration = Duration::from_millis(15);

pub type MemberInfo = Arc<Announcement>;

pub struct Roster {
    /// How long a silent node is expected to come back with its history, before it is forgotten.
    pub(crate) patience: Duration,
    /// This node's zone.
    pub(crate) zone: Option<String>,
    state: Mutex<RosterState>,
    changed: Notify,
}

#[derive(Default)]
struct RosterState {
    /// The time for which announcements have been arriving. It stands still while none arrives, so that an outage of
    /// NATS or a pause of this process makes no other node seem silent.
    clock: Duration,
    last_heard: Option<Instant>,
    /// When an announcement last came that was signed with another secret.
    last_stranger: Option<Instant>,
    nodes: BTreeMap<NodeId, RosterEntry>,
    /// The store nodes that are absent or leaving, or were when they were forgotten.
    away: BTreeMap<NodeId, Away>,
    /// The member list as it was last read.
    listed: Option<BTreeSet<NodeId>>,
    /// Every shard that some node has ever said that it keeps.
    covered: ShardSet,
    /// It is computed on first use after each change.
    placement: Option<Arc<Placement>>,
}

impl RosterState {
    fn has_member_list(&self) -> bool {
        self.listed.as_ref().is_some_and(|listed| !listed.is_empty())
    }

    /// Brings `away` up to date after an announcement, and returns whether some node is no longer expected.
    fn note_absences(&mut self, heard: &Announcement, longest: Duration) -> bool {
        let RosterState { clock, nodes, away, .. } = self;
        for (id, node) in nodes.iter().filter(|(_, node)| node.member.shards.is_some()) {
            if node.is_staying() {
                away.remove(id);
            } else {
                away.entry(*id).or_insert(Away {
                    member: node.member.clone(),
                    since: *clock,
                    is_expected: true,
                });
            }
        }
        let mut has_changed = false;
        away.retain(|id, Away { member, since, is_expected }| {
            let is_replaced = heard.shards.is_some() && heard.address == member.address && heard.id != *id;
            if *is_expected && (*clock - *since > longest || is_replaced) {
                (*is_expected, has_changed) = (false, true);
            }
            *is_expected || nodes.contains_key(id)
        });
        has_changed
    }
}

struct Away {
    member: MemberInfo,
    /// The `clock` when it went.
    since: Duration,
    /// Whether it keeps its place among the owners of the shards that can do without it.
    is_expected: bool,
}

struct RosterEntry {
    member: MemberInfo,
    /// The `clock` at its last announcement. If it has not been `met` yet, that is when it was found in the member
    /// list.
    heard: Duration,
    met: bool,
    /// Whether it has been known at another address.
    has_moved: bool,
    suspected: Option<Instant>,
    liveness: Liveness,
    /// Its quickest answer at this address, which shows its distance whatever the load.
    round_trip: Option<Duration>,
}

impl RosterEntry {
    fn is_staying(&self) -> bool {
        self.liveness != Liveness::Absent && !self.member.leaving
    }

    fn is_a_region_beyond(&self, round_trip: Option<Duration>) -> bool {
        self.round_trip.zip(round_trip).is_some_and(|(own, other)| own > other + ANOTHER_REGION)
    }

    fn unmet(member: MemberInfo, heard: Duration) -> RosterEntry {
        RosterEntry {
            member,
            heard,
            met: false,
            has_moved: false,
            suspected: None,
            liveness: Liveness::Quiet,
            round_trip: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Liveness {
    Healthy,
    Suspected,
    Quiet,
    Absent,
}

/// The nodes that hold each shard.
pub struct Placement {
    shards: Vec<ShardHolders>,
    /// How many owners each shard has, if there are that many store nodes.
    pub copies: usize,
}

pub struct ShardHolders {
    /// The nodes to which the shard belongs, less those that are away and are expected back.
    pub owners: Vec<MemberInfo>,
    /// Every node that may have some of it, in the order to ask them.
    pub holders: Vec<MemberInfo>,
    /// How many of the holders have announced themselves lately. They come first.
    pub awake: usize,
    /// Those of the holders that are awake and have a complete copy.
    pub complete: Vec<MemberInfo>,
}

impl Placement {
    pub fn of(&self, shard: Shard) -> &ShardHolders {
        &self.shards[shard.index()]
    }

    /// The shards that a store node should keep: those that it owns, and those that their owners have not finished
    /// copying.
    pub(crate) fn to_keep(&self, id: NodeId, kept: ShardSet) -> ShardSet {
        let keeps = |shard: &Shard| {
            let ShardHolders { owners, complete, .. } = self.of(*shard);
            let handed_over =
                owners.len() == self.copies && owners.iter().all(|owner| complete.contains(owner));
            owners.iter().any(|owner| owner.id == id) || kept.contains(*shard) && !handed_over
        };
        Shard::all().filter(keeps).collect()
    }
}

impl Announcement {
    /// Whether it keeps the shard, and whether its copy is complete.
    fn holds(&self, shard: Shard) -> (bool, bool) {
        let ShardStatus { kept, complete } = self.shards.unwrap_or_default();
        (kept.contains(shard), complete.contains(shard))
    }
}

impl Roster {
    pub fn new(patience: Duration) -> Roster {
        Roster { patience: patience.max(ABSENT), zone: None, state: Mutex::default(), changed: Notify::new() }
    }

    pub fn in_zone(self, zone: Option<String>) -> Roster {
        Roster { zone, ..self }
    }

    pub(crate) fn is_near(&self, member: &Announcement) -> bool {
        self.zone.is_some() && member.zone == self.zone
    }

    pub fn hear(&self, announcement: Announcement) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let RosterState { clock, last_heard, nodes, covered, .. } = &mut *state;
        *clock += last_heard.replace(now).map_or(Duration::ZERO, |last| (now - last).min(ANNOUNCE_EVERY));

        if let Some(holdings) = announcement.shards.filter(|_| *covered != ShardSet::ALL) {
            holdings.kept.iter().for_each(|shard| covered.insert(shard));
        }
        let member = Arc::new(announcement);
        let node = nodes.entry(member.id).or_insert_with(|| RosterEntry::unmet(member.clone(), *clock));
        if !node.met {
            tracing::info!(node = %format_args!("{:016x}", member.id.0), member.address, "a node has joined");
        }
        let mut changed = node.member != member;
        if node.member.address != member.address {
            (node.has_moved, node.round_trip) = (true, None);
        }
        let has_moved = node.has_moved;
        (node.member, node.heard, node.met) = (member.clone(), *clock, true);
        node.suspected.take_if(|since| now - *since >= PENALTY);

        nodes.retain(|id, node| {
            let silence = *clock - node.heard;
            let liveness = match silence {
                _ if silence >= ABSENT => Liveness::Absent,
                _ if silence >= QUIET || !node.met => Liveness::Quiet,
                _ if node.suspected.is_some() => Liveness::Suspected,
                _ => Liveness::Healthy,
            };
            // A node that comes back with an empty disk has a new id at the old address. The old id is then not worth
            // waiting for. But addresses are also handed out again, to other stores and to nodes that are none.
            let may_be_its_heir = node.member.shards.is_none() || member.shards.is_some() && !has_moved;
            let replaced =
                liveness >= Liveness::Quiet && node.member.address == member.address && may_be_its_heir;
            let gone = silence > self.patience || replaced;
            changed |= std::mem::replace(&mut node.liveness, liveness) != liveness || gone;
            if gone {
                tracing::info!(node = %format_args!("{:016x}", id.0), node.member.address, "a node has gone");
            }
            !gone
        });
        if state.note_absences(&member, PATIENCES_WITH_TWO_COPIES * self.patience) || changed {
            state.placement = None;
            self.changed.notify_waiters();
        }
    }

    /// Takes in the member list. A node that is new in the list counts as silent until it announces itself or is
    /// given up on. A node that is missing from the list is still waited for, since the list may have been lost and
    /// begun again.
    pub(crate) fn expect(&self, member_list: &[Announcement]) {
        let RosterState { clock, nodes, listed, placement, .. } = &mut *self.state.lock();
        let ids: BTreeSet<_> = member_list.iter().map(|node| node.id).collect();
        if *listed.get_or_insert_default() == ids || ids.is_empty() {
            return;
        }
        let before = listed.replace(ids).unwrap_or_default();
        for node in member_list.iter().filter(|node| !before.contains(&node.id)) {
            nodes.entry(node.id).or_insert_with(|| RosterEntry::unmet(Arc::new(node.clone()), *clock));
        }
        *placement = None;
    }

    pub(crate) fn has_met_everyone(&self) -> bool {
        let state = self.state.lock();
        state.has_member_list() && state.nodes.values().all(|node| node.met)
    }

    /// Whether there can be no store node that this one does not know of. Without the member list, only waiting can
    /// show that.
    pub(crate) fn knows_everyone(&self) -> bool {
        let state = self.state.lock();
        state.has_member_list() || state.clock >= self.patience
    }

    /// Notes that a call to the node failed, or that a hedged read to another node was faster.
    pub fn suspect(&self, id: NodeId) {
        let state = &mut *self.state.lock();
        if let Some(node) = state.nodes.get_mut(&id) {
            node.suspected = Some(Instant::now());
            if node.liveness == Liveness::Healthy {
                (node.liveness, state.placement) = (Liveness::Suspected, None);
            }
        }
    }

    pub(crate) fn note_answer(&self, id: NodeId, after: Duration) {
        let state = &mut *self.state.lock();
        if let Some(node) = state.nodes.get_mut(&id)
            && node.round_trip.is_none_or(|least| after < least)
        {
            (node.round_trip, state.placement) = (Some(after), None);
        }
    }

    /// Whether the node is known to be a region further away than the leading ingester.
    pub(crate) fn is_beyond_leader(&self, id: NodeId) -> bool {
        let state = self.state.lock();
        let leaders = state.nodes.values().filter(|node| node.member.leading == Some(true));
        let leader = leaders.filter_map(|node| node.round_trip).min();
        state.nodes.get(&id).is_some_and(|node| node.is_a_region_beyond(leader))
    }

    /// The nodes of those zones in which all that have been timed are a region further away than the nearest node.
    pub(crate) fn remote_nodes(&self) -> Vec<NodeId> {
        let (state, mut is_remote) = (self.state.lock(), BTreeMap::new());
        let nearest = state.nodes.values().filter_map(|node| node.round_trip).min();
        for node in state.nodes.values().filter(|node| node.round_trip.is_some()) {
            *is_remote.entry(&node.member.zone).or_insert(true) &= node.is_a_region_beyond(nearest);
        }
        let remote = state.nodes.values().filter(|node| is_remote.get(&node.member.zone) == Some(&true));
        remote.map(|node| node.member.id).collect()
    }

    /// Whether this node has listened for long enough to know of every node that is up, and of every node that is
    /// down but whose shards should not be moved yet.
    pub(crate) fn is_settled(&self) -> bool {
        let state = self.state.lock();
        state.clock >= if state.listed.is_some() { SETTLED } else { ABSENT }
    }

    /// Until this is true some shard has no history, so a client could not resume from an offset that it was given
    /// now.
    pub fn has_seen_every_shard(&self) -> bool {
        self.state.lock().covered == ShardSet::ALL
    }

    /// Whether no announcement has come for a long while, not even this node's own.
    pub fn is_cut_off(&self) -> bool {
        self.state.lock().last_heard.is_none_or(|heard| heard.elapsed() > ABSENT)
    }

    /// Like `is_cut_off`, but for the shorter time after which another node would count as silent.
    pub(crate) fn is_quiet(&self) -> bool {
        self.state.lock().last_heard.is_none_or(|heard| heard.elapsed() > QUIET)
    }

    /// Whether most of the store nodes have gone silent, as they all seem to from a zone that is cut off.
    pub(crate) fn misses_most_stores(&self) -> bool {
        let state = self.state.lock();
        let stores = state.nodes.values().filter(|node| node.member.shards.is_some());
        let forgotten = state.away.keys().filter(|id| !state.nodes.contains_key(id)).count();
        2 * stores.clone().filter(|node| node.liveness < Liveness::Quiet).count() < stores.count() + forgotten
    }

    /// The node, and whether it has gone silent.
    pub fn member(&self, id: NodeId) -> Option<(MemberInfo, bool)> {
        self.state.lock().nodes.get(&id).map(|node| (node.member.clone(), node.liveness >= Liveness::Quiet))
    }

    pub(crate) fn note_stranger(&self) {
        self.state.lock().last_stranger = Some(Instant::now());
    }

    /// Whether some node is announcing itself with another peer secret.
    pub fn hears_strangers(&self) -> bool {
        self.state.lock().last_stranger.is_some_and(|heard| heard.elapsed() < ABSENT)
    }

    pub(crate) fn members(&self) -> Vec<MemberInfo> {
        self.state.lock().nodes.values().map(|node| node.member.clone()).collect()
    }

    /// The nodes whose announcements are arriving.
    pub(crate) fn awake(&self) -> Vec<MemberInfo> {
        let (is_quiet, state) = (self.is_quiet(), self.state.lock());
        let awake = state.nodes.values().filter(|node| !is_quiet && node.liveness < Liveness::Quiet);
        awake.map(|node| node.member.clone()).collect()
    }

    pub(crate) fn is_suspected(&self, id: NodeId) -> bool {
        self.state.lock().nodes.get(&id).is_some_and(|node| node.liveness == Liveness::Suspected)
    }

    /// Every store node. Silent ones are included, since it may be this node that is cut off from their
    /// announcements.
    pub(crate) fn stores(&self) -> Vec<MemberInfo> {
        let state = self.state.lock();
        state.nodes.values().map(|node| &node.member).filter(|it| it.shards.is_some()).cloned().collect()
    }

    /// Every serve node that takes edges. Silent ones are included, for the same reason.
    pub(crate) fn relays(&self) -> Vec<NodeId> {
        self.state
            .lock()
            .nodes
            .values()
            .filter(|node| node.member.relays)
            .map(|node| node.member.id)
            .collect()
    }

    /// The ingesters, in the order in which to ask them. Silent ones are included, since a leader that is cut off
    /// from NATS may still hold the slot.
    pub fn ingesters(&self) -> Vec<MemberInfo> {
        let state = self.state.lock();
        let mut nodes: Vec<_> = state.nodes.values().filter(|node| node.member.leading.is_some()).collect();
        nodes.sort_by_key(|node| {
            (node.liveness >= Liveness::Quiet, node.member.leading != Some(true), node.liveness)
        });
        nodes.iter().map(|node| node.member.clone()).collect()
    }

    /// Resolves once this ingester has gone silent and another leads.
    pub(crate) async fn deposed(&self, id: NodeId) {
        let replaced = |first: &MemberInfo| first.id != id && first.leading == Some(true);
        self.until(|| self.is_silent(id) && self.ingesters().first().is_some_and(replaced)).await;
    }

    pub(crate) async fn silenced(&self, id: NodeId) {
        self.until(|| self.is_silent(id)).await;
    }

    pub(crate) fn is_silent(&self, id: NodeId) -> bool {
        self.member(id).is_none_or(|(_, silent)| silent)
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds() {
                return;
            }
            changed.await;
        }
    }

    pub fn placement(&self) -> Arc<Placement> {
        let RosterState { nodes, away, placement, .. } = &mut *self.state.lock();
        let place = || {
            let stores = Vec::from_iter(nodes.values().filter(|node| node.member.shards.is_some()));
            let wanted = stores.iter().map(|node| node.member.copies.unwrap_or(DEFAULT_COPIES));
            let copies = wanted.max().unwrap_or(DEFAULT_COPIES).max(1).into();
            let expected = Vec::from_iter(away.values().filter(|it| it.is_expected).map(|it| &it.member));
            let holders = |shard| self.holders(stores.clone(), &expected, copies, shard);
            let shards = Shard::all().map(holders).collect();
            Arc::new(Placement { shards, copies })
        };
        placement.get_or_insert_with(place).clone()
    }

    fn holders(
        &self,
        mut ranked: Vec<&RosterEntry>,
        expected: &[&MemberInfo],
        copies: usize,
        shard: Shard,
    ) -> ShardHolders {
        let rank = |member: &MemberInfo| std::cmp::Reverse(member.id.score(shard.0.into()));
        ranked.sort_by_cached_key(|node| rank(&node.member));
        let staying = ranked.iter().filter(|node| node.is_staying()).map(|node| &node.member);
        let mut all = Vec::from_iter(staying.clone().chain(expected.iter().copied()));
        all.sort_by_key(|member| rank(member));
        let mut owners = spread_over_zones(all.into_iter(), copies);
        owners.retain(|owner| expected.iter().all(|away| away.id != owner.id));
        if !owners.iter().skip(1).any(|other| other.zone.is_none() || other.zone != owners[0].zone) {
            owners = spread_over_zones(staying, copies);
        }
        // A node that started during an absence does not know of it, and takes others for owners who never will be.
        let is_complete =
            |node: &&&RosterEntry| node.liveness < Liveness::Quiet && node.member.holds(shard).1;
        let is_safe = ranked.iter().filter(is_complete).count() >= 2;
        ranked.retain(|node| {
            node.member.holds(shard).0 || !is_safe && owners.iter().any(|owner| owner.id == node.member.id)
        });
        let nearest = ranked.iter().filter_map(|node| node.round_trip).min();
        ranked.sort_by_key(|node| {
            let distance = (!self.is_near(&node.member), node.is_a_region_beyond(nearest));
            // A copy that is slow is still better than one that is replaying the log, or copying the shard.
            let (silence, is_complete) = (node.liveness.max(Liveness::Suspected), node.member.holds(shard).1);
            (silence, !is_complete, node.liveness, node.member.leaving, distance)
        });
        let awake = ranked.partition_point(|node| node.liveness < Liveness::Quiet);
        let holders: Vec<_> = ranked.iter().map(|node| node.member.clone()).collect();
        let complete = holders[..awake].iter().filter(|member| member.holds(shard).1).cloned().collect();
        ShardHolders { owners, holders, awake, complete }
    }
}

impl std::fmt::Debug for Roster {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.state.lock().nodes.keys()).finish()
    }
}

impl Majority for Roster {
    fn is_heard(&self, since: Instant) -> bool {
        let (is_quiet, state) = (self.is_quiet(), self.state.lock());
        let heard_within = |time| state.nodes.values().filter(|node| state.clock - node.heard < time).count();
        !is_quiet && 2 * heard_within(QUIET) >= heard_within(QUIET + since.elapsed())
    }
}

/// Takes the best node of each zone, then the second best of each, and so on. A node that names no zone counts as one by
/// itself. Otherwise the first node to be given a zone would own every shard.
fn spread_over_zones<'a>(best_first: impl Iterator<Item = &'a MemberInfo>, count: usize) -> Vec<MemberInfo> {
    let mut seen = BTreeMap::<&str, usize>::new();
    let mut rank_in = |zone| *seen.entry(zone).and_modify(|rank| *rank += 1).or_default();
    let mut ranked =
        Vec::from_iter(best_first.map(|node| (node.zone.as_deref().map_or(0, &mut rank_in), node)));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().take(count).map(|(_, node)| node.clone()).collect()
}
