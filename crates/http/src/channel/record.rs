//! The shapes of one channel, as the side with the socket knows them, and its call to a worker.
//!
//! A client's frame changes the record at once, and a worker's notes change it as their write goes to the client. So the
//! record and the last mark are always what the client would send in `open`, and an edge can have any worker go on from
//! them.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use sv_model::{Position, ShapeName, planted};
use sv_serve::{Handle, KeptShape, Refusal, ShapeId, WITHDRAWN};
use tokio::time::Instant;

use super::encoding::{encode, heartbeat};
use super::frames::NodeFrame;
use crate::access::gate::Gate;
use crate::access::holder::Holder;
use crate::access::rules::Permit;
use crate::access::warrant::Warrant;
use crate::link::call::{Call, with_home};
use crate::link::conversation::{Conversation, Heard, Link};
use crate::link::messages::{Key, Mark, Note, Standing};
use crate::link::orders::{ChannelStart, Encoding, Entry, Order, Start};
use crate::stream::handle;
use crate::stream::offset::Offset;
use crate::transport::gzip::Gzip;
use crate::transport::outlet::Outlet;
use crate::transport::problem::Problem;
use crate::upstream::Upstream;

pub struct Record {
    gate: Arc<Gate>,
    upstream: Upstream,
    encoding: Encoding,
    pub heartbeat: Duration,
    shapes: Vec<Recorded>,
    /// The names of shapes that have gone or been renewed, under which the worker may still have written something.
    former_names: Vec<Arc<ShapeName>>,
    next_key: Key,
    /// Whether a shape that has yet to join may be of a scope that the standby does not keep.
    awaits_scope: bool,
    /// The client's last checkpoint on an earlier connection, and a handle of the history that its latest is in.
    cursor: Position,
    cursor_handle: Option<Handle>,
    worker: Worker,
    /// The workers' checksum leaves out the frames that are written here. This has the client's after the last of those,
    /// and what the workers' was then.
    interjected: Option<(Gzip, Gzip)>,
}

enum Worker {
    Called(Call),
    /// The mark so far, the hash that will pick the worker, and the shapes that the first call is to begin with.
    Due(Mark, u64, Vec<Entry>),
}

/// The wait for a worker, which lasts while an edge has no serve node. Give its outcome to [`Record::take_worker`].
pub type Search = BoxFuture<'static, Result<Box<Found>, Refusal>>;

pub enum Found {
    First(Call),
    Successor { next: Conversation, is_lost: bool },
}

struct Recorded {
    id: ShapeId,
    key: Key,
    /// It is `None` for a shape that the secret opened.
    permit: Option<Permit>,
    /// The URL of a named shape, which is authorised anew with each token.
    named_url: Option<Box<str>>,
    /// Only an edge keeps it.
    resumption: Option<Box<Resumption>>,
}

/// What it takes to ask another node for a shape.
struct Resumption {
    warrant: Warrant<KeptShape>,
    start: Start,
    /// The key of what a standby keeps for it. That is set once it has joined, since nobody pays for what a standby reads.
    kept_as: Option<Key>,
    /// The frame with which it is about to end.
    ending: Option<Box<[u8]>>,
}

impl Resumption {
    fn name(&self) -> &Option<Arc<ShapeName>> {
        &self.warrant.shape.text().name
    }
}

/// Two scopes that had the same would only cost one of them its standby.
fn key_of_scope(scope: &KeptShape) -> Key {
    Key::from_le_bytes(*scope.name().first_chunk().expect("it is longer"))
}

impl Record {
    pub fn new(
        (gate, upstream): (Arc<Gate>, Upstream),
        heartbeat: Duration,
        (encoding, is_gzipped): (Encoding, bool),
    ) -> Record {
        let mark = Mark { gzip: is_gzipped.then(Gzip::default), ..Mark::default() };
        let (shapes, next_key, cursor, cursor_handle, interjected) = Default::default();
        let worker = Worker::Due(mark, 0, Vec::new());
        Record {
            gate,
            upstream,
            encoding,
            heartbeat,
            shapes,
            former_names: Vec::new(),
            next_key,
            awaits_scope: false,
            cursor,
            cursor_handle,
            worker,
            interjected,
        }
    }

