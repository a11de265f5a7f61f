-- `installation::Inventory`: what the engine's schema holds. It runs nothing that it finds there.
SELECT json_build_object(
  'version', label[1]::int,
  'is_as_installed', label[2] IS NOT DISTINCT FROM (SELECT own FROM (
@checksum@) sums),
  'has_tables', (SELECT count(*) = 7 FROM pg_class
    WHERE relnamespace = n.oid AND relname IN ('settings', 'judged', 'facts', 'vouched', 'vouched_run', 'cleared', 'given_up')),
  'has_only_tables', (SELECT bool_and(classid = 'pg_class'::regclass) IS TRUE FROM (
@contents@) contents WHERE is_ours),
  'lacks_keys', EXISTS (SELECT FROM pg_class c WHERE relnamespace = n.oid AND relname IN ('followed', 'watched', 'harmless_writers', 'lives')
    AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)),
  -- What `with_grants` gives. A right that PUBLIC has does not count, since `repair` revokes it.
  'has_rights', pg_has_role(nspowner, 'USAGE') OR has_schema_privilege(n.oid, 'USAGE') AND NOT EXISTS (SELECT FROM (
@contents@) contents
    LEFT JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
    LEFT JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid
    WHERE is_ours AND NOT CASE
      WHEN c.oid IS NULL THEN EXISTS (SELECT FROM aclexplode(proacl) WHERE CASE WHEN grantee <> 0 THEN pg_has_role(grantee, 'USAGE') END)
      ELSE (SELECT bool_and(has_table_privilege(c.oid, needed)) FROM unnest(CASE WHEN relkind = 'S' THEN '{SELECT,UPDATE}'
        WHEN relname IN ('withdrawn', 'admitted') THEN '{SELECT}' ELSE '{SELECT,INSERT,UPDATE,DELETE}' END::text[]) needed) END),
  'has_foreign_objects', EXISTS (SELECT FROM (
@contents@) contents
    LEFT JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
    LEFT JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid
    -- We do not know a later version's names.
    WHERE (is_ours OR label[1]::int > @version@)
      AND (NOT pg_has_role(coalesce(proowner, relowner), nspowner, 'USAGE')
        OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid WHERE tgrelid = c.oid AND f.pronamespace <> n.oid))),
  -- As `events_publication_version` in catalog_events.sql.
  'publishes_events', EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    JOIN pg_class c ON c.oid = prrelid WHERE pubname = '@name@_facts' AND pubinsert AND relnamespace = n.oid
      AND relname = 'facts' AND prqual IS NULL AND prattrs IS NULL))
FROM pg_namespace n, regexp_match(obj_description(n.oid, 'pg_namespace'), 'version (\d{1,9}), checksum (\w+)') label
WHERE nspname = '@name@'
