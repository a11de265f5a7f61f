-- Noticing migrations that no trigger saw, by comparing a table with what `followed` remembers of it.

-- Changes with every rewrite. With event triggers it is the TOAST table if there is one, which a vacuum keeps.
CREATE OR REPLACE FUNCTION @name@.storage(relation oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE WHEN reltoastrelid <> 0 AND @name@.watchers() IS NOT NULL THEN reltoastrelid ELSE relfilenode END
    FROM pg_class WHERE oid = relation);
END $$;

-- A column's version changes when it is retyped. That also makes its default anew, which is the better sign,
-- since a vacuum writes the catalog row of a column that was added with one.
CREATE OR REPLACE FUNCTION @name@.column_versions(relation oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT coalesce('default ' || d.oid, a.xmin::text) FROM pg_attribute a
    LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = relation AND attnum > 0 ORDER BY attnum);
END $$;

CREATE OR REPLACE FUNCTION @name@.remember_storage(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.followed SET storage = @name@.storage(member), columns = @name@.column_versions(member)
    WHERE root = joined AND (storage, columns) IS DISTINCT FROM (@name@.storage(member), @name@.column_versions(member));
END $$;

-- A vacuum changes only the storage, and a harmless migration only the columns.
CREATE OR REPLACE FUNCTION @name@.was_rewritten(joined oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.followed WHERE root = joined
    AND CASE WHEN storage <> @name@.storage(member) THEN columns <> @name@.column_versions(member) END);
END $$;

-- What must stay true for rows that were read earlier to be right. A harmless migration only adds to it.
-- It reads no name from a cache, which could be newer than the snapshot.
CREATE OR REPLACE FUNCTION @name@.premises(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
BEGIN
  RETURN ARRAY[concat_ws(' ', @name@.type_versions(root), @name@.membership(root),
      (SELECT (nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root),
      (SELECT oid FROM pg_constraint WHERE conrelid = root AND contype = 'p'),
      ARRAY(SELECT (c.oid, i.xmin, relpersistence, relreplident,
          (SELECT xmin FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '@name@_truncated'))
        FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid WHERE inhparent = ANY (members) ORDER BY c.oid))]
    || ARRAY(SELECT premise FROM pg_attribute, unnest(ARRAY[concat_ws(' ', attnum, attname, atttypid, attcollation),
        CASE WHEN attnotnull THEN attnum || ' not null' END]) premise
      WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND premise IS NOT NULL);
END $$;

CREATE OR REPLACE FUNCTION @name@.has_departed(root oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM @name@.lapses WHERE root = leaving OR root <> ALL (kept))
$$;

-- Whether some table's values have changed at a place that the log does not show.
CREATE OR REPLACE FUNCTION @name@.is_misled() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (@name@.look() ->> 'is_judged')::bool THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM @name@.settings WHERE channel IS DISTINCT FROM @name@.channel())
    OR EXISTS (SELECT FROM @name@.lapses JOIN @name@.settings ON misled = secret)
    OR EXISTS (SELECT FROM @name@.followed WHERE CASE WHEN premises IS NOT NULL AND NOT @name@.has_departed(root) THEN
      NOT premises <@ @name@.premises(root) OR @name@.was_rewritten(root)
      -- A partition or a vacuum can hide that a new column had a default.
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attnum > cardinality(columns)
        AND (atthasmissing OR @name@.watchers() IS NOT NULL)) END);
END $$;

-- Two ingesters would not agree on where such a table left, so the whole history ends: with another
-- secret, the source has another identity.
CREATE OR REPLACE FUNCTION @name@.start_over() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.settings SET secret = gen_random_uuid()::text || gen_random_uuid(), channel = @name@.channel();
  DELETE FROM @name@.followed;
END $$;

-- For whoever is about to replace what is remembered, which the gate may not have looked at yet.
CREATE OR REPLACE FUNCTION @name@.keep_evidence() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings
    WHERE @name@.is_misled() AND NOT EXISTS (SELECT FROM @name@.lapses WHERE misled = secret);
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
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings WHERE NOT @name@.has_departed(joined)
    AND EXISTS (SELECT FROM @name@.moved() WHERE root = joined AND columns <> @name@.column_versions(member)
      AND member::text <> ALL (string_to_array(current_setting('@name@.excused', true), ' ')));
END $$;

-- An old snapshot hides the joins and migrations since it was taken. So the command names the tables that it
-- sees as they are, and the decoder makes all others leave.
CREATE OR REPLACE FUNCTION @name@.disown_hidden() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') LIKE 'read %' THEN RETURN; END IF;
  PERFORM @name@.depart(NULL, ARRAY(SELECT root FROM @name@.followed
    WHERE member = root AND CASE WHEN xmax::text = '0' THEN true
      ELSE pg_xact_status((pg_current_xact_id()::text::int8 - age(xmax))::text::xid8) <> 'committed' END));
END $$;
