//! What each connection may use, before and after it has authenticated.
//!
//! A connection is *anonymous* until one of its requests has shown the secret or a valid token. Only then does
//! it count towards `max_connections`. Anonymous connections share the file descriptors that are left over and
//! a fixed amount of memory, and when either runs out the oldest is closed. A real client is anonymous only for
//! its first round trips, so it is rarely the oldest, and in a rush of them the listener waits for the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::{AbortHandle, AbortRegistration};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use sv_limits::{Account, Class};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::config::Config;
use crate::transport::drain::{Drain, DrainGroups};
use crate::transport::problem::Problem;

/// An anonymous connection that is charged more than this is closed at once.
const MAX_CONNECTION_BYTES: usize = 256 << 10;
/// An anonymous connection that has sent more than this is closed politely, after its next response. A request
/// of 60 KiB still fits in what remains.
const MAX_RECEIVED_BYTES: usize = 16 << 10;
/// About what a real client is charged by the time that it authenticates, with TLS.
const NEWCOMER_BYTES: usize = 52 << 10;
/// About what a queued response takes besides its body.
const RESPONSE_BYTES: usize = 2048;
/// What a connection that has authenticated is charged to the process's account. A WebSocket takes less, and HTTP/1.1 more.
const CONNECTION_BYTES: usize = 16 << 10;

/// The limits that all of a node's connections share.
pub struct Callers {
    permits: Arc<Semaphore>,
    account: Account,
    max_anonymous_bytes: usize,
    anonymous: Mutex<Anonymous>,
    /// How many of those have yet to be given their handshake, and so take almost no memory.
    outside: AtomicUsize,
    pub drains: Mutex<DrainGroups>,
}

/// Connections are numbered as they are accepted, so the first in each collection is the oldest.
#[derive(Default)]
struct Anonymous {
    entries: BTreeMap<u64, Entry>,
    /// The connections that have been charged for memory. Closing one that has never sent a byte would free
    /// none.
    charged: BTreeSet<u64>,
    bytes: usize,
    next_id: u64,
}

struct Entry {
    accepted: Instant,
    bytes: usize,
    task: AbortHandle,
}

impl Anonymous {
    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.charged.remove(&id);
        self.bytes -= entry.bytes;
        Some(entry)
    }

    fn evict(&mut self, id: u64) {
        if let Some(entry) = self.remove(id) {
            entry.task.abort();
            metrics::counter!("sharedview_evictions_total", "reason" => "anonymous").increment(1);
        }
    }
}

impl Callers {
    pub fn new(config: &Config) -> Arc<Callers> {
        Arc::new(Callers {
            permits: Arc::new(Semaphore::new(config.max_connections)),
            account: config.account.clone(),
            max_anonymous_bytes: config.anonymous_bytes,
            anonymous: Mutex::default(),
            outside: AtomicUsize::new(0),
            drains: Mutex::default(),
        })
    }

    /// Adds an anonymous connection. Its task must run under the registration, which is how it is evicted.
    pub fn add(self: &Arc<Self>, address: IpAddr) -> (Arc<Caller>, AbortRegistration) {
        let drain = self.drains.lock().deal();
        self.add_with(address, drain)
    }

    fn add_with(self: &Arc<Self>, address: IpAddr, drain: Drain) -> (Arc<Caller>, AbortRegistration) {
        let (task, registration) = AbortHandle::new_pair();
        let mut anonymous = self.anonymous.lock();
        let id = anonymous.next_id;
        anonymous.next_id += 1;
        anonymous.entries.insert(id, Entry { accepted: Instant::now(), bytes: 0, task });
        let (permits, secret, received, must_close, routing, waker) = Default::default();
        let callers = self.clone();
        let caller =
            Caller { address, drain, secret, callers, id, permits, received, must_close, routing, waker };
        (Arc::new(caller), registration)
    }

    /// Whether the connections that have yet to authenticate, if they are real clients, will need half of their memory.
    pub fn is_crowded(&self) -> bool {
        let inside = self.anonymous.lock().entries.len().saturating_sub(self.outside.load(Relaxed));
        inside * NEWCOMER_BYTES > self.max_anonymous_bytes / 2
    }

