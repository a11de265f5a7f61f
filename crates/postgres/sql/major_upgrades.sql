-- From Postgres 18, a table with a generated column and REPLICA IDENTITY FULL cannot be updated unless its publications have an
-- option that earlier versions cannot store. Nothing of ours runs after `pg_upgrade` until an engine connects.
--
-- So while such a table is synced on an earlier version, a materialized view with a `regproc` column stands guard. `pg_upgrade`
-- refuses that type, and prints the column's name. A table would reach the subscribers of a publication FOR ALL TABLES, and this
-- does not. contents.sql leaves it out, since it comes and goes.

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

-- The view's query. A dump with rows refreshes the view as its last step, so this mends a database that is restored on 18.
CREATE OR REPLACE FUNCTION @name@.mend_restored_tables() RETURNS regproc LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 180000 THEN PERFORM @name@.repair_publication(); END IF;
  RETURN NULL;
EXCEPTION WHEN OTHERS THEN
  -- The restore must not fail. The engine tries again when it connects.
  RETURN NULL;
END $$;

-- Makes the view if one of the relations needs it. With NULL it looks at every table, and drops the view if none does.
-- Returns false if the monitor should call again.
CREATE OR REPLACE FUNCTION @name@.guard_against_pg_upgrade(relations oid[]) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '100ms' AS $$
DECLARE
  is_needed bool := @name@.unfit_for_18(relations) <> '{}';
BEGIN
  IF is_needed = (to_regclass('@name@.pg_upgrade_guard') IS NOT NULL) OR NOT is_needed AND relations IS NOT NULL THEN RETURN true; END IF;
  -- The restore would fail on a view that came or went before its own step.
  IF @name@.is_being_restored() THEN RETURN false; END IF;
  BEGIN
    PERFORM @name@.run_without_triggers(ARRAY[CASE WHEN is_needed
      THEN 'CREATE MATERIALIZED VIEW @name@.pg_upgrade_guard AS SELECT @name@.mend_restored_tables() AS first_call_prepare_for_pg_upgrade_in_this_schema'
      ELSE 'DROP MATERIALIZED VIEW @name@.pg_upgrade_guard' END]);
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
