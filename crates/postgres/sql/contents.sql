-- Each object in the engine's schema, and whether it is one that this version makes. The application can have objects
-- there too, even under our names: by default, a role creates its tables in the schema that has the role's name.
SELECT classid, objid, is_marked AND CASE classid
    -- Scripts add columns later on, and give every table that trigger.
    WHEN 'pg_class'::regclass THEN EXISTS (SELECT FROM pg_class c JOIN (VALUES @relations@) ours(name, columns) ON relname = name
      WHERE c.oid = objid AND relkind IN ('r', 'S') AND (columns::name[] <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid)
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'skip_restored_rows')))
    -- A lesser role's overload could be called in place of our function, so it counts as damage to that function.
    WHEN 'pg_proc'::regclass THEN EXISTS (SELECT FROM pg_proc p WHERE p.oid = objid AND proname = ANY ('{@functions@}')
      AND (concat(proname, '(', CASE WHEN pronargs > 0 THEN coalesce(proargnames[1], '?') END) = ANY ('{@signatures@}')
        OR NOT pg_has_role(proowner, nspowner, 'USAGE')))
    ELSE false END AS is_ours
  FROM pg_namespace n JOIN pg_depend ON refclassid = 'pg_namespace'::regclass AND refobjid = n.oid AND deptype = 'n',
    -- Nothing is ours in a schema that we never installed. Early versions and some restores leave no comment.
    LATERAL (SELECT obj_description(n.oid, 'pg_namespace') LIKE 'Installed by sharedview%' IS TRUE
      OR (SELECT count(*) = 2 FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
        WHERE relnamespace = n.oid AND relname = 'settings' AND (attnum, attname) IN ((1, 'secret'), (2, 'version'))) OFFSET 0) mark(is_marked)
  WHERE nspname = '@name@'
    -- Version 39 made this view when it was needed. See major_upgrades.sql.
    AND NOT EXISTS (SELECT FROM pg_class c WHERE classid = 'pg_class'::regclass AND c.oid = objid AND relname = 'pg_upgrade_guard' AND relkind = 'm')
