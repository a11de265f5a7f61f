-- Each thing that a restore, a promotion or a grant has done to the engine's schema, and the SQL that undoes it.
-- The doctor prints these rows and `repair` runs them. It calls none of our functions, so it works on any version.
WITH objects AS (
  SELECT classid, objid FROM (
@contents@) contents WHERE is_ours
), relations AS (
  SELECT c.* FROM objects JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid
), grants AS (
  SELECT kind, object, owner, grantee, privilege_type AS privilege,
    CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END AS recipient
  FROM (SELECT 'SCHEMA', '@name@', nspowner, nspacl FROM pg_namespace WHERE nspname = '@name@'
    UNION ALL SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, '@name@.' || quote_ident(relname), relowner, relacl
      FROM relations
    UNION ALL SELECT 'FUNCTION', p.oid::regprocedure::text, proowner, coalesce(proacl, acldefault('f', proowner))
      FROM objects JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
  ) o(kind, object, owner, acl), aclexplode(acl)
), engines AS (
  -- The roles that the administrator's script was run for.
  SELECT r.oid FROM pg_roles r WHERE rolname = current_user
    OR r.oid IN (SELECT grantee FROM grants WHERE object = '@name@.repair()') AND (rolreplication
      OR EXISTS (SELECT FROM pg_roles stand_in WHERE rolname = 'rds_replication' AND pg_has_role(r.oid, stand_in.oid, 'USAGE')))
)
SELECT 'a dump was restored into the schema @name@, or its tables were emptied, so every client must refetch' AS problem,
    'DELETE FROM @name@.settings; DELETE FROM @name@.judged; DELETE FROM @name@.followed; '
    'DELETE FROM @name@.watched; DELETE FROM @name@.inferred; DELETE FROM @name@.lapses; DELETE FROM @name@.lives; '
    'DELETE FROM @name@.harmless_writers; INSERT INTO @name@.judged DEFAULT VALUES; '
    'INSERT INTO @name@.settings VALUES (gen_random_uuid()::text || gen_random_uuid(), @version@, @name@.events_publication_version());' AS remedy
  WHERE (SELECT count(*) FROM @name@.settings) <> 1 OR (SELECT count(*) FROM @name@.judged) <> 1
    -- The rows of a copy name another database's transactions, positions and objects. Early versions lack these columns.
    OR EXISTS (SELECT FROM @name@.judged j, to_jsonb(j) fields WHERE fields ->> 'written_by' <> j.xmin::text
      OR pg_snapshot_xmax((fields ->> 'snapshot')::pg_snapshot) > pg_snapshot_xmax(pg_current_snapshot()))

-- Postgres 15 can leave an unlogged sequence without its one row on a standby that it promotes.
UNION ALL SELECT format('the sequence %s is unreadable, as can happen after a promotion', name),
    format('DROP SEQUENCE %1$s; CREATE UNLOGGED SEQUENCE %1$s; ALTER SEQUENCE %1$s OWNER TO %2$s;', name, relowner::regrole)
    || concat((SELECT string_agg(format(' GRANT %s ON %s TO %s;', privilege, name, recipient), '') FROM grants WHERE object = name))
  FROM relations, concat('@name@.', quote_ident(relname)) name
  WHERE relname = 'vouched' AND NOT EXISTS (TABLE @name@.vouched)
    OR relname = 'vouched_run' AND NOT EXISTS (TABLE @name@.vouched_run)
    OR relname = 'cleared' AND NOT EXISTS (TABLE @name@.cleared)
    OR relname = 'given_up' AND NOT EXISTS (TABLE @name@.given_up)

-- Default privileges give these, and so do scripts that grant on every schema. A right to read is harmless.
UNION ALL SELECT format('the role %s may change the schema @name@, and so what clients are sent', recipient),
    string_agg(format('REVOKE %s ON %s %s FROM %s CASCADE;', privilege, kind, object, recipient), ' ')
  FROM grants WHERE grantee <> owner AND NOT CASE
    WHEN grantee = 0 THEN false
    WHEN (kind, privilege) IN (('SCHEMA', 'USAGE'), ('TABLE', 'SELECT'), ('SEQUENCE', 'SELECT')) THEN true
    ELSE grantee IN (SELECT oid FROM engines) AND privilege IN ('INSERT', 'UPDATE', 'DELETE', 'EXECUTE')
      AND object NOT IN ('@name@.withdrawn', '@name@.admitted') END
  GROUP BY recipient

UNION ALL SELECT 'pg_dump fails for the owner of the database, who may not read the schema @name@',
    'GRANT USAGE ON SCHEMA @name@ TO pg_database_owner; '
    || (SELECT format('GRANT SELECT ON %s TO pg_database_owner;', string_agg('@name@.' || relname, ', ')) FROM relations)
  WHERE NOT has_schema_privilege('pg_database_owner', '@name@', 'USAGE')
    OR EXISTS (SELECT FROM relations WHERE NOT has_table_privilege('pg_database_owner', oid, 'SELECT'))

-- A restore with --disable-triggers does not put them back as they were.
UNION ALL SELECT format('the trigger %I on %s does not always fire', tgname, tgrelid::regclass),
    format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I;', tgrelid::regclass, tgname)
  FROM relations JOIN pg_trigger ON tgrelid = relations.oid WHERE tgenabled <> 'A'
