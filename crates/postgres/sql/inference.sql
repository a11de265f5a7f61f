-- Working out what a migration did where there are no event triggers, by comparing a table's catalog rows with those
-- at the previous check. This script only lists the differences, and `inference.rs` decides who must refetch.

-- Each column, with each of the composites, enums and the like that it is made of.
CREATE OR REPLACE FUNCTION @name@.types_of_columns(root oid) RETURNS TABLE (number int, used oid) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT unnest(numbers), part FROM (SELECT atttypid, array_agg(attnum::int) AS numbers FROM pg_attribute
      WHERE attrelid = root AND atttypid >= 16384 GROUP BY 1) types, unnest(@name@.types_within(ARRAY[atttypid])) part;
END $$;

-- The parts of the catalog that the table's rows depend on. `subject` names the part, and `kind` and `slot` are as in
-- `inference::Difference`. `version` changes whenever the part is written, and `made` is the transaction that did that,
-- if it is known. No name is read through a cache, as by a cast to regclass, since that could be newer than the snapshot.
CREATE OR REPLACE FUNCTION @name@.catalog_parts(root oid)
RETURNS TABLE (subject text, kind text, slot int, content text, version text, made xid) LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
  members oid[] := @name@.members(root);
BEGIN
  RETURN QUERY SELECT 'table', 'Structure', NULL::int, concat_ws(' ', @name@.publication_version(root), relname, relnamespace, nspname,
      relispartition, relpersistence, relreplident, relam,
      (SELECT (oid, conkey) FROM pg_constraint WHERE conrelid = root AND contype = 'p'), @name@.key_index_version(root),
      -- A virtual column makes the table unfit.
      ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = root AND attgenerated = 'v'),
      CASE WHEN @name@.has_narrowed_key(root) THEN 'narrowed' END), '', NULL::xid
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root
  -- Many commands write pg_class, so the table's row type shows that it was renamed and renamed back.
  UNION ALL SELECT 'row type', 'RowType', NULL, concat_ws(' ', typowner, typacl), t.xmin::text, t.xmin
    FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = root
  UNION ALL SELECT 'row security', 'RowSecurity', NULL, '', '', NULL FROM pg_class WHERE oid = root AND relrowsecurity
  UNION ALL SELECT 'partition ' || c.oid, 'Structure', NULL, concat_ws(' ', i.xmin, relpersistence, relreplident, relam,
      (SELECT xmin FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '@name@_truncated')), '', NULL
    FROM pg_class c JOIN pg_inherits i ON inhrelid = c.oid WHERE c.oid = ANY (members) AND c.oid <> root
  UNION ALL SELECT k.subject, 'Structure', NULL, state, '', NULL FROM @name@.key_state(members) k
  -- A vacuum keeps the TOAST table, if there is one, and a rewrite does not.
  UNION ALL SELECT 'storage ' || oid, CASE WHEN oid = root THEN 'Storage' ELSE 'PartitionStorage' END, NULL,
      coalesce(nullif(reltoastrelid, 0), relfilenode)::text, relfilenode::text, NULL
    FROM pg_class WHERE oid = ANY (members)
  UNION ALL SELECT 'column ' || attnum, CASE WHEN attisdropped THEN 'DroppedColumn' ELSE 'Column' END, attnum - 1,
      md5(concat(a, (SELECT oid FROM pg_attrdef WHERE adrelid = root AND adnum = attnum))), a.xmin::text, a.xmin
    FROM pg_attribute a WHERE attrelid = root AND attnum > 0;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND atttypid >= 16384) THEN RETURN; END IF;
  RETURN QUERY WITH types AS MATERIALIZED (SELECT used, array_agg(number) AS numbers FROM @name@.types_of_columns(root) GROUP BY 1)
  SELECT concat_ws(' ', 'column', number, part.subject), part.kind, number - 1, part.content, part.version, part.made
    FROM types, LATERAL (
      SELECT 'enum ' || used, 'EnumName', concat_ws(' ', typname, typnamespace, typowner, typacl), xmin::text, xmin
        FROM pg_type WHERE oid = used AND typtype = 'e'
      -- Every GRANT writes a schema's row, so only its name counts.
      UNION ALL SELECT 'schema ' || used, 'EnumName', nspname::text, nspname::text, n.xmin
        FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid = used AND typtype = 'e'
      UNION ALL SELECT concat_ws(' ', 'attribute', used, attnum), 'Attribute', '', inside.xmin::text, inside.xmin
        FROM pg_type t JOIN pg_attribute inside ON attrelid = typrelid WHERE t.oid = used AND attnum > 0
      UNION ALL SELECT 'printer ' || object, 'Attribute', printer.content, printer.made::text, printer.made
        FROM @name@.printers(ARRAY[used]) printer
    ) part(subject, kind, content, version, made), unnest(numbers) number
  -- A label is listed once, however many columns have it. Its subject names its enum, by which they are found.
  UNION ALL SELECT concat_ws(' ', 'label', enumtypid, oid), 'Label', NULL, enumlabel::text, xmin::text, xmin
    FROM pg_enum WHERE enumtypid = ANY (ARRAY(SELECT used FROM types));
