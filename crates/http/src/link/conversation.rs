//! The sockets' end of one link.
//!
//! Waking a connection's own task costs nearly as much as a write, since its memory is cold. So an idle task lends its
//! socket, and the link writes whole transactions to it in a loop. For anything else the link wakes the task.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::hint::black_box;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::vec;

use parking_lot::Mutex;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use sv_model::Position;
use sv_ports::NodeId;
use tokio::time::Instant;

use super::messages::{CREDIT_BYTES, ConversationId, Down, Head, Mark, Note, Signal, Standing, Write};
use super::orders::{Cause, Offer, Order, Up};
use crate::transport::outlet::Outlet;

pub struct Link {
    pub node: NodeId,
    send: Box<dyn Fn(Up) + Send + Sync>,
    /// A conversation's id is its key.
    slots: Mutex<SlotMap<DefaultKey, Slot>>,
    is_closed: AtomicBool,
    /// How many of its conversations are standbys.
    pub standbys: AtomicUsize,
    /// A position through which its node has very likely sent every change.
    pub delivered: AtomicU64,
}

/// All that is looked at regularly is here, since an inbox's memory is cold.
struct Slot {
    inbox: Arc<Inbox>,
    /// How long it may be silent, and since when it has been, as far as the edge has looked.
    patience: Option<Duration>,
    silent_since: Option<Instant>,
}

fn key(id: ConversationId) -> DefaultKey {
    KeyData::from_ffi(id).into()
}

/// What a conversation's task is woken for.
pub enum Heard {
    Head(Box<Head>),
    /// The task must flush its connection, even if this is empty.
    Write(Write),
    End,
    Abort,
    Home(u64),
    /// It should go on with another node. Unless this one `is_lost`, it may wait for a better moment.
    Leave {
        is_lost: bool,
    },
    /// Its worker has taken up the [offer](super::call::Call::offer).
    Ready,
    /// It should have a standby on this link, or none.
    Standby(Option<Arc<Link>>),
    /// The shapes in force may have changed. Whatever follows may be from under the new ones.
    Review,
    /// Its worker has written nothing for longer than its client has been promised.
    Silence,
}

/// The part of a conversation that its link refers to.
pub struct Inbox {
    pub link: Arc<Link>,
    /// It decides the conversation's worker, and its upper half the node.
    pub hash: u64,
    pub(super) id: ConversationId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The worker's credit bounds it.
    queue: VecDeque<Heard>,
    waker: Option<Waker>,
    outlet: Option<Outlet>,
    /// That of the last write that has left the queue.
    mark: Mark,
    /// The bytes that have left the queue, and for which the worker has yet to be given credit.
    written: u32,
    /// What to write when its worker is silent, unless that depends on what has been written before.
    heartbeat: Option<&'static [u8]>,
    /// The latest note of each shape from the writes that have passed the task by. It is `None` if every note must wake the task.
    notes: Option<Vec<Note>>,
    role: Role,
}

#[derive(Clone, Default)]
pub enum Role {
    /// A request that will soon have been answered, and so stays where it is.
    #[default]
    Brief,
    /// A live request or a channel, with its standby if it has one.
    Lasting(Option<Arc<Inbox>>),
    /// It stands by for a conversation of so many queries.
    Standby {
        of: Weak<Inbox>,
        queries: usize,
        /// The one that its worker has yet to take up.
        offer: Option<Offer>,
    },
    Ended,
}

impl Link {
    pub fn new(node: NodeId, send: impl Fn(Up) + Send + Sync + 'static) -> Arc<Link> {
        let (slots, is_closed, standbys, delivered) = Default::default();
        Arc::new(Link { node, send: Box::new(send), slots, is_closed, standbys, delivered })
    }

    pub fn attach(self: &Arc<Link>, hash: u64) -> Conversation {
        let mut slots = self.slots.lock();
        let key = slots.insert_with_key(|key| {
            let inbox = Inbox { link: self.clone(), hash, id: key.data().as_ffi(), state: Mutex::default() };
            Slot { inbox: Arc::new(inbox), patience: None, silent_since: None }
        });
        let inbox = { slots }[key].inbox.clone();
        (self.send)(Up::Attach { id: inbox.id, hash });
        if self.is_closed() {
            inbox.tell(Heard::Leave { is_lost: true });
        }
        Conversation(inbox)
    }

