//! A client, which sends each request to any node and checks all that it is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use rand::prelude::*;
use sv_model::{CommitTime, Epoch, Incarnation, Position, Row, Witness, Xid};
use sv_query::Shape;
use sv_serve::{Event, Handle, Operation, Refusal, Rejection, Relation};
use tokio::time::sleep;

use crate::database::Timeline;
use crate::front::{Offset, Refetched, Response, Responses, answer};
use crate::process::call;
use crate::query::{Query, Rows, Seen};
use crate::totals;
use crate::transcripts::Transcripts;
use crate::world::{Place, World};

pub const PATIENCE: Duration = Duration::from_secs(3);
const ORIGINS: usize = 2;

/// The state that the run shares with its clients.
#[derive(Default)]
pub struct Audience {
    pub balancer: Vec<Place>,
    /// The serve nodes. A request that is answered without encoding goes to one of them, even if there are edges.
    pub serve_nodes: Vec<Place>,
    /// Once this is set, clients no longer pause or return to old offsets.
    pub attentive: bool,
    /// How many times something has happened that may end an epoch.
    pub breaks: usize,
    /// History up to this position may be gone from every copy, which excuses a refetch.
    pub forgotten: Position,
    ended_epochs: BTreeSet<(u32, u64)>,
    transcripts: Transcripts,
    /// Where each client's latest first sync ended, and then its first response with changes. The run ends by catching up
    /// from both at once, so that a cohort has clients of one subscription at different offsets.
    pub origins: BTreeMap<usize, Vec<(Offset, Rows)>>,
    /// The clients that have yet to finish that, each with the index of its origin.
    pub repeating: BTreeSet<(usize, usize)>,
    /// Where each client is, once its first sync is over.
    pub places: Vec<Option<(Epoch, Position, Incarnation, Rows)>>,
}

/// What the clients of a run share if they do not report their places.
pub struct Readers {
    pub balancer: Vec<Place>,
    /// When one of them last had a response.
    pub last_served: Mutex<Duration>,
}

/// A change as a client sees it, however it came.
#[derive(Debug)]
pub struct Change {
    pub position: Position,
    pub xid: Xid,
    pub operation: Operation,
    pub before: Option<(i64, Seen)>,
    pub after: Option<(i64, Seen)>,
}

impl Change {
    pub fn of(
        Event { operation, candidate, relation, .. }: &Event,
        read: impl Fn(&Row) -> (i64, Seen),
    ) -> Change {
        counter!("simulation_related_events").increment((relation.0 > 0).into());
        let read = |row: &Option<Row>, unless| row.as_ref().filter(|_| *operation != unless).map(&read);
        let (before, after) =
            (read(&candidate.before, Operation::Insert), read(&candidate.after, Operation::Delete));
        Change { position: candidate.position, xid: candidate.xid, operation: *operation, before, after }
    }

    /// Returns the row's id.
    pub fn apply(&self, rows: &mut Rows) -> Result<i64, String> {
        let Change { before, after, .. } = *self;
        let Some((id, _)) = after.or(before).filter(|_| before != after) else {
            return Err(format!("Invented: {self:?} changes nothing"));
        };
        let held = rows.remove_entry(&id);
        rows.extend(after);
        if held == before { Ok(id) } else { Err(format!("WrongOldValue: {self:?} while it has {held:?}")) }
    }
}

pub struct Client {
    pub world: Arc<World>,
    pub audience: Arc<Mutex<Audience>>,
    pub number: usize,
    pub query: Arc<Query>,
    pub shape: Arc<Shape>,
    pub random: StdRng,
    pub offset: Option<Offset>,
    pub refetched: Refetched,
    pub rows: Rows,
    /// The events of the latest response that stand for all that a large transaction did to a narrowed aggregate.
    pub sums: Vec<Event>,
}

