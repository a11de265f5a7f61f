-- Clients know a row by its primary key, so a table is followed only while that is unique. An index enforces an ordinary
-- key. Postgres checks a DEFERRABLE one in a trigger of its own, and a write is *unchecked* if that does not fire:
--
-- - Under `session_replication_role = replica`. A trigger of ours fires just then, and makes the table leave.
-- - While it is disabled. The table is then refused, and it leaves at any change to either trigger's catalog row.
--
-- Such a table joins only after a scan has found no duplicates, and only if its `key_version` is the same as before the scan.

CREATE OR REPLACE FUNCTION @name@.has_deferrable_key(root oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM @name@.deferrable_keys(@name@.members(root)))
$$;

-- A trigger is usually disabled only while data is loaded, so the table's clients are told to come back.
CREATE OR REPLACE FUNCTION @name@.require_checked_key(root oid) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF EXISTS (SELECT FROM @name@.deferrable_keys(@name@.members(root)) WHERE NOT is_checked) AND @name@.why_unreadable(root) IS NULL THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = @name@.why_unsupported(root);
  END IF;
  IF EXISTS (SELECT FROM @name@.enforcing_indexes(@name@.members(root)) WHERE NOT is_on) AND @name@.why_unreadable(root) IS NULL THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = format('the index of the primary key of %1$s has been switched off in pg_index. '
      'Fix: switch it on again, and run REINDEX TABLE %1$s', root::regclass);
  END IF;
END $$;

-- Each transaction with unchecked writes to a table or a partition adds a row, and deletes the earlier ones if it safely can.
-- The row does not name a partition's root, since the partition can be detached and keep its duplicates.
CREATE TABLE IF NOT EXISTS @name@.unchecked_writes (written oid NOT NULL, writer xid8 NOT NULL);
ALTER TABLE @name@.unchecked_writes REPLICA IDENTITY FULL;
ALTER TABLE @name@.unchecked_writes SET (vacuum_truncate = off);

-- This table has no rows. A join locks it from its last look at `key_version` until its commit, so whatever may make a
-- duplicate either waits for that join, or is seen by it to hold a lock on `unchecked_writes`.
CREATE TABLE IF NOT EXISTS @name@.key_joins ();
ALTER TABLE @name@.key_joins REPLICA IDENTITY FULL;

-- The writer's side. It keeps no lock on `key_joins`, which would hold up the joins of other tables.
CREATE OR REPLACE FUNCTION @name@.await_key_joins() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.unchecked_writes IN ROW EXCLUSIVE MODE;
  BEGIN
    LOCK @name@.key_joins IN ROW EXCLUSIVE MODE;
    RAISE SQLSTATE 'SV003';
  EXCEPTION WHEN SQLSTATE 'SV003' THEN
    NULL;
  END;
END $$;

