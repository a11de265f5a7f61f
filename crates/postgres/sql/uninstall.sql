-- Drops a share of the publication's tables and of the readers. Each takes a lock, and a transaction can have only so many.
DO $$
DECLARE
  published regclass;
  reader regrole;
BEGIN
  -- DROP PUBLICATION takes the last share, and any table that is busy or is another role's.
  SET LOCAL lock_timeout = '1ms';
  FOR published IN SELECT prrelid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = '@name@' AND NOT puballtables AND abs(hashoid(r.oid) % @shares@) = nullif(@share@, 0) LOOP
    BEGIN
      EXECUTE format('ALTER PUBLICATION @name@ DROP TABLE ONLY %s', published);
    EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN
      NULL;
    END;
  END LOOP;
  SET LOCAL lock_timeout = '500ms';
  -- DROP OWNED must only revoke, so a role that has anything but privileges and temporary functions is not ours to drop.
  FOR reader IN SELECT oid FROM pg_roles r WHERE rolname ~ '^sharedview_reader_[0-9a-f]{16}_' AND NOT rolcanlogin
      AND abs(hashoid(oid) % @shares@) = @share@ AND pg_has_role(oid, 'USAGE') AND NOT EXISTS (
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
