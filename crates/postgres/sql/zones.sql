-- The time zones that sessions may begin with, as `zone::Settings`. It runs each second, and there may be a role and a table
-- for each of many tenants. So it goes from the grants to their roles' members, and never tests each role against each table.
WITH RECURSIVE of_all AS (
    SELECT setrole, setdatabase, substr(setting, length('TimeZone=') + 1) AS zone
    FROM pg_db_role_setting, unnest(setconfig) setting WHERE starts_with(setting, 'TimeZone=')
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
  overrides AS (SELECT * FROM of_all WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))),
  logged AS (SELECT oid, relowner, relacl FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence = 'p'),
  grants(acl) AS (SELECT coalesce(relacl, acldefault('r', relowner)) FROM logged
    UNION ALL SELECT attacl FROM logged JOIN pg_attribute ON attrelid = oid WHERE attacl IS NOT NULL AND NOT attisdropped),
  -- PUBLIC is 0. A member counts even if it must SET ROLE first, since it then keeps its own zone.
  writers(role) AS (
    SELECT grantee FROM grants, aclexplode(nullif(acl, '{}')) WHERE privilege_type IN ('INSERT', 'UPDATE')
    UNION SELECT oid FROM pg_roles WHERE rolsuper OR rolname = 'pg_write_all_data'
    UNION SELECT member FROM writers, LATERAL (SELECT member FROM pg_auth_members WHERE roleid = role
      UNION ALL SELECT datdba FROM pg_database WHERE datname = current_database() AND role = 'pg_database_owner'::regrole OFFSET 0) members)
SELECT json_build_object(
  'of_role', (SELECT zone FROM overrides WHERE setrole <> 0 ORDER BY setdatabase DESC LIMIT 1),
  'of_database', (SELECT zone FROM overrides WHERE setrole = 0 ORDER BY setdatabase DESC LIMIT 1),
  'of_writers', ARRAY(SELECT DISTINCT ON (zone)
      json_build_object('zone', zone, 'role', setrole::regrole::text, 'database', quote_ident(current_database()))
    FROM (SELECT DISTINCT ON (setrole) setrole, zone FROM of_all ORDER BY setrole, setdatabase DESC) own
    -- An object is searched by halves, whatever the planner expects of its size.
    WHERE CASE WHEN (SELECT rolcanlogin FROM pg_roles WHERE oid = setrole)
      THEN (SELECT jsonb_object_agg(role, true) FROM writers) ?| ARRAY['0', setrole::text]
        AND has_database_privilege(setrole, current_database(), 'CONNECT') END
    ORDER BY zone, setrole),
  'of_session', (SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'),
  'is_superuser', (SELECT rolsuper FROM pg_roles WHERE rolname = current_user))