-- The join's side. A partitioned table needs it even if its key is immediate, since a command can attach one that is not.
CREATE OR REPLACE FUNCTION @name@.block_unchecked_writes(root oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_deferrable bool := @name@.has_deferrable_key(root);
BEGIN
  IF NOT is_deferrable AND (SELECT relkind FROM pg_class WHERE oid = root) <> 'p' THEN RETURN; END IF;
  LOCK @name@.key_joins IN SHARE MODE;
  IF EXISTS (SELECT FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock') GROUP BY virtualtransaction
      HAVING bool_or(relation = '@name@.unchecked_writes'::regclass)
        AND bool_or(relation IN (SELECT unnest(@name@.members(root))) AND (is_deferrable OR mode <> 'RowExclusiveLock'))) THEN
    RAISE lock_not_available;
  END IF;
END $$;

-- Our trigger. An update counts even if it keeps the key, since it cancels the check that is pending for the old row.
-- Like `truncated` it lets its errors out, so an unchecked write commits with its event or not at all.
CREATE OR REPLACE FUNCTION @name@.on_unchecked_write() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = 0 SET enable_seqscan = off SET jit = off AS $$
DECLARE
  -- Any role can change the setting, so it only points to this transaction's row.
  setting text := '@name@.unchecked_' || TG_RELID;
  place tid := nullif(current_setting(setting, true), '');
BEGIN
  IF place IS NOT NULL THEN
    PERFORM FROM @name@.unchecked_writes WHERE ctid = place AND written = TG_RELID AND writer = pg_current_xact_id();
    IF FOUND THEN RETURN NULL; END IF;
  END IF;
  -- This comes first, since an upgrade locks our tables in that order.
  PERFORM @name@.emit_in(NULL, json_build_object('Fact',
    json_build_object('Left', coalesce(pg_partition_root(TG_RELID)::oid, TG_RELID)::int8)));
  PERFORM @name@.await_key_joins();
  -- At a higher level this could cause a serialization failure.
  IF current_setting('transaction_isolation') = 'read committed' THEN
    DELETE FROM @name@.unchecked_writes
      WHERE ctid = ANY (ARRAY(SELECT ctid FROM @name@.unchecked_writes WHERE written = TG_RELID FOR UPDATE SKIP LOCKED));
  END IF;
  INSERT INTO @name@.unchecked_writes VALUES (TG_RELID, pg_current_xact_id()) RETURNING ctid INTO place;
  PERFORM set_config(setting, place::text, true);
  RETURN NULL;
END $$;

-- The statements that would give our trigger to those of the relations that need it, and take it from the others.
CREATE OR REPLACE FUNCTION @name@.key_preparations(relations oid[]) RETURNS TABLE (relation oid, statement text)
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  -- A join asks this for each partition, and gives each a trigger. So a plan from when there were few must not scan them all.
  IF NOT EXISTS (SELECT FROM unnest(relations) member WHERE EXISTS (SELECT FROM pg_index WHERE indrelid = member AND NOT indimmediate OFFSET 0)
      OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = member AND tgname = '@name@_unchecked' OFFSET 0)) THEN
    RETURN;
  END IF;
  RETURN QUERY SELECT member, format(template, member::regclass) FROM unnest(relations) member,
    LATERAL (SELECT member IN (SELECT k.relation FROM @name@.deferrable_keys(relations) k) AS is_wanted,
      -- That type is AFTER INSERT OR UPDATE, FOR EACH ROW.
      (SELECT tgenabled = 'R' AND tgtype = 21 AND tgqual IS NULL AND tgattr = '' AND tgfoid = '@name@.on_unchecked_write()'::regprocedure
        FROM pg_trigger WHERE tgrelid = member AND tgname = '@name@_unchecked') AS is_sound OFFSET 0) t,
    LATERAL (VALUES
      (1, 'CREATE OR REPLACE TRIGGER @name@_unchecked AFTER INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION @name@.on_unchecked_write()',
        is_wanted AND is_sound IS NOT TRUE),
      (2, 'ALTER TABLE %s ENABLE REPLICA TRIGGER @name@_unchecked', is_wanted AND is_sound IS NOT TRUE),
      (3, 'DROP TRIGGER @name@_unchecked ON %s', NOT is_wanted AND is_sound IS NOT NULL)
    ) s(step, template, needed) WHERE needed ORDER BY member, step;
END $$;

-- The two triggers of each of these members, as subjects of a baseline. REINDEX CONCURRENTLY writes the row of Postgres's
-- trigger and is never announced. So that subject names the index, and a new index is no deviation.
CREATE OR REPLACE FUNCTION @name@.key_state(members oid[]) RETURNS TABLE (subject text, state text, made xid) LANGUAGE sql STABLE AS $$
  SELECT subject, coalesce(made::text, 'none'), made FROM @name@.deferrable_keys(members), LATERAL (VALUES
    (format('trigger %s unchecked', relation), ours), (format('trigger %s of index %s', relation, key_index), theirs)) t(subject, made)
