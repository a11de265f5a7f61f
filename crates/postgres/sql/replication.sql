-- Returns `promotion::Replication`. It must work on a standby, on every version, and before our schema exists.
SELECT json_build_object(
  'version', current_setting('server_version_num')::int,
  'is_standby', pg_is_in_recovery(),
  'physical_slots', ARRAY(SELECT json_build_object('name', slot_name, 'is_active', active, 'received', restart_lsn - '0/0')
    FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary ORDER BY slot_name),
  'awaited_slots', ARRAY(SELECT lower(name[1])
    FROM regexp_matches(current_setting('synchronized_standby_slots', true), '\w+', 'g') name),
  'other_walsenders', (SELECT count(*) FROM pg_stat_replication WHERE application_name NOT IN ('sharedview', 'pg_basebackup')
    -- A backup may have another name. Not every role can see the state.
    AND state IS DISTINCT FROM 'backup'
    AND pid NOT IN (SELECT active_pid FROM pg_replication_slots
      WHERE active AND (slot_type = 'logical' OR temporary AND starts_with(slot_name, 'pg_basebackup_')))),
  'primary_slot_name', current_setting('primary_slot_name'),
  -- Some providers' primaries refuse to read this view.
  'is_receiving', CASE WHEN pg_is_in_recovery() THEN EXISTS (SELECT FROM pg_stat_wal_receiver) ELSE false END,
  'wrong_settings', ARRAY(SELECT format('%s = %s', name, wanted)
    FROM (VALUES ('wal_level', 'logical'), ('hot_standby_feedback', 'on'), ('sync_replication_slots', 'on')) s(name, wanted)
    WHERE current_setting(name, true) <> wanted),
  'slot', (SELECT CASE WHEN fields ->> 'invalidation_reason' IS NOT NULL AND (fields -> 'synced')::bool THEN 'Invalidated'
      WHEN temporary THEN 'Unfinished' WHEN (fields -> 'synced')::bool THEN 'Synced'
      WHEN (fields -> 'failover')::bool THEN 'Original' END
    FROM pg_replication_slots s, to_jsonb(s) fields WHERE slot_name = '@name@_' || datoid AND database = current_database()))
