-- Those of the relations in $1 whose replica identity an engine has replaced, with the statements that put it back. It calls
-- none of our functions, so that it works once they have gone.
--
-- The record is the arguments of a trigger that never fires. Unlike a row of ours it goes wherever its table does, through
-- dumps, renames and a new installation, and all of a database's engines share it.
SELECT c.oid AS relation, CASE WHEN is_nothing THEN 'n' WHEN identity.is_named THEN 'i' ELSE 'd' END::"char" AS former,
  CASE WHEN identity.is_named THEN identity.indexrelid END AS former_index,
  CASE WHEN relreplident = 'f' THEN format('ALTER TABLE %s REPLICA IDENTITY %s', c.oid::regclass, CASE WHEN is_nothing THEN 'NOTHING'
    WHEN identity.is_named THEN format('USING INDEX %I', identity.name) ELSE 'DEFAULT' END) END AS restoring,
  format('DROP TRIGGER sharedview_replica_identity ON %s', c.oid::regclass) AS forgetting,
  publications.*
FROM pg_trigger marker JOIN pg_class c ON c.oid = tgrelid,
  LATERAL (SELECT position('NOTHING'::bytea IN tgargs) = 1 AS is_nothing,
    c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)) AS lineage OFFSET 0) it
  -- The index is known by its name, which a dump keeps, and by its oid, which a rename keeps. If it is unfit, the key serves.
  LEFT JOIN LATERAL (SELECT i.relname AS name, indexrelid, indkey, by_name OR by_oid AS is_named
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid, decode('00', 'hex') zero,
      LATERAL (SELECT position(zero || convert_to(i.relname, getdatabaseencoding()) || zero IN tgargs) > 0 AS by_name,
        position(zero || indexrelid::text::bytea || zero IN tgargs) > 0 AS by_oid) matched
    WHERE indrelid = c.oid AND NOT is_nothing AND (by_name OR by_oid OR indisprimary)
      AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1]) AND NOT attnotnull)
    ORDER BY by_name DESC, by_oid DESC LIMIT 1) identity ON true,
  LATERAL (SELECT bool_or(pubname = '@name@') IS TRUE AS is_ours,
      -- Another engine needs FULL too. So does a publication that was made meanwhile, if the former identity is not enough for it.
      bool_or(pubname <> '@name@' AND (
        starts_with(pubname, 'sharedview') AND EXISTS (SELECT FROM pg_publication twin WHERE twin.pubname = p.pubname || '_facts')
        OR (pubupdate OR pubdelete) AND relreplident = 'f' AND relkind = 'r' AND (identity.name IS NULL OR EXISTS (
          SELECT FROM pg_publication_rel r JOIN pg_depend ON classid = 'pg_publication_rel'::regclass AND objid = r.oid
            JOIN pg_attribute filtered ON filtered.attrelid = refobjid AND filtered.attnum = refobjsubid
          WHERE prpubid = p.oid AND prrelid = ANY (lineage) AND prqual IS NOT NULL AND filtered.attname NOT IN (
            SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey)))))) IS TRUE AS is_needed_by_others
    FROM pg_publication p
    -- A publication FOR ALL TABLES lists only its exceptions.
    WHERE puballtables <> EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (lineage))
      OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class line ON line.relnamespace = pnnspid
        WHERE pnpubid = p.oid AND line.oid = ANY (lineage))) publications
WHERE tgrelid = ANY ($1) AND tgname = 'sharedview_replica_identity'
  -- Postgres refuses to alter a partition that is being detached.
  AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (lineage) AND inhdetachpending)
