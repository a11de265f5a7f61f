-- The engine's own tables, and the functions that describe one of the application's. `@name@` stands for the name of
-- the schema and of the publication. Every script can be run again over its earlier self.
--
-- A table is *followed* once it has *joined*: its changes are then streamed, and its migrations are announced in the
-- log. It *leaves*, or *departs*, when the engine may have missed something about it. Its clients then refetch, and
-- it joins again on next use. A partitioned table is the *root* of its *members*, and is one of them.
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL client_min_messages = warning;

DO $$ BEGIN
  IF to_regnamespace('@name@') IS NULL THEN CREATE SCHEMA @name@; END IF;
END $$;

-- An upgrade alters each of our tables, and the triggers take those in any order. So it takes them all first, and gives way
-- before Postgres would look for a deadlock.
DO $$
DECLARE
  patience text := current_setting('lock_timeout');
  ours text := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relnamespace = '@name@'::regnamespace AND relkind = 'r');
BEGIN
  IF ours IS NULL THEN RETURN; END IF;
  SET LOCAL lock_timeout = '50ms';
  FOR attempt IN REVERSE 80..1 LOOP
    BEGIN
      EXECUTE 'LOCK ' || ours;
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF attempt = 1 THEN RAISE; END IF;
    END;
    PERFORM pg_sleep(0.05);
  END LOOP;
  PERFORM set_config('lock_timeout', patience, true);
END $$;

-- This table has one row. `secret` is a random name for the database's history, and is part of the source's identity,
-- so a new one makes every client refetch. Despite its name, reading it gives no power.
CREATE TABLE IF NOT EXISTS @name@.settings (secret text NOT NULL, version int NOT NULL);
INSERT INTO @name@.settings SELECT gen_random_uuid()::text || gen_random_uuid(), 0
  WHERE NOT EXISTS (SELECT FROM @name@.settings);
-- The event triggers ignore the rest of this transaction, in which their functions are half replaced. See `are_triggers_suppressed`.
DO $$ BEGIN
  LOCK @name@.settings;
  -- A new table has had its row written above, and under a publication FOR ALL TABLES it cannot be updated yet.
  IF EXISTS (SELECT FROM pg_class WHERE oid = '@name@.settings'::regclass AND relreplident = 'f') THEN
    UPDATE @name@.settings SET version = version;
  END IF;
  PERFORM set_config('@name@.quiet', md5(secret || pg_current_xact_id()), true) FROM @name@.settings;
END $$;
-- Earlier versions had other arguments or results for these, and a restore can leave several of each.
DO $$
DECLARE
  former regprocedure;
BEGIN
  FOR former IN SELECT oid FROM pg_proc WHERE pronamespace = '@name@'::regnamespace
      AND proname IN ('changed_tables', 'check_catalog', 'find_passing_children', 'keep_all_writable', 'refuse_duplicates') LOOP
    EXECUTE format('DROP FUNCTION %s', former);
  END LOOP;
END $$;
-- `channel` is the value that `events_publication_version` had when the history began.
ALTER TABLE @name@.settings ADD IF NOT EXISTS channel text, DROP IF EXISTS ignores_messages;

-- One row for each member of each followed table. Only a root has a `stamp`, which is the value that
-- `continuity_stamp` had when it joined.
CREATE TABLE IF NOT EXISTS @name@.followed (member oid PRIMARY KEY, root oid NOT NULL, stamp text);
-- What unannounced.sql compares with the catalog: the last known `rewrite_signs`, and in `premises` a root's
-- baseline.
ALTER TABLE @name@.followed ADD IF NOT EXISTS storage oid, ADD IF NOT EXISTS columns text[], ADD IF NOT EXISTS premises text[];
-- A root that joins without event triggers gets `row_versions` instead, for inference.sql, and the id of its join.
ALTER TABLE @name@.followed ADD IF NOT EXISTS row_versions jsonb, ADD IF NOT EXISTS joined_by xid8;
-- What dead_rows.sql compares a root with.
ALTER TABLE @name@.followed ADD IF NOT EXISTS dead_links int, ADD IF NOT EXISTS schema_versions jsonb,
  ADD IF NOT EXISTS links_since xid8, ADD IF NOT EXISTS links_listing jsonb;
-- The last few files that a member is known to have had, for doubts.sql.
ALTER TABLE @name@.followed ADD IF NOT EXISTS files oid[];
-- What column_versions.sql compares a root with.
ALTER TABLE @name@.followed ADD IF NOT EXISTS column_versions jsonb;
-- For `check_partitions`. `since` is how far the WAL had come when the root joined, or when a later partition was
-- prepared. A root's `former_members` are the partitions whose removal the triggers saw. See `remove_members`.
ALTER TABLE @name@.followed ADD IF NOT EXISTS since int8, ADD IF NOT EXISTS former_members jsonb;
-- The last join that wrote a root's row only to lock it, and the version that the row had. See `followed_version`.
ALTER TABLE @name@.followed ADD IF NOT EXISTS rejoined_by xid, ADD IF NOT EXISTS earlier_version xid;
-- A root's `key_index_version` when it last joined.
ALTER TABLE @name@.followed ADD IF NOT EXISTS key_index text;
CREATE INDEX IF NOT EXISTS followed_root ON @name@.followed (root);