    pub fn inboxes(&self) -> Vec<Arc<Inbox>> {
        self.slots.lock().values().map(|slot| slot.inbox.clone()).collect()
    }

    pub fn conversations(&self) -> usize {
        self.slots.lock().len()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.inboxes().iter().for_each(|inbox| inbox.tell(Heard::Leave { is_lost: true }));
    }

    /// Takes the next so many messages, and returns how many of those it has written to sockets.
    pub fn deliver(&self, messages: &mut vec::IntoIter<(ConversationId, Down)>, most: usize) -> u64 {
        let mut slots = self.slots.lock();
        // The inboxes are cold, and reads that do not depend on each other miss the cache together.
        let inboxes = messages.as_slice().iter().take(most).filter_map(|(id, _)| slots.get(key(*id)));
        black_box(inboxes.map(|slot| Arc::strong_count(&slot.inbox)).sum::<usize>());
        let found = Vec::from_iter(messages.take(most).filter_map(|(id, down)| {
            let slot = slots.get_mut(key(id))?;
            slot.silent_since.take_if(|_| matches!(down, Down::Write(_)));
            Some((slot.inbox.clone(), down))
        }));
        drop(slots);
        found.into_iter().map(|(inbox, down)| u64::from(inbox.take(down))).sum()
    }

    /// Call it regularly, with the time of the call before.
    pub fn check_silences(&self, former_call: Instant, now: Instant) {
        let silent = |Slot { inbox, patience, silent_since }: &mut Slot| {
            let is_over = (*patience)? < now - *silent_since.get_or_insert(former_call);
            is_over.then(|| silent_since.replace(now)).map(|_| inbox.clone())
        };
        let inboxes = Vec::from_iter(self.slots.lock().values_mut().filter_map(silent));
        inboxes.iter().for_each(|inbox| inbox.break_silence());
    }
}

impl Inbox {
    fn take(&self, down: Down) -> bool {
        let mut state = self.state.lock();
        let heard = match down {
            Down::Write(Write { bytes, mark, notes })
                if mark.is_resumable()
                    && state.can_keep(&notes)
                    && let Some(outlet) = &state.outlet =>
            {
                let is_sent = outlet.write_now(&bytes);
                notes.into_iter().for_each(|note| state.keep(note));
                self.note_written(&mut state, bytes.len(), mark);
                if !is_sent {
                    state.push(Heard::Write(Write { mark, ..Write::default() }));
                }
                return true;
            }
            Down::Write(write) => Heard::Write(write),
            Down::Signal(Signal::Head(head)) => Heard::Head(head),
            Down::Signal(Signal::Home(home)) => Heard::Home(home),
            Down::Signal(Signal::End) => Heard::End,
            Down::Signal(Signal::Abort) => Heard::Abort,
            Down::Signal(Signal::Ready) if let Role::Standby { of, offer, .. } = &mut state.role => {
                let leaving = offer.take().and_then(|_| of.upgrade());
                drop(state);
                leaving.into_iter().for_each(|it| it.tell(Heard::Leave { is_lost: false }));
                return false;
            }
            Down::Signal(Signal::Ready) => Heard::Ready,
        };
        state.push(heard);
        false
    }

    /// An overloaded edge's tasks may wait for longer than their clients do, so it writes the heartbeat itself if it can.
    fn break_silence(&self) {
        let mut state = self.state.lock();
        let Some((outlet, heartbeat)) = state.outlet.as_ref().zip(state.heartbeat) else {
            drop(state);
            return self.tell(Heard::Silence);
        };
        if state.mark.standing != Standing::Torn && !outlet.write_now(heartbeat) {
            let mark = state.mark;
            state.push(Heard::Write(Write { mark, ..Write::default() }));
        }
    }

