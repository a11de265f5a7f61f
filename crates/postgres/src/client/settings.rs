//! The settings that every session of the engine runs with, whatever the server, the database, the role or a
//! login trigger has chosen. Settings that only tune Postgres, such as `work_mem`, are left to the operator.

use super::array;

/// These go in the startup message, so that they are in force before any statement or login trigger runs.
pub const AT_STARTUP: &[(&str, &str)] = &[
    ("application_name", "sharedview"),
    // The stream and reads must print every value alike, and as clients expect it.
    ("client_encoding", "UTF8"),
    ("bytea_output", "hex"),
    ("DateStyle", "ISO, DMY"),
    ("extra_float_digits", "1"),
    ("IntervalStyle", "iso_8601"),
    ("quote_all_identifiers", "off"),
    // Our SQL must mean what it says.
    ("search_path", "pg_catalog, pg_temp"),
    ("standard_conforming_strings", "on"),
    ("array_nulls", "on"),
    ("transform_null_equals", "off"),
    ("default_table_access_method", "heap"),
    ("plpgsql.extra_errors", "none"),
    // A read that a policy would filter fails instead.
    ("row_security", "off"),
    // Otherwise a GIN index gives a random part of the rows.
    ("gin_fuzzy_search_limit", "0"),
    // Our commits are flushed at once, so that they are streamed at once, and wait for no standby.
    ("synchronous_commit", "local"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    // Some errors are expected, such as a key that is not valid for its type.
    ("exit_on_error", "off"),
    ("client_min_messages", "error"),
    // A read by key must be able to use an index, and to skip partitions.
    ("enable_indexscan", "on"),
    ("enable_bitmapscan", "on"),
    ("enable_nestloop", "on"),
    ("enable_hashjoin", "on"),
    ("enable_partition_pruning", "on"),
    ("plan_cache_mode", "auto"),
    ("jit", "off"),
    // A scan may be long, and a pooled connection may be idle for long.
    ("statement_timeout", "0"),
    ("idle_session_timeout", "0"),
    // An ingester that is paused or cut off must not keep the slot, or a lock, for long.
    ("lock_timeout", "2s"),
    ("wal_sender_timeout", "15s"),
    ("tcp_user_timeout", "60s"),
    ("tcp_keepalives_idle", "30s"),
    ("tcp_keepalives_interval", "10s"),
    ("idle_in_transaction_session_timeout", "10s"),
];

/// An older Postgres would refuse a startup message that names one of these.
const IN_NEWER_RELEASES: &[(&str, &str)] = &[
    // The walsender decodes each transaction inside one of its own. A large one would end it at every attempt.
    ("transaction_timeout", "0"),
    // Otherwise the walsender writes every change to disk.
    ("debug_logical_replication_streaming", "buffered"),
];

/// In the startup message this would hide [the database's own zone](crate::zone) from the session.
const ZONE: (&str, &str) = ("TimeZone", "UTC");

pub fn all() -> impl Iterator<Item = (&'static str, &'static str)> {
    IN_NEWER_RELEASES.iter().chain(AT_STARTUP).copied().chain([ZONE])
}

/// A session's first statement. It sets everything that this server knows again, since a login trigger runs after
/// the startup message has been applied. It assumes no `search_path`, and has no parameters, which a replication
/// connection could not take.
pub fn statement() -> String {
    let (names, values) = (array(all().map(|(name, _)| name)), array(all().map(|(_, value)| value)));
    format!(
        "SELECT pg_catalog.set_config(name, value, false) \
        FROM ROWS FROM (pg_catalog.unnest('{names}'::pg_catalog.text[]), pg_catalog.unnest('{values}'::pg_catalog.text[])) \
            AS setting(name, value) \
        WHERE pg_catalog.current_setting(name, true) IS NOT NULL"
    )
}
