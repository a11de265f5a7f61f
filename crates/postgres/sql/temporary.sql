-- When a session ends, Postgres drops its temporary objects and all that depends on them, and fires no event trigger. That
-- would be an unannounced migration, so a table that could lose anything in this way is not followed.

-- Whether one of the objects, given by catalog and oid, depends on a temporary one, however indirectly.
CREATE OR REPLACE FUNCTION @name@.depend_on_a_session(catalogs oid[], objects oid[]) RETURNS bool LANGUAGE plpgsql STABLE
SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN EXISTS (WITH RECURSIVE needed(catalog, object) AS (
      SELECT * FROM unnest(catalogs, objects)
      UNION SELECT next.* FROM needed, LATERAL (
        -- A baseline allows for a default that goes with its temporary sequence.
        SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = object
          AND (classid, refclassid) <> ('pg_attrdef'::regclass, 'pg_class'::regclass)
        UNION ALL SELECT refclassid, refobjid FROM pg_depend JOIN pg_attrdef d ON d.oid = objid
          JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
          WHERE classid = catalog AND objid = object AND classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
            AND (attgenerated <> '' OR NOT EXISTS (SELECT FROM pg_class WHERE oid = refobjid AND relpersistence = 't'))
        UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE catalog = 'pg_type'::regclass AND oid = object AND typrelid <> 0
        UNION ALL SELECT 'pg_attrdef'::regclass, oid FROM pg_attrdef WHERE catalog = 'pg_class'::regclass AND adrelid = object) next
    ) SELECT FROM needed JOIN pg_namespace n ON n.oid = object WHERE catalog = 'pg_namespace'::regclass AND starts_with(nspname, 'pg_temp_'));
END $$;

-- The same for a table. A partition has its parent's columns, but can have a partition key of its own.
CREATE OR REPLACE FUNCTION @name@.depends_on_a_session(root oid, members oid[]) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  relations oid[] := root || ARRAY(SELECT partrelid FROM pg_partitioned_table WHERE partrelid = ANY (members));
BEGIN
  RETURN @name@.depend_on_a_session(array_fill('pg_class'::regclass::oid, ARRAY[cardinality(relations)]), relations);
END $$;

-- The followed tables that the running command has made depend on a session, as by a new body for a function that they use.
CREATE OR REPLACE FUNCTION @name@.tables_tied_to_a_session() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT CASE WHEN count(*) > 0 THEN @name@.depend_on_a_session(array_agg(classid), array_agg(objid)) END
      FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp' AND command_tag ~ '^ALTER|^CREATE FUNCTION') THEN
    IF @name@.must_avoid_followed() THEN
      RETURN ARRAY(SELECT root FROM @name@.watched WHERE CASE WHEN object = root THEN @name@.depends_on_a_session(root, @name@.members(root)) END);
    END IF;
    RETURN ARRAY(SELECT root FROM @name@.followed WHERE CASE WHEN member = root THEN @name@.depends_on_a_session(root, @name@.members(root)) END);
  END IF;
  RETURN '{}';
END $$;