    /// Closes the oldest anonymous connection, unless it was accepted within `grace`.
    pub fn evict_oldest(&self, grace: Duration) {
        let mut anonymous = self.anonymous.lock();
        if let Some((&id, oldest)) = anonymous.entries.first_key_value()
            && oldest.accepted.elapsed() >= grace
        {
            anonymous.evict(id);
        }
    }
}

/// What one connection has shown of the secret.
#[derive(Default)]
pub struct SecretProof {
    pub was_right: AtomicBool,
    /// Makes the delays of one connection's requests add up.
    pub turn: tokio::sync::Mutex<()>,
}

/// The client on one connection.
pub struct Caller {
    pub address: IpAddr,
    pub drain: Drain,
    pub secret: SecretProof,
    callers: Arc<Callers>,
    id: u64,
    /// Set once the connection has authenticated. It counts towards the node's limits, and its user's if it had
    /// a token.
    permits: OnceLock<(OwnedSemaphorePermit, sv_limits::Charge, Option<OwnedSemaphorePermit>)>,
    received: AtomicUsize,
    /// Set if a limit on connections was reached, or the caller has sent too much without authenticating.
    must_close: AtomicBool,
    /// How many of its requests are being routed, if it is anonymous.
    routing: AtomicUsize,
    /// Wakes the connection's task when it may read another request.
    waker: AtomicWaker,
}

impl Caller {
    pub fn is_anonymous(&self) -> bool {
        self.permits.get().is_none()
    }

