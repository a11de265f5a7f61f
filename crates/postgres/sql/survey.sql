-- Returns `monitor::Survey`. $1 is the slot, $2 our walsender's pid, and $3 the tables to fingerprint.
SELECT json_build_object(
  'snapshot', pg_current_snapshot()::text,
  'installation', (@installation@),
  'repairs', @name@.repair(),
  'recounted', @name@.lower_dead_links(),
  'checking', (SELECT @name@.request_check() WHERE @name@.unstreamed_tables() <> '{}'),
  'may_crash_postgres', @name@.may_crash_postgres(),
  'money', @money@,
  'synchronous_standbys', current_setting('synchronous_standby_names'),
  'retained_bytes', (SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1),
  'lag_bytes', (SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $1),
  'walsender', (SELECT to_json(it) FROM (SELECT wait_event_type, wait_event FROM pg_stat_get_activity($2)) it),
  'replication', (@replication@),
  -- This lock marks the session as the leader's, for server.sql.
  'is_marked', (SELECT pg_try_advisory_lock_shared(oid::int, $2) FROM pg_database WHERE datname = current_database()),
  'head', @name@.head(),
  'read_at', now(),
  'seconds', extract(epoch FROM now())::float8,
  'has_unflushed_wal', pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn(),
  'fingerprints', ARRAY(SELECT @name@.fingerprint(root) FROM unnest($3::oid[]) root))