impl Client {
    pub async fn run(mut self) {
        let mut saved = None;
        loop {
            let responses = *[1, 1, 3, 12].choose(&mut self.random).expect("there are four");
            if let Err(violation) = self.request(responses).await {
                return self.complain(violation);
            }
            if self.audience.lock().attentive {
                continue;
            }
            if self.query.has_two_keys() && *self.world.revisions_left.lock() > 0 {
                self.prolong_first_syncs().await;
            }
            match self.random.random_range(0..40) {
                0..2 => sleep(Duration::from_millis(1 << self.random.random_range(6..13))).await,
                2..4 => saved = Some((self.offset.clone(), self.rows.clone())),
                // The client goes back to an offset that it saved, as an application does after a restart.
                4 => (self.offset, self.rows) = saved.take().unwrap_or((self.offset, self.rows)),
                _ => {}
            }
            self.report();
        }
    }

    /// First syncs would otherwise be too few and too short for a revision of the access paths to fall inside one.
    async fn prolong_first_syncs(&mut self) {
        let is_paging = self.offset.as_ref().is_some_and(|offset| offset.after.is_some());
        if is_paging {
            sleep(Duration::from_secs(2)).await;
        } else if self.random.random_ratio(1, 2) {
            (self.offset, self.rows) = Default::default();
        }
    }

    /// Catches up on a stretch that was delivered before, most of it live, so that the two can be compared.
    pub async fn repeat(mut self, origin: usize, through: Position) {
        while self.offset.as_ref().is_some_and(|offset| offset.position < through) {
            if let Err(violation) = self.request(1).await {
                return self.complain(violation);
            }
        }
        self.audience.lock().repeating.remove(&(self.number, origin));
    }

    pub fn complain(&self, violation: String) {
        let (number, shape, offset) = (self.number, &self.shape, &self.offset);
        self.world.violate(format!("{violation}; client {number} of {shape:?} at {offset:?}"));
    }

    /// Asks some node for so many responses.
    pub fn ask(&mut self, count: usize) -> (Place, Responses<Rejection>) {
        let place = *self.audience.lock().serve_nodes.choose(&mut self.random).expect("some node serves");
        let process = self.world.process(place).expect("it has been booted");
        // In half of the seeds it brings no witness, which would hide that the nodes have missed a restore.
        let bring =
            |it: Offset| Offset { witness: it.witness.filter(|_| self.world.has_unseen_restores), ..it };
        let (shape, offset, there) = (self.shape.clone(), self.offset.clone().map(bring), process.clone());
        let refetched = self.refetched;
        let work = stream::once(async move {
            match there.roles().and_then(|roles| Some(crate::node::worker_for(roles.serve.as_ref()?, &shape)))
            {
                Some(serve) => answer(serve, shape, offset, refetched, count),
                None => stream::iter([Err(Refusal::Unavailable("starting").into())]).boxed(),
            }
        });
        let responses = call(&self.world, (Place::Clients, process), PATIENCE, work.flatten());
        let lost = |_| Refusal::Unavailable("the connection was lost").into();
        (place, responses.map_err(lost).and_then(std::future::ready).boxed())
    }

    pub async fn request(&mut self, count: usize) -> Result<(), String> {
        let (place, mut responses) = self.ask(count);
        while let Some(response) = responses.next().await {
            match response {
                Ok(response) => self.take(response)?,
                Err(Rejection { refusal, next_handle }) => {
                    self.world
                        .trace(format_args!("client {} is refused by {place:?}: {refusal}", self.number));
                    self.refused(refusal, next_handle)?;
                    sleep(Duration::from_millis(self.random.random_range(50..500))).await;
                    break;
                }
            }
            self.report();
        }
        Ok(())
    }

    pub fn report(&self) {
        let whole = self.offset.as_ref().filter(|offset| offset.after.is_none());
        self.audience.lock().places[self.number] = whole.map(|offset| {
            (offset.handle.identity.epoch, offset.position, offset.handle.incarnation, self.rows.clone())
        });
    }

