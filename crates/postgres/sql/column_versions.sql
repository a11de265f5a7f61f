-- A vacuum writes the catalog row of a column that was added with a default, and REASSIGN OWNED that of one with privileges.
-- Neither fires a trigger, so a baseline allows for one such write, and cannot tell it from the last of several. The slot
-- keeps the versions in between. No query can read those, but `currtid2` follows a version to the one that is visible.
--
-- The slot may pass a write before the monitor has remembered it, so the check notes its writer. A standby can
-- have the slot's position and lack that note, so what is remembered holds only on its `timeline`, unless the row is unchanged.

-- The places in these pages of a catalog that hold a version of a row, with the place of its visible version.
CREATE OR REPLACE FUNCTION @name@.catalog_versions(catalog text, pages_of tid[], OUT place tid, OUT latest tid) RETURNS SETOF record
LANGUAGE sql AS $$
  SELECT place, currtid2('pg_catalog.' || catalog, place)
    FROM (SELECT DISTINCT (known::text::point)[0]::int8 AS page FROM unnest(pages_of) known) pages,
      generate_series(1, current_setting('block_size')::int / 28) item, CAST(format('(%s,%s)', page, item) AS tid) place
    -- A vacuum may have cut the page off the file.
    WHERE page < (SELECT pg_relation_size('pg_catalog.' || catalog) / current_setting('block_size')::int)
$$;

CREATE OR REPLACE FUNCTION @name@.attribute_versions(pages_of tid[], OUT place tid, OUT latest tid) RETURNS SETOF record
LANGUAGE sql AS $$
  SELECT * FROM @name@.catalog_versions('pg_attribute', pages_of)
$$;

-- A place in each page of the catalog, or NULL if it is too large to search.
CREATE OR REPLACE FUNCTION @name@.all_pages(catalog text) RETURNS tid[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT format('(%s,1)', page)::tid FROM generate_series(0, pages) page)
    FROM (SELECT pg_relation_size('pg_catalog.' || catalog) / current_setting('block_size')::int) size(pages) WHERE pages <= 128
$$;

-- A version that is not in the page of the one before it has an index entry of its own.
CREATE OR REPLACE FUNCTION @name@.count_column_moves(root oid, number int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN @name@.count_unseen_where('pg_attribute', format('attrelid = %L AND attnum = %s', root, number));
END $$;

-- Whether the slot still keeps every catalog row that this transaction, or a later one, has replaced.
CREATE OR REPLACE FUNCTION @name@.is_kept_since(replacer xid8) RETURNS bool LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM @name@.own_slot() WHERE @name@.full_xid(catalog_xmin, pg_snapshot_xmax(pg_current_snapshot())) <= replacer)
$$;

-- At least how many versions of the row have been replaced since the `earlier` entry. Only that entry's page is searched, since
-- a version in another could be an older one.
CREATE OR REPLACE FUNCTION @name@.count_replaced_since(entry jsonb, earlier jsonb) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  IF entry -> 'file' <> earlier -> 'file' THEN RETURN (entry -> 'made' <> earlier -> 'made')::int; END IF;
  RETURN (SELECT count(*) FROM @name@.attribute_versions(ARRAY[(earlier ->> 'place')::tid])
    WHERE latest = (entry ->> 'place')::tid AND place <> ALL ((earlier ->> 'others')::tid[] || latest));
END $$;

-- Adds to a column's new `entry` what can be proved of its older versions, since hidden ones can take the place of any that
-- Postgres removes. All but `loose` of them were replaced no earlier than the transaction `since`. The places `first` include
-- the one that the row's index entry leads to. Postgres empties that before any other, and cannot use it again.
-- They are dropped if the row may have had another entry unseen: `is_passed` says that the slot has passed a write since `earlier`.
-- `held` counts versions that were replaced no earlier than `since`, including those in pages that the row has left.
CREATE OR REPLACE FUNCTION @name@.with_proofs(entry jsonb, earlier jsonb, is_new_column bool) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  others tid[] := entry ->> 'others';
  place tid := entry ->> 'place';
  is_same_file bool := entry -> 'file' = earlier -> 'file';
  first tid[] := earlier ->> 'first';