    fn note_written(&self, state: &mut State, bytes: usize, mark: Mark) {
        (state.mark, state.written) = (mark, state.written + bytes as u32);
        if state.written >= CREDIT_BYTES / 2 {
            let bytes = std::mem::take(&mut state.written);
            (self.link.send)(Up::Credit { id: self.id, bytes, is_awaited: !mark.is_resumable() });
        }
    }

    /// A blocked client's task hears nothing, so it is not told the same again.
    pub fn tell(&self, heard: Heard) {
        let mut state = self.state.lock();
        let is_told = |earlier: &Heard| match (earlier, &heard) {
            (Heard::Leave { is_lost: was_lost }, Heard::Leave { is_lost }) => was_lost >= is_lost,
            (Heard::Standby(_), Heard::Standby(_)) | (Heard::Write(_) | Heard::Silence, Heard::Silence) => {
                true
            }
            _ => false,
        };
        if !matches!(state.role, Role::Standby { .. }) && !state.queue.iter().any(is_told) {
            state.push(heard);
        }
    }

    /// Has a standby take over once its worker has room, or no longer. `stuck_at` is that of an [`Offer`].
    pub fn offer(&self, cause: Option<Cause>, stuck_at: Option<Position>) {
        let Role::Standby { queries, offer, .. } = &mut self.state.lock().role else { return };
        let new = cause.map(|cause| Offer { queries: *queries, cause, stuck_at });
        // Each would send it to the back of the queue.
        let urgency = |it: &Option<Offer>| it.map(|offer| (offer.cause, offer.stuck_at.is_some()));
        if urgency(offer) != urgency(&new) {
            *offer = new;
            (self.link.send)(Up::Order(self.id, Order::Offer(new)));
        }
    }

    /// Where the client is, once it has been sent all that [`Conversation::next`] has given.
    pub fn mark(&self) -> Mark {
        self.state.lock().mark
    }

    /// Whether it would move if it were told to. One whose client is blocked would keep a worker waiting for nothing.
    pub fn can_move(&self) -> bool {
        let state = self.state.lock();
        state.queue.is_empty() && state.mark.is_resumable()
    }

    pub fn role(&self) -> Role {
        self.state.lock().role.clone()
    }

    pub fn set_role(&self, role: Role) {
        let mut state = self.state.lock();
        let former = std::mem::replace(&mut state.role, role);
        for (role, step) in [(&former, usize::MAX), (&state.role, 1)] {
            if let Role::Standby { .. } = role {
                self.link.standbys.fetch_add(step, Relaxed);
            }
        }
    }
}

impl State {
    /// The task must hear at once of a shape that has ended, or that needs something of its own on a standby.
    fn can_keep(&self, notes: &[Note]) -> bool {
        notes.iter().all(|note| self.notes.is_some() && note.handle.is_some() && note.is_derived)
    }

    fn keep(&mut self, note: Note) {
        let notes = self.notes.get_or_insert_default();
        notes.retain(|earlier| earlier.key != note.key);
        notes.reserve_exact(1);
        notes.push(note);
    }