    pub fn len(&self) -> usize {
        self.shapes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.shapes.is_empty()
    }

    pub fn has(&self, id: ShapeId) -> bool {
        self.shapes.iter().any(|it| it.id == id)
    }

    pub fn named_shapes(&self) -> Vec<ShapeId> {
        self.shapes.iter().filter(|it| it.named_url.is_some()).map(|it| it.id).collect()
    }

    pub fn set_cursor(&mut self, position: Option<&str>, handle: Option<&str>) {
        let cursor =
            position.and_then(|it| it.parse().ok()).map(Position).zip(handle.and_then(handle::parse));
        (self.cursor, self.cursor_handle) =
            (cursor.map(|it| it.0).unwrap_or_default(), cursor.map(|it| it.1));
    }

    fn call(&self) -> Option<&Call> {
        if let Worker::Called(call) = &self.worker { Some(call) } else { None }
    }

    pub fn has_worker(&self) -> bool {
        self.call().is_some()
    }

    fn send(&self, order: Order) {
        if let Some(call) = self.call() {
            call.send(order);
        }
    }

    /// The shapes for which a standby keeps something, each with the key of that. Most share their scope's.
    fn kept(&self) -> impl Iterator<Item = (Key, &Resumption)> {
        self.shapes.iter().flat_map(|it| it.resumption.as_deref()).filter_map(|it| Some((it.kept_as?, it)))
    }

    fn mirror(&self, (key, resumption): (Key, &Resumption)) {
        let Some(standby) = self.call().and_then(Call::standby) else { return };
        let shape = &resumption.warrant.shape;
        let scope = shape.scope().filter(|scope| key == key_of_scope(scope));
        standby.send(Order::Keep(key, scope.unwrap_or_else(|| shape.clone())));
    }

    pub fn add(
        &mut self,
        id: ShapeId,
        url: Option<&str>,
        (warrant, permit): (Warrant, Option<Permit>),
        start: Start,
    ) {
        let key = self.next_key;
        self.next_key = key.wrapping_add(1);
        // The first shape picks the worker.
        if let Worker::Due(_, placement, entries) = &mut self.worker
            && entries.is_empty()
        {
            *placement = warrant.placement();
        }
        let warrant = warrant.keep();
        let resumption = self.upstream.edge().map(|_| {
            Box::new(Resumption {
                warrant: warrant.clone(),
                start: start.clone(),
                kept_as: None,
                ending: None,
            })
        });
        if resumption.is_some() && !self.awaits_scope {
            let scope =
                self.has_worker().then(|| warrant.shape.scope()).flatten().map(|it| key_of_scope(&it));
            let is_kept = self.kept().any(|(kept, _)| Some(kept) == scope);
            self.awaits_scope = !is_kept;
        }
        let named_url = url.filter(|_| permit.is_some()).map(Box::from);
        // Most channels have a few shapes, and stay idle for hours.
        self.shapes.reserve_exact(1);
        self.shapes.push(Recorded { id, key, permit, named_url, resumption });
        let entry = Entry { id, key, warrant, start };
        match &mut self.worker {
            Worker::Called(call) => call.send(Order::Add(Box::new(entry))),
            Worker::Due(.., entries) => entries.push(entry),
        }
    }

    pub fn remove(&mut self, id: ShapeId) {
        if let Some(key) = self.shapes.iter().find(|it| it.id == id).map(|it| it.key) {
            self.send(Order::Remove(id));
            self.forget(key);
        }
    }

