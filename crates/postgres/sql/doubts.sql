-- Tables that are *in doubt*: the catalog has signs of a migration that was hidden, but a harmless command leaves the same
-- signs. Such a table leaves, before any commit that the stream has yet to pass on. Other tables are not affected.

-- How far a leader that polls may have passed the stream on. Every commit up to there has been checked, so a table that
-- is found to be in doubt can leave just after it. It is not set after a crash, or after a leader that does not keep it.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS @name@.cleared;

-- The lock makes the next leader's `begin_checks` wait.
CREATE OR REPLACE FUNCTION @name@.note_cleared(slot text, walsender int, through int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK @name@.lives IN ROW EXCLUSIVE MODE;
  PERFORM @name@.require_slot(slot, walsender);
  PERFORM setval('@name@.cleared', through);
END $$;

-- Returns what `poll_catalog` has read. It notes the end of the batch, if that is known, unless the digest differs from the
-- one that was checked or one of the batch's `commits` is not visible yet.
CREATE OR REPLACE FUNCTION @name@.clear_batch(reading json, slot text, walsender int, checked text, commits xid[], through int8)
RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  seen pg_snapshot := reading ->> 'snapshot';
BEGIN
  -- A check would have found nothing, so this counts as one for `is_check_late`.
  IF reading ->> 'digest' = checked THEN PERFORM set_config('@name@.checked_at', now()::text, false); END IF;
  IF through > 0 AND reading ->> 'digest' = checked AND NOT EXISTS (SELECT FROM unnest(commits) id
      WHERE NOT pg_visible_in_snapshot(@name@.full_xid(id, pg_snapshot_xmax(seen)), seen)) THEN
    PERFORM @name@.note_cleared(slot, walsender, through);
  END IF;
  RETURN reading;
END $$;

-- As `begin_checks`, for a leader that goes on keeping `cleared`. It sets no value, since the call may be a former leader's.
CREATE OR REPLACE FUNCTION @name@.begin_polling() RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  beginning json := @name@.take_over_checks();
BEGIN
  IF beginning ->> 'cleared' IS NULL THEN PERFORM setval('@name@.cleared', 1, false); END IF;
  RETURN beginning;
END $$;

-- Makes the tables leave just after the position `after`, and returns the records of that as `infer_migrations` does. The
-- other arguments are those of `check_catalog`. Without a position it ends the history.
CREATE OR REPLACE FUNCTION @name@.place_departures(roots oid[], writer xid[], after int8, has_position bool)
RETURNS json[] LANGUAGE plpgsql AS $$
DECLARE
  noted int8 := @name@.wal_end();
  migrations json[] := ARRAY(SELECT json_build_object('id', root::int8, 'after', after, 'noted', noted,
      'writer', coalesce(writer[1]::text::int8, 0), 'definition', NULL, 'defaulted', '[]'::json,
      'differences', '[{"kind": "Structure", "slot": null, "change": "Removed", "is_by_others": true}]'::json) FROM unnest(roots) root);
BEGIN
  IF roots = '{}' THEN RETURN '{}'; END IF;
  IF NOT (has_position OR writer = '{}' AND after > 0) THEN
    PERFORM @name@.begin_new_history();
    RETURN '{}';
  END IF;
  DELETE FROM @name@.inferred i WHERE i.noted < (SELECT restart_lsn - '0/0' FROM @name@.own_slot());
  INSERT INTO @name@.inferred SELECT noted, unnest(migrations);
  PERFORM @name@.write_watermark();
  RETURN migrations;
END $$;

-- Whether the relation may have been unlogged for a while. That takes two rewrites, and the first makes a file that is not
-- among the `known` ones. A rewrite fills a table that is named for the relation and has the new file's number as its oid,
-- and then drops it. A truncation does not.
CREATE OR REPLACE FUNCTION @name@.has_had_unknown_file(relation oid, known oid[]) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.count_unseen_rows('pg_type', 'typname', ARRAY[('pg_temp_' || relation)::name])
    > (SELECT count(DISTINCT file) FROM unnest(known) file
      WHERE file <> relation AND @name@.count_unseen_rows('pg_class', 'oid', ARRAY[file]) > 0);
END $$;

-- Those of the tables with a baseline that are in doubt, given the objects of each that have changed since the last check. Only
-- a table that a publication names cannot be made unlogged. A rename adds an index entry, so a type that has none to spare
-- was not renamed and renamed back, even if its privileges or a new owner hide that from the baseline.
CREATE OR REPLACE FUNCTION @name@.tables_in_doubt(changes jsonb) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  doubted oid[];
BEGIN
  IF changes IS NULL THEN RETURN '{}'; END IF;
  WITH changed AS MATERIALIZED (SELECT w.root, object, schema_versions, premises FROM jsonb_to_recordset(changes) w(root oid, object oid)
      JOIN @name@.followed ON member = w.root WHERE premises IS NOT NULL
    ), schemas AS MATERIALIZED (SELECT n.oid, array_agg(root) AS tables FROM changed JOIN pg_namespace n ON n.oid = object
      WHERE schema_versions ->> n.oid::text IS DISTINCT FROM n.xmin::text GROUP BY 1
    ), types AS MATERIALIZED (SELECT root, t.oid FROM changed LEFT JOIN pg_class c ON c.oid = object AND object = root
      JOIN pg_type t ON t.oid = coalesce(reltype, object)
      WHERE NOT EXISTS (SELECT FROM unnest(premises) premise WHERE premise LIKE '(%) ' || t.xmin AND premise NOT LIKE '(version,%')
    ), rewritten AS MATERIALIZED (SELECT f.root, member,
        @name@.with_file(files, CASE WHEN reltoastrelid = 0 THEN storage END, relfilenode) AS known,
        relpersistence <> 'p' AND coalesce(files[1], storage) <> relfilenode AS is_unlogged
      FROM changed JOIN @name@.followed f ON member = object AND f.root = changed.root LEFT JOIN pg_class c ON c.oid = member
      WHERE coalesce(files, ARRAY[storage]) <> ARRAY[relfilenode] AND (member <> f.root OR @name@.can_stop_logging()))
  SELECT ARRAY(SELECT unnest(tables) FROM schemas WHERE @name@.may_have_had_other_name(oid)
    UNION SELECT root FROM types WHERE @name@.count_unseen_rows('pg_type', 'oid', ARRAY[oid]) >= 2
    UNION SELECT root FROM changed WHERE CASE WHEN object = root THEN @name@.has_hidden_column_version(root) END
    UNION SELECT root FROM (SELECT DISTINCT root FROM changed OFFSET 0) tables WHERE @name@.has_reindexed_key(root) OR @name@.has_other_key_index(root)
    UNION SELECT root FROM rewritten WHERE is_unlogged OR @name@.has_had_unknown_file(member, known)) INTO doubted;
  RETURN doubted;
END $$;

-- For the check, once it has compared the tables. It looks at the objects whose versions its `watch` has written.
CREATE OR REPLACE FUNCTION @name@.find_doubts(roots oid[]) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  found_now oid[];
BEGIN
  IF roots <> '{}' THEN PERFORM @name@.note_checked_writers(roots); END IF;
  found_now := @name@.tables_in_doubt((SELECT jsonb_agg(w) FROM @name@.watched w WHERE root = ANY (roots) AND xmin = pg_current_xact_id()::xid));
  found_now := found_now || ARRAY(SELECT @name@.find_unenforced_keys(roots));
  -- The monitor would do this too, but the next rewrite may come sooner.
  UPDATE @name@.followed SET files = @name@.with_file(files, NULL, relfilenode) FROM pg_class c
    WHERE c.oid = member AND relpersistence = 'p' AND member IN (SELECT member FROM @name@.followed JOIN pg_class ON oid = member
      WHERE root = ANY (roots) AND files[1] <> relfilenode AND (member <> root OR @name@.can_stop_logging()) FOR UPDATE OF followed SKIP LOCKED);
  -- The same versions must not put a table in doubt again once it is back. A needless write would, since it counts as a change.
  UPDATE @name@.followed SET column_versions = @name@.current_column_versions(member) WHERE member IN (
    SELECT member FROM @name@.followed WHERE member = ANY (found_now) AND CASE WHEN column_versions IS NOT NULL OR premises IS NOT NULL
      THEN column_versions IS DISTINCT FROM @name@.current_column_versions(member) END FOR UPDATE SKIP LOCKED);
  -- This comes after the comparison, since a command can commit and take a baseline away at any moment.
  PERFORM @name@.doubt_released();
  WITH noted AS (DELETE FROM @name@.lapses WHERE doubted IS NOT NULL RETURNING doubted)
  SELECT ARRAY(SELECT unnest(found_now) UNION SELECT doubted FROM noted ORDER BY 1) INTO found_now;
  RETURN found_now;
END $$;

-- Must be called before replacing or dropping the baselines of these tables, after which the check could not tell.
CREATE OR REPLACE FUNCTION @name@.record_doubts(roots oid[]) RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  objects oid[] := ARRAY(SELECT DISTINCT object FROM @name@.watched w JOIN @name@.followed ON member = w.root
    WHERE w.root = ANY (roots) AND premises IS NOT NULL);
BEGIN
  IF roots = '{}' THEN RETURN; END IF;
  INSERT INTO @name@.lapses (doubted) SELECT unnest(@name@.tables_in_doubt((SELECT jsonb_agg(changed) FROM (
    SELECT root, object FROM @name@.watched WHERE root = ANY (roots) AND (object, version) NOT IN (SELECT * FROM @name@.object_versions(objects))
    -- An object is watched only from the first check after the table began to use it.
    UNION ALL SELECT root, used FROM @name@.followed f, unnest(ARRAY(SELECT jsonb_object_keys(schema_versions)::oid
          UNION ALL SELECT oid FROM pg_type WHERE oid = ANY (@name@.custom_types(f.root)) AND typtype = 'e'
          UNION ALL SELECT part.member FROM @name@.followed part WHERE part.root = f.root)) used
      WHERE member = ANY (roots) AND premises IS NOT NULL
        AND NOT EXISTS (SELECT FROM @name@.watched w WHERE w.root = f.root AND object = used)) changed)));
END $$;

-- Must be called after replacing the baseline `earlier`. An enum, or the table itself, may have been renamed and renamed back after
-- `record_doubts` looked. With a new owner that is no deviation, and `tables_in_doubt` passes over a version that a baseline has.
CREATE OR REPLACE FUNCTION @name@.doubt_adopted_names(parent oid, earlier text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  types oid[] := @name@.custom_types(parent) || ARRAY(SELECT reltype FROM pg_class WHERE oid = parent);
BEGIN
  INSERT INTO @name@.lapses (doubted) SELECT parent FROM pg_type t WHERE oid = ANY (types) AND CASE
    WHEN typtype <> 'e' AND typrelid <> parent OR typacl IS NOT NULL THEN false
    WHEN ('in ' || CASE typrelid WHEN parent THEN parent ELSE oid END = ANY (earlier)) IS NOT TRUE THEN false
    WHEN EXISTS (SELECT FROM unnest(earlier) premise WHERE premise LIKE '(%) ' || t.xmin AND premise NOT LIKE '(version,%') THEN false
    WHEN @name@.transaction_status(t.xmin) <> 'committed' THEN false
    -- A check has examined this version.
    WHEN EXISTS (SELECT FROM @name@.watched JOIN @name@.object_versions(ARRAY[t.oid]) USING (object, version) WHERE root = parent) THEN false
    WHEN typrelid = parent AND age(t.xmin) > (SELECT age(pg_snapshot_xmin(snapshot::pg_snapshot)::xid) FROM @name@.judged) THEN false
    ELSE @name@.count_unseen_rows('pg_type', 'oid', ARRAY[oid]) >= 2 END;
END $$;

-- Accounts for what an announced command has done to these schemas, and for any that the table has begun to use. The command
-- has looked for doubts already. Nothing happens unless it has written the table's row, so this waits for no lock.
CREATE OR REPLACE FUNCTION @name@.remember_schemas(parent oid, altered oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  versions jsonb := (SELECT jsonb_object_agg(key, CASE WHEN key::oid = ANY (altered) THEN value ELSE coalesce(schema_versions -> key, value) END)
    FROM @name@.followed, jsonb_each(@name@.current_schema_versions(parent)) WHERE member = parent);
BEGIN
  UPDATE @name@.followed SET schema_versions = versions WHERE member = parent AND premises IS NOT NULL
    AND CASE WHEN schema_versions <> versions THEN @name@.transaction_status(xmin) = 'in progress' END;
END $$;

-- The schemas that this transaction has written, and whose new versions would put a table in doubt unless they are announced.
CREATE OR REPLACE FUNCTION @name@.schemas_to_announce() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT array_agg(n.oid) FROM pg_namespace n WHERE CASE WHEN age(n.xmin) > 0 THEN false
    WHEN @name@.transaction_status(n.xmin) <> 'in progress' THEN false
    WHEN @name@.may_have_had_other_name(n.oid)
    THEN EXISTS (SELECT FROM @name@.followed WHERE premises IS NOT NULL AND schema_versions ->> n.oid::text <> n.xmin::text) END);
END $$;

-- The same for a table that is leaving, and so takes the count of its dead links with it.
CREATE OR REPLACE FUNCTION @name@.record_last_doubts(parent oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- Nothing can be inferred of a migration that commits before this does, once the table's row has gone.
  INSERT INTO @name@.lapses (doubted) SELECT parent FROM @name@.followed WHERE member = parent AND row_versions IS NOT NULL;
  PERFORM @name@.record_doubts(ARRAY[parent]);
  INSERT INTO @name@.lapses (doubted) SELECT parent FROM @name@.followed WHERE member = parent AND CASE WHEN premises IS NOT NULL
    THEN @name@.count_dead_links(ARRAY[parent]) > dead_links + (SELECT count(*) FROM (
      SELECT member FROM @name@.followed WHERE root = parent EXCEPT SELECT unnest(@name@.members(parent))) removed) END;
END $$;

-- The catalog rows of these objects that a baseline is made of. `part` is the same in every version of a row.
CREATE OR REPLACE FUNCTION @name@.baseline_rows(objects oid[], OUT object oid, OUT part text, OUT made xid, OUT ended xid)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT attrelid, 'column ' || attnum, xmin, xmax FROM pg_attribute WHERE attrelid = ANY (objects) AND attnum > 0
  -- A table's name is in two rows. Many commands write the one, and only a few the other.
  UNION ALL SELECT c.oid, 'name', unnest(ARRAY[c.xmin, t.xmin]), t.xmax FROM pg_class c JOIN pg_type t ON t.oid = reltype
    WHERE c.oid = ANY (objects)
  UNION ALL SELECT conrelid, 'key', xmin, xmax FROM pg_constraint WHERE conrelid = ANY (objects) AND contype = 'p'
  UNION ALL SELECT inhparent, 'child ' || inhrelid, xmin, xmax FROM pg_inherits WHERE inhparent = ANY (objects)
  UNION ALL SELECT tgrelid, 'trigger', xmin, xmax FROM pg_trigger WHERE tgrelid = ANY (objects) AND tgname = '@name@_truncated'
  UNION ALL SELECT tgrelid, 'trigger ' || oid, xmin, xmax FROM pg_trigger t WHERE tgrelid = ANY (objects) AND CASE
    WHEN tgfoid = 'unique_key_recheck'::regproc THEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t.tgrelid AND tgname = '@name@_unchecked')
    ELSE tgname = '@name@_unchecked' END
  UNION ALL SELECT oid, 'type', xmin, xmax FROM pg_type WHERE oid = ANY (objects) AND typtype = 'e'
  UNION ALL SELECT enumtypid, 'label ' || oid, xmin, xmax FROM pg_enum WHERE enumtypid = ANY (objects)
  UNION ALL SELECT oid, 'schema', xmin, xmax FROM pg_namespace WHERE oid = ANY (objects)
$$;

-- The `part` that follows the relation's `known` columns and those announced since. Being volatile, it takes a new snapshot.
CREATE OR REPLACE FUNCTION @name@.first_unannounced_column(relation oid, known int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN 'column ' || greatest(known, (SELECT cardinality(columns) FROM @name@.followed WHERE member = relation)) + 1;
END $$;

-- Those of the rows that another transaction has replaced since the running command began. A trigger's other queries cannot
-- see that, once the command has written the row too. PL/pgSQL takes no new snapshot to assign the result of an IMMUTABLE
-- function to a variable, so a trigger that does just that has this run with the command's own snapshot.
CREATE OR REPLACE FUNCTION @name@.rows_replaced_meanwhile(objects oid[]) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(replaced) FROM (
    SELECT object, part, true AS existed FROM @name@.baseline_rows(objects) WHERE CASE WHEN ended <> '0' THEN @name@.is_replaced(ended) END
    -- A transaction that no trigger saw may have added a column.
    UNION SELECT oid, @name@.first_unannounced_column(oid, relnatts), false FROM pg_class
      WHERE oid = ANY (objects) AND CASE WHEN xmax <> '0' THEN @name@.is_replaced(xmax) END) replaced);
END $$;

-- Puts a table in doubt if this transaction has written or removed one of those rows, and so hidden what it said meanwhile.
CREATE OR REPLACE FUNCTION @name@.doubt_overwritten_rows(replaced jsonb) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
  hidden oid[] := ARRAY(SELECT object FROM jsonb_to_recordset(replaced) earlier(object oid, part text, existed bool)
    LEFT JOIN @name@.baseline_rows(ARRAY(SELECT DISTINCT object FROM jsonb_to_recordset(replaced) r(object oid))) now USING (object, part)
    WHERE coalesce(@name@.transaction_status(made) = 'in progress', existed));
BEGIN
  INSERT INTO @name@.lapses (doubted) SELECT root FROM @name@.watched WHERE object = ANY (hidden)
    UNION SELECT root FROM @name@.followed WHERE member = ANY (hidden) OR schema_versions ?| hidden::text[];
END $$;
