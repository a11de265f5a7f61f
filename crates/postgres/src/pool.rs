//! The one bounded pool. Scans cannot crowd out first syncs, and neither can crowd out moves.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::client::Connection;
use crate::config::{Config, Target};
use crate::error::Result;

/// Each lane is inside the next: a scan needs a permit of all three.
#[derive(Clone, Copy)]
pub enum Lane {
    Scan,
    Ordinary,
    Urgent,
}

pub struct Pool {
    target: Arc<Target>,
    lanes: [Arc<Semaphore>; 3],
    idle: Arc<Mutex<Vec<Connection>>>,
}

impl Pool {
    pub fn new(target: Arc<Target>, config: &Config) -> Pool {
        let ordinary = config.read_connections - config.move_connections;
        let sizes = [config.scan_connections, ordinary, config.read_connections];
        Pool { target, lanes: sizes.map(|size| Arc::new(Semaphore::new(size))), idle: Arc::default() }
    }

    pub async fn lease(&self, lane: Lane) -> Result<Lease> {
        let mut permits = Vec::new();
        for semaphore in &self.lanes[lane as usize..] {
            permits.push(semaphore.clone().acquire_owned().await.expect("it is never closed"));
        }
        let reused = std::iter::from_fn(|| self.idle.lock().pop())
            .find_map(|mut connection| connection.is_reusable().then_some(connection));
        let connection = match reused {
            Some(connection) => connection,
            None => Connection::open(&self.target.address).await?,
        };
        Ok(Lease { connection: Some(connection), idle: self.idle.clone(), _permits: permits })
    }
}

pub struct Lease {
    connection: Option<Connection>,
    idle: Arc<Mutex<Vec<Connection>>>,
    _permits: Vec<OwnedSemaphorePermit>,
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
        // One that was left in the middle of a statement is closed, which frees its locks.
        if self.is_reusable() {
            self.idle.lock().extend(self.connection.take());
        }
    }
}
