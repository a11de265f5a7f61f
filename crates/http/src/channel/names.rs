//! A client may name itself, so that its next channel ends its former one.
//!
//! Behind a proxy, a connection whose client has gone can stay open for minutes, and its shapes count towards their
//! user's limits. The name is taken before any shape is authorised, since those limits may leave room for none.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::frames::Close;

const MAX_NAME_BYTES: usize = 64;

/// For each name, how to tell its latest channel that it has been replaced.
#[derive(Default)]
pub struct ClientNames(Mutex<HashMap<Box<str>, Arc<Notify>>>);

impl ClientNames {
    pub fn take(&self, name: &str, replaced: &Arc<Notify>) -> Result<(), Close> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(Close::malformed("`client` must have 1 to 64 bytes"));
        }
        if let Some(former) = self.0.lock().insert(name.into(), replaced.clone()) {
            former.notify_one();
        }
        Ok(())
    }

    pub fn give_up(&self, name: &str, replaced: &Arc<Notify>) {
        let mut names = self.0.lock();
        if names.get(name).is_some_and(|latest| Arc::ptr_eq(latest, replaced)) {
            names.remove(name);
        }
    }
}