-- Notes from the triggers to the engine. Each says one of three things: the table `leaving` has left, all tables but
-- those `kept` have left, or the history whose secret is `misled` had an unannounced migration. The triggers only
-- insert here, which waits for no lock and works from any snapshot, unlike an update of `followed`.
CREATE TABLE IF NOT EXISTS @name@.lapses (leaving oid, kept oid[], misled text);
-- Or it says that the table `doubted` is in doubt. See doubts.sql.
ALTER TABLE @name@.lapses ADD IF NOT EXISTS doubted oid;
-- Or it is the proof that `run_without_triggers` is running, which is never committed.
ALTER TABLE @name@.lapses ADD IF NOT EXISTS is_quiet bool;
-- Or it says that a change to a type may have overlapped a table's first use of it. See `on_detach`.
ALTER TABLE @name@.lapses ADD IF NOT EXISTS may_overlap bool;
-- Or it is about objects that the table `released_by` has stopped depending on. See released.sql.
ALTER TABLE @name@.lapses ADD IF NOT EXISTS released_by oid, ADD IF NOT EXISTS released oid[],
  ADD IF NOT EXISTS known_versions text[], ADD IF NOT EXISTS replaced_versions text[];

-- A row for each trigger that has failed and let its command go on, until a check has seen what that command did.
CREATE TABLE IF NOT EXISTS @name@.trigger_failures ();

-- This table has one row. Every transaction that the snapshot sees has been through catalog_check.sql, which last ran
-- on `timeline`. That is NULL if it ran for a session that polls. `written_by` differs from the row's `xmin` in a copy.
CREATE TABLE IF NOT EXISTS @name@.judged ();
ALTER TABLE @name@.judged ADD IF NOT EXISTS snapshot text, ADD IF NOT EXISTS timeline text, ADD IF NOT EXISTS written_by xid,
  DROP IF EXISTS relations, DROP IF EXISTS types, DROP IF EXISTS schemas, DROP IF EXISTS has_parents, DROP IF EXISTS versions, DROP IF EXISTS objects;
INSERT INTO @name@.judged SELECT WHERE NOT EXISTS (SELECT FROM @name@.judged);
-- Earlier versions had a `pg_snapshot`. The rewrite gives the row a new `xmin`, which must not make it look like a copy.
DO $$
DECLARE
  is_original bool := EXISTS (SELECT FROM @name@.judged WHERE written_by = xmin AND pg_typeof(snapshot) <> 'text'::regtype);
BEGIN
  ALTER TABLE @name@.judged ALTER snapshot TYPE text;
  IF is_original THEN UPDATE @name@.judged SET written_by = pg_current_xact_id()::xid; END IF;
END $$;

-- The relations, types, schemas and publications that each table depends on, and their versions at the last check.
CREATE TABLE IF NOT EXISTS @name@.watched (root oid, object oid, bucket int NOT NULL, version int8 NOT NULL, PRIMARY KEY (root, object));
-- In a root's own row, see `note_checked_writers`.
ALTER TABLE @name@.watched ADD IF NOT EXISTS checked_writers jsonb;
CREATE INDEX IF NOT EXISTS watched_bucket ON @name@.watched (bucket);

-- Each `inference::InferredMigration` that the slot has yet to pass, and how far the WAL had come when it was found.
CREATE TABLE IF NOT EXISTS @name@.inferred (noted int8 NOT NULL, migration text NOT NULL);

-- The transactions since the last check that call for no other. `joined` is a table that one of them joined, until that
-- table has been examined. See `skip_check`.
CREATE TABLE IF NOT EXISTS @name@.harmless_writers (id xid8 PRIMARY KEY, joined oid);

-- The tables that the triggers have taken out of the publication, and that may therefore be put back. The engine's
-- role cannot write here, unless it owns the schema.
CREATE TABLE IF NOT EXISTS @name@.withdrawn (root regclass NOT NULL);

-- The columns that have been the key of a table that has a unique index. `key_index` prefers those of the lowest `rank`. A rename
-- keeps the numbers and a dump keeps the names, so either will do. The rows outlast a departure and a history.
CREATE TABLE IF NOT EXISTS @name@.key_choices (rank int NOT NULL, relation oid NOT NULL, key_numbers int2[] NOT NULL,
  schema_name name NOT NULL, table_name name NOT NULL, key_names name[] NOT NULL);

-- If a publication FOR ALL TABLES takes these tables in, updating them needs a replica identity. A subscriber then finds
-- a row by comparing every column, and stops for ever at a type with no equality. So JSON and snapshots are kept as text.
ALTER TABLE @name@.key_choices REPLICA IDENTITY FULL;
ALTER TABLE @name@.withdrawn REPLICA IDENTITY FULL;
ALTER TABLE @name@.settings REPLICA IDENTITY FULL;
ALTER TABLE @name@.lapses REPLICA IDENTITY FULL;
ALTER TABLE @name@.trigger_failures REPLICA IDENTITY FULL;
ALTER TABLE @name@.judged REPLICA IDENTITY FULL;
ALTER TABLE @name@.inferred REPLICA IDENTITY FULL, ALTER migration TYPE text;

