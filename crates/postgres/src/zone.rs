//! Finds the database's time zone, so that [the catalog](sv_model::Catalog::zone) can say if it is not UTC.

use serde::Deserialize;
use sv_ports::{CatalogEvent, Priority};

use crate::client::{Connection, answered};
use crate::error::Result;
use crate::session::SessionState;

const SETTINGS: &str = "WITH overrides AS (
    SELECT setrole, setdatabase, substr(setting, length('TimeZone=') + 1) AS zone
    FROM pg_db_role_setting, unnest(setconfig) setting WHERE starts_with(setting, 'TimeZone=')
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user)))
  SELECT json_build_object(
    'of_role', (SELECT zone FROM overrides WHERE setrole <> 0 ORDER BY setdatabase DESC LIMIT 1),
    'of_database', (SELECT zone FROM overrides WHERE setrole = 0 ORDER BY setdatabase DESC LIMIT 1),
    'of_session', (SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'), 'of_log', current_setting('log_timezone'))";

#[derive(Deserialize)]
struct Settings {
    /// What `ALTER ROLE` has set for the engine's role, and what `ALTER DATABASE` has set.
    of_role: Option<String>,
    of_database: Option<String>,
    /// What the session had before it set its own. That is the server's present zone, unless the session began under one
    /// of the two above.
    of_session: String,
    of_log: String,
}

impl Settings {
    fn is_overridden(&self) -> bool {
        self.of_role.is_some() || self.of_database.is_some()
    }

    /// The application may or may not have the engine's role, so both must be in UTC. A setting of that role hides the
    /// server's, and that of its log then stands for it: `initdb` sets the two alike.
    fn other_than_utc(self) -> Option<String> {
        let of_server = if self.of_role.is_some() { self.of_log } else { self.of_session };
        self.of_role.into_iter().chain([self.of_database.unwrap_or(of_server)]).find(|zone| !is_utc(zone))
    }
}

/// The database's zone, unless that is UTC.
pub async fn find(connection: &mut Connection) -> Result<Option<String>> {
    Ok(connection.json::<Settings>(SETTINGS, &[]).await?.other_than_utc())
}

/// The monitor's part, which keeps the catalog's zone current.
#[derive(Default)]
pub struct ZoneWatch {
    was_overridden: bool,
}

impl ZoneWatch {
    pub async fn check(&mut self, connection: &mut Connection, session: &SessionState) -> Result<()> {
        let mut settings: Settings = connection.json(SETTINGS, &[]).await?;
        // Only a new session sees the server's zone again.
        if self.was_overridden && !settings.is_overridden() {
            *connection = session.acquired.primary.connect().await?;
            settings = connection.json(SETTINGS, &[]).await?;
        }
        self.was_overridden = settings.is_overridden();
        announce(settings.other_than_utc(), connection, session).await
    }
}

/// Puts the zone in the log before the first table, so that not even the first query is planned without it.
pub async fn announce_before_join(session: &SessionState) -> Result<()> {
    if session.catalog.borrow().as_ref().is_some_and(|catalog| !catalog.tables.is_empty()) {
        return Ok(());
    }
    let work = async {
        let mut connection = session.pool.lease(Priority::FirstSync).await?;
        announce(find(&mut connection).await?, &mut connection, session).await
    };
    session.during(answered(work)).await
}

async fn announce(zone: Option<String>, connection: &mut Connection, session: &SessionState) -> Result<()> {
    if session.catalog.borrow().as_ref().is_none_or(|catalog| catalog.zone == zone) {
        return Ok(());
    }
    let message = serde_json::json!({ "Fact": CatalogEvent::ZoneChanged(zone) }).to_string();
    connection.execute(&session.target.sql("SELECT @name@.emit($1)"), &[&message]).await
}

/// Whether the zone's offset has always been zero. That includes a bare offset, which Postgres spells `<+00>-00`.
fn is_utc(zone: &str) -> bool {
    let zone = zone.to_ascii_lowercase();
    let name = zone.trim_start_matches("etc/").trim_end_matches(['<', '>', '+', '-', '0', ':']);
    ["", "utc", "uct", "gmt", "greenwich", "universal", "zulu"].contains(&name)
}