BEGIN
  IF is_new_column THEN
    RETURN entry || jsonb_build_object('since', pg_current_xact_id()::text, 'loose', 0, 'first', (others || place)::text,
      'held', CASE WHEN (entry ->> 'moves')::int > 0 THEN cardinality(array_positions(@name@.all_replaced_attributes(), place)) END);
  END IF;
  IF earlier ->> 'timeline' <> @name@.current_timeline() OR (earlier ->> 'is_passed')::bool THEN first := NULL; END IF;
  -- If the row has a new index entry, the old one's place can be used again.
  IF first IS NOT NULL AND (entry ->> 'moves')::int > 0 THEN first := ARRAY(SELECT DISTINCT unnest(first || others || place) ORDER BY 1); END IF;
  -- A rewrite of pg_attribute gives an index entry to each version, including those that had not been found.
  RETURN entry || jsonb_build_object('first', CASE WHEN is_same_file THEN first::text
      WHEN entry -> 'made' = earlier -> 'made' THEN ARRAY[place]::text END)
    || CASE WHEN (is_same_file OR first IS NOT NULL) AND @name@.is_kept_since((earlier ->> 'since')::xid8)
      THEN jsonb_build_object('since', earlier -> 'since', 'loose', earlier -> 'loose', 'held', @name@.count_replaced_since(entry, earlier)
        + greatest((earlier ->> 'held')::int, cardinality((earlier ->> 'others')::tid[]) - (earlier ->> 'loose')::int, 0))
      ELSE jsonb_build_object('loose', greatest(cardinality(others) + (entry ->> 'moves')::int - 1, 0), 'since',
        least(@name@.full_xid((entry ->> 'made')::xid, pg_current_xact_id()), pg_current_xact_id())::text) END;
END $$;

-- What a root keeps in `column_versions`. For each column that is or was one of those, it has the `place` of the visible
-- version, and those of the `others` nearby. A column that has not been written is not looked for again.
CREATE OR REPLACE FUNCTION @name@.current_column_versions(parent oid) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  known jsonb;
  known_columns int;
BEGIN
  -- Nothing is known of what became of the rows while the table had left.
  SELECT CASE WHEN premises IS NOT NULL THEN column_versions END, cardinality(columns) INTO known, known_columns
    FROM @name@.followed WHERE member = parent;
  RETURN (WITH exposed AS MATERIALIZED (SELECT attnum, ctid AS visible, entry, CASE WHEN known -> attnum::text @> entry THEN known -> attnum::text END AS kept,
          CASE WHEN attnum > known_columns THEN @name@.transaction_status(xmin) = 'in progress' END AS is_new
        FROM pg_attribute, jsonb_build_object('made', xmin::text, 'place', ctid, 'file', pg_relation_filenode('pg_attribute')) entry
        WHERE attrelid = parent AND attnum > 0 AND NOT attisdropped AND (atthasmissing OR attacl IS NOT NULL OR known ? attnum::text)
      ), versions AS MATERIALIZED (SELECT * FROM @name@.attribute_versions(ARRAY(SELECT visible FROM exposed WHERE kept IS NULL)) WHERE place <> latest)
    SELECT jsonb_object_agg(attnum, coalesce(kept, @name@.with_proofs(entry || jsonb_build_object('moves', @name@.count_column_moves(parent, attnum),
      'others', ARRAY(SELECT place FROM versions WHERE latest = visible)::text), (known -> attnum::text) || jsonb_build_object('is_passed',
        (SELECT NOT @name@.is_kept_since(writer) FROM @name@.checked_writer(parent, attnum, known -> attnum::text ->> 'made') writer WHERE writer IS NOT NULL)), is_new))
      || jsonb_build_object('timeline', @name@.current_timeline())) FROM exposed);
END $$;

-- The table's `column_versions` whose rows have been written since, with the place and the writer of the visible version.
CREATE OR REPLACE FUNCTION @name@.rewritten_columns(parent oid, OUT number int, OUT made xid, OUT file oid, OUT place tid,
  OUT others tid[], OUT moves int, OUT visible tid, OUT writer xid) RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT attnum::int, known.*, a.ctid, a.xmin FROM @name@.followed, jsonb_each(column_versions),
      jsonb_to_record(value) known(made xid, file oid, place tid, others tid[], moves int), pg_attribute a
    WHERE member = parent AND premises IS NOT NULL AND attrelid = parent AND attnum = key::int2 AND a.xmin <> made
$$;

-- The first writer that a check has seen of the column's row, after the version that the transaction `made` wrote.
CREATE OR REPLACE FUNCTION @name@.checked_writer(parent oid, number int, made text) RETURNS xid8 LANGUAGE sql STABLE AS $$
  SELECT (checked_writers ->> concat_ws(' ', number, made))::xid8 FROM @name@.watched WHERE root = parent AND object = parent
