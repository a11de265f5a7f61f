-- Drops the publications and the readers, once the schema has gone.
DROP PUBLICATION IF EXISTS @name@, @name@_facts;
DO $$
DECLARE
  reader regrole;
BEGIN
  -- DROP OWNED must only revoke, so a role that has anything but privileges and temporary functions is not ours to drop.
  FOR reader IN SELECT oid FROM pg_roles r WHERE rolname ~ '^sharedview_reader_[0-9a-f]{16}_' AND NOT rolcanlogin
      AND pg_has_role(oid, 'USAGE') AND NOT EXISTS (
        SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = r.oid AND deptype <> 'a'
          AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND NOT EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
            WHERE classid = 'pg_proc'::regclass AND p.oid = objid AND starts_with(nspname, 'pg_temp_'))) LOOP
    EXECUTE format('DROP OWNED BY %s', reader);
    BEGIN
      EXECUTE format('DROP ROLE %s', reader);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      NULL; /* Another database has a table of the same name. */
    END;
  END LOOP;
END $$;
