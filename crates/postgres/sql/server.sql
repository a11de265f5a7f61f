-- Returns `setup::Server`. It must work before the engine has installed anything.
SELECT json_build_object(
  'version', current_setting('server_version_num')::int,
  'role', quote_ident(current_user),
  'is_standby', pg_is_in_recovery(),
  'started_at', (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8,
  'wal_level', current_setting('wal_level'),
  'encoding', current_setting('server_encoding'),
  'may_replicate', me.rolsuper OR me.rolreplication OR EXISTS (
    SELECT FROM pg_roles WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE')),
  'may_create', has_database_privilege(db.oid, 'CREATE'),
  'is_superuser', me.rolsuper,
  'provider', (SELECT json_build_object('role', rolname, 'is_administrator', pg_has_role(oid, 'MEMBER')) FROM pg_roles
    WHERE NOT me.rolsuper AND rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin', 'neon_superuser', 'supabase_admin')
    ORDER BY rolname LIMIT 1),
  'owns_tables', EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')
    AND relpersistence = 'p' AND nspname <> '@name@' AND pg_has_role(relowner, 'USAGE')),
  -- As `use_of_notices` in catalog_check.sql.
  'may_use_notices', has_function_privilege('lo_create(oid)', 'EXECUTE') AND has_function_privilege('lo_unlink(oid)', 'EXECUTE'),
  'synchronous_standbys', current_setting('synchronous_standby_names'),
  'slot_wal_is_limited', current_setting('max_slot_wal_keep_size') <> '-1',
  'max_slots', current_setting('max_replication_slots')::int,
  'free_slots', current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots),
  'max_walsenders', current_setting('max_wal_senders')::int,
  'free_walsenders', current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication),
  'has_publication', EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@'),
  -- Postgres discards its statistics when it recovers from a crash.
  'last_recovery', (SELECT pg_stat_get_bgwriter_stat_reset_time()::text FROM pg_publication WHERE pubname = '@name@' AND puballtables),
  'is_restoring', EXISTS (SELECT FROM pg_stat_get_activity(NULL)
    WHERE datid = db.oid AND application_name = 'pg_restore' AND pg_has_role(usesysid, db.datdba, 'MEMBER')),
  'all_tables_publication', (SELECT min(pubname::text) FROM pg_publication WHERE puballtables AND pubname NOT LIKE 'sharedview%'),
  -- A role's search path begins with the schema of its own name, unless it is set otherwise.
  'schema_captures_tables', EXISTS (SELECT FROM pg_roles r WHERE rolname = '@name@'
    AND (r.oid = db.datdba OR EXISTS (SELECT FROM pg_class WHERE relowner = r.oid AND relkind IN ('r', 'p') AND oid >= 16384
      AND relpersistence <> 't' AND relnamespace IS DISTINCT FROM to_regnamespace('@name@')))
    AND coalesce((SELECT entry FROM pg_db_role_setting, unnest(setconfig) entry
      WHERE setrole IN (0, r.oid) AND setdatabase IN (0, db.oid) AND starts_with(entry, 'search_path=')
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '$user') LIKE '%$user%'),
  -- From Postgres 16 a subscriber's slot can be on a standby. That does not show here, nor does a standby that is away.
  'may_have_subscribers', current_setting('server_version_num')::int >= 160000 OR EXISTS (SELECT FROM pg_replication_slots
    WHERE datoid = db.oid AND plugin = 'pgoutput' AND slot_name NOT LIKE 'sharedview%'),
  'schema', (SELECT json_build_object(
      -- We run its functions, so its owner can do whatever we can.
      -- A hosted database has no superuser. Its administrator has its owner's rights and can make roles, unlike an application's role.
      'is_trusted', nspowner = me.oid OR owner.rolsuper
        OR NOT me.rolsuper AND pg_has_role(nspowner, db.datdba, 'USAGE') AND owner.rolcreaterole,
      'is_ours', pg_has_role(nspowner, 'USAGE'),
      'would_outgrow_subscribers', EXISTS (SELECT FROM pg_class c WHERE relnamespace = n.oid AND relname = 'watched'
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'key_indexes')
        AND obj_description(c.oid, 'pg_class') IS DISTINCT FROM 'subscribers have key_indexes'),
      'is_subscribed', EXISTS (SELECT FROM pg_subscription_rel JOIN pg_class c ON c.oid = srrelid WHERE relnamespace = n.oid))
    FROM pg_namespace n JOIN pg_roles owner ON owner.oid = nspowner WHERE nspname = '@name@'),
  'slot_name', wanted,
  'slot', (SELECT json_build_object(
      'is_ours', coalesce(datoid = db.oid AND plugin = 'pgoutput', false),
      'holder', active_pid,
      'is_temporary', temporary,
      -- A walsender that is blocked in sending a notice hears nothing, so `wal_sender_timeout` cannot tell a paused leader
      -- from a busy one. The session that polls survey.sql can.
      'is_abandoned', (SELECT bool_and(state_change < now() - interval '15 s') IS TRUE FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE locktype = 'advisory' AND (classid, objid) = (db.oid, active_pid::oid) AND usesysid = me.oid),
      'stream', (SELECT json_build_object('walsender', pid, 'head', pg_current_wal_flush_lsn() - '0/1',
          'is_idle', coalesce(lower(wait_event) IN ('walsenderwaitforwal', 'walsenderwritedata', 'clientwrite'), false))
        FROM pg_stat_get_activity(active_pid) WHERE pid = active_pid AND NOT pg_is_in_recovery()),
      'confirmed', confirmed_flush_lsn - '0/0',
      'is_lost', two_phase OR coalesce(wal_status = 'lost' OR to_jsonb(s) ->> 'invalidation_reason' IS NOT NULL, false),
      'is_failover', coalesce((to_jsonb(s) -> 'failover')::bool, false),
      'is_copy', coalesce((to_jsonb(s) -> 'synced')::bool, false),
      'retained_bytes', CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_lsn() - restart_lsn END)
    FROM pg_replication_slots s WHERE slot_name = wanted))
-- All of a server's databases share slot names.
FROM pg_roles me, pg_database db, concat('@name@_', db.oid) wanted
WHERE me.rolname = current_user AND db.datname = current_database()