$$;

-- The note is not in `followed`, where an open migration may have locked the table's row.
CREATE OR REPLACE FUNCTION @name@.note_checked_writers(roots oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.watched SET checked_writers = writers FROM @name@.followed, LATERAL (
      SELECT jsonb_object_agg(concat_ws(' ', number, made),
        coalesce(@name@.checked_writer(member, number, made::text), @name@.full_xid(writer, pg_current_xact_id()))::text)
      FROM @name@.rewritten_columns(member)) noted(writers)
    WHERE member = ANY (roots) AND column_versions IS NOT NULL AND watched.root = member AND object = member
      AND writers IS NOT NULL AND checked_writers IS DISTINCT FROM writers;
END $$;

-- The row's visible version, once for each of its older ones, for every row of pg_attribute. It is NULL if that catalog is too
-- large to search.
CREATE OR REPLACE FUNCTION @name@.all_replaced_attributes() RETURNS tid[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT latest FROM @name@.attribute_versions(pages) WHERE place <> latest)
    FROM @name@.all_pages('pg_attribute') pages WHERE pages IS NOT NULL
$$;

-- Whether others may have written one of those rows more than once. A change and its undoing leave two versions more than a
-- harmless write does, so that is ruled out only if no two of the row's versions could be new.
CREATE OR REPLACE FUNCTION @name@.has_hidden_column_version(parent oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  known record;
  earlier tid[];
  replaced tid[];
  moves int;
  -- How many of the older versions Postgres may have removed.
  loose int;
BEGIN
  -- A GRANT is not announced if its own transaction's migration has written the column's row already, so that column is not
  -- remembered until the monitor looks. Nothing is known of its versions if the row is written again before then.
  IF EXISTS (SELECT FROM @name@.followed JOIN pg_attribute a ON attrelid = member WHERE member = parent AND CASE
      WHEN premises IS NULL OR attacl IS NULL OR attnum <= 0 OR attisdropped OR column_versions ? attnum::text THEN false
      WHEN EXISTS (SELECT FROM unnest(premises) premise WHERE premise LIKE format('(version,%s,%%) %s', attnum, a.xmin)) THEN false
      ELSE @name@.transaction_status(a.xmin) = 'committed' END) THEN
    RETURN true;
  END IF;
  FOR known IN SELECT rewritten.*, proofs.* FROM @name@.rewritten_columns(parent) rewritten JOIN @name@.followed ON member = parent,
        jsonb_to_record(column_versions -> number::text) proofs(since xid8, loose int, held int, first tid[], timeline text)
      WHERE @name@.transaction_status(writer) = 'committed' LOOP
    IF known.timeline <> @name@.current_timeline() OR @name@.checked_writer(parent, known.number, known.made::text)::xid <> known.writer THEN
      RETURN true;
    END IF;
    moves := @name@.count_column_moves(parent, known.number);
    -- This comes after that count, since the slot can pass `since` at any moment.
    loose := CASE WHEN @name@.is_kept_since(known.since) THEN known.loose ELSE cardinality(known.others) + known.moves END;
    IF known.file = pg_relation_filenode('pg_attribute') THEN
      earlier := ARRAY(SELECT place FROM @name@.attribute_versions(ARRAY[known.visible, known.place] || known.others)
        WHERE latest = known.visible AND place <> latest);
      IF NOT earlier <@ (known.others || known.place) OR moves > 1 + greatest(known.moves - loose, 0)
          OR cardinality(array_remove(earlier, known.place)) - greatest(cardinality(known.others) - loose, 0) >= 2
            AND (known.moves = 0 AND known.first <@ earlier) IS NOT TRUE THEN
        RETURN true;
      END IF;
    ELSE
      -- Places say nothing once pg_attribute has been rewritten, so the versions can only be counted.
      replaced := coalesce(replaced, @name@.all_replaced_attributes());
      IF replaced IS NULL OR greatest(cardinality(array_positions(replaced, known.visible)), moves)
          > 2 + greatest(greatest(cardinality(known.others), known.moves) - loose, 0,
            CASE WHEN @name@.is_kept_since(known.since) THEN known.held END) THEN
        RETURN true;
      END IF;
    END IF;
    -- If the row has been written again meanwhile, its versions have led elsewhere.
    IF currtid2('pg_catalog.pg_attribute', known.visible) <> known.visible THEN RETURN true; END IF;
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
