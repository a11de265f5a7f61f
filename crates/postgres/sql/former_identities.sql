-- The replica identity that each relation in $1 had before an engine replaced it, with the statements that put it back.
-- `forgetting` is NULL if there is no record, and the rest is then a guess. It calls none of our functions, so that it works
-- once they have gone.
--
-- The record is the arguments of a trigger that never fires. Unlike a row of ours it goes wherever its table does, through
-- dumps, renames and a new installation, and all of a database's engines share it.
SELECT c.oid AS relation, CASE WHEN is_nothing THEN 'n' WHEN identity.is_index THEN 'i' ELSE 'd' END::"char" AS former,
  CASE WHEN identity.is_index THEN identity.indexrelid END AS former_index,
  CASE WHEN relreplident = 'f' THEN format('ALTER TABLE %s REPLICA IDENTITY %s', c.oid::regclass, CASE WHEN is_nothing THEN 'NOTHING'
    WHEN identity.is_index THEN format('USING INDEX %I', identity.name) ELSE 'DEFAULT' END) END AS restoring,
  CASE WHEN marker.oid IS NOT NULL THEN format('DROP TRIGGER sharedview_replica_identity ON %s', c.oid::regclass) END AS forgetting,
  publications.*
FROM pg_class c LEFT JOIN pg_trigger marker ON tgrelid = c.oid AND tgname = 'sharedview_replica_identity',
  LATERAL (SELECT position('NOTHING'::bytea IN tgargs) = 1 IS TRUE AS is_nothing, position('DEFAULT'::bytea IN tgargs) = 1 IS TRUE AS is_default,
    c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)) AS lineage OFFSET 0) it
  -- Postgres fails the updates unless the identity has each column of a row filter, and none that a column list leaves out.
  CROSS JOIN LATERAL (SELECT coalesce(array_agg(attname) FILTER (WHERE prqual::text ~ (':varattno ' || attnum || ' ')), '{}') AS filtered,
      coalesce(array_agg(attname) FILTER (WHERE attnum <> ALL (prattrs::int2[])), '{}') AS unlisted
    FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_attribute ON attrelid = prrelid
    WHERE prrelid = ANY (lineage) AND (prqual IS NOT NULL OR prattrs IS NOT NULL) AND (pubupdate OR pubdelete) AND pubname <> '@name@') needs
  -- The index is known by its name, which a dump keeps, and by its oid, which a rename keeps. Without it, the primary key
  -- serves, unless only another index suits the row filters.
  LEFT JOIN LATERAL (SELECT i.relname AS name, indexrelid, keys, by_name OR by_oid OR NOT indisprimary AS is_index
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid, decode('00', 'hex') zero,
      LATERAL (SELECT array_agg(attname) AS keys, bool_and(attnotnull) AS has_no_nulls
        FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])) key_columns,
      LATERAL (SELECT position(zero || convert_to(i.relname, getdatabaseencoding()) || zero IN tgargs) > 0 IS TRUE AS by_name,
        position(zero || indexrelid::text::bytea || zero IN tgargs) > 0 IS TRUE AS by_oid,
        NOT is_default AND filtered <> '{}' AND filtered <@ keys AND NOT unlisted && keys AS suits) matched
    WHERE indrelid = c.oid AND NOT is_nothing AND (by_name OR by_oid OR suits OR indisprimary)
      AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL AND has_no_nulls
    ORDER BY by_name DESC, by_oid DESC, suits DESC, indisprimary DESC, indnkeyatts, indexrelid LIMIT 1) identity ON true,
  LATERAL (SELECT bool_or(pubname = '@name@') IS TRUE AS is_ours,
      -- Another engine needs FULL too. So does a publication that was made meanwhile, if the former identity is not enough for it.
      bool_or(pubname <> '@name@' AND (
        starts_with(pubname, 'sharedview') AND EXISTS (SELECT FROM pg_publication twin WHERE twin.pubname = p.pubname || '_facts')
        OR (pubupdate OR pubdelete) AND relreplident = 'f' AND relkind = 'r' AND (filtered <@ identity.keys) IS NOT TRUE)) IS TRUE AS is_needed_by_others
    FROM pg_publication p
    -- A publication FOR ALL TABLES lists only its exceptions.
    WHERE puballtables <> EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (lineage))
      OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class line ON line.relnamespace = pnnspid
        WHERE pnpubid = p.oid AND line.oid = ANY (lineage))) publications
WHERE c.oid = ANY ($1)
  -- Postgres refuses to alter a partition that is being detached.
  AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (lineage) AND inhdetachpending)
