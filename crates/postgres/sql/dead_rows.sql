-- Finding what came and went between two checks, and so left no visible row in the catalog: a partition or a child, or
-- another name for a schema. The commits in between may show the table in a state that it never had.
--
-- It does leave dead rows. The slot's `catalog_xmin` keeps those, and their index entries, until the stream has passed
-- the transaction that deleted them. No query can read them, but EXPLAIN counts the entries that a bitmap scan finds.
-- A *link* is a row of pg_inherits, and a table's `dead_links` are the dead ones that have been accounted for.

-- How many rows of the catalog have one of these keys, or with NULL any, and are dead or not committed yet.
CREATE OR REPLACE FUNCTION @name@.count_unseen_rows(catalog regclass, key name, objects anyarray) RETURNS int LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET enable_indexscan = on SET max_parallel_workers_per_gather = 0 SET jit = off AS $$
DECLARE
  query text := format('SELECT ctid FROM %s WHERE %I %s', catalog, key,
    CASE WHEN objects IS NOT NULL THEN format('= ANY (%L)', objects)
      ELSE format('>= %L', CASE WHEN pg_typeof(objects) = 'oid[]'::regtype THEN '0' ELSE '' END) END);
  plan json;
BEGIN
  -- A plain index scan removes the entries of the rows that were rolled back, or that the slot no longer keeps.
  EXECUTE query;
  PERFORM set_config('enable_bitmapscan', 'on', true), set_config('enable_indexscan', 'off', true);
  EXECUTE 'EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, FORMAT JSON) ' || query INTO plan;
  RETURN (plan #>> '{0,Plan,Plans,0,Actual Rows}')::numeric - (plan #>> '{0,Plan,Actual Rows}')::numeric;
END $$;

-- The members of these tables that can have children. A partition that has storage cannot.
CREATE OR REPLACE FUNCTION @name@.possible_parents(roots oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN roots || ARRAY(SELECT member FROM @name@.followed WHERE root = ANY (roots) AND member <> root AND coalesce(storage, 0) = 0);
END $$;

-- The count includes the links that open transactions are making.
CREATE OR REPLACE FUNCTION @name@.count_dead_links(roots oid[]) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.count_unseen_rows('pg_inherits', 'inhparent', @name@.possible_parents(roots));
END $$;

-- How many children open transactions are giving the table, going by their locks. Those may be another table's children,
-- unless `is_cautious`. Then every unseen link of the other tables that they have locked is taken off.
CREATE OR REPLACE FUNCTION @name@.count_open_links(root oid, is_cautious bool) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  parents oid[] := @name@.possible_parents(ARRAY[root]);
  attached oid[];
  made oid[];
  others oid[];
BEGIN
  WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
      AND (database IS NULL OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    ), makers AS MATERIALIZED (SELECT virtualtransaction FROM locks GROUP BY 1 HAVING CASE
      WHEN bool_or(relation = ANY (parents) AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'))
      THEN @name@.transaction_status((array_agg(transactionid ORDER BY age(transactionid) DESC)
        FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))[1]) = 'in progress' END
    ), held AS MATERIALIZED (SELECT relation, relkind, array_agg(mode) AS modes,
        relation = max(relation) OVER (PARTITION BY virtualtransaction) AS is_newest
      FROM locks JOIN makers USING (virtualtransaction) LEFT JOIN pg_class c ON c.oid = relation
      WHERE locktype = 'relation' AND relation <> ALL (parents) GROUP BY virtualtransaction, relation, relkind)
  SELECT array_agg(relation) FILTER (WHERE relkind IS NOT NULL AND 'AccessExclusiveLock' = ANY (modes)),
      array_agg(relation) FILTER (WHERE relkind IS NULL), array_agg(relation)
    INTO attached, made, others FROM held WHERE modes && '{ShareUpdateExclusiveLock,AccessExclusiveLock}' AND CASE
      WHEN relkind IS NOT NULL THEN relkind IN ('r', 'p', 'f')
      -- The kind of a new relation cannot be seen, and an index has a link too. Building one takes this lock on its table.
      WHEN 'ShareLock' = ANY (modes) THEN true
      WHEN is_newest THEN @name@.count_unseen_rows('pg_index', 'indexrelid', ARRAY[relation]) = 0 END;
  -- A table that is merely locked may have a dead link. Attaching one writes all its columns, and dropping it the system's too.
  RETURN greatest(0, (SELECT count(*) FROM unnest(attached) child WHERE CASE
      WHEN EXISTS (SELECT FROM pg_inherits WHERE inhrelid = child) THEN false
      WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = child AND NOT attisdropped
        AND (attnum > 0) <> (xmax <> '0' AND @name@.transaction_status(xmax) = 'in progress')) THEN false
      ELSE @name@.count_unseen_rows('pg_inherits', 'inhrelid', ARRAY[child]) > 0 END)
    + CASE WHEN made IS NULL THEN 0 ELSE @name@.count_unseen_rows('pg_inherits', 'inhrelid', made) END
    -- DETACH PARTITION CONCURRENTLY begins by updating a link.
    + (SELECT count(*) FROM pg_inherits WHERE NOT is_cautious AND inhparent = ANY (parents)
      AND CASE WHEN xmax <> '0' THEN @name@.transaction_status(xmax) = 'in progress' END)
    - CASE WHEN others IS NULL OR NOT is_cautious THEN 0 ELSE @name@.count_unseen_rows('pg_inherits', 'inhparent', others) END);
END $$;

-- Those of the tables, by default all, whose `count_dead_links` is not zero. There are few, so they are found by halving.
CREATE OR REPLACE FUNCTION @name@.tables_with_dead_links(roots oid[] DEFAULT NULL, OUT parent oid, OUT links int)
RETURNS SETOF record LANGUAGE plpgsql AS $$
BEGIN
  roots := coalesce(roots, ARRAY(SELECT member FROM @name@.followed WHERE dead_links IS NOT NULL ORDER BY 1));
  IF roots = '{}' THEN RETURN; END IF;
  parent := roots[1];
  links := @name@.count_dead_links(roots);
  IF links > 0 AND cardinality(roots) = 1 THEN
    RETURN NEXT;
  ELSIF links > 0 THEN
    RETURN QUERY SELECT * FROM @name@.tables_with_dead_links(roots[:cardinality(roots) / 2])
      UNION ALL SELECT * FROM @name@.tables_with_dead_links(roots[cardinality(roots) / 2 + 1:]);
  END IF;
END $$;

-- Stops accounting for the dead links that Postgres has removed, since a new one could hide in their place. The monitor
-- calls it every second. Returns whether there were any.
CREATE OR REPLACE FUNCTION @name@.lower_dead_links() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.followed SET dead_links = least(dead_links, @name@.count_dead_links(ARRAY[member]))
    WHERE member IN (SELECT member FROM @name@.followed
      WHERE CASE WHEN dead_links > 0 THEN @name@.count_dead_links(ARRAY[member]) < dead_links END FOR UPDATE SKIP LOCKED);
  RETURN FOUND;
END $$;

-- Makes the examination that follows find a migration of the table which may have changed all its rows.
CREATE OR REPLACE FUNCTION @name@.record_passing_migration(parent oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.followed SET row_versions = row_versions || '{"passing": ["Structure", null, "", ""]}'
    WHERE member = parent AND row_versions IS NOT NULL;
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings, @name@.followed
    WHERE member = parent AND premises IS NOT NULL AND NOT @name@.has_departed(parent);
END $$;

-- Each table that has more dead links than were accounted for. `was_unattended` says that the check covers a time with no
-- leader, in which nothing lowered the counts. Without event triggers no link is then taken to be accounted for.
DROP FUNCTION IF EXISTS @name@.find_passing_children;
CREATE FUNCTION @name@.find_passing_children(was_unattended bool) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  suspect oid;
  links int;
  open_links int;
  is_inferred bool;
  known int;
  are_remnants bool;
BEGIN
  <<suspects>> FOR suspect, links IN SELECT * FROM @name@.tables_with_dead_links() LOOP
    -- A transaction that begins or commits between two of these readings makes them disagree, but not every time.
    FOR attempt IN 1..6 LOOP
      SELECT row_versions IS NOT NULL, dead_links INTO is_inferred, known FROM @name@.followed WHERE member = suspect;
      IF is_inferred AND was_unattended THEN known := 0; END IF;
      CONTINUE suspects WHEN (links > known) IS NOT TRUE;
      links := @name@.count_dead_links(ARRAY[suspect]);
      open_links := @name@.count_open_links(suspect, is_inferred);
      IF is_inferred THEN links := greatest(links, @name@.count_dead_links(ARRAY[suspect])); END IF;
      links := links - open_links;
    END LOOP;
    -- A full index page merges the entries of one parent, and only a vacuum then removes those that the slot does not keep.
    -- The index of children is not affected.
    are_remnants := @name@.count_unseen_rows('pg_inherits', 'inhrelid', NULL::oid[]) = 0;
    IF are_remnants THEN links := least(links, @name@.count_dead_links(ARRAY[suspect])); END IF;
    -- A trigger that has locked the row is about to account for its own links.
    UPDATE @name@.followed SET dead_links = links WHERE links > known AND CASE WHEN is_inferred THEN member = suspect
      ELSE member = (SELECT member FROM @name@.followed WHERE member = suspect AND dead_links = known FOR UPDATE SKIP LOCKED) END;
    IF FOUND AND NOT are_remnants AND EXISTS (SELECT FROM @name@.followed
        WHERE member = suspect AND (is_inferred OR premises IS NOT NULL AND NOT @name@.has_departed(suspect))) THEN
      RETURN NEXT suspect;
    END IF;
  END LOOP;
END $$;

-- Makes the tables that may have had a passing child leave where the stream has stopped, and returns the records of that
-- as `infer_migrations` does. It must come after the tables have been compared, since a child can go at any moment.
CREATE OR REPLACE FUNCTION @name@.infer_passing_children(was_unattended bool, writer xid[], after int8, has_position bool)
RETURNS json[] LANGUAGE plpgsql AS $$
DECLARE
  parents oid[] := ARRAY(SELECT @name@.find_passing_children(was_unattended));
  noted int8 := @name@.wal_end();
  migrations json[] := ARRAY(SELECT json_build_object('id', parent::int8, 'after', after, 'noted', noted,
      'writer', writer[1]::text::int8, 'definition', NULL, 'defaulted', '[]'::json,
      'differences', '[{"kind": "Structure", "slot": null, "change": "Removed", "is_by_others": true}]'::json) FROM unnest(parents) parent);
BEGIN
  IF parents = '{}' THEN RETURN '{}'; END IF;
  IF NOT has_position THEN
    PERFORM @name@.begin_new_history();
    RETURN '{}';
  END IF;
  INSERT INTO @name@.inferred SELECT noted, unnest(migrations);
  PERFORM @name@.write_watermark();
  RETURN migrations;
END $$;

-- Accounts for the links of an announced command, which has given the table these members and removed those. Any more
-- than it explains are left for the next check, unless the triggers have been off, since the table then leaves and takes its
-- count with it. The caller has locked the table's row.
CREATE OR REPLACE FUNCTION @name@.account_for_links(parent oid, added oid[], removed oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  explained int := (SELECT dead_links + cardinality(removed) FROM @name@.followed WHERE member = parent);
  links int := @name@.count_dead_links(ARRAY[parent]);
BEGIN
  IF explained IS NULL THEN RETURN; END IF;
  IF links > explained AND added <> '{}' THEN
    explained := explained + @name@.count_unseen_rows('pg_inherits', 'inhparent', added);
  END IF;
  IF links > explained AND EXISTS (SELECT FROM @name@.followed WHERE member = parent AND stamp <> @name@.continuity_stamp(parent))
      AND @name@.count_open_links(parent, false) = 0 AND @name@.count_dead_links(ARRAY[parent]) > explained THEN
    PERFORM @name@.record_passing_migration(parent);
  END IF;
  UPDATE @name@.followed SET dead_links = least(links, explained) WHERE member = parent;
END $$;

-- The `xmin` of the table's schema, and those of its enums' schemas.
CREATE OR REPLACE FUNCTION @name@.current_schema_versions(root oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT jsonb_object_agg(oid, xmin::text) FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM pg_class WHERE oid = root
    UNION SELECT typnamespace FROM pg_type WHERE oid = ANY (@name@.custom_types(root)) AND typtype = 'e'))
$$;

-- Whether the schema may have been renamed twice. Each rename adds index entries. A GRANT does so too if the row's page is
-- full, but under the same name. So may another schema that had this name meanwhile, but a swap needs a spare name.
CREATE OR REPLACE FUNCTION @name@.may_have_had_other_name(schema oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  entries int := @name@.count_unseen_rows('pg_namespace', 'oid', ARRAY[schema]);
BEGIN
  IF entries < 2 THEN RETURN false; END IF;
  RETURN entries <> @name@.count_unseen_rows('pg_namespace', 'nspname', ARRAY(SELECT nspname FROM pg_namespace WHERE oid = schema))
    OR @name@.count_unseen_rows('pg_namespace', 'nspname', NULL::name[])
      > @name@.count_unseen_rows('pg_namespace', 'nspname', ARRAY(SELECT nspname FROM pg_namespace));
END $$;

-- Records the table if one of its schemas may have been renamed and renamed back, other than inside the transaction
-- `writer`.
CREATE OR REPLACE FUNCTION @name@.find_passing_schema_names(parent oid, writer xid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  earlier jsonb := (SELECT schema_versions FROM @name@.followed WHERE member = parent);
  versions jsonb := @name@.current_schema_versions(parent);
BEGIN
  IF earlier IS NOT DISTINCT FROM versions THEN RETURN; END IF;
  UPDATE @name@.followed SET schema_versions = versions WHERE member = parent;
  IF EXISTS (SELECT FROM jsonb_each_text(versions) WHERE CASE WHEN earlier ->> key <> value AND value::xid <> ALL (writer)
      THEN @name@.may_have_had_other_name(key::oid) END) THEN
    PERFORM @name@.record_passing_migration(parent);
  END IF;
END $$;

-- Takes what the table has as it joins to be accounted for. A table that is joined again keeps what it had.
CREATE OR REPLACE FUNCTION @name@.begin_counting_dead_rows(parent oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  links int := @name@.count_dead_links(ARRAY[parent]);
BEGIN
  UPDATE @name@.followed SET since = @name@.wal_end(), schema_versions = @name@.current_schema_versions(parent),
      dead_links = CASE WHEN links = 0 THEN 0 ELSE greatest(links - @name@.count_open_links(parent, false), 0) END
    WHERE member = parent AND dead_links IS NULL;
END $$;

-- These tables joined under an earlier version, which recorded neither their dead rows nor their `printers`.
DO $$ BEGIN
  UPDATE @name@.followed SET row_versions = row_versions || coalesce((SELECT jsonb_object_agg(key, value)
      FROM jsonb_each(@name@.current_row_versions(member)) WHERE key LIKE '% printer %'), '{}')
    WHERE dead_links IS NULL AND row_versions IS NOT NULL AND EXISTS (SELECT FROM @name@.printers(@name@.custom_types(member)));
  PERFORM @name@.begin_counting_dead_rows(member) FROM @name@.followed
    WHERE dead_links IS NULL AND (premises IS NOT NULL OR row_versions IS NOT NULL);
END $$;