-- A table and all its partitions or children. Unlike pg_partition_tree, it takes no locks.
CREATE OR REPLACE FUNCTION @name@.members(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- The query below can scan all of pg_inherits, however few of its rows are this table's.
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = root AND relhassubclass) THEN RETURN ARRAY[root]; END IF;
  RETURN ARRAY(
    WITH RECURSIVE tree(member) AS (
      SELECT root UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member
    ) SELECT member FROM tree ORDER BY member);
END $$;

-- A value that changes whenever one of our event triggers is altered. It is NULL unless all of them fire.
CREATE OR REPLACE FUNCTION @name@.event_trigger_versions() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT string_agg(xmin::text, ',' ORDER BY evtname) FROM pg_event_trigger
    WHERE evtname IN ('@name@_altered', '@name@_dropped', '@name@_rewriting', '@name@_starting')
      AND evtenabled = 'A' AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
    HAVING count(*) = 4);
END $$;

-- The composites, enums and the like that these types are, or are made of.
CREATE OR REPLACE FUNCTION @name@.types_within(types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE used(type_oid) AS (
      SELECT whole FROM unnest(types) whole WHERE whole >= 16384
      UNION SELECT part FROM used JOIN pg_type t ON t.oid = type_oid, unnest(ARRAY[typelem, typbasetype]
        || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
        || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) part WHERE part >= 16384
    ) SELECT type_oid FROM used);
END $$;

-- The same for the types of the table's columns.
CREATE OR REPLACE FUNCTION @name@.custom_types(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  types oid[] := ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND atttypid >= 16384);
BEGIN
  RETURN CASE WHEN types = '{}' THEN types ELSE @name@.types_within(types) END;
END $$;

-- What decides the text of those of the types that an extension or a superuser has written in C: the output function, and
-- the version of the extension. `object` is the oid of either, and `made` wrote its row.
CREATE OR REPLACE FUNCTION @name@.printers(types oid[]) RETURNS TABLE (type_oid oid, object oid, content text, made xid)
LANGUAGE sql STABLE AS $$
  SELECT t.oid, printer.* FROM pg_type t, LATERAL (
      SELECT oid, md5(concat_ws(' ', prolang, prosrc, probin)), xmin FROM pg_proc WHERE oid = typoutput
      UNION ALL SELECT e.oid, extversion, e.xmin FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_type'::regclass AND objid = t.oid AND refclassid = 'pg_extension'::regclass AND deptype = 'e') printer
    WHERE t.oid = ANY (types) AND typtype = 'b' AND typoutput::oid >= 16384
$$;

-- A value that changes whenever a label, an attribute or a printer of one of the table's `custom_types` does.
CREATE OR REPLACE FUNCTION @name@.type_versions(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  types oid[] := @name@.custom_types(root);
BEGIN
  IF types = '{}' THEN RETURN NULL; END IF;
  RETURN (SELECT string_agg(concat(ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = t.oid ORDER BY oid),
      ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum),
      (SELECT string_agg(made::text, ' ' ORDER BY object) FROM @name@.printers(ARRAY[t.oid]))), '' ORDER BY t.oid)
    FROM pg_type t WHERE t.oid = ANY (types));
END $$;

-- A value that changes whenever the publication is altered, or the table is added to it or dropped from it.
CREATE OR REPLACE FUNCTION @name@.publication_version(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT concat_ws(' ', p.xmin, r.oid) FROM pg_publication p
    LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = root WHERE pubname = '@name@');
END $$;

-- A value that changes whenever the log may have missed something about the table, even if the cause was undone
-- since.
CREATE OR REPLACE FUNCTION @name@.continuity_stamp(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN concat_ws(' ', @name@.publication_version(root), @name@.event_trigger_versions());
END $$;

-- Whether the output function's text depends only on the value and on the settings that the engine pins. Nothing in the
-- catalog says so, so it must be the code of a built-in type, or of one of these libraries.
CREATE OR REPLACE FUNCTION @name@.is_known_printer(printer oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT CASE lanname
      WHEN 'internal' THEN EXISTS (SELECT FROM pg_type t JOIN pg_proc builtin ON builtin.oid = typoutput
        WHERE t.oid < 16384 AND typtype = 'b' AND typname !~ '^(reg|aclitem$)' AND builtin.prosrc = p.prosrc)
      ELSE lanname = 'c' AND probin ~ '^([$]libdir/)?(hstore|ltree|cube|seg|_int|vector|postgis(_raster)?-[0-9.]+)$' END
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = printer
$$;

-- Whether the text of the type's values can change unseen: they hold the oid of a table, a role or the like and print its
-- name, or they are printed by code that is not known.
CREATE OR REPLACE FUNCTION @name@.is_reference(type_oid oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  t pg_type;
BEGIN
  SELECT * INTO STRICT t FROM pg_type WHERE oid = type_oid;
  IF t.typtype = 'b' AND t.oid >= 16384 AND t.typoutput <> 'array_out'::regproc THEN
    RETURN @name@.is_known_printer(t.typoutput) IS NOT TRUE;
  END IF;
  IF t.typtype IN ('b', 'e') AND t.typelem = 0 THEN RETURN t.oid < 16384 AND t.typname ~ '^(reg|aclitem$)'; END IF;
  RETURN EXISTS (SELECT FROM unnest(array_remove(ARRAY[t.typelem, t.typbasetype]
      || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0)
      || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)), 0::oid)) part
    WHERE @name@.is_reference(part));
