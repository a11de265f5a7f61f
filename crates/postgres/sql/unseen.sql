-- Noticing migrations that no trigger saw, by comparing a table with what `followed` remembers of it.

-- The status of the transaction that a row names in `xmin` or `xmax`. A visible row whose writer is `in progress`
-- was written by this transaction. Postgres forgets the status of old ones, and those have `committed`.
CREATE OR REPLACE FUNCTION @name@.transaction_status(writer xid) RETURNS text LANGUAGE plpgsql STRICT AS $$
DECLARE
  own int8 := pg_current_xact_id()::text::int8;
BEGIN
  RETURN coalesce(pg_xact_status(greatest(own + (writer::text::int8 - own)::bit(32)::int, 2)::text::xid8), 'committed');
EXCEPTION WHEN invalid_parameter_value THEN
  -- The number has wrapped around since, and seems to be in the future.
  RETURN 'committed';
END $$;

-- Whether a row that an old snapshot sees, with this `xmax`, has been updated or deleted since.
CREATE OR REPLACE FUNCTION @name@.is_replaced(ended xid) RETURNS bool LANGUAGE sql AS $$
  SELECT CASE WHEN ended = '0' THEN false ELSE @name@.transaction_status(ended) = 'committed' END
$$;

CREATE OR REPLACE FUNCTION @name@.is_serializable() RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT current_setting('transaction_isolation') = 'serializable'
$$;

