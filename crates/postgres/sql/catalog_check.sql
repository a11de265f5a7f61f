-- The check for migrations that no trigger announced. `catalog_check.rs` says when it runs. It has three steps, each dearer
-- and rarer than the one before:
--
-- 1. `changed_buckets` finds roughly where watched catalog rows have changed. A small schema does without it.
-- 2. `changed_tables` compares the versions (`xmin`) of those rows with the ones in `watched`.
-- 3. The tables that differ are examined: by unannounced.sql if they joined with event triggers, and otherwise by
--    inference.sql.
--
-- What a step remembers must be read no later than what the next one examines. A migration that commits in between is then
-- found again by the next check, and not by neither.

-- A partition counts as soon as it has been prepared. If the engine reconnected only after preparing thousands, Postgres
-- would first decode all of that again, and nothing would be delivered meanwhile.
CREATE OR REPLACE FUNCTION @name@.is_large_schema() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.followed OFFSET 32) OR EXISTS (SELECT FROM pg_depend
    WHERE refclassid = 'pg_proc'::regclass AND refobjid = '@name@.truncated()'::regprocedure OFFSET 32);
END $$;

-- The buckets are numbered from 0. Their number is a prime, since a table's objects take oids in a fixed pattern.
CREATE OR REPLACE FUNCTION @name@.bucket_of(object oid) RETURNS int LANGUAGE sql IMMUTABLE AS $$
  SELECT (object::int8 % 61)::int
$$;

CREATE OR REPLACE FUNCTION @name@.all_buckets() RETURNS int[] LANGUAGE sql IMMUTABLE AS $$
  SELECT ARRAY(SELECT generate_series(0, 60))
$$;

-- The catalog rows at whose every change Postgres invalidates their relation's cached plans, with the transactions that
-- wrote them and that may have replaced them. This function and the next have no settings, so that they are inlined.
CREATE OR REPLACE FUNCTION @name@.invalidating_rows(OUT object oid, OUT made xid, OUT ended xid) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT oid, xmin, xmax FROM pg_class
  UNION ALL SELECT attrelid, xmin, xmax FROM pg_attribute WHERE attnum > 0
$$;

-- The last transaction that has changed a row of `followed`. A join that finds a baseline does not count, or else dead rows
-- that had put the table in doubt would do so again at every join.
CREATE OR REPLACE FUNCTION @name@.followed_version(made xid, rejoined_by xid, earlier_version xid) RETURNS xid LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN made = rejoined_by THEN earlier_version ELSE made END
$$;

-- The other rows that are watched. A change to one invalidates no plan, at least if it is made by hand.
CREATE OR REPLACE FUNCTION @name@.silent_rows(OUT object oid, OUT made xid, OUT ended xid) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT conrelid, xmin, xmax FROM pg_constraint WHERE contype = 'p'
  UNION ALL SELECT indrelid, xmin, xmax FROM pg_index WHERE indisunique
  UNION ALL SELECT inhparent, xmin, xmax FROM pg_inherits
  UNION ALL SELECT tgrelid, xmin, xmax FROM pg_trigger WHERE tgname IN ('@name@_truncated', '@name@_unchecked') OR tgfoid = 'unique_key_recheck'::regproc
  UNION ALL SELECT prrelid, xmin, xmax FROM pg_publication_rel
  UNION ALL SELECT oid, xmin, xmax FROM pg_publication
  UNION ALL SELECT oid, xmin, xmax FROM pg_namespace
  UNION ALL SELECT oid, xmin, xmax FROM pg_type WHERE typtype = 'e'
  UNION ALL SELECT enumtypid, xmin, xmax FROM pg_enum
  UNION ALL SELECT oid, xmin, xmax FROM pg_proc WHERE oid >= 16384 AND prorettype = 'cstring'::regtype
  UNION ALL SELECT oid, xmin, xmax FROM pg_extension
  UNION ALL SELECT member, @name@.followed_version(xmin, rejoined_by, earlier_version), '0' FROM @name@.followed
    WHERE premises IS NOT NULL OR row_versions IS NOT NULL
