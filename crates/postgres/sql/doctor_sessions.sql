-- What may delay or end the engine's sessions, as `doctor::Finding`s. It must work before our schema exists.
-- $1 is the number of connections that an ingester opens, and $2 the settings that it overrides, in lower case.
WITH RECURSIVE published AS (
  SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@'
-- The types that their columns are made of. To print a composite, the walsender locks the relation that describes it.
), parts(type, described_by) AS (
  SELECT 0::oid, prrelid FROM published
  UNION SELECT t.oid, typrelid FROM parts, LATERAL (
      SELECT refclassid, refobjid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = described_by AND objsubid > 0
      UNION SELECT refclassid, refobjid FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = type
    ) needed JOIN pg_type t ON refclassid = 'pg_type'::regclass AND t.oid = refobjid
), row_types AS (SELECT described_by FROM parts WHERE type <> 0)
SELECT coalesce(json_agg(finding), '[]') FROM pg_roles me, pg_database db, LATERAL (
  SELECT CASE WHEN allowed < 4 THEN 'Error' ELSE 'Warning' END,
      format('the %s %I allows %s connections, and the engine uses up to %s', lower(kind), name, allowed, $1::int),
      format('ALTER %s %I CONNECTION LIMIT -1;', kind, name)
    FROM (VALUES ('ROLE', me.rolname, me.rolconnlimit), ('DATABASE', db.datname, db.datconnlimit)) l(kind, name, allowed)
    WHERE allowed BETWEEN 0 AND $1::int - 1 AND NOT me.rolsuper
  UNION ALL SELECT 'Warning', format('the password of %I expires at %s', me.rolname, me.rolvaliduntil),
      format('-- rotate it, or: ALTER ROLE %I VALID UNTIL ''infinity'';', me.rolname)
    WHERE me.rolvaliduntil < now() + interval '14 days'
  UNION ALL SELECT 'Warning',
      format('Postgres invalidates the slot once the engine has been stopped for %s, and every client then refetches', wait),
      '-- raise idle_replication_slot_timeout above your longest outage'
    FROM current_setting('idle_replication_slot_timeout', true) wait WHERE wait <> '0'
  UNION ALL SELECT 'Note', format('%s is set for this role or database, and the engine overrides it', entry), '-- nothing to do'
    FROM pg_db_role_setting, unnest(setconfig) entry
    WHERE setrole IN (0, me.oid) AND setdatabase IN (0, db.oid) AND lower(split_part(entry, '=', 1)) = ANY ($2::text[])
  UNION ALL (SELECT 'Warning',
      format('%s is locked by process %s, and %s until it ends its transaction', relation::regclass, pid,
        CASE WHEN relation < 16384 OR relation IN (TABLE row_types) THEN 'replication may stop' ELSE 'its rows cannot be read' END),
      format('-- wait, or: SELECT pg_terminate_backend(%s);', pid)
    FROM pg_locks WHERE granted AND mode = 'AccessExclusiveLock' AND locktype = 'relation' AND database = db.oid
      AND (relation < 16384 OR relation IN (TABLE published UNION ALL TABLE row_types))
    ORDER BY relation LIMIT 20)
) finding(severity, problem, fix)
WHERE me.rolname = current_user AND db.datname = current_database()