-- What a rewrite of each relation would change. `storage` changes with every rewrite. With event triggers it is the
-- TOAST table if there is one, which a vacuum keeps. A column's version changes when the column is retyped. That also
-- makes its default anew, which is the better sign, since a vacuum writes the row of a column that was added with one.
-- This is inlined, so a caller that asks only for the storage of thousands of partitions pays only for that.
CREATE OR REPLACE FUNCTION @name@.rewrite_signs(OUT relation oid, OUT storage oid, OUT columns text[]) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT c.oid, CASE WHEN reltoastrelid <> 0 AND (SELECT @name@.watchers()) IS NOT NULL THEN reltoastrelid ELSE relfilenode END,
    ARRAY(SELECT CASE WHEN atthasdef THEN (SELECT 'default ' || oid FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
        ELSE a.xmin::text END
      FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  FROM pg_class c
$$;

CREATE OR REPLACE FUNCTION @name@.remember_storage(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.followed f SET storage = now.storage, columns = now.columns FROM @name@.rewrite_signs() now
    WHERE root = joined AND relation = member AND (f.storage, f.columns) IS DISTINCT FROM (now.storage, now.columns);
END $$;

-- A vacuum changes only the storage, and a harmless migration only the columns.
CREATE OR REPLACE FUNCTION @name@.was_rewritten(joined oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.followed f JOIN @name@.rewrite_signs() now ON relation = member
    WHERE root = joined AND CASE WHEN f.storage <> now.storage THEN f.columns <> now.columns END);
END $$;

-- What the catalog says of a table's values, and who wrote that, if one row says it. A harmless migration gives no
-- subject a state that it did not have. It reads no name from a cache, which could be newer than the snapshot.
CREATE OR REPLACE FUNCTION @name@.traces(root oid) RETURNS TABLE (subject text, state text, made xid)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
  types oid[] := @name@.custom_types(root);
  is_watched bool := @name@.watchers() IS NOT NULL;
BEGIN
  -- What can go without leaving a row.
  RETURN QUERY SELECT 'table', concat_ws(' ', @name@.membership(root), cardinality(members),
    (SELECT oid FROM pg_constraint WHERE conrelid = root AND contype = 'p')), NULL::xid
  UNION ALL SELECT 'in ' || unnest(members || types), NULL, NULL;
  IF cardinality(members || types) > 1 THEN
    RETURN QUERY SELECT 'in ' || inhparent, concat_ws(' ', inhrelid, xmin), xmin FROM pg_inherits WHERE inhparent = ANY (members)
    UNION ALL SELECT 'partition ' || oid, (relpersistence, relreplident)::text, xmin FROM pg_class WHERE oid = ANY (members) AND oid <> root
    UNION ALL SELECT 'trigger ' || member, coalesce(t.xmin::text, 'none'), t.xmin
      FROM unnest(members) member LEFT JOIN pg_trigger t ON tgrelid = member AND tgname = '@name@_truncated'
    UNION ALL SELECT 'in ' || enumtypid, concat_ws(' ', oid, xmin), xmin FROM pg_enum WHERE enumtypid = ANY (types)
    UNION ALL SELECT 'in ' || t.oid, concat_ws(' ', attnum, a.xmin), a.xmin
      FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid WHERE t.oid = ANY (types);
  END IF;
  -- A row that was written and is the same again has been changed and changed back. But a GRANT that is repeated
  -- does that too, and pg_class is written by all and sundry, so a table's type speaks for its name.
  RETURN QUERY SELECT trace.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = reltype,
    LATERAL (VALUES ('name', (relname, relnamespace)::text, c.xmin), ('schema ' || n.oid, nspname::text, n.xmin),
      ((typname, typnamespace, typowner)::text, CASE WHEN typacl IS NULL THEN t.xmin::text END, t.xmin)) trace
    WHERE c.oid = root
  -- A cast names an enum.
  UNION ALL SELECT trace.* FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace,
    LATERAL (VALUES ('name ' || t.oid, (typname, typnamespace)::text, t.xmin), ('schema ' || n.oid, nspname::text, n.xmin),
      ((typname, typnamespace, typowner)::text, CASE WHEN typacl IS NULL THEN t.xmin::text END, t.xmin)) trace
    WHERE t.oid = ANY (types) AND typtype = 'e'
  UNION ALL SELECT trace.*, a.xmin FROM pg_attribute a LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum,
    LATERAL (VALUES ('column ' || attnum, (attname, atttypid, attcollation)::text),
      ('column ' || attnum, CASE WHEN NOT attnotnull THEN 'nullable' END),
      -- A partition or a vacuum can hide that a new column had a default.
      ('column', CASE WHEN atthasmissing OR is_watched THEN attnum::text END),
      ((attnum, attname, atttypid, attcollation, attnotnull, atthasmissing, d.oid)::text,
        CASE WHEN attacl IS NULL THEN a.xmin::text END)) trace
    WHERE attrelid = root AND attnum > 0;
END $$;

-- Traces as `followed` remembers them: each subject, and each with its state.
CREATE OR REPLACE FUNCTION @name@.premises(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT unnest(ARRAY[subject, concat_ws(' ', subject, state)]) COLLATE "C"
    FROM @name@.traces(root) ORDER BY 1);
END $$;

-- The subjects that are remembered, and have a state that is not.
CREATE OR REPLACE FUNCTION @name@.novelties(root oid, premises text[]) RETURNS TABLE (subject text, made xid)
LANGUAGE sql STABLE AS $$
  SELECT subject, made FROM @name@.traces(root)
    WHERE concat_ws(' ', subject, state) NOT IN (SELECT unnest(premises)) AND subject IN (SELECT unnest(premises))
$$;

-- Whether a trigger has made the table leave. This transaction's own departures are known without reading `lapses`.
CREATE OR REPLACE FUNCTION @name@.has_departed(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF root::text = ANY (string_to_array(current_setting('@name@.departed', true), ' ')) THEN RETURN true; END IF;
  RETURN EXISTS (SELECT FROM @name@.lapses WHERE root = leaving OR root <> ALL (kept));
END $$;

-- Whether a trigger has already noted that the history is misled. A SERIALIZABLE transaction must not look.
CREATE OR REPLACE FUNCTION @name@.has_evidence() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.is_serializable() THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM @name@.lapses JOIN @name@.settings ON misled = secret);
END $$;

-- Whether the history is already in doubt, or the values of one of these tables have changed at a place that the log does not show.
CREATE OR REPLACE FUNCTION @name@.is_misled(roots oid[]) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.settings WHERE channel IS DISTINCT FROM @name@.channel())
    OR @name@.has_evidence()
    OR EXISTS (SELECT FROM @name@.followed WHERE member = ANY (roots) AND CASE WHEN premises IS NULL THEN false
      WHEN EXISTS (SELECT FROM @name@.novelties(root, premises)) OR @name@.was_rewritten(root)
        THEN NOT @name@.has_departed(root) END);
END $$;

-- Two ingesters would not agree on where such a table left, so the whole history ends: with another
-- secret, the source has another identity.
CREATE OR REPLACE FUNCTION @name@.start_over() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.settings SET secret = gen_random_uuid()::text || gen_random_uuid(), channel = @name@.channel();
  DELETE FROM @name@.followed;
  -- In a restored copy these hold another server's positions.
  DELETE FROM @name@.lives;
END $$;

-- For whoever is about to replace what is remembered of these tables, which the gate may not have looked at yet.
CREATE OR REPLACE FUNCTION @name@.keep_evidence(roots oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings
    WHERE @name@.is_misled(roots) AND NOT @name@.has_evidence();
END $$;

-- Replaces a table's premises, whose row the caller has locked, and returns the novelties. The caller looked earlier,
-- so those that another transaction has committed since are evidence. So are all, unless it is to announce them.
CREATE OR REPLACE FUNCTION @name@.remember_premises(joined oid, announces bool) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  subjects text[];
BEGIN
  -- One statement, so that what is remembered is what was judged.
  WITH news AS (
      SELECT subject, made FROM @name@.followed, @name@.novelties(member, premises) WHERE member = joined
    ), evidence AS (
      INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings WHERE CASE
        WHEN EXISTS (SELECT FROM news WHERE NOT announces OR @name@.transaction_status(made) = 'committed')
        THEN NOT @name@.has_departed(joined) END
    )
  UPDATE @name@.followed SET premises = @name@.premises(member) WHERE member = joined AND premises IS NOT NULL
    RETURNING ARRAY(SELECT subject FROM news) INTO subjects;
  RETURN subjects;
END $$;

-- The members whose storage has been replaced since it was remembered.
CREATE OR REPLACE FUNCTION @name@.moved(OUT root oid, OUT member oid, OUT columns text[]) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT root, member, columns FROM @name@.followed JOIN pg_class c ON c.oid = member
    WHERE storage NOT IN (relfilenode, reltoastrelid)
$$;

-- A command looks for unseen migrations before it has its lock, so it must still notice a rewrite that it waited for.
CREATE OR REPLACE FUNCTION @name@.keep_evidence_of_rewrite(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings WHERE CASE
    WHEN EXISTS (SELECT FROM @name@.moved() WHERE root = joined AND columns <> (SELECT now.columns FROM @name@.rewrite_signs() now WHERE relation = member)
      AND member::text <> ALL (string_to_array(current_setting('@name@.excused', true), ' ')))
    THEN NOT @name@.has_departed(joined) END;
END $$;

-- An old snapshot hides the joins and migrations since it was taken. So the command names the tables that it
-- sees as they are, and the decoder makes all others leave.
CREATE OR REPLACE FUNCTION @name@.disown_hidden() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') LIKE 'read %' THEN RETURN; END IF;
  PERFORM @name@.depart(NULL, ARRAY(SELECT root FROM @name@.followed WHERE member = root AND NOT @name@.is_replaced(xmax)));
END $$;
