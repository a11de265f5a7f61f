-- From Postgres 18, a table with a generated column and REPLICA IDENTITY FULL cannot be updated unless its publications have an
-- option that earlier versions cannot store. Nothing of ours runs after `pg_upgrade` until an engine connects.
--
-- So while such a table is synced on an earlier version, a materialized view with a `regproc` column stands guard. `pg_upgrade`
-- refuses that type, and prints the column's name. A table would reach the subscribers of a publication FOR ALL TABLES, and this
-- does not. It comes and goes, so it has a schema of its own: see clean_restores.sql.

-- Version 39 kept it here.
DO $$ BEGIN
  IF EXISTS (SELECT FROM pg_class WHERE oid = to_regclass('@name@.pg_upgrade_guard') AND relkind = 'm') THEN
    DROP MATERIALIZED VIEW @name@.pg_upgrade_guard;
  END IF;
END $$;

-- Those of the relations, or with NULL of all tables, that the engine has prepared and that Postgres 18 would refuse to update.
CREATE OR REPLACE FUNCTION @name@.unfit_for_18(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 180000 THEN RETURN '{}'; END IF;
  relations := ARRAY(SELECT c.oid FROM unnest(coalesce(relations, ARRAY(SELECT oid FROM pg_class WHERE relreplident = 'f'))) relation,
      LATERAL (SELECT oid, relreplident, relispartition FROM pg_class WHERE oid = relation OFFSET 0) c
    WHERE CASE WHEN relreplident = 'f' AND NOT relispartition
      THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attgenerated <> '' OFFSET 0) END);
  IF relations = '{}' THEN RETURN relations; END IF;
  RETURN ARRAY(SELECT relation FROM @name@.former_identities(relations) WHERE is_ours OR forgetting IS NOT NULL ORDER BY 1);
END $$;

-- Mends a database that is being restored on 18. A restore runs this twice through the guard. A dump with rows refreshes the
-- view as its last step. Any dump makes the view's index, but before the publications, so this leaves an event trigger to wait for
-- those if it may. The dump's own come too late. Its function is temporary, so it ends with the restore's session.
CREATE OR REPLACE FUNCTION @name@.mend_restored_tables() RETURNS regproc LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  PERFORM @name@.repair_publication();
  PERFORM @name@.keep_all_writable(stopped) FROM @name@.stopped_by_generated_columns() stopped WHERE stopped IS NOT NULL;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname IN ('@name@_altered', '@name@_mending')) THEN
    BEGIN
      CREATE FUNCTION pg_temp.@name@_mend() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp AS 'BEGIN PERFORM @name@.mend_restored_tables(); EXCEPTION WHEN OTHERS THEN END';
      CREATE EVENT TRIGGER @name@_mending ON ddl_command_end WHEN TAG IN ('CREATE PUBLICATION', 'ALTER PUBLICATION') EXECUTE FUNCTION pg_temp.@name@_mend();
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
  END IF;
  RETURN NULL;
END $$;

-- Makes the view if one of the relations needs it. With NULL it looks at every table, and drops the view if none does.
-- Returns false if the monitor should call again.
CREATE OR REPLACE FUNCTION @name@.guard_against_pg_upgrade(relations oid[]) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '100ms'
SET client_min_messages = warning AS $$
DECLARE
  is_needed bool := @name@.unfit_for_18(relations) <> '{}';
BEGIN
  IF (CASE WHEN is_needed THEN to_regclass('@name@_pg_upgrade.guard') IS NOT NULL
    ELSE relations IS NOT NULL OR to_regnamespace('@name@_pg_upgrade') IS NULL END) THEN RETURN true; END IF;
  -- The restore would fail on a view that came or went before its own step.
  IF @name@.is_being_restored() THEN RETURN false; END IF;
  BEGIN
    PERFORM @name@.run_without_triggers(ARRAY[$drop$@drop_guard@$drop$] || CASE WHEN is_needed THEN ARRAY[$make$
      CREATE SCHEMA @name@_pg_upgrade;
      -- Only an immutable function can be indexed. A restore must not fail here, and the engine tries again when it connects.
      CREATE FUNCTION @name@_pg_upgrade.mend() RETURNS regproc LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $mend$
      BEGIN
        IF current_setting('server_version_num')::int < 180000
          OR NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_get_userbyid(nspowner) = current_user) THEN RETURN NULL; END IF;
        RETURN @name@.mend_restored_tables();
      EXCEPTION WHEN OTHERS THEN
        RETURN NULL;
      END $mend$;
      CREATE MATERIALIZED VIEW @name@_pg_upgrade.guard AS
        SELECT @name@_pg_upgrade.mend() AS first_call_prepare_for_pg_upgrade_in_the_engines_schema;
      CREATE INDEX ON @name@_pg_upgrade.guard ((@name@_pg_upgrade.mend() IS NULL))$make$] END);
    RETURN true;
  EXCEPTION WHEN OTHERS THEN
    -- Another session may be doing the same.
    RETURN false;
  END;
END $$;

-- For the operator, once the engine has stopped. The tables are synced again at their next use.
CREATE OR REPLACE FUNCTION @name@.prepare_for_pg_upgrade() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '500ms' AS $$
DECLARE
  unfit oid;
BEGIN
  FOREACH unfit IN ARRAY @name@.unfit_for_18(NULL) LOOP
    PERFORM @name@.put_in_doubt(unfit), @name@.stop_following(unfit);
    PERFORM @name@.run_without_triggers(array_remove(ARRAY[restoring, forgetting], NULL)) FROM @name@.former_identities(@name@.members(unfit));
  END LOOP;
  IF NOT @name@.guard_against_pg_upgrade(NULL) THEN RAISE lock_not_available; END IF;
END $$;
