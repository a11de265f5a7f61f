-- Drops the engine's schema. Only our own triggers go by CASCADE, so Postgres refuses if anything else depends on it.
DO $$
DECLARE
  -- An oid is unique only within its catalog, as `pg_upgrade` soon shows.
  functions oid[];
  relations oid[];
  locked regclass;
  patience text := current_setting('lock_timeout');
  deadline timestamptz;
  statement text;
  dependents text;
BEGIN
  SELECT array_agg(objid) FILTER (WHERE classid = 'pg_proc'::regclass), array_agg(objid) FILTER (WHERE classid = 'pg_class'::regclass)
    INTO functions, relations FROM (SELECT classid, objid FROM (
@contents@) contents EXCEPT (
@others_objects@)) ours;
  IF EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('@name@') AND relname = 'pg_upgrade_guard' AND relkind = 'm') THEN
    DROP MATERIALIZED VIEW @name@.pg_upgrade_guard;
  END IF;
  -- Dropping our triggers locks the application's tables, so every wait that may be long comes before that.
  FOR locked IN SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind = 'r' ORDER BY oid LOOP
    EXECUTE format('LOCK %s', locked);
  END LOOP;
  -- These waits share one deadline, so they are over before a command that waits for us looks for a deadlock.
  deadline := clock_timestamp() + '500ms';
  FOR locked IN SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgfoid = ANY (functions) ORDER BY 1 LOOP
    PERFORM set_config('lock_timeout', greatest(1, 1000 * date_part('epoch', deadline - clock_timestamp()))::int::text, true);
    BEGIN
      EXECUTE format('LOCK ONLY %s', locked);
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', '500ms', true);
  FOREACH statement IN ARRAY ARRAY(
    SELECT format(template, string_agg(name, ', ')) FROM (
      SELECT CASE WHEN prorettype IN ('trigger'::regtype, 'event_trigger'::regtype)
          AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = p.oid AND NOT starts_with(evtname, '@name@_'))
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = p.oid AND tgrelid <> ALL (relations)
            AND tgname NOT IN ('@name@_truncated', '@name@_unchecked', 'skip_restored_rows')) THEN 1 ELSE 4 END, p.oid::regprocedure::text
        FROM pg_proc p WHERE p.oid = ANY (functions) AND pronamespace = to_regnamespace('@name@')
      UNION ALL SELECT CASE relkind WHEN 'S' THEN 3 ELSE 2 END, oid::regclass::text
        FROM pg_class WHERE oid = ANY (relations) AND relnamespace = to_regnamespace('@name@')
    ) ours(step, name) JOIN (VALUES (1, 'DROP ROUTINE %s CASCADE'), (2, 'DROP TABLE %s'), (3, 'DROP SEQUENCE %s'), (4, 'DROP ROUTINE %s')
    ) steps(step, template) USING (step) GROUP BY step, template ORDER BY step)
  LOOP
    EXECUTE statement;
  END LOOP;
  DROP SCHEMA IF EXISTS @name@;
@drop_guard@  PERFORM set_config('lock_timeout', patience, true);
EXCEPTION WHEN dependent_objects_still_exist THEN
  GET STACKED DIAGNOSTICS dependents = PG_EXCEPTION_DETAIL;
  RAISE USING ERRCODE = 'SV002', MESSAGE = format('the engine cannot drop the schema @name@ without what it did not make: %s. '
    'Fix: remove those dependencies', replace(dependents, chr(10), ', '));
END $$;