    fn forget(&mut self, key: Key) {
        let gone = self.shapes.extract_if(.., |it| it.key == key).find_map(|it| it.resumption);
        let (name, kept_as) = gone.map(|it| (it.name().clone(), it.kept_as)).unwrap_or_default();
        self.remember(name);
        if let Some(kept_as) = kept_as.filter(|kept_as| self.kept().all(|(other, _)| other != *kept_as)) {
            self.call().and_then(Call::standby).inspect(|standby| standby.send(Order::Forget(kept_as)));
            self.awaits_scope = self.kept().count() < self.shapes.len();
        }
    }

    fn remember(&mut self, name: Option<Arc<ShapeName>>) {
        let mut present = self.shapes.iter().filter_map(|it| it.resumption.as_ref()?.name().as_ref());
        let name = name.filter(|name| !self.former_names.contains(name) && present.all(|it| it != name));
        self.former_names.extend(name);
    }

    /// Begins a shape's renewal, and returns the URL that it is to be authorised by. The old permit goes first, so that a
    /// user who is at the limit on requests can still renew. A shape whose token has expired may have had a lapse of
    /// access, and is not renewed.
    pub fn give_up_permit(&mut self, id: ShapeId) -> Option<Option<Box<str>>> {
        let shape = self.shapes.iter_mut().find(|it| it.id == id)?;
        shape.permit.take_if(|permit| permit.expiry > Instant::now()).map(|_| shape.named_url.clone())
    }

    pub fn renew(&mut self, id: ShapeId, (warrant, permit): (Warrant, Option<Permit>)) {
        let warrant = warrant.keep();
        let Some(shape) = self.shapes.iter_mut().find(|it| it.id == id) else { return };
        shape.permit = permit;
        if let Some(resumption) = &mut shape.resumption {
            let former = resumption.name().clone();
            let Warrant { shape, holder, .. } = std::mem::replace(&mut resumption.warrant, warrant.clone());
            // Its worker orders a refetch, and so must the next. A shape with no rows yet has no handle to give that away,
            // so it gets an offset that is always refused.
            if shape != warrant.shape || !Holder::are_alike(holder, warrant.holder) {
                resumption.start.offset = Offset::Through(Position::default());
            }
            self.remember(former);
        }
        self.send(Order::Renew(id, Box::new(warrant)));
    }

    /// The worker sends the frame, since none of that shape may follow it.
    pub fn end(&mut self, id: ShapeId, problem: Problem) {
        let frame = Bytes::from(NodeFrame::ended_text(id, problem));
        let resumptions = self.shapes.iter_mut().filter(|it| it.id == id).flat_map(|it| &mut it.resumption);
        resumptions.for_each(|it| it.ending = Some(frame[..].into()));
        self.send(Order::End(id, frame));
    }

    /// Returns whether there were any. The worker must then be left, since it may have sent more of them.
    pub fn end_withdrawn_shapes(&mut self) -> bool {
        let Worker::Called(call) = &self.worker else { return false };
        let mut has_any = self.former_names.iter().any(|name| call.has_withdrawn(&Some(name.clone())));
        for Recorded { id, resumption, .. } in &mut self.shapes {
            if let Some(it) = resumption.as_mut().filter(|it| call.has_withdrawn(it.name())) {
                it.ending.get_or_insert_with(|| NodeFrame::ended_text(*id, WITHDRAWN.into()).into());
                has_any = true;
            }
        }
        has_any
    }

    /// If only they keep the channel from going on with another worker, it ends the shapes that have yet to join. The client
    /// then discards what it has of them, and adds them again. The worker must be left at once.
    pub fn end_joining_shapes(&mut self) {
        let (mark, Worker::Called(call)) = (self.mark(), &self.worker) else { return };
        if mark.standing != Standing::Joining {
            return;
        }
        for Recorded { id, resumption, .. } in &mut self.shapes {
            if let Some(it) = resumption.as_mut().filter(|it| !it.start.is_member) {
                let problem = Problem::Unavailable("the shape has been lost with its serve node");
                it.ending.get_or_insert_with(|| NodeFrame::ended_text(*id, problem).into());
            }
        }
        call.set_mark(mark.with(Standing::Resumable, mark.gzip));
    }

