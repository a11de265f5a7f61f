-- Finding the followed tables whose changes have stopped reaching the stream, with no sign in the rows that the check watches.

-- A root's `last_exception` is what `newest_dead_listing` gave when it joined.
ALTER TABLE @name@.followed ADD IF NOT EXISTS last_exception oid NOT NULL DEFAULT 0;

-- Whether our publication has excepted the table, or with NULL any, in the WAL that the slot keeps. See dead_rows.sql.
CREATE OR REPLACE FUNCTION @name@.has_dead_exception(root oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('server_version_num')::int < 190000 THEN RETURN false; END IF;
  -- With two equalities Postgres could choose the index that has only the publication, and count every table's rows.
  RETURN (SELECT @name@.count_unseen_where('pg_publication_rel', format(CASE WHEN root IS NULL THEN 'prpubid = %2$L'
      ELSE '(prrelid, prpubid) BETWEEN (%1$L, %2$L) AND (%1$L, %2$L)' END, root, oid)) > 0
    FROM pg_publication WHERE pubname = '@name@' AND puballtables) IS TRUE;
END $$;

-- The highest oid of a dead row of pg_publication_rel, found by halving. A later exception has a higher one.
CREATE OR REPLACE FUNCTION @name@.newest_dead_listing() RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
  newest int8 := 0;
BEGIN
  FOR place IN REVERSE 31..0 LOOP
    IF @name@.count_unseen_where('pg_publication_rel', format('oid >= %L', newest + (1::int8 << place))) > 0 THEN
      newest := newest + (1::int8 << place);
    END IF;
  END LOOP;
  RETURN newest;
END $$;

-- Whether the table may have been excepted for a while since it joined. Taking an exception back leaves no visible row.
CREATE OR REPLACE FUNCTION @name@.was_excepted(joined oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.has_dead_exception(joined) THEN RETURN false; END IF;
  RETURN (SELECT @name@.count_unseen_where('pg_publication_rel', format('oid > %L', last_exception)) > 0
    FROM @name@.followed WHERE member = joined) IS TRUE;
END $$;

CREATE OR REPLACE FUNCTION @name@.unstreamed_tables() RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  roots oid[] := ARRAY(SELECT member FROM @name@.followed WHERE premises IS NOT NULL OR row_versions IS NOT NULL);
  unstreamed oid[] := ARRAY(SELECT relation FROM @name@.tables_kept_elsewhere(roots));
BEGIN
  IF NOT @name@.has_dead_exception(NULL) THEN RETURN unstreamed; END IF;
  RETURN unstreamed || ARRAY(SELECT root FROM unnest(roots) root WHERE @name@.was_excepted(root));
END $$;
