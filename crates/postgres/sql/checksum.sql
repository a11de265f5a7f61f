-- A digest of the schema's functions, columns, indexes and triggers. A dump and its restore keep it.
WITH objects AS (
  SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('@name@')
)
SELECT md5(string_agg(item, ' ' ORDER BY item COLLATE "C")) FROM (
  SELECT proname || prosrc FROM objects JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
  UNION ALL SELECT concat_ws(' ', relname, part) FROM objects JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid,
    LATERAL (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
      UNION ALL SELECT indkey::text FROM pg_index WHERE indrelid = c.oid
      UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = c.oid) parts(part)
) items(item)
