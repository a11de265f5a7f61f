//! The pool of connections for reads and calls. Moves, first syncs and scans each have connections of their own.
//!
//! Postgres may refuse new connections while the old ones still work: after a password has been changed, or at a
//! connection limit. The pool then goes on with those that it has.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sv_ports::{Health, Outage, Priority, Turn, Turns};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Connection, answered};
use crate::config::Config;
use crate::error::{Error, Result};
use crate::hosts::Primary;
use crate::locks::DO_NOT_WAIT_FOR_LOCKS;

/// After Postgres has refused a connection, the pool does not ask for another for this long.
const RECONNECT_PAUSE: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Pool {
    primary: Primary,
    turns: Turns,
    connections: Arc<Connections>,
    /// Connections are opened one at a time. At a connection limit, Postgres may refuse all that arrive together.
    connecting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Connections {
    state: Mutex<State>,
    returned: Notify,
}

#[derive(Default)]
struct State {
    idle: Vec<Connection>,
    leased: usize,
    /// When and why the last attempt to connect failed, if it did.
    refusal: Option<(Instant, Outage)>,
}

impl State {
    fn drop_closed(&mut self) {
        self.idle.retain_mut(Connection::is_reusable);
    }
}

impl Pool {
    pub fn new(primary: Primary, config: &Config) -> Pool {
        let unreserved = config.read_connections - config.move_connections;
        let scans = config.scan_connections.min(unreserved);
        let turns = Turns::new(|priority| match priority {
            Priority::Move => config.move_connections,
            Priority::FirstSync => unreserved - scans,
            Priority::Scan => scans,
            Priority::Resume | Priority::Background => 0,
        });
        Pool { primary, turns, connections: Arc::default(), connecting: Default::default() }
    }

    /// A connection for a call, which does not wait behind reads while a less urgent priority has one idle.
    pub async fn lease(&self, priority: Priority) -> Result<Lease> {
        self.lease_during(self.turns.take_or_borrow(priority).await).await
    }

    /// A connection for reading rows, which may take long.
    pub async fn lease_for_rows(&self, priority: Priority) -> Result<Lease> {
        self.lease_during(self.turns.take(priority).await).await
    }

    /// An idle connection that is `wanted`, if one can be had without waiting.
    pub fn lease_idle(&self, wanted: impl Fn(&Connection) -> bool) -> Option<Lease> {
        let turn = self.turns.take_or_borrow(Priority::Move).now_or_never()?;
        let state = &mut *self.connections.state.lock();
        state.drop_closed();
        let connection = Some(state.idle.remove(state.idle.iter().position(wanted)?));
        state.leased += 1;
        Some(Lease { connection, connections: self.connections.clone(), _turn: turn })
    }

    async fn lease_during(&self, turn: Turn) -> Result<Lease> {
        let connection = Some(self.take_connection().await?);
        Ok(Lease { connection, connections: self.connections.clone(), _turn: turn })
    }

    /// An idle connection, or a new one, or else the next that is returned. It counts as leased.
    async fn take_connection(&self) -> Result<Connection> {
        let mut turn_to_connect = None;
        loop {
            let returned = self.connections.returned.notified();
            let was_refused = {
                let state = &mut *self.connections.state.lock();
                state.drop_closed();
                if let Some(connection) = state.idle.pop() {
                    state.leased += 1;
                    return Ok(connection);
                }
                match state.refusal.as_ref().filter(|(at, _)| at.elapsed() < RECONNECT_PAUSE) {
                    Some((_, outage)) if state.leased == 0 => return Err(Error::Outage(outage.clone())),
                    recent => recent.is_some(),
                }
            };
            if was_refused {
                turn_to_connect = None;
                _ = timeout(RECONNECT_PAUSE, returned).await;
            } else if turn_to_connect.is_none() {
                tokio::select! {
                    () = returned => {}
                    turn = self.connecting.lock() => turn_to_connect = Some(turn),
                }
            } else if let Some(connection) = self.connect().await {
                self.connections.state.lock().leased += 1;
                return Ok(connection);
            }
        }
    }

    /// Records a failure as the pool's `refusal`.
    async fn connect(&self) -> Option<Connection> {
        let open = async {
            let mut connection = self.primary.connect().await?;
            answered(connection.script(DO_NOT_WAIT_FOR_LOCKS)).await?;
            // A proxy may have given another number at startup.
            connection.backend = answered(connection.json("SELECT to_json(pg_backend_pid())", &[])).await?;
            Ok(connection)
        };
        let opened = open.await.map_err(Error::into_outage);
        let refusal = opened.as_ref().err().map(|outage| (Instant::now(), outage.clone()));
        let earlier = std::mem::replace(&mut self.connections.state.lock().refusal, refusal);
        if let (Err(outage), None) = (&opened, earlier) {
            tracing::warn!(%outage, "cannot open another connection to Postgres");
        }
        opened.ok()
    }

    /// Closes the idle connections, but only if Postgres allows a new one in their place.
    pub async fn replace_idle(&self) {
        let _turn = self.connecting.lock().await;
        let has_idle = !self.connections.state.lock().idle.is_empty();
        if has_idle && let Some(connection) = self.connect().await {
            self.connections.state.lock().idle = vec![connection];
            self.connections.returned.notify_one();
        }
    }

    /// Finds out when a refusal has ended. Requests would not, since a load balancer sends none to a failing node.
    pub async fn probe(&self) -> Result<()> {
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.connections.state.lock().refusal.is_some() {
                let _turn = self.connecting.lock().await;
                self.connect().await;
            }
        }
    }

    /// A refusal is an outage only once no connection is left.
    pub fn health(&self) -> Health {
        let state = &mut *self.connections.state.lock();
        let Some((_, outage)) = state.refusal.clone() else { return Health::default() };
        state.drop_closed();
        match state.idle.len() + state.leased {
            0 => outage.into(),
            _ => Health { warnings: vec![outage], ..Health::default() },
        }
    }
}

pub struct Lease {
    connection: Option<Connection>,
    connections: Arc<Connections>,
    _turn: Turn,
}

impl Deref for Lease {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.connection.as_ref().expect("taken only on drop")
    }
}

impl DerefMut for Lease {
    fn deref_mut(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("taken only on drop")
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // A connection that was left in the middle of a statement is closed, which frees its locks.
        let reusable = self.connection.take_if(Connection::is_reusable);
        let state = &mut *self.connections.state.lock();
        state.idle.extend(reusable);
        state.leased -= 1;
        self.connections.returned.notify_one();
    }
}