    fn take(&mut self, (handle, response): (Handle, Response)) -> Result<(), String> {
        match response {
            Response::Rows(position, witness, page) => {
                self.check_handle(handle)?;
                self.world.trace(format_args!(
                    "client {} gets {} rows at {position}",
                    self.number,
                    page.rows.len()
                ));
                for (id, row) in page.rows.iter().map(|row| self.query.read_synced(row)) {
                    if self.rows.insert(id, row).is_some() {
                        return Err(format!("Duplicate: row {id} came twice in a first sync"));
                    }
                }
                let ids = page.rows.iter().map(|row| self.query.read_synced(row).0).collect();
                let after = self.offset.as_ref().and_then(|offset| offset.after.clone());
                self.audience.lock().transcripts.page(handle, (position, witness), after, ids)?;
                let whole = page.more.is_none();
                let offset = Offset { handle, position, witness, after: page.more };
                self.offset = Some(offset.clone());
                if !whole {
                    return Ok(());
                }
                self.audience.lock().origins.insert(self.number, vec![(offset, self.rows.clone())]);
                self.advance(&[], position, witness)
            }
            Response::Changes(events, through, witness) => {
                let (sums, events): (Vec<_>, Vec<_>) =
                    events.iter().cloned().partition(|it| it.relation == Relation::TOTALS);
                self.sums = sums;
                let changes = events
                    .iter()
                    .map(|event| Change::of(event, |row| self.query.read(event.relation.0.into(), row)));
                self.take_changes([handle; 2], &Vec::from_iter(changes), through, witness)
            }
        }
    }

    fn check_handle(&self, handle: Handle) -> Result<(), String> {
        if Some(handle) == self.refetched.expired_handle {
            return Err(format!("Protocol: the expired handle {handle:?} was issued again"));
        }
        Ok(())
    }

    /// The events are in the order of `former` up to some transaction, and then in that of `handle`.
    pub fn take_changes(
        &mut self,
        [former, handle]: [Handle; 2],
        events: &[Change],
        through: Position,
        witness: Option<Witness>,
    ) -> Result<(), String> {
        self.check_handle(handle)?;
        self.world.trace(format_args!(
            "client {} gets {} events through {through}",
            self.number,
            events.len()
        ));
        self.offset.as_mut().expect("changes follow an offset").handle = handle;
        self.advance(events, through, witness)?;
        if let Some(origins) = self.audience.lock().origins.get_mut(&self.number)
            && origins.len() < ORIGINS
            && !events.is_empty()
        {
            origins.extend(self.offset.clone().map(|offset| (offset, self.rows.clone())));
        }
        self.compare([former, handle], events)
    }

    fn compare(&self, handles: [Handle; 2], events: &[Change]) -> Result<(), String> {
        let message = |it: &Change| (it.operation, it.after.or(it.before).expect("it has been applied").0);
        for transaction in events.chunk_by(|a, b| a.position == b.position) {
            let (at, messages) =
                ((transaction[0].position, transaction[0].xid), transaction.iter().map(message));
            self.audience.lock().transcripts.transaction(handles, at, messages.collect())?;
        }
        Ok(())
    }

    /// A client cannot know which timeline it is on, but all of a response must be true of one of them.
    fn advance(
        &mut self,
        events: &[Change],
        through: Position,
        witness: Option<Witness>,
    ) -> Result<(), String> {
        let from = self.offset.as_ref().expect("changes follow an offset").position;
        if through < from {
            return Err(format!("OutOfOrder: a response ends at {through}"));
        }
        let database = self.world.database.lock();
        let mut verdicts = database.histories().map(|it| self.replay(it, from, events, (through, witness)));
        let newest = verdicts.next().expect("there is always one");
        self.rows = newest.or_else(|violation| verdicts.find_map(Result::ok).ok_or(violation))?;
        counter!("simulation_sums_checked").increment(std::mem::take(&mut self.sums).len() as u64);
        let offset = self.offset.as_mut().expect("just seen");
        (offset.position, offset.witness) = (through, witness);
        counter!("simulation_events_checked").increment(events.len() as u64);
        Ok(())
    }

