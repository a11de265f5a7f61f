-- The check for unannounced migrations, which is made before every batch. It has three levels, each dearer and rarer
-- than the one before:
--
-- 1. `digest_catalog` asks Postgres's own cache invalidation whether any followed table may have changed. Its cost hardly
--    depends on the number of tables. A small schema does without it.
-- 2. `compare_catalog` compares the versions (`xmin`) of the watched catalog rows with those that were last verified.
-- 3. `verify_catalog` examines the tables whose rows differ, and decides whether the triggers announced all of their changes.

-- The watched catalog rows that describe relations. Postgres invalidates a relation's cached plans when one changes.
-- This function and the next two have no settings of their own, so that they are inlined.
CREATE OR REPLACE FUNCTION @name@.relation_rows(relations oid[], OUT object oid, OUT made xid, OUT ended xid)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT oid, xmin, xmax FROM pg_class WHERE oid = ANY (relations)
  UNION ALL SELECT attrelid, xmin, xmax FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0
  UNION ALL SELECT conrelid, xmin, xmax FROM pg_constraint WHERE conrelid = ANY (relations) AND contype = 'p'
  UNION ALL SELECT inhparent, xmin, xmax FROM pg_inherits WHERE inhparent = ANY (relations)
  UNION ALL SELECT tgrelid, xmin, xmax FROM pg_trigger WHERE tgrelid = ANY (relations) AND tgname = '@name@_truncated'
$$;

-- The watched rows that belong to no one relation. The object is 0 if a row can matter to any table.
CREATE OR REPLACE FUNCTION @name@.shared_rows(types oid[], schemas oid[], OUT object oid, OUT made xid, OUT ended xid)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT 0::oid, xmin, xmax FROM pg_publication WHERE pubname IN ('@name@', '@name@_facts')
  UNION ALL SELECT oid, xmin, xmax FROM pg_type WHERE oid = ANY (types)
  UNION ALL SELECT enumtypid, xmin, xmax FROM pg_enum WHERE enumtypid = ANY (types)
  UNION ALL SELECT 0, xmin, xmax FROM pg_namespace WHERE oid = ANY (schemas)
  -- triggers.sql says why a SERIALIZABLE transaction must not read this table.
  UNION ALL SELECT 0, xmin, '0' FROM @name@.lapses WHERE current_setting('transaction_isolation') <> 'serializable'
$$;

-- Every row that `has_unannounced_migration` depends on, with the transactions that wrote it and that may have replaced it.
DROP FUNCTION IF EXISTS @name@.watched_rows;
CREATE FUNCTION @name@.watched_rows(relations oid[], types oid[], schemas oid[], OUT object oid, OUT made xid, OUT ended xid)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT * FROM @name@.relation_rows(relations)
  UNION ALL SELECT prrelid, xmin, xmax FROM pg_publication_rel WHERE prrelid = ANY (relations)
  UNION ALL SELECT * FROM @name@.shared_rows(types, schemas)
  UNION ALL SELECT root, xmin, '0' FROM @name@.followed WHERE premises IS NOT NULL
$$;

-- Returns `catalog_check::Comparison`. `changing` are the transactions that this snapshot does not see, and that may be migrations.
CREATE OR REPLACE FUNCTION @name@.compare_catalog() RETURNS json LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT json_build_object('snapshot', pg_current_snapshot()::text, 'secret', secret,
      'is_verified', coalesce(found.versions = j.versions, false), 'has_parents', has_parents,
      'relations', coalesce(cardinality(relations), 0), 'changing', coalesce(changing, '{}')::text[]::int8[])
    FROM @name@.settings, @name@.judged j, LATERAL (
      SELECT array_agg(made) AS versions, array_agg(ended) FILTER (WHERE NOT ended = '0') AS changing
      FROM @name@.watched_rows(relations, types, schemas)) found);
END $$;

-- The followed tables with a watched row that is not as it was when it was last verified.
CREATE OR REPLACE FUNCTION @name@.changed_tables() RETURNS oid[] LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  last @name@.judged := (SELECT j FROM @name@.judged j);
  objects oid[];
  versions xid[];
  changed oid[];
  has_changed_type bool;