    /// Call it whenever the wait for [`Record::next`] is over, and before anything else.
    pub fn take_deferred_notes(&mut self) {
        self.take_notes(self.call().map(Call::take_notes).unwrap_or_default());
    }

    pub fn take_notes(&mut self, notes: Vec<Note>) {
        let has_any = !notes.is_empty();
        for Note { key, handle, is_derived } in notes {
            if handle.is_none() {
                self.forget(key);
                continue;
            }
            self.cursor_handle = handle;
            let shape = self.shapes.iter_mut().find(|it| it.key == key);
            if let Some(Resumption { warrant, start, kept_as, .. }) =
                shape.and_then(|it| it.resumption.as_deref_mut())
            {
                (start.handle, start.is_member, start.refetches_window) = (handle, true, false);
                if kept_as.is_none() {
                    let scope = is_derived.then(|| warrant.shape.scope()).flatten();
                    let key = *kept_as.insert(scope.as_ref().map_or(key, key_of_scope));
                    let mut alike = self.kept().filter(|(other, _)| *other == key);
                    if let (Some(only), None) = (alike.next(), alike.next()) {
                        self.mirror(only);
                    }
                }
            }
        }
        if has_any && let Worker::Called(call) = &mut self.worker {
            let mut all = self.shapes.iter().flat_map(|it| &it.resumption);
            if call.may_be_fatal() && all.all(|it| it.start.is_member) {
                call.note_served();
            }
        }
        if has_any && self.awaits_scope {
            self.awaits_scope = self.kept().count() < self.shapes.len();
        }
    }

    pub fn mark(&self) -> Mark {
        match &self.worker {
            Worker::Called(call) => call.mark(),
            Worker::Due(mark, ..) => *mark,
        }
    }

    /// [`Call::next`].
    pub async fn next(&self, outlet: Option<&Outlet>) -> Heard {
        let Some(call) = self.call() else { return pending().await };
        if !self.awaits_scope {
            call.defer_notes();
        }
        call.next(outlet).await
    }

    /// It is `None` if the channel has a worker.
    pub fn find_worker(&self) -> Option<Search> {
        let Worker::Due(_, placement, entries) = &self.worker else { return None };
        let (upstream, mut placement) = (self.upstream.clone(), *placement);
        let first = entries.first().filter(|it| it.warrant.bearer.is_some());
        let shape = first.map(|it| it.warrant.shape.clone());
        Some(Box::pin(async move {
            if let Some((edge, shape)) = upstream.edge().zip(shape) {
                placement = with_home(edge, placement, shape).await.unwrap_or(placement);
            }
            Ok(Box::new(Found::First(Call::place(&upstream, placement).await?)))
        }))
    }

    /// [`Call::may_be_fatal`].
    pub fn may_be_fatal(&self) -> bool {
        self.call().is_some_and(Call::may_be_fatal)
    }

    /// Looks for another worker to go on from the mark, which must be resumable. Do not call [`Record::next`] meanwhile.
    pub fn find_successor(&mut self, is_lost: bool) -> Option<Search> {
        let Worker::Called(call) = &mut self.worker else { return None };
        let next = call.find_successor();
        Some(Box::pin(async move { Ok(Box::new(Found::Successor { next: next.await?, is_lost })) }))
    }

    /// Returns what the client must be sent before anything of that worker's.
    pub fn take_worker(&mut self, found: Found) -> Bytes {
        let is_idle = self.kept().count() == self.shapes.len();
        match (found, &mut self.worker) {
            (Found::First(call), Worker::Due(mark, _, entries)) => {
                let entries = std::mem::take(entries);
                call.set_mark(*mark);
                self.worker = Worker::Called(call);
                self.open(entries);
                Bytes::new()
            }
            (Found::Successor { next, is_lost }, Worker::Called(call)) => {
                call.go_on_with(next);
                if !is_lost {
                    return self.reopen();
                }
                call.offer(self.shapes.len(), is_idle);
                self.stay();
                self.take_endings()
            }
            _ => unreachable!("a channel has one search at a time"),
        }
    }