    /// Checks the state at `from` and after every transaction since, whether or not that had events.
    fn replay(
        &self,
        timeline: &Timeline,
        from: Position,
        events: &[Change],
        (through, witness): (Position, Option<Witness>),
    ) -> Result<Rows, String> {
        if through > timeline.head {
            return Err(format!("Invented: the log does not reach {through}"));
        }
        let last = timeline.commits[timeline.count_through(through) - 1].anchor;
        let own = CommitTime { position: last.position, micros: last.committed_at }.witness();
        match witness {
            Some(witness) if witness != own => return Err(format!("WrongWitness: {witness} at {through}")),
            None if through > self.audience.lock().forgotten => {
                return Err(format!("NoWitness: at {through}"));
            }
            _ => {}
        }
        let (mut rows, mut events) = (self.rows.clone(), events.iter().peekable());
        let mut sums = self.sums.iter().map(|it| &it.candidate).peekable();
        let commits = &timeline.commits[timeline.count_through(from) - 1..timeline.count_through(through)];
        for commit in commits {
            let (at, mut written) = (commit.anchor.position, BTreeSet::new());
            while let Some(event) = events.next_if(|event| event.position == at && at > from) {
                if event.xid != commit.anchor.xid {
                    return Err(format!("WrongTxid: {event:?}"));
                }
                if !written.insert(event.apply(&mut rows)?) {
                    return Err(format!("Duplicate: a key came twice in a transaction: {event:?}"));
                }
            }
            let expected = self.query.answer(&commit.state);
            if written.is_empty()
                && at > from
                && self.shape.grouping.is_some()
                && self.shape.narrowing.is_some()
            {
                let own = std::iter::from_fn(|| {
                    sums.next_if(|it| (it.position, it.xid) == (at, commit.anchor.xid))
                });
                let differences = Vec::from_iter(own.filter_map(|it| it.after.clone()));
                let [gone, come] = [(&rows, -1), (&*expected, 1)]
                    .map(|(rows, sign)| rows.values().map(move |row| (&row[..], sign)));
                totals::check_sum(&differences, gone.chain(come))?;
                rows = Rows::clone(&expected);
            }
            let is_replaced = self.query.is_window() && rows.len() > 1 && written.len() >= 2 * rows.len();
            counter!("simulation_windows_replaced").increment(is_replaced.into());
            if rows != *expected {
                return Err(format!("WrongState: at {at} it has {rows:?}, and not {expected:?}"));
            }
        }
        counter!("simulation_states_checked").increment(commits.len() as u64);
        sums.next().map_or(Ok(()), |sum| Err(format!("OutOfOrder: {sum:?}")))?;
        events.next().map_or(Ok(rows), |event| Err(format!("OutOfOrder: {event:?}")))
    }

    pub fn refused(&mut self, refusal: Refusal, next_handle: Option<Handle>) -> Result<(), String> {
        let reason = match refusal {
            Refusal::Unavailable(_) => return Ok(()),
            Refusal::Invalid(error) | Refusal::UnprovenOrder(error) => {
                return Err(format!("Protocol: a good request is refused for good: {error}"));
            }
            Refusal::Refetch(reason) => reason,
        };
        // A refetch needs no cause if the client has no rows yet.
        if self.offset.as_ref().is_some_and(|offset| !self.has_cause(offset, reason)) {
            return Err(format!("NeedlessRefetch: {reason}"));
        }
        counter!("simulation_refetches", "reason" => reason).increment(self.offset.is_some().into());
        let expired_handle = self.offset.as_ref().map(|offset| offset.handle);
        if next_handle.is_some() && next_handle == expired_handle {
            return Err(format!("Protocol: a refetch names the handle that it ends: {next_handle:?}"));
        }
        self.refetched = Refetched { expired_handle, next_handle };
        (self.offset, self.rows) = Default::default();
        self.report();
        Ok(())
    }

    pub fn has_cause(&self, Offset { handle, position, .. }: &Offset, reason: &str) -> bool {
        let (database, mut audience) = (self.world.database.lock(), self.audience.lock());
        if reason == "restored" {
            return database.has_undone(*position) || database.has_lost(handle.incarnation);
        }
        let since = database.histories().flat_map(|it| &it.commits[it.count_through(*position)..]);
        if since.filter_map(|commit| commit.upheaval).any(|upheaval| self.query.can_see(upheaval))
            || reason != "epoch" && *position <= audience.forgotten
        {
            return true;
        }
        // Each fault that can end an epoch excuses the end of only one.
        audience.ended_epochs.insert((handle.identity.epoch.number, handle.identity.epoch.nonce));
        reason != "retention" && audience.ended_epochs.len() <= audience.breaks + database.breaks
    }
}