$$;

CREATE OR REPLACE FUNCTION @name@.rows_of(objects oid[], OUT object oid, OUT made xid, OUT ended xid) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT * FROM (SELECT * FROM @name@.invalidating_rows() UNION ALL SELECT * FROM @name@.silent_rows()) catalog_rows
    WHERE object = ANY (objects)
$$;

-- For each of the objects, a value that changes whenever one of its watched rows does. Its callers have different
-- plans, so it must not depend on the order of the rows.
CREATE OR REPLACE FUNCTION @name@.object_versions(objects oid[]) RETURNS TABLE (object oid, version int8) LANGUAGE sql STABLE AS $$
  SELECT object, (sum(hash_array_extended(ARRAY[made], 0)) % 9223372036854775807)::int8 FROM @name@.rows_of(objects) GROUP BY object
$$;

-- The objects that the table depends on, and their versions. Being stable, it reads both from one snapshot. With newer
-- versions, a migration that gave the table another object would count as seen, and that object would never be watched.
CREATE OR REPLACE FUNCTION @name@.dependency_versions(table_root oid) RETURNS TABLE (dependency oid, version int8) LANGUAGE plpgsql STABLE AS $$
DECLARE
  types oid[] := @name@.custom_types(table_root);
  objects oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM @name@.followed WHERE member = table_root AND (premises IS NOT NULL OR row_versions IS NOT NULL)) THEN RETURN; END IF;
  objects := ARRAY(SELECT member FROM @name@.followed WHERE root = table_root
    UNION SELECT relnamespace FROM pg_class WHERE oid = table_root
    UNION SELECT unnest(ARRAY[oid, typnamespace]) FROM pg_type WHERE oid = ANY (types) AND typtype = 'e'
    UNION SELECT typrelid FROM pg_type WHERE oid = ANY (types) AND typrelid <> 0
    UNION SELECT object FROM @name@.printers(types)
    UNION SELECT oid FROM pg_publication WHERE pubname = '@name@');
  RETURN QUERY SELECT * FROM @name@.object_versions(objects);
END $$;

-- Records each table's `dependency_versions`.
CREATE OR REPLACE FUNCTION @name@.watch(roots oid[]) RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  table_root oid;
  objects oid[];
  versions int8[];
BEGIN
  FOREACH table_root IN ARRAY roots LOOP
    SELECT array_agg(dependency), array_agg(version) INTO objects, versions FROM @name@.dependency_versions(table_root);
    DELETE FROM @name@.watched WHERE root = table_root AND object NOT IN (SELECT unnest(objects));
    INSERT INTO @name@.watched AS w SELECT table_root, object, @name@.bucket_of(object), version FROM unnest(objects, versions) now(object, version)
      ON CONFLICT (root, object) DO UPDATE SET version = excluded.version WHERE w.version <> excluded.version;
  END LOOP;
END $$;

-- The tables that are not watched yet, or that have a changed object in one of the buckets.
CREATE FUNCTION @name@.changed_tables(buckets int[] DEFAULT @name@.all_buckets()) RETURNS oid[] LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET enable_nestloop = off SET jit = off AS $$
DECLARE
  objects oid[] := ARRAY(SELECT DISTINCT object FROM @name@.watched WHERE bucket = ANY (buckets));
BEGIN
  RETURN ARRAY(SELECT root FROM @name@.watched w LEFT JOIN @name@.object_versions(objects) now USING (object)
      WHERE bucket = ANY (buckets) AND w.version IS DISTINCT FROM now.version
    UNION SELECT member FROM @name@.followed
      WHERE (premises IS NOT NULL OR row_versions IS NOT NULL) AND @name@.bucket_of(member) = ANY (buckets) AND member NOT IN (SELECT unnest(objects)));
