//! Each user's share of the account, for the related rows that their lenses remember.
//!
//! A lens that does not fit gives up. Its query then has a subscription of its own, and the engine refuses a user who has too many.

use parking_lot::Mutex;
use sv_engine::Map;
use sv_limits::Account;

use crate::config::Config;

#[derive(Default)]
pub(crate) struct Shares(Mutex<Map<u32, Account>>);

impl Shares {
    /// The user zero is nobody in particular, and has the whole account.
    pub fn of(&self, user: u32, config: &Config) -> Account {
        if user == 0 {
            return config.account.clone();
        }
        let all = &mut *self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, share| share.is_shared());
            all.reserve(all.len());
        }
        all.entry(user)
            .or_insert_with(|| config.account.child(config.engine_limits().related_bytes()))
            .clone()
    }
}