    /// Until the result is dropped, the connection does not make the node [crowded](Callers::is_crowded). It would otherwise
    /// keep newer ones in the kernel's backlog, which is in order, until their clients had given up.
    pub fn wait_outside(&self) -> Outside<'_> {
        self.callers.outside.fetch_add(1, Relaxed);
        Outside(&self.callers.outside)
    }

    /// An anonymous caller of its own for one request on this connection, which may hold memory before it has shown
    /// any credentials. The request must run under the registration, which is how it is evicted.
    pub fn for_request(&self) -> (Arc<Caller>, AbortRegistration) {
        self.callers.add_with(self.address, self.drain.clone())
    }

    /// Marks the connection as authenticated, after a request has shown valid credentials. It fails if the node
    /// is full. If only the user has too many connections, the request is still answered, but the connection
    /// stays anonymous and then closes.
    pub fn authenticate(&self, user_limit: Option<&Arc<Semaphore>>) -> Result<(), Problem> {
        if !self.is_anonymous() {
            return Ok(());
        }
        let take = |permits: &Arc<Semaphore>| {
            permits.clone().try_acquire_owned().inspect_err(|_| self.must_close.store(true, Relaxed))
        };
        let on_node = take(&self.callers.permits);
        let on_node = on_node.map_err(|_| Problem::Unavailable("this node has too many connections"))?;
        let memory = self.callers.account.reserve(Class::Work, CONNECTION_BYTES);
        let memory = memory.inspect_err(|_| self.must_close.store(true, Relaxed))?;
        if let Ok(of_user) = user_limit.map(take).transpose() {
            _ = self.permits.set((on_node, memory, of_user));
            self.callers.anonymous.lock().remove(self.id);
            self.waker.wake();
        }
        Ok(())
    }

    /// Whether the connection should close once the requests that it has already sent are answered.
    pub fn should_close(&self) -> bool {
        self.is_anonymous() && self.must_close.load(Relaxed)
    }

    /// Charges for a response to an anonymous connection, until the result is dropped. The body's buffer may be
    /// twice its length. One large body, such as the metrics, is not by itself a reason to close the connection.
    pub fn charge_for_response(self: &Arc<Self>, body_bytes: usize) -> Charge {
        self.must_close.fetch_or(self.received.load(Relaxed) > MAX_RECEIVED_BYTES, Relaxed);
        let bytes = RESPONSE_BYTES + (2 * body_bytes).min(MAX_CONNECTION_BYTES / 2);
        self.charge(bytes);
        Charge { caller: self.clone(), bytes }
    }

    /// Charges an anonymous connection for memory, which may close it or older ones.
    pub fn charge(&self, bytes: usize) {
        if !self.is_anonymous() || bytes == 0 {
            return;
        }
        let anonymous = &mut *self.callers.anonymous.lock();
        let Some(entry) = anonymous.entries.get_mut(&self.id) else { return };
        entry.bytes += bytes;
        anonymous.bytes += bytes;
        anonymous.charged.insert(self.id);
        if entry.bytes > MAX_CONNECTION_BYTES {
            anonymous.evict(self.id);
        }
        while anonymous.bytes > self.callers.max_anonymous_bytes {
            anonymous.evict(*anonymous.charged.first().expect("somebody was charged those bytes"));
        }
    }

    /// Charges an anonymous connection for bytes that it has sent. They stay charged, since HTTP/2's
    /// header table can keep any of them in memory. The decoded copy is charged too, and Huffman coding lets
    /// that be 8/5 of the size.
    pub fn charge_for_input(&self, bytes: usize) {
        if self.is_anonymous() {
            self.received.fetch_add(bytes, Relaxed);
            self.charge(bytes + bytes * 8 / 5);
        }
    }

    /// Takes back the charge for a decoded copy of input that has turned out to be part of a body.
    pub fn refund_decoding(self: &Arc<Self>, bytes: usize) {
        if self.is_anonymous() {
            drop(Charge { caller: self.clone(), bytes: bytes * 8 / 5 });
        }
    }

    /// Counts a request as being routed until the result is dropped. Only anonymous connections keep count.
    pub fn begin_routing(self: &Arc<Self>) -> Option<Routing> {
        self.is_anonymous().then(|| {
            self.routing.fetch_add(1, Relaxed);
            Routing(self.clone())
        })
    }

    /// Lets the connection be read until `input` has come, and counts a request as being routed from then on. That
    /// begins as its task is woken, or the connection would be read on for as long as the task waited for a thread.
    pub async fn reading_until<F: Future>(self: &Arc<Self>, input: F) -> (F::Output, Option<Routing>) {
        let (mut input, mut arrival) = (pin!(input), None);
        poll_fn(|context| {
            let (routing, task) = (self.begin_routing(), context.waker().clone());
            let waker =
                Waker::from(Arc::new(Arrival { caller: self.clone(), task, routing: OnceLock::new() }));
            input.as_mut().poll(&mut Context::from_waker(arrival.insert(waker))).map(|it| (it, routing))
        })
        .await
    }

    /// Ready unless the connection is anonymous and one of its requests is being routed.
    pub fn poll_routed(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.waker.register(cx.waker());
        if self.is_anonymous() && self.routing.load(Relaxed) > 0 { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        if self.is_anonymous() {
            self.callers.anonymous.lock().remove(self.id);
        }
    }
}

pub struct Outside<'a>(&'a AtomicUsize);

impl Drop for Outside<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Memory that is charged to an anonymous connection until this is dropped.
pub struct Charge {
    caller: Arc<Caller>,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        let anonymous = &mut *self.caller.callers.anonymous.lock();
        if let Some(entry) = anonymous.entries.get_mut(&self.caller.id) {
            entry.bytes -= self.bytes;
            anonymous.bytes -= self.bytes;
        }
    }
}

/// Wakes a task that waits for input, and keeps its connection from being read until that task has been polled.
struct Arrival {
    caller: Arc<Caller>,
    task: Waker,
    routing: OnceLock<Option<Routing>>,
}

impl Wake for Arrival {
    fn wake(self: Arc<Self>) {
        self.routing.get_or_init(|| self.caller.begin_routing());
        self.task.wake_by_ref();
    }
}

/// An anonymous connection's request that is being routed. No other is read until this is dropped.
pub struct Routing(Arc<Caller>);

impl Drop for Routing {
    fn drop(&mut self) {
        self.0.routing.fetch_sub(1, Relaxed);
        self.0.waker.wake();
    }
}