    /// Call it before adding or renewing a shape that was authorised some time ago. It may have been withdrawn since.
    pub fn review(&self) {
        self.call().into_iter().for_each(Call::review);
    }

    fn open(&self, entries: Vec<Entry>) {
        let (mark, consent) = (self.mark(), self.gate.consent());
        let Record { encoding, heartbeat, cursor, cursor_handle, .. } = *self;
        let cursor = if mark.position == Position::default() { cursor } else { mark.position };
        let start = ChannelStart { entries, encoding, mark, cursor, cursor_handle, heartbeat, consent };
        self.send(Order::Open(Box::new(start)));
        self.stay();
    }

    fn stay(&self) {
        let Some(call) = self.call() else { return };
        call.stay();
        call.set_patience(
            self.gate.config.channel_heartbeat * 11 / 10,
            heartbeat(self.encoding, self.mark().gzip),
        );
    }

    pub fn stand_by_on(&mut self, link: Option<Arc<Link>>) {
        let Worker::Called(call) = &mut self.worker else { return };
        call.stand_by_on(link, self.shapes.len());
        let mut keys = BTreeSet::new();
        self.kept().filter(|(key, _)| keys.insert(*key)).for_each(|kept| self.mirror(kept));
    }

    /// Has a successor go on, once it has room. Returns what the client must be sent first.
    pub fn take_up_offer(&mut self) -> Bytes {
        let Worker::Called(call) = &mut self.worker else { return Bytes::new() };
        if call.take_offer() { self.reopen() } else { Bytes::new() }
    }

    /// Removes the shapes that were about to end, and returns their last frames. The worker must have been left.
    fn take_endings(&mut self) -> Bytes {
        let ending = |it: &Recorded| Some((it.key, it.resumption.as_ref()?.ending.as_ref()?.to_vec()));
        let endings = Vec::from_iter(self.shapes.iter().filter_map(ending));
        endings.iter().for_each(|(key, _)| self.forget(*key));
        self.former_names = Vec::new();
        self.encode(&Vec::from_iter(endings.into_iter().map(|it| NodeFrame::Text(it.1)))).unwrap_or_default()
    }

    fn reopen(&mut self) -> Bytes {
        let (bytes, mark) = (self.take_endings(), self.mark());
        let entry = |Recorded { id, key, resumption, .. }: &Recorded| {
            let resumption = resumption.as_ref()?;
            let mut start = resumption.start.clone();
            if start.is_member && mark.position != Position::default() && !planted!("handover-from-the-start")
            {
                (start.offset, start.witness) = (Offset::Through(mark.position), mark.witness);
            }
            Some(Entry { id: *id, key: *key, warrant: resumption.warrant.clone(), start })
        };
        self.open(self.shapes.iter().filter_map(entry).collect());
        bytes
    }

    /// Encodes frames that are not the worker's, unless the client is in the middle of one that is.
    pub fn encode(&mut self, frames: &[NodeFrame]) -> Option<Bytes> {
        let mark = Some(self.mark()).filter(|it| it.standing != Standing::Torn && !frames.is_empty())?;
        let mut gzip = self.gzip();
        let bytes = encode(frames, self.encoding, &mut gzip);
        match &mut self.worker {
            Worker::Called(_) => self.interjected = gzip.zip(mark.gzip),
            Worker::Due(mark, ..) => mark.gzip = gzip,
        }
        Some(bytes)
    }

    /// The state of the response's compression, as the client has it.
    pub fn gzip(&self) -> Option<Gzip> {
        let workers = self.mark().gzip?;
        Some(self.interjected.map_or(workers, |(clients, then)| clients.following(then, workers)))
    }
}
