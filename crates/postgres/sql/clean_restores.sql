-- `pg_restore --clean` drops what the dump lists, and then fails at `DROP SCHEMA` if anything else is there. So this schema
-- is closed: it has the tables, sequences and function signatures of version 39, whenever it is looked at. Whatever is new, or
-- comes and goes, belongs in a schema of its own, and reaches this one only by name, from a function's body, where Postgres
-- records no dependency. major_upgrades.sql has an example.
--
-- Two kinds of dump still list too little: one from before version 39, and one that lacks a table which now has a trigger of
-- ours. Neither lists this event trigger, since `prepare` renames it for each such table. So it outlasts the others, and drops
-- what the restore leaves. It calls none of our functions, which are going.
CREATE OR REPLACE FUNCTION @name@.drop_unlisted() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  statement text;
  ours name;
BEGIN
  -- A restore drops tables, then functions, and then schemas. Without this table, the rest is of no use to any engine.
  IF to_regclass('@name@.settings') IS NOT NULL THEN RETURN; END IF;
  FOR statement IN SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
      WHERE pronamespace = '@name@'::regnamespace AND tgname IN ('@name@_truncated', '@name@_unchecked', 'skip_restored_rows') LOOP
    EXECUTE statement;
  END LOOP;
  -- Without --if-exists, an earlier release's dump also fails on what we no longer have. So it is given something to drop.
  FOR statement IN SELECT format('CREATE %s @name@.%s %s', kind, name, definition) FROM (
      SELECT 'MATERIALIZED VIEW', 'pg_upgrade_guard', 'AS SELECT'
      UNION ALL SELECT 'FUNCTION', unnest(ARRAY[@former_signatures@]), 'RETURNS int RETURN 0') former(kind, name, definition)
      WHERE strpos(current_query(), format('DROP %s @name@.%s;', kind, name)) > 0 LOOP
    EXECUTE statement;
  END LOOP;
  -- A dump that has this function drops it, and nothing may depend on it then.
  IF TG_TAG <> 'DROP SCHEMA' AND strpos(current_query(), '@name@.drop_unlisted') = 0 THEN RETURN; END IF;
  FOR ours IN SELECT evtname FROM pg_event_trigger WHERE evtfoid = to_regprocedure('@name@.drop_unlisted()') LOOP
    EXECUTE format('DROP EVENT TRIGGER %I', ours);
  END LOOP;
  IF TG_TAG <> 'DROP SCHEMA' THEN RETURN; END IF;
  FOREACH statement IN ARRAY ARRAY(SELECT format('DROP %s %s', replace(type, 'function', 'routine'), string_agg(identity, ', ')) FROM (
@contents@) contents, pg_identify_object(classid, objid, 0) WHERE is_ours GROUP BY type ORDER BY type DESC) LOOP
    EXECUTE statement;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- The command may be the application's. If it is a restore's, Postgres will say what is in its way.
  NULL;
END $$;

DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regprocedure('@name@.drop_unlisted()')) THEN
    CREATE EVENT TRIGGER @name@_restoring ON ddl_command_start WHEN TAG IN ('DROP FUNCTION', 'DROP MATERIALIZED VIEW', 'DROP SCHEMA') EXECUTE FUNCTION @name@.drop_unlisted();
    ALTER EVENT TRIGGER @name@_restoring ENABLE ALWAYS;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  -- Without its trigger, the function would itself be left behind.
  DROP FUNCTION @name@.drop_unlisted();
END $$;
