-- Digests of the functions, columns, indexes and triggers in the schema: of this version's `own`, and of the `whole`.
-- A dump and its restore keep them.
WITH objects AS (
@contents@)
SELECT md5(string_agg(item, ' ' ORDER BY item COLLATE "C") FILTER (WHERE is_ours)) AS own,
  md5(string_agg(item, ' ' ORDER BY item COLLATE "C")) AS whole FROM (
  SELECT is_ours, proname || prosrc FROM objects JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
  UNION ALL SELECT is_ours, concat_ws(' ', relname, part) FROM objects JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid,
    LATERAL (SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
      UNION ALL SELECT indkey::text FROM pg_index WHERE indrelid = c.oid
      UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = c.oid) parts(part)
) items(is_ours, item)
