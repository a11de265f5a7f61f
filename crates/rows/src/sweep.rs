//! Goes round the groups, a few at each tick, and frees what is idle or old, or what the account asks for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sv_model::Position;
use tokio::time::Instant;

use crate::group::{Cached, Phase};
use crate::memory::Demand;
use crate::register::Groups;

const TICK: Duration = Duration::from_millis(100);
const ROUND: Duration = Duration::from_secs(20);
/// While there is memory to evict, it visits at least so many groups in a tick.
const HURRIED_VISITS: usize = 2048;
/// A group stays for this long after its last read, and so does each of its indexes and changes.
const LIFETIME: Duration = Duration::from_secs(20 * 60);
/// In a large cache it is this. Groups that are read only once would otherwise come to outweigh those that are in use.
const LIFETIME_IF_LARGE: Duration = Duration::from_secs(5 * 60);
/// The reads of a group within this long of its first are taken for one visit.
const ONE_VISIT: Duration = Duration::from_secs(5);
/// This is the lifetime while memory is short, that of a group without rows, and in a large cache that of a group which has
/// had only one visit.
pub(crate) const SHORT_LIFETIME: Duration = Duration::from_secs(90);

pub(crate) struct Sweep {
    lifetime: Duration,
    swept_at: Instant,
    /// How far the log had come at some times, about one for each second of a lifetime.
    frontiers: VecDeque<(Instant, Position)>,
}

impl Sweep {
    pub fn new(retention: Duration) -> Sweep {
        Sweep { lifetime: LIFETIME.min(retention / 2), swept_at: Instant::now(), frontiers: VecDeque::new() }
    }

    pub fn run_if_due(&mut self, groups: &Groups) {
        let now = Instant::now();
        if now - self.swept_at < TICK {
            return;
        }
        let share = (now - std::mem::replace(&mut self.swept_at, now)).div_duration_f64(ROUND).min(1.0);
        let mut excess = [Demand::Occasional, Demand::Constant].map(|it| groups.memory.to_evict(it));
        let mut register = groups.register.lock();
        self.note(now, register.frontier);
        let least = if excess == [0, 0] { 0 } else { HURRIED_VISITS.min(register.to_sweep.len()) };
        let count = least.max((register.to_sweep.len() as f64 * share).ceil() as usize);
        let mut visited = Vec::from_iter(register.to_sweep.drain(..count));
        drop(register);
        if least > 0 {
            visited.sort_by_cached_key(|cached| cached.state.lock().read_at);
        }
        let mut place = 0;
        visited.retain(|cached| {
            // Only the half that were read longest ago may be evicted, since other groups may be older than the rest.
            if place == count.div_ceil(2) {
                excess = [0, 0];
            }
            place += 1;
            let stays = self.visit(groups, cached, now, &mut excess);
            if !stays {
                groups.remove(cached);
            }
            stays
        });
        groups.register.lock().to_sweep.extend(visited);
        metrics::gauge!("sharedview_cached_group_bytes").set(groups.memory.bytes() as f64);
    }

    fn note(&mut self, now: Instant, frontier: Position) {
        // Positions begin again with an epoch.
        self.frontiers.retain(|(at, position)| *position <= frontier && now - *at < 2 * self.lifetime);
        if self.frontiers.back().is_none_or(|(at, _)| now - *at >= self.lifetime / 1024) {
            self.frontiers.push_back((now, frontier));
        }
    }

    /// Returns whether the group stays. `excess` is what is left to evict, by [`Demand`].
    fn visit(&self, groups: &Groups, cached: &Arc<Cached>, now: Instant, excess: &mut [usize; 2]) -> bool {
        let (memory, state) = (&groups.memory, &mut *cached.state.lock());
        let long = if memory.is_large() { LIFETIME_IF_LARGE } else { LIFETIME };
        let lifetime = |is_short: bool| self.lifetime.min(if is_short { SHORT_LIFETIME } else { long });
        let (is_crowded, earliest_read) = (memory.is_crowded(state.demand), state.earliest_read.take());
        let has_no_rows = state.phase == Phase::Followed && state.rows.is_none();
        let is_filled = state.fill.has_ended();
        let is_one_off = memory.is_large() && state.read_at - cached.added < ONE_VISIT;
        let is_idle = is_filled && now - state.read_at > lifetime(is_crowded || has_no_rows || is_one_off);
        let excess = &mut excess[state.demand as usize..];
        let is_evicted = excess.iter().any(|bytes| *bytes > 0);
        if is_idle || is_evicted || state.phase == Phase::Gone || cached.arranged.has_ended() {
            let before = memory.bytes();
            state.clear(Phase::Gone);
            let freed = state.bytes() + before.saturating_sub(memory.bytes());
            excess.iter_mut().for_each(|bytes| *bytes = bytes.saturating_sub(freed));
            return false;
        }
        let history = lifetime(is_crowded || memory.has_much_history());
        let old = self.frontiers.partition_point(|(at, _)| now - *at > history);
        if is_filled && let Some((_, horizon)) = old.checked_sub(1).map(|last| self.frontiers[last]) {
            state.trim(earliest_read.map_or(horizon, |earliest| earliest.min(horizon)));
        }
        state.rows.iter_mut().for_each(|rows| rows.forget_indexes(now, lifetime(is_crowded)));
        state.reweigh();
        true
    }
}
