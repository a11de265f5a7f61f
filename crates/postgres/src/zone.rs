//! Finds the database's time zone, so that [the catalog](sv_model::Catalog::zone) can say if it is not UTC.

use serde::Deserialize;
use sv_ports::{CatalogEvent, Priority};

use crate::client::{Connection, answered};
use crate::error::Result;
use crate::session::SessionState;

const SETTINGS: &str = include_str!("../sql/zones.sql");

/// Whether the session began under a zone that `ALTER ROLE` or `ALTER DATABASE` had set. To see that, it puts that zone
/// back until the end of the transaction.
const BEGAN_OVERRIDDEN: &str = "SELECT to_json(CASE WHEN set_config('TimeZone', NULL, true) IS NOT NULL THEN
  (SELECT source IN ('global', 'database', 'user', 'database user') FROM pg_settings WHERE name = 'TimeZone') END)";

/// The zone on the server's command line, or else in its files. Only a superuser can read those.
const CONFIGURED: &str = r#"SELECT to_json(coalesce(
  substring(encode(pg_read_binary_file('postmaster.opts', 0, 1 << 20, true), 'escape') FROM '(?i).*"(?:--|-c)?timezone=([^"]*)'),
  (SELECT setting FROM pg_file_settings WHERE lower(name COLLATE "C") = 'timezone' ORDER BY seqno DESC LIMIT 1), 'GMT'))"#;

/// It stands for the zone's name in refusals.
const HIDDEN: &str =
    "hidden by that of the engine's role or URL (name it with ALTER DATABASE ... SET timezone)";

#[derive(Deserialize)]
struct Settings {
    /// What `ALTER ROLE` has set for the engine's role, and what `ALTER DATABASE` has set.
    of_role: Option<String>,
    of_database: Option<String>,
    /// What it has set for the roles that can log in and write to a table, any of which may be the application's. Any role
    /// may set its own zone, and one that only reads must not be able to have the application's queries refused.
    of_writers: Vec<Writer>,
    /// What the session had before it set its own. That is the server's present zone, unless the session began under one
    /// of the two above, or the URL has a zone.
    of_session: String,
    is_superuser: bool,
}

/// A role that has a zone of its own. The names are quoted for SQL.
#[derive(Deserialize)]
struct Writer {
    zone: String,
    role: String,
    database: String,
}

impl Writer {
    /// It stands for the zone's name in refusals.
    fn describe(&self) -> String {
        let Writer { zone, role, database } = self;
        format!(
            "{zone} for the role {role}, which can log in and write \
             (if it can do without, run ALTER ROLE {role} IN DATABASE {database} SET timezone = 'UTC')"
        )
    }
}

impl Settings {
    fn is_overridden(&self) -> bool {
        self.of_role.is_some() || self.of_database.is_some()
    }

    /// The application may or may not have the engine's role and URL, so those, the writers and the database must all be in UTC.
    async fn other_than_utc(self, connection: &mut Connection) -> Result<Option<String>> {
        let of_url = connection.has_zone_option.then(|| self.of_session.clone());
        let own = Vec::from_iter(self.of_role.into_iter().chain(of_url));
        let of_database = match self.of_database {
            Some(zone) => zone,
            None if own.is_empty() => self.of_session,
            None if self.is_superuser => connection.json(CONFIGURED, &[]).await?,
            None => HIDDEN.into(),
        };
        let of_writer = self.of_writers.iter().find(|writer| !is_utc(&writer.zone));
        let other = own.into_iter().chain([of_database]).find(|zone| !is_utc(zone));
        Ok(other.or(of_writer.map(Writer::describe)))
    }
}

/// The database's zone, unless that is UTC.
pub async fn find(connection: &mut Connection) -> Result<Option<String>> {
    connection.json::<Settings>(SETTINGS, &[]).await?.other_than_utc(connection).await
}

/// The same for a session whose role has no zone of its own.
pub async fn find_default(connection: &mut Connection) -> Result<Option<String>> {
    let settings = Settings { of_writers: Vec::new(), ..connection.json(SETTINGS, &[]).await? };
    settings.other_than_utc(connection).await
}

/// Brings the catalog's zone up to date. Returns a new connection if this one can no longer tell the zone.
pub async fn check(connection: &mut Connection, session: &SessionState) -> Result<Option<Connection>> {
    let settings: Settings = connection.json(SETTINGS, &[]).await?;
    // Only a new session sees the server's zone again.
    let (zone, replacement) = if !settings.is_overridden() && connection.json(BEGAN_OVERRIDDEN, &[]).await? {
        let mut new = session.acquired.primary.connect().await?;
        (find(&mut new).await?, Some(new))
    } else {
        (settings.other_than_utc(connection).await?, None)
    };
    announce(zone, connection, session).await?;
    Ok(replacement)
}

/// Puts the zone in the log before the first table, so that not even the first query is planned without it.
pub async fn announce_before_join(session: &SessionState) -> Result<()> {
    if session.catalog.borrow().as_ref().is_some_and(|catalog| !catalog.tables.is_empty()) {
        return Ok(());
    }
    let work = async {
        let mut connection = session.pool.lease(Priority::FirstSync).await?;
        check(&mut connection, session).await.map(drop)
    };
    session.during(answered(work)).await
}

async fn announce(zone: Option<String>, connection: &mut Connection, session: &SessionState) -> Result<()> {
    if session.catalog.borrow().as_ref().is_none_or(|catalog| catalog.zone == zone) {
        return Ok(());
    }
    session.announce(connection, CatalogEvent::ZoneChanged(zone)).await
}

/// Whether the zone's offset has always been zero. That includes a bare offset, which Postgres spells `<+00>-00`.
fn is_utc(zone: &str) -> bool {
    let zone = zone.to_ascii_lowercase();
    let name = zone.trim_start_matches("etc/").trim_end_matches(['<', '>', '+', '-', '0', ':']);
    ["", "utc", "uct", "gmt", "greenwich", "universal", "zulu"].contains(&name)
}
