-- Keeping the engine's schema sound through restores, promotions and grants. This script runs last.

-- Our tables describe this database's own objects and log, so the rows of a dump are wrong in them. They are
-- skipped, and the restore sees no error. A dump empties the search path, which the engine and its triggers never do.
-- So does a subscription's worker, whose updates and deletes would find the rows of a copy. The named shapes are let in,
-- since the deployment may be moving here. So are the choices of keys, by name only, unless this database has made its own.
CREATE OR REPLACE FUNCTION @name@.skip_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_TABLE_NAME = 'facts' THEN
    IF NEW.history = 'shapes' THEN RETURN NEW; END IF;
    IF TG_OP = 'DELETE' AND OLD.history = 'shapes' THEN RETURN OLD; END IF;
  ELSIF TG_TABLE_NAME = 'key_choices' AND TG_OP = 'INSERT' THEN
    NEW.relation := 0;
    IF NOT EXISTS (SELECT FROM @name@.key_choices k JOIN pg_class c ON c.oid = k.relation JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE (n.nspname, c.relname) = (NEW.schema_name, NEW.table_name)) THEN RETURN NEW; END IF;
  END IF;
  RETURN NULL;
END $$;

DO $$
DECLARE
  ours regclass;
BEGIN
  FOR ours IN SELECT oid FROM pg_class WHERE relnamespace = '@name@'::regnamespace AND relkind = 'r' LOOP
    EXECUTE format($s$CREATE OR REPLACE TRIGGER skip_restored_rows BEFORE INSERT OR DELETE %s ON %s FOR EACH ROW
      WHEN (current_setting('search_path') = '') EXECUTE FUNCTION @name@.skip_row()$s$,
      CASE WHEN ours <> '@name@.followed'::regclass THEN 'OR UPDATE' END, ours);
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER skip_restored_rows', ours);
  END LOOP;
END $$;

-- Any trigger before an update makes Postgres lock the row. In `followed` that lock would stay in the new row's `xmax`, which
-- an old snapshot takes for a newer row. So there the update is undone afterwards.
CREATE OR REPLACE FUNCTION @name@.undo_update() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE (SELECT format('UPDATE @name@.followed SET (%s) = ROW(($1).*) WHERE member = $2', string_agg(quote_ident(attname), ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped) USING OLD, NEW.member;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER undo_replicated_updates AFTER UPDATE ON @name@.followed FOR EACH ROW
  WHEN (current_setting('search_path') = '') EXECUTE FUNCTION @name@.undo_update();
ALTER TABLE @name@.followed ENABLE ALWAYS TRIGGER undo_replicated_updates;

CREATE OR REPLACE FUNCTION @name@.damage(OUT problem text, OUT remedy text) RETURNS SETOF record LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
@damage@;
END $$;

-- Undoes the damage, and returns the problems that it has dealt with. The engine calls it when it connects and
-- every second afterwards, so a remedy that meets a lock is left for the next call.
CREATE OR REPLACE FUNCTION @name@.repair() RETURNS text[] LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '100ms' AS $$
DECLARE
  damage record;
  repaired text[] := '{}';
BEGIN
  -- The second pass revokes the default privileges on what the first has made.
  FOR pass IN 1..2 LOOP
    EXIT WHEN NOT EXISTS (SELECT FROM @name@.damage());
    -- Ingesters take turns. This mode does not conflict with reading or writing rows.
    LOCK @name@.judged IN SHARE UPDATE EXCLUSIVE MODE;
    FOR damage IN SELECT * FROM @name@.damage() LOOP
      BEGIN
        PERFORM @name@.run_without_triggers(ARRAY[damage.remedy]);
        repaired := repaired || damage.problem;
      EXCEPTION WHEN lock_not_available THEN
        NULL;
      END;
    END LOOP;
  END LOOP;
  RETURN repaired;
EXCEPTION WHEN lock_not_available THEN
  RETURN '{}';
END $$;

DO $$
DECLARE
  grantee regrole;
  obsolete regprocedure;
BEGIN
  -- The scripts have just written every function that this version has, and began only because all were ours.
  FOR obsolete IN SELECT oid FROM pg_proc WHERE pronamespace = '@name@'::regnamespace
      AND @name@.transaction_status(xmin) <> 'in progress' LOOP
    EXECUTE format('DROP FUNCTION %s', obsolete);
  END LOOP;
  -- The right to run `repair` marks an engine's role, so nobody may have it by default.
  FOR grantee IN SELECT acl.grantee FROM pg_proc, aclexplode(proacl) acl
      WHERE oid = '@name@.repair()'::regprocedure AND acl.grantee NOT IN (0, proowner) LOOP
    EXECUTE format('REVOKE ALL ON FUNCTION @name@.repair FROM %s CASCADE', grantee);
  END LOOP;
  -- Without the comment, the schema is new or from an early version, whose catalog events this one cannot read.
  -- Without the snapshot, it is not known how far the catalog has been checked.
  IF obj_description('@name@'::regnamespace, 'pg_namespace') IS NULL OR EXISTS (SELECT FROM @name@.judged WHERE snapshot IS NULL)
      OR EXISTS (SELECT FROM @name@.settings WHERE channel IS DISTINCT FROM @name@.events_publication_version()) THEN
    PERFORM @name@.begin_new_history();
  END IF;
  -- If an administrator is upgrading the schema, no engine may connect for a while.
  BEGIN
    PERFORM @name@.repair_publication();
  EXCEPTION WHEN SQLSTATE 'SV002' THEN
    NULL;
  END;
  PERFORM @name@.repair(), @name@.guard_against_pg_upgrade(NULL);
  -- inventory.sql reads this. It is not in a table, since rows can be restored apart from the functions.
  EXECUTE format('COMMENT ON SCHEMA @name@ IS %L', 'Installed by sharedview: version @version@, checksum ' || (SELECT whole FROM (
@checksum@) sums));
END $$;
