-- The objects that the scripts would change or drop, and that no version of the engine has made.
SELECT classid, objid FROM (
@contents@) contents
  -- Another version has other objects, and its checksum vouches for them. An earlier one may have counted in the
  -- application's tables, but it dropped every function that was not its own.
  WHERE NOT is_ours AND NOT EXISTS (
    SELECT FROM regexp_match(obj_description(to_regnamespace('@name@'), 'pg_namespace'), 'version (\d{1,9}), checksum (\w+)') label
    WHERE (classid = 'pg_proc'::regclass OR classid = 'pg_class'::regclass AND label[1]::int > @version@) AND label[2] = (SELECT whole FROM (
@checksum@) sums))
UNION ALL SELECT 'pg_publication'::regclass, oid FROM pg_publication p WHERE pubname = '@name@_facts' AND (puballtables
  -- The doctor must work while that catalog is locked, which is one of the things that it reports.
  OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_publication_namespace'::regclass
    AND refclassid = 'pg_publication'::regclass AND refobjid = p.oid)
  OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
    WHERE prpubid = p.oid AND relnamespace IS DISTINCT FROM to_regnamespace('@name@')))
