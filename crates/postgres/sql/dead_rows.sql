-- Finding what came and went between two checks, and so left no visible row in the catalog: a partition or a child, or
-- another name for a schema. The commits in between may show the table in a state that it never had.
--
-- It does leave dead rows. The slot's `catalog_xmin` keeps those, and their index entries, until the stream has passed
-- the transaction that deleted them. No query can read them, but EXPLAIN counts the entries that a bitmap scan finds.
-- A *link* is a row of pg_inherits, and a table's `dead_links` are the dead ones that have been accounted for.

-- How many rows of the catalog meet a condition on an index's columns, and are dead or not committed yet.
CREATE OR REPLACE FUNCTION @name@.count_unseen_where(catalog regclass, condition text) RETURNS int LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET enable_indexscan = on SET max_parallel_workers_per_gather = 0 SET jit = off AS $$
DECLARE
  query text := format('SELECT ctid FROM %s WHERE %s', catalog, condition);
  plan json;
BEGIN
  -- A plain index scan removes the entries of the rows that were rolled back, or that the slot no longer keeps.
  EXECUTE query;
  PERFORM set_config('enable_bitmapscan', 'on', true), set_config('enable_indexscan', 'off', true);
  EXECUTE 'EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, FORMAT JSON) ' || query INTO plan;
  RETURN (plan #>> '{0,Plan,Plans,0,Actual Rows}')::numeric - (plan #>> '{0,Plan,Actual Rows}')::numeric;
END $$;

-- The same for the rows that have one of these keys, or with NULL any.
CREATE OR REPLACE FUNCTION @name@.count_unseen_rows(catalog regclass, key name, objects anyarray) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.count_unseen_where(catalog, format('%I %s', key, CASE WHEN objects IS NOT NULL THEN format('= ANY (%L)', objects)
    ELSE format('>= %L', CASE WHEN pg_typeof(objects) = 'oid[]'::regtype THEN '0' ELSE '' END) END));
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

-- A count cannot tell one dead link from another, so a new one could hide in the place of one that Postgres has removed. A
-- *listing* rules that out. It describes all of the database's unseen links by the range of their children's oids. Of the
-- relations in that range, the `former` children have such a link, and the `others` do not. A new link is outside the range,
-- or belongs to one of the others, or has changed the `children_version`.
CREATE OR REPLACE FUNCTION @name@.count_unseen_children(low int8, high int8) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  IF low > high THEN RETURN 0; END IF;
  RETURN @name@.count_unseen_where('pg_inherits', format('inhrelid BETWEEN %L AND %L', low, high));
END $$;

-- Those of the relations that have an unseen link as a child. There are few, so they are found by halving.
CREATE OR REPLACE FUNCTION @name@.former_children(relations oid[]) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  IF relations = '{}' OR @name@.count_unseen_rows('pg_inherits', 'inhrelid', relations) = 0 THEN RETURN '{}'; END IF;
  IF cardinality(relations) = 1 THEN RETURN relations; END IF;
  RETURN @name@.former_children(relations[:cardinality(relations) / 2]) || @name@.former_children(relations[cardinality(relations) / 2 + 1:]);
END $$;

-- A value that changes whenever one of the `former` tables becomes a child, which writes its columns, or is dropped. A
-- relation that is still being made in the range has only a lock.
CREATE OR REPLACE FUNCTION @name@.children_version(low int8, high int8, former oid[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  makers text[] := ARRAY(SELECT DISTINCT virtualtransaction FROM pg_locks WHERE relation::int8 BETWEEN low AND high
    AND mode = 'AccessExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) ORDER BY 1);
BEGIN
  RETURN md5(concat(makers, ARRAY(SELECT CASE WHEN relispartition THEN ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = c.oid)
      ELSE ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum) END::text
    FROM pg_class c WHERE oid = ANY (former) AND relkind IN ('r', 'p', 'f') ORDER BY oid)));
END $$;

-- How many more entries the index of parents has than that of children. Postgres removes them from each separately.
CREATE OR REPLACE FUNCTION @name@.count_remnants() RETURNS int LANGUAGE sql AS $$
  SELECT @name@.count_unseen_rows('pg_inherits', 'inhparent', NULL::oid[]) - @name@.count_unseen_rows('pg_inherits', 'inhrelid', NULL::oid[])
$$;

CREATE OR REPLACE FUNCTION @name@.list_unseen_links() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  low int8 := 0;
  high int8 := 4294967295;
  relations oid[];
  former oid[];
  version text;
BEGIN
  FOR place IN REVERSE 31..0 LOOP
    IF @name@.count_unseen_children(low, low + (1::int8 << place) - 1) = 0 THEN low := low + (1::int8 << place); END IF;
    IF @name@.count_unseen_children(high - (1::int8 << place) + 1, high) = 0 THEN high := high - (1::int8 << place); END IF;
  END LOOP;
  relations := ARRAY(SELECT oid FROM pg_class WHERE oid::int8 BETWEEN low AND high AND relkind IN ('r', 'p', 'f', 'i', 'I') ORDER BY 1);
  former := @name@.former_children(relations);
  version := @name@.children_version(low, high, former);
  RETURN jsonb_build_object('low', low, 'high', high, 'version', version, 'former', former::text,
    'others', ARRAY(SELECT unnest(relations) EXCEPT SELECT unnest(former))::text,
    'links', @name@.count_unseen_children(low, high), 'remnants', @name@.count_remnants());
END $$;

-- Whether no link of any table has died since the listing, and whether Postgres has removed none.
CREATE OR REPLACE FUNCTION @name@.compare_links(listing jsonb, OUT has_no_new bool, OUT has_all_old bool) LANGUAGE plpgsql AS $$
DECLARE
  low int8 := listing -> 'low';
  high int8 := listing -> 'high';
  former oid[] := listing ->> 'former';
  inside int;
  of_others int;
BEGIN
  has_no_new := false;
  has_all_old := false;
  IF listing IS NULL THEN RETURN; END IF;
  inside := @name@.count_unseen_children(low, high);
  of_others := @name@.count_unseen_rows('pg_inherits', 'inhrelid', (listing ->> 'others')::oid[]);
  has_no_new := of_others + @name@.count_unseen_children(0, low - 1) + @name@.count_unseen_children(high + 1, 4294967295) = 0;
  has_all_old := listing @> jsonb_build_object('links', inside - of_others, 'remnants', @name@.count_remnants())
    -- A table that is being attached would make up for a link that has gone.
    AND NOT EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation
      WHERE relation = ANY (former) AND mode = 'AccessExclusiveLock' AND NOT relispartition);
  IF listing ->> 'version' <> @name@.children_version(low, high, former) THEN
    has_no_new := false;
    has_all_old := false;
  END IF;
END $$;

-- A listing that was made before some links were counted, in the form in which it may be kept with their count. If a link
-- has come in between, the listing could not show its removal.
CREATE OR REPLACE FUNCTION @name@.settle_listing(listing jsonb) RETURNS jsonb LANGUAGE sql AS $$
  SELECT CASE WHEN has_no_new THEN listing ELSE listing - 'links' END FROM @name@.compare_links(listing)
$$;

-- Stops accounting for the dead links that Postgres has removed. The monitor calls it every second. Returns whether there
-- were any.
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
    WHERE CASE WHEN member = parent AND premises IS NOT NULL THEN NOT @name@.excuse(parent) END;
END $$;

-- Each table that has more dead links than were accounted for, or in whose count a new one may hide.
CREATE FUNCTION @name@.find_passing_children() RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  suspect oid;
  links int;
  unseen int;
  open_links int;
  account record;
  compared record;
  listing jsonb;
  known int;
  are_remnants bool;
BEGIN
  <<suspects>> FOR suspect, links IN SELECT * FROM @name@.tables_with_dead_links() LOOP
    listing := NULL;
    -- A transaction that begins or commits between two of these readings makes them disagree, but not every time.
    FOR attempt IN 1..6 LOOP
      SELECT row_versions IS NOT NULL AS is_inferred, dead_links, links_since, links_listing INTO account
        FROM @name@.followed WHERE member = suspect;
      CONTINUE suspects WHEN account.dead_links IS NULL;
      compared := @name@.compare_links(account.links_listing);
      -- Postgres may remove a link that the listing lacks, if the slot passes it before a check has been kept, as on a standby.
      known := CASE WHEN compared.has_no_new OR compared.has_all_old
            AND (NOT account.links_listing ? 'lacks_links' OR @name@.is_kept_since((account.links_listing ->> 'since')::xid8))
          OR age(account.links_since::xid) <= (SELECT age(catalog_xmin) FROM @name@.own_slot()) THEN account.dead_links ELSE 0 END;
      -- The listing is made again once a link has been removed, or the triggers have accounted for one that it lacks.
      CONTINUE suspects WHEN links <= known
        AND (account.dead_links = 0 OR compared.has_all_old AND NOT account.links_listing ? 'lacks_links');
      EXIT WHEN attempt = 6 OR listing IS NOT NULL AND links <= known;
      -- Open transactions usually explain a first excess.
      IF listing IS NULL AND (attempt > 1 OR links <= known) THEN listing := @name@.list_unseen_links(); END IF;
      links := @name@.count_dead_links(ARRAY[suspect]);
      unseen := links;
      open_links := @name@.count_open_links(suspect, account.is_inferred);
      IF account.is_inferred THEN links := greatest(links, @name@.count_dead_links(ARRAY[suspect])); END IF;
      links := links - open_links;
    END LOOP;
    -- A full index page merges the entries of one parent, and only a vacuum then removes those that the slot does not keep.
    -- The index of children is not affected.
    are_remnants := @name@.count_unseen_rows('pg_inherits', 'inhrelid', NULL::oid[]) = 0;
    IF are_remnants THEN links := least(links, @name@.count_dead_links(ARRAY[suspect])); END IF;
    listing := @name@.settle_listing(listing);
    CONTINUE WHEN links <= known AND unseen >= account.dead_links AND known = account.dead_links AND listing = account.links_listing;
    -- A trigger that has locked the row accounts for its own links, which look dead in the moment of its commit.
    UPDATE @name@.followed SET dead_links = greatest(links, least(known, unseen)), links_listing = listing,
        links_since = CASE WHEN links <= known THEN links_since END
      WHERE CASE WHEN account.is_inferred THEN member = suspect ELSE member = (
        SELECT member FROM @name@.followed WHERE member = suspect AND dead_links = account.dead_links FOR UPDATE SKIP LOCKED) END;
    IF links > known AND NOT are_remnants AND EXISTS (SELECT FROM @name@.followed WHERE member = suspect
        AND (FOUND OR dead_links = account.dead_links AND @name@.transaction_status(nullif(xmax, '0')) = 'in progress')
        AND (account.is_inferred OR premises IS NOT NULL AND NOT @name@.has_departed(suspect))) THEN
      RETURN NEXT suspect;
    END IF;
  END LOOP;
END $$;

-- Makes the tables that may have had a passing child leave. It must come after the tables have been compared, since a child
-- can go at any moment.
CREATE OR REPLACE FUNCTION @name@.infer_passing_children(writer xid[], after int8, has_position bool)
RETURNS json[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.place_departures(ARRAY(SELECT @name@.find_passing_children()), writer, after, has_position);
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
  -- The slot keeps the links until it has passed the first transaction that removed one of them.
  UPDATE @name@.followed SET dead_links = least(links, explained),
    links_listing = links_listing || CASE WHEN least(links, explained) > dead_links OR removed <> '{}'
      THEN jsonb_build_object('lacks_links', true, 'since', least((links_listing ->> 'since')::xid8,
        -- A new member brings its dead links with it, and who removed those is not known.
        CASE WHEN least(links, explained) > dead_links + cardinality(removed) THEN '0' ELSE pg_current_xact_id() END)::text) ELSE '{}' END,
    links_since = CASE
      WHEN least(links, explained) <= cardinality(removed) THEN pg_current_xact_id()
      WHEN least(links, explained) <= dead_links + cardinality(removed) AND links_since IS NOT NULL
        THEN least(links_since, pg_current_xact_id()) END
    WHERE member = parent;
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
      -- Only Postgres can give such a name, as it does to a session's temporary schema.
      - @name@.count_unseen_where('pg_namespace', $c$nspname >= 'pg_' AND nspname < 'pg`'$c$)
      > @name@.count_unseen_rows('pg_namespace', 'nspname', ARRAY(SELECT nspname FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')));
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
  listing jsonb := CASE WHEN @name@.count_dead_links(ARRAY[parent]) > 0 THEN @name@.list_unseen_links() END;
  links int := @name@.count_dead_links(ARRAY[parent]);
BEGIN
  UPDATE @name@.followed SET since = @name@.wal_end(), schema_versions = @name@.current_schema_versions(parent),
      links_listing = @name@.settle_listing(listing), links_since = NULL,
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
  UPDATE @name@.followed SET links_listing = @name@.list_unseen_links() WHERE dead_links > 0 AND links_listing IS NULL;
END $$;
