CREATE SCHEMA checker;
CREATE TABLE checker.queries (number int PRIMARY KEY, source text, condition text,
                              -- A window's `ORDER BY` and `LIMIT`, with `{key}` for the primary key of the day.
                              first_rows text);
-- A transaction locks this from its note until its commit, so notes are in the order of the commits.
CREATE TABLE checker.turn ();

CREATE VIEW checker.tables AS
  SELECT oid, 'app.' || relname AS name FROM pg_class
  WHERE relnamespace = 'app'::regnamespace AND relkind IN ('r', 'p') AND NOT relispartition;

-- The primary key, or else what docs/postgres.md accepts in its place: a plain unique index on NOT NULL columns.
CREATE FUNCTION checker.key_of(oid) RETURNS name[] LANGUAGE sql AS $$
  SELECT array_agg(attname ORDER BY place)
  FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
    CROSS JOIN unnest(indkey) WITH ORDINALITY part (number, place)
    JOIN pg_attribute ON attrelid = indrelid AND attnum = number AND place <= indnkeyatts
  WHERE indrelid = $1 AND (indisprimary
    OR relkind = 'r' AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indexprs IS NULL)
  GROUP BY indexrelid, indisprimary HAVING bool_and(attnotnull) ORDER BY indisprimary DESC, indexrelid LIMIT 1
$$;

-- Every row of `app` as the protocol prints it, and which of those rows each query returns, counted from 0.
-- The answer to a query that Postgres refuses is null.
CREATE FUNCTION checker.answers() RETURNS text LANGUAGE plpgsql
SET bytea_output = hex SET DateStyle = 'ISO, DMY' SET TimeZone = UTC SET extra_float_digits = 1
SET IntervalStyle = iso_8601 AS $$
DECLARE
  item record;
  found_rows json;
  key_columns text;
  tables json[] = '{}';
  answers json[] = '{}';
BEGIN
  FOR item IN
    SELECT name, array_agg(attname ORDER BY attnum) AS columns,
      string_agg(format('CASE num_nulls(%1$I) WHEN 0 THEN format(''%%s'', %1$I) END', attname), ', '
                 ORDER BY attnum) AS cells,
      coalesce(checker.key_of(listed.oid), '{}') AS key
    FROM checker.tables listed JOIN pg_attribute ON attrelid = listed.oid AND attnum > 0 AND NOT attisdropped
    GROUP BY listed.oid, name
  LOOP
    EXECUTE format('SELECT coalesce(json_agg(ARRAY[%s] ORDER BY tableoid, ctid), ''[]'') FROM %s',
                   item.cells, item.name) INTO found_rows;
    tables = tables || json_build_object('name', item.name, 'key', item.key, 'columns', item.columns,
                                         'rows', found_rows);
  END LOOP;
  FOR item IN SELECT * FROM checker.queries ORDER BY number LOOP
    BEGIN
      SELECT string_agg(name, ', ') INTO key_columns FROM unnest(tables) listed, json_array_elements_text(listed -> 'key') name
      WHERE item.first_rows <> '' AND listed ->> 'name' = item.source;
      EXECUTE format('SELECT to_json(ARRAY(SELECT place FROM (
                        SELECT row_number() OVER (ORDER BY tableoid, ctid) - 1, (%s), * FROM %s
                      ) AS tested (place, passes) WHERE passes %s))', item.condition, item.source,
                     replace(item.first_rows, '{key}', coalesce(key_columns, 'place'))) INTO found_rows;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_text_representation THEN
      found_rows = NULL;
    END;
    answers = answers || found_rows;
  END LOOP;
  RETURN json_build_object('tables', tables, 'answers', answers);
END $$;

CREATE FUNCTION checker.note() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- The tables come first, so that whoever has the turn waits for nobody.
  EXECUTE (SELECT format('LOCK %s IN ACCESS SHARE MODE', string_agg(name, ', ')) FROM checker.tables);
  -- Taking a lock also makes this session read the catalog again.
  LOCK checker.turn IN EXCLUSIVE MODE;
  PERFORM pg_logical_emit_message(true, 'checker.note', checker.answers());
END $$;