END $$;

-- Being volatile, it takes a new snapshot, which sees every commit whose invalidation this session has received.
CREATE OR REPLACE FUNCTION @name@.relations_digest(relations oid[]) RETURNS text LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  RETURN (SELECT hash_array_extended(array_agg(made), 0) FROM @name@.invalidating_rows() WHERE object = ANY (relations));
END $$;

-- The same, declared IMMUTABLE so that the planner evaluates it and a prepared statement keeps the result. Postgres
-- plans that statement again whenever a relation changes whose oid is a constant in it, with or without event triggers.
CREATE OR REPLACE FUNCTION @name@.cached_relations_digest(relations oid[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN @name@.relations_digest(relations);
END $$;

-- The buckets whose catalog rows have changed since this session last committed a call. It keeps a prepared statement
-- for each bucket, which `check_catalog` deallocates when the bucket may have gained an object.
CREATE OR REPLACE FUNCTION @name@.changed_buckets() RETURNS int[] LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  earlier text[] := nullif(current_setting('@name@.digests', true), '');
  digests text[];
  changed int[] := '{}';
  digest text;
  number int;
BEGIN
  -- With so few objects, it is cheaper to compare them all than to read whole catalogs.
  IF NOT @name@.is_large_schema() THEN
    PERFORM set_config('@name@.digests', '', false);
    RETURN @name@.all_buckets();
  END IF;
  -- A session receives its invalidations when it takes a lock that it does not hold yet.
  LOCK @name@.watched IN ROW SHARE MODE;
  FOR number IN SELECT wanted FROM unnest(@name@.all_buckets()) wanted
      WHERE 'bucket_' || wanted NOT IN (SELECT name FROM pg_prepared_statement()) LOOP
    EXECUTE format('PREPARE bucket_%s AS SELECT @name@.cached_relations_digest(ARRAY[%s]::oid[])', number, array_to_string(
      ARRAY(SELECT DISTINCT format('%L::oid', object) FROM @name@.watched WHERE bucket = number), ','));
  END LOOP;
  digests := ARRAY(SELECT silent.digest::text FROM unnest(@name@.all_buckets()) bucket LEFT JOIN (
      SELECT @name@.bucket_of(object), hash_array_extended(array_agg(made), 0) FROM @name@.silent_rows() GROUP BY 1
    ) silent(bucket, digest) USING (bucket) ORDER BY bucket);
  FOREACH number IN ARRAY @name@.all_buckets() LOOP
    EXECUTE 'EXECUTE bucket_' || number INTO digest;
    digests[number + 1] := concat_ws(' ', digests[number + 1], digest);
    IF digests[number + 1] IS DISTINCT FROM earlier[number + 1] THEN changed := changed || number; END IF;
  END LOOP;
  PERFORM set_config('@name@.digests', digests::text, false);
  RETURN changed;
END $$;

-- The id with its epoch, for a transaction that is within 2^31 of the other.
CREATE OR REPLACE FUNCTION @name@.full_xid(short xid, near xid8) RETURNS xid8 LANGUAGE sql STABLE AS $$
  SELECT greatest(near::text::int8 + (short::text::int8 - near::text::int8)::bit(32)::int, 2)::text::xid8
$$;

-- A commit is visible a moment before it tells other sessions to drop what they have cached. In that moment a digest
-- would miss it, and a read would print old labels. It releases its locks only afterwards. A vacuum's transaction seems
-- visible while it runs, since snapshots leave it out.
CREATE OR REPLACE FUNCTION @name@.await_invalidations(committed pg_snapshot) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WHILE EXISTS (SELECT FROM pg_lock_status(), @name@.full_xid(transactionid, pg_snapshot_xmax(committed)) id
      WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND granted GROUP BY virtualtransaction
      HAVING bool_and(CASE WHEN pg_visible_in_snapshot(id, committed) THEN pg_xact_status(id) = 'committed' ELSE false END)) LOOP
    PERFORM pg_sleep(0.001);
  END LOOP;
END $$;

-- Drops the baselines of the tables that the triggers have made leave, unless an open migration has locked them, and
-- then deletes the notes in `lapses` that have been dealt with.
CREATE OR REPLACE FUNCTION @name@.forget_departed() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  known tid[] := ARRAY(SELECT ctid FROM @name@.lapses
    WHERE misled IS DISTINCT FROM (SELECT secret FROM @name@.settings) AND doubted IS NULL AND may_overlap IS NULL AND released_by IS NULL
    FOR UPDATE SKIP LOCKED);
  departed oid;
BEGIN
  IF known = '{}' THEN RETURN; END IF;
  FOR departed IN SELECT root FROM @name@.followed WHERE premises IS NOT NULL AND @name@.has_departed(root)
      FOR UPDATE SKIP LOCKED LOOP
    PERFORM @name@.record_last_doubts(departed);
    PERFORM @name@.excuse(root) FROM @name@.followed
      WHERE member = departed AND (EXISTS (SELECT FROM @name@.deviations(departed, premises)) OR @name@.was_rewritten(departed));
    UPDATE @name@.followed SET premises = NULL WHERE member = departed;
    -- The event is written again, since a join may have committed after the departure.
    PERFORM @name@.emit_event('Left', to_json(departed::int8));
  END LOOP;
  DELETE FROM @name@.lapses WHERE ctid = ANY (known) AND NOT EXISTS (
    SELECT FROM @name@.followed WHERE premises IS NOT NULL AND (root = leaving OR root <> ALL (kept)));
END $$;

-- A departure can commit before the join that it is meant to undo. If one of these tables still has a departure pending, this
-- writes its event again. Unlike `forget_departed` it needs no lock, so nobody can put it off until the join has been passed on.
CREATE OR REPLACE FUNCTION @name@.repeat_departures(roots oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_event('Left', to_json(root::int8)) FROM unnest(roots) root WHERE @name@.has_departed(root);
END $$;

-- Says that this transaction is the engine's own, and writes to the catalog only to prepare a reader or a table that is not
-- followed, or to join the table `joined`. Postgres keeps the note, since every leader must stop at the same transactions.
CREATE OR REPLACE FUNCTION @name@.skip_check(joined oid DEFAULT NULL) RETURNS void LANGUAGE sql AS $$
  INSERT INTO @name@.harmless_writers VALUES (pg_current_xact_id(), joined)
$$;

-- The last step of a check. Returns what `infer_migrations` does, unless it ends the history.
CREATE OR REPLACE FUNCTION @name@.examine_tables(roots oid[], writer xid[], checked pg_snapshot, after int8, slot text, has_position bool)
RETURNS json[] LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  inferred json[];
  stale text;
BEGIN
  -- The versions are recorded first, so that whatever commits during the examination is found again.
  PERFORM @name@.watch(roots);
  FOR stale IN SELECT name FROM pg_prepared_statement()
      WHERE name IN (SELECT 'bucket_' || bucket FROM @name@.watched WHERE root = ANY (roots)) LOOP
    EXECUTE 'DEALLOCATE ' || stale;
  END LOOP;
  inferred := @name@.infer_migrations(roots, writer, checked, after, slot);
  -- A schema may have got its name back between the count of its dead rows and the comparison.
  inferred := inferred || @name@.infer_migrations(ARRAY(SELECT member FROM @name@.followed WHERE member = ANY (roots)
    AND CASE WHEN row_versions IS NOT NULL THEN schema_versions <> @name@.current_schema_versions(member) END), writer, checked, after, slot);
  IF cardinality(inferred) > 0 AND NOT has_position OR @name@.has_unannounced_migration(roots) THEN
    PERFORM @name@.begin_new_history();
    RETURN '{}';
  END IF;
  RETURN inferred || @name@.place_departures(@name@.find_doubts(roots), writer, after, has_position);
END $$;

-- Tells `is_check_late` how old the oldest unchecked commit can be. It is younger than this session's last check too, unless
-- somebody is holding the checks up, for which the engine gives `-infinity`.
CREATE OR REPLACE FUNCTION @name@.note_unchecked_since(since timestamptz) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF since > '-infinity' THEN since := greatest(since, nullif(current_setting('@name@.checked_at', true), '')::timestamptz); END IF;
  BEGIN
    LOCK @name@.judged, @name@.watched IN ROW EXCLUSIVE MODE NOWAIT;
  EXCEPTION WHEN lock_not_available THEN
    since := '-infinity';
  END;
  PERFORM set_config('@name@.unchecked_since', since::text, true);
END $$;

-- The engine reads the end of the WAL once a second, so a check that keeps up can seem over a second late.
CREATE OR REPLACE FUNCTION @name@.is_check_late() RETURNS bool LANGUAGE sql AS $$
  SELECT nullif(current_setting('@name@.unchecked_since', true), '')::timestamptz < clock_timestamp() - interval '3 s' IS TRUE
$$;

CREATE OR REPLACE FUNCTION @name@.current_timeline() RETURNS text LANGUAGE sql AS $$
  SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)
$$;

-- Returns `catalog_check::Outcome`. The stream has come to the position `after`, and has stopped at a transaction that
-- wrote to a catalog. `writer` is its id and then its subtransactions'. A session that polls knows no writer, and gives as
-- `after` how far any leader has passed the stream on, or 0. That places only the departure of a table that is in doubt.
--
-- No leader with notices passes such a transaction, unless it is harmless, before the snapshot in `judged` sees it. So every
-- such leader stops at the same one, and whatever is found happened in that transaction or a later one. That does not hold
-- after polling, on a standby, which may lack its primary's last checks, or for an older engine, which stops at harmless
-- writers too. What is found then has no position, and ends the history.
--
-- Whatever is after that position committed after the time `since`, which an older engine does not give.
CREATE FUNCTION @name@.check_catalog(slot text, walsender int, writer xid[], after int8, skips_harmless bool DEFAULT false,
  since timestamptz DEFAULT 'infinity')
RETURNS json LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  checked pg_snapshot := (SELECT snapshot::pg_snapshot FROM @name@.judged);
  -- These are read first, so that `checking` sees what their commands did.
  failures tid[] := ARRAY(SELECT ctid FROM @name@.trigger_failures);
  overlapping tid[] := ARRAY(SELECT ctid FROM @name@.lapses WHERE may_overlap);
  checking pg_snapshot := pg_current_snapshot();
  writer_id xid8 := @name@.full_xid(writer[1], pg_snapshot_xmax(checking));
  this_timeline text := @name@.current_timeline();
  is_harmless bool := EXISTS (SELECT FROM @name@.harmless_writers WHERE id = writer_id);
  has_position bool := writer <> '{}' AND (skips_harmless OR NOT is_harmless)
    AND EXISTS (SELECT FROM @name@.judged WHERE timeline = this_timeline);
  buckets int[];
  changed oid[] := '{}';
  inferred json[] := '{}';
BEGIN
  PERFORM @name@.note_unchecked_since(since);
  IF is_harmless AND skips_harmless THEN
    changed := ARRAY(SELECT joined FROM @name@.harmless_writers WHERE id = writer_id AND joined IS NOT NULL);
    -- Only the table that has joined is examined, so that a join costs the same in any schema. There is no earlier check
    -- of it to go by, so any difference makes it leave.
    IF changed <> '{}' THEN
      PERFORM FROM @name@.judged FOR UPDATE;
      PERFORM @name@.require_slot(slot, walsender);
      UPDATE @name@.harmless_writers SET joined = NULL WHERE id = writer_id;
      -- Every snapshot sees this id, so later checks count the join as checked.
      UPDATE @name@.followed SET joined_by = '2' WHERE member = changed[1] AND joined_by = writer_id;
      PERFORM @name@.repeat_departures(changed);
      inferred := @name@.examine_tables(changed, writer, NULL, after, slot, has_position);
    END IF;
  ELSIF writer = '{}' OR pg_visible_in_snapshot(writer_id, checking) AND pg_visible_in_snapshot(writer_id, checked) IS NOT TRUE THEN
    PERFORM set_config('@name@.checked_at', now()::text, false);
    -- This row lock is taken before the slot is tested, so that `begin_checks` waits for a predecessor.
    UPDATE @name@.judged SET snapshot = checking, timeline = CASE WHEN writer <> '{}' THEN this_timeline END,
      written_by = pg_current_xact_id()::xid;
    PERFORM @name@.require_slot(slot, walsender);
    DELETE FROM @name@.harmless_writers WHERE pg_visible_in_snapshot(id, checking);
    PERFORM @name@.await_invalidations(checking);
    PERFORM @name@.forget_departed();
    -- A table that has joined since the last check has a row that is as new.
    IF EXISTS (SELECT FROM @name@.lapses WHERE leaving IS NOT NULL OR kept IS NOT NULL) THEN
      PERFORM @name@.repeat_departures(ARRAY(SELECT member FROM @name@.followed WHERE premises IS NOT NULL
        AND NOT pg_visible_in_snapshot(@name@.full_xid(xmin, pg_snapshot_xmax(checking)), checked)));
    END IF;
    PERFORM @name@.make_leave(root), @name@.put_in_doubt(root) FROM unnest(@name@.unstreamed_tables()) root;
    -- In one statement, the stable `changed_tables` would read an older snapshot than the digests that are remembered.
    buckets := @name@.changed_buckets();
    changed := @name@.changed_tables(buckets);
    inferred := @name@.examine_tables(changed, writer, checked, after, slot, has_position);
    inferred := inferred || @name@.infer_passing_children(writer, after, has_position);
    DELETE FROM @name@.trigger_failures WHERE ctid IN (SELECT unnest(failures));
    DELETE FROM @name@.lapses WHERE may_overlap AND ctid IN (SELECT unnest(overlapping));
    checked := checking;
  END IF;
  RETURN json_build_object('secret', (SELECT secret FROM @name@.settings), 'snapshot', checked::text, 'inferred', inferred,
    'is_harmless', is_harmless, 'routine_seconds', CASE WHEN changed = '{}' THEN date_part('epoch', clock_timestamp() - now()) ELSE 0 END);
END $$;

-- Returns a check's outcome if it is short. Otherwise it keeps it for `take_outcome`, and returns null. Postgres would send
-- a long one before the commit, and so undo the check if the leader had gone meanwhile.
CREATE OR REPLACE FUNCTION @name@.short_outcome(outcome json) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  IF octet_length(outcome::text) < 4000 THEN RETURN outcome; END IF;
  PERFORM set_config('@name@.outcome', outcome::text, false);
  RETURN 'null';
END $$;

CREATE OR REPLACE FUNCTION @name@.take_outcome() RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  outcome json := current_setting('@name@.outcome');
BEGIN
  PERFORM set_config('@name@.outcome', '', false);
  RETURN outcome;
END $$;

-- Returns `catalog_poll::Reading`. The digest changes whenever `check_catalog` may have something to find.
CREATE OR REPLACE FUNCTION @name@.poll_catalog(slot text, walsender int, raises_limit bool) RETURNS json LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  objects oid[] := ARRAY(SELECT object FROM @name@.watched UNION SELECT '@name@.facts'::regclass
    UNION SELECT oid FROM pg_publication WHERE pubname = '@name@_facts');
  released oid[] := @name@.released_objects();
BEGIN
  IF raises_limit THEN PERFORM @name@.raise_broadcast_limit(slot, walsender); END IF;
  RETURN (SELECT json_build_object('snapshot', pg_current_snapshot()::text,
      'digest', md5(concat((SELECT secret FROM @name@.settings), array_agg(made), ARRAY(SELECT xmin FROM @name@.lapses),
        ARRAY(SELECT xmin FROM @name@.trigger_failures), @name@.unstreamed_tables(),
        -- A table that has just joined is not among the objects yet.
        ARRAY(SELECT xmin FROM @name@.followed WHERE member = root),
        -- A link that was open at one poll may be dead at the next, and a new one may have taken the place of an old one.
        ARRAY(SELECT (counted, (SELECT (CASE WHEN links > dead_links THEN @name@.count_open_links(parent, false) ELSE 0 END,
          CASE WHEN dead_links > 0 THEN @name@.compare_links(links_listing) END) FROM @name@.followed WHERE member = parent)) FROM @name@.tables_with_dead_links(ARRAY(SELECT oid FROM pg_class
          WHERE oid = ANY (objects) AND (relhassubclass OR relkind = 'p') AND NOT relispartition ORDER BY 1)) counted))),
      'changing', coalesce(array_agg(ended) FILTER (WHERE ended <> '0'::xid), '{}')::text[]::int8[],
      'has_parents', EXISTS (SELECT FROM pg_class WHERE oid = ANY (objects) AND (relhassubclass OR relkind = 'p')),
      'is_large', @name@.is_large_schema(), 'seconds', date_part('epoch', clock_timestamp() - now()))
    FROM (SELECT made, ended FROM @name@.rows_of(objects)
      UNION ALL SELECT made, ended FROM @name@.released_rows(released) WHERE released IS NOT NULL) catalog_rows);
END $$;

-- Whether a session can learn of writes to the catalog from notices, and whether it should.
CREATE OR REPLACE FUNCTION @name@.use_of_notices() RETURNS json LANGUAGE sql STABLE AS $$
  SELECT json_build_array(
    has_function_privilege('lo_create(oid)', 'EXECUTE') AND has_function_privilege('lo_unlink(oid)', 'EXECUTE'),
    @name@.is_large_schema() OR @name@.event_trigger_versions() IS NULL)
$$;

-- Writes to a catalog and changes nothing, so that a stream with notices checks the catalog at this transaction. It
-- fires no event trigger, and by default any role may do it.
CREATE OR REPLACE FUNCTION @name@.request_check() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (@name@.use_of_notices() ->> 0)::bool THEN PERFORM lo_unlink(lo_create(0)); END IF;
END $$;

-- Returns `catalog_check::Beginning`.
CREATE OR REPLACE FUNCTION @name@.take_over_checks() RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  passed int8;
BEGIN
  -- Leaders that begin together take turns.
  PERFORM FROM @name@.judged FOR UPDATE;
  PERFORM @name@.await_former_leaders();
  -- A value beyond the WAL's end was set by restoring another server's dump.
  passed := (SELECT last_value FROM @name@.cleared WHERE is_called AND last_value <= @name@.head());
  PERFORM @name@.doubt_replaced_key_indexes();
  PERFORM @name@.request_check(), @name@.write_watermark();
  RETURN json_build_object('probe', pg_current_xact_id()::xid::text::int8, 'cleared', passed, 'head', @name@.head(), 'read_at', now(),
    'inferred', ARRAY(SELECT migration::json FROM @name@.inferred ORDER BY noted),
    'is_check_due', EXISTS (SELECT FROM @name@.judged WHERE timeline <> @name@.current_timeline()));
END $$;

-- A leader that does not keep `cleared` calls this before it decodes anything.
CREATE OR REPLACE FUNCTION @name@.begin_checks() RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  beginning json := @name@.take_over_checks();
BEGIN
  PERFORM setval('@name@.cleared', 1, false);
  RETURN beginning;
END $$;
