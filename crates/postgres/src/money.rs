//! The one setting that changes how a value prints and that the engine cannot fix for itself.
//!
//! A `money` value is an integer. `lc_monetary` gives its currency and the place of its decimal point, so only the
//! database's own choice prints the right amount. That choice can change with no trace in the log. So the locale
//! is part of the source's identity: the stream keeps the one that it began with, any sign of another ends the
//! session, and the next session then begins a new epoch.

use serde::Deserialize;

use crate::client::Connection;
use crate::error::{Error, Result};
use crate::source::first_row;

/// Keeps a reload of the configuration from changing the session's locale.
pub const PIN: &str = "SELECT set_config('lc_monetary', current_setting('lc_monetary'), false)";

/// An expression that gives a [`MoneyLocale`].
pub const LOCALE: &str = "json_build_object('name', current_setting('lc_monetary'), 'overrides', ARRAY(\
    SELECT concat_ws(' ', setdatabase, setrole, setting) FROM pg_db_role_setting, unnest(setconfig) setting \
    WHERE starts_with(setting, 'lc_monetary=') \
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) \
      AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user)) ORDER BY 1))";

#[derive(Deserialize, PartialEq)]
pub struct MoneyLocale {
    /// The setting in the session that was asked.
    pub name: String,
    /// What `ALTER DATABASE` and `ALTER ROLE` have set, which only new sessions would show.
    overrides: Vec<String>,
}

impl MoneyLocale {
    /// Pins a replication connection's locale, and returns it.
    pub async fn pin(replication: &mut Connection) -> Result<MoneyLocale> {
        let [_] = first_row(replication, PIN).await?;
        let [money] = first_row(replication, &format!("SELECT {LOCALE}")).await?;
        serde_json::from_str(&money).map_err(|error| Error::Protocol(error.to_string()))
    }

    /// What it adds to the source's identity. The usual defaults all print dollars alike, and add nothing.
    pub fn identity(&self) -> String {
        match self.name.split('.').next() {
            Some("C" | "POSIX" | "en_US") => String::new(),
            _ => format!(" money {}", self.name),
        }
    }
}