BEGIN
  SELECT array_agg(object), array_agg(made) INTO objects, versions FROM @name@.watched_rows(last.relations, last.types, last.schemas);
  IF versions = last.versions THEN RETURN '{}'; END IF;
  changed := ARRAY(SELECT DISTINCT object FROM (
      SELECT unnest(objects), unnest(versions), 1 UNION ALL SELECT unnest(last.objects), unnest(last.versions), -1
    ) both_times(object, made, sign) GROUP BY object, made HAVING sum(sign) <> 0);
  IF last.versions IS NULL OR 0 = ANY (changed) THEN RETURN ARRAY(SELECT DISTINCT root FROM @name@.followed); END IF;
  has_changed_type := EXISTS (SELECT FROM pg_type WHERE oid = ANY (last.types) AND ARRAY[oid, typrelid] && changed);
  RETURN ARRAY(SELECT root FROM @name@.followed WHERE member = ANY (changed)
    UNION SELECT root FROM @name@.followed WHERE has_changed_type AND member = root
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND atttypid >= 16384));
END $$;

-- Being volatile, it takes a new snapshot, which sees every commit whose invalidation this session has received.
CREATE OR REPLACE FUNCTION @name@.relations_digest(relations oid[]) RETURNS text LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN (SELECT md5(concat(array_agg(made))) FROM @name@.relation_rows(relations));
END $$;

