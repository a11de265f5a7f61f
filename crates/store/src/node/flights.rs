//! One flight for each group, however many ask for it. Groups that wait for a turn travel together.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::{ArrangementId, Group};
use sv_ports::{Outage, StoreError, watch};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::session::Lane;

const MAX_GROUPS_PER_FLIGHT: usize = 65_536;
/// Beyond this many groups in the air, readers are told to come back.
const MAX_GROUPS: usize = 1_000_000;
/// Finding that a group is too large costs the source a long read, so it is remembered for a while.
const REFUSAL_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Flights {
    board: Mutex<Board>,
    queued: [Notify; Lane::ALL.len()],
}

#[derive(Default)]
struct Board {
    flights: BTreeMap<Group, Arc<Flight>>,
    queues: [VecDeque<Arc<Flight>>; Lane::ALL.len()],
    refused: BTreeMap<Group, (Instant, StoreError)>,
}

pub struct Flight {
    pub lane: Lane,
    pub arrangement: ArrangementId,
    state: Mutex<FlightState>,
    outcome: watch::Sender<Option<Result<(), StoreError>>>,
}

#[derive(Default)]
struct FlightState {
    groups: Vec<Group>,
    /// Whether the groups of other readers may be added.
    open: bool,
    departed: bool,
    /// Those of them that it means to read from the source, ascending.
    claimed: Vec<Group>,
}

impl Flight {
    /// Peers that want these groups will wait for this flight. A copy never goes to the source.
    pub fn claim(&self, groups: Vec<Group>) {
        if self.lane != Lane::Copy {
            self.state.lock().claimed = groups;
        }
    }

    /// `own` is how many of its groups the caller wants.
    async fn wait(&self, own: usize) -> Result<(), StoreError> {
        match self.outcome.until(Option::clone).await {
            // The objection may be to another reader's key. This reader is to try again alone.
            Err(StoreError::Invalid(_)) if own < self.state.lock().groups.len() => Ok(()),
            outcome => outcome,
        }
    }
}

impl Flights {
    /// Waits for the flights of the groups, after which they are worth looking for again. The flights do not
    /// depend on the caller. With `alone`, those that it starts carry nobody else's groups.
    pub async fn fill(
        &self,
        groups: Vec<Group>,
        lane: impl Fn(&Group) -> Lane,
        alone: bool,
    ) -> Result<(), StoreError> {
        for (flight, own) in self.book(groups, lane, alone)? {
            flight.wait(own).await?;
        }
        Ok(())
    }

    /// Returns each flight with how many of the groups are on it.
    pub fn book(
        &self,
        groups: Vec<Group>,
        lane: impl Fn(&Group) -> Lane,
        alone: bool,
    ) -> Result<Vec<(Arc<Flight>, usize)>, StoreError> {
        let mut board = self.board.lock();
        board.refused.retain(|_, (at, _)| at.elapsed() < REFUSAL_MEMORY);
        if let Some((_, refusal)) = groups.iter().find_map(|group| board.refused.get(group)) {
            return Err(refusal.clone());
        }
        if board.flights.len() > MAX_GROUPS {
            return Err(Outage::Overloaded.into());
        }
        let mut booked: Vec<(Arc<Flight>, usize)> = Vec::new();
        let mut own = None;
        for group in groups {
            let lane = lane(&group);
            // A group that is still waiting for a slower lane changes to this one, and none waits for a copy.
            let will_do = |flight: &&Arc<Flight>| {
                flight.lane <= lane || flight.lane != Lane::Copy && flight.state.lock().departed
            };
            let flight = match board.flights.get(&group).filter(will_do) {
                Some(flight) => flight.clone(),
                None => {
                    let flight = self.seat(&mut board, group, lane, alone, own.as_ref());
                    own.insert(flight).clone()
                }
            };
            match booked.iter_mut().rfind(|(other, _)| Arc::ptr_eq(other, &flight)) {
                Some((_, count)) => *count += 1,
                None => booked.push((flight, 1)),
            }
        }
        Ok(booked)
    }

    fn seat(
        &self,
        board: &mut Board,
        group: Group,
        lane: Lane,
        alone: bool,
        own: Option<&Arc<Flight>>,
    ) -> Arc<Flight> {
        let queue = &mut board.queues[lane as usize];
        let has_room = |flight: &&Arc<Flight>| {
            let state = flight.state.lock();
            let welcome = state.open && !alone || own.is_some_and(|own| Arc::ptr_eq(own, flight));
            welcome && flight.arrangement == group.arrangement && state.groups.len() < MAX_GROUPS_PER_FLIGHT
        };
        let flight = queue.iter().rev().find(has_room).cloned().unwrap_or_else(|| {
            let state = Mutex::new(FlightState { open: !alone, ..FlightState::default() });
            let outcome = watch::Sender::new(None);
            let flight = Arc::new(Flight { lane, arrangement: group.arrangement, state, outcome });
            queue.push_back(flight.clone());
            self.queued[lane as usize].notify_one();
            flight
        });
        flight.state.lock().groups.push(group.clone());
        board.flights.insert(group, flight.clone());
        flight
    }

    /// The lane's next flight, and its groups in order.
    pub async fn depart(&self, lane: Lane) -> (Arc<Flight>, Vec<Group>) {
        loop {
            if let Some(departure) = self.try_depart(lane) {
                return departure;
            }
            self.queued[lane as usize].notified().await;
        }
    }

    fn try_depart(&self, lane: Lane) -> Option<(Arc<Flight>, Vec<Group>)> {
        let mut board = self.board.lock();
        let flight = board.queues[lane as usize].pop_front()?;
        let mut state = flight.state.lock();
        state.departed = true;
        state.groups.retain(|group| board.flights.get(group).is_some_and(|seat| Arc::ptr_eq(seat, &flight)));
        state.groups.sort_unstable();
        state.groups.dedup();
        Some((flight.clone(), state.groups.clone()))
    }

    pub fn land(&self, flight: &Arc<Flight>, outcome: Result<(), StoreError>) {
        let mut board = self.board.lock();
        for group in &flight.state.lock().groups {
            if board.flights.get(group).is_some_and(|seat| Arc::ptr_eq(seat, flight)) {
                board.flights.remove(group);
            }
        }
        flight.outcome.send_replace(Some(outcome));
    }

    pub fn refuse(&self, refusals: impl Iterator<Item = (Group, StoreError)>) {
        self.board.lock().refused.extend(refusals.map(|(group, why)| (group, (Instant::now(), why))));
    }

    pub fn is_refused(&self, group: &Group) -> bool {
        self.board.lock().refused.contains_key(group)
    }

    pub fn is_claimed(&self, group: &Group) -> bool {
        self.board
            .lock()
            .flights
            .get(group)
            .is_some_and(|flight| flight.state.lock().claimed.binary_search(group).is_ok())
    }
}
