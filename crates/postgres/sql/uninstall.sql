DROP SCHEMA IF EXISTS @name@ CASCADE;
DROP PUBLICATION IF EXISTS @name@, @name@_facts;
DO $$
DECLARE
  reader regrole;
BEGIN
  FOR reader IN SELECT oid FROM pg_roles WHERE rolname LIKE 'sharedview\_reader\_%' AND pg_has_role(oid, 'USAGE') LOOP
    EXECUTE format('DROP OWNED BY %s', reader);
    BEGIN
      EXECUTE format('DROP ROLE %s', reader);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      NULL; /* Another database has a table of the same name. */
    END;
  END LOOP;
END $$;