$$;

-- Whether a member's key has another index than in the table's baseline. That may hide an earlier change to its trigger.
CREATE OR REPLACE FUNCTION @name@.has_reindexed_key(parent oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT @name@.has_deferrable_key(parent) THEN RETURN false; END IF;
  -- These are set operations, which take time in proportion to the number of partitions.
  RETURN EXISTS (WITH known AS MATERIALIZED (SELECT string_to_array(premise, ' ') AS words FROM @name@.followed, unnest(premises) premise
      WHERE member = parent AND premise LIKE 'trigger % of index %'),
    present AS MATERIALIZED (SELECT relation::text, key_index::text FROM @name@.deferrable_keys(@name@.members(parent)))
    SELECT relation FROM (TABLE present EXCEPT SELECT words[2], words[5] FROM known) unknown INTERSECT SELECT words[2] FROM known);
END $$;

-- A value that changes whenever the table may have got a duplicate. It is NULL if an index has always enforced its key.
CREATE OR REPLACE FUNCTION @name@.key_version(parent oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(parent);
  triggers text := (SELECT string_agg(k::text, ' ' ORDER BY relation, key_index) FROM @name@.deferrable_keys(members) k);
BEGIN
  IF triggers IS NULL AND NOT EXISTS (SELECT FROM @name@.unchecked_writes WHERE written IN (SELECT unnest(members))) THEN RETURN NULL; END IF;
  RETURN md5(concat(triggers, ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid IN (SELECT unnest(members)) ORDER BY inhrelid),
    ARRAY(SELECT writer FROM @name@.unchecked_writes WHERE written IN (SELECT unnest(members)) ORDER BY 1)));
END $$;

-- A command on these relations is a writer too, since no other lock of a join's keeps it from disabling a trigger or attaching rows.
-- An old snapshot may not show that a key is deferrable.
CREATE OR REPLACE FUNCTION @name@.exclude_joins_of_keys(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') NOT LIKE 'read %' OR EXISTS (SELECT FROM @name@.deferrable_keys(relations)) THEN
    BEGIN
      PERFORM @name@.await_key_joins();
    EXCEPTION WHEN lock_not_available THEN
      RAISE SQLSTATE 'SV005' USING MESSAGE = 'it has waited too long for a table to join';
    END;
  END IF;
END $$;

-- Earlier builds do not scan, and may lead over this SQL. So a join notes whether its table lacks a scan.
ALTER TABLE @name@.followed ADD IF NOT EXISTS is_unscanned bool NOT NULL DEFAULT false;

CREATE OR REPLACE FUNCTION @name@.note_scan(joined oid, is_scanned bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_deferrable bool := @name@.has_deferrable_key(joined);
BEGIN
  UPDATE @name@.followed SET is_unscanned = is_deferrable AND NOT is_scanned WHERE member = joined AND (is_deferrable OR is_unscanned);
END $$;

-- The monitor calls this with `recheck`. The table's next join scans it.
CREATE OR REPLACE FUNCTION @name@.depart_if_unscanned(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_event('Left', to_json(joined::int8)) FROM @name@.followed WHERE member = joined AND is_unscanned;
END $$;

-- The columns of the table's primary key, if another index could take over from it.
CREATE OR REPLACE FUNCTION @name@.rivalled_primary_key(root oid) RETURNS int2[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisunique AND indisvalid AND NOT indisprimary) THEN RETURN NULL; END IF;
  RETURN (SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p');
END $$;

-- Adds the columns of the table's `key_index` to `key_choices`, under their present names and numbers. Those of a primary key
-- come before any others. They have no oid, which a dump would take to a database where it is another table's.
CREATE OR REPLACE FUNCTION @name@.remember_key_choice(root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.key_choices
    SELECT coalesce(choice.rank, (SELECT max(rank) + 1 FROM @name@.key_choices), 0), root, numbers, nspname, relname, names
    FROM @name@.key_index(root), @name@.key_choice(root, numbers) choice WHERE names IS NOT NULL AND NOT EXISTS (SELECT FROM @name@.key_choices
      WHERE (relation, key_numbers, schema_name, table_name, key_names) = (root, numbers, nspname, relname, names));
  IF NOT FOUND THEN
    INSERT INTO @name@.key_choices
      SELECT (SELECT coalesce(min(rank), 0) - 1 FROM @name@.key_choices), 0, numbers, nspname, relname, names
      FROM @name@.rivalled_primary_key(root) numbers, @name@.key_choice(root, numbers) choice WHERE numbers IS NOT NULL AND choice.rank IS NULL;
  END IF;
  IF NOT FOUND THEN RETURN; END IF;
  DELETE FROM @name@.key_choices WHERE ctid = ANY (ARRAY(SELECT ctid FROM @name@.key_choices
    WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) AND NOT EXISTS (SELECT FROM pg_class WHERE relname = table_name)
    FOR UPDATE SKIP LOCKED));
END $$;

-- Version 35 remembered no choices, and an index may be rebuilt before a new leader has looked at its table.
DO $$
BEGIN
  PERFORM @name@.remember_key_choice(member) FROM @name@.followed WHERE key_index IS NOT NULL;
END $$;

-- Before version 37 the version of a key's index had those of its columns.
UPDATE @name@.followed SET key_index = version, row_versions = jsonb_set(row_versions, '{table,2}',
    to_jsonb(replace(row_versions #>> '{table,2}', key_index, version)))
  FROM pg_class c, @name@.key_index(c.oid) WHERE c.oid = member AND key_index LIKE '%}'
    AND key_index = concat_ws(' ', split_part(version, ' ', 1), split_part(version, ' ', 2), ARRAY(SELECT a.xmin
      FROM unnest(numbers) WITH ORDINALITY k(attnum, place) JOIN pg_attribute a USING (attnum) WHERE attrelid = member ORDER BY place));

-- A join's record of the index that serves as its table's key. A new one must count as a change: see `followed_version`.
CREATE OR REPLACE FUNCTION @name@.note_key_index(joined oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  version text := @name@.key_index_version(joined);
BEGIN
  UPDATE @name@.followed SET key_index = version, rejoined_by = NULL WHERE member = joined AND key_index IS DISTINCT FROM version;
END $$;

CREATE OR REPLACE FUNCTION @name@.has_other_key_index(joined oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT key_index FROM @name@.followed WHERE member = joined) IS DISTINCT FROM @name@.key_index_version(joined);
END $$;

CREATE OR REPLACE FUNCTION @name@.key_columns(root oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_constraint, pg_attribute
    WHERE conrelid = root AND contype = 'p' AND attrelid = root AND attnum = ANY (conkey)
$$;

-- Refuses the table if two of its rows have one key. This is a read as in reads.sql, and `reader` is the call that
-- `open_reader` returned. It raises `lock_not_available` if a migration has got in its way. It uses no index, since one that
-- was switched off lacks rows. `slice` is a condition on the table `t`.
CREATE FUNCTION @name@.refuse_duplicates(root oid, reader text, slice text DEFAULT 'true') RETURNS void LANGUAGE plpgsql
SET enable_indexscan = off SET enable_indexonlyscan = off SET enable_bitmapscan = off SET enable_seqscan = on AS $$
DECLARE
  name text := root::regclass;
  columns text := @name@.key_columns(root);
  query text := format('SELECT jsonb_build_object(%L, %L::regclass::oid::int8, %L, EXISTS (SELECT FROM %s t WHERE %s GROUP BY %s HAVING count(*) > 1))',
    'table', name, 'has_duplicates', name, slice, columns);
  receipt jsonb;
BEGIN
  IF columns IS NULL THEN RAISE lock_not_available; END IF;
  EXECUTE format('SELECT @name@.end_read(receipt, %L) FROM (VALUES ($1)) calls(query), %s AS part(receipt jsonb)', '', reader)
    INTO STRICT receipt USING @name@.begin_read(root, name, query);
  -- The scan's lock is still held, so the names mean what they did to it.
  IF (receipt ->> 'table')::oid <> root OR columns IS DISTINCT FROM @name@.key_columns(root) THEN RAISE lock_not_available; END IF;
  IF (receipt ->> 'has_duplicates')::bool THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = format('%1$s has two rows with one primary key, which were written while Postgres was not checking it. '
      'Fix: remove the duplicates, which this lists: SELECT %2$s FROM %1$s GROUP BY %2$s HAVING count(*) > 1', name, columns);
  END IF;
END $$;

-- The indexes that enforce the primary key in these tables and partitions. `flags` are those that commands change, and `made`
-- wrote the index's row. A bulk load may switch an index off by editing that row, which fires no trigger.
CREATE OR REPLACE FUNCTION @name@.enforcing_indexes(relations oid[])
RETURNS TABLE (relation oid, key_index oid, is_on bool, flags text, made xid) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT indrelid, indexrelid, indisunique AND indisready AND indislive,
      concat(indisclustered, indisreplident, indcheckxmin, indisvalid), written
    FROM unnest(relations) member, LATERAL (SELECT *, xmin AS written FROM pg_index WHERE indrelid = member OFFSET 0) i
    WHERE (SELECT relkind FROM pg_class WHERE oid = indrelid) = 'r'
      AND (indisprimary OR (SELECT top.indisprimary FROM pg_index top WHERE top.indexrelid = pg_partition_root(i.indexrelid)));
END $$;

-- In a root's own row, its `enforcing_indexes` at the last check, each with the places of its row and of older versions nearby.
ALTER TABLE @name@.watched ADD IF NOT EXISTS key_indexes jsonb;

-- The tables of those of these rows of pg_index, whose flags have changed, that may have been switched off and on as well. That
-- leaves two more versions, as in column_versions.sql. If Postgres has removed one of the `others`, a new version may have the
-- place of any. It searches the whole catalog, so a check calls it once for all its tables. In a large one it searches only the
-- pages where the rows were and are. A version in a third page means two moves, and each move leaves an index entry.
CREATE OR REPLACE FUNCTION @name@.with_hidden_index_versions(rewritten jsonb) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  pages tid[] := @name@.all_pages('pg_index');
BEGIN
  IF pages IS NULL THEN
    pages := ARRAY(SELECT unnest(ARRAY[place, visible]) FROM jsonb_to_recordset(rewritten) known(visible tid, place tid));
    RETURN QUERY SELECT root FROM jsonb_to_recordset(rewritten) known(root oid, key_index oid, place tid)
      WHERE place IS NULL OR (@name@.count_unseen_where('pg_index', format('indexrelid = %L', key_index)) < 2) IS NOT TRUE;
  END IF;
  RETURN QUERY WITH replaced AS MATERIALIZED (SELECT latest, array_agg(place) AS places
      FROM @name@.catalog_versions('pg_index', pages) WHERE place <> latest GROUP BY latest)
    SELECT root FROM jsonb_to_recordset(rewritten) known(root oid, visible tid, place tid, others tid[]) JOIN replaced ON latest = visible
      WHERE cardinality(array_remove(places, place)) - CASE WHEN others <@ places THEN cardinality(others) ELSE 0 END >= 2;
  -- If a row has been written again meanwhile, its versions have led elsewhere.
  RETURN QUERY SELECT root FROM jsonb_to_recordset(rewritten) known(root oid, visible tid)
    WHERE currtid2('pg_catalog.pg_index', visible) <> visible;
END $$;

-- For the check. Returns those of the tables whose key may have gone unenforced since the last one: an index is off, or was, or
-- its row has been written more often than its flags explain. Such a table is scanned at its next join.
--
-- A check that is late also returns those whose index has been replaced, as in `doubt_replaced_key_indexes`.
CREATE OR REPLACE FUNCTION @name@.find_unenforced_keys(roots oid[]) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  parent oid;
  earlier jsonb;
  is_unenforced bool;
  is_replaced bool;
  doubted oid[] := '{}';
  rewritten jsonb[];
  all_rewritten jsonb[] := '{}';
BEGIN
  FOREACH parent IN ARRAY roots LOOP
    -- The concatenation decompresses the value once, and not for each partition.
    earlier := (SELECT key_indexes || '{}' FROM @name@.watched WHERE root = parent AND object = parent);
    WITH now AS MATERIALIZED (
        SELECT *, (old ->> 2, old ->> 3) = (made::text, visible::text) AS is_known FROM (SELECT *, earlier -> key_index::text AS old,
          (SELECT ctid FROM pg_index WHERE indexrelid = key_index) AS visible FROM @name@.enforcing_indexes(@name@.members(parent)) OFFSET 0) indexes
      ), replaced AS MATERIALIZED (SELECT jsonb_object_agg(latest::text, places) AS others FROM (SELECT latest, array_agg(place) AS places
        FROM @name@.catalog_versions('pg_index', ARRAY(SELECT visible FROM now WHERE is_known IS NOT TRUE)) WHERE place <> latest GROUP BY latest) nearby
      ), remembered AS (
        UPDATE @name@.watched SET key_indexes = (SELECT jsonb_object_agg(key_index, CASE WHEN is_known THEN old
            ELSE jsonb_build_array(is_on, flags, made::text, visible, others -> visible::text) END) FROM now, replaced)
          WHERE root = parent AND object = parent)
    SELECT bool_or(NOT is_on OR NOT (old ->> 0)::bool OR old ->> 1 = flags AND old ->> 2 <> made::text),
        array_agg(jsonb_build_object('root', parent, 'key_index', key_index, 'visible', visible, 'place', old -> 3, 'others', old -> 4))
          FILTER (WHERE old ->> 1 <> flags),
        bool_or(old IS NULL) AND count(old) < (SELECT count(*) FROM jsonb_object_keys(earlier))
      INTO is_unenforced, rewritten, is_replaced FROM now;
    IF is_replaced AND @name@.is_check_late() THEN RETURN NEXT parent; END IF;
    IF is_unenforced THEN doubted := doubted || parent; ELSIF rewritten IS NOT NULL THEN all_rewritten := all_rewritten || rewritten; END IF;
  END LOOP;
  IF all_rewritten <> '{}' THEN
    doubted := doubted || ARRAY(SELECT DISTINCT * FROM @name@.with_hidden_index_versions(to_jsonb(all_rewritten)));
  END IF;
  FOREACH parent IN ARRAY doubted LOOP
    INSERT INTO @name@.unchecked_writes SELECT unnest(@name@.members(parent)), pg_current_xact_id();
    RETURN NEXT parent;
  END LOOP;
END $$;

-- For a new leader. An index that was replaced while nobody checked may have been switched off and on first, and no visible
-- row leads to its versions.
CREATE OR REPLACE FUNCTION @name@.doubt_replaced_key_indexes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.put_in_doubt(w.root) FROM @name@.watched w JOIN @name@.followed ON member = w.root
    WHERE object = w.root AND (premises IS NOT NULL OR row_versions IS NOT NULL) AND EXISTS (
      WITH known AS MATERIALIZED (SELECT jsonb_object_keys(key_indexes)::oid),
        present AS MATERIALIZED (SELECT key_index FROM @name@.enforcing_indexes(@name@.members(w.root)))
      SELECT WHERE EXISTS (TABLE known EXCEPT TABLE present) AND EXISTS (TABLE present EXCEPT TABLE known));
END $$;