-- The same, declared IMMUTABLE so that the planner evaluates it and a prepared statement keeps the result. Postgres
-- plans that statement again whenever a relation changes whose oid is a constant in it, with or without event triggers.
CREATE OR REPLACE FUNCTION @name@.cached_relations_digest(relations oid[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN @name@.relations_digest(relations);
END $$;

-- A digest of the watched relations' rows. It keeps a prepared statement for every 512 of them, so that a relation
-- whose plans are invalidated, as after every ANALYZE, costs a reading of only those.
CREATE OR REPLACE FUNCTION @name@.all_relations_digest() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  verification text := (SELECT xmin::text FROM @name@.judged);
  part record;
  digest text;
  digests text := verification;
BEGIN
  IF verification IS DISTINCT FROM current_setting('@name@.prepared_for', true) THEN
    FOR part IN SELECT number, wanted, statement FROM (
        SELECT number, format('PREPARE part_%s AS SELECT @name@.cached_relations_digest(ARRAY[%s])',
            number, string_agg(format('%L::oid', relation), ',' ORDER BY relation)) AS wanted
          FROM (SELECT relation, (rank() OVER (ORDER BY relation) + 511) / 512 AS number
            FROM @name@.judged, unnest(relations) relation) numbered GROUP BY number
        ) parts LEFT JOIN pg_prepared_statements ON name = 'part_' || number ORDER BY number LOOP
      IF part.statement <> part.wanted THEN EXECUTE 'DEALLOCATE part_' || part.number; END IF;
      IF part.statement IS DISTINCT FROM part.wanted THEN EXECUTE part.wanted; END IF;
      PERFORM set_config('@name@.prepared_parts', part.number::text, false);
    END LOOP;
    PERFORM set_config('@name@.prepared_for', verification, false);
  END IF;
  FOR number IN 1..coalesce(nullif(current_setting('@name@.prepared_parts', true), ''), '0')::int LOOP
    EXECUTE 'EXECUTE part_' || number INTO digest;
    digests := digests || digest;
  END LOOP;
  RETURN digests;
END $$;

-- Returns `catalog_check::Digest`. A commit is visible a moment before it sends its invalidations, and it releases its locks
-- only after that. So the digest covers every migration that had committed before this call, except those that
-- still hold locks. Those are among the `migrating`.
CREATE OR REPLACE FUNCTION @name@.digest_catalog() RETURNS json LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  -- Any lock but those of reading and writing rows, or a lock for writing a catalog's rows by hand.
  migrating text[] := ARRAY(SELECT unnest(array_agg(transactionid::text) FILTER (WHERE locktype = 'transactionid'))
    FROM pg_lock_status() WHERE granted GROUP BY virtualtransaction
    HAVING bool_or(locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
      AND (mode <> 'RowExclusiveLock' OR relation < 16384)));
  relations_digest text;
  uncached text;
BEGIN
  -- A session receives its invalidations when it takes a lock that it does not hold yet.
  LOCK @name@.judged IN ACCESS SHARE MODE;
  relations_digest := @name@.all_relations_digest();
  -- Postgres invalidates no plan when a row of these catalogs is edited by hand, so they are read every time.
  uncached := (SELECT concat_ws(' ', count(*), sum(xmin::text::int8)) FROM (SELECT xmin FROM pg_publication_rel
    UNION ALL SELECT xmin FROM pg_inherits
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgname = '@name@_truncated'
    UNION ALL SELECT xmin FROM pg_constraint WHERE contype = 'p') edited);
  RETURN (SELECT json_build_object('snapshot', pg_current_snapshot()::text, 'migrating', migrating::int8[],
      'digest', md5(concat(secret, relations_digest, found.made, uncached)), 'changing', coalesce(changing, '{}')::text[]::int8[])
    FROM @name@.settings, @name@.judged j, LATERAL (
      SELECT array_agg(made) AS made, array_agg(ended) FILTER (WHERE NOT ended = '0') AS changing
      FROM @name@.shared_rows(types, schemas)) found);
END $$;

-- The entry point for each batch. Returns a digest or a comparison, with the seconds that it took, or NULL on a
-- server that is not the one being followed. This is the last that Postgres hears of a batch before its broadcast, so
-- it also raises the broadcast limit.
CREATE OR REPLACE FUNCTION @name@.check_batch(slot text, walsender int, raises_limit bool, wants_digest bool) RETURNS json
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM pg_get_replication_slots() WHERE slot_name = slot AND active_pid = walsender;
  IF NOT FOUND THEN RETURN NULL; END IF;
  IF raises_limit THEN PERFORM setval('@name@.vouched', @name@.head()); END IF;
  RETURN json_build_array(CASE WHEN wants_digest THEN @name@.digest_catalog() ELSE @name@.compare_catalog() END,
    date_part('epoch', clock_timestamp() - now()));
END $$;

-- Drops the baselines of the tables that the triggers have made leave, unless an open migration has locked them, and
-- then deletes the notes in `lapses` that have been dealt with.
CREATE OR REPLACE FUNCTION @name@.forget_departed() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  known tid[] := ARRAY(SELECT ctid FROM @name@.lapses
    WHERE misled IS DISTINCT FROM (SELECT secret FROM @name@.settings) FOR UPDATE SKIP LOCKED);
  departed oid;
BEGIN
  IF known = '{}' THEN RETURN; END IF;
  FOR departed IN SELECT root FROM @name@.followed WHERE premises IS NOT NULL AND @name@.has_departed(root)
      FOR UPDATE SKIP LOCKED LOOP
    UPDATE @name@.followed SET premises = NULL WHERE member = departed;
    -- The event is written again, since a join may have committed after the departure.
    PERFORM @name@.emit_event('Left', to_json(departed::int8));
  END LOOP;
  DELETE FROM @name@.lapses WHERE ctid = ANY (known) AND NOT EXISTS (
    SELECT FROM @name@.followed WHERE premises IS NOT NULL AND (root = leaving OR root <> ALL (kept)));
END $$;

-- Examines the tables whose catalog rows have changed. If all the changes were announced or harmless it records the
-- rows' versions, and otherwise it begins a new history. Returns the secret.
CREATE OR REPLACE FUNCTION @name@.verify_catalog() RETURNS json LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM @name@.forget_departed();
  -- This is one statement, so that the versions are those of the very snapshot that was examined.
  UPDATE @name@.judged SET (relations, types, schemas, has_parents, objects, versions) = (
      SELECT w.relations, w.types, s.schemas,
        EXISTS (SELECT FROM pg_class WHERE oid = ANY (w.relations) AND (relhassubclass OR relkind = 'p')),
        found.objects, found.versions
      FROM (SELECT types, ARRAY(SELECT member FROM @name@.followed
          UNION SELECT '@name@.facts'::regclass::oid
          UNION SELECT typrelid FROM pg_type WHERE oid = ANY (types) AND typrelid <> 0) AS relations
        FROM (SELECT ARRAY(SELECT DISTINCT unnest(@name@.custom_types(root)) FROM @name@.followed
          WHERE member = root AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND atttypid >= 16384)) AS types OFFSET 0) t OFFSET 0) w,
        LATERAL (SELECT ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (w.relations)
          UNION SELECT typnamespace FROM pg_type WHERE oid = ANY (w.types)) AS schemas OFFSET 0) s,
        LATERAL (SELECT array_agg(object) AS objects, array_agg(made) AS versions
          FROM @name@.watched_rows(w.relations, w.types, s.schemas)) found)
    WHERE NOT @name@.has_unannounced_migration(@name@.changed_tables());
  IF NOT FOUND THEN PERFORM @name@.begin_new_history(); END IF;
  -- A commit is visible a moment before other sessions are told to drop what they have cached of a type, and a read
  -- in that moment would print old labels. So wait until the migration has released its locks, which it does last.
  WHILE EXISTS (SELECT FROM unnest(@name@.writers('@name@.facts'::regclass)) writer
      WHERE @name@.transaction_status(writer::xid) = 'committed') LOOP
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN (SELECT to_json(secret) FROM @name@.settings);
END $$;
