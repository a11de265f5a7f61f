-- A vacuum writes the catalog row of a column that was added with a default, and REASSIGN OWNED that of one with privileges.
-- Neither fires a trigger, so a baseline allows for one such write, and cannot tell it from the last of several. The slot
-- keeps the versions in between. No query can read those, but `currtid2` follows a version to the one that is visible.

-- The places in these pages of pg_attribute that hold a version of a row, with the place of its visible version.
CREATE OR REPLACE FUNCTION @name@.attribute_versions(pages_of tid[], OUT place tid, OUT latest tid) RETURNS SETOF record
LANGUAGE sql AS $$
  SELECT place, currtid2('pg_catalog.pg_attribute', place)
    FROM (SELECT DISTINCT (known::text::point)[0]::int8 AS page FROM unnest(pages_of) known) pages,
      generate_series(1, current_setting('block_size')::int / 28) item, CAST(format('(%s,%s)', page, item) AS tid) place
    -- A vacuum may have cut the page off the file.
    WHERE page < (SELECT pg_relation_size('pg_attribute') / current_setting('block_size')::int)
$$;

-- A version that is not in the page of the one before it has an index entry of its own.
CREATE OR REPLACE FUNCTION @name@.count_column_moves(root oid, number int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.count_unseen_where('pg_attribute', format('attrelid = %L AND attnum = %s', root, number));
END $$;

-- What a root keeps in `column_versions`. For each such column it has the `place` of the visible version, and those of the
-- `others` nearby. A column that has not been written is not looked for again.
CREATE OR REPLACE FUNCTION @name@.current_column_versions(parent oid) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  known jsonb := (SELECT column_versions FROM @name@.followed WHERE member = parent);
BEGIN
  RETURN (WITH exposed AS MATERIALIZED (SELECT attnum, ctid AS visible, entry, CASE WHEN known -> attnum::text @> entry THEN known -> attnum::text END AS kept
        FROM pg_attribute, jsonb_build_object('made', xmin::text, 'place', ctid, 'file', pg_relation_filenode('pg_attribute')) entry
        WHERE attrelid = parent AND attnum > 0 AND NOT attisdropped AND (atthasmissing OR attacl IS NOT NULL)
      ), versions AS MATERIALIZED (SELECT * FROM @name@.attribute_versions(ARRAY(SELECT visible FROM exposed WHERE kept IS NULL)) WHERE place <> latest)
    SELECT jsonb_object_agg(attnum, coalesce(kept, entry || jsonb_build_object('moves', @name@.count_column_moves(parent, attnum),
      'others', ARRAY(SELECT place FROM versions WHERE latest = visible)::text))) FROM exposed);
END $$;

-- The table's `column_versions` whose rows have been written since, with the place and the writer of the visible version.
CREATE OR REPLACE FUNCTION @name@.rewritten_columns(parent oid, OUT number int, OUT made xid, OUT file oid, OUT place tid,
  OUT others tid[], OUT moves int, OUT visible tid, OUT writer xid) RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT attnum::int, known.*, a.ctid, a.xmin FROM @name@.followed, jsonb_each(column_versions),
      jsonb_to_record(value) known(made xid, file oid, place tid, others tid[], moves int), pg_attribute a
    WHERE member = parent AND premises IS NOT NULL AND attrelid = parent AND attnum = key::int2 AND a.xmin <> made
$$;

-- Whether others have written one of those rows more than once. Places say nothing once pg_attribute has been rewritten.
CREATE OR REPLACE FUNCTION @name@.has_hidden_column_version(parent oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  known record;
  earlier tid[];
BEGIN
  FOR known IN SELECT * FROM @name@.rewritten_columns(parent)
      WHERE file = pg_relation_filenode('pg_attribute') AND @name@.transaction_status(writer) = 'committed' LOOP
    earlier := ARRAY(SELECT place FROM @name@.attribute_versions(ARRAY[known.visible, known.place] || known.others)
      WHERE latest = known.visible AND place NOT IN (latest, known.place));
    -- Places that Postgres has freed may hold the two versions of an undoing by now, and an entry that it has removed would
    -- hide a new one.
    IF NOT earlier <@ known.others OR cardinality(earlier) BETWEEN 2 AND cardinality(known.others) - 1
        OR @name@.count_column_moves(parent, known.number) > 1
          + (CASE WHEN age(known.made) <= (SELECT age(catalog_xmin) FROM @name@.own_slot()) THEN known.moves ELSE 0 END) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- The caller may write the table's row in `followed`.
CREATE OR REPLACE FUNCTION @name@.remember_column_versions(parent oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  versions jsonb;
BEGIN
  IF EXISTS (SELECT FROM @name@.followed WHERE member = parent AND row_versions IS NOT NULL) THEN RETURN; END IF;
  versions := @name@.current_column_versions(parent);
  INSERT INTO @name@.lapses (doubted) SELECT parent WHERE @name@.has_hidden_column_version(parent);
  UPDATE @name@.followed SET column_versions = versions WHERE member = parent AND column_versions IS DISTINCT FROM versions;
END $$;
