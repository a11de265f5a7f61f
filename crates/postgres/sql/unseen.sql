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
CREATE OR REPLACE FUNCTION @name@.premises(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY[concat_ws(' ', root::regclass, @name@.members(root), @name@.type_versions(root),
      (SELECT oid FROM pg_constraint WHERE conrelid = root AND contype = 'p'), @name@.membership(root))]
    || ARRAY(SELECT premise FROM pg_attribute, unnest(ARRAY[concat_ws(' ', attnum, attname, atttypid, attcollation),
        CASE WHEN attnotnull THEN attnum || ' not null' END]) premise
      WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND premise IS NOT NULL);
END $$;

-- Without event triggers: whether some table's values have changed at a place that the log does not show.
CREATE OR REPLACE FUNCTION @name@.is_misled() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.followed WHERE member = root AND (
    (premises <@ @name@.premises(root)) IS NOT TRUE OR @name@.was_rewritten(root)
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attnum > cardinality(columns) AND atthasmissing)));
END $$;

-- Two ingesters would not agree on where such a table left, so the whole history ends: with another
-- secret, the source has another identity.
CREATE OR REPLACE FUNCTION @name@.start_over_if_misled() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.settings SET secret = gen_random_uuid()::text || gen_random_uuid() WHERE @name@.is_misled();
  IF FOUND THEN DELETE FROM @name@.followed; END IF;
END $$;

-- An old snapshot hides the joins and migrations since it was taken. So the command names the tables that it
-- sees as they are, and the decoder makes all others leave.
CREATE OR REPLACE FUNCTION @name@.disown_hidden() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') LIKE 'read %' THEN RETURN; END IF;
  IF NOT EXISTS (SELECT FROM @name@.settings) AND pg_relation_size('@name@.settings') > 0 THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = 'this transaction began before @name@ was installed: try it again';
  END IF;
  PERFORM @name@.emit(json_build_object('Only', ARRAY(SELECT root::int8 FROM @name@.followed
    WHERE member = root AND CASE WHEN xmax::text = '0' THEN true
      ELSE pg_xact_status((pg_current_xact_id()::text::int8 - age(xmax))::text::xid8) <> 'committed' END)));
END $$;