    fn push(&mut self, heard: Heard) {
        self.queue.push_back(heard);
        self.outlet = None;
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// It ends when this is dropped.
pub struct Conversation(pub Arc<Inbox>);

impl Conversation {
    pub fn send(&self, order: Order) {
        (self.0.link.send)(Up::Order(self.0.id, order));
    }

    /// Asks for the heartbeat to be written after so long a silence, or else for [`Heard::Silence`].
    pub fn set_patience(&self, patience: Duration, heartbeat: Option<&'static [u8]>) {
        self.0.state.lock().heartbeat = heartbeat;
        self.0.link.slots.lock()[key(self.0.id)].patience = Some(patience);
    }

    /// Goes on where another has left the client, which has been silent for as long.
    pub fn succeed(&self, other: &Conversation) {
        self.set_mark(other.0.mark());
        let silent_since = other.0.link.slots.lock()[key(other.0.id)].silent_since;
        self.0.link.slots.lock()[key(self.0.id)].silent_since = silent_since;
    }

    pub fn set_mark(&self, mark: Mark) {
        self.0.state.lock().mark = mark;
    }

    /// Lets the link write past the task even if a derived shape joins. The task must then call [`Conversation::take_notes`]
    /// whenever it has stopped waiting for [`Conversation::next`], and before it acts on what that gave.
    pub fn defer_notes(&self) {
        self.0.state.lock().notes.get_or_insert_default();
    }

    pub fn take_notes(&self) -> Vec<Note> {
        self.0.state.lock().notes.take().unwrap_or_default()
    }

    /// Whether [`Conversation::next`] has a write ready.
    pub fn has_write(&self) -> bool {
        matches!(self.0.state.lock().queue.front(), Some(Heard::Write(_)))
    }

    /// Lends the outlet, which must have been flushed, for as long as it waits. It is cancel-safe.
    pub async fn next(&self, outlet: Option<&Outlet>) -> Heard {
        struct Loan<'a>(&'a Inbox);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                self.0.state.lock().outlet = None;
            }
        }
        let _loan = Loan(&self.0);
        poll_fn(|context| self.poll(context, outlet)).await
    }

    fn poll(&self, context: &mut Context<'_>, outlet: Option<&Outlet>) -> Poll<Heard> {
        let mut state = self.0.state.lock();
        let Some(heard) = state.queue.pop_front() else {
            (state.queue, state.waker, state.outlet) =
                (VecDeque::new(), Some(context.waker().clone()), outlet.cloned());
            return Poll::Pending;
        };
        if let Heard::Write(write) = &heard {
            self.0.note_written(&mut state, write.bytes.len(), write.mark);
        }
        Poll::Ready(heard)
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        let Inbox { link, id, state, .. } = &*self.0;
        link.slots.lock().remove(key(*id));
        self.0.set_role(Role::Ended);
        state.lock().queue.clear();
        (link.send)(Up::Detach(*id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_workers_client_gets_a_heartbeat_with_no_task_woken_unless_it_is_inside_a_frame() {
    use futures::FutureExt;

    use crate::transport::outlet::Framing;

    for (standing, expected) in [(Standing::Unfinished, &b"beat"[..]), (Standing::Torn, b"")] {
        let (link, socket, second) =
            (Link::new(NodeId(0), drop), Outlet::new(Vec::new()), Duration::from_secs(1));
        let (conversation, outlet, began) = (link.attach(0), socket.lend(Framing::None), Instant::now());
        conversation.set_patience(3 * second, Some(b"beat"));
        conversation.set_mark(Mark::default().with(standing, None));
        let mut next = Box::pin(conversation.next(Some(&outlet)));
        assert!((&mut next).now_or_never().is_none());
        (0..6).for_each(|call| link.check_silences(began + call * second, began + (call + 1) * second));
        assert!(next.now_or_never().is_none() && *socket.transport() == expected);
    }
}

#[test]
fn a_derived_shape_joins_with_no_task_woken_if_that_has_deferred_its_notes() {
    use futures::FutureExt;

    use crate::transport::outlet::Framing;
    let handle = crate::stream::handle::parse(&format!("Aw{}", "A".repeat(80)));
    assert!(handle.is_some());
    for (defers, handle, is_derived) in
        [(true, handle, true), (false, handle, true), (true, None, true), (true, handle, false)]
    {
        let (link, socket) = (Link::new(NodeId(0), drop), Outlet::new(Vec::new()));
        let (conversation, outlet) = (link.attach(0), socket.lend(Framing::None));
        defers.then(|| conversation.defer_notes());
        let mut next = Box::pin(conversation.next(Some(&outlet)));
        assert!((&mut next).now_or_never().is_none());
        for key in [1, 2, 1] {
            let notes = vec![Note { key, handle, is_derived }];
            conversation.0.take(Down::Write(Write { bytes: "x".into(), mark: Mark::default(), notes }));
        }
        let keys = Vec::from_iter(conversation.take_notes().iter().map(|note| note.key));
        let found = (next.now_or_never().is_some(), socket.transport().len(), keys);
        let is_passed_by = defers && handle.is_some() && is_derived;
        assert_eq!(found, if is_passed_by { (false, 3, vec![2, 1]) } else { (true, 0, vec![]) });
    }
}