END $$;

-- The table's `catalog_parts` in the form that `followed` keeps.
CREATE OR REPLACE FUNCTION @name@.current_row_versions(root oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT jsonb_object_agg(subject, jsonb_build_array(kind, slot, content, version)) FROM @name@.catalog_parts(root)
$$;

-- Earlier versions listed a label once for each column.
UPDATE @name@.followed SET row_versions = (SELECT jsonb_object_agg(
      CASE WHEN value ->> 0 = 'Label' THEN concat_ws(' ', 'label', coalesce(enumtypid, 0), split_part(key, ' ', 4)) ELSE key END,
      CASE WHEN value ->> 0 = 'Label' THEN jsonb_set(value, '{1}', 'null') ELSE value END)
    FROM jsonb_each(row_versions) LEFT JOIN pg_enum e ON e.oid::text = split_part(key, ' ', 4))
  WHERE EXISTS (SELECT FROM jsonb_object_keys(row_versions) subject WHERE subject LIKE 'column % label %');

-- Before version 33 row-level security was not listed.
UPDATE @name@.followed SET row_versions = row_versions || '{"row security": ["RowSecurity", null, "", ""]}'
  WHERE NOT row_versions ? 'row security' AND member IN (SELECT oid FROM pg_class WHERE relrowsecurity)
    AND substring(obj_description('@name@'::regnamespace, 'pg_namespace') FROM 'version ([0-9]+)')::int < 33;

-- Raises an error, on which the engine tries again, if one of the tables has had a migration that the stream has yet to
-- reach. Acting on the table now would lose the evidence of it, or take it for damage.
CREATE OR REPLACE FUNCTION @name@.require_inferred(members oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- With a join in place of this, Postgres may compare every followed table first.
  roots oid[] := ARRAY(SELECT root FROM @name@.followed WHERE member = ANY (members));
BEGIN
  IF EXISTS (SELECT FROM @name@.followed WHERE member = ANY (roots)
      AND CASE WHEN row_versions IS NOT NULL THEN row_versions IS DISTINCT FROM @name@.current_row_versions(member) END) THEN
    RAISE lock_not_available USING MESSAGE = 'the table has had a migration that the stream has not reached';
  END IF;
END $$;

-- Whether the partitions can be followed, and have never had a row. A row that was deleted leaves its page, until a
-- vacuum, which sets `reltuples`, or a truncation, which makes another file. The transaction that made a partition
-- truncates it in place, and `check_partitions` finds what it wrote before that.
CREATE OR REPLACE FUNCTION @name@.are_unused_partitions(partitions oid[]) RETURNS bool LANGUAGE sql AS $$
  SELECT bool_and(relispartition AND (relkind = 'p' OR relkind = 'r' AND relpersistence = 'p' AND relfilenode = oid AND reltuples < 0
      AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap') AND pg_relation_size(oid) = 0))
    FROM pg_class WHERE oid = ANY (partitions)
$$;

-- Waits for a transaction that has ended to release its locks on these relations, which can be slow on a busy server. One
-- that has such a lock and is still running has an id too.
CREATE OR REPLACE FUNCTION @name@.await_release(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1..5000 LOOP
    EXIT WHEN NOT EXISTS (SELECT FROM pg_locks WHERE granted
        AND (database IS NULL OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))
      GROUP BY virtualtransaction HAVING CASE WHEN bool_or(relation = ANY (relations) AND mode = 'AccessExclusiveLock')
        THEN @name@.transaction_status((array_agg(transactionid ORDER BY age(transactionid) DESC)
          FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))[1]) IS DISTINCT FROM 'in progress' END);
    PERFORM pg_sleep(0.001);
  END LOOP;
END $$;

-- Prepares the table's new partitions and adds them to what is known of it, if they have never had a row. Otherwise, or
-- if they cannot be locked at once, they remain a difference.
CREATE OR REPLACE FUNCTION @name@.adopt_partitions(parent oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '50ms' AS $$
DECLARE
  added oid[] := ARRAY(SELECT unnest(@name@.members(parent)) EXCEPT SELECT member FROM @name@.followed WHERE root = parent);
BEGIN
  IF added = '{}' THEN RETURN; END IF;
  PERFORM @name@.await_release(added);
  IF @name@.are_unused_partitions(added) IS NOT TRUE THEN RETURN; END IF;
  PERFORM @name@.queue_for_lock(added[1], 'ACCESS EXCLUSIVE');
  PERFORM @name@.lock_without_queueing(relation, 'ACCESS EXCLUSIVE', '50ms') FROM unnest(added[2:]) relation;
  PERFORM @name@.run_without_triggers(ARRAY(SELECT format('LOCK ONLY %s NOWAIT', relation::regclass) FROM unnest(added) relation)
    || ARRAY(SELECT statement FROM @name@.relation_preparations(added)));
  IF NOT @name@.are_unused_partitions(added) THEN RAISE object_in_use; END IF;
  INSERT INTO @name@.followed (member, root, since) SELECT unnest(added), parent, @name@.wal_end();
  UPDATE @name@.followed SET row_versions = row_versions || (SELECT jsonb_object_agg(key, value)
      FROM jsonb_each(@name@.current_row_versions(parent))
      WHERE key IN (SELECT unnest(ARRAY['partition ' || relation, 'storage ' || relation]) FROM unnest(added) relation
        UNION ALL SELECT subject FROM @name@.key_state(ARRAY(SELECT relation FROM @name@.deferrable_keys(added) WHERE is_checked))))
    WHERE member = parent;
  -- This has the next check watch them. The row's `xmin` may not, since this transaction may have written it before `watch`.
  UPDATE @name@.watched SET version = 0 WHERE root = parent AND object = parent;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- The table's definition, or NULL if that would have to wait or fails. Printing an index's expression locks the table.
CREATE OR REPLACE FUNCTION @name@.describe_unless_locked(root oid) RETURNS json LANGUAGE plpgsql STABLE SET lock_timeout = '50ms' AS $$
BEGIN
  RETURN @name@.describe(root);
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

-- Whether a rewrite can keep a table's changes out of the stream for a while, as it can a partition's.
CREATE OR REPLACE FUNCTION @name@.can_stop_logging() RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@' AND puballtables)
    OR EXISTS (SELECT FROM pg_am WHERE amtype = 't' AND amname <> 'heap')
$$;

-- Whether a transaction that the snapshot does not see has written one of the table's columns, or a part of their types.
CREATE OR REPLACE FUNCTION @name@.has_newer_columns(parent oid, checked pg_snapshot) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  objects oid[] := parent || ARRAY(SELECT object FROM @name@.watched WHERE root = parent
    EXCEPT SELECT member FROM @name@.followed WHERE root = parent);
BEGIN
  RETURN EXISTS (SELECT FROM (SELECT xmin FROM pg_attribute WHERE attrelid = ANY (objects) AND attnum > 0
      UNION ALL SELECT xmin FROM pg_enum WHERE enumtypid = ANY (objects)) written(made)
    WHERE age(made) <= age(pg_snapshot_xmin(checked)::xid)
      AND NOT pg_visible_in_snapshot(@name@.full_xid(made, pg_snapshot_xmax(checked)), checked));
END $$;

-- Records how those of the tables that joined without event triggers have changed, and returns the records. Each is an
-- `inference::InferredMigration`. The other arguments are those of `check_catalog`, and its previous snapshot.
--
-- Every client waits meanwhile. So once a migration of many tables has used up its time, the rest of them just leave.
CREATE OR REPLACE FUNCTION @name@.infer_migrations(roots oid[], writer xid[], checked pg_snapshot, after int8, slot text)
RETURNS json[] LANGUAGE plpgsql AS $$
DECLARE
  table_root oid;
  offered oid[];
  is_overtaken bool;
  differences json;
  definition json;
  defaulted int[];
  is_join_checked bool;
  noted int8;
  migration json;
  migrations json[] := '{}';
  abandoned oid[] := '{}';
  deadline timestamptz := now() + '500ms';
  can_stop_logging bool := @name@.can_stop_logging();
BEGIN
  -- The lock waits for a join that is under way.
  FOR table_root IN SELECT member FROM @name@.followed WHERE member = ANY (roots) AND row_versions IS NOT NULL ORDER BY 1 FOR UPDATE LOOP
    IF cardinality(migrations) >= 20 AND clock_timestamp() > deadline THEN
      IF @name@.has_newer_columns(table_root, checked) THEN
        abandoned := abandoned || table_root;
        CONTINUE;
      END IF;
    END IF;
    -- A partition that is made between the adoption and the comparison would be a difference, so both are then repeated.
    FOR attempt IN 1..20 LOOP
      offered := @name@.members(table_root);
      PERFORM @name@.adopt_partitions(table_root);
      PERFORM @name@.find_passing_schema_names(table_root, writer);
      -- This is one statement, so that the definition and the new versions are of the very snapshot that was compared.
      WITH now AS MATERIALIZED (SELECT *, jsonb_build_array(kind, part.slot, content, version) AS entry FROM @name@.catalog_parts(table_root) part),
        differing AS (
          SELECT DISTINCT CASE WHEN kind = 'Storage' AND can_stop_logging THEN 'PartitionStorage' ELSE coalesce(kind, old ->> 0) END AS kind,
              coalesce(now.slot, (old ->> 1)::int) AS slot,
              CASE WHEN starts_with(subject, 'label ') THEN split_part(subject, ' ', 2)::oid END AS used,
              CASE WHEN old IS NULL THEN 'Added' WHEN entry IS NULL THEN 'Removed'
                WHEN old ->> 2 = content THEN 'Reverted' ELSE 'Changed' END AS change,
              -- A column's new type can be older than the column.
              made IS NOT NULL AND made <> ALL (writer) AND (age(made) > age(pg_snapshot_xmin(checked)::xid)) IS NOT TRUE AS is_by_others
            FROM now FULL JOIN jsonb_each((SELECT row_versions FROM @name@.followed WHERE member = table_root)) earlier(subject, old) USING (subject)
            -- A table that gains a TOAST table has not been rewritten.
            WHERE old IS DISTINCT FROM entry AND (kind LIKE '%Storage' AND old ->> 3 = version) IS NOT TRUE
        ), compared AS (
          SELECT json_agg(json_build_object('kind', kind, 'slot', coalesce(differing.slot, number - 1), 'change', change,
              'is_by_others', is_by_others) ORDER BY coalesce(differing.slot, number - 1)) AS listed
            FROM differing LEFT JOIN @name@.types_of_columns(table_root) USING (used)
        ), current AS (SELECT jsonb_object_agg(subject, entry) AS versions FROM now
        ), retry AS (SELECT attempt < 20 AND EXISTS (SELECT unnest(@name@.members(table_root)) EXCEPT SELECT unnest(offered)) AS is_due
        ), updated AS (UPDATE @name@.followed SET row_versions = versions FROM compared, current, retry
          WHERE member = table_root AND row_versions IS DISTINCT FROM versions AND NOT is_due
          RETURNING listed, @name@.describe_unless_locked(member), @name@.defaulted_slots(member), pg_visible_in_snapshot(joined_by, checked))
      SELECT updated.*, is_due INTO differences, definition, defaulted, is_join_checked, is_overtaken FROM retry LEFT JOIN updated ON true;
      EXIT WHEN NOT is_overtaken;
    END LOOP;
    CONTINUE WHEN differences IS NULL;
    noted := @name@.wal_end();
    migration := json_build_object('id', table_root::int8, 'after', after, 'noted', noted, 'writer', writer[1]::text::int8,
      'definition', CASE WHEN is_join_checked THEN definition END, 'defaulted', defaulted, 'differences', differences);
    INSERT INTO @name@.inferred VALUES (noted, migration);
    migrations := migrations || migration;
    DELETE FROM @name@.followed WHERE root = table_root AND NOT EXISTS (SELECT FROM pg_class WHERE oid = table_root);
  END LOOP;
  IF cardinality(migrations) > 0 THEN
    DELETE FROM @name@.inferred i USING pg_get_replication_slots() s WHERE slot_name = slot AND i.noted < restart_lsn - '0/0';
    -- Only a transaction can carry a change of the engine's catalog, and the stream may have no other.
    PERFORM @name@.write_watermark();
  END IF;
  DELETE FROM @name@.followed WHERE root = ANY (abandoned);
  RETURN migrations || @name@.place_departures(abandoned, writer, after, true);
END $$;

-- Whether the engine knew of the partition when the transaction `writer`, which committed at `position`, wrote to it. The
-- write is also excused if its table has left since, or has a record that makes it leave.
CREATE OR REPLACE FUNCTION @name@.is_known_write(parent oid, partition oid, "position" int8, writer int8) RETURNS bool
LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM @name@.followed WHERE member = parent AND (since > "position") IS NOT TRUE
      AND (row_versions IS NOT NULL OR premises IS NOT NULL AND NOT @name@.has_departed(parent)))
    OR EXISTS (SELECT FROM @name@.followed WHERE member = partition AND root = parent AND (since > "position") IS NOT TRUE)
    -- Removing a partition waits for its other writers.
    OR EXISTS (SELECT FROM @name@.followed, jsonb_to_recordset(former_members) former(member oid, since int8, until int8, remover int8)
      WHERE followed.member = parent AND former.member = partition AND (former.since > "position") IS NOT TRUE
        AND ("position" < until OR writer = remover))
    OR EXISTS (SELECT FROM @name@.inferred WHERE noted >= "position"
      AND migration::jsonb @> jsonb_build_object('id', parent::int8, 'differences', '[{"kind": "Structure"}]'::jsonb))
$$;

-- Whether every `inference::PartitionWrite` was to a known partition. It is NULL if that depends on a transaction which
-- is not visible yet, and which may have announced the partition itself.
CREATE OR REPLACE FUNCTION @name@.are_known_writes(writes json) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN count(*) = 0 THEN true WHEN bool_or(writer IS NULL OR pg_visible_in_snapshot(
      @name@.full_xid(writer::text::xid, pg_snapshot_xmax(pg_current_snapshot())), pg_current_snapshot())) THEN false END
    FROM json_to_recordset(writes) w(root oid, partition oid, "position" int8, writer int8)
    WHERE NOT @name@.is_known_write(root, partition, "position", writer)
$$;

-- The same, but it also ends the history if the answer is false. The stream then has rows that the table may not have.
CREATE OR REPLACE FUNCTION @name@.check_partitions(slot text, walsender int, writes json) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  are_known bool := @name@.are_known_writes(writes);
BEGIN
  IF NOT are_known THEN
    PERFORM @name@.require_slot(slot, walsender);
    PERFORM @name@.begin_new_history();
  END IF;
  -- A read that begins from now on must have these partitions in its plan.
  PERFORM @name@.await_invalidations(pg_current_snapshot());
  RETURN are_known;
END $$;