END $$;

-- A type as `sv_model::Type`, with domains and arrays resolved. Clients split an array at commas, so one that has another
-- separator, such as `box[]`, is described as a plain type, and they leave its values as text.
CREATE OR REPLACE FUNCTION @name@.describe_type(type_oid oid, modifier int, dimensions int) RETURNS json
LANGUAGE plpgsql STABLE AS $$
DECLARE
  t pg_type;
  is_array bool := false;
BEGIN
  LOOP
    SELECT * INTO STRICT t FROM pg_type WHERE oid = type_oid;
    IF t.typtype = 'd' THEN
      type_oid := t.typbasetype;
      modifier := greatest(modifier, t.typtypmod);
      dimensions := greatest(dimensions, t.typndims);
    ELSIF NOT is_array AND EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typarray = t.oid AND typdelim = ',') THEN
      type_oid := t.typelem;
      is_array := true;
    ELSE
      EXIT;
    END IF;
  END LOOP;
  RETURN json_build_object(
    'name', t.typname, 'oid', t.oid::int8, 'modifier', modifier,
    'qualifier', (SELECT nspname FROM pg_namespace WHERE oid = t.typnamespace AND t.typtype = 'e' AND (nspname <> 'public'
      OR EXISTS (SELECT FROM pg_type WHERE typname = t.typname AND typnamespace = 'pg_catalog'::regnamespace))),
    'dimensions', CASE WHEN is_array THEN least(greatest(dimensions, 1), 255) ELSE 0 END,
    'kind', CASE
      WHEN t.typtype = 'e' THEN json_build_object('Enum',
        ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
      WHEN @name@.is_reference(t.oid) THEN '"Reference"'
      WHEN t.typtype = 'c' THEN '"Composite"'
      WHEN t.typnamespace = 'pg_catalog'::regnamespace AND t.typcategory <> 'A' THEN '"Builtin"'
      ELSE '"Other"' END);
END $$;

-- A collation as `sv_model::Collation`. The rows are read as JSON because versions name their columns differently.
CREATE OR REPLACE FUNCTION @name@.describe_collation(collation_oid oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE
  c jsonb := (SELECT to_jsonb(c) FROM pg_collation c WHERE oid = collation_oid AND collprovider <> 'd');
  prefix text := CASE WHEN c IS NULL THEN 'dat' ELSE 'coll' END;
  locale text;
BEGIN
  c := coalesce(c, (SELECT to_jsonb(d) FROM pg_database d WHERE datname = current_database()));
  locale := coalesce(c ->> (prefix || 'locale'), c ->> (prefix || 'iculocale'));
  RETURN json_build_object(
    'oid', CASE WHEN prefix = 'dat' THEN 0 ELSE collation_oid::int8 END,
    'provider', coalesce(c ->> 'collprovider', c ->> 'datlocprovider'),
    'order', coalesce(locale, c ->> (prefix || 'collate')),
    'case', concat_ws(' in ', coalesce(locale, c ->> (prefix || 'ctype')), nullif(getdatabaseencoding(), 'UTF8')),
    'deterministic', coalesce((c ->> 'collisdeterministic')::bool, true));
END $$;

-- Returns `collations::Sorted`. The collation is the one of `pg_catalog` with this name, or if that is empty the one with
-- this oid. `sample` is lines of UTF-8, as hexadecimal so that a database in any encoding can receive it.
CREATE OR REPLACE FUNCTION @name@.sort_sample(name text, collation_oid oid, sample text) RETURNS json
LANGUAGE plpgsql STABLE AS $$
DECLARE
  c pg_collation;
  places int[];
BEGIN
  SELECT * INTO c FROM pg_collation WHERE oid = CASE WHEN name <> '' THEN to_regcollation(format('pg_catalog.%I', name))::oid
    WHEN collation_oid = 0 THEN 'pg_catalog.default'::regcollation::oid ELSE collation_oid END;
  IF NOT FOUND OR c.collprovider = 'i' AND getdatabaseencoding() = 'SQL_ASCII' THEN RETURN NULL; END IF;
  IF NOT has_schema_privilege(c.collnamespace, 'USAGE') THEN
    RAISE USING ERRCODE = 'SV001', MESSAGE = format('the engine cannot sort in the collation %s until its role has USAGE on the schema %s',
      c.oid::regcollation, c.collnamespace::regnamespace);
  END IF;
  IF getdatabaseencoding() IN ('UTF8', 'SQL_ASCII') THEN
    EXECUTE format('SELECT array_agg(place - 1 ORDER BY line COLLATE %s, line COLLATE "C", place)
        FROM string_to_table($1, chr(10)) WITH ORDINALITY sample(line, place)', c.oid::regcollation)
      INTO places USING convert_from(decode(sample, 'hex'), 'UTF8');
  END IF;
  RETURN (SELECT json_build_object(
    'collation', @name@.describe_collation(c.oid),
    'rules', CASE WHEN is_default THEN to_jsonb(d) ->> 'daticurules' ELSE to_jsonb(c) ->> 'collicurules' END,
    'version', CASE WHEN is_default THEN pg_database_collation_actual_version(d.oid) ELSE pg_collation_actual_version(c.oid) END,
    'places', places)
    FROM pg_database d, LATERAL (SELECT c.collprovider = 'd') it(is_default) WHERE datname = current_database());
END $$;

-- What `key_choices` would say of these columns of the table, with the rank that they already have there, if any.
CREATE OR REPLACE FUNCTION @name@.key_choice(root oid, numbers int2[], OUT rank int, OUT is_by_name bool,
  OUT nspname name, OUT relname name, OUT names name[]) LANGUAGE sql STABLE AS $$
  SELECT known.rank, is_by_name, n.nspname, c.relname, names FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    CROSS JOIN LATERAL (SELECT array_agg(attname ORDER BY place) FROM unnest(numbers) WITH ORDINALITY k(attnum, place)
      JOIN pg_attribute USING (attnum) WHERE attrelid = root) columns(names)
    LEFT JOIN LATERAL (SELECT k.rank, key_names = names AS is_by_name FROM @name@.key_choices k
      WHERE (relation, key_numbers) = (root, numbers) OR (schema_name, table_name, key_names) = (n.nspname, c.relname, names)
      ORDER BY 1, 2 DESC LIMIT 1) known ON true
    WHERE c.oid = root
$$;

-- The unique index that tells a table's rows apart, if it has no primary key. It is the oldest that will do, so that a new
-- one changes nothing. A rebuilt index looks new, so `key_choices` comes first.
--
-- Its `version` changes whenever the index may have let a duplicate in. The triggers announce no command on an index, so the
-- catalog check compares that with `followed.key_index`. A column that was nullable for a while is found as any other
-- migration of a column is, but a NOT NULL that was not valid for a while shows only by its new oid.
CREATE OR REPLACE FUNCTION @name@.key_index(root oid, OUT numbers int2[], OUT version text) LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = root AND contype = 'p') THEN RETURN; END IF;
  SELECT keys, concat_ws(' ', indexrelid, i.xmin, (SELECT string_agg(oid::text, ' ' ORDER BY oid) FROM pg_constraint
      WHERE conrelid = root AND contype = 'n' AND conkey <@ keys)) INTO numbers, version
    FROM pg_index i JOIN pg_class c ON c.oid = indrelid, LATERAL (
      SELECT array_agg(attnum ORDER BY place) AS keys
        FROM generate_series(0, indnkeyatts - 1) place JOIN pg_attribute a ON attrelid = root AND attnum = indkey[place]
          JOIN pg_opclass class ON class.oid = indclass[place]
        WHERE attnotnull AND (opcdefault OR class.oid < 16384) AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = root AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated)) sound,
      @name@.key_choice(root, keys) choice
    WHERE indrelid = root AND relkind = 'r' AND NOT relispartition AND indisunique AND indimmediate AND indisvalid AND indisready
      AND indpred IS NULL AND cardinality(keys) = indnkeyatts
    ORDER BY rank, is_by_name DESC, indexrelid LIMIT 1;
END $$;

CREATE OR REPLACE FUNCTION @name@.key_index_version(root oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT version FROM @name@.key_index(root)
$$;

-- The `attnum` of each column of the primary key, or else of the `key_index`. It is NULL if the table has neither.
CREATE OR REPLACE FUNCTION @name@.key_numbers(root oid) RETURNS int2[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT conkey FROM pg_constraint WHERE conrelid = root AND contype = 'p'), (SELECT numbers FROM @name@.key_index(root)));
END $$;

-- A table as `sv_model::Table`. It fails if that cannot be converted to UTF-8, since the stream would otherwise.
CREATE OR REPLACE FUNCTION @name@.describe(root oid) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE
  collations jsonb := (SELECT jsonb_object_agg(attcollation, @name@.describe_collation(attcollation))
    FROM (SELECT DISTINCT attcollation FROM pg_attribute WHERE attrelid = root) used);
  definition json;
BEGIN
  definition := (WITH types AS MATERIALIZED (SELECT *, @name@.describe_type(atttypid, atttypmod, attndims) AS ty
      FROM (SELECT DISTINCT atttypid, atttypmod, attndims FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped) used)
  SELECT json_build_object(
    'id', root::int8, 'name', json_build_object('schema', nspname, 'name', relname),
    'schema_version', 0, 'deleted_shapes', '{}'::json, 'row_security', relrowsecurity,
    'primary_key', ARRAY(SELECT attnum - 1 FROM unnest(@name@.key_numbers(root)) WITH ORDINALITY k(attnum, place) ORDER BY place),
    'columns', ARRAY(SELECT json_build_object(
        'slot', attnum - 1, 'name', attname, 'schema_version', 0,
        -- From Postgres 18 the constraint can be NOT VALID, and the column still hold nulls.
        'not_null', attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = root AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated),
        'ty', (SELECT ty FROM types t WHERE (t.atttypid, t.atttypmod, t.attndims) = (a.atttypid, a.atttypmod, a.attndims)),
        'collation', collations -> attcollation::text,
        'unavailable', CASE WHEN attgenerated <> '' AND current_setting('server_version_num')::int < 180000
          THEN 'generated columns are not streamed before Postgres 18' END,
        'indexed', EXISTS (SELECT FROM pg_index
          WHERE indrelid = root AND indkey[0] = attnum AND indisvalid AND indpred IS NULL),
        'hints', json_build_object(
          'operators', ARRAY(SELECT DISTINCT oprname FROM pg_index, generate_series(0, indnkeyatts - 1) k(place), pg_opclass class,
              pg_amop, pg_operator operator
            WHERE indrelid = root AND indkey[place] = attnum AND indisvalid AND indpred IS NULL AND class.oid = indclass[place]
              AND amopfamily = opcfamily AND operator.oid = amopopr AND oprname IN ('=', '>=', '~>=~', '~~', '@>', '?') ORDER BY 1),
          'lacks_ranges', (SELECT coalesce(bool_and(NOT EXISTS (SELECT FROM pg_opclass class, pg_amop, pg_operator operator
              WHERE class.oid = indclass[0] AND amopfamily = opcfamily AND operator.oid = amopopr AND oprname = '>=')), false)
            FROM pg_index WHERE indrelid = root AND indkey[0] = attnum AND indisvalid AND indpred IS NULL),
          -- An expression is NULL if the table has been dropped since the snapshot.
          'expressions', array_remove(ARRAY(SELECT pg_get_expr(indexprs, root) FROM pg_index i
            WHERE indrelid = root AND indexprs IS NOT NULL AND indisvalid AND indpred IS NULL AND EXISTS (SELECT FROM pg_depend
              WHERE classid = 'pg_class'::regclass AND objid = i.indexrelid AND refobjid = root AND refobjsubid = attnum) ORDER BY 1), NULL),
          'unique_keys', ARRAY(SELECT to_json(ARRAY(SELECT key - 1 FROM unnest(indkey[:indnkeyatts - 1]) key))
            FROM pg_index WHERE indrelid = root AND indkey[0] = attnum AND indisunique AND NOT indisprimary
              AND indisvalid AND indpred IS NULL AND indexprs IS NULL ORDER BY indkey::int2[]),
          -- From Postgres 18 a table's owner can make the statistics anything, such as an array that starts at 0.
          'bounds', (SELECT ARRAY[bounds[1], bounds[cardinality(bounds)]]
            FROM pg_stats s, LATERAL (SELECT array_remove(ARRAY(SELECT unnest(histogram_bounds::text::text[])), NULL)
              WHERE atttypid = ANY ('{int2,int4,int8,numeric,float4,float8,date,timestamp,timestamptz}'::regtype[]) OFFSET 0) h(bounds)
            WHERE schemaname = nspname AND tablename = relname AND s.attname = a.attname AND bounds <> '{}'
            ORDER BY inherited DESC LIMIT 1)),
        'distinct', (SELECT max(CASE WHEN n_distinct > 0 THEN least(n_distinct, 1e18)
            WHEN reltuples > 0 AND n_distinct < 0 THEN least(-n_distinct::float8 * reltuples, 1e18) END)::int8
          FROM pg_stats s WHERE schemaname = nspname AND tablename = relname AND s.attname = a.attname))
      FROM pg_attribute a WHERE attrelid = root AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root);
  IF getdatabaseencoding() <> 'UTF8' THEN PERFORM convert_to(definition::text, 'UTF8'); END IF;
  RETURN definition;
END $$;

-- Whether Postgres can convert to UTF-8 the names that it sends with the table's changes. The stream fails if it cannot.
CREATE OR REPLACE FUNCTION @name@.has_printable_names(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF getdatabaseencoding() = 'UTF8' THEN RETURN true; END IF;
  PERFORM convert_to(concat_ws(' ', relname, nspname), 'UTF8') FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid IN (SELECT unnest(@name@.members(root)));
  PERFORM convert_to(attname, 'UTF8') FROM pg_attribute WHERE attrelid = root;
  PERFORM convert_to(concat_ws(' ', typname, nspname), 'UTF8') FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
    WHERE t.oid IN (SELECT unnest(@name@.custom_types(root)));
  RETURN true;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  RETURN false;
END $$;

-- Those of the tables and partitions that hold rows under a deferrable key, with the `xmin` of Postgres's trigger and of ours.
-- A partition's share of the key can be deferrable even if its table's key is not, and can be a unique constraint.
CREATE OR REPLACE FUNCTION @name@.deferrable_keys(relations oid[])
RETURNS TABLE (relation oid, key_index oid, is_checked bool, theirs xid, ours xid) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT indrelid, indexrelid, recheck.tgenabled IN ('O', 'A') IS TRUE, recheck.xmin,
      (SELECT xmin FROM pg_trigger WHERE tgrelid = indrelid AND tgname = '@name@_unchecked')
    FROM unnest(relations) member, LATERAL (SELECT * FROM pg_index WHERE indrelid = member AND NOT indimmediate OFFSET 0) i
      LEFT JOIN LATERAL (SELECT xmin, tgenabled FROM pg_trigger WHERE tgrelid = indrelid AND tgconstrindid = indexrelid
        AND tgfoid = 'unique_key_recheck'::regproc LIMIT 1) recheck ON true
    WHERE (SELECT relkind FROM pg_class WHERE oid = indrelid) = 'r'
      AND (indisprimary OR (SELECT top.indisprimary FROM pg_index top WHERE top.indexrelid = pg_partition_root(i.indexrelid)));
END $$;

-- Whether a composite in the table's key has lost an attribute. Postgres allows that even if it makes two keys equal.
CREATE OR REPLACE FUNCTION @name@.has_narrowed_key(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  types oid[] := ARRAY(SELECT atttypid FROM pg_attribute
    WHERE attrelid = root AND CASE WHEN atttypid >= 16384 THEN attnum = ANY (@name@.key_numbers(root)) END);
BEGIN
  IF types = '{}' THEN RETURN false; END IF;
  types := @name@.types_within(types);
  RETURN EXISTS (SELECT FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE t.oid = ANY (types) AND attisdropped);
END $$;

-- Whether two keys of the table can differ and yet print alike. `seg` prints six digits of a float, and `tsquery` leaves out
-- the parentheses of `a & (b & c)`.
CREATE OR REPLACE FUNCTION @name@.has_ambiguous_key(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  numbers int2[] := @name@.key_numbers(root);
  types oid[] := ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = root AND attnum = ANY (numbers));
  queries oid[] := '{pg_catalog.tsquery,pg_catalog.tsquery[]}'::regtype[];
BEGIN
  IF types && queries OR 16384 > ALL (types) THEN RETURN types && queries; END IF;
  types := @name@.types_within(types);
  RETURN EXISTS (SELECT FROM pg_type t JOIN pg_proc printer ON printer.oid = typoutput WHERE t.oid = ANY (types)
    AND (prosrc IN ('seg_out', 'tsqueryout') OR queries && (typbasetype || ARRAY(SELECT atttypid FROM pg_attribute
      WHERE attrelid = typrelid UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid))));
END $$;

-- Whether a new partition of the table would have no replica identity, so that it could not be updated once published.
CREATE OR REPLACE FUNCTION @name@.will_lack_identity(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE conrelid = root AND contype = 'p' AND condeferrable AND relkind = 'p')
    AND @name@.event_trigger_versions() IS NULL;
END $$;

-- Why the table cannot be followed however it is prepared, with the fix. It is NULL if the table can be.
CREATE OR REPLACE FUNCTION @name@.why_unsupported(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
  partial name := (array_remove(@name@.partial_publications(root), '@name@'))[1];
  -- A hypertable's chunks are its children.
  elsewhere text := (SELECT min(reason) FROM @name@.tables_kept_elsewhere(root || ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = root)));
  crashing name := @name@.crashing_publication();
  subscribed oid[] := @name@.subscribed_by_index(root);
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = root) THEN RETURN 'the table was dropped'; END IF;
  IF NOT @name@.has_printable_names(root) THEN
    RETURN 'the table has a column, a type or a partition whose name cannot be converted to UTF-8';
  END IF;
  RETURN (SELECT problem FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, format(CASE
      WHEN c.oid < 16384 OR nspname = 'information_schema' OR nspname LIKE 'pg\_%'
          OR nspname LIKE 'sharedview%' AND relname IN ('settings', 'followed', 'facts', 'lapses', 'judged', 'watched', 'inferred',
            'lives', 'detaching', 'withdrawn', 'harmless_writers', 'trigger_failures', 'unchecked_writes', 'key_joins', 'admitted',
            'key_choices')
        THEN '%s is a system table, which cannot be synced'
      WHEN relkind NOT IN ('r', 'p') THEN '%s is not an ordinary table: sync the tables that it reads instead'
      WHEN elsewhere IS NOT NULL THEN '%s cannot be synced: %5$s'
      WHEN c.oid = root AND @name@.is_excepted(root) THEN 'the publication @name@ excepts %s. Fix: take it off that EXCEPT list'
      WHEN relpersistence <> 'p' THEN '%1$s is unlogged, so its changes are never streamed. Fix: ALTER TABLE %1$s SET LOGGED'
      -- A partitioned table's access method is that of its future partitions.
      WHEN relam NOT IN (0, (SELECT oid FROM pg_am WHERE amname = 'heap'))
        THEN '%1$s is not a heap, so its changes may never be streamed. Fix: ALTER TABLE %1$s SET ACCESS METHOD heap'
      WHEN c.oid = root AND relispartition THEN '%s is a partition: sync %s with a where clause instead'
      WHEN c.oid <> root AND NOT relispartition THEN '%s inherits from %3$s, so that table has no one primary key: sync each child instead'
      WHEN c.oid = root AND @name@.key_numbers(root) IS NULL
        THEN '%1$s has no primary key. Fix: ALTER TABLE %1$s ADD PRIMARY KEY (<columns>)'
      WHEN EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND NOT indisvalid)
        THEN 'the primary key of %s is invalid, so it may have duplicates: give it each partition''s key with ALTER INDEX ... ATTACH PARTITION'
      WHEN c.oid IN (SELECT relation FROM @name@.deferrable_keys(members) WHERE NOT is_checked)
        THEN 'the trigger that checks the deferrable primary key of %1$s is disabled. Fix: ALTER TABLE %1$s ENABLE TRIGGER ALL'
      WHEN c.oid = root AND @name@.has_narrowed_key(root)
        THEN 'a composite type in the primary key of %s has lost an attribute, so it may have duplicates: give the column a new type'
      WHEN c.oid = root AND @name@.has_ambiguous_key(root)
        THEN 'the key of %s has a seg or a tsquery, so the keys of two rows can print alike: give it a primary key of another type'
      WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
        THEN '%s has a virtual generated column, and publishing whole rows would make its updates fail: make the column STORED'
      WHEN current_setting('server_version_num')::int < 180000 AND EXISTS (SELECT FROM pg_attribute
          WHERE attrelid = c.oid AND CASE WHEN attgenerated <> '' THEN attnum = ANY (@name@.key_numbers(c.oid)) END)
        THEN 'the primary key of %s has a generated column, and those are not streamed before Postgres 18'
      WHEN c.oid = root AND (SELECT bool_or(@name@.is_reference(atttypid)) FROM unnest(@name@.key_numbers(root)) number
          JOIN pg_attribute ON attrelid = root AND attnum = number)
        THEN 'the primary key of %s prints the names of other objects, or by code that is not known, so it can change unseen: make it text or oid'
      WHEN c.oid = root AND @name@.depends_on_a_session(root, members)
        THEN '%s depends on a temporary type, function or collation, which Postgres will drop unannounced: use a permanent one'
      -- A read returns one column more than the table has, and a function's result can have no more than 1,600.
      WHEN c.oid = root AND relnatts = 1600 AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attisdropped)
        THEN '%s has 1,600 columns, and at most 1,599 can be synced'
      WHEN relkind = 'p' AND crashing IS NOT NULL
        THEN '%s is partitioned, and under the publication %6$I a concurrent detach could crash Postgres. '
          'Fix: make that publication FOR TABLES IN SCHEMA in place of FOR ALL TABLES, or upgrade to Postgres 19'
      WHEN c.oid = root AND @name@.will_lack_identity(root)
        THEN '%s is partitioned and has a deferrable primary key, so without event triggers its new partitions could not be updated. '
          'Fix: make the key NOT DEFERRABLE, or have a superuser run what `sharedview doctor --install-sql` prints'
      WHEN c.oid = ANY (subscribed)
        THEN 'a subscription finds the rows of %s by its replica identity index, and would stop if whole rows were logged: '
          'make the columns of that index the primary key'
      WHEN partial IS NOT NULL
        THEN 'the publication %4$I leaves out a column of %1$s, so logging whole rows would make its updates fail: '
          'remove the column list, or set publish_generated_columns = stored'
      END, c.oid::regclass, pg_partition_root(c.oid), root::regclass, partial, elsewhere, crashing) AS problem
    WHERE c.oid = ANY (members) AND problem IS NOT NULL ORDER BY c.oid <> root LIMIT 1);
END $$;

-- Why this role's reads would not return the rows that the stream carries, with the fix. It is NULL if they would.
CREATE OR REPLACE FUNCTION @name@.why_unreadable(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT format(CASE
    WHEN NOT has_schema_privilege(relnamespace, 'USAGE') OR NOT has_table_privilege(root, 'SELECT')
      THEN 'the engine may not read %1$s. Fix: GRANT USAGE ON SCHEMA %3$s TO %2$I; GRANT SELECT ON %1$s TO %2$I'
    WHEN row_security_active(root)
      THEN 'row-level security on %s would filter reads but not the stream. Fix: ALTER ROLE %I BYPASSRLS'
    END, root::regclass, current_user, relnamespace::regnamespace) FROM pg_class WHERE oid = root);
END $$;

-- The statements that would make a table or a partition log whole rows, its truncations, and its unchecked writes.
CREATE OR REPLACE FUNCTION @name@.relation_preparations(relations oid[]) RETURNS TABLE (relation oid, statement text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT c.oid, coalesce(format(template, c.oid::regclass), @name@.identity_record(c.oid)) FROM pg_class c,
    -- Truncating a partition streams nothing, and fires no event trigger.
    LATERAL (SELECT relispartition AND relkind = 'r' AND NOT EXISTS (SELECT FROM pg_trigger
      WHERE tgrelid = c.oid AND tgname = '@name@_truncated' AND tgenabled = 'A' AND tgqual IS NULL
        AND tgfoid = '@name@.truncated()'::regprocedure) AS lacks_trigger OFFSET 0) t,
    LATERAL (VALUES
      (1, 'ALTER TABLE %s REPLICA IDENTITY FULL', relreplident <> 'f'),
      (2, NULL, relreplident <> 'f'),
      (3, 'CREATE OR REPLACE TRIGGER @name@_truncated AFTER TRUNCATE ON %s EXECUTE FUNCTION @name@.truncated()', lacks_trigger),
      (4, 'ALTER TABLE %s ENABLE ALWAYS TRIGGER @name@_truncated', lacks_trigger)
    ) s(step, template, needed) WHERE c.oid = ANY (relations) AND needed ORDER BY relispartition, c.oid, step;
  RETURN QUERY SELECT * FROM @name@.key_preparations(relations);
END $$;

-- All the statements that would make every change to the table reach the log, with whole rows.
CREATE OR REPLACE FUNCTION @name@.preparations(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT statement FROM @name@.relation_preparations(@name@.attached_members(root)))
    || @name@.publication_preparations(root);
END $$;
